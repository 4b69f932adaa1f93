//! `found`, the start command of every boot, and `ready`.

use std::{fs, time::Duration};

use rustix::process::Signal;
use tokio::time::sleep;
use tollgate_local::Layout;

use super::{ALL, MACHINES, NONE, Shared, Site};
use crate::harness::{Ran, in_both_layouts, until};

impl Site {
    fn found_line(&self, name: &str) -> String {
        let layout = if self.shared.contains(&name) { "" } else { "--process-per-replica" };
        format!("found --machine {name} --dir {name} {layout}")
    }

    fn boot(&mut self, name: &'static str) {
        self.up(name, "");
    }

    async fn found_and_boot(&mut self, name: &'static str) {
        self.run(&self.found_line(name)).await.says(0, "is founded");
        self.boot(name);
    }

    /// A new cluster, in which wallet 1 has paid 30 of its 100 to wallet 2.
    async fn booted(shared: Shared) -> Self {
        let mut site = Self::init(shared).await;
        for name in MACHINES {
            site.found_and_boot(name).await;
        }
        site.healthy().await;
        site.run("wallet open 1 2").await.says(0, "");
        site.run("issue --to 1 --amount 100 --key in").await.says(0, "completed");
        site.assert_paid_once().await;
        site
    }

    async fn assert_paid_once(&self) {
        self.healthy().await;
        self.run("transfer --from 1 --to 2 --amount 30 --key rent").await.says(0, "completed");
        assert_eq!(self.run("wallet show 1 --json").await.json()["final"], 70);
        assert_eq!(self.run("audit --json").await.json()["final"], 100);
    }

    async fn lose_disk(&mut self, name: &str) {
        self.stop(name, Signal::KILL).await;
        fs::remove_dir_all(self.scratch.path().join(name)).unwrap();
    }

    fn lose_marks(&self, name: &str) {
        let cluster = self.cluster();
        let layout =
            if self.shared.contains(&name) { Layout::Shared } else { Layout::ProcessPerReplica };
        for server in layout.servers(&cluster, name) {
            fs::remove_file(tollgate_storage::mark_path(&cluster, &server).unwrap()).unwrap();
        }
    }

    /// Watches for longer than the grace and an election take, once every running replica answers.
    async fn assert_nothing_serves(&self) {
        let ready = async |name| self.run(&format!("ready --machine {name} --dir {name}")).await;
        let all_wait = |ran: &Ran| ran.stdout.matches("it does not serve").count() == 3;
        for name in self.machines.keys() {
            until(async || ready(name).await, all_wait).await;
        }
        for _ in 0..8 {
            sleep(Duration::from_secs(1)).await;
            for name in self.machines.keys() {
                let ran = ready(name).await;
                assert!(all_wait(ran.says(3, "answered 503")), "{ran:?}");
            }
        }
    }
}

in_both_layouts!(one_command_restarts_and_refills_a_machine, NONE, ALL);
async fn one_command_restarts_and_refills_a_machine(shared: Shared) {
    let mut site = Site::booted(shared).await;
    for name in MACHINES {
        site.stop(name, Signal::KILL).await;
        site.lose_marks(name);
    }
    site.run("ready --machine a --dir a").await.says(3, "a is not ready");
    MACHINES.into_iter().for_each(|name| site.boot(name));
    site.assert_paid_once().await;

    // Each disk in turn is lost, with no other wait than an orchestrator's.
    for name in MACHINES {
        site.lose_disk(name).await;
        site.lose_marks(name);
        site.boot(name);
        let ready = async || site.run(&format!("ready --machine {name} --dir {name}")).await;
        until(ready, |ran| ran.code == Some(0)).await;
    }
    site.assert_paid_once().await;
}

in_both_layouts!(empty_disks_begin_nothing_beside_a_survivor_whether_it_is_up_or_down, NONE, ALL);
async fn empty_disks_begin_nothing_beside_a_survivor_whether_it_is_up_or_down(shared: Shared) {
    let mut site = Site::booted(shared).await;
    site.stop("c", Signal::KILL).await;
    for name in ["a", "b"] {
        site.lose_disk(name).await;
        site.lose_marks(name);
    }
    for name in ["a", "b"] {
        site.found_and_boot(name).await;
    }
    site.assert_nothing_serves().await;
    site.boot("c");
    site.assert_nothing_serves().await;
}

#[tokio::test]
async fn a_disk_that_is_founded_while_all_others_are_down_is_refilled_when_they_return() {
    let mut site = Site::booted(ALL).await;
    site.lose_disk("a").await;
    for name in ["b", "c"] {
        site.stop(name, Signal::KILL).await;
    }
    MACHINES.into_iter().for_each(|name| site.lose_marks(name));
    site.found_and_boot("a").await;
    ["b", "c"].into_iter().for_each(|name| site.boot(name));
    site.assert_paid_once().await;
}

#[tokio::test]
async fn machines_that_all_reboot_onto_empty_folders_do_not_begin_afresh() {
    let mut site = Site::booted(ALL).await;
    for name in MACHINES {
        site.lose_disk(name).await;
        site.lose_marks(name);
    }
    for name in MACHINES {
        site.boot(name);
    }
    site.assert_nothing_serves().await;
}

#[tokio::test]
async fn a_founded_folder_is_not_taken_for_another_machines() {
    let site = Site::init(ALL).await;
    site.run("found --machine a --dir a").await.says(0, "is founded");
    site.run("found --machine b --dir a").await.says(1, "holds the data of machine a");
    site.run("found --machine a --dir a").await.says(0, "is founded");
}
