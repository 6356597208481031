//! Small files that users name, and the folders that processes keep their data in.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, absolute};

use anyhow::{Context, Result};
use phantom_runtime::private;
use tempfile::NamedTempFile;

/// A text file, or an error that names it.
pub fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a private file that appears whole or not at all, and survives a power loss.
pub fn replace_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        // Renaming would put a plain file in the place of a link, or of a device such as `/dev/stdout`.
        let path = fs::canonicalize(path).or_else(|_| absolute(path))?;
        if fs::metadata(&path).is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a plain file"));
        }
        let folder = path.parent().unwrap_or(&path);
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes a `--dir` if need be, and makes private those of its entries for which `is_ours` holds.
///
/// The folder itself is made private only if all its entries are ours, because a user may have named a folder
/// such as `/tmp` that others need. It may also be a mounted volume whose mode cannot be changed. What is
/// inside is private in any case.
pub fn prepare_private_folder(dir: &Path, is_ours: impl Fn(&str) -> bool) -> Result<()> {
    let prepare = || {
        private::create_folder(dir)?;
        let mut is_shared = false;
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(&is_ours) {
                let _ = private::restrict(&entry.path());
            } else {
                is_shared = true;
            }
        }
        if !is_shared {
            let _ = private::restrict(dir);
        }
        io::Result::Ok(())
    };
    prepare().with_context(|| format!("cannot create {}", dir.display()))
}

/// Opens a log or a pid file for appending, and makes it private.
pub fn append_privately(path: &Path) -> io::Result<File> {
    let file = private::file_options().create(true).append(true).open(path)?;
    // It may be another user's file that this one is allowed to write, and then its mode is their choice.
    let _ = private::restrict(path);
    Ok(file)
}
