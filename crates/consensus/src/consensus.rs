//! The state machine that a replica drives: its controls, and the poll that returns its work.

mod receive;

use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::StateRole;
use serde::{Deserialize, Serialize};

use crate::election::Election;
use crate::leadership::Leadership;
use crate::message::{Body, Canvass, Recalls, Report};
use crate::node::Node;
use crate::outbox::{After, Outbox};
use crate::record::BySeat;
use crate::rejoin::Rejoin;
use crate::roster::Roster;
use crate::{Config, Entry, Limits, Message, Mute, Position, Recovered, Seat, Standing, Write};

/// How long to sleep when no timer is running.
const IDLE_WAKE: Duration = Duration::from_secs(1);

/// What a replica is to its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Has not yet shown that it remembers all that its seat ever promised. Must not answer.
    Mute,
    /// Takes entries from a leader, and votes.
    Follower,
    /// Is asking for votes.
    Candidate,
    /// Takes proposals.
    Leader,
}

/// The work that polls have added, for the caller to do and clear.
#[derive(Debug, Default)]
pub struct Output {
    /// To send at once: whatever had to be on disk first already is.
    pub messages: Vec<(Seat, Message)>,
    /// To append and sync in order, and report with [`Consensus::handle_synced`].
    pub writes: Vec<Write>,
    /// To apply in order before the next poll. Empty entries are included.
    pub committed: Vec<Entry>,
    /// Barriers that have passed, once `committed` is applied. Each implies all lower ones.
    pub barriers: Vec<u64>,
    /// Fetch the state that this seat has applied, and [`Consensus::install`] it. Repeated with every heartbeat.
    pub need_snapshot: Option<Seat>,
}

/// One replica's part in its shard's consensus. Poll it after any other call that changes it.
pub struct Consensus {
    config: Config,
    limits: Limits,
    /// The latest time that the caller has told us.
    now: Instant,
    node: Node,
    roster: Roster,
    rejoin: Rejoin,
    election: Election,
    leadership: Option<Leadership>,
    outbox: Outbox,
    /// The seats that are owed a report, and whether to ask for theirs.
    reports_due: BySeat<Option<Ask>>,
    greet_at: Instant,
    hail_at: BySeat<Instant>,
    acked_at: Instant,
    /// The latest term whose leader has been heard, and the handovers that it has given up.
    recalled: (u64, Recalls),
    /// The last index handed out as committed, or covered by the caller's snapshot.
    applied: u64,
    /// The index of the caller's last durable snapshot.
    snapshot: u64,
    need_snapshot: Option<Seat>,
    retired: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ask {
    No,
    Yes,
}

impl Consensus {
    /// Starts mute. `incarnation` must be random, never read from the disk; it is also the seed.
    ///
    /// # Panics
    /// If the shard does not have 1, 3 or 5 seats, or `config.seat` is not one of them.
    pub fn new(config: Config, recovered: Recovered, incarnation: u64, now: Instant) -> Self {
        assert!(matches!(config.seats, 1 | 3 | 5) && config.seat < config.seats, "no such seat");
        let mut consensus = Self {
            limits: Limits::default(),
            now,
            roster: Roster::new(&config, &recovered, incarnation),
            rejoin: Rejoin::new(recovered.doubt()),
            election: Election::new(&config, incarnation, now),
            leadership: None,
            outbox: Outbox::default(),
            reports_due: BySeat::default(),
            greet_at: now,
            hail_at: [now; _],
            acked_at: now,
            recalled: (0, 0),
            applied: recovered.snapshot.index,
            snapshot: recovered.snapshot.index,
            need_snapshot: None,
            retired: false,
            node: Node::new(&config, recovered),
            config,
        };
        if consensus.roster.is_replaced() {
            consensus.halt(Mute::Replaced);
        }
        consensus
    }

    /// Replaces the default limits.
    #[must_use]
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// What this replica is to its shard. A leader may have been deposed without knowing it.
    pub fn role(&self) -> Role {
        match self.node.state() {
            _ if self.mute().is_some() => Role::Mute,
            StateRole::Follower => Role::Follower,
            _ if self.leadership.is_some() => Role::Leader,
            _ => Role::Candidate,
        }
    }

    /// Why this replica is mute, if it is.
    pub fn mute(&self) -> Option<Mute> {
        self.rejoin.mute()
    }

