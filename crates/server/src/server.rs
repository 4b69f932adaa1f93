//! The main loop: read everything that is ready, tell the replica, poll it once, write.
//!
//! Batching falls out of that order. Whatever arrives during one turn is the next turn's batch, so
//! nothing waits for a batch to fill, and the busier the replica is the less each transfer costs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use tollgate_ledger::ANTICIPATED_MAX;
use tollgate_replica::{Haste, Output, PeerMessage, Replica};
use tollgate_storage::{DiskArchive, Folder};
use tollgate_wire::{Call, Cluster, Node};
use tracing::{info, warn};

use crate::{
    Exit,
    faults::Faults,
    log_writer::LogWriter,
    net::{Incoming, Network},
    saved_cluster::SavedCluster,
    snapshot_writer::SnapshotWriter,
};

/// A signal may be taken by another thread, and is then noticed this much later at most.
const SLEEP_MAX: Duration = Duration::from_millis(100);
const SLOW_TURN: Duration = Duration::from_millis(25);
/// How long a replica that was told to stop may look for a successor.
const DRAIN_MAX: Duration = Duration::from_secs(5);
/// How long it then waits for slow sockets to take its last answers.
const FINISH_MAX: Duration = Duration::from_millis(500);

/// Nobody knows what a failed sync has kept, so only a fresh start can tell what is on the disk.
const LOG_FAILED: &str = "cannot write the log; make room on the disk, or replace it";

pub struct Server {
    pub node: Node,
    pub replica: Replica<DiskArchive>,
    /// Empty between turns.
    pub output: Output,
    pub network: Network<PeerMessage>,
    pub log: LogWriter,
    pub snapshots: SnapshotWriter,
    pub folder: Folder,
    pub saved_cluster: SavedCluster,
    /// The digest of the cluster file that was last saved, and given to the network.
    pub cluster_digest: u64,
    pub faults: Faults,
    pub stop: Arc<AtomicBool>,
}

impl Server {
    pub fn run(mut self) -> Result<Exit> {
        let exit = self.serve()?;
        self.network.finish(Instant::now() + FINISH_MAX)?;
        info!(?exit, "stopped");
        Ok(exit)
    }

    fn serve(&mut self) -> Result<Exit> {
        let mut stop_by = None;
        loop {
            let now = Instant::now();
            if stop_by.is_none() && self.stop.load(Ordering::Relaxed) {
                info!("draining");
                self.replica.drain(now);
                stop_by = Some(now + DRAIN_MAX);
            }
            self.receive(now)?;
            self.replica.poll(Instant::now(), wall_ms(), &mut self.output);
            let has_moved = self.follow_cluster()?;
            self.send();
            let sent_at = Instant::now();
            let has_synced = self.store()?;
            note_if_slow(sent_at - now, sent_at.elapsed());
            if has_moved {
                return Ok(Exit::Moved);
            }
            if stop_by.is_some_and(|deadline| self.is_done_draining(now, deadline)) {
                return Ok(Exit::Drained);
            }
            // After a sync the acknowledgment must leave at once, but by way of the sockets: had the
            // disk stalled, the replica would otherwise take its leader for silent.
            let wake = if has_synced { now } else { self.replica.next_wake() };
            self.network.wait(wake.min(now + SLEEP_MAX))?;
        }
    }

    fn receive(&mut self, now: Instant) -> Result<()> {
        while let Some(number) = self.log.poll_synced().context(LOG_FAILED)? {
            self.replica.handle_synced(number);
        }
        if let Some(position) = self.snapshots.poll_saved()? {
            self.replica.handle_snapshot_saved(now, position);
        }
        let (is_cut_off, is_dev) = (self.cut_off(), self.network.cluster().dev);
        let mut arrivals = self.network.receive(now);
        // The process may have been paused meanwhile, and a leader must not think that it was not.
        let now = Instant::now();
        let mut tokens = Vec::new();
        for count in 0..arrivals.len() {
            if count % ANTICIPATED_MAX == 0 {
                let next = arrivals.as_slice().iter().take(ANTICIPATED_MAX);
                self.replica.anticipate(next.filter_map(Incoming::call));
            }
            match arrivals.next().expect("they were counted") {
                Incoming::Peer(node, _)
                | Incoming::PeerLost(node)
                | Incoming::PeerGone(node, _)
                    if is_cut_off(node) => {}
                Incoming::Peer(node, message) => self.replica.handle_peer(now, node, *message),
                Incoming::PeerLost(node) => self.replica.handle_peer_lost(now, node),
                Incoming::PeerGone(node, generation) => {
                    self.replica.handle_peer_gone(now, node, generation);
                }
                Incoming::Cluster(cluster) => _ = self.replica.handle_cluster(now, &cluster),
                Incoming::Newcomer(newcomer) => self.replica.handle_newcomer(now, &newcomer),
                Incoming::Call(session, call) => {
                    if is_dev {
                        self.faults.handle_call(session, &call);
                    }
                    let shows_token = matches!(call, Call::Token(_));
                    self.replica.handle_call(now, session, call);
                    if shows_token && let Some(token) = self.replica.valid_token(session) {
                        tokens.push((session, token));
                    }
                }
                Incoming::ClientGone(session) => self.replica.handle_session_closed(session),
            }
        }
        drop(arrivals);
        tokens.into_iter().for_each(|(session, token)| self.network.note_token(session, token));
        Ok(())
    }

