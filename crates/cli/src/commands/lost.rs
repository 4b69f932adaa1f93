//! `tollgate lost`: an operator's word that machines will not come back.

use anyhow::{Result, ensure};
use tollgate_server::Order;

use super::trust_disk::Machine;
use crate::{
    exit::Exit,
    output::{counted, println},
};

#[derive(clap::Args)]
pub struct Args {
    /// The machines that are gone, by their names in the cluster file
    #[arg(required = true, value_name = "MACHINE")]
    machines: Vec<String>,
    #[command(flatten)]
    here: Machine,
}

pub fn run(Args { machines, here }: Args) -> Result<Exit> {
    for name in &machines {
        let is_word = !name.is_empty() && !name.contains(char::is_whitespace);
        ensure!(is_word, "{name:?} is not the name of a machine");
    }
    let names = machines.join(" and ");
    let mut reached = here.give(&Order::Lost(machines))?;
    reached.dedup_by_key(|node| node.shard);
    if reached.is_empty() {
        println!(
            "No replica here waits for {names}, so nothing was done. If a shard has no leader, \
             `tollgate status` says where to run this."
        );
    } else {
        println!(
            "Fenced {names} out of {}. See `tollgate status`, and once every shard serves, give \
             the lost seats to other machines with `tollgate replace`.",
            counted(reached.len() as u64, "shard"),
        );
    }
    Ok(Exit::Done)
}
