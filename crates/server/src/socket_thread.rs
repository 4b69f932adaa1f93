//! A thread that serves a loop's sockets while the loop is busy with a full turn of calls.
//!
//! The loop lends it the whole [`Network`] for one poll of the host. The thread encodes and writes the
//! last turn's responses, and then reads and decodes the next turn's input. Any use of the network takes
//! it back first, so the sockets see the same calls in the same order as on one thread.
//! `journal/socket-thread.md` has the figures.

use std::{
    io, mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tollgate_host::Responses;
use tollgate_replica::Haste;
use tollgate_wire::clock;

use crate::{
    net::{Incoming, Message, Network},
    pool::Pool,
};

/// With fewer calls in a turn, waking the thread would cost about as much as it saves.
const CALLS_MIN: usize = 192;
/// For so long after a loan the thread stays awake for the next. A thread that sleeps is often woken on the
/// loop's own core, or too late to be of use.
const LINGER: Duration = Duration::from_millis(1);

/// A loop's network, which may be on loan to the thread.
pub struct Sockets<M> {
    here: Option<Box<Work<M>>>,
    /// The thread holds this lock for as long as it works.
    lent: Arc<Mutex<Option<Box<Work<M>>>>>,
    thread: Option<Pool>,
    /// How many the thread has been given.
    loans: Arc<AtomicU64>,
    has_loan_ended: bool,
}

struct Work<M> {
    network: Network<M>,
    responses: Responses,
    ride_along: Duration,
    /// Set once the work of a loan is done.
    result: Option<io::Result<()>>,
    input: Vec<Incoming<M>>,
}

impl<M: Message + Send + 'static> Sockets<M> {
    pub fn new(network: Network<M>) -> Self {
        let (responses, ride_along, input) = Default::default();
        let work = Work { network, responses, ride_along, result: Some(Ok(())), input };
        Self {
            here: Some(work.into()),
            lent: Arc::default(),
            thread: None,
            loans: Arc::default(),
            has_loan_ended: false,
        }
    }

    /// Gives it a pool of exactly one thread.
    pub fn set_thread(&mut self, thread: Pool) {
        self.thread = Some(thread);
    }

    /// Whether a poll of so many calls takes long enough for a loan.
    pub fn is_worth_lending(&mut self, calls: usize) -> bool {
        calls >= CALLS_MIN && self.thread.is_some() && self.get().has_few_replicas()
    }

    pub fn is_lent(&self) -> bool {
        self.here.is_none()
    }

    /// Whether a loan has ended since this was last asked.
    pub fn take_end_of_loan(&mut self) -> bool {
        mem::take(&mut self.has_loan_ended)
    }

    pub fn get(&mut self) -> &mut Network<M> {
        &mut self.take_back().network
    }

    /// Has the thread send these responses and all else that is queued, and then read.
    pub fn lend(&mut self, responses: &mut Responses, ride_along: Duration) {
        let work = self.take_back();
        mem::swap(&mut work.responses, responses);
        work.ride_along = ride_along;
        work.result.take_if(|result| result.is_ok());
        *self.lent.lock().expect("a panic ends the server") = self.here.take();
        let (lent, loans) = (self.lent.clone(), self.loans.clone());
        let number = loans.load(Relaxed) + 1;
        self.thread.as_ref().expect("it was worth lending").run_quietly(move || {
            lent.lock().ok()?.as_mut()?.finish();
            let until = clock::now() + LINGER;
            while loans.load(Relaxed) <= number && clock::now() < until {
                thread::yield_now();
            }
            None
        });
        self.loans.store(number, Relaxed);
    }

    /// What has been read during loans.
    pub fn take_input(&mut self) -> io::Result<impl Iterator<Item = Incoming<M>>> {
        let work = self.take_back();
        work.result.replace(Ok(())).transpose()?;
        Ok(work.input.drain(..))
    }

    /// If the thread has not got a core by now, the loop does the work itself.
    fn take_back(&mut self) -> &mut Work<M> {
        self.here.get_or_insert_with(|| {
            let lent = self.lent.lock().expect("a panic ends the server").take();
            let mut work = lent.expect("it is here or lent");
            work.finish();
            self.has_loan_ended = true;
            work
        })
    }
}

impl<M: Message> Work<M> {
    fn finish(&mut self) {
        if self.result.is_none() {
            let now = clock::now();
            respond(&mut self.network, now, &mut self.responses, self.ride_along);
            self.result = Some(self.network.wait(now));
            self.input.extend(self.network.receive(clock::now(), 0));
        }
    }
}

/// Writes these responses, and all else that is due.
pub fn respond<M: Message>(
    network: &mut Network<M>,
    now: Instant,
    responses: &mut Responses,
    ride_along: Duration,
) {
    for block in responses.chunk_by(|a, b| (a.0, a.2) == (b.0, b.2)) {
        let (session, _, haste) = &block[0];
        let patience = match haste {
            Haste::Now => Duration::ZERO,
            Haste::Soon => ride_along,
            Haste::OnceClusterIsSaved => unreachable!("the driver holds those back"),
        };
        network.respond(now, *session, block.iter().map(|(_, it, _)| it), patience);
    }
    responses.clear();
    network.flush(now);
}
