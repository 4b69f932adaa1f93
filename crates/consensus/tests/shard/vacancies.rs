//! Without an operator, a shard goes on without one seat at most.

use tollgate_consensus::Config;

use crate::ms;
use crate::shard::{Id, Shard};

const A: Id = 0;
const B: Id = 1;
const C: Id = 2;
const OTHERS: [Id; 3] = [C, 3, 4];

/// All five have lost power, and B has not come back. A is the first to be tired of waiting.
fn waiting_for_b() -> Shard {
    waiting_with_marks(&[])
}

/// The machines in `marked` have only had their processes restarted.
fn waiting_with_marks(marked: &[Id]) -> Shard {
    let config = Config { strict: true, lost_after: Some(ms(2000)), ..Config::new(0, 5) };
    let mut shard = Shard::found(1, config);
    shard.machines[A].config.lost_after = Some(ms(1000));
    (0..5).for_each(|id| shard.crash(id));
    marked.iter().for_each(|&id| shard.machines[id].config.is_vouched_for = true);
    [A].into_iter().chain(OTHERS).for_each(|id| shard.start(id));
    shard
}

/// A has vacated B, and is cut off before anybody has heard of that.
fn with_a_hidden_vacancy() -> Shard {
    hide_a_vacancy(waiting_for_b())
}

fn hide_a_vacancy(mut shard: Shard) -> Shard {
    let before = shard.process(A).consensus.holders();
    while shard.process(A).consensus.holders() == before {
        shard.run(ms(1) / 10);
    }
    shard.cut(&[A], &[B, C, 3, 4]);
    shard.run(ms(10));
    assert_eq!([vacated(&shard, A), vacated(&shard, C)], [vec![B], vec![]]);
    shard
}

/// The seats that the disk of `id` records as vacant.
fn vacated(shard: &Shard, id: Id) -> Vec<Id> {
    (0..5).filter(|&seat| shard.process(id).consensus.vacancies()[seat]).collect()
}

/// Their records pass through the stored form.
fn reboot(shard: &mut Shard, ids: &[Id]) {
    for &id in ids {
        let mut drive = shard.machines[id].drive.clone();
        drive.records =
            postcard::from_bytes(&postcard::to_stdvec(&drive.records).unwrap()).unwrap();
        shard.restart_with(id, drive);
    }
}

/// B returns with its mark, so it makes no claim that would void its vacancy. The four wait for A, and do not
/// vacate it.
fn only_b_is_vacated(mut shard: Shard) {
    shard.machines[B].config.is_vouched_for = true;
    shard.start(B);
    shard.run(ms(5000));
    assert_eq!(vacated(&shard, C), []);
    shard.cuts.clear();
    shard.until("they hear of the vacancy", |it| vacated(it, C) == [B]);
    shard.commit();
}

#[test]
fn a_replica_that_has_vacated_a_seat_unheard_is_not_vacated_in_turn() {
    only_b_is_vacated(with_a_hidden_vacancy());
}

#[test]
fn a_promise_outlasts_a_power_cut() {
    let mut shard = with_a_hidden_vacancy();
    reboot(&mut shard, &OTHERS);
    only_b_is_vacated(shard);
}

#[test]
fn two_disks_may_forget_their_promises() {
    let mut shard = waiting_for_b();
    shard.run(ms(100));
    let old = [3, 4].map(|id| (id, shard.machines[id].drive.clone()));
    let mut shard = with_a_hidden_vacancy();
    old.into_iter().for_each(|(id, drive)| shard.restart_with(id, drive));
    only_b_is_vacated(shard);
}

#[test]
fn a_promise_does_not_stand_in_an_operators_way() {
    let mut shard = with_a_hidden_vacancy();
    shard.start(B);
    shard.run(ms(1000));
    assert_eq!(shard.act(C, |it, _| it.consensus.declare_lost(&[A as u8])), Some(Ok(())));
    shard.commit();
}

#[test]
fn a_promise_that_came_to_nothing_ends_once_all_five_have_committed() {
    let mut shard = waiting_for_b();
    shard.run(ms(100));
    let syncs = shard.machines[C].syncs;
    shard.until("C promises", |it| it.machines[C].syncs > syncs);
    shard.crash(A);
    // With its mark it makes no claim, which would end the promise too.
    shard.machines[B].config.is_vouched_for = true;
    shard.start_all();
    shard.commit();
    shard.run(ms(2000));
    reboot(&mut shard, &[B, C, 3, 4]);
    shard.crash(A);
    shard.commit();
    assert_eq!(vacated(&shard, C), [A]);
}

/// Runs for so many milliseconds, in none of which a disk may record two vacancies.
fn never_two_vacancies(shard: &mut Shard, time_ms: u64) {
    for _ in 0..time_ms {
        shard.run(ms(1));
        for id in (0..5).filter(|&id| shard.role(id).is_some()) {
            assert!(vacated(shard, id).len() <= 1, "two vacancies\n{}", shard.describe());
        }
    }
}

