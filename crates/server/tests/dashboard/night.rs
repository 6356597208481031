//! A service frozen in the middle of a large night: 1,000 nodes on 64 machines, one of them down, and 200 jobs.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use phantom_api::*;

/// The moment at which it is frozen, in milliseconds since 1970.
pub const NOW: u64 = 1_700_000_000_000;
pub const HOSTILE_NAME: &str = "<img src=x id=injected>";

/// A double holds none of them.
pub const EXTREME_IDS: [i64; 3] = [(1 << 53) + 1, i64::MAX, i64::MIN + 1];

pub struct Night {
    jobs: Mutex<Vec<JobStatus>>,
    pub status: Status,
    pub loads: Vec<LoadStatus>,
    pub failed_loads: Vec<FailedLoad>,
    pub graphs: Vec<Graph>,
}

impl Night {
    pub fn new() -> Self {
        let start = NOW - 1_200_000;
        let job = |number: u64| {
            let state = match number {
                ..120 => JobState::Done,
                120..126 => JobState::Running,
                _ => JobState::Queued,
            };
            JobStatus {
                id: JobId(number),
                name: if number == 199 { HOSTILE_NAME.into() } else { format!("job-{number}") },
                user: Some(format!("analyst-{}", number % 40)),
                algorithm: ["bfs", "cc", "kcore", "pagerank", "betweenness"][number as usize % 5].into(),
                graph: "night".into(),
                state,
                moves: 0,
                pieces: 1,
                resumed_from: if number == 121 { vec![8] } else { vec![] },
                submitted_at: start,
                started_at: (state != JobState::Queued).then_some(start + number * 9000),
                ended_at: state.has_ended().then_some(start + number * 10_000),
                ..JobStatus::default()
            }
        };
        let process = Process { id: "coordinator-0".into(), ..Process::default() };
        let status = Status {
            nodes: (0..1000).map(node).collect(),
            coordinators: vec![CoordinatorStatus { process, state: ProcessState::Up, leader: true }],
            under_replicated: 12,
            epoch: 3,
            expected_finish: Some(NOW + 25 * 60_000),
            ..Status::default()
        };
        let graphs = vec![Graph { name: "night".into(), vertices: 3000, edges: 60_000, ..Graph::default() }];
        Self {
            jobs: Mutex::new((0..200).map(job).collect()),
            status,
            loads: Vec::new(),
            failed_loads: Vec::new(),
            graphs,
        }
    }

    /// The same night, with every job done and no node ever down.
    pub fn finished() -> Self {
        let mut night = Self::new();
        for job in night.jobs_mut() {
            job.state = JobState::Done;
            job.started_at = Some(NOW - 60_000);
            job.ended_at = Some(NOW - 1000);
            job.resumed_from.clear();
        }
        night.status.nodes.truncate(3);
        night.status.under_replicated = 0;
        night.status.expected_finish = None;
        night
    }

    /// So many finished nights of 200 jobs, a day apart, and then this one.
    pub fn after_nights(nights: u64) -> Self {
        let mut night = Self::new();
        let finished = std::mem::take(Self::finished().jobs_mut());
        let jobs = night.jobs_mut();
        jobs.splice(..0, (0..nights).flat_map(|_| finished.clone()));
        for (job, number) in jobs.iter_mut().zip(0..) {
            let age = (nights - number / 200) * 86_400_000;
            job.id = JobId(number);
            job.batch = BatchId(number / 200);
            job.graph = format!("night-{}", job.batch);
            job.submitted_at -= age;
            job.started_at = job.started_at.map(|at| at - age);
            job.ended_at = job.ended_at.map(|at| at - age);
        }
        night
    }

    /// A job's id is its place among them.
    pub fn jobs_mut(&mut self) -> &mut Vec<JobStatus> {
        self.jobs.get_mut().unwrap()
    }
}

fn node(number: u64) -> NodeStatus {
    let down = number % 64 == 7;
    NodeStatus {
        process: Process {
            id: format!("node-{number}"),
            machine: format!("rack-{}", number % 64),
            ..Process::default()
        },
        state: if down { ProcessState::Down } else { ProcessState::Up },
        memory: (400 + number * 37 % 400) << 20,
        allocated_memory: 500 << 20,
        peak_memory: 800 << 20,
        memory_limit: Some(1 << 30),
        failures: down.into(),
        left_out: None,
        slow: (number == 3).then(|| "its link carries 25.0 MB/s, against 400.0 on other machines".into()),
    }
}

