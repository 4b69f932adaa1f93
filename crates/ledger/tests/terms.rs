//! The books find the term of every event that they keep, in few reads and with little memory.

use tollgate_ledger::{
    Amount, Archive, Books, Event, Fact, Kind, MemoryArchive, Op, Reason, Term, Transfer,
};

fn begin(books: &mut Books, archive: &mut MemoryArchive, term: Term) {
    books.apply(&Op::Begin(term, [0; 32], term as u32 + 1), 0, archive).unwrap();
}

/// The term of an event, and how many reads it took to find.
fn search(books: &Books, archive: &MemoryArchive, event: u64) -> (Option<Term>, u32) {
    let (mut search, mut reads) = (books.search_term(event), 0);
    while let Some(number) = search.needs() {
        assert!(number > event, "event {number} may be forgotten");
        search.take(&archive.read(number, 1)[0]);
        reads += 1;
    }
    assert!(search.found().is_none_or(|it| u64::from(it.nonce) == it.term + 1));
    (search.found().map(|it| it.term), reads)
}

#[test]
fn every_event_has_its_term_after_any_number_of_leaders() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let mut terms = vec![None];
    for count in 1..=9_000_u64 {
        begin(&mut books, &mut archive, 2 * count);
        for key in 0..count % 3 {
            let id = format!("1:{count}-{key}").parse().unwrap();
            let (kind, amount) = (Kind::Issue, Amount(5));
            let transfer = Transfer::new(id, kind, amount);
            let op = Op::Reject(transfer, Reason::UnknownPayer, None);
            books.apply(&op, 0, &mut archive).unwrap();
        }
        terms.resize(books.last_event() as usize + 1, Some(2 * count));
        if count < 300 || [4_095, 4_096, 4_097, 8_191, 9_000].contains(&count) {
            for (event, term) in (0..).zip(&terms) {
                let (found, reads) = search(&books, &archive, event);
                assert_eq!(found, *term, "event {event} after {count} leaders");
                assert!(reads <= count.ilog2() + 1);
                assert!(reads == 0 || found < Some(2 * count));
            }
        }
    }
}

#[test]
fn the_books_stay_small_however_many_leaders_they_have_had() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    (1..1 << 17).for_each(|term| begin(&mut books, &mut archive, term));
    // The table of the latest terms takes nine bytes for each.
    assert!(books.page(0).len() < 4_096 * 9 + 300);
}

#[test]
fn restored_books_know_the_terms_of_their_own_events_and_of_no_others() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    (1..=7).for_each(|term| begin(&mut books, &mut archive, term));
    let lineage = books.lineage();
    books.forget_terms();
    assert_eq!(books.lineage(), lineage);

    (8..=40).for_each(|term| begin(&mut books, &mut archive, term));
    for event in 1..=40 {
        assert_eq!(search(&books, &archive, event).0, Some(event).filter(|&it| it > 7));
    }
}

#[test]
fn the_event_that_begins_a_term_in_an_earlier_backup_keeps_its_bytes() {
    let (bytes, event) =
        ([0, 1, 9], Event { by: Default::default(), at_ms: 0, fact: Fact::Term(9, 0, Vec::new()) });
    assert_eq!(postcard::from_bytes::<Event>(&bytes).unwrap(), event);
    assert_eq!(postcard::to_stdvec(&event).unwrap(), bytes);
}
