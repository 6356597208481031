//! SQL expressions over columns: a job's `where`, a load's `--edge-where`, and what aggregates add up.
//!
//! The language is `+ - * / %`, intervals, some functions, `CASE`, comparisons, `AND`, `OR`, `NOT`, `IN`, `BETWEEN`,
//! `IS [NOT] NULL | TRUE | FALSE` and boolean columns, under SQL's three-valued logic: a row is selected only where the
//! filter is true.
//! Integers, `decimals` and floats compare exactly, text compares by bytes, and NaN is above every number, as in
//! PostgreSQL, DuckDB and Spark. A quoted ISO 8601 string compares with a date or a timestamp.
//!
//! Text becomes an `expression` through `tokens`, `operand`, `intervals` and `parse`. For a [`Filter`], `bind` checks that against a
//! table's fields and makes a [`Predicate`], in which every literal has been converted to its column's type (`scalar`,
//! `exact`, `members`), and all arithmetic is a `formula` for one more column (`functions`, on `computed` values, `times` and `choices`). `evaluate` finds its
//! `outcomes` on Arrow arrays, and `text_dates`, `text_numbers`, `categories` and `uuids` stop it where letters would mislead. A [`Quantity`] is an
//! expression whose value is wanted, perhaps from both ends of an edge, and a [`Calculation`] is one over aggregates of those.
//! A [`RowValue`] reads both aggregates and columns.
//!
//! ```
//! # use phantom_format::columns::{Column, Field, Kind};
//! let risk = Column::floats(vec![0.1, 0.9, 0.5]);
//! let filter = phantom_filter::Filter::parse("risk >= 0.5")?;
//! let predicate = filter.bind(&[Field::new("risk", Kind::Float)])?;
//! assert!(predicate.select(3, |_| &risk)?.iter().eq([1, 2]));
//! # Ok::<(), phantom_filter::Error>(())
//! ```

mod aggregates;
mod bind;
mod bounds;
mod calls;
mod categories;
mod cells;
mod choices;
mod comparison;
mod computed;
mod decimals;
mod edge_texts;
mod error;
mod evaluate;
mod exact;
mod expression;
mod fixed;
mod formula;
mod functions;
mod giving_way;
mod intervals;
mod members;
mod names;
mod operand;
mod outcomes;
mod padding;
mod parse;
mod quantity;
mod residual;
mod row_query;
mod row_value;
mod scalar;
mod terms;
mod text_dates;
mod text_numbers;
mod times;
mod tokens;
mod units;
mod uuids;

use std::collections::BTreeSet;

use phantom_format::columns::{Bitmap, Column, Field};

pub use calls::{Calculation, Call};
pub use error::Error;
pub use names::names_in;
pub use padding::trimmed_column;
pub use quantity::{Combiner, Quantity, Recorder};
pub use row_query::{Flaw, RowAnswers, RowQuery, check_times, edge_field, time_field};
pub use row_value::{BoundValue, RowValue};

/// A parsed filter, which knows nothing yet of any table.
#[derive(Clone, Debug)]
pub struct Filter(expression::Expression);

impl Filter {
    /// Parses `text`, in time and memory that are proportional to its length, and in bounded stack.
    pub fn parse(text: &str) -> Result<Self, Error> {
        parse::parse(text).map(Self)
    }

    /// The columns that the filter reads, sorted, each once. A qualified name is spelled `job.column`.
    pub fn columns(&self) -> Vec<&str> {
        self.0.columns().into_iter().collect()
    }

    /// The columns that it reads in a table with these `fields`: [those that it names](Self::columns), and the digits
    /// of the decimals among them.
    pub fn columns_in(&self, fields: &[Field]) -> BTreeSet<String> {
        expression::with_digits(&self.0.columns(), fields)
    }

    /// Whether it asks if a column is NULL, with `IS` or `coalesce`, and so may keep a row that has no value there.
    pub fn asks_for_null(&self, column: &str) -> bool {
        self.0.asks_for_null(column)
    }

    /// A filter that reads only these `fields`, and keeps every row that this one may, whatever its other columns hold.
    pub fn implied_on(&self, fields: &[Field]) -> Self {
        Self(self.0.relaxed(fields, true))
    }

    /// Checks that every column named is among `fields`, and is compared with something of its own kind.
    pub fn check(&self, fields: &[Field]) -> Result<(), Error> {
        self.bind(fields).map(drop)
    }

    /// [Checks](Self::check) the filter, and prepares it for tables that have these `fields`.
    pub fn bind(&self, fields: &[Field]) -> Result<Predicate, Error> {
        units::refuse_ticks(&self.0, fields)?;
        let (test, untyped) = bind::or_untyped_as_null(&self.0, fields, |it| bind::bind(it, fields))?;
        Ok(Predicate { test, untyped })
    }
}

/// A filter that is ready to run on any number of chunks of one table.
#[derive(Debug)]
pub struct Predicate {
    test: bind::Test,
    /// The columns that were bound as NULLs.
    untyped: Vec<String>,
}

/// What a filter says of some rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdicts {
    /// Those for which it is true.
    pub passing: Bitmap,
    /// Any others for which it might be, had its arithmetic not overflowed. Whoever needs one of them must fail.
    pub overflowed: Option<Bitmap>,
}

impl Predicate {
    /// The rows for which the filter is true. `column` gives each of the filter's [columns](Filter::columns_in), with
    /// `rows` rows and the kind that it was bound to.
    ///
    /// It fails if a column of text holds dates whose letters do not compare as the dates do, or a UUID that the filter
    /// spells in another way, or if an overflow leaves a row in doubt.
    pub fn select<'a>(&self, rows: usize, column: impl Fn(&str) -> &'a Column) -> Result<Bitmap, Error> {
        match self.verdicts(rows, column)? {
            Verdicts { passing, overflowed: None } => Ok(passing),
            _ => Err(Error::overflow()),
        }
    }

    /// Whether some row could make it fail or overflow, where another does not.
    pub fn may_fail(&self) -> bool {
        self.test.may_fail() || !self.untyped.is_empty()
    }

    /// As [`select`](Self::select), for a caller that may not need every row.
    pub fn verdicts<'a>(&self, rows: usize, column: impl Fn(&str) -> &'a Column) -> Result<Verdicts, Error> {
        let chunk = evaluate::Chunk::new(rows, &column);
        chunk.check_untyped(&self.untyped)?;
        let (passing, overflowed) = chunk.evaluate(&self.test)?.true_rows();
        Ok(Verdicts { passing: passing.into(), overflowed: overflowed.map(Bitmap::from) })
    }
}
