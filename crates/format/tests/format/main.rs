//! The tests of the stored formats, in one binary so that they are linked once.

mod columns;
mod graph;
mod rows;
mod versions;
