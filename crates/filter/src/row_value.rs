//! A column of a result that has a row for each stored row: an expression over that row's columns, and over aggregates of its frames.

use std::collections::BTreeSet;

use phantom_format::columns::{Column, Field, decimal};
use phantom_format::graph::{PartColumn, RowColumn};
use phantom_format::jobs::{Cell, Numbers};

use crate::bind::{Test, bind, or_untyped_as_null};
use crate::calls::{Calculation, Call};
use crate::computed::Type;
use crate::error::Error;
use crate::evaluate::Chunk;
use crate::expression::{Expression, with_digits};
use crate::formula::Formula;
use crate::operand::{Operand, field_named};
use crate::{cells, units};

/// A parsed value, which knows nothing yet of any table.
pub struct RowValue(Calculation);

/// A [`RowValue`] that is ready for the rows of one snapshot.
pub struct BoundValue {
    way: Way,
    columns: BTreeSet<String>,
}

enum Way {
    /// It is just one call, of this type.
    Call(Numbers),
    /// It is just one column, which for a decimal is followed by its digits.
    Copy(Vec<Field>),
    Formula {
        formula: Formula<Test>,
        /// The columns that were bound as NULLs.
        untyped: Vec<String>,
        /// The name and the type of the column that stands for each call.
        calls: Vec<(String, Numbers)>,
        /// Its type, if it gives decimals.
        decimals: Option<Numbers>,
    },
}

impl RowValue {
    /// Parses all of it but the arguments of its calls, each of which must name a frame.
    pub fn parse(text: &str) -> Result<Self, Error> {
        Calculation::parse_over_frames(text).map(Self)
    }

    /// That which is one column.
    pub fn of_column(name: &str) -> Self {
        Self(Calculation { calls: Vec::new(), rest: Expression::Operand(Operand::Column(name.to_owned())) })
    }

    /// Its calls, as they are written.
    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.0.calls()
    }

    /// The columns that it names outside those.
    pub fn columns(&self) -> BTreeSet<&str> {
        let mut names = self.0.rest.columns();
        self.0.calls.iter().for_each(|(_, name)| _ = names.remove(name.as_str()));
        names
    }

    /// Checks it against the `fields` of a row, given the type of each of its calls.
    pub fn bind(&self, fields: &[Field], of_calls: &[Numbers]) -> Result<BoundValue, Error> {
        let columns = with_digits(&self.columns(), fields);
        let way = match (&self.0.rest, of_calls) {
            (Expression::Operand(_), &[numbers]) => Way::Call(numbers),
            (Expression::Operand(Operand::Column(name)), _)
                if !has_units(field_named(name, fields)?, fields) =>
            {
                let read = |name: &String| fields.iter().find(|field| field.name == *name).cloned();
                Way::Copy(columns.iter().filter_map(read).collect())
            }
            (rest, _) => {
                let fields = Vec::from_iter(self.0.fields_of_calls(of_calls).chain(fields.iter().cloned()));
                units::refuse_ticks(rest, &fields)?;
                let (formula, untyped) =
                    or_untyped_as_null(rest, &fields, |rest| Formula::bind(rest, &fields, bind))?;
                let numbers = cells::numbers_of(&formula, &rest.with_nulls(&untyped), &fields);
                let names = self.0.calls.iter().map(|(_, name)| name.clone());
                Way::Formula {
                    formula,
                    untyped,
                    calls: names.zip(of_calls.iter().copied()).collect(),
                    decimals: numbers.filter(|numbers| numbers.precision().is_some()),
                }
            }
        };
        Ok(BoundValue { way, columns })
    }
}

/// Whether a column has decimals that are sure to fit 128 bits.
fn has_units(field: &Field, fields: &[Field]) -> bool {
    let fits = |[digits, _]: decimal::Precision| usize::from(digits) <= decimal::USUAL_DIGITS;
    Type::of(field, fields) == Type::Decimal && field.precision.is_some_and(fits)
}

impl BoundValue {
    /// The columns that it reads.
    pub fn columns(&self) -> &BTreeSet<String> {
        &self.columns
    }

    /// Its values in so many rows, given each of its [columns](Self::columns) and the cells of each of its calls. It fails if any overflows.
    pub fn evaluate<'a>(
        &self,
        rows: usize,
        column: impl Fn(&str) -> &'a Column,
        of_calls: &[&[Cell]],
    ) -> Result<RowColumn, Error> {
        let packed = |numbers: Numbers, cells: &[Cell]| {
            PartColumn::of_cells(numbers, cells)
                .map(RowColumn::Packed)
                .ok_or_else(|| Error::overflow_of(true))
        };
        match &self.way {
            Way::Call(numbers) => packed(*numbers, of_calls[0]),
            Way::Copy(fields) => {
                let columns = fields.iter().map(|field| column(&field.name).clone()).collect();
                let merged = decimal::merge(fields, columns).map_err(Error)?.remove(0);
                Ok(RowColumn::Plain(merged, decimal::merged_fields(fields)[0].precision))
            }
            Way::Formula { formula, untyped, calls, decimals } => {
                let given = calls.iter().zip(of_calls);
                let given =
                    given.map(|((name, numbers), cells)| (name.as_str(), cells::computed(cells, *numbers)));
                let given = Vec::from_iter(given);
                let chunk = Chunk { given: &given, ..Chunk::new(rows, &column) };
                chunk.check_untyped(untyped)?;
                let computed = formula.compute(&chunk)?;
                match *decimals {
                    Some(numbers) => packed(numbers, cells::words(computed, numbers).as_chunks().0),
                    None if computed.overflowed.iter().any(|rows| rows.count_set_bits() > 0) => {
                        Err(Error::overflow())
                    }
                    None => Ok(RowColumn::Plain(computed.column, None)),
                }
            }
        }
    }
}
