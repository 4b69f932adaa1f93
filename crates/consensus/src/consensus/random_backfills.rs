//! A leader's [backfill](crate::backfill) among random peers, from a seed.
//!
//! The peers' logs are short, trimmed, evicted, parted from the leader's or of a lost history, with a
//! lineage or without. They restart and are replaced, their answers are lost, late and repeated, and
//! the leader crashes at its writes. `SEEDS=0..100000` runs more.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Consensus, Output};
use crate::log::Log;
use crate::message::{Body, LogChunk};
use crate::{Config, Disk, Entry, Limits, Position, Record, Recovered, Seat, Standing};

const LENGTH: u64 = 24;
const STEP: Duration = Duration::from_millis(50);

/// Every position of one history, by index.
type History = Vec<Position>;

fn extend(mut history: History, rng: &mut SmallRng) -> History {
    let first = history.len() as u64;
    for index in first..=LENGTH {
        let mut next = Position { index, ..history[index as usize - 1] };
        if index == first || rng.random_bool(0.15) {
            (next.term, next.nonce) = (next.term + rng.random_range(1..3), rng.random());
        }
        history.push(next);
    }
    history
}

fn entry(position: Position) -> Entry {
    Entry { position, data: position.nonce.to_le_bytes().to_vec().into() }
}

struct Replica {
    consensus: Consensus,
    snapshot: Position,
    records: Vec<Record>,
    /// The last index at which its history is the leader's.
    shared: u64,
    /// How long its answers take.
    delay: Duration,
}

impl Replica {
    fn new(now: Instant, seat: Seat, truth: &History, rng: &mut SmallRng) -> Self {
        let is_leader = seat == 0;
        let shared = if is_leader || rng.random() { LENGTH } else { rng.random_range(0..LENGTH) };
        let history = extend(truth[..=shared as usize].to_vec(), rng);
        let last = if is_leader { LENGTH } else { rng.random_range(1..=LENGTH) };
        // Only a replica of a lost history has commits beyond the place where its log has parted.
        let most = if rng.random() { last } else { last.min(shared) };
        let commit = rng.random_range(0..=most);
        let (snapshot, complete) = (rng.random_range(0..=commit), rng.random_range(0..=commit));
        let complete = if rng.random() { complete } else { complete / 4 };
        let first = if is_leader || rng.random() { snapshot } else { 0 };

        let entries = history[1..=last as usize].iter().copied().map(entry);
        let mut standing = Standing { term: history[last as usize].term, ..Standing::default() };
        standing.complete = complete;
        if rng.random() {
            let mut whole = Log::default();
            entries.clone().for_each(|entry| whole.put(entry));
            standing.lineage.extend(&whole, commit);
        }
        let mut records = vec![Record::Standing(standing.into())];
        records.extend(entries.skip(first as usize).map(Record::Entry));
        records.push(Record::Commit(commit));
        let snapshot = history[snapshot as usize];
        let delay = STEP * *[0, 1, 4, 20].choose(rng).unwrap();
        Self {
            consensus: start(now, seat, snapshot, &records, rng),
            snapshot,
            records,
            shared,
            delay,
        }
    }

    fn restart(&mut self, now: Instant, rng: &mut SmallRng) {
        let seat = self.consensus.config.seat;
        self.consensus = start(now, seat, self.snapshot, &self.records, rng);
    }

    /// Does the disk's work, and returns what it sends. It crashes at a write with this `chance`.
    fn poll(&mut self, now: Instant, chance: f64, rng: &mut SmallRng) -> Vec<(Seat, Body)> {
        let mut out = Output::default();
        self.consensus.poll(now, &mut out);
        for write in out.writes {
            let crashes = rng.random_bool(chance);
            if !crashes || rng.random() {
                self.records.extend(write.records);
            }
            if crashes {
                self.restart(now, rng);
                return Vec::new();
            }
            self.consensus.handle_synced(write.number);
        }
        if let Some(read) = out.read {
            let mut answer = read.answer();
            self.records.iter().for_each(|record| answer.take(record.clone()));
            self.consensus.handle_read(now, answer.entries);
        }
        out.messages.into_iter().map(|(to, message)| (to, message.body)).collect()
    }
}

