//! One inquiry: whom to ask by which path, when to ask again, and who has answered.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use tollgate_consensus::{Consensus, MAX_SEATS, Position};
use tollgate_ledger::{Books, ShardId};
use tollgate_wire::{Cluster, Node, Seat};

use super::{
    accounts::Record,
    floods::Flood,
    messages::{Doubts, Progress, Question, Round, Speakers, Testimony},
};
use crate::{Output, PeerMessage, message::Body};

/// An inquiry is repeated after this long without news, and longer in a large cluster.
const INQUIRY_PAUSE: Duration = Duration::from_millis(100);
const INQUIRY_PAUSE_PER_SHARD: Duration = Duration::from_millis(10);
const INQUIRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// In a large cluster, a shard whose answers were not enough is asked again sooner, for the length of one
/// such pause in each round. It was probably in the middle of an election.
const FOLLOW_UP_PAUSE: Duration = Duration::from_millis(200);
/// How many shards a replica asks at a time. A server has hundreds of replicas, and all their questions at once
/// would hold up its heartbeats for longer than an election timeout.
const QUESTIONS_IN_FLIGHT: usize = 4;
/// With more shards than this, even those may do so on short CPU, and each new leader then adds its own.
pub(crate) const CROWDED_SHARDS: usize = 64;
/// How many more paths a repeat tries for each that has succeeded.
const PATHS_PER_DETOUR: usize = 4;
/// A flood takes hundreds of messages, so only one in so many repeats has one.
pub(super) const REPEATS_PER_FLOOD: usize = 3;

/// The machines that have been seen to have a vacant seat. They only decide which paths are tried first.
#[derive(Clone, Default)]
pub(super) struct LostMachines(BTreeSet<String>);

impl LostMachines {
    pub(super) fn note(&mut self, cluster: &Cluster, shard: ShardId, vacancies: [bool; MAX_SEATS]) {
        let vacant = replicas(cluster, shard).filter(|node| vacancies[usize::from(node.seat)]);
        for placement in vacant.filter_map(|node| cluster.placement(node)) {
            if !self.0.contains(&placement.machine) {
                self.0.insert(placement.machine.clone());
            }
        }
    }

    /// The replica of `shard` to ask, if that falls to our own seat.
    /// Two shards choose the same seat for each other, unless that is on a lost machine.
    pub(super) fn first_path(
        &self,
        shard: ShardId,
        (cluster, own): (&Cluster, Node),
    ) -> Option<Node> {
        let seat = ((usize::from(shard) + usize::from(own.shard))
            % usize::from(cluster.seat_count())) as Seat;
        let stand_in = |shard| self.stand_in(cluster, Node { shard, seat });
        (seat == own.seat || stand_in(own.shard) == own).then(|| stand_in(shard))
    }

    /// That replica, or if its machine is lost, the next one of its shard.
    pub(super) fn stand_in(&self, cluster: &Cluster, node: Node) -> Node {
        let seats = (node.seat..cluster.seat_count()).chain(0..node.seat);
        let is_there = |&it: &Node| !self.0.iter().any(|machine| cluster.is_on(it, machine));
        seats.map(|seat| Node { seat, ..node }).find(is_there).unwrap_or(node)
    }
}

pub(super) struct Inquiry {
    pub(super) name: u64,
    pub(super) round: Round,
    /// Who answered the round before, if this replica leads.
    pub(super) heard_before: BTreeMap<ShardId, Speakers>,
    pub(super) unheard: BTreeSet<ShardId>,
    pub(super) answers: BTreeMap<ShardId, Answers>,
    /// In a reconciliation, those of the unheard shards whose books do not fit ours.
    pub(super) disagreeing: BTreeSet<ShardId>,
    /// The last reconciliation of its own that each of them has asked us about.
    pub(super) elections: BTreeMap<ShardId, u64>,
    /// Their askers, which are worth asking at once, since their shards have just elected leaders.
    pub(super) to_ask: Vec<Node>,
    /// The rest of its share, which it has yet to ask, and the shards whose first answers it awaits.
    pub(super) unasked: Vec<Node>,
    pub(super) in_flight: BTreeSet<ShardId>,
    pub(super) in_flight_max: usize,
    /// When it last asked or had news. None until it has first asked.
    pub(super) active_at: Option<Instant>,
    pub(super) has_news: bool,
    /// When it last followed up on answers, or else first asked, and how often it has in this round.
    pub(super) follow_ups: Option<(Instant, u32)>,
    /// A peer has said that it waits, since we last asked.
    pub(super) is_wanted: bool,
    pub(super) owes_progress: bool,
    /// How often it has been repeated.
    pub(super) repeats: usize,
    /// How many shards have answered by another path than the first.
    pub(super) detours: usize,
    /// The replica through which each last did so after a search, here or in the inquiry before. It is asked at once.
    pub(super) found: BTreeMap<ShardId, Node>,
    /// One that is due to be sent.
    pub(super) flood: Option<Flood>,
    /// As of when it last asked.
    pub(super) lost: LostMachines,
}

