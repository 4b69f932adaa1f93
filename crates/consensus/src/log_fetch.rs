//! Copying a peer's better log while there is no leader to send it.
//!
//! A restarted replica votes for no log below its floor, and the floor may be the end of a log
//! whose holder cannot win: its disk is doubted, or it reaches too few of the others. Ignoring that
//! log could lose a commit that a rolled-back disk has forgotten. So the others copy it, and then
//! one of them can win with it.
//!
//! **Why copying is safe.** Every log is a prefix of the log of the leader of its last term. A
//! replica takes entries only from a log that ranks above its own, after a position that both hold,
//! so its log remains such a prefix. It acknowledges them to nobody, so they commit nothing. If both
//! logs end in the same term, the copy only appends. Otherwise the peer's ends in a later term V,
//! and whatever the copy replaces is missing from the log of V's leader. Such an entry was not
//! committed before V, since a leader has every earlier commit. Nor has this replica helped to
//! commit it since, for then its own log would end in V or later.
//!
//! A peer that is asked for a whole grace and delivers nothing is *unresponsive*. It counts as cut
//! off, and raises the floor only by what it knows to be committed.

use std::time::{Duration, Instant};

use crate::message::{Body, LogChunk};
use crate::node::Node;
use crate::outbox::{After, Outbox};
use crate::record::BySeat;
use crate::{Config, Position, Seat};

pub(crate) struct LogFetch {
    retry: Duration,
    /// How long a peer's word about its log is good for, and how long we prefer it to the next best.
    patience: Duration,
    grace: Duration,
    sources: BySeat<Option<Source>>,
}

struct Source {
    /// Where its log ends, and when it last said so.
    last: Position,
    heard_at: Instant,
    transfer: Option<Transfer>,
}

struct Transfer {
    /// The last position of ours that the peer's log may hold.
    after: Position,
    ask_at: Instant,
    /// When we began to ask, or it last sent something of use.
    waiting_since: Instant,
}

impl LogFetch {
    pub fn new(config: &Config) -> Self {
        let patience = 2 * config.election_timeout;
        let grace = config.grace.max(patience);
        Self { retry: config.heartbeat, patience, grace, sources: BySeat::default() }
    }

    /// The log in `seat` ends at `last`.
    pub fn note_log(&mut self, now: Instant, seat: Seat, last: Position) {
        let source = &mut self.sources[usize::from(seat)];
        let transfer = source.take().and_then(|source| source.transfer);
        *source = Some(Source { last, heard_at: now, transfer });
    }

    /// A leader is heard, and will send whatever is missing.
    pub fn cancel(&mut self) {
        self.sources = BySeat::default();
    }

    /// Asks every peer whose log ranks above `ours`, if it is time to. It needs no timer, because
    /// a peer that keeps telling of its log keeps us polled.
    pub fn poll(&mut self, now: Instant, ours: Position, outbox: &mut Outbox) {
        for (seat, source) in (0..).zip(&mut self.sources) {
            source.take_if(|it| it.last <= ours || now >= it.heard_at + self.patience);
            let Some(source) = source else { continue };
            let fresh = Transfer { after: ours, ask_at: now, waiting_since: now };
            let transfer = source.transfer.get_or_insert(fresh);
            if now >= transfer.ask_at {
                transfer.ask_at = now + self.retry;
                outbox.send(After::Nothing, seat, Body::FetchLog { after: transfer.after });
            }
        }
    }

    /// Takes an answer, and returns whether its entries are to be put in our log.
    pub fn accept(&mut self, now: Instant, from: Seat, chunk: &LogChunk, node: &Node) -> bool {
        // Chunks of two logs that have parted would keep replacing each other.
        let awaits_better = (0..).zip(&self.sources).any(|(seat, source)| {
            let is_better =
                |it: &Source| it.last > chunk.last && !it.is_silent_for(self.patience, now);
            seat != from && source.as_ref().is_some_and(is_better)
        });
        let source = self.sources[usize::from(from)].as_mut();
        let Some(transfer) = source.and_then(|source| source.transfer.as_mut()) else {
            return false;
        };
        let is_of_use = chunk.after == transfer.after
            && chunk.last > node.log().last()
            && !node.contradicts(chunk.previous, &chunk.entries);
        if !is_of_use {
            return false;
        }
        transfer.waiting_since = now;
        if awaits_better {
            return false;
        }
        let fits = node.log().position(chunk.previous.index) == Some(chunk.previous);
        let end = chunk.entries.last().filter(|_| fits).map(|entry| entry.position);
        transfer.after =
            end.or_else(|| node.log().last_match(chunk.previous)).unwrap_or(transfer.after);
        transfer.ask_at = now;
        fits
    }

    /// Which peers have been asked in vain for a whole grace.
    pub fn unresponsive(&self, now: Instant) -> BySeat<bool> {
        let is_unresponsive = |source: &Source| source.is_silent_for(self.grace, now);
        self.sources.each_ref().map(|source| source.as_ref().is_some_and(is_unresponsive))
    }
}

impl Source {
    fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| now >= transfer.waiting_since + time)
    }
}

/// The answer to a peer that asks for what follows `after`, unless our log no longer reaches back.
pub(crate) fn serve(node: &Node, after: Position, bytes: usize) -> Option<LogChunk> {
    let (previous, last) = (node.log().last_match(after)?, node.log().last());
    let entries = Vec::from_iter(node.log().read(previous.index, last.index, bytes).cloned());
    (!entries.is_empty()).then_some(LogChunk { after, previous, entries, last })
}
