//! Where a result's blobs come from, and the error for blobs that make no sense.

use std::sync::Arc;

use bytes::Bytes;
use phantom_api::{Blob, Error, ErrorKind, Result};
use phantom_format::graph::decode_keys;

use crate::blobs::Nodes;

/// How many shards are being fetched while one is being used.
pub const SHARDS_AHEAD: usize = 8;

/// Where blobs come from.
pub trait Fetch: Sync {
    /// The bytes of `blob`, from any of its holders.
    fn fetch(&self, blob: &Blob) -> impl Future<Output = Result<Bytes>> + Send;

    /// The keys of a shard's vertices. A reader of many results may keep them.
    fn keys(&self, blob: &Blob) -> impl Future<Output = Result<Arc<Vec<i64>>>> + Send {
        async { Ok(decode_keys(&self.fetch(blob).await?).map_err(damaged)?.into()) }
    }
}

impl Fetch for Nodes {
    async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
        Nodes::fetch(self, blob).await
    }
}

pub fn damaged(reason: impl std::fmt::Display) -> Error {
    ErrorKind::Lost.because(format!("the result cannot be read: {reason}; run the job again"))
}
