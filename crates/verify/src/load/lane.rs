//! One thread's share of a load: a single loop that sends what is due and takes in what came back.
//!
//! A transfer costs it a slot, and no timer or task. It ends by finding out what
//! became of each transfer that timed out. It does so by sending it again, because a lookup that
//! finds nothing proves nothing while the first sending may still be on its way. But one that was
//! acknowledged as committed is only looked up, since a resend would make it anew if it had been lost.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use anyhow::Result;
use tokio::time::timeout;
use tollgate_client::Slots;
use tollgate_ledger::{Tier, TransferId};
use tollgate_wire::Balance;

use super::{
    Accounts, LoadContext, Meter, Order, ReadOrder, Scoring, Tally, Traffic,
    accounts::{Parties, Place, Places},
    bounds::{Bounds, Known},
    context::thread_cpu_time,
    pacer::Pacer,
    rest::Rest,
    schedule::Schedule,
    tally::{Acknowledgment, Ending},
    via::{LoadEvent, Via},
};
use crate::{
    check::Rule,
    history::{Failed, Read, Record, Sent, Stage, Told},
};

/// The most transfers whose end is not known, and the most reads. The generator refuses any more.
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
    parties: Parties,
    /// The number of its present call in the history.
    call: u64,
    first: Option<Acknowledgment>,
    /// Whether it has been scored as a failure, and is only being cleared up.
    written_off: bool,
    /// Whether what its payer had been assured of covered it, when it was sent.
    funded: bool,
    /// Whether its payee has been assured of it.
    assured: bool,
    /// Whether its debit is known to be committed.
    committed: bool,
    /// What was known of its payer when it was sent.
    known: Known,
}

/// A read that has not been answered.
struct Reading {
    order: ReadOrder,
    place: Place,
    asked_us: u64,
    known: Known,
}

pub struct Lane {
    context: LoadContext,
    accounts: Arc<Accounts>,
    scoring: Scoring,
    meter: Arc<Meter>,
    traffic: Box<dyn Traffic>,
    start_us: u64,
    via: Via,
    /// What has arrived in this turn.
    news: Vec<LoadEvent>,
    flights: Slots<Flight>,
    readings: Slots<Reading>,
    /// The orders that were kept for a funding which has just been answered.
    released: VecDeque<Order>,
    /// The flights that timed out and wait to be sent again, and how many have been.
    in_doubt: VecDeque<usize>,
    resending: usize,
    /// By shard: since when something has waited for a commit there, and none was heard of.
    waiting_since_us: Vec<Option<u64>>,
    tally: Tally,
    rest: Rest,
    /// What the meter has yet to be told: sent, answered and prompt.
    unmetered: [u64; 3],
}

impl Lane {
    pub fn new(
        context: LoadContext,
        via: Via,
        accounts: Arc<Accounts>,
        scoring: Scoring,
        meter: Arc<Meter>,
        traffic: Box<dyn Traffic>,
        start_us: u64,
    ) -> Self {
        Self {
            waiting_since_us: vec![None; context.shards().into()],
            tally: Tally::new(context.shards()),
            flights: Slots::default(),
            readings: Slots::default(),
            released: VecDeque::new(),
            in_doubt: VecDeque::new(),
            resending: 0,
            rest: Rest::default(),
            unmetered: [0; 3],
            context,
            accounts,
            scoring,
            meter,
            traffic,
            start_us,
            via,
            news: Vec::new(),
        }
    }

    pub async fn run(mut self) -> Result<Tally> {
        let cpu_before = thread_cpu_time();
        self.offer().await?;
        self.settle().await;
        self.tally.cpu_ns = (thread_cpu_time() - cpu_before).as_nanos() as u64;
        Ok(self.tally)
    }

    async fn offer(&mut self) -> Result<()> {
        let (mut pacer, mut is_set) = (Pacer::new()?, false);
        let mut schedule = Schedule::default();
        let turn = |cx: &mut Context<'_>| {
            if self.meter.stop.load(Relaxed) {
                return Poll::Ready(Ok(()));
            }
            let began_us = self.context.clock.now_us();
            self.begin_turn(cx);
            let now_us = self.context.clock.now_us();
            let due_us = self.send_due(&mut schedule, now_us);
            self.end_turn(cx);
            let Some(due_us) = due_us else {
                return Poll::Ready(Ok(()));
            };
            if due_us <= now_us || self.rest(began_us) {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            let wake_us = due_us.max(now_us + self.context.tick_us).min(now_us + SLEEP_MAX_US);
            while !is_set || pacer.poll_rung(cx)?.is_ready() {
                let wait_us = wake_us.saturating_sub(self.context.clock.now_us());
                is_set = wait_us > 0;
                if !is_set {
                    cx.waker().wake_by_ref();
                    break;
                }
                pacer.set(Duration::from_micros(wait_us))?;
            }
            Poll::Pending
        };
        poll_fn(turn).await
    }

