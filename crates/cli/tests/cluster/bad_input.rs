//! Mistakes get an error that names the remedy, and move no money.

use std::{fs, net::TcpListener};

use tollgate_wire::Node;

use crate::harness::{Dev, Ran, Scratch, processes_in, tollgate};

#[tokio::test]
async fn bad_transfers_and_faults() {
    let dev = Dev::start(2, 1).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    for amount in ["0", "-5", "1.5", "1e2", "18446744073709551616"] {
        let pay = format!("transfer --from {alice} --to {bob} --amount {amount} --key k");
        dev.run(&pay).await.says(2, "an amount is a whole number");
    }
    for (line, code, text) in [
        (
            format!("transfer --from {alice} --to {alice} --amount 1 --key k"),
            3,
            "cannot pay itself",
        ),
        (format!("transfer --from 999 --to {bob} --amount 1 --key k"), 3, "unknown_payer"),
        (
            format!("transfer --from 0 --to {bob} --amount 1 --key k"),
            2,
            "a wallet is a whole number",
        ),
        (format!("transfer --from {alice} --to {bob} --amount 1 --key a/b"), 2, "a key is"),
        (format!("issue --to {bob} --amount {} --key k", u64::MAX), 3, "supply_limit"),
        ("lookup --ticket nonsense".into(), 2, "not a ticket"),
        ("wallet open 9-3".into(), 2, "goes upward"),
        ("fault explode --shard 0".into(), 2, "invalid value"),
        ("fault heal --shard 2".into(), 1, "they are 0 to 1"),
        ("fault wipe-follower --shard 0".into(), 1, "needs --replicas 3 or 5"),
        ("status --url http://127.0.0.1:1".into(), 1, "`tollgate dev`"),
    ] {
        dev.run(&line).await.says(code, text);
    }
    assert_eq!(dev.finals([alice, bob]).await, [100, 0]);
}

#[tokio::test]
async fn a_folder_that_is_in_use_or_anothers() {
    let dev = Dev::start(1, 3).await;
    let (alice, node) = (dev.wallet(0, 100).await, Node { shard: 0, seat: 2 });
    dev.run("dev --dir . --port 0").await.says(1, "in use by another tollgate");
    dev.kill(node).await;
    dev.run("replica --shard 0 --seat 2 --dir replicas/0.1").await.says(1, "in use");
    dev.kill(Node { shard: 0, seat: 1 }).await;
    dev.run("replica --shard 0 --seat 2 --dir replicas/0.1")
        .await
        .says(1, "belongs to replica 0.1");

    dev.resume(Node { shard: 0, seat: 1 }).await;
    assert_eq!(dev.finals([alice]).await, [100]);
}

#[tokio::test]
async fn dev_with_flags_that_cannot_work() {
    let dev = Dev::start(1, 1).await;
    let folder = dev.folder().path();
    fs::create_dir(folder.join("old")).unwrap();
    fs::copy(dev.folder().cluster_file(), folder.join("old/cluster.toml")).unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();

    dev.run(&format!("dev --port {port}")).await.says(1, &format!("cannot listen on port {port}"));
    for (flags, text) in [
        ("--replicas 2", "1, 3 or 5"),
        ("--shards 0", "from 1 to"),
        ("--set caps.cout=1", "`count`"),
        ("--set heartbeat_ms=0", "at least 1"),
        ("--dir old --shards 2", "--shards 1 --replicas 1"),
        ("--dir old --secure", "without --secure"),
        ("--dir old", "the data folder is empty"),
    ] {
        dev.run(&format!("dev --port 0 {flags}")).await.says(1, text);
    }
    assert_eq!(processes_in(folder), []);
}

#[tokio::test]
async fn up_with_the_wrong_cluster_file() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    let run = async |line| Ran::of(tollgate(dir, line)).await;
    run("up --machine a").await.says(1, "`tollgate init` writes one");
    run("init a b c --insecure --shards 64").await.says(0, "64 shards of 5 replicas on 3 machines");
    run("init a b c").await.says(1, "exists");
    run("init a a --out twins").await.says(1, "the same name");
    run("init a --out alone").await.says(0, "a shard stops if machine a is lost");

    run("up --machine a").await.says(1, "--insecure");
    run("up --machine d --insecure").await.says(1, "one of: a, b, c");
    run("up --machine a --insecure --dir alone").await.says(1, "belongs to cluster");
    run("up --machine a --cluster alone/cluster.toml --secrets .").await.says(1, "cannot read");
    let file = fs::read_to_string(dir.join("cluster.toml")).unwrap();
    fs::write(dir.join("cluster.toml"), file.replace("heartbeat_ms", "heartbeat")).unwrap();
    run("up --machine a --insecure").await.says(1, "unknown field `heartbeat`");
}
