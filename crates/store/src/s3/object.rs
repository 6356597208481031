//! The calls on one key of a bucket.

use std::ops::Range;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt};
use tokio::io::AsyncWriteExt;

use super::SCHEME;
use super::bucket::{self, Bucket};
use super::errors::explain;
use super::runtime::{wait, wait_unless_stopped};
use crate::file::CHANGED;
use crate::{NewFile, Outage, Ranges};

/// The least that S3 takes as one part of an upload.
const PART_BYTES: usize = 5 << 20;

/// A key in a bucket, which need not exist.
#[derive(Clone)]
pub struct Object {
    pub(super) bucket: Arc<dyn Bucket>,
    pub(super) key: Path,
}

impl Object {
    /// The object at `s3://bucket/key`.
    pub fn at(url: &str) -> io::Result<Self> {
        let rest =
            url.strip_prefix(SCHEME).ok_or_else(|| io::Error::other("it does not start with s3://"))?;
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        let key = Path::parse(key).map_err(io::Error::other)?;
        Ok(Self { bucket: bucket::connect(bucket)?, key })
    }

    pub(super) fn head(self) -> io::Result<Option<ObjectMeta>> {
        unless_missing(wait(async move { self.bucket.head(&self.key).await }))
    }

    /// The object's entity tag, if it is there and has one.
    pub fn tag(self) -> io::Result<Option<String>> {
        Ok(self.head()?.and_then(|object| object.e_tag))
    }

    pub(super) fn delete(self) -> io::Result<()> {
        unless_missing(wait(async move { self.bucket.objects().delete(&self.key).await })).map(drop)
    }

    /// Removes the object, and fails if it no longer has this `tag`. A server that knows no such condition removes it anyway.
    pub fn delete_tagged(self, tag: String) -> io::Result<()> {
        let Self { bucket, key } = self.clone();
        match wait(async move { bucket.delete_tagged(&key, &tag).await })? {
            Err(error) if error.to_string().contains("501 Not Implemented") => self.delete(),
            outcome => unless_missing(outcome).map(drop),
        }
    }

    /// Makes the object, with one request.
    pub fn create(self, bytes: Bytes) -> io::Result<()> {
        wait(
            async move { self.bucket.objects().put(&self.key, bytes.into()).await.map(drop).map_err(explain) },
        )
    }

    /// Copies an object of a few bytes within its bucket.
    pub fn copy_small(self, to: Self) -> io::Result<()> {
        wait(async move { self.bucket.objects().copy(&self.key, &to.key).await.map_err(explain) })
    }

    /// Copies an object of up to 5 GB within its bucket. S3 moves the bytes itself, which may take minutes.
    pub fn copy(self, to: Self) -> io::Result<()> {
        let copier = self.bucket.for_long_copies()?;
        wait(async move { copier.copy(&self.key, &to.key).await.map_err(explain) })
    }

    pub(super) fn writer(self) -> Writer {
        Writer(Some(
            BufWriter::with_capacity(self.bucket.objects(), self.key, PART_BYTES).with_max_concurrency(1),
        ))
    }

    /// Writes a local file to the object, which appears only once the writer is finished.
    pub fn upload(self, file: &std::path::Path) -> io::Result<Writer> {
        let mut writer = Writer(Some(BufWriter::new(self.bucket.objects(), self.key)));
        io::copy(&mut io::BufReader::with_capacity(1 << 20, fs::File::open(file)?), &mut writer)?;
        Ok(writer)
    }
}

fn unless_missing<T>(outcome: object_store::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some).map_err(explain),
    }
}

/// Something that changes whenever an object does: its entity tag, or failing that the second at which it was written.
pub fn version(object: &ObjectMeta) -> String {
    object.e_tag.clone().unwrap_or_else(|| object.last_modified.timestamp().to_string())
}

/// Whether `object` has the [`version`] that was `listed`. Servers differ in where they put quotes around a tag.
fn is_version(object: &ObjectMeta, listed: &str) -> bool {
    version(object).trim_matches('"') == listed.trim_matches('"')
        || object.last_modified.timestamp().to_string() == listed
}

/// An object that is read only while it has this length, and this [`version`] unless that is empty.
#[derive(Clone)]
pub struct Pinned {
    pub object: Object,
    pub len: u64,
    pub version: String,
}

impl Ranges for Pinned {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let pinned = self.clone();
        wait_unless_stopped(async move { Outage::ride_out(true, || pinned.try_to_read(range.clone())).await })
    }

    fn is_remote(&self) -> bool {
        true
    }
}

impl Pinned {
    async fn try_to_read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let Self { object, len, version } = self;
        let changed = || io::Error::other(CHANGED);
        let wanted = range.end - range.start;
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        // The answer says which version it is of, even from a server that would ignore `If-Match`.
        let answer = match object.bucket.objects().get_opts(&object.key, options).await {
            Err(error) if error.to_string().contains("InvalidRange") => return Err(changed()),
            answer => answer.map_err(explain)?,
        };
        if answer.meta.size != *len || !(version.is_empty() || is_version(&answer.meta, version)) {
            return Err(changed());
        }
        let bytes = answer.bytes().await.map_err(explain)?;
        if bytes.len() as u64 == wanted { Ok(bytes) } else { Err(changed()) }
    }
}

/// An object that is being written, a part at a time. Dropping it abandons the upload.
pub struct Writer(Option<BufWriter>);

impl NewFile for Writer {
    fn commit(mut self: Box<Self>) -> io::Result<()> {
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
