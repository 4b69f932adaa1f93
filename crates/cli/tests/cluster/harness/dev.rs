//! A dev cluster in a temporary folder, with the verbs that scenarios are told in.

use std::{
    fs,
    ops::Deref,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering},
};

use tollgate_client::{Client, Handle, Outcome, new_key};
use tollgate_ledger::{Amount, Kind, ShardId, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_local::{Action, Config, FaultRequest, LocalCluster};
use tollgate_wire::{Balance, Fault, Node, Refusal, ReplicaStatus, Reply, Request, Role};

use super::{BINARY, PATIENCE, Ran, Scratch, patiently, settings, tollgate, until};

pub struct Dev {
    cluster: LocalCluster,
    pub client: Client,
    wallets: AtomicU64,
    scratch: Scratch,
}

impl Deref for Dev {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

/// A payment under a new key.
pub fn payment(from: WalletId, to: WalletId, amount: u64) -> Transfer {
    let id = TransferId { wallet: from, key: new_key() };
    Transfer::new(id, Kind::Payment(to), Amount(amount))
}

impl Dev {
    pub async fn start(shards: u16, replicas: u8) -> Self {
        Self::start_with(shards, replicas, |_| {}).await
    }

    pub async fn start_with(shards: u16, replicas: u8, change: impl FnOnce(&mut Config)) -> Self {
        let scratch = Scratch::new().await;
        let mut config = Config {
            shards,
            replicas,
            settings: settings(),
            ..Config::new(BINARY, scratch.path())
        };
        change(&mut config);
        let cluster = patiently(LocalCluster::start(config)).await.unwrap();
        let client = cluster.client().with_deadline(PATIENCE);
        Self { cluster, client, wallets: AtomicU64::new(1), scratch }
    }

    /// Stops every process, and waits until they have ended.
    pub async fn stop(self) {
        self.cluster.stop().await;
    }

    /// Runs a command of the binary against this cluster.
    pub async fn run(&self, line: &str) -> Ran {
        Ran::of(self.command(line)).await
    }

    /// Such a command, not yet started.
    pub fn command(&self, line: &str) -> tokio::process::Command {
        let mut command = tollgate(self.scratch.path(), line);
        command.env("TOLLGATE_URL", self.url());
        command.envs(self.ca_path().map(|ca| ("TOLLGATE_CA", ca)));
        command.envs(self.root_token().map(|token| ("TOLLGATE_TOKEN", token.expose())));
        command
    }

    /// A number on `shard` that no wallet has.
    pub fn unopened(&self, shard: ShardId) -> WalletId {
        let row = self.wallets.fetch_add(1, Ordering::Relaxed);
        WalletId::new(row * u64::from(self.cluster().shard_count()) + u64::from(shard)).unwrap()
    }

    /// A new wallet on `shard`, with `funds`.
    pub async fn wallet(&self, shard: ShardId, funds: u64) -> WalletId {
        let wallet = self.unopened(shard);
        self.client.open([wallet]).await.unwrap();
        if funds > 0 {
            let issue = Transfer { kind: Kind::Issue, ..payment(wallet, wallet, funds) };
            let issued = self.client.submit(issue, Tier::Safe, false).acknowledged().await;
            assert_eq!(issued.unwrap().status, Status::Completed);
        }
        wallet
    }

    /// Keeps paying until the start of `wallet`'s history has been forgotten.
    pub async fn pay_until_forgotten(&self, (from, to): (WalletId, WalletId), wallet: WalletId) {
        let read_from_zero = async || {
            self.client.submit(payment(from, to, 1), Tier::Fast, false);
            self.client.history(wallet, Some(2), 1).await.err()?.refusal().cloned()
        };
        until(read_from_zero, |it| matches!(it, Some(Refusal::Forgotten(..)))).await;
    }

    /// Pays at exactly `tier`, and gives the acknowledgment and the handle.
    pub async fn pay(
        &self,
        from: WalletId,
        to: WalletId,
        amount: u64,
        tier: Tier,
    ) -> (Outcome, Handle) {
        let handle = self.client.submit(payment(from, to, amount), tier, false);
        (handle.acknowledged().await.unwrap(), handle)
    }

    pub async fn balance(&self, wallet: WalletId) -> Balance {
        self.client.balance(wallet).await.unwrap().expect("the wallet is open")
    }

    /// Waits until `wallet` shows this much pending value.
    pub async fn pending(&self, wallet: WalletId, amount: u64) -> Balance {
        until(async || self.balance(wallet).await, |seen| seen.pending == Amount(amount)).await
    }

    /// The wallets' final balances.
    pub async fn finals<const N: usize>(&self, wallets: [WalletId; N]) -> [u64; N] {
        let balances = self.client.balances(wallets).await.unwrap();
        std::array::from_fn(|index| balances[index].as_ref().unwrap().r#final.0)
    }

    /// Cuts a shard's leader from its followers, and keeps it leading until it is killed or
    /// healed: whatever it acknowledges meanwhile stays tentative.
    pub async fn strand_leader(&self, shard: ShardId) {
        let hold_ms = Some(3_600_000);
        let fault = FaultRequest { hold_ms, ..FaultRequest::new(Action::IsolateLeader, shard) };
        self.fault_with(fault).await.unwrap();
    }

    /// Drops all traffic between shards 0 and 1, which have one replica each.
    pub async fn part_first_two_shards(&self) {
        let nodes = [0, 1].map(|shard| Node { shard, seat: 0 });
        for (node, other) in [(nodes[0], nodes[1]), (nodes[1], nodes[0])] {
            self.client.ask_node(node, Request::Fault(Fault::CutOff(other))).await.unwrap();
        }
    }

    /// The file in which a replica's server keeps its mark.
    pub fn mark_of(&self, node: Node) -> PathBuf {
        tollgate_storage::mark_path(self.cluster(), &self.server_of(node)).unwrap()
    }

    /// Makes the next start of a replica's server one after a reboot.
    pub fn forget_mark(&self, node: Node) {
        fs::remove_file(self.mark_of(node)).unwrap();
    }

    /// What a replica says of itself, if it answers.
    pub async fn status(&self, node: Node) -> Option<ReplicaStatus> {
        match self.client.ask_node(node, Request::Status).await {
            Ok(Reply::Status(status)) => Some(*status),
            _ => None,
        }
    }

    /// Waits until a replica has rejoined, and has applied all that its leader has now.
    pub async fn caught_up(&self, node: Node) -> ReplicaStatus {
        let leader = async || self.status(self.leader(node.shard).await.ok()?).await;
        let goal = until(leader, Option::is_some).await.unwrap().applied_index;
        let is_there =
            |status: &ReplicaStatus| status.role != Role::Rejoining && status.applied_index >= goal;
        until(async || self.status(node).await, |seen| seen.as_ref().is_some_and(is_there))
            .await
            .unwrap()
    }

    pub async fn assert_balanced(&self) {
        let audit = self.client.audit().await;
        assert!(audit.balanced, "{audit:?}");
    }
}
