//! The reference's tests, in one binary so that they are linked once.

mod conditions;
mod known_answers;
mod lifted;
mod totals;
