//! Backups taken under load, the clusters restored from them, and their exports.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fs,
    future::poll_fn,
    path::Path,
    pin::pin,
    task::Poll,
    time::Duration,
};

use futures::future::join_all;
use tempfile::TempDir;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tollgate_backup::Backup;
use tollgate_client::{Client, Options};
use tollgate_ledger::{Amount, Fact, Kind, Status, Tier, Transfer, WalletId};
use tollgate_local::{Action, FaultRequest, birth, read_cluster};
use tollgate_wire::{
    Cluster, Feed, FeedItem, Node, Refusal, Reply,
    frame::{self, ClientWelcome, ServerFrame},
};

use crate::harness::{
    Daemon, Dev, Load, PATIENCE, Ran, SETTINGS, copy_folder, patiently, payment, tollgate, until,
};

type Row = BTreeMap<String, String>;

pub fn rows(file: &Path) -> Vec<Row> {
    let text = fs::read_to_string(file).unwrap();
    let mut lines = text.lines().map(|line| line.split(',').map(String::from));
    let header = lines.next().unwrap();
    lines.map(|fields| header.clone().zip(fields).collect()).collect()
}

/// Adds `column` of each row to the wallet in its column `wallet`.
pub fn add(sums: &mut BTreeMap<WalletId, i64>, rows: &[Row], wallet: &str, column: &str) {
    for row in rows {
        *sums.entry(row[wallet].parse().unwrap()).or_default() +=
            row[column].parse::<i64>().unwrap();
    }
}

fn transfer(row: &Row) -> Transfer {
    let kind = match row["kind"].as_str() {
        "issue" => Kind::Issue,
        _ => Kind::Payment(row["to"].parse().unwrap()),
    };
    Transfer::new(row["id"].parse().unwrap(), kind, Amount(row["amount"].parse().unwrap()))
}

pub async fn run(dir: &Path, line: &str) -> Ran {
    Ran::of(tollgate(dir, line)).await
}

/// Stops a cluster, and starts another on `backup`.
pub async fn replace(old: Dev, backup: &Path) -> Dev {
    let shards = old.cluster().shard_count();
    drop(old);
    let dir = backup.with_extension("restored");
    let line = format!("restore {} --dev --replicas 3 --dir {}", backup.display(), dir.display());
    run(backup, &line).await.says(0, "tollgate dev --dir");
    Dev::start_with(shards, 3, |config| config.dir = dir).await
}

#[tokio::test]
async fn a_backup_under_load_restores_its_ids_and_resolves_its_escrow() {
    let kept = TempDir::new().unwrap();
    let (backup, csv) = (kept.path().join("backup"), kept.path().join("csv"));
    let dev = Dev::start(3, 3).await;
    let load = Load::start(&dev.client).await;
    // So that some terms are not the first, and receipts for shard 1 stay in escrow for a while.
    dev.fault(Action::KillLeader, 0).await.unwrap();
    let slow = FaultRequest { hold_ms: Some(50), ..FaultRequest::new(Action::SlowDisk, 1) };
    dev.fault_with(slow).await.unwrap();
    load.advance(200).await;
    let take = async || {
        _ = fs::remove_dir_all(&backup);
        dev.run(&format!("backup {} --json", backup.display())).await.says(0, "balanced").json()
    };
    let taken = until(take, |taken| taken["escrow"] != 0).await;
    load.advance(100).await;
    load.finish().await;

    run(kept.path(), "export csv --from backup").await.says(0, "history.csv");
    let [balances, history, escrow] =
        ["balances.csv", "history.csv", "escrow.csv"].map(|name| rows(&csv.join(name)));
    let (mut expected, mut changes) = Default::default();
    add(&mut expected, &balances, "wallet", "final");
    add(&mut changes, &history, "wallet", "change");
    assert_eq!(expected, changes);
    add(&mut expected, &escrow, "to", "amount");
    assert_eq!(taken["issued"], expected.values().sum::<i64>());

    let dev = replace(dev, &backup).await;
    dev.run("set --reset recovering").await.says(0, "");
    let resend = |row| dev.client.submit(transfer(row), Tier::Safe, false);
    for (row, handle) in history.iter().zip(history.iter().map(resend).collect::<Vec<_>>()) {
        let status = if row["step"] == "reverted" { "reverted" } else { "completed" };
        assert_eq!(handle.acknowledged().await.unwrap().status.name(), status, "{row:?}");
    }
    for (wallet, expected) in expected {
        assert_eq!(dev.finals([wallet]).await, [expected as u64], "wallet {wallet}");
    }
    let other = Transfer { amount: Amount(1_000), ..transfer(&escrow[0]) };
    let refused = dev.client.submit(other, Tier::Safe, false).acknowledged().await.unwrap_err();
    assert_eq!(refused.refusal(), Some(&Refusal::Conflict));
    let audit = dev.run("audit --json").await.says(0, "balanced").json();
    assert_eq!((&audit["final"], &audit["escrow"]), (&taken["issued"], &0.into()));
}

