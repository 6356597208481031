//! Label propagation with a bound on the clusters' weight (Meyerhenke, Sanders and Schulz, 2014).
//!
//! In each round every vertex asks to join the cluster to which it has the most weight, and a cluster admits as large
//! a share of those who ask as it has room for. Keeping each cluster's weight would take two more exchanges a round.
//! Instead, *witnesses* are drawn in proportion to their weight, and what they do rides on the barriers. That shows
//! every node about what the heaviest clusters weigh, and the others do not matter.

use std::hint::select_unpredictable;
use std::ops::Range;

use hashbrown::HashTable;
use phantom_bsp::{Gathered, Result, Sums};
use wide::f32x8;

use super::level::Level;
use super::line::Line;
use super::runs::{self, Run, VERTICES_A_RUN};
use super::votes::{Draw, Standing, Tally, chance, if_same, scramble, sum};
use crate::ghosts::UNCHANGED;
use crate::loader::{Loader, Rounds};

/// The name of a cluster.
pub type Label = u32;

/// What a vertex with no arcs asks for. It admits nobody.
const NO_CLUSTER: Label = UNCHANGED - 1;

/// The finest level needs the most rounds, because its arcs say the least.
const FINEST_ROUNDS: usize = 7;
const COARSER_ROUNDS: usize = 3;

/// A load's progress through the rounds of the finest level.
const PROGRESS: Range<f64> = 0.5..0.53;

/// The next round is the last once a round encloses less than this much more weight, in proportion.
const SETTLED: f64 = 0.15;

/// On coarser levels this share waits in each round. Otherwise two that prefer each other would swap labels for ever.
const WAITING: f32 = 0.3;

/// A vertex of the second level follows no fewer votes than this for each unit of its weight, so that strong ties are
/// contracted before weak ones. Each level after that asks for a third as many.
const INERTIA: f32 = 120.0;

const WITNESSES_A_FULL_CLUSTER: u64 = 8;

/// How far a graph is coarsened.
#[derive(Clone, Copy)]
pub struct Limits {
    cluster_weight: u64,
    pub coarsest_vertices: u64,
    inertia: f32,
}

impl Limits {
    pub fn new(line: &Line) -> Self {
        // There are 16 for each part, but fewer on many nodes, where the witnesses would fill the barriers.
        let full_clusters = (16 * line.parts() as u64).clamp(256, 4096);
        Self {
            cluster_weight: line.total_weight().div_ceil(full_clusters),
            coarsest_vertices: 8 * full_clusters,
            inertia: INERTIA / line.searched_one_in,
        }
    }
}

/// A vertex whose cluster all nodes hear of, and the weight that it stands for.
#[derive(Clone, Copy)]
struct Witness {
    local: usize,
    rank: usize,
    weight: u64,
}

/// The estimated weight of the vertices with each label.
struct Weights(HashTable<(Label, u64)>);

impl Weights {
    fn new(Gathered(witnessed): Gathered<(Label, u64)>) -> Self {
        let mut table = HashTable::new();
        for (label, weight) in witnessed {
            let entry =
                table.entry(Self::hash(label), |&(other, _)| other == label, |&(other, _)| Self::hash(other));
            entry.or_insert((label, 0)).get_mut().1 += weight;
        }
        Self(table)
    }

    #[inline]
    fn of(&self, label: Label) -> u64 {
        self.0.find(Self::hash(label), |&(other, _)| other == label).map_or(0, |&(_, weight)| weight)
    }

    #[inline]
    fn hash(label: Label) -> u64 {
        u64::from(label).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
    }
}

/// What a run of vertices asks for in a round. Its lists are by place in the run.
struct Requests<'a> {
    run: &'a Run,
    labels: &'a mut [Label],
    /// The labels that they ask for, and then those that they are given. Otherwise [`UNCHANGED`].
    changes: &'a mut [Label],
    /// Whether each vertex is light, and none of its neighbours is in its cluster. It is set only in the last round.
    is_stray: Vec<bool>,
    /// What the witnesses among them ask for, and their weights.
    witnessed: Vec<(Label, u64)>,
    /// The weight of the arcs that lie within clusters.
    enclosed: u64,
}

