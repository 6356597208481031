//! A job's right answer, and what it means for a result to equal it.

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use phantom_format::columns::{Kind, Value as StoredValue};
use phantom_format::jobs::Id;
use serde::{Deserialize, Serialize};

use crate::filter::decimal;
use crate::graph::{Graph, Vertex};
use crate::partition;
use crate::value::{MICROSECONDS_PER_DAY, Value, compare_floats};

/// The promised accuracy of ranks and scores.
pub(crate) const RELATIVE_ERROR: f64 = 1e-6;

/// What a row of a result holds in one of the columns beside its id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cell {
    /// NULL.
    Null,
    /// A distance, a core number or any other count.
    Count(u64),
    /// A vertex, such as the one that names a component.
    Label(Id),
    /// A rank or a score.
    Real(f64),
    /// A date or a timestamp, in microseconds since 1970.
    Time(i64),
    /// True or false.
    Bool(bool),
    /// A decimal, with no zero at the end of its fraction.
    Decimal(String),
}

impl Cell {
    pub(crate) fn of_time(kind: Kind, time: i64) -> Self {
        match kind {
            Kind::Date => Self::Time(time.saturating_mul(MICROSECONDS_PER_DAY)),
            Kind::Timestamp => Self::Time(time),
            Kind::Bool => Self::Bool(time != 0),
            _ => Self::Count(time as u64),
        }
    }

    /// That of a value which a job may compute.
    pub(crate) fn of_value(value: &Value) -> Result<Self> {
        Ok(match *value {
            Value::Null => Self::Null,
            Value::Bool(truth) => Self::Bool(truth),
            Value::Int(integer) => Self::Count(integer as u64),
            Value::Float(real) => Self::Real(real),
            Value::Date(day) => Self::of_time(Kind::Date, day),
            Value::Time(time) | Value::Instant(time, _) => Self::Time(time),
            Value::Decimal(..) | Value::Exact(..) => {
                Self::Decimal(decimal(value)?.normalized().to_plain_string())
            }
            Value::Text(ref text) => Self::Label(Id::Text(text.escape_ascii().to_string())),
            _ => bail!("{value:?} is in no result"),
        })
    }

    /// A value of a stored result on a graph with integer ids, from a column that may name vertices.
    pub fn of_stored(value: StoredValue, kind: Kind, is_label: bool) -> Self {
        match value {
            StoredValue::Null => Self::Null,
            StoredValue::Int(id) if is_label => Self::Label(Id::Int(id)),
            StoredValue::Int(number) => Self::of_time(kind, number),
            StoredValue::Float(real) => Self::Real(real),
            StoredValue::String(digits) => Self::Decimal(String::from_utf8_lossy(digits).into()),
        }
    }
}

/// One column of an algorithm's output, by vertex.
#[derive(Serialize, Deserialize)]
pub(crate) enum Values {
    Counts(Vec<u32>),
    LargeCounts(Vec<u64>),
    Labels(Vec<Vertex>),
    LabelsOrNulls(Vec<Option<Vertex>>),
    /// Errors are relative to the value, or to `floor` where that is larger.
    Reals {
        values: Vec<f64>,
        floor: f64,
    },
    /// Each is NULL, or a float and the error that it may have.
    Bounded(Vec<Option<(f64, f64)>>),
    /// Any others will do that meet the conditions in [`partition`].
    Communities {
        labels: Vec<Vertex>,
        resolution: f64,
        /// The job's graph.
        links: partition::Links,
    },
    /// Integers, days or microseconds, as the kind says.
    Times(Kind, Vec<Option<i64>>),
    /// Aggregates, whose type is that of their values.
    Totals(Vec<Total>),
    /// The labels of communities. Those of a result must follow from its own communities and the `start`.
    Lasting {
        labels: Vec<i64>,
        start: Vec<Option<i64>>,
    },
}

/// What a result must hold for an aggregate.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Total {
    Exactly(Cell),
    /// A float, and the error that it may have.
    Near(f64, f64),
    /// Any of these, since it turns on how a float was rounded. The first is the likeliest.
    OneOf(Vec<Self>),
}

impl Total {
    pub fn cell(&self) -> Cell {
        match self {
            Self::Exactly(cell) => cell.clone(),
            Self::Near(value, _) => Cell::Real(*value),
            Self::OneOf(totals) => totals[0].cell(),
        }
    }

    pub fn accepts(&self, found: &Cell) -> bool {
        match (self, found) {
            (Self::OneOf(totals), _) => totals.iter().any(|total| total.accepts(found)),
            (&Self::Near(value, error), Cell::Real(found)) => is_near(*found, (value, error)),
            // A choice between booleans and integers gives integers, whichever it takes.
            (Self::Exactly(Cell::Bool(truth)), Cell::Count(found)) => *found == u64::from(*truth),
            _ => *found == self.cell(),
        }
    }
}

fn is_near(found: f64, (value, error): (f64, f64)) -> bool {
    compare_floats(found, value).is_eq() || value.is_finite() && (found - value).abs() <= error
}

/// The right answer to one job.
pub struct Answer<'g> {
    pub(crate) graph: &'g Graph,
    pub(crate) table: Table,
}

/// The rows of an answer, apart from their graph so that they can be archived.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Table {
    /// The columns beside `id`, with their names.
    pub columns: Vec<(String, Values)>,
    /// Which vertices have a row.
    pub present: Vec<bool>,
    /// Whether it has a row for each stored row instead. It then has no `id`, and all its columns are totals, by row.
    pub is_by_row: bool,
    pub iterations: Option<u64>,
    pub converged: Option<bool>,
}

