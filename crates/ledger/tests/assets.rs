//! What the books themselves refuse, whatever a leader proposes, and how cuts add each asset up.

use tollgate_ledger::{
    Acceptance, Amount, Asset, AssetTotals, Books, Breach, Kind, MemoryArchive, Op, Totals,
    Transfer, WalletId,
};

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn asset(code: &str) -> Asset {
    code.parse().unwrap_or_default()
}

fn post(id: &str, kind: Kind, amount: u64, code: &str) -> Op {
    let transfer = Transfer::new(id.parse().unwrap(), kind, Amount(amount));
    Op::Post(transfer.with_asset(asset(code)), Acceptance::Durable)
}

/// Shard 0 of two. Wallet 2 had 100 euros, of which 30 are on their way to wallet 1.
fn shard() -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let open = |(id, code)| Op::opening(vec![wallet(id)], asset(code));
    let moves =
        [post("2:a", Kind::Issue, 100, "EUR"), post("2:b", Kind::Payment(wallet(1)), 30, "")];
    for op in [(2, "EUR"), (4, "JPY"), (6, ""), (2, "JPY")].map(open).into_iter().chain(moves) {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    (books, archive)
}

#[test]
fn the_books_let_no_asset_into_a_wallet_of_another() {
    let (mut books, mut archive) = shard();
    let before = books.clone();
    for op in [
        post("2:c", Kind::Payment(wallet(4)), 1, ""),
        post("2:c", Kind::Payment(wallet(6)), 1, ""),
        post("2:c", Kind::Issue, 1, "JPY"),
        post("6:c", Kind::Issue, 1, "EUR"),
        post("2:c", Kind::Redemption, 1, ""),
    ] {
        assert_eq!(books.apply(&op, 0, &mut archive), Err(Breach("a wallet of another asset")));
    }
    let mislabelled = post("2:c", Kind::Payment(wallet(1)), 1, "JPY");
    assert!(books.apply(&mislabelled, 0, &mut archive).is_err());
    assert_eq!(books, before);
}

#[test]
fn one_assets_surplus_hides_no_shortfall_of_another() {
    let mut cuts = [shard().0.cut(), Books::new(1, 2).cut()];
    let totals = Totals::of(&cuts).unwrap();
    assert_eq!(totals.assets[&asset("EUR")], AssetTotals { issued: 100, balances: 70, escrow: 30 });
    assert!(totals.is_balanced() && totals.escrow == 0);

    cuts[0].channels[1].assets.insert(0, asset("JPY"));
    let totals = Totals::of(&cuts).unwrap();
    let expected =
        ["EUR", "JPY"].map(|it| format!("final + escrow is not what was issued in {it}"));
    assert!(totals.findings().eq(expected) && !totals.is_balanced());
}
