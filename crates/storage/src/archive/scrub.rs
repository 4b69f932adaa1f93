//! A walk that verifies every file of an archive, the newest first, again and again.

use std::time::{Duration, Instant};

use super::{
    budget::Verified,
    pool::Pool,
    store::{PARTS, Store},
};
use crate::error::Result;

/// Between the end of one pass over the files and the start of the next.
const PAUSE: Duration = Duration::from_secs(3_600);
/// About what one step verifies.
const STEP_BYTES: u64 = 8 << 20;

pub(super) struct Scrub {
    /// For each part of the store, the number of the file or the piece last verified.
    below: [u64; PARTS],
    /// When to take the next step.
    pub due: Instant,
}

impl Scrub {
    /// Verifies as much as the pool allows an archive that is being opened.
    pub fn start(store: &Store, pool: &Pool) -> Result<Self> {
        let mut scrub = Self { below: [u64::MAX; PARTS], due: Instant::now() };
        let mut own = Verified::default();
        while pool.may_verify(own) {
            let began = Instant::now();
            let more = Verified { bytes: scrub.verify_next(store)?, time: began.elapsed() };
            if more.bytes == 0 {
                return Ok(scrub);
            }
            own.add(more);
            pool.note_verified(more);
        }
        // A usual step is booked, so that the archives of a pool do not all begin at once.
        scrub.due = pool.book_scrub(STEP_BYTES);
        Ok(scrub)
    }

    pub fn step(&mut self, store: &Store, pool: &Pool) -> Result<()> {
        if let bytes @ 1.. = self.verify_next(store)? {
            self.due = pool.book_scrub(bytes);
        }
        Ok(())
    }

    /// Verifies the next file or piece of each part, and gives their size. At the end of a pass that is 0,
    /// and the next pass is due after a pause.
    fn verify_next(&mut self, store: &Store) -> Result<u64> {
        let mut total = 0;
        for (part, below) in self.below.iter_mut().enumerate() {
            let (number, bytes) = store.verify(part, *below)?.unwrap_or_default();
            (*below, total) = (number, total + bytes);
        }
        if total == 0 {
            // At random in the last tenth, for archives whose passes end together.
            let pause = PAUSE.mul_f64(rand::random_range(0.9..1.0));
            (self.below, self.due) = ([u64::MAX; PARTS], Instant::now() + pause);
        }
        Ok(total)
    }
}
