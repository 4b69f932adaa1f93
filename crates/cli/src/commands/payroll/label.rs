//! The reference of a payroll's hold, which tells later runs what it was for.
//!
//! It is `payroll`, then perhaps ` DIGEST`, ` keys SAMPLE` or ` rest SAMPLE`, then ` run ` or ` was ` with
//! a nonce and its [`Rows`], and perhaps ` with PAYER`. The holds of version 17 have only the digest.

use std::{collections::HashSet, sync::LazyLock};

use tollgate_client::new_key;
use tollgate_ledger::{Key, Reference, Transfer, WalletId};

use super::Row;

/// With so many keys, of so many letters each, a label just fits a reference.
const SAMPLE_MAX: usize = 8;
const LETTERS: usize = 7;
const NONCE_LETTERS: usize = 6;
const COUNT_MAX: usize = 0xff_ffff;

/// This run's nonce.
static RUN: LazyLock<String> = LazyLock::new(|| fingerprint(&new_key())[..NONCE_LETTERS].into());

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// In a named payroll: the digest of the payer's rows that share a payee, if any do.
    pub repeats: Option<String>,
    /// With a `key` column: the fingerprints of some of the payer's keys.
    sample: Vec<String>,
    /// Whether the hold has money of several files. The sample and the count are then the longest one's.
    is_mixed: bool,
    /// Differs from run to run, so that two never both take one hold for their own.
    run: String,
    /// No run pays from a parked hold. It must take it over first.
    pub is_parked: bool,
    rows: Option<Rows>,
    /// The next payer in the file's [ring](super::ring), if it has several.
    pub next_payer: Option<WalletId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Rows {
    /// The [`digest`] of the payer's rows in the run's file, and their number.
    digest: u32,
    count: u32,
    /// That of a whole file which has every row that the money is for, or 0.
    file: u32,
}

impl Rows {
    fn parse(text: &str) -> Option<Self> {
        let number = |range| u32::from_str_radix(text.get(range)?, 16).ok();
        Some(Self { digest: number(0..8)?, count: number(8..14)?, file: number(14..22)? })
    }
}

/// Why a run may pay from a hold's money, from the weakest reason to the best. Only the last two let it
/// release any.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// All its due rows are among those of the hold.
    Part,
    /// It seems to have most of the hold's rows, as a correction has.
    Most,
    /// It is known to have all of them.
    Whole,
    Own,
}

impl Label {
    pub(super) fn named(rows: &[&Row], repeats: Option<blake3::Hash>) -> Self {
        let count = rows.len().min(COUNT_MAX) as u32;
        Self {
            repeats: repeats.map(|it| it.to_hex()[..16].into()),
            run: RUN.clone(),
            rows: Some(Rows { digest: digest(rows.iter().copied()), count, file: 0 }),
            ..Self::default()
        }
    }

    /// The sample is spread over the `rows`, and has the last, which is paid last.
    pub(super) fn keyed(rows: &[&Row], file: u32) -> Self {
        let sample = rows.iter().rev().step_by(rows.len().div_ceil(SAMPLE_MAX));
        let plain = Self::named(rows, None);
        Self {
            sample: sample.map(|row| fingerprint(&row.payment.id.key)).collect(),
            rows: plain.rows.map(|it| Rows { file, ..it }),
            ..plain
        }
    }

