//! Appends a batch to the log and syncs it, on whichever thread suits the server's replicas.
//!
//! A server with only followers has nothing better to do than wait for its disk, and doing so on the
//! main thread saves two wake-ups a round. A leader must keep answering, so while there is one, a
//! second thread syncs. The host gives one batch at a time, so order holds across the switch.
//!
//! A follower that waits for a slow disk looks dead to its peers. So the main thread writes only
//! while the disk is known to be quick.

use std::{
    io,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use tollgate_consensus::Write;
use tollgate_wire::{Node, clock};

use crate::{
    events::{Event, Notifier},
    pool::Pool,
};

/// For how long after a slow sync the disk is expected to be slow again.
const SLOW_SPELL: Duration = Duration::from_secs(60);
/// Every shard on the server waits for a sync, so one that takes this long may explain a stall.
const SYNC_WORTH_LOGGING: Duration = Duration::from_millis(25);
/// A follower waits for its first slow sync on the main thread, and must get round to hearing `Heal`.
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

pub struct LogWriter {
    log: Arc<Mutex<dyn Log>>,
    thread: Pool,
    /// When the thread was given the batch that it has.
    busy_since: Option<Instant>,
    /// A fault of dev clusters.
    slowness: Duration,
    /// A sync that takes this long is slow.
    slow_sync: Duration,
    /// From when the disk counts as quick. Nothing is known before its first sync.
    quick_from: Option<Instant>,
}

impl LogWriter {
    pub fn new(log: impl Log, slow_sync: Duration, notifier: Notifier) -> io::Result<Self> {
        Ok(Self {
            log: Arc::new(Mutex::new(log)),
            thread: Pool::new("log", 1, || {}, &notifier)?,
            busy_since: None,
            slowness: Duration::ZERO,
            slow_sync,
            quick_from: None,
        })
    }

    /// Takes a batch. If the caller `can_wait` it may be synced here and now, and this says so.
    /// Otherwise an [`Event::Synced`] follows, which is to be passed to [`Self::note_synced`].
    pub fn write(&mut self, batch: Vec<(Node, Write)>, can_wait: bool) -> io::Result<bool> {
        let (now, log, slowness) = (clock::now(), self.log.clone(), self.slowness);
        assert!(self.busy_since.replace(now).is_none(), "there is one batch at a time");
        let append = move || {
            thread::sleep(slowness);
            log.lock().expect("a panic ends the server").append(&batch)
        };
        if can_wait && self.quick_from.is_some_and(|from| from <= now) {
            return self.note_synced(append()).map(|()| true);
        }
        self.thread.run(move || Event::Synced(append()));
        Ok(false)
    }

    pub fn note_synced(&mut self, result: io::Result<()>) -> io::Result<()> {
        let (start, end) = (self.busy_since.take().expect("there was a batch"), clock::now());
        if end - start > SYNC_WORTH_LOGGING {
            tracing::info!(took_ms = (end - start).as_millis(), "a slow sync");
        }
        let spell_end = if end - start < self.slow_sync { start } else { end + SLOW_SPELL };
        self.quick_from = self.quick_from.max(Some(spell_end));
        result
    }

    pub fn is_busy(&self) -> bool {
        self.busy_since.is_some()
    }

    pub fn set_slowness(&mut self, slowness: Duration) {
        self.slowness = slowness.min(SLOWNESS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Receiver;

    use mio::{Poll, Token, Waker};

    use super::*;
    use crate::events;

    /// A log that fails its third batch.
    struct Failing(u32);

    impl Log for Failing {
        fn append(&mut self, _: &[(Node, Write)]) -> io::Result<()> {
            self.0 += 1;
            if self.0 < 3 { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
        }
    }

    fn writer(slow_sync: Duration) -> (LogWriter, Receiver<Event>, Poll) {
        let poll = Poll::new().unwrap();
        let (notifier, events) = events::channel(Waker::new(poll.registry(), Token(0)).unwrap());
        (LogWriter::new(Failing(0), slow_sync, notifier).unwrap(), events, poll)
    }

    /// Whether the batch was synced on the calling thread.
    fn write(writer: &mut LogWriter, events: &Receiver<Event>, can_wait: bool) -> io::Result<bool> {
        let is_inline = writer.write(Vec::new(), can_wait)?;
        if !is_inline {
            let Ok(Event::Synced(result)) = events.recv() else { panic!("it was not reported") };
            writer.note_synced(result)?;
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
    fn a_follower_does_not_wait_for_a_disk_that_is_untried_or_has_been_slow() {
        let (mut writer, events, _poll) = writer(Duration::ZERO);
        assert_eq!([(); 2].map(|()| write(&mut writer, &events, true).unwrap()), [false; 2]);
    }
}
