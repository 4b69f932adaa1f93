//! The connections between servers: frames, resets, and dials that are refused.
//!
//! Two servers have one ordered connection, which all their replicas share. A seat's port is bound
//! only while its replica runs, so a refused dial means that this one replica is dead.

use tollgate_host::Envelope;
use tollgate_replica::echo::EchoMessage;
use tollgate_wire::{Cluster, Node, Recognition, frame};

use super::{Event, Holder, HolderId, ServerIndex, World, process::Input, server::ServerEvent};
use crate::paths::Path;

pub(super) enum PeerEvent {
    /// A frame from the first replica to the second, with the doublings in the sender's greeting.
    Frame(HolderId, HolderId, u8, Vec<u8>),
    /// These replicas of one server can no longer be reached on the connection with it.
    Lost(Vec<HolderId>),
    /// That server tries to connect to this replica's port.
    Dial(ServerIndex, HolderId),
    /// Nothing listened at that replica's address.
    Refused(Node, u32),
    /// A peer has refused a former holder of a seat, and sent this file to say why.
    TurnedAway(Node, Box<Cluster>),
}

impl World {
    pub(super) fn handle_peer_event(&mut self, index: ServerIndex, event: PeerEvent) {
        match event {
            PeerEvent::Frame(from, to, doublings, frame) => {
                self.receive_frame((from, doublings), to, &frame)
            }
            PeerEvent::Lost(peers) => peers.into_iter().for_each(|peer| self.lose(index, peer)),
            PeerEvent::Dial(from, to) => self.receive_dial(from, to),
            PeerEvent::Refused(node, generation) => {
                self.deliver(index, Input::PeerGone(node, generation));
            }
            PeerEvent::TurnedAway(peer, file) => self.deliver(index, Input::Refusal(peer, file)),
        }
    }

    pub(super) fn send_frame(&mut self, index: ServerIndex, envelope: &Envelope) {
        let server = &self.servers[index];
        let from = server.process.as_ref().expect("it is running").runs[&envelope.from].holder;
        let Some(&to) = server.routes.get(&envelope.to) else { return };
        let Holder { server: peer, copy_stalled_until, .. } = self.holders[to];
        if envelope.message.is_snapshot_piece() && envelope.from == self.holders[to].node {
            let (from, to) = (&self.holders[from], &self.holders[to]);
            self.oracle.fail("seats", format!("{to} is seeded from {from}, which it replaces"));
        }
        // The host delivers to its own replicas, so one on this server is not running.
        if peer == index || (envelope.message.is_snapshot_piece() && self.now < copy_stalled_until)
        {
            return;
        }
        let now = server.clock.read(self.now);
        let process = self.servers[index].process.as_mut().expect("it is running");
        if !process.gossip.allows(now, &envelope.message, || peer) {
            return;
        }
        if matches!(envelope.message.echo(), Some(EchoMessage::Echo(it)) if !it.paying.is_empty()) {
            self.oracle.paths.hit(Path::EchoFoundPayer);
        }
        let mut frame = self.encode(&envelope.message);
        self.network.garble(self.now, &mut frame);
        let doublings = self.servers[index].cluster.doublings;
        let event = |frame| {
            Event::Server(peer, ServerEvent::Peer(PeerEvent::Frame(from, to, doublings, frame)))
        };
        let distance = self.distance(index, peer);
        let [first, second] = self.network.carry(self.now, index, peer, distance);
        if let Some(at) = second {
            self.agenda.add(at, event(frame.clone()));
        }
        if let Some(at) = first {
            self.agenda.add(at, event(frame));
        }
    }

    /// Lets peers and clients find that these replicas of a server have stopped.
    pub(super) fn close_ports(&mut self, index: ServerIndex, closed: &[HolderId]) {
        for peer in (0..self.servers.len()).filter(|&peer| peer != index) {
            self.signal(index, peer, PeerEvent::Lost(closed.to_vec()));
        }
        closed.iter().for_each(|&id| self.reset_sessions(id));
    }