/// As large as a timeline can be. After five minutes of the twenty, one group goes on alone.
fn timeline() -> BatchTimeline {
    let span =
        |work: &str, start, end| Span { work: work.into(), start, end, attempts: 1, ..Span::default() };
    let group = |number: u32| {
        let shift = f64::from(number * 37 % 50);
        let last = match number {
            40 => Span { state: SpanState::Running, ..span("betweenness", 100.0, 1200.0) },
            41 => Span { state: SpanState::Stopped, ..span(HOSTILE_NAME, 200.0, 260.0) },
            _ => span("bfs", 200.0 + shift, 250.0 + shift),
        };
        let mut spans = vec![span("layout", 0.0, 30.0), span("pagerank", 30.0, 120.0 + shift)];
        spans.extend([span("cc", 120.0 + shift, 200.0), last]);
        spans.sort_by(|one, other| one.start.total_cmp(&other.start));
        GroupTimeline { first_node: format!("node-{}", 7 * number), nodes: 7, spans }
    };
    let busy = (0..120).map(|part| Some(if part < 30 { 0.9 } else { 0.05 })).collect();
    BatchTimeline { busy, groups: (0..128).map(group).collect() }
}

fn summary(jobs: &[JobStatus]) -> BatchSummary {
    let count = |state| jobs.iter().filter(|job| job.state == state).count() as u32;
    let unreadable =
        jobs.iter().filter(|job| job.state == JobState::Done && job.error.is_some()).count() as u32;
    BatchSummary {
        id: jobs[0].batch,
        graph: jobs[0].graph.clone(),
        first_job: jobs[0].id,
        last_job: jobs[jobs.len() - 1].id,
        jobs: jobs.len() as u32,
        queued: count(JobState::Queued),
        running: count(JobState::Running),
        done: count(JobState::Done) - unreadable,
        unreadable,
        failed: count(JobState::Failed),
        cancelled: count(JobState::Cancelled),
        submitted_at: jobs[0].submitted_at,
        last_ended_at: jobs.iter().filter_map(|job| job.ended_at).max(),
        ..BatchSummary::default()
    }
}

fn unused<T>() -> Result<T> {
    Err(ErrorKind::Refused.because("the dashboard does not call this"))
}

#[async_trait]
impl Service for Night {
    async fn graph_of_job(&self, id: JobId, user: Option<&str>) -> Result<Option<Graph>> {
        let name = self.job(id).await?.graph;
        Ok(self.graphs(user).await?.into_iter().find(|graph| graph.name == name))
    }

    async fn permit(&self, user: &str) -> Result<String> {
        Ok(user.into())
    }

    fn for_command(self: Arc<Self>, _: phantom_api::Command) -> Arc<dyn Service> {
        self
    }

    async fn status(&self) -> Result<Status> {
        Ok(self.status.clone())
    }

    async fn batch_page(&self, user: Option<&str>, after: JobId) -> Result<BatchPage> {
        let jobs = self.job_page(user, after).await?.jobs;
        Ok(BatchPage { batches: jobs.chunk_by(|a, b| a.batch == b.batch).map(summary).collect(), next: None })
    }

    async fn failed_loads(&self, _: Option<&str>) -> Result<Vec<FailedLoad>> {
        Ok(self.failed_loads.clone())
    }

    async fn cut_manifest(&self, _: JobId) -> Result<Manifest> {
        unused()
    }

    async fn job_page(&self, user: Option<&str>, after: JobId) -> Result<JobPage> {
        if let Some(reason) = &self.status.waiting {
            return Err(ErrorKind::Unavailable.because(reason.clone()));
        }
        let mut jobs = self.jobs.lock().unwrap().clone();
        jobs.retain(|job| user.is_none() || job.user.as_deref() == user);
        // Its first job has the id 0, which no cluster gives.
        jobs.retain(|job| job.id > after || after == JobId(0));
        Ok(JobPage { jobs, next: None })
    }

    async fn quota(&self, _: &str) -> Result<Quota> {
        Ok(Quota::default())
    }

    async fn quotas(&self, _: Option<&str>) -> Result<Vec<Quota>> {
        Ok(vec![Quota::default()])
    }

    async fn set_quota(&self, _: QuotaChange) -> Result<Quota> {
        unused()
    }

    async fn job(&self, id: JobId) -> Result<JobStatus> {
        Ok(self.jobs.lock().unwrap()[id.0 as usize].clone())
    }

    async fn cancel(&self, id: JobId) -> Result<JobStatus> {
        let cancelled = JobStatus { state: JobState::Cancelled, ended_at: Some(NOW), ..self.job(id).await? };
        self.jobs.lock().unwrap()[id.0 as usize] = cancelled;
        self.job(id).await
    }

