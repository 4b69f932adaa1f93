//! The books on their own, fed ops by hand: also the ops that no correct leader would propose.

use tollgate_ledger::{
    Acceptance, Amount, Archive, Binder, Books, Breach, Cap, Cut, Event, Fact, Kind, Leg,
    MemoryArchive, Op, PAGES, Reason, Receipt, Status, Step, Torn, Totals, Transfer, TransferId,
    WalletId,
};

/// On shard 0 of two.
const ALICE: u64 = 2;
const BOB: u64 = 4;
/// On shard 1. Nobody never opens a wallet.
const CAROL: u64 = 1;
const NOBODY: u64 = 3;

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(from: u64, key: &str, kind: Kind, amount: u64) -> Transfer {
    let id = TransferId { wallet: wallet(from), key: key.parse().unwrap() };
    Transfer::new(id, kind, Amount(amount))
}

fn pay(from: u64, key: &str, to: u64, amount: u64) -> Transfer {
    transfer(from, key, Kind::Payment(wallet(to)), amount)
}

fn post(transfer: Transfer) -> Op {
    Op::Post(transfer, Acceptance::Durable)
}

struct Shard {
    books: Books,
    archive: MemoryArchive,
}

impl Shard {
    /// Both shards, with 100 in Alice's wallet.
    fn pair() -> (Self, Self) {
        let new = |shard| Self { books: Books::new(shard, 2), archive: MemoryArchive::default() };
        let (mut ours, mut theirs) = (new(0), new(1));
        ours.apply(Op::Open(vec![wallet(ALICE), wallet(BOB)])).unwrap();
        ours.apply(post(transfer(ALICE, "fund", Kind::Issue, 100))).unwrap();
        theirs.apply(Op::Open(vec![wallet(CAROL)])).unwrap();
        (ours, theirs)
    }

    fn apply(&mut self, op: Op) -> Result<(), Breach> {
        self.books.apply(&op, 0, &mut self.archive)
    }

    fn peer(&self) -> u16 {
        1 - self.books.shard()
    }

    fn last_receipt(&self) -> Receipt {
        self.books.channel(self.peer()).outbox.back().unwrap().receipt.clone()
    }

    fn credit(&mut self, receipt: Receipt) -> Result<(), Breach> {
        self.apply(Op::Credit { source: self.peer(), term: 1, receipt })
    }

    fn settle(&mut self, with: &Self) -> Result<(), Breach> {
        self.apply(Op::Settle(self.peer(), with.books.channel(with.peer()).report()))
    }

    fn balance(&self, number: u64) -> u64 {
        self.books.wallet(wallet(number)).unwrap().balance.0
    }

    fn status(&self, id: &str) -> Status {
        self.books.outcome(&id.parse().unwrap(), &self.archive).unwrap().1
    }

    fn cut(&self) -> Cut {
        self.books.cut()
    }
}

fn escrow(ours: &Shard, theirs: &Shard) -> u128 {
    let totals = Totals::of(&[ours.cut(), theirs.cut()]).unwrap();
    assert!(totals.is_balanced(), "{totals:?}");
    totals.escrow
}

#[test]
fn a_clone_copies_no_tokens_and_no_acts() {
    let books = Books::new(0, 1);
    let clone = books.clone();
    assert!(std::ptr::eq(books.grants(), clone.grants()));
    assert!(std::ptr::eq(books.token_limits(), clone.token_limits()));
    assert!(std::ptr::eq(books.admin_acts(), clone.admin_acts()));
}

