//! Tells one version of a file on a disk from another.
//!
//! Its length and its time of modification are not enough, since `cp -p` and `rsync` set the time. But a file that is
//! put in another's place has another inode, and no program can set the time at which an inode last changed. Those two
//! can be compared only on one machine: another may have its own copy of the file, or a mount that makes them up. It
//! checks what it can at once: that its file has not changed since the plan, and that a copy begins and ends alike.
//! Unless it has [the same file](Stamp::is_of_same_file), the rest is left to `original`.

use std::fs::{self, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::LazyLock;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::opening::open_regular;

/// The same in all processes and containers of one running kernel, where it can be learned.
static BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(id.replace('-', "").get(..16)?, 16).ok()
});

/// Differs between containers, in which one path may lead to different copies.
static MOUNTS: LazyLock<Option<u64>> = LazyLock::new(|| Some(fs::metadata("/proc/self/ns/mnt").ok()?.ino()));

/// How many bytes at each end of a file are compared between copies.
const END_BYTES: u64 = 16 << 10;

/// The magic numbers of ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs, which no other machine can write to.
const LOCAL_FILE_SYSTEMS: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630];

/// Those of NFS, SMB in two versions, CephFS, Lustre, GPFS, BeeGFS, GFS2 and OCFS2, whose servers number the inodes.
const SHARED_FILE_SYSTEMS: [u32; 9] = [
    0x6969,
    0xff53_4d42,
    0xfe53_4d42,
    0x00c3_6400,
    0x0bd0_0bd0,
    0x4750_4653,
    0x1983_0326,
    0x0116_1970,
    0x7461_636f,
];

/// That of FUSE, which may make up inodes and times. Made-up times are whole seconds.
const FUSE: u32 = 0x6573_5546;

/// One version of a file, as one machine sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    boot: Option<u64>,
    mounts: Option<u64>,
    device: u64,
    inode: u64,
    /// In seconds and nanoseconds, as `taken_at` is.
    changed_at: (i64, i64),
    taken_at: (i64, i64),
    is_local: bool,
    /// Whether its inode and its time of change are a server's, and so mean the same on every machine.
    pub is_shared: bool,
    /// A checksum of its first and last bytes, if it is local and they have been read.
    ends: Option<u32>,
    /// Where its footer or its first line starts and ends, which the plan was made from, and their digest.
    pub(super) basis: Option<(u64, u64, Digest)>,
}

impl Stamp {
    /// The stamp of the file at `path`, which has this `metadata`.
    pub fn of(path: &str, metadata: &Metadata) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let system = rustix::fs::statfs(path).map_or(0, |system| system.f_type as u32);
        let is_local = LOCAL_FILE_SYSTEMS.contains(&system);
        Self {
            boot: *BOOT,
            mounts: *MOUNTS,
            device: metadata.dev(),
            inode: metadata.ino(),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
            taken_at: (now.as_secs() as i64, now.subsec_nanos().into()),
            is_local,
            is_shared: SHARED_FILE_SYSTEMS.contains(&system)
                || (system == FUSE && metadata.ctime_nsec() != 0),
            basis: None,
            ends: None,
        }
    }

    /// The same with a checksum of the ends of its file, which has this `path` and `len`.
    pub(crate) fn with_ends(self, path: &str, len: u64) -> Self {
        Self { ends: self.is_local.then(|| checksum_of_ends(path, len)).flatten(), ..self }
    }

    /// Whether a file with this `metadata` is the version that this stamp was taken from, on this machine.
    pub fn matches(&self, metadata: &Metadata) -> bool {
        (self.inode, self.changed_at) == (metadata.ino(), (metadata.ctime(), metadata.ctime_nsec()))
    }

    /// What is equal in all stamps of one version of one file, whenever they were taken.
    pub fn version(self) -> impl Serialize + PartialEq {
        (self.inode, self.changed_at, self.ends, self.basis)
    }

    /// Whether any change to the file gives it another [`version`](Self::version). A mount may make up its inodes and times.
    pub fn shows_changes(&self) -> bool {
        self.is_local || self.is_shared || self.changed_at.1 != 0
    }

    /// Whether both were taken from one file system by one kernel, so that they differ only if the file does.
    pub fn is_comparable(&self, other: &Self) -> bool {
        let has_same_view = self.mounts == other.mounts || self.inode == other.inode;
        self.boot.is_some() && self.boot == other.boot && self.device == other.device && has_same_view
    }

    /// Whether both are certainly of one version of one file, whichever machines took them.
    pub fn is_of_same_file(&self, other: &Self) -> bool {
        let has_same_source = self.is_comparable(other) || (self.is_shared && other.is_shared);
        has_same_source && (self.inode, self.changed_at) == (other.inode, other.changed_at)
    }

    /// Whether this, which another machine took, shows other contents than the `planned` file's, or a change since the
    /// plan. A file that both share has the same time of change on each, whatever their clocks say.
    pub fn contradicts(&self, planned: &Self) -> bool {
        let has_other_ends = self.ends.zip(planned.ends).is_some_and(|(own, other)| own != other);
        has_other_ends || self.changed_at > planned.changed_at.max(planned.taken_at)
    }

    /// Whether this is of another machine's own copy of the `planned` file, and has not changed since the plan.
    pub fn is_untouched_copy(&self, planned: &Self) -> bool {
        self.boot != planned.boot && self.is_local && planned.is_local && self.changed_at < planned.taken_at
    }

    /// The same, as another machine would have taken it `delay` seconds later.
    #[cfg(feature = "testing")]
    pub fn taken_elsewhere(self, delay: i64) -> Self {
        Self { boot: Some(0), inode: !self.inode, taken_at: (self.taken_at.0 + delay, 0), ..self }
    }
}

fn checksum_of_ends(path: &str, len: u64) -> Option<u32> {
    let file = open_regular(path).ok()?;
    let count = len.min(END_BYTES);
    let mut bytes = vec![0; 2 * count as usize];
    let (first, last) = bytes.split_at_mut(count as usize);
    file.read_exact_at(first, 0).and_then(|()| file.read_exact_at(last, len - count)).ok()?;
    Some(phantom_runtime::checksum(&bytes))
}

/// A file's time of modification, which all machines that share it agree on.
pub fn modified(metadata: &Metadata) -> String {
    format!("{}.{}", metadata.mtime(), metadata.mtime_nsec())
}

/// Whether two results of [`modified`] may be one time. Some mounts, and some ways to copy, keep only whole seconds.
pub fn is_same_time(a: &str, b: &str) -> bool {
    match (a.split_once('.'), b.split_once('.')) {
        (Some((a, "0")), Some((b, _))) | (Some((a, _)), Some((b, "0"))) => a == b,
        _ => a == b,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shared_file_system_shows_another_machine_that_it_has_the_same_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let stamp = Stamp::of(file.path().to_str().unwrap(), &fs::metadata(&file).unwrap());
        for is_shared in [false, true] {
            let planned = Stamp { is_shared, boot: Some(1), ..stamp };
            let elsewhere = Stamp { boot: Some(2), device: !stamp.device, ..planned };
            assert!(planned.is_of_same_file(&planned));
            assert_eq!(elsewhere.is_of_same_file(&planned), is_shared);
            assert!(!Stamp { inode: !stamp.inode, ..elsewhere }.is_of_same_file(&planned));
            assert!(!Stamp { changed_at: (0, 0), ..elsewhere }.is_of_same_file(&planned));
        }
    }
}
