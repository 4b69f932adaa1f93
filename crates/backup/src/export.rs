//! A backup as CSV files that reconcile: each wallet's changes in `history.csv` add up to
//! its row in `balances.csv`, and the balances and `escrow.csv` to what was issued, for each asset. What a
//! retention has forgotten is brought forward, as one row for each wallet. `holds.csv` lists the active
//! holds, whose money is part of the balances, `frozen.csv` the frozen wallets, and `bounds.csv` their floors and
//! ceilings. `events.jsonl` has the
//! history once more, as a stream tells it, which with `versions.csv` has all that a recovery needs.
//!
//! Only a reference can hold a comma, a quote or a line break. It is the last column, and is quoted.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Display, Write as _},
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use futures::FutureExt;
use tollgate_client::{Client, Forks};
use tollgate_gateway::api::{Committed, Kept, Place};
use tollgate_ledger::{
    Asset, Books, Change, Event, Fact, Hold, Mark, Membership, Receipt, Reference, ShardId,
    ShardMap, Step, TokenId, TokenNames, Transfer, WalletId, WalletVersions,
};
use tollgate_wire::durable;

use crate::{
    Backup,
    file::{PRIVATE, unwritable},
    period::each_event,
};

/// How many rows were written to each file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exported {
    pub balances: u64,
    pub history: u64,
    pub escrow: u64,
    pub holds: u64,
    pub frozen: u64,
    pub bounds: u64,
}

/// One large sync would hold up those of any replica that shares the disk.
const UNSYNCED_ROWS_MAX: u64 = 16_384;

const TRANSFER_COLUMNS: &str = "id,kind,from,to,amount";

/// Whether an export may write a file of this name.
pub(crate) fn is_name(name: &str) -> bool {
    matches!(
        name.split_once('.'),
        Some(
            (
                "balances"
                    | "history"
                    | "escrow"
                    | "holds"
                    | "frozen"
                    | "bounds"
                    | "groups"
                    | "versions",
                "csv" | "draft"
            ) | ("events", "jsonl" | "draft")
        )
    )
}

impl Backup {
    /// Writes the files into `dir`.
    pub fn export(&self, dir: &Path) -> Result<Exported> {
        self.export_with(None, dir).now_or_never().expect("it waits only for a cluster")
    }

    /// Does what [`Self::export`] does. The backup's `cluster` adds the forgotten events that its store has.
    pub async fn export_with(&self, cluster: Option<&Client>, dir: &Path) -> Result<Exported> {
        let mut balances =
            Table::create(dir, "balances", format_args!("wallet,final,closed,asset"))?;
        let mut history = History::create(dir)?;
        let mut escrow = Escrow::default();
        let columns = format_args!("id,wallet,amount,remaining,expires_at_ms,asset,reference");
        let mut holds = Table::create(dir, "holds", columns)?;
        let mut frozen = Table::create(dir, "frozen", format_args!("wallet"))?;
        let mut bounds =
            Table::create(dir, "bounds", format_args!("wallet,min,max,bounds_version"))?;
        let mut versions = BTreeMap::new();
        for shard in 0..self.shard_count() {
            let books = self.books(shard)?;
            versions.extend(books.all_versions());
            write_balances(&mut balances, &books)?;
            escrow.add(&books);
            write_holds(&mut holds, &books)?;
            BTreeSet::from_iter(books.frozen())
                .iter()
                .try_for_each(|id| frozen.row(format_args!("{id}")))?;
            write_bounds(&mut bounds, &books)?;
            let (forgotten, inherited) =
                (books.horizon().forgotten(), Forks::of(&books).inherited());
            let shelf = cluster.map(|it| (it, (books.gone(), forgotten)));
            if let gone @ 1.. = shelf.map_or(forgotten, |_| books.gone()) {
                let mut balances = Forward::to_horizon(&books, self.events(shard)?)?;
                if let Some((client, range)) = shelf {
                    let undo = |number, event: &_| {
                        balances.undo(number, event);
                        Ok(())
                    };
                    each_event(client, shard, range, undo).await?;
                }
                balances.write(&mut history, gone)?;
            }
            if let Some((client, range)) = shelf {
                let place = (shard, books.shard_map());
                let write = |number, event: &_| history.add(place, inherited, number, event);
                each_event(client, shard, range, write).await?;
            }
            for (number, event) in (forgotten + 1..).zip(self.events(shard)?) {
                history.add((shard, books.shard_map()), inherited, number, &event?)?;
            }
        }
        write_versions(dir, &versions)?;
        let escrow = escrow.write(dir)?.finish()?;
        let (balances, history) = (balances.finish()?, history.finish()?);
        let (holds, frozen, bounds) = (holds.finish()?, frozen.finish()?, bounds.finish()?);
        durable::sync_folder(dir).with_context(|| unwritable(dir))?;
        Ok(Exported { balances, history, escrow, holds, frozen, bounds })
    }
}

