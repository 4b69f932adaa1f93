//! Stops a run without freeing its money.

use anyhow::{Context, Result};
use tollgate_client::{Client, Outcome, new_key};
use tollgate_ledger::{Key, Transfer, TransferId};
use tollgate_wire::Refusal;

use super::{label::Label, patiently, payer::remaining};

pub enum Parked {
    As(Box<Outcome>),
    /// The hold has paid or ended since it was read.
    Changed,
    /// Version 18 is not yet active.
    Unsupported,
}

/// Moves all that is left of a payroll's active `hold` to one that no run pays from, in one step. That
/// has this `key`, unless it is used or a retention bars it.
pub async fn park(client: &Client, hold: &Outcome, key: Key) -> Result<Parked> {
    let old = &hold.transfer;
    let mut label = Label::of(old).expect("it is a payroll's");
    label.is_parked = true;
    let ask = async |key| {
        let request = Transfer::new(TransferId { key, ..old.id }, old.kind, remaining(hold))
            .with_reference(Some(label.reference()))
            .taking_over(old.id.key.clone(), false);
        patiently(client, async || client.authorize(request.clone()).await).await
    };
    let answer = match ask(key).await {
        Err(error) if error.refusal().is_some() => ask(new_key()).await,
        answer => answer,
    };
    match answer {
        Ok(new) if new.status.reason().is_none() => Ok(Parked::As(new.into())),
        Ok(_) => Ok(Parked::Changed),
        Err(error) if matches!(error.refusal(), Some(Refusal::Invalid(_))) => {
            Ok(Parked::Unsupported)
        }
        Err(error) => Err(error).with_context(|| format!("cannot take over {}", old.id)),
    }
}
