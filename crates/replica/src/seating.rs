//! Which seat should lead.
//!
//! The cluster file spreads the first seats evenly over the machines, so leadership goes back to
//! that seat once it has kept up for a while. But a machine can be slow without failing: its host is
//! crowded, or it has two hot shards. A slow follower is passed over, and a slow leader makes every
//! one of its clients late. So a leader under far more strain than is typical *rebalances*: it hands over to a follower.
//!
//! A machine that is far slower is *evacuated*: all its leaders leave at once. That is so if its disk keeps
//! them waiting, which shows in no strain if every sync is as slow, or if most of them are under gross strain.
//!
//! A shard that has a home is led there. Its preferred seat is one at home, and while that is down any other
//! there will do. Leading from another region makes every client late by the way there, so a leader leaves
//! its home only for trouble that is worse than that.
//!
//! A seat that is about to move does not lead, since moving a leader would revert payments.
//!
//! Strain is only ever compared, so a cluster that is overloaded everywhere stays as it is. Each
//! rebalance makes the shard wait longer before the next, and before going back, so a shard that takes
//! its trouble along soon settles. None of this bears on safety: every move is a planned handover.

use std::time::{Duration, Instant};

use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Node, Seat};

const FIRST_SEAT: Seat = 0;
/// How often it all is looked at.
const REVIEW_GAP: Duration = Duration::from_millis(250);
/// How long the preferred seat must have kept up. After a rebalance from it, that is longer, and doubles.
const PROBATION: Duration = Duration::from_secs(5);
const PROBATION_AFTER_REBALANCE: Duration = Duration::from_secs(120);
/// Each return that fails doubles the probation, up to this many times. The preferred seat may keep
/// up with its leader and yet reach too few of the others, and each try holds the shard up.
const FAILED_RETURNS_MAX: u32 = 6;
/// How long strain is borne before a first rebalance. Each rebalance makes it four times that.
const ENDURANCE: Duration = Duration::from_secs(1);
const TURNS: u16 = 11;
/// How long a machine must be far slower before its leaders all leave. It grows as the other does.
const EVACUATION_AFTER: Duration = Duration::from_millis(700);
/// How long its machine still counts as starved once the leaders that showed it have left.
const STARVED_FOR: Duration = Duration::from_secs(3);
/// Strain is gross at this many times the limit.
const GROSS_FACTOR: u32 = 3;
/// Less strain than this costs clients less than the way to another region would.
const WORSE_THAN_DISTANCE: Duration = Duration::from_millis(50);
/// The most rebalances that count, and how long it takes for one to be forgotten.
const REBALANCES_MAX: u32 = 5;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);
/// Nothing is typical of fewer other leaders than this.
const OTHERS_MIN: usize = 3;
/// Smaller differences in strain are not worth a handover, and those in jitter are noise.
const STRAIN_SLACK: Duration = Duration::from_millis(1);
const JITTER_SLACK: Duration = Duration::from_micros(300);
/// Far more strain than any leader measures. What others tell of could otherwise overflow.
const BELIEVED_MAX: Duration = Duration::from_secs(3_600);

/// What a leader can see.
pub(crate) struct View<'a> {
    pub cluster: &'a Cluster,
    pub strain: Option<Duration>,
    /// Whether its own disk is far slower than its followers'.
    pub is_disk_outrun: bool,
    /// The other shards' leaders, with the strain that they have lately told of.
    pub others: Vec<(Node, Option<Duration>)>,
    /// The followers that are caught up, with how much the time of their answers varies.
    pub followers: Vec<(Seat, Duration)>,
}

/// A handover to make.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Return(Seat),
    /// Our own seat is about to move.
    Leave(Seat),
    /// With the shard's count of rebalances, which the other seats must be told.
    Rebalance(Seat, u32),
}

pub(crate) struct Seating {
    node: Node,
    review_at: Instant,
    /// The shard's recent rebalances, and when the last was.
    rebalances: (u32, Instant),
    /// A bit for each seat that one of them was from. None says anything against the other seats.
    seats_left: u32,
    /// By seat: its jitter over the last few seconds.
    jitters: Vec<Option<Duration>>,
    strained_from: Instant,
    far_slower_from: Instant,
    starved_until: Instant,
    probation_from: Instant,
    /// How often this leader has tried to return or to leave in its present term.
    returns: u32,
}

