//! The owner of the parts. It routes each event to them, and their effects to each other.
//!
//! Five kinds of event come in, and each has a block below: a client's request, another leader's
//! message, a committed op, a read index that has passed, and the time.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use tollgate_ledger::{
    ANTICIPATED_MAX, Amount, Archive, Asset, Batch, Books, Grant, Op, Reason, ShardId, Status,
    Term, Tier, TokenHash, TokenLimits, Transfer, TransferId, WalletId,
};
use tollgate_speculation::{Cap, Speculation};
use tollgate_wire::{
    Cluster, CopyProgress, LeaderStatus, Leadership, Lot, Node, Refusal, Reply, Request, Seat,
    Settings,
};

use crate::{
    Caller, Context, LeaderId, Log, Poll, PollRequest, PollResult, Polling, RollCall, Sums,
    admin::{self, Admin, OPENING_BYTES, Opening, check_assets},
    admission::{Admission, Decision, Delay, Review},
    budgets::{Budgets, Class, IN_FLIGHT_BYTES, NOTICE_BYTES, Permit},
    cuts::{self, Cuts},
    handover::Handover,
    holds::{HoldRequests, answer_idle_void},
    inflight::{InFlightTable, Need},
    peer::{
        Disagreement, Frame, LinkMessage, Peers, Priority,
        message::{ChannelItem, FundingItem, FundingQuery, Item, OfferItem, RefundItem},
    },
    proposer::Proposer,
    read_index::{Deferred, ReadIndex},
    reads::{Reads, Step, Task},
    refunds::Refunds,
    request::{
        check_overrides, check_read, check_transfer, check_wallets, follow_up_bytes,
        needs_to_confirm,
    },
    retention::Retention,
    roll::{self, RollCalls},
    scheduler::{BULK_COST, Cost, LOOKUP_COST},
    speculating::{self, limits},
    subscriptions::Subscriptions,
    tokens::{Tokens, check_grant, describe_grant},
    watcher::{Inquiry, Interest, Submission, Wait, Watcher},
};

/// How often the slow timers are looked at.
const TICK: Duration = Duration::from_millis(250);
/// How many of those who had joined a refused transfer are served. The others are told to ask again.
const JOINED_SERVED_MAX: usize = 8;

pub struct Leader {
    term: Term,
    settings: Settings,

    speculation: Speculation,
    peers: Peers,

    admission: Admission,
    inflight: InFlightTable,
    proposer: Proposer,
    roll: RollCalls,
    read_index: ReadIndex,
    reads: Reads,
    subscriptions: Subscriptions,
    cuts: Cuts,
    retention: Retention,
    admin: Admin,
    holds: HoldRequests,
    refunds: Refunds,
    tokens: Tokens,
    handover: Handover,
    budgets: Budgets,

    /// What the shard's joiner has last reported, and until when that counts as a sign of life.
    pub copy_progress: Option<(CopyProgress, Instant)>,
    /// The seat whose joiner has had to copy again, because the log had left it behind.
    pub keeps_log_for: Option<Seat>,

