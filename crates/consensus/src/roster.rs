//! Which process holds each seat, and how far each seat is known to have got.
//!
//! A seat changes hands in two ways. A *restart* ends the old process, and shows as a new
//! incarnation. A *replacement* raises the seat's generation, and the old process may well run on.
//!
//! Why that one is harmless: every message carries all the generations that its sender knows, and
//! the receiver adopts them, and discounts what lower ones have said, before it reads further. The
//! newcomer gets a floor only after a majority *of the other seats* has synced its generation. Any
//! quorum with the old process in it also has one of those, whose own vote or acknowledgment
//! brings the news that strikes the old process out.

use crate::message::{Body, Incarnation, Message, STRANGER};
use crate::record::{BySeat, Known};
use crate::{Config, Disk, Position, Recovered, Seat};

pub(crate) struct Roster {
    own: usize,
    /// The generation of this process, which no news changes.
    generation: u32,
    met: BySeat<Incarnation>,
    known: BySeat<Known>,
}

impl Roster {
    pub fn new(config: &Config, recovered: &Recovered, incarnation: Incarnation) -> Self {
        let own = usize::from(config.seat);
        let generation = match (&recovered.standing, recovered.disk()) {
            // The replaced replica, restarted with the new settings, must not pass for its heir.
            (Some(standing), Disk::Intact) => standing.generation,
            _ => config.generations.get(own).copied().unwrap_or(0),
        };
        let known = recovered.standing.as_ref().map(|standing| standing.seats).unwrap_or_default();
        let mut met = BySeat::default();
        met[own] = incarnation.max(STRANGER + 1);
        let mut roster = Self { own, generation, met, known };
        for (seat, generation) in (0..config.seats).zip(&config.generations) {
            roster.raise(seat, *generation);
        }
        roster
    }

    pub fn generation(&self) -> u32 {
        self.generation
    }

    pub fn is_replaced(&self) -> bool {
        self.known[self.own].generation > self.generation
    }

    pub fn met(&self) -> &BySeat<Incarnation> {
        &self.met
    }

    pub fn known(&self) -> &BySeat<Known> {
        &self.known
    }

    /// Returns whether the seat has thereby changed hands.
    pub fn raise(&mut self, seat: Seat, generation: u32) -> bool {
        let seat = usize::from(seat);
        let raised = generation > self.known[seat].generation;
        if raised {
            self.known[seat] = Known { generation, ..Known::default() };
            if seat != self.own {
                self.met[seat] = STRANGER;
            }
        }
        raised
    }

    pub fn is_fenced(&self, from: Seat, message: &Message) -> bool {
        message.generations[usize::from(from)] < self.known[usize::from(from)].generation
    }

    /// Returns whether the seat has thereby changed hands.
    ///
    /// Incarnations have no order, so a late report from a dead one wins the seat back. That costs
    /// a round trip: the living one answers a message that is misaddressed.
    pub fn meet(&mut self, seat: Seat, incarnation: Incarnation) -> bool {
        std::mem::replace(&mut self.met[usize::from(seat)], incarnation) != incarnation
    }

    pub fn is_for_us(&self, message: &Message) -> bool {
        message.to == self.met[self.own]
    }

    pub fn is_between_acquaintances(&self, from: Seat, message: &Message) -> bool {
        self.is_for_us(message) && message.from == self.met[usize::from(from)]
    }

    pub fn address(&self, to: Seat, body: Body) -> Message {
        let generations = self.known.map(|seat| seat.generation);
        Message { from: self.met[self.own], to: self.met[usize::from(to)], generations, body }
    }

    /// Adopts what a peer knows. Returns whether it proves our disk old, whose log ends at `last`.
    pub fn learn(&mut self, theirs: &BySeat<Known>, last: Position) -> bool {
        let (ours, of_us) = (self.known[self.own], theirs[self.own]);
        for (ours, theirs) in self.known.iter_mut().zip(theirs) {
            if ours.generation == theirs.generation {
                ours.boots = ours.boots.max(theirs.boots);
                ours.reached = ours.reached.max(theirs.reached);
            }
        }
        of_us.generation == ours.generation && (of_us.boots > ours.boots || of_us.reached > last)
    }

    /// Notes that `seat` has synced the committed entry at `position`.
    pub fn note_reached(&mut self, seat: Seat, position: Position) {
        let reached = &mut self.known[usize::from(seat)].reached;
        *reached = position.max(*reached);
    }

    pub fn count_boot(&mut self) {
        let boots = &mut self.known[self.own].boots;
        *boots = boots.saturating_add(1);
    }
}
