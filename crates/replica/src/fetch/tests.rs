use tollgate_ledger::{
    Amount, Books, Event, Kind, Mark, MemoryArchive, Op, Query, Reason, Transfer, TransferId,
};

use super::*;
use crate::snapshot_transfers::{PIECE_BYTES, SnapshotTransfers};

type State = (Books, MemoryArchive);

/// Decides a key that is dated `date_ms`.
fn decide(date_ms: u64) -> Op {
    let id = format!("1:00000000-{date_ms:04x}-7000-8000-000000000000").parse().unwrap();
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    Op::Reject(transfer, Reason::InsufficientFunds, None)
}

fn state_after(ops: &[(u64, Op)]) -> State {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    ops.iter().for_each(|(at_ms, op)| books.apply(op, *at_ms, &mut archive).unwrap());
    archive.forget(books.horizon());
    (books, archive)
}

fn fetch(donor: &State, archive: &mut MemoryArchive) -> Snapshot {
    try_fetch(donor, archive, &mut Compared::default()).expect("it fits in one window")
}

/// Gives nothing if the donor is of no use, or contradicts the archive.
fn try_fetch(
    (books, theirs): &State,
    archive: &mut MemoryArchive,
    compared: &mut Compared,
) -> Option<Snapshot> {
    // Books get a secret when a term begins, which in these tests only a second leader does.
    let term = 1 + u64::from(books.secret().is_some());
    let (now, position) = (Instant::now(), Position { term, index: 1, nonce: 0 });
    let (mut fetch, mut snapshot_transfers) =
        (Fetch::new(0, now, 0), SnapshotTransfers::new(PIECE_BYTES));
    fetch.compared = *compared;
    while let Ok(Some(CatchUp::Ask(ask))) = fetch.poll(now, 1, archive) {
        snapshot_transfers.lend(now, (1, ask), Some((position, books)));
        let mut pieces = Vec::new();
        while snapshot_transfers.next_wake().is_some() {
            snapshot_transfers
                .poll(now, Some((position, books)), theirs, |_, piece| pieces.push(piece));
        }
        for message in pieces {
            let CatchUp::Piece(piece) = message else { panic!("{message:?}") };
            let piece = Some(piece).filter(|piece| !piece.contradicts(archive, &[]))?;
            if let Some(snapshot) = fetch.take(now, piece, archive).ok()? {
                *compared = fetch.compared;
                return Some(snapshot);
            }
        }
    }
    None
}

/// The first donor has forgotten exactly as many events as the asker has, so it shows no seam.
/// Its books are never saved. The second is a little behind it, and still remembers them all.
#[test]
fn the_shards_events_are_not_joined_to_lost_ones_where_the_donor_has_forgotten_the_seam() {
    let resent = decide(50);
    let (_, mut archive) = state_after(&[(10, decide(10)), (20, resent.clone())]);
    let history = [
        (10, decide(10)),
        (30, decide(30)),
        (30, Op::Forget(1)),
        (40, decide(40)),
        (50, resent.clone()),
        (60, Op::Forget(31)),
    ];
    let ahead = state_after(&history);
    assert_eq!(ahead.1.dropped(), archive.last());
    fetch(&ahead, &mut archive);
    // A power cut takes the newest event, which hid the lost one with the same key in the index.
    let first = archive.dropped() + 1;
    let kept = archive.read(first, (4 - first) as usize);
    archive.skip_to(first);
    kept.into_iter().for_each(|event| archive.append(event));

    let Snapshot { mut books, .. } = fetch(&state_after(&history[..4]), &mut archive);
    assert_eq!(books.apply(&resent, 50, &mut archive), Ok(()));
}