/// Returns each vertex's cluster, by local shard and rank. The finest level has `depth` 0.
pub async fn label(
    loader: &Loader,
    rounds: &mut Rounds,
    level: &mut Level,
    limits: Limits,
    depth: usize,
) -> Result<Vec<Vec<Label>>> {
    let witnesses = draw_witnesses(loader, level, limits, depth);
    let label_bits = u32::BITS - level.space.first(loader.shards.count()).leading_zeros();
    let mut labels = level.map_ids(loader, |id| first_label(id, label_bits));
    // Any node can work out a vertex's first label. After that, only the labels that change are sent.
    let mut fetched = level.halo.ghosts.blank(loader);
    let ids = std::mem::take(&mut level.halo.ids);
    loader.workers.map(
        fetched.chunks_mut(VERTICES_A_RUN).zip(ids.chunks(VERTICES_A_RUN)),
        |(labels, ids)| {
            labels.iter_mut().zip(ids).for_each(|(label, &id)| *label = first_label(id, label_bits));
        },
    );
    drop(ids);
    let level = &*level;
    let mut changes = level.map_ids(loader, |_| UNCHANGED);
    let mut last_round = if depth == 0 { FINEST_ROUNDS } else { COARSER_ROUNDS } - 1;
    let mut enclosed_before = 0;
    for number in 0.. {
        if depth == 0 {
            loader.output.report_progress(PROGRESS, number as f64 / FINEST_ROUNDS as f64);
        }
        let witnessed = witnesses.iter().map(|witness| (labels[witness.local][witness.rank], witness.weight));
        let witnessed = Gathered(witnessed.collect());
        let held = match number {
            0 => rounds.reduce(witnessed).await?,
            _ => level.halo.ghosts.fetch_changes(loader, rounds, &changes, &mut fetched, witnessed).await?,
        };
        let held = Weights::new(held);
        let round = Round {
            loader,
            level,
            limits,
            held,
            witnesses: &witnesses,
            depth,
            number,
            is_last: number == last_round,
        };
        let lists = runs::cut(&level.runs, &mut labels).into_iter().zip(runs::cut(&level.runs, &mut changes));
        let requests = loader.workers.map(level.runs.iter().zip(lists), |(run, (labels, changes))| {
            round.request(run, labels, changes, &fetched)
        });

        let witnessed = Gathered(requests.iter().flat_map(|requests| &requests.witnessed).copied().collect());
        let enclosed = Sums(vec![requests.iter().map(|requests| requests.enclosed).sum()]);
        let (asking, Sums(enclosed)) = rounds.reduce((witnessed, enclosed)).await?;
        let asking = Weights::new(asking);
        loader.workers.map(requests, |requests| round.admit(requests, &asking));

        if round.is_last {
            break;
        }
        let enclosed = enclosed.iter().sum();
        if number >= 2 && (enclosed as f64) < (1.0 + SETTLED) * enclosed_before as f64 {
            last_round = number + 1;
        }
        enclosed_before = enclosed;
    }
    Ok(labels)
}

/// No two ids of so many `bits` have the same first label, since each step can be undone. A label has no more bits than
/// an id, because labels are most of what the search sends.
#[inline]
fn first_label(id: u32, bits: u32) -> Label {
    let mask = u32::MAX >> (u32::BITS - bits);
    let fold = |value: u32| value ^ value >> bits.div_ceil(2);
    fold(fold(fold(id).wrapping_mul(0x9e37_79b9) & mask).wrapping_mul(0x85eb_ca6b) & mask)
}

/// A heavy vertex is always a witness. A light one stands for more than its weight, and is drawn that much less often.
fn draw_witnesses(loader: &Loader, level: &Level, limits: Limits, depth: usize) -> Vec<Witness> {
    let least = limits.cluster_weight.div_ceil(WITNESSES_A_FULL_CLUSTER);
    let by_shard = loader.map_local(|local| {
        let first = level.first_id(loader, local);
        let drawn = level.weights[local].iter().enumerate().filter(|&(rank, &weight)| {
            let draw = scramble(first + rank as u32, Draw::Witness.seed(depth, 0));
            (u64::from(draw) * least) >> 32 < u64::from(weight)
        });
        Vec::from_iter(drawn.map(|(rank, &weight)| Witness { local, rank, weight: least.max(weight.into()) }))
    });
    by_shard.concat()
}

struct Round<'a> {
    loader: &'a Loader,
    level: &'a Level,
    limits: Limits,
    /// What the clusters weigh as the round begins.
    held: Weights,
    /// In order of local shard and rank.
    witnesses: &'a [Witness],
    depth: usize,
    number: usize,
    is_last: bool,
}