    /// Says whether it has rested. The sockets must not wake it meanwhile, so the whole thread sleeps.
    fn rest(&mut self, began_us: u64) -> bool {
        let time = self.rest.after_turn(began_us, self.context.clock.now_us());
        // A gateway must cope with callers that do not slow down.
        let rests = !time.is_zero() && matches!(self.via, Via::Native(_));
        if rests {
            std::thread::sleep(time);
        }
        rests
    }

    /// Sends what is due, and gives when more is.
    fn send_due(&mut self, schedule: &mut Schedule, now_us: u64) -> Option<u64> {
        let (elapsed_us, mut sent) = (now_us.saturating_sub(self.start_us), 0);
        loop {
            let due_us = schedule.refill(&mut *self.traffic, &self.accounts, elapsed_us)?;
            if self.start_us + due_us > now_us || sent >= SENDS_PER_TURN_MAX {
                return Some(self.start_us + due_us);
            }
            while let Some((order, parties)) = schedule.pop_order(elapsed_us) {
                self.send(order, parties, now_us);
                sent += 1;
            }
            while let Some((read, place)) = schedule.pop_read(elapsed_us) {
                self.read(read, place, now_us);
                sent += 1;
            }
        }
    }

    async fn settle(&mut self) {
        let mut progress = (self.flights.len(), self.context.clock.now_us());
        while self.is_waiting() && self.context.clock.now_us() < progress.1 + PATIENCE_US {
            let mut may_resend = true;
            let listen = poll_fn(|cx| {
                self.begin_turn(cx);
                if std::mem::take(&mut may_resend) {
                    self.resend();
                }
                self.end_turn(cx);
                if self.is_waiting() { Poll::Pending } else { Poll::Ready(()) }
            });
            let _ = timeout(RESEND_GAP, listen).await;
            if self.flights.len() != progress.0 {
                progress = (self.flights.len(), self.context.clock.now_us());
            }
        }
        let at_us = self.context.clock.now_us();
        let abandoned = Failed { at_us, call: 0, code: "timeout".into(), no_effect: false };
        for flight in self.flights.drain() {
            self.tally.unresolved += 1;
            self.accounts.lose_track(flight.parties, &flight.order.transfer);
            if !flight.written_off {
                self.score(&flight.order, at_us, &Ending::Failed(&abandoned));
            }
        }
        for Reading { order, .. } in self.readings.drain() {
            let at_us = at_us.saturating_sub(self.start_us);
            self.tally.score_read(&self.scoring, order, at_us, Some(&abandoned.code));
        }
    }

    fn resend(&mut self) {
        while self.resending < RESENDS_MAX
            && let Some(slot) = self.in_doubt.pop_front()
        {
            self.resending += 1;
            let (flight, now_us) = (&self.flights[slot], self.context.clock.now_us());
            if flight.committed {
                self.via.look_up(now_us, slot, flight.order.transfer.clone());
            } else {
                self.call(slot, now_us);
            }
        }
    }

    fn is_waiting(&self) -> bool {
        !self.flights.is_empty() || !self.readings.is_empty()
    }

    fn read(&mut self, order: ReadOrder, place: Place, asked_us: u64) {
        if self.readings.len() >= FLIGHTS_MAX {
            return self.tally.score_read(&self.scoring, order, 0, Some("backlog"));
        }
        self.accounts.touch(place, &self.context.recorder);
        let known = self.accounts.bounds(Some(place)).map(Bounds::known).unwrap_or_default();
        self.via
            .read(self.readings.insert(Reading { order, place, asked_us, known }), order.wallet);
    }

    fn hear_read(&mut self, slot: usize, answer: Result<(u64, Balance), Failed>) {
        let Reading { order, place, asked_us, known } = self.readings.remove(slot);
        let (at_us, failure) = match &answer {
            Ok((at_us, _)) => (*at_us, None),
            Err(failed) => (failed.at_us, Some(failed.code.as_str())),
        };
        self.tally.score_read(&self.scoring, order, at_us.saturating_sub(self.start_us), failure);
        if failure == Some(Failed::WRONG_ANSWER) {
            let detail = format!("a read of wallet {} got the balance of another", order.wallet);
            self.tally.verdict.add(Rule::FinalBalance, detail);
        }
        let (Ok((_, balance)), wallet) = (answer, order.wallet) else { return };
        self.context.recorder.record(|| Record::Read(Read::new(asked_us, at_us, wallet, &balance)));
        let Some(bounds) = self.accounts.bounds(Some(place)) else { return };
        let verdict = &mut self.tally.verdict;
        verdict.reads += 1;
        verdict.exact_reads += u64::from(bounds.least(known) == bounds.most(known));
        if let Some((rule, flaw)) = bounds.check_read(known, &balance) {
            verdict.add(rule, format!("at {at_us} µs wallet {wallet} {flaw}"));
        }
    }

