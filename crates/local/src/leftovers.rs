//! Removing the folders that moved seats have left behind.
//!
//! Such a folder never serves again, but it may be the last place that has some commit. So it goes
//! only if its replica was running, and saw the joiner that its log had named take its seat, and if
//! that seat's present holder says that it has caught up. The folder of a replica that was down or cut off stays.
//! So does one with a file of lost events, which no peer need have, until an operator deletes that.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::{task::spawn_blocking, time::sleep};
use tollgate_client::Client;
use tollgate_wire::{LOST_EVENTS, Node, REPLACED_MARK, Request};

const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Keeps removing the leftovers among the replicas' folders in `data`.
pub(crate) async fn sweep(data: PathBuf, client: Client) {
    loop {
        let marked = marked(&data);
        // The server closes a folder just after it has marked it.
        sleep(SWEEP_INTERVAL).await;
        for (path, node, generation) in marked {
            let Some(present) = client.cluster().generation(node).filter(|&it| it > generation)
            else {
                continue;
            };
            if client.ask_node(node, Request::Serves(present)).await.is_ok() {
                let shown = path.display().to_string();
                match spawn_blocking(|| remove(path)).await.expect("removing does not panic") {
                    Ok(()) => tracing::info!("replica {node} serves elsewhere; removed {shown}"),
                    Err(error) => tracing::warn!(%error, "cannot remove {shown}"),
                }
            }
        }
    }
}

/// The folders that have the mark and no lost events, with their seats and generations.
fn marked(data: &PathBuf) -> Vec<(PathBuf, Node, u32)> {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let (node, generation) = name.split_once("-g").unwrap_or((&name, "0"));
        Some((entry.path(), node.parse().ok()?, generation.parse().ok()?))
    };
    let is_needless = |folder: &Path| {
        folder.join(REPLACED_MARK).exists() && has_lost_events(folder).is_ok_and(|has| !has)
    };
    entries.filter(|entry| is_needless(&entry.path())).filter_map(parse).collect()
}

fn has_lost_events(folder: &Path) -> std::io::Result<bool> {
    fs::read_dir(folder)?.try_fold(false, |has, entry| {
        Ok(has || entry?.file_name().to_string_lossy().starts_with(LOST_EVENTS))
    })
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
    use super::*;

    #[test]
    fn a_folder_stays_for_as_long_as_it_holds_events_that_its_shard_has_lost() {
        let data = tempfile::TempDir::new().unwrap();
        let (folder, leftovers) = (data.path().join("2.0"), || marked(&data.path().into()).len());
        let lost_events = folder.join("lost-events-7-1800000000000.txt");
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(REPLACED_MARK), "").unwrap();
        fs::write(&lost_events, "a payment that was acknowledged").unwrap();
        assert_eq!(leftovers(), 0);

        fs::remove_file(lost_events).unwrap();
        assert_eq!(leftovers(), 1);
    }
}
