//! The books as the [rulebook](crate::rules) sees them.

use super::{Books, Breach};
use crate::{
    Amount, Asset, Reason, Restraint, Transfer, TransferId, Version, Wallet, WalletId,
    bounds::Bounded,
    rules::{self, Payer, Plan, Standing, View},
};

pub(super) const NOT_OPEN: Breach = Breach("no such open wallet");
pub(super) const NOT_ACTIVE: Breach = Breach("no such active hold");
pub(super) const OTHER_ASSET: Breach = Breach("a wallet of another asset");
pub(super) const OVERDRAFT: Breach = Breach("an overdraft");

impl View for Books {
    fn version(&self) -> Version {
        Books::version(self)
    }

    #[inline(always)]
    fn is_local(&self, id: WalletId) -> bool {
        self.remote(id).is_none()
    }

    #[inline(always)]
    fn standing(&self, id: WalletId) -> Standing {
        match self.wallet(id) {
            None => Standing::Unknown,
            Some(wallet) if wallet.closed => Standing::Closed,
            Some(wallet) => Standing::Open(wallet.asset),
        }
    }

    #[inline(always)]
    fn payer(&self, id: WalletId) -> Option<Payer> {
        let wallet = self.wallet(id).filter(|it| !it.closed)?;
        let plain = Payer::plain(wallet.asset, wallet.checked_balance());
        Some(if wallet.is_restrained() { self.restrained_payer(id, wallet) } else { plain })
    }

    fn proposed_gain(&self, _: WalletId) -> i128 {
        0
    }

    #[inline(always)]
    fn room(&self, id: WalletId) -> Option<i128> {
        if !self.has_bounds() {
            return None;
        }
        let wallet = self.wallet(id)?;
        let max = self.bounds(id, wallet).0.max?;
        Some(i128::from(max.0) - self.final_balance(id, wallet).0)
    }

    fn awaits_funds(&self) -> bool {
        false
    }

    fn left_in_hold(&self, id: &TransferId) -> Amount {
        self.hold(id).map_or(Amount::ZERO, |hold| hold.remaining)
    }

    fn issuable(&self, asset: Asset) -> Amount {
        Books::issuable(self, asset)
    }

    // Settings and memory differ between replicas and over time, so only a leader goes by them.
    fn has_room_for_asset(&self, _: Asset) -> bool {
        true
    }

    fn has_room_for_hold(&self) -> bool {
        true
    }
}

impl Books {
    #[inline(never)]
    fn restrained_payer(&self, id: WalletId, wallet: &Wallet) -> Payer {
        let Restraint { held, frozen } = self.restraint(id, wallet);
        let Bounded { bounds, credit, .. } = self.bounded(id, wallet).unwrap_or_default();
        let credit = if planted::bug("debt-is-spendable") { bounds.overdraft() } else { credit };
        let unheld = i128::from((wallet.checked_balance() - held).0)
            - i128::from(credit.0)
            - i128::from(bounds.min);
        Payer { asset: wallet.asset, is_frozen: frozen, unheld, floor: bounds.min }
    }

    /// Why a wallet of this shard cannot be credited with this asset.
    #[inline]
    pub fn unpayable(&self, id: WalletId, asset: Asset) -> Option<Reason> {
        self.standing(id).unpayable(asset)
    }

    /// The plan for a transfer that a leader has accepted. A rule that it breaks is that leader's fault.
    #[inline(always)]
    pub(super) fn plan(&self, transfer: &Transfer) -> Result<Plan, Breach> {
        rules::plan(self, transfer).map_err(|reason| self.breach(transfer, reason))
    }

    #[cold]
    #[expect(clippy::wildcard_enum_match_arm, reason = "any other is logged under its own name")]
    pub(super) fn breach(&self, transfer: &Transfer, reason: Reason) -> Breach {
        use Reason::*;
        match reason {
            HoldNotActive => NOT_ACTIVE,
            PayerFrozen if transfer.is_hold() => Breach("a hold on a frozen wallet"),
            _ if transfer.is_hold() => Breach("a hold on money that is not there"),
            PayerFrozen => Breach("a debit of a frozen wallet"),
            UnknownPayer | PayerClosed | UnknownPayee | PayeeClosed => NOT_OPEN,
            AssetMismatch => OTHER_ASSET,
            SupplyLimit if transfer.is_forced() => Breach("a debt beyond the supply limit"),
            SupplyLimit => Breach("an issue beyond the supply limit"),
            PayeeLimit => Breach("a credit above a ceiling"),
            ExceedsHold => Breach("a capture above its hold"),
            InsufficientFunds if self.restraints.held(transfer.id.wallet).is_zero() => OVERDRAFT,
            InsufficientFunds => Breach("a debit of held money"),
            other => Breach(other.name()),
        }
    }
}
