//! One attempt at a load, a layout or a pass, and what its members have reported so far.
//!
//! Something counts only when *every* member of *one* attempt has reported it. A member reports its part of a
//! snapshot, checkpoint or output once that is fsynced on all its replicas, so the last report allows the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_ingest::Summary;
use phantom_protocol::{Answer, Event, Fault, PassReport, RunId};

use super::group::Group;
use super::layout::{Censuses, Layout};
use crate::ids::{LayoutId, LoadKey, NodeId, PassId};
use crate::placement::ByShard;

/// What an attempt is an attempt at.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Load(LoadKey),
    /// A layout of this snapshot.
    Layout(RunId),
    Pass(PassId),
}

pub struct Attempt {
    /// Names the attempt's messages and all that it stores.
    pub run: RunId,
    pub work: Work,
    pub group: Arc<Group>,
    /// Where it stores each shard's part of what it writes.
    pub replicas: Arc<ByShard>,
    /// The nodes without any one of which it cannot end: its members and its replicas.
    pub depends_on: BTreeSet<NodeId>,
    /// What it is promised on each member.
    pub memory: u64,
    pub started_at: Duration,
    pub progress: Progress,
    /// Whether no other attempt has shared a node with it, so that it alone is to blame if one runs out of memory.
    pub has_run_alone: bool,
    /// The members that have yet to report their part complete.
    pub(super) unfinished: BTreeSet<NodeId>,
    /// While a member is silent and the attempt is stalled: what the others have reported meanwhile.
    pub(super) deferred: Option<Vec<(NodeId, Event)>>,
}

/// The members' reports, merged. This is all that differs between the kinds of attempt.
pub enum Progress {
    Load(LoadProgress),
    Layout(Censuses),
    Pass(PassProgress),
}

#[derive(Default)]
pub struct LoadProgress {
    /// From 0 to 1.
    pub fraction: f64,
    /// Of the layout that a load builds as it ends.
    pub censuses: Censuses,
    /// From rank 0.
    pub summary: Option<Summary>,
}

pub struct PassProgress {
    /// The layout that it runs on.
    pub layout: LayoutId,
    pub censuses: Censuses,
    /// False once only the outputs remain to be stored.
    pub is_computing: bool,
    /// By lane, merged over the members that have finished.
    pub answers: Vec<Result<Answer, String>>,
    pub report: PassReport,
    /// By superstep, the members whose parts of a checkpoint are not yet stored.
    unsaved: BTreeMap<u64, BTreeSet<NodeId>>,
}

/// A report that the rest of the coordinator must act on.
pub enum Milestone {
    /// A pass has reached this superstep.
    Superstep(u64),
    /// A pass's checkpoint at this superstep is stored, and can be committed.
    Checkpoint(u64),
    /// A pass has stopped computing, and leaves room for another.
    Computed,
    /// Every member has done its part, and the result can be committed.
    Complete,
    Failed(Fault),
}

impl Attempt {
    /// The progress of a pass, if this is an attempt at one.
    pub fn pass(&self) -> Option<(PassId, &PassProgress)> {
        match (&self.work, &self.progress) {
            (Work::Pass(id), Progress::Pass(progress)) => Some((*id, progress)),
            _ => None,
        }
    }

    /// The layout that it runs on, if it needs one.
    pub fn layout(&self) -> Option<LayoutId> {
        self.pass().map(|(_, progress)| progress.layout)
    }

    pub fn is_computing(&self) -> bool {
        self.pass().is_some_and(|(_, progress)| progress.is_computing)
    }

    pub fn is_stalled(&self) -> bool {
        self.deferred.is_some()
    }

    /// Merges one member's report.
    pub(super) fn hear(&mut self, node: NodeId, event: Event) -> Option<Milestone> {
        if !self.unfinished.contains(&node) && !matches!(event, Event::Failed(_) | Event::Checkpointed(_)) {
            return None;
        }
        match (&mut self.progress, event) {
            (_, Event::Failed(fault)) => return Some(Milestone::Failed(fault)),
            (Progress::Load(load), Event::Loading(fraction)) => {
                load.fraction = fraction;
                return None;
            }
            (Progress::Pass(_), Event::Reached(superstep)) => return Some(Milestone::Superstep(superstep)),
            (Progress::Pass(pass), Event::Checkpointed(superstep)) => {
                return pass
                    .note_checkpoint(superstep, node, &self.group)
                    .then_some(Milestone::Checkpoint(superstep));
            }
            (Progress::Pass(pass), Event::Computed) => {
                pass.is_computing = false;
                return Some(Milestone::Computed);
            }
            (Progress::Load(load), Event::Loaded(census, summary)) => {
                load.censuses.add(census);
                load.summary = load.summary.take().or(summary);
            }
            (Progress::Layout(censuses), Event::Built(census)) => censuses.add(census),
            (Progress::Pass(pass), Event::Finished(answers, report)) => pass.merge(answers, &report),
            _ => return None,
        }
        self.unfinished.remove(&node);
        self.unfinished.is_empty().then_some(Milestone::Complete)
    }

    /// The layout that a complete attempt leaves on its members, if it leaves one.
    pub(super) fn built_layout(&self, now: Duration) -> Option<Layout> {
        let (snapshot, censuses) = match (&self.work, &self.progress) {
            (Work::Load(_), Progress::Load(load)) => (self.run, load.censuses),
            (Work::Layout(snapshot), Progress::Layout(censuses)) => (*snapshot, *censuses),
            _ => return None,
        };
        let group = self.group.clone();
        Some(Layout { id: LayoutId(self.run), snapshot, group, censuses, used_at: now, is_stalled: false })
    }
}

impl PassProgress {
    pub fn new(layout: &Layout, lanes: usize) -> Self {
        Self {
            layout: layout.id,
            censuses: layout.censuses,
            is_computing: true,
            answers: vec![Ok(Answer::default()); lanes],
            report: PassReport::default(),
            unsaved: BTreeMap::new(),
        }
    }

    /// Notes that a member has stored its parts of a checkpoint, and says whether it was the last.
    fn note_checkpoint(&mut self, superstep: u64, node: NodeId, group: &Group) -> bool {
        let unsaved =
            self.unsaved.entry(superstep).or_insert_with(|| group.nodes().iter().copied().collect());
        let is_complete = unsaved.remove(&node) && unsaved.is_empty();
        if is_complete {
            self.unsaved.retain(|&pending, _| pending > superstep);
        }
        is_complete
    }

    /// A lane fails if it fails on any member.
    fn merge(&mut self, answers: Vec<Result<Answer, String>>, report: &PassReport) {
        for (merged, answer) in self.answers.iter_mut().zip(answers) {
            match (merged, answer) {
                (Ok(merged), Ok(answer)) => {
                    merged.rows += answer.rows;
                    merged.sampled.extend(answer.sampled);
                    merged.sampled.sort();
                }
                (merged, Err(reason)) => *merged = Err(reason),
                (Err(_), Ok(_)) => {}
            }
        }
        self.report.merge(report);
    }
}
