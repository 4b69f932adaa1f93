//! The wallets of a run: opening and funding them, and what each must hold at the end.
//!
//! A cluster may have been used before, so nothing is assumed. Each wallet's balance is read
//! before the run, and moved here whenever a client is told that a transfer has completed.

use std::{
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{
            AtomicU64, AtomicUsize,
            Ordering::{AcqRel, Acquire, Relaxed},
        },
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use smallvec::SmallVec;
use tokio::{sync::mpsc, time::sleep};
use tollgate_client::{Client, Progress};
use tollgate_ledger::{Amount, Status, Tier, Transfer, WalletId};
use tollgate_wire::Balance;

use super::{LoadContext, bounds::Bounds, cores};
use crate::{
    check::{Rule, Verdict},
    history::{Read, Record, Recorder},
};

/// Wallets are gone through in chunks of about this many a shard, within these limits in all.
const CHUNK_PER_SHARD: usize = 512;
const CHUNK_MIN: usize = 4_096;
const CHUNK_MAX: usize = 32_768;

const THREADS_MAX: usize = 8;
const CHUNKS_PER_THREAD: usize = 2;

/// How long one chunk's reading, opening or funding may take.
const CHUNK_TIME_MAX: Duration = Duration::from_secs(120);

const RETRY_GAP: Duration = Duration::from_millis(20);

/// A set of wallets, numbered from zero.
pub trait Population: Send + Sync {
    fn len(&self) -> usize;

    fn wallet(&self, place: usize) -> WalletId;

    /// Where one of its wallets is.
    fn place(&self, wallet: WalletId) -> usize;

    /// What a wallet that has this balance needs before a run.
    fn provision(&self, wallet: WalletId, balance: Amount) -> Provision;

    /// The wallets that other machines' loads use at the same time.
    fn shared(&self) -> Vec<WalletId> {
        Vec::new()
    }
}

/// What set-up does for one wallet.
pub enum Provision {
    Nothing,
    Open,
    /// Opens it, and makes this issue or redemption.
    Fund(Transfer),
}

pub struct Accounts {
    population: Arc<dyn Population>,
    shared: HashSet<WalletId>,
    records: Records,
    /// A bit for each place.
    touched: Vec<AtomicU64>,
    /// By place: the most that transfers whose end is unknown have taken from it, and added to it.
    unknown: Mutex<HashMap<usize, (u64, u64)>>,
    /// How many wallets set-up has been through, and how many of them it opened and funded.
    pub prepared: AtomicU64,
    pub opened: AtomicU64,
    pub funded: AtomicU64,
}

/// One for each place.
enum Records {
    Plain(Vec<Sums>),
    /// For checking answers as they come.
    Bounded(Vec<Bounded>),
}

/// All that is known of one wallet, in one cache line.
#[derive(Default)]
#[repr(align(64))]
struct Bounded(Sums, Bounds);

/// Where a wallet's records are.
#[derive(Clone, Copy)]
pub struct Place {
    index: u32,
    /// Whether other machines move its money too.
    is_shared: bool,
}

/// The wallets of a [prefetch](Accounts::prefetch).
pub type Places = SmallVec<[Place; 128]>;

/// The places of a transfer's wallets. An issue has no payer, a redemption or a split no one payee,
/// and a hold neither, since it moves nothing.
#[derive(Clone, Copy)]
pub struct Parties {
    pub payer: Option<Place>,
    pub payee: Option<Place>,
}

impl Parties {
    pub fn iter(self) -> impl Iterator<Item = Place> {
        self.payer.into_iter().chain(self.payee)
    }
}

/// What a wallet holds, by two reckonings. They wrap, since a debit may be heard of before the
/// credit that covers it.
#[derive(Default)]
struct Sums {
    /// Counting what has completed.
    expected: AtomicU64,
    /// Counting credits once they are acknowledged and debits once they are sent, until they fail.
    assured: AtomicU64,
}

impl Accounts {
    /// For how many requests to prefetch at a time.
    pub const PREFETCH_MAX: usize = 32;

    pub fn new(population: Arc<dyn Population>) -> Arc<Self> {
        let records = Records::Plain((0..population.len()).map(|_| Sums::default()).collect());
        Self::keeping(population, records)
    }

    /// Accounts that also keep each wallet's [`Bounds`], for 48 more bytes a wallet.
    pub fn with_bounds(population: Arc<dyn Population>) -> Arc<Self> {
        let records = Records::Bounded((0..population.len()).map(|_| Bounded::default()).collect());
        Self::keeping(population, records)
    }

    fn keeping(population: Arc<dyn Population>, records: Records) -> Arc<Self> {
        Arc::new(Self {
            records,
            shared: population.shared().into_iter().collect(),
            touched: (0..population.len().div_ceil(64)).map(|_| 0.into()).collect(),
            unknown: Mutex::default(),
            population,
            prepared: 0.into(),
            opened: 0.into(),
            funded: 0.into(),
        })
    }

    pub fn len(&self) -> usize {
        self.population.len()
    }

    pub fn place(&self, wallet: WalletId) -> Place {
        let index = self.population.place(wallet).try_into().expect("no machine holds more");
        Place { index, is_shared: self.shared.contains(&wallet) }
    }

    pub fn parties(&self, transfer: &Transfer) -> Parties {
        let place = |wallet| self.place(wallet);
        Parties {
            payer: transfer.payer().filter(|_| !transfer.is_hold()).map(place),
            payee: transfer.payee().map(place),
        }
    }

    /// The place of each payee of a transfer that has these parties, and what it gets.
    #[inline]
    pub fn credits(
        &self,
        parties: Parties,
        transfer: &Transfer,
    ) -> impl Iterator<Item = (Place, Amount)> {
        let legs = transfer.legs().iter().map(|leg| (self.place(leg.to), leg.amount));
        parties.payee.map(|payee| (payee, transfer.amount)).into_iter().chain(legs)
    }

    /// Brings these wallets' records into the cache. Nearly every one is a miss. Here the misses
    /// overlap, whereas each atomic update would wait for its own.
    pub fn prefetch(&self, places: &[Place]) {
        for index in places.iter().map(|place| place.index as usize) {
            tollgate_ledger::prefetch(self.sums(index));
            tollgate_ledger::prefetch(&self.touched[index / 64]);
        }
    }

    /// The balance that the outcomes so far add up to.
    pub fn expected(&self, wallet: WalletId) -> u64 {
        self.sums(self.population.place(wallet)).expected.load(Relaxed)
    }

    fn sums(&self, index: usize) -> &Sums {
        match &self.records {
            Records::Plain(records) => &records[index],
            Records::Bounded(records) => &records[index].0,
        }
    }

    fn sums_at(&self, place: Option<Place>) -> Option<&Sums> {
        place.map(|place| self.sums(place.index as usize))
    }

    /// A wallet's bounds, if those are kept and no other machine moves its money.
    pub fn bounds(&self, place: Option<Place>) -> Option<&Bounds> {
        let Records::Bounded(records) = &self.records else { return None };
        place.filter(|place| !place.is_shared).map(|place| &records[place.index as usize].1)
    }

    /// Adds to what a wallet has been assured of: a credit acknowledged, or a debit that failed.
    pub fn assure(&self, place: Option<Place>, amount: Amount) {
        self.sums_at(place).inspect(|sums| _ = sums.assured.fetch_add(amount.0, Relaxed));
    }

    /// Takes from it: a debit sent, or a credit that failed.
    pub fn claim(&self, place: Option<Place>, amount: Amount) {
        self.assure(place, Amount(amount.0.wrapping_neg()));
    }

    /// Whether all that has been claimed of a payer is covered by what it has been assured of.
    pub fn is_solvent(&self, payer: Option<Place>) -> bool {
        self.sums_at(payer).is_none_or(|sums| sums.assured.load(Relaxed).cast_signed() >= 0)
    }

    /// Notes that a wallet is about to pay, be paid or be read.
    pub fn touch(&self, place: Place, recorder: &Recorder) {
        self.touch_place(place.index as usize, recorder);
    }

    /// Has every wallet checked at the end, whether or not a transfer names it.
    pub fn touch_all(&self, recorder: &Recorder) {
        (0..self.len()).for_each(|place| self.touch_place(place, recorder));
    }

    fn touch_place(&self, place: usize, recorder: &Recorder) {
        if self.is_touched(place) {
            return;
        }
        // Read first: once the bit is set, another lane may send, and hear, and pay.
        let (balance, bit) = (self.sums(place).expected.load(Relaxed), 1 << (place % 64));
        if self.touched[place / 64].fetch_or(bit, AcqRel) & bit == 0 {
            recorder.record(|| match self.population.wallet(place) {
                wallet if self.shared.contains(&wallet) => Record::Shared { wallet },
                wallet => Record::Opening { wallet, balance },
            });
        }
    }

    fn is_touched(&self, place: usize) -> bool {
        self.touched[place / 64].load(Acquire) >> (place % 64) & 1 == 1
    }

    /// Notes that a transfer has completed.
    pub fn pay(&self, parties: Parties, transfer: &Transfer) {
        let payer = self.sums_at(parties.payer);
        payer.inspect(|sums| _ = sums.expected.fetch_sub(transfer.amount.0, Relaxed));
        for (payee, amount) in self.credits(parties, transfer) {
            self.sums(payee.index as usize).expected.fetch_add(amount.0, Relaxed);
        }
    }

    /// Notes that a transfer's end will never be known.
    pub fn lose_track(&self, parties: Parties, transfer: &Transfer) {
        let mut unknown = self.unknown.lock().expect("nothing panics with it");
        if let Some(payer) = parties.payer {
            let (taken, _) = unknown.entry(payer.index as usize).or_default();
            *taken = taken.saturating_add(transfer.amount.0);
        }
        for (payee, amount) in self.credits(parties, transfer) {
            let (_, added) = unknown.entry(payee.index as usize).or_default();
            *added = added.saturating_add(amount.0);
        }
    }

    /// Whether the outcomes so far, with any end of the unknown ones, allow this final balance.
    fn allows(&self, wallet: WalletId, balance: Amount) -> bool {
        let more = i128::from(balance.0.wrapping_sub(self.expected(wallet)).cast_signed());
        more == 0 || {
            let unknown = self.unknown.lock().expect("nothing panics with it");
            let slack = unknown.get(&self.population.place(wallet));
            slack.is_some_and(|&(taken, added)| (-i128::from(taken)..=added.into()).contains(&more))
        }
    }

    /// Reads every balance, having first opened and funded what needs it if `set_up` allows.
    pub async fn prepare(self: &Arc<Self>, context: &LoadContext, set_up: bool) -> Result<()> {
        let prepared = self.in_chunks(context, async move |this, context, places| {
            let wallets: Vec<_> = places.clone().map(|at| this.population.wallet(at)).collect();
            let mut balances = context.client.balances(wallets.clone()).await?;
            if this.provide(&context.client, &wallets, &balances, set_up).await? {
                balances = context.client.balances(wallets).await?;
            }
            this.prepared.fetch_add(places.len() as u64, Relaxed);
            for (place, balance) in places.zip(balances) {
                let (sums, balance) = (this.sums(place), balance.unwrap_or_default().r#final.0);
                sums.expected.store(balance, Relaxed);
                sums.assured.store(balance, Relaxed);
                if let Records::Bounded(records) = &this.records {
                    records[place].1.open(Amount(balance));
                }
            }
            Ok(())
        });
        prepared.await.context("cannot set up the wallets")
    }

    /// Gives whether any balance may have changed.
    async fn provide(
        &self,
        client: &Client,
        wallets: &[WalletId],
        balances: &[Option<Balance>],
        set_up: bool,
    ) -> Result<bool> {
        let (mut unopened, mut funding) = (Vec::new(), Vec::new());
        for (&wallet, balance) in wallets.iter().zip(balances) {
            let held = balance.as_ref().map_or(Amount::ZERO, |balance| balance.r#final);
            match self.population.provision(wallet, held) {
                Provision::Nothing => continue,
                Provision::Open => {}
                Provision::Fund(_) if !set_up || balance.as_ref().is_some_and(|it| it.closed) => {}
                Provision::Fund(transfer) => funding.push(transfer),
            }
            unopened.extend(balance.is_none().then_some(wallet));
        }
        if let Some(wallet) = unopened.first() {
            ensure!(set_up, "wallet {wallet} was never opened; run without --skip-setup");
        }
        self.opened.fetch_add(unopened.len() as u64, Relaxed);
        self.funded.fetch_add(funding.len() as u64, Relaxed);
        client.open(unopened).await?;
        let changes = !funding.is_empty();
        fund(client, funding).await.map(|()| changes)
    }

    /// Reads each wallet that was touched, and compares it with what the clients were told.
    pub async fn compare(self: &Arc<Self>, context: &LoadContext) -> Result<Verdict> {
        let verdict = Arc::<Mutex<Verdict>>::default();
        let findings = verdict.clone();
        let compared = self.in_chunks(context, async move |this, context, places| {
            let touched = places.filter(|&place| this.is_touched(place));
            let mut wallets: Vec<_> = touched.map(|place| this.population.wallet(place)).collect();
            wallets.retain(|wallet| !this.shared.contains(wallet));
            let asked_us = context.clock.now_us();
            let balances = context.client.balances(wallets.clone()).await?;
            let at_us = context.clock.now_us();
            let mut verdict = findings.lock().expect("nothing panics with it");
            for (wallet, balance) in wallets.into_iter().zip(balances) {
                let (balance, due) = (balance.unwrap_or_default(), this.expected(wallet));
                context
                    .recorder
                    .record(|| Record::Read(Read::new(asked_us, at_us, wallet, &balance)));
                verdict.reads += 1;
                if !this.allows(wallet, balance.r#final) {
                    let detail = format!("wallet {wallet} has {}, not {due}", balance.r#final);
                    verdict.add(Rule::FinalBalance, detail);
                }
            }
            Ok(())
        });
        compared.await.context("cannot read the final balances")?;
        Ok(std::mem::take(&mut verdict.lock().expect("nothing panics with it")))
    }

    /// Does `work` for every chunk of places, on several threads.
    async fn in_chunks(
        self: &Arc<Self>,
        context: &LoadContext,
        work: impl AsyncFn(&Self, &LoadContext, Range<usize>) -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let size = (CHUNK_PER_SHARD * usize::from(context.shards())).clamp(CHUNK_MIN, CHUNK_MAX);
        let threads = cores().min(THREADS_MAX).min(self.len().div_ceil(size * CHUNKS_PER_THREAD));
        let taken = Arc::new(AtomicUsize::new(0));
        let spawn = |_| {
            let (this, work, taken) = (self.clone(), work.clone(), taken.clone());
            context.spawn("wallets", async move |context: LoadContext| {
                let context =
                    LoadContext { client: context.client.with_deadline(CHUNK_TIME_MAX), ..context };
                let worker = async |_| loop {
                    let start = taken.fetch_add(size, Relaxed);
                    if start >= this.len() {
                        return anyhow::Ok(());
                    }
                    work(&this, &context, start..this.len().min(start + size)).await?;
                };
                try_join_all((0..CHUNKS_PER_THREAD).map(worker)).await
            })
        };
        try_join_all((0..threads).map(spawn).collect::<Result<Vec<_>>>()?).await.map(drop)
    }
}

/// Makes issues and redemptions, sending them again for as long as the cluster says to wait.
async fn fund(client: &Client, mut transfers: Vec<Transfer>) -> Result<()> {
    let start = Instant::now();
    while !transfers.is_empty() {
        // Only failures are sent, and the channel closes once the last callback has been dropped.
        let (failed, mut failures) = mpsc::unbounded_channel();
        for (index, transfer) in transfers.iter().enumerate() {
            let failed = failed.clone();
            client.submit_with(
                transfer.clone(),
                Tier::Safe,
                false,
                move |news: Progress| match news.into_result().map(|outcome| outcome.status) {
                    Ok(Status::Completed) => {}
                    other => _ = failed.send((index, other)),
                },
            );
        }
        drop(failed);
        let mut again = Vec::new();
        while let Some((index, result)) = failures.recv().await {
            let Transfer { id, amount, .. } = &transfers[index];
            match result {
                Err(error) if error.retry_after().is_some() && start.elapsed() < CHUNK_TIME_MAX => {
                    again.push(transfers[index].clone());
                }
                Err(error) => bail!("cannot fund wallet {}: {error}", id.wallet),
                Ok(status) => bail!("funding wallet {} with {amount} was {status}", id.wallet),
            }
        }
        transfers = again;
        if !transfers.is_empty() {
            sleep(RETRY_GAP).await;
        }
    }
    Ok(())
}
