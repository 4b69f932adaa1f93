//! What travels between leaders: receipts, offers and reports, and also questions about money
//! that may be on its way, and strain.
//!
//! A link opens with every unreported receipt, then the list of live offers, then a report. That
//! order is the whole recovery protocol: the receipts promote the lots whose debits committed, the
//! list withdraws all the others, and the report follows any refund that it covers.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    Amount, Attempt, Books, Channel, Head, Op, Receipt, Report, ShardId, Status, Stretch, Term,
    Transfer, WalletId,
};
use tollgate_speculation::{Offer, PeerUpdate};
use tollgate_wire::{Cluster, Node, Seat};

use super::{
    Leader, LinkMessage,
    link::Frame,
    links::Priority,
    queries::{FundingQuery, Unconfirmed},
    reads::Read,
    roll::{Poll, PollReply, PollRequest, PollResult, RollCall},
};
use crate::{Context, Record};

/// How long a link may owe us an answer before it is probed, and a probe before it is given up.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a new leader looks for another shard before it acknowledges debits towards it anyway.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a link that owes us nothing may be silent before it is probed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time between two requests for a larger allowance.
const ASK_PAUSE: Duration = Duration::from_millis(20);
/// The most reports that wait for their refunds to commit. A later one covers the earlier.
const REPORTS_MAX: usize = 64;
/// How many offers and receipts are searched for a polled wallet. A direct answer costs less than more.
const POLL_SEARCH_MAX: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// With whether a client is waiting for its credit.
    Receipt(Receipt, bool),
    Offer(Offer),
    /// An offer that is still live, but too old to be shown as pending value again.
    StaleOffer(Offer),
    Withdrawal(Attempt),
    /// The attempts of all live offers. Any other lot from this shard is dead.
    Offers(Vec<Attempt>),
    Report(Report),
    /// What the link with this number may have outstanding.
    Allowance(u64, Amount),
    /// The allowance that the sender would like.
    Ask(Amount),
    /// Please answer.
    Probe,
    /// The roll call, and its answer: all that I had acknowledged when I heard it has gone before.
    RollCall(RollCall),
    Present(RollCall),
    /// A roll call by way of a hub. The hub polls every leader, and gives the result.
    PollRequest(PollRequest),
    Poll(Arc<Poll>),
    PollReply(PollReply),
    PollResult(PollResult),
    /// A query about one transfer, and its reply. If the transfer may still arrive, the reply has
    /// the part of its amount that no offer has announced.
    FundingQuery(FundingQuery),
    FundingReply(FundingQuery, Option<Amount>),
    /// The sender's strain. It only ever rides along.
    Strain(Option<Duration>),
    /// The key with which the sender's shard seals its moves. Every link opens with it.
    SealKey([u8; 32]),
    /// The generations of the receiver's seats in the sender's cluster file, unless all are 0.
    Generations(Vec<u32>),
    /// The last of the sender's receipts that the receiver's shard has reported. Every link opens
    /// with it, since those are never sent again, and nothing else would show their loss.
    Reported(u64),
    /// The latest leaders of the sender's shard, newest first. Every link opens with it.
    Lineage(Vec<Stretch>),
    /// Commits of other shards on which the receipts in this frame may rest, unless the link has
    /// carried them before. It comes first in its frame.
    Sources(Vec<(ShardId, Record)>),
    /// A record of the sender's shard from before this term is due to be renewed. Every link opens
    /// with it, once that shard has had enough leaders.
    RenewBefore(Term),
}

impl Item {
    pub fn may_withdraw(&self) -> bool {
        matches!(self, Self::Withdrawal(_) | Self::Offers(_))
    }
}

