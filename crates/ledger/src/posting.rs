//! What a transfer does to money, as a list of postings.
//!
//! A transfer has one source, and a posting for each place that its money goes to. Only this module
//! says what each [`Kind`] means, and what each [`Step`] does to a posting. All other code that moves,
//! shows or adds up money works from the postings.

use crate::{Amount, Books, Kind, Leg, Receipt, ShardId, Step, Transfer, WalletId};

/// Where money can be taken from or put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// A wallet's final balance.
    Wallet(WalletId),
    /// Outside the ledger. Issues come from it, and redemptions go to it.
    Supply,
}

impl Account {
    /// The wallet, if it is one.
    #[inline]
    pub fn wallet(self) -> Option<WalletId> {
        match self {
            Self::Wallet(id) => Some(id),
            Self::Supply => None,
        }
    }
}

/// An amount that leaves one account and enters another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub from: Account,
    pub to: Account,
    pub amount: Amount,
}

/// Where a posting's money goes, as one shard sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// To a wallet of this shard.
    Local(WalletId),
    /// Through escrow, to a wallet of that other shard.
    Remote(ShardId, WalletId),
    /// Out of the ledger.
    Supply,
}

/// What one step has done to final balances, for one posting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// The wallet whose balance fell by the amount.
    pub debit: Option<WalletId>,
    /// The wallet whose balance rose by the amount.
    pub credit: Option<WalletId>,
    pub amount: Amount,
}

impl Change {
    /// Each wallet that has changed, with what was added to its balance.
    pub fn signed(self) -> impl Iterator<Item = (WalletId, i128)> {
        let amount = i128::from(self.amount.0);
        self.debit.map(|id| (id, -amount)).into_iter().chain(self.credit.map(|id| (id, amount)))
    }
}

/// This compiles to far less for a plain transfer than a chain of its posting and its legs does.
#[derive(Clone)]
struct Postings<'a> {
    transfer: &'a Transfer,
    next: usize,
}

impl Iterator for Postings<'_> {
    type Item = Posting;

    #[inline(always)]
    fn next(&mut self) -> Option<Posting> {
        let (transfer, index) = (self.transfer, self.next);
        self.next += 1;
        if transfer.kind == Kind::Split {
            let &Leg { to, amount } = transfer.legs().get(index)?;
            Some(Posting { from: transfer.source(), to: Account::Wallet(to), amount })
        } else if index == 0 {
            transfer.posting()
        } else {
            None
        }
    }
}

impl Transfer {
    /// The account that all its postings take from.
    #[inline]
    pub fn source(&self) -> Account {
        match self.kind {
            Kind::Payment(_) | Kind::Split | Kind::Redemption | Kind::Hold { .. } => {
                Account::Wallet(self.id.wallet)
            }
            Kind::Issue => Account::Supply,
        }
    }

    /// What it does if it completes. The amounts add up to the transfer's, but a hold has none.
    #[inline]
    pub fn postings(&self) -> impl Iterator<Item = Posting> + Clone {
        Postings { transfer: self, next: 0 }
    }

    /// Its only posting, unless it is a split or a hold. Each of a split's [parts](Self::parts) has one.
    #[inline]
    pub fn posting(&self) -> Option<Posting> {
        let to = match self.kind {
            Kind::Payment(payee) => Account::Wallet(payee),
            Kind::Issue => Account::Wallet(self.id.wallet),
            Kind::Redemption => Account::Supply,
            Kind::Split | Kind::Hold { .. } => return None,
        };
        Some(Posting { from: self.source(), to, amount: self.amount })
    }

    /// The posting that a receipt or an offer of this payment stands for. Anything else that a peer
    /// might put there leads to no wallet, and so is never credited or shown.
    #[inline]
    pub fn carried(&self) -> Posting {
        self.posting().unwrap_or(Posting {
            from: self.source(),
            to: Account::Supply,
            amount: self.amount,
        })
    }
}

impl Receipt {
    /// The one posting that it carries. That of a returned receipt goes back to the payer.
    #[inline]
    pub fn posting(&self) -> Posting {
        let sent = self.transfer.carried();
        match self.returned {
            None => sent,
            Some(_) => Posting { from: sent.to, to: sent.from, ..sent },
        }
    }
}

impl Step {
    /// What this step of `transfer` has done to final balances.
    #[inline]
    pub fn changes(&self, transfer: &Transfer) -> impl Iterator<Item = Change> {
        transfer.postings().map(move |Posting { from, to, amount }| {
            let (debit, credit) = match self {
                Self::Completed => (from.wallet(), to.wallet()),
                Self::Debited(_) => (from.wallet(), None),
                Self::Credited => (None, to.wallet()),
                Self::Refunded(_) => (None, from.wallet()),
                Self::Settled
                | Self::Reverted(..)
                | Self::Rejected(_)
                | Self::Held(_)
                | Self::Released(_)
                | Self::Counted(_) => (None, None),
            };
            Change { debit, credit, amount }
        })
    }
}

impl Books {
    /// Where `posting` takes its money, seen from this shard.
    #[inline]
    pub fn destination(&self, posting: Posting) -> Destination {
        match posting.to {
            Account::Wallet(id) => match self.remote(id) {
                None => Destination::Local(id),
                Some(shard) => Destination::Remote(shard, id),
            },
            Account::Supply => Destination::Supply,
        }
    }
}
