//! The clock that leases and other promises go by.
//!
//! On Linux, [`Instant::now`] stands still while the machine is suspended. A leader that went by it
//! would wake up with a lease that its followers have long outwaited.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::time::ClockId;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;

/// The monotonic time, including any for which the machine was suspended.
///
/// After a suspend it is ahead of [`Instant::now`], so compare it only with its own readings, and
/// never call [`Instant::elapsed`] on one.
pub fn now() -> Instant {
    static ORIGIN: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), since_boot()));
    let (origin, origin_since_boot) = *ORIGIN;
    origin + since_boot().saturating_sub(origin_since_boot)
}

fn since_boot() -> Duration {
    CLOCK.now().expect("the kernel has this clock").into()
}