#[tokio::test]
async fn tickets_outlive_two_restores_and_what_came_after_the_cut_is_left_undecided() {
    let kept = TempDir::new().unwrap();
    let mut dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    for generation in 1..=2 {
        let backup = kept.path().join(generation.to_string());
        let (before, handle) = dev.pay(alice, bob, 10, Tier::Instant).await;
        handle.settled().await.unwrap();
        dev.run(&format!("backup {}", backup.display())).await.says(0, "balanced");
        let (after, handle) = dev.pay(alice, bob, 1, Tier::Instant).await;
        handle.settled().await.unwrap();

        dev = replace(dev, &backup).await;
        for (told, is_kept) in [(before, true), (after, false)] {
            assert_eq!(told.ticket.as_ref().unwrap().seal.term >> 32, generation - 1);
            let now = dev.client.lookup(told.transfer.id.clone(), told.ticket, Tier::Safe).await;
            if is_kept {
                assert_eq!(now.unwrap().status, Status::Completed);
            } else {
                assert!(now.unwrap_err().to_string().contains("from before a restore"));
                let unused = dev.client.lookup(told.transfer.id, None, Tier::Safe).await;
                assert_eq!(unused.unwrap_err().refusal(), Some(&Refusal::NotFound));
            }
        }
        assert_eq!(dev.finals([alice, bob]).await, [100 - 10 * generation, 10 * generation]);
    }
    let follower = Node { shard: 0, seat: 2 };
    dev.wipe(follower).await.unwrap();
    dev.resume(follower).await;
    assert_eq!(dev.caught_up(follower).await.wallets, 1);

    let csv = kept.path().join("csv");
    dev.run(&format!("export {}", csv.display())).await.says(0, "2 rows");
    assert_eq!(csv.read_dir().unwrap().count(), 7, "the backup behind it is gone");
    dev.assert_balanced().await;
}

/// Bug 585.
#[tokio::test]
async fn a_second_restore_of_one_backup_leaves_the_first_ones_payments_undecided() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 3).await);
    let [backup, copy] = ["backup", "copy"].map(|name| kept.path().join(name));
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    Backup::take(&dev.client, &backup).await.unwrap();
    copy_folder(&backup, &copy);
    let first = replace(dev, &backup).await;
    let (told, handle) = first.pay(alice, bob, 30, Tier::Instant).await;
    handle.settled().await.unwrap();

    let second = replace(first, &copy).await;
    second.run("set --reset recovering").await.says(0, "");
    let shown = second.client.lookup(told.transfer.id.clone(), told.ticket, Tier::Safe).await;
    assert!(shown.unwrap_err().to_string().contains("from before a restore"));
    let resent = second.client.submit(told.transfer, Tier::Safe, false).settled().await;
    assert_eq!(resent.unwrap().status, Status::Completed);
}

