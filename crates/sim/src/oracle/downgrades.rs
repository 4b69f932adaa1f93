//! Checks that a downgrade is recorded with its decision, and that every request which it concerns
//! is told of it.

use foldhash::HashMap;
use tollgate_ledger::{Acceptance, Cap, Kind, Status, Tier, Transfer};
use tollgate_wire::Answer;

use super::{Check, Oracle, ensure};
use crate::paths::Counted;

/// A request's tier, and whether it allows a downgrade.
type Terms = (Tier, bool);

const DOWNGRADABLE: Terms = (Tier::Instant, true);

/// The terms of every request that has reached a replica, by transfer.
#[derive(Default)]
pub struct Submissions(HashMap<Transfer, Vec<Terms>>);

impl Submissions {
    pub fn note(&mut self, transfer: &Transfer, terms: Terms) {
        self.0.entry(transfer.as_asked()).or_default().push(terms);
    }

    fn any(&self, transfer: &Transfer, fits: impl Fn(Terms) -> bool) -> bool {
        self.0.get(&transfer.as_asked()).into_iter().flatten().copied().any(fits)
    }

    /// A payment commits at a slower tier only if a request asked for that, or with a cap named.
    pub fn check_acceptance(&self, transfer: &Transfer, acceptance: Acceptance) -> Check {
        let is_requested = match (acceptance.attempt(), acceptance.downgraded()) {
            (None, None) => {
                !matches!(transfer.kind, Kind::Payment(_) | Kind::Split)
                    || self.any(transfer, |(tier, _)| tier != Tier::Instant)
            }
            (Some(_), None) => self.any(transfer, |(tier, _)| tier == Tier::Instant),
            (Some(_), Some(_)) => false,
            (None, Some(_)) => self.any(transfer, |terms| terms == DOWNGRADABLE),
        };
        ensure!(is_requested, "P9", "{transfer:?} committed as {acceptance:?}, unasked");
        Ok(())
    }
}

impl Oracle {
    /// Checks the first answer to a submission, which may be a resend.
    pub(super) fn check_tier(
        &mut self,
        transfer: &Transfer,
        asked: Terms,
        answer: &Answer,
    ) -> Check {
        let (status, named) = (&answer.status, answer.downgraded);
        let due = self.downgrade_due(transfer, asked, status);
        ensure!(named == due, "P9", "{transfer:?} was told the cap {named:?}, and not {due:?}");
        let given = match (transfer.kind, named) {
            (Kind::Issue | Kind::Redemption | Kind::Hold { .. }, _) => Tier::Safe,
            (Kind::Payment(_) | Kind::Split, None) => asked.0,
            (Kind::Payment(_) | Kind::Split, Some(cap)) => {
                self.paths.hit(Counted::Capped(cap));
                Tier::Fast
            }
        };
        ensure!(status.satisfies(given), "tier", "{transfer:?} at {given} was told {status}");
        Ok(())
    }

    fn downgrade_due(&self, transfer: &Transfer, asked: Terms, status: &Status) -> Option<Cap> {
        // A deposed leader may call tentative what its successor has downgraded.
        if asked != DOWNGRADABLE || *status == Status::Tentative {
            return None;
        }
        self.truth.fate_of(transfer)?.downgraded
    }
}
