//! Every command. Each is a module with its `Args` and a `run`, and two lines here.

mod audit;
mod backup;
mod cert;
mod certify;
mod dev;
mod drill;
mod export;
mod fault;
mod format;
mod found;
mod gateway;
mod group;
mod hold;
mod init;
mod lookup;
mod lost;
mod payroll;
mod place;
mod ready;
mod recover;
mod relocate;
mod reshard;
mod restore;
mod server;
mod set;
mod statement;
mod status;
mod store;
mod token;
mod transfer;
mod trust_disk;
mod up;
mod upgrade;
mod wallet;
mod watch;
mod webhook;

use anyhow::Result;
use tokio::runtime;
use tollgate_local::Remote;
use tollgate_verify::{bench, check, echo};

use crate::{exit::Exit, output::Format};

#[derive(clap::Args)]
pub struct Group<C: clap::Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine, until Ctrl-C
    Dev(dev::Args),
    /// Write the cluster file and secrets for a list of machines
    Init(init::Args),
    /// Prepare this machine's folder for a new cluster's first start. Do it once, and never at boot,
    /// for a machine that has lost its disk, or for one that joins later
    Found(place::Place),
    /// Wait until this machine's folder is founded, or the cluster has run and can fill it
    AwaitFounding(place::Place),
    /// Run this machine's replicas and gateway, and restart any that crash
    Up(up::Args),

    /// Open, show or close wallets, or list one's history
    Wallet(wallet::Args),
    /// Make new money in a wallet
    Issue(transfer::IssueArgs),
    /// Take money out of the ledger
    Redeem(transfer::RedeemArgs),
    /// Pay from one wallet to another, refund a payment, or pay every row of a CSV file
    Transfer(transfer::Args),
    /// Make several payments and holds together: all of them, in order, or none
    Group(group::Args),
    /// Set money aside, and then capture it or let it go
    #[command(subcommand)]
    Hold(hold::Command),
    /// Print a new key for a transfer: a UUIDv7, which every cluster takes
    NewKey,
    /// Find out what became of a transfer
    Lookup(lookup::Args),
    /// Print what entered and left a wallet in a period, with running balances
    Statement(statement::Args),
    /// Print events as they happen
    Watch(watch::Args),
    /// Deliver committed events to a URL, signed, at least once and in each shard's order
    Webhook(webhook::Args),

    /// Show every shard, replica and gateway
    Status(status::Args),
    /// Exit with 3 unless this machine's replicas have caught up and its gateway is ready. Needs no token
    Ready(ready::Args),
    /// Take a checkpoint, and fail unless it balances
    Audit(audit::Args),
    /// Change caps and other limits with no restart, or show the settings in force
    Set(set::Args),
    /// Show which versions the machines speak, or finalize a rolling upgrade
    Upgrade(upgrade::Args),
    /// Create, list or revoke API tokens
    Token(token::Args),
    /// Copy the whole cluster, as it is at one checkpoint, to a folder
    Backup(backup::Args),
    /// Back up continuously to an object store, or see how far that lags
    #[command(subcommand)]
    Store(store::Command),
    /// Found a new cluster's replicas on a backup or a store
    Restore(restore::Args),
    /// Bring back the outcomes that a restored backup lacks, from saved events or a store
    Recover(recover::Args),
    /// Write balances, history and escrow at one checkpoint as CSV
    Export(export::Args),
    /// Double the shards while clients go on
    ///
    /// Payments wait for a moment, and none fails. Every replica must be up. If this is interrupted, the cluster
    /// ends wholly doubled or as it was, and it is safe to run again.
    Reshard(reshard::Args),
    /// Add machines, and spread the replicas and leaders over all of them
    Expand(relocate::ExpandArgs),
    /// Spread the replicas of some machines over the rest, and take those machines out
    ///
    /// If some shard cannot commit, it does all that it can and exits with 1. Run it again later.
    Shrink(relocate::ShrinkArgs),
    /// Move replicas to another machine
    Move(relocate::MoveArgs),
    /// Move every replica off a machine, and take it out of the cluster
    ///
    /// If some shard cannot commit, it does all that it can and exits with 1. Run it again later.
    Replace(relocate::ReplaceArgs),
    /// Rotate the machines' certificates or the authority, while the cluster serves
    Cert(cert::Args),
    /// Make new certificates for machines whose hosts have changed
    Certify(certify::Args),
    /// Say that another machine is gone for good, so that its shards go on without it
    ///
    /// Run it on a machine whose replicas wait for that one. Its seats then count as empty disks, and
    /// the shards still compare their books before they serve.
    Lost(lost::Args),
    /// Say that this machine has only rebooted. A last resort, which turns reconciliation off
    ///
    /// Its replicas then wait neither for absent peers nor for other shards. If its volume was
    /// restored, cloned or rolled back, money can be spent twice.
    Vouch(trust_disk::Machine),
    /// Make this machine's replicas go by their disks, whatever speaks against that. Can lose transfers
    TrustDisk(trust_disk::Args),
    /// Make trouble for a shard of a dev cluster
    Fault(fault::Args),

    /// Offer a load, time every answer, and check that the money came out right
    Bench(Box<bench::Args>),
    /// Time plain UDP round trips, to tell the network's misses from the ledger's
    Echo(echo::Args),
    /// Hold a recorded history against the promises
    Check(check::Args),
    /// Start a cluster, make it fail under load, and check every answer
    Drill(drill::Args),

    /// Run all of one machine's replicas. `dev --machines` and `up` do this for you
    Server(server::ServerArgs),
    /// Run one replica. `dev` and `up --process-per-replica` do this for you
    Replica(server::ReplicaArgs),
    /// Run one gateway. `dev` and `up` do this for you
    Gateway(gateway::Args),
    /// Format a new cluster's replicas on one machine. `dev` and `found` do this for you
    #[command(hide = true)]
    Format(format::Args),
}

