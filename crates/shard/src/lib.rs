//! All that only a shard's leader does. It lasts one term, and is then dropped whole.
//!
//! A [`Leader`] owns the parts below, and only routes events between them. A part has private state,
//! takes the books and an event, and returns what must happen next. No part sees the leader. The
//! `commons` are lent to parts as the books are. Among them are `Speculation`, which is the books as they
//! will be, and [`Peers`], which is the other shards.
//!
//! | part | its one job |
//! |---|---|
//! | `transfers` | Takes a transfer through the next three, and through `retention` |
//! | `admission` | Decides a new transfer, or keeps it waiting in its wallet's line |
//! | `inflight` | Knows the transfers under way, and answers the clients that wait for each |
//! | `refunds` | Holds each refund to the payment that it names |
//! | `recovery` | Proposes the outcomes that a backup lacks, and keeps escrow in doubt waiting |
//! | `payees` | During a recovery, asks whether a payee has been opened |
//! | `proposer` | Gathers ops into log entries |
//! | `peer` | Speaks to one other shard's leader: receipts, offers and reports |
//! | `roll` | Gets every other shard's word before a payment is declined |
//! | `read_index` | Holds work back until a majority has confirmed that this is still the leader |
//! | `reads` | Schedules reads fairly, in steps of bounded size |
//! | `shelf` | Waits for the object store, on behalf of reads and refunds of forgotten events |
//! | `subscriptions` | Serves the feed of events and notices |
//! | `cuts` | Cuts checkpoints, and notes the pending value at each |
//! | `dating` | Logs when its dates are in doubt, and whether they were right |
//! | `retention` | Moves the horizon, and turns away the IDs beyond it |
//! | `admin`, `tokens` | Follow operators' requests until they commit |
//! | `holds`, `freezes` | Follow voids and freezes until they commit |
//! | `handover` | Steps down without reverting anything |
//! | `budgets` | Bounds the memory that each class of request may hold |

#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod admin;
mod admission;
mod bounds;
mod budgets;
mod commons;
mod context;
mod cuts;
mod dating;
mod fair_queue;
mod freezes;
mod handover;
mod holds;
mod inflight;
mod leader;
mod pause;
mod payees;
mod peer;
mod proposer;
mod read_index;
mod reads;
mod recovery;
mod refunds;
mod request;
mod retention;
mod roll;
mod room;
mod runs;
mod scheduler;
mod sharing;
mod shelf;
mod sightings;
mod speculating;
mod speculator;
mod split;
mod strain;
mod subscriptions;
mod tokens;
mod transfers;
mod watcher;

pub use self::{
    context::{Caller, Context, Haste, Log, Network, Session, Sums},
    fair_queue::FairQueue,
    leader::Leader,
    peer::{
        LinkMessage, Peers, Record,
        message::{LeaderId, Poll, PollRequest, PollResult, RollCall},
        seal_key,
    },
    roll::Polling,
};
pub use room::Room;
pub use sharing::Sharing;
pub use shelf::{Fetched, ShelfReader, Shelving};
pub use sightings::Sightings;
pub use tollgate_ledger::TokenId;