/// Between the request and the first piece, the donor saves newer books that it has fetched itself.
#[test]
fn a_donor_that_has_dropped_the_seam_since_it_was_asked_lends_nothing() {
    let resent = decide(50);
    let history = [
        (10, decide(10)),
        (30, decide(30)),
        (30, Op::Forget(1)),
        (40, decide(40)),
        (60, Op::Forget(31)),
    ];
    // It would send first pages, and then events.
    for lent in [2, 4] {
        let (_, mut archive) = state_after(&[(10, decide(10)), (20, resent.clone())]);
        let donor = (state_after(&history[..lent]).0, state_after(&history).1);
        let applied = &mut Compared { last_event: archive.last(), ..Compared::default() };
        if let Some(Snapshot { mut books, .. }) = try_fetch(&donor, &mut archive, applied) {
            assert_eq!(books.apply(&resent, 50, &mut archive), Ok(()), "after {lent} ops");
        }
    }
}

/// The new leader's clock is 2 s behind, so the books' clock stands still. Its first event takes the
/// place of a lost decision, and a client whose answer was still to come sends its key again.
#[test]
fn lost_events_are_found_although_both_histories_have_the_same_one_at_the_seam() {
    let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
    let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
    let stale = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
    let donor = state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);
    assert_eq!(stale.1.read(3, 1), donor.1.read(3, 1));

    for has_restarted in [false, true] {
        let (mut archive, mut compared) = Default::default();
        try_fetch(&stale, &mut archive, &mut compared).unwrap();
        let compared = &mut if has_restarted { Compared::default() } else { compared };
        let taken = try_fetch(&donor, &mut archive, compared);
        assert!(taken.is_none(), "a lost key counts as decided");
    }
}

/// The second donor cannot give the first events, so it must not be asked for them.
#[test]
fn a_donor_with_the_same_leader_goes_on_where_the_last_one_ended() {
    let history = [10, 20, 30, 40].map(|at_ms| (at_ms, decide(at_ms)));
    let (mut archive, mut compared) = Default::default();
    try_fetch(&state_after(&history[..3]), &mut archive, &mut compared).unwrap();
    let (books, whole) = state_after(&history);
    let mut tail = MemoryArchive::default();
    tail.skip_to(3);
    whole.read(3, 2).into_iter().for_each(|event| tail.append(event));
    try_fetch(&(books, tail), &mut archive, &mut compared).unwrap();
    assert_eq!(archive.read(1, 4), whole.read(1, 4));
}

/// The first donor has forgotten the lost event, and the second one's books still remember its place.
#[test]
fn events_that_one_donor_has_forgotten_are_not_kept_for_the_next() {
    let history = [
        (10, decide(10)),
        (30, Op::Forget(1)),
        (40, decide(40)),
        (50, decide(50)),
        (60, Op::Forget(31)),
    ];
    let (ahead, behind) = (state_after(&history), state_after(&history[..4]));
    assert_eq!((ahead.1.dropped(), behind.1.dropped()), (1, 0));
    let (_, mut archive) = state_after(&[(10, decide(9))]);
    ahead.1.read(2, 2).into_iter().for_each(|event| archive.append(event));
    let compared = &mut Compared::default();
    try_fetch(&ahead, &mut archive, compared).unwrap();
    let Snapshot { books, .. } = try_fetch(&behind, &mut archive, compared).unwrap();
    assert!(archive.read(1, 1).is_empty() && archive.has_dropped_beyond(books.horizon()));
}

/// The stale donor has forgotten the asker's second event, and has the same third one. Its fourth
/// has the key of that second one. Its books are never saved, and the log then feeds the asker's.
#[test]
fn no_event_is_appended_behind_those_that_the_donor_has_forgotten() {
    let history = [(10, decide(10)), (30, decide(50)), (40, decide(40))];
    let stale = state_after(&[
        (10, decide(10)),
        (30, decide(30)),
        (30, Op::Forget(1)),
        (40, decide(40)),
        (50, decide(50)),
        (60, Op::Forget(31)),
    ]);
    let (_, mut archive) = state_after(&history);
    fetch(&stale, &mut archive);

    let mut books = Books::new(0, 1);
    for (at_ms, op) in history.iter().chain([&(70, decide(70))]) {
        books.apply(op, *at_ms, &mut archive).unwrap();
    }
    let may_lead = !archive.has_dropped_beyond(books.horizon());
    assert!(!may_lead || books.apply(&decide(50), 80, &mut archive).is_err(), "it pays twice");
}

