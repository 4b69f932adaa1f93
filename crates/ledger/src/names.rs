//! How wallets, shards, transfers and attempts are named.

use std::{
    fmt,
    hash::{Hash, Hasher},
    num::NonZeroU64,
    str::FromStr,
};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use uuid::Uuid;

/// A shard's number, from zero.
pub type ShardId = u16;

/// A leader's term. A restored cluster starts above every term of its ancestor.
pub type Term = u64;
/// The bits of a term from this one up count the restores that its cluster descends from.
pub const EPOCH_SHIFT: u32 = 32;

/// A leader's random number, or 0 if it is not known. A shard that has lost its past can give a term
/// again, and only this tells the two leaders apart.
pub type Nonce = u32;

/// Why a text does not name what it should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error("a wallet is a whole number from 1 to 18446744073709551615")]
    Wallet,
    #[error("a key is 1 to 64 of the characters A-Z a-z 0-9 _ . -")]
    Key,
    #[error("a transfer's ID is <wallet>:<key>")]
    Id,
    #[error("a leg's ID is <wallet>:<key>~<index>, with an index from 0 to 15")]
    Leg,
    #[error("a reference is at most 128 bytes of UTF-8")]
    Reference,
    #[error("an asset is 1 to 8 of the characters A-Z 0-9")]
    Asset,
    #[error("a tier is instant, fast or safe")]
    Tier,
    #[error("a scope is read, transfer, issue, redeem, force, freeze, audit or admin")]
    Scope,
    #[error("a range is one wallet, or the first and the last, as in 1000-1999")]
    Range,
}

/// A wallet's number, which the client picks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WalletId(NonZeroU64);

impl WalletId {
    /// The wallet with this number, unless it is zero.
    pub fn new(number: u64) -> Option<Self> {
        NonZeroU64::new(number).map(Self)
    }

    /// The wallet's number.
    pub fn get(self) -> u64 {
        self.0.get()
    }
}

impl FromStr for WalletId {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        text.parse().map(Self).map_err(|_| BadName::Wallet)
    }
}

impl fmt::Display for WalletId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The client's name for a transfer, unique within one wallet.
///
/// A key that is a UUID in its usual spelling is kept as 16 bytes. Every text has exactly one
/// representation, also when decoded, so equal keys always compare equal.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub(crate) Spelling);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Spelling {
    Uuid([u8; 16]),
    Text(SmolStr),
}

/// In one step, where the derived hash takes three.
impl Hash for Key {
    #[inline(always)]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match &self.0 {
            Spelling::Uuid(bytes) => state.write_u128(u128::from_ne_bytes(*bytes)),
            Spelling::Text(text) => text.hash(state),
        }
    }
}

impl Key {
    pub(crate) const LENGTH_MAX: usize = 64;

    /// The key's bytes if it is a UUID, in an order that sorts UUIDv7 by time.
    pub fn as_uuid(&self) -> Option<&[u8; 16]> {
        match &self.0 {
            Spelling::Uuid(bytes) => Some(bytes),
            Spelling::Text(_) => None,
        }
    }

    /// The Unix time in the key if it is a UUIDv7, and otherwise 0.
    pub fn date_ms(&self) -> u64 {
        let dated = self.as_uuid().filter(|bytes| bytes[6] >> 4 == 7);
        dated.map_or(0, |bytes| (u128::from_be_bytes(*bytes) >> 80) as u64)
    }

    /// The key's text if it is not a UUID.
    pub fn as_text(&self) -> Option<&str> {
        match &self.0 {
            Spelling::Uuid(_) => None,
            Spelling::Text(text) => Some(text),
        }
    }
}

impl From<Uuid> for Key {
    fn from(uuid: Uuid) -> Self {
        Self(Spelling::Uuid(uuid.into_bytes()))
    }
}

impl FromStr for Key {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        if text.len() == 36
            && !text.bytes().any(|byte| byte.is_ascii_uppercase())
            && let Ok(uuid) = Uuid::try_parse(text)
        {
            return Ok(uuid.into());
        }
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte);
        if text.is_empty() || text.len() > Self::LENGTH_MAX || !text.bytes().all(allowed) {
            return Err(BadName::Key);
        }
        Ok(Self(Spelling::Text(text.into())))
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Spelling::Uuid(bytes) => Uuid::from_bytes_ref(bytes).fmt(f),
            Spelling::Text(text) => f.write_str(text),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A transfer's name: `<wallet>:<key>`. That wallet's shard alone decides it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId {
    /// The payer or, for an issue, the wallet that it funds.
    pub wallet: WalletId,
    /// The client's name for it.
    pub key: Key,
}

impl Hash for TransferId {
    #[inline(always)]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.wallet.hash(state);
        self.key.hash(state);
    }
}

impl FromStr for TransferId {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let (wallet, key) = text.split_once(':').ok_or(BadName::Id)?;
        Ok(Self { wallet: wallet.parse()?, key: key.parse()? })
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.wallet, self.key)
    }
}

impl fmt::Debug for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// One try at a transfer, within its payer's shard. To the books it is only a label on a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attempt {
    /// The term of the leader that made it.
    pub term: Term,
    /// Its number within that term.
    pub number: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    const UUID: &str = "01890a5d-ac96-774b-bcce-b302099a8057";

    #[test]
    fn keys_keep_their_spelling() {
        let (upper, bare) = (UUID.to_uppercase(), UUID.replace('-', ""));
        for text in ["a", "order-17.retry_2", UUID, &upper, &bare, &"k".repeat(64)] {
            let key: Key = text.parse().unwrap();
            assert_eq!(key.to_string(), text);
            assert_eq!(key.as_uuid().is_some(), text == UUID);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&key).unwrap()), Ok(key));
        }
    }

    #[test]
    fn bad_keys_are_refused() {
        for text in ["", "a b", "a:b", "é", &"k".repeat(65)] {
            assert_eq!(text.parse::<Key>(), Err(BadName::Key), "{text:?}");
        }
    }

    #[test]
    fn a_uuid_cannot_pass_as_a_second_key_by_arriving_as_text() {
        let disguised = postcard::to_stdvec(&Key(Spelling::Text(UUID.into()))).unwrap();
        assert!(postcard::from_bytes::<Key>(&disguised).is_err());
    }
}
