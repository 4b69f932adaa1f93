//! A leader's part in the pause before a doubling of the shards.
//!
//! It first takes no more changes. Once all that it has acknowledged as instant has committed, it logs the
//! pause, so a doubling reverts nothing. Reads, credits and settlements go on throughout.

use tollgate_ledger::{Books, Op, ReshardAttempt, ReshardStep};
use tollgate_wire::Refusal;

use crate::{commons::Commons, proposer::Proposer};

pub(crate) struct Pause {
    /// Whether the books are paused, or are about to be.
    is_on: bool,
    /// The pause that waits for tentative transfers, with its plan.
    wanted: Option<(ReshardAttempt, Box<[u8]>)>,
    /// Whether a step is uncommitted. There is one at a time, so each follows from the books.
    is_stepping: bool,
    /// The reverts of lost transfers whose tickets have been shown meanwhile.
    withheld: Vec<Op>,
}

impl Pause {
    pub fn new(books: &Books) -> Self {
        Self { is_on: books.is_paused(), wanted: None, is_stepping: false, withheld: Vec::new() }
    }

    #[inline(always)]
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// The attempt that it pauses for, unless a step is being committed.
    pub fn attempt(&self, books: &Books) -> Option<ReshardAttempt> {
        let attempt = self.wanted.as_ref().map_or(books.reshard_attempt(), |wanted| wanted.0);
        (self.is_on && !self.is_stepping).then_some(attempt)
    }

    /// Pauses for `attempt`, unless that or a later one has had its pause.
    pub fn begin(&mut self, books: &Books, attempt: ReshardAttempt, plan: Box<[u8]>) {
        if !self.is_stepping && attempt > self.attempt(books).unwrap_or(books.reshard_attempt()) {
            (self.is_on, self.wanted) = (true, Some((attempt, plan)));
        }
    }

    /// Logs how the pause for `attempt` ends, if that is the one under way.
    pub fn end(&mut self, books: &Books, proposer: &mut Proposer, step: ReshardStep) {
        let (ReshardStep::Resume(attempt) | ReshardStep::Double(attempt)) = step else { return };
        if self.attempt(books) != Some(attempt) {
            return;
        }
        if self.wanted.take().is_some() {
            self.follow(books, proposer);
        } else {
            self.propose(proposer, step);
        }
    }

    /// Logs the pause once no instant transfer is `uncommitted`.
    #[inline]
    pub fn poll(&mut self, proposer: &mut Proposer, uncommitted: u32) {
        if self.wanted.is_some() {
            proposer.mark_urgent();
        }
        let is_drained = uncommitted == 0 || planted::bug("pause-without-draining");
        if let Some((attempt, plan)) = self.wanted.take_if(|_| is_drained) {
            self.propose(proposer, ReshardStep::Pause(attempt, plan));
        }
    }

    /// Proposes the revert of a lost transfer, as soon as the books would take it.
    pub fn propose_revert(&mut self, proposer: &mut Proposer, revert: Op) {
        if self.is_on { self.withheld.push(revert) } else { proposer.push_urgent(revert) }
    }

    /// Goes by the books again, since no step is under way any more.
    pub fn follow(&mut self, books: &Books, proposer: &mut Proposer) {
        (self.is_on, self.is_stepping) = (books.is_paused(), false);
        if !self.is_on {
            self.withheld.drain(..).for_each(|revert| proposer.push_urgent(revert));
        }
    }

    fn propose(&mut self, proposer: &mut Proposer, step: ReshardStep) {
        self.is_stepping = true;
        proposer.push_urgent(Op::Reshard(step));
    }
}

impl Commons {
    /// Fails while the shard takes no changes.
    #[inline]
    pub fn check_open(&self) -> Result<(), Refusal> {
        // Clients wait out an undecided call, whereas some give up on an overload.
        if self.pause.is_on() {
            Err(Refusal::Undecided)
        } else if self.recovery.is_committing() {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }
}
