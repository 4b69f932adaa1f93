//! `tollgate transfer --csv`: reads a file, and has the client pay it as a [run](tollgate_client::runs).

mod file;
mod report;
mod shifts;
mod totals;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use tollgate_client::runs::{Amend, Run};
use tollgate_ledger::{Key, RunId, Tier, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Refusal, clock};

use self::{file::Sheet, report::Progress};
use super::transfer::NOT_WITH_CSV;
use crate::{exit::Exit, output::Format};

#[derive(clap::Args)]
#[group(id = "payroll", multiple = true, requires = "csv", conflicts_with_all = NOT_WITH_CSV)]
#[command(next_help_heading = "With --csv")]
pub struct Terms {
    /// The wallet that stands for your firm, whichever wallets pay. Give the same one to all your
    /// payrolls. A token that is tied to wallets needs it
    #[arg(long, value_name = "WALLET")]
    owner: Option<WalletId>,
    /// Pay nobody unless the file has so many rows
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Pay nobody unless its amounts have this sum
    #[arg(long, value_name = "SUM")]
    total: Option<u128>,
    /// Check the file against the ledger and report, but change nothing
    #[arg(long)]
    dry_run: bool,
    /// Replace the unpaid rows that the payroll has under this --key. The file must keep every paid row
    #[arg(long)]
    amend: bool,
    /// Pay rows although another payroll has had the same payee, amount and reference
    #[arg(long)]
    again: bool,
    /// How long the sum stays held if the command is interrupted [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    hold_for: Option<Duration>,
}

pub async fn pay(
    (path, from): (&Path, Option<WalletId>),
    (name, tier, terms): (Option<Key>, Tier, Terms),
    remote: &Remote,
    format: Format,
) -> Result<Exit> {
    let latest = Amend::LatestAt(clock::now());
    let name = name.context(
        "name this payroll, as in --key salaries-2027-01, also if the file has a `key` column. \
         Only that can tell a second run of it from the next payroll",
    )?;
    let Sheet { rows, assets } = Sheet::read(path, from, terms.total.is_some())?;
    let Terms { owner, count, total, dry_run, amend, again, hold_for } = terms;
    let usual = Run::new(RunId { owner, name }, rows);
    let (amend, hold_for) = (amend.then_some(latest), hold_for.unwrap_or(usual.hold_for));
    let run = Run { tier, hold_for, count, total, dry_run, amend, again, ..usual };
    run.check().map_err(anyhow::Error::msg)?;

    let client = remote.connect().await?;
    let payers = client.balances(assets.keys().copied()).await.context("cannot read the payers")?;
    for ((&payer, named), wallet) in assets.iter().zip(payers) {
        wallet.map_or(Ok(()), |it| named.check(payer, it.asset))?;
    }
    let result = client.pay_run_with(&run, &Progress::new()).await;
    let error = match result {
        Ok(report) => return Ok(report::print(&run, &report, format)),
        Err(error) => error,
    };
    // These refusals are no verdict on the payroll, which may well have been paid.
    Err(match error.refusal() {
        Some(Refusal::Invalid(_)) => anyhow!("{error}"),
        Some(Refusal::Expired | Refusal::UndatedKey) => anyhow!(
            "{error}. If this payroll has ever run, take its paid rows out before you rename it"
        ),
        Some(Refusal::OutOfRange(None)) if owner.is_none() => {
            anyhow!("a token that is tied to wallets must name one as the payroll's --owner")
        }
        Some(Refusal::OutOfRange(None)) => {
            anyhow!("the token may not read all of this payroll's payers")
        }
        _ => error.into(),
    })
}
