//! Jobs that are split: a share of their sources is a *piece*, which is queued and run like a job of its own.
//!
//! A piece's output is stored twice and committed in its job's record. When the last is, the nodes that hold the
//! outputs add them up in an attempt of its own, and one write makes the job done and frees its pieces. A sum that is
//! interrupted starts again from the same outputs, and a piece whose output is lost is computed again.

use std::sync::Arc;

use phantom_api::JobId;
use phantom_format::jobs::{Job, Share};
use phantom_protocol::{Fault, Order, RunId, Sum};
use phantom_storage::Object;
use tracing::{info, warn};

use super::Cluster;
use crate::effort::Demand;
use crate::queries::uses::outputs_used_by;
use crate::replication::Survey;
use crate::runs::{Durable, Group, Launch, Progress, Work};
use crate::tables::records::End;

/// A sum takes a thread on every node, and little time.
const SUMS_AT_ONCE: usize = 4;

impl Cluster {
    /// Queues each share of a job that is neither computed nor in a pass.
    pub(super) fn queue_pieces(&mut self, id: JobId, job: &Job) {
        if self.tables.jobs[id].split.as_ref().is_some_and(|split| split.used != job.used) {
            info!(job = %id, "a result that a split job uses has been computed again, so the job starts afresh");
            self.leave_passes(id);
            self.give_up_pieces(id);
        }
        let record = &self.tables.jobs[id];
        let placed = if record.split.is_some() { self.passes.shares_of(id) } else { Vec::new() };
        for share in record.unfinished_shares().into_iter().filter(|share| !placed.contains(share)) {
            let piece = Job { share, ..job.clone() };
            let demand = Demand::new(&piece, self.algorithms);
            self.restless.iter_mut().for_each(|restless| restless.note_queued(id, &piece));
            self.scheduler.enqueue(record, self.tables.jobs.batch_of(record), piece, demand);
        }
    }

    /// Replaces a queued share of a job by so many smaller ones.
    pub(super) fn split_job(&mut self, id: JobId, share: Share, ways: u32) {
        assert!(!self.passes.shares_of(id).contains(&share), "only a queued share is split");
        // The job is about to be bound again, and starts afresh if that is to other results than these.
        let used =
            outputs_used_by(self.view(), &mut Survey::default(), &self.tables.jobs[id]).unwrap_or_default();
        self.tables.jobs.split(id, share, ways, used, &mut self.cx);
        info!(job = %id, %share, ways, "a job is split");
        self.enqueue_again(id);
    }

    /// Makes a job whole again, if it is split. It must be in no pass.
    pub(super) fn give_up_pieces(&mut self, id: JobId) {
        if self.tables.jobs[id].split.is_none() {
            return;
        }
        let terms: Vec<_> = self.tables.jobs[id].terms().collect();
        self.runs.abandon(&Work::Sum(id), self.members.roster(), &mut self.cx);
        self.tables.jobs.unsplit(id, &self.tables.set_aside, &mut self.cx);
        terms.into_iter().for_each(|term| self.release_output(term));
    }

    /// Starts adding up the jobs whose pieces have all ended. That needs no layout and takes no turn.
    pub(super) fn start_sums(&mut self) {
        if self.members.obstacle_to_storing(false).is_some() {
            return;
        }
        let running = self.runs.attempts().filter(|attempt| matches!(attempt.work, Work::Sum(_))).count();
        let is_due =
            |work| self.runs.attempt_at(&work).is_none() && self.runs.rest_of(&work, self.cx.now()).is_none();
        let waiting = self.tables.jobs.summable().filter(|&id| is_due(Work::Sum(id)));
        for id in waiting.take(SUMS_AT_ONCE.saturating_sub(running)).collect::<Vec<_>>() {
            let terms = self.tables.jobs[id].terms();
            let lost: Vec<_> =
                terms.filter(|&term| !self.replication.is_reachable(term, self.members.roster())).collect();
            if lost.is_empty() {
                self.start_sum(id);
            } else if !lost.iter().all(|&term| self.view().may_soon_be_reachable(term)) {
                self.compute_again(id, &lost);
            }
        }
    }

    fn start_sum(&mut self, id: JobId) {
        let job = &self.tables.jobs[id];
        let terms: Arc<[Object]> = job.terms().collect();
        let replicas = self.replication.replicas(job.snapshot, &self.members);
        let assignment: Vec<_> = replicas.iter().map(|replicas| replicas[0]).collect();
        let launch = Launch {
            work: Work::Sum(id),
            group: Arc::new(Group::new(&assignment, &self.members)),
            inputs: terms.iter().filter_map(|&term| self.replication.holders(term)).collect(),
            replicas,
            memory: 0,
            progress: Progress::Sum,
        };
        let order = |run, _, routes| Order::Sum(run, Sum { terms: terms.clone(), routes });
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        info!(%run, job = %id, pieces = terms.len(), "a sum starts");
    }

    /// Pieces can be computed again, so it is not worth waiting long for the holders of their outputs.
    fn compute_again(&mut self, id: JobId, lost: &[Object]) {
        warn!(job = %id, pieces = lost.len(), "the outputs of some pieces are out of reach, so they run again");
        self.runs.abandon(&Work::Sum(id), self.members.roster(), &mut self.cx);
        self.tables.jobs.forget_pieces(id, lost, &self.tables.set_aside, &mut self.cx);
        lost.iter().for_each(|&term| self.release_output(term));
        self.enqueue_again(id);
    }

    pub(super) fn commit_sum(&mut self, run: RunId, id: JobId, durable: &Durable) {
        self.activity.note_complete(run, 0);
        let attempt = self.runs.finish(run, self.members.roster(), &mut self.cx);
        self.runs.abandon(&Work::Sum(id), self.members.roster(), &mut self.cx);
        let terms: Vec<_> = self.tables.jobs[id].terms().collect();
        let output = run.output(0);
        let answer = self.tables.jobs.take_answer_of_pieces(id);
        self.replication.add_output(output, self.tables.jobs[id].snapshot, &answer, durable.holders(output));
        self.end_job(id, End::Done(output, answer));
        terms.into_iter().for_each(|term| self.release_output(term));
        self.members.note_commit(attempt.group.nodes());
        self.stamp();
    }

    /// A fault stops this attempt and no other work.
    pub(super) fn on_sum_fault(&mut self, run: RunId, id: JobId, fault: &Fault) {
        warn!(%run, %fault, "a sum has met a fault");
        if !self.is_excused(&Work::Sum(id), fault) && self.runs.count_fault(run, fault, self.cx.now()) {
            return self.withdraw(id, End::Failed(fault.to_string()));
        }
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        self.let_cause_pass(fault);
    }
}
