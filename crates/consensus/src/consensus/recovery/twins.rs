//! Keeps a twin of the leader from ending the leader lease early.
//!
//! A lease counts on the seats of a majority, but only their processes know of it. A new process in
//! one of those seats is harmless if the leader gives it its floor or a report, since the leader then
//! stops counting on that seat. It is harmless too if it waits for the grace. That leaves a floor from
//! every peer's report in which a twin speaks for the leader, as it does in the twin's own floor.
//!
//! So a follower that has granted a lease and hears a possible twin in its leader's seat confirms the claim of no possible
//! twin, and none of them takes part without that. Its reports still give all its evidence. A follower
//! that has restarted does not know whom it followed. If it hears a possible twin, it honours a lease until a
//! lease has passed since its start.

use super::Consensus;
use crate::Seat;
use crate::message::Body;
use crate::record::Doubt;

impl Consensus {
    /// Notes whether the process in seat `from` may be a twin that has yet to get its floor.
    pub(super) fn watch_for_twin(&mut self, from: Seat, body: &Body) {
        let may_be_twin = &mut self.recovery.may_be_twin[usize::from(from)];
        let Body::Report(report) = body else {
            *may_be_twin &= !matches!(body, Body::Append(_));
            return;
        };
        let is_unmarked = self.config.strict && !report.is_vouched_for;
        *may_be_twin = report.needs_floor && (report.doubt != Doubt::None || is_unmarked);
        self.role.leadership_mut().into_iter().for_each(|it| it.note_report(from, *may_be_twin));
        // An empty disk may be about to learn from this very report that its seat has taken part.
        let has_taken_part =
            self.roster.has_taken_part() || report.known[usize::from(self.config.seat)].boots > 0;
        // After a move only the leader may know that, and the shard's first start is past.
        let has_moved = self.roster.holder().generation > 0;
        let has_restarted = self.recovery.rejoin.needs_floor() && (has_taken_part || has_moved);
        if *may_be_twin && has_restarted {
            self.election.resume_lease();
        }
    }

    /// Whether to confirm no claim of `seat` yet. That could give it a floor which the leader that we
    /// follow knows nothing of. It keeps greeting us, so this needs no timer.
    pub(super) fn withholds_claim(&self, seat: Seat) -> bool {
        let may_be_twin = |seat: Seat| {
            self.recovery.may_be_twin[usize::from(seat)] || self.roster.is_vacant(seat)
        };
        may_be_twin(seat)
            && self.roster.holder_of(seat).is_claim_of(self.roster.met()[usize::from(seat)])
            && self.election.grants_lease(self.now)
            && self.election.last_leader().is_none_or(may_be_twin)
    }
}
