//! Lots, the debits that depend on them, and the cascade.
//!
//! A dependent debit names the very lots that it drew on, and ends in one of two ways: all of them are
//! promoted and it is proposed behind their credits, or one is withdrawn and it is reverted whole.
//! It is never rescued with other funds. Final ones would let a revert lower a final balance, and
//! later lots could end up backing each other in a ring.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use smallvec::SmallVec;
use tollgate_ledger::{
    Acceptance, Amount, Asset, Attempt, Books, Destination, Op, Posting, Reason, ShardId, Term,
    TokenId, Transfer, TransferId, WalletId,
    rules::{self, Standing},
};

use crate::{
    Notice, Offer, OtherShards, PeerUpdate, Pending, Speculation,
    overlay::{Chain, DEPENDS_ON_MAX, WalletOverlay},
};

/// The most expiries in one step.
const EXPIRY_STEP_MAX: usize = 512;
/// Reverts are made in steps, with a pause between, so that a cascade leaves most of every thread,
/// and of every machine, to other traffic. A step takes the larger of a number and a share of those
/// that wait, so 400 take 25 ms, and 20,000 under half a second.
const REVERT_PAUSE: Duration = Duration::from_millis(1);
const REVERT_STEP_MIN: usize = 16;
const REVERT_STEP_SHARE: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LotId {
    pub source: ShardId,
    pub attempt: Attempt,
}

impl LotId {
    pub fn all_from(source: ShardId) -> RangeInclusive<Self> {
        let first = Attempt { term: 0, number: 0 };
        let last = Attempt { term: Term::MAX, number: u64::MAX };
        Self { source, attempt: first }..=Self { source, attempt: last }
    }
}

#[derive(Debug)]
pub(crate) struct Lot {
    pub transfer: Transfer,
    pub depth: u8,
    pub unspent: Pending,
    payee: WalletId,
    /// What it counts for in the cap on incoming value.
    value: Amount,
    since: Instant,
    /// The dependent debits that drew on it. Some may have been reverted since.
    spenders: SmallVec<[u64; 2]>,
}

pub(crate) type Draws = SmallVec<[(LotId, Pending); 2]>;

#[derive(Debug)]
pub(crate) struct Dependent {
    transfer: Transfer,
    by: TokenId,
    depth: u8,
    /// The part that is reserved in the payer's wallet overlay. It is the whole once all lots are promoted.
    firm: Amount,
    /// The lots that it still waits for.
    draws: Draws,
}

impl Dependent {
    /// Each posting with the attempt that names its offer or lot, given the attempt at the whole.
    fn postings(&self, attempt: Attempt) -> impl Iterator<Item = (Attempt, Posting)> {
        self.transfer.postings().enumerate().map(move |(index, it)| (attempt.of_part(index), it))
    }

    fn take_draw(&mut self, lot: LotId) -> Pending {
        let place = self.draws.iter().position(|&(id, _)| id == lot);
        self.draws.swap_remove(place.expect("a lot's spenders drew on it")).1
    }
}

impl Speculation {
    /// Every lot: its transfer, its attempt, since when it has been shown, and its unspent part.
    pub fn lots(&self) -> impl Iterator<Item = (&Transfer, Attempt, Instant, Pending)> {
        let mut lots = Vec::from_iter(self.lots.iter());
        lots.sort_unstable_by_key(|&(id, _)| id);
        lots.into_iter().map(|(id, lot)| (&lot.transfer, id.attempt, lot.since, lot.unspent))
    }

    /// The transfers behind a wallet's unspent lots, or some of them if there are very many.
    pub fn lots_of(&self, wallet: WalletId) -> Vec<TransferId> {
        let lots = self.overlays.get(wallet).into_iter().flat_map(|overlay| overlay.lots.iter());
        lots.take(DEPENDS_ON_MAX).map(|lot| self.lots[&lot].transfer.id.clone()).collect()
    }

    /// What each other shard has offered to a wallet, and is not shown.
    pub fn unshown(&self, wallet: WalletId) -> impl Iterator<Item = (ShardId, Amount)> {
        self.unshown.of(wallet)
    }

