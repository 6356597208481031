//! S3 and its likes, behind blocking calls.
//!
//! Credentials, region and endpoint come from the usual `AWS_*` variables or the machine's role, in each
//! process. They never travel in a plan.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use std::task::Poll;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, ClientOptions, GetOptions, HeaderMap, ObjectMeta, ObjectStore,
    ObjectStoreExt, RetryConfig, RetryError,
};
use phantom_runtime::contain;
use phantom_runtime::memory::is_overdue;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinHandle;

use crate::file::{CHANGED, File, STOPPED};
use crate::{Outage, Reach};

/// The least that S3 takes as one part of an upload.
const PART_BYTES: usize = 5 << 20;
const SCHEME: &str = "s3://";
/// For how long one request is repeated before its caller hears of the failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(4);
/// The errors with which S3 asks for a request to be repeated, whatever their status.
const PASSING_CODES: [&str; 6] = [
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];
/// The errors with which S3 refuses credentials whatever they are used for. `AccessDenied` is not one: it is also the answer
/// to valid ones that may use only a part of the bucket.
const CREDENTIAL_CODES: [&str; 6] = [
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidToken",
    "RequestTimeTooSkewed",
    "SignatureDoesNotMatch",
    "TokenRefreshRequired",
];
/// How the library reports answers that have no error's status, and would be the same at every try.
const LASTING_ANSWERS: [&str; 3] =
    ["redirect without LOCATION", "non-partial response", "header contained non UTF-8 characters"];

/// How many keys are looked at for one that starts in some way. One request lists more.
const NEAR_NAMES: usize = 100;

/// Whether `path` names something in S3.
pub fn is_s3(path: &str) -> bool {
    path.starts_with(SCHEME)
}

/// The URL, size and version of the object at `url`, or else of all those below it.
pub fn list(url: &str) -> io::Result<Vec<(String, u64, String)>> {
    let Object { store, key, .. } = Object::at(url)?;
    let is_folder = url.ends_with('/') || key.is_root();
    let url = url.trim_end_matches('/').to_owned();
    wait(async move {
        // Listing comes first because its errors say what is wrong, where those of HEAD have no body.
        let list = || store.list(Some(&key)).try_collect().map_err(explain);
        let below: Vec<_> = Outage::ride_out(false, list).await?;
        Outage::note_endpoint_known();
        if below.is_empty() && !key.is_root() {
            let object = Outage::ride_out(false, || store.head(&key).map_err(explain)).await?;
            return Ok(vec![(url, object.size, version(&object))]);
        }
        if !is_folder && store.head(&key).await.is_ok_and(|object| object.size > 0) {
            return Err(io::Error::other(
                "it is both an object and a folder; end it with a slash to mean the folder",
            ));
        }
        let objects = below.iter().map(|object| {
            let name = object.location.as_ref()[key.as_ref().len()..].trim_start_matches('/');
            (format!("{url}/{name}"), object.size, version(object))
        });
        Ok(objects.collect())
    })
}

/// Something that changes whenever an object does: its entity tag, or failing that the second at which it was written.
fn version(object: &ObjectMeta) -> String {
    object.e_tag.clone().unwrap_or_else(|| object.last_modified.timestamp().to_string())
}

/// Whether `object` has the [`version`] that was `listed`. Servers differ in where they put quotes around a tag.
fn is_version(object: &ObjectMeta, listed: &str) -> bool {
    version(object).trim_matches('"') == listed.trim_matches('"')
        || object.last_modified.timestamp().to_string() == listed
}

/// The name and size of each object directly below `url`, and the name alone of each folder there.
pub fn children(url: &str) -> io::Result<Vec<(String, Option<u64>)>> {
    let Object { store, key, .. } = Object::at(url)?;
    let prefix = key.clone();
    let listing = wait(async move { store.list_with_delimiter(Some(&prefix)).await.map_err(explain) })?;
    Outage::note_endpoint_known();
    let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
    // Some programs stand an empty object in for the folder itself.
    let objects = listing.objects.iter().filter(|object| object.location != key);
    let objects = objects.map(|object| (name(&object.location), Some(object.size)));
    Ok(objects.chain(listing.common_prefixes.iter().map(|folder| (name(folder), None))).collect())
}

