//! When to stand for election. Nothing here bears on safety.
//!
//! Followers notice a dead leader at nearly the same moment, so random timeouts alone often
//! collide. Here they take turns by seat, counted from the leader's, with a little jitter. Whoever
//! backs another's trial ballot holds back, but only once, so that a candidate who cannot win does
//! not keep out one who can.
//!
//! With a bare majority left, every vote is needed. So a candidate asks again soon, and of two who
//! have split a ballot, the one with the better claim does not wait for it to time out. Whoever has
//! just voted backs no trial until the count could be in: it would depose the winner, and then lose.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::message::Canvass;
use crate::{Config, Seat};

/// Real ballots that come to nothing stretch the wait up to this many times, for slow disks.
const MAX_BACKOFF: u32 = 4;
/// How often a canvass is sent again, and how many times that could be in one timeout.
const REPEATS: u32 = 6;
const REPEATS_PER_TIMEOUT: u32 = 20;

pub(crate) struct Election {
    seat: Seat,
    seats: u8,
    timeout: Duration,
    rng: SmallRng,
    due: Instant,
    loyal_until: Instant,
    held_until: Instant,
    /// Our latest canvass, when to send it again, and how many more times.
    repeat: Option<(Canvass, Instant, u32)>,
    /// How many real ballots there have been without a leader, and the term of the last.
    ballots: u32,
    ballot_term: u64,
    counting_until: Instant,
    yielded: bool,
    overslept: bool,
}

impl Election {
    pub fn new(config: &Config, seed: u64, now: Instant) -> Self {
        Self {
            seat: config.seat,
            seats: config.seats,
            timeout: config.election_timeout,
            rng: SmallRng::seed_from_u64(seed),
            due: now,
            loyal_until: now,
            held_until: now,
            repeat: None,
            ballots: 0,
            ballot_term: 0,
            counting_until: now,
            yielded: false,
            overslept: false,
        }
    }

    pub fn due(&self) -> Instant {
        self.due.max(self.held_until)
    }

    pub fn next_wake(&self) -> Instant {
        self.repeat.map_or(self.due(), |(_, at, _)| at.min(self.due()))
    }

    /// For how long after hearing from a leader a follower backs nobody else. It is short of the
    /// timeout, since the first to stand may have heard the leader a heartbeat earlier.
    pub fn loyalty(&self) -> Duration {
        self.timeout * 5 / 6
    }

    pub fn is_loyal(&self, now: Instant) -> bool {
        now < self.loyal_until
    }

    pub fn is_held(&self, now: Instant) -> bool {
        now < self.held_until
    }

    pub fn held_until(&self) -> Instant {
        self.held_until
    }

    pub fn hold(&mut self, until: Instant) {
        self.held_until = until;
    }

    /// The preferred seat stands at once, and the others leave it time to win.
    pub fn joined(&mut self, now: Instant) {
        if !self.is_loyal(now) {
            let wait = self.timeout + self.turn_after(0);
            self.due = if self.seat == 0 { now } else { now + wait };
        }
    }

    pub fn heard_leader(&mut self, now: Instant, leader: Seat) {
        self.due = now + self.timeout + self.turn_after(leader);
        self.loyal_until = now + self.loyalty();
        (self.ballots, self.yielded, self.overslept) = (0, false, false);
    }

    pub fn lost_leader(&mut self, now: Instant, leader: Seat) {
        self.due = self.due.min(now + self.turn_after(leader));
        self.loyal_until = now;
    }

    /// A real ballot is under way, ours or one that we voted in, or we have just stepped down.
    pub fn await_outcome(&mut self, now: Instant, term: u64) {
        if std::mem::replace(&mut self.ballot_term, term) < term || self.ballots == 0 {
            self.ballots = (self.ballots + 1).min(MAX_BACKOFF);
            self.due = now + self.percent(100, 150) * self.ballots;
            self.counting_until = now + self.timeout * 3 / 20 * self.ballots;
        }
    }

    pub fn is_counting(&self, now: Instant) -> bool {
        self.ballots > 0 && now < self.counting_until
    }

    /// A rival with a worse claim stands in our term. Unless it is soon heard to lead, nobody will.
    pub fn contest(&mut self, now: Instant) {
        self.due = self.due.min(now + self.percent(15, 20) * self.ballots);
    }

    pub fn sent(&mut self, now: Instant, canvass: Canvass) {
        self.repeat = Some((canvass, now + self.timeout / REPEATS_PER_TIMEOUT, REPEATS));
    }

    /// The canvass to send again, if one is due. It may have been lost, or have found a voter loyal.
    pub fn take_repeat(&mut self, now: Instant, is_standing: bool) -> Option<Canvass> {
        self.repeat.take_if(|_| !is_standing);
        let (canvass, _, left) = self.repeat.take_if(|(_, at, _)| now >= *at)?;
        let next = now + self.timeout / REPEATS_PER_TIMEOUT;
        self.repeat = (left > 1).then_some((canvass, next, left - 1));
        Some(canvass)
    }

    /// Lets another's trial ballot run its course. Returns false if we did so the last time.
    pub fn try_yield(&mut self, now: Instant) -> bool {
        let yields = !std::mem::replace(&mut self.yielded, true);
        if yields {
            self.due = self.due.max(now + self.percent(50, 80));
        }
        yields
    }

    /// One with a worse log than ours has found the leader gone, so our turn need not wait.
    pub fn outrank(&mut self, now: Instant) {
        if self.ballots == 0 && !self.yielded {
            self.due = self.due.min(now + self.percent(0, 4));
        }
    }

    /// Whether to hold a trial ballot now. If so, the next is scheduled.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        if now < self.due() {
            return false;
        }
        // After a pause the silence was our own, and the leader's messages may lie unread.
        self.overslept = !self.overslept && now > self.due() + self.timeout / 2;
        self.yielded = false;
        self.due = now + self.percent(30, 50);
        !self.overslept
    }

    fn turn_after(&mut self, leader: Seat) -> Duration {
        let turn = u32::from((self.seat + self.seats - leader - 1) % self.seats);
        self.percent(5 * turn + 1, 5 * turn + 3)
    }

    /// A random share of the timeout.
    fn percent(&mut self, low: u32, high: u32) -> Duration {
        self.timeout * self.rng.random_range(low * 100..high * 100) / 10_000
    }
}
