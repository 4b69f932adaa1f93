//! The one order in which a host's work is carried out, by servers and by the simulator alike.
//!
//! A turn is [`Host::ready`] and then [`Ready::carry_out`]. What must come before what is in the
//! types of the [steps], and the simulator checks it again from outside.

mod steps;

use std::{mem, sync::Arc};

use tollgate_ledger::Archive;
use tollgate_replica::{self as replica, Replica};
use tollgate_wire::Cluster;

use crate::{Clock, Effects, Host, Output, cluster_saves::ClusterSaves};

/// What a host keeps from one turn to the next.
#[derive(Default)]
pub(crate) struct Driver {
    /// Empty, and kept only for its buffers.
    spare: Option<Box<Output>>,
    saves: ClusterSaves,
}

/// The work of one poll, which can only be carried out whole, and in order.
#[must_use = "the replicas take this work for begun"]
pub struct Ready(Box<Output>);

impl<A: Archive> Host<A> {
    /// [Polls](Self::poll) the replicas, and gives their work.
    pub fn ready(
        &mut self,
        clock: &impl Clock,
        observe: impl FnMut(&Replica<A>, &replica::Output),
    ) -> Ready {
        let mut out = self.driver.spare.take().unwrap_or_default();
        self.driver.saves.release(&mut out.clients);
        self.poll(clock, &mut out, observe);
        Ready(out)
    }

    /// The [save](Effects::save_cluster) of the cluster file has ended.
    pub fn handle_cluster_saved(&mut self) {
        self.driver.saves.end().iter().for_each(|file| self.handle_cluster(file));
    }

    /// The cluster file as it belongs on disk: with the moves that nobody may act on until it is there.
    pub fn cluster_to_save(&self) -> Arc<Cluster> {
        self.driver.saves.with_moves(self.cluster())
    }
}

impl Ready {
    /// Whether the poll has changed which servers may be heard, by the cluster file or the version.
    pub fn changes_admission(&self) -> bool {
        self.0.cluster_changed || self.0.accepted.is_some()
    }

    /// Does all the work. Returns whether the host has been told of a sync, and is due again at once.
    pub fn carry_out<E: Effects>(self, effects: &mut E) -> Result<bool, E::Error> {
        let Self(mut out) = self;
        // No `..`, so that a new kind of work does not compile until it has a step.
        let Output {
            cluster_changed,
            moves,
            accepted,
            vouched_for,
            notes,
            peers,
            clients,
            tokens,
            revoked,
            disk_slowness,
            batch,
            reads,
            snapshots,
            books_to_sum,
            tails,
            stopped,
        } = &mut *out;
        // What is read for a replica that has stopped must not reach its next start.
        let may_read_ahead = stopped.is_empty();

        let followed = steps::follow_cluster(effects, moves, mem::take(cluster_changed));
        let fenced = steps::fence(effects, followed, accepted.take(), vouched_for)?;
        let mut store = |effects: &mut E, can_wait| {
            disk_slowness.take().into_iter().for_each(|by| effects.slow_disk(by));
            books_to_sum.drain(..).for_each(|(node, books)| effects.sum(node, books));
            let tails_saved = steps::save_tails(effects, tails)?;
            reads.drain(..).for_each(|(node, read)| effects.read(node, read));
            let snapshots_begun = steps::begin_snapshots(effects, &fenced, snapshots);
            let has_synced = steps::append(effects, (&fenced, tails_saved), batch, can_wait)?;
            Ok((snapshots_begun, has_synced))
        };
        let mut send = |effects: &mut E| {
            let now = effects.now();
            steps::send_to_servers(effects, &fenced, now, notes, peers);
            let noted = steps::note_tokens(effects, now, tokens, revoked);
            steps::respond(effects, (&fenced, noted), now, clients, may_read_ahead)
        };
        // The log's thread should start before the sockets are written. But a loop without a leader
        // may sync by itself, and nothing is to wait for that.
        let ((snapshots_begun, has_synced), answered) = if effects.host().has_leader() {
            (store(effects, false)?, send(effects))
        } else {
            let answered = send(effects);
            (store(effects, true)?, answered)
        };
        steps::close(effects, (snapshots_begun, answered), stopped)?;
        effects.host().driver.spare = Some(out);
        Ok(has_synced)
    }
}
