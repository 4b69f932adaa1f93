//! The settings that a replica goes by.
//!
//! Revisions of the cluster file spread by gossip, so the next leader may not have heard of the last.
//! A leader therefore logs each revision's settings as it takes them up, and the
//! [rules](Settings::with_rules_of) come from the books unless the file has news.

use tollgate_ledger::{Books, FileSettings};
use tollgate_wire::{Cluster, Settings};

pub(crate) struct OwnSettings {
    /// The file's at boot, made as cautious about disks as any revision since.
    local: Settings,
    /// The latest settings that this replica has proposed to log in its present term.
    proposed: Option<FileSettings>,
}

impl OwnSettings {
    pub fn new(local: Settings) -> Self {
        Self { local, proposed: None }
    }

    pub fn in_force(&self, cluster: &Cluster, books: &Books) -> Settings {
        let rules = latest(cluster, books.file_settings());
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

    /// What a leader must log, if the file adds to all that the log has.
    pub fn take_unlogged(&mut self, cluster: &Cluster, books: &Books) -> Option<FileSettings> {
        let logged = self.proposed.as_ref().or(books.file_settings());
        let latest = latest(cluster, logged);
        let is_logged =
            logged.is_some_and(|it| it.revision >= cluster.revision && read(it) == latest);
        if is_logged {
            return None;
        }
        self.proposed = Some(FileSettings { revision: cluster.revision, text: latest.to_stored() });
        self.proposed.clone()
    }
}

fn latest(cluster: &Cluster, logged: Option<&FileSettings>) -> Settings {
    match logged {
        Some(logged) if cluster.may_be_tied() => {
            cluster.settings_merged_with(logged.revision, &read(logged))
        }
        Some(logged) if logged.revision >= cluster.revision => read(logged),
        Some(_) | None => cluster.settings.clone(),
    }
}

fn read(logged: &FileSettings) -> Settings {
    Settings::from_stored(&logged.text).expect("it was read with its entry")
}
