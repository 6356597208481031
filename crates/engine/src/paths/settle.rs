//! The backward pass's work on the vertices of one level, before their sums are made and after.
//!
//! A vertex has one number a lane. So its count of paths is set aside while its sum takes that place, and the two are
//! then replaced by what it passes back.

use std::array::from_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::{Pages, Workers, prefetch_to_write};

use super::Dependency;
use super::arrays::{Lanes, Member};
use super::formats::{set_aside, take_back};
use super::numbers::{LINE, View, for_width, lanes_in, load, only, plus, store};
use super::workspace::Arrays;
use crate::cells::AHEAD;
use crate::channel::WORTH_FORKING;

/// A level whose sums are being made, in parts that are worth a thread each.
pub(super) struct Unsettled<'a> {
    numbers: View<'a>,
    parts: Vec<[Part<'a>; 2]>,
}

/// The members that have a lane in one line of their row.
struct Part<'a> {
    numbers: View<'a>,
    members: &'a [Member],
    line: usize,
    /// The counts of paths in that line, for each such member.
    counts: &'a mut [u32],
}

impl<'a> Unsettled<'a> {
    /// Makes a level's members the targets, with sums of zero. `aside` has a place for every number.
    pub fn new(
        level: &'a [Member],
        aside: &'a mut Pages<u32>,
        arrays: &'a Arrays,
        workers: &Workers,
    ) -> Self {
        let numbers = arrays.numbers.view();
        let has_line = |line: usize| move |member: &&Member| lanes_in(line, member.lanes) != 0;
        let sizes = workers.map(level.chunks(WORTH_FORKING), |members| {
            members.iter().for_each(|member| arrays.targets.set(member.number(), member.lanes));
            [0, 1].map(|line| members.iter().filter(has_line(line)).count() * numbers.width.min(LINE))
        });
        aside.reach(sizes.iter().flatten().sum(), workers);

        let mut free = &mut aside[..];
        let parts = level.chunks(WORTH_FORKING).zip(sizes).map(|(members, sizes)| {
            [0, 1].map(|line| {
                let counts = free.split_off_mut(..sizes[line]).expect("there is a place for every number");
                Part { numbers, members, line, counts }
            })
        });
        let parts = workers.map(parts, |mut parts| {
            for part in parts.iter_mut().filter(|part| !part.counts.is_empty()) {
                for_width!(numbers.width, part.set_aside());
            }
            parts
        });
        Self { numbers, parts }
    }

    /// Applies the equation to each lane of each member. `totals` has the lanes of each job that is open, and its sums.
    pub fn settle(
        self,
        totals: &[(Lanes, &[AtomicU64])],
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
        workers: &Workers,
    ) {
        let jobs = [0, 1].map(|line| {
            let jobs = totals.iter().map(|&(lanes, totals)| (lanes_in(line, lanes), totals));
            Vec::from_iter(jobs.filter(|&(lanes, _)| lanes != 0))
        });
        workers.map(self.parts, |parts| {
            for part in parts.iter().filter(|part| !part.counts.is_empty()) {
                for_width!(self.numbers.width, part.settle(&jobs[part.line], equation));
            }
        });
    }
}

/// The members that have a lane in a line, each with those lanes. Which do is too random for a branch.
fn in_line(members: &[Member], line: usize) -> Vec<(u32, u8)> {
    let mut chosen = vec![(0, 0); members.len()];
    let mut len = 0;
    for member in members {
        let lanes = lanes_in(line, member.lanes);
        chosen[len] = (member.number, lanes);
        len += usize::from(lanes != 0);
    }
    chosen.truncate(len);
    chosen
}

impl Part<'_> {
    fn set_aside<const N: usize>(&mut self) {
        let chosen = in_line(self.members, self.line);
        let places = self.counts.as_chunks_mut::<N>().0;
        visit::<N>(self.numbers, &chosen, self.line, |position, line| {
            let paths = load(line);
            places[position] = paths.map(set_aside);
            store(line, only(!chosen[position].1, paths));
        });
    }

    fn settle<const N: usize>(&self, jobs: &[(u8, &[AtomicU64])], equation: impl Fn(f64, f64) -> Dependency) {
        let chosen = in_line(self.members, self.line);
        let counts = self.counts.as_chunks::<N>().0;
        visit::<N>(self.numbers, &chosen, self.line, |position, line| {
            let (master, lanes) = chosen[position];
            let old = load(line);
            // The other lanes may hold anything, and arithmetic on the tiniest numbers is slow.
            let sums = only(lanes, old);
            let paths = counts[position].map(take_back);
            let results: [_; N] = from_fn(|lane| equation(paths[lane], sums[lane]));
            store(line, plus(only(lanes, results.map(|it| it.passed_back)), only(!lanes, old)));
            let own = only(lanes, results.map(|it| it.own));
            // Most members have nothing beyond them.
            if own.iter().fold(0, |bits, own| bits | own.to_bits()) != 0 {
                jobs.iter().for_each(|&(lanes, totals)| add(&totals[master as usize], sum(only(lanes, own))));
            }
        });
    }
}

/// Calls `work` with the position of each chosen master, and one line of its numbers.
#[inline(always)]
fn visit<const N: usize>(
    numbers: View,
    chosen: &[(u32, u8)],
    line: usize,
    mut work: impl FnMut(usize, &[AtomicU64; N]),
) {
    let lines = numbers.lines::<N>();
    let shift = numbers.shift();
    let place = |&(master, _): &(u32, u8)| (master as usize) << shift | line;
    chosen.iter().take(AHEAD).for_each(|master| prefetch_to_write(lines, place(master)));
    for (position, master) in chosen.iter().enumerate() {
        chosen.get(position + AHEAD).into_iter().for_each(|later| prefetch_to_write(lines, place(later)));
        work(position, &lines[place(master)]);
    }
}

/// Adds by halves, as vector instructions do.
#[inline(always)]
fn sum<const N: usize>(terms: [f64; N]) -> f64 {
    let term = |lane: usize| terms.get(lane).copied().unwrap_or(0.0);
    let quarters: [f64; 4] = from_fn(|lane| term(lane) + term(lane + 4));
    (quarters[0] + quarters[2]) + (quarters[1] + quarters[3])
}

/// Adds to a total that no other thread is adding to.
#[inline]
pub(super) fn add(total: &AtomicU64, term: f64) {
    total.store((f64::from_bits(total.load(Relaxed)) + term).to_bits(), Relaxed);
}