    /// A wallet's lots that are likely to become final. What spends any other would most likely be reverted.
    pub(crate) fn sound_lots(
        &self,
        now: Instant,
        books: &Books,
        others: &impl OtherShards,
        overlay: &WalletOverlay,
    ) -> impl Iterator<Item = LotId> {
        let is_linked = |source| source == books.shard() || others.is_linked(source);
        overlay.lots.sound(self.fresh_from(now), is_linked)
    }

    /// Value that has been pending since before this may no longer be spent.
    pub(crate) fn fresh_from(&self, now: Instant) -> Option<Instant> {
        now.checked_sub(Duration::from_millis(self.limits.caps.age_ms))
            .filter(|_| !planted::bug("stale-lots-go-instant"))
    }

    /// How many debits are dependent.
    pub fn dependent_count(&self) -> usize {
        self.dependents.len()
    }

    /// The dependent debits whose payees are on this shard, in the order accepted.
    pub fn dependents_within_shard(
        &self,
        books: &Books,
    ) -> impl Iterator<Item = (Attempt, (Posting, Asset))> {
        let is_here = |posting| matches!(books.destination(posting), Destination::Local(_));
        let all = self.dependents.iter();
        let all = all.flat_map(|(&number, it)| {
            let asset = self.asset_of(books, &it.transfer);
            it.postings(Attempt { term: self.term, number })
                .map(move |(attempt, posting)| (attempt, (posting, asset)))
        });
        BTreeMap::from_iter(all.filter(|&(_, (posting, _))| is_here(posting))).into_iter()
    }

    /// How long a lot is shown without its receipt.
    pub fn pending_timeout(&self) -> Duration {
        self.limits.pending_timeout
    }

    /// Shows an offer from `source` as a lot, if it can be credited and fits under the cap.
    /// Not showing one is always safe: if its debit commits, the receipt comes all the same.
    pub fn show(&mut self, now: Instant, books: &Books, source: ShardId, offer: Offer) {
        let id = LotId { source, attempt: offer.attempt };
        let Posting { to, amount, .. } = offer.posting();
        let asset = offer.transfer.asset();
        let value = self.limits.weights.weigh(amount, asset);
        let is_open = match to.wallet().map(|payee| self.standing(books, payee)) {
            // Its receipt is sure to go back, so nothing needs to wait for it.
            Some(Standing::Open(held))
                if held != asset && !planted::bug("any-asset-is-pending") =>
            {
                return;
            }
            Some(Standing::Open(_)) => true,
            Some(Standing::Closed | Standing::Unknown) | None => false,
        };
        if is_open
            && !amount.is_zero()
            && value <= self.limits.caps.incoming.beyond(self.exposure.incoming)
            && !self.lots.contains_key(&id)
            && self.has_room_for_lot(books, &offer.transfer)
        {
            self.exposure.incoming += value;
            if !planted::bug("ghost-pending") {
                self.shown.push_back((now, id));
            }
            self.unshown.remove(id);
            self.add_lot(now, source, offer);
        } else {
            self.expect(source, &offer);
        }
    }

    /// Takes note of an offer from `source` without showing it, unless it is shown already.
    pub fn expect(&mut self, source: ShardId, offer: &Offer) {
        let id = LotId { source, attempt: offer.attempt };
        if !self.lots.contains_key(&id) {
            self.unshown.insert(id, &offer.transfer);
        }
    }

    /// Withdraws the lot of an attempt that will never commit. Says whether there was one.
    pub fn withdraw(&mut self, books: &Books, source: ShardId, attempt: Attempt) -> bool {
        let id = LotId { source, attempt };
        self.unshown.remove(id);
        self.lots.contains_key(&id).then(|| self.withdraw_lot(books, id)).is_some()
    }

    /// Withdraws every lot from `source` but those of its `live` attempts, and says how many.
    ///
    /// The source's receipts must have been taken first, or a lot whose debit has committed would
    /// be withdrawn, and its spenders reverted for nothing.
    pub fn align(&mut self, books: &Books, source: ShardId, live: Vec<Attempt>) -> usize {
        let live = BTreeSet::from_iter(live);
        let is_dead = |id: &LotId| !live.contains(&id.attempt);
        self.unshown.remove_dead(source, is_dead);
        let theirs = self.lots.iter().map(|(&id, _)| id).filter(|id| id.source == source);
        let dead: BTreeSet<LotId> = theirs.filter(is_dead).collect();
        if !planted::bug("ghost-pending") {
            dead.iter().for_each(|&id| self.withdraw_lot(books, id));
        }
        dead.len()
    }

