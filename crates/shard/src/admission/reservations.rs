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
        for (hold, amount) in of_holds(transfer) {
            *self.of_holds.entry(hold).or_default() += amount;
        }
    }

    pub fn remove(&mut self, transfer: &Transfer) {
        self.of_balance -= of_balance(transfer);
        for (hold, amount) in of_holds(transfer) {
            let reserved = self.of_holds.get_mut(&hold).expect("it was added");
            *reserved -= amount;
            if *reserved == 0 {
                self.of_holds.remove(&hold);
            }
        }
    }

    /// What is reserved of the balance, and of the hold that `transfer` draws on.
    pub fn against(&self, transfer: &Transfer) -> [Amount; 2] {
        let of_hold = transfer.drawn_hold().and_then(|hold| self.of_holds.get(&hold.key).copied());
        [self.of_balance, of_hold.unwrap_or(0)].map(|it| Amount(it.try_into().unwrap_or(u64::MAX)))
    }
}

fn of_balance(transfer: &Transfer) -> u128 {
    let draws_on_balance = transfer.payer().is_some() && transfer.capture().is_none();
    if draws_on_balance { transfer.amount.0.into() } else { 0 }
}

/// No capture may pass what begins or ends its hold, so that reserves all there can be.
fn of_holds(transfer: &Transfer) -> impl Iterator<Item = (Key, u128)> {
    let keeps = transfer.capture().is_some_and(|it| it.keep);
    let drawn =
        transfer.drawn_hold().map(|it| (it.key, if keeps { transfer.amount.0 } else { u64::MAX }));
    let begun = transfer.is_hold().then(|| (transfer.id.key.clone(), u64::MAX));
    drawn.into_iter().chain(begun).map(|(hold, amount)| (hold, amount.into()))
}
