//! The HTTP API and what operators rely on, against real processes.

mod access;
mod bounds;
mod fuzz;
mod grants;
mod limits;
mod nights;
mod operations;
mod repeats;
mod round_trip;
mod shares;
mod site;
mod tls;
mod traces;
