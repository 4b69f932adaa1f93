//! The roll call: evidence that no money is on its way, before a transfer is rejected for lack of it.
//!
//! After the transfer has arrived, its leader makes a numbered call. Every other shard's leader must
//! then give its word, in one of two ways. Either waits for a read index, since a successor may have
//! acknowledged more. A lease would not do, for it rests on clocks and a rejection is for good.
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
//! A rejection needs the word of every shard, because a silent one may have acknowledged the money.
//! A shard that has long owed a direct answer is *absent*. Nobody waits for it beyond one poll, so
//! while it is down an overdraft is refused as quickly as it would have been rejected.
//!
//! The silence may also be that of a dead path or a halted channel to a healthy shard. So for as
//! long as calls go unanswered, the other leaders are tried as hubs in turn, and a route around the
//! path is looked for. Each silent shard is then asked through the hub that last brought its word.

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
/// How often a search is repeated while transfers wait, since its shard may have had no leader to
/// answer it, and how often once that shard is absent.
const SEARCH_GAP: Duration = Duration::from_millis(70);
const SEARCH_GAP_ABSENT: Duration = Duration::from_secs(1);
/// How often another hub is tried for the word of a silent shard. Such a poll serves one caller only.
const OTHER_HUB_GAP: Duration = Duration::from_millis(200);
/// The most wallets that a call names, when a hub is the only way to a silent shard.
const WALLETS_MAX: usize = 1_024;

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
    /// The latest call that a transfer waits for, and the latest that is [over](Self::is_over).
    wanted: u64,
    over: u64,
    /// What `over` was when the waiting transfers were last woken.
    announced: u64,
    /// The calls that a hub has yet to answer, oldest first.
    at_hub: VecDeque<HubCall>,
    /// The hub to be called at once, for a silent shard's word on the call with this number.
    detour: Option<(ShardId, u64)>,
    /// The last hub that was tried in turn, and when the next may be.
    other_hub: ShardId,
    next_other_hub: Instant,
    /// Through this call a hub can be of no more help, so whoever has not answered is called directly.
    direct_through: u64,
    /// Through this call no hub is still trying either, so an absent shard's word will not come.
    given_up: u64,
    /// When the pauses end, after the last call to a hub and the last direct calls.
    next_hub_call: Instant,
    next_direct_call: Instant,
    /// When there may be something to do.
    due: Option<Instant>,
    /// The shards to which a route should be looked for, for the first time and again.
    searches: VecDeque<ShardId>,
    repeats: VecDeque<ShardId>,
}

struct HubCall {
    number: u64,
    /// The number of the call for whose sake it was made. That is its own, unless it is a detour.
    serves: u64,
    hub: ShardId,
    deadline: Instant,
}

struct Member {
    /// The latest call that was sent to it, and when.
    called: u64,
    called_at: Instant,
    /// The latest call that it has answered, in either way.
    answered: u64,
    /// Since when it has owed a direct answer, or had no link.
    silent_since: Option<Instant>,
    /// The last hub that brought its word in this silence, unless it has failed to since.
    proven_hub: Option<ShardId>,
    search: Search,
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

impl Member {
    fn is_silent_for(&self, now: Instant, time: Duration) -> bool {
        self.silent_since.is_some_and(|since| now >= since + time)
    }

    /// Whether it is of no use as a hub, and its word is likely to need one.
    fn is_silent(&self, now: Instant) -> bool {
        self.is_silent_for(now, HUB_TIMEOUT)
    }

