//! The lost cluster's events, from any number of files that may overlap.
//!
//! That cluster may have been doubled since the backup. An event keeps the shard that it happened on, and its
//! outcome goes to the restored shard that this descends from.

use std::{
    collections::{BTreeMap, HashSet, btree_map::Entry},
    mem::discriminant,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollgate_ledger::{Fact, ShardId, ShardMap, Step, WalletId};

use super::{old_export, stream};

pub struct Events {
    map: ShardMap,
    /// By shard, the last event from before a doubling that the backup has been through.
    doubled_after: Vec<u64>,
    /// Each event's time and fact, by its shard and number. A `counted` whose tally is unknown is left out.
    pub all: BTreeMap<(ShardId, u64), (u64, Fact)>,
    /// The openings and closings that an export's balances show. Before version 19 no event tells of them.
    pub wallets: Vec<Fact>,
    /// Whether the files would number every event.
    pub are_numbered: bool,
    /// A file that says that it is filtered. No gap need show that, since what it lacks may come last.
    pub filtered: Option<PathBuf>,
    /// What was guessed about an event, because only an earlier release's export tells of it.
    guesses: BTreeMap<(ShardId, u64), &'static str>,
}

impl Events {
    pub fn read(paths: &[PathBuf], map: ShardMap, doubled_after: Vec<u64>) -> Result<Self> {
        let mut events = Self {
            map,
            doubled_after,
            all: BTreeMap::new(),
            wallets: Vec::new(),
            are_numbered: true,
            filtered: None,
            guesses: BTreeMap::new(),
        };
        let mut files = Vec::from_iter(paths.iter().flat_map(|it| files(it)));
        // The first word on an event counts, and `history.csv` says the least.
        files.sort_by_key(|it| is_csv(it));
        for path in files {
            let read = if is_csv(&path) { old_export::read } else { stream::read };
            read(&path, &mut events)
                .with_context(|| format!("nothing was recovered, because of {}", path.display()))?;
        }
        Ok(events)
    }

    /// Adds an event, which may name its shard, and may rest on a guess.
    pub fn add(
        &mut self,
        shard: Option<ShardId>,
        number: u64,
        at_ms: u64,
        fact: Fact,
        guess: Option<&'static str>,
    ) -> Result<()> {
        let wallets = wallets(&fact);
        let home = wallets.first().map(|&it| self.map.shard_of(it));
        let shard = shard.or(home).context("it names no wallet")?;
        // The backup has all that happened before a doubling, which no payment outlasts.
        if self
            .doubled_after
            .get(usize::from(shard))
            .is_some_and(|last| (1..=*last).contains(&number))
        {
            return Ok(());
        }
        // A shard has only ever lost wallets since the doubling that made it.
        let at_birth = match self.parent(shard) {
            Some(parent) => (shard - parent).checked_mul(2).map(ShardMap::first),
            None => Some(self.map),
        };
        ensure!(
            at_birth.is_some_and(|map| wallets.iter().all(|&it| map.shard_of(it) == shard)),
            "it is from a cluster that has another number of shards"
        );
        match self.all.entry((shard, number)) {
            Entry::Vacant(place) => {
                self.guesses.extend(guess.map(|it| (*place.key(), it)));
                place.insert((at_ms, fact));
            }
            Entry::Occupied(known) => ensure!(
                known.get().0 == at_ms && are_alike(&known.get().1, &fact),
                "another event has number {number} on shard {shard}, so the files are from two \
                 histories; recover one after the other"
            ),
        }
        Ok(())
    }

    /// The transfers that are later than the backup and rest on a guess, each with what is unknown.
    pub fn guesses(&self, restored_through: &[u64]) -> BTreeMap<String, &'static str> {
        let named = |(place @ &(shard, number), &guess): (&(ShardId, u64), _)| {
            let Fact::Transfer { transfer, .. } = &self.all[place].1 else { return None };
            is_after(restored_through, shard, number).then(|| (transfer.id.to_string(), guess))
        };
        self.guesses.iter().filter_map(named).collect()
    }

    /// The shard, first and last number of each run of events that is missing since the backup.
    pub fn gaps(&self, restored_through: &[u64]) -> Vec<(ShardId, u64, u64)> {
        let mut through = BTreeMap::from_iter((0..).zip(restored_through.iter().copied()));
        let gap = |&(shard, number): &(ShardId, u64)| {
            let inherited = || self.inherited(restored_through, shard, number);
            let last = through.entry(shard).or_insert_with(inherited);
            let first = std::mem::replace(last, number.max(*last)) + 1;
            (self.are_numbered && first < number).then(|| (shard, first, number - 1))
        };
        self.all.keys().filter_map(gap).collect()
    }

    /// The shard whose upper half this one is, if it is younger than the backup.
    pub fn parent(&self, shard: ShardId) -> Option<ShardId> {
        let count = self.map.shard_count();
        Some(shard - (count << (shard / count).checked_ilog2()?))
    }

    /// The last event that an upper half surely has from its parent, given the `first` of its own in the files.
    /// Both halves begin with the start of a term, under the same number.
    fn inherited(&self, restored_through: &[u64], shard: ShardId, first: u64) -> u64 {
        let parent = self.parent(shard).expect("the backup has the others");
        let mut earlier = self.all.range((parent, 0)..=(parent, first)).rev();
        let is_term = |fact: &Fact| matches!(fact, Fact::Term(..));
        let restored = restored_through[usize::from(shard % self.map.shard_count())];
        let shared = match earlier.clone().next() {
            Some((&(_, last), _)) if last < first && is_term(&self.all[&(shard, first)].1) => last,
            _ => earlier.find(|(_, it)| is_term(&it.1)).map_or(0, |(it, _)| it.1.saturating_sub(1)),
        };
        shared.max(restored)
    }

    /// The shards whose events surely follow the backup's, with none missing before the last.
    pub fn whole_shards(&self, restored_through: &[u64]) -> HashSet<ShardId> {
        let gaps = self.gaps(restored_through);
        // After a doubling, several of the lost cluster's channels are one here, so their order proves nothing.
        let was_doubled = self.all.keys().next_back().is_some_and(|it| self.parent(it.0).is_some());
        let is_whole = |&(shard, through): &(ShardId, &u64)| {
            !was_doubled
                && gaps.iter().all(|it| it.0 != shard)
                && (self.are_numbered
                    || self.all.range((shard, 0)..=(shard, through + 1)).next().is_some())
        };
        (0..).zip(restored_through).filter(is_whole).map(|(shard, _)| shard).collect()
    }
}

