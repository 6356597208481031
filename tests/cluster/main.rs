//! Black-box tests: real processes, driven through the command line and checked against the reference.

mod answers;
mod backpressure;
mod backups;
mod bad_input;
mod commands;
mod crashes;
mod dates;
mod disks;
mod downloads;
mod early_batches;
mod estimate;
mod exports;
mod fixture;
mod groups;
mod large_values;
mod memory;
mod privacy;
mod repeats;
mod rows;
mod samples;
mod slow;
mod snapshots;
mod soak;
mod strangers;
mod upgrades;
mod uses;
