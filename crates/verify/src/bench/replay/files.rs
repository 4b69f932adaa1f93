//! Reads a replay's folder.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Amount, Kind, ShardId, Tier, Transfer, TransferId, WalletId};
use tollgate_local::FaultRequest;
use tollgate_table::{
    Column::{self, Optional, Required},
    Row, Table,
};
use xxhash_rust::xxh3::Xxh3;

use super::{Replay, funding};
use crate::load::{Order, ReadOrder};

/// Later than this, a time is more likely Unix time than an offset.
const AT_US_MAX: u64 = 30 * 86_400 * 1_000_000;

const FUNDING: &[Column] = &[Required("wallet"), Required("amount")];
const TRANSFERS: &[Column] = &[
    Required("at_us"),
    Required("id"),
    Required("from"),
    Required("to"),
    Required("amount"),
    Optional("tier"),
    Optional("after"),
];
const READS: &[Column] = &[Required("at_us"), Required("wallet")];
const FAULTS: &[Column] = &[Required("at_us"), Required("action"), Required("shard")];

impl Replay {
    pub fn read(dir: &Path, shards: u16) -> Result<Self> {
        let paths = [find(dir, "funding.csv")?, find(dir, "transfers.csv")?];
        let tables = [Table::open(&paths[0], FUNDING)?, Table::open(&paths[1], TRANSFERS)?];
        let (funding, orders) = (sum_funding(&tables[0])?, rows(&tables[1], order)?);
        check_no_circle(&orders)?;
        let reads = rows_if_any(&find(dir, "reads.csv")?, READS, read)?;
        let mut faults = rows_if_any(&find(dir, "faults.csv")?, FAULTS, |row| fault(row, shards))?;
        faults.sort_by_key(|&(at_us, _)| at_us);
        let funding_key = funding::key(&funding, &orders);

        let mut hash = Xxh3::new();
        hash.update(funding_key.to_string().as_bytes());
        for Order { due_us, transfer, tier, after, .. } in &orders {
            hash.update(format!("{due_us} {} {tier} {after:?}\n", transfer.id).as_bytes());
        }
        for ReadOrder { due_us, wallet } in &reads {
            hash.update(format!("{due_us} {wallet}\n").as_bytes());
        }
        let former_keys = funding::former_keys(&paths, &tables)?;
        Ok(Self { funding, funding_key, former_keys, hash: hash.digest(), orders, reads, faults })
    }
}

/// The path of a folder's file, whose name may be in any letter case.
fn find(dir: &Path, name: &str) -> Result<PathBuf> {
    let exact = dir.join(name);
    if exact.exists() {
        return Ok(exact);
    }
    let entries = fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let mut alike = entries.flatten().filter(|it| it.file_name().eq_ignore_ascii_case(name));
    let found = alike.next().map_or(exact, |entry| entry.path());
    ensure!(alike.next().is_none(), "{} has {name} in two letter cases", dir.display());
    Ok(found)
}

fn rows<T>(table: &Table, parse: impl Fn(Row) -> Result<T>) -> Result<Vec<T>> {
    let mut rows = Vec::new();
    table.for_each(|row| parse(row).map(|row| rows.push(row)))?;
    Ok(rows)
}

fn rows_if_any<T>(
    path: &Path,
    columns: &[Column],
    parse: impl Fn(Row) -> Result<T>,
) -> Result<Vec<T>> {
    if path.exists() { rows(&Table::open(path, columns)?, parse) } else { Ok(Vec::new()) }
}

fn sum_funding(table: &Table) -> Result<BTreeMap<WalletId, Amount>> {
    let mut funding = BTreeMap::new();
    table.for_each(|row| {
        let sum: &mut Amount = funding.entry(row.parse("wallet")?).or_default();
        let more = sum.checked_add(Amount(row.number("amount")?));
        *sum = more.context("the wallet's funding is beyond 64 bits")?;
        Ok(())
    })?;
    Ok(funding)
}

fn order(row: Row) -> Result<Order> {
    let id = TransferId { wallet: row.parse("from")?, key: row.parse("id")? };
    let (kind, amount) = (Kind::Payment(row.parse("to")?), Amount(row.number("amount")?));
    let tier = if row.has("tier") { row.keyword("tier")? } else { Tier::Safe };
    let after = if row.has("after") { Some(Box::new(row.parse("after")?)) } else { None };
    Ok(Order { after, ..Order::new(due_us(row)?, Transfer::new(id, kind, amount), tier) })
}

fn read(row: Row) -> Result<ReadOrder> {
    Ok(ReadOrder { due_us: due_us(row)?, wallet: row.parse("wallet")? })
}

fn fault(row: Row, shards: u16) -> Result<(u64, FaultRequest)> {
    let shard = row.number("shard")?;
    ensure!(shard < shards.into(), "the cluster's last shard is {}", shards - 1);
    Ok((due_us(row)?, FaultRequest::new(row.keyword("action")?, shard as ShardId)))
}

fn due_us(row: Row) -> Result<u64> {
    let at_us = row.number("at_us")?;
    ensure!(at_us <= AT_US_MAX, "at_us counts from the start of the replay");
    Ok(at_us)
}

/// Fails if some row would wait for ever, because of rows that name each other in `after`.
fn check_no_circle(orders: &[Order]) -> Result<()> {
    let mut waiting = HashMap::<&TransferId, Vec<&TransferId>>::default();
    let ids: HashSet<_> = orders.iter().map(|order| &order.transfer.id).collect();
    let mut sent = Vec::new();
    for order in orders {
        match order.after.as_deref().filter(|funding| ids.contains(funding)) {
            Some(funding) => waiting.entry(funding).or_default().push(&order.transfer.id),
            None => sent.push(&order.transfer.id),
        }
    }
    while let Some(id) = sent.pop() {
        sent.extend(waiting.remove(id).into_iter().flatten());
    }
    match waiting.keys().min() {
        Some(id) => bail!("{id} would never be sent: rows name each other in `after` in a circle"),
        None => Ok(()),
    }
}
