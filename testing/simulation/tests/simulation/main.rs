//! The simulation's tests, in one binary so that they are linked once.

mod abandoned;
mod aged;
mod away;
mod copies;
mod embedded;
mod forgetting;
mod greetings;
mod large;
mod links;
mod loads;
mod racks;
mod seats;
mod seeds;
mod sick_disks;
mod silences;
mod stalls;
