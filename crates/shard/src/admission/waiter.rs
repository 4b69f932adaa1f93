//! One waiting transfer, and when to give up on it.
//!
//! A rejection is recorded for good, so it takes evidence and never a timeout. A transfer is
//! rejected for lack of funds only if all of these hold:
//!
//! - Its wallet's final, pending and expected money together do not cover it.
//! - Every other shard has said, in a roll call, that it has acknowledged no more.
//! - Each funding that it names is known to be bringing nothing more.
//! - Each offer that came before the end of that roll call, and that the wallet's ceiling had no room for, has ended.
//!
//! One that does not `wait_for_funds` needs only the last, and a lack of the money that it may spend now.
//!
//! Any other wait for money ends in `FundsPending`. So does that for a funding which is itself waiting or
//! whose ID is unused, and therefore that of transfers which name each other.

use std::time::{Duration, Instant};

use tollgate_ledger::{Books, ShardId};
use tollgate_speculation::{Cap, Obstacle, Speculation};
use tollgate_wire::{RETRY_AFTER, Refusal};

use super::{fundings::Prospect, line::Kept};
use crate::{
    budgets::{Budgets, Class, Permit},
    peer::Peers,
    request::NAME_BYTES,
    roll::Progress,
    watcher::Submission,
};

/// A transfer is tried again after this part of the time that it has waited, within these bounds.
/// That keeps both the added delay and the number of tries small.
const RETRY_SHARE: u32 = 8;
const RETRY_MIN: Duration = Duration::from_millis(1);
const RETRY_MAX: Duration = Duration::from_millis(25);
/// About what a waiting transfer holds here and in the in-flight table, and what each ID that it names adds.
const WAITER_BYTES: usize = 512;

/// Why a transfer cannot be decided now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Delay {
    Blocked(Obstacle),
    /// By a cap that passes by itself, within moments of a change of leader.
    Capped(Cap),
    /// This shard has yet to say what the payment that it refunds has paid, or that its payee exists.
    Payment(ShardId),
    /// The payment that it refunds is being fetched from the store.
    Store,
    /// Its group waits for another member.
    Fellow,
}

impl Delay {
    /// The budget in which a submission waits out this delay, and the bytes that it takes there. Overdrafts
    /// have one of their own, so they cannot crowd out payments whose money is known to be coming.
    pub fn needs(self, submission: &Submission) -> (Class, usize) {
        let class = match self {
            Self::Blocked(Obstacle::Shortfall) if submission.fundings().is_empty() => {
                Class::UnfundedPayment
            }
            Self::Blocked(Obstacle::Shortfall) | Self::Payment(_) | Self::Store => {
                Class::PaymentAfterFunding
            }
            // If the captures before it have been refused for want of room, so must it be.
            Self::Blocked(Obstacle::Turn) if submission.transfer.capture().is_some() => {
                Class::ThrottledPayment
            }
            Self::Blocked(
                Obstacle::PendingFunds
                | Obstacle::ReservedFunds
                | Obstacle::HeldFunds
                | Obstacle::Turn,
            )
            | Self::Fellow => Class::FundedPayment,
            Self::Blocked(Obstacle::Window | Obstacle::Expiry) | Self::Capped(_) => {
                Class::ThrottledPayment
            }
        };
        let details = submission.transfer.details.heap_bytes();
        (class, WAITER_BYTES + details + NAME_BYTES * submission.after.len())
    }
}

/// A submission with a place in its wallet's line.
pub(crate) struct Waiter {
    pub submission: Submission,
    _permit: Permit,
    /// When it is next tried, unless its wallet has news before.
    pub(super) retry_at: Instant,
    /// When it got its place in the line, which may have been kept since an earlier sending.
    pub(super) placed_at: Instant,
    /// If it is a [row](super::rows) on trial: until when its place is kept, should that fail.
    pub(super) chain_ends: Option<Instant>,
    /// Whether its place had been kept for it as for a row.
    pub(super) is_row: bool,
    /// The number of the roll call that it needs, once it has asked for one.
    roll_call: Option<u64>,
    /// How many offers had been [heard](Speculation::offers_heard) when it first found that call over.
    offers_heard: Option<u64>,
}

