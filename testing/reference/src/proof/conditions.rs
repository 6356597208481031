//! The conditions that a right answer satisfies, along each edge and at each vertex.
//!
//! For searches and components, only the right answer satisfies them. Core numbers have no such conditions, since a
//! result that is too small throughout is as consistent as the right one. So their subgraph is kept and peeled, or
//! refused if it is too large.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use phantom_format::jobs::{Id, Job};

use super::slots::Slots;

/// The value of a slot that is empty, or whose vertex is not in the job's subgraph.
pub const OUTSIDE: u32 = u32::MAX;
/// The value of a slot whose vertex is in the subgraph, but has no row in the result.
pub const NO_ROW: u32 = u32::MAX - 1;

/// The most edges that are kept for one job's cores.
const MOST_KEPT_EDGES: usize = 20_000_000;

/// One end of an edge: its vertex's slot, and the result's value for it.
type End = (usize, u32);

pub enum Conditions {
    /// Levels begin at the sources and rise by at most one along an edge, and each vertex has a parent one below.
    Levels {
        sources: Vec<usize>,
        max_depth: u64,
        forwards: bool,
        backwards: bool,
        has_parent: Vec<AtomicBool>,
    },
    /// An edge's ends have one label, and each vertex is joined to its label, which is no larger than it.
    Components { parents: Vec<AtomicU32> },
    /// Peeling the subgraph, whose `edges` are collected, gives the same cores.
    Cores { k: Option<u64>, edges: Mutex<Vec<(u32, u32)>> },
}

impl Conditions {
    pub fn new(job: &Job, slots: &Slots) -> Result<Self> {
        let number = |name| job.params.get(name).and_then(|value| value.as_u64());
        let direction = job.params.get("direction").and_then(|value| value.as_str()).unwrap_or("out");
        let find =
            |id: &Id| if let Id::Int(id) = id { slots.find(*id) } else { bail!("{id} is not an integer") };
        Ok(match job.algorithm.as_str() {
            "bfs" if job.params.get("paths").is_some_and(|paths| paths == true) => {
                bail!("one sweep cannot check the parents of a search")
            }
            "bfs" => Self::Levels {
                sources: job.sources.iter().flatten().map(find).collect::<Result<_>>()?,
                max_depth: number("max_depth").unwrap_or(u64::MAX),
                forwards: direction != "in",
                backwards: direction != "out",
                has_parent: (0..slots.len()).map(|_| false.into()).collect(),
            },
            "cc" => Self::Components { parents: (0..slots.len() as u32).map(Into::into).collect() },
            "kcore" => Self::Cores { k: number("k"), edges: Mutex::default() },
            other => bail!("one sweep cannot check {other}"),
        })
    }

    /// The value to keep for a row of the result. `cell` reads its second column.
    pub fn value(&self, cell: impl Fn() -> Result<i64>, slots: &Slots) -> Result<u32> {
        match self {
            Self::Cores { k: Some(_), .. } => Ok(0),
            Self::Components { .. } => Ok(slots.find(cell()?)? as u32),
            _ => {
                u32::try_from(cell()?).ok().filter(|&count| count < NO_ROW).context("a count is out of range")
            }
        }
    }

