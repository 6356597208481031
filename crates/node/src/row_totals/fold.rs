//! The blocks that one shard holds, and the folding of their rows into totals for the vertices at both ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_filter::Combiner;
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{ShardId, Topology};
use phantom_format::jobs::{End, Measure, Measured, Number, OverRows, Purpose, Totals};

/// What rows need to know of some vertices.
pub struct Vertices {
    /// Those that are in the job's graph.
    pub in_graph: Bitmap,
    /// For each of the measure's [parts](Measure::parts).
    pub records: Vec<Arc<Measured>>,
}

impl Vertices {
    /// Appends those at some indices to a message.
    pub fn put(&self, indices: &[u32], out: &mut Vec<u8>) {
        let in_graph = Bitmap::matching(indices, |index| self.in_graph.get(index as usize));
        out.extend_from_slice(bytemuck::cast_slice(in_graph.words()));
        self.records.iter().for_each(|records| records.select(indices).put(out));
    }

    /// The inverse of [`put`](Self::put), for so many vertices.
    pub fn take(mut bytes: &[u8], count: usize) -> Option<Self> {
        let words = bytemuck::pod_collect_to_vec(bytes.split_off(..count.div_ceil(64) * size_of::<u64>())?);
        let records = std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| Measured::take(&mut bytes, count).map(Arc::new))
        });
        Some(Self { in_graph: Bitmap::from_words(words, count), records: records.collect::<Option<_>>()? })
    }
}

/// One directed edge of a block.
#[derive(Clone, Copy)]
pub struct Edge {
    /// The index of its end in the holder.
    pub here: u32,
    /// The position of its other end among the block's [`ends`](Block::ends).
    pub there: u32,
    pub leaves_here: bool,
}

/// The edges between the holder and one shard, in the order of their rows.
pub struct Block {
    pub other: ShardId,
    pub edges: Vec<Edge>,
    /// The indices of the distinct ends in the other shard, ascending.
    pub ends: Vec<u32>,
    /// For each of those.
    pub totals: Mutex<Vec<Totals>>,
    /// For each edge, whether any of its rows has passed. It is kept only if neighbours are counted.
    has_passed: Vec<AtomicBool>,
}

impl Block {
    /// The block with a shard of so many vertices.
    pub fn list(topology: &Topology, other: ShardId, vertices: usize, by_neighbour: bool) -> Self {
        let mut edges = Vec::new();
        let mut is_end = vec![0u64; vertices.div_ceil(64)];
        topology.edges(other, |here, there, leaves_here| {
            is_end[there as usize / 64] |= 1 << (there % 64);
            edges.push(Edge { here, there, leaves_here });
        });
        let mut count = 0;
        let ends_before = Vec::from_iter(is_end.iter().map(|word| {
            count += word.count_ones();
            count - word.count_ones()
        }));
        for Edge { there, .. } in &mut edges {
            let word = *there as usize / 64;
            *there = ends_before[word] + (is_end[word] & ((1 << (*there % 64)) - 1)).count_ones();
        }
        edges.shrink_to_fit();
        Self {
            other,
            ends: Bitmap::from_words(is_end, vertices).iter().map(|index| index as u32).collect(),
            totals: Mutex::new(vec![Totals::NOTHING; count as usize]),
            has_passed: edges.iter().filter(|_| by_neighbour).map(|_| AtomicBool::new(false)).collect(),
            edges,
        }
    }

    /// Whether the edge at a position has passed, and whether one that runs the other way has too.
    fn passes(&self, position: usize) -> (bool, bool) {
        let Edge { here, there, .. } = self.edges[position];
        let is_passing_twin = |twin: usize| {
            self.edges
                .get(twin)
                .is_some_and(|it| (it.here, it.there) == (here, there) && self.has_passed[twin].load(Relaxed))
        };
        (
            self.has_passed[position].load(Relaxed),
            is_passing_twin(position.wrapping_sub(1)) || is_passing_twin(position + 1),
        )
    }
}

/// Why a job fails on some row.
pub enum Failure {
    Reason(String),
    /// The shard and the index of the source and of the target of a row whose weight is not allowed.
    BadWeight([(ShardId, u32); 2]),
}

/// Folds rows of one block. Any number of threads may do so at once.
pub struct Fold<'a> {
    pub measure: &'a Measure,
    pub rows: &'a OverRows,
    /// For each of the measure's parts.
    pub combiners: &'a [Combiner],
    pub holder: ShardId,
    pub block: &'a Block,
    pub here: &'a Vertices,
    /// The block's ends in the other shard.
    pub there: &'a Vertices,
    /// The holder's.
    pub totals: &'a Mutex<Vec<Totals>>,
}

