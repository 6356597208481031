//! The backward pass's work on the vertices of one level, before their sums are made and after.
//!
//! A vertex has one number a lane. So its count of paths is set aside while its sum takes that place, and the two are
//! then replaced by what it passes back.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::Workers;

use super::Dependency;
use super::arrays::{Lanes, MOST_SOURCES, Member};
use super::formats::{Aside, set_aside, take_back};
use super::levels::Levels;
use super::numbers::{Rows, with_rows};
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
            with_rows!(arrays.numbers, |rows| this.visit(rows, members, counts, |_, _, paths, count| {
                *count = set_aside(paths);
                0.0
            }));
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
            with_rows!(arrays.numbers, |rows| self.visit(
                rows,
                members,
                counts,
                |master, lane, sum, count| {
                    let Dependency { own, passed_back } = equation(take_back(*count), sum);
                    totals[lane].get(master).inspect(|total| add(total, own));
                    passed_back
                }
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

    /// Replaces each number of some members by what `update` makes of its master, its lane, itself and its count.
    #[inline(never)]
    fn visit<const W: usize>(
        &self,
        rows: Rows<W>,
        members: &[Member],
        counts: &mut [Aside],
        update: impl Fn(usize, usize, f64, &mut Aside) -> f64,
    ) {
        let lanes = self.lanes;
        let mut counts = counts.iter_mut();
        look_ahead(
            members,
            #[inline(always)]
            |member| rows.prefetch_lanes(member.number(), member.lanes),
            #[inline(always)]
            |member| {
                let cells = rows.cells(member.number());
                for (lane, count) in ones(member.lanes & lanes).zip(&mut counts) {
                    let cell = &cells[lane % W];
                    let number = update(member.number(), lane % W, f64::from_bits(cell.load(Relaxed)), count);
                    cell.store(number.to_bits(), Relaxed);
                }
            },
        );
    }
}

/// Adds to a total that no other thread is adding to.
#[inline]
pub(super) fn add(total: &AtomicU64, term: f64) {
    total.store((f64::from_bits(total.load(Relaxed)) + term).to_bits(), Relaxed);
}
