//! Outcomes that a lost cluster had recorded, as a restored one takes them back.
//!
//! Nothing here is decided. An outcome is either in the books already, or is applied as it is stated, or is
//! refused. [`Books::rehearse`] tells which, so that the op holds only what will be applied.

use serde::{Deserialize, Serialize};

use crate::{
    Amount, Archive, Asset, Attempt, Books, Breach, Event, HoldEnd, Mark, MemoryArchive, Op,
    Reason, Receipt, ShardId, Status, Step, Tally, Transfer, TransferId, WalletId,
    books::{Funding, SHORT},
    rules,
};

/// The parts of one transfer with their last steps, and its tally if it is a refund.
pub type Decision = (Vec<(Transfer, Step)>, Option<Tally>);

type Parts = [(Transfer, Step)];

/// One outcome, or another step of a recovery, for the shard that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recovered {
    Opened(WalletId, Asset),
    Closed(WalletId),
    /// With the event's time, which becomes the wallet's [freeze version](Books::freeze_version). That is above
    /// any count that the lost cluster had, so neither a late request nor an older event can undo it.
    Frozen(WalletId, bool, u64),
    /// The [parts](Transfer::parts) of one transfer, each with its last step. `Completed` stands for a credit
    /// on any shard, and `Debited` for a part whose end is not known. A refund has its tally.
    Decided(Vec<(Transfer, Step)>, Option<Tally>),
    Released(TransferId, HoldEnd),
    /// The receipt [in doubt](Receipt::is_in_doubt) with this source and sequence number was credited, or
    /// went back for this reason.
    Arrived(ShardId, u64, Option<Reason>),
    /// Every member of a group that was accepted, in order, each as [`Decided`](Self::Decided) would have it.
    Group(Vec<Decision>),
    /// With the event's time, which becomes the version of the wallet's [bounds](Books::bounds).
    Bounded(WalletId, crate::Bounds, u64),
    /// The last run has begun, on the input with this hash. The shard refuses any other hash from then on.
    LastRun(u64),
    /// The outcomes that follow it in the request stand, although what they rest on is lost. A payer who is
    /// short goes into debt, a capture needs no hold, and a local leg with no known end goes by how its payee stands.
    Lending,
    /// Nobody has recorded the end of the receipt in doubt with this source and sequence number. It is to end by
    /// how its payee stands. Only the leader keeps this.
    Unrecorded(ShardId, u64),
    /// Asks for the next page of [`Fit::Debts`], after this wallet.
    Debts(Option<WalletId>),
    /// The lost cluster's versions of a wallet. Its own are raised to those.
    Versions(WalletId, crate::WalletVersions),
    /// A forced payment that follows it in the request fits only if it has its money. Only the leader keeps this.
    Unforced,
}

/// How an outcome fits the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    Applied,
    /// They had it already.
    Present,
    /// They have its debit, and some of its money has yet to reach its stated end.
    UnderWay,
    /// The wallet was opened, and has been closed.
    Closed,
    /// The payer lacks money, which may be on its way.
    Short,
    Refused(String),
    /// The wallets that [`Recovered::Lending`] has left below their floors, in order, and by how much.
    Debts(Vec<(WalletId, Amount)>),
}

impl Recovered {
    /// The parts and the tally of each transfer that it decides.
    pub fn decisions(&self) -> impl Iterator<Item = (&Parts, Option<Tally>)> {
        let one = if let Self::Decided(parts, it) = self { Some((&parts[..], *it)) } else { None };
        let all = if let Self::Group(members) = self { &members[..] } else { &[] };
        one.into_iter().chain(all.iter().map(|(parts, tally)| (&parts[..], *tally)))
    }

