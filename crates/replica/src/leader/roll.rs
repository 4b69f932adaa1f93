//! The roll call: evidence that no money is on its way, before a transfer is rejected for lack of it.
//!
//! A leader puts an offer or a receipt on its link in the very step in which it acknowledges the
//! transfer, and links keep order. So once a shard's leader has answered a call that we made after a
//! transfer arrived, we have all that it acknowledged before that transfer was sent. Only a leader
//! within its tenure answers, since a successor may have acknowledged more.
//!
//! A call costs two frames a shard, so one serves all who wait, and calls have a budget. On a few
//! shared servers, the leaders of each server call on one short tick, so that their calls and the
//! answers share packets. Elsewhere nearly every frame is a packet. Payments need those more than
//! declines do, so calls are then late and rare.
//!
//! A shard that has long owed an answer is *absent*, and nobody waits for it: one that is down must
//! not keep the others from rejecting overdrafts. It stops being absent as soon as a new leader of
//! it is heard from, and that leader acknowledges no payment to this shard before it has tried to be
//! heard.
//!
//! The silence may also be that of one dead path to a healthy shard. So a route around it is looked
//! for while there is still time for an answer to come that way.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::ShardId;

/// The period of the shared tick. With a longer one, declines miss the safe tier's 20 ms.
const TICK: Duration = Duration::from_millis(5);
/// The largest cluster that calls on a tick. A call's packets grow with the machines, and its
/// processor time with the shards.
const TICK_MACHINES_MAX: usize = 10;
const TICK_SHARDS_MAX: usize = 64;
/// The token bucket for calls on a tick: the time that calling one shard uses up, and how much
/// unused time can be saved.
const TICK_COST_EACH: Duration = Duration::from_micros(250);
const TICK_SAVINGS_MAX: Duration = Duration::from_millis(500);
/// With more shards than this for each machine, a server's thread has no time to spare, and calling
/// a shard uses up as much as it does without a tick.
const SHARDS_PER_MACHINE_MAX: usize = 8;
/// Without a tick: how long a shortfall is given to cure itself first. Most offers take less.
const GRACE: Duration = Duration::from_millis(20);
/// Without a tick: the pause after a call, for each shard called, and the least.
const PAUSE_EACH: Duration = Duration::from_millis(1);
const PAUSE_MIN: Duration = Duration::from_millis(5);
/// When a shard that has not answered is called again. Nothing else would show a lost frame soon.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
/// How long a shard is silent before a route to it is looked for. That outlasts most failovers.
const SEARCH_AFTER: Duration = Duration::from_millis(600);
/// How long that search is given at least, however late it begins.
const SEARCH_TIME_MIN: Duration = Duration::from_millis(350);

/// When a call was made, in nanoseconds of the caller's term. The answer echoes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RollCall(u64);

pub(super) struct Roll {
    began: Instant,
    /// For how long a shard may owe an answer before it is absent.
    patience: Duration,
    /// By shard. Our own is none.
    members: Vec<Option<Member>>,
    /// All but the absent have answered a call made at this time or later. None if all are absent.
    answered: Option<Instant>,
    /// When the latest transfer arrived that needs a call.
    wanted: Option<Instant>,
    next_call: Instant,
    /// When the shared tick began, if calls are made on it.
    tick_origin: Option<Instant>,
    /// What calling one shard on a tick takes from the token bucket.
    cost_each: Duration,
    /// The shards to which a route should be looked for.
    searches: VecDeque<ShardId>,
}

struct Member {
    called: Instant,
    /// When the latest call that it has answered was made.
    answered: Instant,
    /// Since when it has owed an answer, or had no link.
    silent_since: Option<Instant>,
    search: Search,
}

/// How far the search for a route to a shard has got in its present silence.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    NotYet,
    /// Only a few can begin at a time. The shard is not given up before its turn.
    Queued,
    Begun(Instant),
}

impl Member {
    fn is_absent(&self, now: Instant, patience: Duration) -> bool {
        let is_searched_for = match self.search {
            Search::NotYet => false,
            Search::Queued => true,
            Search::Begun(at) => now < at + SEARCH_TIME_MIN,
        };
        !is_searched_for && self.silent_since.is_some_and(|since| now >= since + patience)
    }
}