#[test]
fn a_breach_changes_nothing() {
    let table = [
        (post(pay(ALICE, "k", BOB, 101)), "an overdraft"),
        (post(pay(ALICE, "k", CAROL, 101)), "an overdraft"),
        (post(transfer(ALICE, "k", Kind::Redemption, 101)), "an overdraft"),
        (post(pay(ALICE, "fund", BOB, 1)), "an ID decided twice"),
        (
            Op::Reject(pay(ALICE, "fund", BOB, 1), Reason::InsufficientFunds, None),
            "an ID decided twice",
        ),
        (Op::Revert(pay(ALICE, "fund", BOB, 1), Reason::LeaderLost, None), "an ID decided twice"),
        (post(pay(ALICE, "k", BOB, 0)), "the amount must be at least 1"),
        (post(pay(ALICE, "k", ALICE, 1)), "a wallet cannot pay itself"),
        (post(pay(ALICE, "k", 6, 1)), "no such open wallet"),
        (post(pay(6, "k", ALICE, 1)), "no such open wallet"),
        (post(pay(CAROL, "k", ALICE, 1)), "another shard's transfer"),
        (post(transfer(BOB, "k", Kind::Issue, u64::MAX / 2)), "an issue beyond the supply limit"),
        (Op::Open(vec![wallet(8), wallet(CAROL)]), "another shard's wallet"),
        (Op::Close(wallet(ALICE)), "closing would destroy money"),
        (Op::Cut(0), "a checkpoint was cut twice"),
    ];
    for (op, breach) in table {
        let (mut shard, _) = Shard::pair();
        let before = shard.books.clone();
        assert_eq!(shard.apply(op.clone()), Err(Breach(breach)), "{op:?}");
        assert!(shard.books == before, "{op:?} changed the books");
    }
}

#[test]
fn money_crosses_shards_through_escrow_once() {
    let (mut ours, mut theirs) = Shard::pair();
    ours.apply(post(pay(ALICE, "k", CAROL, 30))).unwrap();
    assert_eq!((ours.balance(ALICE), escrow(&ours, &theirs)), (70, 30));

    theirs.credit(ours.last_receipt()).unwrap();
    assert_eq!(theirs.credit(ours.last_receipt()), Err(Breach("a receipt out of sequence")));
    assert_eq!((theirs.balance(CAROL), escrow(&ours, &theirs)), (30, 0));
    assert_eq!(ours.status("2:k"), Status::Debited);

    ours.settle(&theirs).unwrap();
    assert_eq!(ours.status("2:k"), Status::Completed);
}

#[test]
fn an_altered_receipt_is_not_credited() {
    let (mut ours, mut theirs) = Shard::pair();
    ours.apply(post(pay(ALICE, "k", CAROL, 30))).unwrap();
    let altered = Receipt { transfer: pay(ALICE, "k", CAROL, 31), ..ours.last_receipt() };
    assert_eq!(theirs.credit(altered), Err(Breach("a receipt out of sequence")));
}

#[test]
fn a_refund_comes_home_before_its_report_counts() {
    let (mut ours, mut theirs) = Shard::pair();
    ours.apply(post(pay(ALICE, "k", NOBODY, 100))).unwrap();
    theirs.credit(ours.last_receipt()).unwrap();
    assert_eq!(escrow(&ours, &theirs), 100);
    assert_eq!(ours.settle(&theirs), Err(Breach("a settlement before a refund")));
    assert_eq!(ours.apply(Op::Close(wallet(ALICE))), Err(Breach("a refund could lose its home")));

    ours.credit(theirs.last_receipt()).unwrap();
    ours.settle(&theirs).unwrap();
    assert_eq!(ours.status("2:k"), Status::Refunded(Reason::UnknownPayee));
    assert_eq!((ours.balance(ALICE), escrow(&ours, &theirs)), (100, 0));
}

#[test]
fn the_equation_can_fail() {
    let (mut ours, mut theirs) = Shard::pair();
    let forgetful = ours.cut();
    ours.apply(post(pay(ALICE, "k", CAROL, 30))).unwrap();
    theirs.credit(ours.last_receipt()).unwrap();
    assert_eq!(Totals::of(&[forgetful, theirs.cut()]), Err(Torn { from: 0, to: 1 }));

    let richer = Cut { balances: 71, ..ours.cut() };
    assert!(!Totals::of(&[richer, theirs.cut()]).unwrap().is_balanced());
}

