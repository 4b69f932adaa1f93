//! What clients ask. There are few wallets and little money, so that everything collides.

mod assets;
mod bounds;
mod calls;
mod groups;
mod holds;
mod keys;
mod legs;
mod probes;
mod refunds;
mod statements;
mod streams;

use foldhash::HashMap;
use strum::EnumIter;
use tollgate_client::{PendingTracker, router::Tag};
use tollgate_ledger::{Amount, Asset, Kind, ShardId, Tier, Transfer, TransferId, WalletId};
use tollgate_verify::history::Record;
use tollgate_wire::{Member, Request, Ticket};

pub use self::{assets::draw_assets, groups::draw_families};
use self::{
    calls::{Audit, Call, Purpose},
    probes::ProbeState,
    streams::Stream,
};
use crate::{
    agenda::{Agenda, MS, Micros},
    dice::Dice,
    world::World,
};

/// What each wallet is given at the start, at most.
const FUNDING_MAX: u64 = 200;
/// How far back a resend, a conflict or a lookup reaches, so that most meet a transfer under way.
const RECENT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum Act {
    Pay,
    /// A payment, and its payee's spends of it, which do not wait for the acknowledgment.
    PayAndSpend,
    /// To a wallet that is about to close, or has.
    PayPasserBy,
    /// From or to one that was never opened.
    PayStranger,
    Issue,
    Redeem,
    /// A hold, and some captures and voids of it.
    Hold,
    /// An instant payment, and a freeze of its payee.
    Freeze,
    /// A payment, and some refunds of it.
    Refund,
    Resend,
    /// Another transfer under a recent one's ID.
    Reuse,
    LookUp,
    /// Any ticket ever given, however long its transfer has been over.
    ShowTicket,
    Read,
    History,
    WalletFeed,
    Audit,
}

impl Act {
    pub fn weight(self) -> u32 {
        match self {
            Self::Pay => 20,
            Self::Read | Self::Resend | Self::LookUp | Self::Hold => 8,
            Self::PayAndSpend
            | Self::PayPasserBy
            | Self::Reuse
            | Self::ShowTicket
            | Self::Refund => 4,
            _ => 2,
        }
    }
}

/// How much there is of what.
#[derive(Clone, Debug)]
pub struct Mix {
    pub acts: Vec<(Act, u32)>,
    pub tiers: Vec<(Tier, u32)>,
    pub wallets_per_shard: u64,
    /// The mean time between two bursts of acts, and how many come at once.
    pub gap: Micros,
    pub burst: u64,
    /// How likely a payee is to spend a payment as soon as it is acknowledged.
    pub onward: f64,
    /// How likely such a spend is to name its funding. Other transfers name IDs at random.
    pub naming: f64,
    /// How likely a payment is to have legs, and any transfer a reference.
    pub splitting: f64,
    pub downgrade: f64,
    pub deadline: Micros,
    pub follows_feeds: bool,
    /// The most that one run sends, however its chains of onward payments grow.
    pub transfers_max: usize,
}

enum Chore {
    /// The next act of the steady load.
    Act,
    /// One more act, by a wallet of this shard.
    Surge(ShardId),
    SpendOnward(Transfer),
    Close(WalletId),
    Cancel(Transfer),
    SendGroup(Vec<Member>),
    UseHold(Transfer),
    Unfreeze(WalletId),
    Restrain(WalletId),
    Refund(Transfer),
    /// Redeems all that the payer has, so that the resend is likely to be rejected.
    EmptyAndResend(Transfer),
    /// Asks again about an acknowledged transfer, for a client that has restarted.
    FollowUp(Tag),
    /// Resends the fundings that this call names, if it still waits. Their senders may have given up.
    ResendFundings(Tag, Vec<TransferId>),
    WakeStreams,
}

