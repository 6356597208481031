//! Label propagation with a bound on the clusters' weight (Meyerhenke, Sanders and Schulz, 2014).
//!
//! In each round every vertex asks to join the cluster to which it has the most weight, and a cluster admits as large
//! a share of those who ask as it has room for. Keeping each cluster's weight would take two more exchanges a round.
//! Instead, *witnesses* are drawn in proportion to their weight, and what they do rides on the barriers. That shows
//! every node about what the heaviest clusters weigh, and the others do not matter.

use hashbrown::HashTable;
use phantom_bsp::{Gathered, Result, Sums};

use super::level::{Level, VERTICES_A_TASK};
use super::votes::{ArcWeight, Draw, Standing, Tally, ballots, chance, scramble};
use crate::ghosts::UNCHANGED;
use crate::loader::{Loader, Rounds};

/// The name of a cluster.
pub type Label = u32;

/// What a vertex with no arcs asks for. It admits nobody.
const NO_CLUSTER: Label = Label::MAX;

/// The finest level needs the most rounds, because its arcs say the least.
const FINEST_ROUNDS: usize = 7;
const COARSER_ROUNDS: usize = 3;

/// The next round is the last once a round encloses less than this much more weight, in proportion.
const SETTLED: f64 = 0.15;

/// On coarser levels this share waits in each round. Otherwise two that prefer each other would swap labels for ever.
const WAITING: f32 = 0.3;

const WITNESSES_A_FULL_CLUSTER: u64 = 8;

/// How far a graph is coarsened.
#[derive(Clone, Copy)]
pub struct Limits {
    cluster_weight: u64,
    pub coarsest_vertices: u64,
}

impl Limits {
    pub fn new(parts: usize, total_weight: u64) -> Self {
        // There are 16 for each part, but fewer on many nodes, where the witnesses would fill the barriers.
        let full_clusters = (16 * parts as u64).clamp(256, 4096);
        Self { cluster_weight: total_weight.div_ceil(full_clusters), coarsest_vertices: 8 * full_clusters }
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

/// Some vertices of one shard, with consecutive ranks.
struct Run<'a> {
    local: usize,
    first_rank: usize,
    labels: &'a mut [Label],
    /// The labels that they ask for, and then those that they are given. Otherwise [`UNCHANGED`].
    changes: &'a mut [Label],
}

impl<'a> Run<'a> {
    /// Cuts each shard into runs. With a task for each shard, all threads would wait for the one on the slowest core.
    fn all(labels: &'a mut [Vec<Label>], changes: &'a mut [Vec<Label>]) -> Vec<Self> {
        let mut runs = Vec::new();
        for (local, (labels, changes)) in labels.iter_mut().zip(changes).enumerate() {
            let lists = labels.chunks_mut(VERTICES_A_TASK).zip(changes.chunks_mut(VERTICES_A_TASK));
            let run = |(first_rank, (labels, changes))| Self { local, first_rank, labels, changes };
            runs.extend((0..).step_by(VERTICES_A_TASK).zip(lists).map(run));
        }
        runs
    }
}

/// What a run of vertices asks for in a round.
struct Requests<'a> {
    run: Run<'a>,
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
        fetched.chunks_mut(VERTICES_A_TASK).zip(ids.chunks(VERTICES_A_TASK)),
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
        let requests =
            loader.workers.map(Run::all(&mut labels, &mut changes), |run| round.request(run, &fetched));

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
    fn request<'r>(&self, run: Run<'r>, fetched: &[Label]) -> Requests<'r> {
        let Run { local, first_rank, .. } = run;
        let first = self.level.first_id(self.loader, local);
        let ranks = first_rank..first_rank + run.labels.len();
        let mut is_stray = vec![false; ranks.len()];
        let mut enclosed = 0;
        let mut tally = Tally::new();
        run.changes.copy_from_slice(run.labels);
        self.level.arcs[local].for_rows(
            ranks.clone(),
            fetched,
            |rank, candidates: &[Label], weights: &[ArcWeight]| {
                let wanted = &mut run.changes[rank - first_rank];
                let own = *wanted;
                let weight = u64::from(self.level.weights[local][rank]);
                let winner = tally.elect(ballots(candidates, weights));
                let own_votes = tally.votes(own);
                enclosed += own_votes;
                if self.is_last && own_votes == 0 && 4 * weight < self.limits.cluster_weight {
                    is_stray[rank - first_rank] = true;
                    *wanted = if candidates.is_empty() { NO_CLUSTER } else { winner.1 };
                } else if winner.0 > own_votes && !self.waits(first + rank as u32) {
                    // A vertex votes for its own cluster, with the weight of a mean arc.
                    let staying = (own_votes + tally.cast() / candidates.len() as u64, own);
                    *wanted = self.best_with_room(&tally, candidates, winner, weight).max(staying).1;
                }
            },
        );

        let before =
            |rank| self.witnesses.partition_point(|witness| (witness.local, witness.rank) < (local, rank));
        let witnessed = self.witnesses[before(ranks.start)..before(ranks.end)].iter().filter_map(|witness| {
            let wanted = run.changes[witness.rank - first_rank];
            (wanted != run.labels[witness.rank - first_rank]).then_some((wanted, witness.weight))
        });
        Requests { witnessed: witnessed.collect(), run, is_stray, enclosed }
    }

    #[inline]
    fn waits(&self, id: u32) -> bool {
        self.depth > 0 && chance(id, Draw::WaitsToJoin.seed(self.depth, self.number)) < WAITING
    }

    /// The cluster with the most votes among those that have room for `weight`.
    #[inline]
    fn best_with_room(&self, tally: &Tally, candidates: &[Label], winner: Standing, weight: u64) -> Standing {
        let has_room = |label: Label| self.held.of(label) + weight <= self.limits.cluster_weight;
        // Few clusters are full, so room is not looked up for the others unless the winner is one.
        if has_room(winner.1) {
            return winner;
        }
        let with_room = candidates.iter().copied().filter(|&label| has_room(label));
        with_room.map(|label| (tally.votes(label), label)).max().unwrap_or_default()
    }

    /// Strays that a cluster turns away form clusters among themselves (two-hop clustering: LaSalle and others, 2015).
    /// Without that, a level with large stars or many small components would not shrink.
    fn admit(&self, Requests { run, is_stray, .. }: Requests, asking: &Weights) {
        let ids = self.level.first_id(self.loader, run.local) + run.first_rank as u32..;
        for (((id, label), change), is_stray) in ids.zip(run.labels).zip(run.changes).zip(is_stray) {
            let wanted = std::mem::replace(change, UNCHANGED);
            if wanted == *label {
                continue;
            }
            let room = self.limits.cluster_weight.saturating_sub(self.held.of(wanted));
            let asking = asking.of(wanted);
            let draw = chance(id, Draw::Joins.seed(self.depth, self.number));
            if wanted != NO_CLUSTER && draw * (asking as f32) < room as f32 {
                *label = wanted;
                *change = wanted;
            } else if is_stray {
                // This is the last round, so no neighbour will hear of it.
                let overflows = (2 * asking).div_ceil(self.limits.cluster_weight).max(1) as u32;
                *label = scramble(wanted, scramble(id, Draw::Overflows.seed(self.depth, 0)) % overflows);
            }
        }
    }
}