    fn is_absent(&self, now: Instant, patience: Duration) -> bool {
        let is_searched_for = match self.search {
            Search::NotYet => false,
            Search::Queued => true,
            Search::Begun { first, .. } => now < first + SEARCH_TIME_MIN,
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
            proven_hub: None,
            search: Search::NotYet,
        };
        Self {
            term,
            patience,
            members: (0..shards).map(|shard| (shard != own).then(member)).collect(),
            wallets: BTreeSet::new(),
            last_number: 0,
            wanted: 0,
            over: if shards > 1 { 0 } else { u64::MAX },
            announced: 0,
            at_hub: VecDeque::new(),
            detour: None,
            other_hub: own,
            next_other_hub: now,
            direct_through: 0,
            given_up: 0,
            next_hub_call: now,
            next_direct_call: now,
            due: None,
            searches: VecDeque::new(),
            repeats: VecDeque::new(),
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

    /// Whether every shard has answered the call with this number, or else is absent and a hub has
    /// not brought its word either.
    pub fn is_over(&self, number: u64) -> bool {
        number <= self.over
    }

    /// A shard that has not answered the call with this number: the one that has been silent longest.
    pub fn missing(&self, number: u64) -> Option<ShardId> {
        let missing = self.peers().filter(|(_, it)| it.answered < number);
        missing.min_by_key(|(_, it)| (it.silent_since.is_none(), it.silent_since)).map(|it| it.0)
    }

    fn peers(&self) -> impl Iterator<Item = (ShardId, &Member)> {
        (0..).zip(&self.members).filter_map(|(peer, member)| Some((peer, member.as_ref()?)))
    }

    fn is_wanted(&self) -> bool {
        self.over < self.wanted && !self.wallets.is_empty()
    }

    /// Whether a shard has been silent for so long that nobody waits for its direct answer.
    pub fn is_absent(&self, now: Instant, shard: ShardId) -> bool {
        let member = self.members[usize::from(shard)].as_ref();
        member.is_some_and(|it| it.is_absent(now, self.patience))
    }

    /// Whether a silent shard has not answered the call with this number.
    fn lacks_silent(&self, now: Instant, number: u64) -> bool {
        self.peers().any(|(_, it)| it.is_silent(now) && it.answered < number)
    }

    /// Works out who is absent or to be searched for, and which calls are over.
    pub fn review(&mut self, now: Instant) {
        let is_wanted = self.is_wanted();
        if self.at_hub.is_empty() && self.detour.is_none() {
            self.given_up = self.direct_through;
        }
        self.over = u64::MAX;
        for (peer, member) in (0..).zip(&mut self.members) {
            let Some(member) = member else { continue };
            // All are silent while a cluster starts, so one that has never answered must be needed.
            if (member.answered > 0 || is_wanted)
                && member.is_silent_for(now, SEARCH_AFTER)
                && member.search == Search::NotYet
            {
                member.search = Search::Queued;
                self.searches.push_back(peer);
            }
            let is_absent = member.is_absent(now, self.patience);
            if let Search::Begun { last, .. } = member.search
                && is_wanted
                && now >= last + if is_absent { SEARCH_GAP_ABSENT } else { SEARCH_GAP }
                && !self.repeats.contains(&peer)
            {
                self.repeats.push_back(peer);
            }
            let given_up = if is_absent { self.given_up } else { 0 };
            self.over = self.over.min(member.answered.max(given_up));
        }
    }

    /// The wallets whose transfers should be tried again, because a later call is now over.
    pub fn poll_over(&mut self) -> impl Iterator<Item = WalletId> {
        let is_news = std::mem::replace(&mut self.announced, self.over) < self.over;
        is_news.then_some(&self.wallets).into_iter().flatten().copied()
    }

    /// The next shard to which a route should be looked for. First searches go before repeats.
    pub fn poll_search(&mut self, now: Instant) -> Option<ShardId> {
        let peer = self.searches.pop_front().or_else(|| self.repeats.pop_front())?;
        let search = &mut self.member(peer).search;
        let first = match *search {
            Search::Begun { first, .. } => first,
            Search::NotYet | Search::Queued => now,
        };
        *search = Search::Begun { first, last: now };
        Some(peer)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// The calls to make now, to shards that `can_call`.
    pub fn poll(&mut self, now: Instant, can_call: impl Fn(ShardId) -> bool) -> Calls {
        let detour = self.detour.take();
        if self.due.take_if(|due| *due <= now).is_none() || !self.is_wanted() {
            return Calls::default();
        }
        let over = self.over;
        let settled = |it: &mut HubCall| it.number <= over || it.deadline <= now;
        while let Some(HubCall { serves, .. }) = self.at_hub.pop_front_if(settled) {
            self.end_hub_call(serves);
        }
        // Naming more wallets than there are shards costs more than calling each shard. It is done
        // only for the word of a silent shard, and nobody waits out the long pause after it.
        let (shards, any_silent) = (self.members.len(), self.lacks_silent(now, u64::MAX));
        let can_use_hub = self.wallets.len() <= if any_silent { WALLETS_MAX } else { shards }
            && self.next_hub_call <= now + PAUSE_EACH * shards as u32;
        let mut due = now + REVIEW_INTERVAL;
        let mut calls = Calls::default();
        if let Some((hub, serves)) = detour {
            if self.wallets.len() <= WALLETS_MAX && self.is_usable_hub(now, hub, &can_call) {
                calls.to_hub = Some(self.call_hub(now, hub, Some(serves)));
            } else {
                self.end_hub_call(serves);
            }
        }
        if self.wanted > self.at_hub.iter().map(|it| it.serves).fold(self.direct_through, u64::max)
        {
            if !can_use_hub {
                self.direct_through = self.wanted;
            } else if now >= self.next_hub_call {
                let hub = self.poll_other_hub(now, &can_call);
                let hub = hub.unwrap_or_else(|| self.usual_hub(now, &can_call));
                calls.to_hub = Some(self.call_hub(now, hub, None));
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
        let is_idle = self.at_hub.is_empty() && calls.direct.is_empty();
        if is_idle && can_use_hub && now >= self.next_hub_call {
            let hub = self.poll_other_hub(now, &can_call);
            calls.to_hub = hub.map(|hub| self.call_hub(now, hub, None));
        }
        self.due = Some(due);
        calls
    }

    /// Leaders that see the same shards alive choose the same hub. If they differ, it costs only
    /// frames. Shard 0 comes last, because it already begins the checkpoints.
    fn usual_hub(&self, now: Instant, can_call: impl Fn(ShardId) -> bool) -> ShardId {
        let proven = self.peers().filter_map(|(_, it)| it.proven_hub);
        let mut hubs = proven.chain(1..self.members.len() as ShardId);
        hubs.find(|&hub| self.is_usable_hub(now, hub, &can_call)).unwrap_or(0)
    }

    fn is_usable_hub(
        &self,
        now: Instant,
        hub: ShardId,
        can_call: impl Fn(ShardId) -> bool,
    ) -> bool {
        self.members[usize::from(hub)].as_ref().is_none_or(|it| can_call(hub) && !it.is_silent(now))
    }

    /// The next hub in turn, if the last call lacked the word of a silent shard and one is due.
    fn poll_other_hub(
        &mut self,
        now: Instant,
        can_call: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        if now < self.next_other_hub || !self.lacks_silent(now, self.direct_through.max(1)) {
            return None;
        }
        let usable = self.peers().filter(|&(peer, it)| can_call(peer) && !it.is_silent(now));
        let hub = usable.map(|it| it.0).min_by_key(|&peer| (peer <= self.other_hub, peer))?;
        (self.other_hub, self.next_other_hub) = (hub, now + OTHER_HUB_GAP);
        Some(hub)
    }

    fn call_hub(
        &mut self,
        now: Instant,
        hub: ShardId,
        serves: Option<u64>,
    ) -> (ShardId, PollRequest) {
        let is_remote = self.members[usize::from(hub)].is_some();
        let call = if is_remote { self.call(now, hub) } else { self.next_call() };
        let (number, serves) = (call.number, serves.unwrap_or(call.number));
        self.at_hub.push_back(HubCall { number, serves, hub, deadline: now + HUB_TIMEOUT });
        self.next_hub_call = now + PAUSE_EACH * self.wallets.len() as u32;
        (hub, PollRequest { call, wallets: self.wallets.iter().copied().collect() })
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
        for ((peer, member), term) in (0..).zip(&mut self.members).zip(&clear) {
            if let Some(member) = member
                && term.is_some_and(|term| term >= known_term(peer))
            {
                member.answered = member.answered.max(number);
            }
        }
        // A detour asks only one hub, so it ends no later call than the one that it serves.
        if let Some(&HubCall { serves, hub, .. }) =
            self.at_hub.iter().find(|it| it.number == number)
        {
            self.review_hub(now, hub, serves, &clear);
            self.at_hub.retain(|it| it.number > number || it.serves > serves);
            if self.detour.is_none() {
                self.end_hub_call(serves);
            }
        }
        self.due = Some(now);
    }

    /// Notes which silent shards have given their word on a call to `hub`. No one hub may reach them
    /// all, so a shard that has not is then asked through the hub that last reached it.
    fn review_hub(&mut self, now: Instant, hub: ShardId, serves: u64, clear: &[Option<Term>]) {
        for (member, word) in self.members.iter_mut().zip(clear) {
            let Some(member) = member.as_mut().filter(|it| it.is_silent(now)) else { continue };
            if word.is_some() {
                member.proven_hub = Some(hub);
            } else if member.proven_hub.take_if(|proven| *proven == hub).is_none()
                && member.answered < serves
            {
                self.detour = member.proven_hub.map(|hub| (hub, serves)).or(self.detour);
            }
        }
    }

    fn end_hub_call(&mut self, number: u64) {
        self.direct_through = self.direct_through.max(number);
        self.given_up = self.given_up.max(number);
    }

    fn number_of(&self, call: RollCall) -> Option<u64> {
        (call.term == self.term && call.number <= self.last_number).then_some(call.number)
    }

    /// `peer` has been heard from, so it counts again if it was absent.
    fn end_silence(&mut self, now: Instant, peer: ShardId, owes_more: bool) {
        self.searches.retain(|&other| other != peer);
        self.repeats.retain(|&other| other != peer);
        let member = self.member(peer);
        (member.silent_since, member.search) = (owes_more.then_some(now), Search::NotYet);
        member.proven_hub = None;
        let answered = member.answered;
        (self.over, self.due) = (self.over.min(answered), Some(now));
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
