//! A connected majority with good disks commits within 10 s, whatever the other replicas do.
//!
//! `SEEDS=0..100000 cargo test --release -p tollgate-consensus liveness -- --nocapture` runs more.
//!
//! Random faults first leave the shard in any state. Then a bare majority is healed, and its disks
//! may take up to a second for each sync. Every other machine is given troubles that never end.
//! The checks of [`crate::oracle`] hold throughout, and no leader may be replaced within its lease.
//!
//! A shard's first start needs every replica. If it has never had a leader, and after 10 s each of the
//! majority still waits for one of the others, those are healed too, and the shard then has its 10 s.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tollgate_consensus::{Disk, Role};

use crate::disk::Drive;
use crate::ms;
use crate::random::{after_faults, awaits_first_start, for_each_seed};
use crate::shard::{Id, Shard, Weather};

const PROMISE: Duration = Duration::from_secs(10);
const RUN: Duration = Duration::from_secs(25);
const STEP: Duration = Duration::from_millis(10);

#[test]
fn a_good_majority_commits_within_10_s_whatever_the_others_do() {
    sweep("0..300", false);
}

#[test]
fn it_does_so_however_long_a_snapshot_takes() {
    sweep("0..200", true);
}

fn sweep(usual_seeds: &str, withholds_snapshots: bool) {
    let mut stalls = Vec::new();
    let run = |seed| Siege::new(seed, withholds_snapshots).map(Siege::run);
    for_each_seed(usual_seeds, |seed| stalls.extend(run(seed)));
    stalls.sort();
    let at = |share: usize| stalls.get(stalls.len().saturating_sub(1) * share / 100);
    println!(
        "{} runs, longest stall: median {:?}, p99 {:?}, worst {:?}",
        stalls.len(),
        at(50),
        at(99),
        at(100)
    );
}

/// Something that a machine outside the majority does again and again.
#[derive(Clone, Copy, Debug)]
enum Habit {
    /// Each direction of each of its links is cut or healed at random.
    Rewire,
    /// All its links are cut, or all are healed.
    Flap,
    /// It is cut off whenever it is found standing or leading, and let back in otherwise.
    Desert,
    Restart,
    Pause,
}

struct Siege {
    shard: Shard,
    /// Each with its machine, and the chance of it at each step.
    habits: Vec<(Id, Habit, f64)>,
    /// The chance that a leader proposes at each step.
    load: f64,
}

impl Siege {
    /// Gives none if there is no minority, or under `strict` if no majority has marks.
    fn new(seed: u64, withholds_snapshots: bool) -> Option<Self> {
        let (mut shard, mut good) = after_faults(seed, seed as usize % 400, withholds_snapshots);
        shard.withholds_snapshots = withholds_snapshots;
        let config = shard.machines[0].config.clone();
        good.retain(|&id| !config.strict || shard.machines[id].config.is_vouched_for);
        if config.seats == 1 || (config.strict && good.len() <= usize::from(config.seats / 2)) {
            return None;
        }
        shard.cuts.clear();
        let latency = ms(*[1, 1, 15].choose(&mut shard.rng).unwrap());
        let loss = *[0.0, 0.0, 0.001, 0.01].choose(&mut shard.rng).unwrap();
        shard.weather = Weather { delay: latency..latency * 6 / 5, loss, ..Weather::CALM };
        good.shuffle(&mut shard.rng);
        good.truncate(usize::from(config.seats / 2 + 1));
        shard.spared = good.clone();
        let load = *[0.02, 0.5].choose(&mut shard.rng).unwrap();
        let mut siege = Self { shard, habits: Vec::new(), load };
        siege.end_pauses_and_stalls();
        siege.leave_a_tail(&good);
        let slowest = *[0, 0, 100, 400, 700, 1000, 1000].choose(&mut siege.shard.rng).unwrap();
        let is_power_cut = siege.shard.rng.random_bool(0.3);
        for id in 0..siege.shard.machines.len() {
            if is_power_cut {
                siege.shard.crash(id);
            }
            match good.contains(&id) {
                true => siege.heal(id, ms(slowest)),
                false => siege.trouble(id),
            }
        }
        Some(siege)
    }

    fn end_pauses_and_stalls(&mut self) {
        let now = self.shard.now;
        for machine in &mut self.shard.machines {
            machine.slowness = ms(0);
            if let Some(process) = &mut machine.process {
                process.paused_until = now;
                process.unsynced.iter_mut().for_each(|(synced_at, _)| *synced_at = now);
            }
        }
    }

    /// Often gives a machine outside the majority the longest log.
    fn leave_a_tail(&mut self, good: &[Id]) {
        let shard = &mut self.shard;
        let Some(leader) = shard.leader().filter(|id| !good.contains(id)) else { return };
        if shard.rng.random() {
            shard.cut(&[leader], good);
            (0..shard.rng.random_range(1..50)).for_each(|_| _ = shard.propose(leader));
            shard.run(ms(30));
            shard.cuts.clear();
        }
    }

    fn heal(&mut self, id: Id, slowest: Duration) {
        let shard = &mut self.shard;
        shard.machines[id].sync_time = slowest * u32::from(shard.rng.random_bool(0.7));
        let is_retired = shard.machines[id].process.as_ref().is_some_and(|it| it.retired);
        if is_retired || shard.rng.random_bool(0.2) {
            shard.crash(id);
        }
        shard.start(id);
        shard.inform(id);
    }

