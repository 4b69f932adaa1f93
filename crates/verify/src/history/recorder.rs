//! Takes records from any thread without holding it up, writes them, and checks them at the end.
//!
//! Each busy thread packs its records into a page of its own, and hands in only full pages. The
//! checker costs more than the load does, so it waits until the history has ended.

use std::{
    fs::File,
    io::{self, Write},
    iter, mem,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, SyncSender},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, anyhow};

use super::{
    Record,
    page::{PAGE_BYTES, Page},
};
use crate::check::{Verdict, check};

/// The most pages that wait to be written, which hold about ten million records. If the disk falls
/// further behind, the clients wait, and show as late.
const QUEUE_MAX: usize = (256 << 20) / PAGE_BYTES;

/// A backlog of pages is turned into JSON by up to so many threads, which take so many pages each.
const SPELLERS_MAX: usize = 8;
const PAGES_PER_SPELLER: usize = 16;

/// Where records go. The default drops them, at no cost. Its clones keep one order of records.
#[derive(Clone, Default)]
pub(crate) struct Recorder(Option<(Arc<Queue>, Arc<OpenPage>)>);

struct Queue {
    /// None ends the history.
    pages: SyncSender<Option<Page>>,
    open: Mutex<Vec<Arc<OpenPage>>>,
    calls: AtomicU64,
}

/// A page that is being filled, on cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct OpenPage(Mutex<Page>);

/// The other end of a [`Recorder`].
pub(crate) struct Recording(Option<(Arc<Queue>, Keeper)>);

type Keeper = JoinHandle<io::Result<Recorded>>;

/// What is left of a history once it has ended.
#[derive(Default)]
pub(crate) struct Recorded {
    /// Present if it was to be checked.
    pub verdict: Option<Verdict>,
    /// Empty unless they were to be kept.
    pub records: Vec<Record>,
}

impl Recorder {
    /// Starts a history that is written to a file, or checked, or both, or neither.
    pub fn start(path: Option<&Path>, checks: bool) -> Result<(Self, Recording)> {
        Self::start_keeping(path, checks, false)
    }

    /// Starts a history as [`Self::start`] does. With `keeps`, its end also gives its records.
    pub fn start_keeping(
        path: Option<&Path>,
        checks: bool,
        keeps: bool,
    ) -> Result<(Self, Recording)> {
        if path.is_none() && !checks && !keeps {
            return Ok((Self(None), Recording(None)));
        }
        let create = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let file = path.map(create).transpose()?;
        let (pages, arrivals) = mpsc::sync_channel(QUEUE_MAX);
        let thread = thread::Builder::new().name("history".into()).spawn(move || {
            let pages = keep(arrivals, file, checks || keeps)?;
            let records = || pages.iter().flat_map(Page::records);
            Ok(Recorded {
                verdict: checks.then(|| check(records())),
                records: if keeps { records().collect() } else { Vec::new() },
            })
        })?;
        let queue = Arc::new(Queue { pages, open: Mutex::default(), calls: AtomicU64::new(1) });
        Ok((Self::with_new_page(&queue), Recording(Some((queue, thread)))))
    }

    fn with_new_page(queue: &Arc<Queue>) -> Self {
        let page = Arc::<OpenPage>::default();
        lock(&queue.open).push(page.clone());
        Self(Some((queue.clone(), page)))
    }

    /// A recorder for another thread, which never waits for this one. Its records follow those made
    /// so far, and are in no order with later ones. So a call and its answers must use one of the two.
    pub fn for_another_thread(&self) -> Self {
        let Some((queue, page)) = &self.0 else { return Self(None) };
        queue.hand_in(&mut lock(&page.0));
        Self::with_new_page(queue)
    }

    /// Adds a record, which is only made if somebody wants it.
    #[inline]
    pub fn record(&self, record: impl FnOnce() -> Record) {
        let Some((queue, page)) = &self.0 else { return };
        let (record, mut page) = (record(), lock(&page.0));
        page.push(record);
        if page.is_full() {
            queue.hand_in(&mut page);
        }
    }