impl Round<'_> {
    fn request<'r>(
        &self,
        run: &'r Run,
        labels: &'r mut [Label],
        changes: &'r mut [Label],
        fetched: &[Label],
    ) -> Requests<'r> {
        let ranks = run.ranks();
        let first_id = self.level.first_id(self.loader, run.local) + ranks.start as u32;
        let weights = &self.level.weights[run.local][ranks.clone()];
        let mut is_stray = vec![false; ranks.len()];
        let mut enclosed = 0;
        let mut tally = Tally::default();
        let inertia =
            if self.depth == 0 { 0.0 } else { self.limits.inertia / 3f32.powi(self.depth as i32 - 1) };
        changes.fill(UNCHANGED);
        run.for_each_group(fetched, |group| {
            let own = group.pick(labels);
            let (votes, winners) = tally.elect(group.values, group.weights);
            let mut own_votes = f32x8::ZERO;
            for (&labels, &weights) in group.values.iter().zip(group.weights) {
                own_votes += if_same(own, labels, weights);
            }
            enclosed += sum(own_votes);
            // A vertex votes for its own cluster, with the weight of a mean arc.
            let inertia = f32x8::from_array(group.pick(weights).to_array().map(|weight| weight as f32))
                * f32x8::splat(inertia);
            let staying = (own_votes + group.total_and_mean().1).fast_max(inertia);
            let may_be_strays = if self.is_last { own_votes.simd_eq(f32x8::ZERO) } else { f32x8::ZERO };
            for (lane, place) in group.lanes_of(votes.simd_ge(staying) | may_be_strays) {
                let weight = u64::from(weights[place]);
                let winner = winners.as_array()[lane];
                let has_arcs = votes.as_array()[lane] > 0.0;
                if self.is_last
                    && own_votes.as_array()[lane] == 0.0
                    && 4 * weight < self.limits.cluster_weight
                {
                    is_stray[place] = true;
                    changes[place] = if has_arcs { winner } else { NO_CLUSTER };
                } else if has_arcs && !self.waits(first_id + place as u32) {
                    let staying = Standing::new(staying.as_array()[lane], labels[place]);
                    let winner = Standing::new(votes.as_array()[lane], winner);
                    let has_room =
                        |it: &Standing| self.held.of(it.candidate()) + weight <= self.limits.cluster_weight;
                    // Few clusters are full, so room is not looked up for the others unless the winner is one.
                    let best = match has_room(&winner) {
                        true => winner.max(staying),
                        false => {
                            tally.standings(group.values, lane).filter(has_room).fold(staying, Standing::max)
                        }
                    };
                    changes[place] = select_unpredictable(best == staying, UNCHANGED, best.candidate());
                }
            }
        });

        let before = |rank| {
            self.witnesses.partition_point(|witness| (witness.local, witness.rank) < (run.local, rank))
        };
        let witnessed = self.witnesses[before(ranks.start)..before(ranks.end)].iter().filter_map(|witness| {
            let wanted = changes[witness.rank - ranks.start];
            (wanted != UNCHANGED).then_some((wanted, witness.weight))
        });
        Requests { witnessed: witnessed.collect(), run, labels, changes, is_stray, enclosed }
    }

    #[inline]
    fn waits(&self, id: u32) -> bool {
        self.depth > 0 && chance(id, Draw::WaitsToJoin.seed(self.depth, self.number)) < WAITING
    }

    /// Strays that a cluster turns away form clusters among themselves (two-hop clustering: LaSalle and others, 2015).
    /// Without that, a level with large stars or many small components would not shrink.
    fn admit(&self, Requests { run, labels, changes, is_stray, .. }: Requests, asking: &Weights) {
        let ids = self.level.first_id(self.loader, run.local) + run.ranks().start as u32..;
        for (((id, label), change), is_stray) in ids.zip(labels).zip(changes).zip(is_stray) {
            let wanted = *change;
            let room = self.limits.cluster_weight.saturating_sub(self.held.of(wanted));
            let asking = asking.of(wanted);
            let is_drawn =
                || chance(id, Draw::Joins.seed(self.depth, self.number)) * (asking as f32) < room as f32;
            if wanted != NO_CLUSTER && (asking < room || is_drawn()) {
                *label = select_unpredictable(wanted == UNCHANGED, *label, wanted);
                continue;
            }
            *change = UNCHANGED;
            if is_stray {
                // This is the last round, so no neighbour will hear of it.
                let overflows = (2 * asking).div_ceil(self.limits.cluster_weight).max(1) as u32;
                *label = scramble(wanted, scramble(id, Draw::Overflows.seed(self.depth, 0)) % overflows);
            }
        }
    }
}