    fn receive_frame(&mut self, (from, doublings): (HolderId, u8), to: HolderId, frame: &[u8]) {
        let (index, mut sender) = (self.holders[to].server, self.holders[from].node);
        let routes = &self.servers[index].routes;
        let calls_as_joiner = self.holders[from].joining_version.is_some();
        if calls_as_joiner && routes.get(&Node::joiner(sender.shard)) == Some(&from) {
            sender = Node::joiner(sender.shard);
        }
        if !self.holders[to].is_running {
            return self.receive_dial(self.holders[from].server, to);
        }
        let cluster = &self.servers[index].cluster;
        if doublings != cluster.doublings {
            if doublings < cluster.doublings {
                let refusal = PeerEvent::TurnedAway(self.holders[to].node, cluster.clone().into());
                self.signal(index, self.holders[from].server, refusal);
            }
            return;
        }
        if self.servers[index].routes.get(&sender) != Some(&from) && !self.admit(to, from) {
            return;
        }
        match frame::decode(&mut &*frame, frame::FRAME_BYTES_MAX) {
            Ok(Some(message)) => self.deliver(index, Input::Peer(sender, to, Box::new(message))),
            _ => {
                let why = format!("{} cannot read a frame from {sender}", self.holders[to]);
                self.oracle.fail("encoding", why);
            }
        }
    }

    /// Does what the server does with a caller that is not the one whom it would dial for that seat.
    /// Says whether the host gets the caller's frame.
    fn admit(&mut self, to: HolderId, from: HolderId) -> bool {
        let Holder { server: index, node: called, .. } = self.holders[to];
        let (cluster, caller) = (&self.servers[index].cluster, &self.holders[from]);
        let Holder { node, generation, server: theirs, .. } = *caller;
        match cluster.recognise(&caller.introduction) {
            Recognition::Refused(_) => {
                // The server would not let this in either. Here the replica has to cope with it.
                let is_former = Some(generation) < cluster.generation(node);
                if self.servers[theirs].cluster.epoch() < cluster.epoch() {
                    let refusal = PeerEvent::TurnedAway(called, Box::new(cluster.clone()));
                    self.signal(index, theirs, refusal);
                }
                is_former
            }
            // It is not at the address that this server has for it.
            Recognition::Joiner => false,
            Recognition::Newcomer => {
                self.deliver(index, Input::Newcomer(Box::new(caller.introduction.clone())));
                if self.servers[index].routes.get(&node) == Some(&from) {
                    self.oracle.paths.hit(Path::NewcomerBelieved);
                }
                false
            }
            // It is dialled back, and does not answer.
            Recognition::Holder if self.has_shard_of(index, node) => false,
            Recognition::Holder | Recognition::Readdressed => {
                self.servers[index].routes.insert(node, from);
                true
            }
        }
    }

    /// A server finds that it has lost `peer`, and dials it if they have a shard in common.
    fn lose(&mut self, index: ServerIndex, peer: HolderId) {
        let Holder { node, server: theirs, is_joiner: false, .. } = self.holders[peer] else {
            return;
        };
        self.deliver(index, Input::PeerLost(node));
        if self.has_shard_of(index, node) {
            self.signal(index, theirs, PeerEvent::Dial(index, peer));
        }
    }

    /// A machine that has power refuses whoever dials a replica that is not running.
    fn receive_dial(&mut self, from: ServerIndex, to: HolderId) {
        let Holder { node, generation, server, is_running, is_joiner, .. } = self.holders[to];
        if self.servers[server].powered && !is_running && !is_joiner {
            self.signal(server, from, PeerEvent::Refused(node, generation));
        }
    }

    fn has_shard_of(&self, index: ServerIndex, node: Node) -> bool {
        let mut holders = self.servers[index].holders.iter().map(|&id| &self.holders[id]);
        holders.any(|holder| holder.node.shard == node.shard && !holder.has_left)
    }

    fn signal(&mut self, from: ServerIndex, to: ServerIndex, event: PeerEvent) {
        if let Some(at) = self.network.arrival(self.now, from, to) {
            let at = at + self.distance(from, to);
            self.agenda.add(at, Event::Server(to, ServerEvent::Peer(event)));
        }
    }
}
