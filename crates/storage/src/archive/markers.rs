//! The [markers](Marker) of an archive: the newest in memory, and the rest in a few sorted files.
//!
//! A marker checks itself against its event, and a missing one only makes a read longer. So these files need
//! no checksum, no place in the head and no sync, and no failure of theirs fails the archive.
//! A new file takes in the latest ones that are not much larger, so their number grows with a logarithm.
//! Their names say how far the history has all its markers, so that a [sweep](super::sweep) can make the rest.

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read, Write},
    iter::{self, Peekable},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use tollgate_ledger::{Amount, Marker, WalletId};

use super::{
    disk::draft_of,
    jobs::Kind,
    shared::Shared,
    write_chunks::{COMPACTION_LEISURE, Pacing},
};

pub(super) const FOLDER: &str = "markers";
const RECORD_BYTES: u64 = 32;
/// With so many in memory a file is due.
const FRESH_DUE: usize = if cfg!(test) { 16 } else { 2_048 };
/// Any more are lost, if they come during one long merge.
const FRESH_MAX: usize = 1 << 16;
/// So many events in a row may lack markers without being worth a sweep.
const UNMARKED_MAX: u64 = 1 << 14;

pub(super) struct Markers {
    dir: PathBuf,
    pacing: Pacing,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    /// In no order.
    fresh: Vec<Marker>,
    /// Oldest first.
    runs: Vec<Run>,
    /// The events through this number have their markers.
    whole: u64,
    /// So do those from the first of these through the second, which the books have made in a row.
    applied: (u64, u64),
}