/// Bug 588. These requests change nothing, and only stop earlier ones that are on their way.
#[tokio::test]
async fn a_freeze_that_was_outdated_stays_so_after_a_restore_and_a_recovery() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 3).await);
    let [backup, csv] = ["backup", "csv"].map(|name| kept.path().join(name));
    let alice = dev.wallet(0, 100).await;
    Backup::take(&dev.client, &backup).await.unwrap();
    dev.client.set_frozen_after(alice, false, 0).await.unwrap();
    let outdated = dev.client.set_frozen_after(alice, true, 0).await.unwrap_err();
    assert_eq!(outdated.refusal(), Some(&Refusal::StaleFreeze(1)));
    dev.client.set_bounds(alice, Default::default()).await.unwrap();
    let bob = dev.unopened(0);
    dev.client.close_after(bob, 0).await.unwrap_err();
    dev.run(&format!("export {}", csv.display())).await.says(0, "history.csv");

    let dev = replace(dev, &backup).await;
    dev.run(&format!("recover {}", csv.display())).await.says(0, "");
    dev.run("set --reset recovering").await.says(0, "");
    let again = dev.client.set_frozen_after(alice, true, 0).await;
    assert_eq!(again.unwrap_err().refusal(), Some(&Refusal::StaleFreeze(1)));
    assert_eq!(dev.balance(alice).await.bounds_version, 1);
    dev.client.open([bob]).await.unwrap();
    let late = dev.client.close_after(bob, 0).await.unwrap_err();
    assert!(matches!(late.refusal(), Some(Refusal::StaleClose(_))), "{late}");
}

#[tokio::test]
async fn machines_are_restored_one_at_a_time_and_only_from_the_same_sound_backup() {
    let kept = TempDir::new().unwrap();
    let dir = kept.path();
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    for name in ["good", "other"] {
        dev.run(&format!("backup {}", dir.join(name).display())).await.says(0, "issued 100");
    }
    dev.run(&format!("backup {}", dir.join("good").display())).await.says(1, "is not empty");

    // Addresses that no other test has, so that any port is free on them.
    let [x, y] = rand::random::<[u8; 2]>().map(|byte| byte | 1);
    let machines = format!("a=127.{x}.{y}.1:9000 b=127.{x}.{y}.2:9000 c=127.{x}.{y}.3:9000");
    let init = format!("init {machines} --base-port 9001 --replicas 3 {SETTINGS}");
    run(dir, &format!("{init} --restore good")).await.says(0, "tollgate restore");
    run(dir, &format!("{init} --shards 2 --out plain")).await.says(0, "--found");

    let events = dir.join("good/shard-1.events");
    let sound = fs::read(&events).unwrap();
    fs::write(&events, &sound[1..]).unwrap();
    for (line, complaint) in [
        ("backup good --verify", "shard-1.events is damaged"),
        ("restore good --machine a --dir a", "shard-1.events is damaged"),
        ("restore other --machine a --dir a", "was made for backup"),
        ("restore good --machine a --dir a --cluster plain/cluster.toml", "init --restore"),
        ("restore plain --dev", "not a finished backup"),
        ("up --machine a --dir a --found", "begins with a backup"),
    ] {
        run(dir, line).await.says(1, complaint);
    }
    fs::write(&events, sound).unwrap();
    for (machine, layout) in [("a", ""), ("b", ""), ("c", "--process-per-replica")] {
        let line = format!("restore good --machine {machine} --dir {machine} {layout}");
        run(dir, &line).await.says(0, "Restored 2 replicas");
        run(dir, &line).await.says(1, "restore into a new --dir");
    }

    let up = |name| Daemon::start(tollgate(dir, &format!("up --machine {name} --dir {name}")));
    let machines = ["a", "b", "c"].map(up);
    let options = Options {
        token: Some(birth::root_token(&dir.join("secrets")).unwrap()),
        ca_pem: Some(fs::read(dir.join("secrets/ca.pem")).unwrap()),
        deadline: PATIENCE,
        ..Options::default()
    };
    let client = Client::new(read_cluster(&dir.join("cluster.toml")).unwrap(), options).unwrap();
    let paid = client.submit(payment(alice, bob, 100), Tier::Safe, false).acknowledged().await;
    assert_eq!(paid.unwrap().status, Status::Completed);
    assert!(client.audit().await.balanced);
    let logs = ["a/logs/server.log", "c/logs/replica-0.2.log"].map(|log| dir.join(log));
    until(async || logs.iter().all(|log| log.exists()), |&both| both).await;
    let as_old_root = client.with_token(dev.root_token().cloned()).balance(alice).await;
    assert_eq!(as_old_root.unwrap_err().refusal(), Some(&Refusal::Unauthenticated));
    join_all(machines.map(|machine| machine.stop(rustix::process::Signal::TERM))).await;
}

