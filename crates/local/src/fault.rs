//! Faults on a dev cluster.
//!
//! Deaths, pauses and wipes are done to real processes from outside. A partition or a slow disk
//! would need privileges, so the replica imitates those itself when asked.
//!
//! A fault names a shard, but a process and a disk belong to a server. So on shared servers every
//! fault but a partition also strikes the other replicas of that server, as it would on a machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs, io,
    path::PathBuf,
    str::FromStr,
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::{sync::Mutex, time::sleep};
use tollgate_client::Client;
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Fault, Node, ReplicaStatus, Request, Role, Seat, ServerId, Trouble};

use crate::{
    Process, Supervisor,
    survey::{leader_among, statuses},
};

/// How long a fault waits for a leader to strike, or for a replica to take it.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long one replica may take to say how it is.
const ASK_MAX: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);
const SLOW_DISK_DEFAULT_MS: u64 = 500;
const TIME_MAX_MS: u64 = 3_600_000;

/// What to do to a shard. What a fault stops stays stopped until [`Heal`](Self::Heal).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// Kills its leader, and ends a hold on its elections.
    KillLeader,
    /// Freezes its leader.
    PauseLeader,
    /// Cuts its leader from its own followers. Clients and other shards still reach it.
    IsolateLeader,
    /// Kills replicas, the leader first, until fewer than half are running.
    LoseMajority,
    /// Kills every server in its home region.
    LoseHome,
    /// Kills a follower and deletes its server's data.
    WipeFollower,
    /// Slows every sync of its replicas' logs.
    SlowDisk,
    /// Ends all of the above.
    Heal,
}

impl Action {
    /// Every action.
    pub const ALL: [Self; 8] = [
        Self::KillLeader,
        Self::PauseLeader,
        Self::IsolateLeader,
        Self::LoseMajority,
        Self::LoseHome,
        Self::WipeFollower,
        Self::SlowDisk,
        Self::Heal,
    ];

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::KillLeader => "kill-leader",
            Self::PauseLeader => "pause-leader",
            Self::IsolateLeader => "isolate-leader",
            Self::LoseMajority => "lose-majority",
            Self::LoseHome => "lose-home",
            Self::WipeFollower => "wipe-follower",
            Self::SlowDisk => "slow-disk",
            Self::Heal => "heal",
        }
    }
}

impl FromStr for Action {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let found = Self::ALL.into_iter().find(|action| action.name() == text);
        found.with_context(|| {
            format!("an action is one of {}", Self::ALL.map(Self::name).join(", "))
        })
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A fault and its options. As JSON it is the body of `POST /v1/faults`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRequest {
    /// What to do.
    pub action: Action,
    /// To which shard.
    pub shard: ShardId,
    /// For `isolate-leader`, how long to hold off the election that would replace the leader. For
    /// `slow-disk`, how long to hold up each sync.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_ms: Option<u64>,
    /// For `wipe-follower` and `slow-disk`, which replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seat: Option<Seat>,
}

impl FaultRequest {
    /// The fault with no options.
    pub fn new(action: Action, shard: ShardId) -> Self {
        Self { action, shard, hold_ms: None, seat: None }
    }
}

/// Makes faults, and finds out whom to make them on.
pub(crate) struct Saboteur {
    client: Client,
    /// A place for each replica that there could ever be. A half that has none is with its original's server.
    replicas: BTreeMap<Node, OnceLock<Server>>,
    /// One fault at a time on each shard, and whether its elections may be on hold.
    holds: Vec<Mutex<bool>>,
    /// One wipe at a time, since that of a shared server takes a disk from many shards.
    wiping: Mutex<()>,
}

/// The server that runs a replica.
struct Server {
    id: ServerId,
    process: Process,
    dir: PathBuf,
}

impl Saboteur {
    pub fn new(supervisor: &Supervisor, client: &Client) -> Self {
        let cluster = supervisor.cluster();
        let seats_of = |shard| (0..cluster.seat_count()).map(move |seat| Node { shard, seat });
        let nodes = (0..Cluster::SHARDS_MAX as ShardId).flat_map(seats_of);
        let this = Self {
            client: client.with_deadline(ASK_MAX),
            replicas: nodes.map(|node| (node, OnceLock::new())).collect(),
            holds: cluster.shards.iter().map(|_| Mutex::new(false)).collect(),
            wiping: Mutex::default(),
        };
        this.add_servers(supervisor);
        this
    }