    /// The highest term seen.
    pub fn term(&self) -> u64 {
        self.node.term()
    }

    /// The leader of that term, if known.
    pub fn leader(&self) -> Option<Seat> {
        self.node.leader()
    }

    /// The index of the last entry, synced or not.
    pub fn last_index(&self) -> u64 {
        self.node.log().last().index
    }

    /// The highest index known to be committed. It is handed out once it is synced here too.
    pub fn commit_index(&self) -> u64 {
        self.node.commit()
    }

    /// Appends an entry and returns its index. Refused only by one who does not lead or is handing
    /// over: it is for the caller to bound what it has uncommitted.
    pub fn propose(&mut self, data: Bytes) -> Option<u64> {
        let leads = self.leadership.is_some() && !self.is_handing_over();
        leads.then(|| self.node.propose(data).index)
    }

    /// Asks to be told, in [`Output::barriers`], when a read would see everything that was
    /// committed before this call. Numbers must increase. Dropped if this replica stops leading.
    pub fn barrier(&mut self, number: u64) {
        if let Some(leadership) = &mut self.leadership {
            leadership.barrier(&self.node, number);
        }
    }

    /// A snapshot of what was applied is durable, so the log before it may go, but for a tail.
    pub fn compact(&mut self, snapshot: Position) {
        self.snapshot = snapshot.index;
        self.node.trim(self.applied, self.snapshot, &self.limits);
    }

    /// The caller has made a peer's snapshot durable and replaced its state with it.
    pub fn install(&mut self, now: Instant, snapshot: Position) {
        assert!(snapshot.index >= self.applied, "a snapshot must not undo what was applied");
        self.now = now;
        (self.applied, self.snapshot) = (snapshot.index, snapshot.index);
        self.need_snapshot = None;
        self.node.install(snapshot);
        self.track_leadership();
    }

    /// Passes leadership to `to`, or to the best follower that is caught up, if there is one.
    /// Proposals are refused meanwhile. Gives up after an election timeout.
    pub fn hand_over(&mut self, now: Instant, to: Option<Seat>) {
        self.now = now;
        if let Some(leadership) = &mut self.leadership {
            leadership.hand_over(now, &self.node, to);
        }
    }

    /// Until when this leader cannot have a successor, or none if it never can.
    ///
    /// It goes by when messages were sent, so answers that lay unread during a pause do not extend
    /// it. It is no lease to read by: clocks drift, and a firewall can refuse a dial.
    pub fn tenure(&self) -> Option<Instant> {
        let followed_at = self.leadership.as_ref().and_then(Leadership::followed_at);
        let until = followed_at.map(|at| at + self.election.loyalty());
        until.max(Some(self.election.held_until())).filter(|_| self.config.seats > 1)
    }

    /// Whether a handover is in progress.
    pub fn is_handing_over(&self) -> bool {
        self.leadership.as_ref().is_some_and(Leadership::is_handing_over)
    }

    /// Whether we lead and `seat` could take over: lately heard, willing, and near the log's end.
    pub fn is_caught_up(&self, seat: Seat) -> bool {
        self.leadership.as_ref().is_some_and(|lead| lead.is_caught_up(self.now, &self.node, seat))
    }

    /// If `seat` [is caught up](Self::is_caught_up), how much the time of its answers varies.
    pub fn jitter(&self, seat: Seat) -> Option<Duration> {
        self.leadership.as_ref().filter(|_| self.is_caught_up(seat))?.jitter(seat)
    }

    /// Never stands for election again, but still votes and appends. A leader goes on leading.
    pub fn retire(&mut self) {
        self.retired = true;
        if self.leadership.is_none() {
            self.node.step_down();
        }
    }

    /// For injecting faults: neither stands nor steps down of its own accord before `until`.
    pub fn hold_elections(&mut self, until: Instant) {
        self.election.hold(until);
    }

    /// The operator's word that this disk may be trusted, whatever `strict` or the evidence says.
    /// It still takes a majority and the grace, and can lose commits that none of them holds.
    pub fn trust_disk(&mut self) {
        self.rejoin.override_doubt();
    }

    /// Whether this replica hears a majority and still has no floor, so that it is worth asking
    /// other shards what they have seen committed here.
    pub fn wants_witnesses(&self) -> bool {
        self.rejoin.wants_witnesses()
    }

