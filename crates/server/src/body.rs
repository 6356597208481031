//! Receives and parses the JSON bodies whose size users decide: batches, estimates and loads.
//!
//! Parsed JSON can take a hundred times the memory of its text, so a limit on the text is not enough. A body is
//! first scanned for what parsing it will take. It is refused if that is too much, and otherwise waits until the
//! parsing budget has that much free.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request};
use axum::http::header::CONTENT_TYPE;
use futures::TryStreamExt;
use phantom_api::ErrorKind::{Invalid, Unavailable};
use phantom_api::{MAX_BATCH_JOBS, Result};
use phantom_format::json::Strict;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use crate::Server;
use crate::access::{Caller, ShownToken};
use crate::at_work::{AtWork, Try};
use crate::bound::Bound;
use crate::budget::Lease;
use crate::failure::Failure;
use crate::limits::MAX_PARSED_BYTES;
use crate::paced::SLOWEST_RATE;

/// A body may fall behind the [`SLOWEST_RATE`] by this much.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Checking a filter takes up to this many times its length, and filters are checked one at a time.
const FILTER_EXPANSION: usize = 8;
const LONGEST_FILTER: usize = 1 << 20;

/// Every request takes this much at least, which bounds how many a user can start and then hang up on.
const SMALLEST_GRANT: usize = 512 << 10;

/// A body up to this size, such as a night of 200 jobs, never waits behind larger ones. It needs no budget to be
/// received, because the quota of requests bounds that well enough.
const SMALL_BODY_BYTES: usize = 128 << 10;

/// A request's JSON body within its route's [`Bound`], with the memory that it was granted.
pub(crate) struct Parsed<T> {
    pub value: T,
    pub memory: Grant,
}

/// Memory for working on one request.
pub(crate) struct Grant {
    _lease: Lease,
    /// The work on a large body grows with its size, and another try would begin it again.
    _at_work: Option<AtWork>,
}

impl Grant {
    /// Runs `work` to its end and only then returns the memory, even if the client hangs up. The blocking
    /// threads that it uses cannot be stopped, so a client could otherwise start any number of them.
    pub async fn spend_on<T: Send + 'static>(self, work: impl Future<Output = T> + Send + 'static) -> T {
        let task = tokio::spawn(async move {
            let outcome = work.await;
            drop(self);
            outcome
        });
        task.await.expect("a request does not panic")
    }
}

impl<T> FromRequest<Arc<Server>> for Parsed<T>
where
    T: DeserializeOwned + Send + 'static,
{
    type Rejection = Failure;

    async fn from_request(request: Request, server: &Arc<Server>) -> Result<Self, Failure> {
        let caller = request.extensions().get::<Caller>().expect("the route is guarded").clone();
        let token = ShownToken::of(&request);
        let kind = request.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
        if !kind.is_some_and(|kind| kind.to_ascii_lowercase().starts_with("application/json")) {
            return Err(Invalid
                .because("the request needs the header `Content-Type: application/json`")
                .into());
        }
        let bound = *request.extensions().get::<Bound>().expect("every route has a bound");
        let max_bytes = bound.request;
        let announced = request.body().size_hint().exact().map_or(max_bytes, |bytes| bytes as usize);
        let expected = announced.min(max_bytes);

        // It may wait here for the bodies before it, which are arriving too.
        let at_work = request.extensions().get::<Try>().cloned().and_then(Try::begin_work);
        let is_small = expected <= SMALL_BODY_BYTES;
        let text = if is_small {
            receive(request, expected, max_bytes).await?.into()
        } else {
            let upload = server.limits.uploads.take(caller.name(), expected).await;
            upload.attach(receive(request, expected, max_bytes).await?.into())
        };
        let _at_work = at_work.filter(|_| !is_small);
        let scan = spawn_blocking(move || (parsed_bytes(&text), text));
        let (needed, text) = scan.await.expect("scanning does not panic");
        if needed > MAX_PARSED_BYTES as usize {
            let advice =
                format!("split it into batches of at most {MAX_BATCH_JOBS} jobs, with fewer sources");
            return Err(Invalid.because(format!("the request holds too many values; {advice}")).into());
        }

        let checking = FILTER_EXPANSION * text.len().min(LONGEST_FILTER);
        let granted = (needed + checking).max(SMALLEST_GRANT);
        let budget = match (is_small, bound.may_wait) {
            (true, true) => &server.limits.small_transfers,
            (true, false) => &server.limits.small_parsing,
            (false, _) => &server.limits.parsing,
        };
        let memory = Grant { _lease: budget.take(caller.name(), granted).await, _at_work };
        let parse =
            spawn_blocking(move || serde_json::from_slice(&text).map(|Strict(value)| Self { value, memory }));
        let parsed = parse.await.expect("parsing does not panic");
        token.check_again(server).await?;
        Ok(parsed.map_err(|error| Invalid.because(describe(&error)))?)
    }
}

