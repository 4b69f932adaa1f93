//! The history in an object store, as a leader sees it: a shelf that grows in steps, and reads that are slow or fail.
//!
//! It has no files. What is stored are a shard's true events, up to some number.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, Sender},
    },
};

use tollgate_ledger::{Archive, Event, Marker, Query, Shelf, ShelfStep, Signed};
use tollgate_replica::{Fetched, ShelfReader};

use super::{HolderId, World, process::ProcessEvent};
use crate::{
    agenda::{MS, Micros, SECOND},
    paths::Path,
};

/// The share of reads that fail, and of volumes that wait for an outage.
const FAILING: f64 = 0.1;

type Outcome = Result<Fetched, String>;

/// What a read will give, and to whom.
pub(super) struct ShelfRead(pub Sender<Outcome>, pub Outcome);

/// What one replica's server does for its shelf.
#[derive(Default)]
pub struct Keeper {
    reader: Arc<Reader>,
    /// The step for the volume that it is writing, and when that will be whole.
    writing: Option<(ShelfStep, Micros)>,
    /// When it next reads the shelf back.
    proof_at: Micros,
}

pub type Keepers = BTreeMap<HolderId, Keeper>;

/// The reads that have begun in this turn, each with the end of the shelf.
#[derive(Default)]
struct Reader(Mutex<Vec<(u64, Query, Sender<Outcome>)>>);

impl ShelfReader for Reader {
    fn fetch(&self, shelf: &Shelf, query: Query) -> Receiver<Outcome> {
        let (result, pending) = mpsc::channel();
        self.0.lock().expect("nothing panics with it").push((shelf.through, query, result));
        pending
    }
}

impl World {
    /// Does for one replica's shelf what its server does between turns.
    pub(super) fn visit_shelf(&mut self, id: HolderId) {
        let (Some(keepers), holder) = (&mut self.keepers, &self.holders[id]) else { return };
        let (index, node, keeper) = (holder.server, holder.node, keepers.entry(id).or_default());
        let reads = std::mem::take(&mut *keeper.reader.0.lock().expect("nothing panics with it"));
        let process = self.servers[index].process.as_mut();
        let Some(replica) = process.and_then(|it| it.host.replica_mut(node)) else { return };
        let Some(wall_ms) = replica.shelving().map(|it| it.wall_ms) else { return };
        let (last, archive) = (replica.books().last_event(), self.oracle.archive(node.shard));
        let step = match replica.books().shelf() {
            None => Some(ShelfStep::Open),
            Some(shelf) => {
                if keeper.writing.is_none() && shelf.through < last {
                    let (after, until_ms) = (shelf.through, wall_ms);
                    let events = archive.read(after + 1, (last - after) as usize);
                    let count = events.iter().take_while(|it| it.at_ms < until_ms).count();
                    let (through, catalogue) = (after + count as u64, Box::default());
                    let longest = if self.dice.chance(FAILING) { 5 * SECOND } else { 300 * MS };
                    keeper.writing = Some((
                        ShelfStep::Extend { after, through, until_ms, catalogue },
                        self.now + self.dice.scale(30 * MS..longest),
                    ));
                }
                keeper.writing.take_if(|(_, at)| *at <= self.now).map(|(step, _)| step)
            }
        };
        let reads = Vec::from_iter(reads.into_iter().map(|(stored, query, result)| {
            let outcome = match self.dice.chance(FAILING) {
                true => Err("the simulator has failed this read".into()),
                false => Ok(fetch(archive, (stored, last), &query)),
            };
            ShelfRead(result, outcome)
        }));
        let stored = replica.books().shelf().map_or(0, |it| it.through);
        let shelving = replica.shelving().expect("it leads");
        if self.now >= keeper.proof_at {
            keeper.proof_at = self.now + self.dice.scale(10 * MS..300 * MS);
            shelving.proven = if self.dice.chance(FAILING) { 0 } else { stored };
            self.oracle.note_stored(node.shard, shelving.proven);
        }
        shelving.reader = Some(keeper.reader.clone());
        shelving.step = step.or(shelving.step.take());
        for read in reads {
            self.oracle.paths.hit(Path::ReadFromShelf);
            let at = self.now + self.dice.scale(MS..200 * MS);
            self.add_process_event(index, at, ProcessEvent::ShelfRead(node, read));
        }
    }
}

/// What a [`ShelfReader`] gives if the shelf ends with event `stored`, and its leader's books with `last`.
fn fetch(archive: &impl Archive, (stored, last): (u64, u64), query: &Query) -> Fetched {
    let numbered = |through: u64| (1..).zip(archive.read(1, through as usize));
    if let Some(topic) = query.topic() {
        let events = numbered(last).filter(|(_, event)| event.topic() == Some(topic)).collect();
        return Fetched { events, through: last };
    }
    if let Query::Markers { wallet, after, ref found } = *query {
        let mut balance = 0;
        let marker = |(number, event): (u64, Event)| {
            balance += event.change_of(wallet);
            Marker::new(wallet, (number, &event), Signed(balance))
        };
        let own = numbered(stored).filter(|(_, event)| event.histories().any(|it| it == wallet));
        let later = own.map(marker).filter(|it| it.event > after);
        let markers = Vec::from_iter(later.step_by(5).take(Marker::FOUND_MAX));
        if !markers.is_empty() {
            found.get_or_init(|| markers);
        }
    }
    let mut events = Vec::new();
    query.run(|from, limit| {
        let some = archive.read(from, limit.min((stored + 1).saturating_sub(from) as usize));
        events.extend((from..).zip(some.clone()));
        some
    });
    Fetched { events, through: 0 }
}
