//! Keeps a node's resident memory close to what it has allocated.
//!
//! Only glibc needs telling. Other allocators are left as they are.

/// Stops the heap from hoarding. Call it once, when a node starts.
///
/// After it has seen one large array freed, glibc serves arrays of that size from its per-thread arenas, and
/// lets each arena keep up to 64 MiB that nothing can make it give back. Fixed thresholds turn that off.
/// Threads that only wait for the disk come and go, so the arenas are limited too: to one for each of
/// the node's compute `threads`, and a few to share.
///
/// Giving pages back interrupts every other thread, which on some virtual machines takes longer than the task that used
/// them. So an arena may keep a task's temporary arrays, if the node's memory `limit` is large enough. No trimming
/// takes that from an arena, so all of them together may keep only an eighth of the limit.
pub fn tune_heap(threads: usize, limit: u64) {
    let arenas = threads as u64 + 3;
    let kept = (limit / 256).clamp(2 << 20, 4 << 20).min(limit / 8 / arenas).max(256 << 10);
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_MMAP_THRESHOLD, 2 << 20),
        (libc::M_TRIM_THRESHOLD, kept as i32),
        (libc::M_ARENA_MAX, arenas as i32),
    ] {
        // SAFETY: the call takes no pointer, and changes only the allocator's policy.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Lets a large allocation have huge pages, which are many times quicker to fault in and to give back.
pub(super) fn ask_for_huge_pages(pointer: *mut u8) {
    // The advice covers all of its mapping, which could not be resized if it were split.
    let header = pointer as usize % super::code::page_size();
    #[cfg(target_os = "linux")]
    // SAFETY: the allocator passes what the C library has just given it, and the advice leaves the contents of the pages alone.
    unsafe {
        libc::madvise(
            pointer.wrapping_sub(header).cast(),
            header + libc::malloc_usable_size(pointer.cast()),
            libc::MADV_HUGEPAGE,
        );
    }
}

pub(crate) fn trim() {
    #[cfg(all(target_env = "gnu", not(miri)))]
    // SAFETY: the call takes no pointer, locks each arena, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}
