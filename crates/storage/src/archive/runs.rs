//! The index of undated keys on disk: a few [runs](super::run), which are merged as they pile up.
//!
//! Each write adds a run. Once a run is no larger than all the newer ones together, they are merged.
//! So both the number of runs and the times that a key is rewritten grow with the logarithm of the history.
//! A merge goes a step at a time, and gives way to merges of newer runs. So no write waits for a long one.
//!
//! The folder needs no manifest. A run is named for the writes that it holds, and gets that name only
//! when it is whole. Opening keeps the widest runs, which must cover the head's writes exactly.
//! So a run is merged only once a durable head has its write, and until then a crash discards it.
//!
//! The first write after an opening takes a random count of numbers. Two copies of one archive
//! thus part ways, and the runs of one do not fit between those of the other.

use std::{
    cmp::Reverse,
    fs,
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use super::{
    disk::{MIXED, make_folder, sync_folder},
    key::Secret,
    published::Published,
    run::{Draft, Entry, Reader, Run, index_id, take_below},
    write_chunks::{COMPACTION_LEISURE, Pacing, Rests},
};
use crate::error::{Result, damaged};

/// A merge costs two syncs, so it waits for a third run.
const MERGED_MIN: usize = 3;
/// About the most entries in one step of a merge.
const STEP_ENTRIES: u64 = if cfg!(test) { 1 << 11 } else { 1 << 20 };
/// So many of the oldest runs keep their files open, since they are asked for every key.
const OPEN_MAX: usize = 16;
/// With this many runs merging is falling behind, and takes no more rests.
const RUNS_PRESSED: usize = 16;
/// With this many, writing must wait for it.
const RUNS_MAX: usize = 48;
/// Runs are verified in pieces of this many chunks, which is about 4 MB.
const VERIFIED_CHUNKS: usize = if cfg!(test) { 2 } else { 64 };
/// A piece is numbered by its run's first write, and then by its place in the run in so many bits.
const PIECE_BITS: u32 = 20;
/// The most numbers that the first write after an opening takes.
const FIRST_STRIDE_MAX: u64 = 1 << 16;

pub(super) struct Runs {
    dir: PathBuf,
    pub secret: Secret,
    pacing: Pacing,
    /// Oldest first.
    runs: Published<Vec<Arc<Run>>>,
    /// Held while the list changes.
    changing: Mutex<()>,
    /// Those under way. Each is of newer runs than the one before.
    merges: Mutex<Vec<Merge>>,
    /// Whether the folder is known to be there for good.
    is_named: AtomicBool,
    numbering: Numbering,
}

/// Numbers the writes of one opening.
#[derive(Default)]
pub(super) struct Numbering {
    has_begun: AtomicBool,
}

impl Numbering {
    /// The numbers of the write that follows so many. An empty index is told apart by its new ID.
    pub fn after(&self, start: u64) -> Range<u64> {
        let is_first = !self.has_begun.swap(true, Relaxed) && start > 0;
        start..start + if is_first { rand::random_range(1..=FIRST_STRIDE_MAX) } else { 1 }
    }
}

struct Merge {
    writes: Range<u64>,
    inputs: Vec<Reader>,
    output: Draft,
}

impl Runs {
    /// Opens a folder that has had so many `writes`, or empties one that is no longer needed.
    pub fn open(dir: &Path, writes: Option<u64>, pacing: Pacing) -> Result<Self> {
        let (held, needless) = list(dir, writes.unwrap_or(0))?;
        let (mut runs, mut secret) = (Vec::new(), None);
        for held in held {
            let (run, own_secret) = Run::open(dir, held)?;
            if *secret.get_or_insert(own_secret) != own_secret {
                return damaged("the archive's index has lost some of its keys");
            }
            runs.push(Arc::new(run));
        }
        delete(dir, needless)?;
        let (dir, secret) = (dir.to_owned(), secret.unwrap_or_else(rand::random));
        let (runs, (changing, merges, is_named, numbering)) =
            (Published::new(runs), Default::default());
        Ok(Self { dir, secret, pacing, runs, changing, merges, is_named, numbering })
    }

    /// The numbers of the events whose keys have this fingerprint.
    pub fn find(&self, fingerprint: u64) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for (place, run) in self.runs.get().iter().enumerate() {
            if place < OPEN_MAX {
                run.keep_open()?;
            }
            run.find(fingerprint, &mut numbers)?;
        }
        Ok(numbers)
    }

    /// Tells this index from any other, once it has a run.
    pub fn id(&self) -> u64 {
        index_id(&self.secret)
    }

    /// Whether every record is tied to this index.
    pub fn is_tied(&self) -> Result<bool> {
        self.runs.get().iter().try_fold(true, |all, run| Ok(all && run.is_tied()?))
    }

    fn writes(&self) -> u64 {
        self.runs.get().last().map_or(0, |run| run.writes.end)
    }

    pub fn len(&self) -> usize {
        self.runs.get().iter().map(|run| run.entries as usize).sum()
    }

    /// Adds some entries durably, and says how many writes there have now been.
    pub fn add(&self, mut entries: Vec<Entry>) -> Result<u64> {
        if !self.is_named.swap(true, Relaxed) {
            make_folder(&self.dir, 2)?;
        }
        crate::sort_in_steps(&mut entries, |&it| it);
        let (mut rest, writes) = (&entries[..], self.numbering.after(self.writes()));
        let place = (&*self.dir, writes.clone(), &self.secret);
        let mut draft = Draft::new(place, entries.len() as u64, self.limits(1))?;
        draft.write(entries.len() as u64, |bound, chunk| {
            chunk.extend_from_slice(take_below(&mut rest, bound));
            Ok(())
        })?;
        let run = Arc::new(draft.finish()?);
        self.change(|runs| runs.push(run));
        Ok(writes.end)
    }

    /// Takes one step of a merge among the first `durable` writes, and says whether there was one to take.
    pub fn tidy(&self, durable: u64) -> Result<bool> {
        let mut merges = self.merges();
        let inputs = self.plan(merges.last().map_or(0, |merge| merge.writes.end)..durable);
        if let [first, .., last] = &inputs[..] {
            let writes = first.writes.start..last.writes.end;
            let entries = inputs.iter().map(|run| run.entries).sum();
            let place = (&*self.dir, writes.clone(), &self.secret);
            let output = Draft::new(place, entries, self.limits(COMPACTION_LEISURE))?;
            merges.push(Merge {
                writes,
                inputs: inputs.into_iter().map(Reader::new).collect(),
                output,
            });
        }
        let Some(Merge { inputs, output, .. }) = merges.last_mut() else { return Ok(false) };
        let has_more = output.write(STEP_ENTRIES, |bound, chunk| {
            inputs.iter_mut().try_for_each(|input| input.read_below(bound, chunk))
        })?;
        if let Some(Merge { writes, inputs, output }) = merges.pop_if(|_| !has_more) {
            let merged = Arc::new(output.finish()?);
            self.change(|runs| {
                let first = runs.partition_point(|run| run.writes.start < writes.start);
                runs.splice(first..first + inputs.len(), [merged]);
            });
            inputs.iter().for_each(|input| input.run.make_obsolete());
        }
        Ok(true)
    }

    /// Deletes all runs, unless some are being merged. Nothing may be added afterwards.
    pub fn clear(&self) {
        let merges = self.merges();
        if merges.is_empty() && self.len() > 0 {
            self.change(|runs| runs.drain(..).for_each(|run| run.make_obsolete()));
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
        let mut bytes = 0;
        for buckets in run.chunks().skip(piece as usize * VERIFIED_CHUNKS).take(VERIFIED_CHUNKS) {
            bytes += run.read(buckets, &mut Vec::new())?;
        }
        Ok(Some((first_piece(&run) + piece, bytes)))
    }

    /// The rests of a job that writes a run, and the most that the run may keep in memory. Sizes at
    /// least double from run to run, so all that are kept, with one being made, take three times that.
    fn limits(&self, leisure: u32) -> (Rests, usize) {
        (self.pacing.rests(leisure), self.pacing.pool.share().run_filter_bytes() / 3)
    }

    /// The runs of the largest merge that is due, among those with these writes.
    fn plan(&self, free: Range<u64>) -> Vec<Arc<Run>> {
        let runs = self.runs.get();
        let runs = &runs[..runs.partition_point(|run| run.writes.end <= free.end)];
        let is_due = |tail: &&[Arc<Run>]| {
            let entries: u64 = tail.iter().map(|run| run.entries).sum();
            tail[0].writes.start >= free.start
                && tail.len() >= MERGED_MIN
                && entries >= 2 * tail[0].entries
        };
        (0..runs.len()).map(|first| &runs[first..]).find(is_due).unwrap_or_default().to_vec()
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Arc<Run>>)) {
        let _turn = self.changing.lock().expect("no job follows one that panics");
        let mut runs = self.runs.get().to_vec();
        change(&mut runs);
        self.pacing.is_pressed.store(runs.len() >= RUNS_PRESSED, Relaxed);
        self.runs.replace(runs);
    }

    fn merges(&self) -> MutexGuard<'_, Vec<Merge>> {
        self.merges.lock().expect("no job follows one that panics")
    }
}

