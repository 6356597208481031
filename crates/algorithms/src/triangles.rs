//! Each vertex's triangles, and its local clustering coefficient as LDBC Graphalytics defines it.
//!
//! A vertex's triangles are the edges among its neighbours. Vertices are ordered with the highest degrees first (Chiba
//! and Nishizeki, 1985), and each sends all its neighbours those of them that come before it. A vertex thus learns of
//! every edge among its neighbours once, from its later end. No list is much longer than the square root of the number
//! of edges, and a hub's is among the shortest. Lists go a few entries a superstep, so their length takes no memory.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Address, Direction, Edges, Graph, Output, Protocol, Result, Row, Vertex};
use serde::Deserialize;

use crate::algorithm::Algorithm;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Triangles {}

impl Algorithm for Triangles {
    fn columns(&self) -> &'static [&'static str] {
        &["triangles", "lcc"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let out_degree = graph.degrees(Direction::Out).await?;
        let in_degree = graph.degrees(Direction::In).await?;
        let table = graph.table(|v| out_degree.get(v) + in_degree.get(v));
        graph.vertex_map(&vertices, |v| {
            let name = name_of(v, out_degree.get(v) + in_degree.get(v));
            table.set(v, State { name, ..State::zeroed() });
        });
        drop((out_degree, in_degree));

        graph.sparse_push(&ListNeighbours, &table, &vertices, &vertices).await?;
        graph.vertex_map(&vertices, |v| {
            let state = table.get(v);
            table.set(v, State { neighbours: sort_and_merge(table.row(v)), ..state });
        });

        loop {
            let senders = graph.filter(&vertices, |v| table.get(v).next_to_send(&table.row(v)).is_some());
            if !graph.sparse_push(&CountEdges, &table, &senders, &vertices).await? {
                break;
            }
        }
        Ok(graph.output(&vertices, |v| {
            let State { neighbours, triangles, mutual, .. } = table.get(v);
            let pairs = f64::from(neighbours) * (f64::from(neighbours) - 1.0);
            (triangles as i64, (triangles + mutual) as f64 / pairs.max(1.0))
        }))
    }

    fn sweeps(&self, _: usize) -> f64 {
        200.0
    }
}

/// Is added to a neighbour's name in a row if there is an edge each way.
const MUTUAL: u64 = 1;

/// A number for a vertex that is even and not zero, and smaller for vertices with many more edges.
fn name_of(v: Vertex, edges: u32) -> u64 {
    const { assert!(4 + Address::BITS < u64::BITS, "a name has four bits for the degree") };
    let sparseness = u64::from(15u32.saturating_sub(edges.max(1).ilog2()));
    (sparseness << Address::BITS | (v.address().0 + 1)) << 1
}

/// What a vertex knows beside its row, which lists its neighbours' names.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct State {
    name: u64,
    /// How much of its row is in use.
    neighbours: u32,
    /// How much of its row it has sent.
    sent: u32,
    /// The pairs of its neighbours that are joined.
    triangles: u64,
    /// Those of them that are joined both ways.
    mutual: u64,
}

impl State {
    fn next_to_send(&self, row: &Row<u64>) -> Option<u64> {
        (self.sent < self.neighbours).then(|| row.get(self.sent)).filter(|&neighbour| neighbour < self.name)
    }
}

/// Sorts a row, and makes one [`MUTUAL`] entry of each name that it has twice. Returns how many entries are left.
fn sort_and_merge(row: Row<u64>) -> u32 {
    row.sort();
    let mut kept = 0;
    for name in (0..row.columns()).map(|column| row.get(column)) {
        if kept > 0 && row.get(kept - 1) == name {
            row.set(kept - 1, name | MUTUAL);
        } else {
            row.set(kept, name);
            kept += 1;
        }
    }
    kept
}

/// Every vertex sends its name along each of its edges, and lists those that it receives.
struct ListNeighbours;

impl Protocol for ListNeighbours {
    type State = State;
    type Item = u64;
    type Message = u64;

    fn edges(&self) -> Edges {
        Edges::EachBothWays
    }

    fn send(&self, state: &mut State, _: Row<u64>) -> u64 {
        state.name
    }

    fn receive(&self, state: &mut State, row: Row<u64>, name: u64, copies: u32) {
        (state.neighbours..state.neighbours + copies).for_each(|column| row.set(column, name));
        state.neighbours += copies;
    }

    fn column(&self, state: State, _: u64) -> Option<u32> {
        Some(state.neighbours)
    }
}

/// Vertices send the next few of their earlier neighbours, and count those that they receive which are also their own.
struct CountEdges;

/// Some entries of a row, in order, and then zeros if there were no more.
type Entries = [u64; 8];

impl Protocol for CountEdges {
    type State = State;
    type Item = u64;
    type Message = Entries;

    fn edges(&self) -> Edges {
        Edges::Along(Direction::Both)
    }

    fn send(&self, state: &mut State, row: Row<u64>) -> Entries {
        std::array::from_fn(|_| state.next_to_send(&row).inspect(|_| state.sent += 1).unwrap_or(0))
    }

    fn receive(&self, state: &mut State, row: Row<u64>, entries: Entries, copies: u32) {
        let mut column = 0;
        for entry in entries.into_iter().take_while(|&entry| entry != 0) {
            let name = entry & !MUTUAL;
            column = row.partition_point(column..state.neighbours, |neighbour| neighbour < name);
            if column < state.neighbours && row.get(column) & !MUTUAL == name {
                state.triangles += u64::from(copies);
                state.mutual += u64::from(copies) * (entry & MUTUAL);
            }
        }
    }

    fn column(&self, _: State, _: Entries) -> Option<u32> {
        Some(0)
    }
}
