//! The [markers](Marker) of an archive: the newest in memory, and the rest in a few sorted files.
//!
//! A marker checks itself against its event, and a missing one only makes a read longer. So these files need
//! no checksum, no place in the head and no sync, and no failure of theirs fails the archive.
//! A new file takes in the latest ones that are not much larger, so their number grows with a logarithm.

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

const FOLDER: &str = "markers";
const RECORD_BYTES: u64 = 32;
/// With so many in memory a file is due.
const FRESH_DUE: usize = if cfg!(test) { 16 } else { 2_048 };
/// Any more are lost, if they come during one long merge.
const FRESH_MAX: usize = 1 << 16;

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
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    name: u64,
    count: u64,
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
            let name = file.file_name().to_str()?.parse().ok()?;
            Some(Run { name, count: file.metadata().ok()?.len() / RECORD_BYTES })
        };
        let mut runs =
            Vec::from_iter(fs::read_dir(&dir).into_iter().flatten().flatten().filter_map(run));
        runs.sort_unstable();
        Self { dir, pacing, state: Mutex::new(State { fresh: Vec::new(), runs }) }
    }

    /// Deletes the files, whose stale markers would otherwise stand in the way of the new ones after a cut.
    pub fn clear(&self) {
        self.lock().runs.drain(..).for_each(|run| _ = crate::disposal::remove_file(self.path(run)));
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
    fn save(&self, dropped: u64) -> io::Result<()> {
        let State { mut fresh, mut runs } = self.lock().clone();
        let (saved, name) = (fresh.len(), runs.last().map_or(0, |run| run.name + 1));
        let (mut total, mut merged) = (saved as u64, Vec::new());
        while let Some(run) = runs.pop_if(|run| run.count <= 2 * total) {
            total += run.count;
            merged.push(self.path(run));
        }
        fresh.sort_unstable();
        let mut inputs = Vec::from_iter(merged.iter().map(|path| input(records(path))));
        inputs.push(input(fresh.into_iter()));
        let count = self.write(name, merge(inputs).filter(|it| it.event > dropped))?;
        runs.push(Run { name, count });

        let mut state = self.lock();
        *state = State { fresh: state.fresh[saved..].to_vec(), runs };
        drop(state);
        merged.into_iter().try_for_each(crate::disposal::remove_file)
    }

    /// Says how many markers it has written.
    fn write(&self, name: u64, markers: impl Iterator<Item = Marker>) -> io::Result<u64> {
        // It must not bring back an archive's folder that has vanished.
        fs::create_dir(&self.dir).or_else(|error| self.dir.is_dir().then_some(()).ok_or(error))?;
        let (path, mut rests) =
            (self.dir.join(name.to_string()), self.pacing.rests(COMPACTION_LEISURE));
        let (mut file, mut count) = (BufWriter::new(File::create(draft_of(&path))?), 0);
        for Marker { wallet, event, balance, check } in markers {
            file.write_all(
                [wallet.get(), event, balance.0, check].map(u64::to_le_bytes).as_flattened(),
            )?;
            count += 1;
            // These syncs only keep a large file from reaching the disk all at once, ahead of the log.
            if rests.take(RECORD_BYTES as usize)? {
                file.get_ref().sync_data()?;
            }
        }
        file.flush()?;
        fs::rename(draft_of(&path), path).map(|()| count)
    }

    fn path(&self, run: Run) -> PathBuf {
        self.dir.join(run.name.to_string())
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
