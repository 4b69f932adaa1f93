//! The table of peers, and the little that they share: the pacer, the pool of allowances, the sources and the limits.

use std::{
    ops::{Deref, DerefMut},
    time::{Duration, Instant},
};

use tollgate_ledger::{
    Amount, Books, Head, Op, ShardId, ShardMap, Term, Transfer, VERSION_20, WalletId,
};
use tollgate_speculation::OtherShards;
use tollgate_wire::{Cluster, LeaderStatus, Node, Seat, Settings};

use super::{
    Peer, Receipts, Record, UPKEEP_SHARDS_MAX,
    attendance::Attendance,
    link::{Link, LinkMessage, Priority},
    message::{ChannelItem, ControlItem, Item, OfferItem, WitnessItem},
    offers::AllowancePool,
    pacer::Pacer,
    sources::{LINEAGES_MAX, Sources, ancestry},
};
use crate::{Context, Sharing, request::peers_paid};

/// How many times `funds_wait_ms` a silent shard is waited for: by default, past a failover.
const ABSENT_AFTER_WAITS: u32 = 4;
/// However short `funds_wait_ms` is, another shard has this long to answer a roll call or a query.
const ABSENT_AFTER_MIN: Duration = Duration::from_millis(250);

/// All that a leader knows about the other shards.
pub struct Peers {
    own: ShardId,
    map: ShardMap,
    /// By shard. Our own is never linked.
    all: Vec<Peer>,
    pacer: Pacer,
    pool: AllowancePool,
    /// The most unreported receipts for one peer, counting those that will be written.
    window: u32,
    absent_after: Duration,
    sources: Sources,
    /// The last shard in a full `Ancestry`, until the `Sources` that follow it.
    ancestry_end: Option<ShardId>,
    strain_turn: u16,
}

/// A peer that is being changed. When this is dropped, the pacer learns what its link is owed.
pub(crate) struct PeerMut<'a> {
    peer: &'a mut Peer,
    pacer: &'a mut Pacer,
}

impl Deref for PeerMut<'_> {
    type Target = Peer;

    fn deref(&self) -> &Peer {
        self.peer
    }
}

impl DerefMut for PeerMut<'_> {
    fn deref_mut(&mut self) -> &mut Peer {
        self.peer
    }
}

impl Drop for PeerMut<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        if let Some(change) = self.peer.link.take_schedule_change() {
            self.pacer.reschedule(self.peer.shard, change);
        }
    }
}

/// For the leader and its parts.
impl Peers {
    pub(crate) fn new(
        now: Instant,
        term: Term,
        seats: u8,
        books: &Books,
        settings: &Settings,
    ) -> Self {
        let pool = AllowancePool::new(settings.caps.incoming, books.shards());
        let peer = |shard| {
            let link = Link::new(now, term, books.channel(shard).peer_term, seats);
            Peer::new(now, books, shard, link, pool.floor())
        };
        Self {
            own: books.shard(),
            map: books.shard_map(),
            all: (0..books.shards()).map(peer).collect(),
            pacer: Pacer::new(now, settings),
            pool,
            window: settings.window(books.shards()),
            absent_after: absent_after(settings),
            sources: Sources::new(books),
            ancestry_end: None,
            strain_turn: 0,
        }
    }

    pub(crate) fn reconfigure(&mut self, now: Instant, old: &Settings, new: &Settings) {
        self.window = new.window(self.shard_count());
        self.absent_after = absent_after(new);
        if new.caps.incoming != old.caps.incoming {
            self.pool = AllowancePool::new(new.caps.incoming, self.shard_count());
            for shard in self.ids() {
                self.all[usize::from(shard)].granted = self.pool.floor();
                self.get_mut(shard).answer_probe(now);
            }
        }
    }

    pub(crate) fn own(&self) -> ShardId {
        self.own
    }

    /// It counts our own.
    pub(crate) fn shard_count(&self) -> u16 {
        self.all.len() as u16
    }

