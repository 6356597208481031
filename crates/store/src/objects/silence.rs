//! Gives a request up once none of its bytes has moved for a while, however long it takes in all.
//!
//! The library's own limits are for a whole request, or for all that comes before the answer, so they fail a sound transfer
//! over a slow link.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use parking_lot::Mutex;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Certificate, NoProxy, Proxy};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use super::client::{CONNECT_TIMEOUT, is_yes};
use super::pages;
use super::runtime::Progress;

/// The end of an upload may wait in buffers on the way, where it cannot be seen to move. So each upload that is given up
/// doubles the patience for the next, up to so many times the usual. TCP still finds a dead link in 30 s.
const MOST_STRETCH: u32 = 4;

/// An upload is seen to move by so many bytes at a time.
const PIECE_BYTES: usize = 64 << 10;

/// Connects as the library does, but its timeout, which is 30 s unless a variable such as `AWS_TIMEOUT` sets it, limits only silence.
/// The [`pages`] of listings are checked on their way.
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let patience = humantime::parse_duration(
            &options.get_config_value(&ClientConfigKey::Timeout).unwrap_or_default(),
        )
        .map_err(|error| object_store::Error::Generic {
            store: "AWS_TIMEOUT, GOOGLE_TIMEOUT or AZURE_TIMEOUT",
            source: error.into(),
        })?;
        Ok(HttpClient::new(Watched {
            client: ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?,
            options: options.clone(),
            uploader: OnceCell::new(),
            patience,
            upload_patience: patience.into(),
        }))
    }
}

#[derive(Debug)]
struct Watched {
    client: HttpClient,
    options: ClientOptions,
    uploader: OnceCell<reqwest::Client>,
    patience: Duration,
    upload_patience: Mutex<Duration>,
}

#[async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let listing = pages::Request::of(request.uri());
        let response = match request.body().content_length() > PIECE_BYTES {
            true => self.upload(request).await?,
            false => unless_silent(self.patience, self.client.execute(request)).await??,
        };
        let progress =
            if response.status().is_success() { Progress::of_this_request() } else { Progress::default() };
        let response = response.map(|body| watched(body, progress, self.patience));
        match listing {
            Some(listing) => listing.check(response).await,
            None => Ok(response),
        }
    }
}

impl Watched {
    async fn upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let uploader =
            self.uploader.get_or_try_init(async || uploader(&self.options)).await.map_err(failure)?;
        let progress = Progress::of_this_request();
        let (head, body) = request.into_parts();
        let mut headers = head.headers;
        headers.insert(CONTENT_LENGTH, body.content_length().into());
        let request = uploader.request(head.method, head.uri.to_string()).headers(headers);
        let patience = *self.upload_patience.lock();
        let start = Instant::now();
        let response = tokio::select! {
            biased;
            response = request.body(in_pieces(body, progress.clone())).send() => response.map_err(failure)?,
            () = progress.pauses_for(patience) => {
                *self.upload_patience.lock() = (MOST_STRETCH * self.patience).min(2 * patience);
                return Err(silent_for(patience));
            }
        };
        if start.elapsed() < self.patience {
            *self.upload_patience.lock() = self.patience;
        }
        Ok(http::Response::from(response).map(|body| HttpResponseBody::new(body.map_err(failure))))
    }
}

/// The library's client takes a body whole, and shows nothing of how it leaves. This one goes the same way to the server.
fn uploader(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let setting = |key| options.get_config_value(&key);
    let mut builder = reqwest::Client::builder().http1_only().connect_timeout(CONNECT_TIMEOUT);
    if let Some(url) = setting(ClientConfigKey::ProxyUrl) {
        let exceptions = setting(ClientConfigKey::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(exceptions));
        if let Some(pem) = setting(ClientConfigKey::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    builder
        .danger_accept_invalid_certs(
            setting(ClientConfigKey::AllowInvalidCertificates).is_some_and(|it| is_yes(&it)),
        )
        .build()
}

/// The connection takes another piece whenever it has written an earlier one.
fn in_pieces(body: HttpRequestBody, progress: Progress) -> reqwest::Body {
    let split = |bytes: Bytes| {
        let piece = |chunk| Ok::<_, HttpError>(bytes.slice_ref(chunk));
        stream::iter(Vec::from_iter(bytes.chunks(PIECE_BYTES).map(piece)))
    };
    let pieces = body.into_data_stream().map_ok(split).try_flatten();
    reqwest::Body::wrap_stream(pieces.inspect_ok(move |_| progress.note()))
}

fn failure(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Interrupted };
    HttpError::new(kind, error.without_url())
}

fn watched(body: HttpResponseBody, progress: Progress, patience: Duration) -> HttpResponseBody {
    let frames = stream::try_unfold((body, progress), move |(mut body, progress)| async move {
        let frame = unless_silent(patience, body.frame()).await?.transpose()?;
        progress.note();
        Ok(frame.map(|frame| (frame, (body, progress))))
    });
    HttpResponseBody::new(StreamBody::new(frames))
}

async fn unless_silent<T>(patience: Duration, next: impl Future<Output = T>) -> Result<T, HttpError> {
    timeout(patience, next).await.map_err(|_| silent_for(patience))
}

fn silent_for(time: Duration) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Timeout, format!("it was silent for {time:?}").into())
}

#[cfg(test)]
mod tests;
