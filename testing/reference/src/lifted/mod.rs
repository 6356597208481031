//! Checking every row of a result on a `lifted` graph, however large, from the graph's quotient.
//!
//! The vertices of such a graph lie in fibres, whose members have the same properties and equally many neighbours in each
//! other fibre. If every source is a fibre by itself, then by induction over an algorithm's steps all members of a fibre
//! have the same distance, core number, rank and score. So one value for each fibre is the whole answer.
//!
//! - `weighted` has the algorithms that count neighbours, for which an edge of the quotient stands for several.
//! - `components` finds which members of the fibres are connected, since that does differ within a fibre.
//! - `expected` checks rows against the answer, in any order and on any number of machines.

mod components;
mod expected;
mod weighted;

use std::iter::once;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use phantom_format::jobs::{Id, Job};
use phantom_generate::{Lift, Spec};
use phantom_tables::Chunk;
use rayon::prelude::*;

use self::components::Components;
use self::expected::Wanted;
pub use self::expected::{Expected, Tally};
use crate::algorithms::{parameters, solve_on};
use crate::answer::Values;
use crate::graph::Vertex;
use crate::subgraph::Subgraph;
use crate::{Graph, Used, filter, input};

/// The graph of a lifted graph's fibres. A vertex's number in it, and its id, is its fibre's number.
pub struct Quotient {
    lift: Lift,
    graph: Graph,
    /// A fibre has two to the power of this many members.
    bits: Vec<u8>,
}

/// Some rows of one of the quotient's tables.
type Split = (fn(&Lift, Range<u64>) -> Chunk, Range<u64>);

impl Quotient {
    /// Generates the quotient of a `lifted` graph.
    pub fn new(spec: &Spec) -> Result<Self> {
        const ROWS_A_SPLIT: u64 = 1 << 16;
        let lift = spec.lift()?;
        let cut = |rows: u64| {
            (0..rows).step_by(ROWS_A_SPLIT as usize).map(move |at| at..rows.min(at + ROWS_A_SPLIT))
        };
        let vertices: Vec<Split> =
            cut(lift.fibres()).map(|rows| (Lift::quotient_vertices as _, rows)).collect();
        let edges: Vec<Split> =
            cut(lift.quotient_rows()).map(|rows| (Lift::quotient_edges as _, rows)).collect();
        let graph = input::build(
            [&lift.fields(), &[]],
            &vertices,
            &edges,
            lift.quotient_rows(),
            false,
            |(table, rows)| Box::new(once(Ok(table(&lift, rows.clone())))),
        )?;
        let bits = (0..lift.fibres()).map(|fibre| lift.bits_of(fibre) as u8).collect();
        Ok(Self { lift, graph, bits })
    }

    /// The graph of fibres.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// How many vertices and distinct edges the lifted graph has.
    pub fn lifted_size(&self) -> (u64, u64) {
        let edges_from =
            |v| self.members(v) * self.graph.successors.of(v).map(|w| self.fan(v, w)).sum::<u64>();
        let fibres = 0..self.bits.len();
        (fibres.clone().map(|v| self.members(v)).sum(), fibres.into_par_iter().map(edges_from).sum())
    }

    /// The right answer to `job` on the lifted graph. A job that could tell the members of a fibre apart is refused.
    pub fn solve(&self, job: &Job) -> Result<Expected<'_>> {
        ensure!(
            job.uses.is_empty()
                && job.sources_where.is_none()
                && job.stop_where.is_none()
                && job.edge_where.is_none()
                && !job.drops_isolated()
                && !job.skips_missing_sources(),
            "`uses`, `sources_where`, `stop_where`, `edge_where`, `isolated` and skipped sources cannot be checked"
        );
        ensure!(!job.filter.as_deref().is_some_and(filter::may_name_id), "a filter on ids cannot be checked");
        let sources = job.sources.as_ref().map(|ids| ids.iter().map(|id| self.fibre_of_source(id)).collect());
        let job = Job { sources: sources.transpose()?, ..job.clone() };
        let (graph, job) = Subgraph::of(&self.graph, &job, &Used::default())?;
        let mut present = graph.selected.clone();
        let wanted = match job.algorithm.as_str() {
            "bfs" => {
                // A path in the quotient lifts to a path from any member of its first fibre, and to any of its last.
                let mut table = solve_on(&graph, &job, &Used::default())?.table;
                let Some((_, Values::Counts(distances))) = table.columns.pop() else {
                    bail!("parents cannot be checked")
                };
                present = table.present;
                Wanted::Counts("distance", distances)
            }
            "cc" => Wanted::Labels(Components::new(self, &graph, parameters(&job)?)),
            "kcore" => weighted::kcore(self, &graph, parameters(&job)?, &mut present),
            "pagerank" => weighted::pagerank(self, &graph, parameters(&job)?)?,
            "betweenness" => weighted::betweenness(self, &graph, parameters(&job)?)?,
            other => bail!("{other} cannot be checked on a quotient"),
        };
        Ok(Expected { quotient: self, present, wanted })
    }

    fn fibre_of_source(&self, id: &Id) -> Result<Id> {
        let place = if let Id::Int(id) = id { self.lift.locate(*id) } else { None };
        let fibre = place.with_context(|| format!("source {id} is unknown"))?.fibre;
        ensure!(self.members(fibre as Vertex) == 1, "source {id} is not alone in its fibre");
        Ok(Id::Int(fibre as i64))
    }

    fn members(&self, fibre: Vertex) -> u64 {
        1 << self.bits[fibre]
    }

    /// How many neighbours each member of `fibre` has in `other`, along one edge of the quotient.
    fn fan(&self, fibre: Vertex, other: Vertex) -> u64 {
        1 << self.bits[other].saturating_sub(self.bits[fibre])
    }
}
