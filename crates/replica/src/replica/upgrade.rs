//! What a replica does about [versions](tollgate_wire::upgrade).

use tollgate_ledger::{Archive, Books, FIRST_VERSION, Op, Stage, VERSION_18, Versions};
use tollgate_wire::{Refusal, Trouble, upgrade::VersionStatus};

use super::Replica;

#[derive(Clone, Copy)]
pub(super) struct Versioning {
    speaks: Versions,
    /// The stage that its server has last been told of. Its status shows no later one.
    announced: Stage,
    /// The stage at which it has stopped, if it has.
    misfit: Option<Stage>,
}

impl Versioning {
    pub const NEW: Self =
        Self { speaks: Versions::OURS, announced: Stage::at(FIRST_VERSION), misfit: None };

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
    pub(super) fn first_upgrade(&self) -> Option<Op> {
        (self.stage() != self.books().stage()).then(|| Op::Upgrade(self.stage()))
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

    /// Tells its server of a newly accepted version, and stops if it does not fit its books.
    pub(super) fn follow_stage(&mut self) {
        let (stage, speaks) = (self.stage(), self.versioning.speaks);
        // Books that are behind may have yet to come to an upgrade.
        let is_up_to_date = || {
            !self.is_rejoining()
                && self.applied.index == self.consensus.last_index()
                && self.applied.term == self.consensus.term()
        };
        if stage.accepted > speaks.newest || (stage.active < speaks.oldest && is_up_to_date()) {
            self.stop_at(stage);
        } else if stage != self.versioning.announced {
            self.versioning.announced = stage;
            self.state.out.accepted = Some(stage.accepted);
            if stage.accepted >= VERSION_18 {
                self.consensus.begin_stating_lease();
                self.consensus.begin_thinning_lineage();
            }
        }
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
