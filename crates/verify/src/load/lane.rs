//! One thread's share of a load: a single loop that sends what is due and takes in what came back.
//!
//! A transfer costs it a slot and a callback, never a task or a timer. It ends by finding out what
//! became of each transfer that timed out. It does so by sending it again, because a lookup that
//! finds nothing proves nothing while the first sending may still be on its way.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use slab::Slab;
use tokio::{sync::mpsc, task::yield_now, time::timeout};
use tollgate_ledger::Tier;

use super::{
    Accounts, Meter, Order, Rig, Scoring, Tally, Traffic,
    pacer::Pacer,
    tally::{Acknowledgment, Ending},
    via::{News, Via},
};
use crate::history::{Failed, Record, Sent, Stage, Told};

/// The most transfers whose end is not known. The generator itself refuses any more.
const FLIGHTS_MAX: usize = 1 << 20;

/// The most that are sent before the sockets get a turn.
const SENDS_PER_TURN_MAX: usize = 1_024;

/// The longest sleep, and so the longest that an order to stop goes unnoticed.
const SLEEP_MAX_US: u64 = 50_000;

/// The most that are being sent again at once, and how often more are.
const RESENDS_MAX: usize = 4_096;
const RESEND_GAP: Duration = Duration::from_millis(50);

/// The lane gives up on what is left once nothing has ended for this long.
const PATIENCE_US: u64 = 60_000_000;

struct Flight {
    order: Order,
    /// The number of its present call in the history.
    call: u64,
    first: Option<Acknowledgment>,
    /// Whether it has been scored as a failure, and is only being cleared up.
    written_off: bool,
    /// Whether what its payer had been assured of covered it, when it was sent.
    funded: bool,
    /// Whether its payee has been assured of it.
    assured: bool,
}

pub struct Lane {
    rig: Rig,
    accounts: Arc<Accounts>,
    scoring: Scoring,
    meter: Arc<Meter>,
    traffic: Box<dyn Traffic>,
    start_us: u64,
    via: Via,
    /// Holds at most three items for each flight.
    news: mpsc::UnboundedReceiver<News>,
    flights: Slab<Flight>,
    /// The flights that timed out and wait to be sent again, and how many have been.
    in_doubt: VecDeque<usize>,
    resending: usize,
    /// By shard: since when something has waited for a commit there, and none was heard of.
    waiting_since_us: Vec<Option<u64>>,
    tally: Tally,
    /// What the meter has yet to be told: sent, answered and prompt.
    unmetered: [u64; 3],
}

impl Lane {
    pub fn new(
        rig: Rig,
        (via, news): (Via, mpsc::UnboundedReceiver<News>),
        accounts: Arc<Accounts>,
        scoring: Scoring,
        meter: Arc<Meter>,
        traffic: Box<dyn Traffic>,
        start_us: u64,
    ) -> Self {
        Self {
            waiting_since_us: vec![None; rig.shards().into()],
            tally: Tally::new(rig.shards()),
            flights: Slab::new(),
            in_doubt: VecDeque::new(),
            resending: 0,
            unmetered: [0; 3],
            rig,
            accounts,
            scoring,
            meter,
            traffic,
            start_us,
            via,
            news,
        }
    }

    pub async fn run(mut self) -> Result<Tally> {
        self.offer().await?;
        self.settle().await;
        Ok(self.tally)
    }

    async fn offer(&mut self) -> Result<()> {
        let (mut pacer, mut is_set) = (Pacer::new()?, false);
        let mut next = self.traffic.next();
        while !self.meter.stop.load(Relaxed) {
            let now_us = self.rig.clock.now_us();
            let start_us = self.start_us;
            for _ in 0..SENDS_PER_TURN_MAX {
                let Some(order) = next.take_if(|it| start_us + it.due_us <= now_us) else { break };
                self.send(order, now_us);
                next = self.traffic.next();
            }
            self.take_news();
            let Some(due_us) = next.as_ref().map(|order| start_us + order.due_us) else { break };
            if due_us <= now_us {
                yield_now().await;
                continue;
            }
            if !is_set {
                let wake_us = due_us.max(now_us + self.rig.tick_us).min(now_us + SLEEP_MAX_US);
                pacer
                    .set(Duration::from_micros(wake_us.saturating_sub(self.rig.clock.now_us())))?;
                is_set = true;
            }
            tokio::select! {
                rung = pacer.rung() => is_set = rung.map(|()| false)?,
                Some(news) = self.news.recv() => self.hear(news),
            }
        }
        Ok(())
    }

