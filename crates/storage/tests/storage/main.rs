//! The tests of storage, in one binary. Those that measure a whole process's memory each have a binary beside it.

mod large_blobs;
mod last_copies;
mod many_outputs;
mod replicas;
mod sick_disks;
mod store;
mod versions;
mod wrong_reads;
