//! What a payroll prints: each row on standard output, and its progress and sums on standard error.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tollgate_client::runs::{Observer, Report, RowReport, RowState, Run, Stop};
use tollgate_gateway::api::RunRow;

use crate::{
    exit::Exit,
    output::{Format, GREEN, RED, counted, note, say, warn},
};

/// How often progress is written where no bar can be drawn.
const PROGRESS_LINE_EVERY: Duration = Duration::from_secs(2);
const LINES_PER_WRITE: usize = 1_024;

pub struct Progress {
    bar: ProgressBar,
    written_at: Mutex<Instant>,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {pos} of {len}, {eta} left");
        let bar = ProgressBar::new(0).with_style(style.expect("it is a template"));
        Self { bar: bar.with_finish(ProgressFinish::AndClear), written_at: Instant::now().into() }
    }
}

impl Observer for Progress {
    fn progress(&self, step: &'static str, done: usize, count: usize) {
        if done == 1 {
            self.bar.reset();
            self.bar.set_length(count as u64);
            self.bar.set_message(step);
        }
        self.bar.set_position(done as u64);
        let mut written_at = self.written_at.lock().expect("nothing panics with the lock");
        if written_at.elapsed() >= PROGRESS_LINE_EVERY && self.bar.is_hidden() {
            *written_at = Instant::now();
            note(format_args!("{step} {done} of {count}"));
        }
    }
}

/// Prints every row, or only those that have stopped a payroll which has sent none.
pub fn print(run: &Run, report: &Report, format: Format) -> Exit {
    let was_sent = |it: &RowState| matches!(it, RowState::Sent(_));
    let shows_all = report.stop.is_none() || report.rows.iter().any(|it| was_sent(&it.state));
    let is_shown = |(_, row): &(usize, &RowReport)| shows_all || row.state.reason().is_some();
    let shown = Vec::from_iter((1..).zip(&report.rows).filter(is_shown));
    for rows in shown.chunks(LINES_PER_WRITE) {
        let line = |&(number, row): &(usize, &RowReport)| {
            format.line(&RunRow::new(number, row), format_args!("row {number}  {}", describe(row)))
        };
        say(Vec::from_iter(rows.iter().map(line)).join("\n"));
    }
    for row in &report.missing {
        note(format_args!("not in the file  {}", describe(row)));
    }

    // Several payers may hold several assets.
    let has_one_payer = run.rows.iter().all(|row| row.from == run.rows[0].from);
    let sum = |is_counted: &dyn Fn(&RowState) -> bool| {
        let rows = report.rows.iter().filter(|row| is_counted(&row.state));
        let count = counted(rows.clone().count() as u64, "row");
        let sum: u128 = rows.map(|row| u128::from(row.payment.amount.0)).sum();
        if has_one_payer && sum > 0 { format!("{count} of {sum} in all") } else { count }
    };
    let is_earlier = |it: &RowState| it.is_paid() && !was_sent(it);
    let (earlier, unpaid) = (sum(&is_earlier), sum(&|it| !it.is_paid()));
    let exit = exit(run, report);
    if let Some(stop) = &report.stop {
        warn(format_args!("{stop}{}", advice(stop)));
    }
    if run.dry_run && shows_all {
        note(format_args!(
            "dry run, so nothing has changed. To pay: {unpaid}; paid earlier: {earlier}"
        ));
    } else if shows_all {
        let now = sum(&|it| it.is_paid() && was_sent(it));
        note(format_args!(
            "paid now: {now}; paid earlier: {earlier}; not known to be paid: {unpaid}"
        ));
        if exit != Exit::Done && report.stop.is_none() {
            warn("run the same command again to finish. It pays no row twice");
        } else if report.rows.iter().all(|row| is_earlier(&row.state)) {
            warn(
                "nobody was paid now, since every row was paid earlier. A new payroll needs a new --key",
            );
        }
    }
    exit
}

fn describe(row: &RowReport) -> String {
    let RunRow { id, to, status, reason, earlier, .. } = RunRow::new(0, row);
    let style = if row.state.is_paid() { GREEN } else { RED };
    let when = if earlier { " earlier" } else { "" };
    let why = reason.map(|it| format!(": {it}")).unwrap_or_default();
    format!("{style}{status}{when}{style:#}  {}  {} to {}{why}", id.0, row.payment.amount, to.0)
}

fn advice(stop: &Stop) -> &'static str {
    match stop {
        Stop::Differs => {
            ". To replace its unpaid rows with this file's, add --amend. Only a new payroll may have a new --key"
        }
        Stop::StaleAmendment => {
            ". It has changed meanwhile, or that cannot be ruled out. Run this again only if the file is still the latest"
        }
        Stop::NothingToAmend => {
            ". Give the --key and the --owner that the payroll first had. Only if it has paid nobody under any other, leave out --amend"
        }
        Stop::Repeats => {
            ". To finish or correct a payroll, use its own --key. If these are new payments, add --again"
        }
        Stop::Namesake(..) => {
            ". If that is this payroll, give the --owner that it had. If these are new payments, add --again"
        }
        Stop::DiffersFromUnrecorded(_) => {
            ". Run the file as it was first, and then correct it with --amend. If these are new payments, add --again"
        }
        Stop::Contended | Stop::Failed(_) => ". Run the same command again to finish",
        Stop::PaidRowDiffers
        | Stop::KeysTaken
        | Stop::Orphans
        | Stop::Unpayable
        | Stop::Unfunded { .. }
        | Stop::Barred => "",
    }
}

fn exit(run: &Run, report: &Report) -> Exit {
    let any = |is_it: fn(&RowState) -> bool| report.rows.iter().any(|row| is_it(&row.state));
    match &report.stop {
        Some(Stop::Contended | Stop::Failed(_)) | None if any(RowState::is_in_doubt) => {
            Exit::Unknown
        }
        Some(Stop::Failed(error)) if error.retry_after().is_none() => Exit::No,
        Some(Stop::Contended | Stop::Failed(_)) => Exit::NotNow,
        Some(_) => Exit::No,
        None if run.dry_run || report.is_paid() => Exit::Done,
        None if any(
            |it| matches!(it, RowState::Unanswered(error) if error.retry_after().is_some()),
        ) =>
        {
            Exit::NotNow
        }
        None if any(|it| it.reason().is_some()) => Exit::No,
        None => Exit::NotNow,
    }
}
