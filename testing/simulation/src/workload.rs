//! What the simulated user does, and the promises that are checked on the way.
//!
//! A workload begins with a load, runs any number of batches, and ends by checking that the cluster repairs itself,
//! survives the loss of a machine, and deletes everything when it is told to.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use phantom_api::{
    self as api, Command, ErrorKind, JobId, JobState, JobStatus, Load, LoadRequest, Service, Submission,
};
use phantom_coordinator::Coordinator;
use phantom_format::jobs::Job;
use phantom_generate::Spec;
use phantom_reference::{Graph, Source};
use tracing::info;

use crate::client::Client;
use crate::garbage::garbage;
use crate::oracle::Oracle;

const GRAPH: &str = "graph";
/// The name of a job that never ends. It is cancelled once the rest of its batch has ended.
pub const ENDLESS: &str = "endless";
const PATIENCE: Duration = Duration::from_secs(1);
/// A checkpoint or two are made in this time.
const GLANCE: Duration = Duration::from_millis(20);

/// Calls a method of the leading coordinator until it answers. The arguments before a `;` are cloned for each
/// try, and those after it are evaluated for each.
macro_rules! call {
    ($workload:ident.$method:ident($($argument:ident),* $(; $($rest:expr),*)?)) => {
        $workload.client.command(|service| {
            $(let $argument = Clone::clone(&$argument);)*
            async move { service.$method($($argument,)* $($($rest),*)?).await }
        })
    };
}

mod errands;
mod questions;

pub use errands::Errands;
pub use questions::{question_storm, questions_across_a_cut};

pub struct Workload {
    pub client: Client,
    oracle: Oracle,
    /// The name of the snapshot that batches run on.
    graph: String,
    /// Until the load has ended, its request and the vertices and edges that it must find.
    loading: Option<(LoadRequest, (u64, u64))>,
    pub loaded_at: Duration,
    /// When a job was first seen to run, if that was before the load had ended.
    pub started_early_at: Option<Duration>,
    /// Whether results must be in two racks when they are first seen done, even if earlier ones need not be.
    pub new_results_span_racks: bool,
    /// Every job that was accepted, and how it was last seen.
    jobs: BTreeMap<JobId, (Job, JobState)>,
    /// The jobs that a bad disk has failed, and those that failed because they use one of these.
    disk_victims: BTreeSet<JobId>,
    /// The latest checkpoint that each job was seen to have, and how often it had resumed by then. They are watched only
    /// where no fault can lose one.
    checkpoints: Option<BTreeMap<JobId, (u64, usize)>>,
    /// The nodes whose loss the present batch's results must allow for, and how often each had been started when it was submitted.
    absent: Vec<(usize, usize)>,
    /// The nodes whose drain was accepted, and when it was asked for.
    drained: Vec<(usize, Duration)>,
    requests: u64,
}

impl Workload {
    /// Loads a graph. `jobs` are all that may later be run on it.
    pub fn begin(client: Client, spec: Spec, mirroring: &str, jobs: &[Job]) -> Result<Self> {
        let mut workload = Self::new(client, spec, mirroring, jobs)?;
        while !workload.is_loaded(PATIENCE)? {}
        Ok(workload)
    }

    /// As [`begin`](Self::begin), but the graph is loaded beside the first batch.
    pub fn new(client: Client, spec: Spec, mirroring: &str, jobs: &[Job]) -> Result<Self> {
        let request = generated(&spec, mirroring)?;
        let graph = Graph::read(&Source::Generated(spec), jobs)?;
        Ok(Self::loading(client, request, graph, jobs))
    }

    /// As [`new`](Self::new), for a load that must find this `graph`.
    pub fn loading(client: Client, request: LoadRequest, graph: Graph, jobs: &[Job]) -> Self {
        let size = vertices_and_edges(&graph);
        let oracle = Oracle::new(graph, jobs);
        Self {
            graph: request.name.clone(),
            checkpoints: None,
            drained: Vec::new(),
            client,
            oracle,
            loading: Some((request, size)),
            loaded_at: Duration::ZERO,
            started_early_at: None,
            new_results_span_racks: false,
            jobs: BTreeMap::new(),
            disk_victims: BTreeSet::new(),
            absent: Vec::new(),
            requests: 1,
        }
    }

