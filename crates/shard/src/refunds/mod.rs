//! Holds each refund to the payment that it names.
//!
//! A shard cannot look up what it has been paid. So for each refund it asks the payment's shard, which may
//! be this one, while the refund waits in its wallet's line. The question is repeated for as long as the
//! refund waits, so a lost frame or a change of leader needs no recovery.
//!
//! A refund comes back only from a closed wallet, and that stays closed. No later refund of its payment
//! can be paid either, so a tally never has to be undone.
//!
//! A payment that is behind the horizon, and its tally, come from the [shelf](crate::shelf). Its refund waits
//! in line for those too, so that no later payment takes its money.

mod lookups;

use std::{
    mem::discriminant,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_ledger::{
    Amount, Kind, PartId, Query, Reason, ShardId, Status, Tally, Term, Transfer, TransferId,
    WalletId,
};
use tollgate_wire::Refusal;

use self::lookups::Lookups;
use crate::{
    Context,
    commons::Commons,
    inflight::{InFlightTable, known_status},
    peer::{
        Peers, Priority,
        message::{PaymentQuery, RefundItem},
    },
    request::PATIENCE,
    shelf::Fetches,
};

/// When a question that has no reply is asked again. It may have been lost with its link.
const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// What a payment has paid a wallet, or why that wallet can refund none of it.
pub(crate) type Paid = Result<Amount, Reason>;

pub(crate) struct Refunds {
    term: Term,
    began: Instant,
    /// By payment, and by the wallet that wants to refund it.
    questions: HashMap<(PartId, WalletId), Question>,
    /// By payment and leg: the last refund that this leader has accepted, at least until it commits.
    accepted: HashMap<(TransferId, u8), (Tally, TransferId)>,
    /// By payment and leg: the tally that the shelf has given, and when. Any later one is still `accepted`.
    recalled: HashMap<(TransferId, u8), (Option<Tally>, Instant)>,
    /// When each refund that has been told to ask again first arrived.
    first_tries: HashMap<TransferId, Instant>,
    lookups: Lookups<Job>,
    fetches: Fetches<Job>,
}

struct Question {
    asked: Instant,
    /// When the latest sending that has a reply was made.
    answered: Option<Instant>,
    /// That reply, unless the payment was still under way.
    paid: Option<Paid>,
    voucher: Option<u64>,
    /// Why the shelf could not be read for it.
    failure: Option<String>,
}

/// Work that may have to wait for the archive's disk.
enum Job {
    /// Tells this shard of one of our payments.
    Answer(ShardId, PaymentQuery),
    /// Takes a reply and its voucher, after which the payment's tally will be read.
    Take(PaymentQuery, Option<Paid>, Option<u64>),
}

impl Job {
    fn question(&self) -> &PaymentQuery {
        let (Self::Answer(_, question) | Self::Take(question, ..)) = self;
        question
    }

    /// What it reads.
    fn query(&self) -> Query {
        match self {
            Self::Answer(_, it) => Query::Transfer(it.payment.transfer.clone()),
            Self::Take(it, ..) => Query::Refunds(it.payment.clone()),
        }
    }

    /// Whether the two differ only in when they were asked.
    fn is_like(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.question(), other.question());
        discriminant(self) == discriminant(other)
            && (&ours.payment, ours.payee) == (&theirs.payment, theirs.payee)
    }
}

impl Refunds {
    pub fn new(now: Instant, term: Term) -> Self {
        let (questions, accepted, recalled, first_tries) = Default::default();
        let (lookups, fetches) = (Lookups::new(), Fetches::new());
        Self { term, began: now, questions, accepted, recalled, first_tries, lookups, fetches }
    }

