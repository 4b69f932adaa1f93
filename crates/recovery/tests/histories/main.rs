//! Recovers seeded histories of the real books, from inputs that end raggedly and have gaps, in several runs that
//! are interrupted, across doublings, and with clocks that differ. `SEEDS=5000` tries more of them.

mod lost;
mod ragged;
mod restored;

use std::collections::{BTreeMap, BTreeSet};

use futures::executor::block_on;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tollgate_ledger::{
    Amount, Fact, PartId, ShardId, Status, Step, Totals, Transfer, TransferId, WalletId,
};
use tollgate_recovery::{Events, Input, Mode, Plan, Record, Records, Report, admit, recover};

use crate::{
    lost::{History, Shard, home, wallets},
    restored::Restored,
};

const RECENT_MS: u64 = 2_500;

fn for_each_seed(check: impl Fn(u64, &mut StdRng)) {
    let count = std::env::var("SEEDS").map_or(60, |it| it.parse().unwrap());
    for seed in 0..count {
        println!("seed {seed}");
        check(seed, &mut StdRng::seed_from_u64(seed));
    }
}

#[derive(Clone)]
struct Given {
    events: BTreeMap<ShardId, Vec<Record>>,
    shared: Vec<u64>,
    recent_after_ms: u64,
}

impl Events for Given {
    fn shards(&self) -> Vec<ShardId> {
        self.events.keys().copied().collect()
    }

    fn after(&self, shard: ShardId, number: u64) -> Records<'_> {
        Box::new(self.events[&shard].iter().filter(move |it| it.number > number).cloned().map(Ok))
    }
}

impl Given {
    /// Files with the events that `has` keeps, by shard and tick.
    fn files(history: &History, has: impl Fn(ShardId, u64) -> bool) -> Self {
        let kept = |(&shard, events): (&ShardId, &Vec<lost::Timed>)| {
            (
                shard,
                events
                    .iter()
                    .filter(|(tick, _)| has(shard, *tick))
                    .map(|(_, it)| it.clone())
                    .collect(),
            )
        };
        let shared = history.backup.iter().map(|it| it.books.last_event()).collect();
        Self {
            events: history.events.iter().map(kept).collect(),
            shared,
            recent_after_ms: u64::MAX,
        }
    }

    fn store(history: &History) -> Self {
        let mut given =
            Self::files(history, |shard, tick| tick < history.stored_until[usize::from(shard)]);
        for (shard, events) in &mut given.events {
            events.retain(|it| it.number > given.shared[usize::from(*shard) % given.shared.len()]);
        }
        Self { recent_after_ms: history.end_ms - RECENT_MS, ..given }
    }

    /// Takes a stretch of one of these lengths out of each lane. It may begin in the midst of an op.
    fn with_gaps(&self, rng: &mut StdRng, lengths: &[usize]) -> Self {
        let mut given = self.clone();
        for events in given.events.values_mut() {
            let start = rng.random_range(0..=events.len());
            events.drain(start..events.len().min(start + lengths.choose(rng).unwrap()));
        }
        given
    }

    /// Each step of a transfer that is later than the backup, with its time.
    fn steps(&self) -> impl Iterator<Item = (&Transfer, &Step, u64)> {
        self.events.iter().flat_map(|(&shard, events)| {
            let shared = self.shared[usize::from(shard) % self.shared.len()];
            events.iter().filter(move |it| it.number > shared).filter_map(|it| match &it.fact {
                Fact::Transfer { transfer, step, .. } => Some((transfer, step, it.at_ms)),
                _ => None,
            })
        })
    }

    /// Whether a wallet has had an overdraft or a forced payment.
    fn lets_owe(&self, history: &History, id: WalletId) -> bool {
        let books = &home(&history.truth, id).books;
        self.steps().any(|(it, ..)| it.id.wallet == id && it.is_forced())
            || books.wallet(id).is_some_and(|it| books.may_have_owed(id, it))
    }