/// `history.csv` and `events.jsonl`, and `groups.csv` if there is any group.
pub(crate) struct History {
    rows: Table,
    events: Table,
    groups: Option<Table>,
    dir: std::path::PathBuf,
}

impl History {
    pub fn create(dir: &Path) -> Result<Self> {
        let columns = format_args!(
            "wallet,change,step,{TRANSFER_COLUMNS},reason,cause,at_ms,event,hold,refund_of,by_id,asset,reference"
        );
        Ok(Self {
            rows: Table::create(dir, "history", columns)?,
            events: Table::open(dir.join("events.jsonl"))?,
            groups: None,
            dir: dir.into(),
        })
    }

    /// Adds an event of one shard of `map`. If it is one of those that the shard has [`inherited`](Forks::inherited),
    /// it adds only the rows of that shard's wallets, since another tells of the event.
    pub fn add(
        &mut self,
        (shard, map): (ShardId, ShardMap),
        inherited: u64,
        number: u64,
        event: &Event,
    ) -> Result<()> {
        let place = Place::new(shard, number, event, &TokenNames::default());
        if number > inherited {
            let line = match Kept::of(&place, &event.fact) {
                Some(kept) => serde_json::to_string(&kept)?,
                None => serde_json::to_string(&Committed::of(place, event.fact.clone(), None))?,
            };
            self.events.row(format_args!("{line}"))?;
        }
        if let Fact::Transfer { transfer, .. } = &event.fact
            && let Some(Membership { group, index, count, .. }) = transfer.membership()
            && matches!(event.mark(), Some((Mark::Decision, _)))
            && map.shard_of(transfer.id.wallet) == shard
        {
            let columns = format_args!("id,group,member,member_count");
            let table = match self.groups.take() {
                Some(table) => table,
                None => Table::create(&self.dir, "groups", columns)?,
            };
            self.groups
                .insert(table)
                .row(format_args!("{},{group},{index},{count}", transfer.id))?;
        }
        write_event(&mut self.rows, (shard, map), number, event)
    }

    /// Makes room for another attempt, which reports a draft that is still there.
    pub fn discard(self) {
        [self.rows, self.events]
            .iter()
            .chain(&self.groups)
            .for_each(|it| _ = std::fs::remove_file(&it.draft));
    }

    /// Gives the number of rows.
    pub fn finish(self) -> Result<u64> {
        self.events.finish()?;
        self.groups.map(Table::finish).transpose()?;
        self.rows.finish()
    }
}

fn write_balances(table: &mut Table, books: &Books) -> Result<()> {
    let mut wallets: Vec<_> = books.wallets().collect();
    wallets.sort_unstable_by_key(|&(id, _)| id);
    wallets.into_iter().try_for_each(|(id, it)| {
        table.row(format_args!("{id},{},{},{}", books.final_balance(id, it), it.closed, it.asset))
    })
}

fn write_bounds(table: &mut Table, books: &Books) -> Result<()> {
    let mut all = Vec::from_iter(books.all_bounds());
    all.sort_unstable_by_key(|&(id, ..)| id);
    all.into_iter().try_for_each(|(id, bounds, version)| {
        table.row(format_args!("{id},{},{},{version}", bounds.min, Blank(bounds.max)))
    })
}

/// Writes `versions.csv`, if a request has raised any wallet's.
fn write_versions(dir: &Path, all: &BTreeMap<WalletId, WalletVersions>) -> Result<()> {
    if all.is_empty() {
        return Ok(());
    }
    let columns = format_args!("wallet,freeze_version,bounds_version,close_version");
    let mut table = Table::create(dir, "versions", columns)?;
    for (id, WalletVersions { freeze, bounds, close }) in all {
        table.row(format_args!("{id},{freeze},{bounds},{close}"))?;
    }
    table.finish().map(drop)
}