/// What this leader knows of its dealings with one other shard.
pub(super) struct Peer {
    /// The last receipt written by an earlier leader, and the last put on the present link.
    inherited: u64,
    queued: u64,
    /// Set until the peer first answers in this term, or this time has come. It may have counted this
    /// shard as absent, and would refuse a spend of money that it has not heard of. So until then no
    /// client is told `debited` of a payment to it.
    first_contact_by: Option<Instant>,
    /// The last of the peer's receipts that a client is waiting for.
    awaited: u64,
    report_owed: bool,
    strain_owed: bool,
    /// The strain that it last told of, and the seat that told it.
    strain: Option<(Duration, Seat)>,
    /// The peer's reports that cover a refund which has not committed here.
    reports: VecDeque<Report>,
    unconfirmed: Unconfirmed,
    /// The number of our latest link that the peer has answered.
    answered: u64,
    /// When the peer was last heard to make progress, and when it was probed since.
    heard_at: Instant,
    probed_at: Option<Instant>,
    /// Whether a withdrawal has been sent since the last probe. Nothing else would show its loss.
    withdrew: bool,
    asked_at: Instant,
    /// The term of its latest hello.
    knocked_in: Term,
    /// The generations of its seats that we have heard of, and those of ours that it has. None stands for zeros.
    generations: Option<Vec<u32>>,
    has_heard_of: Option<Vec<u32>>,
    /// The lineage that its leader has told of, until that is logged with a commit of that leader.
    lineage: Option<Vec<Stretch>>,
    /// See [`Item::RenewBefore`]. It lasts to the end of its frame.
    renew_before: Option<Term>,
    /// What we have proposed to record of it on a third shard's word.
    relayed: Record,
    /// And on its own word.
    heard: Record,
    /// The leader's count of records when the books last recorded a commit of it, and when our
    /// link to it last carried what they record of the others.
    recorded_at: u64,
    told_at: u64,
    halted: bool,
    /// The last term whose leader has said that it has halted the channel. Its successor judges afresh.
    /// So does any other leader that answers, since one on the true disk may have an earlier term.
    halted_in: Option<Term>,
}

impl Peer {
    pub fn new(now: Instant, channel: &Channel) -> Self {
        Self {
            inherited: if planted::bug("inherited-means-debited") {
                0
            } else {
                channel.sent.sequence
            },
            queued: channel.sent.sequence,
            first_contact_by: Some(now + FIRST_CONTACT_TIMEOUT),
            awaited: 0,
            report_owed: false,
            strain_owed: false,
            strain: None,
            reports: VecDeque::new(),
            unconfirmed: Unconfirmed::default(),
            answered: 0,
            heard_at: now,
            probed_at: None,
            withdrew: false,
            asked_at: now,
            knocked_in: 0,
            generations: None,
            has_heard_of: None,
            lineage: None,
            renew_before: None,
            relayed: Record::default(),
            heard: Record::default(),
            recorded_at: 1,
            told_at: 0,
            halted: false,
            halted_in: None,
        }
    }

    pub fn awaits_first_contact(&self) -> bool {
        self.first_contact_by.is_some()
    }
}

impl Leader {
    fn peer(&mut self, peer: ShardId) -> &mut Peer {
        &mut self.peers[usize::from(peer)]
    }

    /// Whether our link to `peer` is open, and has been answered.
    pub(super) fn is_live(&self, peer: ShardId) -> bool {
        let link = self.links.link(peer);
        link.is_open() && self.peers[usize::from(peer)].answered == link.number
    }

    /// Whether `peer` can be heard. A channel that has halted keeps its link, but takes nothing by it.
    pub(super) fn can_answer(&self, peer: ShardId) -> bool {
        self.is_live(peer) && !self.peers[usize::from(peer)].halted
    }

    /// Whether either end has halted the channel with `peer`.
    pub fn is_halted(&self, peer: ShardId) -> bool {
        let state = &self.peers[usize::from(peer)];
        state.halted || state.halted_in >= Some(self.links.link(peer).peer_term())
    }

    /// The other leaders to which there is a live link.
    pub fn neighbours(&self) -> Vec<Node> {
        self.links.peers().filter_map(|shard| self.neighbour(shard)).collect()
    }

    /// The leader of another shard, if there is a live link to it.
    pub fn neighbour(&self, shard: ShardId) -> Option<Node> {
        self.is_live(shard).then(|| Node { shard, seat: self.links.link(shard).seat })
    }

    /// Lets a new measurement of our strain ride on the next frame to each peer. A busy leader makes
    /// a frame for it if the last one found no ride.
    pub(super) fn share_strain(&mut self, now: Instant) {
        let is_busy = self.strain().is_some();
        for peer in self.links.peers() {
            if std::mem::replace(&mut self.peer(peer).strain_owed, true) && is_busy {
                self.links.send(now, peer, Priority::Bookkeeping, []);
            }
        }
    }

    /// Tells each other shard whose seats have moved that we have heard of it.
    pub fn acknowledge_moves(&mut self, now: Instant, cluster: &Cluster) {
        for peer in self.links.peers() {
            let generations = Some(cluster.shards[usize::from(peer)].generations())
                .filter(|all| all.iter().any(|&generation| generation > 0));
            if generations != self.peer(peer).generations {
                self.peer(peer).generations.clone_from(&generations);
                let item = generations.map(Item::Generations);
                self.links.send(now, peer, Priority::Bookkeeping, item);
            }
        }
    }

