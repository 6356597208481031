//! A node's side of the API: results go from here straight to clients.
//!
//! Nodes know no users. The coordinator checks who owns a result and signs its blobs' names, and a node serves
//! any name with a fresh signature. A signed name is `BLOB~READER~PERMIT~EXPIRY~SIGNATURE`. The reader is a tag that
//! stands for the user, so that the node can keep one user from taking all its connections and memory. The node asks the
//! leader about a user's permit at every request, and again while it sends, so a revocation ends their names and their downloads.
//! The operator's have none.
//!
//! A blob that is larger than its user's share of that memory is read twice. It is checked before its first byte is sent, and
//! then sent in slices. Its last slice is held back unless they all match the checksum again.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::{from_fn, map_response};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Blobs, CHECKSUM_HEADER, ErrorKind, Result, Service};
use phantom_runtime::RunningChecksum;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::access::Caller;
use crate::budget::{Budget, Lease, keeping};
use crate::failure::{self, Failure};
use crate::listen::Connection;
use crate::{at_work, since_1970};

/// How long a signed name is good for.
const VALID_FOR: Duration = Duration::from_secs(3600);

/// How many users must be downloading before another has to wait.
const SHARES: usize = 3;

/// How many blobs one user may be reading from the disk at once.
const READS_PER_USER: u32 = 2;

/// How many of one user's requests may be waiting for the leader's word at once.
const CHECKS_PER_USER: u32 = 8;

/// How much of a large blob is read at a time. A connection asks for a slice while the end of the last is still leaving, so it holds two.
const SLICE: usize = 256 << 10;

/// For how long after the leader's word a node goes on sending a user's blob.
const PERMITTED_FOR: Duration = Duration::from_millis(100);

/// Signs blobs' names, and checks them.
#[derive(Clone)]
pub struct Signer {
    key: [u8; 32],
    /// The leader's time since 1970, if that is known.
    clock: Arc<dyn Fn() -> Option<Duration> + Send + Sync>,
}

/// Whom names are signed for.
pub(crate) struct Reader {
    tag: String,
    permit: String,
}

impl Reader {
    /// The caller, with the rights that they have now.
    pub async fn of(caller: &Caller, service: &dyn Service) -> Result<Self> {
        let permit = match caller.user() {
            Some(user) => service.permit(user).await?,
            None => String::new(),
        };
        Ok(Self::new(caller.name(), permit))
    }

    fn new(name: &str, permit: String) -> Self {
        Self { tag: blake3::hash(name.as_bytes()).to_hex()[..8].to_owned(), permit }
    }
}

/// What a signed name allows.
#[derive(Debug, PartialEq)]
struct Permission<'a> {
    blob: &'a str,
    reader: &'a str,
    permit: &'a str,
}

impl Signer {
    /// All processes with the same cluster secret agree.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: blake3::derive_key("phantom blob names v2", secret), clock: Arc::new(|| None) }
    }

    /// Goes by the leader's time since 1970, whenever `clock` knows it. Machines' own clocks may differ by any amount.
    pub fn with_clock(self, clock: impl Fn() -> Option<Duration> + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), ..self }
    }

    /// What signs the marks on a user's export folders. It says nothing of the key that signs names.
    pub(crate) fn owner_key(&self, user: &str) -> [u8; 32] {
        blake3::derive_key("phantom export folders v1", &[&self.key, user.as_bytes()].concat())
    }

    fn now(&self) -> Duration {
        (self.clock)().unwrap_or_else(since_1970)
    }

    pub(crate) fn sign(&self, blob: &str, reader: &Reader) -> String {
        self.sign_until(blob, reader, self.now() + VALID_FOR)
    }

    fn sign_until(&self, blob: &str, Reader { tag, permit }: &Reader, expiry: Duration) -> String {
        let claim = format!("{blob}~{tag}~{permit}~{}", expiry.as_secs());
        format!("{claim}~{}", blake3::keyed_hash(&self.key, claim.as_bytes()))
    }

    fn check<'a>(&self, signed: &'a str) -> Result<Permission<'a>> {
        let permission = || {
            let (claim, signature) = signed.rsplit_once('~')?;
            let (subject, expiry) = claim.rsplit_once('~')?;
            let (subject, permit) = subject.rsplit_once('~')?;
            let (blob, reader) = subject.rsplit_once('~')?;
            let signature = blake3::Hash::from_hex(signature).ok()?;
            let signs = |name: &str| {
                signature == blake3::keyed_hash(&self.key, [name, &claim[blob.len()..]].concat().as_bytes())
            };
            let is_genuine =
                signs(blob) || phantom_api::Blob::in_series(blob).is_some_and(|(series, _)| signs(series));
            // A name from a leader whose clock was far ahead must not be good for that much longer.
            let now = self.now();
            let is_fresh = (now..now + 2 * VALID_FOR).contains(&Duration::from_secs(expiry.parse().ok()?));
            (is_genuine && is_fresh).then_some(Permission { blob, reader, permit })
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
    /// In permits that the leader is being asked about.
    checking: Budget,
    /// In blobs that the disk is being asked for.
    reading: Budget,
    /// The same for the later slices of blobs. Those who hold `reading` may be waiting for the memory that these blobs have.
    reading_on: Budget,
    /// In bytes.
    sending: Budget,
    /// One user's part of that. A blob that is larger goes in slices.
    share: usize,
}

