//! The stream of receipts between this shard and one other.
//!
//! Receipts are numbered, and the destination applies them in order, so one number for each source
//! is all the deduplication there is. Both ends chain a hash over them, and a receipt that does not
//! continue the destination's chain is never applied.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Amount, Attempt, Reason, Transfer, WalletId,
    anticipate::prefetch_beyond,
    plain::{Writer, with_encoding},
};

/// How many receipts before its turn a place in an outbox is prefetched. That ring has left the cache by
/// the time that it comes round, and the receipt's event would wait for the write.
const OUTBOX_AHEAD: usize = 3;

/// A place in a channel: a receipt's sequence number, and the hash of all receipts up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// The sequence number, from 1.
    pub sequence: u64,
    /// The running hash.
    pub hash: u64,
}

impl Head {
    /// The place of the receipt that follows this one.
    pub fn then(self, transfer: &Transfer, returned: Option<Return>) -> Self {
        let write =
            |it: &mut Writer| it.transfer(transfer).filter(|_| returned.is_none())?.none().end();
        let hash = with_encoding(&(transfer, returned), write, |bytes| {
            xxh3_64_with_seed(bytes, self.hash)
        });
        Self { sequence: self.sequence + 1, hash }
    }
}

/// Money in escrow, on its way to another shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// Its place in the channel.
    pub head: Head,
    /// The transfer that it carries.
    pub transfer: Transfer,
    /// The attempt that was offered ahead of it, if one was.
    pub attempt: Option<Attempt>,
    /// Set if the money is on its way back to the payer.
    pub returned: Option<Return>,
    #[cfg(feature = "successor")]
    pub written_ms: Option<u64>,
}

impl Receipt {
    /// The wallet that gets the money.
    pub fn beneficiary(&self) -> Option<WalletId> {
        self.posting().to.wallet()
    }

    /// Whether this is the very receipt that comes after `head`.
    pub fn follows(&self, head: Head) -> bool {
        self.head == head.then(&self.transfer, self.returned)
            || (planted::bug("no-sequence-numbers") && self.head.sequence <= head.sequence + 1)
    }
}

/// Which receipt is being returned, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Return {
    /// Its sequence number on the opposite channel.
    pub of: u64,
    /// Why it could not be credited.
    pub reason: Reason,
}

/// A destination's word on how far it has committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The last receipt that it has applied.
    pub through: Head,
    /// Its last refund on the opposite channel. Until the source has committed that one, the
    /// report cannot tell it which receipts completed.
    pub last_return: u64,
}

/// A receipt in the outbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Escrowed {
    /// The receipt.
    pub receipt: Receipt,
    /// When it was written, by its leader's clock. The books' own never goes back, so after one
    /// that ran ahead it would make all escrow look new.
    pub since_ms: u64,
    /// Whether its refund has been applied here.
    pub refunded: bool,
}

/// Both directions between this shard and one other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Channel {
    /// The last receipt written for the peer.
    pub sent: Head,
    /// The receipts that are not yet settled, in order, ending with `sent`.
    pub outbox: VecDeque<Escrowed>,
    /// The last receipt applied from the peer.
    pub received: Head,
    /// The sequence number of the last refund written for the peer.
    pub last_return: u64,
    /// The highest term of the peer that has delivered a receipt or a report, or that another shard's receipts may rest on.
    pub peer_term: u64,
    /// An index that the peer's log had committed in that term: evidence against an old disk there.
    pub peer_index: u64,
    /// The key with which the peer seals the moves of its seats, once the two shards have met.
    pub seal_key: Option<[u8; 32]>,
}

impl Channel {
    /// The sequence number through which receipts have been dropped.
    pub fn settled(&self) -> u64 {
        self.sent.sequence - self.outbox.len() as u64
    }

    /// The unsettled receipts after this sequence number.
    pub fn after(&self, sequence: u64) -> impl Iterator<Item = &Escrowed> {
        let skipped = sequence.saturating_sub(self.settled()).min(self.outbox.len() as u64);
        self.outbox.range(skipped as usize..)
    }

    /// Whether `head` is the place of an unsettled receipt, hash and all.
    pub fn holds(&self, head: Head) -> bool {
        self.slot(head.sequence).is_some_and(|slot| self.outbox[slot].receipt.head == head)
    }

    /// Whether the peer can have applied exactly the receipts up to `head`: all that are settled, and
    /// no other than were written for it.
    pub fn may_have_delivered(&self, head: Head) -> bool {
        let is_last_settled = self.outbox.front().is_some_and(|it| it.receipt.follows(head));
        head == self.sent || is_last_settled || self.holds(head)
    }

    /// What to tell the peer.
    pub fn report(&self) -> Report {
        let last_return = if planted::bug("settle-before-refund") { 0 } else { self.last_return };
        Report { through: self.received, last_return }
    }

    /// The money in the outbox. Some of it may have been credited, and not yet reported.
    pub fn unsettled(&self) -> u128 {
        self.amounts().map(|amount| u128::from(amount.0)).sum()
    }

    /// The last commit of the peer that is recorded here.
    pub fn peer_commit(&self) -> crate::Commit {
        (self.peer_term, self.peer_index)
    }

    /// An index never outlives its term, because a restored cluster numbers its log afresh.
    pub(crate) fn witness(&mut self, term: u64, index: u64) {
        (self.peer_term, self.peer_index) = (self.peer_term, self.peer_index).max((term, index));
    }

    pub(crate) fn amounts(&self) -> impl Iterator<Item = Amount> {
        self.outbox.iter().map(|escrowed| escrowed.receipt.posting().amount)
    }

    pub(crate) fn slot(&self, sequence: u64) -> Option<usize> {
        let slot = sequence.checked_sub(self.settled() + 1)?;
        (sequence <= self.sent.sequence).then_some(slot as usize)
    }

    pub(crate) fn emit(
        &mut self,
        transfer: &Transfer,
        attempt: Option<Attempt>,
        returned: Option<Return>,
        since_ms: u64,
    ) -> u64 {
        self.sent = self.sent.then(transfer, returned);
        if returned.is_some() {
            self.last_return = self.sent.sequence;
        }
        let receipt = Receipt {
            head: self.sent,
            transfer: transfer.clone(),
            attempt,
            returned,
            #[cfg(feature = "successor")]
            written_ms: None,
        };
        let escrowed = self.outbox.push_back_mut(Escrowed { receipt, since_ms, refunded: false });
        prefetch_beyond(escrowed, OUTBOX_AHEAD);
        self.sent.sequence
    }
}
