//! Which of a shard's events belong to a period of time.
//!
//! Events' times can step back, so a period goes by their order. A time *falls* at the moment when the
//! books' clock first reached it, and a period has the events between the falls of its two ends. Once a time
//! has fallen, no later event moves it. So periods that share an end neither miss nor repeat an event.
//!
//! A time in a stretch of [doubt](crate::Doubt) falls too, but is not complete.

use serde::{Deserialize, Serialize};

use crate::{Books, Op, Shelf, Stage, VERSION_18, books::Front};

/// The books' clock stands still for a leader whose own is this little behind it. If the gap is
/// larger, one of the two was wrong, and to wait would misdate every event until the gap had closed.
pub(crate) const CLOCK_SKEW_MS: u64 = 5_000;
/// How many steps back the books remember.
const SETBACKS_MAX: usize = 1_024;

/// From one Unix time up to another, which is not included. Either end may be open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub from_ms: Option<u64>,
    pub to_ms: Option<u64>,
}

impl Period {
    /// What makes this no period at all.
    pub fn flaw(self) -> Option<&'static str> {
        (self.from_ms? > self.to_ms?).then_some("the period ends before it begins")
    }
}

/// The events of one shard that a period has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// They come after the event with this number.
    pub after: u64,
    /// The number of the last of them.
    pub through: u64,
    /// Whether the period has ended, so that it can get no more, and neither of its ends is in doubt.
    pub is_complete: bool,
}

impl Front {
    /// Moves the clock to the time of the next op.
    #[inline]
    pub(crate) fn set_clock(&mut self, at_ms: u64) {
        if at_ms >= self.clock_ms {
            self.clock_ms = at_ms;
        } else if self.clock_ms - at_ms > CLOCK_SKEW_MS {
            self.set_clock_back(at_ms);
        }
    }

    #[cold]
    fn set_clock_back(&mut self, at_ms: u64) {
        let is_highest = self.setbacks.last().is_none_or(|&(_, peak_ms)| peak_ms < self.clock_ms);
        if is_highest && !planted::bug("periods-trust-the-clock") {
            self.setbacks.push((self.last_event, self.clock_ms));
            self.setbacks.drain(..self.setbacks.len().saturating_sub(SETBACKS_MAX));
        }
        self.clock_ms = at_ms;
    }
}

/// A binary search for the last event before a time falls, which is one of `low..=high`.
#[derive(Clone, Copy, Debug)]
struct Fall {
    at_ms: u64,
    low: u64,
    high: u64,
    /// An answer below this cannot be trusted, since the time may fall among forgotten events.
    sure_from: u64,
}

impl Fall {
    fn known(event: u64) -> Self {
        Self { at_ms: 0, low: event, high: event, sure_from: 0 }
    }

    /// Gives none if the time has not fallen yet.
    fn search(books: &Books, shelf: Option<&Shelf>, at_ms: u64) -> Option<Self> {
        let Front { setbacks, last_event, clock_ms, horizon, .. } = &books.front;
        let mut peaks = setbacks.iter().copied().chain([(*last_event, *clock_ms)]);
        let (mut high, _) = peaks.find(|&(_, peak_ms)| peak_ms >= at_ms)?;
        let (mut forgotten, mut until_ms) = (horizon.forgotten(), books.forgotten_until_ms());
        // A recent time must not depend on the store, unless a clock that was ahead had reached it long ago.
        let is_closed = shelf.is_some_and(|it| it.through < forgotten);
        if let Some(shelf) = shelf.filter(|_| is_closed || at_ms < until_ms || high <= forgotten) {
            (forgotten, until_ms) = (shelf.after, shelf.times_from_ms);
            high = if is_closed { high.min(shelf.through) } else { high };
        }
        let is_old = forgotten > 0 && at_ms < until_ms;
        Some(Self {
            at_ms,
            low: forgotten.min(high),
            high,
            sure_from: forgotten + u64::from(is_old),
        })
    }

    /// The roundest number in binary, and not the middle, so that the search takes the same turns however
    /// the history grows. That keeps the answer fixed across a step back that an earlier release did not note.
    fn needs(&self) -> Option<u64> {
        let bits = (self.low ^ self.high).checked_ilog2()?;
        Some(self.high >> bits << bits)
    }
}

/// A search for the [`Span`] of a period. Its caller reads the archive, and so need not wait for it.
#[derive(Clone, Copy, Debug)]
pub struct SpanSearch {
    ends: [Fall; 2],
    is_complete: bool,
}

impl Books {
    /// The op that must come before an upgrade to this stage, if that activates version 18.
    ///
    /// `d3b4137` noted no steps back. So a replica that has replayed its log may know of one that a peer with a
    /// later snapshot does not, and nothing in the log says which release wrote it.
    pub fn align_setbacks(&self, to: Stage) -> Option<Op> {
        let activates = self.version() < VERSION_18 && to.active >= VERSION_18;
        activates.then(|| Op::Setbacks(self.front.setbacks.clone()))
    }

    /// Begins to look for the events of a period. One without a start has all that is not [gone](Self::gone), or
    /// begins with the closed shelf that it ends on.
    pub fn search_span(&self, period: Period) -> SpanSearch {
        let closed = period.to_ms.and_then(|it| self.closed_shelf_until(it));
        self.search_span_with(closed.or(self.shelf()), period)
    }

