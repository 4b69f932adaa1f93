//! Traffic drawn from a seed: Poisson arrivals, skewed wallets, a merchant and onward spending.
//!
//! Every share is of all transfers. The merchant's payments count towards those across shards, and
//! chains count towards their tier, so the other traffic is adjusted to make the totals come out.
//! Salaries are the exception. They take the place of ordinary payments, and so add to the safe
//! tier and to the share that crosses shards.

use std::{
    ops::Range,
    time::{SystemTime, UNIX_EPOCH},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_ledger::{
    Amount, Capture, Key, Kind, Leg, ShardId, Tier, Transfer, TransferId, WalletId,
};
use uuid::Builder;

use super::{Chain, Grid, Order, ReadOrder, Traffic};

/// The amounts of each tier: small payments go instant, and large ones safe.
const AMOUNTS: [Range<u64>; 3] = [1..100, 100..1_000, 1_000..10_000];

/// A wallet's rank is a uniform draw to this power: the busiest 1% take 22% of the traffic, and
/// the busiest 10% take 46%.
const SKEW: i32 = 3;

/// The employer pays a whole second's salaries in the first quarter of it.
const PAYROLL_PERIOD_US: f64 = 1e6;
const PAYROLL_US: f64 = 250e3;

/// A hold outlasts any outage that its capture could wait out.
const HOLD_MS: u64 = 600_000;

/// What keys look like.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Keys {
    /// UUIDv7, which sort by time
    Uuid7,
    /// UUIDv4, which cost the cluster more to remember
    Random,
    /// Half of each
    Mixed,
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
    /// The tier of every transfer in a chain. With none, each draws its own.
    pub onward_tier: Option<Tier>,
    /// The share of onward spends that come from another client than their funding.
    pub other_client: f64,
    /// The share that empty wallets send.
    pub declines: f64,
    /// The share that the hot payer sends as safe salaries, to every shard and in bursts.
    pub salaries: f64,
    /// Balance reads for each transfer.
    pub reads: f64,
    /// The share that has three legs and a reference, and the share that captures a hold. Both are
    /// drawn among customers' ordinary payments, so one may be both.
    pub splits: f64,
    pub captures: f64,
    pub downgrade: bool,
    /// Whether every transfer says so, except the onward spends.
    pub no_wait_for_funds: bool,
    pub keys: Keys,
}

impl Mix {
    /// The `brief` mix at this rate, with no end. It must never change.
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
            onward_tier: Some(Tier::Instant),
            other_client: 0.0,
            declines: 0.0,
            salaries: 0.0,
            reads: 0.0,
            splits: 0.0,
            captures: 0.0,
            downgrade: true,
            no_wait_for_funds: false,
            keys: Keys::Uuid7,
        }
    }

    /// The `wallet` mix at this rate, with no end.
    pub fn wallet(rate: f64, shards: u16) -> Self {
        Self {
            onward: 0.1,
            onward_tier: None,
            other_client: 0.5,
            declines: 0.05,
            salaries: 0.1,
            reads: 1.0,
            keys: Keys::Mixed,
            ..Self::usual(rate, shards)
        }
    }

    /// The transfers and reads a second while a payroll runs.
    pub fn peak_requests_per_s(&self) -> f64 {
        self.rate * (1.0 + self.reads + self.salaries * (PAYROLL_PERIOD_US / PAYROLL_US - 1.0))
    }
}

/// One lane's share of a [`Mix`].
pub struct Workload {
    mix: Mix,
    grid: Grid,
    /// The stretch of `among`, as fractions of it, that payers are drawn from.
    payers: Range<f64>,
    /// Arrivals are all transfers but the salaries and the onward ones.
    arrivals_per_us: f64,
    /// While a payroll runs.
    salaries_per_us: f64,
    reads_per_us: f64,
    /// How many of the grid's rows of relays pass money on. The others stay empty, and are declined.
    relays: u64,
    /// The chances that an arrival begins a chain, pays the merchant, is the hot payer's, or is
    /// declined.
    kinds: [f64; 4],
    /// The chances for a transfer that is not in a chain, and not to the merchant.
    tiers: [f64; 3],
    cross_shard: f64,
    /// The share of all transfers that are customers' ordinary payments.
    ordinary: f64,
    /// When the next arrival is due.
    due_us: f64,
    /// When the next salary is, on a clock that stands still between payrolls.
    payroll_us: f64,
    /// The same, since the start of the load.
    salary_us: f64,
    /// When the last read was.
    read_us: f64,
    draws: SmallRng,
    /// Reads have their own, because their turns among the transfers are not the seed's to decide.
    read_draws: SmallRng,
    /// Not from the seed: a second run with it must make new transfers, not resends.
    entropy: SmallRng,
}

