//! What an event loop and a shipment's tasks share. Nobody holds its lock while waiting.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tokio::{
    sync::{Notify, oneshot},
    task::AbortHandle,
};
use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books};
use tollgate_replica::{Replica, Slice};
use tollgate_wire::{StoreStatus, StoreTarget};

use super::check::Findings;
use crate::layout::{EventId, LogName};

/// A first base is of use only once every other shard has shipped its log up to that time.
const SETTLING: Duration = super::IDLE_INTERVAL.saturating_add(Duration::from_millis(500));
/// What a slice takes beside its entries, for each shard of its cluster and in all.
const WITNESS_BYTES: usize = 16;
const SLICE_BYTES: usize = 256;

/// A slice that waits to be shipped.
#[derive(Clone)]
pub struct Item {
    pub slice: Arc<Slice>,
    /// For how long nothing has followed it, if the shard is idle.
    pub idle: Option<Duration>,
    /// None of its entries is older.
    since: Instant,
}

impl Item {
    pub fn of(since: Instant, slice: Arc<Slice>) -> Self {
        Self { slice, idle: None, since }
    }

    /// One with no entries, at the end of what this replica has applied.
    pub fn empty(now: Instant, replica: &Replica<impl Archive>, idle: Option<Duration>) -> Self {
        Self { slice: Slice::empty(replica.applied(), replica.books()).into(), idle, since: now }
    }

    fn bytes(&self) -> usize {
        self.slice.bytes.len() + self.slice.witnessed.len() * WITNESS_BYTES + SLICE_BYTES
    }
}

/// The books as they were after one entry, which has been queued.
pub struct Frozen {
    pub position: Position,
    pub books: Books,
}

pub struct Shared {
    state: Mutex<State>,
    /// There is something in the queue, or the shipment has ended.
    pub changed: Notify,
    pub ended: Notify,
}

pub struct State {
    queue: VecDeque<Item>,
    queued_bytes: usize,
    /// An empty item at the end of all that has been queued.
    mark: Item,
    pub has_ended: bool,
    /// Set if it ends because the cluster has [left this store](crate::layout::LogHeader::successor).
    pub successor: Option<String>,
    /// The number of the books' last event, and of the last that they have forgotten.
    pub last_event: u64,
    pub forgotten: u64,
    pub wants_books: Option<oneshot::Sender<Frozen>>,
    /// It must end with the shipment, or a store that hangs would keep its turn from the next.
    pub base_task: Option<AbortHandle>,
    /// The object of the log that is being written, or comes next.
    pub next: Option<LogName>,
    /// The history in the store is known to be whole through this event.
    pub stored_event: Option<EventId>,
    /// Whether the log that it has written names a base. Only the `findings` tell whether the store has them.
    pub is_restorable: bool,
    /// When the first base since the last gap was named in the log.
    pub based_at: Option<Instant>,
    /// How old the oldest commit is that has left the queue, and cannot be restored yet.
    pub behind_since: Option<Instant>,
    pub findings: Findings,
    pub log_error: Option<String>,
    pub base_error: Option<String>,
}

impl Shared {
    pub fn new(now: Instant, mark: Item, books: &Books) -> Self {
        let state = State {
            queue: VecDeque::new(),
            queued_bytes: 0,
            mark,
            has_ended: false,
            successor: None,
            last_event: books.last_event(),
            forgotten: books.horizon().forgotten(),
            wants_books: None,
            base_task: None,
            next: None,
            stored_event: None,
            is_restorable: false,
            based_at: None,
            behind_since: Some(now),
            findings: Findings::new(now),
            log_error: None,
            base_error: None,
        };
        Self { state: Mutex::new(state), changed: Notify::new(), ended: Notify::new() }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        crate::lock(&self.state)
    }

    /// Queues `items`, which end at `mark`. Older ones are dropped as far as they have no `room`.
    pub fn push(&self, items: Vec<Item>, mark: Item, room: usize) {
        let mut state = self.lock();
        while state.queued_bytes > room && state.pop().is_some() {}
        state.queued_bytes += items.iter().map(Item::bytes).sum::<usize>();
        state.queue.extend(items);
        state.mark = mark;
        self.changed.notify_one();
    }

