//! Moving seats between machines, in a running cluster.
//!
//! A moved seat is a replica that has lost its disk: the move fences out its old holder, and the
//! new one starts empty and catches up before it votes. Each shard decides and commits its own
//! moves, so nothing here bears on safety. This only chooses where seats go, waits until their new
//! machine is up, and asks for one seat of a shard at a time.
//!
//! The cluster holds all the progress, so the work can be interrupted anywhere and begun again.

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
use tollgate_client::{Client, Error, Options};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Machine, Move, Node, ReplicaStatus, Reply, Request, Role};

use crate::{Remote, folder::replica_name, placement, survey, write_cluster};

const ASK_MAX: Duration = Duration::from_secs(2);
const HANDOVER_MAX: Duration = Duration::from_secs(10);
/// How long a refused move is asked for again. A leader that is new has yet to hear its followers.
const REFUSAL_MAX: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

/// One operator's changes to a cluster's shape.
pub struct Reshaper {
    cluster: Cluster,
    client: Client,
    options: Options,
    /// The operator's copy of the cluster file, which is kept up to date.
    file: Option<PathBuf>,
    say: fn(String),
}

impl Reshaper {
    /// Gathers all that any replica knows of the cluster file. Progress is told to `say`.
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
        this.refresh().await?;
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
        next.add_machine(machine);
        self.publish(next).await
    }

    /// Removes a machine that has no seats left.
    pub async fn remove_machine(&mut self, name: &str) -> Result<()> {
        self.refresh().await?;
        ensure!(
            placement::nodes_on(&self.cluster, name).is_empty(),
            "somebody else has moved a seat to {name} meanwhile; run this again"
        );
        let mut next = self.cluster.clone();
        next.remove_machine(name);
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
            let before = self.cluster.clone();
            self.move_round(&round, to).await?;
            (self.say)("Waiting for them to catch up ...".into());
            try_join_all(round.iter().map(|&node| self.caught_up(node))).await?;
            round.into_iter().for_each(|node| self.release_folder(node, &before));
        }
        Ok(())
    }

    /// Waits for the replicas that an interrupted command may have left to catch up: those that
    /// have been moved, are on a machine that is up, and do not serve.
    pub async fn finish_moves(&mut self) -> Result<()> {
        for machine in self.destinations(None).await? {
            let mut nodes = placement::nodes_on(&self.cluster, &machine.name);
            nodes.retain(|&node| self.cluster.generation(node) > Some(0));
            let statuses = survey::statuses(&self.client, nodes.clone()).await;
            for status in statuses.iter().filter(|status| status.role != Role::Rejoining) {
                nodes.retain(|&node| node != status.node);
            }
            for node in &nodes {
                (self.say)(format!(
                    "Replica {node} has moved to {}, and does not serve yet.",
                    machine.name
                ));
            }
            self.move_seats(nodes, Some(&machine.name)).await?;
        }
        Ok(())
    }

    /// Says that the folder which `node` had `before` is no longer needed. Its replacement must have
    /// been seen to catch up.
    fn release_folder(&self, node: Node, before: &Cluster) {
        if self.cluster.generation(node) > before.generation(node) {
            let folder = replica_name(before, node);
            let machine = &before.machine_of(node).expect("it was checked").name;
            (self.say)(format!(
                "Replica {node} serves, so its folder {folder} on {machine} can be deleted."
            ));
        }
    }

    async fn move_round(&mut self, round: &[Node], to: Option<&str>) -> Result<()> {
        let has_arrived = |node| {
            to.is_some_and(|to| self.cluster.is_on(node, to))
                && self.cluster.check_addresses([node]).is_ok()
        };
        let movers: Vec<_> = round.iter().copied().filter(|&node| !has_arrived(node)).collect();
        if movers.is_empty() {
            return Ok(());
        }
        let destinations = self.destinations(to).await?;
        try_join_all(movers.iter().map(|&node| self.check_spare(node))).await?;

        let (mut plan, mut orders) = (self.cluster.clone(), Vec::new());
        for &node in &movers {
            let best = || Some(&*placement::best_other_machine(&plan, node, &destinations)?.name);
            let to = to.or_else(best).context("no other machine is up")?;
            orders.push((node, placement::plan_move(&mut plan, node, to)?));
        }
        let results = join_all(orders.into_iter().map(|(node, it)| self.order(node, it))).await;
        let before = self.cluster.clone();
        self.refresh().await?;
        results.into_iter().collect::<Result<()>>()?;
        // A leader may have stopped just after it answered, and its successor not yet know.
        let is_unheard = |now: &Cluster, node| now.generation(node) == before.generation(node);
        while movers.iter().any(|&node| is_unheard(&self.cluster, node)) {
            sleep(POLL).await;
            self.refresh().await?;
        }
        Ok(())
    }

    /// Has the shard of `node` commit a move.
    async fn order(&self, node: Node, order: Move) -> Result<()> {
        self.relieve(node).await;
        let start = Instant::now();
        while let Err(error) = self.client.ask(node.shard, Request::Move(order.clone())).await {
            if start.elapsed() > REFUSAL_MAX {
                return Err(error).with_context(|| format!("cannot move replica {node}"));
            }
            sleep(POLL).await;
        }
        let from = &self.cluster.placement(node).expect("the caller has checked").machine;
        (self.say)(format!("Replica {node} moves from {from} to {}.", order.machine));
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

    /// Fails unless the rest of `node`'s shard is a majority that is up and has its data. Its
    /// leader checks that too, but by then other shards may have moved their seats.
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
    async fn caught_up(&self, node: Node) -> Result<()> {
        let mut goal = None;
        loop {
            let clash = "somebody else has moved a replica to the same port; run this again";
            self.client.cluster().check_addresses([node]).ok().context(clash)?;
            let statuses = self.statuses(node.shard).await;
            let own =
                statuses.iter().find(|each| each.node == node && each.role != Role::Rejoining);
            if own.zip(goal).is_some_and(|(own, goal)| own.applied_index >= goal) {
                return Ok(());
            }
            goal = survey::leader_among(statuses).map(|leader| leader.applied_index);
            sleep(POLL).await;
        }
    }

    /// Takes all that any replica knows, and passes it on to those that are behind.
    async fn refresh(&mut self) -> Result<()> {
        let copies = self.described().await;
        let merged =
            copies.iter().chain([&self.cluster]).cloned().reduce(|all, it| all.merged(&it));
        let merged = merged.expect("ours is one");
        if copies.iter().any(|copy| copy.digest() != merged.digest()) {
            // Whoever misses this hears of it from a peer.
            self.ask_all(Request::Reconfigure(Box::new(merged.clone()))).await;
        }
        self.adopt(merged)
    }

    /// Spreads a change to the machines. Replicas that cannot be reached get it from their peers.
    async fn publish(&mut self, next: Cluster) -> Result<()> {
        next.check()?;
        let replies = self.ask_all(Request::Reconfigure(Box::new(next.clone()))).await;
        if replies.iter().any(Result::is_ok) {
            return self.adopt(next);
        }
        let errors = replies.into_iter().filter_map(Result::err);
        Err(most_telling(errors)).context("no replica took the change")
    }

    fn adopt(&mut self, cluster: Cluster) -> Result<()> {
        self.file.iter().try_for_each(|file| write_cluster(file, &cluster))?;
        if cluster != self.cluster {
            self.client = Client::new(cluster.clone(), self.options.clone())?;
            self.cluster = cluster;
        }
        Ok(())
    }

    async fn described(&self) -> Vec<Cluster> {
        survey::cluster_files(&self.client).await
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
