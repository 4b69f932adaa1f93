//! The clients' routers, and their sessions with replicas.
//!
//! A connection delivers in order until it breaks. One that breaks in a partition or a power cut
//! just falls silent, and what was already on its way still arrives, however late.

use std::time::{Duration, Instant};

use tollgate_client::{
    Error, Progress,
    router::{Action, Loss, Order, Route, Router, Tag},
};
use tollgate_ledger::ShardId;
use tollgate_replica::Session;
use tollgate_wire::{Call, Cluster, Node, Reply, Request, Response, Seat, frame};

use super::{Event, HolderId, Shape, World, network::CLIENTS, process::Input, trace};
use crate::agenda::{Alarm, FOREVER, Micros};

const OUTSTANDING_MAX: usize = 10_000;

/// What has become of an order.
#[derive(Debug)]
pub enum ClientUpdate {
    Progress(Tag, Progress),
    Reply(Tag, Result<Reply, Error>),
}

pub(super) enum ClientEvent {
    Alarm(usize),
    Call(Session, Vec<u8>),
    HangUp(Session),
    Response(Session, Vec<u8>),
    Reset(Session),
}

pub(super) struct Clients {
    /// By client, then by shard.
    lines: Vec<Line>,
    /// By session.
    connections: Vec<Connection>,
}

/// One client's dealings with one shard.
struct Line {
    shard: ShardId,
    router: Router,
    alarm: Alarm,
    /// By seat.
    sessions: Vec<Option<Session>>,
}

struct Connection {
    line: usize,
    seat: Seat,
    holder: HolderId,
    /// The holder that the client itself knew of when it dialled. A follower may have named another.
    known: HolderId,
    /// Those of the cluster file that the client had then.
    doublings: u8,
    /// Which start of the replica accepted it.
    start: Option<u32>,
    /// When the last frame arrives at the server, and at the client.
    last_arrival: [Micros; 2],
    broken: bool,
}

#[derive(Clone, Copy)]
enum Way {
    ToServer,
    ToClient,
}

impl Line {
    fn new(shard: ShardId, seats: u8) -> Self {
        let router = Router::new(shard, seats, OUTSTANDING_MAX);
        Self { shard, router, alarm: Alarm::OFF, sessions: vec![None; seats.into()] }
    }
}

impl Clients {
    pub fn new(shape: &Shape) -> Self {
        let shards = (0..shape.clients).flat_map(|_| 0..shape.shards);
        let lines = shards.map(|shard| Line::new(shard, shape.seats)).collect();
        Self { lines, connections: Vec::new() }
    }
}

impl World {
    /// Has a client ask a shard's leader. What comes of it is added to the news, under `tag`.
    pub fn order(
        &mut self,
        (client, shard): (usize, ShardId),
        tag: Tag,
        request: Request,
        deadline: Micros,
    ) {
        trace!(self, "client {client} orders {tag}: {request:?}");
        let deadline = Duration::from_micros(deadline);
        let order = Order { request, route: Route::Leader, token: None, deadline };
        let (line, now) = (self.line(client, shard), self.client_time());
        self.clients.lines[line].router.handle_order(now, tag, order);
        self.poll_router(line);
    }

    /// Restarts a client, which forgets all its orders.
    pub fn restart_client(&mut self, client: usize) {
        for shard in 0..self.shape.shards {
            let line = self.line(client, shard);
            (0..self.shape.seats).for_each(|seat| self.hang_up(line, seat));
            self.clients.lines[line] = Line::new(shard, self.shape.seats);
        }
    }

    /// Gives every client the doubled cluster file, as a server that turned it away would.
    pub(super) fn double_clients(&mut self) {
        for line in 0..self.clients.lines.len() {
            (0..self.shape.seats).for_each(|seat| self.hang_up(line, seat));
        }
        let old = std::mem::replace(&mut self.clients.lines, Clients::new(&self.shape).lines);
        let (map, shards) = (self.cluster.shard_map(), usize::from(self.shape.shards));
        for (place, Line { router, .. }) in old.into_iter().enumerate() {
            let first = place / (shards / 2) * shards;
            let heirs = self.clients.lines[first..first + shards].iter_mut();
            router.bequeath(map, &mut Vec::from_iter(heirs.map(|line| &mut line.router)));
        }
        (0..self.clients.lines.len()).for_each(|line| self.set_router_alarm(line, self.now));
    }

