//! What the committed logs mean for the money.
//!
//! One copy of the real books applies each entry. Beside it the oracle keeps accounts of its own,
//! from the events alone and for all shards at once, and the two must agree after every entry.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use tollgate_consensus::Position;
use tollgate_ledger::{
    Amount, Archive, Asset, Attempt, Batch, Books, Cap, Cut, Fact, Head, MemoryArchive, Op, Reason,
    ShardId, Status, Step, Term, Totals, Transfer, TransferId, Wallet, WalletId,
};
use tollgate_wire::Answer;

use super::{
    Check, Oracle, Tick,
    assets::Assets,
    bounds::AllBounds,
    ensure,
    groups::alone,
    holds::{Holds, stays_within_hold},
    legs::{self, Part},
    refunds::Refunds,
    sources::Sources,
    statements::Heights,
};
use crate::paths::Path;

pub struct Truth {
    shards: Vec<Shard>,
    fates: HashMap<TransferId, Fate>,
    /// The parts of lost transfers that were reverted after a later request had decided their IDs.
    pub superseded: HashSet<Transfer>,
    /// The transfers that a replica has been asked to cancel.
    pub cancels: HashSet<Transfer>,
    pub holds: Holds,
    pub assets: Assets,
    pub refunds: Refunds,
    pub bounds: AllBounds,
    /// Whether the books have applied members of a group that the oracle has yet to follow.
    pub is_within_group: bool,
    balances: BTreeMap<WalletId, i128>,
    issued: i128,
    sources: Sources,
    /// The last checkpoint that every shard has cut.
    checkpoint: u64,
    pub with_escrow: Vec<u64>,
    /// Every op in the order of commit, with its shard, term and time.
    pub journal: Vec<(ShardId, Term, u64, Op)>,
}

#[derive(Clone)]
struct Shard {
    books: Books,
    archive: MemoryArchive,
    /// In the order opened.
    wallets: Vec<WalletId>,
    /// By log index: the books after that entry, and since when.
    states: Vec<(Tick, State)>,
    cuts: Vec<Cut>,
    heights: Heights,
}

/// The gist of some books, far cheaper to keep and to compare.
#[derive(Clone, PartialEq)]
struct State {
    wallets: Vec<Option<Wallet>>,
    channels: Vec<(Head, Head, u64)>,
    last_event: u64,
    checkpoint: u64,
    /// Its time, the last event that is forgotten, and the last that no shelf has either.
    horizon: (u64, u64, u64),
}

/// What has become of an ID, whether or not its payer's shard knows it all.
#[derive(Debug)]
pub struct Fate {
    pub transfer: Transfer,
    pub status: Status,
    pub decided: Tick,
    /// The attempt that committed, if it was instant.
    pub attempt: Option<Attempt>,
    /// The cap that the op which decided it names.
    pub downgraded: Option<Cap>,
    pub parts: Vec<Part>,
}

impl Shard {
    fn states_since(&self, asked: Tick) -> impl Iterator<Item = &State> {
        let first = self.states.partition_point(|(since, _)| *since < asked) - 1;
        self.states[first..].iter().map(|(_, state)| state)
    }
}

impl State {
    fn of(books: &Books, wallets: &[WalletId]) -> Self {
        let channels = (0..books.shards()).map(|peer| books.channel(peer));
        Self {
            wallets: wallets.iter().map(|&id| books.wallet(id).copied()).collect(),
            channels: channels.map(|it| (it.sent, it.received, it.settled())).collect(),
            last_event: books.last_event(),
            checkpoint: books.checkpoint(),
            horizon: (books.horizon().at_ms(), books.horizon().forgotten(), books.gone()),
        }
    }
}

