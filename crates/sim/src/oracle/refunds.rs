//! The oracle's own count of each payment's refunds. It forgets none, and sees all shards at once.

use foldhash::HashMap;
use tollgate_ledger::{
    Acceptance, Amount, Archive, Fact, Op, PartId, Reason, ShardId, Status, Tally, Transfer,
    TransferId,
};

use super::{Check, Oracle, ensure, legs::Part, truth::Truth};
use crate::paths::Path;

#[derive(Default)]
pub struct Refunds {
    /// By payment and leg.
    debited: HashMap<(TransferId, u8), Vec<Amount>>,
    /// By payment: those that were rejected because it was unknown.
    unfounded: HashMap<TransferId, Vec<Transfer>>,
}

fn key(payment: &PartId) -> (TransferId, u8) {
    (payment.transfer.clone(), payment.leg.unwrap_or(0))
}

impl Truth {
    /// The part that a refund names, if that pays the wallet which refunds it.
    fn refunded_part(&self, refund: &Transfer, payment: &PartId) -> Option<&Part> {
        let parts = &self.fate(&payment.transfer)?.parts;
        let index = payment.leg.or((parts.len() == 1).then_some(0))?;
        parts.get(usize::from(index)).filter(|it| it.transfer.payee() == refund.payer())
    }

    fn refunded(&self, payment: &PartId) -> Amount {
        self.refunds.debited.get(&key(payment)).into_iter().flatten().copied().sum()
    }

    /// Whether the horizon of either shard has passed the payment.
    fn is_beyond_retention(&self, refund: &Transfer, payment: &PartId) -> bool {
        [refund.id.wallet, payment.transfer.wallet]
            .into_iter()
            .map(|wallet| self.books_of(wallet))
            .any(|books| {
                books.bars_refunds(&payment.transfer)
                    || books.has_kept(&payment.transfer, self.archive(books.shard()))
            })
    }
}

impl Oracle {
    /// Whether the payment that a refund names gives this reason to reject it.
    pub(super) fn payment_forbids(&mut self, refund: &Transfer, reason: Reason) -> bool {
        let (truth, Some(payment)) = (&self.truth, refund.refund_of()) else { return false };
        let (fate, part) = (truth.fate(&payment.transfer), truth.refunded_part(refund, payment));
        let (path, is_deserved) = match reason {
            Reason::UnknownPayment => {
                // A restored oracle does not know when a refund was sent.
                let is_later = self.funding.first_sent(&refund.id) < fate.map(|it| it.decided);
                (Path::RefundOfUnknownPayment, part.is_none() || is_later)
            }
            Reason::LegRequired => {
                let has_legs = fate.is_some_and(|it| it.parts.len() > 1);
                (Path::RefundOfUnknownPayment, has_legs && payment.leg.is_none())
            }
            Reason::NotRefundable => {
                let forbids = |it: &Part| {
                    it.transfer.refund_of().is_some()
                        || it.status.as_ref().and_then(Status::reason).is_some()
                };
                (Path::RefundOfFailedPayment, part.is_some_and(forbids))
            }
            Reason::ExceedsPayment => {
                let total = truth.refunded(payment).saturating_add(refund.amount);
                (Path::RefundTooLarge, part.is_some_and(|it| total > it.transfer.amount))
            }
            Reason::PaymentExpired => {
                let is_in_store = self.is_in_store(&payment.transfer);
                (Path::RefundTooLate, truth.is_beyond_retention(refund, payment) && !is_in_store)
            }
            Reason::PayeeClosed => {
                let payee = payment.transfer.wallet;
                return truth.books_of(payee).wallet(payee).is_some_and(|it| it.closed);
            }
            _ => return false,
        };
        if reason == Reason::UnknownPayment {
            let unfounded = self.truth.refunds.unfounded.entry(payment.transfer.clone());
            unfounded.or_default().push(refund.clone());
        }
        self.paths.hit(path);
        is_deserved
    }

    /// Only when a tentative payment commits is it known that no refund should have missed it.
    fn check_was_unknown(&self, payment: &Transfer, acceptance: Acceptance) -> Check {
        let told =
            acceptance.attempt().and_then(|it| self.funding.told_tentative(&payment.id, it.term));
        for refund in self.truth.refunds.unfounded.get(&payment.id).into_iter().flatten() {
            let part = refund.refund_of().and_then(|it| self.truth.refunded_part(refund, it));
            let was_known =
                part.is_some() && told.is_some() && told < self.funding.first_sent(&refund.id);
            ensure!(!was_known, "refund", "{refund:?} did not wait for {payment:?}");
        }
        Ok(())
    }

    /// Follows an op that the books have just applied.
    pub(super) fn follow_refunds(&mut self, shard: ShardId, op: &Op) -> Check {
        if let Op::Post(payment, acceptance) = op {
            self.check_was_unknown(payment, *acceptance)?;
        }
        let Some((refund, payment)) = op.moves().and_then(|it| Some((it, it.refund_of()?))) else {
            return Ok(());
        };
        let Op::Post(_, acceptance) = op else {
            if let Some(Status::Refunded(reason)) = self.truth.fate(&refund.id).map(|it| &it.status)
            {
                // Were there any other cause, its amount would have to become refundable again.
                ensure!(
                    *reason == Reason::PayeeClosed,
                    "refund",
                    "{refund:?} came back: {reason:?}"
                );
                let (books, archive) = (self.truth.books(shard), self.truth.archive(shard));
                if books.remote(refund.id.wallet).is_none() {
                    let told = match archive.read(books.last_event(), 1).pop().map(|it| it.fact) {
                        Some(Fact::Transfer { step, .. }) => step.tally().map(|it| it.refundable),
                        _ => None,
                    };
                    let due = Some(Amount::ZERO);
                    ensure!(told == due, "refund", "{refund:?} came back, and left {told:?}");
                }
                self.paths.hit(Path::RefundCameBack);
            }
            return Ok(());
        };
        let part = self.truth.refunded_part(refund, payment);
        let paid = part.filter(|it| it.status == Some(Status::Completed)).map(|it| &it.transfer);
        let paid = paid.filter(|it| it.refund_of().is_none()).map_or(Amount::ZERO, |it| it.amount);
        let total = self.truth.refunded(payment) + refund.amount;
        ensure!(total <= paid, "refund", "{refund:?} makes {total} in all of {part:?}");

        let refunds = self.truth.refunds.debited.entry(key(payment)).or_default();
        refunds.push(refund.amount);
        let due = Tally { number: refunds.len() as u64, refundable: paid - total };
        let is_counted = acceptance.tally() == Some(due);
        ensure!(is_counted, "refund", "{refund:?} was {acceptance:?}, and not {due:?}");
        let books = self.truth.books(shard);
        let needs_voucher = due.number == 1 && books.remote(payment.transfer.wallet).is_some();
        let has_voucher = matches!(acceptance, Acceptance::FirstRefund { .. });
        ensure!(has_voucher || !needs_voucher, "refund", "nobody has vouched for {refund:?}");
        let kept = books.tally(payment, self.truth.archive(shard));
        let is_kept = kept == Some(due) || books.bars_refunds(&payment.transfer);
        ensure!(is_kept, "refund", "the books have {kept:?} after {refund:?}");
        if books.is_shelved(&payment.transfer) {
            self.paths.hit(Path::RefundedFromShelf);
        }
        if due.number > 1 {
            self.paths.hit(Path::RefundedAgain);
        }
        Ok(())
    }
}
