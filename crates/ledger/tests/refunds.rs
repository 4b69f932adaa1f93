//! What the books themselves check of a refund.

use tollgate_ledger::{
    Acceptance, Amount, Binder, Books, Breach, Kind, MemoryArchive, Op, PAGES, PartId, Stage,
    Tally, Transfer, VERSION_18,
};

fn transfer(id: &str, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn payment(id: &str) -> Transfer {
    transfer(id, Kind::Payment("1".parse().unwrap()), 5)
}

/// Shard 0 of two, in which wallet 2 has 100.
fn funded() -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let issue = Op::Post(transfer("2:funds", Kind::Issue, 100), Acceptance::Durable);
    for op in [Op::Upgrade(Stage::at(VERSION_18)), Op::Open(vec!["2".parse().unwrap()]), issue] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    (books, archive)
}

fn refund(
    books: &mut Books,
    archive: &mut MemoryArchive,
    id: &str,
    (number, left): (u64, u64),
) -> Result<(), Breach> {
    let tally = Tally { number, refundable: Amount(left) };
    let acceptance = Acceptance::Refund { tally, attempt: None, downgraded: None };
    let refund = payment(id).with_refund_of(Some("1:paid".parse().unwrap()));
    books.apply(&Op::Post(refund, acceptance), 0, archive)
}

/// Bug 351.
#[test]
fn a_follower_refuses_a_refund_of_a_payment_that_has_nothing_left() {
    let (mut books, mut archive) = funded();
    refund(&mut books, &mut archive, "2:all", (1, 0)).unwrap();
    assert!(refund(&mut books, &mut archive, "2:more", (2, 0)).is_err(), "the books take it");
}

#[test]
fn or_one_whose_tally_does_not_follow_from_the_last() {
    let (mut books, mut archive) = funded();
    refund(&mut books, &mut archive, "2:first", (1, 20)).unwrap();
    let taken = [(2, 16), (1, 15), (2, 15)]
        .map(|it| refund(&mut books, &mut archive, "2:next", it).is_ok());
    assert_eq!(taken, [false, false, true]);
    assert_eq!(books.unheld("2".parse().unwrap()), Amount(90));
}

#[test]
fn or_a_first_one_above_a_payment_within_the_shard() {
    let (mut books, mut archive) = funded();
    let [payer, payee] = ["2", "4"].map(|it| it.parse().unwrap());
    let paid = Op::Post(transfer("2:paid", Kind::Payment(payee), 5), Acceptance::Durable);
    let more = Op::Post(transfer("4:funds", Kind::Issue, 100), Acceptance::Durable);
    for op in [Op::Open(vec![payee]), paid, more] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let taken = [(6, 0), (3, 3), (3, 2)].map(|(amount, left)| {
        let tally = Tally { number: 1, refundable: Amount(left) };
        let acceptance = Acceptance::Refund { tally, attempt: None, downgraded: None };
        let refund = transfer("4:back", Kind::Payment(payer), amount);
        let refund = refund.with_refund_of(Some("2:paid".parse().unwrap()));
        books.apply(&Op::Post(refund, acceptance), 0, &mut archive).is_ok()
    });
    assert_eq!(taken, [false, false, true]);
}

/// Bug 457. The leader had accepted the refund just before the retention began.
#[test]
fn a_refund_that_was_not_counted_is_not_allowed_again_by_the_upgrade() {
    let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
    let issue = Op::Post(transfer("2:funds", Kind::Issue, 100), Acceptance::Durable);
    for op in [Op::Open(vec!["2".parse().unwrap()]), issue, Op::Forget(1)] {
        books.apply(&op, 1_000, archive).unwrap();
    }
    refund(&mut books, archive, "2:00000000-0400-7000-8000-000000000000", (1, 0)).unwrap();
    books.apply(&Op::Upgrade(Stage::at(VERSION_18)), 2_000, archive).unwrap();

    let mut binder = Binder::default();
    (0..PAGES).for_each(|number| binder.add(&books.page(number)).unwrap());
    assert_eq!(books.tally(&"1:paid".parse().unwrap(), archive), None);
    assert!(binder.finish().unwrap().bars_refunds(&"1:paid".parse().unwrap()));
}

/// Bug 351. The other shard has vouched for 7.
#[test]
fn a_follower_refuses_a_first_refund_above_its_payment() {
    let voucher = "1:paid".parse::<PartId>().unwrap().voucher("2".parse().unwrap(), Amount(7));
    let is_taken = |of: &str, amount, left| {
        let (mut books, mut archive) = funded();
        let refund = Transfer { amount: Amount(amount), ..payment("2:back") }
            .with_refund_of(of.parse().ok());
        let acceptance = Acceptance::FirstRefund {
            refundable: Amount(left),
            voucher,
            attempt: None,
            downgraded: None,
        };
        books.apply(&Op::Post(refund, acceptance), 0, &mut archive).is_ok()
    };
    assert!(is_taken("1:paid", 5, 2) && is_taken("1:paid~0", 7, 0));
    assert!(!is_taken("1:paid", 8, 0), "the books take it");
    assert!(!is_taken("1:other", 5, 2) && !is_taken("1:paid~1", 5, 2));
    for bit in (0..64).map(|it| 1 << it) {
        assert!(!is_taken("1:paid", 5 ^ bit, 2) && !is_taken("1:paid", 5, 2 ^ bit));
    }
}
