//! Which wallets this process has only just paid from another shard.
//!
//! A busy leader gathers its offers before it sends them, since nobody is about to spend money that
//! they have not heard of. The exception is whoever paid it. So when a wallet spends right after
//! being paid, the client tells the leader that the money came from to hurry.
//!
//! This is only a hint. Forgetting a payment makes the spend wait a little, and a mistake costs a
//! packet. So the table is small, takes no lock, and is shared by all of a process's clients.

use std::{
    hash::BuildHasher,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use foldhash::quality::RandomState;
use tollgate_ledger::{ShardId, WalletId};

/// How long a payment is remembered, which is longer than leaders gather by default.
const REMEMBERED_MS: u16 = 150;
const SLOT_BITS: u32 = 14;

pub(crate) static PAYEES: LazyLock<Payees> = LazyLock::new(Payees::new);

pub(crate) struct Payees {
    began: Instant,
    /// Seeded at random, so that no caller can pick a wallet that displaces another's.
    hasher: RandomState,
    /// Each has 32 bits of a wallet's hash, 16 of the time in ms, and the payer's shard.
    slots: Box<[AtomicU64]>,
}

impl Payees {
    fn new() -> Self {
        let slots = (0..1 << SLOT_BITS).map(|_| 0.into()).collect();
        Self { began: Instant::now(), hasher: RandomState::default(), slots }
    }

    /// A hint that `wallet` is about to be noted or taken. Other threads write here too.
    pub fn anticipate(&self, wallet: WalletId) {
        tollgate_ledger::prefetch(self.slot(wallet).0);
    }

    pub fn note(&self, now: Instant, payee: WalletId, from: ShardId) {
        let (slot, mark) = self.slot(payee);
        slot.store(mark << 32 | u64::from(self.ms(now)) << 16 | u64::from(from), Relaxed);
    }

    /// The shard that has only just paid `payer`, which is then forgotten.
    pub fn take(&self, now: Instant, payer: WalletId) -> Option<ShardId> {
        let (slot, mark) = self.slot(payer);
        let noted = Some(slot.load(Relaxed)).filter(|noted| noted >> 32 == mark)?;
        slot.store(0, Relaxed);
        // Another thread's `now` may be a little ahead of ours.
        let age_ms = self.ms(now).wrapping_sub((noted >> 16) as u16) as i16;
        (age_ms.unsigned_abs() <= REMEMBERED_MS).then_some(noted as ShardId)
    }

    fn slot(&self, wallet: WalletId) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one(wallet);
        (&self.slots[(hash >> (64 - SLOT_BITS)) as usize], u64::from((hash >> 16) as u32 | 1))
    }

    fn ms(&self, now: Instant) -> u16 {
        now.saturating_duration_since(self.began).as_millis() as u16
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_payment_is_recalled_once_and_only_while_it_is_recent() {
        let (payees, now) = (Payees::new(), Instant::now());
        let [alice, bob] = ["1", "2"].map(|id| id.parse().unwrap());
        payees.note(now, alice, 7);
        assert_eq!([bob, alice, alice].map(|it| payees.take(now, it)), [None, Some(7), None]);
        payees.note(now, alice, 7);
        assert_eq!(payees.take(now + Duration::from_secs(1), alice), None);
    }
}
