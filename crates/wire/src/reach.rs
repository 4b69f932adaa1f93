//! Which wallets a request reaches, for tokens that are tied to some.

use std::borrow::Cow;

use tollgate_ledger::{Scope, TokenLimits, WalletId, WalletRange};

use crate::Refusal;

/// Each transfer is compared with all of its token's ranges.
const RANGES_MAX: usize = 16;

/// What is wrong with giving these limits to a token of these scopes.
pub fn limits_flaw(limits: &TokenLimits, scopes: &[Scope]) -> Option<&'static str> {
    [&limits.wallets, &limits.read_wallets].into_iter().flatten().find_map(|ranges| {
        if scopes.contains(&Scope::Admin) {
            Some("a token with the admin scope cannot be tied to wallets, since it can make any other token")
        } else if scopes.contains(&Scope::Audit) {
            Some("a token with the audit scope cannot be tied to wallets, since an audit covers them all")
        } else if ranges.len() > RANGES_MAX {
            Some("a token can have at most 16 ranges of wallets")
        } else {
            ranges.iter().any(|it| it.first > it.last).then_some("a range ends before it begins")
        }
    })
}

/// The wallets that a request touches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reach<'a> {
    /// It tells of no wallet.
    Nothing,
    /// It reads these.
    Read(Cow<'a, [WalletId]>),
    /// It changes these. A payee is not among them, since anybody may pay any wallet.
    Change(Cow<'a, [WalletId]>),
    /// It changes this wallet for a run of this owner. A run without one needs [`Everything`](Self::Everything).
    ChangeForRun(&'a WalletId, Option<WalletId>),
    /// It can tell of any wallet.
    ReadAll,
    /// It is for a token that is tied to no wallets in either way.
    Everything,
}

impl<'a> Reach<'a> {
    /// Reads these wallets.
    #[inline]
    pub fn read(wallets: &'a [WalletId]) -> Self {
        Self::Read(Cow::Borrowed(wallets))
    }

    /// Changes these wallets.
    #[inline]
    pub fn change(wallets: &'a [WalletId]) -> Self {
        Self::Change(Cow::Borrowed(wallets))
    }

    /// The wallets that it names one by one, but for a run's owner, which may be on another shard.
    pub fn named(&self) -> &[WalletId] {
        match self {
            Self::Read(wallets) | Self::Change(wallets) => wallets,
            Self::ChangeForRun(wallet, _) => std::slice::from_ref(wallet),
            Self::Nothing | Self::ReadAll | Self::Everything => &[],
        }
    }

    /// Fails if it has a wallet that `limits` keep a token from.
    pub fn check(&self, limits: &TokenLimits) -> Result<(), Refusal> {
        let (changed, read) = (limits.wallets.as_deref(), limits.read_wallets.as_deref());
        match self {
            Self::Nothing => Ok(()),
            Self::Read(wallets) => check(read, wallets),
            Self::Change(wallets) => check(changed, wallets),
            Self::ReadAll => check_all(read),
            Self::ChangeForRun(wallet, Some(owner)) => check(changed, &[**wallet, *owner]),
            Self::Everything | Self::ChangeForRun(_, None) => check_all(changed.or(read)),
        }
    }
}

fn check(ranges: Option<&[WalletRange]>, wallets: &[WalletId]) -> Result<(), Refusal> {
    let Some(ranges) = ranges else { return Ok(()) };
    let outside = wallets.iter().find(|&&id| !ranges.iter().any(|range| range.contains(id)));
    outside.map_or(Ok(()), |&id| Err(Refusal::OutOfRange(Some(id))))
}

fn check_all(ranges: Option<&[WalletRange]>) -> Result<(), Refusal> {
    ranges.map_or(Ok(()), |_| Err(Refusal::OutOfRange(None)))
}
