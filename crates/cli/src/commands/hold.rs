//! `tollgate hold`: authorize, capture, show, list, void.

use std::time::Duration;

use anyhow::{Context, Result};
use tollgate_client::authorization;
use tollgate_ledger::{Amount, HoldEnd, Tier, TransferId, WalletId};
use tollgate_local::Remote;

use super::{
    lookup::without_verdict,
    transfer::{Common, Funding, Payment, amount, pay},
};
use crate::{
    exit::Exit,
    output::{Format, print_lines},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set money aside in a wallet, for payments that capture it
    #[command(alias = "authorise")]
    Authorize {
        /// The wallet whose money is held
        #[arg(long, value_name = "WALLET")]
        from: WalletId,
        /// In the currency's smallest unit
        #[arg(long, value_parser = amount, allow_negative_numbers = true)]
        amount: Amount,
        /// How long it lasts, such as 15m, and at most 365d
        #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// Void this hold of the same wallet as the new one is granted, which raises or lowers it
        #[arg(long, value_name = "ID")]
        replaces: Option<TransferId>,
        /// Take no more than that hold has left. Even a frozen wallet may do this
        #[arg(long, requires = "replaces")]
        no_grow: bool,
        #[command(flatten)]
        funding: Funding,
        #[command(flatten)]
        common: Common,
    },
    /// Pay from a hold, and release the rest
    Capture {
        /// The hold, as WALLET:KEY
        #[arg(value_name = "ID")]
        hold: TransferId,
        #[command(flatten)]
        payment: Payment,
    },
    /// Show what has become of a hold
    Show(Named),
    /// List a wallet's active holds, the first to expire first
    List {
        /// Which wallet
        wallet: WalletId,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        remote: Remote,
    },
    /// End a hold, and release what it has left. Exits with 3 if a capture has ended it first
    Void(Named),
}

#[derive(clap::Args)]
pub struct Named {
    /// The hold, as WALLET:KEY
    id: TransferId,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(command: Command) -> Result<Exit> {
    match command {
        Command::Authorize { from, amount, expires_in, replaces, no_grow, funding, common } => {
            let hold = common.transfer(from, |id| authorization(id, amount, expires_in));
            let hold = hold.replacing(replaces, !no_grow).map_err(anyhow::Error::msg)?;
            common.send(hold, Tier::Safe, false, funding, false).await
        }
        Command::Capture { hold, payment } => pay(hold.wallet, Some(hold), payment).await,
        Command::Show(Named { id, format, remote }) => {
            let hold = remote.connect().await?.hold(id.clone()).await;
            Ok(format.outcome(&hold.map_err(|error| without_verdict(id, error))?))
        }
        Command::List { wallet, format, remote } => {
            let (client, mut after) = (remote.connect().await?, None);
            loop {
                let page = client.holds(wallet, after, u16::MAX).await;
                let (holds, end) = page.with_context(|| format!("wallet {wallet}"))?;
                print_lines(holds.iter().map(|it| format.hold(it)))?;
                let Some(end) = end else { return Ok(Exit::Done) };
                after = Some(end);
            }
        }
        Command::Void(Named { id, format, remote }) => {
            let outcome = remote.connect().await?.void(id.clone()).await;
            let outcome = outcome.with_context(|| format!("cannot void {id}"))?;
            format.outcome(&outcome);
            Ok(Exit::unless(outcome.hold.is_none_or(|it| it.end != Some(HoldEnd::Captured))))
        }
    }
}