    /// Goes on to another snapshot, whose load must find this `graph`. The caller removes the last one, whose graph it returns.
    pub fn load_next(&mut self, request: LoadRequest, graph: Graph) -> Graph {
        let name = request.name.clone();
        self.loading = Some((LoadRequest { key: self.key(), ..request }, vertices_and_edges(&graph)));
        self.turn_to(name, graph)
    }

    /// The same for a snapshot that has been loaded.
    pub fn turn_to(&mut self, name: String, graph: Graph) -> Graph {
        self.graph = name;
        self.oracle.go_on_with(graph)
    }

    /// Every try must succeed, since the later ones are answered from the first one's receipt.
    pub fn remove_graph(&mut self, name: String) -> Result<()> {
        let command = self.command();
        let remove = |service: Coordinator| {
            let (service, name) = (Arc::new(service).for_command(command.clone()), name.clone());
            async move { service.remove_graph((&name).into(), None).await }
        };
        self.client.call(remove)?.with_context(|| format!("removing {name}"))
    }

    /// A job's receipts go with it, so a later try finds nothing. The job must therefore be there before, and not after.
    fn remove_job(&mut self, id: JobId) -> Result<api::Result<()>> {
        call!(self.job(id))?.context("nobody has removed it")?;
        let command = self.command();
        let remove = |service: Coordinator| {
            let service = Arc::new(service).for_command(command.clone());
            async move { service.remove_job(id).await }
        };
        let outcome = self.client.call(remove)?;
        if outcome.as_ref().is_err_and(|refusal| refusal.kind != ErrorKind::NotFound) {
            return Ok(outcome);
        }
        let left = call!(self.job(id))?;
        ensure!(left.as_ref().is_err_and(|it| it.kind == ErrorKind::NotFound), "it was removed: {left:?}");
        self.jobs.remove(&id);
        self.oracle.forget(id);
        Ok(Ok(()))
    }

    /// Asks for the load, unless it is known to have ended.
    pub fn is_loaded(&mut self, patience: Duration) -> Result<bool> {
        let Some((request, size)) = self.loading.clone() else { return Ok(true) };
        match call!(self.load(request; patience)).context("loading")? {
            Ok(Load::Done { graph }) if (graph.vertices, graph.edges) == size => {
                self.client.world.tally.add("graphs placed by community", graph.by_community.into());
                self.client
                    .world
                    .tally
                    .add("nights that inherited segments", (graph.reused.input_bytes > 0).into());
                self.loading = None;
                self.loaded_at = self.client.world.now();
            }
            Ok(Load::Done { graph }) => bail!("the wrong graph was loaded: {graph:?}"),
            Ok(Load::Loading { .. }) => {}
            Err(error) if error.kind == ErrorKind::Refused => {
                self.client.world.tally.add("loads refused", 1);
                self.client.wait(PATIENCE)?;
                self.loading = Some((LoadRequest { key: self.key(), ..request }, size));
            }
            Err(error) => bail!("the load failed: {error}"),
        }
        Ok(self.loading.is_none())
    }

    /// Submits a batch while the graph loads, and watches it until the load has ended.
    fn submit_early(&mut self, request: &Submission) -> Result<()> {
        loop {
            let request = request.clone();
            let batch = call!(self.submit(request))?.context("the load was accepted")?;
            if self.is_loaded(Duration::ZERO)? {
                return Ok(());
            }
            ensure!(batch.ended() == 0, "a job has ended before its snapshot was loaded: {batch:?}");
            if batch.jobs.iter().any(|job| job.state == JobState::Running) {
                self.started_early_at.get_or_insert(self.client.world.now());
            }
        }
    }

    fn submission(&mut self, jobs: Vec<serde_json::Value>) -> Submission {
        Submission {
            user: None,
            key: self.key(),
            graph: self.graph.clone(),
            loaded_by: None,
            loaded_within: None,
            jobs,
            checkpoint_every: None,
            no_sharing: false,
            repeat_only: false,
            groups: None,
        }
    }

    fn note_accepted(&mut self, batch: &api::Batch, jobs: &[Job]) {
        info!(at = ?self.client.world.now(), batch = %batch.id, "SUBMITTED");
        let accepted =
            batch.jobs.iter().zip(jobs).map(|(status, job)| (status.id, (job.clone(), JobState::Queued)));
        self.jobs.extend(accepted);
    }

