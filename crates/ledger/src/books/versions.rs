//! The versions that keep a wallet's late requests from taking effect, as a recovery brings them back.
//!
//! A request that changes nothing raises one too, and has no event. So they come from the lost cluster's books.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Books, Breach, require};
use crate::{Archive, WalletId, restraints::Counted, wallets::BUCKETS};

/// Later requests count on from a version, and JSON keeps a number exact up to 2^53.
pub(super) const VERSION_MAX: u64 = (1 << 52) - 1;

/// What a wallet's next freeze, change of bounds and closing must name. This is its stored form too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalletVersions {
    pub freeze: u64,
    pub bounds: u64,
    pub close: u64,
}

impl Books {
    /// The versions of each wallet for which a request has raised any. Those of a closed wallet no longer matter.
    pub fn all_versions(&self) -> BTreeMap<WalletId, WalletVersions> {
        let counted =
            |what| (0..BUCKETS).flat_map(move |it| self.restraints.counts_beside(what, it));
        let mut ids = BTreeSet::from_iter(self.all_bounds().map(|(id, ..)| id));
        ids.extend(Counted::ALL.into_iter().flat_map(counted).map(|(id, _)| id));
        ids.retain(|&id| self.wallet(id).is_none_or(|it| !it.closed));
        ids.into_iter().map(|id| (id, self.versions(id))).collect()
    }

    fn versions(&self, id: WalletId) -> WalletVersions {
        let bounds = self.wallet(id).map_or(0, |it| self.bounds(id, it).1);
        WalletVersions { freeze: self.freeze_version(id), bounds, close: self.close_version(id) }
    }

    /// Those of the `wanted` versions that are above a wallet's own and matter to it, and 0 for the others.
    pub(crate) fn lacked_versions(&self, id: WalletId, wanted: WalletVersions) -> WalletVersions {
        let (own, is_closed) = (self.versions(id), self.wallet(id).map(|it| it.closed));
        let lacked = |wanted, own, matters| if matters && wanted > own { wanted } else { 0 };
        WalletVersions {
            freeze: lacked(wanted.freeze, own.freeze, is_closed == Some(false)),
            bounds: lacked(wanted.bounds, own.bounds, is_closed == Some(false)),
            close: lacked(wanted.close, own.close, is_closed != Some(true)),
        }
    }

    /// Raises a wallet's versions to at least these, and changes nothing else.
    pub(super) fn raise_versions(
        &mut self,
        id: WalletId,
        wanted: WalletVersions,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let WalletVersions { freeze, bounds, close } = self.lacked_versions(id, wanted);
        require(self.remote(id).is_none(), "another shard's wallet")?;
        require(freeze.max(bounds).max(close) <= VERSION_MAX, "a version is out of range")?;
        if let Some(wallet) = self.wallet(id).filter(|_| bounds > 0) {
            self.bound(id, self.bounds(id, wallet).0, bounds, archive)?;
        }
        if freeze > 0 {
            self.restraints.set_count(Counted::Freezes, id, freeze);
        }
        if close > 0 {
            self.set_close_version(id, close);
        }
        Ok(())
    }
}