/// Whether an event is later than the backup, whose shards end at these events.
pub fn is_after(restored_through: &[u64], shard: ShardId, number: u64) -> bool {
    number > restored_through[usize::from(shard) % restored_through.len()]
}

/// The files that a path stands for. An earlier release's export has no `events.jsonl`.
fn files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.into()];
    }
    let events = Some(path.join("events.jsonl")).filter(|it| it.exists());
    let balances = Some(path.join("balances.csv")).filter(|it| it.exists());
    [events.unwrap_or_else(|| path.join("history.csv"))].into_iter().chain(balances).collect()
}

fn is_csv(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv"))
}

/// The wallets that a fact is about, and that must be on its shard.
fn wallets(fact: &Fact) -> Vec<WalletId> {
    match fact {
        Fact::Transfer { transfer, step, .. } => {
            let [payer, payee] = step.histories(transfer);
            let is_local = *step == Step::Completed;
            payer.into_iter().chain(payee.filter(|_| is_local || payer.is_none())).collect()
        }
        Fact::Freeze(wallet, ..) | Fact::Bounded(wallet, ..) | Fact::Closed(wallet) => {
            vec![*wallet]
        }
        Fact::Opened(wallets, _) => wallets.clone(),
        Fact::Run(fact) => fact.run.owner.into_iter().collect(),
        _ => Vec::new(),
    }
}

/// Whether these can be one event. Files lack the books' own links, and older ones some of a transfer's details.
pub fn are_alike(one: &Fact, other: &Fact) -> bool {
    match (one, other) {
        (
            Fact::Transfer { transfer: a, step, .. },
            Fact::Transfer { transfer: b, step: theirs, .. },
        ) => {
            (a.part_id(), a.payee(), a.amount) == (b.part_id(), b.payee(), b.amount)
                && (discriminant(step), step.reason_name())
                    == (discriminant(theirs), theirs.reason_name())
        }
        (Fact::Term(a, ..), Fact::Term(b, ..)) => a == b,
        (Fact::Freeze(a, frozen, _), Fact::Freeze(b, theirs, _)) => (a, frozen) == (b, theirs),
        (Fact::Bounded(a, bounds, _), Fact::Bounded(b, theirs, _)) => (a, bounds) == (b, theirs),
        (Fact::Run(a), Fact::Run(b)) => (&a.run, &a.entry) == (&b.run, &b.entry),
        _ => one == other,
    }
}
