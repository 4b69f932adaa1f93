//! The roll call: evidence that no money is on its way, before a transfer is rejected for lack of it.
//!
//! After the transfer has arrived, its leader makes a numbered call. Every other shard's leader must
//! then give its word, in one of two ways. Each needs a majority behind that leader, since a successor
//! may have acknowledged more. A lease would not do, for it rests on clocks and a rejection is for good.
//!
//! - **Through a hub.** The call names the wallets that are short. A leader gathers the calls that it
//!   gets, and [polls](Polling) all leaders once for all of them. Nearly always a leader has no live
//!   offer and no unreported receipt for those wallets, and the poll shows that.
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

mod caller;
mod hub;
#[cfg(test)]
mod tests;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, ShardId, Term, WalletId};

pub(crate) use self::caller::Progress;
use self::{caller::Roll, hub::Hub};
use crate::{
    Context,
    peer::{
        Peer, Peers, Priority,
        message::{LeaderId, Poll, PollReply, PollRequest, PollResult, RollCall, RollItem},
    },
};

/// How many offers and receipts are searched for a polled wallet. A direct answer costs less than more.
const POLL_SEARCH_MAX: usize = 512;

/// How a hub polls, and who is one. The leader's host chooses that by the cluster's layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Polling {
    /// Each leader is its own hub, and polls by its host's echo. That takes one round trip.
    OwnEcho,
    /// There are too many hosts for each to ping all, so the leaders share a hub. That takes two.
    SharedEcho,
    /// Each replica is a host. The hub asks only the leaders, on its links, which takes three.
    Links,
}

/// A leader's three roles in roll calls: it makes them, answers them, and may be their hub.
pub(crate) struct RollCalls {
    roll: Roll,
    hub: Hub,
    /// The calls that it has got as a hub, until its host takes them for an echo.
    for_echo: Vec<(ShardId, PollRequest)>,
}

/// Another leader's question, which is [answered](Self::answer) after a read index.
pub(crate) enum Question {
    Call(ShardId, RollCall),
    /// From the hub that leads this shard in this term.
    Poll((ShardId, Term), Arc<Poll>),
}

impl RollCalls {
    pub fn new(now: Instant, term: Term, peers: &Peers) -> Self {
        Self { roll: Roll::new(now, term, peers), hub: Hub::new(now), for_echo: Vec::new() }
    }

    pub fn set_machines(&mut self, shards: u16, machines: usize) {
        self.hub.set_machines(shards.into(), machines);
    }

    pub fn set_read_index_time(&mut self, time: Duration) {
        self.hub.set_read_index_time(time);
    }

    pub fn set_polling(&mut self, polling: Polling) {
        self.roll.polling = polling;
    }

    pub fn drain_for_echo(&mut self) -> impl Iterator<Item = (ShardId, PollRequest)> {
        self.for_echo.drain(..)
    }

    fn take_request(&mut self, caller: ShardId, request: PollRequest) {
        match self.roll.polling {
            Polling::OwnEcho | Polling::SharedEcho => self.for_echo.push((caller, request)),
            Polling::Links => self.hub.request(caller, request),
        }
    }

    /// Gives `caller` the result of a poll that this leader has made as its hub.
    pub fn pass_on(
        &mut self,
        now: Instant,
        peers: &mut Peers,
        caller: ShardId,
        result: PollResult,
    ) {
        if caller == peers.own() {
            self.roll.take_result(now, peers, result);
        } else {
            send(now, peers, caller, RollItem::PollResult(result));
        }
    }

    /// Works out who is absent, and which calls are over.
    pub fn review(&mut self, now: Instant, peers: &mut Peers) -> Progress {
        self.roll.review(now, peers);
        self.roll.progress()
    }

    /// The wallets whose transfers should be tried again, because a later call is now over.
    pub fn poll_over(&mut self) -> impl Iterator<Item = WalletId> {
        self.roll.poll_over()
    }

    /// Asks for a call on behalf of the `short` wallets, and stops naming those that are `done`.
    pub fn update(&mut self, now: Instant, short: &[WalletId], done: &[WalletId]) {
        short.iter().for_each(|&wallet| _ = self.roll.want(now, wallet));
        done.iter().for_each(|&wallet| self.roll.forget(wallet));
    }

    /// `peer` has a new leader.
    pub fn expect_back(&mut self, now: Instant, peers: &mut Peers, peer: ShardId) {
        self.roll.expect_back(now, peers, peer);
    }

    /// Asks `peer` to show that we have all that it has acknowledged.
    pub fn call(&mut self, now: Instant, peers: &mut Peers, peer: ShardId) {
        let call = self.roll.call(now, peers, peer);
        send(now, peers, peer, RollItem::Call(call));
    }

    /// Calls `peer` again, if it has owed an answer for long.
    pub fn remind(&mut self, now: Instant, peers: &mut Peers, peer: ShardId) {
        let Peer { link, attendance, .. } = peers.get(peer);
        if link.is_open() && !link.is_halted_here() && attendance.needs_reminder(now) {
            self.call(now, peers, peer);
        }
    }

    /// A shard that owes an answer, and to which a route should be looked for.
    pub fn poll_search(&mut self, now: Instant, peers: &mut Peers) -> Option<ShardId> {
        self.roll.poll_search(now, peers)
    }

