//! With the default settings: the mark outside the volume, and the operator's word in its place.
//!
//! Each shard has three replicas, and in most tests a payment is on A and B alone.

use std::{
    fs,
    io::Write,
    os::unix::fs::{MetadataExt, chown, symlink},
    path::PathBuf,
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use tollgate_ledger::{Status, Tier, WalletId};
use tollgate_server::{GivenOrder, Order};
use tollgate_wire::{Node, ReplicaStatus};

use crate::harness::{
    BINARY, Daemon, Dev, Ran, SavedLog, copy_folder, files_in, in_both_layouts, until,
};

const A: Node = Node { shard: 0, seat: 0 };
const B: Node = Node { shard: 0, seat: 1 };
const C: Node = Node { shard: 0, seat: 2 };

/// Alice has 100 and Bob nothing, and C is down.
async fn start(machines: Option<u16>) -> (Dev, [WalletId; 2]) {
    let dev = Dev::start_with(1, 3, |config| {
        config.machines = machines;
        (config.settings.rejoin_grace_ms, config.settings.election_timeout_ms) = (200, 500);
    })
    .await;
    let wallets = [dev.wallet(0, 100).await, dev.wallet(0, 0).await];
    for node in [A, B, C] {
        dev.caught_up(node).await;
    }
    dev.kill(C).await;
    (dev, wallets)
}

async fn pay_and_kill(dev: &Dev, [alice, bob]: [WalletId; 2]) {
    assert_eq!(dev.pay(alice, bob, 70, Tier::Safe).await.0.status, Status::Completed);
    for node in [A, B] {
        dev.kill(node).await;
    }
}

/// Waits until the replica gives this reason for not serving, and then for several graces more.
async fn assert_waits(dev: &Dev, node: Node, code: &str) {
    let says = |status: &Option<ReplicaStatus>| {
        status.as_ref().and_then(|it| it.trouble.as_ref()).is_some_and(|it| it.code() == code)
    };
    until(async || dev.status(node).await, says).await;
    let client = dev.client.with_deadline(Duration::from_secs(2));
    let answer = client.balance(dev.unopened(0)).await;
    assert!(answer.is_err(), "{answer:?}");
}

async fn a_volume_that_goes_back_loses_nothing(reboots: bool) {
    let (dev, wallets) = start(None).await;
    dev.kill(B).await;
    let before = SavedLog::of(&dev.server_dir_of(B));
    dev.resume(B).await;
    pay_and_kill(&dev, wallets).await;
    before.roll_back();
    if reboots {
        dev.forget_mark(B);
    }
    for node in [B, C] {
        dev.resume(node).await;
    }
    assert_waits(&dev, B, if reboots { "strict" } else { "doubted_disk" }).await;
    if reboots {
        // A mark that is begun after the rollback must not vouch for it.
        dev.restart(B).await;
        assert_waits(&dev, B, "strict").await;
    } else {
        dev.run("vouch --dir replicas/0.1").await.says(0, "0.1");
        assert_waits(&dev, B, "doubted_disk").await;
    }
    dev.resume(A).await;
    assert_eq!(dev.finals(wallets).await, [30, 70]);
}

mod a_volume_that_goes_back_loses_nothing {
    #[tokio::test]
    async fn across_a_reboot() {
        super::a_volume_that_goes_back_loses_nothing(true).await;
    }

    #[tokio::test]
    async fn without_one() {
        super::a_volume_that_goes_back_loses_nothing(false).await;
    }
}

in_both_layouts!(
    a_bare_majority_returns_after_kills_and_after_a_reboot_once_vouched_for,
    None,
    Some(3)
);
async fn a_bare_majority_returns_after_kills_and_after_a_reboot_once_vouched_for(
    machines: Option<u16>,
) {
    let (dev, wallets) = start(machines).await;
    pay_and_kill(&dev, wallets).await;
    for node in [A, B] {
        dev.resume(node).await;
    }
    assert_eq!(dev.finals(wallets).await, [30, 70]);

    dev.kill(B).await;
    dev.forget_mark(B);
    // An order from before the start, as a volume that is rolled back might hold, counts for nothing.
    let _stale = GivenOrder::new(&dev.server_dir_of(B), &Order::Vouch).unwrap();
    dev.resume(B).await;
    assert_waits(&dev, B, "strict").await;
    // Only a whole machine can be declared lost, which is the safer remedy.
    let remedy = if machines.is_some() { "tollgate lost m2" } else { "tollgate vouch" };
    dev.run("status").await.says(0, remedy);
    let vouch = format!("vouch --dir {}", dev.server_dir_of(B).display());
    dev.run(&vouch).await.says(0, "Vouched for the disk of 0.1");
    assert_eq!(dev.finals(wallets).await, [30, 70]);
}

#[tokio::test]
async fn so_it_does_once_the_third_machine_is_declared_lost() {
    let (dev, wallets) = start(Some(3)).await;
    pay_and_kill(&dev, wallets).await;
    dev.forget_mark(B);
    for node in [A, B] {
        dev.resume(node).await;
    }
    assert_waits(&dev, B, "strict").await;
    dev.run(&format!("lost m2 --dir {}", dev.server_dir_of(B).display())).await.says(0, "m2");
    assert_eq!(dev.finals(wallets).await, [30, 70]);
}

#[tokio::test]
async fn a_mark_that_is_deleted_while_its_server_runs_is_made_again() {
    let (dev, wallets) = start(None).await;
    dev.forget_mark(B);
    until(async || dev.mark_of(B).exists(), |&exists| exists).await;
    pay_and_kill(&dev, wallets).await;
    for node in [A, B] {
        dev.resume(node).await;
    }
    assert_eq!(dev.finals(wallets).await, [30, 70]);
}

in_both_layouts!(old_copies_of_most_folders_wait_for_the_operator, None, Some(3));
async fn old_copies_of_most_folders_wait_for_the_operator(machines: Option<u16>) {
    let (dev, wallets) = start(machines).await;
    let copy_of = |node: Node| dev.folder().path().join(format!("copy-{node}"));
    [A, B].into_iter().for_each(|node| copy_folder(&dev.server_dir_of(node), &copy_of(node)));
    pay_and_kill(&dev, wallets).await;
    for node in [A, B] {
        fs::remove_dir_all(dev.server_dir_of(node)).unwrap();
        copy_folder(&copy_of(node), &dev.server_dir_of(node));
    }
    for node in [A, B, C] {
        dev.resume(node).await;
    }
    assert_waits(&dev, C, "doubted_majority").await;
    dev.run("vouch --dir .").await.says(0, "0.0, 0.1, 0.2");
    assert_waits(&dev, A, "doubted_majority").await;

    dev.run("trust-disk --dir .").await.says(1, "LOSE COMMITTED TRANSFERS");
    for node in [A, B, C] {
        assert_waits(&dev, node, "doubted_majority").await;
    }
    // The first server to read the order may end the others' wait before they read it.
    dev.run("trust-disk --dir . --yes").await.says(0, "will go by its disk");
    for node in [A, B, C] {
        dev.caught_up(node).await;
    }
    assert_eq!(dev.finals(wallets).await, [100, 0]);
}

#[tokio::test]
async fn the_override_waits_for_a_replica_that_is_loading() {
    let (dev, wallets) = start(Some(3)).await;
    pay_and_kill(&dev, wallets).await;
    dev.forget_mark(B);
    // The replica cannot be loaded until somebody writes to this pipe.
    let (identity, kept) = (dev.dir_of(B).join("identity"), dev.folder().path().join("kept"));
    fs::rename(&identity, &kept).unwrap();
    assert!(Command::new("mkfifo").arg(&identity).status().unwrap().success());
    let pipe = identity.clone();
    let opened = tokio::task::spawn_blocking(|| fs::File::options().write(true).open(pipe));
    dev.resume(B).await;
    let mut pipe = opened.await.unwrap().unwrap();

    let line = format!("trust-disk --yes --dir {}", dev.server_dir_of(B).display());
    let mut command = Daemon::start(dev.command(&line));
    command.prints("which is still starting").await;
    fs::rename(&kept, &identity).unwrap();
    pipe.write_all(&fs::read(identity).unwrap()).unwrap();
    drop(pipe);
    command.prints("Replica 0.1 will go by its disk").await;
    assert_eq!(command.ended().await, Some(0));
}

#[tokio::test]
async fn an_order_waits_for_a_server_that_has_its_folder_but_takes_no_orders_yet() {
    let (dev, _) = start(None).await;
    dev.resume(C).await;
    dev.caught_up(C).await;
    dev.pause(C).await;
    let mut command = Daemon::start(dev.command("vouch --dir ."));
    command.prints("which is still starting").await;
    dev.resume(C).await;
    command.prints("0.0, 0.1, 0.2").await;
    assert_eq!(command.ended().await, Some(0));
}

#[tokio::test]
async fn the_override_waits_for_a_replica_that_pauses_between_failed_loads() {
    let (dev, wallets) = start(Some(3)).await;
    pay_and_kill(&dev, wallets).await;
    dev.forget_mark(B);
    // Every load fails while a folder stands in for this file.
    let (identity, kept) = (dev.dir_of(B).join("identity"), dev.folder().path().join("kept"));
    fs::rename(&identity, &kept).unwrap();
    fs::create_dir(&identity).unwrap();
    dev.resume(B).await;
    let has_failed = |log: &PathBuf| fs::read_to_string(log).unwrap().contains("is tried again");
    until(async || files_in(&dev.folder().logs()), |logs| logs.iter().any(has_failed)).await;

    let line = format!("trust-disk --yes --dir {}", dev.server_dir_of(B).display());
    let mut command = Daemon::start(dev.command(&line));
    command.prints("which is still starting").await;
    // No load may find the file missing.
    dev.pause(B).await;
    fs::remove_dir(&identity).unwrap();
    fs::rename(&kept, &identity).unwrap();
    dev.resume(B).await;
    command.prints("Replica 0.1 will go by its disk").await;
    assert_eq!(command.ended().await, Some(0));
}

#[tokio::test]
async fn an_order_waits_for_a_server_that_has_yet_to_write_to_its_empty_folder() {
    let (dev, _) = start(None).await;
    let dir = dev.server_dir_of(C);
    fs::remove_dir_all(&dir).unwrap();
    fs::create_dir(&dir).unwrap();
    // This is the first thing that a server does.
    let lock = fs::File::open(&dir).unwrap();
    lock.lock().unwrap();
    let mut command = Daemon::start(dev.command("vouch --dir ."));
    command.prints("which is still starting").await;
    assert!(files_in(&dir).is_empty());
    lock.unlock().unwrap();
    command.prints("so it was left out").await;
    assert_eq!(command.ended().await, Some(0));
}

#[tokio::test]
async fn an_order_that_finds_no_room_does_not_blame_the_user() {
    let dev = Dev::start(1, 1).await;
    let mut command = tokio::process::Command::new("sh");
    let script = r#"trap '' XFSZ; ulimit -f 0; exec "$0" vouch --dir ."#;
    command.args(["-c", script, BINARY]).current_dir(dev.folder().path());
    let ran = Ran::of(command).await;
    assert!(!ran.says(1, "cannot write to").stderr.contains("owner"), "{ran:?}");
}

/// Only root can make a disk that is really full. An order takes no room if it adds no name to the
/// folder, and no block to a file.
#[tokio::test]
async fn an_order_and_its_answer_take_no_room() {
    let dev = Dev::start_with(1, 1, |config| config.machines = Some(1)).await;
    let dir = dev.server_dir_of(A);
    let blocks =
        || ["order", "order-answer"].map(|it| Some(dir.join(it).metadata().ok()?.blocks()));
    let before = blocks();
    fs::File::open(&dir).unwrap().set_modified(UNIX_EPOCH).unwrap();
    dev.run("vouch --dir .").await.says(0, "Vouched for the disk of 0.0");
    assert_eq!(dir.metadata().unwrap().modified().unwrap(), UNIX_EPOCH, "a file was made");
    assert!(blocks() == before && before.iter().all(|&it| it > Some(0)), "{before:?}");
}

/// Root may give an order, and the folder's owner must not be able to direct it at another file.
#[tokio::test]
async fn an_order_is_not_written_through_a_link() {
    let dev = Dev::start(1, 1).await;
    let (order, other) = (dev.server_dir_of(A).join("order"), dev.folder().path().join("other"));
    fs::write(&other, "kept").unwrap();
    _ = fs::remove_file(&order);
    symlink(&other, &order).unwrap();
    let _given = GivenOrder::new(&dev.server_dir_of(A), &Order::Vouch);
    assert_eq!(fs::read_to_string(other).unwrap(), "kept");
}

#[tokio::test]
async fn the_status_warns_if_strict_is_off_or_a_server_has_no_place_for_a_mark() {
    let dev = Dev::start_with(1, 1, |config| config.settings.strict = false).await;
    dev.run("status --check").await.says(0, "`strict` is off");

    // A stranger's file cannot be staged without root, and a folder of our own stops the server.
    dev.kill(A).await;
    dev.forget_mark(A);
    fs::create_dir(dev.mark_of(A)).unwrap();
    let line = "replica --shard 0 --seat 0 --dir replicas/0.0";
    if fs::metadata(dev.mark_of(A)).unwrap().uid() == 0 {
        chown(dev.mark_of(A), Some(65_534), None).unwrap();
        dev.resume(A).await;
        dev.caught_up(A).await;
        dev.run("status --check").await.says(0, "no place for a mark");
    } else {
        dev.run(line).await.says(1, "cannot update or remove its mark");
    }
    fs::remove_dir(dev.mark_of(A)).unwrap();
}