    /// Has an object written, even if there are no entries for it.
    pub fn push_mark(&self) {
        let mut state = self.lock();
        let mark = Item { since: super::now(), ..state.mark.clone() };
        state.queued_bytes += mark.bytes();
        state.queue.push_back(mark);
        self.changed.notify_one();
    }

    /// Whether some slice continues a log that ends at `last`.
    pub fn continues(&self, last: Position) -> bool {
        self.lock().queue.iter().any(|it| it.slice.continues(last))
    }

    /// Takes the slices of the next object, and says whether they continue a log that ends at `last`.
    pub fn take(&self, last: Option<Position>, bytes_max: usize) -> (Vec<Item>, bool) {
        let mut state = self.lock();
        let next = last.and_then(|last| state.queue.iter().position(|it| it.slice.continues(last)));
        (0..next.unwrap_or(0)).for_each(|_| _ = state.pop());
        let (mut items, mut bytes) = (Vec::<Item>::new(), 0);
        while let Some(item) = state.queue.front()
            && items.last().is_none_or(|it| it.slice.last == item.slice.after)
            && bytes < bytes_max
        {
            bytes += item.bytes();
            items.extend(state.pop());
        }
        (items, next.is_some())
    }

    pub fn end(&self) {
        let mut state = self.lock();
        (state.has_ended, state.wants_books) = (true, None);
        state.base_task.take().inspect(AbortHandle::abort);
        self.changed.notify_one();
        self.ended.notify_one();
    }

    /// Tells the tasks how far the books are, and gives the one that is waiting for them.
    pub fn note_books(&self, books: &Books) -> Option<oneshot::Sender<Frozen>> {
        let mut state = self.lock();
        (state.last_event, state.forgotten) = (books.last_event(), books.horizon().forgotten());
        state.wants_books.take()
    }

    pub fn status(&self, now: Instant, target: &StoreTarget) -> StoreStatus {
        let state = self.lock();
        let since = state.behind_since.or(state.queue.front().map(|it| it.since));
        let doubt = state.findings.doubt(now);
        let since = since.into_iter().chain(doubt.as_ref().map(|it| it.since)).min();
        let errors = [&state.log_error, &state.base_error, &state.findings.repeated_loss];
        StoreStatus {
            url: target.url.clone(),
            public_key: target.public_key.clone(),
            id: target.id.clone(),
            is_restorable: state.is_restorable
                && doubt.is_none()
                && state.based_at.is_none_or(|at| now >= at + SETTLING),
            unverified: doubt.and_then(|it| it.why).filter(|_| state.is_restorable),
            lag_ms: since.map_or(0, |it| now.saturating_duration_since(it).as_millis() as u64),
            error: errors.into_iter().find_map(Clone::clone),
        }
    }
}

impl State {
    fn pop(&mut self) -> Option<Item> {
        let item = self.queue.pop_front()?;
        self.queued_bytes -= item.bytes();
        self.behind_since.get_or_insert(item.since);
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_consensus::Entry;

    use super::*;

    fn at(index: u64) -> Position {
        Position { term: 1, index, nonce: 1 }
    }

    /// The two entries after this one, of a kilobyte each.
    fn item(after: u64) -> Item {
        let mut slice = Slice::empty(at(after), &Books::new(0, 1));
        for index in after + 1..=after + 2 {
            slice.push(&Entry { position: at(index), data: vec![0; 1_000].into() }, 0);
        }
        Item::of(Instant::now(), slice.into())
    }

    /// What is taken for a log that ends at `last`, from a queue with this much room.
    fn take(room: usize, last: Position) -> (Vec<u64>, bool) {
        let shared = Shared::new(Instant::now(), item(0), &Books::new(0, 1));
        (0..5).for_each(|it| shared.push(vec![item(2 * it)], item(0), room));
        let (items, is_continued) = shared.take(Some(last), usize::MAX);
        (items.iter().map(|it| it.slice.after.index).collect(), is_continued)
    }

    #[test]
    fn a_queue_continues_the_log_only_if_it_has_room_and_the_same_history() {
        assert_eq!(take(usize::MAX, at(0)), (vec![0, 2, 4, 6, 8], true));
        assert_eq!(take(usize::MAX, at(5)), (vec![4, 6, 8], true));
        assert_eq!(take(5_000, at(0)), (vec![4, 6, 8], false));
        assert!(!take(usize::MAX, Position { nonce: 2, ..at(5) }).1);
    }
}