/// Gives an edge column, with a value for each of the rows that are being folded.
type Columns<'a, 'c> = &'a dyn Fn(&str) -> &'c Column;

impl Fold<'_> {
    /// Takes in one or more rows, given the position of each one's edge.
    pub fn rows(&self, positions: &[usize], columns: Columns) -> Result<(), Failure> {
        let edges = Vec::from_iter(positions.iter().map(|&position| self.block.edges[position]));
        let is_in_graph = |edge: &Edge| {
            self.here.in_graph.get(edge.here as usize) & self.there.in_graph.get(edge.there as usize)
        };
        let mut passes = Vec::from_iter(edges.iter().map(is_in_graph));
        if let Some(filter) = &self.rows.filter {
            let verdicts = self.numbers(self.rows.roles.len(), true, &edges, columns, filter)?;
            for (passes, verdict) in passes.iter_mut().zip(verdicts) {
                if *passes && verdict == Number::OVERFLOWED {
                    return Err(Failure::Reason(phantom_filter::Error::overflow().in_measure(filter)));
                }
                *passes &= verdict == Number::of(1.0);
            }
        }
        if self.rows.by_neighbour {
            let passing = positions.iter().zip(passes).filter(|&(_, passes)| passes);
            passing.for_each(|(&position, _)| self.block.has_passed[position].store(true, Relaxed));
            return Ok(());
        }
        (0..self.rows.roles.len()).try_for_each(|role| self.add(role, &edges, &passes, columns))
    }

    /// Counts the neighbours at one or more edges, once all the block's rows have been taken in.
    pub fn neighbours(&self, positions: &[usize]) -> Result<(), Failure> {
        let edges = Vec::from_iter(positions.iter().map(|&position| self.block.edges[position]));
        (0..self.rows.roles.len()).try_for_each(|role| {
            // In its second role, a vertex has already counted a neighbour that is joined to it both ways.
            let counts = |(passes, has_twin): (bool, bool)| passes && (role == 0 || !has_twin);
            let passes =
                Vec::from_iter(positions.iter().map(|&position| counts(self.block.passes(position))));
            self.add(role, &edges, &passes, &|_| unreachable!("a neighbour has no edge column"))
        })
    }

    /// Adds the rows that pass to the totals of the end that has a role.
    fn add(&self, role: usize, edges: &[Edge], passes: &[bool], columns: Columns) -> Result<(), Failure> {
        let is_source = self.rows.roles[role];
        let numbers = self.numbers(role, is_source, edges, columns, &self.measure.text)?;
        let passing =
            || edges.iter().zip(&numbers).zip(passes).filter(|&(_, &passes)| passes).map(|(row, _)| row);
        let is_bad = |number: Number| {
            number != Number::OVERFLOWED && !number.get().is_some_and(|it| (0.0..f64::INFINITY).contains(&it))
        };
        if self.measure.purpose == Purpose::Weight
            && let Some((edge, _)) = passing().find(|&(_, &number)| is_bad(number))
        {
            let (here, there) =
                ((self.holder, edge.here), (self.block.other, self.block.ends[edge.there as usize]));
            return Err(Failure::BadWeight(if edge.leaves_here { [here, there] } else { [there, here] }));
        }
        let with_extremes = self.rows.functions.iter().any(|function| function.needs_extremes());
        for (totals, is_here) in [(&self.block.totals, false), (self.totals, true)] {
            let own = passing().filter(|(edge, _)| (edge.leaves_here == is_source) == is_here);
            let own = Vec::from_iter(
                own.map(|(edge, &number)| (if is_here { edge.here } else { edge.there }, number)),
            );
            let mut totals = totals.lock();
            for (vertex, number) in own {
                totals[vertex as usize] = totals[vertex as usize].plus(Totals::of(&[number], with_extremes));
            }
        }
        Ok(())
    }

    /// One of the measure's parts at each of some edges, whose own end is the source or else the target.
    fn numbers(
        &self,
        part: usize,
        is_source: bool,
        edges: &[Edge],
        columns: Columns,
        text: &str,
    ) -> Result<Vec<Number>, Failure> {
        let (here, there) = (&self.here.records[part], &self.there.records[part]);
        let records = End::BOTH.map(|end| {
            let record = |edge: &Edge| match (edge.leaves_here == is_source) == (end == End::Own) {
                true => here.record(end, edge.here as usize),
                false => there.record(end, edge.there as usize),
            };
            let edges = if here.widths[end as usize] == 0 { &[] } else { edges };
            Vec::from_iter(edges.iter().flat_map(record).copied())
        });
        let numbers = self.combiners[part].numbers([&records[0], &records[1]], edges.len(), columns);
        numbers.map_err(|error| Failure::Reason(error.in_measure(text)))
    }
}
