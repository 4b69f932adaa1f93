//! A [`Tree`] on `lsm-tree`, the engine inside fjall.
//!
//! The archive has its own write buffer, needs no journal and runs compaction on its own thread,
//! and that is all that fjall would add. Readers keep their own list of the tables, because the
//! engine holds the lock on its list across several syncs whenever that changes.
//!
//! Compaction is leveled, which hardly rewrites keys that rise with time. Undated keys it would
//! rewrite a dozen times, so an index that holds any is compacted in tiers, if it can afford the
//! filter that spares it most lookups. The runs of a level are then merged into one, which joins
//! the runs two levels down. The engine takes no strategy of ours, and can only merge a level with
//! all of another. So each odd level is kept empty to receive a merge, and the result is then moved
//! on. Newer entries always stay above older ones.
//!
//! Making a tree takes seven syncs, so that waits for its first entries.

use std::{
    array, fs,
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use lsm_tree::{
    AbstractTree, AnyTree, Config, DescriptorTable, Guard, SeqNo, SequenceNumberCounter, Table,
    compaction::{Leveled, MoveDown, PullDown},
    config::{BloomConstructionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy},
    table::filter::standard_bloom,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    gulps::Tables,
    key, manifest,
    pool::Pool,
    published::Published,
    tree::{Sink, Tree, Usage},
};
use crate::{
    Error,
    error::{Result, damaged},
};

/// Small, since a merge of keys that rise with time also rewrites the table before them.
pub(super) const TABLE_BYTES: u64 = 4 << 20;
/// A lookup may have to ask every run.
const RUNS_MAX: usize = 24;
/// With this many, compaction is falling behind, and takes no more rests.
const RUNS_PRESSED: usize = 16;
/// A tier below the first is merged when it has this many runs.
const TIER_RUNS: usize = if cfg!(test) { 3 } else { 16 };
/// With this many in one tier, its merges have fallen so far behind that ingesting must wait.
const TIER_RUNS_MAX: usize = 64;
const LAST_LEVEL: u8 = 6;
/// Nothing is ever read as of an earlier time.
const NOW: SeqNo = SeqNo::MAX;

/// What the two trees of an archive have in common.
#[derive(Clone)]
pub(super) struct Resources {
    pub pool: Arc<Pool>,
    pub open_files: Arc<DescriptorTable>,
    pub is_stopped: Arc<AtomicBool>,
}

pub(super) struct Lsm {
    dir: PathBuf,
    filter: FilterPolicyEntry,
    open_files: Arc<DescriptorTable>,
    /// Unset while it is not on disk.
    tree: OnceLock<AnyTree>,
    /// Whether the names of the folders that lead to it are known to be durable.
    is_named: AtomicBool,
    tables: Tables,
    /// Whether undated keys make it change to tiers.
    suits_tiers: bool,
    strategy: Arc<Leveled>,
    /// The runs of the first level that start a compaction.
    merged_at_once: u8,
    /// Held for a long merge. Whatever would wait for that or disturb it is put off instead.
    merging: Mutex<()>,
    shape: Mutex<Shape>,
    /// Runs of tables that do not overlap, newest first.
    runs: Published<Vec<Vec<Table>>>,
    /// Keeps an older list from replacing a newer one.
    publishing: Mutex<()>,
}

/// What decides how a tree is compacted.
#[derive(Clone, Copy, Default)]
struct Shape {
    /// How many runs each level has.
    runs: [usize; LAST_LEVEL as usize + 1],
    is_tiered: bool,
}

impl Shape {
    /// Leveled compaction takes each lower level for one run, so tiers may outlast the wish for them.
    fn new(runs: [usize; LAST_LEVEL as usize + 1], wants_tiers: bool) -> Self {
        Self { runs, is_tiered: wants_tiers || runs[1..].iter().any(|&count| count > 1) }
    }

    /// The runs that [`Tree::tidy`] must keep few.
    fn runs_to_tidy(&self) -> usize {
        if self.is_tiered { self.runs[0] } else { self.runs.iter().sum() }
    }

    fn full_tier(&self) -> Option<u8> {
        [4, 2].into_iter().find(|&level| self.runs[usize::from(level)] >= TIER_RUNS)
    }
}

impl Lsm {
    pub fn open(dir: &Path, usage: Usage, resources: Resources) -> Result<Self> {
        manifest::check(dir)?;
        let (filter, merged_at_once) = match usage {
            Usage::Events => (FilterPolicyEntry::None, 2),
            Usage::Index => {
                let filter = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(10.0));
                // Replicas that share a machine must not all compact in the same seconds.
                (filter, 6 + (RandomState::new().hash_one(dir) % 5) as u8)
            }
        };
        let Resources { pool, open_files, is_stopped } = resources;
        let suits_tiers = usage == Usage::Index && pool.share().suits_tiers();
        let (next_id, is_pressed) = Default::default();
        let tables = Tables { dir: dir.join("tables"), next_id, pool, is_stopped, is_pressed };
        let strategy = Leveled::default()
            .with_l0_threshold(merged_at_once)
            .with_table_target_size(TABLE_BYTES);
        let (tree, is_named, runs, publishing, merging, shape) = Default::default();
        let (dir, strategy) = (dir.to_owned(), Arc::new(strategy));
        let lsm = Self {
            dir,
            filter,
            open_files,
            tree,
            is_named,
            tables,
            suits_tiers,
            strategy,
            merged_at_once,
            merging,
            shape,
            runs,
            publishing,
        };
        if lsm.dir.join(manifest::CURRENT).try_exists()? {
            lsm.publish(lsm.engine()?);
        }
        Ok(lsm)
    }

    /// The engine's tree, which is opened or made by the first call.
    fn engine(&self) -> Result<&AnyTree> {
        if let Some(tree) = self.tree.get() {
            return Ok(tree);
        }
        let clock = SequenceNumberCounter::default();
        // Whole filters and block indexes would either grow in memory or be read again for each key.
        let tree = Config::new(&self.dir, clock.clone(), SequenceNumberCounter::default())
            .use_cache(self.tables.pool.cache.clone())
            .use_descriptor_table(Some(self.open_files.clone()))
            .filter_policy(FilterPolicy::all(self.filter))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(self.tables.clone())))
            .open()?;
        let AnyTree::Standard(standard) = &tree else { unreachable!("no values are kept apart") };
        self.tables.next_id.get_or_init(|| standard.table_id_counter.clone());
        clock.set(tree.get_highest_persisted_seqno().map_or(1, |highest| highest + 1));
        Ok(self.tree.get_or_init(|| tree))
    }

    /// Syncs the archive's folder and the one above it, before the first table since opening. A
    /// process that was killed may have made the tree and not got this far.
    fn sync_names(&self) -> io::Result<()> {
        if !self.is_named.swap(true, Relaxed) {
            for dir in std::path::absolute(&self.dir)?.ancestors().skip(1).take(2) {
                fs::File::open(dir)?.sync_all()?;
            }
        }
        Ok(())
    }

    fn publish(&self, tree: &AnyTree) {
        let _turn = self.publishing.lock().expect("no holder panics");
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec());
        let runs: Vec<_> = runs.collect();
        let counts = array::from_fn(|level| version.level(level).map_or(0, |it| it.run_count()));
        let wants_tiers = self.suits_tiers && runs.iter().any(|run| has_undated(&run[0]));
        let shape = Shape::new(counts, wants_tiers);
        *self.shape.lock().expect("no holder panics") = shape;
        self.tables.is_pressed.store(shape.runs_to_tidy() >= RUNS_PRESSED, Relaxed);
        self.runs.replace(runs);
    }

    fn shape(&self) -> Shape {
        *self.shape.lock().expect("no holder panics")
    }

    /// Merges the runs of an even `level` into one run of the next tier.
    fn merge_tier(&self, tree: &AnyTree, level: u8) -> Result<()> {
        let (between, next) = (level + 1, level + 2);
        tree.compact(Arc::new(PullDown(level, between)), NOW)?;
        let version = tree.current_version();
        let runs = |level: u8| version.level(level.into()).map_or(0, |it| it.run_count());
        // A move takes a level for one run. If its tables overlapped, keys would be lost.
        assert!(runs(between) <= 1, "a merge leaves one run");
        let is_last_full = next == LAST_LEVEL && runs(next) >= TIER_RUNS;
        drop(version);
        if is_last_full {
            tree.compact(Arc::new(PullDown(between, next)), NOW)?;
        } else {
            tree.compact(Arc::new(MoveDown(between, next)), NOW)?;
        }
        self.publish(tree);
        Ok(())
    }

    fn undated_tables(&self) -> Vec<Table> {
        self.runs.get().iter().flatten().filter(|table| has_undated(table)).cloned().collect()
    }
}

