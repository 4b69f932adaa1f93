//! The batches in memory: one that takes events, those that wait for the disk, and the one last
//! written, since the newest events are the most read. That last is kept only within the archive's
//! own share of memory.

use std::{collections::VecDeque, iter, mem, ops::Range, sync::Arc};

use tollgate_ledger::{Event, EventOrigin, Mark, Query, TransferId};

use super::{
    batch::Batch,
    batch_index::NewestKeys,
    budget::Share,
    filter::Filter,
    key::{IndexKey, Secret},
    reader::EncodedEvents,
    store::Floor,
    undated::Undated,
};

pub(super) struct Recent {
    open: Batch,
    /// Oldest first.
    unwritten: VecDeque<Arc<Batch>>,
    written: Option<Arc<Batch>>,
    /// Kept only for its memory.
    retired: Option<Batch>,
    /// Of the dated keys on disk.
    pub filter: Filter,
    pub undated: Undated,
    /// What is no longer needed, and as much of that as the disk says too.
    pub floor: Floor,
    pub durable_floor: Floor,
    /// Whether the folder has yet to be marked for damage that was found.
    pub is_marking: bool,
}

/// What memory alone can tell about a key.
pub(super) enum Lookup {
    Found(u64),
    Absent,
    Unknown,
}

impl Recent {
    pub fn new(last: u64, floor: Floor, filter: Filter, undated: Undated, share: Share) -> Self {
        let open = Batch::new(last + 1, share.batch_events);
        Self {
            open,
            unwritten: VecDeque::new(),
            written: None,
            retired: None,
            filter,
            undated,
            floor,
            durable_floor: floor,
            is_marking: false,
        }
    }

    pub fn last(&self) -> u64 {
        self.open.numbers().end - 1
    }

    /// The last event on disk.
    pub fn durable(&self) -> u64 {
        self.unwritten.front().map_or(&self.open, Arc::as_ref).numbers().start - 1
    }

    pub fn unwritten(&self) -> usize {
        self.unwritten.len()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.open.encoded_bytes() + self.unwritten.iter().map(|it| it.encoded_bytes()).sum::<u64>()
    }

    /// How many batches it cannot do without.
    pub fn needed(&self) -> usize {
        1 + self.unwritten.len()
    }

    /// How many batches have memory.
    #[cfg(test)]
    pub fn allocated(&self) -> usize {
        self.batches().chain(&self.retired).filter(|batch| batch.has_memory()).count()
    }

    pub fn is_unsealed(&self, number: u64) -> bool {
        self.open.numbers().contains(&number)
    }

    /// Adds an event, and says whether it is time to seal.
    #[inline]
    pub fn push(&mut self, event: &Event, key: Option<&IndexKey>) -> bool {
        self.open.push(event, key);
        if let Some(key) = key.filter(|key| key.date.is_none()) {
            self.undated.add(key);
        }
        self.open.is_full()
    }

    /// Must follow each push, before the batch is sealed.
    #[inline]
    pub fn update(&self, newest: &mut NewestKeys) {
        newest.follow(&self.open.index, || self.earlier_high());
    }

    pub fn note_copied(&mut self, through: EventOrigin) {
        self.open.copied = Some(through);
    }

    /// Queues the open batch for the disk.
    pub fn seal(&mut self, share: Share) {
        let (first, capacity) = (self.last() + 1, share.batch_events);
        let is_tight = self.needed() + 1 >= share.batches;
        let written = self.written.take_if(|_| is_tight).and_then(Arc::into_inner);
        let next = match self.retired.take().or(written) {
            Some(used) => used.recycle(first, capacity),
            None => Batch::new(first, capacity),
        };
        self.unwritten.push_back(Arc::new(mem::replace(&mut self.open, next)));
        self.undated.note_sealed();
    }

    /// Gives up all events before number `first`, which is the next.
    pub fn skip_to(&mut self, first: u64, share: Share) {
        if !self.open.numbers().is_empty() {
            self.seal(share);
        }
        self.open = Batch::new(first, share.batch_events);
        self.floor.dropped = first - 1;
    }

    pub fn to_write(&self) -> Vec<Arc<Batch>> {
        self.unwritten.iter().cloned().collect()
    }

