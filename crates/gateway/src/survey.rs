//! Asking replicas how they are, no more often than they can bear.
//!
//! A survey is made with one caller's token and then shown to others, so each caller's token is
//! first checked by a replica: the gateway cannot do that itself. If any replica refuses a survey,
//! that says something of the token, so it is shown only to callers with the same one.
//!
//! A replica takes a connection's requests in order. So a survey has its own connections, or a leader
//! with a queue of the gateway's payments would seem to be down.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use tokio::{sync::Mutex, time::sleep};
use tollgate_client::Client;
use tollgate_ledger::{Scope, ShardId, TokenId};
use tollgate_wire::{
    Cluster, Node, Refusal, ReplicaStatus, Reply, Request, Seat, Settings, clock, upgrade,
};

use crate::{
    api::{Checkpoint, Code, Problem},
    silence::{self, Liveness},
    tokens,
};

/// How long a survey is shown.
const FRESH: Duration = Duration::from_millis(400);
/// A replica that takes longer counts as down.
pub const REPLICA_WAIT: Duration = Duration::from_secs(1);
/// The gateway beside a replica that takes this long is asked meanwhile, so that a dead machine costs only one wait.
const LOOK_AFTER: Duration = Duration::from_millis(200);
/// How many replicas are asked at once to check a token when a leader will not.
const TOKEN_CHECKERS: usize = 8;
/// The time over which the others are asked too, until one gives a verdict.
const CHECKERS_SPREAD: Duration = Duration::from_millis(400);

/// What some replicas said.
#[derive(Clone)]
pub struct Survey {
    /// The cluster file that says where they were asked.
    pub cluster: Arc<Cluster>,
    /// When they were asked, in Unix time.
    pub at_ms: u64,
    /// Each one asked, and its answer if it gave one.
    pub replicas: BTreeMap<Node, Option<Box<ReplicaStatus>>>,
    /// Those that run, but would not answer this caller.
    pub refused: BTreeSet<Node>,
    /// The machines whose gateways answer, among those with a replica that does not.
    pub running: BTreeMap<String, Liveness>,
    /// The latest checkpoint summed, if it falls to this survey to tell it.
    pub checkpoint: Option<Checkpoint>,
    /// The number of a later checkpoint, which no token that has asked so far may add up.
    unsummed: Option<u64>,
    finished: Instant,
}

impl Survey {
    /// Adds up the later checkpoint, unless the caller's token is tied to wallets, or a shard refuses it.
    async fn summed_by(mut self, caller: &Client) -> Self {
        let Some(number) = self.unsummed else { return self };
        match sum(caller, number).await {
            Err(error)
                if matches!(
                    error.refusal(),
                    Some(Refusal::OutOfRange(_) | Refusal::Unauthenticated | Refusal::Forbidden(_))
                ) => {}
            summed => (self.checkpoint, self.unsummed) = (summed.ok().or(self.checkpoint), None),
        }
        self
    }

    fn predates_doubling(&self, caller: &Client) -> bool {
        self.cluster.doublings < caller.cluster().doublings
    }

    /// Those that answered.
    pub fn up(&self) -> impl Iterator<Item = &ReplicaStatus> + Clone {
        self.replicas.values().filter_map(Option::as_deref)
    }

    pub fn versions(&self) -> upgrade::Survey<'_> {
        upgrade::Survey::new(&self.cluster, self.up())
    }

    /// Those of one shard that answered.
    pub fn of_shard(&self, shard: ShardId) -> impl Iterator<Item = &ReplicaStatus> + Clone {
        let seats = Node { shard, seat: 0 }..=Node { shard, seat: u8::MAX };
        self.replicas.range(seats).filter_map(|(_, status)| status.as_deref())
    }

    /// A shard's leader. One that a later term has deposed may not know it yet.
    pub fn leader(&self, shard: ShardId) -> Option<&ReplicaStatus> {
        let term = self.of_shard(shard).map(|status| status.leadership.term).max()?;
        self.of_shard(shard).find(|each| each.leader.is_some() && each.leadership.term == term)
    }

    /// The settings that a shard's leader goes by, or those of each replica if it has none.
    pub fn settings(&self, shard: ShardId) -> impl Iterator<Item = &Settings> + Clone {
        let leader = self.leader(shard).map(|leader| leader.node);
        let deciding = move |each: &&ReplicaStatus| leader.is_none_or(|node| node == each.node);
        self.of_shard(shard).filter(deciding).map(|each| &each.settings)
    }
}

/// Surveys the replicas of one machine, or of all.
pub struct Surveyor {
    /// Carries no payments.
    client: Client,
    machine: Option<String>,
    /// The latest that anyone may be shown, and the fresh ones that are for one token only.
    latest: Mutex<BTreeMap<Option<TokenId>, Arc<Survey>>>,
    turn: AtomicUsize,
}

