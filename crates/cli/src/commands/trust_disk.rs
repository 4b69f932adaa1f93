//! `tollgate trust-disk`: an operator's word in place of a replica's peers'.

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use tollgate_local::Remote;
use tollgate_wire::{Node, Reply, Request, Role};

use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Args {
    /// The replica that is waiting to rejoin, as SHARD.SEAT
    replica: Node,
    /// Agree that if its disk is older than it should be, committed transfers may be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { replica, yes, remote }: Args) -> Result<Exit> {
    let client = remote.connect().await?;
    client
        .cluster()
        .placement(replica)
        .with_context(|| format!("there is no replica {replica}"))?;
    let ask = async |request| {
        client.ask_node(replica, request).await.with_context(|| format!("replica {replica}"))
    };
    let Reply::Status(status) = ask(Request::Status).await? else { bail!("that is no status") };
    if status.role != Role::Rejoining {
        println!("Replica {replica} has rejoined already.");
        return Ok(Exit::Done);
    }
    ensure!(
        yes,
        "if the disk of {replica} was restored or rolled back, trusting it can lose committed \
         transfers; bring more of its peers back instead if you can, and otherwise pass --yes"
    );
    ask(Request::TrustDisk).await?;
    println!("Replica {replica} will go by its disk, until it next restarts.");
    Ok(Exit::Done)
}
