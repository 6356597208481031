//! One method of [`Client`] for each route of the API. They only name the route and convert JSON.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use phantom_api::*;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::Client;
use crate::leader::Tries;

impl Client {
    /// The cluster's processes and their health.
    pub async fn status(&self) -> Result<Status> {
        let status: Status = self.get("/v1/status").await?;
        self.coordinators.learn(status.coordinators.iter().map(|known| known.process.url.clone()));
        Ok(status)
    }

    /// Starts moving every copy off a node.
    pub async fn drain(&self, node: &str) -> Result<()> {
        self.post(&format!("/v1/nodes/{}/drain", escape(node)), &()).await
    }

    /// What would be lost if these nodes were given up.
    pub async fn losses(&self, absentees: &Absentees) -> Result<Losses> {
        self.post("/v1/nodes/losses", absentees).await
    }

    /// Forgets nodes that are down, so that no job waits for them.
    pub async fn give_up(&self, absentees: &Absentees) -> Result<()> {
        self.post("/v1/nodes/give-up", absentees).await
    }

    /// Drains a node, and waits until the cluster says that it has been drained.
    pub async fn drain_and_wait(&self, node: &str) -> Result<()> {
        self.drain(node).await?;
        /// A drain that the catalogue knows of ends sooner than this, once no copy is missing.
        const SETTLING: Duration = Duration::from_secs(10);
        let mut has_just_asked = true;
        let mut hindered_at = Instant::now();
        let why = loop {
            let status = self.status().await?;
            let state =
                status.nodes.iter().find(|listed| listed.process.id == node).map(|listed| listed.state);
            // A leader that waits may yet get back what its catalogue has forgotten.
            if status.waiting.is_none() {
                if status.drained.iter().any(|id| id == node) {
                    if has_just_asked {
                        return Ok(());
                    }
                    // A restored catalogue may list an earlier drain, and then refuses this.
                    self.drain(node).await?;
                    has_just_asked = true;
                    continue;
                }
                if status.given_up.iter().any(|id| id == node) {
                    break "the node was given up before its drain had ended";
                }
                if state.is_none_or(|state| state == ProcessState::Up) {
                    break "the catalogue has no record of this drain, and may have been lost or restored";
                }
            }
            if state != Some(ProcessState::Down) || status.waiting.is_some() || status.under_replicated > 0 {
                hindered_at = Instant::now();
            } else if hindered_at.elapsed() > SETTLING {
                // Of a node that is down, only the answer to this says whether it can leave.
                self.drain(node).await?;
                hindered_at = Instant::now();
            }
            has_just_asked = false;
            tokio::time::sleep(Duration::from_millis(250)).await;
        };
        Err(ErrorKind::Conflict.because(format!(
            "{why}; keep {node} and its disk until `phantom status` shows the other nodes with no copy missing"
        )))
    }

    /// Tells a leader with a blank catalogue that the cluster is new.
    pub async fn init_catalogue(&self) -> Result<()> {
        self.post("/v1/catalogue/init", &()).await
    }

    /// Has a leader that waits for machines go on without them.
    pub async fn accept_loss(&self) -> Result<()> {
        self.post("/v1/catalogue/accept-loss", &()).await
    }

    /// The bytes of a backup of the catalogue.
    pub async fn backup(&self) -> Result<Bytes> {
        self.coordinators.get_patiently("/v1/catalogue/backup").await
    }

    /// Loads a snapshot and waits until it is stored on two machines, reporting progress from 0 to 1, and why it waits.
    pub async fn load(
        &self,
        request: &LoadRequest,
        mut watch: impl FnMut(f64, Option<String>),
    ) -> Result<Graph> {
        self.learn_standbys().await?;
        let mut tries = Tries::of_new_command();
        loop {
            match self.post_as(&mut tries, "/v1/graphs?wait=1", request).await? {
                Load::Loading { progress, waiting } => watch(progress, waiting),
                Load::Done { graph } => return Ok(graph),
            }
        }
    }

    /// The caller's loads that have not ended.
    pub async fn loads(&self) -> Result<Vec<phantom_api::LoadStatus>> {
        self.get("/v1/loads").await
    }