    /// The generation of one of our seats that `peer` has said, in this term, that it has heard of.
    pub fn generation_known_to(&self, peer: ShardId, seat: Seat) -> u32 {
        let ours = self.peers[usize::from(peer)].has_heard_of.as_deref().unwrap_or_default();
        ours.get(usize::from(seat)).copied().unwrap_or(0)
    }

    /// The strain that a neighbour has told of.
    pub fn strain_of(&self, node: Node) -> Option<Duration> {
        let (strain, seat) = self.peers[usize::from(node.shard)].strain?;
        (seat == node.seat).then_some(strain)
    }

    pub fn handle_link(&mut self, cx: &mut Context, from: Node, message: LinkMessage) {
        let peer = from.shard;
        if self.peer(peer).halted {
            if message.seeks_leader() {
                cx.network.send(from, LinkMessage::Halted(self.term));
            }
            return;
        }
        if let LinkMessage::Halted(term) = message {
            self.peer(peer).halted_in = self.peer(peer).halted_in.max(Some(term));
        }
        if self.lets_pass(cx.now, peer, &message) {
            return;
        }
        let reaction =
            self.links.change(peer, |link| link.handle(cx.now, self.term, from.seat, message));
        if let Some((seat, reply)) = reaction.reply {
            cx.network.send(Node { seat, ..from }, reply);
        }
        if reaction.is_new_term {
            self.roll.expect_back(cx.now, peer);
            self.hub.expect_back(peer);
        }
        if reaction.open {
            self.open_link(cx, peer);
        }
        if reaction.probe {
            self.links.send(cx.now, peer, Priority::Awaited, [Item::Probe]);
        }
        if let Some(frame) = reaction.frame {
            let commit = (frame.term, frame.committed);
            let witness = Op::Witness(peer, commit.0, commit.1);
            let proposed = self.speculation.effects.ops.len();
            self.take_frame(cx, peer, frame);
            // Our books will rest on the peer's word, so they keep what it must never forget.
            // That goes for a report which still waits for its refunds, too.
            // A quiet channel renews its record too, long before the peer forgets that term.
            let renews = self.peer(peer).renew_before.take();
            if self.speculation.effects.ops.len() > proposed
                || !self.peer(peer).reports.is_empty()
                || renews.is_some_and(|term| cx.books.channel(peer).peer_term < term)
            {
                let state = self.peer(peer);
                let latest = state.lineage.iter().flatten().next();
                let leader = latest.map_or((0, 0), |it| (it.term, it.nonce));
                state.heard = state.heard.followed_by(Record { commit, leader });
                // It goes first, since the frame's ops may be split among entries.
                let lineage = self.peer(peer).lineage.take().map(|it| Op::Lineage(peer, it));
                let evidence = [witness].into_iter().chain(lineage);
                self.speculation.effects.ops.splice(proposed..proposed, evidence);
            }
        }
        if !self.is_live(peer) {
            self.speculation.outlet_mut(peer).allow(Amount::ZERO);
        }
        if !self.links.link(peer).is_open() {
            self.roll.miss(cx.now, peer);
        }
    }

    /// A leader that may have been replaced ignores a new leader's first hello, which then tries the
    /// other seats. Were it answered, the two successors would not meet until this one stepped down.
    fn lets_pass(&mut self, now: Instant, peer: ShardId, message: &LinkMessage) -> bool {
        let &LinkMessage::Hello(term, _) = message else { return false };
        std::mem::replace(&mut self.peer(peer).knocked_in, term) < term
            && !self.speculation.has_lease(now)
    }

    /// Begins every fence at a number that no earlier leader of this term can have given out.
    pub fn set_first_fence(&mut self, random: u32) {
        for peer in self.links.peers() {
            self.links.change(peer, |link| link.fence = random);
        }
    }

    /// This replica has answered an inquiry of `peer`, and must act on nothing that the answer left out.
    pub fn raise_fence(&mut self, peer: ShardId, inquiry: u64) {
        self.links.change(peer, |link| link.raise_fence(inquiry));
    }

    /// Nor must it take a receipt from the lost history of a shard that now has these processes.
    pub fn fence_out_predecessors(&mut self, shards: &[(ShardId, u64)]) {
        for &(peer, processes) in shards.iter().filter(|it| usize::from(it.0) < self.peers.len()) {
            self.links.change(peer, |link| link.fence_out_predecessors(processes));
        }
    }

    /// What it has proposed to record of `peer`, on anybody's word.
    pub fn proposed_record(&self, peer: ShardId) -> Record {
        let state = &self.peers[usize::from(peer)];
        state.relayed.followed_by(state.heard)
    }

