//! Servers that run different releases. A later one differs only in the versions that it speaks.

use tollgate_ledger::Versions;
use tollgate_wire::upgrade::{Step, Survey};

use super::{HolderId, World, trace};

impl World {
    /// Replaces the program of a holder's server. A process that is running keeps the old one.
    pub fn install(&mut self, id: HolderId, release: Versions) {
        let server = &mut self.servers[self.holders[id].server];
        server.release = release;
        trace!(self, "{server} is given a program that speaks {release}");
    }

    /// Whether a holder's server is running another program than this.
    pub fn runs_other_than(&self, id: HolderId, release: Versions) -> bool {
        self.servers[self.holders[id].server]
            .process
            .as_ref()
            .is_some_and(|it| it.speaks != release)
    }

    /// What `tollgate upgrade finalize` would do now. It must activate nothing while any seat has
    /// yet to shut the old program out of its folder.
    pub fn next_upgrade_step(&mut self) -> Step {
        let statuses = Vec::from_iter(self.all_seated().filter_map(|it| self.status(it.id)));
        let step = Survey::new(&self.cluster, &statuses).next_step();
        trace!(self, "finalizing would {step:?}");
        if let Step::Order(stage, _) = step {
            let open = self.all_seated().find(|it| self.servers[it.server].accepted < stage.active);
            if let Some(holder) = open.map(ToString::to_string) {
                self.oracle
                    .fail("F33", format!("{stage:?} is ordered, and {holder} could go back"));
            }
        }
        step
    }
}
