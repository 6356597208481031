//! A node's side of the API: results go from here straight to clients.
//!
//! Nodes know no users. The coordinator checks who owns a result and signs its blobs' names, and a node serves
//! any name with a fresh signature. A signed name is `BLOB~READER~EXPIRY~SIGNATURE`. The reader is a tag that
//! stands for the user, so that the node can keep one user from taking all its connections and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::middleware::map_response;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use phantom_api::{Blobs, CHECKSUM_HEADER, ErrorKind, Result};
use phantom_runtime::memory::{Loan, Reservation};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep};

use crate::access::Caller;
use crate::budget::{Budget, keeping};
use crate::failure::{self, Failure};
use crate::listen::Connection;
use crate::since_1970;

/// How long a signed name is good for, and so how long a revoked user can go on reading a result whose manifest
/// they already hold.
const VALID_FOR: Duration = Duration::from_secs(3600);

/// How many users must be downloading before another has to wait.
const SHARES: usize = 3;

/// How many blobs one user may be reading from the disk at once.
const READS_PER_USER: u32 = 2;

/// How long a large blob waits for spare memory. A client waits a little longer for its answer.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(15);
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// If it finds no room so many times in a row while nothing else uses the node, it never will. It is then sent all the same,
/// or a result that is done could not be read.
const HOPELESS_LOOKS: u32 = 10;

/// How long it may still take to leave once work needs that memory. The work waits for 2 s.
const TIME_TO_REPAY: Duration = Duration::from_secs(1);

/// Signs blobs' names, and checks them.
#[derive(Clone)]
pub struct Signer {
    key: [u8; 32],
    /// The time since 1970.
    clock: Arc<dyn Fn() -> Duration + Send + Sync>,
}

/// What a signed name allows.
#[derive(Debug, PartialEq)]
struct Permission<'a> {
    blob: &'a str,
    reader: &'a str,
}

impl Signer {
    /// All processes with the same cluster secret agree.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: blake3::derive_key("phantom blob names v2", secret), clock: Arc::new(since_1970) }
    }

    /// Goes by the leader's time since 1970, whenever `clock` knows it. Machines' own clocks may differ by any amount.
    pub fn with_clock(self, clock: impl Fn() -> Option<Duration> + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(move || clock().unwrap_or_else(since_1970)), ..self }
    }

    pub(crate) fn sign(&self, blob: &str, caller: &Caller) -> String {
        self.sign_until(blob, caller, (self.clock)() + VALID_FOR)
    }

    fn sign_until(&self, blob: &str, caller: &Caller, expiry: Duration) -> String {
        let reader = blake3::hash(caller.name().as_bytes()).to_hex();
        let claim = format!("{blob}~{}~{}", &reader[..8], expiry.as_secs());
        format!("{claim}~{}", blake3::keyed_hash(&self.key, claim.as_bytes()))
    }

    fn check<'a>(&self, signed: &'a str) -> Result<Permission<'a>> {
        let permission = || {
            let (claim, signature) = signed.rsplit_once('~')?;
            let (subject, expiry) = claim.rsplit_once('~')?;
            let (blob, reader) = subject.rsplit_once('~')?;
            let is_genuine =
                blake3::Hash::from_hex(signature).ok()? == blake3::keyed_hash(&self.key, claim.as_bytes());
            // A name from a leader whose clock was far ahead must not be good for that much longer.
            let now = (self.clock)();
            let is_fresh = (now..now + 2 * VALID_FOR).contains(&Duration::from_secs(expiry.parse().ok()?));
            (is_genuine && is_fresh).then_some(Permission { blob, reader })
        };
        permission().ok_or_else(|| {
            ErrorKind::Forbidden.because("the name is forged or expired; fetch the manifest again")
        })
    }
}

struct BlobServer {
    blobs: Arc<dyn Blobs>,
    /// Where `blobs` are read.
    node_runtime: Handle,
    signer: Signer,
    /// In blobs that the disk is being asked for.
    reading: Budget,
    /// In bytes.
    sending: Budget,
    /// One user's part of that. A blob that is larger needs spare memory.
    share: usize,
    /// The line of those who wait for spare memory.
    borrowers: Mutex<()>,
}

/// The routes of a node. The blobs that it is reading or sending take at most `buffer_bytes`. One that is too large for
/// that goes in spare memory, one for each user at most. They are read on the caller's runtime, wherever the routes are served.
pub fn node_routes(blobs: Arc<dyn Blobs>, signer: Signer, buffer_bytes: u64) -> Router {
    let share = (buffer_bytes / SHARES as u64).clamp(1, 1 << 30) as u32;
    let server = BlobServer {
        blobs,
        node_runtime: Handle::current(),
        signer,
        reading: Budget::new(SHARES, READS_PER_USER),
        sending: Budget::new(SHARES, share),
        share: share as usize,
        borrowers: Mutex::default(),
    };
    Router::new()
        .route("/v1/blobs/{name}", get(blob))
        .route("/healthz", get(async || "ok\n"))
        .layer(map_response(failure::as_json))
        .with_state(Arc::new(server))
}

