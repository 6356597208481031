//! `aggregate` and `summary`: SQL's aggregate functions, over a list of rows for each vertex.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use phantom_format::columns::Kind;
use rayon::prelude::*;
use serde::Deserialize;

use crate::answer::{Answer, Values};
use crate::filter::{Expression, Row, Scope, Width, double};
use crate::graph::Vertex;
use crate::rows::Passing;
use crate::subgraph::{Direction, Subgraph};
use crate::uses::Used;
use crate::value::{Value, compare_floats};

/// The promised error of a sum, relative to the sum of its terms' sizes.
pub(super) const SUM_ERROR: f64 = 1e-9;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    values: BTreeMap<String, String>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    over: Over,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Over {
    #[default]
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
    let passing = Passing::of(graph)?;
    let rows_of = |v: Vertex| {
        let mut rows = match parameters.direction {
            Direction::Both => [passing.at(v, true), passing.at(v, false)].concat(),
            direction => passing.at(v, direction == Direction::Out).to_vec(),
        };
        if parameters.over == Over::Neighbours {
            rows = rows.into_iter().unique_by(|&[_, other, _]| other).collect();
        }
        rows
    };
    let scope = if parameters.over == Over::Rows { Scope::RowAndEnds } else { Scope::Ends };
    let calls = parse_calls(graph, used, &parameters.values, scope)?;
    let column = |call: &Call| {
        let results = (0..graph.selected.len()).into_par_iter().map(|v| call.apply(rows_of(v)));
        Ok((call.name.clone(), Call::column(results.collect::<Result<_>>()?)))
    };
    Ok(super::answer(graph, graph.vertices(), calls.iter().map(column).collect::<Result<Vec<_>>>()?))
}

pub fn summary<'g>(graph: &Subgraph<'g>, used: &Used, parameters: Summary) -> Result<Answer<'g>> {
    let parse = |text: &str| Expression::parse(graph.graph, used, text, Scope::Vertex);
    let by =
        parse(&format!("\"{}\"", parameters.by.replace('"', "\"\""))).or_else(|_| parse(&parameters.by))?;
    ensure!(!matches!(by.width(), Some(Width::Decimal | Width::Single | Width::Double)), "`by` is a float");
    let mut keyed: Vec<_> = graph.vertices().map(|v| Ok((by.value([v; 3])?, v))).collect::<Result<_>>()?;
    keyed.retain(|(key, _)| *key != Value::Null);
    keyed.sort_by(|(a, _), (b, _)| a.compare(b).ok().flatten().unwrap_or(Ordering::Equal));
    // Vertices are numbered in the order of their ids, and the sort is stable, so a group begins with its smallest.
    let groups =
        keyed.chunk_by(|(a, _), (b, _)| a == b).map(|group| group.iter().map(|&(_, v)| v).collect_vec());
    let groups = groups.collect_vec();

    let column = |call: &Call| {
        let mut results = graph.array(None);
        for group in &groups {
            let result = call.apply(group.iter().map(|&v| [v; 3]).collect())?;
            group.iter().for_each(|&v| results[v] = result);
        }
        Ok((call.name.clone(), Call::column(results)))
    };
    let calls = parse_calls(graph, used, &parameters.values, Scope::Vertex)?;
    let rows = groups.iter().flat_map(|group| if parameters.one_row { &group[..1] } else { group }).copied();
    Ok(super::answer(graph, rows, calls.iter().map(column).collect::<Result<Vec<_>>>()?))
}

/// One output column.
struct Call<'g> {
    name: String,
    function: String,
    argument: Expression<'g>,
}

/// A value that is not NULL.
#[derive(Clone, Copy)]
enum Total {
    Integer(i64),
    /// A float, and the error that it may have.
    Bounded(f64, f64),
}

fn parse_calls<'g>(
    graph: &Subgraph<'g>,
    used: &'g Used,
    values: &BTreeMap<String, String>,
    scope: Scope,
) -> Result<Vec<Call<'g>>> {
    ensure!((1..=32).contains(&values.len()) && !values.contains_key("id"), "`values` has the wrong names");
    let parse = |(name, text): (&String, &String)| {
        let call = text.trim_end().strip_suffix(')').and_then(|text| text.split_once('('));
        let (function, argument) = call.with_context(|| format!("{text:?} calls no function"))?;
        let function = function.trim().to_lowercase();
        ensure!(
            ["count", "sum", "avg", "min", "max"].contains(&function.as_str()),
            "there is no function {function:?}"
        );
        let argument = if function == "count" && argument.trim() == "*" { "1" } else { argument };
        Ok(Call {
            name: name.clone(),
            function,
            argument: Expression::parse(graph.graph, used, argument, scope)?,
        })
    };
    values.iter().map(parse).collect()
}

impl Call<'_> {
    fn apply(&self, rows: Vec<Row>) -> Result<Option<Total>> {
        let mut values: Vec<Value> = rows.into_iter().map(|row| self.argument.value(row)).try_collect()?;
        values.retain(|value| *value != Value::Null);
        ensure!(!values.contains(&Value::Overflow), "`{}` overflows", self.name);
        let count = values.len() as f64;
        if self.function == "count" {
            return Ok(Some(Total::Integer(values.len() as i64)));
        }
        let integer = |value: &Value| match *value {
            Value::Bool(truth) => Some(i64::from(truth)),
            Value::Int(integer) => Some(integer),
            _ => None,
        };
        match (self.function.as_str(), values.iter().map(integer).collect::<Option<Vec<_>>>()) {
            ("min", Some(integers)) => return Ok(integers.into_iter().min().map(Total::Integer)),
            ("max", Some(integers)) => return Ok(integers.into_iter().max().map(Total::Integer)),
            _ => {}
        }
        let numbers: Vec<f64> = values.iter().map(double).try_collect()?;
        // Adding in a balanced tree keeps the reference's own error far below the promise.
        let sum = numbers.iter().copied().tree_reduce(|a, b| a + b);
        let error = SUM_ERROR * numbers.iter().map(|number| number.abs()).sum::<f64>();
        let bounded = match self.function.as_str() {
            "sum" => sum.map(|sum| (sum, error)),
            "avg" => sum.map(|sum| (sum / count, error / count)),
            "min" => numbers.into_iter().min_by(|a, b| compare_floats(*a, *b)).map(|least| (least, 0.0)),
            "max" => numbers.into_iter().max_by(|a, b| compare_floats(*a, *b)).map(|most| (most, 0.0)),
            other => bail!("there is no function {other:?}"),
        };
        Ok(bounded.map(|(float, error)| Total::Bounded(float, error)))
    }

    fn column(results: Vec<Option<Total>>) -> Values {
        let integer = |total| if let Total::Integer(integer) = total { Some(integer) } else { None };
        let bounded =
            |total| if let Total::Bounded(float, error) = total { Some((float, error)) } else { None };
        match results.iter().flatten().next() {
            Some(Total::Integer(_)) => {
                Values::Times(Kind::Int, results.iter().map(|it| it.and_then(integer)).collect())
            }
            Some(Total::Bounded(..)) => {
                Values::Bounded(results.iter().map(|it| it.and_then(bounded)).collect())
            }
            None => Values::Nulls,
        }
    }
}
