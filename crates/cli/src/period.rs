//! The flags `--since` and `--until`.

use std::ops::Range;

use anyhow::{Result, anyhow};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use tollgate_ledger::Period;

use crate::output::note;

/// Thirteen digits, from 2001 to 2286. Any other number is more likely a date or a count of seconds.
const UNIX_MS: Range<u64> = 1_000_000_000_000..10_000_000_000_000;

#[derive(Clone, Copy, clap::Args)]
pub struct PeriodArgs {
    /// Begin at this time: a date such as 2027-01-31, which is midnight in UTC, a time such as
    /// 2027-01-31T09:30:00+01:00, or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// End just before this time, so that the next period can begin with it
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    until: Option<u64>,
}

impl PeriodArgs {
    pub fn period(self) -> Result<Period> {
        let period = Period { from_ms: self.since, to_ms: self.until };
        period.flaw().map_or(Ok(period), |flaw| Err(anyhow!(flaw)))
    }
}

/// Says so if a period was given an end that has not been reached.
pub fn note_if_incomplete(period: Period, is_complete: bool) {
    if period.to_ms.is_some() && !is_complete {
        note(
            "The period is not complete: it may get more events until something later has been committed, or its shard's clocks were in doubt.",
        );
    }
}

pub fn unix_ms(text: &str) -> Result<u64, &'static str> {
    let number = text.parse().ok().filter(|&ms| ms == 0 || UNIX_MS.contains(&ms));
    let midnight =
        || Date::strptime("%Y-%m-%d", text)?.to_zoned(TimeZone::UTC).map(Timestamp::from);
    let time = || text.parse::<Timestamp>().or_else(|_| midnight()).ok();
    number.or_else(|| time()?.as_millisecond().try_into().ok()).ok_or(
        "write a date since 1970 such as 2027-01-31, a time with its offset such as \
         2027-01-31T09:30:00Z, or Unix milliseconds",
    )
}

#[cfg(test)]
mod tests {
    use super::unix_ms;

    #[test]
    fn a_time_is_read_only_if_it_has_one_meaning() {
        for text in
            ["2027-01-31", "2027-01-31T00:00:00Z", "2027-01-31 01:00+01:00", "1801353600000"]
        {
            assert_eq!(unix_ms(text), Ok(1_801_353_600_000), "{text}");
        }
        for text in [
            "",
            "2027",
            "20270131",
            "202701312359",
            "20270131235959",
            "1801353600",
            "2027-02-30",
            "2027-01-31T09:30",
            "31/1/2027",
            "27-01-31",
        ] {
            assert!(unix_ms(text).is_err(), "{text}");
        }
    }
}
