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
fn every_promise_holds_while_clients_take_over_holds() {
    passes(Mode { takeovers: true, ..Mode::default() }, 0..60);
}

#[test]
fn every_promise_holds_while_clients_send_groups() {
    passes(Mode { groups: true, ..Mode::default() }, 0..60);
    passes(Mode { groups: true, assets: true, cancels: true, ..Mode::default() }, 60..90);
}

#[test]
fn every_promise_holds_while_wallets_have_bounds() {
    let bounds = Mode { bounds: true, ..Mode::default() };
    passes(Mode { statements: true, takeovers: true, ..bounds }, 0..60);
    passes(Mode { groups: true, assets: true, cancels: true, ..bounds }, 60..90);
}

#[test]
fn every_promise_holds_while_clients_follow_wallets() {
    passes(Mode { streams: true, ..Mode::default() }, 0..40);
}

#[test]
fn every_promise_holds_while_the_cluster_is_upgraded() {
    passes(Mode { upgrades: true, ..Mode::default() }, 0..20);
}

#[test]
fn every_promise_holds_while_the_shards_are_doubled() {
    passes(Mode { reshard: true, ..Mode::default() }, 0..20);
}

#[test]
fn every_promise_holds_while_a_region_is_lost() {
    passes(Mode { regions: true, ..Mode::default() }, 0..10);
}

#[test]
fn every_promise_holds_with_several_assets() {
    passes(Mode { assets: true, ..Mode::default() }, 0..60);
}

#[test]
fn every_promise_holds_while_clients_read_statements() {
    passes(Mode { statements: true, ..Mode::default() }, 0..60);
}

/// Each run has hash tables with keys of its own, and starts at another real instant.
#[test]
fn a_seed_always_sends_the_same_frames_at_the_same_times() {
    let reports = || (0..12).map(|seed| run(seed, Mode::default())).collect::<Vec<_>>();
    let (first, second) = (reports(), std::thread::spawn(reports).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}
