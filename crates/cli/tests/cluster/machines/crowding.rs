//! Where seats go while machines are dead, or while somebody else moves seats too.

use std::{collections::BTreeSet, net::TcpStream};

use rustix::process::Signal;
use tollgate_local::{Pace, Remote, Reshaper, placement::nodes_on};
use tollgate_wire::{Machine, Node, tls::SecretsDir};

use super::{SETTINGS, Shared, Site};
use crate::harness::{Daemon, until};

const ALL: Shared = &["a", "b", "c", "d", "e"];

impl Site {
    /// Adds a machine without seats, and does not start it.
    pub(super) async fn list_spare(&self, name: &str) {
        let spec = self.spec(name);
        let (host, port) = spec.split_once('=').unwrap().1.split_once(':').unwrap();
        let (name, gateway_port) = (name.to_owned(), port.parse().unwrap());
        let machine = Machine { zone: name.clone(), name, host: host.into(), gateway_port };
        let mut reshaper = self.reshaper().await;
        let secrets = SecretsDir::new(self.scratch.path().join("secrets"));
        secrets.certify(reshaper.cluster(), &machine).unwrap();
        reshaper.add_machines(&[machine]).await.unwrap();
    }

    pub(super) async fn reshaper(&self) -> Reshaper {
        let file = |name| Some(self.scratch.path().join(name));
        let (cluster, ca) = (file("cluster.toml"), file("secrets/ca.pem"));
        let remote = Remote { url: String::new(), cluster, token: self.options().token, ca };
        Reshaper::connect(&remote, Pace { parallel: 1, at_once: false }, drop).await.unwrap()
    }

    pub(super) async fn start_spare(&mut self, name: &'static str) {
        self.up(name, "");
        let gateway = self.cluster().machine(name).unwrap().gateway();
        until(async || TcpStream::connect(&gateway).is_ok(), |&is_up| is_up).await;
    }
}

#[tokio::test]
async fn no_machine_gets_two_seats_of_a_shard_while_a_dead_one_is_taken_out() {
    let mut site = Site::new(ALL).await;
    let machines = ["a", "b", "c", "d"].map(|name| format!("{}@{name}", site.spec(name))).join(" ");
    let init = format!("init {machines} --shards 16 --replicas 3 --base-port 12401 {SETTINGS}");
    site.run(&init).await.says(0, "--found");
    ["a", "b", "c", "d"].into_iter().for_each(|name| site.up(name, "--found"));
    site.healthy().await;
    site.stop("a", Signal::TERM).await;
    let mut shards = site.cluster().shards;
    let shrunk = site.run("shrink a").await;
    shrunk.says(0, "Done");
    for news in shrunk.stdout.lines().filter_map(|line| line.split_once("] Replica ")) {
        let (node, to) = news.1.split_once(" serves on ").unwrap();
        let node: Node = node.parse().unwrap();
        let seats = &mut shards[usize::from(node.shard)].seats;
        seats[usize::from(node.seat)].machine = to[..1].into();
        assert_eq!(BTreeSet::from_iter(seats.iter().map(|it| &it.machine)).len(), 3, "{news:?}");
    }
    assert!(shards.iter().flat_map(|it| &it.seats).all(|seat| seat.machine != "a"));
}

#[tokio::test]
async fn shrink_sends_no_seat_to_a_dead_machine_if_a_living_one_will_do() {
    let (mut site, load) = Site::found(ALL).await;
    site.list_spare("d").await;
    site.list_spare("e").await;
    site.start_spare("e").await;
    site.run("shrink c --timeout 80s --without d").await.says(0, "Done");
    assert_eq!(nodes_on(&site.cluster(), "e").len(), 3);
    load.finish().await;
}

#[tokio::test]
async fn replace_waits_for_a_machine_that_is_down_rather_than_give_another_two_seats() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    site.list_spare("d").await;
    let mut replacing = Daemon::start(site.command("replace c"));
    replacing.prints("Waiting for d").await;
    site.up("d", "");
    assert_eq!(replacing.ended().await, Some(0));
    assert_eq!(nodes_on(&site.cluster(), "d").len(), 1);
    load.finish().await;
}

#[tokio::test]
async fn shrink_after_an_interrupted_move_gives_no_machine_two_seats() {
    let mut site = Site::new(&["a", "b", "c", "d", "e", "f"]).await;
    let machines = Vec::from_iter(ALL.iter().map(|name| site.spec(name))).join(" ");
    let init = format!("init {machines} --shards 1 --replicas 5 --base-port 12401 {SETTINGS}");
    site.run(&init).await.says(0, "--found");
    ALL.iter().for_each(|name| site.up(name, "--found"));
    site.healthy().await;
    site.list_spare("f").await;
    site.start_spare("f").await;
    site.stop("c", Signal::TERM).await;
    let mut moving = Daemon::start(site.command("move 0.0 --to f"));
    moving.prints("or move it first").await;
    moving.signal(Signal::KILL);
    site.run("shrink c").await.says(0, "Done");
    let seats = ["a", "b", "d", "e", "f"].map(|name| nodes_on(&site.cluster(), name).len());
    assert_eq!(seats, [1; 5]);
}

#[tokio::test]
async fn a_move_says_so_if_somebody_else_has_given_its_destination_a_seat_of_that_shard() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    let mut first = Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
    first.prints("Waiting for d").await;
    first.signal(Signal::STOP);
    site.up("d", "");
    site.run("replace b --with d").await.says(0, "Done");
    first.signal(Signal::CONT);
    first.prints("somebody else has moved a seat of shard 0 to d").await;
    assert_eq!(first.ended().await, Some(1));
    assert_eq!(nodes_on(&site.cluster(), "d").len(), 1);
    load.finish().await;
}