impl Workload {
    /// A lane that makes this share of the traffic.
    pub fn new(mix: &Mix, grid: &Grid, share: f64, payers: Range<f64>, seed: u64) -> Self {
        let hops = f64::from(mix.onward_hops);
        let room = (1.0 - mix.merchant - mix.hot_payer).max(0.0);
        let salaries = mix.salaries.min(room);
        let declines = mix.declines.min(room - salaries);
        let mut chained = (mix.onward * (hops + 1.0) / hops).min(room - salaries - declines);
        let mut tiers = mix.tiers;
        if let Some(tier) = mix.onward_tier {
            tiers = tiers.map(|share| share * (1.0 - salaries));
            chained = chained.min(tiers[tier as usize]);
            tiers[tier as usize] -= chained;
            tiers = tiers.map(|share| share / (1.0 - salaries - chained));
        }
        let arrivals = 1.0 - salaries - chained * hops / (hops + 1.0);
        let kinds = [chained / (hops + 1.0), mix.merchant, mix.hot_payer, declines];
        let beside_merchant = f64::from(mix.among.contains(&0)) / mix.among.len() as f64;
        let merchant_across = mix.merchant * (1.0 - beside_merchant);
        let mut workload = Self {
            payers,
            arrivals_per_us: mix.rate * share * arrivals / 1e6,
            salaries_per_us: mix.rate * share * salaries / 1e6 * PAYROLL_PERIOD_US / PAYROLL_US,
            reads_per_us: mix.rate * share * mix.reads / 1e6,
            relays: grid.relays - if declines > 0.0 { grid.relays.div_ceil(4) } else { 0 },
            kinds: kinds.map(|it| it / arrivals),
            tiers,
            cross_shard: (mix.cross_shard - merchant_across) / (1.0 - mix.merchant),
            ordinary: 1.0 - salaries - declines - chained - mix.hot_payer,
            due_us: 0.0,
            payroll_us: 0.0,
            salary_us: 0.0,
            read_us: 0.0,
            draws: SmallRng::seed_from_u64(seed),
            read_draws: SmallRng::seed_from_u64(!seed),
            entropy: SmallRng::from_os_rng(),
            mix: mix.clone(),
            grid: grid.clone(),
        };
        workload.due_us = workload.gap_us(0.0, workload.arrivals_per_us);
        workload.draw_salary_time();
        workload
    }

    /// The time from `now_us` to the next event of a Poisson process. At no rate it draws nothing.
    fn gap_us(&mut self, now_us: f64, per_us: f64) -> f64 {
        if per_us <= 0.0 {
            return f64::MAX;
        }
        let (burst, factor) = &self.mix.burst;
        let factor = if burst.contains(&(now_us as u64)) { *factor } else { 1.0 };
        -(1.0 - self.draws.random::<f64>()).ln() / (per_us * factor)
    }

    /// When the next transfer is due, unless that is after the end.
    pub fn next_due_us(&self) -> u64 {
        self.due_us.min(self.salary_us) as u64
    }

    fn draw_salary_time(&mut self) {
        self.payroll_us += self.gap_us(self.salary_us, self.salaries_per_us);
        let payrolls = (self.payroll_us / PAYROLL_US).floor();
        self.salary_us = self.payroll_us + payrolls * (PAYROLL_PERIOD_US - PAYROLL_US);
    }