    /// The shard that `wallet` lives on, which may be our own.
    pub(crate) fn shard_of(&self, wallet: WalletId) -> ShardId {
        self.map.shard_of(wallet)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        let own = self.own;
        (0..self.shard_count()).filter(move |&shard| shard != own)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.all.iter().filter(|peer| peer.shard != self.own)
    }

    pub(crate) fn attendances_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut Attendance)> {
        let others = self.all.iter_mut().filter(|peer| peer.shard != self.own);
        others.map(|peer| (peer.shard, &mut peer.attendance))
    }

    pub(crate) fn get(&self, shard: ShardId) -> &Peer {
        &self.all[usize::from(shard)]
    }

    pub(crate) fn get_mut(&mut self, shard: ShardId) -> PeerMut<'_> {
        PeerMut { peer: &mut self.all[usize::from(shard)], pacer: &mut self.pacer }
    }

    /// For how long a shard may owe an answer before it is absent.
    pub(crate) fn absent_after(&self) -> Duration {
        self.absent_after
    }

    /// Whether a shard has been silent for so long that nobody waits for its direct answer.
    pub(crate) fn is_absent(&self, now: Instant, shard: ShardId) -> bool {
        shard != self.own && self.get(shard).attendance.is_absent(now, self.absent_after)
    }

    /// Whether a transfer pays a shard that cannot be heard.
    pub(crate) fn is_stuck(&self, books: &Books, transfer: &Transfer) -> bool {
        peers_paid(books, transfer).any(|shard| !self.get(shard).link.can_answer())
    }

    /// Of the shards that have not answered this roll call, the one that has been silent longest.
    pub(crate) fn missing(&self, call: u64) -> Option<ShardId> {
        let missing = self.iter().filter(|peer| peer.attendance.answered() < call);
        let silences = missing.map(|peer| (peer.shard, peer.attendance.silent_since()));
        silences.min_by_key(|&(_, since)| (since.is_none(), since)).map(|(shard, _)| shard)
    }

    /// Takes an item from the leader of this shard and term. Returns the receipts whose debits may
    /// now be told.
    pub(crate) fn take_control_item(
        &mut self,
        cx: &Context,
        (shard, term): (ShardId, Term),
        item: ControlItem,
    ) -> Option<Receipts> {
        match item {
            ControlItem::Probe => self.get_mut(shard).answer_probe(cx.now),
            ControlItem::Ask(wanted) => self.grant(cx.now, shard, wanted),
            ControlItem::Allowance(link, allowance) => {
                return self.get_mut(shard).take_allowance(cx, term, link, allowance);
            }
        }
        None
    }

    /// Grants a shard an allowance that is as near to `wanted` as can be.
    pub(crate) fn grant(&mut self, now: Instant, shard: ShardId, wanted: Amount) {
        self.pool.resize(&mut self.all[usize::from(shard)].granted, wanted);
        self.get_mut(shard).answer_probe(now);
    }

    /// Proposes the ops that record the commits of third shards, whose money `from` may be passing on.
    pub(crate) fn take_witness_item(
        &mut self,
        (now, books): (Instant, &Books),
        from: ShardId,
        item: WitnessItem,
        mut propose: impl FnMut(Op),
    ) {
        let witness = &mut self.all[usize::from(from)].witness;
        match item {
            WitnessItem::Lineage(lineage) => witness.take_lineage(lineage),
            WitnessItem::RenewBefore(term) => {
                witness.renew_before(term);
                let recorded = WitnessItem::Recorded(books.channel(from).peer_term);
                self.get_mut(from).link.send(now, Priority::Awaited, recorded);
            }
            WitnessItem::Recorded(term) => {
                books.note_recorded_by(from, term).into_iter().for_each(propose)
            }
            WitnessItem::Advances(commits) => {
                self.sources.take_all(&commits).into_iter().for_each(propose)
            }
            WitnessItem::Ancestry(lineages) => {
                self.ancestry_end = lineages.get(LINEAGES_MAX - 1).map(|it| it.0);
                for (shard, lineage) in lineages {
                    let Some(source) = self.all.get_mut(usize::from(shard)) else { continue };
                    source.witness.take_relayed_lineage(lineage);
                }
            }
            WitnessItem::Sources(records) => {
                let end = self.ancestry_end.take().filter(|_| books.version() >= VERSION_20);
                let mut lacking = Vec::new();
                for (shard, told) in records.into_iter().filter(|&(shard, _)| shard != self.own) {
                    let Some(source) = self.all.get_mut(usize::from(shard)) else { continue };
                    if self.sources.take(shard, told.commit) {
                        propose(source.witness.op(told.commit));
                    }
                    source.witness.take_relayed_leader(books, told.leader).map(&mut propose);
                    let is_left_out = end.is_some_and(|end| shard > end);
                    if is_left_out && source.witness.lacks_ancestors(books, told.leader) {
                        lacking.push(shard);
                    }
                }
                if !lacking.is_empty() {
                    let ask = WitnessItem::AskAncestry(lacking);
                    self.get_mut(from).link.send(now, Priority::Bookkeeping, ask);
                }
            }
            WitnessItem::AskAncestry(mut shards) => {
                shards.retain(|&it| it < books.shards() && it != self.own);
                shards.retain(|&it| books.lineage_of(it).len() > 1);
                let records = shards.into_iter().map(|it| (it, Record::of(books, it)));
                let sources = WitnessItem::Sources(records.collect());
                if let Some(ancestry) = ancestry(books, &sources) {
                    self.get_mut(from).link.send_all(
                        now,
                        Priority::Bookkeeping,
                        [ancestry, sources],
                    );
                }
            }
        }
    }

    /// The books have recorded commits or a leader of other shards, which our next receipts must name.
    pub(crate) fn witnessed(&mut self, op: &Op) {
        self.sources.applied(op);
    }

    /// Gives a shard back the allowance that we are not using.
    pub(crate) fn give_back(&mut self, now: Instant, shard: ShardId) {
        let floor = self.pool.floor();
        let mut peer = self.get_mut(shard);
        if let Some(ask) = peer.offers.give_back(floor) {
            peer.link.send(now, Priority::Bookkeeping, ask);
        }
    }

    /// Sends a new measurement of our strain with the next frame to each peer. A busy leader makes
    /// a frame for it if the last measurement found none. Many peers take turns at that.
    pub(crate) fn share_strain(&mut self, now: Instant, is_busy: bool) {
        let turns = self.shard_count().div_ceil(UPKEEP_SHARDS_MAX);
        let turn = (self.strain_turn + 1) % turns;
        self.strain_turn = turn;
        for shard in self.ids() {
            let mut peer = self.get_mut(shard);
            if peer.seats.owe_strain() && is_busy && shard % turns == turn {
                peer.link.owe_frame(now, Priority::Bookkeeping);
            }
        }
    }

    /// Sends the hellos and frames that are due. The log has `committed` through that index.
    pub(crate) fn flush(&mut self, cx: &mut Context, committed: u64, strain: Option<Duration>) {
        let sought = || {
            self.all
                .iter()
                .filter(|it| it.shard != self.own && it.link.hello_at().is_some())
                .count() as u32
        };
        if self.pacer.is_hello_due(cx.now) && self.pacer.admit_hellos(cx.now, sought()) {
            for peer in self.all.iter_mut().filter(|peer| peer.shard != self.own) {
                if let Some(hello) = peer.link.poll_hello(cx.now) {
                    cx.network.send(peer.node(), hello);
                }
            }
            let next = self.iter().filter_map(|peer| peer.link.hello_at()).min();
            self.pacer.set_next_hello(next);
        }
        let mut with_more_runs = Vec::new();
        while let Some(shard) = self.pacer.next_frame(cx.now) {
            self.send_frame(cx, shard, committed, strain);
            let peer = self.get(shard);
            if peer.link.has_backlog() && peer.channel.has_run(cx.books.shards()) {
                with_more_runs.push(shard);
            }
        }
        for shard in with_more_runs {
            self.get_mut(shard).link.resume(cx.now);
        }
    }

    fn send_frame(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        committed: u64,
        strain: Option<Duration>,
    ) {
        let peer = &mut self.all[usize::from(shard)];
        if peer.link.has_backlog() {
            let run = peer.channel.take_run(cx.books.channel(shard), cx.books.shards());
            peer.link.fill_backlog(run, peer.channel.has_resent_all());
        }
        let mut frame = peer.link.take_frame(committed, cx.books.checkpoint());
        let items = &mut frame.items;
        if items.iter().any(|item| matches!(item, Item::Channel(ChannelItem::Receipt(..)))) {
            let sources = self.sources.tell(cx.books, shard, &mut peer.sources_told);
            let ancestry = sources.iter().flatten().find_map(|it| ancestry(cx.books, it));
            sources
                .into_iter()
                .flatten()
                .chain(ancestry)
                .for_each(|item| items.insert(0, item.into()));
        }
        items.extend(peer.seats.take_owed_strain(strain).map(Item::from));
        items.extend(peer.channel.take_owed_report(cx.books.channel(shard)).map(Item::from));

        let may_withdraw =
            |it: &Item| matches!(it, Item::Offer(OfferItem::Withdrawal(_) | OfferItem::Live(_)));
        cx.counters.link_frames += 1;
        cx.counters.withdrawal_frames += u64::from(items.iter().any(may_withdraw));
        cx.network.send(peer.node(), LinkMessage::Frame(frame));
    }

    pub(crate) fn hold_withdrawals(&mut self, until: Instant) {
        self.pacer.hold_withdrawals(until);
    }

    pub(crate) fn next_wake(&self) -> Option<Instant> {
        self.pacer.next_wake()
    }

    /// A status that describes only the escrow and the links.
    pub(crate) fn status(&self, books: &Books, wall_ms: u64) -> LeaderStatus {
        let mut status = LeaderStatus { halted: self.halted().collect(), ..Default::default() };
        for peer in self.iter() {
            let mut count = 0;
            for escrowed in books.channel(peer.shard).after(peer.channel.reported()) {
                count += 1;
                status.escrow += u128::from(escrowed.receipt.transfer.amount.0);
                status.escrow_age_ms =
                    status.escrow_age_ms.max(wall_ms.saturating_sub(escrowed.since_ms));
            }
            status.escrow_count += count;
            status.escrow_count_max = status.escrow_count_max.max(count);
            status.links_down.extend((!peer.link.is_live()).then_some(peer.shard));
        }
        status
    }
}

