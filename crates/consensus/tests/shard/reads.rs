//! What read indexes cost in messages, and how long they take.

use std::time::Duration;

use tollgate_consensus::Config;

use crate::ms;
use crate::shard::Shard;

const STEP: Duration = Duration::from_micros(250);

fn five(patience: Duration) -> Shard {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.act(0, |process, _| process.consensus.set_read_patience(patience));
    shard.run(ms(100));
    shard
}

/// Asks for a read index in each step of one second.
/// Gives the messages that the leader sent, and the longest that a read index took.
fn read_for_a_second(shard: &mut Shard) -> (u64, Duration) {
    let (sent, mut most_waiting) = (shard.machines[0].sent, 0);
    for _ in 0..4_000 {
        shard.read_index(0);
        shard.run(STEP);
        let leader = shard.process(0);
        most_waiting = most_waiting.max(leader.read_indexes_set - leader.read_index_passed);
    }
    (shard.machines[0].sent - sent, STEP * most_waiting as u32)
}

#[test]
fn a_read_without_patience_does_not_wait_for_an_append() {
    let mut shard = five(Duration::ZERO);
    let start = shard.now;
    shard.read_index(0);
    shard.until("it passes", |shard| {
        shard.process(0).read_index_passed == shard.process(0).read_indexes_set
    });
    assert!(shard.now - start < ms(4));
}

#[test]
fn frequent_reads_share_a_heartbeat_and_wait_no_longer_than_they_may() {
    let (sent, longest) = read_for_a_second(&mut five(ms(5)));
    assert!(sent <= 2 * 200 + 2 * 50, "{sent}");
    assert!(longest <= ms(5 + 3), "{longest:?}");
}

#[test]
fn reads_cause_no_message_if_an_append_leaves_in_time() {
    let mut shard = five(ms(4));
    let before = shard.machines[0].sent;
    for _ in 0..250 {
        for _ in 0..3 {
            // It goes by the time of its last poll.
            shard.act(0, |_, _| ());
            shard.run(Duration::ZERO);
            shard.read_index(0);
            shard.run(ms(1));
        }
        shard.propose(0);
        shard.run(ms(1));
    }
    let sent = shard.machines[0].sent - before;
    assert!(sent <= 2 * 250 + 2 * 50 + 10, "{sent}");
}

#[test]
fn reads_between_appends_cause_at_most_one_heartbeat_for_each_wait() {
    let mut shard = five(ms(5));
    let before = shard.machines[0].sent;
    for step in 0..4_000 {
        shard.read_index(0);
        if step % 16 == 0 {
            shard.propose(0);
        }
        shard.run(STEP);
    }
    let sent = shard.machines[0].sent - before;
    assert!(sent <= 2 * 250 + 2 * 200 + 2 * 50 + 10, "{sent}");
}

/// The followers may have elected another leader since they answered those.
#[test]
fn no_read_index_passes_on_the_answers_to_messages_that_left_before_it() {
    for steps_per_read in [1, 100] {
        for steps in 0..200 {
            let mut shard = five(ms(5));
            for step in 0..steps {
                if step % steps_per_read == 0 {
                    shard.read_index(0);
                }
                if step % 50 == 0 {
                    shard.propose(0);
                }
                shard.run(STEP);
            }
            // The answers that are on their way still arrive.
            shard.cuts.extend((1..5).map(|follower| (0, follower)));
            shard.read_index(0);
            shard.run(ms(20));
            let leader = shard.process(0);
            assert!(leader.read_index_passed < leader.read_indexes_set, "after {steps} steps");
        }
    }
}

#[test]
fn a_read_that_an_append_carries_does_not_wait_for_slow_disks() {
    let mut shard = five(ms(5));
    shard.machines[1..].iter_mut().for_each(|machine| machine.sync_time = ms(40));
    // The followers learn that their disks are slow.
    shard.commit();
    shard.run(ms(100));
    let start = shard.now;
    shard.read_index(0);
    shard.propose(0);
    shard.until("it passes", |shard| {
        shard.process(0).read_index_passed == shard.process(0).read_indexes_set
    });
    assert!(shard.now - start < ms(4), "{:?}", shard.now - start);
}

#[test]
fn views_confirm_only_the_read_indexes_that_they_were_gathered_for() {
    let mut shard = five(ms(10));
    let passed = |shard: &Shard| shard.process(0).read_index_passed;
    shard.read_index(0);
    let (first, sent) = (shard.process(0).read_indexes_set, shard.machines[0].sent);
    shard.read_index(0);
    shard.act(0, |process, _| process.consensus.confirm_read_index(first));
    shard.run(ms(9));
    assert_eq!((passed(&shard), shard.machines[0].sent), (first, sent));
    // The second is left to a heartbeat.
    shard.run(ms(6));
    assert_eq!(passed(&shard), first + 1);
}
