//! Counts allocations, without making threads contend for one cache line.
//!
//! Each thread adds to one of several stripes, and a stripe is moved into the shared total only once it has drifted
//! by [`BATCH`]. The stripes outlive the threads, so nothing is lost when a thread ends.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

const STRIPES: usize = 64;
const BATCH: i64 = 32 << 10;

/// Keeps a value off its neighbours' cache lines.
#[repr(align(128))]
struct Padded<T>(T);

static PENDING: [Padded<AtomicI64>; STRIPES] = [const { Padded(AtomicI64::new(0)) }; STRIPES];
static TOTAL: Padded<AtomicI64> = Padded(AtomicI64::new(0));
static GROWTH: Padded<AtomicU64> = Padded(AtomicU64::new(0));
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// It has a constant initial value and no destructor, so using it never allocates.
    static STRIPE: Cell<Option<usize>> = const { Cell::new(None) };
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

/// How many allocations this thread has made. It is a measure of work that does not depend on the machine or its load.
pub fn allocations_of_this_thread() -> u64 {
    ALLOCATIONS.get()
}

/// The bytes that are allocated now, on the heap and as [`Pages`](super::Pages). The heap is counted only in a
/// program that has installed [`CountingAllocator`](super::CountingAllocator).
pub fn allocated() -> u64 {
    let pending: i64 = PENDING.iter().map(|stripe| stripe.0.load(Relaxed)).sum();
    (TOTAL.0.load(Relaxed) + pending).max(0) as u64
}

/// The sum of all rises of the count. Falls are left out, because freed memory may stay resident.
#[inline]
pub(super) fn growth() -> u64 {
    GROWTH.0.load(Relaxed)
}

/// Counts an allocation, or a release if `bytes` is negative.
#[inline]
pub(super) fn add(bytes: i64) {
    ALLOCATIONS.set(ALLOCATIONS.get() + u64::from(bytes > 0));
    let stripe = STRIPE.get().unwrap_or_else(choose_stripe);
    let pending = &PENDING[stripe % STRIPES].0;
    if (pending.fetch_add(bytes, Relaxed) + bytes).abs() >= BATCH {
        let moved = pending.swap(0, Relaxed);
        TOTAL.0.fetch_add(moved, Relaxed);
        if moved > 0 {
            GROWTH.0.fetch_add(moved as u64, Relaxed);
        }
    }
}

#[cold]
fn choose_stripe() -> usize {
    let stripe = THREADS.fetch_add(1, Relaxed);
    STRIPE.set(Some(stripe));
    stripe
}
