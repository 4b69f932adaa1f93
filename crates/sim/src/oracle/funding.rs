//! A transfer must not be rejected for want of money whose debit was acknowledged before it was sent.

use foldhash::HashMap;
use tollgate_ledger::{ShardId, Transfer, TransferId};
use tollgate_wire::Settings;

use super::{Check, Oracle, Tick, ensure};

/// When each ID was first sent, and when a client first heard that it was debited.
#[derive(Default)]
pub struct Funding {
    sent: HashMap<TransferId, Tick>,
    debited: HashMap<TransferId, Tick>,
}

impl Funding {
    pub fn sent(&mut self, id: &TransferId, tick: Tick) {
        self.sent.entry(id.clone()).or_insert(tick);
    }

    pub fn debited(&mut self, id: &TransferId, tick: Tick) {
        self.debited.entry(id.clone()).or_insert(tick);
    }
}

impl Oracle {
    /// A shard that is long silent is rightly passed over, so only a gentle run is judged.
    pub(super) fn check_shortfall(&self, shard: ShardId, transfer: &Transfer) -> Check {
        let is_patient = self.settings.funds_wait_ms >= Settings::default().funds_wait_ms;
        let sent = self.funding.sent.get(&transfer.id).filter(|_| self.gentle && is_patient);
        let Some(sent) = sent else { return Ok(()) };
        let books = self.truth.books(shard);
        for source in 0..books.shards() {
            let received = books.channel(source).received.sequence;
            for escrowed in self.truth.books(source).channel(shard).after(received) {
                let funding = &escrowed.receipt.transfer;
                let missed = funding.payee() == transfer.payer()
                    && self.funding.debited.get(&funding.id).is_some_and(|told| told < sent);
                ensure!(!missed, "rejection", "{transfer:?} did not wait for {funding:?}");
            }
        }
        Ok(())
    }
}
