//! The first reading of the input, which changes nothing, and finds any flaw in it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use tollgate_ledger::{
    Amount, Fact, PartId, Reason, RunEntry, RunFact, RunId, RunRecord, ShardId, Step, Tally,
    Transfer, TransferId, WalletId, with_encoding,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Gap, Input, Record,
    extent::Extents,
    item::{Item, are_rivals, is_paid_refund},
    retries::Retries,
    stories::{Place, Stories},
    wallets::{Wallets, Witness},
};

/// All that must be known before the first outcome is sent.
pub struct Plan<'a> {
    pub(crate) input: Input<'a>,
    pub(crate) extents: Extents,
    pub(crate) stories: Stories,
    pub(crate) wallets: Wallets,
    /// Tells the events beyond the backup from any others.
    pub(crate) hash: u64,
    runs: BTreeMap<Place, RunFact>,
    retries: Retries,
    /// The refunds whose tally no event has told, or that are recent and may lose their turn, each with its payment.
    uncounted: HashMap<TransferId, PartId>,
    /// The amounts of those payments, by ID and leg, as far as they are known.
    paid: BTreeMap<(TransferId, u8), Option<Amount>>,
    /// Those of the payments that the input may bring back, as the backup may lack them.
    pub(crate) refunded: HashSet<TransferId>,
    /// The payers of the recent forced payments.
    pub(crate) recently_forced: HashSet<WalletId>,
}

impl<'a> Plan<'a> {
    pub fn new(input: Input<'a>) -> Result<Self> {
        let mut plan = Self {
            extents: Extents::new(&input),
            input,
            stories: Stories::default(),
            wallets: Wallets::default(),
            hash: 0,
            runs: BTreeMap::new(),
            retries: Retries::default(),
            uncounted: HashMap::default(),
            paid: BTreeMap::new(),
            refunded: HashSet::default(),
            recently_forced: HashSet::default(),
        };
        plan.read_lanes()?;
        for fact in &plan.input.wallets {
            plan.wallets.note_openings(fact)?;
            plan.wallets.note_closing(fact, Witness::Export, 0);
        }
        for fact in &plan.input.escrow_steps {
            plan.wallets.note_openings(fact)?;
            if let Fact::Transfer { transfer, step, .. } = fact {
                plan.stories.note_escrow(transfer, step)?;
            }
        }
        plan.extents.finish(&plan.input);
        plan.find_refunded_payments()?;
        Ok(plan)
    }

    /// Reads the lanes side by side. Their times only keep the stories that are open few.
    fn read_lanes(&mut self) -> Result<()> {
        let events = self.input.events;
        let lanes = events.shards().into_iter().map(|it| (it, events.after(it, 0), None));
        let mut lanes = Vec::from_iter(lanes);
        let mut turns = BinaryHeap::from_iter((0..lanes.len()).map(|it| Reverse((0, it))));
        while let Some(Reverse((_, index))) = turns.pop() {
            let (lane, records, next) = &mut lanes[index];
            if let Some(record) = std::mem::replace(next, records.next().transpose()?) {
                self.note(*lane, record)?;
            }
            turns.extend(next.as_ref().map(|it| Reverse((it.at_ms, index))));
        }
        Ok(())
    }