    /// The index of one of these chances, or their count if they add up to less than the draw.
    fn pick<const N: usize>(&mut self, chances: [f64; N]) -> usize {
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

    fn tier(&mut self) -> Tier {
        Tier::ALL[self.pick(self.tiers).min(2)]
    }

    fn amount(&mut self, tier: Tier) -> Amount {
        Amount(self.draws.random_range(AMOUNTS[tier as usize].clone()))
    }

    fn payers_shard(&mut self) -> ShardId {
        let among = &self.mix.among;
        let place = (self.draws.random_range(self.payers.clone()) * among.len() as f64) as usize;
        among[place.min(among.len() - 1)]
    }

    fn payer(&mut self) -> WalletId {
        let (shard, rank) = (self.payers_shard(), self.rank());
        self.grid.customer(rank, shard)
    }

    fn empty_wallet(&mut self) -> WalletId {
        let shard = self.payers_shard();
        self.grid.relay(self.draws.random_range(self.relays..self.grid.relays), shard)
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
                self.grid.relay(self.draws.random_range(0..self.relays), shard)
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
        let is_random = match self.mix.keys {
            Keys::Uuid7 => false,
            Keys::Random => true,
            Keys::Mixed => self.entropy.random(),
        };
        let builder = if is_random {
            Builder::from_random_bytes(self.entropy.random())
        } else {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            Builder::from_unix_timestamp_millis(now.as_millis() as u64, &self.entropy.random())
        };
        builder.into_uuid().into()
    }

    fn order(&mut self, due_us: u64, ends: [WalletId; 2], amount: Amount, tier: Tier) -> Order {
        let id = TransferId { wallet: ends[0], key: self.key() };
        let transfer = Transfer::new(id, Kind::Payment(ends[1]), amount);
        let Mix { downgrade, no_wait_for_funds, .. } = self.mix;
        Order { downgrade, no_wait_for_funds, ..Order::new(due_us, transfer, tier) }
    }

    fn arrival(&mut self, due_us: u64) -> Order {
        const CHAIN: usize = 0;
        const MERCHANT: usize = 1;
        const HOT_PAYER: usize = 2;
        const DECLINE: usize = 3;
        let kind = self.pick(self.kinds);
        let payer = match kind {
            HOT_PAYER => self.grid.hot_payer(),
            DECLINE => self.empty_wallet(),
            _ => self.payer(),
        };
        let payee = match kind {
            MERCHANT => self.grid.merchant(),
            _ => self.payee(payer, kind == CHAIN),
        };
        let (tier, amount) = match (kind, self.mix.onward_tier) {
            (CHAIN, Some(tier)) => (tier, self.amount(tier)),
            // It must be small enough to be passed on at any tier.
            (CHAIN, None) => (self.tier(), self.amount(Tier::Instant)),
            _ => {
                let tier = self.tier();
                (tier, self.amount(tier))
            }
        };
        let chain = (kind == CHAIN).then_some(Chain { begun_us: due_us, hop: 0, funder: None });
        let order = self.order(due_us, [payer, payee], amount, tier);
        if matches!(kind, CHAIN | HOT_PAYER | DECLINE) {
            return Order { chain, is_overdraft: kind == DECLINE, ..order };
        }
        let order = if self.is_among(self.mix.splits) { self.with_fees(order) } else { order };
        if self.is_among(self.mix.captures) { self.hold_for(order) } else { order }
    }

    /// Whether an ordinary payment is one of this share of all transfers. At no share it draws nothing.
    fn is_among(&mut self, share: f64) -> bool {
        share > 0.0 && self.draws.random::<f64>() * self.ordinary < share
    }

    /// Adds a reference, and legs for a fee and a tax, whose payees are drawn as any other is.
    fn with_fees(&mut self, order: Order) -> Order {
        let Transfer { id, amount, .. } = order.transfer.clone();
        let mut legs = Vec::from_iter(order.transfer.payee().map(|to| Leg { to, amount }));
        for part in [20, 10] {
            legs.push(Leg {
                to: self.payee(id.wallet, false),
                amount: Amount(amount.0.div_ceil(part)),
            });
        }
        let reference = format!("Order {:016X} of the marketplace", self.entropy.random::<u64>());
        Order {
            transfer: Transfer::split(id, legs).with_reference(reference.parse().ok()),
            ..order
        }
    }

    /// A hold for a tenth more than `order`, which then captures it.
    fn hold_for(&mut self, order: Order) -> Order {
        let id = TransferId { wallet: order.transfer.id.wallet, key: self.key() };
        let capture = Capture { hold: id.key.clone(), keep: false };
        let amount = order.transfer.amount + Amount(order.transfer.amount.0 / 10);
        let hold = Transfer::new(id, Kind::Hold { expires_in_ms: HOLD_MS }, amount);
        let (due_us, transfer) = (order.due_us, order.transfer.with_capture(Some(capture)));
        let capture = Some(Box::new(Order { transfer, ..order }));
        let no_wait_for_funds = self.mix.no_wait_for_funds;
        Order { capture, no_wait_for_funds, ..Order::new(due_us, hold, Tier::Fast) }
    }

    fn salary(&mut self, due_us: u64) -> Order {
        let shard = self.mix.among[self.draws.random_range(0..self.mix.among.len())];
        let employee = self.grid.customer(self.draws.random_range(0..self.grid.customers), shard);
        let amount = self.amount(Tier::Safe);
        self.order(due_us, [self.grid.hot_payer(), employee], amount, Tier::Safe)
    }
}

impl Traffic for Workload {
    fn next(&mut self) -> Option<Order> {
        let due_us = Some(self.next_due_us()).filter(|&it| it < self.mix.end_us)?;
        let order;
        if self.salary_us < self.due_us {
            order = self.salary(due_us);
            self.draw_salary_time();
        } else {
            order = self.arrival(due_us);
            self.due_us += self.gap_us(self.due_us, self.arrivals_per_us);
        }
        Some(order)
    }

