//! The clients of a bucket. They are made once, so that connections and credentials are reused.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody, ReqwestConnector};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use object_store::{
    ClientConfigKey, ClientOptions, HeaderMap, MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt,
};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::timeout;

use super::errors::{explain, explain_setup};
use super::settings;
use super::upload::PartCopier;
use crate::Outage;
use crate::error::refusal;

/// S3 answers a copy only when it is whole. This is time for the largest at 6 MB/s. A dead connection is found sooner, by TCP.
const LONGEST_COPY: Duration = Duration::from_secs(900);

const LONGEST_REMOVAL: Duration = Duration::from_secs(30);

/// What is escaped in the key of a copy's source.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A bucket, with the calls that [`ObjectStore`] lacks.
#[async_trait]
pub trait Bucket: Send + Sync {
    fn objects(&self) -> Arc<dyn ObjectStore>;

    /// A client that waits for as long as the copy of a large object may take.
    fn for_long_copies(&self) -> io::Result<Arc<dyn ObjectStore>>;

    /// The first `count` objects and folders whose keys begin with `start`, and have no further slash.
    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>>;

    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta>;

    /// Removes an object, and fails if it no longer has this `tag`. A server that knows no such condition removes it anyway.
    async fn delete_tagged(&self, key: &Path, tag: &str) -> io::Result<object_store::Result<()>>;

    /// Whether [`head`](Self::head) has shown that the bucket keeps what is removed or replaced, as older versions.
    fn keeps_versions(&self) -> bool;

    /// Removes one version of an object for good. Returns whether the server has said that it did.
    async fn delete_version(&self, key: &Path, version: &str) -> bool;

    fn uploads(&self) -> Arc<dyn MultipartStore>;

    /// Makes `source` the only part of an upload.
    async fn copy_part(&self, source: &Path, key: &Path, upload: &MultipartId) -> io::Result<PartId>;

    /// Completes an upload with its only `part`, or without one aborts it.
    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()>;
}

pub fn connect(name: &str) -> io::Result<Arc<dyn Bucket>> {
    static BUCKETS: Mutex<BTreeMap<String, Arc<dyn Bucket>>> = Mutex::new(BTreeMap::new());
    if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c)) {
        return Err(io::Error::other(format!("{name:?} is not a bucket's name")));
    }
    #[cfg(any(test, feature = "testing"))]
    if name == "memory" {
        return Ok(super::memory::bucket());
    }
    Outage::try_briefly(|| {
        let mut buckets = BUCKETS.lock();
        if let Some(bucket) = buckets.get(name) {
            return Ok(bucket.clone());
        }
        let client = settings::builder(name, ClientOptions::new())?.build().map_err(explain_setup)?;
        let bucket = Remote {
            name: name.to_owned(),
            client: client.into(),
            copier: Mutex::default(),
            keeps_versions: false.into(),
        };
        Ok(buckets.entry(name.to_owned()).or_insert(Arc::new(bucket)).clone())
    })
}

struct Remote {
    name: String,
    client: Arc<AmazonS3>,
    copier: Mutex<Option<(Arc<AmazonS3>, PartCopier)>>,
    keeps_versions: AtomicBool,
}

/// Connects as the library does, and keeps the connection, so that other clients can share it.
#[derive(Clone, Debug, Default)]
struct Sharing(Arc<Mutex<Option<HttpClient>>>);

impl HttpConnector for Sharing {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.lock().insert(ReqwestConnector::default().connect(options)?).clone())
    }
}

impl Remote {
    /// The settings of another client, which shares the credentials.
    fn sibling(&self, options: ClientOptions) -> io::Result<AmazonS3Builder> {
        Ok(settings::builder(&self.name, options)?.with_credentials(self.client.credentials().clone()))
    }

