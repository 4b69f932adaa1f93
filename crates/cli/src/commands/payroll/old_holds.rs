//! Finds a wallet's active holds however old they are. Its held sum tells when the last has been found.

use std::{
    collections::{HashMap, HashSet},
    time::Instant,
};

use anyhow::Result;
use futures::TryStreamExt;
use tollgate_client::Client;
use tollgate_ledger::{Amount, Fact, Key, Step, WalletId};

use super::{label::Label, patiently, recent::history, survey::without_effect};

/// Those of payrolls, newest first.
pub async fn active_holds(client: &Client, wallet: WalletId) -> Result<Vec<(Key, Label)>> {
    let held = async || {
        let balance = patiently(client, async || client.balance(wallet).await).await;
        balance.map(|it| it.map_or(0, |it| it.held.0)).map_err(without_effect)
    };
    // A sum that is too large only makes the search longer.
    let end = Instant::now() + client.deadline();
    let (mut unseen, mut page, mut pages) = loop {
        let (before, mut pages) = (held().await?, Box::pin(history(client, wallet)));
        let page = pages.try_next().await.map_err(without_effect)?;
        let after = held().await?;
        if before == after || Instant::now() > end {
            break (before.max(after), page, pages);
        }
    };
    let (mut ended, mut captured) = (HashSet::new(), HashMap::<_, Amount>::new());
    let mut found = Vec::new();
    while let Some(lines) = page.filter(|_| unseen > 0).map(|it| it.lines) {
        for line in lines {
            let Fact::Transfer { transfer, step, .. } = line.event.fact else { continue };
            match (step, transfer.capture()) {
                _ if transfer.id.wallet != wallet || transfer.leg().is_some() => {}
                (Step::Released(_), _) => _ = ended.insert(transfer.id.key),
                (Step::Completed | Step::Debited(_), Some(capture)) => {
                    *captured.entry(capture.hold.clone()).or_default() += transfer.amount;
                }
                (Step::Held(_), _) => {
                    let paid = captured.remove(&transfer.id.key).unwrap_or_default();
                    if !ended.remove(&transfer.id.key) {
                        unseen = unseen.saturating_sub(transfer.amount.0.saturating_sub(paid.0));
                        found.extend(Label::of(&transfer).map(|it| (transfer.id.key, it)));
                    }
                }
                _ => {}
            }
        }
        page = pages.try_next().await.map_err(without_effect)?;
    }
    Ok(found)
}
