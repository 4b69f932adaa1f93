//! Pays a run: a named list of payments, such as a payroll. `docs/payroll.md` says what that promises.
//!
//! The ledger records the run's rows, each with the one ID that may pay it (`records`). A row is sent only
//! under its recorded ID, and that changes only once it has failed or been cancelled. So no row is paid twice,
//! however many callers drive the run, and wherever one of them is paused. Each payment names its run (`origin`),
//! so it counts for no other, and a recovery can record it again. It also names its row (`turns`).
//!
//! A call goes in rounds (`driver`). Each compares the wanted rows with the recorded ones (`plan`), holds the sum
//! of the unpaid ones (`holds`), records what has changed, and pays. The holds only keep the money from other uses.

mod checks;
mod claims;
mod driver;
mod earlier;
mod holds;
mod keys;
mod namesakes;
mod origin;
mod plan;
mod records;
mod report;
mod requests;
mod turns;

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use tollgate_ledger::{
    Amount, Hold, Key, Kind, Reference, RunId, Tier, Transfer, TransferId, WalletId,
};
use tollgate_wire::Refusal;

use self::{driver::Driver, requests::Requests};
pub use self::{
    keys::likely_run_of,
    origin::{Origin, run_of},
    report::{Report, RowReport, RowState, Stop},
};
use crate::{Client, Error};

/// One row of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub from: WalletId,
    pub to: WalletId,
    pub amount: Amount,
    pub reference: Option<Reference>,
    /// The key of its first attempt, if that is not to be derived from the run's name. Give it to every row or none.
    pub key: Option<Key>,
}

/// Which revision of a run other rows may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amend {
    /// The one that is the latest when the call begins. The run must have one.
    Latest,
    /// The one that was the latest at this reading of [`tollgate_wire::clock::now`], as when a command began.
    LatestAt(Instant),
    /// With 0, the caller knows that the run is not recorded, as after it was declined.
    Revision(u32),
}

/// A run, and how to pay it.
#[derive(Clone, Debug)]
pub struct Run {
    pub id: RunId,
    /// Their order does not matter.
    pub rows: Vec<Payment>,
    /// Fast or safe. They act alike, since a row is paid only once it has completed.
    pub tier: Tier,
    /// How long the sum stays held if the call is interrupted.
    pub hold_for: Duration,
    /// Control totals: nobody is paid unless there are so many rows, and their amounts have this sum.
    pub count: Option<u64>,
    pub total: Option<u128>,
    /// Whether it only checks and reports.
    pub dry_run: bool,
    /// Lets these rows replace the unpaid ones that the ledger has recorded. They do so even if they cannot
    /// be paid yet, and no earlier call can then pay any others.
    pub amend: Option<Amend>,
    /// Whether to pay rows although another of the owner's runs has had their like.
    pub again: bool,
}

/// Follows a call. `()` does nothing.
pub trait Observer: Sync {
    /// The call has done so many of the `count` requests of this `step`.
    fn progress(&self, _step: &'static str, _done: usize, _count: usize) {}

    /// The call is about to read up to so many more recorded rows into memory. A server that pays runs for
    /// others can refuse that.
    fn make_room(&self, _rows: usize) -> Result<(), Refusal> {
        Ok(())
    }

    /// The call has found that the run has so many rows, or has had them at one time.
    fn check_size(&self, _rows: usize) -> Result<(), Refusal> {
        Ok(())
    }
}

impl Observer for () {}

impl Payment {
    fn under(&self, key: Key) -> Transfer {
        Transfer::new(TransferId { wallet: self.from, key }, Kind::Payment(self.to), self.amount)
            .with_reference(self.reference.clone())
    }

    fn own_id(&self) -> Option<TransferId> {
        Some(TransferId { wallet: self.from, key: self.key.clone()? })
    }
}

impl Run {
    /// A run at the safe tier, whose sum is held for an hour.
    pub fn new(id: RunId, rows: Vec<Payment>) -> Self {
        Self {
            id,
            rows,
            tier: Tier::Safe,
            hold_for: Duration::from_secs(3_600),
            count: None,
            total: None,
            dry_run: false,
            amend: None,
            again: false,
        }
    }

