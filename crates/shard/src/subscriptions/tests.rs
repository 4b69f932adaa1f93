use tollgate_ledger::{Amount, Archive, Kind, MemoryArchive, Op};

use super::*;
use crate::context::Sinks;

#[test]
fn a_deposed_leader_shows_nothing_to_a_reader_that_has_seen_its_successor() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    books.apply(&Op::Begin(6, [0; 32], 0), 0, &mut archive).unwrap();
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let cx = &mut sinks.at(now, &books, &archive);
    let (id, payee) = ("1:gift".parse().unwrap(), "2".parse().unwrap());
    let gift = Transfer::new(id, Kind::Payment(payee), Amount(5));

    let shown_after = |event, term| {
        let mut feeds = Subscriptions::new(now, 6, 1);
        let cursor = Cursor { event, term: 0, nonce: 0, notice: (term, 0) };
        let mut reader = feeds.open(cx.now, cursor, None, 10);
        feeds.poll(cx, [(Notice::Pending, gift.clone())]);
        feeds.page(cx, (Vec::new(), event), &mut reader, &mut Cost::default()).len()
    };
    assert_eq!([shown_after(1, 6), shown_after(1, 0)], [1, 1]);
    assert_eq!([shown_after(2, 7), shown_after(2, 0), shown_after(1, 7)], [0, 0, 0]);
}

#[test]
fn a_cursor_is_refused_just_if_its_event_is_of_another_history() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let (id, wallet, payee) = ("1:a".parse(), "1".parse().unwrap(), "2".parse().unwrap());
    let transfer = Transfer::new(id.unwrap(), Kind::Payment(payee), Amount(5));
    let rejection = Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None);
    let begin = |term| Op::Begin(term, [0; 32], 0);
    for op in [begin(3), Op::Open(vec![wallet]), rejection, begin(6), begin(8)] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let shard = (books, archive);

    for wallet in [None, Some(wallet)] {
        let is_refused = |(event, term)| {
            ask(&shard, Cursor { event, term, ..Cursor::default() }, wallet).is_err()
        };
        // The last two are from a successor, and from a reader that does not know the term.
        let sound = [(0, 0), (1, 3), (2, 3), (3, 6), (4, 8), (5, 8), (5, 9), (5, 0)];
        assert_eq!(sound.map(is_refused), [false; 8]);
        assert_eq!([(2, 4), (3, 3), (4, 6), (4, 9), (5, 6)].map(is_refused), [true; 5]);
    }
}

type Shard = (Books, MemoryArchive);

/// Takes a reader's steps until it is answered, although its time is up from the first.
fn ask(shard: &Shard, after: Cursor, wallet: Option<WalletId>) -> Result<Feed, Refusal> {
    ask_while(|_| shard, after, wallet)
}

/// The same of a shard that may change between a query and its step, which each count one tick.
fn ask_while<'a>(
    shard_at: impl Fn(usize) -> &'a Shard,
    after: Cursor,
    wallet: Option<WalletId>,
) -> Result<Feed, Refusal> {
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let (books, archive) = shard_at(0);
    let first_event = books.search_term(u64::MAX).found().unwrap().event;
    let mut feeds = Subscriptions::new(now, books.last_leader().0, first_event);
    let cx = &mut sinks.at(now, books, archive);
    let mut reader = feeds.open(cx.now, after, wallet, 10);
    for tick in (0..100).step_by(2) {
        let query = feeds.query(&shard_at(tick).0, &mut reader);
        let (books, archive) = shard_at(tick + 1);
        let events = query.map(|it| it.run(|from, limit| archive.read(from, limit)));
        let cx = &sinks.at(now + LINGER, books, archive);
        let reply = feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0)?;
        if let Some(Reply::Feed(feed)) = reply {
            return Ok(feed);
        }
    }
    panic!("it is never answered");
}