    /// Drops lots that have waited too long, and reverts debits that have lost one, up to a
    /// step's worth. Says how many lots expired.
    pub fn unwind(&mut self, now: Instant, books: &Books) -> usize {
        let mut expired = 0;
        self.shed_lots(books);
        while let Some(&(since, id)) = self.shown.front() {
            if self.lots.get(&id).is_some_and(|lot| lot.since == since) {
                if now < since + self.limits.pending_timeout || expired == EXPIRY_STEP_MAX {
                    break;
                }
                self.hide_lot(books, id);
                expired += 1;
            }
            self.shown.pop_front();
        }
        if self.revert_at.is_none_or(|due| due <= now) && !self.doomed.is_empty() {
            self.revert_at = Some(now + REVERT_PAUSE);
            self.revert_some(books);
            self.shed_lots(books);
        }
        expired
    }

    fn revert_some(&mut self, books: &Books) {
        for _ in 0..REVERT_STEP_MIN.max(self.doomed.len() / REVERT_STEP_SHARE) {
            let Some((number, cause)) = self.doomed.pop_front() else { break };
            if let Some(dependent) = self.dependents.remove(&number) {
                self.revert(books, number, dependent, Reason::FundsWithdrawn, Some(cause));
            }
        }
    }

    /// When the next debits that have lost a lot will be reverted, if there are any.
    pub fn next_reverts(&self, now: Instant) -> Option<Instant> {
        self.doomed.front().map(|_| self.revert_at.unwrap_or(now))
    }

    /// When [`unwind`](Self::unwind) next has work, given that it has just run at `now`.
    pub fn next_unwind(&self, now: Instant) -> Option<Instant> {
        let expiry = self.shown.front().map(|&(since, _)| since + self.limits.pending_timeout);
        expiry.into_iter().chain(self.next_reverts(now)).min()
    }

    pub(crate) fn add_lot(&mut self, now: Instant, source: ShardId, offer: Offer) {
        let Posting { to, amount, .. } = offer.posting();
        let Offer { attempt, transfer, depth } = offer;
        let (id, whole) = (LotId { source, attempt }, Pending(amount));
        let payee = to.wallet().expect("only payments are offered");
        self.effects.notice(Notice::Pending, &transfer);
        let value = self.limits.weights.weigh(amount, transfer.asset());
        let (unspent, spenders) = (Pending::default(), SmallVec::new());
        self.lots.slot_or_insert_with(id, || Lot {
            transfer,
            depth,
            unspent,
            payee,
            value,
            since: now,
            spenders,
        });
        self.make_spendable(id, whole);
    }

    fn make_spendable(&mut self, id: LotId, part: Pending) {
        let lot = self.lots.get_mut(&id).expect("a draw does not outlive its lot");
        lot.unspent += part;
        self.overlays.change(lot.payee, |overlay| {
            overlay.lots.insert(id, lot.since);
            overlay.pending += part;
        });
    }

    pub(crate) fn make_dependent(&mut self, offer: Offer, firm: Amount, draws: Draws) {
        let Offer { attempt: Attempt { number, .. }, transfer, depth } = offer;
        self.overlays.change(transfer.id.wallet, |overlay| {
            overlay.dependent += 1;
            overlay.reserved += firm;
            for (id, part) in &draws {
                let lot = self.lots.get_mut(id).expect("it was just chosen");
                lot.spenders.push(number);
                lot.unspent -= *part;
                overlay.pending -= *part;
                overlay.drawn += *part;
                if lot.unspent == Pending::default() {
                    overlay.lots.remove(*id, lot.since);
                }
            }
        });
        let by = self.effects.requester;
        self.dependents.insert(number, Dependent { transfer, by, depth, firm, draws });
    }

    fn release(&mut self, dependent: &Dependent) {
        self.overlays.change(dependent.transfer.id.wallet, |overlay| {
            overlay.dependent -= 1;
            overlay.reserved -= dependent.firm;
            dependent.draws.iter().for_each(|&(_, part)| overlay.drawn -= part);
        });
    }

