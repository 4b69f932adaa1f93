//! Machines that do not come back: `tollgate lost`, and `lost_after_ms`.

use std::path::Path;

use tollgate_ledger::Tier;
use tollgate_wire::ServerId;

use super::*;
use crate::harness::{Dev, files_in, payment};

const FIVE: [&str; 5] = ["a", "b", "c", "d", "e"];

impl Site {
    /// Two shards of five, under load.
    async fn of_five(shared: Shared, flags: &str) -> (Self, Load) {
        let mut site = Self::new(shared).await;
        let machines = FIVE.map(|name| site.spec(name)).join(" ");
        let init = format!("init {machines} --shards 2 --base-port 12401 {SETTINGS} {flags}");
        site.run(&init).await.says(0, "does not return from a power cut");
        FIVE.into_iter().for_each(|name| site.up(name, "--found"));
        site.healthy().await;
        let load = Load::start(&site.client()).await;
        load.advance(100).await;
        (site, load)
    }

    async fn cut_power(&mut self, names: &[&str]) {
        let cluster = self.cluster();
        for &name in names {
            self.stop(name, Signal::KILL).await;
            let replicas = nodes_on(&cluster, name).into_iter().map(ServerId::Replica);
            for server in replicas.chain([ServerId::Machine(name.into())]) {
                fs::remove_file(tollgate_storage::mark_path(&cluster, &server).unwrap()).ok();
            }
        }
    }

    async fn status_says(&self, words: &str) -> Ran {
        until(async || self.run("status").await, |status| status.stdout.contains(words)).await
    }
}

in_both_layouts!(a_cluster_serves_once_its_dead_machine_is_declared_lost, NONE, &FIVE);
async fn a_cluster_serves_once_its_dead_machine_is_declared_lost(shared: Shared) {
    let (mut site, load) = Site::of_five(shared, "").await;
    site.run("lost e --dir a").await.says(0, "nothing was done");
    site.cut_power(&FIVE).await;
    FIVE[..4].iter().for_each(|name| site.up(name, ""));
    site.machines.get_mut("b").unwrap().prints("tollgate lost e --dir b").await;
    let status = site.status_says("2 shards wait for the missing machine e").await;
    status.says(0, "run this on a:\n  tollgate lost e --dir DIR");
    assert!(status.stdout.lines().count() <= 12 && !status.stdout.contains("vouch"), "{status:?}");

    site.run("lost f --dir a").await.says(1, "no machine f");
    site.run("lost d e --dir a").await.says(1, "machine d is not lost");
    site.run("lost e --dir a").await.says(0, "Fenced e out of 2 shards");
    load.advance(100).await;
    site.up("e", "");
    site.healthy().await;
    load.finish().await;
}

in_both_layouts!(so_does_one_that_has_lost_a_zone_and_then_reboots_a_machine, NONE, &FIVE);
async fn so_does_one_that_has_lost_a_zone_and_then_reboots_a_machine(shared: Shared) {
    let (mut site, load) = Site::of_five(shared, "").await;
    site.cut_power(&["d", "e"]).await;
    load.advance(100).await;
    site.cut_power(&["c"]).await;
    site.up("c", "");
    site.status_says("2 shards wait").await.says(0, "run this on c:\n  tollgate lost d e");
    site.run("lost d --dir c").await.says(1, "machine e either");
    site.run("lost d e --dir c").await.says(0, "Fenced d and e out of 2 shards");
    site.status_says("2 of 2 shards led").await;
    load.advance(100).await;
    load.finish().await;
}

#[tokio::test]
async fn it_is_refused_if_lost_and_doubted_seats_make_a_majority() {
    let (mut site, load) = Site::of_five(&FIVE, "").await;
    load.finish().await;
    site.cut_power(&["c", "d", "e"]).await;
    fs::remove_dir_all(site.scratch.path().join("c")).unwrap();
    site.up("c", "");
    site.status_says("found empty").await;
    site.run("lost d e --dir c").await.says(1, "would be lost or doubted");
}

in_both_layouts!(with_lost_after_ms_no_operator_is_needed, NONE, &FIVE);
async fn with_lost_after_ms_no_operator_is_needed(shared: Shared) {
    let (mut site, load) = Site::of_five(shared, "--set lost_after_ms=6000").await;
    site.cut_power(&FIVE).await;
    FIVE[1..].iter().for_each(|name| site.up(name, ""));
    site.status_says("2 of 2 shards led").await;
    load.advance(100).await;
    load.finish().await;
}

#[tokio::test]
async fn a_machine_that_returns_saves_the_end_of_its_log() {
    let dev = Dev::start_with(1, 3, |config| config.machines = Some(3)).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let leader = dev.leader(0).await.unwrap();
    let others = Vec::from_iter(dev.cluster().nodes().filter(|&node| node != leader));
    dev.strand_leader(0).await;
    // The log begins each sector with a header, which may fall within one half of the key.
    let half = "only-on-one-disk";
    let (mut transfer, key) = (payment(alice, bob, 70), half.repeat(2));
    transfer.id.key = key.parse().unwrap();
    dev.client.submit(transfer, Tier::Instant, false).acknowledged().await.unwrap();
    let holds_it = |dir: &Path, prefix: &str, text: &str| {
        files_in(dir).iter().any(|file| {
            file.file_name().unwrap().to_string_lossy().starts_with(prefix)
                && String::from_utf8_lossy(&fs::read(file).unwrap()).contains(text)
        })
    };
    until(async || holds_it(&dev.server_dir_of(leader), "log-", half), |&it| it).await;
    for node in dev.cluster().nodes() {
        dev.kill(node).await;
        dev.forget_mark(node);
    }
    for &node in &others {
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
    }
    let machine = &dev.cluster().placement(leader).unwrap().machine;
    let lost = format!("lost {machine} --dir {}", dev.server_dir_of(others[0]).display());
    dev.run(&lost).await.says(0, "Fenced");
    dev.resume(leader).await;
    dev.caught_up(leader).await;
    assert!(holds_it(&dev.dir_of(leader), "lost-tail-", &key));
    assert_eq!(dev.finals([alice, bob]).await, [100, 0]);
}
