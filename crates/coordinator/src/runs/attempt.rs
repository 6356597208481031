//! One attempt at a load, a layout, a pass, a sum or an export, and what its members have reported so far.
//!
//! Something counts only when *every* member of *one* attempt has reported it. A member reports its part of a
//! snapshot, checkpoint or output once that is fsynced on all its replicas, so the last report allows the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_api::JobId;
use phantom_ingest::{Numbered, Summary};
use phantom_protocol::{
    Allowance, Event, ExportFile, Fault, PassReport, RouteVersion, RunId, SilentMount, Usage,
};
use phantom_storage::Object;

use super::group::Group;
use super::layout::{Censuses, Layout};
use super::stored::{Stored, Storing};
use super::synced::SyncedCopies;
use crate::effort::Demand;
use crate::ids::{ExportKey, LayoutId, LoadKey, NodeId, PassId};
use crate::placement::ByShard;

/// The weight of the latest sample of how busy the cores are, so that one short lull does not start a pass.
const LATEST_SAMPLE: f64 = 1.0 / 3.0;

/// Going on from stored ids takes about this part of the time that it took to get to them.
const RECALLED_ONE_IN: u32 = 6;

/// What an attempt is an attempt at.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Load(LoadKey),
    /// A layout of this snapshot.
    Layout(RunId),
    Pass(PassId),
    /// Adding up the pieces of this job.
    Sum(JobId),
    Export(ExportKey),
}

pub struct Attempt {
    /// Names the attempt's messages and all that it stores.
    pub run: RunId,
    pub work: Work,
    pub group: Arc<Group>,
    /// Where it is told to store each shard's part of what it writes.
    pub replicas: Arc<ByShard>,
    /// What those nodes have said that they have.
    pub synced: SyncedCopies,
    /// The version of its routes. Reports of what was stored under an earlier one are ignored.
    pub(super) routes: RouteVersion,
    /// Whether its members have yet to be told the routes of that version.
    pub(super) awaits_routes: bool,
    /// What it is promised on each member.
    pub memory: u64,
    pub started_at: Duration,
    pub progress: Progress,
    /// Whether no other attempt has shared a node with it, so that it alone is to blame if one runs out of memory.
    pub has_run_alone: bool,
    /// The other work that was stopped on its nodes just before it began. A node waits for a stopped run, but cannot
    /// tell which requests from other nodes were that run's, so some of its memory may not be free yet.
    pub follows: Vec<Work>,
    /// Whether it has been asked for a checkpoint, and has not stored one since.
    pub(super) owes_checkpoint: bool,
    /// Whether it is a load, of which a node has found a copy damaged.
    pub is_spoilt: bool,
    /// The members that have yet to report their part complete.
    pub(super) unfinished: BTreeSet<NodeId>,
}

/// The members' reports, merged. This is all that differs between the kinds of attempt.
pub enum Progress {
    Load(LoadProgress),
    Layout(LayoutProgress),
    Pass(PassProgress),
    /// A sum has the rows of its pieces, so there is nothing to merge.
    Sum,
    /// Each file of an export counts by itself. This is only the members that wait for a destination which does not answer.
    Export(BTreeSet<NodeId>),
}

#[derive(Default)]
pub struct LoadProgress {
    /// From 0 to 1.
    pub fraction: f64,
    /// The members that wait for a mount which does not answer.
    held_up: BTreeMap<NodeId, SilentMount>,
    /// Of the layout that a load builds as it ends, and how many members have built their part.
    pub censuses: Censuses,
    with_layout: usize,
    /// The most memory that a member has said that it needs after storing its topology.
    needed_memory: u64,
    /// How many members have stored their ids, rank 0's word of them, and when the last had.
    with_ids: usize,
    numbered: Option<Arc<Numbered>>,
    numbered_at: Option<Duration>,
    /// How many members have stored their topology, and what rank 0 knew of the snapshot when it had.
    topologies: usize,
    early_summary: Option<Summary>,
    /// How many members have stored their share of the vertex table.
    with_columns: usize,
    /// How many members have stored everything.
    with_all_stored: usize,
    /// From rank 0.
    pub summary: Option<Summary>,
    /// What a user's load may take, and what each member has said that it takes.
    allowance: Option<Allowance>,
    usage: BTreeMap<NodeId, Usage>,
}