pub struct Workload {
    /// All that the clients sent and got back.
    pub history: Vec<Record>,
    /// Whether keys are UUIDv7, and any transfer ever sent may be sent or looked up again.
    pub dated: bool,
    /// Whether some transfers are cancelled.
    pub cancels: bool,
    /// Whether some holds are taken over.
    pub takeovers: bool,
    /// Whether some acts are groups.
    pub groups: bool,
    /// Whether wallets get floors and ceilings, and some payments are forced or sweep.
    pub bounds: bool,
    /// Whether some wallets' feeds are followed.
    pub streams: bool,
    /// Whether each act is followed by the read of a statement.
    pub statements: bool,
    /// How likely a new wallet is to hold each asset. With none, all have the default.
    pub assets: Vec<(Asset, u32)>,
    mix: Mix,
    dice: Dice,
    agenda: Agenda<Chore>,
    /// Whether new work is still made up.
    busy: bool,
    shards: u64,
    /// Every wallet that was ever asked to be opened: first the lasting ones, then the passers-by.
    wallets: Vec<WalletId>,
    sent: Vec<Transfer>,
    tickets: Vec<Ticket>,
    /// Whether each shard's feed is read on, once it has been read to its end.
    following: bool,
    /// What the reader of each shard's feed has been shown.
    pending: HashMap<ShardId, PendingTracker>,
    /// Whether the wallets' feeds are read on, and those whose readers have paused.
    is_streaming: bool,
    paused_streams: Vec<Stream>,
    tags: Tag,
    calls: HashMap<Tag, Call>,
    audits: Vec<Audit>,
    probes: HashMap<ShardId, ProbeState>,
}

impl Workload {
    pub fn new(mix: Mix, shards: u16, dice: Dice) -> Self {
        let shards = u64::from(shards);
        Self {
            history: Vec::new(),
            dated: false,
            cancels: false,
            takeovers: false,
            groups: false,
            bounds: false,
            streams: false,
            statements: false,
            assets: Vec::new(),
            wallets: (1..=shards * mix.wallets_per_shard).map(wallet).collect(),
            mix,
            dice,
            agenda: Agenda::default(),
            busy: false,
            shards,
            sent: Vec::new(),
            tickets: Vec::new(),
            following: false,
            pending: HashMap::default(),
            is_streaming: false,
            paused_streams: Vec::new(),
            tags: 0,
            calls: HashMap::default(),
            audits: Vec::new(),
            probes: HashMap::default(),
        }
    }

    pub fn open_wallets(&mut self, world: &mut World) {
        for shard in 0..world.shape.shards {
            let own = self.wallets.iter().copied().filter(|&id| world.shard_of(id) == shard);
            self.open(world, own.collect());
        }
    }

    /// Funds the wallets, and starts the load.
    pub fn begin(&mut self, world: &mut World) {
        self.following = self.mix.follows_feeds;
        if self.following {
            (0..world.shape.shards).for_each(|shard| self.read_feed(world, shard, None));
        }
        if self.streams {
            self.open_streams(world);
        }
        self.resume(world);
    }

    /// Goes on after [`wind_down`](Self::wind_down). The feeds and streams have been followed meanwhile.
    pub fn resume(&mut self, world: &mut World) {
        self.busy = true;
        self.fund_wallets(world);
        self.agenda = Agenda::default();
        self.agenda.add(world.now, Chore::Act);
    }

    pub fn fund_wallets(&mut self, world: &mut World) {
        for id in self.wallets.clone() {
            let amount = self.dice.scale(1..FUNDING_MAX);
            self.send_new(world, id, Kind::Issue, amount, Tier::Safe);
        }
    }

    /// Has the richest wallet of one shard pay a part of its money to another shard.
    pub fn pass_money_on(&mut self, world: &mut World, from: ShardId, to: ShardId) {
        let own = self.wallets.iter().copied().filter(|&id| world.shard_of(id) == from);
        let payer = own.max_by_key(|&id| balance(world, id)).expect("it has wallets");
        let amount = self.dice.within(1..balance(world, payer) / 3 + 2);
        let (kind, tier) = (Kind::Payment(self.wallet_on(to)), self.tier());
        self.send_new(world, payer, kind, amount, tier);
    }

    /// Makes up no more work, and sees through what is under way.
    pub fn wind_down(&mut self) {
        self.busy = false;
    }

