//! What a replica answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    AdminAct, Amount, Asset, Attempt, Bounds, Cut, Event, Grant, HoldState, Nonce, Scope, ShardId,
    ShardMap, Signed, Span, Status, Term, TokenHash, TokenLimits, TokenNames, Transfer, TransferId,
    WalletId,
};

use crate::{Cap, Cluster, Cursor, Notice, ReplicaStatus, Seal, Seat, Statement};

/// The `Retry-After` of a refusal over HTTP.
pub const RETRY_AFTER: std::time::Duration = std::time::Duration::from_secs(1);

/// The most lots in a list of them, or in a part of a cut that has several channels.
pub const REPLY_LOTS_MAX: usize = 100_000;

/// One frame from a replica to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    /// The number of the request.
    pub request: u64,
    /// The result. A refusal is always the last response to its request.
    pub result: Result<Reply, Refusal>,
}

/// The answer to a [`Request`](crate::Request), which says which one it gives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    Done,
    /// All are open now, except these, which had been closed.
    Opened {
        closed: Vec<WalletId>,
        /// How many of them this sending has made.
        created: usize,
    },
    /// In the order asked; none for a wallet that was never opened.
    Balances(Vec<Option<Balance>>),
    /// Numbered events, and where the next page starts.
    History {
        events: Vec<(u64, Event)>,
        next: Option<u64>,
        names: TokenNames,
    },
    Feed(Feed),
    /// The second part is missing if an earlier leader made the cut, since it is not replicated.
    Cut(Box<Cut>, Option<Box<PendingCut>>),
    /// At least one page.
    Pages(Vec<Bytes>),
    Lots(Vec<Lot>),
    Grants(Vec<Grant>),
    Leadership(Leadership),
    Status(#[serde(with = "crate::by_name")] Box<ReplicaStatus>),
    Cluster(Box<Cluster>),
    TokenLimits(BTreeMap<TokenHash, TokenLimits>),
    /// Oldest first.
    AdminActs(Vec<AdminAct>),
    Statement(Box<Statement>),
    Span(Span),
    Wallets {
        /// Each with its asset and its final balance.
        wallets: Vec<(WalletId, Asset, Signed)>,
        /// The last event that those balances include.
        last_event: u64,
        /// Where the next page begins, if there is one.
        next: Option<u32>,
    },
    RunRecord(Option<tollgate_ledger::RunRecord>),
    /// In the order asked: another run that has had such a row, if there is one.
    Repeats(Vec<Option<tollgate_ledger::Repeat>>),
    /// How far a `Recover` has got.
    Recovery(Box<crate::Recovery>),
    /// A group has been decided. Where a member has no answer, or one short of its tier, a `Submit` of the
    /// [joined](crate::Member::joined) member asks for more. That never pays.
    Group(Vec<Option<Answer>>),
    /// What a lookup would say of each, the first to expire first, and where this page ends unless it is the last.
    Holds(Vec<Answer>, Option<tollgate_ledger::Expiry>),
    /// In milliseconds, by the leader's monotonic clock.
    Age(u64),
}

/// How far a transfer has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// Its status.
    pub status: Status,
    /// The cap that moved it from instant to fast.
    pub downgraded: Option<Cap>,
    /// With the transfer, the ticket. Present whenever the status is tentative.
    pub seal: Option<Seal>,
    /// While it is tentative: the transfers whose pending value it spent.
    pub depends_on: Vec<TransferId>,
    /// The transfer itself, in the answer to a lookup, or if it is a member of a group or pays
    /// [up to](Transfer::up_to) an amount.
    pub transfer: Option<Box<Transfer>>,
    /// If it is an authorisation that was granted: what has become of the hold.
    pub hold: Option<Box<HoldState>>,
    /// The status of each leg of a split. If there are none here, each has that of the whole.
    pub legs: Box<[Status]>,
    /// The asset of its payer, unless it names its own.
    pub asset: Asset,
}

impl Answer {
    /// The answer for a transfer whose [parts](Transfer::parts) have these statuses.
    pub fn of_parts(parts: impl IntoIterator<Item = Status>) -> Self {
        let mut parts = parts.into_iter().peekable();
        let first = parts.next().expect("a transfer has a part");
        if parts.peek().is_none() {
            return first.into();
        }
        let legs: Box<[_]> = [first].into_iter().chain(parts).collect();
        let status = Status::of_parts(&legs);
        Self { legs, ..status.into() }
    }
}

impl From<Status> for Answer {
    fn from(status: Status) -> Self {
        Self {
            status,
            downgraded: None,
            seal: None,
            depends_on: Vec::new(),
            transfer: None,
            hold: None,
            legs: Box::default(),
            asset: Asset::DEFAULT,
        }
    }
}

