//! Policy for groups: how the ring is divided for one snapshot's queue.
//!
//! Groups that take work from one queue end by Graham's bound: the time to form them, plus the work over their number,
//! plus the longest turn, which is costly to divide. Small groups lower the middle term, since they send fewer bytes and wait
//! at quicker barriers, and they raise the other two. The rule is to take the *fewest* groups whose bound is close to
//! the least. Groups that stand cost nothing to form, which is why a failure rarely disturbs the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use phantom_algorithms::Copies;
use phantom_format::jobs::Job;
use phantom_layout::Mirroring;
use tracing::debug;

use super::divisions::{Divider, Division};
use super::drafts::{self, Draft};
use super::measurements::{Measurements, Shape};
use super::slots::SLOTS_WHEN_IDLE;
use crate::effort::{Effort, WIDTHS};
use crate::ids::NodeId;
use crate::runs::memory;
use crate::sizing;

/// Each group takes the memory of another graph, and suffers more from a pass that is longer than expected. So more
/// of them must end this much sooner.
const WORTH_FORMING: f64 = 1.15;

/// Chooses a division for this work, or none. With `may_keep`, the groups that stand may be part of it.
pub fn divide(divider: Divider, drafts: &[Draft], measured: &Measurements, may_keep: bool) -> Division {
    let Divider { view, snapshot, constraints } = divider;
    let ring = view.members.ring().nodes();
    // Under `full-records` a layout holds properties, and those are never copied to groups.
    let holds_records = view.tables.snapshots[snapshot].shape.mirroring == Mirroring::FullRecords;
    // On one host groups would take more memory, and share the same cores.
    let cannot_gain = constraints.required.is_none() && view.members.roster().share_a_host(ring);
    if constraints.required == Some(1) || holds_records || cannot_gain {
        return Division::new();
    }
    let mut scales = Scales { divider, drafts, measured, by_size: BTreeMap::new() };
    let mut kept = if may_keep { divider.completions() } else { Vec::new() };
    kept.retain(|division| scales.bound(division).is_some());
    if let Some(required) = constraints.required {
        let most = kept.iter().map(Vec::len).max();
        kept.retain(|division| Some(division.len()) == most);
        let mut fresh = (2..=required.min(ring.len())).rev().map(|count| divider.split(ring, count));
        let kept = scales.choose(kept);
        return kept.or_else(|| fresh.find(|division| scales.bound(division).is_some())).unwrap_or_default();
    }
    // A silent machine may yet speak, and find its group as it left it.
    let is_hedging = !kept.is_empty() && view.members.awaits_silent_nodes();
    let lanes: usize = drafts.iter().map(|draft| draft.effort.lanes).sum();
    let mut fresh = divider.even_divisions();
    fresh.retain(|division| division.len() <= lanes);
    fresh.push(vec![ring.to_vec()]);
    // A group that lacks the memory to form would keep its idle members waiting for the passes of its busy ones.
    let employs_all = kept.iter().any(|division| division.concat().len() == ring.len());
    fresh.retain(|division| {
        !is_hedging && (!employs_all || division.iter().all(|nodes| divider.can_form(nodes)))
    });
    scales
        .choose([kept, fresh].concat())
        .filter(|division| division[0].len() < ring.len())
        .unwrap_or_default()
}

/// What the work would take in one group, if that had to do it all.
#[derive(Clone, Copy)]
struct Weight {
    shape: Shape,
    seconds: f64,
    /// Of the longest turn.
    longest: f64,
    /// Whether every interrupted pass fits at the width of its checkpoint.
    resumes_all: bool,
}

/// Weighs divisions.
struct Scales<'a> {
    divider: Divider<'a>,
    drafts: &'a [Draft<'a>],
    measured: &'a Measurements,
    /// By a group's size, and the memory of its smallest member.
    by_size: BTreeMap<(usize, u64), Option<Weight>>,
}

