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

/// Bug 433.
#[test]
#[should_panic(expected = "the payment is sent back")]
fn escrow_for_a_wallet_that_the_backup_lacks_is_not_sent_back_during_a_recovery() {
    let (mut payers, mut archive) = funded();
    payers.apply(&Op::Post(payment("2:rent"), Acceptance::Durable), 0, &mut archive).unwrap();
    let receipt = payers.channel(1).outbox[0].receipt.clone();
    let (mut payees, mut archive) = (Books::new(1, 2), MemoryArchive::default());
    payees.begin_recovery();
    for op in [Op::Upgrade(Stage::at(VERSION_18)), Op::Credit { source: 0, term: 1, receipt }] {
        payees.apply(&op, 0, &mut archive).unwrap();
    }
    assert!(payees.channel(0).sent.sequence == 0, "the payment is sent back");
}
