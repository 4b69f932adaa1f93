//! All that only a leader does. It lasts one term, and is then dropped whole.
//!
//! | module | its one idea |
//! |---|---|
//! | `inflight` | transfers under way, and who is waiting to hear of each |
//! | `admission` | the way of a new transfer, until it is accepted, rejected or refused |
//! | `waiting` | transfers that cannot be decided yet, in order within each wallet |
//! | `roll` | evidence that no money is on its way to one that lacks it, gathered through a hub |
//! | `queries` | the same evidence about one transfer that is named in `after` |
//! | `rounds` | when proposed ops become a log entry |
//! | `strain` | how unevenly those rounds go, which shows a slow machine |
//! | `link`, `links` | an ordered stream to each other leader, and when it is flushed |
//! | `exchange` | what travels on those streams: receipts, offers and reports |
//! | `budgets` | the memory that each class of request may hold |
//! | `reads` | answers that must first prove that this is still the leader |
//! | `tokens` | keeping a token that has been revoked from doing anything more |
//! | `changes` | keeping a change of settings or of joiner that was held up from undoing a later one |
//! | `scheduler` | how much reading a turn may do, and whose |
//! | `balances`, `history` | wallets and their events, gathered a few in each step |
//! | `feed` | events and notices for those who watch |
//! | `pending_cuts` | the pending value at each checkpoint, and the debits behind it |
//! | `retention` | moving the horizon, and turning away the IDs beyond it |
//! | `handover` | stepping down without reverting anything |

mod admission;
mod balances;
mod budgets;
mod changes;
mod disk_reads;
mod exchange;
mod feed;
mod handover;
mod history;
mod inflight;
mod link;
mod links;
mod pending_cuts;
mod queries;
mod reads;
mod retention;
mod roll;
mod rounds;
mod scheduler;
mod strain;
#[cfg(test)]
mod tests;
mod tokens;
mod waiting;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, Batch, Books, Op, ShardId, Term, WalletId};
use tollgate_speculation::{Inlets, Limits, Speculation};
use tollgate_wire::{
    BATCH_MAX, Cluster, CopyProgress, LeaderStatus, Leadership, Lot, Refusal, Reply, Request, Seat,
    Settings,
};

use self::{
    balances::BalancesRead,
    budgets::{Budgets, Class, IN_FLIGHT_BYTES, NOTICE_BYTES, Permit},
    changes::Changes,
    disk_reads::DiskReads,
    exchange::Peer,
    feed::Feeds,
    handover::Handover,
    history::HistoryRead,
    inflight::InFlightTable,
    links::Links,
    pending_cuts::PendingCuts,
    reads::{Read, Reads},
    retention::Retention,
    roll::{Hub, Roll},
    rounds::Rounds,
    scheduler::{Scheduler, Task},
    tokens::Tokens,
    waiting::Waiting,
};
pub use self::{exchange::seal_key, link::LinkMessage};
use crate::{Caller, Context, Haste, Log, Sums};

/// How long a request may wait before its client is told to ask again.
const PATIENCE: Duration = Duration::from_secs(2);
/// How many times `funds_wait_ms` a silent shard is waited for: by default, past a failover.
const ABSENT_AFTER_WAITS: u32 = 4;
/// However short `funds_wait_ms` is, another shard has this long to answer a roll call or a query.
const ABSENT_AFTER_MIN: Duration = Duration::from_millis(250);
/// How often the slow timers are looked at.
const TICK: Duration = Duration::from_millis(250);
/// What a wallet that is being opened takes: in the request, the op, the log and the set of such.
const OPENING_BYTES: usize = 64;
/// What a ticket or a resent transfer takes, with the longest keys.
const FOLLOW_UP_BYTES: usize = 256;
/// How far above the latest a checkpoint's number may be, so that numbers cannot be used up.
const CHECKPOINT_LEAP_MAX: u64 = 1 << 20;

