//! The commands that talk to a cluster, or need none.
//!
//! Each file has a command's flags, as a struct whose doc comments are its `--help`, and a `run` method. That makes
//! its calls through a `Client`, and gives the `Console` one answer, both as JSON and as text. Three files are shared:
//! `batch_file` reads jobs, `source_flags` says where a graph comes from, and `download` fetches a result.

mod batch_file;
pub mod bench;
pub mod catalogue;
pub mod cluster;
pub mod demo;
pub mod download;
pub mod edges;
pub mod estimate;
pub mod export;
pub mod generate;
pub mod give_folder;
pub mod grants;
mod held_signals;
mod job_folders;
pub mod jobs;
pub mod listings;
pub mod load;
pub mod quota;
pub mod report;
pub mod result;
mod source_flags;
pub mod submit;
pub mod token;
pub mod verify;
pub mod verify_lifted;
pub mod vertex;
