//! Fault points, which show that the simulator's checks can fail.
//!
//! `crates/sim/bugs/hunt` builds the simulator with `--cfg planted_bugs`, and names one bug in the
//! environment variable `PLANTED_BUG`. It is not a cargo feature, because cargo would turn a
//! feature on for `tollgate` too whenever both are built together.

use std::{env, sync::LazyLock};

/// Whether the bug called `name` is switched on. In every build but the hunt's, this is the
/// constant `false`, and the compiler removes the code that it guards.
#[inline(always)]
pub fn bug(name: &str) -> bool {
    static CHOSEN: LazyLock<String> = LazyLock::new(|| env::var("PLANTED_BUG").unwrap_or_default());
    cfg!(planted_bugs) && *CHOSEN == name
}