impl OtherShards for Peers {
    fn has_window(&self, books: &Books, shard: ShardId, receipts: u64) -> bool {
        let peer = self.get(shard);
        // A split with more receipts than the whole window goes alone.
        let room = u64::from(self.window).saturating_sub(receipts);
        // Nothing leaves the escrow of a channel that has halted.
        !peer.link.is_halted() && peer.channel.backlog(books.channel(shard)) <= room
    }

    fn allowance_left(&self, shard: ShardId) -> Amount {
        self.get(shard).offers.allowance_left()
    }

    fn is_linked(&self, shard: ShardId) -> bool {
        self.get(shard).offers.has_allowance()
    }

    fn reported(&self, shard: ShardId) -> u64 {
        self.get(shard).channel.reported()
    }
}

/// For the replica's routing, leader balancing, moves and reconciliation.
impl Peers {
    /// The other leaders to which there is a live link.
    pub fn neighbours(&self) -> Vec<Node> {
        self.ids().filter_map(|shard| self.neighbour(shard)).collect()
    }

    /// The leader of another shard, if there is a live link to it.
    pub fn neighbour(&self, shard: ShardId) -> Option<Node> {
        Some(self.get(shard)).filter(|peer| peer.link.is_live()).map(Peer::node)
    }

    /// The strain that a neighbour has told of.
    pub fn strain_of(&self, node: Node) -> Option<Duration> {
        self.get(node.shard).seats.strain_of(node.seat)
    }