    /// None unless it is the authorisation of a payroll's hold.
    pub fn of(hold: &Transfer) -> Option<Self> {
        let text = hold.reference().filter(|_| hold.is_hold())?.as_str();
        let (text, next_payer) = text.split_once(" with ").unwrap_or((text, ""));
        let parked = text.split_once(" was ");
        let (text, run) = parked.or(text.split_once(" run ")).unwrap_or((text, ""));
        let (run, rows) = run.split_at_checked(NONCE_LETTERS).unwrap_or((run, ""));
        let is_digest = |it: &str| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit());
        let (repeats, sample, is_mixed) = match Vec::from_iter(text.split(' '))[..] {
            ["payroll"] => (None, "", false),
            ["payroll", digest] if is_digest(digest) => (Some(digest.into()), "", false),
            ["payroll", word @ ("keys" | "rest"), sample] => (None, sample, word == "rest"),
            _ => return None,
        };
        let sample = sample.as_bytes().chunks(LETTERS);
        Some(Self {
            repeats,
            sample: sample.map(|it| String::from_utf8_lossy(it).into()).collect(),
            is_mixed,
            run: run.into(),
            is_parked: parked.is_some(),
            rows: Rows::parse(rows),
            next_payer: next_payer.parse().ok(),
        })
    }

    pub fn reference(&self) -> Reference {
        let text = match &self.repeats {
            _ if self.is_mixed => format!("payroll rest {}", self.sample.concat()),
            _ if self.is_keyed() => format!("payroll keys {}", self.sample.concat()),
            Some(digest) => format!("payroll {digest}"),
            None => "payroll".into(),
        };
        let verb = if self.is_parked { "was" } else { "run" };
        let next_payer = self.next_payer.map(|it| format!(" with {it}")).unwrap_or_default();
        let rows = self.rows.map_or_else(String::new, |Rows { digest, count, file }| {
            format!("{digest:08x}{count:06x}{file:08x}")
        });
        format!("{text} {verb} {}{rows}{next_payer}", self.run).parse().expect("it fits")
    }

    pub fn run(&self) -> &str {
        &self.run
    }

    /// Whether this run has made the hold in order to pay from it.
    pub fn is_own(&self) -> bool {
        self.run == *RUN && !self.is_parked
    }

    pub fn is_keyed(&self) -> bool {
        !self.sample.is_empty()
    }

    /// Whether it is known to be that of a named payroll. Version 17 did not always say.
    pub fn is_named(&self) -> bool {
        !self.is_keyed() && (self.repeats.is_some() || !self.run.is_empty())
    }

    /// Whether the payer's rows have the same keys and payees in the two files. Version 17 did not say.
    pub fn has_rows_of(&self, other: &Self) -> Option<bool> {
        Some(self.rows?.digest == other.rows?.digest)
    }

    /// Whether the two files have the same keys and payees, whoever pays them.
    pub fn has_file_of(&self, other: &Self) -> bool {
        self.rows.zip(other.rows).is_some_and(|(a, b)| a.file == b.file && a.file != 0)
    }

    /// How many of these fingerprints its sample has.
    pub fn count_among(&self, prints: &HashSet<String>) -> usize {
        self.sample.iter().filter(|&it| prints.contains(it)).count()
    }

    /// False if its run surely has none of the keys with these fingerprints.
    pub fn may_have_any(&self, prints: &HashSet<String>) -> bool {
        self.is_mixed || self.count() != self.sample.len() || self.count_among(prints) > 0
    }

    fn count(&self) -> usize {
        self.rows.map_or(0, |it| it.count as usize)
    }

    /// What a file with a `key` column may do with a `hold`, given the fingerprints of `all` its payer's
    /// rows and of those that are `due`.
    pub fn claim_on(
        &self,
        hold: &Self,
        all: &HashSet<String>,
        due: &HashSet<String>,
    ) -> Option<Claim> {
        let has_same_rows = self.has_rows_of(hold) == Some(true);
        let has_most =
            2 * self.count() > hold.count() && 2 * hold.count_among(all) > hold.sample.len();
        if hold.is_own() {
            Some(Claim::Own)
        } else if hold.is_named() {
            None
        } else if self.has_file_of(hold) || has_same_rows && !hold.is_mixed {
            Some(Claim::Whole)
        } else if has_same_rows || has_most || !hold.is_keyed() {
            Some(Claim::Most)
        } else {
            (!due.is_empty() && hold.count_among(due) == due.len()).then_some(Claim::Part)
        }
    }

    /// That of a hold which takes over the `old` one, and so may have money for rows that this file lacks.
    pub fn after(&self, old: &Self, claim: Claim) -> Self {
        if !self.is_keyed() || self.has_rows_of(old) == Some(true) && !old.is_mixed {
            return self.clone();
        }
        let longest = if claim == Claim::Part || old.count() > self.count() { old } else { self };
        let file = old.rows.filter(|_| claim != Claim::Most).map_or(0, |it| it.file);
        Self {
            sample: longest.sample.clone(),
            is_mixed: true,
            rows: self.rows.map(|it| Rows { count: longest.count() as u32, file, ..it }),
            ..self.clone()
        }
    }
}

/// Of the rows' keys and payees, in any order.
pub(super) fn digest<'a>(rows: impl Iterator<Item = &'a Row>) -> u32 {
    let number = |row: &Row| {
        let hash = blake3::hash(format!("{} {}", row.payment.id.key, row.payee()).as_bytes());
        u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"))
    };
    rows.map(number).fold(0, u32::wrapping_add)
}

pub(super) fn fingerprints<'a>(rows: impl Iterator<Item = &'a Row>) -> HashSet<String> {
    rows.map(|row| fingerprint(&row.payment.id.key)).collect()
}

fn fingerprint(key: &Key) -> String {
    const ALPHABET: &[u8; 64] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_";
    let hash = blake3::hash(key.to_string().as_bytes());
    hash.as_bytes()[..LETTERS]
        .iter()
        .map(|&it| char::from(ALPHABET[usize::from(it % 64)]))
        .collect()
}

#[cfg(test)]
mod tests {
    use tollgate_client::authorization;
    use tollgate_ledger::{Amount, Kind, TransferId};

    use super::{super::State, *};

    #[test]
    fn the_longest_label_fits_a_reference_and_is_read_back() {
        for flag in [false, true] {
            let label = Label {
                repeats: None,
                sample: [(); SAMPLE_MAX].map(|()| fingerprint(&new_key())).into(),
                is_mixed: flag,
                run: RUN.clone(),
                is_parked: flag,
                rows: Some(Rows { digest: u32::MAX, count: COUNT_MAX as u32, file: 1 }),
                next_payer: WalletId::new(u64::MAX),
            };
            let hold = authorization("1:a".parse().unwrap(), Amount(1), Default::default());
            assert_eq!(Label::of(&hold.with_reference(Some(label.reference()))).unwrap(), label);
        }
    }

    #[test]
    fn the_sample_has_the_last_key_and_all_of_a_short_file() {
        let wallet = WalletId::new(1).unwrap();
        let rows = Vec::from_iter((1..=40).map(|number| Row {
            number,
            payment: Transfer::new(
                TransferId { wallet, key: new_key() },
                Kind::Payment(wallet),
                Amount(1),
            ),
            is_repeat: false,
            failed: 0,
            was_cancelled: false,
            is_payee_checked: false,
            paid_from: None,
            state: State::Due,
        }));
        for rows in (1..=rows.len()).map(|count| &rows[..count]) {
            let label = Label::keyed(&Vec::from_iter(rows), 1);
            let found = label.count_among(&fingerprints(rows.iter()));
            assert!(found == label.sample.len() && found <= SAMPLE_MAX);
            assert!(found == rows.len() || rows.len() > SAMPLE_MAX);
            assert_eq!(label.count_among(&fingerprints(rows.last().into_iter())), 1);
        }
    }
}
