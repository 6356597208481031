//! A table that many nodes write into one folder, on a shared disk or in S3, with a file for each shard.
//!
//! Nodes only [stage](Folder::stage) files, under hidden names that readers skip. Once all are there, one process
//! [publishes](Folder::publish) them: it removes the marker and the earlier table, renames the staged files, and writes
//! the marker. So an earlier table stays whole until its successor is, and a node that wakes from a long pause can add
//! nothing that a reader would see.
//!
//! Every name carries the table's *version*, a hash of all that decides its rows. A file of that version is therefore
//! right whoever wrote it and whenever, and the folder itself records how far an interrupted export has come.
//!
//! Only Phantom's own files are ever removed. It knows them by their names, and the visible ones by their footers too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::thread;

use phantom_runtime::private;
use serde::{Deserialize, Serialize};

use crate::tables::file::File;
use crate::tables::output::{
    RESULT_FILE, SUCCESS_FILE, exported_part, files_in, is_draft, is_table, remove, version_and_shard,
};
use crate::tables::{Error, owners, parquet, s3};

const STAGED_PREFIX: &str = ".staged-";

/// How many requests one folder in S3 is sent at once.
const REQUESTS_AT_ONCE: usize = 16;

/// Where a table goes, and which table it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Folder {
    /// An absolute path or an `s3://` prefix, with no slash at its end.
    pub path: String,
    /// Sixteen hexadecimal digits.
    pub version: String,
    /// How many files the table has. With none, publishing only takes the earlier table away.
    pub shards: u32,
}

/// What a folder holds of Phantom's.
#[derive(Default)]
struct Contents {
    marker: Option<File>,
    /// The shards of this version that have their final names.
    published: BTreeSet<u32>,
    staged: BTreeMap<u32, File>,
    /// Visible files of other tables.
    earlier: Vec<File>,
    /// Hidden files that are of no use.
    litter: Vec<File>,
}

/// Makes the folder that an export writes into. It is private unless it exists.
pub fn create_destination(path: &str) -> Result<(), Error> {
    match s3::is_s3(path) {
        true => Ok(()),
        false => private::create_folder(Path::new(path)).map_err(|error| cannot_write(path, error)),
    }
}

impl Folder {
    /// Makes the folder, and returns the shards that have yet to be staged. It fails if the folder holds a table that
    /// Phantom did not write, and changes no file.
    pub fn prepare(&self) -> Result<Vec<u32>, Error> {
        if self.shards > 0 && !s3::is_s3(&self.path) && !Path::new(&self.path).is_dir() {
            let path = Path::new(&self.path);
            let mode = mode_of(path.parent().unwrap_or(path));
            let created = mode.and_then(|mode| DirBuilder::new().mode(mode).create(path));
            created.map_err(|error| cannot_write(&self.path, error))?;
        }
        Ok(self.missing_from(&self.survey()?).collect())
    }

