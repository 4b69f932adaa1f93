//! The reference of a payroll's hold, which tells later runs what it was for.
//!
//! It is `payroll`, then perhaps ` DIGEST` or ` keys SAMPLE`, and then ` run NONCE`. The holds of
//! version 17 have no sample and no nonce.

use std::collections::HashSet;

use tollgate_client::new_key;
use tollgate_ledger::{Key, Reference, Transfer};

/// With so many keys, of so many hexadecimal digits each, a label just fits a reference.
const SAMPLE_MAX: usize = 8;
const DIGITS: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// In a named payroll: the digest of the payer's rows that share a payee, if any do.
    pub repeats: Option<String>,
    /// With a `key` column: the fingerprints of some of the payer's keys.
    sample: Option<String>,
    /// Differs from run to run, so that two never both take one hold for their own.
    run: String,
}

impl Label {
    pub fn named(repeats: Option<blake3::Hash>) -> Self {
        let repeats = repeats.map(|it| it.to_hex()[..16].into());
        Self { repeats, sample: None, run: fingerprint(&new_key()) }
    }

    /// The sample is spread over the `keys`, and has the last, whose row is paid last.
    pub fn keyed(keys: &[&Key]) -> Self {
        let sample = keys.iter().rev().step_by(keys.len().div_ceil(SAMPLE_MAX));
        Self { sample: Some(sample.map(|key| fingerprint(key)).collect()), ..Self::named(None) }
    }

    /// None unless it is the authorisation of a payroll's hold.
    pub fn of(hold: &Transfer) -> Option<Self> {
        let text = hold.reference().filter(|_| hold.is_hold())?.as_str();
        let (text, run) = text.split_once(" run ").unwrap_or((text, ""));
        let is_digest = |it: &str| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit());
        let (repeats, sample) = match Vec::from_iter(text.split(' '))[..] {
            ["payroll"] => (None, None),
            ["payroll", digest] if is_digest(digest) => (Some(digest.into()), None),
            ["payroll", "keys", sample] => (None, Some(sample.into())),
            _ => return None,
        };
        Some(Self { repeats, sample, run: run.into() })
    }

    pub fn reference(&self) -> Reference {
        let text = match (&self.sample, &self.repeats) {
            (Some(sample), _) => format!("payroll keys {sample}"),
            (None, Some(digest)) => format!("payroll {digest}"),
            (None, None) => "payroll".into(),
        };
        format!("{text} run {}", self.run).parse().expect("it fits")
    }

    pub fn is_keyed(&self) -> bool {
        self.sample.is_some()
    }

    /// Whether it is known to be that of a named payroll. Version 17 did not always say.
    pub fn is_named(&self) -> bool {
        !self.is_keyed() && (self.repeats.is_some() || !self.run.is_empty())
    }

    /// How many of these keys its sample has.
    pub fn count_among<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> usize {
        let Some(sample) = &self.sample else { return 0 };
        let sample = HashSet::<_>::from_iter(sample.as_bytes().chunks(DIGITS));
        keys.filter(|key| sample.contains(fingerprint(key).as_bytes())).count()
    }

    /// Whether a file with these keys seems to be an extract of its file, rather than a correction.
    pub fn is_wider_than<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> bool {
        self.sample.as_ref().is_some_and(|it| 2 * self.count_among(keys) <= it.len() / DIGITS)
    }

    pub fn take_sample_of(&mut self, other: Self) {
        if self.is_keyed() && other.is_keyed() {
            self.sample = other.sample;
        }
    }
}

fn fingerprint(key: &Key) -> String {
    blake3::hash(key.to_string().as_bytes()).to_hex()[..DIGITS].into()
}
