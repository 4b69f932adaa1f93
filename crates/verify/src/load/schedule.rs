//! The transfers and reads that a lane will send next.
//!
//! They are drawn a little ahead and many at a time, so that their wallets' records can be
//! [fetched together](Accounts::prefetch).

use std::collections::VecDeque;

use super::{
    Accounts, Order, ReadOrder, Traffic,
    accounts::{Parties, Place, Places},
};

/// A draw ends early with the first that is due this far from now.
const AHEAD_US: u64 = 1_000;

/// Times are since the start of the load.
#[derive(Default)]
pub struct Schedule {
    orders: VecDeque<(Order, Parties)>,
    reads: VecDeque<(ReadOrder, Place)>,
}

impl Schedule {
    /// Draws more of whichever kind has run out, and gives when the next of either is due.
    pub fn refill(
        &mut self,
        traffic: &mut dyn Traffic,
        accounts: &Accounts,
        now_us: u64,
    ) -> Option<u64> {
        let mut places = Places::new();
        draw(&mut self.orders, now_us, || {
            let order = traffic.next()?;
            let parties = accounts.parties(&order.transfer);
            places.extend(parties.iter());
            Some((order.due_us, (order, parties)))
        });
        draw(&mut self.reads, now_us, || {
            let read = traffic.next_read()?;
            let place = accounts.place(read.wallet);
            places.push(place);
            Some((read.due_us, (read, place)))
        });
        accounts.prefetch(&places);
        let order_us = self.orders.front().map(|(order, _)| order.due_us);
        order_us.into_iter().chain(self.reads.front().map(|(read, _)| read.due_us)).min()
    }

    pub fn pop_order(&mut self, now_us: u64) -> Option<(Order, Parties)> {
        self.orders.pop_front_if(|(order, _)| order.due_us <= now_us)
    }

    pub fn pop_read(&mut self, now_us: u64) -> Option<(ReadOrder, Place)> {
        self.reads.pop_front_if(|(read, _)| read.due_us <= now_us)
    }
}

/// Fills an empty queue from `next`, which gives each item with the time at which it is due.
fn draw<T>(queue: &mut VecDeque<T>, now_us: u64, mut next: impl FnMut() -> Option<(u64, T)>) {
    let mut goes_on = queue.is_empty();
    while goes_on && let Some((due_us, item)) = next() {
        queue.push_back(item);
        goes_on = queue.len() < Accounts::PREFETCH_MAX && due_us < now_us + AHEAD_US;
    }
}