    fn plan(&self, restored: &Restored) -> Plan<'_> {
        let input = Input {
            events: self,
            shared: self.shared.clone(),
            escrow_steps: Vec::new(),
            versions: Vec::new(),
            wallets: Vec::new(),
            are_numbered: true,
            are_filtered: false,
            recent_after_ms: self.recent_after_ms,
        };
        let mut plan = Plan::new(input).unwrap();
        for ((id, leg), paid) in plan.unknown_payments() {
            let Shard { books, archive } = home(&restored.shards, id.wallet);
            *paid = books.outcome(id, archive).map(|(it, ..)| it.part((*leg).into()).amount);
        }
        plan
    }

    /// Gives no report if the run is interrupted, which it is after so many requests.
    fn run(&self, restored: &mut Restored, mode: Mode, budget: usize) -> Option<Report> {
        let plan = self.plan(restored);
        if mode == Mode::PastGaps {
            restored.finalize();
            restored.budget = usize::MAX;
            assert!(block_on(admit(restored, &plan, mode)).unwrap());
        }
        restored.budget = budget;
        let report = block_on(recover(restored, &plan, mode));
        report.inspect_err(|it| assert_eq!(it.to_string(), "interrupted")).ok()
    }

    /// Ordinary runs on parts of it, of which some are interrupted.
    fn run_parts(&self, restored: &mut Restored, rng: &mut StdRng) {
        for _ in 0..rng.random_range(0..4) {
            let budget = *[rng.random_range(0..150), usize::MAX].choose(rng).unwrap();
            let report =
                self.with_gaps(rng, &[0, 0, 1, 5, 40, 9_999]).run(restored, Mode::Ordinary, budget);
            assert_eq!(report.map(|it| it.refused).unwrap_or_default(), []);
        }
    }
}

/// Whether it tells how a transfer was decided or has ended.
fn is_decision(step: &Step) -> bool {
    !matches!(step, Step::Released(_) | Step::Counted(_))
}

fn status(shards: &[Shard], id: &PartId) -> Option<Status> {
    let Shard { books, archive } = home(shards, id.transfer.wallet);
    let (.., parts) = books.outcome(&id.transfer, archive)?;
    Some(parts[usize::from(id.index())].status.clone())
}

fn refundable(shards: &[Shard], refund: &Transfer) -> Option<Amount> {
    let Shard { books, archive } = home(shards, refund.id.wallet);
    books.tally(refund.refund_of()?, archive).map(|it| it.refundable)
}

/// All that can be asked about a wallet.
fn standing(shards: &[Shard], id: WalletId) -> Option<impl PartialEq + std::fmt::Debug + use<>> {
    let books = &home(shards, id).books;
    let wallet = books.wallet(id)?;
    let holds = books
        .holds_of(id, None)
        .map(|it| (it.authorization.id.clone(), it.remaining, it.expires_at_ms));
    let restraints = (books.is_frozen(id), books.bounds(id, wallet).0, BTreeSet::from_iter(holds));
    Some((books.final_balance(id, wallet).0, wallet.closed, restraints))
}

fn assert_balanced(shards: &[Shard]) {
    let totals = Totals::of(&Vec::from_iter(shards.iter().map(|it| it.books.cut()))).unwrap();
    assert!(totals.is_balanced() && totals.escrow == 0, "{totals:?}");
}

#[test]
fn all_events_bring_back_everything_whatever_ordinary_runs_came_before() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, seed % 2 == 0);
        let (all, mut restored) =
            (Given::files(&history, |_, _| true), Restored::new(&history.backup, seed));
        Given::store(&history).run_parts(&mut restored, rng);
        if seed % 3 == 0 {
            restored.finalize();
        }
        all.run_parts(&mut restored, rng);
        let mode = if seed % 4 == 3 { Mode::PastGaps } else { Mode::Ordinary };
        let report = all.run(&mut restored, mode, usize::MAX).unwrap();
        let Report { refused, stops, left_out, in_doubt, guessed, debts, .. } = &report;
        let lengths = [
            refused.len(),
            stops.len(),
            left_out.len(),
            in_doubt.len(),
            guessed.len(),
            debts.len(),
        ];
        assert_eq!(lengths, [0; 6], "{report:?}");
        assert_eq!(all.run(&mut restored, mode, usize::MAX).unwrap().recovered, 0);

        let (ours, truth) = (&restored.shards, &history.truth);
        assert_balanced(ours);
        wallets().for_each(|id| assert_eq!(standing(ours, id), standing(truth, id), "wallet {id}"));
        for (part, ..) in all.steps() {
            assert_eq!(status(ours, &part.part_id()), status(truth, &part.part_id()), "{part:?}");
            assert_eq!(refundable(ours, part), refundable(truth, part), "{part:?}");
        }
    });
}

/// The transfers that a report names. A group is named by its first member.
fn named<'a>(names: impl Iterator<Item = &'a String>) -> BTreeSet<TransferId> {
    names.filter_map(|it| it.trim_start_matches("the group ").parse().ok()).collect()
}

