//! The way of a new transfer: it is tried against the money that earlier ones have not reserved, and
//! then it is accepted, rejected, refused, or left to [wait](super::waiting).

use std::time::{Duration, Instant};

use tollgate_ledger::{Amount, Books, Op, Reason, Tier, TransferId, WalletId};
use tollgate_speculation::{Cap, Mode, Obstacle, Verdict};
use tollgate_wire::Refusal;

use super::{
    Leader,
    exchange::Item,
    links::Priority,
    queries::FundingQuery,
    waiting::{Course, Delay, Submission, Waiter},
};
use crate::Context;

/// How many waiting transfers one poll visits. Each funding that one names counts as another.
const REVIEW_STEP_MAX: usize = 1_024;
/// How many of those who had joined a refused transfer are served. The others are told to ask again.
const JOINED_SERVED_MAX: usize = 8;

/// The end of a transfer's admission.
enum Decision {
    /// Accepted as instant, on the strength of these other uncommitted transfers.
    Tentative(Vec<TransferId>),
    /// Its debit has been proposed.
    Posted,
    /// Its rejection has been proposed.
    Rejected,
    Refused(Refusal),
}

impl Leader {
    /// Decides a transfer, refuses it, or makes it wait.
    pub(super) fn admit(&mut self, cx: &mut Context, mut submission: Submission) {
        let delay = match self.try_to_decide(cx, &mut submission) {
            Ok(decision) => return self.conclude(cx, submission, decision),
            Err(delay) => delay,
        };
        let (id, (class, bytes)) = (&submission.transfer.id, submission.needs(delay));
        match self.budgets.admit_payment(submission.sender.caller, id.wallet, class, bytes) {
            Ok(permit) => {
                self.inflight.open(id.clone(), None);
                self.waiting.join(cx.now, submission, permit);
            }
            Err(refusal) => self.conclude(cx, submission, Decision::Refused(refusal)),
        }
    }

    fn try_to_decide(
        &mut self,
        cx: &mut Context,
        Submission { transfer, downgrade, sender, .. }: &mut Submission,
    ) -> Result<Decision, Delay> {
        if let Err(refusal) = self.check_unrevoked(sender.caller) {
            return Ok(Decision::Refused(refusal));
        }
        let mut mode = self.mode(cx.now, cx.books, transfer.id.wallet);
        let peer = transfer.payee().and_then(|payee| cx.books.remote(payee));
        mode.is_halted = peer.is_some_and(|peer| self.is_halted(peer));
        loop {
            mode.instant = sender.wait == Tier::Instant;
            mode.downgraded = sender.downgraded.filter(|_| !planted::bug("unrecorded-downgrade"));
            let dependent = self.speculation.dependent_count();
            let verdict = self.speculation.submit(cx.now, cx.books, transfer, mode);
            self.queue_news(cx.now);
            return match verdict {
                Verdict::Tentative(depends_on) => {
                    cx.counters.dependent +=
                        (self.speculation.dependent_count() - dependent) as u64;
                    Ok(Decision::Tentative(depends_on))
                }
                Verdict::Posted => Ok(Decision::Posted),
                Verdict::Rejected => Ok(Decision::Rejected),
                Verdict::Capped(cap) if *downgrade => {
                    (sender.wait, sender.downgraded) = (Tier::Fast, Some(cap));
                    cx.counters.downgraded[cap as usize] += 1;
                    continue;
                }
                Verdict::Capped(cap @ (Cap::Handover | Cap::Allowance)) => Err(Delay::Capped(cap)),
                Verdict::Capped(cap) => Ok(Decision::Refused(Refusal::Capped(cap))),
                // A shard that is out of reach frees no room within the wait.
                Verdict::Blocked(Obstacle::Window)
                    if mode.is_halted || peer.is_some_and(|it| self.roll.is_absent(cx.now, it)) =>
                {
                    Ok(Decision::Refused(Refusal::WindowFull))
                }
                Verdict::Blocked(obstacle) => Err(Delay::Blocked(obstacle)),
            };
        }
    }

    /// What the transfers that wait in `wallet`'s line mean for the one behind them.
    fn mode(&mut self, now: Instant, books: &Books, wallet: WalletId) -> Mode {
        if !self.waiting.has_line(wallet) {
            return Mode::default();
        }
        let mut coming = self.waiting.coming(wallet);
        let mut expected = self.speculation.available(books, wallet).saturating_add(coming);
        for (source, amount) in self.speculation.unshown(wallet) {
            coming = coming.saturating_add(amount);
            // An absent shard's offer may still come true, but not within anybody's wait.
            if !self.roll.is_absent(now, source) {
                expected = expected.saturating_add(amount);
            }
        }
        Mode { coming, reserved: self.waiting.reserved(wallet, expected), ..Mode::default() }
    }

