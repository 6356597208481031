//! What a node is given for its part in a load, and the loader that is made of it.

use std::sync::Arc;

use phantom_bsp::ShardMap;
use phantom_format::graph::MAX_SHARD_VERTICES;
use phantom_runtime::Workers;
use phantom_runtime::mounts::Reader;
use phantom_storage::Scratch;
use phantom_transport::{Address, Exchange};

use crate::budget::{Budget, Portion};
use crate::loader::Loader;
use crate::output::{Output, Sink};
use crate::records::origins::Origins;
use crate::records::placement::Earlier;
use crate::records::progress::Numbered;
use crate::saved::Saved;
use crate::source::Source;

/// One node's part in a load. `ranks` is the same on all nodes.
pub struct Load {
    /// The whole input, or this node's share of it.
    pub source: Arc<Source>,
    /// The splits that this node reads, ascending. Every split is read by one node.
    pub splits: Vec<usize>,
    /// Those of them that one other node has too, ascending. They are of edges, and the quicker of the two reads each.
    pub shared_splits: Vec<usize>,
    /// Whether it may touch the input at all. If not, it has no splits.
    pub may_read: bool,
    /// Names this node if it cannot get at the input. Its rank may be another in the next attempt.
    pub address: Address,
    /// For each shard, the rank that builds it. A rank that has none may still read edges.
    pub ranks: Vec<u32>,
    /// For each shard that this node builds, a rank on another machine, if there is one.
    pub backups: Vec<Option<usize>>,
    /// The snapshot whose placement may be kept. The sink supplies its ids.
    pub earlier: Option<Earlier>,
    /// The numbering of an earlier attempt, if the sink has its ids.
    pub numbered: Option<Arc<Numbered>>,
    /// Where its edges come from. The sink supplies those that are carried.
    pub origins: Arc<Origins>,
    /// What earlier attempts at this load have left on this node, and where this one leaves its own work.
    pub saved: Saved,
    /// For the topology.
    pub exchange: Exchange,
    /// The node's threads.
    pub workers: Workers,
    /// Takes turns at the mounts of the input.
    pub input: Reader,
    /// The bytes that the load may use, besides the exchange's buffers and the sink's.
    pub memory: Option<u64>,
    /// Where edges wait when they do not fit in `memory`.
    pub scratch: Scratch,
}

impl Load {
    /// About the most memory that storing the properties takes.
    pub fn memory_for_properties(&self) -> u64 {
        let budget = Budget::new(self.memory, self.scratch.clone());
        let keys_and_locations = 2 * budget.of(Portion::Small);
        let rows = budget.for_properties().of_all([
            Portion::Blocks,
            Portion::Small,
            Portion::Small,
            Portion::Threads,
        ]);
        (keys_and_locations + rows) as u64
    }
}

impl Loader {
    pub fn new(load: Load, sink: impl Sink) -> Self {
        let Load {
            source,
            splits,
            shared_splits,
            may_read,
            address,
            ranks,
            backups,
            earlier,
            numbered,
            origins,
            saved,
            exchange,
            workers,
            input,
            memory,
            scratch,
        } = load;
        let nodes = exchange.size();
        assert!(
            ranks.iter().all(|&rank| (rank as usize) < nodes),
            "every shard is on a node of the exchange"
        );
        let shards = ShardMap::new(ranks, exchange.rank());

        // Every thread that ever takes a task keeps some heap. So a load that can afford only a few threads always uses
        // the same few.
        let budget = Budget::new(memory, scratch);
        let workers = workers.at_most(budget.affordable_threads());

        Self {
            source,
            splits,
            shared_splits,
            may_read,
            address,
            notes: saved.notes,
            origins,
            earlier: earlier.map(Arc::new),
            numbered,
            workers,
            input: input.clone(),
            rank: exchange.rank(),
            nodes,
            builders: shards.clone(),
            shards,
            backups,
            budget: Arc::new(budget),
            output: Arc::new(Output::new(sink, input)),
            max_shard_vertices: MAX_SHARD_VERTICES as usize,
        }
    }
}
