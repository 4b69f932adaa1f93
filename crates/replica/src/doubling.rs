//! Doubling the shards, up to the decision, which the leader of shard 0 takes for all.
//!
//! 1. It asks every replica of the cluster whether anything is in the way, and each prepares. Nothing is paused yet.
//! 2. It logs its own pause, with the new cluster file, and then has every other shard log one.
//! 3. Each reports once its escrow has drained.
//! 4. It logs `Double` if all have in time, and otherwise `Resume`. A successor does the same, or finds it done.
//!
//! Every later message states only what has committed, so any may be lost, late or repeated. A shard that has
//! reported never resumes by itself: it keeps reporting until it is told that the attempt is over (see `vote`).
//! A doubling reaches it as the new cluster file, with which its server starts again (see `storage`'s `fork`).

mod asking;
mod halving;
mod vote;

use std::{
    collections::BTreeMap,
    mem,
    sync::Arc,
    task::{Poll, ready},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Archive, Books, ReshardAttempt, ReshardStep, ShardId};
use tollgate_shard::{Caller, Leader};
use tollgate_wire::{
    Cluster, Node, Refusal, Reply, Request, ReshardOrder, Resharding, Settings, Trouble,
};

pub(crate) use self::halving::{
    Eligibility, awaits_halving, cannot_halve, halving, log_predates_doubling,
};
use self::{
    asking::{Asking, Preparing},
    vote::Vote,
};
use crate::{Output, local::Local, message::Body};

const REPEAT_AFTER: Duration = Duration::from_millis(50);
/// How long the replicas have to answer, and the shards to drain, unless an election takes longer.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// A change of leader is waited for. Leaders leave a slow disk, and that is the trouble to tell of.
const ELECTION_MAX: Duration = Duration::from_secs(5);
/// Any more who ask for the same doubling are told to ask again.
const CALLERS_MAX: usize = 8;
/// Halved books are tidied in about a minute, so that no turn is long and the loop has time to catch up.
const TIDY_GAP: Duration = Duration::from_millis(50);

/// Says why a server could not run the copy of a replica at this port, in words that follow the replica's name.
/// If it could, it prepares with each snapshot of the near future. It never waits for the disk, and is asked again
/// while it is pending.
pub type DoublingCheck = Box<dyn Fn(u16) -> Poll<Option<String>> + Send>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// To every replica, under a number that its answer repeats: is anything in the way of a copy at this port?
    Ask(u64, u16),
    Answer(u64, Option<String>),
    /// In place of an answer, from a replica that is still preparing.
    Preparing(u64),
    /// From shard 0, until it has that shard's report.
    Pause(ReshardAttempt),
    /// From a leader that pauses, to shard 0. If that is silent it asks the others too, which version 19 ignores.
    Report(ReshardAttempt, Progress),
    Resume(ReshardAttempt),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Draining,
    /// With the generations of the shard's seats, which cannot move during a pause.
    Drained(Vec<u32>),
    /// Why it cannot be doubled after all.
    Unfit(String),
}

/// What the replica's other parts have to say about a doubling.
pub(crate) struct Fitness {
    pub trouble: Option<Trouble>,
    pub settings: Settings,
    pub is_starting_or_stopping: bool,
    /// For how long it has known of no leader.
    pub leaderless_for: Duration,
    /// Whether its server could hold its wallets twice.
    pub has_memory: bool,
    pub has_unsaved_move: bool,
    pub has_snapshot_under_way: bool,
}

#[derive(Default)]
pub(crate) struct Doubling {
    pub check: Option<DoublingCheck>,
    has_announced: bool,
    preparing: Preparing,
    tidied_at: Option<Instant>,
    /// The rest lasts for one term of its own.
    callers: Vec<Caller>,
    stage: Stage,
    /// When what is unanswered is sent again.
    pub repeat_at: Option<Instant>,
    /// How far it last was, and whether it could say so.
    reported: Option<(Progress, bool)>,
    vote: Option<Vote>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Asking(Asking),
    Draining {
        reports: BTreeMap<ShardId, Progress>,
        until: Instant,
    },
    /// With the reason.
    CalledOff(String),
}

