//! The rules for feeds: each is one gapless sequence, the same for all, that tells every story.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tollgate_ledger::{ShardId, Term};

use super::{
    Rule, Verdict,
    stories::{NEVER, Stories, Story},
};
use crate::history::{Event, Header, News, Outcome, Stage, Step};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Term(Term),
    /// With the index of its story.
    Step(Step, usize),
    Restraint,
}

struct Reader {
    since_us: u64,
    last: u64,
}

/// What the readers of a history got.
#[derive(Default)]
pub struct Feeds {
    readers: HashMap<(u32, ShardId), Reader>,
    contents: HashMap<(ShardId, u64), Content>,
    /// By shard, the number of each event that began a term, and that term.
    terms: HashMap<ShardId, Vec<(u64, Term)>>,
    /// By shard, the stretches of time of which some reader has had every event.
    watched: HashMap<ShardId, Vec<(u64, u64)>>,
}

impl Feeds {
    pub fn following(&mut self, at_us: u64, reader: u32, shard: ShardId, after: u64) {
        self.readers.insert((reader, shard), Reader { since_us: at_us, last: after });
    }

    pub fn caught_up(&mut self, asked_us: u64, reader: u32, shard: ShardId, verdict: &mut Verdict) {
        match self.readers.get(&(reader, shard)) {
            Some(place) => self.watched.entry(shard).or_default().push((place.since_us, asked_us)),
            None => verdict.add(Rule::Malformed, unplaced(reader, shard)),
        }
    }

    pub fn event(&mut self, event: Event, stories: &mut Stories, verdict: &mut Verdict) {
        let Event { at_us, reader, shard, number, news } = event;
        verdict.events += 1;
        let Some(place) = self.readers.get_mut(&(reader, shard)) else {
            return verdict.add(Rule::Malformed, unplaced(reader, shard));
        };
        let last = std::mem::replace(&mut place.last, number);
        if last.checked_add(1) != Some(number) {
            verdict.add(Rule::Feed, format!("shard {shard} gave event {number} after {last}"));
        }
        let content = match news {
            News::Term(term) => Content::Term(term),
            News::Restraint => Content::Restraint,
            News::Step(step, transfer) => Content::Step(step, stories.index(transfer)),
        };
        if let Content::Step(step, index) = content {
            learn(&mut stories.all[index], at_us, step, verdict);
        }
        match self.contents.entry((shard, number)) {
            Entry::Occupied(known) if *known.get() == content => {}
            Entry::Occupied(_) => {
                verdict.add(Rule::Feed, format!("shard {shard} gave two events as {number}"));
            }
            Entry::Vacant(place) => match *place.insert(content) {
                Content::Term(term) => self.terms.entry(shard).or_default().push((number, term)),
                Content::Restraint => {}
                Content::Step(step, index) => stories.all[index].steps.push((step, number)),
            },
        }
    }

    pub fn check(&self, header: &Header, stories: &Stories, verdict: &mut Verdict) {
        for story in &stories.all {
            let count = |of: fn(Step) -> bool| story.steps.iter().filter(|s| of(s.0)).count();
            let repeats = count(decides) > 1
                || count(|step| step == Step::Superseded) > 1
                || count(|step| matches!(step, Step::Completed | Step::Credited)) > 1
                || count(|step| matches!(step, Step::Settled | Step::Refunded)) > 1;
            if repeats {
                verdict.add(Rule::Once, format!("{story} has the events {:?}", story.steps));
            }
            if let Some(missing) = self.missing(header, story, stories) {
                verdict.add(Rule::Feed, format!("no feed told of the {missing} of {story}"));
            }
            if self.outlived_its_term(header, story) {
                let detail = format!("{story} was debited after a new term had written it off");
                verdict.add(Rule::Feed, detail);
            }
        }
    }

