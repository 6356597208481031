//! A night's batch: 200 jobs from 40 analysts.
//!
//! The mix is a guess at a fraud team's work, fixed before any engine was timed on it. Where a choice
//! could make an engine look fast, the harder option is taken: a source always has an edge inside its job's subgraph,
//! many searches have no depth limit, and the median filter keeps over a third of the vertices.
//!
//! The rough graph's nights differ in three ways, so that their jobs are not all alike. Sources also lie in its
//! chains, dead ends and islands, more filters remove the hubs, and betweenness is a tenth of the jobs.
//!
//! A lifted graph has its base's nights, except that betweenness always names its sources. A sample would fall outside the
//! first sheet.

use std::collections::BTreeSet;

use phantom_format::columns::{Column, Field};
use phantom_format::jobs::{Id, Job};
use serde_json::json;

use crate::graph::{Graph, Shape};
use crate::properties::{self, COUNTRIES};
use crate::random::{Random, Stream};
use crate::rough::Rough;
use crate::{Model, Spec};
use phantom_filter::Filter;

/// Which of the two nights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Night {
    /// A tenth of the jobs repeat another exactly, a fifth have no filter, and many share a common filter.
    Standard,
    /// The same algorithms, but every job has its own filter and sources: nothing can be reused.
    Distinct,
}

impl Night {
    /// The name of its batch file.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Standard => "jobs.jsonl",
            Self::Distinct => "jobs-distinct.jsonl",
        }
    }
}

/// How many jobs of each algorithm a night has.
const MIX: [(&str, usize); 5] =
    [("bfs", 90), ("pagerank", 40), ("cc", 28), ("kcore", 26), ("betweenness", 16)];
const ROUGH_MIX: [(&str, usize); 5] =
    [("bfs", 86), ("pagerank", 40), ("cc", 28), ("kcore", 26), ("betweenness", 20)];
const USERS: u64 = 40;
const REPEAT_ONE_IN: usize = 10;
/// How many edges are drawn to choose sources from.
const SAMPLED_EDGES: u64 = 1 << 14;

/// The filters that the whole team uses, and how often.
const COMMON_FILTERS: [(&str, u64); 10] = [
    ("risk >= 0.5", 20),
    ("kind <> 'merchant'", 14),
    ("risk >= 0.25", 12),
    ("verified", 10),
    ("country IN ('DE', 'FR', 'ES', 'NL', 'PL')", 9),
    ("country = 'US'", 8),
    ("age_days < 730", 7),
    ("risk >= 0.8 OR flagged", 6),
    ("NOT verified OR risk >= 0.5", 5),
    ("balance >= 100", 4),
];

/// What analysts of the rough graph add to a filter to see past the hubs, and how often.
const WITHOUT_HUBS: [(&str, u64); 2] = [("kind <> 'merchant'", 3), ("kind = 'personal'", 2)];

pub fn jobs(graph: &Graph, night: Night) -> Vec<Job> {
    let random = &mut Random::new(graph.spec.seed, Stream::Night, 0);
    let base = base_of(graph);
    let mut writer = JobWriter::new(base.as_ref().unwrap_or(graph), night, base.is_none());
    let mut jobs: Vec<Job> = Vec::new();
    let mix = if writer.rough.is_some() { ROUGH_MIX } else { MIX };
    for (algorithm, count) in mix {
        let first = jobs.len();
        for made in 0..count {
            let number = jobs.len();
            let repeated = first + random.below(made as u64) as usize;
            let is_repeat =
                night == Night::Standard && made > 0 && number % REPEAT_ONE_IN == REPEAT_ONE_IN - 1;
            // Jobs without sources often coincide by chance, which would add to the planned repeats.
            let mut drafts = (0..).map(|attempt| writer.job(algorithm, (attempt << 32) + number as u64));
            let job =
                if is_repeat { jobs.get(repeated).cloned() } else { drafts.find(|job| !jobs.contains(job)) };
            jobs.extend(job);
        }
    }
    random.shuffle(&mut jobs);

    // Everyone submits something, and a few submit a great deal.
    let mut users: Vec<_> =
        (0..jobs.len() as u64).map(|i| if i < USERS { i } else { random.low(USERS) }).collect();
    random.shuffle(&mut users);
    for (i, (job, user)) in jobs.iter_mut().zip(users).enumerate() {
        job.name = format!("{:03}-{}", i + 1, job.algorithm);
        job.user = Some(format!("analyst-{:02}", user + 1));
    }
    jobs
}