/// The donor falls silent before its pages, and comes back with the books of the other history.
#[test]
fn a_donor_that_has_gone_over_to_another_history_is_compared_again() {
    let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
    let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
    let before = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
    let after = state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);

    let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), MemoryArchive::default());
    let mut first_piece_fits = |term, (books, theirs): &State| {
        let lent = Some((Position { term, index: 1, nonce: 0 }, books));
        let (now, mut snapshot_transfers) =
            (fetch.next_wake(), SnapshotTransfers::new(PIECE_BYTES));
        while let Ok(Some(message)) = fetch.poll(fetch.next_wake().max(now), 1, &archive) {
            if let CatchUp::Ask(ask) = message {
                snapshot_transfers.lend(now, (1, ask), lent);
                break;
            }
        }
        let mut pieces = Vec::new();
        while pieces.is_empty() && snapshot_transfers.next_wake().is_some() {
            snapshot_transfers.poll(now, lent, theirs, |_, piece| pieces.push(piece));
        }
        let Some(CatchUp::Piece(piece)) = pieces.pop() else { panic!("no piece") };
        !piece.contradicts(&archive, &[]) && fetch.take(now, piece, &mut archive).is_ok()
    };
    assert!(first_piece_fits(1, &before));
    assert!(!(0..2).all(|_| first_piece_fits(2, &after)), "a lost key counts as decided");
}

/// Gives its events only in the background.
struct OnDisk(MemoryArchive);

impl Archive for OnDisk {
    fn last(&self) -> u64 {
        self.0.last()
    }

    fn append(&mut self, event: Event) {
        self.0.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.0.skip_to(first);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.0.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.0.read(from, limit)
    }

    fn read_from_memory(&self, _query: &Query) -> Option<Vec<Event>> {
        None
    }
}

/// The donor's read outlasts a stream and a leader. The next donor has that leader's lost commits.
#[test]
fn a_piece_that_outlasts_its_stream_has_no_events_of_later_books() {
    let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
    let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
    let (before, _) = state_after(std::slice::from_ref(&shared));
    let stale = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
    let (after, theirs) =
        state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);

    let (now, theirs, mut pieces) = (Instant::now(), OnDisk(theirs), Vec::new());
    let (mut fetch, mut snapshot_transfers) =
        (Fetch::new(0, now, 0), SnapshotTransfers::new(PIECE_BYTES));
    for (term, books, polls) in [(1, &before, 1), (2, &after, 4)] {
        let lent = Some((Position { term, index: term, nonce: 0 }, books));
        let CatchUp::Ask(ask) = fetch.open_stream(1, &MemoryArchive::default()) else {
            unreachable!()
        };
        snapshot_transfers.lend(now, (1, ask), lent);
        (0..polls)
            .for_each(|_| snapshot_transfers.poll(now, lent, &theirs, |_, it| pieces.push(it)));
    }
    let CatchUp::Piece(piece) = pieces.remove(0) else { panic!("no piece") };
    let mut archive = MemoryArchive::default();
    assert_eq!((piece.stream, piece.position.term), (2, 1));
    assert!(fetch.take(now, piece, &mut archive).is_ok());

    try_fetch(&stale, &mut archive, &mut fetch.compared).unwrap();
    assert_eq!(archive.read(1, 3), stale.1.read(1, 3), "the books are of another history");
}

/// The books on offer, as a term, an index and a last event. Then the first and last event sent.
type Offer = ((u64, u64, u64), (u64, u64));