impl Roll {
    pub fn new(now: Instant, (own, shards): (ShardId, u16), patience: Duration) -> Self {
        let member = || Member {
            called: now,
            answered: now,
            silent_since: Some(now),
            search: Search::NotYet,
        };
        Self {
            began: now,
            patience,
            members: (0..shards).map(|shard| (shard != own).then(member)).collect(),
            answered: (shards > 1).then_some(now),
            wanted: None,
            next_call: now,
            tick_origin: None,
            cost_each: PAUSE_EACH,
            searches: VecDeque::new(),
        }
    }

    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// It counts from the next [`review`](Self::review) on.
    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// Takes the time from which all leaders on this server count ticks, if the server is shared.
    pub fn set_tick_origin(&mut self, origin: Option<Instant>, machines: usize) {
        let is_small = machines <= TICK_MACHINES_MAX && self.members.len() <= TICK_SHARDS_MAX;
        self.tick_origin = origin.filter(|_| is_small);
        let is_crowded = self.members.len() > SHARDS_PER_MACHINE_MAX * machines;
        self.cost_each = if is_crowded { PAUSE_EACH } else { TICK_COST_EACH };
    }

    /// When to ask for a call on behalf of a transfer that arrived at `time` and lacks the funds.
    pub fn call_time(&self, time: Instant) -> Instant {
        let Some(origin) = self.tick_origin else { return time + GRACE };
        let since_tick = (time - origin).as_nanos() % TICK.as_nanos();
        time + (TICK - Duration::from_nanos(since_tick as u64))
    }

    fn member(&mut self, peer: ShardId) -> &mut Member {
        self.members[usize::from(peer)].as_mut().expect("a shard does not call itself")
    }

    /// Whether all that other shards had acknowledged at `time` is here, but for the absent.
    pub fn covers(&self, time: Instant) -> bool {
        self.answered.is_none_or(|answered| time < answered)
    }

    /// Whether a shard has been silent for so long that nobody waits for it.
    pub fn is_absent(&self, now: Instant, shard: ShardId) -> bool {
        self.members[usize::from(shard)].as_ref().is_some_and(|it| it.is_absent(now, self.patience))
    }

    /// Asks for a call that will cover `time`.
    pub fn want(&mut self, time: Instant) {
        self.wanted = self.wanted.max(Some(time));
    }

    /// Works out who is absent or to be searched for, and forgets what was wanted if that is covered.
    pub fn review(&mut self, now: Instant) {
        for (peer, member) in (0..).zip(&mut self.members) {
            // All are silent while a cluster starts, so one that has never answered must be needed.
            if let Some(member) = member
                && (member.answered > self.began || self.wanted.is_some())
                && member.silent_since.is_some_and(|since| now >= since + SEARCH_AFTER)
                && member.search == Search::NotYet
            {
                member.search = Search::Queued;
                self.searches.push_back(peer);
            }
        }
        let present = self.members.iter().flatten().filter(|it| !it.is_absent(now, self.patience));
        self.answered = present.map(|it| it.answered).min();
        self.wanted = self.wanted.filter(|&time| !self.covers(time));
    }

    /// The next shard to which a route should be looked for. Each is given once in a silence.
    pub fn poll_search(&mut self, now: Instant) -> Option<ShardId> {
        let peer = self.searches.pop_front()?;
        self.member(peer).search = Search::Begun(now);
        Some(peer)
    }

    /// `peer` has been heard from, and is silent again from this time, if any.
    fn end_silence(&mut self, peer: ShardId, silent_since: Option<Instant>) {
        self.searches.retain(|&other| other != peer);
        let member = self.member(peer);
        (member.silent_since, member.search) = (silent_since, Search::NotYet);
    }

    /// The shards to call now, of those that `can_call`.
    pub fn poll(&mut self, now: Instant, can_call: impl Fn(ShardId) -> bool) -> Vec<ShardId> {
        let Some(wanted) = self.wanted.filter(|_| now >= self.next_call) else { return Vec::new() };
        let is_due = |it: &Member| {
            it.answered <= wanted && (it.called <= wanted || now >= it.called + REPEAT_AFTER)
        };
        let due = (0..).zip(&self.members).filter(|(_, it)| it.as_ref().is_some_and(is_due));
        let due: Vec<_> = due.map(|(peer, _)| peer).filter(|&peer| can_call(peer)).collect();
        if !due.is_empty() {
            let called = due.len() as u32;
            self.next_call = if self.tick_origin.is_some() {
                let savings = (now - self.next_call).min(TICK_SAVINGS_MAX);
                now - savings + self.cost_each * called
            } else {
                now + PAUSE_MIN.max(PAUSE_EACH * called)
            };
        }
        due
    }

    /// A call for `peer`, which owes an answer from now on.
    pub fn call(&mut self, now: Instant, peer: ShardId) -> RollCall {
        self.miss(now, peer);
        self.member(peer).called = now;
        RollCall((now - self.began).as_nanos() as u64)
    }

    /// There is no link to `peer`.
    pub fn miss(&mut self, now: Instant, peer: ShardId) {
        self.member(peer).silent_since.get_or_insert(now);
    }

