//! A plain payment takes a quicker way through the books than one with a reference, and ends the same.

use proptest::{collection::vec, prelude::*, sample::select};
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, Cap, Fact, Kind, MemoryArchive, Op, Transfer, WalletId,
};

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(id: String, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

/// Wallets 1 to 5 have money. 4 has a hold, 5 is frozen, 6 is closed, 7 has euros, and 8 does not exist.
fn set_up() -> Vec<Op> {
    let post = |id, kind, amount| Op::Post(transfer(id, kind, amount), Acceptance::Durable);
    let mut ops = vec![Op::Open((1..=6).map(wallet).collect())];
    ops.extend((1..=5).map(|id| post(format!("{id}:issue"), Kind::Issue, 100)));
    ops.extend([
        post("4:hold".into(), Kind::Hold { expires_in_ms: 1_000 }, 80),
        Op::Freeze(wallet(5), true),
        Op::Close(wallet(6)),
        Op::OpenAs(vec![wallet(7)], "EUR".parse().unwrap()),
    ]);
    ops
}

proptest! {
    #[test]
    fn a_reference_changes_nothing_else(payments in vec((1..9_u64, 1..9_u64, select(&[0, 1, 30, 100, u64::MAX])), 0..100)) {
        let [plain, referenced] = ["", "order"].map(|reference| {
            let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
            set_up().iter().for_each(|op| books.apply(op, 0, &mut archive).unwrap());
            let results = Vec::from_iter((0..).zip(&payments).map(|(key, &(from, to, amount))| {
                let payment = transfer(format!("{from}:{key}"), Kind::Payment(wallet(to)), amount);
                let payment = payment.with_reference(reference.parse().ok());
                books.apply(&Op::Post(payment, Acceptance::Downgraded(Cap::Age)), key, &mut archive)
            }));
            let mut events = archive.read(1, 1_000);
            for event in &mut events {
                if let Fact::Transfer { transfer, .. } = &mut event.fact {
                    *transfer = transfer.clone().with_reference(None);
                }
            }
            (results, events, books)
        });
        prop_assert!(plain == referenced);
    }
}
