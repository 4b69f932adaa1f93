//! `expand` and `shrink`, and replacements that copy their shard before they take a seat.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;
use tollgate_client::Client;
use tollgate_ledger::{Kind, ShardMap, Tier, Transfer, WalletId};
use tollgate_local::{Folder, Layout, placement::nodes_on, read_cluster};
use tollgate_wire::{Cluster, Machine, Move, Node, Reply, Request, Role, Trouble};

use super::{MACHINES, NONE, SETTINGS, Shared, Site};
use crate::harness::{
    Daemon, Load, PATIENCE, copy_folder, has_balanced_leaders, in_both_layouts, patiently, payment,
    processes_in, until,
};

const NEW: [&str; 3] = ["d", "e", "f"];
const ALL: Shared = &["a", "b", "c", "d", "e", "f"];

impl Site {
    /// Six shards on three machines, which six machines share evenly.
    async fn found_six(shared: Shared) -> (Self, Load) {
        Self::init_with(shared, 6).await.start().await
    }

    /// Adds the new machines, starts them, and gives the command, which is still running.
    async fn begin_expanding(&mut self, flags: &str) -> Daemon {
        let mut expanding = Daemon::start(self.command(&format!("{} {flags}", self.expand())));
        expanding.prints("tollgate up --machine f").await;
        NEW.into_iter().for_each(|name| self.up(name, ""));
        expanding
    }

    fn expand(&self) -> String {
        format!("expand {}", NEW.map(|name| self.spec(name)).join(" "))
    }

    fn first_file(&self) -> Cluster {
        read_cluster(&self.scratch.path().join("first.toml")).unwrap()
    }

    /// The folders of a machine's replicas, past and present.
    fn folders(&self, name: &str) -> Vec<PathBuf> {
        let data = if self.shared.contains(&name) { "server" } else { "replicas" };
        let entries = fs::read_dir(self.scratch.path().join(name).join(data)).unwrap();
        entries.map(|it| it.unwrap().path()).filter(|it| it.join("identity").exists()).collect()
    }

    async fn leading_machines(&self) -> Vec<String> {
        let (statuses, cluster) = (self.client().status().await, self.cluster());
        let statuses = statuses.into_iter().filter_map(|(_, status)| status.ok());
        let leaders = statuses.filter(|status| status.role == Role::Leader);
        let mut names: Vec<_> =
            leaders.map(|it| cluster.placement(it.node).unwrap().machine.clone()).collect();
        names.sort_unstable();
        names
    }
}

