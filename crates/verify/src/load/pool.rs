//! Requests to one gateway, over a pool of keep-alive connections.
//!
//! A connection of HTTP/2 is in the pool many times, once for each request that it may carry. A few
//! requests in a row take the same one, so that they share a write and a read.
//!
//! Both the pool and the queue for it are bounded. A gateway that is given more connections than it
//! allows closes some, and spends its time on their next handshakes. A queue without a bound keeps
//! every request late for long after a burst has ended.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use tollgate_client::{GatewayConnection, GatewayUrl, HttpAnswer, HttpVersion};

use super::LoadContext;

/// The most connections to one gateway, and so the most requests under way there. The lanes share
/// them equally. As many requests again may wait for one, and any more are shed.
const CONNECTIONS_MAX: usize = 4_096;

/// A handshake takes two round trips, so a request that waits for one is late. This many are
/// opened before the load starts, and more whenever fewer than `IDLE_MIN` are idle.
const CONNECTIONS_AT_START: usize = 6;
/// With HTTP/2 it takes only enough to reach each of a gateway's threads.
const SHARED_CONNECTIONS_AT_START: usize = 3;
const IDLE_MIN: usize = 2;

/// How many requests share a connection of HTTP/2. A gateway takes twice as many.
const STREAMS_PER_CONNECTION: usize = 128;
/// So many requests in a row take one of them, and then the least busy has its turn.
const REQUESTS_PER_TURN: usize = 16;

/// The most connections being made at once.
const DIALS_MAX: usize = 4;
const REDIAL_GAP: Duration = Duration::from_millis(100);

/// Added to the client's deadline, so that the gateway's own timeout is heard first.
const GRACE: Duration = Duration::from_secs(2);

/// Why a request has no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unanswered {
    /// The queue for a connection was full.
    Shed,
    Unsent,
    Lost,
}

impl Unanswered {
    pub fn code(self) -> &'static str {
        match self {
            Self::Shed => "backlog",
            Self::Unsent => "unreachable",
            Self::Lost => "timeout",
        }
    }
}

struct Connection {
    sender: GatewayConnection,
    /// Handles that share a socket have its number, and all others have 0.
    group: u64,
    /// Among the [`CONNECTIONS_MAX`].
    _place: OwnedSemaphorePermit,
}

/// The connections that carry no request.
#[derive(Default)]
struct Idle {
    /// None is empty. The last one used is used next, so that few stay warm.
    groups: BTreeMap<u64, Vec<Connection>>,
    last_group: u64,
    /// The group whose turn it is, and how many more requests it gets.
    turn: (u64, usize),
}

impl Idle {
    fn take(&mut self) -> Option<Connection> {
        if self.turn.1 == 0 || !self.groups.contains_key(&self.turn.0) {
            let (&fullest, _) = self.groups.iter().max_by_key(|(_, group)| group.len())?;
            self.turn = (fullest, REQUESTS_PER_TURN);
        }
        self.turn.1 -= 1;
        let group = self.groups.get_mut(&self.turn.0)?;
        let connection = group.pop();
        if group.is_empty() {
            self.groups.remove(&self.turn.0);
        }
        connection
    }
}

pub struct Pool {
    /// As a hint would name it.
    pub address: String,
    url: Arc<GatewayUrl>,
    deadline: Duration,
    connections_at_start: usize,
    idle: Mutex<Idle>,
    /// A permit for each of `idle`, and for each dial that has failed.
    free: Semaphore,
    room: Arc<Semaphore>,
    dials: Arc<Semaphore>,
    /// A permit for each request that may be under way or waiting.
    requests: Semaphore,
}

impl Pool {
    pub fn new(url: &str, context: &LoadContext) -> Result<Self> {
        let url = GatewayUrl::parse(url, context.http_version, &context.options)?;
        let connections = (CONNECTIONS_MAX / context.lanes).max(1);
        Ok(Self {
            address: url.address(),
            url: url.into(),
            deadline: context.options.deadline + GRACE,
            connections_at_start: match context.http_version {
                HttpVersion::Http1 => CONNECTIONS_AT_START,
                HttpVersion::Http2 => SHARED_CONNECTIONS_AT_START,
            },
            idle: Mutex::default(),
            free: Semaphore::new(0),
            room: Semaphore::new(connections).into(),
            requests: Semaphore::new(2 * connections),
            dials: Semaphore::new(DIALS_MAX).into(),
        })
    }

    /// Opens the first connections.
    pub async fn fill(self: &Arc<Self>) {
        let places = std::iter::from_fn(|| self.room.clone().try_acquire_owned().ok());
        join_all(places.take(self.connections_at_start).map(|place| self.dial(place))).await;
    }

    /// Sends a POST of `json`, or else a GET, and gives the answer.
    pub async fn ask(
        self: &Arc<Self>,
        path: &str,
        json: Option<String>,
    ) -> Result<HttpAnswer, Unanswered> {
        let _place = self.requests.try_acquire().map_err(|_| Unanswered::Shed)?;
        let mut why = Unanswered::Unsent;
        let exchange = async {
            let mut connection = self.connection().await?;
            why = Unanswered::Lost;
            let answer = connection.sender.ask(&self.url, path, json).await.ok()?;
            self.put(Some(connection));
            Some(answer)
        };
        timeout(self.deadline, exchange).await.ok().flatten().ok_or(why)
    }

    /// The first connection to be free, old or new. Were each waiting request to make its own, one
    /// slow moment would start a storm of handshakes that makes the next moment slower.
    async fn connection(self: &Arc<Self>) -> Option<Connection> {
        loop {
            if self.free.available_permits() <= IDLE_MIN
                && let Ok(dial) = self.dials.clone().try_acquire_owned()
                && let Ok(place) = self.room.clone().try_acquire_owned()
            {
                let pool = self.clone();
                tokio::spawn(async move { (pool.dial(place).await, dial) });
            }
            // If all dials are taken and none leaves a connection over, somebody must dial again.
            let free = match self.free.try_acquire() {
                Ok(free) => free,
                Err(_) => match Box::pin(timeout(REDIAL_GAP, self.free.acquire())).await {
                    Ok(free) => free.expect("it is never closed"),
                    Err(_) => continue,
                },
            };
            free.forget();
            let mut connection = self.idle().take()?;
            if connection.sender.is_usable().await {
                return Some(connection);
            }
        }
    }

    async fn dial(&self, place: OwnedSemaphorePermit) {
        let dialled = timeout(self.deadline, self.url.connect()).await;
        let Ok(Ok(sender)) = dialled else { return self.put(None) };
        let share = || Some((sender.share()?, self.room.clone().try_acquire_owned().ok()?));
        let mut handles =
            Vec::from_iter(std::iter::from_fn(share).take(STREAMS_PER_CONNECTION - 1));
        let mut group = 0;
        if !handles.is_empty() {
            let mut idle = self.idle();
            idle.last_group += 1;
            group = idle.last_group;
        }
        handles.push((sender, place));
        for (sender, _place) in handles {
            self.put(Some(Connection { sender, group, _place }));
        }
    }

    /// A dial that failed counts as idle too, if there is nothing better, and fails one request.
    fn put(&self, connection: Option<Connection>) {
        match connection {
            Some(it) => self.idle().groups.entry(it.group).or_default().push(it),
            None if self.free.available_permits() > 0 => return,
            None => {}
        }
        self.free.add_permits(1);
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("nothing panics with it")
    }
}
