//! Recovery: all that keeps an old, copied or empty disk from undoing a commit.
//!
//! The rest of the crate is Raft, and sees none of this state. It lets recovery [screen](Consensus::screen)
//! each message and [advance](Consensus::advance_recovery) in each poll, and asks what [`Recovery`] offers.
//!
//! | module | its one idea |
//! |---|---|
//! | `rejoin` | every start is recovering until it has shown that it forgot nothing that matters. Begin here |
//! | `reports`, `floor` | gathering the evidence for that, and acting on the verdict |
//! | `detours` | reports get round a broken path |
//! | `forgotten_terms` | no term is given twice after a disk has been trusted |
//! | `reconciled` | when a replica no longer needs its shard to compare books with the others |
//! | `twins` | a twin of the leader does not help to replace it within its lease |
//! | `bequests` | the holder of a seat that has moved leaves its promises to the next |
//! | `vacancy` | the seat of a lost machine counts as an empty disk |
//! | `promises` | without an operator, only one seat is vacated at a time |
//! | `controls` | what the caller may ask and say |

mod bequests;
mod controls;
mod detours;
mod floor;
mod forgotten_terms;
mod promises;
mod reconciled;
mod rejoin;
mod reports;
mod twins;
mod vacancy;

use std::time::Instant;

pub use self::bequests::Bequeathed;
pub(crate) use self::detours::Way;
use self::rejoin::Rejoin;
pub use self::rejoin::{Evidence, PeerSummary, Recovering};
pub use self::vacancy::{Objection, Shipped};
use super::Consensus;
use crate::entry::BySeat;
use crate::leadership::Leadership;
use crate::record::{Doubt, Promise};
use crate::{Config, Position, Seat};

pub(super) struct Recovery {
    started_at: Instant,
    unix_time_s: u64,
    rejoin: Rejoin,
    /// Cleared by a floor that rests only on disks which may have been exchanged. See [`Consensus::may_serve`].
    is_reconciled: bool,
    /// The entry from which a leader may serve, if it has taken that and is not reconciled yet.
    serving_entry: Option<Position>,
    owed_commit: Option<reconciled::OwedCommit>,
    /// The highest term that we, or a peer that granted us a pre-vote, may have forgotten.
    forgotten_terms: u64,
    /// The peers whose commits contradict ours, which only a wrongly trusted disk can bring about.
    other_history: BySeat<bool>,
    /// The peers without a floor whose disks are doubted or have no mark.
    may_be_twin: BySeat<bool>,
    /// When entries or a heartbeat last came while we had no floor, and so could not take them.
    ignored_leader_at: Option<Instant>,
    /// Where the log ended at the start. That is held against the disk, whatever it has copied since.
    found_last: Position,
    /// The write that counts this start, until it is on disk.
    boot_write: Option<u64>,
    /// The seats that are owed a report, and whether to ask for theirs.
    reports_due: BySeat<Option<Ask>>,
    absence: Option<vacancy::Absence>,
    shipped: Shipped,
    /// When a peer last asked for a promise.
    canvassed_at: Option<Instant>,
    canvass: Option<promises::Canvass>,
    /// What it has promised a peer, which its standing records.
    promise: Option<Promise>,
    /// When it next tells the seat that this is about.
    remind_at: Instant,
    muster: Option<promises::Muster>,
    /// Whether it has tried to hand over, so as to end a promise about its own seat.
    has_left_lead: bool,
    detours: detours::Detours,
    resignation: Option<bequests::Resignation>,
    kept: Option<bequests::Kept>,
    greet_at: Instant,
    hail_at: BySeat<Instant>,
}

/// Whether a report asks for one in return.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ask {
    No,
    Yes,
}

impl Recovery {
    pub fn new(now: Instant, doubt: Doubt, promise: Option<Promise>, found_last: Position) -> Self {
        Self {
            started_at: now,
            unix_time_s: 0,
            rejoin: Rejoin::new(doubt),
            is_reconciled: true,
            serving_entry: None,
            owed_commit: None,
            forgotten_terms: 0,
            other_history: BySeat::default(),
            may_be_twin: BySeat::default(),
            ignored_leader_at: None,
            found_last,
            boot_write: None,
            reports_due: BySeat::default(),
            absence: None,
            shipped: Shipped::default(),
            canvassed_at: None,
            canvass: None,
            promise,
            remind_at: now,
            muster: None,
            has_left_lead: false,
            detours: Default::default(),
            resignation: None,
            kept: None,
            greet_at: now,
            hail_at: [now; _],
        }
    }

    /// Until it has a floor, a replica takes no entries from a leader and no part in elections.
    pub fn needs_floor(&self) -> bool {
        self.rejoin.needs_floor()
    }

    pub fn note_ignored_leader(&mut self, now: Instant) {
        self.ignored_leader_at = Some(now);
    }

    /// A replica without a floor copies only during a grace that is to end in trusting its disk. A
    /// peer's tail may be a commit which that disk has forgotten, and the peer may not stay.
    pub fn may_copy_log(&self, now: Instant, config: &Config) -> bool {
        let is_recent = |at| now < at + config.election_timeout;
        self.rejoin.awaits_trust(now, config) && !self.ignored_leader_at.is_some_and(is_recent)
    }

    /// Whether it may vote for a log that ends at `last`.
    pub fn may_vote_for(&self, last: Position) -> bool {
        self.rejoin.may_vote_for(last)
    }

    /// The peers that have reported a log which ends after `last`.
    pub fn peers_ahead_of(&self, last: Position) -> Vec<Seat> {
        self.rejoin.peers_ahead_of(last)
    }

    /// A candidate must stand in a term above this.
    pub fn forgotten_terms(&self) -> u64 {
        self.forgotten_terms
    }

    pub fn note_forgotten_terms(&mut self, term: u64) {
        self.forgotten_terms = self.forgotten_terms.max(term);
    }

    /// A leader counts itself among the reconciled, and becomes so once it has `reached` the entry from which it may serve.
    pub fn lead(&mut self, leadership: &mut Leadership, reached: Position) {
        leadership.count_reconciled(self.is_reconciled);
        self.is_reconciled |= leadership.reconciled_at.is_some_and(|at| at <= reached.index);
    }

    /// A mark cannot be taken back, so the doubt that overruled it must outlast a restart.
    pub fn doubt_to_record(&self, config: &Config) -> Doubt {
        let is_mark_overruled = config.is_vouched_for && !self.is_reconciled;
        self.rejoin.doubt().max(if is_mark_overruled { Doubt::Copied } else { Doubt::None })
    }

    pub fn promise(&self) -> Option<Promise> {
        self.promise
    }

    /// Another process holds `seat` now.
    pub fn forget(&mut self, seat: Seat) {
        self.rejoin.forget(seat);
        (self.canvass, self.muster) = (None, None);
        self.other_history[usize::from(seat)] = false;
    }
}
