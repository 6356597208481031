//! Folds the rows of a span into totals for the vertices at both ends.
//!
//! A few thousand rows at a time are sifted, and then parted by which way they run. So an expression is evaluated only where it
//! counts, and each loop reads and writes the vertices of one shard.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use phantom_filter::{Combiner, Error, Quantity};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{ShardId, Span};
use phantom_format::jobs::{End, Measure, OverRows, Purpose};
use phantom_layout::EdgeOrder;

use super::ends::Ends;
use crate::edge_values::chunks::Stored;

/// So many rows are evaluated together, which a core's own cache holds.
const ROWS_AT_ONCE: usize = 8192;

/// The holder's side of a block, and the other shard's.
const HERE: usize = 0;
const THERE: usize = 1;

/// Why a job fails on some row.
pub enum Failure {
    Reason(String),
    /// The shard and the index of the source and of the target of a row whose weight is not allowed.
    BadWeight([(ShardId, u32); 2]),
}

/// One of the [parts](Measure::parts) of some measures.
pub struct Part {
    pub combiner: Combiner,
    /// The edge columns that it reads.
    pub columns: BTreeSet<String>,
    pub text: String,
}

impl Part {
    fn failure(&self, error: Error) -> Failure {
        Failure::Reason(error.in_measure(&self.text))
    }
}

/// What a measure counts once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Unit {
    Row,
    Edge,
    /// A pair of vertices, whichever ways they are joined.
    Link,
}

impl Unit {
    fn of(rows: &OverRows) -> Self {
        match (rows.by_neighbour, rows.roles.len()) {
            (false, _) => Self::Row,
            (true, 1) => Self::Edge,
            (true, _) => Self::Link,
        }
    }
}

/// An edge or a link of a block: its positions on both sides, and the side of an edge's source.
type Pair = ([u32; 2], u8);

type Columns<'a> = BTreeMap<&'a str, Column>;

/// Consecutive rows of a span.
struct Rows<'a> {
    /// By side, where the ends of the span's edges are.
    positions: [&'a [u32]; 2],
    /// The side of each edge's source.
    sources: &'a [u8],
    /// The edge of each row.
    edges: &'a [u32],
}

/// Some rows, of which those that leave the holder come first.
struct Parted {
    rows: Vec<u32>,
    /// By side.
    positions: [Vec<u32>; 2],
    leaving: usize,
}

impl Rows<'_> {
    #[inline]
    fn pair(&self, row: usize, unit: Unit) -> Pair {
        let edge = self.edges[row] as usize;
        let source = if unit == Unit::Link { 0 } else { self.sources[edge] };
        ([self.positions[HERE][edge], self.positions[THERE][edge]], source)
    }

    fn part(&self, rows: &[u32]) -> Parted {
        let [mut parted, mut here, mut there] = [(); 3].map(|()| vec![0; rows.len()]);
        let mut arriving = 0;
        for (seen, &row) in rows.iter().enumerate() {
            let (positions, source) = self.pair(row as usize, Unit::Row);
            arriving += usize::from(source);
            let at = std::hint::select_unpredictable(source == 0, seen, rows.len()) - arriving;
            parted[at] = row;
            [here[at], there[at]] = positions;
        }
        Parted { rows: parted, positions: [here, there], leaving: rows.len() - arriving }
    }
}

/// Any number of threads may use it at once.
pub struct Folder<'a> {
    pub measures: &'a [Measure],
    parts: Vec<Part>,
    /// For each part but the filter, the number of its measure, that one's unit, and whether its own end is the source.
    roles: Vec<(usize, Unit, bool)>,
    /// The pairs that have been counted, of those that may have rows in several spans.
    counted: Mutex<BTreeSet<([ShardId; 2], Unit, Pair)>>,
}

impl<'a> Folder<'a> {
    pub fn new(measures: &'a [Measure], parts: Vec<Part>) -> Self {
        let rows = measures.iter().flat_map(|measure| &measure.rows).enumerate();
        let roles =
            rows.flat_map(|(at, rows)| rows.roles.iter().map(move |&role| (at, Unit::of(rows), role)));
        Self { measures, parts, roles: roles.collect(), counted: Mutex::default() }
    }

