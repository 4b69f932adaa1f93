//! Events, as the stream and a wallet's history tell them.

// A new kind of transfer, step or status must be given its place in the API.
#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tollgate_client::Forks;
use tollgate_ledger::{
    Asset, Fact, Kind, ShardId, Step, TokenNames, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Notice, Statement};
use utoipa::ToSchema;

use super::{Bounded, Movement, Positive, RunEvent, Status, Sum, Text};

/// What happened to a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventType {
    /// For the payer: it was acknowledged as instant. Not committed.
    Tentative,
    /// For the payer: the amount went into escrow.
    Debited,
    /// For the payer: debit and credit are committed.
    Completed,
    /// For the payer: the money came back.
    Refunded,
    /// For the payer, and for a payee on the same shard: it was undone.
    Reverted,
    /// For the payer: it was never accepted.
    Rejected,
    /// For the payee: it is shown as pending. Not committed.
    Pending,
    /// For the payee: the money is final.
    Credited,
    /// For the payee: it is shown as pending no longer. Not committed.
    Withdrawn,
    /// A hold was granted.
    Held,
    /// A hold has ended.
    Released,
    /// For the payer of a refund: it has been counted against the payment that it names.
    Counted,
    /// A wallet was frozen. This is the type of a `Freeze`, and of no `Event`.
    Frozen,
    /// The same for a wallet that was unfrozen.
    Unfrozen,
    /// Wallets were opened. This is the type of a `Lifecycle`, and of no `Event`.
    Opened,
    /// A wallet was closed. This too is the type of a `Lifecycle`.
    Closed,
    /// Part of a run was recorded. This is the type of a `RunEvent`.
    Run,
    /// A wallet was given another floor or ceiling. This is the type of a `Bounded`.
    Bounded,
}

impl EventType {
    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tentative => "tentative",
            Self::Debited => "debited",
            Self::Completed => "completed",
            Self::Refunded => "refunded",
            Self::Reverted => "reverted",
            Self::Rejected => "rejected",
            Self::Pending => "pending",
            Self::Credited => "credited",
            Self::Withdrawn => "withdrawn",
            Self::Held => "held",
            Self::Released => "released",
            Self::Counted => "counted",
            Self::Frozen => "frozen",
            Self::Unfrozen => "unfrozen",
            Self::Opened => "opened",
            Self::Closed => "closed",
            Self::Run => "run",
            Self::Bounded => "bounded",
        }
    }

    /// The transfer's status afterwards. A withdrawal proves none: the debit may yet commit.
    fn status(self) -> Option<Status> {
        match self {
            Self::Tentative | Self::Pending => Some(Status::Tentative),
            Self::Debited => Some(Status::Debited),
            Self::Completed | Self::Credited => Some(Status::Completed),
            Self::Refunded => Some(Status::Refunded),
            Self::Reverted => Some(Status::Reverted),
            Self::Rejected => Some(Status::Rejected),
            Self::Withdrawn
            | Self::Held
            | Self::Released
            | Self::Counted
            | Self::Frozen
            | Self::Unfrozen
            | Self::Opened
            | Self::Closed
            | Self::Run
            | Self::Bounded => None,
        }
    }
}

/// A step in a transfer's life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// What happened.
    pub r#type: EventType,
    /// To which transfer.
    #[serde(flatten)]
    pub transfer: Movement,
    /// Its status after this step. Null for `withdrawn`, which proves none, and for `held`, `released` and `counted`.
    pub status: Option<Status>,
    /// Why it was rejected, refunded or reverted. For `released`: `captured`, `voided` or `expired`.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Cow<'static, str>>,
    /// The transfer whose revert undid this one, or the member of its group that was at fault.
    #[schema(value_type = Option<String>)]
    pub caused_by: Option<Text<TransferId>>,
    /// The wallet whose final balance this step lowered by `amount`.
    pub debit: Option<Positive>,
    /// The wallet whose final balance this step raised by `amount`.
    pub credit: Option<Positive>,
    /// In a wallet's history: its final balance after this step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance_after: Option<Sum>,
    /// For `held`: when the hold expires, in Unix time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
    /// For a hold: the lifetime that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in_ms: Option<u64>,
    /// For `released`: the part of `amount` that was not captured.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub released: Option<Sum>,
    /// For `counted`: what this refund and the earlier ones have left of their payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refundable: Option<Sum>,
    /// Where it happened.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// Its number among that shard's committed events. Null if it is not committed.
    pub number: Option<u64>,
    /// When it was proposed, in Unix time. Null if it is not committed.
    pub at_ms: Option<u64>,
    #[serde(flatten)]
    pub requester: Requester,
}

