//! Finds the IDs that must outlast their events, because they are dated far ahead.

use std::{ops::Range, sync::mpsc::TryRecvError};

use tollgate_ledger::{Archive, Books, Op, PendingRead, Query};

/// The most events that are searched in one tick, and the most IDs that are kept.
const EVENTS_MAX: u64 = 16_384;
const IDS_MAX: usize = 2_048;

#[derive(Default)]
pub(crate) struct Search {
    /// The first event that no op of this leader covers.
    proposed_until: u64,
    /// The events from there, or from where the books' search begins.
    reading: Option<PendingRead>,
}

impl Search {
    pub fn poll(&mut self, books: &Books, archive: &dyn Archive) -> Option<Op> {
        let mut left = books.events_to_search().filter(|it| it.start >= self.proposed_until)?;
        let mut events = match self.reading.as_ref().map(PendingRead::try_recv) {
            Some(Err(TryRecvError::Empty)) => return None,
            Some(Ok(mut events)) => events.remove(0),
            Some(Err(TryRecvError::Disconnected)) | None => Vec::new(),
        };
        if events.is_empty() {
            // A read in the background finds only what has been written to the disk.
            events = archive.read_from_memory(&start_of(&left)).unwrap_or_default();
        }
        let (first, mut ids) = (left.start, Vec::new());
        for event in &events {
            if ids.len() == IDS_MAX || left.next().is_none() {
                break;
            }
            ids.extend(books.id_to_keep(event).cloned());
        }
        self.proposed_until = left.start;
        self.reading =
            (!left.is_empty()).then(|| archive.read_in_background(vec![start_of(&left)]));
        (first < left.start).then_some(Op::Keep(first..left.start, ids))
    }
}

fn start_of(events: &Range<u64>) -> Query {
    Query::Events { from: events.start, limit: EVENTS_MAX.min(events.end - events.start) as usize }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{
        Amount, Kind, MemoryArchive, Reason, Stage, Transfer, TransferId, VERSION_18,
    };

    use super::*;

    const HOUR: u64 = 3_600_000;
    const DAY: u64 = 24 * HOUR;
    const START: u64 = 20_000 * DAY;

    fn dated(ms: u64) -> TransferId {
        format!("1:{:08x}-{:04x}-7000-8000-000000000000", ms >> 16, ms & 0xffff).parse().unwrap()
    }

    fn decide(ms: u64) -> Op {
        Op::Reject(Transfer::new(dated(ms), Kind::Issue, Amount(1)), Reason::UnknownPayee, None)
    }

    #[test]
    fn keys_from_the_future_outlast_a_history_that_is_forgotten_on_time() {
        assert_forgets_on_time(0);
    }

    #[test]
    fn also_if_they_had_dated_it_before_version_18() {
        assert_forgets_on_time(1_100);
    }

    fn assert_forgets_on_time(before_upgrade: usize) {
        let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
        let dates = START + 6 * DAY..START + 6 * DAY + 21_000;
        let mut ops = Vec::from_iter(dates.clone().map(decide));
        ops.splice(
            before_upgrade..before_upgrade,
            [Op::Forget(1), Op::Upgrade(Stage::at(VERSION_18))],
        );
        ops.iter().for_each(|op| books.apply(op, START, archive).unwrap());
        for now_ms in (START..START + 9 * DAY).step_by(HOUR as usize) {
            // Each hour has a new leader, whose last op is lost.
            let (mut search, mut proposed) = (Search::default(), None);
            for _ in 0..4 {
                proposed.iter().for_each(|op| books.apply(op, now_ms, archive).unwrap());
                proposed = search.poll(&books, archive);
            }
            for op in [decide(now_ms - 1), Op::Forget(now_ms - DAY)] {
                books.apply(&op, now_ms, archive).unwrap();
            }
            archive.forget(books.horizon());
            let is_used = |id| books.knows(&id, archive) || books.bars(&id, archive);
            assert!(dates.clone().map(dated).all(is_used), "a key could pay again");
            assert!(now_ms > dates.end || !is_used(dated(dates.end)), "a right key is refused");
            let oldest = archive.read(archive.dropped() + 1, 1).remove(0);
            assert!(now_ms - oldest.at_ms < DAY + 4 * HOUR, "the shard has stopped forgetting");
        }
        assert!(archive.last() - archive.dropped() < 30, "they are kept beyond their date");
    }
}
