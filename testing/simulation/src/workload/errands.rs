//! An operator who gives commands at random while faults go on, and waits for none of them.
//!
//! A command may be refused for what is away. But no job loses its result unless it is removed, and whatever can be read is right.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use phantom_api as api;
use phantom_api::ErrorKind::{Busy, Conflict, Lost};
use phantom_api::{Export, ExportRequest, JobId, JobState, JobStatus, LoadRequest};
use phantom_format::jobs::Job;
use phantom_generate::Spec;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::json;
use tempfile::TempDir;
use tracing::info;

use super::{GLANCE, PATIENCE, Workload, generated};
use crate::choice::pick;
use crate::client::Client;

const MOST_JOBS: usize = 14;
/// The vertex column that results are read with.
const COLUMN: &str = "risk";

pub struct Errands {
    workload: Workload,
    random: SmallRng,
    spec: Spec,
    /// The first is used by the second.
    batch: [Job; 3],
    export: Option<(ExportRequest, TempDir)>,
    /// Jobs may then fail, and a snapshot may be replaced.
    has_given_up: bool,
    may_give_up: bool,
    /// The jobs that may have been cancelled, which fails those that use them.
    cancelled: BTreeSet<JobId>,
}

impl Errands {
    /// Loads a graph, and runs a first batch.
    pub fn begin(client: Client, spec: Spec, mut random: SmallRng) -> Result<Self> {
        let batch: [Job; 3] = serde_json::from_value(json!([
            {"name": "cores", "algorithm": "kcore"},
            {"name": "inner", "algorithm": "cc", "uses": {"c": "cores"}, "where": "c.core >= 2"},
            {"name": "ranks", "algorithm": "pagerank", "iterations": 3},
        ]))?;
        let mut workload = Workload::begin(client, spec.clone(), "partial", &batch)?;
        workload.run(&batch, None, true, false, None)?;
        let may_give_up = random.random_ratio(1, 4);
        Ok(Self {
            workload,
            random,
            spec,
            batch,
            export: None,
            has_given_up: false,
            may_give_up,
            cancelled: BTreeSet::new(),
        })
    }

    pub fn client(&mut self) -> &mut Client {
        &mut self.workload.client
    }

    /// Gives one command, and looks after the earlier ones.
    pub fn run_one(&mut self) -> Result<()> {
        let errands = [
            Self::submit,
            Self::submit_a_dependant,
            Self::reload,
            Self::load_other_input,
            Self::rerun,
            Self::rerun,
            Self::export,
            Self::read,
            Self::remove,
            Self::give_up,
        ];
        let jobs = self.follow()?;
        let job = jobs.iter().choose(&mut self.random).expect("some jobs always stay");
        pick(&mut self.random, errands)(self, job)
            .with_context(|| format!("an errand for job {}", job.id))?;
        let pause = pick(&mut self.random, [0, 1, 50, 200]);
        self.client().wait(pause * GLANCE)
    }

    /// Once every machine is back, reads all that was confirmed, has every other job rerun, and ends the workload.
    pub fn end(mut self) -> Result<Client> {
        self.await_the_rest()?;
        self.workload.await_two_copies()?;
        for job in self.await_the_rest()? {
            if job.state == JobState::Done {
                self.workload.read(job.id)?;
                let has_column = self.has_column(job.id)?;
                ensure!(has_column || self.has_given_up, "job {} has lost its snapshot's columns", job.id);
            }
        }
        for JobStatus { id, ended_at, .. } in self.await_the_rest()? {
            let workload = &mut self.workload;
            call!(workload.rerun(id, ended_at; None))?
                .with_context(|| format!("the last rerun of job {id}"))?;
        }
        for job in self.await_the_rest()? {
            let lacks_input = job.uses.iter().any(|used| !self.workload.jobs.contains_key(used));
            if job.state == JobState::Done {
                self.workload.read(job.id)?;
            }
            ensure!(lacks_input || self.has_column(job.id)?, "a rerun has not mended {job:?}");
            self.workload.jobs.entry(job.id).and_modify(|(_, state)| *state = job.state);
        }
        let lost_node = self.random.random_range(0..self.workload.client.world.shape.nodes);
        self.workload.end(lost_node)
    }

