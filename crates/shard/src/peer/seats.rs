//! What two leaders tell each other for leader balancing, and for moving seats.

use std::time::Duration;

use tollgate_ledger::{Books, Op};
use tollgate_wire::{Node, Seat};

use super::message::SeatItem;

#[derive(Default)]
pub(super) struct Seats {
    /// Whether our next frame must carry our strain.
    is_strain_owed: bool,
    /// The strain that the peer last told of, and the seat that told it.
    strain: Option<(Duration, Seat)>,
    /// The generations of its seats that we have heard of, and those of ours that it has. None
    /// stands for zeros.
    theirs: Option<Vec<u32>>,
    ours: Option<Vec<u32>>,
}

impl Seats {
    pub fn take(&mut self, books: &Books, from: Node, item: SeatItem) -> Option<Op> {
        match item {
            SeatItem::Strain(strain) => self.strain = strain.zip(Some(from.seat)),
            SeatItem::Generations(ours) => self.take_generations(ours),
            SeatItem::SealKey(key) if books.channel(from.shard).seal_key == Some(key) => {}
            SeatItem::SealKey(key) => return Some(Op::SealKey(from.shard, key)),
        }
        None
    }

    /// What a new link must say.
    pub fn opening(&self, books: &Books) -> impl Iterator<Item = SeatItem> + use<> {
        let key = books.secret().map(|secret| SeatItem::SealKey(seal_key(secret)));
        key.into_iter().chain(self.theirs.clone().map(SeatItem::Generations))
    }

    /// Takes the generations of the peer's seats from our cluster file, and acknowledges any change.
    pub fn note_generations(&mut self, generations: Vec<u32>) -> Option<SeatItem> {
        let has_moved = generations.iter().any(|&generation| generation > 0);
        if !has_moved || self.theirs.as_ref() == Some(&generations) {
            return None;
        }
        self.theirs = Some(generations.clone());
        Some(SeatItem::Generations(generations))
    }

    pub fn take_generations(&mut self, ours: Vec<u32>) {
        self.ours = Some(ours);
    }

    pub fn generation_known(&self, seat: Seat) -> u32 {
        self.ours.as_ref().and_then(|ours| ours.get(usize::from(seat))).copied().unwrap_or(0)
    }

    pub fn strain_of(&self, seat: Seat) -> Option<Duration> {
        self.strain.filter(|&(_, teller)| teller == seat).map(|(strain, _)| strain)
    }

    /// Has our strain sent with the next frame. Says whether the last was still waiting for one.
    pub fn owe_strain(&mut self) -> bool {
        std::mem::replace(&mut self.is_strain_owed, true)
    }

    pub fn take_owed_strain(&mut self, strain: Option<Duration>) -> Option<SeatItem> {
        std::mem::take(&mut self.is_strain_owed).then_some(SeatItem::Strain(strain))
    }
}

/// The key with which a shard that has this secret seals the moves of its seats.
pub fn seal_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("tollgate seat seal", secret)
}
