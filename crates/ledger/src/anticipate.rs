//! Waiting for many pieces of memory at once.
//!
//! A transfer visits a few places in tables that are far larger than the processor's cache. Each
//! such visit can take 200 ns, but the processor will wait for dozens together if it is told of them.
//! So work is done in small groups, whose places are all prefetched first.

/// How many transfers make a group: enough to keep memory busy, and few enough that the first one's
/// pages are still mapped when its turn comes.
pub const ANTICIPATED_MAX: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

/// Begins to bring the start of `place` into the cache, and does not wait for it.
#[inline(always)]
pub fn prefetch<T>(place: &T) {
    prefetch_line(place);
}

/// The same for all of a large value.
#[inline(always)]
pub fn prefetch_whole<T>(place: &T) {
    prefetch_beyond(place, 0);
}

/// Prefetches the value that lies so many `places` beyond this one in its array, which need not exist yet.
#[inline(always)]
pub(crate) fn prefetch_beyond<T>(place: &T, places: usize) {
    let start = std::ptr::from_ref(place).wrapping_add(places);
    for line in 0..size_of::<T>().div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_byte_add(line * CACHE_LINE_BYTES));
    }
}

#[inline(always)]
#[allow(unsafe_code, reason = "the standard library has no stable prefetch")]
fn prefetch_line<T>(_address: *const T) {
    // SAFETY: a prefetch has no effect that a program can see, and every such processor has SSE.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}
