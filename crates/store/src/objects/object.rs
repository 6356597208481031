//! The calls on one key of a bucket.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt};

use super::bucket::{Bucket, Sent};
use super::errors::explain;
use super::runtime::{wait, wait_unless_stopped};
use super::{Cloud, connect};
use crate::file::CHANGED;
use crate::{Outage, Ranges};

/// A key in a bucket, which need not exist.
#[derive(Clone)]
pub struct Object {
    pub(super) bucket: Arc<dyn Bucket>,
    pub(super) key: Path,
}

impl Object {
    /// The object at a URL such as `s3://bucket/key`.
    pub fn at(url: &str) -> io::Result<Self> {
        let (cloud, rest) = Cloud::of(url).ok_or_else(|| io::Error::other("it is in no bucket"))?;
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        let key = Path::parse(key).map_err(io::Error::other)?;
        Ok(Self { bucket: connect::connect(cloud, bucket)?, key })
    }

    /// The kind of store that it is in.
    pub fn cloud(&self) -> Cloud {
        self.bucket.cloud()
    }

    pub(super) fn head(self) -> io::Result<Option<ObjectMeta>> {
        unless_missing(self.cloud(), wait(async move { self.bucket.head(&self.key).await }))
    }

    /// What a condition on this version of the object names, if it is there and has one.
    pub fn tag(self) -> io::Result<Option<String>> {
        Ok(self.head()?.and_then(|object| object.e_tag))
    }

    pub(super) fn delete(self) -> io::Result<()> {
        unless_missing(self.cloud(), wait(async move { self.bucket.delete(&self.key, None).await })?)
            .map(drop)
    }

    /// Removes the object, and fails if it no longer has this `tag`. A server that knows no such condition removes it anyway.
    pub fn delete_tagged(self, tag: String) -> io::Result<()> {
        let Self { bucket, key } = self.clone();
        match wait(async move { bucket.delete(&key, Some(&tag)).await })? {
            Err(error) if error.to_string().contains("501 Not Implemented") => self.delete(),
            // Some servers say so of an object that has gone, as it has if the reply to a first try was lost.
            Err(error)
                if error.to_string().contains("412 Precondition") && self.clone().head()?.is_none() =>
            {
                Ok(())
            }
            outcome => unless_missing(self.cloud(), outcome).map(drop),
        }
    }

    /// In a bucket that keeps versions, removes the object's newest for good, and then each that this uncovers. `before_each` may stop it.
    /// Such a request cannot hit a later object, however late it is served.
    ///
    /// Returns whether the object has gone. It has not in other buckets, if these credentials may remove no versions, or under a lock.
    pub fn delete_versions(&self, before_each: impl Fn() -> io::Result<()>) -> io::Result<bool> {
        let mut removed = None;
        while self.bucket.keeps_versions() {
            let Some(object) = self.clone().head()? else { return Ok(true) };
            let Some(version) = object.version.filter(|it| Some(it) != removed.as_ref()) else { break };
            before_each()?;
            removed = Some(version.clone());
            let Self { bucket, key } = self.clone();
            if !wait(async move { bucket.delete_version(&key, &version).await }) {
                break;
            }
        }
        Ok(false)
    }

    /// Makes the object, with one request.
    pub fn create(self, bytes: Bytes) -> io::Result<()> {
        let explain = explain(self.cloud());
        wait(async move { self.bucket.client().put(&self.key, bytes.into()).await })
            .map(drop)
            .map_err(explain)
    }

    /// Copies an object of a few bytes within its bucket.
    pub fn copy_small(self, to: Self) -> io::Result<()> {
        let explain = explain(self.cloud());
        wait(async move { self.bucket.copy_small(&self.key, &to.key).await })?.map_err(explain)
    }

    /// Copies an object of up to 5 GB within its bucket. The server moves the bytes itself, which may take minutes.
    pub fn copy(self, to: Self) -> io::Result<()> {
        let explain = explain(self.cloud());
        self.send_copy(to, None)?.map_err(explain)
    }

