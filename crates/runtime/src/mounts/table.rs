//! Finds the mount or bucket that a path lies in, without asking any mount that has a server.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Component, Path, PathBuf};

/// The kernel's list of mounts, which it gives without asking any of them.
const MOUNTS: &str = "/proc/self/mounts";
/// The same with the number of each.
const NUMBERED_MOUNTS: &str = "/proc/self/mountinfo";

const LOCAL_FILE_SYSTEMS: [&str; 6] = ["ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay"];

/// As many as the kernel follows.
const MOST_LINKS: usize = 40;
/// The kernel opens none that is longer.
const LONGEST_PATH: usize = 4096;

/// The process's mount points, each with whether it is local.
#[derive(Clone, Default)]
pub struct MountTable(BTreeMap<PathBuf, bool>);

impl MountTable {
    /// The mounts as they are now.
    pub fn read() -> Self {
        Self::parse(&String::from_utf8_lossy(&fs::read(MOUNTS).unwrap_or_default()))
    }

    /// The mounts in a list like the kernel's.
    pub fn parse(list: &str) -> Self {
        let mount = |line: &str| {
            let mut fields = line.split(' ').skip(1);
            let point = fields.next()?.replace("\\040", " ");
            let is_local = point == "/" || LOCAL_FILE_SYSTEMS.contains(&fields.next()?);
            Some((point.into(), is_local))
        };
        Self(list.lines().filter_map(mount).collect())
    }

    /// The kernel's numbers for the mounts at a `point`. They change when it is mounted afresh, since a call that hangs keeps the
    /// old number in use.
    pub fn numbers_at(point: &str) -> Vec<u64> {
        numbers_in(&String::from_utf8_lossy(&fs::read(NUMBERED_MOUNTS).unwrap_or_default()), point)
    }

    /// The bucket or the innermost mount that holds a path as it is spelled. Without a list of mounts, that is the path.
    pub fn mount_of(&self, path: &str) -> String {
        match path.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) {
            Some((scheme, rest)) => format!("{scheme}://{}", rest.split('/').next().unwrap_or(rest)),
            None => {
                self.innermost(Path::new(path)).map_or(path.into(), |(point, _)| point.display().to_string())
            }
        }
    }

    /// As [`mount_of`](Self::mount_of), once the links that lie on local mounts have been followed. It blocks on those.
    pub fn mount_behind_links(&self, path: &str) -> String {
        let followed =
            std::iter::successors(self.follow_link(Path::new(path)), |path| self.follow_link(path));
        match followed.take(MOST_LINKS).last() {
            Some(target) => self.mount_of(&target.to_string_lossy()),
            None => self.mount_of(path),
        }
    }

    /// The path with its first link or `..` resolved, if it has one before it leaves the local mounts.
    fn follow_link(&self, path: &Path) -> Option<PathBuf> {
        let mut rest = Some(path).filter(|path| path.as_os_str().len() <= LONGEST_PATH)?.components();
        let mut folder = PathBuf::new();
        loop {
            let name = rest.next()?;
            if name == Component::ParentDir {
                folder.pop();
                return Some(folder.join(rest));
            }
            let entry = folder.join(name);
            self.innermost(&entry).filter(|&(_, &is_local)| is_local)?;
            match fs::read_link(&entry) {
                Ok(target) => return Some(folder.join(target).join(rest)),
                // It is there, and is no link.
                Err(error) if error.kind() == ErrorKind::InvalidInput => folder = entry,
                Err(_) => return None,
            }
        }
    }

    fn innermost(&self, path: &Path) -> Option<(&PathBuf, &bool)> {
        path.ancestors().find_map(|point| self.0.get_key_value(point))
    }
}

fn numbers_in(list: &str, point: &str) -> Vec<u64> {
    let number = |line: &str| {
        let mut fields = line.split(' ');
        let number = fields.next()?.parse().ok()?;
        (fields.nth(3)?.replace("\\040", " ") == point).then_some(number)
    };
    list.lines().filter_map(number).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_mount_has_another_number_than_the_one_that_it_covers() {
        let list = "1 0 8:1 / / rw - ext4 disk rw\n7 1 0:5 / /a\\040b rw - nfs a:/ rw\n9 7 0:6 / /a\\040b rw - nfs a:/ rw";
        assert_eq!(numbers_in(list, "/a b"), [7, 9]);
        assert_eq!(numbers_in(list, "s3://lake"), [0; 0]);
    }

    #[test]
    fn a_path_is_not_followed_beyond_what_the_kernel_could_open() {
        let table = MountTable::parse("disk / ext4 rw 0 0");
        assert_eq!(table.follow_link(Path::new("/no such folder/a/../b")), None);
        assert_eq!(table.follow_link(Path::new(&format!("/tmp/..{}", "/a".repeat(LONGEST_PATH)))), None);
    }

    #[test]
    fn links_are_followed_only_as_far_as_a_mount_that_has_a_server() {
        let dir = tempfile::tempdir().unwrap();
        let at = |path: &str| dir.path().canonicalize().unwrap().join(path).display().to_string();
        fs::create_dir(at("nfs")).unwrap();
        fs::create_dir(at("home")).unwrap();
        symlink("../nfs/monday", at("home/latest")).unwrap();
        symlink("/", at("nfs/monday")).unwrap();
        symlink("loop", at("loop")).unwrap();
        let table = MountTable::parse(&format!("disk / ext4 rw 0 0\na:/ {} nfs rw 0 0", at("nfs")));
        assert_eq!(table.mount_of(&at("home/latest/edges")), "/");
        assert_eq!(table.mount_behind_links(&at("home/latest/edges")), at("nfs"));
        assert_eq!(table.mount_behind_links(&at("loop/edges")), "/");
        assert_eq!(table.mount_behind_links("s3://lake/monday"), "s3://lake");
    }
}
