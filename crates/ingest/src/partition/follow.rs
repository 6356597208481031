//! Places the vertices that were not searched. Each goes to the part with the most votes for its `prices`, there to the cell
//! with the most, and there beside a neighbour.
//!
//! In the first round only searched vertices have a place to vote for. The second is for quiet vertices, whose neighbours may
//! have had none. Nobody can follow a move of that round, so it is also where busy vertices leave the parts whose links are full.

use std::ops::Range;

use phantom_bsp::Result;
use wide::{f32x8, u32x8};

use super::busy::NOT_SEARCHED;
use super::level::Level;
use super::line::Line;
use super::prices::{Burden, Candidate, Prices, Sample};
use super::runs::{self, Group, Run};
use super::sample::{FULL_WEIGHT, Survey};
use super::votes::{Draw, LANES, LONGEST_ROW, Tally, if_same, scramble};
use crate::ghosts::UNCHANGED;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

const PROGRESS: Range<f64> = 0.57..0.6;

/// By round, how often prices are tried at most. The last round goes on from those of the first.
const MOST_TRIALS: [usize; 2] = [8, 20];

/// The spot of a vertex that has no position yet.
const NOWHERE: u32 = UNCHANGED - 1;

/// Prices are tried on about so many vertices for each part, which gives its weight to within a hundredth.
const SAMPLED_A_PART: u64 = 1 << 14;

/// A vertex with so many edges to other parts brings a slot for most of them to its part's link. It adds few by moving, since
/// a mirror then serves the neighbours that it leaves.
const FAR_REACHING: f32 = 80.0;
/// Such vertices are few, so the sample has this many times their share.
const OVERSAMPLED: u32 = 4;

/// Each vertex values each part's votes by up to this much more. Otherwise all ties would tip at the same price.
const WHIM: f32 = 0.25;

/// Returns the position of each vertex of the `finest` level. `ranks` leads from those to the searched vertices' `positions`.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    (graph, survey): (&HashedGraph<'_>, &Survey),
    finest: &Level,
    line: &Line,
    ranks: &[Vec<u32>],
    positions: Vec<Vec<u32>>,
) -> Result<Vec<Vec<u32>>> {
    let mut positions: Vec<Vec<u32>> =
        loader.workers.map(ranks.iter().zip(positions), |(ranks, positions)| {
            ranks.iter().map(|&rank| positions.get(rank as usize).copied().unwrap_or(0)).collect()
        });
    let mut changes: Vec<Vec<u32>> = loader.map_local(|local| {
        let spot = |(&rank, &position)| if rank == NOT_SEARCHED { UNCHANGED } else { line.spot_at(position) };
        ranks[local].iter().zip(&positions[local]).map(spot).collect()
    });
    let ghosts = &finest.halo.ghosts;
    let mut fetched = ghosts.blank(loader);
    loader.workers.map(fetched.chunks_mut(runs::VERTICES_A_RUN), |spots| spots.fill(NOWHERE));
    let mut prices = Prices::new(line.parts());
    for (number, most_trials) in MOST_TRIALS.into_iter().enumerate() {
        loader.output.report_progress(PROGRESS, number as f64 / MOST_TRIALS.len() as f64);
        ghosts.fetch_changes(loader, rounds, &changes, &mut fetched, ()).await?;
        let round = Round {
            loader,
            graph,
            survey,
            finest,
            line,
            ranks,
            fetched: &fetched,
            is_last: number + 1 == MOST_TRIALS.len(),
        };
        let samples =
            loader.workers.map(&finest.runs, |run| round.sample(run, &positions[run.local][run.ranks()]));
        prices.settle(loader, rounds, line, &samples, most_trials).await?;
        let lists =
            runs::cut(&finest.runs, &mut positions).into_iter().zip(runs::cut(&finest.runs, &mut changes));
        loader.workers.map(finest.runs.iter().zip(lists), |(run, (positions, changes))| {
            round.choose(run, &prices, positions, changes)
        });
    }
    Ok(positions)
}

struct Round<'a> {
    loader: &'a Loader,
    graph: &'a HashedGraph<'a>,
    survey: &'a Survey,
    finest: &'a Level,
    line: &'a Line,
    ranks: &'a [Vec<u32>],
    /// The spots of the halo.
    fetched: &'a [u32],
    is_last: bool,
}

