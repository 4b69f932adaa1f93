//! The random drill: every shard goes through faults of its own, drawn from the seed, while
//! ordinary and awkward traffic runs.
//!
//! Shards that share a server take their faults in turn, and all are whole again before the next.
//! So at most one of a shard's disks is ever bad. The drill goes in rounds, each a history of its
//! own, so that the checker's memory stays level however long it runs. It stops after the first
//! round that has a violation.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::sleep;
use tollgate_ledger::ShardId;
use tollgate_local::{Action, FaultRequest};
use tollgate_wire::{Node, Settings};

use super::{DrillReport, Needs, TestCluster, hostile_client, sized, trial::Trial};
use crate::load::{Counts, Mix, Tally};

const ROUND_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// One of the dev cluster's own faults.
    Plain(Action),
    /// A leader keeps leading while cut off, and then dies.
    Stranded,
    /// A leader dies, and so does the next.
    TwoFailovers,
    /// A leader is asked to stop.
    Handover,
    /// Every replica is killed at once.
    Outage,
    /// A replica comes back with a copy of its server's folder, taken while it ran.
    OldDisk,
    /// A replica comes back with one bit flipped.
    FlippedBit,
}

const TROUBLES: [(&str, Trouble); 12] = [
    ("kill-leader", Trouble::Plain(Action::KillLeader)),
    ("pause-leader", Trouble::Plain(Action::PauseLeader)),
    ("isolate-leader", Trouble::Plain(Action::IsolateLeader)),
    ("lose-majority", Trouble::Plain(Action::LoseMajority)),
    ("wipe-follower", Trouble::Plain(Action::WipeFollower)),
    ("slow-disk", Trouble::Plain(Action::SlowDisk)),
    ("strand-leader", Trouble::Stranded),
    ("two-failovers", Trouble::TwoFailovers),
    ("hand-over", Trouble::Handover),
    ("kill-all", Trouble::Outage),
    ("old-disk", Trouble::OldDisk),
    ("flipped-bit", Trouble::FlippedBit),
];

pub fn needs(small: bool) -> Needs {
    // Often enough that faults fall in the middle of both.
    let (snapshot_bytes, checkpoint_interval_ms) = (sized(small, 256 << 10, 16 << 10), 1_000);
    let settings = Settings { snapshot_bytes, checkpoint_interval_ms, ..Settings::default() };
    Needs { shards: sized(small, 6, 3), replicas: 5, settings }
}

pub async fn run(test_cluster: &TestCluster<'_>, report: &mut DrillReport) -> Result<()> {
    let mut left = test_cluster.args.duration.unwrap_or(Duration::from_secs(sized(
        test_cluster.args.small,
        60,
        5,
    )));
    let (mut faults, mut tallies) =
        (Counts::new(), [(); 2].map(|()| Tally::new(test_cluster.shards())));
    for number in 0.. {
        let length = left.min(ROUND_MAX);
        let (made, found) = round(test_cluster, number, length, report).await?;
        made.into_iter().for_each(|name| *faults.entry(name.into()).or_default() += 1);
        for (all, tally) in tallies.iter_mut().zip(found) {
            *all = std::mem::take(all).merged(tally);
        }
        left -= length;
        if left.is_zero() || report.verdict.count > 0 {
            break;
        }
    }
    report.figure("faults", "faults", serde_json::to_value(faults)?);
    let stall_us = tallies[0].stalls_us.iter().max().unwrap_or(&0);
    report.figure("longest_stall_ms", "longest stall, outages included, ms", stall_us / 1_000);
    report.reverts(&tallies);
    report.traffic("ordinary", &tallies[0]);
    report.traffic("awkward", &tallies[1]);
    Ok(())
}

/// Gives the faults that it made, and the tallies of the ordinary and the awkward traffic.
async fn round(
    test_cluster: &TestCluster<'_>,
    number: u64,
    length: Duration,
    report: &mut DrillReport,
) -> Result<(Vec<&'static str>, [Tally; 2])> {
    let (mut trial, rate) =
        (Trial::new(test_cluster, number)?, sized(test_cluster.args.small, 1_500, 200));
    let (crowd, grid) = (trial.crowd().await?, trial.grid(0)?);
    let length_us = length.as_micros() as u64;
    let (funding, orders) =
        hostile_client::plot(&grid, test_cluster.shards(), rate, length_us, trial.seed());
    let awkward = trial.cast(funding, vec![orders]).await?.remove(0);
    trial.begin(true).await?;
    let mix =
        Mix { onward: 0.2, onward_hops: 3, ..Mix::usual(2.0 * rate as f64, test_cluster.shards()) };
    let (ordinary, awkward) = (trial.offer(&crowd, &mix).await?, trial.play(awkward).await?);

    let end = Instant::now() + length;
    let saboteur = |domain: Vec<ShardId>| {
        let draws = SmallRng::seed_from_u64(trial.seed());
        Saboteur { trial: &trial, shard: domain[0], domain, draws }.run(end)
    };
    let made =
        try_join_all(test_cluster.failure_domains().into_iter().map(saboteur)).await?.concat();
    let resolved_ms = test_cluster.escrow_resolved(Instant::now(), &mut report.verdict).await?;
    let ordinary = trial.end(ordinary, &mut report.verdict).await?;
    let awkward = trial.end(awkward, &mut report.verdict).await?;
    trial.tell(&format!(
        "{} faults made and healed; escrow resolved {resolved_ms} ms later",
        made.len()
    ));
    trial.judge(&mut report.verdict).await?;
    Ok((made, [ordinary, awkward]))
}