impl Truth {
    pub fn new(shards: u16) -> Self {
        let shard = |shard| {
            let books = Books::new(shard, shards);
            let (states, archive) = (vec![(0, State::of(&books, &[]))], MemoryArchive::default());
            Shard {
                books,
                archive,
                wallets: Vec::new(),
                states,
                cuts: Vec::new(),
                heights: Heights::default(),
            }
        };
        Self {
            shards: (0..shards).map(shard).collect(),
            fates: HashMap::default(),
            superseded: HashSet::default(),
            cancels: HashSet::default(),
            holds: Holds::default(),
            assets: Assets::default(),
            refunds: Refunds::default(),
            bounds: AllBounds::default(),
            is_within_group: false,
            balances: BTreeMap::new(),
            issued: 0,
            sources: Sources::default(),
            checkpoint: 0,
            with_escrow: Vec::new(),
            journal: Vec::new(),
        }
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard)]
    }

    pub fn books(&self, shard: ShardId) -> &Books {
        &self.shard(shard).books
    }

    pub fn balance(&self, id: WalletId) -> i128 {
        self.balances.get(&id).copied().unwrap_or(0)
    }

    pub fn shard_of(&self, wallet: WalletId) -> ShardId {
        (wallet.get() % self.shards.len() as u64) as ShardId
    }

    /// Gives each new shard the history of the one that it is copied from.
    pub fn double(&mut self) {
        self.shards.extend_from_within(..);
    }

    /// A transfer whose money has left its payer, and has not arrived anywhere.
    pub fn unfinished(&self) -> Option<&TransferId> {
        let is_under_way = |part: &Part| part.status == Some(Status::Debited);
        self.fates.iter().filter(|it| it.1.parts.iter().any(is_under_way)).map(|it| it.0).min()
    }

    pub fn books_of(&self, wallet: WalletId) -> &Books {
        self.books(self.shard_of(wallet))
    }

    pub fn archive(&self, shard: ShardId) -> &MemoryArchive {
        &self.shard(shard).archive
    }

    pub fn heights(&self, shard: ShardId) -> &Heights {
        &self.shard(shard).heights
    }

    /// The shard's last event and the last that it cannot serve, at each time since `asked`.
    pub fn moments_since(&self, shard: ShardId, asked: Tick) -> impl Iterator<Item = (u64, u64)> {
        self.shard(shard).states_since(asked).map(|state| (state.last_event, state.horizon.2))
    }

    pub fn fate(&self, id: &TransferId) -> Option<&Fate> {
        self.fates.get(id)
    }

    /// The fate of its ID, if that went to this very transfer, or to a void that came ahead of this hold.
    pub fn fate_of(&self, transfer: &Transfer) -> Option<&Fate> {
        self.fate(&transfer.id).filter(|it| {
            it.transfer == alone(transfer) || (transfer.is_hold() && it.transfer.is_unseen_hold())
        })
    }

    /// The fate of the transfer that this is a part of, and that of the part.
    pub fn part(&self, part: &Transfer) -> Option<(&Fate, &Part)> {
        let fate = self.fate(&part.id)?;
        Some((fate, fate.parts.iter().find(|it| it.transfer == alone(&part.as_sent()))?))
    }

    /// The fate of the transfer that this is a part of, if the part has been credited.
    pub fn credited(&self, part: &Transfer) -> Option<&Fate> {
        self.part(part).and_then(|(fate, part)| part.credited_at.and(Some(fate)))
    }

    /// Checks what a committed answer says of each part of a decided transfer.
    pub(super) fn check_told(
        &mut self,
        id: &TransferId,
        answer: &Answer,
        ticks: (Tick, Tick),
    ) -> Check {
        legs::check_told(&mut self.fates.get_mut(id).expect("it is decided").parts, answer, ticks)
    }

    /// Whether these are the books of `shard` as of the entry with this index.
    pub fn agrees(&self, (shard, index): (ShardId, u64), books: &Books) -> bool {
        let Shard { states, wallets, .. } = self.shard(shard);
        let state = states.get(index as usize).map(|(_, state)| state);
        state.is_some_and(|state| *state == State::of(books, &wallets[..state.wallets.len()]))
    }

    /// Whether, at some one time since `asked`, the shard's wallets looked as `fits` wants them to.
    pub fn looked_so(
        &self,
        shard: ShardId,
        asked: Tick,
        fits: impl Fn(&dyn Fn(WalletId) -> Option<Wallet>) -> bool,
    ) -> bool {
        let wallets = &self.shard(shard).wallets;
        self.shard(shard).states_since(asked).any(|state| {
            fits(&|id| *state.wallets.get(wallets.iter().position(|&other| other == id)?)?)
        })
    }

    /// A shard's side of a checkpoint: its first cut with that number or a higher one.
    pub fn cut(&self, shard: ShardId, number: u64) -> Option<Cut> {
        let cut = self.shard(shard).cuts.iter().find(|cut| cut.number >= number)?;
        Some(Cut { number, ..cut.clone() })
    }

    pub fn has_escrow(&self) -> bool {
        let peers = || 0..self.shards.len() as ShardId;
        self.shards.iter().any(|it| peers().any(|peer| !it.books.channel(peer).outbox.is_empty()))
    }

    /// Begins the fate of a transfer that an op decides. Its events follow.
    fn decide(&mut self, transfer: &Transfer, tick: Tick) {
        self.fates.entry(transfer.id.clone()).or_insert_with(|| Fate {
            transfer: transfer.clone(),
            status: Status::Tentative,
            decided: tick,
            attempt: None,
            downgraded: None,
            parts: legs::parts_of(transfer).into_iter().map(Part::new).collect(),
        });
    }

    /// Adds up the parts of a transfer, after all the events of an op.
    fn add_up(&mut self, id: &TransferId) -> Check {
        let fate = self.fates.get_mut(id).expect("its events were accounted for");
        let status = legs::status_of(&fate.parts);
        ensure!(status.is_some(), "legs", "only a part was decided of {fate:?}");
        fate.status = status.expect("it was just checked");
        Ok(())
    }

    /// Follows one event in the oracle's own accounts.
    fn account(&mut self, transfer: &Transfer, step: &Step, index: u64) -> Check {
        let id = &transfer.id;
        let (needs, status) = match step.clone() {
            Step::Completed | Step::Held(_) => (None, Status::Completed),
            Step::Released(_) | Step::Counted(_) => return Ok(()),
            Step::Debited(_) => (None, Status::Debited),
            Step::Rejected(reason) => (None, Status::Rejected(reason)),
            Step::Reverted(Reason::Superseded, _) => return self.account_superseded(transfer),
            Step::Reverted(reason, cause) => (None, Status::Reverted { reason, cause }),
            Step::Credited => (Some(Status::Debited), Status::Completed),
            Step::Refunded(reason) => (Some(Status::Debited), Status::Refunded(reason)),
            Step::Settled => (Some(Status::Completed), Status::Completed),
        };
        let is_in_order = self.part(transfer).is_some_and(|(_, part)| part.status == needs);
        ensure!(is_in_order, "P3", "{step:?} of {transfer:?} after {:?}", self.fate(id));
        let mut parts = self.fates.get_mut(id).into_iter().flat_map(|fate| &mut fate.parts);
        let part = parts.find(|it| it.transfer == *transfer).expect("it was just seen");
        part.status = Some(status);

        let amount = i128::from(transfer.amount.0);
        let mut add = |wallet: Option<WalletId>, amount| match wallet {
            Some(wallet) => *self.balances.entry(wallet).or_default() += amount,
            None => self.issued -= amount,
        };
        if matches!(step, Step::Completed | Step::Debited(_)) {
            add(transfer.payer(), -amount);
        }
        if matches!(step, Step::Completed | Step::Credited) {
            add(transfer.payee(), amount);
            part.credited_at = Some(index);
        } else if matches!(step, Step::Refunded(_)) {
            add(transfer.payer(), amount);
        }
        Ok(())
    }

    fn account_superseded(&mut self, transfer: &Transfer) -> Check {
        let fate = self.fate(&transfer.id);
        let lost = fate
            .is_some_and(|it| it.transfer != *transfer || matches!(it.status, Status::Rejected(_)));
        ensure!(lost, "P6", "{transfer:?} was recorded as superseded by {fate:?}");
        ensure!(self.superseded.insert(transfer.clone()), "P3", "{transfer:?} was reverted twice");
        Ok(())
    }

    /// A rejection must be deserved by the books as they are at that very place in the log.
    pub(super) fn check_rejection(
        &self,
        shard: ShardId,
        transfer: &Transfer,
        reason: Reason,
    ) -> Check {
        let books = &self.shard(shard).books;
        let wallet = |id: Option<WalletId>| books.wallet(id?);
        let (payer, payee) = (wallet(transfer.payer()), wallet(transfer.payee()));
        let deserved = match reason {
            Reason::InsufficientFunds => {
                !stays_within_hold(transfer)
                    && !transfer.is_forced()
                    && payer.is_some()
                    && self.free(transfer.id.wallet) < self.least_needed(transfer)
            }
            Reason::HoldNotActive
            | Reason::ExceedsHold
            | Reason::HoldLimit
            | Reason::PayerFrozen => self.holds.deserves(transfer, reason),
            Reason::UnknownPayer => payer.is_none(),
            Reason::PayerClosed => payer.is_some_and(|wallet| wallet.closed),
            Reason::UnknownPayee | Reason::PayeeClosed if !transfer.legs().is_empty() => false,
            Reason::UnknownPayee => payee.is_none(),
            Reason::PayeeClosed => payee.is_some_and(|wallet| wallet.closed),
            // A leader does not count on the redemptions that it has only proposed.
            Reason::SupplyLimit => {
                let room = books.issuable(books.asset_of(transfer)).beyond(Amount(1 << 40));
                let is_funded = transfer.is_forced()
                    && books.version() >= tollgate_ledger::VERSION_20
                    && self.free(transfer.id.wallet) >= transfer.amount.0.into();
                transfer.amount > room && !is_funded
            }
            Reason::AssetMismatch => {
                transfer.legs().is_empty() && self.assets.is_mismatched(transfer)
            }
            Reason::AssetLimit => transfer.payer().is_none() && !transfer.asset().is_default(),
            Reason::LeaderLost | Reason::FundsWithdrawn | Reason::Superseded => false,
            Reason::GroupFailed => false,
            Reason::PayeeLimit => payee.is_some() && self.is_too_much(transfer),
            Reason::UnknownPayment
            | Reason::LegRequired
            | Reason::NotRefundable
            | Reason::ExceedsPayment
            | Reason::PaymentExpired => false,
            Reason::Cancelled => self.cancels.contains(transfer),
        };
        ensure!(deserved, "rejection", "{transfer:?} of {payer:?} was rejected for {reason:?}");
        Ok(())
    }

    fn check_sums(&self, shard: ShardId, window: u32) -> Check {
        let Shard { books, wallets, .. } = self.shard(shard);
        for &id in wallets.iter().filter(|&&id| self.shard_of(id) == shard) {
            let ours = self.balance(id);
            let theirs = books.wallet(id).map(|wallet| books.final_balance(id, wallet).0);
            ensure!(
                ours >= 0 || self.bounds.may_owe.contains(&id),
                "P8",
                "wallet {id} has spent more than its final funds"
            );
            ensure!(theirs == Some(ours), "P7", "wallet {id} has {theirs:?}, and not {ours}");
        }
        let mut escrow = 0;
        let all = || 0..self.shards.len() as ShardId;
        for (source, destination) in all().flat_map(|one| all().map(move |other| (one, other))) {
            let received = self.books(destination).channel(source).received.sequence;
            let in_flight = || self.books(source).channel(destination).after(received);
            escrow += in_flight().map(|it| i128::from(it.receipt.transfer.amount.0)).sum::<i128>();
            let sent = || in_flight().filter(|it| it.receipt.returned.is_none());
            let wholes = sent()
                .map(|it| &it.receipt.transfer)
                .map(|transfer| transfer.membership().map_or(&transfer.id, |it| &it.group));
            // A split or a group that is larger than the whole window goes alone.
            let backlog = sent().count();
            let fits = backlog <= window as usize || HashSet::from_iter(wholes).len() == 1;
            ensure!(fits, "P11", "{backlog} receipts wait in one channel");
        }
        let (balances, issued) = (self.balances.values().sum::<i128>(), self.issued);
        ensure!(
            balances + escrow == issued,
            "P1",
            "{balances} + {escrow} in escrow is not {issued}"
        );
        Ok(())
    }
}

