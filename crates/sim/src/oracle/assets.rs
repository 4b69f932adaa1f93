//! The oracle's own account of which wallet holds which asset, from the ops that open them.

use foldhash::HashMap;
use tollgate_ledger::{Asset, Kind, Reason, Step, Transfer, WalletId};

use super::{Check, ensure};

#[derive(Default)]
pub struct Assets {
    wallets: HashMap<WalletId, Asset>,
}

impl Assets {
    pub fn open(&mut self, ids: &[WalletId], asset: Asset) {
        ids.iter().for_each(|&id| _ = self.wallets.entry(id).or_insert(asset));
    }

    /// That of a wallet whose opening has committed.
    pub fn of_wallet(&self, id: WalletId) -> Option<Asset> {
        self.wallets.get(&id).copied()
    }

    /// The one in which a transfer moves money, whatever its label says.
    pub fn of(&self, transfer: &Transfer) -> Asset {
        match transfer.kind {
            Kind::Issue | Kind::Redemption => transfer.asset(),
            _ => self.of_wallet(transfer.id.wallet).unwrap_or_default(),
        }
    }

    /// Whether one of its wallets holds another asset than it moves.
    pub fn is_mismatched(&self, transfer: &Transfer) -> bool {
        let wallets = [transfer.payer(), transfer.payee()].into_iter().flatten();
        wallets.filter_map(|id| self.of_wallet(id)).any(|held| held != self.of(transfer))
    }

    /// An event names its asset, and money enters and leaves only wallets of that asset.
    pub(super) fn check_event(&self, transfer: &Transfer, step: &Step) -> Check {
        let asset = self.of(transfer);
        ensure!(transfer.asset() == asset, "assets", "{step:?} of {transfer:?} is in {asset:?}");
        let is_right = match step {
            Step::Completed | Step::Credited => !self.is_mismatched(transfer),
            // All the legs of a member are rejected for the payee of one.
            Step::Rejected(_) if transfer.membership().and(transfer.leg()).is_some() => true,
            _ => step.failure().0 != Some(Reason::AssetMismatch) || self.is_mismatched(transfer),
        };
        ensure!(is_right, "assets", "{step:?} of {transfer:?} does not fit its wallets' assets");
        Ok(())
    }
}