impl Scales<'_> {
    /// Of the divisions that would end about as soon as any, the one that uses the most nodes and has the fewest
    /// groups to form.
    fn choose(&mut self, divisions: Vec<Division>) -> Option<Division> {
        let with_bound = |division| Some((self.bound(&division)?, division));
        let bounded: Vec<_> = divisions.into_iter().filter_map(with_bound).collect();
        let by_count =
            || Vec::from_iter(bounded.iter().map(|(bound, division)| (division.len(), *bound as f32)));
        debug!(seconds_by_groups = ?by_count(), "divisions are weighed");
        let least = bounded.iter().map(|&(bound, _)| bound).fold(f64::INFINITY, f64::min);
        let close = bounded.into_iter().filter(|&(bound, _)| bound <= least * WORTH_FORMING);
        // Machines that would have no group lose nothing by forming one.
        let disturbance = |division: &Division| {
            let to_form = division.iter().filter(|nodes| !self.divider.is_standing(nodes)).count();
            (Reverse(division.iter().map(Vec::len).sum::<usize>()), to_form)
        };
        let fewest = close.min_by(|a, b| disturbance(&a.1).cmp(&disturbance(&b.1)).then(a.0.total_cmp(&b.0)));
        fewest.map(|(_, division)| division)
    }

    /// In how many seconds the work would have ended, unless a group could not run every job, or none could resume every pass.
    fn bound(&mut self, division: &Division) -> Option<f64> {
        // The share of the work that all groups do in a second, and the share that they miss by starting late.
        let mut pace = 0.0;
        let mut missed = 0.0;
        let mut longest: f64 = 0.0;
        let mut resumes_all = false;
        for nodes in division {
            let weight = self.weight(nodes)?;
            resumes_all |= weight.resumes_all;
            pace += 1.0 / weight.seconds;
            missed += self.delay(nodes, weight) / weight.seconds;
            longest = longest.max(weight.longest);
        }
        resumes_all.then(|| (1.0 + missed) / pace + longest * (1.0 - 1.0 / division.len() as f64))
    }

    /// For how long a group is taken up by forming, and by the passes that run on its nodes already.
    fn delay(&self, nodes: &[NodeId], weight: Weight) -> f64 {
        let Divider { view, snapshot, .. } = self.divider;
        let forming =
            if self.divider.is_standing(nodes) { 0.0 } else { self.measured.seconds_to_form(weight.shape) };
        let left = view.computing_passes().map(|(pass, attempt)| {
            let theirs = attempt.group.nodes();
            let shared = theirs.iter().filter(|node| nodes.contains(node)).count();
            let seconds = || {
                drafts::seconds_left(
                    pass,
                    attempt,
                    Shape::of(view, snapshot, theirs).without_stragglers(view),
                    self.measured,
                )
            };
            if shared == 0 || pass.record.snapshot != snapshot {
                0.0
            } else {
                seconds() * shared as f64 / nodes.len() as f64
            }
        });
        forming + left.sum::<f64>()
    }

    fn weight(&mut self, nodes: &[NodeId]) -> Option<Weight> {
        let size = (nodes.len(), memory::budget(nodes, self.divider.view.members.roster()));
        if !self.by_size.contains_key(&size) {
            self.by_size.insert(size, self.weigh(nodes, size.1));
        }
        self.by_size[&size]
    }

    fn weigh(&self, nodes: &[NodeId], budget: u64) -> Option<Weight> {
        let Divider { view, snapshot, constraints } = self.divider;
        // Groups would confine a slow node to one of them, but leaving it out costs less.
        let shape = Shape::of(view, snapshot, nodes).without_stragglers(view);
        let estimate = sizing::layout(&view.tables.snapshots[snapshot].graph, nodes.len());
        let census = shape.census;
        let room = budget.saturating_sub(estimate.census.bytes).max(1);
        let need =
            |lanes: &[&Job], copies, width| view.algorithms.footprint(lanes, &census, copies, width).total();
        let narrowed = self.drafts.iter().map(|draft| need(&draft.lanes[..1], Copies::Stored, 1));
        let largest_job = narrowed.max().unwrap_or(0);
        let fits = largest_job <= room && estimate.build_peak <= budget && estimate.check().is_ok();
        let is_whole = nodes.len() == view.members.ring().nodes().len();
        if !is_whole && (!fits || nodes.len() <= constraints.too_small) {
            return None;
        }

        let can_resume = |draft: &Draft| {
            draft.saved_width.is_none_or(|width| need(&draft.lanes, Copies::Streamed, width) <= room)
        };
        let resumes_all = is_whole || self.drafts.iter().all(can_resume);
        let weigh = |draft: &Draft| {
            // Short of memory, a pass runs narrower, and fewer passes can hide each other's barriers.
            let bytes_at = |width| need(&draft.lanes, Copies::Stored, width).max(1);
            let mut widths = WIDTHS.into_iter().filter(|&width| width <= draft.effort.width);
            let width = widths.find(|&width| bytes_at(width) <= room).unwrap_or(1);
            let fitting = (room / bytes_at(width)) as f64;
            let effort = draft.effort.at_width(width);
            let time = self.measured.time(draft.algorithm(), effort, shape);
            (effort, time.among(fitting.clamp(1.0, SLOTS_WHEN_IDLE as f64)))
        };
        let weighed = Vec::from_iter(self.drafts.iter().map(weigh));
        let all = weighed.iter().map(|&(_, seconds)| seconds).sum::<f64>() + f64::EPSILON;
        let groups = (view.members.ring().nodes().len() / nodes.len()) as f64;
        let longest_turn = |(draft, (effort, seconds)): (&Draft, (Effort, f64))| {
            // A turn is cut for as many of the groups as its pass's share of the work can occupy.
            let lanes = (effort.lanes as f64 / (groups * seconds / all)).ceil() as usize;
            self.measured.time(draft.algorithm(), effort.at_width(lanes).of_one_turn(), shape).alone()
        };
        let longest = self.drafts.iter().zip(weighed).map(longest_turn).fold(0.0, f64::max);
        Some(Weight { shape, seconds: all, longest, resumes_all })
    }
}
