//! Runs seeds of the simulator.

use std::process::ExitCode;

use clap::Parser;
use tollgate_sim::{Batch, Mode, SeedResult, Violation};

/// How many seeds are run between two looks at the results, and the same in a hunt. At each look
/// the cores wait for the slowest seed.
const STRIDE: u64 = 10_000;
const HUNT_STRIDE: u64 = 50;

/// Runs whole clusters through faults on simulated time, and checks every promise.
///
/// It uses all cores, or RAYON_NUM_THREADS.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[command(flatten)]
    mode: Mode,
    /// Print how often each rare path was reached, and fail if one never was.
    #[arg(long)]
    paths: bool,
    /// For a planted bug: stop once both the oracle and the checker have caught it, and print
    /// where each first did.
    #[arg(long, conflicts_with = "paths")]
    hunt: bool,
    /// End the hunt once the oracle has caught the bug.
    #[arg(long, requires = "hunt")]
    oracle_only: bool,
}

fn main() -> ExitCode {
    let Args { seed, count, mode, paths, hunt, oracle_only } = Args::parse();
    let mut batch = Batch::new(mode);
    let end = seed.saturating_add(count);
    let stride = if hunt { HUNT_STRIDE } else { STRIDE };
    for first in (seed..end).step_by(stride as usize) {
        batch.run(first..end.min(first.saturating_add(stride)));
        let [oracle, checker] = catches(&batch);
        if hunt && oracle.is_some() && (oracle_only || checker.is_some()) {
            break;
        }
    }
    if hunt {
        let missed = format!("missed in {} seeds", batch.seeds);
        let [oracle, checker] = catches(&batch).map(|catch| catch.unwrap_or(missed.clone()));
        println!("{oracle} | {checker}");
    } else {
        println!("{batch}");
    }
    let missed = if paths { batch.paths.missed() } else { Vec::new() };
    if paths {
        print!("{}", batch.paths);
        missed.iter().for_each(|path| println!("NEVER REACHED: {path}"));
    }
    ExitCode::from(u8::from(!batch.failures.is_empty() || !missed.is_empty()))
}

/// The first seed at which the oracle found fault and by which rule, and the same for the checker.
fn catches(batch: &Batch) -> [Option<String>; 2] {
    let first = |judge: fn(&SeedResult) -> Option<&Violation>| {
        let mut failures = batch.failures.iter();
        failures.find_map(|it| Some(format!("seed {}: {}", it.seed, judge(it)?.rule)))
    };
    [first(|report| report.oracle.as_ref()), first(|report| report.checker.as_ref())]
}