    /// What [`decisions`](Self::decisions) gives, in a form that can be changed.
    pub fn decisions_mut(&mut self) -> Vec<(&mut Parts, &mut Option<Tally>)> {
        match self {
            Self::Decided(parts, tally) => vec![(parts, tally)],
            Self::Group(members) => {
                members.iter_mut().map(|(parts, it)| (&mut parts[..], it)).collect()
            }
            Self::Opened(..)
            | Self::Closed(_)
            | Self::Frozen(..)
            | Self::Bounded(..)
            | Self::Released(..)
            | Self::Arrived(..)
            | Self::LastRun(_)
            | Self::Lending
            | Self::Unrecorded(..)
            | Self::Debts(_)
            | Self::Versions(..)
            | Self::Unforced => Vec::new(),
        }
    }

    /// The receipt in doubt that a leader is to let through on this word alone, by source and sequence number, and
    /// whether it is known to have been credited.
    pub fn frees(&self) -> Option<((ShardId, u64), bool)> {
        if let Self::Arrived(source, sequence, None) | Self::Unrecorded(source, sequence) = *self {
            return Some(((source, sequence), matches!(self, Self::Arrived(..))));
        }
        None
    }

    /// The version that a shard needs for it.
    pub fn version(&self) -> crate::Version {
        let is_new = matches!(
            self,
            Self::LastRun(_)
                | Self::Lending
                | Self::Unrecorded(..)
                | Self::Debts(_)
                | Self::Versions(..)
                | Self::Unforced
        );
        let parts = self.decisions().flat_map(|(parts, _)| parts);
        let least = if is_new { crate::VERSION_20 } else { crate::VERSION_19 };
        parts.map(|(it, _)| it.version()).fold(least, Ord::max)
    }

    /// Roughly what it costs to apply, in transfers' worth.
    pub fn work(&self) -> usize {
        self.decisions().map(|(parts, _)| parts.len()).sum::<usize>().max(1)
    }
}

impl Attempt {
    /// The label of a receipt in doubt. No leader has term 0.
    pub(crate) const IN_DOUBT: Self = Self { term: 0, number: 0 };
    /// The label of a receipt that a lost cluster is known to have credited.
    pub(crate) const RECOVERED: Self = Self { term: 0, number: 1 };
}

impl Receipt {
    /// Whether a lost cluster may have ended it. A recovering shard takes it only once it is told how.
    pub fn is_in_doubt(&self) -> bool {
        self.attempt == Some(Attempt::IN_DOUBT)
    }

    /// Whether a lost cluster is known to have credited it. No ceiling then sends it back.
    pub(crate) fn is_recovered(&self) -> bool {
        self.attempt == Some(Attempt::RECOVERED)
    }

    /// Ends the doubt: the lost cluster has credited it.
    pub fn mark_recovered(&mut self) {
        self.attempt = Some(Attempt::RECOVERED);
    }
}

