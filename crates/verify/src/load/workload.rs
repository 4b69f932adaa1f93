//! Traffic drawn from a seed: Poisson arrivals, skewed wallets, a merchant and onward spending.
//!
//! Every share is of all transfers. The merchant's payments count towards those across shards, and
//! chains count towards their tier, so the other traffic is adjusted to make the totals come out.

use std::{
    ops::Range,
    time::{SystemTime, UNIX_EPOCH},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_ledger::{Amount, Key, Kind, ShardId, Tier, Transfer, TransferId, WalletId};
use uuid::Builder;

use super::{Chain, Grid, Order, Traffic};

/// The amounts of each tier: small payments go instant, and large ones safe.
const AMOUNTS: [Range<u64>; 3] = [1..100, 100..1_000, 1_000..10_000];

/// A wallet's rank is a uniform draw to this power: the busiest 1% take 22% of the traffic, and
/// the busiest 10% take 46%.
const SKEW: i32 = 3;

/// What keys look like.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Keys {
    /// UUIDv7, which sort by time
    Uuid7,
    /// UUIDv4, which cost the cluster more to remember
    Random,
}

/// What a workload is made of.
#[derive(Clone, Debug)]
pub struct Mix {
    /// Transfers a second, of all lanes together.
    pub rate: f64,
    /// Nothing is due after this.
    pub end_us: u64,
    /// When the rate is multiplied, and by what.
    pub burst: (Range<u64>, f64),
    /// The shards that customers and relays are drawn from.
    pub among: Vec<ShardId>,
    pub cross_shard: f64,
    pub merchant: f64,
    pub hot_payer: f64,
    /// In the order of `Tier::ALL`. They add up to one.
    pub tiers: [f64; 3],
    /// The share that spends what was only just acknowledged, as far as the other shares allow.
    pub onward: f64,
    pub onward_hops: u8,
    pub onward_tier: Tier,
    pub downgrade: bool,
    pub keys: Keys,
}

impl Mix {
    /// A day's ordinary traffic at this rate, with no end.
    pub fn usual(rate: f64, shards: u16) -> Self {
        Self {
            rate,
            end_us: u64::MAX,
            burst: (0..0, 1.0),
            among: (0..shards).collect(),
            cross_shard: 0.3,
            merchant: 0.16,
            hot_payer: 0.0,
            tiers: [0.8, 0.15, 0.05],
            onward: 0.02,
            onward_hops: 1,
            onward_tier: Tier::Instant,
            downgrade: true,
            keys: Keys::Uuid7,
        }
    }
}

/// One lane's share of a [`Mix`].
pub struct Workload {
    mix: Mix,
    grid: Grid,
    /// The stretch of `among`, as fractions of it, that payers are drawn from.
    payers: Range<f64>,
    /// Arrivals are all transfers but the onward ones, which come of acknowledgments.
    arrivals_per_us: f64,
    /// The chances that an arrival begins a chain, pays the merchant, or is the hot payer's.
    kinds: [f64; 3],
    /// The chances for a transfer that is not in a chain, and not to the merchant.
    tiers: [f64; 3],
    cross_shard: f64,
    due_us: f64,
    draws: SmallRng,
    /// Not from the seed: a second run with it must make new transfers, not resends.
    entropy: SmallRng,
}

impl Workload {
    /// A lane that makes this share of the traffic.
    pub fn new(mix: &Mix, grid: &Grid, share: f64, payers: Range<f64>, seed: u64) -> Self {
        let hops = f64::from(mix.onward_hops);
        let chained = (mix.onward * (hops + 1.0) / hops)
            .min(mix.tiers[mix.onward_tier as usize])
            .min(1.0 - mix.merchant - mix.hot_payer);
        let arrivals = 1.0 - chained * hops / (hops + 1.0);
        let mut tiers = mix.tiers;
        tiers[mix.onward_tier as usize] -= chained;
        let beside_merchant = f64::from(mix.among.contains(&0)) / mix.among.len() as f64;
        let merchant_across = mix.merchant * (1.0 - beside_merchant);
        Self {
            payers,
            arrivals_per_us: mix.rate * share * arrivals / 1e6,
            kinds: [chained / (hops + 1.0), mix.merchant, mix.hot_payer].map(|it| it / arrivals),
            tiers: tiers.map(|share| share / (1.0 - chained)),
            cross_shard: (mix.cross_shard - merchant_across) / (1.0 - mix.merchant),
            due_us: 0.0,
            draws: SmallRng::seed_from_u64(seed),
            entropy: SmallRng::from_os_rng(),
            mix: mix.clone(),
            grid: grid.clone(),
        }
    }

