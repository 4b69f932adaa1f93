//! Tokens' IDs and limits, and the record of administrative acts.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AdminAct, TokenId, TokenLimits, WalletId, WalletRange};

stored_as! {
    TokenLimits => StoredTokenLimits,
    WalletRange => StoredWalletRange,
    AdminAct => StoredAdminAct,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TokenLimits")]
struct StoredTokenLimits {
    expires_at_ms: Option<u64>,
    wallets: Option<Vec<WalletRange>>,
    read_wallets: Option<Vec<WalletRange>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "WalletRange")]
struct StoredWalletRange {
    first: WalletId,
    last: WalletId,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "AdminAct")]
struct StoredAdminAct {
    at_ms: u64,
    by: TokenId,
    what: Arc<str>,
}

impl Serialize for TokenId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.to_bytes().serialize(to)
    }
}

impl<'de> Deserialize<'de> for TokenId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Deserialize::deserialize(from).map(Self::from_bytes)
    }
}
