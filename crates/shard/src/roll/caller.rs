//! One leader's own roll calls: whom to ask and when, and which calls are over.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use tollgate_ledger::{ShardId, Term, WalletId};

use super::Polling;
use crate::peer::{
    Peers,
    attendance::HUB_TIMEOUT,
    message::{LeaderId, PollRequest, PollResult, RollCall},
};

/// The pause after a call, for each wallet that it named or each shard that it went to directly.
/// It bounds what a flood of overdrafts can cost.
const PAUSE_EACH: Duration = Duration::from_millis(1);
/// How often the timeouts are looked at, while a transfer is waiting.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
/// How often another hub is tried for the word of a silent shard. Such a poll serves one caller only.
const OTHER_HUB_GAP: Duration = Duration::from_millis(200);
/// The most wallets that a call names, when a hub is the only way to a silent shard.
const WALLETS_MAX: usize = 1_024;
/// So many wallets cause no pause, in a leader's own echo and in one that a hub makes for all leaders.
/// A pause keeps more wallets waiting, which lengthens the next, so a burst of declines must not cause one.
const OWN_ECHO_FREE_WALLETS: usize = 256;
const SHARED_ECHO_FREE_WALLETS: usize = 16;

/// One leader's calls. They are numbered from 1, and an answer to one covers all before it.
pub(super) struct Roll {
    term: Term,
    /// The wallets that every call names. A wallet stays for as long as it has a transfer waiting.
    wallets: BTreeSet<WalletId>,
    last_number: u64,
    /// The latest call that a transfer waits for, and the latest that is [over](Progress::is_over).
    wanted: u64,
    over: u64,
    /// What `over` was when the waiting transfers were last woken.
    announced: u64,
    pub polling: Polling,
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

/// How far the roll calls have got.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// The number of the call that will cover a transfer which asks for one now.
    pub next_call: u64,
    over: u64,
}

impl Progress {
    /// Whether every shard has answered the call with this number, or else is absent and a hub has
    /// not brought its word either.
    pub fn is_over(self, call: u64) -> bool {
        call <= self.over
    }
}

