//! A history: what clients sent and what came back, one JSON object a line.
//!
//! All times are microseconds on one clock, whose origin does not matter. A request is stamped
//! before it leaves and an answer after it has arrived, so whatever the cluster did for it lies
//! between the two. Records may come in any order, except that a call's [`Sent`] comes before its
//! answers, and each reader's [`Event`]s come in the order in which it got them.

mod page;
mod recorder;
pub(crate) mod spelling;

pub(crate) use recorder::{Recorded, Recorder, Recording};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tollgate_ledger::{
    self as ledger, Fact, ShardId, ShardMap, Status, Term, Tier, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Balance, Caps, Settings};

use crate::check::Rule;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Header(Header),
    /// A wallet's balance before the history touched it. Without one, a wallet starts at zero.
    Opening {
        wallet: WalletId,
        balance: u64,
    },
    /// Clients outside this history use this wallet too, so its balance cannot be known.
    Shared {
        wallet: WalletId,
    },
    /// A transfer that was decided before the history began, and so moves no money in it.
    Earlier {
        #[serde(with = "spelling::transfer")]
        transfer: Transfer,
        outcome: Outcome,
    },
    Sent(Sent),
    Told(Told),
    Failed(Failed),
    Lookup(Lookup),
    Read(Read),
    /// A reader has taken its place in a shard's whole feed, behind the event numbered `after`.
    Following {
        at_us: u64,
        reader: u32,
        shard: ShardId,
        after: u64,
    },
    Event(Event),
    /// A reader asked a quiet shard for more of its feed, and there was none.
    CaughtUp {
        asked_us: u64,
        reader: u32,
        shard: ShardId,
    },
    Audit(Audit),
    /// For people, such as a fault that was made. The checker ignores it.
    Note {
        at_us: u64,
        text: String,
    },
}

/// What the cluster had promised. Every history has exactly one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// How many shards it has.
    pub shards: u16,
    /// Its caps.
    pub caps: Caps,
    /// The longest that pending value may outlive its debit, on the history's clock.
    pub pending_timeout_ms: u64,
    /// Whether the history holds every transfer that anybody sent while it was recorded.
    pub alone: bool,
}

impl Header {
    /// The header for a cluster with these settings.
    pub fn new(shards: u16, settings: &Settings, alone: bool) -> Self {
        Self { shards, caps: settings.caps, pending_timeout_ms: settings.pending_timeout_ms, alone }
    }

    /// Where the cluster's wallets lived.
    pub fn shard_map(&self) -> ShardMap {
        ShardMap::first(self.shards)
    }
}

/// A transfer was submitted. Whatever may have started a second attempt is a second call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    /// When.
    pub at_us: u64,
    /// A number that no other call in the history has.
    pub call: u64,
    /// What.
    #[serde(with = "spelling::transfer")]
    pub transfer: Transfer,
    /// The tier asked for.
    pub tier: Tier,
    /// Whether a slower tier would do.
    pub downgrade: bool,
    /// Whether it awaited no money but that of `after`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_wait_for_funds: bool,
    /// The transfers that it named as its funding.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "spelling::ids")]
    pub after: Vec<TransferId>,
}

/// An answer to a call: first its acknowledgment, and then what became of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Told {
    /// When.
    pub at_us: u64,
    /// Which call.
    pub call: u64,
    /// The answer.
    pub outcome: Outcome,
    /// The name of the cap that moved it to a slower tier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub downgraded: Option<SmolStr>,
    /// The term in its ticket, if it came with one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket_term: Option<Term>,
    /// The transfers whose pending value it spent.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "spelling::ids")]
    pub depends_on: Vec<TransferId>,
    /// Whether the client library had sent the call more than once before its first answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resent: bool,
}

