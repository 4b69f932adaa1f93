//! The reference of a payroll's hold, which tells later runs what it was for.
//!
//! It is `payroll`, then perhaps ` DIGEST` or ` keys SAMPLE`, then ` run ` with a nonce and its [`Rows`],
//! and perhaps ` with PAYER`. The holds of version 17 have only the digest.

use std::{collections::HashSet, sync::LazyLock};

use tollgate_client::new_key;
use tollgate_ledger::{Key, Reference, Transfer, WalletId};

/// With so many keys, of so many hexadecimal digits each, a label just fits a reference.
const SAMPLE_MAX: usize = 8;
/// The same if it names a payer.
const SHORT_SAMPLE_MAX: usize = 6;
const DIGITS: usize = 11;
/// The digits of the nonce, and of each field of [`Rows`].
const FIELD_DIGITS: usize = 6;

/// This run's nonce.
static RUN: LazyLock<String> = LazyLock::new(|| fingerprint(&new_key())[..FIELD_DIGITS].into());

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// In a named payroll: the digest of the payer's rows that share a payee, if any do.
    pub repeats: Option<String>,
    /// With a `key` column: the fingerprints of some of the payer's keys.
    sample: Option<String>,
    /// Differs from run to run, so that two never both take one hold for their own.
    run: String,
    rows: Option<Rows>,
    /// The next payer in the file's [ring](super::ring), if it has several.
    next_payer: Option<WalletId>,
}

/// The payer's rows in the run's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Rows {
    /// Of their keys, in any order.
    digest: u32,
    count: u32,
}

impl Rows {
    fn of<'a>(keys: impl ExactSizeIterator<Item = &'a Key>) -> Self {
        const MAX: u32 = (1 << (4 * FIELD_DIGITS)) - 1;
        let count = keys.len().min(MAX as usize) as u32;
        let number =
            |key| u32::from_le_bytes(*hash(key).as_bytes().first_chunk().expect("it has 32"));
        Self { count, digest: keys.map(number).fold(0, u32::wrapping_add) & MAX }
    }

    fn parse(text: &str) -> Option<Self> {
        let (digest, count) = text.split_at_checked(FIELD_DIGITS)?;
        let number = |text| u32::from_str_radix(text, 16).ok();
        Some(Self { digest: number(digest)?, count: number(count)? })
    }
}

