//! The rules that tie together what was said about one transfer, one ID, or one chain.

use std::collections::BTreeMap;

use tollgate_ledger::{Kind, ShardId, Term, Tier, TransferId};

use super::{
    Rule, Verdict,
    feeds::Feeds,
    stories::{Call, NEVER, Stories, Story},
};
use crate::history::{Header, Stage};

pub fn check(header: &Header, stories: &Stories, feeds: &Feeds, verdict: &mut Verdict) {
    for story in &stories.all {
        verdict.transfers += 1;
        verdict.undecided += u64::from(!story.was_seen() && !story.disclaimed());
        let flaws = own_flaws(header, story)
            .into_iter()
            .chain(flaws_in_downgrade(header, story))
            .chain(flaws_among_namesakes(story, stories))
            .chain(flaws_in_chain(header, story, stories, feeds));
        for (_, rule, flaw) in flaws.filter(|flaw| flaw.0) {
            verdict.add(rule, format!("{story} {flaw}"));
        }
    }
    for (id, asked_us) in &stories.not_found {
        if stories.named(id).any(|story| story.debited_us.min(story.terminal_us) < *asked_us) {
            verdict.add(Rule::NeverLess, format!("{id} was decided, and later not found"));
        }
    }
    check_exposure(header, stories, verdict);
}

