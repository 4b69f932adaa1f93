//! Holds: what is asked, and what has become of it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    self as ledger, Amount, Asset, HoldEnd, HoldState, Key, Kind, PartId, Reference, Transfer,
    TransferId,
};
use utoipa::ToSchema;

use super::{Code, IdempotencyKey, Membership, Positive, Problem, Sum, Text, TransferIdText};

/// Money to set aside in a wallet, for payments that name the hold.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"key": "cart-17", "from": 1, "amount": 25, "expires_in_ms": 900_000}))]
pub struct HoldRequest {
    /// Names it within the wallet, among its transfers too. **Required**, unless the
    /// `Idempotency-Key` header carries it.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub key: Option<Text<Key>>,
    /// The wallet whose money is held.
    pub from: Positive,
    /// In the currency's smallest unit.
    pub amount: Positive,
    /// How long it lasts from when it is granted: 7 days unless given, and at most 365. A resend must
    /// repeat it.
    #[schema(minimum = 1, maximum = 31_536_000_000_u64)]
    pub expires_in_ms: Option<u64>,
    /// The ID of an active hold in the same wallet, which is voided as this one is granted. So `amount`
    /// raises or lowers it, and its money is never free in between. If this is rejected, it stays.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}$")]
    pub replaces: Option<Box<Text<TransferId>>>,
    /// With false, it is rejected if the hold that it `replaces` has less than `amount` left. Even a
    /// frozen wallet may then make it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may_grow: Option<bool>,
    /// Up to 128 bytes of your own text. A resend must repeat it.
    #[schema(value_type = Option<String>, max_length = 128)]
    pub reference: Option<Text<Reference>>,
    /// Up to 8 IDs of transfers whose money it may need, as for a payment.
    #[schema(value_type = Option<Vec<TransferIdText>>, max_items = 8)]
    pub after: Option<Vec<Text<PartId>>>,
    /// With false, a payer who lacks the money is rejected at once, even while another shard is down.
    /// Only the transfers in `after` are awaited, and no other money that is on its way.
    pub wait_for_funds: Option<bool>,
}

impl HoldRequest {
    pub(crate) fn into_transfer(self, header: IdempotencyKey) -> Result<Transfer, Problem> {
        let id = TransferId { wallet: self.from.into(), key: header.merge(self.key)? };
        let expires_in_ms = self.expires_in_ms.unwrap_or(ledger::Hold::LIFETIME_MS_DEFAULT);
        let authorization = Transfer::new(id, Kind::Hold { expires_in_ms }, self.amount.into());
        let authorization = authorization.with_reference(self.reference.map(|text| text.0));
        replacing(authorization, self.replaces, self.may_grow)
    }
}

/// Adds a request's `replaces` and `may_grow` to its transfer.
pub(super) fn replacing(
    transfer: Transfer,
    replaces: Option<Box<Text<TransferId>>>,
    may_grow: Option<bool>,
) -> Result<Transfer, Problem> {
    let replacing = match (replaces, may_grow) {
        (None, Some(false)) => Err("`may_grow` needs `replaces`"),
        (old, _) => transfer.replacing(old.map(|it| it.0), may_grow.unwrap_or(true)),
    };
    replacing.map_err(|flaw| Problem::new(Code::InvalidInput, flaw).without_effect())
}

/// How a hold stands. All but `active` are terminal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldStatus {
    Active,
    Captured,
    Voided,
    Expired,
    Rejected,
}

impl HoldStatus {
    /// None unless the outcome is that of a hold's authorisation.
    pub(super) fn of(outcome: &tollgate_client::Outcome) -> Option<Self> {
        outcome.transfer.is_hold().then(|| Self::of_state(outcome.hold.as_deref()))
    }

    fn of_state(hold: Option<&HoldState>) -> Self {
        match hold.map(|it| it.end) {
            None => Self::Rejected,
            Some(None) => Self::Active,
            Some(Some(HoldEnd::Captured)) => Self::Captured,
            Some(Some(HoldEnd::Voided)) => Self::Voided,
            Some(Some(HoldEnd::Expired)) => Self::Expired,
        }
    }
}

/// A hold, now. Unless it was rejected, `captured`, `released` and `remaining` add up to `amount`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    /// `<from>:<key>`. A payment captures the hold by naming this as its `hold`.
    #[schema(value_type = String, example = "1:cart-17")]
    pub id: Text<TransferId>,
    /// The client's name for it.
    #[schema(value_type = String)]
    pub key: Text<Key>,
    /// The wallet whose money is held.
    pub from: Positive,
    /// What was authorised.
    pub amount: Sum,
    /// The wallet's asset, unless that is the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// The sender's own text, if it gave any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Text<Reference>>,
    /// The hold whose place it has taken, or was to take.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub replaces: Option<Text<TransferId>>,
    pub status: HoldStatus,
    /// Why it was rejected, such as `insufficient_funds`.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Cow<'static, str>>,
    /// The member of its group that was at fault, if that is why it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub caused_by: Option<Text<TransferId>>,
    #[serde(flatten)]
    pub membership: Membership,
    /// What can still be captured.
    pub remaining: Sum,
    /// What committed captures have taken.
    pub captured: Sum,
    /// What its end has freed for the wallet to spend.
    pub released: Sum,
    /// When it expires, or was to, in Unix time. Null if it was rejected.
    pub expires_at_ms: Option<u64>,
}

impl From<tollgate_client::Outcome> for Hold {
    fn from(
        tollgate_client::Outcome { transfer, asset, status, hold, .. }: tollgate_client::Outcome,
    ) -> Self {
        let hold = hold.as_deref();
        let sum = |of: &dyn Fn(&HoldState) -> Amount| hold.map_or(Amount::ZERO, of).into();
        Self {
            key: Text(transfer.id.key.clone()),
            from: transfer.id.wallet.into(),
            amount: transfer.amount.into(),
            asset: asset.named().map(Text),
            reference: transfer.reference().cloned().map(Text),
            replaces: transfer.takeover().map(|it| Text(it.hold)),
            status: HoldStatus::of_state(hold),
            reason: status.reason().map(|reason| reason.name().into()),
            caused_by: transfer.culprit().cloned().map(Text),
            membership: Membership::of(&transfer),
            remaining: sum(&|it| it.remaining),
            captured: sum(&|it| transfer.amount.beyond(it.remaining).beyond(it.released)),
            released: sum(&|it| it.released),
            expires_at_ms: hold.map(|it| it.expires_at_ms),
            id: Text(transfer.id),
        }
    }
}

/// One page of a wallet's active holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Holds {
    /// The first to expire comes first.
    pub holds: Vec<Hold>,
    /// The `cursor` for the next page. Null on the last.
    pub next: Option<String>,
}
