//! Makes the finest level: a sample of each vertex's edges, weighed by the messages that cutting them would cost.
//!
//! The two-sided rule gives a cut edge to its busier end, whose mirror on a node serves all its edges there with one
//! message. So an edge weighs 1 if both ends are ordinary, and otherwise in inverse proportion to the greater degree.
//! Hubs are not left out: on the web, a hub is often all that holds a site's pages together.

use std::ops::Range;

use phantom_bsp::{Greatest, Outbox, Result};

use super::arcs::{Arc, Arcs, Repeats};
use super::halo::IdSpace;
use super::level::Level;
use super::votes::{ArcWeight, LONGEST_ROW, scramble};
use crate::budget::Portion;
use crate::edges::Ends;
use crate::ends::{EndValues, SectionValues};
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

const PROGRESS: Range<f64> = 0.45..0.5;

/// About how many arcs a busy vertex keeps, if memory allows, and the fewest that are worth keeping.
const MOST_ARCS: u64 = LONGEST_ROW as u64 / 2;
const FEWEST_ARCS: u64 = 6;

/// Degrees, as multiples of the mean: the greatest at which edges weigh in full, and the greatest that is not a hub's.
const ORDINARY: f32 = 2.0;
const HUB: f32 = 32.0;

/// The value of an edge that weighs in full.
const FULL_WEIGHT: f32 = 4096.0;

/// What a vertex weighs for its state, and again for each mean degree's worth of edges. So half of a graph's weight
/// stands for memory, and half for work.
const VERTEX_WEIGHT: f32 = 8.0;

/// Totals over the whole graph.
pub struct Survey {
    pub space: IdSpace,
    pub vertices: u64,
    /// With repeats, as degrees are.
    pub edges: u64,
    pub mean_degree: f32,
    /// About how many edges there are for each pair of neighbours.
    pub repeats: f32,
}

/// What is known of one end of an edge: its rank in its hash shard, above its degree as an [`ArcWeight`].
#[derive(Clone, Copy)]
pub struct End(pub u32);

impl End {
    const DEGREE_BITS: u32 = 7;
    const GREATEST_DEGREE_BYTE: u32 = (1 << Self::DEGREE_BITS) - 1;
    const MOST_RANKS: usize = 1 << (u32::BITS - Self::DEGREE_BITS);

    pub fn new(rank: usize, degree: u32) -> Self {
        let degree = ArcWeight::nearest(4 * u64::from(degree));
        Self((rank as u32) << Self::DEGREE_BITS | Self::GREATEST_DEGREE_BYTE.min(degree.0.into()))
    }

    #[inline]
    pub fn rank(self) -> u32 {
        self.0 >> Self::DEGREE_BITS
    }

    #[inline]
    fn degree_byte(self) -> usize {
        (self.0 & Self::GREATEST_DEGREE_BYTE) as usize
    }

    /// To within an eighth.
    #[inline]
    pub fn degree(self) -> f32 {
        ArcWeight(self.degree_byte() as u8).value() as i64 as f32 / 4.0
    }
}

impl Survey {
    /// Counts only the vertices that have an edge, and takes no edge to be repeated. Returns nothing if the graph has
    /// too many vertices to name in 32 bits.
    pub async fn take(rounds: &mut Rounds, graph: &HashedGraph<'_>) -> Result<Option<Self>> {
        let sizes = &graph.vertices.linked;
        let largest = sizes.iter().copied().max().unwrap_or(0);
        let Some(space) = IdSpace::new(sizes.len(), largest).filter(|_| largest <= End::MOST_RANKS) else {
            return Ok(None);
        };
        let vertices = sizes.iter().sum::<usize>() as u64;
        let [edges] = rounds.sum([graph.edges.rows() - graph.edges.self_loops()]).await?;
        let mean_degree = (2.0 * edges as f32 / vertices.max(1) as f32).max(1.0);
        Ok(Some(Self { space, vertices, edges, mean_degree, repeats: 1.0 }))
    }

    pub fn hub_degree(&self) -> u32 {
        (HUB * self.mean_degree) as u32
    }

    /// How many arcs a vertex can keep within every node's memory, unless that is too few.
    pub async fn affordable_arcs(&self, loader: &Loader, rounds: &mut Rounds) -> Result<Option<u64>> {
        let room = loader.budget.of(Portion::Partition) as u64;
        let fitting = (FEWEST_ARCS..=MOST_ARCS).rfind(|&arcs| self.memory(loader, arcs) <= room).unwrap_or(0);
        let Greatest(lacking) = rounds.reduce(Greatest(MOST_ARCS - fitting)).await?;
        Ok((lacking < MOST_ARCS).then_some(MOST_ARCS - lacking))
    }

    /// About the most that the search holds on this node, beside its spill buffers, if vertices keep so many arcs.
    fn memory(&self, loader: &Loader, arcs_a_vertex: u64) -> u64 {
        let vertices = self.vertices * loader.local_shards() as u64 / loader.shards.count() as u64;
        let arcs = vertices * arcs_a_vertex.min((self.mean_degree / self.repeats).ceil() as u64);
        // A thread that builds a shard's rows holds them twice.
        let shards = loader.local_shards().max(1) as u64;
        let being_built = arcs * shards.min(loader.workers.threads() as u64) / shards;
        // The lists of vertices and the arrays of all levels, the arcs of all levels, and one value for each vertex of a halo.
        90 * vertices + 7 * arcs + 5 * being_built + 4 * arcs.min(self.vertices)
    }
}

