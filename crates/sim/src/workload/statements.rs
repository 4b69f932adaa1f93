//! Statements of periods whose ends lie at the times of events, or just beside them.

use tollgate_ledger::{Archive, Period, WalletId};
use tollgate_wire::{Order, Request, StatementQuery};

use super::{Workload, calls::Purpose};
use crate::world::World;

impl Workload {
    /// Asks for a page. It peeks at the archive for the times, and now and then for a cursor.
    pub(super) fn read_statement(&mut self, world: &mut World, wallet: WalletId) {
        let shard = world.shard_of(wallet);
        let Some(leader) = world.leader(shard).and_then(|it| world.replica(it)) else { return };
        let mut peek = || {
            let number = self.dice.within(1..leader.books().last_event() + 2);
            let event = leader.archive().read(number, 1).pop()?;
            Some((number, event.at_ms + self.dice.pick(&[0, 0, 1, 500]), event))
        };
        let mut ends = [peek(), peek()].map(|it| it.map(|(_, at_ms, _)| at_ms));
        let cursor = peek().filter(|(.., event)| event.earlier(wallet).is_some());
        let from = cursor.map(|(number, ..)| number).filter(|_| self.dice.chance(0.5));
        ends.sort_unstable();
        let [from_ms, to_ms] = ends.map(|end| end.filter(|_| self.dice.chance(0.7)));
        let (period, limit) = (Period { from_ms, to_ms }, self.dice.pick(&[0, 1, 3, 20, 1_000]));
        let order = self.dice.pick(&[Order::Newest, Order::Oldest]);
        let query = StatementQuery { wallet, period, order, from, limit };
        self.ask(world, shard, Request::Statement(query.into()), Purpose::Errand);
    }
}
