//! A transfer and its names. A channel's hash, a ticket's seal and an archive's index are made of these
//! bytes, so a plain transfer keeps them for good.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    Amount, Attempt, BadName, Cap, Key, Kind, Reason, Transfer, TransferId, WalletId,
    names::Spelling,
};

stored_as! {
    Transfer => StoredTransfer,
    Kind => StoredKind,
    TransferId => StoredId,
    Key => StoredKey,
    Attempt => StoredAttempt,
    Reason => StoredReason,
    Cap => StoredCap,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Transfer")]
struct StoredTransfer {
    id: TransferId,
    kind: Kind,
    amount: Amount,
}

/// Whatever else a transfer may come to have, such as legs or a reference, goes in a new variant.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Kind")]
enum StoredKind {
    Payment(WalletId),
    Issue,
    Redemption,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TransferId")]
struct StoredId {
    wallet: WalletId,
    key: Key,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Key")]
struct StoredKey(#[serde(with = "StoredSpelling")] Spelling);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Spelling")]
enum StoredSpelling {
    Uuid([u8; 16]),
    Text(#[serde(with = "text")] SmolStr),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Attempt")]
struct StoredAttempt {
    term: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Reason")]
enum StoredReason {
    InsufficientFunds,
    UnknownPayer,
    PayerClosed,
    UnknownPayee,
    PayeeClosed,
    SupplyLimit,
    LeaderLost,
    FundsWithdrawn,
    Superseded,
    Cancelled,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Cap")]
enum StoredCap {
    Amount,
    Total,
    Count,
    Age,
    Depth,
    Allowance,
    Handover,
}

/// Decodes only texts that [`Key::from_str`] would have kept as text.
mod text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use super::{BadName, Key, SmolStr, Spelling};

    pub fn serialize<S: Serializer>(text: &SmolStr, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(text)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SmolStr, D::Error> {
        match SmolStr::deserialize(from)?.parse() {
            Ok(Key(Spelling::Text(text))) => Ok(text),
            _ => Err(D::Error::custom(BadName::Key)),
        }
    }
}
