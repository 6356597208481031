//! A node's one pool of buffers, shared by all of its exchanges.
//!
//! The pool recycles buffers and counts their bytes, but never refuses one. If it did, a thread could wait for a
//! buffer while holding another, and deadlock. Memory is bounded by flow control instead, which keeps each exchange
//! within its [`Shares`] of the pool's limit.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::unwritten::Counted;

/// Credit is returned in steps of at least this, so sparse supersteps cause next to none. Every window is
/// larger, so a sender that has filled its window is always owed a step.
pub(super) const CREDIT_STEP: usize = 16 << 10;

/// Room past a batch for the trailers that are appended to it, so that sending never moves it.
pub(super) const TRAILER_ROOM: usize = 64;

/// The size of the smallest buffers that are recycled. Below it the allocator is as quick as the pool.
const SMALLEST_CLASS: usize = 4 << 10;

/// Each class is twice the size of the last, and the largest holds a whole batch.
const CLASSES: usize = 7;

pub(super) struct Pool {
    limit: usize,
    /// Class `c` holds buffers with room for at least `SMALLEST_CLASS << c` bytes.
    spare: [Mutex<Vec<Vec<u8>>>; CLASSES],
    spare_bytes: AtomicUsize,
    /// Spare bytes, and those of every live [`Buffer`].
    held: AtomicUsize,
    peak: AtomicUsize,
    /// How many exchanges are open.
    exchanges: AtomicUsize,
}

/// What one exchange may use of the pool, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Shares {
    /// Sent to one neighbour and not yet consumed there.
    pub window: usize,
    /// Waiting for credit or for the socket, to all neighbours together.
    pub backlog: usize,
    /// Small batches that are gathered for one neighbour before they leave.
    pub bundle: usize,
}

impl Pool {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self {
            limit,
            spare: Default::default(),
            spare_bytes: AtomicUsize::new(0),
            held: AtomicUsize::new(0),
            peak: AtomicUsize::new(0),
            exchanges: AtomicUsize::new(0),
        })
    }

    /// Half of the limit goes to receiving, a quarter to the backlog and a quarter to bundling. Every node
    /// has the same limit and about the same exchanges, so a sender can size the receiver's window itself.
    pub fn shares(&self, neighbours: usize) -> Shares {
        let share = self.limit / self.exchanges();
        let per_neighbour = share / neighbours.max(1);
        Shares {
            window: (per_neighbour / 2).max(2 * CREDIT_STEP),
            backlog: (share / 4).max(1),
            bundle: (per_neighbour / 4).clamp(8 << 10, 64 << 10),
        }
    }

    /// How many exchanges share the pool. One that asks counts, even before it has been opened.
    pub fn exchanges(&self) -> usize {
        self.exchanges.load(Relaxed).max(1)
    }

    pub fn exchange_opened(&self) {
        if self.exchanges.fetch_add(1, Relaxed) == 0 {
            self.peak.store(0, Relaxed);
        }
    }

    /// Frees the spare buffers if this was the last exchange, so that an idle node keeps none.
    pub fn exchange_closed(&self) {
        if self.exchanges.fetch_sub(1, Relaxed) == 1 {
            for class in &self.spare {
                std::mem::take(&mut *class.lock()).iter().for_each(|bytes| self.forget_spare(bytes));
            }
        }
    }

    /// The most that was held at once since the node was last idle.
    pub fn peak(&self) -> usize {
        self.peak.load(Relaxed)
    }

    /// An empty vector, which counts against the pool again once it is [adopted](Self::adopt).
    pub fn lend(&self, capacity: usize) -> Vec<u8> {
        let class = capacity.div_ceil(SMALLEST_CLASS).next_power_of_two().ilog2() as usize;
        if capacity < SMALLEST_CLASS / 2 || class >= CLASSES {
            return Vec::with_capacity(capacity + TRAILER_ROOM);
        }
        let spare = self.spare[class].lock().pop().inspect(|bytes| self.forget_spare(bytes));
        spare.unwrap_or_else(|| Vec::with_capacity((SMALLEST_CLASS << class) + TRAILER_ROOM))
    }

    /// Makes a vector count against the pool, and return to it when dropped.
    pub fn adopt(self: &Arc<Self>, mut bytes: Vec<u8>) -> Buffer {
        bytes.reserve_exact(TRAILER_ROOM);
        self.count(bytes)
    }

    /// An empty buffer with room for `capacity` bytes.
    pub fn take(self: &Arc<Self>, capacity: usize) -> Buffer {
        self.count(self.lend(capacity))
    }

    fn count(self: &Arc<Self>, bytes: Vec<u8>) -> Buffer {
        let counted = bytes.capacity();
        self.free_spares_for(counted);
        self.peak.fetch_max(self.held.fetch_add(counted, Relaxed) + counted, Relaxed);
        Buffer { bytes, counted, pool: self.clone(), unwritten: None }
    }

    /// Frees spare buffers until `bytes` more fit under the limit. Flow control bounds only those that are in use.
    fn free_spares_for(&self, bytes: usize) {
        let is_over = || self.held.load(Relaxed) + bytes > self.limit && self.spare_bytes.load(Relaxed) > 0;
        for class in &self.spare {
            while is_over()
                && let Some(spare) = class.lock().pop()
            {
                self.forget_spare(&spare);
            }
        }
    }

    fn forget_spare(&self, bytes: &Vec<u8>) {
        self.spare_bytes.fetch_sub(bytes.capacity(), Relaxed);
        self.held.fetch_sub(bytes.capacity(), Relaxed);
    }

    /// Keeps a vector as a spare, if it is of a recycled size and the pool is not full.
    fn recycle(&self, mut bytes: Vec<u8>) {
        let class = (bytes.capacity().saturating_sub(TRAILER_ROOM) / SMALLEST_CLASS).checked_ilog2();
        let Some(class) = class.and_then(|class| self.spare.get(class as usize)) else { return };
        let wanted = self.exchanges.load(Relaxed) > 0
            && self.spare_bytes.load(Relaxed) < self.limit / 2
            && self.held.load(Relaxed) < self.limit;
        if wanted {
            self.spare_bytes.fetch_add(bytes.capacity(), Relaxed);
            self.held.fetch_add(bytes.capacity(), Relaxed);
            bytes.clear();
            class.lock().push(bytes);
        }
    }
}

/// Bytes that count against the pool, and return to it when dropped.
pub(super) struct Buffer {
    bytes: Vec<u8>,
    counted: usize,
    pool: Arc<Pool>,
    /// Present while it is a bundle on its way to a socket.
    pub unwritten: Option<Counted>,
}

impl Buffer {
    /// Makes room for `more` bytes, by moving to a larger buffer of the pool if need be.
    pub fn make_room(&mut self, more: usize) {
        let needed = self.len() + more;
        if needed + TRAILER_ROOM > self.capacity() {
            let mut larger = self.pool.take(needed.next_power_of_two());
            larger.extend_from_slice(self);
            *self = larger;
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.held.fetch_sub(self.counted, Relaxed);
        self.pool.recycle(std::mem::take(&mut self.bytes));
    }
}

impl Deref for Buffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}
