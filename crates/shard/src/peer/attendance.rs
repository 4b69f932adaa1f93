//! How one other shard has answered our [roll calls](crate::roll), and whether it counts as absent.

use std::time::{Duration, Instant};

use tollgate_ledger::ShardId;

use crate::LeaderId;

/// When a hub stops waiting for a reply, and when a direct call is repeated. Nothing else would
/// show a lost frame soon.
pub const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
/// When a caller stops waiting for a hub: after the hub's own timeout, and the way there and back.
pub const HUB_TIMEOUT: Duration = Duration::from_millis(150);
/// How long a shard is silent before a route to it is looked for. That outlasts most failovers.
pub const SEARCH_AFTER: Duration = Duration::from_millis(600);
/// How long that search is given at least, however late it begins.
pub const SEARCH_TIME_MIN: Duration = Duration::from_millis(350);
/// How often a search is repeated while transfers wait, since its shard may have had no leader to
/// answer it, and how often once that shard is absent.
const SEARCH_GAP: Duration = Duration::from_millis(70);
const SEARCH_GAP_ABSENT: Duration = Duration::from_secs(1);

pub struct Attendance {
    /// The latest call that was sent to it, and when.
    called: u64,
    called_at: Instant,
    /// The latest call that it has answered, directly or through a hub.
    answered: u64,
    /// The two halves of the word of a leader that is paying us, which may come in either order: the
    /// latest call for which it has flushed its link, and the latest for which an echo has proven it.
    flushed: Option<(LeaderId, u64)>,
    proven: Option<(LeaderId, u64)>,
    /// Since when it has owed a direct answer, or had no link.
    silent_since: Option<Instant>,
    /// The last hub that brought its word in this silence, unless it has failed to since.
    proven_hub: Option<ShardId>,
    search: Search,
    /// Whether it has let one of our polls as a hub time out, and has not replied since. It is still
    /// asked, but not waited for, so a dead path to the hub delays only the first few polls.
    is_lagging: bool,
}

/// How far the search for a route to a shard has got in its present silence.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    NotYet,
    /// Only a few can begin at a time. The shard is not given up before its turn.
    Queued,
    Begun {
        first: Instant,
        last: Instant,
    },
}

impl Attendance {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            called: 0,
            called_at: now,
            answered: 0,
            flushed: None,
            proven: None,
            silent_since: Some(now),
            proven_hub: None,
            search: Search::NotYet,
            is_lagging: false,
        }
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    pub(super) fn silent_since(&self) -> Option<Instant> {
        self.silent_since
    }

    fn is_silent_for(&self, now: Instant, time: Duration) -> bool {
        self.silent_since.is_some_and(|since| now >= since + time)
    }

    /// Whether it is of no use as a hub, and its word is likely to need one.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.is_silent_for(now, HUB_TIMEOUT)
    }

    pub fn is_absent(&self, now: Instant, absent_after: Duration) -> bool {
        let is_searched_for = match self.search {
            Search::NotYet => false,
            Search::Queued => true,
            Search::Begun { first, .. } => now < first + SEARCH_TIME_MIN,
        };
        !is_searched_for && self.is_silent_for(now, absent_after)
    }

    /// It has no link, or owes a direct answer.
    pub fn miss(&mut self, now: Instant) {
        self.silent_since.get_or_insert(now);
    }

    pub fn note_call(&mut self, now: Instant, number: u64) {
        self.miss(now);
        self.called = number;
        self.called_at = now;
    }

    /// Whether it must be called directly, for the first time or again, to answer call `number`.
    pub fn needs_call(&self, now: Instant, number: u64) -> bool {
        self.answered < number && (self.called < number || now >= self.called_at + REPLY_TIMEOUT)
    }

    /// Whether it owes an answer to a call that is due to be repeated.
    pub fn needs_reminder(&self, now: Instant) -> bool {
        self.silent_since.is_some() && now >= self.called_at + REPLY_TIMEOUT
    }

    /// It has answered on its own link.
    pub fn take_answer(&mut self, now: Instant, number: u64) {
        self.take_word(number);
        self.end_silence((number < self.called).then_some(now));
    }

    /// A hub has brought its word. A silence goes on, since our link to it may still be dead.
    pub fn take_word(&mut self, number: u64) {
        self.answered = self.answered.max(number);
    }

    pub fn take_flush(&mut self, leader: LeaderId, number: u64) {
        self.flushed = Some((leader, number));
        self.join_halves();
    }

    pub fn take_proof(&mut self, leader: LeaderId, number: u64) {
        self.proven = Some((leader, number));
        self.join_halves();
    }

    fn join_halves(&mut self) {
        if let Some(((flusher, flushed), (leader, proven))) = self.flushed.zip(self.proven)
            && flusher == leader
        {
            self.take_word(if planted::bug("any-flush-counts") {
                proven
            } else {
                flushed.min(proven)
            });
        }
    }

    /// It has a new leader, which has as long to answer as if its shard had never been away.
    pub fn expect_back(&mut self, now: Instant) {
        self.end_silence(Some(now));
        self.is_lagging = false;
    }

    fn end_silence(&mut self, next_since: Option<Instant>) {
        self.silent_since = next_since;
        self.search = Search::NotYet;
        self.proven_hub = None;
    }

    pub fn proven_hub(&self) -> Option<ShardId> {
        self.proven_hub
    }

    /// Notes whether `hub` has brought its word, in a silence, on call `number`. If not, returns
    /// another hub that has reached it before.
    pub fn review_hub(&mut self, hub: ShardId, number: u64, has_word: bool) -> Option<ShardId> {
        if has_word {
            self.proven_hub = Some(hub);
            return None;
        }
        self.proven_hub.take_if(|proven| *proven == hub);
        self.proven_hub.filter(|_| self.answered < number)
    }

    /// Says, once in each silence, that it is time to look for a route to it.
    pub fn queue_search(&mut self, now: Instant) -> bool {
        let is_due = self.search == Search::NotYet && self.is_silent_for(now, SEARCH_AFTER);
        if is_due {
            self.search = Search::Queued;
        }
        is_due
    }

    pub fn needs_another_search(&self, now: Instant, is_absent: bool) -> bool {
        let gap = if is_absent { SEARCH_GAP_ABSENT } else { SEARCH_GAP };
        matches!(self.search, Search::Begun { last, .. } if now >= last + gap)
    }

    pub fn begin_search(&mut self, now: Instant) {
        let first = match self.search {
            Search::Begun { first, .. } => first,
            Search::NotYet | Search::Queued => now,
        };
        self.search = Search::Begun { first, last: now };
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }
}
