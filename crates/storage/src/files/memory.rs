//! A disk in memory that is as unkind as [`Files`] allows. All its chance comes from seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{ASIDE, File, Files, Reader, SECTOR_BYTES, Stamp};
use crate::background::Pace;

/// Tiny, so that short simulations cross many segments.
const SEGMENT_BYTES: RangeInclusive<u64> = 2 << 10..=16 << 10;

/// One server's disk, in memory. Clones are handles on the same disk. The default is empty.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
    /// The folder whose files this handle names. It is empty, or ends with a slash.
    prefix: String,
}

#[derive(Clone, Debug, Default)]
struct State {
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<String, u64>,
    synced_names: BTreeMap<String, u64>,
    /// Numbers inodes, and tells the time.
    clock: u64,
    /// How much of that time has passed in chores, which a real disk runs in the background.
    chore_clock: u64,
    /// How many syncs there have been, of files and of names.
    syncs: u64,
    full: bool,
    /// How many more changes and syncs succeed.
    steps_left: Option<u64>,
}

#[derive(Clone, Debug, Default)]
struct Inode {
    bytes: Vec<u8>,
    synced_len: usize,
    /// What each sector written since the last sync held then, by its offset.
    undo: BTreeMap<usize, Vec<u8>>,
    stamp: Stamp,
}

impl MemoryDisk {
    /// Lets `steps` more writes, syncs and changes of name succeed, and fails every later one until
    /// [`crash`](Self::crash) or [`heal`](Self::heal). With 1, an append writes and fails to sync.
    pub fn fail_after(&self, steps: u64) {
        self.state().steps_left = Some(steps);
    }

    /// Counts the writes, syncs and changes of name that a caller has had to wait for.
    #[cfg(test)]
    pub(crate) fn foreground_steps(&self) -> u64 {
        let state = self.state();
        state.clock - state.chore_clock
    }

    /// Leaves a file as `cp -p` does when it writes over one: the same inode, with an earlier time.
    #[cfg(test)]
    pub(crate) fn backdate(&self, name: &str) {
        let state = &mut *self.state();
        let inode = state.inodes.get_mut(&state.names[&self.path(name)]);
        inode.expect("it has a name").stamp.backdated = true;
    }

    /// Leaves every file as `chown -R` does.
    #[cfg(test)]
    pub(crate) fn change_owner(&self) {
        for Inode { stamp, .. } in self.state().inodes.values_mut() {
            *stamp = Stamp { changed_ns: stamp.changed_ns + 1, backdated: true, ..*stamp };
        }
    }

    /// Counts the syncs of files and of names.
    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    /// While it is full, no file can be created or grow.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// Stops failing, and loses nothing: what a killed process leaves behind.
    pub fn heal(&self) {
        self.state().steps_left = None;
    }

    /// Cuts the power: of what was not synced, all, none or any part is lost. Drop whatever was
    /// opened on the disk, and open it again.
    pub fn crash(&self, seed: u64) {
        let (state, rng) = (&mut *self.state(), &mut SmallRng::seed_from_u64(seed));
        let loss = *[0.0, 0.1, 0.5, 1.0].choose(rng).expect("there is a choice");
        let mut lose = || rng.random_bool(loss);
        let names: BTreeSet<_> =
            state.names.keys().chain(state.synced_names.keys()).cloned().collect();
        for name in names.into_iter().filter(|_| lose()) {
            match state.synced_names.get(&name) {
                Some(&inode) => state.names.insert(name, inode),
                None => state.names.remove(&name),
            };
        }
        state.settle_names(|_| true);
        state.inodes.values_mut().for_each(|inode| inode.crash(&mut lose));
        state.steps_left = None;
    }