/// A wallet, as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// The committed balance, or zero if that is below zero. See [`Self::signed`].
    pub r#final: Amount,
    /// The part of it that is promised to debits that have not committed.
    pub reserved: Amount,
    /// Incoming value that is neither final nor spent onward.
    pub pending: Amount,
    /// The transfers behind the pending value; the oldest, if there are very many.
    pub depends_on: Vec<TransferId>,
    /// Whether the wallet is closed.
    pub closed: bool,
    /// The part of the committed balance that its active holds have left.
    pub held: Amount,
    /// Whether the wallet is frozen.
    pub frozen: bool,
    /// Its [count of freezes and unfreezes](tollgate_ledger::Books::freeze_version).
    pub freeze_version: u64,
    pub asset: Asset,
    /// How far the committed balance is below zero.
    pub owed: Amount,
    pub bounds: Bounds,
    /// The version that a change of its bounds must name.
    pub bounds_version: u64,
}

impl Balance {
    /// The committed balance, which is below zero while the wallet owes money.
    pub fn signed(&self) -> Signed {
        Signed(i128::from(self.r#final.0) - i128::from(self.owed.0))
    }

    /// What a payment can take of its final funds, down to its floor.
    pub fn spendable(&self) -> Amount {
        let promised = i128::from(self.held.0) + i128::from(self.reserved.0);
        Amount::clamped(self.signed().0 - promised - i128::from(self.bounds.min))
    }
}

/// Pending value from one tentative transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lot {
    /// The transfer that must back it.
    pub transfer: Transfer,
    /// Which attempt at it.
    pub attempt: Attempt,
    /// The part that has not been spent onward.
    pub unspent: Amount,
    /// For how long it has been shown.
    pub age_ms: u64,
}

/// What a shard's leader knew at a checkpoint, beyond its books.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingCut {
    /// The pending value that it showed.
    pub lots: Vec<Lot>,
    /// The `pending_timeout_ms` that it went by.
    pub timeout_ms: u64,
    /// Its own debits that some shard may have shown as lots.
    pub debits: Vec<InstantDebit>,
}

impl PendingCut {
    /// The lots and debits that go with `cut`, which is the [part](Cut::part) that begins at `from`,
    /// of the shards in `map`. That part is shortened if its channels have too many lots.
    pub fn part(&self, cut: &mut Cut, from: ShardId, map: ShardMap) -> Self {
        let source = |lot: &Lot| map.shard_of(lot.transfer.id.wallet);
        let (mut counts, mut total) = (vec![0; map.shard_count().into()], 0);
        self.lots.iter().for_each(|lot| counts[usize::from(source(lot))] += 1);
        let fitting = counts.iter().skip(from.into()).take_while(|&count| {
            total += count;
            total <= REPLY_LOTS_MAX
        });
        cut.channels.truncate(fitting.count().max(1));

        let peers = from..from + cut.channels.len() as ShardId;
        let lots = self.lots.iter().filter(|lot| peers.contains(&source(lot)));
        let debits = self.debits.iter().filter(|debit| peers.contains(&map.shard_of(debit.payee)));
        Self {
            lots: lots.cloned().collect(),
            timeout_ms: self.timeout_ms,
            debits: debits.copied().collect(),
        }
    }
}

/// A debit that was acknowledged as instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstantDebit {
    /// The attempt, which also names its lot.
    pub attempt: Attempt,
    /// Whom it pays.
    pub payee: WalletId,
    /// How much.
    pub amount: Amount,
    pub asset: Asset,
    /// The sequence number of its receipt, if it has committed.
    pub receipt: Option<u64>,
}

/// A stretch of one shard's feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    /// In order.
    pub items: Vec<FeedItem>,
    /// Where to go on.
    pub cursor: Cursor,
    /// Of the tokens in its events.
    pub names: TokenNames,
}

impl Feed {
    pub fn empty(cursor: Cursor) -> Self {
        Self { items: Vec::new(), cursor, names: TokenNames::default() }
    }
}

/// Something that happened on a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedItem {
    /// A committed event and its number. None is ever skipped.
    Event(u64, Event),
    /// News of speculation, for readers who are there at the time. A new term voids it.
    Notice(Notice, Transfer),
    /// The reader fell behind, and notices that came before this point are gone.
    NoticesLost,
}

/// Who a replica believes leads its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// Its own term. The higher of two opinions is the better.
    pub term: Term,
    /// The leader, if it knows of one.
    pub leader: Option<Seat>,
    /// For at least how long it has known of none.
    pub leaderless_ms: u32,
}

