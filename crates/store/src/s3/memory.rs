//! The bucket `memory`, for tests.

use std::io;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt};

use super::bucket::Bucket;

struct Memory(Arc<InMemory>);

pub fn bucket() -> Arc<dyn Bucket> {
    static MEMORY: LazyLock<Arc<Memory>> = LazyLock::new(|| Arc::new(Memory(Arc::default())));
    MEMORY.clone()
}

#[async_trait]
impl Bucket for Memory {
    fn objects(&self) -> Arc<dyn ObjectStore> {
        self.0.clone()
    }

    fn for_long_copies(&self) -> io::Result<Arc<dyn ObjectStore>> {
        Ok(self.objects())
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        let folder = Path::parse(start.rsplit_once('/').unwrap_or_default().0)?;
        let listing = self.0.list_with_delimiter(Some(&folder)).await?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        Ok(paths.filter(|path| path.as_ref().starts_with(start)).take(count).collect())
    }

    /// In S3 objects with the same bytes have one tag, whereas the library's store numbers them.
    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        let object = self.0.get(key).await?;
        let meta = object.meta.clone();
        Ok(ObjectMeta { e_tag: Some(phantom_runtime::checksum(&object.bytes().await?).to_string()), ..meta })
    }

    async fn delete_tagged(&self, key: &Path, tag: &str) -> io::Result<object_store::Result<()>> {
        if self.head(key).await.is_ok_and(|found| found.e_tag.as_deref() != Some(tag)) {
            return Err(io::Error::other("it has another tag"));
        }
        Ok(self.0.delete(key).await)
    }

    fn keeps_versions(&self) -> bool {
        false
    }

    async fn delete_version(&self, _: &Path, _: &str) -> bool {
        false
    }

    fn uploads(&self) -> Arc<dyn MultipartStore> {
        self.0.clone()
    }

    async fn copy_part(&self, source: &Path, key: &Path, upload: &MultipartId) -> io::Result<PartId> {
        let bytes = self.0.get(source).await?.bytes().await?;
        Ok(self.0.put_part(key, upload, 0, bytes.into()).await?)
    }

    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()> {
        match part {
            Some(part) => Ok(self.0.complete_multipart(key, upload, vec![part]).await.map(drop)?),
            None => Ok(self.0.abort_multipart(key, upload).await?),
        }
    }
}