    /// Another shard knows that this position was committed.
    pub fn handle_testimony(&mut self, committed: Position) {
        self.rejoin.note_testimony(committed);
    }

    /// The caller has found that its state is not from the leader's history. Falls silent for good.
    pub fn diverge(&mut self) {
        self.halt(Mute::Diverged);
    }

    /// Adopts every generation that is higher than the one known for its seat.
    pub fn set_generations(&mut self, now: Instant, generations: &[u32]) {
        self.now = now;
        for (seat, generation) in (0..self.config.seats).zip(generations) {
            if self.roster.raise(seat, *generation) && seat != self.config.seat {
                self.forget(seat);
                if self.leadership.is_none() {
                    // The votes so far may include that of the process just replaced.
                    self.node.step_down();
                }
            }
        }
        if self.roster.is_replaced() {
            self.halt(Mute::Replaced);
        }
    }

    /// Every write up to `number` is on disk.
    pub fn handle_synced(&mut self, number: u64) {
        self.node.handle_synced(number);
        self.track_leadership();
    }

    /// A hint that the connection to `seat` was reset. Its process may well live, so a follower
    /// stays loyal. A leader no longer counts on that seat's loyalty.
    pub fn handle_peer_lost(&mut self, now: Instant, seat: Seat) {
        self.now = now;
        let is_peer = seat != self.config.seat && seat < self.config.seats;
        if let Some(leadership) = self.leadership.as_mut().filter(|_| is_peer) {
            leadership.handle_peer_lost(&mut self.node, seat);
        }
    }

    /// Nothing listens at the address of `seat`, so its process has ended. If it led, an election
    /// comes sooner.
    pub fn handle_peer_gone(&mut self, now: Instant, seat: Seat) {
        self.handle_peer_lost(now, seat);
        if seat != self.config.seat && self.node.leader() == Some(seat) {
            self.election.lost_leader(now, seat);
        }
    }

    /// Runs the timers, and adds all the work there is to `out`.
    pub fn poll(&mut self, now: Instant, out: &mut Output) {
        self.now = now;
        self.node.trim(self.applied, self.snapshot, &self.limits);
        if self.rejoin.is_under_way() {
            self.advance_rejoin();
        }
        if self.may_stand() && self.election.take_turn(now) {
            self.stand(None);
        }
        self.repeat_canvass();
        self.note_progress();
        self.lead();
        self.send_reports();
        self.flush(out);
        self.hand_out(out);
    }

    /// When to poll again if nothing else happens first.
    pub fn next_wake(&self) -> Instant {
        let timer = match &self.leadership {
            _ if self.applied < self.node.reached().index => Some(self.now),
            Some(leadership) => leadership.next_wake(&self.node),
            None if self.rejoin.is_under_way() => Some(self.greet_at),
            None => self.may_stand().then(|| self.election.next_wake()),
        };
        timer.unwrap_or(self.now + IDLE_WAKE)
    }