/// The last parts of the keys of the first `count` objects below `url`.
pub fn first_names(url: &str, count: usize) -> io::Result<Vec<String>> {
    let Object { store, key, .. } = Object::at(url)?;
    wait(async move {
        let list = || {
            let objects = store.list(Some(&key)).take(count);
            let names = objects.map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
            names.try_collect().map_err(explain)
        };
        Outage::ride_out(false, list).await
    })
}

/// The first name of an object or a folder directly below `url` that starts with `prefix`.
pub fn name_starting(url: &str, prefix: &str) -> io::Result<Option<String>> {
    let Object { store, key, .. } = Object::at(url)?;
    // Only keys after the offset are listed, so it must be a little less than the prefix.
    let offset = key.clone().join(&prefix[..prefix.len() - 1]);
    let prefix = prefix.to_owned();
    wait(async move {
        let list =
            || store.list_with_offset(Some(&key), &offset).take(NEAR_NAMES).try_collect().map_err(explain);
        let objects: Vec<ObjectMeta> = Outage::ride_out(false, list).await?;
        let name =
            |object: &ObjectMeta| Some(object.location.prefix_match(&key)?.next()?.as_ref().to_owned());
        Ok(objects.iter().filter_map(name).find(|name| name.starts_with(&prefix)))
    })
}

/// Whether a `bucket` answers a request for an object that need not exist.
pub fn reach(bucket: &str) -> Reach {
    let Ok(Object { store, key, .. }) = Object::at(&format!("{bucket}/_phantom_probe")) else {
        return Reach::Unknown;
    };
    probe(store, key)
}

fn probe(store: Arc<dyn ObjectStore>, key: Path) -> Reach {
    // The errors of HEAD have no body, and so do not say what is wrong.
    let Err(error) = wait(async move { store.get_range(&key, 0..1).await }) else { return Reach::Answers };
    let text = error.to_string();
    if CREDENTIAL_CODES.iter().any(|code| text.contains(&format!("<Code>{code}<"))) {
        return Reach::Refuses;
    }
    let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    match causes.find_map(|cause| cause.downcast_ref::<HttpError>()).map(HttpError::kind) {
        None => Reach::Answers,
        Some(HttpErrorKind::InvalidRequest) => Reach::Unknown,
        Some(_) => Reach::Silent,
    }
}

/// A key in a bucket, which need not exist.
#[derive(Clone)]
pub struct Object {
    store: Arc<dyn ObjectStore>,
    key: Path,
    bucket: String,
}

