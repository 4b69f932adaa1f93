//! A transfer's way through a leader, from its submission to its last answer.
//!
//! An ID is decided once. So admission, the in-flight table, refunds and the retention must agree on
//! who has it at every step, and this is the one place that moves a transfer between them.

mod fundings;
mod groups;

use std::time::Instant;

use tollgate_ledger::{
    Amount, Op, Reason, Receipt, ShardId, Status, Tally, Term, Tier, Transfer, TransferId,
    WalletId, rules::reason_if_short,
};
use tollgate_speculation::Offer;
use tollgate_wire::{Refusal, Reply, Settings, Trial};

use self::groups::Groups;
use crate::{
    Caller, Context,
    admission::{Admission, Decision, Delay, RefusedHolds, Review},
    commons::Commons,
    inflight::{InFlightTable, Need},
    payees::Payees,
    peer::{
        Disagreement, Receipts,
        message::{ChannelItem, DelayNotice, FundingQuery},
    },
    read_index::Deferred,
    reads::Task,
    refunds::Refunds,
    request::{check_transfer, follow_up_bytes},
    retention::{KeyRules, Retention},
    roll::RollCalls,
    watcher::{Inquiry, Interest, Submission, Wait},
};

/// How many of those who had joined a refused transfer are served. The others are told to ask again.
const JOINED_SERVED_MAX: usize = 8;
const WITHOUT_GROUP: &str = "this member's group has not been decided; send the whole group";

/// What can be said of a new transfer before its money is looked for.
enum Vetted {
    /// With its tally, if it is a refund.
    Pass(Option<Tally>),
    Wait(Delay),
    Refuse(Refusal),
    Reject(Reason),
}

pub(crate) struct Transfers {
    admission: Admission,
    refused_holds: RefusedHolds,
    inflight: InFlightTable,
    groups: Groups,
    refunds: Refunds,
    payees: Payees,
    retention: Retention,
    /// As of the last poll.
    wall_ms: u64,
    /// How much later it may really be.
    doubt_ms: u64,
}

impl Transfers {
    pub fn new(
        cx: &Context,
        commons: &mut Commons,
        wall_ms: u64,
        term: Term,
        settings: &Settings,
    ) -> Self {
        let secret = *cx.books.secret().expect("a term begins by making sure of it");
        let mut retention = Retention::new(cx.now, settings, cx.books);
        if !cx.books.is_recovering() {
            commons.proposer.extend(retention.advance([]));
        }
        Self {
            admission: Admission::new(cx.now),
            refused_holds: RefusedHolds::default(),
            inflight: InFlightTable::new(term, secret, commons.budgets.in_flight_max()),
            groups: Groups::default(),
            refunds: Refunds::new(cx.now, term),
            payees: Payees::default(),
            retention,
            wall_ms,
            doubt_ms: 0,
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let waiting = self.admission.into_callers().into_iter().chain(self.groups.into_callers());
        self.inflight.into_callers().into_iter().chain(waiting)
    }

    pub fn set_clock(&mut self, wall_ms: u64) {
        self.wall_ms = wall_ms;
    }

    pub fn set_clock_doubt(&mut self, doubt_ms: u64) {
        self.doubt_ms = doubt_ms;
    }

    pub fn inflight(&mut self) -> &mut InFlightTable {
        &mut self.inflight
    }

    /// A recovery may have brought back later ones.
    pub fn forget_recalled_tallies(&mut self, now: Instant) {
        self.refunds.forget_recalled();
        self.refunds.trim(now, &self.inflight);
    }

    pub fn refunds(&mut self) -> &mut Refunds {
        &mut self.refunds
    }

    pub fn payees(&mut self) -> &mut Payees {
        &mut self.payees
    }

    pub fn retention(&mut self) -> &mut Retention {
        &mut self.retention
    }

    pub fn key_rules(&self) -> KeyRules {
        // A key is too far ahead only if it is so at the latest time that it may be.
        self.retention.key_rules(self.wall_ms.saturating_add(self.doubt_ms))
    }

    /// How many are under way.
    pub fn len(&self) -> usize {
        self.inflight.len()
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.inflight.contains(id)
    }

    /// Whether any has yet to be decided.
    pub fn is_any_waiting(&self) -> bool {
        self.admission.is_any_waiting()
    }

    /// Whether any of this payer's has.
    pub fn has_line(&self, payer: WalletId) -> bool {
        self.admission.has_waiters(payer)
    }

    #[cfg(test)]
    pub fn has_place(&mut self, transfer: &Transfer) -> bool {
        self.admission.kept_delay(transfer).is_some()
    }

    pub fn puts_off_void(&mut self, now: Instant, hold: &TransferId) -> bool {
        self.admission.puts_off_void(now, hold)
    }

    pub fn next_wake(&self, polled_at: Instant) -> Option<Instant> {
        let refunds = (!self.refunds.is_idle()).then_some(polled_at);
        self.admission.next_wake().into_iter().chain(refunds).min()
    }

    pub fn tick(&mut self, cx: &Context, commons: &mut Commons) {
        self.admission.trim(cx.now);
        self.groups.trim();
        self.payees.trim(cx.now);
        self.refunds.trim(cx.now, &self.inflight);
        self.retention.tick(cx.now, self.wall_ms, cx.books, commons.shelving.proven);
        commons.proposer.extend(self.retention.record_pace());
        if !commons.pause.is_on() {
            commons.proposer.extend(self.retention.search.poll(cx.books, cx.archive));
        }
        if !cx.books.is_recovering() {
            commons.proposer.extend(self.retention.advance(self.inflight.undecided()));
        }
    }
}

/// From clients.
impl Transfers {
    /// A hint that these transfers are about to be submitted.
    #[inline]
    pub fn anticipate(&self, transfers: &[&Transfer]) {
        transfers.iter().for_each(|transfer| self.inflight.prefetch(&transfer.id));
    }

