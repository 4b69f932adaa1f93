//! The books' part in a doubling of the shards: the pause, the decision and the halving.
//!
//! Every shard logs a pause, and then only finishes the payments that are in escrow. Shard 0 logs the one
//! decision, to resume or to double. A doubling copies each replica, log and all, from shard `s` of `n` to
//! shard `s + n`. The two copies are then separate shards, and each logs the op that drops the other's wallets.

use std::{collections::BTreeMap, mem};

use crate::{
    Books, Breach, Channel, Nonce, Op, ShardId, ShardMap, Term, VERSION_19, VERSION_20, WalletId,
    asset::Assets,
    books::{Front, require},
};

/// Numbers the attempts to double, from 1. Shard 0 begins one only after it has decided the last.
pub type ReshardAttempt = u64;

/// What a shard logs of a doubling.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReshardStep {
    /// Pauses the shard. On shard 0 it has the encoded cluster file that a doubling would bring.
    Pause(ReshardAttempt, Box<[u8]>),
    /// Ends that pause, with the shards as they were. On shard 0 this is the decision.
    Resume(ReshardAttempt),
    /// Only on shard 0: the decision to double, which is for good.
    Double(ReshardAttempt),
    /// Makes paused books those of `shard`, of twice as many `shards`. It does nothing if they are that already.
    Halve { shard: ShardId, shards: u16 },
}

/// Where a doubling has divided a shard's history. Both halves have the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// How many shards there were before it.
    pub shards: u16,
    /// Both halves have the events through this one. Only starts of terms come between it and a half's own.
    pub event: u64,
    /// The term that this event belongs to and its leader's nonce, or zeros if they are not known.
    pub leader: (Term, Nonce),
}

/// What the books keep of the attempts to double.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Resharding {
    /// The last for which they have paused.
    pub attempt: ReshardAttempt,
    pub is_paused: bool,
    /// Their last event when that pause began.
    pub paused_after: u64,
    pub is_decided: bool,
    pub plan: Box<[u8]>,
    pub forks: Vec<Fork>,
}

impl Op {
    /// Whether paused books take it. A replica may be copied between any two ops of the pause, and only one
    /// half may commit the later ones. So none may write an event that users see, except to drain escrow.
    pub(crate) fn is_allowed_in_pause(&self) -> bool {
        match self {
            Self::Post(..)
            | Self::Group(_)
            | Self::Reject(..)
            | Self::Revert(..)
            | Self::Supersede(..)
            | Self::Open(..)
            | Self::OpenAs(..)
            | Self::Close(..)
            | Self::Release(..)
            | Self::Freeze(..)
            | Self::Bound(..)
            | Self::Keep(..)
            | Self::Run(_)
            | Self::Recover(_)
            | Self::Move(..) => false,
            Self::Credit { .. }
            | Self::Settle(..)
            | Self::Reshard(_)
            | Self::Cut(..)
            | Self::Begin(..)
            | Self::Grant(..)
            | Self::Set(..)
            | Self::Configure(..)
            | Self::Upgrade(..)
            | Self::Forget(..)
            | Self::Pace(_)
            | Self::Doubt
            | Self::EndDoubt(_)
            | Self::RefuseClose(_)
            | Self::RecordedBy(..)
            | Self::Witness(..)
            | Self::WitnessAll(..)
            | Self::SealKey(..)
            | Self::TrimGrants(..)
            | Self::Setbacks(_)
            | Self::Lineage(..)
            | Self::By(_)
            | Self::Limit(..)
            | Self::Act(_)
            | Self::Store(_)
            | Self::Shelf(_)
            | Self::StoreLag(_)
            | Self::Succeed(..) => true,
        }
    }
}

impl Books {
    /// The last attempt to double for which they have paused, or 0.
    pub fn reshard_attempt(&self) -> ReshardAttempt {
        self.front.resharding.attempt
    }

    /// Whether they are paused for that attempt.
    #[inline(always)]
    pub fn is_paused(&self) -> bool {
        self.front.resharding.is_paused
    }

