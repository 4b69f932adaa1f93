//! The ops that move money: posting a transfer, crediting a receipt, and settling receipts.
//!
//! Each first checks all that could fail, and only then changes anything. The [rulebook](rules) says
//! whether a transfer is allowed. Withdrawals and deposits check again that no money is made or mixed.

use super::{
    Books, Breach, require,
    view::{NOT_OPEN, OTHER_ASSET, OVERDRAFT},
};
use crate::{
    Acceptance, Account, Amount, Archive, Asset, Attempt, Destination, Fact, HoldEnd, Kind,
    Receipt, Report, Return, ShardId, Step, Term, Transfer, Wallet, WalletId,
    rules::{self, Plan},
};

const OVERFLOW: Breach = Breach("money from nowhere");

impl Books {
    /// Takes the whole amount from the source, and delivers each posting or writes a receipt for it.
    pub(super) fn post(
        &mut self,
        transfer: &Transfer,
        acceptance: Acceptance,
        at_ms: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        if let Some((peer, [payer_earlier, payee_earlier])) =
            self.move_plainly(transfer, acceptance)
        {
            self.note_decided(&transfer.id);
            let step = match peer {
                Some(peer) => self.send(peer, transfer, acceptance.attempt(), at_ms),
                None => Step::Completed,
            };
            let (transfer, downgraded) = (transfer.clone(), acceptance.downgraded());
            let fact = Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded };
            self.emit(fact, archive);
            return Ok(());
        }
        require(transfer.membership().is_none(), "a member without its group")?;
        self.post_by_plan(transfer, acceptance, at_ms, archive)
    }

    #[inline(never)]
    pub(super) fn post_by_plan(
        &mut self,
        transfer: &Transfer,
        acceptance: Acceptance,
        at_ms: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(transfer.version() <= self.version(), "a transfer of a later version")?;
        let Plan { asset, hold, .. } = self.plan(transfer)?;
        let transfer = &*transfer.labelled(asset);
        if let Kind::Hold { expires_in_ms } = transfer.kind {
            return self.authorize(transfer, expires_in_ms, hold, archive);
        }
        if let Some(tally) = acceptance.tally() {
            super::refunds::check_voucher(transfer, acceptance)?;
            self.check_tally(transfer, tally, archive)?;
        }
        let returned = rules::returned_legs(self, transfer);
        for (index, payee) in transfer.payees().enumerate() {
            if self.remote(payee).is_none() && returned.reason(index).is_none() {
                let wallet = self.wallet(payee).ok_or(NOT_OPEN)?;
                // All the legs may pay one wallet.
                wallet.balance.checked_add(transfer.amount).ok_or(OVERFLOW)?;
            }
        }
        if transfer.is_forced() {
            self.lend_for(transfer.id.wallet, transfer.amount)?;
        }
        self.withdraw(transfer.source(), transfer.amount, asset)?;
        self.note_decided(&transfer.id);
        transfer.for_each_part(
            #[inline(always)]
            |index, part| {
                let attempt = acceptance.attempt().map(|attempt| attempt.of_part(index));
                let step = match returned.reason(index) {
                    Some(_) => Step::Debited(0),
                    None => self.deliver(part, attempt, at_ms),
                };
                self.record(part, step, acceptance.downgraded(), archive);
            },
        );
        // These come last, because the events that decide a split must stand in a row.
        for (index, leg) in transfer.postings().enumerate() {
            if let Some(reason) = returned.reason(index) {
                if !planted::bug("returned-leg-vanishes") {
                    self.deposit(transfer.id.wallet, leg.amount, asset).expect("it was just taken");
                }
                self.record(&transfer.part(index), Step::Refunded(reason), None, archive);
            }
        }
        if let Some(change) = hold {
            self.draw_on_hold(transfer, change, HoldEnd::Captured, archive);
        }
        if let Some(tally) = acceptance.tally() {
            self.count(transfer, tally, archive);
            if returned.reason(0).is_some() {
                self.count_return(transfer, archive);
            }
        }
        Ok(())
    }

    /// Moves a plain payment in one visit to each of its wallets on this shard, and links those to the
    /// next event. Gives the payee's shard if that is another, and their earlier links. If any rule might
    /// have a say, it changes nothing.
    #[inline(always)]
    fn move_plainly(
        &mut self,
        transfer: &Transfer,
        acceptance: Acceptance,
    ) -> Option<(Option<ShardId>, [u64; 2])> {
        let (from, amount, number) = (transfer.id.wallet, transfer.amount, self.last_event() + 1);
        let Kind::Payment(to) = transfer.kind else { return None };
        let peer = self.remote(to);
        if !transfer.details.is_empty() || peer.is_some() && acceptance.tally().is_some() {
            return None;
        }
        #[inline(always)]
        fn change(
            wallet: Option<&mut Wallet>,
            last_event: u64,
            sum: impl Fn(Amount) -> Option<Amount>,
        ) -> Option<Wallet> {
            let wallet =
                wallet.filter(|it| !it.closed && !it.is_restrained() && it.asset.is_default())?;
            Some(std::mem::replace(
                wallet,
                Wallet { last_event, ..wallet.with_balance(sum(wallet.checked_balance())?) },
            ))
        }
        let payer = change(self.wallets.get_mut(from), number, |it| it.checked_sub(amount))?;
        if peer.is_some() {
            return Some((peer, [payer.last_event, 0]));
        }
        let Some(payee) = change(self.wallets.get_mut(to), number, |it| it.checked_add(amount))
        else {
            self.wallets.put(from, payer);
            return None;
        };
        Some((None, [payer.last_event, payee.last_event]))
    }

    /// Takes the money of one part, which has left its source, as far as this shard can.
    #[inline(always)]
    pub(super) fn deliver(
        &mut self,
        part: &Transfer,
        attempt: Option<Attempt>,
        at_ms: u64,
    ) -> Step {
        match self.destination(part.carried()) {
            Destination::Local(id) => {
                self.deposit(id, part.amount, part.asset()).expect("its payee was checked");
                Step::Completed
            }
            Destination::Remote(peer, _) => self.send(peer, part, attempt, at_ms),
            Destination::Supply => {
                self.change_supply(part.asset(), -i128::from(part.amount.0));
                Step::Completed
            }
        }
    }

    /// Puts the money of one part into a receipt for another shard.
    #[inline(always)]
    fn send(
        &mut self,
        peer: ShardId,
        part: &Transfer,
        attempt: Option<Attempt>,
        at_ms: u64,
    ) -> Step {
        let channel = &mut self.front.channels[usize::from(peer)];
        if planted::bug("receipt-without-asset") {
            return Step::Debited(channel.emit(&part.as_sent(), attempt, None, at_ms));
        }
        let sequence = channel.emit(part, attempt, None, at_ms);
        #[cfg(feature = "successor")]
        crate::successor::date_receipt(self, peer);
        Step::Debited(sequence)
    }

    pub(super) fn credit(
        &mut self,
        source: ShardId,
        term: Term,
        receipt: &Receipt,
        at_ms: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let (peer, transfer) = (usize::from(source), &receipt.transfer);
        require(source < self.shards() && source != self.shard(), "no such channel")?;
        require(receipt.follows(self.channel(source).received), "a receipt out of sequence")?;
        let (posting, asset) = (receipt.posting(), transfer.asset());
        let wallet = match self.destination(posting) {
            Destination::Local(wallet) => wallet,
            Destination::Remote(..) | Destination::Supply => {
                return Err(Breach("a receipt for another shard"));
            }
        };

        if let Some(Return { of, reason }) = receipt.returned {
            let slot = self.channel(source).slot(of).ok_or(Breach("a refund of no receipt"))?;
            let sent = &self.channel(source).outbox[slot];
            require(sent.receipt.transfer == *transfer && !sent.refunded, "a false refund")?;
            self.deposit(wallet, posting.amount, asset)?;
            self.front.channels[peer].outbox[slot].refunded = true;
            self.record(transfer, Step::Refunded(reason), None, archive);
            self.count_return(transfer, archive);
        } else if let Some(reason) = self.returns(self, source, receipt) {
            let returned = Return { of: receipt.head.sequence, reason };
            self.front.channels[peer].emit(transfer, None, Some(returned), at_ms);
        } else {
            self.deposit(wallet, posting.amount, asset)?;
            self.record(transfer, Step::Credited, None, archive);
        }
        let channel = &mut self.front.channels[peer];
        channel.received = receipt.head;
        channel.witness(term, 0);
        Ok(())
    }

    pub(super) fn settle(
        &mut self,
        peer: ShardId,
        report: &Report,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(peer < self.shards(), "no such channel")?;
        let channel = self.channel(peer);
        require(channel.holds(report.through), "a report of receipts that were not sent")?;
        require(report.last_return <= channel.received.sequence, "a settlement before a refund")?;
        for _ in channel.settled()..report.through.sequence {
            let outbox = &mut self.front.channels[usize::from(peer)].outbox;
            let settled = outbox.pop_front().expect("the report was checked");
            if settled.receipt.returned.is_none() && !settled.refunded {
                self.record(&settled.receipt.transfer, Step::Settled, None, archive);
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn open_wallet(&mut self, id: WalletId) -> Result<&mut Wallet, Breach> {
        self.wallets.get_mut(id).filter(|wallet| !wallet.closed).ok_or(NOT_OPEN)
    }

    #[inline(always)]
    fn wallet_of(&mut self, id: WalletId, asset: Asset) -> Result<&mut Wallet, Breach> {
        Some(self.open_wallet(id)?).filter(|wallet| wallet.asset == asset).ok_or(OTHER_ASSET)
    }

    #[inline(always)]
    pub(super) fn withdraw(
        &mut self,
        source: Account,
        amount: Amount,
        asset: Asset,
    ) -> Result<(), Breach> {
        match source {
            Account::Wallet(id) => {
                let wallet = self.wallet_of(id, asset)?;
                let left = wallet.checked_balance().checked_sub(amount);
                *wallet = wallet.with_balance(left.ok_or(OVERDRAFT)?);
            }
            Account::Supply => self.change_supply(asset, amount.0.into()),
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn deposit(
        &mut self,
        id: WalletId,
        amount: Amount,
        asset: Asset,
    ) -> Result<(), Breach> {
        let wallet = self.wallet_of(id, asset)?;
        *wallet =
            wallet.with_balance(wallet.checked_balance().checked_add(amount).ok_or(OVERFLOW)?);
        if wallet.is_restrained() {
            self.collect_debt(id);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;
    use crate::{MemoryArchive, Op};

    #[test]
    fn a_balance_with_a_flipped_bit_is_neither_offered_nor_moved() {
        let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
        let [away, payer, near] = [1, 2, 4].map(|id| WalletId::new(id).unwrap());
        let post = |id: &str, kind| {
            Op::Post(Transfer::new(id.parse().unwrap(), kind, Amount(5)), Acceptance::Durable)
        };
        for op in [Op::Open(vec![payer, near]), post("2:a", Kind::Issue)] {
            books.apply(&op, 0, archive).unwrap();
        }
        let kinds = [Kind::Payment(away), Kind::Payment(near), Kind::Issue];
        for (bit, kind) in (0..64).zip(kinds.into_iter().cycle()) {
            let mut books = books.clone();
            books.wallets.get_mut(payer).unwrap().balance.0 ^= 1 << bit;
            assert!(catch_unwind(AssertUnwindSafe(|| books.unheld(payer))).is_err());
            let apply = || books.apply(&post("2:b", kind), 0, &mut archive.clone());
            assert!(catch_unwind(AssertUnwindSafe(apply)).is_err());
        }
    }

    #[test]
    fn nor_is_it_saved() {
        let (mut books, id) = (Books::new(0, 1), WalletId::new(1).unwrap());
        books.apply(&Op::Open(vec![id]), 0, &mut MemoryArchive::default()).unwrap();
        books.wallets.get_mut(id).unwrap().balance.0 ^= 1;
        let save = || Vec::from_iter((0..crate::PAGES).map(|it| books.page(it)));
        assert!(catch_unwind(AssertUnwindSafe(save)).is_err());
    }
}
