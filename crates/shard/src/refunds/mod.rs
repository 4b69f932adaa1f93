//! Holds each refund to the payment that it names.
//!
//! A shard cannot look up what it has been paid. So for each refund it asks the payment's shard, which may
//! be this one, while the refund waits in its wallet's line. The question is repeated for as long as the
//! refund waits, so a lost frame or a change of leader needs no recovery.
//!
//! A refund comes back only from a closed wallet, and that stays closed. No later refund of its payment
//! can be paid either, so a tally never has to be undone.

mod lookups;

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tollgate_ledger::{
    Amount, Kind, PartId, Query, Reason, ShardId, Status, Tally, Term, Transfer, TransferId,
    WalletId,
};

use self::lookups::Lookups;
use crate::{
    Context,
    inflight::{InFlightTable, known_status},
    peer::{
        Peers, Priority,
        message::{PaymentQuery, RefundItem},
    },
    request::PATIENCE,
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
    lookups: Lookups<Job>,
}

struct Question {
    asked: Instant,
    /// When the latest sending that has a reply was made.
    answered: Option<Instant>,
    /// That reply, unless the payment was still under way.
    paid: Option<Paid>,
    voucher: Option<u64>,
}

/// Work that may have to wait for the archive's disk.
enum Job {
    /// Tells this shard of one of our payments.
    Answer(ShardId, PaymentQuery),
    /// Takes a reply and its voucher, after which the payment's tally will be read.
    Take(PaymentQuery, Option<Paid>, Option<u64>),
}

impl Refunds {
    pub fn new(now: Instant, term: Term) -> Self {
        let (questions, accepted) = Default::default();
        Self { term, began: now, questions, accepted, lookups: Lookups::new() }
    }

    /// Judges a refund that arrived at `since`. Gives the tally that it would leave, or why it is to be
    /// rejected, or nothing if it must wait for word of its payment.
    pub fn check(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        refund: &Transfer,
        since: Instant,
    ) -> Option<Result<Tally, Reason>> {
        let payment = refund.refund_of().expect("it is a refund");
        if has_expired(cx, &payment.transfer) {
            return Some(Err(Reason::PaymentExpired));
        }
        let paid = self.paid(cx, peers, (payment, refund.id.wallet), since)?;
        Some(paid.and_then(|paid| {
            let accepted = self.accepted.get(&(payment.transfer.clone(), payment.index()));
            let accepted = accepted.filter(|_| !planted::bug("refunds-see-only-books"));
            let tally = accepted.map(|it| it.0).or_else(|| cx.books.tally(payment, cx.archive));
            tally.unwrap_or(Tally::new(paid)).then(refund.amount).ok_or(Reason::ExceedsPayment)
        }))
    }

    /// The voucher of the amount by which a refund has just been [judged](Self::check).
    pub fn voucher(&self, refund: &Transfer) -> Option<u64> {
        let question = self.questions.get(&(refund.refund_of()?.clone(), refund.id.wallet))?;
        question.voucher
    }

    /// The debit of a refund has been proposed, with this tally.
    pub fn accept(&mut self, refund: &Transfer, tally: Tally) {
        let payment = refund.refund_of().expect("it is a refund");
        self.accepted
            .insert((payment.transfer.clone(), payment.index()), (tally, refund.id.clone()));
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
        let key = (payment.clone(), payee);
        if let Some(question) = self.questions.get_mut(&key) {
            if question.answered >= Some(since) && question.paid.is_some() {
                return question.paid;
            }
            let is_open = question.answered < Some(question.asked) && since <= question.asked;
            if is_open && cx.now < question.asked + REPEAT_AFTER {
                return None;
            }
            question.asked = cx.now;
        } else {
            self.questions
                .insert(key, Question { asked: cx.now, answered: None, paid: None, voucher: None });
        }
        let asked = (self.term, (cx.now - self.began).as_nanos() as u64);
        let query = PaymentQuery { payment: payment.clone(), payee, asked };
        match cx.books.remote(payment.transfer.wallet) {
            Some(peer) => {
                peers.get_mut(peer).link.send(cx.now, Priority::Awaited, RefundItem::Query(query));
            }
            // This needs no read index, because a rejection commits only if this is still the leader.
            None => self.take_query(cx.books.shard(), query),
        }
        None
    }

    /// Takes a question from this shard, or from another once a read index has passed. A deposed leader
    /// would call its successor's payments unknown.
    pub fn take_query(&mut self, from: ShardId, query: PaymentQuery) {
        self.lookups.add(Query::Transfer(query.payment.transfer.clone()), Job::Answer(from, query));
    }

    pub fn take_reply(&mut self, query: PaymentQuery, paid: Option<Paid>, voucher: Option<u64>) {
        if query.asked.0 == self.term {
            self.lookups
                .add(Query::Refunds(query.payment.clone()), Job::Take(query, paid, voucher));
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
        !self.lookups.is_empty()
    }

    /// Answers questions and takes replies, up to a turn's worth. Gives the wallets that have news.
    pub fn poll(
        &mut self,
        cx: &Context,
        inflight: &InFlightTable,
        peers: &mut Peers,
    ) -> Vec<WalletId> {
        let mut told = Vec::new();
        for job in self.lookups.poll(cx.archive) {
            match job {
                Job::Answer(shard, query) => {
                    let paid = look_up(cx, inflight, peers, &query);
                    if shard == cx.books.shard() {
                        self.take_reply(query, paid, None);
                    } else {
                        let reply = match paid {
                            Some(Ok(paid)) => {
                                let voucher = query.payment.voucher(query.payee, paid);
                                RefundItem::Vouched(query, paid, voucher)
                            }
                            _ => RefundItem::Reply(query, paid),
                        };
                        peers.get_mut(shard).link.send(cx.now, Priority::Awaited, reply);
                    }
                }
                Job::Take(PaymentQuery { payment, payee, asked: (_, asked_ns) }, paid, voucher) => {
                    let asked =
                        self.began + Duration::from_nanos(asked_ns).min(cx.now - self.began);
                    if let Some(question) = self.questions.get_mut(&(payment, payee))
                        && question.answered <= Some(asked)
                    {
                        (question.answered, question.paid) = (Some(asked), paid);
                        question.voucher = voucher;
                        told.extend(paid.map(|_| payee));
                    }
                }
            }
        }
        told
    }

    /// Forgets the replies that nobody is likely to need, and the tallies that the books have.
    pub fn trim(&mut self, now: Instant, inflight: &InFlightTable) {
        self.questions.retain(|_, question| now - question.asked < PATIENCE);
        self.accepted.retain(|_, (_, refund)| inflight.contains(refund));
        self.questions.shrink_to(2 * self.questions.len());
        self.accepted.shrink_to(2 * self.accepted.len());
    }
}

fn has_expired(cx: &Context, payment: &TransferId) -> bool {
    cx.books.bars_refunds(payment) || cx.books.has_kept(payment, cx.archive)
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
