//! The restored cluster's escrow: telling each receipt in doubt its end, and knowing when no more money will move.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tollgate_ledger::{PartId, Reason, Receipt, Recovered, ShardId, Step};
use tollgate_wire::{RECOVERY_WORK_MAX, Recovery};

use crate::{Plan, item::Item, stories::End};

/// How long a receipt that should move is waited for, before the run fails.
const PATIENCE_MS: u64 = 30_000;
/// How long one is waited for that a doubt may hold up. The backup may have its credit, which is then reported.
pub(crate) const PATIENCE_WITH_DOUBT_MS: u64 = 2_000;

/// The receipts from one shard to another.
struct Channel {
    /// The first few that their source has not dropped. Some may have arrived.
    receipts: Vec<Receipt>,
    /// The first few in doubt that wait at their destination.
    held: Vec<Receipt>,
    /// Since when it has been at its [place](Self::place).
    since_ms: u64,
}

impl Channel {
    fn place(&self) -> [Option<u64>; 2] {
        [&self.receipts, &self.held].map(|it| it.first().map(|it| it.head.sequence))
    }

    /// The receipts that are next to arrive, as far as that is known.
    fn next(&self) -> &[Receipt] {
        if self.held.is_empty() { &self.receipts } else { &self.held }
    }
}

pub(crate) struct Escrow<'a> {
    plan: &'a Plan<'a>,
    /// By source and destination. None is empty.
    channels: BTreeMap<(ShardId, ShardId), Channel>,
    /// How many receipts are in doubt, listed or not.
    pub in_doubt: u64,
    /// The ends of what an earlier run had sent. A backup from the middle of a recovery has put that in doubt again.
    resent: HashMap<PartId, End>,
}

