//! What rests on a payment that the input has only in part.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng};
use tollgate_ledger::{Amount, Fact, Kind, PartId, Status, Step, Transfer};
use tollgate_recovery::{Mode, Record};

use crate::{Given, for_each_seed, lost::History, named, restored::Restored, status};

/// Bugs 642 and 707. Wallet 1 is forced to pay more than it has, and may have been paid that by wallet 2, which lacks it too.
#[test]
fn a_recent_forced_payment_makes_only_a_debt_that_its_lane_proves() {
    let pay = |id: &str, to: &str| {
        Transfer::new(id.parse().unwrap(), Kind::Payment(to.parse().unwrap()), Amount(1_000_000))
    };
    let (funding, forced) = (pay("2:funding", "1"), pay("1:forced", "2").with_force(true));
    let [funded, debited, credited] =
        [(&funding, Step::Credited), (&forced, Step::Debited(0)), (&forced, Step::Credited)];
    let mut histories = (0..).map(|it| History::new(&mut StdRng::seed_from_u64(it), false));
    let history = histories.find(|it| it.backup.len() == 2).unwrap();
    let map = history.backup[0].books.shard_map();
    for (mode, steps, makes_debt) in [
        (Mode::PastGaps, vec![&credited], false),
        (Mode::PastGaps, vec![&funded, &debited, &credited], false),
        (Mode::PastGaps, vec![&debited, &credited], true),
        (Mode::Ordinary, vec![&funded, &debited, &credited], false),
        (Mode::Ordinary, vec![&debited, &credited], true),
        (Mode::Ordinary, vec![&debited, &credited, &funded], true),
    ] {
        let mut given = Given::store(&history);
        given.events.clear();
        for (transfer, step) in steps.into_iter().cloned() {
            let wallet = transfer.payee().filter(|_| step == Step::Credited);
            let shard = map.shard_of(wallet.unwrap_or(transfer.id.wallet));
            let events = given.events.entry(shard).or_default();
            let number = given.shared[usize::from(shard)] + 1 + events.len() as u64;
            let fact = Fact::Transfer {
                transfer: transfer.clone(),
                step,
                payer_earlier: 0,
                payee_earlier: 0,
                downgraded: Default::default(),
            };
            events.push(Record { number, at_ms: history.end_ms, fact });
        }
        let mut restored = Restored::new(&history.backup, 0);
        let report = given.run(&mut restored, mode, usize::MAX).unwrap();
        let is_applied = status(&restored.shards, &forced.part_id()).is_some();
        let is_left_out = named(report.left_out.iter().map(|it| &it.name)).contains(&forced.id);
        assert_eq!([is_applied, !is_left_out], [makes_debt; 2], "{report:?}");
        // An ordinary run names only the debt of a wallet for which it leaves something out.
        let is_named = report.debts.iter().any(|it| it.0 == forced.id.wallet);
        let is_plain = mode == Mode::Ordinary && report.left_out.is_empty();
        assert_eq!(is_named, makes_debt && !is_plain, "{report:?}");
    }
}

/// Bug 725. Wallet 2's shard has a fast clock, so its payment is recent, and the later one that spends it is not.
#[test]
#[should_panic(expected = "a wallet that never owed is in debt")]
fn nor_does_one_that_only_a_fast_clock_makes_older_than_its_funding() {
    let pay = |id: &str, to: &str| {
        Transfer::new(id.parse().unwrap(), Kind::Payment(to.parse().unwrap()), Amount(1_000_000))
    };
    let (funding, forced) = (pay("2:funding", "1"), pay("1:forced", "3").with_force(true));
    let mut histories = (0..).map(|it| History::new(&mut StdRng::seed_from_u64(it), false));
    let history = histories.find(|it| it.backup.len() == 2).unwrap();
    let mut given = Given::store(&history);
    given.events.clear();
    let (early_ms, late_ms) = (given.recent_after_ms - 1, history.end_ms);
    for (shard, transfer, step, at_ms) in [
        (0, &funding, Step::Debited(0), late_ms),
        (1, &funding, Step::Credited, early_ms),
        (1, &forced, Step::Completed, early_ms),
    ] {
        let events = given.events.entry(shard).or_default();
        let number = given.shared[usize::from(shard)] + 1 + events.len() as u64;
        let (transfer, downgraded) = (transfer.clone(), Default::default());
        let fact =
            Fact::Transfer { transfer, step, payer_earlier: 0, payee_earlier: 0, downgraded };
        events.push(Record { number, at_ms, fact });
    }
    let mut restored = Restored::new(&history.backup, 0);
    given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
    let [is_funded, is_forced] =
        [funding, forced].map(|it| status(&restored.shards, &it.part_id()).is_some());
    assert!(is_funded || !is_forced, "a wallet that never owed is in debt");
}

