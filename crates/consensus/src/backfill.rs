//! How a new leader learns the complete index from its peers, and gets back the part of the log that
//! a fetched snapshot stands in for.
//!
//! A leader offers each follower either the log or a skip to the complete index (see `log_only`).
//! A peer may know a higher one than it does, so it asks until its own term has raised that index.
//! If its log begins beyond the index, at a snapshot that it fetched, it can offer neither. So it
//! copies the entries in between too, and puts them in front of its log, in memory only.
//! Of those that do not fit it keeps the positions, and asks for them again (see `borrowing`).
//!
//! **The invariant.** A leader takes nothing from a peer but what lies at or before a position that
//! both logs hold. Two logs that share a position share all before it. So each answer names such a
//! position, its *anchor*, and `Consensus::backfill_log` ignores it unless our log has that very
//! position. Neither an index nor a lineage is enough, since those cannot always tell two histories apart.
//!
//! All that reaches this module is therefore from our own history, and no answer can undo a copy.
//! A peer that lacks the next entries answers from a later place, and the copy goes on from there. Once
//! that stretch is in front of our log, the next copy asks for what comes before it.
//! Nothing is discarded or acknowledged, and a skip is still to the complete index.
//!
//! The peer that sent a chunk is asked for the next. In each election timeout one peer is asked in
//! turn as well, and the first answer counts. So the copy leaves a peer that is silent or slow.

use std::time::{Duration, Instant};

use crate::log::Log;
use crate::message::LogChunk;
use crate::{Config, Limits, Position, Seat};

pub(crate) struct Backfill {
    peers: Vec<Seat>,
    /// The index of the term's first entry. No earlier leader's complete index has reached it.
    first: u64,
    /// Counts the peers that have been asked in turn.
    turn: usize,
    patience: Duration,
    ask_at: Instant,
    /// The peer that sent the last chunk, until it has been asked for the next.
    sender: Option<Seat>,
    copy: Option<Log>,
    /// Beyond this, the oldest entries of the copy are evicted.
    pub memory_bytes: usize,
}

impl Backfill {
    /// It waits at first, because the term's first commit usually raises the complete index far enough.
    pub fn new(now: Instant, config: &Config, first: u64) -> Self {
        let (peers, patience) = (config.peers().collect(), config.election_timeout);
        let ask_at = now + patience;
        let memory_bytes = Limits::default().log_only_bytes;
        Self { peers, first, turn: 0, patience, ask_at, sender: None, copy: None, memory_bytes }
    }

    /// The peer to ask now, and the position after which entries are wanted. Our log begins after
    /// `base`. This needs no timer, because a leader is polled for every heartbeat.
    pub fn poll(
        &mut self,
        now: Instant,
        complete: u64,
        base: Position,
    ) -> Option<(Seat, Position)> {
        self.copy.take_if(|copy| copy.last().index < complete);
        if complete >= self.first || (self.sender.is_none() && now < self.ask_at) {
            return None;
        }
        let after = match &self.copy {
            Some(copy) => copy.last(),
            // We do not know the term at the complete index, and the peer needs only the index.
            None => Position { index: complete.min(base.index), ..base },
        };
        if let Some(sender) = self.sender.take() {
            return Some((sender, after));
        }
        let peer = self.peers[self.turn.checked_rem(self.peers.len())?];
        (self.turn, self.ask_at) = (self.turn + 1, now + self.patience);
        Some((peer, after))
    }

    /// Takes an answer whose anchor our log holds, and returns the copy once it reaches `base`.
    pub fn accept(&mut self, from: Seat, chunk: LogChunk, base: Position) -> Option<Log> {
        let LogChunk { previous, entries, .. } = chunk;
        if entries.is_empty() || previous.index >= base.index {
            return None;
        }
        self.copy.take_if(|copy| copy.last().index < previous.index);
        if self.copy.as_ref().is_some_and(|copy| copy.last() != previous) {
            return None;
        }
        let mut copy = self.copy.take().unwrap_or_else(|| Log::new(previous));
        let entries = entries.into_iter().filter(|it| it.position.index <= base.index);
        entries.for_each(|entry| copy.put(entry));
        while copy.bytes() > self.memory_bytes {
            copy.evict(..);
        }
        if copy.last().index < base.index {
            (self.sender, self.copy) = (Some(from), Some(copy));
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
        let mut backfill = Backfill::new(now, &config, u64::MAX);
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
        let mut backfill = Backfill::new(now, &config, u64::MAX);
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

    /// Each entry counts for 1 MiB, although they all share one buffer.
    #[test]
    fn a_copy_ends_however_long_it_is() {
        let (config, mut now) = (Config::new(0, 5), Instant::now());
        let mut backfill = Backfill::new(now, &config, u64::MAX);
        let (data, at) = (bytes::Bytes::from(vec![0; 1 << 20]), |index| Position { index, ..BASE });
        let (base, complete) = (at(300), 1);
        let copy = (complete..base.index).find_map(|index| {
            now += config.election_timeout;
            let (peer, after) = backfill.poll(now, complete, base).unwrap();
            assert!(index > 256 || after == at(index));
            let next = Entry { position: at(after.index + 1), data: data.clone() };
            let entries = Vec::from_iter((after != base).then_some(next));
            let chunk = LogChunk { after, previous: after, entries, last: base, complete };
            backfill.accept(peer, chunk, base)
        });
        assert!(copy.is_some(), "the copy has stopped");
    }
}
