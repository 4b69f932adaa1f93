//! Which process holds each seat, and how far each seat is known to have got.
//!
//! A seat changes hands in three ways. A *restart* ends the old process, and shows as a new
//! incarnation. A *move* raises the seat's generation. And a disk that is empty, copied or old makes
//! a *claim*, which is higher than any before it in that generation. After the last two the old
//! process may well run on: nobody can tell a disk that replaces a dead one from a twin that was
//! started by mistake. Generation and claim together name a [`Holder`], and holders are ordered.
//!
//! Why no two holders of a seat ever count at once:
//!
//! 1. Every message carries the latest holder of each seat that its sender knows. The receiver
//!    adopts them, and discounts what earlier holders have said, before it reads further.
//! 2. A replica syncs what it has adopted before its next vote or acknowledgment of an entry, and
//!    before it reports to that holder.
//! 3. A new holder takes part only once it has a floor that was made *after* it was announced:
//!    an entry committed without its seat, or a report from every peer. Either way, a majority of
//!    the shard that leaves its seat out has it on disk.
//! 4. A quorum with an earlier holder in it must include one of that majority, whose own vote or
//!    acknowledgment strikes the earlier holder out. What it helped to commit before then is below
//!    the floor.
//!
//! The heir of a holder that has resigned needs less for step 3 (see `recovery::bequests`).
//! An operator's `trust-disk` waives step 3, and with it this argument. A vacant seat gives no report, so
//! its lost disk counts as an earlier holder, and those must not make a majority by themselves.
//!
//! A clone of a whole volume shows no sign of being one, but it has no mark. So under `strict` every
//! start that nothing vouches for makes a claim too. Otherwise a clone is taken for a restart, and only
//! the server stands in its way, by hearing no process but the one that listens at the seat's address.

use crate::entry::BySeat;
use crate::message::{Body, Incarnation, Message, STRANGER};
use crate::record::{Holder, Known};
use crate::{Config, Disk, Position, Recovered, Seat};

pub(crate) struct Roster {
    own: usize,
    /// This process. No news changes it.
    holder: Holder,
    /// Whether this very process made that claim. One that came with the disk may have been copied.
    has_claimed: bool,
    met: BySeat<Incarnation>,
    known: BySeat<Known>,
}

impl Roster {
    pub fn new(config: &Config, recovered: &Recovered, incarnation: Incarnation) -> Self {
        let own = usize::from(config.seat);
        let configured = Holder::first(config.generations.get(own).copied().unwrap_or(0));
        let holder = match (&recovered.standing, recovered.disk()) {
            // The replaced replica, restarted with the new settings, must not pass for its replacement.
            (Some(standing), Disk::Intact | Disk::Old) => standing.holder,
            (Some(standing), _) if standing.holder.generation == configured.generation => {
                standing.holder
            }
            _ => configured,
        };
        let known = recovered.standing.as_ref().map(|standing| standing.seats).unwrap_or_default();
        let mut met = BySeat::default();
        met[own] = incarnation.max(STRANGER + 1);
        let mut roster = Self { own, holder, has_claimed: false, met, known };
        for (seat, generation) in (0..config.seats).zip(&config.generations) {
            roster.raise(seat, Holder::first(*generation));
        }
        roster
    }

    pub fn holder(&self) -> Holder {
        self.holder
    }

    pub fn is_replaced(&self) -> bool {
        self.known[self.own].holder.generation > self.holder.generation
    }

    /// Whether our seat is known to have a later holder.
    pub fn is_superseded(&self) -> bool {
        self.known[self.own].holder > self.holder
    }

    /// Whether this process has made a claim, and knows of none higher.
    pub fn has_claimed(&self) -> bool {
        self.has_claimed && !self.is_superseded()
    }

    /// Whether a peer that knows `theirs` has heard of this holder, or of a later one.
    pub fn is_known_to(&self, theirs: &BySeat<Known>) -> bool {
        theirs[self.own].holder >= self.holder
    }

    /// Claims the seat, above every claim that we know of.
    ///
    /// A process that died in mid-claim may have left a higher one with a peer that is away, which
    /// would later fence us out for nothing. So claims grow with the log. A leader's floor was
    /// `committed` after we started, and thus after any entry which that process saw. Without one,
    /// our claim goes between that of the latest commit that peers have told of and the next.
    pub fn claim(&mut self, committed: Option<u64>) {
        let least = match committed {
            Some(index) => index.saturating_mul(2),
            None => self.latest_commit().index.saturating_mul(2).saturating_add(1),
        };
        let known = &mut self.known[self.own].holder;
        known.disk_epoch = known.disk_epoch.saturating_add(1).max(least);
        known.tiebreak = Holder::tiebreak_of(self.met[self.own]);
        (self.holder, self.has_claimed) = (*known, true);
    }

    /// This process must claim the seat again before it takes part.
    pub fn give_up_claim(&mut self) {
        self.has_claimed = false;
    }

