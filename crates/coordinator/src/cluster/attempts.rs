//! Carries out the scheduler's decisions, and commits or fails work as its attempts come out.
//!
//! Nothing exists until one write commits it. That write is made here, when [`Runs`](crate::runs::Runs) says that
//! every member of an attempt has its parts on all their replicas.

use std::sync::Arc;

use phantom_api::{Cost, Error, ErrorKind};
use phantom_format::jobs::Job;
use phantom_protocol::{self as protocol, Build, Event, Fault, Order, RunId};
use phantom_storage::Object;
use tracing::{info, warn};

use super::slow::Need;
use super::uses::used_outputs;
use super::{Cluster, SETTLING};
use crate::effort::Effort;
use crate::ids::{LoadKey, NodeId, PassId};
use crate::membership::Suspect;
use crate::placement::ByShard;
use crate::queries::{reports, snapshots};
use crate::runs::{
    Group, Launch, Layout, LayoutProgress, LoadProgress, Milestone, PassProgress, Progress, Work,
};
use crate::scheduler::{Decision, Grant, Hardware, NewPass};
use crate::tables::records::{End, GroupReport, JobRecord, PassRecord};

/// Starting.
impl Cluster {
    pub(super) fn carry_out(&mut self, decision: Decision) {
        match decision {
            Decision::StartLoad { load, replicas, memory } => self.start_load(load, replicas, memory),
            Decision::BuildLayout { snapshot, assignment, memory } => {
                self.start_build(snapshot, &assignment, memory)
            }
            Decision::DropLayout(id) => {
                self.runs.drop_layouts_where(|layout| layout.id == id, self.members.roster(), &mut self.cx);
            }
            Decision::StartPass(NewPass { snapshot, options, lanes, jobs_by_lane }, grant) => {
                let id = PassId(self.cx.fresh_run());
                let lanes = lanes.into();
                self.passes.insert(PassRecord {
                    id,
                    snapshot,
                    options,
                    lanes,
                    jobs_by_lane,
                    width: None,
                    checkpoint: None,
                });
                self.start_pass(id, grant);
            }
            Decision::ResumePass(id, grant) => self.start_pass(id, grant),
            Decision::Suspend(id, run) => {
                info!(%run, "a pass is suspended to make room");
                self.passes.note_suspension(id);
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            Decision::EnlargeGroups(snapshot, nodes) => self.scheduler.require_larger_groups(snapshot, nodes),
            Decision::RecallSlowNodes(jobs) => self.recall_slow_nodes(jobs.into_iter().map(Need::Job)),
            Decision::DropCheckpoint(id) => self.replace_checkpoint(id, None),
            Decision::SplitPass(id) => self.split_pass(id),
            Decision::FailJob(id, reason) => self.withdraw(id, End::Failed(reason)),
            Decision::FailJobsOn(snapshot, reason) => self.fail_jobs_on(snapshot, &reason),
            Decision::FailLoad(key, error) => self.fail_load(&key, error),
        }
    }

    fn start_load(&mut self, key: LoadKey, replicas: ByShard, memory: Option<u64>) {
        let load = &self.loads[&key];
        let assignment: Vec<_> = replicas.iter().map(|replicas| replicas[0]).collect();
        let group = Arc::new(Group::new(&assignment, &self.members));
        let nodes = group.nodes().len();
        let order = |run, peers: protocol::Peers, routes| {
            let source = load.source.share(peers.rank, nodes);
            Order::Load(run, protocol::Load { source, mirroring: load.mirroring, peers, routes, memory })
        };
        let launch = Launch {
            work: Work::Load(key),
            group,
            inputs: Vec::new(),
            replicas: Arc::new(replicas),
            memory: memory.unwrap_or(0),
            progress: Progress::Load(LoadProgress::default()),
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        info!(%run, snapshot = load.name, nodes, "a load starts");
    }

    fn start_build(&mut self, snapshot: RunId, assignment: &[NodeId], memory: u64) {
        let launch = Launch {
            work: Work::Layout(snapshot),
            group: Arc::new(Group::new(assignment, &self.members)),
            inputs: self.inputs(snapshot, []),
            replicas: self.replication.replicas(snapshot, &self.members),
            memory,
            progress: Progress::Layout(LayoutProgress::default()),
        };
        let shape = &self.tables.snapshots[snapshot].shape;
        let order = |run, peers, routes| Order::Build(run, Build { snapshot: shape.clone(), peers, routes });
        self.runs.start(launch, order, &mut self.members, &mut self.cx);
    }

    fn start_pass(&mut self, id: PassId, grant: Grant) {
        if self.lacks_used_output(&self.passes[id].record) {
            return self.split_pass(id);
        }
        self.passes.note_width(id, grant.width);
        let pass = &self.passes[id];
        let directory = self.directory_for(&pass.record);
        let PassRecord { snapshot, options, checkpoint, ref lanes, .. } = pass.record;
        let layout = self.runs.layout(grant.layout);
        let effort = Effort::of(lanes.iter().map(|job| self.algorithms.sweeps(job)));
        let launch = Launch {
            work: Work::Pass(id),
            group: layout.group.clone(),
            inputs: self.inputs(snapshot, checkpoint.into_iter().chain(used_outputs(lanes))),
            replicas: self.replication.replicas(snapshot, &self.members),
            memory: grant.bytes,
            progress: Progress::Pass(PassProgress::new(layout, lanes.len(), effort, grant.is_express)),
        };
        let census = layout.censuses.most;
        let barrier_cost = Hardware::of(layout.group.nodes(), self.members.roster()).barrier_cost(&census);
        let order = |run, _, routes| {
            let order = protocol::Pass {
                layout: grant.layout.0,
                jobs: lanes.clone(),
                copies: grant.copies,
                width: grant.width,
                memory: grant.bytes,
                census,
                barrier_cost,
                checkpoint_every: options.checkpoint_every,
                sharing: options.sharing,
                resume: checkpoint,
                directory: directory.clone(),
                routes,
            };
            Order::Pass(run, order)
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        let resumed_at = checkpoint.map(|checkpoint| checkpoint.number);
        let superstep = resumed_at.unwrap_or(0);
        info!(%run, algorithm = lanes[0].algorithm, lanes = lanes.len(), width = grant.width, superstep, memory = grant.bytes, layout = %grant.layout.0, "a pass starts");
        pass.jobs().for_each(|job| self.tables.jobs.note_start(job, resumed_at, &mut self.cx));
    }

    /// Gives new routes to the passes that wait for them. One that cannot have any is stopped, and waits like any other.
    pub(super) fn reroute_passes(&mut self) {
        let waiting =
            self.runs.awaiting_routes().filter_map(|attempt| Some((attempt.run, attempt.pass()?.0)));
        for (run, id) in waiting.collect::<Vec<_>>() {
            let record = &self.passes[id].record;
            let PassRecord { snapshot, checkpoint, ref lanes, .. } = *record;
            // New routes do not replace a directory.
            let cannot_read = self.lacks_used_output(record) || !self.directory_for(record).is_empty();
            if self.members.too_few_machines().is_some()
                || self.replication.lacks_shards(snapshot)
                || cannot_read
            {
                self.runs.stop(run, self.members.roster(), &mut self.cx);
                continue;
            }
            info!(%run, "a pass is rerouted");
            let inputs = self.inputs(snapshot, checkpoint.into_iter().chain(used_outputs(lanes)));
            let replicas = self.replication.replicas(snapshot, &self.members);
            self.runs.reroute(run, &inputs, replicas, &mut self.members, &mut self.cx);
        }
    }

    /// The holders of a snapshot, and of other objects beside it.
    pub(super) fn inputs(&self, snapshot: RunId, others: impl IntoIterator<Item = Object>) -> Vec<ByShard> {
        let objects = [snapshot.body(), snapshot.ids()].into_iter().chain(others);
        objects.filter_map(|object| self.replication.holders(object)).collect()
    }
}

/// Committing.
impl Cluster {
    pub(super) fn on_run_event(&mut self, run: RunId, node: NodeId, event: Event) {
        // A disk's fault counts even if its run has been stopped: another member may have been quicker to report the
        // consequence. A stalled attempt's reports are heard when it goes on.
        let is_stalled = self.runs.get(run).is_some_and(|attempt| attempt.is_stalled());
        let bad_disk = match &event {
            Event::Failed(Fault::Disk(address, _)) | Event::Hindered(Fault::Disk(address, _), _)
                if !is_stalled =>
            {
                Some(address.clone())
            }
            _ => None,
        };
        if let Some((work, milestone)) = self.runs.hear(run, node, event) {
            match (work, milestone) {
                (Work::Export(key), milestone) => self.on_export_milestone(run, &key, milestone),
                (work, Milestone::Failed(fault)) => self.on_fault(run, work, node, &fault),
                (work, Milestone::Hindered(fault)) => self.on_hindrance(run, work, &fault),
                (Work::Load(key), Milestone::Complete) => self.commit_load(run, &key),
                (Work::Layout(snapshot), Milestone::Complete) => self.finish_build(run, snapshot),
                (Work::Pass(id), Milestone::Complete) => self.commit_outputs(run, id),
                (Work::Pass(id), Milestone::Checkpoint(superstep)) => {
                    self.commit_checkpoint(run, id, superstep)
                }
                (Work::Pass(id), Milestone::Superstep(superstep)) => {
                    self.passes[id].jobs().for_each(|job| self.tables.jobs.note_superstep(job, superstep));
                }
                _ => self.cx.wake_scheduler(),
            }
        }
        if let Some(address) = bad_disk {
            self.on_disk_fault(&address);
        }
    }

    fn commit_load(&mut self, run: RunId, key: &LoadKey) {
        // A snapshot of that name which seemed lost may have come back meanwhile, and is then not replaced.
        let load = &self.loads[key];
        if let Err(error) = snapshots::check_name_is_free(self.view(), &load.name, load.user.as_deref()) {
            return self.fail_load(key, ErrorKind::Conflict.because(error.message));
        }
        if let Ok(lost) = self.tables.snapshots.named(&load.name) {
            self.remove_snapshot(lost.id());
        }
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let Progress::Load(LoadProgress { summary: Some(summary), .. }) = &attempt.progress else {
            unreachable!("rank 0 has reported the summary");
        };
        let record = self.loads.remove(key).into_snapshot(run, summary, self.cx.now());
        info!(%run, snapshot = record.graph.name, seconds = record.graph.load_seconds, "a load has ended");
        self.replication.add_snapshot(&record, &attempt.replicas);
        self.tables.snapshots.insert(record, &mut self.cx);
        self.stamp();
        self.members.note_commit(attempt.group.nodes());
        self.members.crashes_mut().clear(&Suspect::Load(key.clone()));
        self.cx.announce_end();
    }

    fn finish_build(&mut self, run: RunId, snapshot: RunId) {
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let seconds = (self.cx.now() - attempt.started_at).as_secs_f64();
        info!(%run, nodes = attempt.group.nodes().len(), seconds, "a layout is built");
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
    }

    fn commit_checkpoint(&mut self, run: RunId, id: PassId, superstep: u64) {
        let record = &self.passes[id].record;
        // An attempt that was stalled may be behind the one that stood in for it.
        if record.checkpoint.is_some_and(|committed| committed.number > superstep) {
            return;
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let checkpoint = run.checkpoint(superstep);
        self.replication.add(checkpoint, record.snapshot, &attempt.replicas);
        self.members.note_commit(attempt.group.nodes());
        self.runs.forgive_faults(&Work::Pass(id));
        self.replace_checkpoint(id, Some(checkpoint));
        for job in self.passes[id].jobs() {
            self.tables.jobs.note_checkpoint(job, superstep);
            self.members.crashes_mut().clear(&Suspect::Job(job));
        }
    }

    fn commit_outputs(&mut self, run: RunId, id: PassId) {
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        let (_, progress) = attempt.pass().expect("it is an attempt at a pass");
        let snapshot = self.passes[id].record.snapshot;
        let is_peer = |layout: &&Layout| layout.group.spans_ring() == attempt.group.spans_ring();
        let group = GroupReport {
            layout: Some(progress.layout.0),
            among: self.runs.layouts_of(snapshot).filter(is_peer).count() as u32,
            forming_bytes: 0,
        };
        let mut report =
            reports::of_attempt(self.view(), &attempt, progress, self.passes[id].jobs().count(), group);
        let Cost { seconds, supersteps, state_bytes, .. } = report.cost;
        info!(%run, seconds, supersteps, state_bytes, "a pass has ended");
        self.members.note_commit(attempt.group.nodes());

        let record = self.close_pass(id);
        let mut has_output = false;
        for (lane, (jobs, answer)) in record.jobs_by_lane.iter().zip(&progress.answers).enumerate() {
            let output = run.output(lane);
            if answer.is_ok() && !jobs.is_empty() {
                self.replication.add(output, record.snapshot, &attempt.replicas);
                has_output = true;
            }
            for &job in jobs {
                self.tables.jobs.note_superstep(job, supersteps);
                self.end_job(
                    job,
                    answer.clone().map_or_else(End::Failed, |answer| End::Done(output, answer)),
                );
            }
        }
        if has_output {
            report.group.forming_bytes = self.runs.take_forming_bytes(snapshot);
            self.tables.jobs.insert_report(report, &mut self.cx);
            self.stamp();
        }
    }

    /// Commits a pass's checkpoint, or with `None` gives it up. The one that it had is deleted.
    fn replace_checkpoint(&mut self, id: PassId, checkpoint: Option<Object>) {
        if let Some(earlier) = self.passes.replace_checkpoint(id, checkpoint, &mut self.cx) {
            self.replication.discard(earlier, self.members.roster(), &mut self.cx);
        }
    }

    /// Ends a pass, with its attempts and its checkpoint. The caller ends its jobs or queues them again.
    pub(super) fn close_pass(&mut self, id: PassId) -> PassRecord {
        self.runs.abandon(&Work::Pass(id), self.members.roster(), &mut self.cx);
        self.replace_checkpoint(id, None);
        self.passes.remove(id)
    }

    fn split_pass(&mut self, id: PassId) {
        let record = self.close_pass(id);
        for (lane, jobs) in record.lanes.iter().zip(record.jobs_by_lane) {
            for id in jobs {
                // Unless they are bound to results, the jobs of a lane differ only in these two fields, and nothing
                // has to be parsed again.
                let JobRecord { line, uses, .. } = &self.tables.jobs[id];
                let job = match uses.is_empty() && lane.uses.is_empty() {
                    true => Ok(Job { name: line.name.clone(), user: line.user.clone(), ..lane.clone() }),
                    false => line.parse(),
                };
                self.enqueue(id, job);
            }
        }
    }
}

/// Failing.
impl Cluster {
    fn on_fault(&mut self, run: RunId, work: Work, node: NodeId, fault: &Fault) {
        let group = self.runs.get(run).expect("it has just reported").group.clone();
        match (&work, fault) {
            (&Work::Layout(snapshot), Fault::OutOfMemory(_) | Fault::NoRoom(_)) if !group.spans_ring() => {
                self.enlarge_groups(run, snapshot);
            }
            // This is not counted: the copy that can be read may be on a node that is about to return.
            (_, Fault::Unreadable(_)) if self.members.expects_nodes() => {
                self.recover_from(fault, node, &group)
            }
            (&Work::Pass(id), Fault::ForeignCheckpoint) => {
                self.replace_checkpoint(id, None);
                self.recover_from(fault, node, &group);
            }
            (&Work::Pass(id), Fault::OutOfMemory(reason)) => self.narrow_pass(run, id, reason),
            (_, Fault::OutOfMemory(_) | Fault::NoRoom(_)) if self.lacks_slow_nodes(&group) => {
                self.retry_with_slow_nodes(run);
            }
            _ if self.runs.count_fault(run, fault) => self.give_up(work, fault),
            (_, Fault::OutOfMemory(reason)) => {
                warn!(%run, reason, "a run reached the memory limit beside other work, and will be tried again");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            _ => self.recover_from(fault, node, &group),
        }
    }

    /// A node outside a pass's group has failed to store for it, or to answer it.
    fn on_hindrance(&mut self, run: RunId, work: Work, fault: &Fault) {
        warn!(%run, %fault, "a pass needs other replicas");
        if self.runs.count_fault(run, fault) {
            return self.give_up(work, fault);
        }
        self.runs.invalidate_routes_where(|attempt| attempt.run == run, &mut self.cx);
        self.members.pause(SETTLING);
    }

    /// Stops an attempt that has not fitted in one of several groups. In a larger group each node has less to hold.
    fn enlarge_groups(&mut self, run: RunId, snapshot: RunId) {
        let nodes = self.runs.get(run).expect("it has just reported").group.nodes().len();
        warn!(%run, nodes, "a group is too small for its work");
        self.scheduler.require_larger_groups(snapshot, nodes);
        self.runs.stop(run, self.members.roster(), &mut self.cx);
    }

    /// A node stopped a pass at its memory limit, so some estimate was too low. Each of its jobs runs again with
    /// nothing beside it, and one that reaches the limit even then fails.
    fn narrow_pass(&mut self, run: RunId, id: PassId, reason: &str) {
        let pass = &self.passes[id];
        let lanes = pass.record.lanes.len();
        let mut was_narrowed = false;
        for job in pass.jobs() {
            was_narrowed |= self.members.crashes_mut().note_over_memory(job);
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        if lanes == 1 && was_narrowed && attempt.has_run_alone {
            if !attempt.group.spans_ring() {
                return self.enlarge_groups(run, pass.record.snapshot);
            }
            if self.lacks_slow_nodes(&attempt.group) {
                return self.retry_with_slow_nodes(run);
            }
            return self.fail_pass(id, &format!("the job does not fit: {reason}"));
        }
        warn!(pass = %id, lanes, reason, "a pass reached the memory limit, and its jobs will run one by one");
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        if lanes > 1 {
            self.split_pass(id);
        }
    }

    fn give_up(&mut self, work: Work, fault: &Fault) {
        match work {
            Work::Load(key) => {
                let kind =
                    if matches!(fault, Fault::Input(_)) { ErrorKind::Invalid } else { ErrorKind::Refused };
                self.fail_load(&key, kind.because(fault));
            }
            Work::Layout(snapshot) => self.fail_build(snapshot, &fault.to_string()),
            Work::Pass(id) => self.fail_pass(id, &fault.to_string()),
            Work::Export(_) => unreachable!("an export counts its own faults"),
        }
    }

    /// Fails work that has been found to crash its nodes.
    pub(super) fn fail_suspect(&mut self, suspect: Suspect, what_it_did: &str) {
        match suspect {
            Suspect::Job(id) if !self.tables.jobs.is_open(id) => {}
            Suspect::Job(id) => self.withdraw(id, End::Failed(format!("the job {what_it_did}"))),
            Suspect::Load(key) => {
                self.fail_load(&key, ErrorKind::Refused.because(format!("the load {what_it_did}")))
            }
            Suspect::Layout(snapshot) => {
                self.fail_build(snapshot, &format!("laying out the snapshot {what_it_did}"))
            }
        }
    }

    pub(super) fn fail_load(&mut self, key: &LoadKey, error: Error) {
        self.runs.abandon(&Work::Load(key.clone()), self.members.roster(), &mut self.cx);
        self.members.crashes_mut().clear(&Suspect::Load(key.clone()));
        self.loads.fail(key, error, self.cx.now());
        self.cx.announce_end();
    }

    /// Gives up laying out a snapshot, for the jobs that wait for it now.
    pub(super) fn fail_build(&mut self, snapshot: RunId, reason: &str) {
        self.runs.abandon(&Work::Layout(snapshot), self.members.roster(), &mut self.cx);
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
        self.fail_jobs_on(snapshot, reason);
    }

    fn fail_pass(&mut self, id: PassId, reason: &str) {
        for job in self.close_pass(id).jobs_by_lane.concat() {
            self.end_job(job, End::Failed(reason.to_owned()));
        }
    }

    fn fail_jobs_on(&mut self, snapshot: RunId, reason: &str) {
        for job in self.view().open_jobs_on(snapshot) {
            self.withdraw(job, End::Failed(reason.to_owned()));
        }
    }
}
