//! The cluster's health, and its checkpoints.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tollgate_client::Backing;
use tollgate_ledger::{Asset, PartId, ShardId, Totals, Versions};
use tollgate_wire::{Counters, Role, Seat, Settings, StoreStatus};
use utoipa::ToSchema;

use super::{Sum, Text};

/// The whole cluster, within the last second or so.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The cluster's ID.
    pub id: String,
    /// Whether it is a dev cluster, which takes faults.
    pub dev: bool,
    /// When the replicas were asked, in Unix time.
    pub at_ms: u64,
    /// Whether every shard has a leader, every replica serves without a `trouble`, every link is up,
    /// no channel has halted, every gateway can take payments, and no removed machine's key is accepted.
    pub healthy: bool,
    /// What is wrong and what to do about it, with the most serious first.
    pub advice: Vec<super::Advice>,
    /// What an operator should put right, though it leaves the cluster healthy for now.
    pub warnings: Vec<String>,
    /// The lowest version that is active on any shard. Null if no replica answered.
    pub active_version: Option<u32>,
    /// The highest that any shard has accepted. It is higher only while an upgrade is being finalized.
    pub accepted_version: Option<u32>,
    /// Wallets whose numbers are equal modulo this share a shard for life. While it is being lowered, it is
    /// the highest that any shard goes by.
    pub families: u16,
    /// A wallet's home region is the one at its number modulo the length of this list. Empty if there are no homes.
    #[serde(default)]
    pub homes: Vec<String>,
    /// The caps in force. Where shards differ, as in the middle of a change, it is the loosest.
    pub caps: Limits,
    /// In order.
    pub shards: Vec<Shard>,
    /// The upper bounds of the latency buckets. One more bucket has none.
    pub latency_bounds_us: Vec<u64>,
    /// The latest checkpoint that this gateway has summed.
    pub checkpoint: Option<Checkpoint>,
    /// For `/v1/events`: misses nothing that was committed after this status. It gets
    /// `cursor_expired` on a shard that had no leader with a majority.
    pub cursor: String,
}

/// A shard's caps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Limits {
    /// On one instant transfer.
    pub amount: Sum,
    /// On `exposure`.
    pub total: Sum,
    /// On `exposure_count`.
    pub count: u32,
    /// On how long an instant debit may have waited to commit.
    pub age_ms: u64,
    /// On the length of a chain of transfers that each spend pending value.
    pub depth: u8,
    /// On `incoming`.
    pub incoming: Sum,
    /// On the receipts in escrow for any one other shard.
    pub window: u32,
}

impl Limits {
    /// The loosest of the caps in these settings, unless there are none.
    pub(crate) fn loosest<'a>(
        all: impl Iterator<Item = &'a Settings>,
        shards: u16,
    ) -> Option<Self> {
        let limits = all.map(|settings| (settings.caps, settings.window(shards)));
        let (caps, window) = limits.reduce(|a, b| (a.0.loosest(b.0), a.1.max(b.1)))?;
        Some(Self {
            amount: caps.amount.into(),
            total: caps.total.into(),
            count: caps.count,
            age_ms: caps.age_ms,
            depth: caps.depth,
            incoming: caps.incoming.into(),
            window,
        })
    }
}

/// One shard. What only a leader knows is zero or empty while `leader` is null.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Shard {
    /// Its number.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// The region in which it is led whenever it can be. Null if there are no homes.
    pub home: Option<String>,
    /// Whether it has a home, and is led elsewhere.
    #[serde(default)]
    pub away: bool,
    /// The seat of its leader.
    #[schema(value_type = Option<u8>)]
    pub leader: Option<Seat>,
    /// The host and port of the gateway on its leader's machine, which is the quickest to ask.
    pub gateway: Option<String>,
    /// The highest term among its replicas.
    pub term: u64,
    /// How many wallets were ever opened on it.
    pub wallets: u64,
    /// The caps that its leader enforces. With no leader, the loosest that the next one might.
    /// Null if no replica answered.
    pub caps: Option<Limits>,
    /// The value acknowledged as instant and not committed.
    pub exposure: Sum,
    /// The number of such transfers.
    pub exposure_count: u32,
    /// How many of them spent pending value, and are held until that is final.
    pub held: u32,
    /// The value shown from other shards ahead of its receipts.
    pub incoming: Sum,
    /// The sum of its wallets' pending value.
    pub pending: Sum,
    /// The value debited here whose credit has not been reported.
    pub escrow: Sum,
    /// The number of such receipts.
    pub escrow_count: u64,
    /// The age of the oldest.
    pub escrow_age_ms: u64,
    /// The shards to which it has no live link.
    pub links_down: Vec<u16>,
    /// The shards whose leader it reaches only through other replicas, because a network path is dead.
    pub links_relayed: Vec<u16>,
    /// The shards whose channel has halted because its ends disagree.
    pub halted: Vec<u16>,
    /// Its copy in the object store. Null if it has no store, or no leader.
    pub store: Option<StoreCopy>,
    /// By seat.
    pub replicas: Vec<Replica>,
}

