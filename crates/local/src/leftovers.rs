//! Removing the folders that moved seats have left behind.
//!
//! Such a folder never serves again, but it may be the last place that has some commit. So it goes
//! only on proof that it is not. Its replica must have seen the joiner that its log had named take
//! its seat, and have left a mark that says where that log ends. The seat's present holder must say
//! that it has caught up, and has applied that very entry. And the folder must have no files but a
//! sound replica's, since no peer need have those. Any other stays, and the operator is told.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tokio::{task::spawn_blocking, time::sleep};
use tollgate_client::Client;
use tollgate_wire::{LogEnd, Node, REPLACED_MARK, Request};

const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// After so many sweeps the operator is told of a folder that stays. Most go in the first or second.
const SWEEPS_BEFORE_WARNING: u64 = 5;
/// The only folders that a sound replica makes in its own.
const ARCHIVE_FOLDERS: [&str; 8] =
    ["staged", "archive", "markers", "events", "index", "undated", "tables", "settled"];

/// Keeps removing the leftovers among the replicas' folders in `data`.
pub(crate) async fn sweep(data: PathBuf, client: Client) {
    let mut failures = BTreeMap::<PathBuf, u64>::new();
    loop {
        let cluster = client.cluster();
        let with_mark = |(path, node, generation): (PathBuf, Node, u32)| {
            let present = cluster.generation(node).filter(|&it| it > generation)?;
            Some((log_end(&path), path, node, present))
        };
        let leftovers: Vec<_> = folders(&data).filter_map(with_mark).collect();
        // The server closes a folder just after it has marked it.
        sleep(SWEEP_INTERVAL).await;
        for (end, path, node, present) in leftovers {
            let removed = async {
                let end = end?;
                let answer = client.ask_node(node, Request::Serves(present, end)).await;
                answer
                    .with_context(|| format!("replica {node} does not say that it has its log"))?;
                ensure!(log_end(&path)? == end, "its replica has run again");
                let path = path.clone();
                spawn_blocking(|| remove(path)).await?.context("it cannot be removed")
            };
            let shown = path.display();
            let Err(why) = removed.await else {
                tracing::info!("replica {node} serves elsewhere; removed {shown}");
                continue;
            };
            let count = failures.entry(path.clone()).or_default();
            *count += 1;
            if *count == SWEEPS_BEFORE_WARNING {
                tracing::warn!(
                    "{shown} stays although its seat has moved, since {why:#}; after the override \
                     it may be the last copy of some commits"
                );
            }
        }
    }
}

/// The replicas' folders, with their seats and generations.
fn folders(data: &Path) -> impl Iterator<Item = (PathBuf, Node, u32)> {
    fs::read_dir(data).into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name().into_string().ok()?;
        let (node, generation) = name.split_once("-g").unwrap_or((&name, "0"));
        Some((entry.path(), node.parse().ok()?, generation.parse().ok()?))
    })
}

/// Where the folder's log ends, if it has a mark and holds nothing beyond that log.
fn log_end(folder: &Path) -> Result<LogEnd> {
    check_names(folder, is_of_sound_replica)?;
    let mark = fs::read_to_string(folder.join(REPLACED_MARK)).unwrap_or_default();
    LogEnd::from_mark(&mark)
        .context("its replica did not hand the seat over to a joiner in good order")
}

/// Refuses a folder that holds any but its own names. Links are not followed, since [`remove`] follows none.
fn check_names(folder: &Path, is_own: fn(&str) -> bool) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        let is_folder = entry.file_type()?.is_dir();
        let is_known = is_own(name.strip_suffix(".draft").unwrap_or(&name))
            && (!is_folder || ARCHIVE_FOLDERS.contains(&&*name) || is_of_doubling(&name));
        ensure!(is_known, "it holds {}", path.display());
        if is_folder {
            check_names(&path, is_of_archive)?;
        }
    }
    Ok(())
}

/// An archive names each of its tables by up to three numbers.
fn is_of_archive(name: &str) -> bool {
    let is_table = name.splitn(3, '-').all(|number| number.parse::<u64>().is_ok());
    is_table || name == "current" || name == "linked" || ARCHIVE_FOLDERS.contains(&name)
}

/// Whether a sound replica, or its own server, writes a file of this name. Lost events and files that
/// were set aside do not count. Nor do an operator's, since the folder may be a volume with other uses.
fn is_of_sound_replica(name: &str) -> bool {
    const OF_REPLICA: [&str; 5] = ["identity", "snapshot", "archive", "staged", REPLACED_MARK];
    const OF_SERVER: [&str; 7] = [
        "server",
        "synced",
        "copied-log",
        "cluster.toml",
        "cluster.toml.new",
        "order",
        "order-answer",
    ];
    let is_segment = (name.trim_start_matches("spare-").strip_prefix("log-"))
        .is_some_and(|number| number.len() >= 8 && number.parse::<u64>().is_ok());
    is_segment || is_of_doubling(name) || OF_REPLICA.contains(&name) || OF_SERVER.contains(&name)
}

