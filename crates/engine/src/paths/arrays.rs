//! Sets of lanes: for each master as masks, and for some masters, slots or edges as lists.

use std::ops::Range;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use phantom_format::groups::Group;
use phantom_runtime::Workers;

use crate::bits::Bits;
use crate::cells::Words;
use crate::channel::WORTH_FORKING;

/// A bit for each source of a round.
pub(super) type Lanes = u16;

/// The most sources in a round.
pub const MOST_SOURCES: usize = Lanes::BITS as usize;

/// This many members are worth a thread, for work that leaves their numbers alone.
pub(super) const LIGHT_WORK: usize = 4 * WORTH_FORKING;

/// A master or a message slot, with some of its lanes.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(2))]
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
}

/// An entry of a list, and the lanes in which its edge lies on a shortest path.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// A master or a message slot.
    pub row: u32,
    pub master: u32,
    pub lanes: Lanes,
}

/// The part of an ascending list whose numbers lie in a range.
pub(super) fn among(members: &[Member], numbers: Range<usize>) -> &[Member] {
    let position = |number: usize| members.partition_point(|member| member.number() < number);
    &members[position(numbers.start)..position(numbers.end)]
}

/// The members that have any of some lanes, each with just those.
pub(super) fn within(members: &[Member], lanes: Lanes) -> Vec<Member> {
    let mut kept = Vec::new();
    keep_busy(members.iter().map(|&member| Member { lanes: member.lanes & lanes, ..member }), &mut kept);
    kept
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

/// Calls `visit` with each member of a list, in parallel if they are many.
#[inline]
pub(super) fn for_each_member(workers: &Workers, members: &[Member], visit: impl Fn(Member) + Sync) {
    workers.map(members.chunks(LIGHT_WORK), |members| members.iter().for_each(|&member| visit(member)));
}

/// Some lanes for each master. Threads that write one master's at once would lose bits.
pub(super) struct Masks {
    words: Words,
    masters: usize,
}

impl Masks {
    pub fn new(masters: usize, workers: &Workers) -> Self {
        Self { words: Words::zeroed(masters / 4 + 1, workers), masters }
    }

    /// The mask of each master.
    #[inline]
    pub fn all(&self) -> &[AtomicU16] {
        // SAFETY: the words hold that many masks, and are never read or written in any other way.
        unsafe { std::slice::from_raw_parts(self.words.as_ptr().cast(), self.masters) }
    }

    /// The address of the first mask. They go on for one beyond the last master's.
    #[cfg(all(target_arch = "x86_64", not(miri)))]
    #[inline]
    pub fn start(&self) -> *const Lanes {
        self.words.as_ptr().cast()
    }

    /// Gives each master the lanes of the sets that it is in, and no others.
    pub fn fill(&self, sets: &[(&Bits, Lanes)], workers: &Workers) {
        workers.map(self.all().chunks(LIGHT_WORK).enumerate(), |(part, masks)| {
            for (masks, first) in masks.chunks(16).zip((part * LIGHT_WORK..).step_by(16)) {
                let mut filled = [0; 16];
                for &(set, lanes) in sets {
                    let bits = (set.word(first) >> (first % 64)) as u16;
                    (0..16).for_each(|bit| filled[bit] |= if bits & 1 << bit != 0 { lanes } else { 0 });
                }
                masks.iter().zip(filled).for_each(|(mask, lanes)| mask.store(lanes, Relaxed));
            }
        });
    }

    #[inline]
    pub fn get(&self, master: usize) -> Lanes {
        self.all()[master].load(Relaxed)
    }

    /// The masks of a group of masters, each in the low half of a number. No thread may be changing any mask.
    #[inline(always)]
    pub fn of_group(&self, masters: Group) -> Group {
        #[cfg(all(target_feature = "avx2", not(miri)))]
        // SAFETY: a master's number has 31 bits, and the words go on for a mask beyond the last master's.
        return unsafe {
            let places = masters.map(|master| master.min(self.masters.saturating_sub(1) as u32));
            let masks = self.start().cast();
            bytemuck::cast(std::arch::x86_64::_mm256_i32gather_epi32::<2>(masks, bytemuck::cast(places)))
        };
        #[cfg(not(all(target_feature = "avx2", not(miri))))]
        masters.map(|master| self.get(master as usize).into())
    }

    #[inline]
    pub fn set(&self, master: usize, lanes: Lanes) {
        self.all()[master].store(lanes, Relaxed);
    }
}
