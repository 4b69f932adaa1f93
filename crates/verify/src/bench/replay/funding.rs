//! The key under which a replay funds its wallets, so that replaying it again funds nothing twice.
//!
//! Clusters remember these keys, so the way that they are made must never change.

use std::{collections::BTreeMap, fs, future::ready, path::PathBuf, pin::pin};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_client::Client;
use tollgate_ledger::{Amount, Key, TransferId, WalletId};
use tollgate_table::Table;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{LOOKUPS_AT_ONCE_MAX, Replay, look_up};
use crate::load::Order;

/// Made from the money that the folder moves, and not from how its files are laid out.
pub fn key(funding: &BTreeMap<WalletId, Amount>, orders: &[Order]) -> Key {
    let issues = funding.iter().map(|(wallet, amount)| format!("{wallet} {}", amount.0));
    let payments = orders.iter().map(|Order { transfer, .. }| {
        let payee = transfer.payee().map_or(0, WalletId::get);
        format!("{} {payee} {}", transfer.id, transfer.amount.0)
    });
    spell(issues.chain(payments).map(|row| xxh3_64(row.as_bytes())).fold(0, u64::wrapping_add))
}

/// The first release made the key from the files' bytes. These are its keys for the files as they
/// are, and as they were if a script wrote them, with either kind of line end.
pub fn former_keys(paths: &[PathBuf], tables: &[Table]) -> Result<Vec<Key>> {
    let mut as_they_are = Xxh3::new();
    for path in paths {
        as_they_are.update(&fs::read(path)?);
    }
    let mut clean = ["\n", "\r\n"].map(|line_end| (Xxh3::new(), line_end));
    let mut add_line = |line: String| {
        for (hash, line_end) in &mut clean {
            hash.update(line.as_bytes());
            hash.update(line_end.as_bytes());
        }
    };
    for table in tables {
        add_line(table.names().join(","));
        table.for_each(|row| {
            let cells = row.cells().zip(table.names());
            let cells = cells.map(|(cell, name)| match name.as_str() {
                "tier" => cell.to_lowercase(),
                _ => cell.to_owned(),
            });
            add_line(Vec::from_iter(cells).join(","));
            Ok(())
        })?;
    }
    let [(unix, _), (windows, _)] = clean;
    let mut keys = Vec::from([unix, as_they_are, windows].map(|hash| spell(hash.digest())));
    keys.dedup();
    Ok(keys)
}

fn spell(hash: u64) -> Key {
    format!("funding-{hash:016x}").parse().expect("it is a valid key")
}

impl Replay {
    /// Takes the key under which this cluster has funded the folder before, if it has.
    pub async fn resume_funding(&mut self, client: &Client) -> Result<()> {
        let funded = self.funding.iter().filter(|(_, amount)| !amount.is_zero());
        let wallets = Vec::from_iter(funded.map(|(&wallet, _)| wallet));
        let balances = client.balances(wallets.clone()).await?;
        // A set-up that was interrupted may have funded any of those that it opened.
        let opened = wallets.into_iter().zip(balances).filter(|(_, balance)| balance.is_some());
        let keys = [vec![self.funding_key.clone()], self.former_keys.clone()].concat();
        let ids = opened.flat_map(|(wallet, _)| {
            keys.clone().into_iter().map(move |key| TransferId { wallet, key })
        });
        let issues = stream::iter(ids)
            .map(|id| look_up(client, id))
            .buffered(LOOKUPS_AT_ONCE_MAX)
            .try_filter_map(|found| ready(Ok(found)));
        if let Some(issue) = pin!(issues).try_next().await? {
            self.funding_key = issue.transfer.id.key;
        }
        Ok(())
    }
}
