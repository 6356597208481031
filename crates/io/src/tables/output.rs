//! The folder, on a disk or in S3, that holds one downloaded result.
//!
//! A finished folder has [`RESULT_FILE`] and then [`SUCCESS_FILE`]. Before a download begins, [`clear`] removes
//! what an earlier one left, so that a job that fails tonight does not seem to have last night's answer. It
//! removes only files that Phantom wrote, which it knows by their names and by the Parquet footer.

use std::{fs, io};

use crate::tables::file::File;
use crate::tables::{Error, parquet, s3};

pub use s3::SUCCESS_FILE;

/// The file that holds the rows.
pub const RESULT_FILE: &str = "result.parquet";
/// How the name of a result file begins until the file is whole.
pub const DRAFT_PREFIX: &str = ".draft-";
/// How many random characters follow [`DRAFT_PREFIX`].
pub const DRAFT_SUFFIX_LENGTH: usize = 6;
/// The key, in a result file's footer, of the label that says which download the file is.
pub const LABEL_KEY: &str = "phantom.result";

/// Removes an earlier download or export from `folder`, unless its label is `keep`. The folder need not exist.
///
/// It then fails if the folder holds a table that Phantom did not write, since readers would take the two for one.
pub fn clear(folder: &str, keep: Option<&str>) -> Result<(), Error> {
    let files = files_in(folder).map_err(|error| Error::at(folder, error))?;
    let named = |name: &str| files.iter().find(|file| file.below(folder) == name);
    let mut ours: Vec<_> = files.iter().filter(|file| is_draft(file.below(folder))).collect();
    let mut kept = Vec::new();

    let mut exported = Vec::new();
    for file in files.iter().filter(|file| exported_part(file.below(folder)).is_some()) {
        exported.extend(parquet::result_label(file)?.map(|_| file));
    }
    let label = named(RESULT_FILE).map(parquet::result_label).transpose()?.flatten();
    // A marker that stands alone was left when someone moved the result away.
    let marker_stands_alone = files.len() == ours.len() + 1;
    if label.is_some() || marker_stands_alone || !exported.is_empty() {
        // The marker goes first, so that it never stands beside a missing result.
        let download = [SUCCESS_FILE, RESULT_FILE].into_iter().filter_map(named);
        let download = download.filter(|file| label.is_some() || file.below(folder) == SUCCESS_FILE);
        if keep.is_some() && keep == label.as_deref() {
            kept.extend(download);
        } else {
            ours.extend(download);
        }
    }
    ours.extend(exported);
    for file in &ours {
        remove(file)
            .map_err(|error| Error::at(file, format!("cannot remove this earlier result: {error}")))?;
    }

    let mut others = files.iter().filter(|file| !ours.contains(file) && !kept.contains(file));
    match others.find(|file| is_table(file.below(folder))) {
        None => Ok(()),
        Some(file) => Err(Error::at(
            file,
            "this is not from an earlier download, and it would be read as part of the result; \
             move it, or choose another folder",
        )),
    }
}

/// Whether readers of a folder would take a file of this name for part of its table, or for its marker.
pub(super) fn is_table(name: &str) -> bool {
    name == SUCCESS_FILE || (name.ends_with(".parquet") && !name.starts_with('.'))
}

/// The version and the shard in the name of a file of an [export](super::staging).
pub(super) fn exported_part(name: &str) -> Option<(&str, u32)> {
    version_and_shard(name.strip_prefix("part-")?.strip_suffix(".parquet")?)
}

/// Reads `VERSION-SHARD`, where the version is sixteen hexadecimal digits.
pub(super) fn version_and_shard(text: &str) -> Option<(&str, u32)> {
    let (version, shard) = text.split_once('-')?;
    let is_version = version.len() == 16 && version.bytes().all(|byte| byte.is_ascii_hexdigit());
    let number = shard.parse().ok().filter(|number| format!("{number:05}") == shard)?;
    is_version.then_some((version, number))
}

pub(super) fn is_draft(name: &str) -> bool {
    name.strip_prefix(DRAFT_PREFIX).is_some_and(|suffix| {
        suffix.len() == DRAFT_SUFFIX_LENGTH && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric())
    })
}

/// The entries directly in `folder`.
pub(super) fn files_in(folder: &str) -> io::Result<Vec<File>> {
    if s3::is_s3(folder) {
        return Ok(s3::children(folder)?.into_iter().map(|(path, len)| File::unpinned(path, len)).collect());
    }
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let path = entry?.path();
        let len = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        files.push(File::unpinned(path.to_string_lossy().into_owned(), len));
    }
    Ok(files)
}

pub(super) fn remove(file: &File) -> io::Result<()> {
    if s3::is_s3(&file.path) { s3::Object::at(&file.path)?.delete() } else { fs::remove_file(&file.path) }
}
