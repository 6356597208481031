//! Prometheus metrics. Each scrape reads them afresh from the service, so they survive a change of leader.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use phantom_api::{
    BatchSummary, ErrorKind, Graph, JobId, JobState, NodeStatus, ProcessState, Result, Service,
};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::sleep;

use crate::since_1970;

/// How long a scrape waits for the listings of a leader that is itself waiting.
const PATIENCE: Duration = Duration::from_secs(2);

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

/// All that is told to a caller whose token cannot be checked, which is no more than the refusal would say.
pub(crate) async fn for_anyone(service: &dyn Service) -> String {
    let mut gauges = Gauges(Registry::with_prefix("phantom"));
    let leads = service.check_lead().await.map_or_else(|error| error.kind != ErrorKind::NotLeader, |_| true);
    if leads {
        add_wait(&mut gauges, true);
    }
    finish(gauges, leads)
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
    let is_held_up = async {
        loop {
            sleep(PATIENCE).await;
            if !service.status().await.is_ok_and(|status| status.waiting.is_none()) {
                break;
            }
        }
    };
    // A leader that waits may list nothing, and the alerts for that must fire.
    let listing = tokio::select! {
        listing = list(service, user) => match listing {
            Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotLeader) => None,
            listing => Some(listing?),
        },
        () = is_held_up => None,
    };
    let status = service.status().await?;
    add_wait(gauges, status.waiting.is_some());
    add_nodes(gauges, &status.nodes);
    let Some(Listing { lost, graphs, batches, failed }) = listing else { return Ok(()) };
    gauges.one("epoch", "Rises with every change of membership or leader", status.epoch);
    gauges.one(
        "under_replicated",
        "Shards and output parts with fewer than two copies",
        status.under_replicated,
    );
    gauges.one("lost_snapshots", "Snapshots that must be loaded again", lost as u64);
    add_snapshots(gauges, &graphs, &batches);
    gauges.one("failed_loads", "Loads of the last day that failed, were refused or were cancelled", failed);
    add_jobs(gauges, &batches);
    Ok(())
}

/// What the metrics show of the catalogue.
struct Listing {
    /// How many snapshots are lost, whoever may use them.
    lost: usize,
    graphs: Vec<Graph>,
    batches: Vec<BatchSummary>,
    /// How many loads have failed.
    failed: u64,
}

async fn list(service: &dyn Service, user: Option<&str>) -> Result<Listing> {
    let graphs = service.graphs(None).await?;
    Ok(Listing {
        lost: graphs.iter().filter(|graph| graph.lost).count(),
        batches: service.batches(None, JobId::default()).await?,
        graphs: if user.is_some() { service.graphs(user).await? } else { graphs },
        failed: service.failed_loads(None).await?.len() as u64,
    })
}

