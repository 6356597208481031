//! The calls of the service, each made in one step and without its lock.

use phantom_api::{
    BatchId, BatchReport, Graph, JobId, JobPage, JobReport, JobStatus, Load, LoadStatus, Manifest, Quota,
    Result, Submission,
};

use crate::admission;
use crate::cluster::Cluster;
use crate::queries::{jobs, reports, reruns, results, snapshots, users};
use crate::source::Request;

impl Cluster {
    pub fn submit(&mut self, submission: Submission) -> Result<BatchId> {
        let snapshot = jobs::snapshot_for(self.view(), &submission);
        let earlier = jobs::readable(
            self.view(),
            &admission::ids_used_by(&submission.jobs),
            submission.user.as_deref(),
        );
        self.accept(admission::check_granted_batch(submission, snapshot, &earlier, self.algorithms)?)
    }

    pub fn rerun(&mut self, id: JobId) -> Result<()> {
        self.rerun_if(id, None)
    }

    pub fn rerun_if(&mut self, id: JobId, ended_at: Option<u64>) -> Result<()> {
        self.rerun_as(id, ended_at, None)
    }

    pub fn rerun_as(&mut self, id: JobId, ended_at: Option<u64>, user: Option<&str>) -> Result<()> {
        let Some(rerun) = reruns::prepare(self.view(), id, ended_at, user)? else { return Ok(()) };
        self.accept_rerun(id, ended_at, user, &rerun, rerun.verdict(self.algorithms))
    }

    pub fn job_page(&self, user: Option<&str>, after: JobId) -> JobPage {
        jobs::page(self.view(), &self.scheduler, user, after)
    }

    pub fn job_statuses(&self) -> Vec<JobStatus> {
        self.job_page(None, JobId(0)).jobs
    }

    pub fn job_status(&self, id: JobId) -> Result<JobStatus> {
        jobs::status(self.view(), &self.scheduler, id)
    }

    pub fn manifest(&self, id: JobId, columns: &[&str], with: &[String]) -> Result<Manifest> {
        let columns = Vec::from_iter(columns.iter().map(|&name| name.to_owned()));
        results::manifest(self.view(), id, &columns, with, None)
    }

    pub fn job_report(&self, id: JobId) -> Result<JobReport> {
        reports::of_job(self.view(), id)
    }

    pub fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        reports::of_batch(self.view(), self.activity(), id)
    }

    pub fn graphs(&self) -> Vec<Graph> {
        snapshots::graphs(self.view(), None)
    }

    pub fn load_status(&self, request: &Request) -> Result<Option<Load>> {
        snapshots::load_status(self.view(), request)
    }

    pub fn load_statuses(&self) -> Vec<LoadStatus> {
        snapshots::loads(self.view(), &self.scheduler)
    }

    pub fn quota(&self, user: Option<&str>) -> Quota {
        users::quota(self.view(), user)
    }
}
