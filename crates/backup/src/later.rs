//! The events that a store has and a restored cluster lacks, for its recovery.

use std::{collections::HashSet, path::Path, sync::Mutex};

use anyhow::{Result, ensure};
use tollgate_client::Forks;
use tollgate_ledger::{Event, Fact, Op, PartId, ShardId, Step, Transfer, WalletId, WalletVersions};
use tollgate_store::{Replayed, Source};

use crate::{
    Scratch,
    file::Part,
    runs::{Rows, RunHolds, row_hash},
    turns::replay_each,
};

/// A credit of the restored escrow is among so many events after the restore's moment, or else its payer tells of it.
const CREDITS_SOUGHT: u64 = 100_000;

/// How far beyond a chosen moment the log is read, until the escrow of that moment has ended.
const ESCROW_WAITS_MS: [u64; 4] = [250, 3_000, 30_000, 600_000];

/// Takes an event, with the shard that it happened on and its number. Both halves of a shard give what came before
/// their doubling.
type Sink<'a> = &'a (dyn Fn(ShardId, u64, Event) -> Result<()> + Sync);

/// What a store can add to a restored cluster, besides its later events.
#[derive(Default)]
pub struct Later {
    /// For a chosen moment: the later steps of the transfers that were in escrow then.
    pub escrow_steps: Vec<Fact>,
    /// The end of the latest shard's log.
    pub end_ms: Option<u64>,
    /// Whether a follower has outlived that without a leader.
    pub has_stood_still: bool,
    /// What such followers held beyond the log, and had not heard to be committed.
    pub held: Option<Result<Vec<Op>>>,
    /// The rows that the restored cluster has paid and has no record of, each after its hold.
    pub unrecorded: Vec<(Transfer, Transfer)>,
    /// The wallets' versions at the end of the log, unless a moment was chosen.
    pub versions: Vec<(WalletId, WalletVersions)>,
}

/// Which of a store's later events a recovery needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sought {
    /// Only how the escrow has ended, since the operator has chosen to lose all after this time.
    EndsOfEscrow {
        at_ms: u64,
    },
    All,
    /// Also each shard's last restored event, which shows whether the backup was of the same history.
    AllAndOverlap,
}

/// Gives `sink` the events after each shard's number in `through`, if all are `sought`.
pub fn later_events(
    source: &Source,
    through: &[u64],
    sought: Sought,
    scratch: &Path,
    sink: Sink,
) -> Result<Later> {
    let read = |until_ms| read(source, until_ms, through, sought, scratch, sink);
    // Much later objects may be damaged, or rest on books that have forgotten the escrow.
    if let Sought::EndsOfEscrow { at_ms } = sought {
        for wait_ms in ESCROW_WAITS_MS {
            if let (later, true) = read(at_ms.saturating_add(wait_ms))? {
                return Ok(later);
            }
        }
    }
    read(u64::MAX).map(|(later, _)| later)
}