    /// Crowds a few acts on one shard into the next moments.
    pub fn surge(&mut self, now: Micros, shard: ShardId) {
        for _ in 0..self.dice.within(0..12) {
            self.agenda.add(now + self.dice.scale(100..400 * MS), Chore::Surge(shard));
        }
    }

    /// Reads every wallet, reads each feed to its end, and audits the cluster. On a quiet one, the
    /// checker knows all the answers.
    pub fn take_stock(&mut self, world: &mut World) {
        (self.following, self.is_streaming) = (false, false);
        self.wake_streams(world);
        self.wallets.clone().into_iter().for_each(|id| self.read(world, id));
        self.audit(world);
    }

    pub fn next_at(&self) -> Micros {
        self.agenda.next_at()
    }

    /// Takes the news, and does what is due.
    pub fn act(&mut self, world: &mut World) {
        loop {
            if let Some(news) = world.news.pop_front() {
                self.hear(world, news);
            } else if let Some((_, chore)) = self.agenda.pop(world.now) {
                self.attend_to(world, chore);
            } else {
                return;
            }
        }
    }

    fn attend_to(&mut self, world: &mut World, chore: Chore) {
        match chore {
            Chore::FollowUp(tag) => self.follow_up(world, tag),
            Chore::ResendFundings(tag, named) => self.resend_fundings(world, tag, &named),
            Chore::WakeStreams => self.wake_streams(world),
            _ if !self.busy || self.sent.len() >= self.mix.transfers_max => {}
            Chore::Act => {
                self.agenda.add(world.now + self.dice.within(0..2 * self.mix.gap), Chore::Act);
                for _ in 0..self.mix.burst {
                    let actor = self.lasting_wallet();
                    self.perform(world, actor);
                }
            }
            Chore::Surge(shard) => {
                let actor = self.wallet_on(shard);
                self.perform(world, actor);
            }
            Chore::SpendOnward(funding) => {
                let funding = funding.part(self.dice.below(funding.parts().len())).into_owned();
                let payer = funding.payee().expect("only payments are spent onward");
                let amount = balance(world, payer) + self.dice.within(1..funding.amount.0 + 1);
                let passing = if is_pending(world, &funding) && self.dice.chance(0.2) {
                    Some(self.closing_neighbour(world, payer))
                } else {
                    self.dice.chance(0.05).then(|| self.passer_by(world))
                };
                let payee =
                    passing.filter(|&id| id != payer).unwrap_or_else(|| self.payee_for(payer));
                let tier = if self.dice.chance(0.85) { Tier::Instant } else { self.tier() };
                let mut after = self.random_ids();
                after.extend(self.dice.chance(self.mix.naming).then_some(funding.id));
                let transfer = self.new_transfer(world, payer, Kind::Payment(payee), amount);
                self.send(world, transfer, tier, after);
            }
            Chore::EmptyAndResend(transfer) => {
                let payer = transfer.id.wallet;
                let all = balance(world, payer).max(1);
                self.send_new(world, payer, Kind::Redemption, all, Tier::Fast);
                self.send(world, transfer, Tier::Fast, Vec::new());
            }
            Chore::Cancel(transfer) => self.cancel(world, transfer),
            Chore::SendGroup(members) => self.send_group(world, members),
            Chore::UseHold(hold) => self.use_hold(world, hold),
            Chore::Refund(payment) => self.refund(world, payment),
            Chore::Restrain(wallet) => self.change_or_charge(world, wallet),
            Chore::Unfreeze(wallet) => self.freeze(world, wallet, false),
            Chore::Close(id) => {
                self.ask(world, world.shard_of(id), world.oracle.closing(id), Purpose::Errand);
            }
        }
    }

