//! The layout's tests, in one binary so that they are linked once.

mod bounds;
mod large;