    pub(crate) fn set_sharing(&mut self, sharing: Sharing) {
        self.pacer.set_sharing(sharing);
    }

    /// A client says that money which it has sent to `shard` is being spent.
    pub fn hurry(&mut self, now: Instant, shard: ShardId) {
        if shard < self.shard_count() {
            self.get_mut(shard).link.hurry(now);
        }
    }

    pub fn handle_peer_lost(&mut self, now: Instant, node: Node) {
        if node.shard < self.shard_count() && self.get(node.shard).node() == node {
            self.get_mut(node.shard).drop_link(now);
        }
    }

    /// Tells each other shard whose seats have moved that we have heard of it.
    pub fn acknowledge_moves(&mut self, now: Instant, cluster: &Cluster) {
        for shard in self.ids() {
            let mut peer = self.get_mut(shard);
            let generations = cluster.shards[usize::from(shard)].generations();
            if let Some(item) = peer.seats.note_generations(generations) {
                peer.link.send(now, Priority::Bookkeeping, item);
            }
        }
    }

    /// Takes such an acknowledgment from a shard that cannot give it on the link.
    pub fn take_generations_known_to(&mut self, shard: ShardId, generations: Vec<u32>) {
        self.get_mut(shard).seats.take_generations(generations);
    }

    /// The generation of one of our seats that `shard` has said, in this term, that it has heard of.
    pub fn generation_known_to(&self, shard: ShardId, seat: Seat) -> u32 {
        self.get(shard).seats.generation_known(seat)
    }

