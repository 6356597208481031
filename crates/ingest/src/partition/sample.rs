//! Makes the finest level: a sample of each vertex's edges, weighed by the messages that cutting them would cost.
//!
//! The two-sided rule gives a cut edge to its busier end, whose mirror on a node serves all its edges there with one
//! message. So an edge weighs 1 if both ends are ordinary, and otherwise in inverse proportion to the greater degree.
//! Hubs are not left out: on the web, a hub is often all that holds a site's pages together.

use std::ops::Range;

use phantom_bsp::{Greatest, Outbox, Result};

use super::arcs::{Arc, Arcs, Repeats};
use super::classes::{Classes, End};
use super::halo::IdSpace;
use super::level::Level;
use super::votes::{ArcWeight, LONGEST_ROW, scramble};
use crate::budget::Portion;
use crate::edges::Ends;
use crate::edges::located::SectionValues;
use crate::ends::EndValues;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

const PROGRESS: Range<f64> = 0.45..0.5;

/// With more, a spot of the line would not fit in 32 bits.
const MOST_IDS: u64 = 1 << 36;

/// About how many arcs a busy vertex keeps, if memory allows, and the fewest that are worth keeping.
const MOST_ARCS: u64 = LONGEST_ROW as u64 / 2;
const FEWEST_ARCS: u64 = 6;

/// Degrees, as multiples of the mean: the greatest at which edges weigh in full, and the greatest that is not a hub's.
const ORDINARY: f32 = 2.0;
const HUB: f32 = 32.0;

/// The value of an edge that weighs in full.
pub const FULL_WEIGHT: f32 = 4096.0;

/// An edge between two quiet vertices weighs a step more, since no mirror could merge it with others. That also marks it.
pub const BETWEEN_QUIET: ArcWeight = ArcWeight(41);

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
    /// Absent if all vertices are searched.
    pub classes: Option<Classes>,
}

impl Survey {
    /// Counts only the vertices that have an edge, and takes no edge to be repeated. Returns nothing if the graph has
    /// too many vertices in a shard, or in all.
    pub async fn take(rounds: &mut Rounds, graph: &HashedGraph<'_>) -> Result<Option<Self>> {
        let sizes = &graph.vertices.linked;
        let largest = sizes.iter().copied().max().unwrap_or(0);
        let space = IdSpace::wide(largest as u32);
        if largest > End::MOST_RANKS || space.wide_first(sizes.len()) > MOST_IDS {
            return Ok(None);
        }
        let vertices = sizes.iter().sum::<usize>() as u64;
        let [edges] = rounds.sum([graph.edges.rows() - graph.edges.self_loops()]).await?;
        let mean_degree = (2.0 * edges as f32 / vertices.max(1) as f32).max(1.0);
        Ok(Some(Self { space, vertices, edges, mean_degree, repeats: 1.0, classes: None }))
    }

    pub fn ordinary_degree(&self) -> f32 {
        ORDINARY * self.mean_degree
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
    graph.end_values(loader, |local, rank| End::new(rank, graph.vertices.local[local].degrees[rank]).0)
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
    let eligible = survey.classes.map_or(1.0, |classes| classes.busy_neighbours[0]);
    let kept = (arcs_a_vertex as f32 * survey.repeats / survey.mean_degree).min(eligible);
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
        graph.linked_degrees(loader, local).iter().map(|&degree| vertex_weight(survey, degree)).collect()
    });
    let most_arcs = 2 * arcs_a_vertex as usize;
    Level::build(loader, rounds, weights, arcs, Repeats::CountOnce, most_arcs).await
}

/// Other nodes do most of a hub's work.
fn vertex_weight(survey: &Survey, degree: u32) -> u32 {
    let work = (degree as f32 / survey.mean_degree).min(HUB);
    (VERTEX_WEIGHT * (1.0 + work)).round() as u32
}

pub const DEGREE_BYTES: usize = 1 << End::DEGREE_BITS;

/// Decides which edges become arcs.
struct Sampler {
    space: IdSpace,
    /// By the bytes of the tail's degree and the head's.
    rules: Vec<[Rule; DEGREE_BYTES]>,
    heaviest: ArcWeight,
}

#[derive(Clone, Copy, Default)]
struct Rule {
    /// An edge is kept if its draw is less than this, out of 2^31.
    draws: u32,
    /// It also stands for the edges that are passed over.
    weight: ArcWeight,
}

impl Sampler {
    fn new(survey: &Survey, arcs_a_vertex: u64) -> Self {
        let rule = |tail: End, head: End| {
            // The share of the tail's edges among which it draws.
            let eligible = match survey.classes {
                None => 1.0,
                Some(it) if it.is_quiet(tail) && it.is_quiet(head) => {
                    return Rule { draws: 1 << 31, weight: BETWEEN_QUIET };
                }
                Some(it) if it.is_quiet(tail) => 0.0,
                Some(it) if it.is_busy(tail) && it.is_busy(head) => it.busy_neighbours[1],
                Some(it) if it.is_followed(head) => it.busy_neighbours[0],
                Some(_) => return Rule::default(),
            };
            let one_in = (eligible * tail.degree() / (arcs_a_vertex as f32 * survey.repeats)).max(1.0);
            let weight = (survey.ordinary_degree() / tail.degree().max(head.degree())).min(1.0);
            Rule {
                draws: ((1u32 << 31) as f32 / one_in).ceil() as u32,
                weight: ArcWeight::nearest((FULL_WEIGHT * weight * one_in) as u64),
            }
        };
        let of_tail = |tail| std::array::from_fn(|head| rule(End(tail as u32), End(head as u32)));
        let rules = Vec::from_iter((0..DEGREE_BYTES).map(of_tail));
        let heaviest = rules.as_flattened().iter().map(|rule: &Rule| rule.weight).max().unwrap_or_default();
        Self { space: survey.space, rules, heaviest }
    }

    /// The arcs that the ends of some edges keep. The numbers of `ends` are [`End`]s.
    /// Both ends of an edge make the same draw, and so do its repeats.
    fn sample(&self, ends: &Ends) -> Vec<Arc> {
        let mut arcs = vec![Arc::default(); ends.shards.len()];
        let mut kept = 0;
        for edge in ends.edges() {
            let [source, target] = edge.map(|(shard, end)| (shard, End(end)));
            let [source_id, target_id] = [source, target]
                .map(|(shard, end)| self.space.wide_first(shard as usize) + u64::from(end.rank()));
            let draw = scramble(source_id.min(target_id) as u32, source_id.max(target_id) as u32) / 2;
            for ((shard, tail), other, head) in [(source, target.1, target_id), (target, source.1, source_id)]
            {
                let Rule { draws, weight } = self.rules[tail.degree_byte()][other.degree_byte()];
                // Every arc is written, so that the compiler needs no branch, which it could not predict.
                arcs[kept] = Arc {
                    shard,
                    tail: tail.rank(),
                    head: head as u32,
                    high: (head >> u32::BITS) as u8,
                    weight,
                };
                kept += usize::from((draw < draws) & (source_id != target_id));
            }
        }
        arcs.truncate(kept);
        arcs
    }
}
