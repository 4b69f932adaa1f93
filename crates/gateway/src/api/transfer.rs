//! Transfers: what is asked, and what became of it.

// A new kind of transfer, step or status must be given its place in the API.
#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    self as ledger, Asset, Capture, Key, Kind, Leg, PartId, Reference, Tier, Transfer, TransferId,
};
use tollgate_wire::Ticket;
use utoipa::ToSchema;

use super::{
    Code, HoldStatus, IdempotencyKey, Object, Positive, Problem, RunName, Sum, Text, TierName,
    TransferIdText, asset_or_default, hold::replacing,
};

/// A payment from one wallet to another, or to several.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"key": "order-17", "from": 1, "to": 2, "amount": 25, "tier": "fast"}))]
pub struct TransferRequest {
    /// Names it within the payer's wallet, so that sending it again cannot pay twice. **Required**,
    /// unless the `Idempotency-Key` header carries it, which it cannot for a batch.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub key: Option<Text<Key>>,
    /// The payer.
    pub from: Positive,
    /// The payee. **Required**, unless there are `legs` or it is a refund.
    pub to: Option<Positive>,
    /// In the currency's smallest unit. **Required**, unless there are `legs`.
    pub amount: Option<Positive>,
    /// Several payees, in place of `to` and `amount`. The payer is debited their sum or nothing. A leg
    /// whose payee is unknown or closed comes back alone, and the others are paid.
    #[schema(value_type = Option<Vec<LegRequest>>, min_items = 1, max_items = 16)]
    pub legs: Option<Vec<Object<LegRequest>>>,
    /// Up to 128 bytes of your own text, which both sides see. A resend must repeat it.
    #[schema(value_type = Option<String>, max_length = 128)]
    pub reference: Option<Text<Reference>>,
    /// The ID of one of the payer's holds, from which the money is then taken.
    #[schema(value_type = Option<String>, pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}$")]
    pub hold: Option<Text<TransferId>>,
    /// With `hold`: whether the rest stays held. It is released unless this is true.
    pub keep: Option<bool>,
    /// The ID of a payment to the payer, which this one pays back in whole or in part. It is rejected
    /// if that payment's refunds would add up to more than it paid.
    #[schema(value_type = Option<String>, pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}(~([0-9]|1[0-5]))?$")]
    pub refund_of: Option<Box<Text<PartId>>>,
    /// With `refund_of`: the index of the leg to pay back, from 0, if the payment had several. The
    /// leg's own ID in `refund_of` says the same.
    #[schema(maximum = 15)]
    pub leg: Option<u8>,
    /// Whether to pay what the payer has, up to `amount`, and never to take it below zero. The answer's
    /// `amount` is what was paid. It is rejected if there is nothing. A resend must repeat it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub up_to: Option<bool>,
    /// Whether to ignore the payer's floor and freeze, as a chargeback does. It takes no held money, and
    /// needs the `force` scope. A resend must repeat it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub force: Option<bool>,
    /// `safe` unless given.
    #[schema(value_type = Option<TierName>)]
    pub tier: Option<Text<Tier>>,
    /// Whether an instant transfer beyond a cap becomes fast, as it does unless this is false, or
    /// is refused.
    pub downgrade: Option<bool>,
    /// Up to 8 IDs of transfers whose money this one may need. While one of them may still arrive,
    /// a lack of funds is answered with `funds_pending`, and not with a rejection. A resend should
    /// repeat them, and may name others.
    #[schema(value_type = Option<Vec<TransferIdText>>, max_items = 8)]
    pub after: Option<Vec<Text<PartId>>>,
    /// With false, a payer who lacks the money is rejected at once, even while another shard is down.
    /// Only the transfers in `after` are awaited, and no other money that is on its way.
    pub wait_for_funds: Option<bool>,
    /// `hold` makes this the authorisation of a hold, which has no payee, so that a group can have one.
    /// It is `payment` unless given.
    pub kind: Option<TransferKind>,
    /// For a hold: how long it lasts, which is 7 days unless given, and at most 365.
    #[schema(minimum = 1, maximum = 31_536_000_000_u64)]
    pub expires_in_ms: Option<u64>,
    /// For a hold: the ID of the one that it takes the place of, as in `POST /v1/holds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}$")]
    pub replaces: Option<Box<Text<TransferId>>>,
    /// With `replaces`: false if it may take no more than that hold has left.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may_grow: Option<bool>,
}

