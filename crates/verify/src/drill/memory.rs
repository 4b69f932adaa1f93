//! Whether replicas' memory levels off.
//!
//! Resident memory jumps about, as buffers fill and are given back. So a replica counts as growing
//! only if its *lowest* reading in the last quarter of the watch is above its *highest* in the first
//! quarter, by more than its new events explain. A spike cannot cause that, and a steady leak must.

use std::collections::BTreeMap;

use tollgate_wire::Node;

/// What an event may take in the log's tail and the archive's buffers, until those are full.
const EVENT_BYTES: u64 = 512;
/// For pages that an allocator touches for the first time, or keeps. A huge page has 2 MiB.
const SLACK_BYTES: u64 = 4 << 20;

/// One look at a replica.
#[derive(Clone, Copy)]
pub struct Reading {
    pub resident_bytes: u64,
    pub last_event: u64,
}

/// How a replica's memory changed between the first quarter of the watch and the last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth {
    pub node: Node,
    pub bytes: u64,
    pub allowed_bytes: u64,
}

#[derive(Default)]
pub struct MemoryWatch {
    readings: BTreeMap<Node, Vec<Reading>>,
}

impl MemoryWatch {
    pub fn record(&mut self, node: Node, reading: Reading) {
        self.readings.entry(node).or_default().push(reading);
    }

    /// The replica that used most of its allowance. None if no replica was read four times.
    pub fn worst(&self) -> Option<Growth> {
        let growths = self.readings.iter().filter_map(|(&node, readings)| growth(node, readings));
        growths.max_by_key(|growth| 1_000 * growth.bytes / growth.allowed_bytes)
    }
}

fn growth(node: Node, readings: &[Reading]) -> Option<Growth> {
    let quarter = readings.len() / 4;
    let (early, late) = (&readings[..quarter], &readings[readings.len() - quarter..]);
    let peak = early.iter().map(|reading| reading.resident_bytes).max()?;
    let floor = late.iter().map(|reading| reading.resident_bytes).min()?;
    let events = late.first()?.last_event.saturating_sub(early.last()?.last_event);
    let allowed_bytes = SLACK_BYTES + events * EVENT_BYTES;
    Some(Growth { node, bytes: floor.saturating_sub(peak), allowed_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether these readings level off, with so many events between one and the next.
    fn is_level(readings_mib: &[u64], events: u64) -> Option<bool> {
        let mut watch = MemoryWatch::default();
        for (count, mib) in (0..).zip(readings_mib) {
            let steady = Reading { resident_bytes: 900 << 20, last_event: 0 };
            let reading = Reading { resident_bytes: mib << 20, last_event: count * events };
            watch.record(Node { shard: 1, seat: 0 }, steady);
            watch.record(Node { shard: 1, seat: 1 }, reading);
        }
        watch.worst().map(|growth| growth.bytes <= growth.allowed_bytes)
    }

    #[test]
    fn a_leak_is_seen_even_beside_a_larger_replica() {
        assert_eq!(is_level(&[10, 12, 14, 16, 18, 20, 22, 24], 0), Some(false));
    }

    #[test]
    fn neither_warming_up_nor_a_spike_nor_new_events_are_a_leak() {
        assert_eq!(is_level(&[10, 30, 30, 30, 30, 30, 30, 30], 0), Some(true));
        assert_eq!(is_level(&[10, 10, 50, 10, 10, 10, 10, 50], 0), Some(true));
        assert_eq!(is_level(&[10, 12, 14, 16, 18, 20, 22, 24], 4_000), Some(true));
    }

    #[test]
    fn too_few_readings_give_no_verdict() {
        assert_eq!(is_level(&[10, 99], 0), None);
    }
}