#[test]
fn an_ordinary_run_changes_no_outcome_and_says_so_if_it_lacks_an_old_one() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, seed % 2 == 0);
        let given =
            Given::store(&history).with_gaps(rng, if seed % 3 == 0 { &[0, 0, 5] } else { &[0] });
        let mut restored = Restored::new(&history.backup, seed);
        let report = given.run(&mut restored, Mode::Ordinary, usize::MAX).unwrap();
        let left_out = named(report.left_out.iter().map(|it| &it.name));
        for (part, _, at_ms) in given.steps().filter(|it| is_decision(it.1)) {
            let (id, group) = (part.part_id(), part.membership().map(|it| &it.group));
            match status(&restored.shards, &id) {
                None => {
                    assert!(
                        left_out.contains(&part.id)
                            || group.is_some_and(|it| left_out.contains(it)),
                        "{id}"
                    );
                    // Its debit may be recent, by the clock of its payer's shard.
                    assert!(report.is_unfinished() || at_ms > history.end_ms - 5_000, "{id}");
                }
                Some(Status::Debited) => assert!(report.in_doubt_count > 0, "{id}"),
                ours => assert_eq!(ours, status(&history.truth, &id), "{id}"),
            }
        }
    });
}

/// Bug 602. An outage of the store makes its last seconds older than the 5 s that a disaster may cost.
#[test]
fn the_last_run_applies_the_recent_outcomes_that_lack_nothing() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, true);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        let needs_nothing = |(part, step, _): &(&Transfer, &Step, u64)| match step {
            Step::Completed => part.payer().is_none(),
            _ => matches!(step, Step::Rejected(_)),
        };
        for (part, ..) in given.steps().filter(needs_nothing) {
            let id = part.part_id();
            assert_eq!(status(&restored.shards, &id), status(&history.truth, &id), "{id}");
        }
    });
}

/// Bugs 627 and 628. The shards may have stopped long before the disaster, or with it, and the store looks the same.
#[test]
fn the_last_run_applies_each_recent_payment_that_has_its_money_and_lends_to_none() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let report = given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        for &(id, _) in &report.debts {
            assert!(given.lets_owe(&history, id), "wallet {id} is in debt: {report:?}");
        }
        let is_plain = |it: &Transfer| {
            (it.leg().is_none() && it.membership().is_none())
                && (it.refund_of().is_none() && it.capture().is_none())
        };
        for (part, step, _) in given.steps().filter(|it| is_plain(it.0)) {
            let is_paid = matches!(step, Step::Completed | Step::Debited(_) | Step::Credited);
            if is_paid && status(&restored.shards, &part.part_id()).is_none() {
                let (id, books) = (part.id.wallet, &home(&restored.shards, part.id.wallet).books);
                let Some(wallet) = books.wallet(id) else { continue };
                let held = books.holds_of(id, None).map(|it| i128::from(it.remaining.0));
                let free = books.final_balance(id, wallet).0 - held.sum::<i128>();
                assert!(free < part.amount.0.into(), "{part:?} is left out: {report:?}");
            }
        }
    });
}

/// Bug 642. What had funded such a payment may be lost.
#[test]
fn the_last_run_names_the_debt_that_a_recent_forced_payment_leaves() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let report = given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        for (part, step, at_ms) in given.steps().filter(|it| it.0.is_forced()) {
            let (id, books) = (part.id.wallet, &home(&restored.shards, part.id.wallet).books);
            if matches!(step, Step::Completed | Step::Debited(_))
                && at_ms > given.recent_after_ms
                && status(&restored.shards, &part.part_id()).is_some()
            {
                let wallet = books.wallet(id).unwrap();
                let floor = i128::from(books.bounds(id, wallet).0.min.min(0));
                let is_named = report.debts.iter().any(|it| it.0 == id);
                assert!(books.final_balance(id, wallet).0 >= floor || is_named, "wallet {id}");
            }
        }
    });
}

/// Bug 640. Its money may come from a payment whose debit is lost, and those are tried after the lanes.
#[test]
fn the_last_run_leaves_no_hold_for_its_repeat() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let mut absent_holds = || {
            given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
            let holds = given.steps().filter(|it| matches!(it.1, Step::Held(_)));
            let ids = holds.map(|it| it.0.part_id());
            Vec::from_iter(ids.filter(|it| status(&restored.shards, it).is_none()))
        };
        assert_eq!(absent_holds(), absent_holds());
    });
}

