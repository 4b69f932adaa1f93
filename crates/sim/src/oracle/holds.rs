//! Holds and freezes. The oracle keeps a model of its own, from the committed ops alone.
//!
//! | rule | says |
//! |---|---|
//! | `hold` | Captures never take more than their hold has left, and nothing else takes held money. A hold ends once, and expires only after its time. The books agree with the model |
//! | `hold` | A takeover ends an active hold as it grants the new one, and adds free money only if it may |
//! | `freeze` | No debit of a frozen wallet commits, but for a takeover that may add nothing |
//! | `linearizable` | What is said of a hold or of a wallet's restraints was so at some time during the request |

use foldhash::HashMap;
use tollgate_ledger::{
    Amount, HoldEnd, HoldState, Kind, Op, Reason, Restraint, ShardId, Status, Takeover, Transfer,
    TransferId, WalletId,
};
use tollgate_wire::{Answer, Balance, Refusal, Reply, Request};

use super::{Check, Oracle, Tick, ensure};
use crate::paths::Path;

/// The values that something has had, and since when.
pub(super) struct Timeline<T>(Vec<(Tick, T)>);

impl<T: Default> Default for Timeline<T> {
    fn default() -> Self {
        Self(vec![(0, T::default())])
    }
}

impl<T: Copy + PartialEq> Timeline<T> {
    pub fn now(&self) -> T {
        self.0[self.0.len() - 1].1
    }

    pub fn change(&mut self, tick: Tick, change: impl FnOnce(&mut T)) {
        let mut value = self.now();
        change(&mut value);
        self.0.push((tick, value));
    }

    /// The last two changes were one step, so nobody may have seen the value between them.
    fn join_last_changes(&mut self) {
        self.0.remove(self.0.len() - 2);
    }

    pub fn since(&self, asked: Tick) -> impl Iterator<Item = T> {
        let first = self.0.partition_point(|(since, _)| *since < asked).saturating_sub(1);
        self.0[first..].iter().map(|&(_, it)| it)
    }

    pub fn was_since(&self, asked: Tick, value: T) -> bool {
        self.since(asked).any(|it| it == value)
    }
}

#[derive(Default)]
pub struct Holds {
    holds: HashMap<TransferId, Timeline<Option<HoldState>>>,
    wallets: HashMap<WalletId, Timeline<Restraint>>,
    /// Each wallet's count of freezes and unfreezes, and whether it is frozen.
    freezes: HashMap<WalletId, Timeline<(u64, bool)>>,
}

impl Holds {
    fn freezes_of(&mut self, wallet: WalletId) -> &mut Timeline<(u64, bool)> {
        self.freezes.entry(wallet).or_default()
    }

    pub fn restraint(&self, wallet: WalletId) -> Restraint {
        self.wallets.get(&wallet).map(Timeline::now).unwrap_or_default()
    }

    fn state(&self, id: &TransferId) -> Option<HoldState> {
        self.holds.get(id)?.now()
    }

    pub fn remaining(&self, id: &TransferId) -> Amount {
        self.state(id).map_or(Amount::ZERO, |it| it.remaining)
    }

    /// What a transfer that is no capture would now take of its payer's free money.
    pub fn need(&self, transfer: &Transfer) -> Amount {
        let taken_over = transfer.takeover().map(|it| self.remaining(&it.hold));
        transfer.amount.beyond(taken_over.unwrap_or_default())
    }

    /// Whether a hold or a freeze gives cause to reject this transfer for this reason.
    pub fn deserves(&self, transfer: &Transfer, reason: Reason) -> bool {
        let remaining = transfer.drawn_hold().map(|id| self.remaining(&id));
        match reason {
            Reason::PayerFrozen => {
                !transfer.only_renews()
                    && !transfer.is_forced()
                    && transfer.payer().is_some_and(|id| self.restraint(id).frozen)
            }
            Reason::HoldNotActive => remaining == Some(Amount::ZERO),
            Reason::ExceedsHold => {
                stays_within_hold(transfer)
                    && remaining.is_some_and(|it| !it.is_zero() && it < transfer.amount)
            }
            // A leader still counts the holds whose ends it has only proposed.
            Reason::HoldLimit => transfer.is_hold() && !self.holds.is_empty(),
            _ => false,
        }
    }

    fn change_wallet(&mut self, tick: Tick, id: WalletId, change: impl FnOnce(&mut Restraint)) {
        self.wallets.entry(id).or_default().change(tick, change);
    }

    fn set(&mut self, tick: Tick, id: &TransferId, state: HoldState) {
        let before = self.remaining(id);
        self.change_wallet(tick, id.wallet, |it| it.held = it.held + state.remaining - before);
        self.holds.entry(id.clone()).or_default().change(tick, |it| *it = Some(state));
    }

