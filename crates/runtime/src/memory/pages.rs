//! Large arrays, taken straight from the operating system and counted against the budget.

use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::MmapMut;

use super::account::Charge;
use super::freed::{self, HUGE_PAGE, Memory};
use super::{budget, count, stop};
use crate::Workers;

/// Miri has no `madvise`.
const TAKES_ADVICE: bool = !cfg!(miri);

/// The bytes of small pages that one thread makes resident at a time.
const SMALL_PAGES_TOGETHER: usize = 256 << 10;

/// A zeroed array that costs memory only where it is touched. Once it is dropped, any new array can have its pages.
///
/// Graph work reads at random, so it asks for huge pages: with small ones most reads also miss the TLB.
/// Making one is a safe point, at which work that has reached the memory limit is stopped.
pub struct Pages<T> {
    map: ManuallyDrop<MmapMut>,
    len: usize,
    /// The bytes that [`reach`](Self::reach) has made resident.
    reached: usize,
    /// Only for as much as is sure to be touched.
    charge: Charge,
    item: PhantomData<T>,
}

impl<T: Pod> Pages<T> {
    /// An array of `len` zeroed items.
    ///
    /// # Panics
    /// If its size does not fit in the address space.
    pub fn zeroed(len: usize) -> Self {
        let pages = Self::mapped(len, true);
        pages.charge.raise_to(size_of_val(&*pages));
        pages.make_way_for(size_of_val(&*pages));
        pages
    }

    /// As [`zeroed`](Self::zeroed), for an array that is touched only as far as it has been made [resident](Self::reach).
    pub fn unreached(len: usize) -> Self {
        Self::mapped(len, true)
    }

    /// As [`zeroed`](Self::zeroed), but in small pages, for an array of which only a few scattered items may be touched.
    pub fn sparse(len: usize) -> Self {
        Self::mapped(len, false)
    }

    fn mapped(len: usize, has_huge_pages: bool) -> Self {
        const { assert!(align_of::<T>() <= 4096, "a mapping is aligned only to a page") };
        let bytes = len.checked_mul(size_of::<T>()).filter(|&bytes| bytes <= isize::MAX as usize);
        let bytes = bytes.expect("the size of an array fits in the address space");
        let whole = bytes / HUGE_PAGE * HUGE_PAGE;
        // The kernel aligns a mapping for huge pages only if its length is a multiple of one.
        let mapped = if whole > 0 { bytes.next_multiple_of(HUGE_PAGE) } else { bytes.max(1) };
        let map = MmapMut::map_anon(mapped).unwrap_or_else(|error| {
            // What the kernel will not even map is far beyond the limit, and work that can be stopped ends here.
            stop::reserve(mapped);
            panic!("cannot map {mapped} bytes: {error}")
        });
        #[cfg(target_os = "linux")]
        if whole > 0 && TAKES_ADVICE {
            // Only advice: a kernel without huge pages refuses it, and nothing is lost.
            let advice = if has_huge_pages { memmap2::Advice::HugePage } else { memmap2::Advice::NoHugePage };
            let _ = map.advise_range(advice, 0, whole);
        }
        count::add(bytes as i64);
        let pages =
            Self { map: ManuallyDrop::new(map), len, reached: 0, charge: Charge::of(0), item: PhantomData };
        stop::safe_point();
        pages
    }

    /// As [`zeroed`](Self::zeroed), with the first `used` items made resident, in parallel.
    ///
    /// Leaving that to the threads that use them costs far more. Threads that first touch one huge page together
    /// each clear a page of their own, and writing to a page that was first read interrupts every other thread.
    pub fn resident(len: usize, used: usize, workers: &Workers) -> Self {
        let pages = Self::unreached(len);
        pages.make_resident(used, workers);
        pages
    }

    /// Makes the first `used` items resident. A thread that maps an array waits for those that are doing this, and holds
    /// up the rest, so many arrays are best mapped first and made resident afterwards.
    pub fn make_resident(&self, used: usize, workers: &Workers) {
        assert!(used <= self.len, "only items of the array can be made resident");
        self.populate(0, used * size_of::<T>(), workers);
    }

    /// Lets an array that is smaller than a huge page share one with those that were mapped just before and after it. Call it
    /// on them all before any is made resident, and only if all of each will be.
    pub fn share_huge_pages(&self) {
        #[cfg(target_os = "linux")]
        if TAKES_ADVICE && self.map.len() < HUGE_PAGE {
            // The kernel joins neighbouring mappings that have had the same advice.
            let _ = self.map.advise(memmap2::Advice::HugePage);
        }
    }

    /// Makes at least the first `used` items resident, for an array that fills up by and by. It costs nothing if they
    /// are already.
    pub fn reach(&mut self, used: usize, workers: &Workers) {
        let bytes = (used * size_of::<T>()).next_multiple_of(HUGE_PAGE).min(self.len * size_of::<T>());
        if bytes > self.reached {
            self.populate(self.reached, bytes, workers);
            self.reached = bytes;
        }
    }

    /// The bytes that [`reach`](Self::reach) has made resident.
    pub fn reached(&self) -> usize {
        self.reached
    }

    /// Gives the kernel the pages that so many of its bytes are about to take.
    fn make_way_for(&self, bytes: usize) {
        if self.map.len() >= HUGE_PAGE {
            freed::release(bytes);
        }
    }

    /// Makes the bytes from `first`, at which a huge page starts, to `bytes` resident.
    fn populate(&self, first: usize, bytes: usize, workers: &Workers) {
        self.make_way_for(bytes - first);
        // An array that cannot fit is refused before any of it is touched.
        stop::reserve(bytes - first);
        self.charge.raise_to(bytes);
        #[cfg(target_os = "linux")]
        if TAKES_ADVICE {
            let map = &self.map;
            // What lies beyond the last huge page has small ones, which take several times as long to fault in.
            let huge = bytes.min(self.len * size_of::<T>() / HUGE_PAGE * HUGE_PAGE);
            let huge_pages = (huge - first).div_ceil(HUGE_PAGE);
            workers.for_each(huge_pages + (bytes - huge).div_ceil(SMALL_PAGES_TOGETHER), |task| {
                let (start, most) = match task.checked_sub(huge_pages) {
                    None => (first + task * HUGE_PAGE, HUGE_PAGE),
                    Some(later) => (huge + later * SMALL_PAGES_TOGETHER, SMALL_PAGES_TOGETHER),
                };
                let length = most.min(bytes - start);
                // Other work may be taking the same room meanwhile.
                let _room = stop::reserve(length);
                // Only advice, which old kernels refuse.
                let _ = map.advise_range(memmap2::Advice::PopulateWrite, start, length);
            });
        }
    }
}

impl<T> Drop for Pages<T> {
    fn drop(&mut self) {
        count::add(-((self.len * size_of::<T>()) as i64));
        // SAFETY: the field is not used again.
        let map = unsafe { ManuallyDrop::take(&mut self.map) };
        if map.len() >= HUGE_PAGE {
            budget::retire(Memory::Mapped(map));
        }
    }
}

impl<T: Pod> Deref for Pages<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned and holds `len` items, and any bytes are a valid `Pod`.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.len) }
    }
}

impl<T: Pod> DerefMut for Pages<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and the mapping is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.map.as_mut_ptr().cast(), self.len) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "fits in the address space")]
    fn an_array_whose_size_wraps_around_is_not_made() {
        Pages::<u64>::zeroed((1 << 61) + 1);
    }
}
