//! Moves each vertex to the part to which it has the most weight, and there to the cell to which it has the most.
//!
//! All vertices decide at once. [`Quotas`] then say which of them may change parts.

use std::ops::Range;

use bytemuck::cast;
use phantom_bsp::{Error, Reduce, Result, Sums};
use serde::{Deserialize, Serialize};
use tracing::debug;
use wide::{f32x8, u32x8};

use super::balance::{Crossing, Quotas};
use super::level::Level;
use super::line::Line;
use super::runs::Run;
use super::votes::{Draw, LONGEST_ROW, Tally, chance, if_same, sum};
use crate::ghosts::UNCHANGED;
use crate::loader::{Loader, Rounds};

/// The most rounds. On the finest level, one sends less than a hundredth of the cut costs in a night.
const FINEST_ROUNDS: usize = 16;
const COARSER_ROUNDS: usize = 2;

/// A load's progress through the rounds of the finest level.
const PROGRESS: Range<f64> = 0.56..0.6;

/// Refinement ends once a round would gain less than this share of the weight that is cut, or has gained less than half of that.
const SETTLED: f64 = 0.03;

/// This share waits in each round. Otherwise two neighbours would swap parts for ever.
const WAITING: f32 = 0.15;

/// By how much of its share a part may exceed that. The finest level gains the most, so the others leave it some room.
const FINEST_SLACK: f64 = 0.03;
const COARSER_SLACK: f64 = 0.01;

/// The shares of the arcs' weight that lie within a part and within a cell, of what chance would leave outside.
#[derive(Clone, Copy, Default, Debug, Serialize, Deserialize)]
pub struct Locality {
    pub within_parts: f64,
    pub within_cells: f64,
}

/// A vertex that asks to go to another cell.
struct Move {
    rank: u32,
    place: u32,
}

/// Sums of the weights of some vertices' arcs.
#[derive(Default)]
struct ArcSums {
    all: u64,
    within_parts: u64,
    within_cells: u64,
    /// What the moves would add to `within_parts`, if each were the only one.
    gain: u64,
}

/// Improves `positions`, which are by local shard and rank. The finest level has `depth` 0.
///
/// Returns the locality that the last round began with.
pub async fn refine(
    loader: &Loader,
    rounds: &mut Rounds,
    level: &Level,
    line: &Line,
    positions: &mut [Vec<u32>],
    depth: usize,
) -> Result<Locality> {
    let mut locality = Locality::default();
    let mut within_by_round: Vec<f64> = Vec::new();
    let ghosts = &level.halo.ghosts;
    let mut fetched = ghosts.blank(loader);
    let mut earlier_places: Option<Vec<Vec<u32>>> = None;
    for number in 0..if depth == 0 { FINEST_ROUNDS } else { COARSER_ROUNDS } {
        if depth == 0 {
            loader.output.report_progress(PROGRESS, number as f64 / FINEST_ROUNDS as f64);
        }
        let places: Vec<Vec<u32>> =
            loader.map_local(|local| positions[local].iter().map(|&at| line.place_at(at)).collect());
        match earlier_places.take() {
            None => ghosts.fetch(loader, rounds, &places, &mut fetched).await?,
            Some(earlier) => {
                let changes = loader.map_local(|local| changes(&earlier[local], &places[local]));
                ghosts.fetch_changes(loader, rounds, &changes, &mut fetched, ()).await?;
            }
        }
        let round = Round { loader, level, line, places, depth, number };
        let (moves, sums) = round.request_all(&fetched);

        let sum = |field: fn(&ArcSums) -> u64| sums.iter().map(field).sum();
        let sums = [sum(|s| s.all), sum(|s| s.within_parts), sum(|s| s.within_cells), sum(|s| s.gain)];
        let (Sums(sums), Sums(held)) = rounds.reduce((Sums(sums.into()), round.held())).await?;
        let crossings = loader.map_local(|local| {
            Vec::from_iter(moves[local].iter().filter_map(|wish| round.crossing(local, wish)))
        });
        let slack = if depth == 0 { FINEST_SLACK } else { COARSER_SLACK };
        let quotas = Quotas::agree(loader, rounds, line, &held, &crossings, slack).await?;
        drop(crossings);
        let sums: [u64; 4] = sums.try_into().map_err(|_| Error::malformed())?;
        let [all, within_parts, within_cells, gain] = sums.map(|sum| sum as f64);
        let beyond_chance = |within: f64, places: usize| {
            let by_chance = all / places as f64;
            (within - by_chance) / (all - by_chance).max(1.0)
        };
        locality = Locality {
            within_parts: beyond_chance(within_parts, line.parts()),
            within_cells: beyond_chance(within_cells, line.cells()),
        };

        let shards = positions.iter_mut().enumerate();
        loader
            .workers
            .map(shards, |(local, positions)| round.carry_out(local, &moves[local], &quotas, positions));
        let is_settled = within_by_round.last().is_some_and(|before| {
            let gained = (locality.within_parts - before) / (1.0 - before);
            gain <= SETTLED * (all - within_parts) || gained < SETTLED / 2.0
        });
        within_by_round.push(locality.within_parts);
        if is_settled {
            break;
        }
        earlier_places = Some(round.places);
    }
    debug!(
        depth,
        within_parts = format!("{within_by_round:.3?}"),
        locality.within_cells,
        "a level is refined"
    );
    Ok(locality)
}

