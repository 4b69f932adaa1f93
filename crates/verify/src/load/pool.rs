//! Requests to one gateway, over a pool of keep-alive connections.
//!
//! A connection of HTTP/2 is in the pool many times, once for each request that it may carry.
//!
//! Both the pool and the queue for it are bounded. A gateway that is given more connections than it
//! allows closes some, and spends its time on their next handshakes. A queue without a bound keeps
//! every request late for long after a burst has ended.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use tollgate_client::{GatewayConnection, GatewayUrl, HttpAnswer};

use super::LoadContext;

/// The most connections to one gateway, and so the most requests under way there. The lanes share
/// them equally. As many requests again may wait for one, and any more are shed.
const CONNECTIONS_MAX: usize = 4_096;

/// A handshake takes two round trips, so a request that waits for one is late. This many are
/// opened before the load starts, and more whenever fewer than `IDLE_MIN` are idle.
const CONNECTIONS_AT_START: usize = 6;
const IDLE_MIN: usize = 2;

/// How many requests share a connection of HTTP/2. A gateway takes twice as many.
const STREAMS_PER_CONNECTION: usize = 128;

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

/// With its place among the [`CONNECTIONS_MAX`].
type Connection = (GatewayConnection, OwnedSemaphorePermit);

pub struct Pool {
    /// As a hint would name it.
    pub address: String,
    url: Arc<GatewayUrl>,
    deadline: Duration,
    /// The last one used is used next, so that few stay warm. None is a dial that failed.
    idle: Mutex<Vec<Option<Connection>>>,
    /// A permit for each of `idle`.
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
        join_all(places.take(CONNECTIONS_AT_START).map(|place| self.dial(place))).await;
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
            let answer = connection.0.ask(&self.url, path, json).await.ok()?;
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
            let Ok(free) = timeout(REDIAL_GAP, self.free.acquire()).await else { continue };
            free.expect("it is never closed").forget();
            let idle = self.idle.lock().expect("nothing panics with it").pop();
            let mut connection = idle.expect("there is one for each permit")?;
            if connection.0.is_usable().await {
                return Some(connection);
            }
        }
    }

    async fn dial(&self, place: OwnedSemaphorePermit) {
        let dialled = timeout(self.deadline, self.url.connect()).await;
        let Ok(Ok(connection)) = dialled else { return self.put(None) };
        let share = || Some((connection.share()?, self.room.clone().try_acquire_owned().ok()?));
        for shared in std::iter::from_fn(share).take(STREAMS_PER_CONNECTION - 1) {
            self.put(Some(shared));
        }
        self.put(Some((connection, place)));
    }

    /// A dial that failed is put among the idle too, if there is nothing better, and fails one request.
    fn put(&self, connection: Option<Connection>) {
        if connection.is_some() || self.free.available_permits() == 0 {
            self.idle.lock().expect("nothing panics with it").push(connection);
            self.free.add_permits(1);
        }
    }
}