/// The votes of a group's neighbours. Its lists are by arc.
#[derive(Default)]
struct Votes {
    tally: Tally,
    parts: [u32x8; LONGEST_ROW],
    weights: [f32x8; LONGEST_ROW],
    arcs: usize,
    /// The winner's votes, and all the others.
    most: f32x8,
    cut: f32x8,
}

impl Votes {
    #[inline]
    fn count(&mut self, line: &Line, group: &Group) {
        self.arcs = group.values.len();
        for (arc, (&spots, &weights)) in group.values.iter().zip(group.weights).enumerate() {
            let is_nowhere = spots.simd_eq(u32x8::splat(NOWHERE));
            self.parts[arc] = line.parts_of(Line::places_of(spots)) & !is_nowhere;
            self.weights[arc] = weights - if_same(spots, u32x8::splat(NOWHERE), weights);
        }
        (self.most, _) = self.tally.elect(&self.parts[..self.arcs], &self.weights[..self.arcs]);
        self.cut = self.weights[..self.arcs].iter().fold(-self.most, |sum, &weights| sum + weights);
    }

    #[inline]
    fn cut_share(&self, lane: usize) -> f32 {
        self.cut.as_array()[lane] / (self.cut + self.most).as_array()[lane].max(1.0)
    }

    /// An arc with no votes stands for the part that the vertex may take `anyway`.
    #[inline]
    fn candidates(&self, lane: usize, id: u32, anyway: u32) -> impl Iterator<Item = Candidate> {
        let luck = scramble(id, Draw::Whim.seed(0, 0)) | 1;
        self.tally.standings(&self.parts[..self.arcs], lane).map(move |standing| {
            let whim = (standing.candidate() + 1).wrapping_mul(0x9e37_79b9).wrapping_mul(luck) >> 16;
            let votes = standing.votes() * (1.0 + WHIM / 65536.0 * whim as f32);
            Candidate { part: if votes > 0.0 { standing.candidate() } else { anyway }, votes }
        })
    }

    /// The spot with the most votes in the cell with the most, within each lane's part. Also returns those votes.
    #[inline]
    fn best_spots(&mut self, group: &Group, parts: u32x8) -> (f32x8, u32x8) {
        let Self { tally, parts: candidates, weights, arcs, .. } = self;
        for (arc, &spots) in group.values.iter().enumerate() {
            weights[arc] = if_same(candidates[arc], parts, weights[arc]);
            candidates[arc] = Line::places_of(spots);
        }
        let (_, places) = tally.elect(&candidates[..*arcs], weights);
        (0..*arcs).for_each(|arc| weights[arc] = if_same(candidates[arc], places, weights[arc]));
        tally.elect(group.values, weights)
    }
}

/// What one vertex chooses by.
struct Chooser {
    id: u32,
    /// Its part so far, if it was searched.
    searched_part: Option<u32>,
    /// Where it may go although no neighbour is there.
    anywhere: u32,
    burden: Burden,
    /// Whether it is a hub whose neighbours are mostly elsewhere, wherever it is. Those go anywhere, or they would gather.
    is_everywhere: bool,
}

