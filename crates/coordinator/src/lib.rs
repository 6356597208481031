//! The coordinator: decides what the nodes do, and commits what they have done.
//!
//! It is outside every superstep, and no bulk data passes through it. All its decisions are made by a state machine
//! with no I/O and no clock, which is made of parts that each own their state. Imports run down this table.
//!
//! | module | is |
//! |---|---|
//! | `service`, `exporter`, `rows`, `retention`, `sessions`, `leader` | the I/O: clients' calls, exports' folders, nodes' connections, and one term as leader |
//! | `cluster` | the state machine, which passes each event to the parts that it concerns |
//! | `queries`, `rights` | the state as clients see it, and what each user may read of a snapshot |
//! | `activity` | how busy the cluster has been, and each batch's timeline |
//! | `capacity` | how long a night would take on machines that do not exist, for `estimate` |
//! | `scheduler` | the queue, and the policies that decide what runs next from a read-only `view` |
//! | `runs` | attempts, with one life cycle for every kind; the layouts on the nodes; each node's memory |
//! | `work` | the loads, passes and exports that have not ended |
//! | `replication` | where copies are, where they belong, and repair |
//! | `membership` | which nodes are up and take work: the failure detector, epochs and crash attribution |
//! | `history` | which writes are acknowledged, and whether the catalogue lacks one: the voters, and the nodes that keep its latest writes |
//! | `tables` | the catalogue's snapshots, jobs, tokens, grants, quotas and receipts |
//! | `placement`, `context` | pure functions from nodes to shards; the time, and the effects of an event |
//!
//! This crate must not know how a pass computes, how blobs are laid out on a disk, or what HTTP is.

mod activity;
mod admission;
pub mod capacity;
mod cluster;
mod context;
mod definition;
mod edges;
mod effort;
mod export_plan;
mod exporter;
mod fingerprint;
mod history;
mod ids;
mod job_line;
mod leader;
mod like;
mod membership;
mod names;
mod origin;
mod permits;
mod placement;
mod queries;
mod receiving;
mod replication;
mod resumption;
mod retention;
mod rights;
mod roots;
mod rows;
mod runs;
mod scheduler;
mod service;
mod sessions;
mod single_flight;
mod sizing;
mod source;
mod steps;
mod tables;
mod vertex;
mod view;
mod work;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_api::{Command, Error, ErrorKind, Process, Result};
use phantom_catalogue::Catalogue;
use phantom_delegate::Delegates;
use phantom_runtime::Workers;
use phantom_runtime::mounts::Mounts;
use phantom_transport::{Address, Client, Listener, Network, Server};
use tokio::time::Instant;

use crate::leader::{Experience, Leadership};
use crate::single_flight::SingleFlight;
pub use crate::sizing::estimate;
pub use crate::source::{input, spec};
pub use crate::tables::{
    folders_of_nodes, has_forgotten, is_of_another_cluster, name_of_state, prepare_restore,
};

/// The usual [`Config::founding_wait`] of a coordinator at this address. If its machine was off, a call from another host may first have to
/// time out.
pub fn founding_wait(address: &Address, failure_timeout: Duration) -> Duration {
    /// TCP has tried again by then, however long the node would wait.
    const LONGEST_CALL: Duration = Duration::from_secs(64);
    history::TIME_TO_CALL
        + if address.is_loopback() { Duration::ZERO } else { failure_timeout.min(LONGEST_CALL) }
}

/// The usual [`Config::longest_absence`].
pub const LONGEST_ABSENCE: Duration = Duration::from_secs(6 * 3600);

/// One coordinator's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// What it says of itself.
    pub process: Process,
    /// Where nodes and other coordinators reach it.
    pub address: Address,
    /// Names a lock that it holds for as long as it runs, and that no copy of its folder or disk shares. If the last leader of an
    /// embedded catalogue had the same, that one has ended.
    pub lock: Option<String>,
    /// The algorithms that jobs may name. They must be the same in all processes.
    pub algorithms: Registry,
    /// On how many machines everything is stored: 2, or 1 for a cluster that has only one.
    pub copies: usize,
    /// How long a node may be silent before it counts as failed. A leader may be for half as long.
    pub failure_timeout: Duration,
    /// How long jobs wait for a node that is down, if it may have the only copy of their input.
    pub longest_absence: Duration,
    /// How long a blank catalogue waits for the running nodes of a lost one, however many new nodes have joined.
    pub founding_wait: Duration,
    /// Whether other hosts can reach it, whose nodes may boot at any time. A blank catalogue then founds a cluster only on the
    /// operator's word.
    pub is_beyond_loopback: bool,
    /// The operator's word that the loss for which a restore or a leader has named this term is given up.
    pub abandoned_term: u64,
    /// The folders and prefixes from which users may load. A load that goes on without its client is held to them.
    pub load_roots: Vec<String>,
    /// For fault tests: whether to split jobs and move passes at random, as well as where that pays.
    pub is_restless: bool,
    /// For tests: whether to check the state after every event, and panic if it is wrong. That takes time for every node and shard.
    pub checks_invariants: bool,
    /// A random number, which names the cluster if its catalogue is blank, and from which runs are counted.
    pub seed: u64,
    /// The time of day now, in milliseconds since 1970. From here on only Tokio's clock is read.
    pub started_at: u64,
}

