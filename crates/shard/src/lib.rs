//! All that only a shard's leader does. It lasts one term, and is then dropped whole.

mod context;
mod fair_queue;
mod leader;
mod record;

pub use self::{
    context::{Caller, Context, Haste, Log, Network, Session, Sums, TokenId},
    fair_queue::FairQueue,
    leader::{Leader, LinkMessage, seal_key},
    record::Record,
};
