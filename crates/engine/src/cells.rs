//! Arrays that several threads write at once, each in its own places.

use std::cell::Cell;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU64;

use bytemuck::Pod;
use phantom_runtime::{Pages, Workers};

/// How many random reads are started before the first is used: about what hides the wait for memory.
pub(crate) const AHEAD: usize = 48;

/// Arrays below this many bytes come from the heap. A pass has hundreds of them, and a mapping costs whole pages.
const SMALLEST_MAPPING: usize = 64 << 10;

/// A zeroed array shared between threads. The engine, not a lock on each item, keeps their writes apart.
pub(crate) struct Cells<T> {
    items: NonNull<[T]>,
    _memory: Memory<T>,
}

enum Memory<T> {
    Heap { _items: Vec<T> },
    Mapped { _items: Pages<T> },
}

// SAFETY: the array owns its memory, and `share` passes the duty of avoiding races to its caller.
unsafe impl<T: Send> Send for Cells<T> {}
// SAFETY: as above.
unsafe impl<T: Send> Sync for Cells<T> {}

impl<T: Pod> Cells<T> {
    /// An array of `len` items. The first `resident` take memory at once, and the others when they are touched.
    pub fn new(len: usize, resident: usize, workers: &Workers) -> Self {
        if len.saturating_mul(size_of::<T>()) < SMALLEST_MAPPING {
            let mut heap = bytemuck::zeroed_vec(len);
            Self { items: NonNull::from(&mut *heap), _memory: Memory::Heap { _items: heap } }
        } else {
            let mut pages = Pages::resident(len, resident, workers);
            Self { items: NonNull::from(&mut *pages), _memory: Memory::Mapped { _items: pages } }
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// The address of the first item, which may be written through under the rule of [`share`](Self::share).
    #[inline]
    pub fn start(&self) -> NonNull<T> {
        self.items.cast()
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
    pub fn zeroed(len: usize) -> Self {
        Self(Cells::new(len, len, &Workers::inline()))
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
