//! What a leader shows before the books have it: lots, dependent debits and caps.
//!
//! A [`Speculation`] lives in one leader's memory for one term. It knows the books as they will be
//! once everything proposed has committed, and the pending value on top of that. It changes the
//! books only by proposing ops, and proposes a debit only behind the credits that fund it. So a
//! revert is forgetting, and nothing here can lose or make money.
//!
//! It leaves out who is waiting for what, and how news reaches other shards: the caller drains
//! its ops, updates and notices, and reports each op as it commits.

#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod admit;
mod ahead;
mod anticipate;
mod assets;
mod bounds;
mod caps;
mod freezes;
mod groups;
mod holds;
mod lot_set;
mod lots;
mod overlay;
mod refunds;
mod unshown;

use std::{
    collections::VecDeque,
    iter, mem,
    time::{Duration, Instant},
};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
pub use tollgate_ledger::Cap;
use tollgate_ledger::{
    Acceptance, Account, Amount, Asset, Attempt, Books, Destination, Op, Posting, Reason, Receipt,
    ShardId, Term, TokenId, Transfer, TransferId, WalletId,
    rules::{self, ReturnedLegs},
};
use tollgate_slots::RingMap;

pub use self::{
    admit::{Mode, Obstacle, Verdict},
    assets::Weights,
    caps::Caps,
    groups::{Hindrance, Member},
    overlay::{DEPENDS_ON_MAX, Pending, View},
};
use self::{
    assets::Issuing,
    bounds::Bounding,
    freezes::Freezes,
    holds::Holds,
    lots::{Dependent, Lot, LotId},
    overlay::{Chain, WalletOverlays},
    unshown::Unshown,
};

/// The speculative receipt: word of an instant debit that has not committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub attempt: Attempt,
    /// A payment, or one leg of a split. It is labelled with its asset.
    pub transfer: Transfer,
    /// The length of the longest chain of tentative transfers that ends with this one.
    pub depth: u8,
}

impl Offer {
    /// The one posting that it announces.
    pub fn posting(&self) -> Posting {
        self.transfer.carried()
    }
}

/// What has become of a payment to another shard, ahead of the books.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerUpdate {
    /// Its debit has been proposed without an offer.
    Debit,
    /// It has been accepted as instant, and is to be shown as pending. It takes this much of the allowance.
    Offer(Offer, Amount),
    /// That attempt will never commit.
    Withdrawal(Attempt),
}

/// What a leader has done with a transfer ahead of the books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// For the payer: it was acknowledged as instant.
    Tentative,
    /// For the payee: it is shown as pending.
    Pending,
    /// For the payee: it is shown no longer.
    Withdrawn,
}

/// Work for the caller, until it is drained.
#[derive(Debug, Default)]
struct Effects {
    ops: Vec<Op>,
    /// The token that the last [`Op::By`] named.
    requester: TokenId,
    peer_updates: Vec<(ShardId, PeerUpdate)>,
    /// None while nobody reads the feed.
    notices: Option<Vec<(Notice, Transfer)>>,
}

impl Effects {
    #[inline]
    fn act_for(&mut self, token: TokenId) {
        if token != self.requester {
            self.requester = token;
            self.ops.push(Op::By(token));
        }
    }

    #[inline(always)]
    fn notice(&mut self, notice: Notice, transfer: &Transfer) {
        #[inline(never)]
        fn add(notices: &mut Vec<(Notice, Transfer)>, notice: Notice, transfer: &Transfer) {
            notices.extend(transfer.parts().map(|part| (notice, part.into_owned())));
        }
        if let Some(notices) = &mut self.notices {
            add(notices, notice, transfer);
        }
    }
}

/// The limits that a speculation works within.
#[derive(Clone, Debug, Default)]
pub struct Limits {
    /// On instant transfers.
    pub caps: Caps,
    /// How long a lot is shown without its receipt.
    pub pending_timeout: Duration,
    /// The most active holds.
    pub holds_max: u64,
    /// The most assets that the shard issues, beside the default.
    pub assets_max: u64,
    pub weights: Weights,
}

