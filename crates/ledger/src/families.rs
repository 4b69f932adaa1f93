//! Which wallets share a shard for life, however often the shards are doubled.

use std::fmt;

use crate::WalletId;

/// A cluster's number of families, which its number of shards always divides.
///
/// A wallet's family is its number modulo this one. Whatever must be decided on one shard requires one
/// family, and is refused otherwise even while the wallets happen to share a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Families(u16);

impl Families {
    /// The name of the setting, and of its override in the books.
    pub const SETTING: &str = "families";

    /// It is 15 × 256, so that 4, 5, 15 or 64 shards can all be doubled.
    const USUAL: u16 = 3_840;

    /// The families of a cluster with this many shards, which has `chosen` a number or not.
    ///
    /// Without a choice it is 3,840 if the shards divide that. Otherwise it is the shards, doubled as often
    /// as stays below 3,840. No doubling that it allows changes either, so it need not be stored.
    pub fn new(chosen: Option<u16>, shards: u16) -> Self {
        let default = || match Self::USUAL % shards {
            0 => Self::USUAL,
            _ => shards << (Self::USUAL / shards).max(1).ilog2(),
        };
        Self(chosen.unwrap_or_else(default))
    }

    /// How many there are.
    pub fn count(self) -> u16 {
        self.0
    }

    /// The family of `wallet`.
    pub fn of(self, wallet: WalletId) -> u16 {
        (wallet.get() % u64::from(self.0)) as u16
    }

    /// Whether two wallets are of one family.
    pub fn are_related(self, one: WalletId, other: WalletId) -> bool {
        self.of(one) == self.of(other)
    }

    /// The number of one of an owner's 256 wallets, unless the owner's is too large. All of them are of one
    /// family, and consecutive owners spread evenly. Keep to these families even if the cluster's are lowered.
    pub fn wallet_number(self, owner: u64, index: u8) -> Option<WalletId> {
        let count = u64::from(self.0);
        let row = owner.checked_div(count)?.checked_mul(256)?.checked_add(u64::from(index) + 1)?;
        WalletId::new(row.checked_mul(count)?.checked_add(owner % count)?)
    }

    /// Whether each family would be on one shard, if there were this many.
    pub fn fit(self, shards: u16) -> bool {
        self.0 > 0 && self.0.is_multiple_of(shards)
    }

    /// Says why a cluster of `shards` cannot go from these families to `count`, if it cannot.
    pub fn check_change(self, count: Option<u64>, shards: u16) -> Result<(), String> {
        let fits = |count: u64| {
            u64::from(self.0).is_multiple_of(count) && count.is_multiple_of(shards.into())
        };
        count.filter(|&count| fits(count)).map(drop).ok_or_else(|| {
            format!(
                "families can only be lowered, to a divisor of {self} that is a multiple of the {shards} \
                 shards; anything else would part wallets that were numbered to stay together"
            )
        })
    }
}

/// Those of most clusters.
impl Default for Families {
    fn default() -> Self {
        Self(Self::USUAL)
    }
}

impl fmt::Display for Families {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_fits_any_shards_and_no_doubling_changes_it() {
        for shards in 1..=1024 {
            let families = Families::new(None, shards);
            assert!(families.fit(shards) && families.count() > 1_920, "{shards}");
            assert!(!families.fit(2 * shards) || Families::new(None, 2 * shards) == families);
        }
        let counts = [1, 4, 5, 15, 64, 7, 512].map(|it| Families::new(None, it).count());
        assert_eq!(counts, [3_840, 3_840, 3_840, 3_840, 3_840, 3_584, 2_048]);
    }

    /// Python's and TypeScript's tests have the same numbers.
    #[test]
    fn an_owners_wallets_are_of_one_family_and_nobody_elses() {
        let number =
            |(owner, index)| Families::default().wallet_number(owner, index).map(WalletId::get);
        let numbers = [(0, 0), (7, 0), (7, 255), (3_847, 0), (1 << 57, 0)].map(number);
        assert_eq!(numbers, [Some(3_840), Some(3_847), Some(983_047), Some(986_887), None]);
    }

    #[test]
    fn a_change_may_only_merge_families() {
        let families = Families::new(Some(60), 5);
        let allowed = (0..200).filter(|&count| families.check_change(Some(count), 5).is_ok());
        assert_eq!(Vec::from_iter(allowed), [5, 10, 15, 20, 30, 60]);
        assert!(families.check_change(None, 5).is_err());
    }
}
