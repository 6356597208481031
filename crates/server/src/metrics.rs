//! Prometheus metrics. Each scrape reads them afresh from the service, so they survive a change of leader.

use std::sync::atomic::AtomicU64;

use phantom_api::{ErrorKind, JobState, JobStatus, NodeStatus, ProcessState, Result, Service};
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

pub(crate) async fn scrape(service: &dyn Service) -> Result<String> {
    let mut gauges = Gauges(Registry::with_prefix("phantom"));
    let leads = match add_cluster(&mut gauges, service).await {
        Err(error) if error.kind == ErrorKind::NotLeader => false,
        outcome => outcome.map(|()| true)?,
    };
    gauges.one("leader", "Whether this coordinator leads; a standby reports nothing else", leads.into());
    let mut text = String::new();
    encode(&mut text, &gauges.0).expect("a string can be written to");
    Ok(text)
}

async fn add_cluster(gauges: &mut Gauges, service: &dyn Service) -> Result<()> {
    let (status, graphs, jobs) = (service.status().await?, service.graphs().await?, service.jobs().await?);
    gauges.one("epoch", "Rises with every change of membership or leader", status.epoch);
    gauges.one(
        "under_replicated",
        "Shards and output parts with fewer than two copies",
        status.under_replicated,
    );
    let lost = graphs.iter().filter(|graph| graph.lost).count();
    gauges.one("lost_snapshots", "Snapshots that must be loaded again", lost as u64);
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
    add("node_memory_bytes", "A node's resident memory", |node| Some(node.memory));
    add("node_allocated_memory_bytes", "What a node has allocated, by its own count", |node| {
        Some(node.allocated_memory)
    });
    add("node_peak_memory_bytes", "The most resident memory a node has had", |node| Some(node.peak_memory));
    add("node_memory_limit_bytes", "A node's memory limit", |node| node.memory_limit);
    add("node_failures", "How many times a node was counted as failed", |node| Some(node.failures.into()));
}

fn add_jobs(gauges: &mut Gauges, jobs: &[JobStatus]) {
    use JobState::*;
    let in_state = |state| jobs.iter().filter(move |job| job.state == state);
    let counts = [Queued, Running, Done, Failed, Cancelled]
        .map(|state| (vec![("state", state.to_string())], in_state(state).count() as u64));
    gauges.many("jobs", "Jobs in each state", counts);
    let resumes = jobs.iter().map(|job| job.resumed_from.len() as u64).sum();
    gauges.one("job_resumes", "How many times the listed jobs were resumed after a failure", resumes);
    let oldest = in_state(Queued).map(|job| job.submitted_at / 1000).min();
    let wait = oldest.map_or(0, |at| since_1970().as_secs().saturating_sub(at));
    gauges.one("longest_wait_seconds", "How long the oldest queued job has waited", wait);
}

/// The encoder writes label values as they are.
fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