    /// Judges a refund that arrived at `since`. Gives the tally that it would leave, or why it is to be
    /// rejected, or nothing if it must wait for word of its payment.
    pub fn check(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        refund: &Transfer,
        since: Instant,
    ) -> Result<Option<Result<Tally, Reason>>, Refusal> {
        let payment = refund.refund_of().expect("it is a refund");
        if has_expired(cx, &payment.transfer) {
            return Ok(Some(Err(Reason::PaymentExpired)));
        }
        let (question, mut recalled) = ((payment, refund.id.wallet), None);
        let paid = if cx.books.is_shelved(&payment.transfer) {
            let since = *self.first_tries.entry(refund.id.clone()).or_insert(since);
            let Some((paid, tally)) = self.recall(cx, peers, question, since)? else {
                return Ok(None);
            };
            recalled = tally.filter(|_| !planted::bug("old-refunds-are-not-recalled"));
            Some(paid)
        } else {
            self.paid(cx, peers, question, since)
        };
        let judge = |paid| {
            let accepted = self.accepted.get(&part(payment));
            let accepted = accepted.filter(|_| !planted::bug("refunds-see-only-books"));
            let tally = accepted.map(|it| it.0).or(recalled);
            let tally = tally.or_else(|| cx.books.tally(payment, cx.archive));
            tally.unwrap_or(Tally::new(paid)).then(refund.amount).ok_or(Reason::ExceedsPayment)
        };
        Ok(paid.map(|it| it.and_then(judge)))
    }

    /// What a shelved payment has paid, and its tally, once those have been fetched. The horizon of its own shard
    /// may be behind, so a reply that it is unknown counts only if it was asked for after `since`.
    fn recall(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        (payment, payee): (&PartId, WalletId),
        since: Instant,
    ) -> Result<Option<(Paid, Option<Tally>)>, Refusal> {
        if let Some(question) = self.questions.get(&(payment.clone(), payee)) {
            let is_fresh = question.answered >= Some(since);
            let paid = question.paid.filter(|it| is_fresh || *it != Err(Reason::UnknownPayment));
            if let Some((paid, &(tally, _))) = paid.zip(self.recalled.get(&part(payment))) {
                return Ok(Some((paid, tally)));
            } else if let Some(why) = &question.failure {
                return Err(Refusal::Store(why.clone()));
            } else if cx.now < question.asked + REPEAT_AFTER {
                return Ok(None);
            }
        }
        self.ask(cx, peers, (payment, payee));
        Ok(None)
    }

    /// The voucher of the amount by which a refund has just been [judged](Self::check).
    pub fn voucher(&self, refund: &Transfer) -> Option<u64> {
        let question = self.questions.get(&(refund.refund_of()?.clone(), refund.id.wallet))?;
        question.voucher
    }

    /// The debit of a refund has been proposed, with this tally.
    pub fn accept(&mut self, refund: &Transfer, tally: Tally) {
        let payment = refund.refund_of().expect("it is a refund");
        self.accepted.insert(part(payment), (tally, refund.id.clone()));
    }

    /// What the payment's shard has replied to a question that was asked after `since`. If it has not,
    /// this sees to it that it is asked.
    fn paid(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        (payment, payee): (&PartId, WalletId),
        since: Instant,
    ) -> Option<Paid> {
        if let Some(question) = self.questions.get(&(payment.clone(), payee)) {
            if question.answered >= Some(since) && question.paid.is_some() {
                return question.paid;
            }
            let is_open = question.answered < Some(question.asked) && since <= question.asked;
            if is_open && cx.now < question.asked + REPEAT_AFTER {
                return None;
            }
        }
        self.ask(cx, peers, (payment, payee));
        None
    }

    fn ask(&mut self, cx: &Context, peers: &mut Peers, (payment, payee): (&PartId, WalletId)) {
        let new =
            Question { asked: cx.now, answered: None, paid: None, voucher: None, failure: None };
        self.questions.entry((payment.clone(), payee)).or_insert(new).asked = cx.now;
        let asked = (self.term, (cx.now - self.began).as_nanos() as u64);
        let query = PaymentQuery { payment: payment.clone(), payee, asked };
        match cx.books.remote(payment.transfer.wallet) {
            Some(peer) => {
                peers.get_mut(peer).link.send(cx.now, Priority::Awaited, RefundItem::Query(query));
            }
            // This needs no read index, because a rejection commits only if this is still the leader.
            None => self.take_query(cx.books.shard(), query),
        }
    }