    /// A step that was taken while a reader watched, and that no reader got.
    fn missing(&self, header: &Header, story: &Story, stories: &Stories) -> Option<&'static str> {
        let was_voided_first = stories.named(&story.transfer.id).any(|it| it.stands_for(story));
        if story.earlier || story.calls.is_empty() || was_voided_first {
            return None;
        }
        let watched = |shard, known_us| {
            let mut stretches = self.watched.get(&shard).into_iter().flatten();
            stretches.any(|&(from_us, to_us)| from_us < story.sent_us() && known_us < to_us)
        };
        let lacks = |of: fn(Step) -> bool| !story.steps.iter().any(|&(step, _)| of(step));
        let source = header.shard_map().shard_of(story.transfer.id.wallet);
        let destination =
            story.transfer.payee().map_or(source, |id| header.shard_map().shard_of(id));
        let refunded_us =
            if story.stage() == Some(Stage::Refunded) { story.terminal_us } else { NEVER };
        let credits = |step| matches!(step, Step::Credited | Step::Completed);
        let lost_to_rival = story.because("superseded")
            && stories.named(&story.transfer.id).any(|other| story.excludes(other));
        let decided_us =
            if lost_to_rival { NEVER } else { story.debited_us.min(story.terminal_us) };
        if watched(source, story.superseded_us) && lacks(|step| step == Step::Superseded) {
            Some("revert")
        } else if watched(source, decided_us) && lacks(decides) {
            Some("decision")
        } else if watched(destination, story.credited_us) && lacks(credits) {
            Some("credit")
        } else {
            (watched(source, refunded_us) && lacks(|step| step == Step::Refunded))
                .then_some("refund")
        }
    }

    /// Whether the feed shows, with no gap, that the debit committed no later than in `term`.
    pub fn debited_by(&self, term: Term, header: &Header, story: &Story) -> bool {
        let shard = header.shard_map().shard_of(story.transfer.id.wallet);
        let earlier = (0..debit_event(story).unwrap_or(0)).rev();
        earlier
            .map_while(|number| self.contents.get(&(shard, number)))
            .find(|content| matches!(content, Content::Term(_)))
            .is_some_and(|content| matches!(content, Content::Term(began) if *began <= term))
    }

    /// A new term tells readers that every earlier attempt without an event is lost.
    fn outlived_its_term(&self, header: &Header, story: &Story) -> bool {
        let [call] = &story.calls[..] else { return false };
        let debit = debit_event(story);
        let terms = self.terms.get(&header.shard_map().shard_of(story.transfer.id.wallet));
        let (Some(own), Some(debited), Some(terms)) = (call.ticket_term, debit, terms) else {
            return false;
        };
        terms.iter().any(|&(number, term)| term > own && number < debited)
    }
}

/// The number of the event that told of its debit.
fn debit_event(story: &Story) -> Option<u64> {
    let debit =
        story.steps.iter().find(|(step, _)| matches!(step, Step::Debited | Step::Completed));
    debit.map(|&(_, number)| number)
}

fn unplaced(reader: u32, shard: ShardId) -> String {
    format!("reader {reader} never began to follow shard {shard}")
}

/// Whether this is the step that uses up an ID.
fn decides(step: Step) -> bool {
    matches!(step, Step::Completed | Step::Debited | Step::Reverted | Step::Rejected)
}

fn learn(story: &mut Story, at_us: u64, step: Step, verdict: &mut Verdict) {
    let stage = match step {
        Step::Debited => Stage::Debited,
        // The payer's shard may not have heard yet, and may rightly still say `debited`.
        Step::Credited => {
            story.credited_us = story.credited_us.min(at_us);
            Stage::Debited
        }
        Step::Completed | Step::Settled => Stage::Completed,
        Step::Refunded => Stage::Refunded,
        Step::Reverted => Stage::Reverted,
        Step::Superseded => return story.learn(at_us, Outcome::SUPERSEDED, verdict),
        Step::Rejected => Stage::Rejected,
    };
    story.learn(at_us, stage.into(), verdict);
}
