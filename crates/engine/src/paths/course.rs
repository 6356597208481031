//! The course of a round: what all nodes know of it, and what they decide from that. It names no vertex, so it
//! serves on any layout, and every shard's checkpoint holds it.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::arrays::{Lanes, MOST_SOURCES, first_lanes};
use super::formats::{Format, NARROW_LEVELS, NARROW_STEPS};
use super::narrowing::{Kept, NONE_SETTLED, Owed};
use crate::lanes::ones;
use crate::merge::Merge;

/// The side of the layout by which paths leave a vertex, and the side by which they enter it.
pub(super) const OUT: usize = 0;
pub(super) const IN: usize = 1;

/// One thread takes longer than a barrier over a frontier of this many vertices, or over several times as many entries.
pub(super) const WIDEST_TAIL: usize = 1 << 15;

/// A round goes level by level no further than this, which bounds what it keeps for each level.
const DEEPEST: usize = 1 << 16;

/// A lane whose frontier has doubled to one in this many edges has *swollen*: it is about to take in much of the graph.
const SWOLLEN: u64 = 2048;

/// A level with one in this many edges is *heavy*. It is worth a second barrier, at which its targets ask for what they
/// want.
const HEAVY: u64 = 128;

/// About the supersteps of a tail that crosses few nodes. Searches that have come so far are taken to have as far to go.
const TAIL_SUPERSTEPS: usize = 16;

/// The most steps back that follow a barrier without one of their own.
pub(super) const STEPS_ALONE: usize = 64;

/// What a node brings to a barrier. Weights are in entries of the layout's lists.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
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
    /// The lanes that have more to do.
    pub busy: Lanes,
    /// The lanes whose tail has turned out too wide.
    pub too_wide: Lanes,
    /// These are 1 if true of any node.
    pub has_too_many_paths: u8,
    /// It has sent nothing, since some lanes may turn out to have to wait.
    pub has_withheld: u8,
    /// Of the [later heavy level](Course::later_heavy_level).
    pub lacks_record: u16,
    pub lacks_room: u16,
    pub has_overflowed: u16,
}

