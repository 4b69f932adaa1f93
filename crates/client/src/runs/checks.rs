//! The reasons to pay nobody, which are found without changing anything.

use std::collections::{BTreeMap, HashMap};

use tollgate_ledger::{Amount, Reason, Repeat, WalletId};
use tollgate_wire::{Balance, Refusal};

use super::{
    RowState, Run, Stop,
    holds::Holds,
    plan::{Line, Plan},
    records::Recorded,
    requests::{ROWS_AT_ONCE, Requests, without_effect},
};
use crate::Error;

/// The wallets that the token may read, each with its balance unless it was never opened.
pub type Wallets = HashMap<WalletId, Option<Balance>>;

/// Which of its unpaid rows a round compares with those of other runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compared {
    /// A recorded row may have been compared by a token that reads less, or before its like was paid.
    All,
    /// This call has compared the others.
    New,
}

impl Compared {
    pub fn has(self, line: &Line) -> bool {
        self == Self::All || line.is_new
    }
}

impl Plan {
    /// What each payer's due rows come to.
    pub fn sums(&self) -> BTreeMap<WalletId, Amount> {
        let mut sums = BTreeMap::<_, Amount>::new();
        for line in self.lines.iter().filter(|it| it.is_due()) {
            let sum = sums.entry(line.payer()).or_default();
            *sum = sum.saturating_add(line.row.payment.amount);
        }
        sums
    }

    /// Stops it if it would change the run without leave, or would change what has been paid.
    pub fn check_differences(&mut self, revision: u32, run: &Run) -> Option<Stop> {
        let may_amend = run.amend.is_some();
        let has_state = |is_it: fn(&RowState) -> bool| {
            self.lines.iter().chain(&self.dropped).any(|it| is_it(&it.state))
        };
        let stop = if has_state(|it| matches!(it, RowState::Unanswered(_))) {
            return Some(Stop::Barred);
        } else if self.dropped.iter().any(|it| it.state.is_debited())
            || self
                .lines
                .iter()
                .any(|it| matches!(it.state, RowState::KeyUsed(_) | RowState::KeyShared(_)))
        {
            Stop::PaidRowDiffers
        } else if self.lines.iter().any(|it| it.state == RowState::Orphan) {
            Stop::Orphans
        } else if let Some((payer, taker)) = self.lines.iter().find_map(|it| match &it.state {
            RowState::Taken(taker) => Some((it.payer(), taker.clone())),
            _ => None,
        }) {
            if run.has_own_keys() { Stop::KeysTaken } else { Stop::Namesake(payer, taker) }
        } else if !may_amend && (self.amends(revision) || !self.moved.is_empty()) {
            Stop::Differs
        } else {
            return None;
        };
        for line in self.lines.iter_mut().filter(|it| it.is_due()) {
            if line.is_new && revision > 0 {
                line.state = RowState::Unrecorded;
            } else if line.is_cancelled() {
                line.state = RowState::Cancelled;
            }
        }
        for &place in self.moved.iter().filter(|_| !may_amend) {
            self.lines[place].state = RowState::Moved(self.lines[place].row.payment.clone().into());
        }
        Some(stop)
    }

    /// For a run that is not recorded, although an earlier release may have begun to pay it. That held every
    /// payer's sum before it paid any row, and took every row from those holds.
    pub fn check_unrecorded(&self, holds: &BTreeMap<WalletId, Holds>) -> Option<Stop> {
        // A file with its own keys may have lost the key that its holds were named after.
        let has_begun =
            holds.values().any(Holds::has_paid) || self.lines.iter().any(|it| it.captured > 0);
        has_begun.then_some(())?;
        self.lines.iter().find(|it| it.is_due())?;
        // By payer: what its rows have taken from holds, and their sum.
        let mut sums = HashMap::<_, (u128, u128)>::new();
        for line in &self.lines {
            let (recognised, wanted) = sums.entry(line.payer()).or_default();
            *recognised += line.captured;
            if line.is_due() || line.captured > 0 {
                *wanted += u128::from(line.row.payment.amount.0);
            }
        }
        let differs = |it: &&Holds| {
            let captured = it.captured.unwrap_or(0);
            let (recognised, wanted) = sums.get(&it.payer).copied().unwrap_or_default();
            captured > recognised || wanted > captured + u128::from(it.unspent.0)
        };
        holds.values().find(differs).map(|it| Stop::DiffersFromUnrecorded(it.payer))
    }

