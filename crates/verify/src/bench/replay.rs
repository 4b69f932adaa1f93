//! A user's own traffic, from CSV files, and the faults that go with it.
//!
//! Columns are found by their headers, and rows may be in any order. The same folder can be
//! replayed twice on one cluster: it funds its wallets once, and its transfers are then resends.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tollgate_client::{HttpAnswer, ask_gateway};
use tollgate_ledger::{Amount, Key, Kind, ShardId, Tier, Transfer, TransferId, WalletId};
use tollgate_local::{Action, FaultRequest};
use tollgate_wire::Refusal;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    history::Record,
    load::{Dealer, LoadContext, Order, ReadOrder},
};

const LOOKUPS_AT_ONCE_MAX: usize = 2_048;

/// Later than this, a time is more likely Unix time than an offset.
const AT_US_MAX: u64 = 30 * 86_400 * 1_000_000;

#[derive(Deserialize)]
struct FundingRow {
    wallet: WalletId,
    amount: Amount,
}

#[derive(Deserialize)]
struct TransferRow {
    at_us: u64,
    id: String,
    from: WalletId,
    to: WalletId,
    amount: Amount,
    tier: Option<Tier>,
    after: Option<String>,
}

#[derive(Deserialize)]
struct ReadRow {
    at_us: u64,
    wallet: WalletId,
}

#[derive(Deserialize)]
struct FaultRow {
    at_us: u64,
    action: Action,
    shard: ShardId,
}

pub struct Replay {
    pub funding: BTreeMap<WalletId, Amount>,
    /// Made from the files' contents.
    pub funding_key: Key,
    /// Of the funding, the transfers and the reads.
    pub hash: u64,
    pub orders: Vec<Order>,
    pub reads: Vec<ReadOrder>,
    pub faults: Vec<(u64, FaultRequest)>,
}

impl Replay {
    pub fn read(dir: &Path, shards: u16) -> Result<Self> {
        let (mut funding, mut orders, mut faults) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut hash = Xxh3::new();
        let offset = |at_us| {
            ensure!(at_us <= AT_US_MAX, "at_us counts from the start of the replay");
            Ok(at_us)
        };
        hash.update(&rows(&dir.join("funding.csv"), |FundingRow { wallet, amount }| {
            let sum: &mut Amount = funding.entry(wallet).or_default();
            *sum = sum.checked_add(amount).context("the wallet's funding is beyond 64 bits")?;
            Ok(())
        })?);
        hash.update(&rows(&dir.join("transfers.csv"), |row: TransferRow| {
            let id = TransferId { wallet: row.from, key: row.id.parse()? };
            let transfer = Transfer { id, kind: Kind::Payment(row.to), amount: row.amount };
            let order = Order::new(offset(row.at_us)?, transfer, row.tier.unwrap_or(Tier::Safe));
            let after = row.after.map(|id| id.parse().map(Box::new)).transpose()?;
            orders.push(Order { after, ..order });
            Ok(())
        })?);
        check_no_circle(&orders)?;
        let funding_key = format!("funding-{:016x}", hash.digest()).parse()?;
        let mut reads = Vec::new();
        if dir.join("reads.csv").exists() {
            hash.update(&rows(&dir.join("reads.csv"), |ReadRow { at_us, wallet }| {
                reads.push(ReadOrder { due_us: offset(at_us)?, wallet });
                Ok(())
            })?);
        }
        if dir.join("faults.csv").exists() {
            rows(&dir.join("faults.csv"), |FaultRow { at_us, action, shard }| {
                ensure!(shard < shards, "the cluster's last shard is {}", shards - 1);
                faults.push((offset(at_us)?, FaultRequest::new(action, shard)));
                Ok(())
            })?;
        }
        faults.sort_by_key(|&(at_us, _)| at_us);
        Ok(Self { funding, funding_key, hash: hash.digest(), orders, reads, faults })
    }

    /// Just after the last row's time.
    pub fn end(&self) -> Duration {
        let dues_us = self.orders.iter().map(|it| it.due_us);
        let last_us = dues_us.chain(self.reads.iter().map(|it| it.due_us)).max();
        Duration::from_micros(last_us.unwrap_or(0) + 1)
    }