/// Books with a secret, which is also the nonce of their leader in each of these terms, and three more events in the last.
fn history(secret: u8, terms: impl Iterator<Item = Term>) -> Shard {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let reject = |key| {
        let id = format!("1:{secret}-{key}").parse().unwrap();
        let transfer = Transfer::new(id, Kind::Issue, Amount(5));
        Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None)
    };
    for op in
        terms.map(|term| Op::Begin(term, [secret; 32], secret.into())).chain((0..3).map(reject))
    {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    (books, archive)
}

fn end_of((books, _): &Shard) -> Cursor {
    let mut cursor = Cursor::default();
    skip_to_end(&mut cursor, books);
    cursor
}

/// Whether `shard` refuses a reader that has followed `lost` to its end.
fn refuse_a_reader_of(lost: &Shard, shard: &Shard) -> bool {
    ask(shard, end_of(lost), None) == Err(Refusal::LostHistory)
}

/// The same shard, once it has forgotten all of its events and had 5,000 more leaders.
fn forgetful((mut books, mut archive): Shard) -> Shard {
    let first = books.last_leader().0 + 1;
    let begins = (first..first + 5_000).map(|term| Op::Begin(term, [0; 32], 9));
    books.apply(&Op::Forget(1), 1, &mut archive).unwrap();
    for op in begins.chain([Op::Forget(2)]) {
        books.apply(&op, 2, &mut archive).unwrap();
    }
    archive.forget(books.horizon());
    (books, archive)
}

#[test]
fn a_sound_cursor_goes_on_however_many_leaders_have_followed() {
    let shard = history(1, 1..5_000);
    for event in 1..4_980 {
        let cursor = Cursor { event, term: event, nonce: 1, ..Cursor::default() };
        let Cursor { event: end, term, nonce, .. } = ask(&shard, cursor, None).unwrap().cursor;
        assert_eq!((end, term, nonce), (event + 10, event + 10, 1));
    }
}

#[test]
fn a_cursor_is_checked_although_its_event_and_the_start_of_its_term_are_forgotten() {
    let (ours, shard) = (history(1, 1..4), forgetful(history(1, 1..4)));
    assert_eq!(shard.1.dropped(), 6);
    assert_eq!(ask(&shard, end_of(&ours), None).unwrap().cursor.event, 16);
    assert!(refuse_a_reader_of(&history(2, 1..4), &shard));
    assert_eq!(ask(&shard, Cursor::default(), None), Err(Refusal::Forgotten(6, 3, 1)));
}

#[test]
fn a_reader_that_the_horizon_passes_at_any_step_is_told_where_to_go_on() {
    let (before, after) = (history(1, 1..21), forgetful(history(1, 1..21)));
    let cursor = Cursor { event: 1, term: 1, nonce: 1, ..Cursor::default() };
    let answers: Vec<_> = (0..12)
        .map(|change| ask_while(|tick| if tick < change { &before } else { &after }, cursor, None))
        .collect();
    // Four reads find its term, and the fifth is of its page.
    assert!(answers[..10].iter().all(|it| *it == Err(Refusal::Forgotten(23, 20, 1))));
    assert!(answers[10..].iter().all(Result::is_ok));
}

/// A gateway takes any page as a sign that its start is not among forgotten events.
#[test]
fn a_reader_that_is_dismissed_at_any_step_gets_no_page_before_its_cursor_is_checked() {
    let (books, archive) = &forgetful(history(1, 1..21));
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let cx = &mut sinks.at(now, books, archive);
    for dismissal in 0..20 {
        let (mut feeds, start) =
            (Subscriptions::new(now, 5_020, books.last_event()), Cursor::default());
        let mut reader = feeds.open(cx.now, start, None, 10);
        let answer = (0..20).find_map(|step| {
            if step == dismissal {
                feeds.dismiss();
            }
            let query = feeds.query(books, &mut reader);
            let events = query.map(|it| it.run(|from, limit| archive.read(from, limit)));
            feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0).transpose()
        });
        assert_eq!(answer, Some(Err(Refusal::Forgotten(23, 20, 1))));
    }
}

