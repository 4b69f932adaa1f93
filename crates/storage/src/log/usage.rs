//! How much of each segment is live, which decides what is removed and what is copied forward.

use std::collections::VecDeque;

use super::frame::Place;

/// Every segment that holds a frame. The last is the active one, and the others are *closed*.
#[derive(Default)]
pub(super) struct Usage {
    first: u64,
    segments: VecDeque<SegmentUsage>,
}

#[derive(Default)]
struct SegmentUsage {
    written_bytes: u64,
    live_bytes: u64,
}

impl Usage {
    /// Notes that a segment is synced up to `end`. Its first frame closes the segment before.
    pub fn note_frame(&mut self, segment: u64, end: usize) {
        if self.segments.is_empty() {
            self.first = segment;
        }
        self.segments.resize_with((segment - self.first) as usize + 1, Default::default);
        self.segment(segment).written_bytes = end as u64;
    }

    pub fn hold(&mut self, place: Place) {
        self.segment(place.segment).live_bytes += u64::from(place.bytes);
    }

    pub fn release(&mut self, place: Place) {
        self.segment(place.segment).live_bytes -= u64::from(place.bytes);
    }

    /// The oldest segment, if it is closed and holds nothing live.
    pub fn removable(&self) -> Option<u64> {
        (self.segments.len() > 1 && self.segments[0].live_bytes == 0).then_some(self.first)
    }

    /// Where a segment's frames end, unless it holds nothing live.
    pub fn end_if_live(&self, segment: u64) -> Option<u64> {
        let usage = self.segments.get(segment.checked_sub(self.first)? as usize)?;
        (usage.live_bytes > 0).then_some(usage.written_bytes)
    }

    pub fn count(&self) -> usize {
        self.segments.len()
    }

    pub fn note_removed(&mut self) {
        self.segments.pop_front();
        self.first += 1;
    }

    /// The oldest segment from `from` on, if the closed ones from there hold more than twice what is
    /// live in the whole log, plus `slack_bytes`.
    pub fn next_to_empty(&self, from: u64, slack_bytes: u64) -> Option<u64> {
        let from = from.max(self.first);
        let closed = self.segments.iter().take(self.segments.len().saturating_sub(1));
        let written: u64 =
            closed.skip((from - self.first) as usize).map(|it| it.written_bytes).sum();
        let live: u64 = self.segments.iter().map(|it| it.live_bytes).sum();
        (written > 2 * live + slack_bytes).then_some(from)
    }

    fn segment(&mut self, number: u64) -> &mut SegmentUsage {
        &mut self.segments[(number - self.first) as usize]
    }
}
