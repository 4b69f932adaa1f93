//! The owner of the parts. It routes each event to them, and their effects to each other.
//!
//! Five kinds of event come in, and each has a block below: a client's request, another leader's
//! message, a committed op, a read index that has passed, and the time.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use tollgate_ledger::{
    ANTICIPATED_MAX, Acceptance, Archive, Asset, Batch, Books, FileSettings, Grant, Op,
    ReshardAttempt, ReshardStep, ShardId, Term, Tier, TokenHash, TokenLimits, Transfer, WalletId,
};
use tollgate_speculation::Speculation;
use tollgate_wire::{
    Cluster, CopyProgress, LeaderStatus, Leadership, Lot, Node, Recipient, Refusal, Reply, Request,
    Seat, Settings, Ticket,
};

use crate::{
    Caller, Context, LeaderId, Log, Poll, PollRequest, PollResult, Polling, RollCall, Room,
    Session, Shelving, Sums, TokenId,
    admin::{self, Admin, Subject},
    bounds::BoundsRequests,
    budgets::{Budgets, Class, IN_FLIGHT_BYTES, NOTICE_BYTES, Permit},
    commons::Commons,
    cuts::{self, Cuts},
    dating::Dating,
    freezes::Freezes,
    handover::Handover,
    holds::HoldRequests,
    inflight::{Need, is_only_on_shelf},
    pause::Pause,
    peer::{
        Disagreement, Frame, Intake, LinkMessage, Peers, Priority,
        message::{FundingItem, Item, OfferItem, PayeeItem, RefundItem},
    },
    proposer::Proposer,
    read_index::{Deferred, ReadIndex},
    reads::{Reads, Step, Task},
    request::{check_read, check_wallets, fit_page, follow_up_bytes, needs_to_wait},
    roll::{self, RollCalls},
    runs::Runs,
    scheduler::{BULK_COST, Cost, LOOKUP_COST},
    sightings::Sightings,
    speculating::{self, limits},
    speculator::Speculator,
    subscriptions::Subscriptions,
    tokens::Tokens,
    transfers::Transfers,
    watcher::{Interest, Submission, Watcher},
};

/// How often the slow timers are looked at.
const TICK: Duration = Duration::from_millis(250);

pub struct Leader {
    term: Term,
    settings: Settings,
    room: Room,

    commons: Commons,
    transfers: Transfers,
    roll: RollCalls,
    reads: Reads,
    subscriptions: Subscriptions,
    cuts: Cuts,
    dating: Dating,
    admin: Admin,
    holds: HoldRequests,
    freezes: Freezes,
    bounds: BoundsRequests,
    runs: Runs,
    handover: Handover,

    /// What the shard's joiner has last reported, and until when that counts as a sign of life.
    pub copy_progress: Option<(CopyProgress, Instant)>,
    /// The seat whose joiner has had to copy again, because the log had left it behind.
    pub keeps_log_for: Option<Seat>,

    /// The last event of the ops that have been applied.
    last_event: u64,
    /// When the last poll was, by the monotonic clock and by the wall clock.
    polled_at: Instant,
    wall_ms: u64,
    tick_at: Instant,
    /// Set while something has happened that the next poll must look at.
    stirred: Option<Instant>,
    intake: Intake,
}

/// Its beginning and end, and what the replica may set and ask.
impl Leader {
    pub fn new(
        cx: &Context,
        wall_ms: u64,
        term: Term,
        (seat, seats): (Seat, u8),
        settings: &Settings,
    ) -> Self {
        let (now, books) = (cx.now, cx.books);
        let mut commons = Commons {
            speculation: Speculator::new(Speculation::new(term, limits(settings))),
            peers: Peers::new(now, term, seats, books, settings),
            proposer: Proposer::new(now, settings),
            read_index: ReadIndex::default(),
            budgets: Budgets::default(),
            tokens: Tokens::new(now, wall_ms),
            recovery: Default::default(),
            pause: Pause::new(books),
            shelving: Shelving { wall_ms, ..Shelving::default() },
        };
        commons.speculation.set_clock(now, wall_ms);
        Self {
            term,
            settings: settings.clone(),
            room: Room::WalletsAndHolds,
            dating: Dating::new(cx.books),
            transfers: Transfers::new(cx, &mut commons, wall_ms, term, settings),
            roll: RollCalls::new(now, term, &commons.peers),
            commons,
            reads: Reads::new(),
            subscriptions: Subscriptions::new(now, term, books.last_event()),
            cuts: Cuts::new(now, books),
            admin: Admin::default(),
            holds: HoldRequests::default(),
            freezes: Freezes::default(),
            bounds: BoundsRequests::default(),
            runs: Runs::default(),
            handover: Handover::new(seat, seats),
            copy_progress: None,
            keeps_log_for: None,
            last_event: books.last_event(),
            polled_at: now,
            wall_ms,
            tick_at: now,
            stirred: Some(now),
            intake: Intake::new(now),
        }
    }

    /// Begins with what its replica has seen before this term. Whatever that lacks is no younger than the term.
    pub fn set_sightings(&mut self, earlier: Sightings) {
        self.runs.sightings = earlier;
        self.runs.sightings.push(self.last_event, self.polled_at);
    }

    /// Tells everyone who is still waiting to ask the next leader.
    pub fn depose(self, cx: &mut Context, successor: Leadership) {
        let callers = (self.transfers.into_callers())
            .chain(self.commons.read_index.into_callers())
            .chain(self.commons.recovery.into_callers())
            .chain(self.reads.into_callers())
            .chain(self.subscriptions.into_callers())
            .chain(self.admin.into_callers())
            .chain(self.holds.into_callers())
            .chain(self.freezes.into_callers())
            .chain(self.bounds.into_callers())
            .chain(self.runs.into_callers())
            .chain(self.cuts.into_callers());
        callers.for_each(|caller| cx.answer(caller, Err(Refusal::Deposed(successor))));
    }

