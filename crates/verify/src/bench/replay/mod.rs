//! A user's own traffic, from CSV files, and the faults that go with it.
//!
//! Columns are found by their headers, and rows may be in any order. The same folder can be
//! replayed twice on one cluster: it funds its wallets once, and its transfers are then resends.

mod files;
mod funding;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_client::{Client, HttpAnswer, Outcome, ask_gateway};
use tollgate_ledger::{Amount, Key, ShardId, Tier, Transfer, TransferId, WalletId};
use tollgate_local::{Action, FaultRequest};
use tollgate_wire::Refusal;

use crate::{
    history::Record,
    load::{Dealer, LoadContext, Order, ReadOrder},
};

const LOOKUPS_AT_ONCE_MAX: usize = 2_048;

pub struct Replay {
    pub funding: BTreeMap<WalletId, Amount>,
    pub funding_key: Key,
    /// The keys under which the first release may have funded this folder.
    former_keys: Vec<Key>,
    /// Of the funding, the transfers and the reads.
    pub hash: u64,
    pub orders: Vec<Order>,
    pub reads: Vec<ReadOrder>,
    pub faults: Vec<(u64, FaultRequest)>,
}

impl Replay {
    /// Just after the last row's time.
    pub fn end(&self) -> Duration {
        Duration::from_micros(self.dues_us().max().unwrap_or(0) + 1)
    }

    /// The transfers and reads a second in its busiest 50 ms.
    pub fn peak_requests_per_s(&self) -> f64 {
        const WINDOW_US: u64 = 50_000;
        let mut counts = BTreeMap::<u64, u32>::new();
        self.dues_us().for_each(|due_us| *counts.entry(due_us / WINDOW_US).or_default() += 1);
        f64::from(counts.into_values().max().unwrap_or(0)) * 1e6 / WINDOW_US as f64
    }

    fn dues_us(&self) -> impl Iterator<Item = u64> {
        self.orders.iter().map(|it| it.due_us).chain(self.reads.iter().map(|it| it.due_us))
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
        let earlier = async |id: &TransferId| {
            let Some(outcome) = look_up(&context.client, id.clone()).await? else {
                return Ok(None);
            };
            let (transfer, status) = (outcome.transfer, &outcome.status);
            context
                .recorder
                .record(|| Record::Earlier { transfer: transfer.clone(), outcome: status.into() });
            Ok(Some(transfer))
        };
        stream::iter(suspects.flatten())
            .map(|id| earlier(id))
            .buffer_unordered(LOOKUPS_AT_ONCE_MAX)
            .try_filter_map(|found| std::future::ready(Ok(found)))
            .try_collect()
            .await
    }
}

/// How a transfer ended, if its ID has been used.
async fn look_up(client: &Client, id: TransferId) -> Result<Option<Outcome>> {
    match client.lookup(id.clone(), None, Tier::Safe).await {
        Err(error) if error.refusal() == Some(&Refusal::NotFound) => Ok(None),
        found => found.map(Some).with_context(|| format!("cannot learn whether {id} was used")),
    }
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
    use std::fs;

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

    /// Bug 314. Clusters remember the key, so its value must stay as it is.
    #[test]
    fn the_funding_key_depends_only_on_the_money_that_moves() {
        let key = |transfers| read(transfers).unwrap().funding_key.to_string();
        let clean = key("at_us,id,from,to,amount\n0,a,1,2,3\n1,b,2,1,1\n");
        assert_eq!(clean, "funding-cf9ee0e93f8a9103");
        assert_eq!(clean, key("ID;At_us;From;To;Amount;Tier\r\nb;1;2;1;1;Fast\r\na;0;1;2;3;"));
        assert_ne!(clean, key("at_us,id,from,to,amount\n0,a,1,2,3\n1,c,2,1,1\n"));
    }

    #[test]
    fn a_bad_row_is_named() {
        for row in ["0,a b,1,2,3,safe", "0,a,0,2,3,safe", "0,a,1,2,-3,safe", "0,a,1,2,3,soon"] {
            let error = read(&format!("at_us,id,from,to,amount,tier\n0,a,1,2,3,safe\n{row}\n"));
            assert!(error.err().unwrap().to_string().starts_with("row 2 of"), "{row}");
        }
    }
}