    /// When the last poll was, by the monotonic clock and by the wall clock.
    polled_at: Instant,
    wall_ms: u64,
    tick_at: Instant,
    /// Set while something has happened that the next poll must look at.
    stirred: Option<Instant>,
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
        let secret = *books.secret().expect("a term begins by making sure of it");
        let peers = Peers::new(now, term, seats, books, settings);
        let budgets = Budgets::default();
        let mut retention = Retention::new(now, settings, books);
        let mut proposer = Proposer::new(now, settings);
        proposer.extend(retention.advance([]));
        let mut speculation = Speculation::new(term, limits(settings));
        speculation.set_clock(now, wall_ms);
        Self {
            term,
            settings: settings.clone(),
            speculation,
            roll: RollCalls::new(now, term, &peers),
            peers,
            admission: Admission::new(now),
            inflight: InFlightTable::new(term, secret, budgets.in_flight_max()),
            proposer,
            read_index: ReadIndex::default(),
            reads: Reads::new(),
            subscriptions: Subscriptions::new(now, term, books.last_event()),
            cuts: Cuts::new(now, books),
            retention,
            admin: Admin::default(),
            holds: HoldRequests::default(),
            refunds: Refunds::new(now, term),
            tokens: Tokens::default(),
            handover: Handover::new(seat, seats),
            budgets,
            copy_progress: None,
            keeps_log_for: None,
            polled_at: now,
            wall_ms,
            tick_at: now,
            stirred: Some(now),
        }
    }

    /// Tells everyone who is still waiting to ask the next leader.
    pub fn depose(self, cx: &mut Context, successor: Leadership) {
        let callers = (self.inflight.into_callers().into_iter())
            .chain(self.admission.into_callers())
            .chain(self.read_index.into_callers())
            .chain(self.reads.into_callers())
            .chain(self.subscriptions.into_callers())
            .chain(self.admin.into_callers())
            .chain(self.holds.into_callers())
            .chain(self.cuts.into_callers());
        callers.for_each(|caller| cx.answer(caller, Err(Refusal::Deposed(successor))));
    }

    pub fn hand_over(&mut self, now: Instant, to: Option<Seat>) {
        if self.handover.begin(to) {
            self.speculation.set_willing(self.handover.allows_instant());
            self.proposer.mark_urgent();
            self.stirred = Some(now);
        }
    }

    /// Goes by `settings` from now on. They differ from the last in the changeable ones at most.
    pub fn reconfigure(&mut self, cx: &mut Context, settings: Settings) {
        if !planted::bug("set-waits-for-next-leader") {
            self.speculation.set_limits(limits(&settings));
        }
        // A shorter timeout can make lots overdue at once.
        self.unwind(cx);
        self.peers.reconfigure(cx.now, &self.settings, &settings);
        self.settings = settings;
    }

    /// Shrinks its limits on requests to come to so many bytes in all.
    pub fn set_allowance(&mut self, bytes: usize) {
        self.budgets.set_allowance(bytes);
        self.inflight.set_capacity(self.budgets.in_flight_max());
        self.subscriptions.set_notices_max(self.budgets.notices_max());
    }

    /// What counts against those limits.
    pub fn held_bytes(&self) -> usize {
        self.budgets.held_bytes()
            + self.inflight.len() * IN_FLIGHT_BYTES
            + self.subscriptions.notice_count() * NOTICE_BYTES
    }

    /// Tells it how many machines the cluster has, which sets the pace of its polls as a hub.
    pub fn set_machines(&mut self, machines: usize) {
        self.roll.set_machines(self.peers.shard_count(), machines);
    }

    pub fn set_sharing(&mut self, sharing: crate::Sharing) {
        self.proposer.set_thrift(sharing.thrift);
        self.peers.set_sharing(sharing);
    }

    pub fn set_lease(&mut self, lease: Option<Instant>) {
        self.speculation.set_lease(lease);
    }

    /// Whether no other leader can have been elected yet, as far as clocks can tell.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.speculation.has_lease(now)
    }

    /// A backup is about to read the events that are next to be forgotten.
    pub fn hold_horizon(&mut self, now: Instant) {
        self.retention.hold_horizon(now);
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    pub fn peers_mut(&mut self) -> &mut Peers {
        &mut self.peers
    }

    /// A shard that owes an answer to a roll call, and to which a route should be looked for.
    pub fn poll_silent_shard(&mut self, now: Instant) -> Option<ShardId> {
        self.roll.poll_search(now, &mut self.peers)
    }

    pub fn strain(&self) -> Option<Duration> {
        self.proposer.strain()
    }

    /// Whether other leaders are waiting for it as their hub, or anybody for a read index.
    pub fn is_awaited(&self) -> bool {
        self.roll.next_hub_work().is_some() || !self.read_index.is_empty()
    }

    pub fn is_leaving(&self) -> bool {
        self.handover.has_begun()
    }

    /// Whether nothing that a client has asked for is uncommitted.
    pub fn is_at_rest(&self) -> bool {
        self.speculation.exposure().count == 0
            && self.admission.is_empty()
            && self.proposer.is_idle()
    }

    pub fn lots(&self, now: Instant) -> Vec<Lot> {
        cuts::lots(now, &self.speculation)
    }

    pub fn status(&self, now: Instant, books: &Books) -> LeaderStatus {
        let wall_ms = self.wall_ms + (now - self.polled_at).as_millis() as u64;
        LeaderStatus {
            wall_ms,
            joiner: self.copy_progress.filter(|&(_, until)| now < until).map(|(it, _)| it),
            strain_us: self.strain().map_or(0, |strain| strain.as_micros() as u64),
            ..speculating::status(&self.speculation, self.peers.status(books, wall_ms))
        }
    }
}

/// Requests from clients.
impl Leader {
    /// A hint that these transfers are about to be submitted.
    pub fn anticipate(&self, books: &Books, archive: &impl Archive, transfers: &[&Transfer]) {
        transfers.iter().for_each(|transfer| self.inflight.prefetch(&transfer.id));
        let in_books = || books.anticipate(transfers.iter().copied(), archive);
        self.speculation.anticipate(transfers, in_books);
    }

