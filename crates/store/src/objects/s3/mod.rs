//! A bucket of S3, with the `settings` of this process, which never travel in a plan.

mod copier;
mod profile;
pub mod settings;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody, ReqwestConnector};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use object_store::{ClientConfigKey, ClientOptions, HeaderMap, MultipartId, ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::time::timeout;

use self::copier::PartCopier;
use super::Cloud;
use super::bucket::{Bucket, Client, Sent};
use super::client::{self, LONGEST_COPY};
use super::errors::{explain, explain_setup};
use super::request::escaped;
use crate::error::refusal;

const LONGEST_REMOVAL: Duration = Duration::from_secs(30);

pub struct Remote {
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
    pub fn connect(name: &str) -> io::Result<Self> {
        let client =
            settings::builder(name, ClientOptions::new())?.build().map_err(explain_setup(Cloud::S3))?;
        Ok(Self {
            name: name.to_owned(),
            client: client.into(),
            copier: Mutex::default(),
            keeps_versions: false.into(),
        })
    }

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
        let client = builder.build().map_err(explain_setup(Cloud::S3))?;
        let connection = sharing.0.lock().take().expect("a client connects when it is built");
        Ok(copier.insert((client.into(), PartCopier(connection))).clone())
    }
}

#[async_trait]
impl Bucket for Remote {
    fn cloud(&self) -> Cloud {
        Cloud::S3
    }

    fn client(&self) -> Arc<dyn Client> {
        self.client.clone()
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        client::first_paths(&*self.client, start, count).await
    }

    async fn copy(&self, source: &Path, key: &Path, tag: Option<&str>) -> Sent {
        assert!(tag.is_none(), "in S3 a copy is stopped by aborting its upload");
        Ok(self.copier()?.0.copy(source, key).await)
    }

    async fn copy_small(&self, source: &Path, key: &Path) -> Sent {
        Ok(self.client.copy(source, key).await)
    }

    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        let mut object = self.client.head(key).await?;
        // This is what S3 calls the version of an object that was written while the bucket kept none.
        object.version.take_if(|version| version == "null");
        self.keeps_versions.fetch_or(object.version.is_some(), Relaxed);
        Ok(object)
    }

    async fn delete(&self, key: &Path, tag: Option<&str>) -> Sent {
        let Some(tag) = tag else { return Ok(self.client.delete(key).await) };
        // The library has no such call, but a client of its own can send the header with every request.
        let mut headers = HeaderMap::new();
        headers.insert("if-match", tag.parse().map_err(refusal)?);
        let builder = self.sibling(ClientOptions::new().with_default_headers(headers))?;
        Ok(builder.build().map_err(explain_setup(Cloud::S3))?.delete(key).await)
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

    async fn copy_part(&self, source: &Path, key: &Path, upload: &MultipartId) -> io::Result<PartId> {
        let source = format!("{}/{}", self.name, escaped(source));
        let mut headers = HeaderMap::new();
        headers.insert("x-amz-copy-source", source.parse().map_err(refusal)?);
        let builder = self.sibling(ClientOptions::new().with_default_headers(headers))?;
        let client =
            builder.with_http_connector(self.copier()?.1).build().map_err(explain_setup(Cloud::S3))?;
        client.put_part(key, upload, 0, Default::default()).await.map_err(explain(Cloud::S3))
    }

    async fn end_upload(&self, key: &Path, upload: &MultipartId, part: Option<PartId>) -> io::Result<()> {
        let outcome = match part {
            Some(part) => self.copier()?.0.complete_multipart(key, upload, vec![part]).await.map(drop),
            None => self.client.abort_multipart(key, upload).await,
        };
        outcome.map_err(explain(Cloud::S3))
    }
}
