//! A panic in a replica is that replica's crash, and not the simulator's.

use std::{
    cell::{Cell, RefCell},
    panic::{self, AssertUnwindSafe},
    sync::Once,
};

thread_local! {
    static GUARDED: Cell<bool> = const { Cell::new(false) };
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

/// The place and message of the last panic that a host has contained.
pub fn last_panic() -> Option<String> {
    Some(LAST_PANIC.take()).filter(|panic| !panic.is_empty())
}

/// Runs a replica's code, and gives a panic's place and message instead of printing them.
pub fn guarded<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| match GUARDED.get() {
            true => LAST_PANIC.set(info.to_string().replace('\n', " ")),
            false => usual(info),
        }));
    });
    GUARDED.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    GUARDED.set(false);
    result.map_err(|_| LAST_PANIC.take())
}
