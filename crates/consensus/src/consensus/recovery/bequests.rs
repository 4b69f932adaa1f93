//! The holder of a seat that has moved leaves its promises to the process that follows it.
//!
//! A new holder's floor otherwise takes a majority of the *other* seats, so a shard of three would
//! stop if one of those died just then. The old holder knows what its seat has promised. So it *resigns*,
//! and names one process as its *heir*, which may go by the old holder's term and log.
//!
//! Why the heir is then as good as a restart of the old holder:
//!
//! 1. The old holder promises nothing more, and its bequest leaves only once its disk is marked as
//!    doubted. To take part again it needs a claim, like any other stand-in for the seat.
//! 2. A stand-in takes part only once a majority that leaves the seat out has heard its claim.
//! 3. A peer keeps a bequest only while it has heard of no claim since, but for the heir's. The heir needs
//!    it from enough peers to make a majority with them, and after they have heard its own claim.
//!    One of those is in the majority of step 2, so nobody has taken part in between.
//! 4. The heir is a process and no disk, so it cannot have forgotten promises of its own.
//!
//! The heir waits for the usual floor first, and for longer than any lease that the old holder granted.
//!
//! The old holder may have a bound on terms that it has forgotten (see `forgotten_terms`). It then names that
//! bound as its term. An heir that spends its vote there helps to elect nobody at or below it.

use std::time::Instant;

use super::Consensus;
use crate::entry::BySeat;
use crate::message::{Bequest, Body};
use crate::outbox::After;
use crate::{Config, Holder, Position, Seat};

/// After so many election timeouts, a holder that has resigned and is still there rejoins.
const RESIGNED_TIMEOUTS: u32 = 16;

/// How far a peer's bequest has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bequeathed {
    /// This replica lacks the bequest, or some of the log that it names.
    NotYet,
    /// It has both.
    Here,
    /// So do all the others, and the shard no longer needs the old holder.
    Everywhere,
}

/// What the old holder has left, and until when it offers that.
pub(super) struct Resignation {
    bequest: Bequest,
    until: Instant,
}

/// A peer's bequest, which this replica keeps for the heir.
pub(super) struct Kept {
    bequest: Bequest,
    /// The peers that have said that they keep it too, and have its log.
    is_kept_by: BySeat<bool>,
}

/// What its peers have passed on to an heir.
#[derive(Default)]
pub(super) struct Inheritance {
    /// Each with the holder that its sender knew our seat to have.
    offers: BySeat<Option<(Bequest, Holder)>>,
    first_offered_at: Option<Instant>,
}

impl Inheritance {
    pub fn note_offer(&mut self, now: Instant, from: Seat, bequest: Bequest, known: Holder) {
        self.offers[usize::from(from)] = Some((bequest, known));
        self.first_offered_at.get_or_insert(now);
    }

    pub fn forget(&mut self, seat: Seat) {
        self.offers[usize::from(seat)] = None;
    }

    /// Whether the heir has waited long enough for the usual floor.
    fn is_due(&self, now: Instant, config: &Config) -> bool {
        let patience = config.inherited_lease().max(2 * config.election_timeout);
        self.first_offered_at.is_some_and(|at| now >= at + patience)
    }

    /// The latest term in which the seat may have voted. An earlier floor does not rest on the bequest, and
    /// needs no term that would depose the leader.
    pub fn term(&self, now: Instant, config: &Config) -> u64 {
        let terms = self.offers.iter().flatten().map(|(bequest, _)| bequest.term);
        terms.max().filter(|_| self.is_due(now, config)).unwrap_or(0)
    }

    /// The floor for `holder`, given where the log of each peer that has heard of it ends.
    pub fn floor(
        &self,
        now: Instant,
        config: &Config,
        holder: Holder,
        log_end_of: impl Fn(Seat) -> Option<Position>,
    ) -> Option<Position> {
        if !self.is_due(now, config) {
            return None;
        }
        let floors = config.peers().filter_map(|seat| {
            let (bequest, _) = self.offers[usize::from(seat)].filter(|it| it.1 == holder)?;
            let promised = Some(bequest.last).filter(|_| !planted::bug("heir-ignores-old-log"));
            promised.max(Some(log_end_of(seat)?))
        });
        let floors = Vec::from_iter(floors);
        floors.iter().copied().max().filter(|_| 1 + floors.len() >= config.majority())
    }
}

impl Consensus {
    /// This process, as [`Self::resign`] names it.
    pub fn incarnation(&self) -> u64 {
        self.roster.met()[usize::from(self.config.seat)]
    }

