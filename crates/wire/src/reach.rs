//! Which wallets a request reaches, for tokens that are tied to some.

use tollgate_ledger::{Scope, TokenLimits, WalletId, WalletRange};

use crate::{Refusal, Request};

/// Each transfer is compared with all of its token's ranges.
const RANGES_MAX: usize = 16;

/// What is wrong with giving these limits to a token of these scopes.
pub fn limits_flaw(limits: &TokenLimits, scopes: &[Scope]) -> Option<&'static str> {
    [&limits.wallets, &limits.read_wallets].into_iter().flatten().find_map(|ranges| {
        if scopes.contains(&Scope::Admin) {
            Some("a token with the admin scope cannot be tied to wallets, since it can make any other token")
        } else if ranges.len() > RANGES_MAX {
            Some("a token can have at most 16 ranges of wallets")
        } else {
            ranges.iter().any(|it| it.first > it.last).then_some("a range ends before it begins")
        }
    })
}

impl Request {
    /// Fails if it would change or read a wallet that `limits` keep it from.
    pub fn check_reach(&self, limits: &TokenLimits) -> Result<(), Refusal> {
        let (changed, read) = (limits.wallets.as_deref(), limits.read_wallets.as_deref());
        match self {
            Self::Submit { transfer, .. } | Self::Cancel(transfer) => {
                check(changed, &[transfer.id.wallet])
            }
            // A ticket can have its transfer reverted.
            Self::Lookup { id, ticket: Some(_), .. } | Self::Void(id) => {
                check(changed, &[id.wallet])
            }
            Self::Open(wallets) | Self::OpenAs(wallets, _) => check(changed, wallets),
            Self::Close(wallet) | Self::CloseAfter(wallet, _) | Self::Freeze(wallet, _) => {
                check(changed, &[*wallet])
            }
            Self::Lookup { id, ticket: None, .. } => check(read, &[id.wallet]),
            Self::Balances(wallets) => check(read, wallets),
            Self::History { wallet, .. } | Self::Feed { wallet: Some(wallet), .. } => {
                check(read, &[*wallet])
            }
            Self::Statement(query) => check(read, &[query.wallet]),
            // These tell of no wallet.
            Self::Ping
            | Self::Status
            | Self::Describe
            | Self::Authorize(_)
            | Self::Serves(..)
            | Self::Ready => Ok(()),
            Self::Feed { wallet: None, .. }
            | Self::Checkpoint(_)
            | Self::CutFrom { .. }
            | Self::Span(_)
            | Self::Wallets(_)
            | Self::Lots => check_all(read),
            Self::Pages { .. }
            | Self::Keep { .. }
            | Self::Grant(_)
            | Self::GrantWithin(_)
            | Self::Grants
            | Self::TokenLimits
            | Self::AdminActs
            | Self::HandOver(_)
            | Self::Reconfigure(_)
            | Self::Fault(_)
            | Self::Set(_)
            | Self::Upgrade(_)
            | Self::Move(_)
            | Self::CopyAndMove(_) => check_all(changed.or(read)),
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