    /// Begins one shard's file. No two writers may give the same `writer` number for a shard.
    pub fn stage(&self, shard: u32, writer: u64) -> io::Result<StagedFile> {
        let path = format!("{}/{STAGED_PREFIX}{}-{shard:05}", self.path, self.version);
        if s3::is_s3(&path) {
            return Ok(StagedFile(Sink::S3(s3::Object::at(&path)?.writer())));
        }
        let draft = Draft(format!("{path}.{writer}"));
        let file = self.create_file(&draft.0).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::other("the folder is not there; every node must share it"),
            _ => error,
        })?;
        Ok(StagedFile(Sink::Disk { file, draft, path }))
    }

    /// Puts the staged files in place of the earlier table. After an interruption it may simply be called again.
    pub fn publish(&self) -> Result<(), Error> {
        let contents = self.survey()?;
        if let Some(shard) = self.missing_from(&contents).next() {
            let reason = format!(
                "the file that a node wrote for shard {shard} is not there; every node must share the folder"
            );
            return Err(Error::at(&self.path, reason));
        }
        self.replace(contents).map_err(|error| cannot_write(&self.path, error))
    }

    /// Removes what an export that failed has staged, as far as it can.
    pub fn discard(&self) {
        if let Ok(Contents { staged, litter, .. }) = self.survey() {
            let _ = self.for_each(&Vec::from_iter(staged.into_values().chain(litter)), remove_if_there);
        }
    }

    fn replace(&self, contents: Contents) -> io::Result<()> {
        let Contents { marker, staged, earlier, litter, .. } = contents;
        let is_in_place = marker.is_some() == (self.shards > 0) && staged.is_empty() && earlier.is_empty();
        if !is_in_place {
            // The syncs keep the marker from standing beside a mixed table, even through a power cut.
            marker.iter().try_for_each(remove_if_there)?;
            self.sync();
            self.for_each(&earlier, remove_if_there)?;
            self.for_each(&Vec::from_iter(staged), |(shard, file)| {
                rename(&file.path, &format!("{}/part-{}-{shard:05}.parquet", self.path, self.version))
            })?;
            self.sync();
            if self.shards > 0 {
                self.write_marker()?;
            }
        }
        self.for_each(&litter, remove_if_there)
    }

    fn write_marker(&self) -> io::Result<()> {
        let path = format!("{}/{SUCCESS_FILE}", self.path);
        if s3::is_s3(&path) {
            return s3::Object::at(&path)?.create_empty();
        }
        self.create_file(&path)?.sync_all()?;
        self.sync();
        Ok(())
    }

    fn missing_from(&self, contents: &Contents) -> impl Iterator<Item = u32> {
        (0..self.shards)
            .filter(|shard| !contents.published.contains(shard) && !contents.staged.contains_key(shard))
    }

    fn survey(&self) -> Result<Contents, Error> {
        if Path::new(&self.path).is_symlink() {
            return Err(Error::at(&self.path, "this is a link, which an export does not follow"));
        }
        let files = files_in(&self.path).map_err(|error| cannot_write(&self.path, error))?;
        let is_ours = |file: &File| {
            let name = file.below(&self.path);
            let has_our_name = name == RESULT_FILE || exported_part(name).is_some();
            Ok(has_our_name && parquet::result_label(file).map_err(io::Error::other)?.is_some())
        };
        let are_ours =
            self.for_each_with(&files, is_ours).map_err(|error| cannot_write(&self.path, error))?;

        let mut contents = Contents::default();
        let mut has_others = false;
        for (file, is_ours) in files.into_iter().zip(are_ours) {
            let name = file.below(&self.path);
            let own_shard = |named: Option<(&str, u32)>| {
                named
                    .filter(|&(version, shard)| version == self.version && shard < self.shards)
                    .map(|(_, shard)| shard)
            };
            let staged = name.strip_prefix(STAGED_PREFIX).unwrap_or_default();
            if name == SUCCESS_FILE {
                contents.marker = Some(file);
            } else if let Some(shard) = own_shard(exported_part(name)) {
                // Nothing else could have this name, so one without a footer is ours and damaged.
                match is_ours {
                    true => _ = contents.published.insert(shard),
                    false => contents.earlier.push(file),
                }
            } else if is_ours {
                contents.earlier.push(file);
            } else if let Some(shard) = own_shard(version_and_shard(staged)) {
                contents.staged.insert(shard, file);
            } else if is_draft(name) || staged.split('.').next().and_then(version_and_shard).is_some() {
                contents.litter.push(file);
            } else if is_table(name) {
                let reason = "Phantom did not write this, and it would be read as part of the table; \
                              move it, or choose another folder";
                return Err(Error::at(file, reason));
            } else if !name.starts_with(owners::MARK_PREFIX) {
                has_others = true;
            }
        }
        let has_ours =
            !(contents.published.is_empty() && contents.earlier.is_empty() && contents.staged.is_empty());
        if let Some(marker) = contents.marker.as_ref().filter(|_| has_others && !has_ours) {
            return Err(Error::at(
                marker,
                "this marks files that Phantom did not write; choose another folder",
            ));
        }
        let repeated = contents.staged.extract_if(.., |shard, _| contents.published.contains(shard));
        contents.litter.extend(repeated.map(|(_, file)| file));
        Ok(contents)
    }

    /// A new file that whoever may read or write the folder may read or write too.
    fn create_file(&self, path: &str) -> io::Result<fs::File> {
        let mode = mode_of(Path::new(&self.path))? & 0o666;
        fs::File::options().write(true).create_new(true).mode(mode).open(path)
    }

    /// Some network and user-space file systems cannot sync a folder, and keep renames in order anyway.
    fn sync(&self) {
        if !s3::is_s3(&self.path) {
            let _ = fs::File::open(&self.path).and_then(|folder| folder.sync_all());
        }
    }

    fn for_each<T: Sync>(&self, items: &[T], call: impl Fn(&T) -> io::Result<()> + Sync) -> io::Result<()> {
        self.for_each_with(items, call).map(drop)
    }

    /// Makes a call for each item, several at once if each is a request to S3.
    fn for_each_with<T: Sync, R: Send>(
        &self,
        items: &[T],
        call: impl Fn(&T) -> io::Result<R> + Sync,
    ) -> io::Result<Vec<R>> {
        let call_all = |items: &[T]| items.iter().map(&call).collect::<io::Result<Vec<R>>>();
        if !s3::is_s3(&self.path) || items.len() < 2 {
            return call_all(items);
        }
        thread::scope(|scope| {
            let shares = items.chunks(items.len().div_ceil(REQUESTS_AT_ONCE));
            let threads: Vec<_> = shares.map(|share| scope.spawn(|| call_all(share))).collect();
            let mut outcomes = Vec::new();
            for thread in threads {
                outcomes.extend(thread.join().expect("a request does not panic")?);
            }
            Ok(outcomes)
        })
    }
}

/// A shard's file while it is written. Unless it is [committed](Self::commit), nothing of it remains.
pub struct StagedFile(Sink);

enum Sink {
    Disk { file: fs::File, draft: Draft, path: String },
    S3(s3::Writer),
}

/// The path of a file that is not whole yet.
struct Draft(String);

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl StagedFile {
    /// Makes the file durable, and gives it its staged name.
    pub fn commit(self) -> io::Result<()> {
        match self.0 {
            Sink::Disk { file, draft, path } => file.sync_all().and_then(|()| fs::rename(&draft.0, path)),
            Sink::S3(writer) => writer.finish(),
        }
    }
}

impl Write for StagedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.0 {
            Sink::Disk { file, .. } => file.write(bytes),
            Sink::S3(writer) => writer.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn mode_of(path: &Path) -> io::Result<u32> {
    Ok(fs::metadata(path)?.permissions().mode() & 0o777)
}

fn rename(from: &str, to: &str) -> io::Result<()> {
    if s3::is_s3(from) { s3::Object::at(from)?.rename(s3::Object::at(to)?) } else { fs::rename(from, to) }
}

/// A writer that was given up may remove its own draft at any moment.
fn remove_if_there(file: &File) -> io::Result<()> {
    remove(file).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn cannot_write(path: &str, error: io::Error) -> Error {
    Error::at(path, format!("cannot write there: {error}"))
}
