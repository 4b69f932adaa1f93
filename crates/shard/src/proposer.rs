//! Group commit: the queue of ops, and when they become log entries.
//!
//! The entries that leave together are a *round*.
//!
//! A round costs packets and syncs on every replica, and the ops in it cost next to nothing. So a
//! round starts at once only if somebody is waiting for it. Instant debits, credits and
//! settlements wait for one of those, or for a pause since the last.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Batch, Op};
use tollgate_speculation::Speculation;
use tollgate_wire::Settings;

use crate::{Context, Log, Sharing, strain::Strain};

/// The most ops in one round.
const ROUND_OPS_MAX: usize = 2_048;
/// The most [work](Op::work) in an entry of several ops. An entry is applied in one step, so a
/// large round is proposed as several entries.
const ENTRY_WORK_MAX: usize = 512;
/// Clients are turned away while so many ops are uncommitted, and the oldest round has taken so long.
/// A busy shard reaches that number within one slow sync.
const BACKLOG_MAX: usize = 65_536;
const STALL_MAX: Duration = Duration::from_millis(250);
/// A round that took longer says more about a stall than about the path.
const LATENCY_MAX: Duration = Duration::from_millis(100);
/// Where rounds share packets with those of other leaders, they keep so many thirds of the gap between
/// two, and so many if a payer is waiting. A busy host adds a third to both. See `journal/shorter-waits.md`
/// and `journal/cost-of-a-transfer.md`.
const SHARED_GAP_THIRDS: u32 = 2;
const PAYER_GAP_THIRDS: u32 = 1;

pub(crate) struct Proposer {
    /// In the order in which they must be logged.
    queued: Vec<Op>,
    /// The index of the last entry that has committed in this term.
    committed: u64,
    in_flight_max: usize,
    gap_min: Duration,
    /// How long a round has lately taken to commit.
    latency: Duration,
    strain: Strain,
    lazy_pause: Duration,
    /// That pause is so many times as long. It stays well below the age at which nothing more goes instant.
    thrift: u32,
    thrift_max: u32,
    /// For each round, the index of its last entry, and when it began.
    in_flight: VecDeque<(u64, Instant)>,
    /// The entries of those rounds, with their indexes.
    entries: VecDeque<(u64, Batch)>,
    backlog: usize,
    last_at: Instant,
    awaited: bool,
    is_payer_waiting: bool,
    shares_packets: bool,
    is_host_busy: bool,
    /// Consensus takes no proposals during a handover.
    blocked: bool,
}

impl Proposer {
    pub fn new(now: Instant, settings: &Settings) -> Self {
        Self {
            queued: Vec::new(),
            committed: 0,
            in_flight_max: settings.rounds_in_flight.into(),
            latency: Duration::ZERO,
            strain: Strain::new(now),
            gap_min: Duration::from_micros(settings.round_gap_us),
            lazy_pause: Duration::from_micros(settings.lazy_round_us),
            thrift: 1,
            thrift_max: (settings.caps.age_ms * 1_000 / 4 / settings.lazy_round_us.max(1))
                .clamp(1, u32::MAX.into()) as u32,
            in_flight: VecDeque::new(),
            entries: VecDeque::new(),
            backlog: 0,
            last_at: now,
            awaited: false,
            is_payer_waiting: false,
            shares_packets: false,
            is_host_busy: false,
            blocked: false,
        }
    }

    pub fn set_sharing(&mut self, sharing: Sharing) {
        self.thrift = sharing.thrift.min(self.thrift_max);
        self.shares_packets = sharing.shares_packets;
        self.is_host_busy = sharing.is_busy;
    }

    /// Queues ops that nobody is waiting for.
    pub fn extend(&mut self, ops: impl IntoIterator<Item = Op>) {
        self.queued.extend(ops);
    }

    /// Queues the ops that speculation proposes during `work`.
    #[inline(always)]
    pub fn take_during<T>(
        &mut self,
        speculation: &mut Speculation,
        work: impl FnOnce(&mut Speculation) -> T,
    ) -> T {
        speculation.proposing_into(&mut self.queued, work)
    }

    pub fn push_urgent(&mut self, op: Op) {
        self.queued.push(op);
        self.mark_urgent();
    }

    pub fn queued(&self) -> &[Op] {
        &self.queued
    }

    /// Every op that has yet to be applied, in order.
    pub fn uncommitted(&self) -> impl Iterator<Item = &Op> {
        self.entries.iter().flat_map(|(_, batch)| &batch.ops).chain(&self.queued)
    }

    /// Queues ops ahead of all but the first so many.
    pub fn insert(&mut self, place: usize, ops: impl Iterator<Item = Op>) {
        (place..).zip(ops).for_each(|(place, op)| self.queued.insert(place, op));
    }

    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn strain(&self) -> Option<Duration> {
        self.strain.get()
    }

    /// Says whether there is a new measurement.
    pub fn poll_strain(&mut self, now: Instant) -> bool {
        self.strain.poll(now)
    }

