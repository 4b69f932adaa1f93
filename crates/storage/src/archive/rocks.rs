//! A [`Tree`] on RocksDB, with the same caches, filters and table sizes as the one on `lsm-tree`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, ErrorKind,
    IngestExternalFileOptions, Options, ReadOptions, SstFileWriter,
};

use super::tree::{Sink, Tree, Usage};
use crate::{Error, error::Result};

const INDEX_CACHE_BYTES: usize = 16 << 20;
const EVENTS_CACHE_BYTES: usize = 2 << 20;
/// No limit, since RocksDB forgets a table whole when it closes it.
const OPEN_FILES_MAX: i32 = -1;
const TABLE_BYTES: u64 = 16 << 20;
const RUNS_MAX: u64 = 24;
const COMPACTION_POLL: Duration = Duration::from_millis(10);

pub(super) struct Rocks {
    db: DB,
    options: Options,
    draft: PathBuf,
}

impl Rocks {
    pub fn open(dir: &Path, usage: Usage) -> Result<Self> {
        let (cache_bytes, merged_at_once) = match usage {
            Usage::Events => (EVENTS_CACHE_BYTES, 2),
            Usage::Index => (INDEX_CACHE_BYTES, 8),
        };
        let mut tables = BlockBasedOptions::default();
        tables.set_block_cache(&Cache::new_lru_cache(cache_bytes));
        tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        tables.set_cache_index_and_filter_blocks(true);
        tables.set_pin_top_level_index_and_filter(true);
        if usage == Usage::Index {
            tables.set_bloom_filter(10.0, false);
            tables.set_partition_filters(true);
            tables.set_pin_l0_filter_and_index_blocks_in_cache(true);
        }
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&tables);
        options.set_compression_type(DBCompressionType::None);
        options.set_max_open_files(OPEN_FILES_MAX);
        options.set_target_file_size_base(TABLE_BYTES);
        options.set_max_bytes_for_level_base(TABLE_BYTES * merged_at_once);
        options.set_level_zero_file_num_compaction_trigger(merged_at_once as i32);
        fs::create_dir_all(dir)?;
        Ok(Self { db: DB::open(&options, dir)?, options, draft: dir.join("draft") })
    }
}

impl Tree for Rocks {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.db.get(key)?)
    }

    fn last_key(&self, prefix: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut cursor = self.db.raw_iterator();
        cursor.seek_for_prev([prefix, &[0xff; 128]].concat());
        cursor.status()?;
        Ok(cursor.key().filter(|key| key.starts_with(prefix)).map(<[u8]>::to_vec))
    }

    fn ingest(&self, fill: &mut dyn FnMut(Sink) -> Result<()>) -> Result<()> {
        let mut writer = SstFileWriter::create(&self.options);
        // A crash can leave the draft linked to a live table, which must not be overwritten.
        if self.draft.try_exists()? {
            fs::remove_file(&self.draft)?;
        }
        writer.open(&self.draft)?;
        fill(&mut |key, value| Ok(writer.put(key, value)?))?;
        writer.finish()?;
        // The writer drops its file from the page cache, and the bindings cannot tell it not to.
        fs::read(&self.draft)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.db.ingest_external_file_opts(&options, vec![&self.draft])?)
    }

    /// RocksDB compacts on threads of its own, so this only watches.
    fn tidy(&self) -> Result<bool> {
        let cluttered = self.is_cluttered();
        if cluttered {
            thread::sleep(COMPACTION_POLL);
        }
        Ok(cluttered)
    }

    fn is_cluttered(&self) -> bool {
        let runs = self.db.property_int_value("rocksdb.num-files-at-level0");
        runs.is_ok_and(|runs| runs >= Some(RUNS_MAX))
    }

    /// The bindings cannot verify one file, so this reads its range of keys.
    fn verify(&self, below: u64) -> Result<Option<(u64, u64)>> {
        let number = |name: &str| name.trim_matches(|it: char| !it.is_ascii_digit()).parse().ok();
        let files = self.db.live_files()?.into_iter();
        let older = files.filter_map(|it| Some((number(&it.name).filter(|&n| n < below)?, it)));
        let Some((number, file)) = older.max_by_key(|(number, _)| *number) else { return Ok(None) };
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let mut cursor = self.db.raw_iterator_opt(options);
        cursor.seek(file.start_key.unwrap_or_default());
        for _ in 0..file.num_entries {
            if cursor.valid() {
                cursor.next();
            }
        }
        cursor.status()?;
        Ok(Some((number, file.size as u64)))
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Corruption => Self::Damaged(error.into_string()),
            _ => Self::Io(io::Error::other(error)),
        }
    }
}
