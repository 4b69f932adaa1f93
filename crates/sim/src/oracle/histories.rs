//! What still holds once shards have lost commits: those that serve never hold the same money twice.
//!
//! Each shard may now have many histories, so this keeps every state of its channels that any replica has
//! applied. The serving shards' books must be part of one consistent cut. That is, each of the other shards
//! must once have had a state with which every receipt that anybody has credited was also written.
//! This uses only the receipts, and none of the positions that a reconciliation goes by.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_ledger::{Books, Head, ShardId};

use super::{Check, Violation};

/// The rule that this checks.
pub const RULE: &str = "money held twice";

/// The number and hash of a receipt.
type Mark = (u64, u64);

fn mark(head: Head) -> Mark {
    (head.sequence, head.hash)
}

/// The ends of one shard's channels, by peer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChannelEnds {
    received: Vec<Mark>,
    sent: Vec<Mark>,
}

impl ChannelEnds {
    pub fn of(books: &Books) -> Self {
        let channels = (0..books.shards()).map(|peer| books.channel(peer));
        let (received, sent) = channels.map(|it| (mark(it.received), mark(it.sent))).unzip();
        Self { received, sent }
    }
}

/// A receipt, with the shards that it goes from and to.
type Sent = (ShardId, ShardId, Mark);

#[derive(Default)]
pub struct Histories {
    states: BTreeMap<ShardId, BTreeSet<ChannelEnds>>,
    /// The hashes of each receipt's channel, up to and with its own.
    chains: BTreeMap<Sent, Vec<u64>>,
}

impl Histories {
    pub fn note(&mut self, books: &Books) {
        let from = books.shard();
        if !self.states.entry(from).or_default().insert(ChannelEnds::of(books)) {
            return;
        }
        for to in 0..books.shards() {
            for receipt in books.channel(to).outbox.iter().map(|it| &it.receipt) {
                let sequence = receipt.head.sequence - 1;
                let mut before =
                    self.chains.range((from, to, (sequence, 0))..=(from, to, (sequence, !0)));
                let parent = before
                    .find(|((.., (_, hash)), _)| receipt.follows(Head { sequence, hash: *hash }));
                let mut chain = parent.map_or_else(Vec::new, |(_, chain)| chain.clone());
                chain.push(receipt.head.hash);
                assert_eq!(
                    chain.len() as u64,
                    receipt.head.sequence,
                    "every receipt is seen in escrow"
                );
                self.chains.insert((from, to, mark(receipt.head)), chain);
            }
        }
    }

    /// Whether some channel has had two different receipts under one number.
    pub fn have_forked(&self) -> bool {
        let numbers = self.chains.keys().map(|&(from, to, (sequence, _))| (from, to, sequence));
        BTreeSet::from_iter(numbers).len() < self.chains.len()
    }

    pub(super) fn check(&self, serving: &BTreeMap<ShardId, ChannelEnds>) -> Check {
        let credited = serving.iter().flat_map(|(&shard, ends)| credits(shard, ends)).collect();
        if self.can_complete(serving, &credited) {
            return Ok(());
        }
        Err(Violation { rule: RULE, detail: format!("no cut has all of {serving:?}") })
    }

    /// Searches for states of the other shards that have written all that is `credited`, and all that they credit.
    fn can_complete(
        &self,
        serving: &BTreeMap<ShardId, ChannelEnds>,
        credited: &BTreeSet<Sent>,
    ) -> bool {
        let has_written = |shard, ends: &ChannelEnds| {
            let mut needed = credited.iter().filter(|it| it.0 == shard);
            needed.all(|&it| self.leads_to(it, ends.sent[usize::from(it.1)]))
        };
        if !serving.iter().all(|(&shard, ends)| has_written(shard, ends)) {
            return false;
        }
        for (&shard, states) in self.states.iter().filter(|it| !serving.contains_key(it.0)) {
            // They come in order of their credits, so those that need no more than another are kept.
            let mut least = Vec::<&ChannelEnds>::new();
            for ends in states.iter().filter(|it| has_written(shard, it)) {
                let has_credited = |it: Sent| self.leads_to(it, ends.received[usize::from(it.0)]);
                if !least.iter().any(|other| credits(shard, other).all(has_credited)) {
                    least.push(ends);
                }
            }
            if !least.iter().any(|ends| credits(shard, ends).all(|it| credited.contains(&it))) {
                let with = |ends| credited.iter().copied().chain(credits(shard, ends)).collect();
                return least.into_iter().any(|ends| self.can_complete(serving, &with(ends)));
            }
        }
        true
    }

    /// Whether the channel of this receipt has it on the way to `end`.
    fn leads_to(&self, (from, to, (sequence, hash)): Sent, end: Mark) -> bool {
        let chain = self.chains.get(&(from, to, end));
        chain.and_then(|it| it.get(sequence as usize - 1)) == Some(&hash)
    }
}

/// The last receipt that `shard` has credited from each peer.
fn credits(shard: ShardId, ends: &ChannelEnds) -> impl Iterator<Item = Sent> {
    (0..).zip(&ends.received).filter(|(_, it)| it.0 > 0).map(move |(from, &it)| (from, shard, it))
}