    /// The last receipt that it has taken from `peer`, the number of the last that `peer` has reported,
    /// and what third shards have said of `peer`. None need be in the books yet.
    pub fn taken_from(&self, peer: ShardId) -> (Head, u64, Record) {
        let waiting = self.peers[usize::from(peer)].reports.iter().map(|it| it.through.sequence);
        let reported = waiting.fold(self.speculation.outlet(peer).reported(), u64::max);
        (self.speculation.received(peer), reported, self.peers[usize::from(peer)].relayed)
    }

    pub fn handle_peer_lost(&mut self, now: Instant, node: Node) {
        if usize::from(node.shard) < self.peers.len()
            && self.links.link(node.shard).seat == node.seat
        {
            self.drop_link(now, node.shard);
        }
    }

    fn drop_link(&mut self, now: Instant, peer: ShardId) {
        self.links.change(peer, |link| link.seek(now));
        self.roll.miss(now, peer);
        self.speculation.outlet_mut(peer).allow(Amount::ZERO);
    }

    fn open_link(&mut self, cx: &mut Context, peer: ShardId) {
        let outlet = self.speculation.outlet(peer);
        let (reported, live) = (outlet.reported(), outlet.live_attempts());
        let item =
            |(offer, fresh)| if fresh { Item::Offer(offer) } else { Item::StaleOffer(offer) };
        let offers: Vec<_> = outlet.offers(cx.now).map(item).collect();
        self.links.send(cx.now, peer, Priority::Awaited, [Item::Reported(reported)]);
        self.links.send(cx.now, peer, Priority::Awaited, [Item::Lineage(cx.books.lineage())]);
        let renewal = cx.books.oldest_recent_term().map(Item::RenewBefore);
        self.links.send(cx.now, peer, Priority::Awaited, renewal);
        let state = self.peer(peer);
        (state.queued, state.heard_at, state.probed_at) = (reported, cx.now, None);
        state.told_at = 0;
        // They may be from an earlier leader, whose times would mislead this one.
        state.unconfirmed.clear();
        if planted::bug("offers-before-receipts") {
            self.links.send(cx.now, peer, Priority::Awaited, [Item::Offers(Vec::clone(&live))]);
        }
        self.send_receipts(cx, peer, Priority::Awaited);
        self.links.send(cx.now, peer, Priority::Awaited, [Item::Offers(live)]);
        self.links.send(cx.now, peer, Priority::Awaited, offers);
        let key = cx.books.secret().map(|secret| Item::SealKey(seal_key(secret)));
        self.links.send(cx.now, peer, Priority::Awaited, key);
        let generations = self.peer(peer).generations.clone().map(Item::Generations);
        self.links.send(cx.now, peer, Priority::Awaited, generations);
        self.answer_probe(cx.now, peer);
        self.call_roll(cx.now, peer);
    }

    /// Asks `peer` to show that we have all that it has acknowledged.
    pub(super) fn call_roll(&mut self, now: Instant, peer: ShardId) {
        let call = self.roll.call(now, peer);
        self.links.send(now, peer, Priority::Awaited, [Item::RollCall(call)]);
    }

    /// Takes a roll call. Our word waits for a read index, since a successor may have acknowledged more.
    fn take_roll_call(&mut self, now: Instant, peer: ShardId, call: RollCall) {
        self.hurry_offers(now, peer, |_| true);
        self.reads.defer(now, Read::RollCall(peer, call));
    }

    /// Takes a hub's poll, whose answer waits for a read index too.
    fn take_poll(&mut self, cx: &Context, hub: (ShardId, Term), poll: Arc<Poll>) {
        for &(caller, _) in poll.calls.iter().filter(|it| it.0 < cx.books.shards()) {
            self.hurry_offers(cx.now, caller, |payee| poll.names(payee));
        }
        self.reads.defer(cx.now, Read::Poll(hub, poll));
    }

    /// Sends the offers that are gathering for `peer`, if a wallet there may be waiting for one.
    fn hurry_offers(&mut self, now: Instant, peer: ShardId, is_short: impl Fn(WalletId) -> bool) {
        let offers = self.speculation.outlet(peer).live_offers().take(POLL_SEARCH_MAX);
        if offers.filter_map(|offer| offer.transfer.payee()).any(is_short) {
            self.links.send(now, peer, Priority::Awaited, []);
        }
    }

    /// Shows `peer` that it has all that this shard had acknowledged before the read index.
    pub(super) fn answer_roll(&mut self, now: Instant, peer: ShardId, call: RollCall) {
        self.links.send(now, peer, Priority::Awaited, [Item::Present(call)]);
    }

