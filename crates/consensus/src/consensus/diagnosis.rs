//! What a replica is waiting for, to tell an operator. Nothing is decided by it.

use std::time::Duration;

use super::Consensus;
use crate::{Recovering, Seat};

/// A sync that has taken this long is worth telling of, even if the shard does without it.
const LONG_SYNC: Duration = Duration::from_secs(2);

/// What keeps a replica that has its floor from helping its shard to commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WaitingFor {
    /// Its own disk, which has just taken this long over one sync, or is still at it.
    Disk(Duration),
    /// It has no leader, and votes for no log that ends before one that these peers hold.
    Log(Vec<Seat>),
    /// Its shard has never had a leader, and these peers have not ended their first start.
    Founders(Vec<Seat>),
    /// It has no leader, and has not lately heard from these peers.
    Leader(Vec<Seat>),
    /// It leads, and has long committed nothing, because these followers have not synced its entries.
    Followers(Vec<Seat>),
}

impl Consensus {
    /// What holds this replica up. Until it has a floor, [`Self::peer_summary`] says that.
    pub fn waiting_for(&self) -> Option<WaitingFor> {
        let peers = || self.config.peers();
        let has_leader = self.leader().is_some();
        let patience = if has_leader { LONG_SYNC } else { self.config.election_timeout };
        let sync_time = self.node.writer.sync_time(self.now, patience);
        let is_stalled = self.role.leadership().is_some_and(|it| it.is_stalled());
        if sync_time > patience || (is_stalled && self.node.synced().index < self.commit_index()) {
            Some(WaitingFor::Disk(sync_time))
        } else if is_stalled {
            let is_late = |&seat: &Seat| self.node.progress(seat).matched < self.last_index();
            let late = Vec::from_iter(peers().filter(is_late));
            (!late.is_empty()).then_some(WaitingFor::Followers(late))
        } else if has_leader {
            None
        } else if self.awaits_founders() {
            Some(WaitingFor::Founders(peers().filter(|&it| !self.roster.has_started(it)).collect()))
        } else if self.recovering() == Some(Recovering::CatchingUp) {
            let holders = self.recovery.peers_ahead_of(self.node.log().last());
            (!holders.is_empty()).then_some(WaitingFor::Log(holders))
        } else {
            let since = |seat: Seat| self.heard_at[usize::from(seat)].map(|at| self.now - at);
            let is_silent = |&seat: &Seat| since(seat).is_none_or(|it| it > 2 * patience);
            Some(WaitingFor::Leader(peers().filter(is_silent).collect()))
        }
    }
}
