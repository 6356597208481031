//! The simulation's tests, in one binary so that they are linked once.

mod aged;
mod away;
mod copies;
mod embedded;
mod forgetting;
mod greetings;
mod large;
mod links;
mod racks;
mod seeds;
mod sick_disks;
mod silences;
