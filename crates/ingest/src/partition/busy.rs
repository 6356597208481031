//! Decides which vertices are searched, and makes a level of those alone. The others `follow` them afterwards.
//!
//! Where degrees are skewed, the *busy* eighth of the vertices has half of all ends, and shows the graph's communities as well
//! as the whole does. A *quiet* vertex has so few edges that it may have no busy neighbour. Those with a quiet neighbour are
//! searched too, which keeps chains and small components together.

use phantom_bsp::{Error, Greatest, Result, Sums};

use super::classes::{Classes, End};
use super::halo::IdSpace;
use super::level::Level;
use super::probe::Findings;
use super::runs::Run;
use super::sample::{BETWEEN_QUIET, DEGREE_BYTES, Survey};
use super::votes::{ArcWeight, Draw, chance};
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

/// The busy vertices are the fewest that make up these shares of all vertices and of all ends.
const BUSY_VERTICES: f32 = 0.125;
const BUSY_ENDS: f32 = 0.55;

/// All vertices are searched if more than this share is busy, or more than this share has too few busy neighbours.
const MOST_BUSY: f32 = 0.4;
const MOST_STRANDED: f32 = 0.05;

/// A quiet vertex has no more neighbours than this.
const QUIET: f32 = 8.0;

/// The rank among the searched vertices of one that is not searched.
pub const NOT_SEARCHED: u32 = u32::MAX;

impl Classes {
    /// Takes no edge to be repeated.
    pub async fn of(
        loader: &Loader,
        rounds: &mut Rounds,
        graph: &HashedGraph<'_>,
        survey: &Survey,
    ) -> Result<Self> {
        let by_shard = loader.map_local(|local| {
            let mut counts = vec![0; DEGREE_BYTES];
            graph
                .linked_degrees(loader, local)
                .iter()
                .for_each(|&it| counts[End::new(0, it).degree_byte()] += 1);
            counts
        });
        let own = (0..DEGREE_BYTES).map(|byte| by_shard.iter().map(|counts| counts[byte]).sum());
        let Sums(counts) = rounds.reduce(Sums(own.collect())).await?;
        let vertices_from = |byte: usize| counts[byte..].iter().sum::<u64>();
        let ends_from = |least: usize| {
            (least..DEGREE_BYTES).map(|byte| counts[byte] as f32 * End(byte as u32).degree()).sum::<f32>()
        };
        let is_enough = |&byte: &usize| {
            vertices_from(byte) as f32 >= BUSY_VERTICES * survey.vertices as f32
                && ends_from(byte) >= BUSY_ENDS * ends_from(0)
        };
        let least = (0..DEGREE_BYTES).rfind(is_enough).unwrap_or(0);
        Ok(Self {
            least_busy: End(least as u32).degree(),
            most_quiet: QUIET,
            least_hub: survey.hub_degree() as f32,
            busy_neighbours: [1.0; 2],
            busy_vertices: vertices_from(least) as f32 / survey.vertices as f32,
        })
    }

    /// The same with what a probe has found.
    pub fn with(self, probed: &Findings) -> Self {
        Self { most_quiet: self.most_quiet * probed.repeats, busy_neighbours: probed.busy_neighbours, ..self }
    }

    /// Whether following the busy vertices places the others about as well as a search would, and for less.
    pub fn are_worth_following(&self, probed: &Findings) -> bool {
        self.most_quiet < self.least_busy
            && self.busy_vertices <= MOST_BUSY
            && probed.stranded <= MOST_STRANDED
    }
}

/// The searched vertices of the finest level.
pub struct Searched {
    /// They and the arcs between them. They weigh as much as all vertices do.
    pub level: Level,
    /// By the finest level's local shard and rank, a vertex's rank in `level`, or [`NOT_SEARCHED`].
    pub ranks: Vec<Vec<u32>>,
}

