//! Refunds: payments that name an earlier payment, and pay a part of it back.
//!
//! A refund is decided by its own payer's shard, as any payment is. That shard counts the refunds of each
//! payment in its archive, so that they take no memory: each has a second event, which holds its [`Tally`]
//! and is indexed under the payment's ID.
//!
//! The leader works the tally out, and puts it into the op. The books cannot, because one replica's archive
//! may have dropped the earlier ones while another's has them. They check it where they are sure to have those.

use crate::{Amount, Kind, LEGS_MAX, Mark, PartId, Transfer, WalletId};

/// Where the refunds of one payment, or of one of its legs, stand after one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    /// How many have been debited.
    pub number: u64,
    /// What they leave of the payment.
    pub refundable: Amount,
}

impl Tally {
    /// What is told once a refund has come back. It counts no refund, and is not indexed.
    pub const CLOSED: Self = Self { number: 0, refundable: Amount::ZERO };

    /// That of a payment which has no refunds.
    pub fn new(paid: Amount) -> Self {
        Self { number: 0, refundable: paid }
    }

    /// The tally after one more refund, unless that is too much.
    pub fn then(self, amount: Amount) -> Option<Self> {
        let refundable = self.refundable.checked_sub(amount)?;
        Some(Self { number: self.number + 1, refundable })
    }
}

impl PartId {
    /// Which of its transfer's [parts](Transfer::parts) it names. An only part needs no index.
    pub fn index(&self) -> u8 {
        self.leg.unwrap_or(0)
    }

    /// The same ID, for a caller that may give the leg beside it.
    pub fn with_leg(self, leg: Option<u8>) -> Result<Self, &'static str> {
        match (self.leg, leg) {
            (Some(own), Some(other)) if own != other => Err("the payment's ID names another leg"),
            (own, other) => Ok(Self { leg: own.or(other), ..self }),
        }
    }

    /// A checksum of the fact that it has `paid` this to `payee`. The payment's shard makes it, and every
    /// replica of the payee's checks it, so damage on the way or in a leader's memory shows. Logs keep it.
    pub fn voucher(&self, payee: WalletId, paid: Amount) -> u64 {
        crate::with_encoding(
            &(&self.transfer, self.index(), payee, paid),
            xxhash_rust::xxh3::xxh3_64,
        )
    }

    /// The mark of the last refund of this payment, given which marks an archive `has`. Their numbers
    /// have no gaps, so this takes about two questions for each doubling of their count.
    pub fn last_refund(&self, mut has: impl FnMut(Mark) -> bool) -> Option<Mark> {
        let mark = |number| Mark::Refund(self.index(), number);
        let (mut found, mut missing) = (0, 1_u64);
        while has(mark(missing)) {
            (found, missing) = (missing, 2 * missing);
        }
        while found + 1 < missing {
            let middle = found.midpoint(missing);
            *(if has(mark(middle)) { &mut found } else { &mut missing }) = middle;
        }
        (found > 0).then(|| mark(found))
    }
}

impl Transfer {
    /// The payment, or the leg of one, that it pays back.
    #[inline]
    pub fn refund_of(&self) -> Option<&PartId> {
        self.details.fields()?.refund_of.as_deref()
    }

    #[inline]
    #[must_use]
    pub fn with_refund_of(self, payment: Option<PartId>) -> Self {
        if self.refund_of() == payment.as_ref() {
            return self;
        }
        self.with(|fields| fields.refund_of = payment.map(Box::new))
    }

    /// What is wrong with it as a refund.
    #[inline]
    pub(crate) fn refund_flaw(&self) -> Option<&'static str> {
        let payment = self.refund_of()?;
        if payment.transfer.wallet == self.id.wallet {
            Some("a refund is from the payee of the payment that it names, and not from its payer")
        } else if self.kind != Kind::Payment(payment.transfer.wallet) {
            Some("a refund has one payee, which is the payer of the payment that it names")
        } else if self.capture().is_some() {
            Some("a refund cannot capture a hold")
        } else {
            (usize::from(payment.index()) >= LEGS_MAX).then_some("a leg's index is from 0 to 15")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_of_any_number_of_refunds_is_found_in_few_questions() {
        let payment: PartId = "1:a~3".parse().unwrap();
        for count in (0..70).chain([1_000_000, 1 << 40]) {
            let mut asked = 0;
            let last = payment.last_refund(|mark| {
                asked += 1;
                matches!(mark, Mark::Refund(3, number) if number <= count)
            });
            assert_eq!(last, (count > 0).then_some(Mark::Refund(3, count)));
            assert!(asked <= 2 * (count + 1).ilog2() + 2, "{asked} questions for {count}");
        }
    }
}
