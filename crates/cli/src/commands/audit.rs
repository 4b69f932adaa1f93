//! `tollgate audit`: does the money add up?

use anyhow::Result;
use tollgate_gateway::api;
use tollgate_local::Remote;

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
    let mut report = api::Audit::from(audit.clone());
    let missing = audit.unreachable.iter();
    report
        .findings
        .extend(missing.map(|(shard, why)| format!("shard {shard} is unreachable: {why}")));

    let is_whole = audit.unreachable.is_empty();
    let mut lines = if is_whole { figures(&audit) } else { Vec::new() };
    lines.push(match (audit.balanced, is_whole) {
        (true, _) => format!("{GREEN}balanced{GREEN:#}"),
        (false, true) => format!("{RED}NOT BALANCED{RED:#}"),
        (false, false) => format!("{RED}NOT AUDITED{RED:#}: it needs every shard"),
    });
    lines.extend(report.findings.iter().map(|finding| format!("  {finding}")));
    format.report(&report, lines.join("\n"));
    Ok(if is_whole { Exit::unless(audit.balanced) } else { Exit::Failed })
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