impl Command {
    pub fn run(self) -> Result<Exit> {
        // `dev` is a person's own command, and ends with their terminal as any other does.
        if matches!(self, Self::Up(_) | Self::Server(_) | Self::Replica(_) | Self::Gateway(_)) {
            crate::signals::outlive_hangups()?;
        }
        match self {
            Self::Dev(args) => light(dev::run(args)),
            Self::Init(args) => init::run(args),
            Self::Found(place) => light(found::run(place)),
            Self::AwaitFounding(place) => light(found::wait(place)),
            Self::Up(args) => light(up::run(args)),
            Self::Wallet(args) => light(wallet::run(args)),
            Self::Issue(args) => light(transfer::issue(args)),
            Self::Redeem(args) => light(transfer::redeem(args)),
            Self::Transfer(args) => light(transfer::run(args)),
            Self::Group(args) => light(group::run(args)),
            Self::Statement(args) => light(statement::run(args)),
            Self::Hold(command) => light(hold::run(command)),
            Self::NewKey => transfer::print_new_key(),
            Self::Lookup(args) => light(lookup::run(args)),
            Self::Watch(args) => light(watch::run(args)),
            Self::Webhook(args) => webhook::run(args),
            Self::Status(args) => light(status::run(args)),
            Self::Ready(args) => light(ready::run(args)),
            Self::Audit(args) => light(audit::run(args)),
            Self::Set(args) => light(set::run(args)),
            Self::Upgrade(args) => light(upgrade::run(args)),
            Self::Token(args) => light(token::run(args)),
            Self::Backup(args) => light(backup::run(args)),
            Self::Store(command) => store::run(command),
            Self::Restore(args) => restore::run(args),
            Self::Recover(args) => light(recover::run(args)),
            Self::Export(args) => light(export::run(args)),
            Self::Reshard(args) => light(reshard::run(args)),
            Self::Expand(args) => light(relocate::expand(args)),
            Self::Shrink(args) => light(relocate::shrink(args)),
            Self::Move(args) => light(relocate::run_move(args)),
            Self::Replace(args) => light(relocate::replace(args)),
            Self::Cert(args) => light(cert::run(args)),
            Self::Certify(args) => certify::run(args),
            Self::Lost(args) => lost::run(args),
            Self::Vouch(args) => trust_disk::vouch(args),
            Self::TrustDisk(args) => trust_disk::run(args),
            Self::Fault(args) => light(fault::run(args)),
            Self::Bench(args) => {
                crate::purging::move_to_background();
                light(async { bench::run(&args).await.map(Exit::unless) })
            }
            Self::Echo(args) => echo::run(&args).map(|()| Exit::Done),
            Self::Check(args) => check::run(&args).map(Exit::unless),
            Self::Drill(args) => light(drill::run(args)),
            Self::Server(args) => server::run_server(args),
            Self::Replica(args) => server::run_replica(args),
            Self::Gateway(args) => light(gateway::run(args)),
            Self::Format(args) => format::run(args),
        }
    }
}

/// Runs a command that mostly waits.
fn light(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
