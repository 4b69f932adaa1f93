//! The op that carries out a [group](crate::group).

use super::{Books, Breach, refunds::check_voucher, require};
use crate::{
    Acceptance, Archive, Membership, Transfer, VERSION_19, group_flaw,
    rules::{self, Draft},
};

impl Books {
    /// Posts every member in order, once a draft has shown that none would be refused.
    #[inline(never)]
    pub(super) fn post_group(
        &mut self,
        members: &[(Transfer, Acceptance)],
        at_ms: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(self.version() >= VERSION_19, "a group before version 19")?;
        require(group_flaw(members.iter().map(|(it, _)| it)).is_none(), "a flawed group")?;
        let places = Membership::all(&members[0].0.id, members.len());
        let mut draft = Draft::default();
        for ((member, acceptance), place) in members.iter().zip(places) {
            require(member.membership() == Some(&place), "a member of another group")?;
            require(acceptance.attempt().is_none(), "an instant member of a group")?;
            require(member.version() <= self.version(), "a transfer of a later version")?;
            self.require_unused(&member.id, archive)?;
            let plan = rules::plan(&draft.over(self), member);
            let plan = plan.map_err(|reason| self.breach(member, reason))?;
            if let Some(tally) = acceptance.tally() {
                check_voucher(member, *acceptance)?;
                self.check_tally(member, tally, archive)?;
            }
            draft.add(self, member, &plan);
        }
        members
            .iter()
            .try_for_each(|(it, accepted)| self.post_by_plan(it, *accepted, at_ms, archive))
    }
}
