//! What some waiting transfers of one wallet reserve: of its balance, and of each of its holds.

use foldhash::HashMap;
use tollgate_ledger::{Amount, Key, Transfer};

#[derive(Default)]
pub(super) struct Reservations {
    of_balance: u128,
    of_holds: HashMap<Key, u128>,
}

impl Reservations {
    pub fn add(&mut self, transfer: &Transfer) {
        self.of_balance += of_balance(transfer);
        if let Some((hold, amount)) = of_hold(transfer) {
            *self.of_holds.entry(hold.clone()).or_default() += amount;
        }
    }

    pub fn remove(&mut self, transfer: &Transfer) {
        self.of_balance -= of_balance(transfer);
        if let Some((hold, amount)) = of_hold(transfer) {
            let reserved = self.of_holds.get_mut(hold).expect("it was added");
            *reserved -= amount;
            if *reserved == 0 {
                self.of_holds.remove(hold);
            }
        }
    }

    /// What is reserved of the hold that `transfer` captures, or else of the balance.
    pub fn against(&self, transfer: &Transfer) -> Amount {
        let reserved = match transfer.capture() {
            Some(capture) => self.of_holds.get(&capture.hold).copied().unwrap_or(0),
            None => self.of_balance,
        };
        Amount(u64::try_from(reserved).unwrap_or(u64::MAX))
    }
}

fn of_balance(transfer: &Transfer) -> u128 {
    let draws_on_balance = transfer.payer().is_some() && transfer.capture().is_none();
    if draws_on_balance { transfer.amount.0.into() } else { 0 }
}

/// No capture may pass its hold's authorisation or a final capture, so those reserve all there can be.
fn of_hold(transfer: &Transfer) -> Option<(&Key, u128)> {
    match transfer.capture() {
        Some(capture) if capture.keep => Some((&capture.hold, transfer.amount.0.into())),
        Some(capture) => Some((&capture.hold, u64::MAX.into())),
        None if transfer.is_hold() => Some((&transfer.id.key, u64::MAX.into())),
        None => None,
    }
}
