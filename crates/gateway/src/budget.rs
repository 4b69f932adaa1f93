//! What requests may hold of a gateway, and how tokens share it.
//!
//! The limits on connections and on HTTP/2's streams bound the memory of small requests. They are
//! not charged for it, and so no flood of large ones can keep a single transfer out. Callers
//! with different rights have different budgets, so that nobody can use up what is meant for others.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use tollgate_ledger::TokenId;

use crate::{
    api::{Code, Problem},
    lock::lock,
};

/// A token may hold this many times what it leaves free.
const HELD_PER_FREE: usize = 4;

/// Memory, in bytes.
pub struct Budgets {
    /// For batches and bulk openings, with their bodies and answers.
    pub writes: Budget,
    /// For the answers to reads.
    pub reads: Budget,
}

impl Budgets {
    pub fn new() -> Self {
        Self { writes: Budget::new(64 << 20), reads: Budget::new(16 << 20) }
    }
}

/// Bytes or places, of which each token must leave some for the next.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<Accounts>>);

struct Accounts {
    size: usize,
    used: usize,
    held: HashMap<TokenId, usize>,
}

impl Budget {
    /// One of which a token that is alone can have `share`.
    pub fn new(share: usize) -> Self {
        let size = share + share.div_ceil(HELD_PER_FREE);
        Self(Arc::new(Mutex::new(Accounts { size, used: 0, held: HashMap::default() })))
    }

    pub fn used(&self) -> usize {
        lock(&self.0).used
    }

    pub fn take(&self, token: TokenId, amount: usize) -> Option<Charge> {
        let mut accounts = lock(&self.0);
        let free = (accounts.size - accounts.used).checked_sub(amount)?;
        let held = accounts.held.get(&token).unwrap_or(&0) + amount;
        (held <= HELD_PER_FREE * free).then(|| {
            accounts.used += amount;
            accounts.held.insert(token, held);
            Charge { budget: self.clone(), token, amount }
        })
    }

    /// Takes memory for a large request or answer.
    pub fn charge(&self, token: TokenId, bytes: usize) -> Result<Charge, Problem> {
        let busy = "the gateway has too many large requests in flight; try again shortly";
        self.take(token, bytes).ok_or_else(|| Problem::new(Code::Overloaded, busy))
    }
}

/// Part of a budget, which returns when it is dropped.
pub struct Charge {
    budget: Budget,
    token: TokenId,
    amount: usize,
}

impl Charge {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Problem> {
        self.amount += std::mem::take(&mut self.budget.charge(self.token, bytes)?.amount);
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut accounts = lock(&self.budget.0);
        accounts.used -= self.amount;
        let held = accounts.held.remove(&self.token).unwrap_or(0) - self.amount;
        if held > 0 {
            accounts.held.insert(self.token, held);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn each_greedy_token_leaves_room_for_the_next_and_all_of_it_returns() {
        let budget = Budget::new(2_048);
        let take_all = |byte| Vec::from_iter(from_fn(|| budget.take(TokenId::of(&[byte; 32]), 1)));
        let charges = [1, 2, 3, 4].map(take_all);
        assert_eq!(charges.map(|it| it.len()), [2_048, 409, 82, 16]);

        let mut charge = budget.take(TokenId::default(), 2_000).unwrap();
        assert!(charge.grow(48).is_ok() && charge.grow(1).is_err());
        drop(charge);
        assert_eq!(budget.used(), 0);
        assert!(lock(&budget.0).held.is_empty());
    }
}