    pub fn hand_over(&mut self, now: Instant, to: Option<Seat>) {
        if self.handover.begin(to) {
            self.commons.speculation.set_willing(self.handover.allows_instant());
            self.commons.proposer.mark_urgent();
            self.stirred = Some(now);
        }
    }

    /// Takes no more changes, and logs the pause for this attempt to double the shards, unless that is over.
    pub fn pause(&mut self, now: Instant, books: &Books, attempt: ReshardAttempt, plan: Box<[u8]>) {
        self.commons.pause.begin(books, attempt, plan);
        self.stirred = Some(now);
    }

    /// Logs a `Resume` or a `Double`, if that is for the pause under way.
    pub fn end_pause(&mut self, now: Instant, books: &Books, step: ReshardStep) {
        self.commons.pause.end(books, &mut self.commons.proposer, step);
        self.stirred = Some(now);
    }

    /// Whether it takes no changes, because its books are paused or are about to be.
    #[inline]
    pub fn is_pausing(&self) -> bool {
        self.commons.pause.is_on()
    }

    /// The attempt that it is pausing for, unless a step of it is uncommitted.
    pub fn paused_for(&self, books: &Books) -> Option<ReshardAttempt> {
        self.commons.pause.attempt(books)
    }

    /// Logs these settings of the cluster file, ahead of all that it decides by them.
    pub fn log_settings(&mut self, now: Instant, settings: FileSettings) {
        self.commons.proposer.push_urgent(Op::Configure(settings));
        self.stirred = Some(now);
    }

    /// Goes by the [rules](Settings::with_rules_of) of `settings` from now on.
    pub fn reconfigure(&mut self, cx: &mut Context, settings: Settings) {
        if !planted::bug("set-waits-for-next-leader") {
            self.commons.speculation.set_limits(limits(&settings));
        }
        // A shorter timeout can make lots overdue at once.
        self.commons.unwind(cx);
        self.commons.peers.reconfigure(cx.now, &self.settings, &settings);
        self.transfers.retention().reconfigure(cx.now, &settings);
        self.settings = settings;
    }

    /// Shrinks its limits on requests to come to so many bytes in all.
    pub fn set_allowance(&mut self, bytes: usize) {
        self.commons.budgets.set_allowance(bytes);
        self.transfers.inflight().set_capacity(self.commons.budgets.in_flight_max());
        self.subscriptions.set_notices_max(self.commons.budgets.notices_max());
    }

    /// What counts against those limits.
    pub fn held_bytes(&self) -> usize {
        self.commons.budgets.held_bytes()
            + self.transfers.len() * IN_FLIGHT_BYTES
            + self.subscriptions.notice_count() * NOTICE_BYTES
    }

    /// Tells it what the fullest of its shard's servers has room for.
    pub fn set_room(&mut self, room: Room) {
        self.room = room;
        self.commons.speculation.set_room_for_holds(room >= Room::Holds);
    }

    /// Tells it how many machines the cluster has, which sets the pace of its polls as a hub.
    pub fn set_machines(&mut self, machines: usize) {
        self.roll.set_machines(self.commons.peers.shard_count(), machines);
    }

    pub fn set_sharing(&mut self, sharing: crate::Sharing) {
        self.commons.proposer.set_sharing(sharing);
        self.commons.peers.set_sharing(sharing);
    }

    pub fn set_lease(&mut self, lease: Option<Instant>) {
        self.commons.speculation.set_lease(lease);
    }

    /// Whether no other leader can have been elected yet, as far as clocks can tell.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.commons.speculation.has_lease(now)
    }

    /// A backup is about to read the events that are next to be forgotten.
    pub fn hold_horizon(&mut self, now: Instant) {
        self.transfers.retention().readers().note_checkpoint(now);
    }

    pub fn shelving(&mut self) -> &mut Shelving {
        &mut self.commons.shelving
    }

    /// What its server has last told it of the store.
    pub fn shelving_news(&self) -> &Shelving {
        &self.commons.shelving
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn peers(&self) -> &Peers {
        &self.commons.peers
    }

    pub fn peers_mut(&mut self) -> &mut Peers {
        &mut self.commons.peers
    }

    /// A shard that owes an answer to a roll call, and to which a route should be looked for.
    pub fn poll_silent_shard(&mut self, now: Instant) -> Option<ShardId> {
        self.roll.poll_search(now, &mut self.commons.peers)
    }

    pub fn strain(&self) -> Option<Duration> {
        self.commons.proposer.strain()
    }

    /// Whether other leaders are waiting for it as their hub, or anybody for a read index.
    pub fn is_awaited(&self) -> bool {
        self.roll.next_hub_work().is_some() || !self.commons.read_index.is_empty()
    }

    /// It may be so much later than the time that it is polled with.
    pub fn set_clock_doubt(&mut self, doubt_ms: u64) {
        self.commons.speculation.set_clock_doubt(doubt_ms);
        self.transfers.set_clock_doubt(doubt_ms);
        self.dating.set_doubt(doubt_ms);
    }

    pub fn is_leaving(&self) -> bool {
        self.handover.has_begun()
    }

    /// Whether nothing that a client has asked for is uncommitted.
    pub fn is_at_rest(&self) -> bool {
        self.commons.speculation.exposure().count == 0
            && !self.transfers.is_any_waiting()
            && self.commons.proposer.is_idle()
    }

    pub fn lots(&self, now: Instant) -> Vec<Lot> {
        cuts::lots(now, &self.commons.speculation)
    }

    fn wall_ms_at(&self, now: Instant) -> u64 {
        self.wall_ms + (now - self.polled_at).as_millis() as u64
    }

    pub fn status(&self, now: Instant, books: &Books) -> LeaderStatus {
        let wall_ms = self.wall_ms_at(now);
        LeaderStatus {
            wall_ms,
            joiner: self.copy_progress.filter(|&(_, until)| now < until).map(|(it, _)| it),
            strain_us: self.strain().map_or(0, |strain| strain.as_micros() as u64),
            ..speculating::status(
                &self.commons.speculation,
                self.commons.peers.status(books, wall_ms),
            )
        }
    }
}

