//! A sending of a transfer that pays it if it has its money, and can never get it rejected for lack of that.
//!
//! A batch sends a row on trial while the rows that pay its payer are undecided, so only a row that is short
//! has to wait for them.

use tollgate_ledger::TransferId;

use crate::AFTER_MAX;

/// The terms of a trial. A transfer that is short is refused at once with `FundsPending`.
///
/// They travel as the `after` of a [`Submit`](crate::Request::Submit) that names itself more often than
/// `after` allows. So `f6c168bc`, which would reject the transfer, refuses it as invalid instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trial<'a> {
    /// An earlier transfer of the same payer, whose money this one must not take. It is refused too,
    /// unless that has been accepted or rejected.
    pub behind: Option<&'a TransferId>,
}

impl<'a> Trial<'a> {
    /// The `after` that sends the transfer with this ID on these terms.
    pub fn to_after(self, id: &TransferId) -> Vec<TransferId> {
        std::iter::repeat_n(id, AFTER_MAX).chain([self.behind.unwrap_or(id)]).cloned().collect()
    }

    /// The terms of the transfer with this ID, if `after` sends it on trial.
    #[inline(always)]
    pub fn of(id: &TransferId, after: &'a [TransferId]) -> Option<Self> {
        let (own, [last]) = after.split_at_checked(AFTER_MAX)? else { return None };
        let is_trial = own.iter().all(|it| it == id) && last.wallet == id.wallet;
        is_trial.then(|| Self { behind: (last != id).then_some(last) })
    }
}
