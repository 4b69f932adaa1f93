//! Pausing the books, and halving them.

use tollgate_ledger::{
    Acceptance, Amount, Asset, Binder, Books, Bounds, Breach, Fork, Kind, MemoryArchive, Op, PAGES,
    ReshardStep, ShardId, Stage, Totals, Transfer, VERSION_19, VERSION_20, WalletId,
};

#[derive(Clone)]
struct Shard(Books, MemoryArchive);

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn post(id: &str, kind: Kind, amount: u64) -> Op {
    Op::Post(Transfer::new(id.parse().unwrap(), kind, Amount(amount)), Acceptance::Durable)
}

fn pay(id: &str, payee: u64) -> Op {
    post(id, Kind::Payment(wallet(payee)), 5)
}

fn pause(attempt: u64) -> Op {
    Op::Reshard(ReshardStep::Pause(attempt, [].into()))
}

fn halve(shard: ShardId, shards: u16) -> Op {
    Op::Reshard(ReshardStep::Halve { shard, shards })
}

impl Shard {
    /// One of two. It has those of the wallets 1 to 8 that are its own, with 101 in each.
    fn new(shard: ShardId) -> Self {
        let mut new = Self(Books::new(shard, 2), MemoryArchive::default());
        let own = Vec::from_iter((1..=8).filter(|it| it % 2 == u64::from(shard)).map(wallet));
        new.run([Op::Upgrade(Stage::at(VERSION_19)), Op::Begin(1, [7; 32], 9)]);
        new.run([Op::Open(own.clone())]);
        new.run(own.iter().map(|id| post(&format!("{id}:issue"), Kind::Issue, 101)));
        new
    }

    fn apply(&mut self, op: &Op) -> Result<(), Breach> {
        self.0.apply(op, 1, &mut self.1)
    }

    fn run(&mut self, ops: impl IntoIterator<Item = Op>) {
        ops.into_iter().for_each(|op| self.apply(&op).unwrap());
    }

    fn credit_from(&mut self, source: &Self) {
        let (own, peer) = (self.0.shard(), source.0.shard());
        let unseen = source.0.channel(own).after(self.0.channel(peer).received.sequence);
        self.run(unseen.map(|it| Op::Credit {
            source: peer,
            term: 1,
            receipt: it.receipt.clone(),
        }));
    }

    fn settle_with(&mut self, peer: &Self) {
        self.run([Op::Settle(peer.0.shard(), peer.0.channel(self.0.shard()).report())]);
    }

    fn half(&self, shard: ShardId) -> Self {
        let mut half = self.clone();
        half.run([halve(shard, 2 * self.0.shards())]);
        half
    }
}

#[test]
fn the_halves_share_out_the_wallets_their_restraints_and_the_supply() {
    let mut whole = Shard::new(0);
    let hold = |id| post(id, Kind::Hold { expires_in_ms: 9_000 }, 30);
    whole.run([hold("2:h"), hold("4:h"), Op::Freeze(wallet(6), true), Op::Freeze(wallet(8), true)]);
    whole.run([Op::RefuseClose(wallet(2)), post("2:odd", Kind::Issue, 1), pause(1)]);
    let halves = [whole.half(0).0, whole.half(2).0];
    for id in [2, 4, 6, 8].map(wallet) {
        let [own, other] = [0, 2].map(|step| &halves[usize::from((id.get() + step) % 4 != 0)]);
        let all_of = |it: &Books| {
            let counts = (it.freeze_version(id), it.close_version(id));
            (it.wallet(id).copied(), it.wallet(id).map(|own| it.restraint(id, own)), counts)
        };
        assert_eq!(all_of(own), all_of(&whole.0));
        assert_eq!(all_of(other), Default::default());
    }
    assert_eq!(
        halves.each_ref().map(|it| (it.hold_count(), it.cut().issued)),
        [(1, 203), (1, 202)]
    );
    for half in halves {
        let mut binder = Binder::default();
        (0..PAGES).for_each(|number| binder.add(&half.page(number)).unwrap());
        assert!(binder.finish().unwrap() == half && !half.is_paused());
    }
}

