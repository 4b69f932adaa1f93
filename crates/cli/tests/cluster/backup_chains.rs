//! Backups that add to earlier ones.

use std::{fs, path::Path};

use tempfile::TempDir;
use tollgate_backup::Backup;
use tollgate_ledger::{Status, Tier};
use tollgate_local::Action;
use tollgate_wire::Node;

use crate::{
    backup::{replace, rows, run},
    harness::{Dev, copy_folder, until},
};

/// The command for a backup in `root` that adds to another there.
fn adding(root: &Path, name: &str, base: &str) -> String {
    format!("backup {0}/{name} --base {0}/{base}", root.display())
}

#[tokio::test]
async fn a_chain_that_has_moved_holds_what_a_whole_backup_does() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(3, 3).await);
    let (root, moved) = (kept.path().join("root"), kept.path().join("moved"));
    // Shard 2 stays idle.
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.run(&format!("backup {}/a", root.display())).await.says(0, "balanced");
    let mut payments = Vec::new();
    for (name, base) in [("b", "a"), ("c", "b")] {
        dev.fault(Action::KillLeader, payments.len() as u16).await.unwrap();
        let (told, handle) = dev.pay(alice, bob, 10, Tier::Safe).await;
        handle.settled().await.unwrap();
        payments.push(told.transfer);
        dev.run(&adding(&root, name, base)).await.says(0, "it needs backup");
    }
    let both = async || {
        ["d", "whole"].iter().for_each(|name| _ = fs::remove_dir_all(root.join(name)));
        let last = dev.run(&(adding(&root, "d", "c") + " --json")).await.json();
        let whole = dev.run(&format!("backup {}/whole --json", root.display())).await.json();
        last["events"] == whole["events"]
    };
    until(both, |&is_same_history| is_same_history).await;

    fs::rename(&root, &moved).unwrap();
    for file in ["shard-0.events", "shard-1.events", "shard-2.events"] {
        let read = |name| fs::read(moved.join(name).join(file)).unwrap();
        assert_eq!(["a", "b", "c", "d"].map(read).concat(), read("whole"));
    }
    run(&moved, "backup d --verify").await.says(0, "balanced");
    for name in ["d", "whole"] {
        run(&moved, &format!("export {name}.csv --from {name}")).await.says(0, "history.csv");
    }
    assert_eq!(rows(&moved.join("d.csv/history.csv")), rows(&moved.join("whole.csv/history.csv")));
    let dev = replace(dev, &moved.join("d")).await;
    for payment in payments {
        let again = dev.client.submit(payment, Tier::Safe, false).acknowledged().await;
        assert_eq!(again.unwrap().status, Status::Completed);
    }
    assert_eq!(dev.finals([alice, bob]).await, [80, 20]);
    dev.run(&adding(&moved, "e", "d")).await.says(1, "is a backup of cluster");
}

/// Bug 587.
#[tokio::test]
async fn the_check_of_a_copy_fails_until_it_has_every_base() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 1).await);
    let root = kept.path().canonicalize().unwrap();
    Backup::take(&dev.client, &root.join("a")).await.unwrap();
    for (name, base) in [("b", "a"), ("disk/c", "b")] {
        dev.wallet(0, 100).await;
        dev.run(&adding(&root, name, base)).await.says(0, "balanced");
    }
    let verify = async |name| run(&root, &format!("backup {name} --verify")).await;
    let copy = |from, to| copy_folder(&root.join(from), &root.join("offsite").join(to));
    let only_in = |name| format!("was found only in {};", root.join(name).display());
    copy("disk/c", "latest");
    verify("disk/c").await.says(0, "balanced");
    verify("offsite/latest").await.says(1, &only_in("b"));
    copy("b", "b");
    verify("offsite/latest").await.says(1, &only_in("a"));

    // An earlier release did not note where it took a backup.
    let manifest = root.join("offsite/b/manifest.json");
    let text = fs::read_to_string(&manifest).unwrap();
    fs::write(manifest, text.replace("taken_in", "unknown")).unwrap();
    verify("offsite/b").await.says(1, &only_in("a"));

    copy("a", "a");
    let found = format!("found in {}\n", root.join("offsite/a").display());
    verify("offsite/latest").await.says(0, &found);
    // One that was moved is the only one, and its chain is whole.
    fs::rename(root.join("disk"), root.join("other-disk")).unwrap();
    verify("other-disk/c").await.says(0, "balanced");
}

#[tokio::test]
async fn a_base_that_is_missing_wrong_or_damaged_is_named() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 1).await);
    let root = kept.path();
    dev.run(&adding(root, "b", "a")).await.says(1, "a is not a finished backup");
    assert!(!root.join("b").exists());
    for name in ["other", "a"] {
        dev.wallet(0, 100).await;
        Backup::take(&dev.client, &root.join(name)).await.unwrap();
    }
    dev.run(&adding(root, "b", "a")).await.says(0, "balanced");
    let all_say = async |words| {
        let restore = "restore b --dev --dir copy";
        for line in ["backup b --verify", "export csv --from b", restore] {
            run(root, line).await.says(1, words);
        }
    };
    fs::write(root.join("a/shard-0.events"), "damaged").unwrap();
    all_say("a/shard-0.events is damaged").await;
    fs::remove_file(root.join("a/shard-0.events")).unwrap();
    dev.run(&adding(root, "c", "b")).await.says(1, "a/shard-0.events");
    fs::remove_dir_all(root.join("a")).unwrap();
    all_say("a is not a finished backup").await;
    fs::rename(root.join("other"), root.join("a")).unwrap();
    all_say("/a is backup").await;
}

