//! The backward pass's work on a level's members once their sums are complete: each count of paths is replaced by what its vertex
//! passes back, and the vertex's own dependency goes to its job.
//!
//! Most pairs of vertex and lane get no sum, since all paths end there. So the sums are first put in line with the counts, and the
//! equation is then applied to a whole segment in one loop.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Dependency;
use super::arrays::{Lanes, MOST_SOURCES, Member, position_among};
use super::levels::{Numbers, Segment};
use crate::lanes::ones;

/// For each lane, the sums of its job, or nothing if that job is not owed this level's dependencies.
pub(super) type Totals<'a> = [&'a [AtomicU64]; MOST_SOURCES];

/// One thread's way through some segments that no other thread is using. It must be [finished](Self::finish).
pub(super) struct Settling<'a, I, F> {
    segments: I,
    /// The lanes that are settled. The others keep their numbers.
    lanes: Lanes,
    totals: &'a Totals<'a>,
    equation: &'a F,
    /// These are of the present segment. A sum is negative if its lane is not to be settled.
    members: Vec<Member>,
    numbers: Option<Numbers>,
    sums: Vec<f64>,
    /// How many of its members have been passed, and how many numbers they have.
    passed: usize,
    passed_numbers: usize,
}

impl<'a, I: Iterator<Item = Segment<'a>>, F: Fn(f64, f64) -> Dependency> Settling<'a, I, F> {
    pub fn new(segments: I, lanes: Lanes, totals: &'a Totals<'a>, equation: &'a F) -> Self {
        let (members, sums) = Default::default();
        Self { segments, lanes, totals, equation, members, numbers: None, sums, passed: 0, passed_numbers: 0 }
    }

    /// Takes the sums of some of the members, in ascending order.
    #[inline(never)]
    pub fn take(&mut self, rows: &[Member], sums: &[f64]) {
        let mut sums = sums.iter();
        for row in rows {
            while self.members.last().is_none_or(|last| last.number < row.number) {
                assert!(self.next_segment(), "only members of the level have sums");
            }
            while self.members[self.passed].number < row.number {
                self.passed_numbers += self.members[self.passed].count();
                self.passed += 1;
            }
            let member = self.members[self.passed];
            assert!(member.number == row.number && row.lanes & !member.lanes == 0, "a sum has a count");
            let counts = self.numbers.expect("a segment is open").skip(self.passed_numbers);
            let places = &mut self.sums[self.passed_numbers..];
            for (lane, &sum) in ones(row.lanes).zip(&mut sums) {
                let position = position_among(member.lanes, lane);
                places[position] = sum;
                // SAFETY: the member has that lane, and the segment is this thread's.
                let own = (self.equation)(unsafe { counts.get(position) }, sum).own;
                self.totals[lane].get(row.number()).inspect(|total| add(total, own));
            }
        }
    }

    pub fn finish(mut self) {
        while self.next_segment() {}
    }

    /// Settles the present segment, and says whether there is another.
    #[inline(never)]
    fn next_segment(&mut self) -> bool {
        if let Some(numbers) = self.numbers.take() {
            let settle =
                |count, sum: f64| if sum < 0.0 { count } else { (self.equation)(count, sum).passed_back };
            // SAFETY: it has a number for each sum, and is this thread's.
            unsafe { numbers.update(&self.sums, settle) };
        }
        let Some(segment) = self.segments.find(|segment| segment.lanes() & self.lanes != 0) else {
            return false;
        };
        self.members.clear();
        self.members.extend(segment.members());
        self.sums.clear();
        if segment.lanes() & !self.lanes == 0 {
            self.sums.resize(self.members.iter().map(|member| member.count()).sum(), 0.0);
        } else {
            let lanes = self.members.iter().flat_map(|member| ones(member.lanes));
            self.sums.extend(lanes.map(|lane| (self.lanes >> lane & 1) as f64 - 1.0));
        }
        self.numbers = Some(segment.numbers());
        self.passed = 0;
        self.passed_numbers = 0;
        true
    }
}

/// Adds to a total that no other thread is adding to.
#[inline]
pub(super) fn add(total: &AtomicU64, term: f64) {
    total.store((f64::from_bits(total.load(Relaxed)) + term).to_bits(), Relaxed);
}
