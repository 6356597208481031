//! The requests that the library lacks, for Google and Azure: copies and removals that have a condition.

use std::time::Duration;

use http::{HeaderMap, Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::client::LONGEST_COPY;
use super::silence;

/// What is escaped in a key.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// The pauses before a request is repeated that the server was too busy to begin. Google takes one write a second to one name.
const PAUSES: [Duration; 3] = [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(2)];

/// An answer that has an error's status.
#[derive(Debug, thiserror::Error)]
#[error("the server answered {status}: {body}")]
pub struct Failure {
    pub status: StatusCode,
    body: String,
}

/// A `key` as it stands in a URL.
pub fn escaped(key: &Path) -> String {
    utf8_percent_encode(key.as_ref(), ESCAPED).to_string()
}

/// A request that has no body.
pub fn empty(method: Method, url: &str, headers: &[(&str, &str)]) -> object_store::Result<HttpRequest> {
    let request = http::Request::builder().method(method).uri(url).header("content-length", 0);
    let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    request
        .body(HttpRequestBody::empty())
        .map_err(|error| object_store::Error::NotSupported { source: error.into() })
}

/// The connections for such requests.
pub struct Sender {
    usual: HttpClient,
    for_copies: HttpClient,
}

impl Sender {
    pub fn connect(options: &ClientOptions) -> object_store::Result<Self> {
        Ok(Self {
            usual: silence::Connector.connect(options)?,
            for_copies: silence::Connector.connect(&options.clone().with_timeout(LONGEST_COPY))?,
        })
    }

    /// Sends a `request` for a `key`. One that may have been served is never repeated, so that no second one can land later.
    pub async fn send(&self, key: &Path, request: HttpRequest) -> object_store::Result<HeaderMap> {
        let generic = |source| object_store::Error::Generic { store: "HTTP", source };
        let connection = if request.method() == Method::PUT { &self.for_copies } else { &self.usual };
        let mut pauses = PAUSES.into_iter();
        loop {
            let answer = connection.execute(request.clone()).await.map_err(|it| generic(it.into()))?;
            let (head, body) = answer.into_parts();
            let body = body.bytes().await.map_err(|it| generic(it.into()))?;
            let path = key.to_string();
            let source = Failure { status: head.status, body: String::from_utf8_lossy(&body).into() }.into();
            match head.status.as_u16() {
                200..300 => return Ok(head.headers),
                429 | 503 if let Some(pause) = pauses.next() => tokio::time::sleep(pause).await,
                404 => return Err(object_store::Error::NotFound { path, source }),
                412 => return Err(object_store::Error::Precondition { path, source }),
                _ => return Err(generic(source)),
            }
        }
    }
}
