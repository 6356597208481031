//! The outcome of a condition in some rows, under SQL's three-valued logic, where arithmetic may have overflowed.
//!
//! A comparison of a number that has overflowed might have any outcome. So outcomes are bounds, in the order false,
//! unknown, true. The overflow matters only in a row whose bounds still differ in the end: `FALSE AND` anything is false.

use arrow_arith::boolean::{and_kleene, not, or_kleene};
use arrow_array::{Array, BooleanArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::Column;

use crate::computed::{Computed, Type, if_any};

pub const SAME_LENGTH: &str = "every column has the chunk's rows";

/// In each array NULL is SQL's unknown.
pub struct Outcomes {
    least: BooleanArray,
    /// Absent if nothing has overflowed.
    most: Option<BooleanArray>,
}

impl From<BooleanArray> for Outcomes {
    fn from(least: BooleanArray) -> Self {
        Self { least, most: None }
    }
}

impl Outcomes {
    /// The same, except that some rows might have any outcome.
    pub fn doubting(self, rows: &BooleanBuffer) -> Self {
        let least = and_kleene(&self.least, &BooleanArray::new(!rows, None)).expect(SAME_LENGTH);
        let most = or_kleene(self.most(), &BooleanArray::new(rows.clone(), None)).expect(SAME_LENGTH);
        Self { least, most: Some(most) }
    }

    pub fn and(self, other: Self) -> Self {
        self.combine(other, |a, b| and_kleene(a, b).expect(SAME_LENGTH))
    }

    pub fn or(self, other: Self) -> Self {
        self.combine(other, |a, b| or_kleene(a, b).expect(SAME_LENGTH))
    }

    pub fn negated(self) -> Self {
        let negated = |outcomes: &BooleanArray| not(outcomes).expect(SAME_LENGTH);
        Self { least: negated(self.most()), most: self.most.is_some().then(|| negated(&self.least)) }
    }

    /// Whether each is `truth`, where `None` is unknown.
    pub fn is(self, truth: Option<bool>) -> Self {
        let at_least = rows_with(&self.least, truth);
        let Some(most) = &self.most else { return BooleanArray::new(at_least, None).into() };
        let at_most = rows_with(most, truth);
        let mut possible = &at_least | &at_most;
        if truth.is_none() {
            possible = &possible | &(&rows_with(&self.least, Some(false)) & &rows_with(most, Some(true)));
        }
        Self {
            least: BooleanArray::new(&at_least & &at_most, None),
            most: Some(BooleanArray::new(possible, None)),
        }
    }

    /// As a column of booleans, which has overflowed where the outcome is in doubt.
    pub fn into_computed(self) -> Computed {
        let differing = |most| {
            let differ_in = |truth| &rows_with(&self.least, Some(truth)) ^ &rows_with(most, Some(truth));
            if_any(&differ_in(true) | &differ_in(false))
        };
        let overflowed = self.most.as_ref().and_then(differing);
        Computed { overflowed, ..Computed::new(Type::Bool, Column::Bool(self.least)) }
    }

    /// The rows in which it is true, and any others in which it might be.
    pub fn true_rows(&self) -> (BooleanBuffer, Option<BooleanBuffer>) {
        let certain = rows_with(&self.least, Some(true));
        let doubtful = self.most.as_ref().and_then(|most| if_any(&rows_with(most, Some(true)) & &!&certain));
        (certain, doubtful)
    }

    fn most(&self) -> &BooleanArray {
        self.most.as_ref().unwrap_or(&self.least)
    }

    fn combine(self, other: Self, join: fn(&BooleanArray, &BooleanArray) -> BooleanArray) -> Self {
        let has_doubt = self.most.is_some() || other.most.is_some();
        Self {
            least: join(&self.least, &other.least),
            most: has_doubt.then(|| join(self.most(), other.most())),
        }
    }
}

/// The rows whose outcome is `truth`, where `None` is unknown.
pub fn rows_with(outcomes: &BooleanArray, truth: Option<bool>) -> BooleanBuffer {
    let known = outcomes.nulls().map(NullBuffer::inner);
    match (truth, known) {
        (Some(true), None) => outcomes.values().clone(),
        (Some(true), Some(known)) => outcomes.values() & known,
        (Some(false), None) => !outcomes.values(),
        (Some(false), Some(known)) => &!outcomes.values() & known,
        (None, None) => BooleanBuffer::new_unset(outcomes.len()),
        (None, Some(known)) => !known,
    }
}
