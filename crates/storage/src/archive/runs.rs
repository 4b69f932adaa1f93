//! The index of undated keys on disk: a few [runs](super::run), which are merged as they pile up.
//!
//! Each write adds a run. Once a run is no larger than all the newer ones together, they are merged.
//! So both the number of runs and the times that a key is rewritten grow with the logarithm of the history.
//!
//! The folder needs no manifest. A run is named for the writes that it holds, and gets that name only
//! when it is whole. Opening keeps the widest runs, which must cover all writes without a gap.

use std::{
    cmp::Reverse,
    fs::{self, File},
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use super::{
    gulps::{COMPACTION_LEISURE, Pacing, Rests},
    key::Secret,
    lsm::{Resources, classify},
    published::Published,
    run::{Entry, Run},
};
use crate::error::{Result, damaged};

/// A merge costs two syncs, so it waits for a third run.
const MERGED_MIN: usize = 3;
/// A merge of more entries is a long one, beside which short ones go on.
const SHORT_MERGE_MAX: u64 = if cfg!(test) { 1 << 11 } else { 1 << 21 };
/// With this many runs merging is falling behind, and takes no more rests.
const RUNS_PRESSED: usize = 16;
/// With this many, writing must wait for it.
const RUNS_MAX: usize = 48;
/// Runs are verified in pieces of this many chunks, which is about 4 MB.
const VERIFIED_CHUNKS: usize = if cfg!(test) { 2 } else { 64 };
/// A piece is numbered by its run's first write, and then by its place in the run in so many bits.
const PIECE_BITS: u32 = 20;

pub(super) struct Runs {
    dir: PathBuf,
    pub secret: Secret,
    pacing: Pacing,
    /// Oldest first.
    runs: Published<Vec<Arc<Run>>>,
    /// The writes whose runs are being merged. Held while the list changes.
    merging: Mutex<Vec<Range<u64>>>,
    /// Whether the folder is known to be there for good.
    is_named: AtomicBool,
}

impl Runs {
    /// Opens a folder that has had at least so many `writes`, or empties one that is no longer needed.
    pub fn open(dir: &Path, writes: Option<u64>, resources: Resources) -> Result<Self> {
        let mut files = Vec::new();
        match fs::read_dir(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            entries => {
                for entry in entries? {
                    let entry = entry?;
                    files
                        .push((entry.file_name().to_str().and_then(Run::parse_name), entry.path()));
                }
            }
        }
        files.sort_by_key(|(held, _)| held.as_ref().map(|it| (it.start, Reverse(it.end))));
        let (mut runs, mut needless, mut secret, mut end) = (Vec::new(), Vec::new(), None, 0);
        for (held, path) in files {
            let Some(held) = held.filter(|held| held.end > end && writes.is_some()) else {
                needless.push(path);
                continue;
            };
            let (run, own_secret) = Run::open(dir, held)?;
            if run.writes.start != end || *secret.get_or_insert(own_secret) != own_secret {
                return damaged("the archive's index has lost some of its keys");
            }
            end = run.writes.end;
            runs.push(Arc::new(run));
        }
        if writes.is_some_and(|writes| end < writes) {
            return damaged("the archive's index is behind its events");
        }
        if !needless.is_empty() {
            // A process that was killed may not have synced the name of the run that replaced them.
            sync_folder(dir)?;
            needless.into_iter().try_for_each(fs::remove_file)?;
        }
        let (dir, secret) = (dir.to_owned(), secret.unwrap_or_else(rand::random));
        let (merging, is_named) = Default::default();
        Ok(Self {
            dir,
            secret,
            pacing: resources.pacing(),
            runs: Published::new(runs),
            merging,
            is_named,
        })
    }

    /// The numbers of the events whose keys have this fingerprint.
    pub fn find(&self, fingerprint: u64) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        self.runs.get().iter().try_for_each(|run| run.find(fingerprint, &mut numbers))?;
        Ok(numbers)
    }

    pub fn len(&self) -> usize {
        self.runs.get().iter().map(|run| run.entries as usize).sum()
    }

    /// Adds some entries durably, and says how many writes there have now been.
    pub fn add(&self, mut entries: Vec<Entry>) -> Result<u64> {
        if !self.is_named.swap(true, Relaxed) {
            fs::create_dir_all(&self.dir)?;
            std::path::absolute(&self.dir)?
                .ancestors()
                .skip(1)
                .take(2)
                .try_for_each(sync_folder)?;
        }
        entries.sort_unstable();
        let (mut rest, start) =
            (&entries[..], self.runs.get().last().map_or(0, |it| it.writes.end));
        let place = (&*self.dir, start..start + 1, &self.secret);
        let run = Run::write(place, entries.len() as u64, self.limits(1), |bound, chunk| {
            chunk.extend_from_slice(take_below(&mut rest, bound));
            Ok(())
        })?;
        sync_folder(&self.dir)?;
        self.change(&self.merging(), |runs| runs.push(Arc::new(run)));
        Ok(start + 1)
    }

    /// Makes one merge that does not take long, and says whether there was one.
    pub fn tidy(&self) -> Result<bool> {
        self.merge(SHORT_MERGE_MAX)
    }

    pub fn needs_long_merge(&self) -> bool {
        let runs = self.plan(&self.merging(), u64::MAX);
        runs.iter().map(|run| run.entries).sum::<u64>() > SHORT_MERGE_MAX
    }

    /// Makes the largest merge that is due and has at most so many entries, and says whether there was one.
    pub fn merge(&self, entries_max: u64) -> Result<bool> {
        let mut merging = self.merging();
        let inputs = self.plan(&merging, entries_max);
        let [first, .., last] = &inputs[..] else { return Ok(false) };
        let writes = first.writes.start..last.writes.end;
        merging.push(writes.clone());
        drop(merging);

        let entries = inputs.iter().map(|run| run.entries).sum();
        let mut readers: Vec<_> = inputs.iter().map(|run| reader(run)).collect();
        let place = (&*self.dir, writes.clone(), &self.secret);
        let merged =
            Run::write(place, entries, self.limits(COMPACTION_LEISURE), |bound, chunk| {
                readers.iter_mut().try_for_each(|read_below| read_below(bound, chunk))
            })?;
        sync_folder(&self.dir)?;

        let mut merging = self.merging();
        merging.retain(|other| *other != writes);
        self.change(&merging, |runs| {
            let first = runs.partition_point(|run| run.writes.start < writes.start);
            runs.splice(first..first + inputs.len(), [Arc::new(merged)]);
        });
        drop(merging);
        inputs.iter().for_each(|run| run.make_obsolete());
        Ok(true)
    }

    /// Deletes all runs, unless some are being merged. Nothing may be added afterwards.
    pub fn clear(&self) {
        let merging = self.merging();
        if merging.is_empty() && self.len() > 0 {
            self.change(&merging, |runs| runs.drain(..).for_each(|run| run.make_obsolete()));
        }
    }

    /// Whether writing should wait for merging.
    pub fn is_cluttered(&self) -> bool {
        self.runs.get().len() >= RUNS_MAX
    }

    /// Shows `visit` every entry that it held when called, some thousands at a time.
    pub fn scan(&self, mut visit: impl FnMut(&[Entry]) -> Result<()>) -> Result<()> {
        // A run's file stays for as long as it is held here, even if a merge replaces it.
        let (runs, mut entries) = (self.runs.get().to_vec(), Vec::new());
        for run in runs {
            for buckets in run.chunks() {
                entries.clear();
                run.read(buckets, &mut entries)?;
                visit(&entries)?;
            }
        }
        Ok(())
    }

    /// Verifies the last piece with a number below `below`, and gives its number and size.
    pub fn verify(&self, below: u64) -> Result<Option<(u64, u64)>> {
        let first_piece = |run: &Run| run.writes.start << PIECE_BITS;
        let run = self.runs.get().iter().rfind(|run| first_piece(run) < below).cloned();
        let Some(run) = run else { return Ok(None) };
        let pieces = run.chunks().count().div_ceil(VERIFIED_CHUNKS) as u64;
        let piece = pieces.min(below - first_piece(&run)) - 1;
        let (own, mut bytes) = (run.reopened(), 0);
        for buckets in run.chunks().skip(piece as usize * VERIFIED_CHUNKS).take(VERIFIED_CHUNKS) {
            bytes += own.read(buckets, &mut Vec::new())?;
        }
        Ok(Some((first_piece(&run) + piece, bytes)))
    }

    /// The rests of a job that writes a run, and the most that the run may keep in memory. Sizes at
    /// least double from run to run, so all that are kept, with one being made, take three times that.
    fn limits(&self, leisure: u32) -> (Rests, usize) {
        (self.pacing.rests(leisure), self.pacing.pool.share().run_filter_bytes() / 3)
    }

    /// The runs of the largest merge that is due, among those that are not being merged.
    fn plan(&self, merging: &[Range<u64>], entries_max: u64) -> Vec<Arc<Run>> {
        let runs = self.runs.get();
        let is_busy = |run: &Arc<Run>| merging.iter().any(|it| it.contains(&run.writes.start));
        let is_due = |runs: &&[Arc<Run>]| {
            let entries: u64 = runs.iter().map(|run| run.entries).sum();
            runs.len() >= MERGED_MIN && (2 * runs[0].entries..=entries_max).contains(&entries)
        };
        let mut tails = runs.split(is_busy).flat_map(|free| (0..free.len()).map(|at| &free[at..]));
        tails.find(is_due).unwrap_or_default().to_vec()
    }

    fn change(&self, _turn: &MutexGuard<Vec<Range<u64>>>, change: impl FnOnce(&mut Vec<Arc<Run>>)) {
        let mut runs = self.runs.get().to_vec();
        change(&mut runs);
        self.pacing.is_pressed.store(runs.len() >= RUNS_PRESSED, Relaxed);
        self.runs.replace(runs);
    }

    fn merging(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.merging.lock().expect("no job follows one that panics")
    }
}

/// Each call of what this gives adds the next entries of `run`, as far as a bound on their fingerprints.
fn reader(run: &Run) -> impl FnMut(u64, &mut Vec<Entry>) -> Result<()> {
    let (mut chunks, mut chunk, mut taken) = (run.chunks(), Vec::new(), 0);
    move |bound, entries| {
        loop {
            let below = take_below(&mut &chunk[taken..], bound);
            entries.extend_from_slice(below);
            taken += below.len();
            let next = if taken == chunk.len() { chunks.next() } else { None };
            let Some(buckets) = next else { return Ok(()) };
            chunk.clear();
            taken = 0;
            run.read(buckets, &mut chunk)?;
        }
    }
}

fn take_below<'a>(entries: &mut &'a [Entry], bound: u64) -> &'a [Entry] {
    let count = entries.partition_point(|entry| entry.fingerprint() < bound);
    entries.split_off(..count).expect("there are that many")
}

fn sync_folder(dir: &Path) -> Result<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).map_err(classify)
}
