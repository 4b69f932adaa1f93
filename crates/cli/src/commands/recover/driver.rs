//! Sends a plan to the shards, in rounds.
//!
//! Each shard takes its outcomes in order, and stops at one whose payer is short. The lost cluster had the
//! money, so if the events are complete it is on its way. An outcome is set aside only once nothing moves.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    mem::take,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tollgate_client::Client;
use tollgate_ledger::{
    Fit, PartId, Reason, Receipt, Recovered, ShardId, Step, Transfer, TransferId, WalletId,
};
use tollgate_wire::{RECOVERY_WORK_MAX, Recovery, Reply, Request};

use super::plan::{Item, Plan};

const PAUSE: Duration = Duration::from_millis(5);
/// How long escrow that should move is waited for. This decides nothing, since the command can be run again.
const PATIENCE: Duration = Duration::from_secs(30);
/// The same for escrow in doubt that has no stated end. The backup may have its credit, which is then reported.
const PATIENCE_WITH_DOUBT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Report {
    pub recovered: u64,
    pub present: u64,
    /// Each name, and why.
    pub refused: Vec<(String, String)>,
    /// Some or all of the payments that wait for the end of the recovery.
    pub in_doubt: Vec<String>,
    pub in_doubt_count: u64,
}

pub struct Driver<'a> {
    client: &'a Client,
    /// What each shard has last said, and when its escrow or another's last changed.
    shards: Vec<Recovery>,
    changed_at: Instant,
    /// How each payment to another shard has ended: credited, or returned for a reason.
    ends: HashMap<PartId, Option<Reason>>,
    /// The wallets that cannot take the money which the events give them.
    unpayable: HashSet<WalletId>,
    /// The wallets of all that has been refused.
    unsettled: HashSet<WalletId>,
    /// The wallets that the events close.
    closing: HashSet<WalletId>,
    /// The shards whose events have no gap.
    pub whole: HashSet<ShardId>,
    /// Those whose gaps a later run may fill, so that nothing [final](Item::is_final) is applied there.
    pub awaiting_events: HashSet<ShardId>,
    /// Whether a debit is refused if no event tells its end. The payee's shard may have lost an opening, a closing
    /// or a bound, and then the end of the recovery would end it otherwise than the lost cluster did.
    pub refuses_endless: bool,
    /// The wallets that were closed too late for the plan.
    pub closed_in_edge: HashSet<WalletId>,
    report: Report,
}

impl<'a> Driver<'a> {
    /// Fails unless every shard is recovering.
    pub async fn begin(client: &'a Client) -> Result<Self> {
        let shards =
            try_join_all((0..client.shard_count()).map(|it| ask(client, it, Vec::new()))).await?;
        Ok(Self {
            client,
            shards,
            changed_at: Instant::now(),
            ends: HashMap::new(),
            unpayable: HashSet::new(),
            unsettled: HashSet::new(),
            closing: HashSet::new(),
            whole: HashSet::new(),
            awaiting_events: HashSet::new(),
            refuses_endless: false,
            closed_in_edge: HashSet::new(),
            report: Report::default(),
        })
    }

    /// Each shard's last event from before the recovery.
    pub fn restored_through(&self) -> impl Iterator<Item = u64> {
        self.shards.iter().map(|it| it.restored_through)
    }

    pub async fn run(
        mut self,
        Plan { openings, bounds, transfers, freezes, closings, .. }: Plan,
    ) -> Result<Report> {
        self.closing.extend(closings.iter().map(|it| it.wallet));
        for (item, fit) in self.send(openings).await? {
            self.unpayable
                .extend(matches!(fit, Fit::Closed | Fit::Refused(_)).then_some(item.wallet));
            self.count(&item, fit);
        }
        self.send(bounds).await?.into_iter().for_each(|(item, fit)| self.count(&item, fit));
        let transfers = Vec::from_iter(transfers.into_iter().map(|it| self.note_ends(it)));
        // The backup's escrow goes first, so that what comes back is ahead of any new doubt.
        self.await_escrow().await?;
        let fits = self.send(transfers).await?;
        self.await_escrow().await?;
        self.confirm(fits).await?;

        let (withheld, closings): (Vec<_>, _) =
            closings.into_iter().partition(|it| self.unsettled.contains(&it.wallet));
        for item in withheld {
            self.count(&item, Fit::Refused("an outcome of that wallet has been refused".into()));
        }
        for items in [freezes, closings] {
            self.send(items).await?.into_iter().for_each(|(item, fit)| self.count(&item, fit));
        }
        let doubts =
            self.shards.iter().flat_map(|it| &it.escrow).flatten().filter(|it| self.lacks_end(it));
        self.report.in_doubt = doubts.map(|it| it.transfer.part_id().to_string()).collect();
        self.report.in_doubt_count = self.shards.iter().map(|it| it.in_doubt).sum();
        Ok(self.report)
    }

