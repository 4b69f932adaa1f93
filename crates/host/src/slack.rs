//! Whether a host has time to spare.

use std::time::{Duration, Instant};

use tollgate_replica::Sharing;

/// A host that has had replicas waiting for their turns for this long is saturated.
const BEHIND_MAX: Duration = Duration::from_millis(10);
/// It counts as that for a while longer, since the work that it then saves lets it catch up.
const SATURATED_FOR: Duration = Duration::from_millis(100);
/// A host is busy for this long after any poll that has left a replica waiting.
const BUSY_FOR: Duration = Duration::from_millis(20);
/// The leaders of a busy host do as much unawaited work together as so many would alone.
const LEADERS_PER_THRIFT: u32 = 4;
const THRIFT_MAX: u32 = 4;
/// A leader that pays at most so many servers has a budget of offers for each other shard. Gathering
/// them gained on forty servers, and only delayed onward spends on ten: see `journal/gathered-offers.md`.
const FEW_SERVERS: usize = 16;

pub(crate) struct Slack {
    busy_until: Instant,
    behind_since: Option<Instant>,
    saturated_until: Instant,
    /// How many of a leader's links have a budget of offers to themselves.
    budgeted_links: u32,
}

impl Slack {
    pub fn new(now: Instant) -> Self {
        Self { busy_until: now, behind_since: None, saturated_until: now, budgeted_links: 0 }
    }

    /// `servers` is none if each replica is a process, where every frame is a packet.
    pub fn set_layout(&mut self, shards: usize, servers: Option<usize>) {
        let are_few = servers.is_some_and(|servers| servers.min(shards) <= FEW_SERVERS);
        self.budgeted_links = if are_few { shards.saturating_sub(1) as u32 } else { 0 };
    }

    /// A poll has ended. The host `is_behind` if that has left a replica ready.
    pub fn note_poll(&mut self, now: Instant, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        if is_behind {
            self.busy_until = now + BUSY_FOR;
        }
        if self.behind_since.is_some_and(|since| now >= since + BEHIND_MAX) {
            self.saturated_until = now + SATURATED_FOR;
        }
    }

    /// How each of the host's leaders should pace itself.
    pub fn sharing(&self, now: Instant, leaders: u32) -> Sharing {
        let thrift = (leaders / LEADERS_PER_THRIFT).clamp(1, THRIFT_MAX);
        // A frame that needs no packet still takes time.
        let (keeps_up, is_busy) = (!self.is_saturated(now), self.is_busy(now));
        // Several leaders on a busy host gain more from fewer frames than an onward spend loses.
        let links = if is_busy && leaders > 1 { 0 } else { self.budgeted_links };
        Sharing {
            shares_packets: keeps_up && (leaders > 1 || self.budgeted_links > 0),
            is_busy,
            offer_budgets: if keeps_up { leaders.max(links).max(1) } else { 1 },
            thrift: if is_busy { thrift } else { 1 },
        }
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_many_leaders_of_a_busy_host_put_work_off() {
        let now = Instant::now();
        let mut slack = Slack::new(now);
        let thrifts = |slack: &Slack, at| [5, 9, 99].map(|it| slack.sharing(at, it).thrift);
        assert_eq!(thrifts(&slack, now), [1; 3]);
        slack.note_poll(now, true);
        assert_eq!([now, now + BUSY_FOR].map(|at| thrifts(&slack, at)), [[1, 2, 4], [1; 3]]);
    }

    #[test]
    fn each_link_has_a_budget_of_offers_among_few_servers_that_keep_up() {
        let now = Instant::now();
        let mut slack = Slack::new(now);
        let layouts = [(15, Some(5)), (15, Some(40)), (64, Some(40)), (64, None), (64, Some(10))];
        let budgets = layouts.map(|(shards, servers)| {
            slack.set_layout(shards, servers);
            slack.sharing(now, 1).offer_budgets
        });
        assert_eq!(budgets, [14, 14, 1, 1, 63]);
        slack.note_poll(now, true);
        slack.note_poll(now + BEHIND_MAX, true);
        assert_eq!(slack.sharing(now + BEHIND_MAX, 1).offer_budgets, 1);
    }

    #[test]
    fn a_busy_host_leaves_those_budgets_only_to_a_lone_leader() {
        let now = Instant::now();
        let mut slack = Slack::new(now);
        slack.set_layout(64, Some(5));
        slack.note_poll(now, true);
        let budgets = |at| [1, 4].map(|leaders| slack.sharing(at, leaders).offer_budgets);
        assert_eq!([now, now + BUSY_FOR].map(budgets), [[63, 4], [63, 63]]);
    }

    #[test]
    fn only_a_host_that_stays_behind_is_saturated_and_not_for_long() {
        let saturated_ms = |is_behind: fn(u64) -> bool| {
            let start = Instant::now();
            let mut slack = Slack::new(start);
            let is_saturated = |&ms: &u64| {
                let now = start + Duration::from_millis(ms);
                slack.note_poll(now, is_behind(ms));
                slack.is_saturated(now)
            };
            (0..1_000).filter(is_saturated).count()
        };
        assert_eq!(saturated_ms(|ms| ms % 8 > 0), 0);
        assert_eq!(saturated_ms(|ms| ms <= 30), 120);
    }
}