    /// Somebody is waiting for an op that has been queued.
    pub fn mark_urgent(&mut self) {
        self.awaited = true;
    }

    /// A debit has been queued whose payer hears nothing before it commits.
    pub fn mark_payer_waiting(&mut self) {
        (self.awaited, self.is_payer_waiting) = (true, true);
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.backlog + self.queued.len() >= BACKLOG_MAX
            && self.in_flight.front().is_none_or(|&(_, since)| now >= since + STALL_MAX)
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.queued.is_empty()
    }

    pub fn take(&mut self, now: Instant, index: u64) -> Batch {
        let (proposed, batch) = self.entries.pop_front().expect("this term's entries are ours");
        assert_eq!(proposed, index, "entries commit in the order proposed");
        if let Some((_, since)) = self.in_flight.pop_front_if(|(last, _)| *last == index) {
            self.latency = (self.latency * 7 + (now - since).min(LATENCY_MAX)) / 8;
            self.strain.note_round(now - since);
        }
        self.committed = index;
        self.backlog -= batch.ops.len();
        batch
    }

    /// Proposes what is due. Says whether there was any.
    pub fn poll(&mut self, cx: &mut Context, at_ms: u64, log: &mut dyn Log) -> bool {
        self.blocked = log.is_handing_over();
        let before = self.in_flight.len();
        while self.next_wake().is_some_and(|due| due <= cx.now) {
            let mut round = self.queued.drain(..with_whole_acts(&self.queued, ROUND_OPS_MAX));
            while let count @ 1.. = ops_in_entry(round.as_slice()) {
                let has_witness = round.as_slice()[..count].iter().any(Op::is_witness);
                let ops = round.by_ref().take(count);
                #[cfg(feature = "successor")]
                let ops = ops.map(|op| tollgate_ledger::successor::op(op, cx.books));
                let ops = if has_witness { pack_witnesses(ops) } else { ops.collect() };
                let batch = Batch { at_ms, ops };
                let index = log.propose(batch.encode());
                self.backlog += batch.ops.len();
                self.entries.push_back((index, batch));
            }
            let &(last, _) = self.entries.back().expect("a round has an entry");
            self.in_flight.push_back((last, cx.now));
            self.last_at = cx.now;
            cx.counters.rounds += 1;
        }
        self.awaited &= !self.queued.is_empty();
        self.is_payer_waiting &= self.awaited;
        self.in_flight.len() > before
    }

    pub fn next_wake(&self) -> Option<Instant> {
        if self.queued.is_empty() || self.blocked {
            None
        } else if self.queued.len() >= ROUND_OPS_MAX {
            // Waiting would save nothing, and on a long path would cap the rate.
            Some(self.last_at)
        } else if self.in_flight.len() >= self.in_flight_max {
            None
        } else if !self.awaited {
            Some(self.last_at + self.lazy_pause * self.thrift)
        } else if self.in_flight.is_empty() {
            Some(self.last_at)
        } else {
            let more = u32::from(self.is_host_busy);
            let gap = match (self.shares_packets, self.is_payer_waiting) {
                (false, _) => self.gap_min,
                (true, false) => self.gap_min * (SHARED_GAP_THIRDS + more) / 3,
                (true, true) => self.gap_min * (PAYER_GAP_THIRDS + more) / 3,
            };
            // Rounds that leave together come back together, so they are spread over the wait.
            Some(self.last_at + gap.max(self.latency / self.in_flight_max as u32))
        }
    }
}

/// How many of `ops` go into the next entry: the first, and more while there is room.
fn ops_in_entry(ops: &[Op]) -> usize {
    let mut work = 0;
    let overflows = |op: &Op| {
        work += op.work();
        work > ENTRY_WORK_MAX
    };
    ops.iter().position(overflows).map_or(ops.len(), |count| with_whole_acts(ops, count.max(1)))
}

/// So many of `ops`, or a few more, so that the record of an act never commits without the act, nor the
/// rejection of one member of a group without that of the next.
fn with_whole_acts(ops: &[Op], count: usize) -> usize {
    let precedes_act = |op: &Op| {
        matches!(op, Op::Act(_) | Op::TrimGrants(..) | Op::Limit(..) | Op::Setbacks(..))
            || matches!(op, Op::Reject(it, ..) if it.membership().is_some_and(|it| !it.is_last()))
    };
    (count..ops.len()).find(|&end| !precedes_act(&ops[end - 1])).unwrap_or(ops.len())
}

