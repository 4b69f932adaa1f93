//! Wallets of several assets. Most share one, so that money still flows, and the rest are in its way.

use tollgate_ledger::{Asset, Transfer, WalletId};
use tollgate_wire::{Request, Settings};

use super::{Workload, calls::Purpose};
use crate::{dice::Dice, world::World};

/// How likely a new wallet is to hold each asset. It also gives those assets settings.
pub fn draw_assets(dice: &mut Dice, settings: &mut Settings) -> Vec<(Asset, u32)> {
    let [euro, yen] = ["EUR", "JPY"].map(|code| code.parse().expect("it is a code"));
    // The history checker counts units, so no weight may loosen a cap.
    settings
        .cap_weights
        .0
        .extend(dice.chance(0.5).then(|| (euro, dice.within(1_000_000..9_000_000))));
    settings.assets_max = dice.pick(&[1, 2, 2, 2]);
    let mut assets = [euro, yen, Asset::DEFAULT];
    if dice.chance(0.4) {
        dice.shuffle(&mut assets);
    }
    assets.into_iter().zip([dice.pick(&[2, 8, 20]), 1, 1]).collect()
}

impl Workload {
    /// Opens wallets of one shard. Now and then two requests race to give a wallet its asset.
    pub(super) fn open(&mut self, world: &mut World, wallets: Vec<WalletId>) {
        let shard = world.shard_of(wallets[0]);
        if self.assets.is_empty() {
            return self.ask(world, shard, Request::Open(wallets), Purpose::Errand);
        }
        for id in wallets {
            for _ in 0..self.dice.pick(&[1, 1, 2]) {
                let request = Request::open(vec![id], self.dice.weigh(&self.assets));
                self.ask(world, shard, request, Purpose::Errand);
            }
        }
    }

    /// Has an issue or a redemption name an asset, which is mostly its wallet's.
    pub(super) fn name_asset(&mut self, world: &World, transfer: Transfer) -> Transfer {
        if self.assets.is_empty() || !transfer.names_asset() {
            return transfer;
        }
        let held = world.oracle.asset_of(transfer.id.wallet).filter(|_| self.dice.chance(0.9));
        transfer.with_asset(held.unwrap_or_else(|| self.dice.weigh(&self.assets)))
    }
}
