//! Appends a batch to the log and syncs it, on whichever thread suits the server's replicas.
//!
//! An event loop with only followers has nothing better to do than wait for its disk, and doing so
//! itself saves two wake-ups a round. A leader must keep answering, so while there is one, the log's
//! thread syncs. A server's hosts give one batch at a time, so order holds across the switch. The
//! log's thread goes straight on to the next batch, for as long as writes are waiting.
//!
//! A follower that waits for a slow disk looks dead to its peers. So a loop writes only while the
//! disk is known to be quick.

use std::{
    io, iter,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tollgate_consensus::Write;
use tollgate_host::Shared;
use tollgate_wire::{LoopId, Node, clock};

use crate::{
    events::{Event, Notifier},
    pool::Pool,
};

/// For how long after a slow sync the disk is expected to be slow again.
const SLOW_SPELL: Duration = Duration::from_secs(60);
/// Every shard on the server waits for a sync, so one that takes this long may explain a stall.
const SYNC_WORTH_LOGGING: Duration = Duration::from_millis(25);
/// A follower waits for its first slow sync on its own loop, and must get round to hearing `Heal`.
const SLOWNESS_MAX: Duration = Duration::from_secs(10);

/// A log that is on disk when `append` returns.
pub trait Log: Send + 'static {
    fn append(&mut self, batch: &[(Node, Write)]) -> io::Result<()>;
}

impl Log for tollgate_storage::Log {
    fn append(&mut self, batch: &[(Node, Write)]) -> io::Result<()> {
        self.append(batch)
    }
}

/// The writes of a server's hosts, as [`Shared`] queues them.
pub trait Queue: Send + Sync {
    fn end_sync(&self, now: Instant) -> Vec<LoopId>;

    fn begin_sync(&self, now: Instant) -> Option<Vec<(Node, Write)>>;
}

impl Queue for Shared {
    fn end_sync(&self, now: Instant) -> Vec<LoopId> {
        self.end_sync(now)
    }

    fn begin_sync(&self, now: Instant) -> Option<Vec<(Node, Write)>> {
        self.begin_sync(now)
    }
}

/// One event loop's way to the log.
pub struct LogWriter {
    disk: Arc<Disk>,
    thread: Pool,
    event_loop: LoopId,
}

struct Disk {
    log: Mutex<Box<dyn Log>>,
    queue: Arc<dyn Queue>,
    loops: Vec<Notifier>,
    /// A sync that takes this long is slow.
    slow_sync: Duration,
    speed: Mutex<Speed>,
}

#[derive(Default)]
struct Speed {
    /// A fault of dev clusters.
    slowness: Duration,
    /// From when the disk counts as quick. Nothing is known before its first sync.
    quick_from: Option<Instant>,
}

impl LogWriter {
    /// Gives one for each of the `loops`.
    pub fn for_loops(
        log: impl Log,
        slow_sync: Duration,
        queue: Arc<dyn Queue>,
        loops: &[Notifier],
    ) -> io::Result<Vec<Self>> {
        let thread = Pool::new("log", 1, tollgate_storage::go_first, &loops[0])?;
        let (log, speed) = (Mutex::new(Box::new(log) as _), Mutex::default());
        let disk = Arc::new(Disk { log, queue, loops: loops.to_vec(), slow_sync, speed });
        let writer = |(event_loop, notifier)| Self {
            disk: disk.clone(),
            thread: thread.share(notifier),
            event_loop,
        };
        Ok(LoopId::all(loops.len() as u8).zip(loops).map(writer).collect())
    }

    /// Takes a batch. If the caller `can_wait` it may be synced here and now, and this says so.
    /// Otherwise an [`Event::Synced`] follows.
    pub fn write(&self, batch: Vec<(Node, Write)>, can_wait: bool) -> io::Result<bool> {
        if can_wait && self.disk.speed().quick_from.is_some_and(|from| from <= clock::now()) {
            return self.disk.sync(&batch, Some(self.event_loop)).map(|()| true);
        }
        let disk = self.disk.clone();
        self.thread
            .run_quietly(move || disk.sync_until_idle(batch).err().map(Err).map(Event::Synced));
        Ok(false)
    }

    pub fn set_slowness(&self, slowness: Duration) {
        self.disk.speed().slowness = slowness.min(SLOWNESS_MAX);
    }
}