    /// As [`copy`](Self::copy), but only over an object that has this `tag`. Returns whether that was there. S3 has no such call.
    pub fn copy_over(self, to: Self, tag: String) -> io::Result<bool> {
        let explain = explain(self.cloud());
        match self.send_copy(to, Some(tag))? {
            Err(object_store::Error::Precondition { .. }) => Ok(false),
            outcome => outcome.map(|()| true).map_err(explain),
        }
    }

    fn send_copy(self, to: Self, tag: Option<String>) -> Sent {
        wait(async move { self.bucket.copy(&self.key, &to.key, tag.as_deref()).await })
    }
}

fn unless_missing<T>(cloud: Cloud, outcome: object_store::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some).map_err(explain(cloud)),
    }
}

/// Something that changes whenever an object does: its entity tag, and unless that is telling, the second at which it was written.
pub fn version(object: &ObjectMeta) -> String {
    let second = object.last_modified.timestamp();
    match &object.e_tag {
        Some(tag) if is_telling(tag) => tag.clone(),
        Some(tag) => format!("{} {second}", tag.trim_matches('"')),
        None => second.to_string(),
    }
}

/// Whether a `tag` can be a digest or a serial number of an object that has bytes. A gateway over a file system gives every object the
/// same one: nothing, zeros, or the digest of no bytes.
fn is_telling(tag: &str) -> bool {
    const MD5_OF_NOTHING: &str = "d41d8cd98f00b204e9800998ecf8427e";
    let digits = BTreeSet::from_iter(tag.chars().filter(char::is_ascii_alphanumeric));
    digits.len() > 3 && !tag.contains(MD5_OF_NOTHING)
}

/// Whether `object` has the [`version`] that was `listed`. Servers differ in where they put quotes around a tag, and may leave it out of
/// a listing.
fn is_version(object: &ObjectMeta, listed: &str) -> bool {
    version(object).trim_matches('"') == listed.trim_matches('"')
        || object.last_modified.timestamp().to_string() == listed.trim_start()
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
        wait_unless_stopped(async move { pinned.read_through_outages(range).await })
    }

    fn is_remote(&self) -> bool {
        true
    }
}

impl Pinned {
    /// Goes on from the last byte that has come, and with fresh patience.
    async fn read_through_outages(&self, range: Range<u64>) -> io::Result<Bytes> {
        let read_from = |start| Outage::ride_out(true, move || self.read_some(start..range.end));
        let mut bytes = read_from(range.start).await?;
        while range.start + (bytes.len() as u64) < range.end {
            bytes.extend(read_from(range.start + bytes.len() as u64).await?);
        }
        Ok(bytes.into())
    }

    /// As much of the `range` as comes before the answer breaks off, which is at least a byte.
    async fn read_some(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let Self { object, len, version } = self;
        let changed = || io::Error::other(CHANGED);
        let wanted = (range.end - range.start) as usize;
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        // The answer says which version it is of, even from a server that would ignore `If-Match`.
        let answer = match object.bucket.client().get_opts(&object.key, options).await {
            Err(error) if error.to_string().contains("InvalidRange") => return Err(changed()),
            answer => answer.map_err(explain(object.cloud()))?,
        };
        if answer.meta.size != *len || !(version.is_empty() || is_version(&answer.meta, version)) {
            return Err(changed());
        }
        let mut chunks = answer.into_stream();
        let mut bytes = Vec::with_capacity(wanted);
        loop {
            match chunks.try_next().await {
                Ok(Some(chunk)) if bytes.len() + chunk.len() <= wanted => bytes.extend_from_slice(&chunk),
                Ok(None) if bytes.len() == wanted => return Ok(bytes),
                Ok(_) => return Err(changed()),
                // Without a version, the rest might be of another object.
                Err(error) if bytes.is_empty() || version.is_empty() => {
                    return Err(explain(object.cloud())(error));
                }
                Err(_) => return Ok(bytes),
            }
        }
    }
}
