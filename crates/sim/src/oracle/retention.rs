//! What may be refused as too old. The oracle itself forgets nothing, so an ID that is paid again,
//! or called reverted or not found after it was paid, breaks the same rules as without a retention.

use tollgate_ledger::{Channel, MemoryArchive, ShardId, Status, TransferId};
use tollgate_wire::{Refusal, Request};

use super::{Check, Oracle, ensure};
use crate::{agenda::MS, paths::Path, world::EPOCH_MS};

impl Oracle {
    pub fn archive(&self, shard: ShardId) -> &MemoryArchive {
        self.truth.archive(shard)
    }

    /// From now on, no shard may forget an event before it has been stored and [read back](Self::note_stored).
    pub fn expect_shelves(&mut self) {
        self.stored = Some(vec![0; self.logs.len()]);
    }

    pub fn has_shelves(&self) -> bool {
        (0..self.logs.len() as ShardId).all(|shard| self.truth.books(shard).shelf().is_some())
    }

    pub fn note_stored(&mut self, shard: ShardId, through: u64) {
        let stored = &mut self.stored.as_mut().expect("it has shelves")[usize::from(shard)];
        *stored = through.max(*stored);
    }

    /// Whether a store keeps `id` from expiring. A key that is dated far ahead is barred all the same.
    pub(super) fn is_in_store(&self, id: &TransferId) -> bool {
        self.stored.is_some() && id.key.date_ms() <= EPOCH_MS + self.now / MS
    }

    pub(super) fn check_expiry(
        &mut self,
        shard: ShardId,
        request: &Request,
        refusal: &Refusal,
    ) -> Check {
        let horizon = self.truth.books(shard).horizon();
        let bars = |id| self.truth.books(shard).bars(id, self.truth.archive(shard));
        let was_paid = |id| self.truth.fate(id).is_some_and(|it| it.status == Status::Completed);
        let (deserved, path) = match (refusal, request) {
            (Refusal::Expired | Refusal::UndatedKey, Request::Submit { transfer, .. }) => {
                (bars(&transfer.id), was_paid(&transfer.id).then_some(Path::ResendExpired))
            }
            (Refusal::Expired | Refusal::UndatedKey, Request::Cancel(transfer)) => {
                (bars(&transfer.id), None)
            }
            (Refusal::Expired, Request::Void(id)) => {
                (bars(id) && self.truth.books(shard).hold(id).is_none(), None)
            }
            (Refusal::Expired, Request::Lookup { id, ticket, .. }) => (
                bars(id) && (ticket.is_some() || !self.is_in_store(id)),
                ticket.as_ref().map(|_| Path::TicketExpired),
            ),
            (
                &Refusal::Forgotten(through, term, nonce),
                Request::Feed { after: Some(after), .. },
            ) => {
                let has_its_term = self.leader_of(shard, through) == (term, nonce);
                let is_gone = after.event < through && through <= self.truth.books(shard).gone();
                (is_gone && has_its_term, Some(Path::CursorExpired))
            }
            _ => (false, None),
        };
        ensure!(deserved, "retention", "{request:?} was refused within {horizon:?}: {refusal}");
        path.into_iter().for_each(|path| self.paths.hit(path));
        Ok(())
    }

    /// A shard's horizon has risen.
    pub(super) fn note_horizon(&mut self, shard: ShardId) -> Check {
        let books = self.truth.books(shard);
        if let Some(stored) = self.stored.as_ref().map(|it| it[usize::from(shard)]) {
            let forgotten = books.horizon().forgotten();
            ensure!(
                forgotten <= stored,
                "shelf",
                "{shard} forgot {forgotten}, and stored {stored}"
            );
        }
        let outlasts = |channel: &Channel| {
            let mut debits = channel.outbox.iter().filter(|it| it.receipt.returned.is_none());
            debits.any(|it| !books.knows(&it.receipt.transfer.id, self.truth.archive(shard)))
        };
        if (0..books.shards()).any(|peer| outlasts(books.channel(peer))) {
            self.paths.hit(Path::EscrowOutlastedItsId);
        }
        Ok(())
    }
}
