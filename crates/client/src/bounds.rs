//! A wallet's floor and ceiling.
//!
//! A payment [with force](tollgate_ledger::Transfer::with_force), or [up to](tollgate_ledger::Transfer::with_up_to)
//! an amount, is submitted like any other.

use tollgate_ledger::WalletId;
use tollgate_wire::{Balance, BoundsChange, Request};

use crate::{Client, Error};

impl Client {
    /// Changes a wallet's floor or ceiling, and gives the wallet as it then is. A closed one stays as it was.
    ///
    /// It is refused as `StaleBounds` if it would undo a change that was made during the call.
    pub async fn set_bounds(
        &self,
        wallet: WalletId,
        change: BoundsChange,
    ) -> Result<Balance, Error> {
        let read = self.balance(wallet).await?.unwrap_or_default();
        self.set_bounds_after(wallet, change, read.bounds_version).await
    }

    /// Changes them for a caller that has read the wallet's [`bounds_version`](Balance::bounds_version).
    pub async fn set_bounds_after(
        &self,
        wallet: WalletId,
        change: BoundsChange,
        version: u64,
    ) -> Result<Balance, Error> {
        self.change_wallet(wallet, Request::Bound(wallet, change, version)).await
    }
}
