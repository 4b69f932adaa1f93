//! A group: transfers and holds that are accepted together, in order, or not at all.
//!
//! One op decides a group, and from then on each *member* is a transfer of its own. The books keep nothing
//! for the group but the [`Membership`] that each member carries into its events and receipts.

use crate::{Kind, Reason, Status, Transfer, TransferId};

/// The most members of one group.
pub const MEMBERS_MAX: usize = 16;

/// Which member of which group a transfer is.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    /// The ID of the group's first member, which names the group.
    pub group: TransferId,
    /// From 0.
    pub index: u8,
    /// How many members the group has.
    pub count: u8,
    /// If it was rejected as [`Reason::GroupFailed`]: the member that was at fault.
    pub culprit: Option<TransferId>,
}

impl Membership {
    /// Those of the members of a group, in order.
    pub fn all(first: &TransferId, count: usize) -> impl Iterator<Item = Self> + use<> {
        let (group, count) = (first.clone(), count as u8);
        (0..count).map(move |index| Self { group: group.clone(), index, count, culprit: None })
    }

    pub fn is_last(&self) -> bool {
        self.index.checked_add(1) == Some(self.count)
    }
}

/// What makes these transfers no group at all, whatever the books hold.
///
/// No member names another, and no two name the same hold or payment. So a member can change what a later
/// one is allowed only through balances, which a [`Draft`](crate::rules::Draft) follows.
pub fn group_flaw<'a>(members: impl Iterator<Item = &'a Transfer>) -> Option<String> {
    let members = Vec::from_iter(members);
    if !(1..=MEMBERS_MAX).contains(&members.len()) {
        return Some(format!("a group has from 1 to {MEMBERS_MAX} members"));
    }
    let is_member = |id: &TransferId| members.iter().any(|it| it.id == *id);
    members.iter().enumerate().find_map(|(index, member)| {
        let earlier = || members[..index].iter();
        let (hold, refunded) = (member.drawn_hold(), member.refund_of());
        let refunds_same = |other: &Transfer| {
            let both = refunded.zip(other.refund_of());
            both.is_some_and(|(a, b)| (&a.transfer, a.index()) == (&b.transfer, b.index()))
        };
        let flaw = if let Some(flaw) = member.flaw() {
            flaw
        } else if matches!(member.kind, Kind::Issue | Kind::Redemption) {
            "a group has only payments and holds"
        } else if member.up_to().is_some() {
            "a member cannot have `up_to`, since the others count on its amount"
        } else if member.run().is_some() {
            "a member cannot name a run"
        } else if earlier().any(|it| it.id == member.id) {
            "an earlier member has the same payer and key"
        } else if hold.iter().chain(refunded.map(|it| &it.transfer)).any(is_member) {
            "a member cannot capture, replace or refund another"
        } else if hold.is_some() && earlier().any(|it| it.drawn_hold() == hold) {
            "an earlier member draws on the same hold; give one capture several legs"
        } else if earlier().any(|it| refunds_same(it)) {
            "an earlier member refunds the same payment"
        } else {
            return None;
        };
        Some(format!("member {index} ({}): {flaw}", member.id))
    })
}

impl Transfer {
    /// Its place in a group, if it was sent in one.
    #[inline]
    pub fn membership(&self) -> Option<&Membership> {
        self.details.fields()?.membership.as_deref()
    }

    #[must_use]
    pub fn with_membership(self, membership: Option<Membership>) -> Self {
        self.with(|fields| fields.membership = membership.map(Box::new))
    }

    /// The member whose failure got this one rejected.
    pub fn culprit(&self) -> Option<&TransferId> {
        self.membership()?.culprit.as_ref()
    }

    /// This member as it is recorded if `culprit` fails for `reason`, and its own reason then.
    pub fn failed_by(&self, culprit: &TransferId, reason: Reason) -> (Self, Reason) {
        if self.id == *culprit {
            return (self.clone(), reason);
        }
        (self.blaming(Some(culprit.clone())), Reason::GroupFailed)
    }

    fn blaming(&self, culprit: Option<TransferId>) -> Self {
        let membership = self.membership().map(|it| Membership { culprit, ..it.clone() });
        self.clone().with_membership(membership)
    }

    /// Whether to send this is to ask about the transfer that has `taken` its ID. A member that is sent
    /// alone is the same transfer, but one that was decided alone is no member.
    #[inline]
    pub fn repeats(&self, taken: &Self) -> bool {
        self == taken
            || taken.membership().is_some() && self.repeats_member(taken)
            || taken.up_to().is_some() && self.as_asked() == taken.as_asked()
    }

    #[cold]
    fn repeats_member(&self, taken: &Self) -> bool {
        match self.membership() {
            Some(_) => *self == taken.blaming(None),
            None => *self == taken.clone().with_membership(None),
        }
    }

    /// Whether a cancel or a void has got to this member's ID ahead of its group, given how that was `decided`.
    pub fn was_cancelled_alone(&self, decided: &Self, status: &Status) -> bool {
        *status == Status::Rejected(Reason::Cancelled)
            && (self.is_alike(decided) || self.is_hold() && decided.is_unseen_hold())
    }

    /// Whether the two differ at most in their places in groups.
    pub fn is_alike(&self, other: &Self) -> bool {
        self.id == other.id
            && self.clone().with_membership(None) == other.clone().with_membership(None)
    }
}
