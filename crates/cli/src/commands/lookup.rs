//! `tollgate lookup`: what became of a transfer.

use anyhow::Result;
use tollgate_client::{Effect, Error, ErrorKind};
use tollgate_ledger::{PartId, Tier, TransferId};
use tollgate_local::Remote;
use tollgate_wire::{Refusal, Ticket};

use super::transfer::tiers;
use crate::{
    exit::{Exit, NoVerdict},
    output::Format,
};

#[derive(clap::Args)]
pub struct Args {
    /// The transfer, as WALLET:KEY, or one leg, as WALLET:KEY~LEG. A ticket alone will do too
    #[arg(required_unless_present = "ticket")]
    id: Option<PartId>,
    /// Its ticket, without which an instant transfer that died with its leader is just not found
    #[arg(long, allow_hyphen_values = true)]
    ticket: Option<Ticket>,
    /// Wait until its status would answer this tier; safe waits for the final outcome
    #[arg(long, default_value = "instant", value_parser = tiers())]
    wait: Tier,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { id, ticket, wait, format, remote }: Args) -> Result<Exit> {
    let id = id.or_else(|| Some(ticket.as_ref()?.transfer.part_id()));
    let PartId { transfer: id, leg } = id.expect("one is required");
    let outcome = remote.connect().await?.lookup(id.clone(), ticket, wait).await;
    let no_such_leg = Error { kind: ErrorKind::Refused(Refusal::NotFound), effect: Effect::None };
    let outcome = outcome.and_then(|outcome| outcome.into_part(leg).ok_or(no_such_leg));
    Ok(format.outcome(&outcome.map_err(|error| without_verdict(id, error))?))
}

/// Of all refusals of a question about `id`, only `NotFound` says anything about it.
pub fn without_verdict(id: TransferId, error: Error) -> anyhow::Error {
    let says_nothing = error.refusal().is_some_and(|it| *it != Refusal::NotFound);
    let error = anyhow::Error::new(error);
    if says_nothing { error.context(NoVerdict(id)) } else { error.context(id) }
}
