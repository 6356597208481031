//! The client's tests, in one binary so that they are linked once.

mod failures;
mod results;