in_both_layouts!(a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted, NONE, ALL);
async fn a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted(shared: Shared) {
    let (mut site, load) = Site::found_six(shared).await;
    let bench =
        "bench --mix brief --rate 300 --wallets 600 --warmup 0 --duration 15s --deadline 80s";
    let mut bench = Daemon::start(site.command(&format!("{bench} --history history")));
    let mut expanding = site.begin_expanding("").await;
    expanding.prints("[2/9]").await;
    expanding.stop(Signal::KILL).await;
    site.run(&site.expand()).await.says(0, "Done");

    let cluster = site.cluster();
    let moves: u32 = cluster.nodes().filter_map(|node| cluster.generation(node)).sum();
    assert_eq!(moves, 9);
    assert!(ALL.iter().all(|name| nodes_on(&cluster, name).len() == 3));
    assert!(ALL.iter().all(|name| nodes_on(&cluster, name).iter().any(|node| node.seat == 0)));
    let is_spread = |names: &Vec<String>| {
        names == ALL || (names.len() == ALL.len() && has_balanced_leaders(site.scratch.path()))
    };
    until(async || site.leading_machines().await, is_spread).await;
    for name in MACHINES {
        until(async || site.folders(name), |folders| folders.len() == 3).await;
    }
    site.run(&site.expand()).await.says(0, "Done");
    assert_eq!(site.cluster(), cluster);

    site.run("shrink a b c").await.says(0, "[9/9]").says(0, "Done");
    for name in MACHINES {
        assert_eq!(site.machines.get_mut(name).unwrap().ended().await, Some(0));
    }
    site.run("status --check").await.says(0, "18 of 18 replicas up");
    assert_eq!(bench.ended().await, Some(0));
    site.run("check history").await.says(0, "No violation");
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

in_both_layouts!(a_machine_and_a_client_that_missed_every_move_of_a_shard_find_it, NONE, ALL);
async fn a_machine_and_a_client_that_missed_every_move_of_a_shard_find_it(shared: Shared) {
    let (mut site, load) = Site::found_six(shared).await;
    assert_eq!(site.begin_expanding("").await.ended().await, Some(0));
    let before = site.cluster();
    let shard = |name| nodes_on(&before, name)[0].shard;
    let (leaving, arriving) = (shard("a"), shard("d"));
    let seat = |shard, name| nodes_on(&before, name).into_iter().find(|it| it.shard == shard);

    // One shard leaves the first group, and another takes its ports. Machine a sees none of it.
    site.stop("a", Signal::TERM).await;
    for (from, to) in MACHINES.into_iter().zip(NEW) {
        let node = seat(leaving, from).unwrap();
        site.run(&format!("move {node} --to {to}")).await.says(0, "Done");
    }
    for (from, to) in [("e", "b"), ("f", "c")] {
        let node = seat(arriving, from).unwrap();
        let port = before.placement(seat(leaving, to).unwrap()).unwrap().port;
        let generation = before.generation(node).unwrap();
        let order = Move { seat: node.seat, generation, machine: to.into(), port };
        let client = site.client().with_deadline(PATIENCE);
        let begin = async || client.ask(arriving, Request::CopyAndMove(order.clone())).await;
        until(begin, Result::is_ok).await.unwrap();
        site.run(&format!("move {node} --to {to}")).await.says(0, "Done");
        assert_eq!(site.cluster().placement(node).unwrap().port, port);
    }
    site.up("a", "--cluster first.toml");
    site.healthy().await;
    let its_file = || read_cluster(&site.scratch.path().join("a/cluster.toml")).unwrap().shards;
    until(async || its_file(), |shards| *shards == site.cluster().shards).await;
    // It was down when its seat moved, so it might hold what nobody else does.
    let kept = seat(leaving, "a").unwrap().to_string();
    assert!(site.folders("a").iter().any(|folder| folder.ends_with(&kept)));

    for old_file in [site.first_file(), before] {
        let client = Client::new(old_file, site.options()).unwrap().with_deadline(PATIENCE);
        client.ask(leaving, Request::Grants).await.unwrap();
    }
    load.advance(200).await;
    load.finish().await;
}

#[tokio::test]
async fn a_seat_stays_until_its_replacement_has_copied_and_that_can_be_called_off() {
    let (site, load) = Site::found(NONE).await;
    let node = nodes_on(&site.cluster(), "c")[0];
    let has_joiner = async |node: Node| site.cluster().joiner_of(node).is_some();
    // Its replicas and its gateway run on, but it starts no joiner.
    site.machines["a"].signal(Signal::STOP);
    site.run(&format!("move {node} --to a --timeout 3s")).await.says(1, "took too long");
    assert!(has_joiner(node).await && site.cluster().is_on(node, "c"));
    site.run("status --check").await.says(0, "9 of 9 replicas up");

    site.run(&format!("move {node} --to c")).await.says(0, "called off");
    site.machines["a"].signal(Signal::CONT);
    assert!(!has_joiner(node).await);

    site.machines["b"].signal(Signal::STOP);
    let first = Daemon::start(site.command(&format!("move {node} --to b")));
    until(async || has_joiner(node).await, |&has| has).await;
    first.stop(Signal::KILL).await;
    site.machines["b"].signal(Signal::CONT);
    site.run(&format!("move {node} --to b")).await.says(0, "Done");
    assert!(site.cluster().is_on(node, "b") && site.cluster().generation(node) == Some(1));
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

impl Site {
    /// One shard on three machines, and three more machines that are up and have no seats.
    async fn found_with_spares() -> (Self, Load) {
        let (mut site, load) = Self::init_with(ALL, 1).await.start().await;
        for name in NEW {
            site.list_spare(name).await;
            site.up(name, "");
        }
        (site, load)
    }

    fn machine_of_seat(&self, seat: u8) -> String {
        self.cluster().placement(Node { shard: 0, seat }).unwrap().machine.clone()
    }
}

in_both_layouts!(a_move_leaves_the_last_copy_of_a_payment_that_the_override_gave_up, NONE, ALL);
async fn a_move_leaves_the_last_copy_of_a_payment_that_the_override_gave_up(shared: Shared) {
    let (mut site, load) = Site::init_with(shared, 1).await.start().await;
    load.finish().await;
    let (node, client) = (Node { shard: 0, seat: 2 }, site.client().with_deadline(PATIENCE));
    let holder = |seat| MACHINES.into_iter().find(|it| *it == site.machine_of_seat(seat)).unwrap();
    let [wiped, behind, paused] = [0, 1, 2].map(holder);
    let wallet = WalletId::new(1).unwrap();
    client.open([wallet]).await.unwrap();
    site.list_spare("d").await;
    let order = Move { seat: node.seat, generation: 0, machine: "d".into(), port: 12_401 };
    let begin = async || client.ask(0, Request::CopyAndMove(order.clone())).await;
    until(begin, Result::is_ok).await.unwrap();
    let status = async |seat| match client.ask_node(Node { seat, ..node }, Request::Status).await {
        Ok(Reply::Status(status)) => Some((status.applied_index, status.last_event)),
        _ => None,
    };
    let have_applied_the_same = async |seats: [u8; 2]| {
        let both = async || (status(seats[0]).await, status(seats[1]).await);
        until(both, |(one, other)| one.is_some() && one == other).await;
    };
    have_applied_the_same([0, 1]).await;

    // Two seats commit a payment. One is then paused, and the other loses its disk.
    site.stop(behind, Signal::TERM).await;
    let issue = Transfer { kind: Kind::Issue, ..payment(wallet, wallet, 7) };
    client.submit(issue, Tier::Safe, false).acknowledged().await.unwrap();
    have_applied_the_same([0, 2]).await;
    let own_file = format!("--cluster {paused}/cluster.toml");
    let mut processes = processes_in(site.scratch.path());
    processes.retain(|(_, line)| line.contains(&own_file));
    let signal = |signal| {
        let pids = processes.iter().map(|(pid, _)| Pid::from_raw(pid.cast_signed()).unwrap());
        pids.for_each(|pid| kill_process(pid, signal).unwrap());
    };
    signal(Signal::STOP);
    site.stop(wiped, Signal::KILL).await;
    fs::remove_dir_all(site.scratch.path().join(wiped)).unwrap();
    for name in [wiped, behind] {
        site.up(name, "");
    }
    let override_both = async || {
        for name in [wiped, behind] {
            site.run(&format!("trust-disk --dir {name} --yes")).await;
        }
        site.client().with_deadline(Duration::from_secs(5)).ask(0, Request::Grants).await
    };
    until(override_both, Result::is_ok).await.unwrap();
    site.up("d", "");
    site.run(&format!("move {node} --to d")).await.says(0, "Done");

    signal(Signal::CONT);
    let (mut up, folder) = (site.machines.remove(paused).unwrap(), site.folders(paused).remove(0));
    tokio::select! {
        _ = up.prints("stays although its seat has moved") => {}
        _ = until(async || folder.exists(), |&exists| !exists) => {}
    }
    assert!(folder.exists(), "the last copy of a payment was removed");
}

#[tokio::test]
async fn a_replica_marks_its_folder_although_up_hears_of_the_move_first() {
    let (mut site, load) = Site::init_with(NONE, 1).await.start().await;
    load.finish().await;
    let (node, client) = (Node { shard: 0, seat: 2 }, site.client().with_deadline(PATIENCE));
    let name = site.machine_of_seat(node.seat);
    let folder = site.folders(&name).remove(0);
    site.list_spare("d").await;
    let order = Move { seat: node.seat, generation: 0, machine: "d".into(), port: 12_401 };
    let begin = async || client.ask(0, Request::CopyAndMove(order.clone())).await;
    until(begin, Result::is_ok).await.unwrap();
    let applied = async |seat| match client.ask_node(Node { seat, ..node }, Request::Status).await {
        Ok(Reply::Status(status)) => status.applied_index,
        _ => 0,
    };
    let named_by = applied(0).await.max(applied(1).await);
    until(async || applied(node.seat).await, |&index| index >= named_by).await;

    let own_file = format!("--cluster {name}/cluster.toml");
    let is_it = |line: &str| line.contains("tollgate replica ") && line.contains(&own_file);
    let (pid, _) = processes_in(site.scratch.path()).into_iter().find(|it| is_it(&it.1)).unwrap();
    let pid = Pid::from_raw(pid.cast_signed()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    site.up("d", "");
    let its_file = || read_cluster(&site.scratch.path().join(&name).join("cluster.toml")).unwrap();
    until(async || its_file().is_on(node, "d"), |&has_heard| has_heard).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let stat =
        fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).unwrap_or_default();
    assert!(stat.contains(") T "), "it was ended before it could hear of the move");
    kill_process(pid, Signal::CONT).unwrap();
    let is_marked = async || folder.join(tollgate_wire::REPLACED_MARK).exists() || !folder.exists();
    until(is_marked, |&is_marked| is_marked).await;
}

#[tokio::test]
async fn shrink_takes_out_a_dead_machine_together_with_live_ones() {
    let (mut site, load) = Site::found_with_spares().await;
    site.stop(&site.machine_of_seat(2), Signal::KILL).await;
    site.run("shrink a b c").await.says(0, "Done");
    site.healthy().await;
    load.finish().await;
}

#[tokio::test]
async fn shrink_moves_a_replica_whose_archive_is_stuck_first() {
    let (site, load) = Site::found_with_spares().await;
    let (stuck, client) = (Node { shard: 0, seat: 2 }, site.client().with_deadline(PATIENCE));
    // Opening a pipe that nobody reads never returns, like a write to a disk that hangs.
    let folder = Folder::new(site.scratch.path().join(site.machine_of_seat(2)));
    let dir = folder.replica(&site.cluster(), Layout::Shared, stuck);
    fs::create_dir_all(dir.join("archive/events")).unwrap();
    let draft = dir.join("archive/events/current.draft");
    assert!(std::process::Command::new("mkfifo").arg(draft).status().unwrap().success());
    let wallet = WalletId::new(1).unwrap();
    client.open([wallet]).await.unwrap();
    let fill = async || {
        let issue = || Transfer { kind: Kind::Issue, ..payment(wallet, wallet, 1) };
        let handles = Vec::from_iter((0..4_096).map(|_| client.submit(issue(), Tier::Safe, false)));
        join_all(handles.iter().map(|it| it.acknowledged())).await;
        let Ok(Reply::Status(status)) = client.ask_node(stuck, Request::Status).await else {
            return None;
        };
        status.trouble
    };
    until(fill, |trouble| *trouble == Some(Trouble::ArchiveBehind)).await;

    site.run("shrink a b c").await.says(0, "Done");
    site.healthy().await;
    load.finish().await;
}

#[tokio::test]
async fn shrink_goes_on_when_one_of_its_machines_dies_meanwhile() {
    let (mut site, load) = Site::found_with_spares().await;
    for name in NEW {
        let gateway = site.cluster().machine(name).unwrap().gateway();
        until(async || TcpStream::connect(&gateway).is_ok(), |&is_up| is_up).await;
        // Its gateway runs on, but it starts no joiner.
        site.machines[name].signal(Signal::STOP);
    }
    let mut shrinking = Daemon::start(site.command("shrink a b c"));
    let joining = async || site.cluster().joining(0).map(|(node, _)| node.seat);
    let first = until(joining, Option::is_some).await.unwrap();
    site.stop(&site.machine_of_seat((first + 1) % 3), Signal::KILL).await;
    NEW.into_iter().for_each(|name| site.machines[name].signal(Signal::CONT));
    assert_eq!(shrinking.ended().await, Some(0));
    site.healthy().await;
    load.finish().await;
}

#[tokio::test]
async fn a_command_that_is_run_again_is_not_done_while_a_seat_that_it_moved_is_unfilled() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    site.stop("c", Signal::KILL).await;
    let mut first = Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
    first.prints("tollgate up --machine d").await;
    // It passes for the gateway of d, which dies before it has started its replica.
    let gateway = TcpListener::bind(site.cluster().machine("d").unwrap().gateway()).unwrap();
    until(async || nodes_on(&site.cluster(), "c"), Vec::is_empty).await;
    first.stop(Signal::KILL).await;
    drop(gateway);
    for command in ["shrink c", "replace c", "expand"] {
        site.run(command).await.says(1, "may never have been filled");
    }

    site.up("d", "");
    site.healthy_but_for_a_rotation().await;
    site.run("shrink c").await.says(0, "Done");
    load.finish().await;
}

#[tokio::test]
async fn a_command_is_not_done_if_the_machine_of_an_unfilled_seat_comes_up_at_the_last_moment() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    site.stop("c", Signal::KILL).await;
    let mut first = Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
    first.prints("tollgate up --machine d").await;
    // It passes for the gateway of d, whose replica has yet to start.
    let _gateway = TcpListener::bind(site.cluster().machine("d").unwrap().gateway()).unwrap();
    until(async || nodes_on(&site.cluster(), "c"), Vec::is_empty).await;
    first.stop(Signal::KILL).await;

    // This is the last step of a command that has so far found d down.
    let mut reshaper = site.reshaper().await;
    let ended = timeout(Duration::from_secs(3), reshaper.check_filled()).await;
    assert!(!matches!(ended, Ok(Ok(()))));
    load.finish().await;
}

