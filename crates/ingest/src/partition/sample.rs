//! Makes the finest level: a sample of each vertex's edges, weighed by the messages that cutting them would cost.
//!
//! The two-sided rule gives a cut edge to its busier end, whose mirror on a node serves all its edges there with one
//! message. So an edge weighs 1 if both ends are ordinary, and otherwise in inverse proportion to the greater degree.
//! Hubs are not left out: on the web, a hub is often all that holds a site's pages together.

use phantom_bsp::{FrameReader, Greatest, Outbox, Result};

use super::arcs::{ArcBatch, ArcInbox, Repeats};
use super::halo::IdSpace;
use super::level::Level;
use super::votes::{ArcWeight, scramble};
use crate::budget::Portion;
use crate::ghosts::EndValues;
use crate::key_table::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

/// About how many arcs a busy vertex keeps, if memory allows, and the fewest that are worth keeping.
const MOST_ARCS: u64 = 16;
const FEWEST_ARCS: u64 = 6;

/// Degrees, as multiples of the mean: the greatest at which edges weigh in full, and the greatest that is not a hub's.
const ORDINARY: f32 = 2.0;
const HUB: f32 = 32.0;

/// The value of an edge that weighs in full.
const FULL_WEIGHT: f32 = 4096.0;

/// What a vertex weighs for its state, and again for each mean degree's worth of edges. So half of a graph's weight
/// stands for memory, and half for work.
const VERTEX_WEIGHT: f32 = 8.0;

/// Repeated edges are looked for in one block in this many, and no pair counts as more than so many rows.
const REPEATS_ONE_IN: usize = 64;
const MOST_REPEATS: u32 = 256;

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

/// What is known of one end of an edge: its rank, which is its place in its hash shard's order of keys, and its degree.
/// Unlike an ordinal, a rank does not depend on the order in which the edges arrived.
#[derive(Clone, Copy, Default)]
pub struct End(i64);

impl End {
    #[inline]
    pub fn rank(self) -> u32 {
        (self.0 >> 8) as u32
    }

    #[inline]
    fn degree_byte(self) -> usize {
        usize::from(self.0 as u8)
    }

    /// To within an eighth.
    #[inline]
    pub fn degree(self) -> f32 {
        ArcWeight(self.0 as u8).value() as i64 as f32 / 4.0
    }
}

impl From<i64> for End {
    fn from(bits: i64) -> Self {
        Self(bits)
    }
}

impl From<End> for i64 {
    fn from(end: End) -> Self {
        end.0
    }
}

impl Survey {
    /// Returns nothing if the graph has too many vertices to name in 32 bits.
    pub async fn take(loader: &Loader, rounds: &mut Rounds, graph: &HashedGraph<'_>) -> Result<Option<Self>> {
        let sizes = loader.map_local(|local| graph.vertices.table(local).len());
        let Some(space) = IdSpace::agree(loader, rounds, sizes.iter().copied()).await? else {
            return Ok(None);
        };
        let mut rows = 0;
        let mut pairs = 0;
        for counts in loader.map_local(|local| count_repeats(loader, graph, local)) {
            let counts = counts?;
            rows += counts.0;
            pairs += counts.1;
        }
        let [vertices, edges, rows, pairs] =
            rounds.sum([sizes.iter().sum::<usize>() as u64, graph.local_edges, rows, pairs]).await?;
        let mean_degree = (2.0 * edges as f32 / vertices.max(1) as f32).max(1.0);
        Ok(Some(Self {
            space,
            vertices,
            edges,
            mean_degree,
            repeats: rows.max(1) as f32 / pairs.max(1) as f32,
        }))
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
        // The key table and the arrays of all levels, the arcs of all levels, and one value for each vertex of a halo.
        90 * vertices + 7 * arcs + 5 * being_built + 4 * arcs.min(self.vertices)
    }
}

/// How many edges some of a shard's blocks have, and between how many pairs of vertices.
fn count_repeats(loader: &Loader, graph: &HashedGraph<'_>, local: usize) -> Result<(u64, u64)> {
    let shard = loader.shards.local()[local];
    let mut rows = 0;
    let mut pairs = 0;
    for other in (0..loader.shards.count()).filter(|other| (shard + 5 * other).is_multiple_of(REPEATS_ONE_IN))
    {
        let mut table = KeyTable::default();
        graph.edges.read(local, other, |near_ends, far_ends| {
            let ends = near_ends.iter().zip(far_ends).map(|(near, &far)| (near.vertex() as i64) << 32 | far);
            table.add(&Vec::from_iter(ends), |_, pair| pair.add(1));
            Ok(())
        })?;
        rows += table.entries().map(|pair| u64::from(pair.count.min(MOST_REPEATS))).sum::<u64>();
        pairs += table.len() as u64;
    }
    Ok((rows, pairs))
}

/// Tells every node about the far ends of its edges.
pub async fn describe_ends(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
) -> Result<EndValues<End>> {
    let ends = loader.map_local(|local| {
        let table = graph.vertices.table(local);
        let mut sorted = Vec::with_capacity(table.len());
        sorted.extend(table.entries());
        sorted.sort_unstable_by_key(|vertex| vertex.key);
        let mut ends = vec![End::default(); sorted.len()];
        for (rank, vertex) in (0i64..).zip(sorted) {
            let degree = ArcWeight::nearest(4 * u64::from(vertex.count));
            ends[vertex.ordinal() as usize] = End(rank << 8 | i64::from(degree.0));
        }
        ends
    });
    graph.ghosts.fetch(loader, rounds, ends).await
}

