//! What all phases of a load share on one node.

use std::sync::Arc;

use phantom_bsp::{Error, Result, ShardMap};
use phantom_format::graph::{MAX_SHARD_VERTICES, shard_of};
use phantom_runtime::Workers;
use phantom_storage::Scratch;
use phantom_transport::Exchange;

use crate::budget::Budget;
use crate::output::{Output, Sink};
use crate::saved::Saved;
use crate::source::{Source, Table};

/// One node's part in a load. `ranks` is the same on all nodes.
pub struct Load {
    /// The whole input, or this node's share of it.
    pub source: Arc<Source>,
    /// The splits that this node reads, ascending. Every split is read by one node.
    pub splits: Vec<usize>,
    /// For each shard, the rank that builds it. A rank that has none still reads its share of the input.
    pub ranks: Vec<u32>,
    /// For each shard that this node builds, a rank on another machine, if there is one.
    pub backups: Vec<Option<usize>>,
    /// What earlier attempts at this load have left on this node, and where this one leaves its own work.
    pub saved: Saved,
    /// For the topology and for the properties.
    pub exchanges: [Exchange; 2],
    /// The node's threads.
    pub workers: Workers,
    /// The bytes that the load may use, besides the exchange's buffers and the sink's.
    pub memory: Option<u64>,
    /// Where edges wait when they do not fit in `memory`.
    pub scratch: Scratch,
}

impl Load {
    /// About the most memory that storing the properties takes, with the work that is saved.
    pub fn memory_for_properties(&self) -> u64 {
        Budget::new(self.memory, self.scratch.clone()).for_properties() as u64
    }
}

/// The rounds of a load, which write its finished pieces as they go.
pub type Rounds = phantom_bsp::Rounds<Arc<Output>>;

#[derive(Clone)]
pub struct Loader {
    pub source: Arc<Source>,
    splits: Vec<usize>,
    pub workers: Workers,
    pub rank: usize,
    pub nodes: usize,
    pub shards: ShardMap,
    /// By local shard.
    pub backups: Vec<Option<usize>>,
    pub budget: Arc<Budget>,
    pub output: Arc<Output>,
    /// The format's limit, unless a test lowers it.
    pub max_shard_vertices: usize,
}

impl Loader {
    pub fn new(load: Load, sink: impl Sink) -> Self {
        let Load {
            source, splits, ranks, backups, exchanges: [exchange, _], workers, memory, scratch, ..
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
            workers,
            rank: exchange.rank(),
            nodes,
            shards,
            backups,
            budget: Arc::new(budget),
            output: Arc::new(Output::new(sink)),
            max_shard_vertices: MAX_SHARD_VERTICES as usize,
        }
    }

    /// This node as if it were the only one, and had so many `shards`. It has nothing to read.
    pub fn alone(&self, shards: usize) -> Self {
        Self {
            source: self.source.clone(),
            splits: Vec::new(),
            workers: self.workers.clone(),
            rank: 0,
            nodes: 1,
            shards: ShardMap::new(vec![0; shards], 0),
            backups: vec![None; shards],
            budget: self.budget.clone(),
            output: self.output.clone(),
            max_shard_vertices: self.max_shard_vertices,
        }
    }

    /// The same, for rounds that run beside this one's.
    pub fn with_own_output(&self) -> Self {
        Self { output: Arc::new(self.output.another()), ..self.clone() }
    }

    /// The splits of a table that this node reads.
    pub fn splits(&self, table: Table) -> impl Iterator<Item = usize> {
        let of_table = self.source.splits(table);
        self.splits.iter().copied().filter(move |split| of_table.contains(split))
    }

    /// The shard that counts a key's edges, and knows where its vertex was placed.
    #[inline]
    pub fn hash_shard(&self, key: i64) -> usize {
        shard_of(key, self.shards.count() as u32).index()
    }

    /// How many shards this node builds.
    pub fn local_shards(&self) -> usize {
        self.shards.local().len()
    }

    /// One default value for each local shard.
    pub fn for_each_local<T: Default>(&self) -> Vec<T> {
        std::iter::repeat_with(T::default).take(self.local_shards()).collect()
    }

    /// Does `task` for every local shard, in parallel.
    pub fn map_local<T: Send>(&self, task: impl Fn(usize) -> T + Sync) -> Vec<T> {
        self.workers.map(0..self.local_shards(), task)
    }

    /// Refuses the load if one shard is known to have more `vertices` than it can number.
    ///
    /// Every table of vertices is checked after each message that adds to it. The limit is far below 2^32, so no
    /// ordinal can overflow in between.
    pub fn check_shard_size(&self, vertices: usize) -> Result<()> {
        if vertices <= self.max_shard_vertices {
            return Ok(());
        }
        Err(Error::Memory(format!(
            "the graph has too many vertices for {} shards of at most {} each; load it on more nodes, which gives \
             it more shards",
            self.shards.count(),
            self.max_shard_vertices
        )))
    }
}
