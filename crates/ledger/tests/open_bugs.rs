//! Open bugs of `docs/known-issues.md` that the books alone can show.

use tollgate_ledger::{
    Acceptance, Amount, Books, Kind, MemoryArchive, Op, Stage, Tally, Transfer, VERSION_18,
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

/// Bug 351.
#[test]
#[should_panic(expected = "the books take it")]
fn a_follower_refuses_a_refund_of_a_payment_that_has_nothing_left() {
    let (mut books, mut archive) = funded();
    let mut refund = |id, number| {
        let tally = Tally { number, refundable: Amount::ZERO };
        let acceptance = Acceptance::Refund { tally, attempt: None, downgraded: None };
        let refund = payment(id).with_refund_of(Some("1:paid".parse().unwrap()));
        books.apply(&Op::Post(refund, acceptance), 0, &mut archive)
    };
    refund("2:all", 1).unwrap();
    assert!(refund("2:more", 2).is_err(), "the books take it");
}
