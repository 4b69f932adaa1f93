//! `tollgate transfer --csv`: many payments from a file. `docs/payroll.md` says what it promises.
//!
//! It keeps nothing on this machine. Each run finds out from the ledger which rows are paid (`survey`),
//! holds the sum of the others (`holds`), and captures each of them from its payer's hold (`pay`).
//!
//! A row has a fixed series of `keys`, and goes on to the next only once the last has failed for good.
//! So at most one of them ever pays, however many runs there are, and even if they overlap.

mod file;
mod history;
mod holds;
mod keys;
mod pay;
mod report;
mod survey;

use std::{
    cell::Cell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::coop::unconstrained;
use tollgate_client::{Client, Effect, Error, Outcome};
use tollgate_ledger::{Key, Reason, Reference, Status, Tier, Transfer, TransferId, WalletId};

use self::report::Progress;
use crate::{exit::Exit, output::Format};

/// How many requests are under way at once. A connection's share of a leader's budget holds that many.
const WINDOW: usize = 4_096;

pub struct Payroll {
    /// None if each row has its own key.
    name: Option<Key>,
    /// In the file's order.
    rows: Vec<Row>,
    payers: BTreeMap<WalletId, Payer>,
}

struct Row {
    /// From 1, below the header.
    number: usize,
    /// Under the first of its keys.
    payment: Transfer,
    /// Whether its key depends on other rows, which have the same payer and payee.
    is_repeat: bool,
    /// How many of its keys are known to have failed before the present one.
    failed: u32,
    state: State,
}

enum State {
    Due,
    /// An earlier run has paid it.
    Earlier(Status),
    /// This run has sent it.
    Sent(Status),
    /// It is not sent, because its payee could not take it.
    Unpayable(Reason),
    /// Its key has paid this other transfer.
    Conflict(Box<Transfer>),
    Unanswered(Box<Error>),
}

struct Payer {
    /// What its holds are named after, and the reference that they have.
    name: Key,
    reference: Reference,
    /// How many holds all runs have asked for, and the last of them.
    holds: u32,
    hold: Option<Box<Outcome>>,
    /// When the first of them was granted, and whether any has paid a row.
    granted_at_ms: Option<u64>,
    has_paid: bool,
    /// Set once the rest of its rows would only fail as the last one did.
    is_halted: Cell<bool>,
}

/// How a payroll is paid.
pub struct Terms {
    pub tier: Tier,
    pub hold_for: Duration,
}

impl Payroll {
    pub async fn run(mut self, client: &Client, terms: Terms, format: Format) -> Result<Exit> {
        let result = self.settle(client, &terms).await;
        let exit = self.report(format, terms.tier, result.is_ok());
        result.map(|()| exit)
    }

    /// Goes on under new holds if one has ended early, for as long as that gets more rows paid.
    async fn settle(&mut self, client: &Client, terms: &Terms) -> Result<()> {
        let mut paid_before = None;
        loop {
            self.find_holds(client).await?;
            if !self.survey(client, terms.tier).await? {
                return Ok(());
            }
            self.secure(client, terms.hold_for).await?;
            self.pay(client, terms.tier).await?;
            let paid = Some(self.rows.iter().filter(|row| row.is_paid()).count());
            if paid == paid_before || !self.resume() {
                self.release(client, |row| matches!(row.state, State::Unanswered(_))).await;
                return Ok(());
            }
            paid_before = paid;
        }
    }
}

impl Row {
    fn payer(&self) -> WalletId {
        self.payment.id.wallet
    }

    fn payee(&self) -> WalletId {
        self.payment.payee().expect("it is a plain payment")
    }

    /// The ID with its present key.
    fn id(&self) -> TransferId {
        TransferId { wallet: self.payer(), key: keys::of_try(&self.payment.id.key, self.failed) }
    }

    fn is_due(&self) -> bool {
        matches!(self.state, State::Due)
    }

    fn is_paid(&self) -> bool {
        matches!(&self.state, State::Earlier(status) | State::Sent(status) if status.reason().is_none())
    }
}

/// Does `work` for each of `items`, a window's worth at once, until one fails.
async fn for_each<T>(
    label: &'static str,
    items: impl Iterator<Item = T>,
    work: impl AsyncFn(T) -> Result<()>,
) -> Result<()> {
    let items = Vec::from_iter(items);
    let progress = Progress::new(label, items.len());
    // Tokio's budget would have all the requests polled again after every hundred or so.
    let step = |item| unconstrained(async { work(item).await.map(|()| progress.advance()) });
    stream::iter(items).map(Ok).try_for_each_concurrent(WINDOW, step).await
}

/// Makes a request again while it fails for a reason that may pass, for about one more deadline.
async fn patiently<T>(
    client: &Client,
    ask: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let (mut end, mut effect) = (None, Effect::None);
    loop {
        let error = match ask().await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        if error.effect == Effect::Unknown {
            effect = Effect::Unknown;
        }
        let end = *end.get_or_insert_with(|| Instant::now() + client.deadline());
        match error.retry_after().filter(|&pause| Instant::now() + pause < end) {
            Some(pause) => tokio::time::sleep(pause).await,
            None => return Err(Error { effect, ..error }),
        }
    }
}
