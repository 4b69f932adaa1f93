//! Tells which attempts at a payroll's rows have failed, by their successors.
//!
//! A run records and sends a row's next attempt only once the one before has failed for good. So the record or the
//! payment of a later attempt proves that, although the event of the failure is lost.
//!
//! Each attempt's key is derived from its row's first, and may be a hash. So attempts are traced from every key that
//! can be a first one. A key that is none leads to no payment.

use foldhash::{HashMap, HashSet};
use tollgate_ledger::{Amount, Fact, Key, Kind, RunId, RunRow, Transfer, TransferId, WalletId};

/// How many attempts beyond a known one are recognised.
const ATTEMPTS_AHEAD: u32 = 8;

/// How many payments a run has sent, by payer and payee.
pub type SentCounts = HashMap<(WalletId, WalletId), usize>;

/// The row that has been recorded at a later attempt.
#[derive(PartialEq)]
struct Successor {
    run: RunId,
    kind: Kind,
    amount: Amount,
}

/// What the events say of the attempts at payrolls' rows.
#[derive(Default)]
pub struct Retries {
    /// By the ID of each attempt that a record has passed.
    passed: HashMap<TransferId, Vec<Successor>>,
    /// The payments since the backup that name their runs, each with its payee.
    sent: HashMap<TransferId, (RunId, WalletId)>,
    /// By the ID of a later attempt: its row's first key, and its number.
    later: HashMap<TransferId, (Key, u32)>,
    /// The first IDs of the recorded rows. Such a key may look like a later attempt's.
    firsts: HashSet<(RunId, TransferId)>,
}

impl Retries {
    /// Notes an event that is later than the backup. All of them come before anything is traced.
    pub(crate) fn note(&mut self, fact: &Fact) {
        if let Fact::Transfer { transfer, .. } = fact
            && let Some((run, payee)) = transfer.run().zip(transfer.payee())
            && transfer.capture().is_some()
        {
            self.sent.entry(transfer.id.clone()).or_insert_with(|| (run.clone(), payee));
        }
    }

    /// Takes each payment for a first attempt.
    pub(crate) fn trace_payments(&mut self) {
        for id in Vec::from_iter(self.sent.keys().cloned()) {
            self.trace(&id, 1);
        }
    }

    /// The runs that have sent payments since the backup. The events may lack their rows' first keys.
    pub fn runs(&self) -> HashMap<RunId, SentCounts> {
        let mut runs = HashMap::<_, SentCounts>::default();
        for (id, (run, payee)) in &self.sent {
            *runs.entry(run.clone()).or_default().entry((id.wallet, *payee)).or_default() += 1;
        }
        runs
    }

    /// Notes a row that the events or the backup have recorded.
    pub fn note_row(&mut self, run: &RunId, row: &RunRow) {
        let Transfer { id, kind, amount, .. } = &row.payment;
        let first = TransferId { wallet: id.wallet, key: row.first_key.clone() };
        for attempt in 1..row.attempt {
            let successor = Successor { run: run.clone(), kind: *kind, amount: *amount };
            let successors = self.passed.entry(of_attempt(&first, attempt)).or_default();
            if !successors.contains(&successor) {
                successors.push(successor);
            }
        }
        if row.attempt > 1 {
            self.later.insert(id.clone(), (first.key.clone(), row.attempt));
        }
        self.trace(&first, row.attempt);
        self.firsts.insert((run.clone(), first));
    }

    /// Finds the payments that follow this `attempt`, if a row has this `first` ID.
    pub fn trace(&mut self, first: &TransferId, mut attempt: u32) {
        while let Some((id, next)) =
            attempts_after(first, attempt).find(|(id, _)| self.sent.contains_key(id))
        {
            self.later.insert(id, (first.key.clone(), next));
            attempt = next;
        }
    }

    /// Whether the run of this `part` has gone on to a later attempt.
    ///
    /// A run also passes a key that another owner's run has paid. That payment names the other run, unless it is from
    /// before version 20, and then only a like row counts.
    pub(crate) fn has_failed(&self, part: &Transfer) -> bool {
        let mut passed = self.passed.get(&part.id).into_iter().flatten();
        let Some(run) = part.run() else {
            return passed.any(|it| (it.kind, it.amount) == (part.kind, part.amount));
        };
        let is_followed = |(key, attempt)| {
            attempts_after(&TransferId { wallet: part.id.wallet, key }, attempt)
                .any(|(id, _)| self.sent.get(&id).is_some_and(|(sender, _)| sender == run))
        };
        let later = self.later.get(&part.id).cloned().or_else(|| part.id.key.as_attempt());
        let later = later.filter(|_| !self.firsts.contains(&(run.clone(), part.id.clone())));
        passed.any(|it| it.run == *run)
            || is_followed((part.id.key.clone(), 1))
            || later.is_some_and(is_followed)
    }
}

fn of_attempt(first: &TransferId, attempt: u32) -> TransferId {
    TransferId { wallet: first.wallet, key: first.key.of_attempt(attempt) }
}

/// The IDs of the next attempts, each with its number.
fn attempts_after(first: &TransferId, attempt: u32) -> impl Iterator<Item = (TransferId, u32)> {
    let numbers = (1..=ATTEMPTS_AHEAD).filter_map(move |it| attempt.checked_add(it));
    numbers.map(|it| (of_attempt(first, it), it))
}
