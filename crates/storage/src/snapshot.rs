//! The books at one position of the log, in an [extensible] file.
//!
//! Its base has a [`Header`], each page behind its length, and perhaps the [`seam`] of the archive that
//! the books were saved beside. Later snapshots add an [`Increment`] each, until the file is written anew.

use std::{borrow::Cow, io, mem, sync::Arc, time::Instant};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_ledger::{Binder, Books, Event, Horizon, PAGES, encode};
use tollgate_wire::{Cluster, Trouble};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ArchiveHandle, Error, Preparation,
    archive::SEALED_TABLES,
    background::Pace,
    error::{Result, damaged},
    extensible::{self, BLANK_HEAD, Contents, Extent},
    files::{Files, Stamp},
    fork::Kept,
    let_others_run,
    log::{GroupId, SharedLog},
    recovery::ARCHIVE,
    whole::{Draft, draft_name},
};

pub(crate) const SNAPSHOT: &str = "snapshot";
/// About eight million wallets.
const ENCODED_BYTES_MAX: usize = if cfg!(test) { 10 << 10 } else { 64 << 20 };
/// Increments may add this part to their base. So a start reads at most a quarter more than the books,
/// and five bytes are written for each byte of changes. See `journal/increments.md`.
const BASE_BYTES_PER_ADDED: u64 = 4;
/// Or they may add this much, which costs a start nothing.
const ADDED_BYTES_FREE: u64 = 32 << 10;

/// Books on their way into a snapshot.
///
/// While a frozen copy of the books lives, each wallet that changes is held twice, and is slower to find.
/// Encoding takes a tenth of the time that writing may, so the books are encoded first and let go.
pub struct Pages {
    last_event: u64,
    size_in_wallets: u64,
    horizon: Horizon,
    encoded: Vec<Vec<u8>>,
    /// Set if they were too large to encode all at once.
    rest: Option<Books>,
    /// Set if they hold only the wallets that have changed since the snapshot at this position.
    since: Option<Position>,
    /// Set if a doubling is expected.
    kept: Option<Books>,
}

impl Pages {
    fn of(books: Books) -> Self {
        let (mut encoded, mut bytes) = (Vec::with_capacity(PAGES), 0);
        while encoded.len() < PAGES && bytes < ENCODED_BYTES_MAX {
            let page = books.page(encoded.len());
            bytes += page.capacity();
            encoded.push(page);
            let_others_run();
        }
        Self::new(books, encoded, None)
    }

    fn new(books: Books, encoded: Vec<Vec<u8>>, since: Option<Position>) -> Self {
        let (last_event, horizon) = (books.last_event(), books.horizon().clone());
        let size_in_wallets = books.size_in_wallets();
        let rest = (encoded.len() < PAGES).then_some(books);
        Self { last_event, size_in_wallets, horizon, rest, encoded, since, kept: None }
    }

    pub fn is_increment(&self) -> bool {
        self.since.is_some()
    }

    /// For a snapshot whose predecessor began at `before`. Its rests must never make the disk look slow.
    fn pace(&self, before: Instant) -> Pace {
        Pace::since(before).within(Trouble::snapshot_time_max(self.size_in_wallets) / 2)
    }

    fn iter(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        let rest = (self.encoded.len()..PAGES).filter_map(|it| Some(self.rest.as_ref()?.page(it)));
        self.encoded.iter().map(Cow::from).chain(rest.map(Cow::from)).inspect(|_| let_others_run())
    }
}

/// A later snapshot. Its [changed pages](Books::changed_pages) follow, each behind its length.
#[derive(Serialize, Deserialize)]
struct Increment {
    position: Position,
    seam: Option<Seam>,
}

/// Whose books a snapshot holds, and when.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// A hash of the cluster's ID. A log cannot always tell another cluster's position from its own.
    cluster: u64,
    pub position: Position,
}

impl Header {
    pub fn new(cluster: &Cluster, position: Position) -> Self {
        Self { cluster: xxh3_64(cluster.id.as_bytes()), position }
    }
}

/// Saves snapshots. It takes its time, so give it a thread of its own.
pub struct Snapshots {
    files: Arc<dyn Files>,
    log: Arc<SharedLog>,
    group: GroupId,
    cluster: u64,
    begun_at: Instant,
    /// None unless the file can be added to.
    saved: Option<Saved>,
    pub(crate) archive: Option<ArchiveHandle>,
    pub(crate) preparation: Preparation,
}

/// The file as it was last read or written.
struct Saved {
    position: Position,
    extent: Extent,
    stamp: Stamp,
}

impl Snapshots {
    pub(crate) fn new(
        files: Arc<dyn Files>,
        log: Arc<SharedLog>,
        group: GroupId,
        (Header { cluster, position }, extent): (Header, Option<Extent>),
    ) -> io::Result<Self> {
        let stamp = files.stamp(SNAPSHOT)?;
        let saved = extent.map(|extent| Saved { position, extent, stamp });
        let (begun_at, preparation) = (Instant::now(), Preparation::default());
        Ok(Self { files, log, group, cluster, begun_at, saved, archive: None, preparation })
    }