pub struct Leader {
    term: Term,
    settings: Settings,
    secret: [u8; 32],
    /// The number of the event that began this term.
    first_event: u64,
    speculation: Speculation,
    inflight: InFlightTable,
    waiting: Waiting,
    roll: Roll,
    hub: Hub,
    rounds: Rounds,
    links: Links,
    /// By shard.
    peers: Vec<Peer>,
    /// How many commits of other shards the books have recorded in this term, from 1.
    records: u64,
    inlets: Inlets,
    budgets: Budgets,
    reads: Reads,
    tokens: Tokens,
    changes: Changes,
    scheduler: Scheduler,
    disk_reads: DiskReads,
    feeds: Feeds,
    handover: Handover,
    retention: Retention,
    /// One for each uncommitted `Open`, `Close`, `Grant` and `Set`, in log order, with the wallets asked
    /// for if it is an `Open`.
    admin_requests: VecDeque<(Permit, Vec<WalletId>)>,
    /// Whether a move is uncommitted, and who asked for it. Nobody asks for that of a joiner.
    is_moving: bool,
    mover: Option<Caller>,
    /// What the shard's joiner has last reported.
    pub copy_progress: Option<CopyProgress>,
    /// The seat whose joiner has had to copy again, because the log had left it behind.
    pub keeps_log_for: Option<Seat>,
    /// The last checkpoint proposed, when that was, and who waits for which.
    checkpoint: u64,
    checkpoint_at: Instant,
    auditors: Vec<(Permit, u64)>,
    pending_cuts: PendingCuts,
    /// The wall clock at some instant, to tell the age of receipts.
    clock: (Instant, u64),
    tick_at: Instant,
    /// Set while something has happened that the next poll must look at.
    stirred: Option<Instant>,
}

