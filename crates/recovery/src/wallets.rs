//! The wallets that the events show to have been opened and closed. Before version 19, only payments do.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tollgate_ledger::{Asset, Fact, Reason, Step, WalletId};

use crate::stories::Place;

/// What tells of a closing, from the least exact.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Witness {
    /// A payment has come back from the wallet. Its own lane may end earlier.
    Payer,
    /// An export has it as closed, after all of that export's events.
    Export,
    /// An event in its own lane.
    Event(Place),
}

#[derive(Clone, Copy)]
pub(crate) struct Closing {
    pub witness: Witness,
    pub at_ms: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Opening {
    pub asset: Asset,
    /// Whether an event opens it. Otherwise it may be older than the backup.
    pub is_new: bool,
}

#[derive(Default)]
pub(crate) struct Wallets {
    pub opened: HashMap<WalletId, Opening>,
    pub closed: BTreeMap<WalletId, Closing>,
}

impl Wallets {
    pub fn note_openings(&mut self, fact: &Fact) -> Result<()> {
        match fact {
            Fact::Opened(wallets, asset) => {
                wallets.iter().try_for_each(|&id| self.open(id, *asset, true))
            }
            Fact::Transfer { step: Step::Rejected(_) | Step::Reverted(..), .. } => Ok(()),
            Fact::Transfer { transfer, step, .. } => {
                let is_paid = matches!(step, Step::Completed | Step::Credited | Step::Settled);
                let mut wallets =
                    transfer.payee().filter(|_| is_paid).into_iter().chain([transfer.id.wallet]);
                wallets.try_for_each(|id| self.open(id, transfer.asset(), false))
            }
            _ => Ok(()),
        }
    }

    pub fn note_closing(&mut self, fact: &Fact, witness: Witness, at_ms: u64) {
        let (wallet, witness) = match fact {
            Fact::Closed(id) => (Some(*id), witness),
            Fact::Transfer { transfer, step, .. } => match step {
                Step::Rejected(Reason::PayerClosed) => (Some(transfer.id.wallet), witness),
                // A member's legs are all rejected for the payee of one.
                Step::Rejected(_) if transfer.leg().is_some() => return,
                Step::Rejected(Reason::PayeeClosed) => (transfer.payee(), witness),
                Step::Refunded(Reason::PayeeClosed) => (transfer.payee(), Witness::Payer),
                _ => return,
            },
            _ => return,
        };
        let Some(wallet) = wallet else { return };
        let closing = Closing { witness, at_ms };
        let known = self.closed.entry(wallet).or_insert(closing);
        if known.witness < witness && !matches!(known.witness, Witness::Event(_)) {
            *known = closing;
        }
    }

    fn open(&mut self, id: WalletId, asset: Asset, is_new: bool) -> Result<()> {
        let known = self.opened.entry(id).or_insert(Opening { asset, is_new });
        known.is_new |= is_new;
        ensure!(known.asset == asset, "the events give wallet {id} two assets");
        Ok(())
    }
}
