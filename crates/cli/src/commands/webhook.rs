//! `tollgate webhook`: committed events, delivered to a URL.

use std::{env, num::NonZeroU16, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use tollgate_gateway::events::Types;
use tollgate_ledger::{ShardId, WalletId};
use tollgate_local::Remote;
use tollgate_webhook::{Options, Receiver, Secrets};

use crate::{exit::Exit, logging::Logging, signals};

const SECRET_ADVICE: &str = "`echo whsec_$(openssl rand -base64 32)` makes one";

#[derive(clap::Args)]
pub struct Args {
    /// Where to POST the events
    #[arg(value_name = "RECEIVER_URL")]
    receiver: String,
    /// The folder that remembers what has been delivered. Each webhook needs its own
    #[arg(long, default_value = "tollgate-webhook")]
    dir: PathBuf,
    /// A file with the signing secret, or with several. The default is $TOLLGATE_WEBHOOK_SECRET
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Only these types of event, such as any_credit,reverted
    #[arg(long, value_parser = tollgate_webhook::parse_types)]
    types: Option<Types>,
    /// Only what concerns this wallet
    #[arg(long, conflicts_with = "shard")]
    wallet: Option<WalletId>,
    /// Only this shard, so that several webhooks can share the work
    #[arg(long)]
    shard: Option<ShardId>,
    /// If the folder is new, begin with the oldest event that is kept, not with the next
    #[arg(long)]
    from_start: bool,
    /// Send lists of up to this many events, in place of one event a request
    #[arg(long, value_name = "EVENTS")]
    batch: Option<NonZeroU16>,
    /// How long the receiver may take to answer
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    logging: Logging,
    #[command(flatten)]
    remote: Remote,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<Exit> {
    let receiver = Receiver::new(&args.receiver, secrets(&args)?, args.timeout)?;
    args.logging.start_on_stdout();
    let client = args.remote.connect_to_all_shards().await?;
    let Args { dir, wallet, shard, from_start, batch, types, .. } = args;
    let options =
        Options { dir, wallet, shard, from_start, batch, types: types.unwrap_or_default() };
    tollgate_webhook::run(&client, receiver, options, signals::stop()?).await?;
    Ok(Exit::Done)
}

fn secrets(args: &Args) -> Result<Secrets> {
    let text = match &args.secret_file {
        Some(file) => tollgate_wire::text::read(file)
            .with_context(|| format!("cannot read {}", file.display()))?,
        None => env::var("TOLLGATE_WEBHOOK_SECRET").map_err(|_| {
            anyhow!("give a secret in --secret-file or TOLLGATE_WEBHOOK_SECRET; {SECRET_ADVICE}")
        })?,
    };
    text.parse().map_err(|flaw| anyhow!("cannot sign with that secret: {flaw}; {SECRET_ADVICE}"))
}
