//! Breadth-first search: each reached vertex's distance to the nearest source, and with `paths` its parent.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Cost, Direction, Extent, Graph, Key, Levels, Merge, Narrowing, Needs, Output, OutputRow, Result,
    Searched, Searches, Start, ones,
};
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Sources, kept};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bfs {
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    paths: bool,
}

impl SharedAlgorithm for Bfs {
    const SOURCES: Sources = Sources::Required;
    const LANES: usize = Searches::LANES;

    fn columns(&self) -> &'static [&'static str] {
        if self.paths { &["distance", "parent"] } else { &["distance"] }
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        while graph.open_jobs() != 0 {
            // If they cannot all run at once, no short search waits for a deep one.
            let mut waiting: Vec<usize> = ones(graph.open_jobs()).collect();
            waiting.sort_by_key(|&job| jobs[job].depth());
            waiting.truncate(graph.width());
            let starts = waiting.into_iter().map(|job| jobs[job].start(job, graph)).collect();
            let mut searches = Searches::new(graph, starts);
            while !searches.is_empty() {
                for Searched { job, levels, .. } in searches.advance(graph).await? {
                    let output = match jobs[job].paths {
                        true => jobs[job].with_parents(job, graph, &levels).await?,
                        false => graph.output_distances(&levels),
                    };
                    graph.answer(job, output).await;
                }
            }
        }
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs {
        needs(jobs, width, Narrowing::NONE)
    }

    fn narrowed_needs(jobs: &[Planned<Self>], width: usize, narrowing: Narrowing) -> Option<Needs> {
        Some(needs(jobs, width, narrowing))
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

fn needs(jobs: &[Planned<Bfs>], width: usize, narrowing: Narrowing) -> Needs {
    // Failed or withdrawn jobs may bring any others together, so the deepest are reserved for.
    let mut depths: Vec<u64> = kept(jobs, narrowing).map(|it| it.job.depth()).collect();
    depths.sort_unstable();
    let searches = Searches::needs(depths.into_iter().rev().take(width).map(Extent::Hops));
    // A pass may have been saved while it found the parents of a job that is now left out.
    if !jobs.iter().any(|it| it.job.paths) {
        return Needs { row_bytes: u32::PACKED_BYTES, ..searches };
    }
    let state = searches.state + Cost::of_mailbox::<Parent>();
    Needs { state, row_bytes: <(u32, Option<Key>)>::PACKED_BYTES, ..searches }
}

impl Bfs {
    fn depth(&self) -> u64 {
        self.max_depth.unwrap_or(u64::MAX)
    }

    fn start(&self, job: usize, graph: &mut Graph) -> Start {
        let sources = graph.sources_of(job);
        Start {
            job,
            within: graph.vertices_of(job),
            sources,
            direction: self.direction,
            extent: Extent::Hops(self.depth()),
        }
    }

    /// Finds all parents in one more superstep, so that the search itself still takes one bit a message. Of a vertex's
    /// neighbours, none is more than one step nearer, so the nearest with the smallest id is its parent.
    async fn with_parents(&self, job: usize, graph: &mut Graph, distance: &Levels) -> Result<Output> {
        graph.enter(job);
        let reached = distance.members();
        let offers = graph.mailbox();
        graph.vertex_map(reached, |v| {
            let distance = distance.get(v);
            if u64::from(distance) < self.depth() {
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