impl Object {
    /// The object at `s3://bucket/key`.
    pub fn at(url: &str) -> io::Result<Self> {
        let rest =
            url.strip_prefix(SCHEME).ok_or_else(|| io::Error::other("it does not start with s3://"))?;
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() || !bucket.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c)) {
            return Err(io::Error::other(format!("{bucket:?} is not a bucket's name")));
        }
        let key = Path::parse(key).map_err(io::Error::other)?;
        Ok(Self { store: connect(bucket)?, key, bucket: bucket.to_owned() })
    }

    /// Exactly the bytes in `range`, of the version of the object that `file` describes.
    pub fn read(&self, range: Range<u64>, file: &File) -> io::Result<Bytes> {
        let object = self.clone();
        let file = file.clone();
        wait_unless_stopped(async move {
            Outage::ride_out(true, || object.try_to_read(range.clone(), &file)).await
        })
    }

    async fn try_to_read(&self, range: Range<u64>, File { len, version, .. }: &File) -> io::Result<Bytes> {
        let changed = || io::Error::other(CHANGED);
        let wanted = range.end - range.start;
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        // The answer says which version it is of, even from a server that would ignore `If-Match`.
        let answer = match self.store.get_opts(&self.key, options).await {
            Err(error) if error.to_string().contains("InvalidRange") => return Err(changed()),
            answer => answer.map_err(explain)?,
        };
        if answer.meta.size != *len || !(version.is_empty() || is_version(&answer.meta, version)) {
            return Err(changed());
        }
        let bytes = answer.bytes().await.map_err(explain)?;
        if bytes.len() as u64 == wanted { Ok(bytes) } else { Err(changed()) }
    }

    /// The library repeats a request that fails, but not one that is answered with an error for its key. A turn has too many
    /// removals to begin again for each of those.
    pub fn delete(self) -> io::Result<()> {
        wait(async move {
            let start = Instant::now();
            loop {
                match remove(&*self.store, &self.key).await {
                    Err(error) if Outage::behind(&error).is_some() && start.elapsed() < RETRY_TIMEOUT => {
                        tokio::time::sleep(RETRY_TIMEOUT / 20).await;
                    }
                    outcome => return outcome,
                }
            }
        })
    }

    /// The object's entity tag, if it is there and has one.
    pub fn tag(self) -> io::Result<Option<String>> {
        // In S3 objects with the same bytes have one tag, whereas the store in memory numbers them.
        #[cfg(any(test, feature = "testing"))]
        if self.bucket == "memory" {
            let bytes = wait(async move { self.store.get(&self.key).await?.bytes().await });
            return Ok(bytes.ok().map(|bytes| phantom_runtime::checksum(&bytes).to_string()));
        }
        match wait(async move { self.store.head(&self.key).await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map(|object| object.e_tag).map_err(explain),
        }
    }

    /// Removes the object, and fails if it no longer has this `tag`. A server that knows no such condition removes it anyway.
    pub fn delete_tagged(self, tag: &str) -> io::Result<()> {
        #[cfg(any(test, feature = "testing"))]
        if self.bucket == "memory" {
            let has_changed = self.clone().tag()?.is_some_and(|found| found != tag);
            return if has_changed { Err(io::Error::other("it has another tag")) } else { self.delete() };
        }
        // The library has no such call, but a client of its own can send the header with every request.
        let mut headers = HeaderMap::new();
        headers.insert("if-match", tag.parse().map_err(io::Error::other)?);
        let builder = configure(&self.bucket, ClientOptions::new().with_default_headers(headers));
        let credentials = client_of(&self.bucket)?.credentials().clone();
        let store = builder.with_credentials(credentials).with_disable_bulk_delete(true).build();
        let store = store.map_err(explain_setup)?;
        let key = self.key.clone();
        match wait(async move { store.delete(&key).await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) if error.to_string().contains("501 Not Implemented") => self.delete(),
            outcome => outcome.map_err(explain),
        }
    }

    /// Makes the object, with one request.
    pub fn create(self, bytes: Bytes) -> io::Result<()> {
        wait(async move { self.store.put(&self.key, bytes.into()).await.map(drop).map_err(explain) })
    }

    /// Whether the object is there.
    pub fn exists(self) -> io::Result<bool> {
        match wait(async move { self.store.head(&self.key).await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(explain),
        }
    }

    /// Copies the object within its bucket. S3 moves the bytes itself.
    pub fn copy(self, to: Self) -> io::Result<()> {
        wait(async move { self.store.copy(&self.key, &to.key).await.map_err(explain) })
    }

    /// Begins to write the object, which appears whole or not at all.
    pub fn writer(self) -> Writer {
        Writer(Some(BufWriter::with_capacity(self.store, self.key, PART_BYTES).with_max_concurrency(1)))
    }

    /// Writes a local file to the object, which appears only once the writer is finished.
    pub fn upload(self, file: &std::path::Path) -> io::Result<Writer> {
        let mut writer = Writer(Some(BufWriter::new(self.store, self.key)));
        io::copy(&mut io::BufReader::with_capacity(1 << 20, fs::File::open(file)?), &mut writer)?;
        Ok(writer)
    }
}

/// An object that is being written, a part at a time. Dropping it abandons the upload.
pub struct Writer(Option<BufWriter>);

impl Writer {
    /// Makes the object appear.
    pub fn finish(mut self) -> io::Result<()> {
        let mut writer = self.0.take().expect("only finishing takes it for good");
        let outcome = wait(async move { writer.shutdown().await });
        outcome.map_err(|error| error.downcast().map_or_else(|other| other, explain))?;
        Outage::note_endpoint_known();
        Ok(())
    }
}

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut writer = self.0.take().expect("only finishing takes it for good");
        let piece = Bytes::copy_from_slice(&bytes[..bytes.len().min(PART_BYTES)]);
        let written = piece.len();
        let (outcome, writer) = wait(async move { (writer.put(piece).await, writer) });
        self.0 = Some(writer);
        outcome.map(|()| written).map_err(explain)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some(mut writer) = self.0.take() {
            // If this fails too, the parts are left to the bucket's rule for incomplete uploads.
            let _ = wait(async move { writer.abort().await });
        }
    }
}