    /// Notes how an outcome's parts have ended. If a payee would send its money back, it is only checked.
    fn note_ends(&mut self, mut item: Item) -> Item {
        item.is_new &= !self.pays_unpayable(&item) && !self.is_endless(&item);
        let is_payable = |(part, end): &(&Transfer, Option<Reason>)| {
            end.is_some() || part.payee().is_some_and(|it| !self.unpayable.contains(&it))
        };
        let ends =
            self.remote_ends(&item).filter(is_payable).map(|(part, end)| (part.part_id(), end));
        let ends = Vec::from_iter(ends);
        self.ends.extend(ends);
        item
    }

    fn is_endless(&self, item: &Item) -> bool {
        self.refuses_endless && item.parts().any(|(_, step)| matches!(step, Step::Debited(_)))
    }

    fn is_past_gap(&self, item: &Item) -> bool {
        item.is_final() && self.awaiting_events.contains(&self.client.shard_of(item.wallet))
    }

    /// A shard records no event when it sends money back. But a channel keeps its order, so a payment that is
    /// ahead of a credited one had arrived, and if whole events lack its credit, it had been returned. The same
    /// holds for one whose payee has closed.
    async fn note_returns(&mut self) -> Result<()> {
        let is_credited = |it: &Receipt| {
            it.returned.is_none() && self.ends.get(&it.transfer.part_id()) == Some(&None)
        };
        let is_whole = |wallet| self.whole.contains(&self.client.shard_of(wallet));
        let mut returned = Vec::new();
        for channel in self
            .shards
            .iter()
            .flat_map(|it| &it.escrow)
            .filter(|it| it.iter().any(Receipt::is_in_doubt))
        {
            let (ahead, rest) =
                channel.split_at(channel.iter().rposition(is_credited).unwrap_or(0));
            let is_closed = |it: &&Receipt| {
                it.beneficiary().is_some_and(|it| self.closed_in_edge.contains(&it))
            };
            let arrived = ahead.iter().chain(rest.iter().filter(is_closed));
            let payments = arrived.filter(|it| self.lacks_end(it)).map(|it| &it.transfer);
            let paid = payments.filter_map(|it| Some((it.clone(), it.payee()?)));
            returned.extend(paid.filter(|(it, payee)| is_whole(it.id.wallet) && is_whole(*payee)));
        }
        for (payment, payee) in returned {
            let reason = match self.client.balance(payee).await? {
                _ if self.closed_in_edge.contains(&payee) => Reason::PayeeClosed,
                Some(it) if it.closed || self.closing.contains(&payee) => Reason::PayeeClosed,
                Some(it) if it.asset != payment.asset() => Reason::AssetMismatch,
                Some(it) if it.bounds_version > 0 => Reason::PayeeLimit,
                Some(_) | None => Reason::UnknownPayee,
            };
            self.ends.insert(payment.part_id(), Some(reason));
            self.changed_at = Instant::now();
        }
        Ok(())
    }

    fn pays_unpayable(&self, item: &Item) -> bool {
        let credits = item.parts().filter(|(_, step)| *step == Step::Completed);
        credits.filter_map(|(part, _)| part.payee()).any(|it| self.unpayable.contains(&it))
    }

