//! Garbled frames make no replica panic, or ask for much memory. `--fuzz` runs more seeds.

use std::alloc::System;

use cap::Cap;
use tollgate_sim::{Mode, run};

/// For a whole cluster. An allocation beyond it aborts the test.
const MEMORY_BYTES_MAX: usize = 32 << 20;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, MEMORY_BYTES_MAX);

#[test]
fn replicas_survive_garbled_frames() {
    for seed in 0..100 {
        let report = run(seed, Mode { fuzz: true, ..Mode::default() });
        assert_eq!(report.oracle, None, "repeat: cargo run -p tollgate-sim -- {seed} --fuzz");
    }
}
