//! The global allocator, which brings the heap under the budget.

use std::alloc::{GlobalAlloc, Layout, System};

use super::freed::{self, HUGE_PAGE, Memory};
use super::{budget, count, heap};

/// An allocation of this size could use up the margin that is kept below the limit.
const LARGE: usize = 256 << 10;

/// An allocation of this size gains little by having its last huge page only partly resident.
const WORTH_HUGE_PAGES: usize = 4 * HUGE_PAGE;

/// The system's allocator, with every allocation counted. A program installs it with `#[global_allocator]`.
pub struct CountingAllocator;

#[inline]
fn prepare_for(bytes: usize, of_which_new: usize) {
    if bytes >= LARGE {
        freed::release(if bytes >= HUGE_PAGE { of_which_new } else { 0 });
        budget::relieve(bytes);
    }
}

#[inline]
fn counted(pointer: *mut u8, old_size: usize, size: usize) -> *mut u8 {
    if !pointer.is_null() {
        count::add(size as i64 - old_size as i64);
        if size >= WORTH_HUGE_PAGES && budget::is_roomy() {
            heap::ask_for_huge_pages(pointer);
        }
    }
    pointer
}

// SAFETY: every call is passed on unchanged to the system's allocator, a large release perhaps later. Nothing around it
// unwinds or allocates.
unsafe impl GlobalAlloc for CountingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        prepare_for(layout.size(), layout.size());
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.alloc(layout) }, 0, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        prepare_for(layout.size(), layout.size());
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.alloc_zeroed(layout) }, 0, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        prepare_for(new_size, new_size.saturating_sub(layout.size()));
        // SAFETY: the caller keeps the same contract.
        counted(unsafe { System.realloc(pointer, layout, new_size) }, layout.size(), new_size)
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if layout.size() >= HUGE_PAGE {
            budget::retire(Memory::Heap(pointer, layout));
        } else {
            // SAFETY: the caller keeps the same contract.
            unsafe { System.dealloc(pointer, layout) };
        }
        count::add(-(layout.size() as i64));
    }
}
