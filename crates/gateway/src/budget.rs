//! The memory that large requests and answers may hold, all together.
//!
//! A connection has one request in flight, so the limit on connections bounds the small ones. They
//! are not charged, and so no flood of large ones can keep a single transfer out.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::api::{Code, Problem};

const BUDGET_BYTES: usize = 64 << 20;

/// Part of the budget, which returns when it is dropped.
pub type Charge = OwnedSemaphorePermit;

pub struct Budget(Arc<Semaphore>);

impl Budget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }

    pub fn charge(&self, bytes: usize) -> Result<Charge, Problem> {
        let busy = "the gateway has too many large requests in flight; try again shortly";
        let charge = self.0.clone().try_acquire_many_owned(bytes.min(BUDGET_BYTES + 1) as u32);
        charge.map_err(|_| Problem::new(Code::Overloaded, busy))
    }
}