fn connect(bucket: &str) -> io::Result<Arc<dyn ObjectStore>> {
    #[cfg(any(test, feature = "testing"))]
    if bucket == "memory" {
        static MEMORY: LazyLock<Arc<object_store::memory::InMemory>> = LazyLock::new(Arc::default);
        return Ok(MEMORY.clone());
    }
    Ok(Outage::try_briefly(|| client_of(bucket))?)
}

/// One client for each bucket, so that connections and credentials are reused.
fn client_of(bucket: &str) -> io::Result<Arc<AmazonS3>> {
    static STORES: Mutex<BTreeMap<String, Arc<AmazonS3>>> = Mutex::new(BTreeMap::new());
    let mut stores = STORES.lock().expect("no panic while connecting");
    if let Some(store) = stores.get(bucket) {
        return Ok(store.clone());
    }
    let store = configure(bucket, ClientOptions::new()).build().map_err(explain_setup)?;
    Ok(stores.entry(bucket.to_owned()).or_insert(Arc::new(store)).clone())
}

/// The settings of a client: those of the environment, on top of these `options`.
fn configure(bucket: &str, options: ClientOptions) -> AmazonS3Builder {
    // An error means that another part of the program has already chosen the same provider.
    #[allow(deprecated, reason = "ring is the provider that builds with nothing but a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // Patient enough to ride out throttling, and quick enough that a wrong endpoint is reported in seconds.
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: 8, retry_timeout: RETRY_TIMEOUT };
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    let builder = AmazonS3Builder::new().with_client_options(options);
    settings
        .fold(builder, |builder, (key, value)| builder.with_config(key, value))
        .with_bucket_name(bucket)
        .with_retry(retry)
        // Plain HTTP is used only if the operator's own endpoint asks for it.
        .with_allow_http(true)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout), "3s")
}

fn wait<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> T {
    let (_, outcome) = start(request);
    outcome.recv().expect("a request does not panic")
}

/// As [`wait`], for a request that changes nothing. Later work waits for the memory of work that has been stopped, so
/// that must not wait for a slow server.
fn wait_unless_stopped<T: Send + 'static>(
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    const POLL: Duration = Duration::from_millis(100);
    let (task, outcome) = start(request);
    while !is_overdue() {
        match outcome.recv_timeout(POLL) {
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            outcome => return outcome.expect("a request does not panic"),
        }
    }
    task.abort();
    Err(io::Error::other(STOPPED))
}

/// Runs `request` on a runtime of our own, since the caller may be inside another or none.
fn start<T: Send + 'static>(
    request: impl Future<Output = T> + Send + 'static,
) -> (JoinHandle<bool>, mpsc::Receiver<T>) {
    static RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .worker_threads(2)
            .max_blocking_threads(2)
            .thread_name("s3")
            .enable_all()
            .build()
            .expect("threads can be started")
    });
    let (reply, outcome) = mpsc::sync_channel(1);
    (RUNTIME.spawn(async move { reply.send(request.await).is_ok() }), outcome)
}

