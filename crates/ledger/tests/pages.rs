//! Whatever numbers and keys clients pick, the pages of the books stay about equal in size.

use tollgate_ledger::{
    Acceptance, Amount, Binder, Books, Kind, MemoryArchive, Op, PAGES, Stretch, Transfer, WalletId,
};

const WALLETS: usize = 100_000;

/// Shard 0 of two, with this secret, after `ops`.
fn books(secret: u8, ops: impl IntoIterator<Item = Op>) -> Books {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [Op::Begin(1, [secret; 32], 0)].into_iter().chain(ops) {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    books
}

fn open(numbers: impl Iterator<Item = u64>) -> Op {
    Op::Open(numbers.filter_map(WalletId::new).take(WALLETS).collect())
}

/// Payments to the other shard, with the longest keys that there are, which stay in escrow.
fn escrow(payments: u64) -> impl Iterator<Item = Op> {
    let post = |key: u64, kind, amount| {
        let id = format!("2:{key:064}").parse().unwrap();
        Op::Post(Transfer::new(id, kind, Amount(amount)), Acceptance::Durable)
    };
    let pay = move |key| post(key, Kind::Payment(WalletId::new(1).unwrap()), 1);
    [open([2].into_iter()), post(0, Kind::Issue, payments)]
        .into_iter()
        .chain((1..=payments).map(pay))
}

fn sizes(books: &Books) -> Vec<usize> {
    (0..PAGES).map(|number| books.page(number).len()).collect()
}

#[track_caller]
fn assert_even(books: &Books) {
    let sizes = sizes(books);
    let (largest, mean) = (*sizes.iter().max().unwrap(), sizes.iter().sum::<usize>() / PAGES);
    assert!(largest < 2 * mean, "one page has {largest} bytes, and the mean is {mean}");
}

fn bind(page: impl Fn(usize) -> Vec<u8>) -> Books {
    let mut binder = Binder::default();
    (0..PAGES).for_each(|number| binder.add(&page(number)).unwrap());
    binder.finish().unwrap()
}

#[test]
fn evenly_spaced_wallet_numbers_do_not_crowd_a_page() {
    // Multiples of this one all collide under Fibonacci hashing.
    const INVERSE_OF_GOLDEN_RATIO: u64 = 0xF1DE_83E1_9937_733D;
    for step in [2, 64, 1 << 32, 1 << 46, INVERSE_OF_GOLDEN_RATIO.wrapping_mul(2)] {
        assert_even(&books(1, [open((1..).map(|count| step.wrapping_mul(count)))]));
    }
}

/// Anybody can run a cluster of their own, and see which numbers share a page there.
#[test]
fn wallets_that_share_a_page_on_one_cluster_do_not_on_another() {
    let rehearsal = books(1, [open((1..).map(|count| 2 * count))]);
    let neighbours = || open(rehearsal.wallets().take(WALLETS / 10).map(|(id, _)| id.get()));
    let pages_used = |secret| {
        sizes(&books(secret, [neighbours()])).into_iter().filter(|&bytes| bytes > 1).count()
    };
    assert!(pages_used(1) < PAGES / 8);
    assert!(pages_used(2) > PAGES * 7 / 8);
}

#[test]
fn a_backlog_of_receipts_is_spread_over_the_pages_and_comes_back_in_order() {
    let books = books(1, escrow(20_000));
    assert_even(&books);
    assert!(bind(|number| books.page(number)) == books);
}

#[test]
fn the_digest_covers_the_receipts() {
    let ours = books(1, escrow(1));
    let theirs = bind(|number| {
        let mut page = ours.page(number);
        // The receipt is the last thing in the last page, and its last byte says `refunded`.
        *page.last_mut().unwrap() |= u8::from(number == PAGES - 1);
        page
    });
    let digest = |books: Books| books.cut().digest;
    assert_ne!(digest(ours), digest(theirs));
}

/// A replica that catches up may get one page from one peer and the next from another.
#[test]
fn every_replica_puts_a_wallet_in_the_same_page() {
    let applied = books(1, [open((1..).map(|count| 2 * count))]);
    let fetched = bind(|number| applied.page(number));
    assert!(bind(|number| [&applied, &fetched][number % 2].page(number)) == applied);
}

/// The simulator relies on it to repeat a run.
#[test]
fn equal_books_have_the_very_same_pages() {
    let [ours, theirs] = [(); 2].map(|()| books(1, [open((1..).map(|count| 2 * count))]));
    assert!((0..PAGES).all(|number| ours.page(number) == theirs.page(number)));
}

#[test]
fn the_starts_of_terms_travel_with_the_books() {
    let before = books(1, (2..=5_000).map(|term| Op::Begin(2 * term, [0; 32], 0)));
    let after = bind(|number| before.page(number));
    assert!(after == before);
    assert_eq!(after.last_leader(), (10_000, 0));
}

#[test]
fn so_do_the_lineages_and_an_older_one_replaces_none() {
    let stretch = |term, end| Stretch { term, nonce: 7, end };
    let theirs = vec![stretch(5, None), stretch(3, Some(20))];
    let before = books(
        1,
        [
            Op::Succeed(stretch(1, Some(9))),
            Op::Begin(2, [0; 32], 7),
            Op::Witness(1, 5, 30),
            Op::Lineage(1, theirs.clone()),
            Op::Lineage(1, vec![stretch(3, None)]),
        ],
    );
    let after = bind(|number| before.page(number));
    assert!(after == before);
    assert_eq!(after.lineage(), [stretch(2, None), stretch(1, Some(9))]);
    assert_eq!(after.lineage_of(1), theirs);
}

/// Bugs 690 and 691.
#[test]
fn their_size_is_known_from_the_books_and_from_the_first_pages_whatever_they_hold() {
    let hold = |key: u64| {
        let (id, kind) = (format!("2:{key:064}").parse().unwrap(), Kind::Hold { expires_in_ms: 1 });
        Op::Post(Transfer::new(id, kind, Amount(1)), Acceptance::Durable)
    };
    let holds = escrow(50_000).take(2).chain((1..=50_000).map(hold));
    for books in [books(1, escrow(50_000)), books(1, holds)] {
        let mut binder = Binder::default();
        (0..PAGES / 8).for_each(|number| binder.add(&books.page(number)).unwrap());
        let expected = binder.expected_footprint().unwrap();
        let (bytes, size) = (sizes(&books).iter().sum::<usize>() as u64, books.size_in_wallets());
        assert!(books.page_bytes().abs_diff(bytes) < bytes / 10);
        assert!(expected.page_bytes.abs_diff(bytes) < bytes / 10);
        assert!(expected.size_in_wallets.abs_diff(size) < size / 10 + 10);
    }
}