impl Disk {
    fn sync_until_idle(&self, first: Vec<(Node, Write)>) -> io::Result<()> {
        let later = iter::from_fn(|| self.queue.begin_sync(clock::now()));
        iter::once(first).chain(later).try_for_each(|batch| self.sync(&batch, None))
    }

    /// Tells the loops that are waiting for it, except the one that it runs `on`.
    fn sync(&self, batch: &[(Node, Write)], on: Option<LoopId>) -> io::Result<()> {
        let (start, slowness) = (clock::now(), self.speed().slowness);
        thread::sleep(slowness);
        self.log.lock().expect("a panic ends the server").append(batch)?;
        let end = clock::now();
        if end - start > SYNC_WORTH_LOGGING {
            tracing::info!(took_ms = (end - start).as_millis(), "a slow sync");
        }
        let spell_end = if end - start < self.slow_sync { start } else { end + SLOW_SPELL };
        let quick_from = self.speed().quick_from.max(Some(spell_end));
        self.speed().quick_from = quick_from;
        for waiter in self.queue.end_sync(end).into_iter().filter(|it| Some(*it) != on) {
            self.loops[waiter.index()].send(Event::Synced(Ok(())));
        }
        Ok(())
    }

    fn speed(&self) -> MutexGuard<'_, Speed> {
        self.speed.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::mpsc::Receiver};

    use mio::{Poll, Token, Waker};

    use super::*;
    use crate::{events, net::Doorbell};

    /// A log that fails its third batch.
    struct Failing(u32);

    impl Log for Failing {
        fn append(&mut self, _: &[(Node, Write)]) -> io::Result<()> {
            self.0 += 1;
            if self.0 < 3 { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
        }
    }

    /// So many further batches.
    struct Waiting(Mutex<Range<u32>>);

    impl Queue for Waiting {
        fn end_sync(&self, _: Instant) -> Vec<LoopId> {
            vec![LoopId::ONLY]
        }

        fn begin_sync(&self, _: Instant) -> Option<Vec<(Node, Write)>> {
            self.0.lock().unwrap().next().map(|_| Vec::new())
        }
    }

    fn writer(slow_sync: Duration) -> (LogWriter, Receiver<Event>, Poll) {
        writer_with(slow_sync, 0)
    }

    fn writer_with(slow_sync: Duration, waiting: u32) -> (LogWriter, Receiver<Event>, Poll) {
        let queue = Arc::new(Waiting(Mutex::new(0..waiting)));
        let poll = Poll::new().unwrap();
        let (notifier, events) =
            events::channel(Doorbell::new(Waker::new(poll.registry(), Token(0)).unwrap()));
        let writers = LogWriter::for_loops(Failing(0), slow_sync, queue, &[notifier]);
        (writers.unwrap().remove(0), events, poll)
    }

    /// Whether the batch was synced on the calling thread.
    fn write(writer: &mut LogWriter, events: &Receiver<Event>, can_wait: bool) -> io::Result<bool> {
        let is_inline = writer.write(Vec::new(), can_wait)?;
        if !is_inline {
            let Ok(Event::Synced(result)) = events.recv() else { panic!("it was not reported") };
            result?;
        }
        Ok(is_inline)
    }

    #[test]
    fn only_followers_wait_for_the_disk_and_a_failure_is_reported_on_either_thread() {
        for can_wait in [false, true] {
            let (mut writer, events, _poll) = writer(Duration::MAX);
            assert!(!write(&mut writer, &events, false).unwrap());
            assert_eq!(write(&mut writer, &events, can_wait).unwrap(), can_wait);
            assert!(write(&mut writer, &events, can_wait).is_err());
        }
    }

    #[test]
    fn the_thread_syncs_waiting_batches_unasked_and_stops_at_a_failure() {
        let (writer, events, _poll) = writer_with(Duration::MAX, 5);
        writer.write(Vec::new(), false).unwrap();
        drop(writer);
        let results = events.iter().map(|event| matches!(event, Event::Synced(Ok(()))));
        assert_eq!(Vec::from_iter(results), [true, true, false]);
    }

    #[test]
    fn a_follower_does_not_wait_for_a_disk_that_is_untried_or_has_been_slow() {
        let (mut writer, events, _poll) = writer(Duration::ZERO);
        assert_eq!([(); 2].map(|()| write(&mut writer, &events, true).unwrap()), [false; 2]);
    }
}
