//! Connections with other replicas: made on demand, and used in both directions.
//!
//! One connection for both directions lets TCP's acknowledgments ride on answers. If two replicas
//! dial each other at once, both use the connection that the lower of them dialled. The other stays
//! as an idle spare: closing it could lose frames, and would look like a crash.
//!
//! Replicas repeat what matters, so a message for a peer that is away or far behind is dropped. A
//! queue of stale messages would only delay the fresh ones.
//!
//! A reset does not show that a process has ended: anything on the path can send one. So a replica
//! of our own shard is dialled again at once, and is called gone only if that is refused.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use mio::net::TcpStream;
use rustls::ClientConnection;
use tollgate_wire::{
    Cluster, Node,
    frame::{FRAME_BYTES_MAX, Hello, VERSION, Welcome},
    tls,
};

use super::{
    Hangup, Id, Incoming, Message, Network,
    callback::Callback,
    connection::Party,
    limits::{
        GREETING_BYTES_MAX, PEER_BYTES_MAX, PEER_READS_PER_TURN, PEER_SQUEEZED_BYTES_MAX,
        PEERS_BYTES_MAX,
    },
};

/// The pause after a first failed dial. It doubles with each further one.
const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_MAX: Duration = Duration::from_millis(200);
/// The pause after a peer has answered, and would not have us.
const BACKOFF_UNWELCOME: Duration = Duration::from_secs(1);
/// How long successive dials wait for an answer, over and over. The kernel would repeat a lost SYN
/// only after a second; the longer wait is for peers that are really that far away.
const DIAL_TIMEOUTS_MS: [u64; 4] = [150, 300, 300, 1_000];
/// The most dials after resets that skip the pause, in each `BACKOFF_UNWELCOME`. A dying process
/// may close its port last, so one is not enough.
const REDIALS_MAX: u32 = 3;

/// The ways to one peer.
#[derive(Default)]
pub struct Route {
    pub dialled: Option<Id>,
    pub accepted: Option<Id>,
    pub callback: Callback,
    /// Dials that have failed since the last welcome.
    failures: u32,
    pub dial_after: Option<Instant>,
    /// The dials that have skipped the pause, and when the first did.
    redials: Option<(u32, Instant)>,
}

impl Route {
    fn back_off(&mut self, now: Instant) {
        let pause = BACKOFF_MIN * 2u32.pow(self.failures.min(8));
        self.dial_after = self.dial_after.max(Some(now + pause.min(BACKOFF_MAX)));
        self.failures = self.failures.wrapping_add(1);
    }

    /// Lifts the pause before the next dial, unless that has been done too often.
    fn try_hasten(&mut self, now: Instant) -> bool {
        self.redials.take_if(|(_, since)| now >= *since + BACKOFF_UNWELCOME);
        let (count, _) = self.redials.get_or_insert((0, now));
        let hastens = *count < REDIALS_MAX;
        if hastens {
            (*count, self.dial_after) = (*count + 1, None);
        }
        hastens
    }
}

impl<M: Message> Network<M> {
    /// Queues a message for the end of this turn, or loses it.
    pub fn send(&mut self, now: Instant, to: Node, message: &M) {
        let Some(id) = self.way_to(to).or_else(|| self.dial(now, to)) else { return };
        let is_squeezed = self.agenda.peer_bytes > PEERS_BYTES_MAX;
        let limit = if is_squeezed { PEER_SQUEEZED_BYTES_MAX } else { PEER_BYTES_MAX };
        let delay = self.simulated_rtt / 2;
        let connection = self.connection(id);
        if connection.unsent_bytes() < limit {
            connection.push(now, delay, message);
            self.plan_write(id);
        }
    }

    /// Takes a later cluster file, and hangs up on whoever has lost a seat by it.
    pub fn reconfigure(&mut self, now: Instant, cluster: Cluster) {
        let old = std::mem::replace(&mut self.cluster, cluster);
        for node in old.nodes() {
            if self.cluster.has_moved(node, &old)
                && let Some(route) = self.routes.remove(&node)
            {
                for id in
                    [route.dialled, route.accepted, route.callback.caller()].into_iter().flatten()
                {
                    self.close(now, id, Hangup::Superseded);
                }
            }
        }
        self.look_up_machines(now);
    }

    /// Asks for every address ahead of need, since a message that finds none is lost.
    pub(super) fn look_up_machines(&mut self, now: Instant) {
        for machine in &self.cluster.machines {
            self.resolver.resolve(now, &machine.host, 0);
        }
    }

    fn way_to(&self, node: Node) -> Option<Id> {
        match *self.routes.get(&node)? {
            Route { dialled: Some(dialled), accepted: Some(accepted), .. } => {
                let is_welcomed = self.connections[&dialled].party == Party::Peer(node);
                Some(if self.node < node && is_welcomed { dialled } else { accepted })
            }
            Route { dialled, accepted, .. } => dialled.or(accepted),
        }
    }

    pub(super) fn dial(&mut self, now: Instant, node: Node) -> Option<Id> {
        let (host, port) = self.cluster.address(node)?;
        let route = self.routes.entry(node).or_default();
        if route.dial_after.is_some_and(|time| now < time) {
            return None;
        }
        let address = SocketAddr::new(self.resolver.resolve(now, host, route.failures)?, port);
        let timeout_ms = DIAL_TIMEOUTS_MS[route.failures as usize % DIAL_TIMEOUTS_MS.len()];
        let dialled = self.connect(node, address, now + Duration::from_millis(timeout_ms));
        if let Err(hangup) = &dialled {
            self.routes.entry(node).or_default().back_off(now);
            self.report_loss(node, hangup);
        }
        self.routes.entry(node).or_default().dialled = dialled.as_ref().ok().copied();
        dialled.ok()
    }