#[tokio::test]
async fn a_move_gives_up_once_its_destination_has_been_taken_out() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    let mut moving = Daemon::start(site.command(&format!("move 0.2 --to {}", site.spec("d"))));
    moving.prints("Waiting for d").await;
    site.run("shrink d").await.says(0, "Done");
    moving.prints("has taken out machine d").await;
    assert_eq!(moving.ended().await, Some(1));
    load.finish().await;
}

#[tokio::test]
async fn shrink_calls_off_an_interrupted_move_to_the_machine_that_it_takes_out() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    site.list_spare("d").await;
    let order = Move { seat: 2, generation: 0, machine: "d".into(), port: 12_401 };
    let (client, request) = (site.client(), Request::CopyAndMove(order));
    until(async || client.ask(0, request.clone()).await, Result::is_ok).await.unwrap();
    site.run("shrink d").await.says(0, "The move of replica 0.2 is called off");
    load.finish().await;
}

#[tokio::test]
async fn a_command_is_not_done_if_a_seat_has_reached_the_machine_that_it_has_just_taken_out() {
    let (site, load) = Site::init_with(ALL, 2).await.start().await;
    site.list_spare("d").await;
    let (mut crossed, node) = (site.cluster(), Node { shard: 0, seat: 2 });
    crossed.move_seat(node, "d", 12_401, &[0; 32]);

    // These are the steps of `shrink d`. A move that was under way takes effect between them.
    let mut reshaper = site.reshaper().await;
    reshaper.remove_machine("d").await.unwrap();
    let (client, request) = (site.client(), Request::reconfigure(crossed));
    until(async || client.ask(0, request.clone()).await, Result::is_ok).await.unwrap();
    for name in MACHINES {
        let saved = async || read_cluster(&site.scratch.path().join(name).join("cluster.toml"));
        until(saved, |it| it.as_ref().is_ok_and(|it| it.is_on(node, "d"))).await.unwrap();
    }
    timeout(PATIENCE, reshaper.announce_removal(&["d".into()])).await.unwrap();
    let error = reshaper.check_filled().await.unwrap_err();
    assert!(error.to_string().contains("0.2 on d"), "{error}");
    load.finish().await;
}

