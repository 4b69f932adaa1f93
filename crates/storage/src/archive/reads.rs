//! Reads of the disk that a thread of the pool makes, so that the replica's own never waits for them.

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use tollgate_ledger::{Event, Fact, Mark, PendingRead, Query};

use super::{events::Walk, jobs::Kind, key::IndexKey, shared::Shared};

/// A query that goes from one event to the next ends early after this long, since other reads wait for it.
const FOLLOWING_MAX: Duration = Duration::from_micros(500);
/// It looks at the clock once in so many events.
const LINKS_PER_LOOK: u32 = 32;

impl Shared {
    pub fn read_in_background(self: &Arc<Self>, queries: Vec<Query>) -> PendingRead {
        let (results, pending) = mpsc::channel();
        self.spawn(Kind::Read, Instant::now(), move |shared| {
            let events = queries.iter().map(|query| shared.answer(query));
            if results.send(events.collect()).is_ok() {
                shared.wake();
            }
            Ok(())
        });
        pending
    }

    /// Reads the store alone, which has whatever has left memory, and all that came before it.
    fn answer(self: &Arc<Self>, query: &Query) -> Vec<Event> {
        if let Query::Markers { wallet, after, found } = query {
            found.get_or_init(|| self.markers.after(*wallet, *after));
        }
        let recent = self.recent();
        let stored = recent.floor.dropped + 1..=recent.durable();
        drop(recent);
        let read = |from: u64, limit: usize| {
            let (mut events, end) = (Vec::new(), (from + limit as u64).min(stored.end() + 1));
            let mut is_kept = stored.contains(&from);
            while is_kept && from + (events.len() as u64) < end {
                is_kept = self.read_block(from + events.len() as u64..end, &mut events);
            }
            events
        };
        if let Query::Transfer(id) = query {
            let find = |mark| self.find(&IndexKey::new(mark, id, self.store.secret()));
            let (decision, mut marks) = (find(Mark::Decision), vec![Mark::Returned]);
            if let Some(number) = decision
                && let Some(Fact::Transfer { transfer, .. }) =
                    read(number, 1).pop().map(|it| it.fact)
                && let Some(leg) = transfer.leg()
            {
                read(number, leg.count.into());
                marks = (0..leg.count).map(Mark::LegReturned).collect();
            }
            // Finding an event also reads it.
            marks.into_iter().for_each(|mark| _ = find(mark));
        }
        if let Query::Refunds(payment) = query {
            let key = |mark| IndexKey::new(mark, &payment.transfer, self.store.secret());
            payment.last_refund(|mark| self.find(&key(mark)).is_some());
        }
        if let Query::Events { from, limit } = *query {
            return read(from, limit);
        }
        let (mut walk, began, mut count) = (Walk::new(&self.store.events), Instant::now(), 0_u32);
        query.follow(|number| {
            count += 1;
            if count.is_multiple_of(LINKS_PER_LOOK) && began.elapsed() > FOLLOWING_MAX {
                return None;
            }
            // Searches for a time begin with the same events, so theirs are worth caching.
            let is_walked = matches!(query, Query::History { .. }) && stored.contains(&number);
            is_walked.then(|| walk.event(number)).flatten().or_else(|| read(number, 1).pop())
        })
    }
}
