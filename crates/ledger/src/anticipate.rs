//! Waiting for many pieces of memory at once.
//!
//! A transfer visits a few places in tables that are far larger than the processor's cache. Each
//! such visit can take 200 ns, but the processor will wait for a dozen together if it can see them
//! coming. So work is done in small groups, whose places are all read first.

use std::hint::black_box;

use smallvec::SmallVec;

/// How many transfers make a group: enough to keep memory busy, and few enough that the first one's
/// pages are still mapped when its turn comes.
pub const ANTICIPATED_MAX: usize = 64;

/// Places in memory that will be needed in a moment.
pub type Places<'a, T> = SmallVec<[&'a T; 4 * ANTICIPATED_MAX]>;

/// Brings `places` into the cache. Finding them first leaves a loop so short that many of its turns
/// are under way at once.
pub fn fetch<T, U>(places: &Places<T>, read: impl Fn(&T) -> U) {
    places.iter().for_each(|place| _ = black_box(read(place)));
}
