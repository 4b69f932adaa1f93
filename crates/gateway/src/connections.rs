//! Which connection gives way when a gateway has as many as it may.
//!
//! A newcomer is never made to wait for others to leave by themselves, or anybody could keep
//! callers out by holding sockets open. The connections that have gone longest without being of use
//! are closed instead, so one that is idle, or is waiting for a dead shard, goes before one that is
//! getting answers. Unauthenticated ones go first, but keep a quarter of the places, since every
//! caller is unauthenticated until its first answer.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Instant,
};

use hyper::header::HeaderValue;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tollgate_ledger::TokenId;
use tollgate_wire::Token;

use crate::{bearer::token_text, limits::TOKEN_TRUSTED_FOR, lock::lock, route_class::RouteClass};

/// One in this many is evicted at a time, so that the search is shared by many newcomers.
const EVICTED_ONE_IN: usize = 100;

/// What a connection has been used for.
#[derive(Clone, Copy, Debug)]
enum Usage {
    /// No request of its own has succeeded that needs a token.
    Unauthenticated {
        accepted: Instant,
    },
    Authenticated {
        last_success: Instant,
    },
    /// It carries event streams, so many of them. Those have a limit of their own.
    Streaming {
        since: Instant,
        count: usize,
    },
}

/// One connection's place in the table.
pub struct Slot {
    usage: Mutex<Usage>,
    /// Its place among the newcomers, until its first success.
    place: Mutex<Option<OwnedSemaphorePermit>>,
    /// The last token that it has shown.
    token: Mutex<Option<Arc<Token>>>,
    /// The token that it had shown at its first success.
    owner: OnceLock<TokenId>,
    /// Cancelled when the connection should finish its request and close.
    pub closing: CancellationToken,
}

impl Slot {
    pub fn new(now: Instant, closing: CancellationToken) -> Arc<Self> {
        let usage = Mutex::new(Usage::Unauthenticated { accepted: now });
        let (place, token, owner) = Default::default();
        Arc::new(Self { usage, place, token, owner, closing })
    }

    /// Keeps a newcomer's place until a request that needs a token succeeds.
    pub fn keep(&self, place: OwnedSemaphorePermit) {
        *lock(&self.place) = Some(place);
    }

    /// Keeps a further place for as long as the first.
    pub fn keep_another(&self, place: OwnedSemaphorePermit) {
        if let Some(places) = &mut *lock(&self.place) {
            places.merge(place);
        }
    }

    /// Whether it has taken further places.
    pub fn has_several_places(&self) -> bool {
        lock(&self.place).as_ref().is_some_and(|places| places.num_permits() > 1)
    }

    /// Gives up its place without a success, since it will not be read again.
    pub fn give_up_place(&self) {
        *lock(&self.place) = None;
    }

    /// Whether it still has its place.
    pub fn is_newcomer(&self) -> bool {
        lock(&self.place).is_some()
    }

    /// Notes the `Authorization` header of a request, and gives its token.
    pub fn note_authorization(&self, authorization: &HeaderValue) -> Option<Arc<Token>> {
        let (text, mut last) = (token_text(authorization)?, lock(&self.token));
        if last.as_ref().is_none_or(|last| last.expose() != text) {
            *last = Some(Arc::new(text.into()));
        }
        last.clone()
    }

    /// The last token that it has shown.
    pub fn token(&self) -> Option<Token> {
        lock(&self.token).as_deref().cloned()
    }

    /// Whose share its streams of HTTP/2 take. Their own tokens have not been checked yet.
    pub fn owner(&self) -> TokenId {
        self.owner.get().copied().unwrap_or_default()
    }

    /// Notes that a request on this connection has succeeded.
    pub fn note_success(&self, now: Instant, route: RouteClass) {
        if route != RouteClass::Public {
            self.owner.get_or_init(|| self.token().map(|it| it.id()).unwrap_or_default());
            *lock(&self.place) = None;
        }
        let mut usage = self.usage();
        match (route, &mut *usage) {
            (RouteClass::Public, _) | (RouteClass::Protected, Usage::Streaming { .. }) => {}
            (RouteClass::Protected, _) => *usage = Usage::Authenticated { last_success: now },
            (RouteClass::Stream, Usage::Streaming { count, .. }) => *count += 1,
            (RouteClass::Stream, _) => *usage = Usage::Streaming { since: now, count: 1 },
        }
    }

    /// Notes that one of its event streams has ended. Only with HTTP/2 does it outlive that.
    pub fn note_end_of_event_stream(&self, now: Instant) {
        let mut usage = self.usage();
        match &mut *usage {
            Usage::Streaming { count: count @ 2.., .. } => *count -= 1,
            _ => *usage = Usage::Authenticated { last_success: now },
        }
    }