    /// The index of one of these chances, or their count if they add up to less than the draw.
    fn pick(&mut self, chances: [f64; 3]) -> usize {
        let mut draw: f64 = self.draws.random();
        let exceeds = |chance: &&f64| {
            draw -= **chance;
            draw >= 0.0
        };
        chances.iter().take_while(exceeds).count()
    }

    fn rank(&mut self) -> u64 {
        (self.draws.random::<f64>().powi(SKEW) * self.grid.customers as f64) as u64
    }

    fn payer(&mut self) -> WalletId {
        let among = &self.mix.among;
        let place = (self.draws.random_range(self.payers.clone()) * among.len() as f64) as usize;
        let (shard, rank) = (among[place.min(among.len() - 1)], self.rank());
        self.grid.customer(rank, shard)
    }

    /// Somebody else for `payer` to pay: a relay, or else a customer. Those who are paid most are
    /// those who pay least.
    fn payee(&mut self, payer: WalletId, relay: bool) -> WalletId {
        let (home, among) = (self.grid.shard(payer), &self.mix.among);
        let mut shard = home;
        if among.len() > 1 && self.draws.random::<f64>() < self.cross_shard {
            while shard == home {
                shard = among[self.draws.random_range(0..among.len())];
            }
        }
        loop {
            let payee = if relay {
                self.grid.relay(self.draws.random_range(0..self.grid.relays), shard)
            } else {
                let rank = self.rank();
                self.grid.customer(self.grid.customers - 1 - rank, shard)
            };
            if payee != payer {
                return payee;
            }
        }
    }

    fn key(&mut self) -> Key {
        let builder = match self.mix.keys {
            Keys::Random => Builder::from_random_bytes(self.entropy.random()),
            Keys::Uuid7 => {
                let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                Builder::from_unix_timestamp_millis(now.as_millis() as u64, &self.entropy.random())
            }
        };
        builder.into_uuid().into()
    }

    fn order(&mut self, due_us: u64, ends: [WalletId; 2], amount: Amount, tier: Tier) -> Order {
        let id = TransferId { wallet: ends[0], key: self.key() };
        let transfer = Transfer { id, kind: Kind::Payment(ends[1]), amount };
        Order { downgrade: self.mix.downgrade, ..Order::new(due_us, transfer, tier) }
    }
}

impl Traffic for Workload {
    fn next(&mut self) -> Option<Order> {
        let (burst, factor) = &self.mix.burst;
        let factor = if burst.contains(&(self.due_us as u64)) { *factor } else { 1.0 };
        self.due_us -= (1.0 - self.draws.random::<f64>()).ln() / (self.arrivals_per_us * factor);
        let due_us = Some(self.due_us as u64).filter(|&due_us| due_us < self.mix.end_us)?;

        const CHAIN: usize = 0;
        const MERCHANT: usize = 1;
        const HOT_PAYER: usize = 2;
        let kind = self.pick(self.kinds);
        let payer = if kind == HOT_PAYER { self.grid.hot_payer() } else { self.payer() };
        let payee = match kind {
            MERCHANT => self.grid.merchant(),
            _ => self.payee(payer, kind == CHAIN),
        };
        let tier = match kind {
            CHAIN => self.mix.onward_tier,
            _ => Tier::ALL[self.pick(self.tiers).min(2)],
        };
        let amount = Amount(self.draws.random_range(AMOUNTS[tier as usize].clone()));
        let chain = (kind == CHAIN).then_some(Chain { begun_us: due_us, hop: 0 });
        Some(Order { chain, ..self.order(due_us, [payer, payee], amount, tier) })
    }