/// Stands between clients and the replica at `port`. It holds up each page of events, as a slow disk
/// would, and lets `change` rewrite it. Gives its own port.
async fn relay_events(port: u16, delay: Duration, change: fn(&mut Feed)) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_port = listener.local_addr().unwrap().port();
    let pass_on = move |client: TcpStream| async move {
        let (mut from_client, mut to_client) = client.into_split();
        let replica = TcpStream::connect(("127.0.0.1", port)).await?;
        let (mut from_replica, mut to_replica) = replica.into_split();
        tokio::spawn(async move { io::copy(&mut from_client, &mut to_replica).await });
        let (frames, mut due) = mpsc::unbounded_channel::<Vec<u8>>();
        tokio::spawn(async move {
            while let Some(frame) = due.recv().await {
                _ = to_client.write_all(&frame).await;
            }
        });
        let (mut inbound, mut is_greeted) = (Vec::new(), false);
        while from_replica.read_buf(&mut inbound).await? > 0 {
            loop {
                let mut rest = &inbound[..];
                let page = if is_greeted {
                    frame::decode(&mut rest, 1 << 24).unwrap().map(|mut frame: ServerFrame| {
                        let ServerFrame::Response(_, response) = &mut frame else { return None };
                        let Ok(Reply::Feed(feed)) = &mut response.result else { return None };
                        change(feed);
                        Some(frame)
                    })
                } else {
                    frame::decode::<ClientWelcome>(&mut rest, 1 << 24).unwrap().map(|_| None)
                };
                let Some(page) = page else { break };
                is_greeted = true;
                let mut frame: Vec<_> = inbound.drain(..inbound.len() - rest.len()).collect();
                let frames = frames.clone();
                if let Some(page) = page {
                    frame.clear();
                    frame::encode(&page, &mut frame);
                    tokio::spawn(async move {
                        tokio::time::sleep(delay).await;
                        frames.send(frame)
                    });
                } else {
                    _ = frames.send(frame);
                }
            }
        }
        io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(pass_on(client));
        }
    });
    own_port
}

#[tokio::test]
async fn a_backup_waits_for_a_page_that_takes_longer_than_the_deadline() {
    let dev = Dev::start(1, 1).await;
    dev.wallet(0, 100).await;
    let (mut cluster, deadline) = (Cluster::clone(&dev.client.cluster()), Duration::from_secs(3));
    let port = &mut cluster.shards[0].seats[0].port;
    *port = relay_events(*port, deadline + Duration::from_millis(500), |_| ()).await;
    let client = Client::new(cluster, Options::default()).unwrap().with_deadline(deadline);

    let (_, checkpoint) = Backup::take(&client, &dev.folder().path().join("backup")).await.unwrap();
    assert!(checkpoint.is_balanced());
}