#[test]
fn from_version_20_a_half_is_not_issuing_what_it_has_only_inherited() {
    let euro = "EUR".parse().unwrap();
    let issue = |id: &str| {
        let transfer = Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(101));
        Op::Post(transfer.with_asset(euro), Acceptance::Durable)
    };
    let mut whole = Shard::new(0);
    whole.run([Op::OpenAs(vec![wallet(10), wallet(12)], euro), issue("10:a"), pause(1)]);
    let old = whole.half(0);
    whole.run([Op::Upgrade(Stage::at(VERSION_20))]);
    let mut new = whole.half(0);
    assert_eq!([&old, &new].map(|it| it.0.is_issuing(euro)), [true, false]);
    assert_eq!(old.0.issued_assets(), new.0.issued_assets());

    let mut binder = Binder::default();
    (0..PAGES).for_each(|number| binder.add(&new.0.page(number)).unwrap());
    assert!(binder.finish().unwrap() == new.0);
    // The last section of the first page: its tag, its length, and one asset with 51.
    assert!(new.0.page(0).ends_with(&[54, 6, 1, 3, b'E', b'U', b'R', 102]));
    new.run([issue("12:b")]);
    assert!(new.0.is_issuing(euro));
}

/// Bug 540.
#[test]
fn an_upgrade_to_version_20_frees_the_places_that_an_earlier_doubling_has_taken() {
    let euro = "EUR".parse().unwrap();
    let issue = Transfer::new("10:a".parse().unwrap(), Kind::Issue, Amount(101)).with_asset(euro);
    let mut whole = Shard::new(0);
    whole.run([Op::OpenAs(vec![wallet(10)], euro), Op::Post(issue, Acceptance::Durable), pause(1)]);
    let mut both = [whole.half(0), whole];
    both.iter_mut().for_each(|it| it.run([Op::Upgrade(Stage::at(VERSION_20))]));
    assert_eq!(both.map(|it| it.0.is_issuing(euro)), [false, true]);
}

#[test]
fn channels_go_on_although_a_return_was_not_settled() {
    let [mut even, mut odd] = [0, 1].map(Shard::new);
    even.run([pay("2:paid", 1), pay("4:returned", 99), pause(1)]);
    odd.run([pause(1)]);
    assert!(!even.0.is_drained() && even.clone().apply(&halve(0, 4)).is_err());
    odd.credit_from(&even);
    even.credit_from(&odd);
    even.settle_with(&odd);
    assert!(even.0.is_drained() && odd.0.is_drained() && !odd.0.channel(0).outbox.is_empty());

    let mut all = [even.half(0), odd.half(1), even.half(2), odd.half(3)];
    all[2].run([pay("2:cousin", 3), pay("2:sibling", 4)]);
    assert!(all[2].apply(&pay("2:paid", 1)).is_err(), "a used key stays used");
    let payer = all[2].clone();
    [0, 3].into_iter().for_each(|shard| all[shard].credit_from(&payer));
    assert_eq!([0, 3].map(|shard| all[shard].0.channel(2).received.sequence), [1, 3]);
    let totals = Totals::of(&all.map(|it| it.0.cut())).unwrap();
    assert!(totals.is_balanced() && (totals.issued, totals.escrow) == (808, 0));
}

#[test]
fn both_halves_have_one_fork_whatever_terms_each_has_begun() {
    let mut whole = Shard::new(1);
    whole.run([pause(1)]);
    let fork = Fork { shards: 2, event: whole.0.last_event(), leader: (1, 9) };
    let mut later = whole.clone();
    later.run([Op::Begin(2, [0; 32], 3), Op::Begin(3, [0; 32], 4)]);
    let mut upper = later.half(3);
    upper.run([halve(3, 4)]);
    assert_eq!([whole.half(1).0.forks(), upper.0.forks()], [[fork]; 2]);
}

