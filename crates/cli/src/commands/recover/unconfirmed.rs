//! Names the requests that a shard was committing as it lost its majority. The store cannot tell whether they had
//! committed, so a recovery applies none.

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_ledger::{Op, Tier, Transfer};

use crate::output::printable;

const LOOKUPS_AT_ONCE: usize = 32;

#[derive(Serialize)]
pub struct Unconfirmed {
    /// That of its transfer, if it has one.
    pub id: Option<String>,
    pub request: String,
}

/// Leaves out the transfers that the cluster has decided, as it has if a saved stream tells of them.
pub async fn list(client: &Client, held: Option<Result<Vec<Op>>>) -> Vec<Unconfirmed> {
    let other = |request| Unconfirmed { id: None, request };
    // No recovery fails for want of this list.
    let held = match held.transpose() {
        Ok(held) => held.unwrap_or_default(),
        Err(error) => return vec![other(printable(&format!("they cannot be listed: {error:#}")))],
    };
    let unless_decided = async |transfer: &Transfer| {
        let Transfer { id, amount, .. } = transfer;
        let payee = transfer.payee().map(|it| format!(" to {it}")).unwrap_or_default();
        let request = format!("transfer {id} of {amount}{payee}");
        let is_decided = client.lookup(id.clone(), None, Tier::Fast).await.is_ok();
        (!is_decided).then(|| Unconfirmed { id: Some(id.to_string()), request })
    };
    let lookups = Vec::from_iter(held.iter().flat_map(Op::posts).map(|it| unless_decided(it.0)));
    let transfers: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).collect().await;
    transfers.into_iter().flatten().chain(held.iter().filter_map(describe).map(other)).collect()
}

/// What a client has asked for with an op that makes no transfer. The leader's own ops have no description.
fn describe(op: &Op) -> Option<String> {
    Some(match op {
        Op::Open(wallets) | Op::OpenAs(wallets, _) => {
            let (first, last) = (wallets.iter().min()?, wallets.iter().max()?);
            match wallets.len() {
                1 => format!("the opening of wallet {first}"),
                count => format!("the opening of {count} wallets, from {first} to {last}"),
            }
        }
        Op::Close(wallet) => format!("the closing of wallet {wallet}"),
        Op::Freeze(wallet, true) => format!("a freeze of wallet {wallet}"),
        Op::Freeze(wallet, false) => format!("the end of a freeze of wallet {wallet}"),
        Op::Bound(wallet, _) => format!("new bounds of wallet {wallet}"),
        Op::Release(hold, _) => format!("the end of hold {hold}"),
        Op::Reject(transfer, ..) => format!("the rejection of {}", transfer.id),
        Op::Revert(transfer, ..) => format!("the revert of {}", transfer.id),
        Op::Run(_) => "a change to a payroll's run".into(),
        _ => return None,
    })
}
