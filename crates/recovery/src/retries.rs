//! Tells which attempts at a payroll's rows have failed, by their successors.
//!
//! A run records and sends a row's next attempt only once the one before has failed for good. So the record or the
//! payment of a later attempt proves that, although the event of the failure is lost.

use foldhash::HashMap;
use tollgate_ledger::{Amount, Fact, Key, Kind, RunEntry, RunId, Step, Transfer, TransferId};

/// How many attempts beyond a known one are recognised.
const ATTEMPTS_AHEAD: u32 = 8;

/// The row that has been recorded at a later attempt.
struct Successor {
    run: RunId,
    kind: Kind,
    amount: Amount,
}

#[derive(Default)]
pub(crate) struct Retries {
    /// By the ID of each attempt that a record has passed.
    passed: HashMap<TransferId, Successor>,
    /// The payments that name their runs.
    sent: HashMap<TransferId, RunId>,
    /// By the ID that a later attempt would have: its row's first key, and its number.
    later: HashMap<TransferId, (Key, u32)>,
}

impl Retries {
    /// Notes an event that is later than the backup.
    pub fn note(&mut self, fact: &Fact) {
        match fact {
            Fact::Run(fact) => {
                let RunEntry::Row(row) = &fact.entry else { return };
                let Transfer { id, kind, amount, .. } = &row.payment;
                for attempt in 1..row.attempt {
                    let id =
                        TransferId { wallet: id.wallet, key: row.first_key.of_attempt(attempt) };
                    let successor =
                        Successor { run: fact.run.clone(), kind: *kind, amount: *amount };
                    self.passed.entry(id).or_insert(successor);
                }
                if row.attempt > 1 {
                    self.later.insert(id.clone(), (row.first_key.clone(), row.attempt));
                }
            }
            Fact::Transfer { transfer, step, .. } => {
                let Some(run) = transfer.run().filter(|_| transfer.capture().is_some()) else {
                    return;
                };
                self.sent.entry(transfer.id.clone()).or_insert_with(|| run.clone());
                if matches!(step, Step::Refunded(_) | Step::Rejected(_)) {
                    let next = self.attempts_after(&transfer.id).next();
                    self.later.extend(next);
                }
            }
            _ => {}
        }
    }

    /// Whether the run of this `part` has gone on to a later attempt.
    ///
    /// A run also passes a key that another owner's run has paid. That payment names the other run, unless it is from
    /// before version 20, and then only a like row counts.
    pub fn has_failed(&self, part: &Transfer) -> bool {
        let passed = self.passed.get(&part.id);
        let Some(run) = part.run() else {
            return passed.is_some_and(|it| (it.kind, it.amount) == (part.kind, part.amount));
        };
        passed.is_some_and(|it| it.run == *run)
            || self.attempts_after(&part.id).any(|(id, _)| self.sent.get(&id) == Some(run))
    }

    /// The IDs of the next attempts, each with its row's first key and its number.
    fn attempts_after(
        &self,
        id: &TransferId,
    ) -> impl Iterator<Item = (TransferId, (Key, u32))> + use<> {
        let (first, attempt) = self.later.get(id).cloned().unwrap_or_else(|| (id.key.clone(), 1));
        let wallet = id.wallet;
        (attempt + 1..=attempt + ATTEMPTS_AHEAD)
            .map(move |it| (TransferId { wallet, key: first.of_attempt(it) }, (first.clone(), it)))
    }
}
