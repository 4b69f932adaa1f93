//! How a replica that has just started earns its vote back.
//!
//! Raft is safe only if replicas remember their promises, and a replica cannot tell that its disk
//! is old. So every start is recovering until it has a **floor**: a position at or above every entry that
//! could have been committed with its help. With the floor comes a term, in which it takes its vote
//! as spent. From then on it appends, and votes for logs at or above the floor, which is all that
//! an honest disk would have allowed. Once its own log is there too, it is a replica like any other.
//! A disk that is known to have forgotten does not vote at all until then, and needs the history too.
//!
//! There are three ways to a floor, and one more just after a move (see `bequests`). The first two ask
//! nothing of this disk:
//!
//! 1. **A leader** proposes an entry after our greeting, and commits it without us. So it was not
//!    deposed, and the entry comes after all that is committed. A candidate that still holds a vote
//!    we have forgotten lacks that entry, and can no longer win.
//! 2. **Every peer reports**, and the floor is the highest of their logs. Each must have met all
//!    the processes now seated before it wrote its report. Otherwise one could report, then help a
//!    leader to commit with our forgotten acknowledgment, and that leader lose its disk and report.
//!    The seat of a lost machine counts as an empty disk that has reported (see `consensus::vacancy`).
//! 3. **The disk is trusted**, after a majority has been heard for the whole grace and nothing
//!    speaks against it. Only this way can be wrong, so `strict` opens it only to a disk that is
//!    *vouched for*, by a mark outside its volume or by an operator. A disk that is wrongly trusted may
//!    have forgotten whole terms too, so the next election skips over them (see `forgotten_terms`).
//!    A disk that is vouched for may hear that majority through a third replica (see `detours`).
//!    Without `strict` so may any other, once every other shard has answered it.
//!
//! A disk with any evidence against it may be the twin of one that is still in use. So may one that
//! nothing vouches for, since a clone of a whole volume leaves no evidence. Its first floor therefore
//! only entitles it to claim the seat (see `roster`), and it takes part from a second one, given by
//! peers that have heard the claim. Without `strict`, only a disk with evidence against it claims.
//!
//! A doubted peer may likewise be a twin, which reports in place of a leader that still counts our
//! forgotten acknowledgment. So a replica that is not doubted itself takes the second way only once
//! every report shows that peer's claim, after which none of the senders would help that leader.
//! Its own claim, if it needs one, does not wait for that, since a claim is no vote.
//! Nor does such a peer count toward the majority of the third way until it has a floor: every
//! majority includes a seat that has heard of a claim on ours, but that seat's twin has not.
//!
//! Other shards are witnesses, and so is a peer that told of a commit before it fell silent. Every
//! majority holds what was committed, so if a witness knows of a commit beyond all the logs here, a
//! disk has gone back, and neither of the last two ways is taken. If no majority is vouched for, only
//! another shard may know better. Under `strict` the second way then needs an answer from every one
//! of them, however long that takes. Otherwise they are asked for the grace.
//!
//! A disk that returns after another has claimed its seat may hold what the other's answer to such a
//! shard left out. So nobody copies its log, and if that is the longest, the second way is closed.
//! But it is spared if all that it adds to a peer's log rests on no other shard's word, or if the
//! other shards still have all that it rests on.
//!
//! A disk that has just been founded may stand in for one that was lost. So until it has
//! taken part, silence proves nothing: every peer must report, and every other shard answer.
//!
//! A floor from reports may be one replica's uncommitted tail, out of reach for ever if that replica
//! dies. So it is worked out again and again, and the lowest stands: each is enough by itself.
//! More disks may have gone back in between, so a lower one needs the other shards as the first does.
//! If that replica lives but cannot lead, the others copy its tail (see `log_fetch`). A disk that is
//! about to be trusted copies it during the grace already, since the tail may be a forgotten commit.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::bequests::Inheritance;
use crate::entry::BySeat;
use crate::message::{RecoveryReport, STRANGER};
use crate::record::Doubt;
use crate::roster::Roster;
use crate::{Config, Holder, Position, Seat};

