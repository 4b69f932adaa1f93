//! What a machine that has been removed can still do with its certificate.

mod after_rotation;

use std::{fs, path::Path, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;
use tollgate_client::{Client, ask_gateway};
use tollgate_ledger::{Kind, ShardMap, Status, Tier, Transfer, WalletId};
use tollgate_local::{placement::nodes_on, read_cluster, write_cluster};
use tollgate_wire::{Cluster, Machine, Node, Placement, REPLACED_MARK, Reply, Request};

use super::{ALL, NONE, Shared, Site};
use crate::harness::{
    Daemon, PATIENCE, SETTINGS, Scratch, Told, in_both_layouts, patiently, payment, processes_in,
    until,
};

impl Site {
    /// Replaces machine c by d. Then c tells b, which has lost its disk and has the first cluster
    /// file, that all of shard 0 has moved. Returns once a and d have heard from b.
    async fn deceived_by_removed_machine(shared: Shared) -> (Self, Told) {
        let (mut site, told) = Self::with_c_replaced(shared).await;
        let forged = site.deceive_b("secrets").await;
        for name in ["a", "d"] {
            site.until_file_of(name, |file| file.shards[0].seats == forged.shards[0].seats).await;
        }
        (site, told)
    }

    async fn with_c_replaced(shared: Shared) -> (Self, Told) {
        let (mut site, load) = Self::init_with(shared, 2).await.start().await;
        let mut replacing = Daemon::start(
            site.command(&format!("replace c --with {} --rotate-later", site.spec("d"))),
        );
        replacing.prints("tollgate up --machine d").await;
        site.up("d", "");
        assert_eq!(replacing.ended().await, Some(0));
        site.machines.remove("c").unwrap().ended().await;
        let told = load.finish().await;
        for name in ["a", "d"] {
            site.until_file_of(name, |file| file.has_removed("c")).await;
        }
        (site, told)
    }

    /// Gives the file that b has believed. It and c have these `secrets`.
    async fn deceive_b(&mut self, secrets: &str) -> Cluster {
        for name in ["a", "b", "d"] {
            self.stop(name, Signal::TERM).await;
        }

        let path = self.scratch.path().to_owned();
        let mut forged = read_cluster(&path.join("first.toml")).unwrap();
        for seat in [0, 1, 2, 0, 1, 2] {
            forged.move_seat(Node { shard: 0, seat }, "c", 12_450 + u16::from(seat), &[0; 32]);
        }
        write_cluster(&path.join("forged.toml"), &forged).unwrap();
        for (name, file) in [("c", "forged.toml"), ("b", "first.toml")] {
            fs::remove_dir_all(path.join(name)).unwrap();
            self.up(name, &format!("--cluster {file} --secrets {secrets}"));
        }
        self.until_file_of("b", |file| file.shards[0].seats == forged.shards[0].seats).await;
        self.stop("c", Signal::KILL).await;
        for name in ["a", "d"] {
            self.up(name, "");
        }
        forged
    }

    /// Replaces machine c by d. Then c runs a server whose file says that all of shard 0 has moved
    /// to it, and whose epoch is so high that nobody tells it better.
    async fn replace_c_and_let_it_lie(&mut self) -> Daemon {
        let mut replacing = Daemon::start(
            self.command(&format!("replace c --with {} --rotate-later", self.spec("d"))),
        );
        replacing.prints("tollgate up --machine d").await;
        self.up("d", "");
        assert_eq!(replacing.ended().await, Some(0));
        self.machines.remove("c").unwrap().ended().await;

        let mut forged = read_cluster(&self.scratch.path().join("first.toml")).unwrap();
        for seat in [0, 1, 2].repeat(10) {
            forged.move_seat(Node { shard: 0, seat }, "c", 12_450 + u16::from(seat), &[0; 32]);
        }
        write_cluster(&self.scratch.path().join("forged.toml"), &forged).unwrap();
        let server = "server --machine c --dir liar --cluster forged.toml --secrets secrets";
        let liar = Daemon::start(self.command(server));
        let client = Client::new(forged.clone(), self.options()).unwrap();
        for node in nodes_on(&forged, "c") {
            until(async || client.ask_node(node, Request::Describe).await.is_ok(), |&ok| ok).await;
        }
        liar
    }

    /// Waits until this machine knows that c is out, and checks that it has not believed c.
    async fn assert_undeceived(&self, name: &str) {
        self.until_file_of(name, |file| file.has_removed("c")).await;
        let file = read_cluster(&self.scratch.path().join(name).join("cluster.toml")).unwrap();
        assert_eq!(nodes_on(&file, "c"), [], "{name} has believed forged moves");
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
    site.healthy_but_for_a_rotation().await;
    told.check(&site.client()).await;
}

in_both_layouts!(a_machine_hears_of_a_removal_before_it_starts_a_server, NONE, ALL);
async fn a_machine_hears_of_a_removal_before_it_starts_a_server(shared: Shared) {
    let (mut site, load) = Site::init_with(shared, 2).await.start().await;
    let _liar = site.replace_c_and_let_it_lie().await;
    let told = load.finish().await;
    let folder = site.scratch.path().join("b");
    for is_wiped in [false, true] {
        site.stop("b", Signal::TERM).await;
        if is_wiped {
            fs::remove_dir_all(&folder).unwrap();
        } else {
            delete_cluster_files(&folder);
            fs::copy(folder.with_file_name("first.toml"), folder.join("cluster.toml")).unwrap();
        }
        site.up("b", "--cluster first.toml");
        site.machines.get_mut("b").unwrap().prints("and a gateway").await;
        let file = read_cluster(&folder.join("cluster.toml")).unwrap();
        assert!(file.has_removed("c"), "its servers were started with a file that has c");
        site.healthy_but_for_a_rotation().await;
        site.assert_undeceived("b").await;
    }
    told.check(&site.client()).await;
}

#[tokio::test]
async fn a_machine_hears_of_a_removal_from_one_that_has_kept_a_single_seat() {
    let (mut site, load) = Site::init_with(ALL, 8).await.start().await;
    load.finish().await;
    let _liar = site.replace_c_and_let_it_lie().await;
    let seats = Vec::from_iter(nodes_on(&site.cluster(), "a")[1..].iter().map(Node::to_string));
    site.run(&format!("move {} --to d", seats.join(" "))).await.says(0, "Done");
    let folder = site.scratch.path().join("b");
    // The seats are asked in a random order.
    for _ in 0..4 {
        site.stop("b", Signal::KILL).await;
        fs::copy(folder.with_file_name("first.toml"), folder.join("cluster.toml")).unwrap();
        site.up("b", "--cluster first.toml");
        site.machines.get_mut("b").unwrap().prints("and a gateway").await;
        let file = read_cluster(&folder.join("cluster.toml")).unwrap();
        assert!(file.has_removed("c"), "its servers were started with a file that has c");
    }
}

#[tokio::test]
async fn a_gateway_that_was_idle_during_a_removal_does_not_believe_the_removed_machine() {
    let (mut site, load) = Site::init_with(ALL, 3).await.start().await;
    assert!(site.cluster().is_on(Node { shard: 2, seat: 0 }, "c"));
    load.finish().await;
    // So the moves close no connection, which would make the gateway ask for the file.
    site.machines["c"].signal(Signal::KILL);
    until(async || site.running_on("c"), |&count| count == 0).await;
    let _liar = site.replace_c_and_let_it_lie().await;
    let url = format!("https://{}", site.cluster().machine("a").unwrap().gateway());
    let options = site.options();
    let get = async |path| ask_gateway(&url, path, None, &options).await.ok();
    let file = async || serde_json::from_slice::<Cluster>(&get("/v1/cluster").await?.body).ok();
    let has_heard = async || file().await.is_some_and(|file| file.has_removed("c"));
    until(has_heard, |&has_heard| has_heard).await;
    // This wallet is on shard 2, so a gateway with the first file would take the token to c.
    until(async || get("/v1/wallets/1000001").await.is_some(), |&is_answered| is_answered).await;
    assert_eq!(until(file, Option::is_some).await.unwrap().shards, site.cluster().shards);
}

#[tokio::test]
async fn a_command_with_an_old_file_does_not_believe_a_removed_machine() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    let _liar = site.replace_c_and_let_it_lie().await;
    site.run("replace c --cluster first.toml --timeout 20s").await.says(0, "Done");
    let rewritten = read_cluster(&site.scratch.path().join("first.toml")).unwrap();
    assert_eq!(rewritten.shards, site.cluster().shards);
    site.assert_undeceived("a").await;
    load.finish().await;
}

#[tokio::test]
async fn a_supervisor_that_missed_a_removal_hears_all_machines_before_it_believes_one() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    // Each asks one machine, which it chooses at random. They have no replica that could know better.
    let spares = ["e", "f", "g", "h", "i", "j"];
    let specs = spares.map(|name| site.spec(name)).join(" ");
    let mut adding = Daemon::start(site.command(&format!("expand {specs}")));
    adding.prints("tollgate up --machine j").await;
    adding.stop(Signal::KILL).await;
    for name in spares {
        site.up(name, "");
        site.machines.get_mut(name).unwrap().prints("and a gateway").await;
        site.machines[name].signal(Signal::STOP);
    }
    let _liar = site.replace_c_and_let_it_lie().await;
    for name in spares {
        site.machines[name].signal(Signal::CONT);
    }
    for name in spares {
        site.assert_undeceived(name).await;
    }
    load.finish().await;
}

