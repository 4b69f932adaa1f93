//! The small drills. Each checks its own history; these also see to it that something was at stake.

use serde_json::Value;

use crate::harness::{Ran, Scratch, tollgate};

async fn drill(name: &str) -> Value {
    let scratch = Scratch::new().await;
    let line = format!("drill {name} --small --json --dir cluster --history history");
    let report = Ran::of(tollgate(scratch.path(), &line)).await.says(0, "").json();
    assert_eq!(report["violations"], 0);
    for checked in ["transfers", "exact_reads", "events", "audits"] {
        assert!(report[checked].as_u64() > Some(0), "no {checked}: {report}");
    }
    let again = Ran::of(tollgate(scratch.path(), "check history --json")).await.says(0, "").json();
    assert_eq!(again["records"], report["records"]);
    report
}

#[tokio::test]
async fn the_cascade_reverts_every_dependent() {
    let report = drill("cascade").await;
    let count = |name: &str| report[name].as_u64().unwrap();
    assert_eq!(count("reverted_roots") + count("reverted_dependents"), 360);
    assert_eq!(count("shards_touched"), 4);
}

#[tokio::test]
async fn the_hot_merchants_backlog_stops_at_the_window() {
    let report = drill("hot-merchant").await;
    assert_eq!(report["backlog_peak"], report["window"]);
    let kib = |name: &str| report[name].as_u64().unwrap();
    assert!(kib("memory_growth_kib") <= kib("memory_allowance_kib"), "{report}");
}

#[tokio::test]
async fn a_revert_at_the_peak_of_exposure_fits_the_caps() {
    let report = drill("exposure").await;
    assert!(report["last_refusals"]["capped"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn a_blackout_loses_nothing() {
    drill("blackout").await;
}

#[tokio::test]
async fn random_faults_break_no_promise() {
    let report = drill("random").await;
    assert!(report["faults"].as_object().is_some_and(|faults| !faults.is_empty()), "{report}");
}
