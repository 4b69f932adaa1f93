//! A split: one transfer with one payer and several payees.
//!
//! One op decides a split whole, and from then on each leg is a payment of its own. So requests, ops and
//! tickets hold the split, while receipts, offers, lots and events each hold one of its
//! [parts](Transfer::parts). A part has the split's ID, and says which leg it is.

use std::{borrow::Cow, fmt, str::FromStr};

use crate::{
    Amount, Attempt, BadName, Kind, Status, Transfer, TransferId, WalletId, details::Fields,
};

/// The most payees of one transfer.
pub const LEGS_MAX: usize = 16;

/// One payee of a split, and what it gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leg {
    pub to: WalletId,
    pub amount: Amount,
}

/// Which leg of a split a payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LegPlace {
    /// From 0.
    pub index: u8,
    /// How many legs the split has.
    pub count: u8,
}

impl Transfer {
    /// A payment to each of `legs`, whose amount is their sum. Bad legs give it a [flaw](Self::flaw).
    pub fn split(id: TransferId, mut legs: Vec<Leg>) -> Self {
        // One too many is flaw enough, and any number could be too large to send and be refused.
        legs.truncate(LEGS_MAX + 1);
        let amount = sum(&legs).unwrap_or(Amount(u64::MAX));
        Self::new(id, Kind::Split, amount).with(|fields| fields.legs = legs)
    }

    /// The legs of a split. Any other transfer has none.
    #[inline]
    pub fn legs(&self) -> &[Leg] {
        self.details.fields().map_or(&[], |fields| &fields.legs)
    }

    /// Its place, if it is one leg of a split.
    #[inline]
    pub fn leg(&self) -> Option<LegPlace> {
        self.details.fields()?.leg
    }

    /// This payment as the leg that has this place, for a reader of events that are written as text.
    #[must_use]
    pub fn with_leg(self, place: Option<LegPlace>) -> Self {
        self.with(|fields| fields.leg = place)
    }

    /// The ID that users know it by, which tells the legs of a split apart.
    pub fn part_id(&self) -> PartId {
        PartId { transfer: self.id.clone(), leg: self.leg().map(|place| place.index) }
    }

    /// Each leg of a split as a payment of its own, or else the transfer itself.
    #[inline]
    pub fn parts(&self) -> impl ExactSizeIterator<Item = Cow<'_, Self>> + Clone {
        (0..self.legs().len().max(1)).map(|index| self.part(index))
    }

    /// Lends each of its [parts](Self::parts) with its index. A plain transfer pays only for the call.
    #[inline(always)]
    pub fn for_each_part(&self, mut visit: impl FnMut(usize, &Self)) {
        #[inline(never)]
        fn each_leg(split: &Transfer, mut visit: impl FnMut(usize, &Transfer)) {
            split.parts().enumerate().for_each(|(index, leg)| visit(index, &leg));
        }
        if self.kind == Kind::Split { each_leg(self, visit) } else { visit(0, self) }
    }

    /// The one of its [parts](Self::parts) that has this index.
    #[inline]
    pub fn part(&self, index: usize) -> Cow<'_, Self> {
        match self.details.fields() {
            Some(fields) if !fields.legs.is_empty() => Cow::Owned(self.leg_payment(fields, index)),
            Some(_) | None => Cow::Borrowed(self),
        }
    }

    fn leg_payment(&self, fields: &Fields, index: usize) -> Self {
        let Fields {
            reference,
            legs,
            leg: _,
            capture,
            asset,
            refund_of: _,
            membership,
            is_forced,
            up_to: _,
            run: _,
            turns: _,
        } = fields;
        let Leg { to, amount } = legs[index];
        let fields = Fields {
            reference: reference.clone(),
            legs: Vec::new(),
            leg: Some(LegPlace { index: index as u8, count: legs.len() as u8 }),
            capture: capture.clone(),
            asset: *asset,
            refund_of: None,
            membership: membership.clone(),
            is_forced: *is_forced,
            up_to: None,
            run: None,
            turns: Box::default(),
        };
        Self { id: self.id.clone(), kind: Kind::Payment(to), amount, details: fields.into() }
    }

    /// The split that this payment is a leg of, given all its legs.
    pub(crate) fn into_split(self, legs: Vec<Leg>) -> Self {
        let amount = legs.iter().map(|leg| leg.amount).sum();
        Self { kind: Kind::Split, amount, ..self }.with(|fields| {
            fields.leg = None;
            fields.legs = legs;
        })
    }

    /// What is wrong with its legs as a whole.
    #[inline]
    pub(crate) fn legs_flaw(&self) -> Option<&'static str> {
        if self.details.is_empty() && self.kind != Kind::Split {
            return None;
        }
        let legs = self.legs();
        if self.leg().is_some() {
            Some("a leg cannot be sent without the rest of its transfer")
        } else if self.kind != Kind::Split {
            (!legs.is_empty()).then_some("only a split can have legs")
        } else if !(1..=LEGS_MAX).contains(&legs.len()) {
            Some("a transfer has from 1 to 16 legs")
        } else if sum(legs).is_none() {
            Some("the legs add up to more than 18446744073709551615")
        } else {
            (sum(legs) != Some(self.amount)).then_some("the amount must be the sum of the legs")
        }
    }
}

fn sum(legs: &[Leg]) -> Option<Amount> {
    legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount))
}

impl Attempt {
    /// The attempt at the part with this index, given the attempt at the whole transfer. A split uses
    /// up a number for each leg.
    #[inline]
    #[must_use]
    pub fn of_part(self, index: usize) -> Self {
        Self { number: self.number.wrapping_add(index as u64), ..self }
    }
}

impl Status {
    /// The status of a transfer whose parts have these, of which there is at least one. They can differ
    /// only once the debit has committed.
    pub fn of_parts<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut parts = parts.into_iter();
        let first = parts.next().expect("a transfer has a part").clone();
        parts.fold(first, |so_far, part| {
            let is_under_way = so_far == Self::Debited || *part == Self::Debited;
            let are_refunded = matches!((&so_far, part), (Self::Refunded(_), Self::Refunded(_)));
            match (&so_far, part) {
                _ if is_under_way && !planted::bug("first-leg-completes-split") => Self::Debited,
                (Self::Refunded(reason), _) | (Self::Completed, Self::Refunded(reason))
                    if !are_refunded =>
                {
                    Self::PartlyRefunded(*reason)
                }
                _ => so_far,
            }
        })
    }
}

/// The name of a transfer, `<wallet>:<key>`, or of one of its legs, `<wallet>:<key>~<index>`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartId {
    pub transfer: TransferId,
    pub leg: Option<u8>,
}

impl From<TransferId> for PartId {
    fn from(transfer: TransferId) -> Self {
        Self { transfer, leg: None }
    }
}

impl FromStr for PartId {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let Some((transfer, leg)) = text.split_once('~') else {
            return text.parse::<TransferId>().map(Self::from);
        };
        let leg = leg.parse().ok().filter(|&index| usize::from(index) < LEGS_MAX);
        Ok(Self { transfer: transfer.parse()?, leg: Some(leg.ok_or(BadName::Leg)?) })
    }
}

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.transfer)?;
        self.leg.map_or(Ok(()), |index| write!(f, "~{index}"))
    }
}