    /// Begins every fence at a number that no earlier leader of this term can have given out.
    pub fn set_first_fence(&mut self, random: u32) {
        self.all.iter_mut().for_each(|peer| peer.link.set_fence(random));
    }

    /// This replica has answered an inquiry of `shard`, and must act on nothing that the answer left out.
    pub fn raise_fence(&mut self, shard: ShardId, inquiry: u64) {
        self.get_mut(shard).link.raise_fence(inquiry);
    }

    /// Nor must it take a receipt from the lost history of a shard that now has these processes.
    pub fn fence_out_predecessors(&mut self, shards: &[(ShardId, u64)]) {
        for &(shard, processes) in shards {
            if let Some(peer) = self.all.get_mut(usize::from(shard)) {
                peer.link.fence_out_predecessors(processes);
            }
        }
    }

    /// What the leader has proposed to record of `shard`, on anybody's word.
    pub fn proposed_record(&self, shard: ShardId) -> Record {
        self.get(shard).witness.proposed(self.sources.relayed(shard))
    }

    /// The last receipt that it has taken from `shard`, the number of the last that `shard` has
    /// reported, and what third shards have said of `shard`. None need be in the books yet.
    pub fn taken_from(&self, shard: ShardId) -> (Head, u64, Record) {
        let (received, reported) = self.get(shard).channel.taken();
        (received, reported, self.get(shard).witness.relayed(self.sources.relayed(shard)))
    }

    /// Takes nothing more from `shard` in this term.
    pub fn halt(&mut self, shard: ShardId) {
        tracing::error!(
            peer = shard,
            "a channel has halted: its two ends disagree on the receipts so far"
        );
        let mut peer = self.get_mut(shard);
        peer.link.halt();
        peer.offers.set_allowance(Amount::ZERO);
    }

    /// The shards whose channel either end has halted.
    pub fn halted(&self) -> impl Iterator<Item = ShardId> {
        self.ids().filter(|&shard| self.is_halted(shard))
    }

    /// Whether either end has halted the channel with `shard`.
    pub fn is_halted(&self, shard: ShardId) -> bool {
        self.get(shard).link.is_halted()
    }
}

fn absent_after(settings: &Settings) -> Duration {
    (Duration::from_millis(settings.funds_wait_ms) * ABSENT_AFTER_WAITS).max(ABSENT_AFTER_MIN)
}

#[cfg(test)]
impl Peers {
    /// The peers of shard `own`, each of whose leaders has just said hello in this `term`.
    pub(crate) fn linked(now: Instant, own: ShardId, shards: u16, term: Term) -> Self {
        let mut peers = Self::new(now, 1, 3, &Books::new(own, shards), &Settings::default());
        for shard in peers.ids() {
            peers.get_mut(shard).link.handle(
                now,
                0,
                LinkMessage::Hello(term, None),
                true,
                |_, _| {},
            );
        }
        peers
    }
}