impl Surveyor {
    pub fn new(client: Client, machine: Option<String>) -> Self {
        Self { client, machine, latest: Mutex::default(), turn: AtomicUsize::new(0) }
    }

    /// A recent survey, if `caller` may read. The sums of a checkpoint take a leader's word for that.
    pub async fn survey(&self, caller: &Client) -> Result<Arc<Survey>, Problem> {
        let caller = caller.with_deadline(REPLICA_WAIT);
        match tokens::authorize(&caller, Scope::Read).await {
            Err(problem) if problem.is_transient() => {
                self.check_token_without_leader(&caller).await?;
                let survey = Survey::clone(&*self.recent(&caller).await);
                Ok(Arc::new(Survey { checkpoint: None, ..survey }))
            }
            Err(problem) => Err(problem),
            Ok(()) => Ok(self.recent(&caller).await),
        }
    }

    async fn recent(&self, caller: &Client) -> Arc<Survey> {
        // Held throughout, so that however many ask, one survey is under way.
        let mut latest = self.latest.lock().await;
        let is_fresh = |survey: &Survey| {
            clock::now() - survey.finished < FRESH && !survey.predates_doubling(caller)
        };
        latest.retain(|owner, survey| owner.is_none() || is_fresh(survey));
        let token = Some(caller.token_id());
        let owner = token.filter(|_| latest.contains_key(&token));
        if let Some(survey) = latest.get_mut(&owner).filter(|survey| is_fresh(survey)) {
            if survey.unsummed.is_some() {
                *survey = Survey::clone(survey).summed_by(caller).await.into();
            }
            return survey.clone();
        }
        let known = latest.get(&None).and_then(|survey| survey.checkpoint.clone());
        let mut survey = Arc::new(self.ask_all(caller, known.clone()).await);
        if survey.predates_doubling(caller) {
            // An idle gateway hears of it only by asking.
            survey = Arc::new(self.ask_all(&caller.current(), known).await);
        }
        latest.insert(token.filter(|_| !survey.refused.is_empty()), survey.clone());
        survey
    }

    /// Only a leader is sure to know of the latest revocation. But status matters most when there
    /// is none, so then any replica's word will do.
    async fn check_token_without_leader(&self, caller: &Client) -> Result<(), Problem> {
        let verdict = |reply: Result<Reply, tollgate_client::Error>| {
            Some(reply.map(drop).map_err(Problem::from))
                .filter(|verdict| !verdict.as_ref().is_err_and(Problem::is_transient))
        };
        let cluster = caller.cluster();
        let mut nodes = Vec::from_iter(cluster.nodes());
        let (count, turn) = (nodes.len(), self.turn.fetch_add(1, Ordering::Relaxed));
        nodes.rotate_left(turn % count);
        let pause = CHECKERS_SPREAD / count.div_ceil(TOKEN_CHECKERS) as u32;
        let ask = async |(place, node): (usize, Node)| {
            sleep(pause * (place / TOKEN_CHECKERS) as u32).await;
            caller.ask_node(node, Request::Status).await
        };
        let mut replies: FuturesUnordered<_> = nodes.into_iter().enumerate().map(ask).collect();
        while let Some(reply) = replies.next().await {
            if let Some(verdict) = verdict(reply) {
                return verdict;
            }
        }
        Err(Problem::new(Code::Unavailable, "no replica could be reached to check the token"))
    }

    /// Each replica in turn, so that one that is down delays nothing for long.
    fn take_turn(&self, cluster: &Cluster) -> Node {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let (shards, seats) =
            (usize::from(cluster.shard_count()), usize::from(cluster.seat_count()));
        Node { shard: (turn % shards) as ShardId, seat: (turn / shards % seats) as Seat }
    }

