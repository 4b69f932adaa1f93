//! What a payroll prints: each row on standard output, and its progress and sums on standard error.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tollgate_client::Effect;
use tollgate_gateway::api::{Positive, Sum, Text};
use tollgate_ledger::{Tier, TransferId};

use super::{Payroll, Row, State};
use crate::{
    exit::Exit,
    output::{Format, GREEN, RED, counted, movement, note, say, warn},
};

/// How often progress is written where no bar can be drawn.
const PROGRESS_LINE_EVERY: Duration = Duration::from_secs(2);
const LINES_PER_WRITE: usize = 1_024;

pub struct Progress {
    bar: ProgressBar,
    written_at: Cell<Instant>,
}

impl Progress {
    pub fn new(label: &'static str, count: usize) -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {pos} of {len}, {eta} left");
        let bar = ProgressBar::new(count as u64).with_style(style.expect("it is a template"));
        let bar = if bar.is_hidden() { ProgressBar::hidden() } else { bar };
        bar.set_length(count as u64);
        Self { bar: bar.with_message(label), written_at: Instant::now().into() }
    }

    pub fn advance(&self) {
        let bar = &self.bar;
        bar.inc(1);
        if self.written_at.get().elapsed() >= PROGRESS_LINE_EVERY {
            self.written_at.set(Instant::now());
            if bar.is_hidden() {
                note(format_args!(
                    "{} {} of {}",
                    bar.message(),
                    bar.position(),
                    bar.length().unwrap_or(0)
                ));
            }
        }
    }
}

#[derive(Serialize)]
struct RowReport {
    row: usize,
    id: Text<TransferId>,
    from: Positive,
    to: Positive,
    amount: Sum,
    status: &'static str,
    reason: Option<String>,
    /// Whether it was paid before this run.
    earlier: bool,
}

impl Row {
    fn line(&self, format: Format) -> String {
        let (status, reason) = match &self.state {
            State::Due => ("unpaid", None),
            State::Earlier(it) | State::Sent(it) => {
                (it.name(), it.reason().map(|it| it.name().into()))
            }
            State::Unpayable(reason) => ("unpaid", Some(reason.name().into())),
            State::Conflict(other) => (
                "conflict",
                Some(format!("its key has paid {}", movement(&(**other).clone().into()))),
            ),
            State::KeyTaken(owner) => (
                "conflict",
                Some(format!(
                    "its own key has failed, and this one is row {owner}'s; give it another"
                )),
            ),
            State::Ambiguous(other) => (
                "ambiguous",
                Some(format!("{} has paid {}", other.id, movement(&(**other).clone().into()))),
            ),
            State::Undated => (
                "unpaid",
                Some(
                    "the retention needs a UUIDv7; put only such rows in a file with new keys"
                        .into(),
                ),
            ),
            State::Cancelled => ("ambiguous", Some("its last key was cancelled".into())),
            State::Unanswered(_) if self.state.is_overtaken() => {
                ("unknown", Some("another run has used its key".into()))
            }
            State::Unanswered(error) if error.effect == Effect::None => {
                ("unpaid", Some(error.to_string()))
            }
            State::Unanswered(error) => ("unknown", Some(error.to_string())),
        };
        let (row, id, amount) = (self.number, self.id(), self.payment.amount);
        let (from, to, earlier) =
            (self.payer(), self.payee(), matches!(self.state, State::Earlier(_)));
        if format.json {
            let (id, from, to, amount) = (Text(id), from.into(), to.into(), amount.into());
            return format
                .line(&RowReport { row, id, from, to, amount, status, reason, earlier }, "");
        }
        let style = if self.is_paid() { GREEN } else { RED };
        let (when, why) =
            (if earlier { " earlier" } else { "" }, reason.map(|it| format!(": {it}")));
        format!(
            "row {row}  {style}{status}{when}{style:#}  {id}  {amount} to {to}{}",
            why.unwrap_or_default()
        )
    }

    fn exit(&self) -> Exit {
        match &self.state {
            State::Earlier(status) if !status.satisfies(Tier::Safe) => Exit::Unknown,
            State::Unanswered(error) if error.effect == Effect::Unknown => Exit::Unknown,
            State::Unanswered(error) if error.retry_after().is_some() => Exit::NotNow,
            State::Unanswered(_) if self.state.is_overtaken() => Exit::Unknown,
            State::Sent(_) if self.state.is_overtaken() => Exit::NotNow,
            // Whichever row has stopped it says why.
            State::Due => Exit::Done,
            _ => Exit::unless(self.is_paid()),
        }
    }
}

impl Payroll {
    /// Prints every row. If the run has sent none, and has failed or has found rows that stop it, it
    /// prints only those.
    pub(super) fn report(&self, format: Format, has_ended: bool) -> Exit {
        let is_stopped = self.rows.iter().any(Row::stops_all);
        let shows_all = has_ended && !is_stopped || self.rows.iter().any(Row::is_sent);
        let shown = Vec::from_iter(self.rows.iter().filter(|row| shows_all || row.stops_all()));
        for rows in shown.chunks(LINES_PER_WRITE) {
            say(Vec::from_iter(rows.iter().map(|row| row.line(format))).join("\n"));
        }

        let sum = |is_counted: fn(&Row) -> bool| {
            let amounts = self
                .rows
                .iter()
                .filter(|row| is_counted(row))
                .map(|row| u128::from(row.payment.amount.0));
            let (rows, sum) =
                (counted(amounts.clone().count() as u64, "row"), amounts.sum::<u128>());
            // Several payers may hold several assets.
            if self.payers.len() == 1 && sum > 0 { format!("{rows} of {sum} in all") } else { rows }
        };
        let is_earlier = |row: &Row| matches!(row.state, State::Earlier(_));
        let now = sum(|row| row.is_paid() && matches!(row.state, State::Sent(_)));
        let (earlier, unpaid) = (sum(is_earlier), sum(|row| !row.is_paid()));
        if self.is_surveyed {
            note(format_args!(
                "paid now: {now}; paid earlier: {earlier}; not known to be paid: {unpaid}"
            ));
        }

        let exits = [Exit::Unknown, Exit::NotNow, Exit::No];
        let exit = exits.into_iter().find(|&it| self.rows.iter().any(|row| row.exit() == it));
        let exit = exit.or(self.rows.iter().any(Row::is_due).then_some(Exit::NotNow));
        let keys = if self.name.is_some() { "a new --key" } else { "new keys" };
        if self.rows.iter().any(|row| matches!(row.state, State::Conflict(_))) {
            warn(format_args!(
                "no more is paid while a row differs from what its key has paid. Put the row back as it \
                 was. Only a new payroll may have {keys}, since every row is then paid again"
            ));
        } else if self
            .rows
            .iter()
            .any(|row| matches!(row.state, State::Ambiguous(_) | State::Cancelled))
        {
            warn(
                "no more is paid, since these rows may repeat earlier payments: a paid row has left \
                 the file or has another payer, a key was cancelled or renamed, or the file has changed between --key and \
                 a `key` column. Put it back as it was, take these rows out, or pay them as well \
                 with --pay-ambiguous",
            );
        } else if is_stopped {
            warn("no more is paid until every row can be paid");
        } else if exit.is_some() && shows_all {
            warn("run the same command again to finish. It pays no row twice");
        } else if self.rows.iter().all(is_earlier) {
            warn(format_args!(
                "nobody was paid now, since every row was paid earlier. A new payroll needs {keys}"
            ));
        }
        exit.unwrap_or(Exit::Done)
    }
}