    fn connect(&mut self, to: Node, address: SocketAddr, deadline: Instant) -> Result<Id, Hangup> {
        let placement = |node| self.cluster.placement(node).expect("the cluster has that seat");
        let own = self.cluster.introduction(self.node).expect("the cluster has that seat");
        let hello = Hello {
            version: VERSION,
            cluster: Some(self.cluster.id.clone()),
            to: Some(to),
            from: Some((Box::new(own), self.process)),
            epoch: self.cluster.epoch(),
            purpose: None,
        };
        let tls = self.tls.as_ref().map(|tls| {
            ClientConnection::new(tls.dial.clone(), tls::replica_name(Some(&placement(to).machine)))
        });
        let tls = tls.transpose()?.map(Into::into);
        let id =
            self.open(TcpStream::connect(address)?, tls, address, Party::Dialled(to), deadline)?;
        self.connection(id).output.push_frame(&hello);
        Ok(id)
    }

    /// Takes `id` as the connection that `node` has dialled. It would not have, had it another.
    pub(super) fn add_peer(&mut self, now: Instant, id: Id, node: Node) {
        let connection = self.connection(id);
        (connection.party, connection.deadline) = (Party::Peer(node), None);
        if let Some(earlier) = self.routes.entry(node).or_default().accepted.replace(id) {
            self.close(now, earlier, Hangup::Superseded);
        }
    }

    /// Forgets a connection with `node` that has closed.
    pub(super) fn remove_peer(&mut self, now: Instant, id: Id, node: Node, hangup: &Hangup) {
        let Some(route) = self.routes.get_mut(&node) else { return };
        route.accepted.take_if(|accepted| *accepted == id);
        if route.dialled.take_if(|dialled| *dialled == id).is_some() {
            route.back_off(now);
            self.retry_callback(now, node);
        }
        let route = self.routes.entry(node).or_default();
        if route.dialled.or(route.accepted).is_some() {
            return;
        }
        let is_in_doubt = hangup.is_by_other_end() && !hangup.is_refusal();
        let redials = is_in_doubt && node.shard == self.node.shard && route.try_hasten(now);
        self.report_loss(node, hangup);
        if redials {
            self.dial(now, node);
        }
    }

    /// Only the other end's word counts as a loss. Silence is for the replica's own timers to judge.
    fn report_loss(&mut self, node: Node, hangup: &Hangup) {
        if hangup.is_refusal() {
            let placement = self.cluster.placement(node).expect("the cluster has that seat");
            self.incoming.push(Incoming::PeerGone(node, placement.generation));
        } else if hangup.is_by_other_end() {
            self.incoming.push(Incoming::PeerLost(node));
        }
    }

    /// One turn of a peer.
    pub(super) fn read_peer(&mut self, now: Instant, id: Id) -> Result<(), Hangup> {
        for _ in 0..PEER_READS_PER_TURN {
            let connection = self.connections.get_mut(&id).expect("it is open");
            if !std::mem::take(&mut connection.has_frames) {
                if !connection.stream.is_readable() {
                    break;
                }
                connection.stream.read(&mut self.scratch, &mut connection.input)?;
            }
            while self.read_peer_frame(now, id)? {}
        }
        Ok(())
    }

    /// Returns whether there was one.
    fn read_peer_frame(&mut self, now: Instant, id: Id) -> Result<bool, Hangup> {
        let connection = self.connection(id);
        let incoming = match connection.party {
            Party::Peer(node) => {
                connection.input.pop_frame(FRAME_BYTES_MAX)?.map(|each| Incoming::Peer(node, each))
            }
            Party::Dialled(node) => {
                let welcome = connection.input.pop_frame(GREETING_BYTES_MAX)?;
                return Ok(welcome.map(|each| self.handle_welcome(now, id, node, each)).is_some());
            }
            Party::Checking(node) => {
                let step = connection.input.pop_frame(GREETING_BYTES_MAX)?;
                return Ok(step
                    .map(|each| self.handle_callback_step(now, id, node, each))
                    .is_some());
            }
            Party::Unconfirmed(_) => None,
            Party::Unwelcoming(_) => {
                let cluster: Option<Box<Cluster>> = connection.input.pop_frame(FRAME_BYTES_MAX)?;
                let is_ours = |cluster: &Cluster| cluster.id == self.cluster.id;
                cluster.filter(|each| is_ours(each) && each.check().is_ok()).map(Incoming::Cluster)
            }
            Party::Stranger | Party::Client { .. } | Party::Spare(_) => {
                unreachable!("it is a peer")
            }
        };
        Ok(incoming.map(|incoming| self.incoming.push(incoming)).is_some())
    }

    fn handle_welcome(&mut self, now: Instant, id: Id, node: Node, welcome: Welcome) {
        if welcome.is_ok() && node.shard == self.node.shard {
            self.connection(id).party = Party::Checking(node);
        } else {
            self.finish_dial(now, id, node, welcome.map(drop));
        }
    }

    /// The replica that we have dialled has accepted us, or said why it will not.
    pub(super) fn finish_dial(
        &mut self,
        now: Instant,
        id: Id,
        node: Node,
        verdict: Result<(), String>,
    ) {
        let connection = self.connections.get_mut(&id).expect("it is open");
        let route = self.routes.entry(node).or_default();
        match verdict {
            Ok(()) => {
                (connection.party, connection.deadline) = (Party::Peer(node), None);
                route.failures = 0;
            }
            Err(why) => {
                connection.party = Party::Unwelcoming(node);
                route.dial_after = Some(now + BACKOFF_UNWELCOME);
                route.redials = Some((REDIALS_MAX, now));
                let address = connection.address;
                self.complaints.log(now, Some(address), &Hangup::Unwelcome(node, why));
            }
        }
    }
}
