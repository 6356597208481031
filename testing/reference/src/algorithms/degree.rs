//! Degrees, by counting.

use anyhow::{Result, ensure};
use itertools::Itertools;
use phantom_format::columns::Kind;
use phantom_format::jobs::Id;
use serde::Deserialize;

use super::{moments, totals};
use crate::answer::{Answer, Cell, Total, Values};
use crate::filter::{Expression, Row, Scope, Used, double};
use crate::rows::Passing;
use crate::subgraph::{Direction, Subgraph};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    weight: Option<String>,
    sources: Option<Vec<Id>>,
}

pub fn solve<'g>(graph: &Subgraph<'g>, Parameters { weight, sources }: Parameters) -> Result<Answer<'g>> {
    ensure!(weight.is_none() || !graph.graph.lacks_rows(), "the rows are not kept");
    if graph.graph.edge_columns.is_empty()
        && weight.is_none()
        && graph.edge_where.is_none()
        && sources.is_none()
    {
        return Ok(of_simple_graph(graph));
    }
    let chosen = graph.chosen(sources.as_deref())?;
    let passing = Passing::of(graph, &chosen, Direction::Both)?;
    let count = |is_source, count: fn(&[Row]) -> usize| {
        Values::LargeCounts(graph.map(0, |v| count(passing.at(v, is_source)) as u64))
    };
    let neighbours = |rows: &[Row]| {
        rows.iter().filter(|[own, other, _]| own != other).unique_by(|[_, other, _]| *other).count()
    };
    let mut columns = vec![
        ("in_degree", count(false, neighbours)),
        ("out_degree", count(true, neighbours)),
        ("in_rows", if_rows_are_kept(graph, count(false, <[Row]>::len))),
        ("out_rows", if_rows_are_kept(graph, count(true, <[Row]>::len))),
    ];
    let unused = Used::default();
    if let Some(weight) = weight
        .map(|text| Expression::parse(graph.graph, &unused, &text, Scope::Row).map(Expression::summed))
        .transpose()?
    {
        let weigh = |&row: &Row| {
            let value = weight.value(row)?;
            let weight = double(&value)?;
            ensure!(weight >= 0.0 && weight.is_finite(), "a row weighs {weight}");
            Ok(value)
        };
        let zero = totals::zero(weight.width())?;
        for (name, is_source) in [("in_sum", false), ("out_sum", true)] {
            let sum = |v| {
                let weights = passing.at(v, is_source).iter().map(weigh).chain([Ok(zero.clone())]);
                totals::total(moments::apply("sum", &weights.collect::<Result<Vec<_>>>()?)?)
            };
            columns.push((name, Values::Totals((0..graph.selected.len()).map(sum).try_collect()?)));
        }
    }
    Ok(super::answer(graph, graph.vertices().filter(|&v| chosen[v]), columns))
}

fn if_rows_are_kept(graph: &Subgraph, counts: Values) -> Values {
    // The part of a graph that was not read may have had repeats.
    let may_lack_rows = graph.graph.is_partial && graph.graph.edge_columns.is_empty();
    let either = |count| Total::OneOf([Cell::Count(count), Cell::Null].map(Total::Exactly).into());
    match counts {
        _ if graph.graph.lacks_rows() => Values::Times(Kind::Int, graph.array(None)),
        Values::Counts(counts) if may_lack_rows => {
            Values::Totals(counts.into_iter().map_into().map(either).collect())
        }
        Values::LargeCounts(counts) if may_lack_rows => {
            Values::Totals(counts.into_iter().map(either).collect())
        }
        counts => counts,
    }
}

fn of_simple_graph<'g>(graph: &Subgraph<'g>) -> Answer<'g> {
    let mut incoming = graph.array(0);
    let mut outgoing = graph.array(0);
    for v in graph.vertices() {
        for w in graph.successors(v) {
            outgoing[v] += 1;
            incoming[w] += 1;
        }
    }
    let columns = [
        ("in_degree", Values::Counts(incoming.clone())),
        ("out_degree", Values::Counts(outgoing.clone())),
        ("in_rows", if_rows_are_kept(graph, Values::Counts(incoming))),
        ("out_rows", if_rows_are_kept(graph, Values::Counts(outgoing))),
    ];
    super::answer(graph, graph.vertices(), columns)
}
