//! `coordinator`: leads the cluster or stands by to, and serves the API and the dashboard.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use humantime::{format_duration, parse_duration};
use phantom_algorithms::Registry;
use phantom_catalogue::{Backup, Catalogue};
use phantom_coordinator::Coordinator;
use phantom_runtime::Workers;
use phantom_server::{Limits, Roots, Server, serve};
use phantom_store::Cloud;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tracing::warn;

use super::catalogue::{EtcdFlags, open_embedded, refuse_passwords};
use super::{CommonFlags, Endpoints, FAILURE_TIMEOUT, UseTls, host, late_mount, pid_file};
use crate::credentials::{self, AUTHORITY, TOKEN};
use crate::files::replace_durably;

const API_THREADS: usize = 4;

/// What `never` is parsed as, so that it overrides a stored time.
const NEVER: Duration = Duration::MAX;

#[derive(clap::Args)]
pub struct Args {
    /// The port for nodes
    #[arg(long, default_value_t = 7401)]
    port: u16,
    /// The port for clients, the dashboard and metrics
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    http_port: u16,
    #[command(flatten)]
    store: EtcdFlags,
    /// Keep one copy of everything instead of two, for a cluster of one machine
    #[arg(long)]
    single_copy: bool,
    /// For fault tests: split jobs and move passes at random
    #[arg(long, hide = true, env = "PHANTOM_RESTLESS")]
    restless: bool,
    #[command(flatten)]
    policy: Policy,
    #[command(flatten)]
    common: CommonFlags,
}

/// The coordinator's settings that `up` passes on.
#[derive(clap::Args, Default, Serialize, Deserialize)]
#[command(about = None, long_about = None)]
pub struct Policy {
    /// How long a node may be silent before it counts as failed [default: 8s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub failure_timeout: Option<Duration>,
    /// How long jobs wait for machines that are down with the only copies of their input [default: 6h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    wait_for_machines: Option<Duration>,
    /// Remove jobs and their results this long after they end, such as 7d, or never [default: never]
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_never)]
    keep_results: Option<Duration>,
    /// A folder or s3://, gs:// or abfss:// prefix that users may load from; the operator may load anything
    #[arg(long = "load-root", value_name = "PATH", value_parser = parse_root)]
    load_roots: Vec<String>,
    /// A folder or s3://, gs:// or abfss:// prefix that users may export to; the operator may export anywhere
    #[arg(long = "export-root", value_name = "PATH", value_parser = parse_root)]
    #[serde(default)]
    export_roots: Vec<String>,
    /// Delete what an old or restored catalogue has forgotten. Only the very term that the refusal or the restore names does that
    #[arg(long, value_name = "TERM", value_parser = parse_past_term)]
    abandon_term: Option<u64>,
}

fn parse_time_or_never(text: &str) -> Result<Duration, humantime::DurationError> {
    if text == "never" { Ok(NEVER) } else { parse_duration(text) }
}

/// A term that is still to come would also give up what later restores forget, and could leave no terms to lead in.
fn parse_past_term(text: &str) -> Result<u64, &'static str> {
    /// For leaders that changed in quick succession, and for clocks that differ.
    const SLACK: u64 = 100_000;
    let latest = phantom_catalogue::term_of_clock(std::time::SystemTime::now()) + SLACK;
    let term = text.parse().ok().filter(|&term| term <= latest.min(phantom_catalogue::LAST_TERM_OF_CLOCK));
    term.ok_or(
        "by this machine's clock, no such term has been; give the one that the restore or the log names",
    )
}

impl Policy {
    /// These settings, and `old` for those that were not given.
    pub fn or(self, old: Self) -> Self {
        Self {
            failure_timeout: self.failure_timeout.or(old.failure_timeout),
            wait_for_machines: self.wait_for_machines.or(old.wait_for_machines),
            keep_results: self.keep_results.or(old.keep_results).filter(|&time| time != NEVER),
            load_roots: if self.load_roots.is_empty() { old.load_roots } else { self.load_roots },
            export_roots: if self.export_roots.is_empty() { old.export_roots } else { self.export_roots },
            abandon_term: self.abandon_term.or(old.abandon_term),
        }
    }

    pub fn flags(&self) -> impl Iterator<Item = String> {
        let times = [
            ("failure-timeout", self.failure_timeout),
            ("wait-for-machines", self.wait_for_machines),
            ("keep-results", self.keep_results),
        ];
        let times =
            times.into_iter().filter_map(|(flag, time)| Some(format!("--{flag}={}", format_duration(time?))));
        let roots = self.load_roots.iter().map(|root| format!("--load-root={root}"));
        let roots = roots.chain(self.export_roots.iter().map(|root| format!("--export-root={root}")));
        times.chain(roots).chain(self.abandon_term.map(|term| format!("--abandon-term={term}")))
    }
}

/// A relative root would mean something else when the process is restarted from another folder.
fn parse_root(text: &str) -> Result<String, String> {
    let is_absolute = text.starts_with('/') || Cloud::of(text).is_some();
    is_absolute
        .then(|| text.to_owned())
        .ok_or_else(|| format!("expected an absolute path, or {}", Cloud::URLS))
}

