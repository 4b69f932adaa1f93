//! Seeing one seat's move through, until its new replica has caught up.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::time::sleep;
use tollgate_client::{Client, Options};
use tollgate_wire::{
    Cluster, CopyProgress, Move, Node, ReplicaStatus, Reply, Request, Role, Trouble,
};

use super::{POLL, wait_until_up};
use crate::{
    placement::{self, Risk, Step},
    survey,
};

const HANDOVER_MAX: Duration = Duration::from_secs(10);
/// How long a refused move is asked for again. A leader that is new has yet to hear its followers.
const REFUSAL_MAX: Duration = Duration::from_secs(5);
/// How long a move waits for another of its shard that cannot advance, before it calls that one off by
/// beginning. It outlasts the longest pause before a joiner is restarted.
const GIVE_WAY_MAX: Duration = Duration::from_secs(5);
/// How often a move that takes long says what it is waiting for.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// How often a move looks whether a replica that it needs has gone down.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that takes this long over one sync counts as hung.
const HUNG_SYNC_MS: u64 = 10_000;
/// A replica that is in trouble at this many looks in a row counts as stuck.
const TROUBLED_LOOKS_MAX: u32 = 10;

/// A copy that has no room at this many looks is given up. Its machine has deleted it by then.
const ROOMLESS_LOOKS_MAX: u32 = 6;

/// A seat that must move before the others of its shard.
pub(super) struct Blocker {
    pub node: Node,
    /// Whether it has long been in trouble. It then moves as if it were down, although it answers.
    pub is_stuck: bool,
}

/// What a move was planned with. Somebody else may move seats of its shard meanwhile.
pub(super) struct Plan {
    pub risk: Risk,
    /// The steps of its shard that follow it.
    pub later: Vec<Step>,
    /// The cluster before the first step.
    pub start: Arc<Cluster>,
}

#[derive(Clone)]
pub(super) struct OneMove {
    pub client: Client,
    pub options: Options,
    pub node: Node,
    pub say: fn(String),
}

impl OneMove {
    /// The new replica copies the shard first, unless `at_once` is set, or its present
    /// holder is of no use to the shard anyway. It fails if other moves have spoilt the `plan`.
    pub async fn carry_out(&self, order: Move, plan: &Plan, at_once: bool) -> Result<()> {
        let cluster = self.client.cluster();
        let machine =
            cluster.machine(&order.machine).context("a machine has been taken out meanwhile")?;
        wait_until_up(machine, self.say).await;
        // A seat that only changes its port cannot run twice on its machine.
        let copies_first = !at_once
            && !cluster.is_on(self.node, &order.machine)
            && (self.is_sound().await || self.is_sound().await);
        if copies_first {
            self.give_way().await;
        } else {
            self.relieve().await;
        }
        // A move to that machine which this misses has chosen the same port, so the leader refuses one.
        self.learn_cluster().await;
        ensure!(
            placement::risk(&self.client.cluster(), self.node, machine) <= plan.risk,
            "somebody else has moved a seat of shard {} to {} or its zone; run this again",
            self.node.shard,
            machine.name
        );
        self.check_home(&order, plan)?;
        if copies_first {
            self.copy_and_move(&order).await?;
        } else {
            self.insist(Request::Move(order.clone())).await?;
            // A leader may have stopped just after it answered, and its successor not yet know.
            while !self.has_moved(&order).await? {
                sleep(POLL).await;
            }
        }
        self.catch_up().await?;
        // Another move may have committed between that check and this move.
        self.check_home(&order, plan)
    }

    /// Fails if the shard would have no seat left in its home after this move and the later ones.
    fn check_home(&self, order: &Move, plan: &Plan) -> Result<()> {
        let (mut end, shard) = (Cluster::clone(&self.client.cluster()), self.node.shard);
        let later = plan.later.iter().map(|it| (it.node.seat, &it.to));
        for (seat, to) in [(order.seat, &order.machine)].into_iter().chain(later) {
            end.shards[usize::from(shard)].seats[usize::from(seat)].machine.clone_from(to);
        }
        match placement::emptied_home(shard, &plan.start, &end) {
            Some(home) => bail!(
                "somebody else has moved a seat of shard {shard} too, and together the moves leave it no \
                 replica in its home, {home}; move one of its replicas to a machine there, and run this again"
            ),
            None => Ok(()),
        }
    }

