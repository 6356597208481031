//! The analysts' night: 200 jobs that read amounts and times, and build on each other's results.
//!
//! Each of 40 analysts follows one of four lines of enquiry in five jobs, with days and thresholds of their own. It suits a graph
//! with [planted fraud](crate::fraud), and names no id.

use std::ops::Range;

use phantom_format::columns::time::format_date;
use phantom_format::jobs::Job;
use serde_json::{Value, json};

use crate::amounts::{DAYS, FIRST_DAY};
use crate::random::{Random, Stream};

pub const FILE_NAME: &str = "jobs-analysts.jsonl";

const ANALYSTS: u64 = 40;

/// The jobs for a graph whose rows cover a `window` of days.
pub fn night(seed: u64, window: Range<u64>) -> Vec<Job> {
    let jobs_of = |analyst: u64| {
        enquiry(analyst, &window, &mut Random::new(seed, Stream::Job, analyst)).map(|mut job| {
            let own = |name: &mut Value| {
                *name = format!("{}-{analyst:02}", name.as_str().unwrap_or_default()).into()
            };
            own(&mut job["name"]);
            job["uses"].as_object_mut().into_iter().flat_map(|uses| uses.values_mut()).for_each(own);
            job["user"] = format!("analyst-{analyst:02}").into();
            serde_json::from_value(job).expect("each line is a job")
        })
    };
    (0..ANALYSTS).flat_map(jobs_of).collect()
}

fn enquiry(analyst: u64, window: &Range<u64>, random: &mut Random) -> [Value; 5] {
    let length = window.end - window.start;
    let offsets = [random.between(0, 13) * length / DAYS, (random.between(20, 30) * length).div_ceil(DAYS)];
    let [first, end] = offsets.map(|offset| format_date((FIRST_DAY + window.start + offset) as i64));
    let days = format!("ts >= TIMESTAMP '{first} 00:00:00' AND ts < TIMESTAMP '{end} 00:00:00'");
    let large = format!("{days} AND amount >= {}", random.between(150, 400));
    let risky = format!("flagged AND risk >= 0.{}", random.between(30, 70));
    match analyst % 4 {
        // Where did flagged accounts' money go, and where did it come from?
        0 => [
            json!({"name": "spread", "algorithm": "temporal_reach", "sources_where": risky, "time": "ts", "max_depth": 4,
                   "paths": true, "stop_where": "kind = 'merchant'", "edge_where": days}),
            json!({"name": "origins", "algorithm": "temporal_reach", "sources_where": risky, "time": "ts",
                   "direction": "in", "edge_where": large}),
            json!({"name": "conduits", "algorithm": "degree", "uses": {"s": "spread", "o": "origins"}, "weight": "amount",
                   "where": "s.id IS NOT NULL OR o.id IS NOT NULL", "edge_where": days}),
            json!({"name": "closeness", "algorithm": "sssp", "sources_where": risky, "weight": "100 / amount",
                   "edge_where": days}),
            json!({"name": "hops", "algorithm": "bfs", "sources_where": risky, "max_depth": 3, "edge_where": large}),
        ],
        // Who sends money round in rings, and who feeds them?
        1 => [
            json!({"name": "rings", "algorithm": "cycles", "max_length": 6, "time": "ts", "window": 86_400, "members": true,
                   "edge_where": large}),
            json!({"name": "gangs", "algorithm": "scc", "uses": {"r": "rings"}, "where": "r.length > 2", "edge_where": large}),
            json!({"name": "sizes", "algorithm": "summary", "uses": {"g": "gangs"}, "by": "g.component", "one_row": true,
                   "values": {"size": "count(*)", "risk": "avg(risk)"}}),
            json!({"name": "feeders", "algorithm": "aggregate", "uses": {"r": "rings"}, "edge_where": days,
                   "values": {"fed": "sum(amount * (other.r.length IS NOT NULL))"}}),
            json!({"name": "upstream", "algorithm": "bfs", "uses": {"r": "rings"}, "sources_where": "r.length > 2",
                   "direction": "in", "max_depth": 2, "edge_where": days}),
        ],
        // Which accounts are exposed to risk?
        2 => [
            json!({"name": "exposure", "algorithm": "pagerank", "sources_where": risky, "weight": "amount", "edge_where": days}),
            json!({"name": "usual", "algorithm": "pagerank", "edge_where": days}),
            json!({"name": "cores", "algorithm": "kcore", "uses": {"e": "exposure", "u": "usual"},
                   "where": "e.rank > 2 * u.rank", "edge_where": days}),
            json!({"name": "takings", "algorithm": "aggregate", "direction": "in", "edge_where": days,
                   "values": {"taken": "sum(amount)", "most": "max(amount)", "alike": "sum(other.device = self.device)"}}),
            json!({"name": "devices", "algorithm": "summary", "uses": {"t": "takings"}, "by": "device",
                   "values": {"accounts": "count(*)", "taken": "sum(t.taken)"}}),
        ],
        // Which groups keep large sums among themselves?
        _ => [
            json!({"name": "groups", "algorithm": "leiden", "weight": "amount", "where": "kind <> 'merchant'",
                   "edge_where": large}),
            json!({"name": "profiles", "algorithm": "summary", "uses": {"g": "groups"}, "by": "g.community",
                   "values": {"size": "count(*)", "risk": "avg(risk)"}}),
            json!({"name": "tight", "algorithm": "triangles", "uses": {"p": "profiles"}, "where": "p.risk > 0.4",
                   "edge_where": days}),
            json!({"name": "parts", "algorithm": "cc", "where": "kind = 'personal'", "edge_where": large}),
            json!({"name": "brokers", "algorithm": "betweenness", "samples": 4, "seed": analyst, "edge_where": large}),
        ],
    }
}