    /// Takes an item from the leader of this shard and term.
    pub fn receive(
        &mut self,
        now: Instant,
        peers: &mut Peers,
        (peer, term): (ShardId, Term),
        item: RollItem,
    ) -> Option<Question> {
        match item {
            RollItem::Call(call) => {
                hurry_offers(now, peers, peer, |_| true);
                return Some(Question::Call(peer, call));
            }
            RollItem::PollRequest(request) => {
                let call = RollItem::Call(request.call);
                self.take_request(peer, request);
                // The hub gives its own word directly.
                return self.receive(now, peers, (peer, term), call);
            }
            RollItem::Poll(poll) => {
                let shards = peers.shard_count();
                for &(caller, _) in poll.calls.iter().filter(|&&(caller, _)| caller < shards) {
                    hurry_offers(now, peers, caller, |payee| poll.names(payee));
                }
                return Some(Question::Poll((peer, term), poll));
            }
            RollItem::Present(call) => self.roll.take_answer(now, peers, peer, call),
            RollItem::Flushed(call, leader) => {
                self.roll.take_flush(now, peers, (peer, leader), call)
            }
            RollItem::PollReply(reply) => self.hub.take_reply(peers, (peer, term), reply),
            RollItem::PollResult(result) => self.roll.take_result(now, peers, result),
        }
        None
    }

    /// Makes the roll calls that are due, and does a hub's work for those who have asked for it.
    /// Says whether it has called any shard directly.
    pub fn poll(&mut self, now: Instant, peers: &mut Peers) -> bool {
        let calls = self.roll.poll(now, peers);
        let has_called = !calls.direct.is_empty();
        calls.direct.into_iter().for_each(|peer| self.call(now, peers, peer));
        match calls.to_hub {
            Some((hub, request)) if hub == peers.own() => self.take_request(hub, request),
            Some((hub, request)) => send(now, peers, hub, RollItem::PollRequest(request)),
            None => {}
        }
        if let Some(poll) = self.hub.begin(now, peers) {
            for peer in peers.ids().filter(|&peer| poll.concerns(peer)) {
                send(now, peers, peer, RollItem::Poll(poll.clone()));
            }
        }
        for (caller, result) in self.hub.finish(now, peers) {
            self.pass_on(now, peers, caller, result);
        }
        has_called
    }

    /// When one of our own calls may need attention.
    pub fn next_review(&self) -> Option<Instant> {
        self.roll.next_wake()
    }

    /// When the hub next has work, if other leaders are waiting for it.
    pub fn next_hub_work(&self) -> Option<Instant> {
        self.hub.next_wake()
    }
}

impl Question {
    pub fn answer(self, cx: &Context, peers: &mut Peers) {
        match self {
            Self::Call(caller, call) => send(cx.now, peers, caller, RollItem::Present(call)),
            // The hub's successor numbers its own polls afresh.
            Self::Poll((hub, term), _) if peers.get(hub).link.peer_term() != term => {}
            Self::Poll((hub, _), poll) => {
                let mut except = Vec::new();
                for (caller, call) in Vec::from_iter(calls_paid(cx.books, peers, &poll)) {
                    send(cx.now, peers, caller, RollItem::Present(call));
                    except.push(caller);
                }
                let reply = PollReply { number: poll.number, except };
                send(cx.now, peers, hub, RollItem::PollReply(reply));
            }
        }
    }
}

/// The calls in a poll to whose wallets we may have money on its way.
pub(crate) fn calls_paid(
    books: &Books,
    peers: &Peers,
    poll: &Poll,
) -> impl Iterator<Item = (ShardId, RollCall)> {
    let calls = poll.calls.iter().copied().filter(|&(caller, _)| caller < peers.shard_count());
    calls.filter(|&(caller, _)| may_be_paying(books, peers.get(caller), poll))
}

/// Sends these callers all that has gathered for them, with word that it is all.
pub(crate) fn flush(
    now: Instant,
    peers: &mut Peers,
    leader: LeaderId,
    calls: &[(ShardId, RollCall)],
) {
    for &(caller, call) in calls {
        send(now, peers, caller, RollItem::Flushed(call, leader));
    }
}

fn send(now: Instant, peers: &mut Peers, to: ShardId, item: RollItem) {
    peers.get_mut(to).link.send(now, Priority::Awaited, item);
}

/// Sends the offers that are gathering for `shard`, if a wallet there may be waiting for one.
fn hurry_offers(
    now: Instant,
    peers: &mut Peers,
    shard: ShardId,
    is_short: impl Fn(WalletId) -> bool,
) {
    let offers = peers.get(shard).offers.live().take(POLL_SEARCH_MAX);
    if offers.filter_map(|offer| offer.posting().to.wallet()).any(is_short) {
        peers.get_mut(shard).link.owe_frame(now, Priority::Awaited);
    }
}

/// Whether money that we have acknowledged, and `peer` has not credited, may be for a polled wallet.
fn may_be_paying(books: &Books, peer: &Peer, poll: &Poll) -> bool {
    let offered = peer.offers.live().map(|offer| offer.posting().to.wallet());
    let escrowed = books.channel(peer.shard).after(peer.channel.reported());
    let escrowed = escrowed.filter(|_| !planted::bug("poll-overlooks-receipts"));
    let mut payees = offered.chain(escrowed.map(|each| each.receipt.beneficiary()));
    // Without a working link the search must be complete, since no direct answer would arrive.
    let search_max = if peer.link.can_answer() { POLL_SEARCH_MAX } else { usize::MAX };
    payees.by_ref().take(search_max).flatten().any(|payee| poll.names(payee))
        || payees.next().is_some()
}
