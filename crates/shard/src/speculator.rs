//! Speculation as a leader holds it: nothing that it proposes can be left behind.
//!
//! Anybody may read it. A change that can propose an op or concern a peer is possible only within
//! [`Speculator::speculate`], which passes those on.

use std::{ops::Deref, time::Instant};

use tollgate_ledger::{Books, Op, ShardId, Transfer};
use tollgate_speculation::{Limits, Notice, Speculation};

use crate::{Context, Peers, peer::message::OfferItem, proposer::Proposer, speculating};

pub(crate) struct Speculator(Speculation);

impl Deref for Speculator {
    type Target = Speculation;

    #[inline(always)]
    fn deref(&self) -> &Speculation {
        &self.0
    }
}

#[cfg(test)]
impl std::ops::DerefMut for Speculator {
    fn deref_mut(&mut self) -> &mut Speculation {
        &mut self.0
    }
}

impl Speculator {
    pub fn new(speculation: Speculation) -> Self {
        Self(speculation)
    }

    /// Does `work`, queues the ops that it proposes, and tells the peers what concerns them.
    #[inline(always)]
    pub fn speculate<T>(
        &mut self,
        now: Instant,
        (proposer, peers): (&mut Proposer, &mut Peers),
        work: impl FnOnce(&mut Speculation, &Peers) -> T,
    ) -> T {
        let result = proposer.take_during(&mut self.0, |speculation| work(speculation, peers));
        if !self.0.is_drained() {
            self.update_peers(now, peers);
        }
        result
    }

    fn update_peers(&mut self, now: Instant, peers: &mut Peers) {
        for (peer, update) in self.0.drain_peer_updates() {
            peers.get_mut(peer).update(now, update);
        }
    }
}

/// The changes that propose nothing. Each does what [`Speculation`]'s method of its name does.
impl Speculator {
    #[inline(always)]
    pub fn applied(&mut self, books: &Books, op: &Op) {
        self.0.applied(books, op);
    }

    /// The debits that spent a withdrawn lot are reverted only by a later step of unwinding.
    #[inline(always)]
    pub fn take_offer_item(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        peer: ShardId,
        item: OfferItem,
    ) {
        speculating::take_offer_item(cx, &mut self.0, peers, peer, item);
    }

    pub fn drain_notices(&mut self) -> impl Iterator<Item = (Notice, Transfer)> {
        self.0.drain_notices()
    }

    pub fn set_clock(&mut self, now: Instant, wall_ms: u64) {
        self.0.set_clock(now, wall_ms);
    }

    pub fn set_clock_doubt(&mut self, doubt_ms: u64) {
        self.0.set_clock_doubt(doubt_ms);
    }

    pub fn set_lease(&mut self, lease: Option<Instant>) {
        self.0.set_lease(lease);
    }

    pub fn set_limits(&mut self, limits: Limits) {
        self.0.set_limits(limits);
    }

    pub fn set_room_for_holds(&mut self, has_room: bool) {
        self.0.set_room_for_holds(has_room);
    }

    pub fn set_watched(&mut self, is_watched: bool) {
        self.0.set_watched(is_watched);
    }

    pub fn set_willing(&mut self, willing: bool) {
        self.0.set_willing(willing);
    }

    pub fn trim(&mut self) {
        self.0.trim();
    }
}
