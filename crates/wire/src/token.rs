//! API tokens.

use std::fmt;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{TokenHash, TokenId};

/// A secret that carries rights. It has no `Display`, and its `Debug` hides it, so that it cannot
/// reach a log by accident.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token(String);

impl Token {
    /// A new token, from random bytes.
    pub fn from_entropy(entropy: [u8; 32]) -> Self {
        Self(format!("tg_{}", BASE64_URL_SAFE_NO_PAD.encode(entropy)))
    }

    /// What is stored in its place. Tokens are random, so a fast hash is enough.
    pub fn hash(&self) -> TokenHash {
        blake3::hash(self.0.as_bytes()).into()
    }

    /// What names it in lists and in events.
    pub fn id(&self) -> TokenId {
        TokenId::of(&self.hash())
    }

    /// The secret itself.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Token {
    fn from(text: &str) -> Self {
        Self(crate::text::unmarked(text).trim().to_owned())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}