/// Removes one object. The library panics if the answer has an error for a key that it did not send.
async fn remove(store: &dyn ObjectStore, key: &Path) -> io::Result<()> {
    let mut request = pin!(store.delete(key));
    poll_fn(|context| match contain(|| request.as_mut().poll(context)) {
        Ok(poll) => poll.map_err(explain),
        Err(_) => Poll::Ready(Err(io::Error::other("the server's answer to a removal cannot be understood"))),
    })
    .await
}

/// Says what to do. A refusal's body is left out, because it repeats the key id and the signature.
///
/// An error is an [`Outage`] unless it is known to be a mistake: S3 has refused the request, or it could not be made.
fn explain(error: object_store::Error) -> io::Error {
    let text = error.to_string();
    let between = |start, end| Some(text.split_once(start)?.1.split_once(end)?.0);
    // The second is how the library reports a key that was not removed.
    let code = between("<Code>", '<').or_else(|| between("(code: ", ')'));
    let reason = match (code, &error) {
        (Some("NoSuchBucket"), _) => "there is no such bucket".to_owned(),
        (_, object_store::Error::NotFound { .. }) => "there is no such object or folder".to_owned(),
        _ if text.contains("403 Forbidden") || text.contains("401 Unauthorized") => format!(
            "S3 refused the credentials ({}); check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            code.unwrap_or("access denied")
        ),
        (Some(code), _) => format!("S3 answered {code}"),
        (None, _) => format!("{text}; check AWS_ENDPOINT_URL, AWS_REGION and the credentials"),
    };
    let causes = || std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    let failed_request = causes().find_map(|cause| cause.downcast_ref::<RetryError>());
    let status = failed_request.and_then(RetryError::status);
    let http = causes().find_map(|cause| cause.downcast_ref::<HttpError>());
    // A copy or a removal can fail after its status has been sent, and 501 is for a call that the server will never know.
    let is_busy = code.is_some_and(|code| PASSING_CODES.contains(&code))
        || status.is_some_and(|status| matches!(status.as_u16(), 408 | 429 | 500 | 502..));
    let is_refused = code.is_some() || status.is_some() || LASTING_ANSWERS.iter().any(|it| text.contains(it));
    let is_misused = !matches!(error, object_store::Error::Generic { .. })
        || http.is_some_and(|error| error.kind() == HttpErrorKind::InvalidRequest);
    if !is_busy && (is_refused || is_misused) {
        return io::Error::other(reason);
    }
    let is_answer_cut = http.is_some() && failed_request.is_none();
    io::Error::other(Outage::new(reason, is_busy || is_answer_cut))
}

