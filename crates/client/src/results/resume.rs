//! Lets a download outlast its manifest.
//!
//! A manifest's signatures expire, and its holders may fail or restart at other addresses. A blob's name always means the
//! same bytes, so a fetch that fails asks for a fresh manifest and goes on, and nothing that was read is read again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use phantom_api::{Blob, ErrorKind, Manifest, Result};
use tokio::time::{Instant, sleep};

use super::source::Fetch;

/// How long to go on when no holder of a blob answers. They may be restarting.
const RETRY_FOR: Duration = Duration::from_secs(10);

/// The pause before the manifest is asked for again.
const RENEWAL_PAUSE: Duration = Duration::from_millis(500);

/// A fresh manifest's blobs, by their unsigned names. A download leaves some fetches unpolled while it awaits another, so
/// this is a future that any of them can drive, and not a lock that one could hold.
type Renewal<'a> = Shared<BoxFuture<'a, Result<Arc<HashMap<String, Blob>>>>>;

/// Fetches through `nodes`, with the manifests that `renew` gives.
pub struct Resuming<'a, F, R> {
    nodes: F,
    renew: R,
    /// The latest, which may still be under way.
    renewal: Mutex<Option<Renewal<'a>>>,
}

impl<'a, F, R: Fn() -> M, M: Future<Output = Result<Manifest>> + Send + 'a> Resuming<'a, F, R> {
    /// Nothing is renewed until a fetch fails.
    pub fn new(nodes: F, renew: R) -> Self {
        Self { nodes, renew, renewal: Mutex::default() }
    }

    /// Begins a renewal after the one with which a fetch `failed`, unless another fetch already has.
    fn renew_after(&self, failed: Option<&Renewal<'a>>) {
        let mut latest = self.renewal.lock();
        if latest.as_ref().is_some_and(|latest| failed.is_none_or(|failed| !latest.ptr_eq(failed))) {
            return;
        }
        let manifest = (self.renew)();
        let renewal = async move {
            sleep(RENEWAL_PAUSE).await;
            let mut manifest = manifest.await?;
            Ok(Arc::new(
                manifest.blobs_mut().map(|blob| (blob.unsigned_name().to_owned(), blob.clone())).collect(),
            ))
        };
        *latest = Some(renewal.boxed().shared());
    }
}

impl<'a, F: Fetch, R: Fn() -> M + Sync, M: Future<Output = Result<Manifest>> + Send + 'a> Fetch
    for Resuming<'a, F, R>
{
    async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
        let rerun =
            || ErrorKind::Conflict.because("the job was run again during the download; download it again");
        let mut has_failed = false;
        let mut first_retry = None;
        loop {
            let renewal = self.renewal.lock().clone();
            let latest = match renewal.clone() {
                Some(renewal) => {
                    let (blobs, name) = (renewal.await?, blob.unsigned_name());
                    let of_series = || {
                        Blob::in_series(name)
                            .and_then(|(series, number)| Some(blobs.get(series)?.numbered(number)))
                    };
                    blobs.get(name).cloned().or_else(of_series).ok_or_else(rerun)?
                }
                None => blob.clone(),
            };
            // The clock starts after the first renewal, which may have had to wait for a new leader.
            let is_last_try =
                has_failed && first_retry.get_or_insert_with(Instant::now).elapsed() >= RETRY_FOR;
            match self.nodes.fetch(&latest).await {
                Err(error) if error.kind == ErrorKind::Unavailable && !is_last_try => {
                    self.renew_after(renewal.as_ref())
                }
                outcome => return outcome,
            }
            has_failed = true;
        }
    }
}
