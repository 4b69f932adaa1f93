//! What may be refused as too old. The oracle itself forgets nothing, so an ID that is paid again,
//! or called reverted or not found after it was paid, breaks the same rules as without a retention.

use tollgate_ledger::{Channel, ShardId, Status};
use tollgate_wire::{Refusal, Request};

use super::{Check, Oracle, ensure};
use crate::paths::Path;

impl Oracle {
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
            (Refusal::Expired, Request::Lookup { id, ticket, .. }) => {
                (bars(id), ticket.as_ref().map(|_| Path::TicketExpired))
            }
            (
                &Refusal::Forgotten(through, term, nonce),
                Request::Feed { after: Some(after), .. },
            ) => {
                let has_its_term = self.leader_of(shard, through) == (term, nonce);
                let is_gone = after.event < through && through <= horizon.forgotten();
                (is_gone && has_its_term, Some(Path::CursorExpired))
            }
            _ => (false, None),
        };
        ensure!(deserved, "retention", "{request:?} was refused within {horizon:?}: {refusal}");
        path.into_iter().for_each(|path| self.paths.hit(path));
        Ok(())
    }

    /// A shard's horizon has risen.
    pub(super) fn note_horizon(&mut self, shard: ShardId) {
        let books = self.truth.books(shard);
        let outlasts = |channel: &Channel| {
            let mut debits = channel.outbox.iter().filter(|it| it.receipt.returned.is_none());
            debits.any(|it| !books.knows(&it.receipt.transfer.id, self.truth.archive(shard)))
        };
        if (0..books.shards()).any(|peer| outlasts(books.channel(peer))) {
            self.paths.hit(Path::EscrowOutlastedItsId);
        }
    }
}