    fn take_lot(&mut self, books: &Books, id: LotId) -> Option<Lot> {
        let lot = self.lots.remove(&id)?;
        if id.source != books.shard() {
            self.exposure.incoming -= lot.value;
        }
        if lot.unspent != Pending::default() {
            self.overlays.change(lot.payee, |overlay| {
                overlay.lots.remove(id, lot.since);
                overlay.pending -= lot.unspent;
            });
        }
        Some(lot)
    }

    /// The credit behind a lot has just been proposed.
    pub(crate) fn promote(&mut self, now: Instant, books: &Books, id: LotId) {
        let Some(lot) = self.take_lot(books, id) else { return self.unshown.remove(id) };
        self.overlays.backdate(lot.payee, lot.since);
        for number in lot.spenders {
            let Some(dependent) = self.dependents.get_mut(&number) else { continue };
            let part = dependent.take_draw(id);
            dependent.firm += part.face_value();
            self.overlays.change(lot.payee, |overlay| {
                overlay.reserved += part.face_value();
                overlay.drawn -= part;
            });
            // One that has lost a lot can never get here: that part of it never becomes firm.
            if dependent.firm == dependent.transfer.amount {
                let dependent = self.dependents.remove(&number).expect("it was just seen");
                self.propose_dependent(now, books, number, dependent);
            }
        }
    }

    fn propose_dependent(
        &mut self,
        now: Instant,
        books: &Books,
        number: u64,
        dependent: Dependent,
    ) {
        let asset = self.asset_of(books, &dependent.transfer);
        let (ahead, transfer) = (self.ahead(now, books), &dependent.transfer);
        let is_full = || rules::is_beyond_ceiling(&ahead, transfer).then_some(Reason::PayeeLimit);
        if let Some(reason) = rules::unpayable(&ahead, transfer, asset).or_else(is_full) {
            return self.revert(books, number, dependent, reason, None);
        }
        let returned = rules::returned_legs(&ahead, transfer);
        let attempt = Attempt { term: self.term, number };
        self.release(&dependent);
        self.effects.act_for(dependent.by);
        let chain = Chain::of_instant(dependent.depth);
        self.post(now, books, &dependent.transfer, Acceptance::Instant(attempt), chain);
        for (index, (attempt, posting)) in dependent.postings(attempt).enumerate() {
            if returned.reason(index).is_some() {
                self.withdraw(books, books.shard(), attempt);
            } else if let Destination::Local(_) = books.destination(posting) {
                self.promote(now, books, LotId { source: books.shard(), attempt });
            }
        }
    }

    /// Withdraws a lot whose payment may still be credited.
    pub(crate) fn hide_lot(&mut self, books: &Books, id: LotId) {
        self.unshown.insert_hidden(id, &self.lots[&id].transfer);
        self.withdraw_lot(books, id);
    }

    pub(crate) fn withdraw_lot(&mut self, books: &Books, id: LotId) {
        let Some(lot) = self.take_lot(books, id) else { return };
        if !planted::bug("silent-withdrawal") {
            self.effects.notice(Notice::Withdrawn, &lot.transfer);
        }
        for number in lot.spenders {
            if let Some(dependent) = self.dependents.get_mut(&number) {
                let part = dependent.take_draw(id);
                self.overlays.change(lot.payee, |overlay| overlay.drawn -= part);
                if !planted::bug("no-cascade") {
                    self.doomed.push_back((number, lot.transfer.id.clone()));
                }
            }
        }
    }

    fn revert(
        &mut self,
        books: &Books,
        number: u64,
        dependent: Dependent,
        reason: Reason,
        cause: Option<TransferId>,
    ) {
        dependent.draws.iter().for_each(|&(lot, part)| self.make_spendable(lot, part));
        self.release(&dependent);
        self.note_crowded(books, dependent.transfer.id.wallet);
        let attempt = Attempt { term: self.term, number };
        let taken = if planted::bug("revert-takes-one-leg") { 1 } else { usize::MAX };
        for (attempt, posting) in dependent.postings(attempt).take(taken) {
            match books.destination(posting) {
                Destination::Remote(peer, _) => {
                    self.effects.peer_updates.push((peer, PeerUpdate::Withdrawal(attempt)));
                }
                Destination::Local(_) => _ = self.withdraw(books, books.shard(), attempt),
                Destination::Supply => unreachable!("only payments go instant"),
            }
        }
        self.effects.ops.push(Op::Revert(dependent.transfer, reason, cause.map(Box::new)));
    }
}
