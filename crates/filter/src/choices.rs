//! The functions that give one of their parts: `coalesce`, `CASE`, `least` and `greatest`. All parts have one type.

use arrow_array::BooleanArray;
use arrow_buffer::BooleanBuffer;
use phantom_format::columns::Column;

use crate::comparison::compare_columns;
use crate::computed::{Computed, if_any, union};
use crate::decimals::Numbers;
use crate::error::Error;
use crate::outcomes::rows_with;
use crate::scalar::Operator;

impl Computed {
    /// These values, and the `other` ones where they are NULL.
    pub fn or_else(self, other: Self) -> Self {
        let Some(nulls) = self.nulls() else { return self };
        let has_own = union(Some(nulls.inner()), self.overflowed.as_ref()).expect("one is given");
        self.in_rows(has_own, other)
    }

    /// These values where a `condition` that is never NULL is true, and the `other` ones elsewhere.
    pub fn when(self, condition: Self, other: Self) -> Self {
        let Column::Bool(truths) = &condition.column else { unreachable!("a condition is a boolean") };
        let chosen = self.in_rows(truths.values().clone(), other);
        Self { overflowed: union(chosen.overflowed.as_ref(), condition.overflowed.as_ref()), ..chosen }
    }

    /// These values, and the `other` ones where they are NULL or an `other` one is `better`.
    pub fn or_better(self, better: Operator, other: Self, has_ids: bool) -> Result<Self, Error> {
        let is_better = match self.digits {
            Some(_) => other.numbers().compare(better, self.numbers()),
            None => compare_columns("least or greatest", &other.column, better, &self.column, has_ids)?,
        };
        let overflowed = union(self.overflowed.as_ref(), other.overflowed.as_ref());
        let best = other.clone().in_rows(rows_with(&is_better, Some(true)), self.or_else(other));
        Ok(Self { overflowed, ..best })
    }

    fn numbers(&self) -> Numbers<'_> {
        Numbers { values: &self.column, digits: self.digits.as_ref() }
    }

    /// These values in some `rows`, and the `other` ones in the rest. An overflow counts only in the value that is taken.
    fn in_rows(self, rows: BooleanBuffer, other: Self) -> Self {
        let own_overflows = self.overflowed.as_ref().map(|overflowed| overflowed & &rows);
        let other_overflows = other.overflowed.as_ref().map(|overflowed| overflowed & &!&rows);
        let rows = BooleanArray::new(rows, None);
        let pick = |own: &Column, other: &Column| {
            let picked = arrow_select::zip::zip(&rows, &own.as_array(), &other.as_array());
            Column::from_array(own.kind(), &picked.expect("both have the same kind and rows"))
        };
        Self {
            column: pick(&self.column, &other.column),
            digits: self.digits.as_ref().zip(other.digits.as_ref()).map(|(own, other)| pick(own, other)),
            overflowed: union(own_overflows.as_ref(), other_overflows.as_ref()).and_then(if_any),
            ..self
        }
    }
}
