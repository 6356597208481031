//! The simulated machines, their processes and disks, and the clock.
//!
//! Each step delivers the packets that are due, and then lets every process run for the same short time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use phantom_api::Process;
use phantom_catalogue::Catalogue;
use phantom_coordinator::Coordinator;
use phantom_node::Node;
use phantom_runtime::Workers;
use phantom_storage::disk::Fault;
use phantom_storage::{BlobId, MemoryDisk};
use phantom_transport::{Listener, Routing, Secret};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tracing::{info, info_span};

use crate::Tally;
use crate::host::{Host, forget_panic};
use crate::network::{Endpoint, HostId, Network, NetworkModel};
use crate::operator::Operator;
use crate::store::{Backend, Link};

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(8);
const SHORTEST_STEP: Duration = Duration::from_millis(1);
/// Time passes in longer steps while nothing is in flight.
const LONGEST_STEP: Duration = Duration::from_millis(40);

/// What a cluster is made of. Its nodes are the first hosts, and its coordinators the rest.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub machines: usize,
    pub nodes: usize,
    pub coordinators: usize,
    pub routing: Routing,
    pub network_model: NetworkModel,
    /// Whether its leaders split jobs and move passes at random.
    pub is_restless: bool,
}

impl Shape {
    /// A machine for each node, one calm leader, and a network of this `latency` that neither holds up nor repeats anything.
    pub fn plain(nodes: usize, latency: u64) -> Self {
        Self {
            machines: nodes,
            nodes,
            coordinators: 1,
            routing: Routing::Auto,
            network_model: NetworkModel { latency, delay_probability: 0.0, replay_probability: 0.0 },
            is_restless: false,
        }
    }
}

/// What a machine fails together with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site {
    Rack(usize),
    Spot,
}

pub struct World {
    pub shape: Shape,
    /// By machine, if they have labels.
    pub sites: Vec<Site>,
    /// Whether two racks are sure to be up, so that everything must be in two.
    pub must_span_racks: bool,
    /// Whether only nodes that are given work fail, so that no job can end before its leader has missed them.
    pub notices_every_loss: bool,
    pub network: Network,
    pub backend: Arc<Mutex<Backend>>,
    /// By node.
    pub disks: Vec<MemoryDisk>,
    /// The memory limit of each node.
    limits: Vec<Option<u64>>,
    /// By node. Its disk hangs while this has no permit.
    pub disk_gates: Vec<Arc<Semaphore>>,
    /// Counts down the waits of all nodes' requests and runs. The one that finds it at zero never ends.
    pub waits_before_freeze: Arc<AtomicI64>,
    /// By host, unless it is down.
    pub processes: Vec<Option<Running>>,
    /// By host. How often a process has been started.
    pub starts: Vec<usize>,
    /// The names that nodes give up when they next start, because they have been drained under those.
    pub spent_names: BTreeSet<String>,
    /// When each node last got an old disk back.
    pub old_disk_at: BTreeMap<HostId, Duration>,
    pub random: SmallRng,
    pub tally: Tally,
    /// How far ahead of the world's time the clock is of a coordinator that starts now.
    pub clock_error: Duration,
    /// For how long such a coordinator keeps results, if not for ever.
    pub keep_results: Option<Duration>,
    pub operator: Operator,
    /// Whether the cluster has been [aged](Self::aged).
    pub is_aged: bool,
    /// How much of the network's time that took, and how far it has put the clocks forward.
    pub uncounted: Duration,
    pub leapt: Duration,
}

pub struct Running {
    pub host: Host,
    pub role: Role,
    main: JoinHandle<phantom_api::Result<()>>,
}

#[allow(clippy::large_enum_variant, reason = "there is one for each process")]
pub enum Role {
    Node(Node),
    Coordinator(Coordinator),
}

impl World {
    pub fn new(shape: Shape, random: SmallRng) -> Self {
        Self::with_limits(shape, vec![None; shape.nodes], random)
    }

    pub fn with_limits(shape: Shape, limits: Vec<Option<u64>>, random: SmallRng) -> Self {
        Self::with_sites(shape, limits, Vec::new(), random)
    }