/// Reads a whole body into a buffer of the size that it announced.
async fn receive(request: Request, expected: usize, max_bytes: usize) -> Result<Vec<u8>> {
    let mut chunks = request.into_body().into_data_stream();
    let mut text = Vec::with_capacity(expected);
    let mut deadline = Instant::now() + UPLOAD_TIMEOUT;
    loop {
        let chunk = timeout_at(deadline, chunks.try_next()).await;
        let chunk = chunk.map_err(|_| Unavailable.because("the request arrived too slowly"))?;
        let Some(chunk) = chunk.map_err(|error| Invalid.because(error))? else { return Ok(text) };
        if text.len() + chunk.len() > max_bytes {
            return Err(Invalid.because(format!("the request has more than {max_bytes} bytes; split it")));
        }
        text.extend_from_slice(&chunk);
        let earned = Duration::from_secs_f64(chunk.len() as f64 / SLOWEST_RATE);
        deadline = (deadline + earned).min(Instant::now() + UPLOAD_TIMEOUT);
    }
}

/// The parser's complaint, which is cut short because it may quote the whole request.
fn describe(error: &serde_json::Error) -> String {
    let complaint: String = error.to_string().chars().take(1000).collect();
    format!("the request is not the JSON that this route takes: {complaint}")
}

/// About how much memory this text takes as a tree of [`serde_json::Value`]s, erring on the high side.
fn parsed_bytes(text: &[u8]) -> usize {
    const VALUE: usize = size_of::<serde_json::Value>();
    /// A map allocates its entries eleven at a time, and may leave half of them unused.
    const OBJECT: usize = 768;
    const ENTRY: usize = 128;
    /// A vector has room for four values at least.
    const ARRAY: usize = 5 * VALUE;
    const STRING: usize = 32;

    let mut bytes = 0;
    let mut in_string = false;
    let mut escaped = false;
    for &byte in text {
        if in_string {
            bytes += 1;
            in_string = escaped || byte != b'"';
            escaped = !escaped && byte == b'\\';
            continue;
        }
        in_string = byte == b'"';
        bytes += match byte {
            b'"' => STRING,
            b'{' => OBJECT,
            b':' => ENTRY,
            b'[' => ARRAY,
            b',' => VALUE,
            _ => 0,
        };
    }
    bytes
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use serde_json::json;

    use super::*;

    fn fits(text: &str) -> bool {
        parsed_bytes(text.as_bytes()) <= MAX_PARSED_BYTES as usize
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_taken_however_long_that_takes_but_a_trickle_is_not() {
        for (bytes_a_second, is_taken) in [(20_000, true), (100, false)] {
            let chunks = futures::stream::iter(0..1000).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                std::io::Result::Ok(vec![0; bytes_a_second])
            });
            let request = Request::new(axum::body::Body::from_stream(chunks));
            assert_eq!(receive(request, 1000 * bytes_a_second, usize::MAX).await.is_ok(), is_taken);
        }
    }

    #[test]
    fn large_ordinary_batches_fit() {
        let sources: Vec<_> = (10_000_000..10_015_000).collect();
        let search = json!({"name": "a", "algorithm": "bfs", "sources": sources});
        assert!(fits(&json!(vec![search; 200]).to_string()));
        let filtered =
            json!({"name": "a\"", "algorithm": "cc", "where": format!("id IN ({})", "1,".repeat(1500))});
        assert!(fits(&json!(vec![filtered; MAX_BATCH_JOBS]).to_string()));
    }

    #[test]
    fn text_that_swells_when_parsed_does_not_fit() {
        for item in ["1,", "[1],", r#"{"":1},"#, r#""\\","#] {
            assert!(!fits(&item.repeat((30 << 20) / item.len())), "{item}");
        }
    }
}