impl Leader {
    pub fn new(
        cx: &Context,
        wall_ms: u64,
        term: Term,
        (seat, seats): (Seat, u8),
        settings: &Settings,
    ) -> Self {
        let (now, books) = (cx.now, cx.books);
        let mut speculation = Speculation::new(term, limits(settings, books), books);
        let retention = Retention::new(now, settings, books, &mut speculation.effects.ops);
        Self {
            term,
            settings: settings.clone(),
            secret: *books.secret().expect("a term begins by making sure of it"),
            first_event: books.last_event(),
            speculation,
            inflight: InFlightTable::default(),
            waiting: Waiting::new(now, books.shards()),
            roll: Roll::new(now, term, (books.shard(), books.shards()), absent_after(settings)),
            hub: Hub::new(now, books.shards()),
            rounds: Rounds::new(now, settings),
            links: Links::new(now, term, seats, books, settings),
            peers: (0..books.shards()).map(|peer| Peer::new(now, books.channel(peer))).collect(),
            records: 1,
            inlets: Inlets::new(settings.caps.incoming, books.shards()),
            budgets: Budgets::default(),
            reads: Reads::default(),
            tokens: Tokens::default(),
            changes: Changes::default(),
            scheduler: Scheduler::new(),
            disk_reads: DiskReads::new(),
            feeds: Feeds::new(now),
            handover: Handover::new(seat, seats),
            retention,
            admin_requests: VecDeque::new(),
            is_moving: false,
            mover: None,
            copy_progress: None,
            keeps_log_for: None,
            checkpoint: books.checkpoint(),
            checkpoint_at: now,
            auditors: Vec::new(),
            pending_cuts: PendingCuts::default(),
            clock: (now, wall_ms),
            tick_at: now,
            stirred: Some(now),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Goes by `settings` from now on. They differ from the last in the changeable ones at most.
    pub fn reconfigure(&mut self, cx: &mut Context, settings: Settings) {
        if !planted::bug("set-waits-for-next-leader") {
            self.speculation.set_limits(limits(&settings, cx.books));
        }
        // A shorter timeout can make lots overdue at once.
        self.unwind(cx);
        self.roll.set_patience(absent_after(&settings));
        if settings.caps.incoming != self.settings.caps.incoming {
            self.inlets = Inlets::new(settings.caps.incoming, cx.books.shards());
            self.links.peers().for_each(|peer| self.answer_probe(cx.now, peer));
        }
        self.settings = settings;
    }

    /// Shrinks its limits on requests to come to so many bytes in all.
    pub fn set_allowance(&mut self, bytes: usize) {
        self.budgets.set_allowance(bytes);
        self.feeds.notices_max = self.budgets.notices_max();
    }

    /// Tells it how many machines the cluster has, which sets the pace of its polls as a hub.
    pub fn set_machines(&mut self, machines: usize) {
        self.hub.set_machines(machines);
    }

    /// What counts against those limits.
    pub fn held_bytes(&self) -> usize {
        self.budgets.held_bytes()
            + self.inflight.len() * IN_FLIGHT_BYTES
            + self.feeds.notice_count() * NOTICE_BYTES
    }

    /// Whether other leaders are waiting for it to poll the cluster on their behalf, or anybody for a read index.
    pub fn is_awaited(&self) -> bool {
        self.hub.next_wake().is_some() || !self.reads.is_empty()
    }

    /// A client says that money which it has sent to `peer` is being spent.
    pub fn hurry(&mut self, now: Instant, peer: ShardId) {
        self.links.hurry(now, peer);
    }

    /// A shard that owes an answer to a roll call, and to which a route should be looked for.
    pub fn poll_silent_shard(&mut self, now: Instant) -> Option<ShardId> {
        self.roll.poll_search(now)
    }

    pub fn strain(&self) -> Option<Duration> {
        self.rounds.strain.get()
    }

    pub fn set_lease(&mut self, lease: Option<Instant>) {
        self.speculation.set_lease(lease);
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
                cx.counters.refused += u64::from(result.is_err());
                result
            }
            Request::Cancel(transfer) => self.cancel(cx, caller, transfer),
            Request::Lookup { ticket: Some(ref ticket), .. } => {
                let payee = ticket.transfer.payee();
                let permit = self.admit_follow_up(cx, caller, payee, FOLLOW_UP_BYTES)?;
                self.scheduler.add(permit, Task::Request(request));
                Ok(())
            }
            Request::Lookup { ticket: None, .. } => {
                let permit = self.budgets.admit(caller, Class::Lookup, 0)?;
                self.scheduler.add(permit, Task::Request(request));
                Ok(())
            }
            Request::Balances(ref wallets) => {
                check_wallets(cx.books, wallets)?;
                let class = if wallets.len() == 1 { Class::Balance } else { Class::Balances };
                let bytes = BalancesRead::bytes(wallets.len());
                self.read(cx.now, caller, class, bytes, request)
            }
            Request::History { wallet, limit, .. } => {
                check_wallets(cx.books, &[wallet])?;
                self.read(cx.now, caller, Class::History, HistoryRead::bytes(limit), request)
            }
            Request::Lots | Request::Grants | Request::CutFrom { .. } => {
                self.read(cx.now, caller, Class::Audit, 0, request)
            }
            Request::Close(wallet) => {
                check_wallets(cx.books, &[wallet])?;
                self.read(cx.now, caller, Class::Wallets, 0, request)
            }
            Request::Open(wallets) => {
                check_wallets(cx.books, &wallets)?;
                if self.is_overloaded(cx) {
                    return Err(Refusal::Overloaded);
                }
                let bytes = wallets.len() * OPENING_BYTES;
                let permit = self.budgets.admit(caller, Class::Wallets, bytes)?;
                let wallets_max = self.settings.wallets_max;
                if !self.speculation.open(cx.books, wallets.clone(), wallets_max) {
                    return Err(Refusal::WalletLimit(wallets_max));
                }
                self.begin_admin_request(permit, wallets);
                Ok(())
            }
            Request::Set(changes) => {
                check_overrides(&self.settings, &changes).map_err(Refusal::Invalid)?;
                let permit = self.budgets.admit(caller, Class::Admin, 0)?;
                self.admit_change(caller, Request::Set(changes.clone()))?;
                self.begin_admin_request(permit, Vec::new());
                self.propose(Op::Set(changes));
                Ok(())
            }
            Request::Checkpoint(number) => {
                if number == 0 || number.saturating_sub(self.checkpoint) > CHECKPOINT_LEAP_MAX {
                    return Err(Refusal::Invalid(
                        "checkpoints are numbered in order, from 1".into(),
                    ));
                }
                let permit = self.budgets.admit(caller, Class::Audit, 0)?;
                self.cut(cx, number);
                self.auditors.push((permit, number));
                Ok(())
            }
            Request::Feed { after, wallet, limit } => {
                check_wallets(cx.books, wallet.as_slice())?;
                let horizon = cx.books.horizon();
                let oldest = horizon.forgotten()..horizon.forgotten_next();
                if after.is_some_and(|cursor| oldest.contains(&cursor.event)) {
                    self.hold_horizon(cx.now);
                }
                let permit = self.budgets.admit(caller, Class::Feed, 0)?;
                match self.feeds.open(cx, caller, self.term, after, wallet, limit) {
                    Some(reader) if reader.is_a_page_behind(cx.books) => {
                        self.scheduler.add(permit, Task::Feed(reader));
                    }
                    Some(reader) => self.feeds.enter(permit, reader),
                    None => {}
                }
                self.speculation.effects.notices.get_or_insert_default();
                Ok(())
            }
            Request::HandOver(Some(to)) if !self.handover.has_seat(to) => {
                Err(Refusal::Invalid(format!("there is no seat {to}")))
            }
            Request::HandOver(to) => {
                self.hand_over(cx.now, to);
                cx.answer(caller, Ok(Reply::Done));
                Ok(())
            }
            Request::Pages { .. }
            | Request::Ping
            | Request::Status
            | Request::Authorize(_)
            | Request::Describe
            | Request::Grant(_)
            | Request::Reconfigure(_)
            | Request::Move(_)
            | Request::CopyAndMove(_)
            | Request::Serves(..)
            | Request::Fault(_) => unreachable!("the replica answers {request:?} itself"),
        }
    }