impl Books {
    /// Tries `outcomes` on a copy of the books that has applied the uncommitted ops `ahead`. Each says whether
    /// it may be applied, or is only checked. Gives the op to propose, and their fits. Those end early where an
    /// outcome would be applied after one that does not fit.
    pub fn rehearse<'a>(
        &self,
        ahead: impl Iterator<Item = &'a Op>,
        outcomes: Vec<(Recovered, bool)>,
        archive: &dyn Archive,
    ) -> Result<(Op, Vec<Fit>), Breach> {
        let (mut books, ref mut archive) = self.scratch_copy(archive);
        for op in ahead {
            books.apply(op, self.clock_ms(), archive)?;
        }
        books.recover(&[], archive)?;
        let (mut applied, mut fits) = (Vec::new(), Vec::new());
        let (mut funding, mut has_misfit) = (Funding::Overdraft, false);
        for (mut outcome, may_apply) in outcomes {
            if has_misfit && may_apply && !planted::bug("recovery-passes-a-misfit") {
                break;
            }
            if outcome == Recovered::Unforced {
                funding = Funding::Unforced;
            }
            books.count_on(&mut outcome, archive);
            let fit = match books.compare(&outcome, may_apply, archive) {
                Some(fit) => fit,
                None if !may_apply => refused("the restored cluster should have it, and does not"),
                None => {
                    if funding == Funding::Loan || books.has_begun_last_run() {
                        books.end_local_legs(&mut outcome);
                    }
                    match books.recover_one(&outcome, &mut funding, archive) {
                        Ok(()) => Fit::Applied,
                        Err(SHORT) => Fit::Short,
                        Err(Breach(why)) => refused(why),
                    }
                }
            };
            has_misfit |= matches!(fit, Fit::Short | Fit::Refused(_));
            applied.extend((fit == Fit::Applied).then_some(outcome));
            fits.push(fit);
        }
        Ok((Op::Recover(applied), fits))
    }

    /// The books and their archive, to be changed and then dropped.
    pub(crate) fn scratch_copy<'a>(&self, archive: &'a dyn Archive) -> (Self, Draft<'a>) {
        let mut added = MemoryArchive::default();
        added.skip_to(self.last_event() + 1);
        (self.clone(), Draft { archive, added })
    }

    /// Makes a refund's tally follow the last one here. It never leaves more than it states.
    fn count_on(&self, outcome: &mut Recovered, archive: &dyn Archive) {
        for (parts, tally) in outcome.decisions_mut() {
            let Some(((refund, _), tally)) = parts.first().zip(tally.as_mut()) else { continue };
            let last = refund.refund_of().and_then(|it| self.tally(it, archive));
            tally.number = last.map_or(0, |it| it.number) + 1;
            let left = last.map_or(tally.refundable, |it| it.refundable.beyond(refund.amount));
            tally.refundable = tally.refundable.min(left);
        }
    }

    /// Gives an end to each leg that was on its way between two halves of this shard, by how its payee stands.
    fn end_local_legs(&self, outcome: &mut Recovered) {
        let mut paid = std::collections::BTreeMap::new();
        for (part, step) in outcome.decisions_mut().into_iter().flat_map(|(parts, _)| parts) {
            let Some(payee) = part.payee().filter(|&it| self.remote(it).is_none()) else {
                continue;
            };
            let paid = paid.entry(payee).or_insert(0);
            if matches!(step, Step::Debited(_)) {
                let is_full = rules::lacks_room(self, part, payee, *paid);
                let reason = rules::View::standing(self, payee).unpayable(part.asset());
                let reason = reason.or(is_full.then_some(Reason::PayeeLimit));
                *step = reason.map_or(Step::Completed, Step::Refunded);
            }
            *paid += if *step == Step::Completed { i128::from(part.amount.0) } else { 0 };
        }
    }

    /// The fit of an outcome about which the books already have a word.
    fn compare(&self, outcome: &Recovered, is_new: bool, archive: &dyn Archive) -> Option<Fit> {
        let is_closed = |id| self.wallet(id).is_some_and(|it| it.closed);
        let forgotten = |id| (!is_new && self.bars(id, archive)).then_some(Fit::Present);
        match *outcome {
            Recovered::Opened(id, asset) => self.wallet(id).map(|it| match it.closed {
                true => Fit::Closed,
                false if it.asset == asset => Fit::Present,
                false => refused("it is open with another asset"),
            }),
            Recovered::Closed(id) => is_closed(id).then_some(Fit::Present),
            Recovered::Frozen(id, _, at_ms) => {
                (is_closed(id) || self.freeze_version(id) >= at_ms).then_some(Fit::Present)
            }
            Recovered::Bounded(id, _, at_ms) => {
                let is_later = self.wallet(id).is_some_and(|it| self.bounds(id, it).1 >= at_ms);
                (is_closed(id) || is_later).then_some(Fit::Present)
            }
            Recovered::Decided(ref parts, _) => {
                let (first, step) = parts.first()?;
                let known = if step.failure().0 == Some(Reason::Superseded) {
                    self.has_recorded_superseded(first, archive).then_some(Fit::Present)
                } else {
                    self.compare_parts(parts, archive)
                };
                known.or_else(|| forgotten(&first.id))
            }
            Recovered::Group(ref members) => {
                let alone = |(parts, _): &Decision| Recovered::Decided(parts.clone(), None);
                let fits = members.iter().map(|it| self.compare(&alone(it), is_new, archive));
                fits.reduce(|one, other| match (one, other) {
                    (None, None) => None,
                    (None, _) | (_, None) => Some(refused("only some of its IDs are used here")),
                    (Some(Fit::Present), other) | (_, other @ Some(Fit::Refused(_))) => other,
                    (one, _) => one,
                })?
            }
            Recovered::Released(ref id, end) => match self.hold_state(id, archive) {
                Some(state) => state.end.map(|it| match it == end {
                    true => Fit::Present,
                    false => Fit::Refused(format!("the hold has been {} here", it.name())),
                }),
                // A hold may outlast its ID, and its end then cannot be looked up.
                None => self.bars(id, archive).then_some(Fit::Present),
            },
            Recovered::Arrived(source, sequence, returned) => {
                let received = self.front.channels.get(usize::from(source))?.received.sequence;
                let is_noted = self.front.known_returns.contains_key(&(source, sequence));
                (returned.is_none() || is_noted || sequence <= received).then_some(Fit::Present)
            }
            Recovered::LastRun(input) => match self.overrides().get(Self::LAST_RUN) {
                Some(&known) if known != input => Some(refused("the last run has had other input")),
                known => (known.is_some() || !is_new).then_some(Fit::Present),
            },
            Recovered::Versions(id, wanted) => {
                (self.lacked_versions(id, wanted) == Default::default()).then_some(Fit::Present)
            }
            Recovered::Lending => None,
            Recovered::Unrecorded(..) | Recovered::Unforced => Some(Fit::Present),
            Recovered::Debts(after) => Some(Fit::Debts(self.debts_from_recovery(after))),
        }
    }

    fn compare_parts(&self, parts: &[(Transfer, Step)], archive: &dyn Archive) -> Option<Fit> {
        let (known, _, outcomes) = self.outcome(&parts[0].0.id, archive)?;
        let mut fit = Fit::Present;
        for (part, step) in parts {
            let index = usize::from(part.part_id().index());
            // Older records lack a hold's lifetime, and cannot spell every reference.
            let is_alike = |it: &Transfer| {
                (it.amount, it.leg().is_some()) == (part.amount, part.leg().is_some())
                    && (it.kind == part.kind || (it.is_hold() && part.is_hold()))
            };
            let Some(here) = outcomes.get(index).filter(|_| is_alike(&known.part(index))) else {
                return Some(refused("another transfer has its ID here"));
            };
            match (step, &here.status) {
                (Step::Completed | Step::Refunded(_), Status::Debited) => fit = Fit::UnderWay,
                (Step::Debited(_), Status::Debited | Status::Completed | Status::Refunded(_))
                | (Step::Completed | Step::Held(_), Status::Completed) => {}
                (Step::Refunded(stated), Status::Refunded(reason))
                | (Step::Rejected(stated), Status::Rejected(reason))
                | (Step::Reverted(stated, _), Status::Reverted { reason, .. })
                    if stated == reason => {}
                (_, status) => return Some(Fit::Refused(format!("here it is {status}"))),
            }
        }
        Some(fit)
    }
}

fn refused(why: &str) -> Fit {
    Fit::Refused(why.into())
}

/// An archive, and the events that a rehearsal has added to it.
pub(crate) struct Draft<'a> {
    archive: &'a dyn Archive,
    added: MemoryArchive,
}

impl Archive for Draft<'_> {
    fn last(&self) -> u64 {
        self.added.last()
    }

    fn append(&mut self, event: Event) {
        self.added.append(event);
    }

    fn skip_to(&mut self, _first: u64) {
        unreachable!("the books only append");
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.added.find(mark, id).or_else(|| self.archive.find(mark, id))
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        let archive = if from > self.added.dropped() { &self.added } else { self.archive };
        archive.read(from, limit)
    }
}
