//! A thread pool whose jobs each belong to one archive and may have a time to start.
//!
//! An archive runs one job of a queue at a time. So its jobs need no lock against each other, and
//! one that is stuck holds one thread and leaves the rest to the other archives.

use std::{
    panic::{self, AssertUnwindSafe},
    sync::{Condvar, Mutex, MutexGuard},
    time::Instant,
};

/// What a job does. An archive has at most one job of each kind waiting, reads apart.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Read,
    Write,
    Compact,
    /// Compacting again, for the forgotten tables that had to wait.
    Shed,
    BuildFilter,
    SaveMarkers,
    Sweep,
    Scrub,
    MarkDamaged,
    Close,
}

pub(super) struct Job {
    pub archive: u64,
    pub kind: Kind,
    pub due: Instant,
    pub run: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
pub(super) struct JobQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: Vec<Job>,
    /// The archives that have a job on a thread.
    running: Vec<u64>,
    is_closed: bool,
}

impl JobQueue {
    /// Adds the job, unless its like is waiting already.
    pub fn submit(&self, job: Job) {
        let mut state = self.lock();
        let is_alike = |it: &Job| (it.archive, it.kind) == (job.archive, job.kind);
        if job.kind == Kind::Read || !state.waiting.iter().any(is_alike) {
            state.waiting.push(job);
            drop(state);
            self.changed.notify_one();
        }
    }

    /// Whether a job is waiting for nothing but a thread.
    pub fn has_backlog(&self) -> bool {
        self.lock().next().is_some_and(|(_, due)| due <= Instant::now())
    }

    /// Runs jobs on this thread, until the queue is closed and none is due.
    pub fn serve(&self) {
        let mut state = self.lock();
        loop {
            let now = Instant::now();
            state = match state.next() {
                Some((place, due)) if due <= now => {
                    let Job { archive, run, .. } = state.waiting.remove(place);
                    state.running.push(archive);
                    // Another thread must now watch the time of the next job.
                    if state.next().is_some() {
                        self.changed.notify_one();
                    }
                    drop(state);
                    // Whatever a job does, the thread must go on serving the other archives.
                    let _ = panic::catch_unwind(AssertUnwindSafe(run));
                    let mut state = self.lock();
                    state.running.retain(|&it| it != archive);
                    state
                }
                _ if state.is_closed => return,
                Some((_, due)) => self.changed.wait_timeout(state, due - now).expect(SOUND).0,
                None => self.changed.wait(state).expect(SOUND),
            }
        }
    }

    pub fn close(&self) {
        self.lock().is_closed = true;
        self.changed.notify_all();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(SOUND)
    }
}

const SOUND: &str = "no job runs under the queue's lock";

impl State {
    /// The place and time of the earliest job whose archive has none running.
    fn next(&self) -> Option<(usize, Instant)> {
        let jobs = self.waiting.iter().enumerate();
        let free = jobs.filter(|(_, job)| !self.running.contains(&job.archive));
        free.map(|(place, job)| (place, job.due)).min_by_key(|&(_, due)| due)
    }
}
