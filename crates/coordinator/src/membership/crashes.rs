//! Crash attribution: finds the work that crashes its nodes.
//!
//! How often machines fail under a job says nothing about the job, so that is not counted. What counts is a
//! node's own report, when it returns, that its last process aborted or was killed for its memory. All work that
//! was running then is a suspect. A job that is suspected twice runs alone, and fails if the crashes follow it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_api::JobId;
use phantom_protocol::RunId;

use crate::ids::{LoadKey, NodeId, PassId};

/// After crashes on this many occasions, with no checkpoint between them, a job runs alone.
const CRASHES_TO_ISOLATE: usize = 2;
/// So many, with nothing else running, are the work's own fault.
const CRASHES_TO_BLAME: usize = 3;
/// Jobs that share a checkpoint never share a pass again once they are parted, so that takes far more: this many crashes
/// with the pass running alone, none of them at a later superstep than the first.
const CRASHES_TO_SPLIT: usize = 8;

/// So often, with no checkpoint in between, a job may reach the memory limit just after other work was stopped. Without a
/// bound, two jobs that do not fit would excuse each other for ever.
const MOST_EXCUSES: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspect {
    Job(JobId),
    Load(LoadKey),
    /// Building a layout of this snapshot.
    Layout(RunId),
}

/// What was running at one moment.
pub struct Workload {
    pub suspects: Vec<Suspect>,
    pub overlap: Overlap,
    /// The latest superstep that any of its jobs had reached.
    pub superstep: u64,
}

/// How much was running together, which limits what a crash says about any one suspect.
#[derive(Clone, Copy)]
pub enum Overlap {
    /// One lane, or no pass at all.
    None,
    /// Several lanes of one pass, and nothing else.
    OnePass,
    Several,
}

/// An interruption of work, which may turn out to have been a crash when a node returns.
pub(super) struct Incident {
    number: u64,
    at: Duration,
    workload: Workload,
    /// The nodes that the work depended on.
    nodes: BTreeSet<NodeId>,
    /// Whether the work could not have done without any one of its machines.
    needed_every_machine: bool,
}

impl Incident {
    pub fn suspects(&self) -> &[Suspect] {
        &self.workload.suspects
    }
}

/// The crashes that one suspect was present at.
#[derive(Default)]
struct Evidence {
    /// By number. Several nodes may crash in one incident, which counts once.
    incidents: BTreeSet<u64>,
    alone: Series,
    with_its_pass: Series,
    /// The latest superstep that its pass had reached at any of those.
    furthest: u64,
    /// Whether a node has stopped its pass at the memory limit.
    has_reached_limit: bool,
    /// How often it has reached the memory limit just after other work was stopped.
    excuses: u32,
    /// The latest pass in whose only lane it has reached the limit. It may run again as another pass.
    own_pass: Option<PassId>,
}

/// Crashes under the same work.
#[derive(Default)]
struct Series {
    incidents: BTreeSet<u64>,
    machines: BTreeSet<String>,
    is_conclusive: bool,
}

impl Series {
    fn add(&mut self, incident: &Incident, machine: &str, enough: usize) {
        self.incidents.insert(incident.number);
        self.machines.insert(machine.to_owned());
        // Crashes on one machine may be that machine's fault, unless there is no other to try.
        let clears_the_machine = self.machines.len() > 1 || incident.needed_every_machine;
        self.is_conclusive |= self.incidents.len() >= enough && clears_the_machine;
    }
}

#[derive(Default)]
pub struct CrashLog {
    latest: Option<Arc<Incident>>,
    /// For each node that is down, the incident in which it failed.
    by_node: BTreeMap<NodeId, Arc<Incident>>,
    evidence: BTreeMap<Suspect, Evidence>,
    /// Jobs whose pass a node has stopped at its memory limit. They share no pass until they end.
    over_memory: BTreeSet<JobId>,
}

impl CrashLog {
    pub(super) fn note_incident(
        &mut self,
        workload: Workload,
        nodes: BTreeSet<NodeId>,
        needed_every_machine: bool,
        at: Duration,
    ) {
        let number = self.latest.as_ref().map_or(0, |incident| incident.number + 1);
        self.latest = Some(Arc::new(Incident { number, at, workload, nodes, needed_every_machine }));
    }