/// What a revert could take back, now. Values are [weighed](Weights).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exposure {
    /// The value acknowledged as instant and not committed.
    pub total: Amount,
    /// The number of such transfers.
    pub count: u32,
    /// The value of the lots shown from other shards.
    pub incoming: Amount,
}

/// What speculation needs to know about the other shards.
pub trait OtherShards {
    /// Whether the channel to `shard` has room for so many more receipts, all of one transfer.
    fn has_window(&self, books: &Books, shard: ShardId, receipts: u64) -> bool;
    /// The value that may still be offered to `shard`.
    fn allowance_left(&self, shard: ShardId) -> Amount;
    /// Whether there is a live link to `shard`.
    fn is_linked(&self, shard: ShardId) -> bool;
    /// The sequence number of the last receipt that `shard` is known to have committed.
    fn reported(&self, shard: ShardId) -> u64;
}

/// One leader's knowledge beyond its books.
#[derive(Debug)]
pub struct Speculation {
    term: Term,
    limits: Limits,
    /// False once the leader means to hand over.
    willing: bool,
    has_room_for_holds: bool,
    /// From when the leader may have been replaced without knowing it.
    lease: Option<Instant>,
    attempts: u64,
    exposure: Exposure,

    overlays: WalletOverlays,
    opening: HashMap<WalletId, Asset>,
    closing: HashSet<WalletId>,
    holds: Holds,
    freezes: Freezes,
    bounding: Bounding,
    issuing: Issuing,
    /// What each exposed transfer was counted for, if that is not its amount. Weights can change.
    weighed: HashMap<TransferId, Amount>,
    /// When each uncommitted instant debit was proposed, in log order.
    proposed_at: VecDeque<Instant>,

    lots: RingMap<LotId, Lot>,
    /// Lots from other shards in the order shown. Those that are gone are skipped.
    shown: VecDeque<(Instant, LotId)>,
    unshown: Unshown,
    /// By attempt number.
    dependents: HashMap<u64, Dependent>,
    /// Dependent debits that have lost a lot, and the transfer that was behind it.
    doomed: VecDeque<(u64, TransferId)>,
    /// None of them is reverted before this.
    revert_at: Option<Instant>,

    effects: Effects,
}

impl Speculation {
    /// Starts a term. The books must hold all that earlier terms committed.
    pub fn new(term: Term, limits: Limits) -> Self {
        Self {
            term,
            limits,
            willing: true,
            has_room_for_holds: true,
            lease: None,
            attempts: 0,
            exposure: Exposure::default(),
            overlays: WalletOverlays::default(),
            opening: HashMap::default(),
            closing: HashSet::default(),
            holds: Holds::default(),
            freezes: Freezes::new(),
            bounding: Bounding::default(),
            issuing: Issuing::default(),
            weighed: HashMap::default(),
            proposed_at: VecDeque::new(),
            lots: RingMap::default(),
            shown: VecDeque::new(),
            unshown: Unshown::default(),
            dependents: HashMap::default(),
            doomed: VecDeque::new(),
            revert_at: None,
            effects: Effects::default(),
        }
    }

    /// What a revert could take back, now.
    pub fn exposure(&self) -> Exposure {
        self.exposure
    }

    /// Gives back the room that a burst has left, since sparse tables do not stay in the cache.
    pub fn trim(&mut self) {
        self.overlays.trim();
        self.lots.trim();
        self.holds.trim();
    }

    /// Goes by these limits from now on. What was accepted under the old ones stays accepted.
    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    /// Says whether the shard's servers have memory for more holds.
    pub fn set_room_for_holds(&mut self, has_room: bool) {
        self.has_room_for_holds = has_room;
    }

    /// Stops or resumes taking instant transfers.
    pub fn set_willing(&mut self, willing: bool) {
        self.willing = willing;
    }

