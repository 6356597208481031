//! The commands that talk to a cluster, or need none.

pub mod bench;
pub mod catalogue;
pub mod cluster;
pub mod demo;
pub mod estimate;
pub mod generate;
pub mod jobs;
pub mod load;
mod origin;
pub mod quota;
pub mod report;
pub mod result;
pub mod submit;
pub mod token;
pub mod verify;