impl Doubling {
    /// Takes an order, as a leader. Gives the answer unless that comes later.
    pub fn order(
        &mut self,
        own: &mut Local<impl Archive>,
        caller: Caller,
        order: ReshardOrder,
    ) -> Result<Option<Reply>, Refusal> {
        let (now, cluster) = (own.now, own.cluster());
        let (shards, founding) = (cluster.shard_count(), cluster.founding_shards());
        if (0..cluster.doublings).any(|doublings| founding << doublings == order.shards) {
            return Ok(Some(Reply::Done));
        } else if (own.node.shard, order.shards) != (0, shards) {
            return Err(Refusal::Invalid(format!("ask shard 0 to double its {shards} shards")));
        } else if self.callers.len() == CALLERS_MAX {
            return Err(Refusal::Undecided);
        }
        let leader = own.leader.as_mut().expect("followers were turned away");
        if matches!(self.stage, Stage::Idle) && !leader.is_pausing() {
            let plan = cluster.doubled(&order.ports).map_err(|flaw| Refusal::Invalid(flaw.0))?;
            leader.admit_change(caller, Request::Reshard(order))?;
            let number = own.consensus.nonce() ^ caller.request ^ own.applied.index << 32;
            self.stage = Stage::Asking(Asking::new(now, number, cluster, plan.into()));
        }
        self.callers.push(caller);
        self.repeat_at = Some(now);
        Ok(None)
    }

    pub fn handle(
        &mut self,
        own: &mut Local<impl Archive>,
        fitness: &Fitness,
        from: Node,
        message: Message,
    ) {
        let (now, books) = (own.now, own.books);
        match (message, &mut *own.leader, &mut self.stage) {
            (Message::Ask(number, port), ..) if from.shard == 0 => {
                let answer = self.answer(own, fitness, number, port);
                tell(own.out, [from], &answer)
            }
            (Message::Preparing(number), _, Stage::Asking(asking)) if number == asking.number => {
                asking.unheard.entry(from).and_modify(|at| *at = now);
            }
            (Message::Answer(number, why), _, Stage::Asking(asking)) if number == asking.number => {
                asking.unheard.remove(&from);
                why.into_iter().for_each(|why| self.conclude(own.out, Err(refusal(from, &why))));
            }
            (Message::Pause(attempt), Some(leader), _)
                if from.shard == 0 && !is_over(books, attempt) =>
            {
                if !leader.is_pausing() {
                    tracing::info!("shard 0 has asked for a pause");
                }
                leader.pause(now, books, attempt, Box::default());
                Vote::of(&mut self.vote, attempt, books, now).note_request(now, books);
            }
            (Message::Resume(attempt), Some(leader), _) if own.node.shard != 0 => {
                leader.end_pause(now, books, ReshardStep::Resume(attempt))
            }
            (Message::Report(attempt, _), ..) if is_over(books, attempt) => {
                tell(own.out, [from], &Message::Resume(attempt))
            }
            // It has missed shard 0's request. It logs the pause only to withdraw, and can then answer.
            (Message::Report(attempt, _), Some(leader), _) if own.node.shard != 0 => {
                leader.pause(now, books, attempt, Box::default());
                Vote::of(&mut self.vote, attempt, books, now);
            }
            (Message::Report(attempt, progress), _, Stage::Draining { reports, .. })
                if attempt == books.reshard_attempt() =>
            {
                match progress {
                    // It may have drained, and wait to be asked for its vote.
                    Progress::Draining => tell(own.out, [from], &Message::Pause(attempt)),
                    Progress::Drained(_) | Progress::Unfit(_) => {
                        reports.insert(from.shard, progress);
                    }
                }
            }
            _ => {}
        }
    }

    /// It looks for obstacles before it prepares, and again afterwards.
    fn answer(
        &mut self,
        own: &Local<impl Archive>,
        fitness: &Fitness,
        number: u64,
        port: u16,
    ) -> Message {
        let is_new = !self.preparing.is_for(number);
        let is_electing = matches!(fitness.trouble, Some(Trouble::NoLeader { .. }));
        if is_electing && fitness.leaderless_for < ELECTION_MAX {
            return Message::Preparing(number);
        }
        if !is_new && !self.preparing.is_over(own.now, fitness.has_snapshot_under_way) {
            return Message::Preparing(number);
        }
        let Poll::Ready(obstacle) = self.obstacle(own, fitness, port) else {
            return Message::Preparing(number);
        };
        if is_new && obstacle.is_none() {
            self.preparing.begin(own.now, number);
            return Message::Preparing(number);
        }
        Message::Answer(number, obstacle)
    }