/// The books are from before the loss, and the events that have their numbers are from after it.
#[tokio::test]
async fn a_backup_does_not_join_two_histories() {
    // More than one page of events.
    const PAYMENTS: usize = 3_000;
    let dev = Dev::start(1, 1).await;
    let (node, kept) = (Node { shard: 0, seat: 0 }, TempDir::new().unwrap());
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let pay = async |count, amount| {
        let submit = |_| dev.client.submit(payment(alice, bob, amount), Tier::Safe, false);
        for handle in Vec::from_iter((0..count).map(submit)) {
            handle.acknowledged().await.unwrap();
        }
    };
    let old = kept.path().join("old");
    dev.kill(node).await;
    copy_folder(&dev.dir_of(node), &old);
    dev.resume(node).await;

    // The second time the shard does not get as far as the cut.
    for (name, later_payments) in [("longer", PAYMENTS + 10), ("shorter", 1)] {
        pay(PAYMENTS, 1).await;
        let dir = kept.path().join(name);
        let mut take = pin!(Backup::take(&dev.client, &dir));
        poll_fn(|cx| {
            if dir.join("shard-0.events").exists() {
                return Poll::Ready(());
            }
            take.as_mut().poll(cx).map(|it| panic!("it ended too soon: {:?}", it.err()))
        })
        .await;

        dev.kill(node).await;
        fs::remove_dir_all(dev.dir_of(node)).unwrap();
        copy_folder(&old, &dev.dir_of(node));
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
        dev.run("trust-disk --yes --dir .").await;
        pay(later_payments, 2).await;

        let (backup, _) = patiently(take).await.unwrap();
        let csv = dir.with_extension("csv");
        fs::create_dir(&csv).unwrap();
        backup.export(&csv).unwrap();
        let (mut balances, mut changes) = Default::default();
        add(&mut balances, &rows(&csv.join("balances.csv")), "wallet", "final");
        add(&mut changes, &rows(&csv.join("history.csv")), "wallet", "change");
        assert_eq!(balances, changes);
    }
}

/// The shard goes on from an old copy, and then gets its true folder back. Both histories move the same amounts.
#[tokio::test]
async fn nor_if_only_its_middle_pages_are_from_the_other() {
    // Many pages of events.
    const PAYMENTS: usize = 20_000;
    let dev = Dev::start(1, 1).await;
    let (node, kept) = (Node { shard: 0, seat: 0 }, TempDir::new().unwrap());
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let pay = async || {
        let payments = Vec::from_iter((0..PAYMENTS).map(|_| payment(alice, bob, 1)));
        let submit = |it: &Transfer| dev.client.submit(it.clone(), Tier::Safe, false);
        for handle in Vec::from_iter(payments.iter().map(submit)) {
            handle.acknowledged().await.unwrap();
        }
        payments
    };
    let [old, right, lost, dir] = ["old", "right", "lost", "backup"].map(|it| kept.path().join(it));
    let swap_folder = async |from: &Path, to: &Path| {
        dev.kill(node).await;
        copy_folder(&dev.dir_of(node), to);
        fs::remove_dir_all(dev.dir_of(node)).unwrap();
        copy_folder(from, &dev.dir_of(node));
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
        dev.run("trust-disk --yes --dir .").await;
    };
    swap_folder(&old, &old).await;
    let paid = pay().await;

    let mut take = pin!(Backup::take(&dev.client, &dir));
    let bytes = || fs::metadata(dir.join("shard-0.events")).map_or(0, |it| it.len());
    // Lets it go on until it has written so many more bytes of events, or has begun them again.
    let mut fetch = async |more| {
        let unchanged = bytes()..bytes() + more;
        poll_fn(|cx| {
            if !unchanged.contains(&bytes()) {
                return Poll::Ready(());
            }
            take.as_mut().poll(cx).map(|it| panic!("it ended too soon: {:?}", it.err()))
        })
        .await;
    };
    fetch(1).await;
    swap_folder(&old, &right).await;
    pay().await;
    // This is more than the two pages that may have been asked for already.
    fetch(250_000).await;
    swap_folder(&right, &lost).await;

    let (backup, _) = patiently(take).await.unwrap();
    let csv = dir.with_extension("csv");
    fs::create_dir(&csv).unwrap();
    backup.export(&csv).unwrap();
    let saved =
        BTreeSet::from_iter(rows(&csv.join("history.csv")).iter().map(|it| transfer(it).id));
    let missing = paid.iter().filter(|it| !saved.contains(&it.id)).count();
    assert_eq!((missing, &backup.manifest().flaw), (0, &None), "those keys would pay again");
}

