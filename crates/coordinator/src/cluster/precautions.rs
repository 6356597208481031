//! Checkpoints that the leader asks for, because it expects a pass to be interrupted.
//!
//! A pass times its own checkpoints so that they cost little, which suits a cluster in which nothing fails. Only the leader
//! outlives an attempt, so only it can tell that faults come faster than that, that a node is about to stop, or that a
//! layout is about to be replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use tracing::info;

use super::Cluster;
use crate::ids::{LayoutId, NodeId, PassId};
use crate::runs::Attempt;

/// So little work is quicker to do again than to save. Faults that are closer together than this count as one.
const MOMENT: Duration = Duration::from_secs(1);
/// Passes that have not all saved in this time keep their layout, since the first of them would lose too much by then.
const LONGEST_VACATING: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Precautions {
    /// When a fault last interrupted work, or else when this leader took over.
    interrupted_at: Duration,
    /// The time between that and the interruption before it, if there has been a fault.
    last_gap: Option<Duration>,
    requests: BTreeMap<PassId, Request>,
    /// The nodes that have been told to stop, and since when.
    leaving: BTreeMap<NodeId, Duration>,
}

#[derive(Default)]
struct Request {
    /// When a checkpoint was asked for, until it is committed.
    made_at: Option<Duration>,
    /// How long the last one took from then.
    cost: Option<Duration>,
}

/// Young's interval, which balances the time spent on saving against the work that a fault wastes. It is cut short so that
/// some checkpoint is committed between two faults, however slow or untimed checkpoints are.
fn interval(cost: Option<Duration>, between_faults: Duration) -> Duration {
    let longest = between_faults / 3;
    let best = cost.map(|cost| {
        Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_faults.as_secs_f64()).sqrt())
    });
    best.map_or(longest, |best| best.min(longest)).max(MOMENT)
}

impl Cluster {
    /// A change of leader interrupts every pass, and may be one of many. The jobs' records say how often they have restarted,
    /// and how often the scheduler chose that.
    pub(super) fn inherit_rate_of_faults(&mut self) {
        let gaps = self.tables.jobs.open().filter_map(|job| {
            let faults = (job.resumed_from.len() as u64).saturating_sub((job.moves + job.suspensions).into());
            let age = self.cx.timestamp().checked_sub(job.started_at?)?;
            (faults > 0).then(|| Duration::from_millis(age / (faults + 1)))
        });
        self.precautions.last_gap = gaps.min();
        self.precautions.interrupted_at = self.cx.now();
    }

    pub(super) fn note_interruption(&mut self) {
        let Precautions { interrupted_at, last_gap, .. } = &mut self.precautions;
        if self.cx.now() >= *interrupted_at + MOMENT {
            *last_gap = Some(self.cx.now() - std::mem::replace(interrupted_at, self.cx.now()));
        }
    }

    /// Asks for a checkpoint of each pass that has more to lose than the rate of faults allows.
    pub(super) fn save_ahead_of_faults(&mut self) {
        let now = self.cx.now();
        let Some(last_gap) = self.precautions.last_gap else { return };
        let between_faults = last_gap.max(now - self.precautions.interrupted_at);
        let mut requests = std::mem::take(&mut self.precautions.requests);
        requests.retain(|&id, _| self.passes.get(id).is_some());
        let mut due = Vec::new();
        for (pass, attempt) in self.view().computing_passes() {
            let request = requests.entry(pass.record.id).or_default();
            request.made_at.take_if(|at| *at < attempt.started_at);
            if let Some(at) = request.made_at.take_if(|at| *at < pass.saved_at) {
                request.cost = Some(pass.saved_at - at);
            }
            // A fault interrupts only the group that it strikes.
            let groups = (attempt.group.ring_size() / attempt.group.nodes().len()).max(1) as u32;
            let since = request.made_at.unwrap_or(attempt.started_at.max(pass.saved_at));
            if pass.record.options.checkpoint_every.is_none()
                && now >= since + interval(request.cost, between_faults * groups)
            {
                request.made_at = Some(now);
                due.push(pass.record.id);
            }
        }
        self.precautions.requests = requests;
        due.into_iter().for_each(|id| self.ask_for_checkpoint(id));
    }

