//! Gathers all that was said about each transfer, and checks what can be checked on the spot.
//!
//! The promises hold for each leg of a split, so each has a story of its own. A call belongs to them all.

use std::{fmt, hash::BuildHasher};

use foldhash::{HashMap, quality::FixedState};
use smallvec::SmallVec;
use smol_str::SmolStr;
use tollgate_ledger::{Amount, Kind, ShardMap, Term, Tier, Transfer, TransferId, WalletId};

use super::{Rule, Verdict};
use crate::history::{Failed, Lookup, Outcome, Sent, Stage, Step, Told};

/// The time of what never happened.
pub const NEVER: u64 = u64::MAX;

/// All that is known of one transfer. An ID that was sent with two payees or amounts has two.
pub struct Story {
    pub transfer: Transfer,
    /// Decided before the history began.
    pub earlier: bool,
    pub calls: SmallVec<[Call; 1]>,
    /// The first terminal status heard, except that a resend's rejection replaces `superseded`.
    pub fate: Option<Outcome>,
    /// When anybody first knew that an attempt at it had lost its ID to a later request.
    pub superseded_us: u64,
    /// When anybody first knew that the debit was committed.
    pub debited_us: u64,
    /// When anybody first knew that the credit was.
    pub credited_us: u64,
    /// When the payer's shard first gave a terminal status.
    pub terminal_us: u64,
    /// When a client, and not only a feed, last got one.
    pub told_us: Option<u64>,
    /// The start of the latest request that was answered `tentative`, and `debited`.
    pub tentative_asked_us: Option<u64>,
    pub debited_asked_us: Option<u64>,
    /// The transfers whose pending value it was said to have spent.
    pub depends_on: Vec<TransferId>,
    /// The term of the attempt of which that was said.
    pub spent_in: Option<Term>,
    /// Its events and their numbers.
    pub steps: SmallVec<[(Step, u64); 1]>,
}

/// One submission of a transfer.
pub struct Call {
    pub sent_us: u64,
    /// A hash of all that it sent, and the sum of that. Two splits under one ID may have a leg in common.
    pub whole: u64,
    pub total: Amount,
    pub tier: Tier,
    downgrade: bool,
    after: Box<[TransferId]>,
    /// The first answer and the last.
    pub acknowledged: Option<Stage>,
    latest: Option<Stage>,
    /// The cap that its first answer named.
    downgraded: Option<SmolStr>,
    pub ticket_term: Option<Term>,
    pub no_effect: bool,
    pub conflict_us: Option<u64>,
}

impl Story {
    fn new(transfer: Transfer) -> Self {
        Self {
            transfer,
            earlier: false,
            calls: SmallVec::new(),
            fate: None,
            superseded_us: NEVER,
            debited_us: NEVER,
            credited_us: NEVER,
            terminal_us: NEVER,
            told_us: None,
            tentative_asked_us: None,
            debited_asked_us: None,
            depends_on: Vec::new(),
            spent_in: None,
            steps: SmallVec::new(),
        }
    }

    /// When it could first have reached the cluster.
    pub fn sent_us(&self) -> u64 {
        let first = self.calls.iter().map(|call| call.sent_us).min();
        if self.earlier { 0 } else { first.unwrap_or(NEVER) }
    }

    /// Whether its callers had sent it more than once by then. The client library's own resends
    /// excuse nothing, since a caller need not know of them.
    pub fn was_resent_by(&self, at_us: u64) -> bool {
        self.calls.iter().filter(|call| call.sent_us <= at_us).count() > 1
    }

    pub fn stage(&self) -> Option<Stage> {
        self.fate.as_ref().map(|fate| fate.status)
    }

    /// Whether its fate was given with this reason.
    pub fn because(&self, reason: &str) -> bool {
        self.fate.as_ref().is_some_and(|fate| fate.reason.as_deref() == Some(reason))
    }

    /// Whether its ID is known to have gone to it.
    pub fn owns_id(&self) -> bool {
        self.debited_us != NEVER || (self.fate.is_some() && !self.because("superseded"))
    }

    /// Whether it was sent as a leg of two different splits.
    fn is_shared(&self) -> bool {
        self.calls.windows(2).any(|pair| pair[0].whole != pair[1].whole)
    }

    /// Whether the two cannot both be decided under their ID, as two legs of one split can.
    pub fn excludes(&self, other: &Self) -> bool {
        let is_sent_with = |call: &Call| other.calls.iter().any(|it| it.whole == call.whole);
        match self.transfer.leg().zip(other.transfer.leg()) {
            Some((ours, theirs)) if ours.index != theirs.index && ours.count == theirs.count => {
                !self.calls.is_empty()
                    && !other.calls.is_empty()
                    && !self.calls.iter().any(is_sent_with)
            }
            _ => {
                self.transfer != other.transfer
                    && !self.stands_for(other)
                    && !other.stands_for(self)
            }
        }
    }