    /// Takes note of the servers of all the replicas that the supervisor knows.
    pub fn add_servers(&self, supervisor: &Supervisor) {
        let cluster = supervisor.cluster();
        for node in cluster.nodes() {
            self.replicas[&node].get_or_init(|| {
                let id = supervisor.layout().server_of(cluster, node);
                let (process, dir) =
                    (supervisor.servers()[&id].clone(), supervisor.folder().server(cluster, &id));
                Server { id, process, dir }
            });
        }
    }

    /// Makes a fault, and once it is in force says what was done.
    pub async fn strike(&self, request: FaultRequest) -> Result<String> {
        let FaultRequest { shard, hold_ms, seat, .. } = request;
        if usize::from(shard) >= self.holds.len() {
            crate::doubling::refresh(&self.client).await;
        }
        self.check(request)?;
        let mut held = self.holds[usize::from(shard) % self.holds.len()].lock().await;
        match request.action {
            Action::KillLeader => self.kill_leader(shard, std::mem::take(&mut held)).await,
            Action::PauseLeader => {
                let leader = self.leader(shard).await?;
                self.process(leader).pause().await;
                Ok(format!(
                    "paused replica {leader}, which led shard {shard}{}",
                    self.also(&[leader])
                ))
            }
            Action::IsolateLeader => {
                *held |= hold_ms.is_some();
                self.isolate_leader(shard, hold_ms).await
            }
            Action::LoseMajority => Ok(self.lose_majority(shard).await),
            Action::LoseHome => self.lose_home(shard).await,
            Action::WipeFollower => self.wipe_follower(shard, seat).await,
            Action::SlowDisk => {
                let delay_ms = hold_ms.unwrap_or(SLOW_DISK_DEFAULT_MS);
                let mut nodes = self.running(shard);
                nodes.retain(|node| seat.is_none_or(|seat| seat == node.seat));
                self.tell(&nodes, Fault::SlowDisk(delay_ms)).await?;
                Ok(format!(
                    "each sync takes {delay_ms} ms longer on {}{}",
                    listed(&nodes),
                    self.also(&nodes)
                ))
            }
            Action::Heal => {
                *held = false;
                let nodes = self.nodes(shard).chain(self.one_of_each_server_at_home(shard));
                join_all(nodes.map(|node| self.process(node).start())).await;
                self.tell(&self.running(shard), Fault::Heal).await?;
                Ok(format!("healed shard {shard}"))
            }
        }
    }

    fn check(&self, FaultRequest { action, shard, hold_ms, seat }: FaultRequest) -> Result<()> {
        let (shards, seats) = (self.client.current().shard_count(), self.nodes(shard).count());
        ensure!(seats > 0, "there is no shard {shard}; they are 0 to {}", shards - 1);
        ensure!(usize::from(seat.unwrap_or(0)) < seats, "the seats are 0 to {}", seats - 1);
        ensure!(hold_ms.unwrap_or(0) <= TIME_MAX_MS, "a hold may last an hour at most");
        let needs_followers = matches!(action, Action::IsolateLeader | Action::WipeFollower);
        ensure!(seats > 1 || !needs_followers, "{action} needs --replicas 3 or 5");
        Ok(())
    }

    async fn kill_leader(&self, shard: ShardId, held: bool) -> Result<String> {
        let leader = self.leader(shard).await?;
        self.process(leader).kill().await;
        if held {
            self.tell(&self.running(shard), Fault::HoldElections(0)).await?;
        }
        Ok(format!("killed replica {leader}, which led shard {shard}{}", self.also(&[leader])))
    }

