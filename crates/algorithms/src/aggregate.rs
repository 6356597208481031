//! SQL's aggregate functions over each vertex's edges or neighbours, of expressions that read the columns of both ends.
//!
//! It is a join of the edges with the vertices, grouped by one end. Each distinct expression takes one superstep.
//! A job that needs more of the edges than their ends is given its totals ready made, from the stored rows. So is
//! one with sources, which alone have a row.

use phantom_engine::{Direction, EdgeRuns, Error, Graph, Needs, Over, Result};
use phantom_filter::Quantity;
use phantom_format::jobs::{Measure, Numbers, OverRows, Packed, Totals};
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Sources};
use crate::values::{LACKS_ROWS, Values};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    values: Values,
    #[serde(default)]
    direction: Direction,
    /// By default it is the rows that the snapshot has, of which there is one for each edge if it keeps no edge column.
    over: Option<Over>,
}

impl SharedAlgorithm for Aggregate {
    const SOURCES: Sources = Sources::Optional;
    const HAS_CHOSEN_COLUMNS: bool = true;
    const LANES: usize = 1;
    const IS_DENSE: bool = true;

    fn columns(&self) -> &'static [&'static str] {
        &[]
    }

    fn check_types(&self, types: &[Option<Numbers>]) -> Result<(), String> {
        self.values.check_types(types)
    }

    fn chosen_columns(&self) -> Vec<String> {
        self.values.names()
    }

    fn measures(&self) -> Vec<Measure> {
        self.values.measures(true)
    }

    fn row_measures(&self) -> Vec<Measure> {
        let over_rows = |(number, measure): (usize, Measure)| {
            let rows = OverRows {
                roles: match self.direction {
                    Direction::Out => vec![true],
                    Direction::In => vec![false],
                    Direction::Both => vec![true, false],
                },
                by_neighbour: self.over == Some(Over::Neighbours),
                filter: None,
                functions: self.values.functions_of(number).to_vec(),
            };
            Measure { rows: Some(rows), ..measure }
        };
        self.measures().into_iter().enumerate().map(over_rows).collect()
    }

    fn needs_stored_rows(&self, snapshot_has_edge_columns: bool) -> bool {
        snapshot_has_edge_columns && self.over != Some(Over::Neighbours)
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        let [job] = jobs else { unreachable!("it has one lane") };
        match job.values.has_wide_totals() {
            true => job.run_in::<{ Totals::WIDE }>(graph).await,
            false => job.run_in::<{ Totals::NARROW }>(graph).await,
        }
    }

    fn needs(jobs: &[Planned<Self>], _: usize) -> Needs {
        let job = &jobs[0].job;
        let words = job.measures().iter().map(Measure::most_words).max().unwrap_or(0);
        job.values.needs(match job.values.has_wide_totals() {
            true => Needs::of_gathering::<Packed<{ Totals::WIDE }>>(words),
            false => Needs::of_gathering::<Packed<{ Totals::NARROW }>>(words),
        })
    }

    fn sweeps(&self, _: usize) -> f64 {
        let flows = if self.direction == Direction::Both { 2.0 } else { 1.0 };
        2.0 + 3.0 * flows * self.values.count_measures() as f64
    }
}

impl Aggregate {
    /// Runs it with totals of so many words.
    async fn run_in<const WORDS: usize>(&self, graph: &mut Graph) -> Result<()> {
        let Self { values, direction, over } = self;
        if graph.lacks_rows() && *over == Some(Over::Rows) && values.counts_repeats() {
            return Err(Error::Failed(format!(
                r#"{LACKS_ROWS}, or give "over": "neighbours" to take each once"#
            )));
        }
        if graph.reads_stored_rows() {
            let output = values.output_readings(graph).await?;
            graph.answer(0, output).await;
            return Ok(());
        }
        let vertices = graph.vertices();
        let mut kept = Vec::new();
        for (number, measure) in self.measures().iter().enumerate() {
            if !graph.is_open(0) {
                return Ok(());
            }
            let readings = graph.readings(number);
            // A node that has no shard has no edge to evaluate.
            let combiner = readings.0.first().map(|shard| Quantity::parse(measure)?.combiner(shard, &[]));
            let combiner =
                combiner.transpose().map_err(|error| Error::Failed(error.in_measure(&measure.text)))?;
            let (kind, width) = (values.fold(number, &readings), readings.numbers().words());
            let fold = |EdgeRuns { records, ends }: EdgeRuns, totals: &mut Vec<Packed<WORDS>>| {
                let (Some(combiner), Some(&edges)) = (&combiner, ends.last()) else { return };
                let numbers =
                    combiner.numbers(records, edges as usize, |_| unreachable!("it has no edge column"));
                let numbers = numbers.expect("only an edge column can fail");
                let mut start = 0;
                let runs = ends.iter().map(|&end| std::mem::replace(&mut start, end as usize)..end as usize);
                totals.extend(
                    runs.map(|run| {
                        Packed::from(Totals::of(kind, &numbers[width * run.start..width * run.end]))
                    }),
                );
            };
            let totals = graph.gather(*direction, over.unwrap_or_default(), &readings, fold).await?;
            kept.push(values.finish(graph, number, &vertices, &totals).await?);
        }
        let output = values.output(graph, &vertices, &kept, None).await?;
        graph.answer(0, output).await;
        Ok(())
    }
}