impl Answer<'_> {
    /// How many iterations ran, if the job left that open.
    pub fn iterations(&self) -> Option<u64> {
        self.table.iterations
    }

    /// Whether the job reached its tolerance, if it has one.
    pub fn converged(&self) -> Option<bool> {
        self.table.converged
    }

    /// Every row, by ascending id.
    pub fn rows(&self) -> impl Iterator<Item = (Id, Vec<Cell>)> {
        let vertices = (0..self.table.present.len()).filter(|&vertex| self.table.present[vertex]);
        vertices.map(|vertex| (self.graph.ids()[vertex].clone(), self.cells(vertex)))
    }

    /// Checks that `rows`, in any order, are this answer: none missing, extra, repeated or wrong.
    pub fn check(&self, rows: impl IntoIterator<Item = (Id, Vec<Cell>)>) -> Result<()> {
        let mut unseen = self.table.present.clone();
        let communities = match &self.table.columns[..] {
            [(_, Values::Communities { labels, resolution, links }), (_, Values::Lasting { start, .. })] => {
                Some((labels, *resolution, links, start))
            }
            _ => None,
        };
        let mut found_labels = vec![0; communities.map_or(0, |_| unseen.len())];
        let mut found_lasting = vec![0; found_labels.len()];
        for chunk in &rows.into_iter().chunks(1024) {
            let (ids, cells): (Vec<_>, Vec<_>) = chunk.unzip();
            for ((id, found), vertex) in ids.iter().zip(cells).zip(self.graph.numbering.find_all(&ids)) {
                let vertex = vertex.with_context(|| format!("{id} is not a vertex"))?;
                ensure!(self.table.present[vertex], "vertex {id} should have no row");
                ensure!(std::mem::take(&mut unseen[vertex]), "vertex {id} has two rows");
                ensure!(
                    self.accepts(vertex, &found),
                    "vertex {id} has {found:?}, not {:?}",
                    self.cells(vertex)
                );
                if let (Some(_), [Cell::Label(id), Cell::Count(lasting)]) = (communities, &found[..]) {
                    found_lasting[vertex] = *lasting as i64;
                    found_labels[vertex] = self.find_label(id).expect("the row was accepted");
                }
            }
        }
        if let Some(vertex) = unseen.iter().position(|&unseen| unseen) {
            let missing = unseen.iter().filter(|&&unseen| unseen).count();
            bail!("{missing} rows are missing, the first for vertex {}", self.graph.ids()[vertex]);
        }
        let Some((labels, resolution, links, start)) = communities else { return Ok(()) };
        partition::check(self.graph, links, &self.table.present, &found_labels, labels, resolution)?;
        let vertices = || (0..unseen.len()).filter(|&vertex| self.table.present[vertex]);
        let lasting = partition::lasting_labels(vertices(), &found_labels, start)?;
        if let Some(v) = vertices().find(|&v| found_lasting[v] != lasting[v]) {
            bail!("vertex {} has the label {}, not {}", self.graph.ids()[v], found_lasting[v], lasting[v]);
        }
        Ok(())
    }

    /// The vertex that a label names, if that has a row.
    fn find_label(&self, id: &Id) -> Option<Vertex> {
        self.graph.numbering.find(id).filter(|&vertex| self.table.present[vertex])
    }

    fn cells(&self, vertex: Vertex) -> Vec<Cell> {
        self.table.columns.iter().map(|(_, values)| self.cell(values, vertex)).collect()
    }

    fn cell(&self, values: &Values, vertex: Vertex) -> Cell {
        let label = |label: Vertex| Cell::Label(self.graph.ids()[label].clone());
        match values {
            Values::Totals(totals) => totals[vertex].cell(),
            Values::Counts(counts) => Cell::Count(counts[vertex].into()),
            Values::LargeCounts(counts) => Cell::Count(counts[vertex]),
            Values::Lasting { labels, .. } => Cell::Count(labels[vertex] as u64),
            Values::Labels(labels) | Values::Communities { labels, .. } => label(labels[vertex]),
            Values::LabelsOrNulls(labels) => labels[vertex].map_or(Cell::Null, label),
            Values::Times(kind, times) => times[vertex].map_or(Cell::Null, |time| Cell::of_time(*kind, time)),
            Values::Reals { values, .. } => Cell::Real(values[vertex]),
            Values::Bounded(values) => values[vertex].map_or(Cell::Null, |(value, _)| Cell::Real(value)),
        }
    }

    /// Whether a row is right: within the promised error for reals, and equal otherwise.
    fn accepts(&self, vertex: Vertex, found: &[Cell]) -> bool {
        let is_right = |((_, values), found): (&(String, Values), &Cell)| match (values, found) {
            (Values::Reals { values, floor }, Cell::Real(found)) => {
                (found - values[vertex]).abs() <= RELATIVE_ERROR * values[vertex].max(*floor)
            }
            (Values::Bounded(values), Cell::Real(found)) => {
                values[vertex].is_some_and(|it| is_near(*found, it))
            }
            (Values::Totals(totals), _) => totals[vertex].accepts(found),
            (Values::Communities { .. }, Cell::Label(id)) => self.find_label(id).is_some(),
            (Values::Lasting { .. }, Cell::Count(_)) => true,
            _ => *found == self.cell(values, vertex),
        };
        found.len() == self.table.columns.len() && self.table.columns.iter().zip(found).all(is_right)
    }
}
