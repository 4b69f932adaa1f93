//! Decisions that no story can stage. Above all, a peer whose books are not what they should be may
//! halt a channel, but not this shard's leader.

use std::time::{Duration, Instant};

use tollgate_ledger::{
    Acceptance, Amount, Archive, Attempt, Books, Capture, Head, Kind, Leg, MemoryArchive, Op,
    Receipt, ShardId, TokenId, Transfer,
};
use tollgate_speculation::{Cap, Limits, Mode, Obstacle, Offer, OtherShards, Speculation, Verdict};

/// Shard 0 of two, with the wallets 2 and 4.
fn shard() -> (Books, Speculation) {
    let mut books = Books::new(0, 2);
    let open = Op::Open(vec!["2".parse().unwrap(), "4".parse().unwrap()]);
    books.apply(&open, 0, &mut MemoryArchive::default()).unwrap();
    let speculation = speculation();
    (books, speculation)
}

fn speculation() -> Speculation {
    let limits = Limits { pending_timeout: Duration::from_secs(5), ..Limits::default() };
    Speculation::new(1, limits)
}

fn payment(id: &str, payee: &str, amount: u64) -> Transfer {
    let kind = Kind::Payment(payee.parse().unwrap());
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn first_receipt(transfer: Transfer, attempt: Option<Attempt>) -> Receipt {
    Receipt { head: Head::default().then(&transfer, None), transfer, attempt, returned: None }
}

const CUT_OFF: ShardId = 2;

/// Every other shard has room, and all but one are linked.
struct Linked;

impl OtherShards for Linked {
    fn has_window(&self, _: &Books, _: ShardId, _: u64) -> bool {
        true
    }

    fn allowance_left(&self, _: ShardId) -> Amount {
        Amount(100)
    }

    fn is_linked(&self, shard: ShardId) -> bool {
        shard != CUT_OFF
    }

    fn reported(&self, _: ShardId) -> u64 {
        0
    }
}

#[test]
fn a_receipt_for_less_than_its_offer_reverts_what_spent_the_offer() {
    let ((books, mut speculation), now) = (shard(), Instant::now());
    let attempt = Attempt { term: 1, number: 1 };
    speculation.show(
        now,
        &books,
        1,
        Offer { attempt, transfer: payment("1:a", "2", 50), depth: 1 },
    );
    speculation.submit(
        now,
        &books,
        &Linked,
        &payment("2:b", "4", 50),
        Mode { instant: true, ..Mode::default() },
    );

    let receipt = first_receipt(payment("1:a", "2", 5), Some(attempt));
    speculation.credit(now, &books, (1, 1), receipt);
    speculation.unwind(now, &books);
    let mut ops = Vec::new();
    speculation.drain_ops(&mut ops);
    assert!(matches!(ops[..], [Op::Credit { .. }, Op::Revert(..)]));
}

/// Its successor has sent the money on, and a third shard that knows no better sends it back here.
#[test]
fn a_deposed_leader_survives_being_paid_the_money_that_it_thinks_it_has() {
    let ((mut books, _), now, most) = (shard(), Instant::now(), u64::MAX - 2);
    let first = first_receipt(payment("1:a", "2", most), None);
    let credit = Op::Credit { source: 1, term: 1, receipt: first.clone() };
    books.apply(&credit, 0, &mut MemoryArchive::default()).unwrap();

    for payee in ["2", "4"] {
        let mut speculation = speculation();
        let again = payment("1:b", payee, most);
        let again =
            Receipt { head: first.head.then(&again, None), transfer: again, ..first.clone() };
        speculation.credit(now, &books, (1, 1), again);
        let mode = Mode::default();
        speculation.submit(now, &books, &Linked, &payment("2:c", "4", most), mode);
        speculation.submit(now, &books, &Linked, &payment("4:c", "2", most), mode);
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

/// Bug 324. The wallet may be opened while the split waits, and must not be declined for want of its leg.
#[test]
fn a_leg_to_an_unopened_wallet_is_expected_for_as_long_as_its_split_is_dependent() {
    for is_funded in [true, false] {
        let ((books, mut speculation), now) = (shard(), Instant::now());
        let (attempt, funding) = (Attempt { term: 1, number: 1 }, payment("1:a", "2", 50));
        speculation.show(now, &books, 1, Offer { attempt, transfer: funding.clone(), depth: 1 });
        let legs = ["4", "6"].map(|to| Leg { to: to.parse().unwrap(), amount: Amount(25) });
        let split = Transfer::split("2:b".parse().unwrap(), legs.into());
        speculation.submit(now, &books, &Linked, &split, Mode { instant: true, ..Mode::default() });
        assert_eq!(Vec::from_iter(speculation.unshown(legs[1].to)), [(0, Amount(25))]);

        if is_funded {
            speculation.credit(now, &books, (1, 1), first_receipt(funding, Some(attempt)));
        } else {
            speculation.withdraw(&books, 1, attempt);
            speculation.unwind(now, &books);
        }
        assert_eq!(speculation.unshown(legs[1].to).count(), 0);
    }
}

#[test]
fn a_dependent_debit_and_a_freeze_that_waits_keep_their_tokens() {
    let ((mut books, mut speculation), now) = (shard(), Instant::now());
    let [shop, operator, mint] = [1, 2, 3].map(|byte| TokenId::of(&[byte; 32]));
    let (attempt, funding) = (Attempt { term: 1, number: 1 }, payment("1:a", "2", 50));
    speculation.show(now, &books, 1, Offer { attempt, transfer: funding.clone(), depth: 1 });
    let mode = Mode { instant: true, by: shop, ..Mode::default() };
    speculation.submit(now, &books, &Linked, &payment("2:b", "4", 50), mode);
    assert!(speculation.drain_for_freeze("2".parse().unwrap(), now));
    let issue = Transfer::new("4:c".parse().unwrap(), Kind::Issue, Amount(1));
    speculation.submit(now, &books, &Linked, &issue, Mode { by: mint, ..Mode::default() });
    speculation.credit(now, &books, (1, 1), first_receipt(funding, Some(attempt)));
    assert!(!speculation.drain_for_freeze("2".parse().unwrap(), now));
    speculation.freeze("2".parse().unwrap(), true, operator);

    let (mut ops, mut archive) = (Vec::new(), MemoryArchive::default());
    speculation.drain_ops(&mut ops);
    ops.iter().for_each(|op| books.apply(op, 0, &mut archive).unwrap());
    let tokens = Vec::from_iter(archive.read(1, 9).iter().map(|event| event.by));
    assert_eq!(tokens, [mint, TokenId::default(), shop, operator]);
}

#[test]
fn a_freeze_that_was_given_up_is_never_proposed() {
    let ((mut books, mut speculation), now) = (shard(), Instant::now());
    let (attempt, funding) = (Attempt { term: 1, number: 1 }, payment("1:a", "2", 50));
    speculation.show(now, &books, 1, Offer { attempt, transfer: funding.clone(), depth: 1 });
    let (wallet, mode) = ("2".parse().unwrap(), Mode { instant: true, ..Mode::default() });
    speculation.submit(now, &books, &Linked, &payment("2:b", "4", 30), mode);
    assert!(speculation.drain_for_freeze(wallet, now));
    speculation.credit(now, &books, (1, 1), first_receipt(funding, Some(attempt)));
    speculation.end_abandoned_drains(now);
    speculation.submit(now, &books, &Linked, &payment("2:c", "4", 20), mode);

    let (mut ops, mut archive) = (Vec::new(), MemoryArchive::default());
    speculation.drain_ops(&mut ops);
    ops.iter().for_each(|op| books.apply(op, 0, &mut archive).unwrap());
    assert!(!books.is_frozen(wallet));
    assert_eq!(books.wallet(wallet).unwrap().balance, Amount(0));
}

#[test]
fn an_asset_that_was_only_redeemed_here_takes_no_place() {
    let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
    let transfer = |id: &str, kind, asset: &str| {
        Transfer::new(id.parse().unwrap(), kind, Amount(5)).with_asset(asset.parse().unwrap())
    };
    let open =
        |id: &str, asset: &str| Op::opening(vec![id.parse().unwrap()], asset.parse().unwrap());
    let receipt = first_receipt(transfer("1:a", Kind::Payment("2".parse().unwrap()), "P"), None);
    let redemption = Op::Post(transfer("2:a", Kind::Redemption, "P"), Acceptance::Durable);
    for op in
        [open("2", "P"), open("4", "EUR"), Op::Credit { source: 1, term: 1, receipt }, redemption]
    {
        books.apply(&op, 0, archive).unwrap();
    }
    let mut speculation = Speculation::new(1, Limits { assets_max: 1, ..Limits::default() });
    let verdicts = [("4:b", "EUR"), ("2:b", "P")].map(|(id, asset)| {
        let issue = transfer(id, Kind::Issue, asset);
        speculation.submit(Instant::now(), &books, &Linked, &issue, Mode::default())
    });
    assert_eq!(verdicts, [Verdict::Posted, Verdict::Rejected]);
}

#[test]
fn only_what_depends_on_a_doubtful_time_waits() {
    let (mut books, archive, now) =
        (Books::new(0, 2), &mut MemoryArchive::default(), Instant::now());
    let new = |id: &str, kind, amount| Transfer::new(id.parse().unwrap(), kind, Amount(amount));
    let hold = |id, expires_in_ms| new(id, Kind::Hold { expires_in_ms }, 5);
    books.apply(&Op::Open(vec!["2".parse().unwrap()]), 0, archive).unwrap();
    for transfer in [new("2:a", Kind::Issue, 50), hold("2:brief", 5_000), hold("2:long", 50_000)] {
        books.apply(&Op::Post(transfer, Acceptance::Durable), 0, archive).unwrap();
    }
    let mut speculation = Speculation::new(1, Limits { holds_max: 9, ..Limits::default() });
    speculation.set_clock(now, 0);
    speculation.set_clock_doubt(10_000);
    let capture = |id, hold: &str| {
        payment(id, "1", 5).with_capture(Some(Capture { hold: hold.parse().unwrap(), keep: false }))
    };
    let mut submit = |it| speculation.submit(now, &books, &Linked, &it, Mode::default());
    for transfer in [capture("2:b", "brief"), hold("2:c", 50_000)] {
        assert_eq!(submit(transfer), Verdict::Blocked(Obstacle::Expiry));
    }
    for transfer in [capture("2:d", "long"), payment("2:e", "1", 5)] {
        assert_eq!(submit(transfer), Verdict::Posted);
    }
}

#[test]
fn a_payment_is_not_short_of_money_whose_hold_has_expired() {
    let (mut books, mut speculation, now) = (Books::new(0, 2), speculation(), Instant::now());
    let post = |id: &str, kind| {
        Op::Post(Transfer::new(id.parse().unwrap(), kind, Amount(5)), Acceptance::Durable)
    };
    let (open, archive) = (Op::Open(vec!["2".parse().unwrap()]), &mut MemoryArchive::default());
    for op in [open, post("2:a", Kind::Issue), post("2:b", Kind::Hold { expires_in_ms: 900 })] {
        books.apply(&op, 0, archive).unwrap();
    }
    for (wall_ms, obstacle) in [(899, Obstacle::Shortfall), (900, Obstacle::HeldFunds)] {
        speculation.set_clock(now, wall_ms);
        let verdict =
            speculation.submit(now, &books, &Linked, &payment("2:c", "1", 5), Mode::default());
        assert_eq!(verdict, Verdict::Blocked(obstacle));
    }
}

/// A hundred payments are timed, and only the best of many tries counts, so a busy machine does no harm.
#[test]
fn lots_that_cannot_be_spent_do_not_slow_their_wallets_payments() {
    let (books, start) = (shard().0, Instant::now());
    let now = start + Duration::from_secs(1);
    let instant = Mode { instant: true, ..Mode::default() };
    let cost = |count: u64, source, since| {
        let mut speculation = speculation();
        let mut show = |source, number, since| {
            let transfer = payment(&format!("1:{number}"), "2", 1);
            let offer = Offer { attempt: Attempt { term: 1, number }, transfer, depth: 1 };
            speculation.show(since, &books, source, offer);
        };
        (2..2 + count).for_each(|number| show(source, number, since));
        [(1, 1), (1, 30_000), (3, 30_001)]
            .into_iter()
            .for_each(|(source, number)| show(source, number, now));
        let mut pay = |amount| {
            speculation.submit(now, &books, &Linked, &payment("2:a", "4", amount), instant)
        };
        let time = |_| {
            let began = Instant::now();
            (0..100).for_each(|_| assert_eq!(pay(4), Verdict::Capped(Cap::Age)));
            began.elapsed()
        };
        let best = (0..30).map(time).min().unwrap();
        let sound = ["1:1", "1:30000", "1:30001"].map(|id| id.parse().unwrap());
        assert_eq!(pay(3), Verdict::Tentative(sound.into()));
        best
    };
    for (source, since) in [(1, start), (CUT_OFF, now)] {
        let (few, many) = (cost(10, source, since), cost(20_000, source, since));
        assert!(many < 30 * few, "{many:?} against {few:?}, with lots from shard {source}");
    }
}
