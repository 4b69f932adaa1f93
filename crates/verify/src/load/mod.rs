//! The open-loop load generator under `bench` and the drills.
//!
//! [`Traffic`] says when each transfer is due, and it leaves then, whatever became of the others.
//! Its wait is timed from that moment, so a generator that falls behind makes the figures worse,
//! never better. The work is split into lanes: threads that each have a client of their own and
//! share nothing but the [`Accounts`].

mod accounts;
mod bounds;
mod context;
mod grid;
mod http;
mod interleaved;
mod lane;
mod latencies;
mod native;
mod pacer;
mod rest;
mod schedule;
mod script;
mod tally;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tests_of_loss;
mod timeline;
mod via;
mod workload;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

pub use accounts::{Accounts, Population, Provision};
use anyhow::{Context, Result};
pub use context::{Clock, LoadContext, Task, cores};
use futures::future::try_join_all;
pub use grid::Grid;
pub use interleaved::Interleaved;
pub use latencies::Latencies;
pub use script::{Dealer, Listed, Script};
pub use tally::{Counts, HELD_SHARE, Network, Score, Scoring, Tally, named_counts};
pub use timeline::Outcomes;
use tokio::sync::{mpsc, watch};
use tollgate_ledger::{Tier, Transfer, TransferId, WalletId};
pub use workload::{Keys, Mix, Workload};

use self::{lane::Lane, via::Via};

/// How long a lane waits to be connected to every shard and gateway. One may be down.
const CONNECT_MAX: Duration = Duration::from_secs(1);

/// The time that lanes get between being told when to start and starting.
const HEAD_START: Duration = Duration::from_millis(20);

/// A transfer, and when it is due.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// Since the start of the load.
    pub due_us: u64,
    pub transfer: Transfer,
    pub tier: Tier,
    pub downgrade: bool,
    pub no_wait_for_funds: bool,
    pub chain: Option<Chain>,
    /// The transfer that it names as its funding.
    pub after: Option<Box<TransferId>>,
    /// Whether its payer is meant to have no money, so that it should be declined.
    pub is_overdraft: bool,
    /// Whether it spends money that was not known to be final when it left.
    pub is_dependent: bool,
    /// Whether other machines spend its payer's money too, so that none knows how much is left.
    pub is_payer_shared: bool,
    /// Whether it comes from a client that knows nothing of its funding.
    pub from_other_client: bool,
    /// For a hold: the payment that captures it, which is sent once the hold is granted.
    pub capture: Option<Box<Order>>,
}

impl Order {
    pub fn new(due_us: u64, transfer: Transfer, tier: Tier) -> Self {
        Self {
            due_us,
            transfer,
            tier,
            downgrade: true,
            no_wait_for_funds: false,
            chain: None,
            after: None,
            is_overdraft: false,
            is_dependent: false,
            is_payer_shared: false,
            from_other_client: false,
            capture: None,
        }
    }

    /// The wallets whose money it would move.
    pub fn wallets(&self) -> impl Iterator<Item = WalletId> {
        self.transfer.payer().into_iter().chain(self.transfer.payees())
    }
}

/// A read of one wallet's balance, and when it is due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReadOrder {
    /// Since the start of the load.
    pub due_us: u64,
    pub wallet: WalletId,
}

/// A transfer's place in a chain, each of whose payees spends the money as soon as it can.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Chain {
    /// When the chain's first transfer was due.
    pub begun_us: u64,
    /// How many came before this one.
    pub hop: u8,
    /// The payer of the one before, unless this is the first.
    pub funder: Option<WalletId>,
}

/// What one lane sends.
pub trait Traffic: Send {
    /// The next transfer, in the order in which they are due.
    fn next(&mut self) -> Option<Order>;

    /// The next read, in the order in which they are due.
    fn next_read(&mut self) -> Option<ReadOrder>;