    /// Whether they are paused, and every payment that they have sent has ended.
    ///
    /// Once that is so of all shards, every receipt has been credited: a payment that came back ends only
    /// after its return has. The receipts of such returns may still wait for their reports.
    pub fn is_drained(&self) -> bool {
        let mut escrow = self.front.channels.iter().flat_map(|it| &it.outbox);
        self.is_paused() && escrow.all(|it| it.receipt.returned.is_some())
    }

    /// Whether they would take the op that makes them one of so many `shards`.
    pub fn may_be_halved_to(&self, shards: u16) -> bool {
        self.is_drained() && self.shards().checked_mul(2) == Some(shards)
    }

    /// On shard 0, while it is paused: the encoded cluster file that a doubling would bring.
    pub fn reshard_plan(&self) -> &[u8] {
        &self.front.resharding.plan
    }

    /// Whether these are the books of shard 0, which has decided to double and has yet to be halved.
    #[inline]
    pub fn has_decided_to_double(&self) -> bool {
        self.front.resharding.is_decided
    }

    /// The doublings that they have been through, oldest first.
    pub fn forks(&self) -> &[Fork] {
        &self.front.resharding.forks
    }

    /// Whether they are the books of `shard`, or will be once they have been halved.
    pub fn lead_to(&self, shard: ShardId) -> bool {
        self.shard() == shard % self.shards()
    }

    /// Whether they have let go of the memory of the wallets that a doubling has given to the other half.
    #[inline]
    pub fn is_tidy(&self) -> bool {
        self.wallets.is_tidy()
    }

    /// Lets go of about a thousandth of that memory. Nothing that they say changes.
    pub fn tidy(&mut self) {
        self.wallets.tidy();
    }

    /// Ends any pause, for a new cluster. Its backup may have caught only some shards in one.
    pub fn forget_reshard_attempts(&mut self) {
        let forks = mem::take(&mut self.front.resharding.forks);
        self.front.resharding = Resharding { forks, ..Resharding::default() };
    }

    pub(crate) fn reshard(&mut self, step: &ReshardStep) -> Result<(), Breach> {
        require(self.version() >= VERSION_19, "a doubling before version 19")?;
        let (is_drained, is_first) = (self.is_drained(), self.shard() == 0);
        let state = &mut self.front.resharding;
        let is_open = |attempt| state.is_paused && !state.is_decided && state.attempt == attempt;
        match *step {
            ReshardStep::Pause(attempt, ref plan) => {
                require(attempt > state.attempt && !state.is_decided, "a pause that is over")?;
                (state.attempt, state.is_paused, state.plan) = (attempt, true, plan.clone());
                state.paused_after = self.front.last_event;
            }
            ReshardStep::Resume(attempt) => {
                require(is_open(attempt), "the end of another pause")?;
                (state.is_paused, state.plan) = Default::default();
            }
            ReshardStep::Double(attempt) => {
                require(is_first && is_drained && is_open(attempt), "a doubling out of turn")?;
                state.is_decided = true;
            }
            ReshardStep::Halve { shard, shards } if shards == self.shards() => {
                require(shard == self.shard(), "another shard's half")?;
            }
            ReshardStep::Halve { shard, shards } => {
                let is_double = self.shards().checked_mul(2) == Some(shards);
                require(is_double && shard < shards && self.lead_to(shard), "no such half")?;
                require(is_drained, "the halving of books that are not drained")?;
                self.halve(shard, ShardMap::first(shards));
            }
        }
        Ok(())
    }

    /// It takes the books apart, so that a new part cannot be left out of a doubling unnoticed.
    fn halve(&mut self, own: ShardId, map: ShardMap) {
        // Credit counts against the supply limit, so the halves share that sum, wherever the credit goes.
        self.count_credit_as_issued(1);
        let Self { wallets, restraints, front } = self;
        let is_ours = |id: WalletId| map.shard_of(id) == own;
        wallets.halve(map.half(own));
        *restraints = restraints.only(is_ours);
        front.halve(own, map.shard_count());
        self.count_credit_as_issued(-1);
        // One half may reach version 20 in the pause and the other not, so this must change no supply.
        if self.version() >= VERSION_20 {
            self.take_supply_as_inherited();
        }
    }

