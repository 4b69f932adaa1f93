//! The roll call: evidence that no money is on its way, before a transfer is rejected for lack of it.
//!
//! After the transfer has arrived, its leader makes a numbered call. Every other shard's leader must
//! then give its word, in one of two ways. Either counts only from a leader within its lease, since
//! a successor may have acknowledged more.
//!
//! - **Through the [hub](Hub).** The call names the wallets that are short. One leader gathers the
//!   calls of the whole cluster, and polls all leaders once for all of them. Nearly always a leader
//!   has no live offer and no unreported receipt for those wallets, and says so. That costs two
//!   frames a shard for each poll, however many leaders are calling.
//! - **Directly.** A leader puts an offer or a receipt on its link in the very step in which it
//!   acknowledges the transfer, and links keep order. So an answer on that link comes behind all that
//!   it had acknowledged. A leader that does have money for a polled wallet answers in this way, and
//!   a caller asks in this way whoever the hub has not vouched for.
//!
//! A shard that has long owed a direct answer is *absent*, and nobody waits for it: one that is down
//! must not keep the others from rejecting overdrafts. It stops being absent as soon as a new leader
//! of it is heard from, and that leader acknowledges no payment to this shard before it has tried to
//! be heard.
//!
//! The silence may also be that of one dead path to a healthy shard. So a route around it is looked
//! for while there is still time for an answer to come that way.

mod hub;

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, Term, WalletId};

pub(super) use self::hub::{Hub, Poll, PollReply, PollRequest, PollResult};

/// When a hub stops waiting for a reply, and when a direct call is repeated. Nothing else would
/// show a lost frame soon.
const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
/// When a caller stops waiting for a hub: after the hub's own timeout, and the way there and back.
const HUB_TIMEOUT: Duration = Duration::from_millis(150);
/// The pause after a call, for each wallet that it named or each shard that it went to directly.
/// It bounds what a flood of overdrafts can cost.
const PAUSE_EACH: Duration = Duration::from_millis(1);
/// How often the timeouts are looked at, while a transfer is waiting.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// How long a shard is silent before a route to it is looked for. That outlasts most failovers.
const SEARCH_AFTER: Duration = Duration::from_millis(600);
/// How long that search is given at least, however late it begins.
const SEARCH_TIME_MIN: Duration = Duration::from_millis(350);

/// Names a call. An answer may come by way of a hub, and then find the caller's successor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RollCall {
    term: Term,
    number: u64,
}

/// One leader's calls. They are numbered from 1, and an answer to one covers all before it.
pub(super) struct Roll {
    term: Term,
    /// For how long a shard may owe an answer before it is absent.
    patience: Duration,
    /// By shard. Our own is none.
    members: Vec<Option<Member>>,
    /// The wallets that every call names. A wallet stays for as long as it has a transfer waiting.
    wallets: BTreeSet<WalletId>,
    last_number: u64,
    /// The latest call that a transfer waits for, and the latest that all but the absent have answered.
    wanted: u64,
    answered: u64,
    /// What `answered` was when the waiting transfers were last woken.
    announced: u64,
    /// The calls that a hub has yet to answer, oldest first, and when each times out.
    at_hub: VecDeque<(u64, Instant)>,
    /// Through this call a hub can be of no more help, so whoever has not answered is called directly.
    direct_through: u64,
    /// When the pauses end, after the last call to a hub and the last direct calls.
    next_hub_call: Instant,
    next_direct_call: Instant,
    /// When there may be something to do.
    due: Option<Instant>,
    /// The shards to which a route should be looked for.
    searches: VecDeque<ShardId>,
}

struct Member {
    /// The latest call that was sent to it, and when.
    called: u64,
    called_at: Instant,
    /// The latest call that it has answered, in either way.
    answered: u64,
    /// Since when it has owed a direct answer, or had no link.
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
    fn is_silent_for(&self, now: Instant, time: Duration) -> bool {
        self.silent_since.is_some_and(|since| now >= since + time)
    }

    fn is_absent(&self, now: Instant, patience: Duration) -> bool {
        let is_searched_for = match self.search {
            Search::NotYet => false,
            Search::Queued => true,
            Search::Begun(at) => now < at + SEARCH_TIME_MIN,
        };
        !is_searched_for && self.is_silent_for(now, patience)
    }
}

