//! An asset is stored as its code. A page lists its wallets' assets apart from the wallets, so that those
//! of the default asset keep their bytes.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use smol_str::SmolStr;

use super::BadPage;
use crate::{Asset, Wallet, WalletId, asset::Assets};

stored_as! {
    Assets => StoredAssets,
}

impl Serialize for Asset {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.is_default() {
            to.serialize_str("")
        } else {
            self.with_code(|code| to.serialize_str(code))
        }
    }
}

impl<'de> Deserialize<'de> for Asset {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let code = SmolStr::deserialize(from)?;
        if code.is_empty() { Ok(Self::DEFAULT) } else { code.parse().map_err(D::Error::custom) }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Assets")]
struct StoredAssets {
    are_in_use: bool,
    issued: BTreeMap<Asset, i128>,
}

/// For each asset but the default, the places of its wallets in a page's list. Each is given as its
/// distance from the one before, which mostly takes a byte.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct WalletAssets(BTreeMap<Asset, Vec<usize>>);

impl WalletAssets {
    pub fn of(wallets: &[(WalletId, &Wallet)]) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, (_, wallet)) in wallets.iter().enumerate() {
            if let Some(asset) = wallet.asset.named() {
                places.entry(asset).or_default().push(place);
            }
        }
        for places in places.values_mut() {
            (1..places.len()).rev().for_each(|index| places[index] -= places[index - 1]);
        }
        if planted::bug("snapshot-forgets-assets") { Self::default() } else { Self(places) }
    }

    /// Gives the wallets of that list their assets.
    pub fn apply(self, wallets: &mut [(WalletId, Wallet)]) -> Result<(), BadPage> {
        for (asset, distances) in self.0 {
            let mut place = 0_usize;
            for distance in distances {
                place = place.saturating_add(distance);
                wallets.get_mut(place).ok_or(BadPage::Malformed)?.1.asset = asset;
            }
        }
        Ok(())
    }
}
