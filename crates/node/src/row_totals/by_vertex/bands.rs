//! Folds the rows of some vertices of one band. Each vertex's rows are a *run* of one list, so its totals are made in one go.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use phantom_filter::{Combiner, Quantity};
use phantom_format::columns::Field;
use phantom_format::jobs::{End, Fold, Function, Measure, Measured, Numbers, Purpose, Totals};
use phantom_layout::{Address, Band, Timelines};
use phantom_runtime::memory::has_to_spare;

use super::Task;
use super::far::FarRecords;
use crate::timelines::Sieve;

/// So many rows are evaluated together, which a core's own cache holds, and whose plain sum loses little.
const ROWS_AT_ONCE: usize = 4096;

/// About what a row takes while its band is folded.
const ROW_BYTES: usize = 56;

/// One measure on one side of its vertices.
pub struct Role {
    measure: usize,
    side: usize,
    combiner: Combiner,
    /// The edge columns that it reads, each with its position.
    columns: Vec<(String, usize)>,
    numbers: Numbers,
}

impl Role {
    /// One for each of the measures' `parts`, given their `records` by shard. There are none on a node that has no shard.
    pub fn of_all(
        measures: &[Measure],
        parts: &[(Quantity, Measure)],
        records: &[Vec<Arc<Measured>>],
        fields: &[Field],
    ) -> Option<Vec<Self>> {
        let rows = measures.iter().flat_map(|measure| &measure.rows).enumerate();
        let sides = rows
            .flat_map(|(at, rows)| rows.roles.iter().map(move |&is_source| (at, usize::from(!is_source))));
        let samples = records.iter().filter_map(|shards| shards.first());
        let role = |(((measure, side), (quantity, _)), sample): ((_, &(Quantity, _)), &Arc<Measured>)| {
            let place =
                |name: String| Some(fields.iter().position(|field| field.name == name)?).map(|at| (name, at));
            let columns = quantity.edge_columns_in(fields).into_iter().map(place).collect::<Option<_>>()?;
            let combiner = quantity.combiner(sample, fields).ok()?;
            Some(Self { measure, side, combiner, columns, numbers: sample.numbers })
        };
        sides.zip(parts).zip(samples).map(role).collect()
    }
}

/// Any number of threads may use it at once.
pub struct BandFolder<'a> {
    pub measures: &'a [Measure],
    /// By part, as the records are.
    pub roles: Vec<Role>,
    /// Whether a far end may be outside the job's graph.
    pub has_where: bool,
    pub sieve: &'a Sieve,
    /// By part and by local shard.
    pub records: &'a [Vec<Arc<Measured>>],
    pub far: &'a FarRecords,
}

/// Some rows of a task's vertices, run after run.
#[derive(Default)]
struct Runs {
    /// Where each vertex's run ends.
    ends: Vec<usize>,
    /// Their positions in the band. A list of neighbours has none.
    positions: Vec<u32>,
    /// The positions of their far ends, if those are known.
    far: Vec<u32>,
}

impl Runs {
    fn of(&self, vertex: usize) -> Range<usize> {
        vertex.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[vertex]
    }

    /// Leaves out the rows that fail a test, which is given the number of each, and the position of its far end if that is known.
    fn retain(&mut self, passes: impl Fn(usize, u32) -> bool) {
        let (mut start, mut kept) = (0, 0);
        for end in &mut self.ends {
            // Which rows pass is too random for a branch.
            for row in std::mem::replace(&mut start, *end)..*end {
                self.positions[kept] = self.positions[row];
                let far = self.far.get(row).copied().unwrap_or(0);
                if let Some(place) = self.far.get_mut(kept) {
                    *place = far;
                }
                kept += usize::from(passes(row, far));
            }
            *end = kept;
        }
        self.positions.truncate(kept);
        self.far.truncate(kept);
    }
}

