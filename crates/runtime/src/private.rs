//! Files and folders that only their owner can use.
//!
//! Snapshots, results, logs and the catalogue all hold users' data. Each is given its mode explicitly rather
//! than through the umask, which goes on applying to files that are meant to be shared.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

/// Options with which a new file is private. A file that exists keeps its mode.
pub fn file_options() -> OpenOptions {
    let mut options = File::options();
    options.mode(0o600);
    options
}

/// Makes a private folder, and any parents that are missing. A folder that exists keeps its mode.
pub fn create_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Takes away all access but the owner's from a file or a folder. Devices and pipes are left as they are.
pub fn restrict(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    let mode = metadata.permissions().mode();
    if mode & GROUP_AND_OTHERS != 0 && (metadata.is_file() || metadata.is_dir()) {
        fs::set_permissions(path, Permissions::from_mode(mode & !GROUP_AND_OTHERS))?;
    }
    Ok(())
}

/// Restricts a folder and what is directly in it. Symbolic links in it are not followed.
pub fn restrict_with_entries(folder: &Path) -> io::Result<()> {
    restrict(folder)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_type()?.is_symlink() {
            restrict(&entry.path())?;
        }
    }
    Ok(())
}