impl LoadProgress {
    pub fn within(allowance: Option<Allowance>) -> Self {
        Self { allowance, ..Self::default() }
    }
}

#[derive(Default)]
pub struct LayoutProgress {
    pub censuses: Censuses,
    /// How much topology the members have fetched from other nodes.
    pub fetched_bytes: u64,
    /// Whether it has the seats of an earlier layout, so that most members have their parts already.
    pub is_mending: bool,
}

pub struct PassProgress {
    /// Of the lanes that were open when it began.
    pub demands: BTreeMap<usize, Demand>,
    /// The most lanes that it runs at once.
    pub width: usize,
    /// The checkpoint at which it began.
    pub resumed_from: Option<Object>,
    /// The latest superstep that it has reported.
    pub reached: u64,
    /// The superstep of the latest checkpoint that it has begun to store.
    pub saving: u64,
    /// When it began to.
    pub saving_since: Duration,
    pub storing: Storing,
    /// When it first reported a superstep. One that resumes does so as soon as it has read its checkpoint.
    pub first_reached_at: Option<Duration>,
    /// The share of its work that its program first said was done, and the latest. Few programs can tell.
    pub advanced: Option<(f64, f64)>,
    /// The seconds that it has computed for, each divided among the passes on its layout at the time.
    pub served: f64,
    /// The share of the time for which the first member's cores have lately been busy, with whatever work.
    pub busy: f64,
    /// By lane, the last superstep of those that have ended.
    ended: BTreeMap<usize, u64>,
    /// How many jobs it began with.
    pub jobs: usize,
    /// Whether it is a quick job that was let in ahead of the queue.
    pub is_express: bool,
    /// The layout that it runs on.
    pub layout: LayoutId,
    /// Into how many groups the ring was divided when it began.
    pub planned_groups: usize,
    pub censuses: Censuses,
    /// False once only the outputs remain to be stored.
    pub is_computing: bool,
    /// What it had cost when answers were last taken out.
    pub report: PassReport,
    pub(super) stored: Stored,
}

/// A report that the rest of the coordinator must act on.
pub enum Milestone {
    /// Every member of a load has stored its ids.
    Numbered,
    /// Every member of a load has stored its topology, and needs no more than so much memory from now on.
    Topology(u64),
    /// Every member of a load has stored its first columns.
    Columns,
    /// A member of a load or an export has found that a mount hangs.
    Hung,
    /// A pass has reached this superstep.
    Superstep(u64),
    /// It has done this share of its work.
    Advanced(f64),
    /// Every member of a pass has stored some lane's answer, or a checkpoint.
    Stored,
    /// A member has evaluated a pass's filters, which keep so many of so many vertices.
    Selected(Vec<u64>, u64),
    /// A pass needs no more than so much memory from now on.
    Needs(u64),
    /// A pass has stopped computing, and leaves room for another.
    Computed,
    /// A file of an export is staged.
    Staged(ExportFile),
    /// Every member has done its part, and the result can be committed.
    Complete,
    /// A node outside the group has let a pass down, and it needs new routes.
    Hindered(Fault),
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

    /// What is known of the snapshot, if this is an attempt at a load that has stored all that layouts are built from.
    pub fn stored_topology(&self) -> Option<&Summary> {
        let Progress::Load(load) = &self.progress else { return None };
        load.early_summary.as_ref().filter(|_| load.topologies == self.group.nodes().len())
    }

    /// The numbering of a load whose members have all stored their ids.
    pub fn numbered(&self) -> Option<&Arc<Numbered>> {
        let Progress::Load(load) = &self.progress else { return None };
        load.numbered.as_ref().filter(|_| load.numbered_at.is_some())
    }

    /// About how much of its time so far a later attempt would have to spend again, if this is an attempt at a load.
    pub fn unsaved_time(&self, now: Duration) -> Duration {
        let Progress::Load(LoadProgress { numbered_at: Some(at), .. }) = self.progress else {
            return now - self.started_at;
        };
        now - at + (at - self.started_at) / RECALLED_ONE_IN
    }

    /// Whether it is an attempt at a load that has stored the vertex table, so that filters can read it.
    pub fn has_stored_columns(&self) -> bool {
        matches!(&self.progress, Progress::Load(load) if load.with_columns == self.group.nodes().len())
    }