impl Label {
    pub fn named<'a>(
        keys: impl ExactSizeIterator<Item = &'a Key>,
        repeats: Option<blake3::Hash>,
    ) -> Self {
        let repeats = repeats.map(|it| it.to_hex()[..16].into());
        Self {
            repeats,
            sample: None,
            run: RUN.clone(),
            rows: Some(Rows::of(keys)),
            next_payer: None,
        }
    }

    /// The sample is spread over the `keys`, and has the last, whose row is paid last.
    pub fn keyed(keys: &[&Key]) -> Self {
        let sample = keys.iter().rev().step_by(keys.len().div_ceil(SAMPLE_MAX));
        Self {
            sample: Some(sample.map(|key| fingerprint(key)).collect()),
            ..Self::named(keys.iter().copied(), None)
        }
    }

    /// None unless it is the authorisation of a payroll's hold.
    pub fn of(hold: &Transfer) -> Option<Self> {
        let text = hold.reference().filter(|_| hold.is_hold())?.as_str();
        let (text, next_payer) = text.split_once(" with ").unwrap_or((text, ""));
        let (text, run) = text.split_once(" run ").unwrap_or((text, ""));
        let (run, rows) = run.split_at_checked(FIELD_DIGITS).unwrap_or((run, ""));
        let is_digest = |it: &str| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit());
        let (repeats, sample) = match Vec::from_iter(text.split(' '))[..] {
            ["payroll"] => (None, None),
            ["payroll", digest] if is_digest(digest) => (Some(digest.into()), None),
            ["payroll", "keys", sample] => (None, Some(sample.into())),
            _ => return None,
        };
        Some(Self {
            repeats,
            sample,
            run: run.into(),
            rows: Rows::parse(rows),
            next_payer: next_payer.parse().ok(),
        })
    }

    pub fn reference(&self) -> Reference {
        let text = match (&self.sample, &self.repeats) {
            (Some(sample), _) => format!("payroll keys {sample}"),
            (None, Some(digest)) => format!("payroll {digest}"),
            (None, None) => "payroll".into(),
        };
        let next_payer = self.next_payer.map(|it| format!(" with {it}")).unwrap_or_default();
        let rows = self.rows.map_or_else(String::new, |Rows { digest, count }| {
            format!("{digest:0FIELD_DIGITS$x}{count:0FIELD_DIGITS$x}")
        });
        format!("{text} run {}{rows}{next_payer}", self.run).parse().expect("it fits")
    }

    /// Those of the `labels` whose sample has any of these `keys`.
    pub fn sampled_from<'a, 'k>(
        labels: &'a [Self],
        keys: impl Iterator<Item = &'k Key>,
    ) -> Vec<&'a Self> {
        let prints = HashSet::<_>::from_iter(
            keys.take_while(|_| !labels.is_empty()).map(|it| fingerprint(it).into_bytes()),
        );
        let has_any =
            |sample: &String| sample.as_bytes().chunks(DIGITS).any(|it| prints.contains(it));
        labels.iter().filter(|it| it.sample.as_ref().is_some_and(has_any)).collect()
    }

    pub fn run(&self) -> &str {
        &self.run
    }

    /// Whether the payer's rows are known to have other keys in the two files.
    pub fn has_other_rows_than(&self, other: &Self) -> bool {
        self.rows.zip(other.rows).is_some_and(|(ours, theirs)| ours.digest != theirs.digest)
    }

    pub fn next_payer(&self) -> Option<WalletId> {
        self.next_payer
    }

    pub fn lead_to(&mut self, payer: WalletId) {
        self.next_payer = Some(payer);
        self.make_room();
    }

    /// Thins the sample evenly, and keeps both its ends.
    fn make_room(&mut self) {
        let Some(sample) = self.sample.as_mut().filter(|_| self.next_payer.is_some()) else {
            return;
        };
        if sample.len() > SHORT_SAMPLE_MAX * DIGITS {
            let last = sample.len() / DIGITS - 1;
            let starts =
                (0..SHORT_SAMPLE_MAX).map(|nth| nth * last / (SHORT_SAMPLE_MAX - 1) * DIGITS);
            *sample = starts.filter_map(|start| sample.get(start..start + DIGITS)).collect();
        }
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
    pub fn is_wider_than<'a>(&self, keys: impl ExactSizeIterator<Item = &'a Key>) -> bool {
        let is_longer = self.rows.is_some_and(|it| 2 * keys.len() <= it.count as usize);
        self.sample
            .as_ref()
            .is_some_and(|it| is_longer || 2 * self.count_among(keys) <= it.len() / DIGITS)
    }

    /// Whether rows that the payer's `keys` lack seem to have gone to another payer of the `file`, which
    /// is given as fingerprints.
    pub fn has_lost_rows_to(&self, keys: &[&Key], file: &HashSet<String>) -> bool {
        let (Some(sample), Some(rows)) = (&self.sample, self.rows) else { return false };
        let is_in_file = |print| str::from_utf8(print).is_ok_and(|it| file.contains(it));
        let in_file = sample.as_bytes().chunks(DIGITS).filter(|&it| is_in_file(it)).count();
        in_file > self.count_among(keys.iter().copied())
            && 2 * in_file > sample.len() / DIGITS
            && 2 * file.len() > rows.count as usize
    }

    pub fn take_sample_of(&mut self, other: Self) {
        if self.is_keyed() && other.is_keyed() {
            self.sample = other.sample;
            if let (Some(ours), Some(theirs)) = (&mut self.rows, other.rows) {
                ours.count = theirs.count;
            }
            self.make_room();
        }
    }
}

pub fn fingerprint(key: &Key) -> String {
    hash(key).to_hex()[..DIGITS].into()
}

fn hash(key: &Key) -> blake3::Hash {
    blake3::hash(key.to_string().as_bytes())
}

#[cfg(test)]
mod tests {
    use tollgate_client::authorization;
    use tollgate_ledger::Amount;

    use super::*;

    #[test]
    fn the_longest_label_fits_a_reference_and_is_read_back() {
        let keys = [(); SAMPLE_MAX].map(|()| new_key());
        let mut label = Label::keyed(&keys.each_ref());
        label.lead_to(WalletId::new(u64::MAX).unwrap());
        label.take_sample_of(Label::keyed(&keys.each_ref()));
        let hold = authorization("1:a".parse().unwrap(), Amount(1), Default::default());
        assert_eq!(Label::of(&hold.with_reference(Some(label.reference()))).unwrap(), label);
        assert_eq!(label.count_among(keys.iter()), SHORT_SAMPLE_MAX);
        assert_eq!(label.count_among(keys.last().into_iter()), 1);
    }
}
