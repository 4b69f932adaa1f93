//! A leader's speculation together with the books that apply what it proposes.

mod ceilings;
mod extremes;
mod turns;

use std::{collections::VecDeque, time::Instant};

use tollgate_ledger::{
    Acceptance, Amount, Attempt, Books, Bounds, Capture, Families, Head, Kind, Leg, Membership,
    MemoryArchive, Op, Receipt, ShardId, Stage, TokenId, Transfer, Version, WalletId, group_flaw,
};
use tollgate_speculation::{Caps, Limits, Member, Mode, Offer, OtherShards, Speculation};

const MOST: u64 = u64::MAX;
/// What each of the two shards may issue.
const PART: u64 = MOST / 2;
const LOCAL: [u64; 3] = [2, 4, 6];

struct Linked;

impl OtherShards for Linked {
    fn has_window(&self, _: &Books, _: ShardId, _: u64) -> bool {
        true
    }

    fn allowance_left(&self, _: ShardId) -> Amount {
        Amount(MOST)
    }

    fn is_linked(&self, _: ShardId) -> bool {
        true
    }

    fn reported(&self, _: ShardId) -> u64 {
        0
    }
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Issue,
    Redemption,
    Payment,
    Forced,
    ForcedSplit,
    Sweep,
    Hold,
    Capture,
    Takeover,
}

/// The form, payer, payee and amount of a transfer.
type Terms = (Form, u64, u64, u64);

#[derive(Clone, Debug)]
enum Step {
    Submit(Terms, bool),
    Group(Vec<Terms>),
    Bound(u64, Bounds),
    Void(u64),
    /// The other shard offers so much to a wallet. Its receipt comes with the next commit.
    Offer(u64, u64),
    /// So many ops commit.
    Commit(usize),
}

/// Shard 0, usually of two.
struct Shard {
    books: Books,
    archive: MemoryArchive,
    speculation: Speculation,
    proposed: VecDeque<Op>,
    now: Instant,
    keys: u64,
    /// The other shard's money, its last receipt, and those that are on their way.
    remote: u64,
    head: Head,
    receipts: Vec<Receipt>,
}

impl Shard {
    /// Wallet 2 has been forced to pay `owed` in as many rounds, and wallet 4 has redeemed that.
    fn new(version: Version, owed: &[u64]) -> Self {
        Self::among(2, version, owed)
    }

    fn among(shards: u16, version: Version, owed: &[u64]) -> Self {
        let widest = Amount(Caps::UNITS_MAX);
        let caps = Caps { amount: widest, total: widest, incoming: widest, ..Caps::default() };
        let mut shard = Self {
            books: Books::new(0, shards),
            archive: MemoryArchive::default(),
            speculation: Speculation::new(1, Limits { caps, holds_max: 99, ..Limits::default() }),
            proposed: VecDeque::new(),
            now: Instant::now(),
            keys: 0,
            remote: PART,
            head: Head::default(),
            receipts: Vec::new(),
        };
        let mut ops = vec![Op::Upgrade(Stage::at(version)), Op::Open(LOCAL.map(wallet).into())];
        for terms in
            owed.iter().flat_map(|&it| [(Form::Forced, 2, 4, it), (Form::Redemption, 4, 4, it)])
        {
            ops.push(Op::Post(shard.transfer(terms), Acceptance::Durable));
        }
        ops.iter().for_each(|op| shard.books.apply(op, 0, &mut shard.archive).unwrap());
        shard
    }

    fn transfer(&mut self, (form, payer, payee, amount): Terms) -> Transfer {
        self.keys += 1;
        let id = format!("{payer}:{}", self.keys);
        let new = |kind| Transfer::new(id.parse().unwrap(), kind, Amount(amount));
        let (payment, hold) = (new(Kind::Payment(wallet(payee))), Kind::Hold { expires_in_ms: 9 });
        let held = self.books.holds_of(wallet(payer), None).next();
        let held = held.map_or("none".parse().unwrap(), |it| it.authorization.id.key.clone());
        match form {
            Form::Issue => new(Kind::Issue),
            Form::Redemption => new(Kind::Redemption),
            Form::Payment => payment,
            Form::Forced => payment.with_force(true),
            Form::ForcedSplit => {
                let legs = [(payee, amount - 1), (8, 1)];
                let legs = legs.map(|(to, amount)| Leg { to: wallet(to), amount: Amount(amount) });
                Transfer::split(payment.id, legs.into()).with_force(true)
            }
            Form::Sweep => payment.with_up_to(true),
            Form::Hold => new(hold),
            Form::Capture => {
                payment.with_capture(Some(Capture { hold: held, keep: amount % 2 == 0 }))
            }
            Form::Takeover => new(hold).taking_over(held, true),
        }
    }

