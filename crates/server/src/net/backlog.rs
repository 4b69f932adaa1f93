//! Frames that wait for a busy connection to another server, in a queue for each replica that sends.
//!
//! The replicas take turns, so one that floods the connection delays the heartbeats of the others by
//! one turn, and only its own messages are dropped.

use foldhash::HashMap;
use tollgate_replica::FairQueue;
use tollgate_wire::Node;

/// What one replica may send in its turn.
const TURN_BYTES: usize = 16 << 10;

pub struct Backlog {
    frames: FairQueue<Node, (), (Node, Vec<u8>)>,
    bytes_by_sender: HashMap<Node, usize>,
    bytes: usize,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { frames: FairQueue::new(TURN_BYTES), bytes_by_sender: HashMap::default(), bytes: 0 }
    }
}

impl Backlog {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_from(&self, sender: Node) -> usize {
        if self.bytes == 0 { 0 } else { self.bytes_by_sender.get(&sender).copied().unwrap_or(0) }
    }

    pub fn push(&mut self, sender: Node, frame: Vec<u8>) {
        *self.bytes_by_sender.entry(sender).or_default() += frame.len();
        self.bytes += frame.len();
        self.frames.push_back(sender, (), (sender, frame));
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        if self.bytes == 0 {
            return None;
        }
        let (sender, frame) = self.frames.pop()?;
        self.frames.charge(frame.len());
        *self.bytes_by_sender.get_mut(&sender).expect("it was counted") -= frame.len();
        self.bytes -= frame.len();
        Some(frame)
    }
}
