//! What the rulebook says of a transfer, with the books as its view.

use tollgate_ledger::{
    Acceptance, Amount, Asset, Books, Capture, Kind, MemoryArchive, Op, Reason, Transfer, WalletId,
    rules::{HoldChange, plan},
};

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(id: &str, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn pay(from: u64, to: u64, amount: u64) -> Transfer {
    transfer(&format!("{from}:k"), Kind::Payment(wallet(to)), amount)
}

fn hold(id: &str, amount: u64) -> Transfer {
    transfer(id, Kind::Hold { expires_in_ms: 1_000 }, amount)
}

fn capture(payment: Transfer, hold: &str, keep: bool) -> Transfer {
    payment.with_capture(Some(Capture { hold: hold.parse().unwrap(), keep }))
}

fn take_over(from: u64, amount: u64, may_grow: bool) -> Transfer {
    hold(&format!("{from}:k"), amount).taking_over("cart".parse().unwrap(), may_grow)
}

fn euro() -> Asset {
    "EUR".parse().unwrap()
}

/// Wallets 2 and 4 have 100 each, and a hold on 60 of it. 4 is frozen, 6 is closed, 8 has euros,
/// 10 does not exist, and odd ones are on another shard.
fn books() -> Books {
    let post = |transfer| Op::Post(transfer, Acceptance::Durable);
    let mut ops = vec![Op::Open([2, 4, 6].map(wallet).into()), Op::OpenAs(vec![wallet(8)], euro())];
    for id in [2, 4] {
        ops.push(post(transfer(&format!("{id}:fund"), Kind::Issue, 100)));
        ops.push(post(hold(&format!("{id}:cart"), 60)));
    }
    ops.extend([Op::Freeze(wallet(4), true), Op::Close(wallet(6))]);
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    ops.iter().for_each(|op| books.apply(op, 0, &mut archive).unwrap());
    books
}

#[test]
fn a_transfer_that_breaks_several_rules_is_refused_for_the_first() {
    let books = books();
    for (transfer, reason) in [
        (pay(10, 6, 500), Reason::UnknownPayer),
        (pay(6, 10, 500), Reason::PayerClosed),
        (transfer("4:k", Kind::Redemption, 500).with_asset(euro()), Reason::AssetMismatch),
        (pay(4, 10, 500), Reason::UnknownPayee),
        (pay(4, 6, 500), Reason::PayeeClosed),
        (pay(4, 8, 500), Reason::AssetMismatch),
        (capture(pay(4, 1, 500), "other", false), Reason::PayerFrozen),
        (take_over(4, 1, true), Reason::PayerFrozen),
        (capture(pay(2, 1, 500), "other", false), Reason::HoldNotActive),
        (capture(pay(2, 1, 61), "cart", false), Reason::ExceedsHold),
        (take_over(2, 61, false), Reason::ExceedsHold),
        (take_over(2, 101, true), Reason::InsufficientFunds),
        (pay(2, 1, 41), Reason::InsufficientFunds),
        (transfer("6:k", Kind::Issue, u64::MAX), Reason::PayeeClosed),
        (transfer("4:k", Kind::Issue, u64::MAX), Reason::SupplyLimit),
    ] {
        assert_eq!(plan(&books, &transfer), Err(reason), "{transfer:?}");
    }
}

#[test]
fn a_plan_takes_free_money_only_for_what_no_hold_covers() {
    let books = books();
    let change =
        |kept, released| Some(HoldChange { kept: Amount(kept), released: Amount(released) });
    for (transfer, from_free, hold) in [
        (pay(2, 1, 40), 40, None),
        (hold("2:k", 40), 40, None),
        (transfer("4:k", Kind::Issue, 5), 0, None),
        (capture(pay(2, 1, 50), "cart", true), 0, change(10, 0)),
        (capture(pay(2, 1, 50), "cart", false), 0, change(0, 10)),
        (take_over(4, 50, false), 0, change(0, 60)),
        (take_over(2, 100, true), 40, change(0, 60)),
    ] {
        let planned = plan(&books, &transfer).map(|it| (it.from_free, it.hold));
        assert_eq!(planned, Ok((Amount(from_free), hold)), "{transfer:?}");
    }
}
