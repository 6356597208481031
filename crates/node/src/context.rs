//! A node's settings, and the parts of it that outlive a session.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_api::Process;
use phantom_protocol::memory::Shares;
use phantom_runtime::Workers;
use phantom_runtime::mounts::Mounts;
use phantom_runtime::progress::Queue;
use phantom_runtime::version::BuildId;
use phantom_storage::{Disk, Failure, FreeSpace, Replicas, Store};
use phantom_transport::{Address, Client, Mesh, MeshConfig, Network, Routing};

use crate::backlog::Backlogs;
use crate::cache::Cache;
use crate::health::processor::LongestStall;
use crate::keeping::Keeping;
use crate::layouts::Layouts;
use crate::meter::MeteredDisk;
use crate::open_loads::OpenLoads;
use crate::open_shards::OpenShards;
use crate::outlet::Destinations;
use crate::probe::Probes;
use crate::questions::Questions;
use crate::reshape::Reshaping;
use crate::running::{ComputingRuns, StoppedRuns};
use crate::timelines::builds::TimelineBuilds;
use crate::witness::Witness;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// What it says of itself.
    pub process: Process,
    /// The name to join under if another host or folder has the first.
    pub spare_name: Option<String>,
    /// Where other nodes reach it.
    pub address: Address,
    /// Every coordinator that might lead.
    pub coordinators: Vec<Address>,
    /// The limit on its resident memory, in bytes.
    pub memory: Option<u64>,
    /// How work messages travel. It must be the same on all nodes.
    pub routing: Routing,
    /// With how many other nodes it may exchange work messages directly, for want of descriptors.
    pub most_peers: usize,
    /// The cluster's measure of silence, from which the node's own limits follow.
    pub failure_timeout: Duration,
    /// The algorithms that it can run. They must be the same in all processes.
    pub algorithms: Registry,
    /// How its last process crashed, if that is how it ended.
    pub last_crash: Option<String>,
    /// Which build it is. It restores only checkpoints that were written under the same id.
    pub build_id: BuildId,
}

/// What every task of a node works with.
pub struct Context {
    pub config: Config,
    pub network: Network,
    /// For single requests to other nodes.
    pub client: Client,
    /// For the messages of supersteps.
    pub mesh: Mesh,
    pub disk: Arc<MeteredDisk>,
    /// As it was last measured. A heartbeat must not wait for the disk.
    pub free_space: Mutex<Option<FreeSpace>>,
    /// The blobs on that disk.
    pub store: Store,
    /// All nodes' disks.
    pub replicas: Replicas,
    pub workers: Workers,
    pub cache: Cache,
    pub timeline_builds: TimelineBuilds,
    pub backlogs: Backlogs,
    pub reshaping: Reshaping,
    pub open_loads: OpenLoads,
    pub open_shards: OpenShards,
    pub layouts: Layouts,
    pub layouts_built: AtomicU64,
    pub input_turns: Mounts,
    pub destinations: Destinations,
    pub computing_runs: ComputingRuns,
    pub stopped_runs: StoppedRuns,
    pub longest_stall: LongestStall,
    /// Held while the pieces of a job are added up for one shard.
    pub summing: Queue,
    /// The time since 1970 that a leader last gave, and when.
    pub leaders_time: Mutex<Option<(Duration, tokio::time::Instant)>>,
    /// Whether the permits of download links still hold.
    pub permits: Mutex<Questions<bool>>,
    pub probes: Probes,
    /// Whether a leader has called it [ready](phantom_protocol::Order::Ready).
    pub is_ready: AtomicBool,
    pub witness: Witness,
    pub keeping: Keeping,
    pub has_refused_a_checkpoint: AtomicBool,
    pub has_stalled: AtomicBool,
    /// Whether it has been told to stop. Only a session subscribes to this.
    pub is_leaving: tokio::sync::watch::Sender<bool>,
    /// How the last process crashed, until a leader has been told.
    pub unreported_crash: Mutex<Option<String>>,
}

impl Context {
    /// Opens the disk, and gives the buffers and the caches their shares of the memory limit.
    pub async fn open(
        config: Config,
        network: Network,
        disk: Arc<dyn Disk>,
        workers: Workers,
    ) -> phantom_storage::Result<Self> {
        let shares = Shares::of(config.memory);
        let disk = Arc::new(MeteredDisk::new(disk));
        let store = Store::open(disk.clone(), workers.clone()).await?;
        store.set_cache_limit(shares.tables as usize);
        store.set_send_limit(shares.slack / 2);
        let client = Client::new(network.clone());
        let mesh_config = MeshConfig {
            buffer_limit: shares.buffers as usize,
            direct_limit: shares.direct_buffers as usize,
            most_peers: config.most_peers,
            routing: config.routing,
        };
        Ok(Self {
            mesh: Mesh::new(network.clone(), mesh_config),
            replicas: Replicas::new(store.clone(), config.address.clone(), client.clone()),
            cache: Cache::new(shares.cache, config.memory),
            timeline_builds: TimelineBuilds::default(),
            backlogs: Backlogs::default(),
            reshaping: Reshaping::new(config.memory, workers.threads()),
            open_loads: OpenLoads::default(),
            open_shards: OpenShards::default(),
            destinations: Destinations::new(&workers),
            input_turns: workers.mount_turns(),
            computing_runs: ComputingRuns::default(),
            stopped_runs: StoppedRuns::default(),
            longest_stall: LongestStall::default(),
            summing: Queue::new(1),
            leaders_time: Mutex::default(),
            permits: Mutex::default(),
            probes: Probes::default(),
            is_ready: AtomicBool::default(),
            witness: Witness::new(),
            keeping: Keeping::default(),
            layouts: Layouts::default(),
            layouts_built: AtomicU64::default(),
            is_leaving: Default::default(),
            has_stalled: AtomicBool::default(),
            has_refused_a_checkpoint: AtomicBool::default(),
            unreported_crash: Mutex::new(config.last_crash.clone()),
            free_space: Mutex::default(),
            disk,
            config,
            network,
            client,
            store,
            workers,
        })
    }

    /// An error of this node's own disk.
    pub fn own_failure(&self, error: phantom_storage::Error) -> Failure {
        Failure { node: self.config.address.clone(), error }
    }
}

#[cfg(test)]
impl Config {
    pub(crate) fn for_tests() -> Self {
        Self {
            spare_name: None,
            process: Default::default(),
            address: Address::new("127.0.0.1", 1),
            coordinators: Vec::new(),
            memory: None,
            routing: Default::default(),
            most_peers: 1,
            failure_timeout: Duration::from_secs(60),
            algorithms: phantom_algorithms::Registry::standard(),
            last_crash: None,
            build_id: phantom_runtime::version::BuildId([0; 16]),
        }
    }
}