    fn perform(&mut self, world: &mut World, actor: WalletId) {
        if self.groups && self.dice.chance(0.3) {
            return self.make_group(world, actor);
        }
        let (shard, tier) = (world.shard_of(actor), self.tier());
        let amount = self.dice.within(1..balance(world, actor) * 9 / 8 + 3);
        let recent = self.sent[self.sent.len().saturating_sub(RECENT)..].to_vec();
        let long_ago = self.dated && self.dice.chance(0.5);
        let recent = self.dice.pick(if long_ago { &self.sent } else { &recent });
        if self.bounds && self.dice.chance(0.2) {
            return self.restrain(world, actor, amount);
        }
        match self.dice.weigh(&self.mix.acts) {
            Act::Pay => {
                let payee = self.payee_for(actor);
                self.send_new(world, actor, Kind::Payment(payee), amount, tier);
            }
            Act::PayAndSpend => {
                let kind = Kind::Payment(self.payee_for(actor));
                let funding = self.new_transfer(world, actor, kind, amount);
                (0..self.dice.within(1..4)).for_each(|_| self.spend_soon(world, funding.clone()));
                self.send(world, funding, tier, Vec::new());
            }
            Act::PayPasserBy => {
                let payee = self.passer_by(world);
                self.send_new(world, actor, Kind::Payment(payee), amount.div_ceil(4), tier);
            }
            Act::PayStranger => {
                let stranger = self.stranger();
                let (payer, payee) =
                    if self.dice.chance(0.2) { (stranger, actor) } else { (actor, stranger) };
                self.send_new(world, payer, Kind::Payment(payee), amount, tier);
            }
            Act::Issue => {
                let amount =
                    if self.dice.chance(0.05) { u64::MAX } else { amount.min(FUNDING_MAX) };
                self.send_new(world, actor, Kind::Issue, amount, tier);
            }
            Act::Redeem => self.send_new(world, actor, Kind::Redemption, amount.div_ceil(4), tier),
            Act::Hold => self.authorize(world, actor, amount.div_ceil(2), None),
            Act::Freeze => self.freeze_payee(world, actor, amount),
            Act::Refund => self.pay_and_refund(world, actor, amount.div_ceil(2), recent),
            Act::Resend => {
                let after = self.random_ids();
                self.send(world, recent, tier, after);
            }
            Act::Reuse => {
                let kind = Kind::Payment(self.payee_for(recent.id.wallet));
                let other = self
                    .lookalike(&recent)
                    .unwrap_or_else(|| Transfer::new(recent.id, kind, Amount(amount)));
                self.send(world, other, tier, Vec::new());
            }
            Act::LookUp => {
                let home = world.shard_of(recent.id.wallet);
                let request = Request::Lookup { id: recent.id.clone(), ticket: None, wait: tier };
                self.ask(world, home, request, Purpose::Lookup(recent.id));
            }
            Act::ShowTicket => {
                let Some(ticket) = self.dice.try_pick(&self.tickets) else { return };
                let id = ticket.transfer.id.clone();
                let (home, ticket) = (world.shard_of(id.wallet), Some(Box::new(ticket)));
                self.ask(world, home, Request::Lookup { id, ticket, wait: tier }, Purpose::Errand);
            }
            Act::Read => {
                let watched = recent.payee().filter(|_| self.dice.chance(0.5));
                self.read(world, watched.unwrap_or(actor));
            }
            Act::History => {
                let request = Request::History { wallet: actor, from: None, limit: 5 };
                self.ask(world, shard, request, Purpose::Errand);
            }
            Act::WalletFeed => {
                let request = Request::Feed {
                    after: Some(Default::default()),
                    wallet: Some(actor),
                    limit: u16::MAX,
                };
                self.ask(world, shard, request, Purpose::Errand);
            }
            Act::Audit => self.audit(world),
        }
        if self.statements {
            self.read_statement(world, actor);
        }
    }

    fn send_new(
        &mut self,
        world: &mut World,
        wallet: WalletId,
        kind: Kind,
        amount: u64,
        tier: Tier,
    ) {
        let (transfer, after) = (self.new_transfer(world, wallet, kind, amount), self.random_ids());
        self.send(world, transfer, tier, after);
    }

