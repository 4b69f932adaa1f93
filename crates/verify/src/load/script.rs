//! Traffic that is written out beforehand, and the wallets that it names.

use std::vec;

use foldhash::{HashMap, HashSet, HashSetExt};
use tollgate_ledger::{Amount, Key, Kind, ShardMap, Transfer, TransferId, WalletId};

use super::{Order, Population, Provision, ReadOrder, Traffic};

/// A list of orders, among which a key may recur, and of reads.
pub struct Script {
    orders: vec::IntoIter<Order>,
    reads: vec::IntoIter<ReadOrder>,
    /// Whether each transfer that is sent again, or had ended before, is known to have ended.
    has_ended: HashMap<Transfer, bool>,
    /// The IDs that some order names in `after`, and that this script sends.
    fundings: HashMap<TransferId, Funding>,
}

#[derive(Default)]
struct Funding {
    /// When it was first answered.
    answered_us: Option<u64>,
    /// Whether its money may yet arrive.
    is_under_way: bool,
    /// The orders that came due before it was answered.
    waiting: Vec<Order>,
}

/// Says which part of a run, and which lane there, sends each order.
///
/// An order goes by its payer, so that a payer's orders keep their order. But one that names
/// another in `after` goes with that one, because only the client that sends a transfer hears its
/// acknowledgment. The sendings of one ID always stay together.
#[derive(Default)]
pub struct Dealer {
    /// The wallet that an ID goes by, if it names another or is named.
    homes: HashMap<TransferId, WalletId>,
}

impl Dealer {
    pub fn new(orders: &[Order]) -> Self {
        let mut links = HashMap::<&TransferId, Vec<&TransferId>>::default();
        for order in orders {
            let Some(funding) = order.after.as_deref() else { continue };
            links.entry(&order.transfer.id).or_default().push(funding);
            links.entry(funding).or_default().push(&order.transfer.id);
        }
        let mut homes = HashMap::default();
        let (independent, dependent): (Vec<_>, Vec<_>) =
            orders.iter().partition(|order| order.after.is_none());
        for first in independent.into_iter().chain(dependent).map(|order| &order.transfer.id) {
            let mut group = vec![first];
            while let Some(id) = group.pop() {
                if let Some(linked) = links.remove(id) {
                    homes.insert(id.clone(), first.wallet);
                    group.extend(linked);
                }
            }
        }
        Self { homes }
    }

    fn home(&self, id: &TransferId) -> WalletId {
        self.homes.get(id).copied().unwrap_or(id.wallet)
    }

    pub fn part_of_wallet(wallet: WalletId, parts: u16) -> u16 {
        (wallet.get() % u64::from(parts)) as u16
    }

    pub fn part(&self, order: &Order, parts: u16) -> u16 {
        Self::part_of_wallet(self.home(&order.transfer.id), parts)
    }

    /// Deals out what one of `parts` parts sends. The transfers that had ended before will move no
    /// money.
    pub fn deal(
        &self,
        (orders, reads): (Vec<Order>, Vec<ReadOrder>),
        ended_before: Vec<Transfer>,
        (lanes, parts): (usize, u16),
        map: ShardMap,
    ) -> Vec<Box<dyn Traffic>> {
        let by_shard = lanes * usize::from(parts) <= map.shard_count().into();
        let lane = |wallet: WalletId| {
            let number = if by_shard { map.shard_of(wallet).into() } else { wallet.get() };
            (number / u64::from(parts) % lanes as u64) as usize
        };
        let mut hands = vec![(Vec::new(), Vec::new(), HashSet::default()); lanes];
        for order in orders {
            hands[lane(self.home(&order.transfer.id))].0.push(order);
        }
        for read in reads {
            hands[lane(read.wallet)].1.push(read);
        }
        for transfer in ended_before {
            hands[lane(self.home(&transfer.id))].2.insert(transfer);
        }
        let script = |(orders, reads, ended)| Box::new(Script::new(orders, reads, ended)) as _;
        hands.into_iter().map(script).collect()
    }
}

