//! IDs and transfers spelt as users spell them, since people read histories.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tollgate_ledger::{
    Amount, Asset, Capture, Kind, Leg, LegPlace, Transfer, TransferId, WalletId,
};

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Id(#[serde(with = "id")] TransferId);

pub mod id {
    use super::*;

    pub fn serialize<S: Serializer>(id: &TransferId, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<TransferId, D::Error> {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

pub mod ids {
    use super::*;

    pub fn serialize<S: Serializer>(ids: &[TransferId], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(ids.iter().cloned().map(Id))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<TransferId>, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().map(|Id(id)| id).collect())
    }
}

pub mod optional_id {
    use super::*;

    type Value = Option<Box<TransferId>>;

    pub fn serialize<S: Serializer>(id: &Value, to: S) -> Result<S::Ok, S::Error> {
        id.as_deref().cloned().map(Id).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Value, D::Error> {
        Ok(Option::deserialize(from)?.map(|Id(id)| Box::new(id)))
    }
}

/// An issue goes `to` the wallet in its own ID, and a redemption goes nowhere.
pub mod transfer {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Spelt {
        id: Id,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        issue: bool,
        to: Option<WalletId>,
        amount: Amount,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reference: Option<String>,
        /// Each payee, and its amount.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        legs: Vec<(WalletId, Amount)>,
        /// The index of one leg, and how many there are.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        leg: Option<(u8, u8)>,
        /// For a hold: how long it lasts.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expires_in_ms: Option<u64>,
        /// The key of the hold that it captures, and whether the rest is kept.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        captures: Option<(String, bool)>,
        /// The key of the hold that it takes over, and whether it may grow.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        takes_over: Option<(String, bool)>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        asset: Option<Asset>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        refund_of: Option<String>,
    }

    pub fn serialize<S: Serializer>(transfer: &Transfer, to: S) -> Result<S::Ok, S::Error> {
        let (id, issue) = (Id(transfer.id.clone()), transfer.kind == Kind::Issue);
        Spelt {
            id,
            issue,
            to: transfer.payee(),
            amount: transfer.amount,
            reference: transfer.reference().map(ToString::to_string),
            legs: transfer.legs().iter().map(|leg| (leg.to, leg.amount)).collect(),
            leg: transfer.leg().map(|place| (place.index, place.count)),
            expires_in_ms: if let Kind::Hold { expires_in_ms } = transfer.kind {
                Some(expires_in_ms)
            } else {
                None
            },
            captures: transfer.capture().map(|it| (it.hold.to_string(), it.keep)),
            takes_over: transfer.takeover().map(|it| (it.hold.key.to_string(), it.may_grow)),
            asset: transfer.asset().named(),
            refund_of: transfer.refund_of().map(ToString::to_string),
        }
        .serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Transfer, D::Error> {
        let Spelt {
            id: Id(id),
            issue,
            to,
            amount,
            reference,
            legs,
            leg,
            expires_in_ms,
            captures,
            takes_over,
            asset,
            refund_of,
        } = Spelt::deserialize(from)?;
        let kind = if issue { Kind::Issue } else { to.map_or(Kind::Redemption, Kind::Payment) };
        let transfer = if let Some(expires_in_ms) = expires_in_ms {
            let hold = Transfer::new(id, Kind::Hold { expires_in_ms }, amount);
            match takes_over {
                Some((key, grows)) => {
                    hold.taking_over(key.parse().map_err(D::Error::custom)?, grows)
                }
                None => hold,
            }
        } else if legs.is_empty() {
            Transfer::new(id, kind, amount)
        } else {
            Transfer::split(id, legs.into_iter().map(|(to, amount)| Leg { to, amount }).collect())
        };
        let reference = reference.map(|text| text.parse()).transpose();
        let capture = captures.map(|(key, keep)| key.parse().map(|hold| Capture { hold, keep }));
        Ok(transfer
            .with_reference(reference.map_err(D::Error::custom)?)
            .with_capture(capture.transpose().map_err(D::Error::custom)?)
            .with_asset(asset.unwrap_or_default())
            .with_refund_of(refund_of.map(|id| id.parse()).transpose().map_err(D::Error::custom)?)
            .with_leg(leg.map(|(index, count)| LegPlace { index, count })))
    }
}
