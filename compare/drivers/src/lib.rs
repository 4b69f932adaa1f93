//! The workload that the peers are given, the balances that it must leave, and its score.
//!
//! It is what `tollgate bench --mix brief --tiers 0,0,1 --onward 0` offers one shard.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use rand::Rng;
use serde_json::{Value, json};

/// What each account starts with.
pub const FUNDS: u64 = 10_000_000_000;

const AMOUNTS: Range<u64> = 1_000..10_000;

#[derive(Clone, Copy, clap::Args)]
pub struct Workload {
    /// How many customers there are. They count from 1, and the merchant comes after them
    #[arg(long)]
    pub accounts: u64,
    /// The share that goes to the merchant
    #[arg(long, default_value_t = 0.16)]
    pub merchant: f64,
    /// A customer's rank is a uniform draw to this power
    #[arg(long, default_value_t = 3)]
    pub skew: i32,
    /// Seconds before anything is scored
    #[arg(long, default_value_t = 2)]
    pub warmup: u64,
    /// Seconds that are scored
    #[arg(long, default_value_t = 10)]
    pub seconds: u64,
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub payer: u64,
    pub payee: u64,
    pub amount: u64,
}

impl Workload {
    /// The merchant's account.
    pub fn last_account(&self) -> u64 {
        self.accounts + 1
    }

    /// Those who are paid most are those who pay least.
    pub fn draw(&self) -> Payment {
        let rank = || (rand::random::<f64>().powi(self.skew) * self.accounts as f64) as u64;
        let (payer, to_merchant) = (1 + rank(), rand::rng().random_bool(self.merchant));
        let payee = if to_merchant { self.last_account() } else { self.accounts - rank() };
        let payment = Payment { payer, payee, amount: rand::random_range(AMOUNTS) };
        if payer == payee { self.draw() } else { payment }
    }

    /// What is scored of a run that starts now.
    pub fn scored(&self) -> Range<Instant> {
        let start = Instant::now() + Duration::from_secs(self.warmup);
        start..start + Duration::from_secs(self.seconds)
    }
}

/// Every balance as it must be, going by what the client was told.
pub struct Expected(Vec<AtomicU64>);

impl Expected {
    /// From the balances before the run, in the order of their accounts.
    pub fn new(balances: Vec<u64>) -> Self {
        Self(balances.into_iter().map(AtomicU64::new).collect())
    }

    pub fn apply(&self, Payment { payer, payee, amount }: Payment) {
        self.0[payer as usize - 1].fetch_sub(amount, Relaxed);
        self.0[payee as usize - 1].fetch_add(amount, Relaxed);
    }

    pub fn check(&self, balances: &[u64]) -> Result<()> {
        ensure!(balances.len() == self.0.len(), "accounts have come or gone");
        for (account, (&balance, expected)) in (1..).zip(balances.iter().zip(&self.0)) {
            let expected = expected.load(Relaxed);
            ensure!(balance == expected, "account {account} has {balance}, not {expected}");
        }
        Ok(())
    }
}

/// The waits of all that was due within a stretch of time.
pub struct Score {
    scored: Range<Instant>,
    waits_us: Histogram<u64>,
    last_answer: Instant,
}

impl Score {
    pub fn new(scored: Range<Instant>) -> Self {
        let waits_us = Histogram::new(3).expect("three digits are allowed");
        Self { last_answer: scored.end, scored, waits_us }
    }

    pub fn record(&mut self, due: Instant, answered: Instant) {
        if self.scored.contains(&due) {
            let wait_us = (answered - due).as_micros() as u64;
            self.waits_us.record(wait_us).expect("it grows as needed");
            self.last_answer = self.last_answer.max(answered);
        }
    }

    pub fn merged(mut self, other: Self) -> Self {
        self.waits_us += other.waits_us;
        Self { last_answer: self.last_answer.max(other.last_answer), ..self }
    }

    pub fn count(&self) -> u64 {
        self.waits_us.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.waits_us.value_at_quantile(quantile) as f64 / 1e3
    }

    /// Of an open loop. As for Tollgate, the time counts until the backlog is answered.
    pub fn report_open(&self) -> Value {
        self.report(self.last_answer)
    }

    /// Of a closed loop, which has as much in flight at the start as at the end.
    pub fn report_closed(&self) -> Value {
        self.report(self.scored.end)
    }

    fn report(&self, end: Instant) -> Value {
        let seconds = (end - self.scored.start).as_secs_f64();
        json!({
            "per_s": (self.count() as f64 / seconds) as u64,
            "p50_ms": self.quantile_ms(0.5),
            "p99_ms": self.quantile_ms(0.99),
            "p999_ms": self.quantile_ms(0.999),
        })
    }
}

/// The time to the next of arrivals that come at random.
pub fn gap(per_second: f64) -> Duration {
    Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / per_second)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_that_was_lost_or_made_twice_is_noticed() {
        let expected = Expected::new(vec![10, 10]);
        expected.apply(Payment { payer: 1, payee: 2, amount: 3 });
        assert!(expected.check(&[7, 13]).is_ok());
        for wrong in [&[10, 10][..], &[4, 16], &[7]] {
            assert!(expected.check(wrong).is_err());
        }
    }
}