    pub(super) fn handle_client_event(&mut self, event: ClientEvent) {
        let now = self.client_time();
        match event {
            ClientEvent::Alarm(line) => match self.clients.lines[line].alarm.ring(self.now) {
                due if due <= self.now => self.poll_router(line),
                due => self.set_router_alarm(line, due),
            },
            ClientEvent::Call(session, frame) => self.receive_call(session, &frame),
            ClientEvent::HangUp(session) => {
                let id = self.clients.connections[session as usize].holder;
                self.deliver(self.holders[id].server, Input::SessionClosed(id, session));
            }
            ClientEvent::Response(session, frame) => {
                let Some((line, seat)) = self.open_end(session) else { return };
                let response = frame::decode(&mut &*frame, frame::FRAME_BYTES_MAX);
                let Ok(Some(response)) = response else {
                    return self.oracle.fail("encoding", "a response cannot be read".into());
                };
                self.clients.lines[line].router.handle_response(now, seat, response);
                self.poll_router(line);
            }
            ClientEvent::Reset(session) => {
                let Some((line, seat)) = self.open_end(session) else { return };
                let Line { router, sessions, .. } = &mut self.clients.lines[line];
                sessions[usize::from(seat)] = None;
                router.handle_lost(now, seat, Loss::Broken("it was reset".into()));
                self.poll_router(line);
            }
        }
    }

    pub(super) fn respond(&mut self, session: Session, response: &Response) {
        if session < self.clients.connections.len() as Session {
            let frame = self.encode(response);
            self.transmit(session, Way::ToClient, ClientEvent::Response(session, frame));
        }
    }

    /// A replica has stopped, and its server or its kernel closes its sessions.
    pub(super) fn reset_sessions(&mut self, id: HolderId) {
        for session in 0..self.clients.connections.len() as Session {
            if self.clients.connections[session as usize].holder == id {
                self.transmit(session, Way::ToClient, ClientEvent::Reset(session));
            }
        }
    }

    fn receive_call(&mut self, session: Session, frame: &[u8]) {
        let connection = &mut self.clients.connections[session as usize];
        let holder = &self.holders[connection.holder];
        if !self.servers[holder.server].powered {
            connection.broken = true;
        } else if holder.is_running
            && connection.doublings == self.servers[holder.server].cluster.doublings
            && *connection.start.get_or_insert(holder.starts) == holder.starts
        {
            match frame::decode(&mut &*frame, frame::CALL_BYTES_MAX) {
                Ok(Some(call)) => {
                    self.deliver(holder.server, Input::Call(holder.id, session, call))
                }
                _ => self.oracle.fail("encoding", "a call cannot be read".into()),
            }
        } else {
            // No start has this number, so no later one takes the connection up.
            connection.start = Some(0);
            self.transmit(session, Way::ToClient, ClientEvent::Reset(session));
        }
    }

    fn poll_router(&mut self, line: usize) {
        let now = self.client_time();
        self.clients.lines[line].router.poll(now);
        while let Some(action) = self.clients.lines[line].router.poll_action() {
            match action {
                Action::Send(seat, call) => self.send_call(line, seat, &call),
                Action::HangUp(seat) => self.hang_up(line, seat),
                Action::Redirect(seat, cluster) => self.redirect(line, seat, &cluster),
                Action::Progress(tag, news) => {
                    self.news.push_back(ClientUpdate::Progress(tag, news))
                }
                Action::Reply(tag, result) => self.news.push_back(ClientUpdate::Reply(tag, result)),
            }
        }
        let wake = self.clients.lines[line].router.next_wake();
        let due = wake.map_or(FOREVER, |at| (at - self.origin).as_nanos().div_ceil(1_000) as u64);
        self.set_router_alarm(line, due.max(self.now + 1));
    }

