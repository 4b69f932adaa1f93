//! Tests, and what they share. They are inside the crate in order to see the records read back.

mod archive;
mod aside;
mod crashes;
mod folder;
mod forgetting;
mod fork;
mod increments;
mod kills;
mod lost_history;
mod marks;
mod mutations;
mod shared;
mod shared_crashes;
mod stray_writes;
mod sweep;
mod upgrades;

use std::path::Path;

use tollgate_consensus::{Disk, Entry, Position, Record, Recovered, Standing, Write};
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, Kind, MemoryArchive, Op, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Cluster, Node, ServerId};

use crate::{
    DiskArchive, Folder, Log, MemoryDisk, Opened, Snapshots, Store, error::Result, log::GroupId,
};

const NODE: Node = Node { shard: 0, seat: 0 };
const SERVER: ServerId = ServerId::Replica(NODE);

fn cluster(seats: u16) -> Cluster {
    let seats: Vec<_> =
        (0..seats).map(|seat| format!("{{machine='m',port={}}}", 2 + seat)).collect();
    let machines = "[{name='m',host='127.0.0.1',zone='z',gateway_port=1}]";
    let shards = format!("[{{seats=[{}]}}]", seats.join(","));
    format!("id='test'\nrevision=1\nmachines={machines}\nshards={shards}").parse().unwrap()
}

fn position(index: u64) -> Position {
    Position { term: 1, index, nonce: 0 }
}

/// Its data has long stretches of zeros, which must not be taken for unwritten sectors.
fn entry(index: u64, bytes: usize) -> Record {
    let data = (0..bytes).map(|at| if at % 2_000 < 700 { index as u8 } else { 0 }).collect();
    Record::Entry(Entry { position: position(index), data })
}

/// One whose complete index has reached any snapshot, as it has before a replica saves its own.
fn standing(term: u8) -> Record {
    standing_through(term, u64::MAX)
}

/// A standing is opaque. But it starts with its term, and only its complete index changes what the log keeps.
fn standing_through(term: u8, complete: u64) -> Record {
    let mut blank = postcard::to_stdvec(&Standing::default()).unwrap();
    blank[0] = term % 128;
    // It ends with its lineage, which has the leader of every position here.
    blank.pop();
    blank.extend(postcard::to_stdvec(&vec![position(1)]).unwrap());
    let with_index_at = |place: usize, index: u64| {
        let mut bytes = blank.clone();
        bytes.splice(place..=place, postcard::to_stdvec(&index).unwrap());
        postcard::from_bytes::<Box<Standing>>(&bytes).ok()
    };
    let is_complete_index =
        |&place: &usize| with_index_at(place, 1).is_some_and(|it| it.log_kept_from(2) == 1);
    let place = (0..blank.len()).find(is_complete_index).unwrap();
    Record::Standing(with_index_at(place, complete).unwrap())
}

fn write(records: impl IntoIterator<Item = Record>) -> [(Node, Write); 1] {
    [(NODE, Write { number: 1, records: records.into_iter().collect() })]
}

/// A server of one replica: all that is [`Opened`], and the log.
struct Single<A> {
    books: Books,
    snapshot: Position,
    recovered: Recovered,
    disk: Disk,
    damage: Option<String>,
    log: Log,
    snapshots: Snapshots,
    archive: A,
    folder: Folder,
}

impl<A: Archive> Single<A> {
    fn new((store, log): (Store<A>, Log), cluster: &Cluster, node: Node) -> Result<Self> {
        let Opened { books, snapshot, recovered, disk, damage, snapshots, archive, folder } =
            store.open_replica(cluster, node)?;
        Ok(Self { books, snapshot, recovered, disk, damage, log, snapshots, archive, folder })
    }

    /// All of its records that the log keeps.
    fn records(&self) -> Vec<Record> {
        self.log.records(GroupId { node: NODE, generation: 0 })
    }
}

fn open_folder(dir: &Path, cluster: &Cluster, node: Node) -> Result<Single<DiskArchive>> {
    Single::new(crate::open(dir, cluster, &ServerId::Replica(node), u64::MAX)?, cluster, node)
}

fn open_disk(disk: &MemoryDisk, cluster: &Cluster) -> Result<Single<MemoryArchive>> {
    Single::new(disk.open(cluster, &SERVER)?, cluster, NODE)
}

/// Opens `count` more wallets and funds each, which makes one event each.
fn fund(books: &mut Books, archive: &mut impl Archive, count: u64) {
    for _ in 0..count {
        let wallet = WalletId::new(books.last_event() + 1).unwrap();
        let id = TransferId { wallet, key: "funding".parse().unwrap() };
        let issue = Transfer::new(id, Kind::Issue, Amount(100));
        books.apply(&Op::Open(vec![wallet]), 0, archive).unwrap();
        books.apply(&Op::Post(issue, Acceptance::Durable), 0, archive).unwrap();
    }
}
