//! One connection: who is at the other end, what waits to be read or written, and until when.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    time::{Duration, Instant},
};

use serde::Serialize;
use tollgate_wire::{Buffer, Node, spare::Turns};

use super::{Hangup, Id, agenda::Filed, limits::CLIENT_PAUSE_BYTES, owner::Owner, stream::Stream};

/// Who is at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// It has connected to us, and has not said hello.
    Stranger,
    /// We have dialled it, and it has not welcomed us.
    Dialled(Node),
    /// A replica of our shard that we have dialled has welcomed us, and now dials us back.
    Checking(Node),
    /// It has called as this replica of our shard, and we are dialling that replica back.
    Unconfirmed(Node),
    /// It has turned us away. A later cluster file may follow, which would explain why.
    Unwelcoming(Node),
    Peer(Node),
    /// A client is `known` once it has been given something that takes a token.
    Client {
        known: bool,
    },
    /// A second connection of this client's.
    Spare(Id),
}

impl Party {
    pub fn is_replica(self) -> bool {
        match self {
            Self::Dialled(_)
            | Self::Checking(_)
            | Self::Unconfirmed(_)
            | Self::Unwelcoming(_)
            | Self::Peer(_) => true,
            Self::Stranger | Self::Client { .. } | Self::Spare(_) => false,
        }
    }
}

pub struct Connection {
    pub stream: Stream,
    pub address: SocketAddr,
    pub party: Party,
    pub owner: Owner,
    pub input: Buffer,
    pub output: Buffer,
    /// Whether `input` may hold a whole frame, left there when its turn ended.
    pub has_frames: bool,
    /// When it must have got through its greeting.
    pub deadline: Option<Instant>,
    /// When `output` is written at the latest.
    write_by: Option<Instant>,
    /// On a dev cluster, frames that are crossing an imagined network, and when each arrives.
    in_transit: VecDeque<(Instant, Buffer)>,
    in_transit_bytes: usize,
    /// A client's: what its spare will call it, the spare, and whose turn it is.
    pub name: Option<u128>,
    pub spare: Option<Id>,
    pub turns: Turns,
    pub filed: Filed,
}

impl Connection {
    pub fn new(stream: Stream, address: SocketAddr, party: Party, deadline: Instant) -> Self {
        Self {
            stream,
            address,
            party,
            owner: Owner::default(),
            input: Buffer::default(),
            output: Buffer::default(),
            has_frames: false,
            deadline: Some(deadline),
            write_by: None,
            in_transit: VecDeque::new(),
            in_transit_bytes: 0,
            name: None,
            spare: None,
            turns: Turns::default(),
            filed: Filed::default(),
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() + self.in_transit_bytes
    }

    pub fn is_written(&self) -> bool {
        self.unsent_bytes() == 0 && !self.stream.has_unsent()
    }

    /// A client that does not read its responses is not read from, nor is an unconfirmed replica.
    pub fn is_paused(&self) -> bool {
        matches!(self.party, Party::Unconfirmed(_))
            || (!self.party.is_replica() && self.unsent_bytes() >= CLIENT_PAUSE_BYTES)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let arrival = self.in_transit.front().map(|(arrival, _)| *arrival);
        [self.deadline, self.write_by, arrival, self.turns.next_wake()].into_iter().flatten().min()
    }

    /// Queues a frame for the next write. With a `delay`, it is held back that long instead.
    pub fn push(&mut self, now: Instant, delay: Duration, message: &impl Serialize) {
        if delay.is_zero() {
            return self.output.push_frame(message);
        }
        let mut frame = Buffer::default();
        frame.push_frame(message);
        self.in_transit_bytes += frame.len();
        self.in_transit.push_back((now + delay, frame));
    }

    /// Sees to it that there is a write by `time`.
    pub fn write_by(&mut self, time: Instant) {
        self.write_by = Some(self.write_by.map_or(time, |planned| planned.min(time)));
    }

    /// Gathers in `output` all that may be written by `now`.
    pub fn gather(&mut self, now: Instant) {
        while let Some((_, frame)) = self.in_transit.pop_front_if(|(arrival, _)| *arrival <= now) {
            self.in_transit_bytes -= frame.len();
            self.output.extend(frame.bytes());
        }
        self.write_by = None;
    }

    pub fn write(&mut self) -> Result<(), Hangup> {
        self.stream.write(&mut self.output)
    }
}
