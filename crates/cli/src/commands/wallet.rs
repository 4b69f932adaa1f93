//! `tollgate wallet`: open, show, close, freeze, bound, history.

use std::{io::ErrorKind, ops::RangeInclusive, str::FromStr};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tollgate_client::{Client, Effect, Error};
use tollgate_gateway::api;
use tollgate_ledger::{Amount, Asset, Period, Reference, WalletId};
use tollgate_wire::{Balance, BoundsChange, Order, Refusal, StatementQuery};

use crate::{
    exit::Exit,
    output::{BOLD, Format, counted, print_lines, warn},
    period::PeriodArgs,
};

/// How many wallets of a range are in memory at once.
const CHUNK: usize = 1_000_000;
/// How many are being frozen or bounded at once. One connection's share of a leader's budget holds that many.
const CHANGES_MAX: usize = 256;
const HISTORY_PAGE: usize = 1_000;

pub type Args = super::Group<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open wallets. Opening one twice changes nothing
    Open {
        #[command(flatten)]
        wallets: Wallets,
        /// What they hold, for life, such as EUR. Without it they have the default asset
        #[arg(long)]
        asset: Option<Asset>,
    },
    /// Show final, reserved, pending and held value
    Show(Wallets),
    /// Close empty wallets, for good
    Close(Wallets),
    /// Stop wallets from paying. They can still be paid
    Freeze(Wallets),
    /// Let frozen wallets pay again
    Unfreeze(Wallets),
    /// Set the floor or the ceiling of wallets. What is not given stays as it is
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Bound {
        #[command(flatten)]
        wallets: Wallets,
        /// The least that a payment may leave. Below zero it is an overdraft
        #[arg(long, group = "change", allow_negative_numbers = true)]
        min: Option<i64>,
        /// The most that a payment may bring a wallet to, or `none`
        #[arg(long, group = "change", allow_negative_numbers = true)]
        max: Option<Ceiling>,
    },
    /// List a wallet's committed events, newest first
    History {
        /// Which wallet
        wallet: WalletId,
        /// How many events at most
        #[arg(long, default_value_t = 20)]
        limit: usize,
        /// Only the events whose reference is exactly this
        #[arg(long, value_name = "TEXT")]
        reference: Option<Reference>,
        #[command(flatten)]
        period: PeriodArgs,
    },
}

#[derive(clap::Args)]
pub struct Wallets {
    /// Numbers such as 7, or ranges such as 100-199
    #[arg(required = true, value_name = "WALLETS")]
    spans: Vec<Span>,
}

#[derive(Clone)]
pub struct Ceiling(Option<Amount>);

impl FromStr for Ceiling {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let max = (text != "none").then(|| text.parse().map(Amount)).transpose();
        max.map(Self).context("a ceiling is a whole number from 0, or `none`")
    }
}

#[derive(Clone)]
struct Span(RangeInclusive<u64>);

impl FromStr for Span {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let (first, last): (WalletId, WalletId) = (first.parse()?, last.parse()?);
        ensure!(first <= last, "a range goes upward");
        Ok(Self(first.get()..=last.get()))
    }
}

impl Wallets {
    fn chunks(self, size: usize) -> impl Iterator<Item = Vec<WalletId>> {
        let mut all = self.spans.into_iter().flat_map(|span| span.0).filter_map(WalletId::new);
        std::iter::repeat_with(move || all.by_ref().take(size).collect::<Vec<_>>())
            .take_while(|chunk| !chunk.is_empty())
    }
}

pub async fn run(Args { command, format, remote }: Args) -> Result<Exit> {
    let client = remote.connect().await?;
    match command {
        Command::Open { wallets, asset } => {
            open(&client, wallets, asset.unwrap_or_default(), format).await
        }
        Command::Show(wallets) => show(&client, wallets, format).await,
        Command::Close(wallets) => close(&client, wallets, format).await,
        Command::Freeze(wallets) => change(wallets, format, |id| client.set_frozen(id, true)).await,
        Command::Unfreeze(wallets) => {
            change(wallets, format, |id| client.set_frozen(id, false)).await
        }
        Command::Bound { wallets, min, max } => {
            let bounds = BoundsChange { min, max: max.map(|it| it.0) };
            change(wallets, format, |id| client.set_bounds(id, bounds)).await
        }
        Command::History { wallet, limit, reference, period } => {
            history(&client, wallet, (period.period()?, reference), limit, format).await
        }
    }
}

async fn open(client: &Client, wallets: Wallets, asset: Asset, format: Format) -> Result<Exit> {
    let (mut count, mut created, mut id, mut exit) = (0, 0, None, Exit::Done);
    for chunk in wallets.chunks(CHUNK) {
        let opened = client.open_as(chunk.iter().copied(), asset).await;
        let opened = opened.map_err(|error| not_opened(error, created > 0))?;
        for wallet in &opened.closed {
            warn(format_args!("wallet {wallet} was closed, which is for good"));
            exit = Exit::No;
        }
        count += chunk.len() - opened.closed.len();
        created += opened.created;
        id = matches!((count, chunk.len()), (1, 1)).then(|| chunk[0].into());
    }
    let text = format!("{} open", counted(count as u64, "wallet"));
    format.report(&api::Opened::new(id, count, created), text);
    Ok(exit)
}