/// The [`End`]s of the edges, ready to be fetched.
pub fn describe_ends<'a>(loader: &Loader, graph: &'a HashedGraph<'_>) -> EndValues<'a> {
    graph.end_values(&loader.workers, |local, rank| {
        End::new(rank, graph.vertices.local[local].degrees[rank]).0
    })
}

pub async fn finest_level(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    survey: &Survey,
    mut ends: EndValues<'_>,
    arcs_a_vertex: u64,
) -> Result<Level> {
    let beside_edges =
        loader.budget.of(Portion::Partition) - loader.budget.of_all([Portion::Input, Portion::Ghosts]);
    if survey.memory(loader, arcs_a_vertex) > beside_edges as u64 {
        graph.edges.spill()?;
        // The large arrays below cannot use the holes that the edges have left in the heap.
        loader.workers.release_memory();
    }

    let sampler = Sampler::new(survey, arcs_a_vertex);
    let kept = (arcs_a_vertex as f32 * survey.repeats / survey.mean_degree).min(1.0);
    let count = (2.0 * kept * graph.edges.rows() as f32) as u64;
    let arcs = Arcs::new(loader, rounds, survey.space, count, sampler.heaviest).await?;
    let send = |_, mut ends: Ends, values: &SectionValues, outbox: &Outbox| {
        values.look_up(&mut ends);
        arcs.send(outbox, &sampler.sample(&ends))
    };
    ends.exchange(loader, rounds, PROGRESS, send, |_, message| arcs.receive(message)).await?;
    drop(ends);
    arcs.finish(rounds).await?;

    let weights = loader.map_local(|local| {
        let linked = graph.vertices.linked[loader.shards.local()[local]];
        let degrees = &graph.vertices.local[local].degrees[..linked];
        degrees.iter().map(|&degree| vertex_weight(survey, degree)).collect()
    });
    let most_arcs = 2 * arcs_a_vertex as usize;
    Level::build(loader, rounds, weights, arcs, Repeats::CountOnce, most_arcs).await
}

/// Other nodes do most of a hub's work.
fn vertex_weight(survey: &Survey, degree: u32) -> u32 {
    let work = (degree as f32 / survey.mean_degree).min(HUB);
    (VERTEX_WEIGHT * (1.0 + work)).round() as u32
}

const DEGREE_BYTES: usize = 1 << End::DEGREE_BITS;

/// Decides which edges become arcs. Its tables are by the byte that stands for a degree. Such a byte is nearly a
/// logarithm, so adding two of them multiplies what they stand for.
struct Sampler {
    space: IdSpace,
    /// A tail of this degree keeps an edge whose draw is no greater.
    greatest_draw: [u32; DEGREE_BYTES],
    /// What its arcs gain in weight, to stand for the edges that it passes over as well.
    gain: [u8; DEGREE_BYTES],
    /// The weight of an edge whose busier end has this degree.
    weight: [ArcWeight; DEGREE_BYTES],
    /// What a busy vertex's arcs weigh with their gain, and a little more for rounding.
    heaviest: ArcWeight,
}

impl Sampler {
    fn new(survey: &Survey, arcs_a_vertex: u64) -> Self {
        let degrees: [f32; DEGREE_BYTES] = std::array::from_fn(|byte| End(byte as u32).degree());
        let one_in = degrees.map(|degree| (degree / (arcs_a_vertex as f32 * survey.repeats)).max(1.0));
        let times_full = |factor: f32| ArcWeight::nearest((FULL_WEIGHT * factor) as u64);
        Self {
            space: survey.space,
            greatest_draw: one_in.map(|one_in| (u32::MAX as f32 / one_in) as u32),
            gain: one_in.map(|one_in| times_full(one_in).0 - times_full(1.0).0),
            weight: degrees.map(|degree| times_full((ORDINARY * survey.mean_degree / degree).min(1.0))),
            heaviest: times_full(
                1.5 * (ORDINARY * survey.mean_degree / (arcs_a_vertex as f32 * survey.repeats)).max(1.0),
            ),
        }
    }

    /// The arcs that the ends of some edges keep. The numbers of `ends` are [`End`]s.
    /// Both ends of an edge make the same draw, and so do its repeats.
    fn sample(&self, ends: &Ends) -> Vec<Arc> {
        let mut arcs = vec![Arc::default(); ends.shards.len()];
        let mut kept = 0;
        for edge in ends.edges() {
            let [source, target] = edge.map(|(shard, end)| (shard, End(end)));
            let [source_id, target_id] =
                [source, target].map(|(shard, end)| self.space.first(shard as usize) + end.rank());
            let draw = scramble(source_id.min(target_id), source_id.max(target_id));
            let weight = self.weight[source.1.degree_byte().max(target.1.degree_byte())];
            for ((shard, tail), head) in [(source, target_id), (target, source_id)] {
                // Every arc is written, so that the compiler needs no branch, which it could not predict.
                arcs[kept] = Arc {
                    shard,
                    tail: tail.rank(),
                    head,
                    weight: ArcWeight(weight.0 + self.gain[tail.degree_byte()]),
                };
                kept += usize::from(draw <= self.greatest_draw[tail.degree_byte()]);
            }
        }
        arcs.truncate(kept);
        arcs
    }
}