impl Oracle {
    /// Takes the next entry of a shard's log.
    pub(super) fn commit(&mut self, shard: ShardId, position: Position, batch: &Batch) -> Check {
        for op in &batch.ops {
            self.take_op(shard, position, op, batch.at_ms)?;
        }
        self.judge_rejected_group()?;
        let Shard { books, wallets, states, .. } = &mut self.truth.shards[usize::from(shard)];
        states.push((self.tick, State::of(books, wallets)));
        let window = self.settings.window(books.shards());
        self.truth.check_sums(shard, window)
    }

    pub(super) fn take_op(&mut self, shard: ShardId, at: Position, op: &Op, at_ms: u64) -> Check {
        if let Op::Reject(member, reason, _) = op
            && member.membership().is_some()
        {
            self.check_rejected_member((shard, at.term), member, *reason)?;
        } else if let Op::Reject(transfer, reason, _) = op {
            if !self.payment_forbids(transfer, *reason) {
                self.truth.check_rejection(shard, transfer, *reason)?;
            }
            if *reason == Reason::InsufficientFunds {
                self.check_shortfall((shard, at.term), transfer)?;
            }
        }
        if let Op::Upgrade(stage) = op
            && *stage != self.first_stage
        {
            let unready =
                self.truth.shards.iter().position(|it| it.books.stage().accepted < stage.active);
            ensure!(
                unready.is_none(),
                "F33",
                "shard {shard} is at {stage:?} before {unready:?} accepts"
            );
        }
        if let Op::Group(members) = op {
            self.check_group(members)?;
        }
        self.check_bounds((shard, at.term), op)?;
        self.truth.journal.push((shard, at.term, at_ms, op.clone()));
        let ops = Self::ops_alone(op);
        self.apply(shard, at.index, (op, &ops), at_ms)?;
        self.truth.sources.check(&self.truth.shards[usize::from(shard)].books, op)?;
        self.truth.is_within_group = matches!(op, Op::Group(_));
        for (transfer, _) in op.posts() {
            self.check_order((shard, at.term), transfer)?;
        }
        ops.iter().try_for_each(|op| self.follow_op(shard, at, op))?;
        if std::mem::take(&mut self.truth.is_within_group) {
            for (member, _) in op.posts() {
                self.compare_restraint(shard, member.id.wallet)?;
            }
        }
        self.follow_bounds(shard, op)
    }

