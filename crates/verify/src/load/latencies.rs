//! A histogram of waits that can be added to another, and saved in a few hundred bytes.

use std::ops::AddAssign;

use base64::{Engine, prelude::BASE64_STANDARD};
use hdrhistogram::{
    Histogram,
    serialization::{self, Serializer as _, V2Serializer},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// Waits in microseconds. Each is rounded up, by less than 1%.
#[derive(Clone, Debug, PartialEq)]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Latencies {
    /// One that rounds up by as much as 6%, and is an eighth of the size.
    pub fn coarse() -> Self {
        Self(Histogram::new(1).expect("one digit is allowed"))
    }

    pub fn record(&mut self, wait_us: u64) {
        self.0.record(wait_us).expect("it grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The wait that this share of all did not exceed, or zero if there were none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.0.value_at_quantile(share) as f64 / 1e3
    }
}

impl AddAssign<&Self> for Latencies {
    fn add_assign(&mut self, other: &Self) {
        self.0.add(&other.0).expect("it grows as needed");
    }
}

impl Serialize for Latencies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&self.0, &mut bytes).map_err(ser::Error::custom)?;
        to.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de> Deserialize<'de> for Latencies {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes =
            BASE64_STANDARD.decode(String::deserialize(from)?).map_err(de::Error::custom)?;
        let decoded = serialization::Deserializer::new().deserialize(&mut &bytes[..]);
        let mut histogram: Histogram<u64> = decoded.map_err(de::Error::custom)?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
