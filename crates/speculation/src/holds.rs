//! Holds as they will stand once everything proposed has committed, and when they expire.
//!
//! A capture draws only on its hold, whose money is final, so it is never a dependent debit. Each op on a
//! hold is thus proposed as soon as it is accepted, and the order of acceptance is that of the log. So no
//! void or expiry can fail a capture that has been acknowledged.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tollgate_ledger::{
    Amount, Books, Expiry, Hold, HoldEnd, Op, Transfer, TransferId, WalletId,
    rules::{HoldChange, View},
};

use crate::Speculation;

/// Holds expire in steps, with a pause between, so that a million at once leave most of the thread to
/// other traffic, and most of the log.
const EXPIRY_STEP_MAX: usize = 64;
const EXPIRY_PAUSE: Duration = Duration::from_millis(1);
const EXPIRING_MAX: usize = 8_192;
/// The wall clock may jump, so it is looked at this often however distant the next expiry is.
const EXPIRY_WAIT_MAX: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Holds {
    /// Those that have an op which has not committed.
    proposed: HashMap<TransferId, Proposed>,
    /// How many of those ops are authorisations, and how many are expiries.
    authorizing: u64,
    expiring: usize,
    /// The search for holds that are due goes on after this one, while any expiry is uncommitted.
    expired_through: Option<Expiry>,
    /// When to look for such holds next. It is none while there are no holds.
    expire_at: Option<Instant>,
    /// The shard's Unix time, and when it was read.
    clock: Option<(u64, Instant)>,
    /// How much later it may really be.
    doubt_ms: u64,
}

#[derive(Debug, Default)]
struct Proposed {
    /// Zero if it will have ended.
    remaining: Amount,
    /// What the last op will release, if it ends the hold.
    released: Amount,
    ops: u32,
}

impl Holds {
    fn wall_ms(&self, now: Instant) -> u64 {
        self.clock.map_or(0, |(wall_ms, at)| wall_ms.saturating_add((now - at).as_millis() as u64))
    }

    /// What a hold will have left, which is zero unless it will be active.
    fn remaining(&self, books: &Books, id: &TransferId) -> Amount {
        let proposed = self.proposed.get(id).filter(|_| !planted::bug("captures-see-only-books"));
        proposed.map_or_else(|| books.left_in_hold(id), |it| it.remaining)
    }

    /// Makes sure that the search finds a new hold in time. One that is briefer than its own commit is
    /// overdue already, and the search may have passed its place.
    fn await_expiry(&mut self, hold: &Hold) {
        self.expired_through = self.expired_through.min(Some((hold.expires_at_ms, hold.event - 1)));
        if let Some((wall_ms, read_at)) = self.clock {
            let wait = Duration::from_millis(hold.expires_at_ms.saturating_sub(wall_ms));
            self.expire_at = self.expire_at.min(Some(read_at + wait.min(EXPIRY_WAIT_MAX)));
        }
    }

    pub fn trim(&mut self) {
        self.proposed.shrink_to(2 * self.proposed.len());
    }
}

impl Speculation {
    /// Tells it the shard's Unix time, by which holds expire.
    pub fn set_clock(&mut self, now: Instant, wall_ms: u64) {
        self.holds.clock = Some((wall_ms, now));
    }

    /// Tells it how much later than that it may be, while the replicas' clocks disagree.
    pub fn set_clock_doubt(&mut self, doubt_ms: u64) {
        self.holds.doubt_ms = doubt_ms;
    }

    /// Proposes to void a hold, if it will be active. Says whether its end has been proposed, now or
    /// earlier, and has not committed.
    pub fn void(&mut self, books: &Books, id: &TransferId) -> bool {
        self.release_hold(books, id, HoldEnd::Voided);
        self.holds.proposed.contains_key(id)
    }

