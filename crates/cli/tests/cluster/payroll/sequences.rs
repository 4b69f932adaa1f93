//! Random sequences of payroll commands and disasters. No row is paid twice, and none is called paid that is not.
//!
//! Each seed has a bureau with wallets and names of its own, so all of them share a cluster and its disasters.
//! `PAYROLL_SEED` chooses other seeds.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::Path,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::Value;
use tempfile::TempDir;
use tollgate_client::{
    Client, new_key,
    runs::{Amend, Payment, Report, RowState, Run},
};
use tollgate_ledger::{Amount, Key, Kind, RunId, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::{BoundsChange, Refusal, Token};
use uuid::Builder;

use crate::{
    backup::replace,
    harness::{Dev, until},
};

const SHARDS: u16 = 3;
const BUREAUS: u64 = 48;
const DISASTERS: usize = 2;
/// How many commands a bureau gives after each disaster. It gives three times as many before the first.
const COMMANDS: usize = 12;
/// How many runs of a bureau get random commands.
const RUNS: usize = 4;
/// Each further run has one row, for more than this.
const RETRIED: u64 = 10;
const FUNDS: u64 = 1_000_000;
const RETENTION: Duration = Duration::from_secs(4);

/// A payment, and the run that has made it.
struct Paid {
    run: RunId,
    row: Transfer,
}

struct Bureau {
    random: StdRng,
    /// The clerk may not read the last.
    payers: Vec<WalletId>,
    /// The first sometimes has a ceiling, of which the clerk cannot know.
    payees: Vec<WalletId>,
    owners: Vec<WalletId>,
    /// Its token is tied to the owners and to some payers.
    clerk: Option<Client>,
    runs: Vec<RunId>,
    /// The rows that each run was last given.
    files: HashMap<RunId, Vec<Payment>>,
    paid: HashMap<TransferId, Paid>,
    /// The payments that have come back since the last disaster.
    bounced: HashMap<TransferId, Paid>,
    /// Those whose run has since been given only files with exactly one such row.
    retriable: HashSet<TransferId>,
    /// Each of those that a later attempt has made up for, with that one.
    made_up: Vec<[TransferId; 2]>,
    story: Vec<String>,
}

fn is_alike(one: &Transfer, other: &Transfer) -> bool {
    (one.kind, one.amount) == (other.kind, other.amount)
}

fn likes_in(run: &Run, row: &Transfer) -> usize {
    run.rows.iter().filter(|it| (Some(it.to), it.amount) == (row.payee(), row.amount)).count()
}

/// Whether the retention may have passed its name.
fn has_expired(run: &RunId) -> bool {
    let age_ms = new_key().date_ms() - run.name.date_ms();
    run.name.date_ms() > 0 && u128::from(age_ms) >= RETENTION.as_millis()
}

impl Bureau {
    async fn new(dev: &Dev, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut wallets = Vec::new();
        for funds in [FUNDS, FUNDS, FUNDS, 0, 0, 0, 0, 0] {
            wallets.push(dev.wallet(random.random_range(0..SHARDS), funds).await);
        }
        let owners = [None, Some(wallets[0]), Some(wallets[3]), Some(wallets[4])];
        // The keys of a long name are hashes.
        let width = *[0, 61].choose(&mut random).unwrap();
        let names = ["jan", "jan", "jan", "Jan"].map(|it| format!("{it}{seed:0width$}"));
        let run = |_| RunId {
            owner: *owners.choose(&mut random).unwrap(),
            name: names.choose(&mut random).unwrap().parse().unwrap(),
        };
        Self {
            runs: (0..RUNS).map(run).collect(),
            random,
            payers: wallets[..3].into(),
            payees: wallets[5..].into(),
            owners: wallets[3..5].into(),
            clerk: None,
            bounced: HashMap::new(),
            retriable: HashSet::new(),
            made_up: Vec::new(),
            files: HashMap::new(),
            paid: HashMap::new(),
            story: vec![format!("seed {seed}")],
        }
    }

    /// A restored dev cluster has no tokens.
    async fn hire_clerk(&mut self, dev: &Dev) {
        self.clerk = None;
        if dev.root_token().is_none() {
            return;
        }
        let wallets = self.payers[..2].iter().chain(&self.owners).map(WalletId::to_string);
        let (name, wallets) = (rand::random::<u64>(), Vec::from_iter(wallets).join(","));
        let line =
            format!("token create t{name} --scopes read,transfer --wallets {wallets} --json");
        let made = dev.run(&line).await.says(0, "").json();
        self.clerk = Some(dev.client.with_token(made["token"].as_str().map(Token::from)));
    }

    /// Gives some of the runs one new dated name. Each keeps its file.
    fn rename(&mut self, share: f64) {
        let name = new_key();
        for run in self.runs.iter_mut().filter(|_| self.random.random_bool(share)) {
            let file = self.files.get(run).cloned();
            run.name = name.clone();
            self.files.extend(file.map(|it| (run.clone(), it)));
        }
    }

    async fn leave_room(&mut self, dev: &Dev, room: u64) {
        let payee = self.payees[0];
        let max = dev.balance(payee).await.r#final.0 + room;
        self.story.push(format!("{payee} has room for {room}"));
        dev.client
            .set_bounds(payee, BoundsChange { max: Some(Some(Amount(max))), ..Default::default() })
            .await
            .unwrap();
    }

    #[track_caller]
    fn require(&self, holds: bool, flaw: &str) {
        assert!(holds, "{flaw}:\n{}", self.story.join("\n"));
    }

    fn payer(&mut self) -> WalletId {
        self.payers[*[0, 0, 0, 0, 1, 2, 2].choose(&mut self.random).unwrap()]
    }

    /// Mostly the run's last file, and else another's, with a few changes.
    fn file(&mut self, id: &RunId) -> Vec<Payment> {
        let other = self.runs[..RUNS].choose(&mut self.random).unwrap();
        let source = if self.random.random_bool(0.25) { other } else { id };
        let mut rows = self.files.get(source).cloned().unwrap_or_default();
        rows.retain(|it| self.random.random_bool(if it.amount.0 > FUNDS { 0.4 } else { 0.95 }));
        while rows.is_empty() || self.random.random_bool(0.35) {
            let to = *self.payees.choose(&mut self.random).unwrap();
            let amount = Amount(*[1, 2, 3, 4, 5, 6, FUNDS + 1].choose(&mut self.random).unwrap());
            let key = rows.first().and_then(|it| it.key.clone());
            rows.push(Payment { from: self.payer(), to, amount, reference: None, key });
        }
        if self.random.random_bool(0.1) {
            let from = self.payer();
            rows.iter_mut().for_each(|it| it.from = from);
        }
        if self.random.random_bool(0.3) {
            let row = Payment { from: self.payer(), ..rows.last().unwrap().clone() };
            rows.truncate(rows.len() - usize::from(self.random.random_bool(0.7)));
            rows.push(row);
        }
        let has_keys = rows[0].key.is_some() != self.random.random_bool(0.15);
        // A long name's rows have long keys too, whose retries' keys are hashes.
        let name = id.name.to_string();
        let (initial, width) = (&name[..1], name.len() - 1);
        for (number, row) in rows.iter_mut().enumerate() {
            let key: Key = match id.name.date_ms() {
                0 => format!("{initial}{number:0width$}").parse().unwrap(),
                ms => {
                    Builder::from_unix_timestamp_millis(ms, &[number as u8; 10]).into_uuid().into()
                }
            };
            row.key = has_keys.then_some(key);
        }
        rows
    }

    fn command(&mut self, by_clerk: bool) -> Run {
        let id = self.runs[..RUNS].choose(&mut self.random).unwrap().clone();
        let mut rows = self.file(&id);
        for row in rows.iter_mut().filter(|it| by_clerk && it.from == self.payers[2]) {
            row.from = self.payers[0];
        }
        let is_known = self.files.insert(id.clone(), rows.clone()).is_some();
        rows.shuffle(&mut self.random);
        let amendments = [Amend::Latest, Amend::Latest, Amend::Latest, Amend::Revision(0)];
        let amend = *amendments.choose(&mut self.random).unwrap();
        let amend = self.random.random_bool(if is_known { 0.7 } else { 0.1 }).then_some(amend);
        let again = self.random.random_bool(0.25);
        Run { amend, again, ..Run::new(id, rows) }
    }

    /// Gives one command, or two at once.
    async fn step(&mut self, dev: &Dev) {
        if self.random.random_bool(0.3) {
            let room = if self.random.random_bool(0.5) { 0 } else { FUNDS };
            self.leave_room(dev, room).await;
        }
        let clerk = self.clerk.clone().filter(|_| self.random.random_bool(0.6));
        let (by_clerk, client) = (clerk.is_some(), clerk.unwrap_or_else(|| dev.client.clone()));
        let count = 1 + usize::from(self.random.random_bool(0.2));
        let given = Vec::from_iter((0..count).map(|_| self.command(by_clerk)));
        self.give(dev, (&client, by_clerk), given).await;
    }

    /// The clerk begins a run whose row bounces a few times and is then paid, perhaps from another payer.
    async fn bounce_and_retry(&mut self, dev: &Dev) {
        let Some(clerk) = self.clerk.clone() else { return };
        let (number, name) = (self.runs.len() as u64, self.runs[0].name.to_string());
        let name: Key = format!("r{number:02}{}", &name[3..]).parse().unwrap();
        let id = RunId { owner: Some(self.owners[0]), name: name.clone() };
        let (from, to, amount) = (self.payers[0], self.payees[0], Amount(RETRIED + number));
        let mut row = Payment { from, to, amount, reference: None, key: Some(name) };
        self.runs.push(id.clone());
        let bounces = self.random.random_range(1..=3);
        for attempt in 0..=bounces {
            self.leave_room(dev, if attempt < bounces { 0 } else { FUNDS }).await;
            row.from = if self.random.random_bool(0.2) { self.payers[1] } else { row.from };
            let amend = (attempt > 0).then_some(Amend::Latest);
            let run = Run { amend, ..Run::new(id.clone(), vec![row.clone()]) };
            self.give(dev, (&clerk, true), vec![run]).await;
        }
    }

    /// A program pays a row, whose run then lacks funds. The next commands change its payer, its key or both.
    async fn finish_after_a_program(&mut self, dev: &Dev) {
        let number = self.runs.len() as u64;
        let name: Key =
            format!("p{number:02}{}", &self.runs[0].name.to_string()[3..]).parse().unwrap();
        let id = RunId { owner: Some(self.owners[0]), name: name.clone() };
        let (from, to, amount) = (self.payer(), self.payees[1], Amount(RETRIED + number));
        let payment = Transfer::new(
            TransferId { wallet: from, key: name.clone() },
            Kind::Payment(to),
            amount,
        );
        dev.run(&format!(
            "transfer --from {from} --to {to} --amount {amount} --key {name} --tier safe"
        ))
        .await
        .says(0, "");
        self.paid.insert(payment.id.clone(), Paid { run: id.clone(), row: payment });
        self.runs.push(id.clone());
        let mut row = Payment { from, to, amount, reference: None, key: Some(name) };
        let large = Payment { amount: Amount(FUNDS + 1), key: "large".parse().ok(), ..row.clone() };
        self.give(dev, (&dev.client, false), vec![Run::new(id.clone(), vec![row.clone(), large])])
            .await;
        for _ in 0..2 {
            row.from = self.payer();
            row.key.take_if(|_| self.random.random_bool(0.5));
            self.give(dev, (&dev.client, false), vec![Run::new(id.clone(), vec![row.clone()])])
                .await;
        }
    }

    /// Gives these commands at once, and checks their reports.
    async fn give(&mut self, dev: &Dev, (client, by_clerk): (&Client, bool), given: Vec<Run>) {
        let count = given.len();
        let reports = join_all(given.iter().map(|it| client.pay_run(it))).await;
        let answered =
            given.iter().cloned().zip(reports).filter_map(|(run, report)| match report {
                Err(error) => match error.refusal() {
                    Some(Refusal::OutOfRange(_)) if by_clerk => None,
                    Some(Refusal::Expired) if has_expired(&run.id) => None,
                    _ => panic!("{error}:\n{}", self.story.join("\n")),
                },
                Ok(report) => Some((run, report)),
            });
        let (runs, reports): (Vec<_>, Vec<_>) = answered.unzip();
        self.story.push(format!("by the clerk: {by_clerk}"));
        let earlier = HashSet::<_>::from_iter(self.paid.keys().cloned());
        for (run, report) in runs.iter().zip(&reports) {
            self.tell(run, report, count);
            self.note_bounces(&run.id, report);
            for row in report.rows.iter().filter(|it| it.state == RowState::Sent(Status::Completed))
            {
                let paid = Paid { run: run.id.clone(), row: row.payment.clone() };
                let is_new = self.paid.insert(row.payment.id.clone(), paid).is_none();
                self.require(is_new, "two commands have paid under one ID");
            }
        }
        self.follow_retries(&given, &earlier);
        for (run, report) in runs.iter().zip(&reports) {
            self.check_claims(&run.id, report);
            // Of two commands at once, the one with `again` may have come second.
            let is_rival = |it: &Paid| {
                (earlier.contains(&it.row.id) || runs.iter().all(|it| !it.again))
                    && !(by_clerk && it.row.id.wallet == self.payers[2])
                    && !has_expired(&it.run)
            };
            for row in report.rows.iter().filter(|it| it.state == RowState::Sent(Status::Completed))
            {
                self.check_payment(run, &row.payment, &runs, is_rival);
            }
        }
        self.check_balances(&dev.client).await;
    }

    fn note_bounces(&mut self, run: &RunId, report: &Report) {
        let sent = report.rows.iter().filter(|it| matches!(it.state, RowState::Sent(_)));
        for row in sent.filter(|it| !it.state.is_paid()).map(|it| &it.payment) {
            self.bounced.insert(row.id.clone(), Paid { run: run.clone(), row: row.clone() });
            self.retriable.insert(row.id.clone());
        }
    }

    /// Finds the retries among the payments that are not `earlier` by the files alone, whatever their keys and payers.
    fn follow_retries(&mut self, given: &[Run], earlier: &HashSet<TransferId>) {
        self.retriable.retain(|id| {
            let Paid { run, row } = &self.bounced[id];
            given.iter().filter(|it| it.id == *run).all(|it| likes_in(it, row) == 1)
        });
        for Paid { run, row } in self.retriable.iter().map(|it| &self.bounced[it]) {
            let new = self.paid.values().filter(|it| !earlier.contains(&it.row.id));
            let retries = new.filter(|it| it.run == *run && is_alike(&it.row, row));
            self.made_up.extend(retries.map(|it| [row.id.clone(), it.row.id.clone()]));
        }
    }

    fn tell(&mut self, run: &Run, report: &Report, count: usize) {
        let Run { id, amend, again, .. } = run;
        let stop = &report.stop;
        self.story.push(format!("{id}, {amend:?}, again {again}, {count} at once: {stop:?}"));
        for row in report.rows.iter().chain(&report.missing) {
            let (Transfer { id, kind, amount, .. }, state) = (&row.payment, &row.state);
            self.story.push(format!("  {id} {kind:?} {amount} {state:?}"));
        }
    }

    /// Each row that is called paid has a payment of its own, which this run has made.
    fn check_claims(&self, run: &RunId, report: &Report) {
        let mut ids = HashSet::new();
        for row in report.rows.iter().filter(|it| it.state.is_paid()).map(|it| &it.payment) {
            let is_paid =
                self.paid.get(&row.id).is_some_and(|it| it.run == *run && is_alike(&it.row, row));
            self.require(is_paid && ids.insert(&row.id), "an unpaid row is called paid");
        }
    }

    /// A run pays a row only as often as its file has it, and only with `again` if another run may be the same payroll.
    fn check_payment(
        &self,
        run: &Run,
        row: &Transfer,
        all: &[Run],
        is_rival: impl Fn(&Paid) -> bool,
    ) {
        let likes = self.paid.values().filter(|it| is_alike(&it.row, row));
        let (own, others): (Vec<_>, Vec<_>) = likes.partition(|it| it.run == run.id);
        let wanted = all.iter().filter(|it| it.id == run.id).map(|it| likes_in(it, row)).max();
        self.require(Some(own.len()) <= wanted, "a run has paid a row twice");

        let may_be_same = |it: &&Paid| {
            it.run.owner == run.id.owner
                || it.run.name == run.id.name && it.row.id.wallet == row.id.wallet
        };
        let is_repeat = others.into_iter().filter(may_be_same).any(is_rival);
        self.require(run.again || !is_repeat, "a row is paid again under another name or owner");
    }

    async fn check_balances(&self, client: &Client) {
        let balances = client.balances(self.payees.clone()).await.unwrap();
        for (&payee, balance) in self.payees.iter().zip(balances) {
            let rows = self.paid.values().filter(|it| it.row.payee() == Some(payee));
            let sum = rows.map(|it| it.row.amount.0).sum::<u64>();
            self.require(
                balance.unwrap().r#final.0 == sum,
                "a payee has another sum than reported",
            );
        }
    }

    /// Forgets the payments that a disaster has taken, and adds those that its recovery has made on a guess, which
    /// the `attempts` must not disprove. Their runs must have them all.
    async fn take_stock(&mut self, client: &Client, attempts: &Attempts) {
        let bounced = HashSet::<_>::from_iter(self.bounced.keys().cloned());
        self.paid.extend(self.bounced.drain());
        for id in Vec::from_iter(self.paid.keys().cloned()) {
            let look_up = async || client.lookup(id.clone(), None, Tier::Safe).await;
            let found = until(look_up, |it| !it.as_ref().is_ok_and(|it| !it.status.is_terminal()));
            let found =
                found.await.inspect_err(|it| assert_eq!(it.refusal(), Some(&Refusal::NotFound)));
            if !found.is_ok_and(|it| it.status == Status::Completed) {
                self.story.push(format!("{id} is unpaid"));
                self.paid.remove(&id);
            } else if bounced.contains(&id) {
                self.story.push(format!("a guess has paid {id}"));
                let is_retried = attempts.is_retried(&self.paid[&id].run, &id);
                self.require(!is_retried, "a recovery has paid an attempt that was retried");
            }
        }
        self.story.push("the recovery has ended".into());
        self.retriable.clear();
        for attempts in std::mem::take(&mut self.made_up) {
            let are_paid = attempts.iter().all(|it| self.paid.contains_key(it));
            self.require(!are_paid, &format!("a recovery has paid both of {attempts:?}"));
        }
        self.check_balances(client).await;
        for run in &self.runs {
            let report = client.read_run(run, &()).await.unwrap();
            report.iter().for_each(|it| self.check_claims(run, it));
            let known = report.iter().flat_map(|it| &it.rows).filter(|it| it.state.is_paid());
            let paid = self.paid.values().filter(|it| it.run == *run);
            self.require(known.count() == paid.count(), &format!("run {run} lacks a paid row"));
        }
    }
}

/// The attempts at rows before a disaster.
#[derive(Default)]
struct Attempts {
    /// Each one's first key and number, by all the events.
    places: HashMap<(RunId, TransferId), (Key, u32)>,
    /// Those since the backup whose record or payment has survived. Anybody may cancel a key, so that does not count.
    survivors: HashSet<(RunId, TransferId)>,
}

impl Attempts {
    fn read(folder: &Path, begun: &[u64]) -> Self {
        let events = |name| {
            let text = fs::read_to_string(folder.join(name)).unwrap_or_default();
            Vec::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()))
        };
        let attempt = |event: &Value| {
            let is_record = event["type"] == "run";
            let (run, row) =
                if is_record { (event, &event["row"]) } else { (&event["run"], event) };
            let owner = run["owner"].as_u64().and_then(WalletId::new);
            let run = RunId { owner, name: run["name"].as_str()?.parse().unwrap() };
            Some((run, row["id"].as_str()?.parse().unwrap()))
        };
        let mut this = Self::default();
        for event in events("export/events.jsonl") {
            let first = event["row"]["first_key"].as_str().map(|it| it.parse().unwrap());
            let place = first.zip(event["row"]["attempt"].as_u64().map(|it| it as u32));
            this.places.extend(attempt(&event).zip(place));
        }
        for event in events("part.jsonl") {
            let [shard, number] = ["shard", "number"].map(|it| event[it].as_u64().unwrap());
            this.survivors.extend(attempt(&event).filter(|_| number > begun[shard as usize]));
        }
        this
    }

    /// Whether what has survived shows that the `run` went on from this attempt to the next.
    fn is_retried(&self, run: &RunId, id: &TransferId) -> bool {
        // The export need not have its record, and then nothing shows a retry.
        let Some((first, attempt)) = self.places.get(&(run.clone(), id.clone())) else {
            return false;
        };
        let next = TransferId { wallet: id.wallet, key: first.of_attempt(attempt + 1) };
        self.survivors.contains(&(run.clone(), next))
    }
}

