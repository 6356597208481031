//! The transport's tests, in one binary so that they are linked once.

mod calls;
mod exchange;
mod faults;
mod simulated;
mod slow_links;
