//! One transfer's acknowledgment and, later, its final outcome.

use std::sync::Arc;

use tokio::sync::SetOnce;

use crate::{Error, Outcome, Progress};

/// A submitted transfer. The client follows it to its end whether or not the handle is kept.
#[derive(Clone, Debug, Default)]
pub struct Handle(Arc<Answers>);

#[derive(Debug, Default)]
struct Answers {
    first: SetOnce<Result<Outcome, Error>>,
    last: SetOnce<Result<Outcome, Error>>,
}

impl Handle {
    /// The answer at the tier asked for, or an error by the deadline. An instant transfer that had
    /// to be sent again in doubt gets a committed status instead, which may be `Reverted`.
    pub async fn acknowledged(&self) -> Result<Outcome, Error> {
        self.0.first.wait().await.clone()
    }

    /// The terminal status. Once the transfer is acknowledged no deadline applies: this waits out
    /// failovers and outages, however long. A client that
    /// [stops following earlier](crate::Options::follow_until) gives the status that it stopped at.
    pub async fn settled(&self) -> Result<Outcome, Error> {
        self.0.last.wait().await.clone()
    }

    pub(crate) fn record(&self, progress: Progress, is_last: bool) {
        let result = progress.into_result();
        if !self.0.first.initialized() {
            let _ = self.0.first.set(result.clone());
        }
        if is_last {
            let _ = self.0.last.set(result);
        }
    }
}
