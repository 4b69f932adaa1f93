//! Random sequences of payroll commands and disasters. No row is paid twice, and none is called paid that is not.
//!
//! Each seed has a bureau with wallets and names of its own, so all of them share a cluster and its disasters.
//! `PAYROLL_SEED` chooses other seeds.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::Path,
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
    Client,
    runs::{Amend, Payment, Report, RowState, Run},
};
use tollgate_ledger::{Amount, Key, RunId, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::Refusal;

use crate::{
    backup::replace,
    harness::{Dev, until},
};

const SHARDS: u16 = 3;
const BUREAUS: u64 = 48;
const DISASTERS: usize = 2;
/// How many commands a bureau gives before each disaster, and after the last.
const COMMANDS: usize = 12;
const FUNDS: u64 = 1_000_000;

/// A payment that has completed, and the run that has made it.
struct Paid {
    run: RunId,
    row: Transfer,
}

struct Bureau {
    random: StdRng,
    payers: Vec<WalletId>,
    payees: Vec<WalletId>,
    runs: Vec<RunId>,
    /// The rows that each run was last given.
    files: HashMap<RunId, Vec<Payment>>,
    paid: HashMap<TransferId, Paid>,
    /// The payee and amount of each row that a run has been given with `again`.
    leaves: HashSet<(RunId, Option<WalletId>, Amount)>,
    story: Vec<String>,
}

fn is_alike(one: &Transfer, other: &Transfer) -> bool {
    (one.kind, one.amount) == (other.kind, other.amount)
}

impl Bureau {
    async fn new(dev: &Dev, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut wallets = Vec::new();
        for funds in [FUNDS, FUNDS, 0, 0, 0, 0, 0] {
            wallets.push(dev.wallet(random.random_range(0..SHARDS), funds).await);
        }
        let owners = [None, Some(wallets[0]), Some(wallets[2]), Some(wallets[3])];
        // The keys of a long name are hashes.
        let width = *[0, 61].choose(&mut random).unwrap();
        let names = ["jan", "jan", "jan", "Jan"].map(|it| format!("{it}{seed:0width$}"));
        let run = |_| RunId {
            owner: *owners.choose(&mut random).unwrap(),
            name: names.choose(&mut random).unwrap().parse().unwrap(),
        };
        Self {
            runs: (0..4).map(run).collect(),
            random,
            payers: wallets[..2].into(),
            payees: wallets[4..].into(),
            files: HashMap::new(),
            paid: HashMap::new(),
            leaves: HashSet::new(),
            story: vec![format!("seed {seed}")],
        }
    }

    #[track_caller]
    fn require(&self, holds: bool, flaw: &str) {
        assert!(holds, "{flaw}:\n{}", self.story.join("\n"));
    }

    fn payer(&mut self) -> WalletId {
        self.payers[usize::from(self.random.random_bool(0.2))]
    }

    /// Mostly the run's last file, and else another's, with a few changes.
    fn file(&mut self, id: &RunId) -> Vec<Payment> {
        let other = self.runs.choose(&mut self.random).unwrap();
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
        let has_keys = rows[0].key.is_some() != self.random.random_bool(0.15);
        let initial = &id.name.to_string()[..1];
        for (number, row) in rows.iter_mut().enumerate() {
            let key = format!("{initial}{number}").parse::<Key>().unwrap();
            row.key = has_keys.then_some(key);
        }
        rows
    }

    fn command(&mut self) -> Run {
        let id = self.runs.choose(&mut self.random).unwrap().clone();
        let mut rows = self.file(&id);
        let is_known = self.files.insert(id.clone(), rows.clone()).is_some();
        rows.shuffle(&mut self.random);
        let amendments = [Amend::Latest, Amend::Latest, Amend::Latest, Amend::Revision(0)];
        let amend = *amendments.choose(&mut self.random).unwrap();
        let amend = self.random.random_bool(if is_known { 0.7 } else { 0.1 }).then_some(amend);
        let again = self.random.random_bool(0.35);
        let left = rows.iter().filter(|_| again);
        self.leaves.extend(left.map(|it| (id.clone(), Some(it.to), it.amount)));
        Run { amend, again, ..Run::new(id, rows) }
    }

    /// Gives one command, or two at once.
    async fn step(&mut self, client: &Client) {
        let count = 1 + usize::from(self.random.random_bool(0.2));
        let runs = Vec::from_iter((0..count).map(|_| self.command()));
        let reports = join_all(runs.iter().map(|it| client.pay_run(it))).await;
        let reports = Vec::from_iter(reports.into_iter().map(Result::unwrap));
        let earlier = HashSet::<_>::from_iter(self.paid.keys().cloned());
        for (run, report) in runs.iter().zip(&reports) {
            self.tell(run, report, count);
            for row in report.rows.iter().filter(|it| it.state == RowState::Sent(Status::Completed))
            {
                let paid = Paid { run: run.id.clone(), row: row.payment.clone() };
                let is_new = self.paid.insert(row.payment.id.clone(), paid).is_none();
                self.require(is_new, "two commands have paid under one ID");
            }
        }
        for (run, report) in runs.iter().zip(&reports) {
            self.check_claims(&run.id, report);
            // Of two commands at once, the one with `again` may have come second.
            let is_rival =
                |it: &Paid| earlier.contains(&it.row.id) || runs.iter().all(|it| !it.again);
            for row in report.rows.iter().filter(|it| it.state == RowState::Sent(Status::Completed))
            {
                self.check_payment(run, &row.payment, &runs, is_rival);
            }
        }
        self.check_balances(client).await;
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
        let is_like = |it: &&Payment| (Some(it.to), it.amount) == (row.payee(), row.amount);
        let files = all.iter().filter(|it| it.id == run.id);
        let wanted = files.map(|it| it.rows.iter().filter(is_like).count()).max();
        self.require(Some(own.len()) <= wanted, "a run has paid a row twice");

        let may_be_same = |it: &&Paid| {
            it.run.owner == run.id.owner
                || it.run.name == run.id.name && it.row.id.wallet == row.id.wallet
        };
        let is_repeat = others.into_iter().filter(may_be_same).any(is_rival);
        // A row that was recorded with `again` may be finished without it.
        let has_leave = self.leaves.contains(&(run.id.clone(), row.payee(), row.amount));
        self.require(has_leave || !is_repeat, "a row is paid again under another name or owner");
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

    /// Forgets the payments that a disaster has taken. Their runs must have all the others.
    async fn take_stock(&mut self, client: &Client) {
        for id in Vec::from_iter(self.paid.keys().cloned()) {
            let look_up = async || client.lookup(id.clone(), None, Tier::Safe).await;
            let found = until(look_up, |it| !it.as_ref().is_ok_and(|it| !it.status.is_terminal()));
            match found.await {
                Ok(found) => assert_eq!(found.status, Status::Completed),
                Err(error) => {
                    assert_eq!(error.refusal(), Some(&Refusal::NotFound));
                    self.story.push(format!("a disaster has taken {id}"));
                    self.paid.remove(&id);
                }
            }
        }
        self.story.push("the recovery has ended".into());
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

/// Restores the `folder`'s backup. Its shards lose a stretch of their later events each, which may be none or all.
async fn suffer_disaster(dev: Dev, folder: &Path, begun: &[u64], random: &mut StdRng) -> Dev {
    let [export, part] = ["export", "part.jsonl"].map(|it| folder.join(it));
    dev.run(&format!("export {}", export.display())).await.says(0, "");
    let mut losses = [(0.0, 1.0), (random.random(), 1.0), (random.random::<f64>() / 2.0, 0.5)];
    losses.shuffle(random);
    let ended = last_events(&dev).await;
    let is_kept = |line: &&str| {
        let event: Value = serde_json::from_str(line).unwrap();
        let [shard, number] = ["shard", "number"].map(|it| event[it].as_u64().unwrap());
        let (first, last) = (begun[shard as usize], ended[shard as usize]);
        let (from, to) = losses[shard as usize];
        let place = (number as f64 - first as f64) / (last - first) as f64;
        place <= from || place > to
    };
    let events = fs::read_to_string(export.join("events.jsonl")).unwrap();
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

#[tokio::test]
async fn no_row_is_paid_twice_or_called_paid_in_vain() {
    let first = std::env::var("PAYROLL_SEED").map_or(0, |it| it.parse::<u64>().unwrap());
    let (kept, mut random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(first));
    let (mut dev, mut bureaus) = (Dev::start(SHARDS, 1).await, Vec::new());
    for seed in first..first + BUREAUS {
        bureaus.push(Bureau::new(&dev, seed).await);
    }
    for turn in 0..=DISASTERS {
        let folder = kept.path().join(turn.to_string());
        fs::create_dir(&folder).unwrap();
        dev.run(&format!("backup {}/backup", folder.display())).await.says(0, "");
        let begun = last_events(&dev).await;
        let work = async |bureau: &mut Bureau| {
            for _ in 0..COMMANDS {
                bureau.step(&dev.client).await;
            }
        };
        join_all(bureaus.iter_mut().map(work)).await;
        if turn < DISASTERS {
            dev = suffer_disaster(dev, &folder, &begun, &mut random).await;
        }
        join_all(bureaus.iter_mut().map(|it| it.take_stock(&dev.client))).await;
    }
    let paid = bureaus.iter().map(|it| it.paid.len() as u64).sum::<u64>();
    assert!(paid > 4 * BUREAUS, "only {paid} rows were paid, so most commands were refused");
}
