//! Evaluates an [`EdgeQuery`] on stored rows: which of them pass, and their weights or times.

use std::collections::BTreeSet;

use arrow_buffer::BooleanBuffer;
use phantom_format::columns::{Bitmap, Column, Field, Kind};
use phantom_format::jobs::{EdgeQuery, Measure, Number, Purpose, Wanted};

use crate::error::Error;
use crate::expression::Expression;
use crate::operand::Operand;
use crate::parse::parse;
use crate::quantity::{Quantity, Recorder};
use crate::{Filter, Predicate, Verdicts};

/// An [`EdgeQuery`] that is ready for the rows of one snapshot.
pub struct RowQuery {
    filter: Option<(String, Predicate)>,
    value: RowValue,
    columns: BTreeSet<String>,
}

enum RowValue {
    None,
    Weight(String, Recorder),
    Time(Field),
}

/// What a [`RowQuery`] says of some rows.
pub struct RowAnswers {
    /// Those that pass, and have a value if one is wanted.
    pub passing: Bitmap,
    /// For each row, the bits of its weight or its time. It is empty if neither is wanted.
    pub values: Vec<u64>,
    /// The rows that fail the job if both their ends are in its graph.
    pub flawed: Vec<(Flaw, Bitmap)>,
}

/// What is wrong with a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// An overflow leaves it in doubt whether the row passes.
    FilterOverflows,
    /// The arithmetic of its weight overflows.
    WeightOverflows,
    /// Its weight is NULL, negative or not finite.
    BadWeight,
}

impl Flaw {
    /// In the order of their numbers.
    pub const ALL: [Self; 3] = [Self::FilterOverflows, Self::WeightOverflows, Self::BadWeight];

    /// The message for a row with these ends.
    pub fn describe(self, src: impl std::fmt::Display, dst: impl std::fmt::Display) -> String {
        const OVERFLOWS: &str = "overflows; multiply an operand by 1e0 to compute with floats";
        let (field, complaint) = match self {
            Self::FilterOverflows => ("edge_where", OVERFLOWS),
            Self::WeightOverflows => ("weight", OVERFLOWS),
            Self::BadWeight => {
                ("weight", "is NULL, negative or not finite; leave such rows out with `edge_where`")
            }
        };
        format!("the `{field}` of a row from {src} to {dst} {complaint}")
    }
}

impl RowQuery {
    /// Checks a query against the `fields` of a row, `src` and `dst` among them. A failure is in words for the job's user.
    pub fn bind(query: &EdgeQuery, fields: &[Field]) -> Result<Self, String> {
        let mut columns = BTreeSet::new();
        let mut filter = None;
        if let Some(text) = &query.filter {
            let parsed = Filter::parse(text).map_err(|error| error.in_measure(text))?;
            parsed.columns().into_iter().try_for_each(|name| find(name, "edge_where", fields).map(drop))?;
            columns.extend(parsed.columns_in(fields));
            filter = Some((text.clone(), parsed.bind(fields).map_err(|error| error.in_measure(text))?));
        }
        let value = match &query.wanted {
            Wanted::Presence => RowValue::None,
            Wanted::Sum(text) | Wanted::Least(text) => {
                let describe = |error: Error| error.in_measure(text);
                let measure =
                    Measure { text: text.clone(), is_of_edges: false, purpose: Purpose::Number, rows: None };
                let quantity = Quantity::parse(&measure).map_err(describe)?;
                quantity.columns().into_iter().try_for_each(|name| find(name, "weight", fields).map(drop))?;
                columns.extend(quantity.columns_in(fields));
                RowValue::Weight(text.clone(), quantity.bind(fields, &[]).map_err(describe)?)
            }
            Wanted::Times(text) => {
                let field = time_field(text, fields)?;
                columns.insert(field.name.clone());
                RowValue::Time(field.clone())
            }
        };
        Ok(Self { filter, value, columns })
    }

