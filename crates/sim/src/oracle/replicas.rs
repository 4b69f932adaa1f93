//! Holds each replica's log, books and archive against the shard's.

use std::{collections::BTreeMap, time::Instant};

use tollgate_consensus::{Disk, Entry, Record, Write};
use tollgate_ledger::{Archive, Batch, MemoryArchive, Op, ShardId};
use tollgate_storage::Opened;

use super::{Check, Oracle, ensure, speculation::Leadership};
use crate::{
    paths::Path,
    world::{Holder, Running},
};

/// What has been seen of one replica's present start.
#[derive(Default)]
pub struct Observed {
    /// Its log, synced or not, from just after what it has applied.
    pub entries: BTreeMap<u64, Entry>,
    applied: u64,
    /// The index of the last entry that it has skipped to, if it has not yet applied that far.
    pub skipped_to: Option<u64>,
    /// What it held after its last turn while log-only, unless it has skipped since.
    pub unapplied_bytes: usize,
    events_checked: u64,
    /// The last committed entry that its seat had synced before it started.
    promised: u64,
    pub leadership: Option<Leadership>,
}

impl Oracle {
    pub(super) fn observed(&mut self, holder: Running) -> &mut Observed {
        self.holders.get_mut(&holder.id).expect("it was seen to start")
    }

    pub(super) fn check_start(
        &mut self,
        (holder, shards): (&Holder, u16),
        opened: &Opened<MemoryArchive>,
    ) -> Check {
        let trusted = matches!(opened.disk, Disk::Founding | Disk::Intact);
        let (disk, damage) = (opened.disk, &opened.damage);
        ensure!(
            trusted || holder.doubtful,
            "P10",
            "{holder} took a sound disk as {disk:?}: {damage:?}"
        );
        let paths = [
            (Path::BootedFromSnapshot, opened.snapshot.index > 0),
            (Path::BootedLogOnly, opened.recovered.start() != opened.snapshot),
            (Path::DiskFoundCopied, disk == Disk::Copied),
            (Path::DiskFoundOld, disk == Disk::Old),
            (Path::DiskFoundDamaged, damage.is_some()),
        ];
        paths.into_iter().filter(|it| it.1).for_each(|(path, _)| self.paths.hit(path));

        let promised = self.logs[usize::from(holder.node.shard)].promised_by(holder.node.seat);
        for shard in self.heirs(holder.node.shard, shards) {
            let log = &mut self.logs[usize::from(shard)];
            opened.recovered.entries().for_each(|entry| log.holds(holder.node.seat, entry));
        }
        let log = &self.logs[usize::from(holder.node.shard)];
        let entries = opened.recovered.entries().map(|it| (it.position.index, it.clone()));
        let applied = opened.snapshot.index;
        let skipped_to = Some(opened.recovered.start().index).filter(|&start| start > applied);
        let entries = entries.collect();
        let observed = Observed { entries, applied, skipped_to, promised, ..Observed::default() };
        self.holders.insert(holder.id, observed);
        let sound = log.position(applied) == Some(opened.snapshot)
            && self.truth.agrees((holder.node.shard, applied), &opened.books);
        ensure!(sound, "agreement", "{holder} has a snapshot of books that never were");
        Ok(())
    }

    pub(super) fn check_join(&mut self, holder: Running, now: Instant) -> Check {
        let held = holder.replica.status(now).last_index;
        let promised = self.observed(holder).promised;
        ensure!(
            self.observed(holder).skipped_to.is_none(),
            "P12",
            "{holder} rejoined without history"
        );
        ensure!(held >= promised, "P12", "{holder} rejoined with {held} entries of {promised}");
        Ok(())
    }

