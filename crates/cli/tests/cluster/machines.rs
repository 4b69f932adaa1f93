//! A cluster as it is deployed, with TLS: `init`, an `up` for each machine, `move` and `replace`.
//!
//! Each machine has an address of its own on loopback, which also keeps tests off each other's ports.
//! A test is given the machines that run a shared server. The others have a process for each replica.

mod boots;
mod company;
mod crowding;
mod damaged_files;
mod gateways;
mod growth;
mod interruptions;
mod lost;
mod refusals;
mod regions;
mod removal;
mod resharding;
mod reunion;
mod rotation;
mod stragglers;

use std::{collections::BTreeMap, fs};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tollgate_client::{Client, Options, ask_gateway};
use tollgate_ledger::Amount;
use tollgate_local::{birth, placement::nodes_on, read_cluster, write_cluster};
use tollgate_wire::{Cluster, Node, Reply, Request, Role};

use crate::harness::{
    Daemon, Load, Ran, SETTINGS, Scratch, copy_folder, in_both_layouts, processes_in, tollgate,
    until,
};

const MACHINES: [&str; 3] = ["a", "b", "c"];

/// The names of the machines that run a shared server.
type Shared = &'static [&'static str];
const NONE: Shared = &[];
const ALL: Shared = &["a", "b", "c", "d"];

struct Site {
    machines: BTreeMap<&'static str, Daemon>,
    shared: Shared,
    network: [u8; 2],
    scratch: Scratch,
}

impl Site {
    /// A new cluster's file and secrets. Nothing runs yet.
    async fn init(shared: Shared) -> Self {
        Self::init_with(shared, 3).await
    }

    async fn new(shared: Shared) -> Self {
        let network = [rand::random_range(1..255), rand::random()];
        Self { machines: BTreeMap::new(), shared, network, scratch: Scratch::new().await }
    }

    async fn init_with(shared: Shared, shards: u16) -> Self {
        let site = Self::new(shared).await;
        let machines = MACHINES.map(|name| site.spec(name)).join(" ");
        let init =
            format!("init {machines} --shards {shards} --replicas 3 --base-port 12401 {SETTINGS}");
        site.run(&init).await.says(0, "--found");
        fs::copy(site.scratch.path().join("cluster.toml"), site.scratch.path().join("first.toml"))
            .unwrap();
        site
    }

    async fn found(shared: Shared) -> (Self, Load) {
        Self::init(shared).await.start().await
    }

    async fn start(mut self) -> (Self, Load) {
        for name in MACHINES {
            self.up(name, "--found");
        }
        self.healthy().await;
        let load = Load::start(&self.client()).await;
        (self, load)
    }

    fn spec(&self, name: &str) -> String {
        let [x, y] = self.network;
        format!("{name}=127.{x}.{y}.{}:12400", name.as_bytes()[0])
    }

    fn cluster(&self) -> Cluster {
        read_cluster(&self.scratch.path().join("cluster.toml")).unwrap()
    }

    fn options(&self) -> Options {
        let secrets = self.scratch.path().join("secrets");
        let (token, ca_pem) =
            (birth::root_token(&secrets).ok(), fs::read(secrets.join("ca.pem")).ok());
        Options { token, ca_pem, ..Options::default() }
    }

    fn client(&self) -> Client {
        Client::new(self.cluster(), self.options()).unwrap()
    }

    fn command(&self, line: &str) -> tokio::process::Command {
        let mut command = tollgate(self.scratch.path(), line);
        let token = birth::root_token(&self.scratch.path().join("secrets"));
        command.envs(token.iter().map(|token| ("TOLLGATE_TOKEN", token.expose())));
        command.env("TOLLGATE_CA", "secrets/ca.pem").env("TOLLGATE_CLUSTER", "cluster.toml");
        command
    }

    async fn run(&self, line: &str) -> Ran {
        Ran::of(self.command(line)).await
    }