    /// Notes the nodes that are down, if the leader knows of it or is sure to notice.
    fn note_absent_nodes(&mut self) -> Result<()> {
        let world = &self.client.world;
        let down = (0..world.shape.nodes).filter(|&node| world.processes[node].is_none());
        self.absent = down.map(|node| (node, world.starts[node])).collect();
        if !self.absent.is_empty() && !world.notices_every_loss {
            let nodes = call!(self.status())??.nodes;
            let up = nodes.iter().filter(|node| node.state != api::ProcessState::Down);
            self.absent.retain(|(node, _)| up.clone().all(|it| it.process.url != node.to_string()));
        }
        Ok(())
    }

    /// Submits a batch, and checks each result as soon as its job is done. It may cancel the first job.
    pub fn run(
        &mut self,
        jobs: &[Job],
        checkpoint_every: Option<u64>,
        sharing: bool,
        cancel: bool,
        groups: Option<NonZeroU32>,
    ) -> Result<()> {
        let lines = jobs.iter().map(serde_json::to_value).collect::<Result<_, _>>()?;
        let request = Submission { checkpoint_every, no_sharing: !sharing, groups, ..self.submission(lines) };
        self.note_absent_nodes()?;
        if self.loading.is_some() {
            self.submit_early(&request)?;
        }
        let mut batch = call!(self.submit(request))??;
        self.note_accepted(&batch, jobs);
        let id = batch.id;
        let first = batch.jobs[0].id;
        if cancel {
            self.client.wait(PATIENCE / 20)?;
            self.cancel(first)?;
        }
        while batch.jobs.iter().any(|job| !self.jobs[&job.id].1.has_ended()) {
            let ended = batch.ended() + 1;
            let patience = if self.checkpoints.is_some() { GLANCE } else { PATIENCE };
            batch = call!(self.batch(id, ended; patience))
                .with_context(|| format!("waiting for {:?}", batch.jobs))??;
            ensure!(batch.jobs.len() == jobs.len(), "the batch has lost jobs");
            while let Some(job) = batch
                .jobs
                .iter()
                .find(|job| !self.disk_victims.contains(&job.id) && self.is_failed_by_a_disk(job))
            {
                self.disk_victims.insert(job.id);
            }
            batch
                .jobs
                .iter()
                .try_for_each(|job| self.check_status(job).with_context(|| format!("{job:?}")))?;
            self.check_disks()?;
            let mut open = batch.jobs.iter().filter(|job| !self.jobs[&job.id].1.has_ended());
            if let (Some(last), None) = (open.next(), open.next())
                && last.name == ENDLESS
            {
                self.client.world.tally.add("batches that ended beside an endless job", 1);
                self.cancel(last.id)?;
            }
        }
        if groups.is_some() {
            let report = call!(self.batch_report(id))??;
            self.client.world.tally.add("batches that ran in several groups", (report.groups > 1).into());
        }
        Ok(())
    }

    fn cancel(&mut self, id: JobId) -> Result<()> {
        if call!(self.cancel(id))??.state == JobState::Cancelled {
            self.jobs.entry(id).and_modify(|(_, state)| *state = JobState::Cancelled);
        }
        Ok(())
    }

    /// Asks for a node to be drained. The cluster may refuse, while too few others are up.
    pub fn drain(&mut self, node: usize) -> Result<()> {
        let asked_at = self.client.world.now();
        let name = node.to_string();
        let drain = |service: Coordinator| {
            let name = name.clone();
            async move { service.drain(&name).await }
        };
        let accepted = self.client.call(drain)?.is_ok();
        self.drained.extend(accepted.then_some((node, asked_at)));
        self.client.world.tally.add("nodes drained", accepted.into());
        Ok(())
    }

    /// The names of the nodes that count as slow.
    pub fn slow_nodes(&mut self) -> Result<Vec<String>> {
        let nodes = call!(self.status())??.nodes.into_iter();
        Ok(nodes.filter(|node| node.slow.is_some()).map(|node| node.process.id).collect())
    }

    /// Also checks that no node has been drained while it had a vote.
    pub fn status(&mut self) -> Result<api::Status> {
        let status = call!(self.status())??;
        ensure!(
            status.voters.iter().all(|voter| !status.drained.contains(voter)),
            "a voter has left: {status:?}"
        );
        Ok(status)
    }

    /// Reads every result again.
    pub fn read_all(&mut self) -> Result<()> {
        self.oracle.acknowledged().into_iter().try_for_each(|job| self.read(job))
    }

    pub fn epoch(&mut self) -> Result<u64> {
        Ok(call!(self.status())??.epoch)
    }

