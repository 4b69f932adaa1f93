//! All that one shard's leader says to another's, by protocol. A frame of their link carries a
//! list of these items.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    Amount, Attempt, PartId, Receipt, Report, ShardId, Stretch, Term, Transfer, TransferId,
    WalletId,
};
use tollgate_speculation::Offer;

use super::{commits::Commits, record::Record};
use crate::refunds::Paid;

/// Declares [`Item`], into which each protocol's items convert.
macro_rules! protocols {
    ($($name:ident($items:ty)),*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub(crate) enum Item {
            $($name($items)),*
        }

        $(impl From<$items> for Item {
            fn from(item: $items) -> Self {
                Self::$name(item)
            }
        })*
    };
}

protocols!(
    Channel(ChannelItem),
    Offer(OfferItem),
    Control(ControlItem),
    Roll(RollItem),
    Funding(FundingItem),
    Witness(WitnessItem),
    Seat(SeatItem),
    Refund(RefundItem),
    Payee(PayeeItem)
);

impl Item {
    /// The payment and the attempt of a receipt, or of an offer that is to be shown.
    pub fn payment(&self) -> Option<(&Transfer, Option<Attempt>)> {
        if let Self::Channel(ChannelItem::Receipt(receipt, _)) = self {
            return Some((&receipt.transfer, receipt.attempt));
        }
        let Self::Offer(OfferItem::Fresh(offer)) = self else { return None };
        Some((&offer.transfer, Some(offer.attempt)))
    }
}

/// Money that has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ChannelItem {
    /// With whether a client is waiting for its credit.
    Receipt(Receipt, bool),
    Report(Report),
    /// The last of the sender's receipts that the receiver's shard has reported. Every link opens
    /// with it, since those are never sent again, and nothing else would show their loss.
    Reported(u64),
}

/// Money that has not committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OfferItem {
    Fresh(Offer),
    /// An offer that is still live, but too old to be shown as pending value again.
    Stale(Offer),
    Withdrawal(Attempt),
    /// The attempts of all live offers. Any other lot from the sender's shard is dead.
    Live(Vec<Attempt>),
}

/// Flow control for offers, which also shows that a link works.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControlItem {
    /// Asks for an `Allowance`, as a sign of life.
    Probe,
    /// The allowance that the sender would like.
    Ask(Amount),
    /// The value of the offers that the link with this number may have outstanding.
    Allowance(u64, Amount),
}

/// The [roll call](crate::roll) that comes before a payment is declined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RollItem {
    Call(RollCall),
    /// All that the sender had acknowledged when it heard the call has gone before this.
    Present(RollCall),
    PollRequest(PollRequest),
    Poll(Arc<Poll>),
    PollReply(PollReply),
    PollResult(PollResult),
    /// As `Present`, but without a read index. It counts once an echo has proven this leader.
    Flushed(RollCall, LeaderId),
}

/// [Queries](super::queries) about one transfer that a payment is waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FundingItem {
    Query(FundingQuery),
    /// If the transfer may still arrive, this has the part of its amount that no offer has announced.
    Reply(FundingQuery, Option<Amount>),
    /// Follows a reply, unless the transfer is on its way.
    Delayed(DelayNotice),
}

/// News of a transfer that the receiver has asked about, and that is not on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DelayNotice {
    pub id: TransferId,
    pub payee: WalletId,
    pub news: DelayNews,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DelayNews {
    /// Nobody sends this. It keeps the later variants in their places.
    Waiting(Amount),
    /// Its ID is unused, so it may still be sent.
    Unused,
    /// Nobody sends this. It keeps the later variants in their places.
    Rejected,
    /// Its ID is decided for good, and whatever it brings has been sent.
    Ended,
    /// Its ID is taken, but by nothing that has been accepted and pays the asker. This needs version 20.
    Taken,
    /// It has ended, and was not to pay the asker. It or its group was to pay these. This needs version 20.
    EndedFor(Vec<WalletId>),
}

