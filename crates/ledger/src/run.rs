//! Runs: the named lists of payments behind payrolls.
//!
//! The books keep nothing of a run in memory. It is a series of [records](RunRecord) in the history, which
//! the archive's index finds, and each is written once. A *revision* lists the rows that differ from the
//! revision before. Those are first stored as the *pages* of a draft, and take effect together with the
//! revision that names that draft. So of two writers who start from one revision, only one succeeds.
//!
//! The index also leads from a row to [other runs that have had its like](likeness).
//!
//! With a retention, a run's name is a dated key, and the run is forgotten when that expires, as a transfer is.

mod keys;
mod likeness;

use std::fmt;

use foldhash::HashMap;
use serde::Serialize;
use uuid::Builder;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) use self::likeness::is_lasting;
use crate::{
    Archive, Books, Breach, Fact, Key, Kind, Mark, ShardId, ShardMap, Transfer, TransferId,
    VERSION_19, WalletId, with_encoding,
};

/// The most rows in a page.
pub const RUN_PAGE_ROWS: usize = 64;
/// The most [turns](Transfer::turns) that a payment names.
const TURNS_MAX: usize = 3;

/// A run's name, which is unique among its owner's runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct RunId {
    /// The wallet that stands for the firm. Without one, the run is the cluster's own.
    pub owner: Option<WalletId>,
    pub name: Key,
}

/// An attempt at a row of a run. Each attempt at that row with a lower turn has failed for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowTurn {
    /// A random number, which tells the payee nothing. A row that replaces another in an amendment takes it over.
    pub row: u64,
    /// From 1. It rises with each retry and each replacement.
    pub turn: u32,
}

/// One payment of a run, as a revision leaves it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunRow {
    /// The payment, under the only ID that may pay it now.
    pub payment: Transfer,
    /// The key of its first attempt. With the payer, that identifies the row in later revisions.
    pub first_key: Key,
    /// Which attempt this is, from 1. Each earlier one has failed for good.
    pub attempt: u32,
    /// Whether the row has been taken out of the run.
    pub is_withdrawn: bool,
}

/// Where a run keeps a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunSlot {
    /// Pages are numbered from 0. Whoever writes a draft chooses its number.
    Page { draft: u64, number: u32 },
    /// Revisions are numbered from 1.
    Revision(u32),
}

/// What is written to a run in one step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunRecord {
    Page { draft: u64, number: u32, rows: Vec<RunRow> },
    Revision { number: u32, draft: u64, pages: u32 },
}

/// What one event says of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunEntry {
    /// A page begins. The next events are its rows. Some may then come again, to be found by a second ID.
    Page {
        draft: u64,
        number: u32,
        rows: u16,
    },
    Row(RunRow),
    Revision {
        number: u32,
        draft: u64,
        pages: u32,
    },
}

/// An entry, as the history has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunFact {
    pub run: RunId,
    pub entry: RunEntry,
    /// What the index finds it by. A row has none if the index has its like already.
    pub index_id: Option<TransferId>,
}

/// Another run that has had a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct Repeat {
    pub run: Key,
    /// Whether it had the row before the run that asks had.
    pub was_first: bool,
}

impl RunId {
    /// The shard that keeps it.
    pub fn shard(&self, map: ShardMap) -> ShardId {
        self.owner.map_or(0, |owner| map.shard_of(owner))
    }

    /// What the index finds one of its records by. That expires together with the run's name.
    pub fn index_id(&self, slot: RunSlot) -> TransferId {
        self.hashed(Some(self.name.date_ms()).filter(|&it| it > 0), &(&self.name, slot))
    }

    /// These IDs are stored, so this function never changes.
    fn hashed(&self, date_ms: Option<u64>, what: &impl Serialize) -> TransferId {
        let hash = with_encoding(what, xxh3_128).to_le_bytes();
        let uuid = match date_ms {
            None => Builder::from_custom_bytes(hash),
            Some(date_ms) => {
                Builder::from_unix_timestamp_millis(date_ms, hash.first_chunk().expect("it has 16"))
            }
        };
        // The mark tells the cluster's own runs from that wallet's.
        let wallet = self.owner.or(WalletId::new(1)).expect("1 is a wallet");
        TransferId { wallet, key: uuid.into_uuid().into() }
    }

    pub(crate) fn mark(&self) -> Mark {
        Mark::Run(self.owner.is_some())
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.owner {
            Some(owner) => write!(f, "{} of wallet {owner}", self.name),
            None => self.name.fmt(f),
        }
    }
}

impl Transfer {
    /// The run that has made this hold, or that this capture is a row of. Only a token that may write that run can name it.
    #[inline]
    pub fn run(&self) -> Option<&RunId> {
        self.details.fields()?.run.as_deref()
    }

    /// This hold or capture as one of `run`, which needs version 20.
    #[must_use]
    pub fn with_run(self, run: Option<RunId>) -> Self {
        if self.run() == run.as_ref() { self } else { self.with(|it| it.run = run.map(Box::new)) }
    }

    /// The first says which attempt at which row of its [run](Self::run) this capture is. Any others are of withdrawn
    /// rows that it may stand for too, and say only that their lower turns have failed.
    #[inline]
    pub fn turns(&self) -> &[RowTurn] {
        self.details.fields().map_or(&[], |it| &it.turns)
    }

    #[must_use]
    pub fn with_turns(self, turns: &[RowTurn]) -> Self {
        if self.turns() == turns { self } else { self.with(|it| it.turns = turns.into()) }
    }