    fn trouble(&mut self, id: Id) {
        let shard = &mut self.shard;
        let sync_time = [0, 0, 0, 300, 1000, 2500, 8000, 3_600_000].choose(&mut shard.rng);
        shard.machines[id].sync_time = ms(*sync_time.unwrap());
        // A replaced machine whose disk does not say so would start as a twin of its replacement.
        let is_twin =
            !shard.holders.contains(&id) && shard.machines[id].drive.verdict != Disk::Intact;
        match shard.rng.random_range(0..10) {
            _ if is_twin => return shard.crash(id),
            0..2 => return shard.crash(id),
            // A copy of a disk that has been replaced would be a twin of one in the majority.
            2..4 if shard.holders.contains(&id) => {
                shard.restart_with(id, shard.machines[id].drive.copied())
            }
            4 if shard.holders.contains(&id) => shard.restart_with(id, Drive::empty(Disk::Lost)),
            _ => shard.start(id),
        }
        // Its peers get to know it first, which a link that works only one way would prevent.
        if shard.rng.random_bool(0.3) {
            shard.run(ms(5));
        }
        if shard.rng.random_bool(0.6) {
            self.indulge(id, Habit::Rewire);
        }
        for habit in [Habit::Rewire, Habit::Flap, Habit::Desert, Habit::Restart, Habit::Pause] {
            if self.shard.rng.random_bool(0.2) {
                let chance = *[0.005, 0.03, 0.2].choose(&mut self.shard.rng).unwrap();
                self.habits.push((id, habit, chance));
            }
        }
    }

    fn indulge(&mut self, id: Id, habit: Habit) {
        let is_ambitious = matches!(self.shard.role(id), Some(Role::Candidate | Role::Leader));
        let cut_chance = match habit {
            Habit::Rewire => 0.35,
            Habit::Flap => f64::from(u8::from(self.shard.rng.random::<bool>())),
            Habit::Desert => f64::from(u8::from(is_ambitious)),
            Habit::Restart => {
                self.shard.crash(id);
                return self.shard.start(id);
            }
            Habit::Pause => {
                let time = self.shard.rng.random_range(ms(0)..ms(1000));
                return self.shard.pause(id, time);
            }
        };
        for link in (0..self.shard.machines.len()).flat_map(|other| [(id, other), (other, id)]) {
            match self.shard.rng.random_bool(cut_chance) {
                true => self.shard.cuts.insert(link),
                false => self.shard.cuts.remove(&link),
            };
        }
    }

    /// Returns the longest time from any moment until something proposed after it was applied.
    fn run(mut self) -> Duration {
        let end = self.shard.now + RUN;
        let (mut since, mut longest) = (self.shard.now, Duration::ZERO);
        // By machine: the term and index of the first entry that it has proposed since then.
        let mut probes = BTreeMap::new();
        let first_term = self.shard.oracle.leaders.last_key_value().map_or(0, |(term, _)| *term);
        while self.shard.now < end {
            for (id, habit, chance) in self.habits.clone() {
                if self.shard.rng.random_bool(chance) {
                    self.indulge(id, habit);
                }
            }
            self.propose(&mut probes);
            self.shard.run(STEP);
            self.check_leases(first_term);
            if self.shard.now - since > PROMISE && self.awaits_first_start() {
                self.heal_the_others();
                since = self.shard.now;
            }
            longest = longest.max(self.shard.now - since);
            assert!(longest <= PROMISE, "no commit for 10 s\n{}", self.describe());
            let has_committed = |(&id, &(term, index)): (&Id, &(u64, u64))| {
                let applied = self.shard.machines[id].process.as_ref().map(|it| it.state.position);
                applied.is_some_and(|applied| applied.term == term && applied.index >= index)
            };
            if probes.iter().any(has_committed) {
                since = self.shard.now;
                probes.clear();
            }
        }
        longest
    }

    /// Whether the majority waits for the first start of one of the others, and those are not yet healed.
    fn awaits_first_start(&self) -> bool {
        let Shard { spared, holders, .. } = &self.shard;
        spared.len() < holders.len() && awaits_first_start(&self.shard, spared)
    }

    fn heal_the_others(&mut self) {
        self.habits.clear();
        self.shard.cuts.clear();
        for id in 0..self.shard.machines.len() {
            if !self.shard.spared.contains(&id) {
                self.shard.crash(id);
            }
        }
        for id in self.shard.holders.clone() {
            if !self.shard.spared.contains(&id) {
                self.heal(id, ms(0));
                self.shard.spared.push(id);
            }
        }
    }

    fn leaders(&self) -> Vec<(Id, u64)> {
        let leads = |id: &Id| self.shard.role(*id) == Some(Role::Leader);
        let leaders = (0..self.shard.machines.len()).filter(leads);
        leaders.map(|id| (id, self.shard.process(id).consensus.term())).collect()
    }

    fn propose(&mut self, probes: &mut BTreeMap<Id, (u64, u64)>) {
        for (id, term) in self.leaders() {
            let needs_probe = probes.get(&id).is_none_or(|(of, _)| *of < term);
            if (needs_probe || self.shard.rng.random_bool(self.load))
                && let Some(index) = self.shard.propose(id)
                && needs_probe
            {
                probes.insert(id, (term, index));
            }
        }
    }

    /// Terms up to `first_term` are left out, since the faults before lie about refused dials.
    fn check_leases(&self, first_term: u64) {
        let leaders = self.leaders();
        let newest = leaders.iter().map(|(_, term)| *term).max();
        for &(id, term) in leaders.iter().filter(|(_, it)| *it > first_term && Some(*it) < newest) {
            let lease = self.shard.process(id).consensus.lease();
            assert!(lease <= Some(self.shard.now), "term {term} was replaced within its lease");
        }
    }

    fn describe(&self) -> String {
        let Self { shard, habits, .. } = self;
        let sync_times = Vec::from_iter(shard.machines.iter().map(|machine| machine.sync_time));
        format!(
            "{}syncs {sync_times:?}, habits {habits:?}, cuts {:?}",
            shard.describe(),
            shard.cuts
        )
    }
}