    fn follow_op(&mut self, shard: ShardId, at: Position, op: &Op) -> Check {
        self.note_op(shard, at, op)?;
        self.follow_holds(shard, op)?;
        self.follow_refunds(shard, op)?;
        let Some(transfer) = op.moves() else { return Ok(()) };
        legs::parts_of(transfer).iter().try_for_each(|part| {
            self.check_shortfalls(part)?;
            self.check_passed_over(part)
        })
    }

    fn apply(&mut self, shard: ShardId, index: u64, (op, ops): (&Op, &[Op]), at_ms: u64) -> Check {
        let Shard { books, archive, heights, .. } = &mut self.truth.shards[usize::from(shard)];
        let (before, result) = (books.last_event(), books.apply(op, at_ms, archive));
        ensure!(result.is_ok(), "books", "shard {shard} committed {op:?}: {result:?}");
        heights.note(books, before);
        let (events, mut touched) = (archive.read(before + 1, usize::MAX), Vec::new());
        for op in ops {
            if let Op::Post(transfer, _) | Op::Reject(transfer, ..) | Op::Revert(transfer, ..) = op
            {
                self.truth.decide(transfer, self.tick);
                touched.push(&transfer.id);
            }
        }
        for event in &events {
            if let Fact::Transfer { transfer, step, .. } = &event.fact {
                self.truth.assets.check_event(transfer, step)?;
                self.truth.account(&alone(&transfer.as_sent()), step, index)?;
                self.truth.check_ceiling(transfer, step)?;
                touched.push(&transfer.id);
                match step {
                    Step::Completed | Step::Credited => self.paths.hit(Path::Completed),
                    Step::Refunded(reason) => self.check_refund(shard, transfer, *reason)?,
                    Step::Rejected(Reason::InsufficientFunds) => {
                        self.paths.hit(Path::RejectedForFunds);
                    }
                    _ => {}
                }
            }
        }
        touched.into_iter().try_for_each(|id| self.truth.add_up(id))
    }