/// The widest runs in a folder that hold so many `writes`, and the paths of all other files.
pub(super) fn list(dir: &Path, writes: u64) -> Result<(Vec<Range<u64>>, Vec<PathBuf>)> {
    let mut files = Vec::new();
    match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        entries => {
            for entry in entries? {
                let entry = entry?;
                files.push((entry.file_name().to_str().and_then(Run::parse_name), entry.path()));
            }
        }
    }
    files.sort_by_key(|(held, _)| held.as_ref().map(|it| (it.start, Reverse(it.end))));
    let (mut widest, mut needless, mut end) = (Vec::new(), Vec::new(), 0);
    for (held, path) in files {
        match held.filter(|held| held.end > end && end < writes) {
            None => needless.push(path),
            Some(held) if held.start == end => {
                end = held.end;
                widest.push(held);
            }
            Some(_) => return damaged("the archive's index has lost some of its keys"),
        }
    }
    if end < writes {
        return damaged("the archive's index is behind its events");
    }
    if end == writes { Ok((widest, needless)) } else { damaged(MIXED) }
}

/// Deletes the files of `dir` that [`list`] found needless.
pub(super) fn delete(dir: &Path, needless: Vec<PathBuf>) -> Result<()> {
    if !needless.is_empty() {
        // A process that was killed may not have synced the name of the run that replaced them.
        sync_folder(dir)?;
    }
    Ok(needless.into_iter().try_for_each(fs::remove_file)?)
}
