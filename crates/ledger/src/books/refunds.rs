//! The count of each payment's [refunds](crate::refund).

use super::{Books, Breach, require};
use crate::{Acceptance, Archive, Fact, PartId, Step, Tally, Transfer, VERSION_18};

/// Fails if a first refund and what it leaves are not the amount that the payment's shard has vouched for.
#[cold]
pub(super) fn check_voucher(refund: &Transfer, acceptance: Acceptance) -> Result<(), Breach> {
    let Acceptance::FirstRefund { refundable, voucher, .. } = acceptance else { return Ok(()) };
    let claim = refund.refund_of().zip(refundable.checked_add(refund.amount));
    let due = claim.map(|(payment, paid)| payment.voucher(refund.id.wallet, paid));
    require(due == Some(voucher), "a refund of more than was vouched for")
}

impl Books {
    /// The tally after this shard's last refund of `payment`. If its refunds are barred, there may
    /// have been more.
    pub fn tally(&self, payment: &PartId, archive: &dyn Archive) -> Option<Tally> {
        let id = &payment.transfer;
        let last = payment.last_refund(|mark| self.find(mark, id, archive).is_some())?;
        match archive.read(self.find(last, id, archive)?, 1).pop().map(|event| event.fact) {
            Some(Fact::Transfer { step: Step::Counted(tally), .. }) => Some(*tally),
            other => panic!("the archive's index leads from the refunds of {payment} to {other:?}"),
        }
    }

    /// Fails if a refund takes or leaves more than its payment has left. Where an archive may lack
    /// that, the leader's word is taken, so that a right op does the same on every replica.
    #[cold]
    pub(super) fn check_tally(
        &self,
        refund: &Transfer,
        tally: Tally,
        archive: &dyn Archive,
    ) -> Result<(), Breach> {
        let can_check = self.version() >= VERSION_18 && !archive.has_dropped_beyond(self.horizon());
        let payment = refund.refund_of().filter(|it| can_check && !self.bars_refunds(&it.transfer));
        let standing = |it| self.tally(it, archive).or_else(|| self.first_tally(it, archive));
        let Some(last) = payment.and_then(standing) else { return Ok(()) };
        let allows =
            |next: Tally| next.number <= tally.number && tally.refundable <= next.refundable;
        require(last.then(refund.amount).is_some_and(allows), "a refund above its payment")
    }

    /// The tally of a payment that has no refunds. Only its payer's shard can look it up.
    fn first_tally(&self, payment: &PartId, archive: &dyn Archive) -> Option<Tally> {
        let id = Some(&payment.transfer).filter(|it| self.remote(it.wallet).is_none())?;
        let (transfer, ..) = self.outcome(id, archive)?;
        let paid = transfer.parts().nth(payment.index().into())?.amount;
        Some(Tally::new(paid))
    }

    /// A refund comes back only from a closed wallet, so its payment takes no more.
    pub(super) fn count_return(&mut self, returned: &Transfer, archive: &mut impl Archive) {
        if returned.refund_of().is_some() && self.version() >= VERSION_18 {
            self.record(returned, Step::Counted(Tally::CLOSED.into()), None, archive);
        }
    }

    /// Records the tally of a refund that has just been debited.
    #[cold]
    pub(super) fn count(&mut self, refund: &Transfer, tally: Tally, archive: &mut impl Archive) {
        // A barred payment gets more refunds only if the shelf can tell of the earlier ones.
        let is_open = |id| !self.bars_refunds(id) || self.shelf_covers(id);
        if let Some(payment) = refund.refund_of().filter(|it| is_open(&it.transfer)) {
            self.note_decided(&payment.transfer);
            self.record(refund, Step::Counted(tally.into()), None, archive);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amount, Kind, MemoryArchive, Op};

    #[test]
    fn a_tally_is_kept_until_its_payment_is_barred_although_that_is_dated_later() {
        let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
        let payment: PartId = "1:00000000-0010-7000-8000-000000000000".parse().unwrap();
        let refund = Transfer::new(
            "2:a".parse().unwrap(),
            Kind::Payment(payment.transfer.wallet),
            Amount(1),
        );
        let tally = Tally { number: 1, refundable: Amount(9) };
        books.count(&refund.with_refund_of(Some(payment.clone())), tally, archive);
        for at_ms in 1..=payment.transfer.key.date_ms() {
            for op in [Op::Begin(at_ms, [1; 32], 1), Op::Forget(at_ms)] {
                books.apply(&op, at_ms + 1, archive).unwrap();
            }
            assert_eq!(books.tally(&payment, archive), Some(tally), "at {at_ms} ms");
        }
    }
}
