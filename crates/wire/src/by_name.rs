//! Carries a value as MessagePack, with the names of its fields, inside a frame, which otherwise goes by position.
//!
//! Nearly every release adds a setting or a counter. With names, the releases on either side of an
//! upgrade still read each other's cluster files and statuses.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return value.serialize(to);
    }
    to.serialize_bytes(&rmp_serde::to_vec_named(value).map_err(ser::Error::custom)?)
}

pub fn deserialize<'de, T: de::DeserializeOwned, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    if from.is_human_readable() {
        return T::deserialize(from);
    }
    rmp_serde::from_slice(&bytes::Bytes::deserialize(from)?).map_err(de::Error::custom)
}
