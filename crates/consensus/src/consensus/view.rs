//! What a replica would tell its leader by acknowledging a heartbeat, in a form that anybody can judge.
//!
//! Take a leader's [`View`], and views that [support](View::supports) it from a majority of the seats.
//! If all were taken after some moment, no other leader had been elected by that moment.
//!
//! Terms alone would not show that. A seat can have two living holders, a restarted process may have
//! forgotten a term, and after a rollback one term can have two leaders.

use serde::{Deserialize, Serialize};

use super::{Consensus, Role};
use crate::entry::BySeat;
use crate::{Holder, Seat, UnconfirmedRead};

/// Whom a replica follows, and whom it takes to hold each seat. It changes only in elections and restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    term: u64,
    leader: Seat,
    holders: BySeat<Holder>,
    /// Its own process, and the last that it has met in each other seat.
    processes: BySeat<u64>,
}

impl View {
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn leader(&self) -> Seat {
        self.leader
    }

    /// The process that it takes to run `seat`.
    pub fn process(&self, seat: Seat) -> Option<u64> {
        self.processes.get(usize::from(seat)).copied()
    }

    /// Whether `seat`, whose view this is, would acknowledge a heartbeat of the leader that has the
    /// other view, and that leader would count the acknowledgment and learn nothing from it.
    pub fn supports(&self, seat: Seat, leaders: &Self) -> bool {
        let agree_on = |seat| self.process(seat) == leaders.process(seat);
        planted::bug("any-view-supports")
            || (planted::bug("view-is-only-a-term") && self.term <= leaders.term)
            || (self.term == leaders.term
                && self.leader == leaders.leader
                && self.holders == leaders.holders
                && agree_on(seat)
                && agree_on(self.leader))
    }
}

impl Consensus {
    /// Its view, if it leads or follows. Take it only after a poll.
    pub fn view(&self) -> Option<View> {
        let (term, leader) = (self.term(), self.leader()?);
        let follows = self.sure_term().is_some() && self.acknowledges == Some((term, leader));
        (follows || self.role() == Role::Leader).then(|| View {
            term,
            leader,
            holders: self.roster.holders(),
            processes: *self.roster.met(),
        })
    }

    /// For so long, a new read index causes no heartbeat, because the caller is gathering views for it.
    pub fn set_read_patience(&mut self, patience: std::time::Duration) {
        self.role.leadership_mut().into_iter().for_each(|it| it.read_patience = patience);
    }

    /// The latest read index, if views could confirm it.
    pub fn unconfirmed_read(&self) -> Option<UnconfirmedRead> {
        self.role.leadership()?.unconfirmed_read()
    }

    /// A majority's views support this leader's. All were taken after this read index was asked for.
    pub fn confirm_read_index(&mut self, number: u64) {
        if self.role.leadership_mut().is_some_and(|it| it.confirm_read_index(number)) {
            self.unsettle();
        }
    }
}
