//! A [whole](crate::whole) file to which more can be added, also wholly or not at all.
//!
//! Such a file has a head, a base that ends with a checksum, and the additions. The head says where
//! those end, and has their checksum. It lies within one sector, and writing it commits an addition
//! that has been synced. So bytes beyond the end are what a crash has left, and any flaw before it is damage.
//!
//! A file is published with a [blank head](BLANK_HEAD), which is what the base's checksum covers.

use std::io;

use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    background::Pace,
    files::{File, Files, WRITE_CHUNK_BYTES},
    whole::verified,
};

/// No varint is this long, so no file of an earlier format begins so.
const MAGIC: [u8; 10] = [0xff; 10];
type Head = [[u8; 8]; 3];
pub(crate) const BLANK_HEAD: [&[u8]; 2] = [&MAGIC, &[0; size_of::<Head>()]];

/// Where a file's parts end.
#[derive(Clone)]
pub(crate) struct Extent {
    pub base_bytes: u64,
    pub added_bytes: u64,
    added: Xxh3Default,
    /// Whether the disk is known to have the head that says so.
    is_synced: bool,
}

pub(crate) struct Contents<'a> {
    /// Without the head and the checksum.
    pub base: &'a [u8],
    pub added: &'a [u8],
    /// None for a file of an earlier format, which has no head.
    pub extent: Option<Extent>,
}

/// The parts of a file, unless it is damaged.
pub(crate) fn read(file: &[u8]) -> Option<Contents<'_>> {
    read_with_head(file)
        .or_else(|| Some(Contents { base: verified(file)?, added: &[], extent: None }))
}

fn read_with_head(file: &[u8]) -> Option<Contents<'_>> {
    let head: &Head = file.strip_prefix(&MAGIC)?.as_chunks().0.first_chunk()?;
    let is_blank = *head == Head::default();
    let [base_bytes, added_bytes, _] = head.map(|word| u64::from_le_bytes(word) as usize);
    let (base, rest) = file.split_at_checked(if is_blank { file.len() } else { base_bytes })?;
    let added = rest.get(..added_bytes)?;
    let extent = Extent::new(base.len() as u64).with(added);
    let (base, checksum) = base.get(MAGIC.len() + size_of::<Head>()..)?.split_last_chunk()?;
    let mut hash = Xxh3Default::new();
    BLANK_HEAD.iter().chain([&base]).for_each(|part| hash.update(part));
    let is_sound = hash.digest().to_le_bytes() == *checksum && (is_blank || extent.head() == *head);
    is_sound.then_some(Contents { base, added, extent: Some(extent) })
}

impl Extent {
    /// That of a file which has just been published.
    pub fn new(base_bytes: u64) -> Self {
        Self { base_bytes, added_bytes: 0, added: Xxh3Default::new(), is_synced: false }
    }

    /// Adds to the file, durably. After an error the file may have the addition or not, and the next
    /// one takes its place.
    pub fn add(
        &mut self,
        files: &dyn Files,
        name: &str,
        bytes: &[u8],
        pace: Pace,
    ) -> io::Result<()> {
        let (mut file, next) = (files.open(name)?, self.clone().with(bytes));
        // A blank head, or one that a failure has left, would take in the bytes that are about to change.
        if !std::mem::take(&mut self.is_synced) {
            self.write_head(&mut *file)?;
        }
        let offsets = (self.base_bytes + self.added_bytes..).step_by(WRITE_CHUNK_BYTES);
        for (write_chunk, offset) in bytes.chunks(WRITE_CHUNK_BYTES).zip(offsets) {
            file.write_at(offset, write_chunk)?;
            file.sync()?;
            files.rest(pace);
        }
        next.write_head(&mut *file)?;
        *self = Self { is_synced: true, ..next };
        Ok(())
    }

    fn with(mut self, bytes: &[u8]) -> Self {
        self.added.update(bytes);
        self.added_bytes += bytes.len() as u64;
        self
    }

    fn head(&self) -> Head {
        [self.base_bytes, self.added_bytes, self.added.digest()].map(u64::to_le_bytes)
    }

    fn write_head(&self, file: &mut dyn File) -> io::Result<()> {
        file.write_at(MAGIC.len() as u64, self.head().as_flattened())?;
        file.sync()
    }
}