impl Seating {
    pub fn new(now: Instant, node: Node, seats: u8) -> Self {
        Self {
            node,
            review_at: now,
            rebalances: (0, now),
            seats_left: 0,
            jitters: vec![None; seats.into()],
            strained_from: now,
            far_slower_from: now,
            starved_until: now,
            probation_from: now,
            returns: 0,
        }
    }

    /// This replica has begun to lead.
    pub fn begin(&mut self, now: Instant) {
        let Self { rebalances, seats_left, .. } = *self;
        *self =
            Self { rebalances, seats_left, ..Self::new(now, self.node, self.jitters.len() as u8) };
    }

    /// The shard's leader, in the seat `from`, is making its rebalance with this number.
    pub fn note_rebalance(&mut self, now: Instant, from: Seat, count: u32) {
        let earlier = if count > 1 { self.seats_left } else { 0 };
        self.seats_left = earlier | 1u32.unbounded_shl(from.into());
        self.rebalances = (count.min(REBALANCES_MAX), now);
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.review_at
    }

    pub fn review(&mut self, now: Instant, view: &View) -> Option<Move> {
        self.review_at = now + REVIEW_GAP;
        for (seat, smoothed) in (0..).zip(&mut self.jitters) {
            let jitter = view.followers.iter().find(|(of, _)| *of == seat).map(|it| it.1);
            *smoothed = jitter.map(|new| smoothed.map_or(new, |old| (old * 7 + new) / 8));
        }
        let (count, rebalanced_at) = self.rebalances;
        let rebalances =
            count.saturating_sub((now - rebalanced_at).div_duration_f32(FORGOTTEN_AFTER) as u32);
        let chosen = (self.departure(now, view))
            .or_else(|| self.evacuation(now, view, rebalances))
            .or_else(|| self.rebalance(now, view, rebalances))
            .or_else(|| self.homecoming(now, view, rebalances))?;
        (self.strained_from, self.far_slower_from, self.probation_from) = (now, now, now);
        match chosen {
            Move::Rebalance(_, count) => self.note_rebalance(now, self.node.seat, count),
            Move::Return(_) | Move::Leave(_) => {
                self.returns = (self.returns + 1).min(FAILED_RETURNS_MAX)
            }
        }
        Some(chosen)
    }

    /// The preferred seat succeeds if it can. Otherwise each shard takes another, since a machine
    /// may be losing many of its leaders at once. As with a return, each failure doubles the wait.
    fn departure(&self, now: Instant, view: &View) -> Option<Move> {
        view.cluster.joiner_of(self.node).filter(|_| !planted::bug("leader-keeps-leaving-seat"))?;
        if self.returns > 0 && now < self.probation_from + REVIEW_GAP * 2u32.pow(self.returns + 1) {
            return None;
        }
        let turn = usize::from(self.node.shard) + self.returns as usize;
        let in_turn = view.followers.get(turn.checked_rem(view.followers.len())?);
        let is_ready = |seat: &Seat| view.followers.iter().any(|it| it.0 == *seat);
        let preferred = view.preferred_seats(self.node.shard).into_iter().find(is_ready);
        preferred.filter(|_| self.returns == 0).or(in_turn.map(|it| it.0)).map(Move::Leave)
    }

