//! The way of a new transfer: it is tried against the money that earlier ones have not reserved, and
//! then it is accepted, rejected, refused, or left to wait.
//!
//! A payer who has just been paid may be quicker than the news of it, and a full window may have
//! room in a moment. Such a transfer waits, holding its ID and its place in its wallet's line. It
//! has not been accepted, so refusing it changes nothing and leaves its key unused.
//!
//! | module | its one job |
//! |---|---|
//! | `waiter` | One waiting transfer, and when to give up on it |
//! | `line` | One wallet's waiting transfers in order |
//! | `groups` | The places of a group's members |
//! | `rows` | The places of a batch's rows |
//! | `voids` | The places of voids, which wait for earlier captures |
//! | `reservations` | The money that they reserve |
//! | `fundings` | What is known of the transfers that they name, and when to ask again |
//! | `refused_holds` | Which authorisations have been told to try again, for their captures |

mod fundings;
mod groups;
mod line;
mod refused_holds;
mod reservations;
mod rows;
mod voids;
mod waiter;

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Account, Amount, Books, Posting, Tier, Transfer, TransferId, WalletId};
use tollgate_speculation::{Cap, Mode, Obstacle, Speculation, Verdict};
use tollgate_wire::{Refusal, Settings, Trial};

use self::{
    fundings::Prospect,
    line::Line,
    waiter::{Course, Waiter},
};
pub(crate) use self::{refused_holds::RefusedHolds, waiter::Delay};
use crate::{
    Caller, Context,
    budgets::Permit,
    commons::Commons,
    peer::{
        Peers,
        message::{DelayNews, DelayNotice, FundingQuery},
    },
    request::peers_paid,
    roll::Progress,
    watcher::Submission,
};

/// How many waiting transfers one poll visits. Each funding that one names counts as another.
const REVIEW_STEP_MAX: usize = 1_024;

/// The end of a transfer's admission.
pub(crate) enum Decision {
    /// Accepted as instant, on the strength of these other uncommitted transfers.
    Tentative(Vec<TransferId>),
    /// Speculation has proposed its debit.
    Posted,
    /// Speculation has proposed its rejection.
    Rejected,
    /// It lacks the funds, and every shard whose money it awaits has said that no more are coming.
    Unfunded,
    /// Nothing is recorded, and its ID stays free.
    Refused(Refusal),
}

impl Decision {
    /// A transfer waits for an obstacle, unless that is the window of a shard which is out of reach, and so
    /// frees no room within the wait.
    pub fn blocked(
        cx: &Context,
        peers: &Peers,
        transfer: &Transfer,
        obstacle: Obstacle,
    ) -> Result<Self, Delay> {
        let is_out_of_reach = |peer| peers.is_halted(peer) || peers.is_absent(cx.now, peer);
        if obstacle == Obstacle::Window && peers_paid(cx.books, transfer).any(is_out_of_reach) {
            return Ok(Self::Refused(Refusal::WindowFull));
        }
        Err(Delay::Blocked(obstacle))
    }
}

/// One poll's visit to the waiting transfers that are due.
pub(crate) struct Review {
    roll: Progress,
    funds_wait: Duration,
    visited: usize,
    /// The wallet whose line is being visited, and whether anybody in it waits for its lots.
    wallet: Option<WalletId>,
    awaits_lots: bool,
    /// The wallets that now need a roll call.
    pub short: Vec<WalletId>,
    /// Those that have no transfer waiting any more.
    pub done: Vec<WalletId>,
}

impl Review {
    pub fn new(roll: Progress, settings: &Settings) -> Self {
        let funds_wait = Duration::from_millis(settings.funds_wait_ms);
        Self {
            roll,
            funds_wait,
            visited: 0,
            wallet: None,
            awaits_lots: false,
            short: Vec::new(),
            done: Vec::new(),
        }
    }
}

