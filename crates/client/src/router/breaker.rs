//! A circuit breaker for one shard: it opens when no leader has been heard from for two seconds.
//!
//! Orders are not its probes. When the leader has been quiet it sends pings of its own, so an idle
//! client knows of an outage before its next order comes, and an open breaker closes within one
//! round of pings of the shard's return.
//!
//! Only time spent probing counts toward opening. A client that was itself paused has asked nobody,
//! or has yet to read the answer, and so does not blame the shard.
//!
//! A client that has just started has not seen the beginning of an outage. It opens sooner only on the
//! word of the shard's replicas, since silence alone looks the same from a shard that is slow.

use std::time::{Duration, Instant};

/// How long a shard may go without a leader that answers. It outlasts a failover several times over.
pub(super) const OPEN_AFTER: Duration = Duration::from_secs(2);
/// After a doubling, how long the new shard has to find its first leader. Its servers are loading it.
const FIRST_LEADER_WAIT: Duration = Duration::from_secs(10);
/// How long a leader may be quiet before it is pinged.
const PROBE_AFTER: Duration = Duration::from_millis(500);
/// That ping leaves on the last tick before, so that the pings of a client's shards share packets.
const TICK: Duration = Duration::from_millis(250);
/// The time between two rounds of pings, while no leader answers.
const PROBE_GAP: Duration = Duration::from_millis(100);

/// Whom to ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Probe {
    Leader,
    EverySeat,
}

#[derive(Debug)]
pub(super) struct Breaker {
    state: State,
    next_probe: Instant,
    /// When the ticks began, which is the same for all of a client's shards.
    origin: Instant,
    has_heard_leader: bool,
    /// It does not open before this, unless it has heard a leader.
    patient_until: Instant,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Closed,
    Probing { since: Instant },
    Open { since: Instant },
}

impl Breaker {
    pub fn new(now: Instant) -> Self {
        Self {
            state: State::Closed,
            next_probe: now + PROBE_AFTER,
            origin: now,
            has_heard_leader: false,
            patient_until: now,
        }
    }

    /// Notes that its shard has just been made by a doubling.
    pub fn await_first_leader(&mut self, now: Instant) {
        self.patient_until = now + FIRST_LEADER_WAIT;
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// For how long its pings have gone without a leader's answer.
    pub fn probing_for(&self, now: Instant) -> Duration {
        match self.state {
            State::Closed => Duration::ZERO,
            State::Probing { since } | State::Open { since } => now - since,
        }
    }

    /// Notes that the leader has answered something.
    pub fn note_leader(&mut self, now: Instant) {
        let since_tick = (now - self.origin).as_micros() as u64 % TICK.as_micros() as u64;
        self.next_probe = now + PROBE_AFTER - Duration::from_micros(since_tick);
        self.state = State::Closed;
        (self.has_heard_leader, self.patient_until) = (true, self.origin);
    }

    /// Whom to ping now, if anyone.
    pub fn poll_probe(&mut self, now: Instant) -> Option<Probe> {
        if now < self.next_probe {
            return None;
        }
        let late_by = now - std::mem::replace(&mut self.next_probe, now + PROBE_GAP);
        if let State::Probing { since } = &mut self.state
            && late_by > PROBE_GAP
        {
            *since += late_by;
        }
        match self.state {
            State::Closed => {
                self.state = State::Probing { since: now };
                Some(Probe::Leader)
            }
            State::Probing { .. } | State::Open { .. } => Some(Probe::EverySeat),
        }
    }

    /// Opens if it is time to, and says whether this call did that. The replicas' word counts only
    /// before the first leader, since it may later be that of an earlier outage.
    pub fn poll_open(&mut self, now: Instant, is_reported_down: impl Fn() -> bool) -> bool {
        match self.state {
            _ if now < self.patient_until => false,
            State::Closed | State::Probing { .. }
                if !self.has_heard_leader && is_reported_down() =>
            {
                self.state = State::Open { since: now };
                self.next_probe = self.next_probe.min(now + PROBE_GAP);
                true
            }
            State::Probing { since } if now >= opens_at(since) => {
                self.state = State::Open { since };
                true
            }
            State::Closed | State::Probing { .. } | State::Open { .. } => false,
        }
    }

    pub fn next_wake(&self) -> Instant {
        match self.state {
            State::Probing { since } => {
                self.next_probe.min(opens_at(since).max(self.patient_until))
            }
            State::Closed | State::Open { .. } => self.next_probe,
        }
    }
}

fn opens_at(probing_since: Instant) -> Instant {
    probing_since + (OPEN_AFTER - PROBE_AFTER)
}
