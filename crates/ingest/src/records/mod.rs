//! What one attempt or load hands to a later one. It is plain data, which every phase may read.

pub mod origins;
pub mod placement;
pub mod progress;