    /// Takes a request, and answers it now or later. A refusal is for the caller to send.
    pub fn serve(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        match request {
            Request::Submit { transfer, tier, downgrade, after } => {
                let result = self.submit(cx, caller, transfer, tier, downgrade, after);
                result.inspect_err(|_| cx.counters.refused += 1)?;
            }
            Request::Cancel(transfer) => self.cancel(cx, caller, transfer)?,
            Request::Lookup { ticket: Some(ref ticket), .. } => {
                let is_stuck = self.peers.is_stuck(cx.books, &ticket.transfer);
                let bytes = follow_up_bytes(&ticket.transfer, &[]);
                let permit = self.budgets.admit_follow_up(caller, bytes, is_stuck)?;
                self.reads.add(permit, Task::Request(request));
            }
            Request::Lookup { ticket: None, .. } => {
                self.reads
                    .add(self.budgets.admit(caller, Class::Lookup, 0)?, Task::Request(request));
            }
            Request::Balances(_)
            | Request::History { .. }
            | Request::Statement(_)
            | Request::Lots
            | Request::Span(_)
            | Request::Grants
            | Request::TokenLimits
            | Request::AdminActs
            | Request::CutFrom { .. }
            | Request::Close(_)
            | Request::Freeze(..)
            | Request::Void(_) => {
                let (class, bytes) = check_read(cx.books, &request)?;
                let permit = self.budgets.admit(caller, class, bytes)?;
                self.read_index.defer(cx.now, Deferred::read(permit, request));
            }
            Request::Open(wallets) => self.open(cx, caller, wallets, Asset::DEFAULT)?,
            Request::OpenAs(wallets, asset) => self.open(cx, caller, wallets, asset)?,
            Request::Set(changes) => {
                check_overrides(&self.settings, &changes).map_err(Refusal::Invalid)?;
                let permit = self.budgets.admit(caller, Class::Admin, 0)?;
                self.admit_change(caller, Request::Set(changes.clone()))?;
                self.admin.begin(permit, None);
                self.record(cx.now, caller, admin::describe_set(&changes));
                self.proposer.push_urgent(Op::Set(changes));
            }
            Request::Upgrade(stage) => {
                self.admin.begin(self.budgets.admit(caller, Class::Admin, 0)?, None);
                self.record(cx.now, caller, admin::describe_upgrade(stage));
                self.proposer.push_urgent(Op::Upgrade(stage));
            }
            Request::Checkpoint(number) => {
                self.cuts.check_number(number)?;
                let permit = self.budgets.admit(caller, Class::Audit, 0)?;
                self.cut(cx, number);
                self.cuts.await_sum(permit, number);
            }
            Request::Feed { after, wallet, limit } => {
                check_wallets(cx.books, wallet.as_slice())?;
                if let Some(cursor) = after {
                    self.retention.note_reader(cx.now, cx.books.horizon(), cursor.event);
                }
                let permit = self.budgets.admit(caller, Class::Feed, 0)?;
                match self.subscriptions.open(cx, caller, after, wallet, limit) {
                    Some(reader) if reader.is_a_page_behind(cx.books) => {
                        self.reads.add(permit, Task::Feed(reader))
                    }
                    Some(reader) => self.subscriptions.enter(permit, reader),
                    None => {}
                }
                self.speculation.set_watched(true);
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
            | Request::Fault(_) => unreachable!("the replica answers {request:?} itself"),
        }
        Ok(())
    }

    fn check_load(&self, cx: &Context) -> Result<(), Refusal> {
        let is_overloaded =
            self.proposer.is_full(cx.now) || self.inflight.is_full() || cx.archive.is_behind();
        if is_overloaded { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    /// A transfer with a new ID is admitted. Any other is a resend, which can only ask about the first.
    fn submit(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        transfer: Transfer,
        tier: Tier,
        downgrade: bool,
        after: Vec<TransferId>,
    ) -> Result<(), Refusal> {
        check_transfer(cx.books, &transfer, &after)?;
        let sender =
            Watcher::new(cx.now, caller, Submission::tier(&transfer, tier), Interest::Sender);
        let submission = Submission { transfer, downgrade, after, sender };
        let id = &submission.transfer.id;
        if self.inflight.contains(id) || cx.books.knows(id, cx.archive) {
            return self.resend(cx, submission);
        }
        self.retention.key_rules(self.wall_ms).check_new(cx.books, id)?;
        self.check_load(cx)?;
        self.admit(cx, submission);
        Ok(())
    }

    /// Decides a new transfer, refuses it, or makes it wait.
    #[inline(always)]
    fn admit(&mut self, cx: &mut Context, mut submission: Submission) {
        let (class, bytes) = match self.decide(cx, &mut submission) {
            Ok(decision) => return self.conclude(cx, submission, decision),
            Err(delay) => delay.needs(&submission),
        };
        let id = &submission.transfer.id;
        match self.budgets.admit_payment(submission.sender.caller, id.wallet, class, bytes) {
            Ok(permit) => {
                self.inflight.open(id.clone(), None);
                self.admission.join(cx.now, submission, permit);
            }
            Err(refusal) => self.refuse(cx, submission, refusal),
        }
    }

    fn decide(&mut self, cx: &mut Context, submission: &mut Submission) -> Result<Decision, Delay> {
        if let Err(refusal) = self.tokens.check_unrevoked(submission.sender.caller) {
            return Ok(Decision::Refused(refusal));
        }
        let Submission { transfer, sender, .. } = &*submission;
        let mut tally = None;
        if let Some(payment) = transfer.refund_of() {
            match self.refunds.check(cx, &mut self.peers, transfer, sender.since) {
                None => {
                    return Err(Delay::Payment(payment.transfer.wallet.shard(cx.books.shards())));
                }
                Some(Err(reason)) => {
                    self.reject(cx.now, sender.caller, transfer, reason, sender.downgraded);
                    return Ok(Decision::Rejected);
                }
                Some(Ok(next)) => tally = Some(next),
            }
        }
        let decision = self.proposer.take_during(&mut self.speculation, |speculation| {
            let decision = self.admission.decide(cx, speculation, &self.peers, submission)?;
            if let (Some(tally), Decision::Tentative(_) | Decision::Posted) = (tally, &decision) {
                speculation.count_refund(tally);
                self.refunds.accept(&submission.transfer, tally);
            }
            Ok(decision)
        })?;
        if !self.speculation.is_drained() {
            self.collect(cx.now);
        }
        Ok(decision)
    }

    /// Proposes a rejection that speculation has not decided, in the name of the caller's token.
    fn reject(
        &mut self,
        now: Instant,
        by: Caller,
        transfer: &Transfer,
        reason: Reason,
        downgraded: Option<Cap>,
    ) {
        self.act_for(now, by);
        self.proposer.push_urgent(Op::Reject(transfer.clone(), reason, downgraded));
    }

    /// Passes on what speculation has just done. It must follow each call that can propose an op.
    fn collect(&mut self, now: Instant) {
        self.proposer.take_from(&mut self.speculation);
        for (peer, update) in self.speculation.drain_peer_updates() {
            self.peers.get_mut(peer).update(now, update);
        }
    }

    #[inline(always)]
    fn conclude(&mut self, cx: &mut Context, submission: Submission, decision: Decision) {
        match decision {
            Decision::Tentative(depends_on) => {
                let Submission { transfer, sender, .. } = submission;
                self.inflight.open_tentative(cx, &transfer, sender, depends_on);
            }
            Decision::Posted => {
                self.proposer.mark_urgent();
                self.inflight.open_posted(&submission.transfer, submission.sender);
            }
            Decision::Rejected => {
                self.proposer.mark_urgent();
                self.inflight.open(submission.transfer.id, Some(submission.sender));
            }
            // Nobody has asked about that funding, so the resend is tried in this one's place.
            Decision::Unfunded if self.inflight.has_resend_naming_more(&submission) => {
                self.refuse(cx, submission, Refusal::FundsPending(None));
            }
            Decision::Unfunded => {
                let Submission { transfer, sender, .. } = submission;
                let reason = Reason::InsufficientFunds;
                self.reject(cx.now, sender.caller, &transfer, reason, sender.downgraded);
                self.inflight.open(transfer.id, Some(sender));
            }
            Decision::Refused(refusal) => self.refuse(cx, submission, refusal),
        }
    }

    /// The ID is free again, so a resend that had joined the transfer now has a turn of its own.
    #[cold]
    fn refuse(&mut self, cx: &mut Context, submission: Submission, refusal: Refusal) {
        cx.counters.refused += 1;
        cx.answer(submission.sender.caller, Err(refusal));
        let id = submission.transfer.id;
        let mut joined = self.inflight.abandon(&id);
        for watcher in joined.by_ref().take(JOINED_SERVED_MAX) {
            self.inquire(cx, Inquiry { id: id.clone(), watcher });
        }
        joined.for_each(|watcher| cx.answer(watcher.caller, Err(Refusal::Undecided)));
    }

    #[cold]
    fn resend(&mut self, cx: &mut Context, submission: Submission) -> Result<(), Refusal> {
        let bytes = follow_up_bytes(&submission.transfer, &submission.after);
        let is_stuck = self.peers.is_stuck(cx.books, &submission.transfer);
        let mut inquiry = submission.into_resend();
        if inquiry.answer_if_terminal(cx) == Wait::Keep {
            let permit = self.budgets.admit_follow_up(inquiry.watcher.caller, bytes, is_stuck);
            // Refusing a resend as overloaded would suggest that the transfer did not happen.
            let permit = permit.map_err(|_| Refusal::Undecided)?;
            self.meet(cx, Need::ReadIndex(permit, inquiry));
        }
        Ok(())
    }

    /// Makes sure that a transfer's ID is decided, by rejecting the transfer if none has been accepted
    /// under it. Until that is committed the client asks again.
    fn cancel(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        transfer: Transfer,
    ) -> Result<(), Refusal> {
        check_transfer(cx.books, &transfer, &[])?;
        let id = transfer.id.clone();
        if cx.books.knows(&id, cx.archive) {
            cx.answer(caller, Ok(Reply::Done));
            return Ok(());
        }
        if !self.inflight.contains(&id) || self.inflight.is_unaccepted(&id) {
            self.retention.key_rules(self.wall_ms).check_new(cx.books, &id)?;
            self.check_load(cx)?;
        }
        let displaced = self.interrupt(cx.now, &id);
        if !self.inflight.contains(&id) {
            self.inflight.open(id, None);
            self.reject(cx.now, caller, &transfer, Reason::Cancelled, None);
        }
        displaced.into_iter().for_each(|inquiry| self.inquire(cx, inquiry));
        self.proposer.mark_urgent();
        Err(Refusal::Undecided)
    }

    /// Frees the ID of a transfer that is merely waiting, for a ticket or a cancel that steady resends
    /// could otherwise put off for ever. Returns all who waited for it, with its sender as a resender.
    fn interrupt(&mut self, now: Instant, id: &TransferId) -> Vec<Inquiry> {
        if self.inflight.is_unaccepted(id)
            && let Some(submission) = self.admission.remove(now, id)
        {
            let joined =
                self.inflight.abandon(id).map(|watcher| Inquiry { id: id.clone(), watcher });
            return joined.chain([submission.into_resend()]).collect();
        }
        Vec::new()
    }

    fn inquire(&mut self, cx: &mut Context, inquiry: Inquiry) {
        // A ticket for an ID that is merely waiting is from a lost attempt. Its verdict comes first.
        let is_ticket = matches!(inquiry.watcher.interest(), Interest::Ticket(_));
        let displaced = if is_ticket { self.interrupt(cx.now, &inquiry.id) } else { Vec::new() };
        let keys = self.retention.key_rules(self.wall_ms);
        let need = self.inflight.inquire(cx, &self.peers, keys, inquiry);
        self.meet(cx, need);
        displaced.into_iter().for_each(|inquiry| self.inquire(cx, inquiry));
    }

    fn meet(&mut self, cx: &mut Context, need: Need) {
        match need {
            Need::Nothing => {}
            Need::Inquire(inquiry) => self.inquire(cx, inquiry),
            Need::ReadIndex(permit, inquiry) => {
                self.read_index.defer(cx.now, Deferred::Client(permit, Task::Inquiry(inquiry)));
            }
            Need::Commit => self.proposer.mark_urgent(),
            Need::Propose(op) => self.proposer.push_urgent(op),
            Need::Supersede(transfer) => {
                if self.check_load(cx).is_ok()
                    && let Some(op) = self.inflight.supersede(transfer)
                {
                    self.proposer.push_urgent(op);
                }
            }
            Need::Admit(submission) => self.admit(cx, submission),
        }
    }

    fn open(
        &mut self,
        cx: &Context,
        caller: Caller,
        ids: Vec<WalletId>,
        asset: Asset,
    ) -> Result<(), Refusal> {
        check_wallets(cx.books, &ids)?;
        self.check_load(cx)?;
        let permit = self.budgets.admit(caller, Class::Wallets, ids.len() * OPENING_BYTES)?;
        check_assets(cx.books, &self.speculation, &ids, asset)?;
        let created =
            self.speculation.open(cx.books, ids.clone(), asset, self.settings.wallets_max);
        let created = created.ok_or(Refusal::WalletLimit(self.settings.wallets_max))?;
        self.begin_admin_request(cx.now, permit, Some(Opening { ids, created }));
        Ok(())
    }

    fn begin_admin_request(&mut self, now: Instant, permit: Permit, opens: Option<Opening>) {
        self.collect(now);
        self.admin.begin(permit, opens);
        self.proposer.mark_urgent();
    }

    /// Proposes a change of a token's rights.
    pub fn grant(
        &mut self,
        cx: &Context,
        caller: Caller,
        (grant, limits): (Grant, Option<TokenLimits>),
        root: TokenHash,
    ) -> Result<(), Refusal> {
        let grant = check_grant(cx.books, grant, limits.as_ref(), root)?;
        self.admin.begin(self.budgets.admit(caller, Class::Admin, 0)?, None);
        self.record(cx.now, caller, describe_grant(&grant));
        self.tokens
            .grant(cx, caller, grant, limits, root)
            .for_each(|op| self.proposer.push_urgent(op));
        Ok(())
    }

    /// Has the books attribute the next op to the caller's token.
    fn act_for(&mut self, now: Instant, caller: Caller) {
        self.speculation.act_for(caller.token);
        self.collect(now);
    }

    /// Records an administrative act of the caller's token. Call it before the act's op is proposed.
    pub fn record(&mut self, now: Instant, caller: Caller, what: String) {
        if caller.token.is_some() {
            self.act_for(now, caller);
            self.proposer.push_urgent(self.admin.record(what));
        }
    }

    /// Fails unless this is the second time of [asking](Request::is_asked_twice).
    pub fn admit_change(&mut self, caller: Caller, change: Request) -> Result<(), Refusal> {
        self.admin.admit_change(caller.session, change)
    }

    /// Proposes the cluster file `next`, in which one of this shard's seats has moved, or has a joiner.
    /// If a client has ordered that, `order` has when, who, and what to [record](Self::record).
    pub fn propose_move(
        &mut self,
        order: Option<(Instant, Caller, String)>,
        next: &Cluster,
    ) -> Result<(), Refusal> {
        let op = self.admin.begin_move(order.as_ref().map(|&(_, caller, _)| caller), next)?;
        if let Some((now, caller, what)) = order {
            self.record(now, caller, what);
        }
        self.proposer.push_urgent(op);
        Ok(())
    }

    /// Fails if the caller's token is being revoked.
    pub fn check_unrevoked(&self, caller: Caller) -> Result<(), Refusal> {
        self.tokens.check_unrevoked(caller)
    }

    /// Holds a request back until a read index has shown that its token was valid.
    pub fn confirm(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        let (class, bytes) = needs_to_confirm(&request);
        let permit = self.budgets.admit(caller, class, bytes);
        self.read_index.defer(now, Deferred::unconfirmed(permit, request)?);
        Ok(())
    }

    /// The next request that has been confirmed. Serving it may leave work for another poll.
    pub fn next_confirmed(&mut self) -> Option<(Caller, Request)> {
        self.tokens.pop_confirmed().inspect(|_| self.stirred = Some(self.polled_at))
    }

    /// Serves the payments that found the lease lapsed. It is back, and a later one has come.
    pub fn release_payments(&mut self, cx: &mut Context) {
        if !self.read_index.has_payments() {
            return;
        }
        for (permit, request) in self.read_index.take_payments() {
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
        let result = self.check_unrevoked(caller).and_then(|()| self.serve(cx, caller, request));
        if let Err(refusal) = result {
            cx.answer(caller, Err(refusal));
        }
    }
}

/// Messages from other shards.
impl Leader {
    pub fn handle_link(&mut self, cx: &mut Context, from: Node, message: LinkMessage) {
        let (peer, has_lease) = (from.shard, self.has_lease(cx.now));
        let reaction = self.peers.get_mut(peer).receive(cx, from.seat, message, has_lease);
        let Some(reaction) = reaction else { return };
        if reaction.is_new_term {
            self.roll.expect_back(cx.now, &mut self.peers, peer);
        }
        if reaction.open {
            self.roll.call(cx.now, &mut self.peers, peer);
        }
        if let Some(frame) = reaction.frame {
            self.take_frame(cx, peer, frame);
        }
        self.peers.get_mut(peer).end_message(cx.now);
    }

    fn take_frame(&mut self, cx: &mut Context, peer: ShardId, frame: Frame) {
        let Frame { term, committed, checkpoint, items, .. } = frame;
        let first_op = self.proposer.queued().len();
        let last_query = self.peers.get(peer).queries.last();
        // What the sender did after its cut must come after ours.
        if !planted::bug("credit-before-cut") {
            self.cut(cx, checkpoint);
        }
        let payments = items.iter().take(2 * ANTICIPATED_MAX).filter_map(Item::payment);
        self.speculation.anticipate_arrivals(cx.books, peer, payments);
        if items.into_iter().any(|item| self.take_item(cx, (peer, term), item).is_err()) {
            self.suspect(cx.now, peer);
        } else {
            let through = self.peers.get(peer).queries.last();
            if through > last_query {
                self.read_index.defer(cx.now, Deferred::Queries(peer, through));
            }
            let incoming = self.speculation.exposure().incoming;
            cx.counters.incoming_peak = cx.counters.incoming_peak.max(incoming);
        }
        // The evidence goes first, since the frame's ops may be split among entries.
        let has_ops = self.proposer.queued().len() > first_op;
        let evidence = self.peers.get_mut(peer).evidence(cx.books, (term, committed), has_ops);
        self.proposer.insert(first_op, evidence);
    }

    fn take_item(
        &mut self,
        cx: &mut Context,
        from: (ShardId, Term),
        item: Item,
    ) -> Result<(), Disagreement> {
        let (now, books, (peer, _)) = (cx.now, cx.books, from);
        match item {
            Item::Channel(ChannelItem::Receipt(receipt, is_awaited)) => {
                if is_awaited {
                    self.proposer.mark_urgent();
                }
                self.admission.note_payment(now, &receipt.transfer.id, receipt.posting());
                if self
                    .peers
                    .get_mut(peer)
                    .channel
                    .take_receipt(books, peer, &receipt, is_awaited)?
                {
                    self.speculation.credit(now, books, from, receipt);
                    self.collect(now);
                }
            }
            Item::Channel(ChannelItem::Report(report)) => {
                self.peers.get_mut(peer).channel.take_report(report);
                self.settle(cx, peer);
            }
            Item::Channel(ChannelItem::Reported(sequence)) => {
                if sequence > books.channel(peer).received.sequence {
                    return Err(Disagreement);
                }
            }
            Item::Offer(item) => {
                if let OfferItem::Fresh(offer) | OfferItem::Stale(offer) = &item {
                    self.admission.note_payment(now, &offer.transfer.id, offer.posting());
                }
                speculating::take_offer_item(
                    cx,
                    &mut self.speculation,
                    &mut self.peers,
                    peer,
                    item,
                );
            }
            Item::Control(item) => {
                if let Some(receipts) = self.peers.take_control_item(cx, from, item) {
                    self.inflight.tell_all(cx, peer, receipts, &Status::Debited);
                }
            }
            Item::Roll(item) => {
                if let Some(question) = self.roll.receive(now, &mut self.peers, from, item) {
                    self.read_index.defer(now, Deferred::Roll(question));
                }
            }
            Item::Funding(FundingItem::Query(query)) => self.answer_query(cx, peer, query, false),
            Item::Funding(FundingItem::Reply(query, coming)) => {
                // It may have brought along a receipt that somebody is waiting for.
                self.proposer.mark_urgent();
                self.admission.take_reply(now, &query, coming);
            }
            Item::Refund(RefundItem::Query(query)) => {
                self.read_index.defer(now, Deferred::Refund(peer, query));
            }
            Item::Refund(RefundItem::Reply(query, paid)) => self.refunds.take_reply(query, paid),
            Item::Witness(item) => {
                self.peers.take_witness_item(books, peer, item, |op| self.proposer.extend([op]))
            }
            Item::Seat(item) => {
                self.proposer.extend(self.peers.get_mut(peer).take_seat_item(books, item))
            }
        }
        Ok(())
    }

    /// Completes the transfers that `peer` has reported.
    fn settle(&mut self, cx: &mut Context, peer: ShardId) {
        while self.peers.get(peer).channel.has_waiting_reports() {
            let settlement = self.peers.get_mut(peer).next_settlement(cx);
            match settlement {
                Ok(Some((report, receipts))) => {
                    self.inflight.tell_all(cx, peer, receipts, &Status::Completed);
                    self.proposer.extend([Op::Settle(peer, report)]);
                }
                Ok(None) => return,
                Err(Disagreement) => return self.suspect(cx.now, peer),
            }
        }
    }

    /// The two ends of a channel disagree. A deposed leader sees the same, so make sure first.
    fn suspect(&mut self, now: Instant, peer: ShardId) {
        self.peers.get_mut(peer).link.distrust();
        self.read_index.defer(now, Deferred::Suspicion(peer));
    }

    fn answer_query(&mut self, cx: &Context, peer: ShardId, query: FundingQuery, confirmed: bool) {
        let coming = self.await_funding(cx.now, &query);
        self.send_queries(cx);
        self.peers.get_mut(peer).reply(cx.now, query, coming, confirmed);
    }

    /// Sends the queries for other shards, and answers those for this one.
    fn send_queries(&mut self, cx: &Context) {
        while let Some(query) = self.admission.poll_query() {
            if let Some(peer) = cx.books.remote(query.id.wallet) {
                let query = FundingItem::Query(query);
                self.peers.get_mut(peer).link.send(cx.now, Priority::Awaited, query);
            } else {
                // Its payee has counted the amount since it was accepted. A "no" needs no read index,
                // because a rejection commits only if this is still the leader.
                let coming = self.await_funding(cx.now, &query).map(|_| Amount::ZERO);
                self.admission.take_reply(cx.now, &query, coming);
            }
        }
    }

    /// If the transfer in a query may still arrive, hurries it and all that it rests on, and gives
    /// the part of its amount that no offer has announced.
    fn await_funding(&mut self, now: Instant, query: &FundingQuery) -> Option<Amount> {
        let (unannounced, rests_on) = self.inflight.await_credit(&query.id, query.payee)?;
        self.proposer.mark_urgent();
        rests_on.into_iter().for_each(|id| self.admission.hurry(now, id, query.id.wallet));
        Some(unannounced)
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
        roll::calls_paid(books, &self.peers, poll).collect()
    }

    /// Flushes its links to the shards that made those calls.
    pub fn flush_for(&mut self, now: Instant, process: u64, calls: &[(ShardId, RollCall)]) {
        roll::flush(now, &mut self.peers, LeaderId { term: self.term, process }, calls);
    }

    pub fn handle_echo_result(&mut self, now: Instant, caller: ShardId, result: PollResult) {
        self.roll.pass_on(now, &mut self.peers, caller, result);
    }
}

/// Ops that have committed.
impl Leader {
    /// The entry with this index, which has committed. Keeping it spares decoding it.
    pub fn take_round(&mut self, now: Instant, index: u64) -> Batch {
        self.proposer.take(now, index)
    }

    /// `op`, the oldest that this leader proposed, has just been applied.
    pub fn applied(&mut self, cx: &mut Context, op: &Op) {
        self.stirred = Some(cx.now);
        self.speculation.applied(cx.books, op);
        match op {
            Op::Post(transfer, acceptance) => {
                self.inflight.posted(cx, &mut self.peers, transfer, acceptance);
                if transfer.capture().is_some() {
                    self.holds.applied(cx);
                }
            }
            Op::Credit { source, receipt, .. } => {
                self.inflight.credited(cx, receipt);
                self.peers.get_mut(*source).credited(cx, receipt);
                self.settle(cx, *source);
            }
            Op::Reject(transfer, why, cap) => self.inflight.rejected(cx, transfer, *why, *cap),
            Op::Revert(transfer, reason, cause) => {
                self.inflight.reverted(cx, transfer, *reason, cause.clone())
            }
            Op::Supersede(transfer) => self.inflight.superseded(cx, transfer),
            Op::Release(..) => self.holds.applied(cx),
            Op::Freeze(wallet, _) => self.holds.frozen(cx, &self.speculation, *wallet),
            Op::Open(_) | Op::OpenAs(..) | Op::Close(_) | Op::Set(_) | Op::Upgrade(_) => {
                self.admin.finish(cx)
            }
            Op::Grant(_) => {
                self.admin.finish(cx);
                self.subscriptions.dismiss();
            }
            Op::Move(_) => {
                self.admin.finish_move(cx);
                self.copy_progress = None;
            }
            Op::Witness(..) | Op::WitnessAll(_) | Op::Lineage(..) => self.peers.witnessed(op),
            Op::Cut(_) => self.cuts.applied(cx.books, &self.peers),
            Op::Act(_) => self.admin.recorded(),
            Op::TrimGrants(..)
            | Op::By(_)
            | Op::Limit(..)
            | Op::Settle(..)
            | Op::Begin(..)
            | Op::Forget(_)
            | Op::Succeed(_)
            | Op::SealKey(..) => {}
        }
    }
}

/// Read indexes, and the reads that they let through.
impl Leader {
    /// A majority has confirmed the read indexes through this number.
    pub fn handle_read_index(&mut self, cx: &mut Context, passed: u64) {
        self.stirred = Some(cx.now);
        while let Some((since, deferred)) = self.read_index.pop(passed) {
            self.roll.set_read_index_time(cx.now - since);
            match deferred {
                Deferred::Client(permit, task) => self.reads.add(permit, task),
                Deferred::Balance(permit, wallet) => self.reads.add_balance(permit, wallet),
                Deferred::Payment(permit, request) => self.serve_deferred(cx, permit, request),
                Deferred::Suspicion(peer) => self.peers.halt(peer),
                Deferred::Refund(peer, query) => self.refunds.take_query(peer, query),
                Deferred::Roll(question) => question.answer(cx, &mut self.peers),
                Deferred::Queries(peer, through) => {
                    let queries = self.peers.get_mut(peer).queries.take(through);
                    queries.into_iter().for_each(|query| self.answer_query(cx, peer, query, true));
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
        for (permit, reader) in self.subscriptions.poll(cx, self.speculation.drain_notices()) {
            self.reads.add(permit, Task::Feed(reader));
        }
        self.speculation.set_watched(self.subscriptions.is_watched());

        for step in self.reads.begin_turn() {
            self.step_and_answer(cx, sums, step);
        }
        self.reads.answer_singles(cx, &self.speculation, &self.tokens);
        while let Some(step) = self.reads.next(cx, |it| self.subscriptions.query(books, it)) {
            let answered = cx.responses.len();
            let cost = self.step_and_answer(cx, sums, step);
            self.reads.charge(cost, cx.responses[answered..].iter().map(|(_, answer, _)| answer));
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
        self.tokens.check_unrevoked(permit.caller)?;
        match task {
            Task::Request(request) => self.first_step(cx, sums, permit, request, cost),
            Task::Confirmed(request) => {
                if matches!(request, Request::Pages { .. } | Request::Reconfigure(_)) {
                    *cost += BULK_COST;
                }
                self.tokens.push_confirmed(permit.caller, request);
                Ok(None)
            }
            Task::Inquiry(inquiry) => {
                *cost += LOOKUP_COST;
                self.inquire(cx, inquiry.with_permit(permit));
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
            Task::Balances(_) | Task::History(_) | Task::Statement(_) | Task::Span(_) => {
                self.reads.step(cx, &self.speculation, Step { permit, task, events }, cost)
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
            Request::CutFrom { checkpoint, from } => {
                return self.cuts.read(books, sums, checkpoint, from, cost).map(Some);
            }
            Request::Lookup { id, ticket, wait } => {
                *cost += LOOKUP_COST;
                check_wallets(books, &[id.wallet])?;
                let need = self.inflight.lookup(cx, permit, id, ticket, wait)?;
                self.meet(cx, need);
            }
            Request::Close(id) => {
                if admin::is_closed(books, &self.speculation, id)? {
                    return Ok(Some(Reply::Done));
                }
                self.check_load(cx)?;
                *cost += admin::closing_cost(books);
                if self.admission.has_line(id) || !self.speculation.close(books, &self.peers, id) {
                    return Err(Refusal::NotEmpty);
                }
                self.begin_admin_request(cx.now, permit, None);
            }
            Request::Void(id) => {
                *cost += LOOKUP_COST;
                self.check_load(cx)?;
                self.act_for(cx.now, permit.caller);
                if !self.speculation.void(books, &id) {
                    let keys = self.retention.key_rules(self.wall_ms);
                    return answer_idle_void(cx, &self.inflight, keys, &id).map(Some);
                }
                self.holds.await_end(id, permit);
                self.collect(cx.now);
                self.proposer.mark_urgent();
            }
            Request::Freeze(id, _) if admin::is_closed(books, &self.speculation, id)? => {
                return self.first_step(cx, sums, permit, Request::Balances(vec![id]), cost);
            }
            Request::Freeze(id, _) if self.speculation.is_freezing(id) => {
                return Err(Refusal::Undecided);
            }
            Request::Freeze(id, frozen) => {
                self.admit_change(permit.caller, request)?;
                self.speculation.freeze(id, frozen, permit.caller.token);
                self.holds.await_freeze(id, permit);
                self.collect(cx.now);
                self.proposer.mark_urgent();
            }
            read => return self.reads.begin(cx, &self.speculation, permit, read, cost),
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
        self.polled_at = cx.now;
        self.wall_ms = wall_ms;
        self.unwind(cx);
        self.speculation.set_clock(cx.now, wall_ms);
        self.speculation.expire_holds(cx.now, cx.books);
        self.speculation.resume_freezes();
        self.collect(cx.now);
        if self.refunds.has_work() {
            for wallet in self.refunds.poll(cx, &self.inflight, &mut self.peers) {
                if self.admission.has_line(wallet) {
                    self.admission.wake(cx.now, wallet);
                }
            }
        }
        self.review_waiting(cx);
        if planted::bug("read-without-barrier") {
            self.handle_read_index(cx, u64::MAX);
        }
        self.stirred = None;
        if cx.now >= self.tick_at {
            self.tick(cx);
        }
        cx.counters.direct_roll_calls += u64::from(self.roll.poll(cx.now, &mut self.peers));
        self.serve_reads(cx, sums);
        if let Some(more_at) = self.speculation.next_reverts(cx.now) {
            self.peers.hold_withdrawals(more_at);
        }
        self.peers.flush(cx, self.proposer.committed(), self.proposer.strain());

        let has_proposed = self.proposer.poll(cx, wall_ms, log);
        let has_asked = self.read_index.poll(log);
        let uncommitted = self.speculation.exposure().count + self.admin.unrecorded();
        let has_left = self.handover.poll(cx.now, uncommitted, log);
        self.speculation.set_willing(self.handover.allows_instant());
        has_proposed || has_asked || has_left
    }

    pub fn next_wake(&self) -> Instant {
        let timers = [
            self.stirred,
            self.speculation.next_unwind(self.polled_at),
            self.speculation.next_expiry(),
            self.admission.next_wake(),
            self.roll.next_review(),
            self.roll.next_hub_work(),
            self.proposer.next_wake(),
            self.peers.next_wake(),
            (!self.reads.is_idle() || !self.refunds.is_idle()).then_some(self.polled_at),
            self.subscriptions.next_wake(),
        ];
        timers.into_iter().flatten().fold(self.tick_at, Instant::min)
    }

    /// Takes one step of expiring lots and reverting what spent them. Says how many lots expired.
    fn unwind(&mut self, cx: &mut Context) -> u64 {
        let expired = speculating::unwind(cx, &mut self.speculation);
        self.collect(cx.now);
        expired
    }

    /// Tries again the waiting transfers that are due, and asks other shards what they need to know.
    fn review_waiting(&mut self, cx: &mut Context) {
        let (now, timers) = (cx.now, [self.admission.next_wake(), self.roll.next_review()]);
        if timers.into_iter().flatten().all(|due| now < due) {
            return;
        }
        let review = &mut Review::new(self.roll.review(now, &mut self.peers), &self.settings);
        self.roll.poll_over().for_each(|wallet| self.admission.wake(now, wallet));
        while let Some(mut waiter) = self.admission.next_due(now, review, &self.speculation) {
            let tried = self.decide(cx, &mut waiter.submission);
            let settled = self.admission.settle(now, review, &self.peers, waiter, tried);
            if let Some((submission, decision)) = settled {
                self.conclude(cx, submission, decision);
            }
        }
        self.roll.update(now, &review.short, &review.done);
        self.send_queries(cx);
    }

    fn tick(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.tick_at = now + TICK;
        self.inflight.expire(cx);
        self.read_index.expire(cx);
        self.speculation.trim();
        self.budgets.trim();
        self.tokens.trim(now);
        self.refunds.trim(now, &self.inflight);
        for peer in self.peers.ids() {
            if let Some(receipts) = self.peers.get_mut(peer).tick(cx) {
                self.inflight.tell_all(cx, peer, receipts, &Status::Debited);
            }
            self.roll.remind(now, &mut self.peers, peer);
            self.peers.give_back(now, peer);
        }
        self.roll.review(now, &mut self.peers);
        self.retention.step(now, self.wall_ms, cx.books.horizon());
        self.proposer.extend(self.retention.advance(self.inflight.undecided()));
        if self.proposer.poll_strain(now) {
            self.peers.share_strain(now, self.proposer.strain().is_some());
        }
        if let Some(number) = self.cuts.due(cx, &self.settings) {
            self.cut(cx, number);
        }
    }

    /// Proposes this shard's side of a checkpoint, unless that has been done.
    fn cut(&mut self, cx: &mut Context, number: u64) {
        if self.cuts.is_new(number) {
            // A process that was paused has lots that are overdue only because it has not looked yet.
            while self.unwind(cx) > 0 {}
            self.proposer.extend([self.cuts.propose(cx, &self.speculation, number)]);
        }
    }
}
