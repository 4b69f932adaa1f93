//! A sending of a transfer that pays it if it has its money, and can never get it rejected for lack of that.
//!
//! A batch sends a row on trial while the rows that pay its payer are undecided, so only a row that is short
//! has to wait for them.

use std::iter::repeat_n;

use tollgate_ledger::{Amount, TransferId};

use crate::AFTER_MAX;

/// The keys that stand for terms in `after`.
const PLACE: &str = "place";
const FIRST_PLACE: &str = "first-place";
const OPENING: &str = "opening";
const WITHDRAWAL: &str = "withdrawal";

/// The terms of a trial. A transfer that is short is refused at once with `FundsPending`, and a place in
/// its wallet's line is kept for its next sending.
///
/// They travel as the `after` of a [`Submit`](crate::Request::Submit) that names itself more often than
/// `after` allows. So a leader that does not know them refuses the transfer as invalid, and pays nothing.
/// One of `fc1cbfc0` knows only `First` and `Behind`, and keeps no places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial<'a> {
    /// It is about to be the first of its payer's rows on trial, sent by a gateway that withdraws the rows which it gives up. One of `fc1cbfc0`
    /// does not, so without this neither that row nor those behind it get places.
    Opening,
    /// No earlier row of its payer is on trial.
    First,
    /// Such rows may need so much, whether or not they have arrived. It is refused too unless it can be paid at
    /// once, and leaves that. The ID is the last of those rows, or its own if they are not on trial.
    Leaving(Amount, &'a TransferId),
    /// It cannot be tried yet, and only asks for its place, behind this row if there is one.
    Place(Option<&'a TransferId>),
    /// It is given up, so its place ends, with those of the rows that were tried with it.
    Withdrawal,
    /// It is refused too, unless this earlier transfer of its payer has been accepted or rejected. Only a
    /// gateway of `fc1cbfc0` sends these terms.
    Behind(&'a TransferId),
}

impl<'a> Trial<'a> {
    /// The row of its payer that was sent just before it. It gets no place if that one lacks one.
    pub fn previous(self) -> Option<&'a TransferId> {
        match self {
            Self::Leaving(_, previous) | Self::Behind(previous) => Some(previous),
            Self::Place(previous) => previous,
            Self::Opening | Self::First | Self::Withdrawal => None,
        }
    }

    /// The `after` that sends the transfer with this ID on these terms.
    pub fn to_after(self, id: &TransferId) -> Vec<TransferId> {
        let word = match self {
            Self::First | Self::Behind(_) => None,
            Self::Leaving(amount, _) => Some(amount.to_string()),
            Self::Place(Some(_)) => Some(PLACE.into()),
            Self::Place(None) => Some(FIRST_PLACE.into()),
            Self::Opening => Some(OPENING.into()),
            Self::Withdrawal => Some(WITHDRAWAL.into()),
        };
        let word = word.map(|it| TransferId { key: it.parse().expect("it is a key"), ..*id });
        let previous = self.previous().unwrap_or(id);
        repeat_n(id, AFTER_MAX).chain([previous]).cloned().chain(word).collect()
    }

    /// The terms of the transfer with this ID, if `after` sends it on trial.
    #[inline(always)]
    pub fn of(id: &TransferId, after: &'a [TransferId]) -> Option<Self> {
        if after.len() > AFTER_MAX { Self::read(id, after) } else { None }
    }

    #[inline(never)]
    fn read(id: &TransferId, after: &'a [TransferId]) -> Option<Self> {
        let (own, terms) = after.split_at(AFTER_MAX);
        if own.iter().any(|it| it != id) || terms.iter().any(|it| it.wallet != id.wallet) {
            return None;
        }
        match terms {
            [previous] => Some(if previous == id { Self::First } else { Self::Behind(previous) }),
            [previous, word] => match word.key.to_string().as_str() {
                PLACE => Some(Self::Place(Some(previous))),
                FIRST_PLACE => Some(Self::Place(None)),
                OPENING => Some(Self::Opening),
                WITHDRAWAL => Some(Self::Withdrawal),
                amount => amount.parse().ok().map(|it| Self::Leaving(Amount(it), previous)),
            },
            _ => None,
        }
    }
}
