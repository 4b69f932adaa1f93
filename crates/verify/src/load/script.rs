//! Traffic that is written out beforehand, and the wallets that it names.

use std::vec;

use foldhash::HashSet;
use tollgate_ledger::{Amount, Key, Kind, Transfer, TransferId, WalletId};

use super::{Order, Population, Provision, Traffic};

/// A list of orders, among which a key may recur.
pub struct Script {
    orders: vec::IntoIter<Order>,
    ended: HashSet<Transfer>,
}

impl Script {
    /// Deals orders out to lanes by payer, so that the sendings of one ID keep their order.
    /// The transfers that had ended before will move no money.
    pub fn deal(
        orders: Vec<Order>,
        ended_before: Vec<Transfer>,
        lanes: usize,
        shards: u16,
    ) -> Vec<Box<dyn Traffic>> {
        let lane = |transfer: &Transfer| match transfer.id.wallet {
            wallet if lanes <= shards.into() => usize::from(wallet.shard(shards)) % lanes,
            wallet => (wallet.get() % lanes as u64) as usize,
        };
        let mut hands = vec![(Vec::new(), HashSet::default()); lanes];
        orders.into_iter().for_each(|order| hands[lane(&order.transfer)].0.push(order));
        ended_before.into_iter().for_each(|transfer| _ = hands[lane(&transfer)].1.insert(transfer));
        let script = |(mut orders, mut ended): (Vec<Order>, HashSet<_>)| {
            orders.sort_by_key(|order| order.due_us);
            // Growing a large set in mid-run would hold the lane up.
            ended.reserve(orders.len());
            Box::new(Self { orders: orders.into_iter(), ended }) as Box<dyn Traffic>
        };
        hands.into_iter().map(script).collect()
    }
}

impl Traffic for Script {
    fn next(&mut self) -> Option<Order> {
        self.orders.next()
    }

    fn ends(&mut self, transfer: &Transfer) -> bool {
        self.ended.insert(transfer.clone())
    }
}

/// Any wallets at all.
pub struct Listed {
    /// In order, each with its funding. One with none is left as it is, perhaps unopened.
    wallets: Vec<(WalletId, Option<Amount>)>,
    key: Key,
}

impl Listed {
    /// The wallets to fund, under `key`, and whichever others the orders name. Each is listed once.
    pub fn new(
        funding: impl IntoIterator<Item = (WalletId, Amount)>,
        key: Key,
        orders: &[Order],
    ) -> Self {
        let named =
            orders.iter().flat_map(|order| [order.transfer.payer(), order.transfer.payee()]);
        let mut wallets: Vec<_> = (funding.into_iter().map(|(wallet, sum)| (wallet, Some(sum))))
            .chain(named.flatten().map(|wallet| (wallet, None)))
            .collect();
        // Stable, so the entry that stays is the one with the funding.
        wallets.sort_by_key(|&(wallet, _)| wallet);
        wallets.dedup_by_key(|&mut (wallet, _)| wallet);
        Self { wallets, key }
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
        self.wallets.binary_search_by_key(&wallet, |&(wallet, _)| wallet).expect("it is listed")
    }

    fn provision(&self, wallet: WalletId, _balance: Amount) -> Provision {
        match self.wallets[self.place(wallet)].1 {
            None => Provision::Nothing,
            Some(Amount::ZERO) => Provision::Open,
            Some(amount) => {
                let id = TransferId { wallet, key: self.key.clone() };
                Provision::Fund(Transfer { id, kind: Kind::Issue, amount })
            }
        }
    }
}
