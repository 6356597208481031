//! Finding the numbers of a step's senders by what an entry of a list says.
//!
//! The *senders* are the masters of one level, and the message slots that have brought numbers. They are numbered together:
//! first the masters, then the mirrors of the side by which numbers enter, and then its terminals.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_layout::Layout;
use phantom_runtime::{Workers, prefetch, prefetch_to_write};

use super::arrays::{LIGHT_WORK, Lanes, Member};
use super::levels::{Level, Numbers};
use crate::bits::Bits;
use crate::cells::Words;

/// Faulting in a small page, first to read it and then to write it, takes as long as clearing this much in huge ones.
const BYTES_CLEARED_IN_A_FAULT: usize = 32 << 10;

/// Heads are written in order, but with gaps that hide it from the processor.
const HEADS_AHEAD: usize = 128;

/// Is set in the place of numbers that are narrow. No number is negative, and no address has that bit.
const NARROW: u64 = 1 << 63;

/// A sender's lanes, and the place of its numbers. If it has one lane, its number is there instead.
#[repr(transparent)]
pub(super) struct Head([AtomicU64; 2]);

impl Head {
    #[inline(always)]
    pub fn lanes(&self) -> Lanes {
        self.0[0].load(Relaxed)
    }

    /// Its numbers, lane by lane. They must not be written.
    #[inline(always)]
    pub fn numbers(&self) -> Numbers {
        let place = self.0[1].load(Relaxed);
        let are_narrow = place & NARROW != 0;
        let own = self.0[1]
            .as_ptr()
            .cast::<u32>()
            .wrapping_add(usize::from(are_narrow && cfg!(target_endian = "big")));
        let stored = std::ptr::with_exposed_provenance_mut((place & !NARROW) as usize);
        Numbers {
            start: std::hint::select_unpredictable(self.lanes().is_power_of_two(), own, stored),
            are_narrow,
        }
    }
}

/// The heads start out *sparse*: they take memory a small page at a time, so a search that reaches little costs little.
pub(super) struct Senders {
    /// Only the heads of its members mean anything.
    set: Bits,
    heads: Words,
    is_sparse: bool,
    /// Whether all have just the one lane that takes part. A sender then has its [number](Self::numbers) in place of a head.
    pub have_one_lane: bool,
}

impl Senders {
    /// The bits that it takes for each master, and for each message slot of one side, in rounds of at most so many lanes.
    pub fn bits(lanes: usize) -> u64 {
        64 * lanes.min(2) as u64 + 2
    }

    /// Those of rounds of at most so many lanes.
    pub fn new(layout: &Layout, lanes: usize, workers: &Workers) -> Self {
        let len = layout.numbering.masters() + layout.sides[0].slots().max(layout.sides[1].slots());
        Self {
            set: Bits::with_workers(len, workers),
            heads: Words::sparse(lanes.min(2) * len),
            is_sparse: true,
            have_one_lane: false,
        }
    }

    pub fn size(&self) -> usize {
        self.set.size() + size_of_val(&*self.heads)
    }

    /// The number of a side's first mirror, and that of its first terminal.
    pub fn firsts(layout: &Layout, side: usize) -> [usize; 2] {
        let masters = layout.numbering.masters();
        [masters, masters + layout.sides[side].members.rows()]
    }

    /// Begins a step in some lanes with the members of a level, whose rows have about `weight` entries. The heads move to huge
    /// pages, which are quicker to clear and to read, once so many are to be written that it pays.
    pub fn begin(&mut self, level: &Level, lanes: Lanes, weight: usize, workers: &Workers) {
        let len = self.heads.len();
        if self.is_sparse && weight.saturating_mul(BYTES_CLEARED_IN_A_FAULT) >= size_of_val(&*self.heads) {
            // The old pages are given back before the new ones are taken.
            self.heads = Words::sparse(0);
            self.heads = Words::zeroed(len, workers);
            self.is_sparse = false;
        }
        self.have_one_lane = lanes.is_power_of_two() && level.lanes & !lanes == 0;
        if level.lanes & lanes == 0 {
            return;
        }
        // SAFETY: a level has those numbers, and none is written while it sends.
        workers
            .at_most(level.len() * 4 / LIGHT_WORK)
            .map(level.all(), |part| unsafe { self.add(part.numbered()) });
    }

