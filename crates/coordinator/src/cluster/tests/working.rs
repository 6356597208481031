//! A rig whose passes go on by themselves: each takes a superstep a second unless it is given another pace, and saves only when it is asked to.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_protocol::ExportFile;

use super::errands::Errand;
use super::*;
use crate::ids::ExportKey;
use crate::runs::Work;

/// What [`Working::saving`] usually is.
pub const SAVING: u64 = 2;
/// The size of a member's part of a checkpoint.
pub const PART_BYTES: u64 = 1000;
pub const ENDLESS: u64 = u64::MAX;

struct Attempt {
    superstep: u64,
    answered: LaneSet,
    /// The seconds that it has run for, and after how many its present superstep ends.
    seconds: u64,
    barrier_at: u64,
    is_asked_to_save: bool,
    /// Whether its checkpoints count as turns: before any fault they all do, and then once it has been asked to make room.
    is_yielding: bool,
    /// The checkpoint that is being stored, the lanes that were answered before it, and the second in which it began.
    saving: Option<(u64, LaneSet, u64)>,
}

pub struct Working {
    pub rig: Rig,
    /// Whether passes are deaf to requests for checkpoints, although their supersteps go on.
    pub saves_nothing: bool,
    /// The seconds from a request for a checkpoint until the checkpoint is stored.
    pub saving: u64,
    /// The seconds that a pass takes to read its checkpoint.
    pub restoring: u64,
    /// The seconds that a superstep takes, for the jobs that are submitted from now on.
    pub pace: u64,
    pub errands: Vec<Errand>,
    /// The seconds that passes have spent on storing checkpoints for turns and on reading any, each by its part of the nodes.
    pub overhead: f64,
    pub has_had_a_fault: bool,
    /// By name, how many supersteps each job takes, and at what pace.
    lengths: BTreeMap<String, (u64, u64)>,
    attempts: BTreeMap<RunId, Attempt>,
}

impl Working {
    pub fn new(rig: Rig) -> Self {
        Self {
            rig,
            saves_nothing: false,
            saving: SAVING,
            restoring: 0,
            pace: 1,
            errands: Vec::new(),
            overhead: 0.0,
            has_had_a_fault: false,
            lengths: BTreeMap::new(),
            attempts: BTreeMap::new(),
        }
    }

    /// Submits a batch of jobs that take so many supersteps, for so many groups. Returns the id of the last.
    pub fn submit(&mut self, graph: &str, jobs: Vec<(Value, u64)>, groups: u32) -> u64 {
        let name = |(mut job, length): (Value, u64)| {
            let name = format!("j{}", self.lengths.len() + 1);
            job["name"] = name.clone().into();
            self.lengths.insert(name, (length, self.pace));
            job
        };
        let jobs = jobs.into_iter().map(name).collect();
        self.rig.submit_to(graph, jobs, groups);
        self.lengths.len() as u64
    }

    /// Begins to export the result of job 1.
    pub fn export(&mut self) -> ExportKey {
        let to = format!("/out/{}", self.rig.now.as_secs());
        let key = ExportKey(to.as_str().into());
        let request = api::ExportRequest { jobs: vec![JobId(1)], to, ..Default::default() };
        let subject = crate::queries::results::export_subject(self.rig.cluster.view(), &request).unwrap();
        let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
        self.rig.act(|cluster| cluster.begin_export(&key, &request, plan)).unwrap();
        self.rig.act(|cluster| cluster.note_export_prepared(&key, vec![ExportFile { table: 0, shard: 0 }]));
        key
    }

    /// Ends an export if it has started, and says whether it had.
    pub fn end_export(&mut self, key: &ExportKey) -> bool {
        self.rig.act(|cluster| cluster.follow_export(key));
        let has_started = self.rig.cluster.runs.attempt_at(&Work::Export(key.clone())).is_some();
        if has_started {
            self.rig.act(|cluster| cluster.end_export(key, Ok(())));
        }
        has_started
    }

    /// The seconds until a job is done, unless that takes more than `most`.
    pub fn seconds_until_done(&mut self, job: u64, most: u64) -> Option<u64> {
        self.seconds_until(most, |working| working.rig.job(job).state == JobState::Done)
    }