    /// Does what [`Self::search_span`] does, for a caller that has only the events which are not forgotten.
    pub fn search_remembered_span(&self, period: Period) -> SpanSearch {
        self.search_span_with(None, period)
    }

    fn search_span_with(&self, shelf: Option<&Shelf>, period: Period) -> SpanSearch {
        let fall = |at_ms| Fall::search(self, shelf, at_ms);
        let (oldest, now) = (self.horizon().forgotten(), Fall::known(self.last_event()));
        let oldest = shelf.map_or(oldest, |it| it.after);
        let start = period.from_ms.map_or(Some(Fall::known(oldest)), fall);
        let end = period.to_ms.and_then(fall);
        let is_sure = |at_ms| self.doubt_about(at_ms).is_none();
        let is_complete =
            end.is_some() && period.from_ms.into_iter().chain(period.to_ms).all(is_sure);
        SpanSearch { ends: [start, end].map(|it| it.unwrap_or(now)), is_complete }
    }
}

impl SpanSearch {
    /// The number of the event whose time it must be [given](Self::take) next, unless it has ended.
    pub fn needs(&self) -> Option<u64> {
        self.ends.iter().find_map(Fall::needs)
    }

    /// Whether it would take all these times alike, so that any may stand for the one that it needs.
    pub fn is_indifferent(&self, earliest_ms: u64, latest_ms: u64) -> bool {
        self.ends.iter().all(|end| (earliest_ms < end.at_ms) == (latest_ms < end.at_ms))
    }

    /// Takes the time of the event that it needs.
    pub fn take(&mut self, at_ms: u64) {
        let Some(number) = self.needs() else { return };
        for end in self.ends.iter_mut().filter(|end| end.needs() == Some(number)) {
            if at_ms < end.at_ms { end.low = number } else { end.high = number - 1 }
        }
    }

    /// What it has found once it has ended, unless the period may reach into what is forgotten.
    pub fn found(&self) -> Option<Span> {
        let [after, through] = self.ends.map(|end| (end.low >= end.sure_from).then_some(end.low));
        Some(Span { after: after?, through: through?, is_complete: self.is_complete })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Archive, MemoryArchive, ShelfStep, VERSION_19};

    /// The books of a replica that replayed a step back, those of one that has an old release's
    /// snapshot, and their events.
    fn differing_replicas() -> ([Books; 2], MemoryArchive) {
        let (mut replayed, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        for (term, at_ms) in (1..).zip([10_000, 600_000, 20_000, 30_000, 40_000]) {
            replayed.apply(&Op::Begin(term, [0; 32], 0), at_ms, &mut archive).unwrap();
        }
        let mut from_old_snapshot = replayed.clone();
        from_old_snapshot.front.setbacks.clear();
        ([replayed, from_old_snapshot], archive)
    }

    fn search_after_step_back(books: &Books, archive: &MemoryArchive) -> SpanSearch {
        let mut search = books.search_span(Period { from_ms: Some(15_000), to_ms: Some(35_000) });
        while let Some(number) = search.needs() {
            search.take(archive.read(number, 1)[0].at_ms);
        }
        search
    }

    /// Bug 519.
    #[test]
    fn a_time_that_a_clock_had_jumped_past_is_found_on_the_shelf() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let (begin, catalogue) = (|term| Op::Begin(term, [0; 32], 0), Box::default());
        let stored = ShelfStep::Extend { after: 0, through: 4, until_ms: 35_000, catalogue };
        for (op, at_ms) in [
            (Op::Upgrade(Stage::at(VERSION_19)), 10_000),
            (Op::Shelf(ShelfStep::Open.into()), 10_000),
            (begin(1), 10_000),
            (begin(2), 600_000),
            (begin(3), 20_000),
            (begin(4), 30_000),
            (Op::Forget(25_000), 30_000),
            (begin(5), 40_000),
            (Op::Shelf(stored.into()), 40_000),
            (Op::Forget(35_000), 40_000),
        ] {
            books.apply(&op, at_ms, &mut archive).unwrap();
        }
        assert_eq!((books.horizon().forgotten(), books.gone()), (4, 0));
        let mut search = books.search_span(Period { from_ms: None, to_ms: Some(38_000) });
        while let Some(number) = search.needs() {
            search.take(archive.read(number, 1)[0].at_ms);
        }
        assert_eq!(search.found().map(|it| (it.after, it.through)), Some((0, 1)));
    }

    /// Bug 350.
    #[test]
    fn replicas_that_differ_on_a_step_back_agree_from_version_18() {
        let ((before, archive), to) = (differing_replicas(), Stage::at(VERSION_18));
        let answers =
            |books: &Books| (search_after_step_back(books, &archive).found(), books.cut().digest);
        assert_ne!(answers(&before[0]).0, answers(&before[1]).0);
        for leader in &before {
            let after = before.clone().map(|mut books| {
                for op in leader.align_setbacks(to).into_iter().chain([Op::Upgrade(to)]) {
                    books.apply(&op, 50_000, &mut MemoryArchive::default()).unwrap();
                }
                assert_eq!(books.align_setbacks(to), None);
                answers(&books)
            });
            assert_eq!(after[0], after[1]);
        }
    }
}