/// The check goes on after a dismissal, so it must neither show anything nor pass a bad cursor.
#[test]
fn nor_does_a_dismissed_reader_move_on_whenever_the_horizon_passes_it() {
    let (before, after) = (history(1, 1..21), forgetful(history(1, 1..21)));
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let pairs = (0..10).flat_map(|dismissal| (0..14).map(move |change| (dismissal, change)));
    for ((dismissal, change), nonce) in pairs.flat_map(|pair| [(pair, 1), (pair, 2)]) {
        let shard_at = |tick| if tick < change { &before } else { &after };
        let cursor = Cursor { event: 1, term: 1, nonce, notice: (20, 0) };
        let ((books, archive), mut feeds) = (&before, Subscriptions::new(now, 20, 20));
        let cx = &mut sinks.at(now, books, archive);
        let mut reader = feeds.open(cx.now, cursor, None, 10);
        let (mut query, mut answer) = (None, None);
        for tick in 0..100 {
            if tick == dismissal {
                feeds.dismiss();
            }
            let (books, archive) = shard_at(tick);
            if tick % 2 == 0 {
                query = feeds.query(books, &mut reader);
                continue;
            }
            let events = query.take().map(|it| it.run(|from, limit| archive.read(from, limit)));
            let cx = &sinks.at(now, books, archive);
            let reply = feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0);
            if let Some(reply) = reply.transpose() {
                answer = Some((reply, tick >= change));
                break;
            }
        }
        let (answer, is_forgotten) = answer.expect("it is answered");
        let expected = match (is_forgotten, nonce) {
            (true, _) => Err(Refusal::Forgotten(23, 20, 1)),
            (false, 1) => Ok(Reply::Feed(Feed::empty(cursor))),
            (false, _) => Err(Refusal::LostHistory),
        };
        assert_eq!(answer, expected, "dismissed at {dismissal}, and passed at {change}");
    }
}

/// Each shard is perhaps restored, forgets at random, and is asked about every cursor that it
/// could give and about forged ones. Its books change between any two steps of a reader.
#[test]
fn the_check_agrees_with_a_list_of_every_events_leader() {
    for seed in 1..=60_u64 {
        let mut state = seed;
        let mut below = |limit: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % limit
        };
        let (mut books, mut archive) = history(1, 1..2);
        let (mut leaders, mut shards, mut restored) = (vec![(1, 1); 5], Vec::new(), 0);
        let mut leader = (1, 1);
        for at_ms in 1..150 {
            if at_ms == 2 * seed {
                books.forget_terms();
                restored = books.last_event();
            }
            let op = if at_ms == 2 * seed || below(2) == 0 {
                leader = (leader.0 + 1 + below(3), 1 + below(1_000) as u32);
                Op::Begin(leader.0, [1; 32], leader.1)
            } else if below(8 * seed) == 0 {
                Op::Forget(at_ms)
            } else {
                let id = format!("1:00000000-{at_ms:04x}-7000-8000-000000000000");
                let id = id.parse().unwrap();
                let transfer = Transfer::new(id, Kind::Issue, Amount(5));
                Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None)
            };
            books.apply(&op, at_ms, &mut archive).unwrap();
            archive.forget(books.horizon());
            leaders.resize(books.last_event() as usize + 1, leader);
            if at_ms > 120 {
                shards.push((books.clone(), archive.clone()));
            }
        }

        let shard_at = |tick: usize| &shards[tick.min(shards.len() - 1)];
        let leader_of = |event| if event > restored { leaders[event as usize] } else { (0, 0) };
        for event in 1..=shards[0].0.last_event() {
            let (term, nonce) = leaders[event as usize];
            let others = [(term + 1, nonce), (term, nonce + 1), (u64::MAX, u32::MAX)];
            for claim in others.into_iter().chain([(term, nonce)]) {
                let notice = (below(2) * u64::MAX, below(2) * u64::MAX);
                let cursor = Cursor { event, term: claim.0, nonce: claim.1, notice };
                let is_sound = claim == (term, nonce) || event <= restored;
                match ask_while(shard_at, cursor, None) {
                    Ok(Feed { cursor: end, .. }) => {
                        assert!(is_sound, "{cursor:?} passed, with seed {seed}");
                        let leader = (end.term, end.nonce);
                        assert!(end.event <= restored || leader == leader_of(end.event));
                    }
                    Err(Refusal::Forgotten(through, term, nonce)) => {
                        assert!(event < through && (term, nonce) == leader_of(through));
                    }
                    Err(_) => assert!(!is_sound, "{cursor:?} was refused, with seed {seed}"),
                }
            }
        }
        let (event, term) = (u64::MAX, u64::MAX);
        let feed = ask_while(shard_at, Cursor { event, term, ..Cursor::default() }, None);
        assert!(feed.unwrap().items.is_empty());
    }
}