    /// The leaders of one machine take the other machines in turn, so that they need not wait for each other.
    fn evacuation(&mut self, now: Instant, view: &View, rebalances: u32) -> Option<Move> {
        let is_allowed = view.cluster.settings.strain_limit_percent > 0;
        let gross = view.strain_limit().map(|limit| limit * GROSS_FACTOR);
        let is_starved = |node: Node| {
            let strained = view.strains_beside(node).filter(|&it| gross.is_some() && it > gross);
            strained.count() > view.strains_beside(node).count() / 2
        };
        if is_starved(self.node) {
            self.starved_until = now + STARVED_FOR;
        }
        let is_starving = view.strain > gross && now < self.starved_until;
        if !(is_allowed && (view.is_disk_outrun || is_starving)) {
            self.far_slower_from = now;
        }
        if now < self.far_slower_from + EVACUATION_AFTER * 4u32.pow(rebalances) {
            return None;
        }
        let mut refuges =
            Vec::from_iter(view.followers.iter().map(|it| Node { seat: it.0, ..self.node }));
        refuges.retain(|&it| view.machine(it) != view.machine(self.node) && !is_starved(it));
        let must_leave = view.is_disk_outrun || view.strain > Some(WORSE_THAN_DISTANCE);
        let stays_home = |to: &Node| !view.leaves_home(self.node, *to);
        if !must_leave || refuges.iter().any(stays_home) {
            refuges.retain(stays_home);
        }
        refuges.sort_by_key(|&it| view.machine(it));
        let is_led_here =
            |shard| view.machine(Node { shard, seat: FIRST_SEAT }) == view.machine(self.node);
        let turn = (0..self.node.shard).filter(|&it| is_led_here(it)).count();
        Some(Move::Rebalance(refuges.get(turn.checked_rem(refuges.len())?)?.seat, rebalances + 1))
    }

    fn rebalance(&mut self, now: Instant, view: &View, rebalances: u32) -> Option<Move> {
        let Some(limit) = view.strain_limit().filter(|&limit| view.strain > Some(limit)) else {
            self.strained_from = now;
            return None;
        };
        // Shards take turns, so that each sees where the last has gone.
        let turn = REVIEW_GAP * u32::from(self.node.shard % TURNS);
        if now < self.strained_from + ENDURANCE * 4u32.pow(rebalances) + turn {
            return None;
        }
        let fair_share = view.cluster.shards.len().div_ceil(view.cluster.machines.len());
        // One more than its share strains a machine too, so that takes a stronger reason.
        let room = fair_share + usize::from(view.strain > Some(limit * 3 / 2));
        let refuges = self.steady_seats().filter_map(|(seat, jitter)| {
            let node = Node { seat, ..self.node };
            let leaders = view.strains_beside(node).count();
            let is_refuge = view.machine(node) != view.machine(self.node)
                && !view.leaves_home(self.node, node)
                && leaders < room
                && view.strains_beside(node).all(|strain| strain <= Some(limit));
            is_refuge.then_some((leaders, jitter, seat))
        });
        refuges.min().map(|(.., seat)| Move::Rebalance(seat, rebalances + 1))
    }

    fn homecoming(&mut self, now: Instant, view: &View, rebalances: u32) -> Option<Move> {
        let better = view.preferred_seats(self.node.shard).into_iter();
        let better = better.take_while(|&seat| seat != self.node.seat);
        let fit = better.filter_map(|seat| Some((self.probation(view, seat, rebalances)?, seat)));
        let best = fit.min_by_key(|&(probation, _)| probation);
        if best.is_none() && view.cluster.joiner_of(self.node).is_none() {
            self.probation_from = now;
        }
        let (probation, seat) = best.filter(|_| !planted::bug("leader-never-returns"))?;
        let probation = probation.max(PROBATION * 2u32.pow(self.returns));
        (now >= self.probation_from + probation).then_some(Move::Return(seat))
    }

    /// How long `seat` must stay fit before it gets the lead back, if it is fit now.
    fn probation(&self, view: &View, seat: Seat, rebalances: u32) -> Option<Duration> {
        self.jitters[usize::from(seat)]?;
        if rebalances == 0 || self.seats_left >> seat & 1 == 0 {
            return Some(PROBATION);
        }
        let node = Node { seat, ..self.node };
        // Machines in different regions cannot be compared.
        let is_better = view.leaves_home(node, self.node)
            || (self.steady_seats().any(|it| it.0 == seat)
                && view.strains_beside(node).count() < view.strains_beside(self.node).count());
        is_better.then(|| PROBATION_AFTER_REBALANCE * 2u32.pow(rebalances - 1))
    }