fn write_holds(table: &mut Table, books: &Books) -> Result<()> {
    books.holds_by_expiry(None).try_for_each(
        |Hold { authorization, remaining, expires_at_ms, .. }| {
            let Transfer { id, amount, .. } = authorization;
            let reference = Blank(authorization.reference().map(Quoted));
            table.row(format_args!(
                "{id},{},{amount},{remaining},{expires_at_ms},{},{reference}",
                id.wallet,
                authorization.asset()
            ))
        },
    )
}

/// A row of `history.csv` that is about no transfer.
fn write_bare(
    table: &mut Table,
    (wallet, change, asset): (WalletId, i128, Option<Asset>),
    step: &str,
    event: Option<&Event>,
    number: u64,
) -> Result<()> {
    let (at_ms, by) = (Blank(event.map(|it| it.at_ms)), Blank(event.and_then(token)));
    table.row(format_args!(
        "{wallet},{change},{step},,,,,,,,{at_ms},{number},,,{by},{},",
        Blank(asset)
    ))
}

/// Balances on their way back to the start of a history. Each has its asset, and the last event that it included.
#[derive(Default)]
pub(crate) struct Forward(BTreeMap<WalletId, (i128, Asset, u64)>);

impl Forward {
    /// The balances before the first of `events`, which are all that `books` remember.
    pub fn to_horizon(books: &Books, events: impl Iterator<Item = Result<Event>>) -> Result<Self> {
        let mut balances = Self::default();
        let wallets = books.wallets().map(|(id, it)| (id, it.asset, books.final_balance(id, it)));
        balances.add(wallets, books.last_event());
        for (number, event) in (books.horizon().forgotten() + 1..).zip(events) {
            balances.undo(number, &event?);
        }
        Ok(balances)
    }

    pub fn add(
        &mut self,
        wallets: impl IntoIterator<Item = (WalletId, Asset, tollgate_ledger::Signed)>,
        last_event: u64,
    ) {
        self.0.extend(
            wallets.into_iter().map(|(id, asset, balance)| (id, (balance.0, asset, last_event))),
        );
    }

    pub fn undo(&mut self, number: u64, event: &Event) {
        let Fact::Transfer { transfer, step, .. } = &event.fact else { return };
        for (wallet, change) in step.changes(transfer).flat_map(Change::signed) {
            if let Some((balance, _, last_event)) = self.0.get_mut(&wallet)
                && number <= *last_event
            {
                *balance -= change;
            }
        }
    }

    pub fn write(self, History { rows: table, .. }: &mut History, number: u64) -> Result<()> {
        let mut funded = self.0.into_iter().filter(|&(_, (balance, ..))| balance != 0);
        funded.try_for_each(|(wallet, (balance, asset, _))| {
            write_bare(table, (wallet, balance, Some(asset)), "brought_forward", None, number)
        })
    }
}

/// One row for each wallet that the event concerns, on one shard of `map`.
fn write_event(
    table: &mut Table,
    (shard, map): (ShardId, ShardMap),
    number: u64,
    event: &Event,
) -> Result<()> {
    let (transfer, step) = match event.fact {
        Fact::Transfer { ref transfer, ref step, .. } => (transfer, step),
        Fact::Freeze(wallet, ..) | Fact::Bounded(wallet, ..) if map.shard_of(wallet) != shard => {
            return Ok(());
        }
        Fact::Freeze(wallet, ..) | Fact::Bounded(wallet, ..) => {
            let step = event.step_name().unwrap_or_default();
            return write_bare(table, (wallet, 0, None), step, Some(event), number);
        }
        Fact::Term(..) | Fact::Kept(..) | Fact::Run(_) | Fact::Opened(..) | Fact::Closed(_) => {
            return Ok(());
        }
    };
    // Without this, `history.csv` alone would pass a member off as a transfer of its own.
    let is_accepted = matches!(step, Step::Completed | Step::Debited(_) | Step::Held(_));
    let group = transfer.membership().filter(|_| is_accepted).map(|it| &it.group);
    let (name, cause) = (step.name(), step.failure().1.or(transfer.culprit()).or(group));
    let (reason, cause, at_ms) = (Blank(step.reason_name()), Blank(cause), event.at_ms);
    let (columns, reference) = (Columns(transfer), Blank(transfer.reference().map(Quoted)));
    let (hold, by) = (Blank(transfer.captured_hold()), Blank(token(event)));
    let (asset, refund_of) = (transfer.asset(), Blank(transfer.refund_of()));
    for wallet in step.histories(transfer).into_iter().flatten() {
        if map.shard_of(wallet) != shard {
            continue;
        }
        let change = event.change_of(wallet);
        table.row(format_args!(
            "{wallet},{change},{name},{columns},{reason},{cause},{at_ms},{number},{hold},{refund_of},{by},{asset},{reference}"
        ))?;
    }
    Ok(())
}

