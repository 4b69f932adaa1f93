//! A loop's messages for the shards of its siblings, which those siblings carry.
//!
//! Appends keep a connection busy between every two loops that have the same shards. Links and echoes
//! go between all loops, and on a connection of their own nearly each would be a packet. So a loop
//! hands such a message, as a [`Parcel`], to the sibling that has the receiver's shard. A server's
//! packets then grow with its loops, and not with their square.
//!
//! The carrier vouches for nothing. The sender's own connection stays open, though idle, and the
//! receiver takes a parcel only if it would take the same message from there. So that connection still
//! decides who holds a seat, and tells when a replica has gone. A parcel names its sender's start,
//! and cannot follow a message from a later one.
//!
//! A message takes the sender's own connection while that is new, or the sibling has none or is held up.

use std::{
    mem,
    sync::mpsc::{self, Receiver, SyncSender, TrySendError},
    time::Instant,
};

use serde::{Deserialize, Serialize};
use tollgate_wire::{Node, frame};

use super::{Id, Message, Network, connection::Party, directory::PeerId, peers::PeerFrame};

/// How many turns' parcels may wait for a loop that is held up. Any more take their sender's connection.
const BUNDLES_MAX: usize = 4_096;
const BUNDLE_BYTES_USUAL: usize = 1_024;

#[derive(Serialize, Deserialize)]
pub struct Parcel<M> {
    from: Node,
    /// Which [start](tollgate_wire::ServerInfo::start_of) of that replica has sent it.
    start: u64,
    to: Node,
    message: M,
}

/// The parcels of one turn for one sibling. Their sender encodes them, since it has them in its cache, and
/// memory that one thread allocates and another frees is slow for both.
#[derive(Default)]
struct Bundle {
    frames: Vec<u8>,
    /// The sender and receiver of each, and where its frame ends.
    labels: Vec<(Node, Node, usize)>,
}

impl Bundle {
    fn push(&mut self, from: Node, to: Node, write: impl FnOnce(&mut Vec<u8>)) {
        if self.labels.is_empty() {
            self.frames.reserve(BUNDLE_BYTES_USUAL);
        }
        write(&mut self.frames);
        self.labels.push((from, to, self.frames.len()));
    }

    fn iter(&self) -> impl Iterator<Item = (Node, Node, &[u8])> {
        let mut start = 0;
        let labels = self.labels.iter();
        labels.map(move |&(from, to, end)| {
            (from, to, &self.frames[mem::replace(&mut start, end)..end])
        })
    }
}

/// One loop's ways to and from all the loops of its server, by index.
pub struct Siblings {
    inbox: Receiver<Bundle>,
    inboxes: Vec<SyncSender<Bundle>>,
    /// The parcels of this turn.
    bundles: Vec<Bundle>,
}

impl Siblings {
    /// Gives one for each of so many loops.
    pub fn of_loops(count: u8) -> impl Iterator<Item = Self> {
        let (inboxes, receivers): (Vec<_>, Vec<_>) =
            (0..count).map(|_| mpsc::sync_channel(BUNDLES_MAX)).unzip();
        receivers.into_iter().map(move |inbox| {
            let bundles = inboxes.iter().map(|_| Bundle::default()).collect();
            Self { inbox, inboxes: inboxes.clone(), bundles }
        })
    }
}

impl<M: Message> Network<M> {
    pub fn set_siblings(&mut self, siblings: Siblings) {
        self.siblings = Some(siblings);
    }

    /// As [`send`](Self::send), but by way of a sibling if that saves a packet.
    pub fn post(&mut self, now: Instant, from: Node, to: Node, message: M) {
        let carrier = self.own.event_loop.for_shard(to.shard, self.cluster.shard_count());
        let is_carried = carrier != self.own.event_loop && self.greeted_way_to(now, to).is_some();
        match self.siblings.as_mut().filter(|_| is_carried) {
            Some(siblings) => {
                let parcel = Parcel { from, start: self.own.start_of(from), to, message: &message };
                let write = |bytes: &mut _| frame::encode(&PeerFrame::Parcel(parcel), bytes);
                siblings.bundles[carrier.index()].push(from, to, write);
            }
            None => self.send(now, from, to, &message),
        }
    }

    /// Queues the siblings' parcels for the end of this turn, and hands them ours. It has to `wake`
    /// the loops that get any.
    pub fn exchange_parcels(&mut self, now: Instant, mut wake: impl FnMut(usize)) {
        let Some(mut siblings) = self.siblings.take() else { return };
        for bundle in siblings.inbox.try_iter() {
            for (from, to, frame) in bundle.iter() {
                let sender = self.own.event_loop.for_shard(from.shard, self.cluster.shard_count());
                if !self.carry(now, (from, to, frame)) && sender != self.own.event_loop {
                    siblings.bundles[sender.index()].push(from, to, |it| it.extend(frame));
                }
            }
        }
        let bundles = siblings.bundles.iter_mut().enumerate();
        for (index, bundle) in bundles.filter(|(_, it)| !it.labels.is_empty()) {
            match siblings.inboxes[index].try_send(mem::take(bundle)) {
                Ok(()) => wake(index),
                Err(TrySendError::Full(bundle) | TrySendError::Disconnected(bundle)) => {
                    bundle.iter().for_each(|parcel| _ = self.carry(now, parcel));
                }
            }
        }
        self.siblings = Some(siblings);
    }

    /// Queues a parcel on this loop's own connection, and says whether it has one.
    fn carry(&mut self, now: Instant, (from, to, frame): (Node, Node, &[u8])) -> bool {
        let Some(id) = self.greeted_way_to(now, to) else { return false };
        self.queue(now, id, from, |it| it.extend(frame));
        true
    }

    /// Our connection with the shared server of `node`, if both ends have got through the greeting.
    fn greeted_way_to(&self, now: Instant, node: Node) -> Option<Id> {
        let peer = self.directory.find(node).filter(|it| matches!(it, PeerId::Machine(..)))?;
        self.way_to(peer).filter(|id| {
            let connection = &self.connections[id];
            connection.party == Party::Peer(peer) && now >= connection.greeted_by
        })
    }

    /// Takes a parcel that has come by the connection `carrier`, if its sender is to be heard.
    pub(super) fn unpack(&mut self, now: Instant, carrier: Id, parcel: Parcel<Box<M>>) {
        let Parcel { from, start, to, message } = parcel;
        let remote = |id: Id| {
            let connection = &self.connections[&id];
            connection.remote.as_ref().filter(|_| matches!(connection.party, Party::Peer(_)))
        };
        let Party::Peer(PeerId::Machine(machine, carrier)) = self.connections[&carrier].party
        else {
            return;
        };
        let peer =
            PeerId::Machine(machine, carrier.for_shard(from.shard, self.cluster.shard_count()));
        let Some(route) = self.routes.get(&peer) else { return };
        let ways = [route.dialled, route.accepted, route.retired].into_iter().flatten();
        if let Some(sender) = ways.filter_map(remote).find(|it| it.info.start_of(from) == start)
            && let Some(from) = sender.sender(from)
        {
            self.hear(now, (peer, sender.is_confirmed), from, to, message);
        }
    }
}
