//! Cuts time into *slices*, for a program whose paths are short in time and whose [timelines](super::Timeline) would not fit whole.

use std::ops::RangeInclusive;

use bytemuck::{Pod, Zeroable};
use phantom_format::pass::Copies;

use super::TimedRow;
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Merge, Min};

/// If memory is so short that copies are streamed, timelines are promised room for only one in so many of the stored rows.
pub const SLICED_ONE_IN: usize = 4;

/// How many rows' times decide where the slices end.
const SAMPLES: usize = 256;

/// One slice of time.
#[derive(Clone, Debug, PartialEq)]
pub struct Slice {
    /// When its paths start. Each time is in just one slice's.
    pub starts: RangeInclusive<i64>,
    /// The most by which a path's last time passes its first, if there is a limit.
    pub(super) window: Option<u64>,
}

impl Slice {
    /// The times of its paths' rows.
    pub(super) fn times(&self) -> RangeInclusive<i64> {
        *self.starts.start()..=self.starts.end().saturating_add_unsigned(self.window.unwrap_or(u64::MAX))
    }
}

/// Of all rows, the one with the least hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Drawn {
    hash: u64,
    time: i64,
}

impl Merge for Drawn {
    const NOTHING: Self = Self { hash: u64::MAX, time: i64::MAX };

    fn merge(self, other: Self) -> Self {
        self.min(other)
    }
}

impl Graph {
    /// As few slices as fit, in order, for paths that last at most a `window`. Without one, or if too many rows are within one, a slice may
    /// still be larger than was planned. They depend on the memory and on the layout, and stay the same when the pass resumes.
    pub async fn slices(&mut self, window: Option<u64>) -> Result<Vec<Slice>> {
        let mut drawn = [Drawn::NOTHING; SAMPLES];
        let mut row_ends = 0;
        let may_be_cut = window.is_some() && self.engine.copies == Copies::Streamed;
        if let Some(input) = self.edge_input().filter(|_| may_be_cut) {
            let edges = input.order.edges();
            let draw = |first: usize| {
                let mut drawn = [Drawn::NOTHING; SAMPLES];
                let mut rows = 0u64;
                for edge in first..edges.min(first + (1 << 18)) {
                    input.values.with_times(edge as u32, |times| {
                        for &time in times {
                            rows += 1;
                            let hash = mix(mix(rows ^ (first as u64) << 24) ^ time as u64);
                            let least = &mut drawn[hash as usize % SAMPLES];
                            if hash < least.hash {
                                *least = Drawn { hash, time };
                            }
                        }
                    });
                }
                (drawn, rows)
            };
            for (part, rows) in self.engine.context.workers.map((0..edges).step_by(1 << 18), draw) {
                drawn = drawn.merge(part);
                row_ends += rows;
            }
            let ends_of_an_edge = self.budget.census.edge_ends as f64 / edges.max(1) as f64;
            row_ends = (row_ends as f64 * ends_of_an_edge.min(2.0)) as u64;
        }
        let promised = row_ends.max(self.budget.census.edge_ends) / SLICED_ONE_IN as u64;
        // The other half is a relay's.
        let room = promised + self.spare_bytes() / 2 / size_of::<TimedRow>() as u64;
        let share = if row_ends <= room { 1.0 } else { room as f64 / row_ends as f64 };
        let Min(share) = self.engine.reduce(&[Min(share.to_bits())]).await?[0];
        let drawn = self.engine.reduce(&drawn).await?;
        let mut times = Vec::from_iter(drawn.iter().filter(|&&it| it != Drawn::NOTHING).map(|it| it.time));
        times.sort_unstable();
        Ok(cut(&times, (f64::from_bits(share) * times.len() as f64) as usize, window))
    }
}

#[inline]
fn mix(x: u64) -> u64 {
    let x = x.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x ^ x >> 32
}

/// Slices with up to `most` of some sorted times each. But a slice moves on by more than the window, so that no row is in more than two.
fn cut(mut times: &[i64], most: usize, window: Option<u64>) -> Vec<Slice> {
    let reach = window.unwrap_or(u64::MAX);
    let mut slices = Vec::new();
    let mut first = i64::MIN;
    while let Some(&too_late) = times.get(most) {
        let fitting = too_late.saturating_sub_unsigned(reach).saturating_sub(1);
        let last = fitting.max(times[most / 4].saturating_add_unsigned(reach));
        if last.saturating_add_unsigned(reach) >= times[times.len() - 1] {
            break;
        }
        slices.push(Slice { starts: first..=last, window });
        first = last + 1;
        times = &times[times.partition_point(|&time| time < first)..];
    }
    slices.push(Slice { starts: first..=i64::MAX, window });
    slices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_all_time_and_each_has_its_share_of_uneven_times() {
        let times =
            Vec::from_iter([i64::MIN].into_iter().chain((0..200).map(|it| it * it)).chain([i64::MAX]));
        let slices = cut(&times, 50, Some(100));
        assert!((5..=6).contains(&slices.len()), "{slices:?}");
        assert!(
            slices.iter().all(|slice| times.iter().filter(|it| slice.times().contains(it)).count() <= 50)
        );
        assert!(times.iter().all(|time| slices.iter().filter(|it| it.starts.contains(time)).count() == 1));
        assert_eq!(cut(&times[1..201], 50, Some(30_000)).len(), 1);
    }
}