    /// Says what is wrong with it, whatever the ledger holds.
    pub fn check(&self) -> Result<(), String> {
        let count = self.rows.len() as u64;
        let total: u128 = self.rows.iter().map(|row| u128::from(row.amount.0)).sum();
        if self.tier == Tier::Instant {
            return Err("a run is fast or safe, since an instant row could be reverted".into());
        } else if !(1..=u128::from(Hold::LIFETIME_MS_MAX)).contains(&self.hold_for.as_millis()) {
            return Err("a run's sum is held for 1 ms to 365 days".into());
        } else if count == 0 && self.amend.is_none() {
            return Err("a run needs at least one row".into());
        } else if let Some(stated) = self.count.filter(|&it| it != count) {
            return Err(format!("the count of rows is {count}, and not {stated}"));
        } else if let Some(stated) = self.total.filter(|&it| it != total) {
            return Err(format!("the amounts add up to {total}, and not to {stated}"));
        }
        let mut sums = HashMap::<_, Amount>::new();
        for (number, row) in (1..).zip(&self.rows) {
            if let Some(flaw) = row.under(self.id.name.clone()).flaw() {
                return Err(format!("row {number}: {flaw}"));
            }
            let sum = sums.entry(row.from).or_default();
            *sum = sum.checked_add(row.amount).ok_or_else(|| {
                format!("the rows of wallet {} add up to more than {}", row.from, u64::MAX)
            })?;
        }
        self.check_own_keys()
    }

    fn has_own_keys(&self) -> bool {
        self.rows.first().is_some_and(|row| row.key.is_some())
    }

    fn check_own_keys(&self) -> Result<(), String> {
        let mut numbers = HashMap::new();
        for (number, row) in (1..).zip(&self.rows) {
            if row.key.is_some() != self.has_own_keys() {
                return Err(format!("row {number}: give a key to every row or to none"));
            }
            if let Some(earlier) = row.own_id().and_then(|id| numbers.insert(id, number)) {
                return Err(format!("rows {earlier} and {number} have the same payer and key"));
            }
        }
        let ids = HashSet::from_iter(numbers.keys());
        let taken = numbers.iter().filter(|(id, _)| keys::is_derived(id, &self.id.name, &ids));
        taken.min_by_key(|(_, number)| **number).map_or(Ok(()), |(id, number)| {
            Err(format!("row {number} has the key {}, which a hold or a retry may need", id.key))
        })
    }
}

impl Client {
    /// Pays the rows of a run that are still unpaid. After any failure, call it again with the same run.
    ///
    /// An error means that this call has sent no row. If its effect is unknown, the call may have left a hold or a
    /// revision, which the next takes over. Otherwise see [`Report::is_paid`].
    ///
    /// ```no_run
    /// # async fn example(client: tollgate_client::Client) -> Result<(), Box<dyn std::error::Error>> {
    /// use tollgate_client::runs::{Payment, Run};
    /// use tollgate_ledger::{Amount, RunId};
    ///
    /// let (from, to) = ("90".parse()?, "91".parse()?);
    /// let salary = Payment { from, to, amount: Amount(250), reference: None, key: None };
    /// let id = RunId { owner: Some(from), name: "salaries-2027-01".parse()? };
    /// let report = client.pay_run(&Run::new(id, vec![salary])).await?;
    /// assert!(report.is_paid());
    /// # Ok(()) }
    /// ```
    pub async fn pay_run(&self, run: &Run) -> Result<Report, Error> {
        self.pay_run_with(run, &()).await
    }

    /// Like [`pay_run`](Self::pay_run), with an observer.
    pub async fn pay_run_with(&self, run: &Run, observer: &dyn Observer) -> Result<Report, Error> {
        run.check().map_err(requests::invalid)?;
        Driver::new(Requests { client: self, observer }, run).drive().await
    }

    /// A run's rows and what has become of each, unless the ledger has no such run.
    pub async fn read_run(
        &self,
        id: &RunId,
        observer: &dyn Observer,
    ) -> Result<Option<Report>, Error> {
        driver::read(Requests { client: self, observer }, id).await
    }
}