/// Its cursors are from earlier terms than that of the leader which checks them.
#[tokio::test]
async fn but_changes_of_leader_before_and_during_a_backup_are_no_flaw() {
    let dev = Dev::start(1, 3).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let pay_and_fail_over = async || {
        let submit = |_| dev.client.submit(payment(alice, bob, 1), Tier::Safe, false);
        for handle in Vec::from_iter((0..3_000).map(submit)) {
            handle.acknowledged().await.unwrap();
        }
        let leader = until(async || dev.client.leader(0), Option::is_some).await.unwrap();
        dev.kill(leader).await;
        dev.resume(leader).await;
        dev.caught_up(leader).await;
    };
    for _ in 0..3 {
        pay_and_fail_over().await;
    }

    let dir = dev.folder().path().join("backup");
    let mut take = pin!(Backup::take(&dev.client, &dir));
    poll_fn(|cx| {
        if fs::metadata(dir.join("shard-0.events")).is_ok_and(|it| it.len() > 0) {
            return Poll::Ready(());
        }
        take.as_mut().poll(cx).map(|it| panic!("it ended too soon: {:?}", it.err()))
    })
    .await;
    pay_and_fail_over().await;

    let (backup, checkpoint) = patiently(take).await.unwrap();
    assert_eq!(backup.manifest().flaw, None);
    assert!(checkpoint.cuts[0].last_event < 12_000, "it began again with another checkpoint");
}

/// Backups are taken until the shard has forgotten the event that began its leader's term.
#[tokio::test]
async fn nor_is_a_retention() {
    let dev = Dev::start_with(1, 3, |config| config.settings.retention_hours = Some(0.003)).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let leader = until(async || dev.client.leader(0), Option::is_some).await.unwrap();
    dev.kill(leader).await;
    dev.pay(alice, bob, 1, Tier::Safe).await;
    let paid = dev.client.take_checkpoint().await.unwrap().cuts[0].last_event;

    let (kept, tries) = (TempDir::new().unwrap(), Cell::new(0));
    let forgotten = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        let dir = kept.path().join(tries.replace(tries.get() + 1).to_string());
        // So short a retention may outrun a backup, which then fails.
        let taken = Backup::take(&dev.client, &dir).await;
        let (backup, checkpoint) = taken.map_err(|error| format!("{error:#}"))?;
        assert_eq!(backup.manifest().flaw, None);
        Ok::<_, String>(checkpoint.cuts[0].forgotten)
    };
    until(forgotten, |it| it.as_ref().is_ok_and(|&forgotten| forgotten >= paid)).await.unwrap();
}

/// The relay stands for a rival in the leader's term, whose transfers differ only in their keys. It
/// gives every cursor and event, and the leader gives the books.
#[tokio::test]
async fn a_backup_names_its_flaw_if_all_of_its_events_are_from_another_leader() {
    let dev = Dev::start(1, 1).await;
    dev.wallet(0, 100).await;
    let as_rival = |feed: &mut Feed| {
        feed.cursor.nonce ^= 1;
        for item in &mut feed.items {
            let FeedItem::Event(number, event) = item else { continue };
            match &mut event.fact {
                Fact::Freeze(..)
                | Fact::Bounded(..)
                | Fact::Kept(..)
                | Fact::Run(_)
                | Fact::Opened(..)
                | Fact::Closed(_) => {}
                Fact::Term(_, nonce, _) => *nonce ^= 1,
                Fact::Transfer { transfer, .. } => {
                    transfer.id.key = number.to_string().parse().unwrap();
                }
            }
        }
    };
    let mut cluster = Cluster::clone(&dev.client.cluster());
    let port = &mut cluster.shards[0].seats[0].port;
    *port = relay_events(*port, Duration::ZERO, as_rival).await;
    let client = Client::new(cluster, Options::default()).unwrap();

    let (backup, _) = Backup::take(&client, &dev.folder().path().join("backup")).await.unwrap();
    assert!(backup.manifest().flaw.is_some(), "the true keys would pay again");
}

