//! The length of the shortest cycle through each source, if that is at most `max_length`.
//!
//! A search forwards from a *landmark* and one back to it give every vertex v the shortest closed walk through both:
//! d(landmark, v) + d(v, landmark). No cycle through the landmark can then tell anything new, so it leaves the graph, as in
//! pruned landmark labelling (Akiba, Iwata and Yoshida, SIGMOD 2013). Hubs go first, after which searches are small and
//! most vertices are on no cycle that is left. Many landmarks are searched from at once, with a bit for each.

use std::num::NonZeroU8;

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Address, Aggregator, Direction, Extent, Field, Graph, Levels, Max, Merge, Output, Result, Searches, Sum,
    Vertex, VertexSet, Vertices,
};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources};
use crate::edge_column::EdgeColumn;

/// How many landmarks are searched from at once.
const LANES: usize = Searches::LANES;

/// About how many landmarks are chosen at a time. Choosing visits every edge that is left.
const CHOSEN: u64 = 4096;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cycles {
    max_length: u64,
    #[serde(rename = "time")]
    _time: Option<EdgeColumn>,
}

impl Algorithm for Cycles {
    const SOURCES: Sources = Sources::Optional;

    fn columns(&self) -> &'static [&'static str] {
        &["length"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let sources = graph.sources();
        let labelling = Labelling::start(graph, self.max_length as u8).await?;
        let Labelling { remaining, length, .. } = &labelling;
        // Cycles of two are known from the start, so one of three cannot be bettered.
        let is_open = |v: Vertex| remaining.contains(v) && length.get(v) > 3;
        let open = graph.filter(&sources, is_open);
        let mut open_count = graph.count(&open).await?;
        for round in 0.. {
            // Where many vertices are open, removing a hub helps them even if its own length is known.
            let is_many = open_count > CHOSEN.max(graph.count(remaining).await? / 4);
            let landmarks = choose(graph, remaining, if is_many { remaining } else { &open }, round).await?;
            loop {
                labelling.search_from_some(graph, &landmarks).await?;
                if graph.count(&landmarks).await? == 0 {
                    break;
                }
            }
            graph.vertex_map(&open, |v| {
                if !is_open(v) {
                    open.remove(v);
                }
            });
            open_count = graph.count(&open).await?;
            if open_count == 0 {
                break;
            }
        }
        let found = graph.filter(&sources, |v| length.get(v) <= labelling.max_length);
        Ok(graph.output(&found, |v| u32::from(length.get(v))))
    }

    fn check(&self, _: bool) -> Result<(), String> {
        match self.max_length {
            2..=10 => Ok(()),
            length => Err(format!("`max_length` is {length}: it must be from 2 to 10")),
        }
    }

    fn sweeps(&self, sources: usize) -> f64 {
        let searches = if sources == 0 { 50 } else { sources.div_ceil(LANES) };
        6.0 + 2.0 * (self.max_length - 2) as f64 * searches as f64
    }
}

/// Removes the vertices that have no edge left in or none out, and gives a sample of the best connected `candidates`.
async fn choose(
    graph: &mut Graph,
    remaining: &VertexSet,
    candidates: &Vertices,
    round: u64,
) -> Result<VertexSet> {
    // The number of paths of two edges through a vertex.
    let paths = graph.field::<u64>();
    let ones = graph.mailbox();
    graph.vertex_map(remaining, |v| paths.set(v, 1));
    for direction in [Direction::Out, Direction::In] {
        graph.vertex_map(remaining, |v| ones.send(v, Sum(1u32)));
        graph.edge_map(direction, &ones, remaining).await?;
        graph.vertex_map(remaining, |v| {
            paths.update(v, |paths| paths * u64::from(ones.received(v).0));
            if paths.get(v) == 0 {
                remaining.remove(v);
            }
        });
    }

    let Max(mut fewest) = graph.reduce(candidates, |v| Max(paths.get(v))).await?;
    loop {
        fewest = (fewest / 4).max(1);
        let best = graph.filter(candidates, |v| paths.get(v) >= fewest);
        let count = graph.count(&best).await?;
        if count >= CHOSEN / 2 || fewest == 1 {
            let one_in = count / CHOSEN + 1;
            return Ok(graph.filter(&best, |v| hash(v, round + 1).is_multiple_of(one_in)));
        }
    }
}

