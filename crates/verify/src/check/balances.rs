//! Holds every balance that was read between the least and the most that it could have been.
//!
//! A transfer *may* have moved money from the moment that it was first sent, if its fate allows
//! that at all, and *must* have from the moment that anybody knew it. A read that lasted from `a`
//! to `b` has therefore seen all that must have happened before `a`, and nothing but what may have
//! by `b`. On a quiet wallet the two bounds meet, so the last reads of a history are exact. The
//! amount issued is treated as one more balance, and audits as reads of it.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tollgate_ledger::{Kind, ShardMap, WalletId};

use super::{
    Rule, Verdict,
    stories::{NEVER, Stories, Story},
};
use crate::history::{Audit, Header, Read, Stage};

/// The time that news is given to travel, on top of the timeout for pending value.
const NEWS_US: u64 = 1_000_000;

/// Stands for the amount issued, where a wallet's number is expected.
const SUPPLY: u64 = 0;

/// What a transfer does to one balance.
#[derive(Clone, Copy)]
enum Flow {
    /// Adds to it.
    In,
    /// Takes from it.
    Out,
    /// Takes from it, and may give that back. It is over once it has.
    Loop,
    /// Never adds to it, but may show as pending. It is over once it may no longer.
    Ghost,
    /// Never takes from it, but may keep it from being spent. When that ends is not recorded.
    Hold,
}

struct Movement {
    account: u64,
    flow: Flow,
    amount: u64,
    begun_us: u64,
    over_us: u64,
}

/// The running sum of amounts over time.
#[derive(Default)]
struct Sums(Vec<(u64, i128)>);

impl Sums {
    fn new(amounts: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut sums: Vec<_> = amounts.map(|(at_us, amount)| (at_us, i128::from(amount))).collect();
        sums.sort_unstable();
        for index in 1..sums.len() {
            sums[index].1 += sums[index - 1].1;
        }
        Self(sums)
    }

    fn before(&self, time_us: u64) -> i128 {
        let count = self.0.partition_point(|&(at_us, _)| at_us < time_us);
        count.checked_sub(1).map_or(0, |last| self.0[last].1)
    }
}

/// From when a request left to when its answer came.
type Span = (u64, u64);

/// All the movements of one balance, by flow: when they began, and when they were over.
struct Account([(Sums, Sums); 5]);

impl Account {
    fn new(movements: &[Movement]) -> Self {
        Self(std::array::from_fn(|flow| {
            let of_flow = || movements.iter().filter(move |each| each.flow as usize == flow);
            let begun = Sums::new(of_flow().map(|each| (each.begun_us, each.amount)));
            (begun, Sums::new(of_flow().map(|each| (each.over_us, each.amount))))
        }))
    }

    fn over(&self, flow: Flow, (from_us, _): Span) -> i128 {
        self.0[flow as usize].1.before(from_us)
    }

    /// How much of a flow was under way at some time in the span.
    fn open(&self, flow: Flow, span: Span) -> i128 {
        self.0[flow as usize].0.before(span.1.saturating_add(1)) - self.over(flow, span)
    }

    /// By how much the balance can have fallen within the span, and risen.
    fn leeway(&self, span: Span) -> (i128, i128) {
        let looping = self.open(Flow::Loop, span);
        (self.open(Flow::Out, span) + looping, self.open(Flow::In, span) + looping)
    }

    /// The least and the most that the balance can have been within the span.
    fn bounds(&self, opening: u64, span: Span) -> (i128, i128) {
        let sure = i128::from(opening) + self.over(Flow::In, span) - self.over(Flow::Out, span);
        (sure - self.leeway(span).0, sure + self.open(Flow::In, span))
    }

    /// Compares each reading with the latest one that ended before it began. The bounds alone
    /// would let a credit that is still in doubt be shown, and then be taken away.
    fn jumps(&self, mut readings: Vec<(Span, i128)>) -> Vec<(i128, i128, u64)> {
        readings.sort_unstable_by_key(|&((_, at_us), _)| at_us);
        let jump = |&((asked_us, at_us), now): &(Span, i128)| {
            let earlier = readings.partition_point(|&((_, ended_us), _)| ended_us < asked_us);
            let ((since_us, _), then) = readings[earlier.checked_sub(1)?];
            let (fall, rise) = self.leeway((since_us, at_us));
            (now < then - fall || now > then + rise).then_some((then, now, at_us))
        };
        readings.iter().filter_map(jump).collect()
    }
}