    async fn job_report(&self, id: JobId) -> Result<JobReport> {
        let step = Superstep {
            compute: 0.5,
            transfer: 0.2,
            barrier: 0.1,
            last_node: "node-9".into(),
            supersteps: 1,
            ..Superstep::default()
        };
        let cost = Cost {
            seconds: 777.0,
            supersteps: 5000,
            mirrors: 1234,
            phantoms: 5678,
            graph_bytes: 1 << 30,
            ..Cost::default()
        };
        let sources = EXTREME_IDS.map(serde_json::Value::from).into();
        Ok(JobReport {
            id,
            cost,
            sources,
            jobs_in_pass: 16,
            timeline: vec![step; 5000],
            ..JobReport::default()
        })
    }

    async fn tokens(&self) -> Result<Vec<Token>> {
        let token = |user: &str| Token {
            user: user.into(),
            hash: blake3::hash(user.as_bytes()).to_hex().to_string(),
        };
        Ok(["analyst-1", "analyst-2"].map(token).into())
    }

    async fn losses(&self, _: &[String]) -> Result<Losses> {
        unused()
    }

    async fn give_up(&self, _: &[String]) -> Result<()> {
        unused()
    }

    async fn init_catalogue(&self) -> Result<()> {
        unused()
    }

    async fn accept_loss(&self) -> Result<()> {
        unused()
    }

    async fn drain(&self, _: &str) -> Result<()> {
        unused()
    }

    async fn load(&self, _: LoadRequest, _: Duration) -> Result<Load> {
        unused()
    }

    async fn loads(&self) -> Result<Vec<LoadStatus>> {
        Ok(self.loads.clone())
    }

    async fn cancel_load(&self, _: Mention<'_>, _: Option<&str>) -> Result<()> {
        unused()
    }

    async fn graphs(&self, _: Option<&str>) -> Result<Vec<Graph>> {
        Ok(self.graphs.clone())
    }

    async fn remove_graph(&self, _: Mention<'_>, _: Option<&str>) -> Result<()> {
        unused()
    }

    async fn estimate(&self, _: EstimateRequest) -> Result<Estimate> {
        unused()
    }

    async fn submit(&self, _: Submission) -> Result<Batch> {
        unused()
    }

    async fn wait_for_batch(&self, _: BatchId, _: Option<&str>, _: usize, _: Duration) -> Result<()> {
        Ok(())
    }

    async fn share_of_batch(&self, id: BatchId, _: Option<&str>) -> Result<Batch> {
        Ok(Batch { id, graph: "night".into(), jobs: self.jobs.lock().unwrap().clone(), removed: 0 })
    }

    async fn rerun(&self, _: JobId, _: Option<u64>, _: Option<&str>) -> Result<JobStatus> {
        unused()
    }

    async fn remove_job(&self, _: JobId) -> Result<()> {
        unused()
    }

    async fn manifest(&self, _: JobId, _: &[String], _: Option<&str>) -> Result<Manifest> {
        unused()
    }

    async fn export(&self, _: phantom_api::ExportRequest, _: Duration) -> Result<phantom_api::Export> {
        unused()
    }

    async fn rows(&self, _: JobId, _: phantom_api::RowsRequest) -> Result<phantom_api::Rows> {
        let column = |name: &str, kind: &str, values| RowsColumn {
            name: name.into(),
            kind: kind.into(),
            values,
            decimal: None,
        };
        let ids = column("id", "integer", EXTREME_IDS.map(Into::into).into());
        let labels = column("label", "text", vec![HOSTILE_NAME.into(), "b".into(), ().into()]);
        Ok(Rows { columns: vec![ids, labels], rest_of_path: None })
    }

    async fn vertex(
        &self,
        _: &str,
        _: phantom_api::VertexRequest,
        _: Option<&str>,
    ) -> Result<phantom_api::Vertex> {
        unused()
    }

    async fn edges(
        &self,
        _: &str,
        _: phantom_api::EdgesRequest,
        _: Option<&str>,
    ) -> Result<phantom_api::Edges> {
        unused()
    }

    async fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        let cost = Cost { seconds: 1200.0, ..Cost::default() };
        let timeline = timeline();
        Ok(BatchReport {
            id,
            jobs: 200,
            done: 120,
            cost,
            busy: Some(0.26),
            timeline,
            ..BatchReport::default()
        })
    }

    async fn backup(&self) -> Result<bytes::Bytes> {
        unused()
    }

    async fn put_token(&self, _: Token, _: String) -> Result<String> {
        unused()
    }

    async fn grants(&self, _: Option<&str>) -> Result<Vec<phantom_api::Grant>> {
        unused()
    }

    async fn grant(&self, _: phantom_api::Grant, _: bool, _: &[String]) -> Result<()> {
        unused()
    }

    async fn revoke(&self, _: phantom_api::Revocation, _: Option<&str>) -> Result<()> {
        unused()
    }

    async fn revoke_token(&self, _: &str) -> Result<()> {
        unused()
    }
}