/// A retention may forget all before them, and a reader that goes back to the fork would then be refused.
#[test]
fn the_fork_is_after_the_terms_that_began_before_the_pause() {
    let mut whole = Shard::new(1);
    whole.run([Op::Begin(2, [0; 32], 3), Op::Begin(3, [0; 32], 4), pause(1)]);
    let fork = Fork { shards: 2, event: whole.0.last_event(), leader: (3, 4) };
    whole.run([Op::Begin(4, [0; 32], 5)]);
    assert_eq!(whole.half(3).0.forks(), [fork]);
}

#[test]
fn the_halves_of_a_shard_at_its_supply_limit_can_issue_no_more() {
    let mut whole = Shard::new(0);
    whole.run([post("2:all", Kind::Issue, whole.0.issuable(Asset::DEFAULT).0), pause(1)]);
    assert_eq!([0, 2].map(|it| whole.half(it).0.issuable(Asset::DEFAULT)), [Amount::ZERO; 2]);
}

#[test]
fn a_pause_is_decided_once_and_takes_no_payment() {
    let step = |step: fn(u64) -> ReshardStep, attempt| Op::Reshard(step(attempt));
    let (resume, double) = (ReshardStep::Resume, ReshardStep::Double);
    let mut first = Shard::new(0);
    for (op, is_taken) in [
        (halve(0, 4), false),
        (step(double, 0), false),
        (pause(1), true),
        (pay("2:a", 4), false),
        (step(resume, 1), true),
        (step(double, 1), false),
        (pause(1), false),
        (pay("2:a", 4), true),
        (pause(2), true),
        (step(resume, 1), false),
        (step(double, 2), true),
        (step(resume, 2), false),
        (pause(3), false),
        (halve(1, 4), false),
        (halve(0, 8), false),
        (halve(2, 4), true),
        (halve(0, 4), false),
    ] {
        assert_eq!(first.apply(&op).is_ok(), is_taken, "{op:?}");
    }
}

#[test]
fn the_steps_keep_their_bytes() {
    let half = ReshardStep::Halve { shard: 3, shards: 4 };
    let steps =
        [ReshardStep::Pause(1, [9].into()), ReshardStep::Resume(1), ReshardStep::Double(2), half];
    assert_eq!(postcard::to_stdvec(&steps).unwrap(), [0, 1, 1, 9, 1, 1, 2, 2, 3, 3, 4]);
}

#[test]
fn bounds_debts_and_the_supply_that_they_take_go_to_their_halves() {
    let mut whole = Shard::new(0);
    let fine = Transfer::new("4:fine".parse().unwrap(), Kind::Payment(wallet(6)), Amount(150));
    whole.run([Op::Post(fine.with_force(true), Acceptance::Durable)]);
    let rest = whole.0.issuable(Asset::DEFAULT).0;
    assert_eq!(rest, u64::MAX / 2 - 404 - 49);
    let floor = |min| Op::Bound(wallet(2), Bounds { min, max: Some(Amount(7)) });
    let min = -i64::try_from(rest).unwrap();
    assert!(whole.clone().apply(&floor(min - 1)).is_err());
    whole.run([floor(min), post("2:loan", Kind::Payment(wallet(8)), 1_101), pause(1)]);
    for (shard, id, debt) in [(2, wallet(2), -1_000), (0, wallet(4), -49)] {
        let half = whole.half(shard).0;
        let own = half.wallet(id).unwrap();
        assert_eq!(half.final_balance(id, own).0, debt);
        assert_eq!(half.bounds(id, own), whole.0.bounds(id, own));
        assert_eq!(half.all_bounds().count(), usize::from(shard == 2));
        assert_eq!(half.issuable(Asset::DEFAULT), Amount::ZERO);
        let mut binder = Binder::default();
        (0..PAGES).for_each(|number| binder.add(&half.page(number)).unwrap());
        assert!(binder.finish().unwrap() == half);
    }
}