/// A call ended in an error.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failed {
    /// When.
    pub at_us: u64,
    /// Which call.
    pub call: u64,
    /// What kind of error. The checker tells apart only those that have a constant below.
    pub code: SmolStr,
    /// Whether the error claimed that the call surely changed nothing.
    pub no_effect: bool,
}

impl Failed {
    /// The code for an ID that belongs to another payee or amount.
    pub const CONFLICT: &str = "conflict";
    /// The code for an ID that is older than the retention.
    pub const EXPIRED: &str = "expired";
    /// The code for a transfer that its payer's shard does not know.
    pub const NOT_FOUND: &str = "not_found";
    /// The code for an answer that is about another transfer or wallet than its request was.
    pub const WRONG_ANSWER: &str = "wrong_answer";

    /// The rule that it breaks and how to say so, given whether its transfer was known to be committed.
    pub fn flaw(&self, was_committed: bool) -> Option<(Rule, &'static str)> {
        match self.code.as_str() {
            Self::WRONG_ANSWER => Some((Rule::NeverSent, "got an answer about another transfer")),
            Self::NOT_FOUND if was_committed => {
                Some((Rule::NeverLess, "was committed, and later not found"))
            }
            _ => None,
        }
    }
}

/// A transfer was looked up by its ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// When the request left.
    pub asked_us: u64,
    /// When the answer came.
    pub at_us: u64,
    /// The ID.
    #[serde(with = "spelling::id")]
    pub id: TransferId,
    /// The answer, unless it was that there is no such transfer.
    pub found: Option<Found>,
}

/// What a lookup found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// The transfer.
    #[serde(with = "spelling::transfer")]
    pub transfer: Transfer,
    /// How far it had got.
    pub outcome: Outcome,
}

/// A wallet's balance was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// When the request left.
    pub asked_us: u64,
    /// When the answer came.
    pub at_us: u64,
    /// Whose.
    pub wallet: WalletId,
    /// The committed balance.
    pub r#final: u64,
    /// The part of it that is promised to debits.
    pub reserved: u64,
    /// Incoming value that is not final.
    pub pending: u64,
    /// The transfers behind that.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "spelling::ids")]
    pub depends_on: Vec<TransferId>,
}

impl Read {
    /// The record of a balance as a client got it.
    pub fn new(asked_us: u64, at_us: u64, wallet: WalletId, balance: &Balance) -> Self {
        Self {
            asked_us,
            at_us,
            wallet,
            r#final: balance.r#final.0,
            reserved: balance.reserved.0,
            pending: balance.pending.0,
            depends_on: balance.depends_on.clone(),
        }
    }
}

/// A reader got a committed event from a shard's whole feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// When.
    pub at_us: u64,
    /// Which reader.
    pub reader: u32,
    /// Which shard.
    pub shard: ShardId,
    /// The event's number.
    pub number: u64,
    /// What it said.
    pub news: News,
}

/// What an event said.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum News {
    /// A new leader took the lead.
    Term(Term),
    /// A transfer took a step.
    Step(Step, #[serde(with = "spelling::transfer")] Transfer),
    /// A hold has ended, a refund was counted, an ID was kept, or a wallet was frozen or unfrozen. None moves money.
    Restraint,
}

/// A step in a transfer's life, as the feed names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Completed,
    Debited,
    Credited,
    Settled,
    Refunded,
    Reverted,
    /// A revert that leaves the ID to the later request that decided it.
    Superseded,
    Rejected,
}

