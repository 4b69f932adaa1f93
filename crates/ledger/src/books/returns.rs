//! Which receipts go back to their payers.

use super::Books;
use crate::{Reason, Receipt, ShardId, VERSION_18};

impl Books {
    /// Why this receipt from `source` is not credited. The answer is the same just before and after it is applied.
    #[inline]
    pub fn returns(&self, source: ShardId, receipt: &Receipt) -> Option<Reason> {
        let known = self.known_return(source, receipt);
        known.or_else(|| self.unpayable(receipt.beneficiary()?, receipt.transfer.asset()))
    }

    /// That reason, if it has been [foreseen](Self::foresee_return).
    #[inline]
    pub fn known_return(&self, source: ShardId, receipt: &Receipt) -> Option<Reason> {
        self.front.known_returns.get(&(source, receipt.head.sequence)).copied()
    }

    /// Makes a payment go back when it arrives, however its payee then stands, and says whether books of
    /// this version can. It is for those of a backup, whose cluster has sent that payment back since the cut.
    pub fn foresee_return(&mut self, source: ShardId, receipt: &Receipt, reason: Reason) -> bool {
        let can = self.version() >= VERSION_18 && receipt.returned.is_none();
        if can {
            self.front.known_returns.insert((source, receipt.head.sequence), reason);
        }
        can
    }
}
