//! Tells which attempts at a payroll's rows have failed, by their successors.
//!
//! A run records and sends a row's next attempt only once the one before has failed for good. So the record or the
//! payment of a later attempt proves that, although the event of the failure is lost.

use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Amount, Fact, Kind, RowTurn, RunEntry, RunId, RunRow, Transfer, TransferId};

/// What the events say of the attempts at payrolls' rows. It keeps nothing of a row that has had only one.
#[derive(Default)]
pub(crate) struct Retries {
    /// The highest turn of each row that a payment has named.
    turns: HashMap<(RunId, u64), u32>,
    /// By the ID of each attempt that a record has passed: the run, the payee and the amount of that record.
    passed: HashMap<TransferId, HashSet<(RunId, Kind, Amount)>>,
}

impl Retries {
    pub fn note(&mut self, fact: &Fact) {
        if let Fact::Transfer { transfer, .. } = fact
            && let Some(run) = transfer.run()
        {
            for &RowTurn { row, turn } in transfer.turns().iter().filter(|it| it.turn > 1) {
                let highest = self.turns.entry((run.clone(), row)).or_default();
                *highest = turn.max(*highest);
            }
        } else if let Fact::Run(fact) = fact
            && let RunEntry::Row(RunRow { payment, first_key, attempt, .. }) = &fact.entry
        {
            for key in (1..*attempt).map(|it| first_key.of_attempt(it)) {
                let id = TransferId { wallet: payment.id.wallet, key };
                let successor = (fact.run.clone(), payment.kind, payment.amount);
                self.passed.entry(id).or_default().insert(successor);
            }
        }
    }

    /// Whether the run of this `part` has gone on to a later attempt.
    ///
    /// A run also passes a key that another owner's run has paid. That payment names the other run, unless it is from
    /// before version 20, and then only the record of a like row counts.
    pub fn has_failed(&self, part: &Transfer) -> bool {
        let mut passed = self.passed.get(&part.id).into_iter().flatten();
        let Some(run) = part.run() else {
            return passed.any(|&(_, kind, amount)| (kind, amount) == (part.kind, part.amount));
        };
        let is_followed = |it: &RowTurn| self.turns.get(&(run.clone(), it.row)) > Some(&it.turn);
        passed.any(|(passer, ..)| passer == run) || part.turns().first().is_some_and(is_followed)
    }
}
