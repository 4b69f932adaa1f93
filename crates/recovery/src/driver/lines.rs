//! Sends lines of outcomes to their shards, in rounds. No outcome passes an earlier one of its line.

use std::collections::VecDeque;

use anyhow::Result;
use tollgate_ledger::{Fit, Recovered, ShardId};
use tollgate_wire::RECOVERY_WORK_MAX;

use super::{Driver, Shards};
use crate::{
    Gap, Plan, Report, Stop,
    escrow::PATIENCE_WITH_DOUBT_MS,
    item::Item,
    lane::{Entry, Lane},
};

pub(super) const OPENINGS_AT_ONCE: usize = 1 << 16;

/// What becomes of a line whose first outcome does not fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rule {
    /// It stops there. A recent refund needs its payment, and a recent forced payment its money or its
    /// [`Funding`](crate::funding::Funding).
    Exact,
    /// The outcome is sent again with [`Recovered::Lending`]. If even that is refused, it is named and dropped.
    Lenient,
    /// The outcome is put off. That only leaves its payer more for those that follow. A forced payment needs its money
    /// too, and a refund its payment.
    Skipping,
    /// It is put off likewise, but a forced payment needs no money.
    Forcing,
}

impl Rule {
    fn skips(self) -> bool {
        matches!(self, Self::Skipping | Self::Forcing)
    }
}

/// Outcomes for one restored shard that must keep their order.
pub(super) struct Line<'a> {
    shard: ShardId,
    items: VecDeque<Item>,
    source: Option<Source<'a>>,
    /// Why its first outcome has not fitted, when it was last tried.
    misfit: Option<String>,
    /// Whether it has been refused, and is not to be tried again.
    is_refused: bool,
    /// Whether its next request is the last try for its first outcome.
    is_last_try: bool,
    /// The round in which it was last sent.
    sent_in: u64,
}

/// The lane that a line is filled from.
struct Source<'a> {
    shard: ShardId,
    lane: Lane<'a>,
    old_through: u64,
    /// An upper half waits until the line with this index has passed this event.
    after: Option<(usize, u64)>,
}

impl Source<'_> {
    fn is_recent(&self, entry_number: u64, is_gap: bool) -> bool {
        // What is missing after the last old event may be old too.
        entry_number > self.old_through + u64::from(is_gap)
    }
}

impl<'a> Line<'a> {
    fn new(shard: ShardId, source: Option<Source<'a>>) -> Self {
        let items = VecDeque::new();
        Self {
            shard,
            items,
            source,
            misfit: None,
            is_refused: false,
            is_last_try: false,
            sent_in: 0,
        }
    }

    /// A line for each lane. A parent comes before its halves.
    pub fn of_lanes(plan: &'a Plan<'a>) -> Vec<Self> {
        let lanes = &plan.extents.lanes;
        let line = |(&shard, extent): (&ShardId, &crate::extent::Extent)| {
            let ancestor = plan
                .extents
                .ancestor(shard)
                .filter(|_| !planted::bug("recovery-starts-halves-at-once"));
            let after = ancestor.map(|it| (lanes.range(..it).count(), extent.first() - 1));
            let (lane, old_through) = (Lane::new(plan, shard), extent.old_through);
            let source = Source { shard, lane, old_through, after };
            Self::new(shard % plan.input.map().shard_count(), Some(source))
        };
        lanes.iter().map(line).collect()
    }

    /// A line for each restored shard.
    pub fn of_items(plan: &Plan, items: Vec<Item>) -> Vec<Self> {
        let map = plan.input.map();
        let mut lines = Vec::from_iter((0..map.shard_count()).map(|it| Self::new(it, None)));
        for item in items {
            lines[usize::from(map.shard_of(item.wallet))].items.push_back(item);
        }
        lines
    }

    pub fn lost_shard(&self) -> Option<ShardId> {
        self.source.as_ref().map(|it| it.shard)
    }

    fn is_busy(&self) -> bool {
        !self.items.is_empty() && !self.is_refused
    }

    /// The first of its outcomes that fit in a request which has so much `work` already.
    fn batch(&self, mut work: usize) -> impl Iterator<Item = &Item> {
        self.items.iter().take_while(move |it| {
            work += it.outcome.work();
            work <= RECOVERY_WORK_MAX
        })
    }

    /// Reports where its lane has stopped, and all that it has not applied.
    pub fn leave_out(self, report: &mut Report) -> Result<()> {
        let Self { items, source: Some(mut source), mut misfit, .. } = self else { return Ok(()) };
        let (mut items, mut has_stopped) = (items.into_iter().map(Entry::Outcome), false);
        while let Some(entry) =
            items.next().map_or_else(|| source.lane.next_if(|_| true), |it| Ok(Some(it)))?
        {
            let is_recent = source.is_recent(entry.number(), matches!(entry, Entry::Gap(_)));
            if !std::mem::replace(&mut has_stopped, true) {
                let why = why_stopped(&entry, misfit.take());
                report.stops.push(Stop {
                    shard: source.shard,
                    event: entry.number(),
                    why,
                    is_recent,
                });
            }
            match &entry {
                Entry::Outcome(item) => report.leave_out(item, is_recent),
                Entry::Torn(items) => items.iter().for_each(|it| report.leave_out(it, is_recent)),
                Entry::Gap(_) => {}
            }
        }
        Ok(())
    }
}