    /// Whether the present holder answers, has its shard's books, and can add to them.
    pub async fn is_sound(&self) -> bool {
        let statuses = survey::statuses(&self.client, [self.node]).await;
        statuses.iter().any(|it| !it.diverged && !it.trouble.as_ref().is_some_and(is_stuck))
    }

    /// Returns one of the `later` seats once that stays in trouble, or is down while this one is
    /// sound, and if this one is still in its `generation`. The leader would then never let this one move.
    pub async fn held_up_by(&self, generation: u32, later: &[Node]) -> Blocker {
        let mut troubled_looks = vec![0; later.len()];
        loop {
            sleep(WATCH_INTERVAL).await;
            let mut well = self.statuses().await;
            well.retain(|it| matches!(it.trouble, None | Some(Trouble::Stalled { .. })));
            // A trouble that most have, as under a heavy load, is no reason to change places.
            let are_most_well = well.len() > self.seats().count() / 2;
            for (&node, looks) in later.iter().zip(&mut troubled_looks) {
                let other = Self { node, ..self.clone() };
                let is_troubled = are_most_well && well.iter().all(|it| it.node != node);
                *looks = if is_troubled { *looks + 1 } else { 0 };
                let is_stuck = *looks >= TROUBLED_LOOKS_MAX;
                if (is_stuck || !other.is_sound().await && self.is_sound().await)
                    && self.client.cluster().generation(self.node) == Some(generation)
                {
                    return Blocker { node, is_stuck };
                }
            }
        }
    }

    /// Returns once `machine` has been taken out of the cluster. No replica will then serve there.
    pub async fn removal_of(&self, machine: &str) {
        while !self.client.cluster().has_removed(machine) {
            sleep(WATCH_INTERVAL).await;
            self.learn_cluster().await;
        }
    }

    /// Returns once machine `to` has long had no room for the copy. If the old replica still has the seat,
    /// it keeps it.
    pub async fn lack_of_room(&self, to: &str) -> anyhow::Error {
        let (node, mut looks) = (self.node, 0);
        loop {
            sleep(WATCH_INTERVAL).await;
            let cluster = self.client.cluster();
            let is_joining = cluster.joiner_of(node).is_some_and(|it| it.machine == to);
            let status = match is_joining {
                true => survey::joiner_status(&cluster, &self.options, node).await,
                false if cluster.is_on(node, to) => {
                    survey::statuses(&self.client, [node]).await.pop()
                }
                false => None,
            };
            let Some(room) = status.and_then(|it| it.room) else { continue };
            looks = room.lack.map_or(0, |_| looks + 1);
            let Some(lack) = room.lack.filter(|_| looks >= ROOMLESS_LOOKS_MAX) else { continue };
            if is_joining && let Err(error) = self.call_off().await {
                (self.say)(format!("The move of replica {node} goes on waiting: {error:#}"));
            }
            return anyhow!(
                "replica {node} has no room on machine {to}, which needs {lack}; make room and run \
                 this again, or move {node} to another machine"
            );
        }
    }

    /// Calls off the seat's joiner, if it has one.
    pub async fn call_off(&self) -> Result<()> {
        let (cluster, seat) = (self.client.cluster(), self.node.seat);
        if cluster.joiner_of(self.node).is_some() {
            let it = cluster.placement(self.node).expect("it has a seat").clone();
            let stay = Move { seat, generation: it.generation, machine: it.machine, port: it.port };
            self.insist(Request::CopyAndMove(stay)).await?;
            self.learn_cluster().await;
            (self.say)(format!("The move of replica {} is called off.", self.node));
        }
        Ok(())
    }

