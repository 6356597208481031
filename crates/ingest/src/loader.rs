//! What all phases of a load share on one node.

use std::sync::Arc;

use phantom_bsp::{Error, Result, ShardMap};
use phantom_format::graph::shard_of;
use phantom_runtime::Workers;
use phantom_runtime::mounts::Reader;
use phantom_tables::Notes;
use phantom_transport::Address;

use crate::budget::Budget;
use crate::output::Output;
use crate::records::origins::Origins;
use crate::records::placement::Earlier;
use crate::records::progress::Numbered;
use crate::source::{Source, Table};

/// The rounds of a load, which write its finished pieces as they go.
pub type Rounds = phantom_bsp::Rounds<Arc<Output>>;

#[derive(Clone)]
pub struct Loader {
    pub source: Arc<Source>,
    pub splits: Vec<usize>,
    pub shared_splits: Vec<usize>,
    pub may_read: bool,
    pub address: Address,
    pub notes: Notes,
    pub origins: Arc<Origins>,
    pub earlier: Option<Arc<Earlier>>,
    pub numbered: Option<Arc<Numbered>>,
    pub workers: Workers,
    pub input: Reader,
    pub rank: usize,
    pub nodes: usize,
    /// While vertices are being numbered, these are the hash shards, and their ranks are the [hosts](crate::hosting).
    pub shards: ShardMap,
    /// Where the shards are built.
    pub builders: ShardMap,
    /// One for each shard that this node builds.
    pub backups: Vec<Option<usize>>,
    pub budget: Arc<Budget>,
    pub output: Arc<Output>,
    /// The format's limit, unless a test lowers it.
    pub max_shard_vertices: usize,
}

impl Loader {
    /// This node as if it were the only one, and had so many `shards`. It has nothing to read.
    pub fn alone(&self, shards: usize) -> Self {
        Self {
            source: self.source.clone(),
            splits: Vec::new(),
            shared_splits: Vec::new(),
            may_read: false,
            address: self.address.clone(),
            notes: self.notes.clone(),
            origins: Arc::default(),
            earlier: None,
            numbered: None,
            workers: self.workers.clone(),
            input: self.input.clone(),
            rank: 0,
            nodes: 1,
            shards: ShardMap::new(vec![0; shards], 0),
            builders: ShardMap::new(vec![0; shards], 0),
            backups: vec![None; shards],
            budget: self.budget.clone(),
            output: self.output.clone(),
            max_shard_vertices: self.max_shard_vertices,
        }
    }

    /// The same for the properties, whose rounds run beside this one's.
    pub fn for_properties(&self) -> Self {
        let budget = Arc::new(self.budget.for_properties());
        let workers = self.workers.at_most(budget.affordable_threads());
        Self { output: Arc::new(self.output.another()), budget, workers, ..self.clone() }
    }

    /// The splits of a table that this node reads.
    pub fn splits(&self, table: Table) -> impl Iterator<Item = usize> {
        let of_table = self.source.splits(table);
        self.splits.iter().copied().filter(move |split| of_table.contains(split))
    }

    /// Whether an earlier attempt or snapshot has stored one of this node's splits of the vertex table.
    pub fn is_stored(&self, split: usize) -> bool {
        self.output.has_split(split)
    }

    /// Runs `work`, which reads this node's splits of a `table`. Nothing else may, because their mounts may hang.
    pub fn reading<T>(&self, table: Table, work: impl Future<Output = T>) -> impl Future<Output = T> {
        let mut paths = Vec::from_iter(self.splits(table).filter_map(|split| self.source.path(split)));
        paths.dedup();
        self.input.in_turns(paths.into_iter().map(String::from).collect(), Box::pin(work))
    }

    /// The shard that counts a key's edges, and knows where its vertex was placed.
    #[inline]
    pub fn hash_shard(&self, key: i64) -> usize {
        shard_of(key, self.shards.count() as u32).index()
    }

    /// How many of the `shards` this node has.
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

/// Tells the other nodes of an error, and returns the one that all agree on.
pub(crate) async fn agree<T>(rounds: &mut Rounds, outcome: Result<T>) -> Result<T> {
    match outcome {
        Ok(value) => Ok(value),
        Err(error) => Err(rounds.abort(error).await),
    }
}