    /// The edge columns that it reads.
    pub fn columns(&self) -> BTreeSet<&str> {
        self.parts.iter().flat_map(|part| &part.columns).map(String::as_str).collect()
    }

    /// Adds a span's rows to the totals of the vertices on both `sides`.
    pub fn fold(
        &self,
        order: &EdgeOrder,
        stored: &Stored,
        span: &Span,
        columns: &Columns,
        sides: [&Ends; 2],
    ) -> Result<(), Failure> {
        let (mut positions, sources) = stored.chunk.ends(span, order);
        sides[THERE].far.iter().for_each(|far| far.renumber(&mut positions[THERE]));
        let positions = positions.each_ref().map(Vec::as_slice);
        let outermost = [0, sources.len() - 1].map(|edge| positions.map(|it| it[edge]));
        let mut latest = BTreeMap::from_iter(self.roles.iter().map(|&(_, unit, _)| (unit, None)));
        let edges = stored.edge_positions(span);
        let is_within_shard = sides[HERE].shard == sides[THERE].shard;

        for (first, edges) in span.rows.clone().step_by(ROWS_AT_ONCE).zip(edges.chunks(ROWS_AT_ONCE)) {
            let rows = Rows { positions, sources: &sources, edges };
            let mut columns: Columns =
                columns.iter().map(|(&name, it)| (name, it.slice(first, edges.len()))).collect();
            let of_sources =
                sides[HERE].sources.as_ref().map(|_| self.keep_rows_of_sources(&rows, &mut columns, sides));
            let rows = Rows { edges: of_sources.as_deref().unwrap_or(edges), ..rows };
            if rows.edges.is_empty() {
                continue;
            }
            let passing = self.passing(&rows, &columns, sides)?;
            for (&unit, latest) in &mut latest {
                let is_new = |row: usize| {
                    let pair = rows.pair(row, unit);
                    // No vertex is its own neighbour.
                    if is_within_shard && pair.0[HERE] == pair.0[THERE] {
                        return false;
                    }
                    let is_first_here = latest.replace(pair) != Some(pair);
                    match (pair.0 == outermost[0] || pair.0 == outermost[1]) && is_first_here {
                        true => self.counted.lock().insert((sides.map(|it| it.shard), unit, pair)),
                        false => is_first_here,
                    }
                };
                let distinct = (unit != Unit::Row).then(|| sift(&passing, is_new));
                let parted = rows.part(distinct.as_ref().unwrap_or(&passing));
                for (source, run) in [(HERE, 0..parted.leaving), (THERE, parted.leaving..parted.rows.len())] {
                    let ends =
                        [source, 1 - source].map(|side| (sides[side], &parted.positions[side][run.clone()]));
                    self.add(unit, ends, &parted.rows[run], &columns)?;
                }
            }
        }
        Ok(())
    }

    /// Leaves in the columns only the rows that count at a source of the job, and gives their edges.
    fn keep_rows_of_sources(&self, rows: &Rows, columns: &mut Columns, sides: [&Ends; 2]) -> Vec<u32> {
        let counts = |row: usize| {
            let (positions, source) = rows.pair(row, Unit::Row);
            let mut own_sides =
                self.roles.iter().map(|&(.., is_source)| usize::from(source) ^ usize::from(!is_source));
            own_sides.any(|side| sides[side].has_row(positions[side]))
        };
        let kept = sift(&Vec::from_iter(0..rows.edges.len() as u32), counts);
        columns.values_mut().for_each(|column| *column = column.take_rows(&kept.clone().into()));
        kept.into_iter().map(|row| rows.edges[row as usize]).collect()
    }