    /// Whether it is what a void has left of a hold that it did not find. Histories record no voids.
    pub fn is_early_void(&self) -> bool {
        self.transfer.is_unseen_hold() && self.stage() == Some(Stage::Rejected)
    }

    /// Whether it is such a void, and `hold` is the authorisation that it has stopped.
    pub fn stands_for(&self, hold: &Self) -> bool {
        self.is_early_void() && hold.transfer.is_hold() && hold.because("cancelled")
    }

    /// Whether it ended without its debit ever committing.
    pub fn fell_through(&self) -> bool {
        matches!(self.stage(), Some(Stage::Reverted | Stage::Rejected))
    }

    /// Whether it can bring `wallet` money: as its payee, or as a payer who is refunded. Only a
    /// leg, or a payment to another shard, ever is.
    pub fn pays(&self, wallet: WalletId, map: ShardMap) -> bool {
        let crosses = |payee: WalletId| map.shard_of(payee) != map.shard_of(wallet);
        let comes_back = matches!(self.stage(), Some(Stage::Refunded) | None)
            && (self.transfer.leg().is_some() || self.transfer.payee().is_some_and(crosses));
        self.transfer.payee() == Some(wallet)
            || (comes_back && self.transfer.payer() == Some(wallet))
    }

    /// Whether every call of it named `id` as its funding, so that whichever was decided did.
    pub fn always_named(&self, id: &TransferId) -> bool {
        self.calls.iter().all(|call| call.after.contains(id))
    }

    /// The cap, or none, that each call was told which allowed a downgrade and was first answered
    /// after the decision.
    pub fn caps_named(&self) -> impl Iterator<Item = Option<&str>> {
        let calls = self.calls.iter().filter(|call| call.tier == Tier::Instant && call.downgrade);
        calls
            .filter(|call| call.acknowledged.is_some_and(|stage| stage != Stage::Tentative))
            .map(|call| call.downgraded.as_deref())
    }

    /// What its first call named as its funding.
    pub fn after(&self) -> &[TransferId] {
        self.calls.first().map_or(&[], |call| &call.after)
    }

    /// Whether every call of it was said to have changed nothing.
    pub fn disclaimed(&self) -> bool {
        !self.earlier && !self.calls.is_empty() && self.calls.iter().all(|call| call.no_effect)
    }

    /// Whether the cluster ever said that it had it.
    pub fn was_seen(&self) -> bool {
        self.fate.is_some()
            || self.debited_us != NEVER
            || self.tentative_asked_us.is_some()
            || self.was_acknowledged()
    }

    pub fn was_acknowledged(&self) -> bool {
        self.calls.iter().any(|call| call.acknowledged.is_some())
    }

    /// Notes that at `at_us` somebody knew of this status.
    pub fn learn(&mut self, at_us: u64, outcome: Outcome, verdict: &mut Verdict) {
        let stage = outcome.status;
        if stage.is_committed() {
            self.debited_us = self.debited_us.min(at_us);
        }
        if stage == Stage::Completed {
            self.credited_us = self.credited_us.min(at_us);
        }
        if !stage.is_terminal() {
            return;
        }
        if outcome == Outcome::SUPERSEDED {
            self.superseded_us = self.superseded_us.min(at_us);
            // The split that took the ID may have this very leg.
            if self.is_shared() {
                return;
            }
        }
        self.terminal_us = self.terminal_us.min(at_us);
        match &self.fate {
            // A lost attempt and its rejected resend each have an end of their own.
            Some(fate) if fate.status == Stage::Rejected && outcome == Outcome::SUPERSEDED => {}
            Some(fate) if *fate == Outcome::SUPERSEDED && stage == Stage::Rejected => {
                self.fate = Some(outcome);
            }
            // A feed's record carries no reason, so only two that have one are compared in full.
            Some(fate)
                if fate.status == stage && (outcome.reason.is_none() || *fate == outcome) => {}
            Some(fate) if fate.status != stage || fate.reason.is_some() => {
                let detail = format!("{self} was {} and then {}", Said(fate), Said(&outcome));
                verdict.add(Rule::TerminalStays, detail);
            }
            _ => self.fate = Some(outcome),
        }
    }

