//! Tables for what is in flight: entries that leave in about the order in which they came.

mod map;
mod slots;

pub use self::{map::RingMap, slots::Slots};

/// How many slots ahead of those in use are prefetched.
pub const AHEAD: usize = 6;