    /// Makes the next save take no rests, for a snapshot that the replica is waiting for.
    pub fn stop_resting(&mut self) {
        self.begun_at = Instant::now();
    }

    /// Makes the archive durable through the last event of `books`, replaces the snapshot or adds to it,
    /// and drops what it makes needless of the log and the archive. An error loses nothing, and the save
    /// can be tried again unless the archive has failed.
    pub fn save(&mut self, position: Position, books: &Books) -> io::Result<()> {
        self.save_pages(position, &self.encode(books.clone()))
    }

    /// Encodes the changes to the books if the file can take them, and otherwise all of the books.
    pub fn encode(&self, books: Books) -> Pages {
        let kept = self.preparation.is_wanted().then(|| books.clone());
        let pages = match self.increment(&books) {
            Some((since, encoded)) => Pages::new(books, encoded, Some(since)),
            None => Pages::of(books),
        };
        Pages { kept, ..pages }
    }

    fn increment(&self, books: &Books) -> Option<(Position, Vec<Vec<u8>>)> {
        let &Saved { position, ref extent, stamp } = self.saved.as_ref()?;
        // The books' last snapshot may never have been saved, and somebody may have changed the file.
        let follows = books.changed_since() == Some(position.into())
            || planted::bug("increment-on-any-snapshot");
        if !follows || self.files.stamp(SNAPSHOT).ok()? != stamp || self.files.is_linked(SNAPSHOT) {
            return None;
        }
        let pages = Vec::from_iter(books.each_changed_page()?.inspect(|_| let_others_run()));
        let added = extent.added_bytes + pages.iter().map(|it| it.len() as u64).sum::<u64>();
        let added_max = (extent.base_bytes / BASE_BYTES_PER_ADDED).max(ADDED_BYTES_FREE);
        (added <= added_max).then_some((position, pages))
    }

    /// Saves the pages that were last [encoded](Self::encode), for a caller that has let go of the books.
    pub fn save_pages(&mut self, position: Position, pages: &Pages) -> io::Result<()> {
        if pages.kept.is_some() {
            self.stop_resting();
        }
        let pace = pages.pace(mem::replace(&mut self.begun_at, Instant::now()));
        let mut last_event = None;
        if let Some(archive) = &self.archive {
            archive.make_durable(pages.last_event)?;
            last_event = archive.event(pages.last_event)?;
        }
        let seam = last_event.as_ref().map(seam);
        if pages.is_increment() {
            self.add(Increment { position, seam }, pages, pace)?;
        } else {
            self.saved = None;
            let header = Header { cluster: self.cluster, position };
            // A draft that has filled the disk must not keep it full.
            let extent = write_pages(&*self.files, header, pages, seam, pace)
                .inspect_err(|_| _ = self.files.remove(&draft_name(SNAPSHOT)))?;
            self.saved = Some(Saved { position, extent, stamp: self.files.stamp(SNAPSHOT)? });
        }
        if let Some(archive) = &self.archive {
            archive.forget(&pages.horizon);
            archive.note_snapshot(pages.last_event);
        }
        if let Some(books) = &pages.kept {
            self.preparation.keep(self.group.node, (position, books.clone()), || self.stage());
        }
        self.log.note_snapshot(self.group, position.index);
        self.log.remove_dead_segments()
    }

    fn stage(&self) -> io::Result<()> {
        let ends = self.archive.iter().flat_map(ArchiveHandle::sealed_ends);
        let stage = |(tables, end)| self.files.stage(&format!("{ARCHIVE}/{tables}"), end);
        SEALED_TABLES.into_iter().zip(ends).try_for_each(stage)
    }

    fn add(&mut self, increment: Increment, pages: &Pages, pace: Pace) -> io::Result<()> {
        let saved = self.saved.as_mut().expect("the pages were encoded for this file");
        // An earlier try may have got this far.
        if pages.since == Some(saved.position) {
            let mut bytes = Vec::new();
            encode(&increment, &mut bytes);
            for page in pages.iter() {
                encode(&page.len(), &mut bytes);
                bytes.extend_from_slice(&page);
            }
            saved.extent.add(&*self.files, SNAPSHOT, &bytes, pace)?;
            saved.position = increment.position;
        }
        assert_eq!(saved.position, increment.position, "another snapshot came in between");
        saved.stamp = self.files.stamp(SNAPSHOT)?;
        Ok(())
    }
}

/// A hash of the books' last event, which tells their archive from that of another shard or history.
pub(crate) fn seam(last_event: &Event) -> Seam {
    xxh3_64(&postcard::to_stdvec(last_event).expect("events can be encoded")).to_le_bytes()
}

pub(crate) type Seam = [u8; 8];

pub(crate) fn write(
    files: &dyn Files,
    header: Header,
    books: &Books,
    seam: Option<Seam>,
    pace: Pace,
) -> io::Result<Extent> {
    write_pages(files, header, &Pages::of(books.clone()), seam, pace)
}