fn token(event: &Event) -> Option<TokenId> {
    event.by.is_some().then_some(event.by)
}

/// Both ends of every channel. A receipt in an outbox is in escrow unless its peer has applied it.
#[derive(Default)]
struct Escrow {
    /// With their sources and destinations.
    unsettled: Vec<(ShardId, ShardId, Receipt)>,
    /// By destination and source.
    received: Vec<Vec<u64>>,
}

impl Escrow {
    fn add(&mut self, books: &Books) {
        let channels = (0..books.shards()).map(|peer| (peer, books.channel(peer)));
        self.received.push(channels.clone().map(|(_, it)| it.received.sequence).collect());
        self.unsettled.extend(channels.flat_map(|(peer, channel)| {
            channel.outbox.iter().map(move |it| (books.shard(), peer, it.receipt.clone()))
        }));
    }

    fn write(self, dir: &Path) -> Result<Table> {
        let mut table = Table::create(
            dir,
            "escrow",
            format_args!("{TRANSFER_COLUMNS},returning,asset,reference"),
        )?;
        for (from, to, receipt) in self.unsettled {
            if receipt.head.sequence > self.received[usize::from(to)][usize::from(from)] {
                let (returning, asset) = (receipt.returned.is_some(), receipt.transfer.asset());
                let reference = Blank(receipt.transfer.reference().map(Quoted));
                table.row(format_args!(
                    "{},{returning},{asset},{reference}",
                    Columns(&receipt.transfer)
                ))?;
            }
        }
        Ok(table)
    }
}

/// A file that gets its name once it is whole.
struct Table {
    path: PathBuf,
    draft: PathBuf,
    file: BufWriter<File>,
    lines: u64,
}

impl Table {
    fn create(dir: &Path, name: &str, header: fmt::Arguments<'_>) -> Result<Self> {
        let mut table = Self::open(dir.join(format!("{name}.csv")))?;
        table.row(header)?;
        Ok(Self { lines: 0, ..table })
    }

    fn open(path: PathBuf) -> Result<Self> {
        let draft = path.with_extension("draft");
        let file = File::options().write(true).create_new(true).mode(PRIVATE).open(&draft);
        let file = BufWriter::new(file.with_context(|| unwritable(&draft))?);
        Ok(Self { path, draft, file, lines: 0 })
    }

    fn row(&mut self, row: fmt::Arguments<'_>) -> Result<()> {
        self.lines += 1;
        let is_due = self.lines.is_multiple_of(UNSYNCED_ROWS_MAX);
        writeln!(self.file, "{row}")
            .and_then(|()| if is_due { self.sync() } else { Ok(()) })
            .with_context(|| unwritable(&self.draft))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.flush().and_then(|()| self.file.get_ref().sync_data())
    }

    /// Gives the number of rows below the header.
    pub fn finish(mut self) -> Result<u64> {
        let named = self.sync().and_then(|()| std::fs::rename(&self.draft, &self.path));
        named.with_context(|| unwritable(&self.path)).map(|()| self.lines)
    }
}

/// A transfer, as [`TRANSFER_COLUMNS`].
struct Columns<'a>(&'a Transfer);

impl Display for Columns<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, from, to) = (self.0.part_id(), Blank(self.0.payer()), Blank(self.0.payee()));
        let kind = self.0.kind.row_name();
        write!(f, "{id},{kind},{from},{to},{}", self.0.amount)
    }
}

/// A reference as a field that no spreadsheet runs, and no terminal obeys.
pub struct Quoted<'a>(pub &'a Reference);

impl Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = self.0.as_str();
        // One that begins with an apostrophe gets another too, so that a reader can always drop the first.
        let needs_apostrophe = text.starts_with(['\'', '\t', '\r', '\n'])
            || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        f.write_str(if needs_apostrophe { "\"'" } else { "\"" })?;
        for character in text.chars() {
            match character {
                '"' => f.write_str("\"\"")?,
                '\t' | '\r' | '\n' => f.write_char(character)?,
                _ if character.is_control() => write!(f, "{}", character.escape_unicode())?,
                _ => f.write_char(character)?,
            }
        }
        f.write_char('"')
    }
}

/// A field that may be empty.
struct Blank<T>(Option<T>);

impl<T: Display> Display for Blank<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(f))
    }
}