    /// Ties a node's failure to the latest incident, unless that was before `since`. The node's peers may have
    /// noticed first, so the incident can be older than the failure.
    pub(super) fn note_failure(&mut self, node: NodeId, since: Duration) {
        let incident =
            self.latest.clone().filter(|incident| incident.at >= since && incident.nodes.contains(&node));
        self.by_node.extend(incident.map(|incident| (node, incident)));
    }

    /// The incident in which a node failed, now that it has returned or been forgotten.
    pub(super) fn take_incident(&mut self, node: NodeId) -> Option<Arc<Incident>> {
        self.by_node.remove(&node)
    }

    /// Counts a crash on `machine` against the suspects of an incident that are still open. Returns those that are
    /// now to blame, each with its number of crashes.
    pub(super) fn attribute(
        &mut self,
        incident: &Incident,
        machine: &str,
        is_open: impl Fn(&Suspect) -> bool,
    ) -> Vec<(Suspect, usize)> {
        let Workload { suspects, overlap, superstep } = &incident.workload;
        let mut blamed = Vec::new();
        for suspect in suspects.iter().filter(|suspect| is_open(suspect)) {
            let evidence = self.evidence.entry(suspect.clone()).or_default();
            evidence.incidents.insert(incident.number);
            match overlap {
                Overlap::None => evidence.alone.add(incident, machine, CRASHES_TO_BLAME),
                Overlap::OnePass => {
                    // A pass that gets further than before is not stopped by any one of its supersteps.
                    if *superstep > evidence.furthest {
                        evidence.furthest = *superstep;
                        evidence.with_its_pass = Series::default();
                    }
                    evidence.with_its_pass.add(incident, machine, CRASHES_TO_SPLIT);
                }
                Overlap::Several => {}
            }
            if evidence.alone.is_conclusive {
                blamed.push((suspect.clone(), evidence.alone.incidents.len()));
            }
        }
        blamed
    }

    /// Drops the evidence against work that has made durable progress.
    pub fn clear(&mut self, suspect: &Suspect) {
        self.evidence.remove(suspect);
    }

    /// Forgets a job that has ended.
    pub fn forget_job(&mut self, job: JobId) {
        self.clear(&Suspect::Job(job));
        self.over_memory.remove(&job);
    }

    /// Notes that a job's pass reached a node's memory limit, and says whether it had done so before.
    pub fn note_over_memory(&mut self, job: JobId) -> bool {
        self.evidence.entry(Suspect::Job(job)).or_default().has_reached_limit = true;
        !self.over_memory.insert(job)
    }

    /// Whether a pass with this job has reached a node's memory limit.
    pub fn has_overrun(&self, job: JobId) -> bool {
        self.over_memory.contains(&job)
    }

    /// Notes that a job has reached the limit in the only lane of a pass. Returns the last pass in which it did so.
    pub fn replace_own_pass(&mut self, job: JobId, pass: PassId) -> Option<PassId> {
        self.evidence.entry(Suspect::Job(job)).or_default().own_pass.replace(pass)
    }

    /// Notes that a job may have reached the limit for memory that stopped work still held. Says whether to try it again.
    pub fn excuse_over_memory(&mut self, job: JobId) -> bool {
        let evidence = self.evidence.entry(Suspect::Job(job)).or_default();
        evidence.excuses += 1;
        evidence.excuses <= MOST_EXCUSES
    }

    /// Whether a job may run only with no other pass beside it. That ends with its next checkpoint.
    pub fn must_run_alone(&self, job: JobId) -> bool {
        let evidence = self.evidence.get(&Suspect::Job(job));
        evidence.is_some_and(|it| it.has_reached_limit || it.incidents.len() >= CRASHES_TO_ISOLATE)
    }

    /// Whether a job may not share its pass with another.
    pub fn is_isolated(&self, job: JobId) -> bool {
        self.has_overrun(job) || self.must_run_alone(job)
    }

    /// Whether a job's pass has crashed nodes so surely that its jobs must go on apart, to show the bad one.
    pub fn blames_pass_of(&self, job: JobId) -> bool {
        self.evidence.get(&Suspect::Job(job)).is_some_and(|evidence| evidence.with_its_pass.is_conclusive)
    }
}