    #[inline(always)]
    pub fn check_load(&self, cx: &Context, commons: &Commons) -> Result<(), Refusal> {
        let is_overloaded =
            commons.proposer.is_full(cx.now) || self.inflight.is_full() || cx.archive.is_behind();
        commons.check_open().and(if is_overloaded { Err(Refusal::Overloaded) } else { Ok(()) })
    }

    /// A transfer with a new ID is admitted. Any other is a resend, which can only ask about the first.
    #[inline(always)]
    pub fn submit(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
    ) -> Result<(), Refusal> {
        check_transfer(cx.books, &submission.transfer, &submission.after)?;
        match submission.trial() {
            Some(_) => self.submit_trial(cx, commons, submission),
            None => self.submit_checked(cx, commons, submission),
        }
    }

    #[inline(never)]
    fn submit_trial(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
    ) -> Result<(), Refusal> {
        let (row, trial) = (&submission.transfer, submission.trial().expect("it is on trial"));
        if trial == Trial::Withdrawal {
            self.admission.withdraw_rows(cx.now, row, submission.sender.caller.session);
            return Err(Refusal::FundsPending(None));
        }
        self.admission.link_row(cx.now, row, trial);
        if trial == Trial::Opening {
            return Err(Refusal::FundsPending(None));
        }
        let id = row.id.clone();
        self.submit_checked(cx, commons, submission)
            .inspect_err(|refusal| self.admission.refuse_row(&id, refusal))
    }

    #[inline(always)]
    fn submit_checked(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
    ) -> Result<(), Refusal> {
        let id = &submission.transfer.id;
        // A member only asks, and a later leader may have decided its group.
        let is_member = submission.transfer.membership().is_some();
        if is_member || self.inflight.contains(id) || cx.books.knows(id, cx.archive) {
            return self.resend(cx, commons, submission);
        }
        self.key_rules().check_new(cx.books, cx.archive, id)?;
        self.check_load(cx, commons).inspect_err(|_| self.put_off(cx, commons, &submission))?;
        self.admit(cx, commons, submission);
        Ok(())
    }