#[test]
fn history_is_a_chain_through_the_events() {
    let (mut shard, _) = Shard::pair();
    shard.apply(post(pay(ALICE, "a", BOB, 10))).unwrap();
    shard.apply(Op::Reject(pay(ALICE, "b", BOB, 999), Reason::InsufficientFunds, None)).unwrap();
    shard.apply(post(pay(BOB, "c", CAROL, 5))).unwrap();
    let history = |id| {
        let newest = shard.books.wallet(wallet(id)).unwrap().last_event;
        let earlier = |&number: &u64| shard.archive.read(number, 1)[0].earlier(wallet(id));
        std::iter::successors(Some(newest), |number| earlier(number).filter(|&it| it > 0))
            .collect::<Vec<_>>()
    };
    assert_eq!((history(ALICE), history(BOB)), (vec![3, 2, 1], vec![4, 2]));
}

#[test]
fn each_transfer_that_lost_an_id_is_reverted_once_and_the_decision_stands() {
    let (mut shard, _) = Shard::pair();
    let (resent, other) = (pay(ALICE, "k", BOB, 999), pay(ALICE, "k", CAROL, 10));
    assert!(shard.apply(Op::Supersede(resent.clone())).is_err());
    shard.apply(Op::Reject(resent.clone(), Reason::InsufficientFunds, None)).unwrap();
    let before = shard.books.last_event();
    for lost in [&resent, &other, &resent, &other] {
        shard.apply(Op::Supersede(lost.clone())).unwrap();
    }
    assert_eq!(shard.books.last_event(), before + 2);
    assert_eq!(shard.status("2:k"), Status::Rejected(Reason::InsufficientFunds));

    shard.apply(post(pay(ALICE, "paid", BOB, 10))).unwrap();
    assert!(shard.apply(Op::Supersede(pay(ALICE, "paid", BOB, 10))).is_err());
}

#[test]
fn replaying_against_an_archive_that_is_ahead_gives_the_same_books() {
    let (mut shard, _) = Shard::pair();
    let snapshot = shard.books.clone();
    shard.apply(post(pay(ALICE, "k", BOB, 10))).unwrap();

    let mut restarted = Shard { books: snapshot, archive: shard.archive.clone() };
    restarted.apply(post(pay(ALICE, "k", BOB, 10))).unwrap();
    assert!(restarted.books == shard.books);
    assert_eq!(restarted.archive.last(), shard.archive.last());
}

#[test]
fn frozen_books_stay_as_they_were_and_survive_paging() {
    let (mut shard, _) = Shard::pair();
    shard.apply(post(pay(ALICE, "a", CAROL, 10))).unwrap();
    let (frozen, digest) = (shard.books.clone(), shard.cut().digest);
    shard.apply(post(pay(ALICE, "b", BOB, 10))).unwrap();
    assert_ne!(shard.cut().digest, digest);

    let mut binder = Binder::default();
    (0..PAGES).for_each(|page| binder.add(&frozen.page(page)).unwrap());
    shard.books = binder.finish().unwrap();
    assert_eq!((shard.balance(ALICE), shard.cut().digest), (90, digest));
}

#[test]
fn a_clock_that_was_once_far_ahead_does_not_hide_the_age_of_later_escrow() {
    let (mut ours, mut theirs) = Shard::pair();
    for Shard { books, archive } in [&mut ours, &mut theirs] {
        books.apply(&Op::Cut(1), 1_000_000, archive).unwrap();
    }
    ours.books.apply(&post(pay(ALICE, "k", NOBODY, 1)), 7, &mut ours.archive).unwrap();
    let credit = Op::Credit { source: 0, term: 1, receipt: ours.last_receipt() };
    theirs.books.apply(&credit, 8, &mut theirs.archive).unwrap();
    assert_eq!([ours, theirs].map(|it| it.books.channel(it.peer()).outbox[0].since_ms), [7, 8]);
}