    pub(super) fn check_replica(&mut self, holder: Running, writes: &[Write]) -> Check {
        let replica = holder.replica;
        let (shard, applied) = (usize::from(holder.node.shard), replica.applied());
        self.note_writes(holder, writes)?;
        if replica.is_joiner() {
            // Its copy counts for nothing yet, and it inherits all that its seat promises meanwhile.
            let promised = self.logs[shard].promised_by(holder.node.seat);
            let observed = self.observed(holder);
            observed.promised = promised;
            if (1..applied.index).contains(&observed.applied) {
                self.paths.hit(Path::JoinerCopiedAgain);
            }
        } else {
            self.check_log_only(holder)?;
        }
        if replica.is_leader() {
            self.logs[shard].led_by(applied.term, holder.id)?;
        }
        // No run holds this many elections.
        if applied.term as u32 > 1 << 30 && applied.term > self.logs[shard].last().term {
            self.paths.hit(Path::TermTakenFromClock);
        }
        if applied.index != self.observed(holder).applied {
            self.commit_through(holder, applied.index)?;
            let committed = self.logs[shard].position(applied.index);
            ensure!(
                committed == Some(applied),
                "P4",
                "{holder} applied {applied:?}, not {committed:?}"
            );
            let agrees = self.truth.agrees((holder.node.shard, applied.index), replica.books());
            ensure!(agrees, "agreement", "{holder} has other books than the shard at {applied:?}");
        }
        let archive = replica.archive();
        let checked = std::mem::replace(&mut self.observed(holder).events_checked, archive.last());
        if 0 < checked && checked < archive.dropped() {
            self.paths.hit(Path::SkippedForgottenEvents);
        }
        let forgotten = self.truth.books(holder.node.shard).horizon().forgotten();
        ensure!(archive.dropped() <= forgotten, "retention", "{holder} has dropped what is kept");
        let checked = checked.max(archive.dropped());
        let count = archive.last().saturating_sub(checked) as usize;
        let ours = self.truth.archive(holder.node.shard);
        let agrees =
            count == 0 || archive.read(checked + 1, count) == ours.read(checked + 1, count);
        ensure!(agrees, "agreement", "{holder} has other events than the shard after {checked}");
        Ok(())
    }

    /// A halt lasts for the leader's term, so it is enough to look now and then.
    pub(super) fn check_channels(&self, holder: Running, now: Instant) -> Check {
        let replica =
            Some(holder.replica).filter(|it| it.is_leader() && self.tick.is_multiple_of(16));
        let halted = replica.and_then(|it| it.status(now).leader).unwrap_or_default().halted;
        ensure!(halted.is_empty(), "channels", "{holder} has halted its channels with {halted:?}");
        Ok(())
    }

    fn note_writes(&mut self, holder: Running, writes: &[Write]) -> Check {
        for record in writes.iter().flat_map(|write| &write.records) {
            let entries = &mut self.observed(holder).entries;
            match record {
                Record::Entry(entry) => {
                    let overwritten = entries.split_off(&entry.position.index);
                    entries.insert(entry.position.index, entry.clone());
                    if !overwritten.is_empty() {
                        self.paths.hit(Path::TailOverwritten);
                    }
                }
                Record::Reset(_) => entries.clear(),
                Record::Skip(to) => self.check_skip(holder, *to)?,
                Record::Standing(_) | Record::Commit(_) => {}
            }
        }
        Ok(())
    }

    /// Takes as committed whatever this holder is the first to apply.
    fn commit_through(&mut self, holder: Running, applied: u64) -> Check {
        let observed = self.observed(holder);
        let unapplied = observed.entries.split_off(&(applied + 1));
        let entries = std::mem::replace(&mut observed.entries, unapplied);
        observed.applied = applied;

        // A decision to double adds heirs, which lack the entries after it.
        let mut heirs = 0;
        while let Some(shard) =
            self.heirs(holder.node.shard, holder.replica.cluster().shard_count()).nth(heirs)
        {
            self.commit_entries((holder, shard), &entries, applied)?;
            heirs += 1;
        }
        Ok(())
    }

    fn commit_entries(
        &mut self,
        (holder, shard): (Running, ShardId),
        entries: &BTreeMap<u64, Entry>,
        applied: u64,
    ) -> Check {
        for index in self.logs[usize::from(shard)].last().index + 1..=applied {
            let entry = entries.get(&index);
            ensure!(entry.is_some(), "P4", "{holder} applied entry {index}, which it never wrote");
            let Entry { position, data } = &entries[&index];
            self.logs[usize::from(shard)].commit(*position)?;
            if !self.logs[usize::from(shard)].is_complete_on_majority(*position) {
                self.paths.hit(Path::CommittedThanksToLogOnly);
            }
            let batch = if data.is_empty() { Some(Batch::default()) } else { Batch::decode(data) };
            ensure!(batch.is_some(), "encoding", "{position:?} cannot be read");
            let batch = batch.unwrap_or_default();
            for op in &batch.ops {
                if let Op::Move(file) = op {
                    self.check_move(shard, file)?;
                }
            }
            self.commit(shard, *position, &batch)?;
            for op in &batch.ops {
                if let Op::Reshard(step) = op {
                    self.follow_doubling(shard, step)?;
                }
            }
        }
        Ok(())
    }
}
