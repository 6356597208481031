//! The calls of the API, each as a question to the state machine.

use std::time::Duration;

use phantom_api::{
    Batch, BatchId, BatchReport, ErrorKind, Estimate, EstimateRequest, Graph, JobId, JobReport, JobStatus,
    Load, LoadRequest, Manifest, Result, Service, Status, Submission, Token, async_trait,
};

use crate::{Coordinator, sizing, source};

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

    async fn load(&self, request: LoadRequest, patience: Duration) -> Result<Load> {
        let office = self.office()?;
        if office.ask(|cluster| cluster.load_status(&request)).await?.is_none() {
            let invalid = |reason| ErrorKind::Invalid.because(reason);
            let mirroring = request.mirroring.as_deref().map(str::parse).transpose().map_err(invalid)?;
            let (asked, workers) = (request.source.clone(), self.workers.clone());
            let plan = async move { workers.blocking(|| source::plan(asked)).await };
            let Some(source) = self.plans.join(&request.key, PLANNING, plan).await else {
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
            || ErrorKind::NotFound.because(format!("snapshot {} has been removed again", request.name));
        office.ask(|cluster| cluster.load_status(&request)?.ok_or_else(removed)).await
    }

    async fn graphs(&self) -> Result<Vec<Graph>> {
        self.office()?.ask(|cluster| Ok(cluster.graphs())).await
    }

    async fn remove_graph(&self, name: &str) -> Result<()> {
        self.office()?.ask(|cluster| cluster.remove_graph(name)).await
    }

    async fn estimate(&self, request: EstimateRequest) -> Result<Estimate> {
        let (nodes, graph) =
            self.office()?.ask(|cluster| cluster.sizing_of(request.graph.as_deref())).await?;
        sizing::estimate_on(request, graph, nodes, self.algorithms)
    }

    async fn submit(&self, request: Submission) -> Result<Batch> {
        self.office()?.ask(|cluster| cluster.submit(request).and_then(|id| cluster.batch_status(id))).await
    }

    async fn batch(&self, id: BatchId, ended: usize, patience: Duration) -> Result<Batch> {
        let office = self.office()?;
        office.wait(patience, |cluster| cluster.has_ended(id, ended).unwrap_or(true)).await;
        office.ask(|cluster| cluster.batch_status(id)).await
    }

    async fn jobs(&self) -> Result<Vec<JobStatus>> {
        self.office()?.ask(|cluster| Ok(cluster.job_statuses())).await
    }

    async fn job(&self, id: JobId) -> Result<JobStatus> {
        self.office()?.ask(|cluster| cluster.job_status(id)).await
    }

    async fn cancel(&self, id: JobId) -> Result<JobStatus> {
        self.office()?.ask(|cluster| cluster.cancel(id).and_then(|()| cluster.job_status(id))).await
    }

    async fn rerun(&self, id: JobId) -> Result<JobStatus> {
        self.office()?.ask(|cluster| cluster.rerun(id).and_then(|()| cluster.job_status(id))).await
    }

    async fn remove_job(&self, id: JobId) -> Result<()> {
        self.office()?.ask(|cluster| cluster.remove_job(id)).await
    }

    async fn manifest(&self, id: JobId, with: &[String]) -> Result<Manifest> {
        self.office()?.ask(|cluster| cluster.manifest(id, with)).await
    }

    async fn job_report(&self, id: JobId) -> Result<JobReport> {
        self.office()?.ask(|cluster| cluster.job_report(id)).await
    }

    async fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        self.office()?.ask(|cluster| cluster.batch_report(id)).await
    }

    async fn tokens(&self) -> Result<Vec<Token>> {
        // Anyone can cause this call, so it must not cost a write.
        Ok(self.office()?.act(|cluster| cluster.tokens()))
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