impl Tree for Lsm {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let hash = standard_bloom::Builder::get_hash(key);
        for run in self.runs.get().iter() {
            let after = run.partition_point(|table| &**table.metadata.key_range.max() < key);
            if let Some(table) = run.get(after)
                && &**table.metadata.key_range.min() <= key
                && let Some(found) = table.get(key, NOW, hash)?
            {
                return Ok(Some(found.value.to_vec()));
            }
        }
        Ok(None)
    }

    fn last_key(&self, prefix: &[u8]) -> Result<Option<Vec<u8>>> {
        let last = self.tree.get().and_then(|tree| tree.prefix(prefix, NOW, None).next_back());
        Ok(last.map(Guard::key).transpose()?.map(|key| key.to_vec()))
    }

    fn ingest(&self, fill: &mut dyn FnMut(Sink) -> Result<()>) -> Result<()> {
        let tree = self.engine()?;
        self.sync_names().map_err(classify)?;
        let mut ingestion = tree.ingestion()?;
        let mut gulps = self.tables.gulps(1);
        fill(&mut |key, value| {
            gulps.take(key.len() + value.len())?;
            Ok(ingestion.write(key, value)?)
        })?;
        ingestion.finish()?;
        self.publish(tree);
        Ok(())
    }

    fn tidy(&self) -> Result<bool> {
        let Some(tree) = self.tree.get() else { return Ok(false) };
        // In this order, because a long merge changes the shape.
        let (turn, shape) = (self.merging.try_lock().ok(), self.shape());
        if shape.is_tiered {
            drop(turn);
            let is_due = shape.runs[0] >= usize::from(self.merged_at_once) + TIER_RUNS / 4;
            return if is_due { self.merge_tier(tree, 0).map(|()| true) } else { Ok(false) };
        }
        let Some(_turn) = turn else { return Ok(false) };
        let before = tree.current_version().id();
        tree.compact(self.strategy.clone(), NOW)?;
        let changed = tree.current_version().id() != before;
        if changed {
            self.publish(tree);
        }
        Ok(changed)
    }

    fn has_full_tier(&self) -> bool {
        self.shape().full_tier().is_some()
    }

    fn merge_tiers(&self) -> Result<()> {
        let _turn = self.merging.lock().expect("no job follows one that panics");
        self.shape().full_tier().map_or(Ok(()), |level| self.merge_tier(self.engine()?, level))
    }

    fn undated_keys_max(&self) -> usize {
        self.undated_tables().iter().map(|table| table.metadata.item_count as usize).sum()
    }

    fn scan_undated(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        // A table's file stays for as long as it is held here, even if compaction replaces it.
        for table in self.undated_tables() {
            for entry in table.scan()? {
                let key = entry?.key.user_key;
                if !key::is_undated(&key) {
                    break;
                }
                visit(&key)?;
            }
        }
        Ok(())
    }

    fn drop_below(&self, key: &[u8]) -> Result<()> {
        let is_below = |table: &Table| &**table.metadata.key_range.max() < key;
        let has_any = self.runs.get().iter().flatten().any(is_below);
        if has_any && let Ok(_turn) = self.merging.try_lock() {
            // The engine unlinks them with its next compaction.
            let tree = self.engine()?;
            tree.drop_range(..key)?;
            self.publish(tree);
        }
        Ok(())
    }

    fn close_files(&self) {
        let Some(AnyTree::Standard(tree)) = self.tree.get() else { return };
        for table in self.runs.get().iter().flatten() {
            self.open_files.remove_for_table(&(tree.id, table.id()).into());
        }
    }

    fn is_cluttered(&self) -> bool {
        let shape = self.shape();
        shape.runs_to_tidy() >= RUNS_MAX || shape.runs.iter().any(|&runs| runs >= TIER_RUNS_MAX)
    }

    fn verify(&self, below: u64) -> Result<Option<(u64, u64)>> {
        let older = |table: &&Table| table.id() < below;
        let table =
            self.runs.get().iter().flatten().filter(older).max_by_key(|it| it.id()).cloned();
        let Some(table) = table else { return Ok(None) };
        let (checksum, bytes) = hash_file(&table.path).map_err(classify)?;
        if checksum != table.checksum().into_u128() {
            return damaged(format!("{} fails its checksum", table.path.display()));
        }
        Ok(Some((table.id(), bytes)))
    }
}

