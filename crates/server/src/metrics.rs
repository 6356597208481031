//! Prometheus metrics. Each scrape reads them afresh from the service, so they survive a change of leader.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use phantom_api::{ErrorKind, JobId, JobState, JobStatus, NodeStatus, ProcessState, Result, Service};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::since_1970;

type Labels = Vec<(&'static str, String)>;

struct Gauges(Registry);

impl Gauges {
    fn many(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).set(value as f64);
        }
        self.0.register(name, help, family);
    }

    fn one(&mut self, name: &str, help: &str, value: u64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value as f64);
        self.0.register(name, help, gauge);
    }
}

/// Only the snapshots that `user` may use are named.
pub(crate) async fn scrape(service: &dyn Service, user: Option<&str>) -> Result<String> {
    let mut gauges = Gauges(Registry::with_prefix("phantom"));
    let leads = match add_cluster(&mut gauges, service, user).await {
        Err(error) if error.kind == ErrorKind::NotLeader => false,
        outcome => outcome.map(|()| true)?,
    };
    Ok(finish(gauges, leads))
}

/// All that a standby reports.
pub(crate) fn of_standby() -> String {
    finish(Gauges(Registry::with_prefix("phantom")), false)
}

pub(crate) fn respond(text: String) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

fn finish(mut gauges: Gauges, leads: bool) -> String {
    gauges.one("leader", "Whether this coordinator leads; a standby reports nothing else", leads.into());
    let mut text = String::new();
    encode(&mut text, &gauges.0).expect("a string can be written to");
    text
}

async fn add_cluster(gauges: &mut Gauges, service: &dyn Service, user: Option<&str>) -> Result<()> {
    let status = service.status().await?;
    gauges.one(
        "catalogue_waits",
        "Whether the leader waits for machines before it answers or writes",
        status.waiting.is_some().into(),
    );
    let graphs = match service.graphs(None).await {
        // A new leader lists nothing until enough nodes are up, and the alert for that must fire.
        Err(error) if error.kind == ErrorKind::Unavailable => {
            add_nodes(gauges, &status.nodes);
            return Ok(());
        }
        graphs => graphs?,
    };
    let jobs = JobTotals::count(service).await?;
    gauges.one("epoch", "Rises with every change of membership or leader", status.epoch);
    gauges.one(
        "under_replicated",
        "Shards and output parts with fewer than two copies",
        status.under_replicated,
    );
    let lost = graphs.iter().filter(|graph| graph.lost).count();
    gauges.one("lost_snapshots", "Snapshots that must be loaded again", lost as u64);
    let graphs = if user.is_some() { service.graphs(user).await? } else { graphs };
    let sizes = graphs.iter().map(|graph| (vec![("graph", escape(&graph.name))], graph.bytes));
    gauges.many("snapshot_bytes", "The size of one copy of a snapshot", sizes);
    add_nodes(gauges, &status.nodes);
    add_jobs(gauges, &jobs);
    Ok(())
}

fn add_nodes(gauges: &mut Gauges, nodes: &[NodeStatus]) {
    let mut add = |name, help, value: fn(&NodeStatus) -> Option<u64>| {
        let labels = |node: &NodeStatus| {
            vec![("node", escape(&node.process.id)), ("machine", escape(&node.process.machine))]
        };
        gauges.many(name, help, nodes.iter().filter_map(|node| Some((labels(node), value(node)?))));
    };
    add("node_up", "Whether a node is serving", |node| Some((node.state == ProcessState::Up).into()));
    add("node_slow", "Whether a node is far slower than its peers", |node| Some(node.slow.is_some().into()));
    add("node_memory_bytes", "A node's resident memory", |node| Some(node.memory));
    add("node_allocated_memory_bytes", "What a node has allocated, by its own count", |node| {
        Some(node.allocated_memory)
    });
    add("node_peak_memory_bytes", "The most resident memory a node has had", |node| Some(node.peak_memory));
    add("node_memory_limit_bytes", "A node's memory limit", |node| node.memory_limit);
    add("node_failures", "How many times a node was counted as failed", |node| Some(node.failures.into()));
}

/// What the metrics say of all jobs together.
#[derive(Default)]
struct JobTotals {
    by_state: BTreeMap<JobState, u64>,
    resumes: u64,
    /// When the oldest queued job was submitted, in seconds since 1970.
    oldest_queued: Option<u64>,
}

impl JobTotals {
    /// Reads the jobs a page at a time, since there may be too many to hold.
    async fn count(service: &dyn Service) -> Result<Self> {
        let mut totals = Self::default();
        let mut next = Some(JobId::default());
        while let Some(after) = next {
            let page = service.job_page(None, after).await?;
            page.jobs.iter().for_each(|job| totals.add(job));
            next = page.next;
        }
        Ok(totals)
    }

    fn add(&mut self, job: &JobStatus) {
        *self.by_state.entry(job.state).or_default() += 1;
        self.resumes += job.resumed_from.len() as u64;
        if job.state == JobState::Queued {
            let submitted_at = job.submitted_at / 1000;
            self.oldest_queued = Some(self.oldest_queued.map_or(submitted_at, |at| at.min(submitted_at)));
        }
    }
}

fn add_jobs(gauges: &mut Gauges, jobs: &JobTotals) {
    use JobState::*;
    let counts = [Queued, Running, Done, Failed, Cancelled]
        .map(|state| (vec![("state", state.to_string())], jobs.by_state.get(&state).copied().unwrap_or(0)));
    gauges.many("jobs", "Jobs in each state", counts);
    gauges.one("job_resumes", "How many times the listed jobs were resumed after a failure", jobs.resumes);
    let wait = jobs.oldest_queued.map_or(0, |at| since_1970().as_secs().saturating_sub(at));
    gauges.one("longest_wait_seconds", "How long the oldest queued job has waited", wait);
}

/// The encoder writes label values as they are.
fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