/// Requests from clients.
impl Leader {
    /// A hint that these transfers are about to be submitted.
    pub fn anticipate(&self, books: &Books, archive: &impl Archive, transfers: &[&Transfer]) {
        self.transfers.anticipate(transfers);
        let in_books = || books.anticipate(transfers.iter().copied(), archive);
        self.commons.speculation.anticipate(transfers, in_books);
    }

    /// Takes a request, and answers it now or later. A refusal is for the caller to send.
    pub fn serve(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        match request {
            Request::Submit { transfer, tier, handling, after } => {
                let tier = Submission::tier(&transfer, tier);
                let sender = Watcher::new(cx.now, caller, tier, Interest::Sender);
                let submission = Submission { transfer, handling, after, sender };
                let result = self.transfers.submit(cx, &mut self.commons, submission);
                result.inspect_err(|_| cx.counters.refused += 1)?;
            }
            Request::Group(members) => {
                let families = self.settings.families(cx.books.shards());
                self.transfers.submit_group(cx, &mut self.commons, caller, members, families)?
            }
            Request::Cancel(transfer) => {
                self.transfers.cancel(cx, &mut self.commons, caller, transfer)?
            }
            Request::Lookup { ticket: Some(ref ticket), .. } => {
                let is_stuck = self.commons.peers.is_stuck(cx.books, &ticket.transfer);
                let bytes = follow_up_bytes(&ticket.transfer, &[]);
                let permit = self.commons.budgets.admit_follow_up(caller, bytes, is_stuck)?;
                self.reads.add(permit, Task::Request(request));
            }
            Request::Lookup { id, ticket: None, wait } if is_only_on_shelf(cx.books, &id) => {
                check_wallets(cx.books, &[id.wallet])?;
                let permit = self.commons.budgets.admit(caller, Class::Lookup, 0)?;
                let recall = Deferred::Client(permit, Task::Recall(id, wait));
                self.commons.read_index.defer(cx.now, recall);
            }
            Request::Lookup { ticket: None, .. } => {
                self.reads.add(
                    self.commons.budgets.admit(caller, Class::Lookup, 0)?,
                    Task::Request(request),
                );
            }
            Request::Balances(_)
            | Request::History { .. }
            | Request::Holds { .. }
            | Request::RecentHistory { .. }
            | Request::Statement(_)
            | Request::Search(..)
            | Request::Feed { after: None, .. }
            | Request::Lots
            | Request::Wallets(_)
            | Request::Span(_)
            | Request::Grants
            | Request::TokenLimits
            | Request::AdminActs
            | Request::CutFrom { .. }
            | Request::Close(_)
            | Request::CloseAfter(..)
            | Request::Freeze(..)
            | Request::Bound(..)
            | Request::Void(_) => {
                let request = fit_page(&mut self.commons.budgets, request);
                let (class, bytes) = check_read(cx.books, &request)?;
                let permit = self.commons.budgets.admit(caller, class, bytes)?;
                self.commons.read_index.defer(cx.now, Deferred::read(permit, request));
            }
            Request::Run(_) => {
                let (class, bytes) = needs_to_wait(request.needs().gate);
                let permit = self.commons.budgets.admit(caller, class, bytes)?;
                self.commons.read_index.defer(cx.now, Deferred::read(permit, request));
            }
            Request::Open(wallets) => self.open(cx, caller, wallets, Asset::DEFAULT)?,
            Request::OpenAs(wallets, asset) => self.open(cx, caller, wallets, asset)?,
            Request::Set(changes) => {
                self.admin.set(cx, &mut self.commons, caller, changes, &self.settings)?;
            }
            Request::Recover(outcomes) => {
                self.transfers.check_load(cx, &self.commons)?;
                self.commons.recover(cx, caller, outcomes)?;
            }
            Request::Store(_) if self.is_pausing() => return Err(Refusal::Undecided),
            Request::Store(target) => self.admin.attach(cx, &mut self.commons, caller, target)?,
            Request::Upgrade(stage) => self.admin.upgrade(cx, &mut self.commons, caller, stage)?,
            Request::Checkpoint(number) => {
                self.cuts.check_number(number)?;
                let permit = self.commons.budgets.admit(caller, Class::Audit, 0)?;
                self.cuts.cut(cx, &mut self.commons, number);
                self.cuts.await_sum(permit, number);
            }
            Request::Feed { after: Some(after), wallet, limit } => {
                check_wallets(cx.books, wallet.as_slice())?;
                let readers = self.transfers.retention().readers();
                readers.note_feed(cx.now, cx.books.horizon(), after.event);
                let permit = self.commons.budgets.admit(caller, Class::Feed, 0)?;
                let mut reader = self.subscriptions.open(cx.now, after, wallet, limit);
                if cx.books.horizon().is_closing_in_on(after.event) {
                    reader.hurry(cx.now);
                }
                if reader.is_a_page_behind(cx.books) {
                    self.reads.add(permit, Task::Feed(reader));
                } else {
                    self.subscriptions.enter(permit, reader);
                }
                self.commons.speculation.set_watched(true);
            }
            Request::Keep { backup, after } => {
                if after < cx.books.horizon().forgotten() {
                    return Err(Refusal::CheckpointGone(cx.books.checkpoint()));
                }
                self.transfers.retention().readers().note_backup(cx.now, backup, after);
                cx.answer(caller, Ok(Reply::Done));
            }
            Request::HandOver(to) => {
                self.handover.check_seat(to)?;
                self.record(cx.now, caller, "hand over the leadership".into());
                self.hand_over(cx.now, to);
                cx.answer(caller, Ok(Reply::Done));
            }
            Request::Pages { .. }
            | Request::Ping
            | Request::Status
            | Request::Authorize(_)
            | Request::Describe
            | Request::Grant(_)
            | Request::GrantWithin(_)
            | Request::Reconfigure(_)
            | Request::Move(_)
            | Request::CopyAndMove(_)
            | Request::Serves(..)
            | Request::Ready
            | Request::Reshard(_)
            | Request::Fault(_) => unreachable!("the replica answers {request:?} itself"),
        }
        Ok(())
    }

