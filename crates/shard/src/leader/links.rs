//! When each link is flushed.
//!
//! A pair of shards sees only a few events a second, so nearly every one would be a packet of its
//! own, and packets are what a machine runs out of. What a client is waiting for leaves at once.
//! The rest has a budget of frames a second: on a quiet shard it too leaves at once, and on a busy
//! one it gathers. A payee's news has a large budget, because the payee may be about to spend it,
//! and a client that is spending it can [hurry](Links::hurry) it. Bookkeeping has a small one, and
//! mostly rides along. Withdrawals leave in batches, the first at once, so that a cascade's messages
//! follow the pairs of shards and not the transfers.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, ShardId, Term};
use tollgate_wire::{Node, Settings};

use super::{
    exchange::Item,
    link::{Link, LinkMessage},
};
use crate::Context;

/// How many frames of unused budget can be saved up.
const BURST_FRAMES: u32 = 16;
/// How many times `ride_along_ms` anything may wait, whatever the budget.
const PATIENCE_RIDES: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A client is waiting.
    Awaited,
    /// A payee will see it.
    Visible,
    /// A revert is spreading.
    Spreading,
    Bookkeeping,
}

impl Priority {
    const ALL: [Self; 4] = [Self::Awaited, Self::Visible, Self::Spreading, Self::Bookkeeping];

    /// For a receipt: whether a safe client awaits it, and whether no offer has gone before it.
    pub fn of(awaited: bool, first_word: bool) -> Self {
        match (awaited, first_word) {
            (true, _) => Self::Awaited,
            (false, true) => Self::Visible,
            (false, false) => Self::Bookkeeping,
        }
    }
}

/// A rate of frames, and the time through which it has been spent.
struct Budget {
    frame_cost: Duration,
    spent_until: Instant,
}

impl Budget {
    fn new(now: Instant, frames_per_s: u32) -> Self {
        Self { frame_cost: Duration::from_secs(1) / frames_per_s, spent_until: now }
    }

    /// A frame that could not wait runs up no debt, or no later one would ever be early.
    fn spend(&mut self, now: Instant) {
        let most = now + self.frame_cost * (BURST_FRAMES + 1);
        self.spent_until = (self.spent_until.max(now) + self.frame_cost).min(most);
    }

    fn affordable_at(&self) -> Option<Instant> {
        self.spent_until.checked_sub(self.frame_cost * BURST_FRAMES)
    }
}

struct Lane {
    link: Link,
    items: Vec<Item>,
    /// Set while a frame is owed: its priority, and since when.
    owed: Option<(Priority, Instant)>,
}

pub(super) struct Links {
    term: Term,
    own: ShardId,
    /// The index of the last round that has committed in this term.
    pub committed: u64,
    /// By shard. Our own is never used.
    lanes: Vec<Lane>,
    /// By priority: the peers that are owed a frame, oldest first.
    queues: [VecDeque<ShardId>; Priority::ALL.len()],
    /// Each frame that nobody awaits is charged to both.
    visible: Budget,
    bookkeeping: Budget,
    /// When the next batch of withdrawals may leave, and the least time between two.
    batch_at: Instant,
    batch_gap: Duration,
    patience: Duration,
    hello_at: Option<Instant>,
}

impl Links {
    pub fn new(now: Instant, term: Term, seats: u8, books: &Books, settings: &Settings) -> Self {
        let lane = |peer| {
            let known = books.channel(peer).peer_term;
            let known = if planted::bug("no-fence-by-term") { known.min(1) } else { known };
            let link = Link::new(now, known, seats);
            Lane { link, items: Vec::new(), owed: None }
        };
        Self {
            term,
            own: books.shard(),
            committed: 0,
            lanes: (0..books.shards()).map(lane).collect(),
            queues: Default::default(),
            visible: Budget::new(now, settings.offer_frames_per_s),
            bookkeeping: Budget::new(now, settings.lazy_frames_per_s),
            batch_at: now,
            batch_gap: Duration::from_millis(settings.ride_along_ms),
            patience: Duration::from_millis(settings.ride_along_ms) * PATIENCE_RIDES,
            hello_at: Some(now),
        }
    }

    /// The other shards.
    pub fn peers(&self) -> impl Iterator<Item = ShardId> + use<> {
        let own = self.own;
        (0..self.lanes.len() as ShardId).filter(move |&peer| peer != own)
    }

    pub fn link(&self, peer: ShardId) -> &Link {
        &self.lanes[usize::from(peer)].link
    }

    /// Changes a link. If that ends our stream on it, what was queued for it is dropped.
    pub fn change<T>(&mut self, peer: ShardId, change: impl FnOnce(&mut Link) -> T) -> T {
        let lane = &mut self.lanes[usize::from(peer)];
        let number = lane.link.number;
        let result = change(&mut lane.link);
        if lane.link.number != number || !lane.link.is_open() {
            lane.items.clear();
            if let Some((priority, _)) = lane.owed.take() {
                self.queues[priority as usize].retain(|&other| other != peer);
            }
        }
        self.hello_at = self.hello_at.into_iter().chain(lane.link.hello_at()).min();
        result
    }

