//! What has become of an ID, as the archive's events and the channels tell it.
//!
//! The op that decides a transfer writes one event for each of its parts, in a row. The index leads to
//! the first, so a split is put together again from that run.

use std::{borrow::Cow, collections::BTreeSet};

use smallvec::SmallVec;

use super::Books;
use crate::{
    Archive, Cap, Fact, LEGS_MAX, Leg, Mark, ShardId, Status, Step, Transfer, TransferId, WalletId,
};

/// More than the events that decide one member of a group: those of its legs, its hold and its refund's tally.
const MEMBER_EVENTS_MAX: u64 = 2 * LEGS_MAX as u64;

/// How far one [part](Transfer::parts) of a decided transfer has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartOutcome {
    pub status: Status,
    /// If it went into escrow: the payee's shard, and its receipt's sequence number.
    pub receipt: Option<(ShardId, u64)>,
}

/// A decided transfer, its status, and that of each of its parts.
pub type Outcome = (Transfer, Status, SmallVec<[PartOutcome; 1]>);

impl Books {
    /// Whether this ID has been decided, and not forgotten.
    #[inline(always)]
    pub fn knows(&self, id: &TransferId, archive: &dyn Archive) -> bool {
        self.find(Mark::Decision, id, archive).is_some()
    }

    /// What has become of the transfer that has this ID.
    pub fn outcome(&self, id: &TransferId, archive: &dyn Archive) -> Option<Outcome> {
        let Some(first) = self.find(Mark::Decision, id, archive) else {
            // A hold may outlast the retention.
            let authorization = self.hold(id)?.authorization.as_sent().into_owned();
            let part = PartOutcome { status: Status::Completed, receipt: None };
            return Some((authorization, Status::Completed, [part].into()));
        };
        let (mut transfer, step, _) = read(first, id, archive);
        let mut parts = SmallVec::from([self.part_outcome(&transfer, step, archive)]);
        if let Some(place) = transfer.leg() {
            let as_leg = |it: &Transfer| it.payee().map(|to| Leg { to, amount: it.amount });
            let mut legs = Vec::from_iter(as_leg(&transfer));
            for number in first + 1..first + u64::from(place.count) {
                let (leg, step, _) = read(number, id, archive);
                legs.extend(as_leg(&leg));
                parts.push(self.part_outcome(&leg, step, archive));
            }
            transfer = transfer.into_split(legs);
        }
        if let Cow::Owned(sent) = transfer.as_sent() {
            transfer = sent;
        }
        Some((transfer, Status::of_parts(parts.iter().map(|part| &part.status)), parts))
    }

    /// The wallets that a decided transfer was to pay, together with those of the rest of its group.
    pub fn payees_of(&self, id: &TransferId, archive: &dyn Archive) -> Vec<WalletId> {
        let Some((transfer, ..)) = self.outcome(id, archive) else { return Vec::new() };
        let payees = |it: &Transfer| Vec::from_iter(it.postings().filter_map(|it| it.to.wallet()));
        let mut all = BTreeSet::from_iter(payees(&transfer));
        if let Some(place) = transfer.membership()
            && let Some(own) = self.find(Mark::Decision, id, archive)
        {
            // A group is decided in one entry, so its events are near each other.
            let earliest = own.saturating_sub(MEMBER_EVENTS_MAX * u64::from(place.index));
            let end = own + MEMBER_EVENTS_MAX * u64::from(place.count - place.index);
            let mut next = earliest.max(self.horizon().forgotten() + 1);
            while next < end.min(self.last_event() + 1) {
                let events = archive.read(next, (end - next) as usize);
                next += events.len().max(1) as u64;
                for event in events {
                    if let Fact::Transfer { transfer, .. } = event.fact
                        && transfer.membership().is_some_and(|it| it.group == place.group)
                    {
                        all.extend(payees(&transfer));
                    }
                }
            }
        }
        all.into_iter().collect()
    }

    fn part_outcome(&self, part: &Transfer, decision: Step, archive: &dyn Archive) -> PartOutcome {
        let status = match decision {
            Step::Rejected(reason) => Status::Rejected(reason),
            Step::Reverted(reason, cause) => Status::Reverted { reason, cause },
            Step::Debited(sequence) => return self.debit_outcome(part, sequence, archive),
            Step::Completed | Step::Held(_) => Status::Completed,
            Step::Credited
            | Step::Settled
            | Step::Refunded(_)
            | Step::Released(_)
            | Step::Counted(_) => {
                panic!("the archive leads from {} to {decision:?}, which decides nothing", part.id)
            }
        };
        PartOutcome { status, receipt: None }
    }

    /// What has become of a payment that went into escrow as the receipt with this sequence number.
    fn debit_outcome(&self, part: &Transfer, sequence: u64, archive: &dyn Archive) -> PartOutcome {
        let peer = part.payee().and_then(|payee| self.remote(payee));
        let returned = self.marked(Mark::returned(part), &part.id, archive);
        let status = if let Some((_, Step::Refunded(reason), _)) = returned {
            Status::Refunded(reason)
        } else if peer.is_some_and(|peer| sequence <= self.channel(peer).settled()) {
            Status::Completed
        } else {
            Status::Debited
        };
        PartOutcome { status, receipt: peer.map(|peer| (peer, sequence)) }
    }

    /// The cap that had downgraded the request which decided this ID.
    pub fn downgraded(&self, id: &TransferId, archive: &dyn Archive) -> Option<Cap> {
        self.marked(Mark::Decision, id, archive).and_then(|(_, _, downgraded)| downgraded)
    }

    /// Whether an attempt at `transfer` has lost its ID to a later request.
    pub fn is_superseded(&self, transfer: &Transfer, archive: &dyn Archive) -> bool {
        self.outcome(&transfer.id, archive)
            .is_some_and(|(decided, status, _)| transfer.is_superseded_by(&decided, &status))
    }

    /// Whether an event says so, of each of its parts.
    pub fn has_recorded_superseded(&self, transfer: &Transfer, archive: &dyn Archive) -> bool {
        transfer.parts().all(|it| self.find(Mark::superseded(&it), &it.id, archive).is_some())
    }

    #[inline(always)]
    pub(crate) fn find(&self, mark: Mark, id: &TransferId, archive: &dyn Archive) -> Option<u64> {
        let (last, horizon) = (self.last_event(), self.horizon());
        let is_known = |number| horizon.keeps(mark, id, number) || archive.is_recalled();
        archive.find(mark, id).filter(|&number| number <= last && is_known(number))
    }

    pub(super) fn marked(
        &self,
        mark: Mark,
        id: &TransferId,
        archive: &dyn Archive,
    ) -> Option<(Transfer, Step, Option<Cap>)> {
        self.find(mark, id, archive).map(|number| read(number, id, archive))
    }
}

/// The event with this number, which must be about `id`.
fn read(number: u64, id: &TransferId, archive: &dyn Archive) -> (Transfer, Step, Option<Cap>) {
    match archive.read(number, 1).pop().map(|event| event.fact) {
        Some(Fact::Transfer { transfer, step, downgraded, .. }) if transfer.id == *id => {
            (transfer, step, downgraded)
        }
        other => panic!("the archive's index leads from {id} to {other:?}"),
    }
}
