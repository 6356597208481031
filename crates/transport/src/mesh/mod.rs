//! The superstep exchange: batches of work messages between all nodes, and the barrier that ends each round.
//!
//! ```text
//! Mesh ── a Multiplexer for each epoch ─┬─ a Link for each neighbour       sockets
//!                                       └─ a Channel for each Exchange     the lock, wake-ups, the failure detector
//!                                            └─ Protocol                   a state machine with no I/O
//! ```
//!
//! Start with `exchange`, which is what a pass sees, and then `protocol`, which follows one superstep. The protocol
//! is made of `route` (which hops a batch takes), `hops`, `flow` and `unwritten` (bundles and credits), and `barrier`
//! and `tree`. `wire` has the bytes of a frame, `pool` the buffers that hold them, and `threads` says who reads them.
//! `liveness` and `progress` tell a dead link from a slow one.

mod barrier;
mod channel;
mod config;
mod exchange;
mod flow;
mod hops;
mod link;
mod liveness;
mod multiplexer;
mod pool;
mod progress;
mod protocol;
mod route;
mod threads;
mod tree;
mod unwritten;
mod wire;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::config::{MeshConfig, Routing};
pub use self::exchange::{Broken, Exchange, ExchangeStats, MAX_BATCH, Merge, Received};
use self::multiplexer::Multiplexer;
use self::pool::Pool;
use self::threads::Threads;
use crate::sockets::Connection;
use crate::{Address, Network, Secret, Server};

/// Rises with every change of membership or leader. Nothing from an older epoch has any effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A node's links to other nodes, and its buffers. Clones are the same mesh.
#[derive(Clone)]
pub struct Mesh {
    network: Network,
    config: MeshConfig,
    pool: Arc<Pool>,
    threads: Arc<Threads>,
    epochs: Arc<Mutex<Epochs>>,
}

#[derive(Default)]
struct Epochs {
    /// The newest epoch in which this node has opened an exchange.
    newest: Epoch,
    /// The newest epoch, and any later ones that other nodes have already entered.
    multiplexers: BTreeMap<Epoch, Arc<Multiplexer>>,
}

impl Mesh {
    /// A mesh whose links are dialled by the current Tokio runtime. Pass it to [`Server::mesh`].
    pub fn new(network: Network, config: MeshConfig) -> Self {
        let pool = Pool::new(config.buffer_limit);
        let threads = Arc::new(Threads::new(network.link_threads.clone()));
        Self { network, config, pool, threads, epochs: Arc::default() }
    }

    /// Opens this node's end of an exchange, as `members[rank]`. All members must give the same `epoch`,
    /// `channel` and `members`, in their own time. A channel is used once in an epoch.
    ///
    /// A newer epoch breaks every exchange of older ones.
    pub fn exchange(&self, epoch: Epoch, channel: u64, members: Arc<[Address]>, rank: usize) -> Exchange {
        assert!(rank < members.len(), "rank {rank} is not among {} members", members.len());
        assert!(members.len() <= wire::MOST_MEMBERS, "{} members are too many", members.len());
        let older = {
            let mut epochs = self.epochs.lock();
            epochs.newest = epochs.newest.max(epoch);
            let current = epochs.multiplexers.split_off(&epoch);
            std::mem::replace(&mut epochs.multiplexers, current)
        };
        older.values().for_each(|multiplexer| multiplexer.supersede());
        let opened = self.multiplexer(epoch).open(channel, members.clone(), rank);
        Exchange::new(opened.unwrap_or_else(|| {
            // On a multiplexer without links, so that it cannot disturb the channel's first user.
            let refused = self.superseded_multiplexer(epoch).channel(channel, members, rank);
            refused.fail(None, format!("channel {channel} was already used in epoch {epoch}"));
            refused
        }))
    }

    pub(crate) async fn accept(&self, epoch: Epoch, caller: Address, connection: Connection) {
        self.multiplexer(epoch).accept(caller, connection).await;
    }

    fn multiplexer(&self, epoch: Epoch) -> Arc<Multiplexer> {
        let mut epochs = self.epochs.lock();
        if epoch < epochs.newest {
            return self.superseded_multiplexer(epoch);
        }
        epochs.multiplexers.entry(epoch).or_insert_with(|| self.new_multiplexer(epoch)).clone()
    }

    fn new_multiplexer(&self, epoch: Epoch) -> Arc<Multiplexer> {
        Arc::new(Multiplexer::new(
            epoch,
            self.network.clone(),
            self.config,
            self.pool.clone(),
            self.threads.clone(),
        ))
    }

    /// A multiplexer that accepts no link, and on which every channel is broken from the start.
    fn superseded_multiplexer(&self, epoch: Epoch) -> Arc<Multiplexer> {
        let multiplexer = self.new_multiplexer(epoch);
        multiplexer.supersede();
        multiplexer
    }
}

/// All ends of one exchange, served by the current runtime. For tests. They are joined by real sockets, or under Miri by pipes.
pub async fn loopback(nodes: usize) -> Vec<Exchange> {
    let (exchanges, mut servers) = loopback_with(nodes, MeshConfig::default()).await;
    servers.detach_all();
    exchanges
}

/// As [`loopback`], with other settings. Dropping the servers closes their sockets, so a test can make thousands in turn.
pub async fn loopback_with(nodes: usize, config: MeshConfig) -> (Vec<Exchange>, tokio::task::JoinSet<()>) {
    let mut servers = tokio::task::JoinSet::new();
    let network = if cfg!(miri) { Network::in_process() } else { Network::tcp(Secret::new("loopback")) };
    let mut meshes = Vec::new();
    let mut members = Vec::new();
    for _ in 0..nodes {
        let listener = network.listen(&"127.0.0.1:0".into()).await.expect("loopback has a free port");
        let mesh = Mesh::new(network.clone(), config);
        members.push(Address::new("127.0.0.1", listener.port()));
        servers.spawn(Server::new().mesh(&mesh).serve(listener));
        meshes.push(mesh);
    }
    let members: Arc<[Address]> = members.into();
    let exchanges =
        meshes.iter().enumerate().map(|(rank, mesh)| mesh.exchange(Epoch(1), 0, members.clone(), rank));
    (exchanges.collect(), servers)
}
