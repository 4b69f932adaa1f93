//! What can be said of a request by itself: whether it is valid, and which budget it draws on.

use std::{collections::BTreeSet, time::Duration};

use tollgate_ledger::{Books, Destination, Families, ShardId, Transfer, TransferId, WalletId};
use tollgate_wire::{BATCH_MAX, Budget, Gate, Refusal, Request, Settings, Trial, after_flaw};

use crate::{
    budgets::{Budgets, Class},
    reads::{BalancesRead, HistoryRead},
};

/// How long a request may wait before its client is told to ask again.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// What a ticket or a resent transfer takes, with the longest keys, and what each ID in `after` adds.
const FOLLOW_UP_BYTES: usize = 256;
pub const NAME_BYTES: usize = 256;
/// The most events in a page of history while many are being read.
const SHORT_PAGE_EVENTS: u16 = 256;

pub fn follow_up_bytes(transfer: &Transfer, after: &[TransferId]) -> usize {
    FOLLOW_UP_BYTES + transfer.details.heap_bytes() + NAME_BYTES * after.len()
}

/// The class in which a request waits for a read index, and the bytes that it takes there.
#[inline]
pub fn needs_to_wait(gate: Gate) -> (Class, usize) {
    match gate.budget().expect("a request that waits for a read index has a budget") {
        Budget::Small(bytes) => (Class::Balance, bytes),
        Budget::Balances(1) => (Class::Balance, BalancesRead::bytes(1)),
        Budget::Balances(wallets) => (Class::Balances, BalancesRead::bytes(wallets)),
        Budget::History(limit) => (Class::History, HistoryRead::bytes(limit)),
        Budget::Feed => (Class::Feed, 0),
        Budget::Lookup => (Class::Lookup, 0),
        Budget::Ticket(details) => (Class::FollowUp, details),
        Budget::Payment(transfer, after) => (Class::FollowUp, follow_up_bytes(transfer, after)),
        Budget::Group(members) => {
            let bytes = members.iter().map(|it| follow_up_bytes(&it.transfer, &it.after));
            (Class::FollowUp, bytes.sum())
        }
        Budget::Wallets => (Class::Wallets, 0),
        Budget::Audit => (Class::Audit, 0),
        Budget::Admin => (Class::Admin, 0),
        Budget::ClusterFile => (Class::ClusterFile, 0),
    }
}

/// Shortens a long page of history, unless it leaves nearly all of its budget to other readers.
#[inline]
#[expect(clippy::wildcard_enum_match_arm, reason = "the rest have no pages")]
pub fn fit_page(budgets: &mut Budgets, mut request: Request) -> Request {
    let limit = match &mut request {
        Request::History { limit, .. }
        | Request::RecentHistory { limit, .. }
        | Request::Holds { limit, .. } => limit,
        Request::Statement(query) | Request::Search(query, _) => &mut query.limit,
        _ => return request,
    };
    if *limit > SHORT_PAGE_EVENTS && !budgets.is_ample(Class::History, HistoryRead::bytes(*limit)) {
        *limit = SHORT_PAGE_EVENTS;
    }
    request
}

/// Checks a request that is served after a read index. Gives its budget, and the bytes that it takes.
pub fn check_read(books: &Books, request: &Request) -> Result<(Class, usize), Refusal> {
    let needs = request.needs();
    check_wallets(books, needs.reach.named()).map(|()| needs_to_wait(needs.gate))
}

/// The other shards that a transfer pays.
pub fn peers_paid(books: &Books, transfer: &Transfer) -> impl Iterator<Item = ShardId> {
    transfer.postings().filter_map(|posting| match books.destination(posting) {
        Destination::Remote(peer, _) => Some(peer),
        Destination::Local(_) | Destination::Supply => None,
    })
}

#[inline]
pub fn check_transfer(
    books: &Books,
    transfer: &Transfer,
    after: &[TransferId],
) -> Result<(), Refusal> {
    let after_flaw = || after_flaw(after).filter(|_| Trial::of(&transfer.id, after).is_none());
    match transfer.flaw().or_else(after_flaw) {
        Some(flaw) => Err(Refusal::Invalid(flaw.into())),
        None => check_wallets(books, &[transfer.id.wallet]),
    }
}

/// No other change of settings may be uncommitted, or the two together might not fit.
pub fn check_overrides(
    books: &Books,
    in_force: &Settings,
    changes: &[(String, Option<u64>)],
) -> Result<(), String> {
    if changes.len() > 2 * Settings::CHANGEABLE.len() {
        return Err("that is more changes than there are settings".into());
    }
    let count_weights = |names: &BTreeSet<&String>| {
        names.iter().filter_map(|name| Settings::weighted_asset(name)).count()
    };
    let mut names = BTreeSet::from_iter(books.overrides().keys());
    // Books that an earlier release wrote may have too many, and must still take other changes.
    let weights_max = count_weights(&names).max(Settings::WEIGHTS_MAX);
    for (name, value) in changes {
        if name == Families::SETTING {
            in_force.families(books.shards()).check_change(*value, books.shards())?;
        }
        if let Some(value) = value {
            Settings::default().with_override(name, *value)?.check_window(books.shards())?;
            names.insert(name);
        } else {
            Settings::check_changeable(name)?;
            names.remove(name);
        }
    }
    if count_weights(&names) > weights_max {
        let most = Settings::WEIGHTS_MAX;
        return Err(format!("at most {most} assets can be given a weight; reset some first"));
    }
    Ok(())
}

pub fn check_wallets(books: &Books, wallets: &[WalletId]) -> Result<(), Refusal> {
    if wallets.len() > BATCH_MAX {
        return Err(Refusal::Invalid(format!("at most {BATCH_MAX} wallets fit in one request")));
    }
    match wallets.iter().find_map(|&wallet| Some((wallet, books.remote(wallet)?))) {
        Some((wallet, shard)) => Err(Refusal::Invalid(format!(
            "wallet {wallet} is on shard {shard}; check the cluster file"
        ))),
        None => Ok(()),
    }
}