    pub fn met(&self) -> &BySeat<Incarnation> {
        &self.met
    }

    /// Whether a peer's seat has been [vacated](crate::Consensus::declare_lost), and not claimed since.
    pub fn is_vacant(&self, seat: Seat) -> bool {
        usize::from(seat) != self.own && self.holder_of(seat).is_vacancy()
    }

    /// The same for our own seat.
    pub fn is_lost(&self) -> bool {
        self.known[self.own].holder.is_vacancy()
    }

    pub fn vacancy_count(&self, config: &Config) -> usize {
        config.peers().filter(|&seat| self.is_vacant(seat)).count()
    }

    /// The peers whose seats are not vacant.
    pub fn seated_peers(&self, config: &Config) -> impl Iterator<Item = Seat> {
        config.peers().filter(|&seat| !self.is_vacant(seat))
    }

    /// The processes that we have met. A vacant seat has a name for its vacancy instead, on which all agree.
    pub fn seated(&self) -> BySeat<Incarnation> {
        std::array::from_fn(|seat| match self.known[seat].holder {
            it if self.is_vacant(seat as Seat) => {
                !it.disk_epoch ^ u64::from(it.generation).reverse_bits()
            }
            _ => self.met[seat],
        })
    }

    pub fn known(&self) -> &BySeat<Known> {
        &self.known
    }

    /// Returns whether the seat has thereby changed hands.
    pub fn raise(&mut self, seat: Seat, holder: Holder) -> bool {
        let seat = usize::from(seat);
        let before = self.known[seat].holder;
        if holder.generation > before.generation {
            self.known[seat] = Known::default();
            if seat != self.own {
                self.met[seat] = STRANGER;
            }
        }
        self.known[seat].holder = holder.max(before);
        holder > before
    }

    /// An earlier holder of the same generation may still greet, and so learn what claim to beat.
    pub fn is_fenced(&self, from: Seat, message: &Message) -> bool {
        let (theirs, latest) = (message.holders[usize::from(from)], self.holder_of(from));
        let is_greeting = matches!(&message.body, Body::Report(report) if report.needs_floor);
        theirs.generation < latest.generation || (theirs < latest && !is_greeting)
    }

    pub fn holder_of(&self, seat: Seat) -> Holder {
        self.known[usize::from(seat)].holder
    }

    /// The holders to adopt from a message. The sender's own claim counts only once we have met it,
    /// so that a late message from a dead process fences out no living one.
    pub fn credible_holders(&self, from: Seat, message: &Message) -> BySeat<Holder> {
        let mut holders = message.holders;
        if message.from != self.met[usize::from(from)] {
            let sender = &mut holders[usize::from(from)];
            *sender = Holder::first(sender.generation);
        }
        holders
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

    /// This process, and the latest holder of each other seat.
    pub fn holders(&self) -> BySeat<Holder> {
        let mut holders = self.known.map(|seat| seat.holder);
        holders[self.own] = self.holder;
        holders
    }

    pub fn address(&self, to: Seat, body: Body) -> Message {
        let holders = self.holders();
        Message { from: self.met[self.own], to: self.met[usize::from(to)], holders, body }
    }

    /// Adopts what a peer knows. Returns whether it proves our disk old, whose log ends at `last`.
    pub fn learn(&mut self, theirs: &BySeat<Known>, last: Position) -> bool {
        let (ours, of_us) = (self.known[self.own], theirs[self.own]);
        for (ours, theirs) in self.known.iter_mut().zip(theirs) {
            if ours.holder.generation == theirs.holder.generation {
                ours.boots = ours.boots.max(theirs.boots);
                ours.reached = ours.reached.max(theirs.reached);
            }
        }
        of_us.holder.generation == ours.holder.generation
            && (of_us.boots > ours.boots || of_us.reached > last)
    }

    /// Notes that `seat` has synced the committed entry at `position`.
    pub fn note_reached(&mut self, seat: Seat, position: Position) {
        let reached = &mut self.known[usize::from(seat)].reached;
        *reached = position.max(*reached);
    }

    /// The latest position that any seat is known to have seen committed.
    pub fn latest_commit(&self) -> Position {
        self.known.iter().map(|seat| seat.reached).max().unwrap_or_default()
    }

    /// Whether no seat is known to have ever taken part, as at a shard's first start.
    pub fn is_new(&self) -> bool {
        self.known.iter().all(|seat| seat.boots == 0)
    }

    /// Whether our own seat is known to have taken part.
    pub fn has_taken_part(&self) -> bool {
        self.known[self.own].boots > 0
    }

    /// Whether `seat` is known to have taken part.
    pub fn has_started(&self, seat: Seat) -> bool {
        self.known[usize::from(seat)].boots > 0
    }

    pub fn count_boot(&mut self) {
        let boots = &mut self.known[self.own].boots;
        *boots = boots.saturating_add(1);
    }
}
