//! The fuzzers of what is read from disk and from users, in one binary so that they are linked once.

mod fuzz_disk;
mod fuzz_jobs;
