//! What a replica does about [versions](tollgate_wire::upgrade).

use tollgate_ledger::{
    Archive, Batch, Books, FIRST_VERSION, Op, Stage, Term, VERSION_19, Version, Versions,
};
use tollgate_wire::{Refusal, Trouble, upgrade::VersionStatus};

use super::Replica;

#[derive(Clone, Copy)]
pub(super) struct Versioning {
    speaks: Versions,
    /// The stage that its server has last been told of. Its status shows no later one.
    announced: Stage,
    /// The stage at which it has stopped, if it has.
    misfit: Option<Stage>,
    /// Whether it may upgrade books that are older than any version that it speaks.
    may_lift: bool,
    /// The last term in which it has proposed that.
    lifted_in: Term,
}

impl Versioning {
    pub const NEW: Self = Self {
        speaks: Versions::OURS,
        announced: Stage::at(FIRST_VERSION),
        misfit: None,
        may_lift: false,
        lifted_in: 0,
    };

    /// The stage that keeps it from applying `ops`. Later rules may differ although the bytes do not.
    pub fn stage_beyond(self, books: &Books, ops: &[Op]) -> Option<Stage> {
        let ordered =
            ops.iter().filter_map(|op| if let Op::Upgrade(it) = op { Some(*it) } else { None });
        ordered.chain([books.stage()]).find(|it| it.accepted > self.speaks.newest)
    }

    pub fn trouble(self) -> Option<Trouble> {
        self.misfit.map(|stage| Trouble::WrongVersion { speaks: self.speaks, stage })
    }
}

impl<A: Archive> Replica<A> {
    /// Makes it stand for another release. Only simulations have more than one in a program.
    #[must_use]
    pub fn speaking(mut self, versions: Versions) -> Self {
        self.versioning.speaks = versions;
        self
    }

    /// Lets it [lift](Self::propose_lift) its shard out of version 17, which cannot be undone. Its server
    /// must talk to no program that would serve at that version.
    pub fn allow_leaving_version_17(&mut self) {
        self.versioning.may_lift = true;
    }

    /// That of its books, or the one that its shard's first leader will give them.
    fn stage(&self) -> Stage {
        self.books().stage().max(self.cluster().first_stage())
    }

    pub(super) fn version_status(&self) -> VersionStatus {
        let Versioning { speaks, announced, .. } = self.versioning;
        VersionStatus { speaks, stage: announced, older_clients: Vec::new() }
    }

    /// The op with which the first leader of a new or restored shard begins. No shard has to wait for
    /// another, since a program that does not speak that version stops at once.
    pub(super) fn first_upgrade(&self, is_log_empty: bool) -> Option<Op> {
        let least = is_log_empty.then_some(Stage::at(self.versioning.speaks.oldest));
        let stage = self.stage().max(least.unwrap_or_default());
        (stage != self.books().stage()).then_some(Op::Upgrade(stage))
    }

    /// Whether its books are at a version that it can replay, and cannot serve at.
    pub(super) fn needs_lift(&self) -> bool {
        self.books().version() < self.versioning.speaks.oldest
    }

    /// Has a new leader bring such books to the oldest version that it speaks. Says whether that was due.
    ///
    /// It waits until the term's first entry is applied. Until then, the books may only be behind a log
    /// that has the upgrade, and their record of the clock's steps back may be out of date.
    pub(super) fn propose_lift(&mut self) -> bool {
        let term = self.consensus.term();
        let is_due = self.needs_lift()
            && self.is_reconciling()
            && self.consensus.may_serve()
            && self.versioning.lifted_in < term;
        if is_due && !self.versioning.may_lift {
            self.stop_at(self.books().stage());
        } else if is_due {
            let (books, to) = (self.books(), Stage::at(self.versioning.speaks.oldest));
            let ops = books.align_setbacks(to).into_iter().chain([Op::Upgrade(to)]).collect();
            let lift = Batch { at_ms: books.clock_ms(), ops };
            if self.consensus.propose(lift.encode().into()).is_some() {
                self.versioning.lifted_in = term;
            }
        }
        is_due
    }

    pub(crate) fn check_upgrade(&self, to: Stage) -> Result<(), Refusal> {
        let (speaks, Stage { accepted, active }) = (self.versioning.speaks, to);
        let why = if accepted > speaks.newest {
            format!("machine {} speaks {speaks}, and not {accepted}", self.machine)
        } else if active > accepted.min(self.books().stage().accepted) {
            format!("version {active} must be accepted before it is activated")
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(why))
    }

    /// Tells its server of a newly accepted version, and stops if it is too old for that.
    pub(super) fn follow_stage(&mut self) {
        let stage = self.stage();
        if stage.accepted > self.versioning.speaks.newest {
            self.stop_at(stage);
        } else if stage != self.versioning.announced {
            self.versioning.announced = stage;
            self.state.out.accepted = Some(stage.accepted);
            // Only by then has every peer's folder been closed to programs that cannot read a promise.
            if stage.active >= VERSION_19 || self.has_logged_activation(VERSION_19) {
                self.consensus.begin_asking_promises();
            }
        }
    }

    /// Whether its log activates `version` in an entry that it has yet to apply. After a power cut, it
    /// may not learn that this has committed until its shard has a leader.
    fn has_logged_activation(&self, version: Version) -> bool {
        let activates = |op: &Op| matches!(op, Op::Upgrade(it) if it.active >= version);
        let unapplied = self.consensus.unapplied_after(self.applied);
        self.stage().accepted >= version
            && unapplied
                .filter_map(|it| Batch::decode(&it.data))
                .any(|it| it.ops.iter().any(activates))
    }

    /// It applies nothing more, and keeps all that it has.
    pub(super) fn stop_at(&mut self, stage: Stage) {
        if self.versioning.misfit.replace(stage).is_none() {
            self.unreadable = Some(self.applied.index + 1);
            self.consensus.stop();
            self.end_term();
        }
    }
}
