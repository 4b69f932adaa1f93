//! Makes sure that a backup's escrow will end as it has in the cluster, and names the payments for which it cannot.
//!
//! Cuts are ordered only by the frames between shards. So a client can open or close a wallet after its
//! shard's cut, and pay it before the payer's. A restored cluster would deliver that money before anybody
//! could repeat that step. So the backup's books get the payee of each payment that has completed, and a
//! note of each that has come back. Neither is an event or moves money.
//!
//! Books below version 18 take no such note. Their wallets are made to stand as the payments found them, if they can be.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use futures::future::join_all;
use tokio::{sync::Semaphore, task::spawn_blocking};
use tollgate_client::Client;
use tollgate_ledger::{
    Books, Cut, MemoryArchive, Op, PAGES, PartId, Reason, Receipt, ShardId, Status, WalletId,
};

use crate::{
    ShardManifest, checked_books,
    ends::Ends,
    file::{Part, Writer},
};

const LOOKUPS_AT_ONCE_MAX: usize = 32;

/// A payment that a shard had yet to credit or send back, with the shard of its payer.
type Incoming = (ShardId, Receipt);

/// The payments in a backup's escrow that a restore may end differently.
#[derive(Default)]
pub(crate) struct Doubts {
    /// The cluster has not told how they end.
    pub unended: Vec<PartId>,
    /// The books could not be amended for them, which a new checkpoint may cure.
    pub misfits: Vec<PartId>,
}

/// Amends the books in `dir` and what `shards` say of them.
pub(crate) async fn align(
    client: &Client,
    dir: &Path,
    cuts: &[Cut],
    shards: &mut [ShardManifest],
) -> Result<Doubts> {
    let channels = undelivered(dir, cuts, shards).await?;
    // This comes first, since a wallet that is read before a payment arrives may yet change.
    let ends = Ends::new(client);
    let counts = some_at_once(Vec::from_iter(channels.iter().map(|it| ends.arrived(&it.2)))).await;
    let (mut doubts, mut arrived) = (Doubts::default(), vec![Vec::new(); cuts.len()]);
    for ((source, shard, mut receipts), count) in channels.into_iter().zip(counts) {
        doubts.unended.extend(receipts.drain(count..).map(|it| it.transfer.part_id()));
        arrived[usize::from(shard)].extend(receipts.into_iter().map(|it| (source, it)));
    }
    for ((shard, listed), payments) in (0..).zip(shards).zip(arrived) {
        if payments.is_empty() {
            continue;
        }
        let mut books = read(dir, shard, listed).await?;
        amend(client, &mut books, payments, &mut doubts).await?;
        let digest = books.cut().digest.hash;
        if digest != listed.digest {
            let mut file = Writer::create(Part::Books.path(dir, shard)).await?;
            for number in 0..PAGES {
                file.append(&[books.page(number)]).await?;
            }
            (listed.books_hash, listed.digest) = (file.finish().await?, digest);
        }
    }
    Ok(doubts)
}

/// For each pair of shards: the payer's, the payee's, and the payments that this had yet to credit or send back.
async fn undelivered(
    dir: &Path,
    cuts: &[Cut],
    shards: &[ShardManifest],
) -> Result<Vec<(ShardId, ShardId, Vec<Receipt>)>> {
    let mut channels = Vec::new();
    for ((source, cut), listed) in (0..).zip(cuts).zip(shards) {
        if cut.channels.iter().all(|it| it.outbox.is_empty()) {
            continue;
        }
        let books = read(dir, source, listed).await?;
        for (peer, theirs) in (0..).zip(cuts) {
            let escrow = books.channel(peer).after(theirs.channels[usize::from(source)].received);
            let outbound = escrow.map(|it| &it.receipt).filter(|it| it.returned.is_none());
            let receipts = Vec::from_iter(outbound.cloned());
            channels.extend((!receipts.is_empty()).then_some((source, peer, receipts)));
        }
    }
    Ok(channels)
}

/// Makes `books` end each of these `payments`, which have arrived, as the cluster has.
async fn amend(
    client: &Client,
    books: &mut Books,
    payments: Vec<Incoming>,
    doubts: &mut Doubts,
) -> Result<()> {
    let payee = |it: &Receipt| it.transfer.payee().expect("escrow is for a wallet");
    let wallets = client.balances(Vec::from_iter(payments.iter().map(|it| payee(&it.1)))).await?;
    // A wallet is opened once and closed once, so one that stands as at the cut did so when it was paid.
    let changed = Vec::from_iter(payments.into_iter().zip(wallets).filter_map(|(payment, now)| {
        let was_closed = books.wallet(payee(&payment.1)).map(|it| it.closed);
        (was_closed != now.map(|it| it.closed)).then_some(payment)
    }));
    let ends = Ends::new(client);
    let ends = some_at_once(Vec::from_iter(changed.iter().map(|it| ends.of(&it.1)))).await;
    let mut by_wallet = Vec::new();
    for ((source, receipt), end) in changed.into_iter().zip(ends) {
        match end {
            None => doubts.unended.push(receipt.transfer.part_id()),
            Some(Status::Refunded(reason)) if books.foresee_return(source, &receipt, reason) => {}
            Some(end) => by_wallet.push((end, source, receipt)),
        }
    }
    // Opening one of these would pay what has come back, and may have been paid anew.
    let returned = by_wallet.iter().filter(|it| it.0 == Status::Refunded(Reason::UnknownPayee));
    let unknown = BTreeSet::from_iter(returned.map(|it| payee(&it.2)));
    for (end, _, receipt) in by_wallet.iter().filter(|it| !unknown.contains(&payee(&it.2))) {
        let was_closed = *end == Status::Refunded(Reason::PayeeClosed);
        if books.wallet(payee(receipt)).is_none() && (*end == Status::Completed || was_closed) {
            let open = Op::OpenAs(vec![payee(receipt)], receipt.transfer.asset());
            books.apply(&open, books.clock_ms(), &mut MemoryArchive::default())?;
        }
        if was_closed {
            close_if_unused(client, books, payee(receipt)).await?;
        }
    }
    for (end, source, receipt) in by_wallet {
        if end != books.returns(source, &receipt).map_or(Status::Completed, Status::Refunded) {
            doubts.misfits.push(receipt.transfer.part_id());
        }
    }
    Ok(())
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

/// Gives the results in order. A slow lookup holds up no other.
async fn some_at_once<T>(lookups: Vec<impl Future<Output = T>>) -> Vec<T> {
    let turns = &Semaphore::new(LOOKUPS_AT_ONCE_MAX);
    let in_turn = |lookup| async move {
        let _turn = turns.acquire().await;
        lookup.await
    };
    join_all(lookups.into_iter().map(in_turn)).await
}

async fn read(dir: &Path, shard: ShardId, listed: &ShardManifest) -> Result<Books> {
    let (dir, listed) = (dir.to_owned(), listed.clone());
    spawn_blocking(move || checked_books(&dir, shard, &listed)).await?
}