    /// Has the passes save that a node computes or stores for, since others may be stopping with it. It waits for a few
    /// seconds at most, and stops when its session ends.
    pub(super) fn on_leaving(&mut self, node: NodeId) {
        self.precautions.leaving.insert(node, self.cx.now());
        self.ask_to_save(|attempt| attempt.nodes().contains(&node));
        self.release_leaving_nodes();
    }

    pub(super) fn release_leaving_nodes(&mut self) {
        for (node, since) in self.precautions.leaving.clone() {
            if self.unsaved_passes(|attempt| attempt.nodes().contains(&node), since).is_empty() {
                // A stop that was announced has lost no work, so it is no reason to save more often.
                let Precautions { interrupted_at, last_gap, .. } = self.precautions;
                self.fail_node(node);
                self.precautions.interrupted_at = interrupted_at;
                self.precautions.last_gap = last_gap;
            }
        }
    }

    pub(super) fn forget_leaving(&mut self, node: NodeId) {
        if self.precautions.leaving.remove(&node).is_some() {
            self.keep_seats_for(node);
            self.note_announced_stop(node);
        }
    }

    /// Has every pass save, because this leader is about to stop. Returns the time by which to ask [`Self::has_saved`].
    pub fn ask_all_to_save(&mut self) -> Duration {
        self.ask_to_save(|_| true);
        self.cx.now()
    }

    /// Whether all the work that passes had done by `then` is in checkpoints or outputs.
    pub fn has_saved(&self, then: Duration) -> bool {
        self.unsaved_passes(|_| true, then).is_empty()
    }

    pub(super) fn vacate_layout(&mut self, id: LayoutId) {
        info!(layout = %id.0, "the passes of a layout are to save, and go on with the nodes that have joined");
        self.runs.set_vacated_since(id, Some(self.cx.now()));
        self.ask_to_save(|attempt| attempt.layout() == Some(id));
    }

    pub(super) fn drop_vacated_layouts(&mut self) {
        let vacated =
            self.runs.layouts().filter_map(|it| Some((it.id, it.vacated_since?, it.group.ring_size())));
        for (id, since, size) in Vec::from_iter(vacated) {
            let is_on_it = |attempt: &Attempt| attempt.layout() == Some(id);
            if self.cx.now() > since + LONGEST_VACATING || self.members.ring().nodes().len() <= size {
                self.runs.set_vacated_since(id, None);
            } else if self.unsaved_passes(is_on_it, since).is_empty() {
                let moved = self.view().running_passes().filter(|(_, attempt)| is_on_it(attempt));
                for job in Vec::from_iter(moved.flat_map(|(pass, _)| pass.jobs())) {
                    self.tables.jobs.note_move(job);
                }
                self.runs.drop_layouts_where(|layout| layout.id == id, self.members.roster(), &mut self.cx);
            }
        }
    }

    fn ask_to_save(&mut self, is_concerned: impl Fn(&Attempt) -> bool) {
        self.unsaved_passes(is_concerned, self.cx.now())
            .into_iter()
            .for_each(|id| self.ask_for_checkpoint(id));
    }

    /// Those of some passes that had work to lose `then`, and have not saved since.
    fn unsaved_passes(&self, is_concerned: impl Fn(&Attempt) -> bool, then: Duration) -> Vec<PassId> {
        let own = self.view().running_passes().filter(|(_, attempt)| is_concerned(attempt));
        let unsaved = own.filter(|(pass, attempt)| attempt.started_at.max(pass.saved_at) + MOMENT < then);
        unsaved.map(|(pass, _)| pass.record.id).collect()
    }
}