/// The base of a lifted graph. Its vertices have the ids of the first sheet.
fn base_of(graph: &Graph) -> Option<Graph> {
    let Shape::Lifted(sheets) = &graph.shape else { return None };
    let edges = sheets.base_rows.max(1);
    Some(Graph::new(&Spec {
        model: Model::Rough,
        edges,
        vertices: Some(sheets.base_vertices),
        ..graph.spec.clone()
    }))
}

/// Writes jobs that suit one graph, which it knows by a sample of its edges.
struct JobWriter<'a> {
    graph: &'a Graph,
    rough: Option<&'a Rough>,
    may_sample: bool,
    night: Night,
    edges: Vec<(u64, u64)>,
    fields: Vec<Field>,
    /// The properties of the sampled edges' ends: edge `i` has rows `2i` and `2i + 1`.
    columns: Vec<Column>,
    filters_used: BTreeSet<String>,
}

impl<'a> JobWriter<'a> {
    fn new(graph: &'a Graph, night: Night, may_sample: bool) -> Self {
        let mut random = Random::new(graph.spec.seed, Stream::Night, 1);
        let rough = match &graph.shape {
            Shape::Rough(rough) => Some(rough),
            _ => None,
        };
        let mut draw_row = || match rough {
            Some(rough) => rough.row_of_interest(graph.spec.edges, &mut random),
            None => random.below(graph.spec.edges),
        };
        let edges: Vec<_> = (0..SAMPLED_EDGES).map(|_| graph.edge(draw_row())).collect();
        let columns = properties::columns(graph, edges.iter().flat_map(|&(src, dst)| [src, dst]));
        Self {
            graph,
            rough,
            may_sample,
            night,
            edges,
            fields: properties::fields(&graph.spec),
            columns,
            filters_used: BTreeSet::new(),
        }
    }

    fn job(&mut self, algorithm: &str, number: u64) -> Job {
        let seed = self.graph.spec.seed;
        let mut random = Random::new(seed, Stream::Job, number);
        let (params, source_count) = match (algorithm, self.rough) {
            ("betweenness", Some(_)) => rough_betweenness(&mut random, self.may_sample),
            _ => parameters(algorithm, &mut random),
        };
        let (filter, inside) = self.filter(&mut Random::new(seed, Stream::Filter, number));
        let backwards = params.get("direction").is_some_and(|direction| direction == "in");
        let mut random = Random::new(seed, Stream::Source, number);
        let sources: BTreeSet<_> = (0..source_count)
            .map(|_| inside[random.below(inside.len() as u64) as usize])
            .map(|edge| Id::Int(self.graph.id(self.source_on(edge, backwards))))
            .collect();
        let sources = (source_count > 0).then(|| sources.into_iter().collect());
        Job { algorithm: algorithm.to_owned(), filter, sources, params: params.into(), ..Job::default() }
    }

    /// The end from which a search can follow the edge. On a rough graph's fringe it is the outer end instead,
    /// from which a search may go nowhere.
    fn source_on(&self, (src, dst): (u64, u64), backwards: bool) -> u64 {
        let outer = src.max(dst);
        match self.rough {
            Some(rough) if !rough.is_in_core(outer) => outer,
            _ if backwards => dst,
            _ => src,
        }
    }

    /// A filter, and the sampled edges that it keeps, of which there is at least one.
    fn filter(&mut self, random: &mut Random) -> (Option<String>, Vec<(u64, u64)>) {
        let standard = self.night == Night::Standard;
        let attempts = if standard && random.percent(20) { 0 } else { 100 };
        for _ in 0..attempts {
            let text = match standard && random.percent(50) {
                true => random.weighted(&COMMON_FILTERS).to_owned(),
                false => personal_filter(random),
            };
            let removes_hubs = self.rough.is_some() && !text.contains("kind") && random.percent(25);
            let text = if removes_hubs { without_hubs(&text, random) } else { text };
            let inside = self.edges_inside(&text);
            if !inside.is_empty() && (standard || self.filters_used.insert(text.clone())) {
                return (Some(text), inside);
            }
        }
        (None, self.edges.clone())
    }