    fn await_the_rest(&mut self) -> Result<Vec<JobStatus>> {
        loop {
            let jobs = self.follow()?;
            let open = jobs.iter().find(|job| !job.state.has_ended());
            if open.is_none() && self.workload.loading.is_none() && self.export.is_none() {
                return Ok(jobs);
            }
            self.workload.client.wait(PATIENCE).with_context(|| format!("{open:?}, {:?}", self.export))?;
        }
    }

    /// Asks after the load, the export and the jobs.
    fn follow(&mut self) -> Result<Vec<JobStatus>> {
        self.workload.is_loaded(GLANCE)?;
        self.follow_export()?;
        let workload = &mut self.workload;
        let jobs = call!(workload.jobs())??;
        ensure!(jobs.iter().map(|job| &job.id).eq(workload.jobs.keys()), "other jobs are listed: {jobs:?}");
        for job in &jobs {
            // Any result may be computed again, and then lies elsewhere.
            workload.oracle.forget(job.id);
            let (_, known) = workload.jobs.get_mut(&job.id).expect("the lists are equal");
            match job.state {
                JobState::Done => *known = JobState::Done,
                JobState::Queued | JobState::Running => {}
                _ => ensure!(*known != JobState::Done, "it has lost its result: {job:?}"),
            }
            let may_fail = self.has_given_up
                || workload.client.adversary.has_failed_disks()
                || job
                    .uses
                    .iter()
                    .any(|used| self.cancelled.contains(used) || !workload.jobs.contains_key(used));
            ensure!(job.state != JobState::Failed || may_fail, "it failed for no good reason: {job:?}");
        }
        Ok(jobs)
    }

    fn follow_export(&mut self) -> Result<()> {
        let Some((request, folder)) = self.export.take() else { return Ok(()) };
        let workload = &mut self.workload;
        match call!(workload.export(request; GLANCE)).context("exporting")? {
            Ok(Export::Running { .. }) => self.export = Some((request, folder)),
            Ok(Export::Done) => {
                let (job, _) = &workload.jobs[&request.jobs[0]];
                workload.oracle.check_export(job, &folder.path().join(&job.name))?;
                self.count("exports checked");
            }
            Err(error) => {
                // A job that is being rerun is refused as one that has not ended.
                ensure!(matches!(error.kind, Lost | Conflict), "the export failed: {error:?}");
                self.count("exports refused");
            }
        }
        Ok(())
    }

    /// Whether a result can be read with a vertex column.
    fn has_column(&mut self, id: JobId) -> Result<bool> {
        let workload = &mut self.workload;
        loop {
            let Ok(manifest) = call!(workload.manifest(id; &[COLUMN.into()], None))? else {
                return Ok(false);
            };
            let mut chunks = manifest.parts.iter().flat_map(|part| &part.with[0]);
            if chunks.all(|chunk| workload.client.fetch(chunk).is_some()) {
                return Ok(true);
            }
            workload.client.wait(PATIENCE).with_context(|| format!("job {id}'s column cannot be read"))?;
        }
    }

    fn submit(&mut self, _: &JobStatus) -> Result<()> {
        let lines = self.batch.iter().map(serde_json::to_value).collect::<Result<_, _>>()?;
        self.submit_as(lines, &self.batch.clone())
    }

    /// Submits a job that uses the result of an earlier batch, which may be on an earlier snapshot.
    fn submit_a_dependant(&mut self, used: &JobStatus) -> Result<()> {
        let [usable, dependant, _] = self.batch.clone();
        if used.name != usable.name || used.state != JobState::Done {
            return Ok(());
        }
        let mut line = serde_json::to_value(&dependant)?;
        line["uses"]["c"] = json!(used.id);
        self.submit_as(vec![line], &[dependant])
    }

