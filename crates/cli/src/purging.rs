//! Giving freed memory back to the kernel, on a thread that nobody waits for.
//!
//! Left to itself, the allocator does that once a second on whichever thread frees next. That holds
//! an event loop up for as long as 14 ms (`journal/waiting-for-a-core.md`).

use std::{thread, time::Duration};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const INTERVAL: Duration = Duration::from_secs(2);
/// Other threads purge only if ours has not for this long.
const FALLBACK: Duration = Duration::from_secs(20);

#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
pub fn move_to_background() {
    let thread = thread::Builder::new().name("purge".into()).spawn(|| {
        tollgate_storage::give_way();
        loop {
            thread::sleep(INTERVAL);
            // SAFETY: any thread may call it at any time, and it touches only memory that is free.
            unsafe { mi_collect(true) };
        }
    });
    if thread.is_ok() {
        // SAFETY: it stores one number.
        unsafe { mi_option_set(PURGE_DELAY, FALLBACK.as_millis() as _) };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const BYTES: usize = 128 << 20;

    fn resident_bytes() -> usize {
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
        statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap() << 12
    }

    #[test]
    #[allow(unsafe_code, reason = "it reads an option")]
    fn freed_memory_goes_back_though_no_other_thread_frees_any_more() {
        // SAFETY: it loads one number.
        let default_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        assert_eq!(default_ms, 1_000, "the allocator has renumbered its options");
        move_to_background();
        let block = std::hint::black_box(vec![1_u8; BYTES]);
        let with_block = resident_bytes();
        drop(block);
        let has_shrunk = |_| {
            thread::sleep(FALLBACK / 100);
            resident_bytes() < with_block - BYTES / 2
        };
        assert!((0..90).any(has_shrunk));
    }
}
