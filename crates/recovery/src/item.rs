//! One outcome, on its way to its shard.

use tollgate_ledger::{Recovered, Step, Tally, Transfer, TransferId, WalletId};

/// The parts of one transfer with their last steps, and its tally if it is a refund.
pub(crate) type Decision = (Vec<(Transfer, Step)>, Option<Tally>);

#[derive(Clone)]
pub(crate) struct Item {
    pub outcome: Recovered,
    /// A wallet of the shard that takes it.
    pub wallet: WalletId,
    pub at_ms: u64,
    /// The number of its first event, if it has a place in a lane.
    pub number: u64,
}

impl Item {
    pub fn new(outcome: Recovered, wallet: WalletId, at_ms: u64) -> Self {
        Self { outcome, wallet, at_ms, number: 0 }
    }

    /// One transfer, or all the members of a group that was accepted.
    pub fn of(mut decisions: Vec<Decision>, at_ms: u64) -> Self {
        let wallet = decisions[0].0[0].0.id.wallet;
        let outcome = if is_whole_group(&decisions) {
            Recovered::Group(decisions)
        } else {
            let (parts, tally) = decisions.remove(0);
            Recovered::Decided(parts, tally)
        };
        Self::new(outcome, wallet, at_ms)
    }

    /// The parts of its transfers, each with its last step.
    pub fn parts(&self) -> impl Iterator<Item = &(Transfer, Step)> {
        self.outcome.decisions().flat_map(|(parts, _)| parts)
    }

    /// How many outcomes the report counts it as.
    pub fn count(&self) -> u64 {
        self.outcome.decisions().count().max(1) as u64
    }

    /// Whether it has a place in a lane.
    pub fn has_place(&self) -> bool {
        self.number > 0
    }

    /// The wallets that it debits whatever they have.
    pub fn forced_payers(&self) -> impl Iterator<Item = WalletId> {
        let forced = self.parts().filter(|(it, step)| it.is_forced() && is_accepted(step));
        forced.map(|(it, _)| it.id.wallet)
    }

    /// The wallets that it pays.
    pub fn paid_wallets(&self) -> impl Iterator<Item = WalletId> {
        let paid = self.parts().filter(|(_, it)| matches!(it, Step::Completed | Step::Debited(_)));
        paid.filter_map(|(it, _)| it.payee())
    }

    /// The payments that it pays back.
    pub fn refunded(&self) -> impl Iterator<Item = &TransferId> {
        let refunds = self.parts().filter(|it| is_paid_refund(it));
        refunds.filter_map(|(it, _)| Some(&it.refund_of()?.transfer))
    }

    /// Whether no event tells the end of some part.
    pub fn is_endless(&self) -> bool {
        self.parts().any(|(_, step)| matches!(step, Step::Debited(_)))
    }

    pub fn is_refund(&self) -> bool {
        self.parts().any(is_paid_refund)
    }

    /// The holds that it captures, each with whether it lets go of the rest.
    pub fn captures(&self) -> impl Iterator<Item = (TransferId, bool)> {
        let paid = self.parts().filter(|(_, step)| is_accepted(step));
        paid.filter_map(|(it, _)| Some((it.captured_hold()?, !it.capture()?.keep)))
    }

    /// The holds that it ends, whatever they have left.
    pub fn ended_holds(&self) -> impl Iterator<Item = TransferId> {
        let released = if let Recovered::Released(id, _) = &self.outcome { Some(id) } else { None };
        self.captures().filter_map(|(hold, ends)| ends.then_some(hold)).chain(released.cloned())
    }

    /// Whom it pays, and how much. A name alone may also be that of another payment.
    pub fn payees(&self) -> String {
        let told =
            |(it, _): &(Transfer, _)| Some(format!("{} to wallet {}", it.amount, it.payee()?));
        Vec::from_iter(self.parts().filter_map(told)).join(", ")
    }

    /// What the report calls it.
    pub fn name(&self) -> String {
        match &self.outcome {
            Recovered::Decided(parts, _) => parts[0].0.id.to_string(),
            Recovered::Group(members) => format!("the group {}", members[0].0[0].0.id),
            Recovered::Released(id, _) => format!("the end of {id}"),
            Recovered::Opened(id, _) => format!("the opening of {id}"),
            Recovered::Closed(id) => format!("the closing of {id}"),
            Recovered::Bounded(id, ..) => format!("the bounds of {id}"),
            Recovered::Frozen(id, ..) => format!("the freeze of {id}"),
            Recovered::Versions(id, _) => format!("the versions of {id}"),
            Recovered::Arrived(..)
            | Recovered::LastRun(_)
            | Recovered::Lending
            | Recovered::Unrecorded(..)
            | Recovered::Unforced
            | Recovered::Debts(_) => unreachable!("no event stands for {:?}", self.outcome),
        }
    }
}

pub(crate) fn is_accepted(step: &Step) -> bool {
    !matches!(step, Step::Rejected(_) | Step::Reverted(..))
}

/// Whether two parts with one transfer's ID cannot be of the same transfer.
pub(crate) fn are_rivals(one: &Transfer, other: &Transfer) -> bool {
    let legs = |it: &Transfer| it.leg().map(|it| it.count);
    let is_same_leg = one.part_id().index() == other.part_id().index();
    legs(one) != legs(other)
        || is_same_leg && (one.payee(), one.amount) != (other.payee(), other.amount)
}

pub(crate) fn is_paid_refund((part, step): &(Transfer, Step)) -> bool {
    part.refund_of().is_some() && is_accepted(step)
}

/// The group that a decision is a member of, if that was accepted.
pub(crate) fn group_of((parts, _): &Decision) -> Option<&tollgate_ledger::Membership> {
    parts[0].0.membership().filter(|_| is_accepted(&parts[0].1))
}

/// Whether these are the members of one group that was accepted, in order.
pub(crate) fn is_whole_group(decisions: &[Decision]) -> bool {
    let Some(first) = group_of(&decisions[0]) else { return false };
    decisions.iter().map(|it| group_of(it).map(|it| it.index)).eq((0..first.count).map(Some))
}
