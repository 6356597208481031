//! The buckets `memory`, for tests. Any cloud has one. In `careless`, conditions are ignored.

use std::io;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};

use super::Cloud;
use super::bucket::{Bucket, Client, Sent};

struct Memory {
    cloud: Cloud,
    is_careless: bool,
    store: Arc<InMemory>,
}

pub fn bucket(cloud: Cloud, name: &str) -> Option<Arc<dyn Bucket>> {
    static STORES: LazyLock<[Arc<InMemory>; 3]> = LazyLock::new(Default::default);
    let is_careless = name == "careless";
    let store = STORES[cloud as usize].clone();
    (name == "memory" || is_careless).then(|| Arc::new(Memory { cloud, is_careless, store }) as _)
}

#[async_trait]
impl Bucket for Memory {
    fn cloud(&self) -> Cloud {
        self.cloud
    }

    fn client(&self) -> Arc<dyn Client> {
        self.store.clone()
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        let folder = Path::parse(start.rsplit_once('/').unwrap_or_default().0)?;
        let listing = self.store.list_with_delimiter(Some(&folder)).await?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        Ok(paths.filter(|path| path.as_ref().starts_with(start)).take(count).collect())
    }

    /// In S3 objects with the same bytes have one tag, whereas the library's store numbers them, as the other clouds do.
    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        let object = self.store.get(key).await?;
        let mut meta = object.meta.clone();
        if self.cloud == Cloud::S3 {
            meta.e_tag = Some(phantom_runtime::checksum(&object.bytes().await?).to_string());
        }
        Ok(meta)
    }

    async fn delete(&self, key: &Path, tag: Option<&str>) -> Sent {
        let tag = tag.filter(|_| !self.is_careless);
        if tag.is_some() && self.head(key).await.is_ok_and(|found| found.e_tag.as_deref() != tag) {
            let source = "it has another tag".into();
            return Ok(Err(object_store::Error::Precondition { path: key.to_string(), source }));
        }
        Ok(self.store.delete(key).await)
    }

    async fn copy(&self, source: &Path, key: &Path, tag: Option<&str>) -> Sent {
        let if_tagged = |tag: &str| PutMode::Update(UpdateVersion { e_tag: Some(tag.into()), version: None });
        let mode = tag.filter(|_| !self.is_careless).map_or(PutMode::Overwrite, if_tagged);
        let copy = async {
            let bytes = self.store.get(source).await?.bytes().await?;
            self.store.put_opts(key, bytes.into(), mode.into()).await.map(drop)
        };
        Ok(copy.await)
    }

    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()> {
        match part {
            Some(part) => Ok(self.store.complete_multipart(key, upload, vec![part]).await.map(drop)?),
            None => Ok(self.store.abort_multipart(key, upload).await?),
        }
    }

    async fn copy_part(&self, source: &Path, key: &Path, upload: &MultipartId) -> io::Result<PartId> {
        assert_eq!(self.cloud, Cloud::S3, "no other cloud has this call");
        let bytes = self.store.get(source).await?.bytes().await?;
        Ok(self.store.put_part(key, upload, 0, bytes.into()).await?)
    }
}
