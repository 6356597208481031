//! The passing rows of a job that has a `time`, at each vertex and in order of time.

use anyhow::{Result, bail};
use phantom_format::columns::Kind;
use rayon::prelude::*;

use crate::filter::{Expression, Scope};
use crate::graph::Vertex;
use crate::rows::passing_rows;
use crate::subgraph::Subgraph;
use crate::uses::Used;
use crate::value::Value;

/// It is wider than any column, so that there is a time before all and one after all, and no sum overflows.
pub(crate) type Time = i128;
pub(crate) const NEVER: Time = 1 << 100;

/// For each vertex, the time and the other end of each of its rows, ascending.
pub(crate) struct Timetable(Vec<Vec<(Time, Vertex)>>);

impl Timetable {
    /// That of the rows that leave, and that of the rows that arrive, in which time runs backwards: each time is negated. Times are
    /// in the units of their column, whose kind comes last.
    pub fn both_ways(graph: &Subgraph, column: &str) -> Result<(Self, Self, Kind)> {
        let columns = &graph.graph.edge_columns;
        let unused = Used::default();
        let column = match (columns.get(column), Expression::parse(graph.graph, &unused, column, Scope::Row))
        {
            (Some(column), _) => Expression::OfRow(Expression::Property(column).into()),
            (None, parsed) => parsed?,
        };
        let kind = match &column {
            Expression::OfRow(inner) if let Expression::Property(column) = **inner => column.time_kind()?,
            Expression::End(..) => Kind::Int,
            _ => bail!("`time` is no column of times"),
        };
        let mut tables = [(); 2].map(|()| graph.array(Vec::new()));
        for row @ [src, dst, _] in passing_rows(graph)? {
            let time = Time::from(match column.value(row)? {
                Value::Null => continue,
                Value::Date(time) | Value::Time(time) | Value::Int(time) => time,
                other => bail!("{other:?} is no time"),
            });
            tables[0][src].push((time, dst));
            tables[1][dst].push((-time, src));
        }
        tables.par_iter_mut().flatten().for_each(|rows| rows.sort_unstable());
        let [leaving, arriving] = tables.map(Self);
        Ok((leaving, arriving, kind))
    }

    /// The same for a job without a `time`: each edge is one row at time 0.
    pub fn without_times(graph: &Subgraph) -> (Self, Self, Kind) {
        let all = 0..graph.selected.len();
        let leaving = all.clone().map(|v| graph.successors(v).map(|w| (0, w)).collect()).collect();
        let arriving = all.map(|v| graph.predecessors(v).map(|w| (0, w)).collect()).collect();
        (Self(leaving), Self(arriving), Kind::Int)
    }

    /// A vertex's rows from the `first` time to the `last`.
    pub fn between(&self, vertex: Vertex, first: Time, last: Time) -> impl Iterator<Item = (Time, Vertex)> {
        let rows = &self.0[vertex];
        rows[rows.partition_point(|&(time, _)| time < first)..]
            .iter()
            .copied()
            .take_while(move |&(time, _)| time <= last)
    }
}
