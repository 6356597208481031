//! Breadth-first search: each reached vertex's distance to the nearest source, and with `paths` its parent.
//!
//! A search never enters a vertex at which paths stop. Those are reached afterwards, in the superstep that finds parents.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Cost, Direction, Extent, Graph, Key, Levels, Merge, Narrowing, Needs, Or, OutputRow, Result, Searched,
    Searches, Start, Stops, Vertex, Vertices, ones,
};
use phantom_format::jobs::Wanted;
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Sources, kept};
use crate::spread::Spread;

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
    const HAS_STOPS: bool = true;
    const LANES: usize = Searches::LANES;

    fn columns(&self) -> &'static [&'static str] {
        if self.paths { &["distance", "parent"] } else { &["distance"] }
    }

    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        has_edge_filter.then_some(Wanted::Presence)
    }

    fn spreads(&self) -> Vec<Spread> {
        vec![Spread::new(self.direction, self.max_depth)]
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
                    if jobs[job].paths || graph.stops_of(job).is_some() {
                        jobs[job].finish(job, graph, &levels).await?;
                    } else {
                        let output = graph.output_distances(&levels);
                        graph.answer(job, output).await;
                    }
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
    if !jobs.iter().any(|it| it.job.paths || it.has_stops) {
        return Needs { row_bytes: u32::PACKED_BYTES, ..searches };
    }
    // A search with stops has a set of the vertices that it may enter.
    let with_stops = jobs.iter().filter(|it| it.has_stops).count();
    let offers = Cost::of_mailbox::<Parent>();
    let offers = if jobs.iter().any(|it| it.has_edge_filter) { offers.with_stored_mirrors() } else { offers };
    let state = searches.state + offers + Cost::bits(2 + with_stops.min(width));
    Needs { state, row_bytes: <(u32, Option<Key>)>::PACKED_BYTES, ..searches }
}

impl Bfs {
    fn depth(&self) -> u64 {
        self.max_depth.unwrap_or(u64::MAX)
    }

    fn start(&self, job: usize, graph: &mut Graph) -> Start {
        let sources = graph.sources_of(job);
        let mut within = graph.vertices_of(job);
        if let Some(Stops { certain, doubtful }) = graph.stops_of(job) {
            let goes_on = |v: Vertex| sources.contains(v) || !(certain.contains(v) || doubtful.contains(v));
            within = Vertices::clone(&graph.filter(&within, goes_on));
        }
        Start { job, within, sources, direction: self.direction, extent: Extent::Hops(self.depth()) }
    }

    /// Answers a job after one more superstep, so that the search itself still takes one bit a message. Of a vertex's
    /// neighbours that paths go on from, none is more than one step nearer, so the nearest with the smallest id is its parent.
    async fn finish(&self, job: usize, graph: &mut Graph, levels: &Levels) -> Result<()> {
        graph.enter(job);
        let entered = levels.members();
        let offers = graph.mailbox();
        graph.vertex_map(entered, |v| {
            let distance = levels.get(v);
            if u64::from(distance) < self.depth() {
                offers.send(v, Parent { distance, key: v.key() });
            }
        });
        let stops = graph.stops_of(job);
        let stops_at = |v: Vertex| stops.iter().any(|it| it.certain.contains(v) || it.doubtful.contains(v));
        let targets =
            graph.filter(&graph.vertices(), |v| if entered.contains(v) { self.paths } else { stops_at(v) });
        match graph.has_edge_values() {
            true => graph.edge_map_with(self.direction, &offers, &targets, |offer, _| offer).await?,
            false => graph.edge_map(self.direction, &offers, &targets).await?,
        };
        let reached = graph.copy(entered);
        graph.for_each_received(&offers, |v, _| _ = targets.contains(v).then(|| reached.insert(v)));
        let distance =
            |v: Vertex| if entered.contains(v) { levels.get(v) } else { offers.received(v).distance + 1 };

        if let Some(Stops { doubtful, .. }) = &stops {
            let is_needed =
                |v: Vertex| reached.contains(v) && (1..self.depth()).contains(&distance(v).into());
            if graph.reduce(doubtful, |v| Or(u8::from(is_needed(v)))).await? != Or(0) {
                graph.fail(job, phantom_filter::Error::overflow().to_string()).await;
                return Ok(());
            }
        }
        let output = match self.paths {
            true => graph
                .output(&reached, |v| (distance(v), (distance(v) > 0).then(|| Key(offers.received(v).key)))),
            false => graph.output(&reached, distance),
        };
        graph.answer(job, output).await;
        Ok(())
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
