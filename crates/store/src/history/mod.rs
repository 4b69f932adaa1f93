//! History beyond the disks: each leader [writes](write) its events to the store as Parquet, logs that they are
//! on its [shelf](Shelf), and [reads](read) them from there once the retention has forgotten them. Before that,
//! it [proves](proof) that the attached store has them, and [mends](mend) what that lacks.

mod balances;
mod catalogue;
mod inspector;
mod keeper;
mod late;
mod list;
mod mend;
mod pieces;
mod proof;
mod read;
mod reader;
mod scratch;
mod sort;
mod table;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tests_of_loss;
mod write;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::ControlFlow,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tollgate_ledger::{Event, ShelfStep};
use tollgate_replica::Replica;
use tollgate_storage::{DiskArchive, EncodedEvents, EventReader, let_others_run};
use tollgate_wire::Node;

pub use self::inspector::check_shelf;
use self::keeper::Keeper;

const DAY_MS: u64 = 86_400_000;
/// Lists the files of entries. Any others in the folder are from attempts that were not logged.
const LIST: &str = "files.csv";
/// For a read, which is less than a gateway gives it.
const DEADLINE: Duration = Duration::from_secs(3);

/// The events that a replica keeps.
trait Events {
    fn last(&self) -> Result<u64>;

    /// Gives `take` those `after` one number and `through` another, until it breaks.
    fn each(&self, after: u64, through: u64, take: &mut Take) -> Result<()>;
}

type Take<'a> = dyn FnMut(u64, Event) -> Result<ControlFlow<()>> + 'a;

/// A leader's archive. It fails once that leader is gone, which ends all work on its behalf.
#[derive(Clone)]
struct Archive {
    events: EventReader,
    leader: std::sync::Weak<Mutex<VecDeque<ShelfStep>>>,
}

impl Archive {
    fn check_leader(&self) -> Result<()> {
        self.leader.upgrade().map(drop).context("the replica no longer leads")
    }
}

impl Events for Archive {
    fn last(&self) -> Result<u64> {
        self.check_leader()?;
        Ok(self.events.last()?)
    }

    fn each(&self, mut after: u64, through: u64, take: &mut Take) -> Result<()> {
        let mut events = EncodedEvents::default();
        while after < through {
            self.check_leader()?;
            self.events.read_encoded(after + 1..through.min(after + 2_048) + 1, &mut events)?;
            ensure!(!events.is_empty(), "event {} has been forgotten", after + 1);
            for event in events.iter() {
                after += 1;
                if after.is_multiple_of(64) {
                    let_others_run();
                }
                if take(after, EncodedEvents::decode(event)?)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Looks after the shelves of the shards that one event loop leads.
pub struct Shelves {
    keepers: BTreeMap<Node, Keeper>,
    spare_bytes: usize,
}

impl Shelves {
    /// Writing a volume may take so many `spare_bytes` of memory beyond the 60 MiB that it needs. One of a server's
    /// shards does that at a time.
    pub fn new(spare_bytes: usize) -> Self {
        Self { keepers: BTreeMap::new(), spare_bytes }
    }

    /// Looks at all of the loop's replicas. It waits for nothing. Sorting keeps clear of the disk's reserve.
    pub fn poll<'a>(
        &mut self,
        now: Instant,
        reserve_bytes: u64,
        replicas: impl Iterator<Item = &'a mut Replica<DiskArchive>>,
    ) {
        let mut earlier = mem::take(&mut self.keepers);
        for replica in replicas.filter(|it| it.is_leader()) {
            if catalogue::shelves(replica.books()).next().is_none() && replica.store().is_none() {
                continue;
            }
            let keeper = earlier.remove(&replica.node());
            let keeper = keeper.filter(|it| it.led.has_leader_of(replica.applied()));
            let mut keeper = keeper.unwrap_or_else(|| Keeper::new(now, replica, self.spare_bytes));
            keeper.reserve_bytes = reserve_bytes;
            keeper.poll(now, replica);
            self.keepers.insert(replica.node(), keeper);
        }
    }
}
