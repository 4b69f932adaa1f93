//! When to stand for election, and whose pre-vote to grant. Only the leader lease bears on safety.
//!
//! Followers notice a dead leader at nearly the same moment, so random timeouts alone often
//! collide. Here they take turns by seat, counted from the leader's, with a little jitter. Whoever
//! backs another's pre-vote holds back, but only once, and once more if it is backed in return and
//! could have stood. So a candidate who reaches no majority does not keep out one who can win.
//!
//! **No timer runs while a vote is on its way to disk.** Until it is there, and for as long as the
//! count could then take, a voter neither stands nor grants a pre-vote. A candidate whose time is up
//! asks for pre-votes but goes on counting votes. So a term is abandoned only when a majority has
//! finished voting in it, and an election takes one sync however slow the disks are.
//!
//! With a bare majority left, every vote is needed. So a candidate asks again soon, and of two who
//! have split a ballot, the one with the better claim does not wait for it to time out.
//!
//! A term is worth ending only if the next could do better. So a pre-vote against a term that is
//! still being counted, or against a stalled leader, counts only if it comes with a quick enough disk.
//!
//! Those who have finished voting may be a majority while the term is still about to be won. So a
//! voter whose vote is slow to sync keeps telling its candidate so. While such votes would elect it,
//! the candidate keeps telling everybody. Then neither it nor any replica with a slow disk helps to
//! end the term.
//!
//! A candidate that crashes or is cut off again and again may always be the first to ask. So one
//! that had our vote and committed nothing must wait until the others have had their turns, and while
//! one of them is about to win. The last leader must wait too, for as long as our disk makes an
//! election dear, which on a quick one is no time.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::entry::BySeat;
use crate::message::Ballot;
use crate::{Config, Seat};

/// How often a request for votes is sent again, and how many times that could be in one timeout.
const REPEATS: u32 = 6;
const REPEATS_PER_TIMEOUT: u32 = 20;
/// For how many timeouts the others go ahead of a candidate that has failed us.
const PENALTY_TIMEOUTS: u32 = 6;
/// That is never less than this, since the others may first have to sync their votes for it.
const PENALTY_MIN: Duration = Duration::from_millis(1_500);
/// For how many timeouts that is so of a leader that lost many messages. It outlasts the term of a
/// second such leader, or the two could take turns for ever.
const LOSSY_TIMEOUTS: u32 = 16;
/// After how many timeouts without a leader or a vote an election is not expected to bring one.
const LEADERLESS_TIMEOUTS: u32 = 4;
/// A stalled leader is given this many times as long as a sync takes. Its entry may have had to
/// wait for one sync, and then needed another.
const STALL_SYNCS: u32 = 3;
/// How often in one timeout a vote that is being synced is announced, and for how many of those
/// intervals an announcement holds.
const NOTICES_PER_TIMEOUT: u32 = 5;
const NOTICE_INTERVALS: u32 = 3;
/// After how many timeouts without a leader a candidate takes its ballot as lost.
const LOST_TIMEOUTS: u32 = 8;