    fn note(&mut self, lane: ShardId, record: Record) -> Result<()> {
        let Record { number, at_ms, ref fact } = record;
        let place = (number > self.input.shared_through(lane)).then_some((lane, number));
        if let Fact::Transfer { transfer, step, .. } = fact {
            self.stories.note(transfer, step, place, at_ms)?;
            let is_recent = at_ms > self.input.recent_after_ms;
            self.recently_forced
                .extend((is_recent && transfer.is_forced()).then_some(transfer.id.wallet));
        }
        self.retries.note(fact);
        let Some(place) = place else { return Ok(()) };
        self.hash = self.hash.wrapping_add(with_encoding(&(place, at_ms), xxh3_64));
        self.extents.note(&self.input, lane, &record);
        self.wallets.note_openings(fact)?;
        self.wallets.note_closing(fact, Witness::Event(place), at_ms);
        match record.fact {
            Fact::Run(fact) => _ = self.runs.insert(place, *fact),
            Fact::Transfer { transfer, step, .. } => match (transfer.refund_of().cloned(), step) {
                (Some(payment), Step::Completed | Step::Debited(_)) => {
                    self.uncounted.insert(transfer.id, payment);
                }
                (Some(_), Step::Counted(_)) if at_ms <= self.input.recent_after_ms => {
                    self.uncounted.remove(&transfer.id);
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn find_refunded_payments(&mut self) -> Result<()> {
        let undebited = self.stories.undebited().filter_map(|it| it.part.refund_of());
        let payments = self.uncounted.values().chain(undebited);
        self.paid = payments.map(|it| ((it.transfer.clone(), it.index()), None)).collect();
        if self.paid.is_empty() {
            return Ok(());
        }
        self.stories.refunded = self.paid.keys().cloned().collect();
        for lane in self.input.events.shards() {
            for record in self.input.events.after(lane, 0) {
                let Record { number, fact, .. } = record?;
                if let Fact::Transfer { transfer, step, .. } = fact
                    && matches!(
                        step,
                        Step::Completed | Step::Debited(_) | Step::Credited | Step::Settled
                    )
                    && let Some(paid) =
                        self.paid.get_mut(&(transfer.id.clone(), transfer.part_id().index()))
                {
                    *paid = Some(transfer.amount);
                    let is_debit = matches!(step, Step::Completed | Step::Debited(_));
                    if is_debit && number > self.input.shared_through(lane) {
                        self.refunded.insert(transfer.id);
                    }
                }
            }
        }
        let undebited = self.stories.undebited().map(|it| it.part.part_id());
        let refunded =
            undebited.filter(|it| self.paid.contains_key(&(it.transfer.clone(), it.index())));
        self.refunded.extend(refunded.map(|it| it.transfer));
        Ok(())
    }

    /// The IDs of the payments that are known only by their ends, if a lane has another payment
    /// under the same ID. That shard has lost commits, and its key has paid again. It reads the input once more.
    pub(crate) fn reused_ids(&self) -> Result<HashSet<TransferId>> {
        let mut lost = HashMap::<_, Vec<_>>::default();
        for story in self.stories.undebited() {
            lost.entry(&story.part.id).or_default().push(&story.part);
        }
        let mut reused = HashSet::default();
        for lane in self.input.events.shards().into_iter().filter(|_| !lost.is_empty()) {
            for record in self.input.events.after(lane, self.input.shared_through(lane)) {
                if let Fact::Transfer { transfer, step, .. } = record?.fact
                    && matches!(step, Step::Completed | Step::Debited(_) | Step::Held(_))
                    && let Some(parts) = lost.get(&transfer.id)
                    && parts.iter().any(|it| are_rivals(it, &transfer))
                {
                    reused.insert(transfer.id);
                }
            }
        }
        Ok(reused)
    }

    /// The refunded payments, by ID and leg, whose amounts are needed and are not in the input. Set those that the
    /// restored cluster knows. Any other takes no more refunds.
    pub fn unknown_payments(
        &mut self,
    ) -> impl Iterator<Item = (&(TransferId, u8), &mut Option<Amount>)> {
        self.paid.iter_mut().filter(|(_, paid)| paid.is_none())
    }

    pub fn gaps(&self) -> &[Gap] {
        &self.extents.gaps
    }

    /// The whole records of each run, in the order of their events. They rest on no transfer, so they need no place
    /// among the outcomes.
    pub fn runs(&self) -> BTreeMap<RunId, Vec<RunRecord>> {
        let heads = self.runs.iter().filter(|(_, it)| !matches!(it.entry, RunEntry::Row(_)));
        let mut heads = Vec::from_iter(heads);
        heads.sort_by_key(|&(&(_, number), _)| number);
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (&(lane, first), head) in heads {
            // A page with a gap is left out, so the shard refuses any revision that needs it.
            let mut entries = (first..).map_while(|number| {
                let fact = self.runs.get(&(lane, number)).filter(|it| it.run == head.run)?;
                Some(fact.entry.clone())
            });
            runs.entry(head.run.clone()).or_default().extend(RunRecord::gather(&mut entries));
        }
        runs
    }

    /// Gives each refund of those payments the tally of a first one, and its shard takes the earlier ones off. So their
    /// order does not matter, whereas a recorded tally may count a refund that is applied later, or never.
    pub(crate) fn add_tallies(&self, item: &mut Item) {
        if !item.is_refund() {
            return;
        }
        for (parts, tally) in item.outcome.decisions_mut() {
            let (refund, _) = &parts[0];
            if let Some(payment) = refund.refund_of().filter(|_| is_paid_refund(&parts[0])) {
                let paid = self.paid.get(&(payment.transfer.clone(), payment.index()));
                let first = paid.copied().flatten().map(|it| Tally::new(it.beyond(refund.amount)));
                let recorded = tally
                    .filter(|_| first.is_none() || planted::bug("recovery-counts-a-refund-twice"));
                *tally = recorded.or(first).or(Some(Tally::new(Amount::ZERO)));
            }
        }
    }

    /// Why a part with no recorded end has come back, if the events show that it has.
    ///
    /// A shard records no event when it sends money back. But if its events are whole, and lack the credit, then a part
    /// has been returned if its payee has closed, or if a later one in its channel was credited. The reason is a guess.
    /// A payroll's row has also come back if it [was retried](Retries). Where this knows none, the payee still stands
    /// as it did.
    pub(crate) fn likely_return(
        &self,
        part: &Transfer,
        is_ahead_of_credit: bool,
    ) -> Option<Reason> {
        let payee = part.payee()?;
        let (source, lane) =
            (self.input.map().shard_of(part.id.wallet), self.extents.lane_of(payee));
        let is_whole =
            self.input.are_numbered && !self.input.are_filtered && self.extents.is_whole(lane);
        let was_retried = self.retries.has_failed(part);
        if !is_whole && !was_retried {
            return None;
        }
        if self.wallets.closed.get(&payee).is_some_and(|it| it.witness > Witness::Payer) {
            return Some(Reason::PayeeClosed);
        }
        let has_arrived = is_ahead_of_credit || self.stories.is_overtaken(part, source, lane);
        match self.wallets.opened.get(&payee).filter(|_| has_arrived || was_retried) {
            Some(opening) if opening.asset != part.asset() => Some(Reason::AssetMismatch),
            Some(opening) if opening.is_new => Some(Reason::UnknownPayee),
            Some(_) => Some(Reason::PayeeLimit),
            None => was_retried.then_some(Reason::PayeeLimit),
        }
    }
}
