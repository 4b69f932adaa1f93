//! A replica's role, and what it holds only in that role.

use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::election::Tally;
use crate::leadership::Leadership;
use crate::node::State;

/// What a replica is to its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Has not yet shown that it remembers all that its seat ever promised. Must not answer.
    Recovering,
    /// Takes entries from a leader, and votes.
    Follower,
    /// Is asking for votes.
    Candidate,
    /// Takes proposals.
    Leader,
}

/// A replica that is recovering is a follower here.
#[expect(
    clippy::large_enum_variant,
    reason = "a replica has one, and a leader reads it in each turn"
)]
pub(super) enum RoleState {
    Follower,
    /// It has these pre-votes for the next term.
    PreCandidate(Tally),
    /// It stands in this term. If that has taken long, it has asked for pre-votes for the next too.
    Candidate {
        votes: Tally,
        pre_votes: Option<Tally>,
    },
    Leader(Leadership),
}

impl RoleState {
    pub fn leadership(&self) -> Option<&Leadership> {
        if let Self::Leader(leadership) = self { Some(leadership) } else { None }
    }

    pub fn leadership_mut(&mut self) -> Option<&mut Leadership> {
        if let Self::Leader(leadership) = self { Some(leadership) } else { None }
    }

    pub fn leads(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    pub fn is_standing(&self) -> bool {
        matches!(self, Self::PreCandidate(_) | Self::Candidate { .. })
    }

    pub fn votes(&self) -> Option<&Tally> {
        if let Self::Candidate { votes, .. } = self { Some(votes) } else { None }
    }

    pub fn votes_mut(&mut self) -> Option<&mut Tally> {
        if let Self::Candidate { votes, .. } = self { Some(votes) } else { None }
    }

    pub fn pre_votes(&self) -> Option<&Tally> {
        match self {
            Self::PreCandidate(pre_votes) => Some(pre_votes),
            Self::Candidate { pre_votes, .. } => pre_votes.as_ref(),
            Self::Follower | Self::Leader(_) => None,
        }
    }

    pub fn set_pre_votes(&mut self, tally: Option<Tally>) {
        match self {
            Self::Follower | Self::PreCandidate(_) => {
                *self = tally.map_or(Self::Follower, Self::PreCandidate)
            }
            Self::Candidate { pre_votes, .. } => *pre_votes = tally,
            Self::Leader(_) => debug_assert!(tally.is_none(), "a leader does not stand"),
        }
    }

    /// Stops asking for pre-votes, if `is_over` holds for them.
    pub fn take_pre_votes_if(&mut self, is_over: impl FnOnce(&Tally) -> bool) -> Option<Tally> {
        self.pre_votes().copied().filter(is_over).inspect(|_| self.set_pre_votes(None))
    }

    /// Stops standing in this term, if `is_over` holds for its votes. Pre-votes for the next stay.
    pub fn take_votes_if(&mut self, is_over: impl FnOnce(&Tally) -> bool) -> Option<Tally> {
        let votes = self.votes().copied().filter(is_over)?;
        *self = self.pre_votes().copied().map_or(Self::Follower, Self::PreCandidate);
        Some(votes)
    }
}

impl Consensus {
    /// What this replica is to its shard. A leader may have been deposed without knowing it.
    pub fn role(&self) -> Role {
        match self.role {
            _ if self.recovering().is_some() => Role::Recovering,
            _ if self.role.pre_votes().is_some() && self.leader().is_none() => Role::Candidate,
            // The node may have seen a later term, which the next poll will act on.
            _ if self.node.state() == State::Follower => Role::Follower,
            RoleState::Leader(_) => Role::Leader,
            RoleState::Follower | RoleState::PreCandidate(_) | RoleState::Candidate { .. } => {
                Role::Candidate
            }
        }
    }
}