impl Script {
    pub fn new(
        mut orders: Vec<Order>,
        mut reads: Vec<ReadOrder>,
        ended: HashSet<Transfer>,
    ) -> Self {
        orders.sort_by_key(|order| order.due_us);
        reads.sort_by_key(|read| read.due_us);
        let mut seen = HashSet::with_capacity(orders.len());
        let resent = orders.iter().map(|order| &order.transfer).filter(|&it| !seen.insert(it));
        let has_ended = (resent.map(|transfer| (transfer.clone(), false)))
            .chain(ended.into_iter().map(|transfer| (transfer, true)))
            .collect();
        let named: HashSet<_> = orders.iter().filter_map(|order| order.after.as_deref()).collect();
        let fundings = (orders.iter().map(|order| &order.transfer.id))
            .filter(|id| named.contains(id))
            .map(|id| (id.clone(), Funding::default()))
            .collect();
        Self { orders: orders.into_iter(), reads: reads.into_iter(), has_ended, fundings }
    }
}

impl Traffic for Script {
    fn next(&mut self) -> Option<Order> {
        self.orders.next()
    }

    fn next_read(&mut self) -> Option<ReadOrder> {
        self.reads.next()
    }

    fn needs_other_client(&self) -> bool {
        self.orders.as_slice().iter().any(|order| order.from_other_client)
    }

    fn admit(&mut self, order: Order) -> Option<Order> {
        let Some(funding) = order.after.as_deref().and_then(|id| self.fundings.get_mut(id)) else {
            return Some(order);
        };
        let Some(answered_us) = funding.answered_us else {
            funding.waiting.push(order);
            return None;
        };
        let due_us = order.due_us.max(answered_us);
        Some(Order { due_us, is_dependent: funding.is_under_way, ..order })
    }

    fn answered(&mut self, id: &TransferId, at_us: u64, is_under_way: bool) -> Vec<Order> {
        let Some(funding) = self.fundings.get_mut(id) else { return Vec::new() };
        funding.answered_us.get_or_insert(at_us);
        funding.is_under_way = is_under_way;
        std::mem::take(&mut funding.waiting)
    }

    fn ends(&mut self, transfer: &Transfer) -> bool {
        self.has_ended.get_mut(transfer).is_none_or(|has_ended| !std::mem::replace(has_ended, true))
    }
}

/// Any wallets at all.
pub struct Listed {
    /// In order, each with its funding. One with none is left as it is, perhaps unopened.
    wallets: Vec<(WalletId, Option<Amount>)>,
    /// A search of `wallets` would miss the cache a dozen times for each wallet of each request.
    places: HashMap<WalletId, usize>,
    key: Key,
    shared: Vec<WalletId>,
}

impl Listed {
    /// The wallets to fund, under `key`, and whichever others are named. Each is listed once.
    pub fn new(
        funding: impl IntoIterator<Item = (WalletId, Amount)>,
        key: Key,
        named: impl IntoIterator<Item = WalletId>,
    ) -> Self {
        let mut wallets: Vec<_> = (funding.into_iter().map(|(wallet, sum)| (wallet, Some(sum))))
            .chain(named.into_iter().map(|wallet| (wallet, None)))
            .collect();
        // Stable, so the entry that stays is the one with the funding.
        wallets.sort_by_key(|&(wallet, _)| wallet);
        wallets.dedup_by_key(|&mut (wallet, _)| wallet);
        let places = wallets.iter().map(|&(wallet, _)| wallet).zip(0..).collect();
        Self { wallets, places, key, shared: Vec::new() }
    }

    /// The same, where other machines' loads move the money of these wallets too.
    pub fn sharing(mut self, moved_by_others: &HashSet<WalletId>) -> Self {
        let wallets = self.wallets.iter().map(|&(wallet, _)| wallet);
        self.shared = wallets.filter(|wallet| moved_by_others.contains(wallet)).collect();
        self
    }
}

impl Population for Listed {
    fn len(&self) -> usize {
        self.wallets.len()
    }

    fn wallet(&self, place: usize) -> WalletId {
        self.wallets[place].0
    }

    fn place(&self, wallet: WalletId) -> usize {
        self.places[&wallet]
    }

    fn shared(&self) -> Vec<WalletId> {
        self.shared.clone()
    }

    fn provision(&self, wallet: WalletId, _balance: Amount) -> Provision {
        match self.wallets[self.place(wallet)].1 {
            None => Provision::Nothing,
            Some(Amount::ZERO) => Provision::Open,
            Some(amount) => {
                let id = TransferId { wallet, key: self.key.clone() };
                Provision::Fund(Transfer::new(id, Kind::Issue, amount))
            }
        }
    }
}