    /// Whether a doubling has asked for a new snapshot since the last call.
    pub fn take_wish_for_snapshot(&mut self) -> bool {
        mem::take(&mut self.preparing.wants_snapshot)
    }

    /// Takes a step of [tidying](Books::tidy), if one is due.
    #[inline]
    pub fn tidy(&mut self, now: Instant, books: &mut Books) {
        if !books.is_tidy() && now >= *self.tidied_at.get_or_insert(now) + TIDY_GAP {
            self.tidied_at = Some(now);
            books.tidy();
        }
    }

    /// Whether a doubling is under way, so that it needs [polling](Self::poll).
    pub fn is_active(&self, leader: Option<&Leader>) -> bool {
        leader.is_some_and(Leader::is_pausing) || self.repeat_at.is_some()
    }

    /// Does what is due, before its leader is polled.
    pub fn poll(&mut self, own: &mut Local<impl Archive>, fitness: &Fitness) {
        let is_due = self.repeat_at.is_none_or(|at| at <= own.now);
        if is_due {
            self.repeat_at = Some(own.now + REPEAT_AFTER);
        }
        if own.node.shard == 0 {
            self.coordinate(own, fitness, is_due)
        } else {
            self.report_pause(own, fitness, is_due)
        }
    }

    fn coordinate(&mut self, own: &mut Local<impl Archive>, fitness: &Fitness, is_due: bool) {
        let (now, patience) = (own.now, patience(own.cluster()));
        if is_due {
            self.ask(own, fitness);
        }
        let is_ready = match &mut self.stage {
            Stage::Asking(asking) => asking.poll(now, own.cluster()),
            _ => false,
        };
        let (books, leader) = (own.books, own.leader.as_mut().expect("its term goes on"));
        match &mut self.stage {
            Stage::Asking(Asking { plan, .. }) if is_ready => {
                tracing::info!("every replica is ready; pausing for a doubling");
                let what = format!("double the shards to {}", plan.shard_count());
                leader.record(now, self.callers[0], what);
                leader.pause(now, books, books.reshard_attempt() + 1, plan.to_stored());
                self.stage = Stage::Idle;
            }
            Stage::Asking(asking) => {
                if is_due && let Some(silent) = asking.silent(now, patience) {
                    self.conclude(own.out, Err(refusal(silent, "does not answer")));
                }
            }
            Stage::CalledOff(why) if !leader.is_pausing() => {
                let why = format!("the doubling was called off, and nothing has changed: {why}");
                self.conclude(own.out, Err(Refusal::Invalid(why)));
            }
            Stage::Idle if books.is_paused() => {
                let (reports, until) = (BTreeMap::new(), now + patience);
                self.stage = Stage::Draining { reports, until };
                self.decide(own, fitness, true);
            }
            Stage::Draining { .. } => self.decide(own, fitness, is_due),
            Stage::Idle | Stage::CalledOff(_) => {}
        }
    }

    /// Asks the replicas that have yet to answer, itself among them.
    fn ask(&mut self, own: &mut Local<impl Archive>, fitness: &Fitness) {
        let Stage::Asking(Asking { number, plan, unheard, .. }) = &self.stage else { return };
        let (number, own_port) = (*number, port_of_copy(plan, own.node));
        for &to in unheard.keys().filter(|&&to| to != own.node) {
            tell(own.out, [to], &Message::Ask(number, port_of_copy(plan, to)));
        }
        if unheard.contains_key(&own.node) {
            let answer = self.answer(own, fitness, number, own_port);
            self.handle(own, fitness, own.node, answer);
        }
    }

