//! Blobs that a node makes for a client who may read a result, but not the snapshot's other ids.

use phantom_storage::BlobId;

use crate::{blob_name, parse_blob_name};

/// A shard's part, keys or string ids, as they would be if the shard had only the vertices that have a row in a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutBlob {
    /// What is cut. It may be the part itself.
    pub whole: BlobId,
    /// The shard's part of that result.
    pub part: BlobId,
}

impl CutBlob {
    /// The name by which a client asks for it, of a node that has both blobs.
    pub fn name(self) -> String {
        format!("{}_{}", blob_name(self.whole), blob_name(self.part))
    }

    /// The inverse of [`Self::name`].
    pub fn named(name: &str) -> Option<Self> {
        let (whole, part) = name.split_once('_')?;
        Some(Self { whole: parse_blob_name(whole)?, part: parse_blob_name(part)? })
    }
}
