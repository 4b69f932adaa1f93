//! Moving seats between machines, by revising the cluster file of a running cluster.
//!
//! A moved seat is a replica that has lost its disk: the revision fences out its old holder, and
//! the new one starts empty and catches up before it votes. So safety rests on consensus alone.
//! What is decided here is only that the shard keeps serving: a seat moves when its new machine
//! is up and the other seats make a majority without it, and one seat of a shard at a time.
//!
//! Each step is a whole revision, so the work can be interrupted anywhere and begun again.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};
use tollgate_client::{Client, Effect, Error, Options};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Machine, Node, ReplicaStatus, Reply, Request, Role};

use crate::{Remote, placement, survey, write_cluster};

const ASK_MAX: Duration = Duration::from_secs(2);
const HANDOVER_MAX: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// An operator's hold on a cluster's shape. There should be one at a time.
pub struct Reshaper {
    cluster: Cluster,
    client: Client,
    options: Options,
    /// The operator's copy of the cluster file, which is kept up to date.
    file: Option<PathBuf>,
    say: fn(String),
}

impl Reshaper {
    /// Finds the latest revision that any replica knows. Progress is told to `say`.
    pub async fn connect(remote: &Remote, say: fn(String)) -> Result<Self> {
        let options = Options { deadline: ASK_MAX, ..remote.options()? };
        let client = remote.connect_with(options.clone()).await?;
        let cluster = Cluster::clone(&client.cluster());
        ensure!(!cluster.dev, "a dev cluster has one machine; try `tollgate fault wipe-follower`");
        // A token that is refused would otherwise look like replicas that are down.
        let statuses = client.status().await;
        if statuses.iter().all(|(_, status)| status.is_err()) {
            let errors = statuses.into_iter().filter_map(|(_, status)| status.err());
            return Err(most_telling(errors)).context("no replica answers");
        }
        let mut this = Self { cluster, client, options, file: remote.cluster.clone(), say };
        let latest = this.described().await.into_iter().max_by_key(|cluster| cluster.revision);
        let latest = latest.context("no replica answers; see `tollgate status`")?;
        if latest.revision < this.cluster.revision {
            this.spread(this.cluster.clone()).await?;
        } else if latest.revision > this.cluster.revision {
            this.save(&latest)?;
            this.adopt(latest)?;
        }
        Ok(this)
    }

    /// The cluster, as last revised.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The machine with this name, or an error that lists the names.
    pub fn machine(&self, name: &str) -> Result<&Machine> {
        self.cluster.machine(name).with_context(|| {
            let names: Vec<_> = self.cluster.machines.iter().map(|each| &*each.name).collect();
            format!("there is no machine {name}, only {}", names.join(", "))
        })
    }

    /// Adds a machine, with no seats yet.
    pub async fn add_machine(&mut self, machine: Machine) -> Result<()> {
        let mut next = self.cluster.clone();
        next.machines.push(machine);
        self.publish(next).await
    }

    /// Removes a machine that has no seats left.
    pub async fn remove_machine(&mut self, name: &str) -> Result<()> {
        let mut next = self.cluster.clone();
        next.machines.retain(|machine| machine.name != name);
        self.publish(next).await
    }

    /// Moves `nodes` to machine `to`, or each to where it fits best, and waits until they have
    /// caught up.
    pub async fn move_seats(&mut self, mut nodes: Vec<Node>, to: Option<&str>) -> Result<()> {
        if let Some(node) = nodes.iter().find(|&&node| self.cluster.placement(node).is_none()) {
            bail!("there is no replica {node}");
        }
        while !nodes.is_empty() {
            let round: BTreeMap<ShardId, Node> = nodes.iter().map(|&n| (n.shard, n)).collect();
            nodes.retain(|node| round[&node.shard] != *node);
            let round: Vec<_> = round.into_values().collect();
            self.move_round(&round, to).await?;
            (self.say)("Waiting for them to catch up ...".into());
            join_all(round.iter().map(|&node| self.caught_up(node))).await;
        }
        Ok(())
    }

    async fn move_round(&mut self, round: &[Node], to: Option<&str>) -> Result<()> {
        let placed = |node| &self.cluster.placement(node).expect("the caller has checked").machine;
        let movers: Vec<_> = round.iter().copied().filter(|&n| to != Some(placed(n))).collect();
        if movers.is_empty() {
            return Ok(());
        }
        let destinations = self.destinations(to).await?;
        try_join_all(movers.iter().map(|&node| self.check_spare(node))).await?;

        let (mut next, mut news) = (self.cluster.clone(), Vec::new());
        for &node in &movers {
            let to = placement::best_other_machine(&next, node, &destinations);
            let to = &to.context("no other machine is up")?.name;
            placement::move_seat(&mut next, node, to)?;
            news.push(format!("Replica {node} moves from {} to {to}.", placed(node)));
        }
        self.publish(next).await?;
        news.into_iter().for_each(self.say);
        Ok(())
    }