    /// Proposes the expiry of holds that are due, up to a step's worth.
    pub fn expire_holds(&mut self, now: Instant, books: &Books) {
        if books.hold_count() == 0 || books.is_recovering() {
            self.holds.expire_at = None;
        } else if self.holds.expire_at.is_none_or(|due| due <= now) {
            let wait = self.expire_some(self.holds.wall_ms(now), books);
            self.holds.expire_at = Some(now + wait.clamp(EXPIRY_PAUSE, EXPIRY_WAIT_MAX));
        }
    }

    /// When [`expire_holds`](Self::expire_holds) next has work.
    pub fn next_expiry(&self) -> Option<Instant> {
        self.holds.expire_at
    }

    /// Says how long it is until the next one is due.
    fn expire_some(&mut self, wall_ms: u64, books: &Books) -> Duration {
        let room = EXPIRY_STEP_MAX.min(EXPIRING_MAX.saturating_sub(self.holds.expiring));
        self.holds.expired_through.take_if(|_| self.holds.expiring == 0);
        for (count, hold) in books.holds_by_expiry(self.holds.expired_through).enumerate() {
            let is_due = hold.expires_at_ms <= wall_ms || planted::bug("holds-expire-early");
            if count == room || !is_due {
                return Duration::from_millis(hold.expires_at_ms.saturating_sub(wall_ms));
            }
            self.holds.expired_through = Some(hold.expiry());
            self.release_hold(books, &hold.authorization.id, HoldEnd::Expired);
        }
        Duration::MAX
    }

    /// Whether `transfer` must wait to know an expiry. Only a hold's commit fixes that, and it takes
    /// a sure time both to set it and to say that it has not come.
    #[inline(always)]
    pub(crate) fn is_expiry_unknown(
        &self,
        now: Instant,
        books: &Books,
        transfer: &Transfer,
    ) -> bool {
        let holds = &self.holds;
        let is_in_doubt = |hold: &Hold| {
            (1..=holds.doubt_ms).contains(&hold.expires_at_ms.saturating_sub(holds.wall_ms(now)))
        };
        transfer.is_hold() && holds.doubt_ms > 0
            || transfer.drawn_hold().is_some_and(|id| {
                books.hold(&id).is_none_or(is_in_doubt) && !holds.remaining(books, &id).is_zero()
            })
    }

    fn is_overdue(&self, now: Instant, books: &Books, id: &TransferId) -> bool {
        books.hold(id).is_some_and(|hold| hold.expires_at_ms <= self.holds.wall_ms(now))
    }

    /// What a hold will have left, or zero if its time has run out.
    pub(crate) fn capturable(&self, now: Instant, books: &Books, id: &TransferId) -> Amount {
        if self.is_overdue(now, books, id) { Amount::ZERO } else { self.holds.remaining(books, id) }
    }

    /// Expires the hold that `transfer` draws on if its time has run out, however many others are due before it.
    #[cold]
    pub(crate) fn expire_drawn_hold(&mut self, now: Instant, books: &Books, transfer: &Transfer) {
        if let Some(id) = transfer.drawn_hold().filter(|id| self.is_overdue(now, books, id)) {
            self.release_hold(books, &id, HoldEnd::Expired);
        }
    }

    /// Whether the hold with this ID would still have what is `reserved` of it after `capture`.
    pub(crate) fn leaves_in_hold(
        &self,
        books: &Books,
        id: &TransferId,
        capture: &Transfer,
        reserved: Amount,
    ) -> bool {
        let keeps = capture.capture().is_some_and(|it| it.keep);
        reserved.is_zero()
            || keeps && reserved <= self.holds.remaining(books, id).beyond(capture.amount)
    }

    /// The most that a wallet may have in holds which have expired, and are yet to be released.
    #[cold]
    pub(crate) fn maybe_overdue(&self, now: Instant, books: &Books, id: WalletId) -> Amount {
        let latest_ms = self.holds.wall_ms(now).saturating_add(self.holds.doubt_ms);
        let next = books.holds_by_expiry(self.holds.expired_through).next();
        let wallet =
            books.wallet(id).filter(|_| next.is_some_and(|it| it.expires_at_ms <= latest_ms));
        wallet.map_or(Amount::ZERO, |it| books.restraint(id, it).held)
    }

