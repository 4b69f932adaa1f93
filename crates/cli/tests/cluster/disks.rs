//! A replica whose disk is empty, old, damaged or full repairs itself, under load.
//!
//! The victim is seat 0, which takes the lead back once it can. So the answers that the load checks
//! at the end, every lookup and balance of that shard, come from the repaired disk.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tollgate_ledger::Tier;
use tollgate_local::{State, read_cluster};
use tollgate_wire::{Node, Reply, Request, ServerId, Trouble};

use crate::harness::{BINARY, Daemon, Dev, Load, copy_folder, files_in, tollgate, until};

const VICTIM: Node = Node { shard: 0, seat: 0 };
const SECTOR_BYTES: usize = 512;

async fn loaded() -> (Dev, Load) {
    let dev = Dev::start_with(2, 3, |config| config.settings.snapshot_bytes = 16 << 10).await;
    let load = Load::start(&dev.client).await;
    load.advance(1_000).await;
    (dev, load)
}

async fn recovers(dev: &Dev, load: Load) {
    dev.resume(VICTIM).await;
    dev.caught_up(VICTIM).await;
    until(async || dev.leader(0).await.ok(), |&leader| leader == Some(VICTIM)).await;
    load.advance(100).await;
    load.finish().await;
}

/// Harms one file of the victim's where it lies, and sees the victim recover.
async fn harmed(pick: fn(&Path) -> PathBuf, harm: fn(&mut Vec<u8>)) -> Dev {
    let (dev, load) = loaded().await;
    dev.kill(VICTIM).await;
    let file = pick(&dev.dir_of(VICTIM));
    let mut bytes = fs::read(&file).unwrap();
    harm(&mut bytes);
    fs::write(file, bytes).unwrap();
    recovers(&dev, load).await;
    dev
}

async fn assert_noticed(dev: &Dev) {
    let log = async || fs::read_to_string(dev.process(VICTIM).log()).unwrap();
    until(log, |log| log.contains("damaged")).await;
}

/// The segment that is being written: the next may be there already, all zeros.
fn log(dir: &Path) -> PathBuf {
    let is_segment =
        |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with("log-");
    let segments = files_in(dir).into_iter().filter(is_segment);
    segments.filter(|file| written(&fs::read(file).unwrap()) > 0).max().unwrap()
}

fn largest_of_archive(dir: &Path) -> PathBuf {
    // A kill can leave a table that is half written or has just been merged. Harming one is no
    // damage, since the archive does not list it. Opening the folder removes those.
    let cluster = read_cluster(&dir.join("cluster.toml")).unwrap();
    let (store, _log) =
        tollgate_storage::open(dir, &cluster, &ServerId::Replica(VICTIM), u64::MAX).unwrap();
    drop(store.open_replica(&cluster, VICTIM).unwrap());
    files_in(&dir.join("archive"))
        .into_iter()
        .max_by_key(|file| file.metadata().unwrap().len())
        .unwrap()
}

/// How much of a file comes before its trailing zeros.
fn written(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
}

#[allow(clippy::ptr_arg, reason = "other harms change the length")]
fn flip_a_bit(bytes: &mut Vec<u8>) {
    let place = written(bytes) / 3;
    bytes[place] ^= 0x10;
}

#[tokio::test]
async fn wiped() {
    let (dev, load) = loaded().await;
    dev.wipe(VICTIM).await.unwrap();
    recovers(&dev, load).await;
}

#[tokio::test]
async fn restored_from_an_old_copy() {
    let (dev, load) = loaded().await;
    let (dir, copy) = (dev.dir_of(VICTIM), dev.folder().path().join("copy"));
    copy_folder(&dir, &copy);
    load.advance(500).await;
    dev.wipe(VICTIM).await.unwrap();
    copy_folder(&copy, &dir);
    recovers(&dev, load).await;
}

#[tokio::test]
async fn a_torn_log() {
    harmed(log, |bytes| {
        let last_sector = (written(bytes) - 1) / SECTOR_BYTES * SECTOR_BYTES;
        bytes[last_sector..].fill(0);
    })
    .await;
}