    /// Admits a request that holds so many bytes, and serves it once a read index has passed.
    fn read(
        &mut self,
        now: Instant,
        caller: Caller,
        class: Class,
        bytes: usize,
        request: Request,
    ) -> Result<(), Refusal> {
        let permit = self.budgets.admit(caller, class, bytes)?;
        self.reads.defer(now, Read::Client(permit, Task::Request(request)));
        Ok(())
    }

    /// Fails unless this is the second time of [asking](Request::is_asked_twice).
    pub fn admit_change(&mut self, caller: Caller, change: Request) -> Result<(), Refusal> {
        self.changes.admit(caller.session, change)
    }

    /// Proposes the cluster file `next`, in which one of this shard's seats has moved, or has a joiner.
    pub fn propose_move(&mut self, caller: Option<Caller>, next: &Cluster) -> Result<(), Refusal> {
        if self.is_moving {
            return Err(Refusal::Invalid("another move on this shard is being committed".into()));
        }
        (self.is_moving, self.mover) = (true, caller);
        self.propose(Op::Move(next.to_stored()));
        self.rounds.mark_urgent();
        Ok(())
    }

    fn begin_admin_request(&mut self, permit: Permit, wallets: Vec<WalletId>) {
        self.admin_requests.push_back((permit, wallets));
        self.rounds.mark_urgent();
    }

    fn is_overloaded(&self, cx: &Context) -> bool {
        self.rounds.is_full(&self.speculation.effects.ops)
            || self.inflight.len() >= self.budgets.in_flight_max()
            || cx.archive.is_behind()
    }

    /// Queues an op that speculation has no say in, behind all that it has proposed.
    fn propose(&mut self, op: Op) {
        self.speculation.effects.ops.push(op);
    }

    /// Proposes this shard's side of a checkpoint, unless that has been done.
    fn cut(&mut self, cx: &mut Context, number: u64) {
        if number > self.checkpoint {
            // A process that was paused has lots that are overdue only because it has not looked yet.
            while self.unwind(cx) > 0 {}
            let (numbers, lots) = (self.checkpoint + 1..=number, self.lots(cx.now));
            self.pending_cuts.proposed(numbers, lots, cx.books, &self.speculation);
            (self.checkpoint, self.checkpoint_at) = (number, cx.now);
            self.propose(Op::Cut(number));
        }
    }

    /// Takes one step of expiring lots and reverting what spent them. Says how many lots expired.
    fn unwind(&mut self, cx: &mut Context) -> u64 {
        let expired = self.speculation.unwind(cx.now, cx.books) as u64;
        self.queue_news(cx.now);
        cx.counters.lots_expired += expired;
        cx.counters.lots_withdrawn += expired;
        expired
    }

