//! Holds and freezes in the books alone, also under the ops that no correct leader would propose.

use tollgate_ledger::{
    Acceptance, Amount, Binder, Books, Breach, Capture, Hold, HoldEnd, Kind, Leg, MemoryArchive,
    Op, PAGES, Stage, Transfer, VERSION_18, WalletId,
};

const NOW_MS: u64 = 1_000;

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(id: &str, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn post(transfer: Transfer) -> Op {
    Op::Post(transfer, Acceptance::Durable)
}

fn hold(id: &str, amount: u64, expires_in_ms: u64) -> Op {
    post(transfer(id, Kind::Hold { expires_in_ms }, amount))
}

fn pay(id: &str, amount: u64) -> Transfer {
    transfer(id, Kind::Payment(wallet(3)), amount)
}

fn capture(payment: Transfer, hold: &str) -> Op {
    post(payment.with_capture(Some(Capture { hold: hold.parse().unwrap(), keep: true })))
}

/// Wallets 1 and 2 have 100 each, and a hold on 60 of it. Wallet 2 is frozen.
fn shard() -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let ops = [
        Op::Begin(1, [7; 32], 1),
        Op::Open([1, 2, 3].map(wallet).into()),
        post(transfer("1:fund", Kind::Issue, 100)),
        post(transfer("2:fund", Kind::Issue, 100)),
        hold("1:cart", 60, 500),
        hold("2:other", 60, 400),
        Op::Freeze(wallet(2), true),
    ];
    ops.iter().for_each(|op| books.apply(op, NOW_MS, &mut archive).unwrap());
    (books, archive)
}

#[test]
fn an_op_that_a_hold_or_a_freeze_forbids_changes_nothing() {
    let release = |id: &str, end| Op::Release(id.parse().unwrap(), end);
    let breaches = [
        (post(pay("1:k", 41)), "a debit of held money"),
        (post(transfer("1:k", Kind::Redemption, 41)), "a debit of held money"),
        (hold("1:k", 41, 1), "a hold on money that is not there"),
        (hold("9:k", 1, 1), "a hold on money that is not there"),
        (hold("1:k", 0, 1), "the amount must be at least 1"),
        (hold("1:k", 1, 0), "a hold lasts from 1 ms to 365 days"),
        (hold("1:k", 1, Hold::LIFETIME_MS_MAX + 1), "a hold lasts from 1 ms to 365 days"),
        (hold("1:cart", 1, 1), "an ID decided twice"),
        (capture(pay("1:k", 61), "cart"), "a capture above its hold"),
        (capture(pay("1:k", 1), "other"), "no such active hold"),
        (capture(transfer("1:k", Kind::Issue, 1), "cart"), "only a payment can capture a hold"),
        (release("1:fund", HoldEnd::Voided), "no such active hold"),
        (release("1:cart", HoldEnd::Captured), "a capture without a payment"),
        (Op::Close(wallet(1)), "closing would destroy money"),
        (post(pay("2:k", 1)), "a debit of a frozen wallet"),
        (capture(pay("2:k", 1), "other"), "a debit of a frozen wallet"),
        (hold("2:k", 1, 1), "a hold on a frozen wallet"),
        (Op::Freeze(wallet(9), true), "no such open wallet"),
    ];
    let (mut books, mut archive) = shard();
    for (op, why) in breaches {
        assert_eq!(books.apply(&op, NOW_MS, &mut archive), Err(Breach(why)));
        assert!(books == shard().0, "{op:?} has changed the books");
    }
}

#[test]
fn a_leg_that_comes_back_returns_to_the_balance_and_not_to_the_hold() {
    let (mut books, mut archive) = shard();
    let legs =
        [(3, 30), (9, 20)].map(|(to, amount)| Leg { to: wallet(to), amount: Amount(amount) });
    let split = Transfer::split("1:k".parse().unwrap(), legs.into());
    books.apply(&capture(split, "cart"), NOW_MS, &mut archive).unwrap();
    assert_eq!(books.hold(&"1:cart".parse().unwrap()).unwrap().remaining, Amount(10));
    assert_eq!(books.unheld(wallet(1)), Amount(60));
}

#[test]
fn the_holds_of_one_wallet_are_spread_over_all_pages_and_read_back() {
    let (mut books, mut archive) = shard();
    let holds = (0..50_000).map(|number| hold(&format!("3:{number}"), 1, 50_000 - number));
    for op in [post(transfer("3:fund", Kind::Issue, 50_000))].into_iter().chain(holds) {
        books.apply(&op, NOW_MS, &mut archive).unwrap();
    }
    let (pages, mut binder) =
        (Vec::from_iter((0..PAGES).map(|it| books.page(it))), Binder::default());
    let sizes = pages[1..].iter().map(Vec::len);
    assert!(sizes.clone().max().unwrap() < 2 * sizes.sum::<usize>() / PAGES);
    pages.iter().for_each(|page| binder.add(page).unwrap());
    assert!(binder.finish().unwrap() == books);
    assert!(books.holds_by_expiry(None).map(|hold| hold.expires_at_ms).is_sorted());
}

#[test]
fn a_copy_keeps_its_holds_and_a_wallet_keeps_no_trace_of_them() {
    let (mut books, mut archive) = shard();
    let copy = books.clone();
    let ends = ["1:cart", "2:other"].map(|id| Op::Release(id.parse().unwrap(), HoldEnd::Expired));
    for op in ends.into_iter().chain([Op::Freeze(wallet(2), false)]) {
        assert!(books.is_frozen(wallet(2)));
        books.apply(&op, NOW_MS, &mut archive).unwrap();
    }
    assert!(books.hold_count() == 0 && books.wallets().all(|(_, wallet)| !wallet.is_restrained()));
    assert!(copy == shard().0);
}

/// A known issue (bug 351). A sound leader that was paused after it had accepted the capture logs the same.
#[test]
#[should_panic(expected = "the books take it")]
fn a_follower_refuses_a_capture_that_came_after_the_expiry() {
    let (mut books, mut archive) = shard();
    books.apply(&Op::Upgrade(Stage::at(VERSION_18)), NOW_MS, &mut archive).unwrap();
    let late_ms = books.hold(&"1:cart".parse().unwrap()).unwrap().expires_at_ms + 100;
    let late = capture(pay("1:late", 10), "cart");
    assert!(books.apply(&late, late_ms, &mut archive).is_err(), "the books take it");
}