    /// Sends an order that an answer has brought about.
    fn send_unscheduled(&mut self, order: Order) {
        let parties = self.accounts.parties(&order.transfer);
        self.send(order, parties, self.context.clock.now_us());
    }

    fn send(&mut self, order: Order, parties: Parties, now_us: u64) {
        let Some(order) = self.traffic.admit(order) else { return };
        self.unmetered[0] += 1;
        self.rest.note_sent();
        if order.due_us >= self.scoring.warmup_us {
            self.tally.lateness.record(now_us.saturating_sub(self.start_us + order.due_us));
        }
        if self.flights.len() >= FLIGHTS_MAX {
            let full = Failed { at_us: now_us, call: 0, code: "backlog".into(), no_effect: true };
            self.unmetered[1] += 1;
            self.release(&order.transfer.id, now_us);
            return self.score(&order, now_us, &Ending::Failed(&full));
        }
        let map = self.context.shard_map();
        let shard = map.shard_of(order.transfer.id.wallet);
        let is_local = order.transfer.payees().all(|payee| map.shard_of(payee) == shard);
        // Declines and dependent spends wait for other shards too.
        let waits_alone = !order.is_overdraft && !self.scoring.needs_two_commits(&order);
        if waits_alone && (is_local || order.tier == Tier::Fast) {
            self.waiting_since_us[usize::from(shard)].get_or_insert(now_us);
        }
        parties.payer.inspect(|&payer| self.accounts.touch(payer, &self.context.recorder));
        self.accounts.claim(parties.payer, order.transfer.amount);
        let funded = !order.is_payer_shared && self.accounts.is_solvent(parties.payer);
        let payer = self.accounts.bounds(parties.payer);
        payer.inspect(|payer| payer.debit_sent(order.transfer.amount));
        for (payee, amount) in self.accounts.credits(parties, &order.transfer) {
            self.accounts.touch(payee, &self.context.recorder);
            self.accounts.bounds(Some(payee)).inspect(|payee| payee.credit_sent(amount));
        }
        let flight = Flight {
            order,
            parties,
            call: 0,
            first: None,
            written_off: false,
            funded,
            assured: false,
            committed: false,
            known: payer.map(Bounds::known).unwrap_or_default(),
        };
        let slot = self.flights.insert(flight);
        self.call(slot, now_us);
    }

    fn call(&mut self, slot: usize, at_us: u64) {
        let flight = &mut self.flights[slot];
        let Order { ref transfer, tier, downgrade, ref after, from_other_client, .. } =
            flight.order;
        let tier = if flight.written_off { Tier::Safe } else { tier };
        flight.call = self.context.recorder.next_call();
        let sent = Sent {
            at_us,
            call: flight.call,
            transfer: transfer.clone(),
            tier,
            downgrade,
            no_wait_for_funds: flight.order.no_wait_for_funds,
            after: after.as_deref().into_iter().cloned().collect(),
        };
        self.context.recorder.record(|| Record::Sent(sent.clone()));
        self.via.send(slot, sent, from_other_client);
    }

    /// Takes in what has arrived, and sends what was waiting for it.
    fn begin_turn(&mut self, cx: &mut Context<'_>) {
        let mut news = std::mem::take(&mut self.news);
        self.via.receive(cx, &mut news);
        let mut unheard = news.drain(..);
        while let Some(some) = unheard.as_slice().chunks(Accounts::PREFETCH_MAX).next() {
            self.prefetch(some);
            unheard.by_ref().take(Accounts::PREFETCH_MAX).for_each(|news| self.hear(news));
        }
        drop(unheard);
        self.news = news;
        while let Some(order) = self.released.pop_front() {
            self.send_unscheduled(order);
        }
    }