pub(crate) struct Election {
    seat: Seat,
    seats: u8,
    timeout: Duration,
    /// Added to the wait for a leader that is merely silent, and for a count of votes.
    pub patience: Duration,
    rng: SmallRng,
    lease: Duration,
    /// When a lease that the process before ours has granted is surely over.
    inherited_lease_end: Instant,
    due: Instant,
    lease_granted_until: Instant,
    /// When the leader last said that it was stalled, and for how long, if that was its last word.
    stall: Option<(Instant, Duration)>,
    held_until: Instant,
    /// When to ask for votes again, and how many more times.
    repeat: Option<(Instant, u32)>,
    phase: Phase,
    voted_at: Instant,
    /// Until when we do not say again that votes are being synced.
    next_notice: Option<Instant>,
    /// Until when each peer is taken to be syncing a vote for us.
    syncing_until: BySeat<Option<Instant>>,
    /// Until when we help nobody to end the term, because it is about to be won.
    patient_until: Instant,
    /// Until when, for the same reason, we help no candidate that has already had our vote in vain.
    unproven_barred_until: Instant,
    /// When we last heard a leader that we did not blame for a stall, or our last vote reached the disk.
    quiet_since: Instant,
    /// The seats that have had our vote since the last commit.
    unproven: BySeat<bool>,
    /// Until when each seat is remembered for the messages that it lost as leader.
    lossy_until: BySeat<Option<Instant>>,
    last_leader: Option<Seat>,
    /// The seats that we have held back for since the last vote or leader.
    yielded: BySeat<bool>,
    /// The last of them, and until when nobody else gets our pre-vote.
    backed: Option<(Seat, Instant)>,
    /// Until when each peer with a better claim than ours may hold a pre-vote of ours.
    competitors: BySeat<Option<Instant>>,
    /// Those for whom we have given up a majority of pre-votes since the last vote or leader.
    withdrawn_for: BySeat<bool>,
    overslept: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// We have not voted since a leader was last heard.
    Idle,
    /// Our vote is on its way to disk.
    Voting,
    /// It has left, or we have stepped down, and no leader has been heard since.
    Counting,
}

impl Election {
    pub fn new(config: &Config, seed: u64, now: Instant) -> Self {
        Self {
            seat: config.seat,
            seats: config.seats,
            timeout: config.election_timeout,
            patience: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            lease: config.lease(),
            inherited_lease_end: now + config.inherited_lease(),
            due: now,
            lease_granted_until: now,
            stall: None,
            held_until: now,
            repeat: None,
            phase: Phase::Idle,
            voted_at: now,
            next_notice: None,
            syncing_until: BySeat::default(),
            patient_until: now,
            unproven_barred_until: now,
            quiet_since: now,
            unproven: BySeat::default(),
            lossy_until: BySeat::default(),
            last_leader: None,
            yielded: BySeat::default(),
            backed: None,
            competitors: BySeat::default(),
            withdrawn_for: BySeat::default(),
            overslept: false,
        }
    }

    /// When to stand. One whose disk `is_busy` would be slow to lead, and lets the others go first.
    fn due(&self, is_busy: bool) -> Instant {
        (self.due + self.timeout * u32::from(is_busy)).max(self.held_until)
    }

    pub fn next_wake(&self, may_stand: bool, is_busy: bool) -> Option<Instant> {
        let turn = (may_stand && !self.is_voting()).then(|| self.due(is_busy));
        [turn, self.next_notice, self.repeat.map(|(at, _)| at)].into_iter().flatten().min()
    }

    pub fn grants_lease(&self, now: Instant) -> bool {
        now < self.lease_granted_until
    }

    pub fn last_leader(&self) -> Option<Seat> {
        self.last_leader
    }

    /// Honours the lease for as long as the process before ours could have promised to.
    pub fn resume_lease(&mut self) {
        let until = self.inherited_lease_end;
        if self.lease_granted_until < until {
            self.lease_granted_until = until;
            self.joined(until);
        }
    }

    pub fn is_held(&self, now: Instant) -> bool {
        now < self.held_until
    }

    pub fn held_until(&self) -> Instant {
        self.held_until
    }

    pub fn hold(&mut self, until: Instant) {
        self.held_until = until;
    }

    /// The preferred seat stands at once, and the others leave it time to win.
    pub fn joined(&mut self, now: Instant) {
        if !self.grants_lease(now) && self.phase == Phase::Idle {
            let wait = self.timeout + self.turn_after(0);
            self.due = if self.seat == 0 { now } else { now + wait };
        }
    }

    pub fn heard_leader(&mut self, now: Instant, leader: Seat) {
        self.due = now + self.timeout + self.patience + self.turn_after(leader);
        (self.lease_granted_until, self.last_leader) = (now + self.lease, Some(leader));
        (self.phase, self.quiet_since, self.stall) = (Phase::Idle, now, None);
        (self.next_notice, self.patient_until) = (None, now);
        (self.competitors, self.withdrawn_for) = Default::default();
        (self.yielded, self.overslept) = (BySeat::default(), false);
    }

