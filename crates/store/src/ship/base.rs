//! The task that ships one base: the events that the store lacks, and then the books.

use std::{mem, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    sync::{Semaphore, oneshot},
    task::yield_now,
    time::sleep,
};
use tollgate_ledger::PAGES;
use tollgate_storage::{EncodedEvents, let_others_run};

use super::{
    log::Job,
    queue::{Frozen, Shared},
};
use crate::{
    Lane,
    bucket::Bucket,
    layout::{Bare, Base, EventId, Segment},
    object,
};

/// A part of the books or a segment of events ends at this size.
const OBJECT_BYTES: usize = 8 << 20;
/// The books are frozen only once the store lacks about one segment at most, since a frozen copy takes memory.
const EVENTS_AHEAD_MAX: u64 = 200_000;
const READ_EVENTS: u64 = 4_096;
const _: () = assert!(OBJECT_BYTES as u64 + READ_EVENTS <= Segment::EVENTS_MAX);
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(8);

/// How many of a server's shards may fill an object, or have frozen books, at one time.
static TURNS: Semaphore = Semaphore::const_new(2);

struct Task<'a> {
    job: &'a Job,
    shared: &'a Shared,
    bucket: Bucket,
}

/// Growing would copy megabytes, and room that is never touched costs nothing.
fn new_body() -> Vec<u8> {
    Vec::with_capacity(OBJECT_BYTES + OBJECT_BYTES / 8)
}

/// Tries until it has shipped one, or the shipment has ended.
pub async fn ship(job: Arc<Job>, shared: Arc<Shared>) -> Option<Base> {
    let mut pause = PAUSE_MIN;
    while !shared.lock().has_ended {
        let attempt = async {
            Task { job: &job, shared: &shared, bucket: job.home.open(Lane::Bulk)? }.run().await
        };
        let result = attempt.await;
        let error = result.as_ref().err().map(|it| format!("{it:#}"));
        let earlier = mem::replace(&mut shared.lock().base_error, error.clone());
        match (result, earlier) {
            (Ok(base), _) => return Some(base),
            (Err(_), None) => {
                tracing::warn!(shard = job.home.shard, error, "cannot ship the books")
            }
            (Err(_), Some(_)) => {}
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
    None
}

impl Task<'_> {
    async fn run(&self) -> Result<Base> {
        self.replace_damaged().await?;
        let known = self.shared.lock().stored_event;
        let mut stored = match known {
            Some(stored) => stored,
            None => self.find_stored_event().await?,
        };
        while let (last, forgotten) = self.events()
            && last - stored.number > EVENTS_AHEAD_MAX
        {
            let _turn = TURNS.acquire().await?;
            stored = self.ship_segment(stored, last, forgotten).await?;
        }
        let _turn = TURNS.acquire().await?;
        let (asker, answer) = oneshot::channel();
        let log = {
            let mut state = self.shared.lock();
            state.wants_books = Some(asker).filter(|_| !state.has_ended);
            state.next.expect("the log has begun")
        };
        let Frozen { position, books } = answer.await.ok().context("it no longer leads")?;
        while stored.number < books.last_event() {
            stored =
                self.ship_segment(stored, books.last_event(), books.horizon().forgotten()).await?;
        }
        let forgotten = Some(books.horizon().forgotten());
        let mut base = Base { position, log, parts: 0, bytes: 0, last_event: stored, forgotten };
        let mut body = new_body();
        for number in 0..PAGES {
            object::push_item(&mut body, &books.page(number));
            let_others_run();
            if body.len() >= OBJECT_BYTES || number + 1 == PAGES {
                base.bytes += body.len() as u64;
                self.put(&base.part(base.parts), mem::replace(&mut body, new_body())).await?;
                base.parts += 1;
            }
        }
        Ok(base)
    }

    /// Writes the events of each damaged segment again. A listing would still show it, so it needs the same end.
    async fn replace_damaged(&self) -> Result<()> {
        let damaged = self.shared.lock().findings.damaged.clone();
        for segment in damaged {
            let (_turn, (_, forgotten)) = (TURNS.acquire().await?, self.events());
            let is_kept = segment.after.number >= forgotten;
            let after = if is_kept { segment.after } else { EventId::forgotten(forgotten) };
            if after.number < segment.last.number {
                self.write_segment(after, (segment.last.number, usize::MAX), forgotten).await?;
            }
            self.shared.lock().findings.damaged.remove(&segment);
        }
        Ok(())
    }

    /// The numbers of the books' last event, and of the last that they have forgotten.
    fn events(&self) -> (u64, u64) {
        let state = self.shared.lock();
        (state.last_event, state.forgotten)
    }

    /// The last event through which the store has this shard's own history, with none missing.
    async fn find_stored_event(&self) -> Result<EventId> {
        let all = Segment::list(&self.bucket, self.events().1).await?;
        let (last, forgotten) = self.events();
        let rooted = Segment::rooted(&all, forgotten);
        let ends = all.iter().rev().map(|it| it.last);
        for end in ends.filter(|it| it.number <= last && rooted.contains_key(it)) {
            let ours = self.job.events.read(end.number..end.number + 1)?.pop();
            if ours.is_some_and(|it| EventId::of(end.number, &it) == end) {
                return Ok(end);
            }
        }
        Ok(EventId::forgotten(forgotten))
    }

    /// Ships some of the events that follow `after`, through number `last` at most, and gives the last of them.
    async fn ship_segment(&self, after: EventId, last: u64, forgotten: u64) -> Result<EventId> {
        let stored = self.write_segment(after, (last, OBJECT_BYTES), forgotten).await?;
        // After a gap the store is looked at anew, since it may have been emptied.
        let mut state = self.shared.lock();
        state.stored_event = state.is_restorable.then_some(stored);
        Ok(stored)
    }

    async fn write_segment(
        &self,
        after: EventId,
        (last, bytes_max): (u64, usize),
        forgotten: u64,
    ) -> Result<EventId> {
        let (mut segment, mut body, mut events) =
            (Segment { after, last: after }, new_body(), EncodedEvents::default());
        while segment.last.number < last && body.len() < bytes_max {
            let first = segment.last.number + 1;
            let wanted = first..(first + READ_EVENTS).min(last + 1);
            self.job.events.read_encoded(wanted, &mut events)?;
            let Some(newest) = events.iter().next_back() else {
                ensure!(
                    first <= forgotten,
                    "event {first} was forgotten before it could be shipped"
                );
                return Ok(EventId::forgotten(forgotten));
            };
            let newest = EncodedEvents::decode(newest)?;
            segment.last = EventId::of(segment.last.number + events.len() as u64, &newest);
            events.iter().for_each(|event| object::push_item(&mut body, event));
            let_others_run();
            yield_now().await;
        }
        self.put(&segment.path(), body).await?;
        Ok(segment.last)
    }

    async fn put(&self, name: &str, body: Vec<u8>) -> Result<()> {
        let key = self.job.home.target.key_bytes();
        let bytes = object::seal(&self.bucket, name, &Bare {}, vec![&body], key);
        drop(body);
        self.bucket.put(name, bytes).await
    }
}