/// One payee of a payment that has several.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LegRequest {
    /// The payee.
    pub to: Positive,
    /// In the currency's smallest unit.
    pub amount: Positive,
}

/// New money.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"key": "deposit-1", "to": 1, "amount": 1000}))]
pub struct IssueRequest {
    /// Names it within the wallet that it funds. **Required**, unless the `Idempotency-Key`
    /// header carries it.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub key: Option<Text<Key>>,
    /// The wallet to fund.
    pub to: Positive,
    /// In the currency's smallest unit.
    pub amount: Positive,
    /// It must be the wallet's, or this is rejected. It is the default asset unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// Up to 128 bytes of your own text, which both sides see. A resend must repeat it.
    #[schema(value_type = Option<String>, max_length = 128)]
    pub reference: Option<Text<Reference>>,
    /// Makes no difference: an issue is always safe.
    #[schema(value_type = Option<TierName>)]
    pub tier: Option<Text<Tier>>,
}

/// Money out of the ledger, from final funds only.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"key": "payout-1", "from": 1, "amount": 10}))]
pub struct RedemptionRequest {
    /// Names it within the wallet. **Required**, unless the `Idempotency-Key` header carries it.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub key: Option<Text<Key>>,
    /// The wallet to take it from.
    pub from: Positive,
    /// In the currency's smallest unit.
    pub amount: Positive,
    /// It must be the wallet's, or this is rejected. It is the default asset unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// Up to 128 bytes of your own text, which both sides see. A resend must repeat it.
    #[schema(value_type = Option<String>, max_length = 128)]
    pub reference: Option<Text<Reference>>,
    /// Makes no difference: a redemption is always safe.
    #[schema(value_type = Option<TierName>)]
    pub tier: Option<Text<Tier>>,
    /// Up to 8 IDs of transfers whose money this one may need. While one of them may still arrive,
    /// a lack of funds is answered with `funds_pending`, and not with a rejection. A resend should
    /// repeat them, and may name others.
    #[schema(value_type = Option<Vec<TransferIdText>>, max_items = 8)]
    pub after: Option<Vec<Text<PartId>>>,
    /// With false, a payer who lacks the money is rejected at once, even while another shard is down.
    /// Only the transfers in `after` are awaited, and no other money that is on its way.
    pub wait_for_funds: Option<bool>,
}