    fn open(
        &mut self,
        cx: &Context,
        caller: Caller,
        ids: Vec<WalletId>,
        asset: Asset,
    ) -> Result<(), Refusal> {
        check_wallets(cx.books, &ids)?;
        self.transfers.check_load(cx, &self.commons)?;
        let wallets_max = match self.room {
            Room::WalletsAndHolds => self.settings.wallets_max,
            Room::Holds | Room::Nothing => cx.books.wallet_count(),
        };
        self.admin.open(cx, &mut self.commons, caller, (ids, asset), wallets_max)
    }

    /// Proposes a change of a token's rights.
    pub fn grant(
        &mut self,
        cx: &Context,
        caller: Caller,
        rights: (Grant, Option<TokenLimits>),
        root: TokenHash,
    ) -> Result<(), Refusal> {
        self.admin.grant(cx, &mut self.commons, caller, rights, root)
    }

    /// Records an administrative act of the caller's token. Call it before the act's op is proposed.
    pub fn record(&mut self, now: Instant, caller: Caller, what: String) {
        self.admin.record(now, &mut self.commons, caller, what);
    }

    /// Fails unless this is the second time of [asking](Request::is_asked_twice) for a change to the whole shard.
    pub fn admit_change(&mut self, caller: Caller, change: Request) -> Result<(), Refusal> {
        self.admin.admit_change(self.polled_at, caller.session, Subject::Shard, change)
    }

    /// Proposes the cluster file `next`, in which one of this shard's seats has moved, or has a joiner.
    /// If a client has ordered that, `order` has when, who, and what to [record](Self::record).
    pub fn propose_move(
        &mut self,
        order: Option<(Instant, Caller, String)>,
        next: &Cluster,
    ) -> Result<(), Refusal> {
        if self.is_pausing() {
            return Err(Refusal::Invalid("the shards are being doubled; try again later".into()));
        }
        let op = self.admin.begin_move(order.as_ref().map(|&(_, caller, _)| caller), next)?;
        if let Some((now, caller, what)) = order {
            self.record(now, caller, what);
        }
        self.commons.proposer.push_urgent(op);
        Ok(())
    }

    /// Fails if the caller's token has expired or is being revoked.
    pub fn check_token(&self, cx: &Context, caller: Caller) -> Result<(), Refusal> {
        self.commons.tokens.check_token(cx, caller)
    }

    /// Takes a ticket whose token has ended, and says whether its payment's end has yet to be recorded.
    ///
    /// Its bearer is told nothing. But it may be the last who knows of a payment that was lost, and
    /// that revert must still reach the streams.
    pub fn settle_ticket(
        &mut self,
        cx: &mut Context,
        ticket: Box<Ticket>,
        may_show: impl FnOnce(Recipient) -> bool,
    ) -> bool {
        let id = ticket.transfer.id.clone();
        if !cx.books.secret().and_then(|secret| ticket.recipient(secret)).is_some_and(may_show) {
            return false;
        }
        let is_decided = cx.books.knows(&id, cx.archive);
        if is_decided && !cx.books.is_superseded(&ticket.transfer, cx.archive) {
            return false;
        }
        if is_decided || !self.transfers.contains(&id) {
            let nobody = Caller { session: Session::MAX, request: 0, token: TokenId::default() };
            let bytes = follow_up_bytes(&ticket.transfer, &[]);
            let Ok(permit) = self.commons.budgets.admit(nobody, Class::FollowUp, bytes) else {
                return true;
            };
            let need =
                self.transfers.inflight().lookup(cx, permit, id.clone(), Some(ticket), Tier::Fast);
            let is_unrecorded = matches!(need, Ok(Need::Supersede(_)));
            need.into_iter().for_each(|need| self.transfers.meet(cx, &mut self.commons, need));
            if is_decided {
                return is_unrecorded;
            }
        }
        self.transfers.contains(&id)
    }

    /// Holds a request back until a read index has shown that its token was valid.
    pub fn confirm(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        let (class, bytes) = needs_to_wait(request.needs().gate);
        let permit = self.commons.budgets.admit(caller, class, bytes);
        self.commons.read_index.defer(now, Deferred::unconfirmed(permit, request)?);
        Ok(())
    }

    /// The next request that has been confirmed. Serving it may leave work for another poll.
    pub fn next_confirmed(&mut self) -> Option<(Caller, Request)> {
        self.commons.tokens.pop_confirmed().inspect(|_| self.stirred = Some(self.polled_at))
    }

