//! What a leader says of a transfer that a waiting payment names in `after`.

use std::time::Instant;

use tollgate_ledger::{Amount, ShardId, VERSION_20};

use super::{Transfers, has_ended};
use crate::{
    Context,
    commons::Commons,
    peer::{
        Priority,
        message::{DelayNews, DelayNotice, FundingItem, FundingQuery},
    },
};

/// A [reply](FundingItem::Reply), and the notice that follows it.
type Finding = (Option<Amount>, Option<DelayNotice>);

impl Transfers {
    pub fn answer_query(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        peer: ShardId,
        query: FundingQuery,
        confirmed: bool,
    ) {
        let (coming, notice) = self.look_into(cx, commons, &query, false);
        self.send_queries(cx, commons);
        let mut peer = commons.peers.get_mut(peer);
        peer.reply(cx.now, query, coming, confirmed);
        if let Some(notice) = notice {
            peer.link.send(cx.now, Priority::Awaited, FundingItem::Delayed(notice));
        }
    }

    /// Sends the queries for other shards, and answers those for this one.
    pub(super) fn send_queries(&mut self, cx: &Context, commons: &mut Commons) {
        while let Some(query) = self.admission.poll_query() {
            if let Some(peer) = cx.books.remote(query.id.wallet) {
                let query = FundingItem::Query(query);
                commons.peers.get_mut(peer).link.send(cx.now, Priority::Awaited, query);
            } else {
                // Its payee has counted the amount since it was accepted. A "no" needs no read index,
                // because a rejection commits only if this is still the leader.
                let (coming, notice) = self.look_into(cx, commons, &query, true);
                self.admission.take_reply(cx.now, &query, coming.map(|_| Amount::ZERO));
                notice.into_iter().for_each(|it| self.admission.take_notice(cx.now, it));
            }
        }
    }

    fn look_into(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        query: &FundingQuery,
        is_from_here: bool,
    ) -> Finding {
        let FundingQuery { id, payee, .. } = query;
        let notice = |news| Some(DelayNotice { id: id.clone(), payee: *payee, news });
        let undecided = |notice| (Some(Amount::ZERO), notice);
        // The asker may have a tied token, and must then be able to hide from it a transfer that is not for it.
        let is_discreet = cx.books.version() >= VERSION_20 && !cx.books.token_limits().is_empty();
        let taken = || notice(DelayNews::Taken).filter(|_| is_discreet);
        // Whom a waiting transfer pays does not matter: it may stand for its group, or be refused and leave the ID to another.
        if self.admission.is_waiting(id) {
            return undecided(taken());
        } else if self.is_unused(cx, id) {
            return undecided(notice(DelayNews::Unused));
        } else if let Some(unannounced) = self.await_funding(cx.now, commons, query) {
            return (Some(unannounced), None);
        }
        // A decision that has not committed may be lost, and leave the ID to a resend. Nor has the rest of its
        // group sent any money yet. A payee on this shard shares its log, and so its fate,
        // but only the books can say whom the decision was for.
        let is_settled_by_log = is_from_here && !is_discreet;
        if !is_settled_by_log && !has_ended(cx, id) {
            commons.proposer.mark_urgent();
            return undecided(taken());
        }
        // That a key has expired is no secret.
        if is_discreet && !cx.books.horizon().bars(id) {
            let payees = cx.books.payees_of(id, cx.archive);
            if !payees.contains(payee) {
                return undecided(notice(DelayNews::EndedFor(payees)));
            }
        }
        (None, notice(DelayNews::Ended))
    }

    /// If the transfer in a query has been accepted and may still arrive, hurries it and all that it rests on, and
    /// gives the part of its amount that no offer has announced.
    fn await_funding(
        &mut self,
        now: Instant,
        commons: &mut Commons,
        query: &FundingQuery,
    ) -> Option<Amount> {
        let (unannounced, rests_on) = self.inflight.await_credit(&query.id, query.payee)?;
        commons.proposer.mark_urgent();
        rests_on.into_iter().for_each(|id| self.admission.hurry(now, id, query.id.wallet));
        Some(unannounced)
    }
}