    /// The caller's loads of the last day that ended badly, the newest first.
    pub async fn failed_loads(&self) -> Result<Vec<FailedLoad>> {
        self.get("/v1/loads/failed").await
    }

    /// Cancels the load of a snapshot.
    pub async fn cancel_load<'n>(&self, load: impl Into<Mention<'n>>) -> Result<()> {
        let Mention { name, loaded_by } = load.into();
        self.post(&format!("/v1/loads/{}/cancel{}", escape(name), loader_query(loaded_by)), &()).await
    }

    /// The snapshots that have been loaded.
    pub async fn graphs(&self) -> Result<Vec<Graph>> {
        self.get("/v1/graphs").await
    }

    /// Removes a snapshot.
    pub async fn remove_graph<'n>(&self, graph: impl Into<Mention<'n>>) -> Result<()> {
        let Mention { name, loaded_by } = graph.into();
        self.delete(&format!("/v1/graphs/{}{}", escape(name), loader_query(loaded_by))).await
    }

    /// Predicts a node's peak memory.
    pub async fn estimate(&self, request: &EstimateRequest) -> Result<Estimate> {
        self.post("/v1/estimate", request).await
    }

    /// Queues a batch. However often the request has to be repeated, it runs once.
    pub async fn submit(&self, request: &Submission) -> Result<Batch> {
        self.learn_standbys().await?;
        self.post("/v1/batches", request).await
    }

    /// The batches that have any of the caller's jobs, oldest first.
    pub async fn batches(&self) -> Result<Vec<BatchSummary>> {
        self.get("/v1/batches").await
    }

    /// A batch as it is now.
    pub async fn batch(&self, id: BatchId) -> Result<Batch> {
        self.get(&format!("/v1/batches/{id}")).await
    }

    /// Waits until every job of a batch has ended, showing the batch to `watch` as it goes.
    ///
    /// A job that is removed meanwhile stays in the list, so that the batch cannot seem to be done without it.
    pub async fn wait(&self, mut batch: Batch, mut watch: impl FnMut(&Batch)) -> Result<Batch> {
        let mut removed = 0;
        loop {
            watch(&batch);
            if batch.ended() == batch.jobs.len() {
                return Ok(batch);
            }
            let latest = self.batch_after(&batch, batch.ended().saturating_sub(removed)).await?;
            removed = batch.jobs.len().saturating_sub(latest.jobs.len());
            update(&mut batch.jobs, latest.jobs);
        }
    }

    /// A batch once more than `ended` of its jobs have ended, or after a second. It fails if its id now names another.
    pub async fn batch_after(&self, batch: &Batch, ended: usize) -> Result<Batch> {
        // Each answer lists the whole batch, so a large one is followed in strides.
        let ended = ended + batch.jobs.len().div_ceil(50);
        let latest: Batch = self.get(&format!("/v1/batches/{}?ended={ended}&wait=1", batch.id)).await?;
        batch.jobs.first().zip(latest.jobs.first()).map_or(Ok(()), |(own, found)| check_batch(own, found))?;
        Ok(latest)
    }

    /// Fails if the id of `job` now names another. Called after a request, it shows that the answer was about this job.
    /// Returns all that is known of the job, unless it has been removed.
    pub async fn check_identity(&self, job: &JobStatus) -> Result<Option<JobStatus>> {
        match self.job(job.id).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            found => found.and_then(|found| check_batch(job, &found).map(|()| Some(found))),
        }
    }

    /// The caller's jobs, oldest first.
    pub async fn jobs(&self) -> Result<Vec<JobStatus>> {
        self.get("/v1/jobs").await
    }

    /// A batch's jobs, each with its spec.
    pub async fn jobs_of(&self, batch: BatchId) -> Result<Vec<JobStatus>> {
        self.get(&format!("/v1/jobs?batch={batch}")).await
    }

    /// One job.
    pub async fn job(&self, id: JobId) -> Result<JobStatus> {
        self.get(&format!("/v1/jobs/{id}")).await
    }

    /// Cancels a job. One that has ended stays as it is.
    pub async fn cancel(&self, id: JobId) -> Result<JobStatus> {
        self.post(&format!("/v1/jobs/{id}/cancel"), &()).await
    }

    /// Queues again a job that failed, was cancelled or lost its output. Any other stays as it is.
    ///
    /// Given the job's [`ended_at`](JobStatus::ended_at), it runs once however often the request has to be repeated.
    pub async fn rerun(&self, id: JobId, ended_at: Option<u64>) -> Result<JobStatus> {
        let condition = ended_at.map(|time| format!("?ended_at={time}")).unwrap_or_default();
        self.post(&format!("/v1/jobs/{id}/rerun{condition}"), &()).await
    }

    /// Forgets a job that has ended, and deletes its output.
    pub async fn remove_job(&self, id: JobId) -> Result<()> {
        self.delete(&format!("/v1/jobs/{id}")).await
    }

    /// Where a done job's output is, together with the named vertex columns.
    pub async fn manifest(&self, id: JobId, with: &[String]) -> Result<Manifest> {
        self.get(&format!("/v1/jobs/{id}/result?with={}", escape(&phantom_api::column_list::join(with))))
            .await
    }

    /// A few rows of a done job's result.
    pub async fn rows(&self, id: JobId, request: &RowsRequest) -> Result<Rows> {
        self.post(&format!("/v1/jobs/{id}/rows"), request).await
    }

    /// The steps of the path or the ring that leads to a vertex, with their stored rows.
    pub async fn trace(&self, id: JobId, to: &serde_json::Value) -> Result<Vec<TraceStep>> {
        let request = TraceRequest { key: crate::fresh_key(), to: to.clone() };
        self.learn_standbys().await?;
        loop {
            if let Trace::Done { steps, .. } =
                self.post(&format!("/v1/jobs/{id}/trace?wait=1"), &request).await?
            {
                return Ok(steps);
            }
        }
    }

    /// A page of the rows of a snapshot at or among some vertices.
    pub async fn edges(&self, graph: &str, request: &EdgesRequest) -> Result<Edges> {
        self.post(&format!("/v1/graphs/{}/edges", escape(graph)), request).await
    }

    /// One vertex of a snapshot, and its rows in a batch's results.
    pub async fn vertex(
        &self,
        graph: &str,
        request: &phantom_api::VertexRequest,
    ) -> Result<phantom_api::Vertex> {
        self.post(&format!("/v1/graphs/{}/vertex", escape(graph)), request).await
    }

    /// One blob of a manifest, from whichever holder answers.
    pub async fn blob(&self, blob: &Blob) -> Result<Bytes> {
        self.nodes.fetch(blob).await
    }

    /// Has the nodes write results, and waits until they have. It reports progress from 0 to 1, and why it waits.
    pub async fn export(
        &self,
        request: &ExportRequest,
        mut watch: impl FnMut(f64, Option<String>),
    ) -> Result<()> {
        let condition = request.submitted_at.map(|time| format!("&submitted_at={time}")).unwrap_or_default();
        let path = format!("/v1/exports?wait=1{condition}");
        self.learn_standbys().await?;
        let mut tries = Tries::of_new_command();
        while let Export::Running { progress, waiting } = self.post_as(&mut tries, &path, request).await? {
            watch(progress, waiting);
        }
        Ok(())
    }

    /// Lets a user export into a folder of an export root.
    pub async fn give_folder(&self, folder: &ExportFolder) -> Result<()> {
        self.post("/v1/exports/folders", folder).await
    }

    /// What a job cost.
    pub async fn job_report(&self, id: JobId) -> Result<JobReport> {
        self.get(&format!("/v1/jobs/{id}/report")).await
    }

    /// What a batch has cost so far.
    pub async fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        self.get(&format!("/v1/batches/{id}/report")).await
    }

    /// The caller's quota. The operator gets the default, and then every user's.
    pub async fn quotas(&self) -> Result<Vec<Quota>> {
        self.get("/v1/quotas").await
    }

    /// Changes one user's limits, or the default for all users.
    pub async fn set_quota(&self, change: &QuotaChange) -> Result<Quota> {
        self.post("/v1/quotas", change).await
    }

    /// The users who have a token.
    pub async fn users(&self) -> Result<Vec<String>> {
        self.get("/v1/tokens").await
    }

    /// Gives a user a new token, revoking their old one.
    pub async fn issue_token(&self, user: &str) -> Result<IssuedToken> {
        self.post(&format!("/v1/tokens/{}", escape(user)), &()).await
    }

    /// Revokes a user's token.
    pub async fn revoke_token(&self, user: &str) -> Result<()> {
        self.delete(&format!("/v1/tokens/{}", escape(user))).await
    }

    /// The grants that the caller has given or been given. The operator gets all.
    pub async fn grants(&self) -> Result<Vec<Grant>> {
        self.get("/v1/grants").await
    }

    /// Lets a user run jobs on some snapshots. It may close columns that none of them has only if that is allowed.
    pub async fn grant(&self, grant: &Grant, allows_unknown_columns: bool) -> Result<Grant> {
        self.post(&format!("/v1/grants?allow_unknown_columns={allows_unknown_columns}"), grant).await
    }

    /// Ends a grant.
    pub async fn revoke(&self, revocation: &Revocation) -> Result<()> {
        self.post("/v1/grants/revoke", revocation).await
    }

    /// Learns the other coordinators' URLs before long work, in case this client was given only the leader's.
    async fn learn_standbys(&self) -> Result<()> {
        self.status().await.map(drop)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        parse(&self.coordinators.call(Method::GET, path, None, Bytes::new()).await?)
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.post_as(&mut Tries::of_new_command(), path, body).await
    }

    /// As [`Self::post`], for one of the requests of a command that takes several.
    async fn post_as<T: DeserializeOwned>(
        &self,
        tries: &mut Tries,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let body = serde_json::to_vec(body).expect("requests are plain JSON");
        // The server would hang up in the middle of the body, which looks like a failure that is worth a retry.
        if body.len() > MAX_BATCH_BYTES {
            let reason =
                format!("the request has {} bytes, and may have {MAX_BATCH_BYTES}; split it", body.len());
            return Err(ErrorKind::Invalid.because(reason));
        }
        parse(&self.coordinators.call(Method::POST, path, Some(tries), body.into()).await?)
    }

    async fn delete(&self, path: &str) -> Result<()> {
        let mut tries = Tries::of_new_command();
        parse(&self.coordinators.call(Method::DELETE, path, Some(&mut tries), Bytes::new()).await?)
    }
}