    /// Serves the payments that found the lease lapsed. It is back, and a later one has come.
    pub fn release_payments(&mut self, cx: &mut Context) {
        if !self.commons.read_index.has_payments() {
            return;
        }
        for (permit, request) in self.commons.read_index.take_payments() {
            self.serve_deferred(cx, permit, request);
        }
    }

    fn serve_deferred(&mut self, cx: &mut Context, permit: Permit, request: Request) {
        let caller = permit.caller;
        // A resend needs its room again.
        drop(permit);
        self.serve_or_refuse(cx, caller, request);
    }

    pub fn serve_or_refuse(&mut self, cx: &mut Context, caller: Caller, request: Request) {
        let result = self.check_token(cx, caller).and_then(|()| self.serve(cx, caller, request));
        if let Err(refusal) = result {
            cx.answer(caller, Err(refusal));
        }
    }
}

/// Messages from other shards.
impl Leader {
    pub fn handle_link(&mut self, cx: &mut Context, from: Node, message: LinkMessage) {
        if let Some(message) = self.intake.admit(from, message) {
            self.take_message(cx, from, message);
        }
    }

    fn take_message(&mut self, cx: &mut Context, from: Node, message: LinkMessage) {
        let (peer, has_lease) = (from.shard, self.has_lease(cx.now));
        let reaction = self.commons.peers.get_mut(peer).receive(cx, from.seat, message, has_lease);
        let Some(reaction) = reaction else { return };
        if reaction.is_new_term {
            self.roll.expect_back(cx.now, &mut self.commons.peers, peer);
        }
        if reaction.open {
            self.roll.call(cx.now, &mut self.commons.peers, peer);
        }
        if let Some(frame) = reaction.frame {
            self.take_frame(cx, peer, frame);
        }
        self.commons.peers.get_mut(peer).end_message(cx.now);
    }

    fn take_frame(&mut self, cx: &mut Context, peer: ShardId, frame: Frame) {
        let Frame { term, committed, checkpoint, items, .. } = frame;
        let first_op = self.commons.proposer.queued().len();
        let last_query = self.commons.peers.get(peer).queries.last();
        // What the sender did after its cut must come after ours.
        if !planted::bug("credit-before-cut") {
            self.cuts.cut(cx, &mut self.commons, checkpoint);
        }
        let payments = items.iter().take(2 * ANTICIPATED_MAX).filter_map(Item::payment);
        self.commons.speculation.anticipate_arrivals(cx.books, peer, payments);
        if items.into_iter().any(|item| self.take_item(cx, (peer, term), item).is_err()) {
            self.commons.suspect(cx.now, peer);
        } else {
            let through = self.commons.peers.get(peer).queries.last();
            if through > last_query {
                self.commons.read_index.defer(cx.now, Deferred::Queries(peer, through));
            }
            let incoming = self.commons.speculation.exposure().incoming;
            cx.counters.incoming_peak = cx.counters.incoming_peak.max(incoming);
        }
        // The evidence goes first, since the frame's ops may be split among entries.
        let has_ops = self.commons.proposer.queued().len() > first_op
            || self.commons.recovery.is_holding(peer);
        let evidence =
            self.commons.peers.get_mut(peer).evidence(cx.books, (term, committed), has_ops);
        self.commons.proposer.insert(first_op, evidence);
    }

    fn take_item(
        &mut self,
        cx: &mut Context,
        from: (ShardId, Term),
        item: Item,
    ) -> Result<(), Disagreement> {
        let (now, books, (peer, _)) = (cx.now, cx.books, from);
        match item {
            Item::Channel(item) => {
                self.transfers.take_channel_item(cx, &mut self.commons, from, item)?
            }
            Item::Offer(item) => {
                if let OfferItem::Fresh(offer) | OfferItem::Stale(offer) = &item {
                    self.transfers.note_offer(now, offer);
                }
                self.commons.speculation.take_offer_item(cx, &mut self.commons.peers, peer, item);
            }
            Item::Control(item) => {
                if let Some(receipts) = self.commons.peers.take_control_item(cx, from, item) {
                    self.transfers.tell_debited(cx, peer, receipts);
                }
            }
            Item::Roll(item) => {
                if let Some(question) = self.roll.receive(now, &mut self.commons.peers, from, item)
                {
                    self.commons.read_index.defer(now, Deferred::Roll(question));
                }
            }
            Item::Funding(FundingItem::Query(query)) => {
                self.transfers.answer_query(cx, &mut self.commons, peer, query, false)
            }
            Item::Funding(FundingItem::Reply(query, coming)) => {
                // It may have brought along a receipt that somebody is waiting for.
                self.commons.proposer.mark_urgent();
                self.transfers.take_funding_reply(now, &query, coming);
            }
            Item::Funding(FundingItem::Delayed(notice)) => self.transfers.take_notice(now, notice),
            Item::Refund(RefundItem::Query(query)) => {
                self.commons.read_index.defer(now, Deferred::Refund(peer, query));
            }
            Item::Refund(RefundItem::Reply(query, paid)) => {
                self.transfers.refunds().take_reply(query, paid, None)
            }
            Item::Refund(RefundItem::Unreadable(query, why)) => {
                self.transfers.refunds().take_failure(now, query, why)
            }
            Item::Refund(RefundItem::Vouched(query, paid, voucher)) => {
                // A damaged reply counts as lost, so that it cannot stop this leader.
                if query.payment.voucher(query.payee, paid) == voucher {
                    self.transfers.refunds().take_reply(query, Some(Ok(paid)), Some(voucher));
                }
            }
            Item::Payee(PayeeItem::Query(payee)) => {
                let reply = PayeeItem::Reply(payee, books.wallet(payee).is_some());
                self.commons.peers.get_mut(peer).link.send(now, Priority::Awaited, reply);
            }
            Item::Payee(PayeeItem::Reply(payee, is_opened)) => {
                self.transfers.payees().take_reply(now, payee, is_opened)
            }
            Item::Witness(item) => {
                self.commons.peers.take_witness_item((now, books), peer, item, |op| {
                    self.commons.proposer.extend([op])
                })
            }
            Item::Seat(item) => self
                .commons
                .proposer
                .extend(self.commons.peers.get_mut(peer).take_seat_item(books, item)),
        }
        Ok(())
    }
}

