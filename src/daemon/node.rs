//! `node`: holds shards and computes on them, until it is drained or killed. Its HTTP port serves results.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use clap::value_parser;
use phantom_algorithms::Registry;
use phantom_api::Process;
use phantom_protocol::memory::Shares;
use phantom_runtime::version::BuildId;
use phantom_runtime::{Workers, memory};
use phantom_server::{node_routes, serve_apart};
use phantom_storage::Folder;
use phantom_transport::{Address, Routing};

use super::{CommonFlags, Endpoints, FAILURE_TIMEOUT, crash_record, host, late_mount, memory_kills};
use crate::units::parse_limit;

/// Results on their way to clients may take one part in this many of the node's memory.
const DOWNLOAD_SHARE: u64 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Every coordinator's --port, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true, value_parser = parse_address)]
    join: Vec<Address>,
    /// The port for other processes [default: any]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// The port from which clients download results [default: any]
    #[arg(long, value_name = "PORT", default_value_t = 0, hide_default_value = true)]
    http_port: u16,
    /// The rack or zone of this machine; two copies never share one while two are up
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// This machine may be taken away at any time, with all of its kind; it computes, and keeps no copies
    #[arg(long)]
    spot: bool,
    /// Compute threads [default: one for each core]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    threads: Option<u32>,
    /// The limit on resident memory, such as 200GiB [default: 80% of the host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    memory: Option<u64>,
    /// How work messages travel, the same on all nodes: direct, grid, or auto to choose by the cluster's size
    #[arg(long, default_value = "auto")]
    routing: Routing,
    /// How long another process may be silent before it counts as failed [default: 8s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    failure_timeout: Option<Duration>,
    #[command(flatten)]
    common: CommonFlags,
}

impl Args {
    pub fn threads(&self) -> usize {
        self.threads.map_or_else(host::cores, |threads| threads as usize)
    }

    /// `command` is what would start this process again.
    pub async fn run(self, command: Vec<String>, build_id: BuildId, algorithms: Registry) -> Result<()> {
        let threads = self.threads();
        let limit = self.memory.unwrap_or_else(host::spare_memory);
        let affordable_threads = threads.min(Shares::of(Some(limit)).threads());
        memory::tune_heap(affordable_threads, limit);
        memory::set_limit(limit);
        let _claim = self.common.claim(Some("data")).await?;
        let failure_timeout = self.failure_timeout.unwrap_or(FAILURE_TIMEOUT);
        let max_strangers = host::max_strangers(limit);
        let Endpoints { process, network, address, peers, clients, client_tls, signer } =
            self.common.listen(command, self.port, self.http_port, failure_timeout, max_strangers).await?;
        let disk = Folder::open(self.common.dir.join("data"))
            .map(Arc::new)
            .with_context(|| format!("cannot use {}", process.dir))?;
        let workers = Workers::of_node(threads);
        let network = network.with_link_threads(phantom_runtime::start_link_threads(affordable_threads)?);
        late_mount::uncover_data(&self.common.dir.join("data"), &disk, &workers).await;
        let unusable = format!("cannot use {}", process.dir);
        let identity = identity(&process.id, &self.common.dir.join("data")).context(unusable.clone())?;
        let config = phantom_node::Config {
            address: address.owned_by(&identity),
            spare_name: self.common.spare_name(&process),
            process: Process { rack: self.rack, spot: self.spot, ..process },
            coordinators: self.join,
            memory: Some(limit),
            routing: self.routing,
            most_peers: host::most_peers(),
            failure_timeout,
            algorithms,
            last_crash: crash_record::open(&self.common.dir, &workers),
            build_id,
        };
        let (node, running) = phantom_node::start(config, network, peers, disk.clone(), workers.clone())
            .await
            .context(unusable)?;
        super::termination::first(node.clone().hand_over()).context("cannot listen for signals")?;
        let timekeeper = node.clone();
        let signer = signer.with_clock(move || timekeeper.leaders_time());
        let routes = node_routes(Arc::new(node.clone()), signer, limit / DOWNLOAD_SHARE);
        serve_apart(clients, client_tls, routes, max_strangers).context("cannot serve clients")?;
        let late_disk = tokio::select! {
            () = running => None,
            disk = late_mount::await_disk(&node, &disk, &workers) => Some(disk),
        };
        if let Some(disk) = late_disk {
            return late_mount::restart_on(disk, &node).await;
        }
        tracing::info!("drained: this node has left the cluster");
        Ok(())
    }
}

/// What a node shares with its own restart, and with no process that runs beside it. A cloned machine or container may
/// have the same name, address and paths, and must not answer for it. But only one process of a host can lock a folder.
fn identity(name: &str, folder: &Path) -> io::Result<String> {
    let folder = fs::metadata(folder)?;
    Ok(format!("{name} {} {} {}", memory_kills::boot(), folder.dev(), folder.ino()))
}

fn parse_address(text: &str) -> Result<Address, &'static str> {
    let port = text.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    port.filter(|_| !text.contains('/'))
        .map(|_| text.into())
        .ok_or("expected HOST:PORT, such as 10.0.0.1:7401")
}