impl Roll {
    pub fn new(
        now: Instant,
        term: Term,
        (own, shards): (ShardId, u16),
        patience: Duration,
    ) -> Self {
        let member = || Member {
            called: 0,
            called_at: now,
            answered: 0,
            silent_since: Some(now),
            search: Search::NotYet,
        };
        Self {
            term,
            patience,
            members: (0..shards).map(|shard| (shard != own).then(member)).collect(),
            wallets: BTreeSet::new(),
            last_number: 0,
            wanted: 0,
            answered: if shards > 1 { 0 } else { u64::MAX },
            announced: 0,
            at_hub: VecDeque::new(),
            direct_through: 0,
            next_hub_call: now,
            next_direct_call: now,
            due: None,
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

    fn member(&mut self, peer: ShardId) -> &mut Member {
        self.members[usize::from(peer)].as_mut().expect("a shard does not call itself")
    }

    /// Asks for a call on behalf of a transfer from `wallet`. Gives the number that will cover it.
    pub fn want(&mut self, now: Instant, wallet: WalletId) -> u64 {
        self.wallets.insert(wallet);
        (self.wanted, self.due) = (self.last_number + 1, Some(now));
        self.wanted
    }

    /// No transfer from `wallet` is waiting any more.
    pub fn forget(&mut self, wallet: WalletId) {
        self.wallets.remove(&wallet);
    }

    /// Whether all but the absent have answered the call with this number.
    pub fn covers(&self, number: u64) -> bool {
        number <= self.answered
    }

    fn is_wanted(&self) -> bool {
        self.answered < self.wanted && !self.wallets.is_empty()
    }

    /// Whether a shard has been silent for so long that nobody waits for it.
    pub fn is_absent(&self, now: Instant, shard: ShardId) -> bool {
        self.is_absent_for(now, shard, Duration::ZERO)
    }

    /// Whether a shard is absent, and has also been silent for at least `time`.
    pub fn is_absent_for(&self, now: Instant, shard: ShardId, time: Duration) -> bool {
        let member = self.members[usize::from(shard)].as_ref();
        member.is_some_and(|it| it.is_absent(now, self.patience.max(time)))
    }

    /// Works out who is absent or to be searched for, and which calls are covered.
    pub fn review(&mut self, now: Instant) {
        let is_wanted = self.is_wanted();
        for (peer, member) in (0..).zip(&mut self.members) {
            // All are silent while a cluster starts, so one that has never answered must be needed.
            if let Some(member) = member
                && (member.answered > 0 || is_wanted)
                && member.is_silent_for(now, SEARCH_AFTER)
                && member.search == Search::NotYet
            {
                member.search = Search::Queued;
                self.searches.push_back(peer);
            }
        }
        let present = self.members.iter().flatten().filter(|it| !it.is_absent(now, self.patience));
        self.answered = present.map(|it| it.answered).min().unwrap_or(u64::MAX);
    }

    /// The wallets whose transfers should be tried again, because a later call is now covered.
    pub fn poll_covered(&mut self) -> impl Iterator<Item = WalletId> {
        let is_news = std::mem::replace(&mut self.announced, self.answered) < self.answered;
        is_news.then_some(&self.wallets).into_iter().flatten().copied()
    }

    /// The next shard to which a route should be looked for. Each is given once in a silence.
    pub fn poll_search(&mut self, now: Instant) -> Option<ShardId> {
        let peer = self.searches.pop_front()?;
        self.member(peer).search = Search::Begun(now);
        Some(peer)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// The calls to make now, to shards that `can_call`.
    pub fn poll(&mut self, now: Instant, can_call: impl Fn(ShardId) -> bool) -> Calls {
        if self.due.take_if(|due| *due <= now).is_none() || !self.is_wanted() {
            return Calls::default();
        }
        let settled = |&mut (number, by): &mut (u64, Instant)| number <= self.answered || by <= now;
        while let Some((number, _)) = self.at_hub.pop_front_if(settled) {
            self.direct_through = self.direct_through.max(number);
        }
        // Naming more wallets than there are shards would cost more than calling each shard.
        if self.wallets.len() > self.members.len() {
            self.direct_through = self.wanted;
        }
        let mut due = now + REVIEW_INTERVAL;
        let mut calls = Calls::default();
        if self.wanted > self.at_hub.back().map_or(0, |it| it.0).max(self.direct_through) {
            if now >= self.next_hub_call {
                calls.to_hub = Some(self.call_hub(now, &can_call));
            } else {
                due = due.min(self.next_hub_call);
            }
        }
        if now >= self.next_direct_call {
            calls.direct = self.owing(now).filter(|&peer| can_call(peer)).collect();
            self.next_direct_call = now + PAUSE_EACH * calls.direct.len() as u32;
        } else {
            due = due.min(self.next_direct_call);
        }
        self.due = Some(due);
        calls
    }

    /// Leaders that see the same shards alive choose the same hub. If they differ, it costs only
    /// frames. Shard 0 comes last, because it already begins the checkpoints.
    fn call_hub(
        &mut self,
        now: Instant,
        can_call: impl Fn(ShardId) -> bool,
    ) -> (ShardId, PollRequest) {
        let is_usable = |&shard: &ShardId| match &self.members[usize::from(shard)] {
            Some(member) => can_call(shard) && !member.is_silent_for(now, HUB_TIMEOUT),
            None => true,
        };
        let hub = (1..self.members.len() as ShardId).find(is_usable).unwrap_or(0);
        let is_remote = self.members[usize::from(hub)].is_some();
        let call = if is_remote { self.call(now, hub) } else { self.next_call() };
        self.at_hub.push_back((call.number, now + HUB_TIMEOUT));
        self.next_hub_call = now + PAUSE_EACH * self.wallets.len() as u32;
        let absent = (0..self.members.len() as ShardId).filter(|&it| self.is_absent(now, it));
        let wallets = self.wallets.iter().copied().collect();
        (hub, PollRequest { call, wallets, absent: absent.collect() })
    }

    /// The shards that must be called directly, for the first time or again.
    fn owing(&self, now: Instant) -> impl Iterator<Item = ShardId> {
        let needed = self.wanted.min(self.direct_through);
        let owes = move |it: &Member| {
            it.answered < needed && (it.called < needed || now >= it.called_at + REPLY_TIMEOUT)
        };
        let members = (0..).zip(&self.members);
        members.filter(move |(_, it)| it.as_ref().is_some_and(owes)).map(|(peer, _)| peer)
    }

    fn next_call(&mut self) -> RollCall {
        self.last_number += 1;
        RollCall { term: self.term, number: self.last_number }
    }

    /// A call for `peer`, which owes a direct answer from now on.
    pub fn call(&mut self, now: Instant, peer: ShardId) -> RollCall {
        self.miss(now, peer);
        let call = self.next_call();
        let member = self.member(peer);
        (member.called, member.called_at) = (call.number, now);
        call
    }

    /// There is no link to `peer`.
    pub fn miss(&mut self, now: Instant, peer: ShardId) {
        self.member(peer).silent_since.get_or_insert(now);
    }

    /// `peer` has a new leader, which has as long to answer as if its shard had never been away.
    pub fn expect_back(&mut self, now: Instant, peer: ShardId) {
        self.end_silence(now, peer, true);
    }

    /// Whether `peer` owes an answer to a call that is due to be repeated.
    pub fn is_owed(&mut self, now: Instant, peer: ShardId) -> bool {
        let member = self.member(peer);
        member.silent_since.is_some() && now >= member.called_at + REPLY_TIMEOUT
    }

    /// Takes an answer that came on the link from `peer`.
    pub fn take_answer(&mut self, now: Instant, peer: ShardId, call: RollCall) {
        let Some(number) = self.number_of(call) else { return };
        let member = self.member(peer);
        member.answered = member.answered.max(number);
        let owes_more = number < member.called;
        self.end_silence(now, peer, owes_more);
    }

    /// Takes what a hub has found out. As on a link, a leader's word is ignored once a later term of
    /// its shard is known. A silence goes on, since the link to that shard may still be dead.
    pub fn take_result(
        &mut self,
        now: Instant,
        PollResult { call, clear }: PollResult,
        known_term: impl Fn(ShardId) -> Term,
    ) {
        let Some(number) = self.number_of(call) else { return };
        for ((peer, member), term) in (0..).zip(&mut self.members).zip(clear) {
            if let Some(member) = member
                && term.is_some_and(|term| term >= known_term(peer))
            {
                member.answered = member.answered.max(number);
            }
        }
        self.at_hub.retain(|&(other, _)| other > number);
        (self.direct_through, self.due) = (self.direct_through.max(number), Some(now));
    }

    fn number_of(&self, call: RollCall) -> Option<u64> {
        (call.term == self.term && call.number <= self.last_number).then_some(call.number)
    }

    /// `peer` has been heard from, so it counts again if it was absent.
    fn end_silence(&mut self, now: Instant, peer: ShardId, owes_more: bool) {
        self.searches.retain(|&other| other != peer);
        let member = self.member(peer);
        (member.silent_since, member.search) = (owes_more.then_some(now), Search::NotYet);
        let answered = member.answered;
        (self.answered, self.due) = (self.answered.min(answered), Some(now));
    }
}

/// What a [`Roll`] wants sent.
#[derive(Default)]
pub(super) struct Calls {
    /// With the hub's shard, which may be the caller's own.
    pub to_hub: Option<(ShardId, PollRequest)>,
    pub direct: Vec<ShardId>,
}

#[cfg(test)]
mod tests;
