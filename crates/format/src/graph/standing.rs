//! The order of a result's leading rows, on which nodes and clients must agree.

use serde::{Deserialize, Serialize};

use crate::columns::{Value, decimal};
use crate::graph::part::ResultColumn;

/// Where a row stands by its job's first column. The least is the best, and NULLs come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// A number that sorts as the row should.
    Value(i128),
    /// The value is NULL, or the job has no column.
    Null,
}

impl Standing {
    /// Gives the standing of each row of a result whose columns have these `names`. The highest ranks, scores and
    /// cores lead, or else the shortest distances and lengths, the earliest times or the first components. Names that
    /// `are_chosen` by the job say nothing, and the greatest values then lead.
    pub fn of_rows<'a>(
        names: &[String],
        are_chosen: bool,
        columns: &'a [ResultColumn],
    ) -> impl Fn(usize) -> Self + use<'a> {
        let is_distance = !are_chosen
            && names.first().is_some_and(|name| ["distance", "length", "time"].contains(&name.as_str()));
        move |row| {
            let Some(first) = columns.first() else { return Self::Null };
            let ascending = match first.column.get(row) {
                Value::Int(value) => value.into(),
                Value::Float(value) => {
                    // The bits of a magnitude sort as it does.
                    let magnitude = value.abs().to_bits() as i128;
                    if value < 0.0 { -magnitude } else { magnitude }
                }
                Value::String(plain)
                    if let (Ok(plain), Some([_, scale])) = (str::from_utf8(plain), first.precision)
                        && let Some(units) = decimal::units(plain, scale.into()) =>
                {
                    units
                }
                Value::Null | Value::String(_) => return Self::Null,
            };
            Self::Value(if is_distance || first.holds_keys { ascending } else { !ascending })
        }
    }
}
