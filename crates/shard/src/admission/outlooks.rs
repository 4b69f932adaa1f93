//! What is said of this shard's waiting transfers to the spends that name them in `after`.

use std::time::Instant;

use foldhash::HashMap;
use tollgate_ledger::{Transfer, TransferId, WalletId};

/// So many refused transfers are remembered. Those that wait are bounded by their budgets.
const REFUSED_MAX: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outlook {
    /// It is not waiting, or it lacks the money and expects none.
    Bad,
    /// It lacks the money, and has yet to hear about the fundings that it names.
    Unsure,
    /// It has the money, or expects some.
    Good,
}

#[derive(Default)]
pub(super) struct Outlooks(HashMap<TransferId, Entry>);

struct Entry {
    payees: Vec<WalletId>,
    outlook: Outlook,
    /// Set once it has been told to try again.
    until: Option<Instant>,
    is_asked: bool,
}

impl Outlooks {
    /// Says whether a spend has asked for the outlook that this replaces.
    pub fn set(&mut self, transfer: &Transfer, outlook: Outlook) -> bool {
        let replaced = if outlook == Outlook::Bad {
            self.0.remove(&transfer.id)
        } else {
            let payees = transfer.payees().collect();
            let entry = Entry { payees, outlook, until: None, is_asked: false };
            self.0.insert(transfer.id.clone(), entry)
        };
        replaced.is_some_and(|it| it.is_asked)
    }

    #[inline]
    pub fn remove(&mut self, id: &TransferId) {
        if !self.0.is_empty() {
            self.0.remove(id);
        }
    }

    /// A transfer has been told to try again. Those who wait for it must hear the same, and not be rejected.
    pub fn refused(&mut self, id: &TransferId, until: Instant) {
        if self.0.len() <= REFUSED_MAX
            && let Some(entry) = self.0.get_mut(id)
        {
            entry.until = Some(until);
        }
    }

    /// A transfer has left its line.
    pub fn left(&mut self, id: &TransferId) {
        if self.0.get(id).is_some_and(|it| it.until.is_none()) {
            self.0.remove(id);
        }
    }

    pub fn ask(&mut self, id: &TransferId, payee: WalletId) -> Outlook {
        let Some(entry) = self.0.get_mut(id).filter(|it| it.payees.contains(&payee)) else {
            return Outlook::Bad;
        };
        entry.is_asked = true;
        entry.outlook
    }

    pub fn trim(&mut self, now: Instant) {
        self.0.retain(|_, entry| entry.until.is_none_or(|until| now < until));
        self.0.shrink_to(2 * self.0.len());
    }
}