    /// A leg whose payee is on its own shard may come back only if that wallet cannot be paid.
    fn check_refund(&mut self, shard: ShardId, part: &Transfer, reason: Reason) -> Check {
        self.paths.hit(Path::Refunded);
        let books = self.truth.books(shard);
        if let Some(payee) = part.payee().filter(|&payee| books.remote(payee).is_none()) {
            let due = books
                .wallet(payee)
                .map_or(Some(Reason::UnknownPayee), |it| it.closed.then_some(Reason::PayeeClosed))
                .or(self.truth.assets.is_mismatched(part).then_some(Reason::AssetMismatch))
                .or(self.truth.is_too_much(part).then_some(Reason::PayeeLimit));
            let was_checked =
                part.membership().is_some() && self.are_related(part.id.wallet, payee);
            ensure!(due == Some(reason) && !was_checked, "P5", "{part:?} came back for {reason:?}");
            self.paths.hit(Path::LegReturnedWithinShard);
        }
        Ok(())
    }

    fn note_op(&mut self, shard: ShardId, position: Position, op: &Op) -> Check {
        let Shard { books, wallets, cuts, .. } = &mut self.truth.shards[usize::from(shard)];
        match op {
            Op::Post(transfer, acceptance) => {
                let attempt = acceptance.attempt();
                let fate = self.truth.fates.get_mut(&transfer.id).expect("it was applied");
                (fate.attempt, fate.downgraded) = (attempt, acceptance.downgraded());
                self.submissions.check_acceptance(transfer, *acceptance)?;
                return self.check_debit(transfer, attempt);
            }
            Op::Reject(transfer, _, downgraded) => {
                let fate = self.truth.fates.get_mut(&transfer.id).expect("it was applied");
                fate.downgraded = *downgraded;
            }
            Op::Revert(transfer, reason, cause) => {
                return self.check_revert(
                    (shard, position.term),
                    transfer,
                    *reason,
                    cause.as_deref(),
                );
            }
            Op::Supersede(transfer) => return self.check_was_acknowledged(transfer),
            Op::Open(opened) | Op::OpenAs(opened, _) => {
                let asset = if let Op::OpenAs(_, asset) = *op { asset } else { Asset::DEFAULT };
                self.truth.assets.open(opened, asset);
                wallets.extend(opened);
                let count = wallets.iter().filter(|&&id| books.remote(id).is_none()).count() as u64;
                let fits = opened.is_empty() || count <= self.settings.wallets_max;
                ensure!(fits, "P11", "shard {shard} has {count} wallets, which is too many");
            }
            Op::Forget(_) => self.note_horizon(shard)?,
            Op::Close(_) => self.paths.hit(Path::WalletClosed),
            Op::Cut(number) => {
                if *number > cuts.last().map_or(0, |cut| cut.number) + 1 {
                    self.paths.hit(Path::CheckpointSkipped);
                }
                cuts.push(books.cut());
                return self.check_checkpoints();
            }
            _ => {}
        }
        Ok(())
    }

    /// Sums each checkpoint that all shards have now cut.
    fn check_checkpoints(&mut self) -> Check {
        let shards = 0..self.truth.shards.len() as ShardId;
        loop {
            let number = self.truth.checkpoint + 1;
            let cuts = shards.clone().map(|shard| self.truth.cut(shard, number));
            let Some(cuts) = cuts.collect::<Option<Vec<_>>>() else { return Ok(()) };
            // No replica gives its side of a checkpoint that a doubling has interrupted.
            if cuts.iter().any(|cut| cut.channels.len() < cuts.len()) {
                self.truth.checkpoint = number;
                continue;
            }
            let totals = Totals::of(&cuts);
            ensure!(
                totals.as_ref().is_ok_and(|it| it.is_balanced()),
                "P1",
                "checkpoint {number}: {totals:?}"
            );
            if totals.is_ok_and(|totals| totals.escrow > 0) {
                self.paths.hit(Path::CheckpointWithEscrow);
                self.truth.with_escrow.push(number);
            }
            self.truth.checkpoint = number;
        }
    }
}