    /// Stops it if another run has had one of the `compared` rows, in a way that `counts`.
    pub async fn check_repeats(
        &mut self,
        recorded: &Recorded<'_>,
        compared: Compared,
        counts: fn(&Repeat) -> bool,
    ) -> Result<Option<Stop>, Error> {
        let is_unsent = |it: &Line| matches!(it.state, RowState::Due | RowState::Unpayable(_));
        let lines = self.lines.iter_mut().filter(|it| compared.has(it) && is_unsent(it));
        let lines = Vec::from_iter(lines);
        let rows = Vec::from_iter(lines.iter().map(|it| it.row.clone()));
        let mut stop = None;
        for (line, other) in lines.into_iter().zip(recorded.find_repeats(&rows).await?) {
            if let Some(other) = other.filter(counts) {
                (line.state, stop) = (RowState::Repeats(other.run), Some(Stop::Repeats));
            }
        }
        Ok(stop)
    }

    /// Reads the payers and payees of the due rows.
    pub async fn read_wallets(&self, requests: Requests<'_>) -> Result<Wallets, Error> {
        let wallets = |line: &Line| [Some(line.payer()), line.row.payment.payee()];
        let due = self.lines.iter().filter(|it| it.is_due());
        let mut ids = Vec::from_iter(due.flat_map(wallets).flatten());
        ids.sort_unstable();
        ids.dedup();
        let is_out_of_range =
            |error: &Error| matches!(error.refusal(), Some(Refusal::OutOfRange(_)));
        match requests.patiently(|| requests.client.balances(ids.clone())).await {
            Err(error) if is_out_of_range(&error) => {}
            all => return Ok(ids.into_iter().zip(all.map_err(without_effect)?).collect()),
        }
        let read = |id| async move {
            match requests.patiently(|| requests.client.balance(id)).await {
                Err(error) if is_out_of_range(&error) => Ok(None),
                balance => Ok(Some((id, balance.map_err(without_effect)?))),
            }
        };
        let found = requests.each(("checking payees", ROWS_AT_ONCE), ids, read).await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Stops it if a payee that the token may read could not take its due rows.
    pub fn check_payees(&mut self, wallets: &Wallets) -> Option<Stop> {
        let mut incoming = HashMap::<_, i128>::new();
        for payment in self.lines.iter().filter(|it| it.is_due()).map(|it| &it.row.payment) {
            *incoming.entry(payment.payee()).or_default() += i128::from(payment.amount.0);
        }
        let mut stop = None;
        for line in self.lines.iter_mut().filter(|it| it.is_due()) {
            let Some(payee) = line.row.payment.payee().and_then(|it| wallets.get(&it)) else {
                continue;
            };
            let is_full = |payee: &Balance| {
                let after = payee.signed().0 + incoming[&line.row.payment.payee()];
                payee.bounds.max.is_some_and(|max| after > i128::from(max.0))
            };
            let reason = match (wallets.get(&line.payer()), payee) {
                (_, None) => Reason::UnknownPayee,
                (_, Some(payee)) if payee.closed => Reason::PayeeClosed,
                (Some(Some(payer)), Some(payee)) if payer.asset != payee.asset => {
                    Reason::AssetMismatch
                }
                (_, Some(payee)) if is_full(payee) => Reason::PayeeLimit,
                _ => continue,
            };
            (line.state, stop) = (RowState::Unpayable(reason), Some(Stop::Unpayable));
        }
        stop
    }

    /// Whether another call has sent a row that was found unpayable. The row itself may then have filled its payee.
    pub async fn has_unpayable_been_sent(&self, requests: Requests<'_>) -> Result<bool, Error> {
        let lines = self.lines.iter().filter(|it| matches!(it.state, RowState::Unpayable(_)));
        let is_sent = |line: &Line| {
            let id = line.row.payment.id.clone();
            async move { Ok(requests.look_up(&id).await?.is_some()) }
        };
        Ok(requests.each(("checking", ROWS_AT_ONCE), lines, is_sent).await?.contains(&true))
    }

    /// Stops it if a payer could not pay its due rows from its hold and its free money.
    pub fn check_funds(
        &self,
        wallets: &Wallets,
        holds: &BTreeMap<WalletId, Holds>,
    ) -> Option<Stop> {
        self.sums().into_iter().find_map(|(payer, sum)| {
            let free = Balance::spendable;
            let reason = match wallets.get(&payer)? {
                None => Reason::UnknownPayer,
                Some(it) if it.closed => Reason::PayerClosed,
                Some(it) if it.frozen => Reason::PayerFrozen,
                Some(it) if free(it) < sum.beyond(holds[&payer].held()) => {
                    Reason::InsufficientFunds
                }
                Some(_) => return None,
            };
            Some(Stop::Unfunded { payer, sum, reason })
        })
    }
}