    fn edges_inside(&self, filter: &str) -> Vec<(u64, u64)> {
        let position = |name: &str| self.fields.iter().position(|field| field.name == name);
        let filter = Filter::parse(filter)
            .and_then(|filter| filter.bind(&self.fields))
            .expect("the night's filters are well formed");
        let kept = filter
            .select(2 * self.edges.len(), |name| &self.columns[position(name).expect("a known column")])
            .expect("no generated column holds dates");
        (0..self.edges.len())
            .filter(|i| kept.get(2 * i) && kept.get(2 * i + 1))
            .map(|i| self.edges[i])
            .collect()
    }
}

/// A job's own parameters, and how many sources it names.
fn parameters(algorithm: &str, random: &mut Random) -> (serde_json::Map<String, serde_json::Value>, u64) {
    let mut params = serde_json::Map::new();
    let mut set = |name: &str, value| drop(params.insert(name.to_owned(), value));
    let sources = match algorithm {
        "bfs" => {
            if random.percent(60) {
                set("max_depth", json!(random.weighted(&[(2, 2), (3, 4), (4, 3), (6, 1)])));
            }
            if random.percent(50) {
                set("direction", json!(random.weighted(&[("in", 2), ("both", 3)])));
            }
            let most = random.weighted(&[(1, 12), (5, 4), (20, 3), (200, 1)]);
            random.between(1, most)
        }
        "pagerank" => {
            if random.percent(25) {
                set("iterations", json!(random.weighted(&[(10, 1), (30, 1)])));
            }
            if random.percent(20) {
                set("damping", json!(random.weighted(&[(0.7, 1), (0.8, 2), (0.9, 2)])));
            }
            if random.percent(50) { 1 + random.low(50) } else { 0 }
        }
        "kcore" if random.percent(65) => {
            set("k", json!(random.weighted(&[(3, 2), (5, 3), (8, 2), (10, 2), (20, 1)])));
            0
        }
        "betweenness" if random.percent(50) => {
            set("samples", json!(random.weighted(&[(4, 2), (8, 2), (16, 1)])));
            set("seed", json!(random.below(1000)));
            0
        }
        "betweenness" => random.between(1, 8),
        _ => 0,
    };
    (params, sources)
}

/// The parameters of a betweenness job with 1 to 16 sources, and how many of them it names.
fn rough_betweenness(
    random: &mut Random,
    may_sample: bool,
) -> (serde_json::Map<String, serde_json::Value>, u64) {
    let mut params = serde_json::Map::new();
    let sources = random.between(1, 16);
    if !may_sample || random.percent(75) {
        return (params, sources);
    }
    params.insert("samples".to_owned(), json!(sources));
    params.insert("seed".to_owned(), json!(random.below(1000)));
    (params, 0)
}

/// A filter that removes the hubs, either in place of `filter` or as well.
fn without_hubs(filter: &str, random: &mut Random) -> String {
    let no_hubs = random.weighted(&WITHOUT_HUBS);
    if random.percent(50) { no_hubs.to_owned() } else { format!("{no_hubs} AND ({filter})") }
}

/// A filter with an analyst's own thresholds, which keeps from a few percent of the vertices to nearly all.
fn personal_filter(random: &mut Random) -> String {
    let risk = random.between(1, 70) as f64 / 100.0;
    let days = random.between(365, 3400);
    let balance = 5 * (1 + random.low(1000));
    let countries: BTreeSet<_> = (0..random.between(2, 6)).map(|_| random.weighted(&COUNTRIES)).collect();
    let countries = countries.iter().map(|country| format!("'{country}'")).collect::<Vec<_>>().join(", ");
    match random.below(10) {
        0 => format!("risk >= {risk}"),
        1 => format!("risk < {risk} OR kind = 'merchant'"),
        2 => format!("age_days <= {days}"),
        3 => format!("risk >= {risk} AND age_days < {days}"),
        4 => format!("country IN ({countries}) AND age_days < {days}"),
        5 => format!("country NOT IN ({countries}) OR risk >= {risk}"),
        6 => format!("balance >= {balance}"),
        7 => format!("balance IS NULL OR balance < {balance}"),
        8 => format!("kind <> 'merchant' AND (risk >= {risk} OR NOT verified)"),
        _ => format!("verified AND NOT flagged AND balance >= {balance}"),
    }
}