    /// Whether any order will be [from another client](Order::from_other_client).
    fn needs_other_client(&self) -> bool {
        false
    }

    /// Gives back an order that has come due, or keeps it until its funding has been answered.
    fn admit(&mut self, order: Order) -> Option<Order> {
        Some(order)
    }

    /// Takes each answer to a transfer, or its failure. Gives the orders that were kept for it.
    fn answered(&mut self, _id: &TransferId, _at_us: u64, _is_under_way: bool) -> Vec<Order> {
        Vec::new()
    }

    /// What to send because `order` has just been acknowledged.
    fn onward(&mut self, _order: &Order, _at_us: u64) -> Option<Order> {
        None
    }

    /// Whether this is the first that is heard of the transfer's end, as it is unless keys recur.
    fn ends(&mut self, _transfer: &Transfer) -> bool {
        true
    }
}

/// Over how many connections a lane would send straight to the leaders.
pub async fn connections_per_lane(context: &LoadContext) -> Result<usize> {
    let mut native = native::Native::new(context, false)?;
    let _ = tokio::time::timeout(CONNECT_MAX, native.connect()).await;
    Ok(native.connections_to_leaders().max(1))
}

/// How a load is getting on.
#[derive(Default)]
pub struct Meter {
    pub sent: AtomicU64,
    /// Those that were acknowledged, or have failed.
    pub answered: AtomicU64,
    /// Those of them that were in time and at their tier, as far as is known by then.
    pub prompt: AtomicU64,
    stop: AtomicBool,
}

/// Traffic on its way.
pub struct Load {
    /// When it began, on the load context's clock.
    pub start_us: u64,
    pub meter: Arc<Meter>,
    lanes: Vec<Task<Tally>>,
}

impl Load {
    /// Starts a lane for each kind of traffic, once all are connected or at the time given.
    pub async fn start(
        context: &LoadContext,
        accounts: &Arc<Accounts>,
        scoring: &Scoring,
        traffic: Vec<Box<dyn Traffic>>,
        at: Option<SystemTime>,
    ) -> Result<Self> {
        let context = LoadContext { lanes: traffic.len(), ..context.clone() };
        let meter = Arc::<Meter>::default();
        let (connecting, mut connected) = mpsc::channel::<()>(1);
        let (go, start) = watch::channel(0);
        let spawn = |traffic: Box<dyn Traffic>| {
            let (accounts, scoring, meter) = (accounts.clone(), scoring.clone(), meter.clone());
            let (connecting, mut start) = (connecting.clone(), start.clone());
            context.spawn("lane", async move |context: LoadContext| {
                let undisturbed = tollgate_wire::cores::undisturbed();
                undisturbed.inspect(|cores| tollgate_wire::cores::keep_to(cores));
                let mut via = Via::new(&context, traffic.needs_other_client())?;
                via.connect().await;
                drop(connecting);
                start.changed().await?;
                let start_us = *start.borrow();
                Lane::new(context, via, accounts, scoring, meter, traffic, start_us).run().await
            })
        };
        let lanes = traffic.into_iter().map(spawn).collect::<Result<_>>()?;
        drop(connecting);
        connected.recv().await;

        let wait = at.map_or(Ok(HEAD_START), |at| at.duration_since(SystemTime::now()));
        let wait = wait.context("--start-at has passed; leave more time, or set up beforehand")?;
        let start_us = context.clock.now_us() + wait.as_micros() as u64;
        go.send_replace(start_us);
        Ok(Self { start_us, meter, lanes })
    }

    /// Sends no more.
    pub fn stop(&self) {
        self.meter.stop.store(true, Ordering::Relaxed);
    }

    /// Waits until the traffic has ended and every outcome is known.
    pub async fn finish(mut self) -> Result<Tally> {
        let tallies = try_join_all(std::mem::take(&mut self.lanes)).await?;
        Ok(tallies.into_iter().reduce(Tally::merged).unwrap_or_default())
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop();
    }
}
