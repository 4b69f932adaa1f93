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
//! A replica may be so far behind that the better log no longer reaches back to its own. Then it
//! *relays*: it reports that log's end to its peers, and passes their requests and the answers on.
//! Some replica in every majority holds all that is committed, and so can take up the copy.
//!
//! A peer that is asked for a whole grace and never answers is *unresponsive*. It is cut off, though
//! in one direction only, and raises the floor only by what it knows to be committed.

use std::time::{Duration, Instant};

use crate::entry::BySeat;
use crate::message::{Body, LogChunk};
use crate::node::Node;
use crate::outbox::{After, Outbox};
use crate::{Config, Position, Seat};

pub(crate) struct LogFetch {
    retry: Duration,
    /// How long a peer's word about its log is good for, and how long we prefer it to the next best.
    patience: Duration,
    grace: Duration,
    sources: BySeat<Option<Source>>,
    /// By seat, the request of its that we have passed on.
    relayed: BySeat<Option<Position>>,
}

struct Source {
    /// The end of the best log that it can send or relay, and when it last said so.
    last: Position,
    heard_at: Instant,
    transfer: Option<Transfer>,
}

struct Transfer {
    /// The last position of ours that the peer's log may hold.
    after: Position,
    ask_at: Instant,
    /// How long to wait for an answer. Once chunks arrive, asking again would queue large duplicates.
    retry: Duration,
    /// When it last answered, and last sent entries. Both start when we first ask.
    answered_at: Instant,
    delivered_at: Instant,
    /// The end of its own log, if that is better than ours and does not reach back to it.
    out_of_reach: Option<Position>,
}

impl LogFetch {
    pub fn new(config: &Config) -> Self {
        let patience = 2 * config.election_timeout;
        let grace = config.grace.max(patience);
        let (sources, relayed) = Default::default();
        Self { retry: config.heartbeat, patience, grace, sources, relayed }
    }

    /// The peer in `seat` can send a log that ends at `last`.
    pub fn note_log(&mut self, now: Instant, seat: Seat, last: Position) {
        let source = &mut self.sources[usize::from(seat)];
        let transfer = source.take().and_then(|source| source.transfer);
        *source = Some(Source { last, heard_at: now, transfer });
    }

    /// Relays nothing more for the process that held `seat` until now.
    pub fn forget(&mut self, seat: Seat) {
        self.relayed[usize::from(seat)] = None;
    }

    /// Stops asking, so that no silence meanwhile is held against a peer.
    pub fn pause(&mut self) {
        self.sources.iter_mut().flatten().for_each(|source| source.transfer = None);
    }

    /// Asks every peer whose log ranks above `ours`, if it is time to. It needs no timer, because
    /// a peer that keeps telling of its log keeps us polled.
    pub fn poll(&mut self, now: Instant, ours: Position, outbox: &mut Outbox) {
        for (seat, source) in (0..).zip(&mut self.sources) {
            source.take_if(|it| it.last <= ours || now >= it.heard_at + self.patience);
            let Some(source) = source else { continue };
            let transfer = source.transfer.get_or_insert(Transfer {
                after: ours,
                ask_at: now,
                retry: self.retry,
                answered_at: now,
                delivered_at: now,
                out_of_reach: None,
            });
            if transfer.out_of_reach.is_some() {
                // A copy from another peer may have brought it within reach.
                transfer.after = ours;
            }
            if now >= transfer.ask_at {
                transfer.ask_at = now + transfer.retry;
                let request = Body::FetchLog { after: transfer.after, toward: None };
                outbox.send(After::Nothing, seat, request);
            }
        }
    }