    /// Drops what other parts send, and gives the wallets whose money they move.
    ///
    /// A part funds every wallet that it uses, under the key that all parts share. So it need not
    /// wait for the others to know an opening balance.
    pub fn keep_part(&mut self, dealer: &Dealer, part: u16, parts: u16) -> HashSet<WalletId> {
        let is_ours = |wallet| Dealer::part_of_wallet(wallet, parts) == part;
        let theirs = self.orders.extract_if(.., |order| dealer.part(order, parts) != part);
        let (mut their_payers, mut moved_by_others) = (HashSet::default(), HashSet::default());
        for order in theirs {
            their_payers.insert(order.transfer.id.wallet);
            moved_by_others.extend(order.wallets());
        }
        for order in &mut self.orders {
            order.is_payer_shared = their_payers.contains(&order.transfer.id.wallet);
        }
        self.reads.retain(|read| is_ours(read.wallet));
        let used: HashSet<_> = self.orders.iter().flat_map(Order::wallets).collect();
        self.funding.retain(|&wallet, _| is_ours(wallet) || used.contains(&wallet));
        moved_by_others
    }

    /// What the cluster has already decided under the replay's IDs.
    pub async fn ended_before(&self, context: &LoadContext) -> Result<Vec<Transfer>> {
        let mut ids: Vec<_> = self.orders.iter().map(|order| &order.transfer.id).collect();
        ids.sort_unstable();
        ids.dedup();
        let by_payer = || ids.chunk_by(|one, next| one.wallet == next.wallet);
        let balances = context.client.balances(by_payer().map(|ids| ids[0].wallet)).await?;
        // A wallet that set-up has yet to open has never paid anybody.
        let suspects = by_payer().zip(balances).filter_map(|(ids, balance)| {
            (balance.is_some() || !self.funding.contains_key(&ids[0].wallet)).then_some(ids)
        });
        let look_up = async |id: &TransferId| {
            let outcome = match context.client.lookup(id.clone(), None, Tier::Safe).await {
                Err(error) if error.refusal() == Some(&Refusal::NotFound) => return Ok(None),
                found => found.with_context(|| format!("cannot learn whether {id} was used"))?,
            };
            let (transfer, status) = (outcome.transfer, &outcome.status);
            context
                .recorder
                .record(|| Record::Earlier { transfer: transfer.clone(), outcome: status.into() });
            Ok(Some(transfer))
        };
        stream::iter(suspects.flatten())
            .map(|id| look_up(id))
            .buffer_unordered(LOOKUPS_AT_ONCE_MAX)
            .try_filter_map(|found| std::future::ready(Ok(found)))
            .try_collect()
            .await
    }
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

/// Passes each row of a file to `take`, and gives the file's bytes.
fn rows<Row: DeserializeOwned>(
    path: &Path,
    mut take: impl FnMut(Row) -> Result<()>,
) -> Result<Vec<u8>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(&bytes[..]);
    for (row, number) in reader.deserialize().zip(1..) {
        let taken = row.map_err(anyhow::Error::from).and_then(&mut take);
        taken.with_context(|| format!("row {number} of {} is wrong", path.display()))?;
    }
    Ok(bytes)
}

/// A fault that was asked for, and what came of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Struck {
    /// When it was in force, since the start of the load.
    pub at_ms: u64,
    pub action: Action,
    pub shard: ShardId,
    /// Why it was not made, if it was not.
    pub error: Option<String>,
}

/// Makes a replay's faults, through a dev cluster's gateway.
#[derive(Default)]
pub struct Saboteur {
    url: String,
    faults: Vec<(u64, FaultRequest)>,
}

impl Saboteur {
    pub fn new(url: &str, context: &LoadContext, faults: Vec<(u64, FaultRequest)>) -> Result<Self> {
        if faults.is_empty() {
            return Ok(Self::default());
        }
        ensure!(
            context.client.cluster().dev,
            "faults.csv needs a dev cluster; remove it, or use one"
        );
        Ok(Self { url: url.into(), faults })
    }

