//! A restored shard's recovery, and the op that applies [recovered](crate::recovered) outcomes.
//!
//! No rule that could have had another answer is asked again: a freeze, a wallet's bounds, a hold's expiry and a payee's standing
//! have no say. Only the money must be there, until the last run [lends](Recovered::Lending) it. What had come back is refunded by the payer's shard at once, so
//! it makes no difference that its payee has been opened since.

use super::{Books, Breach, require, versions::VERSION_MAX};
use crate::{
    Amount, Archive, Asset, Attempt, Destination, Hold, HoldEnd, Kind, Leg, Membership, Reason,
    Receipt, Recovered, ShardId, Step, Tally, Transfer, VERSION_19,
    recovered::Decision,
    restraints::Counted,
    rules::{self, HoldChange, View},
};

pub(crate) const SHORT: Breach = Breach("its payer lacks the money, so earlier events are missing");
const INCOMPLETE: Breach = Breach("the events lack some of its legs, or the end of one");
const UNOPENED: &str = "no event tells that wallet's asset; give a full export, or open it first";
const NO_HOLD: Breach = Breach("its hold is not active");
const PART_OF_GROUP: &str = "the events lack other members of its group";

/// Where a recovered debit's money may come from, besides its wallet's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Funding {
    /// Its wallet's present overdraft. A leader proposes no more than this.
    Overdraft,
    /// That overdraft, even for a forced payment, after a [`Recovered::Unforced`].
    Unforced,
    /// The most that its wallet has ever owed or been allowed to, which earlier releases' logs rest on.
    AnyCredit,
    /// A loan of whatever it lacks, after a [`Recovered::Lending`].
    Loan,
}

impl Books {
    /// The override that marks a restored shard until an operator resets it.
    pub const RECOVERING: &str = "recovering";

    /// The override that has the hash of the [last run](Recovered::LastRun)'s input, until the recovery ends.
    pub const LAST_RUN: &str = "recovering_past_gaps";

    /// Marks the books that a new cluster is founded on as [recovering](Self::is_recovering), as `f6c168bc` did.
    pub fn begin_recovery(&mut self) {
        self.front.overrides.insert(Self::RECOVERING.into(), 1);
    }

    /// Whether they are bound to the input of a [last run](Recovered::LastRun).
    pub(crate) fn has_begun_last_run(&self) -> bool {
        self.front.overrides.contains_key(Self::LAST_RUN)
    }

    /// Marks them so, notes where their backup ends, and puts their escrow [in doubt](Receipt::is_in_doubt).
    /// A backup from the middle of a recovery keeps its note, because its later events are not the lost cluster's.
    pub fn await_outcomes(&mut self) {
        let next = self.last_event() + 1;
        self.front.overrides.entry(Self::RECOVERING.into()).or_insert(next);
        // The events that follow such a backup may be those of the cluster that took it.
        self.front.overrides.remove(Self::LAST_RUN);
        let escrow = self.front.channels.iter_mut().flat_map(|it| &mut it.outbox);
        for sent in escrow.filter(|it| it.receipt.returned.is_none()) {
            sent.receipt.attempt = Some(Attempt::IN_DOUBT);
        }
    }

    /// Whether what a backup lacked is still being brought back. A leader then rejects no transfer, expires no
    /// hold and forgets no ID, since the lost cluster may have recorded something else.
    #[inline]
    pub fn is_recovering(&self) -> bool {
        self.front.overrides.contains_key(Self::RECOVERING)
    }

    /// During a recovery: the last event that is known to be from before it.
    pub fn last_restored_event(&self) -> u64 {
        self.front.overrides.get(Self::RECOVERING).map_or(0, |next| next.saturating_sub(1))
    }

    /// Why this receipt from `source` is not credited, if its beneficiary stands as `view` says.
    #[inline(always)]
    pub fn returns(&self, view: &impl View, source: ShardId, receipt: &Receipt) -> Option<Reason> {
        let (wallet, payment) = (receipt.beneficiary()?, &receipt.transfer);
        let is_full = || {
            rules::lacks_room(view, payment, wallet, 0)
                && (receipt.returned.is_none() || planted::bug("ceiling-keeps-out-returns"))
                && !receipt.is_recovered()
        };
        (self.known_return(source, receipt))
            .or_else(|| view.standing(wallet).unpayable(payment.asset()))
            .or_else(|| is_full().then_some(Reason::PayeeLimit))
    }

    /// Whether the receipt from `source` that has just been applied has been sent back.
    #[inline]
    pub fn has_returned(&self, source: ShardId, receipt: &Receipt) -> bool {
        let last = self.channel(source).outbox.back().and_then(|it| it.receipt.returned);
        last.is_some_and(|it| it.of == receipt.head.sequence)
    }

    /// That reason, if the lost cluster is known to have had it.
    #[inline]
    pub fn known_return(&self, source: ShardId, receipt: &Receipt) -> Option<Reason> {
        self.front.known_returns.get(&(source, receipt.head.sequence)).copied()
    }