impl Default for Survey {
    fn default() -> Self {
        Self::NOTHING
    }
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
        busy: 0,
        too_wide: 0,
        has_too_many_paths: 0,
        has_withheld: 0,
        lacks_record: 0,
        lacks_room: 0,
        has_overflowed: 0,
    };

    fn merge(self, other: Self) -> Self {
        Self {
            lane_weights: std::array::from_fn(|lane| self.lane_weights[lane] + other.lane_weights[lane]),
            weight: self.weight + other.weight,
            unseen: self.unseen + other.unseen,
            whole: self.whole + other.whole,
            senders: self.senders + other.senders,
            arrivals: self.arrivals + other.arrivals,
            busy: self.busy | other.busy,
            too_wide: self.too_wide | other.too_wide,
            has_too_many_paths: self.has_too_many_paths | other.has_too_many_paths,
            has_withheld: self.has_withheld | other.has_withheld,
            lacks_record: self.lacks_record | other.lacks_record,
            lacks_room: self.lacks_room | other.lacks_room,
            has_overflowed: self.has_overflowed | other.has_overflowed,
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

/// A step that the forward pass has taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Step {
    pub lanes: Lanes,
    weight: u64,
    senders: u64,
    is_heavy: bool,
    /// Whether the level that it reached may keep narrow numbers.
    reaches_narrow: bool,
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
    depths: Vec<u32>,
    /// There is one for each level but the first, which it reached.
    pub steps: Vec<Step>,
    /// The lanes that may have a frontier.
    pub alive: Lanes,
    /// Whether the next level's targets ask for what they want.
    pub asks: bool,
    /// The lanes whose frontier has swollen.
    swollen: Lanes,
    lane_weights: Vec<u64>,
    /// For how many levels the same lanes have moved with no steep and heavy level, and how many of those had gone when
    /// tails were last tried.
    streak: usize,
    tried_at: usize,
    /// The message slots on a shortest path for each sender, as a moving average.
    crossings: f64,
    /// How many levels may keep narrow numbers.
    narrow_levels: usize,
    /// Steps that weigh more than this are few enough to send narrow numbers.
    narrow_above: u64,
}

impl Course {
    pub fn starting(jobs: Vec<usize>, settled_before: Vec<u32>) -> Self {
        let lanes = jobs.len();
        Self {
            phase: Phase::Forward,
            jobs,
            settled_before,
            depths: vec![0; lanes],
            alive: first_lanes(lanes),
            lane_weights: vec![0; lanes],
            ..Self::default()
        }
    }

    /// Whether it could be that of a pass of so many jobs.
    pub fn is_sound(&self, jobs: usize) -> bool {
        self.jobs.len() <= MOST_SOURCES
            && [self.settled_before.len(), self.depths.len(), self.lane_weights.len()] == [self.jobs.len(); 3]
            && self.jobs.iter().all(|&job| job < jobs)
    }

    /// The same course with only some of its lanes.
    pub fn narrowed(mut self, kept: Kept) -> Self {
        if let Phase::Tails { lanes, .. } = &mut self.phase {
            *lanes = kept.lanes(*lanes);
        }
        self.steps.iter_mut().for_each(|step| step.lanes = kept.lanes(step.lanes));
        Self {
            jobs: kept.items(&self.jobs).collect(),
            settled_before: kept.items(&self.settled_before).collect(),
            depths: kept.items(&self.depths).collect(),
            alive: kept.lanes(self.alive),
            swollen: kept.lanes(self.swollen),
            lane_weights: kept.items(&self.lane_weights).collect(),
            ..self
        }
    }

    /// The distance from which the dependencies on a lane's source are in its job's sums. Once a lane has stopped going
    /// forward, that holds of its last level and all beyond, whether a tail or the steps back have settled those.
    pub fn settled_from(&self, lane: usize) -> u32 {
        let here = if self.alive >> lane & 1 == 1 { NONE_SETTLED } else { self.depths[lane] };
        here.min(self.settled_before[lane])
    }

    /// Whether the job of a lane has yet to get the dependencies of the vertices so many levels from the lane's last. A source
    /// does not depend on itself.
    pub fn is_owed(&self, lane: usize, levels: i64) -> bool {
        let distance = i64::from(self.depths[lane]) + levels;
        (1..self.settled_before[lane].into()).contains(&distance)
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

    /// Whether any of the moving lanes may yet have to wait for another.
    pub fn may_wait(&self) -> bool {
        self.alive & !self.swollen != 0 && !self.alive.is_power_of_two()
    }

    /// The levels that some lanes had last reached after so many steps, each with its share of those lanes.
    pub fn last_levels(&self, steps: usize, mut lanes: Lanes) -> Vec<(usize, Lanes)> {
        let mut levels = Vec::new();
        for level in (0..=steps).rev() {
            let here = level.checked_sub(1).map_or(lanes, |step| self.steps[step].lanes & lanes);
            levels.extend((here != 0).then_some((level, here)));
            lanes &= !here;
            if lanes == 0 {
                break;
            }
        }
        levels
    }

    /// Whether a level may keep narrow numbers.
    pub fn is_narrow(&self, level: usize) -> bool {
        level > 0 && self.steps[level - 1].reaches_narrow
    }

    /// Is told what the [moving](Self::moving) lanes have sent, and gives those that take the step. One that turns out to have
    /// swollen does not, if it has others to wait for. So what waits is small. So many tails fit in memory at once.
    pub fn advance(&mut self, survey: &Survey, nodes: usize, tails_at_once: usize) -> Lanes {
        let sent = self.moving();
        if let Some(last) = self.steps.last_mut() {
            last.is_local = survey.arrivals == 0;
        }
        self.alive &= survey.busy | !sent;
        for lane in ones(sent) {
            let weight = survey.lane_weights[lane];
            let has_doubled = weight >= 2 * self.lane_weights[lane];
            self.swollen |= Lanes::from(has_doubled && weight * SWOLLEN >= survey.whole) << lane;
            self.lane_weights[lane] = weight;
        }
        let lanes = self.moving();
        if lanes == 0 || lanes & !sent != 0 || survey.has_withheld != 0 {
            self.asks = false;
            return 0;
        }
        let weight = survey.weight.min(ones(lanes).map(|lane| survey.lane_weights[lane]).sum());
        self.add_step(lanes, &Survey { weight, ..*survey }, nodes, tails_at_once);
        lanes
    }

    /// Notes a step forward, and decides what follows.
    fn add_step(&mut self, lanes: Lanes, survey: &Survey, nodes: usize, tails_at_once: usize) {
        let last = self.steps.last().copied();
        let Survey { weight, senders, whole, .. } = *survey;
        let is_heavy = survey.is_heavy();
        let reaches_narrow = is_heavy && self.narrow_levels < NARROW_LEVELS;
        self.narrow_levels += usize::from(reaches_narrow);
        self.steps.push(Step { lanes, weight, senders, is_heavy, reaches_narrow, is_local: false });
        ones(lanes).for_each(|lane| self.depths[lane] += 1);
        // Asking costs what the unseen vertices weigh, and while those are most, most of what is sent is wanted anyway.
        let growth = (weight as f64 / last.map_or(1, |last| last.weight.max(1)) as f64).min(8.0);
        let next_weight = (weight as f64 * growth) as u64;
        self.asks = next_weight.min(survey.unseen) * HEAVY >= whole && 2 * next_weight > survey.unseen;

        let Some(last) = last else { return };
        let is_steep = weight > 2 * last.weight || last.weight > 2 * weight;
        if lanes & !last.lanes != 0 || (is_steep && is_heavy) {
            self.streak = 0;
            self.tried_at = 0;
        }
        self.streak += 1;
        self.crossings += (survey.arrivals as f64 / last.senders.max(1) as f64 - self.crossings) / 2.0;
        if survey.has_too_many_paths != 0 || self.steps.len() == DEEPEST {
            self.phase = Phase::Tails { lanes: self.alive, must: true };
        } else if nodes > 1 && !is_steep && self.favours_tails(lanes, nodes, tails_at_once) {
            self.tried_at = self.streak;
            self.phase = Phase::Tails { lanes, must: false };
        }
    }

    /// Whether tails would take fewer barriers than levels. A try fails if it comes to a dense region, so it is repeated
    /// only at twice the depth. It is made sooner for lanes that have been through one.
    fn favours_tails(&self, lanes: Lanes, nodes: usize, tails_at_once: usize) -> bool {
        let first_try = if lanes & !self.swollen == 0 { TAIL_SUPERSTEPS / 4 } else { TAIL_SUPERSTEPS };
        let is_due = self.streak >= (first_try * turns(lanes, tails_at_once)).max(2 * self.tried_at);
        let is_thin = |lane: usize| self.lane_weights[lane] <= (WIDEST_TAIL * nodes) as u64;
        is_due && self.crosses_seldom(lanes, tails_at_once) && ones(lanes).all(is_thin)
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
        self.narrow_above = weights.iter().rev().nth(NARROW_STEPS).copied().unwrap_or(0);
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

impl Kept {
    /// Chooses at most `width` of the lanes of some jobs, and takes the others' sources out of those that their jobs have `started`.
    pub fn choose(
        course: &Course,
        kept_jobs: u64,
        width: usize,
        started: &mut [usize],
        owed: &mut Owed,
    ) -> Option<Self> {
        let wanted = Vec::from_iter(ones(course.lanes_of(kept_jobs)));
        let (kept, given_back) = wanted.split_at(width.min(wanted.len()));
        // A job's lanes have the last sources that it started, in order.
        for &lane in given_back.iter().rev() {
            let job = course.jobs[lane];
            started[job] = started[job].checked_sub(1)?;
            owed.insert((job, started[job]), course.settled_from(lane));
        }
        Some(Self(kept.iter().fold(0, |lanes, lane| lanes | 1 << lane)))
    }
}