#[test]
fn an_index_from_before_a_restore_is_not_taken_for_one_of_a_later_term() {
    let (mut ours, mut theirs) = Shard::pair();
    theirs.apply(Op::Witness(0, 0, 27)).unwrap();
    ours.apply(post(transfer(ALICE, "a", Kind::Payment(wallet(CAROL)), 10))).unwrap();
    theirs.credit(ours.last_receipt()).unwrap();
    let channel = theirs.books.channel(0);
    assert_eq!((channel.peer_term, channel.peer_index), (1, 0));
}

/// Events that were fetched from a peer have not been through the books' checks.
#[test]
fn an_event_that_puts_a_local_payment_in_escrow_can_be_looked_up() {
    let (mut ours, _) = Shard::pair();
    let (mut fetched, payment) =
        (ours.archive.clone(), transfer(ALICE, "a", Kind::Payment(wallet(BOB)), 10));
    ours.apply(post(payment.clone())).unwrap();
    let (transfer, step) = (payment.clone(), Step::Debited(1));
    let fact =
        Fact::Transfer { transfer, step, payer_earlier: 0, payee_earlier: 0, downgraded: None };
    fetched.append(Event { by: Default::default(), at_ms: 0, fact });
    assert_eq!(ours.books.outcome(&payment.id, &fetched).unwrap().1, Status::Debited);
}

#[test]
fn a_downgrade_is_kept_with_its_event_and_costs_other_transfers_no_byte() {
    let sizes = [Acceptance::Durable, Acceptance::Downgraded(Cap::Age)].map(|acceptance| {
        let ((mut shard, _), payment) = (Shard::pair(), pay(ALICE, "a", BOB, 10));
        shard.apply(Op::Post(payment.clone(), acceptance)).unwrap();
        assert_eq!(shard.books.downgraded(&payment.id, &shard.archive), acceptance.downgraded());

        let event = shard.archive.read(shard.archive.last(), 1).remove(0);
        let bytes = postcard::to_stdvec(&event).unwrap();
        assert_eq!(postcard::from_bytes::<Event>(&bytes).unwrap(), event);
        bytes.len()
    });
    assert_eq!(sizes[0] + 1, sizes[1]);
}

#[test]
fn books_that_go_on_from_an_earlier_state_replace_the_events_that_were_lost() {
    let (mut shard, _) = Shard::pair();
    let snapshot = shard.books.clone();
    for key in ["kept", "lost", "lost-too"] {
        shard.apply(post(pay(ALICE, key, BOB, 10))).unwrap();
    }

    shard.books = snapshot;
    for key in ["kept", "new", "lost"] {
        shard.apply(post(pay(ALICE, key, BOB, 10))).unwrap();
        assert_eq!(shard.apply(post(pay(ALICE, key, BOB, 10))), Err(Breach("an ID decided twice")));
    }
    assert!(!shard.books.knows(&"2:lost-too".parse().unwrap(), &shard.archive));
    assert_eq!(shard.balance(BOB), 30);
}

#[test]
fn time_stands_still_for_a_little_skew_and_goes_back_after_a_wrong_clock() {
    let (mut shard, _) = Shard::pair();
    let dates = [10_000, 9_900, 99_000_000, 11_000].map(|at_ms| {
        let payment = post(pay(ALICE, &at_ms.to_string(), BOB, 1));
        shard.books.apply(&payment, at_ms, &mut shard.archive).unwrap();
        shard.archive.read(shard.books.last_event(), 1)[0].at_ms
    });
    assert_eq!((dates, shard.cut().at_ms), ([10_000, 10_000, 99_000_000, 11_000], 11_000));
}