/// The routes of a node. The blobs that it is reading or sending take at most `buffer_bytes`. They are read on the caller's
/// runtime, wherever the routes are served.
pub fn node_routes(blobs: Arc<dyn Blobs>, signer: Signer, buffer_bytes: u64) -> Router {
    let share = (buffer_bytes / SHARES as u64).clamp(2 * SLICE as u64, 1 << 30) as u32;
    let server = BlobServer {
        blobs,
        node_runtime: Handle::current(),
        signer,
        checking: Budget::new(SHARES, CHECKS_PER_USER),
        reading: Budget::new(SHARES, READS_PER_USER),
        reading_on: Budget::new(SHARES, READS_PER_USER),
        sending: Budget::new(SHARES, share),
        share: share as usize,
    };
    Router::new()
        .route("/v1/blobs/{name}", get(blob).layer(from_fn(at_work::throughout)))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .layer(map_response(failure::as_json))
        .with_state(Arc::new(server))
}

async fn ready(State(server): State<Arc<BlobServer>>) -> Result<&'static str, Failure> {
    let reason = "this node has yet to join a leader, or copies are still being rebuilt";
    // Links cannot be checked without the leader's time.
    let is_ready = (server.signer.clock)().is_some() && server.blobs.is_ready();
    Ok(is_ready.then_some("ok\n").ok_or_else(|| ErrorKind::Unavailable.because(reason))?)
}