const FIVE_AND_A_SPARE: Shared = &["a", "b", "c", "d", "e", "f"];

in_both_layouts!(a_server_that_was_paused_during_a_removal_is_not_deceived, NONE, FIVE_AND_A_SPARE);
async fn a_server_that_was_paused_during_a_removal_is_not_deceived(shared: Shared) {
    let network = [rand::random_range(1..255), rand::random()];
    let mut site =
        Site { machines: Default::default(), shared, network, scratch: Scratch::new().await };
    let machines = ["a", "b", "c", "e", "f"].map(|name| site.spec(name)).join(" ");
    // The others then have 3 s to answer, which a busy machine may need.
    let settings = SETTINGS.replace("election_timeout_ms=1500", "election_timeout_ms=6000");
    site.run(&format!("init {machines} --shards 1 --replicas 5 {settings}"))
        .await
        .says(0, "--found");
    let (path, mut forged) = (site.scratch.path().to_owned(), site.cluster());
    for name in ["e", "f"] {
        site.up(name, "--found");
    }
    let (mut site, load) = site.start().await;
    let told = load.finish().await;
    let signal = |site: &Site, names: &[&str], signal| {
        for (pid, line) in processes_in(&path) {
            if names.iter().any(|name| line.contains(&format!("--machine {name} "))) {
                kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).ok();
            }
        }
        names.iter().for_each(|name| site.machines[name].signal(signal));
    };

    // The others start again, so that no connection brings b the news.
    signal(&site, &["b"], Signal::STOP);
    for name in ["a", "c", "e", "f"] {
        site.stop(name, Signal::KILL).await;
        site.up(name, "");
    }
    sleep(Duration::from_secs(6)).await;
    let client = site.client().with_deadline(PATIENCE);
    client.ask(0, Request::Describe).await.unwrap();
    let line = format!("replace c --with {} --at-once", site.spec("d"));
    let mut replacing = Daemon::start(site.command(&line));
    replacing.prints("tollgate up --machine d").await;
    site.up("d", "");
    site.machines.remove("c").unwrap().ended().await;
    replacing.stop(Signal::KILL).await;
    for name in ["a", "d", "e", "f"] {
        site.until_file_of(name, |file| file.has_removed("c")).await;
    }

    let (own, taken) = (nodes_on(&forged, "c")[0], nodes_on(&forged, "a")[0]);
    for _ in 0..30 {
        forged.move_seat(taken, "c", 12_450, &[0; 32]);
    }
    write_cluster(&path.join("forged.toml"), &forged).unwrap();
    let server = "server --machine c --dir liar --cluster forged.toml --secrets secrets";
    let _liar = Daemon::start(site.command(server));
    let to_liar = Client::new(forged, site.options()).unwrap();
    until(async || to_liar.ask_node(own, Request::Describe).await.is_ok(), |&ok| ok).await;

    // So b hears c first.
    signal(&site, &["a", "d", "e", "f"], Signal::STOP);
    signal(&site, &["b"], Signal::CONT);
    sleep(Duration::from_millis(700)).await;
    signal(&site, &["a", "d", "e", "f"], Signal::CONT);
    site.assert_undeceived("b").await;
    site.healthy_but_for_a_rotation().await;
    for name in ["a", "b", "d", "e", "f"] {
        site.assert_undeceived(name).await;
    }
    told.check(&site.client()).await;
}