pub(crate) struct Admission {
    began: Instant,
    lines: HashMap<WalletId, Line>,
    /// When each line is next reviewed.
    agenda: BTreeSet<(Instant, WalletId)>,
    queries: Vec<FundingQuery>,
    waiting: HashSet<TransferId>,
    /// The last row of each unbroken chain of trials, and when that chain's places end.
    chains: HashMap<TransferId, Instant>,
    /// When those of the newest chain end.
    last_chain: Instant,
    /// The holds whose voids have been put off, and until when those keep later captures out.
    voids: HashMap<TransferId, Instant>,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            lines: HashMap::default(),
            agenda: BTreeSet::new(),
            queries: Vec::new(),
            waiting: HashSet::default(),
            chains: HashMap::default(),
            last_chain: now,
            voids: HashMap::default(),
        }
    }

    /// Decides a transfer, at the fast tier if a cap forbids the instant one and its sender allows that.
    pub fn decide(
        &mut self,
        cx: &mut Context,
        speculation: &mut Speculation,
        peers: &Peers,
        submission: &mut Submission,
    ) -> Result<Decision, Delay> {
        let Submission { transfer, handling, after, sender } = submission;
        let mut mode = self.mode(cx.books, speculation, transfer);
        (mode.by, mode.is_impatient) = (sender.caller.token, !handling.wait_for_funds);
        let trial = Trial::of(&transfer.id, after);
        if let Some(Trial::Leaving(amount, _)) = trial {
            mode.reserved_by_line = mode.reserved_by_line.saturating_add(amount);
        }
        let dependents = speculation.dependent_count();
        let verdict = loop {
            mode.instant = sender.wait == Tier::Instant;
            mode.downgraded = sender.downgraded.filter(|_| !planted::bug("unrecorded-downgrade"));
            let verdict = speculation.submit(cx.now, cx.books, peers, transfer, mode);
            let (&Verdict::Capped(cap), true) = (&verdict, handling.downgrade) else {
                break verdict;
            };
            sender.wait = Tier::Fast;
            sender.downgraded = Some(cap);
            cx.counters.downgraded[cap as usize] += 1;
        };
        if !self.lines.is_empty() && matches!(verdict, Verdict::Tentative(_) | Verdict::Posted) {
            for posting in transfer.postings() {
                self.note_payment(cx.now, &transfer.id, posting);
            }
        }
        match verdict {
            Verdict::Tentative(depends_on) => {
                let (exposure, counters) = (speculation.exposure(), &mut *cx.counters);
                counters.dependent += (speculation.dependent_count() - dependents) as u64;
                counters.exposure_peak = counters.exposure_peak.max(exposure.total);
                counters.exposure_count_peak = counters.exposure_count_peak.max(exposure.count);
                Ok(Decision::Tentative(depends_on))
            }
            Verdict::Posted => Ok(Decision::Posted),
            Verdict::Rejected => Ok(Decision::Rejected),
            Verdict::Spared(reason) => Ok(Decision::Refused(Refusal::Recovering(reason))),
            Verdict::Capped(cap @ (Cap::Handover | Cap::Allowance)) => Err(Delay::Capped(cap)),
            Verdict::Capped(cap) => Ok(Decision::Refused(Refusal::Capped(cap))),
            Verdict::Blocked(obstacle)
                if trial.is_some_and(|it| {
                    obstacle == Obstacle::Shortfall
                        || matches!(it, Trial::Leaving(..))
                        || self.lines.get(&transfer.id.wallet).is_some_and(|it| it.has_newer_chain)
                }) =>
            {
                Ok(Decision::Refused(Refusal::FundsPending(None)))
            }
            Verdict::Blocked(Obstacle::Shortfall)
                if mode.is_impatient
                    && (after.is_empty() || planted::bug("no-wait-ignores-after")) =>
            {
                Ok(Decision::Unfunded)
            }
            Verdict::Blocked(obstacle) => Decision::blocked(cx, peers, transfer, obstacle),
        }
    }

    /// What the transfers that wait ahead of this one mean for it.
    #[inline(always)]
    fn mode(&self, books: &Books, speculation: &Speculation, transfer: &Transfer) -> Mode {
        let wallet = transfer.id.wallet;
        let Some(line) = self.lines.get(&wallet) else { return Mode::default() };
        let coming = speculation.expected(books, wallet).saturating_add(line.fundings.coming());
        Mode { coming, ..line.reserved(transfer) }
    }

    pub fn is_any_waiting(&self) -> bool {
        self.lines.values().any(Line::has_waiters)
    }

    pub fn has_waiters(&self, wallet: WalletId) -> bool {
        self.lines.get(&wallet).is_some_and(Line::has_waiters)
    }

    /// What this transfer was waiting for, if its place is kept. It must then [join](Self::join) the
    /// line to be tried there.
    #[inline]
    pub fn kept_delay(&mut self, transfer: &Transfer) -> Option<Delay> {
        self.lines.get_mut(&transfer.id.wallet)?.kept(transfer).map(|kept| kept.delay)
    }

    /// This transfer may have its money, but has no room to wait.
    pub fn note_overflow(&mut self, Submission { transfer, sender, .. }: &Submission) {
        if let Some(line) = self.lines.get_mut(&transfer.id.wallet).filter(|it| it.has_waiters()) {
            line.overflowed_by.insert(sender.caller.token);
        }
    }

    /// Whether this one comes after such a transfer, which reserves nothing.
    #[inline]
    pub fn follows_overflow(&self, Submission { transfer, sender, .. }: &Submission) -> bool {
        let line = transfer.payer().and_then(|payer| self.lines.get(&payer));
        line.is_some_and(|it| it.overflowed_by.contains(&sender.caller.token))
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.agenda.first().map(|&(due, _)| due)
    }

    pub fn into_callers(self) -> Vec<Caller> {
        let waiters = self.lines.into_values().flat_map(Line::into_waiters);
        let mut callers: Vec<_> = waiters.map(|waiter| waiter.submission.sender.caller).collect();
        callers.sort_unstable();
        // The members of a group have one caller.
        callers.dedup();
        callers
    }

    /// Puts a transfer in its wallet's line.
    pub fn join(&mut self, now: Instant, submission: Submission, permit: Permit) {
        let wallet = submission.transfer.id.wallet;
        self.waiting.insert(submission.transfer.id.clone());
        let chain_ends = submission.trial().and_then(|_| self.chain_ends(&submission.transfer));
        let line = self.lines.entry(wallet).or_insert_with(|| Line::new(now));
        line.fundings.name(submission.fundings());
        let mut waiter = Waiter::new(now, submission, permit);
        waiter.chain_ends = chain_ends;
        line.join(waiter);
        self.schedule(wallet, now);
    }

    pub fn is_waiting(&self, id: &TransferId) -> bool {
        self.waiting.contains(id)
    }

    /// Takes what the shard of an ID has said of it, beyond its reply.
    pub fn take_notice(&mut self, now: Instant, DelayNotice { id, payee, news }: DelayNotice) {
        let Some(Line { fundings, .. }) = self.lines.get_mut(&payee) else { return };
        let may_free_waiters = match news {
            DelayNews::Unused => return fundings.note_unused(&id),
            DelayNews::Ended => fundings.note_ended(&id),
            DelayNews::Taken => fundings.note_taken(&id, None),
            DelayNews::EndedFor(payees) => fundings.note_taken(&id, Some(payees)),
            DelayNews::Waiting(_) | DelayNews::Rejected => false,
        };
        if may_free_waiters {
            self.wake(now, payee);
        }
    }

    pub fn trim(&mut self, now: Instant) {
        self.chains.retain(|_, until| now < *until);
        self.voids.retain(|_, until| now < *until);
        self.chains.shrink_to(2 * self.chains.len());
        self.waiting.shrink_to(2 * self.waiting.len());
    }

    /// Takes the transfer with this ID out of its line, if it is waiting.
    pub fn remove(&mut self, now: Instant, id: &TransferId) -> Option<Submission> {
        let waiter = self.lines.get_mut(&id.wallet)?.remove(id)?;
        self.wake(now, id.wallet);
        Some(self.leave(waiter.submission))
    }

    /// The offer or the receipt of this transfer has arrived, or it was accepted here.
    #[inline]
    pub fn note_payment(&mut self, now: Instant, id: &TransferId, posting: Posting) {
        let Account::Wallet(to) = posting.to else { return };
        if let Some(line) = self.lines.get_mut(&to) {
            line.fundings.note_announced(id);
            self.wake(now, to);
        }
    }

    /// Takes the reply to a query: the unannounced amount, if the transfer may still arrive.
    pub fn take_reply(&mut self, now: Instant, query: &FundingQuery, coming: Option<Amount>) {
        let asked = self.began + Duration::from_nanos(query.asked_ns).min(now - self.began);
        let line = self.lines.get_mut(&query.payee);
        if line.is_some_and(|line| line.fundings.take_reply(query, asked, coming)) {
            self.wake(now, query.payee);
        }
    }

    /// Tells the shard of `id` that somebody is waiting for its money.
    pub fn hurry(&mut self, now: Instant, id: TransferId, payee: WalletId) {
        self.ask(now, id, payee, false);
    }

    /// The next question for the shard of a transfer that somebody here is waiting for.
    pub fn poll_query(&mut self) -> Option<FundingQuery> {
        self.queries.pop()
    }

    /// Takes out the next waiter that is due, so that it is tried against the reservations of those
    /// before it alone. It must be given to [`Self::settle`] before another is taken.
    pub fn next_due(
        &mut self,
        now: Instant,
        review: &mut Review,
        speculation: &Speculation,
    ) -> Option<Waiter> {
        loop {
            let has_time = review.visited < REVIEW_STEP_MAX;
            let Some(wallet) = review.wallet else {
                let &(_, wallet) =
                    self.agenda.first().filter(|(due, _)| has_time && *due <= now)?;
                self.line(wallet).begin_step();
                review.wallet = Some(wallet);
                continue;
            };
            if !has_time || !self.line(wallet).has_unvisited() {
                self.end_step(now, review, speculation);
                continue;
            }
            review.visited += 1;
            if let Some(waiter) = self.line(wallet).visit(now) {
                review.visited += waiter.submission.fundings().len();
                return Some(waiter);
            }
        }
    }

    /// Takes back a waiter that has been `tried`. Returns its decision, unless it waits on. If so it
    /// asks for the evidence that it lacks.
    pub fn settle(
        &mut self,
        cx: &Context,
        review: &mut Review,
        Commons { speculation, peers, budgets, .. }: &mut Commons,
        mut waiter: Waiter,
        tried: Result<Decision, Delay>,
    ) -> Option<(Submission, Decision)> {
        let (now, wallet) = (cx.now, waiter.submission.transfer.id.wallet);
        let decision = match tried {
            Ok(decision) => decision,
            Err(delay) => {
                if self.line(wallet).has_paid_row {
                    waiter.forget_roll_call();
                }
                let mut prospect = self.prospect(cx, &waiter.submission, peers);
                if delay == Delay::Blocked(Obstacle::Shortfall)
                    && waiter.awaits_unfitting_offers(cx.books, speculation, review.roll)
                {
                    prospect = prospect.max(Prospect::Unfitting);
                }
                let has_asked = waiter.needs_roll_call();
                let mut course =
                    waiter.course(now, delay, prospect, review.funds_wait, review.roll, peers);
                if waiter.needs_roll_call() && !has_asked {
                    review.short.push(wallet);
                }
                let is_put_off = matches!(
                    course,
                    Course::Refuse(Refusal::FundsPending(None) | Refusal::FundsReserved)
                );
                if is_put_off && self.outwaits_rows(now, &waiter, delay, review.funds_wait) {
                    course = waiter.wait_on(now);
                }
                match course {
                    Course::Refuse(refusal @ Refusal::FundsPending(_))
                        if waiter.chain_ends.is_some() =>
                    {
                        Decision::Refused(refusal)
                    }
                    Course::Refuse(refusal) => {
                        if let Some(kept) =
                            waiter.keep_place(now, delay, &refusal, review.funds_wait, budgets)
                        {
                            self.line(wallet).keep(kept);
                        }
                        Decision::Refused(refusal)
                    }
                    Course::Reject => Decision::Unfunded,
                    Course::Wait => {
                        review.awaits_lots |= matches!(
                            delay,
                            Delay::Blocked(Obstacle::PendingFunds | Obstacle::Turn)
                        );
                        self.line(wallet).push(waiter);
                        return None;
                    }
                }
            }
        };
        let line = self.line(wallet);
        line.has_moved = true;
        line.has_paid_row |=
            waiter.is_row && matches!(decision, Decision::Tentative(_) | Decision::Posted);
        let submission = match (&decision, waiter.chain_ends) {
            (Decision::Refused(Refusal::FundsPending(_)), Some(until)) => {
                let (submission, kept) = waiter.into_row_place(until);
                self.line(wallet).keep(kept);
                submission
            }
            _ => waiter.submission,
        };
        Some((self.leave(submission), decision))
    }

    fn leave(&mut self, submission: Submission) -> Submission {
        self.waiting.remove(&submission.transfer.id);
        self.line(submission.transfer.id.wallet).fundings.release(submission.fundings());
        submission
    }

    /// Ends the visit to a line, and puts the next on the agenda.
    fn end_step(&mut self, now: Instant, review: &mut Review, speculation: &Speculation) {
        let wallet = review.wallet.take().expect("a line is being visited");
        if std::mem::take(&mut review.awaits_lots) {
            for id in self.line(wallet).fundings.note_lots(speculation.lots_of(wallet)) {
                self.hurry(now, id, wallet);
            }
        }
        if let Some(due) = self.line(wallet).due.take() {
            self.agenda.remove(&(due, wallet));
        }
        if let Some(next) = self.line(wallet).end_step(now) {
            self.schedule(wallet, next);
        } else {
            self.lines.remove(&wallet);
            review.done.push(wallet);
        }
    }

    /// The best prospect among the fundings that a transfer names. Makes the queries that are due.
    fn prospect(&mut self, cx: &Context, submission: &Submission, peers: &Peers) -> Prospect {
        let (now, wallet, since) = (cx.now, submission.transfer.id.wallet, submission.sender.since);
        let reaches = |other| cx.books.may_know_balance(submission.sender.caller.token, other);
        let mut best = Prospect::Nothing;
        // One that names itself would wait for ever.
        for id in submission.fundings().iter().filter(|&id| *id != submission.transfer.id) {
            let shard = peers.shard_of(id.wallet);
            let fundings = &mut self.line(wallet).fundings;
            let prospect =
                fundings.prospect(id, since, peers.is_absent(now, shard).then_some(shard), reaches);
            if prospect != Prospect::Nothing
                && let Some(confirm) = fundings.poll_query(now, id, since)
            {
                self.ask(now, id.clone(), wallet, confirm);
            }
            best = best.max(prospect);
        }
        best
    }

    fn ask(&mut self, now: Instant, id: TransferId, payee: WalletId, confirm: bool) {
        let asked_ns = (now - self.began).as_nanos() as u64;
        self.queries.push(FundingQuery { id, payee, asked_ns, confirm });
    }

    /// Has everyone in `wallet`'s line tried again soon.
    pub fn wake(&mut self, now: Instant, wallet: WalletId) {
        self.line(wallet).has_news = true;
        self.schedule(wallet, now);
    }

    /// Has a line reviewed by `at`, or as soon after as its pause allows.
    fn schedule(&mut self, wallet: WalletId, at: Instant) {
        let line = self.line(wallet);
        let at = at.max(line.paused_until);
        if line.due.is_none_or(|due| at < due) {
            let earlier = line.due.replace(at);
            earlier.map(|due| self.agenda.remove(&(due, wallet)));
            self.agenda.insert((at, wallet));
        }
    }

    fn line(&mut self, wallet: WalletId) -> &mut Line {
        self.lines.get_mut(&wallet).expect("a line lasts until a review finds it empty")
    }
}
