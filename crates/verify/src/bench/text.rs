//! A run's figures, for people.

use std::fmt::{self, Display, Formatter};

use super::report::{BenchReport, Burst, Escrow, Figures, Reverts, Second, Shard, Spread, Tiers};
use crate::load::{Counts, Outcomes, named_counts};

/// How many of the worst shards and seconds are shown. The JSON has them all.
const WORST_SHOWN: usize = 3;

impl Display for BenchReport<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { offered, duration_s, rate, goodput, warmup_s, warmup_excluded, .. } = self;
        writeln!(f, "{}", self.description)?;
        write!(
            f,
            "Offered {offered} transfers in {duration_s:.1} s: {rate:.0}/s, goodput {goodput:.0}/s."
        )?;
        if *warmup_excluded > 0 {
            write!(f, " Not counted: {warmup_excluded} in {warmup_s:.1} s of warm-up.")?;
        }
        writeln!(f, "\n")?;
        self.table(f)?;
        writeln!(f)?;
        self.endings(f)?;
        self.exceptions(f)?;
        self.worst(f)?;
        self.checks(f)
    }
}

impl BenchReport<'_> {
    fn table(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heads = ["p50", "p99", "p99.9", "max ms"].map(|head| format!("{head:>9}")).concat();
        writeln!(f, "{:24}{:>10}{:>10}{heads}", "", "count", "on time")?;
        tiers(f, "", &self.tiers)?;
        let apart = [
            ("reads", &self.reads),
            ("declines", &self.declines),
            ("holds", &self.holds),
            ("dependent fast", &self.dependent.fast),
            ("dependent safe", &self.dependent.safe),
        ];
        let mut apart = apart.into_iter().filter(|(_, row)| row.count > 0);
        apart.try_for_each(|(name, row)| figures(f, name, row))?;
        tiers(f, "cross-shard ", &self.cross_shard)?;
        self.unaffected.iter().try_for_each(|unaffected| tiers(f, "unaffected ", unaffected))?;
        if let Some(funded) = &self.instant_funded {
            figures(f, "instant at home", &funded.at_home)?;
            figures(f, "instant from afar", &funded.from_afar)?;
        }
        if self.onward.figures.count > 0 {
            figures(f, "onward spends", &self.onward.figures)?;
            writeln!(f, "{:44}{}", "their chains, end to end", self.onward.chain)?;
        }
        if self.outcomes.refused > 0 {
            writeln!(f, "{:44}{}", "refusals", self.refused_after)?;
        }
        writeln!(f, "{:44}{}", "bare round trip", self.round_trip)?;
        writeln!(f, "{:44}{}", "generator's own lateness", self.generator_lateness)
    }

    fn endings(&self, f: &mut Formatter<'_>) -> fmt::Result {
        line(f, "outcomes", self.outcomes)?;
        let Some(Burst { from_s, to_s, goodput, outcomes, recovered_after_ms }) = self.burst else {
            return Ok(());
        };
        let recovery = match recovered_after_ms {
            Some(ms) => format!("all on time again {ms} ms after its end"),
            None => "NOT on time for a whole second afterwards".into(),
        };
        let period = format!("from {from_s:.1} to {to_s:.1} s");
        line(f, "burst", format!("{period}, goodput {goodput:.0}/s, {recovery}"))?;
        line(f, "burst", outcomes)
    }

    fn exceptions(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let counts: [(&str, &Counts); 4] = [
            ("downgraded", self.downgrades),
            ("refused", self.refusals),
            ("rejected", self.rejections),
            ("refunded", self.refunds),
        ];
        counts.into_iter().try_for_each(|(name, counts)| line(f, name, named_counts(counts)))?;
        if self.reads.count > 0 {
            line(f, "failed reads", named_counts(self.failed_reads))?;
        }
        match &self.reverts {
            Reverts { count: 0, .. } => line(f, "reverted", "none")?,
            Reverts { value, reasons, known_after: Spread { p50_ms, max_ms, .. }, .. } => {
                let known = format!("known after {p50_ms:.0} ms, {max_ms:.0} at most");
                line(f, "reverted", format!("{}; worth {value}, {known}", named_counts(reasons)))?;
            }
        }
        if self.onward.figures.count > 0 {
            let (on_pending, count) = (self.onward.on_pending, self.onward.figures.count);
            line(f, "onward", format!("{on_pending} of {count} spent pending value"))?;
        }
        if self.onward.rejected > 0 {
            let count = self.onward.rejected;
            line(f, "onward", format!("{count} DECLINED after their funding was acknowledged"))?;
        }
        if let Some(Escrow { start, end, peak, growing }) = self.escrow {
            let trend = if growing { "GROWING" } else { "not growing" };
            let text = format!("{start} receipts at first, {end} at last, {peak} at most: {trend}");
            line(f, "escrow", text)?;
        }
        for fault in self.faults {
            let failure = fault.error.as_ref().map(|why| format!(", NOT MADE: {why}"));
            let (action, shard, at_s) = (fault.action, fault.shard, fault.at_ms as f64 / 1e3);
            let text = format!("{action} on shard {shard} at {at_s:.2} s");
            line(f, "fault", text + &failure.unwrap_or_default())?;
        }
        Ok(())
    }

    fn worst(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut shards: Vec<_> = self.shards.iter().collect();
        shards.sort_by(|one, other| other.longest_stall_ms.total_cmp(&one.longest_stall_ms));
        for Shard { shard, on_time, p99_ms, longest_stall_ms, .. } in
            shards.iter().take(WORST_SHOWN)
        {
            let score = format!("{} on time, p99 {p99_ms:.2} ms", percent(*on_time));
            line(
                f,
                "worst shards",
                format!("{shard}: longest stall {longest_stall_ms:.0} ms, {score}"),
            )?;
        }
        let mut seconds: Vec<_> = self.timeline.iter().filter(|it| it.on_time < 1.0).collect();
        seconds.sort_by(|one, other| one.on_time.total_cmp(&other.on_time));
        for Second { second, on_time, p99_ms, .. } in seconds.iter().take(WORST_SHOWN) {
            let text = format!("{second}: {} on time, p99 {p99_ms:.1} ms", percent(*on_time));
            line(f, "worst seconds", text)?;
        }
        Ok(())
    }

    fn checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        line(f, "set-up", self.setup)?;
        let (balances, resolved) = (self.balances_checked, self.resolved);
        let text =
            format!("{balances} balances against the outcomes; {resolved} timeouts resolved");
        line(f, "checked", text)?;
        if self.expired > 0 {
            line(
                f,
                "not checked",
                format!("{} timeouts that outlived the retention", self.expired),
            )?;
        }
        if let Some(audit) = &self.audit {
            let sign = if audit.balanced { "=" } else { "FAILED, with" };
            let (issued, balances, escrow) = (audit.issued, audit.r#final, audit.escrow);
            line(
                f,
                "audit",
                format!("{balances} final + {escrow} in escrow {sign} {issued} issued"),
            )?;
        }
        let held = if self.held { "held" } else { "NOT held" };
        let network = format!("{:?}", self.network).to_lowercase();
        writeln!(f, "\nThe rate was {held}, by the {network} network's budgets.")?;
        if self.held && !self.held_in_full {
            writeln!(f, "But reads, declines, holds or dependent spends were NOT 99% on time.")?;
        }
        f.write_str(&self.verdict.findings())
    }
}

