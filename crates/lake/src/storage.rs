//! The files that a log names.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_store::file::File;
use phantom_store::{Cloud, Error, Walk};

use crate::Reason;

/// The most that one file of a log may have, if it is read whole. A coordinator does that, and has no limit that would stop it.
pub(crate) const LARGEST_WHOLE: u64 = 128 << 20;

/// The way to one table's files. Clones are the same.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    listed: BTreeMap<PathBuf, File>,
    /// The files that have been looked for, each in the version that was found first.
    found: Mutex<BTreeMap<String, File>>,
    roots: Option<Vec<String>>,
    /// The first error of the store itself. The formats' crates would pass it on only as text.
    failure: OnceLock<Error>,
}

impl Storage {
    /// The files that are `listed` already need not be looked for. If there are `roots`, no file outside them is touched.
    pub fn new(listed: Vec<File>, roots: Option<&[String]>) -> Self {
        let listed = listed.into_iter().filter(|file| !file.version.is_empty());
        let listed = listed.map(|file| (file.path.clone().into(), file)).collect();
        let roots = roots.map(Vec::from);
        Self(Arc::new(Shared { listed, found: Mutex::default(), roots, failure: OnceLock::new() }))
    }

    /// A way to the same table that has yet to look for any file, and has these `files` as all that is in some `folders`.
    pub(crate) fn relisted(&self, folders: &[String], files: &[File]) -> Self {
        let is_elsewhere = |file: &&File| !folders.iter().any(|it| Path::new(&file.path).starts_with(it));
        let listed = self.0.listed.values().filter(is_elsewhere).chain(files);
        Self::new(listed.cloned().collect(), self.0.roots.as_deref())
    }

    /// The file at `path`, in the version that it had when it was first asked for.
    pub fn find(&self, path: &str) -> Result<File, Error> {
        // An object appears whole. A file on a disk may have been listed before its writer had finished and committed it.
        if let Some(object) = self.0.listed.get(Path::new(path)).filter(|file| file.stamp.is_none()) {
            return Ok(object.clone());
        }
        if let Some(file) = self.0.found.lock().get(path) {
            return Ok(file.clone());
        }
        let found = self.files_below(path)?.into_iter().find(|file| file.path == path);
        let mut file =
            found.ok_or_else(|| Error::at(path, "its table's log names it, but it is not there"))?;
        self.walk().confine(&mut file).map_err(|error| Error::at(path, error))?;
        Ok(self.0.found.lock().entry(path.to_owned()).or_insert(file).clone())
    }

    pub(crate) fn files_below(&self, path: &str) -> Result<Vec<File>, Error> {
        // A log can name any place, and an error must not tell its author what is there.
        let is_within = |path: &Path, root: &String| {
            let resolved = || phantom_store::of(root).resolve(root).unwrap_or_else(|_| root.into());
            let climbs = path.components().any(|name| name == Component::ParentDir);
            !climbs && (path.starts_with(root) || path.starts_with(resolved()))
        };
        let is_open = |path: &Path| {
            self.0.roots.as_ref().is_none_or(|roots| roots.iter().any(|root| is_within(path, root)))
        };
        if !is_open(path.as_ref()) && !phantom_store::of(path).resolve(path).is_ok_and(|it| is_open(&it)) {
            return Err(Error::at(
                path,
                "a table's log names it, but it is outside the roots that users may load from",
            ));
        }
        phantom_store::of(path).files_below(path, &mut self.walk())
    }

    /// Those of the listed files that are directly in `folder`.
    pub(crate) fn listed_in<'a>(&'a self, folder: &'a str) -> impl Iterator<Item = &'a File> {
        self.0
            .listed
            .iter()
            .filter(move |(path, _)| path.parent() == Some(folder.as_ref()))
            .map(|(_, file)| file)
    }

    /// The files directly in any `folder` whose names are `wanted`, as far as they may be read.
    pub(crate) fn files_in(&self, folder: &str, wanted: impl Fn(&str) -> bool) -> Vec<File> {
        let children = phantom_store::of(folder).children(folder, &self.walk()).unwrap_or_default();
        let paths =
            children.iter().filter(|(name, _)| wanted(name)).map(|(name, _)| Path::new(folder).join(name));
        paths.filter(|path| path.is_file()).filter_map(|path| self.find(path.to_str()?).ok()).collect()
    }

    pub(crate) fn read(&self, path: &str) -> Result<Bytes, Error> {
        let read = |file: File| match file.len {
            ..=LARGEST_WHOLE => file.head(file.len),
            _ => Err(Error::at(file, format!("a file of a log may have at most {LARGEST_WHOLE} bytes"))),
        };
        self.noting(self.find(path).and_then(read))
    }

    pub(crate) fn noting<T>(&self, outcome: Result<T, Error>) -> Result<T, Error> {
        if let Err(error @ (Error::Access { .. } | Error::Busy(_))) = &outcome {
            self.0.failure.get_or_init(|| error.clone());
        }
        outcome
    }

    pub(crate) fn failure(&self) -> Option<Error> {
        self.0.failure.get().cloned()
    }

    fn walk(&self) -> Walk {
        Walk::within(self.0.roots.as_deref())
    }
}

/// A place as a log spells it, without any escapes, as a path or an object's URL.
pub fn path_of(location: &str) -> Result<String, Reason> {
    match location.split_once(":/") {
        _ if location.starts_with('/') => Ok(location.to_owned()),
        Some(("file", path)) => Ok(format!("/{}", path.trim_start_matches('/'))),
        _ => Cloud::respell(location).ok_or_else(|| {
            format!("it names {location}, which is not on a disk, nor in S3, Cloud Storage or Azure Storage")
                .into()
        }),
    }
}
