//! Token buckets that say when each link sends its next frame.
//!
//! A pair of shards sees only a few events a second, so nearly every one would be a packet of its
//! own, and packets are what a machine runs out of. What a client is waiting for leaves at once.
//! The rest has a budget of frames a second: on a quiet shard it too leaves at once, and on a busy
//! one it gathers. A payee's news has a large budget, because the payee may be about to spend it,
//! and a client that is spending it can [hurry](super::Peers::hurry) it. Bookkeeping has a small one, and
//! mostly rides along. Withdrawals leave in batches, the first at once, so that a cascade's messages
//! follow the pairs of shards and not the transfers.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::ShardId;
use tollgate_wire::Settings;

use super::link::{Priority, ScheduleChange};
use crate::Sharing;

/// When many leaders do not answer, the cluster is starting or overloaded, and more hellos only add
/// messages and connections. So each beyond the first few puts the next hellos off, up to a limit.
const SOUGHT_FREELY: u32 = 16;
const HELLO_DELAY: Duration = Duration::from_millis(30);
const HELLO_DELAY_MAX: Duration = Duration::from_millis(1_500);
/// How many frames of unused budget can be saved up.
const BURST_FRAMES: u32 = 16;
/// How many times `ride_along_ms` anything may wait, whatever the budget.
const PATIENCE_RIDES: u32 = 4;
const PRIORITIES: [Priority; 4] =
    [Priority::Awaited, Priority::Visible, Priority::Spreading, Priority::Bookkeeping];

/// A rate of frames, and the time through which it has been spent.
struct Bucket {
    frame_cost: Duration,
    spent_until: Instant,
}

impl Bucket {
    fn new(now: Instant, frames_per_s: u32) -> Self {
        Self { frame_cost: Duration::from_secs(1) / frames_per_s, spent_until: now }
    }

    /// A frame that could not wait runs up no debt, or no later one would ever be early.
    fn spend(&mut self, now: Instant, cost: Duration) {
        let most = now + self.frame_cost * (BURST_FRAMES + 1);
        self.spent_until = (self.spent_until.max(now) + cost).min(most);
    }

    fn affordable_at(&self) -> Option<Instant> {
        self.spent_until.checked_sub(self.frame_cost * BURST_FRAMES)
    }
}

pub(super) struct Pacer {
    /// By priority: the peers that are owed a frame and since when, oldest first.
    queues: [VecDeque<(ShardId, Instant)>; PRIORITIES.len()],
    /// Each frame that nobody awaits is charged to both.
    visible: Bucket,
    bookkeeping: Bucket,
    sharing: Sharing,
    /// When the next batch of withdrawals may leave, the least time between two, and whether one
    /// is leaving now.
    batch_at: Instant,
    batch_gap: Duration,
    is_in_batch: bool,
    patience: Duration,
    hello_at: Option<Instant>,
    hellos_sent_at: Option<Instant>,
}

impl Pacer {
    pub fn new(now: Instant, settings: &Settings) -> Self {
        let ride_along = Duration::from_millis(settings.ride_along_ms);
        Self {
            queues: Default::default(),
            visible: Bucket::new(now, settings.offer_frames_per_s),
            bookkeeping: Bucket::new(now, settings.lazy_frames_per_s),
            sharing: Sharing::ALONE,
            batch_at: now,
            batch_gap: ride_along,
            is_in_batch: false,
            patience: ride_along * PATIENCE_RIDES,
            hello_at: Some(now),
            hellos_sent_at: None,
        }
    }

    #[inline(never)]
    pub fn reschedule(&mut self, peer: ShardId, change: ScheduleChange) {
        if let Some(priority) = change.from {
            self.queues[priority as usize].retain(|&(other, _)| other != peer);
        }
        if let Some((priority, since)) = change.to {
            self.queues[priority as usize].push_back((peer, since));
        }
        self.hello_at = self.hello_at.into_iter().chain(change.hello_at).min();
    }

    pub fn set_sharing(&mut self, sharing: Sharing) {
        self.sharing = sharing;
    }

    /// More withdrawals will come at that time, and the next batch can wait for them.
    pub fn hold_withdrawals(&mut self, until: Instant) {
        self.batch_at = self.batch_at.max(until);
    }

    /// When the oldest frame owed at `priority` may leave.
    fn due(&self, priority: Priority) -> Option<Instant> {
        let &(_, since) = self.queues[priority as usize].front()?;
        let affordable_at = match priority {
            Priority::Awaited => None,
            Priority::Visible => self.visible.affordable_at(),
            Priority::Spreading => Some(self.batch_at),
            Priority::Bookkeeping => self.bookkeeping.affordable_at(),
        };
        Some(affordable_at.map_or(since, |at| at.min(since + self.patience)))
    }

    /// The next peer whose frame must leave now. Call this until there is none.
    pub fn next_frame(&mut self, now: Instant) -> Option<ShardId> {
        let is_due = |&priority: &Priority| self.due(priority).is_some_and(|due| due <= now);
        let Some(priority) = PRIORITIES.into_iter().find(is_due) else {
            if std::mem::take(&mut self.is_in_batch) {
                self.batch_at = now + self.batch_gap;
            }
            return None;
        };
        match priority {
            Priority::Awaited => {}
            Priority::Spreading => self.is_in_batch = true,
            Priority::Visible | Priority::Bookkeeping => {
                let Sharing { offer_budgets, thrift, .. } = self.sharing;
                self.visible.spend(now, self.visible.frame_cost / offer_budgets);
                self.bookkeeping.spend(now, self.bookkeeping.frame_cost * thrift);
            }
        }
        self.queues[priority as usize].pop_front().map(|(peer, _)| peer)
    }

    pub fn is_hello_due(&self, now: Instant) -> bool {
        self.hello_at.is_some_and(|due| due <= now)
    }

    /// Whether the hellos that are due may leave, while so many leaders are `sought`.
    pub fn admit_hellos(&mut self, now: Instant, sought: u32) -> bool {
        let delay = HELLO_DELAY_MAX.min(HELLO_DELAY * sought.saturating_sub(SOUGHT_FREELY));
        let is_admitted = self.hellos_sent_at.is_none_or(|at| now >= at + delay);
        if is_admitted {
            self.hellos_sent_at = Some(now);
        } else {
            self.hello_at = Some(now + HELLO_DELAY);
        }
        is_admitted
    }

    pub fn set_next_hello(&mut self, at: Option<Instant>) {
        self.hello_at = at;
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let frames = PRIORITIES.map(|priority| self.due(priority));
        frames.into_iter().chain([self.hello_at]).flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Attempt, Books, MemoryArchive};

    use super::*;
    use crate::{
        context::Sinks,
        peer::{Peers, message::OfferItem},
    };

    #[test]
    fn withdrawals_leave_in_batches_however_they_trickle_in() {
        let (start, books, archive) = (Instant::now(), Books::new(0, 3), MemoryArchive::default());
        let (mut peers, mut sinks) = (Peers::linked(start, 0, 3, 1), Sinks::default());
        let frames_by_ms = (0..=50).map(|number| {
            let cx = &mut sinks.at(start + Duration::from_millis(number), &books, &archive);
            for peer in peers.ids() {
                let withdrawal = OfferItem::Withdrawal(Attempt { term: 1, number });
                peers.get_mut(peer).link.send(cx.now, Priority::Spreading, withdrawal);
            }
            peers.flush(cx, 0, None);
            cx.counters.withdrawal_frames
        });
        assert_eq!(Vec::from_iter(frames_by_ms), [&[2; 25][..], &[4; 25], &[6]].concat());
    }
}