    /// Takes no instant transfers from this time on, unless it is moved. A successor may have
    /// decided their IDs, and this leader would call them tentative.
    pub fn set_lease(&mut self, lease: Option<Instant>) {
        self.lease = lease;
    }

    /// Whether this leader can be sure that it has no successor.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.lease.is_none_or(|end| now < end)
    }

    /// Has the books attribute the next op to a request of this token.
    pub fn act_for(&mut self, token: TokenId) {
        self.effects.act_for(token);
    }

    /// Moves the ops that it has proposed to the end of `ops`. They must be logged in this order,
    /// none left out.
    #[inline]
    pub fn drain_ops(&mut self, ops: &mut Vec<Op>) {
        ops.append(&mut self.effects.ops);
    }

    /// Has the ops that `work` proposes made at the end of `ops`, which spares [moving](Self::drain_ops) them.
    #[inline(always)]
    pub fn proposing_into<T>(&mut self, ops: &mut Vec<Op>, work: impl FnOnce(&mut Self) -> T) -> T {
        assert!(self.effects.ops.is_empty(), "an op was left behind later ones");
        mem::swap(&mut self.effects.ops, ops);
        let result = work(self);
        mem::swap(&mut self.effects.ops, ops);
        result
    }

    /// What has become of payments to other shards since the last call, in order.
    pub fn drain_peer_updates(&mut self) -> impl Iterator<Item = (ShardId, PeerUpdate)> {
        self.effects.peer_updates.drain(..)
    }

    /// Whether no op and no update is waiting to be drained.
    pub fn is_drained(&self) -> bool {
        self.effects.ops.is_empty() && self.effects.peer_updates.is_empty()
    }

    /// The notices for the feed's readers since the last call.
    pub fn drain_notices(&mut self) -> impl Iterator<Item = (Notice, Transfer)> {
        self.effects.notices.iter_mut().flat_map(|notices| notices.drain(..))
    }

    /// Starts or stops gathering notices.
    pub fn set_watched(&mut self, is_watched: bool) {
        if is_watched != self.effects.notices.is_some() {
            self.effects.notices = is_watched.then(Vec::new);
        }
    }

    /// Proposes to open those of `wallets` that never existed, unless the shard would then have
    /// more than `wallets_max`. If it did, says how many. With no new wallet among them it always does.
    /// None of them may be [opening](Self::opening_asset) with another asset.
    #[must_use]
    pub fn open(
        &mut self,
        books: &Books,
        wallets: Vec<WalletId>,
        asset: Asset,
        wallets_max: u64,
    ) -> Option<usize> {
        let is_new = |id: &WalletId| {
            books.wallet(*id).is_none() && self.opening.insert(*id, asset).is_none()
        };
        let wallets: Vec<_> = books.anticipating(&wallets).filter(is_new).collect();
        let opening = if planted::bug("uncommitted-wallets-are-free") {
            wallets.len()
        } else {
            self.opening.len()
        };
        let count = books.wallet_count() + opening as u64;
        if count > wallets_max && !wallets.is_empty() {
            wallets.iter().for_each(|id| _ = self.opening.remove(id));
            return None;
        }
        let created = wallets.len();
        self.effects.ops.push(Op::opening(wallets, asset));
        Some(created)
    }

    /// Whether closing this wallet has been proposed, and has not committed.
    pub fn is_closing(&self, id: WalletId) -> bool {
        self.closing.contains(&id)
    }

    /// Whether a wallet is open and not frozen, and no money is in it or may come back to it.
    /// Whatever has been reported must have been proposed for settlement.
    pub fn is_closable(&self, books: &Books, others: &impl OtherShards, id: WalletId) -> bool {
        books.wallet(id).is_some_and(|each| !each.closed && books.is_empty(id, each))
            && !self.is_bounding(id)
            && !self.closing.contains(&id)
            && !self.freezes.contains_key(&id)
            && !books.is_frozen(id)
            && self.overlays.get(id).is_none_or(|overlay| overlay.only_shows_lots())
            && !books.has_escrow(id, |peer| others.reported(peer))
    }

    /// Proposes to close a wallet if it [can be](Self::is_closable), and says whether it has.
    pub fn close(&mut self, books: &Books, others: &impl OtherShards, id: WalletId) -> bool {
        let closable = self.is_closable(books, others, id);
        if closable {
            let lots = self.overlays.get(id).map(|overlay| Vec::from_iter(overlay.lots.iter()));
            lots.into_iter().flatten().for_each(|lot| self.withdraw_lot(books, lot));
            self.closing.insert(id);
            self.effects.ops.push(Op::Close(id));
        }
        closable
    }

    /// Takes the next receipt from `source`: proposes its credit, and promotes its lot.
    pub fn credit(
        &mut self,
        now: Instant,
        books: &Books,
        (source, term): (ShardId, Term),
        receipt: Receipt,
    ) {
        let wallet = receipt.beneficiary().expect("the caller has checked the receipt");
        let lot = receipt.attempt.map(|attempt| LotId { source, attempt });
        lot.inspect(|&lot| self.unshown.remove(lot));
        let payable = books.returns(&self.ahead(now, books), source, &receipt).is_none();
        if payable {
            self.overlays.credit(
                wallet,
                &receipt.transfer.id,
                receipt.posting().amount,
                Chain::default(),
                now,
            );
            self.note_crowded(books, wallet);
        }
        // Promoting a lot that goes back, or says something else, would make firm what never arrives.
        let differs = |id: &LotId| {
            self.lots.get(id).is_some_and(|it| !payable || it.transfer != receipt.transfer)
        };
        lot.filter(differs).inspect(|&lot| self.withdraw_lot(books, lot));
        self.effects.ops.push(Op::Credit { source, term, receipt });
        if let Some(lot) = lot.filter(|_| payable) {
            self.promote(now, books, lot);
        }
    }

    /// Takes note that `op`, the oldest proposed, has just been applied to `books`.
    pub fn applied(&mut self, books: &Books, op: &Op) {
        match op {
            Op::Post(transfer, acceptance) => transfer.specialize(
                #[inline(always)]
                move || self.posted(books, transfer, acceptance.attempt()),
            ),
            Op::Group(members) => self.group_posted(books, members),
            Op::Credit { source, receipt, .. } => {
                let wallet = receipt.beneficiary().expect("the books took the receipt");
                if !books.has_returned(*source, receipt) {
                    self.overlays.credited(wallet, receipt.posting().amount);
                }
            }
            Op::Open(wallets) | Op::OpenAs(wallets, _) => {
                wallets.iter().for_each(|id| _ = self.opening.remove(id))
            }
            Op::Close(id) => _ = self.closing.remove(id),
            Op::Release(id, end) => self.released(id, *end),
            Op::Bound(id, _) => self.bounded(books, *id),
            Op::Freeze(id, _) => _ = self.freezes.remove(id),
            // That transfer was an earlier leader's.
            Op::Revert(_, Reason::LeaderLost, _) => {}
            Op::Revert(transfer, ..) => self.release_exposure(transfer),
            Op::Reject(..)
            | Op::Supersede(_)
            | Op::Settle(..)
            | Op::Begin(..)
            | Op::Succeed(_)
            | Op::Cut(_)
            | Op::Forget(_)
            | Op::Pace(_)
            | Op::Doubt
            | Op::EndDoubt(_)
            | Op::Reshard(_)
            | Op::RefuseClose(_)
            | Op::Recover(_)
            | Op::Keep(..)
            | Op::Run(_)
            | Op::RecordedBy(..)
            | Op::Witness(..)
            | Op::WitnessAll(_)
            | Op::Lineage(..)
            | Op::SealKey(..)
            | Op::Store(_)
            | Op::Shelf(_)
            | Op::StoreLag(_)
            | Op::Grant(_)
            | Op::By(_)
            | Op::Limit(..)
            | Op::Act(_)
            | Op::TrimGrants(..)
            | Op::Setbacks(_)
            | Op::Set(_)
            | Op::Configure(_)
            | Op::Upgrade(_)
            | Op::Move(_) => {}
        }
    }

    #[inline(never)]
    fn group_posted(&mut self, books: &Books, members: &[(Transfer, Acceptance)]) {
        members.iter().for_each(|(member, _)| self.posted(books, member, None));
    }

    #[inline(always)]
    fn posted(&mut self, books: &Books, transfer: &Transfer, attempt: Option<Attempt>) {
        match transfer.source() {
            Account::Wallet(_) => self.took_funds(books, transfer),
            Account::Supply => self.issuing.commit(transfer.asset(), transfer.amount),
        }
        let may_return = rules::has_returnable_legs(transfer);
        let returned = may_return.then(|| self.bounding.returned.remove(&transfer.id)).flatten();
        for (index, posting) in transfer.postings().enumerate() {
            match books.destination(posting) {
                Destination::Local(_) if returned.is_some_and(|it| it.reason(index).is_some()) => {
                    self.bounding.correct(transfer.id.wallet, -i128::from(posting.amount.0));
                    self.overlays.released(transfer.id.wallet, posting.amount);
                }
                Destination::Local(payee) => self.overlays.credited(payee, posting.amount),
                Destination::Remote(..) | Destination::Supply => {}
            }
        }
        if attempt.is_some() {
            self.proposed_at.pop_front();
            self.release_exposure(transfer);
        }
    }

    fn release_exposure(&mut self, transfer: &Transfer) {
        let value = if self.weighed.is_empty() { None } else { self.weighed.remove(&transfer.id) };
        self.exposure.total -= value.unwrap_or(transfer.amount);
        self.exposure.count -= 1;
    }

    /// Proposes a transfer whose funds are final, or will be by the time that it is applied.
    fn post(
        &mut self,
        now: Instant,
        books: &Books,
        transfer: &Transfer,
        acceptance: Acceptance,
        chain: Chain,
    ) {
        transfer.specialize(
            #[inline(always)]
            move || self.propose(now, books, transfer, acceptance, chain),
        )
    }

    #[inline(always)]
    fn propose(
        &mut self,
        now: Instant,
        books: &Books,
        transfer: &Transfer,
        acceptance: Acceptance,
        chain: Chain,
    ) {
        let returned = rules::returned_legs(&self.ahead(now, books), transfer);
        if rules::has_returnable_legs(transfer) && returned != ReturnedLegs::default() {
            self.bounding.returned.insert(transfer.id.clone(), returned);
        }
        match transfer.source() {
            Account::Wallet(_) => self.take_funds(now, books, transfer),
            Account::Supply => self.issuing.propose(transfer.asset(), transfer.amount),
        }
        let chain = if planted::bug("no-depth-within-a-shard") { Chain::default() } else { chain };
        for (index, posting) in transfer.postings().enumerate() {
            match books.destination(posting) {
                // It never leaves the payer, so it is no pending value, and nothing can depend on it.
                Destination::Local(_) if returned.reason(index).is_some() => {
                    self.bounding.correct(transfer.id.wallet, posting.amount.0.into());
                    self.overlays.release(transfer.id.wallet, posting.amount);
                }
                Destination::Local(payee) => {
                    self.overlays.credit(payee, &transfer.id, posting.amount, chain, now);
                    self.note_crowded(books, payee);
                }
                // An instant one has been announced by its offer.
                Destination::Remote(peer, _) if acceptance.attempt().is_none() => {
                    self.effects.peer_updates.push((peer, PeerUpdate::Debit));
                }
                Destination::Remote(..) | Destination::Supply => {}
            }
        }
        if acceptance.attempt().is_some() {
            self.proposed_at.push_back(now);
        }
        self.effects.ops.extend(iter::once_with(|| Op::Post(transfer.clone(), acceptance)));
    }
}
