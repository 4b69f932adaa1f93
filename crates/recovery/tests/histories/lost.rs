//! A seeded history of a cluster of real books. Wallets often spend all that they have, so that order matters.

use std::collections::BTreeMap;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, Bounds, Capture, Fact, HoldEnd, Kind, Leg, Membership,
    MemoryArchive, Op, PartId, Reason, ReshardStep, ShardId, Stage, Step, Tally, Transfer,
    TransferId, VERSION_19, WalletId,
};
use tollgate_recovery::Record;

pub const WALLETS: u64 = 20;
pub const TICK_MS: u64 = 50;
const TICKS: u64 = 300;
pub const START_MS: u64 = 1_800_000_000_000;
const SKEW_MS: u64 = 500;

#[derive(Clone)]
pub struct Shard {
    pub books: Books,
    pub archive: MemoryArchive,
}

impl Shard {
    pub fn apply(&mut self, op: &Op, at_ms: u64) -> bool {
        self.books.apply(op, at_ms, &mut self.archive).is_ok()
    }
}

pub fn home(shards: &[Shard], wallet: WalletId) -> &Shard {
    &shards[usize::from(shards[0].books.shard_map().shard_of(wallet))]
}

pub fn wallets() -> impl Iterator<Item = WalletId> {
    (1..=WALLETS).filter_map(WalletId::new)
}

/// An event, and the tick in which it truly happened.
pub type Timed = (u64, Record);

pub struct History {
    pub backup: Vec<Shard>,
    /// The cluster once all of its escrow has ended.
    pub truth: Vec<Shard>,
    /// All events, by the shard that they happened on.
    pub events: BTreeMap<ShardId, Vec<Timed>>,
    /// For each shard, the first tick that a store lacks.
    pub stored_until: Vec<u64>,
    /// The end of the latest log in that store, by its shard's clock.
    pub end_ms: u64,
}

struct Lost<'a> {
    rng: &'a mut StdRng,
    shards: Vec<Shard>,
    skews: Vec<u64>,
    tick: u64,
    keys: u64,
    events: BTreeMap<ShardId, Vec<Timed>>,
    /// The last payment that each wallet has been credited, and its amount.
    last_paid: BTreeMap<WalletId, (PartId, Amount)>,
}

impl History {
    pub fn new(rng: &mut StdRng, has_death: bool) -> Self {
        let count = rng.random_range(1..=3);
        let doublings = &[90, 150][..rng.random_range(0..=2)];
        let (backup_at, dies_at) = (rng.random_range(10..80), rng.random_range(160..220));
        let dies_at = if has_death { dies_at } else { TICKS };
        let dead = rng.random_range(0..count << doublings.len());
        let skews = Vec::from_iter((0..12).map(|_| rng.random_range(0..2 * SKEW_MS)));
        let empty = |it| Shard { books: Books::new(it, count), archive: MemoryArchive::default() };
        let shards = (0..count).map(empty).collect();
        let (events, last_paid) = Default::default();
        let mut lost = Lost { rng, shards, skews, tick: 0, keys: 0, events, last_paid };
        for shard in 0..count {
            lost.apply(shard, Op::Upgrade(Stage::at(VERSION_19)));
            lost.begin_term(shard);
        }
        wallets().take(14).for_each(|it| _ = lost.apply_for(it, Op::Open(vec![it])));
        let mut backup = Vec::new();
        for tick in 0..TICKS {
            lost.tick = tick;
            if tick == backup_at {
                backup.clone_from(&lost.shards);
            }
            if doublings.contains(&tick) {
                lost.double();
            }
            let down = (tick >= dies_at).then_some(dead);
            lost.exchange(0.4, down);
            for _ in 0..4 {
                let wallet = lost.any_wallet();
                if Some(lost.shard_of(wallet)) != down {
                    lost.request(wallet);
                }
            }
        }
        lost.tick = TICKS;
        lost.drain();
        let end = |it| if it == dead { dies_at } else { TICKS };
        let lagging =
            (0..lost.shards.len() as u16).map(|it| end(it) - lost.rng.random_range(0..20));
        let stored_until = Vec::from_iter(lagging);
        let ends = stored_until.iter().zip(&lost.skews).map(|(it, skew)| it * TICK_MS + skew);
        let end_ms = START_MS + ends.max().unwrap();
        Self { backup, truth: lost.shards, events: lost.events, stored_until, end_ms }
    }
}