/// Bug 641.
#[test]
fn nor_does_it_leave_out_a_refund_that_only_its_payee_has_recorded() {
    let mut recovered = 0;
    for seed in 0..500 {
        let history = History::new(&mut StdRng::seed_from_u64(seed), false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let report = given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        for (part, step, at_ms) in given.steps().filter(|it| it.0.refund_of().is_some()) {
            let is_only_credited = *step == Step::Credited
                && part.membership().is_none()
                && given.steps().filter(|it| it.0.id == part.id).count() == 1;
            if !is_only_credited {
                continue;
            } else if status(&restored.shards, &part.part_id()).is_some() {
                recovered += 1;
                continue;
            }
            // A recent refund goes with its payment, if the input lacks that or the report names it.
            let payment = part.refund_of().unwrap();
            let name = payment.transfer.to_string();
            let is_named = |it: &str| it.split('~').next() == Some(&name);
            let lacks_payment = at_ms > given.recent_after_ms
                && status(&restored.shards, payment).is_none()
                && (given.steps().all(|it| it.0.id != payment.transfer)
                    || report.left_out.iter().any(|it| is_named(&it.name)));
            let free = home(&restored.shards, part.id.wallet).books.unheld(part.id.wallet);
            assert!(lacks_payment || free < part.amount, "seed {seed}: {part:?} has its money");
        }
    }
    assert!(recovered >= 20, "only {recovered} such refunds were recovered");
}

#[test]
fn the_last_run_loses_no_old_outcome_that_is_recorded_and_names_what_it_guesses() {
    for_each_seed(|seed, rng| {
        let (history, has_gaps) = (History::new(rng, seed % 4 > 0), seed % 2 == 0);
        let mut given =
            Given::store(&history).with_gaps(rng, if has_gaps { &[0, 1, 5, 40] } else { &[0] });
        if seed % 3 == 0 {
            given.recent_after_ms = u64::MAX;
        }
        let mut restored = Restored::new(&history.backup, seed);
        given.run_parts(&mut restored, rng);
        let is_interrupted = rng.random_bool(0.5);
        if is_interrupted {
            given.run(&mut restored, Mode::PastGaps, rng.random_range(0..200));
        }
        let report = given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        assert!(!report.is_unfinished() && report.in_doubt_count == 0, "{report:?}");
        let (ours, truth) = (&restored.shards, &history.truth);
        assert_balanced(ours);

        let recorded = BTreeSet::from_iter(
            given.steps().filter(|it| is_decision(it.1)).map(|it| it.0.part_id()),
        );
        let all = Given::files(&history, |_, _| true);
        // A split or a group is lost if the input has nothing of one of its parts.
        let unit = |it: &Transfer| it.membership().map_or(&it.id, |it| &it.group).clone();
        let torn =
            all.steps().filter(|it| !recorded.contains(&it.0.part_id())).map(|it| unit(it.0));
        let torn = BTreeSet::from_iter(torn);
        let refused = named(report.refused.iter().map(|(name, _)| name));
        let left_out = named(report.left_out.iter().map(|it| &it.name));
        for (part, step, at_ms) in given.steps().filter(|it| is_decision(it.1)) {
            let (id, is_end) = (part.part_id(), !matches!(step, Step::Debited(_)));
            let is_in =
                |names: &BTreeSet<_>| names.contains(&part.id) || names.contains(&unit(part));
            // An interrupted run's report is lost, and the input does not list the backup's escrow.
            let is_guess = report.guessed.contains(&id.to_string())
                || is_interrupted && status(&history.backup, &id).is_some();
            match status(ours, &id) {
                None if is_in(&left_out) => {
                    assert!(at_ms + 2_000 > given.recent_after_ms, "{id} is left out")
                }
                None => assert!(
                    is_in(&refused) && torn.contains(&unit(part)),
                    "{id} is lost: {report:?}"
                ),
                ours => {
                    assert!(ours == status(truth, &id) || is_guess && !is_end, "{id} is {ours:?}")
                }
            }
            if let Some((ours, truth)) = refundable(ours, part).zip(refundable(truth, part)) {
                // Nothing tells the amount of a payment that is lost.
                let payment = part.refund_of().unwrap();
                let is_unknown =
                    !recorded.contains(payment) && status(&history.backup, payment).is_none();
                assert!(
                    ours >= truth || is_unknown,
                    "{id} leaves {ours} to refund, and not {truth}"
                );
            }
        }
        for id in wallets() {
            let books = &home(ours, id).books;
            let Some(wallet) = books.wallet(id) else { continue };
            let may_owe = given.lets_owe(&history, id);
            let is_named = report.debts.iter().any(|it| it.0 == id);
            assert!(books.final_balance(id, wallet).0 >= 0 || may_owe || is_named, "wallet {id}");
        }
        let mut other = given.clone();
        other.events.values_mut().for_each(|it| _ = it.pop());
        let other = other.plan(&restored);
        for mode in [Mode::Ordinary, Mode::PastGaps] {
            assert!(!block_on(admit(&mut restored, &other, mode)).unwrap());
        }
        let mut again = Restored::new(&restored.shards, seed);
        assert!(
            block_on(admit(&mut again, &other, Mode::Ordinary)).unwrap(),
            "its backup is bound too"
        );
    });
}
