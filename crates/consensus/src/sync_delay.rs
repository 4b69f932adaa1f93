//! On a slow disk a sync should start a little late, so that more writes can share it.
//!
//! Writes come in bursts. A vote follows a copied log, a term's first entry follows the sync that
//! ended its election, and the first proposal follows that entry, each by a round trip or so. One
//! that just misses a sync waits for two.
//!
//! The delay is for whoever owns the log. If each replica held back its own writes, they would just
//! miss the sync that a neighbour's had begun.

use std::ops::Range;
use std::time::Duration;

/// The sync times at which syncs are delayed. A quicker disk would gain nothing, and a slower one
/// may be stuck.
const SLOW_SYNCS: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(2_500);
/// The delay is a sync's time divided by this.
const DELAYS_PER_SYNC: u32 = 12;

/// How long a disk whose last sync took `sync_time` should be free, with a write waiting, before it
/// begins the next.
pub fn sync_delay(sync_time: Duration) -> Duration {
    if SLOW_SYNCS.contains(&sync_time) { sync_time / DELAYS_PER_SYNC } else { Duration::ZERO }
}
