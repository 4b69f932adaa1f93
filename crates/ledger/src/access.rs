//! Who may do what. Grants live in the books, so that a revocation is as durable as a payment.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
    str::FromStr,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{BadName, Books, WalletId, books::Front};

/// How many administrative acts a shard remembers.
pub const ADMIN_ACTS_KEPT: usize = 10_000;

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
    /// Payments that ignore their payer's floor and freeze. No other scope includes it.
    Force,
    /// Redemptions, which `Issue` includes.
    Redeem,
    /// Freezing and unfreezing wallets, which `Admin` includes. It includes `Read`.
    Freeze,
    /// Cutting a checkpoint, which `Admin` includes. It includes `Read`.
    Audit,
}

impl Scope {
    /// Every scope.
    pub const ALL: [Self; 8] = {
        use Scope::*;
        [Read, Transfer, Issue, Admin, Force, Redeem, Freeze, Audit]
    };
    /// Those of the root token, which include the others.
    pub const ROOT: [Self; 5] = [Self::Read, Self::Transfer, Self::Issue, Self::Admin, Self::Force];

    /// The scope that this one is a part of, or else itself.
    pub fn widest(self) -> Self {
        match self {
            Self::Redeem => Self::Issue,
            Self::Freeze | Self::Audit => Self::Admin,
            Self::Read | Self::Transfer | Self::Issue | Self::Admin | Self::Force => self,
        }
    }

    /// Whether a token with this scope may make a request that needs `need`.
    #[inline]
    pub fn includes(self, need: Self) -> bool {
        // An audit, a freeze or a move has to look at what it works on.
        self == need || self == need.widest() || need == Self::Read && self.widest() == Self::Admin
    }

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Transfer => "transfer",
            Self::Issue => "issue",
            Self::Admin => "admin",
            Self::Force => "force",
            Self::Redeem => "redeem",
            Self::Freeze => "freeze",
            Self::Audit => "audit",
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

/// The first bytes of a token's hash, which name it in lists and in events. The default stands for
/// all who have none, which on a cluster without tokens is everybody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TokenId(u64);

impl TokenId {
    /// The ID of the token with this hash.
    pub fn of(hash: &TokenHash) -> Self {
        Self::from_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Whether it stands for a token at all.
    #[inline]
    pub fn is_some(self) -> bool {
        self != Self::default()
    }

    #[inline]
    pub fn from_bytes([a, b, c, d, e, f]: [u8; 6]) -> Self {
        Self(u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; 6] {
        *self.0.to_le_bytes().first_chunk().expect("it has 8 bytes")
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012x}", self.0.swap_bytes() >> 16)
    }
}

/// The wallets from one number through another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalletRange {
    pub first: WalletId,
    pub last: WalletId,
}

impl WalletRange {
    pub fn contains(self, wallet: WalletId) -> bool {
        (self.first..=self.last).contains(&wallet)
    }
}

impl FromStr for WalletRange {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.trim().parse(), last.trim().parse()) {
            (Ok(first), Ok(last)) if first <= last => Ok(Self { first, last }),
            _ => Err(BadName::Range),
        }
    }
}

impl fmt::Display for WalletRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last } = self;
        if first == last { write!(f, "{first}") } else { write!(f, "{first}-{last}") }
    }
}

/// What narrows a token's scopes. The default narrows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TokenLimits {
    /// From when it is refused, in Unix time.
    pub expires_at_ms: Option<u64>,
    /// The only wallets that it may change: pay from, issue to, redeem from, open and close.
    pub wallets: Option<Vec<WalletRange>>,
    /// The only wallets that it may read.
    pub read_wallets: Option<Vec<WalletRange>>,
}

/// Something that an `admin` token has had a shard do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdminAct {
    pub at_ms: u64,
    pub by: TokenId,
    /// What it was, in words.
    pub what: Arc<str>,
}

/// The names of the tokens that some events mention.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenNames(BTreeMap<TokenId, String>);

