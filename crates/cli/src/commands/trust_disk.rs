//! `tollgate vouch` and `tollgate trust-disk`: an operator's word in place of a mark, or of the peers'.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tollgate_local::Folder;
use tollgate_server::{GivenOrder, Order};
use tollgate_wire::Node;

use crate::{
    exit::Exit,
    output::{note, println},
};

/// A server looks for orders five times a second, but a busy machine may keep it waiting.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);
const ANSWER_POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Machine {
    /// This machine's data folder, or that of one server. The servers must be running
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Args {
    /// Replicas that are waiting to rejoin, as SHARD.SEAT [default: all that wait in the folder]
    replicas: Vec<Node>,
    /// Agree that if a disk is older than it should be, committed transfers may be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    machine: Machine,
}

pub fn vouch(machine: Machine) -> Result<Exit> {
    let reached = machine.give(&Order::Vouch)?;
    println!(
        "Vouched for the disk of {}. Any evidence against it still counts; see `tollgate status`.",
        if reached.is_empty() { "the replicas that are starting".into() } else { names(&reached) },
    );
    Ok(Exit::Done)
}

pub fn run(Args { mut replicas, yes, machine }: Args) -> Result<Exit> {
    ensure!(
        yes,
        "this overrides all evidence that a disk is empty, copied or old, and can LOSE COMMITTED \
         TRANSFERS; after a mere reboot run `tollgate vouch` instead, and otherwise bring more \
         replicas back if you can; to go ahead, pass --yes"
    );
    let reached = machine.give(&Order::Override(replicas.clone()))?;
    for node in &reached {
        println!("Replica {node} will go by its disk, until it has rejoined or restarts.");
    }
    replicas.retain(|node| !reached.contains(node));
    if !replicas.is_empty() {
        println!("Not waiting to rejoin in {}: {}.", machine.dir.display(), names(&replicas));
    } else if reached.is_empty() {
        println!("No replica in {} is waiting to rejoin.", machine.dir.display());
    }
    Ok(Exit::Done)
}

impl Machine {
    /// Gives `order` to every server that runs in the folder, and returns the replicas that it reached.
    fn give(&self, order: &Order) -> Result<Vec<Node>> {
        let (shown, mut waiting) = (self.dir.display(), Vec::new());
        let servers = Folder::new(&self.dir).server_folders();
        for dir in servers.with_context(|| format!("cannot read {shown}; check --dir"))? {
            let given = GivenOrder::new(&dir, order).with_context(|| {
                format!("cannot write to {}; run this as its owner", dir.display())
            })?;
            waiting.push((dir, given));
        }
        let (start, mut answers) = (Instant::now(), Vec::new());
        while !waiting.is_empty() && start.elapsed() < ANSWER_WAIT_MAX {
            thread::sleep(ANSWER_POLL);
            waiting.retain(|(_, given)| given.answer().map(|it| answers.push(it)).is_none());
        }
        ensure!(!answers.is_empty(), "no server is running in {shown}; start it, or check --dir");
        for (dir, _) in &waiting {
            note(format_args!("No server answered in {}, so it was left out.", dir.display()));
        }
        let mut reached = answers.concat();
        reached.sort_unstable();
        Ok(reached)
    }
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(", ")
}
