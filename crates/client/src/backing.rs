//! Holds the pending value at a checkpoint against the debits that stand behind it.
//!
//! Payees' shards list what they show, and payers' shards list what they have debited. Neither list
//! is made from the other. Sums alone would let a busy shard's escrow hide a lot that has nothing
//! behind it, so each lot must also find its very own debit.

use std::collections::{BTreeMap, HashMap};

use tollgate_ledger::{Asset, Cut, ShardId, ShardMap, Totals};
use tollgate_wire::{InstantDebit, Lot, PendingCut};

/// The pending value at one checkpoint, and what backs it. Its own sums are those of the default asset.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backing {
    /// The unspent part of all lots.
    pub pending: u128,
    /// How many lots there were.
    pub lots: u64,
    /// All escrow, and the acknowledged debits that had been shown as lots and had not committed.
    pub total: u128,
    /// The `pending` and `total` of each other asset that has any.
    pub assets: BTreeMap<Asset, AssetBacking>,
    /// The lots without a debit. After a revert there are some until the news arrives.
    pub unbacked: Vec<Lot>,
    /// Those of them that had been shown for longer than `pending_timeout_ms`, which breaks a promise.
    pub overdue: Vec<Lot>,
}

/// Two sums of one asset, which mean what those of [`Backing`] do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AssetBacking {
    pub pending: u128,
    pub total: u128,
}

impl Backing {
    /// Takes each shard's two sides of one checkpoint, in the order of shards.
    pub fn of(cuts: &[Cut], pending: &[PendingCut]) -> Self {
        let (totals, _) = Totals::without_torn(cuts);
        let others = totals.assets.iter().map(|(&asset, sums)| (asset, sums.escrow));
        let escrow = others.chain([(Asset::DEFAULT, totals.escrow)]).filter(|&(_, sum)| sum > 0);
        let assets = escrow.map(|(asset, total)| (asset, AssetBacking { pending: 0, total }));
        let mut backing = Self { assets: assets.collect(), ..Self::default() };
        let (map, mut debits) = (ShardMap::first(cuts.len() as ShardId), HashMap::new());
        for (source, cut) in (0..).zip(pending) {
            for debit in &cut.debits {
                debits.insert((source, debit.attempt), debit);
                if debit.receipt.is_none() {
                    backing.assets.entry(debit.asset).or_default().total +=
                        u128::from(debit.amount.0);
                }
            }
        }
        for (books, cut) in cuts.iter().zip(pending) {
            for lot in &cut.lots {
                backing.lots += 1;
                backing.assets.entry(lot.transfer.asset()).or_default().pending +=
                    u128::from(lot.unspent.0);
                let source = map.shard_of(lot.transfer.id.wallet);
                let credited = books.channels.get(usize::from(source)).map_or(0, |it| it.received);
                let debit = debits.remove(&(source, lot.attempt));
                if debit.is_some_and(|debit| backs(debit, lot, credited)) {
                    continue;
                }
                backing.unbacked.push(lot.clone());
                if lot.age_ms > cut.timeout_ms {
                    backing.overdue.push(lot.clone());
                }
            }
        }
        let AssetBacking { pending, total } =
            backing.assets.remove(&Asset::DEFAULT).unwrap_or_default();
        Self { pending, total, ..backing }
    }

    /// The whole value of one asset's unbacked lots, whether or not it had been spent onward.
    pub fn unbacked_value(&self, asset: Asset) -> u128 {
        let lots = self.unbacked.iter().filter(|lot| lot.transfer.asset() == asset);
        lots.map(|lot| u128::from(lot.transfer.amount.0)).sum()
    }
}

/// Whether `debit` is behind `lot`, whose shard had credited the source's receipts through `credited`.
fn backs(debit: &InstantDebit, lot: &Lot, credited: u64) -> bool {
    lot.transfer.payee() == Some(debit.payee)
        && lot.transfer.amount == debit.amount
        && lot.transfer.asset() == debit.asset
        && lot.unspent <= debit.amount
        && debit.receipt.is_none_or(|sequence| sequence > credited)
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Attempt, Books, Kind, Transfer};

    use super::*;

    const TIMEOUT_MS: u64 = 5_000;

    /// Shard 0 of two shows 80 from shard 1, which also has a fast payment of 1,000 in escrow.
    /// `forge` changes that. Gives the pending value, the backing, and the unbacked and overdue lots.
    fn check(
        forge: impl FnOnce(&mut [Cut], &mut Lot, &mut InstantDebit),
    ) -> (u128, u128, [usize; 2]) {
        let cut = |shard| Books::new(shard, 2).cut();
        let mut cuts = [cut(0), cut(1)];
        cuts[1].channels[0].outbox = vec![Amount(1_000)];
        let (attempt, payee, amount) =
            (Attempt { term: 1, number: 1 }, "2".parse().unwrap(), Amount(80));
        let transfer = Transfer::new("1:k".parse().unwrap(), Kind::Payment(payee), amount);
        let mut lot = Lot { transfer, attempt, unspent: amount, age_ms: TIMEOUT_MS + 1 };
        let mut debit =
            InstantDebit { attempt, payee, amount, asset: Asset::DEFAULT, receipt: None };
        forge(&mut cuts, &mut lot, &mut debit);
        let side = |lots, debits| PendingCut { lots, timeout_ms: TIMEOUT_MS, debits };
        let backing = Backing::of(&cuts, &[side(vec![lot], vec![]), side(vec![], vec![debit])]);
        (backing.pending, backing.total, [backing.unbacked.len(), backing.overdue.len()])
    }

    #[test]
    fn a_debit_backs_its_lot_until_it_is_credited() {
        assert_eq!(check(|_, _, _| {}), (80, 1_080, [0, 0]));
        let committed = |received| {
            check(|cuts, _, debit| {
                cuts[1].channels[0].outbox.insert(0, debit.amount);
                cuts[0].channels[1].received = received;
                debit.receipt = Some(1);
            })
        };
        assert_eq!(committed(0), (80, 1_080, [0, 0]));
        assert_eq!(committed(1), (80, 1_000, [1, 1]), "it is both final and pending");
    }

    #[test]
    fn other_debits_hide_no_lot_that_lacks_its_own() {
        assert_eq!(check(|_, _, debit| debit.attempt.term = 2).2, [1, 1]);
        assert_eq!(check(|_, _, debit| debit.amount = Amount(79)).2, [1, 1]);
        assert_eq!(check(|_, _, debit| debit.payee = "4".parse().unwrap()).2, [1, 1]);
        assert_eq!(check(|_, _, debit| debit.asset = "EUR".parse().unwrap()), (80, 1_000, [1, 1]));
        assert_eq!(check(|_, lot, _| lot.unspent = Amount(81)).2, [1, 1]);
    }

    #[test]
    fn a_lot_without_a_debit_is_only_reported_until_its_timeout() {
        let young = check(|_, lot, debit| (lot.age_ms, debit.attempt.term) = (TIMEOUT_MS, 2));
        assert_eq!(young.2, [1, 0]);
    }
}
