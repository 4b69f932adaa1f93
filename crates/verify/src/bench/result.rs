//! What one part of a run found, as a small file, and how the parts add up.
//!
//! No wallet is in it but the two that all parts use. Each part has checked its own. A part of a
//! replay is the exception: its file holds its whole history.

use std::{
    fmt, fs,
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_client::Audit;
use tollgate_ledger::WalletId;
use tollgate_wire::text;

use super::{
    histories::{self, PartHistory},
    monitor::Watch,
    replay::Struck,
};
use crate::{
    check::{self, Rule, Verdict},
    load::{Scoring, Tally},
};

/// What was run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub cluster: String,
    pub shards: u16,
    pub replicas: u8,
    pub via: String,
    /// The name of the mix, or `replay`.
    pub mix: String,
    /// A hash of a replay's files, so that parts of different replays are not merged.
    pub replay_hash: Option<u64>,
    pub scoring: Scoring,
    pub duration_us: u64,
    /// When the rate was multiplied, since the end of the warm-up.
    pub burst_us: Option<Range<u64>>,
    pub start_at: Option<SystemTime>,
    pub part: u16,
    pub parts: u16,
    pub threads: usize,
    /// Each part's, unless they had the same. A replay has none.
    pub seeds: Vec<u64>,
}

impl fmt::Display for Description {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shards, replicas, via, mix, parts, threads, .. } = self;
        write!(
            f,
            "{shards} shards of {replicas}, {mix} traffic via {via}, from {threads} thread(s)"
        )?;
        if *parts > 1 {
            write!(f, " in a run of {parts} parts")?;
        }
        self.seeds.iter().try_for_each(|seed| write!(f, ", seed {seed}"))
    }
}

/// What set-up did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub wallets: u64,
    pub opened: u64,
    pub funded: u64,
    pub seconds: f64,
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { wallets, opened, funded, seconds } = self;
        write!(f, "{wallets} wallets read, {opened} opened and {funded} funded in {seconds:.1} s")
    }
}

/// One part's view of a wallet that only ever gains, or only ever loses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedWallet {
    pub wallet: WalletId,
    /// Before this part sent anything, and after it knew every outcome.
    pub before: u64,
    pub after: u64,
    /// What this part's completed transfers add up to.
    pub told: i64,
}

/// The audit that ended the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditSummary {
    pub issued: i128,
    pub r#final: i128,
    pub escrow: u128,
    pub pending: u128,
    pub balanced: bool,
}

impl From<&Audit> for AuditSummary {
    fn from(audit: &Audit) -> Self {
        let &Audit { issued, r#final, escrow, balanced, .. } = audit;
        let pending = audit.backing.pending;
        Self { issued, r#final, escrow, pending, balanced }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunResult {
    pub description: Description,
    pub setup: Setup,
    pub tally: Tally,
    pub watch: Watch,
    pub faults: Vec<Struck>,
    pub shared: Vec<SharedWallet>,
    /// Only the first part audits.
    pub audit: Option<AuditSummary>,
    pub verdict: Verdict,
    /// Only a part of a replay has one.
    pub history: Option<PartHistory>,
}

impl RunResult {
    pub fn save(&self, path: &Path) -> Result<()> {
        let written = fs::write(path, serde_json::to_vec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    fn load(path: &Path) -> Result<Self> {
        let text = text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let result = serde_json::from_str(&text);
        result.with_context(|| format!("{} was not written by `bench --out`", path.display()))
    }

    /// The result of a whole run, from a file for each of its parts.
    pub fn merge(paths: &[PathBuf], clock_skew: Duration) -> Result<Self> {
        let mut parts = paths.iter().map(|path| Self::load(path)).collect::<Result<Vec<_>>>()?;
        parts.sort_by_key(|part| part.description.part);
        let run = |part: &Self| Description {
            part: 0,
            threads: 0,
            seeds: vec![],
            ..part.description.clone()
        };
        ensure!(
            parts.iter().all(|part| run(part) == run(&parts[0])),
            "those are of different runs"
        );
        let (numbers, count) = (parts.iter().map(|it| it.description.part), run(&parts[0]).parts);
        ensure!(numbers.eq(0..count), "the run had {count} parts; give each one's file once");

        let histories: Vec<_> = parts.iter_mut().filter_map(|part| part.history.take()).collect();
        let mut whole = parts.into_iter().reduce(Self::merged).expect("there is a first part");
        whole.description.seeds.dedup();
        if histories.is_empty() {
            whole.check_shared();
        } else {
            let checked = check::check(histories::join(histories, clock_skew));
            // It has gone through the parts' own reads again.
            whole.verdict.reads = 0;
            whole.verdict.include(checked);
        }
        Ok(whole)
    }

    fn merged(mut self, other: Self) -> Self {
        self.description.threads += other.description.threads;
        self.description.seeds.extend(other.description.seeds);
        self.setup.wallets += other.setup.wallets;
        self.setup.opened += other.setup.opened;
        self.setup.funded += other.setup.funded;
        self.setup.seconds = self.setup.seconds.max(other.setup.seconds);
        self.watch.round_trips += &other.watch.round_trips;
        self.shared.extend(other.shared);
        self.verdict.include(other.verdict);
        Self { tally: self.tally.merged(other.tally), ..self }
    }

    fn check_shared(&mut self) {
        // The parts do not say whose transfers those were.
        if self.tally.unresolved + self.tally.expired > 0 {
            return;
        }
        self.shared.sort_by_key(|view| view.wallet);
        for views in self.shared.chunk_by(|one, next| one.wallet == next.wallet) {
            self.verdict.reads += 1;
            let (moved, told) = moved_and_told(views);
            if moved != told {
                let detail = format!("wallet {} moved by {moved}, not {told}", views[0].wallet);
                self.verdict.add(Rule::FinalBalance, detail);
            }
        }
    }
}

/// The first part to read the wallet saw none of the run, and the last saw all of it. Since it
/// moves one way only, those are the two extremes, and no clocks need be compared.
fn moved_and_told(views: &[SharedWallet]) -> (i128, i128) {
    let told: i128 = views.iter().map(|view| i128::from(view.told)).sum();
    let sign = if told < 0 { -1 } else { 1 };
    let first = views.iter().map(|view| sign * i128::from(view.before)).min().unwrap_or(0);
    let last = views.iter().map(|view| sign * i128::from(view.after)).max().unwrap_or(0);
    (sign * (last - first), told)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_wallet_is_checked_between_the_first_read_and_the_last() {
        let wallet = "1".parse().unwrap();
        let of = |views: [(u64, u64, i64); 2]| {
            moved_and_told(&views.map(|(before, after, told)| SharedWallet {
                wallet,
                before,
                after,
                told,
            }))
        };
        assert_eq!(of([(100, 125, 20), (103, 130, 10)]), (30, 30));
        assert_eq!(of([(100, 75, -20), (97, 70, -10)]), (-30, -30));
        assert_eq!(of([(100, 125, 20), (103, 131, 10)]), (31, 30));
    }
}
