//! The passing rows of a job that has a `time`, at each vertex and in order of time.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use phantom_format::columns::Kind;
use rayon::prelude::*;

use crate::filter::{Expression, Row, Scope, Used};
use crate::graph::Vertex;
use crate::subgraph::{Subgraph, passing_rows};
use crate::value::Value;

/// It is wider than any column, so that there is a time before all and one after all, and no sum overflows.
pub(crate) type Time = i128;
pub(crate) const NEVER: Time = 1 << 100;

/// The column that a job's `time` names.
pub(crate) struct TimeColumn<'g> {
    column: Expression<'g>,
    pub kind: Kind,
}

impl<'g> TimeColumn<'g> {
    pub fn named(graph: &Subgraph<'g>, name: &str) -> Result<Self> {
        static UNUSED: Used = Used { columns: BTreeMap::new(), from_text: BTreeMap::new() };
        let column = match graph.graph.edge_columns.get(name) {
            Some(column) => Expression::OfRow(Expression::Property(column).into()),
            None => Expression::parse(graph.graph, &UNUSED, name, Scope::Row)?,
        };
        let kind = match &column {
            Expression::OfRow(inner) if let Expression::Property(column) = **inner => column.time_kind()?,
            Expression::End(..) => Kind::Int,
            _ => bail!("`time` is no column of times"),
        };
        Ok(Self { column, kind })
    }

    /// A row's time in the column's units, unless it is NULL.
    pub fn of(&self, row: Row) -> Result<Option<Time>> {
        match self.column.value(row)? {
            Value::Null => Ok(None),
            Value::Date(time) | Value::Time(time) | Value::Int(time) => Ok(Some(time.into())),
            other => bail!("{other:?} is no time"),
        }
    }
}

/// For each vertex, the time and the other end of each of its rows, ascending.
pub(crate) struct Timetable(Vec<Vec<(Time, Vertex)>>);

impl Timetable {
    /// That of the rows that leave, and that of the rows that arrive, in which time runs backwards: each time is negated. Times are
    /// in the units of their column, whose kind comes last.
    pub fn both_ways(graph: &Subgraph, column: &str) -> Result<(Self, Self, Kind)> {
        let column = TimeColumn::named(graph, column)?;
        let mut tables = [(); 2].map(|()| graph.array(Vec::new()));
        for row @ [src, dst, _] in passing_rows(graph, |_, _| true)? {
            let Some(time) = column.of(row)? else { continue };
            tables[0][src].push((time, dst));
            tables[1][dst].push((-time, src));
        }
        tables.par_iter_mut().flatten().for_each(|rows| rows.sort_unstable());
        let [leaving, arriving] = tables.map(Self);
        Ok((leaving, arriving, column.kind))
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