    /// Decides a new transfer, refuses it, or makes it wait.
    #[inline(always)]
    fn admit(&mut self, cx: &mut Context, commons: &mut Commons, mut submission: Submission) {
        let tried = match self.admission.kept_delay(&submission.transfer) {
            Some(delay) => Err(delay),
            None if self.admission.follows_overflow(&submission) => {
                Ok(Decision::Refused(Refusal::Overloaded))
            }
            // After `FundsPending`, a trial would get a place, and put the void off again.
            None if self.admission.follows_void(cx.now, &submission.transfer) => {
                Ok(Decision::Refused(Refusal::FundsReserved))
            }
            None => self.decide(cx, commons, &mut submission),
        };
        let delay = match tried {
            Ok(decision) => return self.conclude(cx, commons, submission, decision),
            Err(delay) => delay,
        };
        let (class, bytes) = delay.needs(&submission);
        let id = &submission.transfer.id;
        match commons.budgets.admit_payment(submission.sender.caller, id.wallet, class, bytes) {
            Ok(permit) => {
                self.inflight.open(id.clone(), None);
                self.admission.join(cx.now, submission, permit);
            }
            Err(refusal) => {
                if class.may_be_funded() {
                    self.admission.note_overflow(&submission);
                }
                self.refuse(cx, commons, submission, refusal);
            }
        }
    }

    fn decide(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: &mut Submission,
    ) -> Result<Decision, Delay> {
        let tally = match self.vet(cx, commons, submission) {
            Vetted::Pass(tally) => tally,
            Vetted::Wait(delay) => return Err(delay),
            Vetted::Refuse(refusal) => return Ok(Decision::Refused(refusal)),
            Vetted::Reject(reason) => {
                let Submission { transfer, sender, .. } = submission;
                commons.reject(cx.now, sender.caller, transfer, reason, sender.downgraded);
                return Ok(Decision::Rejected);
            }
        };
        commons.speculate(cx.now, |speculation, peers| {
            let decision = self.admission.decide(cx, speculation, peers, submission)?;
            if let (Some(tally), Decision::Tentative(_) | Decision::Posted) = (tally, &decision) {
                speculation.count_refund(tally, self.refunds.voucher(&submission.transfer));
                self.refunds.accept(&submission.transfer, tally);
            }
            Ok(decision)
        })
    }

    #[inline(always)]
    fn vet(&mut self, cx: &mut Context, commons: &mut Commons, submission: &Submission) -> Vetted {
        let token = commons.tokens.check_token(cx, submission.sender.caller);
        if let Err(refusal) = token.and_then(|()| commons.check_open()) {
            return Vetted::Refuse(refusal);
        }
        let must_fail = submission.trial().is_some_and(|trial| match trial {
            Trial::First | Trial::Leaving(..) => false,
            Trial::Behind(earlier) => self.is_undecided(cx, earlier),
            Trial::Opening | Trial::Place(_) | Trial::Withdrawal => true,
        });
        if must_fail {
            return Vetted::Refuse(Refusal::FundsPending(None));
        }
        let Submission { transfer, sender, .. } = submission;
        let mut tally = None;
        if let Some(payment) = transfer.refund_of() {
            match self.refunds.check(cx, &mut commons.peers, transfer, sender.since) {
                Err(refusal) => return Vetted::Refuse(refusal),
                Ok(None) if cx.books.is_shelved(&payment.transfer) => {
                    return Vetted::Wait(Delay::Store);
                }
                Ok(None) => {
                    return Vetted::Wait(Delay::Payment(
                        cx.books.shard_map().shard_of(payment.transfer.wallet),
                    ));
                }
                Ok(Some(Err(reason))) if cx.books.is_recovering() => {
                    return Vetted::Refuse(Refusal::Recovering(reason));
                }
                Ok(Some(Err(reason))) => return Vetted::Reject(reason),
                Ok(Some(Ok(next))) => tally = Some(next),
            }
        }
        if cx.books.is_recovering() {
            match self.payees.are_opened(cx, commons, transfer, sender.since) {
                Ok(true) => {}
                Ok(false) => return Vetted::Refuse(Refusal::Recovering(Reason::UnknownPayee)),
                Err(shard) => return Vetted::Wait(Delay::Payment(shard)),
            }
        }
        if transfer.drawn_hold().is_some_and(|hold| self.awaits_grant(cx, &hold, submission)) {
            return Vetted::Refuse(Refusal::FundsPending(None));
        }
        Vetted::Pass(tally)
    }