#[test]
fn books_have_gone_on_without_a_commit_only_if_their_own_leaders_show_it() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let succeed = Op::Succeed(tollgate_ledger::Stretch { term: 2, nonce: 1, end: Some(10) });
    let [first, second, restored] = [2, 5, (1 << 32) + 1].map(|term| Op::Begin(term, [0; 32], 1));
    for op in [first, succeed, second, restored] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    for lost in [(1, 99), (2, 11), (3, 0)] {
        assert!(books.have_gone_on_without(lost), "{lost:?}");
    }
    for other in [(0, 0), (2, 10), (5, 99), (6, 0), ((1 << 32) + 2, 0)] {
        assert!(!books.have_gone_on_without(other), "{other:?}");
    }
}

#[test]
fn a_term_before_the_first_that_books_list_is_lost_unless_it_came_before_a_restore() {
    // The books of a backup of format 6 list no term either.
    for epoch in [0, 1 << 32] {
        let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
        for count in 1..=4_100 {
            books.apply(&Op::Begin(epoch + 1 + count, [0; 32], 1), 0, &mut archive).unwrap();
            assert!(books.have_gone_on_without((epoch + 1, 9)));
            assert_eq!(books.have_gone_on_without((epoch + 2, 9)), count > 4_096);
            let oldest_listed = epoch + 2 + count.saturating_sub(4_096);
            for sound in [(0, 0), (epoch.min(7), 0), (oldest_listed, 9)] {
                assert!(!books.have_gone_on_without(sound), "{sound:?} after {count} terms");
            }
        }
    }
}

#[test]
fn the_lineage_of_a_leader_that_a_third_shard_has_named_is_completed_only_by_its_own() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let stretch = |term, nonce, end| tollgate_ledger::Stretch { term, nonce, end };
    let [own, namesake] = [7, 8].map(|it| vec![stretch(5, it, None), stretch(3, it, Some(20))]);
    books.apply(&Op::Witness(1, 5, 30), 0, &mut archive).unwrap();
    for lineage in [&own[..1], &namesake, &own, &own[..1]] {
        books.apply(&Op::Lineage(1, lineage.to_vec()), 0, &mut archive).unwrap();
        assert_eq!(books.last_leader_of(1), (5, 7));
    }
    assert_eq!(books.lineage_of(1), own);
}

fn split(key: &str, legs: &[(u64, u64)]) -> Transfer {
    let legs = legs.iter().map(|&(to, amount)| Leg { to: wallet(to), amount: Amount(amount) });
    Transfer::split(pay(ALICE, key, BOB, 1).id, legs.collect())
}

#[test]
fn a_split_that_breaks_a_rule_pays_no_leg() {
    let sound = split("k", &[(BOB, 1), (CAROL, 2)]);
    for (transfer, breach) in [
        (split("k", &[(BOB, 1), (CAROL, 100)]), "an overdraft"),
        (split("k", &[(BOB, 1), (ALICE, 1)]), "a wallet cannot pay itself"),
        (split("k", &[(BOB, 1), (CAROL, 0)]), "the amount must be at least 1"),
        (split("k", &[(BOB, 1); 99]), "a transfer has from 1 to 16 legs"),
        (Transfer { amount: Amount(1), ..sound.clone() }, "the amount must be the sum of the legs"),
        (Transfer { kind: Kind::Issue, ..sound.clone() }, "only a split can have legs"),
        (sound.part(0).into_owned(), "a leg cannot be sent without the rest of its transfer"),
    ] {
        let (mut shard, _) = Shard::pair();
        let before = shard.books.clone();
        assert_eq!(shard.apply(post(transfer)), Err(Breach(breach)));
        assert!(shard.books == before, "{breach} changed the books");
    }
}