    /// Starts its count for `assets_max` from zero.
    pub(crate) fn take_supply_as_inherited(&mut self) {
        let Assets { issued, inherited, .. } = &mut self.front.assets;
        inherited.clone_from(issued);
        inherited.retain(|_, amount| *amount > 0);
    }

    fn count_credit_as_issued(&mut self, sign: i128) {
        for (asset, credit) in self.restraints.all_credit().clone() {
            self.change_supply(asset, sign * credit);
        }
    }
}

impl Front {
    fn halve(&mut self, own: ShardId, shards: u16) {
        let fork = self.fork();
        let Self {
            shard,
            channels,
            issued,
            assets: Assets { issued: issued_assets, are_in_use: _, inherited: _ },
            lineages,
            recorded_by,
            known_returns,
            resharding,
            // Both halves have the whole history, and so all that describes it.
            last_event: _,
            clock_ms: _,
            setbacks: _,
            doubts: _,
            checkpoint: _,
            term: _,
            horizon: _,
            shared_chains: _,
            term_starts: _,
            terms: _,
            has_uncounted_freezes: _,
            has_uncounted_closings: _,
            has_uncounted_refunds: _,
            last_event_of_19: _,
            ancestors: _,
            // Tickets stay genuine on both, and tokens and settings stay in force.
            secret: _,
            grants: _,
            token_limits: _,
            requester: _,
            admin_acts: _,
            overrides: _,
            file_settings: _,
            stage: _,
            store: _,
            store_lags_from_ms: _,
        } = self;
        let parent = mem::replace(shard, own);
        let parent_of = |peer: ShardId| peer % fork.shards;
        // Old events name receipts by their numbers, so each channel goes on from where its parent ended.
        // The one between the two halves is new, as the shard's own was empty.
        let inherit = |peer| match parent_of(peer) {
            _ if planted::bug("halves-begin-fresh-channels") => Channel::default(),
            peer if peer == parent => Channel::default(),
            peer => Channel { outbox: Default::default(), ..channels[usize::from(peer)].clone() },
        };
        *channels = (0..shards).map(inherit).collect();
        let peers = (0..shards).filter(|&peer| peer == own || parent_of(peer) != parent);
        *lineages = inherited(lineages, peers.clone(), parent_of);
        *recorded_by = inherited(recorded_by, peers, parent_of);
        known_returns.clear();

        // The sum stays as it is, and each half keeps within its smaller part of the supply.
        let share = |whole: i128| match own == parent {
            _ if planted::bug("both-halves-have-issued-all") => whole,
            true => whole - whole / 2,
            false => whole / 2,
        };
        *issued = share(*issued);
        issued_assets.values_mut().for_each(|issued| *issued = share(*issued));
        issued_assets.retain(|_, issued| *issued != 0);

        resharding.forks.push(fork);
        (resharding.is_paused, resharding.is_decided, resharding.plan) = Default::default();
    }

    /// Each half may have begun terms of its own since it was copied. Those before the pause are shared,
    /// and a retention may have forgotten all events but the last of them.
    fn fork(&self) -> Fork {
        let (mut event, mut starts) = (self.last_event, self.term_starts.iter().rev().peekable());
        let paused_after = self.resharding.paused_after;
        while event > paused_after && starts.next_if(|&&(start, ..)| start == event).is_some() {
            event -= 1;
        }
        let leader = starts.next().map_or((0, 0), |&(_, term, nonce)| (term, nonce));
        Fork { shards: self.channels.len() as u16, event, leader }
    }
}

/// For each of `shards`, what `old` has of its parent.
fn inherited<T: Clone>(
    old: &BTreeMap<ShardId, T>,
    shards: impl Iterator<Item = ShardId>,
    parent_of: impl Fn(ShardId) -> ShardId,
) -> BTreeMap<ShardId, T> {
    shards.filter_map(|shard| Some((shard, old.get(&parent_of(shard))?.clone()))).collect()
}