#[tokio::test]
async fn a_removal_does_not_wait_for_a_machine_whose_last_seat_has_left_it_meanwhile() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    site.list_spare("d").await;
    let (mut crossed, node) = (site.cluster(), Node { shard: 0, seat: 2 });
    crossed.move_seat(node, "d", 12_401, &[0; 32]);

    // These are the steps of `shrink d`. Somebody else's move takes effect between them.
    let mut reshaper = site.reshaper().await;
    reshaper.remove_machine("d").await.unwrap();
    let (client, request) = (site.client(), Request::reconfigure(crossed));
    until(async || client.ask(0, request.clone()).await, Result::is_ok).await.unwrap();
    until(async || client.ask_node(node, Request::Describe).await.is_err(), |&it| it).await;
    timeout(PATIENCE, reshaper.announce_removal(&["d".into()])).await.expect("it still waits");
    let error = patiently(reshaper.check_filled()).await.unwrap_err();
    assert!(error.to_string().contains("0.2 on d"), "{error}");

    site.run("shrink d").await.says(0, "Done");
    site.healthy().await;
    load.finish().await;
}

impl Site {
    /// Adds machine d, which never starts, and leaves a move of replica 0.`seat` to it unfinished.
    async fn interrupt_move_to_dead_machine(&self, seat: u8) {
        self.list_spare("d").await;
        let order = Move { seat, generation: 0, machine: "d".into(), port: 12_401 };
        let (client, request) = (self.client(), Request::CopyAndMove(order));
        until(async || client.ask(0, request.clone()).await, Result::is_ok).await.unwrap();
    }
}

