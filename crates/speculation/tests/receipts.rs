//! A peer whose books are not what they should be may halt a channel, but not this shard's leader.

use std::time::{Duration, Instant};

use tollgate_ledger::{
    Amount, Attempt, Books, Head, Kind, MemoryArchive, Op, Reason, Receipt, Return, Transfer,
};
use tollgate_speculation::{Caps, Limits, Mode, Offer, OutOfSequence, Speculation};

/// Shard 0 of two, with the wallets 2 and 4.
fn shard() -> (Books, Speculation) {
    let mut books = Books::new(0, 2);
    let open = Op::Open(vec!["2".parse().unwrap(), "4".parse().unwrap()]);
    books.apply(&open, 0, &mut MemoryArchive::default()).unwrap();
    let speculation = speculation(&books);
    (books, speculation)
}

fn speculation(books: &Books) -> Speculation {
    let limits =
        Limits { caps: Caps::default(), window: 8, pending_timeout: Duration::from_secs(5) };
    Speculation::new(1, limits, books)
}

fn payment(id: &str, payee: &str, amount: u64) -> Transfer {
    let kind = Kind::Payment(payee.parse().unwrap());
    Transfer { id: id.parse().unwrap(), kind, amount: Amount(amount) }
}

fn first_receipt(
    transfer: Transfer,
    attempt: Option<Attempt>,
    returned: Option<Return>,
) -> Receipt {
    Receipt { head: Head::default().then(&transfer, returned), transfer, attempt, returned }
}

#[test]
fn the_refund_of_a_receipt_that_was_never_sent_is_not_proposed() {
    let (books, mut speculation) = shard();
    let returned = Return { of: 1, reason: Reason::UnknownPayee };
    let receipt = first_receipt(payment("2:a", "1", 5), None, Some(returned));
    assert_eq!(speculation.receive(Instant::now(), &books, (1, 1), receipt), Err(OutOfSequence));
    assert_eq!(speculation.effects.ops, []);
}

#[test]
fn a_receipt_for_less_than_its_offer_reverts_what_spent_the_offer() {
    let ((books, mut speculation), now) = (shard(), Instant::now());
    let attempt = Attempt { term: 1, number: 1 };
    speculation.outlet_mut(1).allow(Amount(100));
    speculation.show(
        now,
        &books,
        1,
        Offer { attempt, transfer: payment("1:a", "2", 50), depth: 1 },
    );
    speculation.submit(
        now,
        &books,
        &payment("2:b", "4", 50),
        Mode { instant: true, ..Mode::default() },
    );

    let receipt = first_receipt(payment("1:a", "2", 5), Some(attempt), None);
    speculation.receive(now, &books, (1, 1), receipt).unwrap();
    speculation.unwind(now, &books);
    assert!(matches!(speculation.effects.ops[..], [Op::Credit { .. }, Op::Revert(..)]));
}

/// Its successor has sent the money on, and a third shard that knows no better sends it back here.
#[test]
fn a_deposed_leader_survives_being_paid_the_money_that_it_thinks_it_has() {
    let ((mut books, _), now, most) = (shard(), Instant::now(), u64::MAX - 2);
    let first = first_receipt(payment("1:a", "2", most), None, None);
    let credit = Op::Credit { source: 1, term: 1, receipt: first.clone() };
    books.apply(&credit, 0, &mut MemoryArchive::default()).unwrap();

    for payee in ["2", "4"] {
        let mut speculation = speculation(&books);
        let again = payment("1:b", payee, most);
        let again =
            Receipt { head: first.head.then(&again, None), transfer: again, ..first.clone() };
        speculation.receive(now, &books, (1, 1), again).unwrap();
        let mode = Mode::default();
        speculation.submit(now, &books, &payment("2:c", "4", most), mode);
        speculation.submit(now, &books, &payment("4:c", "2", most), mode);
        speculation.view("2".parse().unwrap(), Amount(most), 1);
    }
}

/// Ending a hold on elections sets the lease's end to the present, however long ago it really was.
#[test]
fn a_lease_is_over_at_its_end() {
    let ((_, mut speculation), now) = (shard(), Instant::now());
    speculation.set_lease(Some(now));
    assert!(!speculation.has_lease(now));
}
