//! Communities by label propagation (Raghavan et al., 2007), as LDBC Graphalytics defines it.
//!
//! Every vertex starts with its own id as its label. In each iteration all take, at once, the label that is
//! commonest among their in- and out-neighbours, and the smallest of those if several tie. A neighbour on both
//! sides counts twice, and a vertex with no neighbour keeps its label.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Direction, Edges, Graph, Key, Output, Protocol, Result, Row};
use serde::Deserialize;

use crate::algorithm::Algorithm;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Communities {
    iterations: Option<u64>,
}

impl Algorithm for Communities {
    fn columns(&self) -> &'static [&'static str] {
        &["community"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let edges = graph.degrees(Direction::Out).await?;
        let in_degree = graph.degrees(Direction::In).await?;
        graph.vertex_map(&vertices, |v| edges.update(v, |out_degree| out_degree + in_degree.get(v)));
        drop(in_degree);
        let voters = graph.table(|v| edges.get(v));
        drop(edges);

        graph.vertex_map(&vertices, |v| voters.set(v, Voter { label: v.key(), votes: 0 }));
        let iterations = self.iterations.unwrap_or(10);
        for iteration in 0..iterations {
            if iteration.is_multiple_of(iterations.div_ceil(100)) {
                graph.report_progress(iteration as f64 / iterations as f64);
            }
            graph.sparse_push(&Vote, &voters, &vertices, &vertices).await?;
            graph.vertex_map(&vertices, |v| {
                let label = commonest(voters.row(v)).unwrap_or(voters.get(v).label);
                voters.set(v, Voter { label, votes: 0 });
            });
        }
        Ok(graph.output(&vertices, |v| Key(voters.get(v).label)))
    }

    fn sweeps(&self, _: usize) -> f64 {
        2.0 * self.iterations.unwrap_or(10) as f64
    }
}

#[inline]
fn commonest(votes: Row<i64>) -> Option<i64> {
    // A copy of a hub's row would be memory that no footprint has.
    votes.sort();
    let mut last = (votes.columns() > 0).then(|| votes.get(0))?;
    let mut commonest = last;
    let mut most = 0;
    let mut run = 0;
    // Where one label gives way to the next is too random for a branch.
    for label in (0..votes.columns()).map(|column| votes.get(column)) {
        run = select_unpredictable(std::mem::replace(&mut last, label) == label, run + 1, 1);
        commonest = select_unpredictable(run > most, label, commonest);
        most = most.max(run);
    }
    Some(commonest)
}

/// A vertex's label, and how many of its neighbours' labels its row holds so far.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Voter {
    label: i64,
    votes: u32,
}

/// Every vertex sends its label, and lists those that it receives.
struct Vote;

impl Protocol for Vote {
    type State = Voter;
    type Item = i64;
    type Message = i64;

    fn edges(&self) -> Edges {
        Edges::EachBothWays
    }

    #[inline]
    fn send(&self, voter: &mut Voter, _: Row<i64>) -> i64 {
        voter.label
    }

    #[inline(always)]
    fn receive(&self, voter: &mut Voter, votes: Row<i64>, label: i64, copies: u32) {
        (voter.votes..voter.votes + copies).for_each(|column| votes.set(column, label));
        voter.votes += copies;
    }

    #[inline]
    fn column(&self, voter: Voter, _: i64) -> Option<u32> {
        Some(voter.votes)
    }
}