/// How far a shard's copy in the object store lags.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoreCopy {
    /// The store's URL.
    pub url: String,
    /// The public half of the key that it is encrypted for. Null if it is not.
    pub public_key: Option<String>,
    /// The ID in the file `tollgate-store` of its folder. Null if none is recorded.
    pub id: Option<String>,
    /// Whether its leader has lately found all in the store that a restore would read. False at first, and after a
    /// long outage or a loss.
    pub restorable: bool,
    /// Why the leader cannot tell that, although it has shipped everything. Null otherwise.
    pub unverified: Option<String>,
    /// For how long its leader has had commits that a restore would lack.
    pub lag_ms: u64,
    /// Why shipping fails. Null while it works.
    pub error: Option<String>,
}

impl From<StoreStatus> for StoreCopy {
    fn from(status: StoreStatus) -> Self {
        let StoreStatus { url, public_key, id, is_restorable, unverified, lag_ms, error } = status;
        Self { url, public_key, id, restorable: is_restorable, unverified, lag_ms, error }
    }
}

/// One replica.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    /// Its place in its shard.
    #[schema(value_type = u8)]
    pub seat: Seat,
    /// Where it runs.
    pub machine: String,
    /// Whether it answered.
    pub up: bool,
    /// `leader`, `follower`, `candidate` or `rejoining`. Null if it did not answer.
    #[schema(value_type = Option<String>)]
    pub role: Option<Role>,
    /// Why it is not serving. Null if it is.
    pub trouble: Option<Trouble>,
    /// How many log entries it has yet to apply, against the furthest of its shard.
    pub lag: Option<u64>,
    /// Whether most of its peers have other books than its own.
    pub diverged: bool,
    /// What it has done as a leader since it started. Null if it has not led.
    pub activity: Option<Activity>,
    /// The versions that its program speaks. Null if it did not answer.
    #[schema(value_type = Option<VersionRange>)]
    pub speaks: Option<Versions>,
}

/// The versions that a program speaks.
#[derive(ToSchema)]
pub struct VersionRange {
    /// The first of them.
    pub oldest: u32,
    /// The last of them.
    pub newest: u32,
}

/// Why a replica is not serving, and what would help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trouble {
    /// A stable name, such as `unreachable`, `no_majority` or `catching_up`.
    pub code: String,
    /// The reason, for a person.
    pub reason: String,
    /// What an operator can do about it.
    pub remedy: String,
}

impl From<&tollgate_wire::Trouble> for Trouble {
    fn from(trouble: &tollgate_wire::Trouble) -> Self {
        let (code, remedy) = (trouble.code().into(), trouble.remedy().into());
        Self { code, reason: trouble.to_string(), remedy }
    }
}

/// Counts that only grow, until the replica restarts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// Acknowledgments in each latency bucket, for instant, fast and safe.
    pub latency: Vec<Vec<u64>>,
    /// Instant requests downgraded.
    pub downgraded: u64,
    /// Transfers refused.
    pub refused: u64,
    /// Transfers reverted because their leader was lost.
    pub reverted_roots: u64,
    /// Transfers reverted because pending value was withdrawn.
    pub reverted_dependents: u64,
    /// Lots withdrawn.
    pub lots_withdrawn: u64,
}

impl From<&Counters> for Activity {
    fn from(counters: &Counters) -> Self {
        Self {
            latency: counters.latency.iter().map(|tier| tier.buckets.to_vec()).collect(),
            downgraded: counters.downgraded.iter().sum(),
            refused: counters.refused,
            reverted_roots: counters.reverted_roots,
            reverted_dependents: counters.reverted_dependents,
            lots_withdrawn: counters.lots_withdrawn,
        }
    }
}

/// One asset at a checkpoint. Each sum means what that of the `Checkpoint` does.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AssetSums {
    pub issued: Sum,
    pub r#final: Sum,
    pub escrow: Sum,
    pub pending: Option<Sum>,
    pub backing: Option<Sum>,
    pub unbacked: Option<Sum>,
}

impl AssetSums {
    /// Those of each asset but the default, by its code.
    pub fn all(totals: &Totals, backing: Option<&Backing>) -> BTreeMap<String, Self> {
        BTreeMap::from_iter(totals.assets.iter().map(|(&asset, sums)| {
            let shown = backing.map(|it| it.assets.get(&asset).copied().unwrap_or_default());
            let sums = Self {
                issued: Sum(sums.issued),
                r#final: sums.balances.into(),
                escrow: sums.escrow.into(),
                pending: shown.map(|it| it.pending.into()),
                backing: shown.map(|it| it.total.into()),
                unbacked: backing.map(|it| it.unbacked_value(asset).into()),
            };
            (asset.to_string(), sums)
        }))
    }
}