    /// Admits a transfer that has been narrowed. If it must wait, it has the place that it had.
    #[cold]
    #[inline(never)]
    fn admit_again(&mut self, cx: &mut Context, commons: &mut Commons, submission: Submission) {
        self.admit(cx, commons, submission);
    }

    /// Takes note of a new transfer that the leader cannot take now.
    #[cold]
    fn put_off(&mut self, cx: &Context, commons: &mut Commons, submission: &Submission) {
        self.note_refused(cx, &submission.transfer);
        if commons.pause.is_on() {
            self.admission.place_paused(cx.now, submission, &mut commons.budgets);
        }
    }

    fn note_refused(&mut self, cx: &Context, transfer: &Transfer) {
        if transfer.is_hold() && !cx.books.is_recovering() {
            self.refused_holds.insert(&transfer.id);
        }
    }

    /// Whether this ID is unused, or its transfer only waits.
    fn is_undecided(&self, cx: &Context, id: &TransferId) -> bool {
        self.admission.is_waiting(id)
            || !self.inflight.contains(id) && !cx.books.knows(id, cx.archive)
    }

    /// Whether any transfer may still take this ID.
    fn is_unused(&self, cx: &Context, id: &TransferId) -> bool {
        !self.inflight.contains(id) && !has_ended(cx, id)
    }

    /// Whether a capture is ahead of the authorisation of its hold, or of that one's resend.
    fn awaits_grant(&self, cx: &Context, hold: &TransferId, capture: &Submission) -> bool {
        cx.books.hold(hold).is_none()
            // A trial has replaced its `after`, which may have named the hold.
            && (capture.trial().is_some() || capture.fundings().contains(hold) || self.refused_holds.may_contain(hold))
            && self.is_unused(cx, hold)
    }

    #[inline(always)]
    fn conclude(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
        decision: Decision,
    ) {
        if !matches!(decision, Decision::Refused(_)) {
            self.retention.note_accepted(&submission.transfer.id);
        }
        match decision {
            Decision::Tentative(depends_on) => {
                let Submission { transfer, sender, .. } = submission;
                let opening = commons.speculation.opening_asset(transfer.id.wallet);
                self.inflight.open_tentative(cx, &transfer, sender, depends_on, opening);
            }
            Decision::Posted => {
                commons.proposer.mark_payer_waiting();
                self.inflight.open_posted(&submission.transfer, submission.sender);
            }
            Decision::Rejected => {
                commons.proposer.mark_urgent();
                self.inflight.open(submission.transfer.id, Some(submission.sender));
            }
            // Nobody has asked about that funding, so the resend is tried in this one's place.
            Decision::Unfunded if self.inflight.has_resend_naming_more(&submission) => {
                self.refuse(cx, commons, submission, Refusal::FundsPending(None));
            }
            Decision::Unfunded if cx.books.is_recovering() => {
                let reason = reason_if_short(&submission.transfer);
                self.refuse(cx, commons, submission, Refusal::Recovering(reason));
            }
            Decision::Unfunded if let Some(amount) = narrowed(cx, commons, &submission) => {
                let transfer = Transfer { amount, ..submission.transfer };
                self.admit_again(cx, commons, Submission { transfer, ..submission });
            }
            Decision::Unfunded => {
                if !submission.handling.wait_for_funds {
                    commons.proposer.mark_payer_waiting();
                }
                let Submission { transfer, sender, .. } = submission;
                let reason = reason_if_short(&transfer);
                commons.reject(cx.now, sender.caller, &transfer, reason, sender.downgraded);
                self.inflight.open(transfer.id, Some(sender));
            }
            Decision::Refused(refusal) => self.refuse(cx, commons, submission, refusal),
        }
    }

