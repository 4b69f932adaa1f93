//! Has the engine's tables reach the disk a gulp at a time.
//!
//! The engine syncs a table once, when all of it is written. But every entry passes through our
//! hands on its way, in an ingestion and, as a filter that drops nothing, in a compaction. After
//! each gulp of entries we sync whichever new tables have grown, by their paths, and rest.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    thread,
    time::Instant,
};

use lsm_tree::{
    SequenceNumberCounter, TableId,
    compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context},
};

use crate::{background::Pace, files::GULP_BYTES};

/// The pace of all the archive's writing, which follows how quickly batches fill.
#[derive(Clone)]
pub(super) struct Tempo(Arc<Mutex<(Instant, Pace)>>);

impl Tempo {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Instant::now(), Pace::default()))))
    }

    /// A batch has filled, and now this many wait for the disk.
    pub fn note_full(&self, unwritten: usize) {
        let (filled_at, pace) = &mut *self.lock();
        *pace = if unwritten > 1 { Pace::default() } else { Pace::since(*filled_at) };
        *filled_at = Instant::now();
    }

    /// There are no rests until the next batch fills.
    pub fn hurry(&self) {
        self.lock().1 = Pace::default();
    }

    fn rest(&self) {
        let pace = self.lock().1;
        thread::sleep(pace.rest());
    }

    fn lock(&self) -> MutexGuard<'_, (Instant, Pace)> {
        self.0.lock().expect("no holder panics")
    }
}

/// Where one tree's tables appear.
#[derive(Clone)]
pub(super) struct Tables {
    pub dir: PathBuf,
    /// The number of the next. The tree has one only once it is open.
    pub next_id: Arc<OnceLock<SequenceNumberCounter>>,
    pub tempo: Tempo,
}

impl Tables {
    /// For an ingestion or a compaction, which may have just made its first table.
    pub fn gulps(&self) -> Gulps {
        let first_id = self.next_id().saturating_sub(1);
        Gulps { tables: self.clone(), first_id, synced: BTreeMap::new(), bytes: 0 }
    }

    fn next_id(&self) -> TableId {
        self.next_id.get().expect("the tree is open").get()
    }
}

pub(super) struct Gulps {
    tables: Tables,
    first_id: TableId,
    /// The length of each table when it was last synced.
    synced: BTreeMap<TableId, u64>,
    bytes: usize,
}

impl Gulps {
    /// An entry of so many bytes is being written.
    pub fn take(&mut self, bytes: usize) -> io::Result<()> {
        self.bytes += bytes;
        if self.bytes >= GULP_BYTES {
            self.bytes = 0;
            (self.first_id..self.tables.next_id()).try_for_each(|id| self.sync(id))?;
            self.tables.tempo.rest();
        }
        Ok(())
    }

    fn sync(&mut self, id: TableId) -> io::Result<()> {
        let file = match fs::File::open(self.tables.dir.join(id.to_string())) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            file => file?,
        };
        let length = file.metadata()?.len();
        if self.synced.insert(id, length) == Some(length) { Ok(()) } else { file.sync_data() }
    }
}

impl Factory for Tables {
    fn name(&self) -> &str {
        "gulps"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.gulps())
    }
}

impl CompactionFilter for Gulps {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.take(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}
