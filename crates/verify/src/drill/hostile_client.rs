//! Awkward traffic: a few poor wallets that spend what they have only just been sent, overdraw,
//! resend, reuse keys, pay wallets that do not exist, and issue and redeem.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tollgate_ledger::{Amount, Kind, Tier, Transfer, WalletId};

use super::trial::payment;
use crate::load::{Grid, Order};

const WALLETS_PER_SHARD: u64 = 12;
const FUNDS: Amount = Amount(100);

/// Resends and reused keys are of this many latest transfers, so that some race their originals.
const RECENT: usize = 40;

/// The wallets and their funds, and this many transfers a second for so long.
pub fn plot(
    grid: &Grid,
    shards: u16,
    rate: u64,
    length_us: u64,
    seed: u64,
) -> (Vec<(WalletId, Amount)>, Vec<Order>) {
    let row = |row| (0..shards).map(move |shard| grid.customer(row, shard));
    let wallets: Vec<_> = (0..WALLETS_PER_SHARD).flat_map(row).collect();
    let unopened: Vec<_> = row(WALLETS_PER_SHARD).collect();
    let (mut draws, mut orders) = (SmallRng::seed_from_u64(seed), Vec::<Order>::new());
    for due_us in (0..length_us).step_by((1_000_000 / rate) as usize) {
        let mut any = |of: &[WalletId]| *of.choose(&mut draws).expect("there are shards");
        let (from, to, nobody) = (any(&wallets), any(&wallets), any(&unopened));
        let fresh = payment(from, to, draws.random_range(1..=80));
        let last = orders.last().map_or(&fresh, |order| &order.transfer);
        let recent = orders[orders.len().saturating_sub(RECENT)..].choose(&mut draws);
        let recent = recent.map_or(&fresh, |order| &order.transfer);
        let transfer = match draws.random_range(0..100) {
            0..8 => recent.clone(),
            8..12 => Transfer { id: recent.id.clone(), ..fresh },
            12..15 => Transfer { kind: Kind::Payment(nobody), ..fresh },
            15..17 => Transfer { kind: Kind::Issue, ..fresh },
            17..20 => Transfer { kind: Kind::Redemption, ..fresh },
            20..60 => payment(last.payee().unwrap_or(from), to, last.amount.0),
            _ => fresh,
        };
        let tier = match (transfer.kind, draws.random_range(0..10)) {
            (Kind::Payment(_), 0..7) => Tier::Instant,
            (Kind::Payment(_), 7..9) => Tier::Fast,
            _ => Tier::Safe,
        };
        let downgrade = draws.random_bool(0.8);
        orders.push(Order { downgrade, ..Order::new(due_us, transfer, tier) });
    }
    (wallets.into_iter().map(|wallet| (wallet, FUNDS)).collect(), orders)
}