/// As [`explain`], for a client that could not be made. Its settings are to blame, unless it was the part that reads the
/// machine's certificates, which takes a file descriptor.
fn explain_setup(error: object_store::Error) -> io::Error {
    let may_pass = matches!(error, object_store::Error::Generic { store: "HTTP client", .. });
    let error = explain(error);
    if may_pass { error } else { io::Error::other(error.to_string()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_is_read_only_in_the_version_that_was_listed() {
        let object = Object::at("s3://memory/versions/edges.csv").unwrap();
        let put = |text: &'static str| {
            let Object { store, key, .. } = object.clone();
            wait(async move {
                store.put(&key, text.into()).await.unwrap();
                store.head(&key).await.unwrap()
            })
        };
        let listed = File { version: version(&put("1,2")), ..File::unpinned(String::new(), 3) };
        assert_eq!(object.read(1..3, &listed).unwrap(), ",2");
        for text in ["3,4", "3,45"] {
            put(text);
            assert_eq!(object.read(1..3, &listed).unwrap_err().to_string(), CHANGED);
        }
    }

    /// A client of a server that gives this `answer`, once.
    fn answered_with(answer: String) -> AmazonS3 {
        use std::io::Write;
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = configure("bucket", ClientOptions::new())
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_skip_signature(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept()?;
            stream.peek(&mut [0])?;
            stream.write_all(answer.as_bytes())?;
            stream.shutdown(std::net::Shutdown::Write)?;
            io::copy(&mut stream, &mut io::sink())
        });
        builder.build().unwrap()
    }

    /// What becomes of a listing or a removal that is answered with this `body`, of which so many bytes are `lost`.
    fn outage_after(is_removal: bool, status: u16, body: &str, lost: usize) -> Option<Outage> {
        let answer = format!("HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}", body.len() + lost);
        let store = answered_with(answer);
        let outcome = wait(async move {
            match is_removal {
                true => store.delete(&"key".into()).await,
                false => store.list_with_delimiter(None).await.map(drop),
            }
        });
        Outage::behind(&explain(outcome.unwrap_err())).cloned()
    }

    #[test]
    fn only_an_error_that_is_known_to_be_a_mistake_is_no_outage() {
        let error = |code| format!("<Error><Key>key</Key><Code>{code}</Code><Message>No.</Message></Error>");
        let not_removed = |code| format!("<DeleteResult>{}</DeleteResult>", error(code));
        assert!(outage_after(false, 200, "<ListBucketResult>", 9).unwrap().has_answered);
        assert!(outage_after(true, 200, &not_removed("InternalError"), 0).unwrap().has_answered);
        assert!(outage_after(false, 400, &error("RequestTimeout"), 0).unwrap().has_answered);
        assert!(outage_after(true, 409, &error("OperationAborted"), 0).unwrap().has_answered);
        assert!(outage_after(false, 200, "<ListBucketResult><Contents>", 0).is_some());

        assert_eq!(outage_after(true, 200, &not_removed("AccessDenied"), 0), None);
        assert_eq!(outage_after(false, 301, "", 0), None);
        for (status, code) in [(400, "InvalidArgument"), (403, "AccessDenied"), (404, ""), (501, "")] {
            assert_eq!(outage_after(false, status, &error(code), 0), None);
        }
        let half_configured = AmazonS3Builder::new().with_bucket_name("bucket").with_access_key_id("id");
        assert_eq!(Outage::behind(&explain_setup(half_configured.build().unwrap_err())), None);
    }

    #[test]
    fn credentials_that_are_not_valid_get_no_answer_that_counts() {
        for (status, code, expected) in [
            (403, "InvalidAccessKeyId", Reach::Refuses),
            (403, "SignatureDoesNotMatch", Reach::Refuses),
            (400, "ExpiredToken", Reach::Refuses),
            (403, "AccessDenied", Reach::Answers),
            (404, "NoSuchKey", Reach::Answers),
            (503, "SlowDown", Reach::Answers),
        ] {
            let body = format!("<Error><Code>{code}</Code></Error>");
            let store =
                answered_with(format!("HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
            assert_eq!(probe(Arc::new(store), "key".into()), expected, "{code}");
        }
    }

    #[test]
    fn an_error_for_a_key_that_was_not_sent_fails_the_removal_and_not_the_process() {
        let error = "<Error><Key>other</Key><Code>AccessDenied</Code><Message>No.</Message></Error>";
        let body = format!("<DeleteResult>{error}</DeleteResult>");
        let store = answered_with(format!("HTTP/1.1 200 X\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
        let error = wait(async move { remove(&store, &"key".into()).await }).unwrap_err();
        assert!(error.to_string().contains("cannot be understood"), "{error}");
    }

    #[test]
    fn an_object_that_is_always_served_in_a_way_that_cannot_be_read_is_no_outage() {
        let named = "206 X\r\nContent-Range: bytes 0-1/2\r\nContent-Disposition: inline; filename=\"é.csv\"";
        for (head, clue) in [("200 X", "non-partial"), (named, "Content-Disposition")] {
            let store = answered_with(format!("HTTP/1.1 {head}\r\nContent-Length: 2\r\n\r\n12"));
            let error = explain(wait(async move { store.get_range(&"key".into(), 0..2).await }).unwrap_err());
            assert!(error.to_string().contains(clue), "{error}");
            assert_eq!(Outage::behind(&error), None);
        }
    }
}
