//! The backward pass's work on the vertices of one level, before their sums are made and after.
//!
//! A vertex has one number a lane. So its count of paths is set aside while its sum takes that place, and the two are
//! then replaced by what it passes back.

use std::array::from_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_format::groups;
use phantom_runtime::{Workers, prefetch};

use super::Dependency;
use super::arrays::{Lanes, MOST_SOURCES, Member};
use super::formats::{Aside, set_aside, take_back};
use super::levels::Levels;
use super::numbers::{LINE, Rows, with_rows};
use super::sums::look_ahead;
use super::workspace::Arrays;
use crate::channel::WORTH_FORKING;
use crate::lanes::ones;

/// The members that are worth a thread. Each has several numbers.
const PART: usize = WORTH_FORKING / 4;

/// Some lanes of the level below the top one, while their sums are being made.
pub(super) struct Unsettled {
    lanes: Lanes,
    /// How many counts each part of the level has set aside.
    sizes: Vec<usize>,
}

impl Unsettled {
    /// Makes the level's members the targets, with sums of zero.
    pub fn new(levels: &mut Levels, lanes: Lanes, arrays: &Arrays, workers: &Workers) -> Self {
        let sizes = workers.map(levels.below_top().chunks(PART), |members| {
            members.iter().for_each(|member| arrays.targets.set(member.number(), member.lanes));
            members.iter().map(|member| (member.lanes & lanes).count_ones() as usize).sum()
        });
        let this = Self { lanes, sizes };
        workers.map(this.parts(levels, workers), |(members, counts)| {
            with_rows!(arrays.numbers, |rows| set_counts_aside(rows, members, lanes, counts));
        });
        this
    }

    /// Applies the equation to each lane of each member. `totals` has the sums of each lane's job, or nothing for a
    /// lane whose job has this level's dependencies already.
    pub fn settle(
        self,
        levels: &mut Levels,
        arrays: &Arrays,
        totals: &[&[AtomicU64]; MOST_SOURCES],
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
        workers: &Workers,
    ) {
        workers.map(self.parts(levels, workers), |(members, counts)| {
            with_rows!(arrays.numbers, |rows| settle_members(
                rows, members, self.lanes, counts, totals, equation
            ));
        });
    }

    /// The level in parts that are worth a thread each, with the places of their counts.
    fn parts<'a>(
        &self,
        levels: &'a mut Levels,
        workers: &Workers,
    ) -> impl Iterator<Item = (&'a [Member], &'a mut [Aside])> {
        let (level, mut free) = levels.below_top_with_room(self.sizes.iter().sum(), workers);
        let counts =
            self.sizes.iter().map(move |&size| free.split_off_mut(..size).expect("they were counted"));
        level.chunks(PART).zip(counts)
    }
}

/// Moves the counts of some members to a list, and leaves zeros. How many each has is too random for a loop over its lanes.
#[inline(never)]
fn set_counts_aside<const W: usize>(rows: Rows<W>, members: &[Member], lanes: Lanes, counts: &mut [Aside]) {
    let mut len = 0;
    look_ahead(
        members,
        #[inline(always)]
        |member| rows.prefetch_lanes(member.number(), member.lanes),
        #[inline(always)]
        |member| {
            let lanes = member.lanes & lanes;
            for line in 0..W.div_ceil(LINE) {
                let paths = rows.take_line(member.number(), line, lanes);
                let codes = from_fn(|lane| u32::from_ne_bytes(set_aside(paths[lane])));
                let kept: [Aside; LINE] = bytemuck::cast(groups::keep(codes, (lanes >> (line * LINE)) as u8));
                let room = &mut counts[len..];
                match room.first_chunk_mut() {
                    Some(group) => *group = kept,
                    None => room.iter_mut().zip(kept).for_each(|(place, code)| *place = code),
                }
                len += ((lanes >> (line * LINE)) as u8).count_ones() as usize;
            }
        },
    );
}

/// Replaces the sums of some members by what they pass back.
#[inline(never)]
fn settle_members<const W: usize>(
    rows: Rows<W>,
    members: &[Member],
    lanes: Lanes,
    counts: &[Aside],
    totals: &[&[AtomicU64]; MOST_SOURCES],
    equation: impl Fn(f64, f64) -> Dependency,
) {
    let mut counts = counts.iter();
    look_ahead(
        members,
        #[inline(always)]
        |member| {
            rows.prefetch_lanes(member.number(), member.lanes);
            // A round seldom has more than two jobs.
            for lane in [member.lanes.trailing_zeros(), (member.lanes | 1).ilog2()] {
                prefetch(totals[lane as usize % MOST_SOURCES], member.number());
            }
        },
        #[inline(always)]
        |member| {
            let cells = rows.cells(member.number());
            for (lane, &count) in ones(member.lanes & lanes).zip(&mut counts) {
                let cell = &cells[lane % W];
                let Dependency { own, passed_back } =
                    equation(take_back(count), f64::from_bits(cell.load(Relaxed)));
                totals[lane % W].get(member.number()).inspect(|total| add(total, own));
                cell.store(passed_back.to_bits(), Relaxed);
            }
        },
    );
}

/// Adds to a total that no other thread is adding to.
#[inline]
pub(super) fn add(total: &AtomicU64, term: f64) {
    total.store((f64::from_bits(total.load(Relaxed)) + term).to_bits(), Relaxed);
}