fn why_stopped(entry: &Entry, misfit: Option<String>) -> String {
    match (entry, misfit) {
        (Entry::Outcome(item), Some(why)) => format!("{}: {why}", item.name()),
        (Entry::Outcome(item), None) if item.is_endless() => {
            format!("no event tells the end of {}", item.name())
        }
        (Entry::Outcome(_), None) => "the shard that it is a half of has stopped earlier".into(),
        (Entry::Gap(Gap { first, last, .. }), _) => format!("events {first} to {last} are missing"),
        (Entry::Torn(items), _) => format!("only some events of {} are there", items[0].name()),
    }
}

/// Whether a lane has begun, and has applied all of its events through this one.
pub(super) fn has_passed(lines: &mut [Line], index: usize, number: u64) -> Result<bool> {
    let Line { items, source: Some(source), .. } = &mut lines[index] else { return Ok(true) };
    let next = match items.front() {
        Some(item) => Some(item.number),
        None => source.lane.peek()?.map(Entry::number),
    };
    Ok(next.is_none_or(|it| it > number) && has_begun(lines, index)?)
}

fn has_begun(lines: &mut [Line], index: usize) -> Result<bool> {
    match lines[index].source.as_ref().and_then(|it| it.after) {
        Some((ancestor, number)) => has_passed(lines, ancestor, number),
        None => Ok(true),
    }
}

