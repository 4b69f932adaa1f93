//! What rests on a payment that the input has only in part.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng};
use tollgate_ledger::{Amount, Fact, Kind, PartId, Status, Step, Transfer};
use tollgate_recovery::{Mode, Record};

use crate::{Given, for_each_seed, lost::History, named, restored::Restored, status};

/// Bug 642. Wallet 1 is forced to pay more than it has, and may have been paid that by wallet 2, which lacks it too.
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
        (Mode::Ordinary, vec![&funded, &debited, &credited], true),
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
        let is_named = report.debts.iter().any(|it| it.0 == forced.id.wallet);
        assert_eq!([is_applied, !is_left_out, is_named], [makes_debt; 3], "{report:?}");
    }
}

/// Bug 646.
#[test]
fn a_recent_refund_stands_only_with_its_payment() {
    for seed in 0..500 {
        let history = History::new(&mut StdRng::seed_from_u64(seed), false);
        let (given, mut restored) = (Given::store(&history), Restored::new(&history.backup, seed));
        given.run(&mut restored, Mode::PastGaps, usize::MAX).unwrap();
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