    /// Notes an answer to the call that has this place.
    fn told(&mut self, place: usize, told: Told, verdict: &mut Verdict) {
        let (call, stage) = (&self.calls[place], told.outcome.status);
        if let Some((rule, flaw)) = flaw_in_answer(call, &told) {
            verdict.add(rule, format!("{self}, sent as {} and told {stage:?}, {flaw}", call.tier));
        }
        let call = &mut self.calls[place];
        // A leader that acknowledges from memory cannot know that it has been replaced. So that
        // one answer may be stale, and it promises nothing: its ticket leads to the truth.
        let from_memory = call.acknowledged.is_none() && stage == Stage::Tentative;
        let asked_us = (!from_memory).then_some(call.sent_us);
        if call.acknowledged.is_none() {
            (call.acknowledged, call.downgraded) = (Some(stage), told.downgraded);
        }
        call.latest = Some(stage);
        call.ticket_term = call.ticket_term.or(told.ticket_term);
        if self.depends_on.is_empty() {
            (self.depends_on, self.spent_in) = (told.depends_on, told.ticket_term);
        }
        self.hear(asked_us, told.at_us, told.outcome, verdict);
    }

    /// Notes the answer to a client's request that left at `asked_us`.
    fn hear(&mut self, asked_us: Option<u64>, at_us: u64, outcome: Outcome, verdict: &mut Verdict) {
        match outcome.status {
            Stage::Tentative => self.tentative_asked_us = self.tentative_asked_us.max(asked_us),
            Stage::Debited => self.debited_asked_us = self.debited_asked_us.max(asked_us),
            _ => self.told_us = self.told_us.max(Some(at_us)),
        }
        self.learn(at_us, outcome, verdict);
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, Transfer { kind, amount, .. }) = (self.transfer.part_id(), &self.transfer);
        match kind {
            Kind::Payment(payee) => write!(f, "{id} ({amount} to {payee})"),
            Kind::Split => write!(f, "{id} (a split of {amount})"),
            Kind::Hold { .. } => write!(f, "{id} (a hold on {amount})"),
            Kind::Issue => write!(f, "{id} (an issue of {amount})"),
            Kind::Redemption => write!(f, "{id} (a redemption of {amount})"),
        }
    }
}

struct Said<'a>(&'a Outcome);

impl fmt::Display for Said<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.0.status)?;
        self.0.reason.iter().try_for_each(|reason| write!(f, " ({reason})"))?;
        self.0.cause.iter().try_for_each(|cause| write!(f, " because of {cause}"))
    }
}

type Places = SmallVec<[(u32, u32); 1]>;

/// Every story, in the order of first mention.
#[derive(Default)]
pub struct Stories {
    pub all: Vec<Story>,
    by_id: HashMap<TransferId, SmallVec<[u32; 2]>>,
    /// From a call's number to the story of each part, and its place there.
    calls: HashMap<u64, Places>,
    /// When each lookup that found nothing began.
    pub not_found: Vec<(TransferId, u64)>,
}

impl Stories {
    /// The stories that share an ID.
    pub fn named(&self, id: &TransferId) -> impl Iterator<Item = &Story> {
        self.by_id.get(id).into_iter().flatten().map(|&index| &self.all[index as usize])
    }

    /// Where the story of `transfer` is, beginning one if need be.
    pub fn index(&mut self, transfer: Transfer) -> usize {
        let namesakes = self.by_id.entry(transfer.id.clone()).or_default();
        let known = namesakes.iter().find(|&&index| self.all[index as usize].transfer == transfer);
        known.map(|&index| index as usize).unwrap_or_else(|| {
            namesakes.push(self.all.len() as u32);
            self.all.push(Story::new(transfer));
            self.all.len() - 1
        })
    }

    pub fn earlier(&mut self, transfer: Transfer, outcome: Outcome, verdict: &mut Verdict) {
        for (number, part) in transfer.parts().enumerate() {
            let index = self.index(part.into_owned());
            self.all[index].earlier = true;
            self.all[index].hear(None, 0, outcome.of_part(number).clone(), verdict);
        }
    }

    pub fn sent(&mut self, sent: Sent, verdict: &mut Verdict) {
        let (whole, mut places) = (FixedState::default().hash_one(&sent.transfer), Places::new());
        for part in sent.transfer.parts() {
            let index = self.index(part.into_owned());
            let calls = &mut self.all[index].calls;
            places.push((index as u32, calls.len() as u32));
            calls.push(Call {
                sent_us: sent.at_us,
                whole,
                total: sent.transfer.amount,
                tier: sent.tier,
                downgrade: sent.downgrade,
                after: sent.after[..].into(),
                acknowledged: None,
                latest: None,
                downgraded: None,
                ticket_term: None,
                no_effect: false,
                conflict_us: None,
            });
        }
        if self.calls.insert(sent.call, places).is_some() {
            verdict.add(Rule::Malformed, format!("two calls have the number {}", sent.call));
        }
    }

