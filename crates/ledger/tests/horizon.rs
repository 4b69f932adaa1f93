//! The books under a horizon: an ID is remembered or refused, and never neither.

use tollgate_ledger::{
    Acceptance, Amount, Archive, Binder, Books, Breach, Event, Fact, Key, Kind, MemoryArchive, Op,
    PAGES, Recalled, ShelfStep, Stage, Step, Tally, Transfer, TransferId, VERSION_19, WalletId,
};
use uuid::Builder;

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const START: u64 = 20_000 * DAY;

/// Books with one wallet, whose archive drops all that it may, as soon as it may.
struct Shard {
    books: Books,
    archive: MemoryArchive,
    now_ms: u64,
}

fn wallet() -> WalletId {
    WalletId::new(1).unwrap()
}

fn dated(date_ms: u64) -> Key {
    Builder::from_unix_timestamp_millis(date_ms, &[0; 10]).into_uuid().into()
}

impl Shard {
    fn new() -> Self {
        let mut shard =
            Self { books: Books::new(0, 1), archive: MemoryArchive::default(), now_ms: START };
        shard.apply(Op::Open(vec![wallet()])).unwrap();
        shard
    }

    fn apply(&mut self, op: Op) -> Result<(), Breach> {
        let result = self.books.apply(&op, self.now_ms, &mut self.archive);
        self.archive.forget(self.books.horizon());
        result
    }

    fn issue(&mut self, key: &Key) -> Result<(), Breach> {
        let id = TransferId { wallet: wallet(), key: key.clone() };
        self.apply(Op::Post(Transfer::new(id, Kind::Issue, Amount(1)), Acceptance::Durable))
    }

    fn knows(&self, key: &Key) -> bool {
        self.books.knows(&TransferId { wallet: wallet(), key: key.clone() }, &self.archive)
    }

    /// Lets time pass with a retention of a day, and an issue every minute.
    fn pass(&mut self, time_ms: u64) {
        for _ in 0..time_ms / 60_000 {
            self.now_ms += 60_000;
            self.issue(&dated(self.now_ms)).unwrap();
            self.apply(Op::Forget(self.now_ms - DAY)).unwrap();
        }
    }

    fn minutes_kept(&self) -> u64 {
        self.archive.last() - self.archive.dropped()
    }
}

#[test]
fn a_day_is_kept_and_little_more() {
    let mut shard = Shard::new();
    shard.pass(DAY);
    for _ in 0..72 {
        shard.pass(HOUR);
        assert!((1_440..1_470).contains(&shard.minutes_kept()), "{}", shard.minutes_kept());
        assert!(shard.knows(&dated(shard.now_ms - DAY)));
    }
    assert!(shard.books.page(0).len() < 2_000, "the milestones have piled up");
}

#[test]
fn no_key_is_paid_again_whatever_its_date() {
    let mut shard = Shard::new();
    let dates =
        [START - 9 * DAY, START, START + HOUR + 1, START + 2 * DAY + 1, START + 9_999 * DAY];
    let keys: Vec<_> = dates.map(dated).into_iter().chain(["order-17".parse().unwrap()]).collect();
    keys.iter().for_each(|key| shard.issue(key).unwrap());
    for hour in 0..96 {
        shard.pass(HOUR);
        assert!(keys.iter().all(|key| shard.issue(key).is_err()), "in hour {hour}");
        assert!(hour >= 24 || keys.iter().all(|key| shard.knows(key)), "in hour {hour}");
    }
    assert!(!keys.iter().any(|key| shard.knows(key)));
    assert!(shard.minutes_kept() < 1_470, "a key from the far future held everything back");
}

#[test]
fn too_many_keys_from_the_future_cost_disk_and_not_money() {
    let mut shard = Shard::new();
    let keys: Vec<_> = (0..1_100).map(|ms| dated(START + 3 * DAY + 1 + ms)).collect();
    keys.iter().for_each(|key| shard.issue(key).unwrap());
    for _ in 0..5 {
        shard.pass(DAY);
        assert!(keys.iter().all(|key| shard.issue(key).is_err()));
    }
    assert!(shard.minutes_kept() < 1_470);
}

#[test]
fn a_leader_whose_clock_was_far_ahead_leaves_no_mark() {
    let mut shard = Shard::new();
    shard.pass(HOUR);
    let next = Op::Forget(shard.books.horizon().at_ms() + 1);
    shard.books.apply(&next, START + 9_999 * DAY, &mut shard.archive).unwrap();
    shard.pass(2 * DAY);
    assert!((1_440..1_470).contains(&shard.minutes_kept()));
}

#[test]
fn the_horizon_never_goes_back() {
    let mut shard = Shard::new();
    shard.apply(Op::Forget(START)).unwrap();
    assert!(shard.apply(Op::Forget(START - 1)).is_err() && shard.apply(Op::Forget(0)).is_err());
}

