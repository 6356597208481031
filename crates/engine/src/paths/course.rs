//! The course of a round: what all nodes know of it, and what they decide from that. It names no vertex, so it
//! serves on any layout, and every shard's checkpoint holds it.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::arrays::{Lanes, MOST_SOURCES};
use super::formats::{Format, NARROW_LEVELS};
use super::narrowing::{Kept, NONE_SETTLED};
use crate::lanes::ones;
use crate::merge::Merge;

/// The side of the layout by which paths leave a vertex, and the side by which they enter it.
pub(super) const OUT: usize = 0;
pub(super) const IN: usize = 1;

/// One thread takes longer than a barrier over a frontier of this many vertices, or over several times as many entries.
pub(super) const WIDEST_TAIL: usize = 1 << 15;

/// Where barriers are slow, a tail may start from a frontier that weighs up to so many times that.
const WIDER_IF_SLOW: usize = 8;

/// About the weight that a thread takes through all stages of a tail in a microsecond.
const TAIL_WEIGHT_A_MICRO: u64 = 12;

/// A round goes level by level no further than this, which bounds what it keeps for each level.
const DEEPEST: usize = 1 << 16;

/// No frontier is expected to grow more than so many times in one level.
const STEEPEST: u64 = 64;

/// A level with one in this many edges is *heavy*. It is worth a second barrier, at which its targets ask for what they
/// want.
const HEAVY: u64 = 128;

/// About the supersteps of a tail that crosses few nodes. Searches that have come so far are taken to have as far to go.
const TAIL_SUPERSTEPS: usize = 16;

/// The most steps back that follow a barrier without one of their own.
pub(super) const STEPS_ALONE: usize = 64;

/// What a node brings to a barrier. Weights are in entries of the layout's lists.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Survey {
    /// The weight of the senders: in each lane, and in all.
    pub lane_weights: [u64; MOST_SOURCES],
    pub weight: u64,
    /// The weight of the unseen vertices, and that of all.
    pub unseen: u64,
    pub whole: u64,
    pub senders: u64,
    /// How many message slots lay on a shortest path in the last step.
    pub arrivals: u64,
    /// How long all threads waited at the last barrier, in microseconds.
    pub idle_micros: u64,
    /// The lanes that have more to do.
    pub busy: Lanes,
    /// The lanes whose tail has turned out too wide.
    pub too_wide: Lanes,
    /// These are 1 if true of any node.
    pub has_too_many_paths: u16,
    /// Of the [later heavy level](Course::later_heavy_level).
    pub lacks_record: u8,
    pub lacks_room: u8,
}

impl Survey {
    pub fn is_heavy(&self) -> bool {
        self.weight * HEAVY >= self.whole
    }
}

impl Merge for Survey {
    const NOTHING: Self = Self {
        lane_weights: [0; _],
        weight: 0,
        unseen: 0,
        whole: 0,
        senders: 0,
        arrivals: 0,
        idle_micros: 0,
        busy: 0,
        too_wide: 0,
        has_too_many_paths: 0,
        lacks_record: 0,
        lacks_room: 0,
    };