    /// Answers a peer that asks for what follows `after`, with as many as `bytes` of entries.
    pub fn serve(
        &mut self,
        now: Instant,
        (from, after): (Seat, Position),
        node: &Node,
        complete: u64,
        bytes: usize,
        outbox: &mut Outbox,
    ) {
        let (log, last) = (node.log(), node.log().last());
        let previous = log.last_match(after).unwrap_or(last);
        let entries = log.read(previous.index, last.index, bytes).cloned().collect();
        outbox.send(
            After::Holders,
            from,
            Body::LogChunk(LogChunk { after, previous, entries, last, complete }),
        );
        // Each hop is to a better log, so a request cannot go round in a circle.
        if let Some((_, to)) = self.relay_source(now).filter(|it| it.0 > last && it.1 != from) {
            self.relayed[usize::from(from)] = Some(after);
            outbox.send(After::Nothing, to, Body::FetchLog { after, toward: None });
        }
    }

    /// Passes entries on to the peers for whom we asked. Returns whether there were any.
    pub fn relay(&mut self, chunk: &LogChunk, outbox: &mut Outbox) -> bool {
        let mut has_relayed = false;
        for (seat, request) in (0..).zip(&mut self.relayed) {
            if request.take_if(|after| *after == chunk.after && !chunk.entries.is_empty()).is_some()
            {
                outbox.send(After::Holders, seat, Body::LogChunk(chunk.clone()));
                has_relayed = true;
            }
        }
        has_relayed
    }

    /// The end of the best log that we can relay.
    pub fn relayable(&self, now: Instant) -> Option<Position> {
        self.relay_source(now).map(|(last, _)| last)
    }

    fn relay_source(&self, now: Instant) -> Option<(Position, Seat)> {
        let answering = self.transfers().filter(|(.., it)| now < it.answered_at + self.patience);
        answering.filter_map(|(seat, _, transfer)| Some((transfer.out_of_reach?, seat))).max()
    }

    /// Takes an answer, and returns whether its entries are to be put in our log.
    pub fn accept(&mut self, now: Instant, from: Seat, chunk: &LogChunk, node: &Node) -> bool {
        // Chunks of two logs that have parted would keep replacing each other.
        let awaits_better = self.transfers().any(|(seat, last, transfer)| {
            seat != from && last > chunk.last && now < transfer.delivered_at + self.patience
        });
        let source = self.sources[usize::from(from)].as_mut();
        let Some(transfer) = source.and_then(|source| source.transfer.as_mut()) else {
            return false;
        };
        if node.contradicts(chunk.previous, &chunk.entries) {
            return false;
        }
        transfer.answered_at = now;
        if chunk.after != transfer.after || chunk.last <= node.log().last() {
            return false;
        }
        transfer.out_of_reach = chunk.entries.is_empty().then_some(chunk.last);
        let Some(end) = chunk.entries.last() else { return false };
        (transfer.delivered_at, transfer.retry) = (now, self.patience / 2);
        if awaits_better && node.would_replace(&chunk.entries) {
            return false;
        }
        let has = |position: Position| node.log().position(position.index) == Some(position);
        let fits = has(chunk.previous);
        let next = match fits {
            // A quicker peer has sent us these, and this one need not go over all that it has sent.
            true if has(end.position) => Some(node.log().last()),
            true => Some(end.position),
            false => node.log().last_match(chunk.previous),
        };
        // If nothing matches, a snapshot has overtaken the copy.
        (transfer.after, transfer.ask_at) = (next.unwrap_or(node.log().last()), now);
        fits
    }

    /// Which peers have been asked in vain for a whole grace.
    pub fn unresponsive(&self, now: Instant) -> BySeat<bool> {
        let is_unresponsive = |transfer: &Transfer| now >= transfer.answered_at + self.grace;
        (self.sources.each_ref())
            .map(|it| it.as_ref().and_then(|it| it.transfer.as_ref()).is_some_and(is_unresponsive))
    }

    /// Each with its peer, and where that peer's log ends.
    fn transfers(&self) -> impl Iterator<Item = (Seat, Position, &Transfer)> {
        (0..).zip(&self.sources).filter_map(|(seat, source)| {
            let source = source.as_ref()?;
            Some((seat, source.last, source.transfer.as_ref()?))
        })
    }
}