/// What to do about a transfer that was tried in vain.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Course {
    Wait,
    Refuse(Refusal),
    /// Record that it lacks the funds.
    Reject,
}

impl Waiter {
    pub(super) fn new(now: Instant, submission: Submission, permit: Permit) -> Self {
        Self {
            submission,
            _permit: permit,
            retry_at: now,
            placed_at: now,
            chain_ends: None,
            is_row: false,
            roll_call: None,
            offers_heard: None,
        }
    }

    /// What stays in the line now that it is refused after this `delay`. `wait` is `funds_wait_ms`.
    pub(super) fn keep_place(
        &self,
        now: Instant,
        delay: Delay,
        refusal: &Refusal,
        wait: Duration,
        budgets: &mut Budgets,
    ) -> Option<Kept> {
        let is_shard_away = matches!(refusal, Refusal::FundsPending(Some(_)));
        let until = match delay {
            // If one kept place could lead to the next, a busy wallet might never pay again.
            Delay::Blocked(Obstacle::Turn) | Delay::Capped(_) | Delay::Fellow => return None,
            // Nor would wallets that pay each other, if each kept a place for what the others hold up.
            Delay::Blocked(Obstacle::Shortfall) if !is_shard_away => return None,
            // Resends must not block the wallet for a whole outage, or for money that nobody has seen.
            Delay::Blocked(Obstacle::Shortfall | Obstacle::Expiry | Obstacle::HeldFunds)
            | Delay::Payment(_) => self.placed_at + wait,
            Delay::Blocked(_) if is_shard_away => self.placed_at + wait,
            Delay::Blocked(_) | Delay::Store => now + RETRY_AFTER + wait,
        };
        if until <= now { None } else { self.kept(delay, until, budgets) }
    }

    /// Its place as it is kept `until` then, if there is room for that.
    pub(super) fn kept(&self, delay: Delay, until: Instant, budgets: &mut Budgets) -> Option<Kept> {
        let Submission { transfer, sender, .. } = &self.submission;
        let (_, bytes) = delay.needs(&self.submission);
        let permit = budgets
            .admit_payment(sender.caller, transfer.id.wallet, Class::KeptPlace, bytes)
            .ok()?;
        // The resend of a narrowed sweep asks for the whole amount again.
        Some(Kept {
            transfer: transfer.as_asked(),
            delay,
            placed_at: self.placed_at,
            until,
            is_for_row: false,
            permit,
        })
    }

    /// Gives up a failed trial for a place that is kept `until` then. That needs no new room.
    pub(super) fn into_row_place(self, until: Instant) -> (Submission, Kept) {
        let kept = Kept::for_row(&self.submission.transfer, self.placed_at, until, self._permit);
        (self.submission, kept)
    }

    /// A row ahead of it has been paid, perhaps with this one's money. That row's own funding may have been
    /// acknowledged after this one's roll call, so it needs another.
    pub(super) fn forget_roll_call(&mut self) {
        (self.roll_call, self.offers_heard) = (None, None);
    }

    pub(super) fn needs_roll_call(&self) -> bool {
        self.roll_call.is_some()
    }

    /// Whether money that its wallet's ceiling now keeps out may have been acknowledged before it was sent.
    pub(super) fn awaits_unfitting_offers(
        &mut self,
        books: &Books,
        speculation: &Speculation,
        roll: Progress,
    ) -> bool {
        if self.roll_call.is_some_and(|call| roll.is_over(call)) {
            self.offers_heard.get_or_insert(speculation.offers_heard());
        }
        let (payer, heard) =
            (self.submission.transfer.id.wallet, self.offers_heard.unwrap_or(u64::MAX));
        self.submission.handling.wait_for_funds
            && speculation.has_unfitting_offers(books, payer, heard)
    }

