//! Bug 534. The ends of the number range.

use proptest::{collection::vec, prelude::*, sample::select};
use tollgate_ledger::{Amount, Archive, Bounds, VERSION_19, VERSION_20};

use super::{Form, LOCAL, MOST, PART, Shard, Step, Terms};

fn amount() -> impl Strategy<Value = u64> + Clone {
    let ends = select(&[3, 3, 3, PART / 2, PART - 3, PART, PART, MOST - 3]);
    (ends, -2..=3_i64).prop_map(|(end, by)| end.saturating_add_signed(by))
}

fn terms() -> impl Strategy<Value = Terms> + Clone {
    use Form::*;
    let plain = select(&[Issue, Redemption, Payment, Sweep, Hold, Capture, Takeover]);
    let form = prop_oneof![plain, select(&[Forced, Forced, Forced, ForcedSplit, Redemption])];
    (form, select(&LOCAL), select(&[1, 2, 4, 6]), amount())
}

/// Mostly small and forced, so that a group often gets as far as its last member.
fn member() -> impl Strategy<Value = Terms> {
    prop_oneof![1 => terms(), 2 => (select(&LOCAL), 1..4_u64).prop_map(|(id, it)| (Form::Forced, id, 1, it))]
}

fn step() -> impl Strategy<Value = Step> {
    let min = select(&[i64::MIN, -i64::MAX, 3 - i64::MAX, -3, -3, 0, 3, i64::MAX]);
    let bounds = (min, prop::option::weighted(0.2, amount().prop_map(Amount)));
    prop_oneof![
        8 => (terms(), any::<bool>()).prop_map(|(terms, instant)| Step::Submit(terms, instant)),
        4 => vec(member(), 1..4).prop_map(Step::Group),
        2 => (select(&LOCAL), bounds).prop_map(|(id, (min, max))| Step::Bound(id, Bounds { min, max })),
        1 => select(&LOCAL).prop_map(Step::Void),
        2 => (select(&LOCAL), amount()).prop_map(|(id, amount)| Step::Offer(id, amount)),
        3 => (1..9_usize).prop_map(Step::Commit),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn whatever_a_leader_proposes_applies(
        version in VERSION_19..=VERSION_20,
        rounds in 0..=2_usize,
        steps in vec(step(), 1..40),
    ) {
        let mut shard = Shard::new(version, &[PART; 2][..rounds]);
        steps.iter().for_each(|step| shard.lead(step));
        shard.lead(&Step::Commit(usize::MAX));
    }

    #[test]
    fn a_breach_changes_nothing(rounds in 0..=2_usize, steps in vec(step(), 1..16)) {
        let mut shard = Shard::new(VERSION_20, &[PART; 2][..rounds]);
        for step in &steps {
            let Some(op) = shard.unchecked(step) else { continue };
            let before = (shard.books.clone(), shard.archive.last());
            if shard.books.apply(&op, 0, &mut shard.archive).is_err() {
                prop_assert!(shard.books == before.0 && shard.archive.last() == before.1, "{op:?}");
            }
        }
    }
}

#[test]
fn only_the_new_debt_of_a_forced_payment_counts_against_the_supply_limit() {
    let mut shard = Shard::new(VERSION_20, &[]);
    let submit = |terms| Step::Submit(terms, false);
    shard.lead(&submit((Form::Issue, 2, 2, PART - 3)));
    for amount in [PART - 4, 3, 2, 1, 1] {
        shard.lead(&submit((Form::Forced, 2, 4, amount)));
    }
    shard.commit(usize::MAX);
    assert_eq!([2, 4].map(|id| shard.balance(id)), [-3, PART.into()]);
}

#[test]
fn a_sweep_of_the_largest_amount_leaves_the_overdraft() {
    for version in [VERSION_19, VERSION_20] {
        let mut shard = Shard::among(1, version, &[]);
        shard.lead(&Step::Bound(2, Bounds { min: -3, max: None }));
        shard.lead(&Step::Submit((Form::Issue, 2, 2, MOST - 3), false));
        for amount in [MOST, MOST - 2, MOST - 3] {
            shard.lead(&Step::Submit((Form::Sweep, 2, 4, amount), false));
            shard.commit(usize::MAX);
        }
        assert_eq!([2, 4].map(|id| shard.balance(id)), [0, (MOST - 3).into()]);
    }
}

/// Replicas of `fc1cbfc0` have done so, and may be replaying the same log.
#[test]
fn books_before_version_20_still_keep_the_first_member_of_a_group_whose_debt_is_too_wide() {
    for (version, paid) in [(VERSION_19, 1), (VERSION_20, 0)] {
        let mut shard = Shard::new(version, &[PART; 2]);
        let group = Step::Group(vec![(Form::Forced, 4, 6, 1), (Form::Forced, 2, 4, 2)]);
        let op = shard.unchecked(&group).unwrap();
        assert!(shard.books.apply(&op, 0, &mut shard.archive).is_err());
        assert_eq!(shard.balance(6), paid);
    }
}
