//! A histogram of waits that can be added to another, and saved in a few hundred bytes.

use std::{borrow::Cow, ops::AddAssign};

use base64::{Engine, prelude::BASE64_STANDARD};
use hdrhistogram::{
    Histogram,
    serialization::{self, Serializer as _, V2Serializer},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// So many waits are counted at a time. A lane has a histogram for each shard, and few stay in the cache.
const UNCOUNTED_MAX: usize = 64;

/// Waits in microseconds. Each is rounded up, by less than 1%.
#[derive(Clone, Debug)]
pub struct Latencies {
    counted: Histogram<u64>,
    uncounted: Vec<u64>,
}

impl From<Histogram<u64>> for Latencies {
    fn from(counted: Histogram<u64>) -> Self {
        Self { counted, uncounted: Vec::new() }
    }
}

impl PartialEq for Latencies {
    fn eq(&self, other: &Self) -> bool {
        self.all() == other.all()
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Histogram::new(2).expect("two digits are allowed").into()
    }
}

impl Latencies {
    /// One that rounds up by as much as 6%, and is an eighth of the size.
    pub fn coarse() -> Self {
        Histogram::new(1).expect("one digit is allowed").into()
    }

    #[inline]
    pub fn record(&mut self, wait_us: u64) {
        self.uncounted.push(wait_us);
        if self.uncounted.len() == UNCOUNTED_MAX {
            self.count_all();
        }
    }

    fn count_all(&mut self) {
        for wait_us in self.uncounted.drain(..) {
            self.counted.record(wait_us).expect("it grows as needed");
        }
    }

    fn all(&self) -> Cow<'_, Histogram<u64>> {
        if self.uncounted.is_empty() {
            return Cow::Borrowed(&self.counted);
        }
        let mut all = self.clone();
        all.count_all();
        Cow::Owned(all.counted)
    }

    pub fn count(&self) -> u64 {
        self.counted.len() + self.uncounted.len() as u64
    }

    /// The wait that this share of all did not exceed, or zero if there were none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.all().value_at_quantile(share) as f64 / 1e3
    }
}

impl AddAssign<&Self> for Latencies {
    fn add_assign(&mut self, other: &Self) {
        self.counted.add(other.all()).expect("it grows as needed");
    }
}

impl Serialize for Latencies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&self.all(), &mut bytes).map_err(ser::Error::custom)?;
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
        Ok(histogram.into())
    }
}