impl Roll {
    pub fn new(now: Instant, term: Term, peers: &Peers) -> Self {
        Self {
            term,
            wallets: BTreeSet::new(),
            last_number: 0,
            wanted: 0,
            over: if peers.shard_count() > 1 { 0 } else { u64::MAX },
            announced: 0,
            polling: Polling::Links,
            at_hub: VecDeque::new(),
            detour: None,
            other_hub: peers.own(),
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

    pub fn progress(&self) -> Progress {
        Progress { next_call: self.last_number + 1, over: self.over }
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

    fn is_wanted(&self) -> bool {
        self.over < self.wanted && !self.wallets.is_empty()
    }

    /// Works out who is absent or to be searched for, and which calls are over.
    pub fn review(&mut self, now: Instant, peers: &mut Peers) {
        let (is_wanted, absent_after) = (self.is_wanted(), peers.absent_after());
        if self.at_hub.is_empty() && self.detour.is_none() {
            self.given_up = self.direct_through;
        }
        self.over = u64::MAX;
        for (peer, attendance) in peers.attendances_mut() {
            // All are silent while a cluster starts, so one that has never answered must be needed.
            if (attendance.answered() > 0 || is_wanted) && attendance.queue_search(now) {
                self.searches.push_back(peer);
            }
            let is_absent = attendance.is_absent(now, absent_after);
            if is_wanted
                && attendance.needs_another_search(now, is_absent)
                && !self.repeats.contains(&peer)
            {
                self.repeats.push_back(peer);
            }
            let given_up = if is_absent { self.given_up } else { 0 };
            self.over = self.over.min(attendance.answered().max(given_up));
        }
    }

    /// The wallets whose transfers should be tried again, because a later call is now over.
    pub fn poll_over(&mut self) -> impl Iterator<Item = WalletId> {
        let is_news = std::mem::replace(&mut self.announced, self.over) < self.over;
        is_news.then_some(&self.wallets).into_iter().flatten().copied()
    }

    /// The next shard to which a route should be looked for. First searches go before repeats.
    pub fn poll_search(&mut self, now: Instant, peers: &mut Peers) -> Option<ShardId> {
        let peer = self.searches.pop_front().or_else(|| self.repeats.pop_front())?;
        peers.get_mut(peer).attendance.begin_search(now);
        Some(peer)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// The calls to make now.
    pub fn poll(&mut self, now: Instant, peers: &mut Peers) -> Calls {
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
        let (shards, any_silent) =
            (usize::from(peers.shard_count()), lacks_silent(now, peers, u64::MAX));
        let can_use_hub = self.wallets.len()
            <= if any_silent { WALLETS_MAX } else { shards + self.free_wallets() }
            && self.next_hub_call <= now + PAUSE_EACH * shards as u32;
        let mut due = now + REVIEW_INTERVAL;
        let mut calls = Calls::default();
        if let Some((hub, serves)) = detour {
            if self.wallets.len() <= WALLETS_MAX && is_usable_hub(now, peers, hub) {
                calls.to_hub = Some(self.call_hub(now, peers, hub, Some(serves)));
            } else {
                self.end_hub_call(serves);
            }
        }
        if self.wanted > self.at_hub.iter().map(|it| it.serves).fold(self.direct_through, u64::max)
        {
            if !can_use_hub {
                self.direct_through = self.wanted;
            } else if now >= self.next_hub_call {
                let hub = self.poll_other_hub(now, peers);
                let hub = hub.unwrap_or_else(|| usual_hub(now, peers, self.polling));
                calls.to_hub = Some(self.call_hub(now, peers, hub, None));
            } else {
                due = due.min(self.next_hub_call);
            }
        }
        if now >= self.next_direct_call {
            let needed = self.wanted.min(self.direct_through);
            let owing = peers.iter().filter(|peer| peer.attendance.needs_call(now, needed));
            calls.direct =
                owing.filter(|peer| peer.link.is_open()).map(|peer| peer.shard).collect();
            self.next_direct_call = now + PAUSE_EACH * calls.direct.len() as u32;
        } else {
            due = due.min(self.next_direct_call);
        }
        let is_idle = self.at_hub.is_empty() && calls.direct.is_empty();
        if is_idle && can_use_hub && now >= self.next_hub_call {
            let hub = self.poll_other_hub(now, peers);
            calls.to_hub = hub.map(|hub| self.call_hub(now, peers, hub, None));
        }
        self.due = Some(due);
        calls
    }

    /// The next hub in turn, if the last call lacked the word of a silent shard and one is due.
    fn poll_other_hub(&mut self, now: Instant, peers: &Peers) -> Option<ShardId> {
        if now < self.next_other_hub || !lacks_silent(now, peers, self.direct_through.max(1)) {
            return None;
        }
        let usable = peers.ids().filter(|&peer| is_usable_hub(now, peers, peer));
        self.other_hub = usable.min_by_key(|&peer| (peer <= self.other_hub, peer))?;
        self.next_other_hub = now + OTHER_HUB_GAP;
        Some(self.other_hub)
    }

    fn call_hub(
        &mut self,
        now: Instant,
        peers: &mut Peers,
        hub: ShardId,
        serves: Option<u64>,
    ) -> (ShardId, PollRequest) {
        let call = self.call(now, peers, hub);
        let (number, serves) = (call.number, serves.unwrap_or(call.number));
        self.at_hub.push_back(HubCall { number, serves, hub, deadline: now + HUB_TIMEOUT });
        self.next_hub_call =
            now + PAUSE_EACH * self.wallets.len().saturating_sub(self.free_wallets()) as u32;
        (hub, PollRequest { call, wallets: self.wallets.iter().copied().collect() })
    }

    fn free_wallets(&self) -> usize {
        match self.polling {
            Polling::OwnEcho => OWN_ECHO_FREE_WALLETS,
            Polling::SharedEcho => SHARED_ECHO_FREE_WALLETS,
            Polling::Links => 0,
        }
    }

    /// A call for `peer`, which owes a direct answer from now on.
    pub fn call(&mut self, now: Instant, peers: &mut Peers, peer: ShardId) -> RollCall {
        self.last_number += 1;
        peers.get_mut(peer).attendance.note_call(now, self.last_number);
        RollCall { term: self.term, number: self.last_number }
    }

    /// `peer` has a new leader.
    pub fn expect_back(&mut self, now: Instant, peers: &mut Peers, peer: ShardId) {
        peers.get_mut(peer).attendance.expect_back(now);
        self.count_again(now, peers, peer);
    }

    /// Takes an answer that came on the link from `peer`.
    pub fn take_answer(&mut self, now: Instant, peers: &mut Peers, peer: ShardId, call: RollCall) {
        if let Some(number) = self.number_of(call) {
            peers.get_mut(peer).attendance.take_answer(now, number);
            self.count_again(now, peers, peer);
        }
    }

    /// Takes what a hub has found out. As on a link, a leader's word is ignored once a later term of
    /// its shard is known.
    pub fn take_result(&mut self, now: Instant, peers: &mut Peers, result: PollResult) {
        let Some(number) = self.number_of(result.call) else { return };
        let word_of = |peer: ShardId| result.clear.get(usize::from(peer)).copied();
        for shard in peers.ids() {
            let mut peer = peers.get_mut(shard);
            if word_of(shard).flatten().is_some_and(|term| term >= peer.link.peer_term()) {
                peer.attendance.take_word(number);
            }
        }
        for &(shard, leader) in &result.paying {
            if shard < peers.shard_count() && leader.term >= peers.get(shard).link.peer_term() {
                peers.get_mut(shard).attendance.take_proof(leader, number);
            }
        }
        if let Some(&HubCall { serves, hub, .. }) =
            self.at_hub.iter().find(|it| it.number == number)
        {
            // No one hub may reach all the silent shards, so one whose word has not come is now
            // asked through the hub that last reached it.
            for (peer, attendance) in peers.attendances_mut().filter(|(_, it)| it.is_silent(now)) {
                let other = word_of(peer)
                    .and_then(|word| attendance.review_hub(hub, serves, word.is_some()));
                self.detour = other.map(|hub| (hub, serves)).or(self.detour);
            }
            // A detour asks only one hub, so it ends no later call than the one that it serves.
            self.at_hub.retain(|it| it.number > number || it.serves > serves);
            if self.detour.is_none() {
                self.end_hub_call(serves);
            }
        }
        self.due = Some(now);
    }

    /// All that this leader of `peer` had acknowledged when it heard the call has come.
    pub fn take_flush(
        &mut self,
        now: Instant,
        peers: &mut Peers,
        (peer, leader): (ShardId, LeaderId),
        call: RollCall,
    ) {
        if let Some(number) = self.number_of(call) {
            peers.get_mut(peer).attendance.take_flush(leader, number);
            self.due = Some(now);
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
    fn count_again(&mut self, now: Instant, peers: &Peers, peer: ShardId) {
        self.searches.retain(|&other| other != peer);
        self.repeats.retain(|&other| other != peer);
        self.over = self.over.min(peers.get(peer).attendance.answered());
        self.due = Some(now);
    }
}

/// Whether a silent shard has not answered the call with this number.
fn lacks_silent(now: Instant, peers: &Peers, number: u64) -> bool {
    peers.iter().any(|it| it.attendance.is_silent(now) && it.attendance.answered() < number)
}

/// Leaders that see the same shards alive choose the same hub. If they differ, it costs only
/// frames. Shard 0 comes last, because it already begins the checkpoints.
fn usual_hub(now: Instant, peers: &Peers, polling: Polling) -> ShardId {
    let own = (polling == Polling::OwnEcho).then(|| peers.own());
    let proven = peers.iter().filter_map(|peer| peer.attendance.proven_hub());
    proven
        .chain(own)
        .chain(1..peers.shard_count())
        .find(|&hub| is_usable_hub(now, peers, hub))
        .unwrap_or(0)
}

fn is_usable_hub(now: Instant, peers: &Peers, hub: ShardId) -> bool {
    let peer = peers.get(hub);
    hub == peers.own() || (peer.link.is_open() && !peer.attendance.is_silent(now))
}

/// What a [`Roll`] wants sent.
#[derive(Default)]
pub(super) struct Calls {
    /// With the hub's shard, which may be the caller's own.
    pub to_hub: Option<(ShardId, PollRequest)>,
    pub direct: Vec<ShardId>,
}
