//! What leads to the stored history. Changing anything here changes the store's format.
//!
//! ```text
//! history/AFTER-RANDOM/            a volume, which has the events of a day at most
//!     events-000000.parquet        by number
//!     entries-000000.parquet       by wallet and number, with balances
//!     keys-000000.parquet          the numbers of the events about each ID
//!     index                        the first key and the hash of each row group
//! history/late/THROUGH-RANDOM      an index of the events beyond the volumes that concern old IDs
//! history/files.csv                the volumes that count, and how many files of entries each has
//! ```
//!
//! The books list a few [nodes](Node), and each piece has the hashes of those below it. So nothing is listed
//! or overwritten, and what a deposed leader has written is never read.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Books, Shelf, ShelfStep, Topic};

const FORMAT: u8 = 1;
/// So many nodes of one level become one of the next.
pub const FAN_OUT: usize = 16;
pub const INDEX: &str = "index";

/// What a table is sorted by. The second part is an event's number.
pub type Key = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// The first part of its keys is 0.
    Events,
    /// The first part is a wallet.
    Entries,
    /// The first part is a [topic's key](topic_key), or a shared chain of wallets that are not open.
    Keys,
}

impl Table {
    pub fn file(self, number: usize) -> String {
        let name = match self {
            Self::Events => "events",
            Self::Entries => "entries",
            Self::Keys => "keys",
        };
        format!("{name}-{number:06}.parquet")
    }
}

/// It begins with the ID's date, so a volume's range of keys rules out most IDs. Several topics may share one.
pub fn topic_key((id, leg): Topic) -> u64 {
    let hash = tollgate_ledger::with_encoding(&(id, leg), blake3::hash);
    let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
    match id.key.date_ms() {
        0 => 1 << 48 | hash >> 16,
        date_ms => date_ms << 16 | hash >> 48,
    }
}

/// The least key of any topic that is dated at this time or later.
pub fn first_topic_key(date_ms: u64) -> u64 {
    date_ms.saturating_mul(1 << 16)
}

/// The least and the greatest of some numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bounds(pub u64, pub u64);

impl Default for Bounds {
    fn default() -> Self {
        Self(u64::MAX, 0)
    }
}

impl Bounds {
    pub fn add(&mut self, number: u64) {
        self.join(Self(number, number));
    }

    pub fn join(&mut self, other: Self) {
        *self = Self(self.0.min(other.0), self.1.max(other.1));
    }

    /// Leaves out all that `other` does.
    pub fn narrow(&mut self, other: Self) {
        *self = Self(self.0.max(other.0), self.1.min(other.1));
    }

    pub fn has(self, number: u64) -> bool {
        (self.0..=self.1).contains(&number)
    }
}

/// Some bytes of an object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
    pub hash: [u8; 16],
}

impl Extent {
    pub fn of(offset: u64, bytes: &[u8]) -> Self {
        tollgate_storage::let_others_run();
        let hash = *blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes");
        Self { offset, length: bytes.len() as u64, hash }
    }

    /// Divides a whole object into extents. The last asks for one byte too many, which shows any that were added.
    pub fn cover(object: &[u8]) -> Vec<Self> {
        const BYTES: usize = 256 << 10;
        let pieces = (0..).step_by(BYTES).zip(object.chunks(BYTES));
        let mut all = Vec::from_iter(pieces.map(|(offset, bytes)| Self::of(offset, bytes)));
        all.last_mut().into_iter().for_each(|it| it.length += 1);
        all
    }

    /// Appends `value` to an index.
    pub fn append(index: &mut Vec<u8>, value: &impl Serialize) -> Self {
        let offset = index.len();
        tollgate_ledger::encode(value, index);
        Self::of(offset as u64, &index[offset..])
    }
}

/// A file of a table, whose extent in the index lists its row groups, and then [covers](Extent::cover) it.
/// Or else one of those groups, whose extent in its file is the column of records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub first: Key,
    pub rows: u32,
    pub times: Bounds,
    pub extent: Extent,
}

/// A volume, if its level is 0. Any other lists nodes of the level below.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub level: u8,
    /// The store that it was last written to or found in, and its folder there.
    pub url: String,
    pub folder: String,
    /// In its index: the files of each table, or its nodes.
    pub contents: Extent,
    pub after: u64,
    pub through: u64,
    pub times: Bounds,
    /// Those of transfers, and those of tallies.
    pub topic_keys: [Bounds; 2],
    /// How many files of entries other programs should read. That is none if they repeat an earlier volume's rows.
    pub entry_files: usize,
}

/// What the books keep of a shelf's contents.
#[derive(Clone, Debug, Default)]
pub struct Catalogue {
    /// Oldest first.
    pub nodes: Vec<Node>,
    /// The URLs of the stores that have been attached, or restored from. Any may be a copy of an earlier one.
    pub stores: Vec<String>,
    pub late: Option<SavedIndex>,
}

/// An [index of the late events](super::late) through one number, for the IDs that are dated before a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedIndex {
    pub through: u64,
    pub before_ms: u64,
    /// The store that it was written to, its name there, and all its bytes.
    pub url: String,
    pub name: String,
    pub extent: Extent,
}

impl Catalogue {
    /// `fc1cbfc0` reads only the nodes, and drops the rest.
    pub fn encode(&self) -> Box<[u8]> {
        let mut bytes = vec![FORMAT];
        tollgate_ledger::encode(&(&self.nodes, &self.stores, &self.late), &mut bytes);
        bytes.into()
    }

    pub fn decode(catalogue: &[u8]) -> Result<Self> {
        const MALFORMED: &str = "the catalogue of the history is malformed";
        let Some((&format, rest)) = catalogue.split_first() else { return Ok(Self::default()) };
        ensure!(format == FORMAT, "the history has format {format}; run the release that wrote it");
        let (nodes, rest) = postcard::take_from_bytes(rest).context(MALFORMED)?;
        let more = (!rest.is_empty()).then(|| postcard::from_bytes(rest).context(MALFORMED));
        let (stores, late) = more.transpose()?.unwrap_or_default();
        Ok(Self { nodes, stores, late })
    }

    /// The step that gives `shelf` this catalogue, and no more events.
    pub fn replacing(&self, &Shelf { through, until_ms, .. }: &Shelf) -> ShelfStep {
        ShelfStep::Extend { after: through, through, until_ms, catalogue: self.encode() }
    }
}

/// The closed shelves of `books`, and then the one that is in use.
pub fn shelves(books: &Books) -> impl Iterator<Item = &Shelf> {
    books.closed_shelves().iter().chain(books.shelf())
}

/// The URLs of all stores that `books` have had, each once.
pub fn known_stores(books: &Books) -> BTreeSet<String> {
    let catalogues = shelves(books).flat_map(|it| Catalogue::decode(&it.catalogue));
    catalogues.flat_map(|it| it.stores).collect()
}
