//! The order of a result's leading rows, on which nodes and clients must agree.

use serde::{Deserialize, Serialize};

use crate::columns::{Value, decimal};
use crate::graph::part::ResultColumn;

/// Which rows of a result lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ranking {
    /// By the job's first column: the highest ranks, scores and cores, or the first components.
    Best,
    /// The shortest distances and lengths or the earliest times, which are its first column.
    Nearest,
    /// The greatest values of the column at this position.
    Greatest(usize),
    /// The greatest ids.
    GreatestId,
}

/// Where a row stands by a [`Ranking`]. The least is the best, and NULLs come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// A number that sorts as the row should.
    Value(i128),
    /// The value is NULL, or the job has no column.
    Null,
}

impl Ranking {
    /// That of a result whose columns beside `id` have these `names`, `by` one of them or else by its first. Names that `are_chosen` by the job
    /// say nothing of what is best.
    pub fn new(names: &[String], are_chosen: bool, by: Option<&str>) -> Result<Self, String> {
        let is_distance = |name: &String| ["distance", "length", "time"].contains(&name.as_str());
        match by {
            None if !are_chosen && names.first().is_some_and(is_distance) => Ok(Self::Nearest),
            None => Ok(Self::Best),
            Some("id") => Ok(Self::GreatestId),
            Some(by) => names.iter().position(|name| name == by).map(Self::Greatest).ok_or_else(|| {
                let names = Vec::from_iter(["id"].into_iter().chain(names.iter().map(String::as_str)));
                format!("--by: the result has no column `{by:.200}`; it has {}", names.join(", "))
            }),
        }
    }

    /// Gives the standing of each row of some `columns`, from its number and its vertex's key.
    pub fn standings(self, columns: &[ResultColumn]) -> Result<impl Fn(usize, i64) -> Standing, String> {
        let lacking =
            "--by: an earlier release computed the result, and gave it no such column; run the job again";
        let ranked = match self {
            Self::Greatest(position) => Some(columns.get(position).ok_or(lacking)?),
            _ => columns.first(),
        };
        let least_leads =
            self == Self::Nearest || self == Self::Best && ranked.is_some_and(|it| it.holds_keys);
        Ok(move |row, key: i64| {
            let number = if self == Self::GreatestId {
                Some(key.into())
            } else {
                ranked.and_then(|it| ascending(it, row))
            };
            number
                .map_or(Standing::Null, |number| Standing::Value(if least_leads { number } else { !number }))
        })
    }
}

/// A number that sorts as a row's value does, unless that is NULL. As in SQL, NaN is above all other floats.
fn ascending(ranked: &ResultColumn, row: usize) -> Option<i128> {
    match ranked.column.get(row) {
        Value::Int(value) => Some(value.into()),
        Value::Float(value) if value.is_nan() => Some(i128::MAX),
        Value::Float(value) => {
            // The bits of a magnitude sort as it does.
            let magnitude = value.abs().to_bits() as i128;
            Some(if value < 0.0 { -magnitude } else { magnitude })
        }
        Value::String(plain) => decimal::units(str::from_utf8(plain).ok()?, ranked.precision?[1].into()),
        Value::Null => None,
    }
}