/// Bugs 646 and 707.
#[test]
fn a_recent_refund_stands_only_with_its_payment() {
    let orders = [&[Mode::PastGaps][..], &[Mode::Ordinary], &[Mode::Ordinary, Mode::PastGaps]];
    for (seed, modes) in (0..500).flat_map(|seed| orders.map(|it| (seed, it))) {
        let history = History::new(&mut StdRng::seed_from_u64(seed), false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        modes.iter().for_each(|&it| _ = given.run(&mut restored, it, usize::MAX).unwrap());
        let is_paid = |id: &PartId| status(&restored.shards, id) == Some(Status::Completed);
        for (refund, ..) in given.steps() {
            let is_old =
                |it: (&Transfer, _, u64)| it.0.id == refund.id && it.2 <= given.recent_after_ms;
            let Some(payment) = refund.refund_of().filter(|_| is_paid(&refund.part_id())) else {
                continue;
            };
            assert!(is_paid(payment) || given.steps().any(is_old), "seed {seed}: {refund:?}");
        }
    }
}

/// Bug 707. Only a credit or an end that is missing may hold up a recent refund or forced payment.
#[test]
fn an_ordinary_run_leaves_nothing_out_of_a_whole_store() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, seed % 2 == 0);
        let given = Given { recent_after_ms: 0, ..Given::files(&history, |_, _| true) };
        let mut restored = Restored::new(&history.backup, seed);
        let report = given.run(&mut restored, Mode::Ordinary, usize::MAX).unwrap();
        assert!(report.stops.is_empty() && report.left_out.is_empty(), "{report:?}");
    });
}

/// Bug 707.
#[test]
fn an_ordinary_run_forces_no_recent_debt_on_a_wallet_that_lacks_an_earlier_credit() {
    for seed in 0..500 {
        let history = History::new(&mut StdRng::seed_from_u64(seed), false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let report = given.run(&mut restored, Mode::Ordinary, usize::MAX).unwrap();
        let is_applied = |it: &Transfer| status(&restored.shards, &it.part_id()).is_some();
        for &(wallet, _) in &report.debts {
            let mut lacks_credit = false;
            // The last of its debits that is applied, if that is a recent forced one, with whether it lacked a credit.
            let mut last = None;
            for (part, step, at_ms) in given.steps() {
                lacks_credit |=
                    *step == Step::Credited && part.payee() == Some(wallet) && !is_applied(part);
                if part.id.wallet == wallet
                    && matches!(step, Step::Completed | Step::Debited(_))
                    && is_applied(part)
                {
                    last =
                        (part.is_forced() && at_ms > given.recent_after_ms).then_some(lacks_credit);
                }
            }
            assert_ne!(last, Some(true), "seed {seed}: wallet {wallet}");
        }
    }
}

/// Bug 647.
#[test]
fn the_last_run_names_each_payment_that_it_makes_without_its_debit() {
    for_each_seed(|seed, rng| {
        let history = History::new(rng, seed % 2 == 0);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        let report = given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
        let debits = given.steps().filter(|it| matches!(it.1, Step::Debited(_)));
        let debited = BTreeSet::from_iter(debits.map(|it| it.0.part_id()));
        let is_new =
            |id| status(&history.backup, id).is_none() && status(&restored.shards, id).is_some();
        let credits =
            given.steps().filter(|it| *it.1 == Step::Credited).map(|it| (it.0, it.0.part_id()));
        let credits = Vec::from_iter(credits);
        let made = credits.iter().filter(|(_, id)| !debited.contains(id) && is_new(id));
        let made = made.map(|(it, _)| it.membership().map_or(&it.id, |it| &it.group).clone());
        assert_eq!(named(report.undebited.iter().map(|it| &it.0)), made.collect());
    });
}