/// The equation at one checkpoint: `final + escrow = issued`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Checkpoint {
    /// The checkpoint's number.
    pub number: u64,
    /// When the last shard cut it, in Unix time.
    pub at_ms: u64,
    /// Issued less redeemed.
    pub issued: Sum,
    /// The sum of all final balances.
    pub r#final: Sum,
    /// The sum of the receipts in flight.
    pub escrow: Sum,
    /// The sum of all pending value. It is a view, and no part of the equation. This and the next
    /// two are null if a shard changed its leader before this gateway read the checkpoint.
    pub pending: Option<Sum>,
    /// What the payers' shards had behind it: escrow, and acknowledged debits not yet committed.
    pub backing: Option<Sum>,
    /// The value of the payments that were shown as pending, and had no debit behind them.
    pub unbacked: Option<Sum>,
    /// The same sums for each other asset that has any, by its code. Those above are the default asset's.
    pub assets: BTreeMap<String, AssetSums>,
    /// Whether the equation holds for every asset, both ends of every channel agree, and nothing unbacked is older
    /// than `pending_timeout_ms`.
    pub balanced: bool,
}

impl From<tollgate_client::Checkpoint> for Checkpoint {
    fn from(checkpoint: tollgate_client::Checkpoint) -> Self {
        let (totals, backing) =
            (Totals::without_torn(&checkpoint.cuts).0, checkpoint.backing.as_ref());
        Self {
            number: checkpoint.number,
            at_ms: checkpoint.at_ms(),
            issued: Sum(totals.issued),
            r#final: totals.balances.into(),
            escrow: totals.escrow.into(),
            pending: backing.map(|backing| backing.pending.into()),
            backing: backing.map(|backing| backing.total.into()),
            unbacked: backing.map(|backing| backing.unbacked_value(Asset::DEFAULT).into()),
            assets: AssetSums::all(&totals, backing),
            balanced: checkpoint.is_balanced(),
        }
    }
}

/// A fresh checkpoint, and what is wrong with it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Audit {
    /// The checkpoint's number.
    pub number: u64,
    /// Issued less redeemed.
    pub issued: Sum,
    /// The sum of all final balances.
    pub r#final: Sum,
    /// The sum of the receipts in flight.
    pub escrow: Sum,
    /// The sum of all pending value. It is a view, and no part of the equation.
    pub pending: Sum,
    /// What the payers' shards had behind it: escrow, and acknowledged debits not yet committed.
    pub backing: Sum,
    /// The value of the payments that were shown as pending, and had no debit behind them. After a
    /// revert there are some until the news arrives.
    pub unbacked: Sum,
    /// The first 100 of those payments.
    #[schema(value_type = Vec<String>)]
    pub unbacked_ids: Vec<Text<PartId>>,
    /// The same sums for each other asset that has any, by its code. Those above are the default asset's.
    pub assets: BTreeMap<String, AssetSums>,
    /// Whether `final + escrow = issued` for every asset, and nothing unbacked is older than `pending_timeout_ms`.
    pub balanced: bool,
    /// What is wrong, if it is not balanced.
    pub findings: Vec<String>,
}

impl From<tollgate_client::Audit> for Audit {
    fn from(audit: tollgate_client::Audit) -> Self {
        const FINDINGS_MAX: usize = 100;
        let torn = audit.torn.iter().map(ToString::to_string);
        let totals = audit.totals();
        let unequal = totals.findings();
        let halted = (audit.halted.iter())
            .map(|(shard, peer)| format!("shard {shard} has halted its channel with {peer}"));
        let overdue = audit.backing.overdue.iter().map(|lot| {
            let (id, age_ms) = (lot.transfer.part_id(), lot.age_ms);
            format!("nothing backs the pending value of {id}, which has been shown for {age_ms} ms")
        });
        let unbacked = audit.backing.unbacked.iter().take(FINDINGS_MAX);
        Self {
            number: audit.checkpoint,
            issued: Sum(audit.issued),
            r#final: audit.r#final.into(),
            escrow: audit.escrow.into(),
            pending: audit.backing.pending.into(),
            backing: audit.backing.total.into(),
            unbacked: audit.backing.unbacked_value(Asset::DEFAULT).into(),
            unbacked_ids: unbacked.map(|lot| Text(lot.transfer.part_id())).collect(),
            assets: AssetSums::all(&totals, Some(&audit.backing)),
            balanced: audit.balanced,
            findings: torn.chain(unequal).chain(halted).chain(overdue).take(FINDINGS_MAX).collect(),
        }
    }
}