    /// Flips one bit of one file, and names the file. There may be none.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let (state, rng) = (&mut *self.state(), &mut SmallRng::seed_from_u64(seed));
        let live = state.names.iter().filter(|(name, inode)| {
            let is_aside = name.split('/').any(|part| part == ASIDE);
            name.starts_with(&self.prefix) && !is_aside && !state.inodes[inode].bytes.is_empty()
        });
        let (name, inode) = *live.collect::<Vec<_>>().choose(rng)?;
        let bytes = &mut state.inodes.get_mut(inode)?.bytes;
        let at = rng.random_range(0..bytes.len() as u64) as usize;
        bytes[at] ^= 1 << rng.random_range(0..8);
        Some(name.clone())
    }

    /// Another disk with copies of this one's files, as `cp -a` would make.
    pub fn copy(&self) -> Self {
        let copy = Self::with(State { clock: self.state().clock, ..State::default() });
        copy.replace_with_copy_of(self);
        copy
    }

    /// Replaces all that is in this folder with copies of what is in `other`, as `rm` and `cp -a` would.
    pub fn replace_with_copy_of(&self, other: &Self) {
        let original = other.state().clone();
        let mut state = self.state();
        state.names.retain(|name, _| !name.starts_with(&self.prefix));
        for (name, inode) in &original.names {
            let Some(name) = name.strip_prefix(&other.prefix) else { continue };
            let (number, bytes) = (state.create(&self.path(name)), &original.inodes[inode].bytes);
            let inode = state.inodes.get_mut(&number).expect("it was just created");
            (inode.bytes, inode.synced_len) = (bytes.clone(), bytes.len());
            inode.stamp.backdated = true;
        }
        state.settle_names(|name| name.starts_with(&self.prefix));
    }

    /// Removes all that is in this folder.
    pub fn wipe(&self) {
        self.replace_with_copy_of(&Self::default());
    }

    /// Another disk that nothing can tell from this one as it is now: a perfect rollback.
    pub fn image(&self) -> Self {
        let state = State { steps_left: None, ..self.state().clone() };
        Self { prefix: self.prefix.clone(), ..Self::with(state) }
    }

    pub(crate) fn within(&self, name: &str) -> Self {
        let slash = if name.is_empty() { "" } else { "/" };
        Self { state: self.state.clone(), prefix: self.path(name) + slash }
    }

    fn with(state: State) -> Self {
        Self { state: Arc::new(Mutex::new(state)), prefix: String::new() }
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Takes one step that may fail.
    fn step(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.steps_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("a simulated failure"))?;
        }
        state.clock += 1;
        Ok(state)
    }
}

impl State {
    fn create(&mut self, name: &str) -> u64 {
        self.clock += 1;
        let (inode, now) = (self.clock, self.clock.into());
        let stamp = Stamp { inode, born_ns: now, changed_ns: now, backdated: false };
        self.inodes.insert(inode, Inode { stamp, ..Inode::default() });
        self.names.insert(name.into(), inode);
        inode
    }

    fn rename(&mut self, from: &str, to: String) -> io::Result<()> {
        let inode = self.names.remove(from).ok_or(ErrorKind::NotFound)?;
        self.names.insert(to, inode);
        Ok(())
    }

    fn settle_names(&mut self, is_chosen: impl Fn(&str) -> bool) {
        self.synced_names.retain(|name, _| !is_chosen(name));
        let chosen = self.names.iter().filter(|(name, _)| is_chosen(name));
        self.synced_names.extend(chosen.map(|(name, &inode)| (name.clone(), inode)));
        let named: BTreeSet<_> = self.names.values().chain(self.synced_names.values()).collect();
        self.inodes.retain(|number, _| named.contains(number));
    }
}

impl Inode {
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.bytes.resize(self.bytes.len().max(end), 0);
        for start in (offset - offset % SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
            let sector = &self.bytes[start..self.bytes.len().min(start + SECTOR_BYTES)];
            self.undo.entry(start).or_insert_with(|| sector.to_vec());
        }
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    fn crash(&mut self, lose: &mut impl FnMut() -> bool) {
        for (start, old) in self.undo.iter().filter(|_| lose()) {
            let sector = self.bytes[*start..].iter_mut().take(SECTOR_BYTES);
            sector.enumerate().for_each(|(at, byte)| *byte = old.get(at).copied().unwrap_or(0));
        }
        if lose() {
            self.bytes.truncate(self.synced_len);
        }
        self.sync();
    }