impl State {
    fn raise_whole(&mut self, through: u64) {
        self.whole = self.whole.max(through);
        if self.applied.0 <= self.whole + UNMARKED_MAX {
            self.whole = self.whole.max(self.applied.1);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    name: u64,
    /// If earlier files make the history whole through the first of these events, this does through the second.
    covers: (u64, u64),
    count: u64,
}

/// How far these files make the history whole.
fn covered(runs: &[Run]) -> u64 {
    let covers = runs.iter().map(|run| run.covers);
    covers
        .fold(0, |whole, (after, through)| if after <= whole { whole.max(through) } else { whole })
}

impl Shared {
    /// Has the markers in memory written to a file.
    pub fn save_markers(self: &Arc<Self>) {
        if self.markers.lock().fresh.is_empty() {
            return;
        }
        self.spawn(Kind::SaveMarkers, Instant::now(), |shared| {
            let dropped = shared.recent().durable_floor.dropped;
            if let Err(error) = shared.markers.save(dropped) {
                tracing::debug!("markers were not saved, so some dated reads take longer: {error}");
            }
            Ok(())
        });
    }
}

impl Markers {
    /// Opens those of the archive in this folder.
    pub fn open(archive: &Path, pacing: Pacing) -> Self {
        let dir = archive.join(FOLDER);
        let run = |file: fs::DirEntry| {
            let text = file.file_name().into_string().ok()?;
            let mut numbers = text.splitn(3, '-').map(|it| it.parse().ok());
            let (name, covers) = (numbers.next()??, (numbers.next()??, numbers.next()??));
            Some(Run { name, covers, count: file.metadata().ok()?.len() / RECORD_BYTES })
        };
        let files = fs::read_dir(&dir).into_iter().flatten().flatten();
        let (drafts, files): (Vec<_>, _) = files.partition(|it| it.path() == draft_of(&it.path()));
        // A crash has left them, and later files have other names.
        drafts.iter().for_each(|draft| _ = crate::disposal::remove_file(draft.path()));
        let mut runs = Vec::from_iter(files.into_iter().filter_map(run));
        runs.sort_unstable();
        let state = State { fresh: Vec::new(), whole: covered(&runs), runs, applied: (0, 0) };
        Self { dir, pacing, state: Mutex::new(state) }
    }

    /// Deletes the files, whose stale markers would otherwise stand in the way of the new ones after a cut.
    pub fn clear(&self) {
        let mut state = self.lock();
        state.runs.drain(..).for_each(|run| _ = crate::disposal::remove_file(self.path(run)));
        state.whole = 0;
    }

    /// The books have given the markers of this event.
    pub fn note_applied(&self, event: u64) {
        let mut state = self.lock();
        let (first, last) = state.applied;
        let is_in_a_row = (first..=last + UNMARKED_MAX).contains(&event);
        state.applied = (if is_in_a_row { first } else { event }, event);
        state.raise_whole(0);
    }

    /// The events through this number need no more markers.
    pub fn note_whole(&self, through: u64) {
        self.lock().raise_whole(through);
    }

    pub fn whole_through(&self) -> u64 {
        self.lock().whole
    }

    /// Whether many of the events after number `dropped` and through number `last` may lack their markers.
    pub fn lacks_many(&self, dropped: u64, last: u64) -> bool {
        self.note_whole(dropped);
        self.whole_through() + UNMARKED_MAX < last
    }

    /// Says whether a file is now due.
    pub fn add(&self, marker: Marker) -> bool {
        let fresh = &mut self.lock().fresh;
        if fresh.len() == FRESH_MAX {
            return false;
        }
        fresh.push(marker);
        fresh.len().is_multiple_of(FRESH_DUE)
    }

    /// A wallet's next few markers after an event, in their order.
    pub fn after(&self, wallet: WalletId, after: u64) -> Vec<Marker> {
        loop {
            let state = self.lock();
            let fresh = state.fresh.iter().filter(|it| it.wallet == wallet && it.event > after);
            let (mut found, runs) = (Vec::from_iter(fresh.copied()), state.runs.clone());
            drop(state);
            let failures =
                runs.iter().filter(|&&run| self.search(run, (wallet, after), &mut found).is_err());
            // A merge may just have replaced a file.
            if failures.count() == 0 || self.lock().runs == runs {
                found.sort_unstable();
                found.dedup();
                found.truncate(Marker::FOUND_MAX);
                return found;
            }
        }
    }

    fn search(&self, run: Run, key: (WalletId, u64), found: &mut Vec<Marker>) -> io::Result<()> {
        let file = File::open(self.path(run))?;
        let read = |place| {
            let mut record = [0; _];
            file.read_exact_at(&mut record, place * RECORD_BYTES).map(|()| decode(&record))
        };
        let (mut low, mut high) = (0, run.count);
        while low < high {
            let middle = low.midpoint(high);
            if read(middle)?.is_some_and(|it| (it.wallet, it.event) > key) {
                high = middle
            } else {
                low = middle + 1
            }
        }
        for place in (low..run.count).take(Marker::FOUND_MAX) {
            let Some(marker) = read(place)?.filter(|it| it.wallet == key.0) else { break };
            found.push(marker);
        }
        Ok(())
    }

    /// Merges those in memory with the latest files, less those of the events through number `dropped`.
    pub fn save(&self, dropped: u64) -> io::Result<()> {
        let State { mut fresh, mut runs, whole, .. } = self.lock().clone();
        let (saved, name) = (fresh.len(), runs.last().map_or(0, |run| run.name + 1));
        let (mut total, mut merged) = (saved as u64, Vec::new());
        while let Some(run) = runs.pop_if(|run| run.count <= 2 * total) {
            total += run.count;
            merged.push(self.path(run));
        }
        fresh.sort_unstable();
        let mut inputs = Vec::from_iter(merged.iter().map(|path| input(records(path))));
        inputs.push(input(fresh.into_iter()));
        let run = Run { name, covers: (covered(&runs), whole), count: 0 };
        let path = self.path(run);
        let written = self.write(&path, merge(inputs).filter(|it| it.event > dropped));
        let count = written.inspect_err(|_| _ = crate::disposal::remove_file(draft_of(&path)))?;
        runs.push(Run { count, ..run });

        let mut state = self.lock();
        *state = State { fresh: state.fresh[saved..].to_vec(), runs, ..*state };
        drop(state);
        merged.into_iter().try_for_each(crate::disposal::remove_file)
    }

    /// Says how many markers it has written.
    fn write(&self, path: &Path, markers: impl Iterator<Item = Marker>) -> io::Result<u64> {
        // It must not bring back an archive's folder that has vanished.
        fs::create_dir(&self.dir).or_else(|error| self.dir.is_dir().then_some(()).ok_or(error))?;
        let mut rests = self.pacing.rests(COMPACTION_LEISURE);
        let (mut file, mut count) = (BufWriter::new(File::create(draft_of(path))?), 0);
        for Marker { wallet, event, balance, check } in markers {
            file.write_all(
                [wallet.get(), event, balance.0, check].map(u64::to_le_bytes).as_flattened(),
            )?;
            count += 1;
            // A large file must not reach the disk all at once, ahead of the log.
            if rests.take(RECORD_BYTES as usize)? {
                crate::files::write_out(file.get_ref())?;
            }
        }
        file.flush()?;
        fs::rename(draft_of(path), path).map(|()| count)
    }

    fn path(&self, Run { name, covers: (after, through), .. }: Run) -> PathBuf {
        self.dir.join(format!("{name}-{after}-{through}"))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

fn decode(record: &[u8; RECORD_BYTES as usize]) -> Option<Marker> {
    let word = |place: usize| u64::from_le_bytes(record.as_chunks().0[place]);
    Some(Marker {
        wallet: WalletId::new(word(0))?,
        event: word(1),
        balance: Amount(word(2)),
        check: word(3),
    })
}

/// As much of a file as can be read.
fn records(path: &Path) -> impl Iterator<Item = Marker> + use<> {
    let (mut file, mut record) = (File::open(path).ok().map(BufReader::new), [0; _]);
    iter::from_fn(move || file.as_mut()?.read_exact(&mut record).ok().map(|()| decode(&record)))
        .flatten()
}

type Input = Peekable<Box<dyn Iterator<Item = Marker>>>;

fn input(markers: impl Iterator<Item = Marker> + 'static) -> Input {
    (Box::new(markers) as Box<dyn Iterator<Item = _>>).peekable()
}

/// The markers of sorted inputs in their order, each once.
fn merge(mut inputs: Vec<Input>) -> impl Iterator<Item = Marker> {
    iter::from_fn(move || {
        let least = inputs.iter_mut().filter_map(|input| input.peek().copied()).min()?;
        inputs.iter_mut().for_each(|input| while input.next_if_eq(&least).is_some() {});
        Some(least)
    })
}
