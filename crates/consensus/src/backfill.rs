//! How a leader gets back the part of the log that a fetched snapshot stands in for.
//!
//! A leader offers each follower either the log or a skip to the complete index (see `log_only`).
//! If its log begins beyond that index, at a snapshot that it fetched, it can offer neither. So it
//! copies the entries in between from a peer, and puts them in front of its log, in memory only.
//!
//! The peer that sent a chunk is asked for the next. In each election timeout one peer is asked in
//! turn as well, and the first answer counts. So the copy leaves a peer that is silent or slow.
//!
//! A peer whose log has parted from ours would undo the copy with each answer. So a request names the
//! position at which our log begins, and only a peer that holds it answers.
//!
//! That peer's log may itself begin at a fetched snapshot. It then answers from there, and once that
//! copy is in front of our log, the next one asks for what comes before it.
//!
//! **Why this is safe.** The copy is used only if its chunks connect, and it ends in the very position
//! at which our log begins. Two logs that share a position share all before it, so these are the
//! committed entries. Nothing is discarded or acknowledged, and a skip is still to the complete index.

use std::time::{Duration, Instant};

use crate::log::Log;
use crate::message::LogChunk;
use crate::{Config, Limits, Position, Seat};

pub(crate) struct Backfill {
    peers: Vec<Seat>,
    /// Counts the peers that have been asked in turn.
    turn: usize,
    patience: Duration,
    ask_at: Instant,
    /// The peer that sent the last chunk, until it has been asked for the next.
    sender: Option<Seat>,
    /// The position in the request that is not yet answered.
    asked: Option<Position>,
    copy: Option<Log>,
}

impl Backfill {
    /// It waits at first, because the term's first commit usually raises the complete index far enough.
    pub fn new(now: Instant, config: &Config) -> Self {
        let (peers, patience) = (config.peers().collect(), config.election_timeout);
        let ask_at = now + patience;
        Self { peers, turn: 0, patience, ask_at, sender: None, asked: None, copy: None }
    }

    /// The peer to ask now, and the position after which entries are wanted. Our log begins after
    /// `base`. This needs no timer, because a leader is polled for every heartbeat.
    pub fn poll(
        &mut self,
        now: Instant,
        complete: u64,
        base: Position,
    ) -> Option<(Seat, Position)> {
        if complete >= base.index {
            (self.asked, self.copy) = (None, None);
            return None;
        }
        // Peers may have trimmed what follows such a copy.
        self.copy.take_if(|copy| copy.last().index < complete);
        // The copy is not on our disk, so it cannot be evicted.
        let is_too_long = |copy: &Log| copy.bytes() >= Limits::default().log_only_bytes;
        let is_due = self.sender.is_some() || now >= self.ask_at;
        if !is_due || self.copy.as_ref().is_some_and(is_too_long) {
            return None;
        }
        // We do not know the term at the complete index. The peer takes this as an upper bound.
        let after = self.copy.as_ref().map_or(Position { index: complete, ..base }, Log::last);
        self.asked = Some(after);
        if let Some(sender) = self.sender.take() {
            return Some((sender, after));
        }
        let peer = self.peers[self.turn.checked_rem(self.peers.len())?];
        (self.turn, self.ask_at) = (self.turn + 1, now + self.patience);
        Some((peer, after))
    }

    /// Takes a peer's answer, and returns the copy once it reaches `base`.
    pub fn accept(&mut self, from: Seat, chunk: LogChunk, base: Position) -> Option<Log> {
        let may_hold_base = chunk.previous.index < base.index && chunk.last >= base;
        let begins_later = self.asked?.index < chunk.after.index;
        let is_answer = begins_later || self.asked == Some(chunk.after);
        if !is_answer || chunk.entries.is_empty() || !may_hold_base {
            return None;
        }
        let mut copy = self.copy.take().unwrap_or_else(|| Log::new(chunk.previous));
        if begins_later || chunk.previous.index == 0 {
            copy.reset(chunk.previous);
        } else if copy.last() != chunk.previous {
            // The chunks so far came from a log that has parted from this one. Begin again.
            (self.asked, self.sender) = (None, Some(from));
            return None;
        }
        let entries = chunk.entries.into_iter().filter(|it| it.position.index <= base.index);
        entries.for_each(|entry| copy.put(entry));
        if copy.last().index < base.index {
            (self.asked, self.sender, self.copy) = (None, Some(from), Some(copy));
            return None;
        }
        (copy.last() == base).then_some(copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;

    const BASE: Position = Position { term: 3, index: 4, nonce: 0 };

    /// Answers each request with the next chunk: an index, the term there, and the terms that follow.
    fn copied_terms(chunks: &[(u64, u64, &[u64])]) -> Option<Vec<u64>> {
        let (config, mut now) = (Config::new(0, 5), Instant::now());
        let mut backfill = Backfill::new(now, &config);
        let copy = chunks.iter().find_map(|&(index, term, terms)| {
            now += config.election_timeout;
            let (peer, after) = backfill.poll(now, 1, BASE).unwrap();
            let entry = |(index, &term)| Entry {
                position: Position { term, index, ..BASE },
                data: [][..].into(),
            };
            let chunk = LogChunk {
                after,
                previous: Position { term, index, ..BASE },
                entries: (index + 1..).zip(terms).map(entry).collect(),
                last: Position { term: 9, index: 9, ..BASE },
                complete: 0,
            };
            backfill.accept(peer, chunk, BASE)
        })?;
        Some(
            copy.read(copy.base().index, BASE.index, usize::MAX)
                .map(|entry| entry.position.term)
                .collect(),
        )
    }

    #[test]
    fn only_a_copy_that_connects_and_ends_where_our_log_begins_is_used() {
        assert_eq!(copied_terms(&[(1, 1, &[1]), (2, 1, &[3, 3, 4])]), Some(vec![1, 3, 3]));
        assert_eq!(copied_terms(&[(1, 1, &[1, 4, 4])]), None);
        assert_eq!(copied_terms(&[(1, 1, &[2]), (2, 1, &[3, 3])]), None);
    }

    /// The first peer is gone, and the second has trimmed its log up to the complete index.
    #[test]
    fn a_copy_that_the_complete_index_has_overtaken_begins_again_from_there() {
        let (config, mut now) = (Config::new(0, 5), Instant::now());
        let mut backfill = Backfill::new(now, &config);
        let at = |index| Position { index, ..BASE };
        let mut answer = |complete, first| {
            now += config.election_timeout;
            let (peer, after) = backfill.poll(now, complete, at(9)).unwrap();
            assert_eq!(after, at(complete), "no peer need have what follows that");
            let entries = vec![Entry { position: at(first), data: [][..].into() }];
            let chunk = LogChunk { after, previous: after, entries, last: at(9), complete };
            backfill.accept(peer, chunk, at(9))
        };
        assert!(answer(1, 2).is_none());
        assert_eq!(answer(8, 9).map(|copy| copy.base()), Some(at(8)));
    }
}