    /// The entry with this index, which has committed. Keeping it spares decoding it.
    pub fn take_round(&mut self, now: Instant, index: u64) -> Batch {
        self.links.committed = index;
        self.rounds.take(now, index)
    }

    /// `op`, the oldest that this leader proposed, has just been applied.
    pub fn applied(&mut self, cx: &mut Context, op: &Op) {
        self.stirred = Some(cx.now);
        self.speculation.applied(cx.books, op);
        match op {
            Op::Post(transfer, acceptance) => {
                let attempt = acceptance.attempt();
                self.inflight.note_downgrade(&transfer.id, acceptance.downgraded());
                let awaited = self.posted(cx, transfer);
                if let Some(peer) = transfer.payee().and_then(|payee| cx.books.remote(payee)) {
                    self.send_receipts(cx, peer, links::Priority::of(awaited, attempt.is_none()));
                }
            }
            Op::Reject(..) | Op::Revert(..) | Op::Supersede(_) => self.undone(cx, op),
            Op::Credit { source, receipt, .. } => self.credited(cx, *source, receipt),
            Op::Open(_) | Op::Close(_) | Op::Grant(_) | Op::Set(_) => {
                let (permit, mut wallets) =
                    self.admin_requests.pop_front().expect("it was asked for");
                wallets.retain(|&id| cx.books.wallet(id).is_some_and(|wallet| wallet.closed));
                let opened = matches!(op, Op::Open(_));
                let reply = if opened { Reply::Opened { closed: wallets } } else { Reply::Done };
                cx.answer(permit.caller, Ok(reply));
                if let Op::Grant(_) = op {
                    self.feeds.dismiss();
                }
            }
            Op::Move(_) => {
                (self.is_moving, self.copy_progress) = (false, None);
                if let Some(caller) = self.mover.take() {
                    cx.respond(caller, Ok(Reply::Done), Haste::OnceClusterIsSaved);
                }
            }
            Op::Witness(peer, ..) | Op::Lineage(peer, _) => self.witnessed(*peer),
            Op::Cut(_) => self.pending_cuts.applied(cx.books, &self.speculation),
            Op::TrimGrants(..)
            | Op::Settle(..)
            | Op::Begin(..)
            | Op::Forget(_)
            | Op::Succeed(_)
            | Op::SealKey(..) => {}
        }
    }