    /// Makes the roll calls that are due, and does a hub's work for those who have asked for it.
    pub(super) fn tend_roll(&mut self, cx: &Context) {
        let (now, own, links) = (cx.now, cx.books.shard(), &self.links);
        let calls = self.roll.poll(now, |peer| links.link(peer).is_open());
        calls.direct.into_iter().for_each(|peer| self.call_roll(now, peer));
        match calls.to_hub {
            Some((hub, request)) if hub == own => self.hub.request(own, request),
            Some((hub, request)) => {
                self.links.send(now, hub, Priority::Awaited, [Item::PollRequest(request)]);
            }
            None => {}
        }

        let links = &self.links;
        if let Some(poll) = self.hub.begin(now, |peer| links.link(peer).is_open()) {
            for peer in self.links.peers().filter(|&peer| poll.concerns(peer)) {
                self.links.send(now, peer, Priority::Awaited, [Item::Poll(poll.clone())]);
            }
        }
        for (caller, result) in self.hub.finish(now) {
            if caller == own {
                self.take_poll_result(now, result);
            } else {
                self.links.send(now, caller, Priority::Awaited, [Item::PollResult(result)]);
            }
        }
    }

    /// Tells `hub` that nothing of ours is on its way to the polled wallets. A caller for which that
    /// is not so is answered directly.
    pub(super) fn answer_poll(&mut self, cx: &Context, (hub, term): (ShardId, Term), poll: &Poll) {
        // The hub's successor numbers its own polls afresh.
        if self.links.link(hub).peer_term() != term {
            return;
        }
        let mut except = Vec::new();
        for &(caller, call) in &poll.calls {
            if caller < cx.books.shards() && self.may_be_paying(cx.books, caller, poll) {
                self.answer_roll(cx.now, caller, call);
                except.push(caller);
            }
        }
        let reply = PollReply { number: poll.number, except };
        self.links.send(cx.now, hub, Priority::Awaited, [Item::PollReply(reply)]);
    }

    /// Whether money that we have acknowledged, and `peer` has not credited, may be for a polled wallet.
    fn may_be_paying(&self, books: &Books, peer: ShardId, poll: &Poll) -> bool {
        let outlet = self.speculation.outlet(peer);
        let offered = outlet.live_offers().map(|offer| offer.transfer.payee());
        let escrowed = books.channel(peer).after(outlet.reported());
        let escrowed = escrowed.filter(|_| !planted::bug("poll-overlooks-receipts"));
        let mut payees = offered.chain(escrowed.map(|each| each.receipt.beneficiary()));
        // Without a working link the search must be complete, since no direct answer would arrive.
        let search_max = if self.can_answer(peer) { POLL_SEARCH_MAX } else { usize::MAX };
        payees.by_ref().take(search_max).flatten().any(|payee| poll.names(payee))
            || payees.next().is_some()
    }

    fn take_poll_result(&mut self, now: Instant, result: PollResult) {
        let links = &self.links;
        self.roll.take_result(now, result, |peer| links.link(peer).peer_term());
    }

    /// Tells `peer` how far we have got, and its allowance.
    pub(super) fn answer_probe(&mut self, now: Instant, peer: ShardId) {
        self.peer(peer).report_owed = true;
        let allowance = self.inlets.allowance(peer);
        let allowance =
            self.links.link(peer).incoming().map(|link| Item::Allowance(link, allowance));
        self.links.send(now, peer, Priority::Awaited, allowance);
    }

    /// Puts the receipts that the books have written for `peer` on its link.
    pub(super) fn send_receipts(&mut self, cx: &Context, peer: ShardId, priority: Priority) {
        let channel = cx.books.channel(peer);
        let was_idle = self.speculation.outlet(peer).reported() == self.peer(peer).queued;
        let state = self.peer(peer);
        if was_idle && state.probed_at.is_none() {
            state.heard_at = cx.now;
        }
        let queued = std::mem::replace(&mut state.queued, channel.sent.sequence);
        let awaited = priority == Priority::Awaited;
        let receipts =
            channel.after(queued).map(|each| Item::Receipt(each.receipt.clone(), awaited));
        self.links.send(cx.now, peer, priority, receipts);
    }

    /// Moves speculation's offers and withdrawals onto the links.
    pub(super) fn queue_news(&mut self, now: Instant) {
        let mut all = std::mem::take(&mut self.speculation.effects.news);
        for (peer, news) in all.drain(..) {
            match news {
                PeerUpdate::Offer(offer) => {
                    self.links.send(now, peer, Priority::Visible, [Item::Offer(offer)]);
                    self.ask_for_more(now, peer);
                }
                PeerUpdate::Withdrawal(attempt) => {
                    self.peer(peer).withdrew = true;
                    self.links.send(now, peer, Priority::Spreading, [Item::Withdrawal(attempt)]);
                }
            }
        }
        self.speculation.effects.news = all;
    }

