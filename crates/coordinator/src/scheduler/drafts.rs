//! A snapshot's waiting work as the passes that it would make if memory were no limit, and what is left of its running work.
//!
//! A *draft* binds nothing. It only shows how much work there is once jobs share their edges, and which of it is long.

use std::collections::BTreeSet;

use phantom_algorithms::Registry;
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use super::decision::Candidate;
use super::measurements::{Measurements, Shape, Time};
use super::queue::{Piece, Queue, Queued};
use super::slots::USUAL_OVERLAP;
use crate::effort::{Demand, Effort};
use crate::ids::PassId;
use crate::runs::{Attempt, PassProgress};
use crate::view::View;
use crate::work::Pass;

/// How many of the newest drafts of its algorithm a job is offered to.
const OPEN_DRAFTS: usize = 8;

/// Once an attempt has done this share of its pass, its own speed counts and the prediction does not.
const TELLING: f64 = 0.2;
/// A dense pass takes about so many supersteps before its first sweep.
const OPENING_SUPERSTEPS: f64 = 1.0;

/// Where the jobs of a draft wait.
#[derive(Clone, Copy)]
pub enum Origin {
    /// Behind this piece, which has the first lane.
    Queue(Piece),
    Interrupted(PassId),
}

impl Origin {
    pub fn candidate(self) -> Candidate {
        match self {
            Self::Queue((job, _)) => Candidate::Job(job),
            Self::Interrupted(pass) => Candidate::Pass(pass),
        }
    }
}

pub struct Draft<'a> {
    /// The longest comes first.
    pub lanes: Vec<&'a Job>,
    pub origin: Origin,
    pub effort: Effort,
    /// The width of its checkpoint, if it is an interrupted pass that has one. It can only resume whole, and at that width.
    pub saved_width: Option<usize>,
}