/// The answers of one shard that is still unheard, by seat.
#[derive(Default)]
pub(super) struct Answers {
    pub(super) latest: [Option<Box<Testimony>>; MAX_SEATS],
    /// Whether each has come since the last follow-up.
    pub(super) is_fresh: [bool; MAX_SEATS],
    /// The same since the shard's last turn for a flood.
    is_renewed: [bool; MAX_SEATS],
}

impl Inquiry {
    pub(super) fn new(name: u64, shards: impl Iterator<Item = ShardId>) -> Self {
        Self {
            name,
            round: Round::default(),
            heard_before: BTreeMap::new(),
            unheard: shards.collect(),
            answers: BTreeMap::new(),
            disagreeing: BTreeSet::new(),
            elections: BTreeMap::new(),
            to_ask: Vec::new(),
            unasked: Vec::new(),
            in_flight: BTreeSet::new(),
            in_flight_max: QUESTIONS_IN_FLIGHT,
            active_at: None,
            has_news: false,
            follow_ups: None,
            is_wanted: false,
            owes_progress: false,
            repeats: 0,
            detours: 0,
            found: BTreeMap::new(),
            flood: None,
            lost: LostMachines::default(),
        }
    }

    /// Forgets all the answers, but not how far it has got in its search for paths.
    pub(super) fn begin_round(
        &mut self,
        number: u64,
        leaderless: Vec<(ShardId, u64)>,
        asked: Doubts,
        (cluster, own): (&Cluster, Node),
    ) {
        *self = Self {
            round: Round { number, leaderless, asked, ..Round::default() },
            repeats: self.repeats,
            detours: self.detours,
            in_flight_max: self.in_flight_max,
            found: std::mem::take(&mut self.found),
            ..Self::new(self.name, other_shards(cluster, own))
        };
    }

    /// Asks one shard at a time, if a change of leader has cut the `earlier` one short in a large cluster.
    /// See `journal/many-shards-start.md`.
    pub(super) fn slow_down_after(&mut self, earlier: &Self) {
        let was_asking = !(earlier.unasked.is_empty() && earlier.in_flight.is_empty());
        if was_asking && self.unheard.len() >= CROWDED_SHARDS {
            self.in_flight_max = 1;
        }
    }

    /// Answers to one round do not count for another.
    pub(super) fn round_name(&self) -> u64 {
        self.name ^ self.round.number.reverse_bits()
    }

    /// Whether the answers of a complete round all held at one moment. A single answer always does.
    pub(super) fn is_snapshot(&self) -> bool {
        let has_lost_nothing = |(shard, now): (&ShardId, &Speakers)| {
            self.heard_before.get(shard).is_some_and(|before| {
                before.processes == now.processes
                    || (now.leader.is_some() && before.leader == now.leader)
            })
        };
        self.round.heard.len() <= 1
            || planted::bug("one-round-reconciles")
            || self.round.heard.iter().all(has_lost_nothing)
    }

    /// A reconciliation asks with the `books`.
    pub(super) fn ask(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        books: Option<&Books>,
        lost: &LostMachines,
        out: &mut Output,
    ) {
        let (cluster, own) = place;
        self.date_news(now);
        if self.lost.0 != lost.0 {
            (self.lost, self.active_at, self.follow_ups) = (lost.clone(), None, None);
            self.in_flight.clear();
        }
        let pause = inquiry_pause(cluster);
        if self.active_at.is_some_and(|at| now < at + pause) {
            return;
        }
        self.is_wanted = false;
        self.follow_ups = self.follow_ups.or((pause > FOLLOW_UP_PAUSE).then_some((now, 0)));
        let mut nodes = BTreeSet::from_iter(self.share(place));
        nodes.extend(self.found.values().filter(|it| self.unheard.contains(&it.shard)));
        if self.active_at.replace(now).is_none() {
            // Each shard begins with another, so that none is asked by all at once.
            self.unasked = Vec::from_iter(nodes);
            return self.unasked.sort_by_key(|it| it.shard.wrapping_sub(own.shard));
        }
        self.repeats += 1;
        self.owes_progress = true;
        self.unasked.clear();
        let question = |to: Node| Question { is_repeat: true, ..self.question(to.shard, books) };
        nodes.extend(self.other_paths(place));
        if let Some((to, via, asker)) = self.one_way_path(place) {
            out.peers.push((to, Body::Summons { asker, inquiry: Some(question(to)), via }.into()));
        }
        out.peers.extend(nodes.into_iter().map(|to| summons(own, to, question(to))));
        let shard = self.shard_to_flood(cluster);
        self.flood =
            shard.map(|it| Flood::new(own, it, self.repeats as u64, self.question(it, books)));
    }

