//! Carries out the scheduler's decisions, most of which start an attempt.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_protocol::{self as protocol, Build, Order, RunId};
use phantom_storage::Object;
use tracing::info;

use super::Cluster;
use super::uses::{foreign_outputs, used_outputs};
use crate::effort::Demand;
use crate::ids::{LoadKey, PassId};
use crate::like;
use crate::membership::Need;
use crate::placement::ByShard;
use crate::queries::users;
use crate::runs::{Group, Launch, LayoutProgress, LoadProgress, PassProgress, Progress, Work};
use crate::scheduler::{Decision, Grant, NewPass};
use crate::sizing;
use crate::tables::records::{End, PassRecord};

impl Cluster {
    pub(super) fn carry_out(&mut self, decision: Decision) {
        match decision {
            Decision::StartLoad { load, replicas, memory } => self.start_load(load, replicas, memory),
            Decision::BuildLayout { snapshot, assignment, memory, spans_ring } => {
                let mut group = Group::new(&assignment, &self.members);
                if spans_ring {
                    group.stand_for_ring();
                }
                self.start_build(snapshot, group, memory, false)
            }
            Decision::StartExport { export, assignment, writers, memory } => {
                self.start_export(&export, &assignment, writers, memory)
            }
            Decision::DropLayout(id) => {
                // The scheduler has other plans for these nodes than to be spares.
                self.runs.forget_seatings_of(self.runs.layout(id).snapshot);
                self.runs.drop_layouts_where(|layout| layout.id == id, self.members.roster(), &mut self.cx);
            }
            Decision::VacateLayout(id) => self.vacate_layout(id),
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
            Decision::AskToSave(id) => self.ask_for_checkpoint(id),
            Decision::Suspend(run) => self.suspend(run),
            Decision::EnlargeGroups(snapshot, nodes) => self.scheduler.require_larger_groups(snapshot, nodes),
            Decision::RecallNodes(jobs) => self.recall_nodes(jobs.into_iter().map(Need::Job)),
            Decision::Refit(refit) => self.refit(refit),
            Decision::DropCheckpoint(id) => self.replace_checkpoint(id, None),
            Decision::DividePass(id, lanes) => self.divide_pass(id, lanes),
            Decision::SplitPass(id) => self.split_pass(id),
            Decision::SplitJob(id, share, ways) => self.split_job(id, share, ways),
            Decision::TakeBack(id, lanes) => self.take_back(id, lanes),
            Decision::MovePass(id, layout) => self.move_pass(id, layout),
            Decision::FailJob(id, reason) => self.withdraw(id, End::Failed(reason)),
            Decision::FailJobsOn(snapshot, reason) => self.fail_jobs_on(snapshot, &reason),
            Decision::FailLoad(key, error) => self.fail_load(&key, error),
        }
    }

    fn suspend(&mut self, run: RunId) {
        let attempt = self.runs.get(run).expect("it is running");
        let work = attempt.work.clone();
        let group = attempt.group.clone();
        let yields_rows = attempt.mount_silent_after_rows().is_some();
        let hung_on = self.view().mount_holding_up(attempt).map(|mount| (mount.to_owned(), self.cx.now()));
        let has_read_inputs = attempt.pass().is_some_and(|(_, progress)| progress.saving > 0);
        self.activity.note_suspension(run);
        if let Work::Pass(id) = work {
            self.passes[id].jobs().for_each(|job| self.tables.jobs.note_suspension(job));
        }
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        // Such a pass has no question open at another node. If it excused the job that it makes room for, one that does
        // not fit would wait for nine turns to be told so.
        if has_read_inputs {
            self.runs.forget_stop(&work);
        }
        match work {
            Work::Load(key) => {
                info!(%run, "a load is suspended to make room");
                let load = self.loads.get_mut(&key);
                load.was_suspended = true;
                load.has_yielded_rows |= yields_rows;
                load.hung_on = hung_on;
                load.has_other_readers = false;
                for &node in group.nodes() {
                    self.members.roster().send(node, Order::SpillLoad(load.id), &mut self.cx);
                }
                self.review_previews();
            }
            Work::Export(key) => {
                info!(%run, "an export is suspended to make room");
                self.exports.get_mut(&key).expect("it is open").note_suspension();
            }
            _ => info!(%run, "a pass is suspended to make room"),
        }
    }