    /// Takes a question from this shard, or from another once a read index has passed. A deposed leader
    /// would call its successor's payments unknown.
    pub fn take_query(&mut self, from: ShardId, query: PaymentQuery) {
        self.add(Job::Answer(from, query));
    }

    pub fn take_reply(&mut self, query: PaymentQuery, paid: Option<Paid>, voucher: Option<u64>) {
        if query.asked.0 == self.term {
            self.add(Job::Take(query, paid, voucher));
        }
    }

    fn add(&mut self, job: Job) {
        self.lookups.add(job.query(), job);
    }

    /// Takes word that a shelf cannot be read. That is what the payment's refunds are told for a while.
    pub fn take_failure(&mut self, now: Instant, query: PaymentQuery, why: String) {
        if let Some(question) = self.questions.get_mut(&(query.payment, query.payee)) {
            (question.asked, question.failure) = (now, Some(why));
        }
    }

    /// Whether [`poll`](Self::poll) has nothing to do until the archive has read something.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.lookups.is_idle()
    }

    /// Whether any question or reply is waiting for a [`poll`](Self::poll).
    #[inline]
    pub fn has_work(&self) -> bool {
        !self.lookups.is_empty() || !self.fetches.is_empty()
    }

    /// Answers questions and takes replies, up to a turn's worth. Gives the wallets that have news.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        inflight: &InFlightTable,
        Commons { peers, shelving, .. }: &mut Commons,
    ) -> Vec<WalletId> {
        let mut told = Vec::new();
        for job in self.lookups.poll(cx.archive) {
            let payment = &job.question().payment.transfer;
            if !cx.books.is_shelved(payment) || has_expired(cx, payment) {
                told.extend(self.finish(cx, inflight, peers, job));
            } else if !self.fetches.iter().any(|it| it.is_like(&job))
                && let Err((job, refusal)) =
                    self.fetches.begin((cx.books, shelving), job.query(), job)
            {
                self.fail(cx, peers, job, refusal);
            }
        }
        for (job, _, result) in self.fetches.take_finished(cx) {
            match result {
                Ok(events) => {
                    if let Job::Take(PaymentQuery { payment, .. }, ..) = &job {
                        self.recalled.insert(part(payment), (events.tally(), cx.now));
                    }
                    told.extend(self.finish(&cx.with_archive(&events), inflight, peers, job));
                }
                Err(refusal) => self.fail(cx, peers, job, refusal),
            }
        }
        told
    }

    /// Does a job whose events are at hand. Gives the wallet that has news from it.
    fn finish(
        &mut self,
        cx: &Context,
        inflight: &InFlightTable,
        peers: &mut Peers,
        job: Job,
    ) -> Option<WalletId> {
        match job {
            Job::Answer(shard, query) => {
                let paid = look_up(cx, inflight, peers, &query);
                if shard == cx.books.shard() {
                    self.take_reply(query, paid, None);
                    return None;
                }
                let reply = match paid {
                    Some(Ok(paid)) => {
                        let voucher = query.payment.voucher(query.payee, paid);
                        RefundItem::Vouched(query, paid, voucher)
                    }
                    _ => RefundItem::Reply(query, paid),
                };
                peers.get_mut(shard).link.send(cx.now, Priority::Awaited, reply);
                None
            }
            Job::Take(PaymentQuery { payment, payee, asked: (_, asked_ns) }, paid, voucher) => {
                let asked = self.began + Duration::from_nanos(asked_ns).min(cx.now - self.began);
                let question = self.questions.get_mut(&(payment, payee));
                let question = question.filter(|it| it.answered <= Some(asked))?;
                (question.answered, question.paid) = (Some(asked), paid);
                (question.voucher, question.failure) = (voucher, None);
                paid.map(|_| payee)
            }
        }
    }

    /// Tells whoever waits for a job that the store has failed it. After any other refusal they ask again.
    fn fail(&mut self, cx: &Context, peers: &mut Peers, job: Job, refusal: Refusal) {
        let Refusal::Store(why) = refusal else { return };
        match job {
            Job::Answer(shard, query) if shard != cx.books.shard() => {
                let reply = RefundItem::Unreadable(query, why);
                peers.get_mut(shard).link.send(cx.now, Priority::Awaited, reply);
            }
            Job::Answer(_, query) | Job::Take(query, ..) => self.take_failure(cx.now, query, why),
        }
    }

    pub fn forget_recalled(&mut self) {
        self.recalled.clear();
    }

    /// Forgets the replies that nobody is likely to need, and the tallies that the books have.
    pub fn trim(&mut self, now: Instant, inflight: &InFlightTable) {
        self.questions.retain(|_, question| now - question.asked < PATIENCE);
        self.recalled.retain(|_, (_, at)| now - *at < PATIENCE);
        self.first_tries.retain(|_, at| now - *at < 2 * PATIENCE);
        self.accepted.retain(|part, (_, refund)| {
            inflight.contains(refund) || self.recalled.contains_key(part)
        });
        self.recalled.shrink_to(2 * self.recalled.len());
        self.first_tries.shrink_to(2 * self.first_tries.len());
        self.questions.shrink_to(2 * self.questions.len());
        self.accepted.shrink_to(2 * self.accepted.len());
    }
}

