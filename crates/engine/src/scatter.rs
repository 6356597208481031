//! Merging updates into inboxes at random, from many threads, with no atomic on each edge.
//!
//! A thread stages its updates by stripe, and applies a stripe's together under that stripe's lock. Staging also
//! lets it start loading each inbox well before it is needed.

use std::cell::Cell;
use std::hint::select_unpredictable;

use parking_lot::Mutex;
use phantom_runtime::prefetch;

use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::cells::AHEAD;
use crate::merge::Merge;

/// Proxies go to the stripes in runs of this many: one cache line of their bits.
const RUN: usize = 512;

/// Updates that a thread stages for a stripe before it takes the lock.
const STAGED: usize = 512;

/// One lock for each stripe of an inbox.
pub(crate) struct Stripes(Vec<Stripe>);

#[derive(Default)]
#[repr(align(64))]
struct Stripe(Mutex<()>);

impl Stripes {
    pub fn new(threads: usize) -> Self {
        Self((0..(threads * 2).next_power_of_two()).map(|_| Stripe::default()).collect())
    }
}

thread_local! {
    /// This thread's staging, kept between scatters because clearing it would cost more than a sparse superstep.
    static STAGING: Cell<Vec<Staged>> = const { Cell::new(Vec::new()) };
}

/// One thread's staged updates for one stripe.
#[derive(Clone)]
struct Staged {
    len: usize,
    /// A proxy, and the position of the value for it.
    updates: [(u32, u32); STAGED],
}

/// Where staged updates end up.
pub(crate) trait Sink {
    /// Applies updates, each a proxy and a number, to one stripe. It calls `lock` before it touches any proxy.
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard);
}

/// One thread's way into a sink. Its updates are all in by the time it is dropped.
pub(crate) struct Staging<'a, S: Sink> {
    sink: S,
    /// Empty if no other thread is scattering.
    stripes: &'a [Stripe],
    staged: Vec<Staged>,
    /// One less than the number of stripes in use.
    mask: usize,
}

impl<'a, S: Sink> Staging<'a, S> {
    pub fn to(sink: S, stripes: Option<&'a Stripes>) -> Self {
        let stripes = stripes.map_or(&[][..], |stripes| &stripes.0);
        let mut staged = STAGING.take();
        let count = stripes.len().max(1);
        staged.resize_with(count.max(staged.len()), || Staged { len: 0, updates: [(0, 0); _] });
        Self { sink, stripes, staged, mask: count - 1 }
    }

    /// Gives the sink a value for a proxy, if `wanted`. Takes no branch on it.
    #[inline]
    pub fn add(&mut self, wanted: bool, proxy: usize, value: usize) {
        let stripe = (proxy / RUN) & self.mask;
        let staged = &mut self.staged[stripe];
        staged.updates[staged.len % STAGED] = (proxy as u32, value as u32);
        staged.len += usize::from(wanted);
        if staged.len == STAGED {
            self.flush(stripe);
        }
    }

    #[inline(never)]
    fn flush(&mut self, stripe: usize) {
        let len = std::mem::take(&mut self.staged[stripe].len);
        let lock = || self.stripes.get(stripe).map(|stripe| stripe.0.lock());
        self.sink.apply(&self.staged[stripe].updates[..len], lock);
    }
}

impl<S: Sink> Drop for Staging<'_, S> {
    fn drop(&mut self) {
        for stripe in 0..=self.mask {
            if self.staged[stripe].len > 0 {
                self.flush(stripe);
            }
        }
        STAGING.set(std::mem::take(&mut self.staged));
    }
}

/// Merges `values[value]` into a proxy's inbox, and marks the proxy as reached.
pub(crate) type Scatter<'a, U> = Staging<'a, Inboxes<'a, U>>;

pub(crate) struct Inboxes<'a, U: Merge> {
    inbox: &'a [Cell<U>],
    reached: &'a Bits,
    /// Empty if the scatter only marks proxies as reached.
    values: &'a [Cell<U>],
}

impl<'a, U: Merge> Scatter<'a, U> {
    /// Scatters from `values`. With none, it only marks proxies as reached, and those may lie beyond the inboxes.
    ///
    /// # Safety
    /// While it lives, other threads may touch the inboxes that it fills only through scatters with the same
    /// `stripes`, and not at all if that is `None`.
    pub unsafe fn new(buffers: &'a Buffers<U>, values: &'a [Cell<U>], stripes: Option<&'a Stripes>) -> Self {
        // SAFETY: an inbox is touched only with its stripe's lock held, or by the only thread at work.
        let inbox = unsafe { buffers.inbox.share() };
        Self::to(Inboxes { inbox, reached: &buffers.reached, values }, stripes)
    }
}

impl<U: Merge> Sink for Inboxes<'_, U> {
    #[inline]
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        let inbox = self.inbox;
        let values = self.values;
        let insert = self.reached.inserter();
        if values.is_empty() {
            let _lock = lock();
            return updates.iter().for_each(|&(proxy, _)| _ = insert(proxy as usize));
        }
        let load = |&(proxy, value): &(u32, u32)| {
            prefetch(inbox, proxy as usize);
            prefetch(values, value as usize);
        };
        updates.iter().take(AHEAD / 2).for_each(load);
        let _lock = lock();
        for (i, &(proxy, value)) in updates.iter().enumerate() {
            updates.get(i + AHEAD / 2).into_iter().for_each(load);
            let inbox = &inbox[proxy as usize];
            let update = values[value as usize].get();
            let nothing = Cell::new(U::NOTHING);
            inbox.set(select_unpredictable(insert(proxy as usize), &nothing, inbox).get().merge(update));
        }
    }
}
