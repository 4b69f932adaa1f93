//! Numbers that lose no digit, and names that are written as text.
//!
//! JavaScript rounds integers above 2^53. So a number is written as a JSON number while that is
//! safe and as a decimal string beyond, and either form is read.

use std::{fmt, marker::PhantomData, num::NonZeroU64, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tollgate_ledger::{Amount, Asset, Signed, Tier, WalletId};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type},
};

const JAVASCRIPT_MAX: u128 = (1 << 53) - 1;

/// A wallet's number, or the amount of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Positive(pub NonZeroU64);

/// A balance or a total. It may be zero or negative, and a total may pass 64 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sum(pub i128);

impl From<WalletId> for Positive {
    fn from(wallet: WalletId) -> Self {
        Self(NonZeroU64::new(wallet.get()).expect("no wallet is zero"))
    }
}

impl From<Positive> for WalletId {
    fn from(number: Positive) -> Self {
        Self::new(number.0.get()).expect("it is not zero")
    }
}

impl From<Positive> for Amount {
    fn from(number: Positive) -> Self {
        Self(number.0.get())
    }
}

impl From<Amount> for Sum {
    fn from(amount: Amount) -> Self {
        Self(amount.0.into())
    }
}

impl From<Signed> for Sum {
    fn from(Signed(balance): Signed) -> Self {
        Self(balance)
    }
}

impl From<i128> for Sum {
    fn from(total: i128) -> Self {
        Self(total)
    }
}

impl From<u128> for Sum {
    fn from(total: u128) -> Self {
        Self(total.try_into().expect("totals are sums of 64-bit amounts"))
    }
}

impl Serialize for Sum {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.0.unsigned_abs() <= JAVASCRIPT_MAX {
            to.serialize_i64(self.0 as i64)
        } else {
            to.collect_str(&self.0)
        }
    }
}

impl Serialize for Positive {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Sum(self.0.get().into()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Sum {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Whole("a whole number")).map(Self)
    }
}

impl<'de> Deserialize<'de> for Positive {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "a whole number from 1 to 18446744073709551615";
        let number = from.deserialize_any(Whole(EXPECTED))?;
        let positive = u64::try_from(number).ok().and_then(NonZeroU64::new).map(Self);
        positive.ok_or_else(|| de::Error::custom(format_args!("{number} is not {EXPECTED}")))
    }
}

/// Reads an integer, or the one string that spells it. A float is refused even if it looks whole,
/// since it may have been rounded on its way.
struct Whole(&'static str);

impl de::Visitor<'_> for Whole {
    type Value = i128;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }

    fn visit_u64<E>(self, number: u64) -> Result<i128, E> {
        Ok(number.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<i128, E> {
        Ok(number.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<i128, E> {
        let number = text.parse().ok().filter(|number: &i128| number.to_string() == text);
        number.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

impl ToSchema for Positive {}

impl PartialSchema for Positive {
    fn schema() -> RefOr<Schema> {
        let number = ObjectBuilder::new().schema_type(Type::Integer);
        let text = ObjectBuilder::new().schema_type(Type::String);
        let either = OneOfBuilder::new()
            .item(number.minimum(Some(1)).maximum(Some(u64::MAX)))
            .item(text.pattern(Some("^[1-9][0-9]{0,19}$")))
            .description(Some("From 1 to 2^64-1. Above 2^53-1, answers give a decimal string."));
        Schema::from(either.examples([7]).build()).into()
    }
}

impl ToSchema for Sum {}

impl PartialSchema for Sum {
    fn schema() -> RefOr<Schema> {
        let either = OneOfBuilder::new()
            .item(ObjectBuilder::new().schema_type(Type::Integer))
            .item(ObjectBuilder::new().schema_type(Type::String).pattern(Some("^-?[0-9]+$")))
            .description(Some("A whole number. Above 2^53-1, it is a decimal string."));
        Schema::from(either.build()).into()
    }
}

/// A key, an ID or a ticket, as the string that users see.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Text<T>(pub T);

impl<T: fmt::Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&self.0)
    }
}

impl<'de, T: FromStr<Err: fmt::Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_str(Parser(PhantomData)).map(Self)
    }
}

/// The asset that a request means by its field `asset`.
pub(crate) fn asset_or_default(field: Option<Text<Asset>>) -> Asset {
    field.map_or(Asset::DEFAULT, |text| text.0)
}

/// Parses a string where it lies.
struct Parser<T>(PhantomData<T>);

impl<T: FromStr<Err: fmt::Display>> de::Visitor<'_> for Parser<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

/// A struct that must be written as a JSON object. Serde alone would also fill it from an array, by position.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

struct Fields<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Fields<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
        T::deserialize(de::value::MapAccessDeserializer::new(fields))
    }
}

/// Stands for [`Tier`] in the OpenAPI document.
pub(crate) struct TierName;

impl ToSchema for TierName {}

impl PartialSchema for TierName {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::String)
            .enum_values(Some(Tier::ALL.map(Tier::name)))
            .description(Some("How much certainty to wait for."))
            .into()
    }
}

/// Stands for a [`TransferId`](tollgate_ledger::TransferId) that a request names.
pub(crate) struct TransferIdText;

impl ToSchema for TransferIdText {}

impl PartialSchema for TransferIdText {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::String)
            .pattern(Some("^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}(~([0-9]|1[0-5]))?$"))
            .description(Some("A transfer's `id`. That of a leg stands for its whole payment."))
            .examples(["1:order-17"])
            .into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn numbers_become_strings_where_javascript_would_round() {
        let written = |number: i128| serde_json::to_string(&Sum(number)).unwrap();
        assert_eq!(written((1 << 53) - 1), "9007199254740991");
        assert_eq!(written(1 << 53), r#""9007199254740992""#);
        assert_eq!(written(-(1 << 53)), r#""-9007199254740992""#);
    }

    #[test]
    fn only_positive_64_bit_integers_are_read() {
        let read = |json: &str| serde_json::from_str::<Positive>(json).ok().map(|n| n.0.get());
        assert_eq!(read("18446744073709551615"), Some(u64::MAX));
        assert_eq!(read(r#""18446744073709551615""#), Some(u64::MAX));
        for number in ["0", "-1", "1.5", "1.0", "1e3", "18446744073709551616", "+1", "01", " "] {
            assert_eq!(read(number), None, "{number}");
            assert_eq!(read(&format!("\"{number}\"")), None, "\"{number}\"");
        }
    }

    proptest! {
        #[test]
        fn every_sum_comes_back_as_it_was(bits: i128, shift in 0..128) {
            let sum = Sum(bits >> shift);
            prop_assert_eq!(serde_json::from_str::<Sum>(&serde_json::to_string(&sum)?)?, sum);
        }
    }
}
