//! Keeps a copy of a local cluster's folder from acting on the original, whose ports, credentials and place in etcd it has.
//!
//! A copy shows by its inode, which a rename would have kept. One that keeps even that, such as a clone of the file system, shows
//! only while the original is still where it last ran.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail};
use phantom_catalogue::Contents;

use super::Cluster;
use crate::files::replace_durably;

/// Where a folder notes the path at which it was last started.
const HOME: &str = "run/home";
/// Where it notes what it then was to the file system.
const INODE: &str = "run/inode";

impl Cluster {
    /// Gives up the ports of the folder that this is a copy of, if it is one.
    pub(super) fn leave_ports_of_original(&mut self) {
        let home = fs::read(self.dir.join(HOME)).map(|path| PathBuf::from(OsString::from_vec(path)));
        if self.is_stopped() && home.is_ok_and(|home| self.twin_in(&home).is_some()) {
            self.plan.coordinators.fill(Default::default());
        }
    }

    pub(super) fn note_home(&self) {
        // A cluster must start on a full disk.
        let _ = replace_durably(&self.dir.join(HOME), self.dir.as_os_str().as_bytes());
        let _ = self.inode().map(|inode| replace_durably(&self.dir.join(INODE), inode.as_bytes()));
    }

    /// Fails if the catalogue is in etcd, and is that of another folder's processes. It has these `contents`, if it can be read.
    pub fn refuse_catalogue_of_original(&self, contents: Option<&Contents>) -> Result<()> {
        let folders = Vec::from_iter(contents.into_iter().flat_map(phantom_coordinator::folders_of_nodes));
        if self.plan.etcd.is_empty() || (contents.is_some() && folders.is_empty()) {
            return Ok(());
        }
        let original = folders.iter().find_map(|folder| self.twin_in(Path::new(&folder).parent()?));
        if let Some(original) = original {
            bail!(
                "{} is a copy of {}, and would share its catalogue in etcd; use that folder, or remove it if this one takes \
                 its place",
                self.dir.display(),
                original.dir.display()
            );
        }
        let note = self.dir.join(INODE);
        if fs::read_to_string(&note).is_ok_and(|noted| self.inode().is_ok_and(|inode| inode != noted)) {
            bail!(
                "{} is a copy of another folder, and would share its catalogue in etcd; use that folder, or if it is gone for \
                 good, remove {}",
                self.dir.display(),
                note.display()
            );
        }
        Ok(())
    }

    /// The number of the folder's inode and when that was made, since numbers are used again. A device's may change at a boot.
    fn inode(&self) -> Result<String> {
        let metadata = fs::metadata(&self.dir)?;
        let birth = metadata.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH)?;
        Ok(format!("{} {}\n", metadata.ino(), birth.as_nanos()))
    }

    /// The same cluster in another folder.
    fn twin_in(&self, dir: &Path) -> Option<Self> {
        Self::find(dir).ok()?.filter(|other| other.dir != self.dir && other.plan.name == self.plan.name)
    }
}
