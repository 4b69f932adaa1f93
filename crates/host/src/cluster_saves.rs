//! What waits for the cluster file to reach the disk: moves that have committed, and operators' answers.
//!
//! A host has one save at a time, and the changes made during one share the next.

use std::sync::Arc;

use tollgate_replica::{Haste, Session};
use tollgate_wire::{Cluster, Response};

use crate::Responses;

#[derive(Default)]
pub(crate) struct ClusterSaves {
    /// What waits for the save under way, if there is one.
    current: Option<Waiting>,
    /// What waits for another after it, if one is needed.
    next: Option<Waiting>,
    /// The answers whose save has ended, until the next turn.
    released: Responses,
}

/// What waits for one save.
#[derive(Default)]
struct Waiting {
    moves: Vec<Cluster>,
    answers: Responses,
}

impl ClusterSaves {
    /// Asks for a save of all changes so far.
    pub fn want(&mut self) {
        self.next.get_or_insert_default();
    }

    /// Keeps the `file` of a move until it is on disk.
    pub fn hold_move(&mut self, file: Cluster) {
        self.next.get_or_insert_default().moves.push(file);
    }

    /// Keeps an answer until all changes so far are on disk.
    pub fn hold_answer(&mut self, session: Session, response: Response) {
        self.next.get_or_insert_default().answers.push((session, response, Haste::Now));
    }

    /// `cluster`, together with the moves that are still waiting.
    pub fn with_moves(&self, cluster: &Arc<Cluster>) -> Arc<Cluster> {
        let moves = self.current.iter().chain(&self.next).flat_map(|waiting| &waiting.moves);
        moves.fold(cluster.clone(), |all, file| all.merged(file).into())
    }

    /// Whether a save is to begin now, because one is wanted and the last has ended.
    pub fn begin(&mut self) -> bool {
        let is_due = self.current.is_none() && self.next.is_some();
        if is_due {
            self.current = self.next.take();
        }
        is_due
    }

    /// Ends the save, and gives the moves that have waited for it.
    pub fn end(&mut self) -> Vec<Cluster> {
        let Waiting { moves, answers } = self.current.take().expect("a save was under way");
        self.released.extend(answers);
        moves
    }

    /// Adds the answers that need wait no longer to `responses`.
    pub fn release(&mut self, responses: &mut Responses) {
        responses.append(&mut self.released);
    }
}