    fn prefetch(&self, news: &[LoadEvent]) {
        for news in news {
            match *news {
                LoadEvent::Transfer(slot, _) => self.flights.prefetch(slot),
                LoadEvent::Read(slot, _) => self.readings.prefetch(slot),
            }
        }
        let mut places = Places::new();
        for news in news {
            match *news {
                LoadEvent::Transfer(slot, _) => places.extend(self.flights[slot].parties.iter()),
                LoadEvent::Read(slot, _) => places.push(self.readings[slot].place),
            }
        }
        self.accounts.prefetch(&places);
    }

    fn end_turn(&mut self, cx: &mut Context<'_>) {
        self.via.flush(cx, &mut self.news);
        if !self.news.is_empty() {
            cx.waker().wake_by_ref();
        }
        let Meter { sent, answered, prompt, .. } = &*self.meter;
        for (meter, count) in [sent, answered, prompt].into_iter().zip(&mut self.unmetered) {
            meter.fetch_add(std::mem::take(count), Relaxed);
        }
    }

    /// A transfer has failed, so the orders that name it need wait no longer.
    fn release(&mut self, id: &TransferId, at_us: u64) {
        self.released.extend(self.traffic.answered(id, at_us.saturating_sub(self.start_us), false));
    }

    fn hear(&mut self, news: LoadEvent) {
        match news {
            LoadEvent::Transfer(slot, answer) => self.hear_transfer(slot, answer),
            LoadEvent::Read(slot, answer) => self.hear_read(slot, answer),
        }
    }

    fn hear_transfer(&mut self, slot: usize, news: Result<Told, Failed>) {
        let call = self.flights[slot].call;
        match news {
            Ok(told) => {
                self.told(slot, &told);
                self.context.recorder.record(|| Record::Told(Told { call, ..told }));
            }
            Err(failed) => {
                self.failed(slot, &failed);
                self.context.recorder.record(|| Record::Failed(Failed { call, ..failed }));
            }
        }
    }

    fn told(&mut self, slot: usize, told: &Told) {
        let (flight, stage) = (&self.flights[slot], told.outcome.status);
        let shard = usize::from(self.context.shard_map().shard_of(flight.order.transfer.id.wallet));
        if stage != Stage::Tentative
            && let Some(since_us) = self.waiting_since_us[shard].take()
            && told.at_us >= self.start_us + self.scoring.warmup_us
        {
            let stall_us = &mut self.tally.stalls_us[shard];
            *stall_us = told.at_us.saturating_sub(since_us).max(*stall_us);
        }
        let (id, at_us) = (&flight.order.transfer.id, told.at_us.saturating_sub(self.start_us));
        self.released.extend(self.traffic.answered(id, at_us, !stage.is_terminal()));
        let is_first = flight.first.is_none();
        self.check_decision(slot, told);
        if is_first {
            self.acknowledged(slot, told);
        }
        if stage.is_terminal() {
            self.ended(slot, told);
        }
    }

    /// Holds an answer against the bounds of its payer and payee, and moves them.
    fn check_decision(&mut self, slot: usize, Told { outcome, .. }: &Told) {
        let Flight { order, parties, first, committed, known, .. } = &mut self.flights[slot];
        let (id, amount) = (&order.transfer.id, order.transfer.amount);
        if outcome.status == Stage::Completed {
            for (payee, amount) in self.accounts.credits(*parties, &order.transfer) {
                self.accounts.bounds(Some(payee)).inspect(|payee| payee.credit_completed(amount));
            }
        }
        if *committed && matches!(outcome.status, Stage::Reverted | Stage::Rejected) {
            let detail = format!("{id} was committed, and yet fell through");
            self.tally.verdict.add(Rule::CommittedStays, detail);
        }
        let commits = matches!(outcome.status, Stage::Debited | Stage::Completed) && !*committed;
        *committed |= commits;
        let Some(payer) = self.accounts.bounds(parties.payer) else { return };
        if outcome.is_decline() {
            // The least balance counts this very debit.
            let least = payer.least(*known) + i128::from(amount.0);
            if least >= amount.0.into() {
                let detail = format!("{id}, of {amount}, was declined with at least {least} there");
                self.tally.verdict.add(Rule::FalseRejection, detail);
            }
        } else if order.is_overdraft && first.is_none() && outcome.status != Stage::Rejected {
            let most = payer.most_with_pending(*known);
            if most < amount.0.into() {
                let detail = format!("{id}, of {amount}, was accepted with at most {most} there");
                self.tally.verdict.add(Rule::FinalFunds, detail);
            }
        }
        if commits {
            payer.debit_committed(amount);
        }
    }