impl TransferRequest {
    pub(crate) fn into_transfer(self, header: IdempotencyKey) -> Result<Transfer, Problem> {
        let id = id(self.from, header.merge(self.key)?);
        let invalid = |detail| Err(Problem::new(Code::InvalidInput, detail).without_effect());
        let capture = match (self.hold, self.keep.unwrap_or(false)) {
            (None, false) => None,
            (None, true) => return invalid("`keep` needs a `hold`"),
            (Some(Text(hold)), keep) => match Capture::new(id.wallet, hold, keep) {
                Ok(capture) => Some(capture),
                Err(flaw) => return invalid(flaw),
            },
        };
        let refund_of = match self.refund_of.map(|id| id.0.with_leg(self.leg)).transpose() {
            Ok(None) if self.leg.is_some() => return invalid("`leg` needs a `refund_of`"),
            Ok(Some(_)) if self.legs.is_some() => return invalid("a refund cannot have `legs`"),
            Ok(payment) => payment,
            Err(flaw) => return invalid(flaw),
        };
        let to = self.to.or(refund_of.as_ref().map(|it| it.transfer.wallet.into()));
        let is_hold = match (self.kind, self.expires_in_ms) {
            (None | Some(TransferKind::Payment), None) => false,
            (Some(TransferKind::Hold), _) => true,
            (None | Some(TransferKind::Payment), Some(_)) => {
                return invalid(r#"`expires_in_ms` needs "kind": "hold""#);
            }
            (Some(TransferKind::Issue | TransferKind::Redemption), _) => {
                return invalid("`kind` is `payment` or `hold`");
            }
        };
        let transfer = match (to, self.amount, self.legs) {
            (None, Some(amount), None) if is_hold && capture.is_none() => {
                let expires_in_ms = self.expires_in_ms.unwrap_or(ledger::Hold::LIFETIME_MS_DEFAULT);
                Transfer::new(id, Kind::Hold { expires_in_ms }, amount.into())
            }
            _ if is_hold => {
                return invalid(
                    "a hold has an `amount`, and no `to`, `legs`, `hold` or `refund_of`",
                );
            }
            (Some(to), Some(amount), None) => {
                Transfer::new(id, Kind::Payment(to.into()), amount.into())
            }
            (None, None, Some(legs)) => {
                let leg = |Object(LegRequest { to, amount })| Leg {
                    to: to.into(),
                    amount: amount.into(),
                };
                Transfer::split(id, legs.into_iter().map(leg).collect())
            }
            (_, _, Some(_)) => return invalid("give either `legs`, or `to` and `amount`"),
            (None, _, None) => return invalid("missing field `to`"),
            (_, None, None) => return invalid("missing field `amount`"),
        };
        let transfer = transfer.with_capture(capture).with_refund_of(refund_of);
        let transfer =
            transfer.with_force(self.force == Some(true)).with_up_to(self.up_to == Some(true));
        let transfer = transfer.with_reference(self.reference.map(|text| text.0));
        match (self.replaces, self.may_grow) {
            (None, None) => Ok(transfer),
            (replaces, may_grow) => replacing(transfer, replaces, may_grow),
        }
    }
}

impl IssueRequest {
    pub(crate) fn into_transfer(self, header: IdempotencyKey) -> Result<Transfer, Problem> {
        let issue =
            Transfer::new(id(self.to, header.merge(self.key)?), Kind::Issue, self.amount.into());
        Ok(issue
            .with_asset(asset_or_default(self.asset))
            .with_reference(self.reference.map(|text| text.0)))
    }
}

impl RedemptionRequest {
    pub(crate) fn into_transfer(self, header: IdempotencyKey) -> Result<Transfer, Problem> {
        let id = id(self.from, header.merge(self.key)?);
        let redemption = Transfer::new(id, Kind::Redemption, self.amount.into());
        Ok(redemption
            .with_asset(asset_or_default(self.asset))
            .with_reference(self.reference.map(|text| text.0)))
    }
}

fn id(wallet: Positive, key: Key) -> TransferId {
    TransferId { wallet: wallet.into(), key }
}

/// Up to 10,000 payments, each decided by itself unless it is `atomic`. A bare array is taken too.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// The payments.
    #[schema(min_items = 1, max_items = 10_000)]
    pub transfers: Vec<TransferRequest>,
    /// Makes them a group: all are accepted, in order, or all are rejected. It has at most 16, whose
    /// payers must be of one family, and is never instant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub atomic: Option<bool>,
}

/// What became of a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResults {
    /// One for each payment, in the order sent.
    pub results: Vec<BatchResult>,
}

/// What one payment of a batch would have been answered by itself. Only a problem has a `code`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly every result is an outcome")]
pub enum BatchResult {
    /// It was decided.
    Outcome(Outcome),
    /// It was not.
    Problem(Problem),
}

/// Where a transfer's money comes from and goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferKind {
    Payment,
    Issue,
    Redemption,
    /// The authorisation of a hold, which moves nothing.
    Hold,
}

