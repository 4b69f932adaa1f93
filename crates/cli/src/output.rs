//! Printing, for people and as JSON. The JSON is the gateway's, so a script needs to learn one.

use std::{
    fmt::Display,
    io::{self, Write},
};

use anstyle::{AnsiColor, Style};
use serde::Serialize;
use tollgate_client::Outcome;
use tollgate_gateway::api::{self, EventType};
use tollgate_ledger::{Asset, AssetTotals, HoldEnd, Leg, PartId, Status};

use crate::exit::Exit;

pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const RED: Style = AnsiColor::Red.on_default().bold();
pub const GREEN: Style = AnsiColor::Green.on_default();
pub const YELLOW: Style = AnsiColor::Yellow.on_default();

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print JSON, one object a line
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Prints `json` or `text`, whichever was asked for. Colours go only to a terminal.
    pub fn print(self, json: &impl Serialize, text: impl Display) -> io::Result<()> {
        writeln!(anstream::stdout(), "{}", self.line(json, text))
    }

    /// Prints a verdict, or what a command has changed. That stands whether or not anybody reads
    /// it, so a failure to print neither stops the command nor changes its exit code.
    pub fn report(self, json: &impl Serialize, text: impl Display) {
        say(self.line(json, text));
    }

    /// The line that [`print`](Self::print) would print.
    pub fn line(self, json: &impl Serialize, text: impl Display) -> String {
        if !self.json {
            return text.to_string();
        }
        // JSON may leave some control codes as they are, and a terminal would obey them.
        let mut line = serde_json::to_string(json).expect("it is JSON");
        while let Some(code) = line.chars().find(|&it| steers_terminal(it)) {
            line = line.replace(code, &format!("\\u{:04x}", u32::from(code)));
        }
        line
    }

    /// Prints how far a transfer has got, and says whether that is good news.
    pub fn outcome(self, outcome: &Outcome) -> Exit {
        if outcome.transfer.is_hold() {
            say(self.hold(outcome));
        } else {
            self.report(&api::Outcome::from(outcome.clone()), describe(outcome));
        }
        Exit::unless(outcome.status.reason().is_none())
    }

    /// The text for what has become of a hold.
    pub fn hold(self, outcome: &Outcome) -> String {
        self.line(&api::Hold::from(outcome.clone()), describe_hold(outcome))
    }

    /// The line for a step in a transfer's life.
    pub fn event(self, event: &api::Event) -> String {
        if self.json {
            return self.line(event, "");
        }
        let style = match event.r#type {
            EventType::Completed | EventType::Credited => GREEN,
            EventType::Tentative | EventType::Pending | EventType::Debited | EventType::Held => {
                YELLOW
            }
            EventType::Released | EventType::Counted => DIM,
            _ => RED,
        };
        let why = match (&event.caused_by, &event.reason) {
            (Some(cause), _) => format!(", because of {}", cause.0),
            (None, Some(reason)) => format!(", {reason}"),
            (None, None) => {
                event.refundable.map(|it| format!(", {} left to refund", it.0)).unwrap_or_default()
            }
        };
        let (time, name, id) = (time(event.at_ms), event.r#type.name(), &event.transfer.id.0);
        let movement = movement(&event.transfer);
        let by = event
            .requester
            .by
            .as_ref()
            .map(|name| format!("  {DIM}by {}{DIM:#}", printable(name)))
            .unwrap_or_default();
        self.line(
            event,
            format_args!("{time}  {style}{name:9}{style:#}  {id}  {movement}{why}{by}"),
        )
    }
}

/// Prints lines in few writes, where [`Format::print`] would make one for each.
pub fn print_lines(lines: impl IntoIterator<Item = String>) -> io::Result<()> {
    let mut out = io::BufWriter::with_capacity(64 << 10, anstream::stdout());
    lines.into_iter().try_for_each(|line| writeln!(out, "{line}"))?;
    out.flush()
}

/// Whether a character moves the cursor, breaks the line, or changes the direction of the text.
pub fn steers_terminal(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// `text`, with an escape such as `\u{d}` for each character that would steer a terminal.
pub fn escaped(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if steers_terminal(character) {
            safe.extend(character.escape_unicode());
        } else {
            safe.push(character);
        }
    }
    safe
}

/// A token's name, or text that has one. A thief chooses the names of the tokens that it makes, and
/// could erase them from a terminal.
pub fn printable(text: &str) -> String {
    text.replace(steers_terminal, "\u{fffd}")
}

fn describe(outcome: &Outcome) -> String {
    let Outcome { transfer, status, tier, .. } = outcome;
    let style = style_of(status);
    let movement = movement(&api::Movement::new(transfer.clone(), outcome.asset));
    let mut lines = vec![format!("{style}{status}{style:#}  {}  {movement}", transfer.id)];
    lines.extend(outcome.legs().map(|(id, Leg { to, amount }, status)| {
        let style = style_of(status);
        format!("  {style}{status}{style:#}  {id}  {amount} to {to}")
    }));
    lines.extend(
        outcome.downgraded.map(|cap| format!("  moved to {tier} by the {} cap", cap.name())),
    );
    lines.extend(transfer.culprit().map(|id| format!("  because of {id}")));
    lines.extend(outcome.depends_on.iter().map(|id| format!("  depends on {id}")));
    lines.extend(outcome.ticket.iter().map(|ticket| format!("  ticket {ticket}")));
    lines.join("\n")
}

