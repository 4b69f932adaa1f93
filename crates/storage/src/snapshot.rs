//! The books at one position of the log: a [`Header`], each page behind its length, a checksum.
//!
//! Before the checksum there may be the [`seam`] of the archive that the books were saved beside.

use std::{borrow::Cow, io, mem, sync::Arc, time::Instant};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_ledger::{Binder, Books, Event, Horizon, PAGES};
use tollgate_wire::Cluster;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ArchiveHandle, Error,
    background::Pace,
    error::{Result, damaged},
    files::Files,
    log::{GroupId, SharedLog},
    whole::{Draft, verified},
};

pub(crate) const SNAPSHOT: &str = "snapshot";
/// About six million wallets.
const ENCODED_BYTES_MAX: usize = if cfg!(test) { 10 << 10 } else { 64 << 20 };

/// Books on their way into a snapshot.
///
/// While a frozen copy of the books lives, each wallet that changes is held twice, and is slower to find.
/// Encoding takes a tenth of the time that writing may, so the books are encoded first and let go.
pub struct Pages {
    last_event: u64,
    horizon: Horizon,
    encoded: Vec<Vec<u8>>,
    /// Set if they were too large to encode all at once.
    rest: Option<Books>,
}

impl Pages {
    pub fn of(books: Books) -> Self {
        let (mut encoded, mut bytes) = (Vec::with_capacity(PAGES), 0);
        while encoded.len() < PAGES && bytes < ENCODED_BYTES_MAX {
            let page = books.page(encoded.len());
            bytes += page.capacity();
            encoded.push(page);
        }
        let (last_event, horizon) = (books.last_event(), books.horizon().clone());
        Self { last_event, horizon, rest: (encoded.len() < PAGES).then_some(books), encoded }
    }

    fn iter(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        let rest = (self.encoded.len()..PAGES).filter_map(|it| Some(self.rest.as_ref()?.page(it)));
        self.encoded.iter().map(Cow::from).chain(rest.map(Cow::from))
    }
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
    pub(crate) archive: Option<ArchiveHandle>,
}

impl Snapshots {
    pub(crate) fn new(
        files: Arc<dyn Files>,
        log: Arc<SharedLog>,
        group: GroupId,
        opened: Header,
    ) -> Self {
        Self { files, log, group, cluster: opened.cluster, begun_at: Instant::now(), archive: None }
    }

    /// Makes the next save take no rests, for a snapshot that the replica is waiting for.
    pub fn stop_resting(&mut self) {
        self.begun_at = Instant::now();
    }

    /// Makes the archive durable through the last event of `books`, replaces the snapshot, and
    /// drops what it makes needless of the log and the archive. An error loses nothing, and the save
    /// can be tried again unless the archive has failed.
    pub fn save(&mut self, position: Position, books: &Books) -> io::Result<()> {
        self.save_pages(position, &Pages::of(books.clone()))
    }

    /// The same for a caller that can let go of the books.
    pub fn save_pages(&mut self, position: Position, pages: &Pages) -> io::Result<()> {
        let pace = Pace::since(mem::replace(&mut self.begun_at, Instant::now()));
        let mut last_event = None;
        if let Some(archive) = &self.archive {
            archive.make_durable(pages.last_event)?;
            last_event = archive.event(pages.last_event)?;
        }
        let header = Header { cluster: self.cluster, position };
        write_pages(&*self.files, header, pages, last_event.as_ref().map(seam), pace)?;
        self.archive.iter().for_each(|archive| archive.forget(&pages.horizon));
        self.log.note_snapshot(self.group, position.index);
        self.log.remove_dead_segments()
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
) -> io::Result<()> {
    write_pages(files, header, &Pages::of(books.clone()), seam, pace)
}

fn write_pages(
    files: &dyn Files,
    header: Header,
    pages: &Pages,
    seam: Option<Seam>,
    pace: Pace,
) -> io::Result<()> {
    let mut draft = Draft::new(files, SNAPSHOT)?.at(pace);
    draft.push(&postcard::to_stdvec(&header).expect("numbers can be encoded"))?;
    for page in pages.iter() {
        draft.push(&postcard::to_stdvec(&page.len()).expect("numbers can be encoded"))?;
        draft.push(&page)?;
    }
    seam.iter().try_for_each(|seam| draft.push(seam))?;
    draft.push_checksum()?;
    draft.publish()
}

pub(crate) fn decode(file: &[u8]) -> Result<(Header, Books, Option<Seam>)> {
    let Some(body) = verified(file) else { return damaged("the snapshot fails its checksum") };
    decode_body(body)
        .map_err(|why| Error::Undecodable(format!("the snapshot cannot be decoded ({why})")))
}

fn decode_body(body: &[u8]) -> Result<(Header, Books, Option<Seam>), Box<dyn std::error::Error>> {
    let (header, mut rest) = postcard::take_from_bytes(body)?;
    let mut binder = Binder::default();
    for _ in 0..PAGES {
        let page: &[u8];
        (page, rest) = postcard::take_from_bytes(rest)?;
        binder.add(page)?;
    }
    let seam =
        (!rest.is_empty()).then(|| rest.try_into().or(Err("unknown bytes follow its pages")));
    Ok((header, binder.finish()?, seam.transpose()?))
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{MemoryArchive, Op, WalletId};

    use super::*;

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