/// Bug 321. At this pace the first copy takes about 9 s, which is longer than a move waits for a dead joiner.
#[tokio::test]
async fn a_move_waits_for_a_long_copy_of_its_shard_but_not_for_a_dead_joiner() {
    let site = Site::new(ALL).await;
    let machines = MACHINES.map(|name| site.spec(name)).join(" ");
    let shape = "--shards 1 --replicas 3 --base-port 12401 --set copy_mib_per_s=1";
    site.run(&format!("init {machines} {shape} {SETTINGS}")).await.says(0, "--found");
    let (mut site, load) = site.start().await;
    assert_eq!(site.run("bench --setup-only --wallets 220000").await.code, Some(0));
    site.interrupt_move_to_dead_machine(0).await;
    for name in ["e", "f"] {
        site.list_spare(name).await;
        site.up(name, "");
    }
    let mut first = Daemon::start(site.command("move 0.1 --to e"));
    let (client, seat) = (site.client(), Node { shard: 0, seat: 1 });
    let is_copying = |it: &_| matches!(it, Ok(Reply::Cluster(it)) if it.joiner_of(seat).is_some());
    until(async || client.ask(0, Request::Describe).await, is_copying).await.unwrap();
    let mut second = Daemon::start(site.command("move 0.2 --to f"));
    assert_eq!([first.ended().await, second.ended().await], [Some(0); 2]);
    load.finish().await;
}

