//! When the reports of other shards are honoured.
//!
//! The reports on a payroll arrive one by one from every shard, and each would cause a packet of
//! answers. So while a leader's [rounds](super::rounds) are bulk ones, it lets the reports gather for a
//! moment. At other times a report does not wait.

use std::time::{Duration, Instant};

use tollgate_ledger::ShardId;

/// The least time between two batches of reports.
const GAP: Duration = Duration::from_millis(1);

/// The shards whose reports have arrived, and have not been looked at.
pub(super) struct Reporters {
    shards: Vec<ShardId>,
    due: Instant,
}

impl Reporters {
    pub fn new(now: Instant) -> Self {
        Self { shards: Vec::new(), due: now }
    }

    pub fn push(&mut self, shard: ShardId) {
        if !self.shards.contains(&shard) {
            self.shards.push(shard);
        }
    }

    /// The next shard of the batch, if that is due. The gap begins when the last has been taken.
    pub fn pop_due(&mut self, now: Instant, is_bulk: bool) -> Option<ShardId> {
        let shard = self.shards.pop_if(|_| now >= self.due)?;
        if is_bulk && self.shards.is_empty() {
            self.due = now + GAP;
        }
        Some(shard)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        (!self.shards.is_empty()).then_some(self.due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_gather_only_during_bulk_rounds_and_then_have_a_timer() {
        let now = Instant::now();
        let mut reporters = Reporters::new(now);
        for (shard, is_bulk) in [(1, false), (2, true)] {
            reporters.push(shard);
            assert_eq!(reporters.pop_due(now, is_bulk), Some(shard));
        }
        [3, 4, 3].into_iter().for_each(|shard| reporters.push(shard));
        assert_eq!(reporters.pop_due(now, true), None);
        let due = reporters.next_wake().unwrap();
        assert_eq!(due, now + GAP);
        assert_eq!([(); 3].map(|()| reporters.pop_due(due, true)), [Some(4), Some(3), None]);
    }
}
