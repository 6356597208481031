//! What is expected of the running passes, loads and exports: how long each will go on, and what suspending it would cost.
//!
//! Everything else about turns follows from one comparison of the two, which says whether an attempt is *long*.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::RunId;

use super::decision::Candidate;
use super::drafts;
use super::measurements::Shape;
use super::plan::Plans;
use super::suspension::{self, Suspensions};
use crate::effort::MANY_SWEEPS;
use crate::ids::NodeId;
use crate::runs::{Attempt, Work};
use crate::view::View;

/// Whatever is expected to end within so many seconds is waited for, however little it would cost to suspend.
const SOON: f64 = 60.0;
/// A job of many sweeps whose forecast passes so many seconds is taken to have no end.
pub const ENDLESS: f64 = 3600.0;
/// No sweep takes fewer seconds, however small its graph.
const QUICKEST_SWEEP: f64 = 1e-5;
/// A pass keeps to its forecast until it has taken so many times that, and so long. The first forecasts are rough.
const TIMES_THE_FORECAST: f64 = 8.0;
const LEAST_OVERRUN: Duration = Duration::from_secs(5 * 60);

#[derive(Clone, Copy)]
struct Forecast {
    /// The seconds until it ends.
    left: f64,
    /// The seconds that it would take to save and to restore.
    cost: f64,
    is_kept_to: bool,
}

/// It holds until the next decision.
pub struct Forecasts(BTreeMap<RunId, Forecast>);

impl Forecasts {
    pub fn new(view: View, plans: &Plans, suspensions: &Suspensions) -> Self {
        let forecast = |attempt: &Attempt| {
            let ran = view.cx.now() - attempt.started_at;
            let cost = suspensions.cost(view, attempt);
            // Of work that has no forecast, or has outlasted it, the best guess is that it is halfway.
            let unknown = Forecast { left: ran.as_secs_f64(), cost, is_kept_to: true };
            let Some((id, progress)) = attempt.pass() else { return unknown };
            let pass = &view.passes[id];
            let Some(measured) = plans.measured(pass.record.snapshot) else { return unknown };
            let shape = Shape::of(view, pass.record.snapshot, attempt.group.nodes());
            let seconds = drafts::time_of(pass, progress, shape, measured).alone();
            let mut open = pass.record.open_lanes().filter_map(|(lane, _)| progress.demands.get(&lane));
            let is_endless = |sweeps| sweeps > MANY_SWEEPS && seconds.max(sweeps * QUICKEST_SWEEP) > ENDLESS;
            if open.any(|demand| is_endless(demand.sweeps)) {
                return Forecast { left: f64::INFINITY, cost, is_kept_to: false };
            }
            // A pass that shares the cores is served for only a part of the time.
            let slowdown = progress.overlap(ran.as_secs_f64());
            let is_kept_to = progress.served <= TIMES_THE_FORECAST * seconds || ran < LEAST_OVERRUN;
            let is_begun = progress.served > 0.0 && progress.is_computing;
            let left = if is_begun { (seconds - progress.served).abs() * slowdown } else { unknown.left };
            Forecast { left, cost, is_kept_to }
        };
        Self(view.runs.attempts().filter(|it| takes_turns(it)).map(|it| (it.run, forecast(it))).collect())
    }

    /// Whether waiting for an attempt to end would take far longer than suspending it.
    pub fn is_long(&self, attempt: &Attempt) -> bool {
        self.0.get(&attempt.run).is_some_and(|it| it.left >= SOON.max(it.cost / suspension::SHARE))
    }

    /// Whether it is long, and no work that a candidate would do better to wait for: a pass of its own batch that keeps to
    /// its forecast, or the load of its snapshot.
    pub fn is_long_for(&self, view: View, attempt: &Attempt, candidate: &Candidate) -> bool {
        let jobs = &view.tables.jobs;
        let is_own = |job| match &attempt.work {
            Work::Pass(id) => view.passes[*id].jobs().any(|other| jobs[other].batch == jobs[job].batch),
            _ => attempt.run == jobs[job].snapshot,
        };
        self.is_long(attempt)
            && !(self.0[&attempt.run].is_kept_to && candidate.jobs(view).into_iter().any(is_own))
    }

    /// Whether anything that runs on these nodes is long for a candidate.
    pub fn is_any_long_for(&self, view: View, nodes: &[NodeId], candidate: &Candidate) -> bool {
        let mut attempts = view.runs.attempts();
        attempts.any(|attempt| self.is_long_for(view, attempt, candidate) && attempt.group.overlaps(nodes))
    }
}

/// Whether it is an attempt at a pass, a load or an export. A layout or a sum is soon over, and is waited for.
pub fn takes_turns(attempt: &Attempt) -> bool {
    !matches!(attempt.work, Work::Layout(_) | Work::Sum(_))
}