    async fn ask_all(&self, caller: &Client, known: Option<Checkpoint>) -> Survey {
        let direct = &caller.through(&self.client);
        direct.learn_cluster(&caller.cluster());
        let cluster = direct.cluster();
        let is_ours = |&node: &Node| {
            self.machine.is_none()
                || self.machine.as_ref() == cluster.placement(node).map(|place| &place.machine)
        };
        // Each is made only if somebody awaits it.
        let machines = cluster.machines.iter().filter(|_| self.machine.is_none());
        let looks =
            machines.map(|it| (&*it.name, silence::look_at_machine(direct, &it.name).shared()));
        let looks = BTreeMap::from_iter(looks);
        let ask = async |node| {
            let look = async || looks.get(&*cluster.placement(node)?.machine)?.clone().await;
            let early = sleep(LOOK_AFTER).then(|()| look()).then(|_| std::future::pending());
            let reply = tokio::select! {
                reply = direct.ask_node(node, Request::Status) => reply,
                never = early => never,
            };
            if reply.as_ref().is_err_and(|it| it.refusal().is_none()) {
                look().await;
            }
            (node, reply)
        };
        // For the next survey: a replica that has moved here is this machine's to report.
        let (refresher, node) = (caller.clone(), self.take_turn(&cluster));
        tokio::spawn(async move { refresher.refresh_cluster(node).await });

        let at_ms = crate::time::unix_ms();
        let (mut replicas, mut refused) = (BTreeMap::new(), BTreeSet::new());
        for (node, reply) in join_all(cluster.nodes().filter(is_ours).map(ask)).await {
            let status = replicas.entry(node).or_default();
            match reply {
                // If the seat has moved meanwhile, either of its holders may have answered.
                _ if direct.cluster().has_moved(node, &cluster) => {}
                Ok(Reply::Status(answer)) => *status = Some(answer),
                Err(error) if error.refusal().is_some() => _ = refused.insert(node),
                Ok(_) | Err(_) => {}
            }
        }
        let running =
            looks.into_iter().filter_map(|(name, it)| Some((name.into(), it.peek()?.clone()?)));
        let running = running.collect();
        caller.learn_cluster(&direct.cluster());
        let finished = clock::now();
        let mut survey = Survey {
            cluster,
            at_ms,
            replicas,
            refused,
            running,
            checkpoint: None,
            unsummed: None,
            finished,
        };

        // Among the machines, the one that leads shard 0 tells the equation.
        if self.machine.is_none() || survey.leader(0).is_some() {
            let leaders = survey.up().filter(|status| status.leader.is_some());
            let number = leaders.map(|leader| leader.checkpoint).min().unwrap_or(0);
            let is_new = number > known.as_ref().map_or(0, |known| known.number);
            // A sum would wait for a shard without a leader, and the survey would be stale when shown.
            let is_led = |shard| self.machine.is_some() || survey.leader(shard).is_some();
            let can_sum = is_new && (0..survey.cluster.shard_count()).all(is_led);
            (survey.checkpoint, survey.unsummed) = (known, can_sum.then_some(number));
            survey = survey.summed_by(caller).await;
        }
        Survey { finished: clock::now(), ..survey }
    }
}

/// The equation at a checkpoint, if every shard has cut it and can be reached.
async fn sum(caller: &Client, number: u64) -> Result<Checkpoint, tollgate_client::Error> {
    let caller = &caller.current();
    let ask = async |shard| {
        let first = caller.ask(shard, Request::Checkpoint(number)).await?;
        caller.whole_cut(shard, number, first).await
    };
    // One shard comes first, so that a token which is refused troubles no other.
    let mut cuts = vec![ask(0).await?];
    cuts.extend(try_join_all((1..caller.shard_count()).map(ask)).await?);
    Ok(tollgate_client::Checkpoint::new(number, cuts).into())
}

#[cfg(test)]
pub fn idle_follower() -> ReplicaStatus {
    ReplicaStatus {
        node: Node { shard: 0, seat: 0 },
        role: tollgate_wire::Role::Follower,
        trouble: None,
        silent: Vec::new(),
        leadership: Default::default(),
        last_index: 1,
        applied_index: 1,
        last_event: 0,
        last_event_leader: (0, 0),
        forks: Vec::new(),
        wallets: 0,
        holds: 0,
        checkpoint: 0,
        diverged: false,
        keeps_mark: true,
        is_disk_full: false,
        vacant: Vec::new(),
        room: None,
        is_reconciled: true,
        resharding: None,
        predates_doubling: false,
        settings: Default::default(),
        overridden: Vec::new(),
        store: None,
        unread_history: None,
        unread_log: None,
        versions: Default::default(),
        leader: None,
        counters: Default::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routes::status_by;

    #[tokio::test]
    async fn a_survey_from_before_a_move_is_not_shown_under_the_name_of_the_new_machine() {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [
                { name = "old", host = "127.0.0.1", zone = "z", gateway_port = 1 },
                { name = "new", host = "127.0.0.2", zone = "z", gateway_port = 1 },
            ]
            shards = [{ seats = [{ machine = "old", port = 2 }] }]
        "#;
        let client = Client::new(file.parse().unwrap(), Default::default()).unwrap();
        let (cluster, replicas) = (client.cluster(), BTreeMap::new());
        // It stays fresh however slowly this runs.
        let finished = Instant::now() + Duration::from_secs(3_600);
        let survey = Survey {
            cluster,
            at_ms: 0,
            replicas,
            refused: BTreeSet::new(),
            running: BTreeMap::new(),
            checkpoint: None,
            unsummed: None,
            finished,
        };
        let surveyor = Surveyor::new(client.clone(), None);
        surveyor.latest.lock().await.insert(None, Arc::new(survey));

        let mut moved = Cluster::clone(&client.cluster());
        moved.move_seat(Node { shard: 0, seat: 0 }, "new", 2, &[0; 32]);
        client.learn_cluster(&moved);
        let Ok(status) = status_by(&surveyor, &client).await else { panic!("it has no tokens") };
        assert_eq!(status.shards[0].replicas[0].machine, "old");
    }
}
