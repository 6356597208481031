//! Object stores, behind blocking calls.
//!
//! A URL names its [`Cloud`], and `bucket` connects. Only `s3`, `google` and `azure` know a cloud's credentials, and the few requests
//! that differ. An [`Object`] has the calls on one key, an [`Upload`] is a write that can be stopped, `errors` says what a failure
//! means, and `runtime` waits for requests.

mod azure;
mod bucket;
mod client;
mod cloud;
mod connect;
mod errors;
mod google;
#[cfg(any(test, feature = "testing"))]
mod memory;
mod object;
mod pages;
mod request;
mod runtime;
mod s3;
mod service;
mod silence;
#[cfg(test)]
mod tests;
mod upload;
mod writer;

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ListResult, ObjectMeta, ObjectStoreExt};

pub use self::cloud::Cloud;
use self::errors::explain;
pub use self::errors::of_completion;
pub use self::object::Object;
use self::object::{Pinned, version};
use self::runtime::wait;
pub use self::service::ask;
pub use self::upload::{Part, Upload};
use crate::file::File;
use crate::{Entry, Error, Kind, Mode, Moves, NewFile, Outage, Ranges, Reach, Store, Walk};

/// For how long Azure may work on a request that it has begun, with time to spare.
pub const LONGEST_AZURE_REQUEST: Duration = Duration::from_secs(azure::SERVER_TIMEOUT + 15);

/// How many names one request lists.
const PAGE: usize = 1000;

pub(crate) struct Objects;

impl Store for Objects {
    fn absolute(&self, path: &str) -> io::Result<String> {
        Ok(path.to_owned())
    }

    fn resolve(&self, path: &str) -> io::Result<PathBuf> {
        Ok(path.into())
    }

    fn reach(&self, bucket: &str) -> Reach {
        let Ok(Object { bucket, key }) = Object::at(&format!("{bucket}/_phantom_probe")) else {
            return Reach::Unknown;
        };
        // The errors of HEAD have no body, and so do not say what is wrong.
        let outcome = wait(async move { bucket.client().get_range(&key, 0..1).await });
        outcome.map_or_else(|error| errors::reach_shown_by(&error), |_| Reach::Answers)
    }

    fn open(&self, file: &File) -> io::Result<Box<dyn Ranges>> {
        Ok(Box::new(Pinned { object: Object::at(&file.path)?, len: file.len, version: file.version.clone() }))
    }

    fn files_below(&self, url: &str, _: &mut Walk) -> Result<Vec<File>, Error> {
        let list = || wait(list(Object::at(url)?, url.to_owned()));
        list().map_err(|error| Error::at(url, error))
    }

    fn children(&self, folder: &str, _: &Walk) -> io::Result<Vec<(String, Option<File>)>> {
        let object = Object::at(folder)?;
        let listing = wait(async move { Outage::ride_out(false, || list_folder(object.clone())).await })?;
        let file = |object: &ObjectMeta| {
            let name = name_of(&object.location);
            let file = file_of(format!("{}/{name}", folder.trim_end_matches('/')), object);
            (name, Some(file))
        };
        let folders = listing.common_prefixes.iter().map(|folder| (name_of(folder), None));
        Ok(listing.objects.iter().map(file).chain(folders).collect())
    }

    fn names(&self, folder: &str, prefix: &str, count: usize) -> io::Result<Vec<String>> {
        let Object { bucket, key } = Object::at(folder)?;
        let start = if key.is_root() { prefix.to_owned() } else { format!("{key}/{prefix}") };
        let listed = wait(async move {
            Outage::ride_out(false, || bucket.first_paths(&start, count).map_err(explain(bucket.cloud())))
                .await
        });
        match listed {
            // A directory bucket lists only whole folders, and a policy may allow no more than that.
            Err(refusal) if !prefix.is_empty() && Outage::behind(&refusal).is_none() => {
                let all = self.names(folder, "", usize::MAX)?;
                Ok(all.into_iter().filter(|name| name.starts_with(prefix)).take(count).collect())
            }
            listed => Ok(listed?.iter().map(name_of).collect()),
        }
    }

