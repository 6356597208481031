//! Where one lane's messages are, in a form that a loop can keep in registers.

use std::ptr::NonNull;

use super::store::{Shape, Store};
use crate::cells::{CACHE_LINE, RUN, prefetch_far};
use crate::numbers::Format;
use crate::vertex::{PassId, Vertex};

/// One of a vertex's two boxes.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Outbox,
    Inbox,
}

pub(super) const SIDES: [Side; 2] = [Side::Outbox, Side::Inbox];

/// A lane's outboxes and inboxes. It is good until the pass's lock is released, since the lane may then move.
#[derive(Clone, Copy)]
pub struct Boxes {
    pass: PassId,
    pub(super) format: Format,
    /// For each side, the bytes of one message.
    sizes: [usize; 2],
    /// For each side, the bytes of a row.
    strides: [usize; 2],
    /// For each side, the message of master 0.
    starts: [NonNull<u8>; 2],
    /// Which lane of a row this is.
    pub(super) position: usize,
}

impl Boxes {
    /// The boxes of one lane of a store.
    pub(super) fn new(store: &Store, position: usize, pass: PassId) -> Self {
        assert!(position < store.width, "the store has such a lane");
        let Shape { format, sizes, .. } = store.shape;
        let rows = store.kernel.rows();
        let start = |side: usize| rows[side].map_addr(|row| row.saturating_add(position * sizes[side]));
        Self {
            pass,
            format,
            sizes,
            strides: sizes.map(|size| size * store.width),
            starts: [0, 1].map(start),
            position,
        }
    }

    /// Where a vertex's message starts. The pointer may be used for as long as the vertex is lent.
    ///
    /// # Safety
    /// One lane on that side must be a `T`, or start with one.
    #[inline(always)]
    pub(super) unsafe fn message<T>(self, side: Side, v: Vertex) -> NonNull<T> {
        debug_assert!(size_of::<T>() <= self.sizes[side as usize]);
        // SAFETY: the vertex is of this pass.
        unsafe { self.bytes(side, v.place_in(self.pass)).cast() }
    }

    /// The bytes of a master's message.
    ///
    /// # Safety
    /// `master` must be one of this pass's.
    #[inline(always)]
    pub(super) unsafe fn bytes(self, side: Side, master: usize) -> NonNull<[u8]> {
        // SAFETY: the store has a row for every master of its pass.
        let start = unsafe { self.starts[side as usize].add(master * self.strides[side as usize]) };
        NonNull::slice_from_raw_parts(start, self.sizes[side as usize])
    }

    /// Starts loading the rows that a sweep will come to one run after a word's `members`, unless those are few.
    ///
    /// The first task to visit a run would otherwise wait for all of its rows. Each lane loads an equal share, so that
    /// the loads overlap the work of them all.
    #[inline(always)]
    pub(crate) fn prefetch_next_run(self, first: usize, members: u64) {
        if self.strides == self.sizes || members.count_ones() < 8 {
            return;
        }
        for side in SIDES.map(|side| side as usize) {
            let share = 64 * self.sizes[side];
            let offset = (first + RUN) * self.strides[side] + self.position * share;
            for line in 0..share / CACHE_LINE {
                prefetch_far(self.starts[side].as_ptr().wrapping_add(offset + line * CACHE_LINE));
            }
        }
    }
}
