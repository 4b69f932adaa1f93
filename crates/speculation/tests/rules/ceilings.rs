//! Bug 537. A request that fails either way tells nothing of a capped wallet's balance.

use tollgate_ledger::{Amount, Bounds, Families, Op, Reason, TokenId, TokenLimits, VERSION_20};
use tollgate_speculation::{Cap, Hindrance, Limits, Member, Mode, Obstacle, Verdict};

use super::{Form, Linked, Shard, Step};

/// It may use only wallet 2.
const TIED: [u8; 32] = [7; 32];

/// Wallet 2 has 5,000. Wallets 4 and 6 have a ceiling of 9,000. The first has this `room`, and the second none.
fn shard(room: u64) -> Shard {
    let mut shard = Shard::new(VERSION_20, &[]);
    for (id, amount) in [(2, 5_000), (4, 9_000 - room), (6, 9_000)] {
        shard.lead(&Step::Submit((Form::Issue, id, id, amount), false));
        shard.lead(&Step::Bound(id, Bounds { min: 0, max: (id > 2).then_some(Amount(9_000)) }));
    }
    shard.commit(usize::MAX);
    let own = Some(vec!["2".parse().unwrap()]);
    let limits = TokenLimits { expires_at_ms: None, wallets: own.clone(), read_wallets: own };
    shard.books.apply(&Op::Limit(TIED, limits.into()), 0, &mut shard.archive).unwrap();
    shard.speculation.set_limits(Limits::default());
    shard
}

/// What hinders a group in which wallet 2 pays each of these payees so much.
fn group(room: u64, by: TokenId, payments: &[(u64, u64)]) -> Result<(), (usize, Hindrance)> {
    let mut shard = shard(room);
    let terms = Vec::from_iter(payments.iter().map(|&(to, amount)| (Form::Payment, 2, to, amount)));
    let (group, mode) = (shard.group(&terms), Mode { by, ..Mode::default() });
    let members =
        Vec::from_iter(group.iter().map(|transfer| Member { transfer, mode, refund: None }));
    shard.speculation.submit_group(
        shard.now,
        &shard.books,
        &Linked,
        &members,
        Families::new(Some(2), 2),
    )
}

#[test]
fn a_payment_that_is_short_or_capped_hears_nothing_of_the_ceiling() {
    for room in [1, 8_000] {
        let mut shard = shard(room);
        let mut pay = |amount, instant| {
            let (payment, mode) = (
                shard.transfer((Form::Payment, 2, 4, amount)),
                Mode { instant, ..Mode::default() },
            );
            shard.speculation.submit(shard.now, &shard.books, &Linked, &payment, mode)
        };
        assert_eq!(pay(6_000, false), Verdict::Blocked(Obstacle::Shortfall));
        assert_eq!(pay(2_000, true), Verdict::Capped(Cap::Amount));
        assert_eq!(pay(2_000, false), if room == 1 { Verdict::Rejected } else { Verdict::Posted });
    }
}

/// Bug 598. Its sender can have that value withdrawn, and so pay nothing.
#[test]
fn nor_does_a_strangers_payment_until_the_pending_value_that_it_spends_is_final() {
    let spend = |room, by| {
        let mut shard = shard(room);
        shard.lead(&Step::Submit((Form::Redemption, 2, 2, 5_000), false));
        shard.commit(usize::MAX);
        shard.lead(&Step::Offer(2, 100));
        let payment = shard.transfer((Form::Payment, 2, 4, 50));
        let mode = Mode { instant: true, by, ..Mode::default() };
        (shard.speculation.submit(shard.now, &shard.books, &Linked, &payment, mode), shard)
    };
    for (room, balance) in [(49, 9_000 - 49), (50, 9_000)] {
        let (verdict, mut shard) = spend(room, TokenId::of(&TIED));
        assert!(matches!(verdict, Verdict::Tentative(_)), "{verdict:?} with room for {room}");
        shard.lead(&Step::Commit(usize::MAX));
        assert_eq!(shard.balance(4), balance);
    }
    assert_eq!(spend(49, TokenId::default()).0, Verdict::Rejected);
}

#[test]
fn nor_does_a_group_that_fails_for_another_member() {
    for room in [1, 8_000] {
        for (second, hindrance) in [
            ((8, 1), Hindrance::Rejected(Reason::UnknownPayee)),
            ((1, 5_000), Hindrance::Blocked(Obstacle::Shortfall)),
            ((6, 1), Hindrance::Rejected(Reason::PayeeLimit)),
        ] {
            assert_eq!(group(room, TokenId::of(&TIED), &[(4, 50), second]), Err((1, hindrance)));
        }
    }
}

#[test]
fn a_ceiling_still_rejects_the_whole_group_and_a_token_with_reach_hears_which() {
    let at = |index| Err((index, Hindrance::Rejected(Reason::PayeeLimit)));
    assert_eq!(group(1, TokenId::of(&TIED), &[(1, 5), (4, 50), (1, 5)]), at(1));
    assert_eq!(group(1, TokenId::default(), &[(4, 50), (6, 1)]), at(0));
    assert_eq!(group(50, TokenId::of(&TIED), &[(4, 50), (1, 5)]), Ok(()));
}