    /// A shard has one joiner, so two operators who both keep trying would call off each other's moves
    /// for good. So this waits for another seat's move, however long its copy takes. But that move
    /// would never end if its joiner is down, or if it waits for this very seat to be well.
    async fn give_way(&self) {
        let (mut advanced_at, mut report_at) = (Instant::now(), Instant::now() + REPORT_INTERVAL);
        while advanced_at.elapsed() < GIVE_WAY_MAX {
            // The leader's file is the latest, and this finds the leader.
            self.client.ask(self.node.shard, Request::Ping).await.ok();
            self.learn_cluster().await;
            let joining = self.client.cluster().joining(self.node.shard).map(|(node, _)| node);
            let Some(other) = joining.filter(|&it| it != self.node) else { return };
            let statuses = self.statuses().await;
            let is_well = statuses.iter().any(|it| it.node == self.node && it.trouble.is_none());
            if is_well && survey::leader_among(statuses).and_then(|it| it.leader?.joiner).is_some()
            {
                advanced_at = Instant::now();
            }
            if Instant::now() >= report_at {
                report_at += REPORT_INTERVAL;
                (self.say)(format!(
                    "Replica {} waits for the move of {other}. To call that off, move {other} to \
                     the machine that has it now.",
                    self.node
                ));
            }
            sleep(POLL).await;
        }
    }

    async fn copy_and_move(&self, order: &Move) -> Result<()> {
        let (node, mut has_begun) = (self.node, false);
        let mut report_at = Instant::now() + REPORT_INTERVAL;
        loop {
            if !has_begun {
                self.insist(Request::CopyAndMove(order.clone())).await?;
            }
            if self.has_moved(order).await? {
                return Ok(());
            }
            let cluster = self.client.cluster();
            let is_joining = cluster.joiner_of(node).is_some_and(|it| it.machine == order.machine);
            ensure!(is_joining || !has_begun, "somebody else has called off the move of {node}");
            has_begun = is_joining;
            if Instant::now() >= report_at {
                report_at += REPORT_INTERVAL;
                let why = self.why_waiting(&order.machine).await;
                (self.say)(format!("Replica {node} is still moving: {why}."));
            }
            sleep(2 * POLL).await;
        }
    }

    async fn why_waiting(&self, to: &str) -> String {
        let statuses = self.statuses().await;
        let serves = |node| statuses.iter().any(|it| it.node == node && it.role != Role::Rejoining);
        let missing = self.seats().filter(|&node| node != self.node && !serves(node));
        let missing = Vec::from_iter(missing.map(|node| node.to_string())).join(", ");
        if !missing.is_empty() {
            return format!(
                "it waits for {missing} to serve, so that its shard is never two replicas short. \
                 Bring that back or move it first, or else run this again with --at-once"
            );
        }
        match survey::leader_among(statuses).and_then(|status| status.leader?.joiner) {
            Some(CopyProgress { events_left, books_percent }) => format!(
                "{to} has {events_left} events left to copy, and {books_percent}% of the books"
            ),
            None => format!("its leader has not heard from {to}; read the logs there"),
        }
    }

