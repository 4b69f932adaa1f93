//! What a server, real or simulated, can do for a host.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Read, Write};
use tollgate_ledger::{Archive, Unsummed, Version};
use tollgate_replica::{Haste, SavedTail, Session, TokenId};
use tollgate_wire::{Cluster, LoopId, Node, Response};

use crate::{Envelope, Host, Note, SnapshotOrder, Stop};

/// For clients, in order within each session.
pub type Responses = Vec<(Session, Response, Haste)>;

/// The sockets, disk and threads around one host.
///
/// Each method does one thing and decides no order, which is [the driver's](crate::Ready::carry_out).
/// An error ends the server, so nothing more is asked after one.
pub trait Effects {
    /// The archive of the host's replicas.
    type Archive: Archive;
    /// Why the server cannot go on.
    type Error;

    /// The host that was polled.
    fn host(&mut self) -> &mut Host<Self::Archive>;

    /// The monotonic time.
    fn now(&self) -> Instant;

    /// Merges `file` into what the next save of the cluster file will write.
    fn stage_cluster(&mut self, file: &Arc<Cluster>);

    /// Begins to save all that has been staged. Report it with [`Host::handle_cluster_saved`].
    fn save_cluster(&mut self);

    /// Admits callers, addresses messages and starts replicas by this cluster file from now on.
    fn follow_cluster(&mut self, file: &Arc<Cluster>);

    /// Shuts programs that lack `version` out of the folder, durably, and out of the network.
    fn accept(&mut self, version: Version) -> Result<(), Self::Error>;

    /// Makes the mark vouch for these replicas from now on.
    fn vouch_for(&mut self, nodes: &[Node]) -> Result<(), Self::Error>;

    /// Gives these to the host of another loop of the same server.
    fn send_notes(&mut self, to: LoopId, notes: Vec<Note>);

    /// Sends to replicas on other servers. It is called in every turn, also with nothing to send.
    fn send_to_peers(&mut self, now: Instant, envelopes: impl Iterator<Item = Envelope>);

    /// Notes that a session has just called with a valid token.
    fn note_token(&mut self, session: Session, token: TokenId);

    /// Notes that the sessions of these tokens no longer count as having shown one.
    fn note_revoked(&mut self, now: Instant, tokens: Vec<TokenId>);

    /// Drains `responses` to their clients, and writes the sockets. It is called in every turn.
    ///
    /// Only if it `may_read_ahead` may it begin to read the next turn's input.
    fn respond(&mut self, now: Instant, responses: &mut Responses, may_read_ahead: bool);

    /// A fault of dev clusters: from now on, each sync is to take this much longer.
    fn slow_disk(&mut self, by: Duration);

    /// Begins to add up a replica's books on another thread. Report it with [`Host::handle_summed`].
    fn sum(&mut self, node: Node, books: Unsummed);

    /// Keeps the end of a replica's log in its folder, and returns once that is on disk.
    fn save_tail(&mut self, node: Node, tail: &SavedTail) -> Result<(), Self::Error>;

    /// Begins to read from the log. Report it with [`Host::handle_read`].
    fn read(&mut self, node: Node, read: Read);

    /// Begins to save the staged cluster file and then a snapshot. Report it with
    /// [`Host::handle_snapshot_ended`].
    fn save_snapshot(&mut self, order: SnapshotOrder);

    /// Begins to append `batch` to the log with one sync. Report it with [`end_sync`](crate::Shared::end_sync).
    ///
    /// If the loop `can_wait`, it may sync on its own thread. Returns whether the sync has ended.
    fn append(&mut self, batch: Vec<(Node, Write)>, can_wait: bool) -> Result<bool, Self::Error>;

    /// Closes the sessions and the port of a replica that the host has dropped.
    fn close(&mut self, node: Node, stop: Stop) -> Result<(), Self::Error>;
}
