//! Holds a [history](crate::history) against the promises, as a black box.
//!
//! The checker never replays the ledger, and shares no logic with it. It has no need to search
//! for an order of operations either: every transfer has a name and one fate, and sums of money
//! commute. So it first learns each transfer's story, and then asks whether the stories agree with
//! themselves (`outcomes`, `refunds`), with the balances that were read (`balances`) and with the
//! feeds (`feeds`). What a client could not know always counts in the cluster's favour, so a
//! violation is a proof and never a suspicion.

mod balances;
mod command;
mod feeds;
mod outcomes;
mod refunds;
mod stories;
#[cfg(test)]
mod tests;
mod verdict;

pub use command::{Args, run};
pub use verdict::{Rule, Verdict, Violation};

use self::{balances::Balances, feeds::Feeds, stories::Stories};
use crate::history::{Header, Record};

/// Checks a whole history.
pub fn check(history: impl IntoIterator<Item = Record>) -> Verdict {
    let mut checker = Checker::default();
    history.into_iter().for_each(|record| checker.add(record));
    checker.finish()
}

/// Takes a history one record at a time.
#[derive(Default)]
pub struct Checker {
    header: Option<Header>,
    stories: Stories,
    balances: Balances,
    feeds: Feeds,
    verdict: Verdict,
}

impl Checker {
    /// Takes the next record.
    pub fn add(&mut self, record: Record) {
        let Self { header, stories, balances, feeds, verdict } = self;
        verdict.records += 1;
        match record {
            Record::Header(new) => {
                if header.replace(new).is_some() {
                    verdict.add(Rule::Malformed, "there are two headers".into());
                }
            }
            Record::Opening { wallet, balance } => balances.open(wallet, Some(balance)),
            Record::Shared { wallet } => balances.open(wallet, None),
            Record::Earlier { transfer, outcome } => stories.earlier(transfer, outcome, verdict),
            Record::Sent(sent) => stories.sent(sent, verdict),
            Record::Told(told) => stories.told(told, verdict),
            Record::Failed(failed) => stories.failed(&failed, verdict),
            Record::Lookup(lookup) => stories.looked_up(lookup, verdict),
            Record::Read(read) => balances.reads.push(read),
            Record::Following { at_us, reader, shard, after } => {
                feeds.following(at_us, reader, shard, after);
            }
            Record::Event(event) => feeds.event(event, stories, verdict),
            Record::CaughtUp { asked_us, reader, shard } => {
                feeds.caught_up(asked_us, reader, shard, verdict);
            }
            Record::Audit(audit) => balances.audits.push(audit),
            Record::Note { .. } => {}
        }
    }

    /// Applies the rules that need the whole history.
    pub fn finish(self) -> Verdict {
        let Self { header, stories, balances, feeds, mut verdict } = self;
        match header.filter(|header| header.shards > 0) {
            Some(header) => {
                outcomes::check(&header, &stories, &feeds, &mut verdict);
                refunds::check(&header, &stories, &mut verdict);
                balances.check(&header, &stories, &mut verdict);
                feeds.check(&header, &stories, &mut verdict);
            }
            None => verdict.add(Rule::Malformed, "there is no header that names shards".into()),
        }
        verdict
    }
}
