//! The order of a run.

mod lines;

use std::{collections::BTreeMap, mem::take};

use anyhow::{Result, bail};
use foldhash::HashSet;
use tollgate_ledger::{Amount, Fit, Recovered, Step, TransferId, WalletId};
use tollgate_wire::Recovery;

use self::lines::{Line, Rule};
use crate::{
    Plan, Report, Stop,
    escrow::Escrow,
    funding::Funding,
    item::Item,
    lane::{Entry, Versions},
    loose::Loose,
    wallets::{Closing, Witness},
};

const REUSED: &str = "its debit is lost, and another transfer has its ID";

/// The restored cluster.
#[expect(async_fn_in_trait, reason = "a recovery is one task")]
pub trait Shards {
    /// Sends each shard its [`Request::Recover`](tollgate_wire::Request::Recover), and gives all their replies.
    async fn ask(&mut self, requests: Vec<Vec<(Recovered, bool)>>) -> Result<Vec<Recovery>>;

    /// How much each of these wallets lacks, beyond its overdraft.
    async fn debts(&mut self, wallets: &[WalletId]) -> Result<Vec<Amount>>;

    /// Gives money that is under way a moment to arrive.
    async fn pause(&mut self);

    /// The time on a monotonic clock. It decides only how long a run waits.
    fn now_ms(&self) -> u64;

    /// The cluster has this outcome, from this run or an earlier one.
    fn note_recovered(&mut self, outcome: &Recovered);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Ordinary,
    /// The last run, which needs version 20.
    PastGaps,
}

impl Mode {
    /// The last run first does a step as an ordinary run would, and then for good. Says for each turn which it is.
    fn turns(self) -> &'static [bool] {
        if self == Self::PastGaps { &[false, true] } else { &[false] }
    }
}