impl From<&ledger::Event> for News {
    fn from(event: &ledger::Event) -> Self {
        let (transfer, step) = match &event.fact {
            Fact::Term(term, ..) => return Self::Term(*term),
            Fact::Freeze(..)
            | Fact::Bounded(..)
            | Fact::Kept(..)
            | Fact::Run(_)
            | Fact::Opened(..)
            | Fact::Closed(_) => return Self::Restraint,
            Fact::Transfer { transfer, step, .. } => (transfer, step),
        };
        let step = match step {
            ledger::Step::Released(_) | ledger::Step::Counted(_) => return Self::Restraint,
            ledger::Step::Completed | ledger::Step::Held(_) => Step::Completed,
            ledger::Step::Debited(_) => Step::Debited,
            ledger::Step::Credited => Step::Credited,
            ledger::Step::Settled => Step::Settled,
            ledger::Step::Refunded(_) => Step::Refunded,
            ledger::Step::Reverted(ledger::Reason::Superseded, _) => Step::Superseded,
            ledger::Step::Reverted(..) => Step::Reverted,
            ledger::Step::Rejected(_) => Step::Rejected,
        };
        Self::Step(step, transfer.as_sent().into_owned())
    }
}

/// An audit of a checkpoint that was cut between its two times. One that failed is not recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    /// When it was asked for.
    pub asked_us: u64,
    /// When it was done.
    pub at_us: u64,
    /// Issued less redeemed.
    pub issued: i128,
    /// The sum of all final balances.
    pub r#final: i128,
    /// The sum of all receipts in flight.
    pub escrow: u128,
    /// Its own verdict, which also covers what backs the pending value.
    pub balanced: bool,
}

/// A transfer's status, with its reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// The status.
    pub status: Stage,
    /// Why it did not go through.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<SmolStr>,
    /// The transfer whose revert caused this one's.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "spelling::optional_id")]
    pub cause: Option<Box<TransferId>>,
    /// That of each leg of a split. If there are none here, each has that of the whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub legs: Vec<Outcome>,
}

/// A status without its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Tentative,
    Debited,
    /// For a hold, that it was granted. A gateway says what has become of it since.
    #[serde(alias = "active", alias = "captured", alias = "voided", alias = "expired")]
    Completed,
    Refunded,
    Reverted,
    Rejected,
    /// Only a split as a whole can be this. The checker goes by its legs.
    PartlyRefunded,
}

impl Stage {
    /// Whether it must never change.
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Tentative | Self::Debited)
    }

    /// Whether it says that the debit is committed.
    pub fn is_committed(self) -> bool {
        matches!(self, Self::Debited | Self::Completed | Self::Refunded | Self::PartlyRefunded)
    }
}

impl Outcome {
    /// The end of a lost attempt whose ID a later request has decided.
    pub const SUPERSEDED: Self = Self {
        status: Stage::Reverted,
        reason: Some(SmolStr::new_static("superseded")),
        cause: None,
        legs: Vec::new(),
    };

    /// The record of an answer that has this status, and these for its legs.
    pub fn new(status: &Status, legs: &[Status]) -> Self {
        Self { legs: legs.iter().map(Self::from).collect(), ..status.into() }
    }

    /// That of the [part](Transfer::parts) with this index.
    pub fn of_part(&self, index: usize) -> &Self {
        self.legs.get(index).unwrap_or(self)
    }

    /// Whether it is a rejection for lack of funds.
    pub fn is_decline(&self) -> bool {
        self.reason.as_deref() == Some("insufficient_funds")
    }
}

impl From<Stage> for Outcome {
    fn from(status: Stage) -> Self {
        Self { status, reason: None, cause: None, legs: Vec::new() }
    }
}

impl From<&Status> for Outcome {
    fn from(status: &Status) -> Self {
        let (stage, cause) = match status {
            Status::Tentative => (Stage::Tentative, None),
            Status::Debited => (Stage::Debited, None),
            Status::Completed => (Stage::Completed, None),
            Status::Refunded(_) => (Stage::Refunded, None),
            Status::PartlyRefunded(_) => (Stage::PartlyRefunded, None),
            Status::Reverted { cause, .. } => (Stage::Reverted, cause.clone()),
            Status::Rejected(_) => (Stage::Rejected, None),
        };
        let reason = status.reason().map(|reason| SmolStr::new_static(reason.name()));
        Self { status: stage, reason, cause, legs: Vec::new() }
    }
}
