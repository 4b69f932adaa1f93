//! What a backup holds. It is written last, so a folder that has a manifest is whole.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tollgate_ledger::{FIRST_VERSION, Term, Version, Versions};

use crate::{
    Base,
    file::{PRIVATE, unwritable},
};

const NAME: &str = "manifest.json";
pub(crate) const DRAFT: &str = "manifest.draft";

/// The format of everything in the folder at the first version. Each later version has the next number.
const FIRST_FORMAT: u32 = 9;
const FORMAT: u32 = format_of(Versions::OURS.newest);
/// The earlier formats differ only in the pages of their books, which tell their own version.
const OLDEST_FORMAT: u32 = 6;

const fn format_of(version: Version) -> u32 {
    version - FIRST_VERSION + FIRST_FORMAT
}

/// What a backup holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The ID of the cluster that it was taken from.
    pub cluster: String,
    /// The number of its checkpoint.
    pub checkpoint: u64,
    /// When the last shard cut that, in Unix time.
    pub at_ms: u64,
    /// The highest version that any shard had accepted. Formats before 9 name none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// In the order of shards.
    pub shards: Vec<ShardManifest>,
    /// Why its books do not add up or do not fit its events, for a machine that has only some of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flaw: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Base>,
    /// Set if it was made from an object store. Its shards then need not be at one checkpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_store: Option<crate::StoreMoment>,
}

/// One shard's part of a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardManifest {
    /// The digest that the shard itself gave for its cut, in the version of its pages.
    pub digest: u64,
    /// How many events it has, with those that it inherits.
    pub events: u64,
    /// The last term that began before the cut.
    pub term: Term,
    /// The BLAKE3 hash of its file of books.
    pub books_hash: String,
    /// The BLAKE3 hash of its file of events.
    pub events_hash: String,
    /// Set if that file leaves some to another shard's. Formats before 12 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<crate::Shared>,
}

/// The file. The format is read first, since the rest may be of any shape.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: u32,
    id: String,
    backup: T,
    /// The manifests of the earlier backups that only lead to others. They are outside the ID, so that
    /// `288e0d4b` reads the file. Each is checked by its own ID, which the next in the chain names.
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    passed_over: Vec<T>,
    /// The folder that it was written to, by which a copy knows its original. `fc1cbfc0` neither writes nor reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    taken_in: Option<String>,
}

impl Manifest {
    /// The backup's name: a hash of the manifest, and so of every file.
    pub fn id(&self) -> String {
        let bytes = serde_json::to_vec(self).expect("a manifest can be encoded");
        blake3::hash(&bytes).to_hex()[..32].into()
    }

    pub(crate) fn read(dir: &Path) -> Result<Self> {
        Self::read_with(dir).map(|(manifest, _)| manifest)
    }

    /// Also gives the copies of earlier manifests that the file has.
    pub(crate) fn read_with(dir: &Path) -> Result<(Self, Vec<Self>)> {
        let path = dir.join(NAME);
        let bytes = fs::read(&path).with_context(|| {
            format!("{} is not a finished backup: cannot read its {NAME}", dir.display())
        })?;
        let damaged = || format!("{} is damaged; use another copy", path.display());
        let Envelope { format, id, backup, passed_over, .. } =
            serde_json::from_slice(&bytes).with_context(damaged)?;
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(&format),
            "the backup has format {format} and this program reads formats {OLDEST_FORMAT} to \
             {FORMAT}; run the version that wrote it"
        );
        let manifest = serde_json::from_value(backup).ok();
        let manifest =
            manifest.filter(|manifest: &Self| manifest.id() == id).with_context(damaged)?;
        Ok((manifest, serde_json::from_value(passed_over.into()).with_context(damaged)?))
    }

    /// Where the backup in `dir` was taken, if its file says so.
    pub(crate) fn taken_in(dir: &Path) -> Option<PathBuf> {
        let file: Envelope<IgnoredAny> =
            serde_json::from_slice(&fs::read(dir.join(NAME)).ok()?).ok()?;
        file.taken_in.map(PathBuf::from)
    }

    pub(crate) fn write(&self, dir: &Path, passed_over: Vec<&Self>) -> Result<()> {
        let text = serde_json::to_string_pretty(&Envelope {
            format: format_of(self.version.unwrap_or(FIRST_VERSION)),
            id: self.id(),
            backup: self,
            passed_over,
            taken_in: self
                .base
                .as_ref()
                .and_then(|_| Some(dir.canonicalize().ok()?.to_str()?.into())),
        })?;
        let (draft, path) = (dir.join(DRAFT), dir.join(NAME));
        let write = || {
            let mut file =
                File::options().write(true).create_new(true).mode(PRIVATE).open(&draft)?;
            writeln!(file, "{text}")?;
            file.sync_all()?;
            // The other files' names must be durable before this one is.
            File::open(dir)?.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(dir)?.sync_all()
        };
        write().with_context(|| unwritable(&path))
    }
}