/// What a transfer is, whatever becomes of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Movement {
    /// `<from>:<key>`, or `<to>:<key>` for an issue. A leg's is `<from>:<key>~<leg>`.
    #[schema(value_type = String, example = "1:order-17")]
    pub id: Text<PartId>,
    /// The client's name for it.
    #[schema(value_type = String)]
    pub key: Text<Key>,
    /// What it does.
    pub kind: TransferKind,
    /// The payer; null for an issue.
    pub from: Option<Positive>,
    /// The payee; null for a redemption, and for a payment that has `legs`.
    pub to: Option<Positive>,
    /// In the currency's smallest unit.
    pub amount: Sum,
    /// Its asset, unless that is the default. A payment or a hold is in that of its payer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// The sender's own text, if it gave any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Text<Reference>>,
    /// The hold that it captures, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub hold: Option<Box<Text<TransferId>>>,
    /// With `hold`: whether the rest stays held.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep: Option<bool>,
    /// For a hold that takes the place of another: that one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub replaces: Option<Box<Text<TransferId>>>,
    /// With `replaces`: whether it may add free money.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may_grow: Option<bool>,
    /// For a hold or a payment that a run has made: that run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run: Option<Box<RunName>>,
    /// True if it pays what its payer had. `amount` is then what it pays, unless it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub up_to: Option<bool>,
    /// With `up_to`: the `amount` that was asked for, and that a resend must repeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requested: Option<Box<Sum>>,
    /// True if it ignores its payer's floor and freeze.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub force: Option<bool>,
    /// The payment that it pays back, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub refund_of: Option<Box<Text<TransferId>>>,
    /// For one leg of a payment: its index, from 0. For a refund: that of the leg which it names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg: Option<u8>,
    /// For one leg of a payment: how many legs that has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg_count: Option<u8>,
    /// For one leg of a payment: that payment's ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub part_of: Option<Box<Text<TransferId>>>,
    #[serde(flatten)]
    pub membership: Membership,
}

/// The place of a transfer in a group. These are absent unless it was sent in one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// For a member of a group: the ID of its first member, which names the group.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub group: Option<Box<Text<TransferId>>>,
    /// With `group`: its index, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<u8>,
    /// With `group`: how many members that has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member_count: Option<u8>,
}

impl Membership {
    pub(super) fn of(transfer: &Transfer) -> Self {
        transfer.membership().map_or_else(Self::default, |it| Self {
            group: Some(Box::new(Text(it.group.clone()))),
            member: Some(it.index),
            member_count: Some(it.count),
        })
    }
}

/// For the transfer of an event, which bears its asset.
impl From<Transfer> for Movement {
    fn from(transfer: Transfer) -> Self {
        let asset = transfer.asset();
        Self::new(transfer, asset)
    }
}

impl Movement {
    pub fn new(transfer: Transfer, asset: Asset) -> Self {
        let (replaces, may_grow) =
            transfer.takeover().map(|it| (Box::new(Text(it.hold)), it.may_grow)).unzip();
        Self {
            replaces,
            may_grow,
            run: RunName::of(&transfer).map(Box::new),
            kind: match transfer.kind {
                Kind::Payment(_) | Kind::Split => TransferKind::Payment,
                Kind::Issue => TransferKind::Issue,
                Kind::Redemption => TransferKind::Redemption,
                Kind::Hold { .. } => TransferKind::Hold,
            },
            from: transfer.payer().map(Positive::from),
            to: transfer.payee().map(Positive::from),
            amount: transfer.amount.into(),
            asset: asset.named().map(Text),
            key: Text(transfer.id.key.clone()),
            id: Text(transfer.part_id()),
            reference: transfer.reference().cloned().map(Text),
            hold: transfer.captured_hold().map(|id| Box::new(Text(id))),
            up_to: transfer.up_to().map(|_| true),
            requested: transfer.up_to().map(|most| Box::new(most.into())),
            force: transfer.is_forced().then_some(true),
            keep: transfer.capture().map(|capture| capture.keep),
            refund_of: transfer.refund_of().map(|it| Box::new(Text(it.transfer.clone()))),
            leg: transfer.refund_of().map_or(transfer.leg().map(|place| place.index), |it| it.leg),
            leg_count: transfer.leg().map(|place| place.count),
            membership: Membership::of(&transfer),
            part_of: transfer.leg().map(|_| Box::new(Text(transfer.id))),
        }
    }
}