    async fn settle(&mut self) {
        let mut progress = (self.flights.len(), self.rig.clock.now_us());
        while !self.flights.is_empty() && self.rig.clock.now_us() < progress.1 + PATIENCE_US {
            while self.resending < RESENDS_MAX
                && let Some(slot) = self.in_doubt.pop_front()
            {
                self.resending += 1;
                self.call(slot, self.rig.clock.now_us());
            }
            let listen = async {
                while !self.flights.is_empty()
                    && let Some(news) = self.news.recv().await
                {
                    self.hear(news);
                    self.take_news();
                }
            };
            let _ = timeout(RESEND_GAP, listen).await;
            if self.flights.len() != progress.0 {
                progress = (self.flights.len(), self.rig.clock.now_us());
            }
        }
        let at_us = self.rig.clock.now_us();
        let abandoned = Failed { at_us, call: 0, code: "timeout".into(), no_effect: false };
        for flight in std::mem::take(&mut self.flights).drain() {
            self.tally.unresolved += 1;
            if !flight.written_off {
                self.score(&flight.order, at_us, &Ending::Failed(&abandoned));
            }
        }
    }

    fn send(&mut self, order: Order, now_us: u64) {
        self.unmetered[0] += 1;
        if order.due_us >= self.scoring.warmup_us {
            self.tally.lateness.record(now_us.saturating_sub(self.start_us + order.due_us));
        }
        if self.flights.len() >= FLIGHTS_MAX {
            let full = Failed { at_us: now_us, call: 0, code: "backlog".into(), no_effect: true };
            self.unmetered[1] += 1;
            return self.score(&order, now_us, &Ending::Failed(&full));
        }
        let shards = self.rig.shards();
        let shard = order.transfer.id.wallet.shard(shards);
        let is_local = order.transfer.payee().is_none_or(|payee| payee.shard(shards) == shard);
        if is_local || order.tier == Tier::Fast {
            self.waiting_since_us[usize::from(shard)].get_or_insert(now_us);
        }
        self.accounts.touch(&order.transfer, &self.rig.recorder);
        self.accounts.claim(order.transfer.payer(), order.transfer.amount);
        let funded = self.accounts.is_solvent(order.transfer.id.wallet);
        let flight =
            Flight { order, call: 0, first: None, written_off: false, funded, assured: false };
        let slot = self.flights.insert(flight);
        self.call(slot, now_us);
    }

    fn call(&mut self, slot: usize, at_us: u64) {
        let flight = &mut self.flights[slot];
        let Order { ref transfer, tier, downgrade, .. } = flight.order;
        let tier = if flight.written_off { Tier::Safe } else { tier };
        flight.call = self.rig.recorder.next_call();
        let sent = Sent {
            at_us,
            call: flight.call,
            transfer: transfer.clone(),
            tier,
            downgrade,
            after: Vec::new(),
        };
        self.rig.recorder.record(|| Record::Sent(sent.clone()));
        self.via.send(slot, sent);
    }

    fn take_news(&mut self) {
        while let Ok(news) = self.news.try_recv() {
            self.hear(news);
        }
        let Meter { sent, answered, prompt, .. } = &*self.meter;
        for (meter, count) in [sent, answered, prompt].into_iter().zip(&mut self.unmetered) {
            meter.fetch_add(std::mem::take(count), Relaxed);
        }
    }

    fn hear(&mut self, (slot, news): News) {
        let call = self.flights[slot].call;
        match news {
            Ok(told) => {
                self.told(slot, &told);
                self.rig.recorder.record(|| Record::Told(Told { call, ..told }));
            }
            Err(failed) => {
                self.failed(slot, &failed);
                self.rig.recorder.record(|| Record::Failed(Failed { call, ..failed }));
            }
        }
    }