    async fn isolate_leader(&self, shard: ShardId, hold_ms: Option<u64>) -> Result<String> {
        let mut leader = self.leader(shard).await?;
        let mut held = String::new();
        if let Some(hold_ms) = hold_ms {
            self.tell(&self.running(shard), Fault::HoldElections(hold_ms)).await?;
            // It may have changed while the hold was on its way.
            leader = self.leader(shard).await?;
            held = format!("; it stays in office for {:?}", Duration::from_millis(hold_ms));
        }
        self.tell(&[leader], Fault::Isolate).await?;
        Ok(format!("cut replica {leader}, which leads shard {shard}, from its followers{held}"))
    }

    async fn lose_majority(&self, shard: ShardId) -> String {
        let leader = self.present_leader(shard).await.map(|status| status.node);
        // One that has crashed counts too, for it is about to be restarted.
        let mut victims: Vec<_> = self.nodes(shard).filter(|&n| self.process(n).is_due()).collect();
        victims.sort_by_key(|&node| Some(node) != leader);
        victims.truncate(victims.len().saturating_sub(self.nodes(shard).count() / 2));
        join_all(victims.iter().map(|&node| self.process(node).kill())).await;
        format!(
            "killed {}, so shard {shard} has no majority{}",
            listed(&victims),
            self.also(&victims)
        )
    }

    async fn lose_home(&self, shard: ShardId) -> Result<String> {
        let cluster = self.client.cluster();
        let home = cluster.settings.homes.of_shard(shard);
        let home = home.context("lose-home needs a cluster that was started with --homes")?;
        let victims = self.one_of_each_server_at_home(shard);
        join_all(victims.iter().map(|&node| self.process(node).kill())).await;
        Ok(format!("killed region {home}, the home of shard {shard}{}", self.also(&victims)))
    }

    /// A replica of each server in the home of `shard`, if it has a home.
    fn one_of_each_server_at_home(&self, shard: ShardId) -> Vec<Node> {
        let cluster = self.client.cluster();
        let home = cluster.settings.homes.of_shard(shard);
        let is_there = |&node: &Node| cluster.machine_of(node).map(|it| &*it.zone) == home;
        let by_server = cluster.nodes().filter(is_there).map(|node| (&self.server(node).id, node));
        BTreeMap::from_iter(by_server).into_values().collect()
    }

    async fn wipe_follower(&self, shard: ShardId, seat: Option<Seat>) -> Result<String> {
        // A leader has all that is committed, so while there is one this destroys no last copy.
        let leader = self.leader(shard).await?;
        let follower = match seat {
            Some(seat) => Some(Node { shard, seat }).filter(|&node| node != leader),
            None => self.running(shard).into_iter().rfind(|&node| node != leader),
        };
        let follower = follower.context("there is no such follower")?;
        let _one_at_a_time = self.wiping.lock().await;
        if self.server(follower).id.is_shared() {
            self.check_can_spare(&self.server(follower).id).await?;
        }
        self.wipe(follower).await?;
        let also = self.also(&[follower]);
        Ok(format!(
            "killed replica {follower} and deleted its data{also}; `heal` brings it back empty"
        ))
    }

    /// Fails unless every shard on `server` has a majority that serves from other disks. The server
    /// may lead some of them, and others may have lost a disk already.
    async fn check_can_spare(&self, server: &ServerId) -> Result<()> {
        let is_on = |node: &Node| self.server(*node).id == *server;
        let shards: BTreeSet<_> =
            self.client.cluster().nodes().filter(is_on).map(|it| it.shard).collect();
        let check = async |shard| {
            let (statuses, seats) = (self.statuses(shard).await, self.nodes(shard).count());
            let serves = |it: &&ReplicaStatus| it.role != Role::Rejoining && !is_on(&it.node);
            let others = statuses.iter().filter(serves).count();
            ensure!(
                others > seats / 2,
                "wiping {server} would leave shard {shard} with only {others} of {seats} replicas \
                 serving, and could lose commits; heal first, or use more --machines"
            );
            Ok(())
        };
        try_join_all(shards.into_iter().map(check)).await.map(drop)
    }