/// Makes the faults of some shards that share servers, or of one that shares none.
struct Saboteur<'a> {
    trial: &'a Trial<'a>,
    domain: Vec<ShardId>,
    /// The one whose turn it is.
    shard: ShardId,
    draws: SmallRng,
}

impl Saboteur<'_> {
    async fn run(mut self, end: Instant) -> Result<Vec<&'static str>> {
        let (test_cluster, mut made) = (self.trial.test_cluster, Vec::new());
        loop {
            self.wait(sized(test_cluster.args.small, 3_000, 500)).await;
            if Instant::now() >= end {
                return Ok(made);
            }
            if self.domain.len() > 1 {
                self.shard = *self.domain.choose(&mut self.draws).expect("there are several");
            }
            let &(name, trouble) = TROUBLES.choose(&mut self.draws).expect("there are some");
            self.note(name);
            self.make(trouble).await.with_context(|| format!("{name} on shard {}", self.shard))?;
            self.wait(sized(test_cluster.args.small, 2_000, 700)).await;
            self.note("heal");
            test_cluster.cluster.fault(Action::Heal, self.shard).await?;
            for &shard in &self.domain {
                test_cluster.whole(shard).await.with_context(|| format!("after {name}"))?;
            }
            made.push(name);
        }
    }

    fn note(&self, what: &str) {
        let text = format!("shard {}: {what}", self.shard);
        self.trial.context.note(&text);
        self.trial.test_cluster.mention(&text);
    }

    async fn wait(&mut self, most_ms: u64) {
        sleep(Duration::from_millis(self.draws.random_range(0..most_ms))).await;
    }

    async fn make(&mut self, trouble: Trouble) -> Result<()> {
        let (cluster, shard) = (&self.trial.test_cluster.cluster, self.shard);
        let nodes = self.trial.test_cluster.nodes(shard);
        let anyone = *nodes.choose(&mut self.draws).expect("a shard has replicas");
        let fault = |action| cluster.fault(action, shard);
        match trouble {
            Trouble::Plain(action) => drop(fault(action).await?),
            Trouble::Stranded => {
                let isolate = FaultRequest::new(Action::IsolateLeader, shard);
                cluster.fault_with(FaultRequest { hold_ms: Some(2_000), ..isolate }).await?;
                self.wait(1_000).await;
                fault(Action::KillLeader).await?;
            }
            Trouble::TwoFailovers => {
                fault(Action::KillLeader).await?;
                fault(Action::KillLeader).await?;
            }
            Trouble::Handover => cluster.terminate(cluster.leader(shard).await?).await,
            Trouble::Outage => drop(join_all(nodes.iter().map(|&node| cluster.kill(node))).await),
            Trouble::OldDisk => self.roll_back(anyone).await?,
            Trouble::FlippedBit => {
                cluster.kill(anyone).await;
                flip_a_bit(
                    [cluster.server_dir_of(anyone), cluster.dir_of(anyone)],
                    self.draws.random(),
                )?;
            }
        }
        Ok(())
    }

    /// Brings a replica back on an old copy just as the leader, who knows better, goes away.
    async fn roll_back(&mut self, node: Node) -> Result<()> {
        let cluster = &self.trial.test_cluster.cluster;
        let dir = cluster.server_dir_of(node);
        let copy = dir.with_added_extension("old");
        let (from, to) = (dir.clone(), copy.clone());
        tokio::task::spawn_blocking(move || copy_folder(&from, &to)).await??;
        self.wait(1_500).await;
        cluster.wipe(node).await?;
        fs::rename(copy, dir)?;
        cluster.fault(Action::KillLeader, self.shard).await?;
        cluster.resume(node).await;
        Ok(())
    }
}

/// Copies a folder that is in use, without the files that go meanwhile.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        let copied = match path.is_dir() {
            true => copy_folder(&path, &to.join(name)),
            false => fs::copy(&path, to.join(name)).map(drop),
        };
        copied.or_else(|error| {
            (error.kind() == io::ErrorKind::NotFound).then_some(()).ok_or(error)
        })?;
    }
    Ok(())
}

/// Flips a bit in the written part of a server's log or a replica's snapshot, given their folders.
fn flip_a_bit(dirs: [PathBuf; 2], seed: u64) -> Result<()> {
    let (mut draws, mut paths) = (SmallRng::seed_from_u64(seed), Vec::new());
    let is_data = |name: &str| name.starts_with("log-") || name == "snapshot";
    for dir in dirs {
        let entries = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
        let entries =
            entries.iter().filter(|entry| entry.file_name().to_str().is_some_and(is_data));
        paths.extend(entries.map(|entry| entry.path()));
    }
    paths.sort();
    paths.dedup();
    let path = paths.choose(&mut draws).context("the replica has no log")?;
    let mut bytes = fs::read(path)?;
    if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
        bytes[draws.random_range(0..=last)] ^= 1 << draws.random_range(0..8);
    }
    Ok(fs::write(path, bytes)?)
}
