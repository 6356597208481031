//! The global allocator, which brings the heap under the budget.

use std::alloc::{GlobalAlloc, Layout, System};

use super::{budget, count};

/// An allocation of this size could use up the margin that is kept below the limit.
const LARGE: usize = 256 << 10;

/// The system's allocator, with every allocation counted. A program installs it with `#[global_allocator]`.
pub struct CountingAllocator;

#[inline]
fn prepare_for(bytes: usize) {
    if bytes >= LARGE {
        budget::relieve(bytes);
    }
}

#[inline]
fn counted(pointer: *mut u8, bytes: i64) -> *mut u8 {
    if !pointer.is_null() {
        count::add(bytes);
    }
    pointer
}

// SAFETY: every call is passed on unchanged to the system's allocator, and nothing around it unwinds or waits for a lock.
unsafe impl GlobalAlloc for CountingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        prepare_for(layout.size());
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.alloc(layout) }, layout.size() as i64)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        prepare_for(layout.size());
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.alloc_zeroed(layout) }, layout.size() as i64)
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        prepare_for(new_size);
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.realloc(pointer, layout, new_size) }, new_size as i64 - layout.size() as i64)
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) };
        count::add(-(layout.size() as i64));
    }
}