fn describe_hold(outcome: &Outcome) -> String {
    let Some(state) = &outcome.hold else { return describe(outcome) };
    let id = &outcome.transfer.id;
    let movement = movement(&api::Movement::new(outcome.transfer.clone(), outcome.asset));
    let rest = match state.end {
        None => format!("{} remaining until {}", state.remaining, time(Some(state.expires_at_ms))),
        Some(_) => format!("{} released", state.released),
    };
    format!(
        "{BOLD}{}{BOLD:#}  {id}  {movement}\n  {rest}",
        state.end.map_or("active", HoldEnd::name)
    )
}

fn style_of(status: &Status) -> Style {
    match status {
        Status::Completed => GREEN,
        Status::Tentative | Status::Debited => YELLOW,
        _ => RED,
    }
}

/// A user's text in quotes, with whatever could steer a terminal or end the quotes spelt out.
pub fn quoted(text: &str) -> String {
    let mut line = String::from('"');
    for character in text.chars() {
        if steers_terminal(character) || matches!(character, '"' | '\\') {
            line.extend(character.escape_default());
        } else {
            line.push(character);
        }
    }
    line + "\""
}

pub fn movement(movement: &api::Movement) -> String {
    let asset = movement.asset.as_ref().map_or(Asset::DEFAULT, |text| text.0);
    let amount = asset.with_amount(movement.amount.0);
    let money = match (movement.from, movement.to) {
        (Some(from), Some(to)) => format!("{amount} from {} to {}", from.0, to.0),
        (None, Some(to)) => format!("{amount} issued to {}", to.0),
        (Some(from), None) if movement.kind == api::TransferKind::Payment => {
            format!("{amount} from {}", from.0)
        }
        (Some(from), None) if movement.kind == api::TransferKind::Hold => {
            format!("a hold on {amount} in {}", from.0)
        }
        (Some(from), None) => format!("{amount} redeemed from {}", from.0),
        (None, None) => amount,
    };
    let money = match &movement.hold {
        Some(hold) => format!("{money}, out of the hold {}", hold.0),
        None => money,
    };
    let money = match &movement.replaces {
        Some(hold) => format!("{money}, replacing {}", hold.0),
        None => money,
    };
    let money = match (&movement.requested, movement.force) {
        (Some(most), _) => format!("{money}, of up to {}", most.0),
        (None, Some(true)) => format!("{money}, by force"),
        (None, _) => money,
    };
    let money = match &movement.refund_of {
        Some(payment) => format!(
            "{money}, refunding {}",
            PartId { transfer: payment.0.clone(), leg: movement.leg }
        ),
        None => money,
    };
    let money = match &movement.membership.group {
        Some(group) => format!("{money}, in the group {}", group.0),
        None => money,
    };
    match &movement.reference {
        Some(reference) => format!("{money}  {}", quoted(reference.0.as_str())),
        None => money,
    }
}

/// When an event was committed, or as wide a note that it is not.
pub fn time(at_ms: Option<u64>) -> String {
    format!("{DIM}{:24}{DIM:#}", at_ms.map_or("(not committed)".into(), rfc3339))
}

/// A Unix time in UTC, or its number if it is beyond the year 9999.
pub fn rfc3339(at_ms: u64) -> String {
    let time = at_ms.try_into().ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| at_ms.to_string(), |time| format!("{time:.3}"))
}

/// The equation of one asset other than the default.
pub fn equation((asset, sums): (&Asset, &AssetTotals)) -> String {
    let sign = if sums.is_balanced() { '=' } else { '≠' };
    format!(
        "  {asset:8}  final {} + escrow {} {sign} issued {}",
        sums.balances, sums.escrow, sums.issued
    )
}

/// "1 shard", "2 shards".
pub fn counted(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Prints a line on standard output, or on standard error if that is full. It never fails.
pub fn say(line: impl Display) {
    if let Err(error) = writeln!(anstream::stdout(), "{line}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        warn(format_args!("cannot print this result ({error}):\n{line}"));
    }
}

/// [`say`] as a macro. The usual `println!` would panic halfway through a command.
macro_rules! say_line {
    ($($text:tt)+) => { $crate::output::say(format_args!($($text)+)) };
}
pub(crate) use say_line as println;

pub fn warn(text: impl Display) {
    note(format_args!("{YELLOW}warning:{YELLOW:#} {text}"));
}

/// Prints a line on standard error. Unlike `eprintln!` it does not panic if that is full.
pub fn note(text: impl Display) {
    let text = text.to_string();
    let write = move || _ = writeln!(anstream::stderr(), "{text}");
    // A server that cannot say why it fails must still end, or nobody would restart it.
    if crate::logging::has_started() { crate::logging::wait_briefly_for(write) } else { write() }
}
