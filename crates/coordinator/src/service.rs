//! The calls of the API, each as a question to the state machine.
//!
//! The state machine is behind one lock, which every heartbeat takes. So whatever takes time in proportion to a
//! user's input, such as checking jobs or planning a load, runs on a blocking thread between two questions.

use std::time::Duration;

use phantom_api::{
    Batch, BatchId, BatchReport, ErrorKind, Estimate, EstimateRequest, Graph, JobId, JobPage, JobReport,
    JobStatus, Load, LoadRequest, LoadStatus, Manifest, Quota, QuotaChange, Result, Service, Status,
    Submission, Token, async_trait,
};

use crate::cluster::Cluster;
use crate::{Coordinator, admission, sizing, source};

/// How long one request waits for a load's plan, which finds most mistakes in the input. Clients wait longer.
const PLANNING: Duration = Duration::from_secs(5);

#[async_trait]
impl Service for Coordinator {
    async fn status(&self) -> Result<Status> {
        self.office()?.ask(|cluster| Ok(cluster.status())).await
    }

    async fn drain(&self, node: &str) -> Result<()> {
        self.office()?.ask(|cluster| cluster.drain(node)).await
    }

    async fn backup(&self) -> Result<bytes::Bytes> {
        let backup = self.office()?.backup().await?;
        Ok(self.workers.blocking(move || backup.encode()).await)
    }

    async fn load(&self, request: LoadRequest, patience: Duration) -> Result<Load> {
        let office = self.office()?;
        let request = source::Request::new(request);
        if office.ask(|cluster| cluster.load_status(&request)).await?.is_none() {
            let invalid = |reason| ErrorKind::Invalid.because(reason);
            let mirroring = request.load.mirroring.as_deref().map(str::parse).transpose().map_err(invalid)?;
            let (asked, workers) = (request.load.source.clone(), self.workers.clone());
            let plan = async move { workers.blocking(|| source::plan(asked)).await };
            let Some(source) = self
                .plans
                .join(request.fingerprint.as_str(), request.load.user.as_deref(), PLANNING, plan)
                .await
            else {
                return Ok(Load::Loading { progress: 0.0 });
            };
            let source = source.map_err(invalid)?;
            office.act(|cluster| cluster.begin_load(&request, source, mirroring.unwrap_or_default()))?;
        }
        office
            .wait(patience, |cluster| {
                !matches!(cluster.load_status(&request), Ok(Some(Load::Loading { .. })))
            })
            .await;
        let removed =
            || ErrorKind::NotFound.because(format!("snapshot {} has been removed again", request.load.name));
        office.ask(|cluster| cluster.load_status(&request)?.ok_or_else(removed)).await
    }

    async fn loads(&self) -> Result<Vec<LoadStatus>> {
        self.office()?.ask(|cluster| Ok(cluster.load_statuses())).await
    }

    async fn cancel_load(&self, name: &str, user: Option<&str>) -> Result<()> {
        self.office()?.ask(|cluster| cluster.cancel_load(name, user)).await
    }

    async fn graphs(&self) -> Result<Vec<Graph>> {
        self.office()?.ask(|cluster| Ok(cluster.graphs())).await
    }

    async fn remove_graph(&self, name: &str, user: Option<&str>) -> Result<()> {
        self.office()?.ask(|cluster| cluster.remove_graph(name, user)).await
    }

    async fn estimate(&self, request: EstimateRequest) -> Result<Estimate> {
        let (nodes, graph) =
            self.office()?.ask(|cluster| cluster.sizing_of(request.graph.as_deref())).await?;
        let algorithms = self.algorithms;
        self.workers.blocking(move || sizing::estimate_on(request, graph, nodes, algorithms)).await
    }

    async fn submit(&self, request: Submission) -> Result<Batch> {
        let office = self.office()?;
        let snapshot = office.peek(|cluster| cluster.snapshot_for(&request));
        let algorithms = self.algorithms;
        let check = move || admission::check_batch(request, snapshot.as_deref(), algorithms);
        let checked = self.workers.blocking(check).await?;
        office.ask(|cluster| cluster.accept(checked).and_then(|id| cluster.batch_status(id))).await
    }

    async fn batch(&self, id: BatchId, ended: usize, patience: Duration) -> Result<Batch> {
        self.wait_for_batch(id, ended, patience).await?;
        self.office()?.ask(|cluster| cluster.batch_status(id)).await
    }

    async fn wait_for_batch(&self, id: BatchId, ended: usize, patience: Duration) -> Result<()> {
        self.office()?.wait(patience, |cluster| cluster.has_ended(id, ended).unwrap_or(true)).await;
        Ok(())
    }

    async fn job_page(&self, user: Option<&str>, after: JobId) -> Result<JobPage> {
        self.office()?.ask(|cluster| Ok(cluster.job_page(user, after))).await
    }

    async fn job(&self, id: JobId) -> Result<JobStatus> {
        self.office()?.ask(|cluster| cluster.job_status(id)).await
    }

    async fn cancel(&self, id: JobId) -> Result<JobStatus> {
        self.office()?.ask(|cluster| cluster.cancel(id).and_then(|()| cluster.job_status(id))).await
    }

    async fn rerun(&self, id: JobId) -> Result<JobStatus> {
        let office = self.office()?;
        if let Some((line, snapshot)) = office.ask(|cluster| cluster.prepare_rerun(id)).await? {
            let checked_on = snapshot.id;
            let algorithms = self.algorithms;
            let verdict =
                self.workers.blocking(move || admission::check_job(&line, &snapshot, algorithms)).await;
            office.ask(|cluster| cluster.accept_rerun(id, checked_on, verdict)).await?;
        }
        office.ask(|cluster| cluster.job_status(id)).await
    }

    async fn remove_job(&self, id: JobId) -> Result<()> {
        self.office()?.ask(|cluster| cluster.remove_job(id)).await
    }

    async fn manifest(&self, id: JobId, with: &[String]) -> Result<Manifest> {
        let office = self.office()?;
        let line = office.peek(|cluster| cluster.job_line(id));
        let algorithms = self.algorithms;
        let column = self.workers.blocking(move || algorithms.column(&line.ok()?.parse().ok()?)).await;
        office.ask(|cluster| cluster.manifest(id, column, with)).await
    }

    async fn job_report(&self, id: JobId) -> Result<JobReport> {
        self.office()?.ask(|cluster| cluster.job_report(id)).await
    }

    async fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        self.office()?.ask(|cluster| cluster.batch_report(id)).await
    }

    async fn quota(&self, user: &str) -> Result<Quota> {
        Ok(self.office()?.peek(|cluster| cluster.quota(Some(user))))
    }

    async fn quotas(&self) -> Result<Vec<Quota>> {
        self.office()?.ask(|cluster| Ok(cluster.quotas())).await
    }

    async fn set_quota(&self, change: QuotaChange) -> Result<Quota> {
        let office = self.office()?;
        let quota = office.act(|cluster| {
            cluster.set_quota(&change);
            cluster.quota(change.user.as_deref())
        });
        office.confirm().await?;
        Ok(quota)
    }

    async fn tokens(&self) -> Result<Vec<Token>> {
        // Anyone can cause this call, so it must not cost a write.
        Ok(self.office()?.peek(Cluster::tokens))
    }

    async fn put_token(&self, token: Token) -> Result<()> {
        let office = self.office()?;
        office.act(|cluster| cluster.put_token(token));
        office.confirm().await
    }

    async fn revoke_token(&self, user: &str) -> Result<()> {
        self.office()?.ask(|cluster| cluster.revoke_token(user)).await
    }
}