#[tokio::test]
async fn a_base_with_commits_that_its_shard_has_lost_is_refused() {
    let dev = Dev::start_with(1, 1, |config| config.settings.rejoin_grace_ms = 200).await;
    let (kept, node) = (TempDir::new().unwrap(), Node { shard: 0, seat: 0 });
    let (root, alice, bob) = (kept.path(), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    dev.terminate(node).await;
    copy_folder(&dev.dir_of(node), &root.join("copy"));
    dev.resume(node).await;
    for _ in 0..3 {
        dev.pay(alice, bob, 1, Tier::Safe).await;
    }
    Backup::take(&dev.client, &root.join("a")).await.unwrap();

    dev.kill(node).await;
    fs::remove_dir_all(dev.dir_of(node)).unwrap();
    copy_folder(&root.join("copy"), &dev.dir_of(node));
    dev.resume(node).await;
    until(async || dev.status(node).await, Option::is_some).await;
    dev.run("trust-disk 0.0 --yes --dir .").await.says(0, "go by its disk");
    // The new history is shorter, then as long with the very same balances, and then longer.
    for _ in 0..6 {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        dev.run(&adding(root, "b", "a")).await.says(1, "lost commits that the base holds");
    }
}

#[tokio::test]
async fn under_a_retention_a_base_is_needed_for_less_and_less() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(0.003)).await;
    let (kept, alice, bob) =
        (TempDir::new().unwrap(), dev.wallet(0, 1 << 30).await, dev.wallet(0, 0).await);
    let dir = |number: usize| kept.path().join(number.to_string());
    let (first, _) = Backup::take(&dev.client, &dir(0)).await.unwrap();
    let add = async || {
        let number = kept.path().read_dir().unwrap().count();
        dev.pay(alice, bob, 1, Tier::Safe).await;
        let base = Backup::open(&dir(number - 1)).unwrap();
        let (backup, taken) =
            Backup::take_after(&dev.client, &dir(number), Some(base)).await.unwrap();
        assert_eq!((&backup.manifest().flaw, &backup.verify().unwrap().cuts), (&None, &taken.cuts));
        (number, taken.cuts[0].forgotten)
    };
    let (last, _) = until(add, |it| it.1 > first.manifest().shards[0].events).await;
    fs::remove_dir_all(dir(0)).unwrap();
    run(kept.path(), &format!("export csv --from {last}")).await.says(0, "history.csv");
}

/// Bug 375. The middle backup has no events of its own, which is as good as having only forgotten ones.
#[tokio::test]
async fn a_chain_in_nested_folders_survives_a_move_and_the_loss_of_a_backup_that_adds_nothing() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 1).await);
    let (root, moved) = (kept.path().join("root"), kept.path().join("moved"));
    dev.wallet(0, 100).await;
    let both = async || {
        _ = fs::remove_dir_all(&root);
        let first = dev.run(&format!("backup {}/01/30 --json", root.display())).await.json();
        dev.run(&(adding(&root, "01/31", "01/30") + " --json")).await.json()["events"]
            == first["events"]
    };
    until(both, |&adds_nothing| adds_nothing).await;
    dev.wallet(0, 100).await;
    dev.run(&adding(&root, "02/01", "01/31")).await.says(0, "balanced");

    fs::rename(&root, &moved).unwrap();
    run(&moved, "backup 02/01 --verify").await.says(0, "issued 200");
    // Only the middle backup's place leads from this one to the first.
    dev.run(&adding(kept.path(), "apart/next", "moved/01/31")).await.says(0, "balanced");
    let manifest = moved.join("02/01/manifest.json");
    let sound = fs::read_to_string(&manifest).unwrap();
    let (own, copy) = sound.rsplit_once("\"at_ms\": 1").unwrap();
    fs::write(&manifest, format!("{own}\"at_ms\": 3{copy}")).unwrap();
    run(&moved, "backup 02/01 --verify").await.says(1, "is damaged");
    fs::write(&manifest, sound).unwrap();

    fs::remove_dir_all(moved.join("01/31")).unwrap();
    dev.run(&adding(&moved, "02/02", "02/01")).await.says(0, "balanced");
    for name in ["02/01", "02/02", "../apart/next"] {
        run(&moved, &format!("backup {name} --verify")).await.says(0, "issued 200");
    }
}

#[tokio::test]
async fn no_backup_is_added_to_a_chain_with_damaged_events() {
    let (kept, dev) = (TempDir::new().unwrap(), Dev::start(1, 1).await);
    let root = kept.path();
    dev.wallet(0, 100).await;
    Backup::take(&dev.client, &root.join("a")).await.unwrap();
    dev.run(&adding(root, "b", "a")).await.says(0, "balanced");
    let mut events = fs::read(root.join("a/shard-0.events")).unwrap();
    *events.last_mut().unwrap() ^= 1;
    fs::write(root.join("a/shard-0.events"), events).unwrap();
    dev.run(&adding(root, "c", "b")).await.says(1, "a/shard-0.events is damaged");
    assert!(!root.join("c").exists());
}