async fn blob(
    State(server): State<Arc<BlobServer>>,
    Extension(connection): Extension<Connection>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, Failure> {
    let Permission { blob, reader } = server.signer.check(&name)?;
    connection.belongs_to(reader).await;

    let turn = server.reading.take(reader, 1).await;
    let (size, turn) = server.ask(blob, turn, |blobs, blob| async move { blobs.size(&blob).await }).await?;
    let lease = server.sending.take(reader, size as usize).await;
    let (loan, room) = server.borrow(size as usize).await?.unzip();
    let read = |blobs: Arc<dyn Blobs>, blob: String| async move {
        let _room = room;
        blobs.read(&blob).await
    };
    let (bytes, (_, lease, loan)) = server.ask(blob, (turn, lease, loan), read).await?;
    let bytes = keeping(bytes, (lease, loan.map(|loan| repay_in_time(loan, connection))));

    let checksum = phantom_runtime::checksum(&bytes);
    Ok(([(CHECKSUM_HEADER, checksum.to_string())], bytes))
}

impl BlobServer {
    /// Makes a call to the disk. That cannot be stopped, so it keeps what is `held` to its end even if the client hangs up.
    async fn ask<T: Send + 'static, H: Send + 'static, F>(
        &self,
        blob: &str,
        held: H,
        call: impl FnOnce(Arc<dyn Blobs>, String) -> F,
    ) -> Result<(T, H)>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let call = call(self.blobs.clone(), blob.to_owned());
        let task = self.node_runtime.spawn(async move { Ok((call.await?, held)) });
        task.await.map_err(|_| ErrorKind::Unavailable.because("the node is stopping"))?
    }

    /// Waits for spare memory, if a blob of this size needs it.
    async fn borrow(&self, size: usize) -> Result<Option<(Loan, Option<Reservation>)>> {
        if size <= self.share {
            return Ok(None);
        }
        let deadline = Instant::now() + WAIT_FOR_MEMORY;
        let _first = self.borrowers.lock().await;
        let mut looks_alone = 0;
        loop {
            let error = match Loan::of(size) {
                Ok((loan, room)) => return Ok(Some((loan, Some(room)))),
                Err(error) => error,
            };
            match Loan::unlimited().filter(|_| self.blobs.is_idle()) {
                Some(loan) if looks_alone == HOPELESS_LOOKS => return Ok(Some((loan, None))),
                Some(_) => looks_alone += 1,
                None if Instant::now() < deadline => looks_alone = 0,
                None => {
                    let reason =
                        format!("the node has no room to send it: {error}; try later, or raise --memory");
                    return Err(ErrorKind::Unavailable.because(reason));
                }
            }
            sleep(LOOK_AGAIN).await;
        }
    }
}

/// Keeps a loan until the returned handle is dropped. If work needs the memory and the client is slow, its connection is closed.
fn repay_in_time(loan: Loan, connection: Connection) -> oneshot::Sender<()> {
    let (handle, dropped) = oneshot::channel();
    tokio::spawn(async move {
        let recall = async {
            loan.wanted_back().await;
            sleep(TIME_TO_REPAY).await;
            connection.close();
            std::future::pending().await
        };
        tokio::select! { biased; _ = dropped => {}, () = recall => {} }
    });
    handle
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_good_for_an_hour_by_the_leaders_clock_however_wrong_that_is() {
        let at = |time: Duration| Signer::new(b"secret").with_clock(move || Some(time));
        for now in [since_1970() - 24 * VALID_FOR, since_1970() + 24 * VALID_FOR] {
            let signed = at(now).sign("output-1", &Caller::Operator);
            assert!(at(now + VALID_FOR / 2).check(&signed).is_ok());
            assert!(at(now + 2 * VALID_FOR).check(&signed).is_err());
            assert!(at(since_1970()).check(&signed).is_err());
        }
    }

    #[test]
    fn only_a_fresh_name_signed_with_the_same_secret_is_served() {
        let signer = Signer::new(b"secret");
        let signed = signer.sign("output-1", &Caller::Operator);
        let permission = signer.check(&signed).unwrap();
        assert_eq!(permission.blob, "output-1");

        assert!(signer.check("output-1").is_err());
        assert!(signer.check(&signed.replace("output-1", "output-2")).is_err());
        assert!(signer.check(&signed.replace(permission.reader, "00000000")).is_err());
        assert!(Signer::new(b"another").check(&signed).is_err());
        assert!(signer.check(&signer.sign_until("output-1", &Caller::Operator, since_1970())).is_err());
    }
}
