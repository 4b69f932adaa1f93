//! The keys of a run's transfers. They never change, so a payroll that was paid before the ledger recorded
//! runs is recognised by them.
//!
//! They are derived from a *stem*. That is the run's name, unless a run of another owner has that in the payer's wallet.

use std::collections::HashSet;

use tollgate_ledger::{Key, RunId, TransferId, WalletId};

/// The stem that a run of this `owner` tries if another run has taken `stem`.
pub fn next_stem(stem: &Key, owner: Option<WalletId>) -> Key {
    stem.derive(&format!("of{}", owner.map_or(0, WalletId::get)))
}

/// The first key of the payee's `nth` row, from 1.
pub fn of_row(stem: &Key, payee: WalletId, nth: usize) -> Key {
    stem.derive(&if nth == 1 { format!("to{payee}") } else { format!("to{payee}_{nth}") })
}

/// The key of a payer's `nth` hold, from 1.
pub fn of_hold(stem: &Key, nth: u32) -> Key {
    stem.derive(&format!("hold{nth}"))
}

/// The key of the `nth` place, from 1, in the [list](super::claims) of the later runs with this name.
pub fn of_namesake(name: &Key, nth: usize) -> Key {
    name.derive(&format!("namesake{nth}"))
}

/// The run that a hold's key suggests, unless that is a hash. If it names no owner, the payer is taken for that.
pub fn likely_run_of(hold: &TransferId) -> Option<RunId> {
    let (stem, _) = numbered(hold.key.as_text()?, ".hold")?;
    let (name, owner) = numbered(stem, ".of").unwrap_or((stem, hold.wallet.get()));
    Some(RunId { owner: WalletId::new(owner), name: name.parse().ok()? })
}

/// The base and the number of a key that ends with this `word` and a number.
fn numbered<'a>(key: &'a str, word: &str) -> Option<(&'a str, u64)> {
    let (base, number) = key.rsplit_once(word)?;
    Some((base, number.parse().ok()?))
}

/// Whether `id` is that of a hold of the run with this `name`, or of a later attempt at one of its `rows`.
pub fn is_derived(id: &TransferId, name: &Key, rows: &HashSet<&TransferId>) -> bool {
    let base = |word| numbered(id.key.as_text()?, word)?.0.parse::<Key>().ok();
    base(".hold").is_some_and(|it| it == *name)
        || base(".try").is_some_and(|key| rows.contains(&TransferId { wallet: id.wallet, key }))
}

pub fn start_of<const N: usize>(hash: [u8; 32]) -> [u8; N] {
    std::array::from_fn(|place| hash[place])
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
            format!("{} {} {}", first.of_attempt(1), second.of_attempt(2), of_hold(&name, 1))
        });
        let expected = [
            "2027-01.to17 2027-01.to17_2.try2 2027-01.hold1",
            "f99b8f0d-3f3e-8602-9881-574d89953003 9ffb55d0-7f67-8b64-83d9-8c92d071e964.try2 \
             640a47a2-cbe5-8c43-8c0c-e2c8c8ee3b4e",
            "01890a5d-ac96-711e-9eed-b24eb4f5e945 01890a5d-ac96-7f48-adcf-136840598cf2 \
             01890a5d-ac96-7885-b5da-4cc4e1204ce7",
        ];
        assert_eq!(keys, expected);
        let stems =
            [7, 0].map(|it| next_stem(&"jan".parse().unwrap(), WalletId::new(it)).to_string());
        assert_eq!(stems, ["jan.of7", "jan.of0"]);
        assert_eq!(of_namesake(&"jan".parse().unwrap(), 2).to_string(), "jan.namesake2");
    }
}
