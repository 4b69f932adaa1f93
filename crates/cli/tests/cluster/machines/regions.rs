//! Shards with homes, on a cluster as it is deployed. Each of its first machines is a region.

use std::fs;

use rustix::process::Signal;

use super::{ALL, MACHINES, SETTINGS, Site};
use crate::harness::{Daemon, until};

impl Site {
    /// Waits until these machines lead the shards, in turn.
    async fn is_led_by(&self, machines: [&str; 3]) {
        let leaders = async || {
            let status = self.run("status --json").await.json();
            let leader = |shard: &serde_json::Value| {
                let seat = shard["leader"].as_u64()? as usize;
                Some(shard["replicas"][seat]["machine"].as_str()?.to_owned())
            };
            Vec::from_iter(status["shards"].as_array().unwrap().iter().map(leader))
        };
        let is_so = |all: &Vec<Option<String>>| {
            all.iter()
                .zip(machines.iter().cycle())
                .all(|(it, wanted)| it.as_deref() == Some(wanted))
        };
        until(leaders, is_so).await;
    }
}

#[tokio::test]
async fn homes_survive_a_doubling_a_replacement_and_an_edit() {
    let site = Site::new(ALL).await;
    let machines = MACHINES.map(|name| site.spec(name)).join(" ");
    let init = format!("init {machines} --replicas 3 --base-port 12401 {SETTINGS}");
    site.run(&format!("{init} --homes c,a,b --shards 4")).await.says(1, "multiple of the 3 homes");
    site.run(&format!("{init} --homes c,a,z --shards 3")).await.says(1, "no machine is in z");
    site.run(&format!("{init} --homes c,a,b --shards 3")).await.says(0, "--found");
    let (mut site, load) = site.start().await;
    site.run("reshard").await.says(0, "has 6 shards");
    site.healthy().await;
    site.is_led_by(["c", "a", "b"]).await;

    let replace = format!("replace c --rotate-later --with {}", site.spec("d"));
    site.run(&replace).await.says(1, "no replica in its home, c");
    site.run("shrink c --rotate-later").await.says(1, "the majority of shard");
    assert!(site.cluster().machine("d").is_none());
    let mut replacing = Daemon::start(site.command(&format!("{replace}@c")));
    replacing.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(replacing.ended().await, Some(0));
    site.is_led_by(["d", "a", "b"]).await;

    // One machine that starts with a new list is enough.
    let mut edited = site.cluster();
    (edited.revision, edited.settings.homes) = (edited.revision + 1, "a,b,c".parse().unwrap());
    fs::write(site.scratch.path().join("cluster.toml"), edited.to_string()).unwrap();
    site.stop("a", Signal::TERM).await;
    site.up("a", "");
    site.is_led_by(["a", "b", "d"]).await;
    (edited.revision, edited.settings.homes) = (edited.revision + 1, "a,b,z".parse().unwrap());
    fs::write(site.scratch.path().join("cluster.toml"), edited.to_string()).unwrap();
    site.run("expand").await.says(1, "no machine is in z");
    assert_eq!(load.finish().await.errors, []);
}

/// Bug 568.
#[tokio::test]
async fn of_two_moves_that_together_would_empty_a_home_the_later_says_so() {
    let mut site = Site::new(&["a", "b", "c", "d", "e", "f", "g"]).await;
    let zones = [("a", "x"), ("b", "x"), ("c", "y"), ("d", "y"), ("e", "z")];
    let machines = zones.map(|(name, zone)| format!("{}@{zone}", site.spec(name))).join(" ");
    let shape = "--homes x --shards 1 --replicas 5 --base-port 12401";
    site.run(&format!("init {machines} {shape} {SETTINGS}")).await.says(0, "--found");
    zones.into_iter().for_each(|(name, _)| site.up(name, "--found"));
    site.healthy().await;
    let mut commands = Vec::new();
    for (seat, new) in [(0, "f"), (1, "g")] {
        let line = format!("move 0.{seat} --to {}@{new}", site.spec(new));
        commands.push(Daemon::start(site.command(&line)));
        commands[seat].prints(&format!("Waiting for {new}")).await;
    }
    let (mut second, mut first) = (commands.remove(1), commands.remove(0));
    site.up("f", "");
    assert_eq!(first.ended().await, Some(0));
    site.up("g", "");
    second.prints("together the moves leave it no replica in its home, x").await;
    assert_eq!(second.ended().await, Some(1));
    assert_eq!(site.reshaper().await.cluster().seats_at_home(0).count(), 1);
}
