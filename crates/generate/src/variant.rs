//! Variants of a graph's files that are closer to a real lake's: with amounts and times, with UUIDs, wide, or of a later night.
//!
//! The edge table is a window of some days, each of which has an equal run of rows. A later night has lost the first
//! days and gained as many. Meanwhile personal accounts are closed and opened: one takes another's place in the model, under
//! a new id, every [`ACCOUNT_DAYS`] days. The vertex table has those that are open on the last day.

use std::ops::Range;

use phantom_format::columns::{Column, Field, Kind};
use phantom_format::jobs::{Id, Job};
use phantom_tables::Error;

use crate::amounts::{DAYS, day_of, payment_columns, payment_fields};
use crate::fraud;
use crate::graph::{Graph, Shape};
use crate::payments::MERCHANT_ONE_IN;
use crate::random::{Random, Stream};
use crate::{Model, Spec, Table, properties, wide};

const ACCOUNT_DAYS: u64 = 300;
const LAST_NIGHT: u64 = 100_000;
const MOST_DAYS: u64 = 10_000;

/// How the files differ from the plain graph.
#[derive(Clone, Copy, Debug, Default)]
pub struct Variant {
    /// Edges have an `amount`, in whole cents around 40, and a time `ts`, in whole seconds.
    pub has_amounts: bool,
    /// Ids are UUIDs.
    pub has_uuids: bool,
    /// Vertices have 96 properties, which take about 1 kB together and are compressed with zstd.
    pub is_wide: bool,
    /// Which of consecutive nights it is, from 0. Without one, no account is ever closed.
    pub night: Option<u64>,
    /// How many days the rows cover, if not thirty.
    pub days: Option<u64>,
    /// Some payments are [fraud](crate::fraud). It needs amounts.
    pub has_fraud: bool,
}

impl Variant {
    pub(crate) fn check(self, spec: &Spec) -> Result<(), Error> {
        match self.night {
            Some(_) if spec.model != Model::Payments => {
                Err(Error::Options("--night is only for --model payments".into()))
            }
            _ if !(1..=MOST_DAYS).contains(&self.days()) => {
                Err(Error::Options(format!("--days must be from 1 to {MOST_DAYS}")))
            }
            Some(night) if night > LAST_NIGHT => {
                Err(Error::Options(format!("--night must be at most {LAST_NIGHT}")))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn fields(self, spec: &Spec, table: Table) -> Vec<Field> {
        let planted = (self.has_fraud && table == Table::Vertices).then(fraud::fields);
        [self.usual_fields(spec, table), planted.unwrap_or_default()].concat()
    }

    /// Some rows of a table, as a column for each of its [`fields`](Self::fields).
    pub(crate) fn columns(self, graph: &Graph, table: Table, rows: Range<u64>) -> Vec<Column> {
        let planted =
            (self.has_fraud && table == Table::Vertices).then(|| fraud::columns(graph, rows.clone()));
        [self.usual_columns(graph, table, rows), planted.unwrap_or_default()].concat()
    }

    fn usual_fields(self, spec: &Spec, table: Table) -> Vec<Field> {
        let id = |name| Field::new(name, if self.has_uuids { Kind::Text } else { Kind::Int });
        match table {
            Table::Vertices if self.is_wide => {
                [vec![id("id")], properties::fields(spec), wide::fields().collect()].concat()
            }
            Table::Vertices => [vec![id("id")], properties::fields(spec)].concat(),
            Table::Edges if self.has_amounts => [vec![id("src"), id("dst")], payment_fields()].concat(),
            Table::Edges => vec![id("src"), id("dst")],
        }
    }

    fn usual_columns(self, graph: &Graph, table: Table, rows: Range<u64>) -> Vec<Column> {
        if table == Table::Vertices {
            let ids = self.id_column(rows.clone().map(|vertex| self.id(graph, vertex, self.last_day())));
            let further = self.is_wide.then(|| wide::columns(graph.spec.seed, rows.clone()).collect());
            return [vec![ids], properties::columns(graph, rows), further.unwrap_or_default()].concat();
        }
        let edges = u128::from(graph.spec.edges);
        // Rows are numbered from the first night's first.
        let first_row = (u128::from(self.night.unwrap_or(0)) * edges).div_ceil(self.days().into()) as u64;
        let rows = first_row + rows.start..first_row + rows.end;
        let fraud = |row: u64| self.has_fraud.then(|| fraud::payment(graph, self.days(), row))?;
        let ends = |row: u64| {
            // The rings are planted anew whenever they leave the window.
            let place = row % graph.spec.edges;
            let is_planted = matches!(&graph.shape, Shape::Payments(payments) if payments.is_ring_row(place));
            let usual = graph.edge(if is_planted { place } else { row });
            let day = day_of(&graph.spec, self.days(), row);
            let (src, dst) = fraud(row).map_or(usual, |it| it.ends);
            (self.id(graph, src, day), self.id(graph, dst, day))
        };
        let (src, dst): (Vec<_>, Vec<_>) = rows.clone().map(ends).unzip();
        let mut columns = vec![self.id_column(src.into_iter()), self.id_column(dst.into_iter())];
        if self.has_amounts {
            columns.extend(payment_columns(&graph.spec, self.days(), rows, |row| Some(fraud(row)?.payment)));
        }
        columns
    }

    /// Gives the sources of `jobs` the ids that they have in these files.
    pub(crate) fn rename_sources(self, graph: &Graph, jobs: &mut [Job]) {
        let rename = |source: &Id| {
            let vertex = if let &Id::Int(id) = source { graph.vertex_with(id) } else { None };
            let id = self.id(graph, vertex.expect("a night's sources are vertices"), self.last_day());
            if self.has_uuids { Id::Text(uuid(id)) } else { Id::Int(id) }
        };
        for sources in jobs.iter_mut().filter_map(|job| job.sources.as_mut()) {
            *sources = sources.iter().map(rename).collect();
        }
    }

    fn days(self) -> u64 {
        self.days.unwrap_or(DAYS)
    }

    /// The days of its rows, counted from the first night's first.
    pub(crate) fn window(self) -> Range<u64> {
        let first = self.night.unwrap_or(0);
        first..first + self.days()
    }

    fn last_day(self) -> u64 {
        self.window().end - 1
    }

    /// The id of the account that is in a vertex's place on a day. Merchants, businesses and the accounts of schemes stay.
    fn id(self, graph: &Graph, vertex: u64, day: u64) -> i64 {
        let is_planted = || self.has_fraud && fraud::is_planted(graph, vertex);
        if self.night.is_none() || vertex < 2 * graph.vertices / MERCHANT_ONE_IN || is_planted() {
            return graph.id(vertex);
        }
        let age = Random::new(graph.spec.seed, Stream::Account, vertex).below(ACCOUNT_DAYS);
        graph.id(vertex + (age + day) / ACCOUNT_DAYS * graph.vertices)
    }

    fn id_column(self, ids: impl Iterator<Item = i64>) -> Column {
        if self.has_uuids { Column::texts(ids.map(uuid)) } else { Column::ints(ids.collect()) }
    }
}

/// Each half is a shuffle of all 64-bit numbers, so no two ids share one.
fn uuid(id: i64) -> String {
    let mut random = Random::new(0, Stream::Ids, id as u64);
    let digits = format!("{:016x}{:016x}", random.bits(), random.bits());
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}
