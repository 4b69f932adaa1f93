//! The places of a group that waits. Each member has one in its payer's line, and all leave together.

use std::time::Instant;

use tollgate_ledger::{Books, Membership, Transfer};
use tollgate_speculation::{Mode, Speculation};

use super::Admission;
use crate::budgets::Budgets;

impl Admission {
    /// The group that this transfer is in, if it has a place in its payer's line as a member of one.
    pub fn membership_of(&self, transfer: &Transfer) -> Option<Membership> {
        let places = self.lines.get(&transfer.id.wallet)?.transfers();
        places.filter(|it| it.is_alike(transfer)).find_map(Transfer::membership).cloned()
    }

    /// What those ahead of a member reserve. No member of its group may be among them.
    pub fn reserved_against(&self, member: &Transfer) -> Mode {
        self.lines.get(&member.id.wallet).map(|line| line.reserved(member)).unwrap_or_default()
    }

    /// The mode of a member against which so much is `reserved`.
    pub fn member_mode(
        &self,
        books: &Books,
        speculation: &Speculation,
        member: &Transfer,
        reserved: Mode,
    ) -> Mode {
        Mode { coming: self.mode(books, speculation, member).coming, ..reserved }
    }

    /// Takes a member out of its line, if it is waiting. It keeps its place for as long as `like` does.
    pub fn dismiss(
        &mut self,
        now: Instant,
        member: &Transfer,
        like: Option<&Transfer>,
        budgets: &mut Budgets,
    ) {
        let terms = like.and_then(|it| self.lines.get_mut(&it.id.wallet)?.kept(it));
        let terms = terms.map(|kept| (kept.delay, kept.until));
        let vacated = terms.and_then(|(delay, until)| {
            let line = self.lines.get_mut(&member.id.wallet)?;
            line.vacate(&member.id, |waiter| waiter.kept(delay, until, budgets))
        });
        match vacated {
            Some(waiter) => _ = self.leave(waiter.submission),
            None => _ = self.remove(now, &member.id),
        }
    }
}
