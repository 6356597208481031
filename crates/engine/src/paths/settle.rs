//! The backward pass's work on the vertices of one level, before their sums are made and after.
//!
//! A vertex has one number a lane. So its count of paths is set aside while its sum takes that place, and the two are
//! then replaced by what it passes back.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::Workers;

use super::Dependency;
use super::arrays::{Lanes, Member};
use super::carry::Arrays;
use super::formats::{set_aside, take_back};
use super::numbers::{LINE, View, blend, for_width, lanes_in, lines_of};
use crate::channel::WORTH_FORKING;

/// How many members ahead their numbers are loaded.
const MEMBERS_AHEAD: usize = 24;

/// A level whose sums are being made, in parts, each with its counts of paths.
pub(super) struct Unsettled<'a> {
    arrays: &'a Arrays,
    parts: Vec<(&'a [Member], &'a [u32])>,
}

impl<'a> Unsettled<'a> {
    /// Makes a level's members the targets, with sums of zero. `aside` has a place for every number.
    pub fn new(level: &'a [Member], mut aside: &'a mut [u32], arrays: &'a Arrays, workers: &Workers) -> Self {
        let width = arrays.numbers.view().width;
        let lines = |members: &[Member]| members.iter().map(|member| lines_of(member.lanes).count()).sum();
        let lines: Vec<usize> = workers.map(level.chunks(WORTH_FORKING), lines);
        let places = lines.into_iter().map(|lines| aside.split_off_mut(..lines * width.min(LINE)));
        let parts = workers.map(level.chunks(WORTH_FORKING).zip(places), |(members, places)| {
            let places = places.expect("there is a place for every number");
            for_width!(width, arrays.set_aside(members, places));
            (members, &*places)
        });
        Self { arrays, parts }
    }

    /// Applies the equation to each lane of each member. `totals` has the lanes of each job that is open, and its sums.
    pub fn settle(
        self,
        totals: &[(Lanes, &[AtomicU64])],
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
        workers: &Workers,
    ) {
        let numbers = self.arrays.numbers.view();
        let in_line = |line: usize| {
            let jobs = totals.iter().map(|&(lanes, totals)| (lanes_in(line, lanes), totals));
            Vec::from_iter(jobs.filter(|&(lanes, _)| lanes != 0))
        };
        let settler = Settler { numbers, jobs: [0, 1].map(in_line), equation };
        workers.for_each(self.parts.len(), |part| {
            let (members, counts) = self.parts[part];
            for_width!(numbers.width, settler.settle(members, counts));
        });
    }
}

impl Arrays {
    fn set_aside<const N: usize>(&self, members: &[Member], places: &mut [u32]) {
        let numbers = self.numbers.view();
        let mut places = places.as_chunks_mut::<N>().0.iter_mut();
        for (i, member) in members.iter().enumerate() {
            prefetch_later(numbers, members, i);
            self.targets.set(member.number(), member.lanes);
            for ((line, lanes), place) in lines_of(member.lanes).zip(&mut places) {
                let line = numbers.line::<N>(member.number(), line);
                let paths = line.load();
                *place = paths.map(set_aside);
                line.store(blend(lanes, [0.0; N], paths));
            }
        }
    }
}

struct Settler<'a, E> {
    numbers: View<'a>,
    /// For each line, the lanes that each job has in it, and that job's sums.
    jobs: [Vec<(u8, &'a [AtomicU64])>; 2],
    equation: &'a E,
}

impl<E: Fn(f64, f64) -> Dependency> Settler<'_, E> {
    fn settle<const N: usize>(&self, members: &[Member], counts: &[u32]) {
        let mut counts = counts.as_chunks::<N>().0.iter();
        for (i, member) in members.iter().enumerate() {
            prefetch_later(self.numbers, members, i);
            for ((line, lanes), counts) in lines_of(member.lanes).zip(&mut counts) {
                let jobs = &self.jobs[line];
                let line = self.numbers.line::<N>(member.number(), line);
                let old = line.load();
                // The other lanes may hold anything, and arithmetic on the tiniest numbers is slow.
                let sums = blend(lanes, old, [0.0; N]);
                let results: [_; N] =
                    std::array::from_fn(|lane| (self.equation)(take_back(counts[lane]), sums[lane]));
                line.store(blend(lanes, results.map(|it| it.passed_back), old));
                for &(of_job, totals) in jobs {
                    add(
                        &totals[member.number()],
                        sum(blend(lanes & of_job, results.map(|it| it.own), [0.0; N])),
                    );
                }
            }
        }
    }
}

#[inline(always)]
fn prefetch_later(numbers: View, members: &[Member], position: usize) {
    if let Some(later) = members.get(position + MEMBERS_AHEAD) {
        numbers.prefetch(later.number(), later.lanes);
    }
}

/// Adds by halves, as vector instructions do.
#[inline(always)]
fn sum<const N: usize>(mut terms: [f64; N]) -> f64 {
    for half in [4, 2, 1].into_iter().filter(|&half| half < N) {
        (0..half).for_each(|lane| terms[lane] += terms[lane + half]);
    }
    terms[0]
}

/// Adds to a total that no other thread is adding to.
#[inline]
pub(super) fn add(total: &AtomicU64, term: f64) {
    total.store((f64::from_bits(total.load(Relaxed)) + term).to_bits(), Relaxed);
}