    /// Checks or records an edge of the job's subgraph. The same edge may be given more than once.
    pub fn edge(&self, u: End, v: End) -> Result<(), &'static str> {
        match self {
            Self::Levels { max_depth, forwards, backwards, has_parent, .. } => {
                for (followed, (_, from), (slot, to)) in [(*forwards, u, v), (*backwards, v, u)] {
                    if !followed || from == NO_ROW || u64::from(from) >= *max_depth {
                        continue;
                    } else if to == NO_ROW || to > from + 1 {
                        return Err("the search did not follow this edge");
                    } else if to == from + 1 {
                        has_parent[slot].store(true, Relaxed);
                    }
                }
            }
            Self::Components { .. } if u.1 != v.1 => return Err("its ends are in different components"),
            Self::Components { parents } => join(parents, u.0, v.0),
            Self::Cores { edges, .. } => {
                let mut edges = edges.lock();
                if edges.len() == MOST_KEPT_EDGES {
                    return Err("one sweep cannot check the cores of so many edges; use --subgraph");
                }
                edges.push((u.0 as u32, v.0 as u32));
            }
        }
        Ok(())
    }

    /// Tests the vertices, once every edge has been given to [`Self::edge`].
    pub fn conclude(self, values: &[u32], slots: &Slots) -> Result<()> {
        let all = |holds: &dyn Fn(usize, u32) -> bool, violation: &str| {
            let wrong = (0..values.len()).find(|&v| values[v] != OUTSIDE && !holds(v, values[v]));
            wrong.map_or(Ok(()), |v| bail!("vertex {} {violation}", slots.id(v)))
        };
        match self {
            Self::Levels { sources, has_parent, .. } => {
                ensure!(sources.iter().all(|&source| values[source] == 0), "a source is not at distance 0");
                let has_right_level = |v: usize, level| match level {
                    0 => sources.contains(&v),
                    _ => level == NO_ROW || has_parent[v].load(Relaxed),
                };
                all(&has_right_level, "has no parent in the search")
            }
            Self::Components { parents } => {
                all(&|_, label| label != NO_ROW, "has no row")?;
                all(&|v, label| slots.id(label as usize) <= slots.id(v), "is smaller than its label")?;
                all(
                    &|v, label| root(&parents, v) == root(&parents, label as usize),
                    "is not joined to its label",
                )
            }
            Self::Cores { k, edges } => {
                let cores = core_numbers(edges.into_inner(), values.len());
                let has_right_core = |v: usize, core: u32| match k {
                    Some(k) => (core != NO_ROW) == (u64::from(cores[v]) >= k),
                    None => core == cores[v],
                };
                all(&has_right_core, "is in the wrong core")
            }
        }
    }
}

/// Each slot's core number, found by removing a vertex of the least degree until none is left.
fn core_numbers(mut edges: Vec<(u32, u32)>, slots: usize) -> Vec<u32> {
    let reversed: Vec<_> = edges.iter().map(|&(u, v)| (v, u)).collect();
    edges.extend(reversed);
    edges.sort_unstable();
    edges.dedup();
    let mut degrees = vec![0; slots];
    edges.iter().for_each(|&(u, _)| degrees[u as usize] += 1);
    let linked = (0..slots as u32).filter(|&v| degrees[v as usize] > 0);
    let mut queue: BinaryHeap<_> = linked.map(|v| Reverse((degrees[v as usize], v))).collect();
    while let Some(Reverse((degree, v))) = queue.pop() {
        if degree > degrees[v as usize] {
            continue;
        }
        // No degree falls below this one from now on, so it is the vertex's core number.
        let first = edges.partition_point(|&(u, _)| u < v);
        for &(_, other) in edges[first..].iter().take_while(|&&(u, _)| u == v) {
            if degrees[other as usize] > degree {
                degrees[other as usize] -= 1;
                queue.push(Reverse((degrees[other as usize], other)));
            }
        }
    }
    degrees
}

/// Finds a root in a union-find that threads share. A parent is always in a lower slot, so no race can make a cycle.
fn root(parents: &[AtomicU32], mut v: usize) -> usize {
    loop {
        let parent = parents[v].load(Relaxed);
        let grandparent = parents[parent as usize].load(Relaxed);
        if parent == grandparent {
            return parent as usize;
        }
        parents[v].store(grandparent, Relaxed);
        v = grandparent as usize;
    }
}

fn join(parents: &[AtomicU32], u: usize, v: usize) {
    loop {
        let a = root(parents, u) as u32;
        let b = root(parents, v) as u32;
        if a == b || parents[a.max(b) as usize].compare_exchange(a.max(b), a.min(b), Relaxed, Relaxed).is_ok()
        {
            return;
        }
    }
}
