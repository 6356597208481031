//! How a command finds its cluster.
//!
//! `--cluster` is either some URLs or the folder of a local cluster. The folder also supplies the operator's token and
//! the certificate authority, and a flag or a variable overrides each of those.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use phantom_client::{Address, Client};

use crate::console::Console;
use crate::files::read;
use crate::local::Cluster;

/// There is no flag for the token itself, because flags show in the process list.
#[derive(clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Finding the cluster")]
pub struct Target {
    /// The coordinators' URLs, separated by commas, or the --dir of a local cluster
    #[arg(long, global = true, env = "PHANTOM_CLUSTER", value_name = "URLS|DIR")]
    cluster: Option<String>,
    /// A file that holds your token; or put the token in PHANTOM_TOKEN
    #[arg(long, global = true, env = "PHANTOM_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The cluster's ca.pem, for https URLs
    #[arg(long, global = true, env = "PHANTOM_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Target {
    pub fn connect(&self) -> Result<Client> {
        Ok(Client::new(self.address()?)?
            .notifying(|reason| Console::new(false).note(format!("waiting: {reason}"))))
    }

    pub fn address(&self) -> Result<Address> {
        let cluster = self.cluster.as_deref().context(
            "no cluster was named; pass --cluster or set PHANTOM_CLUSTER to a URL, or to the --dir of `phantom up`",
        )?;
        let mut address = if cluster.contains("://") {
            let urls = cluster.split(',').map(|url| url.trim().into()).collect();
            Address { urls, ..Address::default() }
        } else {
            Cluster::open(Path::new(cluster))?.refuse_strangers()?;
            // It may have been started meanwhile, on other ports.
            Cluster::open(Path::new(cluster))?.address()?
        };
        let token = self.token_file.as_deref().map(read).transpose()?;
        address.token = token.or(env::var("PHANTOM_TOKEN").ok()).or(address.token);
        address.authority =
            self.ca.as_deref().map(read).transpose()?.map(String::into_bytes).or(address.authority);
        Ok(address)
    }
}
