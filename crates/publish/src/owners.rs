//! Whose a folder in an export root is.
//!
//! The nodes write every user's files under one account, so the storage cannot keep users apart. Instead, each folder
//! directly in a root belongs to the first user who exports into it, with all that lies below it. An empty file named
//! `.owner-USER` in that folder says so. No job's name begins with a dot, and no destination may have such a name
//! in it, so no export can make or remove one.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use crate::cannot_write;
use phantom_store::{Error, Kind, Mode, Moves, Place};

pub(super) const MARK_PREFIX: &str = ".owner-";

/// The folder directly in `root` that is or holds `path`. There is none if `path` is the root itself.
pub fn top_folder(root: &str, path: &str) -> Option<String> {
    let name = Path::new(path).strip_prefix(root).ok()?.iter().next()?;
    Some(format!("{}/{}", root.trim_end_matches('/'), name.display()))
}

/// Whether `user` may write in `folder`, which lies directly in a root. If they `may_take` it, it becomes
/// theirs if it is missing or empty. No two such calls may be under way at once.
pub fn claim(folder: &str, user: &str, may_take: bool) -> Result<bool, Error> {
    let mark = format!("{MARK_PREFIX}{user}");
    let (root, name) = folder.rsplit_once('/').unwrap_or_default();
    crate::refuse_logged_table(&Place::at(root))?;
    let claim = || {
        let root = Place::at(root);
        root.create()?;
        let place = root.create_child(name, Mode::Private)?;
        if may_take && place.entries()?.is_empty() {
            place.create_empty(&mark, Mode::Private)?;
            place.sync()?;
        }
        let is_marked = place.entries()?.iter().any(|entry| entry.name == mark && entry.kind == Kind::File);
        Ok(is_marked && is_genuine(&root, &place, &mark)?)
    };
    claim().map_err(|error| cannot_write(folder, error))
}

/// Whether a `mark` was made by an account that may give its folder away: this process's, the superuser's, or that which owns the folder
/// or the `root`. Others may be allowed to add files there. S3 does not say who has made an object.
fn is_genuine(root: &Place, folder: &Place, mark: &str) -> io::Result<bool> {
    if folder.store().moves() != Moves::ByRename {
        return Ok(true);
    }
    let owner = |place: &Place, name| fs::metadata(place.reach(name)).map(|found| found.uid());
    let trusted = [0, rustix::process::geteuid().as_raw(), owner(root, "")?, owner(folder, "")?];
    Ok(trusted.contains(&owner(folder, mark)?))
}

/// The file that lets `user` write in `folder`.
pub fn mark(folder: &str, user: &str) -> String {
    format!("{folder}/{MARK_PREFIX}{user}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_does_not_pass_for_the_mark_of_an_owner() {
        let root = tempfile::tempdir().unwrap();
        let folder = format!("{}/night", root.path().display());
        assert!(claim(&folder, "intruder", true).unwrap());
        std::fs::create_dir(mark(&folder, "analyst")).unwrap();
        assert!(!claim(&folder, "analyst", true).unwrap());
    }

    #[test]
    fn every_spelling_of_a_path_has_the_same_top_folder() {
        for path in ["s3://lake/out/a", "s3://lake/out/a/b/c", "s3://lake/out//a", "s3://lake/out/./a/"] {
            assert_eq!(top_folder("s3://lake/out/", path).as_deref(), Some("s3://lake/out/a"), "{path}");
        }
        assert_eq!(top_folder("/out", "/out"), None);
    }
}