    /// Saves a change to the cluster file before anything that relies on it is sent.
    /// Returns whether it takes this replica's seat away.
    fn follow_cluster(&mut self) -> Result<bool> {
        let digest = self.replica.cluster_digest();
        if std::mem::replace(&mut self.cluster_digest, digest) == digest {
            return Ok(false);
        }
        let (old, new, node) = (self.network.cluster(), self.replica.cluster(), self.node);
        self.saved_cluster.save(new)?;
        info!(revision = new.revision, "the cluster file has been revised");
        let has_moved = new.has_moved(node, old);
        if has_moved {
            log_departure(old, new, node);
        } else {
            self.network.reconfigure(Instant::now(), Cluster::clone(new));
        }
        Ok(has_moved)
    }

    fn send(&mut self) {
        let responses = self.output.clients.iter();
        let responses = responses.map(|(session, response, _)| (*session, response));
        self.faults.handle_responses(responses, &self.log);

        self.output.faults.clear();
        let (now, is_cut_off) = (Instant::now(), self.cut_off());
        for (node, message) in self.output.peers.drain(..).filter(|(node, _)| !is_cut_off(*node)) {
            self.network.send(now, node, &message);
        }
        let ride_along = Duration::from_millis(self.network.cluster().settings.ride_along_ms);
        for (session, response, haste) in self.output.clients.drain(..) {
            let patience = match haste {
                Haste::Now => Duration::ZERO,
                Haste::Soon => ride_along,
            };
            self.network.respond(now, session, &response, patience);
        }
        self.network.flush(now);
    }

    /// Returns whether the replica has been told of a sync.
    fn store(&mut self) -> Result<bool> {
        if self.output.diverged {
            let why = "its books differ from those of most of its peers";
            self.folder.mark_damaged(why).context("cannot mark the data folder as damaged")?;
            bail!("{why}; start it again, and it will rebuild itself from them");
        }
        if let Some(snapshot) = self.output.snapshot.take() {
            self.snapshots.save(snapshot, std::mem::take(&mut self.output.snapshot_is_awaited))?;
        }
        let can_wait = !self.replica.is_leader();
        let synced = self.log.write(&mut self.output.writes, can_wait).context(LOG_FAILED)?;
        Ok(synced.map(|number| self.replica.handle_synced(number)).is_some())
    }

    fn is_done_draining(&self, now: Instant, deadline: Instant) -> bool {
        let is_drained = self.replica.is_drained();
        if !is_drained && now >= deadline {
            warn!("stopping without a successor; tentative transfers may be reverted");
        }
        is_drained || now >= deadline
    }

    fn cut_off(&self) -> impl Fn(Node) -> bool + use<> {
        let shard = self.faults.is_isolated.then_some(self.node.shard);
        let replica = self.faults.cut_off;
        move |node| Some(node.shard) == shard || Some(node) == replica
    }
}

/// Says why a process that was started by the file `old` no longer serves as `node`.
pub fn log_departure(old: &Cluster, new: &Cluster, node: Node) {
    let (host, port) = new.address(node).expect("the cluster has that seat");
    if new.generation(node) == old.generation(node) {
        // It may be restarted there, with this very folder.
        info!("this replica now belongs at {host}:{port}");
    } else {
        info!(
            "this seat has moved to {host}:{port}; keep this data folder until that replica serves"
        );
    }
}

/// Everything on the shard waits for a leader's turn, so a long one is worth a line in the log.
fn note_if_slow(work: Duration, disk: Duration) {
    if work + disk > SLOW_TURN {
        info!(work_ms = work.as_millis(), disk_ms = disk.as_millis(), "a slow turn");
    }
}

fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