/// Says whether the shards take this input, which they do unless a last run has had another. For a last run, they
/// take no other from then on. It needs version 20, before which there has been no last run.
pub async fn admit(shards: &mut impl Shards, plan: &Plan<'_>, mode: Mode) -> Result<bool> {
    for &binds in mode.turns() {
        let request = vec![(Recovered::LastRun(plan.hash), binds)];
        let replies = shards.ask(vec![request; plan.input.shared.len()]).await?;
        if replies.iter().flat_map(|it| &it.fits).any(|it| matches!(it, Fit::Refused(_))) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Applies what `mode` allows of an input that has been [admitted](admit). It is safe to interrupt.
pub async fn recover(shards: &mut impl Shards, plan: &Plan<'_>, mode: Mode) -> Result<Report> {
    let mut driver = Driver {
        shards,
        plan,
        mode,
        escrow: Escrow::new(plan),
        versions: Versions::default(),
        unpayable: HashSet::default(),
        loose: Loose::new(plan),
        late: Vec::new(),
        late_holds: HashSet::default(),
        awaited: plan.refunded.clone(),
        funding: Funding::default(),
        forced: BTreeMap::new(),
        report: Report::default(),
    };
    driver.open_wallets().await?;
    driver.await_escrow().await?;
    let mut lanes = Line::of_lanes(plan);
    if mode == Mode::PastGaps {
        driver.pass_gaps(&mut lanes).await?;
        driver.apply_recent(&mut lanes).await?;
    } else {
        driver.apply_prefixes(&mut lanes).await?;
    }
    driver.await_escrow().await?;
    driver.close_wallets(&mut lanes).await?;
    driver.raise_versions().await?;
    driver.leave_out_the_rest(lanes).await?;
    if mode == Mode::PastGaps {
        driver.list_loans().await?;
    }
    driver.list_forced_debts().await?;
    Ok(driver.report)
}

struct Driver<'a, S> {
    shards: &'a mut S,
    plan: &'a Plan<'a>,
    mode: Mode,
    escrow: Escrow<'a>,
    versions: Versions,
    /// The wallets that cannot take the money which the events give them. What pays them is only checked.
    unpayable: HashSet<WalletId>,
    loose: Loose,
    /// What the last run has put off until all that is recorded in full has been applied.
    late: Vec<Item>,
    /// The holds that those capture, and that must stay active until then.
    late_holds: HashSet<TransferId>,
    /// The payments that recent refunds name, until they have been applied.
    awaited: HashSet<TransferId>,
    funding: Funding,
    /// The payers of forced payments, each with whether its funding may be lost without a trace. Their shards take any
    /// such debt for an intended one.
    forced: BTreeMap<WalletId, bool>,
    report: Report,
}

impl<S: Shards> Driver<'_, S> {
    /// Every wallet is opened before any money moves. What had come back from it is refunded without asking it.
    async fn open_wallets(&mut self) -> Result<()> {
        let opened = self.plan.wallets.opened.iter();
        let mut opened = Vec::from_iter(opened.map(|(&id, it)| (id, it.asset)));
        opened.sort_unstable_by_key(|&(id, _)| id);
        for some in opened.chunks(lines::OPENINGS_AT_ONCE) {
            let items = some.iter().map(|&(id, it)| Item::new(Recovered::Opened(id, it), id, 0));
            for (item, fit) in self.try_each(items.collect(), true).await? {
                let is_unpayable = matches!(fit, Fit::Closed | Fit::Refused(_));
                self.unpayable.extend(is_unpayable.then_some(item.wallet));
                self.count(&item, fit);
            }
        }
        Ok(())
    }

    /// Applies each lane as far as nothing is missing.
    async fn apply_prefixes(&mut self, lanes: &mut [Line<'_>]) -> Result<()> {
        self.funding = Funding::new(self.plan)?;
        if !self.awaited.is_empty() || !self.funding.is_empty() {
            // The cluster may have a payment whose debit the input lacks.
            let loose = Loose::new(self.plan).into_items(self.plan);
            for (item, fit) in self.try_each(loose, false).await? {
                if !matches!(fit, Fit::Refused(_)) {
                    self.stop_awaiting(&item);
                }
            }
        }
        self.drive(lanes, Rule::Exact).await
    }

    fn stop_awaiting(&mut self, item: &Item) {
        if !self.awaited.is_empty() || !self.funding.is_empty() {
            for (part, _) in item.parts() {
                self.awaited.remove(&part.id);
                self.funding.note_applied(&part.id);
            }
        }
    }

    /// Applies all that is not recent.
    async fn pass_gaps(&mut self, lanes: &mut [Line<'_>]) -> Result<()> {
        // A payer's own lane says what its IDs mean, however late that is applied.
        let lost = self.loose.split_off(&self.plan.reused_ids()?).into_items(self.plan);
        for (item, fit) in self.try_each(lost, false).await? {
            let why = format!("{REUSED} (it paid {})", item.payees());
            self.count(&item, if matches!(fit, Fit::Refused(_)) { Fit::Refused(why) } else { fit });
        }

        for item in self.take_old_loose() {
            self.late_holds.extend(item.captures().map(|(hold, _)| hold));
            self.loose.add(&item);
        }
        self.drive(lanes, Rule::Lenient).await?;

        let mut late = self.take_old_loose();
        late.iter_mut().for_each(|it| self.guess_ends(it));
        late.append(&mut self.late);
        late.sort_by_key(|it| it.ended_holds().next().is_some());
        self.drive(&mut Line::of_items(self.plan, late), Rule::Lenient).await?;
        self.await_escrow().await
    }

    /// Applies all that is recent and has its money. A log also ends when its shard stops, so nothing says that these
    /// are from the last moment before the disaster. But they may be, so nobody is put into debt for them.
    async fn apply_recent(&mut self, lanes: &mut [Line<'_>]) -> Result<()> {
        self.drive(lanes, Rule::Skipping).await?;
        for mut item in take(&mut self.loose).into_items(self.plan) {
            self.guess_ends(&mut item);
            self.late.push(item);
        }
        // Each may bring the money that another lacks. A hold's captures and its end do not fit without it, so they follow it.
        loop {
            let mut late = take(&mut self.late);
            let tried = late.len();
            late.sort_by_key(|it| it.ended_holds().next().is_some());
            self.drive(&mut Line::of_items(self.plan, late), Rule::Skipping).await?;
            self.await_escrow().await?;
            if self.late.is_empty() || self.late.len() == tried && !self.force_debts().await? {
                take(&mut self.late).iter().for_each(|it| self.leave_out_recent(it));
                return Ok(());
            }
        }
    }

    /// Applies the forced payments that were as short in the lost cluster, and says whether any has fitted. Their lanes
    /// show all that their payers have had, and none of that is missing.
    async fn force_debts(&mut self) -> Result<bool> {
        let is_whole = |payer| self.plan.extents.is_whole(self.plan.extents.lane_of(payer));
        let is_recorded = |it: &mut Item| it.has_place() && it.forced_payers().any(is_whole);
        let mut forced = Vec::from_iter(self.late.extract_if(.., is_recorded));
        let (mut unpaid, mut checked) = (self.report.unpaid.clone(), 0);
        // One that stays out may in turn be what another's payer lacks.
        loop {
            unpaid.extend(self.late[checked..].iter().flat_map(Item::paid_wallets));
            checked = self.late.len();
            let lacks = |it: &mut Item| it.forced_payers().any(|it| unpaid.contains(&it));
            self.late.extend(forced.extract_if(.., lacks));
            if self.late.len() == checked {
                break;
            }
        }
        let tried = self.late.len() + forced.len();
        self.drive(&mut Line::of_items(self.plan, forced), Rule::Forcing).await?;
        self.await_escrow().await?;
        Ok(self.late.len() < tried)
    }

    fn leave_out_recent(&mut self, item: &Item) {
        for (part, _) in item.parts() {
            self.report.guessed.remove(&part.part_id().to_string());
        }
        self.report.leave_out(item, true);
    }

    fn take_old_loose(&mut self) -> Vec<Item> {
        let items = take(&mut self.loose).into_items(self.plan);
        let (recent, old): (Vec<_>, _) = items.into_iter().partition(|it| self.is_recent(it));
        recent.iter().for_each(|it| self.loose.add(it));
        old
    }

    fn is_recent(&self, item: &Item) -> bool {
        item.at_ms > self.plan.input.recent_after_ms
    }

    /// The last run's way with an entry. It gives the outcome if that is to be applied in its turn.
    fn pass(&mut self, entry: Entry) -> Option<Item> {
        let mut item = match entry {
            Entry::Outcome(item) => item,
            Entry::Gap(_) => return None,
            Entry::Torn(items) => {
                self.late_holds.extend(items.iter().flat_map(Item::captures).map(|(hold, _)| hold));
                items.iter().for_each(|it| self.loose.add(it));
                return None;
            }
        };
        self.guess_ends(&mut item);
        // A channel keeps its order, so a receipt in doubt would hold up recorded payments.
        let is_late =
            item.is_endless() || item.ended_holds().any(|it| self.late_holds.contains(&it));
        if !is_late || item.is_refund() {
            return Some(item);
        }
        self.late_holds.extend(item.captures().map(|(hold, _)| hold));
        self.late.push(item);
        None
    }

    /// Names the parts that have no recorded end, and gives an end to those whose payee's standing cannot tell it.
    fn guess_ends(&mut self, item: &mut Item) {
        let map = self.plan.input.map();
        let parts = item.outcome.decisions_mut().into_iter().flat_map(|(parts, _)| parts);
        for (part, step) in parts.filter(|it| it.1 == Step::Debited(0)) {
            self.report.guessed.insert(part.part_id().to_string());
            let is_remote =
                part.payee().is_some_and(|it| map.shard_of(it) != map.shard_of(part.id.wallet));
            if let Some(reason) = self.plan.likely_return(part, false) {
                *step = Step::Refunded(reason);
            } else if is_remote && part.refund_of().is_some() {
                // It must keep its turn, for its tally. No ceiling sends a refund back.
                *step = Step::Completed;
            }
        }
    }

    /// Wallets are closed after all money has moved. One that is empty at its place in its lane has had every credit.
    async fn close_wallets(&mut self, lanes: &mut [Line<'_>]) -> Result<()> {
        let mut is_through = true;
        for index in 0..lanes.len() {
            is_through &= lines::has_passed(lanes, index, u64::MAX - 1)?;
        }
        let (mut due, mut others, is_last) = (Vec::new(), Vec::new(), self.mode == Mode::PastGaps);
        for (&id, &Closing { witness, at_ms }) in &self.plan.wallets.closed {
            let item = Item::new(Recovered::Closed(id), id, at_ms);
            let is_due = match witness {
                _ if planted::bug("recovery-closes-out-of-turn") => true,
                Witness::Event((lane, number)) => {
                    let index = lanes.iter().position(|it| it.lost_shard() == Some(lane));
                    lines::has_passed(lanes, index.expect("its lane has that event"), number)?
                }
                Witness::Export => is_through || is_last,
                Witness::Payer => is_last && !self.is_recent(&item),
            };
            if is_due { &mut due } else { &mut others }.push(item);
        }
        for (item, fit) in self.try_each(due, true).await? {
            match fit {
                Fit::Refused(_) if !is_last || self.is_recent(&item) => {
                    self.report.leave_out(&item, self.is_recent(&item));
                }
                fit => self.count(&item, fit),
            }
        }
        self.leave_out_unless_present(others).await
    }

    /// A late request that the lost cluster had ruled out stays so. These are no outcomes, and are not counted.
    async fn raise_versions(&mut self) -> Result<()> {
        let versions = self.plan.input.versions.iter();
        let items = versions.map(|&(id, it)| Item::new(Recovered::Versions(id, it), id, 0));
        for (item, fit) in self.try_each(items.collect(), true).await? {
            if matches!(fit, Fit::Refused(_)) {
                self.count(&item, fit);
            }
        }
        Ok(())
    }

    async fn leave_out_unless_present(&mut self, items: Vec<Item>) -> Result<()> {
        for (item, fit) in self.try_each(items, false).await? {
            if matches!(fit, Fit::Refused(_)) {
                self.report.leave_out(&item, self.is_recent(&item));
            }
        }
        Ok(())
    }

    async fn leave_out_the_rest(&mut self, lanes: Vec<Line<'_>>) -> Result<()> {
        for line in lanes {
            line.leave_out(&mut self.report)?;
        }
        let loose = take(&mut self.loose).into_items(self.plan);
        self.leave_out_unless_present(loose).await?;
        self.report.in_doubt_count = self.escrow.in_doubt;
        for (receipt, likely_return) in self.escrow.doubts() {
            let (id, map) = (receipt.transfer.part_id(), self.plan.input.map());
            self.report.in_doubt.push(id.to_string());
            // The end of the recovery would credit it, unless its payee has been closed again.
            let Some(payee) = receipt.beneficiary().filter(|_| likely_return.is_some()) else {
                continue;
            };
            let closing = Item::new(Recovered::Closed(payee), payee, 0).name();
            if !self.plan.wallets.closed.contains_key(&payee)
                || self.report.left_out.iter().any(|it| it.name == closing)
            {
                let shard = map.shard_of(id.transfer.wallet);
                let why = format!("{id} has come back, and no event tells why");
                let event = self.plan.input.shared_through(shard) + 1;
                self.report.stops.push(Stop { shard, event, why, is_recent: false });
            }
        }
        Ok(())
    }

    async fn list_loans(&mut self) -> Result<()> {
        let mut after = vec![None; self.plan.input.shared.len()];
        loop {
            let requests = after.iter().map(|&it| vec![(Recovered::Debts(it), false)]).collect();
            let listed = self.report.debts.len();
            for (after, reply) in after.iter_mut().zip(self.shards.ask(requests).await?) {
                let [Fit::Debts(debts)] = &reply.fits[..] else { bail!("a shard lists no debts") };
                *after = debts.last().map(|&(wallet, _)| wallet).or(*after);
                self.report.debts.extend(debts);
            }
            if self.report.debts.len() == listed {
                return Ok(());
            }
        }
    }

    async fn list_forced_debts(&mut self) -> Result<()> {
        self.report.debts.iter().for_each(|(wallet, _)| _ = self.forced.remove(wallet));
        let is_doubtful =
            |(wallet, is_lost): &(_, bool)| *is_lost || self.report.unpaid.contains(wallet);
        let forced = take(&mut self.forced).into_iter().filter(is_doubtful);
        let forced = Vec::from_iter(forced.map(|(wallet, _)| wallet));
        let debts = self.shards.debts(&forced).await?;
        self.report.debts.extend(forced.into_iter().zip(debts).filter(|(_, it)| !it.is_zero()));
        self.report.debts.sort_unstable();
        Ok(())
    }

    /// Counts an outcome that will not be tried again.
    fn count(&mut self, item: &Item, fit: Fit) {
        match fit {
            Fit::Applied => {
                self.report.recovered += item.count();
                if !item.has_place() && item.parts().next().is_some() {
                    self.report.undebited.push((item.name(), item.payees()));
                }
            }
            Fit::Present | Fit::Closed => self.report.present += item.count(),
            Fit::UnderWay => {
                self.escrow.note_under_way(item, self.shards.now_ms());
                self.report.present += item.count();
            }
            Fit::Short | Fit::Refused(_) | Fit::Debts(_) => {
                self.report.unpaid.extend(item.paid_wallets());
                return self.report.refused.push((item.name(), self.explain(item, fit)));
            }
        }
        let may_be_lost = self.mode == Mode::PastGaps
            && (!item.has_place() || self.is_recent(item) || !self.plan.gaps().is_empty());
        item.forced_payers().for_each(|it| *self.forced.entry(it).or_default() |= may_be_lost);
        self.stop_awaiting(item);
        self.shards.note_recovered(&item.outcome);
    }

    fn explain(&self, item: &Item, misfit: Fit) -> String {
        match misfit {
            _ if self.pays_unpayable(item) => "its payee is closed, or has another asset".into(),
            Fit::Refused(why) => why,
            _ => "its payer lacks the money, so earlier events are missing".into(),
        }
    }

    fn pays_unpayable(&self, item: &Item) -> bool {
        let credits = item.parts().filter(|(_, step)| *step == Step::Completed);
        credits.filter_map(|(part, _)| part.payee()).any(|it| self.unpayable.contains(&it))
    }
}
