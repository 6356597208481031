//! One node or coordinator, in the foreground.
//!
//! `node` and `coordinator` each put their crate together with a real disk, a real network and an HTTP server. This
//! file has what both do first: start the log, lock the folder, read the credentials, and bind two ports.

pub mod argv;
pub mod catalogue;
pub mod coordinator;
mod crash_record;
pub mod host;
mod late_mount;
mod log_file;
pub mod logging;
mod memory_kills;
mod mounts;
pub mod node;
pub mod pid_file;
mod termination;

use std::fs::File;
use std::net::IpAddr;
use std::path::{PathBuf, absolute};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use phantom_api::Process;
use phantom_server::Signer;
use phantom_transport::{Address, Listener, Network, Secret, Tls};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpListener;

use crate::credentials::{self, AUTHORITY, CERTIFICATE, KEY, SECRET};

/// How the error begins of a process that found its port taken.
pub const CANNOT_LISTEN: &str = "cannot listen on port";

const FAILURE_TIMEOUT: Duration = Duration::from_secs(8);
/// What a node or a coordinator may keep in its `--dir`.
const OWN_ENTRIES: [&str; 6] =
    ["black-box", "catalogue", "catalogue.redb", "catalogue.redb.imported", "data", "pid"];

/// A node has up to this many neighbours that dial it at once, so it has room for them however small its memory.
const FEWEST_HANDSHAKES: usize = 64;

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
struct CommonFlags {
    /// A TOML file of these flags, without their dashes. Flags win over it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The folder for this process's data
    #[arg(long)]
    dir: PathBuf,
    /// The folder that `phantom credentials` wrote
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
    /// This process's id, which must stay the same when it is restarted [default: MACHINE-FOLDER]
    #[arg(long)]
    name: Option<String>,
    /// The failure domain; two copies never share one [default: the host's name]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// The address to listen on
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    bind: IpAddr,
    /// The name or address at which others reach this process [default: --bind, or the host's name]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// Whether to use TLS, with clients and with other processes
    #[arg(long, value_enum, default_value_t = UseTls::Auto)]
    tls: UseTls,
    /// Where to keep the process id [default: DIR/pid]
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    #[command(flatten)]
    logging: logging::Args,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum UseTls {
    /// When listening beyond loopback
    Auto,
    On,
    Off,
}

/// A process's bound ports, and what it tells others about itself.
struct Endpoints {
    process: Process,
    network: Network,
    /// Where other processes reach `peers`.
    address: Address,
    peers: Listener,
    clients: TcpListener,
    client_tls: Option<Arc<ServerConfig>>,
    signer: Signer,
}

impl CommonFlags {
    /// Takes the folder for as long as the returned file is open. The process keeps data in the subfolder `store`, if any.
    async fn claim(&self, store: Option<&str>) -> Result<File> {
        termination::install();
        self.logging.start()?;
        if let Some(store) = store {
            late_mount::await_mounts(&self.dir.join(store)).await?;
        }
        host::raise_file_limit()?;
        let is_ours = |name: &str| OWN_ENTRIES.contains(&name);
        crate::files::prepare_private_folder(&self.dir, is_ours)?;
        let path = self.pid_file.clone().unwrap_or_else(|| self.dir.join("pid"));
        pid_file::claim(&path).with_context(|| format!("cannot take {}", path.display()))
    }

    /// Binds the port for other processes and the port for clients. Nothing is answered until they are served.
    async fn listen(
        &self,
        command: Vec<String>,
        port: u16,
        http_port: u16,
        failure_timeout: Duration,
        max_strangers: usize,
    ) -> Result<Endpoints> {
        let load = |name| credentials::load(&self.credentials, name).map(String::into_bytes);
        let secret = load(SECRET)?;
        let mut network = Network::tcp(Secret::new(&secret))
            .with_silence_timeout(failure_timeout)
            .with_max_strangers(max_strangers.max(FEWEST_HANDSHAKES));
        let mut client_tls = None;
        if self.uses_tls() {
            let certificate = load(CERTIFICATE)?;
            let key = load(KEY)?;
            let tls = Tls::from_pem(&load(AUTHORITY)?, &certificate, &key);
            network = network.with_tls(
                tls.with_context(|| format!("bad certificates in {}", self.credentials.display()))?,
            );
            client_tls = Some(server_config(&certificate, &key)?);
        } else if !self.bind.is_loopback() {
            tracing::warn!("listening beyond loopback without TLS: tokens and data travel in the clear");
        }

        let busy =
            |port, flag| format!("{CANNOT_LISTEN} {port} of {}; choose another with {flag}", self.bind);
        let peers = network.listen(&Address::new(&self.bind.to_string(), port)).await;
        let peers = peers.with_context(|| busy(port, "--port"))?;
        let clients = TcpListener::bind((self.bind, http_port))
            .await
            .with_context(|| busy(http_port, "--http-port"))?;

        let host = self.advertised_host();
        let scheme = if client_tls.is_some() { "https" } else { "http" };
        let process = self
            .identify(command, format!("{scheme}://{}", Address::new(&host, clients.local_addr()?.port())))?;
        let address = Address::new(&host, peers.port());
        tracing::info!(id = process.id, machine = process.machine, %address, url = process.url, "listening");
        Ok(Endpoints { process, network, address, peers, clients, client_tls, signer: Signer::new(&secret) })
    }

    fn uses_tls(&self) -> bool {
        self.tls == UseTls::On || (self.tls == UseTls::Auto && !self.bind.is_loopback())
    }

    fn advertised_host(&self) -> String {
        let bound = (!self.bind.is_unspecified()).then(|| self.bind.to_string());
        self.advertise.clone().or(bound).unwrap_or_else(host::name)
    }

    /// Several hosts may be given one `--machine` and the same `--dir`, and then have the same name by default.
    fn spare_name(&self, process: &Process) -> Option<String> {
        let place = phantom_runtime::checksum(format!("{} {}", host::name(), process.dir).as_bytes());
        (self.name.is_none() && self.machine.is_some()).then(|| format!("{}-{:08x}", process.id, place))
    }

    fn identify(&self, command: Vec<String>, url: String) -> Result<Process> {
        let dir = absolute(&self.dir)?;
        let machine = self.machine.clone().unwrap_or_else(host::name);
        let id = self
            .name
            .clone()
            .unwrap_or_else(|| format!("{machine}-{}", dir.file_name().unwrap_or_default().display()));
        let dir = dir.display().to_string();
        Ok(Process { id, machine, pid: std::process::id(), dir, command, url, ..Process::default() })
    }
}

/// The TLS settings of the HTTP port. It asks for no certificate, because clients show a token.
fn server_config(certificate: &[u8], key: &[u8]) -> Result<Arc<ServerConfig>> {
    let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
    let builder = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
    Ok(Arc::new(builder.with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?))
}
