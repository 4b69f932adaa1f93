//! Accepts connections, and decides from their first frame who they are.

use std::{io::ErrorKind, net::SocketAddr, time::Instant};

use mio::net::TcpStream;
use rustls::ServerConnection;
use tollgate_wire::{
    Introduction, Recognition,
    frame::{self, BadFrame, Hello, VERSION, Welcome},
    spare::Purpose,
};

use super::{
    Hangup, Id, Incoming, Message, Network,
    connection::Party,
    limits::{ACCEPTS_PER_TURN, GREETING_BYTES_MAX, GREETING_TIMEOUT, STRANGERS_MAX},
};

impl<M: Message> Network<M> {
    pub(super) fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN {
            let admitted = match self.listener.accept() {
                Ok((socket, address)) => self.admit(now, socket, address),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => Ok(()),
                // Trying again at once, say without descriptors, would spin. Whoever connects next
                // brings another event.
                Err(error) => {
                    self.acceptable = false;
                    if error.kind() != ErrorKind::WouldBlock {
                        self.complaints.log(now, None, &error.into());
                    }
                    return;
                }
            };
            admitted.unwrap_or_else(|hangup| self.complaints.log(now, None, &hangup));
        }
    }

    fn admit(&mut self, now: Instant, socket: TcpStream, from: SocketAddr) -> Result<(), Hangup> {
        if self.strangers.len() >= STRANGERS_MAX {
            let oldest = *self.strangers.first().expect("there are many");
            self.close(now, oldest, Hangup::Displaced);
        }
        let tls = self.tls.as_ref().map(|tls| ServerConnection::new(tls.accept.clone()));
        let tls = tls.transpose()?.map(Into::into);
        let id = self.open(socket, tls, from, Party::Stranger, now + GREETING_TIMEOUT)?;
        self.strangers.insert(id);
        Ok(())
    }

    /// Makes a stranger a peer or a client, or turns it away, once its hello is there.
    pub(super) fn read_hello(&mut self, now: Instant, id: Id) -> Result<(), Hangup> {
        let input = &mut self.connection(id).input;
        let version = frame::version(input.bytes());
        let hello: Hello = match (input.pop_frame(GREETING_BYTES_MAX), version) {
            (Ok(None), _) => return Ok(()),
            (Ok(Some(hello)), Some(VERSION)) => hello,
            (Ok(_) | Err(BadFrame::Malformed), Some(version)) if version != VERSION => {
                let why = format!(
                    "this replica speaks version {VERSION} of the protocol, not {version}; \
                     use the same release of Tollgate at both ends"
                );
                return Err(self.turn_away(id, why, false));
            }
            (other, _) => return Err(other.err().unwrap_or(BadFrame::Malformed).into()),
        };
        let is_behind = hello.from.is_some() && hello.epoch < self.cluster.epoch();
        let party =
            self.identify(now, id, &hello).map_err(|why| self.turn_away(id, why, is_behind))?;
        let welcome: Welcome = Ok(self.cluster.epoch());
        let connection = self.connection(id);
        (connection.party, connection.deadline, connection.has_frames) = (party, None, true);
        connection.output.push_frame(&welcome);
        self.strangers.remove(&id);
        self.plan_write(id);
        match hello.from {
            Some((caller, process)) => self.receive_peer(now, id, &caller, process),
            None => Ok(()),
        }
    }

    fn identify(&mut self, now: Instant, id: Id, hello: &Hello) -> Result<Party, String> {
        self.check_destination(hello)?;
        match (&hello.from, hello.purpose) {
            (Some((caller, _)), _) => {
                self.check_seat(id, caller).map(|()| Party::Unconfirmed(caller.node))
            }
            (None, Some(Purpose::Spare(name))) => self.add_spare(id, name),
            (None, Some(Purpose::Main(name))) => self.add_client(now, id, Some(name)),
            (None, None) => self.add_client(now, id, None),
        }
    }

    fn check_destination(&self, hello: &Hello) -> Result<(), String> {
        let (ours, me) = (&self.cluster.id, self.node);
        if let Some(theirs) = hello.cluster.as_ref().filter(|theirs| *theirs != ours) {
            return Err(format!(
                "this replica belongs to cluster {ours}, not {theirs:?}; check the cluster file"
            ));
        }
        if let Some(to) = hello.to.filter(|to| *to != me) {
            return Err(format!("this is replica {me}, not {to}; check the cluster file"));
        }
        if hello.from.is_some() && (hello.cluster.is_none() || hello.to.is_none()) {
            return Err("a replica must say which cluster and replica it means to reach".into());
        }
        Ok(())
    }

    fn check_seat(&mut self, id: Id, caller: &Introduction) -> Result<(), String> {
        let (node, machine) = (caller.node, &caller.placement.machine);
        if node == self.node {
            return Err(format!("this replica has no peer {node}"));
        }
        match self.cluster.recognise(caller) {
            Recognition::Refused(why) => Err(why),
            _ if !self.connections[&id].stream.is_replica_on(machine) => {
                Err(format!("only the replica certificate of {machine} may speak as {node}"))
            }
            Recognition::Newcomer => {
                // If the replica finds its seal genuine, its next call is welcome.
                self.incoming.push(Incoming::Newcomer(Box::new(caller.clone())));
                Err(format!("this replica has not yet heard that {node} has moved to {machine}"))
            }
            Recognition::Holder | Recognition::Readdressed => Ok(()),
        }
    }

    /// Says why, as far as the socket takes it at once. The cluster file is no secret, and lets a
    /// replica that was replaced while it was away find that out.
    fn turn_away(&mut self, id: Id, why: String, with_cluster: bool) -> Hangup {
        let connection = self.connections.get_mut(&id).expect("it is open");
        connection.output.push_frame(&Welcome::Err(why.clone()));
        if with_cluster {
            connection.output.push_frame(&self.cluster);
        }
        connection.write().ok();
        Hangup::TurnedAway(why)
    }
}