fn not_opened(error: Error, has_opened_some: bool) -> anyhow::Error {
    const PARTLY: &str = "some of the wallets may be open, but not all";
    if error.effect == Effect::None && !has_opened_some {
        return error.into();
    }
    // To send it again would not get all of them open, so the answer is no.
    let is_lasting = error.refusal().is_some() && error.retry_after().is_none();
    let effect = if is_lasting { Effect::None } else { Effect::Unknown };
    anyhow::Error::new(Error { effect, ..error }).context(PARTLY)
}

async fn show(client: &Client, wallets: Wallets, format: Format) -> Result<Exit> {
    let mut exit = Exit::Done;
    for chunk in wallets.chunks(CHUNK) {
        let balances = client.balances(chunk.iter().copied()).await?;
        let mut wallets = chunk.into_iter().zip(balances).peekable();
        while wallets.peek().is_some() {
            let found = std::iter::from_fn(|| {
                let (wallet, balance) = wallets.next_if(|(_, balance)| balance.is_some())?;
                let text = describe(wallet, balance.as_ref()?);
                Some(format.line(&api::Wallet::new(wallet, balance?), text))
            });
            match print_lines(found) {
                // Nobody reads on, but the exit code must still say whether any wallet is missing.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
                printed => printed?,
            }
            while let Some((wallet, _)) = wallets.next_if(|(_, balance)| balance.is_none()) {
                warn(format_args!("there is no wallet {wallet}; `tollgate wallet open` makes it"));
                exit = Exit::No;
            }
        }
    }
    Ok(exit)
}

fn describe(wallet: WalletId, balance: &Balance) -> String {
    let Balance { bounds, reserved, pending, depends_on, closed, held, frozen, asset, .. } =
        balance;
    let total = asset.with_amount(balance.signed());
    if *closed {
        return format!("wallet {wallet}  closed");
    }
    let mut head = format!(
        "wallet {wallet}  final {BOLD}{total}{BOLD:#}  reserved {reserved}  pending {pending}"
    );
    if !held.is_zero() {
        head += &format!("  held {held}");
    }
    if bounds.min != 0 {
        head += &format!("  min {}", bounds.min);
    }
    if let Some(max) = bounds.max {
        head += &format!("  max {max}");
    }
    if *frozen {
        head += "  frozen";
    }
    depends_on.iter().fold(head, |text, id| format!("{text}\n  depends on {id}"))
}

async fn close(client: &Client, wallets: Wallets, format: Format) -> Result<Exit> {
    for wallet in wallets.chunks(CHUNK).flatten() {
        // To be refused as overloaded would tell a script that no wallet at all has been closed.
        let reply = client.close_patiently(wallet).await;
        reply.with_context(|| format!("cannot close wallet {wallet}"))?;
        let closed = api::Closed { id: wallet.into(), closed: true };
        format.report(&closed, format_args!("wallet {wallet}  closed"));
    }
    Ok(Exit::Done)
}

/// Makes one change to each wallet, and prints the wallets as they then are.
async fn change<F: Future<Output = Result<Balance, Error>>>(
    wallets: Wallets,
    format: Format,
    change: impl Fn(WalletId) -> F,
) -> Result<Exit> {
    let (mut exit, mut may_have_changed) = (Exit::Done, false);
    for chunk in wallets.chunks(CHANGES_MAX) {
        let results = join_all(chunk.iter().copied().map(&change)).await;
        let mut failure = None;
        for (wallet, result) in chunk.into_iter().zip(results) {
            match result {
                Ok(balance) if !balance.closed => {
                    let text = describe(wallet, &balance);
                    format.report(&api::Wallet::new(wallet, balance), text);
                    may_have_changed = true;
                }
                Err(error) if error.refusal() != Some(&Refusal::NotFound) => {
                    may_have_changed |= error.effect == Effect::Unknown;
                    failure.get_or_insert((wallet, error));
                }
                Ok(_) | Err(_) => {
                    warn(format_args!("wallet {wallet} is not open"));
                    exit = Exit::No;
                }
            }
        }
        if let Some((wallet, error)) = failure {
            // One wallet's refusal must not tell a script that no wallet has changed.
            let effect = if may_have_changed { Effect::Unknown } else { error.effect };
            return Err(Error { effect, ..error })
                .context(format!("cannot change wallet {wallet}"));
        }
    }
    Ok(exit)
}

async fn history(
    client: &Client,
    wallet: WalletId,
    (period, reference): (Period, Option<Reference>),
    limit: usize,
    format: Format,
) -> Result<Exit> {
    let (mut from, mut left) = (None, limit);
    while left > 0 {
        let limit = left.min(HISTORY_PAGE) as u16;
        let query = StatementQuery { wallet, period, order: Order::Newest, from, limit };
        let page = client.search(query, reference.as_ref()).await;
        let page = page.with_context(|| format!("wallet {wallet}"))?;
        left = if page.next.is_some() { left.saturating_sub(page.lines.len()) } else { 0 };
        from = page.next;
        let forks = client.forks_of(wallet).await?;
        print_lines(api::Event::of_statement(forks, wallet, page).map(|it| format.event(&it)))?;
    }
    Ok(Exit::Done)
}
