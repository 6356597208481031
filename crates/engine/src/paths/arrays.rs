//! Sets of lanes: for each master as masks, and for some masters, slots or edges as lists.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, Ordering::Relaxed};

use phantom_runtime::{Workers, prefetch_address};

use crate::bits::{Bits, transpose};
use crate::cells::Words;
use crate::channel::WORTH_FORKING;
use crate::lanes::ones;

/// A bit for each source of a round.
pub(super) type Lanes = u64;

/// The most sources in a round.
pub(super) const MOST_SOURCES: usize = Lanes::BITS as usize;

/// This many members are worth a thread, for work that leaves their numbers alone.
pub(super) const LIGHT_WORK: usize = (4 * WORTH_FORKING).next_multiple_of(64);

/// The first so many lanes.
pub(super) fn first_lanes(count: usize) -> Lanes {
    !Lanes::MAX.unbounded_shl(count as u32)
}

/// How many of the lowest bytes hold all of some lanes.
pub(super) fn bytes_for(lanes: Lanes) -> usize {
    (lanes | 1).ilog2() as usize / 8 + 1
}

/// The position of a lane among some others.
#[inline(always)]
pub(super) fn position_among(lanes: Lanes, lane: usize) -> usize {
    (lanes & !(Lanes::MAX << lane)).count_ones() as usize
}

/// A master or a message slot, with some of its lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C, packed(4))]
pub(super) struct Member {
    pub number: u32,
    pub lanes: Lanes,
}

impl Member {
    #[inline]
    pub fn new(number: usize, lanes: Lanes) -> Self {
        Self { number: number as u32, lanes }
    }

    #[inline]
    pub fn number(self) -> usize {
        self.number as usize
    }

    /// How many lanes it has.
    #[inline]
    pub fn count(self) -> usize {
        { self.lanes }.count_ones() as usize
    }
}

/// An entry of a list, and the lanes in which its edge may lie on a shortest path.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// A master or a message slot.
    pub row: u32,
    /// What the entry stands for: a target, or one of the [senders](super::senders).
    pub far: u32,
    pub lanes: Lanes,
}

/// Replaces a list by those of some members that have any lane. Which do is too random for a branch.
#[inline]
pub(super) fn keep_busy(members: impl ExactSizeIterator<Item = Member>, kept: &mut Vec<Member>) {
    kept.resize(members.len(), Member::default());
    let mut len = 0;
    for member in members {
        kept[len] = member;
        len += usize::from(member.lanes != 0);
    }
    kept.truncate(len);
}

/// Some lanes for each master, in as few bytes as hold those of any round. Threads that write one master's at once would lose bits.
pub(super) struct Masks {
    words: Words,
    masters: usize,
    /// Those of one mask: 1, 2, 4 or 8.
    bytes: usize,
}

impl Masks {
    pub fn new(masters: usize, lanes: usize, workers: &Workers) -> Self {
        let bytes = Self::bytes_each(lanes);
        Self { words: Words::zeroed((masters * bytes).div_ceil(size_of::<u64>()), workers), masters, bytes }
    }

    /// The bytes of a mask of so many lanes.
    pub fn bytes_each(lanes: usize) -> usize {
        lanes.div_ceil(8).next_power_of_two()
    }

    pub fn masters(&self) -> usize {
        self.masters
    }

    pub fn size(&self) -> usize {
        self.masters * self.bytes
    }

    /// Gives each master the lanes of the sets that it is in, and no others.
    pub fn fill(&self, sets: &[(&Bits, Lanes)], workers: &Workers) {
        workers.for_each(self.masters.div_ceil(LIGHT_WORK), |task| {
            for first in (task * LIGHT_WORK..self.masters.min((task + 1) * LIGHT_WORK)).step_by(64) {
                let mut square = [0; 64];
                if let [(set, lanes)] = sets {
                    square = std::array::from_fn(|bit| lanes * (set.word(first) >> bit & 1));
                } else if !sets.is_empty() {
                    sets.iter()
                        .for_each(|(set, lanes)| ones(*lanes).for_each(|it| square[it] = set.word(first)));
                    transpose(&mut square);
                }
                self.set_all(first..self.masters.min(first + 64), &square);
            }
        });
    }

    /// The masters that have any of some lanes, in ascending order.
    pub fn list(&self, lanes: Lanes, workers: &Workers) -> Vec<Member> {
        let of_task = |first: usize| {
            let masters = first..self.masters.min(first + LIGHT_WORK);
            let members = masters.map(|master| Member::new(master, self.get(master) & lanes));
            Vec::from_iter(members.filter(|member| member.lanes != 0))
        };
        workers.map((0..self.masters).step_by(LIGHT_WORK), of_task).concat()
    }

    #[inline(always)]
    fn set_all(&self, masters: Range<usize>, lanes: &[Lanes]) {
        masters.zip(lanes).for_each(|(master, &lanes)| self.set(master, lanes));
    }

    #[inline(always)]
    pub fn get(&self, master: usize) -> Lanes {
        match self.bytes {
            1 => self.all::<AtomicU8>()[master].load(Relaxed).into(),
            2 => self.all::<AtomicU16>()[master].load(Relaxed).into(),
            4 => self.all::<AtomicU32>()[master].load(Relaxed).into(),
            _ => self.all::<AtomicU64>()[master].load(Relaxed),
        }
    }

    #[inline(always)]
    pub fn set(&self, master: usize, lanes: Lanes) {
        match self.bytes {
            1 => self.all::<AtomicU8>()[master].store(lanes as u8, Relaxed),
            2 => self.all::<AtomicU16>()[master].store(lanes as u16, Relaxed),
            4 => self.all::<AtomicU32>()[master].store(lanes as u32, Relaxed),
            _ => self.all::<AtomicU64>()[master].store(lanes, Relaxed),
        }
    }

    /// Starts loading a master's mask.
    #[inline(always)]
    pub fn prefetch(&self, master: usize) {
        prefetch_address(self.words.as_ptr().cast::<u8>().wrapping_add(master * self.bytes));
    }

    /// `Mask` must be the atomic integer of their size.
    #[inline(always)]
    fn all<Mask>(&self) -> &[Mask] {
        // SAFETY: the words hold that many masks, and are never read or written in any other way.
        unsafe { std::slice::from_raw_parts(self.words.as_ptr().cast(), self.masters) }
    }
}
