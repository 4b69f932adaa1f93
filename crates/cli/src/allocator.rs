//! The allocator: mimalloc, behind a few blocks of each small size that a thread has just freed.
//!
//! mimalloc hands out every block of a page before it reuses one. An event loop uses dozens of sizes, so
//! those pages outgrow its core's cache, and each allocation waits for memory. A block that was freed a
//! moment ago is still in the cache. `journal/what-a-pass-costs.md` has the figures.

#![allow(unsafe_code, reason = "an allocator has no safe interface")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// Every size is a multiple of this, and every block is aligned to it.
const GRAIN: usize = 16;
/// Beyond four grains there are this many sizes for each power of two, as in mimalloc itself.
const STEPS: usize = 4;
const SIZE_MAX: usize = 32 << 10;
const SIZES: usize = class_of(SIZE_MAX).0 + 1;
/// What a thread keeps of one size.
const KEPT_BYTES_MAX: usize = SIZE_MAX;

pub struct Allocator;

thread_local!(static FREED: Freed = const { Freed([const { Stack::new() }; SIZES]) });

struct Freed([Stack; SIZES]);

/// Free blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

impl Stack {
    const fn new() -> Self {
        Self { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) }
    }

    #[inline(always)]
    fn pop(&self, size: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|it| !it.is_null())?;
        // SAFETY: `push` has written this, and nobody has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.set(self.bytes.get().wrapping_sub(size));
        Some(block)
    }

    /// Says whether it has kept the block, which must be free, and have this stack's `size`.
    #[inline(always)]
    unsafe fn push(&self, block: *mut u8, size: usize) -> bool {
        let bytes = self.bytes.get().wrapping_add(size);
        if bytes <= KEPT_BYTES_MAX {
            // SAFETY: a block has room and alignment for an address.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.bytes.set(bytes);
        }
        bytes <= KEPT_BYTES_MAX
    }
}

impl Drop for Freed {
    fn drop(&mut self) {
        for stack in &self.0 {
            while let Some(block) = stack.pop(0) {
                // SAFETY: the block is mimalloc's, and is free.
                unsafe { libmimalloc_sys::mi_free(block.cast()) };
            }
        }
    }
}

/// The number of the least size that holds so many `bytes`, and that size.
#[inline(always)]
const fn class_of(bytes: usize) -> (usize, usize) {
    let last = bytes.saturating_sub(1) / GRAIN;
    let shift = (last | STEPS).ilog2() - STEPS.ilog2();
    let step = last >> shift;
    (shift as usize * STEPS + step, ((step + 1) << shift) * GRAIN)
}

#[inline(always)]
fn is_small(layout: Layout) -> bool {
    layout.size() <= SIZE_MAX && layout.align() <= GRAIN
}

/// What mimalloc is asked for, so that a small block will do for any layout of its class.
#[inline(always)]
fn widened(layout: Layout) -> Layout {
    if !is_small(layout) {
        return layout;
    }
    Layout::from_size_align(class_of(layout.size()).1, GRAIN).unwrap_or(layout)
}

// SAFETY: each block is mimalloc's, with the widened layout. It is on one thread's stack only while it is free.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_small(layout)
            && let (class, size) = class_of(layout.size())
            && let Ok(Some(block)) = FREED.try_with(|freed| freed.0[class].pop(size))
        {
            return block;
        }
        unsafe { MiMalloc.alloc(widened(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_small(layout)
            && let (class, size) = class_of(layout.size())
            && FREED.try_with(|freed| unsafe { freed.0[class].push(block, size) }) == Ok(true)
        {
            return;
        }
        unsafe { MiMalloc.dealloc(block, widened(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(widened(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a layout.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if widened(wanted) == widened(layout) {
            return block;
        }
        if !is_small(wanted) {
            return unsafe { MiMalloc.realloc(block, layout, size) };
        }
        unsafe {
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_which_holds_all_its_layouts_and_wastes_little() {
        let mut sizes = [0; SIZES];
        for bytes in 1..=SIZE_MAX {
            let (class, size) = class_of(bytes);
            assert!((bytes..bytes + GRAIN.max(bytes / STEPS + 1)).contains(&size), "{bytes}");
            assert!([0, size].contains(&std::mem::replace(&mut sizes[class], size)));
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        let block = std::hint::black_box(vec![1_u8; 100]);
        let address = block.as_ptr();
        drop(block);
        let next = std::hint::black_box(Vec::<u8>::with_capacity(110));
        assert_eq!(next.as_ptr(), address);
        drop(next);
        assert_eq!(std::hint::black_box(vec![0_u8; 110]), [0; 110]);
    }

    #[test]
    fn a_block_keeps_its_bytes_as_it_grows_and_shrinks_on_other_threads() {
        let mut bytes = Vec::new();
        for length in (0..40).map(|step| (step * step * 7_919) % (3 * SIZE_MAX)) {
            let resize = move || {
                bytes.truncate(length);
                bytes.extend((bytes.len()..length).map(|at| (at % 251) as u8));
                bytes.shrink_to_fit();
                bytes
            };
            bytes = std::thread::spawn(resize).join().unwrap();
            assert!(bytes.iter().copied().eq((0..length).map(|at| (at % 251) as u8)));
        }
    }
}
