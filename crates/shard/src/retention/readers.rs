//! Who is reading the oldest events, and how long the horizon waits for them.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::Horizon;

/// How long the horizon waits for a reader to ask for more.
const PATIENCE: Duration = Duration::from_secs(120);
/// Beyond this many, the backup that has been silent longest is not waited for.
const BACKUPS_MAX: usize = 64;
/// What a backup says once it needs no more events.
const FINISHED: u64 = u64::MAX;

struct Backup {
    number: u64,
    /// It still needs the events after this one.
    after: u64,
    began_at: Instant,
    heard_at: Instant,
}

#[derive(Default)]
pub(crate) struct Readers {
    /// When anybody last asked for events that are overdue, or next to go.
    read_at: Option<Instant>,
    /// Where the horizon would be without readers, as of its last step.
    due_ms: u64,
    backups: VecDeque<Backup>,
    /// When the earliest of those began that have been given up unfinished since the last step.
    killed: Option<Instant>,
}

impl Readers {
    /// Somebody is fetching a checkpoint's books, and may want its events next.
    pub fn note_checkpoint(&mut self, now: Instant) {
        self.read_at = Some(now);
    }

    /// A reader of the feed has got as far as this event.
    pub fn note_feed(&mut self, now: Instant, horizon: &Horizon, event: u64) {
        if (horizon.forgotten()..horizon.forgotten_next(self.due_ms)).contains(&event) {
            self.read_at = Some(now);
        }
    }

    /// The backup with this number still needs the events after this one.
    pub fn note_backup(&mut self, now: Instant, number: u64, mut after: u64) {
        let mut began_at = now;
        if let Some(place) = self.backups.iter().position(|it| it.number == number) {
            // Its requests may overtake each other.
            after = after.max(self.backups[place].after);
            began_at = self.backups[place].began_at;
            self.backups.remove(place);
        } else if self.backups.len() == BACKUPS_MAX {
            self.drop_most_silent();
        }
        self.backups.push_back(Backup { number, after, began_at, heard_at: now });
    }

    fn drop_most_silent(&mut self) {
        let unfinished = self.backups.pop_front().filter(|it| it.after != FINISHED);
        self.killed = unfinished.map(|it| it.began_at).into_iter().chain(self.killed).min();
    }

    /// How far a horizon may rise that is due to be at `due_ms`. It waits for a backup however long that takes.
    /// Any other reader may be stuck at one cursor for good, and gets a quarter of the retention at most.
    pub fn limit(&mut self, now: Instant, due_ms: u64, period: Duration, horizon: &Horizon) -> u64 {
        self.due_ms = due_ms;
        while self.backups.front().is_some_and(|it| now - it.heard_at >= PATIENCE) {
            self.drop_most_silent();
        }
        // Each retry of a killed backup wants all that was kept for the one before. Once that is half
        // the retention, the retries are not waited for. One that still runs then takes a new checkpoint.
        let is_overdue = Duration::from_millis(due_ms.saturating_sub(horizon.at_ms())) > period / 2;
        if let Some(killed) = self.killed.take().filter(|_| is_overdue) {
            let retries = self.backups.iter_mut().filter(|it| it.began_at > killed);
            retries.for_each(|it| it.after = FINISHED);
        }
        let is_read = self.read_at.is_some_and(|at| now - at < PATIENCE.min(period));
        let wait = if is_read { period / 4 } else { Duration::ZERO };
        let limits = self.backups.iter().filter_map(|it| horizon.limit_to_keep(it.after));
        limits.fold(due_ms.saturating_sub(wait.as_millis() as u64), u64::min)
    }
}
