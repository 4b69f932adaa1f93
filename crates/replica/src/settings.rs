//! The settings that a replica goes by.
//!
//! Revisions of the cluster file spread by gossip, so the next leader may not have heard of the last.
//! A leader therefore logs each revision's settings as it takes them up, and the
//! [rules](Settings::with_rules_of) come from the books unless the file is later.

use tollgate_ledger::{Books, FileSettings, VERSION_18};
use tollgate_wire::{Cluster, Settings};

pub(crate) struct OwnSettings {
    /// The file's at boot, made as cautious about disks as any revision since.
    local: Settings,
    /// The latest revision that this replica has proposed to log in its present term.
    proposed: Option<u64>,
}

impl OwnSettings {
    pub fn new(local: Settings) -> Self {
        Self { local, proposed: None }
    }

    pub fn in_force(&self, cluster: &Cluster, books: &Books) -> Settings {
        let rules = match books.file_settings() {
            Some(logged) if logged.revision >= cluster.revision => {
                Settings::from_stored(&logged.text).expect("it was read with its entry")
            }
            Some(_) | None => cluster.settings.clone(),
        };
        self.local.with_rules_of(rules).with_overrides(books.overrides())
    }

    /// A machine that was away during a change must not trust a disk that its peers would not.
    pub fn take_caution_of(&mut self, cluster: &Cluster) -> &Settings {
        self.local.take_caution_of(&cluster.settings);
        &self.local
    }

    pub fn begin_term(&mut self) {
        self.proposed = None;
    }

    /// What a leader must log, if the file is later than all that the log has.
    pub fn take_unlogged(&mut self, cluster: &Cluster, books: &Books) -> Option<FileSettings> {
        let logged = books.file_settings().map(|it| it.revision).max(self.proposed);
        if books.version() < VERSION_18 || logged >= Some(cluster.revision) {
            return None;
        }
        self.proposed = Some(cluster.revision);
        Some(FileSettings { revision: cluster.revision, text: cluster.settings.to_stored() })
    }
}