    #[cold]
    fn refuse(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
        refusal: Refusal,
    ) {
        match (submission.trial(), &refusal) {
            (None, _) => cx.counters.refused += 1,
            (Some(_), Refusal::FundsPending(_)) => {
                self.admission.place_row(cx.now, &submission, &mut commons.budgets);
            }
            (Some(_), _) => self.admission.refuse_row(&submission.transfer.id, &refusal),
        }
        cx.answer(submission.sender.caller, Err(refusal));
        self.free(cx, commons, &submission.transfer);
    }

    /// The ID of a refused transfer is free again, so a resend that had joined it now has a turn of its own.
    fn free(&mut self, cx: &mut Context, commons: &mut Commons, transfer: &Transfer) {
        self.note_refused(cx, transfer);
        let id = &transfer.id;
        let mut joined = self.inflight.abandon(id);
        for watcher in joined.by_ref().take(JOINED_SERVED_MAX) {
            self.inquire(cx, commons, Inquiry { id: id.clone(), watcher });
        }
        joined.for_each(|watcher| cx.answer(watcher.caller, Err(Refusal::Undecided)));
    }

    #[cold]
    fn resend(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        submission: Submission,
    ) -> Result<(), Refusal> {
        self.admission.forget_row(cx.now, &submission.transfer);
        let bytes = follow_up_bytes(&submission.transfer, &submission.after);
        let is_stuck = commons.peers.is_stuck(cx.books, &submission.transfer);
        let mut inquiry = submission.into_resend();
        if inquiry.answer_if_terminal(cx) == Wait::Keep {
            let permit = commons.budgets.admit_follow_up(inquiry.watcher.caller, bytes, is_stuck);
            // Refusing a resend as overloaded would suggest that the transfer did not happen.
            let permit = permit.map_err(|_| Refusal::Undecided)?;
            // An instant answer rests on the lease, as a first sender's does. The other tiers have time
            // for a read index, which rests on no clock.
            let need =
                if inquiry.watcher.wait == Tier::Instant && commons.speculation.has_lease(cx.now) {
                    Need::Inquire(inquiry.with_permit(permit))
                } else {
                    Need::ReadIndex(permit, inquiry)
                };
            self.meet(cx, commons, need);
        }
        Ok(())
    }

    /// Makes sure that a transfer's ID is decided, by rejecting the transfer if none has been accepted
    /// under it. Until that is committed the client asks again.
    pub fn cancel(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        caller: Caller,
        transfer: Transfer,
    ) -> Result<(), Refusal> {
        check_transfer(cx.books, &transfer, &[])?;
        // Its event names the group that this leader has seen it in, and none on the caller's word.
        let place = self.admission.membership_of(&transfer);
        let transfer = transfer.with_membership(place);
        self.use_up(cx, commons, caller, transfer)?;
        cx.answer(caller, Ok(Reply::Done));
        Ok(())
    }

    /// The same for a void that has found no hold, since it may have overtaken the authorisation.
    pub fn forestall_hold(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        caller: Caller,
        id: TransferId,
    ) -> Result<(), Refusal> {
        self.use_up(cx, commons, caller, Transfer::unseen_hold(id))
    }

    fn use_up(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        caller: Caller,
        transfer: Transfer,
    ) -> Result<(), Refusal> {
        let id = transfer.id.clone();
        if cx.books.knows(&id, cx.archive) {
            return Ok(());
        }
        if !self.inflight.contains(&id) || self.inflight.is_unaccepted(&id) {
            self.key_rules().check_new(cx.books, cx.archive, &id)?;
            if cx.books.is_recovering() {
                return Err(Refusal::Recovering(Reason::Cancelled));
            }
            self.check_load(cx, commons)?;
        }
        let displaced = self.interrupt(cx, commons, &id);
        if !self.inflight.contains(&id) {
            self.retention.note_accepted(&id);
            self.admission.forget_row(cx.now, &transfer);
            self.inflight.open(id, None);
            commons.reject(cx.now, caller, &transfer, Reason::Cancelled, None);
        }
        displaced.into_iter().for_each(|inquiry| self.inquire(cx, commons, inquiry));
        commons.proposer.mark_urgent();
        Err(Refusal::Undecided)
    }

