//! Copies an object into a part of an upload.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use reqwest::StatusCode;
use reqwest::header::ETAG;
use serde::Deserialize;

/// A connection for copying parts. The library has no such call, and looks for a part's tag in a header, where S3 gives that of
/// a copied one in the body.
#[derive(Clone, Debug)]
pub(super) struct PartCopier(pub HttpClient);

#[derive(Deserialize)]
struct CopyAnswer {
    #[serde(rename = "ETag")]
    tag: Option<String>,
    /// A copy can fail after its status has been sent.
    #[serde(rename = "Code")]
    error: Option<String>,
}

impl HttpConnector for PartCopier {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for PartCopier {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        match quick_xml::de::from_reader(&body[..]) {
            _ if !head.status.is_success() => {}
            Ok(CopyAnswer { tag: Some(tag), .. }) if let Ok(tag) = tag.parse() => {
                _ = head.headers.insert(ETAG, tag)
            }
            Ok(CopyAnswer { error: Some(_), .. }) => head.status = StatusCode::INTERNAL_SERVER_ERROR,
            _ => head.status = StatusCode::NOT_IMPLEMENTED,
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