    /// Goes round the unheard shards, once the direct paths have been tried. Routes are not what is
    /// lacking if all of a shard's replicas keep answering.
    fn shard_to_flood(&mut self, cluster: &Cluster) -> Option<ShardId> {
        let turn =
            self.repeats_beyond_direct_paths(cluster).filter(|it| it % REPEATS_PER_FLOOD == 0)?;
        let place = (turn / REPEATS_PER_FLOOD).checked_rem(self.unheard.len())?;
        let shard = *self.unheard.iter().nth(place)?;
        let renewed = self.answers.get_mut(&shard).map(|it| std::mem::take(&mut it.is_renewed));
        renewed.unwrap_or_default()[..cluster.seat_count().into()].contains(&false).then_some(shard)
    }

    fn repeats_beyond_direct_paths(&self, cluster: &Cluster) -> Option<usize> {
        let paths = usize::from(cluster.seat_count()) * self.unheard.len();
        self.repeats.checked_sub(paths + usize::from(cluster.shard_count()))
    }

    /// A helper needs the time of its last news also while nobody wants it to repeat anything.
    pub(super) fn date_news(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_news) {
            self.active_at = self.active_at.and(Some(now));
        }
    }

    /// Asks more of its share as the answers come in.
    pub(super) fn ask_on(&mut self, own: Node, books: Option<&Books>, out: &mut Output) {
        if self.in_flight.is_empty() && self.unasked.is_empty() {
            // Every turn comes here, and even an empty set has a node to fetch.
            return;
        }
        self.in_flight.retain(|shard| self.unheard.contains(shard));
        while self.in_flight.len() < self.in_flight_max
            && let Some(to) = self.unasked.pop()
        {
            if self.unheard.contains(&to.shard) {
                self.in_flight.insert(to.shard);
                out.peers.push(summons(own, to, self.question(to.shard, books)));
            }
        }
    }

    /// Asks the shards of which most have answered since the last time. If there has been no news at all,
    /// the questions in flight go to the back of the line, since their replicas may not be running yet.
    /// So it tries no other path, and adds little to the queues of a cluster that is slow.
    pub(super) fn follow_up(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        books: Option<&Books>,
        out: &mut Output,
    ) {
        self.ask_on(place.1, books, out);
        let Some((at, count)) = self.follow_ups else { return };
        self.date_news(now);
        if now < at + FOLLOW_UP_PAUSE || FOLLOW_UP_PAUSE * count >= inquiry_pause(place.0) {
            return;
        }
        let is_silent = self.active_at.is_some_and(|at| now >= at + FOLLOW_UP_PAUSE / 2);
        let mut has_asked = false;
        for to in Vec::from_iter(self.share(place)) {
            if self.take_fresh_majority(to.shard, place.0) {
                out.peers.push(summons(place.1, to, self.question(to.shard, books)));
                has_asked = true;
            } else if is_silent && self.in_flight.remove(&to.shard) {
                self.unasked.insert(0, to);
                has_asked = true;
            }
        }
        self.ask_on(place.1, books, out);
        self.follow_ups = Some((now, count + u32::from(has_asked)));
    }

    pub(super) fn take_fresh_majority(&mut self, shard: ShardId, cluster: &Cluster) -> bool {
        let Some(Answers { is_fresh, .. }) = self.answers.get_mut(&shard) else { return false };
        let count = is_fresh.iter().filter(|&&it| it).count();
        let is_majority = count > usize::from(cluster.seat_count() / 2);
        if is_majority {
            is_fresh.fill(false);
        }
        is_majority
    }

    pub(super) fn question(&self, shard: ShardId, books: Option<&Books>) -> Question {
        Question {
            name: self.round_name(),
            received: books.map(|books| books.channel(shard).received),
            recorded: books.map(|books| Record::of(books, shard)).unwrap_or_default(),
            leaderless: self.round.leaderless.clone(),
            doubted: self.round.asked.about(shard).collect(),
            wants_sources: self.wants_sources(),
            is_repeat: false,
        }
    }

    pub(super) fn wants_sources(&self) -> bool {
        self.round.number > 0 && !planted::bug("no-doubts-about-third-shards")
    }

    pub(super) fn tell_progress(
        &mut self,
        (cluster, own): (&Cluster, Node),
        (is_reconciliation, is_waiting): (bool, bool),
        committed: Position,
        out: &mut Output,
    ) {
        if std::mem::take(&mut self.owes_progress) {
            let (unheard, disagreeing) = (self.unheard.clone(), self.disagreeing.clone());
            let inquiry = self.name;
            let progress = Progress {
                inquiry,
                is_reconciliation,
                round: self.round.clone(),
                unheard,
                disagreeing,
                committed,
                is_waiting,
            };
            let peers = replicas(cluster, own.shard).filter(|&peer| peer != own);
            out.peers.extend(peers.map(|peer| (peer, Body::Inquiry(progress.clone()).into())));
        }
    }

    /// A peer's news puts off the search for other paths, but not a repeat of our own share. Otherwise the
    /// seats would repeat their lost questions one after another, a whole pause apart.
    pub(super) fn note_progress(&mut self, theirs: &Progress, place: (&Cluster, Node)) {
        let is_share_done = self.share(place).next().is_none();
        self.has_news |= is_share_done && !self.unheard.is_subset(&theirs.unheard);
        self.round.heard.extend(theirs.round.heard.iter().filter(|it| self.unheard.contains(it.0)));
        self.round.raised.merge(&theirs.round.raised);
        self.unheard.retain(|shard| theirs.unheard.contains(shard));
        self.disagreeing.extend(theirs.disagreeing.intersection(&self.unheard));
        self.is_wanted |= theirs.is_waiting;
    }

    /// A replica of each unheard shard that it falls to this seat to ask.
    pub(super) fn share(&self, place: (&Cluster, Node)) -> impl Iterator<Item = Node> {
        self.unheard.iter().filter_map(move |&shard| self.lost.first_path(shard, place))
    }

    /// Goes round every replica of the unheard shards. Each seat begins at another of them.
    pub(super) fn other_paths(
        &self,
        (cluster, own): (&Cluster, Node),
    ) -> impl Iterator<Item = Node> {
        let (seats, shards) = (usize::from(cluster.seat_count()), self.unheard.len());
        let first = usize::from(own.seat) * shards / seats + self.repeats / seats;
        let seat = ((usize::from(own.seat) + self.repeats) % seats) as Seat;
        let count = shards.min(1 + PATHS_PER_DETOUR * self.detours);
        let chosen = self.unheard.iter().cycle().skip(first % shards.max(1)).take(count);
        chosen.map(move |&shard| Node { shard, seat })
    }

    /// Goes round every replica to ask, peer of that to send the answers, and replica of ours to take them.
    /// It waits until the other paths have been tried, and longer in a large cluster, whose start can starve a host.
    pub(super) fn one_way_path(
        &self,
        (cluster, own): (&Cluster, Node),
    ) -> Option<(Node, Option<Seat>, Node)> {
        let (seats, shards) = (usize::from(cluster.seat_count()), self.unheard.len());
        let turn = self.repeats_beyond_direct_paths(cluster)?;
        let shard = *self.unheard.iter().nth(turn.checked_rem(shards)?)?;
        let digit = |place: u32| turn / shards / seats.pow(place) % seats;
        let asker = Node { seat: digit(0) as Seat, ..own };
        let via = (digit(2) > 0).then_some(((digit(1) + digit(2)) % seats) as Seat);
        Some((Node { shard, seat: digit(1) as Seat }, via, asker))
    }

    /// Keeps an answer if its shard is still unheard, and then gives its witness.
    pub(super) fn keep(
        &mut self,
        from: Node,
        testimony: Box<Testimony>,
        cluster: &Cluster,
    ) -> Option<Node> {
        let witness = Node { seat: testimony.seat, ..from };
        if !self.unheard.contains(&from.shard) || witness.seat >= cluster.seat_count() {
            return None;
        }
        let (answers, seat) =
            (self.answers.entry(from.shard).or_default(), usize::from(witness.seat));
        self.has_news |= answers.latest[seat].replace(testimony).is_none();
        answers.is_fresh[seat] = true;
        answers.is_renewed[seat] = true;
        if answers.latest.iter().flatten().count() > usize::from(cluster.seat_count() / 2) {
            self.in_flight.remove(&from.shard);
        }
        Some(witness)
    }

    pub(super) fn answer_of(&self, witness: Node) -> &Testimony {
        let kept = self.answers_of(witness.shard).find(|it| it.seat == witness.seat);
        kept.expect("it has just been kept")
    }

    pub(super) fn answers_of(&self, shard: ShardId) -> impl Iterator<Item = &Testimony> {
        self.answers.get(&shard).into_iter().flat_map(|it| &it.latest).filter_map(Option::as_deref)
    }

    /// Those answers, but for any from a seat that the `latest` calls vacant.
    pub(super) fn seated_answers(
        &self,
        shard: ShardId,
        latest: &Testimony,
    ) -> impl Iterator<Item = &Testimony> {
        self.answers_of(shard).filter(|it| !latest.vacancies[usize::from(it.seat)])
    }

    /// The answer of a leader of `shard`, if a majority has answered in its term.
    pub(super) fn leader(&self, shard: ShardId, cluster: &Cluster) -> Option<&Testimony> {
        let answers = || self.answers_of(shard);
        let seats = usize::from(cluster.seat_count());
        let holds_its_seat = |answer: &&Testimony| {
            let seat = usize::from(answer.seat);
            answers().all(|peer| peer.holders[seat] <= answer.holders[seat])
        };
        let seated = || answers().filter(holds_its_seat);
        let is_followed = |leader: &&Testimony| {
            seated().filter(|answer| answer.term == leader.term).count() > seats / 2
        };
        seated().filter(|it| it.leads).find(is_followed)
    }

    /// Whether the answers of all the replicas of `shard` count, now that the `latest` has come.
    pub(super) fn have_all_answered(
        &self,
        shard: ShardId,
        latest: &Testimony,
        cluster: &Cluster,
    ) -> bool {
        let answers = || self.seated_answers(shard, latest);
        let seats = usize::from(cluster.seat_count());
        let acquainted = answers().filter(|answer| answer.incarnations == latest.incarnations);
        let have_all_answered = if planted::bug("any-majority-is-witness") {
            acquainted.count() > seats / 2
        } else {
            acquainted.filter(|it| !it.is_unclaimed_stand_in).count() + latest.vacancy_count()
                == seats
        };
        let are_most_sound = answers().filter(|answer| !answer.is_doubted).count() > seats / 2;
        have_all_answered && are_most_sound
    }

    pub(super) fn note_heard(&mut self, from: Node, place: (&Cluster, Node)) {
        let is_first_path = self.lost.first_path(from.shard, place) == Some(from);
        self.detours += usize::from(!is_first_path);
        if !is_first_path && self.repeats > 0 {
            self.found.insert(from.shard, from);
        }
        self.unheard.remove(&from.shard);
        self.answers.remove(&from.shard);
        let is_share_done = self.share(place).next().is_none();
        self.owes_progress |= is_share_done;
    }

    /// Its next repeat asks that replica too, which takes no new connection.
    pub(super) fn note_searcher(&mut self, asker: Node) {
        if self.unheard.contains(&asker.shard) {
            self.found.insert(asker.shard, asker);
        }
    }

    pub(super) fn conclude(&self, consensus: &mut Consensus) {
        if self.unheard.is_empty() {
            consensus.handle_every_shard_heard(self.name);
        }
    }
}

pub(super) fn inquiry_pause(cluster: &Cluster) -> Duration {
    INQUIRY_PAUSE_MAX
        .min(INQUIRY_PAUSE + INQUIRY_PAUSE_PER_SHARD * u32::from(cluster.shard_count()))
}

pub(super) fn summons(asker: Node, to: Node, question: Question) -> (Node, PeerMessage) {
    (to, Body::Summons { asker, inquiry: Some(question), via: None }.into())
}

pub(super) fn other_shards(cluster: &Cluster, own: Node) -> impl Iterator<Item = ShardId> {
    (0..cluster.shard_count()).filter(move |&shard| shard != own.shard)
}

pub(super) fn replicas(cluster: &Cluster, shard: ShardId) -> impl Iterator<Item = Node> {
    (0..cluster.seat_count()).map(move |seat| Node { shard, seat })
}