/// The servers run without `up`, so that only b's file check stands between it and the liar.
#[tokio::test]
async fn a_paused_server_believes_neither_of_two_machines_that_accuse_each_other() {
    let site = Site::init_with(ALL, 1).await;
    let (path, mut first) = (site.scratch.path(), site.cluster());
    let [on_a, on_b, on_c] = ["a", "b", "c"].map(|name| nodes_on(&first, name)[0]);
    let (mut truth, mut forged) = (first.clone(), first.clone());
    // A file check gives up after half of this, so the others have 30 s to answer b's. Their own
    // checks must stay short, since they send no file until those have ended.
    let silence = Duration::from_secs(60);
    first.settings.election_timeout_ms = silence.as_millis() as u64;
    let c = first.machine("c").unwrap().clone();
    truth.add_machine(Machine { name: "d".into(), gateway_port: 12_449, ..c });
    truth.move_seat(on_c, "d", 12_451, &[0; 32]);
    truth.remove_machine("c");
    forged.move_seat(on_a, "c", 12_450, &[0; 32]);
    forged.remove_machine("a");
    let start = async |name: &str, node, file: &Cluster| {
        write_cluster(&path.join(format!("{name}.toml")), file).unwrap();
        let flags = format!("--machine {name} --dir {name} --cluster {name}.toml");
        let server = Daemon::start(site.command(&format!("server {flags} --secrets secrets")));
        let client = Client::new(file.clone(), site.options()).unwrap();
        until(async || client.ask_node(node, Request::Describe).await.is_ok(), |&ok| ok).await;
        server
    };
    let mut b = start("b", on_b, &first).await;
    b.signal(Signal::STOP);
    let pause = sleep(silence + Duration::from_secs(1));
    let _others = tokio::join!(start("a", on_a, &truth), start("c", on_c, &forged), pause);
    b.signal(Signal::CONT);
    b.prints("machines a and c each say that the other has been removed").await;

    // Each gossips with b every 4 s meanwhile. Then an operator settles it.
    sleep(Duration::from_secs(9)).await;
    let saved = read_cluster(&path.join("b/cluster.toml")).unwrap();
    assert_eq!(saved.shards, first.shards, "it has believed one of them");
    let client = Client::new(first, site.options()).unwrap();
    let status = until(async || client.ask_node(on_b, Request::Status).await, Result::is_ok).await;
    let Ok(Reply::Status(status)) = status else { panic!("{status:?}") };
    assert_eq!(status.silent.len(), 2, "it has heard one of them");
    write_cluster(&path.join("b.toml"), &truth).unwrap();
    site.assert_undeceived("b").await;
}

