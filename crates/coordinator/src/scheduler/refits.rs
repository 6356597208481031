//! Policy for work that has not fitted: which [floor](crate::runs::misfits) its snapshot is laid out on next.

use phantom_api::JobId;
use phantom_protocol::RunId;

use crate::placement::Ring;
use crate::runs::misfits::{Misfit, Refit};
use crate::sizing;
use crate::view::View;

impl Refit {
    /// What is left to try for a job that has not fitted.
    pub fn after(view: View, job: JobId, misfit: Misfit) -> Option<Self> {
        let snapshot = view.tables.jobs[job].snapshot;
        let graph = &view.tables.snapshots.get(snapshot)?.graph;
        // A layout lacks the smallest nodes of its floor if there were no shards left for them.
        let misfit = Misfit {
            floor: misfit.floor.min(in_force(view, snapshot).map_or(u64::MAX, |refit| refit.floor)),
            ..misfit
        };
        let mut misfits = view.runs.floors.misfits.get(&job).cloned().unwrap_or_default();
        misfits.add(misfit);
        let has_room = |floor, ring: &Ring| sizing::layout(graph, ring.nodes().len()).build_peak <= floor;
        Some(Self {
            snapshot,
            job,
            misfit,
            is_for_layout: false,
            floor: misfits.next_floor(view.members, has_room)?,
        })
    }

    /// What is left to try for a snapshot whose layout has not fitted. If nothing is, only because one job has ruled floors out
    /// for its own size, the error is that job, which must fail alone.
    pub fn after_layout(view: View, snapshot: RunId, misfit: Misfit) -> Result<Self, Option<JobId>> {
        let owner = in_force(view, snapshot).map(|refit| refit.job);
        let job = owner.or_else(|| view.open_jobs_on(snapshot).first().copied()).ok_or(None)?;
        let refit = Self::after(view, job, misfit).ok_or(view.runs.floors.large_jobs.get(&job).copied())?;
        Ok(Self { is_for_layout: true, ..refit })
    }
}

/// The nodes that a snapshot's next layout over the ring is to have.
pub fn ring_for(view: View, snapshot: RunId) -> Ring {
    view.members.ring_from(in_force(view, snapshot).map_or(0, |refit| refit.floor))
}

fn in_force(view: View<'_>, snapshot: RunId) -> Option<&Refit> {
    view.runs.floors.refits.get(&snapshot).filter(|refit| view.tables.jobs.is_open(refit.job))
}
