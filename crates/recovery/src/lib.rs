//! Brings a lost cluster's recorded outcomes back into a restored one. It reads no clock and does no I/O.
//!
//! Each shard of the lost cluster is a *lane* of events. A wallet's debits are all in one lane, or in a lane and
//! the half that it has become, and credits only add. So if each lane is applied in its own order, a payer who is
//! short only has to wait, and no clock decides anything.
//!
//! **An ordinary run** applies a prefix of each lane, and skips nothing. A lane stops at a gap, at a debit whose end
//! is not known, at a refusal, or where its payer's money does not come. It also stops at a recent refund without
//! its payment, and at a recent forced payment that is short while its payer lacks a credit. More input only lengthens
//! the prefixes.
//!
//! **The last run** passes all of those. It lends to a payer whose funding is lost, and guesses the ends that nobody
//! has recorded. That cannot be taken back, so the shards then refuse other input. In the [recent](Input::recent_after_ms)
//! end of a store, where every disaster leaves such flaws, it leaves out what would need a loan.
//!
//! The events are read twice, so memory does not grow with their number: once for a [`Plan`], which learns how each
//! payment has ended, and once by [`recover`], which keeps no record of its progress. Each shard says what it has.

mod driver;
mod escrow;
mod extent;
mod funding;
mod input;
mod item;
mod lane;
mod loose;
mod plan;
mod report;
mod retries;
mod stories;
mod wallets;

pub use driver::{Mode, Shards, admit, recover};
pub use extent::{Gap, parent};
pub use input::{Events, Input, Record, Records};
pub use plan::Plan;
pub use report::{LeftOut, Report, Stop};