    fn decide(&mut self, own: &mut Local<impl Archive>, fitness: &Fitness, is_due: bool) {
        let (ours, books) = (Self::progress(own, fitness), own.books);
        let (attempt, shards) = (books.reshard_attempt(), 0..books.shards());
        let leader = own.leader.as_mut().filter(|it| it.paused_for(books).is_some());
        let (Some(leader), Stage::Draining { reports, until }) = (leader, &self.stage) else {
            return;
        };
        let report = |shard| if shard == 0 { Some(&ours) } else { reports.get(&shard) };
        let is_late = |&shard: &ShardId| report(shard).is_none_or(|it| *it == Progress::Draining);
        let mut late = Vec::from_iter(shards.clone().filter(is_late));
        late.retain(|&shard| shard == 0 || !planted::bug("double-before-all-have-drained"));
        let flaw = match late.first() {
            Some(shard) if own.now >= *until => {
                Some(format!("shard {shard} did not drain in time"))
            }
            Some(_) => {
                let nodes = own.cluster().nodes().filter(|it| is_due && it.shard != 0);
                let to = Vec::from_iter(nodes.filter(|it| late.contains(&it.shard)));
                return tell(own.out, to, &Message::Pause(attempt));
            }
            None => {
                let plan = Cluster::from_stored(books.reshard_plan()).expect("it was logged so");
                let flaw = |shard: ShardId| match report(shard)? {
                    Progress::Unfit(why) => Some(format!("shard {shard} {why}")),
                    Progress::Drained(its)
                        if *its != plan.shards[usize::from(shard)].generations() =>
                    {
                        Some(format!("a replica of shard {shard} has just moved"))
                    }
                    Progress::Drained(_) | Progress::Draining => None,
                };
                shards.clone().find_map(flaw)
            }
        };
        let decision = if flaw.is_some() { ReshardStep::Resume } else { ReshardStep::Double };
        leader.end_pause(own.now, books, decision(attempt));
        if let Some(why) = flaw {
            tracing::warn!(why, "calling the doubling off");
            self.stage = Stage::CalledOff(why);
        } else {
            tracing::info!("every shard has drained; deciding to double");
        }
    }

    fn report_pause(&mut self, own: &mut Local<impl Archive>, fitness: &Fitness, is_due: bool) {
        let (now, books, seats) = (own.now, own.books, own.cluster().seat_count());
        let leader = own.leader.as_ref().expect("its term goes on");
        if !leader.is_pausing() {
            (self.repeat_at, self.reported, self.vote) = (None, None, None);
        }
        let Some(attempt) = leader.paused_for(books) else { return };
        let vote = Vote::of(&mut self.vote, attempt, books, now + PATIENCE);
        let is_logged = attempt == books.reshard_attempt();
        let may_withdraw = !vote.may_be_cast || planted::bug("withdraw-after-voting");
        if vote.is_overdue(now) && is_logged && may_withdraw {
            tracing::warn!("shard 0 has fallen silent; withdrawing from the doubling");
            let leader = own.leader.as_mut().expect("its term goes on");
            return leader.end_pause(now, books, ReshardStep::Resume(attempt));
        }
        let replicas = |shard| (0..seats).map(move |seat| Node { shard, seat });
        if vote.is_overdue(now) && is_logged && is_due {
            let other = vote.next_to_ask(own.node.shard, books.shards());
            let question = Message::Report(attempt, Progress::Draining);
            tell(own.out, other.into_iter().flat_map(replicas), &question);
        }
        let progress = if is_logged { Self::progress(own, fitness) } else { Progress::Draining };
        let state = (progress.clone(), vote.may_be_cast);
        let is_news = self.reported.replace(state.clone()) != Some(state);
        let progress = match progress {
            Progress::Drained(_) if !vote.may_be_cast => Progress::Draining,
            progress => progress,
        };
        if is_due || is_news {
            tell(own.out, replicas(0), &Message::Report(attempt, progress));
        }
    }

    /// How far its paused books are.
    fn progress(own: &Local<impl Archive>, fitness: &Fitness) -> Progress {
        let generations = own.cluster().shards[usize::from(own.node.shard)].generations();
        // A leader that has installed a snapshot may know of a move from consensus before it has the file.
        let is_current = !fitness.has_unsaved_move
            && (0..).zip(&generations).all(|(seat, &it)| own.consensus.generation(seat) == it);
        match Self::misfit(own, fitness) {
            Some(why) => Progress::Unfit(why),
            None if is_current && own.books.is_drained() => Progress::Drained(generations),
            None => Progress::Draining,
        }
    }

    /// What its shard has logged that rules a doubling out.
    fn misfit(own: &Local<impl Archive>, fitness: &Fitness) -> Option<String> {
        let (books, shards) = (own.books, own.cluster().shard_count());
        let (families, stage) = (fitness.settings.families(shards), books.stage());
        Some(if stage.active < stage.accepted {
            "has not finalized its upgrade".into()
        } else if books.is_recovering() {
            "is recovering from a restore".into()
        } else if let Some((node, _)) = own.cluster().joining(own.node.shard) {
            format!("waits for {node} to be moved")
        } else if !families.fit(2 * shards) {
            format!("has {} families, which {} shards do not divide", families.count(), 2 * shards)
        } else {
            return None;
        })
    }