    /// A member that waits for a mount, if this is an attempt at a load. One whose mount hangs comes first.
    pub fn silent_mount(&self) -> Option<(NodeId, &SilentMount)> {
        let Progress::Load(load) = &self.progress else { return None };
        load.held_up.iter().map(|(&node, mount)| (node, mount)).min_by_key(|(_, mount)| !mount.hangs)
    }

    /// The members that wait for a mount, if this is an attempt at a load or an export.
    pub fn held_up(&self) -> Vec<NodeId> {
        match &self.progress {
            Progress::Load(load) => load.held_up.keys().copied().collect(),
            Progress::Export(held_up) => held_up.iter().copied().collect(),
            _ => Vec::new(),
        }
    }

    /// The mount that hangs, if this is an attempt at a load that waits for one. Such an attempt may never end.
    pub fn hung_mount(&self) -> Option<&str> {
        self.silent_mount().filter(|(_, mount)| mount.hangs).map(|(_, mount)| mount.name.as_str())
    }

    /// The mount that an attempt at a load waits for, if none of the members that wait for it holds any rows yet.
    pub fn mount_silent_from_start(&self) -> Option<&str> {
        let Progress::Load(load) = &self.progress else { return None };
        let (_, mount) = self.silent_mount()?;
        load.held_up.values().all(|mount| mount.is_at_start).then_some(&mount.name)
    }

    /// A mount that has long been silent, if this is an attempt at a load of which a member waits for one and holds rows.
    pub fn mount_silent_after_rows(&self) -> Option<&str> {
        let Progress::Load(load) = &self.progress else { return None };
        let mount = load.held_up.values().find(|mount| mount.is_long_silent && !mount.is_at_start)?;
        Some(&mount.name)
    }

    /// The layout that it runs on, if it needs one.
    pub fn layout(&self) -> Option<LayoutId> {
        self.pass().map(|(_, progress)| progress.layout)
    }

    /// What a pass holds once it has stored all its answers: its jobs' subgraphs, and room to read an answer back.
    pub fn memory_when_stored(&self) -> u64 {
        let Some((_, pass)) = self.pass() else { return self.memory };
        pass.censuses.most.vertices * (pass.demands.len().div_ceil(4) + size_of::<u64>()) as u64
    }

    pub fn is_mending(&self) -> bool {
        matches!(&self.progress, Progress::Layout(layout) if layout.is_mending)
    }

    pub fn is_computing(&self) -> bool {
        self.pass().is_some_and(|(_, progress)| progress.is_computing)
    }

    /// Whether every member has done its part.
    pub fn is_complete(&self) -> bool {
        self.unfinished.is_empty()
    }

    /// The members that have yet to.
    pub fn unfinished(&self) -> impl Iterator<Item = NodeId> {
        self.unfinished.iter().copied()
    }

    /// Whether every member has stored a snapshot or an answer that has yet to be committed.
    pub fn awaits_commit(&self) -> bool {
        match &self.progress {
            Progress::Pass(pass) => pass.stored.has_answers(self.group.nodes().len()),
            _ => self.is_complete(),
        }
    }

    /// The outputs and the checkpoints that every member of a pass has reported, each with its pieces by shard.
    pub fn reported_objects(&self) -> Vec<(Object, Vec<u32>)> {
        let Some((_, pass)) = self.pass() else { return Vec::new() };
        pass.stored.objects(self.run, self.group.nodes().len(), self.replicas.len())
    }

    /// Whether some of what it has done would have to be done again if it had to store elsewhere.
    pub fn loses_by_new_replicas(&self) -> bool {
        match self.pass() {
            // A pass that is still reading may have to start again when its routes change.
            Some((_, pass)) => pass.reached == 0 || pass.storing.since().is_some() || self.awaits_commit(),
            None => !matches!(self.work, Work::Layout(_)),
        }
    }