/// The echo, by which its host serves the read indexes and roll calls of all its leaders at once.
impl Leader {
    pub fn set_polling(&mut self, polling: Polling) {
        self.roll.set_polling(polling);
    }

    /// The roll calls that it has got as a hub, each with its caller.
    pub fn drain_roll_calls(&mut self) -> impl Iterator<Item = (ShardId, PollRequest)> {
        self.roll.drain_for_echo()
    }

    /// The calls in a poll to whose wallets it may have money on its way.
    pub fn calls_paid(&self, books: &Books, poll: &Poll) -> Vec<(ShardId, RollCall)> {
        roll::calls_paid(books, &self.commons.peers, poll).collect()
    }

    /// Flushes its links to the shards that made those calls.
    pub fn flush_for(&mut self, now: Instant, process: u64, calls: &[(ShardId, RollCall)]) {
        roll::flush(now, &mut self.commons.peers, LeaderId { term: self.term, process }, calls);
    }

    pub fn handle_echo_result(&mut self, now: Instant, caller: ShardId, result: PollResult) {
        self.roll.pass_on(now, &mut self.commons.peers, caller, result);
    }
}

/// Ops that have committed.
impl Leader {
    /// The entry with this index, which has committed. Keeping it spares decoding it.
    pub fn take_round(&mut self, now: Instant, index: u64) -> Batch {
        self.commons.proposer.take(now, index)
    }

    /// `op`, the oldest that this leader proposed, has just been applied.
    pub fn applied(&mut self, cx: &mut Context, op: &Op) {
        self.stirred = Some(cx.now);
        self.commons.speculation.applied(cx.books, op);
        let last = cx.books.last_event();
        let events = std::mem::replace(&mut self.last_event, last) + 1..=last;
        match op {
            Op::Post(transfer, acceptance) => {
                self.posted(cx, transfer, acceptance);
                if draws_on_hold(transfer) {
                    self.holds.applied(cx, events);
                }
            }
            Op::Group(members) => {
                self.group_posted(cx, members);
                if members.iter().any(|(it, _)| draws_on_hold(it)) {
                    self.holds.applied(cx, events);
                }
            }
            Op::Credit { source, receipt, .. } => {
                self.transfers.retention().note_credited(&receipt.transfer.id);
                self.transfers.credited(cx, &mut self.commons, *source, receipt)
            }
            Op::Reject(transfer, why, cap) => {
                self.transfers.inflight().rejected(cx, transfer, *why, *cap);
                self.transfers.member_decided(cx, &self.commons.peers, transfer);
            }
            Op::Revert(transfer, reason, cause) => {
                self.transfers.inflight().reverted(cx, transfer, *reason, cause.clone())
            }
            Op::Supersede(transfer) => self.transfers.inflight().superseded(cx, transfer),
            Op::Release(..) => self.holds.applied(cx, events),
            Op::Bound(wallet, _) => self.bounds.applied(cx, &self.commons.speculation, *wallet),
            Op::Freeze(wallet, _) => self.freezes.applied(cx, &self.commons.speculation, *wallet),
            Op::Open(_) | Op::OpenAs(..) | Op::Close(_) | Op::Upgrade(_) => self.admin.finish(cx),
            Op::Set(_) => self.admin.finish_set(cx),
            Op::Store(_) => {
                // That was another store's proof.
                self.commons.shelving.proven = 0;
                self.admin.finish(cx);
            }
            Op::Recover(_) => {
                self.transfers.forget_recalled_tallies(cx.now);
                self.commons.recovered(cx);
            }
            Op::RefuseClose(_) => self.admin.finish_refusal(cx),
            Op::Grant(_) => {
                self.admin.finish(cx);
                self.subscriptions.dismiss();
            }
            Op::Move(_) => {
                self.admin.finish_move(cx);
                self.copy_progress = None;
            }
            Op::Witness(..) | Op::WitnessAll(_) | Op::Lineage(..) => {
                self.commons.peers.witnessed(op)
            }
            Op::Cut(_) => self.cuts.applied(cx.books, &self.commons.peers),
            Op::Reshard(_) => self.commons.pause.follow(cx.books, &mut self.commons.proposer),
            Op::Act(_) => self.admin.recorded(),
            Op::Run(facts) => {
                self.runs.sightings.note(op, cx.books, cx.now);
                self.runs.applied(cx, facts);
            }
            Op::TrimGrants(..)
            | Op::Setbacks(_)
            | Op::By(_)
            | Op::Limit(..)
            | Op::Settle(..)
            | Op::Begin(..)
            | Op::Forget(_)
            | Op::Pace(_)
            | Op::Shelf(_)
            | Op::StoreLag(_)
            | Op::Doubt
            | Op::EndDoubt(_)
            | Op::Keep(..)
            | Op::RecordedBy(..)
            | Op::Configure(_)
            | Op::Succeed(_)
            | Op::SealKey(..) => {}
        }
    }

    #[inline(never)]
    fn posted(&mut self, cx: &mut Context, transfer: &Transfer, acceptance: &Acceptance) {
        self.transfers.inflight().posted(cx, &mut self.commons.peers, transfer, acceptance);
    }