    /// Why this replica is against a doubling now, in words that follow its name.
    fn obstacle(
        &self,
        own: &Local<impl Archive>,
        fitness: &Fitness,
        port: u16,
    ) -> Poll<Option<String>> {
        let halted = own.leader.as_ref().and_then(|leader| leader.peers().halted().next());
        let is_unsteady =
            fitness.is_starting_or_stopping || awaits_halving(own.cluster(), own.books);
        // Its server's check comes second, since it begins to keep books in memory.
        Poll::Ready(Some(if !fitness.has_memory {
            "is on a server that cannot hold its wallets twice; first add machines with `tollgate expand`, or raise its --memory".into()
        } else if let Some(obstacle) =
            ready!(self.check.as_ref().map_or(Poll::Ready(None), |check| check(port)))
        {
            obstacle
        } else if let Some(trouble) = &fitness.trouble {
            format!("is in trouble: {trouble}")
        } else if is_unsteady || !own.consensus.would_outlast_a_restart() {
            "is starting or stopping".into()
        } else if let Some(peer) = halted {
            format!("has halted its channel with shard {peer}")
        } else {
            // A follower may have yet to apply what has put it right.
            return Poll::Ready(Self::misfit(own, fitness).filter(|_| own.leader.is_some()));
        }))
    }

    /// Hands the new cluster file to its own server and to every other. One that misses it hears from its peers.
    pub fn announce(&mut self, own: &mut Local<impl Archive>) {
        if awaits_halving(own.cluster(), own.books) || mem::replace(&mut self.has_announced, true) {
            return;
        }
        let plan = Cluster::from_stored(own.books.reshard_plan()).expect("it was logged so");
        let file = Arc::new(own.cluster().merged(&plan));
        tracing::info!(shards = file.shard_count(), "the shards are being doubled");
        let others = own.cluster().nodes().filter(|&node| node != own.node);
        let on_machine = |node| Some((&file.placement(node)?.machine, node));
        let receivers = BTreeMap::from_iter(others.filter_map(on_machine)).into_values();
        own.out.peers.extend(receivers.map(|to| (to, Body::Cluster(file.clone()).into())));
        own.out.doubled = Some(file);
        self.conclude(own.out, Ok(Reply::Done));
    }

    /// Answers all who wait, and forgets what it knew of the attempt as a leader.
    pub fn conclude(&mut self, out: &mut Output, result: Result<Reply, Refusal>) {
        let Doubling { callers, stage, repeat_at, reported, vote, .. } = self;
        callers.drain(..).for_each(|caller| out.answer(caller, result.clone()));
        (*stage, *repeat_at, *reported, *vote) = Default::default();
    }
}

/// How far a replica is in a doubling, for its status.
pub(crate) fn resharding(
    cluster: &Cluster,
    books: &Books,
    leader: Option<&Leader>,
) -> Option<Resharding> {
    let stages = [
        (awaits_halving(cluster, books), Resharding::Halving),
        (books.is_paused(), Resharding::Paused),
        (leader.is_some_and(Leader::is_pausing), Resharding::Pausing),
    ];
    stages.into_iter().find_map(|(is_there, stage)| is_there.then_some(stage))
}

/// Whether these books show that the attempt has ended. Its asker has the same number of shards, so it was called off.
fn is_over(books: &Books, attempt: ReshardAttempt) -> bool {
    let latest = books.reshard_attempt();
    attempt < latest || (attempt == latest && !books.is_paused())
}

fn tell(out: &mut Output, to: impl IntoIterator<Item = Node>, message: &Message) {
    let body = || Body::Doubling(Box::new(message.clone())).into();
    out.peers.extend(to.into_iter().map(|to| (to, body())));
}

fn patience(cluster: &Cluster) -> Duration {
    PATIENCE.max(Duration::from_millis(cluster.settings.election_timeout_ms))
}

fn port_of_copy(plan: &Cluster, original: Node) -> u16 {
    let copy = Node { shard: original.shard + plan.shard_count() / 2, ..original };
    plan.placement(copy).expect("every replica has a copy").port
}

fn refusal(node: Node, why: &str) -> Refusal {
    Refusal::Invalid(format!("the shards cannot be doubled now, since replica {node} {why}"))
}