/// Bug 473. All five commit after the promises, and only C has heard that A has used them.
#[test]
fn a_vacancy_that_only_an_absent_peer_knows_of_makes_no_second_one() {
    let mut shard = waiting_with_marks(&[B, C, 3]);
    shard.run(ms(100));
    let old = shard.machines[A].drive.clone();
    let mut shard = hide_a_vacancy(shard);
    shard.start(B);
    shard.commit();
    shard.run(ms(2000));

    shard.cut(&[C], &[B, 3, 4]);
    shard.cuts.retain(|pair| ![(A, C), (C, A)].contains(pair));
    shard.until("C hears of it", |it| vacated(it, C) == [B]);
    shard.run(ms(100));
    shard.crash(C);
    shard.run(ms(10));
    shard.restart_with(A, old);
    shard.run(ms(10));
    shard.cuts.clear();
    shard.commit();
    shard.run(ms(3000));

    reboot(&mut shard, &[A, 3, 4]);
    shard.until("they go on without C", |it| vacated(it, 3) == [C]);
    shard.run(ms(10));
    shard.start(C);
    never_two_vacancies(&mut shard, 3000);
    shard.commit();
}

/// A has got a promise, and dies for good. Then B returns.
fn after_the_askers_death(mut shard: Shard) -> Shard {
    shard.run(ms(100));
    let syncs = shard.machines[C].syncs;
    shard.until("C promises", |it| it.machines[C].syncs > syncs);
    shard.crash(A);
    shard.start(B);
    shard
}

/// Bug 473.
#[test]
fn a_promise_ends_if_its_asker_dies_and_the_silent_seat_returns() {
    let mut shard = after_the_askers_death(waiting_for_b());
    shard.commit();
    assert_eq!(vacated(&shard, C), [A]);
}

#[test]
fn a_vacancy_that_its_seat_has_outranked_never_counts() {
    let mut shard = with_a_hidden_vacancy();
    shard.start(B);
    shard.commit();
    assert_eq!(vacated(&shard, C), [A]);
    shard.cuts.clear();
    never_two_vacancies(&mut shard, 3000);
    assert_eq!([vacated(&shard, A), vacated(&shard, C)], [[]; 2]);
}

/// What is left of bug 473. B would have to give up its mark, and then no seat is vacated without an operator.
#[test]
#[should_panic(expected = "the shard commits within 10 s")]
fn even_if_that_seat_has_kept_its_mark() {
    after_the_askers_death(waiting_with_marks(&[B])).commit();
}

/// The others have promised in vain to vacate B. All five have committed since, under A, but B is cut off
/// from all who hold a promise.
fn with_promises_that_b_has_not_heard_of() -> Shard {
    let mut shard = waiting_with_marks(&[B]);
    shard.run(ms(100));
    let syncs = shard.machines[C].syncs;
    shard.until("C promises", |it| it.machines[C].syncs > syncs);
    shard.crash(A);
    shard.start_all();
    shard.until("all five have rejoined", |it| {
        (0..5).all(|id| it.process(id).consensus.recovering().is_none())
    });
    shard.cut(&[B], &OTHERS);
    shard.commit();
    hand_over(&mut shard, A);
    shard.commit();
    shard.run(ms(3000));
    shard
}

fn hand_over(shard: &mut Shard, to: Id) {
    let leader = shard.leader().unwrap();
    shard.act(leader, |it, now| it.consensus.hand_over(now, Some(to as u8)));
    shard.until("the lead is handed over", |it| it.leader() == Some(to));
}

/// Bug 700.
#[test]
fn a_seat_keeps_its_floor_while_the_shard_needs_it_and_ends_the_promise_later() {
    let mut shard = with_promises_that_b_has_not_heard_of();
    let holder = |it: &Shard| it.process(B).consensus.holders()[B];
    let before = holder(&shard);
    [3, 4].into_iter().for_each(|id| shard.crash(id));
    shard.run(ms(10));
    shard.cuts.clear();
    shard.run(ms(3000));
    shard.commit();
    shard.start_all();
    shard.until("B claims its seat", |it| holder(it) > before);
    shard.commit();
}

/// Bug 700. B hears three sound peers, but their leader reaches only one of the other two.
#[test]
fn so_does_one_without_which_the_others_reach_no_majority() {
    let mut shard = with_promises_that_b_has_not_heard_of();
    shard.crash(4);
    shard.cut(&[A, C], &[3]);
    shard.run(ms(1000));
    shard.cuts.retain(|&(from, to)| from != B && to != B);
    shard.run(ms(3000));
    shard.commit();
}

#[test]
fn a_seat_that_leads_hands_over_and_then_ends_the_promise() {
    let mut shard = with_promises_that_b_has_not_heard_of();
    let holder = |it: &Shard| it.process(B).consensus.holders()[B];
    let before = holder(&shard);
    shard.cuts.clear();
    hand_over(&mut shard, B);
    assert_eq!(holder(&shard), before);
    shard.until("B claims its seat", |it| holder(it) > before);
    shard.commit();
}