    fn ask_for_more(&mut self, now: Instant, peer: ShardId) {
        if let Some(wanted) = self.speculation.outlet(peer).wanted()
            && now >= self.peer(peer).asked_at + ASK_PAUSE
        {
            self.peer(peer).asked_at = now;
            self.links.send(now, peer, Priority::Awaited, [Item::Ask(wanted)]);
        }
    }

    pub(super) fn flush_links(&mut self, cx: &mut Context) {
        self.speculation.next_reverts(cx.now).inspect(|&more| self.links.hold_batch(more));
        let (books, strain, peers) = (cx.books, self.strain(), &mut self.peers);
        let records = self.records;
        self.links.flush(cx, |peer, items| {
            if items.iter().any(|item| matches!(item, Item::Receipt(..))) {
                let told_at = std::mem::replace(&mut peers[usize::from(peer)].told_at, records);
                let news = (0..).zip(&*peers).filter(|(_, it)| it.recorded_at > told_at);
                let sources = news.map(|(shard, _)| (shard, Record::of(books, shard)));
                let sources = sources.filter(|&(shard, it)| shard != peer && it.commit.0 > 0);
                let sources = Vec::from_iter(sources);
                items.splice(..0, (!sources.is_empty()).then_some(Item::Sources(sources)));
            }
            let state = &mut peers[usize::from(peer)];
            items.extend(std::mem::take(&mut state.strain_owed).then_some(Item::Strain(strain)));
            let owed = std::mem::take(&mut state.report_owed);
            items.extend(owed.then(|| Item::Report(books.channel(peer).report())));
        });
    }

    fn take_frame(&mut self, cx: &mut Context, peer: ShardId, frame: Frame) {
        // What the sender did after its cut must come after ours.
        if !planted::bug("credit-before-cut") {
            self.cut(cx, frame.checkpoint);
        }
        let (now, books) = (cx.now, cx.books);
        let last_query = self.peer(peer).unconfirmed.last();
        for item in frame.items {
            match item {
                Item::Receipt(receipt, awaited) => {
                    if awaited {
                        self.peer(peer).awaited = receipt.head.sequence;
                        self.rounds.mark_urgent();
                    }
                    self.waiting.note_payment(now, &receipt.transfer.id, receipt.beneficiary());
                    if self.speculation.receive(now, books, (peer, frame.term), receipt).is_err() {
                        return self.suspect(now, peer);
                    }
                    self.queue_news(now);
                }
                Item::Reported(sequence) if sequence > books.channel(peer).received.sequence => {
                    return self.suspect(now, peer);
                }
                Item::Reported(_) => {}
                Item::Offer(offer) => {
                    self.waiting.note_payment(now, &offer.transfer.id, offer.transfer.payee());
                    self.speculation.show(now, books, peer, offer);
                }
                Item::StaleOffer(offer) => {
                    self.waiting.note_payment(now, &offer.transfer.id, offer.transfer.payee());
                    self.speculation.expect(peer, &offer);
                }
                Item::Withdrawal(attempt) => {
                    let withdrawn = self.speculation.withdraw(books, peer, attempt);
                    cx.counters.lots_withdrawn += u64::from(withdrawn);
                }
                Item::Offers(live) => {
                    cx.counters.lots_withdrawn += self.speculation.align(books, peer, live) as u64;
                    self.inlets.resize(peer, Amount::ZERO);
                    self.answer_probe(now, peer);
                }
                Item::Report(report) => self.take_report(cx, peer, report),
                Item::Allowance(link, allowance) if link == self.links.link(peer).number => {
                    let state = self.peer(peer);
                    (state.answered, state.heard_at, state.probed_at) = (link, now, None);
                    state.halted_in.take_if(|term| *term != frame.term);
                    self.speculation.outlet_mut(peer).allow(allowance);
                    self.acknowledge_debits(cx, peer);
                }
                Item::Allowance(..) => {}
                Item::Ask(wanted) => {
                    self.inlets.resize(peer, wanted);
                    self.answer_probe(now, peer);
                }
                Item::Probe => self.answer_probe(now, peer),
                Item::RollCall(call) => self.take_roll_call(now, peer, call),
                Item::Present(call) => self.roll.take_answer(now, peer, call),
                Item::PollRequest(request) => {
                    // The hub gives its own word directly.
                    self.take_roll_call(now, peer, request.call);
                    self.hub.request(peer, request);
                }
                Item::Poll(poll) => self.take_poll(cx, (peer, frame.term), poll),
                Item::PollReply(reply) => self.hub.take_reply((peer, frame.term), reply),
                Item::PollResult(result) => self.take_poll_result(now, result),
                Item::FundingQuery(query) => self.answer_query(cx, peer, query, false),
                Item::FundingReply(query, coming) => {
                    // It may have brought along a receipt that somebody is waiting for.
                    self.rounds.mark_urgent();
                    self.waiting.take_reply(now, &query, coming);
                }
                Item::Lineage(lineage) => self.peer(peer).lineage = Some(lineage),
                Item::RenewBefore(term) => self.peer(peer).renew_before = Some(term),
                Item::Sources(sources) => self.take_sources(books, sources),
                Item::SealKey(key) if books.channel(peer).seal_key == Some(key) => {}
                Item::SealKey(key) => self.propose(Op::SealKey(peer, key)),
                Item::Generations(ours) => self.peer(peer).has_heard_of = Some(ours),
                Item::Strain(strain) => {
                    self.peer(peer).strain = strain.zip(Some(self.links.link(peer).seat));
                }
            }
        }
        let through = self.peer(peer).unconfirmed.last();
        if through > last_query {
            self.reads.defer(now, Read::Queries(peer, through));
        }
        let incoming = self.speculation.exposure().incoming;
        cx.counters.incoming_peak = cx.counters.incoming_peak.max(incoming);
    }

