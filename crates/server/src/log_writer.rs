//! Appends to the log and syncs it, on whichever thread suits the replica's role.
//!
//! A follower has nothing better to do than wait for its disk, and doing so on the main thread
//! saves two wake-ups a round. A leader must keep answering, so its writes go to a second thread,
//! which syncs all that are waiting at once. Order holds across the switch because the main thread
//! writes only when the other has reported everything that it was given.
//!
//! A follower that waits for a slow disk looks dead to its peers. So the main thread writes only
//! while the disk is known to be quick.

use std::{
    io, iter,
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, SyncSender, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use mio::Waker;
use tollgate_consensus::Write;
use tollgate_wire::Node;

/// Writes waiting for the thread. Its followers let a leader commit without its own disk, so they
/// can pile up; at this many the main thread waits too, and the shard elects another leader.
const QUEUED_MAX: usize = 1024;

/// For how long after a slow sync the disk is expected to be slow again.
const SLOW_SPELL: Duration = Duration::from_secs(60);

/// A log that is on disk when `append` returns.
pub trait Log: Send + 'static {
    fn append(&mut self, writes: &[Write]) -> io::Result<()>;
}

impl Log for (Node, tollgate_storage::Log) {
    fn append(&mut self, writes: &[Write]) -> io::Result<()> {
        let (node, log) = self;
        log.append(&writes.iter().map(|write| (*node, write.clone())).collect::<Vec<_>>())
    }
}

pub struct LogWriter {
    disk: Arc<Disk>,
    queue: SyncSender<Write>,
    /// Holds at most one result for each write that was queued.
    results: Receiver<io::Result<u64>>,
    /// The numbers of the last write that was given, and of the last that was reported.
    given: u64,
    synced: u64,
}

struct Disk {
    log: Mutex<Box<dyn Log>>,
    /// A fault of dev clusters.
    slowness: Mutex<Duration>,
    /// A sync that takes this long is slow.
    slow_sync: Duration,
    /// From when the disk counts as quick. Nothing is known before its first sync.
    quick_from: Mutex<Option<Instant>>,
}

impl LogWriter {
    pub fn new(log: impl Log, slow_sync: Duration, waker: Arc<Waker>) -> io::Result<Self> {
        let disk = Arc::new(Disk {
            log: Mutex::new(Box::new(log)),
            slowness: Mutex::default(),
            slow_sync,
            quick_from: Mutex::default(),
        });
        let (queue, queued) = mpsc::sync_channel(QUEUED_MAX);
        let (report, results) = mpsc::channel();
        let shared = disk.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            while let Ok(first) = queued.recv() {
                let rest = queued.try_iter().take(QUEUED_MAX);
                let writes: Vec<_> = iter::once(first).chain(rest).collect();
                if report.send(shared.append(&writes)).is_err() || waker.wake().is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { disk, queue, results, given: 0, synced: 0 })
    }

    /// Takes `writes`. If the caller `can_wait` they may be synced here and now, and then the
    /// number of the last is returned; otherwise it comes from [`poll_synced`](Self::poll_synced).
    pub fn write(&mut self, writes: &mut Vec<Write>, can_wait: bool) -> io::Result<Option<u64>> {
        let Some(last) = writes.last() else { return Ok(None) };
        let is_idle = self.given == self.synced;
        self.given = last.number;
        if can_wait && is_idle && self.disk.is_quick() {
            self.synced = self.disk.append(writes)?;
            writes.clear();
            return Ok(Some(self.synced));
        }
        writes.drain(..).try_for_each(|write| self.queue.send(write)).map_err(|_| gone())?;
        Ok(None)
    }

    /// The number of a write that the thread has synced, with all before it.
    pub fn poll_synced(&mut self) -> io::Result<Option<u64>> {
        match self.results.try_recv() {
            Ok(result) => self.synced = result?,
            Err(TryRecvError::Empty) => return Ok(None),
            Err(TryRecvError::Disconnected) => return Err(gone()),
        }
        Ok(Some(self.synced))
    }

    pub fn set_slowness(&self, slowness: Duration) {
        *self.disk.slowness.lock().expect("no holder panics") = slowness;
    }
}

impl Disk {
    fn append(&self, writes: &[Write]) -> io::Result<u64> {
        let start = Instant::now();
        let slowness = *self.slowness.lock().expect("no holder panics");
        thread::sleep(slowness);
        self.log.lock().map_err(|_| gone())?.append(writes)?;
        let end = Instant::now();
        let spell_end = if end - start < self.slow_sync { start } else { end + SLOW_SPELL };
        let mut quick_from = self.quick_from.lock().expect("no holder panics");
        *quick_from = quick_from.max(Some(spell_end));
        Ok(writes.last().expect("there is one").number)
    }

    fn is_quick(&self) -> bool {
        self.quick_from.lock().expect("no holder panics").is_some_and(|from| from <= Instant::now())
    }
}

fn gone() -> io::Error {
    io::Error::other("the log's thread has died")
}

#[cfg(test)]
mod tests {
    use mio::{Poll, Token};

    use super::*;

    /// Says what it is given and on which thread, and waits to be told how the sync went.
    struct Scripted(mpsc::Sender<(u64, bool)>, Receiver<io::Result<()>>);

    impl Log for Scripted {
        fn append(&mut self, writes: &[Write]) -> io::Result<()> {
            let is_aside = thread::current().name() == Some("log");
            writes.iter().for_each(|write| self.0.send((write.number, is_aside)).unwrap());
            self.1.recv().unwrap()
        }
    }

    fn write(writer: &mut LogWriter, number: u64, can_wait: bool) -> Option<u64> {
        writer.write(&mut vec![Write { number, records: Vec::new() }], can_wait).unwrap()
    }

    fn next_synced(writer: &mut LogWriter) -> io::Result<u64> {
        iter::repeat_with(|| writer.poll_synced()).find_map(Result::transpose).unwrap()
    }

    #[test]
    fn writes_keep_their_order_when_a_leader_becomes_a_follower_and_a_failure_is_reported() {
        let ((tell, appended), (finish, script)) = (mpsc::channel(), mpsc::channel());
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let mut writer = LogWriter::new(Scripted(tell, script), Duration::MAX, waker).unwrap();

        assert_eq!(write(&mut writer, 1, false), None);
        assert_eq!(appended.recv(), Ok((1, true)));
        assert_eq!(write(&mut writer, 2, true), None, "it must not pass the first");
        assert_eq!(writer.poll_synced().unwrap(), None);
        (0..3).for_each(|_| finish.send(Ok(())).unwrap());
        assert_eq!([(); 2].map(|()| next_synced(&mut writer).unwrap()), [1, 2]);
        assert_eq!(write(&mut writer, 3, true), Some(3));
        assert_eq!(appended.try_iter().collect::<Vec<_>>(), [(2, true), (3, false)]);

        finish.send(Err(io::ErrorKind::StorageFull.into())).unwrap();
        write(&mut writer, 4, false);
        assert!(next_synced(&mut writer).is_err());
    }

    #[test]
    fn a_follower_does_not_wait_for_a_disk_that_is_untried_or_has_been_slow() {
        let ((tell, _appended), (finish, script)) = (mpsc::channel(), mpsc::channel());
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let mut writer = LogWriter::new(Scripted(tell, script), Duration::ZERO, waker).unwrap();
        for number in 1..=2 {
            finish.send(Ok(())).unwrap();
            assert_eq!(write(&mut writer, number, true), None);
            assert_eq!(next_synced(&mut writer).unwrap(), number);
        }
    }
}
