//! Makes sure that a backup's escrow will end as it has in the cluster.
//!
//! Cuts are ordered only by the frames between shards. So a client can open a wallet after its shard's
//! cut, and pay it before the payer's. A restored cluster would send that money back before anybody could
//! open the wallet again. An opening is no event and moves no money, so it is added to the backup's books.
//! So is the closing of a wallet that has not been used since the cut. Any other difference takes a new checkpoint.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::{task::spawn_blocking, time::timeout};
use tollgate_client::Client;
use tollgate_ledger::{
    Books, Cut, MemoryArchive, Op, PAGES, Reason, ShardId, Status, Tier, Transfer, WalletId,
};

use crate::{
    ShardManifest, checked_books,
    file::{Part, Writer},
};

const LOOKUPS_AT_ONCE_MAX: usize = 32;
/// How long a payment may take to leave escrow.
const PATIENCE: Duration = Duration::from_secs(10);

/// Amends the books in `dir` and what `shards` say of them. Says whether that was enough.
pub(crate) async fn align(
    client: &Client,
    dir: &Path,
    cuts: &[Cut],
    shards: &mut [ShardManifest],
) -> Result<bool> {
    let incoming = undelivered(dir, cuts, shards).await?;
    let mut is_aligned = true;
    for ((shard, listed), payments) in (0..).zip(shards).zip(incoming) {
        if payments.is_empty() {
            continue;
        }
        let mut books = read(dir, shard, listed).await?;
        is_aligned &= amend(client, &mut books, payments).await?;
        let digest = books.cut().digest.hash;
        if digest != listed.digest {
            let mut file = Writer::create(Part::Books.path(dir, shard)).await?;
            for number in 0..PAGES {
                file.append(&[books.page(number)]).await?;
            }
            (listed.books_hash, listed.digest) = (file.finish().await?, digest);
        }
    }
    Ok(is_aligned)
}

/// By shard: the payments that it had yet to credit or send back.
async fn undelivered(
    dir: &Path,
    cuts: &[Cut],
    shards: &[ShardManifest],
) -> Result<Vec<Vec<Transfer>>> {
    let mut incoming = vec![Vec::new(); cuts.len()];
    for ((source, cut), listed) in (0..).zip(cuts).zip(shards) {
        if cut.channels.iter().all(|it| it.outbox.is_empty()) {
            continue;
        }
        let books = read(dir, source, listed).await?;
        for ((peer, theirs), payments) in (0..).zip(cuts).zip(&mut incoming) {
            let escrow = books.channel(peer).after(theirs.channels[usize::from(source)].received);
            let outbound = escrow.map(|it| &it.receipt).filter(|it| it.returned.is_none());
            payments.extend(outbound.map(|it| it.transfer.clone()));
        }
    }
    Ok(incoming)
}

/// Opens and closes the payees of `payments` as those have found them. Says whether `books` then end each as the cluster has.
async fn amend(client: &Client, books: &mut Books, payments: Vec<Transfer>) -> Result<bool> {
    let payee = |it: &Transfer| it.payee().expect("escrow is for a wallet");
    let wallets = client.balances(Vec::from_iter(payments.iter().map(payee))).await?;
    let changed = payments.into_iter().zip(wallets).filter_map(|(payment, now)| {
        let was_closed = books.wallet(payee(&payment)).map(|it| it.closed);
        (was_closed != now.map(|it| it.closed)).then_some(payment)
    });
    let lookups = Vec::from_iter(
        changed.map(|payment| async move { (end_of(client, &payment).await, payment) }),
    );
    let mut lookups = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE_MAX);
    let mut ends = Vec::new();
    while let Some((end, payment)) = lookups.next().await {
        let Some(end) = end else { return Ok(false) };
        ends.push((end, payment));
    }
    // Opening one of these would pay what has come back, and may have been paid anew.
    let returned = ends.iter().filter(|it| it.0 == Status::Refunded(Reason::UnknownPayee));
    let unknown = BTreeSet::from_iter(returned.map(|it| payee(&it.1)));
    for (end, payment) in ends.iter().filter(|it| !unknown.contains(&payee(&it.1))) {
        let was_closed = *end == Status::Refunded(Reason::PayeeClosed);
        if books.wallet(payee(payment)).is_none() && (*end == Status::Completed || was_closed) {
            let open = Op::OpenAs(vec![payee(payment)], payment.asset());
            books.apply(&open, books.clock_ms(), &mut MemoryArchive::default())?;
        }
        if was_closed {
            close_if_unused(client, books, payee(payment)).await?;
        }
    }
    Ok(ends.iter().all(|(end, it)| {
        *end == books.unpayable(payee(it), it.asset()).map_or(Status::Completed, Status::Refunded)
    }))
}

/// A wallet that has been used since the cut stays open, or that could not be recovered.
async fn close_if_unused(client: &Client, books: &mut Books, wallet: WalletId) -> Result<()> {
    let latest = client.history(wallet, None, 1).await?.events;
    if latest.iter().all(|&(number, _)| number <= books.last_event()) && !books.is_frozen(wallet) {
        // If the books refuse, the caller finds that the payment would end differently.
        _ = books.apply(&Op::Close(wallet), books.clock_ms(), &mut MemoryArchive::default());
    }
    Ok(())
}

/// How a payment or a leg has ended, if the cluster tells that soon.
async fn end_of(client: &Client, payment: &Transfer) -> Option<Status> {
    let lookup = client.lookup(payment.id.clone(), None, Tier::Safe);
    let whole = timeout(PATIENCE, lookup).await.ok()?.ok()?;
    Some(whole.into_part(payment.leg().map(|it| it.index))?.status)
}

async fn read(dir: &Path, shard: ShardId, listed: &ShardManifest) -> Result<Books> {
    let (dir, listed) = (dir.to_owned(), listed.clone());
    spawn_blocking(move || checked_books(&dir, shard, &listed)).await?
}