/// Writes the backup `joined` in `dir`. An earlier release could write its like, with all hashes right.
async fn join_two_histories(dir: &Path) {
    let mut manifests = Vec::new();
    for (name, amount) in [("joined", 100), ("other", 60)] {
        let dev = Dev::start(1, 1).await;
        dev.wallet(0, amount).await;
        let (backup, _) = Backup::take(&dev.client, &dir.join(name)).await.unwrap();
        manifests.push(backup.manifest().clone());
    }
    fs::copy(dir.join("other/shard-0.events"), dir.join("joined/shard-0.events")).unwrap();
    manifests[0].shards[0].events_hash = manifests[1].shards[0].events_hash.clone();
    let file = serde_json::json!({ "format": 6, "id": manifests[0].id(), "backup": manifests[0] });
    fs::write(dir.join("joined/manifest.json"), file.to_string()).unwrap();
}

#[tokio::test]
async fn a_backup_of_two_histories_is_restored_only_on_an_operators_word() {
    let kept = TempDir::new().unwrap();
    let dir = kept.path();
    join_two_histories(dir).await;
    let restore = "restore joined --dev --replicas 1 --dir copy";
    for line in ["backup joined --verify", restore] {
        run(dir, line).await.says(1, "shard 0's events");
    }
    run(dir, &format!("{restore} --unbalanced")).await.says(0, "Restored");
}

/// The cluster that is restored from such a backup keeps that history for good.
#[tokio::test]
async fn and_the_restored_cluster_can_still_be_backed_up_and_exported() {
    let kept = TempDir::new().unwrap();
    let (dir, root, foreign) = (kept.path(), kept.path().display(), "from another history");
    join_two_histories(dir).await;
    let restore = |name| format!("restore {name} --dev --replicas 1 --dir {name}-copy");
    run(dir, &(restore("joined") + " --unbalanced")).await.says(0, "Restored");
    let dev = Dev::start_with(1, 1, |config| config.dir = dir.join("joined-copy")).await;

    dev.run(&format!("backup {root}/later")).await.says(3, foreign);
    dev.run(&format!("export {root}/csv")).await.says(3, foreign);
    assert_eq!(rows(&dir.join("csv/balances.csv"))[0]["final"], "100");
    for line in ["backup later --verify", "export again --from later", &restore("later")] {
        run(dir, line).await.says(3, foreign);
    }
    run(dir, &(restore("later") + " --unbalanced")).await.says(0, "Restored");
}

/// Both find the folder empty, as two runs of one nightly job would.
#[tokio::test]
async fn a_backup_does_not_write_over_one_that_has_overtaken_it() {
    let (dev, dir) = (Dev::start(1, 3).await, TempDir::new().unwrap());
    let mut slow = pin!(Backup::take(&dev.client, dir.path()));
    assert!(poll_fn(|cx| Poll::Ready(slow.as_mut().poll(cx).is_pending())).await);
    let (quick, _) = Backup::take(&dev.client, dir.path()).await.unwrap();

    let refusal =
        slow.await.map(|(it, _)| it.manifest().id()).expect_err("it wrote over the other");
    assert!(refusal.to_string().contains("is not empty"), "{refusal:#}");
    assert_eq!(Backup::open(dir.path()).unwrap().manifest(), quick.manifest());
    quick.verify().unwrap();
}

#[tokio::test]
async fn a_new_volume_takes_a_backup_or_an_export_beside_its_lost_and_found() {
    let (dev, volumes) = (Dev::start(1, 1).await, tempfile::tempdir().unwrap());
    dev.wallet(0, 100).await;
    let [backup, export] = ["backup", "export"].map(|name| volumes.path().join(name));
    for volume in [&backup, &export] {
        std::fs::create_dir_all(volume.join("lost+found")).unwrap();
    }
    dev.run(&format!("backup {}", backup.display())).await.says(0, "issued 100");
    dev.run(&format!("export {} --from {}", export.display(), backup.display())).await.says(0, "");
    assert!(backup.join("lost+found").exists() && export.join("lost+found").exists());
}