impl Lost<'_> {
    fn shard_of(&self, wallet: WalletId) -> ShardId {
        self.shards[0].books.shard_map().shard_of(wallet)
    }

    fn any_wallet(&mut self) -> WalletId {
        WalletId::new(self.rng.random_range(1..=WALLETS)).unwrap()
    }

    fn apply_for(&mut self, wallet: WalletId, op: Op) -> bool {
        self.apply(self.shard_of(wallet), op)
    }

    fn apply(&mut self, shard: ShardId, op: Op) -> bool {
        let at_ms = START_MS + self.tick * TICK_MS + self.skews[usize::from(shard)];
        let own = &mut self.shards[usize::from(shard)];
        let first = own.books.last_event() + 1;
        let is_applied = own.apply(&op, at_ms);
        let added = (own.books.last_event() + 1 - first) as usize;
        for (number, event) in (first..).zip(own.archive.read(first, added)) {
            if let Fact::Transfer { transfer, step: Step::Credited | Step::Completed, .. } =
                &event.fact
                && transfer.refund_of().is_none()
            {
                self.last_paid
                    .extend(transfer.payee().map(|it| (it, (transfer.part_id(), transfer.amount))));
            }
            let record = Record { number, at_ms: event.at_ms, fact: event.fact };
            self.events.entry(shard).or_default().push((self.tick, record));
        }
        is_applied
    }

    fn begin_term(&mut self, shard: ShardId) {
        assert!(self.apply(shard, Op::Begin(self.tick + 1, [7; 32], 1)));
    }

    /// Credits receipts and settles them, each with this chance.
    fn exchange(&mut self, chance: f64, down: Option<ShardId>) {
        let up = Vec::from_iter((0..self.shards.len() as u16).filter(|&it| Some(it) != down));
        for (&source, &target) in up.iter().flat_map(|it| up.iter().map(move |other| (it, other))) {
            let channel =
                |this: &Self, own, peer| this.shards[usize::from(own)].books.channel(peer).clone();
            let sent = channel(self, source, target);
            for it in sent.after(channel(self, target, source).received.sequence) {
                if !self.rng.random_bool(chance) {
                    break;
                }
                assert!(
                    self.apply(target, Op::Credit { source, term: 1, receipt: it.receipt.clone() })
                );
            }
            if !sent.outbox.is_empty() && self.rng.random_bool(chance) {
                self.apply(source, Op::Settle(target, channel(self, target, source).report()));
            }
        }
    }

    fn drain(&mut self) {
        (0..4).for_each(|_| self.exchange(1.0, None));
    }

    fn double(&mut self) {
        let count = self.shards.len() as u16;
        let attempt = self.shards[0].books.reshard_attempt() + 1;
        self.drain();
        for shard in 0..count {
            assert!(self.apply(shard, Op::Reshard(ReshardStep::Pause(attempt, [].into()))));
        }
        self.shards.extend_from_within(..);
        for shard in 0..2 * count {
            self.begin_term(shard);
            assert!(
                self.apply(shard, Op::Reshard(ReshardStep::Halve { shard, shards: 2 * count }))
            );
        }
    }

    fn transfer(&mut self, wallet: WalletId, kind: Kind, amount: u64) -> Transfer {
        self.keys += 1;
        let id = TransferId { wallet, key: format!("k{}", self.keys).parse().unwrap() };
        Transfer::new(id, kind, Amount(amount))
    }

    /// A plain payment or a split.
    fn payment(&mut self, wallet: WalletId, amount: u64) -> Transfer {
        let (payee, other) = (self.any_wallet(), self.any_wallet());
        let payment = self.transfer(wallet, Kind::Payment(payee), amount);
        let legs = [(payee, amount / 2), (other, amount - amount / 2)];
        match self.rng.random_bool(0.25) {
            true => Transfer::split(
                payment.id,
                legs.map(|(to, it)| Leg { to, amount: Amount(it) }).into(),
            ),
            false => payment,
        }
    }

    /// All that there is, or some of it.
    fn some_of(&mut self, amount: Amount) -> u64 {
        if self.rng.random_bool(0.5) { amount.0 } else { self.rng.random_range(0..=amount.0) }
    }

    /// Tries something. The books skip it if it breaks a rule.
    fn request(&mut self, wallet: WalletId) {
        let Shard { books, archive } = home(&self.shards, wallet);
        let holds =
            books.holds_of(wallet, None).map(|it| (it.authorization.id.clone(), it.remaining));
        let hold = Vec::from_iter(holds).choose(self.rng).cloned();
        let refundable = self.last_paid.get(&wallet).map(|(payment, paid)| {
            (payment.clone(), books.tally(payment, archive).unwrap_or(Tally::new(*paid)))
        });
        let amount = self.some_of(books.unheld(wallet));
        let (post, lasting) =
            (|it| Op::Post(it, Acceptance::Durable), Kind::Hold { expires_in_ms: 900_000 });
        let op = match (self.rng.random_range(0..200), hold, refundable) {
            (0..50, Some((hold, left)), _) => {
                let (amount, keep) = (self.some_of(left), self.rng.random_bool(0.6));
                let capture = Capture::new(wallet, hold, keep).unwrap();
                post(self.payment(wallet, amount).with_capture(Some(capture)))
            }
            (50..60, Some((hold, _)), _) => {
                Op::Release(hold, *[HoldEnd::Voided, HoldEnd::Expired].choose(self.rng).unwrap())
            }
            (60..66, Some((hold, left)), _) => {
                post(self.transfer(wallet, lasting, left.0 + amount).taking_over(hold.key, true))
            }
            (66..96, _, Some((payment, tally))) => {
                let (amount, payee) = (amount.min(tally.refundable.0 / 3), payment.transfer.wallet);
                let refund = self
                    .transfer(wallet, Kind::Payment(payee), amount)
                    .with_refund_of(Some(payment));
                let tally = tally.then(refund.amount).unwrap();
                Op::Post(refund, Acceptance::Refund { tally, attempt: None, downgraded: None })
            }
            (96..112, ..) => post(self.transfer(wallet, lasting, amount)),
            (112..124, ..) => post(self.transfer(wallet, Kind::Issue, 100)),
            (124..126, ..) => post(self.transfer(wallet, Kind::Redemption, amount)),
            (126..129, ..) => post(self.payment(wallet, 30).with_force(true)),
            (129..132, ..) => {
                Op::Reject(self.payment(wallet, 9_999), Reason::InsufficientFunds, None)
            }
            (132..134, ..) => Op::Open(vec![wallet]),
            (134, ..) => {
                let all = self.payment(wallet, home(&self.shards, wallet).books.unheld(wallet).0);
                self.apply_for(wallet, post(all));
                Op::Close(wallet)
            }
            (135..137, ..) => Op::Close(wallet),
            (137..141, ..) => Op::Freeze(wallet, self.rng.random_bool(0.3)),
            (141..147, ..) => {
                // Both changes, and the payment between them, have one time.
                self.apply_for(wallet, Op::Bound(wallet, Bounds { min: -60, max: None }));
                let payment = self.payment(wallet, amount + 20);
                self.apply_for(wallet, post(payment));
                let max = self.rng.random_bool(0.3).then_some(Amount(150));
                Op::Bound(wallet, Bounds { min: *[-60, 0, 0, 20].choose(self.rng).unwrap(), max })
            }
            (147..157, hold, _) => {
                let second = self.transfer(wallet, lasting, amount - amount / 2);
                let second = match hold {
                    Some((hold, _)) => second.taking_over(hold.key, true),
                    None => second,
                };
                let members = [self.payment(wallet, amount / 2), second];
                let places = Membership::all(&members[0].id, 2);
                let joined = members
                    .into_iter()
                    .zip(places)
                    .map(|(it, place)| it.with_membership(Some(place)));
                Op::Group(joined.map(|it| (it, Acceptance::Durable)).collect())
            }
            _ => post(self.payment(wallet, amount)),
        };
        self.apply_for(wallet, op);
    }
}