    /// The numbers of those rows that pass the filter and have both ends in the job's graph.
    fn passing(&self, rows: &Rows, columns: &Columns, sides: [&Ends; 2]) -> Result<Vec<u32>, Failure> {
        let in_graph = sides.map(|ends| ends.in_graph.words());
        let is_in_graph = |row: usize| {
            let (positions, _) = rows.pair(row, Unit::Link);
            let has = |side: usize| in_graph[side][positions[side] as usize / 64] >> (positions[side] % 64);
            has(HERE) & has(THERE) & 1 == 1
        };
        let count = rows.edges.len();
        let passing = match self.parts.get(self.roles.len()) {
            None => Vec::from_iter(0..count as u32),
            Some(filter) => {
                let records = sides.map(|ends| &ends.records[self.roles.len()]);
                let [own, other] = End::BOTH.map(|end| {
                    let record = |row: usize| {
                        let (positions, source) = rows.pair(row, Unit::Row);
                        let side = usize::from(source) ^ end as usize;
                        records[side].record(end, positions[side] as usize)
                    };
                    let read = if records[HERE].widths[end as usize] == 0 { 0 } else { count };
                    Vec::from_iter((0..read).flat_map(record).copied())
                });
                let verdicts = filter.combiner.verdicts([&own, &other], count, |name| &columns[name]);
                let verdicts = verdicts.map_err(|error| filter.failure(error))?;
                if verdicts.overflowed.iter().flat_map(Bitmap::iter).any(is_in_graph) {
                    return Err(filter.failure(Error::overflow()));
                }
                members(&verdicts.passing)
            }
        };
        Ok(if sides.iter().all(|ends| ends.are_all_in_graph) { passing } else { sift(&passing, is_in_graph) })
    }

    /// Adds the `picked` rows to the measures of a unit. `ends` has their sources and then their targets, each with their positions.
    fn add(
        &self,
        unit: Unit,
        ends: [(&Ends, &[u32]); 2],
        picked: &[u32],
        columns: &Columns,
    ) -> Result<(), Failure> {
        let count = picked.len();
        if count == 0 {
            return Ok(());
        }
        let picked = picked.to_vec().into();
        let mut taken = Columns::new();
        for (number, &(measure, _, is_source)) in
            self.roles.iter().enumerate().filter(|(_, role)| role.1 == unit)
        {
            let part = &self.parts[number];
            for (&name, column) in columns.iter().filter(|(name, _)| part.columns.contains(**name)) {
                taken.entry(name).or_insert_with(|| column.take_rows(&picked));
            }
            let at = |end: End| &ends[end as usize ^ usize::from(!is_source)];
            let [own, other] = End::BOTH.map(|end| at(end).0.records[number].pick(end, at(end).1));
            let numbers = part.combiner.numbers([&own, &other], count, |name| &taken[name]);
            let numbers = numbers.map_err(|error| part.failure(error))?;
            let Measure { text, purpose, .. } = &self.measures[measure];
            let of_type = at(End::Own).0.records[number].numbers;
            let (own, positions) = at(End::Own);
            let mut terms = numbers.chunks_exact(of_type.words()).zip(*positions);
            if of_type.has_overflow(&numbers)
                && terms.any(|(term, &at)| own.has_row(at) && of_type.has_overflow(term))
            {
                return Err(part.failure(Quantity::overflow_in(text, *purpose)));
            }
            if *purpose == Purpose::Weight
                && let Some(row) = of_type.first_bad_weight(&numbers)
            {
                return Err(Failure::BadWeight(ends.each_ref().map(|(ends, at)| ends.locate(at[row]))));
            }
            own.tallies[measure].lock().add(positions, &numbers);
        }
        Ok(())
    }
}

/// Those of some rows that pass a test, whose outcome is too random for a branch.
#[inline]
fn sift(rows: &[u32], mut passes: impl FnMut(usize) -> bool) -> Vec<u32> {
    let mut kept = vec![0; rows.len()];
    let mut count = 0;
    for &row in rows {
        kept[count] = row;
        count += usize::from(passes(row as usize));
    }
    kept.truncate(count);
    kept
}

fn members(set: &Bitmap) -> Vec<u32> {
    let mut members = Vec::with_capacity(set.count());
    for (first, mut word) in (0..).step_by(64).zip(set.words().iter().copied()) {
        members.extend((0..word.count_ones()).map(|_| {
            let member = first + word.trailing_zeros();
            word &= word - 1;
            member
        }));
    }
    members
}
