//! What some work would take in one group, and when several groups that share it would have ended it.

use phantom_algorithms::{Copies, Registry};
use phantom_api::Graph;
use phantom_format::jobs::Job;

use super::drafts::Draft;
use super::measurements::{Measurements, Shape};
use super::portions::NARROWING;
use super::slots::{SLOTS, SLOTS_WHEN_IDLE};
use crate::effort::{Effort, WIDTHS};
use crate::sizing;

/// Graham's bound has the longest turn start last. Long ones start first, so only this part of it is expected to stick out.
const LATE_PART: f64 = 0.5;

/// The passes that wait on one graph.
#[derive(Clone, Copy)]
pub struct Work<'a> {
    pub graph: &'a Graph,
    pub drafts: &'a [Draft<'a>],
    pub measured: &'a Measurements,
    pub algorithms: Registry,
}

/// What the work would take in one group, if that had to do it all.
#[derive(Clone, Copy)]
pub struct Weight {
    pub shape: Shape,
    seconds: f64,
    /// Of the longest turn.
    longest: f64,
    /// Whether every interrupted pass fits at the width of its checkpoint.
    resumes_all: bool,
}

impl Weight {
    /// Of so many times as much work of the same kind.
    pub fn times(self, factor: f64) -> Self {
        Self { seconds: factor * self.seconds, ..self }
    }
}

impl Work<'_> {
    /// In a group whose members each have this `budget` of memory, unless it is only part of the `ring` and could not run every job.
    pub fn weigh(self, shape: Shape, budget: u64, ring: usize) -> Option<Weight> {
        let Self { graph, drafts, measured, algorithms } = self;
        let estimate = sizing::layout(graph, shape.nodes);
        let census = shape.census;
        let room = budget.saturating_sub(estimate.census.bytes).max(1);
        let need =
            |lanes: &[&Job], copies, width| algorithms.footprint(lanes, &census, copies, width).total();
        let narrowed = drafts.iter().map(|draft| need(&draft.lanes[..1], Copies::Stored, 1));
        let largest_job = narrowed.max().unwrap_or(0);
        let fits = largest_job <= room && estimate.build_peak <= budget && estimate.check().is_ok();
        let is_whole = shape.nodes == ring;
        if !is_whole && !fits {
            return None;
        }

        let can_resume = |draft: &Draft| {
            draft.saved_width.is_none_or(|width| need(&draft.lanes, Copies::Streamed, width) <= room)
        };
        let resumes_all = is_whole || drafts.iter().all(can_resume);
        let weigh = |draft: &Draft| {
            // Short of memory, a pass runs narrower, and fewer passes can hide each other's barriers.
            let bytes_at = |width| need(&draft.lanes, Copies::Stored, width).max(1);
            let mut widths = WIDTHS.into_iter().filter(|&width| width <= draft.effort.width);
            let width = widths.find(|&width| bytes_at(width) <= room).unwrap_or(1);
            // One that would be in the way of others runs narrower still.
            let is_bulky = drafts.len() > 1 && bytes_at(width) > room / SLOTS as u64;
            let width = if is_bulky { (width / NARROWING).max(1) } else { width };
            let fitting = (room / bytes_at(width)) as f64;
            let effort = draft.effort.at_width(width);
            let time = measured.time(draft.algorithm(), effort, shape);
            (effort, time.among(fitting.clamp(1.0, SLOTS_WHEN_IDLE as f64)))
        };
        let weighed = Vec::from_iter(drafts.iter().map(weigh));
        let all = weighed.iter().map(|&(_, seconds)| seconds).sum::<f64>() + f64::EPSILON;
        let groups = (ring / shape.nodes) as f64;
        let longest_turn = |(draft, (effort, seconds)): (&Draft, (Effort, f64))| {
            // A turn is cut for as many of the groups as its pass's share of the work can occupy.
            let lanes = (effort.lanes as f64 / (groups * seconds / all)).ceil() as usize;
            measured.time(draft.algorithm(), effort.in_turns_of(lanes).of_one_turn(), shape).alone()
        };
        let longest = drafts.iter().zip(weighed).map(longest_turn).fold(0.0, f64::max);
        Some(Weight { shape, seconds: all, longest, resumes_all })
    }
}

/// In how many seconds these groups would have ended the work, each after its delay, unless none could resume every pass.
pub fn bound(groups: &[(Weight, f64)]) -> Option<f64> {
    // The share of the work that all groups do in a second, and the share that they miss by starting late.
    let mut pace = 0.0;
    let mut missed = 0.0;
    let mut longest: f64 = 0.0;
    for (weight, delay) in groups {
        pace += 1.0 / weight.seconds;
        missed += delay / weight.seconds;
        longest = longest.max(weight.longest);
    }
    let resumes_all = groups.iter().any(|(weight, _)| weight.resumes_all);
    resumes_all.then(|| (1.0 + missed) / pace + LATE_PART * longest * (1.0 - 1.0 / groups.len() as f64))
}