/// The reads and audits of a history.
#[derive(Default)]
pub struct Balances {
    /// None for a wallet whose balance cannot be known.
    openings: HashMap<WalletId, Option<u64>>,
    pub reads: Vec<Read>,
    pub audits: Vec<Audit>,
}

impl Balances {
    pub fn open(&mut self, wallet: WalletId, balance: Option<u64>) {
        self.openings.insert(wallet, balance);
    }

    pub fn check(mut self, header: &Header, stories: &Stories, verdict: &mut Verdict) {
        let mut movements: Vec<_> =
            stories.all.iter().flat_map(|story| movements(header, story)).flatten().collect();
        movements.sort_unstable_by_key(|movement| movement.account);
        self.reads.sort_by_key(|read| read.wallet);
        let mut rejected: Vec<_> = (stories.all.iter())
            .filter(|story| story.because("insufficient_funds") && !story.earlier)
            .collect();
        rejected.sort_by_key(|story| story.transfer.id.wallet);

        let mut wallets: Vec<_> = (movements.iter().filter_map(|each| WalletId::new(each.account)))
            .chain(self.reads.iter().map(|read| read.wallet))
            .chain(rejected.iter().map(|story| story.transfer.id.wallet))
            .collect();
        wallets.sort_unstable();
        wallets.dedup();
        for wallet in wallets {
            let Some(opening) = self.openings.get(&wallet).copied().unwrap_or(Some(0)) else {
                continue;
            };
            let movements = run_of(&movements, wallet.get(), |movement| movement.account);
            let subject = Subject {
                wallet,
                map: header.shard_map(),
                opening,
                account: Account::new(movements),
            };
            subject.check_reads(run_of(&self.reads, wallet, |read| read.wallet), stories, verdict);
            subject.check_debits(movements, verdict);
            for story in run_of(&rejected, wallet, |story| story.transfer.id.wallet) {
                subject.check_rejection(story, stories, verdict);
            }
        }
        let supply = Account::new(run_of(&movements, SUPPLY, |movement| movement.account));
        check_audits(&self.audits, header.alone.then_some(&supply), verdict);
    }
}

/// The items with this key, of a slice that is sorted by it.
fn run_of<T, K: Ord>(items: &[T], wanted: K, key: impl Fn(&T) -> K) -> &[T] {
    let start = items.partition_point(|item| key(item) < wanted);
    &items[start..items.partition_point(|item| key(item) <= wanted)]
}

/// What a transfer does to the balance that it takes from, and to the one that it adds to.
fn movements(header: &Header, story: &Story) -> [Option<Movement>; 2] {
    let (transfer, begun_us) = (&story.transfer, story.sent_us());
    if story.earlier || begun_us == NEVER || (story.disclaimed() && !story.was_seen()) {
        return [None, None];
    }
    let movement = |account, flow, over_us| {
        Some(Movement { account, flow, amount: transfer.amount.0, begun_us, over_us })
    };
    let wallet = transfer.id.wallet.get();
    let completed = story.credited_us != NEVER;
    let dead = !completed && story.fate.is_some();
    let faded_us = (story.told_us.unwrap_or(story.terminal_us))
        .saturating_add(header.pending_timeout_ms.saturating_mul(1_000))
        .saturating_add(NEWS_US);
    let credit = |account| match dead {
        true => movement(account, Flow::Ghost, faded_us),
        false => movement(account, Flow::In, story.credited_us),
    };
    let debit = |account| match story.stage() {
        _ if completed => movement(account, Flow::Out, story.debited_us),
        Some(Stage::Refunded) | None => movement(account, Flow::Loop, story.terminal_us),
        Some(_) => None,
    };
    // Audits are recorded with the sums of the default asset.
    let supply = transfer.asset().is_default().then_some(SUPPLY);
    match transfer.kind {
        Kind::Payment(payee) => [debit(wallet), credit(payee.get())],
        Kind::Hold { .. } => [movement(wallet, Flow::Hold, NEVER).filter(|_| !dead), None],
        Kind::Issue => [supply.and_then(credit), credit(wallet)],
        Kind::Redemption => [debit(wallet), supply.and_then(debit)],
        Kind::Split => unreachable!("each leg has a story of its own"),
    }
}

/// One wallet under examination.
struct Subject {
    wallet: WalletId,
    map: ShardMap,
    opening: u64,
    account: Account,
}