/// Merges the witness ops of one entry into the first of them, so each commit is still noted ahead
/// of all that rests on it. The books keep only a shard's latest commit, and an entry commits
/// whole, so they end the same. A cut copies them within an entry, and no op is moved across one.
fn pack_witnesses(ops: impl ExactSizeIterator<Item = Op>) -> Vec<Op> {
    let (mut packed, mut first) = (Vec::<Op>::with_capacity(ops.len()), None);
    for op in ops {
        if op.is_witness() {
            let place = *first.get_or_insert(packed.len());
            match packed.get_mut(place) {
                Some(Op::WitnessAll(commits)) => commits.extend(op.witnessed()),
                Some(one) => *one = Op::WitnessAll(one.witnessed().chain(op.witnessed()).collect()),
                None => packed.push(op),
            }
        } else {
            first.take_if(|_| matches!(op, Op::Cut(_)));
            packed.push(op);
        }
    }
    for op in &mut packed {
        if let Op::WitnessAll(commits) = op {
            // This sort merges the runs that are in order already.
            commits.sort_by_key(|&(shard, _)| shard);
            commits.dedup_by(|(shard, commit), (kept_shard, kept)| {
                if shard == kept_shard {
                    *kept = *commit.max(kept);
                }
                shard == kept_shard
            });
            *op = Op::witnessing(std::mem::take(commits)).expect("each op had a commit");
        }
    }
    packed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_act_shares_its_entry_with_its_record() {
        let mut ops = vec![Op::Forget(1); ENTRY_WORK_MAX - 1];
        ops.extend([Op::Act("set".into()), Op::Set(Vec::new()), Op::Forget(2)]);
        assert_eq!(ops_in_entry(&ops), ENTRY_WORK_MAX + 1);
    }

    #[test]
    fn thrift_delays_no_awaited_round_and_none_beyond_a_quarter_of_the_cap_on_age() {
        let (now, mut settings) = (tollgate_wire::clock::now(), Settings::default());
        for (age_ms, pause_ms) in [(250, 40), (100, 20), (20, 10)] {
            settings.caps.age_ms = age_ms;
            let mut proposer = Proposer::new(now, &settings);
            proposer.set_sharing(Sharing { thrift: 4, ..Sharing::ALONE });
            proposer.extend([Op::Forget(1)]);
            assert_eq!(proposer.next_wake(), Some(now + Duration::from_millis(pause_ms)));
            proposer.mark_urgent();
            assert_eq!(proposer.next_wake(), Some(now));
        }
    }

    #[test]
    fn rounds_that_share_packets_are_closer_together_and_closest_for_a_payer() {
        let now = tollgate_wire::clock::now();
        let gap_us = |shares_packets, mark: fn(&mut Proposer)| {
            let mut proposer = Proposer::new(now, &Settings::default());
            proposer.set_sharing(Sharing { shares_packets, ..Sharing::ALONE });
            proposer.in_flight.push_back((1, now));
            proposer.extend([Op::Forget(1)]);
            mark(&mut proposer);
            (proposer.next_wake().unwrap() - now).as_micros()
        };
        assert_eq!([false, true].map(|it| gap_us(it, Proposer::mark_payer_waiting)), [1_600, 533]);
        assert_eq!([false, true].map(|it| gap_us(it, Proposer::mark_urgent)), [1_600, 1_066]);
    }

    #[test]
    fn a_busy_host_has_fewer_rounds() {
        let now = tollgate_wire::clock::now();
        let mut proposer = Proposer::new(now, &Settings::default());
        proposer.set_sharing(Sharing { shares_packets: true, is_busy: true, ..Sharing::ALONE });
        proposer.in_flight.push_back((1, now));
        proposer.push_urgent(Op::Forget(1));
        let gap_us = |proposer: &Proposer| (proposer.next_wake().unwrap() - now).as_micros();
        assert_eq!(gap_us(&proposer), 1_600);
        proposer.mark_payer_waiting();
        assert_eq!(gap_us(&proposer), 1_066);
    }

    #[test]
    fn a_long_backlog_turns_clients_away_only_once_its_oldest_round_is_late() {
        let now = tollgate_wire::clock::now();
        let mut proposer = Proposer::new(now, &Settings::default());
        proposer.in_flight.push_back((1, now));
        assert!(!proposer.is_full(now + STALL_MAX));
        proposer.extend(vec![Op::Forget(1); BACKLOG_MAX]);
        assert!(!proposer.is_full(now + STALL_MAX / 2));
        assert!(proposer.is_full(now + STALL_MAX));
    }

    #[test]
    fn an_entry_notes_each_shards_latest_commit_once_on_either_side_of_a_cut() {
        let ops = [
            Op::Forget(1),
            Op::Witness(2, 1, 9),
            Op::Forget(2),
            Op::WitnessAll(vec![(1, (1, 5)), (2, (2, 3))]),
            Op::Witness(1, 1, 4),
            Op::Cut(1),
            Op::Witness(1, 1, 6),
            Op::Witness(1, 1, 7),
        ];
        let all = Op::WitnessAll(vec![(1, (1, 5)), (2, (2, 3))]);
        assert_eq!(
            pack_witnesses(ops.into_iter()),
            [Op::Forget(1), all, Op::Forget(2), Op::Cut(1), Op::Witness(1, 1, 7)]
        );
    }
}
