//! Tables for what is in flight: entries that leave in about the order in which they came.

mod map;
mod slots;

pub use self::{map::RingMap, slots::Slots};

/// How many slots ahead of those in use are prefetched.
const AHEAD: usize = 6;
const CACHE_LINE_BYTES: usize = 64;

#[inline(always)]
fn prefetch_whole<T>(place: &T) {
    for line in 0..size_of::<T>().div_ceil(CACHE_LINE_BYTES) {
        tollgate_ledger::prefetch(
            std::ptr::from_ref(place).wrapping_byte_add(line * CACHE_LINE_BYTES),
        );
    }
}
