//! `tollgate group`: several payments and holds, all or none.

use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result, bail};
use tollgate_client::{Effect, Error};
use tollgate_gateway::api::Batch;
use tollgate_ledger::{BadName, Hold, Kind, Reference, Tier, Transfer};
use tollgate_local::Remote;
use tollgate_wire::Member;

use super::transfer::{amount, is_conflict, retry_while_funds_pending, tiers};
use crate::{
    exit::Exit,
    output::{Format, RED, note},
};

#[derive(clap::Args)]
pub struct Args {
    /// Up to 16, in order. PAYER:KEY,PAYEE,AMOUNT is a payment, such as 1:order-17,2,90, and
    /// PAYER:KEY,hold,AMOUNT is a hold for 7 days. The payers must be of one family
    #[arg(value_name = "MEMBER", value_parser = member, required_unless_present = "file")]
    members: Vec<Transfer>,
    /// Read the members from this file, or with - from standard input. It has the JSON of an HTTP
    /// batch, so it can also give legs, captures, refunds and `after`
    #[arg(long, conflicts_with_all = ["members", "tier", "reference"])]
    file: Option<PathBuf>,
    /// What to wait for: the debits' commit, or the credits' too. A group is never instant
    #[arg(long, default_value = "safe", value_parser = tiers())]
    tier: Tier,
    /// Up to 128 bytes of your own text, for every member. A resend must repeat it
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

fn member(text: &str) -> Result<Transfer, String> {
    let [id, to, sum] = Vec::from_iter(text.split(','))[..] else {
        return Err("a member is PAYER:KEY,PAYEE,AMOUNT or PAYER:KEY,hold,AMOUNT".into());
    };
    let kind = match to {
        "hold" => Kind::Hold { expires_in_ms: Hold::LIFETIME_MS_DEFAULT },
        to => Kind::Payment(to.parse().map_err(|bad: BadName| bad.to_string())?),
    };
    Ok(Transfer::new(id.parse().map_err(|bad: BadName| bad.to_string())?, kind, amount(sum)?))
}

fn read(path: &PathBuf) -> Result<Vec<Member>> {
    let is_piped = path.as_os_str() == "-";
    let text = if is_piped { io::read_to_string(io::stdin()) } else { fs::read_to_string(path) }?;
    Batch::read_group(text.trim_start_matches('\u{feff}').as_bytes())
        .map_err(|problem| anyhow::Error::msg(problem.detail))
}

pub async fn run(Args { members, file, tier, reference, format, remote }: Args) -> Result<Exit> {
    let member = |it: Transfer| Member::new(it.with_reference(reference.clone()), tier);
    let members = match &file {
        Some(path) => read(path).with_context(|| format!("cannot use {}", path.display()))?,
        None => members.into_iter().map(member).collect(),
    };
    if let Some(flaw) = Member::flaw_of(&members) {
        bail!("nothing was sent, because of {flaw}");
    }
    let client = remote.connect().await?;
    match retry_while_funds_pending(client.deadline(), || client.group(members.clone())).await {
        Ok(outcomes) => {
            let failures = outcomes.iter().filter(|it| format.outcome(it) != Exit::Done).count();
            let has_ended = |it: &tollgate_client::Outcome| {
                it.hold.as_ref().is_some_and(|hold| hold.end.is_some())
            };
            Ok(Exit::unless(failures == 0 && !outcomes.iter().any(has_ended)))
        }
        Err(error) if is_conflict(&error) => {
            let conflict = client.explain_group_conflict(&members, &error).await;
            let why = conflict.map_or_else(
                || error.to_string(),
                |it| format!("of {}: {it}", it.existing.transfer.id),
            );
            note(format_args!("{RED}error:{RED:#} this moved nothing, because {why}"));
            Ok(Exit::No)
        }
        Err(error @ Error { effect: Effect::None, .. }) => {
            Err(error).context("this sending of the group moved nothing")
        }
        Err(error) => Err(error).context("the group may have been made (repeat the same command)"),
    }
}
