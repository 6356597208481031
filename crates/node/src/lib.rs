//! A node: it loads shards, runs passes and keeps copies, as its coordinator orders.
//!
//! A node decides nothing and retries nothing. It keeps a `session` with the leader, carries out each order
//! as a task of its own (`load`, `share`, `pass`), and reports how that ended. When the session ends, all
//! that it was doing is dropped, and only its disk remains.
//!
//! This crate must not know where copies belong, which job runs next, or what HTTP is.

mod cache;
mod dial;
mod inputs;
mod load;
mod memory;
mod outbox;
mod pass;
mod run;
mod select;
mod session;
mod share;
mod upkeep;

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_api::{Blobs, ErrorKind, Process, async_trait};
use phantom_protocol::memory::Shares;
use phantom_protocol::parse_blob_name;
use phantom_runtime::Workers;
use phantom_storage::{BlobId, Disk, Replicas, Store};
use phantom_transport::{Address, Client, Listener, Mesh, MeshConfig, Network, Routing, Server};

use crate::cache::Cache;
use crate::run::Stragglers;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// What it says of itself.
    pub process: Process,
    /// Where other nodes reach it.
    pub address: Address,
    /// Every coordinator that might lead.
    pub coordinators: Vec<Address>,
    /// The limit on its resident memory, in bytes.
    pub memory: Option<u64>,
    /// How work messages travel. It must be the same on all nodes.
    pub routing: Routing,
    /// The cluster's measure of silence, from which the node's own limits follow.
    pub failure_timeout: Duration,
    /// The algorithms that it can run. They must be the same in all processes.
    pub algorithms: Registry,
    /// How its last process crashed, if that is how it ended.
    pub last_crash: Option<String>,
}

/// A running node. It hands out the [`Blobs`] of results.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

/// What outlives a session.
struct Parts {
    config: Config,
    network: Network,
    client: Client,
    mesh: Mesh,
    store: Store,
    replicas: Replicas,
    workers: Workers,
    cache: Cache,
    stragglers: Stragglers,
    /// Until a leader has been told of it.
    last_crash: Mutex<Option<String>>,
}

/// Opens a node's disk. The node then runs for as long as the future is polled, or until it has been drained.
pub async fn start(
    config: Config,
    network: Network,
    listener: Listener,
    disk: Arc<dyn Disk>,
    workers: Workers,
) -> phantom_storage::Result<(Node, impl Future<Output = ()> + Send)> {
    let store = Store::open(disk, workers.clone()).await?;
    let (client, shares) = (Client::new(network.clone()), Shares::of(config.memory));
    store.set_cache_limit(shares.tables as usize);
    let mesh = Mesh::new(
        network.clone(),
        MeshConfig { buffer_limit: shares.buffers as usize, routing: config.routing },
    );
    let replicas = Replicas::new(store.clone(), config.address.clone(), client.clone());
    let server = store.serve(Server::new().mesh(&mesh));
    let (cache, stragglers) = (Cache::new(shares.cache), Stragglers::default());
    let last_crash = Mutex::new(config.last_crash.clone());
    let node = Arc::new(Parts {
        config,
        network,
        client,
        mesh,
        store,
        replicas,
        workers,
        cache,
        stragglers,
        last_crash,
    });
    let shedder = Arc::downgrade(&node);
    phantom_runtime::memory::on_pressure(move || {
        shedder.upgrade().iter().for_each(|node| {
            node.cache.clear();
            node.store.clear_cache();
        })
    });
    let handle = Node(node.clone());
    let run = async move {
        let follow = async {
            let mut welcomed = dial::find_leader(&node, None).await;
            while let Continue(successor) = session::follow(&node, welcomed).await {
                welcomed = match successor {
                    Some(successor) => successor,
                    None => dial::find_leader(&node, None).await,
                };
            }
        };
        tokio::select! {
            biased;
            () = follow => {}
            () = server.serve(listener) => {}
            () = upkeep::run(&node.store) => {}
        }
    };
    Ok((handle, run))
}

impl Node {
    /// Whether it would offer a blob. It is for a simulation, whose disks never block. Unlike a read, asking finds
    /// no damage in the blob.
    pub fn lists(&self, id: BlobId) -> bool {
        let pieces = self.0.store.pieces(id.object, id.shard).now_or_never();
        pieces.expect("the disk is simulated").is_ok_and(|pieces| pieces.contains(&id.piece))
    }
}

#[async_trait]
impl Blobs for Node {
    /// Needs no session: a name always means the same bytes, so an old disk can lack a blob but never
    /// hold a wrong one.
    async fn read(&self, name: &str) -> phantom_api::Result<Bytes> {
        let id = parse_blob_name(name).ok_or_else(|| ErrorKind::NotFound.because("there is no such blob"))?;
        self.0.store.get(id).await.map_err(|error| ErrorKind::NotFound.because(error))
    }
}