    /// Applies outcomes in order, each whole, and stops at one that does not fit.
    pub(crate) fn recover(
        &mut self,
        outcomes: &[Recovered],
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(self.version() >= VERSION_19, "a recovery before version 19")?;
        require(self.is_recovering(), "the cluster is not recovering from a restore")?;
        let mut funding = Funding::AnyCredit;
        outcomes.iter().try_for_each(|outcome| self.recover_one(outcome, &mut funding, archive))
    }

    /// Applies one of them, which may change the `funding` of those that follow.
    pub(crate) fn recover_one(
        &mut self,
        outcome: &Recovered,
        funding: &mut Funding,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(outcome.version() <= self.version(), "it needs the upgrade to be finalized")?;
        match *outcome {
            Recovered::Opened(id, asset) => self.open(&[id], asset, archive),
            Recovered::Closed(id) => {
                self.open(&[id], Asset::DEFAULT, archive)?;
                self.close(id, archive)
            }
            Recovered::Frozen(id, frozen, at_ms) => {
                check_version_time(at_ms)?;
                require(self.wallet(id).is_some(), UNOPENED)?;
                self.freeze(id, frozen, archive)?;
                self.restraints.set_count(Counted::Freezes, id, at_ms.max(self.freeze_version(id)));
                Ok(())
            }
            Recovered::Decided(ref parts, tally) => {
                let is_part = |(it, step): &(Transfer, Step)| {
                    it.membership().is_some() && !matches!(step, Step::Rejected(_))
                };
                require(!parts.iter().any(is_part), PART_OF_GROUP)?;
                self.recover_transfer(parts, tally, *funding, archive)
            }
            Recovered::Group(ref members) => self.recover_group(members, *funding, archive),
            Recovered::Bounded(id, bounds, at_ms) => {
                check_version_time(at_ms)?;
                require(self.wallet(id).is_some(), UNOPENED)?;
                self.bound(id, bounds, at_ms, archive)
            }
            Recovered::Released(_, HoldEnd::Captured) => Err(Breach("its capture is missing")),
            Recovered::Released(ref id, end) => self.release(id, end, archive),
            Recovered::Arrived(source, sequence, returned) => {
                require(source < self.shards(), "no such channel")?;
                self.front.known_returns.extend(returned.map(|it| ((source, sequence), it)));
                Ok(())
            }
            Recovered::LastRun(input) => {
                self.front.overrides.insert(Self::LAST_RUN.into(), input);
                Ok(())
            }
            Recovered::Lending => {
                *funding = Funding::Loan;
                Ok(())
            }
            Recovered::Versions(id, versions) => self.raise_versions(id, versions, archive),
            Recovered::Unrecorded(..) | Recovered::Debts(_) | Recovered::Unforced => Ok(()),
        }
    }

    /// Recovers every member, once that has worked on a copy.
    fn recover_group(
        &mut self,
        members: &[Decision],
        funding: Funding,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let firsts = Vec::from_iter(members.iter().filter_map(|(parts, _)| parts.first()));
        let (first, _) = firsts.first().ok_or(Breach(PART_OF_GROUP))?;
        let places = Membership::all(&first.id, members.len()).map(Some);
        let is_whole = firsts.iter().map(|(it, _)| it.membership().cloned()).eq(places);
        let is_accepted = |step: &Step| !matches!(step, Step::Rejected(_) | Step::Reverted(..));
        require(is_whole && firsts.iter().all(|(_, step)| is_accepted(step)), PART_OF_GROUP)?;
        let (mut copy, mut added) = self.scratch_copy(archive);
        for (parts, tally) in members {
            copy.recover_transfer(parts, *tally, funding, &mut added)?;
        }
        drop((copy, added));
        members
            .iter()
            .try_for_each(|(parts, it)| self.recover_transfer(parts, *it, funding, archive))
    }

