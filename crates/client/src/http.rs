//! One request and its answer, with any failure as the API's [`Error`].

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use phantom_api::ErrorKind::{Invalid, Unavailable};
use phantom_api::{AT_WORK_HEADER, Error, Result, TRY_HEADER};
use reqwest::redirect::Policy;
use reqwest::{Client, RequestBuilder, Response};
use tokio::time::{sleep, timeout};

use crate::fresh_key;

/// A body that stops for this long is given up, however large it is.
const LONGEST_STALL: Duration = Duration::from_secs(5);

/// How long an idle connection is kept. Servers close theirs later.
const KEEP_IDLE: Duration = Duration::from_secs(20);

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

/// Why a request has had no answer.
pub struct NoAnswer {
    pub error: Error,
    /// Whether the server took the connection and then closed it, as one does that has too many.
    pub was_hung_up_on: bool,
}

impl From<NoAnswer> for Error {
    fn from(failure: NoAnswer) -> Self {
        failure.error
    }
}

impl From<reqwest::Error> for NoAnswer {
    fn from(error: reqwest::Error) -> Self {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let is_hang_up =
            |error: &io::Error| matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof);
        let was_hung_up_on = match error.is_connect() {
            true => causes(&error).filter_map(|cause| cause.downcast_ref()).any(is_hang_up),
            false => error.is_request(),
        };
        Self { error: describe(error), was_hung_up_on }
    }
}

/// Waits before a request is repeated. The pause doubles with its earlier `repeats`, and differs from client to client.
pub async fn pause(repeats: u32) {
    let longest = LONGEST_PAUSE.min(FIRST_PAUSE.saturating_mul(2u32.saturating_pow(repeats)));
    let random = getrandom::u32().expect("the operating system has randomness");
    sleep(longest.mul_f64(0.5 + f64::from(random) / f64::from(u32::MAX) / 2.0)).await;
}

/// An HTTP client that trusts only the cluster's `authority`, given in PEM.
pub fn client(authority: Option<&[u8]>) -> Result<Client> {
    let builder = Client::builder()
        .tls_backend_preconfigured(crate::tls::config(authority)?)
        .http1_only()
        // A token goes only to the address that its user gave, never to a proxy or to where a redirect points.
        .no_proxy()
        .redirect(Policy::none())
        .pool_idle_timeout(KEEP_IDLE);
    builder.build().map_err(|error| Invalid.because(error))
}

/// The head of the answer, whatever its status. An error means that no answer came within `limit`.
pub async fn send(request: RequestBuilder, limit: Duration) -> Result<Response> {
    let answer = timeout(limit, request.send()).await;
    answer.map_err(|_| Unavailable.because(format!("no answer in {limit:?}")))?.map_err(describe)
}

/// As [`send`], but the `limit` begins again whenever the `server` says that the request is making progress.
pub async fn send_patiently(
    request: RequestBuilder,
    server: &str,
    limit: Duration,
) -> Result<Response, NoAnswer> {
    let name = fresh_key();
    let (client, request) = request.header(TRY_HEADER, &name).build_split();
    let is_at_work = async || {
        let answer = client.get(format!("{server}/readyz")).header(AT_WORK_HEADER, &name).send().await;
        let Ok(answer) = answer else { return false };
        answer.headers().contains_key(AT_WORK_HEADER) && read(answer).await.is_ok()
    };
    let sign_of_work = async || {
        sleep(limit / 2).await;
        while !is_at_work().await {
            sleep(limit / 6).await;
        }
    };
    let silence = async { while timeout(limit, sign_of_work()).await.is_ok() {} };
    tokio::select! {
        biased;
        answer = client.execute(request?) => Ok(answer?),
        () = silence => Err(NoAnswer { error: Unavailable.because(format!("no answer in {limit:?}")), was_hung_up_on: false }),
    }
}

/// The body of a successful answer, or the error in any other.
pub async fn read(response: Response) -> Result<Bytes> {
    read_counting(response, LONGEST_STALL, &AtomicU64::default()).await
}

/// As [`read`], adding to `received` as the bytes arrive, and giving up once none has for the `longest_stall`.
pub async fn read_counting(
    mut response: Response,
    longest_stall: Duration,
    received: &AtomicU64,
) -> Result<Bytes> {
    let mut bytes = Vec::new();
    loop {
        let chunk = timeout(longest_stall, response.chunk()).await;
        match chunk.map_err(|_| Unavailable.because("the answer stalled"))?.map_err(describe)? {
            Some(chunk) => {
                received.fetch_add(chunk.len() as u64, Relaxed);
                bytes.extend_from_slice(&chunk);
            }
            None => break,
        }
    }
    let status = response.status();
    if status.is_success() {
        return Ok(bytes.into());
    }
    // Anything but our own JSON comes from a proxy, or from some other server.
    Err(serde_json::from_slice(&bytes).unwrap_or_else(|_| Unavailable.because(format!("HTTP {status}"))))
}

/// Gives only the root cause, since the outer errors repeat the URL, which may hold a signed name.
fn describe(error: reqwest::Error) -> Error {
    let kind = if error.is_builder() { Invalid } else { Unavailable };
    kind.because(causes(&error).last().unwrap_or(&error))
}

/// An I/O error that wraps another does not give that as its source.
fn causes(error: &reqwest::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |&error| {
        let wrapped = error.downcast_ref().and_then(io::Error::get_ref);
        wrapped.map(|inner| inner as &dyn std::error::Error).or_else(|| error.source())
    })
}
