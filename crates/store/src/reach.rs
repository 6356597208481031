//! Finds out whether this machine gets answers from a bucket or a mount.
//!
//! The call names no file, so nothing that a user has put there or left out decides how it ends.

use std::fs;

use phantom_runtime::mounts::MountTable;
use rustix::io::Errno;

use crate::s3;

/// How a call on a bucket or a mount has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It answered, if only that something is missing or forbidden.
    Answers,
    /// It answered that this process's credentials are not valid, so that no request of it can succeed.
    Refuses,
    /// There was no connection, or no answer in time.
    Silent,
    /// The call shows neither.
    Unknown,
}

impl Reach {
    /// Makes one call on a `store`, which is a mount point or `s3://BUCKET`. It blocks for as long as a mount hangs.
    pub fn of(store: &str) -> Self {
        if s3::is_s3(store) {
            return s3::reach(store);
        }
        // Where a shared folder has not been mounted, an empty one stands in its place.
        let is_there = || {
            MountTable::read().mount_of(store) == store
                || fs::read_dir(store).is_ok_and(|mut names| names.next().is_some())
        };
        // No cache answers this in the server's place.
        match rustix::fs::statfs(store) {
            Ok(_) if is_there() => Self::Answers,
            Err(Errno::NOTCONN | Errno::TIMEDOUT | Errno::HOSTDOWN) => Self::Silent,
            _ => Self::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_missing_or_not_mounted_is_neither_silent_nor_answers() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().to_str().unwrap();
        for store in [folder, &format!("{folder}/missing"), "s3://", "s3://no bucket"] {
            assert_eq!(Reach::of(store), Reach::Unknown, "{store}");
        }
        fs::write(dir.path().join("edges.csv"), "").unwrap();
        assert_eq!(Reach::of(folder), Reach::Answers);
        assert_eq!(Reach::of("s3://memory"), Reach::Answers);
    }
}
