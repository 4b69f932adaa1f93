//! One replica's turn, with all that it needs, so that any thread can take it.

use std::{sync::Arc, time::Instant};

use tollgate_ledger::Archive;
use tollgate_replica::{Output, Replica, Session, TokenId};
use tollgate_wire::Cluster;

use crate::{Clock, Stop, member::Member};

/// A turn that a host has handed to its driver. The turns that are handed over together share
/// nothing, so they may be taken in any order, or at the same time.
pub struct Turn<A> {
    pub(crate) member: Box<Member<A>>,
    /// The host's cluster file, and its digest.
    pub(crate) cluster: (Arc<Cluster>, u64),
    /// When its poll began.
    pub(crate) began: Instant,
    /// From when it is left for the next poll. The first turn of a poll never is.
    pub(crate) deadline: Option<Instant>,
    pub(crate) work: Work,
    /// None until it has been taken.
    pub(crate) outcome: Option<Result<(), Stop>>,
}

/// What a turn puts out.
#[derive(Default)]
pub(crate) struct Work {
    pub out: Output,
    pub tokens: Vec<(Session, TokenId)>,
}

impl<A: Archive> Turn<A> {
    /// Takes the turn, unless the poll has lasted too long already. Shows the replica and what it
    /// has put out, unless it has had no turn or has failed.
    pub fn take(&mut self, clock: &impl Clock) -> Option<(&Replica<A>, &Output)> {
        assert!(self.outcome.is_none(), "a turn is taken once");
        let now = if planted::bug("one-clock-reading-a-poll") { self.began } else { clock.now() };
        if self.deadline.is_some_and(|deadline| deadline <= now) {
            return None;
        }
        let outcome = self.member.take_turn(now, clock, &self.cluster, &mut self.work);
        self.outcome.insert(outcome).is_ok().then_some((&self.member.replica, &self.work.out))
    }
}
