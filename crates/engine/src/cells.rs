//! Arrays that several threads write at once, each in its own places.

use std::cell::Cell;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;
use parking_lot::Mutex;
use phantom_runtime::{Pages, Workers};

/// How many random reads are started before the first is used: about what hides the wait for memory.
pub(crate) const AHEAD: usize = 48;

pub(crate) const CACHE_LINE: usize = 64;

/// Arrays below this many bytes come from the heap. A pass has hundreds of them, and a mapping costs whole pages.
const SMALLEST_MAPPING: usize = 64 << 10;

/// Mapped arrays start at different places in their first page. A sweep reads dozens of arrays at the same index, and
/// if all started alike, those reads would compete for one set of each cache.
const STAGGER: usize = 2 * CACHE_LINE;
const PAGE: usize = 4096;

/// The bytes that one thread zeroes at a time.
const ZEROED_TOGETHER: usize = 1 << 19;

/// The mappings that a pass has freed, kept for its next containers of the same size.
///
/// Jobs that follow one another make the same containers, and zeroing a mapping costs a fraction of faulting a new
/// one in. The pool is emptied whenever it has no match, so it never raises the peak of the pass's arrays.
#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<Vec<Pages<u8>>>>);

impl Pool {
    /// Frees what it holds, for memory that is about to be taken in another way.
    pub fn empty(&self) {
        self.0.lock().clear();
    }

    fn take(&self, bytes: usize) -> Option<Pages<u8>> {
        let mut free = self.0.lock();
        let position = free.iter().position(|pages| pages.len() == bytes);
        if position.is_none() {
            free.clear();
        }
        position.map(|position| free.swap_remove(position))
    }
}

/// An array shared between threads. The engine, not a lock on each item, keeps their writes apart.
pub(crate) struct Cells<T> {
    items: NonNull<[T]>,
    /// One of these two holds the items.
    _heap: Vec<T>,
    mapped: Option<(Pages<u8>, Pool)>,
}

// SAFETY: the array owns its memory, and `share` passes the duty of avoiding races to its caller.
unsafe impl<T: Send> Send for Cells<T> {}
// SAFETY: as above.
unsafe impl<T: Send> Sync for Cells<T> {}

impl<T> Drop for Cells<T> {
    fn drop(&mut self) {
        if let Some((pages, pool)) = self.mapped.take() {
            pool.0.lock().push(pages);
        }
    }
}

impl<T: Pod> Cells<T> {
    /// An array of `len` zeroed items. The first `resident` take memory at once, and the others when they are touched.
    pub fn new(len: usize, resident: usize, workers: &Workers) -> Self {
        Self::pooled(len, resident, workers, &Pool::default())
    }

    /// As [`new`](Self::new), but it may reuse memory, and then only the first `resident` items are zero.
    pub fn pooled(len: usize, resident: usize, workers: &Workers, pool: &Pool) -> Self {
        Self::reusing(len, resident, workers, pool, |bytes| {
            workers.map(bytes.chunks_mut(ZEROED_TOGETHER), |chunk| chunk.fill(0));
        })
    }

    /// As [`pooled`](Self::pooled), but items may hold any bytes.
    pub fn unzeroed(len: usize, resident: usize, workers: &Workers, pool: &Pool) -> Self {
        Self::reusing(len, resident, workers, pool, |_| ())
    }

    fn reusing(
        len: usize,
        resident: usize,
        workers: &Workers,
        pool: &Pool,
        clean: impl FnOnce(&mut [u8]),
    ) -> Self {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        const { assert!(align_of::<T>() <= STAGGER, "an array is aligned only to its stagger") };
        assert!(resident <= len, "only items of the array can be resident");
        let bytes = len.checked_mul(size_of::<T>()).expect("the size of an array fits in the address space");
        if bytes < SMALLEST_MAPPING {
            let mut heap = bytemuck::zeroed_vec(len);
            return Self { items: NonNull::from(&mut *heap), _heap: heap, mapped: None };
        }
        let start = MADE.fetch_add(5, Relaxed).wrapping_mul(STAGGER) % PAGE;
        let bytes = bytes.saturating_add(PAGE);
        let resident_bytes = start + resident * size_of::<T>();
        let mut pages = match pool.take(bytes) {
            Some(mut pages) => {
                clean(&mut pages[..resident_bytes]);
                pages
            }
            None => Pages::resident(bytes, resident_bytes, workers),
        };
        let items = NonNull::slice_from_raw_parts(NonNull::from(&mut pages[start..]).cast(), len);
        Self { items, _heap: Vec::new(), mapped: Some((pages, pool.clone())) }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// This thread's view of the array.
    ///
    /// # Safety
    /// No item may be written through one thread's view while another thread reads or writes it.
    #[inline]
    pub unsafe fn share(&self) -> &[Cell<T>] {
        // SAFETY: `Cell<T>` is laid out as `T`, and the memory lives as long as `self`.
        unsafe { &*(self.items.as_ptr() as *const [Cell<T>]) }
    }
}

/// Zeroed words that are only ever used atomically.
pub(crate) struct Words(Cells<u64>);

impl Words {
    pub fn zeroed(len: usize, workers: &Workers) -> Self {
        Self(Cells::new(len, len, workers))
    }

    /// As [`zeroed`](Self::zeroed), but they take memory only where they are touched, a small page at a time.
    pub fn sparse(len: usize) -> Self {
        let mut pages = Pages::<u8>::sparse(len.saturating_mul(size_of::<u64>()));
        let items = NonNull::slice_from_raw_parts(NonNull::from(&mut *pages).cast(), len);
        Self(Cells { items, _heap: Vec::new(), mapped: Some((pages, Pool::default())) })
    }
}

impl std::ops::Deref for Words {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        const { assert!(align_of::<u64>() == align_of::<AtomicU64>()) };
        // SAFETY: the two types are laid out alike, and this type offers no other way to reach the memory.
        unsafe { &*(self.0.items.as_ptr() as *const [AtomicU64]) }
    }
}
