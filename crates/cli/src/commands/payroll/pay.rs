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
            if row.state.is_overtaken()
                || matches!(row.state, State::Sent(Status::Rejected(Reason::PayerFrozen)))
            {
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
    /// Whether the row's hold has ended before it, or another run has used its key.
    fn is_overtaken(&self) -> bool {
        match self {
            Self::Sent(Status::Rejected(Reason::HoldNotActive | Reason::ExceedsHold)) => true,
            Self::Unanswered(error) => error.refusal() == Some(&Refusal::Conflict),
            _ => false,
        }
    }
}
