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

type Job = Box<dyn FnOnce() -> Event + Send>;

pub struct Pool(Sender<Job>);

impl Pool {
    /// Each thread calls `prepare` first. They end when the pool is dropped.
    pub fn new(name: &str, threads: usize, prepare: fn(), notifier: &Notifier) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..threads {
            let (queue, notifier) = (queue.clone(), notifier.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                prepare();
                let next = || queue.lock().expect("no holder panics").recv().ok();
                while next().is_some_and(|job| notifier.send(job())) {}
            })?;
        }
        Ok(Self(jobs))
    }

    pub fn run(&self, job: impl FnOnce() -> Event + Send + 'static) {
        // If the threads have died, an event has said so.
        self.0.send(Box::new(job)).ok();
    }
}