    /// Owes `peer` a frame, with these items if any. Without a link there is nothing to do: the
    /// next one opens with all that matters.
    pub fn send(
        &mut self,
        now: Instant,
        peer: ShardId,
        priority: Priority,
        items: impl IntoIterator<Item = Item>,
    ) {
        let lane = &mut self.lanes[usize::from(peer)];
        if !lane.link.is_open() {
            return;
        }
        lane.items.extend(items);
        match lane.owed {
            Some((owed, _)) if owed <= priority => return,
            Some((owed, _)) => self.queues[owed as usize].retain(|&other| other != peer),
            None => {}
        }
        lane.owed = Some((priority, now));
        self.queues[priority as usize].push_back(peer);
    }

    /// More withdrawals will come at that time, and the next batch can wait for them.
    pub fn hold_batch(&mut self, until: Instant) {
        self.batch_at = self.batch_at.max(until);
    }

    /// Lets whatever a payee on `peer` would see leave at once.
    pub fn hurry(&mut self, now: Instant, peer: ShardId) {
        let owed = self.lanes.get(usize::from(peer)).and_then(|lane| lane.owed);
        if matches!(owed, Some((Priority::Visible, _))) {
            self.send(now, peer, Priority::Awaited, []);
        }
    }

    /// When the oldest frame owed at `priority` may leave.
    fn due(&self, priority: Priority) -> Option<Instant> {
        let &peer = self.queues[priority as usize].front()?;
        let (_, since) = self.lanes[usize::from(peer)].owed.expect("it is queued");
        let affordable_at = match priority {
            Priority::Awaited => None,
            Priority::Visible => self.visible.affordable_at(),
            Priority::Spreading => Some(self.batch_at),
            Priority::Bookkeeping => self.bookkeeping.affordable_at(),
        };
        Some(affordable_at.map_or(since, |at| at.min(since + self.patience)))
    }

    /// Sends the hellos and frames that are due. `last_word` adds what ends a peer's frame.
    pub fn flush(&mut self, cx: &mut Context, mut last_word: impl FnMut(ShardId, &mut Vec<Item>)) {
        if self.hello_at.is_some_and(|due| due <= cx.now) {
            self.hello(cx);
        }
        let is_batch = self.due(Priority::Spreading).is_some_and(|due| due <= cx.now);
        for priority in Priority::ALL {
            while self.due(priority).is_some_and(|due| due <= cx.now) {
                let peer = self.queues[priority as usize].pop_front().expect("one is due");
                if matches!(priority, Priority::Visible | Priority::Bookkeeping) {
                    self.visible.spend(cx.now);
                    self.bookkeeping.spend(cx.now);
                }
                let lane = &mut self.lanes[usize::from(peer)];
                lane.owed = None;
                let mut items = std::mem::take(&mut lane.items);
                last_word(peer, &mut items);
                cx.counters.link_frames += 1;
                cx.counters.withdrawal_frames += u64::from(items.iter().any(Item::may_withdraw));
                let frame =
                    lane.link.frame((self.term, self.committed), cx.books.checkpoint(), items);
                let to = Node { shard: peer, seat: lane.link.seat };
                cx.network.send(to, LinkMessage::Frame(frame));
            }
        }
        if is_batch {
            self.batch_at = cx.now + self.batch_gap;
        }
    }

    fn hello(&mut self, cx: &mut Context) {
        for shard in self.peers() {
            if let Some(seat) = self.lanes[usize::from(shard)].link.poll_hello(cx.now) {
                let hello = LinkMessage::Hello(self.term, Some(self.link(shard).fence));
                cx.network.send(Node { shard, seat }, hello);
            }
        }
        self.hello_at = self.peers().filter_map(|peer| self.link(peer).hello_at()).min();
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let frames = Priority::ALL.map(|at| self.due(at));
        frames.into_iter().chain([self.hello_at]).flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Attempt, MemoryArchive};
    use tollgate_wire::Counters;

    use super::*;

    #[test]
    fn withdrawals_leave_in_batches_however_they_trickle_in() {
        let (start, books, archive) = (Instant::now(), Books::new(0, 3), MemoryArchive::default());
        let mut links = Links::new(start, 1, 3, &books, &Settings::default());
        for peer in links.peers() {
            links.change(peer, |link| link.handle(start, 1, 0, LinkMessage::Hello(1, None)));
        }
        let (counters, out) = (&mut Counters::default(), &mut Vec::new());
        let frames_by_ms = (0..=50).map(|number| {
            let now = start + Duration::from_millis(number);
            for peer in links.peers() {
                let withdrawal = Item::Withdrawal(Attempt { term: 1, number });
                links.send(now, peer, Priority::Spreading, [withdrawal]);
            }
            links.flush(
                &mut Context {
                    now,
                    books: &books,
                    archive: &archive,
                    counters,
                    responses: out,
                    network: &mut Vec::<(_, crate::LinkMessage)>::new(),
                },
                |_, _| {},
            );
            counters.withdrawal_frames
        });
        assert_eq!(Vec::from_iter(frames_by_ms), [&[2; 25][..], &[4; 25], &[6]].concat());
    }
}