    fn next_read(&mut self) -> Option<ReadOrder> {
        if self.reads_per_us <= 0.0 {
            return None;
        }
        std::mem::swap(&mut self.draws, &mut self.read_draws);
        self.read_us += self.gap_us(self.read_us, self.reads_per_us);
        let read = ReadOrder { due_us: self.read_us as u64, wallet: self.payer() };
        std::mem::swap(&mut self.draws, &mut self.read_draws);
        (read.due_us < self.mix.end_us).then_some(read)
    }

    fn needs_other_client(&self) -> bool {
        self.mix.other_client > 0.0 && self.mix.onward > 0.0
    }

    fn onward(&mut self, order: &Order, at_us: u64) -> Option<Order> {
        let chain = order.chain.filter(|chain| chain.hop < self.mix.onward_hops)?;
        let (payer, funder) = (order.transfer.payee()?, Some(order.transfer.id.wallet));
        let chain = Chain { hop: chain.hop + 1, funder, ..chain };
        // The order of acknowledgments is not the seed's to decide, so it must not use its draws.
        std::mem::swap(&mut self.draws, &mut self.entropy);
        let payee = self.payee(payer, chain.hop < self.mix.onward_hops);
        let tier = self.mix.onward_tier.unwrap_or_else(|| self.tier());
        std::mem::swap(&mut self.draws, &mut self.entropy);
        // Each spend changes clients with this chance, since its funding may have changed too.
        let from_other_client =
            order.from_other_client ^ self.entropy.random_bool(self.mix.other_client);
        let onward = self.order(at_us, [payer, payee], order.transfer.amount, tier);
        // To name its funding would not do, since another chain through this relay may spend that.
        Some(Order { chain: Some(chain), from_other_client, no_wait_for_funds: false, ..onward })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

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
        near(0.3, &|order| {
            tollgate_ledger::ShardMap::first(64).shard_of(order.transfer.id.wallet)
                != tollgate_ledger::ShardMap::first(64).shard_of(payee(order))
        });
        near(0.16, &|order| payee(order) == grid.merchant());
        near(0.1, &|order| order.transfer.id.wallet == grid.hot_payer());
        near(0.06, &|order| order.chain.is_some_and(|chain| chain.hop > 0));
        near(0.8, &|order| order.tier == Tier::Instant && order.transfer.amount.0 < 100);
        near(0.05, &|order| order.tier == Tier::Safe);
    }

    #[test]
    fn splits_and_captures_are_shares_of_all_transfers() {
        let mix = Mix { splits: 0.3, captures: 0.1, ..Mix::wallet(50_000.0, 64) };
        let (_, orders) = draw(&mix, 0.0..1.0);
        let payments =
            Vec::from_iter(orders.iter().map(|it| &it.capture.as_deref().unwrap_or(it).transfer));
        let near = |wanted: f64, test: &dyn Fn(&Transfer) -> bool| {
            let share = payments.iter().filter(|it| test(it)).count() as f64 / 200_000.0;
            assert!((share - wanted).abs() < 0.01, "{share} is not {wanted}");
        };
        near(1.0, &|it| it.flaw().is_none() && !it.is_hold());
        near(0.3, &|it| it.legs().len() == 3 && it.reference().is_some());
        near(0.1, &|it| it.capture().is_some());
    }