#[test]
fn a_cursor_from_a_lost_history_is_refused_however_many_leaders_have_followed() {
    let lost = history(1, 1..2);
    assert!(refuse_a_reader_of(&lost, &history(1, 1..4_000)));
    assert!(refuse_a_reader_of(&lost, &history(1, 1..5_000)));
}

#[test]
fn a_cursor_is_refused_if_its_shard_has_given_its_term_again() {
    let lost = history(1, 1..2);
    assert!(refuse_a_reader_of(&lost, &history(2, 2..3)));
    assert!(refuse_a_reader_of(&lost, &history(2, 1..2)));
    assert!(!refuse_a_reader_of(&lost, &history(1, 1..2)));
}

#[test]
fn a_wallets_feed_skips_no_event_from_before_it_was_opened() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let (id, payer, payee) = ("1:early".parse(), "1".parse().unwrap(), "2".parse().unwrap());
    let early = Transfer::new(id.unwrap(), Kind::Payment(payee), Amount(5));
    let rejection = Op::Reject(early, tollgate_ledger::Reason::UnknownPayer, None);
    for op in [Op::Begin(6, [0; 32], 0), rejection, Op::Open(vec![payer])] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let cx = &mut sinks.at(now, &books, &archive);
    let mut feeds = Subscriptions::new(now, 6, 1);
    let cursor = Cursor { event: 1, term: 6, nonce: 0, notice: (6, 0) };
    let mut reader = feeds.open(cx.now, cursor, Some(payer), 10);
    let query = feeds.query(&books, &mut reader);
    assert_eq!(query.and_then(|it| it.first()), Some(2), "the rejection is event 2");
}

#[test]
fn a_wallets_reader_gets_its_events_and_all_terms_without_passing_each_of_the_others() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let [quiet, busy] = ["1", "2"].map(|it| it.parse::<WalletId>().unwrap());
    books.apply(&Op::Open(vec![quiet, busy]), 0, &mut archive).unwrap();
    let mut expected = Vec::new();
    for number in 1..=150_000 {
        let (is_term, is_quiet) = (number % 50_000 == 1, number % 7_000 < 2 || number == 100_000);
        let id = format!("{}:{number}", if is_quiet { quiet } else { busy }).parse().unwrap();
        let issue = Transfer::new(id, Kind::Issue, Amount(1));
        let post = Op::Post(issue, tollgate_ledger::Acceptance::Durable);
        let op = if is_term { Op::Begin(number, [0; 32], 1) } else { post };
        books.apply(&op, 0, &mut archive).unwrap();
        expected.extend((is_term || is_quiet).then_some(number));
    }
    let (shard, mut cursor, mut seen, mut pages) =
        ((books, archive), Cursor::default(), Vec::new(), 0);
    while cursor.event < shard.0.last_event() {
        let feed = ask(&shard, cursor, Some(quiet)).unwrap();
        for item in feed.items {
            let FeedItem::Event(number, event) = item else { panic!("{item:?} is no event") };
            assert_eq!(shard.1.read(number, 1), [event]);
            seen.push(number);
        }
        (cursor, pages) = (feed.cursor, pages + 1);
    }
    assert_eq!(seen, expected);
    assert!(pages < 20, "it took {pages} pages");
}