/// Restores the `folder`'s backup. Its shards lose a stretch of their later events each, which may be none or all.
/// Half of the other refunds are lost too, so that their ends must be guessed. Some attempts at the rows that are
/// [retried](Bureau::bounce_and_retry) leave no event at all.
async fn suffer_disaster(dev: Dev, folder: &Path, begun: &[u64], random: &mut StdRng) -> Dev {
    let [export, part] = ["export", "part.jsonl"].map(|it| folder.join(it));
    dev.run(&format!("export {}", export.display())).await.says(0, "");
    let mut losses = [(0.0, 1.0), (random.random(), 1.0), (random.random::<f64>() / 2.0, 0.5)];
    losses.shuffle(random);
    let ended = last_events(&dev).await;
    let events = fs::read_to_string(export.join("events.jsonl")).unwrap();
    let vanishes = |it: &Value| {
        let [amount, number] = ["amount", "number"].map(|name| it[name].as_u64());
        it["type"] == "refunded" && amount > Some(RETRIED) && number.unwrap() % 4 == 1
    };
    let parsed = events.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let vanished = HashSet::<_>::from_iter(parsed.filter(vanishes).map(|it| it["id"].clone()));
    let is_kept = |line: &&str| {
        let event: Value = serde_json::from_str(line).unwrap();
        let [shard, number] = ["shard", "number"].map(|it| event[it].as_u64().unwrap());
        let (first, last) = (begun[shard as usize], ended[shard as usize]);
        let (from, to) = losses[shard as usize];
        let place = (number as f64 - first as f64) / (last - first) as f64;
        let is_lost_refund = place > 0.0 && event["type"] == "refunded" && number % 2 == 0;
        (place <= from || place > to)
            && !is_lost_refund
            && !(place > 0.0 && vanished.contains(&event["id"]))
    };
    fs::write(&part, Vec::from_iter(events.lines().filter(is_kept)).join("\n")).unwrap();

    let dev = replace(dev, &folder.join("backup")).await;
    let ran = dev.run(&format!("recover {} --past-gaps", part.display())).await;
    assert!(matches!(ran.code, Some(0 | 3)) && ran.stdout.contains("Keep this report"), "{ran:#?}");
    dev.run("set --reset recovering").await.says(0, "");
    dev
}

