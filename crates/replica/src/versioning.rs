//! What a replica does about [versions](tollgate_wire::upgrade).

use tollgate_ledger::{Archive, Batch, Books, FIRST_VERSION, Op, Stage, Term, Versions};
use tollgate_wire::{Cluster, Refusal, Trouble, upgrade::VersionStatus};

use crate::local::Local;

#[derive(Clone, Copy)]
pub(crate) struct Versioning {
    pub speaks: Versions,
    /// The stage that its server has last been told of. Its status shows no later one.
    announced: Stage,
    /// The stage at which it has stopped, if it has.
    misfit: Option<Stage>,
    /// Whether it may upgrade books that are older than any version that it speaks.
    pub may_lift: bool,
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

    pub fn status(self, books: &Books) -> VersionStatus {
        let Versioning { speaks, announced, .. } = self;
        VersionStatus {
            speaks,
            stage: announced,
            older_clients: Vec::new(),
            last_event_of_19: books.last_event_of_19(),
            ancestors: books.ancestors().to_vec(),
        }
    }

    /// The op with which the first leader of a new or restored shard begins. No shard has to wait for
    /// another, since a program that does not speak that version stops at once.
    pub fn first_upgrade(self, books: &Books, cluster: &Cluster, is_log_empty: bool) -> Option<Op> {
        let least = is_log_empty.then_some(Stage::at(self.speaks.oldest));
        let stage = stage_of(books, cluster).max(least.unwrap_or_default());
        (stage != books.stage()).then_some(Op::Upgrade(stage))
    }

    /// Whether its books are at a version that it can replay, and cannot serve at.
    pub fn needs_lift(self, books: &Books) -> bool {
        books.version() < self.speaks.oldest
    }

    /// Has a new leader bring such books to the oldest version that it speaks. Says whether that was due,
    /// or gives the stage at which the replica must stop.
    ///
    /// It waits until the term's first entry is applied. Until then, the books may only be behind a log
    /// that has the upgrade, and their record of the clock's steps back may be out of date.
    pub fn propose_lift(
        &mut self,
        own: &mut Local<impl Archive>,
        is_reconciling: bool,
    ) -> Result<bool, Stage> {
        let term = own.consensus.term();
        let is_due = self.needs_lift(own.books)
            && is_reconciling
            && own.consensus.may_serve()
            && self.lifted_in < term;
        if is_due && !self.may_lift {
            return Err(own.books.stage());
        } else if is_due {
            let (books, to) = (own.books, Stage::at(self.speaks.oldest));
            let ops = books.align_setbacks(to).into_iter().chain([Op::Upgrade(to)]).collect();
            let lift = Batch { at_ms: books.clock_ms(), ops };
            if own.consensus.propose(lift.encode().into()).is_some() {
                self.lifted_in = term;
            }
        }
        Ok(is_due)
    }

    pub fn check_upgrade(self, books: &Books, machine: &str, to: Stage) -> Result<(), Refusal> {
        let (speaks, Stage { accepted, active }) = (self.speaks, to);
        let why = if accepted > speaks.newest {
            format!("machine {machine} speaks {speaks}, and not {accepted}")
        } else if active > accepted.min(books.stage().accepted) {
            format!("version {active} must be accepted before it is activated")
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(why))
    }

    /// Tells its server of a newly accepted version. The error is a stage that it is too old for.
    pub fn follow_stage(&mut self, own: &mut Local<impl Archive>) -> Result<(), Stage> {
        let stage = stage_of(own.books, own.cluster());
        if stage.accepted > self.speaks.newest {
            return Err(stage);
        } else if stage != self.announced {
            self.announced = stage;
            own.out.accepted = Some(stage.accepted);
        }
        Ok(())
    }

    /// Says whether this is the first stage that it cannot go by.
    pub fn note_misfit(&mut self, stage: Stage) -> bool {
        self.misfit.replace(stage).is_none()
    }
}

/// The stage of these books, or the one that their shard's first leader will give them.
pub(crate) fn stage_of(books: &Books, cluster: &Cluster) -> Stage {
    books.stage().max(cluster.first_stage())
}