impl Args {
    /// `command` is what would start this process again.
    pub async fn run(self, command: Vec<String>, algorithms: Registry) -> Result<()> {
        // Planning a load of many files frees arrays of many megabytes, which the heap would keep.
        phantom_runtime::memory::tune_heap(host::cores(), host::spare_memory());
        let claim = self.common.claim(self.store.etcd.is_empty().then_some("catalogue")).await?;
        let dir = self.common.dir.clone();
        let catalogue = self.catalogue()?.on_runtime(catalogue_runtime()?);
        let catalogue = catalogue.with_rescue(move |backup| rescue(&dir, backup));
        refuse_other_format(&catalogue).await?;
        let operator_token = credentials::load(&self.common.credentials, TOKEN)?;
        let failure_timeout = self.policy.failure_timeout.unwrap_or(FAILURE_TIMEOUT);
        let max_strangers = host::max_strangers(host::spare_memory());
        let Endpoints { process, network, address, peers, clients, client_tls, signer } =
            self.common.listen(command, self.port, self.http_port, failure_timeout, max_strangers).await?;
        let started_at = UNIX_EPOCH.elapsed()?;
        let started = Instant::now();
        let signer = signer.with_clock(move || Some(started_at + started.elapsed()));
        let config = phantom_coordinator::Config {
            process,
            founding_wait: phantom_coordinator::founding_wait(&address, failure_timeout),
            is_beyond_loopback: !address.is_loopback(),
            address,
            lock: pid_file::identity(&claim),
            algorithms,
            copies: if self.single_copy { 1 } else { 2 },
            failure_timeout,
            longest_absence: self.policy.wait_for_machines.unwrap_or(phantom_coordinator::LONGEST_ABSENCE),
            abandoned_term: self.policy.abandon_term.unwrap_or(0),
            load_roots: self.policy.load_roots.clone(),
            is_restless: self.restless,
            checks_invariants: self.restless,
            seed: host::random(),
            started_at: started_at.as_millis() as u64,
        };
        let (coordinator, running) =
            phantom_coordinator::start(config, catalogue, network, peers, Workers::new(1));
        super::termination::first(coordinator.clone().hand_over()).context("cannot listen for signals")?;
        let service = Arc::new(coordinator);
        let roots = Roots(self.policy.load_roots);
        let authority = client_tls
            .as_ref()
            .map(|_| credentials::load(&self.common.credentials, AUTHORITY))
            .transpose()?;
        let server = Server {
            service: service.clone(),
            operator_token,
            signer,
            nodes: phantom_client::Nodes::trusting(authority.as_deref().map(str::as_bytes))?,
            roots,
            export_roots: Roots(self.policy.export_roots),
            delegates: service.delegates(),
            limits: Limits::default(),
        };
        let api = api_runtime()?;
        if let Some(keep) = self.policy.keep_results.filter(|&time| time != NEVER) {
            api.spawn(Coordinator::clone(&service).expire_results(keep));
        }
        let clients = {
            let _on_api_threads = api.enter();
            TcpListener::from_std(clients.into_std()?)?
        };
        api.spawn(serve(clients, client_tls, server.routes(), max_strangers));
        Ok(running.await?)
    }

    fn catalogue(&self) -> Result<Catalogue> {
        if self.store.etcd.is_empty() {
            late_mount::uncover_catalogue(&self.common.dir.join("catalogue"));
            return open_embedded(&self.common.dir);
        }
        refuse_passwords(&self.store.etcd)?;
        for url in &self.store.etcd {
            ensure!(
                !is_exposed(url) || self.common.tls == UseTls::Off,
                "{url} would carry the catalogue in the clear; use https, or --tls off on a network that you trust"
            );
        }
        self.store.open(Some(&self.common.credentials))
    }
}

/// Saves what may be the last copy of acknowledged writes, which cannot be written back over another leader's.
fn rescue(dir: &Path, backup: Backup) {
    let Some(name) = phantom_coordinator::name_of_state(&backup.contents) else { return };
    let file = dir.join(name);
    tokio::task::spawn_blocking(move || match replace_durably(&file, &backup.encode()) {
        Ok(()) => warn!(
            "the store no longer has the catalogue that this coordinator led, so that is saved as {}; see docs/etcd.md",
            file.display()
        ),
        Err(error) => warn!("cannot save the catalogue that the store no longer has: {error:#}"),
    });
}

/// Fails at once on a catalogue in another format, on which the coordinator would stand by for ever. A store
/// that does not answer yet is no reason to fail, and the format is checked again at every election.
async fn refuse_other_format(catalogue: &Catalogue) -> Result<()> {
    match tokio::time::timeout(Duration::from_secs(1), catalogue.leader()).await {
        Ok(Err(error)) if error.is_unsupported() => Err(error.into()),
        _ => Ok(()),
    }
}

/// Starts the threads that serve clients, which last as long as the process. They are apart from those that talk
/// to the nodes and the catalogue, so that no number of requests can delay a heartbeat.
fn api_runtime() -> Result<&'static Runtime> {
    let runtime =
        Builder::new_multi_thread().worker_threads(API_THREADS).thread_name("api").enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)))
}

/// Starts the thread that talks to the catalogue's store. It never takes the leader's lock, so no event can delay its
/// heartbeats.
fn catalogue_runtime() -> Result<Handle> {
    let runtime =
        Builder::new_multi_thread().worker_threads(1).thread_name("catalogue").enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// Whether a URL leads beyond loopback without TLS.
fn is_exposed(url: &str) -> bool {
    url.strip_prefix("http://").is_some_and(|rest| {
        let host = rest.rsplit_once(':').map_or(rest, |(host, _)| host).trim_matches(['[', ']']);
        host != "localhost" && !host.parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}
