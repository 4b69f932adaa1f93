//! Between speculation and the protocols, which it does not know: settings, offers on a link, and figures.

use std::time::Duration;

use tollgate_ledger::{Amount, ShardId};
use tollgate_speculation::{Limits, Speculation};
use tollgate_wire::{LeaderStatus, Settings};

use crate::{
    Context,
    peer::{Peers, message::OfferItem},
};

pub fn limits(settings: &Settings) -> Limits {
    Limits {
        caps: settings.caps,
        pending_timeout: Duration::from_millis(settings.pending_timeout_ms),
        holds_max: settings.holds_max,
        assets_max: settings.assets_max,
        weights: settings.cap_weights.within(&settings.caps),
    }
}

pub fn take_offer_item(
    cx: &mut Context,
    speculation: &mut Speculation,
    peers: &mut Peers,
    peer: ShardId,
    item: OfferItem,
) {
    let (now, books) = (cx.now, cx.books);
    match item {
        OfferItem::Fresh(offer) => speculation.show(now, books, peer, offer),
        OfferItem::Stale(offer) => speculation.expect(peer, &offer),
        OfferItem::Withdrawal(attempt) => {
            let was_shown = speculation.withdraw(books, peer, attempt);
            cx.counters.lots_withdrawn += u64::from(was_shown);
        }
        OfferItem::Live(live) => {
            cx.counters.lots_withdrawn += speculation.align(books, peer, live) as u64;
            // This is a new link, which starts with the least allowance.
            peers.grant(now, peer, Amount::ZERO);
        }
    }
}

/// Takes one step of expiring lots and reverting what spent them, and counts the lots.
pub fn unwind(cx: &mut Context, speculation: &mut Speculation) -> u64 {
    let expired = speculation.unwind(cx.now, cx.books) as u64;
    cx.counters.lots_expired += expired;
    cx.counters.lots_withdrawn += expired;
    expired
}

/// Adds speculation's figures to the `rest` of a status.
pub fn status(speculation: &Speculation, rest: LeaderStatus) -> LeaderStatus {
    let exposure = speculation.exposure();
    LeaderStatus {
        exposure: exposure.total,
        exposure_count: exposure.count,
        dependent: speculation.dependent_count() as u32,
        incoming: exposure.incoming,
        pending: speculation.lots().map(|(.., unspent)| unspent.face_value()).sum(),
        ..rest
    }
}
