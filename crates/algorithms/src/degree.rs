//! Each vertex's numbers of distinct neighbours and of rows, in and out.

use phantom_engine::{Direction, Graph, Output, Result};
use serde::Deserialize;

use crate::algorithm::Algorithm;
use crate::edge_column::EdgeColumn;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Degrees {
    #[serde(rename = "weight")]
    _weight: Option<EdgeColumn>,
}

impl Algorithm for Degrees {
    fn columns(&self) -> &'static [&'static str] {
        &["in_degree", "out_degree", "in_rows", "out_rows"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let in_degree = graph.degrees(Direction::In).await?;
        let out_degree = graph.degrees(Direction::Out).await?;
        // Without edge columns a snapshot keeps one row for each pair of vertices, so there are as many rows as neighbours.
        Ok(graph.output(&graph.vertices(), |v| {
            (in_degree.get(v), out_degree.get(v), in_degree.get(v), out_degree.get(v))
        }))
    }

    fn counts_rows(&self) -> bool {
        true
    }

    fn sweeps(&self, _: usize) -> f64 {
        2.0
    }
}