impl Searched {
    /// Returns nothing if they are too many for ids of 32 bits.
    pub async fn select(
        loader: &Loader,
        rounds: &mut Rounds,
        graph: &HashedGraph<'_>,
        survey: &Survey,
        classes: &Classes,
        finest: &Level,
    ) -> Result<Option<Self>> {
        let end = |local: usize, rank: usize| End::new(0, graph.vertices.local[local].degrees[rank]);
        let ranks = loader.map_local(|local| {
            let mut is_searched = Vec::from_iter(
                (0..finest.weights[local].len()).map(|rank| classes.is_busy(end(local, rank))),
            );
            for run in finest.runs.iter().filter(|run| run.local == local) {
                run.for_each_tail(BETWEEN_QUIET, |rank| {
                    is_searched[rank] |= classes.is_quiet(end(local, rank))
                });
            }
            let mut next = 0..;
            let rank = |is_searched: bool| if is_searched { next.next().unwrap_or(0) } else { NOT_SEARCHED };
            Vec::from_iter(is_searched.into_iter().map(rank))
        });

        // The others' weight is shared out as the searched vertices are expected to draw them.
        let draw = |local: usize, rank: usize| match end(local, rank) {
            end if classes.is_followed(end) => end.degree().min(survey.ordinary_degree()) as u64,
            _ => 0,
        };
        let sums = loader.map_local(|local| {
            let mut sums = [0; 3];
            for (rank, (&searched, &weight)) in ranks[local].iter().zip(&finest.weights[local]).enumerate() {
                match searched {
                    NOT_SEARCHED => sums[0] += u64::from(weight),
                    _ => sums = [sums[0], sums[1] + draw(local, rank), sums[2] + 1],
                }
            }
            sums
        });
        let largest = Greatest(sums.iter().map(|sums| sums[2]).max().unwrap_or(0));
        let own = Sums(Vec::from_iter((0..2).map(|field| sums.iter().map(|sums| sums[field]).sum())));
        let (Sums(sums), Greatest(largest)) = rounds.reduce((own, largest)).await?;
        let [following, drawing] = sums.try_into().map_err(|_| Error::malformed())?;
        let Some(space) = IdSpace::new(loader.shards.count(), largest as usize) else { return Ok(None) };
        let weights = loader.map_local(|local| {
            let first = finest.first_id(loader, local);
            let weight = |rank: usize| {
                let share = following as f32 * draw(local, rank) as f32 / drawing.max(1) as f32;
                finest.weights[local][rank]
                    + (share + chance(first.wrapping_add(rank as u32), Draw::Rounding.seed(0, 0))) as u32
            };
            (0..ranks[local].len()).filter(|&rank| ranks[local][rank] != NOT_SEARCHED).map(weight).collect()
        });

        let heads = fetch_ids(loader, rounds, finest, &ranks, space).await?;
        let runs = loader.workers.map(&finest.runs, |run| restrict(run, &ranks[run.local], &heads));
        drop(heads);
        let level =
            Level::of_runs(loader, rounds, space, weights, runs.into_iter().flatten().collect()).await?;
        Ok(Some(Self { level, ranks }))
    }
}

/// The id in `space` of each vertex of the finest level's halo, or [`NOT_SEARCHED`].
async fn fetch_ids(
    loader: &Loader,
    rounds: &mut Rounds,
    finest: &Level,
    ranks: &[Vec<u32>],
    space: IdSpace,
) -> Result<phantom_runtime::Pages<u32>> {
    // Values that ascend take a few bits each, so one that is not searched gets the even number below the next one's odd one.
    let codes = loader.workers.map(ranks, |ranks| {
        let mut next = 0;
        let code = |&rank: &u32| {
            let code = 2 * next + u32::from(rank != NOT_SEARCHED);
            next += code % 2;
            code
        };
        Vec::from_iter(ranks.iter().map(code))
    });
    let ghosts = &finest.halo.ghosts;
    let mut fetched = ghosts.blank(loader);
    ghosts.fetch(loader, rounds, &codes, &mut fetched).await?;
    let mut rest = &mut fetched[..];
    let by_shard =
        ghosts.counts.iter().map(|&count| rest.split_off_mut(..count).expect("each ghost has a value"));
    loader.workers.map(by_shard.enumerate(), |(shard, codes)| {
        for code in codes {
            *code = if *code % 2 == 1 { space.first(shard) + *code / 2 } else { NOT_SEARCHED };
        }
    });
    Ok(fetched)
}

/// A run's searched vertices, if it has any, with their arcs to others that are searched.
fn restrict(run: &Run, ranks: &[u32], heads: &[u32]) -> Option<Run> {
    let mut searched = ranks[run.ranks()].iter().filter(|&&rank| rank != NOT_SEARCHED);
    let first = *searched.next()?;
    let mut lengths = vec![0; 1 + searched.count()];
    let mut arcs = Vec::new();
    run.for_each_arc(heads, |rank, head, weight| {
        if ranks[rank] != NOT_SEARCHED && head != NOT_SEARCHED {
            let place = ranks[rank] - first;
            lengths[place as usize] += 1;
            arcs.push(u64::from(place) << 40 | u64::from(head) << 8 | u64::from(weight.0));
        }
    });
    arcs.sort_unstable();
    Some(Run::new(run.local, first as usize, &lengths, &arcs, |arc| {
        (u64::from((arc >> 8) as u32), ArcWeight(arc as u8))
    }))
}
