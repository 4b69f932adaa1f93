//! What a replica may do between skipping part of the log and getting the history that it skipped.
//!
//! The oracle knows such a replica by its records alone, and does not ask it.

use tollgate_consensus::{Entry, Position};
use tollgate_wire::Trouble;

use super::{Check, Oracle, ensure};
use crate::{paths::Path, world::Running};

impl Oracle {
    /// A skip discards a copy of all before it, so a majority must be left that has that in full.
    pub(super) fn check_skip(&mut self, holder: Running, to: Position) -> Check {
        let log = &self.logs[usize::from(holder.node.shard)];
        let is_spare = log.is_complete_on_majority(to);
        ensure!(is_spare, "P4", "{holder} skipped to {to:?}, whose history is on a minority");
        let observed = self.observed(holder);
        observed.entries = observed.entries.split_off(&(to.index + 1));
        observed.unapplied_bytes = 0;
        let path = match observed.skipped_to.replace(to.index) {
            None => Path::SkippedLog,
            Some(_) => Path::SkippedLogAgain,
        };
        self.paths.hit(path);
        Ok(())
    }

    pub(super) fn check_log_only(&mut self, holder: Running) -> Check {
        let replica = holder.replica;
        let applied = replica.applied().index;
        let evicted = self.limits.evicted_entries as usize;
        let observed = self.observed(holder);
        let has_caught_up = observed.skipped_to.take_if(|to| *to <= applied).is_some();
        if observed.skipped_to.is_none() {
            let written = observed.entries.last_key_value().map_or(applied, |(index, _)| *index);
            for shard in self.heirs(holder.node.shard, replica.cluster().shard_count()) {
                self.logs[usize::from(shard)].note_complete(holder.node.seat, applied, written);
            }
            if has_caught_up {
                self.paths.hit(Path::SnapshotFetched);
            }
            return Ok(());
        }
        let weight = |entry: &Entry| size_of::<Entry>() + entry.data.len();
        let bytes = observed.entries.values().skip(evicted).map(weight).sum();
        let before = std::mem::replace(&mut observed.unapplied_bytes, bytes);
        let had_room = before < self.limits.log_only_bytes;
        ensure!(
            had_room || bytes <= before,
            "P11",
            "{holder} took entries with {before} bytes unapplied"
        );
        ensure!(!replica.is_leader(), "P12", "{holder} leads without its shard's history");
        if let Some(Trouble::CopyingHistory { takes_entries: false, .. }) = replica.trouble() {
            self.paths.hit(Path::LogOnlyFull);
        }
        Ok(())
    }
}