/// A running coordinator, which may lead or stand by. It is the cluster's [`Service`](phantom_api::Service).
#[derive(Clone)]
pub struct Coordinator {
    /// Held while it leads.
    leadership: Arc<Mutex<Option<Arc<Leadership>>>>,
    /// Where a standby sends clients.
    leader_url: Arc<Mutex<Option<String>>>,
    /// The loads whose input is being surveyed.
    plans: Arc<SingleFlight<Result<source::Planned, String>>>,
    /// The turns that those surveys take.
    survey_turns: Arc<Mounts>,
    /// The turns in which exports' folders are prepared and published.
    export_turns: Arc<Mounts>,
    /// Has nodes do those two things where this process cannot.
    delegates: Arc<Delegates>,
    /// Held while a large job is checked and written again.
    large_rerun: Arc<tokio::sync::Mutex<()>>,
    /// For asking nodes for a few rows.
    nodes: Client,
    algorithms: Registry,
    workers: Workers,
    /// The command that this handle's call is a try of.
    command: Option<Command>,
}

impl Coordinator {
    /// Its way to the files that requests name.
    pub fn delegates(&self) -> Arc<Delegates> {
        self.delegates.clone()
    }

    /// Prepares to stop. If it leads, it returns once the running passes have saved.
    pub async fn hand_over(self) {
        const POLL: Duration = Duration::from_millis(20);
        let Ok(leadership) = self.leadership() else { return };
        let asked_at = leadership.act(|cluster| cluster.ask_all_to_save());
        while !leadership.act(|cluster| cluster.has_saved(asked_at)) {
            tokio::time::sleep(POLL).await;
        }
        // If it no longer leads, it can do no more for them.
        let _ = leadership.confirm().await;
    }

    fn leadership(&self) -> Result<Arc<Leadership>> {
        self.leadership.lock().clone().ok_or_else(|| Error {
            leader: self.leader_url.lock().clone(),
            ..ErrorKind::NotLeader.because("this coordinator is standing by")
        })
    }
}

/// Starts a coordinator, which runs for as long as the future is polled. That ends only if the catalogue
/// holds something that it cannot read, or has gone back.
pub fn start(
    config: Config,
    catalogue: Catalogue,
    network: Network,
    listener: Listener,
    workers: Workers,
) -> (Coordinator, impl Future<Output = Result<()>> + Send) {
    assert!((1..=2).contains(&config.copies), "there are one or two copies");
    let leadership = Arc::<Mutex<Option<Arc<Leadership>>>>::default();
    let current = leadership.clone();
    let nodes = move || {
        let Some(leadership) = current.lock().clone() else { return Vec::new() };
        leadership.peek(|view| view.members.roster().addresses(view.members.ring().nodes()))
    };
    let coordinator = Coordinator {
        leadership,
        leader_url: Arc::default(),
        plans: SingleFlight::new().into(),
        survey_turns: Mounts::new(service::SURVEYS, workers.clone()).into(),
        export_turns: Mounts::new(exporter::CALLS, workers.clone()).into(),
        delegates: Delegates::new(Client::new(network.clone()), workers.clone(), nodes).into(),
        large_rerun: Arc::default(),
        nodes: Client::new(network.clone()),
        algorithms: config.algorithms,
        workers,
        command: None,
    };
    let answering = coordinator.clone();
    let leading = coordinator.clone();
    let started = Instant::now();
    let failure_timeout = config.failure_timeout;
    let callers = Arc::new(sessions::Callers::default());
    let noted_callers = callers.clone();
    let server = Server::new().relaying(coordinator.nodes.clone()).sessions(move |orders, reports| {
        let answering = answering.clone();
        sessions::serve(
            move || answering.leadership().ok(),
            noted_callers.clone(),
            orders,
            reports,
            failure_timeout,
        )
    });
    let catalogue = catalogue.with_terms_after(config.abandoned_term).with_seed(config.seed);
    // Nodes that are looking for a leader will show it what the store has forgotten, and give that back.
    let witnesses = callers.clone();
    let catalogue = catalogue.with_witnesses(move || !witnesses.recent().is_empty());
    let campaign = async move {
        let candidate = format!("{} {}", config.address, config.process.url);
        let experience = Arc::new(Mutex::new(Experience::default()));
        loop {
            let (leader, contents) = tokio::select! {
                biased;
                won = catalogue.campaign(&candidate, failure_timeout / 2) => won,
                never = sessions::stand_by(&config, &catalogue, &network, &callers, &leading.leader_url) => match never {},
            };
            let (leadership, term) = Leadership::take(
                config.clone(),
                leader,
                contents,
                started,
                experience.clone(),
                &leading.workers,
            )
            .await?;
            *leading.leadership.lock() = Some(leadership.clone());
            callers.lead_taken.notify_waiters();
            tokio::select! {
                biased;
                ended = term => ended?,
                never = leadership.keep_in_touch(&network) => match never {},
                never = leading.resume_loads(&leadership, &config.load_roots) => match never {},
            }
            *leading.leadership.lock() = None;
        }
    };
    let run = async move {
        tokio::select! { biased; () = server.serve(listener) => Ok(()), ended = campaign => ended }
    };
    (coordinator, run)
}
