//! The rules on the order of a turn's effects, checked from outside the host and its driver.
//!
//! What a replica puts out can leave its server with a *debt*: something that must be done before
//! certain effects. A crash seldom falls between the two, so each effect is checked as it happens.

use std::{collections::BTreeSet, sync::Arc};

use tollgate_ledger::Version;
use tollgate_replica::{self as replica, Haste, Replica, Session};
use tollgate_wire::{Cluster, Node, Response};

use super::{Holder, archive::FallibleArchive};

/// The oracle's name for these rules.
pub(super) const RULE: &str = "order";

/// What one process owes. Each check gives the debt that forbids its effect.
#[derive(Default)]
pub(super) struct Debts {
    /// The cluster file of a replica, if the network has yet to go by it.
    pub file: Option<Arc<Cluster>>,
    /// A version that some books have accepted, and the folder has not.
    pub format: Option<Version>,
    /// The replicas that the mark has yet to vouch for.
    pub marks: BTreeSet<Node>,
    /// The replicas whose tails have yet to be saved.
    pub tails: BTreeSet<Node>,
    /// The moves that have committed, since the last save of the cluster file began.
    moves: Vec<Cluster>,
    /// The answers that say that a cluster file is on disk, by session and request.
    answers: Vec<((Session, u64), Arc<Cluster>)>,
}

impl Debts {
    /// Takes note of a replica's turn, on a server whose network goes by `followed`.
    pub fn incur(
        &mut self,
        (holder, replica): (&Holder, &Replica<FallibleArchive>),
        out: &replica::Output,
        followed: &Arc<Cluster>,
    ) {
        if !Arc::ptr_eq(replica.cluster(), followed) {
            self.file = Some(replica.cluster().clone());
        }
        self.format = self.format.max(out.accepted);
        if replica.is_vouched_for() && !holder.is_marked {
            self.marks.insert(holder.node);
        }
        self.tails.extend(out.tail.as_ref().map(|_| holder.node));
        self.moves.extend(out.moves.iter().cloned());
        let awaiting = out.clients.iter().filter(|it| it.2 == Haste::OnceClusterIsSaved);
        let file = replica.cluster();
        self.answers.extend(awaiting.map(|it| ((it.0, it.1.request), file.clone())));
    }

    /// For whatever leaves a loop: a note, a frame, an answer, a snapshot or writes.
    pub fn before_leaving(&self) -> Result<(), &'static str> {
        require(self.file.is_none(), "its network goes by its cluster file")?;
        require(self.format.is_none(), "its folder has the format that it has accepted")?;
        require(self.marks.is_empty(), "its mark vouches for a replica that has rejoined")
    }

    pub fn before_answer(
        &mut self,
        session: Session,
        response: &Response,
        saved: &Cluster,
    ) -> Result<(), &'static str> {
        let mut theirs = self.answers.extract_if(.., |it| it.0 == (session, response.request));
        require(theirs.all(|(_, file)| has_all_of(saved, &file)), "its cluster file is saved")
    }

    pub fn before_writes(
        &self,
        mut writers: impl Iterator<Item = Node>,
    ) -> Result<(), &'static str> {
        require(!writers.any(|it| self.tails.contains(&it)), "the tail that they replace is saved")
    }

    /// For a save of the cluster file, which writes `staged`. After it the host acts on its moves, or a
    /// snapshot discards their entries.
    pub fn before_saving_cluster(&mut self, staged: &Cluster) -> Result<(), &'static str> {
        let are_staged = self.moves.drain(..).all(|file| has_all_of(staged, &file));
        require(are_staged, "a move that has committed is in the file to be saved")
    }
}

fn has_all_of(file: &Cluster, other: &Cluster) -> bool {
    file.merged(other) == *file
}

fn require(is_done: bool, what: &'static str) -> Result<(), &'static str> {
    if is_done { Ok(()) } else { Err(what) }
}