    /// Frees the ID of a transfer that is merely waiting, for a ticket or a cancel that steady resends
    /// could otherwise put off for ever. Returns all who waited for it, with its sender as a resender.
    fn interrupt(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        id: &TransferId,
    ) -> Vec<Inquiry> {
        if self.inflight.is_unaccepted(id)
            && let Some(submission) = self.admission.remove(cx.now, id)
        {
            if submission.transfer.membership().is_some() {
                return self.interrupt_group(cx, commons, &submission.transfer);
            }
            let joined =
                self.inflight.abandon(id).map(|watcher| Inquiry { id: id.clone(), watcher });
            return joined.chain([submission.into_resend()]).collect();
        }
        Vec::new()
    }

    pub fn inquire(&mut self, cx: &mut Context, commons: &mut Commons, inquiry: Inquiry) {
        // A ticket for an ID that is merely waiting is from a lost attempt. Its verdict comes first.
        let is_ticket = matches!(inquiry.watcher.interest(), Interest::Ticket(_));
        let displaced =
            if is_ticket { self.interrupt(cx, commons, &inquiry.id) } else { Vec::new() };
        let keys = self.key_rules();
        let need = self.inflight.inquire(cx, &commons.peers, keys, inquiry);
        self.meet(cx, commons, need);
        displaced.into_iter().for_each(|inquiry| self.inquire(cx, commons, inquiry));
    }

    pub fn meet(&mut self, cx: &mut Context, commons: &mut Commons, need: Need) {
        match need {
            Need::Nothing => {}
            Need::Inquire(inquiry) => self.inquire(cx, commons, inquiry),
            Need::ReadIndex(permit, inquiry) => {
                commons.read_index.defer(cx.now, Deferred::Client(permit, Task::Inquiry(inquiry)));
            }
            Need::Commit => commons.proposer.mark_urgent(),
            Need::Propose(op) => {
                if let Op::Revert(lost, ..) = &op {
                    self.retention.note_accepted(&lost.id);
                }
                commons.pause.propose_revert(&mut commons.proposer, op);
            }
            Need::Supersede(transfer) => {
                if self.check_load(cx, commons).is_ok()
                    && let Some(op) = self.inflight.supersede(transfer)
                {
                    commons.proposer.push_urgent(op);
                }
            }
            Need::Admit(Submission { transfer, sender, .. }) if transfer.membership().is_some() => {
                cx.answer(sender.caller, Err(Refusal::Invalid(WITHOUT_GROUP.into())));
            }
            Need::Admit(submission) => self.admit(cx, commons, submission),
        }
    }

