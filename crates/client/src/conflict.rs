//! What a key has already been used for. A caller who is only told to use a new key may pay twice.

use std::{fmt, time::Duration};

use tollgate_ledger::{HoldEnd, Kind, Tier, TransferId};
use tollgate_wire::{Refusal, Reply, Request};

use crate::{Client, Error, Outcome};

/// The refusal is already certain, so its explanation must not delay it for long.
const LOOKUP_WAIT: Duration = Duration::from_secs(2);

/// The transfer that holds an ID under which another was sent. It displays as advice to the sender.
#[derive(Clone, Debug, PartialEq)]
pub struct Conflict {
    /// That transfer, and how far it has got.
    pub existing: Outcome,
}

impl Client {
    /// If `error` refuses the transfer `id` as a conflict, looks up the one that has that ID. This
    /// gives nothing if the token lacks the `read` scope, or if the shard does not answer soon.
    pub async fn explain_conflict(&self, id: &TransferId, error: &Error) -> Option<Conflict> {
        if error.refusal() != Some(&Refusal::Conflict) {
            return None;
        }
        let client = self.with_deadline(self.deadline().min(LOOKUP_WAIT));
        let lookup = Request::Lookup { id: id.clone(), ticket: None, wait: Tier::Fast };
        // A batch's conflicts can be more than a leader looks up at once.
        let reply = client.insist(self.shard_of(id.wallet), lookup).await;
        let Ok(Reply::Answer(answer)) = reply else { return None };
        Some(Conflict { existing: Outcome::of_lookup(answer)? })
    }
}

impl fmt::Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { transfer, asset, status, hold, .. } = &self.existing;
        let status: &dyn fmt::Display = match hold {
            Some(hold) => &hold.end.map_or("active", HoldEnd::name),
            None => status,
        };
        let amount = asset.with_amount(transfer.amount);
        let amount = match transfer.up_to() {
            Some(most) => format!("{amount} (up to {most})"),
            None if transfer.is_forced() => format!("{amount} by force"),
            None => amount,
        };
        let what = match transfer.kind {
            Kind::Payment(payee) => format!("a payment of {amount} to {payee}"),
            Kind::Split => format!("a payment of {amount} in {} legs", transfer.legs().len()),
            Kind::Issue => format!("an issue of {amount}"),
            Kind::Hold { .. } => format!("a hold on {amount}"),
            Kind::Redemption => format!("a redemption of {amount}"),
        };
        let what = match transfer.refund_of() {
            Some(payment) => format!("{what} that refunds {payment}"),
            None => what,
        };
        let what = match transfer.takeover() {
            Some(it) => format!("{what} that replaces {}", it.hold),
            None => what,
        };
        let what = match transfer.membership() {
            Some(it) => format!("{what} in the group {} of {}", it.group, it.count),
            None => what,
        };
        let what = match transfer.reference() {
            Some(reference) => format!("{what} with the reference {:?}", reference.as_str()),
            None => what,
        };
        write!(
            f,
            "that key already belongs to {what}, which is {status}; check first whether that is \
             the transfer you meant, and use a new key only if you mean to make a second"
        )
    }
}
