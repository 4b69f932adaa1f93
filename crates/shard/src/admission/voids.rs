//! The place of a void, which must neither pass its hold's earlier captures nor be starved by later ones.
//!
//! A void does not wait in the line. It is refused, and its client asks again. Meanwhile no new capture of that
//! hold is let in, so the void waits only for those that had a place when it first came.

use std::time::{Duration, Instant};

use tollgate_ledger::{Transfer, TransferId};

use super::Admission;

/// Longer than a client takes to ask again, even between regions.
const VOID_LASTS: Duration = Duration::from_secs(1);

impl Admission {
    /// Whether a void of this hold must be asked for again, since a transfer in line is to grant the hold or draw on it.
    pub fn puts_off_void(&mut self, now: Instant, hold: &TransferId) -> bool {
        let is_put_off = self.lines.get(&hold.wallet).is_some_and(|line| line.has_hold(&hold.key));
        if is_put_off {
            self.voids.insert(hold.clone(), now + VOID_LASTS);
        } else {
            self.voids.remove(hold);
        }
        is_put_off
    }

    /// Whether this transfer, which has no place, draws on a hold whose void has been put off.
    #[inline]
    pub fn follows_void(&self, now: Instant, transfer: &Transfer) -> bool {
        let is_voided = |hold| self.voids.get(&hold).is_some_and(|&until| now < until);
        !self.voids.is_empty() && transfer.drawn_hold().is_some_and(is_voided)
    }
}
