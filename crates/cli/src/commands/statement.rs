//! `tollgate statement`: what entered and left a wallet in a period, with running balances.

use std::{
    io::{self, BufWriter, Write},
    pin::pin,
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde_json::json;
use tollgate_backup::Quoted;
use tollgate_gateway::api::{Event, Positive, Sum};
use tollgate_ledger::{Amount, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Order, Statement, StatementQuery};

use crate::{
    exit::Exit,
    output::{BOLD, Format, quoted, rfc3339},
    period::{PeriodArgs, note_if_incomplete},
};

const COLUMNS: &str = "time,type,change,balance,asset,counterparty,id,event,reference";

#[derive(clap::Args)]
pub struct Args {
    /// Whose statement
    wallet: WalletId,
    #[command(flatten)]
    period: PeriodArgs,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { wallet, period, csv, format, remote }: Args) -> Result<Exit> {
    let (period, client) = (period.period()?, remote.connect().await?);
    let (query, whose) =
        (StatementQuery::new(wallet, period, Order::Oldest), || format!("wallet {wallet}"));
    // The end is fixed first, or the statement of a busy wallet might never reach it.
    let end = client.statement(StatementQuery { order: Order::Newest, limit: 0, ..query });
    let end = end.await.with_context(whose)?;
    let mut printer =
        Printer { out: BufWriter::new(anstream::stdout()), wallet, end: &end, csv, format };
    let (mut pages, mut is_first) = (pin!(client.statement_pages(query)), true);
    while let Some(mut page) = pages.try_next().await.with_context(whose)? {
        if std::mem::take(&mut is_first) {
            printer.heading()?;
            // A period that has not begun lies at the end of the history, which may have moved on.
            let opening = if end.next.is_some() { page.opening } else { end.closing };
            printer.balance("opening", period.from_ms, opening)?;
        }
        let is_last = page.next > end.next;
        page.lines.retain(|it| Some(it.number) <= end.next && it.event.change_of(wallet) != 0);
        Event::of_statement(client.shard_of(wallet), wallet, page)
            .try_for_each(|it| printer.event(&it))?;
        if is_last {
            break;
        }
    }
    printer.balance("closing", period.to_ms, end.closing)?;
    printer.out.flush()?;
    note_if_incomplete(period, end.is_complete);
    Ok(Exit::Done)
}

struct Printer<'a, W> {
    out: W,
    wallet: WalletId,
    /// An empty page at the period's end.
    end: &'a Statement,
    csv: bool,
    format: Format,
}

impl<W: Write> Printer<'_, W> {
    fn heading(&mut self) -> io::Result<()> {
        if self.csv {
            writeln!(self.out, "{COLUMNS}")
        } else if self.format.json {
            Ok(())
        } else {
            let asset = self.end.asset.named().map_or(String::new(), |it| format!(", in {it}"));
            writeln!(self.out, "{BOLD}wallet {}{asset}{BOLD:#}", self.wallet)
        }
    }

    /// Prints the balance at one end of the period.
    fn balance(&mut self, name: &str, at_ms: Option<u64>, balance: Amount) -> io::Result<()> {
        let (time, asset) = (at_ms.map_or(String::new(), rfc3339), self.end.asset);
        if self.csv {
            return writeln!(self.out, "{time},{name},,{balance},{asset},,,,");
        }
        let json = json!({
            "type": name,
            "wallet": Positive::from(self.wallet),
            "asset": asset.named(),
            "balance": Sum::from(balance),
            "at_ms": at_ms,
            "complete": self.end.is_complete,
        });
        let text = format_args!("{time:24}  {name:9}  {:12}  {BOLD}{balance:>12}{BOLD:#}", "");
        writeln!(self.out, "{}", self.format.line(&json, text))
    }

    fn event(&mut self, event: &Event) -> io::Result<()> {
        let (transfer, own) = (&event.transfer, Some(self.wallet.into()));
        let change = if event.debit == own { -transfer.amount.0 } else { transfer.amount.0 };
        let other = if transfer.from == own { transfer.to } else { transfer.from };
        let (time, name) = (event.at_ms.map_or(String::new(), rfc3339), event.r#type.name());
        let (id, Sum(balance)) = (&transfer.id.0, event.balance_after.unwrap_or_default());
        let reference = transfer.reference.as_ref().map(|text| &text.0);
        if self.csv {
            let other = other.map_or(String::new(), |it| it.0.to_string());
            let reference = reference.map_or(String::new(), |it| Quoted(it).to_string());
            let (asset, number) = (self.end.asset, event.number.unwrap_or_default());
            return writeln!(
                self.out,
                "{time},{name},{change},{balance},{asset},{other},{id},{number},{reference}"
            );
        }
        let other = match (other, change < 0) {
            (Some(other), true) => format!("to {}", other.0),
            (Some(other), false) => format!("from {}", other.0),
            (None, true) => "redeemed".into(),
            (None, false) => "issued".into(),
        };
        let reference = reference.map_or(String::new(), |it| format!("  {}", quoted(it.as_str())));
        let text = format_args!(
            "{time}  {name:9}  {change:>+12}  {balance:>12}  {other}  {id}{reference}"
        );
        writeln!(self.out, "{}", self.format.line(event, text))
    }
}