    /// The columns that it reads.
    pub fn columns(&self) -> &BTreeSet<String> {
        &self.columns
    }

    /// What its values are.
    pub fn kind(&self) -> Kind {
        match &self.value {
            RowValue::None => Kind::Bool,
            RowValue::Weight(..) => Kind::Float,
            RowValue::Time(field) if field.is_untyped => Kind::Int,
            RowValue::Time(field) => field.kind,
        }
    }

    /// Evaluates it on so many rows. `column` gives each of its [columns](Self::columns).
    pub fn evaluate<'a>(
        &self,
        rows: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<RowAnswers, String> {
        let Verdicts { mut passing, overflowed } = match &self.filter {
            Some((text, filter)) => filter.verdicts(rows, &column).map_err(|error| error.in_measure(text))?,
            None => Verdicts { passing: Bitmap::ones(rows), overflowed: None },
        };
        let mut flawed = Vec::from_iter(overflowed.map(|rows| (Flaw::FilterOverflows, rows)));
        let values = match &self.value {
            RowValue::None => Vec::new(),
            RowValue::Weight(text, recorder) => {
                let mut measured = recorder.blank(rows);
                let recorded = recorder.record(&Vec::from_iter(0..rows as u32), &column, &mut measured);
                recorded.map_err(|error| error.in_measure(text))?;
                let [weights, _] = measured.words;
                let is_good =
                    Bitmap::matching(&weights, |it| (0.0..f64::INFINITY).contains(&f64::from_bits(it)));
                let bad = Bitmap::from(passing.as_arrow() & &!is_good.as_arrow());
                if bad.count() > 0 {
                    let overflowed = Bitmap::matching(&weights, |it| Number(it) == Number::OVERFLOWED);
                    flawed.push((Flaw::WeightOverflows, bad.intersection(&overflowed)));
                    flawed.push((Flaw::BadWeight, (bad.as_arrow() & &!overflowed.as_arrow()).into()));
                    passing = passing.intersection(&is_good);
                }
                weights
            }
            RowValue::Time(field) => {
                let column = column(&field.name);
                if let Some(nulls) = column.as_array().nulls() {
                    let known: BooleanBuffer = passing.as_arrow() & nulls.inner();
                    passing = known.into();
                }
                match column {
                    Column::Int(times) => times.values().iter().map(|&time| time as u64).collect(),
                    Column::Timestamp(times) => times.values().iter().map(|&time| time as u64).collect(),
                    Column::Date(days) => days.values().iter().map(|&day| i64::from(day) as u64).collect(),
                    _ => vec![0; rows],
                }
            }
        };
        Ok(RowAnswers { passing, values, flawed })
    }
}

/// The field that a job's `time` names, plainly or in SQL's quotes.
pub fn time_field<'a>(text: &str, fields: &'a [Field]) -> Result<&'a Field, String> {
    let field = match (find(text, "time", fields), parse(text)) {
        (Err(_), Ok(Expression::Operand(Operand::Column(name)))) => find(&name, "time", fields)?,
        (found, _) => found?,
    };
    if !field.is_untyped && !matches!(field.kind, Kind::Int | Kind::Date | Kind::Timestamp) {
        return Err(format!(
            "`time` must be an integer, a date or a timestamp, and `{}` is {}; load it as one of those, or name \
             another column",
            field.name, field.kind
        ));
    }
    Ok(field)
}

fn find<'a>(name: &str, parameter: &str, fields: &'a [Field]) -> Result<&'a Field, String> {
    let visible = || fields.iter().filter(|field| field.is_visible());
    visible().find(|field| field.name == name).ok_or_else(|| {
        let names = Vec::from_iter(visible().map(|field| field.name.as_str())).join(", ");
        format!(
            "there is no column `{name:.200}` for `{parameter}`: a row here has {names:.1000}; to keep an edge column, \
             load with --edge-columns"
        )
    })
}