#[test]
fn a_split_is_put_together_again_from_the_events_of_its_legs() {
    let (mut ours, mut theirs) = Shard::pair();
    let legs = [(6, 1), (CAROL, 2), (BOB, 4), (NOBODY, 8)];
    let order = split("k", &legs).with_reference("Order 17".parse().ok());
    ours.apply(post(order.clone())).unwrap();
    assert_eq!((ours.status("2:k"), escrow(&ours, &theirs)), (Status::Debited, 10));
    for escrowed in ours.books.channel(1).outbox.clone() {
        theirs.credit(escrowed.receipt).unwrap();
    }
    ours.credit(theirs.last_receipt()).unwrap();
    assert_eq!(ours.status("2:k"), Status::Debited);
    ours.settle(&theirs).unwrap();

    let (found, status, parts) = ours.books.outcome(&order.id, &ours.archive).unwrap();
    assert_eq!((found, status), (order, Status::PartlyRefunded(Reason::UnknownPayee)));
    let statuses = Vec::from_iter(parts.iter().map(|part| part.status.name()));
    assert_eq!(statuses, ["refunded", "completed", "completed", "refunded"]);
    assert_eq!([ours.balance(ALICE), ours.balance(BOB), theirs.balance(CAROL)], [94, 4, 2]);
}

/// Bug 431.
#[test]
fn an_old_term_is_judged_exactly_while_another_shard_records_it_and_counts_as_lost_after() {
    use tollgate_ledger::{Stage, Stretch, VERSION_18};
    let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
    let mut apply = |books: &mut Books, op| books.apply(&op, 0, archive).unwrap();
    let succeed = |term| Op::Succeed(Stretch { term, nonce: 7, end: Some(10 * term) });
    apply(&mut books, Op::Upgrade(Stage::at(VERSION_18)));
    for term in 1..5_000 {
        apply(&mut books, Op::Begin(term, [1; 32], 7));
        if term == 500 {
            apply(&mut books, Op::RecordedBy(1, 100));
        }
        apply(&mut books, succeed(term));
    }
    let commits = [(99, 990), (100, 1_000), (100, 1_001), (355, 3_550), (356, 3_560)];
    assert_eq!(commits.map(|it| books.have_gone_on_without(it)), [true, false, true, false, true]);
    let renewed = [499, 500, 755, 756].map(|term| books.have_gone_on_without((term, 10 * term)));
    assert_eq!(renewed, [true, false, false, true]);
    assert_eq!([7, 8].map(|nonce| books.had_another_leader((100, nonce))), [false, true]);
    apply(&mut books, Op::RecordedBy(1, 4_999));
    apply(&mut books, succeed(5_000));
    assert!(books.have_gone_on_without((100, 1_000)));
}

/// Bug 431. A shard that is cut off may have learned of any of them through a third.
#[test]
fn every_term_since_the_one_that_another_shard_records_is_kept_until_it_tells_of_a_later() {
    use tollgate_ledger::{Stage, Stretch, VERSION_20};
    let (mut books, archive) = (Books::new(0, 2), &mut MemoryArchive::default());
    let mut apply = |books: &mut Books, op| books.apply(&op, 0, archive).unwrap();
    let succeed = |term| Op::Succeed(Stretch { term, nonce: 7, end: Some(10 * term) });
    apply(&mut books, Op::Upgrade(Stage::at(VERSION_20)));
    for term in 1..6_000 {
        apply(&mut books, Op::Begin(term, [1; 32], 7));
        if term == 100 {
            apply(&mut books, Op::RecordedBy(1, 100));
        }
        apply(&mut books, succeed(term));
    }
    let commits = [(99, 990), (100, 1_000), (1_000, 10_000), (1_000, 10_001)];
    assert_eq!(commits.map(|it| books.have_gone_on_without(it)), [true, false, false, true]);
    assert_eq!([7, 8].map(|nonce| books.had_another_leader((1_000, nonce))), [false, true]);
    apply(&mut books, Op::RecordedBy(1, 5_999));
    apply(&mut books, succeed(6_000));
    assert!(books.have_gone_on_without((1_000, 10_000)));
}