    pub fn with_sites(
        shape: Shape,
        limits: Vec<Option<u64>>,
        sites: Vec<Site>,
        mut random: SmallRng,
    ) -> Self {
        forget_panic();
        let mut world = Self {
            shape,
            sites,
            must_span_racks: false,
            notices_every_loss: false,
            network: Network::new(shape.network_model, SmallRng::from_rng(&mut random)),
            backend: Arc::default(),
            disks: (0..shape.nodes).map(|_| MemoryDisk::default()).collect(),
            limits,
            waits_before_freeze: Arc::new(i64::MAX.into()),
            disk_gates: (0..shape.nodes).map(|_| Arc::new(Semaphore::new(1))).collect(),
            processes: (0..shape.nodes + shape.coordinators).map(|_| None).collect(),
            starts: vec![0; shape.nodes + shape.coordinators],
            spent_names: BTreeSet::new(),
            old_disk_at: BTreeMap::new(),
            random,
            tally: Tally::default(),
            clock_error: Duration::ZERO,
            keep_results: None,
            operator: Operator::default(),
            is_aged: false,
            uncounted: Duration::ZERO,
            leapt: Duration::ZERO,
        };
        world.hosts().for_each(|host| world.start(host));
        world
    }

    pub fn now(&self) -> Duration {
        self.network.lock().now - self.uncounted
    }

    /// What a right wall clock reads.
    pub fn date(&self) -> Duration {
        self.network.lock().now + self.leapt
    }

    pub fn hosts(&self) -> Range<HostId> {
        0..self.processes.len()
    }

    pub fn coordinators(&self) -> Range<HostId> {
        self.shape.nodes..self.processes.len()
    }

    /// Each coordinator has a machine to itself, unless the store is embedded.
    pub fn machine_of(&self, host: HostId) -> usize {
        if host < self.shape.nodes {
            host % self.shape.machines
        } else {
            self.backend.lock().machine.unwrap_or(host)
        }
    }

    /// The hosts on the same machine, this one included.
    pub fn hosts_beside(&self, host: HostId) -> Vec<HostId> {
        self.hosts().filter(|&other| self.machine_of(other) == self.machine_of(host)).collect()
    }

    pub fn site_of(&self, host: HostId) -> Option<Site> {
        self.sites.get(self.machine_of(host)).copied()
    }

    /// The hosts of the same site, or of the same machine if that has none.
    pub fn hosts_that_fail_with(&self, host: HostId) -> Vec<HostId> {
        match self.site_of(host) {
            None => self.hosts_beside(host),
            site => self.hosts().filter(|&other| self.site_of(other) == site).collect(),
        }
    }

    /// Whether a node would offer a blob that is on its disk. A spare copy that it has dropped may linger in a file with others.
    pub fn offers(&self, node: HostId, blob: BlobId) -> bool {
        let Some(process) = &self.processes[node] else { return true };
        let _entered = process.host.runtime.enter();
        matches!(&process.role, Role::Node(node) if node.lists(blob))
    }

    /// Advances the world to the next packet, or by a bounded time. Fails if a process panicked or gave up, or if a
    /// node has refused a checkpoint: all have the same build, so a leader must have resumed a pass as it never was.
    pub fn step(&mut self) -> Result<()> {
        let due = self.network.lock().deliver();
        let step = due.map_or(LONGEST_STEP, |due| due.saturating_sub(self.network.lock().now));
        let step = step.clamp(SHORTEST_STEP, LONGEST_STEP);
        for host in self.hosts() {
            let _span = info_span!("", at = ?self.now(), host).entered();
            let Some(process) = &mut self.processes[host] else { continue };
            process.host.run_for(step).with_context(|| format!("host {host}"))?;
            if let Role::Node(node) = &process.role {
                ensure!(!node.has_refused_a_checkpoint(), "host {host} has refused a checkpoint");
                let may_stall = self.waits_before_freeze.load(Relaxed) < 0;
                ensure!(may_stall || !node.has_stalled(), "host {host} has taken sound work to be stuck");
            }
            if process.main.is_finished() {
                process.host.runtime.block_on(&mut process.main)??;
                self.kill(host);
            }
        }
        self.network.lock().now += step;
        Ok(())
    }

    /// Ends a process, leaving what it wrote in the kernel's cache.
    pub fn kill(&mut self, host: HostId) {
        self.network.lock().stop(host, true);
        let disk = self.disks.get(host);
        // Dropping the process runs destructors that a real kill would not, so the disk refuses their changes.
        let fault = disk.and_then(|disk| disk.set_fault(Some(Fault::StopAfter(0))));
        self.processes[host] = None;
        disk.map(|disk| disk.set_fault(fault));
    }