    /// Does all that is due. Says whether consensus has been given work.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        wall_ms: u64,
        log: &mut dyn Log,
        sums: &dyn Sums,
    ) -> bool {
        (self.clock, self.stirred) = ((cx.now, wall_ms), None);
        self.unwind(cx);
        self.review_waiting(cx);
        if planted::bug("read-without-barrier") {
            self.handle_read_index(cx, u64::MAX);
            self.stirred = None;
        }
        if cx.now >= self.tick_at {
            self.tick(cx);
        }
        self.tend_roll(cx);
        self.serve_reads(cx, sums);
        self.flush_links(cx);

        let ops = &mut self.speculation.effects.ops;
        let proposed = self.rounds.poll(cx, wall_ms, ops, log);
        proposed | self.reads.poll(log) | self.poll_handover(cx.now, log)
    }

    fn tick(&mut self, cx: &mut Context) {
        self.tick_at = cx.now + TICK;
        self.inflight.expire(cx, self.is_crowded());
        self.speculation.trim();
        self.reads.expire(cx);
        self.budgets.trim();
        self.tokens.trim(cx.now);
        self.tend_peers(cx);
        self.roll.review(cx.now);
        self.tend_horizon(cx);
        if self.rounds.strain.poll(cx.now) {
            self.share_strain(cx.now);
        }
        // The other shards follow as they hear of it.
        let interval = Duration::from_millis(self.settings.checkpoint_interval_ms);
        if cx.books.shard() == 0 && cx.now >= self.checkpoint_at + interval {
            self.cut(cx, self.checkpoint.saturating_add(1));
        }
    }

    pub fn next_wake(&self) -> Instant {
        let timers = [
            self.stirred,
            self.speculation.next_unwind(self.clock.0),
            self.waiting.next_wake(),
            self.roll.next_wake(),
            self.hub.next_wake(),
            self.rounds.next_wake(&self.speculation.effects.ops),
            self.links.next_wake(),
            (!self.scheduler.is_idle()).then_some(self.clock.0),
            self.feeds.next_wake(),
        ];
        timers.into_iter().flatten().fold(self.tick_at, Instant::min)
    }

    /// Tells everyone who is still waiting to ask the next leader.
    pub fn depose(self, cx: &mut Context, successor: Leadership) {
        let callers = (self.inflight.into_callers().into_iter())
            .chain(self.waiting.into_callers())
            .chain(self.reads.into_callers())
            .chain(self.scheduler.into_callers())
            .chain(self.disk_reads.into_callers())
            .chain(self.feeds.into_callers())
            .chain(self.mover)
            .chain(self.admin_requests.into_iter().map(|(permit, _)| permit.caller))
            .chain(self.auditors.into_iter().map(|(permit, _)| permit.caller));
        callers.for_each(|caller| cx.answer(caller, Err(Refusal::Deposed(successor))));
    }

    pub fn lots(&self, now: Instant) -> Vec<Lot> {
        let lots = self.speculation.lots().map(|(transfer, attempt, since, unspent)| Lot {
            transfer: transfer.clone(),
            attempt,
            unspent: unspent.face_value(),
            age_ms: (now - since).as_millis() as u64,
        });
        lots.collect()
    }

    pub fn status(&self, now: Instant, books: &Books) -> LeaderStatus {
        let exposure = self.speculation.exposure();
        let pending = self.speculation.lots().map(|(.., unspent)| unspent.face_value());
        let wall_ms = self.clock.1 + (now - self.clock.0).as_millis() as u64;
        let mut status = LeaderStatus {
            wall_ms,
            joiner: self.copy_progress,
            exposure: exposure.total,
            exposure_count: exposure.count,
            dependent: self.speculation.dependent_count() as u32,
            incoming: exposure.incoming,
            pending: pending.sum::<Amount>(),
            strain_us: self.strain().map_or(0, |strain| strain.as_micros() as u64),
            ..LeaderStatus::default()
        };
        for peer in self.links.peers() {
            let mut count = 0;
            for escrowed in books.channel(peer).after(self.speculation.outlet(peer).reported()) {
                count += 1;
                status.escrow += u128::from(escrowed.receipt.transfer.amount.0);
                status.escrow_age_ms =
                    status.escrow_age_ms.max(wall_ms.saturating_sub(escrowed.since_ms));
            }
            status.escrow_count += count;
            status.escrow_count_max = status.escrow_count_max.max(count);
            status.links_down.extend((!self.is_live(peer)).then_some(peer));
            status.halted.extend(self.is_halted(peer).then_some(peer));
        }
        status
    }
}

fn limits(settings: &Settings, books: &Books) -> Limits {
    Limits {
        caps: settings.caps,
        window: settings.window(books.shards()),
        pending_timeout: Duration::from_millis(settings.pending_timeout_ms),
    }
}

fn absent_after(settings: &Settings) -> Duration {
    (Duration::from_millis(settings.funds_wait_ms) * ABSENT_AFTER_WAITS).max(ABSENT_AFTER_MIN)
}

fn check_overrides(settings: &Settings, changes: &[(String, Option<u64>)]) -> Result<(), String> {
    if changes.len() > 2 * Settings::CHANGEABLE.len() {
        return Err("that is more changes than there are settings".into());
    }
    changes.iter().try_for_each(|(name, value)| match value {
        Some(value) => settings.with_override(name, *value).map(drop),
        None => Settings::check_changeable(name),
    })
}

fn check_wallets(books: &Books, wallets: &[WalletId]) -> Result<(), Refusal> {
    if wallets.len() > BATCH_MAX {
        return Err(Refusal::Invalid(format!("at most {BATCH_MAX} wallets fit in one request")));
    }
    match wallets.iter().find_map(|&wallet| Some((wallet, books.remote(wallet)?))) {
        Some((wallet, shard)) => Err(Refusal::Invalid(format!(
            "wallet {wallet} is on shard {shard}; check the cluster file"
        ))),
        None => Ok(()),
    }
}