    fn up_command(&self, name: &str, flags: &str) -> tokio::process::Command {
        let layout = if self.shared.contains(&name) { "" } else { "--process-per-replica" };
        self.command(&format!("up --machine {name} --dir {name} {layout} {flags}"))
    }

    fn up(&mut self, name: &'static str, flags: &str) {
        self.machines.insert(name, Daemon::start(self.up_command(name, flags)));
    }

    /// Signals a machine's `up`, and waits until nothing is left of it.
    async fn stop(&mut self, name: &str, signal: Signal) -> Option<i32> {
        let code = self.machines.remove(name).unwrap().stop(signal).await;
        until(async || self.running_on(name), |&count| count == 0).await;
        code
    }

    fn running_on(&self, name: &str) -> usize {
        let own_file = format!("--cluster {name}/cluster.toml");
        processes_in(self.scratch.path())
            .iter()
            .filter(|(_, line)| line.contains(&own_file))
            .count()
    }

    /// Waits until the gateways' metrics, taken together, show each replica up exactly once.
    async fn each_replica_is_reported_once(&self) {
        let (cluster, secrets) = (self.cluster(), self.scratch.path().join("secrets"));
        let ca =
            reqwest::Certificate::from_pem(&fs::read(secrets.join("ca.pem")).unwrap()).unwrap();
        let http = reqwest::Client::builder().no_proxy().add_root_certificate(ca).build().unwrap();
        let token = birth::root_token(&secrets).unwrap();
        let scrape = async || {
            let mut lines = Vec::new();
            for machine in &cluster.machines {
                let url = format!("https://{}:{}/metrics", machine.host, machine.gateway_port);
                let text = http.get(url).bearer_auth(token.expose()).send().await?.text().await?;
                let up = text.lines().filter_map(|line| line.strip_prefix("tollgate_replica_up"));
                lines.extend(up.map(String::from));
            }
            lines.sort();
            Ok::<_, reqwest::Error>(lines)
        };
        let up = |node: Node| format!(r#"{{shard="{}",seat="{}"}} 1"#, node.shard, node.seat);
        let wanted: Vec<_> = cluster.nodes().map(up).collect();
        until(scrape, |lines| lines.as_ref().is_ok_and(|lines| *lines == wanted)).await.unwrap();
    }

    /// Waits until each gateway that is up hints at a `wanted` one for shard 1, as its status does.
    async fn hints_lead_to(&self, wanted: impl Fn(&str) -> bool) {
        let (cluster, options) = (self.cluster(), self.options());
        for name in self.machines.keys() {
            let url = format!("https://{}", cluster.machine(name).unwrap().gateway());
            let get = async |path| ask_gateway(&url, path, None, &options).await.ok();
            let agreed = async || {
                let (read, status) = (get("/v1/wallets/1000000").await?, get("/v1/status").await?);
                let (hint, status) = (read.hint()?, serde_json::from_slice::<Value>(&status.body));
                assert_eq!((hint.shard, hint.shards), (1, 3));
                (status.ok()?["shards"][1]["gateway"] == hint.gateway).then(|| hint.gateway.into())
            };
            until(agreed, |named: &Option<String>| named.as_deref().is_some_and(&wanted)).await;
        }
    }

    async fn healthy(&self) {
        until(async || self.run("status --check").await, |status| status.code == Some(0)).await;
    }

    /// Waits until all is well, except that a removal's rotation may be due.
    async fn healthy_but_for_a_rotation(&self) {
        let each = |list: &Value, is_well: &dyn Fn(&Value) -> bool| {
            list.as_array().unwrap().iter().all(is_well)
        };
        let serves =
            |it: &Value| it["up"] == true && it["trouble"].is_null() && it["role"] != "rejoining";
        let is_led = |it: &Value| {
            let is_linked = it["links_down"] == json!([]) && it["halted"] == json!([]);
            !it["leader"].is_null() && is_linked && each(&it["replicas"], &serves)
        };
        let is_well = |it: Value| {
            each(&it["shards"], &is_led)
                && each(&it["gateways"], &|it| it["trouble"].is_null())
                && each(&it["advice"], &|it| it["code"] == "rotation_due")
        };
        until(
            async || self.run("status --json").await,
            |it| it.code == Some(0) && is_well(it.json()),
        )
        .await;
    }
}

#[tokio::test]
async fn a_new_cluster_that_was_started_without_found_says_so_and_can_still_be_founded() {
    let mut site = Site::init(NONE).await;
    for name in MACHINES {
        site.up(name, "");
    }
    let says_why = |status: &Ran| status.stdout.contains("`tollgate up --found`");
    until(async || site.run("status").await, says_why).await;
    for name in MACHINES {
        site.stop(name, Signal::TERM).await;
    }
    for name in MACHINES {
        site.up(name, "--found");
    }
    site.healthy().await;
    let load = Load::start(&site.client()).await;
    load.advance(100).await;
    load.finish().await;

    // A folder that is lost later is never founded again.
    site.stop("a", Signal::TERM).await;
    let lost =
        site.scratch.path().join(format!("a/replicas/{}", nodes_on(&site.cluster(), "a")[0]));
    fs::remove_dir_all(&lost).unwrap();
    site.run("up --machine a --dir a --found").await.says(1, "without --found");
    assert!(!lost.exists());

    // Nor does insisting harm the others, even if the machine's cluster file has been deleted.
    fs::remove_file(site.scratch.path().join("a/cluster.toml")).unwrap();
    for _ in 0..2 {
        site.run("up --machine a --dir a --found").await.says(1, "without --found");
    }
    assert_eq!(fs::read_dir(lost.parent().unwrap()).unwrap().count(), 2);

    // A damaged copy of the cluster file does not keep the machine down.
    fs::write(site.scratch.path().join("a/cluster.toml"), "").unwrap();
    site.up("a", "");
    site.healthy().await;

    // An ordinary start does not write it again, which would cost two syncs before any replica runs.
    let written = |site: &Site| {
        fs::metadata(site.scratch.path().join("b/cluster.toml")).unwrap().modified().unwrap()
    };
    let before = written(&site);
    site.stop("b", Signal::TERM).await;
    site.up("b", "");
    site.healthy().await;
    assert_eq!(written(&site), before);
}

in_both_layouts!(
    restarting_each_machine_with_a_new_setting_is_not_felt_and_leaders_spread_out_again,
    NONE,
    ALL
);
async fn restarting_each_machine_with_a_new_setting_is_not_felt_and_leaders_spread_out_again(
    shared: Shared,
) {
    let (mut site, load) = Site::found(shared).await;
    let mut revised = Cluster { revision: 2, ..site.cluster() };
    revised.settings.caps.amount = Amount(500);
    write_cluster(&site.scratch.path().join("cluster.toml"), &revised).unwrap();
    for name in MACHINES {
        assert_eq!(site.stop(name, Signal::TERM).await, Some(0));
        load.advance(100).await;
        site.run(&format!("up --machine {name} --dir {name} --found"))
            .await
            .says(1, "without --found");
        site.up(name, "");
        site.healthy().await;
    }
    let (client, cluster) = (site.client(), site.cluster());
    let leading_machines = async || {
        let statuses = client.status().await.into_iter().filter_map(|(_, status)| status.ok());
        let leaders = statuses.filter(|status| status.role == Role::Leader);
        let mut names: Vec<_> = leaders
            .map(|leader| cluster.placement(leader.node).unwrap().machine.as_str())
            .collect();
        names.sort_unstable();
        names
    };
    until(leading_machines, |names| *names == MACHINES).await;
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
    let pay = "transfer --from 1000000 --to 1000001 --amount 501 --key k --tier instant";
    site.run(pay).await.says(0, "by the amount cap");
    site.run("fault kill-leader --shard 0")
        .await
        .says(1, "only a cluster started by `tollgate dev`");
}

#[tokio::test]
async fn a_leader_moves_to_a_new_machine_and_back_without_being_felt() {
    let (mut site, load) = Site::found(NONE).await;
    let home = site.cluster().shards[0].seats[0].machine.clone();
    let ping = async || site.client().ask(0, Request::Ping).await;
    until(ping, |reply| matches!(reply, Ok(Reply::Leadership(now)) if now.leader == Some(0)))
        .await
        .unwrap();
    let mut moving = Daemon::start(site.command(&format!("move 0.0 --to {}", site.spec("d"))));
    moving.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(moving.ended().await, Some(0));
    until(async || site.running_on(&home), |&count| count == 2 + 1).await;
    let log =
        fs::read_to_string(site.scratch.path().join(&home).join("logs/replica-0.0.log")).unwrap();
    let (before, _) =
        log.split_once(&format!("epoch={}", site.cluster().epoch())).unwrap_or((&log, ""));
    // One that is fenced out stops leading before it logs the move too, but as a recovering replica.
    let handed_over = before.contains("no longer leading") && !log.contains("recovering=Replaced");
    assert!(handed_over, "it was fenced out while it led:\n{log}");
    load.advance(100).await;
    site.each_replica_is_reported_once().await;

    let before = site.cluster();
    site.run(&format!("move 0.0 --to {home} --token wrong")).await.says(1, "token");
    site.run("upgrade status --token wrong").await.says(1, "token");
    assert_eq!(site.cluster(), before);
    site.run(&format!("move 0.0 --to {home}")).await.says(0, "Done");
    until(async || site.running_on("d"), |&count| count == 1).await;
    site.healthy().await;
    site.each_replica_is_reported_once().await;
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

in_both_layouts!(a_dead_machine_is_replaced_and_cannot_come_back, NONE, ALL);
async fn a_dead_machine_is_replaced_and_cannot_come_back(shared: Shared) {
    let (mut site, load) = Site::found(shared).await;
    site.stop("c", Signal::KILL).await;
    site.run("replace a").await.says(1, "bring more back first");
    copy_folder(&site.scratch.path().join("secrets"), &site.scratch.path().join("old"));

    let mut replacing =
        Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
    replacing.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(replacing.ended().await, Some(0));
    assert!(site.cluster().machine("c").is_none() && nodes_on(&site.cluster(), "d").len() == 3);

    site.up("c", "--cluster first.toml --secrets old");
    assert_eq!(site.machines.get_mut("c").unwrap().ended().await, Some(0));

    // Now nothing commits without the newcomer.
    site.stop("b", Signal::KILL).await;
    load.advance(200).await;
    load.finish().await;
}

in_both_layouts!(old_files_old_copies_and_wrong_folders_harm_no_other_machine, NONE, ALL);
async fn old_files_old_copies_and_wrong_folders_harm_no_other_machine(shared: Shared) {
    let (mut site, load) = Site::found(shared).await;
    let dir = site.scratch.path().to_owned();
    let mut replacing =
        Daemon::start(site.command(&format!("replace a --with {}", site.spec("d"))));
    replacing.prints("tollgate up --machine d").await;
    site.up("d", "");
    replacing.prints("on a can be deleted").await;
    assert_eq!(replacing.ended().await, Some(0));
    site.machines.remove("a").unwrap().ended().await;
    site.run("replace a").await.says(0, "Done");
    let seats = site.cluster().shards;
    site.healthy().await;
    site.run("status --cluster first.toml").await.says(0, "9 of 9 replicas up");

    site.stop("b", Signal::TERM).await;
    site.run("up --machine c --dir b").await.says(1, "holds the data of machine b, not of c");
    let first = read_cluster(&dir.join("first.toml")).unwrap();
    write_cluster(&dir.join("edited.toml"), &Cluster { revision: 99, ..first }).unwrap();
    site.up("b", "--cluster edited.toml");
    site.healthy().await;

    // Machine c goes to another address with a copy of its folder, and then its old self returns.
    site.stop("c", Signal::TERM).await;
    let copy = std::process::Command::new("cp").args(["-a", "c", "c2"]).current_dir(&dir).status();
    assert!(copy.unwrap().success());
    let mut moved = site.cluster();
    moved.revision += 1;
    let host = &mut moved.machines.iter_mut().find(|it| it.name == "c").unwrap().host;
    *host = format!("{}.200", host.rsplit_once('.').unwrap().0);
    write_cluster(&dir.join("cluster.toml"), &moved).unwrap();
    let mut new_c = Daemon::start(site.command("up --machine c --dir c2"));
    new_c.prints("tollgate certify").await;
    new_c.stop(Signal::TERM).await;
    site.run("certify").await.says(0, "Give c secrets/machines/c/");
    let _new_c = Daemon::start(site.command("up --machine c --dir c2"));
    site.healthy().await;
    let url = format!("https://{}", moved.machine("c").unwrap().gateway());
    let options = site.options();
    until(async || ask_gateway(&url, "/v1/status", None, &options).await.is_ok(), |&ok| ok).await;
    site.run("up --machine c --dir c --cluster first.toml").await.says(1, "an old copy");

    site.healthy().await;
    // A supervisor asks for the file once a second, and c's new address was the last change.
    let file_of_d = async || read_cluster(&dir.join("d/cluster.toml")).unwrap();
    assert_eq!(until(file_of_d, |it| it.machine("c") == moved.machine("c")).await.shards, seats);
    load.advance(100).await;
    load.finish().await;
}

#[tokio::test]
async fn every_gateway_names_the_one_beside_the_leader_and_bench_outlives_one_that_hangs() {
    let (mut site, load) = Site::found(NONE).await;
    let (cluster, leader) = (site.cluster(), Node { shard: 1, seat: 0 });
    let beside = cluster.machine_of(leader).unwrap();
    site.hints_lead_to(|gateway| gateway == beside.gateway()).await;

    // Its leader goes on, so the other gateways keep naming it.
    let own_file = format!("--cluster {}/cluster.toml", beside.name);
    let is_it = |line: &str| line.contains("tollgate gateway ") && line.contains(&own_file);
    let (pid, _) = processes_in(site.scratch.path()).into_iter().find(|it| is_it(&it.1)).unwrap();
    let pid = Pid::from_raw(pid as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let bench =
        "bench --mix brief --json --via http --rate 200 --wallets 200 --warmup 0 --duration 3s";
    let report = site.run(&format!("{bench} --deadline 80s --history history")).await;
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(report.says(0, "").json()["refusals"], json!({}));
    site.run("check history").await.says(0, "No violation");

    site.stop(&beside.name, Signal::KILL).await;
    site.hints_lead_to(|gateway| gateway != beside.gateway()).await;
    load.finish().await;
}

in_both_layouts!(a_hangup_stops_no_process_of_a_machine, NONE, ALL);
async fn a_hangup_stops_no_process_of_a_machine(shared: Shared) {
    let (mut site, load) = Site::found(shared).await;
    site.hints_lead_to(|_| true).await;
    let processes = processes_in(site.scratch.path());
    site.machines.values().for_each(|up| up.signal(Signal::HUP));
    for (pid, _) in &processes {
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), Signal::HUP).unwrap();
    }
    site.hints_lead_to(|_| true).await;
    assert_eq!(processes_in(site.scratch.path()), processes);
    load.finish().await;
    assert_eq!(site.stop("a", Signal::TERM).await, Some(0));
}

in_both_layouts!(a_machines_seats_are_shared_among_the_others, NONE, ALL);
async fn a_machines_seats_are_shared_among_the_others(shared: Shared) {
    let (mut site, load) = Site::found(shared).await;
    site.run("replace c").await.says(0, "Done").says(0, "a shard stops if machine");
    assert_eq!(site.machines.get_mut("c").unwrap().ended().await, Some(0));
    site.run("status --check").await.says(0, "9 of 9 replicas up");
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

#[tokio::test]
async fn an_interrupted_replace_that_is_run_again_waits_for_the_replicas_that_it_had_moved() {
    for with in ["", "--with a"] {
        let (mut site, load) = Site::found(NONE).await;
        // Their replicas and gateways run on, but they start no new replica.
        let signal_hosts = |signal| ["a", "b"].map(|name| site.machines[name].signal(signal));
        signal_hosts(Signal::STOP);
        let replace = format!("replace c {with} --at-once");
        let first = Daemon::start(site.command(&replace));
        until(async || nodes_on(&site.cluster(), "c"), Vec::is_empty).await;
        first.stop(Signal::KILL).await;
        site.run(&format!("{replace} --timeout 2s")).await.says(1, "took too long");

        signal_hosts(Signal::CONT);
        site.run(&replace).await.says(0, "Done");
        site.run("status").await.says(0, "9 of 9 replicas up");
        assert_eq!(site.machines.get_mut("c").unwrap().ended().await, Some(0));
        load.finish().await;
    }
}

in_both_layouts!(
    a_machine_that_missed_its_own_change_of_ports_is_not_told_to_give_up_its_folders,
    NONE,
    ALL
);
async fn a_machine_that_missed_its_own_change_of_ports_is_not_told_to_give_up_its_folders(
    shared: Shared,
) {
    let (mut site, load) = Site::found(shared).await;
    let dir = site.scratch.path().to_owned();
    site.stop("a", Signal::TERM).await;
    let mut edited = Cluster { revision: 2, ..site.cluster() };
    let seats = edited.shards.iter_mut().flat_map(|shard| &mut shard.seats);
    seats.filter(|seat| seat.machine == "a").for_each(|seat| seat.port += 100);
    write_cluster(&dir.join("cluster.toml"), &edited).unwrap();
    fs::rename(dir.join("a"), dir.join("before")).unwrap();
    site.up("a", "");
    site.healthy().await;
    site.stop("a", Signal::TERM).await;

    fs::remove_dir_all(dir.join("a")).unwrap();
    fs::rename(dir.join("before"), dir.join("a")).unwrap();
    site.up("a", "--cluster first.toml");
    site.machines.get_mut("a").unwrap().prints("restarts on another port").await;
    site.healthy().await;
    for node in nodes_on(&edited, "a") {
        let name = if shared.contains(&"a") { "server".into() } else { format!("replica-{node}") };
        let log = fs::read_to_string(dir.join(format!("a/logs/{name}.log"))).unwrap();
        assert!(!log.contains("keep this data folder until"), "{log}");
    }
    load.finish().await;
}

/// Bug 341.
#[tokio::test]
async fn three_edits_with_one_revision_end_as_the_longest_and_their_machines_start_again() {
    let (mut site, load) = Site::found(ALL).await;
    load.finish().await;
    let dir = site.scratch.path().to_owned();
    let mut edited = Cluster { revision: 2, ..site.cluster() };
    for (name, hours) in [("a", 24.0), ("b", 48.0), ("c", 720.0)] {
        edited.settings.retention_hours = Some(hours);
        write_cluster(&dir.join(format!("{name}.toml")), &edited).unwrap();
    }
    for name in MACHINES {
        site.stop(name, Signal::TERM).await;
    }
    for (names, hours) in [(&["a", "b"][..], 48.0), (&["c"], 720.0)] {
        names.iter().for_each(|name| site.up(name, &format!("--cluster {name}.toml")));
        for name in ["a", "b"] {
            let saved = async || read_cluster(&dir.join(name).join("cluster.toml")).unwrap();
            until(saved, |it| it.settings.retention_hours == Some(hours)).await;
        }
    }
    site.stop("a", Signal::TERM).await;
    site.run("up --machine a --dir a --cluster b.toml").await.says(1, "raise its revision to 3");
    site.up("a", "--cluster a.toml");
    site.healthy().await;
}

#[tokio::test]
async fn a_shared_server_is_founded_late_but_never_over_data_or_after_losing_it() {
    let mut site = Site::init(ALL).await;
    for name in MACHINES {
        site.up(name, "");
    }
    let says_why = |status: &Ran| status.stdout.contains("`tollgate up --found`");
    let all_say_why =
        |status: &Ran| says_why(status) && status.stdout.contains("9 of 9 replicas up");
    until(async || site.run("status").await, all_say_why).await;
    for name in MACHINES {
        site.stop(name, Signal::TERM).await;
    }
    for name in MACHINES {
        site.up(name, "--found");
    }
    site.healthy().await;
    let load = Load::start(&site.client()).await;
    load.advance(100).await;

    site.stop("a", Signal::TERM).await;
    let (found, data) = ("up --machine a --dir a --found", site.scratch.path().join("a/server"));
    site.run(found).await.says(1, "without --found");
    fs::remove_dir_all(&data).unwrap();
    site.run(found).await.says(1, "without --found");
    assert!(!data.exists());

    site.up("a", "");
    site.healthy().await;
    site.stop("b", Signal::KILL).await;
    load.advance(100).await;
    load.finish().await;
}

/// A server's folder may be a link to another volume, which has other files too.
#[tokio::test]
async fn founding_late_deletes_only_what_a_server_has_written() {
    let mut site = Site::init(ALL).await;
    let [volume, machine] = ["volume", "a"].map(|name| site.scratch.path().join(name));
    for folder in [&volume, &machine] {
        fs::create_dir(folder).unwrap();
    }
    std::os::unix::fs::symlink(&volume, machine.join("server")).unwrap();
    fs::write(volume.join("last-backup"), "").unwrap();
    for name in MACHINES {
        site.up(name, "");
    }
    until(async || site.run("status").await, |it| it.stdout.contains("9 of 9 replicas up")).await;
    fs::write(site.scratch.path().join("b/server/last-backup"), "").unwrap();
    for name in MACHINES {
        site.stop(name, Signal::TERM).await;
    }
    let (site, load) = site.start().await;
    load.finish().await;
    for name in ["a", "b"] {
        assert!(site.scratch.path().join(name).join("server/last-backup").exists());
    }
}

#[tokio::test]
async fn a_folder_keeps_its_layout() {
    let (mut site, load) = Site::found(&["a"]).await;
    site.stop("a", Signal::TERM).await;
    site.run("up --machine a --dir a --process-per-replica").await.says(1, "keeps its layout");
    site.up("a", "");
    site.healthy().await;

    site.stop("b", Signal::TERM).await;
    site.shared = ALL;
    site.up("b", "");
    site.healthy().await;
    until(
        async || ["a", "b"].map(|name| site.running_on(name)),
        |counts| *counts == [1 + 1, 3 + 1],
    )
    .await;
    load.finish().await;
}

#[tokio::test]
async fn seats_move_between_the_layouts_of_a_mixed_cluster_without_being_felt() {
    let (mut site, load) = Site::found(&["a", "d"]).await;
    let leader = nodes_on(&site.cluster(), "a").into_iter().find(|node| node.seat == 0).unwrap();
    let server = || {
        let is_it = |line: &str| line.contains("tollgate server --machine a ");
        processes_in(site.scratch.path()).into_iter().find(|it| is_it(&it.1)).unwrap()
    };
    let before = server();
    site.run(&format!("move {leader} --to b")).await.says(0, "on a can be deleted");
    until(async || site.running_on("b"), |&count| count == 4 + 1).await;
    load.advance(100).await;
    site.run(&format!("move {leader} --to a")).await.says(0, "on b can be deleted");
    site.healthy().await;
    assert_eq!(server(), before, "the server was restarted for a move");
    assert!(site.scratch.path().join(format!("a/server/{leader}-g2/identity")).exists());

    let mut replacing =
        Daemon::start(site.command(&format!("replace c --with {}", site.spec("d"))));
    replacing.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(replacing.ended().await, Some(0));
    assert_eq!(site.machines.remove("c").unwrap().ended().await, Some(0));
    site.healthy().await;
    site.each_replica_is_reported_once().await;
    assert_eq!(site.running_on("d"), 1 + 1);
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}
