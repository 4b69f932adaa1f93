//! Matches each debit with its end, which may be in either of two lanes.
//!
//! The story of a payment that was debited, credited and settled is dropped at once. So this keeps only what is under
//! way, what came back, and what the input tells in part.

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Amount, PartId, Reason, ShardId, Step, Transfer, TransferId, WalletId};

/// How a part has ended: credited, or returned for a reason.
pub(crate) type End = Option<Reason>;

/// An event beyond the backup: its lane and its number.
pub(crate) type Place = (ShardId, u64);

/// An ID does not tell a part from all others. A shard that has lost commits may have taken it again, for another payment.
type Identity = (PartId, Option<WalletId>, Amount);

fn identity(part: &Transfer) -> Identity {
    (part.part_id(), part.payee(), part.amount)
}

/// What the events say of one part.
pub(crate) struct Story {
    pub part: Transfer,
    pub end: Option<End>,
    /// The time of its first event.
    pub at_ms: u64,
    /// Its debit, if that is later than the backup.
    debit: Option<Place>,
    /// The lane that has credited it since the backup.
    credit: Option<ShardId>,
    /// Whether the backup has any of its events, and so its debit.
    is_old: bool,
    is_credited: bool,
    /// Whether its payer's shard has recorded its end.
    is_over: bool,
    /// Whether it has done so before the backup.
    was_over: bool,
}

#[derive(Default)]
pub(crate) struct Stories {
    open: HashMap<Identity, Story>,
    returned: HashMap<Identity, Reason>,
    /// By the lanes of payer and payee: the number of the last debit that was credited.
    arrived: HashMap<(ShardId, ShardId), u64>,
    /// Some parts that have been paid back, by ID and leg. So they had been credited.
    pub refunded: HashSet<(TransferId, u8)>,
}

impl Stories {
    /// Notes a step, which has a place unless the backup has it.
    pub fn note(
        &mut self,
        part: &Transfer,
        step: &Step,
        place: Option<Place>,
        at_ms: u64,
    ) -> Result<()> {
        let Some(story) = self.advance(part, step, place, at_ms)? else { return Ok(()) };
        let (end, debit, credit) = (story.end, story.debit, story.credit);
        let is_told = story.is_over && (story.is_credited || end != Some(None));
        // A debit that the backup has may be in its escrow, until its payer's shard had recorded the end.
        let is_done = is_told && (debit.is_some() || story.was_over);
        if let Some(((payer, number), payee)) = debit.zip(credit) {
            let last = self.arrived.entry((payer, payee)).or_default();
            *last = number.max(*last);
        }
        if is_done {
            let id = identity(part);
            self.open.remove(&id);
            self.returned.extend(end.flatten().filter(|_| debit.is_some()).map(|it| (id, it)));
        }
        Ok(())
    }

    /// Notes a step that tells only how a part of the backup's escrow has ended.
    pub fn note_escrow(&mut self, part: &Transfer, step: &Step) -> Result<()> {
        self.advance(part, step, None, 0).map(drop)
    }

    fn advance(
        &mut self,
        part: &Transfer,
        step: &Step,
        place: Option<Place>,
        at_ms: u64,
    ) -> Result<Option<&Story>> {
        let end = match *step {
            Step::Debited(_) => None,
            Step::Credited | Step::Settled => Some(None),
            Step::Refunded(reason) => Some(Some(reason)),
            Step::Completed
            | Step::Reverted(..)
            | Step::Rejected(_)
            | Step::Held(_)
            | Step::Released(_)
            | Step::Counted(_) => return Ok(None),
        };
        let story = self.open.entry(identity(part)).or_insert_with(|| Story {
            part: part.clone(),
            end,
            at_ms,
            debit: None,
            credit: None,
            is_old: false,
            is_credited: false,
            is_over: false,
            was_over: false,
        });
        ensure!(
            story.end.zip(end).is_none_or(|(known, told)| known == told),
            "the events contradict each other about {}",
            part.part_id()
        );
        story.end = story.end.or(end);
        story.at_ms = story.at_ms.min(at_ms);
        story.is_old |= place.is_none();
        if end.is_none() {
            story.debit = place;
        } else if *step == Step::Credited {
            (story.is_credited, story.credit) = (true, place.map(|(lane, _)| lane));
        } else {
            (story.is_over, story.was_over) = (true, place.is_none());
        }
        Ok(Some(story))
    }

    /// The end of a part whose debit is in the input, and later than the backup.
    pub fn end_of_debit(&self, part: &Transfer) -> Option<End> {
        let id = &identity(part);
        match self.open.get(id) {
            Some(story) => story.end.or_else(|| self.end_by_refund(part)),
            None if planted::bug("recovery-forgets-returns") => Some(None),
            None => Some(self.returned.get(id).copied()),
        }
    }

    /// The end of a part that is in escrow.
    pub fn end_of_escrow(&self, part: &Transfer) -> Option<End> {
        let id = &identity(part);
        let end = self.open.get(id).and_then(|it| it.end);
        end.or_else(|| self.returned.get(id).copied().map(Some))
            .or_else(|| self.end_by_refund(part))
    }

    fn end_by_refund(&self, part: &Transfer) -> Option<End> {
        self.refunded.contains(&(part.id.clone(), part.part_id().index())).then_some(None)
    }

    /// The parts of which the input has an end, and not the debit. The backup may have that.
    pub fn undebited(&self) -> impl Iterator<Item = &Story> {
        self.open.values().filter(|it| it.debit.is_none() && !it.is_old)
    }

    /// Whether a later payment in the channel of this part was credited in `lane`. A channel keeps its order, so
    /// the part had arrived. If the input lacks its debit, it is in the escrow of the backup's shard `source`.
    pub fn is_overtaken(&self, part: &Transfer, source: ShardId, lane: ShardId) -> bool {
        let (payer, number) =
            self.open.get(&identity(part)).and_then(|it| it.debit).unwrap_or((source, 0));
        self.arrived.get(&(payer, lane)).is_some_and(|&last| last > number)
    }
}