/// How far a transfer has got. All but `tentative` and `debited` are terminal, and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Tentative,
    Debited,
    Completed,
    Refunded,
    Reverted,
    Rejected,
    /// Some legs were paid, and the others have come back.
    PartlyRefunded,
}

impl From<&ledger::Status> for Status {
    fn from(status: &ledger::Status) -> Self {
        match status {
            ledger::Status::Tentative => Self::Tentative,
            ledger::Status::Debited => Self::Debited,
            ledger::Status::Completed => Self::Completed,
            ledger::Status::Refunded(_) => Self::Refunded,
            ledger::Status::PartlyRefunded(_) => Self::PartlyRefunded,
            ledger::Status::Reverted { .. } => Self::Reverted,
            ledger::Status::Rejected(_) => Self::Rejected,
        }
    }
}

/// A transfer, and how far it has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// What it is.
    #[serde(flatten)]
    pub transfer: Movement,
    /// How far it has got. For a hold, `completed` means only that it was granted.
    pub status: Status,
    /// Present if `kind` is `hold`: what has become of that hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_status: Option<HoldStatus>,
    /// The tier given.
    #[schema(value_type = TierName)]
    pub tier: Tier,
    /// The cap that moved it from instant to fast: `amount`, `total`, `count`, `age`, `depth`,
    /// `allowance`, `handover` or `group`.
    #[schema(value_type = Option<String>)]
    pub downgraded: Option<Cow<'static, str>>,
    /// Why it was rejected, refunded or reverted, such as `insufficient_funds`.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Cow<'static, str>>,
    /// The transfer whose revert undid this one, or the member of its group that was at fault.
    #[schema(value_type = Option<String>)]
    pub caused_by: Option<Text<TransferId>>,
    /// Given while it is tentative. Keep it until the status is terminal: if the leader is lost,
    /// a lookup with the ticket says `reverted`, where one without says only that it is not found.
    #[schema(value_type = Option<String>)]
    pub ticket: Option<Text<Ticket>>,
    /// While it is tentative: the term of the leader that accepted it. If its `shard` has a
    /// `term` event for a higher one, and no event for this transfer before that, it is reverted.
    pub term: Option<u64>,
    /// Present while it is tentative: the shard of that leader. A doubling changes which shard a payer is on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub shard: Option<tollgate_ledger::ShardId>,
    /// While it is tentative: the transfers whose pending value it spent.
    #[schema(value_type = Vec<String>)]
    pub depends_on: Vec<Text<TransferId>>,
    /// Present if the payment has legs, in the order sent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub legs: Vec<LegOutcome>,
}

/// How far one leg of a payment has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LegOutcome {
    /// The ID that its events have.
    #[schema(value_type = String, example = "1:order-17~0")]
    pub id: Text<PartId>,
    /// The payee.
    pub to: Positive,
    /// In the currency's smallest unit.
    pub amount: Sum,
    /// How far it has got.
    pub status: Status,
    /// Why it was rejected, refunded or reverted.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Cow<'static, str>>,
}

impl From<tollgate_client::Outcome> for Outcome {
    fn from(outcome: tollgate_client::Outcome) -> Self {
        let legs = outcome.legs().map(|(id, leg, status)| LegOutcome {
            id: Text(id),
            to: leg.to.into(),
            amount: leg.amount.into(),
            status: status.into(),
            reason: status.reason().map(|reason| reason.name().into()),
        });
        Self {
            legs: legs.collect(),
            hold_status: HoldStatus::of(&outcome),
            caused_by: outcome.cause().cloned().map(Text),
            transfer: Movement::new(outcome.transfer, outcome.asset),
            status: (&outcome.status).into(),
            tier: outcome.tier,
            downgraded: outcome.downgraded.map(|cap| cap.name().into()),
            reason: outcome.status.reason().map(|reason| reason.name().into()),
            term: outcome.ticket.as_ref().map(|ticket| ticket.seal.term),
            shard: outcome.shard,
            ticket: outcome.ticket.map(Text),
            depends_on: outcome.depends_on.into_iter().map(Text).collect(),
        }
    }
}
