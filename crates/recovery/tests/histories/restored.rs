//! A cluster of real books that has been restored. Its receipts take a random time, and a run can be cut short.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tollgate_ledger::{Amount, Op, Recovered, ShardId, Stage, VERSION_20, WalletId};
use tollgate_recovery::Shards;
use tollgate_wire::{RECOVERY_WORK_MAX, Recovery};

use crate::lost::{START_MS, Shard, home};

/// Far fewer than a leader lists, so that short histories have channels which are listed in part.
const LISTED_MAX: usize = 4;
const AT_MS: u64 = START_MS + 3_600_000;

pub struct Restored {
    pub shards: Vec<Shard>,
    rng: StdRng,
    /// What the leaders keep, by target, source and sequence number: whether a receipt in doubt was credited.
    freed: BTreeMap<(ShardId, ShardId, u64), bool>,
    now_ms: u64,
    /// How many more requests are answered.
    pub budget: usize,
}

impl Restored {
    pub fn new(backup: &[Shard], seed: u64) -> Self {
        let mut shards = backup.to_vec();
        shards.iter_mut().for_each(|it| it.books.await_outcomes());
        let (rng, freed) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        Self { shards, rng, freed, now_ms: 0, budget: usize::MAX }
    }

    pub fn finalize(&mut self) {
        let op = Op::Upgrade(Stage::at(VERSION_20));
        self.shards.iter_mut().for_each(|it| assert!(it.apply(&op, AT_MS)));
    }

    /// Credits receipts and settles them, each with this chance.
    fn exchange(&mut self, chance: f64) {
        let count = self.shards.len() as u16;
        for (source, target) in (0..count).flat_map(|it| (0..count).map(move |other| (it, other))) {
            let sent = self.shards[usize::from(source)].books.channel(target).clone();
            let own = &mut self.shards[usize::from(target)];
            if sent.outbox.is_empty() || !self.rng.random_bool(chance) {
                continue;
            }
            for mut receipt in
                sent.after(own.books.channel(source).received.sequence).map(|it| it.receipt.clone())
            {
                match self.freed.get(&(target, source, receipt.head.sequence)) {
                    _ if !receipt.is_in_doubt()
                        || own.books.known_return(source, &receipt).is_some() => {}
                    Some(true) => receipt.mark_recovered(),
                    Some(false) => {}
                    None => break,
                }
                assert!(own.apply(&Op::Credit { source, term: 1, receipt }, AT_MS));
            }
            let report = own.books.channel(source).report();
            self.shards[usize::from(source)].apply(&Op::Settle(target, report), AT_MS);
        }
    }

    fn answer(&mut self, shard: ShardId, outcomes: Vec<(Recovered, bool)>) -> Recovery {
        assert!(outcomes.iter().map(|(it, _)| it.work()).sum::<usize>() <= RECOVERY_WORK_MAX);
        let freed = outcomes.iter().filter_map(|(it, _)| it.frees());
        self.freed.extend(freed.map(|((source, sequence), it)| ((shard, source, sequence), it)));
        let own = &mut self.shards[usize::from(shard)];
        let (op, fits) = own.books.rehearse([].iter(), outcomes, &own.archive).unwrap();
        assert!(own.apply(&op, AT_MS), "what was rehearsed does not apply");
        let mut reply = Recovery { fits, ..Recovery::default() };
        for outbox in (0..own.books.shards()).map(|it| &own.books.channel(it).outbox) {
            let receipts = outbox.iter().map(|it| &it.receipt);
            reply.in_doubt += receipts.clone().filter(|it| it.is_in_doubt()).count() as u64;
            reply
                .escrow
                .extend((!outbox.is_empty()).then(|| receipts.take(LISTED_MAX).cloned().collect()));
        }
        let shards = self.shards.iter().map(|it| &it.books);
        for source in shards.clone() {
            let received =
                shards.clone().nth(shard.into()).unwrap().channel(source.shard()).received;
            let held = source.channel(shard).after(received.sequence).map(|it| &it.receipt);
            let doubts =
                Vec::from_iter(held.take(LISTED_MAX).filter(|it| it.is_in_doubt()).cloned());
            reply.escrow.extend((!doubts.is_empty()).then_some(doubts));
        }
        reply
    }
}

impl Shards for Restored {
    async fn ask(&mut self, requests: Vec<Vec<(Recovered, bool)>>) -> Result<Vec<Recovery>> {
        let mut replies = Vec::new();
        for (shard, outcomes) in (0..).zip(requests) {
            ensure!(self.budget > 0, "interrupted");
            self.budget -= 1;
            replies.push(self.answer(shard, outcomes));
            self.exchange(0.5);
        }
        // A new leader has forgotten what the last was told.
        if self.rng.random_bool(0.02) {
            self.freed.clear();
        }
        Ok(replies)
    }

    async fn debts(&mut self, wallets: &[WalletId]) -> Result<Vec<Amount>> {
        let debt = |&id: &WalletId| {
            let books = &home(&self.shards, id).books;
            let Some(wallet) = books.wallet(id) else { return Amount::ZERO };
            let held: i128 = books.holds_of(id, None).map(|it| i128::from(it.remaining.0)).sum();
            let lacked = Amount::clamped(held - books.final_balance(id, wallet).0);
            lacked.beyond(books.bounds(id, wallet).0.overdraft())
        };
        Ok(wallets.iter().map(debt).collect())
    }

    async fn pause(&mut self) {
        self.now_ms += 250;
        self.exchange(1.0);
    }

    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn note_recovered(&mut self, _: &Recovered) {}
}
