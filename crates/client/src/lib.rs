//! The async client of a Tollgate cluster.
//!
//! A [`Client`] talks straight to each shard's leader, finds the next one when it fails, and sends
//! a request again under the same ID until its deadline. It keeps one connection to each event
//! loop of each server.
//! Whatever has queued up for a server goes out in one write, so it batches under load. It never
//! waits for a batch to fill, but spaces its writes by half a millisecond or more while several are
//! unanswered.
//!
//! ```no_run
//! use tollgate_client::{Client, Options};
//! use tollgate_ledger::{Amount, Kind, Status, Tier, Transfer, TransferId};
//!
//! # async fn checkout() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect("http://127.0.0.1:7400", Options::default()).await?;
//! let id = TransferId { wallet: "1".parse()?, key: "order-17".parse()? };
//! let transfer = Transfer::new(id, Kind::Payment("2".parse()?), Amount(25));
//! let handle = client.submit(transfer, Tier::Instant, true);
//!
//! let acknowledgment = handle.acknowledged().await?;
//! if let Some(ticket) = &acknowledgment.ticket {
//!     // If this process dies, the ticket is how its successor learns the outcome.
//!     println!("store with the order: {ticket}");
//! }
//! match handle.settled().await?.status {
//!     Status::Completed => println!("paid"),
//!     status => println!("not paid: {status}"),
//! }
//! # Ok(()) }
//! ```
//!
//! A rejected or reverted transfer is an [`Outcome`], not an [`Error`]. After an error, send the
//! same transfer again under the same ID: that never pays twice.
//!
//! All decisions are made by the [`router`], which has no sockets and no clock.

mod acknowledgment;
mod admin;
mod agenda;
mod audit;
mod backing;
mod bounds;
mod certificates;
mod checkpoint;
mod client;
mod conflict;
mod connection;
mod dial;
mod discovery;
mod driver;
mod error;
mod forks;
mod groups;
mod handle;
mod holds;
mod http;
mod outcome;
mod payees;
mod pending;
mod pipeline;
mod pool;
pub mod router;
pub mod runs;
mod shard;
mod sightings;
mod socket;
mod spacing;
mod statements;
mod wallets;

pub use acknowledgment::{Acknowledgment, Collector};
pub use audit::Audit;
pub use backing::{AssetBacking, Backing};
pub use certificates::{Shown, inspect};
pub use checkpoint::{Checkpoint, Missing};
pub use client::{Client, Options, new_key};
pub use conflict::Conflict;
pub use dial::{Duplex, Transport, connect_tcp};
pub use error::{Effect, Error, ErrorKind};
pub use forks::Forks;
pub use groups::Decided;
pub use handle::Handle;
pub use holds::authorization;
pub use http::{GatewayConnection, GatewayUrl, HttpAnswer, HttpVersion, ask_gateway};
pub use outcome::{News, Outcome, Progress};
pub use pending::PendingTracker;
pub use pipeline::{Listener, Pipeline};
pub use tollgate_slots::Slots;
pub use tollgate_wire::{BoundsChange, Handling, Homes, tls::CaFile};
pub use wallets::{History, Opened};
