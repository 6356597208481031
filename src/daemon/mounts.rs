//! What the host says of its mounts: which are still to come, and what lies beneath those that have.

use std::ffi::{CString, OsString};
use std::fs;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const UNITS: &str = "/etc/systemd/system";
/// It exists only while systemd runs. Many images for containers hold units that nothing will start.
const SYSTEMD: &str = "/run/systemd/system";
const CAP_SYS_ADMIN: u32 = 21;

/// A folder that a mount hides, and a way to it that lasts as long as this does.
pub struct Hidden {
    pub path: PathBuf,
    /// Where the mount is that hides it.
    pub mount_point: PathBuf,
    _tree: OwnedFd,
}

/// A place above `folder` at which the host means to mount a disk at boot, and has not yet.
pub fn awaited(folder: &Path) -> Option<PathBuf> {
    let folder = resolve(folder);
    let mounted = mount_points()?;
    let fstab = read("/etc/fstab");
    let of_units = Path::new(SYSTEMD).exists().then(of_enabled_units).into_iter().flatten();
    let expected = Vec::from_iter(in_fstab(&fstab).chain(of_units).map(|place| resolve(&place)));
    // A folder that is on a disk of its own, as a container's volume is, has no need of the mounts above that.
    let on_its_disk = folder.ancestors().take_while(|place| !mounted.iter().any(|point| point == place));
    on_its_disk.map(Path::to_owned).find(|place| place.parent().is_some() && expected.contains(place))
}

/// The folders at this path that mounts hide. Only a process that may mount can see them.
pub fn hidden(folder: &Path) -> Vec<Hidden> {
    // A sandbox may kill a process that so much as tries.
    if !may_mount() {
        return Vec::new();
    }
    let folder = resolve(folder);
    let mounted = mount_points().unwrap_or_default();
    let identity = |path: &Path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
    let beneath = |mount_point: &Path| {
        let parent = mount_point.parent()?;
        let tree = without_mounts(parent)?;
        let path =
            Path::new(&format!("/proc/self/fd/{}", tree.as_raw_fd())).join(folder.strip_prefix(parent).ok()?);
        // A folder may be mounted on itself.
        let is_another = Some(identity(&path)?) != identity(&folder);
        is_another.then(|| Hidden { path, mount_point: mount_point.into(), _tree: tree })
    };
    folder
        .ancestors()
        .filter(|place| mounted.iter().any(|point| point == place))
        .filter_map(beneath)
        .collect()
}

/// A private view of a folder in which nothing is mounted. It changes no mount that anybody else sees.
#[cfg(target_os = "linux")]
fn without_mounts(folder: &Path) -> Option<OwnedFd> {
    let path = CString::new(folder.as_os_str().as_bytes()).ok()?;
    let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC;
    // SAFETY: the path is a C string that outlives the call.
    let tree = unsafe { libc::syscall(libc::SYS_open_tree, libc::AT_FDCWD, path.as_ptr(), flags) };
    // SAFETY: the call has returned a new descriptor, which nothing else owns.
    (tree >= 0).then(|| unsafe { OwnedFd::from_raw_fd(tree as i32) })
}

#[cfg(not(target_os = "linux"))]
fn without_mounts(_: &Path) -> Option<OwnedFd> {
    None
}

fn may_mount() -> bool {
    let status = read("/proc/self/status");
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("CapEff:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> CAP_SYS_ADMIN & 1 == 1)
}

/// Absent if the host does not say.
fn mount_points() -> Option<Vec<PathBuf>> {
    let table = read("/proc/self/mountinfo");
    (!table.is_empty())
        .then(|| table.lines().filter_map(|line| line.split(' ').nth(4)).map(unescape).collect())
}

fn in_fstab(fstab: &str) -> impl Iterator<Item = PathBuf> {
    fstab.lines().filter_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let [device, place, ..] = fields[..] else { return None };
        let is_manual =
            fields.get(3).is_some_and(|options| options.split(',').any(|option| option == "noauto"));
        (!device.starts_with('#') && place.starts_with('/') && !is_manual).then(|| unescape(place))
    })
}

/// A unit is enabled by a link in a folder such as `local-fs.target.wants`.
fn of_enabled_units() -> impl Iterator<Item = PathBuf> {
    let entries =
        |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let links = entries(UNITS.into()).flat_map(entries);
    links.filter(|link| link.extension().is_some_and(|kind| kind == "mount")).filter_map(|unit| {
        read(unit).lines().find_map(|line| Some(line.trim().strip_prefix("Where=")?.trim().into()))
    })
}

fn read(file: impl AsRef<Path>) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into()
}

/// These tables write a space as `\040`, and so on.
fn unescape(field: &str) -> PathBuf {
    let mut parts = field.split('\\');
    let mut bytes = Vec::from(parts.next().unwrap_or_default());
    for part in parts {
        let escaped = part.get(..3).and_then(|digits| u8::from_str_radix(digits, 8).ok());
        bytes.push(escaped.unwrap_or(b'\\'));
        bytes.extend(part[if escaped.is_some() { 3 } else { 0 }..].bytes());
    }
    OsString::from_vec(bytes).into()
}

/// The path without links, as far as it exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let from = |part: &Path| Some(fs::canonicalize(part).ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(from).unwrap_or(path.clone()).components().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_fstab_mounts_at_boot_is_expected() {
        let fstab = "# /dev/a /old ext4\n/dev/b none swap sw\n\n/dev/c /media/usb vfat user,noauto\n\
                     UUID=1\t/my\\040data  xfs defaults,nofail 0 2\n";
        assert_eq!(Vec::from_iter(in_fstab(fstab)), [Path::new("/my data")]);
    }
}
