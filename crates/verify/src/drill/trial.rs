//! One history on a drill's cluster, from the first transfer to the checker's verdict.

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::Result;
use tollgate_client::{Options, new_key};
use tollgate_ledger::{Amount, Kind, ShardId, Transfer, TransferId, WalletId};
use tollgate_local::{Action, FaultRequest};

use super::{TestCluster, observer::Observer};
use crate::{
    check::{Rule, Verdict},
    history::{Header, Record, Recorder, Recording},
    load::{
        Accounts, Grid, Listed, Load, LoadContext, Mix, Order, Scoring, Script, Tally, Traffic,
        Workload,
    },
};

/// Each crowd has this many wallet numbers to itself.
const NUMBERS_PER_CROWD: u64 = 1_000_000_000;

const CUSTOMERS_PER_SHARD: u64 = 250;

/// Wallets that belong together, and the accounts kept of them.
pub struct Crowd {
    pub grid: Grid,
    accounts: Arc<Accounts>,
}

/// Transfers that are written out, ready to be sent.
pub struct Act {
    orders: Vec<Order>,
    accounts: Arc<Accounts>,
}

pub struct Trial<'a> {
    pub test_cluster: &'a TestCluster<'a>,
    pub context: LoadContext,
    recording: Recording,
    accounts: Vec<Arc<Accounts>>,
    observer: Option<Observer>,
    next_number: u64,
    next_seed: Cell<u64>,
}

impl<'a> Trial<'a> {
    /// Begins the cluster's history with this number, from 0.
    pub fn new(test_cluster: &'a TestCluster<'a>, round: u64) -> Result<Self> {
        let (recorder, recording) = Recorder::start(test_cluster.args.history.as_deref(), true)?;
        // The feeds may yet say that an earlier round's receipts were settled.
        let header = Header::new(
            test_cluster.shards(),
            &test_cluster.cluster.cluster().settings,
            round == 0,
        );
        recorder.record(|| Record::Header(header));
        Ok(Self {
            test_cluster,
            context: LoadContext::new(test_cluster.cluster.client(), Options::default(), recorder),
            recording,
            accounts: Vec::new(),
            observer: None,
            next_number: round * 100 * NUMBERS_PER_CROWD,
            next_seed: Cell::new(test_cluster.seed.wrapping_add(round << 32)),
        })
    }

    /// A seed of its own for each part of the drill.
    pub fn seed(&self) -> u64 {
        self.next_seed.replace(self.next_seed.get().wrapping_add(1))
    }

    /// Numbers for this many wallets that nobody has used.
    pub fn grid(&mut self, wallets: u64) -> Result<Grid> {
        self.next_number += NUMBERS_PER_CROWD;
        Grid::new(self.test_cluster.shards(), self.next_number, wallets, (0, 1))
    }

    /// Opens and funds wallets for drawn traffic.
    pub async fn crowd(&mut self) -> Result<Crowd> {
        let grid = self.grid(CUSTOMERS_PER_SHARD * u64::from(self.test_cluster.shards()))?;
        let accounts = self.admit(Accounts::new(Arc::new(grid.clone()))).await?;
        Ok(Crowd { grid, accounts })
    }

    /// Opens and funds wallets for some acts, which may use them in common.
    pub async fn cast(
        &mut self,
        funding: Vec<(WalletId, Amount)>,
        acts: Vec<Vec<Order>>,
    ) -> Result<Vec<Act>> {
        let wallets =
            Listed::new(funding, new_key(), acts.iter().flatten().flat_map(Order::wallets));
        let accounts = self.admit(Accounts::new(Arc::new(wallets))).await?;
        Ok(acts.into_iter().map(|orders| Act { orders, accounts: accounts.clone() }).collect())
    }

    async fn admit(&mut self, accounts: Arc<Accounts>) -> Result<Arc<Accounts>> {
        assert!(self.observer.is_none(), "the feeds would tell of funding that nobody recorded");
        accounts.prepare(&self.context, true).await?;
        accounts.touch_all(&self.context.recorder);
        self.accounts.push(accounts.clone());
        Ok(accounts)
    }

    /// Ends the set-up. From now on the feeds are read, and what they name is looked into.
    pub async fn begin(&mut self, audits: bool) -> Result<()> {
        self.context.audit().await;
        self.observer = Some(Observer::start(&self.context, audits).await?);
        Ok(())
    }

    /// Starts drawn traffic, which goes on until it is stopped.
    pub async fn offer(&self, crowd: &Crowd, mix: &Mix) -> Result<Load> {
        let workload = Workload::new(mix, &crowd.grid, 1.0, 0.0..1.0, self.seed());
        self.start(&crowd.accounts, vec![Box::new(workload)]).await
    }

    pub async fn play(&self, Act { orders, accounts }: Act) -> Result<Load> {
        let script = Script::new(orders, Vec::new(), Default::default());
        self.start(&accounts, vec![Box::new(script)]).await
    }

    async fn start(&self, accounts: &Arc<Accounts>, lanes: Vec<Box<dyn Traffic>>) -> Result<Load> {
        Load::start(&self.context, accounts, &Scoring::default(), lanes, None).await
    }

    /// Stops a load, and waits for its outcomes.
    pub async fn end(&self, load: Load, verdict: &mut Verdict) -> Result<Tally> {
        load.stop();
        let tally = load.finish().await?;
        if tally.unresolved > 0 {
            verdict.add(Rule::Told, format!("{} transfers never came to an end", tally.unresolved));
        }
        Ok(tally)
    }

    /// Tells what is happening, in the history too.
    pub fn tell(&self, text: &str) {
        self.context.note(text);
        self.test_cluster.tell(text);
    }

    pub async fn fault(&self, action: Action, shard: ShardId) -> Result<()> {
        self.test_cluster.cluster.fault(action, shard).await.map(|done| self.tell(&done))
    }

    /// Cuts a leader from its followers, and keeps it leading until it is killed.
    pub async fn strand_leader(&self, shard: ShardId) -> Result<()> {
        let hold_ms = Some(Duration::from_secs(600).as_millis() as u64);
        let fault = FaultRequest { hold_ms, ..FaultRequest::new(Action::IsolateLeader, shard) };
        self.test_cluster.cluster.fault_with(fault).await.map(|done| self.tell(&done))
    }

    /// With every load ended and every shard healed: reads all wallets, audits, and checks.
    pub async fn judge(self, verdict: &mut Verdict) -> Result<()> {
        let Self { test_cluster, context, recording, accounts, observer, .. } = self;
        for shard in 0..test_cluster.shards() {
            test_cluster.whole(shard).await?;
        }
        if let Some(observer) = observer {
            observer.finish().await?;
        }
        for accounts in accounts {
            // The checker goes through the same reads, so they are not counted here.
            verdict.include(Verdict { reads: 0, ..accounts.compare(&context).await? });
        }
        if let Some((shard, error)) = context.audit().await.unreachable.first() {
            verdict.add(Rule::Conservation, format!("shard {shard} could not be audited: {error}"));
        }
        verdict.include(recording.finish().await?.verdict.expect("a trial is checked"));
        Ok(())
    }
}

/// A payment with a new key.
pub fn payment(from: WalletId, to: WalletId, amount: u64) -> Transfer {
    let id = TransferId { wallet: from, key: new_key() };
    Transfer::new(id, Kind::Payment(to), Amount(amount))
}
