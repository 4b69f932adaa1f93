//! Transfers that cannot be decided yet, and when to give up on each.
//!
//! A payer who has just been paid may be quicker than the news of it, and a full window may have
//! room in a moment. Such a transfer waits, holding its ID and its place in its wallet's line. It
//! has not been accepted, so refusing it changes nothing and leaves its key unused.
//!
//! A rejection is recorded for good, so it takes evidence and never a timeout. A transfer is
//! rejected for lack of funds only if all of these hold:
//!
//! - Its wallet's final, pending and expected money together do not cover it.
//! - Every other shard has said, in a roll call, that it has acknowledged no more.
//! - Each funding that it names is known to be bringing nothing more.
//!
//! Any other wait for money ends in `FundsPending`. A transfer waits only for fundings that have
//! been accepted, and never for one that is itself waiting, so waits cannot form a cycle.
//!
//! | module | its one idea |
//! |---|---|
//! | `line` | one wallet's waiting transfers in order, and the money that they claim |
//! | `fundings` | what is known of the transfers that they name, and when to ask again |

mod fundings;
mod line;

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_ledger::{Amount, ShardId, Transfer, TransferId, WalletId};
use tollgate_speculation::{Cap, Obstacle};
use tollgate_wire::Refusal;

use self::{fundings::Prospect, line::Line};
use super::{
    budgets::{Class, Permit},
    inflight::Watcher,
    queries::FundingQuery,
    roll::Roll,
};
use crate::Caller;

/// A transfer is tried again after this part of the time that it has waited, within these bounds.
/// That keeps both the added delay and the number of tries small.
const RETRY_SHARE: u32 = 8;
const RETRY_MIN: Duration = Duration::from_millis(1);
const RETRY_MAX: Duration = Duration::from_millis(25);
/// About what a waiting transfer holds here and in the in-flight table, and what each ID that it names adds.
const WAITER_BYTES: usize = 512;
pub(super) const NAME_BYTES: usize = 256;

/// A new transfer and its first sender, whose `wait` is the tier that it is to get.
pub(super) struct Submission {
    pub transfer: Transfer,
    pub downgrade: bool,
    pub after: Vec<TransferId>,
    pub sender: Watcher,
}

/// Why a transfer cannot be decided now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    Blocked(Obstacle),
    /// By a cap that passes by itself, within moments of a change of leader.
    Capped(Cap),
}

impl Submission {
    /// The budget in which it waits out this delay, and the bytes that it takes there. Overdrafts
    /// have one of their own, so they cannot crowd out payments whose money is known to be coming.
    pub fn needs(&self, delay: Delay) -> (Class, usize) {
        let class = match delay {
            Delay::Blocked(Obstacle::Shortfall) if self.after.is_empty() => Class::UnfundedPayment,
            Delay::Blocked(Obstacle::Shortfall) => Class::PaymentAfterFunding,
            Delay::Blocked(Obstacle::PendingFunds | Obstacle::ReservedFunds) => {
                Class::FundedPayment
            }
            Delay::Blocked(Obstacle::Window) | Delay::Capped(_) => Class::ThrottledPayment,
        };
        (class, WAITER_BYTES + NAME_BYTES * self.after.len())
    }
}

/// A submission with a place in its wallet's line.
pub(super) struct Waiter {
    pub submission: Submission,
    _permit: Permit,
    /// When it is next tried, unless its wallet has news before.
    retry_at: Instant,
    /// Whether it names a funding whose shard has not answered yet, which may bring any amount.
    unanswered: bool,
    /// The number of the roll call that it needs, once it has asked for one.
    roll_call: Option<u64>,
}

/// What to do about a transfer that was tried in vain.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Course {
    Wait,
    Refuse(Refusal),
    /// Record that it lacks the funds.
    Reject,
}

pub(super) struct Waiting {
    began: Instant,
    shards: u16,
    lines: HashMap<WalletId, Line>,
    /// When each line is next reviewed.
    agenda: BTreeSet<(Instant, WalletId)>,
    queries: Vec<FundingQuery>,
}