    /// Machine `to`, once it is up; or else all that are up now.
    async fn destinations(&self, to: Option<&str>) -> Result<Vec<Machine>> {
        let Some(to) = to else {
            let if_up = async |machine: &Machine| is_up(machine).await.then(|| machine.clone());
            let machines = join_all(self.cluster.machines.iter().map(if_up)).await;
            return Ok(machines.into_iter().flatten().collect());
        };
        let machine @ Machine { host, gateway_port, .. } = self.machine(to)?;
        let mut news = Some(format!("Waiting for {to} to answer on {host}:{gateway_port} ..."));
        while !is_up(machine).await {
            news.take().into_iter().for_each(self.say);
            sleep(POLL).await;
        }
        Ok(vec![machine.clone()])
    }

    /// If `node` leads, has it hand over, so that being fenced out reverts nothing. Leadership
    /// takes some seconds to come back to a seat, which is ample time to move it.
    async fn relieve(&self, node: Node) {
        let leads = async || {
            let reply = self.client.ask(node.shard, Request::Ping).await;
            matches!(reply, Ok(Reply::Leadership(now)) if now.leader == Some(node.seat))
        };
        let start = Instant::now();
        while leads().await && start.elapsed() < HANDOVER_MAX {
            // It is asked again if this fails, and moved all the same if that keeps failing.
            let _ = self.client.ask_node(node, Request::HandOver(None)).await;
            sleep(POLL).await;
        }
    }

    /// Fails unless the rest of `node`'s shard is a majority that is up and has its data.
    async fn check_spare(&self, node: Node) -> Result<()> {
        let seats = usize::from(self.cluster.seat_count());
        ensure!(seats > 1, "a shard's only replica cannot move; use `backup` and `restore`");
        let serves = |other: &&ReplicaStatus| other.node != node && other.role != Role::Rejoining;
        let others = self.statuses(node.shard).await.iter().filter(serves).count();
        ensure!(
            others > seats / 2,
            "without {node} its shard has only {others} of {seats} replicas serving; bring more back first"
        );
        Ok(())
    }

    /// Waits until `node` has rejoined, and has applied all that its leader had a moment before.
    async fn caught_up(&self, node: Node) {
        let mut goal = None;
        loop {
            let statuses = self.statuses(node.shard).await;
            let own =
                statuses.iter().find(|each| each.node == node && each.role != Role::Rejoining);
            if own.zip(goal).is_some_and(|(own, goal)| own.applied_index >= goal) {
                return;
            }
            goal = survey::leader_among(statuses).map(|leader| leader.applied_index);
            sleep(POLL).await;
        }
    }

    /// Makes `next` the next revision. Replicas that cannot be reached get it from their peers.
    async fn publish(&mut self, mut next: Cluster) -> Result<()> {
        next.revision += 1;
        next.check()?;
        let rival = |theirs: &Cluster| theirs.revision >= next.revision;
        ensure!(
            !self.described().await.iter().any(rival),
            "somebody else is revising the cluster; let them finish, and run this again"
        );
        let moves = |node: &Node| next.placement(*node) != self.cluster.placement(*node);
        join_all(next.nodes().filter(moves).map(|node| self.relieve(node))).await;
        self.spread(next).await
    }

    /// The operator's file is written first. If the news then reaches only a replica that dies, the
    /// next run finishes this revision, and does not give its number and generations to another.
    async fn spread(&mut self, next: Cluster) -> Result<()> {
        self.save(&next)?;
        let replies = self.ask_all(Request::Reconfigure(Box::new(next.clone()))).await;
        if replies.iter().any(Result::is_ok) {
            return self.adopt(next);
        }
        let errors: Vec<_> = replies.into_iter().filter_map(Result::err).collect();
        if errors.iter().all(|error| error.effect == Effect::None) {
            self.save(&self.cluster)?;
        }
        Err(most_telling(errors)).context("no replica took the change")
    }

    fn save(&self, cluster: &Cluster) -> Result<()> {
        self.file.iter().try_for_each(|file| write_cluster(file, cluster))
    }

    fn adopt(&mut self, cluster: Cluster) -> Result<()> {
        self.client = Client::new(cluster.clone(), self.options.clone())?;
        self.cluster = cluster;
        Ok(())
    }

    async fn described(&self) -> Vec<Cluster> {
        let cluster = |reply| match reply {
            Ok(Reply::Cluster(cluster)) => Some(*cluster),
            _ => None,
        };
        self.ask_all(Request::Describe).await.into_iter().filter_map(cluster).collect()
    }

    async fn ask_all(&self, request: Request) -> Vec<Result<Reply, Error>> {
        join_all(self.cluster.nodes().map(|node| self.client.ask_node(node, request.clone()))).await
    }

    async fn statuses(&self, shard: ShardId) -> Vec<ReplicaStatus> {
        let nodes = self.cluster.nodes().filter(|node| node.shard == shard);
        survey::statuses(&self.client, nodes).await
    }
}

/// Whether `tollgate up` runs there, which its gateway shows.
async fn is_up(Machine { host, gateway_port, .. }: &Machine) -> bool {
    matches!(timeout(ASK_MAX, TcpStream::connect((host.as_str(), *gateway_port))).await, Ok(Ok(_)))
}

/// A refusal says more than a replica that is down.
fn most_telling(errors: impl IntoIterator<Item = Error>) -> Error {
    errors.into_iter().max_by_key(|error| error.refusal().is_some()).expect("there are replicas")
}