fn changes(before: &[u32], after: &[u32]) -> Vec<u32> {
    before
        .iter()
        .zip(after)
        .map(|(before, &after)| if *before == after { UNCHANGED } else { after })
        .collect()
}

struct Round<'a> {
    loader: &'a Loader,
    level: &'a Level,
    line: &'a Line,
    /// Each vertex's place as the round begins, by local shard and rank.
    places: Vec<Vec<u32>>,
    depth: usize,
    number: usize,
}

impl Round<'_> {
    /// A cluster may span several cells, so only single vertices do, and two rounds find nearly all that should.
    fn may_move_within_parts(&self) -> bool {
        self.depth == 0 && self.number < 2
    }

    /// Returns the moves by local shard, and sums that cover all arcs between them.
    fn request_all(&self, fetched: &[u32]) -> (Vec<Vec<Move>>, Vec<ArcSums>) {
        let mut moves: Vec<Vec<Move>> = self.loader.for_each_local();
        let mut sums = Vec::new();
        for (local, of_run) in
            self.loader.workers.map(&self.level.runs, |run| (run.local, self.request(run, fetched)))
        {
            moves[local].extend(of_run.0);
            sums.push(of_run.1);
        }
        (moves, sums)
    }

    fn request(&self, run: &Run, fetched: &[u32]) -> (Vec<Move>, ArcSums) {
        let first = self.level.first_id(self.loader, run.local);
        let own_places = &self.places[run.local][run.ranks()];
        let mut moves = Vec::new();
        let mut sums = ArcSums::default();
        let mut tally = Tally::default();
        let mut parts = [u32x8::splat(0); LONGEST_ROW];
        let mut in_best_part = [f32x8::ZERO; LONGEST_ROW];
        run.for_each_group(fetched, |group| {
            let parts = &mut parts[..group.values.len()];
            let own = group.pick(own_places);
            let own_part = self.line.parts_of(own);
            let (all, mean) = group.total_and_mean();
            let mut in_part = f32x8::ZERO;
            let mut in_cell = f32x8::ZERO;
            for ((&place, &weight), part) in group.values.iter().zip(group.weights).zip(&mut *parts) {
                *part = self.line.parts_of(place);
                in_part += if_same(*part, own_part, weight);
                in_cell += if_same(place, own, weight);
            }
            sums.all += sum(all);
            sums.within_parts += sum(in_part);
            sums.within_cells += sum(in_cell);

            let (for_part, best_part) = tally.elect(parts, group.weights);
            let mut would_move = for_part.simd_gt(in_part);
            if would_move.none() && !self.may_move_within_parts() {
                return;
            }
            let best_part = cast::<_, u32x8>(would_move).select(best_part, own_part);
            for ((&part, &weight), kept) in parts.iter().zip(group.weights).zip(&mut in_best_part) {
                *kept = if_same(part, best_part, weight);
            }
            let (for_cell, best_place) = tally.elect(group.values, &in_best_part);
            if self.may_move_within_parts() {
                // One neighbour more is too weak a reason to leave a cell.
                would_move |= for_cell.simd_gt(in_cell + mean);
            }
            let gain = for_part - in_part;
            for (lane, place) in group.lanes_of(would_move) {
                let rank = (run.ranks().start + place) as u32;
                if chance(first + rank, Draw::WaitsToMove.seed(self.depth, self.number)) >= WAITING {
                    sums.gain += gain.as_array()[lane] as u64;
                    moves.push(Move { rank, place: best_place.as_array()[lane] });
                }
            }
        });
        (moves, sums)
    }

    /// By part, what this node's vertices there weigh.
    fn held(&self) -> Sums {
        let mut total = Sums(vec![0; self.line.parts()]);
        let by_shard = self.loader.map_local(|local| {
            let mut sums = vec![0; self.line.parts()];
            for (&place, &weight) in self.places[local].iter().zip(&self.level.weights[local]) {
                sums[self.line.part_of(place) as usize] += u64::from(weight);
            }
            Sums(sums)
        });
        by_shard.into_iter().for_each(|sums| total.merge(sums));
        total
    }

    /// Nothing, if the move is within one part.
    #[inline]
    fn crossing(&self, local: usize, &Move { rank, place }: &Move) -> Option<Crossing> {
        let [from, to] =
            [self.places[local][rank as usize], place].map(|place| self.line.part_of(place) as u16);
        let id = self.level.first_id(self.loader, local) + rank;
        let draw = chance(id, Draw::Moves.seed(self.depth, self.number));
        (from != to).then(|| Crossing { from, to, weight: self.level.weights[local][rank as usize], draw })
    }

    fn carry_out(&self, local: usize, moves: &[Move], quotas: &Quotas, positions: &mut [u32]) {
        for wish @ &Move { rank, place } in moves {
            if self.crossing(local, wish).is_none_or(|crossing| quotas.allow(&crossing)) {
                positions[rank as usize] = self.line.moved_to(place, positions[rank as usize]);
            }
        }
    }
}
