//! Shortest paths: each reached vertex's least sum of weights from any source, and with `paths` its parent.
//!
//! It is ρ-stepping (Dong, Gu, Sun and Zhang, SPAA 2021). A vertex whose distance has fallen waits to tell its neighbours. In each
//! round only the nearest of those do, since the distances of the others are likely to fall again.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Direction, Edge, Error, Field, Graph, Key, Members, Merge, Min, Or, Output, OutputCell, OutputRow,
    Result, Vertex, Vertices,
};
use phantom_format::graph::Values;
use phantom_format::jobs::Wanted;
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources, Thinning};
use crate::landmarks::hash;

/// One in so many of the waiting vertices sends in a round.
const SHARE: usize = 6;

/// That share is found from a sample of so many distances, drawn among one in so many vertices.
const SAMPLES: usize = 32;
const ONE_IN: u64 = 128;

/// The bits of a float that is not negative, which sort as it does.
type Distance = Min<u64>;

/// In each place, the least hash that fell there and its vertex's distance.
type Sample = [Min<[u64; 2]>; SAMPLES];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShortestPaths {
    weight: String,
    #[serde(default)]
    paths: bool,
}

impl Algorithm for ShortestPaths {
    const SOURCES: Sources = Sources::Required;
    const THINNING: Thinning = Thinning::Lists;

    fn columns(&self) -> &'static [&'static str] {
        if self.paths { &["distance", "parent"] } else { &["distance"] }
    }

    fn edge_values(&self, _: bool) -> Option<Wanted> {
        Some(Wanted::Least(self.weight.clone()))
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let sources = graph.sources();
        let drawn = graph.filter(&vertices, |v| hash(v, 0).is_multiple_of(ONE_IN));
        let distance = graph.field::<Distance>();
        let mailbox = graph.mailbox();
        let [waiting, drawn_and_waiting] = [(); 2].map(|()| graph.set());
        let accept = |v: Vertex, offer: Distance| {
            if offer < distance.get(v) {
                distance.set(v, offer);
                waiting.insert(v);
                drawn.contains(v).then(|| drawn_and_waiting.insert(v));
            }
        };

        graph.vertex_map(&vertices, |v| distance.set(v, Distance::NOTHING));
        graph.vertex_map(&sources, |v| accept(v, Min(0)));
        let rounds = graph.start_loop(0u8)?;
        loop {
            let bound = bound(graph.reduce(&drawn_and_waiting, |v| sample(v, distance.get(v))).await?);
            graph.vertex_map(&waiting, |v| {
                if distance.get(v) <= bound {
                    mailbox.send(v, distance.get(v));
                    waiting.remove(v);
                    drawn_and_waiting.remove(v);
                }
            });
            if !graph.relax(Direction::Out, &mailbox, &distance, extend).await? {
                break;
            }
            graph.for_each_received(&mailbox, accept);
            graph.next_round(&rounds)?;
        }

        let reached = graph.filter(&vertices, |v| distance.get(v) != Distance::NOTHING);
        let is_infinite = |v: Vertex| Or(u8::from(f64::from_bits(distance.get(v).0).is_infinite()));
        if graph.reduce(&reached, is_infinite).await?.0 != 0 {
            return Err(Error::Failed("the weights along a path add up to more than a float holds".into()));
        }
        let distances =
            |members: Members| Values::Doubles(members.map(|v| f64::from_bits(distance.get(v).0))).into();
        let row_bytes = 2 * size_of::<f64>();
        if !self.paths {
            return graph.output_columns(&reached, 1, row_bytes, |members, _| Ok(distances(members))).await;
        }
        drop(mailbox);
        let parent = parents(graph, &sources, &reached, &distance).await?;
        let column = |members: Members, position| match position {
            0 => Ok(distances(members)),
            _ => Ok(OutputCell::column(members.map(|v| (!sources.contains(v)).then(|| Key(parent.get(v)))))),
        };
        graph.output_columns(&reached, 2, row_bytes + <Option<Key>>::PACKED_BYTES, column).await
    }

    fn sweeps(&self, _: usize) -> f64 {
        30.0
    }
}

/// The distance at the far end of an edge.
#[inline]
fn extend(Min(bits): Distance, edge: Edge) -> Distance {
    Min((f64::from_bits(bits) + edge.weight()).to_bits())
}

/// Searches breadth first along the edges that lie on shortest paths. Distances alone would let parents form a ring where
/// edges weigh nothing.
async fn parents(
    graph: &mut Graph,
    sources: &Vertices,
    reached: &Vertices,
    distance: &Field<Distance>,
) -> Result<Field<i64>> {
    let orphans = graph.filter(reached, |v| !sources.contains(v));
    let parent = graph.field();
    let mailbox = graph.mailbox();
    let offer = |v: Vertex| mailbox.send(v, Parent { distance: distance.get(v), key: v.key() });
    let along = |offer: Parent, edge: Edge| Parent { distance: extend(offer.distance, edge), ..offer };

    graph.vertex_map(sources, offer);
    let rounds = graph.start_loop(0u8)?;
    while graph.edge_map_with(Direction::Out, &mailbox, &orphans, along).await? {
        graph.for_each_received(&mailbox, |v, best| {
            if best.distance == distance.get(v) {
                parent.set(v, best.key);
                orphans.remove(v);
                offer(v);
            }
        });
        graph.next_round(&rounds)?;
    }
    Ok(parent)
}

/// A vertex that offers to be another's parent, and the distance through it. The nearest wins, and then the smallest id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Parent {
    distance: Distance,
    key: i64,
}

impl Merge for Parent {
    const NOTHING: Self = Self { distance: Distance::NOTHING, key: i64::MAX };

    #[inline]
    fn merge(self, other: Self) -> Self {
        self.min(other)
    }
}

fn sample(v: Vertex, Min(distance): Distance) -> Sample {
    let hash = hash(v, 1);
    std::array::from_fn(|place| Min([hash, distance]).only_if(hash as usize % SAMPLES == place))
}

/// The greatest distance that is sent. If so few vertices wait that a round costs more than their edges, all of them send.
fn bound(sample: Sample) -> Distance {
    let mut distances = sample.map(|Min([_, distance])| Min(distance));
    distances.sort_unstable();
    let count = distances.partition_point(|&distance| distance != Distance::NOTHING);
    if count < 2 * SHARE { Distance::NOTHING } else { distances[count / SHARE] }
}
