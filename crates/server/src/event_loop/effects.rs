//! A host's effects on real sockets, files and threads. The host's driver decides their order.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result};
use tollgate_consensus::{Read, Write};
use tollgate_host::{Effects, Envelope, Host, Note, Responses, SnapshotOrder, Stop};
use tollgate_ledger::{Unsummed, Version};
use tollgate_replica::{SavedTail, Session, TokenId};
use tollgate_storage::DiskArchive;
use tollgate_wire::{Cluster, LoopId, Node, Reply, clock};
use tracing::info;

use super::{EventLoop, LOG_FAILED};
use crate::{events::Event, socket_thread};

/// One turn of an event loop.
pub(super) struct Turn<'a> {
    pub server: &'a mut EventLoop,
    pub began: Instant,
    /// When its sockets had been written.
    pub sent_at: Instant,
    /// Whether the seat of the server's only replica has moved away.
    pub has_moved: bool,
}

impl Effects for Turn<'_> {
    type Archive = DiskArchive;
    type Error = Error;

    fn host(&mut self) -> &mut Host<DiskArchive> {
        &mut self.server.host
    }

    fn now(&self) -> Instant {
        clock::now()
    }

    fn stage_cluster(&mut self, file: &Arc<Cluster>) {
        self.server.cluster_writer.file.add(file);
    }

    fn save_cluster(&mut self) {
        self.server.cluster_writer.begin_flush();
    }

    fn follow_cluster(&mut self, file: &Arc<Cluster>) {
        info!(revision = file.revision, epoch = file.epoch(), "the cluster file has been revised");
        self.server.network.get().reconfigure(clock::now(), file.clone());
        self.server.lifecycle.reconfigure(clock::now(), file);
    }

    fn accept(&mut self, version: Version) -> Result<()> {
        self.server.store.accept(version).context("cannot raise the data folder's format")?;
        self.server.network.get().require(self.began, version);
        Ok(())
    }

    fn vouch_for(&mut self, nodes: &[Node]) -> Result<()> {
        Ok(self.server.store.vouch_for(nodes)?)
    }

    fn send_notes(&mut self, to: LoopId, notes: Vec<Note>) {
        self.server.loops[to.index()].send(Event::Notes(notes));
    }

    fn send_to_peers(&mut self, now: Instant, envelopes: impl Iterator<Item = Envelope>) {
        let EventLoop { network, gossip, overload, loops, is_shared, .. } = &mut *self.server;
        let (network, is_overloaded) = (network.get(), !*is_shared && overload.sheds_floods(now));
        for Envelope { from, to, message } in envelopes {
            let is_shed = is_overloaded
                && (message.is_flood() || !network.admit_despite_overload(now, from, to));
            if !is_shed && gossip.allows(now, &message, || network.server_of(to)) {
                network.post(now, from, to, message);
            }
        }
        network.exchange_parcels(now, |index| _ = loops[index].wake());
    }

    fn note_token(&mut self, session: Session, token: TokenId) {
        self.server.network.get().note_token(session, token);
    }

    fn note_revoked(&mut self, now: Instant, tokens: Vec<TokenId>) {
        self.server.network.get().note_revoked(now, tokens.into_iter().collect());
    }

    fn respond(&mut self, now: Instant, responses: &mut Responses, may_read_ahead: bool) {
        let server = &mut *self.server;
        // Each status names the clients that the next version would turn away.
        if server.network.get().has_older_callers() {
            for (_, response, _) in responses.iter_mut() {
                if let Ok(Reply::Status(status)) = &mut response.result {
                    status.versions.older_clients = server.network.get().older_clients();
                }
            }
        }
        let ride_along = Duration::from_millis(server.host.cluster().settings.ride_along_ms);
        if may_read_ahead && server.is_flat_out() {
            server.network.lend(responses, ride_along);
        } else {
            socket_thread::respond(server.network.get(), now, responses, ride_along);
        }
        self.sent_at = clock::now();
    }

    fn slow_disk(&mut self, by: Duration) {
        self.server.log.set_slowness(by);
    }

    fn sum(&mut self, node: Node, books: Unsummed) {
        self.server.lifecycle.sum(node, books);
    }

    fn save_tail(&mut self, node: Node, tail: &SavedTail) -> Result<()> {
        self.server.lifecycle.save_tail(node, tail)
    }

    fn read(&mut self, node: Node, read: Read) {
        self.server.lifecycle.read(node, read);
    }

    fn save_snapshot(&mut self, order: SnapshotOrder) {
        let EventLoop { lifecycle, cluster_writer, host, .. } = &mut *self.server;
        let cluster_file = cluster_writer.file.clone();
        lifecycle.save(clock::now(), order, cluster_file, host.are_snapshots_queued());
    }

    fn append(&mut self, batch: Vec<(Node, Write)>, can_wait: bool) -> Result<bool> {
        self.server.log.write(batch, can_wait).context(LOG_FAILED)
    }

    fn close(&mut self, node: Node, stop: Stop) -> Result<()> {
        self.has_moved |= matches!(stop, Stop::Moved | Stop::Replaced(_)) && !self.server.is_shared;
        self.server.network.get().remove_seat(clock::now(), node);
        self.server.lifecycle.note_stopped(clock::now(), node, stop)
    }
}
