//! Who may do what. Grants live in the books, so that a revocation is as durable as a payment.

use std::str::FromStr;

use crate::BadName;

/// The hash of an API token. The token itself is never stored.
pub type TokenHash = [u8; 32];

/// A kind of request that a token may be allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Balances, transfers, history, events and status.
    Read,
    /// Payments, and opening and closing wallets.
    Transfer,
    /// Issues and redemptions.
    Issue,
    /// Tokens, checkpoints, backups and the cluster's shape. It includes `Read`.
    Admin,
}

impl Scope {
    /// Every scope.
    pub const ALL: [Self; 4] = [Self::Read, Self::Transfer, Self::Issue, Self::Admin];

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Transfer => "transfer",
            Self::Issue => "issue",
            Self::Admin => "admin",
        }
    }
}

impl FromStr for Scope {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Self::ALL.into_iter().find(|scope| scope.name() == text).ok_or(BadName::Scope)
    }
}

/// What one token may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Which token.
    pub token: TokenHash,
    /// The operator's name for it.
    pub name: String,
    /// What it may do. None means revoked, which is for good.
    pub scopes: Vec<Scope>,
}
