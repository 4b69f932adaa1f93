//! Reads a batch in one pass, if every row has the form of a payment.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, SeqAccess, Visitor},
};
use tollgate_wire::BATCH_MAX;

use crate::{
    api::{Object, Problem},
    idempotency::IdempotencyKey,
    submission::Submission,
};

type Rows = Vec<Result<Submission, Problem>>;

/// Gives nothing if the batch or any row is malformed. Reading each row by itself then says which.
pub fn read_in_one_pass(json: &[u8]) -> Option<Rows> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wrapped {
        transfers: List,
    }
    let json = str::from_utf8(json).ok()?;
    let List(rows) = match json.trim_ascii_start().as_bytes() {
        [b'[', ..] => serde_json::from_str(json).ok()?,
        _ => serde_json::from_str::<Wrapped>(json).ok()?.transfers,
    };
    (!rows.is_empty()).then_some(rows)
}

struct List(Rows);

impl<'de> Deserialize<'de> for List {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(List(Vec::new()))
    }
}

impl<'de> Visitor<'de> for List {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(Object(request)) = items.next_element()? {
            if self.0.len() == BATCH_MAX {
                return Err(A::Error::custom("too many"));
            }
            self.0.push(Submission::of_payment(request, IdempotencyKey::default()));
        }
        Ok(self)
    }
}