    fn advance_rejoin(&mut self) {
        let (met, last) = (self.roster.met(), self.node.log().last());
        if let Some(term) = self.rejoin.seek_floor(self.now, &self.config, met, last) {
            self.node.spend_vote(term);
            self.roster.count_boot();
        }
        if self.rejoin.try_join(self.node.synced()) {
            self.election.joined(self.now);
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::No));
        } else if self.now >= self.greet_at {
            self.greet_at = self.now + self.config.heartbeat;
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::Yes));
        }
    }

    fn is_willing(&self) -> bool {
        self.mute().is_none() && !self.retired
    }

    /// One whose disk is behind would only win to hold the shard up.
    fn may_stand(&self) -> bool {
        self.is_willing() && self.leadership.is_none() && self.node.writer.is_idle()
    }

    fn stand(&mut self, handover: Option<Recalls>) {
        let term = self.term();
        let canvasses = self.node.campaign(handover);
        self.canvass(term, canvasses);
    }

    /// Follows up a step in our own candidacy, taken in `term`.
    fn canvass(&mut self, term: u64, canvasses: Vec<(Seat, Canvass)>) {
        if self.term() > term {
            self.election.await_outcome(self.now, self.term());
        }
        for (to, canvass) in canvasses {
            self.outbox.send(After::Everything, to, Body::Canvass(canvass));
            self.election.sent(self.now, canvass);
        }
        self.track_leadership();
    }

    fn repeat_canvass(&mut self) {
        let is_standing =
            matches!(self.node.state(), StateRole::PreCandidate | StateRole::Candidate);
        if let Some(canvass) = self.election.take_repeat(self.now, is_standing) {
            for to in self.config.peers() {
                self.outbox.send(After::Everything, to, Body::Canvass(canvass));
            }
        }
    }

    /// Begins or ends a leadership, to match what `raft` has decided.
    fn track_leadership(&mut self) {
        // A single seat wins before its vote is on disk, and after a crash would lead the term again.
        let durable = self.config.seats > 1 || self.node.synced().term == self.term();
        let leads = self.node.state() == StateRole::Leader && durable;
        if leads && self.leadership.is_none() {
            self.leadership =
                Some(Leadership::new(self.now, &self.config, self.limits, &mut self.node));
            self.election.heard_leader(self.now, self.config.seat);
        } else if !leads && self.leadership.take().is_some() {
            self.election.await_outcome(self.now, self.term());
        }
    }

    fn lead(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.is_failing(self.now, &self.node) && !self.election.is_held(self.now) {
            self.node.step_down();
            return self.track_leadership();
        }
        leadership.feed(self.now, &mut self.node, &self.roster, &mut self.outbox);
        while let Some(seat) = self.leadership.as_mut().and_then(|l| l.take_admitted(&self.node)) {
            self.owe_report(seat, Ask::No);
        }
    }

    /// Gathers the evidence by which an old disk will later be known.
    fn note_progress(&mut self) {
        self.roster.note_reached(self.config.seat, self.node.reached());
        for seat in self.config.peers().filter(|_| self.leadership.is_some()) {
            let index = self.node.progress(seat).matched.min(self.node.commit());
            if let Some(position) = self.node.log().position(index) {
                self.roster.note_reached(seat, position);
            }
        }
    }

    fn owe_report(&mut self, seat: Seat, ask: Ask) {
        let due = &mut self.reports_due[usize::from(seat)];
        *due = Some(ask).max(*due);
    }

    fn send_reports(&mut self) {
        for seat in self.config.peers() {
            let Some(ask) = self.reports_due[usize::from(seat)].take() else { continue };
            let report = Report {
                asking: ask == Ask::Yes,
                needs_floor: self.rejoin.needs_floor(),
                floor: self.leadership.as_ref().and_then(|lead| lead.floor(&self.node, seat)),
                term: self.term(),
                last: self.node.log().last(),
                doubt: self.rejoin.doubt(),
                met: *self.roster.met(),
                known: *self.roster.known(),
            };
            self.outbox.send(After::Everything, seat, Body::Report(Box::new(report)));
        }
    }

    fn flush(&mut self, out: &mut Output) {
        let standing = Standing {
            term: self.term(),
            vote: self.node.vote(),
            generation: self.roster.generation(),
            doubt: self.rejoin.doubt(),
            seats: *self.roster.known(),
        };
        let (last, commit) = (self.last_index(), self.commit_index());
        out.writes.extend(self.node.writer.flush(self.now, standing, last, commit));
        self.outbox.release(&self.node.writer, |to, body| {
            if matches!(body, Body::Ack(_)) {
                self.acked_at = self.now;
            }
            out.messages.push((to, self.roster.address(to, body)));
        });
    }

    fn hand_out(&mut self, out: &mut Output) {
        let through = self.node.reached().index;
        if self.applied < through {
            for entry in self.node.log().read(self.applied, through, self.limits.apply_bytes) {
                self.applied = entry.position.index;
                out.committed.push(entry.clone());
            }
        }
        if let Some(leadership) = &mut self.leadership {
            out.barriers.extend(std::iter::from_fn(|| leadership.take_passed(self.applied)));
        }
        out.need_snapshot = self.need_snapshot.take().or(out.need_snapshot);
    }

    /// Another process holds `seat` now.
    fn forget(&mut self, seat: Seat) {
        self.outbox.forget(seat);
        self.rejoin.forget(seat);
        if let Some(leadership) = &mut self.leadership {
            leadership.forget(self.now, &mut self.node, seat);
        }
    }

    /// Falls silent for good. Nothing queued may leave: it would bear our heir's generation.
    fn halt(&mut self, why: Mute) {
        self.rejoin.halt(why);
        self.node.step_down();
        self.leadership = None;
        self.outbox = Outbox::default();
        self.reports_due = BySeat::default();
    }
}
