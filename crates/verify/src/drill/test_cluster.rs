//! A drill's cluster: starting it, asking how it is, and what it must be like at the end.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_ledger::ShardId;
use tollgate_local::{Config, LocalCluster};
use tollgate_wire::{LeaderStatus, Node, ReplicaStatus, Reply, Request, Role};

use super::{Args, DrillReport, Needs};
use crate::check::{Rule, Verdict};

/// How long a drill waits for anything. Only a broken cluster takes this long.
const PATIENCE: Duration = Duration::from_secs(50);

const POLL: Duration = Duration::from_millis(25);

/// How long a replica may take to say how it is.
const ASK_MAX: Duration = Duration::from_secs(2);

/// How soon after a majority's return its escrow is promised to resolve.
const ESCROW_PROMISE: Duration = Duration::from_secs(10);

/// What a server logs when one of its replicas breaks an invariant.
const ALARMS: [&str; 3] = ["panicked", "diverged", "its books differ"];

pub struct TestCluster<'a> {
    pub args: &'a Args,
    pub seed: u64,
    pub cluster: LocalCluster,
    /// For questions about replicas, which are no part of a history.
    inspector: Client,
    story: RefCell<Vec<String>>,
    start: Instant,
    /// Last, so that it is deleted only once the processes are gone.
    scratch: Option<TempDir>,
}

