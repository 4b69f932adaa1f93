//! The IDs by which a receiver knows a repeat.
//!
//! A restored cluster gives recovered events new numbers and times. So the ID of a transfer's step comes from
//! what happened, and from the ledger, which is the same before and after a restore.
//!
//! Events from before version 20 keep the IDs that earlier releases gave them, since those may have been delivered.

use tollgate_ledger::{Event, Fact, Nonce, ShardId, Step, Tally, Transfer, WalletId};
use tollgate_wire::{Cluster, Cursor};
use xxhash_rust::xxh3::xxh3_64;

/// What tells one event from all others.
pub enum Identity {
    Lasting(String),
    /// Of an event from before version 20: its shard, its number and its mark.
    Earlier(ShardId, u64, (u64, Nonce)),
}

/// Gives one webhook's events their IDs.
pub struct Naming {
    cluster: String,
    ledger: String,
    is_restored: bool,
    /// Payer and payee see one event under two names.
    reader: Option<WalletId>,
}

impl Naming {
    pub fn new(cluster: &Cluster, reader: Option<WalletId>) -> Self {
        Self {
            cluster: cluster.id.clone(),
            ledger: Cluster::ledger_of(&cluster.id),
            is_restored: cluster.restored_from.is_some(),
            reader,
        }
    }

    /// The identity of the event at `place` on `shard`, whose events through `last_of_19` are from before version 20.
    pub fn identify(
        &self,
        shard: ShardId,
        place: Cursor,
        event: &Event,
        last_of_19: u64,
    ) -> Identity {
        let Event { at_ms, fact, .. } = event;
        if place.event <= last_of_19 {
            let subject_hash = || xxh3_64(subject(fact).as_bytes()) as Nonce;
            let mark =
                if self.is_restored { (*at_ms, subject_hash()) } else { (place.term, place.nonce) };
            return Identity::Earlier(shard, place.event, mark);
        }
        Identity::Lasting(match fact {
            Fact::Transfer { transfer, step, .. } => self.name_step(transfer, step),
            // These can happen again. So can a number, after lost commits, but not at the same time.
            _ => format!("{shard} {} {at_ms} {}", place.event, subject(fact)),
        })
    }

    /// An ID is decided once, so each of its legs takes each step once.
    fn name_step(&self, transfer: &Transfer, step: &Step) -> String {
        // A backup from before a doubling turns a payment between two shards into one within a shard.
        let is_debit = |reader| reader == transfer.id.wallet && transfer.payee() != Some(reader);
        let name = match step {
            Step::Completed if self.reader.is_some_and(is_debit) => Step::Debited(0).name(),
            Step::Completed => Step::Credited.name(),
            _ => step.name(),
        };
        let numbers = [
            transfer.leg().map_or(0, |leg| u64::from(leg.index) + 1),
            transfer.payee().map_or(0, WalletId::get),
            transfer.amount.0,
            // A refund that comes back is counted a second time.
            (step.tally() == Some(Tally::CLOSED)).into(),
        ];
        format!("{name} {numbers:?} {}", transfer.id)
    }

    /// The ID of a message with these events. A batch may be cut differently after a restart, so all count.
    pub fn id<'a>(&self, events: impl IntoIterator<Item = &'a Identity>) -> String {
        let reader = self.reader.map_or(0, WalletId::get);
        let mut lasting = format!("{} {reader}", self.ledger);
        let mut earlier = [self.cluster.as_bytes(), &reader.to_le_bytes()].concat();
        let (mut last_earlier, mut has_lasting) = (None, false);
        for event in events {
            match event {
                Identity::Lasting(name) => {
                    lasting.extend(["\n", name]);
                    has_lasting = true;
                }
                Identity::Earlier(shard, number, mark) => {
                    earlier.extend(number.to_le_bytes());
                    earlier.extend(mark.0.to_le_bytes());
                    earlier.extend(mark.1.to_le_bytes());
                    last_earlier = Some((shard, number));
                }
            }
        }
        let earlier = last_earlier
            .map(|(shard, number)| format!("msg_{shard}_{number}_{:016x}", xxh3_64(&earlier)));
        match earlier {
            Some(id) if !has_lasting => id,
            // Users choose their keys, so the hash must withstand a search for collisions.
            _ => {
                lasting.extend(earlier);
                format!("msg_{}", &blake3::hash(lasting.as_bytes()).to_hex()[..32])
            }
        }
    }
}

/// What an event is about.
fn subject(fact: &Fact) -> String {
    match fact {
        Fact::Term(term, nonce, _) => format!("{term} {nonce}"),
        Fact::Kept(id, _) => id.to_string(),
        Fact::Run(fact) => fact.run.to_string(),
        Fact::Opened(wallets, _) => format!("{wallets:?}"),
        Fact::Closed(wallet) => wallet.to_string(),
        Fact::Bounded(wallet, bounds, _) => {
            format!("{wallet} {} {:?}", bounds.min, bounds.max.map(|it| it.0))
        }
        Fact::Freeze(wallet, frozen, _) => format!("{wallet} {frozen}"),
        Fact::Transfer { transfer, .. } => format!("{} {}", transfer.id, transfer.amount),
    }
}