/// Whether it applies, the rule that it breaks, and how to say so.
type Flaw = (bool, Rule, &'static str);

fn own_flaws(header: &Header, story: &Story) -> [Flaw; 10] {
    let asked_after = |asked_us: Option<u64>, known_us| asked_us.is_some_and(|at| at > known_us);
    let tentative = story.calls.iter().any(|call| call.acknowledged == Some(Stage::Tentative));
    let instant = story.calls.iter().any(|call| call.tier == Tier::Instant);
    let ours = !story.earlier && !story.calls.is_empty();
    [
        (
            header.alone && !story.earlier && !ours && !story.is_early_void(),
            Rule::NeverSent,
            "was never sent",
        ),
        (story.disclaimed() && story.was_seen(), Rule::NoEffect, "was disclaimed, and happened"),
        (story.was_acknowledged() && story.told_us.is_none(), Rule::Told, "was left hanging"),
        (
            story.fell_through() && story.debited_us != NEVER,
            Rule::CommittedStays,
            "was committed, and yet fell through",
        ),
        (
            ours && !instant
                && (story.stage() == Some(Stage::Reverted) || story.superseded_us != NEVER),
            Rule::CommittedStays,
            "was reverted, though never sent as instant",
        ),
        (
            tentative
                && story.stage() == Some(Stage::Rejected)
                && (!story.was_resent_by(NEVER) || story.superseded_us == NEVER),
            Rule::Told,
            "was accepted, and then said never to have been",
        ),
        (
            story.credited_us != NEVER && story.stage() == Some(Stage::Refunded),
            Rule::Once,
            "was both credited and refunded",
        ),
        (
            asked_after(story.tentative_asked_us, story.debited_us.min(story.terminal_us)),
            Rule::NeverLess,
            "was called tentative after it was known to be decided",
        ),
        (
            asked_after(story.debited_asked_us, story.terminal_us),
            Rule::NeverLess,
            "was called debited after its end was known",
        ),
        (
            tentative && story.transfer.amount > header.caps.amount,
            Rule::Capped,
            "went instant above the cap on amounts",
        ),
    ]
}

/// A transfer is decided once, so a resend must hear of the same downgrade as the first request.
fn flaws_in_downgrade(header: &Header, story: &Story) -> [Flaw; 2] {
    let first = story.caps_named().next();
    let must_have_been_downgraded = !story.earlier
        && matches!(story.transfer.kind, Kind::Payment(_))
        && story.transfer.amount > header.caps.amount
        && story.debited_us != NEVER
        && story.calls.iter().all(|call| call.tier == Tier::Instant);
    [
        (
            story.caps_named().any(|cap| Some(cap) != first),
            Rule::Capped,
            "was sent twice, and the answers differ about its downgrade",
        ),
        (
            must_have_been_downgraded && first == Some(None),
            Rule::Capped,
            "was above the cap on amounts, and its answer names no cap",
        ),
    ]
}

fn flaws_among_namesakes(story: &Story, stories: &Stories) -> [Flaw; 3] {
    let namesakes = || stories.named(&story.transfer.id);
    let rivals = || namesakes().filter(|other| story.excludes(other));
    let rival_by = |whole, at_us| {
        let is_other = |call: &Call| Some(call.whole) != whole && call.sent_us <= at_us;
        rivals().any(|rival| rival.earlier || rival.is_early_void())
            || namesakes().flat_map(|it| &it.calls).any(is_other)
    };
    let is_false_conflict =
        |call: &Call| call.conflict_us.is_some_and(|at_us| !rival_by(Some(call.whole), at_us));
    // A void names no amount or reference, so one decision answers every authorisation under its ID.
    // Histories record no voids, and no reader need have seen its event.
    let is_stopped = |it: &Story| {
        it.transfer.is_hold()
            && it.because("cancelled")
            && it.debited_us == NEVER
            && it.steps.is_empty()
    };
    let is_decided_apart =
        |rival: &Story| rival.owns_id() && !(is_stopped(story) && is_stopped(rival));
    [
        (
            story.owns_id() && rivals().any(is_decided_apart),
            Rule::Once,
            "was decided, and so was another transfer under its ID",
        ),
        (
            story.calls.iter().any(is_false_conflict),
            Rule::Conflict,
            "was called a conflict, though nothing else had its ID",
        ),
        (
            story.superseded_us != NEVER
                && !rival_by(story.calls.first().map(|call| call.whole), story.superseded_us)
                && !story.was_resent_by(story.superseded_us),
            Rule::Conflict,
            "was called superseded, though nothing else had its ID",
        ),
    ]
}

fn flaws_in_chain(header: &Header, story: &Story, stories: &Stories, feeds: &Feeds) -> [Flaw; 2] {
    let payer = story.transfer.id.wallet;
    let funders =
        |id| stories.named(id).filter(move |funder| funder.pays(payer, header.shard_map()));
    let unknown = |id| funders(id).next().is_none();
    let dead = |id| !unknown(id) && funders(id).all(Story::fell_through);
    let cause: Option<&TransferId> = story.fate.as_ref().and_then(|fate| fate.cause.as_deref());
    // A refund is never tentative, so its withdrawal is nobody's cause.
    let false_cause = |id| !funders(id).any(|funder| funder.transfer.payee() == Some(payer));
    // Another call may find other funds, but only under a later leader: each makes one attempt.
    let same_leader = || story.spent_in.is_some_and(|term| feeds.debited_by(term, header, story));
    let survived = || story.debited_us != NEVER && (!story.was_resent_by(NEVER) || same_leader());
    [
        (
            story.depends_on.iter().any(dead) && survived(),
            Rule::Cascade,
            "went through, though a transfer whose pending value it spent did not",
        ),
        (
            header.alone
                && (story.depends_on.iter().any(unknown) || cause.is_some_and(false_cause)),
            Rule::Cascade,
            "was said to rest on a transfer that never paid its payer",
        ),
    ]
}

/// What a leader's death reverted was all exposed at once, so together it must fit the caps.
fn check_exposure(header: &Header, stories: &Stories, verdict: &mut Verdict) {
    let mut lost = BTreeMap::<(ShardId, Term), (u128, u32)>::new();
    for story in stories.all.iter().filter(|story| story.because("leader_lost")) {
        if let Some(term) = story.calls.iter().filter_map(|call| call.ticket_term).max() {
            let shard = header.shard_map().shard_of(story.transfer.id.wallet);
            let (value, count) = lost.entry((shard, term)).or_default();
            *value += u128::from(story.transfer.amount.0);
            *count += u32::from(story.transfer.leg().is_none_or(|place| place.index == 0));
        }
    }
    for ((shard, term), (value, count)) in lost {
        if value > header.caps.total.0.into() || count > header.caps.count {
            let detail = format!("shard {shard} lost {count} worth {value} with term {term}");
            verdict.add(Rule::Capped, detail);
        }
    }
}