    /// The followers that are nearly as steady as the steadiest.
    fn steady_seats(&self) -> impl Iterator<Item = (Seat, Duration)> {
        let least = self.jitters.iter().flatten().min().copied().unwrap_or_default();
        let known = (0..).zip(&self.jitters).filter_map(|(seat, it)| Some((seat, (*it)?)));
        known.filter(move |&(_, jitter)| jitter <= least + JITTER_SLACK.max(least / 4))
    }
}

impl View<'_> {
    /// The seats at a shard's home, the most preferred first, or else its first seat.
    fn preferred_seats(&self, shard: ShardId) -> Vec<Seat> {
        let mut seats = Vec::from_iter(self.cluster.seats_at_home(shard));
        match seats[..] {
            _ if planted::bug("home-is-the-first-seat") => return vec![FIRST_SEAT],
            [] => return vec![FIRST_SEAT],
            [FIRST_SEAT, ..] => {}
            // The plan did not choose among these, so the shards of one home take them in turn.
            [..] => {
                let turn = usize::from(shard / self.cluster.settings.homes.period()) % seats.len();
                seats.rotate_left(turn);
            }
        }
        seats
    }

    fn leaves_home(&self, from: Node, to: Node) -> bool {
        self.cluster.is_at_home(from)
            && self.cluster.is_away(to)
            && !planted::bug("refuge-in-any-region")
    }

    /// The strain beyond which a leader is an outlier.
    fn strain_limit(&self) -> Option<Duration> {
        let percent = self.cluster.settings.strain_limit_percent;
        let mut strains: Vec<_> = self.others.iter().filter_map(|(_, strain)| *strain).collect();
        if percent == 0 || strains.len() < OTHERS_MIN {
            return None;
        }
        strains.sort_unstable();
        let typical = strains[strains.len() / 2].min(BELIEVED_MAX);
        Some((typical * percent.into() / 100).max(typical + STRAIN_SLACK))
    }

    fn machine(&self, node: Node) -> Option<&str> {
        self.cluster.placement(node).map(|placement| placement.machine.as_str())
    }

    /// One for each other shard's leader on the machine of `node`.
    fn strains_beside(&self, node: Node) -> impl Iterator<Item = Option<Duration>> {
        let is_beside = move |other: Node| self.machine(other) == self.machine(node);
        self.others.iter().filter(move |(other, _)| is_beside(*other)).map(|(_, strain)| *strain)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Machine, Placement, Shard};

    use super::*;

    /// Six shards of three on six machines. Shard `n` has its seats on machines `n`, `n + 1`, `n + 2`.
    /// We are shard 0, and times are in ms.
    struct Scene {
        cluster: Cluster,
        now: Instant,
        seating: Seating,
        strain: u64,
        /// By shard, from 1: the seat that leads, and its strain.
        others: [(Seat, u64); 5],
        /// By seat.
        jitters: [u64; 3],
    }

    impl Scene {
        fn new(seat: Seat) -> Self {
            let name = |number: usize| format!("m{}", number % 6);
            let machine =
                |n| Machine { name: name(n), host: name(n), zone: name(n), gateway_port: 1 };
            let placement = |n| Placement::first(name(n), 2);
            let cluster = Cluster {
                id: "ours".into(),
                revision: 1,
                dev: false,
                root_token_hash: None,
                restored_from: None,
                first_version: None,
                doublings: 0,
                machine_versions: Default::default(),
                settings: Default::default(),
                machines: (0..6).map(machine).collect(),
                shards: (0..6).map(|n| Shard::new((n..n + 3).map(placement).collect())).collect(),
            };
            let now = Instant::now();
            let seating = Seating::new(now, Node { shard: 0, seat }, 3);
            Self { cluster, now, seating, strain: 1, others: [(0, 1); 5], jitters: [1; 3] }
        }

        /// The first move within ten minutes, and after how many seconds it is made.
        fn next_move(&mut self) -> Option<(Move, u64)> {
            let (start, ms, own) = (self.now, Duration::from_millis, self.seating.node.seat);
            let other = |(shard, (seat, strain))| (Node { shard, seat }, Some(ms(strain)));
            let view = View {
                cluster: &self.cluster,
                strain: Some(ms(self.strain)),
                is_disk_outrun: false,
                others: (1..).zip(self.others).map(other).collect(),
                followers: (0..).zip(self.jitters.map(ms)).filter(|it| it.0 != own).collect(),
            };
            (1..2_400).find_map(|_| {
                self.now += REVIEW_GAP;
                Some((self.seating.review(self.now, &view)?, (self.now - start).as_secs()))
            })
        }
    }

    /// Our seats are in the zones `m0`, `m1` and `m2`, of which those in `at_home` are renamed to be our home.
    fn with_home(seat: Seat, at_home: &[usize]) -> Scene {
        let mut scene = Scene::new(seat);
        scene.cluster.settings.homes = "home".parse().unwrap();
        at_home.iter().for_each(|&it| scene.cluster.machines[it].zone = "home".into());
        scene
    }

    #[test]
    fn a_leader_goes_home_whichever_seat_is_there() {
        assert_eq!(with_home(0, &[2]).next_move(), Some((Move::Return(2), 5)));
        assert_eq!(with_home(2, &[2]).next_move(), None);
        assert_eq!(with_home(2, &[0, 2]).next_move(), Some((Move::Return(0), 5)));
        assert_eq!(with_home(2, &[]).next_move(), Some((Move::Return(0), 5)));
    }

    #[test]
    fn strain_moves_a_leader_within_its_home_and_out_of_it_only_if_distance_costs_less() {
        let moved = |at_home, strain| {
            let mut scene = Scene { strain, ..with_home(0, at_home) };
            // Another leader shares our machine and its strain.
            scene.others[4] = (1, strain);
            scene.next_move().map(|(chosen, _)| chosen)
        };
        assert_eq!(
            [4, 20, 80].map(|it| moved(&[0], it)),
            [None, None, Some(Move::Rebalance(1, 1))]
        );
        for strain in [4, 20, 80] {
            assert_eq!(moved(&[0, 2], strain), Some(Move::Rebalance(2, 1)));
        }
    }

    #[test]
    fn a_leader_that_had_to_leave_home_goes_back_late_unless_another_seat_is_there() {
        for (at_home, expected) in [(&[0][..], (0, 120)), (&[0, 2], (2, 5))] {
            let mut scene = Scene { jitters: [3, 1, 1], ..with_home(1, at_home) };
            scene.seating.note_rebalance(scene.now, FIRST_SEAT, 1);
            assert_eq!(scene.next_move(), Some((Move::Return(expected.0), expected.1)));
        }
    }

    #[test]
    fn only_an_outlier_rebalances() {
        assert_eq!(Scene::new(0).next_move(), None);
        assert_eq!(Scene { strain: 5, others: [(0, 5); 5], ..Scene::new(0) }.next_move(), None);
        assert_eq!(
            Scene { strain: 5, ..Scene::new(0) }.next_move(),
            Some((Move::Rebalance(1, 1), 1))
        );

        let mut forbidden = Scene { strain: 5, ..Scene::new(0) };
        forbidden.cluster.settings.strain_limit_percent = 0;
        assert_eq!(forbidden.next_move(), None);
    }

    /// Sixty shards of five on five machines, of which the first is starved.
    #[test]
    fn all_leaders_leave_a_starved_machine_at_once_and_spread_evenly() {
        let (mut cluster, ms) = (Scene::new(0).cluster, Duration::from_millis);
        let placement = |n| Placement::first(format!("m{}", n % 5), 2);
        cluster.machines.truncate(5);
        cluster.shards = (0..60).map(|n| Shard::new((n..n + 5).map(placement).collect())).collect();
        let mut arrivals = [0; 5];
        for own in (0..60).step_by(5) {
            let strain = |shard: u16| Some(ms(if shard.is_multiple_of(5) { 10 } else { 1 }));
            let others = (0..60).filter(|&shard| shard != own);
            let view = View {
                cluster: &cluster,
                strain: strain(own),
                is_disk_outrun: false,
                others: others.map(|shard| (Node { shard, seat: 0 }, strain(shard))).collect(),
                followers: (1..5).map(|seat| (seat, ms(1))).collect(),
            };
            let start = Instant::now();
            let mut seating = Seating::new(start, Node { shard: own, seat: 0 }, 5);
            let chosen = (1..=4).find_map(|turn| seating.review(start + REVIEW_GAP * turn, &view));
            let Some(Move::Rebalance(seat, _)) = chosen else { panic!("shard {own} stays") };
            arrivals[usize::from(seat)] += 1;
        }
        assert_eq!(arrivals, [0, 3, 3, 3, 3]);
    }

    #[test]
    fn the_last_leader_on_a_starved_machine_follows_those_that_have_left() {
        // Shard 5 leads from our machine, and has noticed first.
        let (mut scene, ms) = (Scene::new(0), Duration::from_millis);
        let reviews = [(1, 1), (10, 0), (10, 0), (10, 0)].map(|(own_ms, its_seat)| {
            let calm = (1..5).map(|shard| (Node { shard, seat: 0 }, Some(ms(1))));
            let neighbour = (Node { shard: 5, seat: its_seat }, (its_seat == 1).then(|| ms(10)));
            let view = View {
                cluster: &scene.cluster,
                strain: Some(ms(own_ms)),
                is_disk_outrun: false,
                others: calm.chain([neighbour]).collect(),
                followers: vec![(1, ms(1))],
            };
            scene.now += REVIEW_GAP;
            scene.seating.review(scene.now, &view)
        });
        assert_eq!(reviews, [None, None, None, Some(Move::Rebalance(1, 1))]);
    }

    #[test]
    fn no_strain_that_others_tell_of_is_too_large() {
        let mut scene = Scene::new(0);
        let others = (1..6).map(|shard| (Node { shard, seat: 0 }, Some(Duration::MAX))).collect();
        let view = View {
            cluster: &scene.cluster,
            strain: None,
            is_disk_outrun: false,
            others,
            followers: Vec::new(),
        };
        assert_eq!(scene.seating.review(scene.now, &view), None);
    }

    #[test]
    fn a_refuge_is_steady_and_neither_strained_nor_crowded() {
        let refuge = |change: fn(&mut Scene)| {
            let mut scene = Scene { strain: 5, ..Scene::new(0) };
            change(&mut scene);
            scene.next_move().map(|(chosen, _)| chosen)
        };
        assert_eq!(refuge(|scene| scene.jitters[1] = 3), Some(Move::Rebalance(2, 1)));
        assert_eq!(refuge(|scene| scene.others[0] = (0, 5)), Some(Move::Rebalance(2, 1)));
        assert_eq!(refuge(|scene| scene.others[4] = (2, 1)), Some(Move::Rebalance(2, 1)));
        assert_eq!(refuge(|scene| scene.others[..2].fill((0, 5))), None);
    }

    #[test]
    fn a_shard_that_takes_its_strain_along_moves_ever_less() {
        let mut scene = Scene { strain: 5, ..Scene::new(0) };
        let waits = std::iter::from_fn(|| scene.next_move()).map(|(_, seconds)| seconds);
        assert_eq!(Vec::from_iter(waits), [1, 4, 16, 64, 256]);
    }

    #[test]
    fn a_return_that_keeps_failing_is_tried_less_and_less_often() {
        let mut scene = Scene::new(1);
        let waits = [(); 4].map(|()| scene.next_move().map(|(_, seconds)| seconds));
        assert_eq!(waits, [5, 10, 20, 40].map(Some));
    }

    #[test]
    fn after_a_rebalance_it_goes_back_late_and_only_to_a_steady_seat() {
        assert_eq!(Scene::new(1).next_move(), Some((Move::Return(0), 5)));
        for (jitter, expected) in [(1, Some((Move::Return(0), 120))), (3, None)] {
            let mut scene = Scene { jitters: [jitter, 1, 1], ..Scene::new(1) };
            scene.seating.note_rebalance(scene.now, FIRST_SEAT, 1);
            assert_eq!(scene.next_move(), expected);
        }
    }
}
