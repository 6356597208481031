//! Opens the catalogue's store, for a coordinator or for a restore.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use phantom_catalogue::{Catalogue, Embedded, Etcd, EtcdTls};

use crate::credentials::{AUTHORITY, CERTIFICATE, KEY};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct EtcdFlags {
    /// Keep the catalogue in this etcd cluster, which lets other coordinators stand by
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Keeps this cluster's keys apart from others' in etcd
    #[arg(long, value_name = "NAME", default_value = "phantom")]
    pub etcd_prefix: String,
    /// A folder with the ca.pem, cert.pem and key.pem for https to etcd [default: a coordinator's --credentials]
    #[arg(long, value_name = "DIR")]
    pub etcd_credentials: Option<PathBuf>,
}

impl EtcdFlags {
    /// The catalogue in etcd. The cluster's own `credentials` serve for TLS if the flags name no others.
    pub fn open(&self, credentials: Option<&Path>) -> Result<Catalogue> {
        refuse_passwords(&self.etcd)?;
        let mut tls = None;
        if self.etcd.iter().any(|url| url.starts_with("https:")) {
            let dir = self.etcd_credentials.as_deref().or(credentials);
            let dir = dir.context("https to etcd needs --etcd-credentials")?;
            tls = Some(EtcdTls {
                authority: dir.join(AUTHORITY),
                identity: dir.join(KEY).exists().then(|| (dir.join(CERTIFICATE), dir.join(KEY))),
            });
        }
        Ok(Catalogue::new(Etcd::new(&self.etcd, &format!("/{}", self.etcd_prefix), tls.as_ref())?))
    }
}

/// A coordinator's command line is shown in `status` and kept in the catalogue, and its URLs are logged. The refusal
/// does not repeat the URL.
pub fn refuse_passwords(urls: &[String]) -> Result<()> {
    ensure!(
        !urls.iter().any(|url| url.contains('@')),
        "--etcd must not have a user name or a password, which others could read; use --etcd-credentials"
    );
    Ok(())
}

/// The catalogue in the embedded store of the coordinator that has this folder.
pub fn open_embedded(dir: &Path) -> Result<Catalogue> {
    Ok(Catalogue::new(Embedded::open(dir.join("catalogue"))?))
}

/// As [`open_embedded`], for a command that was given `dir` or a folder above it. Root could write into another user's
/// folder, but that user's coordinator could not read the files.
pub fn open_embedded_as_owner(dir: &Path, given: &Path) -> Result<Catalogue> {
    let store = dir.join("catalogue");
    let mut folders = store.ancestors().take_while(|folder| folder.starts_with(given));
    if let Some((folder, owner)) = folders.find_map(|folder| Some((folder, folder.metadata().ok()?.uid()))) {
        ensure!(
            owner == 0 || !rustix::process::geteuid().is_root(),
            "{} belongs to user {owner}, who could not read what root writes there; run this as that user, or give the \
             folder to root if the coordinator runs as root",
            folder.display()
        );
    }
    open_embedded(dir)
}