    fn conclude(&mut self, cx: &mut Context, submission: Submission, decision: Decision) {
        let transfer = &submission.transfer;
        if matches!(decision, Decision::Tentative(_) | Decision::Posted) {
            self.waiting.note_payment(cx.now, &transfer.id, transfer.payee());
        }
        match decision {
            Decision::Tentative(depends_on) => self.acknowledge(cx, submission, depends_on),
            Decision::Posted => {
                self.rounds.mark_urgent();
                self.inflight.open_posted(submission.transfer, submission.sender);
            }
            Decision::Rejected => {
                self.rounds.mark_urgent();
                self.inflight.open(submission.transfer.id, Some(submission.sender));
            }
            Decision::Refused(refusal) => {
                cx.counters.refused += 1;
                cx.answer(submission.sender.caller, Err(refusal));
                // The ID is free again. A resend that had joined now has a turn of its own.
                let mut joined = self.inflight.abandon(&transfer.id);
                for watcher in joined.by_ref().take(JOINED_SERVED_MAX) {
                    self.answer_inquiry(cx, transfer.id.clone(), watcher);
                }
                joined.for_each(|watcher| cx.answer(watcher.caller, Err(Refusal::Undecided)));
            }
        }
    }

    /// Tries again the waiting transfers that are due, and asks other shards what they need to know.
    pub(super) fn review_waiting(&mut self, cx: &mut Context) {
        let timers = [self.waiting.next_wake(), self.roll.next_wake()];
        if timers.into_iter().flatten().all(|due| cx.now < due) {
            return;
        }
        self.roll.review(cx.now);
        self.roll.poll_over().for_each(|wallet| self.waiting.wake(cx.now, wallet));
        let mut visited = 0;
        while visited < REVIEW_STEP_MAX
            && let Some(wallet) = self.waiting.begin_step(cx.now)
        {
            let mut awaits_lots = false;
            while visited < REVIEW_STEP_MAX
                && let Some(waiter) = self.waiting.visit(wallet)
            {
                visited += 1 + waiter.submission.after.len();
                awaits_lots |=
                    self.review(cx, waiter) == Some(Delay::Blocked(Obstacle::PendingFunds));
            }
            if awaits_lots {
                self.waiting.hurry_lots(cx.now, wallet, self.speculation.lots_of(wallet));
            }
            self.waiting.end_step(cx.now, wallet);
            if !self.waiting.has_line(wallet) {
                self.roll.forget(wallet);
            }
        }
        self.send_queries(cx);
    }

    /// Tries a waiting transfer again if it is due. If it then has to wait on, says for what.
    fn review(&mut self, cx: &mut Context, mut waiter: Waiter) -> Option<Delay> {
        if !waiter.is_due(cx.now) {
            self.waiting.keep(waiter);
            return None;
        }
        let wait = Duration::from_millis(self.settings.funds_wait_ms);
        let decision = match self.try_to_decide(cx, &mut waiter.submission) {
            Ok(decision) => decision,
            Err(delay) => {
                match self.waiting.course(cx.now, &mut waiter, delay, wait, &mut self.roll) {
                    Course::Wait => {
                        self.waiting.keep(waiter);
                        return Some(delay);
                    }
                    Course::Refuse(refusal) => Decision::Refused(refusal),
                    Course::Reject => self.decline(&waiter.submission),
                }
            }
        };
        let submission = self.waiting.leave(waiter);
        self.conclude(cx, submission, decision);
        None
    }

    /// Rejects a transfer for lack of funds, unless a resend names a funding that nobody has asked
    /// about. That resend is tried in its place.
    fn decline(&mut self, Submission { transfer, after, sender, .. }: &Submission) -> Decision {
        if self.inflight.named_by_resends(transfer).any(|id| !after.contains(id)) {
            return Decision::Refused(Refusal::FundsPending(None));
        }
        self.propose(Op::Reject(transfer.clone(), Reason::InsufficientFunds, sender.downgraded));
        Decision::Rejected
    }

    /// Sends the queries for other shards, and answers those for this one.
    pub(super) fn send_queries(&mut self, cx: &Context) {
        while let Some(query) = self.waiting.poll_query() {
            if let Some(peer) = cx.books.remote(query.id.wallet) {
                self.links.send(cx.now, peer, Priority::Awaited, [Item::FundingQuery(query)]);
            } else {
                // Its payee has counted the amount since it was accepted. A "no" needs no read index,
                // because a rejection commits only if this is still the leader.
                let coming = self.await_funding(cx.now, &query).map(|_| Amount::ZERO);
                self.waiting.take_reply(cx.now, &query, coming);
            }
        }
    }

    /// If the transfer in a query may still arrive, hurries it and all that it rests on, and gives
    /// the part of its amount that no offer has announced.
    pub(super) fn await_funding(&mut self, now: Instant, query: &FundingQuery) -> Option<Amount> {
        let (unannounced, rests_on) = self.inflight.await_credit(&query.id, query.payee)?;
        self.rounds.mark_urgent();
        rests_on.into_iter().for_each(|id| self.waiting.hurry(now, id, query.id.wallet));
        Some(unannounced)
    }
}