impl Subject {
    fn check_reads(&self, reads: &[Read], stories: &Stories, verdict: &mut Verdict) {
        reads.iter().for_each(|read| self.check_read(read, stories, verdict));
        let readings = reads.iter().map(|read| ((read.asked_us, read.at_us), read.r#final.into()));
        for (then, now, at_us) in self.account.jumps(readings.collect()) {
            let detail = format!("wallet {} went from {then} to {now} by {at_us} µs", self.wallet);
            verdict.add(Rule::FinalStays, detail);
        }
    }

    fn check_read(&self, read: &Read, stories: &Stories, verdict: &mut Verdict) {
        let span = (read.asked_us, read.at_us);
        let (shown, pending) = (i128::from(read.r#final), i128::from(read.pending));
        let (least, most) = self.account.bounds(self.opening, span);
        let ghosts = self.account.open(Flow::Ghost, span);
        let backing = self.account.leeway(span).1 + ghosts;
        verdict.reads += 1;
        verdict.exact_reads += u64::from(least == most);

        let mut breach = |rule, flaw: String| {
            verdict.add(rule, format!("at {} µs wallet {} {flaw}", read.at_us, self.wallet));
        };
        if shown < least || shown > most {
            let due = if least == most { format!("{most}") } else { format!("{least} to {most}") };
            breach(Rule::FinalBalance, format!("showed {shown}, and should have had {due}"));
        } else if pending > backing {
            breach(Rule::PendingBacked, format!("showed {pending} pending on at most {backing}"));
        } else if shown + pending > most + ghosts {
            breach(Rule::PendingBacked, "showed the same value as final and as pending".into());
        }
        if read.reserved > read.r#final {
            breach(Rule::FinalFunds, format!("had {} reserved out of {shown}", read.reserved));
        }
        let pays_in =
            |story: &Story| story.sent_us() <= read.at_us && story.pays(self.wallet, self.map);
        for id in read.depends_on.iter().filter(|id| !stories.named(id).any(pays_in)) {
            breach(Rule::PendingBacked, format!("depended on {id}, which was not paying it"));
        }
    }

    /// Whenever a debit is known to be committed, credits that really came must cover it.
    fn check_debits(&self, movements: &[Movement], verdict: &mut Verdict) {
        let debits = movements.iter().filter(|movement| matches!(movement.flow, Flow::Out));
        let most_at = |at_us: u64| self.account.bounds(self.opening, (at_us + 1, at_us)).1;
        if let Some(at_us) = debits.map(|debit| debit.over_us).filter(|&at| most_at(at) < 0).min() {
            let (wallet, short) = (self.wallet, -most_at(at_us));
            let detail =
                format!("at {at_us} µs wallet {wallet} had spent {short} more than it got");
            verdict.add(Rule::FinalFunds, detail);
        }
    }

    fn check_rejection(&self, story: &Story, stories: &Stories, verdict: &mut Verdict) {
        let (least, _) = self.account.bounds(self.opening, (story.sent_us(), story.terminal_us));
        // A funding that it named counts from when its debit was known, however late the credit was.
        let named: BTreeSet<_> = story.after().iter().filter(|id| story.always_named(id)).collect();
        let on_its_way = named.into_iter().flat_map(|id| stories.named(id)).filter(|funding| {
            funding.transfer.payee() == Some(self.wallet)
                && funding.debited_us < story.sent_us()
                && (story.sent_us()..NEVER).contains(&funding.credited_us)
        });
        let least = least + on_its_way.map(|it| i128::from(it.transfer.amount.0)).sum::<i128>();
        let least = least - self.account.open(Flow::Hold, (story.sent_us(), story.terminal_us));
        let needed = story.calls.iter().map(|call| call.total).max();
        if needed.is_some_and(|needed| least >= needed.0.into()) {
            let detail = format!("{story} was rejected while its payer had at least {least}");
            verdict.add(Rule::FalseRejection, detail);
        }
    }
}

fn check_audits(audits: &[Audit], supply: Option<&Account>, verdict: &mut Verdict) {
    for Audit { at_us, issued, r#final, escrow, balanced, .. } in audits {
        verdict.audits += 1;
        if r#final.checked_add_unsigned(*escrow) != Some(*issued) {
            let detail = format!("at {at_us} µs, {final} + {escrow} in escrow was not {issued}");
            verdict.add(Rule::Conservation, detail);
        } else if !balanced {
            verdict.add(Rule::PendingBacked, format!("the audit at {at_us} µs did not pass"));
        }
    }
    let Some(supply) = supply else { return };
    let readings = audits.iter().map(|audit| ((audit.asked_us, audit.at_us), audit.issued));
    for (then, now, at_us) in supply.jumps(readings.collect()) {
        let detail = format!("the amount issued went from {then} to {now} by {at_us} µs");
        verdict.add(Rule::Conservation, detail);
    }
}