impl<'a> TestCluster<'a> {
    pub async fn start(
        args: &'a Args,
        Needs { shards, replicas, settings }: Needs,
    ) -> Result<Self> {
        let machines = args.machines;
        ensure!(
            machines.is_none_or(|count| count >= replicas.into()),
            "this drill needs --machines {replicas} or more, so that each replica of a shard fails alone"
        );
        let (dir, scratch) = match &args.dir {
            Some(dir) => (dir.clone(), None),
            None => {
                TempDir::with_prefix("tollgate-drill-").map(|it| (it.path().into(), Some(it)))?
            }
        };
        let is_used = fs::read_dir(&dir).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!is_used, "{} is not empty; a drill needs a new cluster", dir.display());
        if !args.quiet {
            eprintln!("Starting {shards} shards of {replicas} in {}", dir.display());
        }
        let config = Config::new(std::env::current_exe()?, dir);
        let config = Config { shards, replicas, machines, settings, gateway: false, ..config };
        let cluster = LocalCluster::start(config).await?;
        Ok(Self {
            args,
            seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            inspector: cluster.client().with_deadline(ASK_MAX),
            cluster,
            story: RefCell::default(),
            start: Instant::now(),
            scratch,
        })
    }

    pub fn shards(&self) -> u16 {
        self.cluster.cluster().shard_count()
    }

    pub fn nodes(&self, shard: ShardId) -> Vec<Node> {
        self.cluster.cluster().nodes().filter(|node| node.shard == shard).collect()
    }

    /// The replicas of each server.
    pub fn servers(&self) -> Vec<Vec<Node>> {
        let mut servers = BTreeMap::<_, Vec<_>>::new();
        for node in self.cluster.cluster().nodes() {
            servers.entry(self.cluster.server_of(node)).or_default().push(node);
        }
        servers.into_values().collect()
    }

    /// The shards, in sets that share no server with each other. A fault stays within one set.
    pub fn failure_domains(&self) -> Vec<Vec<ShardId>> {
        let mut domains: Vec<BTreeSet<_>> = Vec::new();
        for nodes in self.servers() {
            let mut joined: BTreeSet<_> = nodes.iter().map(|node| node.shard).collect();
            let (touched, rest): (Vec<_>, _) =
                domains.into_iter().partition(|it| !it.is_disjoint(&joined));
            joined.extend(touched.into_iter().flatten());
            domains = rest;
            domains.push(joined);
        }
        domains.sort();
        domains.into_iter().map(Vec::from_iter).collect()
    }

    /// The shards that share no server with `shard`.
    pub fn apart_from(&self, shard: ShardId) -> Vec<ShardId> {
        let shared =
            self.servers().into_iter().filter(|it| it.iter().any(|node| node.shard == shard));
        let neighbours: BTreeSet<_> = shared.flatten().map(|node| node.shard).collect();
        (0..self.shards()).filter(|other| !neighbours.contains(other)).collect()
    }

    /// Tells what is happening, now and in the report.
    pub fn tell(&self, text: &str) {
        let line = self.mention(text);
        self.story.borrow_mut().push(line);
    }

    /// Tells it only now.
    pub fn mention(&self, text: &str) -> String {
        let line = format!("{:7.1} s  {text}", self.start.elapsed().as_secs_f64());
        if !self.args.quiet {
            eprintln!("{line}");
        }
        line
    }

    /// Looks until it sees something, and gives that.
    pub async fn until<T>(
        &self,
        what: &str,
        mut look: impl AsyncFnMut() -> Option<T>,
    ) -> Result<T> {
        let start = Instant::now();
        while start.elapsed() < PATIENCE {
            if let Some(seen) = look().await {
                return Ok(seen);
            }
            sleep(POLL).await;
        }
        bail!("gave up waiting for {what}")
    }

    /// What those of these replicas that answer say about themselves.
    pub async fn statuses(&self, nodes: impl IntoIterator<Item = Node>) -> Vec<ReplicaStatus> {
        let running = nodes.into_iter().filter(|&node| self.cluster.process(node).is_running());
        let replies = join_all(running.map(|node| self.inspector.ask_node(node, Request::Status)));
        replies.await.into_iter().filter_map(|reply| status(reply.ok()?)).collect()
    }

    /// What these shards' leaders say, if all have one that answers.
    pub async fn leaders(
        &self,
        shards: impl Iterator<Item = ShardId>,
    ) -> Option<Vec<LeaderStatus>> {
        let replies = join_all(shards.map(|shard| self.inspector.ask(shard, Request::Status)));
        replies.await.into_iter().map(|reply| status(reply.ok()?)?.leader).collect()
    }

    /// Waits until every replica of a shard has caught up and may vote.
    pub async fn whole(&self, shard: ShardId) -> Result<()> {
        let nodes = self.nodes(shard);
        let is_whole = async || {
            let statuses = self.statuses(nodes.clone()).await;
            let up = statuses.iter().filter(|status| status.role != Role::Rejoining).count();
            (up == nodes.len() && statuses.iter().any(|it| it.role == Role::Leader)).then_some(())
        };
        self.until(&format!("every replica of shard {shard} to come back"), is_whole).await
    }

    /// How long after a majority's return no receipt from before it was left, in milliseconds.
    pub async fn escrow_resolved(&self, returned: Instant, verdict: &mut Verdict) -> Result<u64> {
        let is_resolved = async || {
            let since_ms = returned.elapsed().as_millis() as u64;
            let leaders = self.leaders(0..self.shards()).await?;
            leaders.iter().all(|leader| leader.escrow_age_ms < since_ms).then_some(())
        };
        self.until("escrow to resolve", is_resolved).await?;
        let took = returned.elapsed();
        if took > ESCROW_PROMISE && !self.args.small {
            verdict.add(Rule::EscrowResolves, format!("it took {took:.1?}"));
        }
        Ok(took.as_millis() as u64)
    }

    /// The memory of the largest server of these shards, in MiB, where the system tells.
    pub fn resident_mib(&self, shards: impl Iterator<Item = ShardId>) -> Option<u64> {
        let nodes = shards.flat_map(|shard| self.nodes(shard));
        nodes.filter_map(|node| self.memory_bytes(node, "VmRSS:")).max().map(|bytes| bytes >> 20)
    }

    /// The resident memory of a replica's server, without its mapped files, which come and go with the page cache.
    pub fn heap_bytes(&self, node: Node) -> Option<u64> {
        self.memory_bytes(node, "RssAnon:")
    }

    fn memory_bytes(&self, node: Node, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.cluster.pid_of(node)?));
        let kib: u64 = status.ok()?.split(field).nth(1)?.split_whitespace().next()?.parse().ok()?;
        Some(kib << 10)
    }

    /// Stops the cluster. Its folder stays if anything went wrong.
    pub async fn close(self, ran: Result<()>, report: &mut DrillReport) -> Result<()> {
        self.check_health(&mut report.verdict).await;
        let Self { cluster, story, mut scratch, seed, .. } = self;
        let kept =
            format!("the cluster's logs and data are in {}", cluster.folder().path().display());
        drop(cluster);
        report.story = story.into_inner();
        if ran.is_err() || report.verdict.count > 0 {
            scratch.iter_mut().for_each(|scratch| scratch.disable_cleanup(true));
            report.story.push(format!("           {kept}"));
        }
        match ran {
            // What was found is more likely the cause than the wait that it broke.
            Err(error) if report.verdict.count > 0 => report.story.push(format!("{error:#}")),
            ran => ran.with_context(|| format!("seed {seed} could not finish, and {kept}"))?,
        }
        Ok(())
    }

    /// A replica that breaks an invariant is restarted at once, so only its log would show it.
    async fn check_health(&self, verdict: &mut Verdict) {
        for node in self.servers().into_iter().map(|nodes| nodes[0]) {
            let log = fs::read_to_string(self.cluster.process(node).log()).unwrap_or_default();
            let is_alarm = |line: &&str| ALARMS.iter().any(|alarm| line.contains(alarm));
            if let Some(line) = log.lines().find(is_alarm) {
                verdict
                    .add(Rule::Healthy, format!("{} logged: {line}", self.cluster.server_of(node)));
            }
        }
        for status in self.statuses(self.cluster.cluster().nodes()).await {
            if status.diverged || status.leader.is_some_and(|leader| !leader.halted.is_empty()) {
                verdict.add(Rule::Healthy, format!("replica {} disagrees with peers", status.node));
            }
        }
    }
}

fn status(reply: Reply) -> Option<ReplicaStatus> {
    match reply {
        Reply::Status(status) => Some(*status),
        _ => None,
    }
}
