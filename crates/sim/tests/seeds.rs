//! A few hundred seeds. `.ci/run` runs more, and demands that they reach every rare path.

use tollgate_sim::{Batch, Mode, run};

fn passes(mode: Mode, seeds: std::ops::Range<u64>) {
    let mut batch = Batch::new(mode);
    batch.run(seeds);
    assert!(batch.failures.is_empty(), "{batch}");
}

#[test]
fn every_promise_holds() {
    passes(Mode::default(), 0..200);
}

#[test]
fn every_promise_holds_while_clients_cancel() {
    passes(Mode { cancels: true, ..Mode::default() }, 0..40);
}

#[test]
fn every_promise_holds_while_clients_follow_wallets() {
    passes(Mode { streams: true, ..Mode::default() }, 0..40);
}

/// One replica makes a piece for its shard's joiner. In the same poll, another on its server learns
/// of the next joiner, which is to replace the first replica.
#[test]
fn a_snapshot_piece_for_one_joiner_does_not_go_to_the_next() {
    passes(Mode::default(), 20_065_911..20_065_912);
}

/// Each run has hash tables with keys of its own, and starts at another real instant.
#[test]
fn a_seed_always_sends_the_same_frames_at_the_same_times() {
    let reports = || (0..12).map(|seed| run(seed, Mode::default())).collect::<Vec<_>>();
    let (first, second) = (reports(), std::thread::spawn(reports).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

#[test]
fn a_lot_goes_in_the_turn_that_shortens_its_timeout() {
    passes(Mode::default(), 20_089_694..20_089_695);
}

/// A stalled server leads again, and takes a first sending whose resend was accepted and lost.
#[test]
fn a_sending_that_was_held_up_outlives_no_ticket() {
    passes(Mode::default(), 960_028_216..960_028_217);
}

/// Bug 308. One seat moves while the new holder of another is still behind, and that one restarts.
#[test]
#[should_panic(expected = "10 s after healing, a client still waits: FollowUp(8:283")]
fn a_shard_survives_a_restart_just_after_two_of_its_seats_have_moved() {
    passes(Mode::default(), 982_020_052..982_020_053);
}
