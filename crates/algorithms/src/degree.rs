//! Each vertex's numbers of distinct neighbours and of rows, in and out, and with a `weight` its sums.

use phantom_engine::{Direction, Graph, Output, Result};
use phantom_format::jobs::{Function, Measure, Number, Numbers, OverRows, Purpose};
use serde::Deserialize;

use crate::algorithm::Algorithm;

const COLUMNS: [&str; 6] = ["in_degree", "out_degree", "in_rows", "out_rows", "in_sum", "out_sum"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Degrees {
    weight: Option<String>,
}

impl Algorithm for Degrees {
    fn columns(&self) -> &'static [&'static str] {
        if self.weight.is_some() { &COLUMNS } else { COLUMNS.split_at(4).0 }
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        if graph.reads_stored_rows() {
            // The sums are the second functions of the measures of rows.
            let places = [(0, 0), (1, 0), (2, 0), (3, 0), (2, 1), (3, 1)];
            let kinds = places.map(|(_, word)| if word == 0 { Numbers::Counts } else { Numbers::Floats });
            let places = places.map(|(measure, word)| (graph.readings(measure), word));
            let kinds = &kinds[..self.columns().len()];
            return Ok(graph.output_numbers(&graph.vertices(), kinds, |v, column| {
                Number(places[column].0.of(v)[places[column].1])
            }));
        }
        let in_degree = graph.degrees(Direction::In).await?;
        let out_degree = graph.degrees(Direction::Out).await?;
        // Without edge columns a snapshot keeps one row for each pair of vertices, so there are as many rows as neighbours.
        Ok(graph.output(&graph.vertices(), |v| {
            (in_degree.get(v), out_degree.get(v), in_degree.get(v), out_degree.get(v))
        }))
    }

    fn row_measures(&self) -> Vec<Measure> {
        let measure = |(by_neighbour, is_source): (bool, bool)| {
            let weight = self.weight.clone().filter(|_| !by_neighbour);
            let functions =
                [Function::CountRows].into_iter().chain(weight.as_ref().map(|_| Function::Total)).collect();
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
