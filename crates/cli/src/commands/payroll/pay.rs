//! Captures each due row from its payer's hold.

use std::{cell::Cell, time::Instant};

use anyhow::Result;
use tollgate_client::Client;
use tollgate_ledger::{Capture, Reason, Status, Tier, Transfer};
use tollgate_wire::Refusal;

use super::{Payroll, State, for_each, patiently};

impl Payroll {
    /// Rows stay due if their payer cannot go on, or once no row has been answered for a whole deadline.
    pub(super) async fn pay(&mut self, client: &Client, tier: Tier) -> Result<()> {
        let (payers, answered_at) = (&self.payers, Cell::new(Instant::now()));
        for_each("paying", self.rows.iter_mut().filter(|row| row.is_due()), async |row| {
            let payer = &payers[&row.payer()];
            if payer.is_halted.get() || answered_at.get().elapsed() >= client.deadline() {
                return Ok(());
            }
            let hold = payer.hold.as_ref().expect("it is secured").transfer.id.key.clone();
            let capture = Transfer { id: row.id(), ..row.payment.clone() }
                .with_capture(Some(Capture { hold, keep: true }));
            // A debit alone does not show that an unchecked payee can take the money.
            let tier = if row.is_payee_checked { tier } else { Tier::Safe };
            let send = async || {
                client.submit_for_acknowledgment(capture.clone(), tier, false, Vec::new()).await
            };
            row.state = match patiently(client, send).await {
                Ok(outcome) => {
                    answered_at.set(Instant::now());
                    State::Sent(outcome.status)
                }
                Err(error) => State::Unanswered(error.into()),
            };
            if row.state.halts_payer() {
                payer.is_halted.set(true);
            }
            Ok(())
        })
        .await
    }

    /// Makes the rows due again that only need a new survey and a new hold. Says whether there are any.
    pub(super) fn resume(&mut self) -> bool {
        self.payers.values().for_each(|payer| payer.is_halted.set(false));
        let overtaken = self.rows.iter_mut().filter(|row| row.state.is_overtaken());
        overtaken.map(|row| row.state = State::Due).count() > 0
    }
}

impl State {
    /// Whether a later run may yet pay the row as it stands.
    pub(super) fn needs_hold(&self) -> bool {
        matches!(self, Self::Due | Self::Unanswered(_)) || self.halts_payer()
    }

    fn halts_payer(&self) -> bool {
        self.is_overtaken() || matches!(self, Self::Sent(Status::Rejected(Reason::PayerFrozen)))
    }

    /// Whether the row's hold has ended before it, or another run has used its key.
    pub(super) fn is_overtaken(&self) -> bool {
        match self {
            Self::Sent(Status::Rejected(Reason::HoldNotActive | Reason::ExceedsHold)) => true,
            Self::Unanswered(error) => error.refusal() == Some(&Refusal::Conflict),
            _ => false,
        }
    }
}
