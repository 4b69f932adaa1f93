//! A transfer and its names. A channel's hash, a ticket's seal and an archive's index are made of these
//! bytes, so a plain transfer keeps them for good.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::{
    Amount, Asset, Attempt, BadName, Cap, Capture, Details, Key, Kind, Leg, LegPlace, Membership,
    PartId, Reason, Reference, Tally, Transfer, TransferId, WalletId, details::Fields,
    names::Spelling,
};

stored_as! {
    Kind => StoredKind,
    Leg => StoredLeg,
    LegPlace => StoredLegPlace,
    Capture => StoredCapture,
    Membership => StoredMembership,
    TransferId => StoredId,
    PartId => StoredPartId,
    Tally => StoredTally,
    Key => StoredKey,
    Attempt => StoredAttempt,
    Reason => StoredReason,
    Cap => StoredCap,
}

/// A transfer is stored as its ID, this, and its amount. The first three variants are the plain transfers.
#[derive(Serialize, Deserialize)]
enum StoredShape<D> {
    Payment(WalletId),
    Issue,
    Redemption,
    Detailed(Kind, D),
}

/// A new kind goes at the end.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Kind")]
enum StoredKind {
    Payment(WalletId),
    Issue,
    Redemption,
    Split,
    Hold { expires_in_ms: u64 },
}

/// Details are stored as a list of those that are set, in this order. A new one goes at the end, and
/// changes the bytes of no transfer that lacks it.
#[derive(Serialize, Deserialize)]
enum StoredDetail<'a> {
    Reference(Cow<'a, Reference>),
    Legs(Cow<'a, [Leg]>),
    Leg(LegPlace),
    Capture(Cow<'a, Capture>),
    Asset(Asset),
    RefundOf(Cow<'a, PartId>),
    Membership(Cow<'a, Membership>),
    Forced,
    UpTo(Amount),
    Run(Cow<'a, crate::RunId>),
    Turns(Cow<'a, [crate::RowTurn]>),
}

type StoredDetails<'a> = SmallVec<[StoredDetail<'a>; 4]>;

impl Serialize for Transfer {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let shape = match (self.kind, self.details.is_empty()) {
            (Kind::Payment(payee), true) => StoredShape::Payment(payee),
            (Kind::Issue, true) => StoredShape::Issue,
            (Kind::Redemption, true) => StoredShape::Redemption,
            (kind, _) => StoredShape::Detailed(kind, &self.details),
        };
        (&self.id, shape, self.amount).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Transfer {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (id, shape, amount) = Deserialize::deserialize(from)?;
        Ok(match shape {
            StoredShape::Payment(payee) => Self::new(id, Kind::Payment(payee), amount),
            StoredShape::Issue => Self::new(id, Kind::Issue, amount),
            StoredShape::Redemption => Self::new(id, Kind::Redemption, amount),
            StoredShape::Detailed(kind, details) => Self { id, kind, amount, details },
        })
    }
}

impl Serialize for Details {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut list = StoredDetails::new();
        if let Some(Fields {
            reference,
            legs,
            leg,
            capture,
            asset,
            refund_of,
            membership,
            is_forced,
            up_to,
            run,
            turns,
        }) = self.fields()
        {
            list.extend(reference.as_ref().map(Cow::Borrowed).map(StoredDetail::Reference));
            list.extend((!legs.is_empty()).then(|| StoredDetail::Legs(legs.into())));
            list.extend(leg.map(StoredDetail::Leg));
            list.extend(capture.as_ref().map(Cow::Borrowed).map(StoredDetail::Capture));
            list.extend(asset.named().map(StoredDetail::Asset));
            list.extend(refund_of.as_deref().map(Cow::Borrowed).map(StoredDetail::RefundOf));
            list.extend(membership.as_deref().map(Cow::Borrowed).map(StoredDetail::Membership));
            list.extend(is_forced.then_some(StoredDetail::Forced));
            list.extend(up_to.map(StoredDetail::UpTo));
            list.extend(run.as_deref().map(Cow::Borrowed).map(StoredDetail::Run));
            list.extend((!turns.is_empty()).then(|| StoredDetail::Turns(turns[..].into())));
        }
        list.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Details {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut fields = Fields::default();
        for detail in StoredDetails::deserialize(from)? {
            match detail {
                StoredDetail::Reference(text) => fields.reference = Some(text.into_owned()),
                StoredDetail::Legs(legs) => fields.legs = legs.into_owned(),
                StoredDetail::Leg(place) => fields.leg = Some(place),
                StoredDetail::Capture(capture) => fields.capture = Some(capture.into_owned()),
                StoredDetail::Asset(asset) => fields.asset = asset,
                StoredDetail::RefundOf(id) => fields.refund_of = Some(id.into_owned().into()),
                StoredDetail::Run(run) => fields.run = Some(run.into_owned().into()),
                StoredDetail::Turns(turns) => fields.turns = turns.into(),
                StoredDetail::Forced => fields.is_forced = true,
                StoredDetail::UpTo(most) => fields.up_to = Some(most),
                StoredDetail::Membership(it) => fields.membership = Some(it.into_owned().into()),
            }
        }
        Ok(fields.into())
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        SmolStr::deserialize(from)?.try_into().map_err(D::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Leg")]
struct StoredLeg {
    to: WalletId,
    amount: Amount,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LegPlace")]
struct StoredLegPlace {
    index: u8,
    count: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Capture")]
struct StoredCapture {
    hold: Key,
    keep: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Membership")]
struct StoredMembership {
    group: TransferId,
    index: u8,
    count: u8,
    culprit: Option<TransferId>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TransferId")]
struct StoredId {
    wallet: WalletId,
    key: Key,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "PartId")]
struct StoredPartId {
    transfer: TransferId,
    leg: Option<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Tally")]
struct StoredTally {
    number: u64,
    refundable: Amount,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Key")]
struct StoredKey(#[serde(with = "StoredSpelling")] Spelling);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Spelling")]
enum StoredSpelling {
    Uuid([u8; 16]),
    Text(#[serde(with = "text")] SmolStr),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Attempt")]
struct StoredAttempt {
    term: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Reason")]
enum StoredReason {
    InsufficientFunds,
    UnknownPayer,
    PayerClosed,
    UnknownPayee,
    PayeeClosed,
    SupplyLimit,
    LeaderLost,
    FundsWithdrawn,
    Superseded,
    Cancelled,
    HoldNotActive,
    ExceedsHold,
    HoldLimit,
    PayerFrozen,
    AssetMismatch,
    AssetLimit,
    UnknownPayment,
    LegRequired,
    NotRefundable,
    ExceedsPayment,
    PaymentExpired,
    GroupFailed,
    PayeeLimit,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Cap")]
enum StoredCap {
    Amount,
    Total,
    Count,
    Age,
    Depth,
    Allowance,
    Handover,
    Group,
}

/// Decodes only texts that [`Key::from_str`] would have kept as text.
mod text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use super::{BadName, Key, SmolStr, Spelling};

    pub fn serialize<S: Serializer>(text: &SmolStr, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(text)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SmolStr, D::Error> {
        match SmolStr::deserialize(from)?.parse() {
            Ok(Key(Spelling::Text(text))) => Ok(text),
            _ => Err(D::Error::custom(BadName::Key)),
        }
    }
}