    async fn insist(&self, request: Request) -> Result<()> {
        let start = Instant::now();
        while let Err(error) = self.client.ask(self.node.shard, request.clone()).await {
            if start.elapsed() > REFUSAL_MAX {
                return Err(error).with_context(|| format!("cannot move replica {}", self.node));
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    async fn learn_cluster(&self) {
        self.client.refresh_cluster(self.client.leader(self.node.shard).unwrap_or(self.node)).await;
    }

    async fn has_moved(&self, order: &Move) -> Result<bool> {
        // This also keeps the client sure of who leads.
        self.client.ask(self.node.shard, Request::Ping).await.ok();
        self.learn_cluster().await;
        let cluster = self.client.cluster();
        let has_moved = cluster.generation(self.node) > Some(order.generation);
        let is_there = cluster.is_on(self.node, &order.machine);
        ensure!(!has_moved || is_there, "somebody else has just moved replica {}", self.node);
        Ok(has_moved)
    }

    /// If the seat leads, has it hand over, so that being fenced out reverts nothing. Leadership
    /// takes some seconds to come back to a seat, which is ample time to move it.
    async fn relieve(&self) {
        let leads = async || {
            let reply = self.client.ask(self.node.shard, Request::Ping).await;
            matches!(reply, Ok(Reply::Leadership(now)) if now.leader == Some(self.node.seat))
        };
        let start = Instant::now();
        while leads().await && start.elapsed() < HANDOVER_MAX {
            // It is asked again if this fails, and moved all the same if that keeps failing.
            let _ = self.client.ask_node(self.node, Request::HandOver(None)).await;
            sleep(POLL).await;
        }
    }

    /// Fails unless the rest of the shard is a majority that is up and has its data. Its leader
    /// checks that too, but by then other shards may have moved their seats.
    pub async fn check_spare(&self) -> Result<()> {
        let (node, seats) = (self.node, self.seats().count());
        ensure!(seats > 1, "a shard's only replica cannot move; use `backup` and `restore`");
        let serves = |other: &&ReplicaStatus| other.node != node && other.role != Role::Rejoining;
        // A move that an interrupted command has begun may be just ending.
        let start = Instant::now();
        loop {
            let others = self.statuses().await.iter().filter(serves).count();
            if others > seats / 2 {
                return Ok(());
            }
            ensure!(
                start.elapsed() < REFUSAL_MAX,
                "without {node} its shard has only {others} of {seats} replicas serving; bring more back first"
            );
            sleep(POLL).await;
            self.learn_cluster().await;
        }
    }

    /// Waits until the replica has rejoined and earned its mark, and has applied all that its leader
    /// had by then.
    pub async fn catch_up(&self) -> Result<()> {
        let (node, mut goal) = (self.node, Goal::default());
        loop {
            let clash = "somebody else has moved a replica to the same port; run this again";
            self.client.cluster().check_addresses([node]).ok().context(clash)?;
            let statuses = self.statuses().await;
            let own = statuses.iter().find(|it| it.node == node && it.has_settled_in());
            let own = own.map(|own| own.applied_index);
            let leaders = survey::leader_among(statuses).map(|leader| leader.applied_index);
            if goal.is_reached(own, leaders) {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    fn seats(&self) -> impl Iterator<Item = Node> {
        (0..self.client.cluster().seat_count()).map(|seat| Node { seat, ..self.node })
    }

    async fn statuses(&self) -> Vec<ReplicaStatus> {
        survey::statuses(&self.client, self.seats()).await
    }
}

/// Whether a replica that says this is of no more use to its shard than one that is down.
fn is_stuck(trouble: &Trouble) -> bool {
    matches!(trouble, Trouble::SlowDisk { ms: HUNG_SYNC_MS.. } | Trouble::UnreadableEntry { .. })
}

/// The index that a moved replica must apply. It stops rising once the replica serves, since under
/// load one with a slow disk is always a few syncs behind its leader.
#[derive(Default)]
struct Goal(Option<u64>);

impl Goal {
    /// Takes what the replica has applied, if it serves, and what its leader has, if it has one.
    fn is_reached(&mut self, own: Option<u64>, leaders: Option<u64>) -> bool {
        if own.is_none() || self.0.is_none() {
            self.0 = leaders;
        }
        own.zip(self.0).is_some_and(|(own, goal)| own >= goal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_stays_a_few_syncs_behind_a_busy_leader_has_caught_up() {
        // It serves from the third poll, and trails by five polls' worth of entries.
        let mut goal = Goal::default();
        let done_at = (0..100).find(|&poll| {
            let leaders = 1_000 + 10 * poll;
            goal.is_reached((poll >= 2).then_some(leaders - 50), Some(leaders))
        });
        assert_eq!(done_at, Some(6));
    }

    #[test]
    fn a_replica_whose_disk_hangs_counts_as_down_but_one_slow_sync_does_not() {
        assert!(is_stuck(&Trouble::SlowDisk { ms: 60_000 }));
        assert!(!is_stuck(&Trouble::SlowDisk { ms: 3_000 }));
    }

    #[test]
    fn a_shard_without_a_leader_sets_no_goal() {
        assert!(!Goal::default().is_reached(Some(1_000), None));
    }
}