    /// Its members, and the nodes that it stores on.
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.group.nodes().iter().chain(self.replicas.iter().flatten()).copied().collect()
    }

    /// Forgets what a pass has stored and not yet had committed. Its members will store it again by new routes.
    pub(super) fn invalidate_routes(&mut self) {
        let Progress::Pass(pass) = &mut self.progress else { return };
        pass.stored = Stored::default();
        self.synced = SyncedCopies::default();
        self.unfinished = self.group.nodes().iter().copied().collect();
        self.routes.0 += 1;
        self.awaits_routes = true;
    }

    /// Merges one member's report.
    pub(super) fn hear(&mut self, node: NodeId, event: Event, now: Duration) -> Option<Milestone> {
        if let Event::Checkpointed(_, _, routes)
        | Event::Answered(_, _, routes)
        | Event::Finished(_, _, routes)
        | Event::Synced(_, routes)
        | Event::Hindered(_, routes) = event
            && routes != self.routes
        {
            return None;
        }
        if let Event::Synced(synced, _) = &event {
            self.synced.add(synced);
            return None;
        }
        if !self.unfinished.contains(&node) && !matches!(event, Event::Failed(_) | Event::Checkpointed(..)) {
            return None;
        }
        let members = self.group.nodes().len();
        match (&mut self.progress, event) {
            (_, Event::Failed(fault)) => return Some(Milestone::Failed(fault)),
            (Progress::Pass(_), Event::Hindered(fault, _)) => return Some(Milestone::Hindered(fault)),
            (Progress::Load(load), Event::Loading(fraction)) => {
                load.fraction = fraction;
                return None;
            }
            (Progress::Load(load), Event::Used(usage)) => {
                load.usage.insert(node, usage);
                let total = load.usage.values().fold(Usage::default(), |total, &usage| total + usage);
                return load.allowance?.check(total).err().map(Milestone::Failed);
            }
            (Progress::Load(load), Event::HeldUp(mount)) => {
                let hangs = mount.as_ref().is_some_and(|mount| mount.hangs);
                load.held_up.remove(&node);
                load.held_up.extend(mount.map(|mount| (node, mount)));
                return hangs.then_some(Milestone::Hung);
            }
            (Progress::Load(load), Event::Numbered(numbered)) => {
                load.with_ids += 1;
                load.numbered = load.numbered.take().or(numbered);
                load.numbered_at = (load.with_ids == members).then_some(now);
                return load.numbered_at.map(|_| Milestone::Numbered);
            }
            (Progress::Load(load), Event::ColumnsStored) => {
                load.with_columns += 1;
                return (load.with_columns == members).then_some(Milestone::Columns);
            }
            (Progress::Load(load), Event::AllStored(summary)) => {
                load.with_all_stored += 1;
                load.summary = load.summary.take().or(summary);
                return (load.with_all_stored == members).then_some(Milestone::Stored);
            }
            (Progress::Load(load), Event::TopologyStored(needed, summary)) => {
                load.topologies += 1;
                load.needed_memory = load.needed_memory.max(needed.unwrap_or(self.memory));
                load.early_summary = load.early_summary.take().or(summary);
                return (load.topologies == members).then_some(Milestone::Topology(load.needed_memory));
            }
            (Progress::Pass(pass), Event::Reached(superstep)) => {
                pass.reached = superstep;
                pass.first_reached_at.get_or_insert(now);
                return Some(Milestone::Superstep(superstep));
            }
            (Progress::Pass(pass), Event::Advanced(share)) => {
                let at_start = if pass.resumed_from.is_some() { share } else { 0.0 };
                pass.advanced.get_or_insert((at_start, share)).1 = share;
                return Some(Milestone::Advanced(share));
            }
            (Progress::Pass(pass), Event::Checkpointed(superstep, answered, _)) => {
                let is_whole = pass.stored.note_checkpoint(node, superstep, answered, members);
                pass.storing.checkpoint.take_if(|_| is_whole);
                return is_whole.then_some(Milestone::Stored);
            }
            (Progress::Pass(pass), Event::Answered(answers, cost, _)) => {
                let lanes = BTreeSet::from_iter(answers.iter().map(|&(lane, _)| lane));
                let is_whole = pass.stored.note_answers(node, answers, cost, members);
                pass.storing.lanes.retain(|lane, _| !is_whole || !lanes.contains(lane));
                return is_whole.then_some(Milestone::Stored);
            }
            (Progress::Pass(_), Event::Selected(kept, vertices)) => {
                return Some(Milestone::Selected(kept, vertices));
            }
            (Progress::Pass(_), Event::Needs(bytes)) => return Some(Milestone::Needs(bytes)),
            (Progress::Pass(pass), Event::Saving(superstep)) => {
                pass.saving = superstep;
                pass.saving_since = now;
                pass.storing.checkpoint.get_or_insert(now);
                return None;
            }
            (Progress::Pass(pass), Event::Busy(share)) => {
                pass.busy += LATEST_SAMPLE * (share - pass.busy);
                return None;
            }
            (Progress::Pass(pass), Event::LaneEnded(lane, superstep)) if pass.demands.contains_key(&lane) => {
                pass.ended.insert(lane, superstep);
                pass.storing.lanes.insert(lane, now);
                return None;
            }
            (Progress::Pass(pass), Event::Computed) => {
                pass.is_computing = false;
                pass.storing.rest = Some(now);
                return Some(Milestone::Computed);
            }
            (Progress::Load(load), Event::Loaded(census, summary)) => {
                if let Some(census) = census {
                    load.censuses.add(census);
                    load.with_layout += 1;
                }
                load.summary = load.summary.take().or(summary);
            }
            (Progress::Layout(layout), Event::Built(census, fetched_bytes)) => {
                layout.censuses.add(census);
                layout.fetched_bytes += fetched_bytes;
            }
            (Progress::Pass(pass), Event::Finished(answers, cost, _)) => {
                if pass.stored.note_answers(node, answers, cost, members) && self.unfinished.len() > 1 {
                    self.unfinished.remove(&node);
                    return Some(Milestone::Stored);
                }
            }
            (Progress::Export(_), Event::Staged(file)) => return Some(Milestone::Staged(file)),
            (Progress::Export(held_up), Event::HeldUp(mount)) => {
                held_up.remove(&node);
                held_up.extend(mount.is_some().then_some(node));
                return mount.is_some_and(|mount| mount.hangs).then_some(Milestone::Hung);
            }
            (Progress::Export(held_up), Event::Exported) => _ = held_up.remove(&node),
            (Progress::Sum, Event::Summed) => {}
            _ => return None,
        }
        self.unfinished.remove(&node);
        self.unfinished.is_empty().then_some(Milestone::Complete)
    }

    /// The summary of a load whose members have stored everything.
    pub fn stored_snapshot(&self) -> Option<&Summary> {
        let Progress::Load(load) = &self.progress else { return None };
        load.summary.as_ref().filter(|_| load.with_all_stored == self.group.nodes().len())
    }

    /// The layout that a complete attempt leaves on its members, if it leaves one.
    pub fn built_layout(&self, now: Duration) -> Option<Layout> {
        let (snapshot, censuses, building) = match (&self.work, &self.progress) {
            (Work::Load(_), Progress::Load(load)) if load.with_layout == self.group.nodes().len() => {
                (self.run, load.censuses, Duration::ZERO)
            }
            (Work::Layout(snapshot), Progress::Layout(layout)) => {
                (*snapshot, layout.censuses, now - self.started_at)
            }
            _ => return None,
        };
        let group = self.group.clone();
        Some(Layout {
            id: LayoutId(self.run),
            snapshot,
            group,
            censuses,
            built_at: now,
            building,
            used_at: now,
            vacated_since: None,
            is_set_aside: false,
        })
    }
}

impl PassProgress {
    pub fn new(
        layout: &Layout,
        planned_groups: usize,
        jobs: usize,
        demands: BTreeMap<usize, Demand>,
        width: usize,
        is_express: bool,
        resumed_from: Option<Object>,
    ) -> Self {
        Self {
            demands,
            width,
            resumed_from,
            reached: 0,
            saving: 0,
            saving_since: Duration::ZERO,
            storing: Storing::default(),
            first_reached_at: None,
            advanced: None,
            served: 0.0,
            busy: 1.0,
            ended: BTreeMap::new(),
            jobs,
            is_express,
            layout: layout.id,
            planned_groups,
            censuses: layout.censuses,
            is_computing: true,
            report: PassReport::default(),
            stored: Stored::default(),
        }
    }

    /// How many passes have run at once on its layout, on average over the `seconds` since it began.
    pub fn overlap(&self, seconds: f64) -> f64 {
        (seconds / self.served.max(f64::EPSILON)).max(1.0)
    }

    /// The superstep that a lane has reached, when the pass is at this one.
    pub fn superstep_of(&self, lane: usize, superstep: u64) -> u64 {
        self.ended.get(&lane).copied().unwrap_or(superstep)
    }
}