/// Why a replica is recovering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovering {
    /// It waits for a leader, for every peer, or (if its disk may be trusted) for a majority and the grace.
    Greeting,
    /// Its disk is empty, copied or known to be old, so it waits for a leader or for every peer.
    Suspect,
    /// A peer or another shard has told of a commit that no replica within reach has. It waits for
    /// one that does.
    Refuted,
    /// It knows what it must hold, and does not hold it yet.
    CatchingUp,
    /// Its seat has gone to a higher generation. Final.
    Replaced,
    /// Another disk has claimed its seat in the same generation, while it ran. Final.
    Superseded,
    /// The shard's history contradicts an entry committed here: a disk was wrongly trusted. Final.
    Diverged,
    /// The caller cannot apply what is committed. Final.
    Stopped,
}

/// What a replica that is rejoining has heard from its peers, for telling an operator why it waits.
#[derive(Clone, Debug)]
pub struct PeerSummary {
    /// The peers that have not reported lately, but for those whose seats are vacant.
    pub silent: Vec<Seat>,
    /// Those that have make a majority with this replica.
    pub hears_majority: bool,
    /// It hears a majority even without the peers that wait because their own disks are doubted.
    pub has_sound_majority: bool,
    /// Neither this replica nor any peer that has reported has ever held an entry, and no
    /// witness has told of a commit here.
    pub all_blank: bool,
    /// So many disks are in doubt that reports from every peer would not be enough.
    pub beyond_repair: bool,
    /// Only a disk that another has superseded has the longest log, so it counts as away.
    pub is_longest_log_superseded: bool,
    /// What speaks against this replica's own disk.
    pub evidence: Option<Evidence>,
}

/// Why a disk is doubted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Its files are not the ones that the replica wrote.
    Copied,
    /// It was found empty or damaged, or was found old before this start.
    Lost,
    /// A peer knows that its seat had got further.
    Old,
}

#[derive(Clone, Copy)]
enum Stage {
    Greeting,
    CatchingUp(Floor),
    Joined,
    Halted(Recovering),
}

#[derive(Clone, Copy)]
pub(crate) struct Floor {
    position: Position,
    /// It came from a leader, so every majority holds it and it never needs lowering.
    committed: bool,
}

impl Floor {
    /// Its index if that is known to be committed.
    pub fn committed_index(self) -> Option<u64> {
        self.committed.then_some(self.position.index)
    }
}

/// How much of the grace has passed.
#[derive(Clone, Copy)]
struct Grace {
    began_at: Instant,
    counted_at: Instant,
    passed: Duration,
}

pub(crate) struct Rejoin {
    stage: Stage,
    doubt: Doubt,
    /// The doubt as it was at the start, before any peer was heard.
    first_doubt: Doubt,
    /// Each peer's last report, and when one last came directly, which shows that the peer is within reach.
    reports: BySeat<Option<(Option<Instant>, Box<RecoveryReport>)>>,
    /// When each peer's report last came through a third replica.
    relayed_at: BySeat<Option<Instant>>,
    /// None while no majority is heard.
    grace: Option<Grace>,
    /// The peers that report a better log than ours, and do not send it when asked.
    unresponsive: BySeat<bool>,
    overridden: bool,
    /// The later holder of our seat in spite of which our log may be used.
    spared_despite: Option<Holder>,
    /// The latest commit that a witness has told of, and whether it has kept us from a floor.
    witnessed: Position,
    refuted: bool,
    /// The last [inquiry](Self::inquiry) that every other shard has answered.
    answered: Option<u64>,
    /// Whether every other shard has answered this process.
    has_reached_witnesses: bool,
    /// What our disk held as committed before we greeted anybody.
    first_commit: Option<Position>,
    pub(super) inheritance: Inheritance,
}

impl Rejoin {
    pub fn new(doubt: Doubt) -> Self {
        Self {
            stage: Stage::Greeting,
            doubt,
            first_doubt: doubt,
            reports: BySeat::default(),
            relayed_at: BySeat::default(),
            grace: None,
            unresponsive: BySeat::default(),
            overridden: false,
            spared_despite: None,
            witnessed: Position::default(),
            refuted: false,
            answered: None,
            has_reached_witnesses: false,
            first_commit: None,
            inheritance: Inheritance::default(),
        }
    }