    /// Adds some senders, which are mostly in ascending order, whatever other threads add.
    ///
    /// # Safety
    /// Each must have a number for each of its lanes. If those are several, they must stay as they are until it is [cleared](Self::clear).
    #[inline(always)]
    pub unsafe fn add(&self, senders: impl Iterator<Item = (Member, Numbers)>) {
        if self.have_one_lane {
            // SAFETY: by the caller's promise.
            let number = |numbers: Numbers| unsafe { numbers.get(0) }.to_bits();
            return self.insert(senders, |sender, numbers| {
                self.heads[sender.number()].store(number(numbers), Relaxed)
            });
        }
        let heads = self.heads();
        self.insert(senders, |sender, numbers| {
            static NOTHING: [u32; 2] = [0; 2];
            let is_alone = { sender.lanes }.is_power_of_two();
            // Reading the first of several numbers would bring the whole level through the cache.
            let start =
                std::hint::select_unpredictable(is_alone, numbers.start.cast_const(), NOTHING.as_ptr());
            // SAFETY: by the caller's promise.
            let first = unsafe {
                if numbers.are_narrow { u64::from(*start) } else { start.cast::<u64>().read_unaligned() }
            };
            let place =
                std::hint::select_unpredictable(is_alone, first, numbers.start.expose_provenance() as u64);
            let Head([lanes, numbers_place]) = &heads[sender.number()];
            lanes.store(sender.lanes, Relaxed);
            numbers_place.store(place | if numbers.are_narrow { NARROW } else { 0 }, Relaxed);
            prefetch_to_write(heads, sender.number() + HEADS_AHEAD);
        });
    }

    /// Calls `write` with each of some senders, and adds them to the set.
    #[inline(always)]
    fn insert(&self, senders: impl Iterator<Item = (Member, Numbers)>, write: impl Fn(Member, Numbers)) {
        // An atomic change waits for every write before it, so the set is changed at the end.
        let mut words = Vec::new();
        let mut word = 0;
        let mut bits = 0;
        for (sender, numbers) in senders {
            write(sender, numbers);
            if sender.number() / 64 != word {
                words.push((std::mem::replace(&mut word, sender.number() / 64), std::mem::take(&mut bits)));
            }
            bits |= 1 << (sender.number() % 64);
        }
        let words = words.into_iter().chain([(word, bits)]).filter(|&(_, bits)| bits != 0);
        words.for_each(|(word, bits)| self.set.merge_word(word, bits));
    }

    /// Gives the heads' memory back. It must be empty.
    pub fn release(&mut self) {
        if !self.is_sparse {
            self.heads = Words::sparse(self.heads.len());
            self.is_sparse = true;
        }
    }

    pub fn clear(&self) {
        self.set.clear_from(0);
    }

    /// Who they are.
    #[inline(always)]
    pub fn set(&self) -> &Bits {
        &self.set
    }

    /// The bits of each sender's number, if they have one lane.
    #[inline(always)]
    pub fn numbers(&self) -> &[AtomicU64] {
        &self.heads
    }

    /// The head of each sender, unless they have one lane.
    #[inline(always)]
    pub fn heads(&self) -> &[Head] {
        // SAFETY: a head is laid out as two words.
        unsafe { std::slice::from_raw_parts(self.heads.as_ptr().cast(), self.heads.len() / 2) }
    }

    #[inline(always)]
    pub fn prefetch(&self, sender: usize) {
        prefetch(self.heads(), sender);
    }
}