    /// A number for a new call.
    pub fn next_call(&self) -> u64 {
        self.0.as_ref().map_or(0, |(queue, _)| queue.calls.fetch_add(1, Ordering::Relaxed))
    }
}

impl Queue {
    fn hand_in(&self, page: &mut Page) {
        if !page.is_empty() {
            // If the thread has ended, `finish` says why.
            let _ = self.pages.send(Some(mem::take(page)));
        }
    }
}

impl Recording {
    /// Ends the history.
    pub async fn finish(self) -> Result<Recorded> {
        let Some((queue, thread)) = self.0 else { return Ok(Recorded::default()) };
        let ended = tokio::task::spawn_blocking(move || {
            lock(&queue.open).iter().for_each(|page| queue.hand_in(&mut lock(&page.0)));
            let _ = queue.pages.send(None);
            thread.join().map_err(|_| anyhow!("the checker panicked"))
        });
        ended.await??.context("cannot write the history")
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with it")
}

/// Writes pages to the file until the history ends. With `keeps`, it gives them all.
fn keep(
    arrivals: Receiver<Option<Page>>,
    mut file: Option<File>,
    keeps: bool,
) -> io::Result<Vec<Page>> {
    let (mut kept, mut has_ended) = (Vec::new(), false);
    while !has_ended && let Ok(first) = arrivals.recv() {
        let waiting = iter::once(first).chain(arrivals.try_iter());
        let waiting = waiting.inspect(|page| has_ended = page.is_none()).map_while(|page| page);
        let pages = Vec::from_iter(waiting.take(SPELLERS_MAX * PAGES_PER_SPELLER));
        if let Some(file) = &mut file {
            write(&pages, file)?;
        }
        if keeps {
            // Copies are kept, so that the senders reuse their memory and take no page faults.
            kept.extend_from_slice(&pages);
        }
    }
    Ok(kept)
}

fn write(pages: &[Page], file: &mut File) -> io::Result<()> {
    let mut shares = pages.chunks(PAGES_PER_SPELLER);
    let own = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        let others = Vec::from_iter(shares.map(|share| scope.spawn(|| spell(share))));
        let others = others.into_iter().map(|it| it.join().expect("spelling does not panic"));
        iter::once(spell(own)).chain(others).try_for_each(|lines| file.write_all(&lines?))
    })
}

fn spell(pages: &[Page]) -> io::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for record in pages.iter().flat_map(Page::records) {
        serde_json::to_writer(&mut lines, &record)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::WalletId;

    use super::*;

    #[tokio::test]
    async fn each_threads_records_are_all_written_and_kept_in_their_order() {
        const EACH: u64 = 200_000;
        let file = tempfile::NamedTempFile::new().unwrap();
        let (recorder, recording) = Recorder::start_keeping(Some(file.path()), true, true).unwrap();
        let opening =
            |wallet, balance| Record::Opening { wallet: WalletId::new(wallet).unwrap(), balance };
        recorder.record(|| opening(9, 0));
        thread::scope(|scope| {
            for wallet in 1..=3 {
                let own = recorder.for_another_thread();
                scope.spawn(move || (0..EACH).for_each(|at| own.record(|| opening(wallet, at))));
            }
        });
        let Recorded { verdict, records } = recording.finish().await.unwrap();

        assert_eq!((verdict.unwrap().records, &records[0]), (1 + 3 * EACH, &opening(9, 0)));
        for number in 1..=3 {
            let is_its = |record: &&Record| match record {
                Record::Opening { wallet, .. } => wallet.get() == number,
                _ => false,
            };
            let expected = (0..EACH).map(|at| opening(number, at));
            assert!(records.iter().filter(is_its).cloned().eq(expected));
        }
        let text = std::fs::read_to_string(file.path()).unwrap();
        assert!(text.lines().map(|line| serde_json::from_str::<Record>(line).unwrap()).eq(records));
    }
}