/// Opens a stream and takes these pieces, each of which fits. Gives the event that it asked from.
fn take_stream(fetch: &mut Fetch, archive: &mut MemoryArchive, offers: &[Offer]) -> u64 {
    let CatchUp::Ask(ask) = fetch.open_stream(1, &MemoryArchive::default()) else { unreachable!() };
    let (_, all) = state_after(&(1..10).map(|it| (it, decide(it))).collect::<Vec<_>>());
    for (number, &((term, index, last_event), (first, last))) in (0..).zip(offers) {
        let events = all.read(first, (last + 1 - first) as usize);
        let slices = vec![postcard::to_stdvec(&events).unwrap().into()];
        let content = Content::Events { first, oldest: number == 0, leader: None, slices };
        let (position, seam) = (Position { term, index, nonce: 0 }, Seam::default());
        let piece = Piece { stream: ask.stream, number, seam, position, last_event, content };
        assert!(fetch.take(Instant::now(), piece, archive).is_ok());
    }
    ask.last_event
}

/// After these streams, where would the next begin?
fn compared_after(mut archive: MemoryArchive, streams: &[&[Offer]]) -> u64 {
    let mut fetch = Fetch::new(0, Instant::now(), 0);
    streams.iter().for_each(|offers| _ = take_stream(&mut fetch, &mut archive, offers));
    take_stream(&mut fetch, &mut archive, &[])
}

#[test]
fn a_donor_that_lags_behind_the_comparison_is_checked_in_every_piece() {
    let first: &[Offer] = &[((1, 100, 6), (1, 4))];
    for (term, compared) in [(1, 5), (2, 0)] {
        let lagging = &[((1, 50, 2), (5, 4)), ((term, 110, 7), (5, 5))];
        assert_eq!(compared_after(MemoryArchive::default(), &[first, lagging]), compared);
    }
}

#[test]
fn events_that_a_donor_had_forgotten_are_gone_if_it_returns_with_older_books() {
    let (_, archive) = state_after(&[1, 2, 3, 4].map(|it| (it, decide(it))));
    for index in [100, 90] {
        let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), archive.clone());
        take_stream(&mut fetch, &mut archive, &[((1, 100, 6), (3, 4))]);
        assert_eq!(archive.dropped(), 2);
        take_stream(&mut fetch, &mut archive, &[((1, index, 5), (5, 5))]);
        assert_eq!(fetch.compared.last_event, 5);
    }
}

/// The second stream's books part from the first's at index 90, and never reach their index.
#[test]
fn events_of_a_shorter_history_do_not_count_as_compared_with_the_longer() {
    let streams: [&[Offer]; 3] = [
        &[((1, 100, 6), (1, 2))],
        &[((1, 90, 4), (3, 3)), ((2, 95, 6), (4, 6))],
        &[((1, 120, 8), (7, 7))],
    ];
    assert_eq!(compared_after(MemoryArchive::default(), &streams), 0);
}

/// Our log may lead to the earlier books, and then to another leader's than those we have compared with.
#[test]
fn books_that_lack_compared_events_do_not_become_their_source() {
    let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), MemoryArchive::default());
    take_stream(&mut fetch, &mut archive, &[((1, 100, 6), (1, 4))]);
    take_stream(&mut fetch, &mut archive, &[((1, 50, 3), (5, 4))]);
    assert_eq!(fetch.compared.source.map(|it| it.index), Some(100));
    take_stream(&mut fetch, &mut archive, &[((1, 60, 4), (5, 4))]);
    assert_eq!(fetch.compared.source.map(|it| it.index), Some(60));
}

#[test]
fn a_followers_piece_speaks_for_no_leader_until_the_inbox_has_been_empty() {
    let (seam, position) = (Seam::default, Position::default());
    let content = || Content::Nothing;
    let piece = || Piece {
        stream: 1,
        number: 0,
        seam: seam(),
        position,
        last_event: 0,
        content: content(),
    };
    let (mut inbox, archive) = (Inbox::default(), MemoryArchive::default());
    inbox.push(piece(), false);
    inbox.push(piece(), true);
    assert!(inbox.pop(&archive).is_some() && !inbox.is_from_leader());
    assert!(inbox.pop(&archive).is_some());
    inbox.push(piece(), true);
    assert!(inbox.pop(&archive).is_some() && inbox.is_from_leader());
}