    fn group(&mut self, terms: &[Terms]) -> Vec<Transfer> {
        let members = Vec::from_iter(terms.iter().map(|&it| self.transfer(it)));
        let places = Membership::all(&members[0].id, members.len());
        members.into_iter().zip(places).map(|(it, place)| it.with_membership(Some(place))).collect()
    }

    /// Takes a step as a leader does.
    fn lead(&mut self, step: &Step) {
        let now = self.now;
        match *step {
            Step::Submit(terms, instant) => {
                let transfer = self.transfer(terms);
                let instant =
                    instant && transfer.payees().next().is_some() && transfer.payer().is_some();
                let mode = Mode { instant, ..Mode::default() };
                if transfer.flaw().is_none() {
                    self.speculation.submit(now, &self.books, &Linked, &transfer, mode);
                }
            }
            Step::Group(ref terms) => {
                let group = self.group(terms);
                let member = |transfer| Member { transfer, mode: Mode::default(), refund: None };
                let (members, families) =
                    (Vec::from_iter(group.iter().map(member)), Families::new(Some(4), 2));
                if group_flaw(group.iter()).is_none() {
                    _ = self.speculation.submit_group(
                        now,
                        &self.books,
                        &Linked,
                        &members,
                        families,
                    );
                }
            }
            Step::Bound(id, bounds) => {
                let (id, speculation) = (wallet(id), &mut self.speculation);
                let may = bounds.flaw().is_none() && !speculation.is_bounding(id);
                if may && !speculation.drain_for_freeze(id, now) {
                    _ = speculation.bound(now, &self.books, (id, bounds), TokenId::default());
                }
                speculation.end_abandoned_drains(now);
            }
            Step::Void(id) => {
                if let Some(hold) = self.books.holds_of(wallet(id), None).next() {
                    self.speculation.void(&self.books, &hold.authorization.id);
                }
            }
            Step::Offer(payee, amount) if amount <= self.remote => {
                let transfer = self.transfer((Form::Payment, 1, payee, amount));
                let attempt = Attempt { term: 1, number: self.keys };
                let offer = Offer { attempt, transfer: transfer.clone(), depth: 1 };
                self.speculation.show(now, &self.books, 1, offer);
                self.remote -= amount;
                self.head = self.head.then(&transfer, None);
                let (head, attempt) = (self.head, Some(attempt));
                self.receipts.push(Receipt { head, transfer, attempt, returned: None });
            }
            Step::Offer(..) => {}
            Step::Commit(count) => {
                for receipt in self.receipts.drain(..) {
                    self.speculation.credit(now, &self.books, (1, 1), receipt);
                }
                self.commit(count);
            }
        }
    }

    fn commit(&mut self, count: usize) {
        let mut ops = Vec::new();
        self.speculation.drain_ops(&mut ops);
        self.proposed.extend(ops);
        for op in Vec::from_iter(self.proposed.drain(..count.min(self.proposed.len()))) {
            let result = self.books.apply(&op, 0, &mut self.archive);
            assert_eq!(result, Ok(()), "{op:?}");
            self.speculation.applied(&self.books, &op);
            for (sweep, _) in op.posts().filter(|(it, _)| it.up_to().is_some()) {
                assert!(self.balance(sweep.id.wallet.get()) >= 0, "{sweep:?} took an overdraft");
            }
        }
    }

    /// The op of a leader that asks no rule.
    fn unchecked(&mut self, step: &Step) -> Option<Op> {
        Some(match *step {
            Step::Submit(terms, _) => Op::Post(self.transfer(terms), Acceptance::Durable),
            Step::Group(ref terms) => Op::Group(
                self.group(terms).into_iter().map(|it| (it, Acceptance::Durable)).collect(),
            ),
            Step::Bound(id, bounds) => Op::Bound(wallet(id), bounds),
            Step::Void(_) | Step::Offer(..) | Step::Commit(_) => return None,
        })
    }

    fn balance(&self, id: u64) -> i128 {
        self.books.final_balance(wallet(id), self.books.wallet(wallet(id)).unwrap()).0
    }
}