    /// Takes `amount` from an active hold, and ends it if there is an `end`.
    fn draw(&mut self, tick: Tick, id: &TransferId, amount: Amount, end: Option<HoldEnd>) -> Check {
        let state = self.state(id).filter(|it| it.end.is_none() && amount <= it.remaining);
        ensure!(state.is_some(), "hold", "{amount} and {end:?} of {id}: {:?}", self.state(id));
        let state = state.expect("it was checked");
        let rest = state.remaining - amount;
        let released = if end.is_some() { rest } else { Amount::ZERO };
        self.set(tick, id, HoldState { end, remaining: rest - released, released, ..state });
        Ok(())
    }
}

/// Whether it may take no free money.
pub fn stays_within_hold(transfer: &Transfer) -> bool {
    transfer.capture().is_some() || transfer.only_renews()
}

impl Oracle {
    pub fn freeze_version(&self, wallet: WalletId) -> u64 {
        self.truth.books_of(wallet).freeze_version(wallet)
    }

    /// The request that would close this wallet now.
    pub fn closing(&self, wallet: WalletId) -> Request {
        match self.truth.books_of(wallet).close_version(wallet) {
            0 => Request::Close(wallet),
            version => Request::CloseAfter(wallet, version),
        }
    }

    /// Follows an op that the books have just applied.
    pub(super) fn follow_holds(&mut self, shard: ShardId, op: &Op) -> Check {
        let (tick, holds) = (self.tick, &mut self.truth.holds);
        match *op {
            Op::Post(ref transfer, _) => self.follow_debit(shard, transfer),
            Op::Release(ref id, end) => {
                holds.draw(tick, id, Amount::ZERO, Some(end))?;
                let expires_at_ms = holds.state(id).map_or(0, |it| it.expires_at_ms);
                // A clock may be set back between the leader's decision and its entry.
                let is_early = self.gentle && self.truth.books(shard).clock_ms() < expires_at_ms;
                ensure!(end != HoldEnd::Expired || !is_early, "hold", "{id} has expired early");
                self.paths.hit(if end == HoldEnd::Expired {
                    Path::HoldExpired
                } else {
                    Path::HoldVoided
                });
                self.compare_hold(shard, id)
            }
            Op::Freeze(wallet, frozen) => {
                holds.change_wallet(tick, wallet, |it| it.frozen = frozen);
                let freezes = holds.freezes_of(wallet);
                freezes.change(tick, |it| *it = (it.0 + 1, frozen));
                self.compare_restraint(shard, wallet)
            }
            Op::Reject(_, reason, _) => {
                Path::of_rejection(reason).into_iter().for_each(|path| self.paths.hit(path));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn follow_debit(&mut self, shard: ShardId, transfer: &Transfer) -> Check {
        let Some(payer) = transfer.payer() else { return Ok(()) };
        let books = self.truth.books(shard);
        let (tick, clock_ms, count) = (self.tick, books.clock_ms(), books.hold_count());
        let holds = &mut self.truth.holds;
        let is_barred = holds.deserves(transfer, Reason::PayerFrozen);
        ensure!(!is_barred, "freeze", "{transfer:?} has left a frozen wallet");
        if let Kind::Hold { expires_in_ms } = transfer.kind {
            ensure!(count <= self.settings.holds_max, "P11", "shard {shard} has {count} holds");
            let (remaining, expires_at_ms) = (transfer.amount, clock_ms + expires_in_ms);
            let state = HoldState { end: None, remaining, released: Amount::ZERO, expires_at_ms };
            if let Some(Takeover { hold, may_grow }) = transfer.takeover() {
                let growth = holds.need(transfer);
                ensure!(may_grow || growth.is_zero(), "hold", "{transfer:?} grew by {growth}");
                holds.draw(tick, &hold, Amount::ZERO, Some(HoldEnd::Voided))?;
                holds.set(tick, &transfer.id, state);
                holds.wallets.entry(payer).or_default().join_last_changes();
                self.compare_hold(shard, &hold)?;
            } else {
                holds.set(tick, &transfer.id, state);
            }
            self.compare_hold(shard, &transfer.id)
        } else if let Some(id) = transfer.captured_hold() {
            let keeps = transfer.capture().is_some_and(|it| it.keep);
            let stays = keeps && transfer.amount < holds.remaining(&id);
            holds.draw(tick, &id, transfer.amount, (!stays).then_some(HoldEnd::Captured))?;
            self.paths.hit(if stays { Path::HoldKept } else { Path::HoldCaptured });
            self.compare_hold(shard, &id)
        } else {
            self.compare_restraint(shard, payer)
        }
    }

    fn compare_hold(&mut self, shard: ShardId, id: &TransferId) -> Check {
        let (books, ours) = (self.truth.books(shard), self.truth.holds.state(id));
        let theirs = books.hold_state(id, self.truth.archive(shard));
        if theirs.is_none()
            && ours.is_some_and(|it| it.end.is_some())
            && books.bars(id, self.truth.archive(shard))
        {
            self.paths.hit(Path::HoldOutlastedItsId);
        } else {
            ensure!(theirs == ours, "hold", "the books have {id} as {theirs:?}, and not {ours:?}");
        }
        self.compare_restraint(shard, id.wallet)
    }

    pub(super) fn compare_restraint(&self, shard: ShardId, id: WalletId) -> Check {
        if self.truth.is_within_group {
            return Ok(());
        }
        let (books, ours) = (self.truth.books(shard), self.truth.holds.restraint(id));
        let wallet = books.wallet(id).expect("the op was applied");
        let is_sound = books.restraint(id, wallet) == ours && ours.held <= wallet.balance;
        ensure!(is_sound, "hold", "wallet {id} is {wallet:?}, and should have {ours:?}");
        Ok(())
    }

    /// Checks what any answer says of holds and freezes.
    pub(super) fn check_restraints(
        &mut self,
        asked: Tick,
        request: &Request,
        result: &Result<Reply, Refusal>,
    ) -> Check {
        match (request, result) {
            (Request::Submit { transfer, .. }, Ok(Reply::Answer(answer))) => {
                self.check_hold(asked, transfer, answer)
            }
            (Request::Lookup { .. } | Request::Void(_), Ok(Reply::Answer(answer))) => {
                let is_active = answer.hold.as_ref().is_some_and(|it| it.end.is_none());
                let is_void = matches!(request, Request::Void(_));
                ensure!(!(is_void && is_active), "hold", "{request:?} gave {answer:?}");
                answer.transfer.as_ref().map_or(Ok(()), |it| self.check_hold(asked, it, answer))
            }
            (&Request::Holds { wallet, after: None, .. }, Ok(Reply::Holds(listed, end))) => {
                self.check_list(asked, wallet, listed, end.is_none())
            }
            (Request::Void(id), Err(Refusal::NotFound)) => {
                let is_free = self.truth.fate(id).is_none();
                ensure!(!is_free, "hold", "{id} can be granted after its void");
                self.check_state(asked, id, None)
            }
            (Request::Balances(wallets), Ok(Reply::Balances(balances))) => {
                let mut pairs = wallets.iter().zip(balances);
                pairs.try_for_each(|(&id, it)| self.check_restraint(asked, id, it.as_ref()))
            }
            (&Request::Freeze(id, freeze), &Err(Refusal::StaleFreeze(count))) => {
                let was_so =
                    self.truth.holds.freezes_of(id).was_since(asked, (count, !freeze.frozen));
                ensure!(was_so && count != freeze.version, "freeze", "{request:?} gave {result:?}");
                Ok(())
            }
            (&Request::Freeze(id, freeze), Ok(Reply::Balances(balances))) => {
                let balance = balances[0].as_ref();
                let is_done = balance.is_some_and(|it| it.frozen == freeze.frozen || it.closed);
                ensure!(is_done, "freeze", "{request:?} gave {balance:?}");
                self.check_restraint(asked, id, balance)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_hold(
        &mut self,
        asked: Tick,
        transfer: &Transfer,
        answer: &Answer,
    ) -> Check {
        let is_granted = transfer.is_hold() && answer.status == Status::Completed;
        ensure!(is_granted == answer.hold.is_some(), "hold", "{transfer:?} gave {answer:?}");
        answer.hold.as_ref().map_or(Ok(()), |it| self.check_state(asked, &transfer.id, Some(**it)))
    }

    /// A whole list adds up to what its wallet has held at one time, so it has one side of each takeover.
    fn check_list(&mut self, asked: Tick, id: WalletId, list: &[Answer], is_whole: bool) -> Check {
        let (mut held, mut last_ms) = (Amount::ZERO, 0);
        for answer in list {
            let (transfer, state) = (answer.transfer.as_ref(), answer.hold.as_ref());
            let (transfer, state) = transfer.zip(state).expect("a list has only granted holds");
            let fits = transfer.id.wallet == id && state.end.is_none();
            ensure!(fits && last_ms <= state.expires_at_ms, "hold", "wallet {id} listed {list:?}");
            (held, last_ms) = (held + state.remaining, state.expires_at_ms);
            self.check_hold(asked, transfer, answer)?;
        }
        let timeline = self.truth.holds.wallets.entry(id).or_default();
        let was_so = !is_whole || timeline.since(asked).any(|it| it.held == held);
        ensure!(was_so, "linearizable", "wallet {id} did not have just the holds {list:?}");
        Ok(())
    }

    fn check_state(&mut self, asked: Tick, id: &TransferId, said: Option<HoldState>) -> Check {
        let timeline = self.truth.holds.holds.get(id);
        let was_so = timeline.map_or(said.is_none(), |it| it.was_since(asked, said));
        ensure!(was_so, "linearizable", "hold {id} was not {said:?}");
        Ok(())
    }

    fn check_restraint(&mut self, asked: Tick, id: WalletId, balance: Option<&Balance>) -> Check {
        let Some(&Balance { r#final, reserved, held, frozen, .. }) = balance else { return Ok(()) };
        let timeline = self.truth.holds.wallets.entry(id).or_default();
        let was_so = timeline.was_since(asked, Restraint { held, frozen });
        ensure!(was_so, "linearizable", "wallet {id} was not {balance:?}");
        ensure!(
            reserved + held <= r#final || self.truth.bounds.may_owe.contains(&id),
            "P8",
            "wallet {id} has promised too much: {balance:?}"
        );
        Ok(())
    }
}