    pub async fn wipe(&self, node: Node) -> Result<()> {
        let Server { process, dir, .. } = self.server(node);
        process.kill().await;
        match fs::remove_dir_all(dir) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(error).context(format!("cannot delete {}", dir.display()))
            }
            _ => Ok(()),
        }
    }

    /// Names the shared servers that a fault has struck along with `nodes`, if there are any.
    fn also(&self, nodes: &[Node]) -> String {
        let machine = |node: &Node| match &self.server(*node).id {
            ServerId::Machine(name) => Some(name.as_str()),
            ServerId::Replica(_) => None,
        };
        let machines = Vec::from_iter(BTreeSet::from_iter(nodes.iter().filter_map(machine)));
        match machines[..] {
            [] => String::new(),
            _ => format!(" (this strikes every replica on {})", machines.join(", ")),
        }
    }

    /// Has each of `nodes` take `fault`, waiting for those that are still starting.
    async fn tell(&self, nodes: &[Node], fault: Fault) -> Result<()> {
        let start = Instant::now();
        let tell = async |node| {
            while let Err(error) = self.client.ask_node(node, Request::Fault(fault)).await {
                ensure!(start.elapsed() < PATIENCE, "replica {node} does not answer: {error}");
                sleep(POLL).await;
            }
            Ok(())
        };
        try_join_all(nodes.iter().copied().map(tell)).await.map(drop)
    }

    pub async fn leader(&self, shard: ShardId) -> Result<Node> {
        let start = Instant::now();
        loop {
            if let Some(status) = self.present_leader(shard).await {
                return Ok(status.node);
            }
            let has_majority = self.running(shard).len() > self.nodes(shard).count() / 2;
            if !has_majority || start.elapsed() > PATIENCE {
                bail!("shard {shard} has no leader; try `tollgate fault heal --shard {shard}`");
            }
            sleep(POLL).await;
        }
    }

    /// What keeps the shard from being ready, if anything does.
    pub async fn lack(&self, shard: ShardId) -> Option<String> {
        let statuses = self.statuses(shard).await;
        // One that has just rejoined hears of its leader up to a heartbeat later.
        let serves = |status: &ReplicaStatus| {
            status.role != Role::Rejoining
                && !matches!(status.trouble, Some(Trouble::NoLeader { .. }))
        };
        let is_up = |node: Node| statuses.iter().any(|it| it.node == node && serves(it));
        let is_due = |node: &Node| self.process(*node).is_due();
        if let Some(late) = self.nodes(shard).filter(is_due).find(|&node| !is_up(node)) {
            return Some(format!("replica {late} has not come up"));
        }
        match leader_among(statuses).and_then(|status| status.leader) {
            None => Some(format!("shard {shard} has no leader")),
            Some(leader) => {
                leader.links_down.first().map(|peer| format!("shard {shard} has no link to {peer}"))
            }
        }
    }

    /// Waits until the shard has no instant transfer that has not committed.
    pub async fn quiet(&self, shard: ShardId) {
        let exposure = async || Some(self.present_leader(shard).await?.leader?.exposure_count);
        while exposure().await.is_some_and(|count| count > 0) {
            sleep(POLL).await;
        }
    }

    async fn present_leader(&self, shard: ShardId) -> Option<ReplicaStatus> {
        leader_among(self.statuses(shard).await)
    }

    async fn statuses(&self, shard: ShardId) -> Vec<ReplicaStatus> {
        statuses(&self.client, self.running(shard)).await
    }

    fn process(&self, node: Node) -> &Process {
        &self.server(node).process
    }

    fn server(&self, node: Node) -> &Server {
        let original = Node { shard: node.shard % self.holds.len() as ShardId, ..node };
        [node, original].iter().find_map(|it| self.replicas[it].get()).expect("it began with that")
    }

    fn nodes(&self, shard: ShardId) -> impl Iterator<Item = Node> {
        let cluster = self.client.cluster();
        let seats = if shard < cluster.shard_count() { cluster.seat_count() } else { 0 };
        (0..seats).map(move |seat| Node { shard, seat })
    }

    fn running(&self, shard: ShardId) -> Vec<Node> {
        self.nodes(shard).filter(|&node| self.process(node).is_running()).collect()
    }
}

fn listed(nodes: &[Node]) -> String {
    let names: Vec<_> = nodes.iter().map(Node::to_string).collect();
    match names.len() {
        0 => "no replica".into(),
        1 => format!("replica {}", names[0]),
        _ => format!("replicas {}", names.join(", ")),
    }
}
