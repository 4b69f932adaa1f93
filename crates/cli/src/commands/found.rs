//! `tollgate found` and `tollgate await-founding`.
//!
//! No machine can tell a new cluster from one whose disks are all lost or not mounted. So founding is
//! the operator's act, and nothing that runs at every boot does it.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tollgate_local::Supervisor;

use super::place::Place;
use crate::{exit::Exit, output::println};

const POLL: Duration = Duration::from_secs(1);

pub async fn run(place: Place) -> Result<Exit> {
    let (launch, cluster) = place.read()?;
    Supervisor::open(launch, cluster).await?.found().await?;
    println!("{} is founded. Start this machine with `tollgate up`.", place.dir.display());
    Ok(Exit::Done)
}

/// Holds a machine back until its folder is founded, or its peers have something to fill it with.
/// A first start waits for silent machines, so no shard begins before all of them are founded.
pub async fn wait(place: Place) -> Result<Exit> {
    let (launch, cluster) = place.read()?;
    if launch.folder.has_run() {
        return Ok(Exit::Done);
    }
    println!("This folder is empty. If the whole cluster is new, run `tollgate found` here.");
    let wait = async {
        while !launch.folder.cluster_file().exists() && !launch.has_begun(&cluster).await? {
            sleep(POLL).await;
        }
        // A `found` in the same container would be killed with this, before it had given its exit code.
        sleep(POLL).await;
        Ok(Exit::Done)
    };
    let stop = crate::signals::stop()?;
    tokio::select! {
        exit = wait => exit,
        () = stop => Ok(Exit::NotNow),
    }
}