    fn new_transfer(
        &mut self,
        world: &mut World,
        wallet: WalletId,
        kind: Kind,
        amount: u64,
    ) -> Transfer {
        let id = self.new_id(world, wallet);
        let transfer = self.name_asset(world, Transfer::new(id, kind, Amount(amount)));
        let transfer = self.embellish(world, transfer);
        self.force_or_sweep(transfer)
    }

    fn new_id(&mut self, world: &World, wallet: WalletId) -> TransferId {
        let key = match self.dated {
            true => keys::dated(&mut self.dice, world.now),
            false => self.sent.len().to_string().parse().expect("a number is a key"),
        };
        TransferId { wallet, key }
    }

    fn spend_soon(&mut self, world: &World, funding: Transfer) {
        let wait = self.dice.scale(1..8 * world.shape.latency);
        self.agenda.add(world.now + wait, Chore::SpendOnward(funding));
    }

    /// Now and then, a few recent IDs. Most pay another wallet, and some are waiting themselves.
    fn random_ids(&mut self) -> Vec<TransferId> {
        let count =
            if self.dice.chance(self.mix.naming / 4.0) { self.dice.within(1..4) } else { 0 };
        let recent = &self.sent[self.sent.len().saturating_sub(RECENT)..];
        (0..count).filter_map(|_| Some(self.dice.try_pick(recent)?.id)).collect()
    }

    /// A wallet that was opened lately, and is closed as soon as it can be.
    fn passer_by(&mut self, world: &mut World) -> WalletId {
        let lasting = (self.shards * self.mix.wallets_per_shard) as usize;
        let id = *self.wallets.last().expect("there are wallets");
        if self.wallets.len() > lasting && self.dice.chance(0.6) {
            return id;
        }
        let id = self.open_wallet(world);
        self.agenda.add(world.now + self.dice.scale(100..100 * MS), Chore::Close(id));
        id
    }

    /// A new wallet on `payer`'s shard, which is closed while a payment of pending value may be waiting.
    fn closing_neighbour(&mut self, world: &mut World, payer: WalletId) -> WalletId {
        let mut unused = (self.wallets.last().expect("there are wallets").get() + 1..).map(wallet);
        let id = unused
            .find(|&id| world.shard_of(id) == world.shard_of(payer))
            .expect("shards take turns");
        self.wallets.push(id);
        self.open(world, vec![id]);
        let wait = self.dice.within(1..2 * world.shape.latency);
        self.agenda.add(world.now + wait, Chore::Close(id));
        id
    }

    fn open_wallet(&mut self, world: &mut World) -> WalletId {
        let id = wallet(self.wallets.last().expect("there are wallets").get() + 1);
        self.wallets.push(id);
        self.open(world, vec![id]);
        id
    }

    /// A wallet that is never opened.
    fn stranger(&mut self) -> WalletId {
        wallet(1_000_000 + self.dice.within(0..self.shards))
    }

    fn lasting_wallet(&mut self) -> WalletId {
        wallet(1 + self.dice.within(0..self.shards * self.mix.wallets_per_shard))
    }

    fn payee_for(&mut self, payer: WalletId) -> WalletId {
        std::iter::repeat_with(|| self.lasting_wallet())
            .find(|&id| id != payer)
            .expect("there are two")
    }

    fn tier(&mut self) -> Tier {
        self.dice.weigh(&self.mix.tiers)
    }
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).expect("wallets are numbered from 1")
}

/// Whether its payee's leader shows this payment as a lot.
fn is_pending(world: &World, payment: &Transfer) -> bool {
    let leader = payment.payee().and_then(|id| world.replica(world.leader(world.shard_of(id))?));
    leader.is_some_and(|it| it.lots().iter().any(|lot| lot.transfer.id == payment.id))
}

/// A peek at a wallet's unheld balance, to pick amounts that only just fit, or only just do not.
fn balance(world: &World, id: WalletId) -> u64 {
    let leader = world.leader(world.shard_of(id)).and_then(|leader| world.replica(leader));
    let books = leader.map(|replica| replica.books()).filter(|books| books.wallet(id).is_some());
    books.map_or(FUNDING_MAX / 8, |books| books.unheld(id).0.min(u32::MAX.into()))
}