    /// Once every fault is over, waits for two replicas of everything. Then cuts the power of the machine or rack of
    /// `lost_node`, reads every result again, and removes all data.
    pub fn end(mut self, lost_node: usize) -> Result<Client> {
        let listed: Vec<_> = call!(self.jobs())??.iter().map(|job| (job.id, job.state)).collect();
        ensure!(
            listed.iter().copied().eq(self.jobs.iter().map(|(&id, (_, state))| (id, *state))),
            "{listed:?}"
        );
        while let Err(violation) = self
            .oracle
            .check_disks(&self.client.world, None)
            .and_then(|()| self.oracle.check_present_files(&self.client.world))
        {
            self.client.wait(2 * PATIENCE).context(violation)?;
        }
        self.await_two_copies()?;

        let world = &mut self.client.world;
        world.hosts_that_fail_with(lost_node).into_iter().for_each(|node| world.cut_power(node));
        self.read_all()?;
        self.remove_everything()?;
        Ok(self.client)
    }

    /// From now on, no job may resume from before a checkpoint that it was seen to have.
    pub fn watch_checkpoints(&mut self) {
        self.checkpoints = Some(BTreeMap::new());
    }

    fn check_checkpoint(&mut self, job: &JobStatus) -> Result<()> {
        let Some(checkpoints) = self.checkpoints.as_mut().filter(|_| job.pieces <= 1) else { return Ok(()) };
        let (saved, resumes) = checkpoints.entry(job.id).or_default();
        let is_kept = job.resumed_from.iter().skip(*resumes).all(|superstep| superstep >= saved);
        ensure!(is_kept, "it had a checkpoint at superstep {saved}");
        *saved = job.checkpointed_superstep.unwrap_or(0).max(*saved);
        *resumes = job.resumed_from.len();
        Ok(())
    }

    /// Checks a job's reported state against what was seen before, and reads its result if it is newly done.
    fn check_status(&mut self, job: &JobStatus) -> Result<()> {
        self.check_checkpoint(job)?;
        let id = job.id;
        let known = self.jobs[&job.id].1;
        match job.state {
            state if known.has_ended() => ensure!(state == known, "it was {known}"),
            JobState::Queued | JobState::Running => {}
            JobState::Cancelled => bail!("nobody cancelled it"),
            JobState::Failed => {
                ensure!(self.is_failed_by_a_disk(job), "it failed for no good reason");
                self.client.world.tally.add("jobs failed by a bad disk, and rerun", 1);
                self.client.wait(PATIENCE)?;
                let ended_at = job.ended_at;
                call!(self.rerun(id, ended_at; None))??;
            }
            JobState::Done => {
                self.jobs.entry(id).and_modify(|(_, state)| *state = JobState::Done);
                let resumed = job.resumed_from.iter().any(|&superstep| superstep > 0);
                self.client.world.tally.add(&format!("answers checked: {}", job.algorithm), 1);
                self.client
                    .world
                    .tally
                    .add(&format!("resumed from a checkpoint: {}", job.algorithm), resumed.into());
                let tally = &mut self.client.world.tally;
                tally.add("answers checked that were added up from pieces", (job.pieces > 1).into());
                tally.add("pieces resumed from a checkpoint", (job.pieces > 1 && resumed).into());
                tally.add("answers checked of jobs that were moved", (job.moves > 0).into());
                self.read(id)?;
                if self.new_results_span_racks {
                    let world = &mut self.client.world;
                    let was_demanded = std::mem::replace(&mut world.must_span_racks, true);
                    self.oracle.check_without(world, id, &[], None).context("it is new")?;
                    world.must_span_racks = was_demanded;
                }
                let Client { world, adversary, .. } = &self.client;
                self.absent.retain(|&(node, starts)| world.starts[node] == starts);
                if !self.absent.is_empty() && !adversary.hides_every_copy() {
                    let absent = Vec::from_iter(self.absent.iter().map(|&(node, _)| node));
                    self.oracle.check_without(world, id, &absent, adversary.damaged_machine())?;
                    self.client.world.tally.add("answers checked without dead machines' disks", 1);
                }
            }
        }
        Ok(())
    }

    fn is_failed_by_a_disk(&self, job: &JobStatus) -> bool {
        let Some(error) = job.error.as_ref().filter(|_| job.state == JobState::Failed) else { return false };
        let uses =
            |used| error.starts_with(&format!("it uses job {used} (")) && error.ends_with("which failed");
        self.disk_victims.iter().any(uses)
            || (error.contains("cannot store data") && self.client.adversary.has_failed_disks())
    }