    fn start_load(&mut self, key: LoadKey, replicas: ByShard, memory: Option<u64>) {
        let assignment: Vec<_> = replicas.iter().map(|replicas| replicas[0]).collect();
        let group = Arc::new(Group::new(&assignment, &self.members));
        self.loads.get_mut(&key).note_attempt(group.nodes());
        if self.start_completion(&key, &group) {
            return;
        }
        let nodes_by_rank = group.nodes().to_vec();
        let nodes = nodes_by_rank.len();
        let (offer, offered) = like::Offer::new(self.view(), &self.loads[&key], replicas.len());
        self.loads.get_mut(&key).offered = offered;
        let copies = self.earlier_copies(&key, &nodes_by_rank);
        let room = users::room(self.view());
        let load = self.loads.get_mut(&key);
        load.numbered.take_if(|it| it.replicas.len() != replicas.len() || !load.offered.segments.is_empty());
        let resumed = load.numbered.as_ref().and_then(|it| it.offer(&self.members));
        load.room_at_start = load.room_at_start.or(room);
        let splits = load.divide(replicas.len(), &load.cut_off.usable(group.nodes(), &self.members));
        let has_ample_memory =
            memory.is_none_or(|bytes| bytes >= sizing::roomy_for_load(&load.source, nodes));
        self.say_if_awaited(&key);
        let load = &self.loads[&key];
        let held =
            BTreeMap::from_iter(load.splits.iter().map(|it| (it.split as usize, self.with_holders(it))));
        let allowance = load.user.as_ref().map(|user| users::allowance(self.view(), user, load));
        let order = |run, peers: protocol::Peers, routes: Vec<protocol::Route>| {
            let like = offer.to_node(&peers);
            let resumed = resumed.as_ref().map(|offer| offer(&peers));
            let splits = splits.get(&nodes_by_rank[peers.rank]);
            let may_read = splits.is_some();
            let crate::work::Hand { splits, shared: shared_splits } = splits.cloned().unwrap_or_default();
            let source = load.source.share(&splits);
            let mirroring = load.mirroring;
            let stored_splits = splits.iter().filter_map(|split| held.get(split).cloned()).collect();
            let copies = Box::new(copies[&nodes_by_rank[peers.rank]].clone());
            Order::Load(
                run,
                protocol::Load {
                    load: load.id,
                    plan: load.plan,
                    haste: load.haste(),
                    source,
                    has_ample_memory,
                    splits,
                    shared_splits,
                    may_read,
                    mirroring,
                    peers,
                    routes,
                    memory,
                    allowance,
                    origins: offer.origins.clone(),
                    like,
                    resumed,
                    stored_splits,
                    copies,
                },
            )
        };
        let launch = Launch {
            work: Work::Load(key),
            group,
            inputs: Vec::new(),
            replicas: Arc::new(replicas),
            memory: memory.unwrap_or(0),
            progress: Progress::Load(LoadProgress::within(allowance)),
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        info!(%run, snapshot = load.name, nodes, "a load starts");
    }

    pub(super) fn start_build(&mut self, snapshot: RunId, group: Group, memory: u64, is_mending: bool) {
        let launch = Launch {
            work: Work::Layout(snapshot),
            group: Arc::new(group),
            inputs: self.inputs(snapshot, []),
            replicas: self.replication.replicas(snapshot, &self.members),
            memory,
            progress: Progress::Layout(LayoutProgress { is_mending, ..LayoutProgress::default() }),
        };
        let shape = &self.tables.snapshots[snapshot].shape;
        let order = |run, peers, routes| Order::Build(run, Build { snapshot: shape.clone(), peers, routes });
        self.runs.start(launch, order, &mut self.members, &mut self.cx);
    }

    fn start_pass(&mut self, id: PassId, grant: Grant) {
        if self.lacks_used_output(&self.passes[id].record) {
            return self.split_pass(id);
        }
        self.passes.set_destination(id, None);
        let pass = &self.passes[id];
        let directory = self.directory_for(&pass.record);
        let foreign = self.foreign_results(&pass.record);
        let PassRecord { snapshot, options, checkpoint, ref lanes, .. } = pass.record;
        let layout = self.runs.layout(grant.layout);
        let demand =
            |(lane, job)| (lane, Demand { width: grant.breadth, ..Demand::new(job, self.algorithms) });
        let demands = pass.record.open_lanes().map(demand).collect();
        let launch = Launch {
            work: Work::Pass(id),
            group: layout.group.clone(),
            inputs: self.inputs(snapshot, checkpoint.into_iter().chain(used_outputs(&pass.record))),
            replicas: self.replication.replicas(snapshot, &self.members),
            memory: grant.bytes,
            progress: Progress::Pass(PassProgress::new(
                layout,
                self.scheduler.planned_groups(snapshot),
                pass.jobs().count(),
                demands,
                grant.width,
                grant.is_express,
                checkpoint,
            )),
        };
        let census = layout.censuses.most;
        let order = |run, _, routes| {
            let order = protocol::Pass {
                layout: grant.layout.0,
                jobs: lanes.clone(),
                withdrawn: pass.record.closed_lanes(),
                copies: grant.copies,
                width: grant.width,
                breadth: grant.breadth,
                memory: grant.bytes,
                census,
                checkpoint_every: options.checkpoint_every,
                sharing: options.sharing,
                resume: checkpoint,
                directory: directory.clone(),
                foreign: foreign.clone(),
                routes,
            };
            Order::Pass(run, order)
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        let resumed_at = checkpoint.map(|checkpoint| checkpoint.number);
        let superstep = resumed_at.unwrap_or(0);
        info!(%run, algorithm = lanes[0].algorithm, lanes = lanes.len(), width = grant.width, breadth = grant.breadth, superstep, memory = grant.bytes, layout = %grant.layout.0, "a pass starts");
        pass.pieces()
            .for_each(|(job, share)| self.tables.jobs.note_start(job, share, resumed_at, &mut self.cx));
    }

    /// Gives new routes to the passes that wait for them. One that cannot have any is stopped, and waits like any other.
    pub(super) fn reroute_passes(&mut self) {
        let rested =
            self.runs.awaiting_routes().filter(|it| self.runs.rest_of(&it.work, self.cx.now()).is_none());
        let waiting = rested.filter_map(|attempt| {
            let (id, progress) = attempt.pass()?;
            Some((attempt.run, id, progress.resumed_from, progress.reached))
        });
        for (run, id, checkpoint, superstep) in waiting.collect::<Vec<_>>() {
            let record = &self.passes[id].record;
            let snapshot = record.snapshot;
            // New routes do not replace a directory, or those of another snapshot's result. But no superstep ends before
            // every member has read those.
            let cannot_read = superstep == 0
                && (self.lacks_used_output(record)
                    || !self.directory_for(record).is_empty()
                    || !foreign_outputs(record).is_empty());
            if self.members.obstacle_to_storing(false).is_some()
                || self.replication.lacks_shards(snapshot)
                || cannot_read
            {
                self.runs.stop(run, self.members.roster(), &mut self.cx);
                continue;
            }
            info!(%run, "a pass is rerouted");
            let inputs = self.inputs(snapshot, checkpoint.into_iter().chain(used_outputs(record)));
            let replicas = self.replication.replicas(snapshot, &self.members);
            self.runs.reroute(run, &inputs, replicas, &mut self.members, &mut self.cx);
        }
    }

    /// The holders of a snapshot, and of other objects beside it.
    pub(super) fn inputs(&self, snapshot: RunId, others: impl IntoIterator<Item = Object>) -> Vec<ByShard> {
        let objects = self.tables.snapshots[snapshot].shape.read_objects().into_iter().chain(others);
        objects.filter_map(|object| self.replication.holders(object)).collect()
    }
}
