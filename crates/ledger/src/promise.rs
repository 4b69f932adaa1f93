//! Credits that are logged before their debits are known to have committed.
//!
//! A promise moves no money, so checkpoints add up as before. It binds this shard to credit the
//! receipt if one comes, which it does by keeping the payee from closing. Its verdict is that
//! receipt's credit, or a later term of the source that did not bring the receipt.
//!
//! Unlike every other op, a promise cannot be checked: its debit may never exist.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ShardId, Term, Transfer, TransferId, WalletId};

/// By payee: the transfers promised to it, and the source's term in which each was proposed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises(BTreeMap<WalletId, BTreeMap<TransferId, Term>>);

impl Promises {
    /// Whether none awaits its verdict.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The transfers promised to `payee`.
    pub fn to(&self, payee: WalletId) -> impl Iterator<Item = &TransferId> {
        self.0.get(&payee).into_iter().flat_map(BTreeMap::keys)
    }

    /// Whether any is promised to `payee`.
    pub fn binds(&self, payee: WalletId) -> bool {
        self.0.contains_key(&payee)
    }

    /// Whether this one still awaits its verdict.
    pub fn stands(&self, payee: WalletId, id: &TransferId) -> bool {
        self.0.get(&payee).is_some_and(|promised| promised.contains_key(id))
    }

    pub(crate) fn make(&mut self, payee: WalletId, transfer: &Transfer, term: Term) {
        self.0.entry(payee).or_default().insert(transfer.id.clone(), term);
    }

    pub(crate) fn keep(&mut self, payee: WalletId, id: &TransferId) {
        if let Some(promised) = self.0.get_mut(&payee)
            && promised.remove(id).is_some()
            && promised.is_empty()
        {
            self.0.remove(&payee);
        }
    }

    pub(crate) fn void(&mut self, source: ShardId, shards: u16, before: Term) {
        self.0.retain(|_, promised| {
            promised.retain(|id, term| id.wallet.shard(shards) != source || *term >= before);
            !promised.is_empty()
        });
    }
}