    pub fn seconds_until(&mut self, most: u64, mut holds: impl FnMut(&mut Self) -> bool) -> Option<u64> {
        (0..=most).find(|_| {
            let is_over = holds(self);
            self.work(u64::from(!is_over));
            is_over
        })
    }

    pub fn work(&mut self, seconds: u64) {
        for _ in 0..seconds {
            let runs = Vec::from_iter(self.rig.passes.keys().copied());
            (0..2).for_each(|_| self.rig.tick_after(Duration::from_millis(500)));
            let asked = BTreeSet::from_iter(std::mem::take(&mut self.rig.asked_to_save));
            runs.into_iter().for_each(|run| self.take_second(run, asked.contains(&run)));
            self.errands.iter_mut().for_each(|errand| errand.take_step(&mut self.rig));
            self.attempts.retain(|run, _| self.rig.passes.contains_key(run));
            self.rig.finish_sums();
        }
    }

    fn take_second(&mut self, run: RunId, is_asked_to_save: bool) {
        let Self {
            rig, saves_nothing, saving, restoring, overhead, has_had_a_fault, lengths, attempts, ..
        } = self;
        let Some(orders) = rig.passes.get(&run).cloned() else { return };
        let (&first, order) = orders.first_key_value().unwrap();
        let pace = order.jobs.iter().map(|job| lengths[&job.name].1).max().unwrap();
        let attempt = attempts.entry(run).or_insert_with(|| Attempt {
            superstep: order.resume.map_or(0, |checkpoint| checkpoint.number),
            answered: LaneSet::default(),
            seconds: 0,
            barrier_at: pace + order.resume.map_or(0, |_| *restoring),
            is_asked_to_save: false,
            is_yielding: !*has_had_a_fault,
            saving: None,
        });
        attempt.seconds += 1;
        if order.resume.is_some() && attempt.seconds == (*restoring).max(1) {
            rig.tell(first, Report::Run(run, Event::Reached(attempt.superstep)));
        }
        attempt.is_asked_to_save |= is_asked_to_save;
        // The leader also asks for checkpoints when it expects faults. Those are not for turns.
        attempt.is_yielding |= rig.cluster.scheduler.is_suspending(rig.cluster.view(), run);
        if (attempt.saving.is_some() && attempt.is_yielding)
            || (order.resume.is_some() && attempt.seconds <= *restoring)
        {
            *overhead += orders.len() as f64 / rig.sessions.len() as f64;
        }
        let is_at_barrier = attempt.seconds == attempt.barrier_at;
        if is_at_barrier {
            attempt.superstep += 1;
            attempt.barrier_at += pace;
            rig.tell(first, Report::Run(run, Event::Reached(attempt.superstep)));
        }

        let is_open = |&lane: &usize| !order.withdrawn.contains(lane) && !attempt.answered.contains(lane);
        let open = (0..order.jobs.len()).filter(is_open);
        let ended: Vec<_> =
            open.filter(|&lane| lengths[&order.jobs[lane].name].0 <= attempt.superstep).collect();
        ended.iter().for_each(|&lane| attempt.answered.insert(lane));
        let saved = attempt.saving.take_if(|(.., began)| attempt.seconds >= *began + *saving - 1);
        let wants_to_save = is_at_barrier && std::mem::take(&mut attempt.is_asked_to_save);
        if wants_to_save && !*saves_nothing && attempt.saving.is_none() {
            attempt.saving = Some((attempt.superstep, attempt.answered, attempt.seconds));
            rig.tell(first, Report::Run(run, Event::Saving(attempt.superstep)));
        }
        for (&node, order) in &orders {
            if !ended.is_empty() {
                let answers = rig.store_answers(run, order, ended.iter().copied());
                rig.tell(
                    node,
                    Report::Run(run, Event::Answered(answers, rig.report.clone(), rig.version(run))),
                );
            }
            if let Some((superstep, answered, _)) = saved {
                rig.store(run.checkpoint(superstep), 1, &order.routes);
                rig.tell(node, Report::Run(run, Event::Saved(PART_BYTES)));
                rig.tell(node, Report::Run(run, Event::Checkpointed(superstep, answered, rig.version(run))));
            }
        }
    }
}