    /// Downloads a result, waiting for as long as both holders of some part are down, and checks it.
    fn read(&mut self, id: JobId) -> Result<()> {
        loop {
            match call!(self.manifest(id; &[], None)).with_context(|| format!("reading job {id}"))? {
                Ok(manifest) => {
                    if self.download(id, &manifest)? {
                        return Ok(());
                    }
                }
                Err(error) => ensure!(error.kind == ErrorKind::Lost, "job {id} was done, but now: {error}"),
            }
            self.client.wait(PATIENCE).with_context(|| format!("the result of job {id} cannot be read"))?;
        }
    }

    /// Checks a result, if all its parts can be fetched now.
    fn download(&mut self, id: JobId, manifest: &api::Manifest) -> Result<bool> {
        let fetch = |blob| self.client.fetch(blob);
        let Some(parts) = crate::oracle::blobs_of(manifest).map(fetch).collect() else { return Ok(false) };
        let job = &self.jobs[&id].0;
        self.oracle.check_result(id, job, manifest, parts).with_context(|| format!("{job:?}"))?;
        Ok(true)
    }

    pub fn check_disks(&self) -> Result<()> {
        if self.client.adversary.hides_every_copy() {
            return Ok(());
        }
        self.oracle.check_disks(&self.client.world, self.client.adversary.damaged_machine())
    }

    fn await_two_copies(&mut self) -> Result<()> {
        loop {
            let status = call!(self.status())??;
            if status.under_replicated == 0
                && status.nodes.iter().all(|node| node.state == api::ProcessState::Up)
            {
                // They then join again with their folders, from which all must be swept in the end too.
                self.client.world.spent_names.extend(status.drained);
                return self.check_disks();
            }
            if status.under_replicated == 0 {
                self.empty_drained_folders(&status);
            }
            self.client.wait(PATIENCE).with_context(|| format!("{status:?}"))?;
        }
    }

    /// An old disk may bring back the folder with which a node was drained, after it has joined again with another. It then
    /// exits, and asks its operator to empty that folder.
    fn empty_drained_folders(&mut self, status: &api::Status) {
        let world = &mut self.client.world;
        self.drained.retain(|&(node, asked_at)| {
            let has_exited = world.processes[node].is_none()
                && world.old_disk_at.get(&node).is_some_and(|&at| at >= asked_at)
                && status
                    .nodes
                    .iter()
                    .any(|it| it.process.id == node.to_string() && it.state == api::ProcessState::Down);
            if has_exited {
                world.disks[node] = Default::default();
                world.start(node);
            }
            !has_exited
        });
    }

    /// Removes all jobs and the snapshot, and waits until no checkpoint or part of a failed attempt is left.
    fn remove_everything(&mut self) -> Result<()> {
        while let Some(&id) = self.jobs.keys().next() {
            self.remove_job(id)??;
        }
        self.remove_graph(self.graph.clone())?;
        loop {
            let Client { world, adversary, .. } = &mut self.client;
            world.hosts().for_each(|host| world.start(host));
            let files = world.disks.iter().enumerate().map(|(node, disk)| {
                garbage(disk, world.starts[node], adversary.damaged_machine() == Some(world.machine_of(node)))
            });
            let files = files.collect::<Result<Vec<_>, _>>()?;
            if files.iter().all(Vec::is_empty) {
                return Ok(());
            }
            self.client.wait(PATIENCE).with_context(|| format!("garbage is left: {files:?}"))?;
        }
    }

    fn command(&mut self) -> Command {
        Command { caller: String::new(), key: self.key(), timing: None }
    }

    /// An idempotency key that has not been used.
    fn key(&mut self) -> String {
        self.requests += 1;
        self.requests.to_string()
    }
}

fn vertices_and_edges(graph: &Graph) -> (u64, u64) {
    (graph.ids().len() as u64, graph.edge_count() as u64)
}

fn generated(spec: &Spec, mirroring: &str) -> Result<LoadRequest> {
    let source = api::Source::Generated(serde_json::from_value(serde_json::to_value(spec)?)?);
    let mirroring = Some(mirroring.into());
    Ok(LoadRequest { key: "1".into(), name: GRAPH.into(), source, mirroring, like: None, user: None })
}