impl TokenNames {
    /// Adds the root token, which the books list only once its rights have changed.
    pub fn with_root(mut self, root: Option<TokenHash>) -> Self {
        self.0.extend(root.map(|root| (TokenId::of(&root), "root".into())));
        self
    }

    /// Adds the names for some more events.
    pub fn extend(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// A token's name, or its ID if it is no longer listed.
    pub fn of(&self, token: TokenId) -> Option<String> {
        token.is_some().then(|| self.0.get(&token).cloned().unwrap_or_else(|| token.to_string()))
    }
}

impl<'a> FromIterator<&'a Grant> for TokenNames {
    fn from_iter<I: IntoIterator<Item = &'a Grant>>(grants: I) -> Self {
        Self(grants.into_iter().map(|it| (TokenId::of(&it.token), it.name.clone())).collect())
    }
}

impl Books {
    /// The listed token with this ID.
    pub fn grant_of(&self, id: TokenId) -> Option<&Grant> {
        by_id(&self.front.grants, id)
    }

    /// From when the token with this ID is refused, in Unix time.
    #[inline]
    pub fn token_expiry_ms(&self, id: TokenId) -> Option<u64> {
        by_id(&self.front.token_limits, id)?.expires_at_ms
    }

    /// Whether the token with this ID can find out a wallet's balance, by reading it or by paying from it.
    pub fn may_know_balance(&self, id: TokenId, wallet: WalletId) -> bool {
        let Some(limits) = by_id(&self.front.token_limits, id) else { return true };
        let covers = |ranges: &Option<Vec<WalletRange>>| {
            ranges.as_ref().is_none_or(|it| it.iter().any(|range| range.contains(wallet)))
        };
        let may_read = self.grant_of(id).is_some_and(|it| it.scopes.contains(&Scope::Read));
        covers(&limits.wallets) || may_read && covers(&limits.read_wallets)
    }

    /// The names of those of these tokens that are listed.
    pub fn token_names(&self, ids: impl IntoIterator<Item = TokenId>) -> TokenNames {
        let ids = BTreeSet::from_iter(ids.into_iter().filter(|id| id.is_some()));
        ids.into_iter().filter_map(|id| self.grant_of(id)).collect()
    }

    /// The limits of each token that has any.
    pub fn token_limits(&self) -> &BTreeMap<TokenHash, TokenLimits> {
        &self.front.token_limits
    }

    /// A revocation erases a token's scopes. If it could not pay, these limits keep that on record.
    pub fn limits_when_revoked(&self, token: &TokenHash) -> Option<TokenLimits> {
        let scopes = self.grants().get(token).map(|it| &it.scopes);
        scopes.is_none_or(|it| !it.is_empty() && !it.contains(&Scope::Transfer)).then(|| {
            let limits = self.token_limits().get(token).cloned().unwrap_or_default();
            TokenLimits { wallets: Some(Vec::new()), ..limits }
        })
    }

    /// The latest administrative acts on this shard, oldest first.
    pub fn admin_acts(&self) -> &VecDeque<AdminAct> {
        &self.front.admin_acts
    }

    pub(crate) fn note_admin_act(&mut self, what: &str) {
        let Front { admin_acts, clock_ms, requester, .. } = &mut self.front;
        let admin_acts = Arc::make_mut(admin_acts);
        if admin_acts.len() >= ADMIN_ACTS_KEPT {
            admin_acts.pop_front();
        }
        admin_acts.push_back(AdminAct { at_ms: *clock_ms, by: *requester, what: what.into() });
    }
}

#[inline]
fn by_id<T>(tokens: &BTreeMap<TokenHash, T>, id: TokenId) -> Option<&T> {
    let mut lowest = TokenHash::default();
    lowest[..6].copy_from_slice(&id.to_bytes());
    let (hash, value) = tokens.range(lowest..).next()?;
    (TokenId::of(hash) == id).then_some(value)
}