fn hash(v: Vertex, salt: u64) -> u64 {
    let mix = |x: u64| (x ^ x >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mix(mix(mix(v.address().0) ^ salt)) >> 32
}

/// The bit that stands for a vertex when it is a landmark.
fn lane_of(v: Vertex) -> usize {
    hash(v, 0) as usize % LANES
}

struct Labelling {
    max_length: u8,
    /// The vertices that may be on a cycle that no search has passed through.
    remaining: VertexSet,
    /// The shortest cycle through each vertex so far, or one more than `max_length`.
    length: Field<u8>,
    shortest: Aggregator<Shortest>,
    first: Aggregator<FirstInEachLane>,
}

impl Labelling {
    async fn start(graph: &mut Graph, max_length: u8) -> Result<Self> {
        let remaining = graph.copy(&graph.vertices());
        let length = graph.field();
        let successors = graph.degrees(Direction::Out).await?;
        let predecessors = graph.degrees(Direction::In).await?;
        let neighbours = graph.degrees(Direction::Both).await?;
        graph.vertex_map(&remaining, |v| {
            let has_an_edge_both_ways = neighbours.get(v) - successors.get(v) < predecessors.get(v);
            length.set(v, if has_an_edge_both_ways { 2 } else { max_length + 1 });
        });
        drop((successors, predecessors, neighbours));
        let first = graph.aggregator(FirstInEachLane::NOTHING);
        Ok(Self { max_length, remaining, length, shortest: graph.aggregator(Shortest::NOTHING), first })
    }

    /// Takes one landmark for each bit, searches from those and back, and removes them.
    async fn search_from_some(&self, graph: &mut Graph, waiting: &VertexSet) -> Result<()> {
        let Self { remaining, length, first, shortest, .. } = self;
        graph.aggregate(first, waiting, FirstInEachLane::of).await?;
        let landmarks = graph.filter(waiting, |v| first.get(v).0[lane_of(v)] == v.address());
        let forwards = self.search(graph, &landmarks, [&**remaining; LANES], Direction::Out).await?;
        let reached = std::array::from_fn(|lane| forwards[lane].members());
        let backwards = self.search(graph, &landmarks, reached, Direction::In).await?;

        let on_a_walk = graph.set();
        backwards.iter().for_each(|back| graph.vertex_map(back.members(), |v| on_a_walk.insert(v)));
        let close_walks = |v: Vertex| {
            let walks = std::array::from_fn(|lane| match backwards[lane].members().contains(v) {
                // A landmark is no way at all from itself.
                true => NonZeroU8::new((forwards[lane].get(v) + backwards[lane].get(v)) as u8)
                    .map_or(u8::MAX, u8::from),
                false => u8::MAX,
            });
            length.update(v, |length| walks.into_iter().fold(length, u8::min));
            Shortest(walks)
        };
        graph.aggregate(shortest, &on_a_walk, close_walks).await?;
        graph.vertex_map(&landmarks, |v| {
            length.update(v, |length| length.min(shortest.get(v).0[lane_of(v)]));
            waiting.remove(v);
            remaining.remove(v);
        });
        Ok(())
    }

    /// Searches from each landmark, within its lane's set, as far as any other vertex of a short cycle can be.
    async fn search(
        &self,
        graph: &mut Graph,
        landmarks: &Vertices,
        within: [&Vertices; LANES],
        direction: Direction,
    ) -> Result<Vec<Levels>> {
        let sources = [(); LANES].map(|()| graph.set());
        graph.vertex_map(landmarks, |v| sources[lane_of(v)].insert(v));
        let starts = within.into_iter().cloned().zip(sources);
        graph.search_each(starts, direction, Extent::Hops(u64::from(self.max_length) - 1)).await
    }
}

/// For each lane, the length of the shortest closed walk through its landmark.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
struct Shortest([u8; LANES]);

impl Merge for Shortest {
    const NOTHING: Self = Self([u8::MAX; LANES]);

    fn merge(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].min(other.0[lane])))
    }
}

/// For each bit, the smallest address of a vertex that it stands for.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
struct FirstInEachLane([Address; LANES]);

impl FirstInEachLane {
    fn of(v: Vertex) -> Self {
        let mut first = Self::NOTHING;
        first.0[lane_of(v)] = v.address();
        first
    }
}

impl Merge for FirstInEachLane {
    const NOTHING: Self = Self([Address(u64::MAX); LANES]);

    fn merge(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].min(other.0[lane])))
    }
}