    pub(crate) fn run_flaw(&self) -> Option<&'static str> {
        let is_runs_payment = || self.run().is_some() && !self.is_hold();
        if !self.turns().is_empty() && (!is_runs_payment() || self.turns().len() > TURNS_MAX) {
            return Some("only a payment that names its run has turns, and at most three");
        }
        self.run()?;
        let is_row = matches!(self.kind, Kind::Payment(_)) && self.capture().is_some();
        (!self.is_hold() && !is_row).then_some("only a hold or its capture can name a run")
    }
}

impl RunRow {
    /// What makes it no row of a run.
    pub fn flaw(&self) -> Option<&'static str> {
        let Transfer { id, kind, amount, .. } = &self.payment;
        let plain = Transfer::new(id.clone(), *kind, *amount)
            .with_reference(self.payment.reference().cloned());
        if !matches!(kind, Kind::Payment(_)) || plain != self.payment {
            return Some("a run has only plain payments");
        }
        self.payment.flaw()
    }
}

impl RunRecord {
    pub fn slot(&self) -> RunSlot {
        match *self {
            Self::Page { draft, number, .. } => RunSlot::Page { draft, number },
            Self::Revision { number, .. } => RunSlot::Revision(number),
        }
    }

    pub fn rows(&self) -> &[RunRow] {
        if let Self::Page { rows, .. } = self { rows } else { &[] }
    }

    /// Puts the next record together from `entries`. Gives none unless they begin with a whole one.
    pub fn gather(entries: &mut impl Iterator<Item = RunEntry>) -> Option<Self> {
        match entries.next()? {
            RunEntry::Page { draft, number, rows } => {
                let row = |_| if let RunEntry::Row(it) = entries.next()? { Some(it) } else { None };
                Some(Self::Page { draft, number, rows: (0..rows).map(row).collect::<Option<_>>()? })
            }
            RunEntry::Revision { number, draft, pages } => {
                Some(Self::Revision { number, draft, pages })
            }
            RunEntry::Row(_) => None,
        }
    }
}

impl Books {
    /// Whether the retention may have taken this record, so that its absence proves nothing.
    pub fn may_have_forgotten_run(&self, run: &RunId, slot: RunSlot) -> bool {
        self.horizon().forgotten() > 0 && self.horizon().bars(&run.index_id(slot))
    }

    /// Whether a revision could name this draft, because it has all its pages.
    pub fn has_run_draft(
        &self,
        run: &RunId,
        (draft, pages): (u64, u32),
        archive: &dyn Archive,
    ) -> bool {
        let id = |number| run.index_id(RunSlot::Page { draft, number });
        (0..pages).all(|number| self.find(run.mark(), &id(number), archive).is_some())
    }

    /// The record in a slot, if one has been written there.
    pub fn run_record(
        &self,
        run: &RunId,
        slot: RunSlot,
        archive: &dyn Archive,
    ) -> Option<RunRecord> {
        let first = self.run_record_event(run, slot, archive)?;
        let mut facts = read_facts(first, 1 + RUN_PAGE_ROWS, archive).map(|it| it.entry);
        Some(RunRecord::gather(&mut facts).expect("the index leads to a whole record"))
    }

    /// The number of the first event of the record in a slot.
    pub fn run_record_event(
        &self,
        run: &RunId,
        slot: RunSlot,
        archive: &dyn Archive,
    ) -> Option<u64> {
        self.find(run.mark(), &run.index_id(slot), archive)
    }

    /// The facts that write a `record` into its empty slot. `claimed` has the names of the runs whose
    /// uncommitted facts are about to take IDs in the index, and gets those of these rows.
    pub fn run_facts(
        &self,
        run: &RunId,
        record: &RunRecord,
        archive: &dyn Archive,
        claimed: &mut HashMap<TransferId, Key>,
    ) -> Vec<RunFact> {
        let fact = |entry, index_id| RunFact { run: run.clone(), entry, index_id };
        let head = match *record {
            RunRecord::Page { draft, number, ref rows } => {
                RunEntry::Page { draft, number, rows: rows.len() as u16 }
            }
            RunRecord::Revision { number, draft, pages } => {
                RunEntry::Revision { number, draft, pages }
            }
        };
        let (mut facts, mut repeats) =
            (vec![fact(head, Some(run.index_id(record.slot())))], Vec::new());
        for row in record.rows() {
            let file = || self.file_row(run, &row.payment, archive, claimed);
            let mut ids = (!row.is_withdrawn).then(file).into_iter().flatten();
            facts.push(fact(RunEntry::Row(row.clone()), ids.next()));
            repeats.extend(ids.map(|id| fact(RunEntry::Row(row.clone()), Some(id))));
        }
        facts.append(&mut repeats);
        facts
    }

    /// The leader has checked that the slot is empty. Old books could not repeat that check on an archive
    /// that has since forgotten more, and a run moves no money, so the books take its word.
    pub(crate) fn record_run(
        &mut self,
        facts: &[RunFact],
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        if self.version() < VERSION_19 {
            return Err(Breach("a run before version 19"));
        }
        for fact in facts {
            fact.index_id.iter().for_each(|id| self.note_decided(id));
            self.emit(Fact::Run(fact.clone().into()), archive);
        }
        Ok(())
    }
}

/// The facts of runs from event number `first` on, read so many at a time.
fn read_facts(first: u64, at_once: usize, archive: &dyn Archive) -> impl Iterator<Item = RunFact> {
    let mut next = first;
    let read = move || {
        let events = archive.read(next, at_once);
        next += events.len() as u64;
        (!events.is_empty()).then_some(events)
    };
    let events = std::iter::from_fn(read).flatten();
    events.map_while(|event| if let Fact::Run(fact) = event.fact { Some(*fact) } else { None })
}
