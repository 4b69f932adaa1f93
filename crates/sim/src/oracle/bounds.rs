//! Floors, ceilings, `force` and `up_to`. The oracle keeps signed balances of its own, and knows nothing of credit.
//!
//! | rule | says |
//! |---|---|
//! | `floor` | No debit but a forced one or a capture leaves less than the floor and the holds. A payment up to an amount leaves at least zero too |
//! | `up to` | Such a payment pays less only if its payer had no more at some time since it was sent |
//! | `ceiling` | No credit but a refund passes the ceiling. Money is sent back for that reason only if it would |
//! | `bounds` | A change commits only if it was asked for with the version before it, or with none if it changes nothing |
//! | `linearizable` | What is said of a wallet's balance and bounds was so at some time during the request |

use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Bounds, Op, Reason, ShardId, Step, Term, Transfer, WalletId};
use tollgate_wire::{Balance, BoundsChange, Refusal, Reply, Request};

use super::{Check, Oracle, Tick, ensure, holds::Timeline, truth::Truth};

#[derive(Default)]
pub struct AllBounds {
    /// Each wallet's bounds, and their version.
    set: HashMap<WalletId, Timeline<(Bounds, u64)>>,
    /// Its final balance, and what a payment up to an amount could take of that.
    finals: HashMap<WalletId, Timeline<i128>>,
    sweepable: HashMap<WalletId, Timeline<i128>>,
    /// The changes that replicas have been asked for, by wallet and the version that they named.
    pub asked: HashMap<(WalletId, u64), Vec<BoundsChange>>,
    /// The wallets that have ever had a ceiling, and those that have ever had cause to be below zero.
    pub capped: HashSet<WalletId>,
    pub may_owe: HashSet<WalletId>,
}

impl Truth {
    pub fn bounds_of(&self, id: WalletId) -> (Bounds, u64) {
        self.bounds.set.get(&id).map(Timeline::now).unwrap_or_default()
    }

    /// What a wallet has beyond its holds and its floor.
    pub fn free(&self, id: WalletId) -> i128 {
        let held = i128::from(self.holds.restraint(id).held.0);
        self.balance(id) - held - i128::from(self.bounds_of(id).0.min)
    }

    /// The overdraft that a debit must leave alone.
    pub fn spared_by(&self, debit: &Transfer) -> i128 {
        debit.up_to().map_or(0, |_| self.overdraft(debit.id.wallet))
    }

    fn overdraft(&self, id: WalletId) -> i128 {
        -i128::from(self.bounds_of(id).0.min.min(0))
    }

    /// Whether this change gives an overdraft that the supply limit forbids, with the slack that an issue has.
    pub fn is_beyond_supply(&self, id: WalletId, change: BoundsChange) -> bool {
        let (books, overdraft) = (self.books_of(id), -i128::from(change.min.unwrap_or(0)));
        books.wallet(id).is_some_and(|it| {
            overdraft > i128::from(books.issuable(it.asset).0.saturating_sub(1 << 40))
        })
    }

    /// The least free money that a debit could do with.
    pub fn least_needed(&self, debit: &Transfer) -> i128 {
        let need = if debit.up_to().is_some() { 1 } else { self.holds.need(debit).0.into() };
        need + self.spared_by(debit)
    }

    /// Whether a wallet would be above its ceiling with so much `more`.
    pub fn would_overflow(&self, id: WalletId, more: u64) -> bool {
        self.bounds_of(id)
            .0
            .max
            .is_some_and(|max| self.balance(id) + i128::from(more) > max.0.into())
    }

    /// Whether this payment or leg deserves to be kept out of its payee now.
    pub fn is_too_much(&self, part: &Transfer) -> bool {
        part.refund_of().is_none()
            && part.payee().is_some_and(|payee| self.would_overflow(payee, part.amount.0))
    }

    /// Checks an event that has just been accounted for.
    pub(super) fn check_ceiling(&self, part: &Transfer, step: &Step) -> Check {
        let is_credit =
            matches!(step, Step::Completed | Step::Credited) && part.refund_of().is_none();
        let is_above = is_credit && part.payee().is_some_and(|it| self.would_overflow(it, 0));
        ensure!(!is_above, "ceiling", "{part:?} has passed its payee's ceiling");
        Ok(())
    }
}

impl Oracle {
    pub fn bounds_version(&self, id: WalletId) -> u64 {
        self.truth.bounds_of(id).1
    }

