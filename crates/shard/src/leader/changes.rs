//! Keeping a change of settings or of joiner that was held up from undoing a later one.
//!
//! A client sends a request again if its first sending goes unanswered, and that sending may still
//! arrive, long after the command has ended. So a change must be asked for twice on one connection,
//! in one term, with no other change in between. The first time, the client is told to ask again,
//! which it does only if it still waits for that sending.

use std::collections::VecDeque;

use tollgate_wire::{Refusal, Request};

use crate::Session;

/// How many changes may wait to be asked for again. One that is forgotten starts over.
const ASKED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Changes {
    /// What has been asked for once since the last change was proposed.
    asked: VecDeque<(Session, Request)>,
}

impl Changes {
    /// Succeeds if the change is to be proposed now.
    pub fn admit(&mut self, session: Session, change: Request) -> Result<(), Refusal> {
        let request = (session, change);
        if self.asked.contains(&request) {
            self.asked.clear();
            return Ok(());
        }
        if self.asked.len() == ASKED_MAX {
            self.asked.pop_front();
        }
        self.asked.push_back(request);
        Err(Refusal::Undecided)
    }
}