/// Seat 0 is made the leader of a term that never commits. Nobody else stands.
fn start(
    now: Instant,
    seat: Seat,
    snapshot: Position,
    records: &[Record],
    rng: &mut SmallRng,
) -> Consensus {
    let log_only_bytes = *[200, 1 << 20].choose(rng).unwrap();
    let mut recovered = Recovered::new(Disk::Intact, snapshot).with_memory_bytes(log_only_bytes);
    records.iter().for_each(|record| recovered.replay(record.clone()));
    let limits = Limits {
        log_only_bytes,
        kept_entries: *[1, 100].choose(rng).unwrap(),
        append_bytes: *[0, 30, 1000].choose(rng).unwrap(),
        replay_bytes: 0,
        ..Limits::default()
    };
    let mut consensus =
        Consensus::new(Config::new(seat, 5), recovered, rng.random(), now).with_limits(limits);
    consensus.hold_elections(now + Duration::from_secs(3600));
    if seat == 0 {
        consensus.node.become_candidate();
        consensus.node.win();
        consensus.track_leadership();
    }
    consensus
}

/// The leader's log is a stretch of its own history with no hole, and its complete index is one that
/// some replica has known while it had that history.
fn check(leader: &Consensus, truth: &History, highest_complete: u64) {
    let log = leader.node.log();
    for index in log.base().index..=LENGTH {
        assert_eq!(log.position(index), Some(truth[index as usize]), "another history");
        let held = log.read(index, LENGTH, 0).next();
        assert!(held.is_none_or(|it| *it == entry(truth[index as usize + 1])), "another entry");
    }
    assert!(leader.skipping.complete() <= highest_complete, "it believes a lost history");
}

fn run(seed: u64) {
    let (rng, mut now) = (&mut SmallRng::seed_from_u64(seed), Instant::now());
    let truth = extend(vec![Position::default()], rng);
    let mut replicas = Vec::from_iter((0..5).map(|seat| Replica::new(now, seat, &truth, rng)));
    let known = |it: &Replica| it.consensus.skipping.complete().min(it.shared);
    let mut highest_complete = known(&replicas[0]);
    let mut answers = Vec::<(Instant, Seat, LogChunk)>::new();
    let stormy_steps = rng.random_range(0..200);
    // In the calm there is time to copy each entry by itself from the slowest peer, twice.
    for step in 0..stormy_steps + 1_200 {
        now += STEP;
        let chance = if step < stormy_steps { 0.1 } else { 0.0 };
        let seat = rng.random_range(0..5);
        if rng.random_bool(chance / 4.0) {
            replicas[usize::from(seat)].restart(now, rng);
        } else if seat > 0 && rng.random_bool(chance) {
            replicas[usize::from(seat)] = Replica::new(now, seat, &truth, rng);
        }
        highest_complete = replicas[1..].iter().map(known).fold(highest_complete, u64::max);
        for from in 0..5 {
            for (to, body) in replicas[usize::from(from)].poll(now, chance, rng) {
                match body {
                    _ if rng.random_bool(chance) => {}
                    Body::FetchLog { after, toward: Some(end) } => {
                        replicas[usize::from(to)].consensus.serve_backfill(from, after, end);
                    }
                    Body::LogChunk(chunk) => {
                        if rng.random_bool(chance) {
                            let late = now + STEP * rng.random_range(0..100);
                            answers.push((late, from, chunk.clone()));
                        }
                        answers.push((now + replicas[usize::from(from)].delay, from, chunk));
                    }
                    _ => {}
                }
            }
        }
        // The answer to a request that the leader made as a follower may arrive at any time.
        if seat > 0 && rng.random_bool(0.05) {
            let after = truth[rng.random_range(0..truth.len())];
            replicas[usize::from(seat)].consensus.handle_fetch_log(0, after);
        }
        let leader = &mut replicas[0].consensus;
        for (_, from, chunk) in answers.extract_if(.., |(at, ..)| *at <= now) {
            leader.unsettle();
            leader.backfill_log(from, chunk);
            check(leader, &truth, highest_complete);
        }
        check(leader, &truth, highest_complete);
    }

    let leader = &replicas[0].consensus;
    let (complete, base) = (leader.skipping.complete(), leader.node.log().base().index);
    for Replica { consensus: peer, shared, .. } in &replicas[1..] {
        let (theirs, log) = (peer.skipping.complete(), peer.node.log());
        if theirs.max(log.base().index).max(base) <= log.last().index.min(*shared) {
            assert!(complete >= theirs, "a peer knows a higher complete index");
            assert!(complete >= base || log.base().index >= base, "a peer has what it lacks");
        }
    }
}

#[test]
fn a_leader_takes_all_that_its_peers_know_of_its_own_history_and_nothing_of_another() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..500".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let failed: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap())
        .filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err())
        .collect();
    assert!(failed.is_empty(), "{} failed; repeat with SEEDS=n..n+1: {failed:?}", failed.len());
}