#[tokio::test]
async fn replace_calls_off_a_move_although_its_destination_and_its_source_are_both_dead() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    site.interrupt_move_to_dead_machine(2).await;
    let source = site.machine_of_seat(2);
    site.stop(&source, Signal::KILL).await;
    until(async || site.client().ask(0, Request::Grants).await, Result::is_ok).await.unwrap();
    site.run("replace d --rotate-later").await.says(0, "is called off").says(0, "Done");
    for command in ["replace d --rotate-later", "shrink d --rotate-later"] {
        site.run(command).await.says(0, "Done");
    }
    site.run(&format!("replace {source}")).await.says(0, "Done");
    site.healthy().await;
    load.finish().await;
}

#[tokio::test]
async fn a_machine_stays_until_the_shard_of_its_joiner_has_a_leader_to_call_that_move_off() {
    let (site, load) = Site::init_with(NONE, 2).await.start().await;
    load.finish().await;
    site.interrupt_move_to_dead_machine(2).await;
    let node = Node { shard: 0, seat: 2 };
    for name in MACHINES {
        let saved = async || read_cluster(&site.scratch.path().join(name).join("cluster.toml"));
        until(saved, |it| it.as_ref().is_ok_and(|it| it.joiner_of(node).is_some())).await.unwrap();
    }
    let mut processes = processes_in(site.scratch.path());
    processes.retain(|(_, line)| line.contains("replica --shard 0 ") && !line.contains("--seat 2"));
    assert_eq!(processes.len(), 2);
    let signal = |signal| {
        let pids = processes.iter().map(|(pid, _)| Pid::from_raw(pid.cast_signed()).unwrap());
        pids.for_each(|pid| kill_process(pid, signal).unwrap());
    };
    signal(Signal::STOP);
    let refused = site.run("shrink d").await;
    signal(Signal::CONT);
    let says_why = refused.stderr.contains("cannot move replica 0.2");
    assert!(refused.code != Some(0) && says_why, "{refused:?}");
    assert!(site.cluster().has_member("d"));

    let check = async || site.run("status --check --no-gateways=d").await;
    until(check, |status| status.code == Some(0)).await;
    site.run("shrink d").await.says(0, "Done");
    assert!(site.cluster().has_removed("d") && site.cluster().generation(node) == Some(0));
}

impl Site {
    /// Signals a replica that has a process of its own.
    fn signal_replica(&self, Node { shard, seat }: Node, signal: Signal) {
        let words = [format!("replica --shard {shard} "), format!("--seat {seat}")];
        let mut processes = processes_in(self.scratch.path());
        processes.retain(|(_, line)| words.iter().all(|it| line.contains(it)));
        assert_eq!(processes.len(), 1);
        kill_process(Pid::from_raw(processes[0].0.cast_signed()).unwrap(), signal).unwrap();
    }

    /// A cluster in which only the log of 0.0 has a move of 0.2 to machine d, while 0.1 and 0.2 are
    /// paused. None if 0.0 was not seen to log that move as the leader.
    async fn with_uncommitted_move() -> Option<Self> {
        let (site, load) = Self::init_with(NONE, 2).await.start().await;
        load.finish().await;
        site.list_spare("d").await;
        let client = site.client().with_deadline(Duration::from_millis(500));
        let [leader, followers @ ..] = [0, 1, 2].map(|seat| Node { shard: 0, seat });
        let uncommitted_as_leader = async || match client.ask_node(leader, Request::Status).await {
            Ok(Reply::Status(it)) if it.role == Role::Leader => {
                Some(it.last_index - it.applied_index)
            }
            _ => None,
        };
        let knows_d = |it: &_| matches!(it, Ok(Reply::Cluster(copy)) if copy.has_member("d"));
        until(async || client.ask_node(leader, Request::Describe).await, knows_d).await.unwrap();

        followers.into_iter().for_each(|node| site.signal_replica(node, Signal::STOP));
        let order = Move { seat: 2, generation: 0, machine: "d".into(), port: 12_401 };
        let ask = async || client.ask_node(leader, Request::Move(order.clone())).await;
        let (_, again) = (ask().await, ask().await);
        let is_proposed = again.is_err_and(|it| it.to_string().contains("is being committed"));
        if is_proposed && uncommitted_as_leader().await == Some(1) {
            until(uncommitted_as_leader, Option::is_none).await;
            return Some(site);
        }
        followers.into_iter().for_each(|node| site.signal_replica(node, Signal::CONT));
        None
    }
}