    fn acknowledged(&mut self, slot: usize, told: &Told) {
        let (flight, at_us) = (&mut self.flights[slot], told.at_us.saturating_sub(self.start_us));
        let (downgraded, on_pending) = (told.downgraded.clone(), !told.depends_on.is_empty());
        let debited = matches!(told.outcome.status, Stage::Debited | Stage::Completed);
        flight.first =
            Some(Acknowledgment { at_us, downgraded, on_pending, debited, resent: told.resent });
        let pays = debited || told.outcome.status == Stage::Tentative;
        if pays {
            flight.assured = true;
            for (payee, amount) in self.accounts.credits(flight.parties, &flight.order.transfer) {
                self.accounts.assure(Some(payee), amount);
            }
        }
        if flight.written_off {
            return;
        }
        let order = &flight.order;
        let (waited_us, budget_us) =
            (at_us.saturating_sub(order.due_us), self.scoring.budget_us(order));
        self.unmetered[1] += 1;
        self.rest.note_acknowledged(waited_us, budget_us);
        self.unmetered[2] += u64::from(waited_us <= budget_us && told.downgraded.is_none());
        if let Some(capture) = flight.order.capture.take().filter(|_| pays) {
            return self.send_unscheduled(Order { due_us: at_us, ..*capture });
        }
        let order = &flight.order;
        let Some(chain) = order.chain.filter(|_| pays) else { return };
        match self.traffic.onward(order, at_us) {
            Some(onward) => {
                let is_dependent = told.outcome.status != Stage::Completed;
                self.send_unscheduled(Order { is_dependent, ..onward });
            }
            None if chain.begun_us < self.scoring.warmup_us => {}
            None => self.tally.chains.record(at_us.saturating_sub(chain.begun_us)),
        }
    }

    fn ended(&mut self, slot: usize, Told { at_us, outcome, .. }: &Told) {
        let flight = self.flights.remove(slot);
        let is_news = self.traffic.ends(&flight.order.transfer);
        // A debit sent later may have taken the money first, or a credit been reverted.
        let funded = is_news && flight.funded && self.accounts.is_solvent(flight.parties.payer);
        if !is_news || outcome.status != Stage::Completed {
            self.take_back(&flight);
        }
        let Flight { order, parties, first, written_off, .. } = flight;
        let first = first.expect("an end is also an acknowledgment");
        if is_news {
            match outcome.status {
                Stage::Completed => self.accounts.pay(parties, &order.transfer),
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
        let (was_committed, flaw) = (flight.committed, failed.flaw(flight.committed));
        flight.written_off = true;
        if was_resent {
            self.resending -= 1;
        } else {
            self.unmetered[1] += u64::from(flight.first.is_none());
            self.release(&order.transfer.id, failed.at_us);
            self.score(&order, failed.at_us, &Ending::Failed(failed));
        }
        if let Some((rule, flaw)) = flaw {
            self.tally.verdict.add(rule, format!("{} {flaw}", order.transfer.id));
        }
        // That a resend had no effect says nothing of the sending before it.
        let is_over = [Failed::CONFLICT, "invalid_input"].contains(&failed.code.as_str());
        if flaw.is_some() {
            self.accounts.lose_track(self.flights.remove(slot).parties, &order.transfer);
        } else if !was_committed && (is_over || (failed.no_effect && !was_resent)) {
            let flight = self.flights.remove(slot);
            self.take_back(&flight);
        } else if failed.code == Failed::EXPIRED && self.outlives_retention(&order, failed.at_us) {
            self.tally.expired += 1;
            self.accounts.lose_track(self.flights.remove(slot).parties, &order.transfer);
        } else {
            self.in_doubt.push_back(slot);
        }
    }

    fn outlives_retention(&self, order: &Order, at_us: u64) -> bool {
        let age = Duration::from_micros(at_us.saturating_sub(self.start_us + order.due_us));
        self.context.client.cluster().settings.retention().is_some_and(|kept| age >= kept)
    }

    /// A flight has moved no money.
    fn take_back(&self, Flight { order, parties, assured, committed, .. }: &Flight) {
        let (payer, amount) = (parties.payer, order.transfer.amount);
        self.accounts.assure(payer, amount);
        self.accounts.bounds(payer).inspect(|payer| payer.debit_failed(amount, *committed));
        for (payee, amount) in self.accounts.credits(*parties, &order.transfer) {
            self.accounts.claim(assured.then_some(payee), amount);
            self.accounts.bounds(Some(payee)).inspect(|payee| payee.credit_failed(amount));
        }
    }

    fn score(&mut self, order: &Order, at_us: u64, ending: &Ending) {
        self.tally.score(&self.scoring, order, at_us.saturating_sub(self.start_us), ending);
    }
}