    /// Records the commits of third shards, whose money a peer may be passing on to us.
    fn take_sources(&mut self, books: &Books, sources: Vec<(ShardId, Record)>) {
        for (shard, told) in sources {
            if shard >= books.shards() || shard == books.shard() {
                continue;
            }
            let known = Record::of(books, shard).followed_by(self.peer(shard).relayed);
            self.peer(shard).relayed = known.followed_by(told);
            if told.commit > known.commit {
                self.propose(Op::Witness(shard, told.commit.0, told.commit.1));
            }
            let (term, nonce) = told.leader;
            if term > known.leader.0 {
                let latest = Stretch { term, nonce, end: None };
                let lineage = self.peer(shard).lineage.take_if(|it| it.first() == Some(&latest));
                self.propose(Op::Lineage(shard, lineage.unwrap_or_else(|| vec![latest])));
            }
        }
    }

    /// The books have recorded a commit or a leader of `peer`, which our next receipts must name.
    pub(super) fn witnessed(&mut self, peer: ShardId) {
        self.records += 1;
        self.peer(peer).recorded_at = self.records;
    }

    /// The reply leaves at once, and takes the transfer's offer or receipt along.
    fn answer_query(&mut self, cx: &Context, peer: ShardId, query: FundingQuery, confirmed: bool) {
        let coming = self.await_funding(cx.now, &query);
        self.send_queries(cx);
        if coming.is_none() && query.confirm && !confirmed {
            return self.peer(peer).unconfirmed.push(query);
        }
        self.links.send(cx.now, peer, Priority::Awaited, [Item::FundingReply(query, coming)]);
    }

    /// A read index has passed that was asked for after `peer`'s queries through this number arrived.
    pub(super) fn confirm_queries(&mut self, cx: &Context, peer: ShardId, through: u64) {
        while let Some(query) = self.peer(peer).unconfirmed.pop(through) {
            self.answer_query(cx, peer, query, true);
        }
    }

    /// Ends the wait for the first contact with `peer`, and tells the debits that it has held back.
    fn acknowledge_debits(&mut self, cx: &mut Context, peer: ShardId) {
        let state = &mut self.peers[usize::from(peer)];
        if state.first_contact_by.take().is_some() {
            let settled = state.inherited.max(self.speculation.outlet(peer).reported());
            let receipts = cx.books.channel(peer).after(settled);
            for escrowed in
                receipts.filter(|each| each.receipt.returned.is_none() && !each.refunded)
            {
                self.inflight.tell(cx, &escrowed.receipt.transfer, Status::Debited);
            }
        }
    }

    fn take_report(&mut self, cx: &mut Context, peer: ShardId, report: Report) {
        let reports = &mut self.peer(peer).reports;
        reports.truncate(REPORTS_MAX - 1);
        reports.push_back(report);
        self.honour_reports(cx, peer);
    }

