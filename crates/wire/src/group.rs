//! The request for a group: transfers and holds that are accepted together, or not at all.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Membership, Tier, Transfer, TransferId, group_flaw};

use crate::{Handling, after_flaw};

/// One member of a [`Group`](crate::Request::Group), with what a [`Submit`](crate::Request::Submit) has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// A payment or a hold.
    pub transfer: Transfer,
    /// What to wait for. A group is never instant, so a member that asks for that is downgraded.
    pub tier: Tier,
    pub handling: Handling,
    /// Transfers outside the group whose money it may need. Every member awaits those that any one names.
    pub after: Vec<TransferId>,
}

impl Member {
    /// A member with the usual handling, which names no funding.
    pub fn new(transfer: Transfer, tier: Tier) -> Self {
        Self { transfer, tier, handling: Handling::default(), after: Vec::new() }
    }

    /// What is wrong with these members, on any cluster.
    pub fn flaw_of(members: &[Self]) -> Option<String> {
        let own_flaw = |(index, Self { transfer, tier, handling, after }): (usize, &Self)| {
            let flaw = if transfer.membership().is_some() {
                "it is a member of another group"
            } else if *tier == Tier::Instant && !handling.downgrade && !transfer.is_hold() {
                "a group is never instant; allow a downgrade or ask for fast"
            } else {
                after_flaw(after)?
            };
            Some(format!("member {index} ({}): {flaw}", transfer.id))
        };
        group_flaw(members.iter().map(|it| &it.transfer))
            .or_else(|| members.iter().enumerate().find_map(own_flaw))
    }

    /// The transfers of a group that has no [flaw](Self::flaw_of), each with its place in it.
    pub fn joined(members: &[Self]) -> impl Iterator<Item = Transfer> {
        let places = Membership::all(&members[0].transfer.id, members.len());
        members.iter().zip(places).map(|(it, at)| it.transfer.clone().with_membership(Some(at)))
    }
}