#[tokio::test]
async fn shrink_is_not_done_while_a_shard_without_a_leader_has_logged_a_move_to_its_machine() {
    // Each attempt queues behind other tests for a turn, so attempts are counted instead of time.
    let mut attempts = 0..20;
    let site = loop {
        attempts.next().expect("the leader never logged the move");
        if let Some(site) = Site::with_uncommitted_move().await {
            break site;
        }
    };
    let shrunk = site.run("shrink d").await;

    // No majority is without 0.0 now, so every leader has the move.
    let [first, second, moved] = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    site.signal_replica(second, Signal::CONT);
    let client = site.client();
    let has_moved = |it: &_| matches!(it, Ok(Reply::Cluster(copy)) if copy.is_on(moved, "d"));
    until(async || client.ask_node(first, Request::Describe).await, has_moved).await.unwrap();
    site.signal_replica(moved, Signal::CONT);

    // The same command mends it.
    site.run("shrink d").await.says(0, "Done");
    site.healthy().await;
    assert!(
        shrunk.code != Some(0),
        "a seat reached the removed machine after the command was done"
    );
}

/// A library that holds up a process's syncs for as long as the folder `HUNG` has a file with its ID.
/// Every sync is slow, since a server waits for a fast disk without doing anything else.
const HUNG_SYNCS: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("HUNG"), getpid());
    usleep(SLOW_MS * 1000);
    while (!access(path, F_OK))
        usleep(20000);
    return syscall(SYS_fdatasync, file);
}
"#;

/// Such a leader still serves reads, since they need no disk.
#[tokio::test]
async fn nor_while_a_leader_waits_for_its_followers_disks_to_commit_that_move() {
    let mut site = Site::init_with(NONE, 2).await;
    let dir = site.scratch.path().to_owned();
    fs::write(dir.join("hung.c"), HUNG_SYNCS).unwrap();
    let mut build = std::process::Command::new("cc");
    build.args(["-shared", "-fPIC", "-o", "hung.so", "hung.c"]).current_dir(&dir);
    build.arg(format!("-DSLOW_MS={}", site.cluster().settings.election_timeout_ms / 3 + 1));
    assert!(build.status().unwrap().success());
    let hung = dir.join("hung");
    fs::create_dir(&hung).unwrap();
    for name in MACHINES {
        let line = format!("up --machine {name} --dir {name} --process-per-replica --found");
        let mut up = site.command(&line);
        up.env("LD_PRELOAD", dir.join("hung.so")).env("HUNG", &hung);
        site.machines.insert(name, Daemon::start(up));
    }
    site.healthy().await;
    site.list_spare("d").await;
    let client = site.client().with_deadline(Duration::from_millis(500));
    let leader = Node { shard: 0, seat: 0 };
    let knows_d = |it: &_| matches!(it, Ok(Reply::Cluster(copy)) if copy.has_member("d"));
    until(async || client.ask_node(leader, Request::Describe).await, knows_d).await.unwrap();

    // Whoever leads by now, shard 0 can commit nothing without these two.
    for (pid, line) in processes_in(&dir) {
        if line.contains("replica --shard 0 ") && !line.contains("--seat 0") {
            fs::write(hung.join(pid.to_string()), "").unwrap();
        }
    }
    let order = Move { seat: 2, generation: 0, machine: "d".into(), port: 12_401 };
    _ = client.ask_node(leader, Request::Move(order)).await;
    let shrunk = site.run("shrink d").await;
    fs::remove_dir_all(hung).unwrap();
    shrunk.says(1, "may yet commit a move to a removed machine: 0");
}

#[tokio::test]
async fn a_dead_machine_is_replaced_while_a_shard_that_has_no_seat_on_it_is_down() {
    let (mut site, load) = Site::init_with(NONE, 2).await.start().await;
    load.finish().await;
    let mut moving = Daemon::start(site.command(&format!("move 1.2 --to {}", site.spec("d"))));
    moving.prints("Waiting for d").await;
    site.up("d", "");
    assert_eq!(moving.ended().await, Some(0));
    site.stop("d", Signal::KILL).await;

    let nodes = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    nodes.into_iter().for_each(|node| site.signal_replica(node, Signal::STOP));
    let replaced = site.run("replace d").await;
    nodes.into_iter().for_each(|node| site.signal_replica(node, Signal::CONT));

    // The repair is made, but the command cannot know what the silent shard has logged.
    replaced
        .says(1, "these shards have no leader, and may yet commit a move to a removed machine: 0;");
    let cluster = site.cluster();
    assert!(cluster.has_removed("d") && nodes_on(&cluster, "d").is_empty());
    site.healthy_but_for_a_rotation().await;
    site.run("replace d").await.says(0, "Done");
}