impl Round<'_> {
    fn id(&self, run: &Run, place: usize) -> u32 {
        self.finest.first_id(self.loader, run.local).wrapping_add((run.ranks().start + place) as u32)
    }

    /// How many neighbours a vertex has, if it may reach many parts and this is the round in which that counts.
    #[inline]
    fn wide_degree(&self, run: &Run, place: usize) -> Option<f32> {
        let degree = self.graph.vertices.local[run.local].degrees[run.ranks().start + place] as f32
            / self.survey.repeats;
        (self.is_last && degree >= FAR_REACHING).then_some(degree)
    }

    #[inline]
    fn chooser(&self, votes: &Votes, run: &Run, (lane, place): (usize, usize), positions: &[u32]) -> Chooser {
        let id = self.id(run, place);
        let rank = run.ranks().start + place;
        let searched_part =
            (self.ranks[run.local][rank] != NOT_SEARCHED).then(|| self.part_at(positions[place]));
        let degree = self.wide_degree(run, place).unwrap_or(0.0);
        let cut = degree * votes.cut_share(lane);
        let is_everywhere =
            degree * self.survey.repeats > self.survey.hub_degree() as f32 && 2.0 * cut > degree;
        let parts = self.line.parts() as f32;
        // One mirror on a part serves all of its edges there.
        let slots =
            if cut >= FAR_REACHING { (parts * cut / (parts + cut / 2.0)).min(parts) as u32 } else { 0 };
        let burden = Burden { weight: self.finest.weights[run.local][rank], slots };
        Chooser {
            id,
            searched_part,
            anywhere: scramble(id, Draw::Anywhere.seed(0, 0)),
            burden,
            is_everywhere,
        }
    }

    /// A searched vertex moves only to relieve a link, so no part has more votes than its own.
    #[inline]
    fn candidates(&self, votes: &Votes, lane: usize, chooser: &Chooser) -> impl Iterator<Item = Candidate> {
        let anyway = Candidate { part: self.part_at(chooser.anywhere), votes: 0.0 };
        let staying = chooser.searched_part.filter(|_| !chooser.is_everywhere);
        let first = staying
            .map_or(anyway, |part| Candidate { part, votes: (1.0 + WHIM) * votes.most.as_array()[lane] });
        let has_choice =
            chooser.searched_part.is_none() || chooser.burden.slots > 0 && !chooser.is_everywhere;
        let all = [first, anyway].into_iter().chain(votes.candidates(lane, chooser.id, anyway.part));
        all.take(if has_choice { usize::MAX } else { 1 })
    }

    #[inline]
    fn part_at(&self, position: u32) -> u32 {
        self.line.part_of(self.line.place_at(position))
    }

    fn sample(&self, run: &Run, positions: &[u32]) -> Sample {
        let one_in = self.finest.vertices.div_ceil(SAMPLED_A_PART * self.line.parts() as u64) as u32;
        let times = |place| {
            if self.wide_degree(run, place).is_some() { one_in.div_ceil(OVERSAMPLED) } else { one_in }
        };
        let is_drawn = |&(_, place): &(usize, usize)| {
            (u64::from(scramble(self.id(run, place), Draw::Priced.seed(0, 0))) * u64::from(times(place)))
                >> 32
                == 0
        };
        let mut sample = Sample::default();
        let mut votes = Votes::default();
        run.for_each_group(self.fetched, |group| {
            if group.lanes().any(|it| is_drawn(&it)) {
                votes.count(self.line, &group);
                for vertex @ (lane, place) in group.lanes().filter(is_drawn) {
                    let chooser = self.chooser(&votes, run, vertex, positions);
                    // An edge has two ends.
                    let all_slots = (votes.cut.as_array()[lane] / FULL_WEIGHT / 2.0).round() as u32;
                    sample.push(
                        chooser.burden,
                        all_slots,
                        times(place),
                        self.candidates(&votes, lane, &chooser),
                    );
                }
            }
        });
        sample
    }

    /// Both lists are by place in the run. `changes` gets the spots that are new.
    fn choose(&self, run: &Run, prices: &Prices, positions: &mut [u32], changes: &mut [u32]) {
        let mut votes = Votes::default();
        let mut choosers = Vec::with_capacity(LANES);
        changes.fill(UNCHANGED);
        run.for_each_group(self.fetched, |group| {
            votes.count(self.line, &group);
            choosers.extend(group.lanes().map(|vertex| self.chooser(&votes, run, vertex, positions)));
            let mut parts = [0; LANES];
            for (lane, chooser) in choosers.iter().enumerate() {
                parts[lane] = prices.choose(chooser.burden, self.candidates(&votes, lane, chooser));
            }
            let (for_spots, spots) = votes.best_spots(&group, u32x8::from_array(parts));
            for ((lane, place), chooser) in group.lanes().zip(choosers.drain(..)) {
                if chooser.searched_part == Some(parts[lane]) {
                    continue;
                }
                let anywhere = chooser.anywhere;
                let has_votes = for_spots.as_array()[lane] > 0.0;
                positions[place] = if has_votes {
                    self.line.position_in(spots.as_array()[lane], anywhere)
                } else {
                    anywhere
                };
                changes[place] = self.line.spot_at(positions[place]);
            }
        });
    }
}
