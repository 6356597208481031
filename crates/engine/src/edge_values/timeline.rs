//! Each vertex's passing rows in order of time, for searches that want those of a short interval.

use phantom_runtime::{Pages, Workers, prefetch};

use super::TimedRow;
use super::slices::{SLICED_ONE_IN, Slice};
use crate::edge::EdgeInput;
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;
use crate::meter::Charge;
use crate::vertex::{Context, Vertex};

/// The rows that leave each vertex, or those that arrive at it.
pub struct Timeline {
    /// By local shard: where the rows of each index start and the last ones end, and the rows.
    shards: Vec<(Vec<usize>, Pages<TimedRow>)>,
    _charge: Charge,
}

impl Timeline {
    /// A vertex's rows, by ascending [`time`](TimedRow::time).
    #[inline]
    pub fn of(&self, v: Vertex) -> &[TimedRow] {
        self.rows(v.context, v.master)
    }

    /// Starts loading those of a master's rows at which a search of them begins.
    #[inline]
    pub(crate) fn prefetch(&self, context: &Context, master: usize) {
        let rows = self.rows(context, master);
        (1..4).for_each(|quarter| prefetch(rows, quarter * rows.len() / 4));
    }

    #[inline]
    fn rows(&self, context: &Context, master: usize) -> &[TimedRow] {
        let (local_shard, index) = context.layout.numbering.split(master);
        let (starts, rows) = &self.shards[local_shard];
        &rows[starts[index]..starts[index + 1]]
    }
}

impl Graph {
    /// The timelines of a slice's rows that leave and of those that arrive. If the job has asked only which edges pass, each of
    /// those is one row at time 0. It takes no barrier.
    pub fn timelines(&mut self, slice: &Slice) -> [Timeline; 2] {
        let row_end_bytes = size_of::<TimedRow>() / if slice.window.is_some() { SLICED_ONE_IN } else { 1 };
        self.meter.note(Needs { row_end_bytes, ..Needs::default() });
        let starts = Cost { unsaved_bits: usize::BITS.into(), ..Cost::bytes(size_of::<usize>()) };
        let mut timelines =
            [(); 2].map(|()| Timeline { shards: Vec::new(), _charge: self.meter.charge(starts) });
        let Some(input) = self.edge_input() else { return timelines };
        let context = &self.engine.context;
        let sizes = context.layout.numbering.sizes().enumerate();
        let alone = context.workers.at_most(1);
        for sides in context
            .workers
            .map(sizes, |(local_shard, size)| list_rows(&input, slice, local_shard, size, &alone))
        {
            timelines.iter_mut().zip(sides).for_each(|(timeline, side)| timeline.shards.push(side));
        }
        timelines
    }
}

fn list_rows(
    input: &EdgeInput,
    slice: &Slice,
    local_shard: usize,
    size: usize,
    workers: &Workers,
) -> [(Vec<usize>, Pages<TimedRow>); 2] {
    let EdgeInput { values, order, .. } = input;
    let (first, last) = slice.times().into_inner();
    let is_within = |time: &&i64| (first <= **time) & (**time <= last);
    // An index's count is two places on, and its cursor one, so that the cursors end up as the starts.
    let mut starts = [(); 2].map(|()| vec![0; size + 2]);
    let has_rows = |_, _, edge| values.has(edge);
    order.for_wanted_ends(local_shard, has_rows, |index, side, _, edge| {
        starts[side][index + 2] += values.with_times(edge, |times| times.iter().filter(is_within).count());
    });
    let mut sides = starts.map(|mut starts| {
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        // Filling them passes no safe point, so they are refused here if they do not fit.
        let rows = Pages::<TimedRow>::resident(starts[size + 1], starts[size + 1], workers);
        (starts, rows)
    });
    order.for_wanted_ends(local_shard, has_rows, |index, side, to, edge| {
        let (starts, rows) = &mut sides[side];
        values.with_times(edge, |times| {
            for &time in times.iter().filter(is_within) {
                rows[starts[index + 1]] = TimedRow { time: if side == 0 { time } else { !time }, to };
                starts[index + 1] += 1;
            }
        });
    });
    for (starts, rows) in &mut sides {
        starts.windows(2).for_each(|ends| rows[ends[0]..ends[1]].sort_unstable_by_key(|row| row.time));
    }
    sides
}