    pub fn recovering(&self) -> Option<Recovering> {
        match self.stage {
            Stage::Greeting if self.refuted => Some(Recovering::Refuted),
            Stage::Greeting if self.doubt == Doubt::None => Some(Recovering::Greeting),
            Stage::Greeting => Some(Recovering::Suspect),
            Stage::CatchingUp(_) => Some(Recovering::CatchingUp),
            Stage::Joined => None,
            Stage::Halted(why) => Some(why),
        }
    }

    pub fn doubt(&self) -> Doubt {
        self.doubt
    }

    /// Whether something speaks against this disk, or a peer that we have met has yet to say what it knows.
    pub fn may_be_doubted(&self, config: &Config, roster: &Roster) -> bool {
        self.doubt != Doubt::None || self.has_unread(config, roster)
    }

    /// Whether it has no floor, and has met a peer whose report it has yet to read.
    fn has_unread(&self, config: &Config, roster: &Roster) -> bool {
        let is_unread =
            |seat: usize| roster.met()[seat] != STRANGER && self.reports[seat].is_none();
        self.needs_floor() && roster.seated_peers(config).map(usize::from).any(is_unread)
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Greeting | Stage::CatchingUp(_))
    }

    pub fn needs_floor(&self) -> bool {
        matches!(self.stage, Stage::Greeting)
    }

    /// Whether reports may yet give it a floor, or a lower one.
    pub fn seeks_floor(&self) -> bool {
        self.needs_floor() || matches!(self.stage, Stage::CatchingUp(floor) if !floor.committed)
    }

    pub fn has_floor(&self) -> bool {
        matches!(self.stage, Stage::CatchingUp(_) | Stage::Joined)
    }

    /// Whether another disk may have held its seat, so that this one has to claim it.
    fn may_be_stand_in(&self, config: &Config) -> bool {
        let is_unmarked = config.strict && !config.is_vouched_for;
        let may_be_clone = is_unmarked && config.seats > 1;
        (self.doubt != Doubt::None || may_be_clone) && !planted::bug("no-claim")
    }

    /// Whether this disk has yet to claim its seat, and so may use a floor for nothing else.
    pub fn owes_claim(&self, config: &Config, roster: &Roster) -> bool {
        self.needs_floor() && self.may_be_stand_in(config) && !roster.has_claimed()
    }

    /// Whether a silent peer may know of a term that this disk has forgotten, for all that `floor` shows.
    pub fn may_have_forgotten_terms(&self, config: &Config, floor: Floor) -> bool {
        !floor.committed && self.reports().count() < config.peers().count()
    }

    /// Whether all who voted in some term may have forgotten it, so that no peer could ever tell of it.
    pub fn may_have_lost_terms(&self, config: &Config, roster: &Roster, floor: Floor) -> bool {
        !floor.committed && (self.overridden || self.is_beyond_repair(config, roster))
    }

    pub fn is_halted(&self) -> bool {
        matches!(self.stage, Stage::Halted(_))
    }

    /// Whether the disk was empty, damaged or shown to be old, and has not caught up since.
    pub fn has_forgotten(&self) -> bool {
        self.doubt >= Doubt::Forgot
    }

    pub fn may_vote_for(&self, last: Position) -> bool {
        if self.has_forgotten() && !self.overridden {
            return false;
        }
        match self.stage {
            Stage::CatchingUp(floor) => {
                last >= floor.position || planted::bug("vote-before-catching-up")
            }
            Stage::Joined => true,
            Stage::Greeting | Stage::Halted(_) => false,
        }
    }

    pub fn halt(&mut self, why: Recovering) {
        self.stage = Stage::Halted(why);
    }

    pub fn override_doubt(&mut self) {
        self.overridden = true;
        self.doubt = self.doubt.min(Doubt::Forgot);
    }

    pub fn note_old_disk(&mut self) {
        if self.is_under_way() {
            self.doubt = self.doubt.max(Doubt::Forgot);
        }
    }

    /// Only a shard that answers inquiries has a reason to distrust the log of such a disk.
    pub fn note_superseded(&mut self, config: &Config, by: Holder) {
        self.note_old_disk();
        let is_spared = self.overridden || self.spared_despite == Some(by);
        if config.has_witnesses && config.strict && !is_spared {
            self.doubt = Doubt::Superseded;
        }
    }

    /// If this disk is superseded and has no floor, the end of the longest log on a disk that is not.
    /// Every peer must have reported, and one that has not heard of its own successor is left out.
    pub fn longest_usable_log(&self, config: &Config, roster: &Roster) -> Option<Position> {
        let is_waiting = self.doubt == Doubt::Superseded && self.needs_floor();
        if !is_waiting || !self.has_every_report(config, roster) {
            return None;
        }
        let usable = config.peers().filter_map(|seat| {
            let (_, report) = self.reports[usize::from(seat)].as_ref()?;
            let is_informed = report.known[usize::from(seat)].holder >= roster.holder_of(seat);
            (is_informed && report.doubt != Doubt::Superseded).then_some(report.last)
        });
        usable.max()
    }

    /// The disk counts as one that is merely old, until its seat has a later holder than `latest`.
    pub fn spare(&mut self, latest: Holder) {
        (self.doubt, self.spared_despite) = (Doubt::Forgot, Some(latest));
    }

    /// Whether this disk has to claim its seat, and some peer has yet to sync that. Until then, an earlier
    /// disk that is put back may not be known for a superseded one.
    pub fn is_unclaimed_stand_in(&self, config: &Config, roster: &Roster) -> bool {
        let is_claim_synced = roster.has_claimed()
            && self.informed_reports(roster).count() == roster.seated_peers(config).count();
        // At a first start the claim waits for the other shards, which may be waiting for this one.
        // But every empty disk takes its start for the first, until it has read what its peers know.
        let has_unread = self.has_unread(config, roster);
        let may_claim = self.needs_floor() && (has_unread || !self.is_founding(roster));
        self.may_be_stand_in(config) && may_claim && !is_claim_synced
    }

    /// A disk that may be old counts its grace in rounds of greetings that a majority has answered.
    /// A pause or a cut, in which no witness could answer either, then uses up next to none of it.
    fn count_grace(&mut self, now: Instant, config: &Config) {
        let heard_at = self.heard_at(now, config);
        let is_majority_heard = |is_heard: &dyn Fn(Option<Instant>) -> bool| {
            1 + heard_at.into_iter().filter(|at| is_heard(*at)).count() >= config.majority()
        };
        if !is_majority_heard(&|at| is_recent(at, now, config)) {
            self.grace = None;
            return;
        }
        let fresh = Grace { began_at: now, counted_at: now, passed: Duration::ZERO };
        let grace = self.grace.get_or_insert(fresh);
        let gap = now - grace.counted_at;
        if config.is_vouched_for {
            grace.passed += gap;
        } else if gap >= config.heartbeat && is_majority_heard(&|at| at > Some(grace.counted_at)) {
            grace.passed += gap.min(2 * config.heartbeat);
        } else {
            return;
        }
        grace.counted_at = now;
    }

    pub fn restart_grace(&mut self) {
        self.grace = None;
    }

    fn is_grace_over(&self, config: &Config) -> bool {
        self.grace.is_some_and(|grace| grace.passed >= config.grace)
    }

    /// A replica that has a floor asks on only if the end of a grace could lower that.
    pub fn wants_witnesses(&self, now: Instant, config: &Config) -> bool {
        let may_lower = self.seeks_floor() && (config.is_vouched_for || !config.strict);
        let would_open_detours = || {
            !(config.strict || self.has_reached_witnesses)
                && self.relayed_at.into_iter().any(|at| is_recent(at, now, config))
        };
        (self.needs_floor() || may_lower) && (self.grace.is_some() || would_open_detours())
    }

    pub fn note_witnesses_reached(&mut self) {
        self.has_reached_witnesses = true;
    }

    /// Whether the reports of all peers are not enough without the word of every other shard.
    pub fn needs_every_shard(&self, config: &Config, roster: &Roster) -> bool {
        let may_be_old = config.strict
            && self.may_majority_be_old(config, roster)
            && !self.overridden
            && !planted::bug("no-witness-after-reboot");
        config.has_witnesses && self.seeks_floor() && (may_be_old || self.is_founding(roster))
    }

    /// Whether taking `floor` leaves the shard's books to be reconciled with those of the other shards.
    /// That is so if neither a mark, an operator, a majority nor a leader that serves speaks for this disk.
    pub fn needs_reconciling(&self, config: &Config, roster: &Roster, floor: Floor) -> bool {
        let is_backed = match floor.committed {
            true => self.reports().any(|it| it.may_serve && it.floor == Some(floor.position)),
            false => !self.may_majority_be_old(config, roster),
        };
        self.may_need_reconciling(config) && !is_backed
    }

    /// The peers' latest commit, if only their marks would speak for this disk, and it has `reached` no commit
    /// of that term. It could then help to elect a log from a forgotten term, which lacks those commits.
    pub fn lacked_commit(
        &self,
        config: &Config,
        floor: Floor,
        reached: Position,
    ) -> Option<Position> {
        let latest = self.reports().map(|it| it.committed).max()?;
        let lacks = !floor.committed && latest.term > reached.term;
        (lacks && self.may_need_reconciling(config)).then_some(latest)
    }

    /// Whether it has no floor, and only a majority or a leader could speak for its disk.
    pub fn may_need_reconciling(&self, config: &Config) -> bool {
        let is_sure = (config.is_vouched_for && self.doubt == Doubt::None) || self.overridden;
        config.has_witnesses && config.strict && self.needs_floor() && !is_sure
    }

    /// Names the question that every other shard has yet to answer, once every peer has reported.
    ///
    /// The name is made of the processes now seated. So the peers agree on it, and an answer that
    /// bears it was given after the last of them started, and thus after any disk went back.
    pub fn inquiry(&self, config: &Config, roster: &Roster) -> Option<u64> {
        let inquiry = roster.seated().iter().fold(0, |all, incarnation| all ^ incarnation);
        let is_open = self.needs_every_shard(config, roster) && self.answered != Some(inquiry);
        (is_open && self.has_every_report(config, roster)).then_some(inquiry)
    }

    /// Whether the grace has run for a heartbeat, in which every peer of an ordinary start reports.
    pub fn awaits_trust(&self, now: Instant, config: &Config) -> bool {
        self.is_trustworthy(config)
            && self.grace.is_some_and(|grace| now >= grace.began_at + config.heartbeat)
    }

    fn is_trustworthy(&self, config: &Config) -> bool {
        let may_trust =
            config.is_vouched_for || !config.strict || planted::bug("trust-without-mark");
        self.overridden
            || (may_trust && (self.doubt == Doubt::None || planted::bug("trust-any-disk")))
    }

    pub fn note_testimony(&mut self, committed: Position) {
        self.witnessed = self.witnessed.max(committed);
    }

    pub fn witnessed(&self) -> Position {
        self.witnessed
    }

    pub fn note_own_commit(&mut self, committed: Position) {
        self.first_commit.get_or_insert(committed);
    }

    pub fn note_every_shard_heard(&mut self, inquiry: u64) {
        self.answered = Some(inquiry);
    }

    /// Whether a floor might begin the shard's history. A peer may have missed every start but its own.
    pub fn is_founding(&self, roster: &Roster) -> bool {
        let is_just_founded = self.doubt == Doubt::None && !roster.has_taken_part();
        self.needs_floor() && (is_just_founded || roster.is_new()) && !self.overridden
    }

    pub fn note_report(&mut self, now: Instant, from: Seat, report: Box<RecoveryReport>) {
        if self.is_under_way() {
            self.reports[usize::from(from)] = Some((Some(now), report));
        }
    }

    pub fn note_relayed_report(&mut self, now: Instant, from: Seat, report: Box<RecoveryReport>) {
        if self.is_under_way() {
            self.relayed_at[usize::from(from)] = Some(now);
            let kept = &mut self.reports[usize::from(from)];
            *kept = Some((kept.as_ref().and_then(|(at, _)| *at), report));
        }
    }

    pub fn note_unresponsive(&mut self, unresponsive: BySeat<bool>) {
        self.unresponsive = unresponsive;
    }

    pub fn forget(&mut self, seat: Seat) {
        self.reports[usize::from(seat)] = None;
        self.relayed_at[usize::from(seat)] = None;
        self.inheritance.forget(seat);
    }

    /// Looks for a floor, or a lower one. Our own log ends at `last`.
    pub fn find_floor(
        &mut self,
        now: Instant,
        config: &Config,
        roster: &Roster,
        last: Position,
    ) -> Option<Floor> {
        let known = match self.stage {
            Stage::Greeting => None,
            Stage::CatchingUp(floor) if !floor.committed => Some(floor),
            _ => return None,
        };
        let is_founding = self.is_founding(roster);
        self.count_grace(now, config);
        let reported = [
            self.by_trust(now, config).filter(|_| !is_founding),
            self.by_all_peers(config, roster).filter(|_| !self.is_longest_log_superseded(last)),
            self.by_bequest(now, config, roster),
        ];
        let witnessed = if self.overridden { Position::default() } else { self.witnessed };
        let is_enough = |position: &Position| last.max(*position) >= witnessed;
        // Once every peer has reported, the shards that have yet to answer cannot mend a refutation.
        let longest = self.inquiry(config, roster).and(self.reports().map(|it| it.last).max());
        self.refuted = !reported.iter().flatten().chain(&longest).all(is_enough);
        let reported = reported.into_iter().flatten().filter(is_enough);
        let lowest = (reported.map(|position| Floor { position, committed: false }))
            .chain(known)
            .min_by_key(|floor| floor.position);
        let floor = self.by_leader(roster).or(lowest)?;
        let is_stale = self.needs_floor() && self.holds_lost_commit(floor);
        self.refuted |= is_stale;
        (!is_stale).then_some(floor)
    }

    /// Whether a bad disk holds a commit beyond `floor`, which its shard must then have lost. It may
    /// be a snapshot without a lineage, and so could pass for a later state of the shard's history.
    fn holds_lost_commit(&self, floor: Floor) -> bool {
        self.has_forgotten() && !self.overridden && self.first_commit > Some(floor.position)
    }

    /// Goes by `floor` from now on. With the first, returns the term whose vote is spent.
    pub fn take_floor(&mut self, floor: Floor) -> Option<u64> {
        let is_first = self.needs_floor();
        self.stage = Stage::CatchingUp(floor);
        let terms = self.reports().map(|report| report.term);
        is_first.then(|| terms.max().unwrap_or(0))
    }

    /// A log that has reached a leader's floor has nothing left of its own, though it may lack the history.
    pub fn note_synced(&mut self, synced: Position) {
        if matches!(self.stage, Stage::CatchingUp(it) if it.committed && synced >= it.position) {
            self.doubt = self.doubt.min(Doubt::Forgot);
        }
    }

    /// Returns whether the replica has just joined, its synced log ending at `synced`.
    pub fn try_join(&mut self, synced: Position) -> bool {
        let joins = matches!(self.stage, Stage::CatchingUp(floor)
            if synced >= floor.position
                || (planted::bug("rejoin-before-catching-up") && !floor.committed));
        if joins {
            *self = Self { stage: Stage::Joined, ..Self::new(Doubt::None) };
        }
        joins
    }

    /// Our own log ends at `last`.
    pub fn peer_summary(
        &self,
        now: Instant,
        config: &Config,
        roster: &Roster,
        last: Position,
    ) -> PeerSummary {
        let (silent, heard): (Vec<_>, Vec<_>) = roster
            .seated_peers(config)
            .partition(|&seat| self.recent_report(now, config, seat).is_none());
        PeerSummary {
            silent,
            hears_majority: 1 + heard.len() >= config.majority(),
            has_sound_majority: self.is_sound_majority(self.heard_at(now, config), now, config),
            all_blank: last.max(self.witnessed).index == 0
                && self.reports().all(|report| report.last.index == 0),
            beyond_repair: self.is_beyond_repair(config, roster),
            is_longest_log_superseded: self.is_longest_log_superseded(last),
            evidence: match (self.doubt, self.first_doubt) {
                (Doubt::None, _) => None,
                (Doubt::Copied, _) => Some(Evidence::Copied),
                (Doubt::Forgot, Doubt::Forgot) => Some(Evidence::Lost),
                (Doubt::Forgot | Doubt::Superseded, _) => Some(Evidence::Old),
            },
        }
    }

    /// The peers that have reported a log that ranks above `last`.
    pub fn peers_ahead_of(&self, last: Position) -> Vec<Seat> {
        let is_ahead = |report: &Option<(_, Box<RecoveryReport>)>| {
            report.as_ref().is_some_and(|it| it.1.last > last)
        };
        (0..).zip(&self.reports).filter(|(_, it)| is_ahead(it)).map(|(seat, _)| seat).collect()
    }

    /// Whether only a superseded disk has the longest log. Its tail may be a commit that another disk
    /// has forgotten, or a credit whose debit another shard has since gone on without.
    fn is_longest_log_superseded(&self, last: Position) -> bool {
        let logs = self.reports().map(|it| (it.last, it.doubt)).chain([(last, self.doubt)]);
        let longest = logs.max_by_key(|&(last, doubt)| (last, doubt != Doubt::Superseded));
        longest.is_some_and(|(_, doubt)| doubt == Doubt::Superseded)
    }

    fn doubts(&self) -> impl Iterator<Item = Doubt> {
        self.reports().map(|report| report.doubt).chain([self.doubt])
    }

    /// Whether the doubted disks are a majority, and so may have been the only holders of a commit.
    /// Copies count too, since nothing tells a folder that was moved from an old one that was put back.
    fn is_beyond_repair(&self, config: &Config, roster: &Roster) -> bool {
        let doubted = self.doubts().filter(|doubt| *doubt != Doubt::None).count();
        doubted + roster.vacancy_count(config) >= config.majority()
    }

    /// Whether a majority of the disks may have gone back, with or without a trace.
    fn may_majority_be_old(&self, config: &Config, roster: &Roster) -> bool {
        let peers = self.reports().map(|report| (report.is_vouched_for, report.doubt));
        let disks = peers.chain([(config.is_vouched_for, self.doubt)]);
        let vacant =
            if planted::bug("lost-seat-has-a-mark") { 0 } else { roster.vacancy_count(config) };
        disks.filter(|disk| *disk != (true, Doubt::None)).count() + vacant >= config.majority()
    }

    /// The last report from `seat`, if that still shows it to be within reach.
    pub fn recent_report(
        &self,
        now: Instant,
        config: &Config,
        seat: Seat,
    ) -> Option<&RecoveryReport> {
        let (at, report) = self.reports[usize::from(seat)].as_ref()?;
        is_recent(*at, now, config).then_some(report)
    }

    /// The reports are of no use to a replica whose own seat is vacant, since they leave it out.
    fn has_every_report(&self, config: &Config, roster: &Roster) -> bool {
        !roster.is_lost() && self.reports().count() == roster.seated_peers(config).count()
    }

    pub fn reports(&self) -> impl Iterator<Item = &RecoveryReport> {
        self.reports.iter().flatten().map(|(_, report)| &**report)
    }

    /// The reports that were written after their senders had heard of our claim.
    fn informed_reports(&self, roster: &Roster) -> impl Iterator<Item = &RecoveryReport> {
        self.reports().filter(|report| roster.is_known_to(&report.known))
    }

    fn by_leader(&self, roster: &Roster) -> Option<Floor> {
        let position = self.informed_reports(roster).find_map(|report| report.floor)?;
        Some(Floor { position, committed: true })
    }

    fn by_bequest(&self, now: Instant, config: &Config, roster: &Roster) -> Option<Position> {
        self.inheritance.floor(now, config, roster.holder(), |seat| {
            let (_, report) = self.reports[usize::from(seat)].as_ref()?;
            (roster.is_known_to(&report.known) && !roster.is_superseded()).then_some(report.last)
        })
    }

    fn by_all_peers(&self, config: &Config, roster: &Roster) -> Option<Position> {
        let agreeing =
            self.informed_reports(roster).filter(|report| report.met == roster.seated()).count();
        let beyond_repair = self.is_beyond_repair(config, roster) && !self.overridden;
        let awaits_witnesses = self.awaits_witnesses(config, roster);
        let awaits_claim = self.doubt == Doubt::None
            && !self.owes_claim(config, roster)
            && self.may_have_heard_a_twin();
        (self.has_every_report(config, roster)
            && agreeing == self.reports().count()
            && !beyond_repair
            && !awaits_witnesses
            && !awaits_claim)
            .then(|| self.reports().map(|report| report.last).max().unwrap_or_default())
    }

    /// If most disks have gone back together, or were all lost, only another shard can know better.
    fn awaits_witnesses(&self, config: &Config, roster: &Roster) -> bool {
        // A claim is no vote, so its syncs may run while the others are asked.
        if self.owes_claim(config, roster) && !self.is_founding(roster) {
            return false;
        }
        if self.needs_every_shard(config, roster) {
            return self.inquiry(config, roster).is_some();
        }
        let may_be_old =
            self.may_majority_be_old(config, roster) && (self.needs_floor() || !config.strict);
        config.has_witnesses && may_be_old && !self.is_grace_over(config)
    }

    /// Whether some doubted peer has yet to claim its seat, or some report predates that claim.
    fn may_have_heard_a_twin(&self) -> bool {
        self.reports.iter().enumerate().any(|(seat, report)| {
            let Some((_, report)) = report else { return false };
            let holder = report.known[seat].holder;
            let owes_claim = report.needs_floor && !holder.is_claim_of(report.met[seat]);
            let is_news = self.reports().any(|other| other.known[seat].holder < holder);
            report.doubt != Doubt::None && (owes_claim || is_news)
        })
    }

    /// When each peer was last heard, for the grace and for trust. Relayed reports count only if they are needed,
    /// since their logs may be out of every candidate's reach. And unless the disk is vouched for, the grace is its
    /// only guard, and must not pass while it is cut off from a shard that could expose it.
    fn heard_at(&self, now: Instant, config: &Config) -> BySeat<Option<Instant>> {
        let direct = self.reports.each_ref().map(|it| it.as_ref().and_then(|(at, _)| *at));
        let is_guarded = !config.strict && (self.has_reached_witnesses || !config.has_witnesses);
        let is_sound =
            (config.is_vouched_for || is_guarded) && self.doubt == Doubt::None && !self.overridden;
        if !is_sound || self.is_sound_majority(direct, now, config) {
            return direct;
        }
        std::array::from_fn(|seat| direct[seat].max(self.relayed_at[seat]))
    }

    /// Whether a majority is within reach, not counting doubted peers that have no floor. Such a
    /// peer may be a superseded twin, which cannot speak for its seat.
    fn is_sound_majority(
        &self,
        heard_at: BySeat<Option<Instant>>,
        now: Instant,
        config: &Config,
    ) -> bool {
        let sound = self.reports.iter().zip(heard_at).filter(|(report, at)| {
            let Some((_, report)) = report else { return false };
            let is_suspect = report.doubt != Doubt::None && report.needs_floor;
            is_recent(*at, now, config) && (self.overridden || !is_suspect)
        });
        1 + sound.count() >= config.majority()
    }

    fn by_trust(&self, now: Instant, config: &Config) -> Option<Position> {
        let heard_at = self.heard_at(now, config);
        let recent = || {
            let reports = self.reports.iter().zip(heard_at).zip(self.unresponsive);
            reports.filter_map(|((report, at), is_unresponsive)| {
                let (_, report) = report.as_ref().filter(|_| is_recent(at, now, config))?;
                Some((&**report, is_unresponsive || report.doubt == Doubt::Superseded))
            })
        };
        // An unresponsive peer is left out like one that is cut off, unless a majority needs it.
        let required = |(report, is_unresponsive): (&RecoveryReport, bool)| match is_unresponsive {
            true => report.last_committed(),
            false => report.last,
        };
        let is_majority_within = |&last: &Position| {
            1 + recent().filter(|(report, _)| report.last <= last).count() >= config.majority()
        };
        let needed = recent().map(|(report, _)| report.last).filter(is_majority_within).min();
        let highest = recent().map(required).max().max(needed);
        let has_sound_majority = self.is_sound_majority(heard_at, now, config);
        let has_waited = self.is_grace_over(config);
        highest.filter(|_| self.is_trustworthy(config) && has_sound_majority && has_waited)
    }
}

/// Whether a report that arrived `at` still shows that its sender is within reach.
fn is_recent(at: Option<Instant>, now: Instant, config: &Config) -> bool {
    at.is_some_and(|at| now < at + 2 * config.election_timeout)
}
