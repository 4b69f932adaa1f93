//! Spreads long frames over a leader's turns, so that many peers' backlogs cannot make it miss its heartbeats.
//!
//! A sender cannot know how many others have a backlog, so only the receiver can bound their sum.
//! A message that waits here has not been looked at, and is like one that the network has delayed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use tollgate_ledger::ShardId;
use tollgate_wire::Node;

use super::{
    LinkMessage,
    channel::{OPENING_RUN_MIN, RECEIPTS_PER_TURN},
};

/// The least time between two turns that each get a new allowance.
const TURN_GAP: Duration = Duration::from_micros(200);
/// The most messages of one peer that wait. Any more are lost, which a link outlives.
const WAITING_MAX: usize = 4_096;

pub(crate) struct Intake {
    /// When this turn began, and how many items of long frames it has taken.
    began_at: Instant,
    taken: u64,
    waiting: BTreeMap<ShardId, VecDeque<(Node, LinkMessage)>>,
    /// Those peers, in the order of their turns.
    line: VecDeque<ShardId>,
}

impl Intake {
    pub fn new(now: Instant) -> Self {
        Self { began_at: now, taken: 0, waiting: BTreeMap::new(), line: VecDeque::new() }
    }

    /// Gives the message back if it may be taken now. A short one waits only behind others from its shard.
    pub fn admit(&mut self, from: Node, message: LinkMessage) -> Option<LinkMessage> {
        let cost = cost(&message);
        let has_room = self.taken < RECEIPTS_PER_TURN && self.line.is_empty();
        if has_room || (cost == 0 && !self.waiting.contains_key(&from.shard)) {
            self.taken += cost;
            return Some(message);
        }
        let queue = self.waiting.entry(from.shard).or_default();
        if queue.is_empty() {
            self.line.push_back(from.shard);
        }
        if queue.len() < WAITING_MAX {
            queue.push_back((from, message));
        }
        None
    }

    /// The next waiting message that this turn has room for.
    pub fn next(&mut self) -> Option<(Node, LinkMessage)> {
        let shard = self.line.pop_front_if(|_| self.taken < RECEIPTS_PER_TURN)?;
        let queue = self.waiting.get_mut(&shard)?;
        let next = queue.pop_front()?;
        if queue.is_empty() {
            self.waiting.remove(&shard);
        } else {
            self.line.push_back(shard);
        }
        self.taken += cost(&next.1);
        Some(next)
    }

    /// A turn may have several polls, and only its first renews the allowance.
    pub fn note_poll(&mut self, now: Instant) {
        if now >= self.began_at + TURN_GAP {
            (self.began_at, self.taken) = (now, 0);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        (!self.line.is_empty()).then(|| self.began_at + TURN_GAP)
    }
}

fn cost(message: &LinkMessage) -> u64 {
    let items = if let LinkMessage::Frame(frame) = message { frame.items.len() as u64 } else { 0 };
    if items >= OPENING_RUN_MIN { items } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::{Frame, message::ControlItem};

    fn frame(sequence: u64, items: usize) -> LinkMessage {
        let items = vec![ControlItem::Probe.into(); items];
        let (term, link, to_term, fence, to_fence, committed, checkpoint) = (1, 1, 1, 0, 0, 0, 0);
        LinkMessage::Frame(Frame {
            term,
            link,
            to_term,
            fence,
            to_fence,
            sequence,
            committed,
            checkpoint,
            items,
        })
    }

    #[test]
    fn many_backlogs_are_taken_in_short_turns_and_in_order_while_other_peers_pass() {
        let mut intake = Intake::new(Instant::now());
        let (node, mut taken) = (|shard| Node { shard, seat: 0 }, Vec::new());
        for (sequence, items) in [(0, 1_024), (1, 1_024), (2, 1)] {
            for from in (0..64).map(node) {
                taken.extend(intake.admit(from, frame(sequence, items)).map(|it| (from, it)));
            }
        }
        assert_eq!(taken.len(), 8);
        assert!(intake.admit(node(64), frame(0, 5)).is_some());
        while let Some(wake) = intake.next_wake() {
            intake.note_poll(wake);
            let turn = Vec::from_iter(std::iter::from_fn(|| intake.next()));
            assert!(turn.iter().map(|it| cost(&it.1)).sum::<u64>() <= 8_192);
            taken.extend(turn);
            intake.note_poll(wake);
            assert!(intake.next().is_none());
        }
        let mut next = [0; 64];
        for (from, message) in taken {
            let expected = &mut next[usize::from(from.shard)];
            assert!(matches!(message, LinkMessage::Frame(it) if it.sequence == *expected));
            *expected += 1;
        }
        assert_eq!(next, [3; 64]);
    }
}
