//! Work that crashes its nodes.
//!
//! How often machines fail under a job says nothing about the job, so that is not counted. What counts is a
//! node's own word, when it returns, that its last process aborted or was killed for its memory. All that was
//! running then is suspect. A job that is suspected twice runs alone, and fails if the crashes follow it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{ErrorKind, JobId};
use phantom_protocol::RunId;
use tracing::warn;

use super::Cluster;
use super::records::End;
use crate::placement::NodeId;

/// After crashes on this many occasions, with no progress between them, a job runs alone.
const CRASHES_TO_ISOLATE: usize = 2;
/// So many, with nothing else running, are the work's own fault.
const CRASHES_TO_BLAME: usize = 3;
/// Jobs that share a checkpoint lose it when they are parted, so that takes far more: this many crashes with
/// their pass running alone, none of them at a later superstep than the first.
const CRASHES_TO_PART: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspect {
    Job(JobId),
    /// By key.
    Load(String),
    /// By snapshot.
    Layout(RunId),
}

/// What was running when an epoch ended, or a machine fell silent.
pub struct Scene {
    id: RunId,
    ended_at: Duration,
    nodes: BTreeSet<NodeId>,
    /// Whether the work could not have done without any one of its machines.
    needed_all: bool,
    suspects: Vec<Suspect>,
    company: Company,
    /// The latest superstep that any of its jobs had reached.
    superstep: u64,
}

/// How far a scene narrows the blame.
#[derive(Clone, Copy)]
enum Company {
    /// To one lane, or to no pass at all.
    None,
    OwnPass,
    Others,
}

/// What speaks against one suspect.
#[derive(Default)]
pub struct Charges {
    scenes: BTreeSet<RunId>,
    with_its_pass: Trail,
    /// The latest superstep that its pass had reached at any of those crashes.
    furthest: u64,
    alone: Trail,
}

/// Crashes under the same work.
#[derive(Default)]
struct Trail {
    scenes: BTreeSet<RunId>,
    /// While this is one machine, the fault may be its own.
    machines: BTreeSet<String>,
    is_proof: bool,
}

impl Trail {
    fn add(&mut self, scene: &Scene, machine: &str, enough: usize) {
        self.scenes.insert(scene.id);
        self.machines.insert(machine.to_owned());
        self.is_proof |= self.scenes.len() >= enough && (self.machines.len() > 1 || scene.needed_all);
    }
}

impl Cluster {
    /// Called before runs are given up or set aside.
    pub(super) fn note_scene(&mut self) {
        let passes = self.passes.values().filter(|pass| pass.attempt.is_some());
        let lanes: usize = passes.clone().map(|pass| pass.record.work.len()).sum();
        let mut suspects: Vec<_> = self.running_loads().map(Suspect::Load).collect();
        suspects.extend(self.unbuilt_layouts().into_iter().map(Suspect::Layout));
        let company = match (passes.clone().count(), lanes, suspects.len()) {
            (0, ..) | (1, 1, 0) => Company::None,
            (1, _, 0) => Company::OwnPass,
            _ => Company::Others,
        };
        let jobs = passes.clone().flat_map(|pass| pass.jobs());
        let superstep = jobs.map(|job| self.jobs[&job].superstep).max().unwrap_or(0);
        suspects.extend(passes.flat_map(|pass| pass.jobs()).map(Suspect::Job));
        if !suspects.is_empty() {
            let nodes: BTreeSet<_> =
                self.nodes.iter().filter(|(_, it)| it.is_enlisted()).map(|(&id, _)| id).collect();
            let needed_all = self.ring_of(nodes.iter().copied()).machines() <= self.config.copies;
            let (id, ended_at) = (self.fresh_run(), self.now);
            self.scene =
                Some(Arc::new(Scene { id, ended_at, nodes, needed_all, suspects, company, superstep }));
        }
    }

