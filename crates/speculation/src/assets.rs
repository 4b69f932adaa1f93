//! Assets as they will stand once everything proposed has committed, and what they count for in the caps.

use std::collections::BTreeMap;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Amount, Asset, Books, Transfer, WalletId, rules::Standing};

use crate::{Caps, Speculation};

/// What a million units of an asset count for in the caps on value. A unit of any other counts for one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Weights(pub BTreeMap<Asset, u64>);

impl Weights {
    /// The same, but none so light that `caps` would admit more than [`Caps::UNITS_MAX`] of its asset.
    #[must_use]
    pub fn within(&self, caps: &Caps) -> Self {
        let widest = u128::from(caps.total.max(caps.incoming).0);
        let least = (widest * 1_000_000).div_ceil(Caps::UNITS_MAX.into()) as u64;
        Self(self.0.iter().map(|(&asset, &weight)| (asset, weight.max(least))).collect())
    }

    /// What an amount counts for, rounded up.
    #[inline]
    pub fn weigh(&self, amount: Amount, asset: Asset) -> Amount {
        let Some(&weight) = asset.named().and_then(|it| self.0.get(&it)) else { return amount };
        let value = (u128::from(amount.0) * u128::from(weight)).div_ceil(1_000_000);
        Amount(value.try_into().unwrap_or(u64::MAX))
    }
}

/// The sum of the proposed issues of each asset that has any.
#[derive(Debug, Default)]
pub(crate) struct Issuing(HashMap<Asset, Amount>);

impl Issuing {
    pub fn proposed(&self, asset: Asset) -> Amount {
        self.0.get(&asset).copied().unwrap_or_default()
    }

    /// Whether the shard would have at most `assets_max` assets in issue with this one, or has it already.
    pub fn has_room(&self, books: &Books, asset: Asset, assets_max: u64) -> bool {
        let is_new = |it: &&Asset| !it.is_default() && !books.is_issuing(**it);
        let in_issue = || books.issued_assets().keys().filter(|&&it| books.is_issuing(it)).count();
        let count = || in_issue() + self.0.keys().filter(is_new).count();
        !is_new(&&asset) || self.0.contains_key(&asset) || (count() as u64) < assets_max
    }

    pub fn propose(&mut self, asset: Asset, amount: Amount) {
        *self.0.entry(asset).or_default() += amount;
    }

    pub fn commit(&mut self, asset: Asset, amount: Amount) {
        let proposed = self.0.entry(asset).or_default();
        *proposed -= amount;
        if proposed.is_zero() {
            self.0.remove(&asset);
        }
    }
}

impl Speculation {
    /// The asset with which this wallet is being opened, if that has been proposed and has not committed.
    pub fn opening_asset(&self, id: WalletId) -> Option<Asset> {
        self.opening.get(&id).copied()
    }

    /// What [`Books::asset_of`] will say once everything proposed has committed.
    #[inline(always)]
    pub(crate) fn asset_of(&self, books: &Books, transfer: &Transfer) -> Asset {
        let may_be_named = books.has_assets() || !self.opening.is_empty();
        if may_be_named { self.find_asset(books, transfer) } else { transfer.asset() }
    }

    #[inline(never)]
    fn find_asset(&self, books: &Books, transfer: &Transfer) -> Asset {
        if !transfer.names_asset()
            && let Standing::Open(asset) = self.standing(books, transfer.id.wallet)
        {
            return asset;
        }
        transfer.asset()
    }
}
