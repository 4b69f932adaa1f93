//! The lost cluster's events, from a store and any number of files that may overlap.
//!
//! That cluster may have been doubled since the backup. An event keeps the shard that it happened on.

use std::{
    collections::BTreeMap,
    mem::discriminant,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollgate_ledger::{Event, Fact, ShardId, ShardMap, Step, WalletId, WalletVersions};
use tollgate_recovery::{Record, Records, parent};

use super::{
    old_export,
    spool::{Spool, Told},
    stream,
};

pub struct Events {
    map: ShardMap,
    /// By shard, the last event from before a doubling that the backup has been through.
    doubled_after: Vec<u64>,
    spool: Spool,
    /// The rank of the source that is being read. A store says the most, and `history.csv` the least.
    rank: usize,
    has_guesses: bool,
    /// The latest time in the files.
    pub newest_ms: u64,
    /// The openings and closings that an export's balances show. Before version 19 no event tells of them.
    pub wallets: Vec<Fact>,
    /// The versions that an export lists.
    pub versions: Vec<(WalletId, WalletVersions)>,
    /// Whether the files would number every event.
    pub are_numbered: bool,
    /// A file that says that it is filtered. No gap need show that, since what it lacks may come last.
    pub filtered: Option<PathBuf>,
}

impl Events {
    pub fn read(paths: &[PathBuf], map: ShardMap, doubled_after: Vec<u64>) -> Result<Self> {
        let mut events = Self {
            map,
            doubled_after,
            spool: Spool::default(),
            rank: 0,
            has_guesses: false,
            newest_ms: 0,
            wallets: Vec::new(),
            versions: Vec::new(),
            are_numbered: true,
            filtered: None,
        };
        let mut files = Vec::from_iter(paths.iter().flat_map(|it| files(it)));
        files.sort_by_key(|it| is_csv(it));
        for path in files {
            events.rank += 1;
            let read = if is_csv(&path) { old_export::read } else { stream::read };
            read(&path, &mut events)
                .with_context(|| format!("nothing was recovered, because of {}", path.display()))?;
        }
        events.rank = 0;
        events.flush().map(|()| events)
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
        let at_birth = match parent(shard, self.map.shard_count()) {
            Some(parent) => (shard - parent).checked_mul(2).map(ShardMap::first),
            None => Some(self.map),
        };
        ensure!(
            at_birth.is_some_and(|map| wallets.iter().all(|&it| map.shard_of(it) == shard)),
            "it is from a cluster that has another number of shards"
        );
        ensure!(number < 1 << 62, "its number is out of range");
        self.has_guesses |= guess.is_some();
        if self.rank > 0 {
            self.newest_ms = self.newest_ms.max(at_ms);
        }
        let event = Event { at_ms, fact, by: Default::default() };
        self.spool.add(shard, Told { number, rank: self.rank, event, guess: guess.map(Into::into) })
    }

    /// Lets all that has been added be read.
    pub fn flush(&mut self) -> Result<()> {
        self.spool.flush()
    }

    /// The best word on each of a shard's events after this number. It fails where two disagree.
    fn best(&self, shard: ShardId, number: u64) -> impl Iterator<Item = Result<Told>> {
        let agreed = move |mut words: Vec<Told>| {
            for [one, other] in
                words.array_windows().filter(|[one, other]| one.number == other.number)
            {
                ensure!(
                    one.event.at_ms == other.event.at_ms
                        && are_alike(&one.event.fact, &other.event.fact),
                    "two events have number {} on shard {shard}, so they are from two histories; give \
                     those of one",
                    one.number
                );
            }
            words.dedup_by_key(|it| it.number);
            Ok(words)
        };
        self.spool.after(shard, number).flat_map(move |words| {
            let (words, error) = match words.and_then(agreed) {
                Ok(words) => (words, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            words.into_iter().map(Ok).chain(error)
        })
    }

    /// A shard's last event through this number.
    pub fn last_through(&self, shard: ShardId, number: u64) -> Result<Option<Told>> {
        let Some(before) = self.spool.shortly_before(shard, number) else { return Ok(None) };
        let is_through = |it: &Result<Told>| it.as_ref().map_or(true, |it| it.number <= number);
        self.best(shard, before).take_while(is_through).try_fold(None, |_, it| it.map(Some))
    }

    /// The transfers that are later than the backup and rest on a guess, each with what is unknown.
    pub fn guesses(&self, shared: &[u64]) -> Result<BTreeMap<String, String>> {
        let mut guesses = BTreeMap::new();
        for (shard, &through) in (0..).zip(shared).filter(|_| self.has_guesses) {
            for told in self.best(shard, through) {
                if let Told {
                    event: Event { fact: Fact::Transfer { transfer, .. }, .. },
                    guess: Some(guess),
                    ..
                } = told?
                {
                    guesses.insert(transfer.id.to_string(), guess);
                }
            }
        }
        Ok(guesses)
    }
}

impl tollgate_recovery::Events for Events {
    fn shards(&self) -> Vec<ShardId> {
        self.spool.shards()
    }

    fn after(&self, shard: ShardId, number: u64) -> Records<'_> {
        let record =
            |Told { number, event: Event { at_ms, fact, .. }, .. }| Record { number, at_ms, fact };
        Box::new(self.best(shard, number).map(move |it| it.map(record)))
    }
}

/// The files that a path stands for. An earlier release's export has no `events.jsonl`.
fn files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.into()];
    }
    let events = Some(path.join("events.jsonl")).filter(|it| it.exists());
    let books = ["balances.csv", "versions.csv"].map(|it| path.join(it));
    let books = books.into_iter().filter(|it| it.exists());
    [events.unwrap_or_else(|| path.join("history.csv"))].into_iter().chain(books).collect()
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
        (Fact::Kept(a, _), Fact::Kept(b, _)) => a == b,
        (Fact::Freeze(a, frozen, _), Fact::Freeze(b, theirs, _)) => (a, frozen) == (b, theirs),
        (Fact::Bounded(a, bounds, _), Fact::Bounded(b, theirs, _)) => (a, bounds) == (b, theirs),
        (Fact::Run(a), Fact::Run(b)) => (&a.run, &a.entry) == (&b.run, &b.entry),
        _ => one == other,
    }
}
