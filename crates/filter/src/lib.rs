//! SQL booleans over columns: a job's `where`, and a load's `--edge-where`.
//!
//! The language is comparisons, `AND`, `OR`, `NOT`, `IN`, `BETWEEN`, `IS [NOT] NULL | TRUE | FALSE` and
//! boolean columns, under SQL's three-valued logic: a row is selected only where the filter is true.
//! Integers, `decimals` and floats compare exactly, text compares by bytes, and NaN is above every number, as in
//! PostgreSQL, DuckDB and Spark. A quoted ISO 8601 string compares with a date or a timestamp.
//!
//! Text becomes a [`Filter`] through `tokens`, `operand` and `parse`. `bind` checks it against a table's fields
//! and makes a [`Predicate`], in which every literal has been converted to its column's type (`scalar`, `exact`, `members`).
//! `evaluate` runs that on Arrow arrays, and `text_dates` and `uuids` stop it where letters would mislead.
//!
//! ```
//! # use phantom_format::columns::{Column, Field, Kind};
//! let risk = Column::floats(vec![0.1, 0.9, 0.5]);
//! let filter = phantom_filter::Filter::parse("risk >= 0.5")?;
//! let predicate = filter.bind(&[Field::new("risk", Kind::Float)])?;
//! assert!(predicate.select(3, |_| &risk)?.iter().eq([1, 2]));
//! # Ok::<(), phantom_filter::Error>(())
//! ```

mod bind;
mod decimals;
mod error;
mod evaluate;
mod exact;
mod members;
mod names;
mod operand;
mod parse;
mod scalar;
mod text_dates;
mod tokens;
mod uuids;

use std::collections::BTreeSet;

use phantom_format::columns::{Bitmap, Column, Field, decimal};

pub use error::Error;
pub use names::names_in;

/// A parsed filter, which knows nothing yet of any table.
#[derive(Clone, Debug)]
pub struct Filter(parse::Condition);

impl Filter {
    /// Parses `text`, in time and memory that are proportional to its length, and in bounded stack.
    pub fn parse(text: &str) -> Result<Self, Error> {
        parse::parse(text).map(Self)
    }

    /// The columns that the filter reads, sorted, each once. A qualified name is spelled `job.column`.
    pub fn columns(&self) -> Vec<&str> {
        let mut names = BTreeSet::new();
        self.0.collect_columns(&mut names);
        names.into_iter().collect()
    }

    /// The columns that it reads in a table with these `fields`: [those that it names](Self::columns), and the digits
    /// of the decimals among them.
    pub fn columns_in(&self, fields: &[Field]) -> BTreeSet<String> {
        let named = self.columns();
        let is_wanted =
            |name: &&str| decimal::owner(name).is_some_and(|owner| named.binary_search(&owner).is_ok());
        let digits = fields.iter().map(|field| field.name.as_str()).filter(is_wanted);
        named.iter().copied().chain(digits).map(str::to_owned).collect()
    }

    /// Checks that every column named is among `fields`, and is compared with something of its own kind.
    pub fn check(&self, fields: &[Field]) -> Result<(), Error> {
        self.bind(fields).map(drop)
    }

    /// [Checks](Self::check) the filter, and prepares it for tables that have these `fields`.
    pub fn bind(&self, fields: &[Field]) -> Result<Predicate, Error> {
        bind::bind(&self.0, fields).map(Predicate)
    }
}

/// A filter that is ready to run on any number of chunks of one table.
#[derive(Debug)]
pub struct Predicate(bind::Test);

impl Predicate {
    /// The rows for which the filter is true. `column` gives each of the filter's [columns](Filter::columns_in), with
    /// `rows` rows and the kind that it was bound to.
    ///
    /// It fails only if a column of text holds dates whose letters do not compare as the dates do, or a UUID that
    /// the filter spells in another way.
    pub fn select<'a>(&self, rows: usize, column: impl Fn(&str) -> &'a Column) -> Result<Bitmap, Error> {
        evaluate::Chunk { rows, column: &column }.select(&self.0)
    }
}