impl<'a> Draft<'a> {
    /// There must be a job, and the longest must come first.
    fn of(jobs: &[&'a Queued], measured: &Measurements) -> Self {
        Self {
            lanes: jobs.iter().map(|queued| &queued.job).collect(),
            origin: Origin::Queue(jobs[0].piece()),
            effort: measured.effort(jobs.iter().map(|queued| queued.demand)),
            saved_width: None,
        }
    }

    fn of_interrupted(view: View, pass: &'a Pass, measured: &Measurements) -> Self {
        let lanes: Vec<_> = pass.record.open_lanes().map(|(_, job)| job).collect();
        let effort = measured.effort(lanes.iter().map(|job| Demand::new(job, view.algorithms)));
        Self {
            lanes,
            origin: Origin::Interrupted(pass.record.id),
            effort,
            saved_width: pass.record.checkpoint.and(pass.record.width),
        }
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
    passes: Vec<Vec<Piece>>,
}

impl Packing {
    /// Packs the longest jobs first, so that those of a pass are of like length. Of identical jobs only one is kept.
    pub fn new(algorithms: Registry, mut jobs: Vec<&Queued>, measured: &Measurements) -> Self {
        jobs.sort_by(|a, b| measured.sweeps(b.demand).total_cmp(&measured.sweeps(a.demand)));
        let mut questions = BTreeSet::new();
        let mut passes: Vec<Vec<&Queued>> = Vec::new();
        for queued in jobs {
            if queued.options.sharing && !questions.insert((queued.question, queued.job.share)) {
                continue;
            }
            let is_akin = |pass: &&mut Vec<&Queued>| {
                queued.options.sharing
                    && !(queued.demand.is_solitary || pass[0].demand.is_solitary)
                    && pass[0].options == queued.options
                    && pass[0].job.algorithm == queued.job.algorithm
            };
            let has_room = |pass: &&mut Vec<&Queued>| {
                let lanes: Vec<_> = pass.iter().map(|other| &other.job).collect();
                algorithms.can_share(&lanes, &queued.job)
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
    pub fn pass_of(&self, piece: Piece) -> &[Piece] {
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
        let interrupted = view.waiting_passes().filter(|pass| pass.record.snapshot == snapshot);
        let mut drafts: Vec<_> =
            interrupted.map(|pass| Draft::of_interrupted(view, pass, measured)).collect();
        drafts.extend(self.drafts_of(|piece| queue.piece(view, piece), measured));
        drafts
    }

    /// The passes of those of its pieces that can be found.
    pub fn drafts_of<'a>(
        &self,
        find: impl Fn(Piece) -> Option<&'a Queued>,
        measured: &Measurements,
    ) -> Vec<Draft<'a>> {
        let passes =
            self.passes.iter().map(|pieces| Vec::from_iter(pieces.iter().copied().filter_map(&find)));
        passes.filter(|jobs| !jobs.is_empty()).map(|jobs| Draft::of(&jobs, measured)).collect()
    }
}

/// How much more of its group's time a running pass is expected to take.
pub fn seconds_left(pass: &Pass, attempt: &Attempt, shape: Shape, measured: &Measurements) -> f64 {
    let Some((_, progress)) = attempt.pass() else { return 0.0 };
    let predicted = time_of(pass, progress, shape, measured).among(USUAL_OVERLAP);
    seconds_left_of(predicted, progress, shares_done(pass, progress, shape, measured))
}

/// The same, for a pass of which so many seconds were predicted and these [shares are done](shares_done).
pub fn seconds_left_of(predicted: f64, progress: &PassProgress, shares: Option<(f64, f64)>) -> f64 {
    match shares {
        Some((at_start, now)) => {
            let trust = ((now - at_start) / TELLING).min(1.0);
            (1.0 - now) * (trust * progress.served / (now - at_start) + (1.0 - trust) * predicted)
        }
        None => remaining(predicted, progress.served),
    }
}

/// The share of its work that a pass had done when this attempt began and that it has now, if that is known.
pub fn shares_done(
    pass: &Pass,
    progress: &PassProgress,
    shape: Shape,
    measured: &Measurements,
) -> Option<(f64, f64)> {
    let by_supersteps = || shares_of_sweeps(progress, &pass.record.lanes[0].algorithm, shape, measured);
    progress.advanced.or_else(by_supersteps).filter(|&(at_start, now)| at_start < now && now < 1.0)
}

/// The same, for a dense pass that does not say. Its largest lanes run first.
fn shares_of_sweeps(
    progress: &PassProgress,
    algorithm: &str,
    shape: Shape,
    measured: &Measurements,
) -> Option<(f64, f64)> {
    progress.demands.values().all(|demand| demand.is_dense).then_some(())?;
    let mut demands = Vec::from_iter(progress.demands.values().copied());
    demands.sort_by(|&a, &b| measured.sweeps(b).total_cmp(&measured.sweeps(a)));
    let turns = demands.chunks(demands.first()?.width.max(1)).map(|turn| {
        let supersteps = turn.iter().map(|demand| demand.sweeps).fold(1.0, f64::max);
        (supersteps, measured.time(algorithm, measured.effort(turn.iter().copied()), shape).alone())
    });
    let turns = Vec::from_iter(turns);
    let share_at = |superstep: u64| {
        let mut left = superstep as f64 - OPENING_SUPERSTEPS;
        let mut done = 0.0;
        for (supersteps, seconds) in &turns {
            done += seconds * (left / supersteps).clamp(0.0, 1.0);
            left -= supersteps;
        }
        done / turns.iter().map(|(_, seconds)| seconds).sum::<f64>()
    };
    Some((
        share_at(progress.resumed_from.map_or(0, |checkpoint| checkpoint.number)),
        share_at(progress.reached),
    ))
}

/// What the whole of an attempt at a pass would take in a group of this shape.
pub fn time_of(pass: &Pass, progress: &PassProgress, shape: Shape, measured: &Measurements) -> Time {
    measured.time(&pass.record.lanes[0].algorithm, measured.effort(progress.demands.values().copied()), shape)
}

/// Work that has outlasted its prediction is not about to end, and the later it is the longer it is likely to go on.
pub fn remaining(predicted: f64, elapsed: f64) -> f64 {
    (predicted - elapsed).max(elapsed / 4.0)
}