    /// The leader has committed nothing for `stall`. Returns whether to hold that against it, and then
    /// neither its lease nor our wait is renewed. If our disk is about as slow, we would do no better.
    pub fn blame_leader(&mut self, now: Instant, stall: Duration, sync_time: Duration) -> bool {
        self.stall = Some((now, stall));
        sync_time < stall / STALL_SYNCS
    }

    /// Many of the messages from `leader` are being lost.
    pub fn note_loss(&mut self, now: Instant, leader: Seat) {
        self.lossy_until[usize::from(leader)] = Some(now + self.timeout * LOSSY_TIMEOUTS);
    }

    /// The leader seems to be dead. Its lease still runs out first, since a firewall may have faked that.
    pub fn lost_leader(&mut self, now: Instant, leader: Seat) {
        if planted::bug("refusal-ends-lease") {
            self.lease_granted_until = now;
        }
        self.due = self.due.min(now.max(self.lease_granted_until) + self.turn_after(leader));
    }

    /// We have voted for `candidate`, who may be ourselves.
    pub fn voted(&mut self, now: Instant, candidate: Seat) {
        (self.phase, self.voted_at, self.stall) = (Phase::Voting, now, None);
        (self.next_notice, self.patient_until) = (Some(now + self.notice_interval()), now);
        self.syncing_until = BySeat::default();
        self.unproven[usize::from(candidate)] = true;
    }

    /// How often a vote that is being synced is announced. A disk that needs less is quick.
    pub fn notice_interval(&self) -> Duration {
        self.timeout / NOTICES_PER_TIMEOUT
    }

    /// Whether to say now that votes are being synced, if they are. Quick disks are done before that.
    pub fn take_notice(&mut self, now: Instant, are_syncing: bool) -> bool {
        self.next_notice.take_if(|at| now >= *at);
        let is_due = are_syncing && self.next_notice.is_none();
        if is_due {
            self.next_notice = Some(now + self.notice_interval());
        }
        is_due
    }

    /// The peer in `seat` has voted for us, and is syncing that vote.
    pub fn note_syncing(&mut self, now: Instant, seat: Seat) {
        let until = now + self.notice_interval() * NOTICE_INTERVALS;
        self.syncing_until[usize::from(seat)] = Some(until);
    }

    pub fn is_syncing(&self, now: Instant, seat: Seat) -> bool {
        Some(now) < self.syncing_until[usize::from(seat)]
    }

    /// The present term will be won once the votes that have been cast are on disk.
    pub fn expect_winner(&mut self, now: Instant) {
        self.patient_until = now + self.notice_interval() * NOTICE_INTERVALS;
    }

    /// The same, however quick our own disk is. Two slow candidates could otherwise depose each
    /// other for ever, if a sync outlasts their penalty.
    pub fn bar_unproven(&mut self, now: Instant) {
        self.unproven_barred_until = now + self.notice_interval() * NOTICE_INTERVALS;
    }

    fn is_winner_expected(&self, now: Instant) -> bool {
        now < self.patient_until
    }

