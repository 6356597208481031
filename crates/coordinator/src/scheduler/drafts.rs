//! A snapshot's waiting work as the passes that it would make if memory were no limit, and what is left of its running work.
//!
//! A *draft* binds nothing. It only shows how much work there is once jobs share their edges, and which of it is long.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use super::measurements::{Measurements, Shape, Time};
use super::queue::{JobPieceId, Queue, Queued};
use super::slots::USUAL_OVERLAP;
use crate::effort::{Demand, Effort};
use crate::runs::{Attempt, PassProgress};
use crate::view::View;
use crate::work::Pass;

/// How many of the newest drafts of its algorithm a job is offered to.
const OPEN_DRAFTS: usize = 8;

pub struct Draft<'a> {
    /// The longest comes first.
    pub lanes: Vec<&'a Job>,
    /// That of the first lane, unless this is an interrupted pass.
    pub first: Option<&'a Queued>,
    pub effort: Effort,
    /// The width of its checkpoint, if it is an interrupted pass that has one. It can only resume whole, and at that width.
    pub saved_width: Option<usize>,
}

impl<'a> Draft<'a> {
    /// There must be a job, and the longest must come first.
    fn of(jobs: &[&'a Queued], measured: &Measurements) -> Self {
        Self {
            lanes: jobs.iter().map(|queued| &queued.job).collect(),
            first: Some(jobs[0]),
            effort: measured.effort(jobs.iter().map(|queued| queued.demand)),
            saved_width: None,
        }
    }

    fn of_interrupted(view: View, pass: &'a Pass, measured: &Measurements) -> Self {
        let lanes: Vec<_> = pass.record.open_lanes().map(|(_, job)| job).collect();
        let effort = measured.effort(lanes.iter().map(|job| Demand::new(job, view.algorithms)));
        Self { lanes, first: None, effort, saved_width: pass.record.checkpoint.and(pass.record.width) }
    }

    pub fn algorithm(&self) -> &'a str {
        &self.lanes[0].algorithm
    }

    pub fn time(&self, measured: &Measurements, shape: Shape) -> Time {
        measured.time(self.algorithm(), self.effort, shape)
    }
}

/// Which queued jobs would share a pass. Finding that out takes milliseconds, so it is kept while they leave the queue.
#[derive(Default)]
pub struct Packing {
    passes: Vec<Vec<JobPieceId>>,
}

impl Packing {
    /// Packs the longest jobs first, so that those of a pass are of like length. Of identical jobs only one is kept.
    pub fn new(view: View, mut jobs: Vec<&Queued>, measured: &Measurements) -> Self {
        jobs.sort_by(|a, b| measured.sweeps(b.demand).total_cmp(&measured.sweeps(a.demand)));
        let mut questions = BTreeSet::new();
        let mut passes: Vec<Vec<&Queued>> = Vec::new();
        for queued in jobs {
            if queued.options.sharing && !questions.insert((queued.question, queued.job.share)) {
                continue;
            }
            let is_akin = |pass: &&mut Vec<&Queued>| {
                queued.options.sharing
                    && pass[0].options == queued.options
                    && pass[0].job.algorithm == queued.job.algorithm
            };
            let has_room = |pass: &&mut Vec<&Queued>| {
                let lanes: Vec<_> = pass.iter().map(|other| &other.job).collect();
                view.algorithms.can_share(&lanes, &queued.job)
            };
            match passes.iter_mut().rev().filter(is_akin).take(OPEN_DRAFTS).find(has_room) {
                Some(pass) => pass.push(queued),
                None => passes.push(vec![queued]),
            }
        }
        Self {
            passes: passes.iter().map(|pass| pass.iter().map(|queued| queued.piece()).collect()).collect(),
        }
    }

    /// The pieces that would share a pass with this one, which is among them.
    pub fn pass_of(&self, piece: JobPieceId) -> &[JobPieceId] {
        self.passes.iter().find(|pass| pass.contains(&piece)).map_or(&[], Vec::as_slice)
    }

    /// The passes of those of its jobs that are still queued, and the interrupted passes.
    pub fn drafts<'a>(
        &self,
        view: View<'a>,
        queue: &'a Queue,
        snapshot: RunId,
        measured: &Measurements,
    ) -> Vec<Draft<'a>> {
        let queued: BTreeMap<_, _> = queue.on(snapshot).map(|queued| (queued.piece(), queued)).collect();
        let interrupted = view.waiting_passes().filter(|pass| pass.record.snapshot == snapshot);
        let mut drafts: Vec<_> =
            interrupted.map(|pass| Draft::of_interrupted(view, pass, measured)).collect();
        for pieces in &self.passes {
            let jobs: Vec<_> = pieces.iter().filter_map(|piece| queued.get(piece).copied()).collect();
            if !jobs.is_empty() {
                drafts.push(Draft::of(&jobs, measured));
            }
        }
        drafts
    }
}

/// How much more of its group's time a running pass is expected to take.
pub fn seconds_left(pass: &Pass, attempt: &Attempt, shape: Shape, measured: &Measurements) -> f64 {
    let Some((_, progress)) = attempt.pass() else { return 0.0 };
    remaining(time_of(pass, progress, shape, measured).among(USUAL_OVERLAP), progress.served)
}

/// What the whole of an attempt at a pass would take in a group of this shape.
pub fn time_of(pass: &Pass, progress: &PassProgress, shape: Shape, measured: &Measurements) -> Time {
    measured.time(&pass.record.lanes[0].algorithm, measured.effort(progress.demands.values().copied()), shape)
}

/// Work that has outlasted its prediction is not about to end, and the later it is the longer it is likely to go on.
pub fn remaining(predicted: f64, elapsed: f64) -> f64 {
    (predicted - elapsed).max(elapsed / 4.0)
}