/// A replica that has a process of its own notes each doubling in its folder.
fn is_of_doubling(name: &str) -> bool {
    name.strip_prefix("doubled-").is_some_and(|number| number.parse::<u8>().is_ok())
}

/// The mark goes last, so a removal that is interrupted is taken up again.
fn remove(folder: PathBuf) -> std::io::Result<()> {
    for entry in fs::read_dir(&folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if entry.file_name() != REPLACED_MARK {
            fs::remove_file(entry.path())?;
        }
    }
    fs::remove_dir_all(folder)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use tollgate_wire::ASIDE;

    use super::*;

    const END: LogEnd = LogEnd { term: 3, index: 1_234, nonce: u64::MAX };

    fn marked_folder() -> tempfile::TempDir {
        let folder = tempfile::TempDir::new().unwrap();
        fs::write(folder.path().join(REPLACED_MARK), END.to_mark()).unwrap();
        folder
    }

    #[test]
    fn a_folder_stays_for_as_long_as_it_holds_events_that_its_shard_has_lost() {
        let folder = marked_folder();
        let lost_events = folder.path().join("lost-events-7-1800000000000.txt");
        fs::write(&lost_events, "a payment that was acknowledged").unwrap();
        assert!(log_end(folder.path()).is_err());

        fs::remove_file(lost_events).unwrap();
        assert_eq!(log_end(folder.path()).unwrap(), END);
    }

    #[test]
    fn or_files_that_were_set_aside() {
        let folder = marked_folder();
        fs::create_dir(folder.path().join(ASIDE)).unwrap();
        assert!(log_end(folder.path()).is_err());
    }

    #[test]
    fn or_files_that_no_server_has_written() {
        let folder = marked_folder();
        for name in ["identity", "log-00000007", "snapshot.draft", "cluster.toml"] {
            fs::write(folder.path().join(name), "").unwrap();
        }
        assert!(log_end(folder.path()).is_ok());
        fs::create_dir(folder.path().join("last-backup")).unwrap();
        assert!(log_end(folder.path()).is_err());
    }

    fn write_below(folder: &Path, name: &str) {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }

    #[test]
    fn also_if_they_lie_deeper_or_are_named_much_like_a_servers() {
        let ours = "events/current events/current.draft events/tables/7 events/tables/8.draft \
                    index/tables/0-4 index/tables/4-5.draft index/settled/3 undated/0-1 markers/2";
        let others = "archive/notes archive/2026-12/1 archive/events/tables/7.bak order/1 log-2026";
        for name in others.split(' ') {
            let folder = marked_folder();
            ours.split(' ').for_each(|it| write_below(&folder.path().join("archive"), it));
            assert!(log_end(folder.path()).is_ok());
            write_below(folder.path(), name);
            assert!(log_end(folder.path()).is_err(), "{name} would be deleted");
        }
    }

    #[test]
    fn saved_markers_do_not_keep_a_folder() {
        let folder = marked_folder();
        write_below(folder.path(), "archive/markers/2-0-309682");
        assert_eq!(log_end(folder.path()).unwrap(), END);
    }

    #[test]
    fn a_link_in_a_folder_goes_without_what_it_points_to() {
        let (folder, elsewhere) = (marked_folder(), tempfile::TempDir::new().unwrap());
        write_below(elsewhere.path(), "kept");
        fs::create_dir(folder.path().join("archive")).unwrap();
        for (link, to) in [("snapshot", "kept"), ("server", "."), ("archive/events", ".")] {
            symlink(elsewhere.path().join(to), folder.path().join(link)).unwrap();
        }
        assert!(log_end(folder.path()).is_ok());
        remove(folder.path().into()).unwrap();
        assert!(!folder.path().exists() && elsewhere.path().join("kept").exists());
    }

    #[test]
    fn a_folder_that_is_a_link_is_judged_by_what_it_points_to() {
        let (volume, data) = (marked_folder(), tempfile::TempDir::new().unwrap());
        let link = data.path().join("0.1");
        symlink(volume.path(), &link).unwrap();
        write_below(volume.path(), "notes");
        assert!(log_end(&link).is_err());

        fs::rename(volume.path().join("notes"), volume.path().join("snapshot")).unwrap();
        assert!(log_end(&link).is_ok());
        remove(link.clone()).unwrap();
        assert!(!link.is_symlink() && volume.path().exists());
    }

    #[test]
    fn a_mark_that_was_cut_short_frees_no_folder() {
        let (folder, mark) = (marked_folder(), END.to_mark());
        for length in 0..mark.len() {
            fs::write(folder.path().join(REPLACED_MARK), &mark[..length]).unwrap();
            assert!(log_end(folder.path()).is_err());
        }
    }
}
