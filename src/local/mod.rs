//! A cluster of processes on this host, kept in one folder:
//!
//! ```text
//! cluster.json     what to start
//! credentials/     see `crate::credentials`
//! logs/ID.log
//! run/ID.pid       locked while the process lives; outside its folder, which may be wiped under it
//! run/home         the path at which it was last started
//! run/inode        what the folder then was to the file system
//! ID/              each process's data
//! ```
//!
//! `plan` is the contents of `cluster.json`, `limits` checks that the host can run it, `start` starts it and `kill` stops it.
//! `copies` tells a copy of the folder from the original.

mod copies;
mod kill;
mod limits;
mod plan;
mod start;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use phantom_api::ErrorKind;
use phantom_catalogue::Catalogue;
use phantom_client::{Address, Client};
use serde_json::json;

use self::plan::Plan;
pub use self::plan::Shape;
use self::start::accepts_connections;
use crate::console::Console;
use crate::credentials;
use crate::daemon::catalogue::{EtcdFlags, open_embedded_as_owner};
use crate::daemon::pid_file;

/// How long a command waits for a cluster that is being started.
const TIME_TO_START: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Up {
    /// The cluster's folder. If it holds a cluster already, that one is started again, data intact
    #[arg(long, value_parser = crate::commands::download::local_destination)]
    dir: PathBuf,
    #[command(flatten)]
    shape: Shape,
}

impl Up {
    pub async fn run(self, console: &Console) -> Result<()> {
        let cluster = Cluster::start(&self.dir, self.shape, console).await?;
        let dir = &cluster.dir;
        let urls = &cluster.plan.urls;
        let nodes = cluster.plan.nodes.len();
        let text = format!("The cluster is up at {}. Next:\n\n  export PHANTOM_CLUSTER={dir:?}", urls[0]);
        console.answer(&json!({ "dir": dir, "urls": urls, "nodes": nodes }), text);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Down {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

impl Down {
    pub fn run(self, console: &Console) -> Result<()> {
        let stopped = Cluster::open(&self.dir)?.stop(console)?;
        console.answer(&json!({ "stopped": stopped }), format!("Stopped {stopped} processes."));
        Ok(())
    }
}

/// A local cluster, running or not.
pub struct Cluster {
    dir: PathBuf,
    plan: Plan,
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Self> {
        Self::find(dir)?.with_context(|| {
            format!("{0} holds no cluster; start one with `phantom up --dir {0} --nodes 4`", dir.display())
        })
    }

    /// The cluster in a folder, if it holds one.
    pub fn find(dir: &Path) -> Result<Option<Self>> {
        let Some(plan) = Plan::read(dir)? else { return Ok(None) };
        Ok(Some(Self { dir: dir.canonicalize()?, plan }))
    }

    /// Its catalogue, while it is stopped.
    pub fn open_catalogue(&self) -> Result<Catalogue> {
        ensure!(self.is_stopped(), "the cluster is running; stop it with `phantom down` first");
        if self.plan.etcd.is_empty() {
            return open_embedded_as_owner(&self.dir.join("coordinator-0"), &self.dir);
        }
        let flags = EtcdFlags {
            etcd: self.plan.etcd.clone(),
            etcd_prefix: self.plan.name.clone(),
            etcd_credentials: None,
        };
        flags.open(Some(&self.credentials()))
    }

    /// How the operator reaches it.
    pub fn address(&self) -> Result<Address> {
        let load = |name| credentials::load(&self.credentials(), name);
        Ok(Address {
            urls: self.plan.urls.clone(),
            token: Some(load(credentials::TOKEN)?),
            authority: Some(load(credentials::AUTHORITY)?.into()),
        })
    }

    /// Fails unless one of its processes runs, or soon does. A copy of a folder has the original's ports and token, so its
    /// commands would be obeyed there.
    pub fn refuse_strangers(&self) -> Result<()> {
        // A folder without data only says how to reach a cluster.
        if !self.plan.ids().any(|id| self.dir.join(id).exists()) {
            return Ok(());
        }
        // A process that was started by hand may keep its pid file in its own folder.
        let pid_files = |id: String| [self.pid_file(&id), self.dir.join(id).join("pid")];
        let is_idle = || self.plan.ids().flat_map(pid_files).all(|path| pid_file::is_free(&path));
        // Wherever that file is, it locks its store. One that is starting would not wait for that lock, so it is tried last.
        let stores = |id: String| ["catalogue", "data"].map(|name| self.dir.join(&id).join(name));
        let start = Instant::now();
        while is_idle() {
            let url = self.plan.urls.iter().find(|url| accepts_connections(url));
            if url.is_some() && !self.plan.ids().flat_map(stores).all(|path| pid_file::is_free(&path)) {
                break;
            }
            if start.elapsed() > TIME_TO_START && is_idle() {
                let dir = self.dir.display();
                let mut reason = format!(
                    "cannot reach the cluster in {dir}, which is not running; start it with `phantom up --dir {dir}`"
                );
                if let Some(url) = url {
                    reason +=
                        &format!(", or pass {url} to --cluster if you mean whatever else listens there");
                }
                return Err(ErrorKind::Unavailable.because(reason).into());
            }
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    pub fn connect(&self) -> Result<Client> {
        Ok(Client::new(self.address()?)?)
    }

    /// Stops every process, whoever started it, and says how many there were.
    ///
    /// They are simply killed, which is safe because whatever was acknowledged is on disk already. Coordinators
    /// go first, so that they do not count their nodes as failed.
    pub fn stop(&self, console: &Console) -> Result<usize> {
        self.stop_first(usize::MAX, console)
    }

    /// Stops so many of [`Plan::ids`].
    fn stop_first(&self, processes: usize, console: &Console) -> Result<usize> {
        let running = || {
            self.plan
                .ids()
                .take(processes)
                .filter_map(|id| Some((pid_file::holder(&self.pid_file(&id))?, id)))
        };
        let count = running().count();
        kill::all(|| running().map(|(pid, _)| pid).collect())?;
        for (pid, id) in running() {
            console.note(format!(
                "warning: {id} (process {pid}) has been killed, but cannot exit until its disk or a mount answers"
            ));
        }
        Ok(count)
    }

    fn credentials(&self) -> PathBuf {
        self.dir.join("credentials")
    }

    fn pid_file(&self, id: &str) -> PathBuf {
        self.dir.join(format!("run/{id}.pid"))
    }

    fn log_file(&self, id: &str) -> PathBuf {
        self.dir.join(format!("logs/{id}.log"))
    }

    /// The last line of a process's log and where to find the rest, for an error message.
    fn end_of_log(&self, id: &str) -> String {
        let log = fs::read_to_string(self.log_file(id)).unwrap_or_default();
        format!("{}\n(see {})", log.lines().last().unwrap_or_default(), self.log_file(id).display())
    }
}