    /// Completes the transfers that `peer` has reported, once any refunds among them are committed.
    fn honour_reports(&mut self, cx: &mut Context, peer: ShardId) {
        let channel = cx.books.channel(peer);
        let ripe = |report: &mut Report| report.last_return <= channel.received.sequence;
        while let Some(report) = self.peer(peer).reports.pop_front_if(ripe) {
            let reported = self.speculation.outlet(peer).reported();
            if report.through.sequence <= reported {
                continue;
            } else if !channel.holds(report.through) {
                return self.suspect(cx.now, peer);
            }
            let covered =
                channel.after(reported).take((report.through.sequence - reported) as usize);
            for escrowed in covered.filter(|each| each.receipt.returned.is_none() && !each.refunded)
            {
                self.inflight.tell(cx, &escrowed.receipt.transfer, Status::Completed);
            }
            self.speculation.outlet_mut(peer).report(report.through.sequence);
            self.propose(Op::Settle(peer, report));
            let state = self.peer(peer);
            (state.heard_at, state.probed_at) = (cx.now, None);
        }
    }

    /// The credit of a receipt from `source`, or its return, has committed.
    pub(super) fn credited(&mut self, cx: &mut Context, source: ShardId, receipt: &Receipt) {
        if let Some(returned) = receipt.returned {
            cx.counters.refunded += 1;
            self.inflight.tell(cx, &receipt.transfer, Status::Refunded(returned.reason));
        }
        if self.peer(source).queued < cx.books.channel(source).sent.sequence {
            self.send_receipts(cx, source, Priority::Awaited);
        }
        let state = self.peer(source);
        state.report_owed = true;
        let priority = Priority::of(receipt.head.sequence <= state.awaited, false);
        self.links.send(cx.now, source, priority, None);
        self.honour_reports(cx, source);
    }

    /// The status of a debit whose receipt the books still hold, if this leader can know it.
    ///
    /// An earlier leader may have heard a report, told a client `completed`, and died before
    /// logging it. So of an inherited receipt we say that, or nothing, and never less.
    pub(super) fn escrow_status(
        &self,
        books: &Books,
        transfer: &Transfer,
        sequence: u64,
    ) -> Option<Status> {
        let peer = books.remote(transfer.payee()?)?;
        if sequence <= self.speculation.outlet(peer).reported() {
            Some(Status::Completed)
        } else {
            let state = &self.peers[usize::from(peer)];
            (sequence > state.inherited && !state.awaits_first_contact()).then_some(Status::Debited)
        }
    }

    /// Probes the links that have gone quiet, and gives up those that do not answer.
    pub(super) fn tend_peers(&mut self, cx: &mut Context) {
        for peer in self.links.peers() {
            if self.peer(peer).first_contact_by.is_some_and(|limit| cx.now >= limit) {
                self.acknowledge_debits(cx, peer);
            }
            let unreported =
                self.speculation.outlet(peer).reported() < cx.books.channel(peer).sent.sequence;
            let (open, live) = (self.links.link(peer).is_open(), self.is_live(peer));
            let state = &mut self.peers[usize::from(peer)];
            let owes = unreported || state.withdrew || !live;
            // Pairs differ in their patience, so that a quiet shard's probes do not come in bursts.
            let idle = IDLE_TIMEOUT + ANSWER_TIMEOUT * u32::from((peer ^ cx.books.shard()) % 8);
            match state.probed_at {
                _ if !open || state.halted => {}
                Some(at) if cx.now >= at + ANSWER_TIMEOUT => self.drop_link(cx.now, peer),
                // One lost frame is no reason to give a link up.
                Some(_) => self.links.send(cx.now, peer, Priority::Awaited, [Item::Probe]),
                None if cx.now >= state.heard_at + if owes { ANSWER_TIMEOUT } else { idle } => {
                    (state.probed_at, state.withdrew) = (Some(cx.now), false);
                    self.links.send(cx.now, peer, Priority::Awaited, [Item::Probe]);
                }
                None => {}
            }
            let open = self.links.link(peer).is_open();
            if open && self.roll.is_owed(cx.now, peer) && !self.peer(peer).halted {
                self.call_roll(cx.now, peer);
            }
            if let Some(less) = self.speculation.outlet_mut(peer).give_back(self.inlets.floor()) {
                self.links.send(cx.now, peer, Priority::Bookkeeping, [Item::Ask(less)]);
            }
        }
    }

    /// The two ends of a channel disagree. A deposed leader sees the same, so make sure first.
    fn suspect(&mut self, now: Instant, peer: ShardId) {
        self.links.change(peer, |link| link.distrust());
        self.reads.defer(now, Read::Suspicion(peer));
    }

    pub fn halt(&mut self, peer: ShardId) {
        tracing::error!(peer, "a channel has halted: its two ends disagree on the receipts so far");
        self.peer(peer).halted = true;
        self.speculation.outlet_mut(peer).allow(Amount::ZERO);
    }
}

/// The key with which a shard seals its moves. Other shards are told it, but never the `secret`.
pub fn seal_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("tollgate seat seal", secret)
}