    #[test]
    fn the_wallet_mix_has_its_shares() {
        let (grid, orders) = draw(&Mix::wallet(50_000.0, 64), 0.0..1.0);
        let those =
            |test: &dyn Fn(&Order) -> bool| Vec::from_iter(orders.iter().filter(|it| test(it)));
        #[track_caller]
        fn near(wanted: f64, among: &[&Order], test: impl Fn(&Order) -> bool) {
            let share = among.iter().filter(|it| test(it)).count() as f64 / among.len() as f64;
            // Six standard deviations, since keys and onward spends are not drawn from the seed.
            let leeway = 6.0 * (wanted * (1.0 - wanted) / among.len() as f64).sqrt();
            assert!((share - wanted).abs() <= leeway, "{share} is not {wanted}");
        }
        let payee = |order: &Order| order.transfer.payee().unwrap();
        let is_salary = |order: &Order| order.transfer.id.wallet == grid.hot_payer();
        let is_spend = |order: &Order| order.chain.is_some_and(|chain| chain.hop > 0);
        let all = those(&|_| true);
        assert!((198_000..202_000).contains(&all.len()), "{}", all.len());
        near(1.0, &all, |order| order.transfer.flaw().is_none());
        near(0.16, &all, |order| payee(order) == grid.merchant());
        near(0.05, &all, |order| order.is_overdraft);
        near(0.1, &all, is_spend);
        near(0.1, &all, is_salary);
        near(0.5, &all, |order| order.transfer.id.key.to_string().as_bytes()[14] == b'4');
        near(0.381, &all, |order| grid.shard(order.transfer.id.wallet) != grid.shard(payee(order)));
        near(0.0, &all, |order| order.tier == Tier::Instant && order.transfer.amount.0 >= 100);

        let (spends, salaries) = (those(&is_spend), those(&is_salary));
        for (tier, share) in Tier::ALL.into_iter().zip([0.8, 0.15, 0.05]) {
            near(share, &those(&|order| !is_salary(order)), |order| order.tier == tier);
            near(share, &spends, |order| order.tier == tier);
        }
        near(0.5, &spends, |order| order.from_other_client);
        near(0.0, &those(&|order| !is_spend(order)), |order| order.from_other_client);
        near(1.0, &salaries, |it| it.tier == Tier::Safe && it.due_us % 1_000_000 < 250_000);
        (0..64).for_each(|shard| near(1.0 / 64.0, &salaries, |it| grid.shard(payee(it)) == shard));

        let paid: BTreeSet<_> = orders.iter().map(payee).collect();
        near(0.0, &those(&|it| it.is_overdraft), |it| paid.contains(&it.transfer.id.wallet));
    }

    #[test]
    fn the_wallet_mix_reads_once_for_each_transfer_and_mostly_the_busiest_payers() {
        let grid = Grid::new(64, 1, 64_000, (0, 1)).unwrap();
        let mix = Mix { end_us: 4_000_000, ..Mix::wallet(50_000.0, 64) };
        let mut workload = Workload::new(&mix, &grid, 1.0, 0.0..1.0, 7);
        let reads = Vec::from_iter(std::iter::from_fn(|| workload.next_read()));
        assert!((198_000..202_000).contains(&reads.len()), "{}", reads.len());
        let busiest = grid.customer(0, 0)..grid.customer(10, 0);
        let of_busiest = reads.iter().filter(|read| busiest.contains(&read.wallet)).count();
        assert!((42_000..44_000).contains(&of_busiest), "{of_busiest}");
        assert_eq!(Workload::new(&Mix::usual(1e4, 64), &grid, 1.0, 0.0..1.0, 7).next_read(), None);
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
        assert!(
            orders.iter().all(|order| (16..32).contains(
                &tollgate_ledger::ShardMap::first(64).shard_of(order.transfer.id.wallet)
            ))
        );
    }
}
