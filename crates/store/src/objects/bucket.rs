//! What is asked of a bucket, in any cloud.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt};

use super::Cloud;
use super::errors::explain;
use crate::error::refusal;

/// How a request has ended, if it could be made.
pub type Sent = io::Result<object_store::Result<()>>;

/// The library's client of one cloud.
pub trait Client: ObjectStore + MultipartStore {}

impl<T: ObjectStore + MultipartStore> Client for T {}

/// A bucket or a container, with the calls that [`ObjectStore`] lacks or makes in another way.
#[async_trait]
pub trait Bucket: Send + Sync {
    fn cloud(&self) -> Cloud;

    fn client(&self) -> Arc<dyn Client>;

    /// The first `count` objects and folders whose keys begin with `start`, and have no further slash.
    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>>;

    /// Its `e_tag` is the *tag* that conditions name.
    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        self.client().head(key).await
    }

    /// Removes an object, and fails if it no longer has this `tag`. A server that knows no such condition removes it anyway.
    async fn delete(&self, key: &Path, tag: Option<&str>) -> Sent;

    /// Copies an object, however long that takes. With a `tag`, it only replaces an object that has that.
    async fn copy(&self, source: &Path, key: &Path, tag: Option<&str>) -> Sent;

    /// Copies an object of a few bytes.
    async fn copy_small(&self, source: &Path, key: &Path) -> Sent {
        self.copy(source, key, None).await
    }

    /// Whether [`head`](Self::head) has shown that the bucket keeps what is removed or replaced, as older versions.
    fn keeps_versions(&self) -> bool {
        false
    }

    /// Removes one version of an object for good. Returns whether the server has said that it did.
    async fn delete_version(&self, _key: &Path, _version: &str) -> bool {
        false
    }

    /// Makes `source` the only part of an upload.
    async fn copy_part(&self, _source: &Path, _key: &Path, _upload: &MultipartId) -> io::Result<PartId> {
        Err(refusal(format!("{} cannot copy into an upload", self.cloud().name())))
    }

    /// Completes an upload with its only `part`, or without one aborts it.
    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()> {
        let outcome = match part {
            Some(part) => self.client().complete_multipart(key, upload, vec![part]).await.map(drop),
            None => self.client().abort_multipart(key, upload).await,
        };
        outcome.map_err(explain(self.cloud()))
    }
}
