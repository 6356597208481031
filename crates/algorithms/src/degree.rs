//! Each vertex's numbers of distinct neighbours and of rows, in and out, and with a `weight` its sums. With sources, only those have a row.

use phantom_engine::{Direction, Error, Graph, Members, Output, Result};
use phantom_format::jobs::{Cell, Function, Measure, OverRows, Purpose};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources};
use crate::values::{LACKS_ROWS, cells_of, column_of};

const COLUMNS: [&str; 6] = ["in_degree", "out_degree", "in_rows", "out_rows", "in_sum", "out_sum"];
/// Those of a measure with a weight. Any other has only the first.
const FUNCTIONS: [Function; 2] = [Function::CountRows, Function::Total];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Degrees {
    weight: Option<String>,
}

impl Algorithm for Degrees {
    const SOURCES: Sources = Sources::Optional;

    fn columns(&self) -> &'static [&'static str] {
        if self.weight.is_some() { &COLUMNS } else { COLUMNS.split_at(4).0 }
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let lacks_rows = graph.lacks_rows();
        if lacks_rows && self.weight.is_some() {
            return Err(Error::Failed(LACKS_ROWS.into()));
        }
        if graph.reads_stored_rows() {
            let readings = [0, 1, 2, 3, 2, 3].map(|measure| graph.readings(measure));
            let column = |members: Members, at: usize| {
                let function = FUNCTIONS[at / 4];
                let record = readings[at].in_shard(members);
                let numbers = function.gives(readings[at].numbers());
                let mut cells =
                    cells_of(&members.indices(), function, &FUNCTIONS, |index, word| record(index)[word]);
                if lacks_rows && at >= 2 {
                    cells.fill(numbers.null_and_overflow()[0]);
                }
                column_of(COLUMNS[at], numbers, &cells)
            };
            let columns = self.columns().len();
            let row_bytes = size_of::<u64>() * columns + 2 * size_of::<Cell>();
            let rows = graph.sources();
            return graph.output_columns(&rows, columns, row_bytes, column).await;
        }
        let in_degree = graph.degrees(Direction::In).await?;
        let out_degree = graph.degrees(Direction::Out).await?;
        // If no row was merged, there are as many rows as neighbours.
        let rows = |neighbours| (!lacks_rows).then_some(neighbours);
        Ok(graph.output(&graph.vertices(), |v| {
            (in_degree.get(v), out_degree.get(v), rows(in_degree.get(v)), rows(out_degree.get(v)))
        }))
    }

    fn row_measures(&self) -> Vec<Measure> {
        let measure = |(by_neighbour, is_source): (bool, bool)| {
            let weight = self.weight.clone().filter(|_| !by_neighbour);
            let functions = FUNCTIONS[..1 + usize::from(weight.is_some())].to_vec();
            Measure {
                purpose: if weight.is_some() { Purpose::Weight } else { Purpose::Presence },
                text: weight.unwrap_or_else(|| "0".into()),
                is_of_edges: true,
                rows: Some(OverRows { roles: vec![is_source], by_neighbour, filter: None, functions }),
            }
        };
        [(true, false), (true, true), (false, false), (false, true)].map(measure).into()
    }

    fn needs_stored_rows(&self, snapshot_has_edge_columns: bool) -> bool {
        snapshot_has_edge_columns || self.weight.is_some()
    }

    fn sweeps(&self, _: usize) -> f64 {
        2.0
    }
}
