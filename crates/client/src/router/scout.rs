//! Finding a shard's leader, and noticing that it is one no longer.
//!
//! Orders go only to a seat that has itself said that it leads, in a term no lower than any in
//! which a leader has been named. So a backlog is never bounced off a follower, and never sent
//! twice to one silent leader. Hints only say whom to ping. But a shard whose disks went back may have
//! forgotten a term, so a seat that has long been the only one to say that it leads is believed.
//!
//! A leader that owes answers and shows no sign of a majority is doubted, not left: all seats are
//! pinged until it shows one, or until some seat names a later leader. Doubt costs a few pings, so
//! it can start long before an election could end, and the client adds little to the stall.

use std::time::{Duration, Instant};

use tollgate_ledger::Term;
use tollgate_wire::{Leadership, Seat};

use crate::sightings::Sighting;

/// How long a leader may go without a sign of its majority before the other seats are asked.
const DOUBT_AFTER: Duration = Duration::from_millis(100);

/// The same when only the feed is awaited, which may rightly take a second.
const DOUBT_FEED_AFTER: Duration = Duration::from_millis(1_200);

/// The gap between rounds of pings grows from the first to the second as trouble lasts.
const ROUND_GAP_MIN: Duration = Duration::from_millis(15);
const ROUND_GAP_MAX: Duration = Duration::from_millis(100);

/// The least gap while the leader refuses calls for overload, which explains its silence. Pings to every
/// seat would only add to that. A leader that has lost its majority says so before long.
const ROUND_GAP_OVERLOADED: Duration = Duration::from_millis(500);

/// How long a seat must lead in a lower term, while the highest has no leader, before it is believed.
/// A leader that has merely been replaced steps down sooner.
const LOWER_TERM_AFTER: Duration = Duration::from_secs(3);

/// What is awaited from the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Awaited {
    Nothing,
    Feed,
    Answers,
}

#[derive(Debug, Default)]
pub(super) struct Scout {
    /// The highest term in which a leader has been named, and that leader. At first, seat 0.
    term: Term,
    favourite: Seat,
    /// Whether the favourite has said so itself, on its present connection.
    confirmed: bool,
    /// A lower term whose leader has said so since this time, while nobody named one in `term`.
    lower_term: Option<(Term, Instant)>,
    next_round: Option<Instant>,
    last_round: Option<Instant>,
    /// Until then a confirmed leader is not doubted.
    calm_until: Option<Instant>,
    /// When the present run of rounds began.
    rounds_since: Option<Instant>,
}

impl Scout {
    pub fn leader(&self) -> Option<Seat> {
        self.confirmed.then_some(self.favourite)
    }

    pub fn sighting(&self) -> Option<Sighting> {
        Some((self.term, self.leader()?))
    }

    /// The seat that is thought to lead, while it has not said so itself.
    pub fn sought(&self) -> Option<Seat> {
        (!self.confirmed).then_some(self.favourite)
    }

    pub fn next_round(&self) -> Option<Instant> {
        self.next_round
    }

    /// Notes that orders wait for a leader. Gives the seat to try first, unless that was done.
    pub fn search(&mut self, now: Instant) -> Option<Seat> {
        let first = self.next_round.is_none().then_some(self.favourite);
        self.round_by(now + DOUBT_AFTER);
        first
    }

    /// Takes a seat's opinion. Gives a newly named leader, which should be pinged.
    pub fn hear(&mut self, now: Instant, from: Seat, opinion: Leadership) -> Option<Seat> {
        if opinion.leader == Some(from) && opinion.term < self.term && !self.confirmed {
            self.lower_term.take_if(|(term, _)| *term < opinion.term);
            let (term, since) = *self.lower_term.get_or_insert((opinion.term, now));
            if term == opinion.term && now >= since + LOWER_TERM_AFTER {
                self.term = term;
            }
        }
        let named = opinion.leader.filter(|_| opinion.term >= self.term);
        let Some(named) = named else {
            self.lose(now, from);
            return None;
        };
        self.lower_term = None;
        let is_news = opinion.term > self.term || named != self.favourite;
        self.confirmed = named == from || (self.confirmed && named == self.favourite);
        (self.term, self.favourite) = (opinion.term, named);
        if self.confirmed {
            return None;
        }
        self.probe_sooner(now);
        is_news.then_some(named)
    }

    /// Takes a leader that another scout has found. Says whether it is news, and so should be pinged.
    pub fn hear_of(&mut self, term: Term, seat: Seat) -> bool {
        let is_news = term > self.term;
        if is_news {
            (self.term, self.favourite, self.confirmed, self.lower_term) =
                (term, seat, false, None);
        }
        is_news
    }

    /// Notes that a seat does not lead, or cannot be reached.
    pub fn lose(&mut self, now: Instant, seat: Seat) {
        if seat == self.favourite {
            self.confirmed = false;
            self.probe_sooner(now);
        }
    }

    /// Notes that something was sent to the leader.
    pub fn expect(&mut self, now: Instant, awaited: Awaited) {
        self.rounds_since = None;
        if let Some(patience) = patience(awaited) {
            self.round_by(now + patience);
        }
    }

    /// Notes that there is no reason for doubt, and what is still awaited.
    pub fn reassure(&mut self, now: Instant, awaited: Awaited) {
        self.next_round = None;
        self.expect(now, awaited);
    }

    /// Notes that the leader has refused a call for overload.
    pub fn note_overload(&mut self) {
        self.calm_until = self.last_round.map(|last| last + ROUND_GAP_OVERLOADED);
    }

    /// Whether to ping every seat now.
    pub fn poll_round(&mut self, now: Instant) -> bool {
        if self.next_round.is_none_or(|due| now < due) {
            return false;
        }
        if self.confirmed && self.calm_until > Some(now) {
            self.next_round = self.calm_until;
            return false;
        }
        self.rounds_since.get_or_insert(now);
        self.last_round = Some(now);
        self.next_round = Some(now + self.round_gap(now));
        true
    }

    /// How long the present run of rounds has lasted.
    pub fn trouble(&self, now: Instant) -> Duration {
        self.rounds_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn round_gap(&self, now: Instant) -> Duration {
        (self.trouble(now) / 20).clamp(ROUND_GAP_MIN, ROUND_GAP_MAX)
    }

    fn probe_sooner(&mut self, now: Instant) {
        self.round_by(self.last_round.map_or(now, |last| last + self.round_gap(now)));
    }

    fn round_by(&mut self, due: Instant) {
        self.next_round = Some(self.next_round.map_or(due, |next| next.min(due)));
    }
}

fn patience(awaited: Awaited) -> Option<Duration> {
    match awaited {
        Awaited::Nothing => None,
        Awaited::Feed => Some(DOUBT_FEED_AFTER),
        Awaited::Answers => Some(DOUBT_AFTER),
    }
}
