//! `tollgate audit`: does the money add up?

use anyhow::{Context, Result};
use serde_json::json;
use tollgate_client::{Effect, Error};
use tollgate_gateway::api;
use tollgate_ledger::ShardId;
use tollgate_local::Remote;
use tollgate_wire::Refusal;

use crate::{
    exit::Exit,
    output::{DIM, Format, GREEN, RED, counted, equation},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { format, remote }: Args) -> Result<Exit> {
    let audit = remote.connect().await?.audit().await;
    if let Some(error) = audit.refused_token() {
        return Err(Error { effect: Effect::None, ..error.clone() }).context("cannot audit");
    }
    if !audit.unreachable.is_empty() {
        report_no_audit(&audit.unreachable, format);
        return Ok(Exit::Failed);
    }
    let (report, mut lines) = (api::Audit::from(audit.clone()), figures(&audit));
    lines.push(match audit.balanced {
        true => format!("{GREEN}balanced{GREEN:#}"),
        false => format!("{RED}NOT BALANCED{RED:#}"),
    });
    lines.extend(report.findings.iter().map(|finding| format!("  {finding}")));
    format.report(&report, lines.join("\n"));
    Ok(Exit::unless(audit.balanced))
}

/// It gives no sums, since they are unknown and not zero.
fn report_no_audit(missing: &[(ShardId, Error)], format: Format) {
    let findings = Vec::from_iter(missing.iter().map(|(shard, why)| match why.refusal() {
        Some(Refusal::Overloaded | Refusal::CheckpointGone(_)) => {
            format!("shard {shard} is busy: {why}")
        }
        _ => format!("shard {shard} is unreachable: {why}"),
    }));
    let text =
        format!("{RED}NOT AUDITED{RED:#}: it needs every shard\n  {}", findings.join("\n  "));
    format.report(&json!({"balanced": false, "findings": findings}), text);
}

fn figures(audit: &tollgate_client::Audit) -> Vec<String> {
    let backing = &audit.backing;
    let (receipts, lots) = (counted(audit.receipts, "receipt"), counted(backing.lots, "lot"));
    let mut lines = vec![
        format!("checkpoint {}", audit.checkpoint),
        format!("    final   {:>14}", audit.r#final),
        format!("  + escrow  {:>14}  {DIM}in {receipts}{DIM:#}", audit.escrow),
        format!("  = issued  {:>14}", audit.issued),
        format!(
            "    pending {:>14}  {DIM}in {lots}; a view, never counted{DIM:#}",
            backing.pending
        ),
        format!(
            "    backing {:>14}  {DIM}escrow, and instant debits not yet committed{DIM:#}",
            backing.total
        ),
    ];
    lines.extend(audit.assets.iter().map(equation));
    if let Some(oldest) = backing.unbacked.iter().max_by_key(|lot| lot.age_ms) {
        let asset = oldest.transfer.asset();
        let count = backing.unbacked.iter().filter(|lot| lot.transfer.asset() == asset).count();
        let (value, lots) =
            (asset.with_amount(backing.unbacked_value(asset)), counted(count as u64, "lot"));
        let (id, age_ms) = (oldest.transfer.part_id(), oldest.age_ms);
        lines.push(format!(
            "    unbacked{value:>14}  in {lots}; the oldest is {id}, at {age_ms} ms"
        ));
    }
    lines
}
