//! Two shards that have each missed the other's moves.

use std::fs;

use rustix::process::Signal;
use tollgate_client::Client;
use tollgate_ledger::{Kind, ShardMap, Status, Tier, Transfer, WalletId};
use tollgate_local::{read_cluster, write_cluster};
use tollgate_wire::{Cluster, Introduction, Node, Placement};

use super::{NONE, Shared, Site};
use crate::harness::{
    Daemon, PATIENCE, SETTINGS, Scratch, in_both_layouts, patiently, payment, until,
};

const ALL: Shared = &["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
/// For each shard: the machines that it begins on, and the two to which it moves seats.
const SIDES: [[&str; 5]; 2] = [["a", "b", "c", "g", "h"], ["d", "e", "f", "i", "j"]];

impl Site {
    fn file(&self, name: &str) -> Cluster {
        read_cluster(&self.scratch.path().join(name)).unwrap()
    }

    /// Moves a seat to a new machine, with an operator's own copy of the cluster file.
    async fn move_to_new_machine(&mut self, node: Node, name: &'static str, file: &str) {
        let line = format!("move {node} --to {} --cluster {file}", self.spec(name));
        let mut moving = Daemon::start(self.command(&line));
        moving.prints(&format!("tollgate up --machine {name}")).await;
        self.up(name, &format!("--cluster {file}"));
        assert_eq!(moving.ended().await, Some(0));
    }
}

async fn complete(client: &Client, transfer: Transfer) {
    let end = patiently(client.submit(transfer, Tier::Safe, false).settled()).await;
    assert_eq!(end.unwrap().status, Status::Completed);
}

in_both_layouts!(two_shards_meet_although_the_seats_that_they_kept_are_dead, NONE, ALL);
async fn two_shards_meet_although_the_seats_that_they_kept_are_dead(shared: Shared) {
    let network = [rand::random_range(1..255), rand::random()];
    let mut site =
        Site { machines: Default::default(), shared, network, scratch: Scratch::new().await };
    let founders = &ALL[..6];
    let machines = Vec::from_iter(founders.iter().map(|name| site.spec(name))).join(" ");
    let init = format!("init {machines} --shards 2 --replicas 3 {SETTINGS}");
    site.run(&init).await.says(0, "--found");
    let mut first = site.cluster();
    for (shard, names) in first.shards.iter_mut().zip(SIDES) {
        shard.seats = names[..3].iter().map(|&name| Placement::first(name, 12_401)).collect();
    }
    let path = site.scratch.path().to_owned();
    write_cluster(&path.join("cluster.toml"), &first).unwrap();
    founders.iter().for_each(|name| site.up(name, "--found"));
    site.healthy().await;
    let wallets = [0, 1].map(|shard| {
        let wallets = (5_000_000..).filter_map(WalletId::new);
        { wallets }.find(|&wallet| ShardMap::first(2).shard_of(wallet) == shard).unwrap()
    });
    let [near, far] = wallets;
    let client = site.client().with_deadline(PATIENCE);
    client.open(wallets).await.unwrap();
    complete(&client, Transfer { kind: Kind::Issue, ..payment(near, near, 7) }).await;
    // So each shard has the other's key.
    complete(&client, payment(near, far, 2)).await;
    complete(&client, payment(far, near, 1)).await;
    drop(client);
    for name in founders {
        site.stop(name, Signal::KILL).await;
    }

    // While the other is down, each moves one seat, replaces one that has died, and loses the third.
    for (shard, [left, dead, kept, second, third]) in (0..).zip(SIDES) {
        let file = format!("operator-{shard}.toml");
        fs::copy(path.join("cluster.toml"), path.join(&file)).unwrap();
        [left, dead, kept].into_iter().for_each(|name| site.up(name, ""));
        let wallet = format!("wallet show {}", wallets[usize::from(shard)]);
        until(async || site.run(&wallet).await.code, |&code| code == Some(0)).await;
        site.move_to_new_machine(Node { shard, seat: 0 }, second, &file).await;
        site.stop(dead, Signal::KILL).await;
        site.move_to_new_machine(Node { shard, seat: 1 }, third, &file).await;
        for name in [left, second, third] {
            let saved = async || site.file(&format!("{name}/cluster.toml"));
            until(saved, |saved| saved.is_on(Node { shard, seat: 1 }, third)).await;
        }
        for name in [left, kept, second, third] {
            site.stop(name, Signal::KILL).await;
        }
    }

    // Of the machines that the other shard knows, there runs only one, which has no replica any more.
    for [left, _, _, second, third] in SIDES {
        [left, second, third].into_iter().for_each(|name| site.up(name, ""));
    }
    let client = Client::new(site.file("operator-0.toml"), site.options()).unwrap();
    complete(&client.with_deadline(PATIENCE), payment(near, far, 3)).await;
}

#[tokio::test]
async fn a_replica_that_a_gateway_names_is_not_believed_without_its_seal() {
    let (site, load) = Site::init_with(ALL, 2).await.start().await;
    let mut adding = Daemon::start(site.command(&format!("expand {}", site.spec("d"))));
    adding.prints("tollgate up --machine d").await;
    adding.stop(Signal::KILL).await;
    let (path, mut forged) = (site.scratch.path(), site.cluster());
    let node = Node { shard: 0, seat: 0 };
    forged.move_seat(node, "d", 12_450, &[0; 32]);
    write_cluster(&path.join("forged.toml"), &forged).unwrap();
    let _liars = ["server --dir liar", "gateway"].map(|program| {
        let line = format!("{program} --machine d --cluster forged.toml --secrets secrets");
        Daemon::start(site.command(&line))
    });

    // Once its servers had believed it, `up` would have nothing more to show them.
    let newcomer = Introduction::path_beside(&path.join("a/cluster.toml"));
    let mut shown_at = None;
    for _ in 0..3 {
        let written = async || fs::metadata(&newcomer).and_then(|it| it.modified()).ok();
        shown_at = until(written, |at| *at != shown_at).await;
    }
    for file in ["a/cluster.toml", "a/server/cluster.toml"] {
        assert!(!site.file(file).is_on(node, "d"));
    }
    load.finish().await;
}