impl BandFolder<'_> {
    /// The type of a measure's values.
    pub fn numbers_of(&self, measure: usize) -> Numbers {
        self.roles.iter().find(|role| role.measure == measure).map(|role| role.numbers).unwrap_or_default()
    }

    /// The words of a measure's functions at a vertex that has no row.
    pub fn words_of_none(&self, measure: usize) -> Vec<u64> {
        let functions = self.measures[measure].rows.as_ref().map_or(&[][..], |rows| &rows.functions);
        words_of(functions, &[Totals::NOTHING], self.numbers_of(measure))
    }

    /// By measure, the words of each function at each of the task's vertices, unless a row has a flaw or there is no room.
    pub fn fold(&self, timelines: &Timelines, task: &Task) -> Option<Vec<Vec<u64>>> {
        let band = &timelines.bands()[task.band];
        let sides = [self.passing(band, &task.lists[0])?, self.passing(band, &task.lists[1])?];
        let fold_measure = |(at, measure): (usize, &Measure)| {
            let (rows, numbers) = (measure.rows.as_ref()?, self.numbers_of(at));
            let mut totals = vec![Totals::of(Fold::of(measure.purpose, numbers), &[]); task.indices.len()];
            let mut roles = self.roles.iter().enumerate().filter(|(_, role)| role.measure == at);
            let mut add = |part: usize, runs: &Runs| match is_count_of_rows(measure) {
                true => {
                    let counts = (0..totals.len()).map(|vertex| runs.of(vertex).len() as u64);
                    totals
                        .iter_mut()
                        .zip(counts)
                        .for_each(|(all, more)| *all = Totals::of_zeros(all.rows() + more));
                    Some(())
                }
                false => self.add(part, band, task, runs, &mut totals),
            };
            if rows.by_neighbour {
                let runs = Vec::from_iter(roles.clone().map(|(_, role)| &sides[role.side]));
                let own = |vertex: usize| timelines.address(task.indices[vertex]);
                add(roles.next()?.0, &self.neighbours(band, &runs, own))?;
            } else {
                roles.try_for_each(|(part, role)| add(part, &sides[role.side]))?;
            }
            Some(words_of(&rows.functions, &totals, numbers))
        };
        self.measures.iter().enumerate().map(fold_measure).collect()
    }

    /// The rows in some lists that pass the filter, and lead to the job's graph.
    fn passing(&self, band: &Band, lists: &[Range<u32>]) -> Option<Runs> {
        let count: usize = lists.iter().map(ExactSizeIterator::len).sum();
        if !has_to_spare(ROW_BYTES * count) {
            return None;
        }
        let mut runs = Runs { positions: Vec::with_capacity(count), ..Runs::default() };
        for rows in lists {
            runs.positions.extend(rows.clone());
            runs.ends.push(runs.positions.len());
        }
        if !self.sieve.passes_all_in_time {
            let mut passing = Vec::new();
            for positions in runs.positions.chunks(ROWS_AT_ONCE) {
                passing.extend_from_slice(self.sieve.test(band, positions)?.passing.words());
            }
            runs.retain(|row, _| passing[row / 64] >> (row % 64) & 1 == 1);
        }
        if self.far.are_known() {
            runs.far = band.map_far_ends(&runs.positions, |far| self.far.position(far));
        }
        if self.has_where {
            runs.retain(|_, far| self.far.in_graph[far as usize]);
        }
        Some(runs)
    }

    /// One entry for each distinct far end of a vertex's rows in any of some lists, other than its `own` address.
    fn neighbours(&self, band: &Band, lists: &[&Runs], own: impl Fn(usize) -> Address) -> Runs {
        const EMPTY: u64 = u64::MAX;
        let far_ends = Vec::from_iter(lists.iter().map(|list| band.far_ends(&list.positions)));
        let mut distinct = vec![0; far_ends.iter().map(Vec::len).sum()];
        let mut ends = Vec::new();
        let mut count = 0;
        // The far ends of one vertex, by linear probing, and the places that they have taken. It is so empty that few collide.
        let mut seen = Vec::new();
        let mut places = Vec::new();
        for vertex in 0..lists[0].ends.len() {
            let rows: usize = lists.iter().map(|list| list.of(vertex).len()).sum();
            let size = (rows + rows / 4).max((32 * rows).min(4 * ROWS_AT_ONCE)).next_power_of_two();
            seen.resize(seen.len().max(size), EMPTY);
            places.clear();
            let own = own(vertex);
            for (list, far_ends) in lists.iter().zip(&far_ends) {
                places.extend(list.of(vertex).filter(|&row| far_ends[row] != own).map(|row| {
                    let Address(far) = far_ends[row];
                    let mut place =
                        ((far ^ far >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize & (size - 1);
                    while (seen[place] != EMPTY) & (seen[place] != far) {
                        place = (place + 1) & (size - 1);
                    }
                    distinct[count] = list.far.get(row).copied().unwrap_or(0);
                    count += usize::from(std::mem::replace(&mut seen[place], far) == EMPTY);
                    place as u32
                }));
            }
            places.iter().for_each(|&place| seen[place as usize] = EMPTY);
            ends.push(count);
        }
        distinct.truncate(if self.far.are_known() { count } else { 0 });
        Runs { ends, positions: Vec::new(), far: distinct }
    }

    /// Adds the values of one part in some rows to the totals of their vertices.
    fn add(&self, part: usize, band: &Band, task: &Task, runs: &Runs, totals: &mut [Totals]) -> Option<()> {
        let Role { measure, combiner, columns, numbers, .. } = &self.roles[part];
        let purpose = self.measures[*measure].purpose;
        let (fold, width) = (Fold::of(purpose, *numbers), numbers.words());
        let own_records = &self.records[part][task.shard];
        let count = runs.ends.last().copied().unwrap_or(0);
        for first in (0..count).step_by(ROWS_AT_ONCE) {
            let rows = first..count.min(first + ROWS_AT_ONCE);
            // Each vertex that has some of those rows, with their places among them.
            let vertices = runs.ends.partition_point(|&end| end <= first)
                ..runs.ends.partition_point(|&end| end < rows.end) + 1;
            let parts = vertices.map(|vertex| {
                let Range { start, end } = runs.of(vertex);
                (vertex, start.max(first) - first..end.min(rows.end) - first)
            });
            let mut own = Vec::new();
            for (vertex, places) in parts.clone().filter(|_| own_records.widths[End::Own as usize] > 0) {
                match own_records.record(End::Own, task.indices[vertex] as usize) {
                    &[word] => own.extend(std::iter::repeat_n(word, places.len())),
                    &[low, high] => own.extend(std::iter::repeat_n([low, high], places.len()).flatten()),
                    record => places.for_each(|_| own.extend_from_slice(record)),
                }
            }
            let other = self.far.records.get(part).map(|it| it.pick(End::Other, &runs.far[rows.clone()]));
            let column = |(name, at): &'_ (String, usize)| {
                (name.clone(), band.column(*at, &runs.positions[rows.clone()]))
            };
            let columns = BTreeMap::from_iter(columns.iter().map(column));
            let terms = combiner
                .numbers([&own, &other.unwrap_or_default()], rows.len(), |name| &columns[name])
                .ok()?;
            if numbers.has_overflow(&terms)
                || (purpose == Purpose::Weight && numbers.first_bad_weight(&terms).is_some())
            {
                return None;
            }
            for (vertex, places) in parts.filter(|(_, places)| !places.is_empty()) {
                let more = Totals::of(fold, &terms[width * places.start..width * places.end]);
                let totals = &mut totals[vertex];
                *totals = if totals.rows() == 0 { more } else { totals.plus(more) };
            }
        }
        Some(())
    }
}

/// Whether a measure only counts rows or neighbours, whatever their values.
fn is_count_of_rows(measure: &Measure) -> bool {
    measure.text == "0"
        && measure.rows.iter().flat_map(|rows| &rows.functions).all(|&it| it == Function::CountRows)
}

/// The words of some functions, for each of some totals in turn.
fn words_of(functions: &[Function], totals: &[Totals], numbers: Numbers) -> Vec<u64> {
    let width = Function::words_of(functions);
    let mut words = vec![0; width * totals.len()];
    let mut first = 0;
    for function in functions {
        for (&totals, record) in totals.iter().zip(words.chunks_exact_mut(width)) {
            let [low, high] = function.of(totals, numbers);
            record[first + function.words() - 1] = high;
            record[first] = low;
        }
        first += function.words();
    }
    words
}
