//! What some waiting transfers of one wallet reserve: of its balance, and of each of its holds.

use foldhash::HashMap;
use tollgate_ledger::{Amount, Key, Transfer};
use tollgate_speculation::Mode;

#[derive(Default)]
pub(super) struct Reservations {
    of_balance: u128,
    of_holds: HashMap<Key, u128>,
    /// How many of them will end a hold, and release its rest.
    releases: usize,
    refunds: usize,
}

impl Reservations {
    pub fn add(&mut self, transfer: &Transfer) {
        self.releases += usize::from(ends_hold(transfer));
        self.refunds += usize::from(transfer.refund_of().is_some());
        self.of_balance += of_balance(transfer);
        for (hold, amount) in of_holds(transfer) {
            *self.of_holds.entry(hold).or_default() += amount;
        }
    }

    pub fn remove(&mut self, transfer: &Transfer) {
        self.releases -= usize::from(ends_hold(transfer));
        self.refunds -= usize::from(transfer.refund_of().is_some());
        self.of_balance -= of_balance(transfer);
        for (hold, amount) in of_holds(transfer) {
            let reserved = self.of_holds.get_mut(&hold).expect("it was added");
            *reserved -= amount;
            if *reserved == 0 {
                self.of_holds.remove(&hold);
            }
        }
    }

    pub fn has_hold(&self, hold: &Key) -> bool {
        self.of_holds.contains_key(hold)
    }

    /// What they mean for a later `transfer`.
    pub fn against(&self, transfer: &Transfer) -> Mode {
        let of_hold = transfer.drawn_hold().and_then(|hold| self.of_holds.get(&hold.key).copied());
        let [reserved_by_line, reserved_in_hold] = [self.of_balance, of_hold.unwrap_or(0)]
            .map(|it| Amount(it.try_into().unwrap_or(u64::MAX)));
        Mode {
            reserved_by_line,
            reserved_in_hold,
            is_behind_release: self.releases > 0,
            is_behind_refund: self.refunds > 0,
            ..Mode::default()
        }
    }
}

fn ends_hold(transfer: &Transfer) -> bool {
    transfer.capture().is_some_and(|it| !it.keep) || transfer.takeover().is_some()
}

/// A sweep's need is not its amount: it must leave an overdraft, which may change while it waits. So it
/// reserves all there can be.
fn of_balance(transfer: &Transfer) -> u128 {
    if transfer.payer().is_none() || transfer.capture().is_some() {
        0
    } else if transfer.up_to().is_some() {
        u64::MAX.into()
    } else {
        transfer.amount.0.into()
    }
}

/// No capture may pass what begins or ends its hold, so that reserves all there can be.
fn of_holds(transfer: &Transfer) -> impl Iterator<Item = (Key, u128)> {
    let keeps = !ends_hold(transfer);
    let drawn =
        transfer.drawn_hold().map(|it| (it.key, if keeps { transfer.amount.0 } else { u64::MAX }));
    let begun = transfer.is_hold().then(|| (transfer.id.key.clone(), u64::MAX));
    drawn.into_iter().chain(begun).map(|(hold, amount)| (hold, amount.into()))
}
