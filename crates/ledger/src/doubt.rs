//! The stretches of a shard's history in which its leader did not know the time.
//!
//! While the clocks that it hears disagree, a leader dates events by the earliest, so they may be dated early.
//! No time in such a stretch is complete, unless its leader says at the end that the dates were right.

use serde::{Deserialize, Serialize};

use crate::{Books, books::Front};

/// Beyond so many, the two oldest stretches count as one.
const DOUBTS_MAX: usize = 1_024;

/// One such stretch. It is stored as it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The last event before it.
    pub after: u64,
    /// Its events' true times lie above the first of these, and not above the second, which is `u64::MAX` while it lasts.
    pub times_ms: (u64, u64),
}

impl Doubt {
    fn is_open(&self) -> bool {
        self.times_ms.1 == u64::MAX
    }
}

impl Front {
    pub(crate) fn begin_doubt(&mut self) {
        if self.doubts.last().is_some_and(Doubt::is_open) {
            return;
        }
        if self.doubts.len() == DOUBTS_MAX {
            let (oldest, next) = (self.doubts.remove(0), &mut self.doubts[0]);
            (next.after, next.times_ms.0) = (oldest.after, oldest.times_ms.0);
        }
        // The times that have fallen already stay where they are.
        let peak_ms = self.setbacks.last().map_or(0, |&(_, peak_ms)| peak_ms).max(self.clock_ms);
        self.doubts.push(Doubt { after: self.last_event, times_ms: (peak_ms, u64::MAX) });
    }

    pub(crate) fn end_doubt(&mut self, were_dates_right: bool) {
        let Some(mut doubt) = self.doubts.pop_if(|it| it.is_open()) else { return };
        doubt.times_ms.1 = self.clock_ms;
        let has_misdated = !were_dates_right && doubt.after < self.last_event;
        if has_misdated && doubt.times_ms.0 < doubt.times_ms.1 {
            self.doubts.push(doubt);
        }
    }
}

impl Books {
    /// Whether the last leader that has spoken of the time was in doubt.
    pub fn is_time_in_doubt(&self) -> bool {
        self.front.doubts.last().is_some_and(Doubt::is_open)
    }

    /// The stretch in which this time lies, if any.
    pub fn doubt_about(&self, at_ms: u64) -> Option<&Doubt> {
        let doubts = &self.front.doubts;
        let doubt = doubts.get(doubts.partition_point(|it| it.times_ms.1 < at_ms))?;
        (doubt.times_ms.0 < at_ms).then_some(doubt)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Archive, Books, MemoryArchive, Op, Period};

    /// Has events at 10 s, and in doubt at 20 s and 22 s.
    fn doubting() -> (Books, MemoryArchive) {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let event = |term| Op::Begin(term, [0; 32], 0);
        for (op, at_s) in [(event(1), 10), (Op::Doubt, 19), (event(2), 20), (event(3), 22)] {
            books.apply(&op, at_s * 1_000, &mut archive).unwrap();
        }
        (books, archive)
    }

    /// The last event before that time, if it is complete.
    fn through((books, archive): &(Books, MemoryArchive), at_s: u64) -> Option<u64> {
        let mut search = books.search_span(Period { from_ms: None, to_ms: Some(at_s * 1_000) });
        while let Some(number) = search.needs() {
            search.take(archive.read(number, 1)[0].at_ms);
        }
        search.found().filter(|span| span.is_complete).map(|span| span.through)
    }

    /// Bug 345.
    #[test]
    fn a_time_in_doubt_is_complete_only_if_its_dates_were_right() {
        let times_s = [19, 21, 25, 29, 31, 32, 33];
        assert_eq!(times_s.map(|at_s| through(&doubting(), at_s))[..3], [Some(1), None, None]);
        for (were_right, expected) in [
            (true, [1, 2, 3, 3, 3, 3, 3].map(Some)),
            (false, [Some(1), None, None, None, None, None, Some(3)]),
        ] {
            let mut shard = doubting();
            shard.0.apply(&Op::EndDoubt(were_right), 32_000, &mut shard.1).unwrap();
            shard.0.apply(&Op::Begin(4, [0; 32], 0), 40_000, &mut shard.1).unwrap();
            assert_eq!(times_s.map(|at_s| through(&shard, at_s)), expected, "{were_right}");
        }
    }
}