/// Why a request was not answered.
///
/// Except for [`Deposed`](Self::Deposed) and [`Undecided`](Self::Undecided), a refusal means that
/// this sending of the request changed nothing. It says nothing of other sendings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this replica does not lead its shard")]
    NotLeader(Leadership),
    #[error("the leader lost office before it could answer")]
    Deposed(Leadership),
    #[error("the outcome is not known yet; ask again")]
    Undecided,
    #[error("the shard has too much to do; try again shortly")]
    Overloaded,
    #[error("too many transfers are waiting for the payee's shard; try again shortly")]
    WindowFull,
    #[error("the funds are reserved by an instant transfer that is not decided; try again shortly")]
    FundsReserved,
    /// With the shard that has not said whether it is sending the payer money, if there is one.
    #[error(
        "the money for this transfer may still arrive{}; try again shortly, with the same key",
        .0.map_or(", or an ID in its `after` is undecided".into(), |shard| {
            format!(", since shard {shard} does not answer")
        })
    )]
    FundsPending(Option<ShardId>),
    #[error("the instant tier's {} cap is reached; allow a downgrade or ask for fast", .0.name())]
    Capped(Cap),
    #[error(
        "that key already belongs to a transfer with another payee, amount or reference, which may \
         have been paid; look that transfer up first, and use a new key only if you mean to \
         make a second"
    )]
    Conflict,
    #[error("there is no such transfer or wallet")]
    NotFound,
    #[error("the wallet still has a balance, or transfers under way, or is frozen")]
    NotEmpty,
    #[error("that checkpoint is no longer kept; the latest is {0}")]
    CheckpointGone(u64),
    #[error("that ticket was not given for this transfer by this cluster")]
    ForgedTicket,
    #[error("{0}")]
    Invalid(String),
    #[error("a valid token is needed")]
    Unauthenticated,
    #[error("the token lacks the {} scope", .0.name())]
    Forbidden(Scope),
    #[error(
        "that ID is older than the cluster's retention, and will not be paid now; only a lookup \
         on a cluster with a store, or an export, can tell whether it was paid before"
    )]
    Expired,
    #[error(
        "this cluster has a retention, so a key must be a UUIDv7, in lower case with hyphens; \
         whether this one was paid before is not known"
    )]
    UndatedKey,
    #[error("the time in that key is too far in the future; check the clock that made it")]
    FutureKey,
    /// With the [term](Cursor::term) and nonce of that event, for a reader of the feed that goes on
    /// from there. A wallet's history gives zeros.
    #[error("the shard's events through number {0} are older than the retention, and are gone")]
    Forgotten(u64, Term, Nonce),
    #[error(
        "a shard may have {0} wallets, closed ones included, and these would be too many; \
         an operator can raise the setting wallets_max, or the --memory of a server that is full"
    )]
    WalletLimit(u64),
    #[error(
        "the payee's shard {0} cannot be reached, and the payment is in escrow or has been \
         credited; ask again under the same ID"
    )]
    PayeeUnreachable(ShardId),
    #[error(
        "the shard has lost the event that this cursor names, and gives its number to another; \
         read the wallets afresh, and go on from now"
    )]
    LostHistory,
    /// With the wallet, unless the request was about a whole shard.
    #[error(
        "the token is tied to certain wallets, {}",
        .0.map_or("so it must name one of them".into(), |id| format!("and may not do that with wallet {id}"))
    )]
    OutOfRange(Option<WalletId>),
    #[error(
        "wallet {} holds {}, and a wallet keeps its asset for life; use another number",
        .0, .1.named().map_or("the default asset".into(), |asset| asset.to_string())
    )]
    OtherAsset(WalletId, Asset),
    #[error(
        "that time is older than the retention, so its events and balances are no longer known"
    )]
    ForgottenTime,
    /// With the wallet's present [`Balance::freeze_version`].
    #[error(
        "this request does not name the wallet's latest freeze or unfreeze, and would undo it; \
         if you mean to, ask again, over HTTP with \"freeze_version\": {0}"
    )]
    StaleFreeze(u64),
    #[error(
        "this transfer would be rejected as {}, but the cluster is recovering from a restore, so its \
         key is unused; an operator ends the recovery with `tollgate set --reset recovering`",
        .0.name()
    )]
    Recovering(tollgate_ledger::Reason),
    /// With the wallet's [count of refused closings](tollgate_ledger::Books::close_version).
    #[error(
        "this could be a late sending of a closing that was refused; \
         if you mean to close the wallet now, ask again, over HTTP with ?close_version={0}"
    )]
    StaleClose(u64),
    /// With the wallet's present [`Balance::bounds_version`].
    #[error(
        "this request does not name the latest change of the wallet's bounds, and would undo it; \
         if you mean to, ask again, over HTTP with \"bounds_version\": {0}"
    )]
    StaleBounds(u64),
    /// With what is wrong, which names the object.
    #[error("this needs history from the object store, which cannot be read now: {0}")]
    Store(String),
}

impl Refusal {
    /// The refusal of a request that [needs](crate::Needs::version) a version which is not active yet.
    pub fn needs_version(version: tollgate_ledger::Version) -> Self {
        Self::Invalid(format!("this request needs version {version}; finalize the upgrade first"))
    }

    /// The refusal of a `Ready`. Peers compare it, so its words never change.
    pub fn not_ready(has_intact_disk: bool) -> Self {
        let disk = if has_intact_disk { ", although its disk is intact" } else { "" };
        Self::Invalid(format!("it does not serve{disk}; `tollgate status` says why"))
    }
}
