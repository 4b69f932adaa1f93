//! Accepts connections, and decides from their first frame who they are.

use std::{io::ErrorKind, net::SocketAddr, time::Instant};

use mio::net::TcpStream;
use rustls::ServerConnection;
use tollgate_wire::{
    Cluster, Node,
    frame::{self, Accepted, BadFrame, ClientWelcome, Hello, Welcome},
    spare::Purpose,
};

use super::{
    Hangup, Id, Message, Network,
    connection::Party,
    limits::{ACCEPTS_PER_TURN, GREETING_BYTES_MAX, GREETING_TIMEOUT, SEAT_BYTES_MAX},
};

impl<M: Message> Network<M> {
    /// Accepts a bounded number of connections, from the ports in turn.
    pub(super) fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(node) = self.acceptable.shift_remove_index(0) else { return };
            let admitted = match self.listeners[&node].accept() {
                Ok((socket, address)) => self.admit(now, socket, address),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => Ok(()),
                // Trying again at once, say without descriptors, would spin. Whoever connects next
                // brings another event.
                Err(error) => {
                    if error.kind() != ErrorKind::WouldBlock {
                        self.complaints.log(now, None, &error.into());
                    }
                    continue;
                }
            };
            self.acceptable.insert(node);
            admitted.unwrap_or_else(|hangup| self.complaints.log(now, None, &hangup));
        }
    }

    fn admit(&mut self, now: Instant, socket: TcpStream, from: SocketAddr) -> Result<(), Hangup> {
        if self.unauthenticated_callers.len() >= self.unauthenticated_callers_max {
            self.close(now, self.weakest_unauthenticated_caller(), Hangup::Displaced);
        }
        let tls = self.tls.as_ref().map(|tls| ServerConnection::new(tls.accept.clone()));
        let tls = tls.transpose()?.map(Into::into);
        let id =
            self.open(socket, tls, from, Party::UnauthenticatedCaller, now + GREETING_TIMEOUT)?;
        self.unauthenticated_callers.insert(id);
        Ok(())
    }

    /// The oldest that has not begun a handshake, unless it is itself new. Otherwise the oldest.
    fn weakest_unauthenticated_caller(&self) -> Id {
        let mut older =
            self.unauthenticated_callers.iter().take(self.unauthenticated_callers_max / 2);
        let unanswered = older.find(|id| !self.connections[id].socket.has_written());
        *unanswered.or(self.unauthenticated_callers.first()).expect("there are many")
    }

    /// Makes an unauthenticated caller a peer or a client, or turns it away, once its hello is there.
    pub(super) fn read_hello(&mut self, now: Instant, id: Id) -> Result<(), Hangup> {
        let may_be_server = self.tls.is_none() || self.connection(id).socket.has_certificate();
        let seats = self.cluster.shards.len() * usize::from(self.cluster.seat_count());
        let limit = GREETING_BYTES_MAX + if may_be_server { SEAT_BYTES_MAX * seats } else { 0 };
        let input = &mut self.connection(id).input;
        let (versions, hello) = (frame::versions(input.bytes()), input.pop_frame::<Hello>(limit));
        let is_server = matches!(&hello, Ok(Some(Hello { from: Some(_), .. })));
        let hello = match (hello, versions.and_then(|it| self.callers.refusal(it, is_server))) {
            (Ok(None), _) => return Ok(()),
            (Ok(Some(hello)), None) => hello,
            (Ok(_) | Err(BadFrame::Malformed), Some(why)) => {
                return Err(self.turn_away(id, why, false));
            }
            (Err(bad), _) => return Err(bad.into()),
        };
        self.callers.add(id, hello.versions);
        // This server is about to start again with the caller's shards. A refusal would keep that away for a second.
        if hello.from.is_some() && Cluster::doublings_in(hello.epoch) > self.cluster.doublings {
            return Err(Hangup::TurnedAway("it has more shards than this server knows of".into()));
        }
        let is_behind = hello.from.is_some() && hello.epoch < self.cluster.epoch();
        let asks_for_versions = hello.asks_for_versions();
        // Any caller may ask for these, also one that has no token and so can never have them.
        let is_favour = matches!(hello.purpose, Some(Purpose::Spare(_) | Purpose::Trunk(_)));
        let party = self.identify(now, id, hello).map_err(|why| {
            let hangup = self.turn_away(id, why, is_behind);
            if is_favour { Hangup::Unwanted } else { hangup }
        })?;
        let accepted = Accepted { epoch: self.cluster.epoch(), shared: self.own.shared_loop() };
        let welcome = if asks_for_versions {
            ClientWelcome::Speaking(accepted, tollgate_ledger::Versions::OURS)
        } else {
            ClientWelcome::Accepted(accepted)
        };
        let connection = self.connection(id);
        (connection.party, connection.deadline, connection.has_frames) = (party, None, true);
        connection.output.push_frame(&welcome);
        self.unauthenticated_callers.remove(&id);
        self.plan_write(id);
        match party {
            Party::Unconfirmed(peer) => self.receive_peer(now, id, peer),
            Party::Trunk(_) => Err(Hangup::Shared),
            _ => Ok(()),
        }
    }

    fn identify(&mut self, now: Instant, id: Id, hello: Hello) -> Result<Party, String> {
        self.check_destination(&hello)?;
        match (hello.from, hello.purpose) {
            (Some(caller), purpose) => {
                if let Some(Purpose::Main(name)) = purpose {
                    self.name_peer(id, name);
                }
                let remote = self.admit_seats(id, *caller)?;
                let peer = self.directory.peer_id(&remote.id(), remote.info.event_loop);
                self.connection(id).remote = Some(remote);
                Ok(Party::Unconfirmed(peer))
            }
            (None, Some(Purpose::Spare(name))) => self.add_spare(id, name),
            (None, Some(Purpose::Trunk(name))) => Ok(Party::Trunk(
                self.find_branch(name)
                    .ok_or("there is no room for a trunk, or no client for it")?,
            )),
            (None, Some(Purpose::Main(name))) => self.add_client(now, id, Some(name)),
            (None, None) => self.add_client(now, id, None),
        }
    }

    fn check_destination(&self, hello: &Hello) -> Result<(), String> {
        let (ours, me) = (&self.cluster.id, &self.own.id);
        if let Some(theirs) = hello.cluster.as_ref().filter(|theirs| *theirs != ours) {
            return Err(format!(
                "this replica belongs to cluster {ours}, not {theirs:?}; check the cluster file"
            ));
        }
        // After a doubling, a shard with the same number is another shard.
        if hello.from.is_some() && Cluster::doublings_in(hello.epoch) < self.cluster.doublings {
            return Err(format!("this server has {} shards", self.cluster.shard_count()));
        }
        // A shared server may have dropped that replica since it accepted, and still has the others.
        let is_ours = |to: &Node| me.runs(&self.cluster, *to) || self.listeners.contains_key(to);
        // A client with an old file may have dialled a port that has since gone to another seat.
        // Its stream is closed, as if that replica had stopped, and it then looks for a newer file.
        let is_old_client =
            hello.from.is_none() && (1..self.cluster.epoch()).contains(&hello.epoch);
        if let Some(to) = hello.to.filter(|to| !is_ours(to) && !is_old_client) {
            return Err(format!("this is {me}, not {to}; check the cluster file"));
        }
        if hello.from.is_some() && (hello.cluster.is_none() || hello.to.is_none()) {
            return Err("a replica must say which cluster and replica it means to reach".into());
        }
        Ok(())
    }

    /// Says why, as far as the socket takes it at once. The cluster file is no secret, and lets a
    /// replica that was replaced while it was away find that out.
    fn turn_away(&mut self, id: Id, why: String, with_cluster: bool) -> Hangup {
        let connection = self.connections.get_mut(&id).expect("it is open");
        connection.output.push_frame(&Welcome::Err(why.clone()));
        if with_cluster {
            connection.output.push_frame(&*self.cluster);
        }
        connection.write(&mut self.write_thread).ok();
        Hangup::TurnedAway(why)
    }
}
