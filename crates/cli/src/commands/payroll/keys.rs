//! The keys of a payroll's transfers. A later release must give the same ones, or it would pay again.

use anyhow::{Result, ensure};
use tollgate_ledger::{Key, WalletId};
use uuid::{Builder, Uuid, Version};

const PREFIX: &str = "pay-";
/// A recovery brings back no failures. So many of them in a row may be missing from a series of keys.
pub const GAP_MAX: u32 = 1_000;

/// That of a row in the payroll with this `name`, which is the payee's `nth`, from 1.
pub fn of_row(name: &Key, payee: WalletId, nth: usize) -> Key {
    derive(name, &if nth == 1 { format!("to{payee}") } else { format!("to{payee}_{nth}") })
}

/// A transfer that fails uses up its key, so a row has another for each time that it has `failed`.
pub fn of_try(row: &Key, failed: u32) -> Key {
    if failed == 0 { row.clone() } else { derive(row, &format!("try{}", failed + 1)) }
}

/// What a key for a later try shows of the row's first.
#[derive(PartialEq, Eq, Hash)]
pub enum Origin {
    Text(String),
    DateMs(u64),
}

pub fn origin(key: &Key) -> Origin {
    match key.to_string().rsplit_once(".try") {
        Some((first, _)) => Origin::Text(first.into()),
        None => Origin::DateMs(key.date_ms()),
    }
}

/// Whether it is any try of the payee's first row in the payroll with this `name`.
pub fn is_of_row(name: &Key, payee: WalletId, key: &Key) -> bool {
    let first = of_row(name, payee, 1);
    let is_derived = origin(key) != Origin::DateMs(0) || is_undated_hash(key);
    let may_be_later =
        is_derived && [1, GAP_MAX].iter().any(|&it| origin(&of_try(&first, it)) == origin(key));
    *key == first || may_be_later && (1..=GAP_MAX).any(|failed| of_try(&first, failed) == *key)
}

fn is_undated_hash(key: &Key) -> bool {
    Uuid::parse_str(&key.to_string()).is_ok_and(|it| it.get_version() == Some(Version::Custom))
}

/// That of a payer's `nth` hold, from 1.
pub fn of_hold(name: &Key, nth: u32) -> Key {
    derive(name, &format!("hold{nth}"))
}

/// That of the hold which keeps the money of this one, once another run has parked it.
pub fn of_parked(hold: &Key) -> Key {
    derive(hold, "parked")
}

/// False if it is surely not the key of a hold under this `name`.
pub fn may_be_hold_of(name: &Key, key: &Key) -> bool {
    match key.to_string().rsplit_once(".hold") {
        Some((base, _)) => base == name.to_string(),
        None => key.date_ms() == name.date_ms(),
    }
}

/// Whether the keys that were `paid` from a `hold` seem to be derived from one name with it. Only the
/// holds of version 17 do not say so themselves.
pub fn look_named(hold: &Key, paid: &[&Key]) -> bool {
    const HOLDS_TRIED: u32 = 4;
    let text = hold.to_string();
    let prefix = text.rsplit_once(".hold").map(|(name, _)| format!("{name}.to"));
    paid.iter().all(|&key| {
        let text = key.to_string();
        let is_derived = match key.date_ms() {
            0 => is_undated_hash(key) || prefix.as_ref().is_some_and(|it| text.starts_with(it)),
            date_ms => date_ms == hold.date_ms(),
        };
        is_derived && (1..=HOLDS_TRIED).all(|nth| of_hold(key, nth) != *hold)
    })
}

/// `base.suffix`, or else its hash: with the date of `base` if that has one, as a retention demands.
fn derive(base: &Key, suffix: &str) -> Key {
    let text = format!("{base}.{suffix}");
    let hash = || *blake3::hash(text.as_bytes()).as_bytes();
    match base.date_ms() {
        0 => text
            .parse()
            .unwrap_or_else(|_| Builder::from_custom_bytes(start_of(hash())).into_uuid().into()),
        date_ms => {
            Builder::from_unix_timestamp_millis(date_ms, &start_of(hash())).into_uuid().into()
        }
    }
}

fn start_of<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    std::array::from_fn(|place| hash[place])
}

/// The key that this one was made of, on the advice of [`check_survives_spreadsheets`].
pub fn before_prefix(key: &Key) -> Option<Key> {
    let text = key.to_string();
    text.strip_prefix(PREFIX).filter(|it| check_survives_spreadsheets(it).is_err())?.parse().ok()
}

/// Fails for a key that a spreadsheet takes for a number, a date or a truth value. It would save `007` as
/// `7`, and `2027-01` as `Jan-27`, and the row would then be paid again.
pub fn check_survives_spreadsheets(key: &str) -> Result<()> {
    const WORDS: &str = "january february march april may june july august september october november december true false";
    let is_word = |part: &str| part.len() >= 3 && WORDS.split(' ').any(|it| it.starts_with(part));
    let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    let is_short_number =
        is_digits(key) && key.len() <= 11 && (key == "0" || !key.starts_with('0'));
    let lower = key.to_lowercase();
    let parts = || lower.split(['-', '.']);
    let is_date = parts().count() <= 3 && parts().all(|part| is_digits(part) || is_word(part));
    ensure!(
        is_short_number || !(is_date || key.parse::<f64>().is_ok()),
        "`key` is {key:?}, which a spreadsheet may rewrite, and the row would then be paid again; \
         change it to \"{PREFIX}{key}\", which pays nothing if the old key has paid"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_never_change() {
        let names = ["2027-01", &"k".repeat(64), "01890a5d-ac96-774b-bcce-b302099a8057"];
        let keys = names.map(|name| {
            let (name, payee) = (name.parse().unwrap(), "17".parse().unwrap());
            let (first, second) = (of_row(&name, payee, 1), of_row(&name, payee, 2));
            format!("{} {} {}", of_try(&first, 0), of_try(&second, 1), of_hold(&name, 1))
        });
        let expected = [
            "2027-01.to17 2027-01.to17_2.try2 2027-01.hold1",
            "f99b8f0d-3f3e-8602-9881-574d89953003 9ffb55d0-7f67-8b64-83d9-8c92d071e964.try2 \
             640a47a2-cbe5-8c43-8c0c-e2c8c8ee3b4e",
            "01890a5d-ac96-711e-9eed-b24eb4f5e945 01890a5d-ac96-7f48-adcf-136840598cf2 \
             01890a5d-ac96-7885-b5da-4cc4e1204ce7",
        ];
        assert_eq!(keys, expected);
    }

    #[test]
    fn a_key_that_a_spreadsheet_would_rewrite_is_refused() {
        for key in "007 123456789012 1e5 1.50 -3 2027-01 2027-01-31 Jan-27 1-march TRUE".split(' ')
        {
            assert!(check_survives_spreadsheets(key).is_err(), "{key}");
        }
        for key in
            "0 17 pay-007 jan-alice 2027-01-31-5 01890a5d-ac96-774b-bcce-b302099a8057".split(' ')
        {
            check_survives_spreadsheets(key).unwrap();
        }
    }
}
