//! Going on without a replica whose machine is lost.
//!
//! After a reboot a shard needs a report from every seat. A replica that waits for one can *vacate* the
//! silent seat, by giving it the least holder above the last one known. That spreads and is synced like
//! any claim, and fences the lost disk out. Any later claim ends the vacancy.
//!
//! A vacant seat counts as an empty disk that has claimed it, and so adds no new way to a floor:
//!
//! | an empty disk | a vacant seat |
//! |---|---|
//! | reports an empty log | needs no report |
//! | is doubted, and has no mark | counts as both, so the shard still asks the others and reconciles |
//! | has its claim synced by every peer | is [named](Consensus::incarnations) only by those that have synced it |
//! | may be the twin of a leader, whose lease is outwaited | is treated so too |
//!
//! The lost disk may return. Its log is then left out, and only a leader or the override lets it claim the seat.

use std::time::{Duration, Instant};

use super::Consensus;
use crate::Seat;
use crate::entry::{BySeat, Position};
use crate::record::Doubt;

/// Why a replica has not vacated any seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It does not wait for those seats.
    NotWaiting,
    /// One of the survivors has heard this seat lately, or has only just started.
    Heard(Seat),
    /// This seat is silent too, and was not named.
    Silent(Seat),
    /// Lost and doubted seats would make a majority, which may be the only one to hold a commit.
    Majority,
    /// It knows of a commit that no survivor has.
    MissingCommit,
    /// No survivor has an entry of any leader.
    NeverBegun,
}

/// What an object store says of a shard's commits. No rollback of a disk takes that along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shipped {
    /// The shard has no store.
    #[default]
    Nowhere,
    /// Its store has not answered since the wait began. Until it does, only an operator vacates a seat.
    Unread,
    /// This is the last commit that the store has.
    Through(Position),
}

/// For how long one seat could have been vacated without a break.
#[derive(Clone, Copy)]
pub(super) struct Absence {
    seat: Seat,
    counted_at: Instant,
    passed: Duration,
}

impl Consensus {
    /// Vacates these seats on an operator's word. It remembers nothing of a word that it does not act on.
    pub fn declare_lost(&mut self, seats: &[Seat]) -> Result<(), Objection> {
        if !seats.is_empty() && seats.iter().all(|&seat| self.roster.is_vacant(seat)) {
            return Ok(());
        }
        self.check_loss(seats).map(|()| self.vacate(seats))
    }

    /// The peers' seats that have been vacated, and not claimed since.
    pub fn vacant_seats(&self) -> impl Iterator<Item = Seat> {
        self.config.peers().filter(|&seat| self.roster.is_vacant(seat))
    }

    /// Whether it waits for reports from its peers, and so may come to vacate a seat.
    pub fn may_vacate(&self) -> bool {
        self.config.strict && self.recovery.rejoin.seeks_floor() && !self.roster.is_lost()
    }

    /// Tells it what the survivors must hold, if a seat is to be vacated.
    pub fn set_shipped(&mut self, shipped: Shipped) {
        if std::mem::replace(&mut self.recovery.shipped, shipped) != shipped {
            self.unsettle();
        }
    }

    /// Vacates a seat after [`Config::lost_after`](crate::Config::lost_after). Only time in which this
    /// replica runs and hears all the others counts. When a pause or a cut ends, every seat has long been
    /// silent, and the last to speak must not be taken for lost. Then it needs [promises](super::promises).
    pub(super) fn vacate_if_overdue(&mut self) {
        let Some(limit) = self.config.lost_after.filter(|_| self.config.seats == 5) else { return };
        let (earlier, canvass) = (self.recovery.absence.take(), self.recovery.canvass.take());
        let Some(seat) = self.only_absent_seat() else { return };
        let first = Absence { seat, counted_at: self.now, passed: self.least_silence() };
        let Absence { counted_at, passed, .. } =
            earlier.filter(|it| it.seat == seat).unwrap_or(first);
        let passed = passed + (self.now - counted_at).min(2 * self.config.heartbeat);
        let is_overdue = passed >= limit || planted::bug("lost-as-a-cut-ends");
        let may_ask = self.recovery.shipped != Shipped::Unread;
        if is_overdue && may_ask && self.has_promises_to_vacate(seat, canvass) {
            self.vacate(&[seat]);
        } else {
            self.recovery.absence = Some(Absence { passed, ..first });
        }
    }

