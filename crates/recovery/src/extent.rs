//! Which events of each lane the input has, and where an upper half begins.

use std::collections::BTreeMap;

use tollgate_ledger::{Fact, ShardId, ShardMap, WalletId};

use crate::{Input, Record};

/// Events that are missing since the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub shard: ShardId,
    pub first: u64,
    pub last: u64,
}

/// The shard whose upper half this one is, if it is younger than a backup of so many shards.
pub fn parent(shard: ShardId, restored_count: u16) -> Option<ShardId> {
    Some(shard - (restored_count << (shard / restored_count).checked_ilog2()?))
}

/// What the input has of one lane, beyond the backup.
#[derive(Default)]
pub(crate) struct Extent {
    /// The first and the last number of each unbroken stretch.
    stretches: Vec<(u64, u64)>,
    /// The events that begin terms.
    terms: Vec<u64>,
    /// Its own events begin after this one.
    pub birth: u64,
    /// All events after this one are recent.
    pub old_through: u64,
}

impl Extent {
    pub fn first(&self) -> u64 {
        self.stretches[0].0
    }
}

/// The lanes that have any event beyond the backup.
pub(crate) struct Extents {
    pub lanes: BTreeMap<ShardId, Extent>,
    pub gaps: Vec<Gap>,
    restored_count: u16,
}

impl Extents {
    pub fn new(input: &Input) -> Self {
        Self { lanes: BTreeMap::new(), gaps: Vec::new(), restored_count: input.map().shard_count() }
    }

    /// Notes the next event of a lane.
    pub fn note(
        &mut self,
        input: &Input,
        lane: ShardId,
        &Record { number, at_ms, ref fact }: &Record,
    ) {
        let extent = self.lanes.entry(lane).or_default();
        match extent.stretches.last_mut() {
            Some((_, last)) if *last + 1 == number || !input.are_numbered => *last = number,
            _ => extent.stretches.push((number, number)),
        }
        extent.terms.extend(matches!(fact, Fact::Term(..)).then_some(number));
        if at_ms <= input.recent_after_ms {
            extent.old_through = number;
        }
    }

    /// Works out the births and the gaps, once all events have been noted.
    pub fn finish(&mut self, input: &Input) {
        for lane in Vec::from_iter(self.lanes.keys().rev().copied()) {
            let birth = self.inherited(lane).max(input.shared_through(lane));
            let extent = self.lanes.get_mut(&lane).expect("it is listed");
            let (first, has_old) = (extent.first(), extent.old_through > 0);
            (extent.birth, extent.old_through) = (birth, extent.old_through.max(birth));
            // Whatever its clock says, a parent's events are no younger than its half's.
            let ancestor = self.ancestor(lane).filter(|_| has_old);
            if let Some(ancestor) = ancestor.and_then(|it| self.lanes.get_mut(&it)) {
                ancestor.old_through = ancestor.old_through.max(first - 1);
            }
        }
        for (&shard, extent) in self.lanes.iter().filter(|_| input.are_numbered) {
            let mut through = extent.birth;
            for &(first, last) in &extent.stretches {
                let gap = Gap { shard, first: through + 1, last: first - 1 };
                self.gaps.extend((gap.first <= gap.last).then_some(gap));
                through = last;
            }
        }
    }

    /// The last event that an upper half surely has from its parent. Both halves begin with the start of a term,
    /// under the same number.
    fn inherited(&self, lane: ShardId) -> u64 {
        let Some(parent) = parent(lane, self.restored_count).and_then(|it| self.lanes.get(&it))
        else {
            return 0;
        };
        let own = &self.lanes[&lane];
        let first = own.first();
        match parent.stretches.iter().rfind(|(start, _)| *start <= first) {
            Some(&(_, last)) if last < first && own.terms.first() == Some(&first) => last,
            _ => parent.terms.iter().rfind(|&&it| it <= first).map_or(0, |it| it - 1),
        }
    }

    fn lineage(&self, lane: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(lane), |&it| parent(it, self.restored_count))
    }

    /// The nearest lane with events that this one descends from.
    pub fn ancestor(&self, lane: ShardId) -> Option<ShardId> {
        self.lineage(lane).skip(1).find(|it| self.lanes.contains_key(it))
    }

    /// The lane that a wallet was in at last.
    pub fn lane_of(&self, wallet: WalletId) -> ShardId {
        let highest = self.lanes.keys().next_back().map_or(0, |it| it / self.restored_count);
        let count = self.restored_count.saturating_mul((highest + 1).next_power_of_two());
        ShardMap::first(count).shard_of(wallet)
    }

    /// Whether no event is missing between the backup and the lane's last.
    pub fn is_whole(&self, lane: ShardId) -> bool {
        self.lineage(lane).all(|lane| self.gaps.iter().all(|it| it.shard != lane))
    }
}