    /// `peer` has a new leader, which has as long to answer as if its shard had never been away.
    pub fn expect_back(&mut self, now: Instant, peer: ShardId) {
        self.end_silence(peer, Some(now));
    }

    /// Whether `peer` owes an answer to a call that is due to be repeated.
    pub fn is_owed(&mut self, now: Instant, peer: ShardId) -> bool {
        let member = self.member(peer);
        member.silent_since.is_some() && now >= member.called + REPEAT_AFTER
    }

    pub fn take_answer(&mut self, now: Instant, peer: ShardId, RollCall(nanos): RollCall) {
        let made = self.began + Duration::from_nanos(nanos).min(now - self.began);
        let member = self.member(peer);
        member.answered = member.answered.max(made);
        let (answered, owes_more) = (member.answered, member.answered < member.called);
        self.end_silence(peer, owes_more.then_some(now));
        // One that was absent counts again.
        self.answered = Some(self.answered.map_or(answered, |all| all.min(answered)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_not_absent_until_the_search_for_it_has_had_its_time() {
        let (start, patience) = (Instant::now(), Duration::from_secs(1));
        let (mut roll, late) = (Roll::new(start, (0, 3), patience), start + 2 * patience);
        roll.want(start);
        roll.review(start + SEARCH_AFTER);
        assert_eq!(roll.poll_search(start + SEARCH_AFTER), Some(1));
        assert!(roll.is_absent(start + patience, 1) && !roll.is_absent(late, 2));

        roll.review(late);
        assert_eq!([roll.poll_search(late), roll.poll_search(late)], [Some(2), None]);
        assert!(!roll.is_absent(late, 2) && roll.is_absent(late + SEARCH_TIME_MIN, 2));
    }

    #[test]
    fn an_absent_shard_is_waited_for_again_before_its_new_leader_has_answered() {
        let (start, patience) = (Instant::now(), Duration::from_secs(1));
        let (mut roll, now) = (Roll::new(start, (0, 2), patience), start + 2 * patience);
        roll.review(now);
        assert!(roll.covers(now));
        roll.expect_back(now, 1);
        roll.review(now);
        assert!(!roll.covers(now));
        roll.review(now + patience);
        assert!(roll.covers(now));
    }

    #[test]
    fn a_flood_of_overdrafts_costs_a_thousand_calls_a_second_at_most() {
        let start = Instant::now();
        let (mut roll, mut calls) = (Roll::new(start, (0, 64), Duration::from_secs(1)), 0);
        for step in 1..=100_000 {
            let now = start + Duration::from_micros(100) * step;
            roll.review(now);
            roll.want(now - Duration::from_micros(1));
            for peer in roll.poll(now, |_| true) {
                let call = roll.call(now, peer);
                roll.take_answer(now, peer, call);
                calls += 1;
            }
        }
        assert!((9_000..=10_000 + 63).contains(&calls), "{calls} in 10 s");
    }

    /// How many calls ten seconds of a flood cause, with 64 shards on so many shared servers.
    fn calls_in_a_flood(machines: usize) -> u32 {
        let start = Instant::now();
        let (mut roll, mut calls) = (Roll::new(start, (0, 64), Duration::from_secs(1)), 0);
        roll.set_tick_origin(Some(start), machines);
        // Of a quiet minute, only half a second is saved up.
        for tick in 1..=2_000 {
            let now = start + Duration::from_secs(60) + TICK * tick;
            roll.want(now - Duration::from_micros(1));
            for peer in roll.poll(now, |_| true) {
                let call = roll.call(now, peer);
                roll.take_answer(now, peer, call);
                calls += 1;
            }
        }
        calls
    }

    #[test]
    fn on_a_tick_a_flood_costs_four_thousand_calls_a_second_or_a_thousand_on_crowded_servers() {
        assert!((41_000..=42_000 + 63).contains(&calls_in_a_flood(10)));
        assert!((10_000..=10_500 + 63).contains(&calls_in_a_flood(5)));
    }

    #[test]
    fn leaders_on_one_server_call_together_unless_the_cluster_is_large() {
        let (origin, ms) = (Instant::now(), Duration::from_millis);
        let call_time = |began, shards, machines, arrived| {
            let mut roll = Roll::new(origin + ms(began), (0, shards), Duration::from_secs(1));
            roll.set_tick_origin(Some(origin), machines);
            roll.call_time(origin + ms(arrived)) - origin
        };
        assert_eq!([call_time(1, 64, 10, 100), call_time(3, 64, 10, 104)], [ms(105); 2]);
        assert_eq!([call_time(1, 64, 11, 100), call_time(1, 65, 10, 100)], [ms(120); 2]);
    }
}
