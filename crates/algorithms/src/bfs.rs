//! Breadth-first search: each reached vertex's distance to the nearest source, and with `paths` its parent.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Direction, Graph, Key, Levels, Merge, Output, Result, Search, Vertices};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources};
use crate::deep;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bfs {
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    paths: bool,
}

impl Algorithm for Bfs {
    const SOURCES: Sources = Sources::Required;

    fn columns(&self) -> &'static [&'static str] {
        if self.paths { &["distance", "parent"] } else { &["distance"] }
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let sources = graph.sources();
        let mut distance = graph.levels();
        graph.add_level(&mut distance, &sources);

        let mut search = Search::new(graph, &sources, self.direction);
        while Some(search.depth()) != self.max_depth {
            if !self.paths && search.is_too_deep(graph, self.max_depth).await? {
                drop(search);
                return self.by_cascades(graph, &sources).await;
            }
            if !search.advance(graph).await? {
                break;
            }
            graph.add_level(&mut distance, search.frontier());
        }
        if self.paths {
            drop(search);
            return self.with_parents(graph, &distance).await;
        }
        Ok(graph.output(distance.members(), |v| distance.get(v)))
    }

    fn sweeps(&self, _: usize) -> f64 {
        // A skewed graph is mostly reached within four hops, and a bottom-up step leaves most rows early.
        let search = match self.max_depth {
            Some(..=2) => 0.02,
            Some(3) => 0.2,
            _ => 0.5,
        };
        if self.paths { 4.0 * search } else { search }
    }
}

impl Bfs {
    async fn by_cascades(&self, graph: &mut Graph, sources: &Vertices) -> Result<Output> {
        let distance = deep::distances::<u32>(graph, sources, self.direction, self.max_depth).await?;
        let reached = graph.filter(&graph.vertices(), |v| distance.get(v) != deep::UNREACHED);
        Ok(graph.output(&reached, |v| distance.get(v)))
    }

    /// Finds all parents in one more superstep, so that the search itself still takes one bit a message. Of a vertex's
    /// neighbours, none is more than one step nearer, so the nearest with the smallest id is its parent.
    async fn with_parents(&self, graph: &mut Graph, distance: &Levels) -> Result<Output> {
        let reached = distance.members();
        let offers = graph.mailbox();
        graph.vertex_map(reached, |v| {
            let distance = distance.get(v);
            if Some(u64::from(distance)) != self.max_depth {
                offers.send(v, Parent { distance, key: v.key() });
            }
        });
        graph.edge_map(self.direction, &offers, reached).await?;
        Ok(graph.output(reached, |v| {
            let distance = distance.get(v);
            (distance, (distance > 0).then(|| Key(offers.received(v).key)))
        }))
    }
}

/// A vertex that offers to be its neighbours' parent. The nearest wins, and then the one with the smallest id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
struct Parent {
    distance: u32,
    key: i64,
}

impl Merge for Parent {
    const NOTHING: Self = Self { distance: u32::MAX, key: i64::MAX };

    fn merge(self, other: Self) -> Self {
        self.min(other)
    }
}
