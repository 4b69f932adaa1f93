//! A wallet's floor and ceiling: the request that changes them, and its event.

use serde::{Deserialize, Deserializer, Serialize};
use tollgate_ledger::{Amount, Bounds, WalletId};
use tollgate_wire::BoundsChange;
use utoipa::ToSchema;

use super::{EventType, Place, Positive, Sum};

/// A wallet was given other bounds. Streams have this, and histories do not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bounded {
    /// `bounded`.
    pub r#type: EventType,
    pub wallet: Positive,
    /// Its floor from now on.
    pub min: Sum,
    /// Its ceiling from now on. Null if it has none.
    pub max: Option<Sum>,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

impl Bounded {
    pub fn new(place: Place, wallet: WalletId, Bounds { min, max }: Bounds) -> Self {
        let (min, max) = (Sum(min.into()), max.map(Sum::from));
        Self { r#type: EventType::Bounded, wallet: wallet.into(), min, max, place }
    }

    /// The bounds that it tells of, or what is wrong with them.
    pub fn bounds(&self) -> Result<Bounds, &'static str> {
        Ok(change(Some(self.min), Some(self.max))?.applied_to(Bounds::default()))
    }
}

/// The change that a request's `min` and `max` ask for, unless one is out of range.
pub(crate) fn change(
    min: Option<Sum>,
    max: Option<Option<Sum>>,
) -> Result<BoundsChange, &'static str> {
    let floor = |Sum(min)| min.try_into().or(Err("`min` is from -2^63 to 2^63-1"));
    let ceiling =
        |Sum(max)| max.try_into().map(Amount).or(Err("`max` is from 0 to 2^64-1, or null"));
    Ok(BoundsChange {
        min: min.map(floor).transpose()?,
        max: max.map(|max| max.map(ceiling).transpose()).transpose()?,
    })
}

/// Tells a field that is null from one that is left out.
pub(super) fn given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Option<Sum>>, D::Error> {
    Option::deserialize(from).map(Some)
}
