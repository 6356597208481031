//! Each vertex's latest rows. A timeline is read from its end, for as long as that can find a later row. The stored rows need [cutoffs](super::cutoffs).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use phantom_format::columns::{Column, Value};
use phantom_layout::Timelines;
use phantom_protocol::Latest;

use crate::timelines::Sieve;

/// At most so many rows of a timeline are looked at together.
const ROWS_AT_ONCE: u32 = 8192;

/// The greatest so many of what it is offered.
pub struct Greatest<T> {
    count: u64,
    kept: BinaryHeap<Reverse<T>>,
}

impl<T: Ord> Greatest<T> {
    pub fn new(count: u64) -> Self {
        Self { count, kept: BinaryHeap::new() }
    }

    #[inline]
    pub fn offer(&mut self, item: T) {
        if (self.kept.len() as u64) < self.count {
            self.kept.push(Reverse(item));
        } else if let Some(mut least) = self.kept.peek_mut().filter(|least| least.0 < item) {
            least.0 = item;
        }
    }

    /// The least of them, once they are as many as are wanted.
    pub fn cutoff(&self) -> Option<&T> {
        self.kept.peek().filter(|_| self.kept.len() as u64 == self.count).map(|least| &least.0)
    }
}

/// The time in a row. NULL sorts as the earliest, and so does every row if there is no such column.
#[inline]
pub fn time_in(times: Option<&Column>, row: usize) -> Option<i64> {
    if let Value::Int(time) = times?.get(row) { Some(time) } else { None }
}

/// By side, the positions of a vertex's latest rows that pass a sieve, unless one makes that fail. `ordered_by` is the edge column
/// that orders the timelines.
pub fn pick(
    timelines: &Timelines,
    ordered_by: Option<usize>,
    sieve: &Sieve,
    index: u32,
    latest: Latest,
) -> Option<[Vec<u32>; 2]> {
    let band = &timelines.bands()[timelines.band_of(index)];
    // Any of the vertex's rows may fail the question, as it does in a scan.
    let tests_all = sieve.query.may_fail();
    let mut picked = Greatest::<(Option<i64>, u32, usize)>::new(latest.count);
    for side in (0..2).filter(|&side| latest.sides[side]) {
        let mut left = timelines.rows(index, side, &sieve.times);
        let mut at_once = latest.count.clamp(16, ROWS_AT_ONCE.into()) as u32;
        while !left.is_empty() {
            let start = left.end.saturating_sub(at_once).max(left.start);
            let positions = Vec::from_iter(start..left.end);
            let times = latest.time.map(|time| band.column(time, &positions));
            // Text in an untyped column is left to a scan, which says what is wrong.
            if times.as_ref().is_some_and(|it| it.string_parts().is_some() && it.null_count() < it.len()) {
                return None;
            }
            let time_at = |position: u32| time_in(times.as_ref(), (position - start) as usize);
            let cutoff = picked.cutoff().map(|&(time, ..)| time).filter(|_| !tests_all);
            let mut later = Vec::from_iter(positions.into_iter().filter(|&it| Some(time_at(it)) > cutoff));
            if side == 1 && latest.sides[0] {
                // A self-loop has been offered as it left.
                later.retain(|&it| band.far_end(it) != timelines.address(index));
            }
            for row in sieve.test(band, &later)?.passing.iter() {
                picked.offer((time_at(later[row]), later[row], side));
            }
            // A timeline has NULLs and the least integer in any order.
            let latest_left = match latest.time {
                None => None,
                time if time == ordered_by => time_at(start).or(Some(i64::MIN)),
                _ => Some(i64::MAX),
            };
            if !tests_all && picked.cutoff().is_some_and(|&(time, ..)| latest_left <= time) {
                break;
            }
            left.end = start;
            at_once = (2 * at_once).min(ROWS_AT_ONCE);
        }
    }
    let mut sides = [Vec::new(), Vec::new()];
    picked.kept.into_iter().for_each(|Reverse((_, position, side))| sides[side].push(position));
    Some(sides)
}
