//! The state as clients see it, and the checks that decide whether a request may go ahead. Nothing here changes it.
//!
//! Every function takes a [`View`](crate::view::View). Those that say why work waits also take the scheduler.

pub mod batches;
pub mod interrupted;
pub mod jobs;
pub mod load_roots;
pub mod losses;
pub mod presence;
pub mod reports;
pub mod reruns;
pub mod results;
pub mod shares;
pub mod snapshots;
pub mod users;
pub mod uses;
