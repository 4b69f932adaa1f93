//! What a replica may do between skipping part of the log and getting the history that it skipped.
//!
//! The oracle knows such a replica by its records alone, and does not ask it.

use tollgate_consensus::{Limits, Position};
use tollgate_wire::Trouble;

use super::{Check, Oracle, ensure};
use crate::{paths::Path, world::Host};

/// More than the workload ever puts in one entry.
const ENTRY_BYTES_MAX: usize = 8 << 10;

impl Oracle {
    /// A skip discards a copy of all before it, so a majority must be left that has that in full.
    pub(super) fn check_skip(&mut self, host: &Host, to: Position) -> Check {
        let log = &self.logs[usize::from(host.node.shard)];
        let is_spare = log.is_complete_on_majority(to);
        ensure!(is_spare, "P4", "{host} skipped to {to:?}, whose history is on a minority");
        let observed = self.observed(host);
        observed.entries = observed.entries.split_off(&(to.index + 1));
        let path = match observed.skipped_to.replace(to.index) {
            None => Path::SkippedLog,
            Some(_) => Path::SkippedLogAgain,
        };
        self.paths.hit(path);
        Ok(())
    }

    pub(super) fn check_log_only(&mut self, host: &Host) -> Check {
        let replica = host.replica().expect("it is running");
        let applied = replica.applied().index;
        let observed = self.observed(host);
        let has_caught_up = observed.skipped_to.take_if(|to| *to <= applied).is_some();
        if observed.skipped_to.is_none() {
            let written = observed.entries.last_key_value().map_or(applied, |(index, _)| *index);
            self.logs[usize::from(host.node.shard)].note_complete(host.node.seat, applied, written);
            if has_caught_up {
                self.paths.hit(Path::SnapshotFetched);
            }
            return Ok(());
        }
        let bytes: usize = observed.entries.values().map(|entry| entry.data.len()).sum();
        let Limits { log_only_bytes, append_bytes, .. } = self.limits;
        let bytes_max = log_only_bytes + append_bytes.max(ENTRY_BYTES_MAX);
        ensure!(bytes <= bytes_max, "P11", "{host} holds {bytes} bytes that it cannot apply");
        ensure!(!replica.is_leader(), "P12", "{host} leads without its shard's history");
        if let Some(Trouble::CopyingHistory { takes_entries: false, .. }) = replica.trouble() {
            self.paths.hit(Path::LogOnlyFull);
        }
        Ok(())
    }
}
