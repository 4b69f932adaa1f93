//! The events that a store has and a restored cluster lacks, for its recovery.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
    sync::Mutex,
};

use anyhow::{Result, ensure};
use tollgate_client::Forks;
use tollgate_ledger::{Event, Fact, RunId, ShardId, Step, Transfer, TransferId};
use tollgate_storage::in_parallel;
use tollgate_store::{Replayed, Source};

use crate::{
    Scratch,
    file::Part,
    runs::{Rows, RunHolds, row_hash},
};

/// A credit of the restored escrow is among so many events after the restore's moment, or else its payer tells of it.
const CREDITS_SOUGHT: u64 = 100_000;

/// How far beyond a chosen moment the log is read, until the escrow of that moment has ended.
const ESCROW_WAITS_MS: [u64; 4] = [250, 3_000, 30_000, 600_000];

/// Events, each with the shard that it happened on and its number.
type Numbered = Vec<(ShardId, u64, Event)>;

/// What a store can add to a restored cluster.
pub struct Later {
    pub events: Numbered,
    /// After this time, one shard may have shipped a step of a transfer, and another shard not yet.
    pub whole_ms: u64,
    /// By run, the rows that the restored cluster has paid, and has no record of.
    pub unrecorded: BTreeMap<RunId, Vec<Transfer>>,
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

impl Sought {
    pub fn is_all(self) -> bool {
        !matches!(self, Self::EndsOfEscrow { .. })
    }
}

/// The events after each shard's number in `through`, and the earlier ones of the transfers that were in escrow then.
pub fn later_events(
    source: &Source,
    through: &[u64],
    sought: Sought,
    scratch: &Path,
) -> Result<Later> {
    // Much later objects may be damaged, or rest on books that have forgotten the escrow.
    if let Sought::EndsOfEscrow { at_ms } = sought {
        for wait_ms in ESCROW_WAITS_MS {
            if let (later, true) =
                read(source, at_ms.saturating_add(wait_ms), through, sought, scratch)?
            {
                return Ok(later);
            }
        }
    }
    read(source, u64::MAX, through, sought, scratch).map(|(later, _)| later)
}

/// Reads up to this time. Also says whether all of the escrow has ended by then.
fn read(
    source: &Source,
    until_ms: u64,
    through: &[u64],
    sought: Sought,
    scratch: &Path,
) -> Result<(Later, bool)> {
    let (ends, found) = (source.ends(until_ms)?, Mutex::new(Found::default()));
    let restored_count = through.len() as u16;
    ensure!(ends.shard_count() % restored_count == 0, "the store has another number of shards");
    let through = |shard: ShardId| through[usize::from(shard % restored_count)];
    let replay = |shard| {
        let scratch = Scratch::new(Part::Replay.path(scratch, shard))?;
        anyhow::Ok((source.replay(&ends, shard, through(shard), scratch.path())?, scratch))
    };
    in_parallel(&Vec::from_iter(0..ends.shard_count()), |&shard| {
        let (replayed, mut rows) = (replay(shard)?, Rows::default());
        let restored = (shard % restored_count, restored_count);
        let (events, escrow) = select(&replayed.0, restored, through(shard), sought, &mut rows);
        let mut found = found.lock().expect("nothing panics with it");
        found.events.extend(events);
        found.escrow.extend(escrow.into_keys());
        found.recorded.extend(rows.recorded);
        found.paid.extend((shard < restored_count).then_some((shard, rows.paid)));
        anyhow::Ok(())
    })?;
    let Found { mut events, escrow, recorded, paid } =
        found.into_inner().expect("nothing has panicked");
    let mut unrecorded = BTreeMap::<_, Vec<_>>::new();
    for (shard, _) in paid.iter().filter(|(_, rows)| rows.iter().any(|it| !recorded.contains(it))) {
        let (replayed, mut holds) = (replay(*shard)?, RunHolds::default());
        for (_, event) in numbered(&replayed.0).take_while(|it| it.0 <= through(*shard)) {
            if let Some((run, row)) = holds.paid_row(&event)
                && !recorded.contains(&row_hash(run, row))
            {
                unrecorded.entry(run.clone()).or_default().push(row.clone());
            }
        }
    }
    // Both halves have what came before a doubling.
    events.sort_by_key(|it| (it.0, it.1));
    events.dedup_by_key(|it| (it.0, it.1));
    events.retain(|(.., it)| {
        sought.is_all() || step_of(it).is_some_and(|(id, _)| escrow.contains(id))
    });
    let count = |is_counted: fn(&Step) -> bool| {
        events.iter().filter_map(|it| step_of(&it.2)).filter(|it| is_counted(it.1)).count()
    };
    let has_ended = count(|it| matches!(it, Step::Debited(_)))
        == count(|it| matches!(it, Step::Settled | Step::Refunded(_)));
    Ok((Later { events, whole_ms: ends.whole_ms, unrecorded }, has_ended))
}

/// What the shards' replays have given.
#[derive(Default)]
struct Found {
    events: Numbered,
    escrow: HashSet<TransferId>,
    /// The hashes of the rows that the restored shards have recorded, and that each has paid.
    recorded: HashSet<u64>,
    paid: Vec<(ShardId, Vec<u64>)>,
}

fn numbered(replayed: &Replayed) -> impl Iterator<Item = (u64, Event)> {
    replayed.events(0).flat_map(|(first, events)| (first..).zip(events))
}

/// One transfer's events so far.
#[derive(Default)]
struct Story {
    events: Numbered,
    /// How many of its parts have ended.
    ended: u8,
}

/// Gives one shard's events, and the transfers that it had in escrow. It is the `restored` one, or descends from that.
fn select(
    replayed: &Replayed,
    (restored, restored_count): (ShardId, u16),
    through: u64,
    sought: Sought,
    rows: &mut Rows,
) -> (Numbered, HashMap<TransferId, Story>) {
    let (forks, mut later, mut escrow) = (Forks::of(&replayed.books), Vec::new(), HashMap::new());
    for (number, event) in numbered(replayed) {
        let origin = forks.origin(number);
        let shard = if origin % restored_count == restored { origin } else { restored };
        let is_wanted = |(id, step): (_, &Step)| {
            escrow.contains_key(id) && matches!(step, Step::Settled | Step::Refunded(_))
                || *step == Step::Credited && number - through <= CREDITS_SOUGHT
        };
        if number == through && sought == Sought::AllAndOverlap {
            later.push((shard, number, event.clone()));
        }
        if number <= through {
            rows.note(&event);
            follow(&mut escrow, (shard, number, event));
        } else if sought.is_all() || step_of(&event).is_some_and(is_wanted) {
            later.push((shard, number, event));
        }
    }
    later.extend(escrow.values_mut().flat_map(|it| it.events.drain(..)));
    (later, escrow)
}

/// Keeps the events of each transfer until all of its parts have ended.
fn follow(escrow: &mut HashMap<TransferId, Story>, numbered: (ShardId, u64, Event)) {
    let Fact::Transfer { transfer, step, .. } = &numbered.2.fact else { return };
    let (leg, is_end) =
        (transfer.leg(), matches!(step, Step::Completed | Step::Settled | Step::Refunded(_)));
    let is_debit = matches!(step, Step::Debited(_));
    let begins = leg.map_or(is_debit, |it| it.index == 0 && (is_debit || *step == Step::Completed));
    if begins || (is_debit || is_end) && escrow.contains_key(&transfer.id) {
        let id = transfer.id.clone();
        let story = escrow.entry(id.clone()).or_default();
        story.ended += u8::from(is_end);
        story.events.push(numbered);
        if story.ended == leg.map_or(1, |it| it.count) {
            escrow.remove(&id);
        }
    }
}

fn step_of(event: &Event) -> Option<(&TransferId, &Step)> {
    if let Fact::Transfer { transfer, step, .. } = &event.fact {
        Some((&transfer.id, step))
    } else {
        None
    }
}