    fn remote_ends<'b>(
        &self,
        item: &'b Item,
    ) -> impl Iterator<Item = (&'b Transfer, Option<Reason>)> + use<'b> {
        let map = self.client.shard_map();
        let ends = item.parts().filter(move |(part, step)| {
            matches!(step, Step::Completed | Step::Refunded(_))
                && part.payee().is_some_and(|it| map.shard_of(it) != map.shard_of(item.wallet))
        });
        ends.map(|(part, step)| (part, step.failure().0))
    }

    /// Counts these fits, once the money that has crossed shards is seen to have reached its stated ends.
    async fn confirm(&mut self, fits: Vec<(Item, Fit)>) -> Result<()> {
        let mut crossed = Vec::new();
        for (item, fit) in fits {
            if matches!(fit, Fit::Applied | Fit::UnderWay)
                && self.remote_ends(&item).next().is_some()
            {
                crossed.push(item);
            } else {
                self.count(&item, fit);
            }
        }
        for (item, fit) in self.send(crossed).await? {
            self.count(&item, if fit == Fit::Present { Fit::Applied } else { fit });
        }
        Ok(())
    }

    fn count(&mut self, item: &Item, fit: Fit) {
        let outcomes = item.outcome.decisions().count().max(1) as u64;
        let why = match fit {
            Fit::Applied => return self.report.recovered += outcomes,
            Fit::Present | Fit::Closed => return self.report.present += outcomes,
            Fit::UnderWay => {
                "its money is still in escrow, as when it waits behind a payment in doubt".into()
            }
            Fit::Short => "its payer lacks the money, so earlier events are missing".into(),
            Fit::Refused(_) if self.pays_unpayable(item) => {
                "its payee is closed, or has another asset".into()
            }
            Fit::Refused(_) if item.is_new && self.is_past_gap(item) => {
                "the files lack events of its shard; give those too, or pass --past-gaps".into()
            }
            Fit::Refused(_) if self.is_endless(item) => {
                "the store lacks its end, and may lack its payee's opening or closing; give saved events \
                 too, or open or close the payee as it was and pass --past-gaps"
                    .into()
            }
            Fit::Refused(why) => why,
        };
        let parties = item.parts().flat_map(|(it, _)| it.payees().chain([it.id.wallet]));
        self.unsettled.extend(parties.chain([item.wallet]));
        self.report.refused.push((item.name(), why));
    }

    /// Gives the last fit of each item. What has not fitted is tried again for as long as others come to fit.
    async fn send(&mut self, mut items: Vec<Item>) -> Result<Vec<(Item, Fit)>> {
        let mut done = Vec::new();
        loop {
            let (fitted, aside): (Vec<_>, Vec<_>) =
                self.send_once(items).await?.into_iter().partition(|(_, fit)| !is_misfit(fit));
            let has_changed = fitted.iter().any(|(_, fit)| *fit == Fit::Applied);
            done.extend(fitted);
            if !has_changed {
                done.extend(aside);
                return Ok(done);
            }
            items = aside.into_iter().map(|(item, _)| item).collect();
        }
    }

    async fn send_once(&mut self, items: Vec<Item>) -> Result<Vec<(Item, Fit)>> {
        let mut queues = vec![VecDeque::new(); self.shards.len()];
        for item in items {
            queues[usize::from(self.client.shard_of(item.wallet))].push_back(item);
        }
        let (mut fits, mut was_still) = (Vec::new(), false);
        while queues.iter().any(|it| !it.is_empty()) {
            let before = fits.len();
            self.round(&mut queues, &mut fits).await?;
            // A shard may have answered just before the last credit, so it takes two quiet rounds.
            let is_still = fits.len() == before && self.is_still();
            if is_still && was_still {
                let heads = queues.iter_mut().filter(|it| !it.is_empty());
                let earliest = heads.min_by_key(|it| it[0].at_ms).and_then(VecDeque::pop_front);
                fits.extend(earliest.map(|it| (it, Fit::Short)));
            } else if fits.len() == before {
                sleep(PAUSE).await;
            }
            was_still = is_still;
            let misfits = fits[before..].iter().filter(|(_, fit)| is_misfit(fit));
            let mut holds = Vec::from_iter(misfits.map(|(it, _)| (it.wallet, it.outcome.holds())));
            while let Some((wallet, holds_left)) = holds.pop() {
                let queue = &mut queues[usize::from(self.client.shard_of(wallet))];
                for item in behind(queue, &holds_left) {
                    holds.push((wallet, item.outcome.holds()));
                    fits.push((
                        item,
                        Fit::Refused("an earlier outcome of its hold has been refused".into()),
                    ));
                }
            }
        }
        Ok(fits)
    }

    /// Sends each shard the ends of the receipts that wait there, and the first of its queue. Takes those out
    /// that have a fit, unless that is `Short`.
    async fn round(
        &mut self,
        queues: &mut [VecDeque<Item>],
        fits: &mut Vec<(Item, Fit)>,
    ) -> Result<()> {
        self.note_returns().await?;
        let mut requests = vec![Vec::new(); queues.len()];
        let channels = (0..)
            .zip(&self.shards)
            .flat_map(|(source, it)| it.escrow.iter().map(move |it| (source, it)));
        let mut receipts = Vec::from_iter(
            channels.flat_map(|(source, it)| (0..).zip(it).map(move |it| (source, it))),
        );
        // What waits far back in one channel must not crowd out the first of another.
        receipts.sort_by_key(|&(_, (place, _))| place);
        for (source, (_, receipt)) in receipts.into_iter().filter(|(_, (_, it))| it.is_in_doubt()) {
            let end = self.ends.get(&receipt.transfer.part_id());
            let Some((&end, payee)) = end.zip(receipt.beneficiary()) else { continue };
            let request = &mut requests[usize::from(self.client.shard_of(payee))];
            request.push((Recovered::Arrived(source, receipt.head.sequence, end), true));
        }
        let mut arrivals = Vec::new();
        for (request, queue) in requests.iter_mut().zip(&*queues) {
            request.truncate(RECOVERY_WORK_MAX / 2);
            arrivals.push(request.len());
            let mut work = request.len();
            let batch = queue.iter().take_while(|it| {
                work += it.outcome.work();
                work <= RECOVERY_WORK_MAX
            });
            request
                .extend(batch.map(|it| (it.outcome.clone(), it.is_new && !self.is_past_gap(it))));
        }
        let replies =
            try_join_all((0..).zip(requests).map(|(shard, it)| ask(self.client, shard, it)))
                .await?;
        for (((known, mut reply), queue), arrivals) in
            self.shards.iter_mut().zip(replies).zip(queues).zip(arrivals)
        {
            for fit in
                take(&mut reply.fits).into_iter().skip(arrivals).take_while(|it| *it != Fit::Short)
            {
                fits.extend(queue.pop_front().map(|item| (item, fit)));
            }
            if *known != reply {
                (*known, self.changed_at) = (reply, Instant::now());
            }
        }
        Ok(())
    }

    /// Returns once all escrow has ended, or stands still.
    async fn await_escrow(&mut self) -> Result<()> {
        self.changed_at = Instant::now();
        while !self.is_still() {
            self.round(&mut vec![VecDeque::new(); self.shards.len()], &mut Vec::new()).await?;
            sleep(PAUSE).await;
        }
        Ok(())
    }

    fn is_still(&self) -> bool {
        let mut firsts =
            self.shards.iter().flat_map(|it| &it.escrow).filter_map(|it| it.first()).peekable();
        firsts.peek().is_none()
            || self.changed_at.elapsed()
                >= if firsts.all(|it| self.lacks_end(it)) { PATIENCE_WITH_DOUBT } else { PATIENCE }
    }

    fn lacks_end(&self, receipt: &Receipt) -> bool {
        receipt.is_in_doubt() && !self.ends.contains_key(&receipt.transfer.part_id())
    }
}

fn is_misfit(fit: &Fit) -> bool {
    matches!(fit, Fit::Short | Fit::Refused(_))
}

/// Takes all that concerns one of these holds out of `queue`.
fn behind(queue: &mut VecDeque<Item>, holds: &[TransferId]) -> VecDeque<Item> {
    if holds.is_empty() {
        return VecDeque::new();
    }
    let (behind, rest) = take(queue)
        .into_iter()
        .partition(|it| it.outcome.holds().iter().any(|it| holds.contains(it)));
    *queue = rest;
    behind
}

async fn ask(
    client: &Client,
    shard: ShardId,
    outcomes: Vec<(Recovered, bool)>,
) -> Result<Recovery> {
    let reply = client.insist(shard, Request::Recover(outcomes)).await;
    match reply.with_context(|| format!("cannot recover shard {shard}"))? {
        Reply::Recovery(recovery) => Ok(*recovery),
        _ => bail!("shard {shard} has answered another question"),
    }
}
