//! `aggregate` and `summary`: SQL's aggregate functions, over a list of rows for each vertex.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use itertools::Itertools;
use phantom_format::jobs::Id;
use serde::Deserialize;

use super::totals;
use crate::answer::{Answer, Values};
use crate::filter::{Expression, Outline, Scope, Used, Width};
use crate::graph::Vertex;
use crate::rows::Passing;
use crate::subgraph::{Direction, Subgraph};
use crate::value::Value;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    values: BTreeMap<String, String>,
    #[serde(default)]
    direction: Direction,
    over: Option<Over>,
    sources: Option<Vec<Id>>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Over {
    Rows,
    Neighbours,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    by: String,
    values: BTreeMap<String, String>,
    #[serde(default)]
    one_row: bool,
}

pub fn aggregate<'g>(graph: &Subgraph<'g>, used: &Used, parameters: Aggregate) -> Result<Answer<'g>> {
    let chosen = graph.chosen(parameters.sources.as_deref())?;
    let passing = Passing::of(graph, &chosen, parameters.direction)?;
    let rows_of = |v: Vertex| {
        let mut rows = match parameters.direction {
            Direction::Both => [passing.at(v, true), passing.at(v, false)].concat(),
            direction => passing.at(v, direction == Direction::Out).to_vec(),
        };
        if parameters.over == Some(Over::Neighbours) {
            rows = rows.into_iter().unique_by(|&[_, other, _]| other).collect();
        }
        rows
    };
    let scope = if parameters.over == Some(Over::Neighbours) { Scope::Ends } else { Scope::RowAndEnds };
    for text in
        parameters.values.values().filter(|_| parameters.over == Some(Over::Rows) && graph.graph.lacks_rows())
    {
        let (_, calls) = Outline::of(graph.graph, used, text, scope)?;
        ensure!(calls.iter().all(|call| ["min", "max"].contains(&&*call.function)), "the rows are not kept");
    }
    let vertices = graph.selected.len();
    let groups = || (0..vertices).map(|v| chosen[v].then_some(v));
    let column = |text: &str| totals::column((graph.graph, used, scope), text, vertices, rows_of, groups());
    Ok(super::answer(graph, groups().flatten(), columns(&parameters.values, column)?))
}

/// The vertex column that a job names, with or without quotes.
pub fn column_named<'a>(graph: &Subgraph<'a>, used: &'a Used, name: &str) -> Result<Expression<'a>> {
    let parse = |text: &str| Expression::parse(graph.graph, used, text, Scope::Vertex);
    parse(&format!("\"{}\"", name.replace('"', "\"\""))).or_else(|_| parse(name))
}

pub fn summary<'g>(graph: &Subgraph<'g>, used: &Used, parameters: Summary) -> Result<Answer<'g>> {
    let by = column_named(graph, used, &parameters.by)?;
    ensure!(!matches!(by.width(), Some(Width::Single | Width::Double)), "`by` is a float");
    let mut keyed: Vec<_> = graph.vertices().map(|v| Ok((by.value([v; 3])?, v))).collect::<Result<_>>()?;
    keyed.retain(|(key, _)| *key != Value::Null);
    let order = |a: &Value, b: &Value| a.compare(b).ok().flatten().unwrap_or(Ordering::Equal);
    keyed.sort_by(|(a, _), (b, _)| order(a, b));
    // Vertices are numbered in the order of their ids, and the sort is stable, so a group begins with its smallest.
    let groups = keyed
        .chunk_by(|(a, _), (b, _)| order(a, b).is_eq())
        .map(|group| group.iter().map(|&(_, v)| v).collect_vec());
    let groups = groups.collect_vec();

    let mut group_of = graph.array(None);
    for (number, group) in groups.iter().enumerate() {
        group.iter().for_each(|&v| group_of[v] = Some(number));
    }
    let rows_of = |group: usize| groups[group].iter().map(|&v| [v; 3]).collect();
    let column = |text: &str| {
        totals::column(
            (graph.graph, used, Scope::Vertex),
            text,
            groups.len(),
            rows_of,
            group_of.iter().copied(),
        )
    };
    let rows = groups.iter().flat_map(|group| if parameters.one_row { &group[..1] } else { group }).copied();
    Ok(super::answer(graph, rows, columns(&parameters.values, column)?))
}

fn columns(
    values: &BTreeMap<String, String>,
    column: impl Fn(&str) -> Result<Values>,
) -> Result<Vec<(String, Values)>> {
    ensure!((1..=32).contains(&values.len()) && !values.contains_key("id"), "`values` has the wrong names");
    values.iter().map(|(name, text)| Ok((name.clone(), column(text)?))).collect()
}