async fn last_events(dev: &Dev) -> Vec<u64> {
    let last = async |shard| dev.client.feed(shard, None, None).await.unwrap().cursor.event;
    join_all((0..SHARDS).map(last)).await
}

fn first_seed() -> u64 {
    std::env::var("PAYROLL_SEED").map_or(0, |it| it.parse().unwrap())
}

#[tokio::test]
async fn nor_is_one_paid_twice_while_a_retention_forgets_runs() {
    let hours = Some(RETENTION.as_secs_f64() / 3_600.0);
    let dev = Dev::start_with(SHARDS, 1, |it| {
        (it.secure, it.settings.retention_hours, it.settings.snapshot_bytes) =
            (true, hours, 65_536);
    })
    .await;
    let work = async |seed| {
        let mut bureau = Bureau::new(&dev, seed).await;
        bureau.hire_clerk(&dev).await;
        bureau.rename(1.0);
        let (began, mut steps) = (Instant::now(), 0);
        while steps < 3 * COMMANDS || began.elapsed() < 3 * RETENTION {
            bureau.step(&dev).await;
            steps += 1;
            if steps % 8 == 0 {
                bureau.rename(0.4);
            }
            tokio::time::sleep(RETENTION / 40).await;
        }
        bureau.paid.len() as u64
    };
    let paid = join_all((0..BUREAUS).map(|it| work(first_seed() + it))).await;
    assert!(paid.iter().sum::<u64>() > BUREAUS, "most commands were refused: {paid:?}");
}