    fn told(&mut self, slot: usize, told: &Told) {
        let (flight, stage) = (&self.flights[slot], told.outcome.status);
        let shard = usize::from(flight.order.transfer.id.wallet.shard(self.rig.shards()));
        if stage != Stage::Tentative
            && let Some(since_us) = self.waiting_since_us[shard].take()
            && told.at_us >= self.start_us + self.scoring.warmup_us
        {
            let stall_us = &mut self.tally.stalls_us[shard];
            *stall_us = told.at_us.saturating_sub(since_us).max(*stall_us);
        }
        if flight.first.is_none() {
            self.acknowledged(slot, told);
        }
        if stage.is_terminal() {
            self.ended(slot, told);
        }
    }

    fn acknowledged(&mut self, slot: usize, told: &Told) {
        let (flight, at_us) = (&mut self.flights[slot], told.at_us.saturating_sub(self.start_us));
        let (downgraded, on_pending) = (told.downgraded.clone(), !told.depends_on.is_empty());
        let debited = matches!(told.outcome.status, Stage::Debited | Stage::Completed);
        flight.first = Some(Acknowledgment { at_us, downgraded, on_pending, debited });
        let pays = debited || told.outcome.status == Stage::Tentative;
        if pays {
            flight.assured = true;
            self.accounts.assure(flight.order.transfer.payee(), flight.order.transfer.amount);
        }
        if flight.written_off {
            return;
        }
        let order = &flight.order;
        let in_time = at_us <= order.due_us + self.scoring.network.budget_us(order.tier);
        self.unmetered[1] += 1;
        self.unmetered[2] += u64::from(in_time && told.downgraded.is_none());
        let Some(chain) = order.chain.filter(|_| pays) else { return };
        match self.traffic.onward(order, at_us) {
            Some(onward) => self.send(onward, self.rig.clock.now_us()),
            None if chain.begun_us < self.scoring.warmup_us => {}
            None => self.tally.chains.record(at_us.saturating_sub(chain.begun_us)),
        }
    }

    fn ended(&mut self, slot: usize, Told { at_us, outcome, .. }: &Told) {
        let flight = self.flights.remove(slot);
        let is_news = self.traffic.ends(&flight.order.transfer);
        // A debit sent later may have taken the money first, or a credit been reverted.
        let payer = flight.order.transfer.id.wallet;
        let funded = is_news && flight.funded && self.accounts.is_solvent(payer);
        if !is_news || outcome.status != Stage::Completed {
            self.take_back(&flight);
        }
        let Flight { order, first, written_off, .. } = flight;
        let first = first.expect("an end is also an acknowledgment");
        if is_news {
            match outcome.status {
                Stage::Completed => self.accounts.pay(&order.transfer),
                Stage::Reverted => {
                    let at_us = at_us.saturating_sub(self.start_us);
                    self.tally.revert(&order, outcome, first.at_us, at_us);
                }
                _ => {}
            }
        }
        if written_off {
            self.resending -= 1;
            self.tally.resolved += 1;
        } else {
            self.score(&order, *at_us, &Ending::Decided(&first, outcome, funded));
        }
    }

    fn failed(&mut self, slot: usize, failed: &Failed) {
        let flight = &mut self.flights[slot];
        let (order, was_resent) = (flight.order.clone(), flight.written_off);
        flight.written_off = true;
        if was_resent {
            self.resending -= 1;
        } else {
            self.unmetered[1] += u64::from(flight.first.is_none());
            self.score(&order, failed.at_us, &Ending::Failed(failed));
        }
        // That a resend had no effect says nothing of the sending before it.
        let is_over = [Failed::CONFLICT, "invalid_input"].contains(&failed.code.as_str());
        if is_over || (failed.no_effect && !was_resent) {
            let flight = self.flights.remove(slot);
            self.take_back(&flight);
        } else {
            self.in_doubt.push_back(slot);
        }
    }

    /// A flight has moved no money.
    fn take_back(&self, Flight { order: Order { transfer, .. }, assured, .. }: &Flight) {
        self.accounts.assure(transfer.payer(), transfer.amount);
        self.accounts.claim(transfer.payee().filter(|_| *assured), transfer.amount);
    }

    fn score(&mut self, order: &Order, at_us: u64, ending: &Ending) {
        self.tally.score(&self.scoring, order, at_us.saturating_sub(self.start_us), ending);
    }
}