    /// A client that waits for as long as a copy may take, and its connection.
    fn copier(&self) -> io::Result<(Arc<AmazonS3>, PartCopier)> {
        let mut copier = self.copier.lock();
        if let Some(copier) = &*copier {
            return Ok(copier.clone());
        }
        let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let sharing = Sharing::default();
        let builder = self.sibling(ClientOptions::new())?.with_http_connector(sharing.clone());
        let builder = builder.with_config(timeout, format!("{}s", LONGEST_COPY.as_secs()));
        let client = builder.build().map_err(explain_setup)?;
        let connection = sharing.0.lock().take().expect("a client connects when it is built");
        Ok(copier.insert((client.into(), PartCopier(connection))).clone())
    }
}

#[async_trait]
impl Bucket for Remote {
    fn objects(&self) -> Arc<dyn ObjectStore> {
        self.client.clone()
    }

    fn for_long_copies(&self) -> io::Result<Arc<dyn ObjectStore>> {
        Ok(self.copier()?.0)
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        let mut paths = Vec::new();
        let mut page_token = None;
        loop {
            let options = PaginatedListOptions {
                delimiter: Some("/".into()),
                max_keys: Some(super::PAGE.min(count - paths.len())),
                page_token,
                ..PaginatedListOptions::default()
            };
            let page = self.client.list_paginated(Some(start).filter(|it| !it.is_empty()), options).await?;
            paths.extend(page.result.objects.into_iter().map(|object| object.location));
            paths.extend(page.result.common_prefixes);
            page_token = page.page_token;
            if page_token.is_none() || paths.len() >= count {
                paths.truncate(count);
                return Ok(paths);
            }
        }
    }

    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        let mut object = self.client.head(key).await?;
        // This is what S3 calls the version of an object that was written while the bucket kept none.
        object.version.take_if(|version| version == "null");
        self.keeps_versions.fetch_or(object.version.is_some(), Relaxed);
        Ok(object)
    }

    async fn delete_tagged(&self, key: &Path, tag: &str) -> io::Result<object_store::Result<()>> {
        // The library has no such call, but a client of its own can send the header with every request.
        let mut headers = HeaderMap::new();
        headers.insert("if-match", tag.parse().map_err(refusal)?);
        let builder = self.sibling(ClientOptions::new().with_default_headers(headers))?;
        Ok(builder.build().map_err(explain_setup)?.delete(key).await)
    }

    fn keeps_versions(&self) -> bool {
        self.keeps_versions.load(Relaxed)
    }

    async fn delete_version(&self, key: &Path, version: &str) -> bool {
        // The library has no such call, but it signs one.
        let send = async {
            let query = SignedUrlOptions::new().with_query([("versionId", version)]);
            let url = self.client.signed_url_opts(Method::DELETE, key, LONGEST_COPY, &query).await.ok()?;
            let request = http::Request::delete(url.as_str()).body(HttpRequestBody::empty()).ok()?;
            let (_, PartCopier(connection)) = self.copier().ok()?;
            timeout(LONGEST_REMOVAL, connection.execute(request)).await.ok()?.ok()
        };
        send.await.is_some_and(|answer| answer.status().is_success())
    }

    fn uploads(&self) -> Arc<dyn MultipartStore> {
        self.client.clone()
    }

    async fn copy_part(&self, source: &Path, key: &Path, upload: &MultipartId) -> io::Result<PartId> {
        let source = format!("{}/{}", self.name, utf8_percent_encode(source.as_ref(), ESCAPED));
        let mut headers = HeaderMap::new();
        headers.insert("x-amz-copy-source", source.parse().map_err(refusal)?);
        let builder = self.sibling(ClientOptions::new().with_default_headers(headers))?;
        let client = builder.with_http_connector(self.copier()?.1).build().map_err(explain_setup)?;
        client.put_part(key, upload, 0, Default::default()).await.map_err(explain)
    }

    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()> {
        let outcome = match part {
            Some(part) => self.copier()?.0.complete_multipart(key, upload, vec![part]).await.map(drop),
            None => self.client.abort_multipart(key, upload).await,
        };
        outcome.map_err(explain)
    }
}