/// Reads up to this time. Also says whether all of the escrow has ended by then.
fn read(
    source: &Source,
    until_ms: u64,
    through: &[u64],
    sought: Sought,
    scratch: &Path,
    sink: Sink,
) -> Result<(Later, bool)> {
    let (ends, found) = (source.ends(until_ms)?, Mutex::new(Found::default()));
    let restored_count = through.len() as u16;
    ensure!(ends.shard_count() % restored_count == 0, "the store has another number of shards");
    let through = |shard: ShardId| through[usize::from(shard % restored_count)];
    let replay = |shard| {
        let scratch = Scratch::new(Part::Replay.path(scratch, shard))?;
        anyhow::Ok((source.replay(&ends, shard, through(shard), scratch.path())?, scratch))
    };
    replay_each(&Vec::from_iter(0..ends.shard_count()), |shard| {
        let (replayed, through, restored) =
            (replay(shard)?, through(shard), shard % restored_count);
        let (mut rows, mut escrow, forks) =
            (Rows::default(), Escrow::default(), Forks::of(&replayed.0.books));
        for (number, event) in numbered(&replayed.0) {
            if number <= through {
                rows.note(&event);
            }
            let origin = Some(forks.origin(number)).filter(|it| it % restored_count == restored);
            match sought {
                Sought::EndsOfEscrow { .. } if number <= through => escrow.follow(&event.fact),
                Sought::EndsOfEscrow { .. } => escrow.note_later(event.fact, number - through),
                Sought::All if number <= through => {}
                Sought::AllAndOverlap if number < through => {}
                Sought::All | Sought::AllAndOverlap => {
                    sink(origin.unwrap_or(restored), number, event)?
                }
            }
        }
        let mut found = found.lock().expect("nothing panics with it");
        found.escrow.parts.extend(escrow.parts);
        found.escrow.steps.extend(escrow.steps);
        if !matches!(sought, Sought::EndsOfEscrow { .. }) {
            found.versions.extend(replayed.0.books.all_versions());
        }
        found.recorded.extend(rows.recorded);
        found.paid.extend((shard < restored_count).then_some((shard, rows.paid)));
        Ok(replayed.0.books.size_in_wallets())
    })?;
    let Found { escrow, recorded, paid, versions } =
        found.into_inner().expect("nothing has panicked");
    let mut unrecorded = Vec::new();
    for (shard, _) in paid.iter().filter(|(_, rows)| rows.iter().any(|it| !recorded.contains(it))) {
        let (replayed, mut holds) = (replay(*shard)?, RunHolds::default());
        for (_, event) in numbered(&replayed.0).take_while(|it| it.0 <= through(*shard)) {
            if let Some(((run, hold), row)) = holds.paid_row(&event)
                && !recorded.contains(&row_hash(run, row))
            {
                unrecorded.push((hold.clone(), row.clone()));
            }
        }
    }
    let (escrow_steps, has_ended) = escrow.finish();
    let (end_ms, has_stood_still) = (Some(ends.newest_ms), ends.has_stood_still);
    let is_chosen = matches!(sought, Sought::EndsOfEscrow { .. });
    let held = (!is_chosen).then(|| source.held_ops(&ends));
    Ok((Later { escrow_steps, end_ms, has_stood_still, held, unrecorded, versions }, has_ended))
}

/// What the shards' replays have given.
#[derive(Default)]
struct Found {
    escrow: Escrow,
    /// The hashes of the rows that the restored shards have recorded, and that each has paid.
    recorded: HashSet<u64>,
    paid: Vec<(ShardId, Vec<u64>)>,
    versions: Vec<(WalletId, WalletVersions)>,
}

fn numbered(replayed: &Replayed) -> impl Iterator<Item = (u64, Event)> {
    replayed.events(0).flat_map(|(first, events)| (first..).zip(events))
}

/// The escrow of a chosen moment.
#[derive(Default)]
struct Escrow {
    parts: HashSet<PartId>,
    /// The later steps that may end those.
    steps: Vec<Fact>,
}

impl Escrow {
    /// Notes an event up to the moment.
    fn follow(&mut self, fact: &Fact) {
        let Some((part, step)) = step_of(fact) else { return };
        if matches!(step, Step::Debited(_)) {
            self.parts.insert(part.part_id());
        } else if is_payers_end(step) {
            self.parts.remove(&part.part_id());
        }
    }

    /// Notes an event that is so many after the moment.
    fn note_later(&mut self, fact: Fact, distance: u64) {
        let is_wanted = |(part, step): (&Transfer, &Step)| {
            is_payers_end(step) && self.parts.contains(&part.part_id())
                || *step == Step::Credited && distance <= CREDITS_SOUGHT
        };
        if step_of(&fact).is_some_and(is_wanted) {
            self.steps.push(fact);
        }
    }

    /// Gives the steps of its parts, and says whether the payer's shard of each has recorded its end.
    fn finish(mut self) -> (Vec<Fact>, bool) {
        self.steps
            .retain(|it| step_of(it).is_some_and(|(it, _)| self.parts.contains(&it.part_id())));
        for (part, _) in self.steps.iter().filter_map(step_of).filter(|(_, it)| is_payers_end(it)) {
            self.parts.remove(&part.part_id());
        }
        (self.steps, self.parts.is_empty())
    }
}

fn is_payers_end(step: &Step) -> bool {
    matches!(step, Step::Settled | Step::Refunded(_))
}

fn step_of(fact: &Fact) -> Option<(&Transfer, &Step)> {
    if let Fact::Transfer { transfer, step, .. } = fact { Some((transfer, step)) } else { None }
}
