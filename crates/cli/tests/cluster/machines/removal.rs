//! What a machine that has been removed can still do with its certificate.

use std::{fs, path::Path};

use rustix::process::Signal;
use tollgate_local::{read_cluster, write_cluster};
use tollgate_wire::{Cluster, Machine, Node, REPLACED_MARK, Request};

use super::{ALL, NONE, Shared, Site};
use crate::harness::{Daemon, PATIENCE, Told, in_both_layouts, until};

impl Site {
    /// Replaces machine c by d. Then c tells b, which has lost its disk and has the first cluster
    /// file, that all of shard 0 has moved. Returns once a and d have heard from b.
    async fn deceived_by_removed_machine(shared: Shared) -> (Self, Told) {
        let (mut site, load) = Self::init_with(shared, 2).await.start().await;
        let mut replacing =
            Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
        replacing.prints("tollgate up --machine d").await;
        site.up("d", "");
        assert_eq!(replacing.ended().await, Some(0));
        site.machines.remove("c").unwrap().ended().await;
        let told = load.finish().await;
        for name in ["a", "d"] {
            site.until_file_of(name, |file| file.has_removed("c")).await;
        }
        for name in ["a", "b", "d"] {
            site.stop(name, Signal::TERM).await;
        }

        let path = site.scratch.path().to_owned();
        let mut forged = read_cluster(&path.join("first.toml")).unwrap();
        for seat in [0, 1, 2, 0, 1, 2] {
            forged.move_seat(Node { shard: 0, seat }, "c", 12_450 + u16::from(seat), &[0; 32]);
        }
        write_cluster(&path.join("forged.toml"), &forged).unwrap();
        for (name, file) in [("c", "forged.toml"), ("b", "first.toml")] {
            fs::remove_dir_all(path.join(name)).unwrap();
            site.up(name, &format!("--cluster {file}"));
        }
        let is_deceived = |file: &Cluster| file.shards[0].seats == forged.shards[0].seats;
        site.until_file_of("b", is_deceived).await;
        site.stop("c", Signal::KILL).await;
        for name in ["a", "d"] {
            site.up(name, "");
        }
        for name in ["a", "d"] {
            site.until_file_of(name, is_deceived).await;
        }
        (site, told)
    }

    async fn until_file_of(&self, name: &str, is_wanted: impl Fn(&Cluster) -> bool) {
        let saved = async || read_cluster(&self.scratch.path().join(name).join("cluster.toml"));
        until(saved, |file| file.as_ref().is_ok_and(&is_wanted)).await.unwrap();
    }
}

in_both_layouts!(forged_moves_destroy_no_payment, NONE, ALL);
async fn forged_moves_destroy_no_payment(shared: Shared) {
    let (mut site, told) = Site::deceived_by_removed_machine(shared).await;
    for name in ["a", "b", "d"] {
        site.stop(name, Signal::TERM).await;
    }

    // The operator deletes every copy of the forged file, and the folder of the deceived machine.
    let path = site.scratch.path().to_owned();
    fs::remove_dir_all(path.join("b")).unwrap();
    for name in ["a", "d"] {
        delete_cluster_files(&path.join(name));
    }
    for name in ["a", "b", "d"] {
        site.up(name, "");
    }
    site.healthy().await;
    told.check(&site.client()).await;
}

#[tokio::test]
async fn a_forged_joiner_gets_no_folder_deleted() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    let (client, mut forged) = (site.client().with_deadline(PATIENCE), site.cluster());
    let node = Node { shard: 0, seat: 2 };
    let holder = forged.machine_of(node).unwrap().clone();
    forged.add_machine(Machine { name: "d".into(), gateway_port: 12_450, ..holder.clone() });

    // A leader believes an admin's file as it would that of a deceived machine.
    let server = format!("{}/server", holder.name);
    forged.begin_joining(node, "d", 12_451);
    client.ask(0, Request::Reconfigure(forged.clone().into())).await.unwrap();
    site.until_file_of(&server, |file| file.joiner_of(node).is_some()).await;
    forged.move_seat(node, "d", 12_451, &[0; 32]);
    // The answer is lost if the leader is the replica that this stops.
    let ask = tokio::spawn(async move { client.ask(0, Request::Reconfigure(forged.into())).await });
    site.until_file_of(&server, |file| file.is_on(node, "d")).await;
    ask.abort();

    site.stop(&holder.name, Signal::TERM).await;
    let folder = site.scratch.path().join(server).join(node.to_string());
    assert!(folder.exists() && !folder.join(REPLACED_MARK).exists());
}

fn delete_cluster_files(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            delete_cluster_files(&path);
        } else if path.ends_with("cluster.toml") {
            fs::remove_file(path).unwrap();
        }
    }
}