    /// Checks an op that is about to be applied.
    pub(super) fn check_bounds(&mut self, leader: (ShardId, Term), op: &Op) -> Check {
        let forced = op.posts().filter(|(it, _)| it.is_forced());
        self.truth.bounds.may_owe.extend(forced.map(|(it, _)| it.id.wallet));
        match op {
            Op::Post(debit, _) if debit.payer().is_some() => self.check_floor(leader, debit),
            &Op::Bound(id, bounds) => self.follow_change(id, bounds),
            &Op::Close(id) => {
                let is_empty =
                    self.truth.balance(id) == 0 && self.truth.holds.restraint(id).held.is_zero();
                ensure!(is_empty, "floor", "wallet {id} was closed with money, debt or holds");
                let timeline = self.truth.bounds.set.entry(id).or_default();
                timeline.change(self.tick, |it| it.0 = Bounds::default());
                Ok(())
            }
            Op::Revert(payment, Reason::PayeeLimit, _) => {
                ensure!(
                    self.truth.is_too_much(payment),
                    "ceiling",
                    "{payment:?} would have fitted"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check_floor(&mut self, leader: (ShardId, Term), debit: &Transfer) -> Check {
        let (id, need) = (debit.id.wallet, i128::from(self.truth.holds.need(debit).0));
        let is_exempt = debit.is_forced() || debit.capture().is_some() || need == 0;
        let free = self.truth.free(id) - self.truth.spared_by(debit);
        ensure!(is_exempt || need <= free, "floor", "{debit:?} was paid from {free}");
        let is_narrowed = debit.up_to() > Some(debit.amount);
        let Some(sent) = self.funding.first_sent(&debit.id).filter(|_| is_narrowed) else {
            return Ok(());
        };
        let least = self.truth.bounds.sweepable.entry(id).or_default().since(sent).min();
        ensure!(least <= Some(need), "up to", "{debit:?} always had {least:?}");
        if self.funding.impatient.contains(&debit.id) {
            return Ok(());
        }
        self.check_roll_call(leader, debit, sent)
    }

    fn follow_change(&mut self, id: WalletId, bounds: Bounds) -> Check {
        let ((present, version), all) = (self.truth.bounds_of(id), &mut self.truth.bounds);
        let named = [version].into_iter().chain((bounds == present).then_some(0));
        let mut asked = named.filter_map(|it| all.asked.get(&(id, it))).flatten();
        let is_asked = asked.any(|it| {
            bounds
                == Bounds { min: it.min.unwrap_or(present.min), max: it.max.unwrap_or(present.max) }
        });
        ensure!(is_asked, "bounds", "nobody asked for {bounds:?} of {id} at version {version}");
        all.set.entry(id).or_default().change(self.tick, |it| *it = (bounds, version + 1));
        all.capped.extend(bounds.max.map(|_| id));
        all.may_owe.extend((bounds.min < 0).then_some(id));
        self.funding.uncover(id);
        Ok(())
    }

    /// Follows an op that has been applied to `shard`.
    pub(super) fn follow_bounds(&mut self, shard: ShardId, op: &Op) -> Check {
        if let Op::Credit { source, receipt, .. } = op {
            let last = self.truth.books(shard).channel(*source).outbox.back();
            let back = last.and_then(|it| it.receipt.returned);
            if back
                .is_some_and(|it| (it.of, it.reason) == (receipt.head.sequence, Reason::PayeeLimit))
            {
                ensure!(
                    self.truth.is_too_much(&receipt.transfer),
                    "ceiling",
                    "{receipt:?} would have fitted"
                );
            }
        }
        let moved = op.posts().map(|(it, _)| it).chain(op.moves());
        let mut wallets = Vec::from_iter(moved.flat_map(|it| it.payees().chain([it.id.wallet])));
        match op {
            Op::Bound(id, _) => wallets.push(*id),
            Op::Release(hold, _) => wallets.push(hold.wallet),
            _ => {}
        }
        for id in wallets {
            let (balance, own) =
                (self.truth.balance(id), self.truth.free(id) - self.truth.overdraft(id));
            let AllBounds { finals, sweepable, .. } = &mut self.truth.bounds;
            finals.entry(id).or_default().change(self.tick, |it| *it = balance);
            sweepable.entry(id).or_default().change(self.tick, |it| *it = own);
        }
        Ok(())
    }

    /// Checks what any answer says of bounds and signed balances.
    pub(super) fn check_answer_about_bounds(
        &mut self,
        asked: Tick,
        request: &Request,
        result: &Result<Reply, Refusal>,
    ) -> Check {
        match (request, result) {
            (Request::Balances(wallets), Ok(Reply::Balances(balances))) => {
                let mut found =
                    wallets.iter().zip(balances).filter_map(|(&id, it)| Some((id, it.as_ref()?)));
                found.try_for_each(|(id, it)| self.check_bounded(asked, id, it))
            }
            (&Request::Bound(id, change, _), Ok(Reply::Balances(balances))) => {
                let Some(balance @ Balance { bounds, .. }) = &balances[0] else { return Ok(()) };
                let is_done = change.min.is_none_or(|it| it == bounds.min)
                    && change.max.is_none_or(|it| it == bounds.max);
                ensure!(is_done || balance.closed, "bounds", "{request:?} gave {balance:?}");
                self.check_bounded(asked, id, balance)
            }
            (&Request::Bound(id, _, named), &Err(Refusal::StaleBounds(version))) => {
                let was_so = self
                    .truth
                    .bounds
                    .set
                    .entry(id)
                    .or_default()
                    .since(asked)
                    .any(|it| it.1 == version);
                ensure!(was_so && version != named, "bounds", "{request:?} gave {result:?}");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check_bounded(&mut self, asked: Tick, id: WalletId, balance: &Balance) -> Check {
        let AllBounds { set, finals, .. } = &mut self.truth.bounds;
        let was_so =
            set.entry(id).or_default().was_since(asked, (balance.bounds, balance.bounds_version))
                && finals.entry(id).or_default().was_since(asked, balance.signed().0);
        ensure!(was_so, "linearizable", "wallet {id} was not {balance:?}");
        let free = balance.signed().0 - i128::from(balance.held.0) - i128::from(balance.bounds.min);
        let is_covered = i128::from(balance.reserved.0) <= free.max(0);
        ensure!(is_covered, "P8", "wallet {id} has promised too much: {balance:?}");
        Ok(())
    }
}