/// The token whose request caused an event. An event that the shards caused by themselves has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Requester {
    /// The token's name, or its ID if it is no longer listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// Its ID, which tells it from an earlier token of the same name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by_id: Option<String>,
}

/// Where, when and for whom an event was committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Place {
    /// On which shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// Its number there.
    pub number: u64,
    /// When it was proposed, in Unix time.
    pub at_ms: u64,
    #[serde(flatten)]
    pub requester: Requester,
}

impl Place {
    pub fn new(
        shard: ShardId,
        number: u64,
        event: &tollgate_ledger::Event,
        names: &TokenNames,
    ) -> Self {
        let by_id = event.by.is_some().then(|| event.by.to_string());
        Self {
            shard,
            number,
            at_ms: event.at_ms,
            requester: Requester { by: names.of(event.by), by_id },
        }
    }
}

impl Event {
    /// A committed step, as `reader` sees it. Within one shard a single step pays and is paid: it
    /// is `credited` to the payee, and `completed` to anyone else.
    pub fn committed(at: Place, transfer: Transfer, step: Step, reader: Option<WalletId>) -> Self {
        let (debit, credit) =
            step.changes(&transfer).next().map_or((None, None), |it| (it.debit, it.credit));
        let r#type = match step {
            Step::Completed if reader.is_some() && reader == credit => EventType::Credited,
            Step::Completed | Step::Settled => EventType::Completed,
            Step::Debited(_) => EventType::Debited,
            Step::Credited => EventType::Credited,
            Step::Refunded(_) => EventType::Refunded,
            Step::Reverted(..) => EventType::Reverted,
            Step::Rejected(_) => EventType::Rejected,
            Step::Held(_) => EventType::Held,
            Step::Released(_) => EventType::Released,
            Step::Counted(_) => EventType::Counted,
        };
        let cause = step.failure().1.or(transfer.culprit());
        Self {
            reason: step.reason_name().map(Cow::from),
            expires_at_ms: if let Step::Held(at_ms) = step { Some(at_ms) } else { None },
            released: step.release().map(|it| it.amount.into()),
            refundable: step.tally().map(|it| it.refundable.into()),
            caused_by: cause.cloned().map(Text),
            debit: debit.map(Positive::from),
            credit: credit.map(Positive::from),
            number: Some(at.number),
            at_ms: Some(at.at_ms),
            requester: at.requester,
            ..Self::new(r#type, at.shard, transfer)
        }
    }

    /// The steps on a page of a wallet's statement, which leaves out its freezes and bounds.
    pub fn of_statement(
        forks: Forks,
        wallet: WalletId,
        page: Statement,
    ) -> impl Iterator<Item = Self> {
        page.lines.into_iter().filter_map(move |line| {
            let place =
                Place::new(forks.origin(line.number), line.number, &line.event, &page.names);
            let Fact::Transfer { transfer, step, .. } = line.event.fact else { return None };
            let balance_after = Some(line.balance_after.into());
            Some(Self { balance_after, ..Self::committed(place, transfer, step, Some(wallet)) })
        })
    }

    /// News of speculation.
    pub fn notice(shard: ShardId, notice: Notice, transfer: Transfer) -> Self {
        let r#type = match notice {
            Notice::Tentative => EventType::Tentative,
            Notice::Pending => EventType::Pending,
            Notice::Withdrawn => EventType::Withdrawn,
        };
        Self::new(r#type, shard, transfer)
    }

    fn new(r#type: EventType, shard: ShardId, transfer: Transfer) -> Self {
        Self {
            r#type,
            expires_in_ms: if let Kind::Hold { expires_in_ms } = transfer.kind {
                Some(expires_in_ms)
            } else {
                None
            },
            transfer: transfer.into(),
            status: r#type.status(),
            reason: None,
            caused_by: None,
            debit: None,
            credit: None,
            balance_after: None,
            expires_at_ms: None,
            released: None,
            refundable: None,
            shard,
            number: None,
            at_ms: None,
            requester: Requester::default(),
        }
    }
}