    fn narrow<'n>(&self, folder: &str, names: &[&'n str]) -> io::Result<Vec<&'n str>> {
        match self.names(folder, "", PAGE) {
            Ok(all) if all.len() < PAGE => {
                Ok(names.iter().copied().filter(|name| all.iter().any(|it| it == name)).collect())
            }
            Err(error) if Outage::behind(&error).is_some() => Err(error),
            // A policy may allow the listing of a prefix, and not that of the one above it.
            _ => Ok(names.to_vec()),
        }
    }

    fn entries(&self, folder: &str) -> io::Result<Vec<Entry>> {
        let listing = wait(list_folder(Object::at(folder)?))?;
        let entry = |path, kind, len| Entry { name: name_of(path), kind, len };
        let files = listing.objects.iter().map(|object| entry(&object.location, Kind::File, object.size));
        Ok(files.chain(listing.common_prefixes.iter().map(|path| entry(path, Kind::Folder, 0))).collect())
    }

    fn has(&self, url: &str) -> io::Result<bool> {
        Ok(Object::at(url)?.head()?.is_some())
    }

    fn modified(&self, url: &str) -> io::Result<Option<SystemTime>> {
        Ok(Object::at(url)?.head()?.map(|object| object.last_modified.into()))
    }

    fn peek(&self, url: &str, len: u64, range: Range<u64>) -> io::Result<Bytes> {
        Pinned { object: Object::at(url)?, len, version: String::new() }.read(range)
    }

    fn is_locked(&self, _: &str) -> bool {
        false
    }

    fn create_folders(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn create_folder(&self, _: &str, _: Mode) -> io::Result<()> {
        Ok(())
    }

    fn hold_folder(&self, _: &str) -> io::Result<Option<fs::File>> {
        Ok(None)
    }

    fn remove_folder(&self, url: &str) -> io::Result<()> {
        // Azure's hierarchical namespace has real folders, which go only if they are empty. One that stays does no harm.
        if let Ok(object) = Object::at(url)
            && object.cloud() == Cloud::Azure
            && matches!(object.clone().head(), Ok(None))
        {
            let _ = object.delete();
        }
        Ok(())
    }

    fn sync_folder(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn create_empty(&self, url: &str, _: Mode) -> io::Result<()> {
        Object::at(url)?.create(Bytes::new())
    }

    fn create(&self, url: &str, _: &str) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(Object::at(url)?.writer()))
    }

    fn remove(&self, url: &str) -> io::Result<()> {
        Object::at(url)?.delete()
    }

    fn erase(&self, url: &str) -> io::Result<()> {
        let object = Object::at(url)?;
        if object.delete_versions(|| Ok(()))? { Ok(()) } else { object.delete() }
    }

    fn moves(&self) -> Moves {
        Moves::ByCopy
    }

    fn calls_at_once(&self) -> usize {
        16
    }

    fn writer_bytes(&self) -> u64 {
        16 << 20
    }
}

/// The object at `url`, or else all those below it.
async fn list(Object { bucket, key }: Object, url: String) -> io::Result<Vec<File>> {
    let store = bucket.client();
    let explain = explain(bucket.cloud());
    let may_be_object = !key.is_root();
    let is_folder = url.ends_with('/');
    let url = url.trim_end_matches('/');
    let head = || Outage::ride_out(false, || store.head(&key).map_err(explain));
    // Listing comes first because its errors say what is wrong, where those of HEAD have no body.
    let list = || store.list(Some(&key)).try_collect().map_err(explain);
    let below: Vec<_> = match Outage::ride_out(false, list).await {
        // Reading one object takes no right to list.
        Err(refusal) if may_be_object && !is_folder && Outage::behind(&refusal).is_none() => {
            let object = head()
                .await
                .map_err(|error| if Outage::behind(&error).is_some() { error } else { refusal })?;
            bucket.cloud().note_answer();
            return Ok(vec![file_of(url.to_owned(), &object)]);
        }
        listed => listed?,
    };
    bucket.cloud().note_answer();
    if below.is_empty() && may_be_object {
        return Ok(vec![file_of(url.to_owned(), &head().await?)]);
    }
    if may_be_object && !is_folder && store.head(&key).await.is_ok_and(|object| object.size > 0) {
        return Err(io::Error::other(
            "it is both an object and a folder; end it with a slash to mean the folder",
        ));
    }
    let file = |object: &ObjectMeta| {
        let name = object.location.as_ref()[key.as_ref().len()..].trim_start_matches('/');
        file_of(format!("{url}/{name}"), object)
    };
    Ok(below.iter().map(file).collect())
}

/// The objects and folders directly below a prefix.
async fn list_folder(Object { bucket, key }: Object) -> io::Result<ListResult> {
    let mut listing =
        bucket.client().list_with_delimiter(Some(&key)).await.map_err(explain(bucket.cloud()))?;
    bucket.cloud().note_answer();
    // Some programs stand an empty object in for the folder itself.
    listing.objects.retain(|object| object.location != key);
    Ok(listing)
}

fn file_of(url: String, object: &ObjectMeta) -> File {
    File { version: version(object), ..File::unpinned(url, object.size) }
}

fn name_of(path: &Path) -> String {
    path.filename().unwrap_or_default().to_owned()
}