    /// Ends a process without closing its connections, and drops a random part of its unsynced writes.
    pub fn cut_power(&mut self, host: HostId) {
        self.network.lock().stop(host, false);
        if let Some(disk) = self.disks.get_mut(host) {
            *disk = disk.after_power_loss(self.random.random());
        }
        self.processes[host] = None;
    }

    /// Starts a host's process, unless it is running. A node may fail to, on a bad disk.
    pub fn start(&mut self, id: HostId) {
        let has_hung_disk = self.disk_gates.get(id).is_some_and(|gate| gate.available_permits() == 0);
        if self.processes[id].is_some() || has_hung_disk {
            return;
        }
        self.starts[id] += 1;
        self.network.lock().start(id);
        let host = Host::new();
        let endpoint = Endpoint { network: self.network.clone(), host: id };
        let network = phantom_transport::Network::over(endpoint.clone(), Secret::new("simulation"));
        let network = network.with_silence_timeout(FAILURE_TIMEOUT);
        let started = host.runtime.block_on(async {
            let listener = network.listen(&Endpoint::address(id)).await?;
            if id < self.shape.nodes {
                self.start_node(id, network, listener).await
            } else {
                Ok(self.start_coordinator(endpoint, network, listener))
            }
        });
        match started {
            Ok((role, main)) => self.processes[id] = Some(Running { host, role, main }),
            Err(error) => {
                info!(host = id, %error, "cannot start");
                self.kill(id);
            }
        }
    }

    async fn start_node(
        &self,
        id: HostId,
        network: phantom_transport::Network,
        listener: Listener,
    ) -> Result<(Role, JoinHandle<phantom_api::Result<()>>)> {
        let config = phantom_node::Config {
            process: self.describe(id),
            spare_name: None,
            address: Endpoint::address(id),
            coordinators: self.coordinators().map(Endpoint::address).collect(),
            memory: self.limits[id],
            routing: self.shape.routing,
            most_peers: usize::MAX,
            failure_timeout: FAILURE_TIMEOUT,
            algorithms: phantom_algorithms::Registry::standard(),
            last_crash: None,
            // The real id would change the bytes on the disks, and a seed would replay only in the same binary.
            build_id: phantom_runtime::version::BuildId([0; 16]),
        };
        let disk = Arc::new(self.disks[id].clone());
        let workers =
            Workers::inline_behind(self.disk_gates[id].clone()).freezing_at(self.waits_before_freeze.clone());
        let (node, run) = phantom_node::start(config, network, listener, disk, workers).await?;
        Ok((Role::Node(node), tokio::spawn(futures::FutureExt::map(run, Ok))))
    }

    fn start_coordinator(
        &self,
        endpoint: Endpoint,
        network: phantom_transport::Network,
        listener: Listener,
    ) -> (Role, JoinHandle<phantom_api::Result<()>>) {
        let seed = self.network.lock().random.random();
        let config = phantom_coordinator::Config {
            process: self.describe(endpoint.host),
            address: Endpoint::address(endpoint.host),
            lock: Some(endpoint.host.to_string()),
            algorithms: phantom_algorithms::Registry::standard(),
            copies: 2,
            failure_timeout: FAILURE_TIMEOUT,
            longest_absence: phantom_coordinator::LONGEST_ABSENCE,
            // Faults are timed from the start, and would be spent on a cluster that only waits.
            founding_wait: Duration::ZERO,
            is_beyond_loopback: false,
            abandoned_term: 0,
            load_roots: Vec::new(),
            is_restless: self.shape.is_restless,
            checks_invariants: true,
            seed,
            started_at: (self.date() + self.clock_error).as_millis() as u64,
        };
        let catalogue =
            Catalogue::new(Link { member: endpoint.host.into(), endpoint, backend: self.backend.clone() });
        let (coordinator, run) =
            phantom_coordinator::start(config, catalogue, network, listener, Workers::inline());
        if let Some(keep) = self.keep_results {
            tokio::spawn(coordinator.clone().expire_results(keep));
        }
        tokio::spawn(self.operator.clone().watch(coordinator.clone()));
        (Role::Coordinator(coordinator), tokio::spawn(run))
    }

    fn describe(&self, host: HostId) -> Process {
        let url = host.to_string();
        let id = if self.spent_names.contains(&url) { format!("{url}-again") } else { url.clone() };
        let machine = self.machine_of(host).to_string();
        let (rack, spot) = match self.site_of(host) {
            Some(Site::Rack(rack)) => (Some(rack.to_string()), false),
            site => (None, site.is_some()),
        };
        Process { url, id, machine, rack, spot, ..Process::default() }
    }
}
