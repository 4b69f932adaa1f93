//! A sending of a transfer that pays it if it has its money, and can never get it rejected for lack of that.
//!
//! A batch sends a row on trial while the rows that pay its payer are undecided, so only a row that is short
//! has to wait for them.

use std::iter::repeat_n;

use tollgate_ledger::{Amount, TransferId};

use crate::AFTER_MAX;

/// The terms of a trial. A transfer that is short is refused at once with `FundsPending`.
///
/// They travel as the `after` of a [`Submit`](crate::Request::Submit) that names itself more often than
/// `after` allows. So a leader that does not know them refuses the transfer as invalid, and pays nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial<'a> {
    /// No earlier row of its payer is on trial.
    First,
    /// Such rows may need so much, whether or not they have arrived. It is refused too unless it can be paid at
    /// once, and leaves that. A leader of `fc1cbfc0` does not know these terms.
    Leaving(Amount),
    /// It is refused too, unless this earlier transfer of its payer has been accepted or rejected. Only a
    /// gateway of `fc1cbfc0` sends these terms.
    Behind(&'a TransferId),
}

impl<'a> Trial<'a> {
    /// The `after` that sends the transfer with this ID on these terms.
    pub fn to_after(self, id: &TransferId) -> Vec<TransferId> {
        let terms = match self {
            Self::First => vec![id.clone()],
            Self::Behind(earlier) => vec![earlier.clone()],
            Self::Leaving(amount) => {
                let key = amount.to_string().parse().expect("a number is a key");
                vec![id.clone(), TransferId { wallet: id.wallet, key }]
            }
        };
        repeat_n(id, AFTER_MAX).cloned().chain(terms).collect()
    }

    /// The terms of the transfer with this ID, if `after` sends it on trial.
    #[inline(always)]
    pub fn of(id: &TransferId, after: &'a [TransferId]) -> Option<Self> {
        if after.len() > AFTER_MAX { Self::read(id, after) } else { None }
    }

    #[inline(never)]
    fn read(id: &TransferId, after: &'a [TransferId]) -> Option<Self> {
        let (last, own) = after.split_last()?;
        if own.iter().any(|it| it != id) || last.wallet != id.wallet {
            return None;
        }
        match own.len() - AFTER_MAX {
            0 => Some(if last == id { Self::First } else { Self::Behind(last) }),
            1 => last.key.to_string().parse().ok().map(|it| Self::Leaving(Amount(it))),
            _ => None,
        }
    }
}
