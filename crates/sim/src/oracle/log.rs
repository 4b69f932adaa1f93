//! One shard's committed log, and which seats have ever synced which entries.

use foldhash::HashMap;
use tollgate_consensus::{Entry, Position, Record, Seat, Write};
use tollgate_ledger::Term;

use super::{Check, ensure};
use crate::world::HolderId;

#[derive(Clone)]
pub struct Log {
    majority: u32,
    /// From index 1.
    committed: Vec<Position>,
    /// A bit for each seat.
    synced_by: HashMap<Position, u8>,
    /// By seat: how far its log has ever reached while it also had all that came before.
    complete: Vec<Complete>,
    leaders: HashMap<Term, HolderId>,
}

#[derive(Clone, Copy, Default)]
struct Complete {
    applied: u64,
    written: u64,
}

impl Log {
    pub fn new(seats: u8) -> Self {
        Self {
            majority: u32::from(seats) / 2 + 1,
            committed: Vec::new(),
            synced_by: HashMap::default(),
            complete: vec![Complete::default(); seats.into()],
            leaders: HashMap::default(),
        }
    }

    pub fn last(&self) -> Position {
        self.committed.last().copied().unwrap_or_default()
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(1) {
            Some(slot) => self.committed.get(slot as usize).copied(),
            None => Some(Position::default()),
        }
    }

    pub fn synced(&mut self, seat: Seat, write: &Write) {
        for record in &write.records {
            if let Record::Entry(entry) = record {
                self.holds(seat, entry);
            }
        }
    }

    pub fn holds(&mut self, seat: Seat, entry: &Entry) {
        *self.synced_by.entry(entry.position).or_default() |= 1 << seat;
    }

    /// `seat` has the whole history through `applied`, and from there the log through `written`.
    pub fn note_complete(&mut self, seat: Seat, applied: u64, written: u64) {
        let known = &mut self.complete[usize::from(seat)];
        known.applied = known.applied.max(applied);
        known.written = known.written.max(written);
    }

    /// Whether a majority has had the committed entry at `position` on disk with all before it.
    pub fn is_complete_on_majority(&self, position: Position) -> bool {
        let has_it = |(seat, known): &(usize, &Complete)| {
            let has_synced = self.seats_with(position) >> seat & 1 == 1;
            known.applied >= position.index || (known.written >= position.index && has_synced)
        };
        self.complete.iter().enumerate().filter(has_it).count() as u32 >= self.majority
    }

    /// The index of the last committed entry that `seat` has ever synced.
    pub fn promised_by(&self, seat: Seat) -> u64 {
        let promised = |position: &&Position| self.seats_with(**position) >> seat & 1 == 1;
        self.committed.iter().rfind(promised).map_or(0, |position| position.index)
    }

    /// Some replica has applied the next entry, so anything may be said on the strength of it.
    pub fn commit(&mut self, position: Position) -> Check {
        let disks = self.seats_with(position).count_ones();
        ensure!(disks >= self.majority, "P4", "{position:?} was applied while on {disks} disks");
        self.committed.push(position);
        Ok(())
    }

    /// Starts the log of a shard that begins with books of its own.
    pub fn found(&mut self, position: Position) {
        self.committed.push(position);
    }

    pub fn led_by(&mut self, term: Term, holder: HolderId) -> Check {
        let first = *self.leaders.entry(term).or_insert(holder);
        ensure!(first == holder, "agreement", "term {term} has two leaders");
        Ok(())
    }

    fn seats_with(&self, position: Position) -> u8 {
        self.synced_by.get(&position).copied().unwrap_or(0)
    }
}