    /// Notes that the oldest `count` unwritten batches are on disk, and in `filter`. Returns what
    /// this makes needless, so that the caller can free it outside the lock.
    pub fn note_written(
        &mut self,
        count: usize,
        filter: Filter,
        share: Share,
    ) -> (Vec<Batch>, Filter) {
        let mut needless = Vec::new();
        for batch in self.unwritten.drain(..count) {
            needless.extend(self.written.replace(batch).and_then(Arc::into_inner));
        }
        needless.extend(self.retired.take());
        match share.batches.saturating_sub(self.needed()) {
            0 => needless.extend(self.written.take().and_then(Arc::into_inner)),
            1 => {}
            _ => self.retired = needless.pop(),
        }
        (needless, mem::replace(&mut self.filter, filter))
    }

    pub fn find(&self, key: &IndexKey) -> Lookup {
        if key.date.is_none() && self.undated.rules_out(key) {
            return Lookup::Absent;
        }
        match self.batches().find_map(|batch| batch.find(key)) {
            Some(number) if number > self.floor.dropped => Lookup::Found(number),
            None if self.may_be_on_disk(key) => Lookup::Unknown,
            Some(_) | None => Lookup::Absent,
        }
    }

    pub fn anticipate<'a>(&self, ids: impl Iterator<Item = &'a TransferId>, secret: &Secret) {
        let earlier = || self.batches().skip(1);
        let earlier_high = self.earlier_high().unwrap_or(0);
        for key in ids.map(|id| IndexKey::new(Mark::Decision, id, secret)) {
            self.open.index.anticipate(key.hash());
            if key.date.is_none() {
                // Nearly every new key is ruled out before any batch is asked.
                self.undated.anticipate(&key);
            } else if key.date <= Some(earlier_high) {
                earlier()
                    .filter(|it| key.date <= it.high())
                    .for_each(|it| it.index.anticipate(key.hash()));
                self.filter.anticipate(&key);
            }
        }
    }

    /// Adds the first of `wanted` to `events`, and perhaps more, unless it is only on disk.
    pub fn read(&self, wanted: Range<u64>, events: &mut Vec<Event>) -> bool {
        let Some(batch) = self.batches().find(|it| it.numbers().contains(&wanted.start)) else {
            return false;
        };
        events
            .extend((wanted.start..wanted.end.min(batch.numbers().end)).map(|it| batch.decode(it)));
        true
    }

    /// Does what [`Self::read`] does, and leaves them encoded.
    pub fn copy(&self, wanted: Range<u64>, events: &mut EncodedEvents) {
        let batch = self.batches().find(|it| it.numbers().contains(&wanted.start));
        batch.inspect(|it| it.copy(wanted, events));
    }

    /// As much of the answer as is in memory, unless it begins on disk.
    pub fn answer(&self, query: &Query, secret: &Secret) -> Option<Vec<Event>> {
        if let Query::Transfer(id) = query
            && let Lookup::Unknown = self.find(&IndexKey::new(Mark::Decision, id, secret))
        {
            return None;
        }
        if let Query::Refunds(payment) = query {
            let mut needs_disk = false;
            payment.last_refund(|mark| {
                let lookup = self.find(&IndexKey::new(mark, &payment.transfer, secret));
                needs_disk |= matches!(lookup, Lookup::Unknown);
                matches!(lookup, Lookup::Found(_))
            });
            return (!needs_disk).then(Vec::new);
        }
        let kept = self.floor.dropped + 1..=self.last();
        let events = query.run(|from, limit| {
            let (mut events, end) = (Vec::new(), from + limit as u64);
            let mut has_more = kept.contains(&from);
            while has_more && events.len() < limit {
                has_more = self.read(from + events.len() as u64..end, &mut events);
            }
            events
        });
        let is_on_disk = events.is_empty() && query.first().is_some_and(|it| kept.contains(&it));
        (!is_on_disk).then_some(events)
    }

    /// The highest date of any key that is not in the open batch.
    fn earlier_high(&self) -> Option<u128> {
        self.batches().skip(1).map(Batch::high).fold(self.filter.high(), Ord::max)
    }

    fn may_be_on_disk(&self, key: &IndexKey) -> bool {
        if key.date.is_some() {
            return self.filter.may_hold(key);
        }
        let oldest = self.batches().map(|batch| batch.numbers().start).min();
        !self.undated.has_missed(key, oldest.expect("one is open") - 1)
    }

    /// Newest first, since an event that a skip has given up may have the key of a later one.
    fn batches(&self) -> impl Iterator<Item = &Batch> {
        iter::once(&self.open)
            .chain(self.unwritten.iter().rev().chain(&self.written).map(Arc::as_ref))
    }
}
