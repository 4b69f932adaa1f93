//! A token's limits on the command line: their flags, and how they are shown.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use tollgate_ledger::{Scope, TokenLimits, WalletRange};
use tollgate_wire::limits_flaw;

use crate::output::RED;

const LIFE_MAX: Duration = Duration::from_secs(36_525 * 86_400);
/// The end of the year 9999, after which RFC 3339 has no dates.
const SHOWN_MAX_MS: u64 = 253_402_300_799_999;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Tie it to these wallets, for spending and for reading, such as 1000-1999,7. It may pay anybody
    #[arg(long, value_name = "RANGES", value_delimiter = ',')]
    wallets: Option<Vec<WalletRange>>,
    /// Let it read only these wallets, and those of --wallets
    #[arg(long, value_name = "RANGES", value_delimiter = ',')]
    read_wallets: Option<Vec<WalletRange>>,
    /// Refuse it after this long, such as 30d
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
}

impl Args {
    /// The limits of a token with these scopes that is made now.
    pub fn resolve(&self, scopes: &[Scope]) -> Result<TokenLimits> {
        ensure!(
            self.expires.is_none_or(|life| (Duration::from_secs(1)..=LIFE_MAX).contains(&life)),
            "--expires is from 1s to 100years"
        );
        ensure!(
            self.read_wallets.is_none() || scopes.iter().any(|it| it.includes(Scope::Read)),
            "--read-wallets needs the read scope"
        );
        ensure!(
            self.read_wallets.is_none()
                || self.wallets.is_some()
                || scopes.iter().all(|&it| it == Scope::Read),
            "give --wallets too, or this token could move the money of wallets that it may not read"
        );
        let readable = [&self.wallets, &self.read_wallets].into_iter().flatten().flatten();
        let limits = TokenLimits {
            expires_at_ms: self.expires.map(|life| now_ms() + life.as_millis() as u64),
            wallets: self.wallets.clone(),
            read_wallets: Some(Vec::from_iter(readable.copied())).filter(|it| !it.is_empty()),
        };
        limits_flaw(&limits, scopes).map_or(Ok(limits), |flaw| Err(anyhow!(flaw)))
    }
}

pub fn add_to_json(limits: &TokenLimits, json: &mut Value) {
    json["wallets"] = json!(limits.wallets.as_deref().map(spell));
    json["read_wallets"] = json!(limits.read_wallets.as_deref().map(spell));
    json["expires_at_ms"] = json!(limits.expires_at_ms);
    json["expired"] = json!(limits.expires_at_ms.is_some_and(|end_ms| end_ms <= now_ms()));
}

pub fn describe(TokenLimits { expires_at_ms, wallets, read_wallets }: &TokenLimits) -> String {
    let list = |title, ranges: &Option<Vec<WalletRange>>| {
        ranges.as_ref().map(|ranges| format!("  {title} {}", spell(ranges).join(",")))
    };
    let expiry = expires_at_ms.map(|end_ms| {
        let end = UNIX_EPOCH + Duration::from_millis(end_ms.min(SHOWN_MAX_MS));
        let end = humantime::format_rfc3339_seconds(end);
        if end_ms <= now_ms() {
            format!("  {RED}expired{RED:#} {end}")
        } else {
            format!("  expires {end}")
        }
    });
    let reads = list("reads", read_wallets).filter(|_| read_wallets != wallets);
    [list("wallets", wallets), reads, expiry].into_iter().flatten().collect()
}

fn spell(ranges: &[WalletRange]) -> Vec<String> {
    ranges.iter().map(ToString::to_string).collect()
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
