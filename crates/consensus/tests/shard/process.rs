//! One running replica: consensus, the state that it applies, and its writes on their way to disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use tollgate_consensus::{Consensus, Message, Output, Read, Role, Seat, Write, sync_delay};

use crate::oracle::{Oracle, State};

pub struct Process {
    pub consensus: Consensus,
    pub incarnation: u64,
    pub state: State,
    /// Each with the time at which it will have been synced.
    pub unsynced: VecDeque<(Instant, Write)>,
    /// When the last sync that has been scheduled keeps the disk busy.
    last_sync: Range<Instant>,
    /// When that begins and how long the one before it took, until consensus has been told.
    pub late_start: Option<(Instant, Duration)>,
    pub inbox: Vec<(Seat, Message)>,
    pub paused_until: Instant,
    /// How long a poll takes that applies anything.
    pub apply_time: Duration,
    pub wake: Instant,
    /// A peer's snapshot, and when it will have arrived.
    pub fetching: Option<(Instant, State)>,
    /// A read of its log, and when it will be done.
    pub reading: Option<(Instant, Read)>,
    /// Its own snapshot, until consensus releases it for saving.
    pub frozen: Option<State>,
    /// Each read index with the highest index that anyone had applied when it was set.
    read_indexes: VecDeque<(u64, u64)>,
    pub read_indexes_set: u64,
    pub retired: bool,
    pub read_index_passed: u64,
    term: u64,
}

impl Process {
    pub fn new(now: Instant, consensus: Consensus, incarnation: u64, state: State) -> Self {
        Self {
            consensus,
            incarnation,
            state,
            unsynced: VecDeque::new(),
            late_start: None,
            last_sync: now..now,
            inbox: Vec::new(),
            paused_until: now,
            apply_time: Duration::ZERO,
            wake: now,
            fetching: None,
            reading: None,
            frozen: None,
            read_indexes: VecDeque::new(),
            read_indexes_set: 0,
            retired: false,
            read_index_passed: 0,
            term: 0,
        }
    }

    pub fn due(&self) -> Instant {
        let sync = self.unsynced.front().map(|(at, _)| *at);
        let fetch = self.fetching.map(|(at, _)| at);
        let read = self.reading.map(|(at, _)| at);
        [sync, fetch, read]
            .into_iter()
            .flatten()
            .fold(self.wake, Instant::min)
            .max(self.paused_until)
    }

    /// When the disk will be done with a write that is issued now. It delays its syncs as a host does.
    pub fn schedule_sync(&mut self, now: Instant, sync_time: Duration) -> Instant {
        if self.last_sync.start <= now {
            let previous = self.last_sync.end - self.last_sync.start;
            let start = self.last_sync.end.max(now) + sync_delay(previous);
            self.late_start = (start > now).then_some((start, previous));
            self.last_sync = start..start + sync_time;
        }
        self.last_sync.end
    }

    pub fn read_index(&mut self, oracle: &Oracle) {
        self.read_indexes_set += 1;
        self.read_indexes.push_back((self.read_indexes_set, oracle.committed()));
        self.consensus.read_index(self.read_indexes_set);
    }

    /// Polls, applies and checks. Returns what is left for the network and the disk.
    pub fn poll(&mut self, now: Instant, oracle: &mut Oracle) -> Output {
        let mut out = Output::default();
        self.consensus.poll(now, &mut out);
        self.wake = self.consensus.next_wake();
        assert!(self.wake > now || !out.committed.is_empty(), "it would spin");
        assert!(self.consensus.term() >= self.term, "its term went back");
        self.term = self.consensus.term();
        if self.consensus.role() == Role::Leader {
            oracle.leads(self.term, self.incarnation, self.consensus.last_index());
        }
        for entry in &out.committed {
            self.state.apply(entry);
            oracle.applied(self.state);
        }
        if !out.committed.is_empty() && !self.apply_time.is_zero() {
            self.paused_until = now + self.apply_time;
        }
        for &passed in &out.read_indexes {
            self.read_index_passed = passed;
            oracle.read_indexes += 1;
            while let Some((_, index)) =
                self.read_indexes.pop_front_if(|(number, _)| *number <= passed)
            {
                assert!(self.state.position.index >= index, "a read would have been stale");
            }
        }
        out
    }
}