#[tokio::test]
async fn a_machine_whose_peers_have_all_moved_learns_the_cluster_file_from_its_own_replica() {
    let (mut site, load) = Site::found_with_spares().await;
    // Its replica runs on and hears of the moves, but `up` does not.
    site.machines["c"].signal(Signal::STOP);
    for (from, to) in [("a", "d"), ("b", "e")] {
        site.run(&format!("replace {from} --with {to}")).await.says(0, "Done");
        site.machines.remove(from).unwrap().ended().await;
    }
    site.machines["c"].signal(Signal::CONT);
    let its_file = || read_cluster(&site.scratch.path().join("c/cluster.toml")).unwrap().shards;
    until(async || its_file(), |shards| *shards == site.cluster().shards).await;
    load.finish().await;
}

in_both_layouts!(a_seat_that_reaches_a_removed_machine_does_not_bring_it_back, NONE, ALL);
async fn a_seat_that_reaches_a_removed_machine_does_not_bring_it_back(shared: Shared) {
    let (site, load) = Site::found(shared).await;
    let (client, mut crossed) = (site.client(), site.cluster());
    let host = site.spec("d").trim_start_matches("d=").trim_end_matches(":12400").to_owned();
    crossed.add_machine(Machine { name: "d".into(), host, ..crossed.machines[0].clone() });
    // One copy takes d out, just as another gives it a seat.
    let (mut removed, node) = (crossed.clone(), Node { shard: 0, seat: 2 });
    removed.remove_machine("d");
    let former = crossed.placement(node).unwrap().machine.clone();
    crossed.move_seat(node, "d", 12_401, &[0; 32]);
    for file in [removed, crossed] {
        client.ask(0, Request::Reconfigure(file.into())).await.unwrap();
    }
    for name in MACHINES {
        let saved = async || read_cluster(&site.scratch.path().join(name).join("cluster.toml"));
        let saved = until(saved, |it| it.as_ref().is_ok_and(|it| it.is_on(node, "d"))).await;
        assert!(saved.unwrap().has_removed("d"));
    }
    site.run("move 1.2 --to d").await.says(1, "taken out");

    site.run(&format!("replace d --with {former}")).await.says(0, "Done");
    assert_eq!(site.cluster().machine("d"), None);
    site.healthy().await;
    load.finish().await;
}

/// Shard 0 loses a debit that shard 1 has credited, and an operator overrides the evidence.
#[tokio::test]
async fn shards_whose_channel_has_halted_can_leave_all_their_machines() {
    let mut site = Site::init_with(NONE, 2).await;
    MACHINES.into_iter().for_each(|name| site.up(name, "--found"));
    site.healthy().await;
    let on = |shard| {
        (1..)
            .filter_map(WalletId::new)
            .find(|&it| ShardMap::first(2).shard_of(it) == shard)
            .unwrap()
    };
    let (alice, bob) = (on(0), on(1));
    site.run(&format!("wallet open {alice} {bob}")).await.says(0, "");
    site.run(&format!("issue --to {alice} --amount 9 --key funds")).await.says(0, "");

    let restart = async |site: &mut Site, meanwhile: fn(&Path, &Path)| {
        for name in MACHINES {
            site.stop(name, Signal::KILL).await;
        }
        for node in site.cluster().nodes().filter(|node| node.shard == 0) {
            let dir = site.scratch.path().join(&site.cluster().placement(node).unwrap().machine);
            meanwhile(&dir.join(format!("replicas/{node}")), &dir.with_extension("copy"));
        }
        MACHINES.into_iter().for_each(|name| site.up(name, ""));
    };
    restart(&mut site, copy_folder).await;
    site.healthy().await;
    let pay = format!("transfer --from {alice} --to {bob} --amount 5 --tier safe --key lost");
    site.run(&pay).await.says(0, "completed");
    restart(&mut site, |dir, copy| {
        fs::remove_dir_all(dir).unwrap();
        copy_folder(copy, dir);
    })
    .await;
    let has_halted = async || {
        for name in MACHINES {
            site.run(&format!("trust-disk --yes --dir {name}")).await;
        }
        let statuses = site.client().status().await.into_iter();
        statuses.filter_map(|(_, it)| it.ok()?.leader).any(|it| !it.halted.is_empty())
    };
    until(has_halted, |&it| it).await;

    site.begin_expanding("").await.prints("Done").await;
    site.run("shrink a b c").await.says(0, "Done");
    assert!(MACHINES.iter().all(|name| nodes_on(&site.cluster(), name).is_empty()));
    until(async || site.run("status").await, |status| status.stdout.contains("halted")).await;
}
