//! The global allocator, which brings the heap under the budget.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;

use super::account::Charge;
use super::freed::{self, HUGE_PAGE, Memory};
use super::{budget, count, heap};

/// An allocation of this size is charged to the work that makes it. Smaller ones are too many for threads to share a counter.
const CHARGED: usize = 32 << 10;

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

/// What the system is asked for. An allocation that is charged to some work has its [`Charge`] behind it.
#[inline]
fn padded(layout: Layout) -> Option<Layout> {
    if layout.size() < CHARGED {
        return Some(layout);
    }
    Layout::from_size_align(layout.size() + size_of::<Charge>(), layout.align()).ok()
}

/// Counts what the system has just allocated, unless the pointer is null.
///
/// # Safety
/// The allocation must have the [padded] layout for `size`.
#[inline]
unsafe fn counted(pointer: *mut u8, old_size: usize, size: usize) -> *mut u8 {
    if !pointer.is_null() {
        count::add(size as i64 - old_size as i64);
        if size >= CHARGED {
            // SAFETY: the padding is there for this, and its user does not know of it.
            unsafe { pointer.add(size).cast::<Charge>().write_unaligned(Charge::of(size)) };
        }
        if size >= WORTH_HUGE_PAGES && budget::is_roomy() {
            heap::ask_for_huge_pages(pointer);
        }
    }
    pointer
}

/// Takes the charge from behind an allocation, if it has one.
///
/// # Safety
/// It must have been [counted] with this `size`, and the result may be dropped only once for it.
#[inline]
unsafe fn charge_of(pointer: *mut u8, size: usize) -> Option<Charge> {
    // SAFETY: `counted` wrote it there.
    (size >= CHARGED).then(|| unsafe { pointer.add(size).cast::<Charge>().read_unaligned() })
}

// SAFETY: every call is passed on to the system's allocator with its layout padded in the same way, a large release perhaps
// later. Nothing around it unwinds or allocates.
unsafe impl GlobalAlloc for CountingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(padded) = padded(layout) else { return null_mut() };
        prepare_for(layout.size(), layout.size());
        // SAFETY: the caller keeps the same contract.
        unsafe { counted(System.alloc(padded), 0, layout.size()) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(padded) = padded(layout) else { return null_mut() };
        prepare_for(layout.size(), layout.size());
        // SAFETY: the caller keeps the same contract.
        unsafe { counted(System.alloc_zeroed(padded), 0, layout.size()) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new = Layout::from_size_align(new_size, layout.align()).ok().and_then(padded);
        let Some((old, new)) = padded(layout).zip(new) else { return null_mut() };
        prepare_for(new_size, new_size.saturating_sub(layout.size()));
        // SAFETY: the caller keeps the same contract, and the old charge is dropped only if its allocation is gone.
        unsafe {
            let charge = charge_of(pointer, layout.size());
            let moved = System.realloc(pointer, old, new.size());
            if moved.is_null() {
                std::mem::forget(charge)
            } else {
                drop(charge)
            }
            counted(moved, layout.size(), new_size)
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let Some(padded) = padded(layout) else { return };
        // SAFETY: the caller had this allocation from here, and frees it once.
        let _charge = unsafe { charge_of(pointer, layout.size()) };
        if layout.size() >= HUGE_PAGE {
            budget::retire(Memory::Heap(pointer, padded));
        } else {
            // SAFETY: the caller keeps the same contract.
            unsafe { System.dealloc(pointer, padded) };
        }
        count::add(-(layout.size() as i64));
    }
}