#[tokio::test]
async fn nor_is_one_that_a_program_has_paid() {
    let dev = Dev::start_with(SHARDS, 1, |it| it.secure = true).await;
    let work = async |seed| {
        let mut bureau = Bureau::new(&dev, seed).await;
        for _ in 0..RUNS {
            bureau.step(&dev).await;
            bureau.finish_after_a_program(&dev).await;
        }
    };
    join_all((0..BUREAUS).map(|it| work(first_seed() + it))).await;
}

#[tokio::test]
async fn no_row_is_paid_twice_or_called_paid_in_vain() {
    let first = first_seed();
    let (kept, mut random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(first));
    let (mut dev, mut bureaus) =
        (Dev::start_with(SHARDS, 1, |it| it.secure = true).await, Vec::new());
    for seed in first..first + BUREAUS {
        bureaus.push(Bureau::new(&dev, seed).await);
    }
    for turn in 0..=DISASTERS {
        let folder = kept.path().join(turn.to_string());
        fs::create_dir(&folder).unwrap();
        dev.run(&format!("backup {}/backup", folder.display())).await.says(0, "");
        let begun = last_events(&dev).await;
        let work = async |bureau: &mut Bureau| {
            bureau.hire_clerk(&dev).await;
            for command in 0..COMMANDS * if turn == 0 { 3 } else { 1 } {
                bureau.step(&dev).await;
                if command % 4 == 0 {
                    bureau.bounce_and_retry(&dev).await;
                }
            }
        };
        join_all(bureaus.iter_mut().map(work)).await;
        if turn < DISASTERS {
            dev = suffer_disaster(dev, &folder, &begun, &mut random).await;
        }
        let attempts = Attempts::read(&folder, &begun);
        join_all(bureaus.iter_mut().map(|it| it.take_stock(&dev.client, &attempts))).await;
    }
    let paid = bureaus.iter().map(|it| it.paid.len() as u64).sum::<u64>();
    assert!(paid > 4 * BUREAUS, "only {paid} rows were paid, so most commands were refused");
}