impl<S: Shards> Driver<'_, S> {
    /// Applies the lines as far as `rule` lets it.
    pub(super) async fn drive(&mut self, lines: &mut [Line<'_>], rule: Rule) -> Result<()> {
        // A shard takes one line in each round. It may have answered just before the last credit, so each goes twice.
        let lines_of = |shard| lines.iter().filter(|it| it.shard == shard).count();
        let quiet_max = 2 * lines.iter().map(|it| lines_of(it.shard)).max().unwrap_or(0);
        let (mut quiet, mut moved_ms) = (0, self.shards.now_ms());
        lines.iter_mut().for_each(|it| it.sent_in = 0);
        for round in 1.. {
            for index in 0..lines.len() {
                let has_begun = has_begun(lines, index)?;
                self.fill(&mut lines[index], rule, has_begun)?;
            }
            if !lines.iter().any(Line::is_busy) {
                break;
            }
            if self.round(lines, rule, round).await? {
                (quiet, moved_ms) = (0, self.shards.now_ms());
                continue;
            }
            let now_ms = self.shards.now_ms();
            quiet = if self.escrow.is_moving(now_ms, false)? { 0 } else { quiet + 1 };
            if quiet >= quiet_max && rule != Rule::Exact {
                lines.iter_mut().for_each(|it| it.is_last_try = it.is_busy());
                continue;
            }
            // Money may arrive unseen behind a receipt that a doubt holds up.
            let has_waited = self.escrow.is_empty() || now_ms - moved_ms >= PATIENCE_WITH_DOUBT_MS;
            if quiet >= quiet_max && has_waited {
                break;
            }
            self.shards.pause().await;
        }
        Ok(())
    }

    /// Takes the next outcomes from a line's lane.
    fn fill(&mut self, line: &mut Line, rule: Rule, has_begun: bool) -> Result<()> {
        let Some(source) = &mut line.source else { return Ok(()) };
        while line.items.len() < RECOVERY_WORK_MAX {
            let Some(next) = source.lane.peek()? else { break };
            let (number, is_gap) = (next.number(), matches!(next, Entry::Gap(_)));
            let is_due = match rule {
                Rule::Exact => matches!(next, Entry::Outcome(it) if !it.is_endless()),
                Rule::Lenient => !source.is_recent(number, is_gap),
                Rule::Skipping | Rule::Forcing => true,
            };
            let item = match source.lane.next_if(|_| is_due && (has_begun || is_gap))? {
                None => break,
                Some(Entry::Outcome(item)) if rule == Rule::Exact => Some(item),
                Some(entry) => self.pass(entry),
            };
            if let Some(mut item) = item {
                self.versions.assign(&mut item.outcome);
                line.items.push_back(item);
            }
        }
        Ok(())
    }

    /// Sends each shard the ends of the receipts that wait there, and the first outcomes of one of its lines. Says
    /// whether anything has changed.
    async fn round(&mut self, lines: &mut [Line<'_>], rule: Rule, round: u64) -> Result<bool> {
        let (mut requests, mut sent) = (self.escrow.arrivals(None), Vec::new());
        for (shard, request) in (0..).zip(&mut requests) {
            let own =
                (0..lines.len()).filter(|&it| lines[it].shard == shard && lines[it].is_busy());
            let Some(index) = own.min_by_key(|&it| lines[it].sent_in) else { continue };
            let line = &mut lines[index];
            line.sent_in = round;
            // The largest group needs the room of the arrivals, which are sent again.
            request.truncate(RECOVERY_WORK_MAX.saturating_sub(1 + line.items[0].outcome.work()));
            let lends = line.is_last_try && rule == Rule::Lenient;
            request.extend(lends.then_some((Recovered::Lending, true)));
            let is_recent = |it: &Item| {
                rule.skips()
                    || rule == Rule::Exact
                        && line
                            .source
                            .as_ref()
                            .is_some_and(|source| source.is_recent(it.number, false))
            };
            let is_unproven = |it: &Item| is_recent(it) && self.funding.is_lacking(it);
            let is_unforced = rule == Rule::Skipping || is_unproven(&line.items[0]);
            request.extend(is_unforced.then_some((Recovered::Unforced, true)));
            let skipped = request.len();
            let is_early =
                |it: &Item| is_recent(it) && it.refunded().any(|it| self.awaited.contains(it));
            let early = line.batch(skipped).position(is_early);
            // An early refund is only checked, and ends the request.
            let batch = line.batch(skipped).take(early.map_or(usize::MAX, |it| it + 1));
            let batch = batch.take_while(|it| is_unforced || !is_unproven(it));
            request.extend(
                batch.map(|it| (it.outcome.clone(), !self.pays_unpayable(it) && !is_early(it))),
            );
            sent.push((index, skipped, early));
        }
        let mut replies = self.shards.ask(requests).await?;
        let mut has_changed = self.escrow.update(&mut replies, self.shards.now_ms());
        for (index, skipped, early) in sent {
            let line = &mut lines[index];
            let mut was_last_try = std::mem::take(&mut line.is_last_try);
            let fits = replies[usize::from(line.shard)].fits.drain(..).skip(skipped);
            for (place, fit) in fits.enumerate() {
                let waits = early == Some(place) && matches!(fit, Fit::Refused(_));
                let fit = if waits { Fit::Short } else { fit };
                let is_misfit = matches!(fit, Fit::Short | Fit::Refused(_));
                let is_dropped = was_last_try || planted::bug("recovery-skips-a-misfit");
                if is_misfit && !is_dropped {
                    let (item, is_refused) = (&line.items[0], fit != Fit::Short);
                    let why = if waits {
                        "its payment is left out".into()
                    } else {
                        self.explain(item, fit)
                    };
                    if is_refused && rule == Rule::Exact {
                        self.report.refused.push((item.name(), why.clone()));
                    }
                    line.is_refused = is_refused && rule == Rule::Exact;
                    line.is_last_try = is_refused && rule != Rule::Exact;
                    line.misfit = Some(why);
                    has_changed |= is_refused;
                    break;
                }
                let item = line.items.pop_front().expect("it was sent");
                (line.misfit, has_changed) = (None, true);
                if is_misfit && rule.skips() {
                    self.late.push(item);
                    break;
                }
                was_last_try &= rule == Rule::Lenient;
                self.count(&item, fit);
            }
        }
        Ok(has_changed)
    }

    /// Gives the fit of each of these outcomes, which rest on no other.
    pub(super) async fn try_each(
        &mut self,
        items: Vec<Item>,
        may_apply: bool,
    ) -> Result<Vec<(Item, Fit)>> {
        let (mut lines, mut fits) = (Line::of_items(self.plan, items), Vec::new());
        while lines.iter().any(Line::is_busy) {
            let request =
                |line: &Line| line.batch(0).map(|it| (it.outcome.clone(), may_apply)).collect();
            let replies = self.shards.ask(lines.iter().map(request).collect()).await?;
            for (line, reply) in lines.iter_mut().zip(replies) {
                fits.extend(line.items.drain(..reply.fits.len()).zip(reply.fits));
            }
        }
        Ok(fits)
    }

    /// Returns once all escrow has ended, or stands still behind a doubt. The last run guesses the ends of those.
    pub(super) async fn await_escrow(&mut self) -> Result<()> {
        // A receipt may only seem to be in doubt, until the backup's own credit of it has been reported.
        for &guesses in self.mode.turns() {
            if guesses {
                self.escrow.wake(self.shards.now_ms());
            }
            loop {
                let requests = self.escrow.arrivals(guesses.then_some(&mut self.report.guessed));
                let mut replies = self.shards.ask(requests).await?;
                self.escrow.update(&mut replies, self.shards.now_ms());
                if !self.escrow.is_moving(self.shards.now_ms(), guesses)? {
                    break;
                }
                self.shards.pause().await;
            }
        }
        Ok(())
    }
}
