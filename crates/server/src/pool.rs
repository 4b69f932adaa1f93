//! A few threads that run jobs in the order given, and report each as an [`Event`].

use std::{
    io,
    sync::{
        Arc, Mutex,
        mpsc::{self, Sender},
    },
    thread,
};

use crate::events::{Event, Notifier};

type Job = Box<dyn FnOnce() + Send>;

pub struct Pool {
    jobs: Sender<Job>,
    notifier: Notifier,
}

impl Pool {
    /// Each thread calls `prepare` first. They end when the pool is dropped.
    pub fn new(name: &str, threads: usize, prepare: fn(), notifier: &Notifier) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..threads {
            let (queue, notifier) = (queue.clone(), notifier.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                let _reports_a_panic = notifier;
                prepare();
                let next = || queue.lock().expect("no holder panics").recv().ok();
                while let Some(job) = next() {
                    job();
                }
            })?;
        }
        Ok(Self { jobs, notifier: notifier.clone() })
    }

    /// The same threads, for the jobs of another event loop.
    pub fn share(&self, notifier: &Notifier) -> Self {
        Self { jobs: self.jobs.clone(), notifier: notifier.clone() }
    }

    pub fn run(&self, job: impl FnOnce() -> Event + Send + 'static) {
        self.run_quietly(|| Some(job()));
    }

    /// Runs a job that may have nothing to report.
    pub fn run_quietly(&self, job: impl FnOnce() -> Option<Event> + Send + 'static) {
        let notifier = self.notifier.clone();
        // If the threads have died, an event has said so.
        self.jobs.send(Box::new(move || _ = job().map(|event| notifier.send(event)))).ok();
    }
}
