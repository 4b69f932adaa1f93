//! Home regions: in which zone each shard is led, and so where each wallet is quickest to use.

use std::{convert::Infallible, str::FromStr};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Families, ShardId, WalletId};

use crate::{Cluster, Node, Seat};

/// The zones that the shards take in turn as their homes. It is empty in a cluster without homes.
///
/// Its length divides the number of shards, so a wallet's home follows from the wallet's number alone, and
/// both halves of a doubled shard have the home that it had. A zone that is listed twice gets twice the shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Homes(pub Vec<String>);

impl Homes {
    /// Those of a cluster that has none.
    pub const NONE: Self = Self(Vec::new());

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The number of shards must be a multiple of this.
    pub fn period(&self) -> u16 {
        self.0.len().max(1) as u16
    }

    /// The home of `shard`, if there are homes.
    pub fn of_shard(&self, shard: ShardId) -> Option<&str> {
        self.of_number(shard.into())
    }

    /// The home of `wallet`, if there are homes.
    pub fn of_wallet(&self, wallet: WalletId) -> Option<&str> {
        self.of_number(wallet.get())
    }

    fn of_number(&self, number: u64) -> Option<&str> {
        Some(&self.0[number.checked_rem(self.0.len() as u64)? as usize])
    }

    /// The number of one of an owner's 256 wallets at `home`, unless there is no such home or the owner's
    /// number is too large. It takes the place of [`Families::wallet_number`], whose numbers overlap with these.
    pub fn wallet_number(
        &self,
        families: Families,
        home: &str,
        owner: u64,
        index: u8,
    ) -> Option<WalletId> {
        let places = Vec::from_iter((0..).zip(&self.0).filter(|it| it.1 == home).map(|it| it.0));
        let count = Some(places.len() as u64).filter(|_| families.fit(self.period()))?;
        let round = owner.checked_div(count)?.checked_mul(self.period().into())?;
        families.wallet_number(round.checked_add(places[(owner % count) as usize])?, index)
    }

    /// Whether the list is short, and each name could be a zone's.
    pub(crate) fn is_within_bounds(&self) -> bool {
        let is_name = |it: &String| (1..=64).contains(&it.len()) && !it.contains(char::is_control);
        self.0.len() <= 16 && self.0.iter().all(is_name)
    }

    /// Says why these cannot be the homes of so many shards, if they cannot.
    pub fn check_shards(&self, shards: u16) -> Result<(), String> {
        let (fits, homes) = (shards.is_multiple_of(self.period()), self.period());
        let flaw = || format!("the {shards} shards must be a multiple of the {homes} homes");
        fits.then_some(()).ok_or_else(flaw)
    }
}

/// Reads names with commas between them.
impl FromStr for Homes {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.split(',').map(String::from).collect()))
    }
}

impl Cluster {
    /// Whether the cluster has homes, and this replica is on a machine in its shard's.
    pub fn is_at_home(&self, node: Node) -> bool {
        let home = self.settings.homes.of_shard(node.shard);
        home.is_some_and(|home| self.machine_of(node).is_some_and(|it| it.zone == home))
    }

    /// Whether the cluster has homes, and this replica is outside its shard's.
    pub fn is_away(&self, node: Node) -> bool {
        !self.settings.homes.is_empty() && !self.is_at_home(node)
    }

    /// The seats of `shard` that are [at home](Self::is_at_home).
    pub fn seats_at_home(&self, shard: ShardId) -> impl Iterator<Item = Seat> {
        (0..self.seat_count()).filter(move |&seat| self.is_at_home(Node { shard, seat }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tollgate_ledger::ShardMap;

    use super::*;

    fn homes() -> Homes {
        "east,west,north,east,west".parse().unwrap()
    }

    /// Python's and TypeScript's tests have the same numbers.
    #[test]
    fn the_clients_agree_on_the_numbers() {
        let number = |(home, owner, index)| {
            homes().wallet_number(Families::default(), home, owner, index).map(WalletId::get)
        };
        let asked = [("east", 0, 0), ("east", 1, 0), ("north", 800, 1), ("south", 0, 0)];
        assert_eq!(asked.map(number), [Some(3_840), Some(3_843), Some(990_882), None]);
        assert_eq!(number(("north", u64::MAX, 0)), None);
    }

    #[test]
    fn a_wallet_keeps_its_home_through_doublings_and_owners_fill_every_shard() {
        for shards in [5, 15, 30, 60] {
            let (homes, mut wallets, mut used) = (homes(), BTreeSet::new(), BTreeSet::new());
            for home in ["east", "west", "north"] {
                for owner in 0..2_000 {
                    let wallet = homes.wallet_number(Families::default(), home, owner, 7).unwrap();
                    let shard = ShardMap::first(shards).shard_of(wallet);
                    assert_eq!([homes.of_wallet(wallet), homes.of_shard(shard)], [Some(home); 2]);
                    assert!(wallets.insert(wallet));
                    used.insert(shard);
                }
            }
            assert_eq!(used.len(), usize::from(shards));
        }
    }
}
