//! Large arrays that have been freed, and whose pages are held until the process wants as many again.
//!
//! A virtual machine hands its free pages to its host within seconds, and touching one again then takes fifty times as long
//! as clearing it. But the kernel deals out first the pages that it was given last. So a freed array's pages go back to it
//! only just before another array is touched. Any array can then take the pages of any others, whatever their sizes, and
//! a new array is always a fresh mapping. The peak hardly rises, since as much is given back as is taken.
//!
//! The allocator calls this module, so nothing here allocates while it holds the lock.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use memmap2::MmapMut;

use super::code::page_size;

pub(super) const HUGE_PAGE: usize = 2 << 20;

/// Each is a mapping, and a process may have only 65,530 of those.
const MOST_ARRAYS: usize = 4096;

static HELD: Mutex<VecDeque<Array>> = Mutex::new(VecDeque::new());
static BYTES: AtomicUsize = AtomicUsize::new(0);

/// The memory of an array that nothing uses any more. Dropping it frees that.
pub(super) enum Memory {
    Mapped(MmapMut),
    /// An allocation of the system's allocator.
    Heap(*mut u8, Layout),
}

// SAFETY: it is the only owner of its memory, which any thread may free.
unsafe impl Send for Memory {}

impl Drop for Memory {
    fn drop(&mut self) {
        if let Self::Heap(pointer, layout) = *self {
            // SAFETY: it owns the allocation, which was made with this layout.
            unsafe { System.dealloc(pointer, layout) };
        }
    }
}

struct Array {
    _memory: Memory,
    /// The addresses of its whole pages that have not been given back, and how many bytes of those are resident.
    pages: Range<usize>,
    resident: usize,
    freed_at: Instant,
}

fn queue() -> MutexGuard<'static, VecDeque<Array>> {
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes room to list the arrays. Until then none is held.
pub(super) fn begin() {
    let arrays = VecDeque::with_capacity(MOST_ARRAYS);
    *queue() = arrays;
}

/// How many resident bytes are being held.
pub fn bytes() -> u64 {
    BYTES.load(Relaxed) as u64
}

/// Holds on to the pages of an array.
pub(super) fn hold(memory: Memory) {
    let (start, len) = match &memory {
        Memory::Mapped(map) => (map.as_ptr() as usize, map.len()),
        Memory::Heap(pointer, layout) => (*pointer as usize, layout.size()),
    };
    let page = page_size();
    let pages = start.next_multiple_of(page)..(start + len) / page * page;
    let resident = resident_in(pages.clone());
    let mut queue = queue();
    if resident > 0 && queue.len() < queue.capacity() {
        BYTES.fetch_add(resident, Relaxed);
        queue.push_back(Array { _memory: memory, pages, resident, freed_at: Instant::now() });
    }
}

/// Gives the kernel at least so many bytes, or all that are held.
pub(super) fn release(mut wanted: usize) {
    while wanted > 0 && bytes() > 0 {
        wanted = wanted.saturating_sub(release_from_oldest(&mut queue(), wanted));
    }
}

/// Gives the kernel the pages of the large arrays that were freed at least so long ago.
pub fn release_older(age: Duration) {
    while queue().front().is_some_and(|array| array.freed_at.elapsed() >= age) {
        release_from_oldest(&mut queue(), usize::MAX);
    }
}

/// Says how many bytes it gave back. They count as held until they are gone, so a thread that is short of room waits for them.
fn release_from_oldest(queue: &mut VecDeque<Array>, wanted: usize) -> usize {
    let Some(Array { pages, resident, .. }) = queue.front_mut() else { return 0 };
    let mut released = *resident;
    if wanted.saturating_add(HUGE_PAGE) < released.min(pages.len()) {
        let part = pages.start..(pages.start + wanted).next_multiple_of(HUGE_PAGE);
        released = released.min(resident_in(part.clone()));
        // SAFETY: the pages lie within the array's memory, which nothing reads any more.
        unsafe { libc::madvise(part.start as *mut libc::c_void, part.len(), libc::MADV_DONTNEED) };
        pages.start = part.end;
        *resident -= released;
    } else {
        queue.pop_front();
    }
    BYTES.fetch_sub(released, Relaxed);
    released
}

/// How many bytes of some whole pages are resident. It is none where the kernel does not say.
fn resident_in(pages: Range<usize>) -> usize {
    const AT_ONCE: usize = 4096;
    let page = page_size();
    let count = |start: usize| {
        let mut flags = [0u8; AT_ONCE];
        let len = (AT_ONCE * page).min(pages.end - start);
        // SAFETY: the call writes one flag for each page of the range, and there is room for those.
        unsafe { libc::mincore(start as *mut libc::c_void, len, flags.as_mut_ptr().cast()) };
        flags.iter().map(|&flag| usize::from(flag & 1)).sum::<usize>()
    };
    pages.clone().step_by(AT_ONCE * page).map(count).sum::<usize>() * page
}