    /// Tries again the waiting transfers that are due, and asks other shards what they need to know.
    pub fn review_waiting(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        roll: &mut RollCalls,
        settings: &Settings,
    ) {
        if self.refunds.has_work() {
            for wallet in self.refunds.poll(cx, &self.inflight, commons) {
                if self.admission.has_waiters(wallet) {
                    self.admission.wake(cx.now, wallet);
                }
            }
        }
        let (now, timers) = (cx.now, [self.admission.next_wake(), roll.next_review()]);
        if timers.into_iter().flatten().all(|due| now < due) {
            return;
        }
        let review = &mut Review::new(roll.review(now, &mut commons.peers), settings);
        roll.poll_over().for_each(|wallet| self.admission.wake(now, wallet));
        while let Some(mut waiter) = self.admission.next_due(now, review, &commons.speculation) {
            let is_member = waiter.submission.transfer.membership().is_some();
            let tried = match is_member {
                true => self.review_member(cx, commons, &waiter.submission.transfer),
                false => self.decide(cx, commons, &mut waiter.submission),
            };
            let settled = self.admission.settle(cx, review, commons, waiter, tried);
            match settled {
                Some((member, decision)) if is_member => {
                    self.conclude_member(cx, commons, &member.transfer, decision)
                }
                Some((submission, decision)) => self.conclude(cx, commons, submission, decision),
                None => {}
            }
        }
        roll.update(now, &review.short, &review.done);
        self.send_queries(cx, commons);
    }
}

/// From other shards.
impl Transfers {
    pub fn take_channel_item(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        from: (ShardId, Term),
        item: ChannelItem,
    ) -> Result<(), Disagreement> {
        let (now, books, (peer, _)) = (cx.now, cx.books, from);
        match item {
            ChannelItem::Receipt(receipt, is_awaited) => {
                if is_awaited {
                    commons.proposer.mark_urgent();
                }
                self.admission.note_payment(now, &receipt.transfer.id, receipt.posting());
                if commons
                    .peers
                    .get_mut(peer)
                    .channel
                    .take_receipt(books, peer, &receipt, is_awaited)?
                    && let Some(receipt) = commons.recovery.admit(books, from, receipt)
                {
                    commons.speculate(now, |it, _| it.credit(now, books, from, receipt));
                }
            }
            ChannelItem::Report(report) => {
                commons.peers.get_mut(peer).take_report(now, report);
                self.settle(cx, commons, peer);
            }
            ChannelItem::Reported(sequence) => {
                if sequence > books.channel(peer).received.sequence {
                    return Err(Disagreement);
                }
            }
        }
        Ok(())
    }

    /// The credit of a receipt from `source` has committed.
    pub fn credited(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        source: ShardId,
        receipt: &Receipt,
    ) {
        self.inflight.credited(cx, receipt);
        commons.peers.get_mut(source).credited(cx, receipt);
        self.settle(cx, commons, source);
    }

    pub fn tell_debited(&mut self, cx: &mut Context, peer: ShardId, receipts: Receipts) {
        self.inflight.tell_all(cx, peer, receipts, &Status::Debited);
    }

    pub fn note_offer(&mut self, now: Instant, offer: &Offer) {
        self.admission.note_payment(now, &offer.transfer.id, offer.posting());
    }

    pub fn take_funding_reply(
        &mut self,
        now: Instant,
        query: &FundingQuery,
        coming: Option<Amount>,
    ) {
        self.admission.take_reply(now, query, coming);
    }

    /// Completes the transfers that `peer` has reported.
    fn settle(&mut self, cx: &mut Context, commons: &mut Commons, peer: ShardId) {
        while commons.peers.get(peer).channel.has_waiting_reports() {
            let settlement = commons.peers.get_mut(peer).next_settlement(cx);
            match settlement {
                Ok(Some((report, receipts))) => {
                    self.inflight.tell_all(cx, peer, receipts, &Status::Completed);
                    commons.proposer.extend([Op::Settle(peer, report)]);
                }
                Ok(None) => return,
                Err(Disagreement) => return commons.suspect(cx.now, peer),
            }
        }
    }

    pub fn take_notice(&mut self, now: Instant, notice: DelayNotice) {
        self.admission.take_notice(now, notice);
    }
}

/// If this unfunded transfer pays what its payer has: that amount, unless it is nothing.
///
/// Unless it waits for no funds, every shard has had its say by now, so the amount includes all that was acknowledged before it was sent.
fn narrowed(cx: &Context, commons: &Commons, submission: &Submission) -> Option<Amount> {
    let (transfer, is_impatient) = (&submission.transfer, !submission.handling.wait_for_funds);
    transfer.up_to()?;
    let obtainable =
        commons.speculation.obtainable(cx.now, cx.books, transfer.id.wallet, is_impatient);
    Some(obtainable.min(transfer.amount - Amount(1))).filter(|it| !it.is_zero())
}

/// Whether this ID is used up for good. That is committed, so a deposed leader may say it too.
fn has_ended(cx: &Context, id: &TransferId) -> bool {
    cx.books.knows(id, cx.archive) || cx.books.bars(id, cx.archive)
}