    /// Whether our own vote, or one that would decide the term, is on its way to disk.
    fn awaits_disk(&self, now: Instant) -> bool {
        self.is_voting() || self.is_winner_expected(now)
    }

    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Voting
    }

    /// Our vote has reached the disk, or we have just stepped down.
    pub fn await_outcome(&mut self, now: Instant) {
        (self.phase, self.quiet_since) = (Phase::Counting, now);
        self.due = now + self.patience + self.percent(100, 150);
        (self.yielded, self.withdrawn_for) = Default::default();
    }

    /// The present term has committed an entry.
    pub fn note_commit(&mut self) {
        self.unproven = BySeat::default();
    }

    /// Two stand in one term, so it is not the fault of our `candidate` if it loses.
    pub fn note_split(&mut self, candidate: Seat) {
        self.unproven[usize::from(candidate)] = false;
    }

    /// Whether the leader is still heard, so that if we stand, it is because it commits nothing.
    pub fn is_leader_heard(&self, now: Instant) -> bool {
        self.stall.is_some_and(|(at, _)| now < at + self.timeout)
    }

    /// Whether we have just backed a candidate against a leader that is still heard.
    pub fn is_replacing_leader(&self, now: Instant) -> bool {
        let is_backing = self.backed.is_some_and(|(_, until)| now < until);
        is_backing && self.is_leader_heard(now)
    }

    /// Whether no leader has been heard for long, and no election of ours is under way. A leader that
    /// we blame for a stall counts as unheard, since we may need a peer's log in order to replace it.
    pub fn is_leaderless(&self, now: Instant) -> bool {
        !self.awaits_disk(now) && now >= self.quiet_since + self.timeout * LEADERLESS_TIMEOUTS
    }

    /// Whether a candidate has waited so long that even votes from slow disks would be in.
    pub fn has_lost(&self, now: Instant) -> bool {
        !self.awaits_disk(now) && now >= self.quiet_since + self.timeout * LOST_TIMEOUTS
    }

    /// Whether to consider a pre-vote. One granted during a count would depose the winner.
    pub fn hears_pre_vote(&self, now: Instant, from: Seat, sync_time: Duration) -> bool {
        let penalty = self.timeout * PENALTY_TIMEOUTS;
        let disk_time = penalty.min(2 * sync_time);
        let wait = match self.phase {
            Phase::Voting => return false,
            _ if self.unproven[usize::from(from)] && now < self.unproven_barred_until => {
                return false;
            }
            // The others may have to sync a copy of its log before they can stand.
            _ if self.unproven[usize::from(from)] => penalty.max(PENALTY_MIN) + disk_time,
            _ if Some(now) < self.lossy_until[usize::from(from)] => penalty,
            Phase::Counting => self.timeout * 3 / 20,
            Phase::Idle => Duration::ZERO,
        };
        let wait = match self.last_leader == Some(from) {
            true => wait.max(disk_time),
            false => wait,
        };
        let backs_another = self.backed.is_some_and(|(seat, until)| seat != from && now < until);
        now >= self.quiet_since + wait && !self.is_winner_expected(now) && !backs_another
    }

    /// Whether to count a pre-vote from a peer whose syncs take `sync_time`, if one has ever ended.
    pub fn counts_pre_vote(&self, now: Instant, sync_time: Option<Duration>) -> bool {
        let limit = match (self.stall, self.phase) {
            _ if self.is_winner_expected(now) => return false,
            (Some((_, stall)), _) if self.is_leader_heard(now) => stall / STALL_SYNCS,
            (_, Phase::Voting | Phase::Counting) => now - self.voted_at,
            (_, Phase::Idle) => return true,
        };
        sync_time.is_some_and(|time| time <= limit)
    }

    /// A competing candidate with a worse log stands in our term. Unless it is soon heard to lead, nobody will.
    pub fn contest(&mut self, now: Instant) {
        self.due = self.due.min(now + self.percent(15, 20));
    }

    pub fn sent_requests(&mut self, now: Instant) {
        self.repeat = Some((now + self.timeout / REPEATS_PER_TIMEOUT, REPEATS));
    }

    /// Whether to send our requests again. They may have been lost, or have found a voter bound by a lease.
    pub fn take_repeat(&mut self, now: Instant, is_standing: bool) -> bool {
        self.repeat.take_if(|_| !is_standing);
        let Some((_, left)) = self.repeat.take_if(|(at, _)| now >= *at) else { return false };
        self.repeat = (left > 1).then(|| (now + self.timeout / REPEATS_PER_TIMEOUT, left - 1));
        true
    }

    /// Lets the pre-vote of `seat` run its course. Returns false if it has had that chance.
    pub fn try_yield(&mut self, now: Instant, seat: Seat, sync_time: Duration) -> bool {
        let yields = !std::mem::replace(&mut self.yielded[usize::from(seat)], true);
        if yields {
            self.hold_back(now);
            // Competing candidates who got it at once would split the term, and that costs another sync.
            self.backed = Some((seat, now + sync_time.min(self.timeout / 2)));
        }
        yields
    }

    /// We have granted a pre-vote to `seat`, whose claim is better. It keeps that until its next turn.
    pub fn note_competitor(&mut self, now: Instant, seat: Seat) {
        self.competitors[usize::from(seat)] = Some(now + self.timeout / 2);
    }

    /// Whether to give up `pre_votes` that are won, because one is from a better competing candidate
    /// that holds ours, so that both might stand. Each gets one such chance, since it may be unable to win.
    pub fn try_withdraw(&mut self, now: Instant, pre_votes: &Tally) -> bool {
        let mut withdraws = false;
        for (seat, until) in (0..).zip(self.competitors) {
            if Some(now) < until && pre_votes.has(seat) {
                withdraws |= !std::mem::replace(&mut self.withdrawn_for[usize::from(seat)], true);
            }
        }
        if withdraws {
            self.hold_back(now);
        }
        withdraws
    }

    /// Leaves a competing candidate the time to win.
    fn hold_back(&mut self, now: Instant) {
        self.due = self.due.max(now + self.percent(50, 80));
    }

    /// One with a worse log than ours has found the leader gone, so our turn need not wait.
    pub fn outrank(&mut self, now: Instant) {
        if self.phase == Phase::Idle && !self.yielded.contains(&true) {
            self.due = self.due.min(now + self.percent(0, 4));
        }
    }

    /// Whether to ask for pre-votes now. If so, the next turn is scheduled.
    pub fn take_turn(&mut self, now: Instant, is_busy: bool) -> bool {
        if self.is_voting() || now < self.due(is_busy) {
            return false;
        }
        // After a pause the silence was our own, and the leader's messages may lie unread.
        self.overslept = !self.overslept && now > self.due(is_busy) + self.timeout / 2;
        self.due = now + self.percent(30, 50);
        !self.overslept
    }

    fn turn_after(&mut self, leader: Seat) -> Duration {
        let turn = u32::from((self.seat + self.seats - leader - 1) % self.seats);
        self.percent(5 * turn + 1, 5 * turn + 3)
    }

    /// A random share of the timeout.
    fn percent(&mut self, low: u32, high: u32) -> Duration {
        self.timeout * self.rng.random_range(low * 100..high * 100) / 10_000
    }
}

/// One request for votes or pre-votes, and the peers that have granted it.
#[derive(Clone, Copy)]
pub(crate) struct Tally {
    pub term: u64,
    pub kind: Ballot,
    granted: BySeat<bool>,
}

impl Tally {
    pub fn new(term: u64, kind: Ballot) -> Self {
        Self { term, kind, granted: BySeat::default() }
    }

    pub fn grant(&mut self, seat: Seat) {
        self.granted[usize::from(seat)] = true;
    }

    /// Another process holds `seat` now, and what the last one granted no longer counts.
    pub fn forget(&mut self, seat: Seat) {
        self.granted[usize::from(seat)] = false;
    }

    pub fn has(&self, seat: Seat) -> bool {
        self.granted[usize::from(seat)]
    }

    /// Whether they make a majority with ourselves.
    pub fn is_won(&self, config: &Config) -> bool {
        self.is_won_with(config, |_| false)
    }

    /// Whether they would, if the peers that are `expected` granted it too.
    pub fn is_won_with(&self, config: &Config, expected: impl Fn(Seat) -> bool) -> bool {
        let peers = config.peers().filter(|&seat| self.has(seat) || expected(seat));
        1 + peers.count() >= config.majority()
    }
}