#[tokio::test]
async fn a_truncated_log() {
    assert_noticed(&harmed(log, |bytes| bytes.truncate(written(bytes) / 2)).await).await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_log() {
    assert_noticed(&harmed(log, flip_a_bit).await).await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_snapshot() {
    assert_noticed(&harmed(|dir| dir.join("snapshot"), flip_a_bit).await).await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_archive() {
    assert_noticed(&harmed(largest_of_archive, flip_a_bit).await).await;
}

#[tokio::test]
async fn an_archive_that_vanishes_under_a_running_replica() {
    let (dev, load) = loaded().await;
    dev.kill(VICTIM).await;
    let dir = dev.dir_of(VICTIM);
    let line = "replica --cluster cluster.toml --shard 0 --seat 0 --dir .";
    let mut replica = Daemon::start(tollgate(&dir, line));
    replica.prints("leading").await;
    // Both trees are on disk after a snapshot, and one that is not yet would just be made anew.
    until(async || dir.join("archive/events/current").exists(), |&exists| exists).await;
    fs::rename(dir.join("archive"), dev.folder().path().join("taken")).unwrap();
    assert_eq!(replica.ended().await, Some(1));
    assert!(dir.join("damaged").exists());
    recovers(&dev, load).await;
}

#[tokio::test]
async fn an_archive_that_vanishes_in_a_shared_server_ends_only_its_replica() {
    let dev = Dev::start_with(2, 3, |config| {
        (config.machines, config.settings.snapshot_bytes) = (Some(3), 16 << 10);
    })
    .await;
    let (load, dir, pid) = (Load::start(&dev.client).await, dev.dir_of(VICTIM), dev.pid_of(VICTIM));
    until(async || dir.join("archive/events/current").exists(), |&exists| exists).await;
    fs::rename(dir.join("archive"), dev.folder().path().join("taken")).unwrap();
    until(async || dir.join("aside").exists(), |&exists| exists).await;
    recovers(&dev, load).await;
    assert_eq!(dev.pid_of(VICTIM), pid);
}

#[tokio::test]
async fn a_whole_shard_runs_out_of_room_and_carries_on_once_there_is_some() {
    let dev = Dev::start_with(2, 3, |config| {
        let stand_in = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/full-disk.sh");
        config.binary = config.dir.join("tollgate");
        symlink(stand_in, &config.binary).unwrap();
        symlink(BINARY, config.dir.join("real")).unwrap();
        config.settings.snapshot_bytes = 16 << 10;
    })
    .await;
    let (load, full) = (Load::start(&dev.client).await, dev.folder().path().join("full"));
    let nodes = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    let allow = |node, current| {
        let Some(pid) = dev.pid_of(node) else { return };
        let limit = Rlimit { current, ..getrlimit(Resource::Fsize) };
        // It may have crashed since, and then the stand-in decides for its successor.
        let _ = prlimit(Pid::from_raw(pid.cast_signed()), Resource::Fsize, limit);
    };

    fs::write(&full, "").unwrap();
    nodes.into_iter().for_each(|node| allow(node, Some(0)));
    let has_failed_again = |state: &State| matches!(state, State::Crashed { times: 2.., .. });
    until(async || dev.process(VICTIM).state(), has_failed_again).await;
    fs::remove_file(&full).unwrap();
    nodes.into_iter().for_each(|node| allow(node, None));

    recovers(&dev, load).await;
}

/// To found it again would start its history afresh.
#[tokio::test]
async fn a_shard_that_has_lost_every_disk_is_not_called_new_if_another_has_seen_it_commit() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.pay(alice, bob, 10, Tier::Safe).await;
    let nodes = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    for node in nodes {
        dev.kill(node).await;
        fs::remove_dir_all(dev.dir_of(node)).unwrap();
    }
    for node in nodes {
        dev.resume(node).await;
    }
    let trouble = async || match dev.client.ask_node(VICTIM, Request::Status).await {
        Ok(Reply::Status(status)) => status.trouble,
        _ => None,
    };
    until(trouble, |trouble| *trouble == Some(Trouble::DoubtedMajority)).await;
}

/// The other cluster has had more elections and more entries, so its books look like later ones.
#[tokio::test]
async fn the_books_of_another_cluster_do_not_replace_a_shards_own() {
    let start = || Dev::start_with(1, 1, |config| config.settings.snapshot_bytes = 1_024);
    let (dev, other) = (start().await, start().await);
    let wallet = dev.wallet(0, 100).await;
    dev.kill(VICTIM).await;
    for _ in 0..3 {
        other.wallet(0, 1).await;
        other.kill(VICTIM).await;
        other.resume(VICTIM).await;
    }
    let snapshot = || fs::read(other.dir_of(VICTIM).join("snapshot")).unwrap();
    for _ in 0..2 {
        let before = snapshot();
        until(async || other.wallet(0, 1).await, |_| snapshot() != before).await;
    }
    other.kill(VICTIM).await;

    let (dir, spare) = (dev.dir_of(VICTIM), dev.folder().path().join("spare"));
    let swap = |with: &Path| {
        // A replica that has written no event has no archive yet.
        for name in ["snapshot", "archive"] {
            _ = fs::rename(dir.join(name), &spare);
            _ = fs::rename(with.join(name), dir.join(name));
            _ = fs::rename(&spare, with.join(name));
        }
    };
    swap(&other.dir_of(VICTIM));
    dev.resume(VICTIM).await;
    let log = async || fs::read_to_string(dev.process(VICTIM).log()).unwrap();
    let is_refused = |log: &String| log.contains("the snapshot is from another cluster");
    let log = until(log, |log| is_refused(log) || log.matches(" leading").count() > 1).await;
    assert!(is_refused(&log), "it serves the other cluster's books");

    dev.kill(VICTIM).await;
    swap(&other.dir_of(VICTIM));
    dev.resume(VICTIM).await;
    assert_eq!(dev.finals([wallet]).await, [100]);
}

/// Both begin at the same term and index, and neither log has an entry there.
#[tokio::test]
async fn nor_do_those_of_another_cluster_that_was_restored_too() {
    let kept = tempfile::TempDir::new().unwrap();
    let (source, root) = (Dev::start(1, 1).await, kept.path().display());
    for name in ["other", "own"] {
        source.wallet(0, 100).await;
        source.run(&format!("backup {root}/{name}.kept")).await.says(0, "balanced");
        let line = format!("restore {root}/{name}.kept --dev --replicas 1 --dir {root}/{name}");
        source.run(&line).await.says(0, "Restored");
    }
    drop(source);
    let dev = Dev::start_with(1, 1, |config| config.dir = kept.path().join("own")).await;
    dev.assert_balanced().await;
    dev.kill(VICTIM).await;
    let dir = dev.dir_of(VICTIM);
    let other = kept.path().join("other").join(dir.strip_prefix(kept.path().join("own")).unwrap());
    fs::remove_dir_all(dir.join("archive")).unwrap();
    for name in ["snapshot", "archive"] {
        fs::rename(other.join(name), dir.join(name)).unwrap();
    }
    dev.resume(VICTIM).await;
    let log = async || fs::read_to_string(dev.process(VICTIM).log()).unwrap();
    let is_refused = |log: &String| log.contains("the snapshot is from another cluster");
    let log = until(log, |log| is_refused(log) || log.matches(" leading").count() > 1).await;
    assert!(is_refused(&log), "it serves the other cluster's books");
}

/// Bug 385. A process that reads the unmapped start of its own memory gets EIO, as from a bad sector.
#[tokio::test]
async fn a_file_that_the_disk_cannot_read_is_repaired() {
    for name in ["log-", "snapshot", "archive/events/tables/"] {
        let (dev, load) = loaded().await;
        let dir = dev.dir_of(VICTIM);
        let is_it = |file: &PathBuf| {
            file.extension().is_none()
                && file.strip_prefix(&dir).unwrap().to_str().unwrap().starts_with(name)
        };
        until(
            async || ["snapshot", "archive/events/tables/0"].map(|it| dir.join(it).exists()),
            |it| *it == [true; 2],
        )
        .await;
        dev.kill(VICTIM).await;
        let files = Vec::from_iter(files_in(&dir).into_iter().filter(is_it));
        assert!(!files.is_empty(), "{name}");
        for file in &files {
            fs::remove_file(file).and_then(|()| symlink("/proc/self/mem", file)).unwrap();
        }
        dev.resume(VICTIM).await;
        let is_left = async || {
            let log = fs::read_to_string(dev.process(VICTIM).log()).unwrap();
            let failures = log.lines().filter(|it| it.contains("os error 5")).count();
            assert!(failures < 3, "it fails on the same file at every start");
            files.iter().any(|it| it.is_symlink())
        };
        until(is_left, |is_left| !is_left).await;
        recovers(&dev, load).await;
    }
}

#[tokio::test]
async fn but_nothing_is_discarded_while_most_disks_cannot_read() {
    for pick in [log, |dir: &Path| dir.join("snapshot")] {
        let dev = Dev::start(1, 3).await;
        let (alice, victims) =
            (dev.wallet(0, 777).await, [0, 1].map(|seat| Node { shard: 0, seat }));
        let mut files = Vec::new();
        for node in victims {
            dev.kill(node).await;
            let file = pick(&dev.dir_of(node));
            fs::rename(&file, file.with_file_name("kept")).unwrap();
            symlink("/proc/self/mem", &file).unwrap();
            files.push(file);
        }
        for node in victims {
            dev.resume(node).await;
            let log = async || fs::read_to_string(dev.process(node).log()).unwrap();
            until(log, |log| log.contains("it is kept until a majority")).await;
        }
        for (node, file) in victims.into_iter().zip(&files) {
            dev.kill(node).await;
            fs::rename(file.with_file_name("kept"), file).unwrap();
        }
        for node in victims {
            dev.resume(node).await;
        }
        assert_eq!(dev.finals([alice]).await, [777]);
        assert!(victims.iter().all(|&node| !dev.dir_of(node).join("aside").exists()));
    }
}

#[tokio::test]
async fn an_unreadable_file_holds_up_no_shard_after_a_power_cut() {
    let dev = Dev::start(1, 3).await;
    let (alice, nodes) = (dev.wallet(0, 777).await, [0, 1, 2].map(|seat| Node { shard: 0, seat }));
    for node in nodes {
        dev.caught_up(node).await;
        until(async || dev.client.ask_node(node, Request::Ready).await.is_ok(), |&it| it).await;
    }
    for node in nodes {
        dev.terminate(node).await;
        dev.forget_mark(node);
    }
    let file = dev.dir_of(VICTIM).join("snapshot");
    fs::remove_file(&file).and_then(|()| symlink("/proc/self/mem", &file)).unwrap();
    for node in nodes {
        dev.resume(node).await;
    }
    dev.caught_up(VICTIM).await;
    assert_eq!(dev.finals([alice]).await, [777]);
}
