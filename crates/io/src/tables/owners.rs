//! Whose a folder in an export root is.
//!
//! The nodes write every user's files under one account, so the storage cannot keep users apart. Instead, each folder
//! directly in a root belongs to the first user who exports into it, with all that lies below it. An empty file named
//! `.owner-USER` in that folder says so. No job's name begins with a dot, so no export can make or remove such a file.

use std::path::Path;
use std::{fs, io};

use parking_lot::Mutex;
use phantom_runtime::private;

use crate::tables::output::files_in;
use crate::tables::{Error, s3};

pub(super) const MARK_PREFIX: &str = ".owner-";

/// Held while a folder is given to a user. Only the leader does that, so two users cannot both be first.
static CLAIMING: Mutex<()> = Mutex::new(());

/// The folder directly in `root` that is or holds `path`. There is none if `path` is the root itself.
pub fn top_folder(root: &str, path: &str) -> Option<String> {
    let name = Path::new(path).strip_prefix(root).ok()?.iter().next()?;
    Some(format!("{}/{}", root.trim_end_matches('/'), name.display()))
}

/// Whether `user` may write in `folder`, which lies directly in a root. It becomes theirs if it is missing or empty.
pub fn claim(folder: &str, user: &str) -> Result<bool, Error> {
    if Path::new(folder).is_symlink() {
        return Err(Error::at(folder, "this is a link, which an export does not follow"));
    }
    let mark = mark(folder, user);
    let is_marked = || io::Result::Ok(files_in(folder)?.iter().any(|file| file.path == mark));
    let claim = || {
        if is_marked()? {
            return Ok(true);
        }
        let _claiming = CLAIMING.lock();
        if is_empty(folder)? {
            create(folder, &mark)?;
        }
        is_marked()
    };
    claim().map_err(|error: io::Error| Error::at(folder, format!("cannot write there: {error}")))
}

/// The file that lets `user` write in `folder`.
pub fn mark(folder: &str, user: &str) -> String {
    format!("{folder}/{MARK_PREFIX}{user}")
}

fn is_empty(folder: &str) -> io::Result<bool> {
    match s3::is_s3(folder) {
        true => Ok(s3::first_names(folder, 1)?.is_empty()),
        false => Ok(files_in(folder)?.is_empty()),
    }
}

fn create(folder: &str, mark: &str) -> io::Result<()> {
    if s3::is_s3(folder) {
        return s3::Object::at(mark)?.create_empty();
    }
    private::create_folder(Path::new(folder))?;
    private::file_options().write(true).create_new(true).open(mark)?.sync_all()?;
    // Some network and user-space file systems cannot sync a folder.
    let _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_many_users_who_ask_at_once_exactly_one_gets_a_folder() {
        let root = tempfile::tempdir().unwrap();
        for round in 0..50 {
            let folder = &format!("{}/{round}", root.path().display());
            let start = &std::sync::Barrier::new(8);
            let ask = move |user: u32| {
                start.wait();
                claim(folder, &format!("user-{user}")).unwrap()
            };
            let granted = std::thread::scope(|scope| {
                let threads = Vec::from_iter((0..8).map(|user| scope.spawn(move || ask(user))));
                threads.into_iter().filter_map(|thread| thread.join().unwrap().then_some(())).count()
            });
            assert_eq!(granted, 1);
        }
    }

    #[test]
    fn every_spelling_of_a_path_has_the_same_top_folder() {
        for path in ["s3://lake/out/a", "s3://lake/out/a/b/c", "s3://lake/out//a", "s3://lake/out/./a/"] {
            assert_eq!(top_folder("s3://lake/out/", path).as_deref(), Some("s3://lake/out/a"), "{path}");
        }
        assert_eq!(top_folder("/out", "/out"), None);
    }
}