async fn blob(
    State(server): State<Arc<BlobServer>>,
    Extension(connection): Extension<Connection>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, Failure> {
    let Permission { blob, reader, permit } = server.signer.check(&name)?;
    connection.belongs_to(reader).await;
    server.check_permit(reader, permit).await?;
    let permitted_at = Instant::now();

    let turn = server.reading.take(reader, 1).await;
    let (size, turn) = server.ask(blob, turn, |blobs, blob| async move { blobs.size(&blob).await }).await?;
    let is_whole = size <= server.share as u64;
    let lease = Arc::new(server.sending.take(reader, if is_whole { size as usize } else { 2 * SLICE }).await);
    let (first, checksum) =
        server.read(blob, 0, if is_whole { size as usize } else { SLICE }, turn, &lease).await?;

    let headers = [
        (CHECKSUM_HEADER, checksum.to_string()),
        (CONTENT_LENGTH.as_str(), size.to_string()),
        (CONTENT_TYPE.as_str(), "application/octet-stream".into()),
    ];
    let mut sent = RunningChecksum::default();
    if !is_whole {
        sent.add(&first);
    }
    let offset = first.len() as u64;
    let gate = Gate { server: server.clone(), reader: reader.into(), permit: permit.into(), permitted_at };
    let starts = (0..first.len()).step_by(SLICE);
    let first = starts.map(move |start| Ok(first.slice(start..first.len().min(start + SLICE))));
    let rest = Rest { blob: blob.into(), reader: reader.into(), server, lease, size, checksum, offset, sent };
    let slices = stream::iter(first).chain(stream::try_unfold(rest, Rest::next)).boxed();
    let permitted = stream::try_unfold((gate, slices), |(mut gate, mut slices)| async move {
        let Some(slice) = slices.try_next().await? else { return Ok(None) };
        gate.pass().await.map(|()| Some((slice, (gate, slices))))
    });
    Ok((headers, Body::from_stream(permitted)))
}

/// Ends a blob short of its length once its permit is void. A reader could otherwise hold any number open, and read them much later.
struct Gate {
    server: Arc<BlobServer>,
    reader: String,
    permit: String,
    permitted_at: Instant,
}

impl Gate {
    async fn pass(&mut self) -> Result<()> {
        if self.permitted_at.elapsed() >= PERMITTED_FOR {
            self.server.check_permit(&self.reader, &self.permit).await?;
            self.permitted_at = Instant::now();
        }
        Ok(())
    }
}

/// What has yet to be sent of a large blob. Between slices it holds nothing but its lease.
struct Rest {
    server: Arc<BlobServer>,
    blob: String,
    reader: String,
    lease: Arc<Lease>,
    size: u64,
    checksum: u32,
    offset: u64,
    /// The checksum of all before the offset.
    sent: RunningChecksum,
}

impl Rest {
    /// The next slice. An error closes the connection short of the length that was announced.
    async fn next(mut self) -> Result<Option<(Bytes, Self)>> {
        if self.offset == self.size {
            return Ok(None);
        }
        let slice = self.read(self.offset, SLICE).await?;
        self.offset += slice.len() as u64;
        self.sent.add(&slice);
        if slice.is_empty() || (self.offset >= self.size && self.sent.value() != self.checksum) {
            // That checks the whole again, and so has a damaged copy replaced.
            self.read(0, 0).await?;
            return Err(ErrorKind::Unavailable.because("the blob changed while it was sent"));
        }
        Ok(Some((slice, self)))
    }

    async fn read(&self, offset: u64, most: usize) -> Result<Bytes> {
        let turn = self.server.reading_on.take(&self.reader, 1).await;
        Ok(self.server.read(&self.blob, offset, most, turn, &self.lease).await?.0)
    }
}

impl BlobServer {
    async fn check_permit(&self, reader: &str, permit: &str) -> Result<()> {
        if permit.is_empty() {
            return Ok(());
        }
        let turn = self.checking.take(reader, 1).await;
        let (holds, _) =
            self.ask(permit, turn, |blobs, permit| async move { blobs.is_permitted(&permit).await }).await?;
        let refusal =
            "a token or a grant has been revoked since the name was signed; fetch the manifest again";
        holds.then_some(()).ok_or_else(|| ErrorKind::Forbidden.because(refusal))
    }

    /// As [`Blobs::read`]. The bytes keep the `lease` until they have been sent.
    async fn read(
        &self,
        blob: &str,
        offset: u64,
        most: usize,
        turn: Lease,
        lease: &Arc<Lease>,
    ) -> Result<(Bytes, u32)> {
        let read = |blobs: Arc<dyn Blobs>, blob: String| async move { blobs.read(&blob, offset, most).await };
        let ((bytes, checksum), (_, lease)) = self.ask(blob, (turn, lease.clone()), read).await?;
        Ok((keeping(bytes, lease), checksum))
    }

    /// Makes a call to the disk or the leader. That cannot be stopped, so it keeps what is `held` to its end even if the client hangs up.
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
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Far more than the buffers of a socket take.
    const SIZE: usize = (64 << 20) + 5;

    fn operator() -> Reader {
        Reader::new("", String::new())
    }

    /// Blobs of sevens. The later slices of `rots` are eights, and `goes` has none.
    #[derive(Default)]
    struct Sevens {
        checks: AtomicUsize,
        is_revoked: AtomicBool,
        /// One reference for each slice that is in memory, and one more.
        slices: Arc<()>,
    }

    #[phantom_api::async_trait]
    impl Blobs for Sevens {
        fn is_ready(&self) -> bool {
            true
        }

        async fn is_permitted(&self, _: &str) -> Result<bool> {
            Ok(!self.is_revoked.load(SeqCst))
        }

        async fn read(&self, name: &str, offset: u64, most: usize) -> Result<(Bytes, u32)> {
            assert!(most <= SLICE && Arc::strong_count(&self.slices) <= 4, "too much is in memory");
            if offset > 0 && name == "goes" {
                return Err(ErrorKind::NotFound.because("it was deleted"));
            }
            self.checks.fetch_add(usize::from(offset == 0), SeqCst);
            let byte = if offset > 0 && name == "rots" { 8 } else { 7 };
            let bytes = vec![byte; most.min(SIZE - offset as usize)];
            let checksum = if offset == 0 { phantom_runtime::checksum(&vec![7; SIZE]) } else { 0 };
            Ok((keeping(bytes.into(), self.slices.clone()), checksum))
        }

        async fn size(&self, _: &str) -> Result<u64> {
            Ok(SIZE as u64)
        }
    }

    #[tokio::test]
    async fn a_node_is_ready_only_once_a_leader_has_told_it_the_time() {
        for (time, status) in [(None, "HTTP/1.1 503"), (Some(since_1970()), "HTTP/1.1 200")] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let routes =
                node_routes(Arc::new(Sevens::default()), Signer::new(b"secret").with_clock(move || time), 0);
            tokio::spawn(crate::serve(listener, None, routes, 16));
            socket.write_all(b"GET /readyz HTTP/1.1\r\nconnection: close\r\n\r\n").await.unwrap();
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with(status), "{answer}");
        }
    }

    /// Serves the blobs with the least memory. The function asks for one as some user, and reads the head of the answer.
    async fn serve(blobs: Arc<Sevens>) -> impl AsyncFn(&str, Caller) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(crate::serve(listener, None, node_routes(blobs, Signer::new(b"secret"), 0), 16));
        async move |blob, caller: Caller| {
            let name = Signer::new(b"secret").sign(blob, &Reader::new(caller.name(), caller.name().into()));
            let mut socket = TcpStream::connect(address).await.unwrap();
            let request = format!("GET /v1/blobs/{name} HTTP/1.1\r\nconnection: close\r\n\r\n");
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n")
                && let Ok(byte) = socket.read_u8().await
            {
                head.push(byte.into());
            }
            assert!(head.is_empty() || head.contains(&format!("content-length: {SIZE}\r\n")), "{head}");
            socket
        }
    }

    async fn body(mut socket: TcpStream) -> Vec<u8> {
        let mut body = Vec::new();
        let _ = socket.read_to_end(&mut body).await;
        body
    }

    #[tokio::test]
    async fn a_large_blob_leaves_in_slices_while_another_user_reads_nothing() {
        let ask = serve(Arc::default()).await;
        let _stalled = ask("sound", Caller::User("eve".into())).await;
        assert!(body(ask("sound", Caller::Operator).await).await == vec![7; SIZE]);
    }

    #[tokio::test]
    async fn a_blob_that_is_being_sent_ends_with_its_permit() {
        let blobs = Arc::<Sevens>::default();
        let ask = serve(blobs.clone()).await;
        for is_revoked in [false, true] {
            let socket = ask("sound", Caller::User("eve".into())).await;
            blobs.is_revoked.store(is_revoked, SeqCst);
            tokio::time::sleep(PERMITTED_FOR).await;
            assert_eq!(body(socket).await.len() < SIZE, is_revoked);
        }
    }

    #[tokio::test]
    async fn a_blob_that_rots_or_goes_while_it_is_sent_ends_short_of_its_length() {
        let blobs = Arc::<Sevens>::default();
        let ask = serve(blobs.clone()).await;
        assert!(body(ask("rots", Caller::Operator).await).await.len() < SIZE);
        assert_eq!(blobs.checks.load(SeqCst), 2, "the store must find the damage");
        assert!(body(ask("goes", Caller::Operator).await).await.len() < SIZE);
    }

    #[test]
    fn a_name_is_good_for_an_hour_by_the_leaders_clock_however_wrong_that_is() {
        let at = |time: Duration| Signer::new(b"secret").with_clock(move || Some(time));
        for now in [since_1970() - 24 * VALID_FOR, since_1970() + 24 * VALID_FOR] {
            let signed = at(now).sign("output-1", &operator());
            assert!(at(now + VALID_FOR / 2).check(&signed).is_ok());
            assert!(at(now + 2 * VALID_FOR).check(&signed).is_err());
            assert!(at(since_1970()).check(&signed).is_err());
        }
    }

    #[test]
    fn a_signed_series_opens_its_own_blobs_and_a_signed_blob_no_other() {
        let signer = Signer::new(b"secret");
        let series = phantom_api::Blob { name: signer.sign("names-1-", &operator()), holders: Vec::new() };
        assert_eq!(signer.check(&series.numbered(70).name).unwrap().blob, "names-1-70");
        assert!(signer.check(&series.numbered("7-0").name).is_err());
        let blob = phantom_api::Blob { name: signer.sign("output-1", &operator()), holders: Vec::new() };
        assert!(["0", "-0"].iter().all(|more| signer.check(&blob.numbered(more).name).is_err()));
    }

    #[test]
    fn only_a_fresh_name_signed_with_the_same_secret_is_served() {
        let signer = Signer::new(b"secret");
        let signed = signer.sign("output-1", &operator());
        let permission = signer.check(&signed).unwrap();
        assert_eq!(permission.blob, "output-1");

        assert!(signer.check("output-1").is_err());
        assert!(signer.check(&signed.replace("output-1", "output-2")).is_err());
        assert!(signer.check(&signed.replace(permission.reader, "00000000")).is_err());
        assert!(Signer::new(b"another").check(&signed).is_err());
        assert!(signer.check(&signer.sign_until("output-1", &operator(), since_1970())).is_err());
    }
}