/// The history on which the sender's money rests. See [`witness`](super::witness).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WitnessItem {
    /// The latest leaders of the sender's shard, newest first. Every link opens with it.
    Lineage(Vec<Stretch>),
    /// Commits of other shards on which the receipts in this frame may rest, unless the link has
    /// carried them before. It comes first in its frame.
    Sources(Vec<(ShardId, Record)>),
    /// The same for shards whose present term and leader the link has already carried.
    Advances(Commits),
    /// A record of the sender's shard from before this term is due to be renewed. Every link opens
    /// with it, once that shard has had enough leaders.
    RenewBefore(Term),
    /// The answer to that: the term of the receiver's that the sender's books record.
    Recorded(Term),
    /// Just before `Sources`: the lineages of the leaders that it names.
    Ancestry(Vec<(ShardId, Vec<Stretch>)>),
    /// From version 20: the shards whose lineages a full `Ancestry` has left out, and the sender lacks.
    /// The answer is those two items again, for these shards.
    AskAncestry(Vec<ShardId>),
}

/// What leader balancing and the moving of seats need to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SeatItem {
    /// The sender's [strain](crate::strain).
    Strain(Option<Duration>),
    /// The key with which the sender's shard seals its moves. Every link opens with it.
    SealKey([u8; 32]),
    /// The generations of the receiver's seats in the sender's cluster file, unless all are 0.
    Generations(Vec<u32>),
}

/// Questions about the payment that a [refund](crate::refunds) names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RefundItem {
    Query(PaymentQuery),
    /// It says nothing of a payment that is still under way.
    Reply(PaymentQuery, Option<Paid>),
    /// A reply with an amount has its [voucher](PartId::voucher).
    Vouched(PaymentQuery, tollgate_ledger::Amount, u64),
    /// The payment is on the shelf, which cannot be read for this reason. Only version 19 has a shelf.
    Unreadable(PaymentQuery, String),
}

/// Whether a [payee](crate::payees) has ever been opened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PayeeItem {
    Query(WalletId),
    Reply(WalletId, bool),
}

/// Asks what a payment has paid `payee`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PaymentQuery {
    pub payment: PartId,
    pub payee: WalletId,
    /// When it was made: the asker's term, and the nanoseconds since that began.
    pub asked: (Term, u64),
}

/// Names a call. An answer may come by way of a hub, and then find the caller's successor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RollCall {
    pub term: Term,
    pub number: u64,
}

/// A call by way of the hub.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollRequest {
    pub call: RollCall,
    pub wallets: Vec<WalletId>,
}

/// The hub's question: is any of your money on its way to one of these wallets?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub number: u64,
    /// The calls that it serves, by the caller's shard.
    pub calls: Vec<(ShardId, RollCall)>,
    /// The wallets that those calls name, in order.
    pub wallets: Vec<WalletId>,
}

impl Poll {
    /// The poll that serves these callers' requests.
    pub fn of<'a>(
        number: u64,
        requests: impl Iterator<Item = (ShardId, &'a PollRequest)> + Clone,
    ) -> Self {
        let calls = requests.clone().map(|(caller, it)| (caller, it.call)).collect();
        let mut wallets: Vec<_> = requests.flat_map(|(_, it)| &it.wallets).copied().collect();
        wallets.sort_unstable();
        Self { number, calls, wallets }
    }

    pub fn names(&self, wallet: WalletId) -> bool {
        self.wallets.binary_search(&wallet).is_ok()
    }

    /// Whether it serves anybody but `shard` itself.
    pub fn concerns(&self, shard: ShardId) -> bool {
        self.calls.iter().any(|&(caller, _)| caller != shard)
    }
}

/// A leader's word that nothing is on its way to the wallets in a poll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PollReply {
    pub number: u64,
    /// The callers for which that is not so. It has answered those directly.
    pub except: Vec<ShardId>,
}

/// What a poll has found out for one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollResult {
    pub call: RollCall,
    /// By shard: the term of the leader that has nothing on its way to the call's wallets.
    pub clear: Vec<Option<Term>>,
    /// The leaders that an echo has proven, and that do have something. Each flushes its link.
    pub paying: Vec<(ShardId, LeaderId)>,
}

impl PollResult {
    pub fn new(call: RollCall, clear: Vec<Option<Term>>) -> Self {
        Self { call, clear, paying: Vec::new() }
    }
}

/// Names a leader. After a rollback, one term can have had two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderId {
    pub term: Term,
    pub process: u64,
}

/// Asks whether a transfer may still bring money to `payee`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FundingQuery {
    pub id: TransferId,
    pub payee: WalletId,
    /// When it was made, in nanoseconds of the asker's term.
    pub asked_ns: u64,
    /// Whether a "no" must wait for a read index.
    pub confirm: bool,
}