#[tokio::test]
async fn a_machine_without_a_replica_does_not_go_on_asking_only_the_removed_one() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    load.finish().await;
    let mut adding = Daemon::start(site.command(&format!("expand {}", site.spec("e"))));
    adding.prints("tollgate up --machine e").await;
    adding.stop(Signal::KILL).await;
    let path = site.scratch.path().to_owned();
    fs::copy(path.join("cluster.toml"), path.join("old.toml")).unwrap();
    let _liar = site.replace_c_and_let_it_lie().await;
    for name in ["a", "b", "d"] {
        site.stop(name, Signal::TERM).await;
    }
    site.up("e", "--cluster old.toml");
    site.until_file_of("e", |file| file.is_on(Node { shard: 0, seat: 0 }, "c")).await;
    // By then it has settled on the only machine that answers.
    sleep(Duration::from_secs(5)).await;
    for name in ["a", "b", "d"] {
        site.up(name, "");
    }
    site.until_file_of("e", |file| file.has_removed("c")).await;
}

#[tokio::test]
async fn a_removal_is_not_done_until_every_running_machine_has_heard_of_it() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    let mut adding = Daemon::start(site.command(&format!("move 0.0 --to {}", site.spec("d"))));
    adding.prints("tollgate up --machine d").await;
    adding.stop(Signal::KILL).await;

    let name = site.cluster().shards[0].seats[2].machine.clone();
    let is_it = |line: &str| line.contains(&format!("tollgate server --machine {name} "));
    let (pid, _) = processes_in(site.scratch.path()).into_iter().find(|it| is_it(&it.1)).unwrap();
    let pid = Pid::from_raw(pid.cast_signed()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let mut removing = Daemon::start(site.command("replace d"));
    removing.prints(&format!("Waiting for {name} to hear of the removal")).await;
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(removing.ended().await, Some(0));
    let reply = site.client().ask_node(Node { shard: 0, seat: 2 }, Request::Describe).await;
    assert!(matches!(reply, Ok(Reply::Cluster(file)) if file.has_removed("d")));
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

/// Refusing whoever has heard a machine after its removal would cut shard 1 off for good.
#[tokio::test]
async fn machines_that_were_cut_off_together_with_a_removed_one_keep_their_payments() {
    let (network, shared) =
        ([rand::random_range(1..255), rand::random()], &["a", "b", "c", "d", "e", "f"]);
    let mut site =
        Site { machines: Default::default(), shared, network, scratch: Scratch::new().await };
    let machines = ["a", "b", "c", "d", "e"].map(|name| site.spec(name)).join(" ");
    site.run(&format!("init {machines} --shards 2 --replicas 3 {SETTINGS}"))
        .await
        .says(0, "--found");
    let mut file = site.cluster();
    file.shards[0].seats = ["a", "d", "c"].map(|name| Placement::first(name, 12_401)).into();
    file.shards[1].seats = ["b", "e", "a"].map(|name| Placement::first(name, 12_402)).into();
    for name in ["cluster.toml", "first.toml"] {
        write_cluster(&site.scratch.path().join(name), &file).unwrap();
    }
    for name in ["d", "e"] {
        site.up(name, "--found");
    }
    let (mut site, load) = site.start().await;
    let told = load.finish().await;
    let [near, far] = [0, 1].map(|shard| {
        let wallets = (5_000_000..).filter_map(WalletId::new);
        { wallets }.find(|&wallet| ShardMap::first(2).shard_of(wallet) == shard).unwrap()
    });
    let client = site.client().with_deadline(PATIENCE);
    client.open(vec![near, far]).await.unwrap();

    // The two sides of the partition take turns to run.
    for name in ["b", "e", "c"] {
        site.stop(name, Signal::KILL).await;
    }
    let mut replacing =
        Daemon::start(site.command(&format!("replace c --with {}", site.spec("f"))));
    replacing.prints("tollgate up --machine f").await;
    site.up("f", "");
    site.until_file_of("a", |file| file.has_removed("c")).await;
    replacing.stop(Signal::KILL).await;
    for name in ["a", "d", "f"] {
        site.stop(name, Signal::KILL).await;
    }
    for name in ["b", "e", "c"] {
        site.up(name, "--cluster first.toml");
        site.machines.get_mut(name).unwrap().prints("and a gateway").await;
    }
    let complete = async |client: &Client, transfer| {
        let end = patiently(client.submit(transfer, Tier::Safe, false).settled()).await;
        assert_eq!(end.unwrap().status, Status::Completed);
    };
    let cut_off = Client::new(file, site.options()).unwrap().with_deadline(PATIENCE);
    complete(&cut_off, Transfer { kind: Kind::Issue, ..payment(far, far, 7) }).await;
    // Shard 1 keeps looking for the leader of shard 0, and so hears c.
    sleep(Duration::from_secs(3)).await;

    for name in ["a", "d", "f"] {
        site.up(name, "");
    }
    let client = site.client().with_deadline(PATIENCE);
    complete(&client, payment(far, near, 7)).await;
    told.check(&client).await;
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
