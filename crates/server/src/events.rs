//! How the other threads tell an event loop that they have something for it.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender},
};

use tollgate_consensus::{Entry, Position};
use tollgate_host::Note;
use tollgate_ledger::Cut;
use tollgate_wire::{Cluster, Introduction, Node};

use crate::{Answer, Order, lifecycle::Loaded, net::Doorbell};

pub enum Event {
    /// The log has synced a batch, or has failed to.
    Synced(io::Result<()>),
    /// Another loop has put these out in one turn.
    Notes(Vec<Note>),
    Loaded(Node, anyhow::Result<Box<Loaded>>),
    /// Some of a replica's entries have been read back from the log.
    Read(Node, Result<Vec<Entry>, tollgate_storage::Error>),
    /// A snapshot has been saved, or given up because its replica has stopped.
    SnapshotEnded(Node, Option<Position>),
    /// A try at saving one has found the disk full.
    SnapshotMetFullDisk(Node),
    /// A replica's books at a checkpoint have been added up.
    Summed(Node, Box<Cut>),
    /// A replica's archive has failed, is no longer full, or has finished a read.
    ArchiveChanged(Node),
    /// The cluster file that the server was started with has been revised.
    Cluster(Box<Cluster>),
    /// `up` has found a replica that claims a seat by a move which this machine has missed.
    Newcomer(Box<Introduction>),
    /// The server's own copy of the cluster file has been flushed.
    ClusterSaved(anyhow::Result<()>),
    /// An operator has spoken of the disk, and waits to hear which replicas that has reached.
    Order(Order, Sender<Answer>),
    /// Before that, it is asked which replicas are not running yet.
    WhoIsLoading(Sender<Vec<Node>>),
    /// The server's volume has been looked at.
    Disk(crate::disk_room::Reading),
    /// A thread has panicked, and somebody may be waiting for its work.
    ThreadDied,
}

#[derive(Clone)]
pub struct Notifier {
    events: Sender<Event>,
    doorbell: Doorbell,
}

pub fn channel(doorbell: Doorbell) -> (Notifier, Receiver<Event>) {
    let (events, receiver) = mpsc::channel();
    (Notifier { events, doorbell }, receiver)
}

impl Notifier {
    /// Says whether the server is still there.
    pub fn send(&self, event: Event) -> bool {
        self.events.send(event).is_ok() && self.wake()
    }

    /// Gives the loop a turn, and says the same.
    pub fn wake(&self) -> bool {
        self.doorbell.ring().is_ok()
    }
}

impl Drop for Notifier {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.send(Event::ThreadDied);
        }
    }
}