    #[inline(never)]
    fn group_posted(&mut self, cx: &mut Context, members: &[(Transfer, Acceptance)]) {
        for (member, acceptance) in members {
            self.posted(cx, member, acceptance);
            self.transfers.member_decided(cx, &self.commons.peers, member);
        }
    }
}

#[inline(always)]
fn draws_on_hold(transfer: &Transfer) -> bool {
    transfer.capture().is_some() || transfer.takeover().is_some()
}

/// Read indexes, and the reads that they let through.
impl Leader {
    /// A majority has confirmed the read indexes through this number.
    pub fn handle_read_index(&mut self, cx: &mut Context, passed: u64) {
        self.stirred = Some(cx.now);
        while let Some((since, deferred)) = self.commons.read_index.pop(passed) {
            self.roll.set_read_index_time(cx.now - since);
            match deferred {
                Deferred::Client(permit, task) => self.reads.add(permit, task),
                Deferred::Balance(permit, wallet) => self.reads.add_balance(permit, wallet),
                Deferred::Payment(permit, request) => self.serve_deferred(cx, permit, request),
                Deferred::Suspicion(peer) => self.commons.peers.halt(peer),
                Deferred::Refund(peer, query) => self.transfers.refunds().take_query(peer, query),
                Deferred::Roll(question) => question.answer(cx, &mut self.commons.peers),
                Deferred::Queries(peer, through) => {
                    let queries = self.commons.peers.get_mut(peer).queries.take(through);
                    queries.into_iter().for_each(|query| {
                        self.transfers.answer_query(cx, &mut self.commons, peer, query, true)
                    });
                }
            }
        }
    }

    /// Schedules the readers whose wait is over, and takes one turn's steps.
    fn serve_reads(&mut self, cx: &mut Context, sums: &dyn Sums) {
        let books = cx.books;
        for (permit, checkpoint) in self.cuts.take_summed(books, sums) {
            self.reads.add(permit, Task::Request(Request::CutFrom { checkpoint, from: 0 }));
        }
        for (permit, reader) in
            self.subscriptions.poll(cx, self.commons.speculation.drain_notices())
        {
            self.reads.add(permit, Task::Feed(reader));
        }
        self.commons.speculation.set_watched(self.subscriptions.is_watched());

        let fetched = self.reads.take_fetched(cx, &self.commons);
        for step in self.reads.begin_turn().into_iter().chain(fetched) {
            self.step_and_answer(cx, sums, step);
        }
        self.reads.answer_singles(cx, &self.commons.speculation, &self.commons.tokens);
        while let Some(step) =
            self.reads.next(cx, &self.commons.shelving, |it| self.subscriptions.query(books, it))
        {
            let (answered, is_single) = (cx.responses.len(), matches!(step.task, Task::Balance(_)));
            let cost = self.step_and_answer(cx, sums, step);
            let answers = if is_single { &[] } else { &cx.responses[answered..] };
            self.reads.charge(cost, answers.iter().map(|(_, answer, _)| answer));
        }
    }

    fn step_and_answer(&mut self, cx: &mut Context, sums: &dyn Sums, step: Step) -> Cost {
        let (caller, mut cost) = (step.permit.caller, 0);
        if let Some(result) = self.step(cx, sums, step, &mut cost).transpose() {
            cx.answer(caller, result);
        }
        cost
    }

    /// Takes one step of a read. Returns its answer, unless it has been handed on.
    fn step(
        &mut self,
        cx: &mut Context,
        sums: &dyn Sums,
        Step { permit, task, events }: Step,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        self.commons.tokens.check_token(cx, permit.caller)?;
        match task {
            Task::Request(request) => self.first_step(cx, sums, permit, request, cost),
            Task::Confirmed(request) => {
                if matches!(request, Request::Pages { .. } | Request::Reconfigure(_)) {
                    *cost += BULK_COST;
                }
                self.commons.tokens.push_confirmed(permit.caller, request);
                Ok(None)
            }
            Task::Inquiry(inquiry) => {
                *cost += LOOKUP_COST;
                self.transfers.inquire(cx, &mut self.commons, inquiry.with_permit(permit));
                Ok(None)
            }
            Task::Feed(mut reader) => {
                let reply = self.subscriptions.step(cx, events, &mut reader, cost)?;
                if reply.is_none() && reader.is_at_end(cx.books) {
                    self.subscriptions.park(permit, reader);
                } else if reply.is_none() {
                    self.reads.resume(permit, Task::Feed(reader));
                }
                Ok(reply)
            }
            Task::Recall(..) => unreachable!("the reads answer it when its events have come"),
            Task::Balance(_)
            | Task::Balances(_)
            | Task::History(_)
            | Task::Statement(_)
            | Task::Span(_) => {
                self.reads.step(cx, &self.commons.speculation, Step { permit, task, events }, cost)
            }
        }
    }

