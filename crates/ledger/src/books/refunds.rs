//! The count of each payment's [refunds](crate::refund).

use super::Books;
use crate::{Archive, Fact, PartId, Step, Tally, Transfer};

impl Books {
    /// The tally after this shard's last refund of `payment`. If the horizon bars that ID, there may
    /// have been more.
    pub fn tally(&self, payment: &PartId, archive: &dyn Archive) -> Option<Tally> {
        let id = &payment.transfer;
        let last = payment.last_refund(|mark| self.find(mark, id, archive).is_some())?;
        match archive.read(self.find(last, id, archive)?, 1).pop().map(|event| event.fact) {
            Some(Fact::Transfer { step: Step::Counted(tally), .. }) => Some(*tally),
            other => panic!("the archive's index leads from the refunds of {payment} to {other:?}"),
        }
    }

    /// Records the tally of a refund that has just been debited.
    #[cold]
    pub(super) fn count(&mut self, refund: &Transfer, tally: Tally, archive: &mut impl Archive) {
        // A barred payment gets no more refunds, and an archive may already have dropped its ID.
        if let Some(payment) = refund.refund_of().filter(|it| !self.horizon().bars(&it.transfer)) {
            if !planted::bug("tally-is-forgotten-early") {
                self.front.horizon.note_decided(&payment.transfer, self.front.clock_ms);
            }
            self.record(refund, Step::Counted(tally.into()), None, archive);
        }
    }
}