    /// A seat that may be vacated, if none of the other four is doubted and too few have marks to go on.
    fn only_absent_seat(&self) -> Option<Seat> {
        let absent = self.config.peers().max_by_key(|&seat| self.silence(seat))?;
        let others = self.config.peers().filter(|&seat| seat != absent);
        let disks = others
            .filter_map(|seat| self.recovery.rejoin.recent_report(self.now, &self.config, seat))
            .map(|report| (report.doubt, report.is_vouched_for))
            .chain([(self.recovery.rejoin.doubt(), self.config.is_vouched_for)]);
        let sound = disks.filter(|(doubt, _)| *doubt == Doubt::None);
        let marked = sound.clone().filter(|(_, is_vouched_for)| *is_vouched_for);
        let is_needed = !self.roster.is_vacant(absent) && marked.count() < self.config.majority();
        (is_needed && sound.count() == 4 && self.check_loss(&[absent]).is_ok()).then_some(absent)
    }

    fn vacate(&mut self, lost: &[Seat]) {
        let mut holders = self.roster.holders();
        lost.iter().for_each(|&seat| holders[usize::from(seat)].vacate());
        self.adopt_holders(self.now, holders);
        self.recovery.greet_at = self.now;
    }

    /// For how long no survivor may have heard a seat that is to be vacated.
    pub(super) fn least_silence(&self) -> Duration {
        2 * self.config.election_timeout
    }

    fn check_loss(&self, lost: &[Seat]) -> Result<(), Objection> {
        let silence = self.least_silence();
        let (config, rejoin, roster) = (&self.config, &self.recovery.rejoin, &self.roster);
        if lost.contains(&config.seat) {
            return Err(Objection::Heard(config.seat));
        } else if lost.is_empty() || !self.may_vacate() {
            return Err(Objection::NotWaiting);
        }
        let survivors = roster.seated_peers(config).filter(|seat| !lost.contains(seat));
        let reports = survivors
            .map(|seat| rejoin.recent_report(self.now, config, seat).ok_or(Objection::Silent(seat)))
            .collect::<Result<Vec<_>, _>>()?;
        let is_heard = |&&seat: &&Seat| {
            let theirs = reports.iter().map(|report| report.silences[usize::from(seat)]);
            !roster.is_vacant(seat) && theirs.chain([self.silence(seat)]).any(|it| it < silence)
        };
        let doubts = reports.iter().map(|report| report.doubt).chain([rejoin.doubt()]);
        let longest = self.longest_log(lost);
        let shipped = match self.recovery.shipped {
            Shipped::Through(commit) => commit,
            Shipped::Nowhere | Shipped::Unread => Position::default(),
        };
        if let Some(&seat) = lost.iter().find(is_heard) {
            Err(Objection::Heard(seat))
        } else if doubts.filter(|doubt| *doubt == Doubt::None).count() < config.majority() {
            Err(Objection::Majority)
        } else if rejoin.witnessed().max(roster.latest_commit()).max(shipped) > longest
            && !planted::bug("lost-despite-known-commit")
        {
            Err(Objection::MissingCommit)
        } else if longest.nonce == 0 {
            Err(Objection::NeverBegun)
        } else {
            Ok(())
        }
    }

    /// Of the survivors that it has heard lately, and its own.
    pub(super) fn longest_log(&self, lost: &[Seat]) -> Position {
        let survivors = self.roster.seated_peers(&self.config).filter(|seat| !lost.contains(seat));
        let reports = survivors
            .filter_map(|it| self.recovery.rejoin.recent_report(self.now, &self.config, it));
        reports.map(|report| report.last).fold(self.last_position(), Ord::max)
    }

    /// For how long this process has not heard `seat`.
    pub(super) fn silence(&self, seat: Seat) -> Duration {
        self.now - self.heard_at[usize::from(seat)].unwrap_or(self.recovery.started_at)
    }

    pub(super) fn silences(&self) -> BySeat<Duration> {
        std::array::from_fn(|seat| self.silence(seat as Seat))
    }

    /// The seats of its peers that its disk records as vacant.
    pub fn vacancies(&self) -> BySeat<bool> {
        let writer = &self.node.writer;
        std::array::from_fn(|seat| {
            self.roster.is_vacant(seat as Seat)
                && writer.holder_write(seat as Seat) <= writer.synced()
        })
    }

    /// Whether its own seat has been vacated, and it has yet to claim that back.
    pub fn is_declared_lost(&self) -> bool {
        self.roster.is_lost()
    }
}
