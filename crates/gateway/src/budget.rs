//! The memory that large requests and answers may hold, all together.
//!
//! The limits on connections and on HTTP/2's streams bound the small ones. They are
//! not charged, and so no flood of large ones can keep a single transfer out. Callers
//! with different rights have different budgets, so that nobody can use up what is meant for others.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::api::{Code, Problem};

/// Part of a budget, which returns when it is dropped.
pub type Charge = OwnedSemaphorePermit;

pub struct Budgets {
    /// For batches and bulk openings, with their bodies and answers.
    pub writes: Budget,
    /// For the answers to reads.
    pub reads: Budget,
}

impl Budgets {
    pub fn new() -> Self {
        Self { writes: Budget::new(64 << 20), reads: Budget::new(16 << 20) }
    }
}

pub struct Budget(Arc<Semaphore>);

impl Budget {
    fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes)))
    }

    pub fn charge(&self, bytes: usize) -> Result<Charge, Problem> {
        let busy = "the gateway has too many large requests in flight; try again shortly";
        let charge = self.0.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX));
        charge.map_err(|_| Problem::new(Code::Overloaded, busy))
    }
}