fn has_undated(table: &Table) -> bool {
    key::is_undated(table.metadata.key_range.min())
}

fn hash_file(path: &Path) -> io::Result<(u128, u64)> {
    let (mut file, mut hash) = (fs::File::open(path)?, Xxh3Default::new());
    let (mut buffer, mut bytes) = (vec![0; 128 << 10], 0);
    while let read @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..read]);
        bytes += read as u64;
    }
    Ok((hash.digest128(), bytes))
}

/// A file that is absent, short or senseless is damage. A disk that is full or failing is not.
pub(super) fn classify(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound
        | ErrorKind::UnexpectedEof
        | ErrorKind::InvalidData
        | ErrorKind::InvalidInput => Error::Damaged(format!("the archive is unreadable ({error})")),
        _ => Error::Io(error),
    }
}

impl From<lsm_tree::Error> for Error {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => classify(error),
            other => Self::Damaged(format!("the archive is unreadable ({other:?})")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_is_leveled_only_while_each_lower_level_has_one_run_at_most() {
        assert!(!Shape::new([9, 1, 1, 0, 1, 1, 1], false).is_tiered);
        assert!(Shape::new([0, 0, 2, 0, 0, 0, 0], false).is_tiered);
        assert!(Shape::new([0, 0, 0, 0, 0, 0, 2], false).is_tiered);
    }
}