    /// Whether a request that needs a token has lately succeeded on it.
    pub fn is_authenticated(&self, now: Instant) -> bool {
        match *self.usage() {
            Usage::Unauthenticated { .. } => false,
            Usage::Authenticated { last_success } => now < last_success + TOKEN_TRUSTED_FOR,
            Usage::Streaming { .. } => true,
        }
    }

    #[cfg(test)]
    pub fn is_streaming(&self) -> bool {
        matches!(*self.usage(), Usage::Streaming { .. })
    }

    fn usage(&self) -> MutexGuard<'_, Usage> {
        lock(&self.usage)
    }
}

/// The connections that have not been told to close, each under an `Id` of the owner's choosing.
pub struct Connections<Id> {
    slots: HashMap<Id, Arc<Slot>>,
    capacity: usize,
}

impl<Id: Copy + Eq + Hash> Connections<Id> {
    pub fn new(capacity: usize) -> Self {
        Self { slots: HashMap::new(), capacity }
    }

    /// Adds a connection. If the table is full, others are told to close.
    pub fn insert(&mut self, id: Id, slot: Arc<Slot>) {
        if self.slots.len() >= self.capacity {
            self.evict();
        }
        self.slots.insert(id, slot);
    }

    /// Forgets a connection that has ended.
    pub fn remove(&mut self, id: Id) {
        self.slots.remove(&id);
    }

    fn evict(&mut self) {
        let mut all: Vec<_> = self.slots.iter().map(|(&id, slot)| (id, *slot.usage())).collect();
        let unauthenticated =
            all.iter().filter(|(_, usage)| matches!(usage, Usage::Unauthenticated { .. })).count();
        let over_their_share = unauthenticated > self.capacity / 4;
        let rank = |&(_, usage): &(Id, Usage)| match usage {
            Usage::Unauthenticated { accepted } if over_their_share => (0, accepted),
            Usage::Unauthenticated { accepted } => (1, accepted),
            Usage::Authenticated { last_success } => (1, last_success),
            Usage::Streaming { since, .. } => (2, since),
        };
        let count = self.capacity.div_ceil(EVICTED_ONE_IN);
        all.select_nth_unstable_by_key(count - 1, rank);
        for slot in all[..count].iter().filter_map(|(id, _)| self.slots.remove(id)) {
            slot.closing.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A table of eight places, in which each thing happens a moment after the last.
    struct Table {
        connections: Connections<usize>,
        slots: Vec<Arc<Slot>>,
        now: Instant,
    }

    impl Table {
        /// With a connection for each route, which has had one success on it.
        fn after(successes: [RouteClass; 8]) -> Self {
            let connections = Connections::new(8);
            let mut table = Self { connections, slots: Vec::new(), now: Instant::now() };
            for route in successes {
                let id = table.accept();
                table.succeed(id, route);
            }
            table
        }

        fn accept(&mut self) -> usize {
            self.now += Duration::from_millis(1);
            let (id, slot) = (self.slots.len(), Slot::new(self.now, CancellationToken::new()));
            self.connections.insert(id, slot.clone());
            self.slots.push(slot);
            id
        }

        fn succeed(&mut self, id: usize, route: RouteClass) {
            self.now += Duration::from_millis(1);
            self.slots[id].note_success(self.now, route);
        }

        fn open(&self) -> Vec<usize> {
            (0..self.slots.len()).filter(|&id| !self.slots[id].closing.is_cancelled()).collect()
        }
    }

    #[test]
    fn the_connection_that_was_of_use_longest_ago_goes_first_and_a_stream_last() {
        let mut successes = [RouteClass::Protected; 8];
        successes[0] = RouteClass::Stream;
        let mut table = Table::after(successes);
        table.succeed(1, RouteClass::Protected);
        table.accept();
        table.accept();
        assert_eq!(table.open(), [0, 1, 4, 5, 6, 7, 8, 9]);
    }

    #[test]
    fn a_flood_without_tokens_takes_only_its_share_however_busy_it_keeps() {
        let mut table = Table::after([RouteClass::Protected; 8]);
        for _ in 0..100 {
            let id = table.accept();
            table.succeed(id, RouteClass::Public);
        }
        assert_eq!(table.open(), [3, 4, 5, 6, 7, 105, 106, 107]);
    }

    #[test]
    fn a_connection_that_has_ended_leaves_room() {
        let mut table = Table::after([RouteClass::Protected; 8]);
        table.connections.remove(5);
        table.accept();
        assert_eq!(table.open().len(), 9);
    }
}
