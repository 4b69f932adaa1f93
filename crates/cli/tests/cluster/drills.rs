//! The small drills. Each checks its own history; these also see to it that something was at stake.
//!
//! Each runs with a process for each replica, and again on shared servers.

use serde_json::Value;

use crate::harness::{Ran, Scratch, in_both_layouts, tollgate};

async fn drill(name: &str, layout: &str) -> Value {
    let scratch = Scratch::new().await;
    let line = format!("drill {name} {layout} --small --json --dir cluster --history history");
    let report = Ran::of(tollgate(scratch.path(), &line)).await.says(0, "").json();
    assert_eq!(report["violations"], 0);
    for checked in ["transfers", "exact_reads", "events", "audits"] {
        assert!(report[checked].as_u64() > Some(0), "no {checked}: {report}");
    }
    let again = Ran::of(tollgate(scratch.path(), "check history --json")).await.says(0, "").json();
    assert_eq!(again["records"], report["records"]);
    report
}

// One machine for each leader, so that no other dies with the one that is cut off.
in_both_layouts!(the_cascade_reverts_every_dependent, "", "--machines 4");
async fn the_cascade_reverts_every_dependent(layout: &str) {
    let report = drill("cascade", layout).await;
    let count = |name: &str| report[name].as_u64().unwrap();
    assert_eq!(count("reverted_roots") + count("reverted_dependents"), 360);
    assert_eq!(count("shards_touched"), 4);
    assert!(report["unrelated_usual_p99_ms"].as_f64() > Some(0.0), "{report}");
}

in_both_layouts!(the_hot_merchants_backlog_stops_at_the_window, "", "--shards 4 --machines 6");
async fn the_hot_merchants_backlog_stops_at_the_window(layout: &str) {
    let report = drill("hot-merchant", layout).await;
    assert_eq!(report["backlog_peak"], report["window"]);
    let kib = |name: &str| report[name].as_u64().unwrap();
    assert!(kib("memory_growth_kib") <= kib("memory_allowance_kib"), "{report}");
}

in_both_layouts!(a_revert_at_the_peak_of_exposure_fits_the_caps, "", "--machines 3");
async fn a_revert_at_the_peak_of_exposure_fits_the_caps(layout: &str) {
    let report = drill("exposure", layout).await;
    assert!(report["last_refusals"]["capped"].as_u64() > Some(0), "{report}");
}

in_both_layouts!(a_blackout_loses_nothing, "", "--machines 5");
async fn a_blackout_loses_nothing(layout: &str) {
    drill("blackout", layout).await;
}

in_both_layouts!(random_faults_break_no_promise, "", "--machines 5");
async fn random_faults_break_no_promise(layout: &str) {
    let report = drill("random", layout).await;
    assert!(report["faults"].as_object().is_some_and(|faults| !faults.is_empty()), "{report}");
}