impl Waiting {
    pub fn new(now: Instant, shards: u16) -> Self {
        Self {
            began: now,
            shards,
            lines: HashMap::default(),
            agenda: BTreeSet::new(),
            queries: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_line(&self, wallet: WalletId) -> bool {
        self.lines.contains_key(&wallet)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.agenda.first().map(|&(due, _)| due)
    }

    pub fn into_callers(self) -> Vec<Caller> {
        let waiters = self.lines.into_values().flat_map(Line::into_waiters);
        let mut callers: Vec<_> = waiters.map(|waiter| waiter.submission.sender.caller).collect();
        callers.sort_unstable();
        callers
    }

    /// The money that named fundings will bring to `wallet`, and that no offer has announced.
    pub fn coming(&self, wallet: WalletId) -> Amount {
        self.lines.get(&wallet).map_or(Amount::ZERO, |line| line.fundings.coming())
    }

    /// The sum that those in `wallet`'s line claim, given its `expected` money.
    pub fn reserved(&mut self, wallet: WalletId, expected: Amount) -> Amount {
        self.lines.get_mut(&wallet).map_or(Amount::ZERO, |line| line.reserved(expected))
    }

    /// Puts a transfer at the end of its wallet's line.
    pub fn join(&mut self, now: Instant, submission: Submission, permit: Permit) {
        let (wallet, unanswered) = (submission.transfer.id.wallet, !submission.after.is_empty());
        let line = self.lines.entry(wallet).or_insert_with(|| Line::new(now));
        line.fundings.name(&submission.after);
        line.push(Waiter {
            submission,
            _permit: permit,
            retry_at: now,
            unanswered,
            roll_call: None,
        });
        self.schedule(wallet, now);
    }

    /// Takes the transfer with this ID out of its line, if it is waiting.
    pub fn remove(&mut self, now: Instant, id: &TransferId) -> Option<Submission> {
        let waiter = self.lines.get_mut(&id.wallet)?.remove(id)?;
        self.wake(now, id.wallet);
        Some(self.leave(waiter))
    }

    /// The offer or the receipt of this transfer has arrived, or it was accepted here.
    pub fn note_payment(&mut self, now: Instant, id: &TransferId, to: Option<WalletId>) {
        if let Some(to) = to
            && let Some(line) = self.lines.get_mut(&to)
        {
            line.fundings.note_announced(id);
            self.wake(now, to);
        }
    }

    /// Takes the reply to a query: the unannounced amount, if the transfer may still arrive.
    pub fn take_reply(&mut self, now: Instant, query: &FundingQuery, coming: Option<Amount>) {
        let asked = self.began + Duration::from_nanos(query.asked_ns).min(now - self.began);
        let line = self.lines.get_mut(&query.payee);
        if line.is_some_and(|line| line.fundings.take_reply(query, asked, coming)) {
            self.wake(now, query.payee);
        }
    }

    /// Tells the shard of `id` that somebody is waiting for its money.
    pub fn hurry(&mut self, now: Instant, id: TransferId, payee: WalletId) {
        self.ask(now, id, payee, false);
    }

    /// Hurries the transfers behind `wallet`'s pending value, once each.
    pub fn hurry_lots(&mut self, now: Instant, wallet: WalletId, lots: Vec<TransferId>) {
        let new = self.lines.get_mut(&wallet).map(|line| line.fundings.note_lots(lots));
        new.into_iter().flatten().for_each(|id| self.hurry(now, id, wallet));
    }

    pub fn poll_query(&mut self) -> Option<FundingQuery> {
        self.queries.pop()
    }

    /// Begins or resumes the review of the next line that is due, until [`Self::end_step`].
    pub fn begin_step(&mut self, now: Instant) -> Option<WalletId> {
        let &(_, wallet) = self.agenda.first().filter(|(due, _)| *due <= now)?;
        self.line(wallet).begin_step(now);
        Some(wallet)
    }

    /// Takes out the next waiter, so that it is tried against the claims of those before it alone.
    /// It must be given to [`Self::keep`] or to [`Self::leave`] before another is taken.
    pub fn visit(&mut self, wallet: WalletId) -> Option<Waiter> {
        self.line(wallet).visit()
    }

    pub fn keep(&mut self, waiter: Waiter) {
        self.line(waiter.submission.transfer.id.wallet).push(waiter);
    }

    pub fn leave(&mut self, Waiter { submission, .. }: Waiter) -> Submission {
        self.line(submission.transfer.id.wallet).fundings.release(&submission.after);
        submission
    }

    pub fn end_step(&mut self, now: Instant, wallet: WalletId) {
        let line = self.line(wallet);
        let (due, next) = (line.due.take(), line.end_step(now));
        due.map(|due| self.agenda.remove(&(due, wallet)));
        match next {
            Some(next) => self.schedule(wallet, next),
            None => _ = self.lines.remove(&wallet),
        }
    }

    /// Decides whether a transfer that was just tried in vain waits on, and asks for the evidence
    /// that it lacks. `wait` is `funds_wait_ms`.
    pub fn course(
        &mut self,
        now: Instant,
        waiter: &mut Waiter,
        delay: Delay,
        wait: Duration,
        roll: &mut Roll,
    ) -> Course {
        let since = waiter.submission.sender.since;
        let prospect = self.prospect(now, &waiter.submission, roll);
        waiter.unanswered = prospect == Prospect::Unanswered;
        waiter.retry_at = now + ((now - since) / RETRY_SHARE).clamp(RETRY_MIN, RETRY_MAX);

        let refusal = match delay {
            Delay::Blocked(Obstacle::Shortfall | Obstacle::PendingFunds) => {
                let short = delay == Delay::Blocked(Obstacle::Shortfall);
                return waiter.wait_for_money(now, short, prospect, wait, roll);
            }
            Delay::Blocked(Obstacle::ReservedFunds) => Refusal::FundsReserved,
            Delay::Blocked(Obstacle::Window) => Refusal::WindowFull,
            Delay::Capped(cap) => Refusal::Capped(cap),
        };
        waiter.retry_at = waiter.retry_at.min(since + wait);
        if now < since + wait { Course::Wait } else { Course::Refuse(refusal) }
    }

    /// The best prospect among the fundings that a transfer names. Makes the queries that are due.
    fn prospect(&mut self, now: Instant, submission: &Submission, roll: &Roll) -> Prospect {
        let (wallet, since) = (submission.transfer.id.wallet, submission.sender.since);
        let mut best = Prospect::Nothing;
        for id in &submission.after {
            let shard = id.wallet.shard(self.shards);
            let fundings = &mut self.line(wallet).fundings;
            let prospect =
                fundings.prospect(id, since, roll.is_absent(now, shard).then_some(shard));
            if prospect != Prospect::Nothing
                && let Some(confirm) = fundings.poll_query(now, id, since)
            {
                self.ask(now, id.clone(), wallet, confirm);
            }
            best = best.max(prospect);
        }
        best
    }

    fn ask(&mut self, now: Instant, id: TransferId, payee: WalletId, confirm: bool) {
        let asked_ns = (now - self.began).as_nanos() as u64;
        self.queries.push(FundingQuery { id, payee, asked_ns, confirm });
    }

    /// Has everyone in `wallet`'s line tried again soon.
    pub fn wake(&mut self, now: Instant, wallet: WalletId) {
        self.line(wallet).has_news = true;
        self.schedule(wallet, now);
    }

    /// Has a line reviewed by `at`, or as soon after as its pause allows.
    fn schedule(&mut self, wallet: WalletId, at: Instant) {
        let line = self.line(wallet);
        let at = at.max(line.paused_until);
        if line.due.is_none_or(|due| at < due) {
            let earlier = line.due.replace(at);
            earlier.map(|due| self.agenda.remove(&(due, wallet)));
            self.agenda.insert((at, wallet));
        }
    }

    fn line(&mut self, wallet: WalletId) -> &mut Line {
        self.lines.get_mut(&wallet).expect("a line lasts until a review finds it empty")
    }
}

impl Waiter {
    pub fn is_due(&self, now: Instant) -> bool {
        self.retry_at <= now
    }

    /// The course of a transfer that is `short` even of the money that is expected, or else only
    /// has to wait for that money or for its turn.
    fn wait_for_money(
        &mut self,
        now: Instant,
        short: bool,
        prospect: Prospect,
        wait: Duration,
        roll: &mut Roll,
    ) -> Course {
        let since = self.submission.sender.since;
        if short || now >= since + wait {
            let wallet = self.submission.transfer.id.wallet;
            self.roll_call.get_or_insert_with(|| roll.want(now, wallet));
        }
        let is_over = self.roll_call.is_some_and(|call| roll.is_over(call));
        // Shards that fail one after another must not hold it up for ever.
        let is_overdue = now >= since + 2 * wait + roll.patience();
        let missing = || self.roll_call.and_then(|call| roll.missing(call));
        let pending = |away: Option<ShardId>| Course::Refuse(Refusal::FundsPending(away));
        match prospect {
            Prospect::Nothing if short && planted::bug("no-roll-call") => return Course::Reject,
            Prospect::Nothing if short && is_over => {
                let missing = missing().filter(|_| !planted::bug("absent-shard-rejects"));
                return missing.map_or(Course::Reject, |away| pending(Some(away)));
            }
            Prospect::Unreachable(_)
                if short && is_over && planted::bug("absent-funding-rejects") =>
            {
                return Course::Reject;
            }
            Prospect::Unreachable(away) if short && is_over => return pending(Some(away)),
            _ if is_overdue => return pending(missing()),
            Prospect::Unanswered | Prospect::Unconfirmed if short => {}
            _ if is_over && now >= since + wait && !short && planted::bug("late-money-rejects") => {
                return Course::Reject;
            }
            _ if is_over && now >= since + wait => return pending(missing()),
            _ => {}
        }
        if short && prospect == Prospect::Nothing {
            // The end of the roll call wakes it, and so does news of money.
            self.retry_at = now + RETRY_MAX;
        }
        Course::Wait
    }
}