    /// Makes each fault at its time. A shard that the file leaves broken is healed once the
    /// traffic has ended, or its outcomes could never be checked.
    pub async fn strike(&self, context: &LoadContext, load_us: Range<u64>) -> Vec<Struck> {
        let shards: BTreeSet<_> = self.faults.iter().map(|(_, fault)| fault.shard).collect();
        // A fault may have to wait for a leader, which must not hold up those on other shards.
        let on_shard = async |shard| {
            let mut faults = self.faults.clone();
            faults.retain(|(_, fault)| fault.shard == shard);
            if faults.last().is_some_and(|(_, last)| last.action != Action::Heal) {
                faults.push((load_us.end - load_us.start, FaultRequest::new(Action::Heal, shard)));
            }
            let mut struck = Vec::new();
            for (at_us, fault @ FaultRequest { action, .. }) in faults {
                context.clock.sleep_until(load_us.start + at_us).await;
                let error = self.make(context, fault).await.err().map(|error| format!("{error:#}"));
                context.note(&format!(
                    "{action} on shard {shard}: {}",
                    error.as_deref().unwrap_or("done")
                ));
                let at_ms = context.clock.now_us().saturating_sub(load_us.start) / 1_000;
                struck.push(Struck { at_ms, action, shard, error });
            }
            struck
        };
        let mut struck = futures::future::join_all(shards.into_iter().map(on_shard)).await.concat();
        struck.sort_by_key(|struck| struck.at_ms);
        struck
    }

    async fn make(&self, context: &LoadContext, fault: FaultRequest) -> Result<()> {
        let json = Some(serde_json::to_string(&fault)?);
        let HttpAnswer { status, body, .. } =
            ask_gateway(&self.url, "/v1/faults", json, &context.options).await?;
        let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        ensure!(status == 200, "{}", problem["detail"].as_str().unwrap_or(&status.to_string()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(transfers: &str) -> Result<Replay> {
        let dir = tempfile::tempdir()?;
        fs::write(
            dir.path().join("funding.csv"),
            "\u{feff}amount,wallet\r\n5,1\r\n0,2\r\n6,1\r\n",
        )?;
        fs::write(dir.path().join("transfers.csv"), transfers)?;
        Replay::read(dir.path(), 4)
    }

    #[test]
    fn columns_are_found_by_name() {
        let replay =
            read("tier, to,note,from,amount,id,at_us\nfast, 2,x,1,3,007,9\n,1,,2,4,b,0").unwrap();
        assert_eq!(Vec::from_iter(replay.funding.into_values()), [Amount(11), Amount(0)]);
        let seen = |it: &Order| format!("{} {} {}", it.due_us, it.transfer.id, it.tier);
        assert_eq!(Vec::from_iter(replay.orders.iter().map(seen)), ["9 1:007 fast", "0 2:b safe"]);
    }

    #[test]
    fn a_row_goes_to_the_part_that_sends_its_funding_and_circles_are_refused() {
        let head = "at_us,id,from,to,amount,after\n";
        let rows =
            format!("{head}0,c,4,5,1,2:b\n0,a,1,2,1,\n0,b,2,4,1,1:a\n0,d,2,1,1,\n0,e,6,1,1,9:x");
        let keys = [0, 1].map(|part| {
            let mut replay = read(&rows).unwrap();
            replay.keep_part(&Dealer::new(&replay.orders), part, 2);
            let mark = |order: &Order| if order.is_payer_shared { "*" } else { "" };
            String::from_iter(
                replay.orders.iter().map(|it| format!("{}{}", it.transfer.id.key, mark(it))),
            )
        });
        assert_eq!(keys, ["d*e", "cab*"]);
        for circle in ["0,a,1,2,1,1:a", "0,a,1,2,1,2:b\n0,b,2,1,1,1:a"] {
            assert!(read(&format!("{head}{circle}")).err().unwrap().to_string().contains("circle"));
        }
    }

    #[test]
    fn a_bad_row_is_named() {
        for row in ["0,a b,1,2,3,safe", "0,a,0,2,3,safe", "0,a,1,2,-3,safe", "0,a,1,2,3,soon"] {
            let error = read(&format!("at_us,id,from,to,amount,tier\n0,a,1,2,3,safe\n{row}\n"));
            assert!(error.err().unwrap().to_string().starts_with("row 2 of"), "{row}");
        }
    }
}