    fn sync(&mut self) {
        self.undo.clear();
        self.synced_len = self.bytes.len();
    }
}

impl Files for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let state = self.state();
        let within = state.names.keys().filter_map(|name| name.strip_prefix(&self.prefix));
        let names: BTreeSet<_> = within.filter_map(|name| name.split('/').next()).collect();
        Ok(names.into_iter().map(String::from).collect())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let state = self.state();
        Ok(state.names.get(&self.path(name)).map(|inode| state.inodes[inode].bytes.clone()))
    }

    fn reader(&self, name: &str) -> io::Result<Box<dyn Reader>> {
        let inode = *self.state().names.get(&self.path(name)).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn subfolder(&self, name: &str) -> io::Result<Arc<dyn Files>> {
        Ok(Arc::new(self.within(name)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let (mut state, name) = (self.step()?, &self.path(name));
        let inode = match state.names.get(name) {
            Some(&inode) => inode,
            None if state.full => return Err(ErrorKind::StorageFull.into()),
            None => state.create(name),
        };
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        let state = self.state();
        Ok(state.inodes[state.names.get(&self.path(name)).ok_or(ErrorKind::NotFound)?].stamp)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.step()?.rename(&self.path(from), self.path(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.step()?.names.remove(&self.path(name));
        Ok(())
    }

    fn unshared_length(&self, name: &str) -> Option<u64> {
        self.read(name).ok()?.map(|file| file.len() as u64)
    }

    fn set_aside(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.rename(name, &format!("{ASIDE}/{name}")))
    }

    fn copy_folder(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        let (from, to) = (self.within(from), self.within(to));
        self.step()?.names.retain(|name, _| !name.starts_with(&to.prefix));
        for name in names {
            let mut copy = Files::open(&to, name)?;
            copy.write_at(0, &from.read(name)?.ok_or(ErrorKind::NotFound)?)?;
            copy.sync()?;
        }
        to.sync_names()
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.step()?;
        state.syncs += 1;
        state.settle_names(|name| {
            let name = name.strip_prefix(&self.prefix);
            name.is_some_and(|name| !name.contains('/') || name.starts_with(ASIDE))
        });
        Ok(())
    }

    fn segment_bytes(&self) -> RangeInclusive<u64> {
        SEGMENT_BYTES
    }

    fn spawn(&self, chore: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        let start = self.state().clock;
        chore();
        let mut state = self.state();
        state.chore_clock += state.clock - start;
        Ok(())
    }

    fn rest(&self, _: Pace) {}
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
}

impl Reader for MemoryFile {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let state = self.disk.state();
        let file = &state.inodes.get(&self.inode).ok_or(ErrorKind::NotFound)?.bytes;
        let range = offset as usize..offset as usize + bytes.len();
        bytes.copy_from_slice(file.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

impl File for MemoryFile {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.disk.step()?;
        let inode = state.inodes.get_mut(&self.inode).ok_or(ErrorKind::NotFound)?;
        // As on a real disk, a write that runs out of room fills the sectors that the file has.
        let room = inode.bytes.len().next_multiple_of(SECTOR_BYTES).saturating_sub(offset as usize);
        let fits = if state.full { room.min(bytes.len()) } else { bytes.len() };
        if fits > 0 {
            inode.write(offset as usize, &bytes[..fits]);
            inode.stamp = Stamp { changed_ns: state.clock.into(), backdated: false, ..inode.stamp };
        }
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.disk.step()?;
        state.syncs += 1;
        state.inodes.get_mut(&self.inode).ok_or(ErrorKind::NotFound)?.sync();
        Ok(())
    }
}