impl<'a> Escrow<'a> {
    pub fn new(plan: &'a Plan<'a>) -> Self {
        Self { plan, channels: BTreeMap::new(), in_doubt: 0, resent: HashMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    /// Takes each shard's latest word, and says whether anything has moved.
    pub fn update(&mut self, replies: &mut [Recovery], now_ms: u64) -> bool {
        let mut earlier = std::mem::take(&mut self.channels);
        let (mut has_moved, map) = (false, self.plan.input.map());
        self.in_doubt = replies.iter().map(|it| it.in_doubt).sum();
        let mut held = BTreeMap::new();
        for (shard, reply) in (0..).zip(replies) {
            for receipts in std::mem::take(&mut reply.escrow) {
                let Some(payee) = receipts.first().and_then(Receipt::beneficiary) else { continue };
                match map.shard_of(payee) {
                    target if target == shard => {
                        held.insert(
                            (map.shard_of(receipts[0].transfer.id.wallet), target),
                            receipts,
                        );
                    }
                    target => {
                        let channel = Channel { receipts, held: Vec::new(), since_ms: now_ms };
                        self.channels.insert((shard, target), channel);
                    }
                }
            }
        }
        for (key, channel) in &mut self.channels {
            channel.held = held.remove(key).unwrap_or_default();
            match earlier.remove(key).filter(|it| it.place() == channel.place()) {
                Some(same) => channel.since_ms = same.since_ms,
                None => has_moved = true,
            }
        }
        has_moved || !earlier.is_empty()
    }

    /// Begins to wait anew, because receipts that stood still are about to be told their ends.
    pub fn wake(&mut self, now_ms: u64) {
        self.channels.values_mut().for_each(|it| it.since_ms = now_ms);
    }

    /// Notes the ends of an outcome whose money is still under way.
    pub fn note_under_way(&mut self, item: &Item, now_ms: u64) {
        let is_waiting = |it: &Channel| it.next().iter().any(|it| self.lacks_end(it));
        if self.channels.values().any(is_waiting) {
            self.wake(now_ms);
        }
        let ended =
            item.parts().filter(|(_, it)| matches!(it, Step::Completed | Step::Refunded(_)));
        self.resent.extend(ended.map(|(part, step)| (part.part_id(), step.failure().0)));
    }

    fn end(&self, receipt: &Receipt) -> Option<End> {
        let part = &receipt.transfer;
        self.plan.stories.end_of_escrow(part).or_else(|| self.resent.get(&part.part_id()).copied())
    }

    fn lacks_end(&self, receipt: &Receipt) -> bool {
        receipt.is_in_doubt() && self.end(receipt).is_none()
    }

    /// The listed receipts whose end no event tells, each with the reason if the events show that it came back.
    pub fn doubts(&self) -> impl Iterator<Item = (&Receipt, Option<Reason>)> {
        self.channels.values().map(Channel::next).flat_map(|receipts| {
            let doubts = receipts.iter().filter(|it| self.lacks_end(it));
            doubts.map(|it| (it, self.likely_return(it, receipts)))
        })
    }

    fn likely_return(&self, receipt: &Receipt, channel: &[Receipt]) -> Option<Reason> {
        // After a doubling several of the lost cluster's channels are one here, and their order proves nothing.
        let map = self.plan.input.map();
        let was_doubled = self.plan.extents.lanes.keys().any(|&it| it >= map.shard_count());
        let mut behind = channel.iter().filter(|it| it.head.sequence > receipt.head.sequence);
        let is_credited = |it: &Receipt| it.is_in_doubt() && self.end(it) == Some(None);
        self.plan.likely_return(&receipt.transfer, !was_doubled && behind.any(is_credited))
    }

    /// For each shard, the ends of the receipts that wait there. With `guessed`, those that no event tells are
    /// guessed, and named in it.
    pub fn arrivals(
        &self,
        mut guessed: Option<&mut BTreeSet<String>>,
    ) -> Vec<Vec<(Recovered, bool)>> {
        let mut requests = vec![Vec::new(); self.plan.input.shared.len()];
        let mut waiting = Vec::new();
        for (&(source, target), channel) in &self.channels {
            let receipts = channel.next();
            let doubts = receipts.iter().enumerate().filter(|(_, it)| it.is_in_doubt());
            waiting.extend(doubts.map(|(place, it)| (place, source, target, it, receipts)));
        }
        // What waits far back in one channel must not crowd out the first of another.
        waiting.sort_by_key(|&(place, ..)| place);
        for (_, source, target, receipt, channel) in waiting {
            let (request, sequence) = (&mut requests[usize::from(target)], receipt.head.sequence);
            let arrival = match (self.end(receipt), &mut guessed) {
                _ if request.len() >= RECOVERY_WORK_MAX / 2 => continue,
                (Some(end), _) => Recovered::Arrived(source, sequence, end),
                (None, None) => continue,
                (None, Some(guessed)) => {
                    guessed.insert(receipt.transfer.part_id().to_string());
                    match self.likely_return(receipt, channel) {
                        Some(reason) => Recovered::Arrived(source, sequence, Some(reason)),
                        None => Recovered::Unrecorded(source, sequence),
                    }
                }
            };
            request.push((arrival, true));
        }
        requests
    }

    /// Whether any receipt may still arrive. It fails if one has stood still for long, and no doubt explains that.
    /// While ends are guessed, none does.
    pub fn is_moving(&self, now_ms: u64, guesses: bool) -> Result<bool> {
        let mut is_moving = false;
        let listed =
            self.channels.values().flat_map(|it| &it.receipts).filter(|it| it.is_in_doubt());
        let has_unlisted_doubts = (listed.count() as u64) < self.in_doubt;
        for (&(source, target), channel) in &self.channels {
            // A receipt that has gone back is reported only after its return, which may wait behind a doubt.
            let reverse = self.channels.get(&(target, source));
            let is_held_up = !guesses
                && (self.lacks_end(&channel.next()[0])
                    || reverse.is_some_and(|it| it.next().iter().any(|it| self.lacks_end(it))));
            let waited_ms = now_ms - channel.since_ms;
            is_moving |= waited_ms < if is_held_up { PATIENCE_WITH_DOUBT_MS } else { PATIENCE_MS };
            ensure!(
                is_held_up || waited_ms < PATIENCE_MS || (has_unlisted_doubts && !guesses),
                "no money has moved from shard {source} to shard {target} for {} s; see `tollgate status`, \
                 and run this again",
                PATIENCE_MS / 1_000
            );
        }
        Ok(is_moving)
    }
}