    fn merge(self, other: Self) -> Self {
        Self {
            lane_weights: std::array::from_fn(|lane| self.lane_weights[lane] + other.lane_weights[lane]),
            weight: self.weight + other.weight,
            unseen: self.unseen + other.unseen,
            whole: self.whole + other.whole,
            senders: self.senders + other.senders,
            arrivals: self.arrivals + other.arrivals,
            idle_micros: self.idle_micros + other.idle_micros,
            busy: self.busy | other.busy,
            too_wide: self.too_wide | other.too_wide,
            has_too_many_paths: self.has_too_many_paths | other.has_too_many_paths,
            lacks_record: self.lacks_record | other.lacks_record,
            lacks_room: self.lacks_room | other.lacks_room,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Phase {
    #[default]
    BetweenRounds,
    Forward,
    /// These lanes have yet to be searched as tails. Unless they must, those that turn out wide go on by levels.
    Tails {
        lanes: Lanes,
        must: bool,
    },
    Backward,
}

/// A level from which the forward pass has sent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Step {
    pub lanes: Lanes,
    weight: u64,
    senders: u64,
    is_heavy: bool,
    /// Whether it is known that none of its shortest paths crosses between nodes. That may not hold on another layout.
    #[serde(skip)]
    is_local: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Course {
    pub phase: Phase,
    /// The job of each lane.
    pub jobs: Vec<usize>,
    /// For each lane, the distance from which an earlier search from its source has added to its job's sums.
    settled_before: Vec<u32>,
    /// For each lane, how many of the steps it has taken part in, which is the distance of its last level.
    depths: [u32; MOST_SOURCES],
    /// There is one for each level but the top one.
    pub steps: Vec<Step>,
    /// The lanes that may have a frontier.
    pub alive: Lanes,
    /// Whether the next level's targets ask for what they want.
    pub asks: bool,
    /// The lanes whose frontier has swollen.
    swollen: Lanes,
    lane_weights: [u64; MOST_SOURCES],
    /// For how many levels the same lanes have moved with no steep and heavy level, and how many of those had gone when
    /// tails were last tried.
    streak: usize,
    tried_at: usize,
    /// The message slots on a shortest path for each sender, as a moving average.
    crossings: f64,
    /// Levels that weigh more than this are few enough to send narrow numbers.
    narrow_above: u64,
}

impl Course {
    pub fn starting(jobs: Vec<usize>, settled_before: Vec<u32>) -> Self {
        let alive = ((1u32 << jobs.len()) - 1) as Lanes;
        Self { phase: Phase::Forward, jobs, settled_before, alive, ..Self::default() }
    }

    /// Whether it could be that of a pass of so many jobs.
    pub fn is_sound(&self, jobs: usize) -> bool {
        self.jobs.len() <= MOST_SOURCES
            && self.settled_before.len() == self.jobs.len()
            && self.jobs.iter().all(|&job| job < jobs)
    }

    /// The same course with only some of its lanes.
    pub fn narrowed(mut self, kept: Kept) -> Self {
        fn array<T: Copy + Default>(kept: Kept, saved: [T; MOST_SOURCES]) -> [T; MOST_SOURCES] {
            let mut items = kept.items(&saved);
            std::array::from_fn(|_| items.next().unwrap_or_default())
        }
        if let Phase::Tails { lanes, .. } = &mut self.phase {
            *lanes = kept.lanes(*lanes);
        }
        self.steps.iter_mut().for_each(|step| step.lanes = kept.lanes(step.lanes));
        Self {
            jobs: kept.items(&self.jobs).collect(),
            settled_before: kept.items(&self.settled_before).collect(),
            depths: array(kept, self.depths),
            alive: kept.lanes(self.alive),
            swollen: kept.lanes(self.swollen),
            lane_weights: array(kept, self.lane_weights),
            ..self
        }
    }

    /// The distance from which the dependencies on a lane's source are in its job's sums. Once a lane has stopped going
    /// forward, that holds of its last level and all beyond, whether a tail or the steps back have settled those.
    pub fn settled_from(&self, lane: usize) -> u32 {
        let here = if self.alive >> lane & 1 == 1 { NONE_SETTLED } else { self.depths[lane] };
        here.min(self.settled_before[lane])
    }

    /// Whether the job of a lane has yet to get the dependencies of the vertices so many levels from the lane's last.
    pub fn is_owed(&self, lane: usize, levels: i64) -> bool {
        let distance = i64::from(self.depths[lane]) + levels;
        self.settled_before.get(lane).is_some_and(|&settled| distance < i64::from(settled))
    }

    /// The lanes of some jobs.
    pub fn lanes_of(&self, jobs: u64) -> Lanes {
        self.jobs.iter().rfold(0, |lanes, job| lanes << 1 | (jobs >> job & 1) as Lanes)
    }

    /// The lanes that take the next step forward. Lanes share the reading of edges only if their dense levels fall in
    /// the same supersteps, so one that has swollen waits for the others to swell or end.
    pub fn moving(&self) -> Lanes {
        match self.alive & !self.swollen {
            0 => self.alive,
            behind => behind,
        }
    }

    /// Notes a step forward, and decides what follows. So many tails fit in memory at once.
    pub fn advance(&mut self, survey: &Survey, nodes: usize, tails_at_once: usize) {
        let lanes = self.moving();
        let last = self.steps.last_mut().map(|last| {
            last.is_local = survey.arrivals == 0;
            *last
        });
        self.alive &= survey.busy;
        if lanes & survey.busy == 0 {
            return;
        }
        let Survey { weight, senders, whole, .. } = *survey;
        let is_heavy = survey.is_heavy();
        self.steps.push(Step { lanes, weight, senders, is_heavy, is_local: false });
        // Asking costs what the unseen vertices weigh, and while those are most, most of what is sent is wanted anyway.
        let growth = (weight as f64 / last.map_or(1, |last| last.weight.max(1)) as f64).min(8.0);
        let next_weight = (weight as f64 * growth) as u64;
        self.asks = next_weight.min(survey.unseen) * HEAVY >= whole && 2 * next_weight > survey.unseen;
        for lane in ones(lanes) {
            self.depths[lane] += 1;
            let weight = survey.lane_weights[lane];
            let growth = (weight / self.lane_weights[lane].max(1)).min(STEEPEST);
            // Two lanes like it would make the next level heavy, so it is about to take in much of the graph.
            self.swollen |= Lanes::from(growth >= 2 && 2 * weight * growth * HEAVY >= whole) << lane;
            self.lane_weights[lane] = weight;
        }

        let Some(last) = last else { return };
        let is_steep = weight > 2 * last.weight || last.weight > 2 * weight;
        if lanes & !last.lanes != 0 || (is_steep && is_heavy) {
            self.streak = 0;
            self.tried_at = 0;
        }
        self.streak += 1;
        self.crossings += (survey.arrivals as f64 / last.senders.max(1) as f64 - self.crossings) / 2.0;
        let lanes = lanes & self.alive;
        if survey.has_too_many_paths != 0 || self.steps.len() == DEEPEST {
            self.phase = Phase::Tails { lanes: self.alive, must: true };
        } else if nodes > 1
            && !is_steep
            && self.are_thin(lanes, nodes, survey)
            && self.favours_tails(lanes, tails_at_once)
        {
            self.tried_at = self.streak;
            self.phase = Phase::Tails { lanes, must: false };
        }
    }

    /// Whether tails would take fewer barriers than levels. A try fails if it comes to a dense region, so it is repeated
    /// only at twice the depth. It is made sooner for lanes that have been through one.
    fn favours_tails(&self, lanes: Lanes, tails_at_once: usize) -> bool {
        let first_try = if lanes & !self.swollen == 0 { TAIL_SUPERSTEPS / 4 } else { TAIL_SUPERSTEPS };
        let is_due = self.streak >= (first_try * turns(lanes, tails_at_once)).max(2 * self.tried_at);
        is_due && self.crosses_seldom(lanes, tails_at_once)
    }

    /// Whether tails would take less time over these lanes' frontiers than a barrier does.
    fn are_thin(&self, lanes: Lanes, nodes: usize, survey: &Survey) -> bool {
        let weights = || ones(lanes).map(|lane| self.lane_weights[lane]);
        let is_barrier_slow = weights().sum::<u64>() <= survey.idle_micros * TAIL_WEIGHT_A_MICRO;
        let widest = WIDEST_TAIL * nodes * if is_barrier_slow { WIDER_IF_SLOW } else { 1 };
        weights().all(|weight| weight <= widest as u64)
    }

    /// Whether paths cross between nodes seldom enough for the tails of some lanes. A tail makes its worst path's
    /// crossings three times, and that path crosses far more often than most.
    pub fn crosses_seldom(&self, lanes: Lanes, tails_at_once: usize) -> bool {
        self.crossings * 8.0 * (turns(lanes, tails_at_once) as f64) < 1.0
    }

    /// Ends the forward pass.
    pub fn turn_back(&mut self) {
        let mut weights = Vec::from_iter(self.steps.iter().map(|step| step.weight));
        weights.sort_unstable();
        self.narrow_above = weights.iter().rev().nth(NARROW_LEVELS).copied().unwrap_or(0);
        self.asks = false;
        self.phase = Phase::Backward;
    }

    /// How numbers travel in the next step back.
    pub fn backward_format(&self) -> Format {
        let is_narrow = self.steps.last().is_some_and(|step| step.weight > self.narrow_above);
        if is_narrow { Format::Narrow } else { Format::Double }
    }

    /// Whether the next step back can be taken without a barrier. A heavy one has its own, for the sake of checkpoints.
    pub fn can_retreat_alone(&self) -> bool {
        self.steps.len() > 1 && self.steps.last().is_some_and(|step| step.is_local && !step.is_heavy)
    }

    /// The first heavy level after the next step back, unless it is too far on for the next superstep to come to it.
    pub fn later_heavy_level(&self) -> Option<usize> {
        (0..self.steps.len()).rev().skip(1).take(STEPS_ALONE + 1).find(|&level| self.steps[level].is_heavy)
    }

    /// Notes a step back, given the last barrier's survey.
    pub fn retreat(&mut self, survey: &Survey) {
        let lanes = self.steps.pop().map_or(0, |step| step.lanes);
        ones(lanes).for_each(|lane| self.depths[lane] -= 1);
        self.asks = survey.lacks_record != 0 && self.steps.last().is_some_and(|step| step.is_heavy);
    }
}

fn turns(lanes: Lanes, at_once: usize) -> usize {
    (lanes.count_ones() as usize).div_ceil(at_once).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_chains_go_by_levels_while_barriers_are_quick_and_as_tails_once_they_are_slow() {
        const NODES: u64 = 128;
        let turns_to_tails = |weight_a_node: u64, barrier_micros: u64| {
            let survey = Survey {
                lane_weights: [NODES * weight_a_node; _],
                weight: NODES * weight_a_node,
                whole: NODES << 29,
                idle_micros: NODES * 8 * barrier_micros,
                busy: Lanes::MAX,
                ..Survey::NOTHING
            };
            let mut course = Course::starting(vec![0; MOST_SOURCES], vec![NONE_SETTLED; MOST_SOURCES]);
            (0..=TAIL_SUPERSTEPS).for_each(|_| course.advance(&survey, NODES as usize, MOST_SOURCES));
            matches!(course.phase, Phase::Tails { .. })
        };
        assert!(turns_to_tails(30_000, 100) && !turns_to_tails(150_000, 100));
        assert!(turns_to_tails(150_000, 50_000) && !turns_to_tails(500_000, 1_000_000));
    }
}
