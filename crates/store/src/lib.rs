//! Users' files, on a disk or in S3. Every call blocks, and nothing here knows what the bytes mean.
//!
//! A [`file::File`] is one version of a file, and its [`stamp`] holds every read to that version. An [`Outage`] is a
//! fault that may pass, and [`Reach`] says whether this machine gets answers from a bucket or a mount.

mod access;
mod digest;
mod error;
pub mod file;
pub mod outage;
mod reach;
pub mod s3;
pub mod stamp;

pub use access::watching_access;
pub use digest::Digest;
pub use error::Error;
pub use outage::Outage;
pub use reach::Reach;
pub use s3::is_s3;