    fn set_router_alarm(&mut self, line: usize, due: Micros) {
        if let Some(at) = self.clients.lines[line].alarm.set(due) {
            self.agenda.add(at, Event::Client(ClientEvent::Alarm(line)));
        }
    }

    fn send_call(&mut self, line: usize, seat: Seat, call: &Call) {
        let known = self.address(Node { shard: self.clients.lines[line].shard, seat });
        let open = self.clients.lines[line].sessions[usize::from(seat)];
        let session = open.unwrap_or_else(|| self.connect(line, seat, known));
        // Like the real client, it leaves a replica once it has heard that the seat has moved on.
        if self.clients.connections[session as usize].known < known {
            self.agenda.add(self.now, Event::Client(ClientEvent::Reset(session)));
        }
        let mut frame = self.encode(call);
        self.network.garble(self.now, &mut frame);
        self.transmit(session, Way::ToServer, ClientEvent::Call(session, frame));
    }

    fn connect(&mut self, line: usize, seat: Seat, holder: HolderId) -> Session {
        let known = self.address(Node { shard: self.clients.lines[line].shard, seat });
        let Clients { lines, connections } = &mut self.clients;
        let (session, last_arrival) = (connections.len() as Session, [0; 2]);
        connections.push(Connection {
            line,
            seat,
            holder,
            known,
            doublings: self.cluster.doublings,
            start: None,
            last_arrival,
            broken: false,
        });
        lines[line].sessions[usize::from(seat)] = Some(session);
        session
    }

    /// Does what the real client does with a follower's address for its leader.
    fn redirect(&mut self, line: usize, seat: Seat, theirs: &Cluster) {
        let node = Node { shard: self.clients.lines[line].shard, seat };
        let open = self.clients.lines[line].sessions[usize::from(seat)];
        let dialled =
            open.map_or(self.address(node), |it| self.clients.connections[it as usize].holder);
        let is_there = |id: HolderId| Some(self.holders[id].address()) == theirs.address(node);
        if !is_there(dialled)
            && let Some(holder) = self.holders_of(node).iter().copied().rfind(|&id| is_there(id))
        {
            self.hang_up(line, seat);
            let (now, loss) = (self.client_time(), Loss::Broken("it is elsewhere".into()));
            self.clients.lines[line].router.handle_lost(now, seat, loss);
            self.connect(line, seat, holder);
        }
    }

    /// Where a client looks for a replica. It hears of a move from any of the shard that knows.
    fn address(&self, node: Node) -> HolderId {
        let running = self.holders.iter().filter(|it| it.node.shard == node.shard && it.is_running);
        let known =
            running.filter_map(|it| self.servers[it.server].routes.get(&node).copied()).max();
        known.unwrap_or_else(|| self.holder(node))
    }

    fn hang_up(&mut self, line: usize, seat: Seat) {
        if let Some(session) = self.clients.lines[line].sessions[usize::from(seat)].take() {
            self.transmit(session, Way::ToServer, ClientEvent::HangUp(session));
        }
    }

    fn transmit(&mut self, session: Session, way: Way, event: ClientEvent) {
        let connection = &mut self.clients.connections[session as usize];
        let server = self.holders[connection.holder].server;
        let (from, to) = match way {
            Way::ToServer => (CLIENTS, server),
            Way::ToClient => (server, CLIENTS),
        };
        match self.network.arrival(self.now, from, to).filter(|_| !connection.broken) {
            Some(arrival) => {
                let last = &mut connection.last_arrival[way as usize];
                *last = arrival.max(*last);
                self.agenda.add(*last, Event::Client(event));
            }
            None => connection.broken = true,
        }
    }

    /// The client's end of a connection, unless it has given that up.
    fn open_end(&self, session: Session) -> Option<(usize, Seat)> {
        let Connection { line, seat, .. } = self.clients.connections[session as usize];
        (self.clients.lines[line].sessions[usize::from(seat)] == Some(session))
            .then_some((line, seat))
    }

    fn line(&self, client: usize, shard: ShardId) -> usize {
        client * usize::from(self.shape.shards) + usize::from(shard)
    }

    fn client_time(&self) -> Instant {
        self.origin + Duration::from_micros(self.now)
    }
}