fn parse<T: DeserializeOwned>(answer: &[u8]) -> Result<T> {
    serde_json::from_slice(answer).map_err(|error| {
        ErrorKind::Invalid
            .because(format!("cannot read the cluster's answer ({error}); is it this version of Phantom?"))
    })
}

fn escape(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

fn loader_query(loaded_by: Option<&str>) -> String {
    loaded_by.map_or_else(String::new, |loader| format!("?loaded_by={}", escape(loader)))
}

/// Fails unless two jobs are of one submission. A cluster that is made anew gives out the same ids again.
fn check_batch(own: &JobStatus, found: &JobStatus) -> Result<()> {
    if (own.batch, own.submitted_at) == (found.batch, found.submitted_at) {
        return Ok(());
    }
    Err(ErrorKind::NotFound.because(format!(
        "the cluster has forgotten batch {}, and has given its ids to another; submit it again",
        own.batch
    )))
}

/// Replaces each of `jobs` with its `latest` status. One that was removed before it was seen to end counts as cancelled.
fn update(jobs: &mut [JobStatus], latest: Vec<JobStatus>) {
    let mut latest: BTreeMap<_, _> = latest.into_iter().map(|job| (job.id, job)).collect();
    for job in jobs {
        match latest.remove(&job.id) {
            Some(status) => *job = status,
            None if job.state.has_ended() => {}
            None => {
                job.state = JobState::Cancelled;
                job.waiting = None;
                job.error = Some("it was removed before it was seen to end".into());
            }
        }
    }
}
