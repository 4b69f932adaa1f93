//! Holds, and freezing wallets.
//!
//! A capture is a payment [with a capture](Transfer::with_capture), and is submitted like any other.

use std::time::Duration;

use tollgate_ledger::{Amount, Expiry, Kind, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::{Balance, Freeze, Refusal, Reply, Request};

use crate::{Client, Error, Outcome};

/// The transfer that authorises a hold on `amount`, in the wallet of `id`.
pub fn authorization(id: TransferId, amount: Amount, expires_in: Duration) -> Transfer {
    let expires_in_ms = u64::try_from(expires_in.as_millis()).unwrap_or(u64::MAX);
    Transfer::new(id, Kind::Hold { expires_in_ms }, amount)
}

impl Client {
    /// Submits an [`authorization`]. Unless it is rejected, the outcome has the [`hold`](Outcome::hold).
    ///
    /// To raise or lower a hold, submit one that is [`replacing`](Transfer::replacing) it. To have it decided without waiting for funds, [`submit`](Self::submit) it with that [`Handling`](tollgate_wire::Handling).
    pub async fn authorize(&self, authorization: Transfer) -> Result<Outcome, Error> {
        if !authorization.is_hold() {
            return Err(Error::config("that transfer is no authorisation: use submit"));
        }
        self.submit(authorization, Tier::Safe, false).acknowledged().await
    }

    /// Reads a hold, linearizably. An ID that is no authorisation's is refused as `NotFound`.
    pub async fn hold(&self, id: TransferId) -> Result<Outcome, Error> {
        let outcome = Some(self.lookup(id, None, Tier::Instant).await?);
        outcome
            .filter(|outcome| outcome.transfer.is_hold())
            .ok_or(Error::refused(Refusal::NotFound))
    }

    /// Up to `limit` of a wallet's active holds, the first to expire first. Unless that is all, it also gives
    /// the `after` of the next page. A hold that is active throughout is on exactly one page.
    pub async fn holds(
        &self,
        wallet: WalletId,
        after: Option<Expiry>,
        limit: u16,
    ) -> Result<(Vec<Outcome>, Option<Expiry>), Error> {
        let reply =
            self.ask(self.shard_of(wallet), Request::Holds { wallet, after, limit }).await?;
        let Reply::Holds(answers, end) = reply else { return Err(Error::wrong_reply()) };
        let holds = answers.into_iter().map(Outcome::of_lookup).collect::<Option<_>>();
        Ok((holds.ok_or_else(Error::wrong_reply)?, end))
    }

    /// Ends a hold, and releases what it has left. If it has ended already, the outcome says how.
    pub async fn void(&self, id: TransferId) -> Result<Outcome, Error> {
        match self.ask(self.shard_of(id.wallet), Request::Void(id)).await {
            Ok(Reply::Answer(answer)) => Outcome::of_lookup(answer).ok_or_else(Error::wrong_reply),
            Ok(_) => Err(Error::wrong_reply()),
            // This is a verdict on the earlier tries too.
            Err(error) if error.refusal() == Some(&Refusal::NotFound) => {
                Err(Error::refused(Refusal::NotFound))
            }
            Err(error) => Err(error),
        }
    }

    /// Freezes a wallet or unfreezes it, and gives it as it then is. A closed one stays as it was.
    ///
    /// It is refused as `StaleFreeze` if it would undo a change that was made during the call.
    pub async fn set_frozen(&self, wallet: WalletId, frozen: bool) -> Result<Balance, Error> {
        let read = self.balance(wallet).await?.unwrap_or_default();
        self.set_frozen_after(wallet, frozen, read.freeze_version).await
    }

    /// The same, for a caller that has read the wallet's [`freeze_version`](Balance::freeze_version).
    pub async fn set_frozen_after(
        &self,
        wallet: WalletId,
        frozen: bool,
        version: u64,
    ) -> Result<Balance, Error> {
        self.change_wallet(wallet, Request::Freeze(wallet, Freeze { frozen, version })).await
    }

    /// Asks for a change whose answer is the wallet as it then is.
    pub(crate) async fn change_wallet(
        &self,
        wallet: WalletId,
        change: Request,
    ) -> Result<Balance, Error> {
        match self.ask(self.shard_of(wallet), change).await? {
            Reply::Balances(mut balances) => {
                balances.pop().flatten().ok_or_else(Error::wrong_reply)
            }
            _ => Err(Error::wrong_reply()),
        }
    }
}