impl Display for Outcomes {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { completed, unpaid, refused, shed, timed_out } = self;
        write!(f, "{completed} completed, {unpaid} unpaid, {refused} refused with no effect, ")?;
        write!(f, "{shed} shed by the client, {timed_out} timed out")
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(f, "{p50_ms:9.2}{p99_ms:9.2}{p999_ms:9.2}{max_ms:9.2}")
    }
}

fn tiers(f: &mut Formatter<'_>, prefix: &str, tiers: &Tiers) -> fmt::Result {
    let rows = [("instant", &tiers.instant), ("fast", &tiers.fast), ("safe", &tiers.safe)];
    let mut rows = rows.into_iter().filter(|(_, row)| row.count > 0);
    rows.try_for_each(|(tier, row)| figures(f, &format!("{prefix}{tier}"), row))
}

fn figures(f: &mut Formatter<'_>, name: &str, row: &Figures) -> fmt::Result {
    writeln!(f, "{name:24}{:>10}{:>10}{}", row.count, percent(row.on_time), row.waits)
}

fn line(f: &mut Formatter<'_>, name: &str, text: impl Display) -> fmt::Result {
    writeln!(f, "{name:15}{text}")
}

/// Rounded down, so that a near miss never looks like a hit.
fn percent(share: f64) -> String {
    format!("{:.2}%", (share * 1e4).floor() / 1e2)
}
