//! SQL booleans over columns: a job's `where`, and a load's `--edge-where`.
//!
//! The language is comparisons, `AND`, `OR`, `NOT`, `IN`, `BETWEEN`, `IS [NOT] NULL | TRUE | FALSE` and
//! boolean columns, under SQL's three-valued logic: a row is selected only where the filter is true.
//! Integers and floats compare exactly, text compares by bytes, and NaN is above every number, as in
//! PostgreSQL, DuckDB and Spark. A quoted ISO 8601 string compares with a date or a timestamp.
//!
//! ```
//! # use phantom_format::columns::Column;
//! let risk = Column::floats(vec![0.1, 0.9, 0.5]);
//! let filter = phantom_io::filter::Filter::parse("risk >= 0.5")?;
//! assert!(filter.select(3, |_| &risk).iter().eq([1, 2]));
//! # Ok::<(), phantom_io::filter::Error>(())
//! ```

mod check;
mod compare;
mod parse;
mod select;
mod tree;

use phantom_format::columns::{Bitmap, Column, Field};

use tree::{Condition, Operand};

/// What is wrong with a filter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad filter: {0}")]
pub struct Error(String);

/// A parsed filter. Two spellings that differ only in spacing or the case of keywords are equal.
#[derive(Clone, Debug, PartialEq)]
pub struct Filter(Condition);

impl Filter {
    /// Parses `text`. Any input takes bounded time and stack.
    pub fn parse(text: &str) -> Result<Self, Error> {
        parse::parse(text).map(Self)
    }

    /// Checks that every column named is among `fields`, and is compared with something of its own kind.
    pub fn check(&self, fields: &[Field]) -> Result<(), Error> {
        check::check(&self.0, fields)
    }

    /// The columns that the filter reads, sorted, each once.
    pub fn columns(&self) -> Vec<&str> {
        let mut names = Vec::new();
        self.0.for_each_operand(&mut |operand| {
            if let Operand::Column(name) = operand {
                names.push(name.as_str());
            }
        });
        names.sort_unstable();
        names.dedup();
        names
    }

    /// The rows for which the filter is true. `column` gives each of [`columns`](Self::columns), with
    /// `rows` rows and a kind that passed [`check`](Self::check).
    pub fn select<'a>(&self, rows: usize, column: impl Fn(&str) -> &'a Column) -> Bitmap {
        select::Table { rows, column: &column }.evaluate(&self.0).yes
    }
}