/// Such books belong to a replica whose snapshot was damaged, or whose copy from a peer broke off.
#[test]
fn old_books_come_to_the_same_state_whatever_their_archive_has_dropped() {
    let issue = |date_ms, amount| {
        let id = TransferId { wallet: wallet(), key: dated(date_ms) };
        Transfer::new(id, Kind::Issue, Amount(amount))
    };
    let (mut log, outlier) = (vec![(START, Op::Open(vec![wallet()]))], START + 999 * DAY);
    log.push((START, Op::Post(issue(outlier, 1), Acceptance::Durable)));
    for now_ms in (0..72).map(|hour| START + hour * HOUR) {
        let ops = [
            Op::Post(issue(now_ms, 1), Acceptance::Durable),
            Op::Supersede(issue(now_ms, 2)),
            Op::Supersede(issue(outlier, now_ms)),
            Op::Forget(now_ms - DAY),
        ];
        log.extend(ops.map(|op| (now_ms, op)));
    }
    let replay = |archive: &mut MemoryArchive| {
        let mut books = Books::new(0, 1);
        log.iter().for_each(|(at_ms, op)| _ = books.apply(op, *at_ms, archive));
        books
    };
    let mut whole = MemoryArchive::default();
    let books = replay(&mut whole);
    let first = books.horizon().forgotten() + 1;

    let (mut trimmed, mut skipped) = (whole.clone(), MemoryArchive::default());
    trimmed.forget(books.horizon());
    skipped.skip_to(first);
    whole.read(first, 5).into_iter().for_each(|event| skipped.append(event));
    for mut archive in [trimmed, skipped] {
        assert!(replay(&mut archive) == books, "the books have diverged");
        assert_eq!(archive.read(first, usize::MAX), whole.read(first, usize::MAX));
    }
}

impl Shard {
    fn with_shelf() -> Self {
        let mut shard = Self::new();
        shard.apply(Op::Upgrade(Stage::at(VERSION_19))).unwrap();
        shard.apply(Op::Shelf(ShelfStep::Open.into())).unwrap();
        shard
    }

    fn shelve(&mut self, after: u64, through: u64) {
        let step = ShelfStep::Extend { after, through, until_ms: 0, catalogue: [7].into() };
        self.apply(Op::Shelf(step.into())).unwrap();
    }
}

#[test]
fn nothing_is_forgotten_that_the_shelf_lacks_until_the_store_is_detached() {
    let (mut shard, first) =
        (Shard::with_shelf(), TransferId { wallet: wallet(), key: dated(START) });
    shard.pass(2 * DAY);
    shard.shelve(1, 500);
    shard.pass(HOUR);
    assert_eq!(shard.books.horizon().forgotten(), 0, "a step that leaves a gap does nothing");
    shard.shelve(0, 500);
    shard.pass(HOUR);
    assert!((400..=500).contains(&shard.books.horizon().forgotten()));
    assert_eq!((shard.books.gone(), shard.books.can_recall(&first)), (0, true));
    assert!(shard.issue(&first.key).is_err());

    let mut binder = Binder::default();
    (0..PAGES).for_each(|number| binder.add(&shard.books.page(number)).unwrap());
    assert_eq!(binder.finish().unwrap().shelf(), shard.books.shelf());

    shard.apply(Op::Store(String::new())).unwrap();
    shard.pass(HOUR);
    assert!(shard.books.shelf().is_none() && shard.books.gone() > 500);
    shard.apply(Op::Shelf(ShelfStep::Open.into())).unwrap();
    let last = TransferId { wallet: wallet(), key: dated(shard.now_ms) };
    shard.pass(2 * DAY);
    assert_eq!([&first, &last].map(|id| shard.books.can_recall(id)), [false, true]);
}

#[test]
fn a_recovered_refund_of_a_shelved_payment_adds_to_the_earlier_ones() {
    let counted = |(number, refundable)| {
        let transfer = Transfer::new("2:a".parse().unwrap(), Kind::Payment(wallet()), Amount(10));
        let fact = Fact::Transfer {
            transfer: transfer.with_refund_of("1:a".parse().ok()),
            step: Step::Counted(Tally { number, refundable: Amount(refundable) }.into()),
            payer_earlier: 0,
            payee_earlier: 0,
            downgraded: None,
        };
        Event { at_ms: 0, fact, by: Default::default() }
    };
    let events = (1..).zip([(1, 90), (2, 80), (1, 90), (1, 90)].map(counted));
    let tally = Recalled(events.collect()).tally();
    assert_eq!(tally, Some(Tally { number: 4, refundable: Amount(60) }));
}
