//! Small graphs, each known both as files and to the reference, and jobs to run on them.

use std::collections::BTreeSet;

use phantom_format::jobs::Id;
use phantom_reference::{Graph, Value};
use serde_json::{Value as Json, json};

/// An edge list, and the ids in the vertex table, which need not cover it.
pub struct Sample {
    pub listed: Vec<Id>,
    pub edges: Vec<(Id, Id)>,
}

impl Sample {
    pub fn new(listed: impl IntoIterator<Item = i64>, edges: impl IntoIterator<Item = (i64, i64)>) -> Self {
        Self {
            listed: listed.into_iter().map(Id::Int).collect(),
            edges: edges.into_iter().map(|(src, dst)| (Id::Int(src), Id::Int(dst))).collect(),
        }
    }

    /// A random graph with hubs, repeated edges, self-loops, lone vertices and unlisted ones.
    pub fn skewed(vertices: u64, edges: u64) -> Self {
        let pick = |draw| ((noise(draw) % 1_000_000) as f64 / 1e6).powi(3) * vertices as f64;
        let listed = (0..vertices as i64 + 10).filter(|id| id % 17 != 16);
        Self::new(listed, (0..edges).map(|edge| (pick(2 * edge) as i64, pick(2 * edge + 1) as i64)))
    }

    /// A grid whose edges lead right and down.
    pub fn grid(side: i64) -> Self {
        let right = (0..side * side).filter(|v| v % side < side - 1).map(|v| (v, v + 1));
        Self::new([], right.chain((0..side * (side - 1)).map(|v| (v, v + side))))
    }

    /// The same graph under other ids.
    pub fn renamed(self, rename: impl Fn(i64) -> Id) -> Self {
        let rename = |id: &Id| if let Id::Int(id) = id { rename(*id) } else { id.clone() };
        Self {
            listed: self.listed.iter().map(rename).collect(),
            edges: self.edges.iter().map(|(src, dst)| (rename(src), rename(dst))).collect(),
        }
    }

    pub fn edges_csv(&self) -> String {
        let rows = self.edges.iter().map(|(src, dst)| format!("{},{}\n", bare(src), bare(dst)));
        "src,dst\n".to_owned() + &rows.collect::<String>()
    }

    pub fn vertices_csv(&self) -> String {
        let row = |id| {
            let risk = risk(id).map_or(String::new(), |risk| format!("{risk:.3}"));
            format!("{},{risk},{},{}\n", bare(id), region(id), age(id))
        };
        "id,risk,region,age\n".to_owned() + &self.listed.iter().map(row).collect::<String>()
    }

    /// Built from memory, so that a mistake in reading files cannot hide on both sides.
    pub fn reference(&self) -> Graph {
        let listed: BTreeSet<_> = self.listed.iter().collect();
        let column = |value: fn(&Id) -> Value| {
            let listed = &listed;
            move |id: &Id| if listed.contains(id) { value(id) } else { Value::Null }
        };
        Graph::from_ids(&self.listed, &self.edges)
            .with_column("risk", column(|id| risk(id).map_or(Value::Null, |risk| Value::Exact(risk, None))))
            .with_column("region", column(|id| region(id).into()))
            .with_column("age", column(|id| Value::Int(age(id))))
    }

    /// Every algorithm with each of its parameters, once under each of `filters`. The sources are ends of
    /// edges, so some are filtered out, and those jobs must fail.
    pub fn jobs(&self, filters: &[Option<&str>]) -> Vec<Json> {
        let mut jobs = vec![
            json!({"algorithm": "cc"}),
            json!({"algorithm": "scc"}),
            json!({"algorithm": "degree"}),
            json!({"algorithm": "triangles"}),
            json!({"algorithm": "cycles", "max_length": 5}),
            json!({"algorithm": "kcore"}),
            json!({"algorithm": "kcore", "k": 0}),
            json!({"algorithm": "kcore", "k": 2}),
            json!({"algorithm": "kcore", "k": 1_000_000}),
            json!({"algorithm": "pagerank"}),
            json!({"algorithm": "pagerank", "iterations": 0}),
            json!({"algorithm": "pagerank", "iterations": 50, "tolerance": 1e-4}),
            json!({"algorithm": "pagerank", "damping": 0, "iterations": 3}),
            json!({"algorithm": "betweenness", "samples": 3, "seed": 7}),
            json!({"algorithm": "communities", "iterations": 4}),
            json!({"algorithm": "pagerank", "direction": "in"}),
            json!({"algorithm": "pagerank", "direction": "both", "iterations": 5}),
            json!({"algorithm": "aggregate", "direction": "both", "values": {"n": "count(*)", "apart": "avg(other.id <> self.id)"}}),
            json!({"algorithm": "aggregate", "over": "rows", "values": {"apart": "max(other.id <> self.id)"}}),
            json!({"algorithm": "degree", "edge_where": "src = dst OR src <> dst"}),
            json!({"algorithm": "summary", "by": "id", "values": {"n": "count(id)"}}),
        ];
        for (src, dst) in self.edges.iter().step_by(self.edges.len() / 2 + 1) {
            let far = &self.edges[self.edges.len() - 1].1;
            let stop = match dst {
                Id::Int(id) => format!("id = {id}"),
                Id::Text(id) => format!("id = '{}'", id.replace('\'', "''")),
            };
            jobs.extend([
                json!({"algorithm": "cycles", "sources": [src, dst], "max_length": 10}),
                json!({"algorithm": "cycles", "sources": [src, dst], "max_length": 6, "members": true}),
                json!({"algorithm": "bfs", "sources": [src, far], "missing_sources": "skip", "stop_where": stop}),
                json!({"algorithm": "bfs", "sources": [src]}),
                json!({"algorithm": "bfs", "sources": [src], "direction": "both", "paths": true}),
                json!({"algorithm": "bfs", "sources": [src], "max_depth": 0}),
                json!({"algorithm": "bfs", "sources": [dst], "direction": "in", "max_depth": 2}),
                json!({"algorithm": "bfs", "sources": [dst, far, dst], "direction": "both"}),
                json!({"algorithm": "pagerank", "sources": [src, far, src], "damping": 0.95}),
                json!({"algorithm": "betweenness", "sources": [src, dst, src]}),
            ]);
        }
        let under = |filter: &Option<&str>| {
            let mut jobs = jobs.clone();
            filter.inspect(|&filter| jobs.iter_mut().for_each(|job| job["where"] = filter.into()));
            jobs
        };
        filters.iter().flat_map(under).collect()
    }
}

fn bare(id: &Id) -> String {
    match id {
        Id::Int(id) => id.to_string(),
        Id::Text(id) => id.clone(),
    }
}

/// Eighths, which decimal text holds exactly; NULL for one vertex in nine.
fn risk(id: &Id) -> Option<f64> {
    Some(draw(id, 1) % 9).filter(|&eighths| eighths < 8).map(|eighths| eighths as f64 / 8.0)
}

fn region(id: &Id) -> &'static str {
    ["eu", "us", "apac", "o'hare"][draw(id, 2) as usize % 4]
}

fn age(id: &Id) -> i64 {
    (draw(id, 3) % 100) as i64 - 10
}

fn draw(id: &Id, column: u64) -> u64 {
    bare(id).bytes().fold(column, |state, byte| noise(state ^ u64::from(byte)))
}

pub fn noise(x: u64) -> u64 {
    (0..3).fold(x, |x, _| (x ^ x >> 29).wrapping_mul(0x2545_f491_4f6c_dd1d).wrapping_add(1)) >> 8
}
