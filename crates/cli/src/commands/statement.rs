//! `tollgate statement`: what entered and left a wallet in a period, with running balances.

use std::{
    io::{self, BufWriter, IsTerminal, Write},
    pin::pin,
    sync::mpsc::{self, Receiver},
    thread,
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde_json::json;
use tollgate_backup::Quoted;
use tollgate_client::Forks;
use tollgate_gateway::api::{Event, Positive, Sum};
use tollgate_ledger::{Period, Signed, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Order, Statement, StatementQuery};

use crate::{
    exit::Exit,
    output::{BOLD, Format, escaped, quoted, rfc3339},
    period::{PeriodArgs, note_if_incomplete},
};

const COLUMNS: &str = "time,type,change,balance,asset,counterparty,id,event,reference";
const PAGES_AHEAD: usize = 4;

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
    let (last_event, closing, is_complete) = (end.next, end.closing, end.is_complete);
    let (forks, (queue, queued)) =
        (client.forks_of(wallet).await?, mpsc::sync_channel(PAGES_AHEAD));
    // The next pages are fetched while one is printed.
    let printing = thread::spawn(move || {
        let out: Box<dyn Write> =
            if csv || format.json { Box::new(io::stdout()) } else { Box::new(anstream::stdout()) };
        let (out, time) = (BufWriter::with_capacity(1 << 16, out), Default::default());
        let is_terminal = io::stdout().is_terminal();
        Printer { out, is_terminal, wallet, end, csv, format, time }.print(&forks, period, queued)
    });
    let fetching = async {
        let mut pages = pin!(client.statement_pages(query));
        while let Some(mut page) = pages.try_next().await? {
            // A period that has not begun lies at the end of the history, which may have moved on.
            if last_event.is_none() {
                page.opening = closing;
            }
            page.next.take_if(|next| Some(*next) > last_event);
            let is_last = page.next.is_none();
            if queue.send(page).is_err() || is_last {
                break;
            }
        }
        anyhow::Ok(())
    };
    let fetched = fetching.await;
    drop(queue);
    printing.join().expect("printing does not panic")?;
    fetched.with_context(whose)?;
    note_if_incomplete(period, is_complete);
    Ok(Exit::Done)
}

struct Printer<W> {
    out: W,
    is_terminal: bool,
    wallet: WalletId,
    /// An empty page at the period's end.
    end: Statement,
    csv: bool,
    format: Format,
    /// The last event's time, and its text. A busy wallet has many events in a millisecond.
    time: (Option<u64>, String),
}

impl<W: Write> Printer<W> {
    /// The closing line follows only a page that has no `next`.
    fn print(
        mut self,
        forks: &Forks,
        period: Period,
        pages: Receiver<Statement>,
    ) -> io::Result<()> {
        for (number, mut page) in pages.into_iter().enumerate() {
            if number == 0 {
                self.heading()?;
                self.balance("opening", period.from_ms, page.opening)?;
            }
            let (wallet, is_last) = (self.wallet, page.next.is_none());
            page.lines
                .retain(|it| Some(it.number) <= self.end.next && it.event.change_of(wallet) != 0);
            Event::of_statement(forks.clone(), wallet, page).try_for_each(|it| self.event(&it))?;
            if is_last {
                self.balance("closing", period.to_ms, self.end.closing)?;
            }
        }
        self.out.flush()
    }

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
    fn balance(&mut self, name: &str, at_ms: Option<u64>, balance: Signed) -> io::Result<()> {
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
        if self.time.0 != event.at_ms {
            self.time = (event.at_ms, event.at_ms.map_or(String::new(), rfc3339));
        }
        let (time, name) = (&self.time.1, event.r#type.name());
        let (id, Sum(balance)) = (&transfer.id.0, event.balance_after.unwrap_or_default());
        let reference = transfer.reference.as_ref().map(|text| &text.0);
        if self.csv {
            let other = other.map_or(String::new(), |it| it.0.to_string());
            let reference = reference.map_or(String::new(), |it| Quoted(it).to_string());
            let reference = if self.is_terminal { escaped(&reference) } else { reference };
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
        let group = transfer.membership.group.as_ref().filter(|_| !self.format.json);
        let group = group.map_or(String::new(), |it| format!(" in the group {}", it.0));
        let text = format_args!(
            "{time}  {name:9}  {change:>+12}  {balance:>12}  {other}  {id}{group}{reference}"
        );
        writeln!(self.out, "{}", self.format.line(event, text))
    }
}