/// Returns the finest level, and each vertex's rank in it by local shard and ordinal.
pub async fn finest_level(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    survey: &Survey,
    ends: EndValues<End>,
    arcs_a_vertex: u64,
) -> Result<(Level, Vec<Vec<u32>>)> {
    let beside_edges = loader.budget.of(Portion::Partition) - loader.budget.of(Portion::Edges);
    if survey.memory(loader, arcs_a_vertex) > beside_edges as u64 {
        graph.edges.spill()?;
    }
    // The large arrays below cannot use the holes that the edges have left in the heap.
    loader.workers.release_memory();

    let sampler = Sampler::new(survey, arcs_a_vertex);
    let send = |turn, outbox: &Outbox| {
        let other = loader.shards.in_turn(turn);
        let far = ends.take_far(other)?;
        let far_first = survey.space.first(other);
        let mut nears = Vec::new();
        let mut fars = Vec::new();
        let mut from_near = ArcBatch::default();
        let mut from_far = ArcBatch::default();
        for (local, &shard) in loader.shards.local().iter().enumerate() {
            let near = &ends.near[local];
            let near_first = survey.space.first(shard);
            graph.edges.read(local, other, |near_ends, far_ends| {
                // Looking the ends up in loops of their own lets their cache misses overlap.
                nears.clear();
                nears.extend(near_ends.iter().map(|end| near[end.vertex()]));
                fars.clear();
                fars.extend(far_ends.iter().map(|&ghost| far[ghost as usize]));
                sampler.sample(&nears, &fars, [near_first, far_first], &mut from_near);
                sampler.sample(&fars, &nears, [far_first, near_first], &mut from_far);
                if from_near.is_full() {
                    from_near.send(loader, outbox, shard)?;
                }
                if from_far.is_full() { from_far.send(loader, outbox, other) } else { Ok(()) }
            })?;
            from_near.send(loader, outbox, shard)?;
        }
        from_far.send(loader, outbox, other)
    };
    let inbox = ArcInbox::new(loader);
    let receive = |_, message: &mut FrameReader| inbox.receive(loader, message);
    rounds.exchange(loader.shards.count(), (), send, receive).await?;

    let (ranks, weights) =
        loader.map_local(|local| ranks_and_weights(survey, &ends.near[local])).into_iter().unzip();
    drop(ends);
    let most_arcs = 2 * arcs_a_vertex as usize;
    let level =
        Level::build(loader, rounds, survey.space, weights, inbox, Repeats::CountOnce, most_arcs).await?;
    Ok((level, ranks))
}

/// One shard's ranks by ordinal, and its weights by rank. Other nodes do most of a hub's work.
fn ranks_and_weights(survey: &Survey, ends: &[End]) -> (Vec<u32>, Vec<u32>) {
    let mut weights = vec![0; ends.len()];
    for end in ends {
        let work = (end.degree() / survey.mean_degree).min(HUB);
        weights[end.rank() as usize] = (VERTEX_WEIGHT * (1.0 + work)).round() as u32;
    }
    (ends.iter().map(|end| end.rank()).collect(), weights)
}

/// Decides which edges become arcs. Its tables are by the byte that stands for a degree. Such a byte is nearly a
/// logarithm, so adding two of them multiplies what they stand for.
struct Sampler {
    /// A tail of this degree keeps an edge whose draw is no greater.
    greatest_draw: [u32; 256],
    /// What its arcs gain in weight, to stand for the edges that it passes over as well.
    gain: [u8; 256],
    /// The weight of an edge whose busier end has this degree.
    weight: [ArcWeight; 256],
}

impl Sampler {
    fn new(survey: &Survey, arcs_a_vertex: u64) -> Self {
        let degrees: [f32; 256] = std::array::from_fn(|byte| End(byte as i64).degree());
        let one_in = degrees.map(|degree| (degree / (arcs_a_vertex as f32 * survey.repeats)).max(1.0));
        let times_full = |factor: f32| ArcWeight::nearest((FULL_WEIGHT * factor) as u64);
        Self {
            greatest_draw: one_in.map(|one_in| (u32::MAX as f32 / one_in) as u32),
            gain: one_in.map(|one_in| times_full(one_in).0 - times_full(1.0).0),
            weight: degrees.map(|degree| times_full((ORDINARY * survey.mean_degree / degree).min(1.0))),
        }
    }

    /// Adds the arcs that the `tails` of some edges keep to `batch`. Both ends of an edge make the same draw, and
    /// so do its repeats. `firsts` has the first ids of the tails' shard and of the heads'.
    fn sample(&self, tails: &[End], heads: &[End], firsts: [u32; 2], batch: &mut ArcBatch) {
        batch.extend_where(tails.iter().zip(heads).map(|(tail, head)| {
            let tail_id = firsts[0] + tail.rank();
            let head_id = firsts[1] + head.rank();
            let draw = scramble(tail_id.min(head_id), tail_id.max(head_id));
            let weight = self.weight[tail.degree_byte().max(head.degree_byte())];
            let weight = ArcWeight(weight.0 + self.gain[tail.degree_byte()]);
            (draw <= self.greatest_draw[tail.degree_byte()], tail.rank(), head_id, weight)
        }));
    }
}
