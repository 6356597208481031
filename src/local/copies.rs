//! Keeps a copy of a local cluster's folder from acting on the original, whose ports, credentials and place in etcd it has.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use phantom_catalogue::Contents;

use super::Cluster;
use crate::files::replace_durably;

/// Where a folder notes the path at which it was last started.
const HOME: &str = "run/home";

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
    }

    /// Fails if the catalogue in etcd, which has these contents, is that of another folder's processes.
    pub fn refuse_catalogue_of_original(&self, contents: &Contents) -> Result<()> {
        let mut folders = phantom_coordinator::folders_of_nodes(contents);
        let original = folders.find_map(|folder| self.twin_in(Path::new(&folder).parent()?));
        if let Some(original) = original {
            bail!(
                "{} is a copy of {}, and would share its catalogue in etcd; use that folder, or remove it if this one takes \
                 its place",
                self.dir.display(),
                original.dir.display()
            );
        }
        Ok(())
    }

    /// The same cluster in another folder.
    fn twin_in(&self, dir: &Path) -> Option<Self> {
        Self::find(dir).ok()?.filter(|other| other.dir != self.dir && other.plan.name == self.plan.name)
    }
}
