//! `tollgate transfer --csv`: many payments from a file. `docs/payroll.md` says what it promises.
//!
//! It keeps nothing on this machine. Each run finds out from the ledger which rows are paid (`survey`),
//! and whether the others may repeat a payment under another key (`ambiguity`). It then holds their sum
//! (`holds`), and captures each of them from its payer's hold (`pay`).
//!
//! A row has a fixed series of `keys`, and goes on to the next only once the last has failed for good.
//! So at most one of them ever pays, however many runs there are, and even if they overlap.
//!
//! Each run pays from a hold of its own, which takes over that of the run before in one step (`payer`).
//! That hold never shrinks, and only a file that is known to have all its rows releases it (`claims`).
//! No row is paid while any other hold could pay it under another ID (`rivals`).
//! Each payer's holds name another, so a run finds the payers that have left the file (`ring`).

mod ambiguity;
mod claims;
mod file;
mod history;
mod holds;
mod keys;
mod label;
mod old_holds;
mod parking;
mod pay;
mod payees;
mod payer;
mod recent;
mod report;
mod ring;
mod rivals;
mod shifts;
mod survey;
mod totals;
mod tries;

use std::{
    collections::{BTreeMap, HashSet},
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::coop::unconstrained;
use tollgate_client::{Client, Effect, Error};
use tollgate_ledger::{Key, Reason, Status, Tier, Transfer, TransferId, WalletId};

use self::{
    payer::{Payer, Secured},
    report::Progress,
    rivals::Watch,
};
use crate::{
    exit::{self, Declined, Exit},
    output::{Format, warn},
};

/// How many requests are under way at once. A connection's share of a leader's budget holds that many.
const WINDOW: usize = 4_096;
/// How often a run starts over with no more rows paid, before it gives up.
const RESTARTS_MAX: u32 = 8;
/// How often it lets other payrolls finish first, which does not count as starting over.
const TURNS_MAX: u32 = 64;
/// Another run is taken to have ended once its hold has not changed for so long.
const QUIET: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Payroll {
    /// None if each row has its own key.
    name: Option<Key>,
    /// In the file's order.
    rows: Vec<Row>,
    payers: BTreeMap<WalletId, Payer>,
    /// Whether the ledger has told what became of every row. Until then no sum is known.
    is_surveyed: bool,
    /// One for each wallet that the last survey has read.
    watches: Vec<Watch>,
    /// Payers of the runs that have overlapped with this one, and of those that may have ended its holds.
    neighbours: HashSet<WalletId>,
    overtakers: HashSet<WalletId>,
    /// Idle holds that stop nothing: those of version 17, and any that the user has overruled.
    abandoned: HashSet<TransferId>,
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
    /// Whether the last of those was cancelled.
    was_cancelled: bool,
    /// Whether its payee was seen to be able to take it.
    is_payee_checked: bool,
    /// The hold that an earlier run has paid it from.
    paid_from: Option<Key>,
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
    /// Its key has failed, and the next in its series is the own key of the row with this number.
    KeyTaken(usize),
    /// It is not sent, because it may be this earlier payment under another key.
    Ambiguous(Box<Transfer>),
    /// It is not sent, because whoever cancelled its key may have paid it under another.
    Cancelled,
    /// It is unpaid, and a retention has since barred the payroll's keys.
    Undated,
    Unanswered(Box<Error>),
}

/// How a payroll is paid.
pub struct Terms {
    pub tier: Tier,
    pub hold_for: Duration,
    pub pays_ambiguous: bool,
}

impl Payroll {
    pub async fn run(mut self, client: &Client, terms: Terms, format: Format) -> Result<Exit> {
        self.form_ring();
        let result = self.settle(client, &terms).await;
        if result.is_err() || self.rows.iter().any(|row| row.is_due() || row.stops_all()) {
            self.release_unused(client).await;
        }
        let exit = self.report(format, result.is_ok());
        let Err(error) = result else { return Ok(exit) };
        if !self.rows.iter().any(Row::is_sent) {
            return Err(error);
        }
        // The error's own code speaks only of the request that failed, and not of the rows sent before it.
        Ok(match (exit, exit::report(&error)) {
            (Exit::NotNow, Exit::No) => Exit::No,
            _ => exit,
        })
    }

    /// Goes on under new holds if one has ended early, for as long as more rows get paid.
    async fn settle(&mut self, client: &Client, terms: &Terms) -> Result<()> {
        let (mut paid_before, mut restarts, mut turns) = (0, 0, 0);
        loop {
            let began = Instant::now();
            if !self.survey(client, terms).await? {
                return Ok(());
            }
            let paid = self.rows.iter().filter(|row| row.is_paid()).count();
            restarts = if paid > paid_before { 0 } else { restarts + 1 };
            paid_before = paid;
            if restarts > RESTARTS_MAX {
                break;
            }
            // Another run pays nothing while it surveys, which takes it about as long as it took this one.
            let quiet = QUIET + 2 * began.elapsed();
            let mut secured = match self.secure(client, terms.hold_for, quiet).await {
                // The money that is missing may be held for these very rows, under another least key.
                Err(error)
                    if error.is::<Declined>()
                        && self.name.is_none()
                        && self.is_forestalled(client).await? =>
                {
                    self.release_unused(client).await;
                    Secured::SurveyAgain
                }
                secured => secured?,
            };
            if secured == Secured::Held {
                secured = self.record_ring(client).await?;
            }
            if secured == Secured::Held {
                secured = self.await_rivals(client, terms, quiet).await?;
            }
            match secured {
                Secured::Held => {
                    self.pay(client, terms.tier).await?;
                    if !self.resume() {
                        self.release_finished(client).await;
                        return Ok(());
                    }
                    self.note_overtakers(client).await?;
                }
                Secured::NextTurn if turns < TURNS_MAX => (turns, restarts) = (turns + 1, 0),
                Secured::NextTurn | Secured::SurveyAgain => {}
            }
        }
        warn("another run of this payroll is under way, or its holds keep ending early");
        Ok(())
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

    fn is_sent(&self) -> bool {
        matches!(self.state, State::Sent(_) | State::Unanswered(_))
    }

    /// Whether no row may be sent while this one is as it is.
    fn stops_all(&self) -> bool {
        match self.state {
            State::Unpayable(_)
            | State::Conflict(_)
            | State::KeyTaken(_)
            | State::Ambiguous(_)
            | State::Cancelled
            | State::Undated => true,
            State::Due | State::Earlier(_) | State::Sent(_) | State::Unanswered(_) => false,
        }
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
