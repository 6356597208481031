//! Breadth-first search: each reached vertex's distance to the nearest source.

use phantom_engine::{Direction, Graph, Output, Result, Search};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bfs {
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
}

impl Algorithm for Bfs {
    const SOURCES: Sources = Sources::Required;

    fn columns(&self) -> &'static [&'static str] {
        &["distance"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let sources = graph.sources();
        let mut distance = graph.levels();
        graph.add_level(&mut distance, &sources);

        let mut search = Search::new(graph, &sources, self.direction);
        while Some(search.depth()) != self.max_depth && search.advance(graph).await? {
            graph.add_level(&mut distance, search.frontier());
        }
        Ok(graph.output(distance.members(), |v| distance.get(v)))
    }

    fn sweeps(&self, _: usize) -> f64 {
        // A skewed graph is mostly reached within four hops, and a bottom-up step leaves most rows early.
        match self.max_depth {
            Some(..=2) => 0.02,
            Some(3) => 0.2,
            _ => 0.5,
        }
    }

    fn is_alike(&self, other: &Self) -> bool {
        self.direction == other.direction
    }
}