/// A shard has a new leader. Every transfer that the shard acknowledged as tentative in an earlier
/// term, and that has no committed event before this one, is reverted, unless it is sent again:
/// that is a new attempt, which may complete. The shard's earlier `pending` events are void too,
/// and a stream that told of any has just sent `withdrawn` for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename = "term")]
pub struct NewTerm {
    /// The new leader's term.
    pub term: u64,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

/// A retention has written an ID again, because its key is dated far ahead. Only a recovery needs this, which would take
/// its number for a gap.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename = "kept")]
pub struct Kept {
    /// The ID that stays used.
    #[schema(value_type = String)]
    pub transfer: Text<TransferId>,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

impl Kept {
    pub fn of(place: &Place, fact: &Fact) -> Option<Self> {
        let Fact::Kept(id, _) = fact else { return None };
        Some(Self { transfer: Text(id.clone()), place: place.clone() })
    }
}

/// A wallet was frozen or unfrozen. Streams have this, and histories do not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Freeze {
    /// `frozen` or `unfrozen`.
    pub r#type: EventType,
    pub wallet: Positive,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

impl Freeze {
    pub fn new(place: Place, wallet: WalletId, frozen: bool) -> Self {
        let r#type = if frozen { EventType::Frozen } else { EventType::Unfrozen };
        Self { r#type, wallet: wallet.into(), place }
    }
}

/// Up to 32 wallets were opened, or one was closed. Only a stream that is not tied to a wallet has this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lifecycle {
    /// `opened` or `closed`.
    pub r#type: EventType,
    pub wallets: Vec<Positive>,
    /// For `opened`: their asset, unless that is the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

/// A committed event, as streams, webhooks and exports tell it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is about a transfer")]
pub enum Committed {
    Event(Event),
    Term(NewTerm),
    Freeze(Freeze),
    Bounded(Bounded),
    Lifecycle(Lifecycle),
    Run(RunEvent),
}

impl Committed {
    /// A fact as `reader` sees it, unless it is of no interest to anybody.
    pub fn of(place: Place, fact: Fact, reader: Option<WalletId>) -> Option<Self> {
        let lifecycle = |r#type, place, wallets: &[WalletId], asset: Asset| {
            let (wallets, asset) =
                (wallets.iter().map(|&it| it.into()).collect(), asset.named().map(Text));
            Self::Lifecycle(Lifecycle { r#type, wallets, asset, place })
        };
        Some(match fact {
            Fact::Transfer { transfer, step, .. } => {
                Self::Event(Event::committed(place, transfer, step, reader))
            }
            Fact::Term(term, ..) => Self::Term(NewTerm { term, place }),
            Fact::Freeze(wallet, frozen, _) => Self::Freeze(Freeze::new(place, wallet, frozen)),
            Fact::Bounded(wallet, bounds, _) => Self::Bounded(Bounded::new(place, wallet, bounds)),
            Fact::Opened(wallets, asset) => lifecycle(EventType::Opened, place, &wallets, asset),
            Fact::Closed(wallet) => lifecycle(EventType::Closed, place, &[wallet], Asset::DEFAULT),
            Fact::Run(fact) => Self::Run(RunEvent::new(place, *fact)),
            Fact::Kept(..) => return None,
        })
    }

    /// Its type, unless it begins a term.
    pub fn r#type(&self) -> Option<EventType> {
        match self {
            Self::Event(Event { r#type, .. })
            | Self::Freeze(Freeze { r#type, .. })
            | Self::Bounded(Bounded { r#type, .. })
            | Self::Lifecycle(Lifecycle { r#type, .. })
            | Self::Run(RunEvent { r#type, .. }) => Some(*r#type),
            Self::Term(_) => None,
        }
    }

    /// The word that users see.
    pub fn name(&self) -> &'static str {
        self.r#type().map_or("term", EventType::name)
    }
}

/// One page of a wallet's committed events.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// In the order asked for.
    pub events: Vec<Event>,
    /// The `cursor` for the next page. Null on the last.
    pub next: Option<String>,
    /// The final balance before this page's oldest event, or with `reference` the oldest that it has searched.
    pub opening_balance: Sum,
    /// The final balance after its newest.
    pub closing_balance: Sum,
    /// Whether the shard has committed something at `to_ms` or later, so that the period can get no more events.
    pub complete: bool,
}