    /// What a node that has just failed was doing. Its peers may have noticed first, and ended the epoch.
    pub(super) fn scene_of(&self, node: NodeId) -> Option<Arc<Scene>> {
        let is_recent = |scene: &Scene| self.now <= scene.ended_at + self.config.failure_timeout;
        self.scene.clone().filter(|scene| is_recent(scene) && scene.nodes.contains(&node))
    }

    /// Takes a node's word that it crashed, and how.
    pub(super) fn on_crash(&mut self, node: NodeId, scene: &Scene, cause: &str) {
        let (name, machine) = (self.nodes[&node].name().to_owned(), self.nodes[&node].machine().to_owned());
        warn!(node = name, cause, suspects = ?scene.suspects, "a node had crashed");
        for suspect in &scene.suspects {
            if !self.is_unfinished(suspect) {
                continue;
            }
            let charges = self.charges.entry(suspect.clone()).or_default();
            charges.scenes.insert(scene.id);
            match scene.company {
                Company::None => charges.alone.add(scene, &machine, CRASHES_TO_BLAME),
                Company::OwnPass => {
                    // A pass that gets further than before is not stopped by any one of its supersteps.
                    if scene.superstep > charges.furthest {
                        charges.furthest = scene.superstep;
                        charges.with_its_pass = Trail::default();
                    }
                    charges.with_its_pass.add(scene, &machine, CRASHES_TO_PART);
                }
                Company::Others => {}
            }
            if charges.alone.is_proof {
                let times = charges.alone.scenes.len();
                self.condemn(
                    suspect,
                    &format!("crashed nodes {times} times with no other job running, last {name}: {cause}"),
                );
            }
        }
    }

    /// Drops the charges against work that has ended or made progress.
    pub(super) fn acquit(&mut self, suspect: Suspect) {
        self.charges.remove(&suspect);
    }

    /// Whether a job may run only with nothing beside it.
    pub(super) fn is_isolated(&self, job: JobId) -> bool {
        let charges = self.charges.get(&Suspect::Job(job));
        self.narrowed.contains(&job)
            || charges.is_some_and(|charges| charges.scenes.len() >= CRASHES_TO_ISOLATE)
    }

    /// Whether a pass's jobs must part, to show which is at fault. That costs them their checkpoint, so a pass
    /// that has one first runs alone as it is.
    pub(super) fn hides_a_suspect(&self, pass: RunId) -> bool {
        let pass = &self.passes[&pass];
        let is_blamed =
            |job| self.charges.get(&Suspect::Job(job)).is_some_and(|it| it.with_its_pass.is_proof);
        let is_worth_it = |job| self.is_isolated(job) && (pass.record.checkpoint.is_none() || is_blamed(job));
        pass.record.work.len() > 1 && pass.jobs().any(is_worth_it)
    }

    /// Whether a pass that has this job must wait for those that are running.
    pub(super) fn must_wait_its_turn(&self, job: JobId) -> bool {
        let mut running =
            self.passes.values().filter(|pass| pass.attempt.is_some()).flat_map(|pass| pass.jobs());
        let is_any_isolated = !self.charges.is_empty() || !self.narrowed.is_empty();
        is_any_isolated && running.any(|other| self.is_isolated(job) || self.is_isolated(other))
    }

    fn is_unfinished(&self, suspect: &Suspect) -> bool {
        match suspect {
            Suspect::Job(id) => self.jobs.get(id).is_some_and(|job| job.end.is_none()),
            Suspect::Load(key) => self.is_loading(key),
            Suspect::Layout(id) => self.snapshots.get(id).is_some_and(|snapshot| !snapshot.record.removed),
        }
    }

    fn condemn(&mut self, suspect: &Suspect, deed: &str) {
        match suspect {
            Suspect::Job(id) => self.withdraw(*id, End::Failed(format!("the job {deed}"))),
            Suspect::Load(key) => self.fail_load(key, ErrorKind::Refused.because(format!("the load {deed}"))),
            Suspect::Layout(id) => self.fail_layout(*id, &format!("laying out the snapshot {deed}")),
        }
    }
}