    /// Whether the shard would have as many holds as it may, with so many `more`. Those that are about to end still count.
    pub(crate) fn is_full_of_holds(&self, books: &Books, more: u64) -> bool {
        !self.has_room_for_holds
            || books.hold_count() + self.holds.authorizing + more >= self.limits.holds_max
    }

    /// Takes the money of a debit that is being proposed from its payer, or from the hold that it captures.
    #[inline(always)]
    pub(crate) fn take_funds(&mut self, now: Instant, books: &Books, transfer: &Transfer) {
        if let Some(id) = transfer.drawn_hold() {
            let HoldChange { kept, released } =
                HoldChange::of(transfer, self.holds.remaining(books, &id));
            self.propose_hold_op(id, kept, released);
            if !transfer.is_hold() {
                return self.bounding.correct(transfer.id.wallet, -i128::from(transfer.amount.0));
            }
        }
        if transfer.is_forced() {
            self.lend_by_force(now, books, transfer);
        }
        self.overlays.debit(transfer.id.wallet, transfer.amount);
        if transfer.is_hold() {
            self.holds.authorizing += 1;
            self.bounding.correct(transfer.id.wallet, transfer.amount.0.into());
            self.propose_hold_op(transfer.id.clone(), transfer.amount, Amount::ZERO);
        }
    }

    /// That debit has committed.
    #[inline(always)]
    pub(crate) fn took_funds(&mut self, books: &Books, transfer: &Transfer) {
        if let Some(id) = transfer.captured_hold() {
            self.bounding.correct(id.wallet, transfer.amount.0.into());
            return self.hold_op_applied(&id);
        }
        self.overlays.debited(transfer.id.wallet, transfer.amount);
        if transfer.is_hold() {
            self.holds.authorizing -= 1;
            self.bounding.correct(transfer.id.wallet, -i128::from(transfer.amount.0));
            if let Some(takeover) = transfer.takeover() {
                self.hold_op_applied(&takeover.hold);
            }
            self.hold_op_applied(&transfer.id);
            self.holds.await_expiry(books.hold(&transfer.id).expect("it has just been granted"));
        } else if transfer.is_forced() {
            self.lent_by_force(books, transfer);
        }
    }

    /// A void or an expiry has committed.
    pub(crate) fn released(&mut self, id: &TransferId, end: HoldEnd) {
        self.holds.expiring -= usize::from(end == HoldEnd::Expired);
        self.hold_op_applied(id);
    }

    /// Proposes to end a hold, unless it will have ended.
    fn release_hold(&mut self, books: &Books, id: &TransferId, end: HoldEnd) {
        let remaining = self.holds.remaining(books, id);
        if !remaining.is_zero() {
            self.holds.expiring += usize::from(end == HoldEnd::Expired);
            self.propose_hold_op(id.clone(), Amount::ZERO, remaining);
            self.effects.ops.push(Op::Release(id.clone(), end));
        }
    }

    fn propose_hold_op(&mut self, id: TransferId, left: Amount, released: Amount) {
        if !released.is_zero() {
            self.overlays.release(id.wallet, released);
        }
        let proposed = self.holds.proposed.entry(id).or_default();
        *proposed = Proposed { remaining: left, released, ops: proposed.ops + 1 };
    }

    fn hold_op_applied(&mut self, id: &TransferId) {
        let proposed = self.holds.proposed.get_mut(id).expect("it was proposed");
        proposed.ops -= 1;
        if proposed.ops == 0 {
            if !proposed.released.is_zero() {
                self.overlays.released(id.wallet, proposed.released);
            }
            self.holds.proposed.remove(id);
        }
    }
}