    fn call(&self, number: u64, verdict: &mut Verdict) -> Places {
        self.calls.get(&number).cloned().unwrap_or_else(|| {
            verdict.add(Rule::Malformed, format!("call {number} was answered before it was sent"));
            Places::new()
        })
    }

    pub fn told(&mut self, told: Told, verdict: &mut Verdict) {
        check_sum_of_legs(&told.outcome, verdict);
        for (part, (story, place)) in self.call(told.call, verdict).into_iter().enumerate() {
            let told = Told { outcome: told.outcome.of_part(part).clone(), ..told.clone() };
            self.all[story as usize].told(place as usize, told, verdict);
        }
    }

    pub fn failed(&mut self, failed: &Failed, verdict: &mut Verdict) {
        for (story, place) in self.call(failed.call, verdict) {
            let story = &mut self.all[story as usize];
            let latest = story.calls[place as usize].latest;
            if let Some((rule, flaw)) = failed.flaw(latest.is_some_and(Stage::is_committed)) {
                verdict.add(rule, format!("{story} {flaw}"));
            }
            let call = &mut story.calls[place as usize];
            call.no_effect = failed.no_effect;
            call.conflict_us = (failed.code == Failed::CONFLICT).then_some(failed.at_us);
        }
    }

    pub fn looked_up(&mut self, lookup: Lookup, verdict: &mut Verdict) {
        let Some(found) = lookup.found else {
            return self.not_found.push((lookup.id, lookup.asked_us));
        };
        if found.transfer.id != lookup.id {
            let detail = format!("a lookup of {} gave {}", lookup.id, found.transfer.id);
            verdict.add(Rule::NeverSent, detail);
        }
        check_sum_of_legs(&found.outcome, verdict);
        for (number, part) in found.transfer.parts().enumerate() {
            let (index, outcome) = (self.index(part.into_owned()), found.outcome.of_part(number));
            self.all[index].hear(Some(lookup.asked_us), lookup.at_us, outcome.clone(), verdict);
        }
    }
}

/// The status of a split must be what those of its legs add up to.
fn check_sum_of_legs(outcome: &Outcome, verdict: &mut Verdict) {
    let has = |stage| outcome.legs.iter().any(|leg| leg.status == stage);
    let has_only = |stages: &[Stage]| outcome.legs.iter().all(|leg| stages.contains(&leg.status));
    let fits = match outcome.status {
        Stage::Debited => {
            has(Stage::Debited) && has_only(&[Stage::Debited, Stage::Completed, Stage::Refunded])
        }
        Stage::PartlyRefunded => {
            has(Stage::Completed)
                && has(Stage::Refunded)
                && has_only(&[Stage::Completed, Stage::Refunded])
        }
        same => has_only(&[same]),
    };
    if !fits && !outcome.legs.is_empty() {
        verdict.add(Rule::Tier, format!("a split's status does not fit its legs: {outcome:?}"));
    }
}

/// What is wrong with an answer, going by its own call alone.
fn flaw_in_answer(call: &Call, told: &Told) -> Option<(Rule, &'static str)> {
    let (stage, downgraded) = (told.outcome.status, told.downgraded.is_some());
    let certainty = |stage: Stage| match stage {
        Stage::Tentative => Tier::Instant,
        Stage::Debited => Tier::Fast,
        _ => Tier::Safe,
    };
    let tentative = stage == Stage::Tentative;
    let flaws = [
        (certainty(stage) < call.tier, Rule::Tier, "is less certain than that tier"),
        (tentative && told.ticket_term.is_none(), Rule::Told, "has no ticket"),
        (
            call.acknowledged == Some(Stage::Tentative) && stage == Stage::Rejected,
            Rule::Told,
            "had been accepted, and so must be reverted instead",
        ),
        (downgraded && tentative, Rule::Capped, "was downgraded and yet not committed"),
        (downgraded && !call.downgrade, Rule::Capped, "was downgraded against its will"),
        (downgraded && call.tier != Tier::Instant, Rule::Capped, "was downgraded"),
        (
            call.latest.is_some_and(|latest| certainty(stage) < certainty(latest)),
            Rule::NeverLess,
            "had been told more before",
        ),
    ];
    flaws.into_iter().find(|flaw| flaw.0).map(|(_, rule, flaw)| (rule, flaw))
}
