//! Puts a lane's events together into outcomes, in their order.

use std::collections::VecDeque;

use anyhow::Result;
use foldhash::HashMap;
use tollgate_ledger::{Fact, HoldEnd, Reason, Recovered, ShardId, Step, Transfer, WalletId};

use crate::{
    Gap, Plan, Record, Records,
    item::{Decision, Item, group_of, is_accepted, is_whole_group},
};

pub(crate) enum Entry {
    Outcome(Item),
    Gap(Gap),
    /// The input has only some events of a split or a group. Each item has those of one transfer.
    Torn(Vec<Item>),
}

impl Entry {
    /// The number of its first event.
    pub fn number(&self) -> u64 {
        match self {
            Self::Outcome(item) => item.number,
            Self::Gap(gap) => gap.first,
            Self::Torn(items) => items[0].number,
        }
    }
}

/// Gives each change of a wallet's freeze or bounds a version, by which a shard knows whether it has that change.
/// It is the event's time, unless an earlier change has had that or a later one.
#[derive(Default)]
pub(crate) struct Versions(HashMap<(WalletId, bool), u64>);

impl Versions {
    pub fn assign(&mut self, outcome: &mut Recovered) {
        let (key, version) = match outcome {
            Recovered::Frozen(wallet, _, version) => ((*wallet, true), version),
            Recovered::Bounded(wallet, _, version) => ((*wallet, false), version),
            _ => return,
        };
        let last = self.0.entry(key).or_default();
        if !planted::bug("recovery-versions-by-time-alone") {
            *version = (*last + 1).max(*version);
        }
        *last = *version;
    }
}

/// The decisions of one op so far. The events that decide a split or a group stand in a row.
struct Pending {
    decisions: Vec<Decision>,
    number: u64,
    at_ms: u64,
}

impl Pending {
    fn is_whole(&self) -> bool {
        let has_all_legs =
            |(parts, _): &Decision| parts.len() == parts[0].0.leg().map_or(1, |it| it.count.into());
        self.decisions.iter().all(has_all_legs)
            && (group_of(&self.decisions[0]).is_none() || is_whole_group(&self.decisions))
    }

    /// Adds a part if it is the next leg or the next member. Otherwise it gives that back.
    fn add(&mut self, (part, step): (Transfer, Step)) -> Option<(Transfer, Step)> {
        let last = self.decisions.last_mut().expect("it begins with one");
        let group = |it: &tollgate_ledger::Membership| it.group.clone();
        let (previous, _) = last.0.last().expect("it begins with one");
        if previous.id == part.id && previous.part_id().index() < part.part_id().index() {
            last.0.push((part, step));
        } else if is_accepted(&step)
            && group_of(last).is_some_and(|it| Some(group(it)) == part.membership().map(group))
        {
            self.decisions.push((vec![(part, step)], None));
        } else {
            return Some((part, step));
        }
        None
    }
}

pub(crate) struct Lane<'a> {
    shard: ShardId,
    plan: &'a Plan<'a>,
    records: Option<Records<'a>>,
    /// The number of the last event that has been read.
    through: u64,
    pending: Option<Pending>,
    ready: VecDeque<Entry>,
}

impl<'a> Lane<'a> {
    pub fn new(plan: &'a Plan<'a>, shard: ShardId) -> Self {
        let through = plan.extents.lanes[&shard].birth;
        let records = Some(plan.input.events.after(shard, through));
        Self { shard, plan, records, through, pending: None, ready: VecDeque::new() }
    }

    pub fn peek(&mut self) -> Result<Option<&Entry>> {
        while self.ready.is_empty()
            && let Some(records) = &mut self.records
        {
            match records.next() {
                Some(record) => self.read(record?),
                None => {
                    self.records = None;
                    self.flush();
                }
            }
        }
        Ok(self.ready.front())
    }

    /// Takes the next entry if it is `wanted`.
    pub fn next_if(&mut self, wanted: impl FnOnce(&Entry) -> bool) -> Result<Option<Entry>> {
        Ok(if self.peek()?.is_some_and(wanted) { self.ready.pop_front() } else { None })
    }

    fn read(&mut self, Record { number, at_ms, fact }: Record) {
        let first = std::mem::replace(&mut self.through, number) + 1;
        if first < number && self.plan.input.are_numbered && !planted::bug("recovery-passes-a-gap")
        {
            self.flush();
            self.ready.push_back(Entry::Gap(Gap { shard: self.shard, first, last: number - 1 }));
        }
        let (wallet, outcome) = match fact {
            Fact::Freeze(id, frozen, _) => (id, Recovered::Frozen(id, frozen, at_ms)),
            Fact::Bounded(id, bounds, _) => (id, Recovered::Bounded(id, bounds, at_ms)),
            Fact::Transfer { transfer, step, .. } => match step {
                // The capture ends it.
                Step::Released(release) if release.end == HoldEnd::Captured => return,
                Step::Released(release) => {
                    (transfer.id.wallet, Recovered::Released(transfer.id, release.end))
                }
                Step::Reverted(Reason::Superseded, _) => {
                    (transfer.id.wallet, Recovered::Decided(vec![(transfer, step)], None))
                }
                Step::Counted(tally) => {
                    let last = self.pending.as_mut().and_then(|it| it.decisions.last_mut());
                    // A second one says only that the refund has come back.
                    if let Some((_, known)) = last.filter(|(parts, _)| parts[0].0.id == transfer.id)
                    {
                        known.get_or_insert(*tally);
                    }
                    return;
                }
                Step::Debited(_) => {
                    let end = self.plan.stories.end_of_debit(&transfer);
                    let step = end
                        .map_or(Step::Debited(0), |it| it.map_or(Step::Completed, Step::Refunded));
                    return self.decide((transfer, step), number, at_ms);
                }
                Step::Completed | Step::Rejected(_) | Step::Reverted(..) | Step::Held(_) => {
                    return self.decide((transfer, step), number, at_ms);
                }
                Step::Credited | Step::Settled | Step::Refunded(_) => return,
            },
            Fact::Term(..) | Fact::Kept(..) | Fact::Run(_) | Fact::Opened(..) | Fact::Closed(_) => {
                return;
            }
        };
        // A member that takes over a hold ends that in the midst of its group, and here just before the group.
        let is_amid_group = matches!(outcome, Recovered::Released(..))
            && self.pending.as_ref().is_some_and(|it| !it.is_whole());
        if !is_amid_group {
            self.flush();
        }
        self.ready.push_back(Entry::Outcome(Item { outcome, wallet, at_ms, number }));
    }

    fn decide(&mut self, part: (Transfer, Step), number: u64, at_ms: u64) {
        let first = match &mut self.pending {
            Some(pending) => pending.add(part),
            None => Some(part),
        };
        if let Some(part) = first {
            self.flush();
            self.pending = Some(Pending { decisions: vec![(vec![part], None)], number, at_ms });
        }
    }

    fn flush(&mut self) {
        let Some(pending) = self.pending.take() else { return };
        let (is_whole, Pending { decisions, number, at_ms }) = (pending.is_whole(), pending);
        let item = |decisions| {
            let mut item = Item { number, ..Item::of(decisions, at_ms) };
            self.plan.add_tallies(&mut item);
            item
        };
        self.ready.push_back(if is_whole {
            Entry::Outcome(item(decisions))
        } else {
            Entry::Torn(decisions.into_iter().map(|it| item(vec![it])).collect())
        });
    }
}