fn part(payment: &PartId) -> (TransferId, u8) {
    (payment.transfer.clone(), payment.index())
}

fn has_expired(cx: &Context, payment: &TransferId) -> bool {
    (cx.books.bars_refunds(payment) || cx.books.has_kept(payment, cx.archive))
        && !cx.books.can_recall(payment)
}

/// What one of this shard's payments has paid, unless it is still under way. A wallet that it does not
/// pay is told the same as of an ID that was never used.
fn look_up(
    cx: &Context,
    inflight: &InFlightTable,
    peers: &Peers,
    PaymentQuery { payment, payee, .. }: &PaymentQuery,
) -> Option<Paid> {
    let (id, index) = (&payment.transfer, usize::from(payment.index()));
    if has_expired(cx, id) {
        return Some(Err(Reason::PaymentExpired));
    }
    let Some((transfer, _, parts)) = cx.books.outcome(id, cx.archive) else {
        return (!inflight.contains(id)).then_some(Err(Reason::UnknownPayment));
    };
    if payment.leg.is_none() && parts.len() > 1 && transfer.payees().any(|it| it == *payee) {
        return Some(Err(Reason::LegRequired));
    }
    let is_payee = |kind| kind == Kind::Payment(*payee) || planted::bug("anybody-refunds");
    let Some(part) = transfer.parts().nth(index).filter(|part| is_payee(part.kind)) else {
        return Some(Err(Reason::UnknownPayment));
    };
    match known_status(peers, &parts[index]).ok()? {
        Status::Debited if planted::bug("escrow-is-refundable") => Some(Ok(part.amount)),
        Status::Tentative | Status::Debited => None,
        Status::Completed if part.refund_of().is_none() => {
            let is_closed = cx.books.wallet(id.wallet).is_some_and(|it| it.closed);
            Some(if is_closed { Err(Reason::PayeeClosed) } else { Ok(part.amount) })
        }
        Status::Completed
        | Status::Refunded(_)
        | Status::PartlyRefunded(_)
        | Status::Reverted { .. }
        | Status::Rejected(_) => Some(Err(Reason::NotRefundable)),
    }
}