fn add_wait(gauges: &mut Gauges, waits: bool) {
    gauges.one(
        "catalogue_waits",
        "Whether the leader waits for machines before it answers or writes",
        waits.into(),
    );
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

fn add_snapshots(gauges: &mut Gauges, graphs: &[Graph], batches: &[BatchSummary]) {
    let good_nights = good_nights(batches);
    let mut add = |name, help, value: &dyn Fn(&Graph) -> Option<u64>| {
        let labelled = |graph: &Graph| {
            let loader = graph.user.as_deref().map(|user| ("loaded_by", escape(user)));
            Some(([("graph", escape(&graph.name))].into_iter().chain(loader).collect(), value(graph)?))
        };
        gauges.many(name, help, graphs.iter().filter_map(labelled));
    };
    add("snapshot_bytes", "The size of one copy of a snapshot", &|graph| Some(graph.bytes));
    add("snapshot_vertices", "How many vertices a snapshot has", &|graph| Some(graph.vertices));
    add("snapshot_rows", "How many rows of edges a snapshot keeps", &|graph| Some(graph.rows));
    add("snapshot_age_seconds", "How long ago a snapshot was loaded", &|graph| graph.loaded_at.map(age));
    add(
        "good_night_age_seconds",
        "How long ago a night on a snapshot last ended with all its jobs done",
        &|graph| {
            good_nights.get(&(graph.name.as_str(), graph.user.as_deref(), graph.loaded_at)).copied().map(age)
        },
    );
    let last = good_nights.into_values().max().map(|ended_at| (Vec::new(), age(ended_at)));
    gauges.many("last_good_night_age_seconds", "The least such age, of any snapshot", last);
}

/// By snapshot, when a night last ended with a result for every job. A night is a batch with more than half as many jobs
/// as the snapshot's largest, so that a question in the daytime neither stands in for one nor spoils one. In case the night never
/// came, it also needs over a quarter as many as the earlier snapshots of its [`series`] usually had in their first batch.
fn good_nights(batches: &[BatchSummary]) -> BTreeMap<(&str, Option<&str>, Option<u64>), u64> {
    let mut by_snapshot = BTreeMap::<_, Vec<_>>::new();
    let mut first_sizes = BTreeMap::<_, Vec<u32>>::new();
    let mut usual_sizes = BTreeMap::new();
    let size = |batch: &BatchSummary| batch.jobs + batch.removed;
    for batch in batches {
        let snapshot = (batch.graph.as_str(), batch.loaded_by.as_deref(), batch.loaded_at);
        let of_series = first_sizes.entry((series(&batch.graph), &batch.loaded_by)).or_default();
        let usual = *usual_sizes.entry(snapshot).or_insert_with(|| {
            let median = of_series.get(of_series.len().saturating_sub(1) / 2).copied().unwrap_or(0);
            of_series.insert(of_series.partition_point(|&it| it < size(batch)), size(batch));
            median
        });
        if 4 * size(batch) > usual {
            by_snapshot.entry(snapshot).or_default().push(batch);
        }
    }
    let last_end = |own: Vec<&BatchSummary>| {
        let most = own.iter().map(|batch| size(batch)).max()?;
        let nights = own.iter().filter(|batch| 2 * size(batch) > most);
        let good = nights.filter(|batch| batch.done == batch.jobs && batch.removed_without_result == 0);
        good.filter_map(|batch| batch.last_ended_at).max()
    };
    by_snapshot.into_iter().filter_map(|(snapshot, own)| Some((snapshot, last_end(own)?))).collect()
}

fn add_jobs(gauges: &mut Gauges, batches: &[BatchSummary]) {
    let in_state = |state: JobState, count: fn(&BatchSummary) -> u32| {
        (vec![("state", state.to_string())], batches.iter().map(count).map(u64::from).sum())
    };
    let counts = [
        in_state(JobState::Queued, |batch| batch.queued),
        in_state(JobState::Running, |batch| batch.running),
        in_state(JobState::Done, |batch| batch.done + batch.unreadable),
        in_state(JobState::Failed, |batch| batch.failed),
        in_state(JobState::Cancelled, |batch| batch.cancelled),
    ];
    gauges.many("jobs", "Jobs in each state", counts);
    let resumes = batches.iter().map(|batch| batch.resumes).sum();
    gauges.one("job_resumes", "How many times the listed jobs were resumed after a failure", resumes);
    let oldest = batches.iter().filter_map(|batch| batch.queued_since).min();
    gauges.one("longest_wait_seconds", "How long the oldest queued job has waited", oldest.map_or(0, age));
}

/// The seconds since a time in milliseconds.
fn age(at: u64) -> u64 {
    since_1970().as_secs().saturating_sub(at / 1000)
}

/// The encoder writes label values as they are.
fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

/// What is the same in the names of one pipeline's snapshots, which differ in a date or a number.
fn series(name: &str) -> String {
    name.replace(|letter: char| letter.is_ascii_digit(), "")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_question_is_no_night_where_earlier_nights_were_large() {
        let batches = [
            ("night-1", 20),
            ("night-1", 100),
            ("night-2", 20),
            ("night-3", 1),
            ("night-4", 15),
            ("small-1", 1),
        ];
        let batches = batches.map(|(graph, jobs)| BatchSummary {
            graph: graph.into(),
            jobs,
            done: jobs,
            last_ended_at: Some(0),
            ..Default::default()
        });
        let good = Vec::from_iter(good_nights(&batches).into_keys().map(|(name, ..)| name));
        assert_eq!(good, ["night-1", "night-2", "night-4", "small-1"]);
    }
}