    /// Decides whether it waits on, after it has been tried in vain. `wait` is `funds_wait_ms`.
    pub(super) fn course(
        &mut self,
        now: Instant,
        delay: Delay,
        prospect: Prospect,
        wait: Duration,
        roll: Progress,
        peers: &Peers,
    ) -> Course {
        let since = self.submission.sender.since;
        self.retry_at = now + ((now - since) / RETRY_SHARE).clamp(RETRY_MIN, RETRY_MAX);

        let refusal = match delay {
            Delay::Blocked(Obstacle::Shortfall | Obstacle::PendingFunds | Obstacle::Turn) => {
                let short = delay == Delay::Blocked(Obstacle::Shortfall);
                return self.wait_for_money(now, short, prospect, wait, roll, peers);
            }
            Delay::Payment(shard)
                if self.is_overdue(now, wait, peers) || peers.is_absent(now, shard) =>
            {
                return Course::Refuse(Refusal::FundsPending(Some(shard)));
            }
            Delay::Blocked(Obstacle::Expiry) | Delay::Fellow
                if self.is_overdue(now, wait, peers) =>
            {
                return Course::Refuse(Refusal::FundsPending(None));
            }
            // It is tried again whenever its line moves.
            Delay::Fellow => {
                self.retry_at = now + RETRY_MAX;
                return Course::Wait;
            }
            Delay::Payment(_) | Delay::Blocked(Obstacle::Expiry) => return Course::Wait,
            Delay::Blocked(Obstacle::ReservedFunds | Obstacle::HeldFunds) => Refusal::FundsReserved,
            Delay::Blocked(Obstacle::Window) => Refusal::WindowFull,
            Delay::Capped(cap) => Refusal::Capped(cap),
            // Its client asks again until the store answers or fails, and finds its place kept.
            Delay::Store => Refusal::Undecided,
        };
        self.retry_at = self.retry_at.min(since + wait);
        if now < since + wait { Course::Wait } else { Course::Refuse(refusal) }
    }

    /// Overrules a refusal for now.
    pub(super) fn wait_on(&mut self, now: Instant) -> Course {
        self.retry_at = now + RETRY_MAX;
        Course::Wait
    }

    /// Shards that fail one after another must not hold it up for ever.
    fn is_overdue(&self, now: Instant, wait: Duration, peers: &Peers) -> bool {
        now >= self.submission.sender.since + 2 * wait + peers.absent_after()
    }

    /// The course of a transfer that is `short` even of the money that is expected, or else only
    /// has to wait for that money or for its turn.
    fn wait_for_money(
        &mut self,
        now: Instant,
        short: bool,
        prospect: Prospect,
        wait: Duration,
        roll: Progress,
        peers: &Peers,
    ) -> Course {
        let since = self.submission.sender.since;
        let awaits_all =
            self.submission.handling.wait_for_funds || planted::bug("no-wait-calls-the-roll");
        if awaits_all && (short || now >= since + wait) {
            self.roll_call.get_or_insert(roll.next_call);
        }
        let is_over = !awaits_all || self.roll_call.is_some_and(|call| roll.is_over(call));
        let is_overdue = self.is_overdue(now, wait, peers);
        let missing = || self.roll_call.and_then(|call| peers.missing(call));
        let pending = |away: Option<ShardId>| Course::Refuse(Refusal::FundsPending(away));
        let transfer = &self.submission.transfer;
        let is_narrowed = transfer.up_to() > Some(transfer.amount);
        let awaits_offers =
            if short { prospect == Prospect::Unfitting } else { is_narrowed && awaits_all };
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
            // To wait for a resend would only hold up the rest of its line.
            Prospect::Unused if short => return pending(None),
            _ if is_overdue => return pending(missing()),
            Prospect::Unanswered | Prospect::Unconfirmed if short => {}
            _ if is_over && now >= since + wait && !short && planted::bug("late-money-rejects") => {
                return Course::Reject;
            }
            // A resend would have to wait for newer offers, and on a busy wallet there always are some.
            _ if awaits_offers && missing().is_none() => {}
            _ if is_over && now >= since + wait => return pending(missing()),
            Prospect::Nothing
            | Prospect::Unfitting
            | Prospect::Unused
            | Prospect::Unreachable(_)
            | Prospect::Unconfirmed
            | Prospect::Live
            | Prospect::Unanswered => {}
        }
        if short && prospect == Prospect::Nothing {
            // The end of the roll call wakes it, and so does news of money.
            self.retry_at = now + RETRY_MAX;
        }
        Course::Wait
    }
}
