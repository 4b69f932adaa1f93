//! What the payers of recent forced payments had been credited with. An ordinary run forces such a payment only once
//! all of that is applied, since any debt is then one that the lost cluster had too.

use std::collections::BTreeSet;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Fact, Step, TransferId, WalletId};

use crate::{Plan, Record, item::Item};

#[derive(Default)]
pub(crate) struct Funding {
    /// For each such payer, the events of its credits whose payments are not applied yet.
    lacked: HashMap<WalletId, BTreeSet<u64>>,
    /// The payee and the event of each of those credits.
    credits: HashMap<TransferId, Vec<(WalletId, u64)>>,
}

impl Funding {
    /// It reads the input once more if that has a recent forced payment.
    pub fn new(plan: &Plan) -> Result<Self> {
        let mut this = Self::default();
        // The backup has the debits of all other payments.
        let mut later = HashSet::from_iter(plan.stories.undebited().map(|it| it.part.id.clone()));
        let lanes = plan.input.events.shards().into_iter();
        for lane in lanes.filter(|_| !plan.recently_forced.is_empty()) {
            for record in plan.input.events.after(lane, plan.input.shared_through(lane)) {
                let Record { number, fact, .. } = record?;
                let Fact::Transfer { transfer, step, .. } = fact else { continue };
                match (transfer.payee().filter(|it| plan.recently_forced.contains(it)), step) {
                    (Some(_), Step::Debited(_)) => _ = later.insert(transfer.id),
                    (Some(payee), Step::Credited) => {
                        this.credits.entry(transfer.id).or_default().push((payee, number));
                    }
                    _ => {}
                }
            }
        }
        this.credits.retain(|id, _| later.contains(id));
        for &(payee, number) in this.credits.values().flatten() {
            this.lacked.entry(payee).or_default().insert(number);
        }
        Ok(this)
    }

    pub fn is_empty(&self) -> bool {
        self.credits.is_empty()
    }

    pub fn note_applied(&mut self, id: &TransferId) {
        for (payee, number) in self.credits.remove(id).into_iter().flatten() {
            self.lacked.entry(payee).or_default().remove(&number);
        }
    }

    /// Whether it is forced on a wallet that still lacks an earlier credit.
    pub fn is_lacking(&self, item: &Item) -> bool {
        let mut firsts = item.forced_payers().filter_map(|it| self.lacked.get(&it)?.first());
        firsts.any(|&it| it < item.number)
    }
}