    fn submit_as(&mut self, lines: Vec<serde_json::Value>, jobs: &[Job]) -> Result<()> {
        let workload = &mut self.workload;
        if workload.jobs.len() < MOST_JOBS {
            let request = workload.submission(lines);
            let batch = call!(workload.submit(request)).context("submitting")??;
            workload.note_accepted(&batch, jobs);
        }
        Ok(())
    }

    fn reload(&mut self, _: &JobStatus) -> Result<()> {
        let workload = &mut self.workload;
        if workload.loading.is_none() {
            let graphs = call!(workload.graphs(; None))??;
            let [graph] = &graphs[..] else { bail!("one snapshot was loaded, but there are {graphs:?}") };
            info!(at = ?workload.client.world.now(), graph.lost, "RELOAD");
            let request = LoadRequest { key: workload.key(), ..generated(&self.spec, "partial")? };
            workload.loading = Some((request, (graph.vertices, graph.edges)));
            workload.client.world.tally.add("snapshots loaded again while away", graph.lost.into());
        }
        Ok(())
    }

    fn load_other_input(&mut self, _: &JobStatus) -> Result<()> {
        let workload = &mut self.workload;
        if !self.has_given_up {
            let other = Spec { seed: self.spec.seed + 1, ..self.spec.clone() };
            let request = LoadRequest { key: workload.key(), ..generated(&other, "partial")? };
            let outcome = call!(workload.load(request; PATIENCE))?;
            ensure!(outcome.as_ref().is_err_and(|it| it.kind == Conflict), "other input got {outcome:?}");
        }
        Ok(())
    }

    /// One rerun in three is cancelled.
    fn rerun(&mut self, &JobStatus { id, ended_at, state, .. }: &JobStatus) -> Result<()> {
        let workload = &mut self.workload;
        info!(at = ?workload.client.world.now(), %id, "RERUN");
        let rerun = unless_refused(call!(workload.rerun(id, ended_at; None))?, &[Lost, Busy])?;
        if self.random.random_ratio(1, 3) {
            self.cancelled.insert(id);
            call!(workload.cancel(id))??;
        }
        if state == JobState::Done && rerun.is_some_and(|job| !job.state.has_ended()) {
            self.count("results rerun while away");
        }
        Ok(())
    }

    fn export(&mut self, job: &JobStatus) -> Result<()> {
        if self.export.is_none() && job.state == JobState::Done {
            info!(at = ?self.client().world.now(), %job.id, "EXPORT");
            let folder = tempfile::tempdir()?;
            let to = folder.path().display().to_string();
            let key = self.workload.key();
            self.export = Some((ExportRequest { key, jobs: vec![job.id], to, ..Default::default() }, folder));
        }
        Ok(())
    }

    fn read(&mut self, job: &JobStatus) -> Result<()> {
        let (workload, id) = (&mut self.workload, job.id);
        if let Some(manifest) = unless_refused(call!(workload.manifest(id; &[], None))?, &[Lost, Conflict])? {
            workload.download(id, &manifest)?;
        }
        Ok(())
    }

    fn remove(&mut self, job: &JobStatus) -> Result<()> {
        let is_exported = self.export.as_ref().is_some_and(|(request, _)| request.jobs == [job.id]);
        if self.workload.jobs.len() > self.batch.len() && !is_exported {
            info!(at = ?self.client().world.now(), %job.id, "REMOVE");
            unless_refused(self.workload.remove_job(job.id)?, &[Conflict])?;
        }
        Ok(())
    }

    fn give_up(&mut self, _: &JobStatus) -> Result<()> {
        let workload = &mut self.workload;
        if self.may_give_up && self.random.random_ratio(1, 3) {
            info!(at = ?workload.client.world.now(), "GIVE UP");
            self.has_given_up = true;
            unless_refused(call!(workload.give_up(; &[]))?, &[Conflict])?;
        }
        Ok(())
    }

    fn count(&mut self, event: &str) {
        self.client().world.tally.add(event, 1);
    }
}

fn unless_refused<T>(outcome: api::Result<T>, refusals: &[api::ErrorKind]) -> api::Result<Option<T>> {
    outcome.map(Some).or_else(|error| refusals.contains(&error.kind).then_some(None).ok_or(error))
}