    fn onward(&mut self, order: &Order, at_us: u64) -> Option<Order> {
        let chain = order.chain.filter(|chain| chain.hop < self.mix.onward_hops)?;
        let (payer, chain) = (order.transfer.payee()?, Chain { hop: chain.hop + 1, ..chain });
        // The order of acknowledgments is not the seed's to decide, so it must not use its draws.
        std::mem::swap(&mut self.draws, &mut self.entropy);
        let payee = self.payee(payer, chain.hop < self.mix.onward_hops);
        std::mem::swap(&mut self.draws, &mut self.entropy);
        let onward = self.order(at_us, [payer, payee], order.transfer.amount, order.tier);
        Some(Order { chain: Some(chain), ..onward })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(mix: &Mix, payers: Range<f64>) -> (Grid, Vec<Order>) {
        let grid = Grid::new(64, 1, 64_000, (0, 1)).unwrap();
        let mix = Mix { end_us: 4_000_000, ..mix.clone() };
        let mut workload = Workload::new(&mix, &grid, 1.0, payers, 7);
        let mut orders = Vec::new();
        while let Some(order) = workload.next() {
            orders.extend(std::iter::successors(Some(order), |it| workload.onward(it, it.due_us)));
        }
        (grid, orders)
    }

    #[test]
    fn the_shares_come_out_as_asked() {
        let mix = Mix { hot_payer: 0.1, onward: 0.06, onward_hops: 3, ..Mix::usual(50_000.0, 64) };
        let (grid, orders) = draw(&mix, 0.0..1.0);
        let near = |wanted: f64, test: &dyn Fn(&Order) -> bool| {
            let share = orders.iter().filter(|order| test(order)).count() as f64 / 200_000.0;
            assert!((share - wanted).abs() < 0.01, "{share} is not {wanted}");
        };
        let payee = |order: &Order| order.transfer.payee().unwrap();
        near(1.0, &|order| order.transfer.flaw().is_none());
        near(0.3, &|order| order.transfer.id.wallet.shard(64) != payee(order).shard(64));
        near(0.16, &|order| payee(order) == grid.merchant());
        near(0.1, &|order| order.transfer.id.wallet == grid.hot_payer());
        near(0.06, &|order| order.chain.is_some_and(|chain| chain.hop > 0));
        near(0.8, &|order| order.tier == Tier::Instant && order.transfer.amount.0 < 100);
        near(0.05, &|order| order.tier == Tier::Safe);
    }

    /// Results of different versions can be compared only while this holds.
    #[test]
    fn the_brief_mix_draws_what_it_always_has_from_a_seed() {
        let digest = |mix: Mix| {
            let mut hash = xxhash_rust::xxh3::Xxh3::new();
            for Order { due_us, transfer, tier, chain, .. } in draw(&mix, 0.0..1.0).1 {
                // Keys, and the payees of onward spends, are not drawn from the seed.
                if chain.is_none_or(|chain| chain.hop == 0) {
                    let (from, to) = (transfer.id.wallet, transfer.payee().unwrap());
                    let amount = transfer.amount;
                    hash.update(format!("{due_us} {from} {to} {amount} {tier}\n").as_bytes());
                }
            }
            hash.digest()
        };
        let usual = Mix::usual(5_000.0, 64);
        let burst = (1_000_000..2_000_000, 3.0);
        let varied = Mix { hot_payer: 0.1, onward: 0.2, onward_hops: 3, burst, ..usual.clone() };
        assert_eq!([usual, varied].map(digest), [15201032771741857841, 8908652295192609740]);
    }

    #[test]
    fn a_burst_multiplies_the_rate_and_a_lane_keeps_to_its_shards() {
        let mix = Mix { burst: (1_000_000..2_000_000, 3.0), onward: 0.0, ..Mix::usual(1e4, 64) };
        let (_, orders) = draw(&mix, 0.25..0.5);
        assert!((59_000..61_000).contains(&orders.len()), "{}", orders.len());
        assert!(orders.iter().all(|order| (16..32).contains(&order.transfer.id.wallet.shard(64))));
    }
}
