//! `rows`: a row for each passing row, with aggregates over its frames.
//!
//! A frame's rows are listed by its vertices and then by time, so each frame is a range of that list, which a `tree` folds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use phantom_format::columns::Kind;
use phantom_format::columns::windows::Census;
use rayon::prelude::*;
use serde::Deserialize;

use super::moments::Estimate;
use super::totals;
use super::tree::Tree;
use crate::answer::{Answer, Table, Total, Values};
use crate::filter::{Call, Expression, Outline, Row, Scope, Used};
use crate::subgraph::{Subgraph, passing_rows};
use crate::times::{NEVER, Time, TimeColumn};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    time: Option<String>,
    rows_where: Option<String>,
    keep: Option<Vec<String>>,
    frames: Option<BTreeMap<String, Frame>>,
    values: Option<BTreeMap<String, String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Frame {
    of: String,
    window: Option<u64>,
}

impl Frame {
    /// The vertices under which a row is listed, and those under which its own frame is.
    fn keys(&self, [src, dst, _]: Row) -> Result<[[usize; 2]; 2]> {
        Ok(match self.of.as_str() {
            "pair" => [[src, dst], [src, dst]],
            "reverse" => [[src, dst], [dst, src]],
            "src_out" => [[src; 2], [src; 2]],
            "src_in" => [[dst; 2], [src; 2]],
            "dst_out" => [[src; 2], [dst; 2]],
            "dst_in" => [[dst; 2], [dst; 2]],
            other => bail!("no frame is of {other:?}"),
        })
    }
}

pub fn solve<'g>(graph: &Subgraph<'g>, used: &Used, parameters: Parameters) -> Result<Answer<'g>> {
    let Parameters { time, rows_where, keep, frames, values } = parameters;
    let (keep, frames, values) =
        (keep.unwrap_or_default(), frames.unwrap_or_default(), values.unwrap_or_default());
    ensure!(frames.len() <= 8 && values.len() <= 32, "it has too many frames or values");
    ensure!(time.is_some() || frames.is_empty(), "`frames` need `time`");
    frames.values().try_for_each(|frame| frame.keys([0; 3]).map(drop))?;
    let time = time.map(|name| TimeColumn::named(graph, &name)).transpose()?;

    let passing = passing_rows(graph, |_, _| true)?;
    let condition =
        Expression::parse(graph.graph, used, rows_where.as_deref().unwrap_or("true"), Scope::RowAndEnds)?;
    let mut selected = Vec::new();
    for &row in &passing {
        selected.extend(condition.verdict(row)?.context("`rows_where` overflows")?.then_some(row));
    }

    let quoted = |name: String| (name.clone(), format!("\"{}\"", name.replace('"', "\"\"")));
    let texts =
        Vec::from_iter(["src".into(), "dst".into()].into_iter().chain(keep).map(quoted).chain(values));
    let names = BTreeSet::from_iter(texts.iter().map(|(name, _)| name.to_lowercase()));
    ensure!(names.len() == texts.len(), "two columns have one name");
    let of_call = |call: &Call| {
        let frame = call.frame.as_ref().and_then(|name| frames.get(name)).context("a call has no frame")?;
        fold(call, frame, time.as_ref().expect("there are frames"), &passing, &selected)
    };
    let column = |(name, text): (String, String)| {
        let (outline, calls) = Outline::with_frames(graph.graph, used, &text)?;
        let mut estimates: Vec<_> = calls.iter().map(of_call).try_collect()?;
        let totals = match outline.is_a_call() && !calls.is_empty() {
            true => estimates.remove(0).into_iter().map(|it| totals::total(it).ok()).collect(),
            false => totals::calculate(
                (graph.graph, used, Scope::RowAndEnds),
                &outline,
                &calls,
                &estimates,
                &selected,
            )?,
        };
        let totals: Option<Vec<Total>> = totals.into_iter().collect();
        Ok((name, Values::Totals(totals.with_context(|| format!("{text:?} overflows"))?)))
    };
    let columns = texts.into_iter().map(column).collect::<Result<_>>()?;
    Ok(Answer { graph: graph.graph, table: Table { columns, is_by_row: true, ..Table::default() } })
}

/// The value of a call for each of the `selected` rows.
fn fold(
    call: &Call,
    frame: &Frame,
    time: &TimeColumn,
    passing: &[Row],
    selected: &[Row],
) -> Result<Vec<Estimate>> {
    let mut listed = Vec::new();
    for &row in passing {
        if let Some(time) = time.of(row)? {
            listed.push(((frame.keys(row)?[0], time), row));
        }
    }
    listed.par_sort_unstable();
    if Census::is_needed(time.kind, frame.window.unwrap_or(0)) {
        let census = Census::of(time.kind, listed.iter().map(|&((_, time), _)| time as i64));
        census.check(time.kind).map_err(anyhow::Error::msg)?;
    }
    let terms =
        listed.par_iter().map(|&((_, time), row)| Ok((time, call.term(row)?))).collect::<Result<_>>()?;
    let tree = Tree::new(&call.function, terms)?;

    let unit = if time.kind == Kind::Timestamp { 1_000_000 } else { 1 };
    let span = frame.window.map_or(NEVER, |window| Time::from(window) * unit);
    let of_row = |&row: &Row| {
        let Some(time) = time.of(row)? else { return tree.fold(0..0) };
        let [_, key] = frame.keys(row)?;
        let position = |time: Time| listed.partition_point(|&(place, _)| place < (key, time));
        tree.fold(position(time - span)..position(time))
    };
    selected.par_iter().map(of_row).collect()
}