    #[expect(clippy::wildcard_enum_match_arm, reason = "the rest only read the books")]
    fn first_step(
        &mut self,
        cx: &mut Context,
        sums: &dyn Sums,
        permit: Permit,
        request: Request,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        let books = cx.books;
        match request {
            Request::Feed { after: None, .. } => {
                self.commons.speculation.set_watched(true);
                return Ok(Some(self.subscriptions.end(cx)));
            }
            Request::CutFrom { checkpoint, from } => {
                return self.cuts.read(books, sums, checkpoint, from, cost).map(Some);
            }
            Request::Lookup { id, ticket, wait } => {
                *cost += LOOKUP_COST;
                check_wallets(books, &[id.wallet])?;
                let need = self.transfers.inflight().lookup(cx, permit, id, ticket, wait)?;
                self.transfers.meet(cx, &mut self.commons, need);
            }
            Request::Close(id) | Request::CloseAfter(id, _) => {
                let version =
                    if let Request::CloseAfter(_, it) = request { Some(it) } else { None };
                let parts = (&mut self.commons, &self.transfers);
                return self.admin.close(cx, parts, permit, (id, version), cost);
            }
            Request::Void(id) => {
                *cost += LOOKUP_COST;
                self.transfers.check_load(cx, &self.commons)?;
                return self.holds.void(cx, &mut self.commons, &mut self.transfers, permit, id);
            }
            Request::Run(request) => {
                let parts = (&mut self.commons, &self.transfers);
                return self.runs.serve(cx, parts, permit, *request, cost);
            }
            Request::Bound(id, change, version) => {
                self.transfers.check_load(cx, &self.commons)?;
                return self.bounds.serve(cx, &mut self.commons, permit, (id, change, version));
            }
            Request::Freeze(id, _) if admin::is_closed(books, &self.commons.speculation, id)? => {
                return self.first_step(cx, sums, permit, Request::Balances(vec![id]), cost);
            }
            Request::Freeze(id, freeze) => {
                return self.freezes.serve(cx, &mut self.commons, permit, id, freeze);
            }
            read => return self.reads.begin(cx, &self.commons.speculation, permit, read, cost),
        }
        Ok(None)
    }
}

/// The time.
impl Leader {
    /// Does all that is due. Says whether consensus has been given work.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        wall_ms: u64,
        log: &mut dyn Log,
        sums: &dyn Sums,
    ) -> bool {
        if let Some(op) = self.dating.poll(cx.now, wall_ms) {
            self.commons.proposer.push_urgent(op);
        }
        self.intake.note_poll(cx.now);
        while let Some((from, message)) = self.intake.next() {
            self.take_message(cx, from, message);
        }
        self.polled_at = cx.now;
        self.wall_ms = wall_ms;
        self.commons.tokens.set_clock(cx.now, wall_ms);
        self.transfers.set_clock(wall_ms);
        self.commons.release_receipts(cx);
        self.commons.unwind(cx);
        self.commons.speculation.set_clock(cx.now, wall_ms);
        let is_pausing = self.is_pausing();
        self.commons.speculate(cx.now, |speculation, _| {
            if !is_pausing {
                speculation.expire_holds(cx.now, cx.books);
            }
            speculation.end_abandoned_drains(cx.now);
        });
        self.transfers.review_waiting(cx, &mut self.commons, &mut self.roll, &self.settings);
        if planted::bug("read-without-barrier") {
            self.handle_read_index(cx, u64::MAX);
        }
        self.stirred = None;
        if cx.now >= self.tick_at {
            self.tick(cx);
        }
        cx.counters.direct_roll_calls += u64::from(self.roll.poll(cx.now, &mut self.commons.peers));
        self.serve_reads(cx, sums);
        if let Some(more_at) = self.commons.speculation.next_reverts(cx.now) {
            self.commons.peers.hold_withdrawals(more_at);
        }
        self.commons.peers.flush(
            cx,
            self.commons.proposer.committed(),
            self.commons.proposer.strain(),
        );

        let tentative = self.commons.speculation.exposure().count;
        self.commons.pause.poll(&mut self.commons.proposer, tentative);
        let has_proposed = self.commons.proposer.poll(cx, wall_ms, log);
        let has_asked = self.commons.read_index.poll(log);
        let uncommitted = self.commons.speculation.exposure().count + self.admin.unrecorded();
        let has_left = self.handover.poll(cx.now, uncommitted, log);
        self.commons.speculation.set_willing(self.handover.allows_instant());
        has_proposed || has_asked || has_left
    }

    pub fn next_wake(&self) -> Instant {
        let timers = [
            self.stirred,
            self.intake.next_wake(),
            self.commons.speculation.next_unwind(self.polled_at),
            self.commons.speculation.next_expiry().filter(|_| !self.is_pausing()),
            self.transfers.next_wake(self.polled_at),
            self.roll.next_review(),
            self.roll.next_hub_work(),
            self.commons.proposer.next_wake(),
            self.commons.peers.next_wake(),
            (!self.reads.is_idle()).then_some(self.polled_at),
            self.subscriptions.next_wake(),
        ];
        timers.into_iter().flatten().fold(self.tick_at, Instant::min)
    }

    fn tick(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.tick_at = now + TICK;
        self.transfers.inflight().expire(cx);
        self.commons.read_index.expire(cx);
        self.commons.speculation.trim();
        self.commons.budgets.trim();
        self.commons.tokens.trim(now);
        for peer in self.commons.peers.ids() {
            if let Some(receipts) = self.commons.peers.get_mut(peer).tick(cx) {
                self.transfers.tell_debited(cx, peer, receipts);
            }
            self.roll.remind(now, &mut self.commons.peers, peer);
            self.commons.peers.give_back(now, peer);
        }
        self.roll.review(now, &mut self.commons.peers);
        self.transfers.tick(cx, &mut self.commons);
        self.commons.shelving.wall_ms = self.wall_ms;
        // Only one half of a doubling might commit a step of the pause, and the other would store its events again.
        if let Some(step) = self.commons.shelving.step.take().filter(|_| !self.is_pausing()) {
            self.commons.proposer.extend([Op::Shelf(step.into())]);
        }
        if let Some(from_ms) = self.commons.shelving.lags_from_ms.take() {
            self.commons.proposer.extend([Op::StoreLag(from_ms)]);
        }
        if self.commons.proposer.poll_strain(now) {
            self.commons.peers.share_strain(now, self.commons.proposer.strain().is_some());
        }
        if let Some(number) = self.cuts.due(cx, &self.settings) {
            self.cuts.cut(cx, &mut self.commons, number);
        }
    }
}
