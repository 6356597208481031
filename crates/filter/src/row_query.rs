//! Evaluates an [`EdgeQuery`] on stored rows: which of them pass, and their weights or times.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use arrow_buffer::{BooleanBuffer, ScalarBuffer};
use phantom_format::columns::{Bitmap, Column, Field, Kind};
use phantom_format::jobs::{EdgeQuery, Measure, Number, Numbers, Purpose, Wanted};

use crate::cells;
use crate::computed::{Computed, Type};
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
    pub values: ScalarBuffer<u64>,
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

    /// Values of a column of integers, dates or timestamps, outside which no row passes.
    pub fn bounds_on(&self, column: &str) -> RangeInclusive<i64> {
        self.filter.as_ref().map_or(i64::MIN..=i64::MAX, |(_, filter)| filter.test.bounds_on(column))
    }

    /// Whether every row passes whose value in that column is within those [bounds](Self::bounds_on), given that a NULL counts as the least
    /// integer.
    pub fn passes_all_within_bounds(&self, column: &str) -> bool {
        let leaves_nulls_out = *self.bounds_on(column).start() > i64::MIN;
        let is_bounds =
            |(_, filter): &(_, Predicate)| leaves_nulls_out && filter.test.is_only_bounds_on(column);
        matches!(self.value, RowValue::None) && self.filter.as_ref().is_none_or(is_bounds)
    }

    /// The name of its time column, if it wants times.
    pub fn time(&self) -> Option<&str> {
        if let RowValue::Time(field) = &self.value { Some(&field.name) } else { None }
    }

    /// Whether some row could have a [`Flaw`], or make it fail.
    pub fn may_fail(&self) -> bool {
        let is_unsure =
            matches!(&self.value, RowValue::Weight(..) | RowValue::Time(Field { is_untyped: true, .. }));
        is_unsure || self.filter.iter().any(|(_, filter)| filter.may_fail())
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
            RowValue::None => Vec::new().into(),
            RowValue::Weight(text, recorder) => 'weights: {
                let computed = recorder
                    .compute(rows, &column)
                    .map_err(|error| error.in_measure(text))?
                    .widened(Type::Float);
                if let Some(weights) = flawless_weights(&computed) {
                    break 'weights weights;
                }
                let weights = cells::words(computed, Numbers::Floats);
                let is_good =
                    Bitmap::matching(&weights, |it| (0.0..f64::INFINITY).contains(&f64::from_bits(it)));
                let bad = Bitmap::from(passing.as_arrow() & &!is_good.as_arrow());
                if bad.count() > 0 {
                    let overflowed = Bitmap::matching(&weights, |it| Number(it) == Number::OVERFLOWED);
                    flawed.push((Flaw::WeightOverflows, bad.intersection(&overflowed)));
                    flawed.push((Flaw::BadWeight, (bad.as_arrow() & &!overflowed.as_arrow()).into()));
                    passing = passing.intersection(&is_good);
                }
                weights.into()
            }
            RowValue::Time(field) => {
                let column = column(&field.name);
                check_times(field, column)?;
                if let Some(nulls) = column.as_array().nulls() {
                    let known: BooleanBuffer = passing.as_arrow() & nulls.inner();
                    passing = known.into();
                }
                match column {
                    Column::Int(times) => times.values().inner().clone().into(),
                    Column::Timestamp(times) => times.values().inner().clone().into(),
                    Column::Date(days) => days.values().iter().map(|&day| i64::from(day) as u64).collect(),
                    // All are NULL, so none passes.
                    _ => vec![0; rows].into(),
                }
            }
        };
        Ok(RowAnswers { passing, values, flawed })
    }
}

/// The bits of some floats, without a copy, if all are finite and have no sign.
fn flawless_weights(floats: &Computed) -> Option<ScalarBuffer<u64>> {
    let Column::Float(values) = &floats.column else { return None };
    let bits = ScalarBuffer::<u64>::from(values.values().inner().clone());
    // One more than the greatest exponent carries into the sign.
    let signs = bits.iter().fold(0, |signs, &bits| signs | bits | bits.wrapping_add(1 << 52));
    (signs >> 63 == 0 && floats.column.null_count() == 0 && floats.overflowed.is_none()).then_some(bits)
}

/// The field that a job's `parameter` names, plainly or in SQL's quotes.
pub fn edge_field<'a>(text: &str, parameter: &str, fields: &'a [Field]) -> Result<&'a Field, String> {
    match (find(text, parameter, fields), parse(text)) {
        (Err(_), Ok(Expression::Operand(Operand::Column(name)))) => find(&name, parameter, fields),
        (found, _) => found,
    }
}

/// The field that a job's `time` names.
pub fn time_field<'a>(text: &str, fields: &'a [Field]) -> Result<&'a Field, String> {
    let field = edge_field(text, "time", fields)?;
    if !field.is_untyped && !matches!(field.kind, Kind::Int | Kind::Date | Kind::Timestamp) {
        return Err(format!(
            "`time` must be an integer, a date or a timestamp, and `{0}` is {1}; load it as one of those, as with \
             --type {0}=timestamp, or name another column",
            field.name, field.kind
        ));
    }
    Ok(field)
}

/// Fails if some rows of a [`time_field`] hold anything but times and NULLs, as those of an untyped one may.
pub fn check_times(field: &Field, column: &Column) -> Result<(), String> {
    match field.is_untyped && column.null_count() < column.len() {
        true => Err(format!("bad `time`: {}", Error::untyped(&field.name).0)),
        false => Ok(()),
    }
}

fn find<'a>(name: &str, parameter: &str, fields: &'a [Field]) -> Result<&'a Field, String> {
    let visible = || fields.iter().filter(|field| field.is_visible());
    visible().find(|field| field.name == name).ok_or_else(|| {
        let names = Vec::from_iter(visible().map(|field| field.name.as_str())).join(", ");
        format!(
            "there is no column `{name:.200}` for `{parameter}`: a row here has {names:.1000}; to keep an edge column, \
             load with --edge-columns, and to choose edges by their ends' columns, use `where`"
        )
    })
}
