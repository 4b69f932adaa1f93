//! Taking a backup of a running cluster, as any client with the admin and read scopes could.
//!
//! A shard keeps the books of a cut in memory, for as long as it is [reminded](Reminder) of them.
//! So all books are fetched first, and the events, which are far larger, at leisure. Each
//! shard is asked for one piece at a time, which is what keeps a backup from crowding out payments.
//!
//! A shard that loses commits meanwhile gives their numbers to other events. So a cursor at the
//! cut's last event is fetched before its books, whose digest shows that the shard still had that
//! history. Each page of events goes on from the cursor of the one before, which the shard refuses
//! if it is of another history, and the last must end at an event of the same leader. Two histories
//! can also be served by turns, so the books that are read back must name that leader too.

use std::{
    fs::{self, File},
    path::Path,
    sync::Mutex,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_client::{Checkpoint, Client};
use tollgate_ledger::{Cut, Event, PAGES, ShardId};
use tollgate_wire::{Cursor, FeedItem, Refusal, Reply, Request};

use crate::{
    Backup, Base, Manifest, ShardManifest, Shared,
    chain::WITHOUT_BASE,
    file::{Part, Writer},
    flaw, folder, history,
    reminder::{Bookmark, Reminder, announce_backup},
    runs,
};

/// A server drops a client for which it has 16 MiB queued, and a piece of books is a little over 256 KiB.
const SHARDS_AT_ONCE_MAX: usize = 32;

/// How many checkpoints are tried, if each is displaced before it has been fetched.
const TRIES_MAX: usize = 5;

/// The least time that one piece is given. A piece that fails wastes all the work before it, so a
/// backup waits out a slow disk or an outage that its client's other requests would not.
pub(crate) const PIECE_DEADLINE_MIN: Duration = Duration::from_secs(300);

impl Backup {
    /// Cuts a checkpoint and writes it to `dir`, which must be new or empty. It holds everything
    /// that was committed before the call, and has been read back when this returns.
    pub async fn take(client: &Client, dir: &Path) -> Result<(Self, Checkpoint)> {
        Self::take_after(client, dir, None).await
    }

    /// The same without the events that `base` has. It fails if their files are damaged.
    pub async fn take_after(
        client: &Client,
        dir: &Path,
        base: Option<Self>,
    ) -> Result<(Self, Checkpoint)> {
        let (mut lock, mut bookmarks) = (None, Vec::new());
        // A backup lies wholly before a doubling or wholly after it, so one in its middle makes it begin again.
        let (starts, (checkpoint, shards, ends)) = loop {
            let client = &client.current();
            let (earlier, cluster) = (base.clone(), client.cluster().clone());
            let starts = tokio::task::spawn_blocking(move || match earlier {
                Some(base) => base.ends_as_base(&cluster),
                None => Ok(vec![after(0); cluster.shard_count().into()]),
            });
            let starts = starts.await??;
            lock.as_ref().map_or_else(|| folder::create_for_backup(dir), |_| Ok(()))?;
            let fetched = fetch(client, dir, (&mut lock, &mut bookmarks), &starts).await;
            Bookmark::remove_all(&mut bookmarks).await;
            if fetched.is_ok() || !client.is_outdated() {
                break (starts, fetched?);
            }
            // A write that was given up may still reach the old file.
            for shard in (0..client.shard_count()).filter(|_| lock.is_some()) {
                for part in [Part::Books, Part::Events] {
                    _ = fs::remove_file(part.path(dir, shard));
                }
            }
        };
        let inherited = |(start, cut): (&Cursor, &Cut)| start.event.saturating_sub(cut.forgotten);
        let describe = |base: &Self| {
            anyhow::Ok(Base {
                id: base.manifest.id(),
                path: base.dir.canonicalize()?.to_string_lossy().into(),
                inherited: starts.iter().zip(&checkpoint.cuts).map(inherited).collect(),
            })
        };
        let manifest = Manifest {
            cluster: client.cluster().id.clone(),
            checkpoint: checkpoint.number,
            at_ms: checkpoint.at_ms(),
            version: checkpoint.cuts.iter().map(|cut| cut.version).max(),
            shards,
            flaw: None,
            from_store: None,
            base: base.as_ref().map(describe).transpose()?,
        };
        let mut backup = Self::new(dir, manifest)?;
        let finish = move || {
            // A cluster keeps such a history for good, and a flawed backup is better than none.
            let (checkpoint, misfit) = backup.read_back(&ends, base.as_ref())?;
            backup.manifest.flaw = flaw(&checkpoint.cuts).or(misfit.map(history::flaw));
            backup.manifest.write(&backup.dir, backup.passed_over())?;
            Ok((backup, checkpoint))
        };
        tokio::task::spawn_blocking(finish).await?
    }
}

/// Gives the checkpoint that it got, and for each shard what it wrote and where its events end.
async fn fetch(
    client: &Client,
    dir: &Path,
    (lock, bookmarks): (&mut Option<File>, &mut Vec<Bookmark>),
    starts: &[Cursor],
) -> Result<(Checkpoint, Vec<ShardManifest>, Vec<Cursor>)> {
    let patient = &client.with_deadline(client.deadline().max(PIECE_DEADLINE_MIN));
    let apart = client.apart()?;
    for tried in 0..TRIES_MAX {
        Bookmark::remove_all(bookmarks).await;
        if tried > 0 || client.cluster().settings.retention().is_some() {
            announce_backup(client).await;
        }
        let begun = if tried > 0 { Some(runs::last_events(patient).await?) } else { None };
        // A shard would let go of its books while it, or any other, is still adding up.
        let reminders = Mutex::new(Vec::new());
        let remind = |number| {
            let each = (0..client.shard_count()).map(|it| Reminder::of_books(&apart, it, number));
            *reminders.lock().expect("no holder panics") = each.collect();
        };
        let checkpoint = client.take_checkpoint_telling(remind).await;
        let checkpoint = checkpoint.context("cannot take a checkpoint")?;
        ensure!(!client.is_outdated(), "the shards have been doubled");
        let mut reminders = reminders.into_inner().expect("nothing has panicked").into_iter();
        let place = |(shard, cut): (ShardId, &Cut)| {
            Bookmark::new(&apart, shard, starts[usize::from(shard)].event.max(cut.forgotten))
        };
        bookmarks.extend((0..).zip(&checkpoint.cuts).map(place));
        if !Bookmark::tell_all(bookmarks).await {
            continue;
        }
        let ended = runs::last_events(patient).await?;
        let ends = each_shard(&checkpoint, |shard, cut| {
            fetch_page(patient, shard, cut.last_event, after(cut.last_event.saturating_sub(1)))
        });
        let Some(ends) = ends.await? else { continue };
        let starts = each_shard(&checkpoint, |shard, cut| {
            resume(patient, shard, cut, starts[usize::from(shard)])
        });
        let Some(starts) = starts.await? else { continue };
        // Only now, so that a cluster which does not answer leaves the folder empty.
        if lock.is_none() {
            *lock = Some(folder::claim_for_backup(dir)?);
        }
        // Every shard runs to its end, so that no write is under way when its file is made anew.
        let books = each_shard(&checkpoint, |shard, cut| {
            reminders
                .next()
                .expect("each shard has one")
                .during(fetch_books(patient, dir, shard, cut))
        });
        let Some(books) = books.await? else { continue };
        if runs::is_torn(patient, &checkpoint.cuts, (begun, ended)).await? {
            continue;
        }
        let gaps = each_shard(&checkpoint, |shard, _| {
            find_shared(patient, shard, &checkpoint.cuts, &starts)
        });
        let Some(gaps) = gaps.await? else { continue };
        let events = each_shard(&checkpoint, |shard, cut| {
            let (start, end) = (starts[usize::from(shard)], ends[usize::from(shard)].1);
            let bookmark = &bookmarks[usize::from(shard)];
            fetch_events(patient, dir, shard, cut, (start, gaps[usize::from(shard)], end), bookmark)
        });
        let Some(events) = events.await? else { continue };
        let describe = |(((cut, books_hash), events_hash), gap): (((&Cut, _), _), Option<Gap>)| {
            let (digest, events, term) =
                (cut.digest.hash, cut.last_event - cut.forgotten, cut.term);
            ShardManifest {
                digest,
                events,
                term,
                books_hash,
                events_hash,
                shared: gap.map(|it| it.0),
            }
        };
        let shards =
            checkpoint.cuts.iter().zip(books).zip(events).zip(gaps).map(describe).collect();
        return Ok((checkpoint, shards, ends.into_iter().map(|(_, end)| end).collect()));
    }
    bail!(
        "checkpoints are gone before they can be fetched; raise checkpoint_interval_ms, or any retention"
    )
}

/// Gives none if any shard does. It calls `fetch` for all shards at once and in order, but awaits only some at a time.
async fn each_shard<'a, T, F: Future<Output = Result<Option<T>>>>(
    checkpoint: &'a Checkpoint,
    mut fetch: impl FnMut(ShardId, &'a Cut) -> F,
) -> Result<Option<Vec<T>>> {
    let with_context = |(shard, cut)| {
        let fetched = fetch(shard, cut);
        async move { fetched.await.with_context(|| format!("cannot back up shard {shard}")) }
    };
    let fetches: Vec<_> = (0..).zip(&checkpoint.cuts).map(with_context).collect();
    let all: Vec<_> = stream::iter(fetches).buffered(SHARDS_AT_ONCE_MAX).try_collect().await?;
    Ok(all.into_iter().collect())
}

/// Where a cut's events begin, if those through `start` are in an earlier backup. Gives none if the
/// shard has forgotten events since the cut.
async fn resume(
    client: &Client,
    shard: ShardId,
    cut: &Cut,
    start: Cursor,
) -> Result<Option<Cursor>> {
    if start.event <= cut.forgotten {
        return Ok(Some(after(cut.forgotten)));
    }
    if start.event <= cut.last_event {
        // A feed from the event before does not wait for news, and its cursor names that event's leader.
        let page = fetch_page(client, shard, start.event, after(start.event - 1)).await?;
        let Some((_, ours)) = page else { return Ok(None) };
        // Backups of format 6 name no leader.
        if start.term == 0 || (start.term, start.nonce) == (ours.term, ours.nonce) {
            return Ok(Some(Cursor { notice: (0, 0), ..ours }));
        }
    }
    bail!("it has lost commits that the base holds; {WITHOUT_BASE}")
}

/// The events that a shard leaves to another, and its cursor at the last of them.
type Gap = (Shared, Cursor);

/// Gives none if the shard has forgotten or lost events since the cut.
async fn find_shared(
    client: &Client,
    shard: ShardId,
    cuts: &[Cut],
    starts: &[Cursor],
) -> Result<Option<Option<Gap>>> {
    let Some((lower, last)) = client.forks(shard).await?.birth() else { return Ok(Some(None)) };
    let (cut, theirs) = (&cuts[usize::from(shard)], &cuts[usize::from(lower)]);
    let inherits = |it: ShardId| starts[usize::from(it)].event > cuts[usize::from(it)].forgotten;
    let shared = Shared::plan(cut, (lower, theirs.forgotten), last.event);
    let Some(shared) = shared.filter(|_| !inherits(shard) && !inherits(lower)) else {
        return Ok(Some(None));
    };
    // After a loss of commits, the halves can have different ends of their shared history.
    if !client.forks(lower).await?.lineage().any(|it| it == (lower, last)) {
        return Ok(Some(None));
    }
    let page = fetch_page(client, shard, last.event, after(last.event - 1)).await?;
    Ok(page.map(|(_, cursor)| Some((shared, Cursor { notice: (0, 0), ..cursor }))))
}

/// Gives the file's hash, or none if the shard no longer has the cut.
async fn fetch_books(
    client: &Client,
    dir: &Path,
    shard: ShardId,
    cut: &Cut,
) -> Result<Option<String>> {
    let mut file = Writer::create(Part::Books.path(dir, shard)).await?;
    let mut from = 0;
    while from < PAGES {
        let request = Request::Pages { checkpoint: cut.number, from: from as u32 };
        match client.insist(shard, request).await {
            Ok(Reply::Pages(pages)) if !pages.is_empty() => {
                file.append(&pages).await?;
                from += pages.len();
            }
            Ok(_) => bail!("it sent no pages"),
            Err(error) if matches!(error.refusal(), Some(Refusal::CheckpointGone(_))) => {
                return file.finish().await.map(|_| None);
            }
            Err(error) => bail!(error),
        }
    }
    file.finish().await.map(Some)
}

/// Gives the file's hash, or none if the shard has forgotten or lost events since the cut.
async fn fetch_events(
    client: &Client,
    dir: &Path,
    shard: ShardId,
    cut: &Cut,
    (mut cursor, mut gap, end): (Cursor, Option<Gap>, Cursor),
    bookmark: &Bookmark,
) -> Result<Option<String>> {
    let mut file = Writer::create(Part::Events.path(dir, shard)).await?;
    while cursor.event < cut.last_event {
        if let Some((_, behind)) = gap.take_if(|it| it.0.bounds(cut).start == cursor.event) {
            cursor = behind;
            continue;
        }
        let last = gap.map_or(cut.last_event, |it| it.0.bounds(cut).start);
        let Some((events, next)) = fetch_page(client, shard, last, cursor).await? else {
            return file.finish().await.map(|_| None);
        };
        cursor = Cursor { notice: (0, 0), ..next };
        file.append(&events).await?;
        bookmark.advance(cursor.event);
    }
    bookmark.advance(u64::MAX);
    let is_same_history = (cursor.term, cursor.nonce) == (end.term, end.nonce);
    file.finish().await.map(|hash| is_same_history.then_some(hash))
}

/// A cursor that fits any history.
pub(crate) fn after(event: u64) -> Cursor {
    Cursor { event, ..Cursor::default() }
}

/// The next events through number `last`, at least one if there are any, and the cursor at the last of
/// them. Gives none if the shard no longer has them, or has lost the event of `cursor`.
pub(crate) async fn fetch_page(
    client: &Client,
    shard: ShardId,
    last: u64,
    mut cursor: Cursor,
) -> Result<Option<(Vec<Event>, Cursor)>> {
    let (after, mut events) = (cursor.event, Vec::new());
    // No page goes beyond that event, so the last cursor names its leader.
    let limit = u16::try_from(last - after).unwrap_or(u16::MAX);
    while events.is_empty() && after < last {
        let feed = match client.feed_up_to(shard, Some(cursor), None, limit).await {
            Err(error)
                if matches!(
                    error.refusal(),
                    Some(Refusal::Forgotten(..) | Refusal::LostHistory)
                ) =>
            {
                return Ok(None);
            }
            feed => feed?,
        };
        if feed.items.is_empty() && client.feed(shard, None, None).await?.cursor.event < last {
            return Ok(None);
        }
        for item in feed.items {
            let FeedItem::Event(number, event) = item else { continue };
            let wanted = after + events.len() as u64 + 1;
            ensure!(number == wanted, "its feed gave event {number} in place of {wanted}");
            events.push(event);
        }
        cursor = feed.cursor;
    }
    Ok(Some((events, cursor)))
}