    fn recover_transfer(
        &mut self,
        parts: &[(Transfer, Step)],
        tally: Option<Tally>,
        funding: Funding,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        if let [(lost, step @ Step::Reverted(Reason::Superseded, _))] = parts {
            require(self.remote(lost.id.wallet).is_none(), "another shard's transfer")?;
            self.record(lost, step.clone(), None, archive);
            return Ok(());
        }
        let (whole, step) = (&join(parts)?, &parts[0].1);
        require(!self.bars(&whole.id, archive), "its key is older than the retention")?;
        self.require_unused(&whole.id, archive)?;
        if let Step::Rejected(reason) | Step::Reverted(reason, _) = step {
            let are_alike = parts.iter().all(|(_, other)| other == step);
            require(are_alike && *reason != Reason::Superseded, INCOMPLETE.0)?;
            self.note_decided(&whole.id);
            parts.iter().for_each(|(part, _)| self.record(part, step.clone(), None, archive));
            return Ok(());
        }
        let is_open = self.unpayable(whole.id.wallet, whole.asset()).is_none();
        require(is_open, "its wallet is closed, or has another asset")?;
        let hold = whole.captured_hold().map(|id| self.hold(&id).cloned().ok_or(NO_HOLD));
        let lends = funding == Funding::Loan;
        let hold = match hold.transpose() {
            hold if lends => hold.ok().flatten().filter(|it| whole.amount <= it.remaining),
            hold => hold?,
        };
        if !whole.is_hold() {
            parts.iter().try_for_each(|(part, end)| self.check_end(part, end))?;
        }
        let may_owe = |id| self.wallet(id).is_some_and(|it| self.may_have_owed(id, it));
        match (&hold, whole.payer()) {
            (Some(hold), _) => require(whole.amount <= hold.remaining, "it exceeds its hold")?,
            (None, Some(payer)) if lends && !whole.is_forced() => {
                require(!whole.is_hold() || matches!(step, Step::Held(_)), INCOMPLETE.0)?;
                self.lend_for_unfunded(payer, whole.amount)?
            }
            (None, Some(payer)) if whole.is_forced() || may_owe(payer) => {
                require(!whole.is_hold() || matches!(step, Step::Held(_)), INCOMPLETE.0)?;
                let is_funded = funding == Funding::AnyCredit
                    || whole.is_forced() && funding != Funding::Unforced
                    || self.is_funded(payer, whole, archive);
                require(is_funded && self.lend_for_recovered(payer, whole)?, SHORT.0)?
            }
            (None, Some(payer)) => require(whole.amount <= self.unheld(payer), SHORT.0)?,
            (None, None) => require(
                whole.amount <= self.issuable(whole.asset()),
                "it exceeds the supply limit",
            )?,
        }
        if let (true, &Step::Held(expires_at_ms)) = (whole.is_hold(), step) {
            self.open_wallet(whole.id.wallet)?.set_restrained(true);
            self.decide(whole, step.clone(), None, archive);
            let (authorization, event, remaining) =
                (whole.clone(), self.last_event(), whole.amount);
            self.restraints.insert(Hold { authorization, event, expires_at_ms, remaining });
            return Ok(());
        }
        require(!whole.is_hold(), INCOMPLETE.0)?;
        self.withdraw(whole.source(), whole.amount, whole.asset())?;
        self.note_decided(&whole.id);
        self.carry_out(parts, archive);
        if let Some(hold) = hold {
            self.draw_on_hold(
                whole,
                HoldChange::of(whole, hold.remaining),
                HoldEnd::Captured,
                archive,
            );
        }
        tally.inspect(|&tally| self.count(whole, tally, archive));
        Ok(())
    }

    fn check_end(&self, part: &Transfer, end: &Step) -> Result<(), Breach> {
        match (part.posting().map(|it| self.destination(it)), end) {
            (Some(Destination::Local(id)), Step::Completed) => require(
                self.unpayable(id, part.asset()).is_none(),
                "its payee is closed, or has another asset",
            ),
            (Some(Destination::Supply | Destination::Remote(..)), Step::Completed)
            | (Some(Destination::Local(_) | Destination::Remote(..)), Step::Refunded(_))
            | (Some(Destination::Remote(..)), Step::Debited(_)) => Ok(()),
            _ => Err(INCOMPLETE),
        }
    }

    /// Takes each part's money, which has left its source, towards its end.
    fn carry_out(&mut self, parts: &[(Transfer, Step)], archive: &mut impl Archive) {
        for (part, end) in parts {
            let step = if let Step::Refunded(_) = end {
                Step::Debited(0)
            } else {
                let label =
                    if *end == Step::Completed { Attempt::RECOVERED } else { Attempt::IN_DOUBT };
                self.deliver(part, Some(label), self.clock_ms())
            };
            self.record(part, step, None, archive);
        }
        // These come last, because the events that decide a split must stand in a row.
        for (part, end) in parts.iter().filter(|(_, end)| matches!(end, Step::Refunded(_))) {
            self.deposit(part.id.wallet, part.amount, part.asset()).expect("it was just taken");
            self.record(part, end.clone(), None, archive);
            self.count_return(part, archive);
        }
    }
}

/// An event's time becomes a version.
fn check_version_time(at_ms: u64) -> Result<(), Breach> {
    require(at_ms <= VERSION_MAX, "its time is out of range")
}

/// The transfer that has exactly these parts, with its label.
fn join(parts: &[(Transfer, Step)]) -> Result<Transfer, Breach> {
    let (first, step) = parts.first().ok_or(INCOMPLETE)?;
    let mut whole = first.clone();
    if first.leg().is_some() {
        let as_leg = |(it, _): &(Transfer, _)| Some(Leg { to: it.payee()?, amount: it.amount });
        let legs: Vec<_> = parts.iter().map(as_leg).collect::<Option<_>>().ok_or(INCOMPLETE)?;
        let sum = legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount));
        require(sum.is_some(), "its legs add up to too much")?;
        whole = whole.into_split(legs);
    }
    let is_cancelled = *step == Step::Rejected(Reason::Cancelled) && whole.leg().is_none();
    require(is_cancelled || !whole.is_unseen_hold(), "the amount must be at least 1")?;
    whole.flaw_as_recorded().map_or(Ok(()), |flaw| Err(Breach(flaw)))?;
    let is_whole = whole.parts().len() == parts.len()
        && whole
            .parts()
            .zip(parts)
            .all(|(own, (part, _))| *own == *part && part.kind != Kind::Split);
    require(is_whole, INCOMPLETE.0).map(|()| whole)
}
