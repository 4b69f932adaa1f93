//! The books apply a group whole, or not at all, whatever a leader proposes.

use proptest::{collection::vec, prelude::*};
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, Breach, Capture, Kind, Membership, MemoryArchive, Op,
    Reason, Stage, Transfer, VERSION_19, WalletId, group_flaw,
};

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(id: &str, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn post(transfer: Transfer) -> Op {
    Op::Post(transfer, Acceptance::Durable)
}

fn joined(members: &[Transfer]) -> Vec<(Transfer, Acceptance)> {
    let places = Membership::all(&members[0].id, members.len());
    let join = |(it, place): (&Transfer, _)| it.clone().with_membership(Some(place));
    members.iter().zip(places).map(join).map(|it| (it, Acceptance::Durable)).collect()
}

const HOLD: Kind = Kind::Hold { expires_in_ms: 1_000 };

/// Wallets 2, 4 and 6 have 10 each, and a hold on 5 of it. Odd ones are on another shard.
fn books() -> (Books, MemoryArchive) {
    let stage = Stage { accepted: VERSION_19, active: VERSION_19 };
    let mut ops = vec![Op::Upgrade(stage), Op::Open([2, 4, 6].map(wallet).into())];
    for id in [2, 4, 6] {
        ops.push(post(transfer(&format!("{id}:fund"), Kind::Issue, 10)));
        ops.push(post(transfer(&format!("{id}:cart"), HOLD, 5)));
    }
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    ops.iter().for_each(|op| books.apply(op, 0, &mut archive).unwrap());
    (books, archive)
}

fn member((index, (payer, payee, amount, form)): (usize, (u64, u64, u64, u8))) -> Transfer {
    let (id, cart) = (format!("{}:{index}", 2 * payer), "cart".parse().unwrap());
    let payment = transfer(&id, Kind::Payment(wallet(payee)), amount);
    match form {
        0 => transfer(&id, HOLD, amount),
        1 => transfer(&id, HOLD, amount).taking_over(cart, true),
        2 | 3 => payment.with_capture(Some(Capture { hold: cart, keep: form == 2 })),
        _ => payment,
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_group_does_what_its_members_would_one_by_one_or_else_nothing(
        terms in vec((1..4_u64, 1..7_u64, 1..8_u64, 0..9_u8), 1..6),
    ) {
        let members = Vec::from_iter(terms.into_iter().enumerate().map(member));
        let ((mut books, mut archive), (mut alone, mut its_archive)) = (books(), books());
        let is_allowed = group_flaw(members.iter()).is_none()
            && members.iter().all(|it| alone.apply(&post(it.clone()), 0, &mut its_archive).is_ok());
        let before = (books.clone(), archive.last());
        prop_assert_eq!(books.apply(&Op::Group(joined(&members)), 0, &mut archive).is_ok(), is_allowed);
        if is_allowed {
            let money = |books: &Books| [2, 4, 6].map(|id| (books.wallet(wallet(id)).copied(), books.unheld(wallet(id))));
            prop_assert_eq!(money(&books), money(&alone));
        } else {
            prop_assert_eq!((books, archive.last()), before);
        }
    }
}

#[test]
fn no_op_posts_a_part_of_a_group() {
    let (mut books, mut archive) = books();
    let pay = |id| transfer(id, Kind::Payment(wallet(6)), 1);
    let members = joined(&[pay("2:a"), pay("4:a")]);
    for (op, why) in [
        (post(members[0].0.clone()), "a member without its group"),
        (Op::Group(members[..1].into()), "a member of another group"),
        (Op::Group(joined(&[pay("2:a"), pay("4:fund")])), "an ID decided twice"),
        (Op::Group(Vec::new()), "a flawed group"),
    ] {
        assert_eq!(books.apply(&op, 0, &mut archive), Err(Breach(why)));
    }
    assert_eq!(books.unheld(wallet(6)), Amount(5));
}

#[test]
fn a_member_keeps_its_bytes() {
    let pay = |id| transfer(id, Kind::Payment(wallet(6)), 1);
    let (member, _) = joined(&[pay("2:a"), pay("4:b")]).remove(0);
    let failed = member.failed_by(&pay("4:b").id, Reason::PayerFrozen);
    let bytes = [2, 1, 1, b'a', 3, 0, 6, 1, 6, 2, 1, 1, b'a', 0, 2, 1, 4, 1, 1, b'b', 1, 21];
    assert_eq!(postcard::to_stdvec(&failed).unwrap(), bytes);
}