    /// Stops voting and acknowledging, so that `heir` can take the seat in the next generation. Call it only
    /// once that move has committed. Says whether it did, which takes a replica that has rejoined.
    pub fn resign(&mut self, now: Instant, heir: u64) -> bool {
        if !self.may_give_up_floor() {
            return false;
        }
        let (seat, holder) = (self.config.seat, self.roster.holder());
        let bound =
            if planted::bug("bequest-forgets-terms") { 0 } else { self.recovery.forgotten_terms };
        let (term, last, committed) =
            (self.term().max(bound), self.last_position(), self.node.reached());
        let bequest = Bequest { seat, holder, heir, term, last, committed };
        let until = now + self.config.election_timeout * RESIGNED_TIMEOUTS;
        self.give_up_floor(now);
        self.recovery.resignation = Some(Resignation { bequest, until });
        true
    }

    /// How far the bequest of the present holder of `seat` has got.
    pub fn bequeathed(&self, seat: Seat) -> Bequeathed {
        let is_current = |it: &&Kept| {
            (it.bequest.seat, it.bequest.holder) == (seat, self.roster.holder_of(seat))
                && self.last_position() >= it.bequest.last
        };
        let Some(kept) = self.recovery.kept.as_ref().filter(is_current) else {
            return Bequeathed::NotYet;
        };
        let has_it = |peer: Seat| peer == seat || kept.is_kept_by[usize::from(peer)];
        if self.config.peers().all(has_it) { Bequeathed::Everywhere } else { Bequeathed::Here }
    }

    /// Whether an heir has yet to catch up, and so may need this replica's log.
    pub fn awaits_heir(&self) -> bool {
        self.recovery.kept.is_some()
    }

    /// Whether it has resigned, and so must not look for a floor yet.
    pub(super) fn is_resigned(&mut self) -> bool {
        self.recovery.resignation.take_if(|it| self.now >= it.until);
        self.recovery.resignation.is_some()
    }

    /// Sends with a report to `to` what that seat should have of a bequest.
    pub(super) fn send_bequest(&mut self, to: Seat) {
        if let Some(Resignation { bequest, .. }) = self.recovery.resignation {
            self.outbox.send(After::Everything, to, Body::Bequest(bequest));
        } else if let Some(Kept { bequest, .. }) = self.recovery.kept
            && (to, self.roster.met()[usize::from(to)]) == (bequest.seat, bequest.heir)
        {
            self.outbox.send(After::Holders, to, Body::Bequest(bequest));
        }
    }

    /// The sender takes `known` for the holder of our own seat.
    pub(crate) fn handle_bequest(&mut self, from: Seat, bequest: Bequest, known: Holder) {
        let seat = bequest.seat;
        if seat == self.config.seat {
            let is_next = bequest.holder.generation.checked_add(1) == Some(known.generation);
            if is_next && bequest.heir == self.incarnation() {
                self.recovery.rejoin.inheritance.note_offer(self.now, from, bequest, known);
            }
            return;
        }
        let is_current = self.is_peer(seat) && self.roster.holder_of(seat) == bequest.holder;
        if !is_current || self.recovery.needs_floor() {
            return;
        }
        // The leader may have died before it told us that the move has committed.
        self.node.learn_commit(bequest.committed);
        self.recovery.kept.take_if(|it| it.bequest != bequest);
        let kept =
            self.recovery.kept.get_or_insert(Kept { bequest, is_kept_by: BySeat::default() });
        kept.is_kept_by[usize::from(from)] = true;
        if from == seat && self.bequeathed(seat) != Bequeathed::NotYet {
            for peer in self.config.peers().filter(|&peer| peer != seat) {
                self.outbox.send(After::Nothing, peer, Body::Bequest(bequest));
            }
        }
    }

    /// Drops the bequest for `seat`, unless the holder that it has just got is on the way to the heir.
    pub(crate) fn note_new_holder(&mut self, seat: Seat) {
        let holder = self.roster.holder_of(seat);
        self.recovery.kept.take_if(|Kept { bequest, .. }| {
            let is_next = bequest.holder.generation.checked_add(1) == Some(holder.generation);
            let is_heir = holder.disk_epoch == 0 || holder.is_claim_of(bequest.heir);
            bequest.seat == seat
                && !(is_next && is_heir)
                && !planted::bug("bequest-outlives-a-claim")
        });
    }

    /// The process in `seat` has reported that nothing speaks against its disk.
    pub(super) fn note_sound_holder(&mut self, seat: Seat) {
        let process = self.roster.met()[usize::from(seat)];
        self.recovery.kept.take_if(|it| (it.bequest.seat, it.bequest.heir) == (seat, process));
    }
}