fn write_pages(
    files: &dyn Files,
    header: Header,
    pages: &Pages,
    seam: Option<Seam>,
    pace: Pace,
) -> io::Result<Extent> {
    let mut draft = Draft::new(files, SNAPSHOT)?.at(pace);
    draft.push(&BLANK_HEAD.concat())?;
    draft.push(&postcard::to_stdvec(&header).expect("numbers can be encoded"))?;
    for page in pages.iter() {
        draft.push(&postcard::to_stdvec(&page.len()).expect("numbers can be encoded"))?;
        draft.push(&page)?;
    }
    seam.iter().try_for_each(|seam| draft.push(seam))?;
    draft.push_checksum()?;
    let extent = Extent::new(draft.len());
    draft.publish().map(|()| extent)
}

/// The latest snapshot in a file.
pub(crate) struct Decoded {
    pub header: Header,
    pub books: Books,
    pub seam: Option<Seam>,
    pub extent: Option<Extent>,
}

pub(crate) fn decode(file: &[u8]) -> Result<Decoded> {
    decode_unless_kept(file, None)
}

/// Checks the file in any case, but gives the `kept` books if they are those of its latest snapshot.
pub(crate) fn decode_unless_kept(file: &[u8], kept: Option<Kept>) -> Result<Decoded> {
    let Some(contents) = extensible::read(file) else {
        return damaged("the snapshot fails its checksum");
    };
    decode_contents(contents, kept)
        .map_err(|why| Error::Undecodable(format!("the snapshot cannot be decoded ({why})")))
}

/// The index of a folder's snapshot, without decoding its books. It is 0 if that is missing or damaged.
pub(crate) fn index(files: &dyn Files) -> io::Result<u64> {
    let last = |Contents { base, mut added, .. }| {
        let (Header { mut position, .. }, ..) = take_pages(base).ok()?;
        while !added.is_empty() {
            (Increment { position, .. }, _, added) = take_pages(added).ok()?;
        }
        Some(position.index)
    };
    let file = files.read(SNAPSHOT)?.unwrap_or_default();
    Ok(extensible::read(&file).and_then(last).unwrap_or(0))
}

fn decode_contents(
    contents: Contents,
    kept: Option<Kept>,
) -> Result<Decoded, Box<dyn std::error::Error>> {
    let Contents { base, mut added, extent } = contents;
    let (mut header, pages, rest): (Header, _, _) = take_pages(base)?;
    let seam =
        (!rest.is_empty()).then(|| rest.try_into().or(Err("unknown bytes follow its pages")));
    let (mut seam, mut layers) = (seam.transpose()?, vec![pages]);
    while !added.is_empty() {
        let (increment, pages, rest): (Increment, _, _) = take_pages(added)?;
        (header.position, seam, added) = (increment.position, increment.seam, rest);
        layers.push(pages);
    }
    let front = layers.last().expect("there is a base")[0];
    if let Some((_, books)) = kept.filter(|it| it.0 == header.position && it.1.page(0) == front) {
        return Ok(Decoded { header, books, seam, extent });
    }
    let mut binder = Binder::default();
    for number in 0..PAGES {
        binder.add_changed(layers[0][number], layers[1..].iter().map(|pages| pages[number]))?;
    }
    Ok(Decoded { header, books: binder.finish()?, seam, extent })
}

type PagesAndRest<'a, T> = (T, Vec<&'a [u8]>, &'a [u8]);

/// A value, and the pages that follow it.
fn take_pages<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<PagesAndRest<'a, T>> {
    let (value, mut rest) = postcard::take_from_bytes(bytes)?;
    let mut pages = vec![&[][..]; PAGES];
    for page in &mut pages {
        (*page, rest) = postcard::take_from_bytes(rest)?;
    }
    Ok((value, pages, rest))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tollgate_ledger::{MemoryArchive, Op, WalletId};

    use super::*;

    /// Bug 560.
    #[test]
    fn a_snapshot_stops_resting_long_before_it_would_count_as_slow() {
        let now = Instant::now();
        let pace = Pages::of(Books::new(0, 1)).pace(now - Duration::from_secs(65));
        let rests = |time| !pace.rest_at(now + time).is_zero();
        assert!(rests(Duration::ZERO) && !rests(Trouble::snapshot_time_max(0) * 3 / 4));
    }

    #[test]
    fn books_are_let_go_unless_they_are_too_large_and_give_the_same_pages_either_way() {
        for (wallets, is_kept) in [(3, false), (3_000, true)] {
            let (mut books, ids) = (Books::new(0, 1), (1..=wallets).filter_map(WalletId::new));
            books.apply(&Op::Open(ids.collect()), 0, &mut MemoryArchive::default()).unwrap();
            let pages = Pages::of(books.clone());
            assert_eq!(pages.rest.is_some(), is_kept);
            assert!(pages.iter().eq((0..PAGES).map(|number| books.page(number))));
        }
    }
}
