//! `tollgate vouch` and `tollgate trust-disk`: an operator's word in place of a mark, or of the peers'.

use std::{
    io::ErrorKind,
    mem,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_local::Folder;
use tollgate_server::{Answer, GivenOrder, Order};
use tollgate_wire::Node;

use crate::{
    exit::Exit,
    output::{note, println, warn},
};

/// A server looks for orders five times a second, but a busy machine may keep it waiting.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long the order is repeated to a server that is starting.
const START_WAIT_MAX: Duration = Duration::from_secs(60);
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
    warn(
        "a shard with a majority that is vouched for serves without reconciliation, so money can be \
         spent twice if a volume has gone back; run `tollgate audit` once it serves",
    );
    Ok(Exit::Done)
}

pub fn run(Args { mut replicas, yes, machine }: Args) -> Result<Exit> {
    ensure!(
        yes,
        "this overrides all evidence that a disk is empty, copied or old, and can LOSE COMMITTED \
         TRANSFERS; bring more replicas back if you can, and see `tollgate status` for safer \
         remedies; to go ahead, pass --yes"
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
    pub fn give(&self, order: &Order) -> Result<Vec<Node>> {
        let shown = self.dir.display();
        let servers = Folder::new(&self.dir).server_folders();
        let mut pending = servers.with_context(|| format!("cannot read {shown}; check --dir"))?;
        let (start, mut answers, mut stopped) = (Instant::now(), Vec::new(), Vec::new());
        let (mut has_noted, mut objected_at, mut refusal) = (false, None, None);
        loop {
            let mut is_starting = false;
            for (dir, answer) in give_once(mem::take(&mut pending), order)? {
                match answer {
                    Some(Answer::Reached(nodes)) => answers.push(nodes),
                    None if !Folder::is_in_use(&dir) => stopped.push(dir),
                    Some(Answer::NotYet(ms, _))
                        if objected_at.get_or_insert_with(Instant::now).elapsed()
                            < Duration::from_millis(ms) =>
                    {
                        pending.push(dir);
                    }
                    Some(Answer::NotYet(_, reason) | Answer::Refused(reason)) => {
                        refusal = Some(reason)
                    }
                    Some(Answer::Loading) | None => {
                        is_starting = true;
                        pending.insert(0, dir);
                    }
                }
            }
            let Some(dir) = pending.first().map(|dir| dir.display()) else { break };
            ensure!(
                start.elapsed() < START_WAIT_MAX,
                "the server in {dir} is still starting, or is stuck, so it has not answered; \
                 {} others have taken the order; run this again, and if its log tells of a replica \
                 that cannot be loaded, name the others",
                answers.len()
            );
            if is_starting && !mem::replace(&mut has_noted, true) {
                note(format_args!("Waiting for the server in {dir}, which is still starting."));
            }
        }
        if let Some(reason) = refusal {
            bail!(reason);
        }
        ensure!(!answers.is_empty(), "no server is running in {shown}; start it, or check --dir");
        for dir in &stopped {
            note(format_args!("No server answered in {}, so it was left out.", dir.display()));
        }
        let mut reached = answers.concat();
        reached.sort_unstable();
        Ok(reached)
    }
}

/// Leaves `order` in each server's folder, and takes it back where no answer has come in time.
fn give_once(dirs: Vec<PathBuf>, order: &Order) -> Result<Vec<(PathBuf, Option<Answer>)>> {
    let mut given = Vec::new();
    for dir in &dirs {
        given.push(match GivenOrder::new(dir, order) {
            Ok(order) => Some(order),
            // The server has yet to make its files.
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => {
                let is_denied = error.kind() == ErrorKind::PermissionDenied;
                let remedy = if is_denied { "; run this as its owner" } else { "" };
                bail!("cannot write to {}: {error}{remedy}", dir.display());
            }
        });
    }
    let answers = || given.iter().map(|it| it.as_ref()?.answer());
    let start = Instant::now();
    while answers().any(|answer| answer.is_none()) && start.elapsed() < ANSWER_WAIT_MAX {
        thread::sleep(ANSWER_POLL);
    }
    Ok(dirs.into_iter().zip(answers()).collect())
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(", ")
}
